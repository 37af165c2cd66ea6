"""Further ways for each hop of the trunk, where it often breaks or verdicts depend on calls.

A *detour* leads from one trunk node to the next through a few *escorts*, which listen on a slow beat while
passes may be under way. A report or a call that is not acknowledged at once is also sent along each detour,
in an envelope that names the rest of its way. Its receiver takes the first copy as if it had come directly.

An escort cannot tell whether that receiver is alive. So the standing pass sends *receipts* back along the
detours, and some detours *skip* the receiver and end at the node beyond it. A report takes those if it gets
no receipt, and a call if it is still not acknowledged when its first copies should have arrived.
"""

from collections.abc import Sequence
from typing import Final, NamedTuple

from oddspan.detect.bits import Reader, Writer
from oddspan.errors import DecodeError
from oddspan.mesh.planned.mac import frames
from oddspan.mesh.planned.mac.hopping import beats_of, draw
from oddspan.mesh.planned.mac.link import Link, Message, Outgoing
from oddspan.mesh.planned.routes import Detour
from oddspan.mesh.planned.timetable import USUAL_SWEEPS, Timetable
from oddspan.mesh.radio import Steps

DETOURS: Final = 3
"""For each hop. With two, about one pass in twenty would lose a branch to fades of 5%."""
ESCORT_BEAT: Final = 6
"""An escort listens once in so many beats of the trunk where links fade, and once it has been used."""
IDLE_BEAT: Final = 4 * ESCORT_BEAT
"""Elsewhere. A detour then takes seconds more, and its escorts pay under half."""
_DIRECT_STARTS: Final = 2
"""So many come before the first copy."""
_ESCORT_STARTS: Final = 3 * IDLE_BEAT // ESCORT_BEAT
_LAST_HOP_BEATS: Final = 24
"""For so many a copy is offered to its receiver, and a call for twice as many."""


class Envelope(NamedTuple):
    origin: int
    onward: tuple[int, ...]
    """The nodes after its present receiver."""
    head: int
    """The message's kind and number, as in its first byte on the direct link."""
    body: bytes
    turn: int = 0
    """Which of the copies it is."""

    def encode(self, receiver: int) -> bytes:
        out = Writer()
        out.number(self.turn)
        out.number(len(self.onward))
        for node in self.origin, *self.onward:
            out.signed(node - receiver, 8)
        out.blob(self.body)
        return bytes([self.head]) + out.to_bytes()

    @staticmethod
    def decode(data: bytes, receiver: int) -> "Envelope":
        source = Reader(data[1:])
        turn = source.number()
        origin, *onward = (receiver + source.signed(8) for _ in range(1 + source.number()))
        return Envelope(origin, tuple(onward), data[0], source.blob(), turn)


def slots_needed(timetable: Timetable) -> int:
    """By how much a detour may delay a message."""
    return 3 * ESCORT_BEAT * timetable.beat


def dismiss(link: Link) -> None:
    """An empty envelope ends an escort's round. Only a gateway sends them, as its neighbours wear fastest."""
    for node in dict.fromkeys(way.nodes[0] for way in link.detours if len(way.nodes) > 1):
        link.backlog.append(_forward(link, Envelope(link.node, (node, link.node), 0, b""), link.now))


def prepare(link: Link, to: int, kind: int, body: bytes, slots: Sequence[int]) -> Outgoing:
    """As `Link.prepare`, with a copy for each detour that ends at this node."""
    direct, beat = link.prepare(to, kind, body, slots), link.timetable.beat
    if len(direct.slots) >= _DIRECT_STARTS:
        start = slots[_DIRECT_STARTS - 1] + direct.tries
        direct.copies = _copies(link, direct, kind, body, start)
        if direct.copies:
            # Nothing tells it whether a copy has arrived, so it does not give up the direct link.
            shared = beats_of(to, beat, start + ESCORT_BEAT * beat, slots[-1] + 1)
            direct.slots = [
                *(each for each in slots if each < shared.start),
                *_turns(link, kind, DETOURS, shared),
            ]
    return direct


def skips(link: Link, neighbour: int) -> list[int]:
    """The nodes beyond this neighbour to which detours lead."""
    return sorted({way.nodes[-1] for way in link.detours if way.skips and way.neighbour == neighbour})


def past(link: Link, neighbour: int, kind: int, body: bytes, start: int) -> list[Outgoing]:
    """Copies of a message for those nodes."""
    messages = (link.prepare(node, kind, body, ()) for node in skips(link, neighbour))
    return [copy for each in messages for copy in _copies(link, each, kind, body, start)]


def _copies(link: Link, message: Outgoing, kind: int, body: bytes, start: int) -> list[Outgoing]:
    ways = (way.nodes for way in link.detours if way.nodes[-1] == message.to and message.payloads[0])
    return [
        _forward(
            link, Envelope(link.node, way, kind | message.payloads[0][0] & frames.DETAIL, body, turn), start
        )
        for turn, way in enumerate(ways)
    ]


def send_receipts(link: Link, child: int) -> None:
    """If it seems not to know that its report has come."""
    if child not in link.repeaters:
        return
    link.repeaters.remove(child)
    for way in link.detours:
        if not way.skips and way.neighbour == child:
            receipt = Envelope(link.node, way.nodes, frames.CONFIRMATION, b"\0")
            link.backlog.append(_forward(link, receipt, link.now))


def await_receipt(link: Link, sent: Outgoing) -> Steps[tuple[bool, list[Message]]]:
    """Returns whether the message is known to have arrived, and whatever else has come."""
    end = min(link.end, link.now + 2 * slots_needed(link.timetable))
    beats, others = beats_of(link.node, ESCORT_BEAT * link.timetable.beat, link.now, end), list[Message]()
    while messages := (yield from link.receive(beats)):
        others += [each for each in messages if each.kind != frames.CONFIRMATION]
        if any(each.kind == frames.CONFIRMATION for each in messages):
            sent.unacknowledged.clear()
            break
    return not sent.unacknowledged, others


def _turns(link: Link, kind: int, turn: int, beats: range) -> list[int]:
    """A message's copies take turns, and its direct link has the last. Reports leave gaps for siblings."""
    own = [each for each in beats if each // link.timetable.beat % (DETOURS + 1) == turn]
    return [each for each in own if kind == frames.CALL or draw(2, link.node, link.base + each)]


def _forward(link: Link, envelope: Envelope, start: int) -> Outgoing:
    to, rest, beat = envelope.onward[0], envelope.onward[1:], link.timetable.beat
    slots: Sequence[int]
    if rest or envelope.head == frames.CONFIRMATION:
        cells = beats_of(to, ESCORT_BEAT * beat, start, link.end)[: _ESCORT_STARTS if rest else 3]
        # A copy and its receipt meet at one escort, and would collide in each of its cells.
        idle = beats_of(to, IDLE_BEAT * beat, start, link.end)
        thirds = 1 if envelope.head & frames.KIND == frames.CARGO else 2
        slots = [
            each
            for at, each in enumerate(cells)
            if not (at and rest) or each in idle or draw(3, link.node, link.base + each) < thirds
        ]
    else:
        beats, kind = beats_of(to, beat, start, link.end), envelope.head & frames.KIND
        later = beats[1 : _LAST_HOP_BEATS * (1 + (kind == frames.CALL))]
        slots = [*beats[:1], *_turns(link, kind, envelope.turn, later)]
    tries = 1 if envelope.origin == link.node else 3  # More would run into the slot of another copy.
    return link.prepare(to, frames.DETOUR, envelope._replace(onward=rest).encode(to), slots, tries)


def escort_cells(node: int, timetable: Timetable, beats: int) -> list[int]:
    """Every escort listens well while a first call may be passing. All idle once its answers should be in."""
    start, call, delay = timetable.backups.stop, timetable.fallback_end(USUAL_SWEEPS), slots_needed(timetable)
    busy = (start, call + 7 * delay) if beats == ESCORT_BEAT else (timetable.trunk_end, call + 2 * delay)
    idle = beats_of(node, IDLE_BEAT * timetable.beat, start, timetable.trains)
    return sorted(
        {*idle, *beats_of(node, ESCORT_BEAT * timetable.beat, busy[0], min(busy[1], timetable.trains))}
    )


class Envelopes:
    """One round's errand of an escort, or of a trunk node that detours end at."""

    __slots__ = ("_link", "cells", "outgoing")

    def __init__(self, link: Link, escorts: int) -> None:
        self._link, self.outgoing = link, list[Outgoing]()
        cells = escort_cells(link.node, link.timetable, escorts) if escorts else ()
        self.cells: Sequence[int] = [each for each in cells if each < link.end]

    def take(self, message: Message) -> Message | None:
        link = self._link
        if message.kind != frames.DETOUR:
            return message
        try:
            envelope = Envelope.decode(message.body, link.node)
        except DecodeError:
            return None
        if not envelope.body:
            self.cells = ()
        elif envelope.onward:
            self.outgoing = [*self.outgoing[-1:], _forward(link, envelope, link.now)]
            timetable = link.timetable
            self.cells = beats_of(
                link.node, ESCORT_BEAT * timetable.beat, link.now, min(link.end, timetable.trains)
            )
        elif envelope.head == frames.CONFIRMATION or link.is_new(
            envelope.origin, envelope.head & frames.DETAIL
        ):
            return Message(envelope.origin, envelope.head & frames.KIND, envelope.body)
        return None


def open_round(link: Link, detours: tuple[Detour, ...], escorts: int) -> None:
    link.detours = detours
    link.errands += (Envelopes(link, escorts),)
