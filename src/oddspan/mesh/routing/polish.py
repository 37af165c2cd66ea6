"""Local search: move one subtree, or change one role, whenever that lowers the tree's cost enough.

Trying every parent exactly would be too slow, so prices pick one to try. A node's `entry` is what one more
child would cost it, its `fare` what one more value would cost on its link, and its `price` the sum of the
fares up to the gateway.
"""

import math
from collections.abc import Iterable, Set

from oddspan.mesh.routing.charge import RELAY_VALUE_UC
from oddspan.mesh.routing.graft import LEVEL_BYTES, TALL_BYTES, Grafter, Orders, tallness, trim, unscheduled
from oddspan.mesh.routing.tree import DEEPEST_TWIG, OUT, SHIPPING_DEPTH, TWIG_DEPTH, Tree

SWEEPS = 12
SETTLED_BYTES = 0.1
"""A sweep that gains less than this for each sensor is the last."""
PROMOTABLE_SIZE = 16


class Polisher:
    """Each method returns its gain, or 0 having changed nothing.

    A move is kept if it gains `order_bytes` for each route that it changes, changes at most `budget`, and
    leaves no sensor on its paths above `ceiling_uc`.
    """

    def __init__(
        self,
        tree: Tree,
        barred: Set[int] = frozenset(),
        order_bytes: float = 0.1,
        orders: Orders = unscheduled,
    ) -> None:
        self.tree, self.order_bytes, self.budget = tree, order_bytes, math.inf
        self.ceiling_uc = math.inf
        self.grafter = Grafter(tree, barred, order_bytes, order_bytes / 4, orders)
        self.entry = [0.0] * tree.graph.count
        self.fare = [0.0] * tree.graph.count
        self._stale = 0
        self.price = [0.0] * tree.graph.count
        self.refused: dict[int, tuple[int, ...]] = {}
        """The last few parents that looked good for a node and were not."""
        self.child_uc = tree.link_cost(not tree.may_ship, 1, 0.05)[1]
        self.deepest = tree.tallest + 2
        if tree.may_count and tree.may_ship:
            self.deepest = TWIG_DEPTH if tree.limbs(tree.root) else DEEPEST_TWIG
        elif tree.could_count and tree.may_ship and tree.has_time:
            self.deepest = min(self.deepest, SHIPPING_DEPTH)

    def polish(self) -> None:
        tree = self.tree
        for sweep in range(SWEEPS):
            # A level that starts low lets all overloads be relieved at once, and not only the worst.
            tree.set_level(ceiling_uc=tree.floor_uc * 1.5 ** (sweep + 1))
            order = tree.below(tree.root)
            self.reprice(order)
            gain = sum(map(self.rehang, order[1:]))
            if sweep and tree.may_count and tree.may_ship:
                gain += self._reshape_trunk()
            tree.log.clear()
            if sweep >= 2 and gain < SETTLED_BYTES * len(order):
                break

    def reprice(self, nodes: Iterable[int]) -> None:
        """Bring these nodes' entries and fares up to date. Prices follow now and then, all at once."""
        tree, entry, fare = self.tree, self.entry, self.fare
        for node in nodes:
            entry[node] = tree.burden(node, self.child_uc, children=1) - tree.burden(node)
            if node != tree.root:
                parent, trunk = tree.parent[node], tree.trunk[node]
                own_uc, parent_uc, air = tree.link_slope(trunk, tree.size[node], tree.loss[node])
                fare[node] = air + tree.slope(node) * own_uc + tree.slope(parent) * parent_uc
            self._stale += 1
        if self._stale * 8 > tree.size[tree.root]:
            self._stale, price = 0, self.price
            for node in tree.below(tree.root)[1:]:
                parent = tree.parent[node]
                price[node] = price[parent] + fare[node]
                if tree.trunk[node]:
                    price[node] += tree.keeping_slope(node) - tree.keeping_slope(parent)

    def rehang(self, node: int) -> float:
        """Try the most promising other parent. Limbs among twigs are left to `reroute`."""
        tree, entry, price = self.tree, self.entry, self.price
        old, size, trunk = tree.parent[node], tree.size[node], tree.trunk[node]
        if trunk and tree.may_ship:
            return 0.0
        slope = tree.slope(node)
        own_uc, old_uc, air = tree.link[node]
        priced, linking, more_uc = tree.loss[node], air + slope * own_uc, 0.0
        relief = tree.burden(old) - tree.burden(old, -self.child_uc, children=-1)
        best = staying = relief + size * price[old] + linking - 3 * self.order_bytes
        choice, refused = None, self.refused.get(node, ())
        for peer, loss in tree.graph.arcs(node):
            if loss != priced:
                own_uc, parent_uc, air = tree.link_cost(trunk, size, loss)
                priced, linking, more_uc = loss, air + slope * own_uc, parent_uc - old_uc
            cost = entry[peer] * (1 + more_uc / self.child_uc) + size * price[peer] + linking
            if cost < best and peer != old and peer not in refused and self._may_carry(peer, node):
                cost += 0 if trunk else self.order_bytes * self.grafter.orders(node, peer)
                if cost < best:
                    best, choice = cost, (peer, loss)
        if choice is None:
            return 0.0
        gain, (peer, loss) = 0.0, choice
        staleness = (
            self._carrying(peer, size) + self._carrying(old, -size) - size * (price[peer] - price[old])
        )
        if best + staleness < staying:
            gain = self._keep(len(tree.log), tree.move(node, peer, trunk, loss))
        if gain:
            self.reprice({*tree.path(old), *tree.path(node)})
        else:
            self.refused[node] = (*refused[-2:], peer)
        return gain

    def reroute(self, limb: int, trial: bool = False) -> float:
        """Cut a limb off, give up the trunk that only it needed, and graft it afresh.

        A trial only tells the gain for each route that would change.
        """
        tree = self.tree
        mark, stem = len(tree.log), tree.parent[limb]
        before = self._reach(limb)
        change = tree.move(limb, OUT, True, 0.0) + trim(tree, stem)
        grafted = self.grafter.graft(limb, TALL_BYTES if before >= tree.tallest else LEVEL_BYTES)
        if grafted is None:
            tree.undo(mark)
            return 0.0
        grafted -= self._make_room([tree.parent[move[0]] for move in tree.log[mark:] if tree.trunk[move[0]]])
        # Re-rooting may have moved a part of the limb's subtree out from under it.
        after = max(self._reach(move[0]) for move in tree.log[mark:] if tree.trunk[move[0]])
        change += grafted + LEVEL_BYTES * (after - before)
        change += tallness(tree, after) - tallness(tree, before)
        moved = tree.touched(mark)
        gain = self._keep(mark, change)
        if trial:
            tree.undo(mark)
            gain /= len(moved)
        self.reprice({node for touched in moved for node in tree.path(touched)})
        return gain

    def switch_role(self, node: int) -> float:
        """Promote a trunk node's twig, or demote a trunk node without limbs."""
        tree = self.tree
        if not (tree.may_ship and tree.may_count and tree.trunk[tree.parent[node]]) or tree.limbs(node):
            return 0.0
        if tree.trunk[node] and tree.height(node) >= self.deepest:
            return 0.0
        if not tree.trunk[node] and tree.size[node] < PROMOTABLE_SIZE:
            return 0.0
        mark = len(tree.log)
        return self._keep(mark, tree.move(node, tree.parent[node], not tree.trunk[node], tree.loss[node]))

    def _carrying(self, host: int, size: int) -> float:
        """The current price of `size` values joining `host`, or leaving it. Strain is convex, so the first
        steps are priced exactly."""
        tree, fare = self.tree, self.fare
        path = tree.path(host)
        cost = size * sum([fare[node] for node in path])
        entry_uc, more_uc = math.copysign(self.child_uc, size), size * RELAY_VALUE_UC
        for node in path:
            if tree.trunk[node]:
                return cost + size * tree.keeping_slope(node)
            if tree.may_count:
                cost += tree.strain(node, entry_uc + more_uc) - tree.strain(node, entry_uc)
                cost -= tree.slope(node) * more_uc
                entry_uc = 0.0
        return cost

    def _make_room(self, hosts: list[int]) -> float:
        """Move twigs off trunk nodes that have just taken on a limb."""
        tree = self.tree
        self.reprice({node for host in hosts for node in tree.path(host)})
        twigs = [twig for host in dict.fromkeys(hosts) for twig in tree.twigs(host)]
        return sum(self.rehang(twig) for twig in twigs if self.grafter.is_live(twig))

    def _reach(self, limb: int) -> int:
        """The depth of the deepest trunk node at or below `limb`."""
        return len(self.tree.path(limb)) - 1 + len(self.tree.trunk_levels(limb))

    def _may_carry(self, peer: int, node: int) -> bool:
        tree = self.tree
        if node in tree.path(peer) or not self.grafter.is_live(peer):
            return False
        depth = tree.depth(peer)
        return depth < tree.depth(node) or depth + 1 + tree.height(node) <= self.deepest

    def _reshape_trunk(self) -> float:
        tree = self.tree
        trunk = [node for level in tree.trunk_levels(tree.root) for node in level]
        gain = sum(
            self.switch_role(child) for node in [*trunk[::-1], tree.root] for child in [*tree.children[node]]
        )
        for node in sorted(trunk, key=tree.strain, reverse=True)[:6]:
            for limb in tree.limbs(node):
                if tree.trunk[limb] and tree.strain(node) > tree.strain_bytes:
                    gain += self.reroute(limb)
        return gain

    def _keep(self, mark: int, change: float) -> float:
        tree = self.tree
        twigs = {move[0] for move in tree.log[mark:] if not tree.trunk[move[0]]}
        orders = len(tree.touched(mark)) + sum(self.grafter.orders(twig, tree.parent[twig]) for twig in twigs)
        if -change > orders * self.order_bytes and orders <= self.budget:
            carriers = (node for move in tree.log[mark:] for node in tree.path(move[0])[:-1])
            if self.ceiling_uc == math.inf or all(tree.uc[node] <= self.ceiling_uc for node in carriers):
                return -change
        self.tree.undo(mark)
        return 0.0
