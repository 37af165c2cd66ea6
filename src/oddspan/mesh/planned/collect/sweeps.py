"""Shared cells: the second way of a value, within its cluster, and the third, straight to the gateway.

A node listens in its own shared cells once in each sweep, for anyone. One that holds cargo tries its ways
until one acknowledges: the best first, and then whichever listens soonest. Cells come in the order of their
distance from the goal, so a sweep can carry cargo all the way, and only a step back costs a sweep.

A few cells carry little. So a sensor that cannot get rid of its cargo becomes *alert*, and so does each that
it then reaches. An alert sensor listens on all its beats, and tries its ways on theirs.
"""

from collections.abc import Callable
from typing import Final, NamedTuple

from oddspan.mesh.planned.collect.cargo import Cargo
from oddspan.mesh.planned.mac.hopping import draw
from oddspan.mesh.planned.mac.link import Link, Message
from oddspan.mesh.planned.routes import Neighbour, Way
from oddspan.mesh.planned.timetable import CELL_SPACING, Sweeps, Timetable
from oddspan.mesh.radio import Steps

_BACKOFF_BEATS: Final = 5
"""An alert sender waits up to so many beats."""
_ALERTING_FAILURES: Final = 4
"""In one round. With fewer, everyday losses would make whole ways alert."""
_ALERT_ROUNDS: Final = 1
"""After the round of the cause. In the fallback such a round costs 3,500 µC."""
_DEAD_END_ROUNDS: Final = 8
"""For so long a way is tried last that has had to step back itself."""
_RETREAT_FAILURES: Final = 3
"""An alert sender steps back only after so many failures at each way forward, which may merely be busy."""


class Chance(NamedTuple):
    slot: int
    way: Way


def slots_of(way: Way, sweeps: Sweeps) -> list[int]:
    starts = (sweeps.start + way.offset + sweep * sweeps.period for sweep in range(sweeps.repeats))
    return sorted({start + cell * CELL_SPACING for start in starts for cell in range(way.cells)})


def fallback_way(neighbour: Neighbour, timetable: Timetable) -> Way:
    """A gateway listens all the time, so it has as many cells as keep its neighbours apart."""
    node, rank = neighbour
    if rank:
        return Way(node, timetable.fallback_cell(rank), 1)
    cells = max(1, timetable.fallback.period // CELL_SPACING // 3)
    return Way(node, timetable.fallback_cell(0) - cells // 3 * CELL_SPACING, cells)


def beats_of(node: int, beat: int, start: int, end: int) -> range:
    return range(start + (draw(beat, node) - start) % beat, end, beat)


class Sweeper:
    """A sensor's part in one kind of sweep."""

    __slots__ = ("_alerted", "_dead_ends", "_end", "_link", "_pressed", "_sweeps")

    def __init__(self, link: Link, sweeps: Sweeps, alert_end: int) -> None:
        self._link, self._sweeps, self._end = link, sweeps, alert_end
        self._alerted = self._pressed = -_ALERT_ROUNDS
        """The last rounds with cause to be alert, and to say so to others. Round 0 tests the survey."""
        self._dead_ends: dict[int, int] = {}
        """Its ways that have handed cargo back to it, and in which round."""

    @property
    def alert(self) -> bool:
        return self._link.round <= self._alerted + _ALERT_ROUNDS

    @property
    def pressed(self) -> bool:
        return self._pressed >= self._link.round

    def press(self, rounds: int = 0) -> None:
        self._alerted, self._pressed = self._link.round, max(self._pressed, self._link.round + rounds)

    def run(
        self,
        own: Way | None,
        ways: list[Way],
        cargo: Cargo,
        hand_over: Callable[[Chance, bool], Steps[bool]],
        unpack: Callable[[list[Message]], bool],
    ) -> Steps[bool]:
        """Pass on the cargo and all that comes, unless `unpack` says to stop. Returns whether any was taken."""
        link, failed, taken = self._link, list[Way](), False
        cells = slots_of(own, self._sweeps) if own else []
        if self._dead_ends:
            self._dead_ends = {node: at for node, at in self._dead_ends.items() if link.round < at + _DEAD_END_ROUNDS}
        while True:
            chance = None
            if cargo or (self.pressed and not taken):
                ordered = sorted(ways, key=lambda way: way.node in self._dead_ends)
                forward = [w for w in ordered if w.node not in self._dead_ends and (not own or w.offset > own.offset)]
                patient = len(failed) < len(forward) * (_RETREAT_FAILURES if self.alert else 1)
                # Even with nothing to send yet, it warns a way while that still listens in its few cells.
                chance = self._choose(forward, failed) if patient else None
                chance = chance or (self._choose(ordered, failed) if cargo and ordered else None)
            slots = [] if cargo.is_heavy() else self._listening(cells, chance.slot if chance else self._end)
            if messages := (yield from link.receive(slots)):
                if unpack(messages):
                    return taken
                senders = {each.sender for each in messages}
                self._dead_ends |= {way.node: link.round for way in ways if way.node in senders}
            elif not chance:
                break
            elif chance.slot < link.now:
                continue
            elif (yield from hand_over(chance, self.pressed)):
                failed, taken = [], True
            else:
                failed.append(chance.way)
                if len(failed) == _ALERTING_FAILURES:
                    self.press(1)
        if cargo and ways:
            self.press(1)
        return taken

    def _listening(self, cells: list[int], until: int) -> list[int]:
        link, slots = self._link, [each for each in cells if each < until]
        if not (cells and self.alert):
            return slots
        return sorted({*slots, *beats_of(link.node, link.timetable.beat, max(link.now, cells[0]), until)})

    def _choose(self, ways: list[Way], failed: list[Way]) -> Chance | None:
        link = self._link
        if not (self.alert and (failed or link.now > self._sweeps.start + ways[0].offset)):
            for untried in [way for way in ways if way not in failed], ways:
                if chances := [each for way in untried if (each := self._next_cell(way))]:
                    return min(chances) if failed else chances[0]
            return None
        way, beat = ways[len(failed) % len(ways)], link.timetable.beat
        wait = draw(min(_BACKOFF_BEATS, 1 + len(failed)), link.node, link.base + link.now)
        slot = beats_of(way.node, beat, max(link.now, self._sweeps.start + way.offset) + beat * wait, 0).start
        # A way that is not alert yet hears only its own cells, and only if its senders take turns.
        for cell in sorted(filter(None, map(self._next_cell, ways))):
            if cell.slot <= slot and (cell.way not in failed or draw(2, link.node, link.base + cell.slot)):
                return cell
        return Chance(slot, way) if slot < self._end else None

    def _next_cell(self, way: Way) -> Chance | None:
        """One of its cells at random, so that two senders that have collided do not go on doing so."""
        link, sweeps = self._link, self._sweeps
        for sweep in range(sweeps.repeats):
            start = sweeps.start + way.offset + sweep * sweeps.period
            cell = draw(way.cells, link.node, link.base + start) if way.cells > 1 else 0
            for slot in start + cell * CELL_SPACING, start + (way.cells - 1) * CELL_SPACING:
                if slot >= link.now:
                    return Chance(slot, way)
        return None
