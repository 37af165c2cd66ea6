"""A readings file in any order and layout, copied to a file of values with a row for each round.

The site's file is read once, in batches, and a host then fetches its part of one row each round. A
`Contents` and its length follow the last row. Values stay as they are written, as a revision may change
any zero or resolution.
"""

from collections import deque
from collections.abc import Callable, Iterator
from datetime import datetime
from functools import lru_cache
from hashlib import sha256
from typing import IO, Final, NamedTuple

import numpy as np
from msgspec import Struct, msgpack, structs
from numpy.typing import ArrayLike, NDArray

from oddspan.errors import UserError
from oddspan.readings.cells import Cells, Clash, by_region, cell_type, values_of
from oddspan.readings.clock import start_of
from oddspan.readings.markers import Markers
from oddspan.readings.numerals import SET_MARK
from oddspan.readings.roster import Passed, Roster, some
from oddspan.readings.sealed import BLOCK_BYTES, SealedFile
from oddspan.readings.slow import slow_sensors, unstated
from oddspan.readings.sources import Batch, ReadingsSource, selecting
from oddspan.readings.text import shown
from oddspan.readings.timed import TimedReadings
from oddspan.readings.timeline import Timeline, why_twice
from oddspan.readings.times import SECOND_US, Times, as_datetime
from oddspan.readings.units import beside_units, common_labels, known_units, require_one_unit
from oddspan.settings import limits
from oddspan.settings.relays import RELAY
from oddspan.settings.schema import SLOTS_PER_SECOND, SiteSettings, how_to_add, how_to_set
from oddspan.settings.values import Readings, in_range, to_steps

ANEW: Final = "that needs a new data folder"
_STRANGER_ROUNDS: Final = 8
_BLOCK_BYTES: Final = 2**20
_RECORD: Final = np.dtype(
    [("place", "i8"), ("value", "f8"), ("nearness", "u4"), ("row", "u4"), ("stamp", "u4")]
)


class Contents(Struct):
    rounds: int
    notices: list[str]
    start: datetime | None = None
    interval_s: float | None = None
    timeline: Timeline | None = None
    """None if the file has no times."""
    heard: bool = False
    """Whether any sensor has any reading."""
    passed: dict[str, Passed] = {}
    layout: bytes = b""
    """A digest of which rounds have readings. It changes if a time zone moves only some of the records."""
    zones: list[tuple[int, str]] = []
    """Each round from which the records are in another zone, and its `zone_name`. Empty without dates."""
    inferred: bool = False
    """Whether the interval is the records' own pace, as neither the site nor the file states one."""
    early_us: int = 0
    """By how much its last record comes before the time of its round."""
    units: dict[str, list[int]] = {}
    """The sensors of each label that is known to be a unit, or that a whole channel has."""
    beside_units: dict[str, list[int]] = {}
    """The sensors of each unknown label, where others of their channel have a known unit in its place."""
    heading_labels: dict[int, str] = {}
    subtracted: dict[int, str] = {}
    """Both go by sensor, as in `ReadingsSource`."""
    has_spare_values: bool = False
    """Whether any value is passed over for one that is nearer to its round."""

    @property
    def is_lone(self) -> bool:
        """Whether it has a single record, which shows no interval."""
        return self.inferred and self.rounds == 1

    def paced(self, interval_s: float) -> "Contents":
        """With a lone record's round made at least so long."""
        if not (self.is_lone and (own := self.timeline)):
            return self
        interval_us = max(own.interval_us, round(interval_s * SECOND_US))
        return structs.replace(self, timeline=Timeline(own.start_us, interval_us))


class RecordBlock(NamedTuple):
    """A row for each of some rounds."""

    values: NDArray[np.float64]
    offsets_us: Times
    """How long after its round's time each reading was taken. It means nothing where there is none."""


class ReadingsSpool:
    def __init__(self, file: SealedFile, sensors: int) -> None:
        size = int.from_bytes(file.read_at(file.size - 8, 8))
        self.contents = msgpack.decode(file.read_at(file.size - 8 - size, size), type=Contents)
        self._file, self._sensors = file, sensors
        self._cell = cell_type(self.contents.timeline is not None)

    def readings(self, nodes: ArrayLike) -> Readings:
        numbers = np.asarray(nodes, np.int64)
        is_sensor = numbers < self._sensors
        sensors = numbers[is_sensor]
        first, last = (int(sensors.min()), int(sensors.max())) if len(sensors) else (0, 0)
        rounds, size = self.contents.rounds, self._cell.itemsize
        rows = max(1, BLOCK_BYTES // (self._sensors * size))

        @lru_cache(1)
        def part(row: int) -> NDArray[np.float64]:
            """A small site has many rounds in each block, which is checked whenever it is read."""
            start, stop = (
                row * self._sensors + first,
                (min(row + rows, rounds) - 1) * self._sensors + last + 1,
            )
            return values_of(
                np.frombuffer(self._file.read_at(start * size, (stop - start) * size), self._cell)
            )

        def in_round(number: int) -> NDArray[np.float64]:
            steps = np.full(len(numbers), np.nan)
            if 0 <= number < rounds:
                steps[is_sensor] = part(number - number % rows)[
                    number % rows * self._sensors - first + sensors
                ]
            return steps

        return in_round

    def blocks(self, sensors: NDArray[np.int64]) -> Iterator[RecordBlock]:
        """Their readings in every round, some rows at a time."""
        rounds, row_bytes = self.contents.rounds, self._sensors * self._cell.itemsize
        step, listed = max(1, _BLOCK_BYTES // row_bytes), sensors < self._sensors
        for first in range(0, rounds, step):
            data = self._file.read_at(first * row_bytes, min(step, rounds - first) * row_bytes)
            cells = np.frombuffer(data, self._cell).reshape(-1, self._sensors)
            cells, timeline = cells.take(sensors, axis=1, mode="clip"), self.contents.timeline
            yield RecordBlock(
                np.where(listed, values_of(cells), np.nan),
                timeline.offsets_at(cells["nearness"]) if timeline else np.zeros(cells.shape, np.int64),
            )


class SpoolWriter:
    """`within` are the rounds of an earlier spool, which this one must keep to."""

    def __init__(
        self,
        source: ReadingsSource,
        roster: Roster,
        settings: SiteSettings,
        file: IO[bytes],
        within: Contents | None,
    ) -> None:
        self._within, self._beyond, self._settings = within, 0, settings
        self._source, self._roster, self._channels, self._file = source, roster, settings.channels, file
        self._sensors = len(roster.zero)
        self._resolution = np.array([channel.resolution for channel in self._channels])[roster.channel_of]
        self._stated, self._timed = settings.readings, None
        if source.columns.clock or source.columns.by_rows:
            round_seconds = settings.round_slots / SLOTS_PER_SECOND
            grid = within.timeline if within else None
            self._timed = TimedReadings(source, self._sensors, settings.readings, round_seconds, grid)
        if within and (within.timeline is None) != (self._timed is None):
            raise UserError(f"{source.path}: rounds cannot begin or cease to go by its times; {ANEW}")
        self._cells = Cells(file, self._timed is not None)
        self._markers = Markers(settings.readings, roster.channel_of)
        self._stranger_rounds: dict[int, deque[tuple[int, int]]] = {}
        """The last rounds of each name that is passed over, and their rows."""
        self._sizes = np.zeros((len(self._channels), 4, 2), bool)
        """Whether each channel has values below 1, 100, 1,000 and beyond: whole ones, and others."""
        self._rounds = 0
        self._out_of_range = 0
        self._first_out_of_range = ""
        self._counts = np.zeros(self._sensors, np.int64)
        """Of each sensor's readings."""
        self._round_heard = np.zeros(limits.MAX_ROUNDS, bool)

    def _records(self, reopen: Callable[[], ReadingsSource] | None = None) -> Iterator[NDArray[np.void]]:
        timed = self._timed
        for batch, nearness in (
            timed.batches(reopen) if timed else ((b, None) for b in self._source.batches())
        ):
            if self._within:
                rounds = batch.rounds.clip(0, self._within.rounds - 1)
                values = np.where((rounds == batch.rounds)[:, None], batch.values, np.nan)
                self._beyond += int(np.count_nonzero(~np.isnan(batch.values[rounds != batch.rounds])))
                batch = batch._replace(rounds=rounds, values=values)
            self._count_rounds(batch)
            yield self._checked(batch, nearness)

    def write(self) -> None:
        for records in by_region(self._records()):
            self._store(records)
        self._doubt_strangers()
        contents = self._contents()
        self._doubt_slow_sensors(contents)
        encoded = msgpack.encode(contents)
        self._file.seek(self._rounds * self._sensors * self._cells.dtype.itemsize)
        self._file.write(encoded + len(encoded).to_bytes(8))

    def count(self, reopen: Callable[[], ReadingsSource]) -> Contents:
        """In place of `write`, with no room on any disk. It cannot see that two readings clash."""
        for _ in self._records(reopen):
            pass
        return self._contents()

    def _doubt_strangers(self) -> None:
        """A name may be a sensor's, misspelt, if that sensor has no reading where the name has one."""
        source = self._source
        for name, number in source.strangers.items():
            rounds, rows = zip(*self._stranger_rounds[number], strict=True)
            values = [self._cells.values(each * self._sensors, self._sensors) for each in rounds]
            if (np.isnan(values).all(0) & self._roster.needs_readings(self._settings)).any():
                cure = f"correct it, or {how_to_add(self._stated, ignore=[name])}"
                refusal = source.error(rows[-1], f"no revision has a sensor {shown(name)}; {cure}")
                source.sensors.passed[name] = Passed([name], str(refusal))

    def _doubt_slow_sensors(self, contents: Contents) -> None:
        """A site that has chosen its rounds is told of them. Otherwise they leave the interval in doubt."""
        interval_s = contents.interval_s or self._settings.round_slots / SLOTS_PER_SECOND
        paces = slow_sensors(self._cells, self._counts, self._rounds)
        paces_s = {sensor: round(pace * interval_s, 6) for sensor, pace in paces.items()}
        if not (lacking := unstated(paces_s, self._roster, self._settings)):
            return
        doubt = (
            "some sensors record less often than the others, and would raise an alarm for the rounds between;"
            f" if they are meant to, {how_to_add(self._stated, due_seconds=lacking)}"
        )
        if contents.inferred and not self._within:
            otherwise = f"if not, set interval_seconds to {interval_s:g}"
            raise UserError(f"{self._source.path}: {doubt}; {otherwise}")
        contents.notices.append(doubt)

    def _contents(self) -> Contents:
        if not self._rounds:
            raise UserError("; ".join([f"{self._source.path} has no readings", *self._source.notices]))
        # In one channel, `1.002` beside `998` and no `100.250` speaks against the convention of CSV.
        units, hundreds = self._sizes[:, 1], self._sizes[:, 2]
        against = units.any(1) & hundreds[:, 0] & ~hundreds[:, 1]
        if unproved := self._source.numerals.unproved(even_in_csv=bool(against.any())):
            raise UserError(f"{self._source.path}: {unproved}; {SET_MARK}")
        self._markers.refuse_doubted(self._source.error)
        contents = Contents(self._rounds, self._notices(), heard=bool(self._counts.any()))
        contents.passed, heard = self._source.sensors.passed, np.flatnonzero(self._counts)
        shared = ((n, label) for label in self._source.shared_units() for n in heard.tolist())
        labels = [*self._source.units()] or [*shared]
        channel_of, ignored = self._roster.channel_of.item, self._stated.ignore_units or ()
        common = common_labels(
            [each for each in labels if each[1] not in ignored], heard.tolist(), channel_of
        )
        contents.units = common | known_units(labels, channel_of, self._stated)
        contents.beside_units = beside_units(labels, channel_of, self._stated)
        contents.heading_labels = dict(self._source.heading_labels())
        contents.subtracted = dict(self._source.subtracted())
        contents.has_spare_values = bool(self._cells.passed_over)
        contents.layout = sha256(self._round_heard[: self._rounds].tobytes()).digest()
        if self._beyond and not contents.heard:
            raise UserError(f"{self._source.path}: its readings fall outside the log's rounds; {ANEW}")
        if timed := self._timed:
            contents.timeline, contents.zones = timed.timeline, timed.zones()
            contents.interval_s = timed.timeline.interval_us / SECOND_US
            contents.inferred = timed.inferred
            contents.early_us = max(-int(timed.timeline.offsets(timed.stamps.second.max())), 0)
            contents.start = as_datetime(timed.timeline.start_us) if timed.stamps.dated else None
        else:
            contents.interval_s = self._stated.interval_seconds
            contents.start = as_datetime(start_of(self._stated, [])[0]) if self._stated.start_time else None
        return contents

    def _notices(self) -> list[str]:
        names, channel_of = self._roster.names, self._roster.channel_of
        notices = self._source.notices + (self._timed.notices if self._timed else [])
        notices += self._source.unused()
        units = ((n, unit) for n, unit in self._source.units() if channel_of[n] != RELAY)
        labels = ((self._channels[channel_of[n]].name, names[n], unit) for n, unit in units)
        notices += require_one_unit(self._source.path, labels, self._stated)
        if self._beyond:
            notices.append(f"values passed over for lying outside the log's rounds: {self._beyond:,}")
        if self._cells.passed_over:
            notices.append(f"values passed over for one nearer to the round: {self._cells.passed_over:,}")
        if silent := self._rounds - np.count_nonzero(self._round_heard[: self._rounds]):
            notices.append(f"rounds in which no sensor has a reading: {silent:,} of {self._rounds:,}")
        if self._out_of_range:
            notices.append(
                f"{self._out_of_range:,} infinite or beyond 32 bits of steps or their channel's range, "
                f"and so no reading; the first is {self._first_out_of_range}"
            )
        if (unread := (self._counts == 0) & self._roster.needs_readings(self._settings)).any():
            notices.append(f"sensors with no reading in any round: {some(names, unread)}")
        return notices

    def _count_rounds(self, batch: Batch) -> None:
        last = int(batch.rounds.argmax())
        self._rounds = max(self._rounds, int(batch.rounds[last]) + 1)
        if self._rounds * self._sensors > limits.MAX_READINGS:
            size = f"{self._rounds:,} rounds of {self._sensors:,} sensors"
            raise self._source.error(
                batch.rows[last], f"{size} pass the limit of {limits.MAX_READINGS:,} readings"
            )

    def _checked(self, batch: Batch, nearness: NDArray[np.uint32] | None) -> NDArray[np.void]:
        # An empty cell clashes with nothing, so loggers that each fill their own columns can share a file.
        rows, sensors, values = batch._replace(values=self._markers.blanked(batch.values)).stated()
        names, zeros, channels = self._roster.names, self._roster.zero, self._roster.channel_of[sensors]
        valid, numbers = in_range(values, self._channels, channels), np.asarray(batch.rows)
        self._markers.see(valid, sensors, numbers[rows])
        if not self._source.numerals.proved:
            self._sizes[
                channels, np.digitize(np.abs(values), [1, 100, 1000]), 1 * (values != values.round())
            ] = True
        for row in np.flatnonzero(batch.sensors < 0).tolist():
            last = self._stranger_rounds.setdefault(batch.sensors[row, 0], deque(maxlen=_STRANGER_ROUNDS))
            last.append((batch.rounds[row], batch.rows[row]))
        if (bad := np.isnan(to_steps(valid, zeros[sensors], self._resolution[sensors]))).any():
            first = f"{names[sensors[bad.argmax()]]} in row {batch.rows[rows[bad.argmax()]]}"
            self._first_out_of_range = self._first_out_of_range or first
            self._out_of_range += int(np.count_nonzero(bad))
        good, finite = selecting(~bad), selecting(np.isfinite(values))
        self._counts += np.bincount(sensors[good], minlength=self._sensors)
        self._round_heard[batch.rounds[rows[good]]] = True
        rows, sensors, values = rows[finite], sensors[finite], values[finite]
        records = np.zeros(len(rows), _RECORD)
        records["place"], records["value"] = batch.rounds[rows] * self._sensors + sensors, values
        records["row"], records["nearness"] = numbers[rows], 1
        if nearness is not None:
            records["nearness"], records["stamp"] = nearness[rows], batch.stamps[rows]
        return records

    def _store(self, records: NDArray[np.void]) -> None:
        names, zeros = self._roster.names, self._roster.zero

        def rounded(values: NDArray[np.float64], at: NDArray[np.int64]) -> NDArray[np.float64]:
            sensors = records["place"][at] % self._sensors
            return np.asarray(np.rint((values - zeros[sensors]) / self._resolution[sensors]))

        try:
            self._cells.put(records["place"].copy(), records["nearness"], records["value"], rounded)
        except Clash as clash:
            record = records[clash.index]
            number, sensor = divmod(int(record["place"]), self._sensors)
            when = f"round {number}, with another value"
            if self._timed:
                stamp = self._timed.written(int(record["stamp"]))
                when = f"{shown(stamp)}, with another value; {why_twice(stamp)}"
                if self._source.notices:
                    when += f"; if milliseconds have a column, {how_to_set('time_column')} to all three"
            cause = f"duplicate reading of {names[sensor]!r} for {when}"
            raise self._source.error(int(record["row"]), cause) from None
