"""The second way of a value to its aggregator: one step aside, and then up the tree of whoever took it.

Parents and helpers listen in each of a few sweeps, the deepest first, so one sweep can carry cargo all the
way. Senders that seldom need a cell share it. Most sensors can afford all sweeps. The worst off are
*thrifty*: they listen in all only while they lack values that they have just had, or in a cell that has
lately brought cargo.

A copy ends where it comes up from a child into the way that its values took. Values that were stranded
further up can come the same way, as the helpers of a foster parent may be its orphan's children. Those bear
a trail, and go on.
"""

from collections.abc import Callable, Container, Sequence
from contextlib import suppress
from typing import Final

from oddspan.errors import DecodeError
from oddspan.mesh.collect import cargo as cargoes
from oddspan.mesh.collect.cargo import Cargo
from oddspan.mesh.collect.child import Child
from oddspan.mesh.collect.parent import Parent
from oddspan.mesh.mac import frames
from oddspan.mesh.mac.hopping import draw
from oddspan.mesh.mac.link import Link, Message
from oddspan.mesh.routes import Backup, Way
from oddspan.protocol.radio import Steps

THRIFTY_SWEEPS: Final = 0, 2, 4
"""Each costs 22 µC a round for each cell. The last takes what the others have carried late."""
_FOREIGN_SWEEP: Final = 2
"""The first in which a load may go to another cluster."""
_EXPECTING_ROUNDS: Final = 2
"""For so many after it has brought cargo, a cell is opened in all sweeps."""
_TRIES: Final = 2
"""In one cell. The second is for a lost acknowledgement."""
_LATE_PART: Final = 3
"""One repeat in so many comes a slot late."""
_FAILURE_SWEEPS: Final = 2.0
_ASIDE_SWEEPS: Final = 1.5
"""It would wait so long to avoid a way that has failed once more, or to avoid a step aside."""


class Backups:
    __slots__ = ("_expected", "_kinds", "_link", "_on_failure", "_parent")

    def __init__(self, link: Link, kinds: int, parent: Parent, on_failure: Callable[[], None]) -> None:
        self._link, self._kinds, self._parent, self._on_failure = link, kinds, parent, on_failure
        self._expected: dict[int, int] = {}
        """The cells that have lately brought cargo, and until which round it expects more."""

    def run(
        self,
        backup: Backup,
        child: Child,
        shunned: Container[int | None],
        cargo: Cargo,
        hand_over: Callable[[int, int, int], Steps[bool]],
    ) -> Steps[bool]:
        """Pass on the cargo and all that comes. Returns whether any was taken.

        It tries the `shunned` last.
        """
        link, sweeps, taken = self._link, self._link.timetable.backup_sweeps, False
        failures = {way: (way.node in shunned) * 2 for way in backup.ways}
        aside: dict[int, Way] = {}
        """The helpers that have taken loads, by a key of each."""
        while True:
            chance = self._choose(failures) if cargo else None
            slots = self.slots(backup, chance[0] if chance else link.timetable.backups.stop)
            if frame := (yield from link.listen(link.node, slots)):
                if messages := (yield from link.follow(frame)):
                    cell = (frame[0] - link.base - sweeps.start) % sweeps.step
                    self._expected[cell] = link.round + _EXPECTING_ROUNDS
                    self._unpack(messages, cargo, child)
                    for key in aside.keys() & cargo.values.keys():  # It has come round in a circle.
                        failures.pop(aside.pop(key), None)
                    senders = {each.sender for each in messages}
                    failures = {way: count for way, count in failures.items() if way.node not in senders}
            elif not chance:
                cargo.trail = cargoes.NO_TRAIL  # The fallback would take those for dead ends.
                return taken
            else:
                (slot, way), key = chance, next(iter(cargo.values), -1)
                if not (yield from hand_over(way.node, slot, 1 if backup.fading else _TRIES)):
                    failures[way] += 1
                    self._on_failure()
                    continue
                taken = True
                if way != backup.ways[0]:
                    aside[key] = way

    @property
    def is_busy(self) -> bool:
        return bool(self._expected)

    def slots(self, backup: Backup, until: int) -> list[int]:
        if not backup.width:
            return []
        sweeps = self._link.timetable.backup_sweeps
        late: Sequence[int] = ()
        if self._expected:
            self._expected = {cell: last for cell, last in self._expected.items() if last >= self._link.round}
            late = [cell for cell in backup.cells if cell % sweeps.step in self._expected]
        is_thrifty = backup.thrifty and not self._parent.lacks
        slots = {
            start + cell
            for at, start in enumerate(sweeps)
            for cell in (late if is_thrifty and at not in THRIFTY_SWEEPS else backup.cells)
        }
        return sorted(each for each in slots if each < until)

    def _choose(self, failures: dict[Way, int]) -> tuple[int, Way] | None:
        """Two that have collided must part, and a dead parent's children share their helpers. So the choice
        is partly drawn, and a repeat may come a slot later, when its receiver stays if it has had the
        other's."""
        link, sweeps, chances = self._link, self._link.timetable.backup_sweeps, []
        for row, (way, count) in enumerate(failures.items()):
            slots = (start + way.slot for start in sweeps[_FOREIGN_SWEEP * way.foreign :])
            if (
                slot := next((each for each in slots if link.now <= each < link.timetable.backups.stop), None)
            ) is not None:
                aside = _ASIDE_SWEEPS + draw(16, link.node, link.base + slot) / 16 if row else 0
                wait = slot / sweeps.step + _FAILURE_SWEEPS * count + aside
                chances.append(
                    (wait, slot + (count and not draw(_LATE_PART, link.node, link.base + slot)), way)
                )
        return min(chances)[1:] if chances else None

    def _unpack(self, messages: list[Message], cargo: Cargo, child: Child) -> None:
        for sender, _, body in (each for each in messages if each.kind == frames.CARGO):
            with suppress(DecodeError):
                load = cargoes.decode(body, sender, self._kinds, self._link.round)
                is_child, sensors = (
                    self._parent.has_heard(sender),
                    {key // self._kinds for key in load.values},
                )
                if is_child and sender in sensors:
                    self._parent.note_copy()
                # What it has passed on can come back from aside, and a full cell may have split that.
                if is_child and self._link.node not in sensors and not load.trail:
                    had = child.sent_first
                    load.values = {key: each for key, each in load.values.items() if key not in had}
                if not cargo.values.keys().isdisjoint(load.values):  # An unacknowledged try has come round.
                    self._link.renumber()
                cargo.add(load)
