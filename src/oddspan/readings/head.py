"""The head of a logger's export: titles, the header, and the rows under it that describe the columns."""

import re
from collections.abc import Callable, Iterator, Sequence
from functools import cached_property
from itertools import islice, takewhile
from pathlib import Path
from typing import Final

from oddspan.errors import UserError
from oddspan.readings.numerals import NOT_A_NUMBER, Numerals
from oddspan.readings.sheet import Rank, Row, Sheet, find_header
from oddspan.readings.text import headed, heading, of_a_record, open_text, split_row
from oddspan.settings import limits
from oddspan.settings.schema import ReadingsSettings, how_to_add, how_to_set

SAMPLE_ROWS: Final = 120
"""So many records are read along with the head. The header is not sought below them."""
HEAD_CHARS: Final = 2**20


class Headed(Sheet):
    """What has two meanings is refused at once. `expect` must be called before the records are read."""

    def __init__(self, path: Path, stated: ReadingsSettings, rank: Callable[[Row], Rank]) -> None:
        super().__init__(path, stated.encoding)
        self._stated = stated
        with open_text(path, stated.encoding) as file:
            lines = file.readlines(HEAD_CHARS)
            wanted = max(stated.header_row or 0, stated.first_row or 0) + SAMPLE_ROWS
            lines += islice(file, max(wanted - len(lines), 0))

        def split(row: int, separator: str) -> tuple[Row, int]:
            return split_row(lines[row - 1 : row + SAMPLE_ROWS], separator)

        rows = [stated.header_row] if stated.header_row else _down_to_the_records(lines)
        found, self.header_row, self.separator = find_header(rows, lambda *at: split(*at)[0], rank)
        if not (found or stated.header_row):
            raise UserError(
                f"{path} has no header row that names its time; {how_to_set('header_row', 'headings')}"
            )
        self.own_header, height = split(self.header_row, self.separator)
        if not "".join(self.own_header).strip() and len(self.own_header) < 2:
            raise self.error(self.header_row, "this is the header_row, and it is empty")
        self.header = headed(path, self.own_header, stated)
        self.headings, given = list(map(heading, self.header)), stated.headings or {}
        self._unnamed = [n for n, cell in enumerate(self.header) if not cell and n + 1 not in given]
        self.numerals = Numerals(self.separator, stated.decimal_mark, stated.missing or ())
        self._head = lines[: max(self.header_row, (stated.first_row or 0) - 1) + height - 1]
        if not stated.first_row:
            self._head += takewhile(self._describes_columns, lines[len(self._head) :][:SAMPLE_ROWS])
        self.first_row = len(self._head) + 2 - height
        self.title = self._cells(next(filter(str.strip, self._head), ""))
        self._header_end = self.header_row + height - 1
        self.sample = [self._cells(line) for line in lines[len(self._head) :][:SAMPLE_ROWS] if line.strip()]

    def expect(self, clock: int | None, values: Sequence[int], read: int, names: bool) -> None:
        """Learn what a record is, and see that the head hides none.

        The `clock` and the `values` lie among the first `read` columns. If the header `names` sensors, it is
        no record.
        """
        self._clock, self._values, self._read, self._names = clock, values, read, names
        stated = self._stated
        counted = clock is None and not stated.first_row
        for number, line in enumerate(self._head, 1):
            if not self.is_record(self._cells(line)):
                if counted and number > self.header_row and line.strip():
                    self.note("taken for units, so the times count from the row below", number)
            elif number < self.header_row and not stated.header_row:
                cure = (
                    f"move the header to the top, or {how_to_set(header_row=self.header_row)} to leave it out"
                )
                raise self.error(number, f"a record above the header in row {self.header_row}; {cure}")
            elif number < max(self.header_row, stated.first_row or 0):
                self.note(
                    "left out, though it looks like a record, for lying above the header or first_row", number
                )
            elif counted and not re.search(r"\w", line):
                cure = f"{how_to_set(first_row=number)} for a record, or else {number + 1}"
                raise self.error(number, f"this could be a record, or units; {cure}")
            else:
                if number == self.header_row:
                    self.note("read as a record, not as a header; if it is none, set first_row", number)
                self.first_row = max(self.first_row + number - 1 - len(self._head), self.header_row)
                del self._head[number - 1 :]

    @cached_property
    def under(self) -> list[Row]:
        """By column, its cells between the header and the first record. There is at least one."""
        rows = [*map(self._cells, filter(str.strip, self._head[self._header_end :]))] or [[]]
        return [["".join(row[n : n + 1]).strip() for row in rows] for n in range(len(self.header))]

    @property
    def head_lines(self) -> int:
        return len(self._head)

    def is_record(self, row: Row) -> bool:
        values = self._values_of(row)
        if not all(map(self.numerals.reads, values)) or (self._names and row == self.own_header):
            return False
        if self._clock is not None:
            return any(values) and any(map(of_a_record, row[self._clock : self._clock + 1]))
        labelled = any(
            not (self.numerals.reads(cell) or of_a_record(cell)) for cell in row[:1]
        )  # as a title is
        return not labelled and (any(values) or max(len(row), 1) >= self._read)

    def _values_of(self, row: Row) -> Row:
        return [row[column].strip() for column in self._values if column < len(row)]

    def doubt(self, row: int | None, cause: str) -> None:
        raise self.error(row, cause)

    def why_no_number(self, cell: str) -> str:
        cure = f"correct it, or if it marks no value, {how_to_add(self._stated, missing=[cell.strip()])}"
        return f"{NOT_A_NUMBER}; {cure}; if the records begin below, set first_row"

    def _cells(self, line: str) -> Row:
        return split_row([line], self.separator)[0]

    def _describes_columns(self, line: str) -> bool:
        cells = self._cells(line)
        wordy = cells[:1] == ["TS"] or not any(map(of_a_record, cells))  # TOA5 allows the unit 1
        return wordy and not line.count('"') % 2


def _down_to_the_records(lines: list[str]) -> Iterator[int]:
    """A list of channels above the header can be long, so only the rows that are mostly figures count."""
    records = 0
    for number, line in enumerate(lines[: limits.MAX_HEAD_ROWS], 1):
        cells = re.findall(r'[^,;\t|"\r\n]+', line[:1000])
        records += 0 < len(cells) <= 2 * sum(map(of_a_record, cells))
        if records > SAMPLE_ROWS // 2:
            return
        yield number
