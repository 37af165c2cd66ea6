"""Reading a few lines of a logger's file at a time, by the file reader's own rules.

A whole file is refused for one fault. A live one must go on, so a faulty line is refused by itself, and a
cell that is no number or may be a marker is no reading. Either is told, with the setting that decides it.
"""

import io
import re
import sqlite3
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from datetime import UTC, timedelta, tzinfo
from functools import cached_property
from itertools import chain
from typing import Final, NamedTuple

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.feed.ahead import AHEAD_US, AheadRecords
from oddspan.feed.cells import Taken
from oddspan.feed.eras import Eras
from oddspan.feed.notices import gist_of
from oddspan.feed.repeated_hour import NO_BEARINGS, Bearings, bearings_of
from oddspan.feed.rosters import LiveRoster
from oddspan.feed.spool import Habits
from oddspan.site.formats.clock import read_stamps
from oddspan.site.formats.columns import is_temperature, temperature_unit
from oddspan.site.formats.dates import proved_order
from oddspan.site.formats.logger_file import CLOCKS, FP2_LIMIT, LAYOUT, LONG_NAN, field_names, logger_of
from oddspan.site.formats.markers import Markers
from oddspan.site.formats.numerals import NOT_A_NUMBER, SET_MARK, BadNumber, Numerals, is_number
from oddspan.site.formats.roster import Index
from oddspan.site.formats.sheet import SEPARATORS
from oddspan.site.formats.sources import Batch, CsvSource, Written
from oddspan.site.formats.text import heading, logger_format, shown, split_row
from oddspan.site.formats.times import SECOND_US, BadStamp, Stamps, Times, as_datetime, zone_of
from oddspan.site.formats.units import known_units
from oddspan.site.held import HeldFile
from oddspan.site.settings import SLOTS_PER_SECOND, TIME_UNITS_US, ReadingsSettings, how_to_add, how_to_set
from oddspan.site.temperatures import as_thermometers, require_celsius, reworded
from oddspan.site.values import in_range

BEHIND_US: Final = 1800 * SECOND_US
UNSET_US: Final = 10**15
"""September 2001. A clock that has not been set counts from 1970, 1980 or 2000."""
PARTS: Final = 16
"""A batch that is refused is read again in so many."""
_HOUR_US: Final = 3600 * SECOND_US
_UNIX_DIGITS: Final = 10
_YEAR_US: Final = 366 * 24 * _HOUR_US
_UNSET: Final = "is from a clock that has not been set"
_UNDATED: Final = f"a live record needs its date and time; {how_to_set('time_column', 'start_time')}"
ABOVE: Final = "this line lies above first_row; if it is a record, take first_row out of site.toml"
_WHOSE_MARK: Final = (
    "decimal_mark may be meant for another logger, as commas part this one's cells;"
    " have it write a number with more or fewer than three decimals"
)
A_STAMP: Final = re.compile(r"\d:\d\d|\d{8}")
_A_TIME: Final = re.compile(r"\d:\d\d|\d{8}|^[\s\d.,]+$")
_BRACKETED: Final = re.compile(r"[(\[]\s*(.*?)\s*[)\]]")
_OF_AN_IMPORT: Final = re.compile(r", or import with --[\w-]+")


class ReadLines(NamedTuple):
    """Lines whose times have been read, and their records."""

    rows: NDArray[np.int64]
    revisions: NDArray[np.int64]
    """Of each line's round."""
    taken: Taken
    lines: NDArray[np.int64]
    """The row of each record."""


class Refused(NamedTuple):
    rows: Sequence[int]
    cause: str
    columns: tuple[int, ...] = ()
    """If the others have been read."""
    bearings: Bearings = NO_BEARINGS


class Task(NamedTuple):
    """How some lines are to be read."""

    origin: str
    habits: Habits | None
    """None for the lines of several loggers."""
    now_us: int
    """When they came."""
    columns: tuple[int, ...] = ()
    """If not all."""
    bearings: Bearings = NO_BEARINGS
    """If they have been held."""
    ahead: AheadRecords | None = None
    """For lines that are read for the first time."""
    first: str = ""
    """Their file's first line below its head."""


class NeedsHabits(Exception):
    """The lines of several loggers cannot be read together."""


def lines_of(text: str) -> list[str]:
    return io.StringIO(text, newline="").readlines()


def cause_of(error: Exception) -> str:
    """Whatever a line makes a reader raise, it costs only that line. A fault of the spool is not its own."""
    if isinstance(error, sqlite3.Error | NeedsHabits):
        raise error
    return str(error) if isinstance(error, UserError) else f"this cannot be read ({type(error).__name__})"


class _Lenient(Numerals):
    """One gauge's `ERR` must not cost the other readings of its row."""

    word: str | None = None

    def parse(self, cells: Sequence[str]) -> NDArray[np.float64]:
        try:
            return super().parse(cells)
        except BadNumber as bad:
            if bad.cause != NOT_A_NUMBER:
                raise
            self.word = cells[bad.index].strip()
            return super().parse([cell if self.reads(cell) else "" for cell in cells])


class LiveLayout:
    """How the sensors of one roster are read: their readings, or their `temperatures`."""

    def __init__(
        self,
        roster: LiveRoster,
        temperatures: bool,
        eras: Eras,
        warn: Callable[[str], None],
        shares_warmth: Callable[[], bool],
    ) -> None:
        (gauges, self.numbers, self.needs_warmth, self.turns), self.eras = roster, eras
        self.gauges = as_thermometers(gauges) if temperatures else gauges
        self.temperatures, self.warn, self.stated = temperatures, warn, self.gauges.settings.readings
        self.shares_warmth = shares_warmth
        """Whether a wide record's `temperature` is that of all its sensors."""
        self.name = "temperatures.csv" if temperatures else "readings.csv"
        self.markers = Markers(self.stated, self.gauges.roster.channel_of)
        self._unused = gauges.retired.union(self.stated.ignore or ())
        self.others = self._unused
        """The names that are passed over."""
        self.sensors = self.index()

    def index(self) -> Index:
        return Index(self.gauges.names, "sensor", "sensors.csv", lambda name: True, self._unused)

    @cached_property
    def _gists(self) -> set[str]:
        return {*map(gist_of, self.eras.names)}

    def awaits(self, name: str) -> bool:
        """Whether a revision is likely to add it: a restore has lost it, or only its figures are new.

        The latter counts only for temperatures. A spare channel's readings are no gauge's, and would alarm.
        """
        is_new = name not in self.eras.names and (gist := gist_of(name)) != name and gist in self._gists
        is_lost = name in self.eras.lost_names
        return (is_new and self.temperatures) or is_lost

    def how_to_pass(self, name: str) -> str:
        return how_to_add(self.stated, ignore=[name])

    def held(self, lines: Sequence[str]) -> HeldFile:
        return HeldFile.of(self.name, "".join(lines).encode("utf-8-sig"))

    def worded(self, text: str, origin: str) -> str:
        text = _OF_AN_IMPORT.sub("", reworded(text) if self.temperatures else text)
        return origin + (text.removeprefix(self.name) if text.startswith(self.name) else f": {text}")


class LiveSource(CsvSource):
    """`opening` has a file's first lines. Raises UserError if they hold no head that can be read.

    The lines are `made` if they are those of `messages.py`. Given a wide table's `thermometer`, it reads
    that table's column of temperatures for each of that table's sensors.
    """

    def __init__(
        self,
        opening: list[str],
        layout: LiveLayout,
        made: bool = False,
        thermometer: "LiveSource | None" = None,
    ) -> None:
        self._layout, self._made, sensors, stated = layout, made, layout.index(), layout.stated
        self._kind = logger_format(layout.held(opening[:4]))
        self._sharers = np.array([*thermometer.columns.of_sensors]) if thermometer else None
        logger: Sequence[str] = ()
        if made:
            own = {"time_format": stated.time_format, "uneven_rows": None}
            stated = structs.replace(stated, **dict.fromkeys(LAYOUT) | own)
        elif self._kind:
            opening, stated, logger = _as_a_table(self._kind, opening, layout)
        if thermometer:
            stated = thermometer._of_its_thermometer(stated)
        super().__init__(layout.held(opening), sensors, stated)
        if not self.columns.clock:
            raise UserError(_UNDATED)
        self._is_alone = not self.columns.long and len(self.columns.of_sensors) == len(layout.gauges.names)
        """It has every sensor, so the settings are meant for it."""
        above = range(self._table.header_row, self._table.head_lines) if stated.first_row else ()
        self.hidden = [n for n in above if not self._is_alone and self._is_a_dated_record(opening[n])]
        """Where its opening has records above `first_row`, which may have been set for another logger."""
        if not self.columns.values:
            raise UserError(f"no column is named as a sensor; it has {', '.join(self._table.own_header[:8])}")
        self._head = opening[: self._table.head_lines]
        self.head_lines, self.separator, self.own_header = (
            len(self._head),
            self._table.separator,
            self._table.own_header,
        )
        self.form = [*logger, *self.own_header] if logger else self.header
        """What its logger is known by, whichever sensors the site has."""
        self.leading_names = layout.gauges.names if 0 in self.columns.names else ()
        """Those with which a record may begin."""
        self.has_records = bool(self._table.sample)
        """Until it has, further lines may belong to its head."""
        self.has_temperatures = self.columns.long and any(map(is_temperature, self.header))
        self.thermometers = [
            column
            for column, cell in enumerate(self.own_header)
            if not (self.columns.long or column in self.columns.read) and temperature_unit(cell) is not None
        ]
        """The columns of a wide file that are headed as its sensors' temperature."""
        self._unread = dict(self._awaited_columns(logger)) | dict(self._unread_columns())
        self._checked: object = None
        self._labels = np.zeros(len(layout.numbers), np.uint16)
        value, is_shared = self.columns.values[0], self.columns.long and not self.columns.units
        self._unit = (self.under[value] or "".join(_BRACKETED.findall(self.header[value])[:1])) * is_shared
        """That of a long table's whole column of values."""
        self._table.sample = self._sample = [
            row for row in self._table.sample if len(row) <= len(self.header)
        ]
        """Two first lines that ran together must not make all later ones look short."""

    def _of_its_thermometer(self, stated: ReadingsSettings) -> ReadingsSettings:
        """The settings that read this table's temperature under its first sensor's name."""
        column, name = self.thermometers[0], self._layout.gauges.names[next(iter(self.columns.of_sensors))]
        unit = temperature_unit(self.own_header[column])
        headings = {n + 1: cell * (n in self.columns.clock) for n, cell in enumerate(self.header)}
        own = {key: getattr(self.stated, key) for key in LAYOUT} | {"header_row": self._table.header_row}
        headings[column + 1] = f"{name} ({unit})" if unit else name
        return structs.replace(stated, **own | {"headings": headings})

    def _awaited_columns(self, logger: Sequence[str]) -> Iterator[tuple[int, str]]:
        """Those of a wide table that are headed like a further sensor, each with the words for that."""
        layout, read = (
            self._layout,
            {*self.columns.read, *(n - 1 for n in self._layout.stated.headings or ())},
        )
        for column, own in enumerate(map(str.strip, self.own_header)):
            if not (self.columns.long or self._sharers is not None or column in read):
                names = (
                    field_names(logger[0], logger[1], own)
                    if logger
                    else [own, _BRACKETED.sub("", own).strip()]
                )
                if (name := next(filter(layout.awaits, names), None)) and layout.others.isdisjoint(names):
                    cure = layout.how_to_pass(name)
                    yield column, f"{self.sensors.why_not(name)}; to pass it over, {cure}"

    def _unread_columns(self) -> Iterator[tuple[int, str]]:
        """Those of a wide table that may be a sensor's, each with the words for that."""
        if self.columns.long or self._layout.temperatures:
            return
        given = self._layout.stated.headings or {}
        for column, (cell, own) in enumerate(zip(self.header, self.own_header, strict=True)):
            names, refusal = self.sensors.passed.get(cell, ([own], ""))
            if self._kind and not cell and column + 1 not in given:
                sensor = self.sensors.get(own.strip().rpartition("_")[0])  # as in H8_Avg
                if sensor is not None and sensor not in self.columns.of_sensors:
                    cure = f"name the sensor so, or to pass it over, {how_to_add(self.stated, ignore=[own])}"
                    refusal = f"the field {shown(own)} feeds no sensor; {cure}"
            if refusal and column not in self.thermometers and self._layout.others.isdisjoint(names):
                yield column, refusal

    def cells(self, line: str) -> list[str]:
        return split_row([line], self._table.separator)[0]

    def is_record(self, line: str) -> bool:
        return self._table.is_record(self.cells(line))

    def _is_a_dated_record(self, line: str) -> bool:
        cells = dict(enumerate(self.cells(line)))
        is_dated = any(A_STAMP.search(cells.get(n, "")) for n in self.columns.clock)
        return is_dated and (
            self.is_record(line) or any(is_number(cells.get(n, "")) for n in self.columns.values)
        )

    @property
    def _may_group(self) -> bool:
        """Whether a point may mark thousands. No TOA5 file has such a mark, and no temperature needs one."""
        return not (self._kind or self._layout.temperatures)

    def _stated_mark(self, lines: Sequence[str], shown_mark: str | None = None) -> str | None:
        """A decimal comma may be another logger's, if commas part this one's cells and it has shown none."""
        is_own = self._may_group and (self._is_alone or shown_mark == ",")
        if self.stated.decimal_mark == self.separator and not (self._made or is_own):
            rows = chain(self._sample, (self.cells(line) for line in lines if '"' in line))
            return "," if any("," in cell and is_number(cell) for row in rows for cell in row) else None
        return self.stated.decimal_mark

    def is_dated(self, cells: list[str]) -> bool:
        """Whether the row has a time where this table has, whatever its other cells are."""
        return any(_A_TIME.search(cells[column]) for column in self.columns.clock)

    def has_a_reading(self, line: str) -> bool:
        """Whether a line of a long table has a sensor or a number in its place, whatever its time is."""
        values = self.cells(line)[self.columns.values[0] :][:1]
        return self.columns.long and bool(self.names_in([line]) or any(map(is_number, values)))

    def names_in(self, lines: Sequence[str]) -> list[str]:
        """Of the sensors that these lines of a long table name."""
        return [name for name in self.all_names_in(lines) if self.sensors.get(name) is not None]

    def all_names_in(self, lines: Sequence[str]) -> list[str]:
        """With those that the site lacks."""
        rows = (self.cells(line) for line in lines)
        return [row[column].strip() for column in self.columns.names for row in rows if column < len(row)]

    def doubt_of_the_end(self, lines: Sequence[str], row: int) -> str | None:
        """Why the last of these lines, which lacks its end, may not be whole."""
        numerals = _Lenient(self.separator, self._stated_mark(lines), self.stated.missing or ())
        self._table.go_on_with(self._layout.held([*self._head, *lines]), row, numerals)
        last = row + len(lines) - 1
        try:
            if any(last in rows.numbers for rows in list(self._table.batches())):
                return None
        except UserError as error:
            return str(error)
        return str(self.error(last, "the last line has no line end, and has been cut"))

    def read(self, lines: Sequence[str], row: int, task: Task) -> Iterator[ReadLines | Refused]:
        """`row` is the number of the first line."""
        parts = [range(len(lines))]
        while parts:
            own = lines[(part := parts.pop()).start : part.stop]
            habits = task.habits or Habits()
            before_us, self._times = habits.trail.last_us or 0, dict[int, int]()
            try:
                # An open quote would take in the lines below.
                if len(own) > 1 and any(line.count('"') % 2 for line in own):
                    raise UserError("a quote is left open")
                found = self._with_or_without_habits(own, row + part.start, task)
            except Exception as error:
                cause = cause_of(error)
                if len(part) > 1:
                    size = -(-len(part) // PARTS)
                    parts += [part[first : first + size] for first in range(0, len(part), size)][::-1]
                    continue
                found = [Refused([row + part.start], cause)]
            held, bearings = (
                [n for each in found if isinstance(each, Refused) for n in each.rows],
                task.bearings,
            )
            if held and habits.trail.firsts:
                bearings = bearings_of(held, self._times, before_us, bearings)
            for each in found:
                if isinstance(each, Refused):
                    cause = self._layout.worded(each.cause, task.origin)
                    each = each._replace(cause=cause, bearings=bearings)
                yield each

    def _with_or_without_habits(
        self, lines: Sequence[str], row: int, task: Task
    ) -> list[ReadLines | Refused]:
        try:
            return self._read(lines, row, task)
        except UserError:
            if len(lines) == 1 and (habits := task.habits) and (habits.decimal_mark or habits.date_order):
                with suppress(UserError):  # If it can be read without, a damaged line taught those.
                    found = self._read(lines, row, task._replace(habits=(own := Habits(trail=habits.trail))))
                    habits.decimal_mark, habits.date_order, habits.trail = None, None, own.trail
                    return found
            raise

    def _read(self, lines: Sequence[str], row: int, task: Task) -> list[ReadLines | Refused]:
        table, stated, habits = self._table, self.stated, task.habits or Habits()
        mark = self._stated_mark(lines, habits.decimal_mark)
        numerals = _Lenient(table.separator, mark, stated.missing or ())
        if habits.decimal_mark and not mark:
            numerals.parse([f"0{habits.decimal_mark}5"])  # As an earlier line of the file, not as a setting.
        table.go_on_with(self._layout.held([*self._head, *lines]), row, numerals)
        if not self._sample:
            first = self.cells(next(filter(str.strip, lines), ""))
            table.sample = [] if any(first[len(self.header) :]) else [first]
        self.stamps, self.notices, self.strangers = Written(), [], {}
        self._row_units.clear()
        self.sensors.passed = {}
        batches, found = list(self.batches()), list[ReadLines | Refused]()
        if doubt := numerals.unproved():
            raise self.error(row, f"{doubt}; {SET_MARK}")
        if stated.decimal_mark and self._may_group and (doubt := numerals.unproved(even_in_csv=True)):
            raise self.error(row, f"{doubt}; {_WHOSE_MARK}")
        rows = np.concatenate([np.zeros(0, np.int64), *(batch.rows for batch in batches)])
        if len(rows):
            stamps, order = self._stamps(batches, habits, task)
            own = np.concatenate([batch.stamps for batch in batches])
            first_us, second_us = stamps.first[own], stamps.second[own]
            texts, unfit = [lines[n - row] for n in rows.tolist()], first_us < UNSET_US
            if causes := self._ahead(batches, first_us, task):
                held = [Refused([n], str(self.error(n, cause))) for n, cause in causes.items()]
                return [*held, *self._read(_without(lines, row, {*causes}), row, task)]
            for cause in (_UNSET,):
                if unfit.any():
                    cell, left = list(self.stamps)[own[unfit][0]], {*rows[unfit].tolist()}
                    refused = Refused([*left], str(self.error(min(left), f"the time {shown(cell)} {cause}")))
                    return [refused, *self._read(_without(lines, row, left), row, task)]
            if task.habits is None and stamps.local and _nears_autumn(second_us, zone_of(self.label, stated)):
                raise NeedsHabits
            numbers = np.append(self._layout.numbers, -1)  # A sensor's row may differ in the next revision.
            times, trail = habits.trail.continued(
                [each._replace(sensors=numbers[each.sensors.clip(-1)]) for each in batches],
                (first_us, second_us),
                task.now_us,
                AHEAD_US,
                None if self.columns.long else texts,
                row <= self.head_lines + 1,
                task.bearings,
            )
            revisions = self._layout.eras.revisions(times)
            self._check_units(batches, np.unique(revisions).tolist())
            habits.trail = trail
            if trail.firsts:
                self._times = dict(zip(rows.tolist(), times.tolist(), strict=True))
            habits.decimal_mark, habits.date_order = numerals.decimal_mark, order
            if not stamps.zoned and task.now_us - times[-1] > BEHIND_US:
                self.notices.append(
                    f"its times name no zone, and are old if they are UTC; {how_to_set('time_zone')}"
                )
            ends = np.cumsum([len(batch.rows) for batch in batches])
            parts = zip(batches, np.split(times, ends), np.split(revisions, ends), strict=False)
            found += (self._taken(*each, task.columns) for each in parts)
            found += self._of_strangers(batches, rows.tolist(), task.columns)
        if left := {n for n, line in enumerate(lines, row) if line.strip()}.difference(rows.tolist()):
            cause = f"this short row may have been cut; if it is whole, {how_to_set(uneven_rows='whole')}"
            short = [n for n in sorted(left) if not stated.uneven_rows and self.is_record(lines[n - row])]
            found += (Refused([n], str(self.error(n, cause))) for n in short)
        if numerals.word is not None:
            cure = f"if it marks no value, {how_to_add(stated, missing=[numerals.word[:40]])}"
            self.notices.append(f"{shown(numerals.word)} {NOT_A_NUMBER}, and so no reading; {cure}")
        for notice in self.notices:
            self._layout.warn(self._layout.worded(notice, task.origin))
        return found

    def _ahead(self, batches: list[Batch], times: Times, task: Task) -> dict[int, str]:
        assert task.ahead
        parts = zip(batches, np.split(times, np.cumsum([len(each.rows) for each in batches])), strict=False)
        tables = [np.broadcast_arrays(x.sensors, own[:, None], x.values, np.c_[x.rows]) for x, own in parts]
        sensors, *rest = (np.concatenate([each.ravel() for each in own]) for own in zip(*tables, strict=True))
        return task.ahead.unfit(self._layout.temperatures, self._layout.gauges.names, sensors.clip(-1), *rest)

    def _check_units(self, batches: list[Batch], revisions: list[int]) -> None:
        units, headed = self._layout.eras.units, []
        if self._unit:
            headed = [(n, self._unit) for each in batches for n in np.unique(each.sensors).tolist() if n >= 0]
        if not (self.columns.units or headed) and self._checked == (revisions, units.changes):
            return
        if self._layout.temperatures:
            require_celsius(self)
        else:
            names, labels = self._layout.gauges.names, [each for each in (*self.units(), *headed) if each[1]]
            known = known_units(labels, self._layout.gauges.roster.channel_of.item, self._layout.stated)
            codes = {label: units.code(label) for label in known}
            coded = {(row, codes[label]) for label, rows in known.items() for row in rows if codes[label]}
            if coded and (len(revisions) > 1 or len(coded) > len(dict(coded))):
                raise UserError("a reading has two units")  # Only if it is so in a single line too.
            self.notices += units.require(self.path, [(names[n], x) for n, x in labels], revisions[0])
            self._labels[:] = 0
            self._labels[[*dict(coded)]] = [*dict(coded).values()]
        self._checked = revisions, units.changes

    def _of_strangers(
        self, batches: list[Batch], rows: list[int], columns: tuple[int, ...]
    ) -> Iterator[Refused]:
        """What has been passed over for its name, though a revision may make it a sensor's."""
        if unread := tuple(each for each in self._unread if each in columns or not columns):
            yield Refused(rows, self._unread[unread[0]], unread)
        names = [name for name in self.strangers if name not in self._layout.others]
        names = [name for name in names if not self.has_temperatures or temperature_unit(name) is None]
        for name in names[:1]:
            cause = f"{self.sensors.why_not(name)}; to pass it over, {self._layout.how_to_pass(name)}"
            numbers = [self.strangers[each] for each in names]
            valued = [np.isin(each.sensors, numbers) & ~np.isnan(each.values) for each in batches]
            if own := np.array(rows)[np.concatenate(valued).ravel()].tolist():
                yield Refused(own, cause)
            else:
                self.notices.append(cause)

    def _stamps(self, batches: list[Batch], habits: Habits, task: Task) -> tuple[Stamps, str | None]:
        """With the order of the dates, if that is known."""
        cells, stated = list(self.stamps), self.stated
        stated = structs.replace(stated, date_order=stated.date_order or habits.date_order)
        if not (stated.time_format or stated.start_time) and (unit := _recent_unit(cells, task.now_us)):
            stated = structs.replace(stated, time_format=unit)
        numerals = Numerals(self.separator, None if self._made else stated.decimal_mark)
        step_us = self._layout.gauges.settings.round_slots * SECOND_US // SLOTS_PER_SECOND
        try:
            stamps = read_stamps(cells, self.label, stated, numerals, step_us)
            if not stamps.dated:
                raise BadStamp(0, f"is time elapsed, and {_UNDATED}")
            self._require_uncut(cells, task)
        except BadStamp as bad:
            rows = (
                each.rows[n] for each in batches for n in np.flatnonzero(each.stamps == bad.index).tolist()
            )
            raise self.error(next(rows), f"the time {shown(cells[bad.index])} {bad.cause}") from None
        return stamps, habits.date_order or proved_order(
            cells, stated
        ) if not self.stated.date_order else None

    def _require_uncut(self, cells: list[str], task: Task) -> None:
        """Refuses the start of a Unix time that runs into a later one, as long as the file's first.

        Together they can pass for a time in a finer unit.
        """
        wholes = [cell.partition(".")[0] for cell in cells]
        if not (task.first and all(map(str.isdecimal, wholes))):
            return
        first = "".join(self.cells(task.first)[self.columns.clock[0] :][:1]).strip().partition(".")[0]
        if first.isdecimal() and (size := len(first)) >= _UNIX_DIGITS:
            latest = (task.now_us + AHEAD_US) * 10 ** (size - _UNIX_DIGITS) // SECOND_US
            for index, whole in enumerate(wholes):
                if (cut := whole[:-size]) and int(cut.ljust(size, "0")) <= int(whole[-size:]) <= latest:
                    raise BadStamp(index, "is a cut time that is joined to the next line's")

    def _taken(
        self, batch: Batch, times: Times, revisions: NDArray[np.int64], columns: tuple[int, ...]
    ) -> ReadLines:
        (settings, roster, _), markers = self._layout.gauges, self._layout.markers
        own = batch.sensors if self._sharers is None else self._sharers[None]
        if columns:
            own = np.where(np.isin(self.columns.values, columns), own, -1)
        sensors, values = np.broadcast_arrays(own, batch.values)
        rows, known = np.nonzero(sensors >= 0)[0], sensors >= 0
        sensors, values = sensors[known], markers.blanked(values[known])
        values = np.where(np.isfinite(values) & ~((values == LONG_NAN) & bool(self._kind)), values, np.nan)
        taken = Taken(times[rows], self._layout.numbers[sensors], values, self._labels[sensors], values)
        if self._layout.temperatures:
            values = in_range(values, settings.channels, roster.channel_of[sensors])
        else:
            values = self._layout.eras.in_range(taken)
        is_blanked = np.isnan(values) & ~np.isin(taken.values.round(3), self.stated.doubted)
        taken = taken._replace(
            blanked=np.where(is_blanked & (not self._layout.temperatures), taken.values, np.nan)
        )
        markers.see(values, sensors, lines := np.asarray(batch.rows)[rows])
        for marker, channel in (
            markers.in_doubt() if np.isin(values.round(3), self.stated.doubted).any() else ()
        ):
            doubted = (values.round(3) == marker) & (roster.channel_of[sensors] == channel)
            values[doubted] = np.nan
            if doubted.any() and not (self._kind and abs(marker) == FP2_LIMIT):
                self.notices.append(f"taken as no reading: {markers.doubt(marker, [marker])}")
        return ReadLines(np.asarray(batch.rows), revisions, taken._replace(values=values), lines)


def _without(lines: Sequence[str], row: int, left: set[int]) -> list[str]:
    return ["\n" if number in left else line for number, line in enumerate(lines, row)]


def _nears_autumn(times: Times, zone: tzinfo | None) -> bool:
    """Whether any lies within hours of a change of the clock, which only earlier records can show."""
    hours = map(as_datetime, (np.unique(times // _HOUR_US) * _HOUR_US).tolist())
    offsets = (
        [(each + timedelta(hours=n)).astimezone(zone or UTC).utcoffset() for n in (-2, 4)] for each in hours
    )
    return any(before != after for before, after in offsets)


def _recent_unit(cells: list[str], now_us: int) -> str | None:
    """The unit in which these numbers are Unix times of this year, though they may also spell an old date."""
    wholes = [cell.partition(".")[0] for cell in cells]
    if not all(each.isascii() and each.isdigit() and len(each) < 20 for each in wholes):
        return None
    recent = {
        next((u for u in ("s", "ms", "us", "ns") if abs(n * TIME_UNITS_US[u] - now_us) < _YEAR_US), None)
        for n in map(int, wholes)
    }
    if len(recent) > 1 or len({*map(len, wholes)}) > 1:
        raise UserError("these times must be read one by one")
    return recent.pop()


def _as_a_table(
    kind: str, opening: list[str], layout: LiveLayout
) -> tuple[list[str], ReadingsSettings, Sequence[str]]:
    """A Campbell file without its title, the settings that read it, and its logger, which cuts no row."""
    if kind.startswith("TOB"):
        raise UserError(f"this is a binary {kind} file; have the logger's software write TOA5")
    separator = max(SEPARATORS, key="".join(opening[:4]).count)
    rows = [split_row([line], separator)[0] for line in opening[:8]]
    top = next((row for row, cells in enumerate(rows) if set(map(heading, cells)) & set(CLOCKS)), None)
    if top is None:
        raise UserError(f"this {kind} file has no field TIMESTAMP")
    logger, headings = logger_of(next(filter(any, rows))), {}
    stated, names, spool = layout.stated, layout.gauges.names, layout.eras.spool
    fed = spool.recall(key := f"sensors of {[*logger]}", set[str]) or set()
    before = len(fed)
    for column, cell in enumerate(rows[top], 1):
        found = {each: layout.sensors.get(each) for each in field_names(*logger, cell.strip())}
        fits = [(each, names[row]) for each, row in found.items() if row is not None]
        # An earlier sensor goes before a fuller name only if this logger has fed it, and not some other.
        choices = [*fits[:1], *(each for each in fits if each[1] in fed)]
        name, sensor = max(choices, key=lambda each: layout.turns[each[1]], default=("", ""))
        headings[column] = "time" if heading(cell) in CLOCKS else name
        fed.add(sensor)
    if len(fed) > before:
        spool.remember(key, fed)
    own = {"header_row": top + 1, "headings": headings | (stated.headings or {}), "uneven_rows": "cut"}
    return ["\n"] * top + opening[top:], structs.replace(stated, **dict.fromkeys(LAYOUT) | own), logger
