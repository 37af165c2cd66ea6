"""Hanging a cut-off subtree back on the tree.

A search runs outward from the subtree's top to the cheapest place that can carry it. The nodes on the way
become the top's new ancestors, each bringing what hangs below it. That one move covers every case: a plain
change of parent (no nodes on the way), re-rooting (they are the subtree's own), and a new stretch of trunk
(they are twigs, and are promoted).
"""

from collections.abc import Callable, Container
from heapq import heappop, heappush

from oddspan.mesh.routing.tree import OUT, Tree

LEVEL_BYTES = 60.0
"""What one more level of trunk above a limb costs, as it delays each pass."""
PATIENCE = 60
"""Nodes that the search still expands once it has found a way."""


def _free(node: int) -> float:
    return 0.0


class Grafter:
    """Grafts that avoid `barred` nodes and everything below them.

    `toll` prices the use of a node beyond its charge, and `hop_bytes` each node on the way.
    """

    def __init__(
        self, tree: Tree, barred: Container[int], hop_bytes: float, toll: Callable[[int], float] = _free
    ) -> None:
        self.tree, self.barred, self.hop_bytes, self.toll = tree, barred, hop_bytes, toll

    def is_live(self, node: int) -> bool:
        """Whether the node has a path to the gateway that nothing bars."""
        tree = self.tree
        while node != tree.root:
            if node == OUT or node in self.barred:
                return False
            node = tree.parent[node]
        return True

    def graft(self, top: int) -> float | None:
        """Returns the change in cost, or None, having changed nothing, if there is no way."""
        way = self._search(top)
        if way is None:
            return None
        trunk = self.tree.trunk[top]
        return sum(self.tree.move(node, parent, trunk, loss) for node, parent, loss in way)

    def carrying(self, host: int, size: int, more_uc: float) -> float:
        """Roughly what it costs `host` and its ancestors to take on a subtree."""
        tree = self.tree
        cost = 0.0
        while host != tree.root:
            now = tree.link[host]
            then = tree.link_cost(tree.trunk[host], tree.size[host] + size, tree.loss[host])
            cost += tree.strain(host, more_uc + then[0] - now[0]) - tree.strain(host) + then[2] - now[2]
            more_uc = then[1] - now[1]
            host = tree.parent[host]
        return cost

    def _search(self, top: int) -> list[tuple[int, int, float]] | None:
        """The moves to make, from the host downward: node, new parent and loss."""
        tree = self.tree
        trunk, size = tree.trunk[top], tree.size[top]
        came: dict[int, tuple[int, float]] = {}
        heap = [(0.0, top, OUT, 0.0)]
        best: tuple[float, int, int, float] | None = None
        patience = PATIENCE
        while heap and patience and (best is None or heap[0][0] < best[0]):
            spent, node, below, below_loss = heappop(heap)
            if node in came:
                continue
            came[node] = below, below_loss
            patience -= best is not None
            relayed_uc = tree.link_cost(trunk, size, below_loss)[1] if below != OUT else 0.0
            relayed_uc -= tree.link[node][0]
            priced = -1.0
            for peer, loss in tree.graph.arcs(node):
                if peer in came or peer in self.barred or not (tree.holds(peer) or tree.children[peer]):
                    continue
                if loss != priced:
                    priced = loss
                    own_uc, parent_uc, air = tree.link_cost(trunk, size, loss)
                    reach = spent + air + tree.strain(node, relayed_uc + own_uc)
                if best is not None and reach >= best[0]:
                    continue
                if (tree.trunk[peer] or not trunk) and self.is_live(peer):
                    cost = reach + self.toll(peer) + self.carrying(peer, size, parent_uc)
                    cost += LEVEL_BYTES * len(tree.path(peer)) if trunk else 0.0
                    if best is None or cost < best[0]:
                        best = cost, node, peer, loss
                elif trunk or not tree.trunk[peer]:
                    relay = tree.strain(peer, own_uc + parent_uc - tree.link[peer][0]) / 2
                    step = self.hop_bytes + self.toll(peer) + relay + LEVEL_BYTES * trunk
                    heappush(heap, (reach + step, peer, node, loss))
        if best is None:
            return None
        _, node, parent, loss = best
        way = []
        while node != OUT:
            way.append((node, parent, loss))
            parent, (node, loss) = node, came[node]
        return way


def trim(tree: Tree, node: int) -> float:
    """Demote the end of a trunk that has lost its limb, as far up as that pays. Returns the change in cost."""
    change = 0.0
    while (
        tree.may_ship and node != tree.root and tree.holds(node) and tree.trunk[node] and not tree.limbs(node)
    ):
        mark = len(tree.log)
        step = tree.move(node, tree.parent[node], False, tree.loss[node])
        if step > 0:
            tree.undo(mark)
            break
        change += step
        node = tree.parent[node]
    return change
