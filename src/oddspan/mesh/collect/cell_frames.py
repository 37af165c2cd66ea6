"""The frames of the cells: a child's values, and its parent's confirmation.

A child that was confirmed in the last round sends only the changes since then. A parent that does not hold
that very round's values cannot read them, says that it lacks the cell, and gets the values in full. A child
has cells enough for that, and its frames say how many it is using.
"""

from typing import Final, NamedTuple

from oddspan.detect.bits import Reader, Writer, unzigzag, zigzag
from oddspan.errors import DecodeError
from oddspan.mesh.collect.cargo import Cargo, Notes, read_cargo, write_cargo
from oddspan.mesh.collect.values import Values
from oddspan.mesh.mac import frames
from oddspan.mesh.mac.link import FRAGMENT_BYTES
from oddspan.mesh.recorder import SUMMONS_BYTES
from oddspan.mesh.routes import NOTICE_BYTES, ScheduleNotice
from oddspan.protocol.radio import MAX_PAYLOAD

CELL_VALUES: Final = 30
"""So many fit a frame in full, with their names."""
MOST_CELLS: Final = 16
"""Of one child: a piece has four bits for each count."""

MORE: Final = 8
"""It is one load of two: in the first sweep, the other is still to come."""
LACKING: Final = 16
"""Its sender lacks a child. Any other frame confirms them all."""
_FLAGGED: Final = frames.VALUES | 4
"""A byte with one of those two flags goes before the frame."""
_SINCE_LAST: Final = 1
"""In a VALUES frame: it refers to the last round."""
_PIECE: Final = 2
"""In a VALUES frame: it is from a seat of several cells. Their number, and which of how many it is,
follow."""

_REST: Final = 1
_NOTICE: Final = 2
_STORMY: Final = 4
_ECHO: Final = 8
_SUMMONS: Final = 16
_ECHO_BYTES: Final = 2


def encode(held: Values, notes: Notes, known: Values | None, sender: int, kinds: int) -> bytes:
    """The keys of `known` rise."""
    if known and not notes and held.keys() == known.keys():
        codes = [zigzag(held[key] - before) for key, before in known.items()]
        if len(codes) == 1 and codes[0] < 256:
            return bytes(codes)
        if (width := max(codes).bit_length() or 1) <= frames.DETAIL:
            word = 0
            for code in codes:
                word = word << width | code
            return bytes((frames.CHANGES | width,)) + word.to_bytes((width * len(codes) + 7) // 8)
    out = Writer()
    if known:
        out.rising([place for place, key in enumerate(known) if key not in held])
        out.rice([zigzag(held[key] - before) for key, before in known.items() if key in held])
        held = {key: value for key, value in held.items() if key not in known}
    write_cargo(out, Cargo(held, notes, []), sender, kinds, 0)
    return bytes((frames.VALUES | _SINCE_LAST * bool(known),)) + out.to_bytes()


def decode(body: bytes, known: Values | None, sender: int, kinds: int) -> tuple[Values, Notes | None]:
    if len(body) == 1 and known and len(known) == 1:
        (key,) = known
        return {key: known[key] + unzigzag(body[0])}, None
    kind, detail = (body[0] & frames.KIND, body[0] & frames.DETAIL) if len(body) > 1 else (-1, 0)
    held = {}
    if kind == frames.CHANGES and known and len(body) - 1 == (detail * len(known) + 7) // 8:
        word, mask, shift = int.from_bytes(body[1:]), (1 << detail) - 1, detail * len(known)
        for key, before in known.items():
            shift -= detail
            held[key] = before + unzigzag(word >> shift & mask)
        return held, None
    if kind != frames.VALUES or (detail and not known):
        raise DecodeError("a cell refers to values that its parent does not hold")
    source = Reader(body[1:])
    if detail and known:
        gone = set(source.rising())
        keys = [key for place, key in enumerate(known) if place not in gone]
        held = {
            key: known[key] + unzigzag(code) for key, code in zip(keys, source.rice(len(keys)), strict=True)
        }
    rest = read_cargo(source, sender, kinds, 0)
    return dict(sorted((held | rest.values).items())), rest.notes


def fit(load: Cargo, known: Values | None, cells: int, sender: int, kinds: int) -> list[bytes]:
    """The frames of a seat. It takes out of the load what they cannot hold, notes first."""
    size = (MAX_PAYLOAD if cells == 1 else FRAGMENT_BYTES + 1) - 1
    while len(body := encode(load.values, load.notes, known, sender, kinds)) > size * cells:
        for _ in range(1 + len(load.notes or load.values) // 8):
            (load.notes or load.values).popitem()
    if cells == 1:
        return [body]
    count, head = -(-len(body) // size), frames.VALUES | _PIECE | _SINCE_LAST * bool(known)
    heads = [bytes((head, cells - 1, index << 4 | count - 1)) for index in range(count)]
    return [each + body[index * size :][:size] for index, each in enumerate(heads)]


def flagged(payloads: list[bytes], flags: int) -> list[bytes]:
    return [bytes((_FLAGGED | flags,)) + each for each in payloads] if flags else payloads


def flags_of(payload: bytes) -> int:
    is_flagged = len(payload) > 1 and payload[0] & ~(MORE | LACKING) == _FLAGGED
    return payload[0] & (MORE | LACKING) if is_flagged else 0


def is_upward(payload: bytes) -> bool:
    """Whether it could be a parent's own frame."""
    return len(payload) > 1 and payload[0] & frames.KIND in (frames.CHANGES, frames.VALUES)


def is_piece(body: bytes) -> bool:
    return len(body) > 3 and body[0] & ~_SINCE_LAST == frames.VALUES | _PIECE


def join(pieces: dict[int, bytes], piece: bytes, cell: int) -> tuple[bytes, range]:
    """Adds it to those of its message. Returns that, which is empty until it is whole, and its seat."""
    index, count = piece[2] >> 4, 1 + (piece[2] & 15)
    pieces[index] = piece[3:]
    whole = b"".join(pieces[each] for each in sorted(pieces)) if len(pieces) == count else b""
    return whole, range(cell - index, cell - index + piece[1] + 1)


class Confirmation(NamedTuple):
    """A parent's broadcast. One that has nothing else to say is empty."""

    lacking: int = 0
    """A bit for each cell."""
    rest: bool = False
    """The gateway has been silent for some rounds, so the cluster should stop and scan."""
    stormy: bool = False
    """Many frames are being lost, so the children should try again unasked."""
    notice: ScheduleNotice | None = None
    echo: int = 0
    """The slot and the frequency of the parent's own first try, as in a LISTEN."""
    summons: int = 0
    """Of a snapshot."""

    def encode(self, number: int) -> bytes:
        if not any(self):
            return b""
        head = frames.CONFIRMATION | _REST * self.rest | _STORMY * self.stormy
        head |= _NOTICE * bool(self.notice) | _ECHO * bool(self.echo) | _SUMMONS * bool(self.summons)
        return (
            bytes((head,))
            + (self.notice.encode(number) if self.notice else b"")
            + self.echo.to_bytes(_ECHO_BYTES * bool(self.echo))
            + self.summons.to_bytes(SUMMONS_BYTES * bool(self.summons))
            + self.lacking.to_bytes(-(-self.lacking.bit_length() // 8))
        )

    @staticmethod
    def decode(body: bytes, number: int) -> "Confirmation | None":
        if not body:
            return ALL_CONFIRMED
        head = body[0]
        echo = 1 + NOTICE_BYTES * bool(head & _NOTICE)
        summons = echo + _ECHO_BYTES * bool(head & _ECHO)
        bits = summons + SUMMONS_BYTES * bool(head & _SUMMONS)
        if head & frames.KIND != frames.CONFIRMATION or len(body) < bits:
            return None
        return Confirmation(
            int.from_bytes(body[bits:]),
            bool(head & _REST),
            bool(head & _STORMY),
            ScheduleNotice.decode(body[1:], number) if head & _NOTICE else None,
            int.from_bytes(body[echo:summons]),
            int.from_bytes(body[summons:bits]),
        )


ALL_CONFIRMED: Final = Confirmation()
