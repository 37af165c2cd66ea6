"""The way down, from the gateway to any sensor that has the clock.

Every sensor listens in one cell of each round, at the time of its depth, and in a second if a revision has
given it another rank. A *parcel* is a tree of updates, which names the way to each of them. A sensor takes
its own update, and hands each branch to the next sensor. What is stuck, it also offers in the next rounds'
fallback. It tries in six rounds and then gives up: the gateway sends again whatever shows no effect.

A *knock* is an empty parcel. A neighbour *answers* it by acknowledging it, which shows that their link works.

The downlink is a task, so it goes on beside a pass that runs late, and neither is given up for the other.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Final, NamedTuple

from oddspan.detect.bits import Reader, Writer
from oddspan.errors import DecodeError
from oddspan.mesh.mac import frames
from oddspan.mesh.mac.hopping import SLOW_BEAT, beats_of, draw
from oddspan.mesh.mac.link import Link, Message, Outgoing
from oddspan.mesh.routes import NOTICE_BYTES, UNDECIDED, Neighbour, ScheduleId, ScheduleNotice
from oddspan.mesh.timetable import CALM_SWEEPS, RING_RANKS, TRAIN_LANES, USUAL_SWEEPS, Timetable
from oddspan.protocol.radio import BROADCAST, Steps

_TRIES: Final = 5
"""In so many further rounds. By then the gateway sends a parcel again."""
_ROUSING_TRIES: Final = 2
"""A deputy sends such parcels again sooner, and they must not outlast its work."""
_BLAMING_AGES: Final = (1, _TRIES)
"""In which of its rounds a parcel that cannot be handed on is reported. The first may have had no chance."""
LATEST_ROUNDS: Final = 24
"""Hardly any parcel takes longer."""
_KNOCK_ROUNDS: Final = 2
"""An answer must come in so many running. A link that is all but dead gives one now and then."""
_CELL_TRIES: Final = 2
LONG_BYTES: Final = 200
PARCEL_SLOTS: Final = 14
"""To hand on the longest parcel."""
_ROOMY_HOP_SLOTS: Final = PARCEL_SLOTS + 2
_DEEP_HOPS: Final = 60
BUSY_ROUNDS: Final = 5
_BUSY_BEATS: Final = 9
"""For some rounds after a long parcel, a sensor listens so many times more. The next may be late, or
lost at first."""
_SPREAD_RANKS: Final = RING_RANKS // 3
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
    """Strays are being taken in: whoever does not take its update is invited, and relays stay busy."""
    deputed: int | None = None
    """If it brings a deputy's graft, the round in which it was sent."""

    def is_overtaken(self, schedule: ScheduleId, number: int) -> bool:
        """Whether that schedule has replaced this one while the parcel was on its way."""
        return self.schedule[1] < schedule[1] > number - LATEST_ROUNDS


@dataclass(slots=True)
class Parcel:
    to: Neighbour
    update: bytes
    onward: "list[Parcel]"
    waits: bool = False
    """Its receiver is on a trunk, and should be awaiting a call."""

    def longest_way(self) -> list[int]:
        ways = [([self.to.node], self)]
        for way, last in ways:
            ways += [([*way, each.to.node], each) for each in last.onward]
        return ways[-1][0]


def encode(heading: Heading, parcel: Parcel, number: int) -> bytes:
    out = Writer()
    out.number(heading.schedule[0] << 2 | heading.rousing << 1 | heading.ranked)
    out.number(number - heading.schedule[1], 5)
    out.number(0 if heading.deputed is None else number + 1 - heading.deputed)
    out.flag(heading.start != UNDECIDED)
    if heading.start != UNDECIDED:
        out.signed(heading.start - number, 6)
    if heading.ranked:
        out.number(parcel.to.rank, 8)
    pending, written = [(parcel.to, parcel)], dict[bytes, int]()
    while pending:
        before, this = pending.pop()
        to, update, onward = this.to, this.update, this.onward
        if this is not parcel:
            out.signed(to.node - before.node, 8)
            out.signed(to.rank - before.rank - 24, 4)
            out.flag(this.waits)
        out.flag(bool(update))
        if update:  # A plan or an order is the same for many.
            out.flag(update in written)
            if update in written:
                out.number(written[update])
            else:
                out.number(len(update), 3)
                out.fixed(int.from_bytes(update), 8 * len(update))
                written[update] = len(written)
        out.number(len(onward))
        pending += [(to, each) for each in reversed(onward)]
    return out.to_bytes()


def decode(body: bytes, receiver: Neighbour, number: int) -> tuple[Heading, Parcel]:
    source = Reader(body)
    author, flags = divmod(source.number(), 4)
    schedule = author, number - source.number(5)
    deputed = number + 1 - age if (age := source.number()) else None
    start = number + source.signed(6) if source.flag() else UNDECIDED
    heading = Heading(schedule, start, bool(flags & 1), bool(flags & 2), deputed)
    to = Neighbour(receiver.node, source.number(8)) if heading.ranked else receiver
    return heading, _read(source, to, [], _MOST_DEPTH)


def _read_update(source: Reader, earlier: list[bytes]) -> bytes:
    if not source.flag():
        earlier.append(source.fixed(8 * (size := source.number(3))).to_bytes(size))
        return earlier[-1]
    if (row := source.number()) >= len(earlier):
        raise DecodeError("a parcel repeats an update that it lacks")
    return earlier[row]


def _read(source: Reader, to: Neighbour, earlier: list[bytes], depth: int) -> Parcel:
    parcel = Parcel(to, _read_update(source, earlier) if source.flag() else b"", [])
    for _ in range(source.number()):
        if not depth:
            raise DecodeError("a parcel goes too far")
        node = to.node + source.signed(8)
        receiver, waits = Neighbour(node, to.rank + source.signed(4) + 24), source.flag()
        parcel.onward.append(_read(source, receiver, earlier, depth - 1))
        parcel.onward[-1].waits = waits
    return parcel


class _Held(NamedTuple):
    came: int
    to: Neighbour
    heading: Heading
    parcel: Parcel
    yields: bool = False
    """It is of a bundle, so the gateway has not kept its receiver's cell free for it."""
    failures: int = 0
    is_knock: bool = False
    is_nested: bool = False
    """Its update came in a bundle. The gateway may take that to have arrived, unless it is told."""

    def after(self, outgoing: Outgoing) -> "_Held":
        return self._replace(failures=self.failures + bool(outgoing.starts))

    def rests(self, link: Link) -> bool:
        """Whether it leaves out its receiver's first cell, in which it may be colliding with another.

        Even rounds are left to the gateway's ways, and odd ones to bundles and to chance.
        """
        if self.yields:
            return bool(self.failures) and not link.round % 2
        return self.failures > 1 and link.round % 2 == 1 and not draw(2, link.node, link.round)


class Forwarder:
    """A node's part in the downlink."""

    __slots__ = (
        "_apply",
        "_busy",
        "_depth",
        "_held",
        "_link",
        "answered",
        "asleep",
        "blocked",
        "cells",
        "outgoing",
        "sleepers",
        "undelivered",
    )

    def __init__(self, link: Link, depth: int, apply: Callable[[bytes, Heading], list[Parcel]]) -> None:
        """`apply` is given this node's own updates, and returns the parcels of their bundles."""
        self._link, self._depth, self._apply, self._held = link, depth, apply, list[_Held]()
        self.cells: Sequence[int] = ()
        self.outgoing: list[Outgoing] = []
        """While it is open, one for each parcel that it holds."""
        self._busy = -1
        """The last round in which it expects long parcels."""
        self.blocked: list[int] = []
        """The neighbours that took no part of a parcel in the last downlink, and not at the first attempt."""
        self.asleep = False
        """Whether it should send an invite, as a neighbour took no part of a rousing parcel."""
        self.sleepers: list[int] = []
        """If that was a deputy's, the first sensors on its longest way."""
        self.answered: list[int] = []
        """The neighbours that acknowledged a knock in the last downlink."""
        self.undelivered: list[int] = []
        """The sensors whose nested updates it has given up, until it has told the gateway."""

    def knock(self, to: Neighbour) -> None:
        """From the next round on. Call this once this round's downlink is over."""
        heading = Heading((0, self._link.round), UNDECIDED)
        self._held.append(_Held(self._link.round, to, heading, Parcel(to, b"", []), is_knock=True))

    def receivers(self) -> list[Neighbour]:
        return [each.to for each in self._held]

    def add(self, heading: Heading, parcels: list[Parcel]) -> None:
        self._held += [_Held(self._link.round, parcel.to, heading, parcel) for parcel in parcels]

    @property
    def is_open(self) -> bool:
        return self in self._link.tasks

    @property
    def is_idle(self) -> bool:
        return not (self._held or self.blocked or self.asleep or self.answered or self.undelivered)

    @property
    def is_busy(self) -> bool:
        return self._link.round <= self._busy

    def own_slots(self, rank: int) -> list[int]:
        link, busy, ranks = self._link, self.is_busy, filter(None, {self._depth, rank})
        return sorted({slot for each in ranks for slot in _slots(link, Neighbour(link.node, each), busy)})

    def open(self, rank: int) -> None:
        """From now on it listens at the times of its depth and of this rank, and hands on what it holds."""
        link = self._link
        if self.is_open:
            return
        self.cells = self.own_slots(rank)
        link.tasks += (self,)
        waiting, self._held, self.outgoing = self._held, [], []
        if waiting:
            self._prepare(waiting)
        if waiting and self.is_busy:  # Else each new parcel would keep it from handing the last one on.
            due = [cell_of(link.timetable, each.to) for each in self._held]
            self.cells = [
                own for own in self.cells if not any(0 <= cell - own <= PARCEL_SLOTS for cell in due)
            ]

    def retry_in_fallback(self) -> None:
        """Each parcel that is stuck gets one more try, in a drawn sweep. Its receiver listens there anyway.

        Its one cell of the downlink may be taken in every round, by another sender or by another parcel.
        """
        link = self._link
        for held, each in zip(self._held, self.outgoing, strict=True) if self.is_open else ():
            if held.failures or held.came < link.round - 1:
                cells = link.timetable.fallback_cells(held.to.rank, CALM_SWEEPS)
                sweep = draw(CALM_SWEEPS, link.node, held.to.node, link.round)
                each.slots = sorted({*each.slots, *cells[sweep : sweep + 1]})

    def give_up(self) -> None:
        """The gateway sends again whatever gets no receipt."""
        self.undelivered += [each.to.node for each in self._held if each.is_nested]
        self._held, self.outgoing = [], []

    def finish(self) -> Steps[None]:
        link = self._link
        yield from link.run_tasks(link.timetable.busy_slots)
        due = list(zip(self._held, self.outgoing, strict=True))
        if not self.is_idle:
            knocks = [held for held, each in due if held.is_knock and each.answered]
            due = [(held, each) for held, each in due if not held.is_knock]
            self._held = [held.after(each) for held, each in due if each.unacknowledged]
            self._held += [held for held in knocks if link.round < held.came + _KNOCK_ROUNDS]
            self.answered = [held.to.node for held in knocks if link.round == held.came + _KNOCK_ROUNDS]
            stuck = [held for held, outgoing in due if held.heading.rousing and not outgoing.answered]
            ways = (held.parcel.longest_way() for held in stuck if held.heading.deputed is not None)
            self.asleep, self.sleepers = bool(stuck), max(ways, key=len, default=[])[:-1][:TRAIN_LANES]
            # A hop whose sender is always at work in the receiver's cell is as useless as a dead one.
            tried = ((held, each) for held, each in due if each.starts or not (held.yields or held.failures))
            failed = (held for held, outgoing in tried if not outgoing.answered)
            self.blocked = [held.to.node for held in failed if link.round - held.came in _BLAMING_AGES]

    def take(self, message: Message) -> Message | None:
        link = self._link
        if message.kind != frames.PARCEL:
            return message
        with suppress(DecodeError):
            heading, parcel = decode(message.body, Neighbour(link.node, self._depth), link.round)
            if heading.rousing or len(message.body) > LONG_BYTES:
                self._busy = link.round + BUSY_ROUNDS
            bundle = self._apply(parcel.update, heading) if parcel.update else []
            onward = [_Held(link.round, each.to, heading, each) for each in parcel.onward]
            nested = [_Held(link.round, each.to, heading, each, True, is_nested=True) for each in bundle]
            self._prepare(onward + nested)
            link.has_room(0)
        return None

    def _joined(self, held: _Held) -> _Held:
        """With an earlier parcel for the same neighbour, as only one is sure of a cell."""
        if is_cramped(self._link.timetable):
            return held
        for row, (other, outgoing) in enumerate(zip(self._held, self.outgoing, strict=True)):
            fits = len(outgoing.unacknowledged) < PARCEL_SLOTS and not (
                held.parcel.update and other.parcel.update
            )
            if fits and not outgoing.starts and (held.to, held.heading) == (other.to, other.heading):
                del self._held[row], self.outgoing[row]
                first, second = other.parcel, held.parcel
                parcel = Parcel(
                    held.to, first.update or second.update, first.onward + second.onward, second.waits
                )
                yields, is_nested = held.yields and other.yields, held.is_nested or other.is_nested
                return other._replace(came=held.came, parcel=parcel, yields=yields, is_nested=is_nested)
        return held

    def _prepare(self, waiting: list[_Held]) -> None:
        """Two senders that have collided part by leaving out cells at random."""
        link = self._link
        for held in map(self._joined, waiting):
            size = sum(len(payload) for each in self.outgoing for payload in each.unacknowledged)
            body, age = encode(held.heading, held.parcel, link.round), link.round - held.came
            tries = _ROUSING_TRIES if held.heading.rousing else _TRIES
            if age <= tries and (size + len(body) <= MOST_HELD_BYTES or link.synced is None):
                rousing = held.heading.rousing
                rests, cells = held.rests(link), _slots(link, held.to, rousing or len(body) > LONG_BYTES)
                later = (each for each in cells[1:] if draw(2, link.node, link.base + each))
                slots = [] if rests and held.yields else [*cells[: not rests], *later]
                slots = sorted({*slots, *self._further_slots(held)})
                self._held.append(held)
                self.outgoing.append(link.prepare(held.to.node, frames.PARCEL, body, slots, _CELL_TRIES))
            elif held.is_nested:
                self.undelivered.append(held.to.node)
        # Only a receiver's first cell is certain, so no try in a later one may run into such a cell.
        certain = [*self.cells[:1], *(cell_of(link.timetable, each.to) for each in self._held)]
        barred = {cell - before for cell in certain for before in range(_CELL_TRIES)}
        for held, each in zip(self._held, self.outgoing, strict=True):
            own = cell_of(link.timetable, held.to)
            each.slots = [slot for slot in each.slots if slot == own or slot not in barred]

    def _further_slots(self, held: _Held) -> Sequence[int]:
        """Outside the downlink. gateway/inward.py says what for."""
        timetable, (node, rank) = self._link.timetable, held.to
        if held.parcel.waits:
            first = timetable.fallback_end(USUAL_SWEEPS)
            return beats_of(node, SLOW_BEAT * timetable.beat, first, timetable.last_call)
        hurried = rank < self._depth or held.heading.deputed is not None
        return timetable.fallback_cells(rank, USUAL_SWEEPS) if hurried else ()


def is_cramped(timetable: Timetable) -> bool:
    """Whether the mesh is deep, and its hops so short that a full parcel loses a round at nearly each."""
    hops = timetable.ranks // RING_RANKS
    return hops > _DEEP_HOPS and timetable.downlink_cell(RING_RANKS) - timetable.downlink < _ROOMY_HOP_SLOTS


def cell_of(timetable: Timetable, receiver: Neighbour) -> int:
    """A parent's children have much the same rank, and it can hand on only one parcel in a slot."""
    spread = min(timetable.downlink_cell(_SPREAD_RANKS) - timetable.downlink, timetable.train_slots)
    return timetable.downlink_cell(receiver.rank) + receiver.node % max(1, spread)


def _slots(link: Link, receiver: Neighbour, busy: bool) -> range:
    timetable = link.timetable
    cell, step = cell_of(timetable, receiver), timetable.beat + 1
    return range(cell, min(cell + 1 + _BUSY_BEATS * step * busy, timetable.busy_slots), step)


def announce(link: Link, rank: int, notice: ScheduleNotice) -> Steps[None]:
    """Each that hears this passes it on, at the time of its rank, until the schedule starts."""
    return link.broadcast(link.timetable.notice_cell(rank), bytes((_NOTICE,)) + notice.encode(link.round))


def hear_notice(link: Link, neighbour: Neighbour) -> Steps[ScheduleNotice | None]:
    frame = yield from link.listen(neighbour.node, (link.timetable.notice_cell(neighbour.rank),))
    if frame and frame[1:3] == (neighbour.node, BROADCAST) and frame[3][:-NOTICE_BYTES] == bytes((_NOTICE,)):
        return ScheduleNotice.decode(frame[3][1:], link.round)
    return None
