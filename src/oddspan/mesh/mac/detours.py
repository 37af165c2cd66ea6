"""Further ways for each hop of the trunk, which cost a few listens a round until one is needed.

A *detour* leads from one trunk node to the next through a few *escorts*. An escort listens only in its
*watches*, which follow each other along the detour just after a message is due on its hop. A sender that is
stuck uses them to *wake* the escorts with one small frame. It then sends a copy of its message along one
detour after another, in an envelope that names the rest of its way, until a *receipt* comes back.

Where links fade, a try that has had no answer is likely to be followed by more, so the sender backs off and
turns to its detours soon. Elsewhere silence is more likely a storm, which takes the detours too, and in which
it pays to fill each beat with tries.

The receiver may be dead, so some detours *skip* it and end at the node beyond. Those are tried last.
"""

from collections.abc import Callable, Container, Iterable, Sequence
from typing import Final, NamedTuple

from oddspan.detect.bits import Reader, Writer
from oddspan.errors import DecodeError
from oddspan.mesh.mac import frames
from oddspan.mesh.mac.hopping import SLOW_BEAT, beats_of, draw
from oddspan.mesh.mac.link import STORM_STARTS, Link, Message, Outgoing
from oddspan.mesh.routes import Detour, Route
from oddspan.mesh.timetable import Timetable

WAKE_SLOTS: Final = 3
"""From one escort's watch to the next one's: a frame, and the two slots that its receiver stays."""
_WAKE: Final = 0
_RECEIPT: Final = frames.CONFIRMATION
"""These two stand for a message's kind in an envelope."""
_WATCH_BEATS: Final = 6
_AWAKE_PERIODS: Final = 2
"""For so long after an envelope, a node listens on its slow beats."""
_DIRECT_STARTS: Final = 3
"""A message is stuck once so many in a row have failed."""
_FADE_STARTS: Final = 2
"""It backs off after so many where links fade."""
_MOST_ENVELOPES: Final = 6
"""An escort holds so many beside the newest, and only one of several frames."""
_HOP_BEATS: Final = 5
"""What a hop of a detour may add to a message's delay."""
_KEEN_BEATS: Final = 4
"""An envelope tries three in four of so many slow beats, and then one in three. One that is stuck on a faded
link would else jam those that come by other ways."""


class Envelope(NamedTuple):
    origin: int
    onward: tuple[int, ...]
    """The nodes after its present receiver."""
    head: int
    """The message's kind and number, as in its first byte on the direct link."""
    body: bytes = b""
    """In a wake: where in the step each of those nodes has its watches."""

    def encode(self, receiver: int) -> bytes:
        out = Writer()
        out.number(len(self.onward))
        for node in self.origin, *self.onward:
            out.signed(node - receiver, 8)
        out.blob(self.body)
        return bytes([self.head]) + out.to_bytes()

    @staticmethod
    def decode(data: bytes, receiver: int) -> "Envelope":
        source = Reader(data[1:])
        origin, *onward = (receiver + source.signed(8) for _ in range(1 + source.number()))
        return Envelope(origin, tuple(onward), data[0], source.blob())


def period(timetable: Timetable) -> int:
    """By how much a detour may delay a message."""
    return 3 * watch_step(timetable)


def watch_step(timetable: Timetable) -> int:
    """An escort's watches for one detour are multiples of this apart."""
    return _WATCH_BEATS * timetable.beat


def _watches(link: Link, watch: int, start: int) -> range:
    """All that an escort with this one may have."""
    slots = watch_step(link.timetable)
    return range(start + (watch - start) % slots, min(link.end, link.timetable.trains), slots)


def _forward(link: Link, envelope: Envelope, start: int) -> Outgoing:
    to, rest, beat = envelope.onward[0], envelope.onward[1:], link.timetable.beat
    if envelope.head == _WAKE:
        wake = envelope._replace(onward=rest, body=envelope.body[1:])
        return link.prepare(to, frames.DETOUR, wake.encode(to), _watches(link, envelope.body[0], start), 1)
    end = min(link.end, start + _AWAKE_PERIODS * period(link.timetable))
    is_awaited = not rest and envelope.head & frames.KIND != _RECEIPT
    first = beats_of(to, beat if is_awaited else SLOW_BEAT * beat, start, end)[:1]
    slots = list(first)
    # A receiver that has had the message, and whose acknowledgements fail, listens only on its slow beats.
    for turn, slot in enumerate(beats_of(to, SLOW_BEAT * beat, first.start + 1, end)):
        if draw(12, link.node, link.base + slot) < (9 if turn < _KEEN_BEATS or link.bulky else 4):
            slots.append(slot)
    return link.prepare(to, frames.DETOUR, envelope._replace(onward=rest).encode(to), slots)


class Guarded(Outgoing):
    """A message on the trunk. It counts as acknowledged once a receipt has come."""

    __slots__ = (
        "_body",
        "_copies",
        "_heads",
        "_is_fading",
        "_kind",
        "_link",
        "_past",
        "_spent",
        "_wakes",
        "_ways",
        "takers",
    )

    def __init__(
        self,
        link: Link,
        to: int,
        kind: int,
        body: bytes,
        slots: Sequence[int],
        past: Callable[[], bytes] | None = None,
        others: Container[int] = (),
    ) -> None:
        """`past` gives the body for the nodes beyond its receiver, if that differs. No copy goes to the
        `others`, which are sent their own."""
        direct = link.prepare(to, kind, body, slots)
        super().__init__(to, direct.payloads, direct.slots)
        self._link, self._kind, self._body, self._past = link, kind, body, past
        self._is_fading = link.fading or link.may_be_dead(to)
        self._heads = {to: kind | int.from_bytes(direct.payloads[0][:1]) & frames.DETAIL}
        self._ways = [
            way
            for way in link.detours
            if way.nodes[-1] == to or (way.neighbour == to and way.nodes[-1] not in others)
        ]
        self._wakes: dict[Detour, Outgoing] = {}
        self._copies: dict[Detour, Outgoing] = {}
        self._spent: set[Detour] = set()
        """Those on which a copy has brought no receipt. The others now go first."""
        self.takers: set[int] = set()
        """The nodes that have sent receipts."""

    @property
    def receipt_due(self) -> int:
        return max(self._receipts_due, default=0)

    @property
    def _receipts_due(self) -> Iterable[int]:
        """For the copies that escorts have taken."""
        beat, copies = self._link.timetable.beat, self._copies.items()
        hop = SLOW_BEAT * beat + max(beat * (1 + self._link.bulky), len(self.payloads))
        return (each.heard + hop * len(way.nodes) for way, each in copies if each.is_taken)

    @property
    def _keen_starts(self) -> int:
        return _FADE_STARTS if self._is_fading else STORM_STARTS

    @property
    def burst(self) -> int:
        """A receiver that has heard one fragment stays for the others, even if it is not heard itself."""
        if self.silent >= self._keen_starts and self._is_fading:
            return 1
        return max(
            self.tries, min(len(self.unacknowledged), self._link.timetable.beat - 1) * bool(self.starts)
        )

    def _own_chances(self, now: int) -> list[tuple[int, Outgoing]]:
        """Each further failure adds a beat to the longest pause, so tries grow as the root of the time."""
        link, excess = self._link, max(0, self.silent - self._keen_starts + 1)
        pause = draw(1 + excess, link.node, link.base + self.tried) * link.timetable.beat
        return super().chances(max(now, self.tried + pause + 1) if excess else now)

    def chances(self, now: int) -> list[tuple[int, Outgoing]]:
        patience = 1 if self._link.reached.keys() & self._ways else _DIRECT_STARTS
        if (self.silent < patience and not self._wakes) or not super().chances(now):
            return self._own_chances(now)
        # While a copy and its receipt are under way, another try could only collide with them.
        link, resumed = self._link, max(now, self.receipt_due)
        if resumed > now:
            link.woken = max(link.woken, now)
        others = [
            chance
            for way, each in self._side_messages(max(now, self.heard + SLOW_BEAT * link.timetable.beat))
            for chance in each.chances(now if each is self._wakes[way] or self._is_due(way, now) else resumed)
            if chance[0] <= self.slots[-1]
        ]
        own = self._own_chances(resumed if self._is_fading and self.silent else now)
        while own and self._is_left_to_an_escort(own[0][0]):
            own = self._own_chances(own[0][0] + 1)
        # Its own tries must not run into the rare slot of an escort.
        return others + [each for each in own if not any(0 <= at - each[0] < self.burst for at, _ in others)]

    def _is_due(self, way: Detour, now: int) -> bool:
        """Once one copy has brought no receipt, a way that has had none waits for no other.

        Under fades that is common, and the further copies have shown no gain.
        """
        failed = self._spent or min(self._receipts_due, default=now) < now
        return bool(failed) and not self._link.fading and way not in self._spent

    def _is_left_to_an_escort(self, slot: int) -> bool:
        """One that has a copy tries the receiver's slow beats, and a call may be awaited on no others."""
        timetable = self._link.timetable
        copies = (each for way, each in self._copies.items() if each.is_taken and way.nodes[-1] == self.to)
        return (
            self._kind == frames.CALL
            and slot in beats_of(self.to, SLOW_BEAT * timetable.beat, slot, slot + 1)
            and any(slot < each.heard + period(timetable) for each in copies)
        )

    def _side_messages(self, start: int) -> Iterable[tuple[Detour, Outgoing]]:
        """For each detour its wake, and then its copy."""
        link, is_hopeless = self._link, self.silent >= self._keen_starts
        if self.note_receipt not in link.stuck:
            link.stuck.append(self.note_receipt)
            self._wakes = {way: self._wake(way, start) for way in self._ways}
        for way in self._ways:
            wake = self._wakes[way]
            if (copy := self._copies.get(way)) and link.now > max(copy.slots, default=link.end):
                self._spent.update([way] * copy.is_taken)
                del self._copies[way]  # A fade on that way may be over by now.
                wake = self._wakes[way] = self._wake(way, start)
            if wake.is_taken and way not in self._copies and (is_hopeless or way in link.reached):
                delay = self._delay(way) + watch_step(link.timetable) * (way in self._spent)
                self._copies[way] = self._copy(way, max(link.now, wake.heard + 2 * WAKE_SLOTS) + delay)
            if way.nodes[-1] not in self.takers:
                yield way, self._copies.get(way, wake)

    def _delay(self, way: Detour) -> int:
        """A receiver that is skipped may be given up, so that waits for a sign of its death."""
        reached, timetable = {each.nodes[-1] for each in self._link.reached}, self._link.timetable
        if way.nodes[-1] == self.to:  # It may only be taking another's bulky report.
            return _HOP_BEATS * timetable.beat * self._link.bulky
        if way.nodes[-1] in reached and self.to not in reached:
            return 0
        is_alive = self.to in reached or self._link.has_heard(self.to)
        delay = period(timetable) if is_alive else 2 * _HOP_BEATS * timetable.beat
        # A call may have been stuck for long before its escorts' watches.
        return max(0, delay - (self._link.now - self.slots[0]) * (self._kind == frames.CALL))

    def _wake(self, way: Detour, start: int) -> Outgoing:
        link = self._link
        if start < link.reached.get(way, 0) or not way.watches:
            needless = Outgoing(way.nodes[0], [], ())
            needless.heard = start
            return needless
        watches = bytes(each % watch_step(link.timetable) for each in way.watches)
        return _forward(link, Envelope(link.node, way.nodes[:-1], _WAKE, watches), start)

    def _copy(self, way: Detour, start: int) -> Outgoing:
        link, end = self._link, way.nodes[-1]
        body = self._past() if self._past and end != self.to else self._body
        if end not in self._heads:
            self._heads[end] = self._kind | link.number(end, body) & frames.DETAIL
        return _forward(link, Envelope(link.node, way.nodes, self._heads[end], body), start)

    def note_receipt(self, sender: int, serial: int) -> None:
        if self.unacknowledged and self._heads.get(sender) == self._kind | serial:
            self.takers.add(sender)
            if sender == self.to or self._kind != frames.CALL:  # A receiver that is alive needs the call too.
                for each in self, *self._wakes.values(), *self._copies.values():
                    each.unacknowledged.clear()


class Envelopes:
    """One round's task of an escort, or of a trunk node."""

    __slots__ = ("_link", "_needed", "_watches", "outgoing")

    def __init__(self, link: Link, route: Route) -> None:
        self._link, self.outgoing = link, list[Outgoing]()
        self._watches = [each for each in route.watches if each < link.end]
        self._needed = 0 if route.backup.fading and not link.bulky else link.timetable.last_call
        """Until then the round's calls will likely need a way that has served. A fade is over sooner."""
        if 0 < self._needed <= link.woken:  # It served in the last round, and will likely do so again.
            steps = (each for watch in self._watches for each in _watches(link, watch, watch))
            self._watches = sorted({*self._watches, *(each for each in steps if each < self._needed)})

    @property
    def cells(self) -> Sequence[int]:
        link, timetable = self._link, self._link.timetable
        if not link.woken:
            return self._watches
        end = min(link.end, link.woken + (_AWAKE_PERIODS + link.bulky) * period(timetable))
        stepping = self._watches if self._needed else ()
        watches = (each for watch in stepping for each in _watches(link, watch, link.now) if each < end)
        return sorted(
            {*beats_of(link.node, SLOW_BEAT * timetable.beat, link.now, end), *watches, *self._watches}
        )

    def take(self, message: Message) -> Message | None:
        link = self._link
        if message.kind != frames.DETOUR:
            return message
        try:
            envelope = Envelope.decode(message.body, link.node)
        except DecodeError:
            return None
        origin, onward, head, body = envelope
        kind, serial = head & frames.KIND, head & frames.DETAIL
        needed = max(link.now, self._needed * (head != _WAKE))
        if onward or head == _WAKE:
            link.woken = max(link.woken, needed)
            if onward and (head != _WAKE or body):
                self._pass_on(envelope)
            return None
        ways = [way for way in link.detours if (way.nodes[0], way.nodes[-1]) == (message.sender, origin)]
        link.reached |= dict.fromkeys(ways, needed + period(link.timetable))
        if kind == _RECEIPT:
            for note_receipt in link.stuck:
                note_receipt(origin, serial)
        else:
            for way in ways:
                self._pass_on(Envelope(link.node, way.nodes, _RECEIPT | serial))
            if any(way.neighbour == origin for way in ways):  # Most breaks are in one direction.
                self._pass_on(Envelope(link.node, (origin,), _RECEIPT | serial))
                direct = self.outgoing[-1]
                direct.slots, direct.tries = direct.slots[:1], 1
            if link.is_new(origin, serial):
                return Message(origin, kind, body)
        return None

    def _pass_on(self, envelope: Envelope) -> None:
        link = self._link
        onward = _forward(link, envelope, link.now)
        # A wake would else be tried until the round ends, long after its message has gone another way.
        onward.slots = [
            each for each in onward.slots if each < link.now + _AWAKE_PERIODS * period(link.timetable)
        ]
        pending = [each for each in self.outgoing if each.chances(link.now)]
        stale = [each for each in pending if len(each.payloads) > 1][:-1]
        self.outgoing = [*(each for each in pending[-_MOST_ENVELOPES:] if each not in stale), onward]


def open_round(link: Link, route: Route) -> None:
    link.tasks += (Envelopes(link, route),)
    link.detours, link.woken, link.reached = route.detours, 0, {}
    link.fading = route.backup.fading or route.schedule[1] < 0
    role = route.role
    link.keep_frequencies((role.parent, *(node for node, _ in role.children)) if role else ())
