"""Passes: calls going down the trunk, and reports coming up.

A trunk node listens on its *beats*, from when a message is due until it has come. So a late child or a fade
costs time and some listening, and nothing else. Each node gives up a little before its parent does, which
leaves time for what it has to get to the top.
"""

from bisect import bisect_left
from collections.abc import Callable, Container, Sequence
from contextlib import suppress
from itertools import chain, repeat
from typing import Final, NamedTuple

from oddspan.detect.bits import Reader, Writer
from oddspan.errors import DecodeError
from oddspan.mesh.collect.feeders import Reach
from oddspan.mesh.collect.reports import Question, read_question, write_question
from oddspan.mesh.mac import detours, frames
from oddspan.mesh.mac.hopping import SLOW_BEAT, beats_of, draw
from oddspan.mesh.mac.link import Link, Message, Outgoing
from oddspan.mesh.recorder import SUMMONS_BYTES
from oddspan.mesh.routes import NOTICE_BYTES, Branch, ScheduleNotice, TrunkRole
from oddspan.mesh.timetable import MOST_SWEEPS, USUAL_SWEEPS, Timetable

EVEN: Final = 4
"""The stretch that leaves gaps as they are. A pass with longer summaries has a greater one."""
_DOUBTFUL_STARTS: Final = 6
"""Of a call for a child that has long been silent."""
_STRAY_FIFTHS: Final = (5, 5, 4, 4, 4, 4, 4, 4)
_LATE_FIFTHS: Final = 2
"""Off the trunk no plan gives turns, so a sender uses only so many fifths of its first beats, and of the
others. With more, three that are late together would jam each other for seconds."""
_PROMPT_BEATS: Final = 2
"""A call that has not come in so many is overdue."""
LATE_BEATS: Final = 20
_LEAST_BEATS: Final = 12
"""However late a report is, it is offered for so many."""


class TrunkPass(NamedTuple):
    top: int
    """When the last report is due at the gateway."""
    end: int
    """When the gateway gives up."""
    stretch: int
    loose: int = 0
    """The stretch of the times at which nodes give up."""

    @staticmethod
    def between(start: int, end: int, span: int, stretch: int) -> "TrunkPass":
        """For a trunk with this greatest lead. Most of the spare time is dealt out along it, as each
        hop may need some."""
        stretch = max(
            1,
            min(
                stretch,
                max(EVEN, (end - start) * EVEN * 2 // (3 * span + 1)),
                (end - start) * EVEN // (span + 1),
            ),
        )
        top = start + span * stretch // EVEN
        return TrunkPass(
            top, max(top, end), stretch, stretch + max(0, end - top) * EVEN * 2 // (3 * span + 1)
        )

    def extended(self, more: int, span: int) -> "TrunkPass":
        """With more patience, dealt out along the trunk."""
        return self._replace(end=self.end + more, loose=self.loose + more * EVEN * 2 // (3 * span + 1))

    def delayed(self, slots: int) -> "TrunkPass":
        """For a branch that is called so late. Each of its nodes would else give up before the next could
        answer."""
        spare = self.end - self.top
        left = max(0, min(spare, spare - slots))
        loose = self.stretch + (self.loose - self.stretch) * left // max(1, spare)
        return self._replace(end=max(self.end, self.top + slots), loose=loose)

    def due(self, lead: int) -> int:
        return self.top - lead * self.stretch // EVEN

    def limit(self, lead: int) -> int:
        """When a node gives up on its children."""
        return self.end - lead * self.loose // EVEN


class Call(NamedTuple):
    number: int
    """It rises within a round, as a call can reach a node by two ways."""
    question: Question | None
    """To be answered now. A call that has none and is not final is a *hold*: it lets the trunk sleep."""
    final: bool
    times: TrunkPass
    """Of the replies. The next call is due at its top. A final call has only the standing pass's stretch."""
    forget: frozenset[int] = frozenset()
    """Sensors that the stations want left out."""
    only: frozenset[int] = frozenset()
    """If any: the aggregators that have yet to answer this question. The others only relay."""
    rest: bool = False
    """It is final, and comes from the top of the trunk, which finds the gateway silent."""
    notice: ScheduleNotice | None = None
    lead: int = 0
    gap: int = 0
    """These two are the receiver's, as in a role."""
    outdated: frozenset[int] = frozenset()
    """Sensors to leave out, in this round and until they have another version."""
    reach: Reach = Reach.SILENT
    unread: frozenset[int] = frozenset()
    """In a final call: the clusters whose members the gateway does not know. Their aggregators say."""
    eager: bool = False
    """In a final call: the next round's first call will not wait for the fallback, if nobody is lacking."""
    plan: Question | None = None
    """The standing plan from now on."""
    summons: int = 0
    """In a final call: a snapshot's, if one is under way."""

    def encode(self, sender: int, number: int) -> bytes:
        out = Writer()
        out.flag(self.final)
        out.flag(self.rest)
        out.flag(self.notice is not None)
        if self.notice:
            out.fixed(int.from_bytes(self.notice.encode(number)), 8 * NOTICE_BYTES)
        out.number(self.times.stretch, 2)
        out.number(self.lead, 6)
        for question in self.question, self.plan:
            out.flag(question is not None)
            if question:
                write_question(out, question, number)
        if self.final:
            out.rising(self.unread)
            out.flag(self.eager)
            out.fixed(self.summons, 8 * SUMMONS_BYTES * bool(self.summons))
        else:
            out.number(self.number)
            out.fixed(self.reach, 2)
            out.number(self.times.top, 10)
            out.number(self.times.end - self.times.top, 8)
            out.number(self.times.loose, 3)
            out.number(self.gap, 4)
            out.rising(self.forget, sender)
            out.rising(self.only, sender)
            out.rising(self.outdated, sender)
        return out.to_bytes()

    @staticmethod
    def decode(body: bytes, sender: int, number: int) -> "Call":
        source = Reader(body)
        final, rest = source.flag(), source.flag()
        notice = (
            ScheduleNotice.decode(source.fixed(8 * NOTICE_BYTES).to_bytes(NOTICE_BYTES), number)
            if source.flag()
            else None
        )
        stretch, lead = source.number(2), source.number(6)
        question, plan = (read_question(source, number) if source.flag() else None for _ in range(2))
        call = Call(
            0, question, final, TrunkPass(0, 0, stretch), rest=rest, notice=notice, lead=lead, plan=plan
        )
        if final:
            call = call._replace(unread=frozenset(source.rising()), eager=source.flag())
            return call._replace(summons=source.fixed(8 * SUMMONS_BYTES)) if source.bits_left() > 16 else call
        serial, reach = source.number(), Reach(min(Reach.SILENT, source.fixed(2)))
        times = TrunkPass(top := source.number(10), top + source.number(8), stretch, source.number(3))
        call = call._replace(number=serial, reach=reach, times=times, gap=source.number(4))
        forget, only, outdated = (frozenset(source.rising(sender)) for _ in range(3))
        return call._replace(forget=forget, only=only, outdated=outdated)


def standing_times(timetable: Timetable, span: int, stretch: int) -> TrunkPass:
    """A deputy's trunk crosses several meshes, and gets more time, but only until the downlink. However long
    it is, its nearer nodes then report within the round, and carry whatever comes later from beyond."""
    start = timetable.backups.stop
    end = max(timetable.trunk_end, min(start + span, timetable.downlink))
    return TrunkPass.between(start, end, min(span, EVEN * (end - start)), stretch)


def lull(timetable: Timetable, start: int) -> range:
    """The slots in which a call that is due at `start` finds the trunk on its slow beats, if it leaves then.

    A gateway that is late mostly awaits the fallback's last sweep, so the slow beats end with that.
    """
    overdue = max(start, timetable.fallback_end(USUAL_SWEEPS)) + _PROMPT_BEATS * timetable.beat
    return range(overdue, timetable.fallback_end(MOST_SWEEPS))


def call_beats(link: Link, node: int, start: int, lead: int, until: int) -> list[int]:
    """Those still to come, for a call that is due to leave the gateway at `start`.

    The slow ones are among the others, so two nodes that differ on `start` still meet.
    """
    beat, slots, end = link.timetable.beat, lull(link.timetable, start), min(until, link.end)
    slow = beats_of(node, SLOW_BEAT * beat, call_due(slots.start, lead), call_due(slots.stop, lead))
    beats = beats_of(node, beat, max(link.now, call_due(start, lead)), end)
    return [each for each in beats if each in slow or not slow.start <= each < slow.stop]


def late_end(link: Link, times: TrunkPass) -> int:
    """Until then the trunk still carries reports that were late for this pass."""
    return min(link.end, link.timetable.deadline, times.end + LATE_BEATS * link.timetable.beat)


def call_due(start: int, lead: int) -> int:
    """A call is shorter than a report, so it goes down a little faster."""
    return start + lead * 4 // 5


def report_beats(link: Link, to: int, role: TrunkRole | None, due: int, until: int) -> list[int]:
    start, beat = max(link.now, due), link.timetable.beat
    beats = beats_of(to, beat, start, min(link.end, max(until, start + _LEAST_BEATS * beat)))
    if not role or role.parent != to:
        shares = zip(beats, chain(_STRAY_FIFTHS, repeat(_LATE_FIFTHS)), strict=False)
        return [each for each, share in shares if draw(5, link.node, link.base + each) < share]
    return [*beats[:1], *(each for each in beats[1:] if each // beat % role.turns == role.turn)]


class Offers:
    """The task of passing a call on."""

    __slots__ = ("_hear", "cells", "outgoing")

    def __init__(self, hear: Callable[[Message], None] = lambda message: None) -> None:
        """`hear` is shown each message as it comes."""
        self._hear = hear
        self.cells: Sequence[int] = ()
        self.outgoing: list[Outgoing] = []

    def make(
        self,
        link: Link,
        call: Call,
        branches: Sequence[Branch],
        start: int,
        until: int,
        doubtful: Container[int] = (),
    ) -> None:
        """In place of the last call's. `start` is when this one was due to leave the gateway."""
        self.withdraw()
        called = {each.node for each in branches}
        for node, gap in branches:
            own = call._replace(lead=call.lead + gap, gap=gap)
            slots = call_beats(link, node, start, own.lead, until)
            link.appoint(link.node, node, call_due(start, own.lead))
            body = own.encode(link.node, link.round)
            if node in doubtful:
                self.outgoing.append(link.prepare(node, frames.CALL, body, slots[:_DOUBTFUL_STARTS], 1))
            else:
                self.outgoing.append(detours.Guarded(link, node, frames.CALL, body, slots, others=called))

    def add(self, message: Outgoing) -> None:
        """In place of an earlier try at the same."""
        others = (
            each for each in self.outgoing if (each.to, each.payloads) != (message.to, message.payloads)
        )
        self.outgoing = [*others, message]

    def note_answer(self, sender: int) -> None:
        """Its acknowledgement may have been lost."""
        for each in self.outgoing:
            if each.to == sender:
                each.unacknowledged.clear()

    def end_by(self, slot: int) -> None:
        for each in self.outgoing:
            each.slots = each.slots[: bisect_left(each.slots, slot)]

    def withdraw(self) -> None:
        for each in self.outgoing:
            each.unacknowledged.clear()
        self.cells, self.outgoing = (), []

    def take(self, message: Message) -> Message:
        with suppress(DecodeError):
            self._hear(message)
        return message
