"""CSV files as people and spreadsheets save them, read in batches so that size costs no memory."""

import csv
import re
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import chain, islice
from pathlib import Path
from typing import Final, TextIO

import numpy as np
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.site import limits
from oddspan.site.numerals import BadNumber, Numerals
from oddspan.site.settings import suggest

BATCH_CELLS: Final = 60_000
TITLE_ROWS: Final = 30
"""How far down the header may be."""
SEPARATORS: Final = ",;\t|"


def shown(cell: str) -> str:
    return repr(cell if len(cell) <= 40 else cell[:40] + "…")


def heading(cell: str) -> str:
    return re.sub(r"\s*[(\[](m|s)[)\]]$", "", cell.strip().casefold())


def _names_units(row: list[str]) -> bool:
    """Such as `,,m,m,m` under the header. A row of data has a name or a number in its first cell."""
    return (
        bool(row) and row[0].strip() in ("", "-") and not any(re.match(r"\s*[-+.,]*\d", cell) for cell in row)
    )


@contextmanager
def open_text(path: Path, errors: str = "strict") -> Iterator[TextIO]:
    try:
        with path.open(encoding="utf-8-sig", errors=errors, newline="") as file:
            yield file
    except UnicodeDecodeError:
        raise UserError(f"{path} is not UTF-8 text; save it as 'CSV UTF-8'") from None
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}") from None


def check_size(path: Path, max_bytes: int) -> None:
    if path.stat().st_size > max_bytes:
        raise UserError(f"{path} is larger than the limit of {max_bytes:,} bytes")


class Table:
    """A file whose header is the first row that has one of the spellings of each `needed` column."""

    def __init__(
        self,
        path: Path,
        needed: Sequence[str],
        max_bytes: int = limits.MAX_TABLE_BYTES,
        errors: str = "strict",
    ) -> None:
        check_size(path, max_bytes)
        self.path, self._errors = path, errors
        self.header_row, self.separator, header = self._find_header([column.split("|") for column in needed])
        self.header = [cell.strip() for cell in header]
        self.headings = [heading(cell) for cell in header]
        self.numerals = Numerals(self.separator)

    def _find_header(self, needed: list[list[str]]) -> tuple[int, str, list[str]]:
        nearest: tuple[list[list[str]], int, list[str]] | None = None
        with open_text(self.path, self._errors) as file:
            for number, line in enumerate(islice(file, TITLE_ROWS), 1):
                if number == 1 and line.startswith(('"TOA5"', "TOA5")) and needed != [["timestamp"]]:
                    raise UserError(f"{self.path} is a logger's TOA5 file; `oddspan import-toa5` reads those")
                for separator in SEPARATORS:
                    try:
                        cells = next(csv.reader([line], delimiter=separator, skipinitialspace=True))
                    except csv.Error:
                        continue
                    headings = set(map(heading, cells))
                    missing = [spellings for spellings in needed if headings.isdisjoint(spellings)]
                    if not missing and len(cells) > 1:
                        return number, separator, cells
                    if len(missing) < len(nearest[0] if nearest else needed):
                        nearest = missing, number, cells
        if nearest is None or not nearest[0]:
            columns = ", ".join(" or ".join(spellings) for spellings in needed)
            raise UserError(f"{self.path} has no header row of two or more columns with {columns}")
        missing, number, cells = nearest
        found = ", ".join(map(shown, cells[:8]))
        raise UserError(f"{self.path}, row {number}: no column {missing[0][0]!r}; the header has {found}")

    def error(self, row: int, cause: str) -> UserError:
        return UserError(f"{self.path}, row {row}: {cause}")

    def has(self, column: str) -> bool:
        return column in self.headings

    def index(self, column: str) -> int:
        if self.headings.count(column) > 1:
            raise self.error(self.header_row, f"the column {column!r} appears twice")
        return self.headings.index(column)

    def unused(self, known: Sequence[str]) -> list[str]:
        """A notice of the columns that are not read. One that looks like a misspelling is an error."""
        others = [cell for cell in self.header if cell and heading(cell) not in known]
        for cell in others:
            absent = [column for column in known if not self.has(column)]
            for word in re.findall(r"[^\W_]+", cell):
                if hint := suggest(word, absent, cutoff=0.75):
                    raise self.error(self.header_row, f"unknown column {shown(cell)}{hint}")
        return [f"{self.path}: not read: the column {shown(cell)}" for cell in others]

    def batches(self, max_rows: int | None = None) -> Iterator["Rows"]:
        width, count, last = len(self.header), 0, list[str]()
        self.numerals = Numerals(self.separator)
        with open_text(self.path, self._errors) as file:
            # The added blank line comes out as a row of its own, unless an open quote has swallowed it.
            lines = chain(islice(file, self.header_row, None), ["\n"])
            reader = csv.reader(lines, delimiter=self.separator, skipinitialspace=True)
            first = self.header_row + 1
            try:
                while rows := list(islice(reader, max(1, BATCH_CELLS // width))):
                    numbers: Sequence[int] = range(first, first + len(rows))
                    if first == self.header_row + 1 and _names_units(rows[0]):
                        rows[0] = []
                    first, last = first + len(rows), rows[-1]
                    if set(map(len, rows)) != {width} or not all(map(str.strip, map("".join, rows))):
                        numbers, rows = self._squared(numbers, rows)
                    count += len(rows)
                    if max_rows is not None and count > max_rows:
                        raise UserError(f"{self.path} has more than the limit of {max_rows:,} rows")
                    if rows:
                        yield Rows(self, numbers, list(chain.from_iterable(rows)))
            except csv.Error as error:
                raise self.error(
                    self.header_row + reader.line_num, f"{error}; is a quote left open?"
                ) from None
        if last:
            raise self.error(first - 1, "a quote is left open")

    def _squared(self, numbers: Sequence[int], rows: list[list[str]]) -> tuple[list[int], list[list[str]]]:
        """Drop blank rows, and give the others the header's width."""
        width, kept, squared = len(self.header), [], []
        for number, row in zip(numbers, rows, strict=True):
            if "".join(row[width:]).strip():
                raise self.error(
                    number,
                    f"{len(row)} cells, but {width} columns; a cell with {self.separator!r} needs quotes",
                )
            if "".join(row).strip():
                kept.append(number)
                squared.append(row[:width] + [""] * (width - len(row)))
        return kept, squared


@dataclass
class Rows:
    """Consecutive rows of a table, with their numbers as a spreadsheet shows them."""

    table: Table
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
            column, index = divmod(bad.index, len(self))
            raise self.error(index, f"{columns[column]} {shown(cells[bad.index])} {bad.cause}") from None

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
