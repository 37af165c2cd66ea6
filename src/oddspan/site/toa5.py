"""Campbell Scientific TOA5 logger files, turned into a site's readings.

A file has four header rows: the logger, the field names, their units and their processing. A field is
taken for the sensor named `STATION.FIELD`, or else `FIELD`.
"""

import csv
import json
import math
import re
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from datetime import timedelta
from itertools import takewhile
from pathlib import Path
from statistics import multimode
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.site import limits
from oddspan.site.load import find_files
from oddspan.site.numerals import BadNumber
from oddspan.site.roster import Index, read_roster
from oddspan.site.settings import read_settings
from oddspan.site.table import Table, open_text, shown
from oddspan.site.times import BadStamp, earliest, rounds_of
from oddspan.site.write import write_csv

FP2_LIMIT: Final = 7999
"""The logger's two-byte format stores anything out of range as this, with either sign."""
TICKS_PER_SECOND: Final = 1000
MAX_CELLS: Final = 100_000_000
"""Rounds times sensors. An import is held in memory."""


@dataclass
class Logger:
    table: Table
    station: str
    units: list[str]
    rows: NDArray[np.int64]
    stamps: list[str]
    values: dict[int, NDArray[np.float64]]
    """By column, for the fields that hold numbers."""
    faults: dict[int, UserError]
    """By column, why the other fields do not."""


def read_logger(path: Path) -> Logger:
    # Loggers write units in whatever encoding their program was typed in; only units are affected.
    table = Table(path, ["timestamp"], errors="replace")
    with open_text(path, errors="replace") as file:
        first = next(csv.reader([file.readline(10_000)], delimiter=table.separator))
    if len(first) < 2 or first[0].strip().upper() != "TOA5" or table.header_row != 2:
        raise UserError(f"{path} is not a TOA5 file: it must begin with a TOA5 row, and then the field names")
    fields = [column for column, name in enumerate(table.headings) if name not in ("timestamp", "record", "")]
    units, numbers, stamps = [""] * len(table.header), list[int](), list[str]()
    parts: dict[int, list[NDArray[np.float64]]] = {column: [] for column in fields}
    faults: dict[int, UserError] = {}
    for rows in table.batches():
        # The rows of units and of processing have no time in them. The second is blank for some tables.
        heads = [] if stamps else rows.text("timestamp")[:2]
        skip = len(list(takewhile(lambda cell: not re.search(r"\d", cell), heads)))
        if skip and heads[0]:
            units = [_printable(cell) for cell in rows.cells[: len(units)]]
        numbers += rows.numbers[skip:]
        stamps += rows.text("timestamp")[skip:]
        for column in list(parts):
            cells = rows.at(column)[skip:]
            try:
                parts[column].append(table.numerals.parse(cells))
            except BadNumber as bad:
                cause = f"{table.header[column]} {shown(cells[bad.index])} {bad.cause}"
                faults[column] = rows.error(skip + bad.index, cause)
                del parts[column]
    if not stamps:
        raise UserError(f"{path} has no records")
    values = {column: np.concatenate(batches) for column, batches in parts.items()}
    return Logger(table, first[1].strip(), units, np.array(numbers), stamps, values, faults)


def import_toa5(
    folder: Path, paths: list[Path], every_s: float | None = None, replace: bool = False
) -> list[str]:
    """Write the folder's readings.csv, and the rest of a site if it has none. Returns a report."""
    files = find_files(folder) if folder.exists() else {}
    old = [files[name] for name in ("readings.csv", "readings.parquet") if name in files]
    if old and not replace:
        raise UserError(f"{old[0]} exists already; add --replace to overwrite it")
    if files and (
        absent := [name for name in ("site.toml", "sensors.csv", "gateways.csv") if name not in files]
    ):
        raise UserError(f"{folder} has no {absent[0]}; name a whole site, or a new folder")
    loggers = [read_logger(path) for path in paths]
    names = _roster_names(files) if files else list(_units(loggers))
    columns, report = _match_fields(loggers, names)
    sensors = sorted({sensor for matched in columns for sensor in matched.values()})
    ticks = _ticks(loggers)
    interval = _usual_interval(ticks) if every_s is None else round(every_s * TICKS_PER_SECOND)
    rounds = round(max(int(each.max()) for each in ticks) / interval) + 1
    if rounds > limits.MAX_ROUNDS or rounds * len(sensors) > MAX_CELLS:
        raise UserError(
            f"these records span {rounds:,} rounds of {interval / TICKS_PER_SECOND:g} s; "
            f"an import holds at most {limits.MAX_ROUNDS:,} rounds and {MAX_CELLS:,} readings. "
            "Check the timestamps, or raise --every"
        )
    table, out_of_range, passed_over = np.full((rounds, len(sensors)), np.nan), 0, 0
    for place, sensor in enumerate(sensors):
        sources = [
            (i, column) for i, matched in enumerate(columns) for column, to in matched.items() if to == sensor
        ]
        at, values = _series([(loggers[i], column, ticks[i]) for i, column in sources])
        # A field that holds anything larger is not in the two-byte format, so its 7999 is a value.
        clipped = (np.abs(values) == FP2_LIMIT) & ~(np.isfinite(values) & (np.abs(values) > FP2_LIMIT)).any()
        clipped |= np.isinf(values)
        number = np.rint(at / interval).astype(np.int64)
        nearest = np.argsort(np.abs(at - number * interval), kind="stable")
        nearest = nearest[np.unique(number[nearest], return_index=True)[1]]
        table[number[nearest], place] = np.where(clipped, np.nan, values)[nearest]
        out_of_range += int(clipped[nearest].sum())
        passed_over += len(at) - len(nearest)
    if not files:
        _write_outline(folder, loggers, table)
        report.append("Wrote an outline of a site too: edit its positions, channels and queries.")
    start = earliest([stamp for logger in loggers for stamp in logger.stamps]).replace(tzinfo=None)
    step = timedelta(seconds=interval / TICKS_PER_SECOND)
    rows = (
        [number, start + number * step, *("" if math.isnan(v) else v for v in row.tolist())]
        for number, row in enumerate(table)
    )
    write_csv(folder / "readings.csv", ["round", "time", *(names[sensor] for sensor in sensors)], rows)
    for path in old:
        if not path.samefile(folder / "readings.csv"):
            path.unlink()
    return [
        f"Wrote {rounds:,} rounds of {len(sensors):,} sensors to {folder / 'readings.csv'}.",
        f"One round is {interval / TICKS_PER_SECOND:,g} s of the logger's time.",
        f"No reading: {int(np.isnan(table).sum()):,}, of which ±7999 or INF: {out_of_range:,}.",
        *([f"Passed over for a record nearer to the round: {passed_over:,}."] if passed_over else []),
        *report,
    ]


def _roster_names(files: dict[str, Path]) -> list[str]:
    roster = read_roster(
        files["sensors.csv"], files["gateways.csv"], read_settings(files["site.toml"]).channels
    )
    return roster.names[: len(roster.channel_of)]


def _units(loggers: list[Logger]) -> dict[str, str]:
    """A sensor's name for each field that holds numbers, and its unit."""
    several = len({logger.station for logger in loggers}) > 1
    return {
        f"{logger.station}." * several + logger.table.header[column]: logger.units[column]
        for logger in loggers
        for column in logger.values
    }


def _match_fields(loggers: list[Logger], names: list[str]) -> tuple[list[dict[int, int]], list[str]]:
    """For each file, the sensor of each column that has one; and a report of what has no match."""
    index, columns, report = Index(names, "sensor", "sensors.csv"), [], []
    for logger in loggers:
        matched, skipped = dict[int, int](), []
        for column in sorted([*logger.values, *logger.faults]):
            field = logger.table.header[column]
            for name in (f"{logger.station}.{field}", field):
                with suppress(LookupError):
                    matched.setdefault(column, index.find(name))
            if column not in matched:
                skipped.append(field)
            elif column in logger.faults:
                raise logger.faults[column]
        if not matched:
            fields = ", ".join(skipped[:8])
            raise UserError(f"{logger.table.path}: no field of numbers is named as a sensor; it has {fields}")
        if skipped:
            report.append(f"{logger.table.path}: skipped, as no sensor has their names: {', '.join(skipped)}")
        columns.append(matched)
    if unfed := sorted(set(range(len(names))).difference(*(matched.values() for matched in columns))):
        report.append(f"Sensors with no field: {len(unfed):,}, such as {names[unfed[0]]}.")
    return columns, report


def _ticks(loggers: list[Logger]) -> list[NDArray[np.int64]]:
    """Each record's time since the earliest of all."""
    try:
        tick_of = rounds_of([stamp for logger in loggers for stamp in logger.stamps], 1 / TICKS_PER_SECOND)
    except BadStamp as bad:
        logger = next(logger for logger in loggers if bad.stamp in logger.stamps)
        row = logger.rows[logger.stamps.index(bad.stamp)]
        raise logger.table.error(row, f"TIMESTAMP {shown(bad.stamp)} {bad.cause}") from None
    return [np.array([tick_of[stamp] for stamp in logger.stamps]) for logger in loggers]


def _usual_interval(ticks: list[NDArray[np.int64]]) -> int:
    """The commonest gap between records, in the file that records most often."""
    gaps = [np.diff(np.unique(each)) for each in ticks]
    if not any(map(len, gaps)):
        gaps = [np.diff(np.unique(np.concatenate(ticks)))]
    commonest = [min(multimode(each.tolist())) for each in gaps if len(each)]
    return min(commonest, default=TICKS_PER_SECOND)


def _series(
    fields: list[tuple[Logger, int, NDArray[np.int64]]],
) -> tuple[NDArray[np.int64], NDArray[np.float64]]:
    """One sensor's times and values. Downloads may overlap, so long as they agree."""
    at = np.concatenate([ticks for _, _, ticks in fields])
    values = np.concatenate([logger.values[column] for logger, column, _ in fields])
    times, first, group = np.unique(at, return_index=True, return_inverse=True)
    earlier = values[first][group]
    for clash in np.flatnonzero((values != earlier) & ~(np.isnan(values) & np.isnan(earlier)))[:1]:
        records = [(logger, column, row) for logger, column, _ in fields for row in logger.rows]
        (logger, column, row), (other, _, other_row) = records[clash], records[first[group[clash]]]
        where = f"{other.table.path}, row {other_row}"
        raise logger.table.error(
            row, f"{logger.table.header[column]} has another value for this time in {where}"
        )
    return times, values[first]


def _write_outline(folder: Path, loggers: list[Logger], table: NDArray[np.float64]) -> None:
    """A channel for each unit, and every sensor beside one gateway."""
    units = _units(loggers)
    channel_of = [unit.lower() or "other" for unit in units.values()]
    counts = Counter(channel_of)
    if len(counts) > limits.MAX_CHANNELS:
        raise UserError(
            f"the fields have {len(counts)} units, and a site at most {limits.MAX_CHANNELS} channels"
        )
    lines = [
        f"name = {_quoted(loggers[0].station)}",
        "round_seconds = 30",
        "",
        "[radio]",
        "range_m = 90",
        "loss = 0.05",
    ]
    for name, count in counts.items():
        largest = np.nan_to_num(np.abs(table[:, [channel == name for channel in channel_of]])).max()
        resolution = 10.0 ** max(-3, math.ceil(math.log10(max(largest, 1) / 2**30)))
        unit = list(units.values())[channel_of.index(name)]
        lines += [
            "",
            f"[channels.{_quoted(name)}]",
            f"unit = {_quoted(unit)}",
            f"resolution = {resolution:g}",
        ]
        lines += [f"k = {min(max(count // 20, 1), 10)}", "top = 3"]
    roster = (
        (name, channel, row, 0, 0) for row, (name, channel) in enumerate(zip(units, channel_of, strict=True))
    )
    write_csv(folder / "sensors.csv", ["sensor", "channel", *"xyz"], roster)
    write_csv(folder / "gateways.csv", ["gateway", *"xyz"], [("gateway 1", len(units) / 2, 5, 0)])
    (folder / "site.toml").write_text("\n".join(lines) + "\n", encoding="utf-8")


def _printable(text: str) -> str:
    kept = (
        letter if letter.isprintable() and letter != "\ufffd" else "?" for letter in " ".join(text.split())
    )
    return "".join(kept)[:40].strip()


def _quoted(text: str) -> str:
    return json.dumps(text, ensure_ascii=False)
