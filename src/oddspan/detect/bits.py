"""Bit-level codes for radio payloads, where one byte in each frame is 0.3% of raw collection.

Bits are held as text of '0' and '1': in CPython, joining, `find` and `int(..., 2)` beat shifting.
"""

from collections.abc import Iterable, Sequence
from functools import cache
from itertools import accumulate, pairwise
from typing import Final

from oddspan.errors import DecodeError

_ESCAPE: Final = 16
"""A Rice quotient this large is written as a plain number, so one wild value stays cheap."""
_MAX_BITS: Final = 64
_REMEMBERED: Final = 2048


def zigzag(value: int) -> int:
    return value * 2 if value >= 0 else -value * 2 - 1


def unzigzag(code: int) -> int:
    return -(code + 1 >> 1) if code & 1 else code >> 1


def _number(value: int, order: int) -> str:
    digits = bin(value + (1 << order))[2:]
    return "0" * (len(digits) - 1 - order) + digits


class _RiceCodes(dict[int, str]):
    """The codes under one parameter. Those of small numbers are made once, as looking up is far quicker."""

    def __init__(self, shift: int) -> None:
        self._shift = shift

    def __missing__(self, value: int) -> str:
        shift, top = self._shift, 1 << self._shift
        if value >> shift < _ESCAPE:
            code = "0" * (value >> shift) + bin(value & top - 1 | top)[2:]
        else:
            code = "0" * _ESCAPE + "1" + _number(value - (_ESCAPE << shift), shift + 4)
        if value < _REMEMBERED:
            self[value] = code
        return code


_rice_codes = cache(_RiceCodes)


class Writer:
    __slots__ = ("_parts",)

    def __init__(self) -> None:
        self._parts: list[str] = []

    def flag(self, value: bool) -> None:
        self._parts.append("1" if value else "0")

    def fixed(self, value: int, width: int) -> None:
        self._parts.append(bin(value | 1 << width)[3:])

    def number(self, value: int, order: int = 0) -> None:
        """Exp-Golomb: `order + 1` bits below `2 ** order`, and two more for each doubling."""
        self._parts.append(_number(value, order))

    def signed(self, value: int, order: int = 0) -> None:
        self.number(zigzag(value), order)

    def blob(self, data: bytes) -> None:
        self.number(len(data), 4)
        self.fixed(int.from_bytes(data), 8 * len(data))

    def rice(self, values: Sequence[int]) -> None:
        """Non-negative numbers whose count the reader knows, under a parameter fitted to them."""
        if not values:
            return
        # The mean without the wildest eighth, which is two thirds of the mean of a geometric distribution.
        usual = sorted(values)[: len(values) - len(values) // 8 - (len(values) > 2)]
        shift = max(0, int(1.42 * sum(usual) / len(usual) + 0.45).bit_length() - 1)
        self.number(shift, 2)
        self._parts += map(_rice_codes(shift).__getitem__, values)

    def numbers(self, values: Sequence[int]) -> None:
        """Like `rice`, for numbers of very different sizes."""
        if values:
            order = max(0, sorted(values)[len(values) // 2].bit_length() - 1)
            self.number(order, 2)
            self._parts += [_number(value, order) for value in values]

    def rising(self, values: Iterable[int], origin: int = 0) -> None:
        """A set of numbers, cheapest when they lie near each other and near `origin`."""
        ordered = sorted(values)
        self.number(len(ordered))
        if ordered:
            self.signed(ordered[0] - origin, 8)
            self.rice([after - before - 1 for before, after in pairwise(ordered)])

    def runs(self, members: Sequence[int], origin: int) -> None:
        """A sorted set that is not empty, as runs of consecutive numbers."""
        breaks = [i for i in range(1, len(members)) if members[i] - members[i - 1] > 1]
        self.number(len(breaks), 1)
        self.signed(members[0] - origin, 2)
        self.numbers([end - start - 1 for start, end in pairwise([0, *breaks, len(members)])])
        self.numbers([members[i] - members[i - 1] - 2 for i in breaks])

    def to_bytes(self) -> bytes:
        bits = "".join(self._parts)
        return (int(bits or "0", 2) << -len(bits) % 8).to_bytes((len(bits) + 7) // 8)


class Reader:
    """Reads what Writer wrote. Anything else gives numbers or DecodeError, in time linear in its length."""

    __slots__ = ("_at", "_bits")

    def __init__(self, data: bytes) -> None:
        self._bits = bin(int.from_bytes(data) | 1 << 8 * len(data))[3:]
        self._at = 0

    def flag(self) -> bool:
        return self.fixed(1) == 1

    def fixed(self, width: int) -> int:
        start = self._at
        self._at = end = start + width
        if end > len(self._bits):
            raise DecodeError("the message ends early")
        return int(self._bits[start:end], 2) if width else 0

    def number(self, order: int = 0) -> int:
        one = self._bits.find("1", self._at)
        width = one - self._at + order + 1
        if one < 0 or width > _MAX_BITS:
            raise DecodeError("a number is cut off or too long")
        self._at = end = one + width
        if end > len(self._bits):
            raise DecodeError("the message ends early")
        return int(self._bits[one:end], 2) - (1 << order)

    def signed(self, order: int = 0) -> int:
        return unzigzag(self.number(order))

    def blob(self) -> bytes:
        length = self.number(4)
        return self.fixed(8 * length).to_bytes(length)

    def rice(self, count: int) -> list[int]:
        if not count:
            return []
        shift = self.number(2)
        bits, at = self._bits, self._at
        if shift > _MAX_BITS or count > len(bits) - at:
            raise DecodeError("a list is longer than its message")
        find, top, values = bits.find, 1 << shift, []
        for _ in range(count):
            one = find("1", at)
            if one < 0:
                raise DecodeError("the message ends early")
            quotient = one - at
            if quotient < _ESCAPE:
                at = one + shift + 1
                values.append((quotient << shift) + int(bits[one:at], 2) - top)
            else:
                self._at = one + 1
                values.append((_ESCAPE << shift) + self.number(shift + 4))
                at = self._at
        if at > len(bits):
            raise DecodeError("the message ends early")
        self._at = at
        return values

    def numbers(self, count: int) -> list[int]:
        if not count:
            return []
        order = self.number(2)
        return [self.number(order) for _ in range(count)]

    def rising(self, origin: int = 0) -> list[int]:
        count = self.number()
        if not count:
            return []
        first = origin + self.signed(8)
        return list(accumulate((gap + 1 for gap in self.rice(count - 1)), initial=first))

    def runs(self, origin: int, most: int) -> list[int]:
        breaks = self.number(1)
        start = origin + self.signed(2)
        lengths, gaps = self.numbers(breaks + 1), self.numbers(breaks)
        if sum(lengths) + len(lengths) > most:
            raise DecodeError("a set has more members than its query allows")
        members: list[int] = []
        for length, gap in zip(lengths, [*gaps, 0], strict=True):
            members += range(start, start + length + 1)
            start += length + gap + 2
        return members
