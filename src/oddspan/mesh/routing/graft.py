"""Hanging a cut-off subtree back on the tree.

A search finds the cheapest way from the subtree's top to a node that can carry it. The nodes on the way
become the top's new ancestors, each bringing what hangs below it. That one move covers every case: a plain
change of parent (no nodes on the way), re-rooting (they are the subtree's own), and a new stretch of trunk
(they are twigs, and are promoted).

Any live node can carry a twig, so a twig's search is local and ends after a few nodes. Only the trunk can
carry a limb, and the best place may be many hops off, so a limb's search covers the whole mesh.
"""

from collections.abc import Callable, Collection, Set
from dataclasses import dataclass
from heapq import heappop, heappush

import numpy as np

from oddspan.mesh.routing.graph import WORST_LOSS, climb
from oddspan.mesh.routing.tree import OUT, STEEPNESS, TWIG_DEPTH, Tree

Way = list[tuple[int, int, float]]
"""Moves from the host downward: a node, its new parent and the link's loss."""
Orders = Callable[[int, int], int]
"""How many more routes the schedule would change to hang a twig under a parent."""

LEVEL_BYTES = 60.0
"""What one more level of trunk above a limb costs, as it delays each pass."""
TALL_BYTES = 600.0
"""Times the square of the levels by which the trunk is too high."""
MOST_LIMBS = 3
FORK_BYTES = 1e5
"""A sensor gets more limbs only as a last resort: each delays every pass."""
UNPROVEN_HOPS = 3
"""Relying on a node that was itself cut off a moment ago is as bad as this many twigs to wake."""
PATIENCE = 8
"""Nodes that a local search still expands once it has found a way."""
USUAL_WAY = 3
LOSS_GRID = np.linspace(0, WORST_LOSS, 39)


def tallness(tree: Tree, height: int) -> float:
    return TALL_BYTES * max(0, height - tree.tallest) ** 2


def unscheduled(twig: int, parent: int) -> int:
    return 0


@dataclass
class Grafter:
    tree: Tree
    barred: Set[int]
    """Nodes that take no part, and below which nothing is hung."""
    order_bytes: float
    """The price of changing one route."""
    wake_bytes: float
    """The price of each twig that the orders must pass through."""
    orders: Orders = unscheduled
    unproven: Collection[int] = ()

    def is_live(self, node: int) -> bool:
        """Whether the node has a path to the gateway that nothing bars."""
        tree = self.tree
        while node != tree.root:
            if node == OUT or node in self.barred:
                return False
            node = tree.parent[node]
        return True

    def graft(self, top: int, level_bytes: float = LEVEL_BYTES) -> float | None:
        """Returns the change in cost, or None, having changed nothing, if there is no way."""
        tree = self.tree
        trunk = tree.trunk[top]
        way = (
            self._search_mesh(top, level_bytes)
            if trunk and tree.may_ship
            else self._search_near(top, level_bytes)
        )
        return sum(tree.move(node, parent, trunk, loss) for node, parent, loss in way) if way else None

    def hosting(self, host: int, size: int, more_uc: float) -> float:
        """Roughly what it costs to have `host` and its ancestors take on a subtree."""
        tree = self.tree
        cost = self.wake_bytes * UNPROVEN_HOPS * (host in self.unproven)
        if host == tree.root:
            return tree.burden(host, children=1) - tree.burden(host)
        while host != tree.root:
            now = tree.link[host]
            then = tree.link_cost(tree.trunk[host], tree.size[host] + size, tree.loss[host])
            cost += tree.strain(host, more_uc + then[0] - now[0]) - tree.strain(host) + then[2] - now[2]
            cost += 0.0 if tree.trunk[host] else self.wake_bytes
            more_uc = then[1] - now[1]
            host = tree.parent[host]
        return cost

    def upset(self, top: int, host: int, level_bytes: float, levels: int) -> float:
        """What it costs in time to hang so many levels of trunk under `host`, or, with none, a twig."""
        if not levels:
            return self.order_bytes * self.orders(top, host)
        depth = len(self.tree.path(host)) - 1
        return level_bytes * (depth + tallness(self.tree, depth + levels) / LEVEL_BYTES)

    def _spare_uc(self, host: int) -> float:
        """What a trunk node could save by handing twigs on, counted at half as that is not free."""
        return sum(self.tree.link[twig][1] for twig in self.tree.twigs(host)[:4]) / 2

    def _search_near(self, top: int, level_bytes: float) -> Way:
        tree = self.tree
        trunk, size = tree.trunk[top], tree.size[top]
        came: dict[int, tuple[int, float]] = {}
        heap = [(0.0, top, OUT, 0.0)]
        best: tuple[float, int, int, float] | None = None
        patience = PATIENCE
        below = len(tree.trunk_levels(top)) + 1
        while heap and patience and (best is None or heap[0][0] < best[0]):
            spent, node, below, below_loss = heappop(heap)
            if node in came:
                continue
            came[node] = below, below_loss
            patience -= best is not None
            relayed_uc = tree.link_cost(trunk, size, below_loss)[1] if below != OUT else 0.0
            for peer, loss in tree.graph.arcs(node):
                if peer in came or peer in self.barred or not (tree.holds(peer) or tree.children[peer]):
                    continue
                own_uc, parent_uc, air = tree.link_cost(trunk, size, loss)
                cost = spent + air + tree.strain(node, relayed_uc + own_uc - tree.link[node][0])
                if self.is_live(peer):
                    cost += self.hosting(peer, size, parent_uc)
                    cost += self.upset(top, peer, level_bytes, below if trunk else 0)
                    if best is None or cost < best[0]:
                        best = cost, node, peer, loss
                elif tree.trunk[peer] == trunk:
                    heappush(heap, (cost + self.wake_bytes * (1 + UNPROVEN_HOPS), peer, node, loss))
        way: Way = []
        if best is not None:
            _, node, parent, loss = best
            while node != OUT:
                way.append((node, parent, loss))
                parent, (node, loss) = node, came[node]
        return way

    def _search_mesh(self, top: int, level_bytes: float) -> Way:
        tree, graph = self.tree, self.tree.graph
        size = tree.size[top]
        costs = np.array([tree.link_cost(True, size, loss) for loss in LOSS_GRID])
        own_uc, parent_uc, air = costs[np.rint(graph.losses / LOSS_GRID[1]).astype(np.intp)].T
        parent, trunk = np.array(tree.parent), np.array(tree.trunk)
        uc = np.array(tree.uc) + np.array(tree.past_uc) - np.array([link[0] for link in tree.link])
        loads = (uc[graph.heads] + own_uc + parent_uc * (graph.heads != top)) / tree.level_uc
        wakes = climb(np.where(trunk, OUT, parent))[0].astype(np.float64)
        wakes[list(self.unproven)] += UNPROVEN_HOPS
        tolls = level_bytes + 2 * self.order_bytes + self.wake_bytes * (1 + wakes / 2)

        hosts, offsets = [], []
        below = len(tree.trunk_levels(top)) + USUAL_WAY
        limb_uc = tree.link_cost(True, size, 0.05)[1]
        for level in [[tree.root], *tree.trunk_levels(tree.root)]:
            for host in filter(self.is_live, level):
                hosts.append(host)
                cost = self.upset(top, host, level_bytes, below)
                cost += FORK_BYTES * (host != tree.root and len(tree.limbs(host)) >= MOST_LIMBS)
                offsets.append(cost + self.hosting(host, size, limb_uc - self._spare_uc(host)))
        tolls[(parent == OUT) & (np.array(tree.size) == 1)] = np.inf
        tolls[[*self.barred, *hosts]] = np.inf
        tolls[top] = 0
        weights = air + tree.strain_bytes * np.clip(loads, 0, None) ** STEEPNESS + tolls[graph.heads]
        # The top's own strain can be so great that adding it would round the rest of the way's cost off.
        last = graph.heads == top
        weights[last] -= weights[last].min(initial=np.inf) - 1 if last.any() else 0
        above = graph.cheapest_paths(weights, np.array(hosts), np.array(offsets))
        way: Way = []
        node = top
        while above[node] != OUT:
            way.append((node, int(above[node]), graph.loss(node, int(above[node])) or 0.0))
            node = way[-1][1]
        return way[::-1]


def trim(tree: Tree, node: int) -> float:
    """Demote a trunk that has lost its limb, as far up as that pays. Returns the change in cost."""
    change = 0.0
    while tree.may_ship and node != tree.root and tree.parent[node] != OUT:
        if not tree.trunk[node] or tree.limbs(node) or tree.height(node) >= TWIG_DEPTH:
            break
        mark = len(tree.log)
        step = tree.move(node, tree.parent[node], False, tree.loss[node])
        if step > 0:
            tree.undo(mark)
            break
        change += step
        node = tree.parent[node]
    return change
