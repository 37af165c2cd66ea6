"""What one cell means as a number, or as a time.

A cell that has two meanings is read as its source declares. An undeclared source's goes by its logger's
habits, or else by `[readings]`. If nothing decides, it is held.
"""

import json
import re
from collections.abc import Callable, Sequence
from contextlib import suppress
from datetime import datetime
from functools import lru_cache
from typing import Final, NamedTuple

from msgspec import structs

from oddspan.errors import UserError
from oddspan.feed.ahead import AHEAD_US
from oddspan.feed.habits import Habits
from oddspan.feed.repeated_hour import nears_autumn
from oddspan.readings.clock import read_stamps
from oddspan.readings.dates import proved_order
from oddspan.readings.numerals import SET_MARK, BadNumber, Numerals, is_number
from oddspan.readings.text import shown
from oddspan.readings.times import SECOND_US, BadStamp, as_us, zone_of
from oddspan.settings.schema import DATE_ORDERS, JSON_FORMATS, Declaration, ReadingsSettings, how_to_set

UNSET_US: Final = 10**15
"""September 2001. A clock that has not been set counts from 1970, 1980 or 2000."""
UNDATED: Final = f"a live record needs its date and time; {how_to_set('time_column', 'start_time')}"
KEPT_CELLS: Final = 4096
_UNIX_UNITS: Final = {10: "s", 13: "ms", 16: "us", 19: "ns"}
"""By their digits."""
_UNIX: Final = re.compile(r"(?:1\d|2[0-4])\d{8}(\d{3}){0,3}(\.\d*)?", re.ASCII)
_ZONED: Final = re.compile(r"2\d{3}-\d\d-\d\d[T ]\d\d:\d\d:\d\d(\.\d+)?(Z|[+-]\d\d:\d\d)", re.ASCII)

Cell = str | int | float
"""A number of JSON has one meaning under any decimal mark."""
HabitsOf = Callable[[], Habits]


def as_compared(cell: Cell | bool) -> str:
    """As `only` compares it."""
    return cell.strip().casefold() if isinstance(cell, str) else json.dumps(cell).removesuffix(".0")


class WantedCells:
    """Those of one key of `only`. A number fits however a table spells it."""

    def __init__(self, wanted: Sequence[Cell | bool]) -> None:
        self._texts = {*map(as_compared, wanted)}
        self._numbers = {each for each in wanted if not isinstance(each, str | bool)}

    def __contains__(self, cell: Cell) -> bool:
        if as_compared(cell) in self._texts:
            return True
        return bool(self._numbers) and not self._numbers.isdisjoint(_meanings(str(cell), ()).values())


class NumberReader:
    """`usual` has an undeclared source's `[readings]`. A point is decimal by `convention`."""

    def __init__(self, stated: ReadingsSettings, usual: ReadingsSettings, convention: bool) -> None:
        self._stated, self._usual = stated.decimal_mark, usual.decimal_mark
        self._default = self._usual or ("." if convention else None)
        self._missing = tuple(stated.missing or ())
        self.word: str | None = None
        """The last cell that was no number. One gauge's `ERR` must not cost the others their readings."""

    def read(self, cells: Sequence[Cell], habits: HabitsOf) -> tuple[list[float], dict[int, str]]:
        """With the cause, by index, of each that cannot be read."""
        try:
            return self._as_python_reads(cells, habits), {}
        except ValueError:
            found = [_meanings(x, self._missing) if isinstance(x, str) else {".": x, ",": x} for x in cells]
        for meanings in () if self._stated else found:
            if len(meanings) == 1:
                habits().see("decimal_mark", *meanings)
        values, doubts = [float("nan")] * len(cells), {}
        for index, each in enumerate(zip(cells, found, strict=True)):
            try:
                values[index] = self._chosen(*each, habits)
            except UserError as error:
                doubts[index] = str(error)
        return values, doubts

    def _as_python_reads(self, cells: Sequence[Cell], habits: HabitsOf) -> list[float]:
        """The quick way, for cells with only their logger's own mark. Raises ValueError for any other."""
        if not (texts := [each for each in cells if isinstance(each, str)]):
            return [*map(float, cells)]
        joined = "".join(texts)
        if not (marks := [each for each in ".,_" if each in joined]):
            return [*map(float, cells)]
        if marks != [mark := self._mark(own := habits())]:
            raise ValueError(joined)
        values = [*map(float, cells if mark == "." else (str(x).replace(",", ".") for x in cells))]
        if self._usual and not own.decimal_mark:
            shown = [each for each in texts if marks[0] in each and each.strip()[-4:-3] != mark]
            own.see("decimal_mark", marks[0], len(shown))
        return values

    def _mark(self, habits: Habits) -> str | None:
        return self._stated or habits.decimal_mark or self._default

    def _chosen(self, cell: Cell, meanings: dict[str, float], habits: HabitsOf) -> float:
        if not meanings:
            self.word = str(cell).strip()
            return float("nan")
        if self._stated:
            if self._stated not in meanings:
                raise UserError(f"{shown(str(cell))} does not fit decimal_mark = {self._stated!r}")
            return meanings[self._stated]
        if len(meanings) == 1 or not abs(meanings["."] - meanings[","]) > 0:
            return float(next(iter(meanings.values())))
        # A wrong factor of 1,000 would page, so thousands need both the site's word and the logger's.
        mark = self._mark(habits())
        if mark and (mark in str(cell) or habits().decimal_mark == self._usual == mark):
            return meanings[mark]
        own = "comma" if "," in str(cell) else "point"
        raise UserError(f"in {str(cell).strip()!r} the {own} may mark thousands; {SET_MARK}")


@lru_cache(KEPT_CELLS)
def _meanings(cell: str, missing: tuple[str | float, ...]) -> dict[str, float]:
    """Under each decimal mark that it fits."""
    found = {}
    for mark in ".,":
        with suppress(BadNumber):
            found[mark] = Numerals(";", mark, missing).parse([cell]).item()
    return found


class Moment(NamedTuple):
    first_us: int
    second_us: int
    """The later meaning of a local time that occurs twice when summer time ends."""
    is_zoned: bool = True
    nears_autumn: bool = False


@lru_cache(KEPT_CELLS)
def _zoned(cell: str) -> Moment | None:
    """The quick way, for ISO 8601 with an offset."""
    with suppress(ValueError):
        if _ZONED.fullmatch(cell):
            return Moment(time_us := as_us(datetime.fromisoformat(cell)), time_us)
    return None


def _require_uncut(whole: str, came_us: int, habits: Habits, records: int) -> None:
    """In a table, the start of a time that runs into the next line's can pass for one in a finer unit.

    True times look so for half an hour in 116 days. So even a declared source's unit is learned.
    """
    now_s, unit = (came_us + AHEAD_US) // SECOND_US, _UNIX_UNITS[len(whole)]
    may_be_joined = any(
        int(whole[:-size].ljust(size, "0")) <= int(whole[-size:]) <= now_s * 10 ** (size - 10)
        for size in range(10, len(whole), 3)
    )
    if not may_be_joined:
        habits.see("time_format", unit, records)
    elif habits.time_format != unit:
        cure = f"if it is not, {how_to_set(time_format=unit)}"
        raise BadStamp(0, f"may be a cut time that is joined to the next line's; {cure}")


class TimeReader:
    """`label` has the heading and the unit of the time, which may name a zone."""

    def __init__(
        self, declared: Declaration, usual: ReadingsSettings, label: list[str], step_us: int
    ) -> None:
        self._stated = stated = declared.stated
        self._usual, self._label, self._step_us = usual, label, step_us
        self._learns_dates, self._may_be_cut = not declared.name, declared.format not in JSON_FORMATS
        self._is_plain = not (stated.time_format or stated.start_time)
        self._dated = lru_cache(KEPT_CELLS)(self._by_file_reader)

    def read(self, cell: str, came_us: int, habits: HabitsOf, records: int) -> Moment:
        try:
            moment = self._read(cell, came_us, habits, records)
            if moment.first_us < UNSET_US:
                raise BadStamp(0, "is from a clock that has not been set")
        except BadStamp as bad:
            raise UserError(f"the time {shown(cell)} {bad.cause}") from None
        return moment

    def _read(self, cell: str, came_us: int, habits: HabitsOf, records: int) -> Moment:
        if self._is_plain and (zoned := _zoned(cell)):
            return zoned
        if self._is_plain and _UNIX.fullmatch(cell):
            return self._unix(cell, came_us, habits, records)
        habits = habits if self._learns_dates else Habits
        try:
            moment, proved = self._dated(cell, self._stated.date_order)
        except BadStamp:
            order = not self._stated.date_order and (habits().date_order or self._usual.date_order)
            if order not in DATE_ORDERS:
                raise
            return self._dated(cell, order)[0]
        if proved:
            habits().see("date_order", proved, records)
        return moment

    def _unix(self, cell: str, came_us: int, habits: HabitsOf, records: int) -> Moment:
        whole, _, fraction = cell.partition(".")
        if self._may_be_cut:
            _require_uncut(whole, came_us, habits(), records)
        return Moment(time_us := int(f"{whole}{fraction}000000"[:16]), time_us)

    def _by_file_reader(self, cell: str, order: str | None) -> tuple[Moment, str | None]:
        """With the order of dates that the cell proves."""
        stated = structs.replace(self._stated, date_order=order)
        stamps = read_stamps([cell], self._label, stated, Numerals(";"), self._step_us)
        if not stamps.dated:
            raise BadStamp(0, f"is time elapsed, and {UNDATED}")
        first_us, second_us = stamps.first.item(), stamps.second.item()
        is_near = stamps.local and nears_autumn(second_us, zone_of(self._label, stated))
        proved = None if order or is_number(cell) else proved_order([cell], stated)
        return Moment(first_us, second_us, stamps.zoned, is_near), proved
