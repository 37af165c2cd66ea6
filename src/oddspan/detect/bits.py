"""Bit-level codes for radio payloads, where one byte in each frame is 0.3% of raw collection.

It is compiled with the C types of bits.pxd. There a literal has 32 bits, so shifts start from `_ONE`.
"""

from array import array
from collections.abc import Iterable, Sequence

from oddspan.errors import DecodeError

_ONE = 1
_STEP = 32
"""The most bits that are moved at once."""
_ESCAPE = 16
"""A Rice quotient this large is written as a plain number, so one wild value stays cheap."""
_MAX_BITS = 64
_MAX_SHIFT = 56
"""Under it, a Rice code that is not escaped stays below 2**60."""


def zigzag(value: int) -> int:
    return value * 2 if value >= 0 else -value * 2 - 1


def unzigzag(code: int) -> int:
    return -(code + 1 >> 1) if code & 1 else code >> 1


def _bit_length(value: int) -> int:
    length = 0
    while value >= 256:
        value, length = value >> 8, length + 8
    while value:
        value, length = value >> 1, length + 1
    return length


class Writer:
    __slots__ = ("_data", "_held", "_window")

    def __init__(self) -> None:
        self._data = bytearray()
        self._window = 0
        self._held = 0
        """The window has so many bits, which do not fill a byte yet."""

    def _put(self, value: int, width: int) -> None:
        """The lowest bits of a word."""
        if width > _STEP:
            self._put(value >> _STEP, width - _STEP)
            width = _STEP
        window, held = self._window << width | value & (_ONE << width) - 1, self._held + width
        while held >= 8:
            held -= 8
            byte = window >> held & 255
            self._data.append(byte)
        self._window, self._held = window & (_ONE << held) - 1, held

    def flag(self, value: bool) -> None:
        self._put(1 if value else 0, 1)

    def fixed(self, value: int, width: int) -> None:
        if width <= _MAX_BITS:
            self._put(value, width)
            return
        data = int(value).to_bytes(width // 8 + 1)
        self._put(data[0], width % 8)
        for byte in data[1:]:
            self._put(byte, 8)

    def number(self, value: int, order: int = 0) -> None:
        """Exp-Golomb: `order + 1` bits below `2 ** order`, and two more for each doubling."""
        code = value + (_ONE << order)
        if value < 0 or code < value or code >> _STEP >> _STEP:
            raise OverflowError("a number is negative, or has over 64 bits")
        width = _bit_length(code)
        self._put(0, width - 1 - order)
        self._put(code, width)

    def signed(self, value: int, order: int = 0) -> None:
        self.number(zigzag(value), order)

    def blob(self, data: bytes) -> None:
        self.number(len(data), 4)
        for byte in bytes(data):
            self._put(byte, 8)

    def rice(self, values: Sequence[int]) -> None:
        """Non-negative numbers whose count the reader knows, under a parameter fitted to them."""
        count = len(values)
        if not count:
            return
        # The mean without the wildest eighth, which is two thirds of the mean of a geometric distribution.
        usual = sorted(values)[: count - count // 8 - (count > 2)]
        shift = max(0, int(1.42 * sum(usual) / len(usual) + 0.45).bit_length() - 1)
        self.number(shift, 2)
        for value in values:
            quotient = min(value >> shift, _ESCAPE)
            self._put(1, quotient + 1)
            if quotient < _ESCAPE:
                self._put(value, shift)
            else:
                self.number(value - (_ESCAPE << shift), shift + 4)

    def numbers(self, values: Sequence[int]) -> None:
        """Like `rice`, for numbers of very different sizes."""
        if values:
            order = max(0, _bit_length(sorted(values)[len(values) // 2]) - 1)
            self.number(order, 2)
            for value in values:
                self.number(value, order)

    def rising(self, values: Iterable[int], origin: int = 0) -> None:
        """A set of numbers, cheapest when they lie near each other and near `origin`."""
        ordered = sorted(values)
        self.number(len(ordered))
        if ordered:
            self.signed(ordered[0] - origin, 8)
            self.rice([ordered[place] - ordered[place - 1] - 1 for place in range(1, len(ordered))])

    def runs(self, members: Sequence[int], origin: int) -> None:
        """A sorted set that is not empty, as runs of consecutive numbers."""
        lengths, gaps, start = [], [], members[0]
        last = start
        for member in members:
            if member - last > 1:
                lengths.append(last - start)
                gaps.append(member - last - 2)
                start = member
            last = member
        lengths.append(last - start)
        self.number(len(gaps), 1)
        self.signed(members[0] - origin, 2)
        self.numbers(lengths)
        self.numbers(gaps)

    def to_bytes(self) -> bytes:
        return bytes(self._data) + (bytes([self._window << 8 - self._held]) if self._held else b"")


class Reader:
    """Reads what Writer wrote. Anything else gives numbers or DecodeError, in time linear in its length."""

    __slots__ = ("_data", "_held", "_next", "_window")

    def __init__(self, data: bytes) -> None:
        self._data = bytes(data)
        self._next = 0
        self._window = 0
        self._held = 0
        """The window has so many unread bits of the bytes before the next."""

    def bits_left(self) -> int:
        return 8 * (len(self._data) - self._next) + self._held

    def _refill(self) -> None:
        if self._next >= len(self._data):
            raise DecodeError("the message ends early")
        byte = self._data[self._next]
        self._window = self._window << 8 | byte
        self._next += 1
        self._held += 8

    def _take(self, width: int) -> int:
        """Up to a word."""
        if width > _STEP:
            high = self._take(width - _STEP)
            return high << _STEP | self._take(_STEP)
        while self._held < width:
            self._refill()
        self._held -= width
        value = self._window >> self._held
        self._window &= (_ONE << self._held) - 1
        return value

    def _zeros(self) -> int:
        """Reads up to the next one, and that too."""
        zeros = 0
        while not self._window:
            zeros, self._held = zeros + self._held, 0
            self._refill()
        held = self._held - 1
        while not self._window >> held:
            held -= 1
        zeros, self._held = zeros + self._held - 1 - held, held
        self._window ^= _ONE << held
        return zeros

    def flag(self) -> bool:
        return self._take(1) == 1

    def fixed(self, width: int) -> int:
        if width > self.bits_left():
            raise DecodeError("the message ends early")
        size = width
        if size <= _MAX_BITS:
            return self._take(size)
        first = self._take(size % 8)
        return int.from_bytes(bytes([first]) + self._bytes(size // 8))

    def _bytes(self, count: int) -> bytes:
        data = bytearray()
        for _ in range(count):
            data.append(self._take(8))
        return bytes(data)

    def number(self, order: int = 0) -> int:
        zeros = self._zeros()
        width = zeros + min(order, _MAX_BITS)
        if width >= _MAX_BITS:
            raise DecodeError("a number is too long")
        return (_ONE << width | self._take(width)) - (_ONE << order)

    def signed(self, order: int = 0) -> int:
        return unzigzag(self.number(order))

    def blob(self) -> bytes:
        return self._bytes(self.number(4))

    def rice_shift(self, count: int) -> int:
        """Begins a list of so many Rice codes, which `rice_code` then reads one by one."""
        shift = self.number(2) if count else 0
        if shift > _MAX_SHIFT or count > self.bits_left():
            raise DecodeError("a list is longer than its message")
        return shift

    def rice_code(self, shift: int) -> int:
        """It is below 2**62."""
        quotient = self._zeros()
        if quotient < _ESCAPE:
            return quotient << shift | self._take(shift)
        excess = self.number(shift + 4)
        if excess >> _MAX_SHIFT + 5:
            raise DecodeError("a number is too long")
        return (_ESCAPE << shift) + excess

    def rice(self, count: int) -> list[int]:
        shift = self.rice_shift(min(count, self.bits_left() + 1))
        size = count
        return [self.rice_code(shift) for _ in range(size)]

    def rice_array(self, count: int) -> "array[int]":
        """As `rice`, with no object for each number."""
        shift = self.rice_shift(min(count, self.bits_left() + 1))
        size = count
        cells = numbers = array("q", bytes(8 * size))
        for place in range(size):
            cells[place] = self.rice_code(shift)
        return numbers

    def numbers(self, count: int) -> list[int]:
        if count > self.bits_left():
            raise DecodeError("a list is longer than its message")
        size = count
        order = self.number(2) if size else 0
        return [self.number(order) for _ in range(size)]

    def rising(self, origin: int = 0) -> list[int]:
        count = self.number()
        if not count:
            return []
        members = [origin + self.signed(8)]
        for gap in self.rice(count - 1):
            members.append(members[-1] + gap + 1)
        return members

    def run_bounds(self, origin: int, most: int) -> list[tuple[int, int]]:
        """What `Writer.runs` wrote, as each run's start and stop."""
        breaks = self.number(1)
        start = origin + self.signed(2)
        lengths, gaps = self.numbers(breaks + 1), self.numbers(breaks)
        if sum(lengths) + len(lengths) > most:
            raise DecodeError("a set has more members than its query allows")
        bounds = []
        gaps.append(0)
        for place, length in enumerate(lengths):
            bounds.append((start, start + length + 1))
            start += length + gaps[place] + 2
        return bounds

    def runs(self, origin: int, most: int) -> list[int]:
        members: list[int] = []
        for start, stop in self.run_bounds(origin, most):
            members.extend(range(start, stop))
        return members
