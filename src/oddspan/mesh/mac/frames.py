"""The first bytes of every payload.

    leaf     0 value...                       a childless sensor's reading, and nothing else
    others   1 kkk a ppp, then by kind        k: kind; a: the sender is an aggregator; p: the pass

A message that is longer than a frame goes in numbered parts.
"""

from typing import Final

from oddspan.mesh.radio import MAX_PAYLOAD

POLL: Final = 0x80
"""Confirmations, the periods until the next frame, then a port and a part for each frame that is lacking."""
REPORT: Final = 0x90
"""Confirmations, then the report."""
PART: Final = 0xA0
"""Index and count, then a piece of a REPORT."""
CALL: Final = 0xB0
"""Index and count, then a piece of the call."""
WAVE: Final = 0xC0
DETOUR: Final = WAVE | 4
"""Index and count, then a piece of a message that goes round a link."""
OFFER: Final = 0xD0
RESTART: Final = OFFER | 1
"""An offer for the tree that replaces the survey's in round 0."""
GROWTH: Final = OFFER | 2
"""An offer for the next shift's tree."""
JOIN: Final = 0xE0
"""Up, a request to join. Down, an appointment to the spine."""
KNOCK: Final = JOIN | 1
"""At a neighbour's door: "make me an offer"."""
SWEEP: Final = JOIN | 4
"""A bit for each child that has been heard, then values. In place of a pass it has two flags."""
LAST: Final = 1
FOLLOWS: Final = 2
"""Another frame comes in the next slot."""
BEACON: Final = 0xF0
"""An offer, then the slot number."""

KIND: Final = 0xF0
AGGREGATOR: Final = 0x08
PASS: Final = 0x07
STANDING_PASS: Final = 0
RESCUE_PASS: Final = 7
BRIEFING: Final = CALL | STANDING_PASS
"""A call at the start of a round, with the plan for a spine that may lack it."""
POST: Final = CALL | AGGREGATOR
"""A parcel of letters, sent like a call. In place of a pass it has its number in the round."""

_PART_BYTES: Final = MAX_PAYLOAD - 3
MOST_BYTES: Final = 255 * _PART_BYTES
_PURPOSES: Final = {
    POLL: "polls",
    CALL: "calls",
    WAVE: "waves",
    OFFER: "routes",
    JOIN: "routes",
    BEACON: "clock",
}


def called_pass(number: int) -> int:
    """The pass bits of a round's `number`-th call."""
    return 1 + number % (RESCUE_PASS - 1)


def is_later(tag: int, last: int) -> bool:
    """Whether a call is news after the last one. One that took a detour may have been overtaken."""
    return not last & PASS or (tag != BRIEFING and (tag - last) % (RESCUE_PASS - 1) in (1, 2))


def is_sweep(payload: bytes) -> bool:
    return bool(payload) and payload[0] & ~(AGGREGATOR | LAST | FOLLOWS) == SWEEP


def parts(tag: int, body: bytes, spare_bytes: int = 0) -> list[bytes]:
    size = _PART_BYTES - spare_bytes
    pieces = [body[at : at + size] for at in range(0, len(body), size)]
    return [bytes((tag, index, len(pieces))) + piece for index, piece in enumerate(pieces)]


def report_frames(flags: int, body: bytes) -> list[bytes]:
    return [bytes((REPORT | flags,)) + body] if len(body) < MAX_PAYLOAD else parts(PART | flags, body)


class Assembly:
    """The parts of one message, as they come in."""

    __slots__ = ("_pieces", "count")

    def __init__(self) -> None:
        self._pieces: dict[int, bytes] = {}
        self.count = 1
        """Until a part says otherwise."""

    def add(self, payload: bytes) -> bytes | None:
        """Returns the message once it is whole."""
        if len(payload) > 3 and payload[1] < payload[2]:
            self._pieces[payload[1]], self.count = payload[3:], payload[2]
        return None if self.lacking() else b"".join(self._pieces[index] for index in range(self.count))

    def lacking(self) -> list[int]:
        return [index for index in range(self.count) if index not in self._pieces]


def purpose(payload: bytes) -> str:
    """For the breakdown of air bytes."""
    if payload[0] < POLL or payload[0] & KIND in (REPORT, PART):
        if payload[0] >= POLL and payload[0] & PASS == RESCUE_PASS:
            return "rescue"
        return "summaries" if payload[0] >= POLL and payload[0] & AGGREGATOR else "values"
    if payload[0] & ~PASS == POST:
        return "post"
    if is_sweep(payload):
        return "values"
    return "summaries" if payload[0] == DETOUR else _PURPOSES[payload[0] & KIND]
