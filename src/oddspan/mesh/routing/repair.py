"""Changes that cannot wait: silent relays, absent sensors, and sensors that change gateway."""

from collections.abc import Set

from oddspan.mesh.routing.graft import Grafter, trim
from oddspan.mesh.routing.tree import OUT, Tree

WAKE_BYTES = 300.0
"""What it costs to send an order through one twig, which listens only about once a second."""
UNPROVEN_BYTES = 1000.0
"""What it costs to rely on a node that was itself cut off a moment ago."""
ADOPTIONS = 256
"""The most guests taken in at once. Each needs an order by radio."""


def _grafter(tree: Tree, barred: Set[int], unproven: Set[int] = frozenset()) -> Grafter:
    def toll(node: int) -> float:
        cost = 0.0
        while node != OUT and not tree.trunk[node]:
            cost += WAKE_BYTES + UNPROVEN_BYTES * (node in unproven)
            node = tree.parent[node]
        return cost + UNPROVEN_BYTES * (node in unproven)

    return Grafter(tree, barred, WAKE_BYTES, toll)


def _rehang(tree: Tree, parents: Set[int], barred: Set[int]) -> None:
    """Move the children of `parents`. Those with no way out stay."""
    orphans = [child for parent in sorted(parents) for child in tree.children[parent]]
    was = {orphan: (tree.parent[orphan], tree.trunk[orphan], tree.loss[orphan]) for orphan in orphans}
    for orphan in orphans:
        tree.move(orphan, OUT, tree.trunk[orphan], 0.0)
    unproven = {node for orphan in orphans for node in tree.below(orphan)}
    grafter = _grafter(tree, barred, unproven)
    orphans.sort(key=lambda node: (node in barred, not tree.trunk[node], -tree.size[node], node))
    for orphan in orphans:
        if tree.parent[orphan] == OUT:
            if orphan in parents and tree.may_ship and not tree.limbs(orphan):
                tree.move(orphan, OUT, False, 0.0)
            grafter.graft(orphan)
    for orphan in orphans:
        if tree.parent[orphan] == OUT:
            parent, trunk, loss = was[orphan]
            tree.move(orphan, parent, trunk, loss)
            if trunk:
                _promote_path(tree, parent)


def _promote_path(tree: Tree, node: int) -> None:
    for above in reversed(tree.path(node)):
        if not tree.trunk[above]:
            tree.move(above, tree.parent[above], True, tree.loss[above])


def bypass(tree: Tree, suspects: Set[int], absent: Set[int]) -> None:
    stems = [tree.parent[suspect] for suspect in sorted(suspects) if tree.trunk[suspect]]
    _rehang(tree, suspects, suspects | absent)
    for suspect in sorted(suspects, key=lambda node: (tree.size[node], node)):
        if tree.trunk[suspect] and tree.may_ship and not tree.limbs(suspect):
            tree.move(suspect, tree.parent[suspect], False, tree.loss[suspect])
    for stem in stems:
        trim(tree, stem)


def retry(tree: Tree, nodes: Set[int], absent: Set[int], tried: dict[int, list[int]]) -> None:
    """Hang each node under the best present neighbour that has not been tried since its cycle began."""
    grafter = _grafter(tree, nodes | absent)
    for node in sorted(nodes):
        links = {peer: loss for peer, loss in tree.graph.links(node).items() if grafter.is_live(peer)}
        if not links:
            continue
        old = tree.parent[node]
        seen = tried.setdefault(node, [])
        if old not in seen:
            seen.append(old)
        if links.keys() <= set(seen):
            seen[:] = [old] if len(links) > 1 else []
        untried = {peer: loss for peer, loss in links.items() if peer not in seen}
        _hang_leaf(tree, grafter, node, untried)
        trim(tree, old)


def _hang_leaf(tree: Tree, grafter: Grafter, node: int, links: dict[int, float]) -> None:
    """Whatever still hangs below the node comes with it, as twigs: it is dark, or it would not be there."""
    trunk = not tree.may_ship
    if tree.may_ship:
        for level in reversed(tree.trunk_levels(node)):
            for limb in level:
                tree.move(limb, tree.parent[limb], False, tree.loss[limb])

    def cost(peer: int) -> float:
        own_uc, parent_uc, air = tree.link_cost(trunk, 1, links[peer])
        return air + own_uc + grafter.toll(peer) + grafter.carrying(peer, 1, parent_uc)

    parent = min(sorted(links, key=links.__getitem__)[:24], key=cost)
    tree.move(node, parent, trunk, links[parent])


def adopt(tree: Tree, nodes: Set[int], absent: Set[int]) -> None:
    grafter = _grafter(tree, absent - nodes)
    waiting = sorted(nodes, key=lambda node: (tree.graph.rank[node], node))
    room = ADOPTIONS
    for node in waiting:
        links = {peer: loss for peer, loss in tree.graph.links(node).items() if grafter.is_live(peer)}
        if links:
            _hang_leaf(tree, grafter, node, links)
            room -= 1
            if not room:
                break


def release(tree: Tree, guests: Set[int]) -> None:
    """Guests that are left without a path go too. One that a home sensor cannot do without stays."""
    stems = [tree.parent[guest] for guest in sorted(guests)]
    _rehang(tree, guests, guests)
    for guest in sorted(guests):
        if tree.holds(guest):
            leaving = tree.below(guest)
            if not tree.graph.home[leaving].any():
                for node in reversed(leaving):
                    tree.move(node, OUT, False, 0.0)
    for stem in stems:
        trim(tree, stem)
