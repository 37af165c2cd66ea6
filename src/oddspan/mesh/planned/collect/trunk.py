"""Passes: calls going down the trunk, and reports coming up.

A trunk node listens on its *beats*, from when a message is due until it has come. So a late child or a fade
costs time and some listening, and nothing else. Each node gives up a little before its parent does, which
leaves time for what it has to get to the top.
"""

from collections.abc import Callable, Container, Iterable, Sequence
from typing import Final, NamedTuple

from oddspan.detect.bits import Reader, Writer
from oddspan.mesh.planned.collect.reports import Question, read_question, write_question
from oddspan.mesh.planned.mac import detours, frames
from oddspan.mesh.planned.mac.hopping import beats_of, draw, is_slow_beat
from oddspan.mesh.planned.mac.link import Link, Message, Outgoing
from oddspan.mesh.planned.routes import NOTICE_BYTES, Branch, Notice, Role
from oddspan.mesh.radio import Steps

EVEN: Final = 4
"""The stretch that leaves gaps as they are. A pass with longer summaries has a greater one."""
QUICK_BEATS: Final = 24
"""Long enough for the stations to answer."""
_DOUBTFUL_BEATS: Final = 5
"""For a child that has lately been absent."""
_CALL_FIFTHS: Final = 4
_REPORT_FIFTHS: Final = 2
"""Several children may be late together. With more, three of them would jam each other for seconds."""
LATE_BEATS: Final = 20
_LEAST_BEATS: Final = 6
"""However late a report is, it is offered for so many."""
_MOST_DEPTH: Final = 500


class Pass(NamedTuple):
    top: int
    """When the last report is due at the gateway."""
    end: int
    """When the gateway gives up."""
    stretch: int
    loose: int = 0
    """The stretch of the times at which nodes give up."""

    @staticmethod
    def between(start: int, end: int, span: int, stretch: int) -> "Pass":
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
        return Pass(top, max(top, end), stretch, stretch + max(0, end - top) * EVEN * 2 // (3 * span + 1))

    def extended(self, more: int, span: int) -> "Pass":
        """With more patience, dealt out along the trunk."""
        return self._replace(end=self.end + more, loose=self.loose + more * EVEN * 2 // (3 * span + 1))

    def due(self, lead: int) -> int:
        return self.top - lead * self.stretch // EVEN

    def limit(self, lead: int) -> int:
        """When a node gives up on its children."""
        return self.end - lead * self.loose // EVEN


class Fork(NamedTuple):
    """A child in a call's tree. Without `children`, the tree below it is as its role says."""

    branch: Branch
    children: "tuple[Fork, ...] | None" = None


class Call(NamedTuple):
    question: Question | None
    """Queries to answer now, or in a final call the standing plan, if that has changed."""
    final: bool
    times: Pass
    """Of the replies. The next call is due at its top. A final call has only the standing pass's stretch."""
    forget: frozenset[int] = frozenset()
    """Sensors that the stations want left out."""
    only: frozenset[int] = frozenset()
    """If any: the aggregators that have yet to answer this question. The others only relay."""
    rest: bool = False
    """It is final, and comes from the top of the trunk, which finds the gateway silent."""
    notice: Notice | None = None
    lead: int = 0
    gap: int = 0
    """These two are the receiver's, as in a role."""
    forks: tuple[Fork, ...] | None = None
    outdated: frozenset[int] = frozenset()
    """Sensors to leave out, in this round and until they have another version."""

    def encode(self, receiver: int, number: int) -> bytes:
        out = Writer()
        out.flag(self.final)
        out.flag(self.rest)
        out.flag(self.notice is not None)
        if self.notice:
            out.fixed(int.from_bytes(self.notice.encode(number)), 8 * NOTICE_BYTES)
        out.number(self.times.stretch, 2)
        out.number(self.lead, 6)
        out.flag(self.question is not None)
        if self.question:
            write_question(out, self.question, number)
        if not self.final:
            out.number(self.times.top, 10)
            out.number(self.times.end - self.times.top, 8)
            out.number(self.times.loose, 3)
            out.number(self.gap, 4)
            out.rising(self.forget, receiver)
            out.rising(self.only, receiver)
            out.rising(self.outdated, receiver)
        _write_forks(out, self.forks, receiver)
        return out.to_bytes()

    @staticmethod
    def decode(body: bytes, receiver: int, number: int) -> "Call":
        source = Reader(body)
        final, rest = source.flag(), source.flag()
        notice = (
            Notice.decode(source.fixed(8 * NOTICE_BYTES).to_bytes(NOTICE_BYTES), number)
            if source.flag()
            else None
        )
        stretch, lead = source.number(2), source.number(6)
        question = read_question(source, number) if source.flag() else None
        times, gap = Pass(0, 0, stretch), 0
        forget = only = outdated = frozenset[int]()
        if not final:
            times = Pass(top := source.number(10), top + source.number(8), stretch, source.number(3))
            gap = source.number(4)
            forget, only, outdated = (frozenset(source.rising(receiver)) for _ in range(3))
        forks = _read_forks(source, receiver, _MOST_DEPTH)
        return Call(question, final, times, forget, only, rest, notice, lead, gap, forks, outdated)


def _write_forks(out: Writer, forks: tuple[Fork, ...] | None, parent: int) -> None:
    out.number(0 if forks is None else 1 + len(forks))
    for (node, gap), children in forks or ():
        out.signed(node - parent, 9)
        out.number(gap, 4)
        _write_forks(out, children, node)


def _read_forks(source: Reader, parent: int, depth: int) -> tuple[Fork, ...] | None:
    if not (count := source.number()) or not depth:
        return None
    forks = []
    for _ in range(count - 1):
        branch = Branch(parent + source.signed(9), source.number(4))
        forks.append(Fork(branch, _read_forks(source, branch.node, depth - 1)))
    return tuple(forks)


def forks_of(call: Call, role: Role | None) -> tuple[Fork, ...]:
    return call.forks if call.forks is not None else tuple(map(Fork, role.children if role else ()))


def call_beats(link: Link, node: int, due: int, until: int) -> list[int]:
    beat, until = link.timetable.beat, min(until, link.end)
    beats, slow = beats_of(node, beat, max(due, link.now), until), due + QUICK_BEATS * beat
    slow += detours.slots_needed(link.timetable) * bool(link.detours)
    return [each for each in beats if each < slow or is_slow_beat(each, beat)]


def late_end(link: Link, times: Pass) -> int:
    """Until then the trunk still carries reports that were late for this pass."""
    return min(link.end, link.timetable.deadline, times.end + LATE_BEATS * link.timetable.beat)


def call_due(start: int, lead: int) -> int:
    """A call is shorter than a report, so it goes down a little faster."""
    return start + lead * 4 // 5


def gather(
    link: Link,
    children: Iterable[Branch],
    lead: int,
    times: Pass,
    unpack: Callable[[list[Message]], object],
    doubtful: Container[int] = (),
    offers: Sequence[Outgoing] = (),
) -> Steps[set[int]]:
    """Returns the children that have not reported. For `doubtful` ones it hardly waits."""
    awaited, beat = {node: times.due(lead + gap) for node, gap in children}, link.timetable.beat
    while awaited:
        patience = (
            due + _DOUBTFUL_BEATS * beat if node in doubtful else link.end for node, due in awaited.items()
        )
        limit = min(link.end, times.limit(lead), max(patience))
        beats = beats_of(link.node, beat, min(awaited.values()), limit)
        if not (messages := (yield from await_replies(link, beats, offers))):
            break
        for message in messages:
            awaited.pop(message.sender, None)
        unpack(messages)
    return set(awaited)


def await_replies(link: Link, slots: range, offers: Sequence[Outgoing]) -> Steps[list[Message]]:
    """It listens between its offers of a call. A child whose acknowledgement was lost is already replying."""
    while True:
        chance = link.next_chance(offers)
        chance = chance if chance and chance[0] < slots.stop else None
        if messages := (
            yield from link.receive(range(slots.start, chance[0], slots.step) if chance else slots)
        ):
            for offer in offers:
                if any(message.sender == offer.to for message in messages):
                    offer.unacknowledged.clear()
            return messages
        if not chance:
            return []
        yield from link.run_errands(chance[0])
        if chance[0] >= link.now:
            yield from link.start(chance[1], chance[0])


def _thinned(link: Link, beats: Iterable[int], fifths: int) -> list[int]:
    """Those that keep sending in the same slots part, as each uses only so many fifths of its later beats."""
    return [each for at, each in enumerate(beats) if at < 2 or draw(5, link.node, link.base + each) < fifths]


def deliver(link: Link, parent: int, due: int, until: int, body: bytes) -> Steps[Outgoing]:
    start = max(link.now, due)
    end = min(link.end, max(until, start + _LEAST_BEATS * link.timetable.beat))
    slots = _thinned(link, beats_of(parent, link.timetable.beat, start, end), _REPORT_FIFTHS)
    outgoing = detours.prepare(link, parent, frames.CARGO, body, slots)
    yield from link.send(outgoing, for_time=True)
    return outgoing


def offers_of(link: Link, call: Call, forks: tuple[Fork, ...], start: int, until: int) -> list[Outgoing]:
    """`start` is when the call was due to leave the gateway."""
    offers = []
    for (node, gap), children in forks:
        own = call._replace(lead=call.lead + gap, gap=gap, forks=children)
        slots = _thinned(link, call_beats(link, node, call_due(start, own.lead), until), _CALL_FIFTHS)
        offers.append(detours.prepare(link, node, frames.CALL, own.encode(node, link.round), slots))
    return offers


def pass_on(link: Link, call: Call, forks: tuple[Fork, ...], start: int, until: int) -> Steps[None]:
    """For a call that gets no reply."""
    yield from link.send(*offers_of(link, call, forks, start, until))
