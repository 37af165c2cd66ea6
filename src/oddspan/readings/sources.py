"""Readings files, long or wide, as a stream of batches that all have one shape."""

import json
import re
import zlib
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import chain, compress
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.readings.columns import Columns, header_rank, holds_temperatures, role, sensor_and_unit
from oddspan.readings.numerals import Numerals
from oddspan.readings.records import Records
from oddspan.readings.roster import Index
from oddspan.readings.text import check_size, logger_format
from oddspan.readings.times import zones_in
from oddspan.readings.units import units_among
from oddspan.settings import limits
from oddspan.settings.schema import ReadingsSettings, how_to_add

RECENT_TIMES: Final = 2**18
_HALF: Final = re.compile(r"(?<![a-z])([ap])\.?m\b\.?")
_HOUR: Final = re.compile(r"(?:[\s,t_](?=\d\d?:|\d{6}$)|(?<=\d)t)(\d\d?)")


class Batch(NamedTuple):
    """Rows of a file. A row holds one value if the file is long, and one for each column if it is wide."""

    rows: Sequence[int] | NDArray[np.int64]
    rounds: NDArray[np.int64]
    """As the file gives them; empty if it has only times."""
    stamps: NDArray[np.int64]
    """Indices into the source's `stamps`; empty if the file has only rounds."""
    sensors: NDArray[np.int64]
    """Broadcasts to the shape of `values`. A name that is passed over is below 0: see `strangers`."""
    values: NDArray[np.float64]

    def stated(
        self, among: NDArray[np.bool_] | None = None
    ) -> tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.float64]]:
        """The index of the row, the sensor and the value of each cell that is not empty."""
        stated = ~np.isnan(self.values) & (
            self.sensors >= 0 if among is None else among & (self.sensors >= 0)
        )
        rows, sensors = np.broadcast_arrays(np.arange(len(stated))[:, None], self.sensors, stated)[:2]
        kept = selecting(stated.ravel())
        return rows.ravel()[kept], sensors.ravel()[kept], self.values.ravel()[kept]


def selecting(mask: NDArray[np.bool_]) -> NDArray[np.bool_] | slice:
    """An index that copies nothing in the usual case, in which all are wanted."""
    return slice(None) if mask.all() else mask


def _joined(date: str, time: str, *milliseconds: str) -> str:
    """A time may repeat its date, or bear the one that a program gives to a bare time of day."""
    date = re.sub(r"[ T]00:00(:00(\.0+)?)?$", "", date)
    if own := re.match(r"([^:]{5,}?)[\sT_]+(?=\d\d?:)", time):
        ours, theirs = (Counter(int(n[-2:]) for n in re.findall(r"\d+", each)) for each in (own[1], date))
        if re.search("1899|190[04]|1970", own[1]):
            time = time[own.end() :]
        elif theirs <= ours:
            date = ""
    whole = " ".join([date, time, *milliseconds]).strip()
    return re.sub(r"(?<=:\d\d:\d\d) (\d{1,3})$", lambda ms: f".{ms[1]:0>3}", whole)


def _joined_with_half(*cells: str) -> str:
    """A last cell of AM or PM is passed over if the time is in that half of the day without it."""
    if not (half := _HALF.fullmatch(cells[-1].lower())):
        return _joined(*cells)
    time = _joined(*cells[:-1]) if len(cells) > 2 else cells[0]
    if own := _HALF.search(time.lower()):
        halves = own[1]
    elif hour := _HOUR.search(time.lower()):
        halves = "p" if 12 <= int(hour[1]) < 24 else "a"
    else:
        halves = "ap" if re.fullmatch(r"-?\d+([.,]\d+)?", time) else ""
    return time if half[1] in halves else _joined(*cells)


def joined_time(cells: Sequence[str], stated: ReadingsSettings) -> str:
    """Takes a record's cells of a clock that has several columns."""
    return (_joined if "%I" in (stated.time_format or "") else _joined_with_half)(*cells)


class Written:
    """Times as a file writes them, numbered as they are met.

    Each reading may have its own, so the older ones are packed. One that comes again then gets a new number.
    """

    def __init__(self) -> None:
        self._packed: list[bytes] = []
        self._count = 0
        self._recent: dict[str, int] = {}

    def __iter__(self) -> Iterator[str]:
        for part in self._packed:
            yield from json.loads(zlib.decompress(part))
        yield from self._recent

    def numbered(self, cells: list[str]) -> NDArray[np.int64]:
        if len(self._recent) > RECENT_TIMES:
            self._packed.append(zlib.compress(json.dumps(list(self._recent)).encode(), 1))
            self._count += len(self._recent)
            self._recent = {}
        for cell in dict.fromkeys(cells):
            self._recent.setdefault(cell, self._count + len(self._recent))
        return np.fromiter(map(self._recent.__getitem__, cells), np.int64, len(cells))


class ReadingsSource(ABC):
    first_row = 1
    needless: tuple[str, ...] = ()
    """The settings that mean nothing for this kind of file."""

    def __init__(
        self, path: Path, header: list[str], record: Sequence[str], sensors: Index, stated: ReadingsSettings
    ) -> None:
        check_size(path, limits.MAX_READINGS_BYTES)
        self.path, self.header, self.sensors, self.stated = path, header, sensors, stated
        self.columns, self.numerals = Columns(path, header, record, sensors, stated), Numerals(",", ".")
        self.under = [""] * len(header)
        """Each column's unit, from the rows under the header."""
        self._described: list[list[str]] = [[]] * len(header)
        """All its cells in those rows."""
        self._row_units: Counter[tuple[str, str]] = Counter()
        """The names in a long file, with the units beside them."""
        self._row_kinds: set[tuple[str, str]] = set()
        self.notices, self.stamps = list(self.columns.notices), Written()
        self.strangers: dict[str, int] = {}
        """The number, below 0, of each name in a long file that is passed over."""
        self.other_zones: dict[int, set[str]] = {}
        """Once all is read: by row, the zones in which a joined download's title and the first's differ."""

    @property
    def label(self) -> list[str]:
        """The headings and units of the time."""
        whole = [column for column in self.columns.clock if role(self.header[column]) != "half"]
        return [part for column in whole for part in (self.header[column], self.under[column]) if part]

    def units(self) -> Iterator[tuple[int, str]]:
        """Once all is read: each sensor with each label that the file gives it."""
        for own, column in self.columns.of_sensors.items():
            labels = *self._described[column], sensor_and_unit(self.header[column], self.sensors)[1]
            yield from ((own, label) for label in units_among(labels, self.stated))
        for name, unit in self._row_units:
            if (sensor := self.sensors.get(name)) is not None:
                yield sensor, unit.strip()

    def heading_labels(self) -> Iterator[tuple[int, str]]:
        """Each sensor whose heading has more than its name, with that."""
        for own, column in self.columns.of_sensors.items():
            label = sensor_and_unit(self.header[column], self.sensors)[1]
            if label and label not in (self.stated.ignore_units or ()):
                yield own, label

    def subtracted(self) -> Iterator[tuple[int, str]]:
        """Once all is read: each sensor whose values it says are not raw, with their kind."""
        for name, kind in sorted(self._row_kinds):
            if kind.strip() in ("zeroed", "compensated") and (sensor := self.sensors.get(name)) is not None:
                yield sensor, kind.strip()

    def shared_units(self) -> list[str]:
        """The labels of a long file's whole column of values."""
        if not self.columns.long:
            return []
        column = self.columns.values[0]
        headed = re.split(r"[ _,(\[]+", self.header[column].rstrip(")]"), maxsplit=1)[1:]
        return units_among([*self._described[column], *headed], self.stated)

    def find(self, name: str) -> int:
        try:
            number = self.sensors.find(name)
        except LookupError as error:
            raise LookupError(f"{error}; to pass it over, {how_to_add(self.stated, ignore=[name])}") from None
        return number if number >= 0 else self.strangers.setdefault(name, ~len(self.strangers))

    def error(self, row: int, cause: str) -> UserError:
        return UserError(f"{self.path}, row {row}: {cause}")

    def numbered(self, *parts: list[str]) -> NDArray[np.int64]:
        """Takes the cells of the clock's columns."""
        if len(parts) > 1:
            return self.stamps.numbered([joined_time(x, self.stated) for x in zip(*parts, strict=True)])
        return self.stamps.numbered(parts[0] if parts else [])

    def unused(self) -> list[str]:
        keys, stated = self.needless, self.stated
        if not self.columns.clock:
            keys += ("time_format", "date_order", "am_pm") + ("time_zone",) * (not stated.start_time)
        return [f"not used, as it has nothing to apply to: {key}" for key in keys if getattr(stated, key)]

    @abstractmethod
    def batches(self) -> Iterator[Batch]: ...


class CsvSource(ReadingsSource):
    def __init__(self, path: Path, sensors: Index, stated: ReadingsSettings) -> None:
        if (kind := logger_format(path)) and not (kind == "TOA5" and holds_temperatures(path)):
            cure = "move it out of the site, and give it to `oddspan import-toa5`"
            raise UserError(f"{path} is a logger's {kind} file; {cure}")
        self.table = table = Records(path, stated, lambda cells: header_rank(cells, sensors, stated))
        super().__init__(path, table.header, next(iter(table.sample), []), sensors, stated)
        columns = self.columns
        clock = None if columns.by_rows else columns.clock[0] if columns.clock else columns.round
        names = all(sensors.get(table.own_header[column].strip()) is not None for column in columns.values)
        table.expect(clock, columns.values, max(columns.read) + 1, names)
        table.headings = list(map(role, table.header))
        self.first_row, self.numerals = table.first_row, table.numerals
        kept = [title not in (stated.ignore_units or ()) for title in table.under[0]]
        self._described = [[*compress(cells, kept)] for cells in table.under]
        self.under = ["".join(units_among(cells, stated)[:1]) for cells in table.under]

    def batches(self) -> Iterator[Batch]:
        columns = self.columns
        headings = [self.header[column] for column in columns.values]
        for rows in self.table.batches():
            own = (
                rows.look_up("sensor", self.find)[:, None]
                if columns.long
                else np.array([[*columns.of_sensors]], int)
            )
            values = rows.parse(list(chain.from_iterable(map(rows.at, columns.values))), headings)
            stamps = self.numbered(*(list(map(str.strip, rows.at(column))) for column in columns.clock))
            rounds = np.empty(0, np.int64) if columns.round is None else rows.rounds(rows.whole("round"))
            for column in columns.units:
                self._row_units.update(zip(rows.text("sensor"), rows.at(column), strict=True))
            for column in columns.kinds:
                self._row_kinds.update(zip(rows.text("sensor"), rows.at(column), strict=True))
            yield Batch(rows.numbers, rounds, stamps, own, values.T)
        self.notices += self.table.notices
        first = zones_in(list(chain.from_iterable(self.table.titles)))
        for row, title in self.table.later_titles.items():
            if (zones := zones_in(title)) - first:
                self.other_zones[row] = zones ^ first
