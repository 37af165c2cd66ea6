"""Campbell Scientific logger files, turned into a site's readings.

A logger is known by its station's name and its serial number. A field is taken for the sensor named
`STATION-SERIAL.FIELD`, or else `STATION.FIELD`, or else `FIELD`.
"""

import math
from collections.abc import Iterator
from itertools import combinations
from pathlib import Path
from tempfile import TemporaryFile
from typing import Final, NamedTuple

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from oddspan.downloads.outline import write_outline
from oddspan.errors import UserError
from oddspan.readings.autumn import NEAR_US, RepeatedHour
from oddspan.readings.cells import Cells, Clash
from oddspan.readings.clock import read_stamps
from oddspan.readings.columns import role
from oddspan.readings.dates import NOT_A_TIME
from oddspan.readings.interval import NoGrid, SensorTimes
from oddspan.readings.logger_file import FP2_LIMIT, LAYOUT, LoggerFile, field_names, read_logger_file
from oddspan.readings.numerals import is_number
from oddspan.readings.roster import TOTALS, Index, read_roster
from oddspan.readings.text import shown
from oddspan.readings.timeline import SET_BACK, Timeline, lay_out, why_twice
from oddspan.readings.times import SECOND_US, BadStamp, Times, as_datetime, seconds
from oddspan.readings.units import require_one_unit
from oddspan.readings.writing import write_csv
from oddspan.settings.file import read_settings, readings_settings
from oddspan.settings.schema import ReadingsSettings
from oddspan.site.load import find_files

MAX_CELLS: Final = 100_000_000
"""Rounds times sensors. An import is held in memory."""


class Field(NamedTuple):
    file: int
    column: int


def import_toa5(
    folder: Path,
    paths: list[Path],
    every_s: float | None = None,
    replace: bool = False,
    **options: str | None,
) -> list[str]:
    """Write the folder's readings.csv, and the rest of a site if it has none. Returns a report.

    The `options` overrule the site's `[readings]`.
    """
    files = find_files(folder) if folder.exists() else {}
    old = [files[name] for name in ("readings.csv", "readings.parquet") if name in files]
    for path in (folder / "readings.csv", *old):
        if path.exists() and any(each.exists() and path.samefile(each) for each in paths):
            raise UserError(f"the import would overwrite {path}, which it reads; move that out of the site")
    if old and not replace:
        raise UserError(f"{old[0]} exists already; add --replace to overwrite it")
    stated, channels = _site(folder, files) if files else (ReadingsSettings(), {})
    for key in LAYOUT:
        if getattr(stated, key):
            raise UserError(f"{files['site.toml']} sets {key}, which would misread the import; take it out")
    asked = readings_settings("the option", {key: value for key, value in options.items() if value})
    given = {key: getattr(asked, key) for key, value in options.items() if value}
    settings = structs.replace(stated, interval_seconds=every_s or stated.interval_seconds, **given)
    job = _Import([read_logger_file(path, settings) for path in paths])
    fields = job.match(list(channels) or job.new_names())
    timeline, values = job.place(fields, settings)
    units = {name: job.unit(name, own) for name, own in fields.items()}
    if files:
        labels = ((channels[name], name, unit) for name, unit in units.items())
        job.notes += require_one_unit(files["sensors.csv"], labels, stated)
    else:
        write_outline(folder, job.files[0].station, units, values)
        job.notes.append("wrote an outline of a site too: edit its positions, channels and queries")
    rows = _rows(timeline, values, job.zoned, stated.decimal_mark or ".")
    write_csv(
        folder / "readings.csv", ["round", "time", *_headings(units)], rows, marked=bool(stated.encoding)
    )
    for path in old:
        if not path.samefile(folder / "readings.csv"):
            path.unlink()
    return [
        f"Wrote {len(values):,} rounds of {len(fields):,} sensors to {folder / 'readings.csv'}.",
        f"One round is {seconds(timeline.interval_us)} of the logger's time.",
        f"No reading: {int(np.isnan(values).sum()):,}; records of ±7999 or INF: {job.out_of_range:,}.",
        *(f"Note: {note}" for note in job.notes),
    ]


def _site(folder: Path, files: dict[str, Path]) -> tuple[ReadingsSettings, dict[str, str]]:
    """What the site states of its readings, and the channel of each sensor."""
    for name in ("site.toml", "sensors.csv", "gateways.csv"):
        if name not in files:
            raise UserError(f"{folder} has no {name}; name a whole site, or a new folder")
    settings = read_settings(files["site.toml"])
    roster = read_roster(files["sensors.csv"], files["gateways.csv"], settings)
    listed = zip(roster.names, roster.channel_of, roster.measures, strict=False)
    return settings.readings, {name: settings.channels[at].name for name, at, measures in listed if measures}


def _headings(units: dict[str, str]) -> list[str]:
    """A sensor that is named like one of the file's own columns is told from it by its unit."""
    return [f"{name}, {units[name] or '-'}" if role(name) in ("sensor", "round") else name for name in units]


def _rows(timeline: Timeline, values: NDArray[np.float64], zoned: bool, mark: str) -> Iterator[list[object]]:
    for number, row in enumerate(values):
        time = as_datetime(timeline.start_us + number * timeline.interval_us)
        cells = ("" if math.isnan(value) else repr(value).replace(".", mark) for value in row.tolist())
        yield [number, time if zoned else time.replace(tzinfo=None), *cells]


class _Import:
    def __init__(self, files: list[LoggerFile]) -> None:
        self.notes = [f"{file.table.path}: {notice}" for file in files for notice in file.table.notices]
        self.notes += [f"{file.table.path} has no records" for file in files if not file.rows]
        self.files = [file for file in files if file.rows]
        if not self.files:
            raise UserError(f"{files[0].table.path} has no records")
        self.zoned, self.out_of_range = False, 0
        self._times: list[Times] = []
        """By file."""

    def new_names(self) -> list[str]:
        """A sensor for each field of numbers, under the shortest name that tells the loggers apart."""
        loggers = {(file.station, file.serial) for file in self.files}
        names = []
        for file in self.files:
            shared = sum(station == file.station for station, _ in loggers) > 1
            choice = 0 if shared else 1 if len(loggers) > 1 else 2
            ways = (_names(file, column) for column in file.fields if column not in file.text)
            names += [each[1] if each[choice].casefold() in TOTALS else each[choice] for each in ways]
        return list(dict.fromkeys(names))

    def match(self, names: list[str]) -> dict[str, list[Field]]:
        """The fields of each sensor that has any, in roster order."""
        index, fields = Index(names, "sensor", "sensors.csv"), dict[int, list[Field]]()
        for number, file in enumerate(self.files):
            header, skipped, matched = file.table.header, [], dict[int, int]()
            for column in file.fields:
                sensor = next((s for s in map(index.get, _names(file, column)) if s is not None), None)
                if sensor is None:
                    skipped.append(header[column] + " (text)" * (column in file.text))
                elif column in file.faults:
                    raise file.faults[column]
                elif matched.setdefault(sensor, column) != column:
                    both = f"{header[matched[sensor]]!r} and {header[column]!r}"
                    raise file.table.error(file.table.header_row, f"{both} would both feed {names[sensor]!r}")
                else:
                    fields.setdefault(sensor, []).append(Field(number, column))
            if not matched:
                found = ", ".join(skipped[:8])
                raise UserError(
                    f"{file.table.path}: no field of numbers is named as a sensor; it has {found}"
                )
            if skipped:
                self.notes.append(f"{file.table.path}: fields that feed no sensor: {', '.join(skipped)}")
        if unfed := [name for sensor, name in enumerate(names) if sensor not in fields]:
            self.notes.append(f"sensors with no field: {len(unfed):,}, such as {unfed[0]}")
        return {names[sensor]: fields[sensor] for sensor in sorted(fields)}

    def unit(self, name: str, fields: list[Field]) -> str:
        found = {self.files[file].unit(column): self.files[file].table.path for file, column in fields}
        found.pop("", None)
        if len(found) > 1:
            where = " and ".join(f"{unit!r} in {path}" for unit, path in found.items())
            raise UserError(f"{name} is in {where}; convert one, or import them apart")
        return next(iter(found), "")

    def place(
        self, fields: dict[str, list[Field]], settings: ReadingsSettings
    ) -> tuple[Timeline, NDArray[np.float64]]:
        """The grid, and a row of values for each round."""
        groups: dict[tuple[int, ...], list[str]] = {}
        for name, own in fields.items():
            groups.setdefault(tuple(field.file for field in own), []).append(name)
        timeline = self._timeline(groups, settings)
        rounds = max(int(timeline.rounds(times).max()) for times in self._times) + 1
        if rounds * len(fields) > MAX_CELLS:
            raise UserError(
                f"these records span {rounds:,} rounds of {seconds(timeline.interval_us)}, and an import "
                f"holds at most {MAX_CELLS:,} readings. Check the timestamps, or raise --every"
            )
        with TemporaryFile() as scratch:
            cells = Cells(scratch, timed=True)
            for sensor, own in enumerate(fields.values()):
                self._put(cells, sensor * rounds, timeline, own)
            values = np.column_stack([cells.values(n * rounds, rounds) for n in range(len(fields))])
        if cells.passed_over:
            self.notes.append(f"values passed over for one nearer to the round: {cells.passed_over:,}")
        return timeline, values

    def _timeline(self, groups: dict[tuple[int, ...], list[str]], settings: ReadingsSettings) -> Timeline:
        """`groups` has each set of files that feed one sensor, with such sensors' names."""
        cells = [stamp for file in self.files for stamp in file.stamps]
        owners = np.repeat(np.arange(len(self.files)), [len(file.rows) for file in self.files])
        records = np.concatenate([file.records for file in self.files])
        try:
            if is_number(cells[0]):
                raise BadStamp(0, NOT_A_TIME)
            stamps = read_stamps(cells, [], settings, self.files[0].table.numerals, SECOND_US)
            times, self.zoned, hours = stamps.first.copy(), stamps.zoned, []
            for run in _runs(self.files, records, stamps.first):
                # Downloads that overlap hold a record twice.
                order = records[run] if self.files[owners[run[0]]].counts_up else run
                _, firsts, places = np.unique(order, return_index=True, return_inverse=True)
                hour = RepeatedHour(stamps, run[firsts], np.zeros_like(firsts))
                times[run] = hour.times[places]
                hours.append((hour, run[firsts]))
            stamps.first[:] = times
            self._times = np.split(times, np.flatnonzero(np.diff(owners)) + 1)
            series = [
                SensorTimes(np.unique(np.concatenate([self._times[file] for file in group])), len(names))
                for group, names in groups.items()
            ]
            stated_us = round((settings.interval_seconds or 0) * SECOND_US)
            timeline, notices = lay_out(stamps, series, stated_us, 0)
            for hour, own in hours:
                try:
                    hour.require_told(timeline)
                except BadStamp as bad:
                    cure = "; or join the files into one, oldest first" * (len(self.files) > 1)
                    raise BadStamp(own[bad.index], bad.cause + cure) from None
            counting_on = np.diff(records) == 1
            for index in np.flatnonzero(counting_on & (np.diff(owners) == 0) & (np.diff(times) < 0)).tolist():
                raise BadStamp(index + 1, f"is before the record above it: correct the times; or {SET_BACK}")
        except NoGrid as no_grid:
            raise UserError(f"{self.files[0].table.path}: {no_grid}") from None
        except BadStamp as bad:
            row = [row for file in self.files for row in file.rows][bad.index]
            cause = f"TIMESTAMP {shown(cells[bad.index])} {bad.cause}"
            raise self.files[owners[bad.index]].table.error(row, cause) from None
        self.notes += notices
        if not self.zoned:
            self.notes.append(
                "the times are taken as UTC; if they are local, import again with --time-zone and --replace."
                " If a cluster has played some by then, `up` will ask which record comes next"
            )
        for group, names in groups.items():
            self._keep_loggers_apart(group, names[-1])
        return timeline

    def _keep_loggers_apart(self, group: tuple[int, ...], name: str) -> None:
        """Two loggers may feed one sensor only one after the other, as when a logger is replaced."""
        spans: dict[str, list[int]] = {}
        for number in group:
            file, times = self.files[number], self._times[number]
            spans.setdefault(f"{file.station}-{file.serial}", []).extend((times.min(), times.max()))
        for (one, ones), (other, others) in combinations(spans.items(), 2):
            if min(ones) <= max(others) and min(others) <= max(ones):
                raise UserError(
                    f"the loggers {one} and {other} both feed {name!r} at the same time; "
                    f"give each its own sensors, named as {one}.FIELD"
                )
        if len(spans) > 1:
            self.notes.append(f"{name} and its like are fed by one logger after another: {', '.join(spans)}")

    def _put(self, cells: Cells, start: int, timeline: Timeline, fields: list[Field]) -> None:
        times = np.concatenate([self._times[file] for file, _ in fields])
        values = np.concatenate([self.files[file].values[column] for file, column in fields])
        # A field that holds anything larger is not in the two-byte format, so its 7999 is a value.
        two_bytes = not (np.isfinite(values) & (np.abs(values) > FP2_LIMIT)).any()
        clipped = np.isinf(values) | (two_bytes & (np.abs(values) == FP2_LIMIT))
        self.out_of_range += len(np.unique(times[clipped]))
        kept = np.flatnonzero(~clipped & ~np.isnan(values))
        try:
            cells.put(start + timeline.rounds(times[kept]), timeline.nearness(times[kept]), values[kept])
        except Clash as clash:
            records = [(self.files[n], column, i) for n, column in fields for i in range(len(self._times[n]))]
            file, column, index = records[kept[clash.index]]
            earlier = kept[(times[kept] == times[kept[clash.index]]).argmax()]
            other, _, first = records[earlier]
            cause = (
                f"{file.table.header[column]} has another value for this time in {other.table.path}, "
                f"row {other.rows[first]}: {values[earlier]} there, and {values[kept[clash.index]]} here"
            )
            altered = file.records[index] == other.records[first] >= 0
            cure = (
                "they are one record, so delete the altered row" if altered else why_twice(file.stamps[index])
            )
            raise file.table.error(file.rows[index], f"{cause}; {cure}") from None


def _runs(files: list[LoggerFile], records: NDArray[np.int64], times: Times) -> list[NDArray[np.int64]]:
    """The rows of all files, in groups through which one table's `RECORD` counts on without a gap."""
    rows = np.split(np.arange(len(records)), np.cumsum([len(file.rows) for file in files[:-1]], dtype=int))
    runs: list[list[NDArray[np.int64]]] = []
    tables: dict[tuple[str, ...], list[list[NDArray[np.int64]]]] = {}

    def continues(last: NDArray[np.int64], own: NDArray[np.int64]) -> bool:
        _, ours, theirs = np.intersect1d(records[own], records[last], return_indices=True)
        follows = records[own[0]] == records[last[-1]] + 1 and abs(times[own[0]] - times[last[-1]]) <= NEAR_US
        return np.array_equal(times[own[ours]], times[last[theirs]]) if len(ours) else follows

    for file, own in sorted(zip(files, rows, strict=True), key=lambda each: each[0].records[0]):
        alike = tables.setdefault((*file.table.title, *file.table.header), []) if file.counts_up else []
        # Each run ends with the file that reaches furthest.
        if run := next((run for run in reversed(alike) if continues(run[-1], own)), None):
            run.insert(len(run) - int(records[own[-1]] < records[run[-1][-1]]), own)
        else:
            alike.append(run := [own])
            runs.append(run)
    return list(map(np.concatenate, runs))


def _names(file: LoggerFile, column: int) -> tuple[str, str, str]:
    return field_names(file.station, file.serial, file.table.header[column])
