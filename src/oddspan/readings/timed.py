"""A readings file that has times, put on rounds.

No row's round is known until every time has been seen, so the batches wait in a scratch file.
"""

import pickle
from array import array
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import islice
from typing import IO, Any, Final

import numpy as np
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.readings.autumn import RepeatedHour, near_repeated_hour
from oddspan.readings.cache import Scratch
from oddspan.readings.clock import read_stamps
from oddspan.readings.dates import NOT_A_TIME
from oddspan.readings.interval import NoGrid, SensorTimes
from oddspan.readings.sources import Batch, ReadingsSource
from oddspan.readings.text import shown
from oddspan.readings.timeline import Timeline, lay_out
from oddspan.readings.times import (
    SECOND_US,
    BadStamp,
    Stamps,
    Times,
    as_datetime,
    named_zone,
    names_of,
    seconds,
)
from oddspan.settings.schema import NO_TIMES, ReadingsSettings, how_to_add, how_to_set, time_zone

LEAST_SERIES, SERIES = 20, 200
SERIES_TIMES: Final = 2_000_000
"""The grid is fitted to a sample of so many sensors' records, and if it can be, to this many in all."""


def _stamped(source: ReadingsSource) -> Iterator[Batch]:
    for batch in source.batches():
        if source.columns.by_rows:
            batch = batch._replace(
                stamps=source.numbered([str(row - source.first_row) for row in batch.rows])
            )
        yield batch


def _unpickled(scratch: IO[bytes]) -> Iterator[Batch]:
    end = scratch.seek(0, 2)
    scratch.seek(0)
    while scratch.tell() < end:
        yield pickle.load(scratch)


class TimedReadings:
    _again: Callable[[], Iterator[Batch]]
    timeline: Timeline
    stamps: Stamps
    inferred = False

    def __init__(
        self,
        source: ReadingsSource,
        sensors: int,
        settings: ReadingsSettings,
        round_seconds: float,
        grid: Timeline | None = None,
    ) -> None:
        self._grid = grid
        self._source, self._settings, self._round_us = source, settings, round(round_seconds * SECOND_US)
        self._first_rows, self._rounds = array("q"), array("q")
        """These two are by stamp."""
        self._counts, self._sums = np.zeros(sensors), np.zeros(sensors)
        """Of each sensor's stamps. Sensors on one logger have the same."""
        self.notices: list[str] = []

    def batches(
        self, reopen: Callable[[], ReadingsSource] | None
    ) -> Iterator[tuple[Batch, NDArray[np.uint32]]]:
        """Each with its rounds, and with its rows' nearness to them.

        That takes several passes. With `reopen` each reads the file again, and so needs no scratch file.
        """
        with Scratch() as scratch, self._naming_rows():
            self._again = lambda: _stamped(reopen()) if reopen else _unpickled(scratch)
            for batch in _stamped(self._source):
                self._survey(batch)
                if not reopen:
                    pickle.dump(batch, scratch)
            if not self._first_rows:
                return
            source = self._source
            step_us = round((self._settings.interval_seconds or 0) * SECOND_US) or self._round_us
            self.stamps = read_stamps(source.stamps, source.label, self._settings, source.numerals, step_us)
            if self._settings.time_zone and source.columns.clock and not self.stamps.dated:
                self.notices.append("not used, as time elapsed has no date without start_time: time_zone")
            named, stated = named_zone(source.label), self._settings.time_zone
            if named and stated and named != time_zone(stated):
                self.notices.append(
                    f"not used, as the heading names {named}: time_zone; headings can rename it"
                )
            if self.stamps.local and not named:
                self._require_one_zone()
            self._hour_rows, self._hour_stamps, series, self._hour_filled = self._near_repeated_hour()
            self._hour = RepeatedHour(self.stamps, self._hour_stamps, series)
            self._hour.settle(self.stamps)
            self.timeline = self._grid or self._laid_out(
                self._series() or [SensorTimes(np.unique(self.stamps.first), 1)]
            )
            self._require_told(self.timeline)
            for batch, times in self._replay():
                yield batch._replace(rounds=self.timeline.rounds(times)), self.timeline.nearness(times)

    def _require_one_zone(self) -> None:
        stated, year = self._settings.time_zone, as_datetime(self.stamps.first[0]).year
        explained = names_of(time_zone(stated), year) if stated else set()
        for row, zones in self._source.other_zones.items():
            if not zones <= explained:
                cure = (
                    f"for one place's winter and summer time, {how_to_set('time_zone')}; otherwise"
                    " write each time with its offset, or delete this title if the clock was not changed"
                )
                raise self._source.error(row, f"this title names another zone than the first; {cure}")

    def _require_told(self, timeline: Timeline) -> None:
        try:
            self._hour.require_told(timeline, self._hour_filled)
        except BadStamp as bad:
            cell = shown(self.written(self._hour_stamps[bad.index]))
            raise self._source.error(self._hour_rows[bad.index], f"time {cell} {bad.cause}") from None

    def _laid_out(self, series: list[SensorTimes]) -> Timeline:
        stated_us = self._stated_us()
        timeline, notices = lay_out(self.stamps, series, stated_us, self._round_us)
        self.inferred = not stated_us
        self.notices += notices
        if not self.stamps.zoned:
            self.notices.append("the times are taken as UTC; if they are local, set time_zone in [readings]")
        return timeline

    def zones(self) -> list[tuple[int, str]]:
        """As in `Contents`."""
        if self.stamps.zone_of is None:
            return []
        rounds, firsts = np.unique(self.timeline.rounds(self.stamps.first), return_index=True)
        numbers = self.stamps.zone_of[firsts].astype(np.int64)
        changes = np.flatnonzero(np.diff(numbers, prepend=-1))
        return [(int(rounds[each]), self.stamps.zones[numbers[each]]) for each in changes]

    def written(self, stamp: int) -> str:
        return next(islice(self._source.stamps, stamp, None))

    @contextmanager
    def _naming_rows(self) -> Iterator[None]:
        try:
            yield
        except NoGrid as no_grid:
            raise UserError(f"{self._source.path}: {no_grid}") from None
        except BadStamp as bad:
            cell = self.written(bad.index)
            cause = bad.cause if self._source.columns.by_rows else f"time {shown(cell)} {bad.cause}"
            if bad.cause == NOT_A_TIME and len(self._source.columns.clock) > 1:
                cause += "; if one column has the whole time, set time_column"
            if bad.cause == NOT_A_TIME:
                cause += f"; {how_to_set('time_format')}, or am_pm, or first_row if the records begin below"
            if not cell.strip():
                cause = f"time is empty; if no row has one, {how_to_set(time_column=NO_TIMES)}"
            raise self._source.error(self._first_rows[bad.index], cause) from None

    def _survey(self, batch: Batch) -> None:
        stamps, first = np.unique(batch.stamps, return_index=True)
        first = first[stamps >= len(self._first_rows)]
        self._first_rows.extend(batch.rows[row] for row in first.tolist())
        if len(batch.rounds):
            self._rounds.extend(batch.rounds[first].tolist())
        rows, sensors = batch.stated()[:2]
        np.add.at(self._counts, sensors, 1.0)
        np.add.at(self._sums, sensors, batch.stamps[rows].astype(np.float64))

    def _waiting(self) -> Iterator[tuple[Batch, NDArray[np.bool_]]]:
        """With its rows that are near an hour which local time repeats."""
        for batch in self._again():
            yield batch, self._near[batch.stamps] & (batch.sensors >= 0).all(1)

    def _near_repeated_hour(self) -> list[NDArray[Any]]:
        """Of each such row: its number, its stamp, its series, and whether it has a value."""
        self._near = near_repeated_hour(self.stamps)
        found: list[list[NDArray[Any]]] = [[np.empty(0, kind) for kind in (int, int, int, bool)]]
        for batch, near in self._waiting() if self._near.any() else ():
            series, filled = (
                np.broadcast_to(batch.sensors[:, :1].sum(1), near.shape),
                ~np.isnan(batch.values).all(1),
            )
            found.append([np.asarray(each)[near] for each in (batch.rows, batch.stamps, series, filled)])
        return list(map(np.concatenate, zip(*found, strict=True)))

    def _replay(self) -> Iterator[tuple[Batch, Times]]:
        told = self._hour.times
        for batch, near in self._waiting():
            times = self.stamps.first[batch.stamps]
            times[near], told = np.split(told, [np.count_nonzero(near)])
            yield batch, times

    def _series(self) -> list[SensorTimes]:
        """The times of sensors that differ in when they record, the most frequent first.

        Of many, a sample is taken evenly over the readings, and each stands for those that lie around it.
        """
        kinds = np.column_stack([-self._counts, self._sums])
        _, unlike, alike = np.unique(kinds, axis=0, return_index=True, return_counts=True)
        chosen, alike = unlike[self._counts[unlike] > 0], alike[self._counts[unlike] > 0]
        most = int(np.clip(SERIES_TIMES / self._counts.max(initial=1), LEAST_SERIES, SERIES))
        if len(chosen) > most:
            totals = np.cumsum(self._counts[chosen] * alike)
            part = totals[-1] / most
            picked, parts = np.unique(
                np.searchsorted(totals, np.arange(0.5, most) * part), return_counts=True
            )
            chosen, alike = chosen[picked], parts * part / self._counts[chosen[picked]]
        wanted = np.isin(np.arange(len(self._counts)), chosen)
        found = []
        for batch, times in self._replay():
            rows, sensors, _ = batch.stated(wanted[batch.sensors])
            found.append((sensors, times[rows]))
        sensors, times = map(np.concatenate, zip(*found, strict=True))
        return [
            SensorTimes(np.unique(times[sensors == each]), float(n))
            for each, n in zip(chosen, alike, strict=True)
        ]

    def _stated_us(self) -> int:
        stated_us = round((self._settings.interval_seconds or 0) * SECOND_US)
        if interval_us := self._numbered_interval_us():
            if stated_us and stated_us != interval_us:
                self.notices.append(
                    f"not used: interval_seconds, as the rounds are {seconds(interval_us)} apart"
                )
            return interval_us
        return stated_us

    def _numbered_interval_us(self) -> int | None:
        """A file with both rounds and times says itself what a round stands for."""
        if not self._rounds:
            return None
        rounds, times = np.array(self._rounds) - min(self._rounds), self.stamps.first
        interval_us = round(int(np.ptp(times)) / max(int(rounds.max()), 1)) or self._round_us
        if np.array_equal(Timeline(int(times.min()), interval_us).rounds(times), rounds):
            if first := min(self._rounds):
                self.notices.append(f"its round {first:,} is round 0 in verdicts, events and revisions")
            return interval_us if rounds.any() else None
        self._require_told(Timeline(0, SECOND_US))  # The repeated hour may be all that is out of step.
        source, settings = self._source, self._settings
        by_time = how_to_add(settings, headings={(source.columns.round or 0) + 1: ""})
        cure = f"to go by the times, {by_time}; to go by the rounds, do so for the times"
        raise UserError(f"{source.path}: the column 'round' does not keep step with the times; {cure}")
