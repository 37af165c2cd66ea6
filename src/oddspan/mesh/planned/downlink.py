"""The way down, from the gateway to any sensor that has the clock.

Every sensor listens in one cell of each round, at the time of its depth, and in a second if a revision has
given it another rank. A *parcel* is a tree of updates, which names the way to each of them. A sensor takes
its own update, and hands each branch to the next sensor. It tries in five rounds and then gives up: the
gateway sends again whatever shows no effect.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Final, NamedTuple

from oddspan.detect.bits import Reader, Writer
from oddspan.errors import DecodeError
from oddspan.mesh.planned.mac import frames
from oddspan.mesh.planned.mac.hopping import draw
from oddspan.mesh.planned.mac.link import Link, Outgoing
from oddspan.mesh.planned.routes import NOTICE_BYTES, UNDECIDED, Neighbour, Notice, ScheduleId
from oddspan.mesh.planned.timetable import TRAIN_LANES
from oddspan.mesh.radio import BROADCAST, Steps

_TRIES: Final = 4
"""In so many further rounds. By then the gateway sends a parcel again."""
_BLAMING_AGES: Final = (1, _TRIES)
"""In which of its rounds a parcel that cannot be handed on is reported. The first may have had no chance."""
LONG_BYTES: Final = 200
BUSY_ROUNDS: Final = 5
_BUSY_BEATS: Final = 9
"""For some rounds after a long parcel, a sensor listens so many times more. The next may be late, or
lost at first."""
MOST_HELD_BYTES: Final = 4500
_NOTICE: Final = frames.BEACON | frames.DETAIL
_MOST_DEPTH: Final = 900


class Heading(NamedTuple):
    """Of the routes in a parcel."""

    schedule: ScheduleId
    start: int
    ranked: bool = False
    """Some sensors are sought at the time of their ranks, so each is told at which time it was."""
    rousing: bool = False
    """Strays are being taken in: whoever does not take its update is hailed, and relays stay busy."""


@dataclass(slots=True)
class Parcel:
    to: Neighbour
    update: bytes
    onward: "list[Parcel]"


def encode(heading: Heading, parcel: Parcel, number: int) -> bytes:
    out = Writer()
    out.number(heading.schedule[0] << 2 | heading.rousing << 1 | heading.ranked)
    out.number(number - heading.schedule[1], 5)
    out.flag(heading.start != UNDECIDED)
    if heading.start != UNDECIDED:
        out.signed(heading.start - number, 6)
    if heading.ranked:
        out.number(parcel.to.rank, 8)
    pending = [(parcel.to, parcel)]
    while pending:
        before, this = pending.pop()
        to, update, onward = this.to, this.update, this.onward
        if this is not parcel:
            out.signed(to.node - before.node, 8)
            out.signed(to.rank - before.rank - 24, 4)
        out.flag(bool(update))
        if update:
            out.number(len(update), 3)
            out.fixed(int.from_bytes(update), 8 * len(update))
        out.number(len(onward))
        pending += [(to, each) for each in reversed(onward)]
    return out.to_bytes()


def decode(body: bytes, receiver: Neighbour, number: int) -> tuple[Heading, Parcel]:
    source = Reader(body)
    row, flags = divmod(source.number(), 4)
    schedule = row, number - source.number(5)
    start = number + source.signed(6) if source.flag() else UNDECIDED
    heading = Heading(schedule, start, bool(flags & 1), bool(flags & 2))
    to = Neighbour(receiver.node, source.number(8)) if heading.ranked else receiver
    return heading, _read(source, to, _MOST_DEPTH)


def _read(source: Reader, to: Neighbour, depth: int) -> Parcel:
    size = source.number(3) if source.flag() else 0
    parcel = Parcel(to, source.fixed(8 * size).to_bytes(size), [])
    for _ in range(source.number()):
        if not depth:
            raise DecodeError("a parcel goes too far")
        node = to.node + source.signed(8)
        parcel.onward.append(_read(source, Neighbour(node, to.rank + source.signed(4) + 24), depth - 1))
    return parcel


class _Held(NamedTuple):
    came: int
    to: Neighbour
    heading: Heading
    parcel: Parcel


class Porter:
    """A node's part in the downlink."""

    __slots__ = ("_busy", "_held", "_link", "asleep", "blocked")

    def __init__(self, link: Link) -> None:
        self._link, self._held = link, list[_Held]()
        self._busy = -1
        """The last round in which it expects long parcels."""
        self.blocked: list[int] = []
        """The neighbours that took no part of a parcel in the last downlink, and not at the first attempt."""
        self.asleep: list[int] = []
        """Those that it should hail, as they took no part of a rousing parcel. Parents come first."""

    def receivers(self) -> list[Neighbour]:
        return [each.to for each in self._held]

    def add(self, heading: Heading, parcels: list[Parcel]) -> None:
        self._held += [_Held(self._link.round, parcel.to, heading, parcel) for parcel in parcels]

    def serve(self, depth: int, rank: int, take: Callable[[bytes, Heading], None]) -> Steps[None]:
        """Listen at the times of both, unless they are a gateway's, and hand on what it holds."""
        link, waiting, self._held = self._link, self._held, []
        busy = link.round <= self._busy
        own = sorted({slot for each in {depth, rank} if each for slot in _slots(link, each, busy)})
        due: list[tuple[_Held, Outgoing]] = []
        while True:
            due, waiting = due + self._prepare(waiting, due) if waiting else due, []
            chance = link.next_chance(each for _, each in due) if due else None
            if messages := (
                yield from link.receive([each for each in own if each < chance[0]] if chance else own)
            ):
                for body in (each.body for each in messages if each.kind == frames.PARCEL):
                    waiting += self._open(body, depth, take)
            elif not chance:
                break
            elif chance[0] >= link.now:
                yield from link.start(chance[1], chance[0])
        self._held = [held for held, outgoing in due if outgoing.unacknowledged]
        if due or self.blocked or self.asleep:
            silent = [held.parcel for held, outgoing in due if held.heading.rousing and not outgoing.answered]
            silent.sort(key=lambda parcel: (not parcel.onward, -len(parcel.update)))
            self.asleep = list({parcel.to.node: None for parcel in silent if parcel.update})[:TRAIN_LANES]
            failed = (held for held, outgoing in due if outgoing.starts and not outgoing.answered)
            self.blocked = [held.to.node for held in failed if link.round - held.came in _BLAMING_AGES]

    def _open(self, body: bytes, depth: int, take: Callable[[bytes, Heading], None]) -> list[_Held]:
        link = self._link
        if len(body) > LONG_BYTES:
            self._busy = link.round + BUSY_ROUNDS
        try:
            heading, parcel = decode(body, Neighbour(link.node, depth), link.round)
            if heading.rousing:
                self._busy = link.round + BUSY_ROUNDS
            if parcel.update:
                take(parcel.update, heading)
        except DecodeError:
            return []
        return [_Held(link.round, each.to, heading, each) for each in parcel.onward]

    def _prepare(
        self, waiting: list[_Held], due: list[tuple[_Held, Outgoing]]
    ) -> list[tuple[_Held, Outgoing]]:
        """Two senders that have collided part by leaving out a round now and then, or rousing cells."""
        link, ready = self._link, []
        size = sum(len(payload) for _, each in due for payload in each.unacknowledged)
        for held in waiting:
            body, age = encode(held.heading, held.parcel, link.round), link.round - held.came
            if age <= _TRIES and (size + len(body) <= MOST_HELD_BYTES or link.synced is None):
                size, rousing = size + len(body), held.heading.rousing
                cells = _slots(link, held.to.rank, rousing or len(body) > LONG_BYTES)
                slots = [
                    slot
                    for slot in cells
                    if not rousing or slot == cells[0] or draw(2, link.node, link.base + slot)
                ]
                rests = age > 1 and not draw(6, link.node, link.round)
                ready.append((held, link.prepare(held.to.node, frames.PARCEL, body, () if rests else slots)))
        return ready


def _slots(link: Link, rank: int, busy: bool) -> range:
    timetable = link.timetable
    cell, step = timetable.downlink_cell(rank), timetable.beat + 1
    return range(cell, min(cell + 1 + _BUSY_BEATS * step * busy, timetable.busy_slots), step)


def announce(link: Link, rank: int, notice: Notice) -> Steps[None]:
    """Each that hears this passes it on, at the time of its rank, until the schedule starts."""
    return link.broadcast(link.timetable.notice_cell(rank), bytes((_NOTICE,)) + notice.encode(link.round))


def hear_notice(link: Link, neighbour: Neighbour) -> Steps[Notice | None]:
    frame = yield from link.listen(neighbour.node, (link.timetable.notice_cell(neighbour.rank),))
    if frame and frame[1:3] == (neighbour.node, BROADCAST) and frame[3][:-NOTICE_BYTES] == bytes((_NOTICE,)):
        return Notice.decode(frame[3][1:], link.round)
    return None
