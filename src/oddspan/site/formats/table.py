"""CSV files as people and spreadsheets save them, read in batches so that size costs no memory.

A log holds its revisions' tables as they were written, and reads them again at each start. So whatever a
release has accepted of a table that is not `logged` keeps its meaning. A new objection goes in `doubts`.
"""

import csv
import io
import json
import re
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from itertools import chain, islice, takewhile
from pathlib import Path
from typing import BinaryIO, Final, TextIO

import numpy as np
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.site import limits
from oddspan.site.formats.numerals import NOT_A_NUMBER, BadNumber, Numerals, is_number
from oddspan.site.settings import NO_TIMES, ReadingsSettings, how_to_set, suggest

BATCH_CELLS: Final = 60_000
TITLE_ROWS: Final = 60
"""How far down the header may be."""
SEPARATORS: Final = ",;\t|"
MONTHS: Final = "jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec"
COMPARED_ROWS: Final = 10
"""A last cell was cut if it is shorter than its like in each of so many rows above."""
_A_TIME: Final = re.compile(
    rf"^\s*[-+.,]*\d[-+.,:/%eE\d ]*$|(?<![-−+\d])\d\d?:\d\d|^\d{{8}}"
    rf"|(?i:(\b|\d)({MONTHS})[a-z]*\W*\d\d?\W*\d)"
)
_A_FIGURE: Final = re.compile(r"^\s*[-+.,]*\d[-+.,:/%eE\d\s]*$|(?<![-+\d])\d\d?:\d\d")
"""What no row of units holds, in a table that is not `logged`. Saved revisions depend on just this."""
_SETTING: Final = re.compile(r"\s*[^\W\d][^=:]*(=|(?<!\d):)")
"""Such as `T0 =08:50:00` or `Zero: 08:50`, which catman writes for each column under the header."""
_OPEN_END: Final = re.compile(r"\d([.,]|[eE][-+]?)$")
_CUT: Final = "left out as unfinished"
_SHORT: Final = "read, though short; delete what was cut off"
_REMARK: Final = "left out as a remark"
_UNWRITTEN: Final = "NUL bytes are left out, with any record that they cut"
_ABOVE: Final = "left out, though it looks like a record, for lying above the header or first_row"
_UNHEADED: Final = "not read: text without a heading"
_QUOTED: Final = "a quote that opens here takes in the records below it"

Rank = tuple[int, ...]
"""How much a row is like the header. The first that begins with True is taken, and an empty one never."""


def shown(cell: str) -> str:
    return repr(cell if len(cell) <= 40 else cell[:40] + "…")


def of_a_record(cell: str) -> bool:
    """A number, a date or a time of day, as against a unit such as `1/s` or `UTC+01:00`."""
    return bool(_A_TIME.search(cell) and not _SETTING.match(cell)) or is_number(cell)


def _has_figures(cells: list[str]) -> bool:
    """Beside no number, a time within words is a remark, such as `zeroed at 08:50`."""
    find = _A_FIGURE.search if any(map(is_number, cells)) else _A_FIGURE.fullmatch
    return any(find(cell) and not _SETTING.match(cell) for cell in cells)


def heading(cell: str) -> str:
    return re.sub(r"\s*[(\[](m|s)[)\]]$", "", cell.strip().casefold())


def headed(path: Path, header: Sequence[str], stated: ReadingsSettings) -> list[str]:
    """The header with the site's own `headings` in it."""
    headings = stated.headings or {}
    if max(headings, default=0) > len(header):
        raise UserError(f"{path} has {len(header)} columns, and headings names column {max(headings)}")
    return [headings.get(column, cell.strip()) for column, cell in enumerate(header, 1)]


def as_text(raw: BinaryIO, encoding: str | None) -> TextIO:
    """A byte-order mark overrules `encoding`, which is UTF-8 by default."""
    marked = json.detect_encoding(raw.read(4))
    raw.seek(0)
    return io.TextIOWrapper(raw, encoding if encoding and marked == "utf-8" else marked, newline="")


@contextmanager
def open_text(path: Path, encoding: str | None) -> Iterator[TextIO]:
    try:
        with as_text(path.open("rb"), encoding) as file:
            yield file
    except UnicodeError:
        cure = f"save it as 'CSV UTF-8', or {how_to_set('encoding')}: Western Windows uses 'windows-1252'"
        raise UserError(f"{path} is not {encoding or 'UTF-8'} text; {cure}") from None
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}") from None


def require_one_encoding(paths: Iterable[Path], encoding: str | None) -> None:
    """Every UTF-8 file is valid in a Windows encoding too, where it spells other names."""
    for path in paths if encoding else ():
        with open_text(path, encoding) as file, suppress(UnicodeError):
            stated = file.read(limits.MAX_TABLE_BYTES)
            with as_text(path.open("rb"), None) as plain:
                if plain.read(limits.MAX_TABLE_BYTES) != stated:
                    cure = (
                        "save it as 'CSV UTF-8', with a byte-order mark, or save every table in one encoding"
                    )
                    raise UserError(f"{path} is UTF-8, but encoding = {encoding!r} applies to it too; {cure}")


def logger_format(path: Path) -> str | None:
    """The name with which a Campbell logger's file begins."""
    try:
        with path.open("rb") as file:
            found = re.match(rb"\W*(TOA5|TOACI1|TOB\d)\b", file.read(40).replace(b"\0", b"").upper())
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}") from None
    return found[1].decode() if found else None


def _row(lines: Sequence[str], separator: str) -> tuple[list[str], int]:
    """The cells of the first row, and how many lines it takes."""
    reader = csv.reader(lines, delimiter=separator, skipinitialspace=True)
    try:
        cells, height = next(reader, []), reader.line_num
    except csv.Error:
        cells, height = [], len(lines)
    left_open = height > 1 and (not cells or "".join(lines[:height]).count('"') % 2)
    return _row(lines[:1], separator) if left_open else (cells, height)


def check_size(path: Path, max_bytes: int) -> None:
    if path.stat().st_size > max_bytes:
        raise UserError(f"{path} is larger than the limit of {max_bytes:,} bytes")


def _fills(headings: list[str], needed: list[list[str]], row: list[str]) -> bool:
    """Not a method, as a table that referred to itself would keep a held file's bytes from being freed."""
    cells = dict(zip(headings, row, strict=False))
    filled = ["".join(cells.get(name, "") for name in spellings) for spellings in needed]
    return all(filled) and any(map(of_a_record, filled))


class Table:
    """A file whose header is the first row that has one of the spellings of each `needed` column.

    A table of a logger's records is `logged` under some settings, and may `rank` its rows instead. There any
    rows under the header that hold no number or time describe the columns; in others, only rows that begin
    with an empty cell do. Every row is then a record, a blank or part of the head, or is named in a notice.
    A `logged` table raises its `doubts`.
    """

    def __init__(
        self,
        path: Path,
        needed: Sequence[str],
        encoding: str | None,
        max_bytes: int = limits.MAX_TABLE_BYTES,
        *,
        name: Callable[[str], str] = heading,
        rank: Callable[[list[str]], Rank] | None = None,
        logged: ReadingsSettings | None = None,
    ) -> None:
        check_size(path, max_bytes)
        self.path, self._encoding, self._name, self._rank = path, encoding, name, rank
        self._needed = [column.split("|") for column in needed]
        self.logged, self._stated = logged is not None, logged or ReadingsSettings()
        stated = self._stated
        with open_text(path, encoding) as file:
            lines = list(islice(file, max(stated.header_row or 0, stated.first_row or 0) + 2 * TITLE_ROWS))
        self.header_row, self.separator = self._find_header(lines)
        header, height = self._as_header(lines[self.header_row - 1 :], self.separator)
        self._wrapped = height - 1
        """The header's further lines, which a spreadsheet does not count as rows."""
        self._head = lines[: max(self.header_row, (stated.first_row or 0) - 1) + self._wrapped]
        if not stated.first_row:
            self._head += takewhile(self._describes_columns, lines[len(self._head) :][:TITLE_ROWS])
        self.own_header, self.header = header, headed(path, header, stated)
        self.headings = [name(cell) for cell in self.header]
        self.title = self._cells(next(filter(str.strip, self._head), ""))
        self.numerals = Numerals(self.separator, stated.decimal_mark, stated.missing or ())
        self.doubts: list[str] = []
        """Once all is read. They are causes to refuse the table, unless a log has it already."""
        self._odd_rows: dict[str, list[int]] = {}
        named = {n for n, cell in enumerate(header, 1) if cell.strip() or n in (stated.headings or ())}
        self._unnamed = [n for n in range(len(header)) if named and n + 1 not in named]
        self._named = max(named, default=len(header))
        """The columns up to the last with a heading."""
        self._is_record: Callable[[list[str]], bool] = partial(_fills, self.headings, self._needed)
        self._ended = True
        """The last line that was read has its end."""
        if not rank:
            self.look_for_records(self._is_record)

    @property
    def first_row(self) -> int:
        return len(self._head) + 1 - self._wrapped

    @property
    def units(self) -> list[str]:
        under = self._cells(next(filter(str.strip, self._head[self.header_row + self._wrapped :]), ""))
        return [cell.strip() for cell in under] + [""] * (len(self.header) - len(under))

    def look_for_records(self, is_record: Callable[[list[str]], bool]) -> None:
        """No row of the head is passed over in silence if it could be read as a record."""
        self._is_record, stated = is_record, self._stated
        timeless = stated.time_column == [NO_TIMES] and not stated.first_row
        for number, line in enumerate(self._head, 1):
            if not is_record(self._cells(line)):
                if timeless and number > self.header_row and line.strip():
                    self._note("taken for units, so the times count from the row below", number)
            elif number < self.header_row and self.logged and not stated.header_row:
                cure = f"move the header to the top, or {how_to_set('header_row')} to leave such rows out"
                raise self.error(number, f"a record above the header in row {self.header_row}; {cure}")
            elif number < self.header_row or number < (stated.first_row or 0):
                self._note(_ABOVE, number)
            elif not self.logged:
                if any(map(is_number, self._cells(line))):
                    self._doubt(number, "this could be a record, or units; fill its first cell, or delete it")
            elif timeless and not re.search(r"\w", line):
                raise self.error(number, f"this could be a record, or units; {how_to_set('first_row')}")
            else:
                if number == self.header_row:
                    self._note("read as a record, not as a header; if it is none, set first_row", number)
                self._wrapped = min(self._wrapped, max(number - 1 - self.header_row, 0))
                del self._head[number - 1 :]

    @property
    def notices(self) -> list[str]:
        """Once all is read."""
        return [
            f"{what}: row {rows[0]}" + f" and {len(rows) - 1:,} more" * (len(rows) > 1)
            for what, rows in self._odd_rows.items()
        ]

    def weigh_marks(self, cure: str = "") -> list[str]:
        """Once all is read: a notice, or a doubt, of a mark that was taken as decimal without proof."""
        cell, whole = self.numerals.unproved()
        if not cell:
            return []
        mark = "comma" if "," in cell else "point"
        # A program that drops needless zeros writes such points too, and mostly between commas.
        likely = (mark, self.separator) == ("point", ",")
        cure = cure or f"write {re.sub('[.,]', '', cell)} or {cell}0, and so for its like"
        if whole and not likely:
            self._doubt(None, f"in {cell!r} beside {whole!r}, the {mark} may mark thousands; {cure}")
        elif whole or not likely:
            return [f"the {mark} in {cell!r} is taken as decimal; if it marks thousands, {cure}"]
        return []

    def _note(self, what: str, row: int) -> None:
        self._odd_rows.setdefault(what, []).append(row)

    def _doubt(self, row: int | None, cause: str) -> None:
        if self.logged:
            raise self.error(row, cause)
        self.doubts = self.doubts or [str(self.error(row, cause))]

    def _cells(self, line: str) -> list[str]:
        return _row([line], self.separator)[0]

    def _describes_columns(self, line: str) -> bool:
        cells = self._cells(line)
        if line.count('"') % 2:
            return False
        if self.logged:
            return cells[:1] == ["TS"] or not any(map(of_a_record, cells))  # TOA5 allows the unit 1
        return "".join(cells[:1]).strip() in ("", "-") and not _has_figures(cells)

    def _as_header(self, lines: list[str], separator: str) -> tuple[list[str], int]:
        """Unless it is `logged`, a quote wraps it over no line that is a record or a header by itself."""
        cells, height = _row(lines, separator)
        below = (line.split(separator) for line in lines[1:height])
        if self.logged or all(self._lacking(each) and not any(map(of_a_record, each)) for each in below):
            return cells, height
        return _row(lines[:1], separator)

    def _lacking(self, cells: list[str]) -> list[list[str]]:
        headings = set(map(self._name, cells))
        return [spellings for spellings in self._needed if headings.isdisjoint(spellings)]

    def _by_headings(self, cells: list[str]) -> Rank:
        found = len(self._needed) - len(self._lacking(cells))
        return (found == len(self._needed), found) if found else ()

    def _find_header(self, lines: list[str]) -> tuple[int, str]:
        """The first of the rows that are most like a header, and its separator."""
        rank, stated = self._rank or self._by_headings, self._stated.header_row
        if stated and not "".join(lines[stated - 1 : stated]).strip():
            raise self.error(stated, "this is the header_row, and it is empty")
        best: tuple[Rank, int, str] = (), 0, ""
        for number in [stated] if stated else range(1, min(len(lines), TITLE_ROWS) + 1):
            rows = {mark: self._as_header(lines[number - 1 :], mark)[0] for mark in SEPARATORS}
            ranks = {mark: rank(cells) if len(cells) > 1 else () for mark, cells in rows.items()}
            mark = max(rows, key=lambda m: (ranks[m], sum(map(of_a_record, rows[m])), len(rows[m])))
            if stated or ranks[mark][:1] == (True,):
                return number, mark
            if ranks[mark] > best[0]:
                best = ranks[mark], number, mark
        _, number, mark = best
        if not number:
            columns = ", ".join(" or ".join(spellings) for spellings in self._needed)
            cure = f"; {how_to_set('header_row', 'headings')}" * bool(self._rank)
            raise UserError(f"{self.path} has no header row of two or more columns with {columns}{cure}")
        if not self._rank:
            cells = self._as_header(lines[number - 1 :], mark)[0]
            found = ", ".join(map(shown, cells[:8]))
            raise self.error(number, f"no column {self._lacking(cells)[0][0]!r}; the header has {found}")
        return number, mark

    def error(self, row: int | None, cause: str) -> UserError:
        return UserError(f"{self.path}{f', row {row}' * (row is not None)}: {cause}")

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

    def batches(self, max_rows: int | None = None, read: int = 0, by_hand: bool = True) -> Iterator["Rows"]:
        """A record fills the first `read` columns. Only a file that is written `by_hand` has short ones."""
        width, count, last = len(self.header), 0, list[str]()
        with open_text(self.path, self._encoding) as file:
            body = islice(file, len(self._head), None)
            # The added blank line comes out as a row of its own, unless an open quote has swallowed it.
            lines = chain(self._records(body, by_hand) if self.logged else body, ["\n"])
            reader = csv.reader(lines, delimiter=self.separator, skipinitialspace=True)
            first, above = self.first_row, deque[list[str]](maxlen=COMPARED_ROWS)
            try:
                while rows := list(islice(reader, max(3, BATCH_CELLS // width))):
                    while 0 < len(rows[-1]) < width and len(rows[-1]) not in map(len, rows[-2:-1]):
                        if (below := next(reader, None)) is None:
                            break
                        rows.append(below)  # It shows whether the one above was cut.
                    numbers: Sequence[int] = range(first, first + len(rows))
                    first, last = first + len(rows), rows[-1]
                    if reader.line_num > first - self.first_row:
                        self._look_within_quotes(numbers, rows)
                    if self._unnamed:
                        self._look_past_the_headings(numbers, rows)
                    filled = ("".join(row[1:]).strip() for row in rows)
                    if set(map(len, rows)) != {width} or not all(filled) or not self._ended:
                        found = list(zip(numbers, rows, strict=True))
                        numbers, rows = self._squared(
                            self._whole(found, above, read, by_hand) if self.logged else found
                        )
                    else:
                        above.extend(rows[-COMPARED_ROWS:])
                    count += len(rows)
                    if max_rows is not None and count > max_rows:
                        raise UserError(f"{self.path} has more than the limit of {max_rows:,} rows")
                    if rows:
                        yield Rows(self, numbers, list(chain.from_iterable(rows)))
            except csv.Error as error:
                cause = f"{error}; is a quote left open?"
                raise self.error(self.first_row - 1 + reader.line_num, cause) from None
        if last:
            raise self.error(first - 1, "a quote is left open")

    def _look_within_quotes(self, numbers: Sequence[int], rows: list[list[str]]) -> None:
        """A note may run over several lines, but not over other records."""
        for number, row in zip(numbers, rows, strict=True):
            lines = self.separator.join(row).splitlines()
            if len(lines) > 1 and sum(self._is_record(line.split(self.separator)) for line in lines) > 1:
                if self.logged:
                    raise self.error(number, f"{_QUOTED}; delete the quote")
                self._note(_QUOTED, number)

    def _look_past_the_headings(self, numbers: Sequence[int], rows: list[list[str]]) -> None:
        """A separator at the end of the header makes room for a row with a cell too many."""
        for number, row in zip(numbers, rows, strict=True):
            cell = next(filter(str.strip, row[self._named :]), "")
            if cell and (is_number(cell) or len(row) > len(self.header)):
                cure = f"a cell with {self.separator!r} needs quotes, and a column needs a heading"
                self._doubt(number, f"{shown(cell)} lies after the last heading; {cure}")
            elif any(row[n].strip() for n in self._unnamed if n < len(row)):
                self._note(_UNHEADED, number)

    def _records(self, lines: Iterator[str], by_hand: bool) -> Iterator[str]:
        """Downloads that were joined repeat the head of the file, which becomes blank lines."""
        plain = [line for line in self._head if not self._is_record(self._cells(line))]
        head = {*plain, *("\ufeff" + line for line in plain[:1])}
        for number, line in enumerate(lines, self.first_row):
            self._ended = line[-1] in "\r\n"
            if "\0" in line:  # where a loss of power left a block unwritten
                self._note(_UNWRITTEN, number)
                line = line.rpartition("\0")[2]
                line = line if len(self._cells(line)) >= len(self.header) else "\n"
            if torn := not by_hand and line.count('"') % 2:
                self._note(_CUT, number)
            yield "\n" if torn or line in head else line

    def _whole(
        self, rows: list[tuple[int, list[str]]], above: deque[list[str]], read: int, by_hand: bool
    ) -> Iterator[tuple[int, list[str]]]:
        """Leave out remarks, and the records that a loss of power or an early copy has cut."""
        rows = [(number, row) for number, row in rows if "".join(row).strip()]
        for place, (number, row) in enumerate(rows):
            end, unended = len(row) - 1, not self._ended and place == len(rows) - 1
            others = above or [row for _, row in rows[place + 1 : place + 2]]
            like = [len(other[end].strip()) for other in others if any(other[end : end + 1])]
            clipped = 0 < len(row[end].strip()) < min(like, default=0) or bool(_OPEN_END.search(row[end]))
            short = len(row) < min(read, max(map(len, others), default=read))
            # A cut is one row. Two in a row that end in the same column were written so.
            beside = [*islice(reversed(above), 1), *(other for _, other in rows[place + 1 : place + 2])]
            alone = unended or len(row) not in map(len, beside)
            if not (re.match(r"\W*\d", row[0]) or "".join(row[1:]).strip() or self._is_record(row)):
                self._note(_REMARK, number)
            elif (
                (short and clipped and alone)
                if by_hand
                else (short or (unended and (clipped or not row[end])))
            ):
                self._note(_CUT, number)
            else:
                if (short and row[end]) or (unended and like and len(row[end].strip()) < like[-1]):
                    self._note(_SHORT, number)
                above.append(row)
                yield number, row

    def _squared(self, rows: Iterable[tuple[int, list[str]]]) -> tuple[list[int], list[list[str]]]:
        """Drop blank rows, and give the others the header's width."""
        width, kept, squared = len(self.header), [], []
        for number, row in rows:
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
            apart = () if self.table.logged else columns
            return self.table.numerals.parse(cells, apart).reshape(len(columns), len(self))
        except BadNumber as bad:
            column, index = divmod(bad.index, len(self))
            cause = f"{columns[column]} {shown(cells[bad.index])} {bad.cause}"
            if self.table.logged and bad.cause == NOT_A_NUMBER:
                cause += f"; if it marks no value, {how_to_set('missing')}; if records begin below, first_row"
            raise self.error(index, cause) from None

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
