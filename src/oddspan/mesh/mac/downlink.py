"""Getting a call from parent to child. The child listens on every beat, and acknowledges each part."""

from dataclasses import dataclass
from typing import Final

from oddspan.mesh.mac.frames import BRIEFING, CALL, KIND, PASS, POST, Assembly, is_later
from oddspan.mesh.mac.hopping import EVERYONE, frequency
from oddspan.mesh.mac.jobs import PAUSE
from oddspan.mesh.mac.link import Link
from oddspan.mesh.mac.uplink import Feed
from oddspan.mesh.radio import FREQUENCIES, LISTEN, SEND, TAKE_TIME, Steps

CALL_BEATS: Final = 10
"""After so many beats without an acknowledgement a child is given up. Where links fade, twice as many."""
_BLIND_DETOURS: Final = 3
"""A call that asks for no reply gets no more. A child that has had the final one never says so."""
_BEAT_TRIES: Final = 2
_SILENT_PERIODS: Final = 3
_RUN_SLOTS: Final = 4
"""Between parts, both ends go on slot by slot through this many losses."""


def _frequency(parent: int, child: int, slot: int) -> int:
    """Of a call. A former parent may call too, and must not jam the present one.

    Never one on which the child awaits a confirmation or an offer, or its radio would acknowledge in vain.
    """
    own, avoided = frequency(child + 2 * parent, slot), (frequency(parent, slot), frequency(EVERYONE, slot))
    while own in avoided:
        own = (own + 1) % FREQUENCIES
    return own


def _cells(link: Link, first: int, count: int) -> list[int]:
    return [at * FREQUENCIES + _frequency(link.route.parent, link.node, first + at) for at in range(count)]


def _next_beat(link: Link, slot: int, earliest: int = 0, offset: int = 0) -> int:
    """For the node whose first slot this is. A call that no loss holds up rides one beat all the way down."""
    timeline, earliest = link.timeline, max(earliest, link.now)
    return earliest + (link.origin + timeline.lag(slot) + offset - earliest) % timeline.beat


@dataclass(slots=True, eq=False)
class Delivery:
    child: int
    slot: int
    parts: list[bytes]
    feed: Feed | None
    """If the child is to reply, that is the proof of delivery. A radio also acknowledges by chance."""
    sent: int = 0
    beats: int = 0
    earliest: int = 0
    detours: int = 0
    most_beats: int = CALL_BEATS
    offset: int = 0
    """How much later in a beat the child was found to listen than its `slot` says."""

    @property
    def is_post(self) -> bool:
        return self.parts[0][0] & ~PASS == POST

    @property
    def owed(self) -> bool:
        return self.beats < self.most_beats and not (
            self.feed.heard if self.feed else self.sent == len(self.parts)
        )


def deliver(link: Link, deliveries: list[Delivery]) -> Steps[None]:
    """Where two children's beats clash, the one that has had fewer goes first.

    After a change of tree that only one of them made, a parent has a wrong slot for its child. An aggregator
    then misses its calls and joins anew, but a forwarder never knows. So post that nobody takes is once sent
    in every slot of a beat.
    """

    for each in deliveries if link.timeline.sweeps else ():
        each.most_beats *= 2

    def beat(each: Delivery) -> int:
        return _next_beat(link, each.slot, each.earliest, each.offset)

    while deliveries := [each for each in deliveries if each.owed]:
        due = min(deliveries, key=lambda each: beat(each) + _BEAT_TRIES * each.beats)
        at, tries = beat(due), _BEAT_TRIES
        yield PAUSE, at
        if not due.owed:
            continue
        due.beats += 1
        first, seeks = at, due.is_post and not due.sent and 2 * due.beats == due.most_beats
        tries = link.timeline.beat if seeks else tries
        while tries and due.sent < len(due.parts):
            acknowledged = yield (
                SEND,
                at,
                _frequency(link.node, due.child, at),
                due.child,
                due.parts[due.sent],
                True,
            )
            if seeks and acknowledged and not due.sent:
                due.offset = at - first
            at, tries = at + 1, _RUN_SLOTS if acknowledged else tries - 1
            due.sent += bool(acknowledged)
        due.earliest = at
        if link.detours and due.owed and due.sent < len(due.parts) and not due.is_post:
            due.detours += link.detours.send(due.child, due.parts)
            if due.detours == _BLIND_DETOURS and not due.feed and due.parts[0][0] != BRIEFING:
                due.most_beats = 0
        if due.feed and not due.owed and not due.feed.heard and not due.sent:
            due.feed.polls = min(due.feed.polls, _SILENT_PERIODS)
        if due.feed and due.sent == len(due.parts):
            due.sent, due.earliest = 0, due.feed.cell + _SILENT_PERIODS * link.timeline.period


def receive(link: Link, earliest: int, last_tag: int) -> Steps[tuple[int, bytes]]:
    """The parent's next call, with its tag. One with `last_tag` is a repeat. It ends only with its job."""
    assembly, tag, count = Assembly(), last_tag, 0
    while True:
        at = link.now if count else _next_beat(link, link.route.slot, earliest)
        frame = yield LISTEN, at, _cells(link, at, count or 1)
        count = 0
        if link.detours and (parts := link.detours.call):
            link.detours.call = []
            if is_later(parts[0][0], last_tag):
                return parts[0][0], b"".join(part[3:] for part in parts)
        if not frame or frame[1:3] != (link.route.parent, link.node):
            continue
        if not frame[3] or frame[3][0] & KIND != CALL:
            continue
        link.synced = frame[0]
        yield (TAKE_TIME,)
        if frame[3][0] == last_tag:
            continue
        if frame[3][0] != tag:
            assembly, tag = Assembly(), frame[3][0]
        if body := assembly.add(frame[3]):
            # The parent tries again at once if this acknowledgement is lost.
            if assembly.count != link.timeline.tight_parts:
                yield LISTEN, link.now, _cells(link, link.now, 1)
            return tag, body
        count = _RUN_SLOTS
