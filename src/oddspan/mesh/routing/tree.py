"""The tree, with each sensor's predicted charge kept current as subtrees move.

One number, the *cost*, ranks trees. Its unit is air bytes a round. To the real air bytes it adds each sensor's
*strain*, which is a high power of its charge over `level_uc`. So sensors well below the level trade freely for
air bytes, and those near the top of the list are relieved at almost any price. Every move returns its exact
change in cost and can be undone, and building, repair and rotation are all searches over such moves.
"""

from oddspan.mesh.route import Settings
from oddspan.mesh.routing.charge import Cost, Traffic, idle_uc, twig_link
from oddspan.mesh.routing.graph import Graph

STEEPNESS = 20
STRAIN_BYTES = 0.05
"""The strain of a sensor at the level, for each sensor in the mesh."""
KEPT_VALUES = 130
"""A trunk node that keeps more than this pays for the excess: its memory and a pull's size are limited."""
EXCESS_BYTES = 0.2
CLASSIC_CHILDREN = 6
GATEWAY_SLOT_SHARE = 0.02
"""The gateway has one radio. Children beyond this share of the round's slots pay for the delay."""
LIMB_SLOTS = 4
OUT = -1
NO_LINK: Cost = (0.0, 0.0, 0.0)


class Tree:
    def __init__(self, graph: Graph, settings: Settings, traffic: Traffic) -> None:
        self.graph, self.root, self.traffic = graph, graph.root, traffic
        self.may_count = settings.protocol != "packed"
        self.may_ship = settings.protocol != "classic"
        count = graph.count
        self.parent = [OUT] * count
        self.trunk = [False] * count
        self.trunk[self.root] = True
        self.loss = [0.0] * count
        """Of the link to the parent."""
        self.children: list[list[int]] = [[] for _ in range(count)]
        self.size = [1] * count
        self.kept = [1] * count
        """The node's own value and its twigs'."""
        self.idle_uc: list[float] = (graph.survey.sample_uc + idle_uc(settings.round_slots)).tolist()
        self.uc = self.idle_uc.copy()
        self.debt_uc = [0.0] * count
        """Added to the charge of a sensor that has spent more than its share, and negative for the rest."""
        self.link = [NO_LINK] * count
        own = graph.survey.own
        self.floor_uc = max((self.idle_uc[node] for node in own.nonzero()[0]), default=0) + twig_link(1, 0)[0]
        """What the dearest sensor needs as a leaf. No tree does better."""
        self.level_uc = self.floor_uc
        self.strain_bytes = STRAIN_BYTES * max(int(own.sum()), 200)
        self.gateway_children = max(8.0, GATEWAY_SLOT_SHARE * settings.round_slots)
        self.log: list[tuple[int, int, bool, float]] = []
        """Each move's node, and the parent, role and loss that it had before."""

    def plant(self, parent: list[int], trunk: list[bool], loss: list[float]) -> None:
        """Replace the whole tree."""
        self.parent, self.trunk, self.loss = parent, trunk, loss
        self.children = [[] for _ in parent]
        for node, above in enumerate(parent):
            if above != OUT:
                self.children[above].append(node)
        self.log.clear()
        self.recount()

    def recount(self) -> None:
        count = self.graph.count
        self.size, self.kept, self.link = [1] * count, [1] * count, [NO_LINK] * count
        self.uc = self.idle_uc.copy()
        for node in self.below(self.root)[:0:-1]:
            above = self.parent[node]
            self.size[above] += self.size[node]
            if not self.trunk[node]:
                self.kept[above] += self.size[node]
            link = self.link[node] = self.link_cost(self.trunk[node], self.size[node], self.loss[node])
            self.uc[node] += link[0]
            self.uc[above] += link[1]

    def link_cost(self, trunk: bool, size: float, loss: float) -> Cost:
        return self.traffic.limb_link(size, loss) if trunk else twig_link(size, loss)

    def holds(self, node: int) -> bool:
        return self.parent[node] != OUT or node == self.root

    def twigs(self, node: int) -> list[int]:
        return [child for child in self.children[node] if not self.trunk[child]]

    def limbs(self, node: int) -> list[int]:
        return [child for child in self.children[node] if self.trunk[child]]

    def below(self, node: int) -> list[int]:
        """The node and its subtree, parents first."""
        order = [node]
        for above in order:
            order += self.children[above]
        return order

    def path(self, node: int) -> list[int]:
        """The node and its ancestors."""
        path = []
        while node != OUT:
            path.append(node)
            node = self.parent[node]
        return path

    def trunk_levels(self, top: int) -> list[list[int]]:
        """The trunk nodes at each depth below `top`."""
        levels = [[top]]
        while level := [limb for node in levels[-1] for limb in self.limbs(node)]:
            levels.append(level)
        return levels[1:]

    def strain(self, node: int, more_uc: float = 0.0) -> float:
        if node == self.root:
            return 0.0
        load = (self.uc[node] + self.debt_uc[node] + more_uc) / self.level_uc
        return self.strain_bytes * load**STEEPNESS if load > 0 else 0.0

    def burden(self, node: int) -> float:
        """The node's part of the cost."""
        if node == self.root:
            slots = len(self.children[node]) + (LIMB_SLOTS - 1) * self.root_limbs
            return max(0.0, slots - self.gateway_children) ** 2 / self.gateway_children
        burden = self.strain(node) + self.link[node][2]
        if self.kept[node] > KEPT_VALUES and self.may_count:
            burden += EXCESS_BYTES * (self.kept[node] - KEPT_VALUES) ** 2
        return burden

    @property
    def root_limbs(self) -> int:
        return len(self.limbs(self.root))

    def cost(self) -> float:
        return sum(map(self.burden, self.below(self.root)))

    def move(self, node: int, parent: int, trunk: bool, loss: float) -> float:
        """Hang a node and its subtree under `parent`, or cut it off with OUT. Returns the change in cost."""
        self.log.append((node, self.parent[node], self.trunk[node], self.loss[node]))
        return self._move(node, parent, trunk, loss)

    def undo(self, mark: int) -> None:
        """Take back the moves made since the log was `mark` long."""
        while len(self.log) > mark:
            self._move(*self.log.pop())

    def _move(self, node: int, parent: int, trunk: bool, loss: float) -> float:
        old, size = self.parent[node], self.size[node]
        rising, falling = self.path(parent), self.path(old)
        while len(rising) > 1 and len(falling) > 1 and rising[-2] == falling[-2]:
            rising.pop()
            falling.pop()
        touched = {node, *rising, *falling}
        before = sum(map(self.burden, touched))
        if old != OUT:
            self._relink(node, NO_LINK)
            self.children[old].remove(node)
            self._grow(falling, -size, self.trunk[node])
        self.parent[node], self.trunk[node], self.loss[node] = parent, trunk, loss
        if parent != OUT:
            self.children[parent].append(node)
            self._relink(node, self.link_cost(trunk, size, loss))
            self._grow(rising, size, trunk)
        return sum(map(self.burden, touched)) - before

    def _grow(self, path: list[int], size: int, counted: bool) -> None:
        """Add sensors below `path[0]`. The path's last node is the first whose link is unaffected."""
        for node in path:
            self.size[node] += size
            if not counted:
                self.kept[node] += size
            counted = self.trunk[node]
            if node != path[-1]:
                self._relink(node, self.link_cost(counted, self.size[node], self.loss[node]))

    def _relink(self, node: int, link: Cost) -> None:
        old = self.link[node]
        self.link[node] = link
        self.uc[node] += link[0] - old[0]
        self.uc[self.parent[node]] += link[1] - old[1]
