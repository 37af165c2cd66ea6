"""One Campbell Scientific logger file.

TOA5 has four header rows: the logger, the field names, their units and their processing. The older TOACI1
has only the first two.
"""

from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.readings.numerals import SET_MARK, BadNumber, is_empty, is_number
from oddspan.readings.records import Records
from oddspan.readings.sheet import Rows
from oddspan.readings.text import check_size, heading, logger_format, shown
from oddspan.settings import limits
from oddspan.settings.schema import ReadingsSettings

CLOCKS: Final = ("timestamp", "tmstamp")
COUNTERS: Final = ("record", "recnbr")
FP2_LIMIT: Final = 7999
"""The logger's two-byte format stores anything out of range as this, with either sign."""
LONG_NAN: Final = -(2**31)
"""What a logger writes for NAN in a field of whole numbers."""


@dataclass
class LoggerFile:
    table: Records
    station: str
    serial: str
    rows: list[int] = field(default_factory=list)
    stamps: list[str] = field(default_factory=list)
    records: list[int] = field(default_factory=list)
    """The logger's own numbering, which rises whatever its clock does; -1 where there is none."""
    values: dict[int, NDArray[np.float64]] = field(default_factory=dict)
    """By column, for the fields that hold only numbers."""
    faults: dict[int, UserError] = field(default_factory=dict)
    """By column, the first cell of each other field that is no number."""
    text: set[int] = field(default_factory=set)
    """The faulty fields that hold mostly text, as against gauges with a bad cell."""

    @property
    def fields(self) -> list[int]:
        return sorted([*self.values, *self.faults])

    @property
    def counts_up(self) -> bool:
        return all(before < after for before, after in pairwise([-1, *self.records]))

    def unit(self, column: int) -> str:
        letters = " ".join(self.table.under[column][0].split())
        return "".join(letter if letter.isprintable() else "?" for letter in letters)[:40].strip()


def logger_of(title: list[str]) -> tuple[str, str]:
    """Its station's name and its serial number, from a file's first row."""
    _, station, _, serial, *_ = (cell.strip() for cell in [*title, "", "", "", ""])
    return station, serial


def field_names(station: str, serial: str, name: str) -> tuple[str, str, str]:
    """Those of the sensors that a field may feed. The first that the roster has counts."""
    return f"{station}-{serial}.{name}", f"{station}.{name}", name


def read_logger_file(path: Path, stated: ReadingsSettings) -> LoggerFile:
    kind = logger_format(path)
    if kind is None:
        raise UserError(f"{path} is not a TOA5 file: it must begin with a TOA5 row, and then the field names")
    if kind.startswith("TOB"):
        raise UserError(f"{path} is a binary {kind} file; convert it to TOA5 with the logger's software")
    check_size(path, limits.MAX_TABLE_BYTES)
    # A logger writes every field, so a row that lacks one was cut.
    own = ReadingsSettings(
        stated.decimal_mark, encoding=stated.encoding, missing=stated.missing, uneven_rows="cut"
    )
    table = Records(path, own, lambda cells: (True,) if {*map(heading, cells)} & {*CLOCKS} else ())
    file, clock = LoggerFile(table, *logger_of(table.title)), next(filter(table.has, CLOCKS))
    skipped = (*CLOCKS, *COUNTERS, "")
    parts: dict[int, list[NDArray[np.float64]]] = {
        column: [np.empty(0)] for column, name in enumerate(table.headings) if name not in skipped
    }
    table.expect(table.index(clock), list(parts), max(parts, default=0) + 1, names=True)
    for rows in table.batches():
        file.rows += rows.numbers
        file.stamps += rows.text(clock)
        numbers = rows.text(next(filter(table.has, COUNTERS), COUNTERS[0]))
        file.records += [int(cell) if cell.isdecimal() and len(cell) < 18 else -1 for cell in numbers]
        for column in list(parts):
            try:
                parts[column].append(table.numerals.parse(rows.at(column)))
            except BadNumber as bad:
                _set_aside(file, rows, column, bad, np.concatenate(parts.pop(column)))
    for row, title in table.later_titles.items():
        if title[0] == table.title[0] and title[:4] != table.title[:4]:
            raise table.error(row, "another logger's download begins here; give each logger its own file")
    if unproved := table.numerals.unproved():
        raise table.error(None, f"{unproved}; {SET_MARK}")
    for column, batches in parts.items():
        values = np.concatenate(batches)
        file.values[column] = np.where(values == LONG_NAN, np.nan, values)
    return file


def _set_aside(
    file: LoggerFile, rows: Rows, column: int, bad: BadNumber, before: NDArray[np.float64]
) -> None:
    cells = rows.at(column)
    fault = rows.error(bad.index, f"{file.table.header[column]} {shown(cells[bad.index])} {bad.cause}")
    if is_number(cells[bad.index]) or is_empty(cells[bad.index]):
        raise fault  # the decimal mark is in doubt, and so is every other field
    file.faults[column] = fault
    numbers = sum(map(is_number, cells))
    if numbers + np.count_nonzero(~np.isnan(before)) < len(cells) - numbers - sum(map(is_empty, cells)):
        file.text.add(column)


LAYOUT: Final = ("header_row", "first_row", "headings", "time_column", "time_format", "start_time")
"""The settings that describe some other readings file."""
