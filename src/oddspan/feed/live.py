"""Reading a few lines of a logger's file at a time, by the file reader's own rules.

A whole file is refused for one fault. A live one must go on, so a faulty line is refused by itself, and a
cell that is no number or may be a marker is no reading. Either is told, with the setting that decides it.
"""

import io
import re
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain
from typing import Final, NamedTuple

import numpy as np
from msgspec import Struct, structs
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.feed.repeated_hour import Trail
from oddspan.site.formats.clock import read_stamps
from oddspan.site.formats.columns import header_rank, is_temperature
from oddspan.site.formats.dates import proved_order
from oddspan.site.formats.logger_file import CLOCKS, FP2_LIMIT, LAYOUT, LONG_NAN, field_names, logger_of
from oddspan.site.formats.markers import Markers
from oddspan.site.formats.numerals import NOT_A_NUMBER, SET_MARK, BadNumber, Numerals
from oddspan.site.formats.roster import Index
from oddspan.site.formats.sheet import SEPARATORS
from oddspan.site.formats.sources import Batch, CsvSource, Written
from oddspan.site.formats.text import heading, logger_format, shown, split_row
from oddspan.site.formats.times import SECOND_US, BadStamp, Times, require
from oddspan.site.formats.units import require_one_unit
from oddspan.site.held import HeldFile
from oddspan.site.recording import Gauges
from oddspan.site.settings import SLOTS_PER_SECOND, ReadingsSettings, how_to_add, how_to_set
from oddspan.site.temperatures import as_thermometers, require_celsius, reworded
from oddspan.site.values import in_range

AHEAD_US: Final = 300 * SECOND_US
"""A logger's clock may be so far ahead. One record from further on would make all that follow late."""
BEHIND_US: Final = 1800 * SECOND_US
PROBES: Final = 16
"""If so many lines from all over a batch are each refused, all its lines are."""
_AHEAD: Final = f"lies ahead of this machine's clock; set the logger's clock, or {how_to_set('time_zone')}"
_UNDATED: Final = f"a live record needs its date and time; {how_to_set('time_column', 'start_time')}"
_OF_A_HEADER: Final = re.compile(r"time|date|stamp|epoch|\bts?\b", re.IGNORECASE)
_OF_AN_IMPORT: Final = re.compile(r", or import with --[\w-]+")


class Habits(Struct):
    """What a logger's earlier lines have proved, and the next may be unable to."""

    decimal_mark: str | None = None
    date_order: str | None = None
    trail: Trail = Trail()


class Taken(NamedTuple):
    """Records, one for each cell. A value is NaN where the sensor was heard and had none."""

    times: Times
    sensors: NDArray[np.int64]
    """By their rows in the roster."""
    values: NDArray[np.float64]


class Refused(NamedTuple):
    rows: range
    cause: str


def lines_of(text: str) -> list[str]:
    return io.StringIO(text, newline="").readlines()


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
    """How the sensors of one revision are read: their readings, or their `temperatures`."""

    def __init__(self, gauges: Gauges, temperatures: bool, warn: Callable[[str], None]) -> None:
        self.gauges = as_thermometers(gauges) if temperatures else gauges
        self.temperatures, self.warn = temperatures, warn
        self.name = "temperatures.csv" if temperatures else "readings.csv"
        self.markers = Markers(self.gauges.settings.readings, self.gauges.roster.channel_of)

    def held(self, lines: Sequence[str]) -> HeldFile:
        return HeldFile.of(self.name, "".join(lines).encode("utf-8-sig"))

    def worded(self, text: str, origin: str) -> str:
        text = _OF_AN_IMPORT.sub("", reworded(text) if self.temperatures else text)
        return origin + (text.removeprefix(self.name) if text.startswith(self.name) else f": {text}")


class LiveSource(CsvSource):
    """`opening` has a file's first lines. Raises UserError if they hold no head that can be read."""

    def __init__(self, opening: list[str], layout: LiveLayout, stated: ReadingsSettings) -> None:
        gauges, self._layout = layout.gauges, layout
        self._others = gauges.retired.union(stated.ignore or ())
        sensors = Index(gauges.names, "sensor", "sensors.csv", lambda name: True, self._others)
        self._kind = logger_format(layout.held(opening[:4]))
        if self._kind:
            opening, stated = _as_a_table(self._kind, opening, sensors, stated)
        super().__init__(layout.held(opening), sensors, stated)
        if not self.columns.clock:
            raise UserError(_UNDATED)
        if not self.columns.values:
            raise UserError(f"no column is named as a sensor; it has {', '.join(self._table.own_header[:8])}")
        self._head = opening[: self._table.head_lines]
        self.head_lines = len(self._head)
        self.has_records = bool(self._table.sample)
        """Until it has, further lines may belong to its head."""
        self.has_temperatures = self.columns.long and any(map(is_temperature, self.header))
        self._checked = False
        self._table.sample = self._sample = [
            row for row in self._table.sample if len(row) <= len(self.header)
        ]
        """Two first lines that ran together must not make all later ones look short."""

    def is_record(self, line: str) -> bool:
        return self._table.is_record(split_row([line], self._table.separator)[0])

    def heads_in(self, lines: Sequence[str]) -> Iterator[int]:
        """Where another head begins, as when a logger got a new program and wrote on in the same file."""
        table, clock = self._table, self.columns.clock[0]
        own = table.own_header[clock]
        for index, line in enumerate(lines):
            if _OF_A_HEADER.search(line, 0, 200) or own in line:
                for cells in (split_row([line], mark)[0] for mark in SEPARATORS if mark in line):
                    alike = cells[clock : clock + 1] == [own] != [""] and not table.is_record(cells)
                    if alike or header_rank(cells, self.sensors, ReadingsSettings())[:1] == (True,):
                        yield index - bool(index and logger_format(self._layout.held([lines[index - 1]])))
                        break

    def read(
        self, lines: Sequence[str], row: int, origin: str, habits: Habits, now_us: int
    ) -> Iterator[Taken | Refused]:
        """`row` is the number of the first line."""

        def attempt(part: range) -> list[Taken] | Refused:
            read = partial(self._read, lines[part.start : part.stop], row + part.start, origin)
            try:
                return read(habits, now_us)
            except UserError as error:
                if habits.decimal_mark or habits.date_order:
                    with suppress(UserError):  # If they can be read without, a damaged line taught those.
                        taken = read(Habits(trail=habits.trail), now_us)
                        habits.decimal_mark = habits.date_order = None
                        return taken
                rows = range(row + part.start, row + part.stop)
                return Refused(rows, self._layout.worded(str(error), origin))

        def hopeless(part: range) -> bool:
            trail, probes = habits.trail, part[:: -(-len(part) // PROBES)]
            refused = all(isinstance(attempt(range(each, each + 1)), Refused) for each in probes)
            habits.trail = trail
            return refused

        parts = [range(len(lines))]
        while parts:
            if not isinstance(found := attempt(part := parts.pop()), Refused):
                yield from found
            elif len(part) == 1 or (len(part) > PROBES and hopeless(part)):
                yield found
            else:
                parts += part[len(part) // 2 :], part[: len(part) // 2]

    def _read(self, lines: Sequence[str], row: int, origin: str, habits: Habits, now_us: int) -> list[Taken]:
        table, stated = self._table, self.stated
        numerals = _Lenient(table.separator, stated.decimal_mark or habits.decimal_mark, stated.missing or ())
        table.go_on_with(self._layout.held([*self._head, *lines]), row, numerals)
        if not self._sample:
            first = split_row(lines[:1], table.separator)[0]
            table.sample = [] if any(first[len(self.header) :]) else [first]
        self.stamps, self.notices, self.strangers = Written(), [], {}
        batches, taken = list(self.batches()), []
        if doubt := numerals.unproved():
            raise self.error(row, f"{doubt}; {SET_MARK}")
        if batches:
            self._check_units()
            times = self._times(batches, habits, now_us, row <= self.head_lines + 1)
            habits.decimal_mark = numerals.decimal_mark
            ends = np.cumsum([len(batch.rows) for batch in batches])
            taken = list(map(self._taken, batches, np.split(times, ends)))
        if numerals.word is not None:
            cure = f"if it marks no value, {how_to_add(stated, missing=[numerals.word[:40]])}"
            self.notices.append(f"{shown(numerals.word)} {NOT_A_NUMBER}, and so no reading; {cure}")
        for notice in chain(self.notices, self._unknown_names()):
            self._layout.warn(self._layout.worded(notice, origin))
        return taken

    def _check_units(self) -> None:
        if self._checked and not self.columns.units:
            return
        settings, roster, _ = self._layout.gauges
        channels, measures = settings.channels, roster.measures
        try:
            if self._layout.temperatures:
                require_celsius(self)
            labels = (
                (channels[roster.channel_of[n]].name, roster.names[n], unit)
                for n, unit in self.units()
                if measures[n]
            )
            self.notices += require_one_unit(self.path, labels, self.stated)
        finally:
            self._row_units.clear()
        self._checked = True

    def _unknown_names(self) -> Iterator[str]:
        passed, self.sensors.passed = self.sensors.passed, {}
        for names, refusal in passed.values():
            if refusal and not self._layout.temperatures and self._others.isdisjoint(names):
                yield refusal
        for name in sorted(self.strangers.keys() - self._others)[:1]:
            yield f"{self.sensors.why_not(name)}; to pass it over, {how_to_add(self.stated, ignore=[name])}"

    def _times(self, batches: list[Batch], habits: Habits, now_us: int, anew: bool) -> Times:
        """Of each row."""
        stated = structs.replace(self.stated, date_order=self.stated.date_order or habits.date_order)
        cells, numerals = list(self.stamps), Numerals(self._table.separator, stated.decimal_mark)
        step_us = self._layout.gauges.settings.round_slots * SECOND_US // SLOTS_PER_SECOND
        try:
            stamps = read_stamps(cells, self.label, stated, numerals, step_us)
            if not stamps.dated:
                raise BadStamp(0, f"is time elapsed, and {_UNDATED}")
            require(stamps.first <= now_us + AHEAD_US, _AHEAD)
        except BadStamp as bad:
            rows = (
                each.rows[n] for each in batches for n in np.flatnonzero(each.stamps == bad.index).tolist()
            )
            raise self.error(next(rows), f"the time {shown(cells[bad.index])} {bad.cause}") from None
        own = np.concatenate([batch.stamps for batch in batches])
        meanings = stamps.first[own], stamps.second[own]
        times, trail = habits.trail.continued(batches, meanings, now_us, AHEAD_US, self.columns.long, anew)
        if not stamps.zoned and now_us - times[-1] > BEHIND_US:
            self.notices.append(
                f"its times name no zone, and are old if they are UTC; {how_to_set('time_zone')}"
            )
        habits.date_order, habits.trail = stated.date_order or proved_order(cells, stated), trail
        return times

    def _taken(self, batch: Batch, times: Times) -> Taken:
        (settings, roster, _), markers = self._layout.gauges, self._layout.markers
        sensors = np.broadcast_to(batch.sensors, batch.values.shape)
        rows, known = np.nonzero(sensors >= 0)[0], sensors >= 0
        sensors, values = sensors[known], markers.blanked(batch.values[known])
        values = np.where(np.isfinite(values) & ~((values == LONG_NAN) & bool(self._kind)), values, np.nan)
        values = in_range(values, settings.channels, roster.channel_of[sensors])
        markers.see(values, sensors, np.asarray(batch.rows)[rows])
        for marker, channel in (
            markers.in_doubt() if np.isin(values.round(3), self.stated.doubted).any() else ()
        ):
            doubted = (values.round(3) == marker) & (roster.channel_of[sensors] == channel)
            values[doubted] = np.nan
            if doubted.any() and not (self._kind and abs(marker) == FP2_LIMIT):
                self.notices.append(f"taken as no reading: {markers.doubt(marker, [marker])}")
        return Taken(times[rows], sensors, values)


def _as_a_table(
    kind: str, opening: list[str], sensors: Index, stated: ReadingsSettings
) -> tuple[list[str], ReadingsSettings]:
    """A Campbell file without its title, and the settings that read it. A logger writes every field."""
    if kind.startswith("TOB"):
        raise UserError(f"this is a binary {kind} file; have the logger's software write TOA5")
    separator = max(SEPARATORS, key="".join(opening[:4]).count)
    rows = [split_row([line], separator)[0] for line in opening[:8]]
    top = next((row for row, cells in enumerate(rows) if set(map(heading, cells)) & set(CLOCKS)), None)
    if top is None:
        raise UserError(f"this {kind} file has no field TIMESTAMP")
    logger, headings = logger_of(next(filter(any, rows))), {}
    for column, cell in enumerate(rows[top], 1):
        names = (each for each in field_names(*logger, cell.strip()) if sensors.get(each) is not None)
        headings[column] = "time" if heading(cell) in CLOCKS else next(names, "")
    own = {"header_row": top + 1, "headings": headings | (stated.headings or {}), "uneven_rows": "cut"}
    return ["\n"] * top + opening[top:], structs.replace(stated, **dict.fromkeys(LAYOUT) | own)
