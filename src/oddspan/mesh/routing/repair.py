"""Changes that cannot wait: silent relays, absent sensors, and sensors that change gateway.

A round's verdict may be waiting, so these prefer few orders and short paths to an even load. Rotation
restores the load later.
"""

from collections.abc import Iterator, Set
from contextlib import contextmanager

from oddspan.mesh.routing.graft import Grafter, Orders, trim
from oddspan.mesh.routing.tree import DEEPEST_TWIG, KEPT_VALUES, OUT, SHIPPING_DEPTH, SHIPPING_SENSORS, Tree

ORDER_BYTES = 100.0
WAKE_BYTES = 400.0
"""What it costs to send an order through one twig, which listens only about once a second."""
LEVEL_BYTES = 600.0
OVERLOAD = 1.08
"""A repair may load a relay this much above the usual level."""
LIMB_OVERLOAD = 1.3
"""And this much more to carry a limb. A detour round a hot relay can be too long for the round."""
UPSET_ORDERS = 10
DETOUR_LEVELS = 2
"""Repairs may deepen a tree without a trunk by this much before it gets one."""
ADOPTIONS = 256
"""The most guests taken in at once. Each needs an order by radio."""
CHOICES = 24
"""A leaf's parent is chosen among this many of its best links."""


class Repair:
    def __init__(self, tree: Tree, orders: Orders) -> None:
        self.tree, self.orders = tree, orders
        self._tried: dict[int, list[int]] = {}
        """The parents that a sensor has been absent under, the latest last."""

    def bypass(self, suspects: Set[int], absent: Set[int]) -> None:
        tree = self.tree
        stems = [tree.parent[suspect] for suspect in sorted(suspects) if tree.trunk[suspect]]
        with self._grafter(suspects | absent) as grafter:
            self._rehang_children(grafter, suspects)
            for suspect in sorted(suspects, key=lambda node: (tree.size[node], node)):
                if tree.trunk[suspect] and tree.may_ship and not tree.limbs(suspect):
                    tree.move(suspect, tree.parent[suspect], False, tree.loss[suspect])
            for stem in stems:
                trim(tree, stem)

    def retry(self, nodes: Set[int], absent: Set[int]) -> None:
        """Hang each node under the best untried present neighbour, or else the one tried longest ago."""
        with self._grafter(nodes | absent) as grafter:
            for node in sorted(nodes):
                if links := self._live_links(grafter, node):
                    old, tried = self.tree.parent[node], self._tried.setdefault(node, [])
                    tried[:] = [*(peer for peer in tried if peer != old), old]
                    choices = links.keys() - tried or {next(peer for peer in tried if peer in links)}
                    self._hang_leaf(grafter, node, {peer: links[peer] for peer in sorted(choices)})
                    trim(self.tree, old)

    def adopt(self, nodes: Set[int], absent: Set[int]) -> None:
        room, rank = ADOPTIONS, self.tree.graph.rank
        with self._grafter(absent) as grafter:
            for node in sorted(nodes, key=lambda node: (rank[node], node)):
                if room and (links := self._live_links(grafter, node)):
                    self._hang_leaf(grafter, node, links)
                    self._reinforce(node)
                    room -= 1

    def release(self, guests: Set[int]) -> None:
        """Guests that are left without a path go too. One that a home sensor cannot do without stays."""
        tree = self.tree
        stems = [tree.parent[guest] for guest in sorted(guests)]

        def drop(guests_only: Set[int]) -> None:
            for guest in filter(tree.holds, sorted(guests)):
                leaving = tree.below(guest)
                if guests_only >= set(leaving):
                    for node in reversed(leaving):
                        tree.move(node, OUT, False, 0.0)

        with self._grafter(guests) as grafter:
            drop(guests)
            self._rehang_children(grafter, guests)
            drop({node for guest in guests for node in tree.below(guest) if not tree.graph.home[node]})
            for stem in stems:
                trim(tree, stem)

    @contextmanager
    def _grafter(self, barred: Set[int]) -> Iterator[Grafter]:
        with self._overloaded(OVERLOAD):
            yield Grafter(self.tree, barred, ORDER_BYTES, WAKE_BYTES, self.orders)

    @contextmanager
    def _overloaded(self, factor: float) -> Iterator[None]:
        level_uc = self.tree.level_uc
        self.tree.level_uc *= factor
        yield
        self.tree.level_uc = level_uc

    def _rehang_children(self, grafter: Grafter, parents: Set[int]) -> None:
        """Those with no way out stay. Limbs go first, as the trunk that they lay can then carry twigs."""
        tree = self.tree
        orphans = [child for parent in sorted(parents) for child in tree.children[parent]]
        was = {orphan: (tree.parent[orphan], tree.trunk[orphan], tree.loss[orphan]) for orphan in orphans}
        for orphan in orphans:
            tree.move(orphan, OUT, tree.trunk[orphan], 0.0)
        grafter.unproven = {node for orphan in orphans for node in tree.below(orphan)}
        orphans.sort(key=lambda node: (node in grafter.barred, not tree.trunk[node], -tree.size[node], node))
        for orphan in orphans:
            if tree.parent[orphan] == OUT:
                if orphan in parents and tree.may_ship and not tree.limbs(orphan):
                    tree.move(orphan, OUT, False, 0.0)
                with self._overloaded(LIMB_OVERLOAD if tree.trunk[orphan] else 1):
                    self._graft(grafter, orphan)
                self._reinforce(orphan)
        stranded = [orphan for orphan in orphans if tree.parent[orphan] == OUT]
        for orphan in stranded:
            tree.move(orphan, *was[orphan])
        for limb in filter(tree.trunk.__getitem__, stranded):
            self._promote_path(limb)

    def _graft(self, grafter: Grafter, orphan: int) -> None:
        """A limb needs no place in the schedule, so a twig that would upset it becomes one."""
        tree = self.tree
        mark = len(tree.log)
        if grafter.graft(orphan, LEVEL_BYTES) is None or tree.trunk[orphan] or not tree.limbs(tree.root):
            return
        if tree.size[orphan] > UPSET_ORDERS < self.orders(orphan, tree.parent[orphan]):
            tree.undo(mark)
            tree.move(orphan, OUT, True, 0.0)
            grafter.graft(orphan, LEVEL_BYTES)

    def _reinforce(self, node: int) -> None:
        """Run the trunk towards a node whose twig has grown too deep or too heavy."""
        tree = self.tree
        if not (tree.could_count and tree.has_time) or tree.trunk[node] or tree.parent[node] == OUT:
            return
        twigs = tree.path(node)[: tree.depth(node)]
        depth = len(twigs) + tree.height(node)
        if (
            not tree.may_count
            and depth <= SHIPPING_DEPTH + DETOUR_LEVELS
            and tree.size[tree.root] <= SHIPPING_SENSORS + 1
        ):
            return
        tree.may_count = True
        # Going well past the limit leaves room for the next few levels of guests.
        excess = depth - DEEPEST_TWIG // 2 if depth > DEEPEST_TWIG else 0
        heavy = sum(tree.size[twig] > KEPT_VALUES for twig in twigs)
        keeper = tree.parent[twigs[-1]]
        if keeper != tree.root and tree.kept[keeper] > 1.5 * KEPT_VALUES:
            heavy = max(heavy, tree.size[twigs[-1]] > KEPT_VALUES // 4)
        if promoted := min(len(twigs), max(excess, heavy)):
            self._promote_path(twigs[-promoted])

    def _live_links(self, grafter: Grafter, node: int) -> dict[int, float]:
        return {peer: loss for peer, loss in self.tree.graph.links(node).items() if grafter.is_live(peer)}

    def _hang_leaf(self, grafter: Grafter, node: int, links: dict[int, float]) -> None:
        """Whatever still hangs below the node is dark or has no other way, and comes with it as it is."""
        tree = self.tree
        trunk = not tree.may_ship or bool(tree.limbs(node))
        levels = len(tree.trunk_levels(node)) + 1 if trunk else 0

        def cost(peer: int) -> float:
            own_uc, parent_uc, air = tree.link_cost(trunk, tree.size[node], links[peer])
            upset = grafter.upset(node, peer, LEVEL_BYTES, levels)
            return air + own_uc + upset + grafter.hosting(peer, tree.size[node], parent_uc)

        parent = min(sorted(links, key=links.__getitem__)[:CHOICES], key=cost)
        tree.move(node, parent, trunk, links[parent])
        if trunk:
            self._promote_path(parent)

    def _promote_path(self, node: int) -> None:
        tree = self.tree
        for above in reversed(tree.path(node)):
            if not tree.trunk[above]:
                tree.move(above, tree.parent[above], True, tree.loss[above])
