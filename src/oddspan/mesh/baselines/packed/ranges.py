"""A range coder for numbers of a known spread.

Encoder and decoder have the same methods, each returning the number coded, so one routine can serve both
ends.
"""

from bisect import bisect_right
from functools import cache
from itertools import accumulate
from typing import Final

from oddspan.errors import DecodeError

_LEAST_WIDTH: Final = 1 << 56
_TABLE_SPREAD_BITS: Final = 7
"""A larger spread has its lowest bits sent plainly."""
_REACH: Final = 72
_ESCAPE: Final = 2 * _REACH + 1
_LENGTHS: Final = 48
"""Of a number that is out of reach, in bits. A wild guess can miss by far more than 32."""
SPREAD_UNIT: Final = 16
"""A spread is a mean magnitude, in so many parts of a step."""


@cache
def _starts(spread: int) -> list[int]:
    """Where each symbol's share begins. The curve is Student's t, as a spread is only a guess."""
    scale = 15 * 3 * (spread + 2) ** 2 // (2 * SPREAD_UNIT)
    shares = [
        (1 << 20) * scale**8 // (scale + SPREAD_UNIT * error**2) ** 8 + 4
        for error in range(-_REACH, _REACH + 1)
    ]
    return [0, *accumulate([*shares, sum(shares) >> 9])]


class Coder:
    def _among(self, symbol: int, starts: range | list[int]) -> int:
        raise NotImplementedError

    def plain(self, number: int, count: int) -> int:
        """One of `count` numbers that are equally likely."""
        return self._among(number, range(count + 1))

    def near_zero(self, number: int, spread: int) -> int:
        shift = max(0, spread.bit_length() - _TABLE_SPREAD_BITS)
        coarse = number + (1 << shift >> 1) >> shift
        symbol = self._among(coarse + _REACH if abs(coarse) <= _REACH else _ESCAPE, _starts(spread >> shift))
        if symbol == _ESCAPE:
            length = self.plain(abs(number).bit_length(), _LENGTHS)
            return self.plain(number + (1 << length), 2 << length) - (1 << length)
        lowest = (symbol - _REACH << shift) - (1 << shift >> 1)
        return lowest + self.plain(number - lowest, 1 << shift) if shift else lowest


class RangeEncoder(Coder):
    def __init__(self) -> None:
        self._low, self._width, self._bytes = 0, 1, 0

    def _among(self, symbol: int, starts: range | list[int]) -> int:
        while self._width < _LEAST_WIDTH:
            self._low, self._width, self._bytes = self._low << 8, self._width << 8, self._bytes + 1
        unit = self._width // starts[-1]
        self._low += unit * starts[symbol]
        self._width = unit * (starts[symbol + 1] - starts[symbol])
        return symbol

    def to_bytes(self) -> bytes:
        """The shortest that lie in the range when zeros follow them."""
        last = self._low + self._width - 1
        spare = max(0, (last ^ max(0, self._low - 1)).bit_length() - 1)
        return (last >> spare << spare).to_bytes(self._bytes).rstrip(b"\0")


class RangeDecoder(Coder):
    """It ignores the numbers that it is given."""

    def __init__(self, data: bytes) -> None:
        self._data, self._offset, self._width = iter(data), 0, 1

    def _among(self, symbol: int, starts: range | list[int]) -> int:
        while self._width < _LEAST_WIDTH:
            self._offset, self._width = self._offset << 8 | next(self._data, 0), self._width << 8
        unit = self._width // starts[-1]
        if self._offset >= unit * starts[-1]:
            raise DecodeError("a block's code is out of range")
        symbol = bisect_right(starts, self._offset // unit) - 1
        self._offset -= unit * starts[symbol]
        self._width = unit * (starts[symbol + 1] - starts[symbol])
        return symbol
