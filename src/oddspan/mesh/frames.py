"""What the first byte of a payload means, and how a long message is cut into frames.

    (empty)        "all in": a trunk node or gateway has its twigs' reports
    0xxxxxxx ...   a whole twig report of changes, with no header at all: nearly every frame is one
    1kkkpppp ...   a frame of kind k that belongs to pass p of this round

A PART goes on with its index and the number of parts, 12 bits each.
"""

from typing import Final

from oddspan.detect.bits import Reader, Writer
from oddspan.errors import DecodeError
from oddspan.mesh.radio import MAX_PAYLOAD

REPLY: Final = 0x80
REPLY_PART: Final = 0x90
CALL: Final = 0xA0
CALL_PART: Final = 0xB0
POLL: Final = 0xC0
"""Send again: the parts listed, or everything."""
RECEIPT: Final = 0xD0
BUSY: Final = 0xE0
"""Alive but not ready, perhaps with the number of periods for which it will not be."""
SIGNAL: Final = 0xF0
"""Belongs to no pass: the low bits say which of the following it is."""
REDO: Final = bytes([SIGNAL | 0])
"""Your changes refer to a report that I lack: send the values whole."""
KNOCK: Final = bytes([SIGNAL | 1])
"""I have lost my place in the tree: tell your gateway."""
WAKE: Final = bytes([SIGNAL | 2])
"""Sent on a gateway's behalf to sensors that have lost the clock."""

TWIG_PASS: Final = 0
STANDING_PASS: Final = 1
LAST_PASS: Final = 15

_PART_BYTES: Final = MAX_PAYLOAD - 4
_MAX_PARTS: Final = 0xFFF


def split(kind: int, number: int, body: bytes) -> list[bytes]:
    """`kind` is REPLY or CALL."""
    if kind == REPLY and number == TWIG_PASS and len(body) <= MAX_PAYLOAD and body[0] < 0x80:
        return [body]
    if len(body) < MAX_PAYLOAD:
        return [bytes([kind | number]) + body]
    starts = range(0, len(body), _PART_BYTES)
    if len(starts) > _MAX_PARTS:
        raise ValueError(f"a message of {len(body)} bytes is too long for the radio")
    tag = (kind + 0x10 | number) << 24 | len(starts)
    return [(tag | index << 12).to_bytes(4) + body[at : at + _PART_BYTES] for index, at in enumerate(starts)]


def kind_and_pass(payload: bytes) -> tuple[int, int]:
    if not payload:
        return SIGNAL, TWIG_PASS
    return (payload[0] & 0xF0, payload[0] & 0x0F) if payload[0] & 0x80 else (REPLY, TWIG_PASS)


class Assembly:
    """The parts of one message, in any order. A repeat replaces its part."""

    __slots__ = ("_parts",)

    def __init__(self) -> None:
        self._parts: list[bytes | None] = []

    def add(self, payload: bytes) -> int:
        """Returns the part's index."""
        if kind_and_pass(payload)[0] in (REPLY, CALL):
            self._parts = [payload[1:] if payload[0] & 0x80 else payload]
            return 0
        index, count = divmod(int.from_bytes(payload[1:4]), 1 << 12)
        if len(payload) < 5 or index >= count:
            raise DecodeError("a part has no place in its message")
        if count != len(self._parts):
            self._parts = [None] * count
        self._parts[index] = payload[4:]
        return index

    def missing(self) -> list[int]:
        """Empty before the first part, too."""
        return [index for index, part in enumerate(self._parts) if part is None]

    def body(self) -> bytes | None:
        if not self._parts or None in self._parts:
            return None
        return b"".join(part or b"" for part in self._parts)

    def __len__(self) -> int:
        return len(self._parts)


def poll(number: int, wanted: list[int]) -> bytes:
    writer = Writer()
    writer.fixed(POLL | number, 8)
    if wanted:
        writer.rising(wanted)
    return writer.to_bytes()


def polled(payload: bytes, parts: int) -> list[int]:
    wanted = Reader(payload[1:]).rising() if len(payload) > 1 else range(parts)
    return [index for index in wanted if 0 <= index < parts]


def purpose(payload: bytes) -> str:
    """What a frame's bytes are spent on, for reports of radio cost."""
    kind, number = kind_and_pass(payload)
    if kind in (REPLY, REPLY_PART):
        return "values" if number == TWIG_PASS else "summaries"
    if kind in (CALL, CALL_PART):
        return "calls"
    return "clock" if kind == SIGNAL and payload != REDO else "polls"
