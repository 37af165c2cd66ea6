"""Named values: exact readings that carry their sensors' numbers, so may go any way, any number of times.

A value's key is `sensor * kinds + kind`. A kind is a channel, or one of the two that follow the channels.
No code refers to an earlier round, so there is no reference to lose.
"""

from itertools import pairwise
from typing import Final

from oddspan.detect.bits import unzigzag, zigzag
from oddspan.errors import DecodeError

Values = dict[int, int]
"""By key."""

_WIDTH_BITS: Final = 5
_WIDTH: Final = (1 << _WIDTH_BITS) - 1
_MOST_VALUE_BITS: Final = 32


class Kinds:
    def __init__(self, channels: int) -> None:
        self.channels = channels
        self.blank = channels
        """The sensor has no reading in this round."""
        self.note = channels + 1
        """Not a reading, but news of the sensor. Two sorts share it, as each kind widens every key."""
        self.count = channels + 2

    def sensors(self, values: Values) -> set[int]:
        """Those that these values account for."""
        count, note = self.count, self.note
        return {key // count for key in values if key % count != note}

    def silence_note(self, sensor: int, parent: int) -> Values:
        return {sensor * self.count + self.note: 2 * (parent - sensor)}

    def charge_note(self, sensor: int, parts: int) -> Values:
        return {sensor * self.count + self.note: 2 * parts + 1}

    def silent(self, values: Values) -> dict[int, int]:
        """The sensors that their parents miss, each with its parent."""
        return {sensor: sensor + offset for sensor, offset in self._notes(values, 0)}

    def charges(self, values: Values) -> list[tuple[int, int]]:
        """The sensors that report on their batteries, each with the parts that it has spent."""
        return sorted(self._notes(values, 1))

    def _notes(self, values: Values, sort: int) -> list[tuple[int, int]]:
        count, note = self.count, self.note
        return [
            (key // count, value >> 1)
            for key, value in values.items()
            if key % count == note and value & 1 == sort
        ]

    def blanks(self, values: Values) -> set[int]:
        count, blank = self.count, self.blank
        return {key // count for key in values if key % count == blank}

    def readings(self, values: Values) -> list[tuple[int, int, int]]:
        """Sensor, channel and value."""
        count, channels = self.count, self.channels
        return [(key // count, key % count, value) for key, value in values.items() if key % count < channels]


def encode_own(kind: int, value: int, kinds: int) -> bytes:
    """A leaf's whole payload. Its first bit is 0."""
    code = zigzag(value) * kinds + kind
    return code.to_bytes(code.bit_length() // 8 + 1)


def decode_own(sensor: int, payload: bytes, kinds: int) -> tuple[int, int]:
    code, kind = divmod(int.from_bytes(payload), kinds)
    if code >> _MOST_VALUE_BITS:
        raise DecodeError("a value is beyond 32 bits")
    return sensor * kinds + kind, unzigzag(code)


def encode(values: Values, origin: int) -> bytes:
    """Keys rise, as gaps; `origin` is a key near them. Gaps have one width, and values another."""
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


def decode(data: bytes, origin: int) -> Values:
    if not data:
        return {}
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
