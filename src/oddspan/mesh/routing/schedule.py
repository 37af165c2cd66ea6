"""Planned cells: when and on which frequency each node sends in the twig phase.

A node's frames are heard by its parent, if it is a twig, and its first frame by its own children. Three rules
hold for every node that sends:

1. Its cell comes at least GAP_SLOTS after the last frame of each of its twigs.
2. Twigs of one parent never share a slot, nor does a limb share its parent's.
3. Nobody else in earshot of one of its listeners sends in the same cell.

The plan is made from the trunk down, each twig as late as it can be, but with spare slots between the trunk
and its twigs. When a subtree moves to a parent that sends too early, either the subtree *sinks* to earlier
slots or its new ancestors are *lifted* into the spare ones, whichever changes fewer routes. Gateways plan
alone, so near a border each keeps to half of the frequencies, by the parity of its number.
"""

import math
from collections.abc import Iterable

from msgspec import Struct

from oddspan.mesh.radio import FREQUENCIES
from oddspan.mesh.route import PERIOD_SLOTS, PLANNED_FREQUENCIES, RETRY_PERIODS, Route
from oddspan.mesh.routing.charge import FRAME_PAYLOAD
from oddspan.mesh.routing.tree import OUT, Tree
from oddspan.mesh.timing import Shape

GAP_SLOTS = (RETRY_PERIODS + 1) * PERIOD_SLOTS + 1
FIRST_SLOT = 1
SPARE_SLOTS = 2 * GAP_SLOTS
"""Room for repairs to lift twigs. It delays every verdict by as much."""
LEVEL_SLOTS = GAP_SLOTS + 3
"""What one level of twigs takes, with its siblings."""
RESERVED_VALUE_BYTES = 1.5
"""More than a value usually takes, so that a noisy round does not run into a sibling's slot."""
NAMED_VALUE_BYTES = 4.5
SLACK_FRAMES = 4
"""After a change, a report names its sensors once. The first plan leaves up to this many slots for that."""
OVERRUN_ORDERS = 40
"""Making the twig phase longer than first planned is as bad as changing this many routes."""
UNPLANNED = -1


def reserved_frames(size: int) -> int:
    return 1 + int(size * RESERVED_VALUE_BYTES) // FRAME_PAYLOAD


class Plan(Struct, array_like=True):
    cells: list[int]
    trunk_slot: int
    """When the trunk should say "all in" at the latest."""


class Schedule:
    def __init__(self, tree: Tree, plan: Plan | None = None) -> None:
        self.tree = tree
        count = tree.graph.count
        self.cell = [UNPLANNED] * count
        self.frames = [0] * count
        self._senders: dict[int, list[int]] = {}
        self._border: list[bool] = tree.graph.border.tolist()
        half = PLANNED_FREQUENCIES // 2
        first = tree.graph.survey.gateway % 2 * half
        self._border_frequencies = range(first, first + half)
        self._moved: set[int] = set()
        plan = plan or self._plan()
        self._senders.clear()
        for node in tree.below(tree.root):
            self._book(node, plan.cells[node])
        self.plan = Plan(self.cell, plan.trunk_slot)

    @property
    def end_slot(self) -> int:
        return max(self.cell) // FREQUENCIES + 1

    def slot(self, node: int) -> int:
        return self.cell[node] // FREQUENCIES

    def overrun_slots(self) -> int:
        """By how much the round is too short for the twigs, the standing pass and the final call."""
        ready_slot, shape = self._timing()
        return max(0, ready_slot + shape.down_slots - self.tree.usable_slots)

    def busy_slots(self) -> int:
        """To gather a round and send orders. A trunk needs a pass. Twigs take as long down as up."""
        ready_slot, shape = self._timing()
        return ready_slot + (shape.pass_slots if self.tree.limbs(self.tree.root) else ready_slot)

    def has_room_for_orders(self) -> bool:
        """Twigs can be reached only while their bells last."""
        tree = self.tree
        return self.busy_slots() <= (tree.usable_slots if tree.limbs(tree.root) else tree.last_bell_slot)

    def _timing(self) -> tuple[int, Shape]:
        """When the standing pass can end, and the trunk's appointments. Cells may still count back from 0."""
        tree = self.tree
        start = min(0, min(map(self.slot, tree.below(tree.root))) - FIRST_SLOT)

        def route(node: int) -> Route:
            return Route(tree.parent[node], True, self.cell[node], 0, limbs=tuple(sorted(tree.limbs(node))))

        shape = Shape.of(route, tree.root)
        return shape.ready_slot - start, shape

    def settle(self, nodes: Iterable[int]) -> set[int]:
        """Restore the rules after these nodes changed parent, role or children. Returns who moved."""
        tree = self.tree
        depths: dict[int, int] = {}
        for node in nodes:
            self._unbook(node)
            if not tree.holds(node):
                self.cell[node] = UNPLANNED
                continue
            path = [node]
            while not tree.trunk[path[-1]] and path[-1] not in depths:
                path.append(tree.parent[path[-1]])
            for depth, step in enumerate(reversed(path), depths.get(path[-1], 0)):
                depths[step] = depth
        self._moved = set()
        for node in sorted(depths, key=lambda node: (-depths[node], node)):
            parent = tree.parent[node]
            if tree.trunk[node] or self.cell[parent] == UNPLANNED:
                self._fit(node, self.plan.trunk_slot - depths[node] * LEVEL_SLOTS, sink=not tree.trunk[node])
            else:
                sinking, lifting = self._remedies(node, parent)
                self._fit(node, self.slot(parent) - GAP_SLOTS, sink=sinking < lifting)
        # A node that has moved needs an order anyway, so it goes as late as it can, to leave room below.
        for node in sorted(self._moved & depths.keys(), key=lambda node: (depths[node], node)):
            if not tree.trunk[node]:
                self._unbook(node)
                latest = self.slot(tree.parent[node]) - GAP_SLOTS - self._needs(node)
                later = self._search(node, latest, -1, self._taken_slots(node), self.slot(node) + 1)
                self._book(node, self.cell[node] if later == UNPLANNED else later)
        return self._moved

    def orders(self, twig: int, parent: int) -> int:
        """Roughly how many more routes must change if the twig moves to this parent."""
        return min(self._remedies(twig, parent))

    def _remedies(self, twig: int, parent: int) -> tuple[int, int]:
        """The routes changed by sinking the twig, and by lifting its ancestors."""
        tree = self.tree
        if self.cell[twig] == UNPLANNED or self.cell[parent] == UNPLANNED:
            return 0, 1
        last = self.slot(parent) - GAP_SLOTS - 1
        lifting, needed = 0, self.slot(twig) + reserved_frames(tree.size[twig]) + GAP_SLOTS
        while parent != OUT and self.slot(parent) < needed:
            lifting += 2 + len(tree.children[parent])
            if tree.trunk[parent]:
                lifting += OVERRUN_ORDERS * math.ceil(max(0, needed - self.plan.trunk_slot) / LEVEL_SLOTS)
                break
            parent, needed = tree.parent[parent], needed + LEVEL_SLOTS
        sinking, level = 0, [twig]
        while sinking <= lifting and (level := [node for node in level if self.slot(node) > last]):
            if last < FIRST_SLOT + len(level):
                return lifting + 1, lifting
            level = [child for node in level for child in tree.children[node]]
            sinking, last = sinking + len(level), last - LEVEL_SLOTS
        return sinking, lifting

    def _plan(self) -> Plan:
        """A plan that does not fit the round gives up its slack."""
        usable_slots = self.tree.usable_slots
        cells = self._plan_backwards(SPARE_SLOTS if usable_slots >= 18 * SPARE_SLOTS else 0, SLACK_FRAMES)
        for slack_frames in (SLACK_FRAMES, 1, 0):
            if self.overrun_slots():
                cells = self._plan_backwards(0, slack_frames)
        trunk_slot = FIRST_SLOT - min(cells) // FREQUENCIES
        return Plan([cell + trunk_slot * FREQUENCIES for cell in cells], trunk_slot)

    def _plan_backwards(self, spare_slots: int, slack_frames: int) -> list[int]:
        """Cells that end in slot 0."""
        tree = self.tree
        self._senders.clear()
        order = tree.below(tree.root)
        height = [0] * tree.graph.count
        for node in reversed(order):
            if not tree.trunk[node]:
                height[tree.parent[node]] = max(height[tree.parent[node]], height[node] + 1)
        queue = [node for node in order if tree.trunk[node]]
        for node in queue:
            taken = set() if node == tree.root else {self.slot(tree.parent[node])}
            self._book(node, self._search(node, 0, -1, taken))
        for parent in queue:
            last = self.slot(parent) - GAP_SLOTS - spare_slots * tree.trunk[parent]
            for twig in sorted(tree.twigs(parent), key=lambda twig: (-height[twig], -tree.size[twig])):
                slack = min(slack_frames, int(tree.size[twig] * NAMED_VALUE_BYTES) // FRAME_PAYLOAD)
                self._book(twig, self._search(twig, last - self._needs(twig) - slack, -1))
                last = self.slot(twig)
                queue.append(twig)
        return self.cell.copy()

    def _fit(self, node: int, last: int, sink: bool) -> None:
        """Give a node a valid cell: one that ends by `last` if it can, and the one it has if that will do."""
        self._unbook(node)
        old, frames = self.cell[node], self._needs(node)
        taken = self._taken_slots(node)
        latest = last if self.tree.trunk[node] else last - frames
        earliest, cell = self._earliest(node), old
        if self.tree.trunk[node] and earliest > latest:
            latest = earliest + LEVEL_SLOTS // 2
        if not (earliest <= old // FREQUENCIES <= latest and self._prober(node, taken).is_free(old)):
            cell = self._search(node, latest, -1, taken, earliest)
            if cell == UNPLANNED and sink and latest > FIRST_SLOT + GAP_SLOTS + len(taken):
                for twig in self.tree.twigs(node):
                    self._fit(twig, latest - len(taken) - GAP_SLOTS, sink=True)
                earliest = self._earliest(node)
                cell = self._search(node, latest, -1, taken, earliest)
            if cell == UNPLANNED:
                cell = self._search(node, earliest, 1, taken)
        self._book(node, cell)
        if cell != old:
            self._moved.add(node)

    def _needs(self, node: int) -> int:
        if self.tree.trunk[node]:
            return int(bool(self.tree.children[node]))
        return reserved_frames(self.tree.size[node])

    def _earliest(self, node: int) -> int:
        ends = (self.slot(twig) + self.frames[twig] + GAP_SLOTS for twig in self.tree.twigs(node))
        return max(ends, default=FIRST_SLOT)

    def _taken_slots(self, node: int) -> set[int]:
        tree = self.tree
        if tree.trunk[node]:
            kin = [tree.parent[node], *(limb for limb in tree.limbs(node) if tree.children[limb])]
            return {self.slot(other) for other in kin if other != OUT}
        siblings = tree.twigs(tree.parent[node])
        return {self.slot(twig) + frame for twig in siblings for frame in range(self.frames[twig])}

    def _prober(self, node: int, taken: set[int]) -> "_Prober":
        tree = self.tree
        listeners = tree.children[node] + ([] if tree.trunk[node] else [tree.parent[node]])
        at_border = self._border[node] or any(self._border[listener] for listener in listeners)
        frequencies = self._border_frequencies if at_border else range(PLANNED_FREQUENCIES)
        return _Prober(tree, self._senders, node, listeners, self._needs(node), frequencies, taken)

    def _search(
        self, node: int, slot: int, direction: int, taken: set[int] | None = None, bound: int | None = None
    ) -> int:
        """A free cell at or beyond `slot`. The stride grows, to get past a crowded stretch quickly."""
        prober = self._prober(node, taken or set())
        frequencies = prober.frequencies
        misses = 0
        while bound is None or slot >= bound:
            if slot not in prober.taken:
                for turn in range(node, node + len(frequencies)):
                    cell = slot * FREQUENCIES + frequencies[turn % len(frequencies)]
                    if prober.is_free(cell):
                        return cell
                misses += 1
            slot += direction * (1 + node % (1 + misses))
        return UNPLANNED

    def _book(self, node: int, cell: int) -> None:
        self.cell[node], self.frames[node] = cell, self._needs(node)
        for frame in range(self.frames[node]):
            self._senders.setdefault(cell + frame * FREQUENCIES, []).append(node)

    def _unbook(self, node: int) -> None:
        for frame in range(self.frames[node]):
            self._senders[self.cell[node] + frame * FREQUENCIES].remove(node)
        self.frames[node] = 0


class _Prober:
    """Tests cells for one sender."""

    def __init__(
        self,
        tree: Tree,
        senders: dict[int, list[int]],
        node: int,
        listeners: list[int],
        frames: int,
        frequencies: range,
        taken: set[int],
    ) -> None:
        self.tree, self.senders, self.frames = tree, senders, frames
        self.frequencies, self.taken = frequencies, taken
        self.earshot = set(tree.graph.neighbours(node))
        self.jammers: set[int] = set()
        for listener in listeners:
            self.jammers.update(tree.graph.neighbours(listener))

    def is_free(self, cell: int) -> bool:
        if cell % FREQUENCIES not in self.frequencies:
            return False
        tree, earshot = self.tree, self.earshot
        for used in range(cell, cell + self.frames * FREQUENCIES, FREQUENCIES):
            others = self.senders.get(used, ())
            if used // FREQUENCIES in self.taken or not self.jammers.isdisjoint(others):
                return False
            for other in others:
                if tree.parent[other] in earshot or not earshot.isdisjoint(tree.children[other]):
                    return False
        return True
