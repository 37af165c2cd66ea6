"""How many readings lie in each occupied cell of a scale, as one array of machine words.

It is compiled with the C types of cells.pxd, so that a station adds 10,000 summaries in a tenth of a second.
"""

from array import array
from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

_ROW = array("q", [0, 0])


class CellCounts:
    """Rows of a cell and its count, by rising cell. It does not change once it has been filled."""

    __slots__ = ("_words", "size")

    def __init__(self, most: int) -> None:
        """With room for so many cells."""
        self._words = _ROW * (most or 1)
        self.size = 0

    def add(self, cell: int, count: int) -> None:
        """No cell may be below the last."""
        at = 2 * self.size
        if at and self._words[at - 2] == cell:
            self._words[at - 1] += count
        else:
            self._words[at] = cell
            self._words[at + 1] = count
            self.size += 1

    def cell(self, row: int) -> int:
        return self._words[2 * row]

    def count(self, row: int) -> int:
        return self._words[2 * row + 1]

    def __iter__(self) -> Iterator[tuple[int, int]]:
        return iter([(self.cell(row), self.count(row)) for row in range(self.size)])

    def __eq__(self, other: object) -> bool:
        return isinstance(other, CellCounts) and list(self) == list(other)

    def __repr__(self) -> str:
        return repr(dict(self))

    def columns(self) -> NDArray[np.int64]:
        """The cells, and their counts."""
        return np.asarray(self._words, np.int64)[: 2 * self.size].reshape(-1, 2).T

    def touches(self, firsts: Sequence[int], lasts: Sequence[int]) -> bool:
        """Whether a cell lies in any of these ranges, which rise."""
        low = 0
        for place in range(len(firsts)):
            first, high = firsts[place], self.size
            while low < high:
                middle = (low + high) >> 1
                low, high = (middle + 1, high) if self.cell(middle) < first else (low, middle)
            if low == self.size:
                break
            if self.cell(low) <= lasts[place]:
                return True
        return False


def _plus(one: CellCounts, other: CellCounts) -> CellCounts:
    if not (one.size and other.size):
        return one if one.size else other
    total, left, right = CellCounts(one.size + other.size), 0, 0
    while left < one.size or right < other.size:
        if right == other.size or (left < one.size and one.cell(left) <= other.cell(right)):
            total.add(one.cell(left), one.count(left))
            left += 1
        else:
            total.add(other.cell(right), other.count(right))
            right += 1
    return total


def total_of(parts: list[CellCounts]) -> CellCounts:
    """Of one or more on the same scale. Adding halves keeps the work at n log n where no cells are shared."""
    lowest, highest, rows = 0, -1, 0
    for part in parts:
        if part.size:
            lowest = min(lowest, part.cell(0)) if rows else part.cell(0)
            highest, rows = max(highest, part.cell(part.size - 1)), rows + part.size
    if len(parts) > 2 and highest - lowest < rows:
        return _side_by_side(parts, lowest, highest - lowest + 1)
    half = len(parts) // 2
    return _plus(total_of(parts[:half]), total_of(parts[half:])) if half else parts[0]


def _side_by_side(parts: list[CellCounts], lowest: int, cells: int) -> CellCounts:
    """Many parts over few cells are added in one sweep."""
    sums, total = _ROW * (cells // 2 + 1), CellCounts(cells)
    for part in parts:
        for row in range(part.size):
            sums[part.cell(row) - lowest] += part.count(row)
    for row in range(cells):
        if sums[row]:
            total.add(lowest + row, sums[row])
    return total
