"""Named values: exact readings that carry their sensors' numbers, so may go any way, any number of times.

A value's key is `sensor * kinds + kind`. A kind is a channel, or the blank that follows the channels.
No code refers to an earlier round, so there is no reference to lose.

A sensor whose flash a revision has changed *stamps* its value: high bits hold the version of its flash, and
the page of kinds that its channel is on. So the codes of all other sensors stay as short as they were.
"""

from itertools import pairwise
from typing import Final

from oddspan.detect.bits import Reader, Writer, unzigzag, zigzag
from oddspan.errors import DecodeError
from oddspan.mesh.marks import SENSOR_BITS

Values = dict[int, int]
"""By key."""

_WIDTH_BITS: Final = 5
_WIDTH: Final = (1 << _WIDTH_BITS) - 1
_STAMP_SHIFT: Final = 34
_STAMPED: Final = 1 << _STAMP_SHIFT - 1
"""Every stamped value is above this, and no other."""
_PAGES: Final = 128
_ESCAPE: Final = b"\0"


class Kinds:
    def __init__(self, channels: int) -> None:
        self.channels = channels
        self.blank = channels
        """The sensor has no reading in this round."""
        self.count = channels + 1

    def stamped(self, version: int, lane: int, reading: int | None) -> tuple[int, int]:
        """The kind and the value."""
        page, kind = (0, self.blank) if reading is None else divmod(lane, self.channels)
        return kind, (version * _PAGES + page << _STAMP_SHIFT) + (reading or 0)

    def presence(self, version: int) -> tuple[int, int]:
        """The kind and the value of a relay. It is odd, so that no label need list the relay as blank."""
        return self.blank, (version * _PAGES << _STAMP_SHIFT) + 1

    def marks(self, values: Values) -> frozenset[int]:
        """Of the stamped ones."""
        if not _any_stamped(values):
            return frozenset()
        stamps = (
            (key // self.count, _unstamp(value)[0]) for key, value in values.items() if value > _STAMPED
        )
        return frozenset(stamp // _PAGES << SENSOR_BITS | sensor for sensor, stamp in stamps)

    @staticmethod
    def version(value: int) -> int:
        return _unstamp(value)[0] // _PAGES if value > _STAMPED else 0

    def sensors(self, values: Values) -> set[int]:
        """Those that these values account for."""
        count = self.count
        return {key // count for key in values}

    def blanks(self, values: Values) -> set[int]:
        count, blank = self.count, self.blank
        return {key // count for key in values if key % count == blank and not values[key] & 1}

    def readings(self, values: Values) -> list[tuple[int, int, int]]:
        """Sensor, channel and value."""
        count, channels = self.count, self.channels
        found = [
            (key // count, key % count, value) for key, value in values.items() if key % count < channels
        ]
        if not _any_stamped(values):
            return found
        parts = ((sensor, kind, *_unstamp(value)) for sensor, kind, value in found)
        return [(sensor, stamp % _PAGES * channels + kind, value) for sensor, kind, stamp, value in parts]


def _any_stamped(values: Values) -> bool:
    return max(values.values(), default=0) > _STAMPED


def _unstamp(value: int) -> tuple[int, int]:
    stamp = value + _STAMPED >> _STAMP_SHIFT
    return stamp, value - (stamp << _STAMP_SHIFT)


def _write_stamp(out: Writer, stamp: int) -> None:
    out.number(stamp // _PAGES)
    out.number(stamp % _PAGES)


def _read_stamp(source: Reader) -> int:
    return source.number() * _PAGES + source.number() << _STAMP_SHIFT


def encode(values: Values, origin: int) -> bytes:
    """`origin` is a key near them."""
    return _encode_stamped(values, origin) if _any_stamped(values) else _encode_plain(values, origin)


def _encode_plain(values: Values, origin: int) -> bytes:
    """Keys rise, as gaps. Gaps have one width, and values another."""
    if not values:
        return b""
    keys = sorted(values)
    codes = [value + value if value >= 0 else ~(value + value) for value in map(values.__getitem__, keys)]
    gaps = [after - before - 1 for before, after in pairwise(keys)]
    first = zigzag(keys[0] - origin)
    first_bits, gap_bits, code_bits = (
        first.bit_length(),
        max(gaps, default=0).bit_length(),
        max(codes).bit_length() or 1,
    )
    word, width = 1, gap_bits + code_bits
    for gap, code in zip(reversed(gaps), reversed(codes), strict=False):
        word = word << width | gap << code_bits | code
    word = (word << code_bits | codes[0]) << first_bits | first
    for bits in first_bits, gap_bits, code_bits - 1:
        word = word << _WIDTH_BITS | bits
    return word.to_bytes((word.bit_length() + 7) // 8)


def _encode_stamped(values: Values, origin: int) -> bytes:
    """The distinct stamps, the plain values, and which stamp each has."""
    keys = sorted(values)
    stamps, plain = zip(*(_unstamp(values[key]) for key in keys), strict=True)
    out, distinct = Writer(), sorted(set(stamps))
    out.number(len(distinct) - 1)
    for stamp in distinct:
        _write_stamp(out, stamp)
    out.blob(_encode_plain(dict(zip(keys, plain, strict=True)), origin))
    for stamp in stamps:
        out.fixed(distinct.index(stamp), (len(distinct) - 1).bit_length())
    return _ESCAPE + out.to_bytes()


def _decode_stamped(source: Reader, origin: int) -> Values:
    distinct = [_read_stamp(source) for _ in range(source.number() + 1)]
    plain, width = source.blob(), (len(distinct) - 1).bit_length()
    values = {
        key: (value, source.fixed(width)) for key, value in decode(plain.lstrip(_ESCAPE), origin).items()
    }
    if any(index >= len(distinct) for _, index in values.values()):
        raise DecodeError("a value's stamp is out of range")
    return {key: value + distinct[index] for key, (value, index) in values.items()}


def decode(data: bytes, origin: int) -> Values:
    if not data:
        return {}
    if not data[0]:
        return _decode_stamped(Reader(data[1:]), origin)
    word = int.from_bytes(data)
    code_bits, gap_bits, first_bits = (
        (word & _WIDTH) + 1,
        word >> _WIDTH_BITS & _WIDTH,
        word >> 2 * _WIDTH_BITS & _WIDTH,
    )
    word >>= 3 * _WIDTH_BITS
    key = origin + unzigzag(word & (1 << first_bits) - 1)
    word >>= first_bits
    width, code_mask = gap_bits + code_bits, (1 << code_bits) - 1
    values, entry_mask = {key: unzigzag(word & code_mask)}, (1 << width) - 1
    word >>= code_bits
    if key < 0 or not word or (word.bit_length() - 1) % width:
        raise DecodeError("a list of values is out of range")
    while word > 1:
        entry = word & entry_mask
        word >>= width
        key += 1 + (entry >> code_bits)
        code = entry & code_mask
        values[key] = ~(code >> 1) if code & 1 else code >> 1
    return values
