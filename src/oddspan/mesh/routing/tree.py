"""The tree, with each sensor's predicted charge kept current as subtrees move.

One number, the *cost*, ranks trees. Its unit is air bytes a round. To the real air bytes it adds each
sensor's *strain*, a high power of its charge over `level_uc`. So sensors well below the level trade freely
for air bytes, and the worst-off are relieved at almost any price. Every move returns its exact change in cost
and can be undone. Building, repair and rotation are all searches over such moves.
"""

import math

import numpy as np

from oddspan.mesh.cells import bell_span
from oddspan.mesh.radio import BATTERY_UC, SLOTS_PER_SECOND
from oddspan.mesh.route import Settings
from oddspan.mesh.routing.charge import FRAME_PAYLOAD, VALUE_BYTES, Cost, Traffic, idle_uc, twig_link
from oddspan.mesh.routing.graph import Graph

STEEPNESS = 30
STRAIN_BYTES = 0.015
"""The strain of a sensor at the level, for each sensor in the mesh."""
HOT_RELAYS = 200
"""The relays' summed strain, in sensors at the level. 1% of their charge is then worth 3% of the air."""
STRETCH_POWER = 0.4
"""At 1, rotation would value charge as the first tree does, and leave twice the trunk to buy the last 3%."""
KEPT_VALUES = 130
"""A trunk node that keeps more than this pays for the excess: its memory and a pull's size are limited."""
EXCESS_BYTES = 0.2
GATEWAY_CHILDREN = 24
"""The gateway has one radio. More children than this delay the round, and crowd out each other's retries."""
LIMB_SLOTS = 2
"""A limb of the gateway counts as this many children."""
TWIG_DEPTH = 6
"""No move by choice makes a trunk node's twigs deeper. Each level adds about 30 slots to every round."""
DEEPEST_TWIG = 8
"""Deeper twigs are slow to mend, so they draw a trunk if the round has time for one."""
SHIPPING_DEPTH = 14
"""The same, in a tree with no trunk at all, where no pass competes with a repair for time."""
SHIPPING_SENSORS = 1500
"""Up to this many sensors, a tree without a trunk can be the cheaper."""
MARGIN_SLOTS = 100
"""Kept free at the end of a round, for late frames and the verdict."""
TRUNK_LEVEL_SLOTS = 90
"""What a level of trunk may need in a round: three passes."""
PROMISED_SLOTS = 3 * 365 * 86_400 * SLOTS_PER_SECOND
STEP_VALUES = FRAME_PAYLOAD / VALUE_BYTES
OUT = -1
NO_LINK: Cost = (0.0, 0.0, 0.0)


class Tree:
    def __init__(self, graph: Graph, settings: Settings, traffic: Traffic) -> None:
        self.graph, self.root, self.traffic = graph, graph.root, traffic
        self.could_count = self.may_count = settings.protocol != "packed"
        """The protocol allows a trunk. `may_count` is off while the mesh does better without one."""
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
        self.past_uc = [0.0] * count
        """What the sensor has spent so far, spread over rotation's horizon. It counts as charge."""
        self.link = [NO_LINK] * count
        own = graph.survey.own
        usual_loss = float(np.quantile(graph.losses, 0.25)) if len(graph.losses) else 0.0
        self.floor_uc = (
            max((self.idle_uc[node] for node in own.nonzero()[0]), default=0) + twig_link(1, usual_loss)[0]
        )
        """What the dearest sensor needs as a leaf. No tree does better."""
        self.level_uc = self.floor_uc
        self.promised_uc = BATTERY_UC * settings.round_slots / PROMISED_SLOTS
        self.strain_bytes = self._strain_bytes = STRAIN_BYTES * max(int(own.sum()), 200)
        self.tallest = 2 + round(1.15 * graph.hops)
        """The trunk may be this high for nothing."""
        self.usable_slots = settings.active_slots - min(MARGIN_SLOTS, settings.active_slots // 10)
        self.last_bell_slot = bell_span(settings.active_slots)[2]
        self.has_time = graph.hops <= settings.active_slots // TRUNK_LEVEL_SLOTS
        """For a trunk as long as the mesh. Twigs cross a level in a third of the time."""
        self._root_limbs = 0
        self.log: list[tuple[int, int, bool, float]] = []
        """Each move's node, and the parent, role and loss that it had before."""

    def plant(self, parent: list[int], trunk: list[bool], loss: list[float]) -> None:
        """Replace the whole tree."""
        self.parent, self.trunk, self.loss = parent, trunk, loss
        self.children = [[] for _ in parent]
        for node, above in enumerate(parent):
            if above != OUT:
                self.children[above].append(node)
        self._root_limbs = len(self.limbs(self.root))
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

    def link_slope(self, trunk: bool, size: int, loss: float) -> Cost:
        """What one more value adds, taken over a frame's worth so as to smooth the steps between frames."""
        step = 1 if self.may_count or size < STEP_VALUES / 2 else STEP_VALUES
        now, then = self.link_cost(trunk, size, loss), self.link_cost(trunk, size + step, loss)
        return (then[0] - now[0]) / step, (then[1] - now[1]) / step, (then[2] - now[2]) / step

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

    def depth(self, node: int) -> int:
        """Hops up to the nearest trunk node, or to the gateway if no node ships values."""
        depth = 0
        while node != self.root and not (self.trunk[node] and self.may_ship):
            node, depth = self.parent[node], depth + 1
        return depth

    def height(self, node: int) -> int:
        height, level = 0, self.children[node]
        while level:
            height, level = height + 1, [child for above in level for child in self.children[above]]
        return height

    def trunk_levels(self, top: int) -> list[list[int]]:
        """The trunk nodes at each depth below `top`."""
        levels = [[top]]
        while level := [limb for node in levels[-1] for limb in self.limbs(node)]:
            levels.append(level)
        return levels[1:]

    def set_level(self, ceiling_uc: float = math.inf, stretch: float = 1.0) -> None:
        """Put the level where the hottest relays together have a fixed weight against air bytes.

        `stretch` is how many times greater a steady sensor's charge looks with its past added.
        """
        relays = [self.uc[node] + self.past_uc[node] for node in range(self.root) if self.children[node]]
        floor_uc = self.floor_uc * stretch
        top = max([*relays, floor_uc])
        heat = sum((uc / top) ** STEEPNESS for uc in relays if uc > 0) / HOT_RELAYS
        self.level_uc = max(floor_uc, min(ceiling_uc, top * heat ** (1 / STEEPNESS)))
        self.strain_bytes = self._strain_bytes * stretch**STRETCH_POWER

    def strain(self, node: int, more_uc: float = 0.0) -> float:
        load = (self.uc[node] + self.past_uc[node] + more_uc) / self.level_uc
        return self.strain_bytes * load**STEEPNESS if load > 0 and node != self.root else 0.0

    def slope(self, node: int) -> float:
        """What one more µC costs."""
        return self.strain(node) * STEEPNESS / max(1.0, self.uc[node] + self.past_uc[node])

    def keeping_slope(self, node: int) -> float:
        """What keeping one more value costs."""
        return 0.0 if node == self.root else 2 * EXCESS_BYTES * max(0, self.kept[node] - KEPT_VALUES)

    def burden(self, node: int, more_uc: float = 0.0, children: int = 0) -> float:
        """The node's part of the cost, were it to take on that much more."""
        if node == self.root:
            slots = len(self.children[node]) + children + (LIMB_SLOTS - 1) * self._root_limbs
            return EXCESS_BYTES * max(0, slots - GATEWAY_CHILDREN) ** 2
        burden = self.strain(node, more_uc) + self.link[node][2]
        if self.kept[node] > KEPT_VALUES and self.may_count:
            burden += EXCESS_BYTES * (self.kept[node] - KEPT_VALUES) ** 2
        return burden

    def cost(self) -> float:
        return sum(map(self.burden, self.below(self.root)))

    def move(self, node: int, parent: int, trunk: bool, loss: float) -> float:
        """Hang a node and its subtree under `parent`, or cut it off with OUT. Returns the change in cost."""
        self.log.append((node, self.parent[node], self.trunk[node], self.loss[node]))
        return self._move(node, parent, trunk, loss)

    def touched(self, mark: int = 0) -> set[int]:
        """The nodes whose parent, role or children the moves since `mark` may have changed."""
        return {node for move in self.log[mark:] for node in (move[0], move[1], self.parent[move[0]])} - {OUT}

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
        self._root_limbs += (trunk and parent == self.root) - (self.trunk[node] and old == self.root)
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
