"""The second way of a value to its aggregator: one step aside, and then up the tree of whoever took it.

Parents and helpers listen in each of a few sweeps, the deepest first, so one sweep can carry cargo all the
way. Senders that seldom need a cell share it. Most failures last for many rounds, so the last sweeps are
opened only in cells that have lately brought cargo.

Half of what a seat leaves has arrived, and only the confirmation was lost. The seat's proxy knows that,
and is asked first. Any other copy ends where it meets the way that its values took.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Final

from oddspan.errors import DecodeError
from oddspan.mesh.collect import cargo as cargoes
from oddspan.mesh.collect.cargo import Cargo
from oddspan.mesh.collect.cells import Child, Parent
from oddspan.mesh.mac import frames
from oddspan.mesh.mac.hopping import draw
from oddspan.mesh.mac.link import Link, Message
from oddspan.mesh.routes import Backup, Seat, Way
from oddspan.protocol.radio import Steps

OPEN_SWEEPS: Final = 3
"""Each costs a parent or a helper 22 µC a round for each cell."""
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
    __slots__ = ("_child", "_expected", "_kinds", "_link", "_parent")

    def __init__(self, link: Link, kinds: int, parent: Parent, child: Child) -> None:
        self._link, self._kinds, self._parent, self._child = link, kinds, parent, child
        self._expected: dict[int, int] = {}
        """The cells that have lately brought cargo, and until which round it expects more."""

    def run(
        self,
        backup: Backup,
        seat: Seat | None,
        cargo: Cargo,
        hand_over: Callable[[int, int, int, int], Steps[bool]],
    ) -> Steps[bool]:
        """Pass on the cargo and all that comes. Returns whether any was taken."""
        link, sweeps, sent, taken = self._link, self._link.timetable.backup_sweeps, self._child.sent, False
        # A parent that has only just fallen silent most likely has the cargo, and will drop the copy.
        refused = bool(seat and sent and (seat.proxied or self._child.silent_rounds != 1))
        failures = {way: (refused and not row) * 2 for row, way in enumerate(backup.ways)}
        aside: dict[int, Way] = {}
        """The helpers that have taken loads, by a key of each."""
        while True:
            chance = self._choose(failures, bool(sent) and not taken) if cargo else None
            slots = self.slots(backup, chance[0] if chance else link.timetable.backups.stop)
            if frame := (yield from link.listen(link.node, slots)):
                if messages := (yield from link.follow(frame)):
                    cell = (frame[0] - link.base - sweeps.start) % sweeps.step
                    self._expected[cell] = link.round + _EXPECTING_ROUNDS
                    self._unpack(messages, cargo, seat)
                    for key in aside.keys() & cargo.values.keys():  # It has come round in a circle.
                        failures.pop(aside.pop(key), None)
                    senders = {each.sender for each in messages}
                    failures = {way: count for way, count in failures.items() if way.node not in senders}
            elif not chance:
                return taken
            else:
                (slot, way), key = chance, next(iter(cargo.values), -1)
                repeats = way.proxy and sent and (cargo.values, cargo.notes) == (sent.values, sent.notes)
                mark = seat.family.start + seat.first + 1 if seat and repeats else 0
                if not (yield from hand_over(way.node, slot, 1 if backup.fading else _TRIES, mark)):
                    failures[way] += 1 + way.proxy  # If the parent has died, all its children come there.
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
        late: Sequence[int] = backup.cells if backup.fading else ()
        if self._expected and not late:
            self._expected = {cell: last for cell, last in self._expected.items() if last >= self._link.round}
            late = [cell for cell in backup.cells if cell % sweeps.step in self._expected]
        slots = {
            start + cell
            for at, start in enumerate(sweeps)
            for cell in (backup.cells if at < OPEN_SWEEPS else late)
        }
        return sorted(each for each in slots if each < until)

    def _choose(self, failures: dict[Way, int], own: bool) -> tuple[int, Way] | None:
        """Two that have collided must part. So a repeat may come a slot later, when its receiver stays if it
        has had the other's."""
        link, sweeps, chances = self._link, self._link.timetable.backup_sweeps, []
        for row, (way, count) in enumerate(failures.items()):
            slots = (start + way.slot for start in sweeps[(OPEN_SWEEPS - 1) * way.foreign :])
            if (
                slot := next((each for each in slots if link.now <= each < link.timetable.backups.stop), None)
            ) is not None:
                wait = (
                    slot / sweeps.step
                    + _FAILURE_SWEEPS * count
                    + _ASIDE_SWEEPS * (row and not (own and way.proxy))
                )
                chances.append(
                    (wait, slot + (count and not draw(_LATE_PART, link.node, link.base + slot)), way)
                )
        return min(chances)[1:] if chances else None

    def _unpack(self, messages: list[Message], cargo: Cargo, seat: Seat | None) -> None:
        for sender, _, body in (each for each in messages if each.kind == frames.CARGO):
            with suppress(DecodeError):
                load = cargoes.decode(body, sender, self._kinds, self._link.round)
                if seat and self._child.vouches_for(seat, load.seat - 1):
                    continue
                # What it has passed on went with its own value. Without that, this is not the same come back.
                if all(key // self._kinds != self._link.node for key in load.values):
                    for had in self._parent.received.values():
                        load.values = {key: each for key, each in load.values.items() if key not in had}
                cargo.add(load)
