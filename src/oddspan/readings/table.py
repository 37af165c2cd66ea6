"""The tables that people write: sensors, gateways, links and events.

A log holds its revisions' tables as they were written, and reads them again at each start. So whatever a
release has accepted here keeps its meaning. A new objection goes in `doubts`.
"""

import re
from collections.abc import Iterator, Sequence
from itertools import islice, takewhile
from pathlib import Path
from typing import Final

from oddspan.errors import UserError
from oddspan.readings.numerals import Numerals, is_number
from oddspan.readings.sheet import Rank, Row, Rows, Sheet, find_header
from oddspan.readings.text import SETTING, check_size, heading, of_a_record, open_text, shown, split_row
from oddspan.settings import limits
from oddspan.settings.schema import suggest

TITLE_ROWS: Final = 60
"""How far down the header may be."""
_A_FIGURE: Final = re.compile(r"^\s*[-+.,]*\d[-+.,:/%eE\d\s]*$|(?<![-+\d])\d\d?:\d\d")
_OTHER_UNITS: Final = (
    (
        ("x", "y", "z"),
        r"\b([mcdk]m|(milli|centi|kilo)met\w+|(us)?ft(us)?|f(ee|oo)t|inch(es)?|yd|yards?|mi(les?)?)\b|^\W*in\W*$",
        "give it in metres",
    ),
    (("loss", "value"), r"[%‰]|per ?cent|\bpct\b", "write 5% or 0.05 in each cell"),
    (("second",), r"\b(ms(ec)?|millis\w+|min(ute)?s?|h(ours?)?|slots?)\b", "give it in seconds"),
    (("per_kelvin",), r"(/|°|deg|per) ?f\b|℉|fahrenheit", "give it for one kelvin"),
)
"""Columns whose unit is fixed, the others in which people write them, and the cure."""


class Table(Sheet):
    """Its header is the first row with the `needed` columns. Rows of units begin with an empty cell."""

    def __init__(self, path: Path, needed: Sequence[str], encoding: str | None) -> None:
        super().__init__(path, encoding)
        check_size(path, limits.MAX_TABLE_BYTES)
        self._needed = needed
        self.doubts: list[str] = []
        """Once all is read. They are causes to refuse the table, unless a log has it already."""
        with open_text(path, encoding) as file:
            lines = list(islice(file, 2 * TITLE_ROWS))
        rank, self.header_row, self.separator = find_header(
            range(1, TITLE_ROWS + 1), lambda row, mark: self._as_header(lines[row - 1 :], mark)[0], self._rank
        )
        if not rank:
            raise UserError(f"{path} has no header row of two or more columns with {', '.join(needed)}")
        cells, height = self._as_header(lines[self.header_row - 1 :], self.separator)
        if lacking := self._lacking(cells):
            found = ", ".join(map(shown, cells[:8]))
            raise self.error(self.header_row, f"no column {lacking[0]!r}; the header has {found}")
        self.header, self.headings = list(map(str.strip, cells)), list(map(heading, cells))
        self._unnamed = [column for column, cell in enumerate(self.header) if not cell]
        self._head = lines[: self.header_row + height - 1]
        self._head += takewhile(self._holds_units, lines[len(self._head) :][:TITLE_ROWS])
        self.first_row, self.numerals = len(self._head) + 2 - height, Numerals(self.separator)
        head = [(number, split_row([line], self.separator)[0]) for number, line in enumerate(self._head, 1)]
        self.titles = [row for _, row in head[: self.header_row - 1]]
        self.under = head[self.header_row + height - 1 :]
        """The rows of units, each after its number."""
        for number, row in head:
            if self.is_record(row) and any(map(is_number, row)):
                cure = "put it below the header with its first cell filled, or delete it"
                self.doubt(number, f"this could be a record, or part of the head; {cure}")

    def batches(self, max_rows: int = limits.MAX_READINGS) -> Iterator[Rows]:
        others = [
            (column, row, label, cure)
            for columns, pattern, cure in _OTHER_UNITS
            for column in columns
            for row, label in self.labels(column)
            if re.search(pattern, label, re.IGNORECASE)
        ]
        for rows in super().batches(max_rows):
            for column, row, label, cure in others:
                if any(is_number(cell) and re.search("[1-9]", cell) for cell in rows.text(column)):
                    self.doubt_unit(column, row, label, cure)
            yield rows

    def labels(self, column: str) -> list[tuple[int, str]]:
        """Its cells in the rows of units, each after its row."""
        cells = ((number, dict(zip(self.headings, row, strict=False))) for number, row in self.under)
        return [(number, row.get(column, "").strip()) for number, row in cells]

    def doubt_unit(self, column: str, row: int, label: str, cure: str) -> None:
        self.doubt(
            row, f"{column} is in {shown(label)}, and no unit is converted; {cure}, and correct this row"
        )

    def is_record(self, row: Row) -> bool:
        cells = dict(zip(self.headings, row, strict=False))
        filled = [cells.get(name, "") for name in self._needed]
        return all(filled) and any(map(of_a_record, filled))

    def doubt(self, row: int | None, cause: str) -> None:
        self.doubts = self.doubts or [str(self.error(row, cause))]

    def unused(self, known: Sequence[str], also: Sequence[str] = ()) -> list[str]:
        """A notice of the columns that are not read. One that looks like a `known` one is an error."""
        others = [
            cell
            for cell, own in zip(self.header, self.headings, strict=True)
            if cell and own not in (*known, *also)
        ]
        for cell in others:
            absent = [column for column in known if not self.has(column)]
            for word in re.findall(r"[^\W_]+", cell):
                if hint := suggest(word, absent, cutoff=0.75):
                    raise self.error(self.header_row, f"unknown column {shown(cell)}{hint}")
        return [f"{self.path}: not read: the column {shown(cell)}" for cell in others]

    def _holds_units(self, line: str) -> bool:
        """Beside no number, a time within words is a remark, such as `zeroed at 08:50`."""
        cells = split_row([line], self.separator)[0]
        if line.count('"') % 2 or "".join(cells[:1]).strip() not in ("", "-"):
            return False
        find = _A_FIGURE.search if any(map(is_number, cells)) else _A_FIGURE.fullmatch
        return not any(find(cell) and not SETTING.match(cell) for cell in cells)

    def _as_header(self, lines: list[str], separator: str) -> tuple[Row, int]:
        """A quote wraps it over no line that is a record or a header by itself."""
        cells, height = split_row(lines, separator)
        below = (line.split(separator) for line in lines[1:height])
        if all(self._lacking(each) and not any(map(of_a_record, each)) for each in below):
            return cells, height
        return split_row(lines[:1], separator)

    def _lacking(self, cells: Row) -> list[str]:
        headings = set(map(heading, cells))
        return [name for name in self._needed if name not in headings]

    def _rank(self, cells: Row) -> Rank:
        found = len(self._needed) - len(self._lacking(cells))
        return (found == len(self._needed), found) if found else ()
