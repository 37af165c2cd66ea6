"""A CSV file with a header, read in batches so that size costs no memory."""

import csv
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import chain, compress, islice
from pathlib import Path
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.readings.numerals import NOT_A_NUMBER, BadNumber, Numerals, is_number
from oddspan.readings.text import of_a_record, open_text, shown
from oddspan.settings import limits

BATCH_CELLS: Final = 60_000
SEPARATORS: Final = ",;\t|"

Row = list[str]
Rank = tuple[int, ...]
"""How much a row is like the header. The first that begins with True is taken, and an empty one never."""


def find_header(
    numbers: Iterable[int], split: Callable[[int, str], Row], rank: Callable[[Row], Rank]
) -> tuple[Rank, int, str]:
    """The first of these rows that is most like a header: its rank, its number and its separator."""
    best: tuple[Rank, int, str] = (), 0, ""
    for number in numbers:
        rows = {mark: split(number, mark) for mark in SEPARATORS}
        ranks = {mark: rank(cells) if len(cells) > 1 else () for mark, cells in rows.items()}
        mark = max(rows, key=lambda m: (ranks[m], sum(map(of_a_record, rows[m])), len(rows[m])))
        if ranks[mark] > best[0] or not best[1]:
            best = ranks[mark], number, mark
        if ranks[mark][:1] == (True,):
            break
    return best


class Sheet(ABC):
    separator: str
    header_row: int
    first_row: int
    header: Row
    headings: Row
    """The names by which its columns are asked for."""
    numerals: Numerals
    _head: list[str]
    """The lines above the first record."""
    _unnamed: list[int]
    """The columns that have no heading."""

    def __init__(self, path: Path, encoding: str | None) -> None:
        self.path, self._encoding = path, encoding
        self._odd_rows: dict[str, list[int]] = {}

    @abstractmethod
    def is_record(self, row: Row) -> bool: ...

    @abstractmethod
    def doubt(self, row: int | None, cause: str) -> None:
        """Object to something that has two meanings."""

    def note(self, what: str, row: int) -> None:
        self._odd_rows.setdefault(what, []).append(row)

    @property
    def notices(self) -> list[str]:
        """Once all is read."""
        return [
            f"{what}: row {rows[0]}" + f" and {len(rows) - 1:,} more" * (len(rows) > 1)
            for what, rows in self._odd_rows.items()
        ]

    def error(self, row: int | None, cause: str) -> UserError:
        return UserError(f"{self.path}{f', row {row}' * (row is not None)}: {cause}")

    def has(self, column: str) -> bool:
        return column in self.headings

    def index(self, column: str) -> int:
        if self.headings.count(column) > 1:
            raise self.error(self.header_row, f"the column {column!r} appears twice")
        return self.headings.index(column)

    def why_no_number(self, cell: str) -> str:
        return NOT_A_NUMBER

    def batches(self, max_rows: int = limits.MAX_READINGS) -> Iterator["Rows"]:
        count, first, last = 0, self.first_row, list[str]()
        with open_text(self.path, self._encoding) as file:
            # The added blank line comes out as a row of its own, unless an open quote has swallowed it.
            lines = chain(self._lines(islice(file, len(self._head), None)), ["\n"])
            reader = csv.reader(lines, delimiter=self.separator, skipinitialspace=True)
            try:
                while rows := self._next_rows(reader):
                    numbers: Sequence[int] = range(first, first + len(rows))
                    first, last = first + len(rows), rows[-1]
                    if reader.line_num > first - self.first_row:
                        self._look_within_quotes(numbers, rows)
                    numbers, rows = self._records(numbers, rows)
                    if (count := count + len(rows)) > max_rows:
                        raise UserError(f"{self.path} has more than the limit of {max_rows:,} rows")
                    if rows:
                        yield Rows(self, numbers, list(chain.from_iterable(self._squared(numbers, rows))))
            except csv.Error as error:
                cause = f"{error}; is a quote left open?"
                raise self.error(self.first_row - 1 + reader.line_num, cause) from None
        if last:
            raise self.error(first - 1, "a quote is left open")

    def _lines(self, lines: Iterator[str]) -> Iterator[str]:
        return lines

    def _next_rows(self, reader: Iterator[Row]) -> list[Row]:
        return list(islice(reader, max(3, BATCH_CELLS // len(self.header))))

    def _records(self, numbers: Sequence[int], rows: list[Row]) -> tuple[Sequence[int], list[Row]]:
        filled = list(map(str.strip, map("".join, rows)))
        return list(compress(numbers, filled)), list(compress(rows, filled))

    def _look_within_quotes(self, numbers: Sequence[int], rows: list[Row]) -> None:
        """A note may run over several lines, but not over other records."""
        for number, row in zip(numbers, rows, strict=True):
            lines = self.separator.join(row).splitlines()
            if len(lines) > 1 and sum(self.is_record(line.split(self.separator)) for line in lines) > 1:
                self.doubt(number, "a quote that opens here takes in the records below it; delete the quote")

    def _squared(self, numbers: Sequence[int], rows: list[Row]) -> list[Row]:
        """With the header's width. A cell beyond its headings may have been pushed there by one too many."""
        width, cure = len(self.header), f"a cell with {self.separator!r} needs quotes"
        if set(map(len, rows)) == {width} and not self._unnamed:
            return rows
        named = max(set(range(width)).difference(self._unnamed), default=width) + 1
        for number, row in zip(numbers, rows, strict=True):
            if "".join(row[width:]).strip():
                raise self.error(
                    number, f"{len(row)} cells, but {width} columns; {cure}, and a record its own line"
                )
            if (cell := next(filter(str.strip, row[named:]), "")) and (is_number(cell) or len(row) > width):
                self.doubt(
                    number, f"{shown(cell)} lies after the last heading; {cure}, and a column a heading"
                )
            elif any(row[n].strip() for n in self._unnamed if n < len(row)):
                self.note("not read: text without a heading", number)
        return [row[:width] + [""] * (width - len(row)) for row in rows]


@dataclass
class Rows:
    """Consecutive rows of a table, with their numbers as a spreadsheet shows them."""

    table: Sheet
    numbers: Sequence[int]
    cells: list[str]

    def __len__(self) -> int:
        return len(self.numbers)

    def error(self, index: int, cause: str) -> UserError:
        return self.table.error(self.numbers[index], cause)

    def at(self, column: int) -> list[str]:
        return self.cells[column :: len(self.table.header)]

    def text(self, column: str) -> list[str]:
        """A column's cells; all empty if the table has no such column."""
        if not self.table.has(column):
            return [""] * len(self)
        return list(map(str.strip, self.at(self.table.index(column))))

    def parse(self, cells: list[str], columns: Sequence[str]) -> NDArray[np.float64]:
        """A row of numbers for each column, from cells that are listed column by column."""
        try:
            return self.table.numerals.parse(cells).reshape(len(columns), len(self))
        except BadNumber as bad:
            (column, index), cell = divmod(bad.index, len(self)), cells[bad.index]
            cause = self.table.why_no_number(cell) if bad.cause == NOT_A_NUMBER else bad.cause
            raise self.error(index, f"{columns[column]} {shown(cell)} {cause}") from None

    def floats(self, *columns: str) -> NDArray[np.float64]:
        return self.parse(list(chain.from_iterable(map(self.text, columns))), columns)

    def whole(self, column: str) -> NDArray[np.float64]:
        """Like `floats`, but quicker for a column that repeats a few whole numbers."""
        cells = self.text(column)
        if "".join(cells).isdecimal() and all(cells):
            values = {cell: float(cell) for cell in set(cells)}
            return np.fromiter(map(values.__getitem__, cells), np.float64, len(cells))
        return self.floats(column).ravel()

    def shares(self, column: str) -> NDArray[np.float64]:
        """Numbers that may be written as percentages."""
        cells = self.text(column)
        if "%" not in "".join(cells):
            return self.floats(column).ravel()
        values = self.parse([cell.removesuffix("%") for cell in cells], [column]).ravel()
        return np.where([cell.endswith("%") for cell in cells], np.round(values / 100, 12), values)

    def require(self, column: str, good: NDArray[np.bool_], rule: str) -> None:
        if not good.all():
            index = int(good.argmin())
            cell = self.text(column)[index]
            raise self.error(index, f"{column} is {shown(cell) if cell else 'empty'}; it must be {rule}")

    def rounds(self, values: NDArray[np.float64]) -> NDArray[np.int64]:
        good = (values >= 0) & (values < limits.MAX_ROUNDS) & (values == np.floor(values))
        self.require("round", good, f"a whole number from 0 to {limits.MAX_ROUNDS - 1:,}")
        return values.astype(np.int64)

    def look_up(self, column: str, find: Callable[[str], int]) -> NDArray[np.int64]:
        """`find` raises LookupError with the cause for a cell that it does not know."""
        cells = self.text(column)
        found = dict.fromkeys(cells, 0)
        for cell in found:
            try:
                found[cell] = find(cell)
            except LookupError as error:
                raise self.error(cells.index(cell), error.args[0] if cell else f"{column} is empty") from None
        return np.fromiter(map(found.__getitem__, cells), np.int64, len(cells))
