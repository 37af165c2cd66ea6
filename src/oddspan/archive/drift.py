"""The rule for drift: each sensor is held against its own past. docs/archive.md states it for users.

1. A sensor's day is the median of its blocks' raw values and temperatures, if half of the day is there.
2. Each week has a line in the temperature, through the days of the 52 weeks that ended two weeks before.
3. A sensor drifts once `drift_days` judged days in a row lie further than `drift` from it, on one side.
4. Its past begins after its last reset, and with its present baseline, channel and unit.

A check is made once a day, of every day for which medians have come since the last. It is saved as a note,
from which the alarms rise. So a check needs no memory but the log, and the alarms need no archive.
"""

from collections.abc import Iterator, Sequence
from functools import lru_cache
from typing import Final, NamedTuple

import numpy as np
import polars as pl
from numpy.typing import NDArray

from oddspan.alarms.drifts import DAY_MS, DriftCheck, StoredDrift
from oddspan.archive.store import ArchiveStore, Sensors
from oddspan.log.decision import Ranges
from oddspan.protocol.medians import BLOCK_MS
from oddspan.site.lines import Floats, fit_lines
from oddspan.site.model import Site

DAY_BLOCKS: Final = DAY_MS // BLOCK_MS
PAST_DAYS: Final = 364
SKIPPED_DAYS: Final = 14
"""Fewer let a line follow the damage before it has lasted for `drift_days`."""
LEAST_DAYS: Final = 14
USUAL_DELAY_DAYS: Final = 2
"""Medians that are later than a mesh's are judged at once. With less, a mesh would be checked all day."""
MOST_DRIFTS: Final = 10_000
"""Of one check, which must fit in a note. Further sensors rise on the next day."""
_SENSORS_AT_ONCE: Final = 256


class DriftEnd(NamedTuple):
    """The sensors of a drift alarm, and when it was reset. While it is active, that is None."""

    sensors: Ranges
    time_ms: int | None


class _Pasts(NamedTuple):
    """Some sensors, and for each the first day and the first revision of its past."""

    sensors: Sensors
    first_days: Sensors
    first_revisions: Sensors

    def where(self, chosen: NDArray[np.bool_] | slice) -> "_Pasts":
        return _Pasts(*(each[chosen] for each in self))


def due_days(store: ArchiveStore, site: Site, now_ms: int) -> range | None:
    """The days that the next check judges, once medians have completed a further one, or have come late.

    `site` and `now_ms` are those of the last round, as no median with a wrong date may put the checks off.
    """
    last, tomorrow = store.read.check, now_ms // DAY_MS + 1
    without = (each.revision for each in site.lineage() if not each.judges_drift)
    off = max(without, default=-1)
    if not (site.judges_drift and (notes := [each for each in store.read.unchecked if each.revision > off])):
        return None
    today = min(max(each.last + 1 for each in notes) // DAY_BLOCKS, tomorrow)
    first = min(each.first for each in notes) // DAY_BLOCKS
    if last and today <= last.today <= tomorrow:
        today = last.today if first < last.today - USUAL_DELAY_DAYS else first
    elif last:
        first = min(first, last.today)
    return range(max(first, today - PAST_DAYS), today) if first < today else None


class DriftRule:
    """It only remembers the lines that it has fitted lately."""

    def __init__(self, store: ArchiveStore) -> None:
        self.store = store
        self._lines: dict[tuple[int, bytes], Floats] = {}
        """By the week's first day, and the gauges."""

    def check(self, days: range, site: Site, ends: Sequence[DriftEnd]) -> DriftCheck:
        """Of the `due_days`."""
        return next(filter(None, self.checking(days, site, ends)))

    def checking(self, days: range, site: Site, ends: Sequence[DriftEnd]) -> Iterator[DriftCheck | None]:
        """It gives None after each part of the work, so that a station can answer queries meanwhile."""
        last, notes = self.store.read.check, self.store.read.notes
        first_day = last.first_day if last else days.start
        days = range(days.start - 1, days.stop)  # One that lacks its last block is over only with the next.
        # Late medians may have changed a line, and older lines are seldom needed again.
        recent = range(days.stop - 3 * SKIPPED_DAYS, days.start + SKIPPED_DAYS + 1)
        self._lines = {key: line for key, line in self._lines.items() if key[0] in recent}
        sensors = np.flatnonzero(site.measures(np.arange(site.sensors)))
        sensors = sensors[np.array([bool(each.drift) for each in site.channels])[site.channels_of(sensors)]]
        first_days, alarmed = _first_days(site, ends)
        gauges = _Pasts(sensors, first_days[sensors], _first_revisions(site)[sensors])
        found = list[StoredDrift]()
        for at in range(0, len(sensors), _SENSORS_AT_ONCE):
            found += self._drifts(gauges.where(slice(at, at + _SENSORS_AT_ONCE)), days, first_day, site)
            yield None
        drifts = sorted((each for each in found if not alarmed[each.sensor]), key=lambda each: -each.excess)
        yield DriftCheck(notes, days.stop, first_day, drifts[:MOST_DRIFTS])

    def _drifts(self, gauges: _Pasts, days: range, first_day: int, site: Site) -> Iterator[StoredDrift]:
        """For each sensor, the first of these days that completes a run. Only gaps call for a longer look."""
        usual = max(each.drift.days for each in site.channels if each.drift) + 7
        for lookback in usual, usual + PAST_DAYS:
            if not len(gauges.sensors):
                return
            span = range(days.start - lookback, days.stop)
            values, celsius, levels, middles_c, slopes = self._judged(gauges, span, first_day, site)
            expected = levels + np.where(np.isnan(middles_c), 0, slopes * (celsius - middles_c))
            settings = [site.channels[channel].drift for channel in site.channels_of(gauges.sensors)]
            sizes, shares, needed = np.array([(x.size, x.is_share, x.days) for x in settings if x]).T
            allowed = sizes * np.where(shares, np.abs(levels), 1)
            with np.errstate(invalid="ignore"):
                runs, judged = _runs(np.sign(values - expected) * (np.abs(values - expected) > allowed))
            runs[:lookback] = 0
            complete = runs >= needed
            for column in np.flatnonzero(complete.any(0)).tolist():
                at = int(complete[:, column].argmax()), column
                yield StoredDrift(
                    sensor=gauges.sensors.item(column),
                    revision=site.revision,
                    day=span[at[0]],
                    value=values.item(at),
                    expected=expected.item(at),
                    allowed=allowed.item(at),
                    celsius=None if np.isnan(middles_c[at]) else celsius.item(at),
                    per_kelvin=slopes.item(at),
                )
            gauges = gauges.where(~complete.any(0) & ((runs > 0) & (runs == judged)).any(0))

    def _judged(self, gauges: _Pasts, days: range, first_day: int, site: Site) -> Floats:
        """By day and sensor: the value, the temperature, and the three figures of its `_line`."""
        weeks, key = np.array(days) - (np.array(days) - first_day) % 7, np.array(gauges).tobytes()
        values, celsius = self._days(gauges, days, site)
        wanted = np.unique(weeks[np.isfinite(values).any(1)]).tolist()
        if unfitted := [week for week in wanted if (week, key) not in self._lines]:
            first = unfitted[0] - SKIPPED_DAYS - PAST_DAYS
            past = self._days(gauges, range(first, unfitted[-1] - SKIPPED_DAYS), site)
            for week in unfitted:
                self._lines[week, key] = _line(*past[:, week - unfitted[0] :][:, :PAST_DAYS])
        unknown = np.full((3, len(gauges.sensors)), np.nan)
        lines = np.stack([self._lines.get((week, key), unknown) for week in weeks], 1)
        return np.array([values, celsius, *lines])

    def _days(self, gauges: _Pasts, days: range, site: Site) -> Floats:
        """The values and the temperatures, each by day and sensor. A day counts once it is over."""
        rows = self.store.rows(gauges.sensors, range(days.start * DAY_BLOCKS, (days.stop + 7) * DAY_BLOCKS))
        columns, day = np.searchsorted(gauges.sensors, rows["sensor"]), pl.col("block") // DAY_BLOCKS
        is_own = pl.col("revision").is_between(pl.Series(gauges.first_revisions[columns]), site.revision)
        is_own &= day.is_between(pl.Series(gauges.first_days[columns]), days.stop, "left")
        is_over = day < (pl.col("block").max().over("sensor") + 1) // DAY_BLOCKS
        figures = pl.col("value", "temperature")
        found = (
            rows.with_columns(column=columns, day=day)
            .filter(is_own & is_over)
            .group_by("column", "day")
            .agg(pl.when(2 * figures.count() >= DAY_BLOCKS).then(figures.median()))
        )
        table = np.full((2, len(days), len(gauges.sensors)), np.nan)
        table[:, found["day"] - days.start, found["column"]] = found.select(figures).to_numpy().T
        return table


def _line(values: Floats, celsius: Floats) -> Floats:
    """Each sensor's level, the temperature at which it has that, and its slope. Without any, it is flat."""
    paired = np.isfinite(values + celsius)
    known = np.where(paired.any(0), paired, np.isfinite(values))
    if not (enough := known.sum(0) >= LEAST_DAYS).any():
        return np.full((3, len(enough)), np.nan)
    days = np.stack([np.where(known, values, np.nan), np.where(known, celsius, np.nan), paired, known], 1)
    line = fit_lines(days[known.any(1)])
    return np.array([np.where(enough, line.level, np.nan), line.middle_c, line.per_kelvin])


def _runs(sides: Floats) -> tuple[Sensors, Sensors]:
    """On each judged day: for how many such days the sensor has been on that side, and how many it has had.

    A side is 1 or -1, or else 0 near the line, and NaN on a day that is not judged.
    """
    judged, runs = np.isfinite(sides), np.zeros(sides.shape, np.int64)
    side, run = np.zeros(sides.shape[1]), np.zeros(sides.shape[1], np.int64)
    for day, today in enumerate(sides):
        run = np.where(judged[day], (today != 0) * (1 + run * (today == side)), run)
        side, runs[day] = np.where(judged[day], today, side), run * judged[day]
    return runs, judged.cumsum(0)


def _first_days(site: Site, ends: Sequence[DriftEnd]) -> tuple[Sensors, NDArray[np.bool_]]:
    """By sensor: the day after its last reset, and whether it is in an active alarm."""
    days, alarmed = np.full(site.sensors, -(2**31)), np.zeros(site.sensors, bool)
    for sensors, time_ms in ends:
        for own in (slice(*span) for span in sensors):
            if time_ms is None:
                alarmed[own] = True
            else:
                days[own] = days[own].clip(time_ms // DAY_MS + 1)
    return days, alarmed


@lru_cache(1)
def _first_revisions(site: Site) -> Sensors:
    """By sensor, the last that added it or changed its baseline, channel or unit, as for a new gauge."""

    def gauges(then: Site, sensors: Sensors) -> NDArray[np.object_]:
        units = np.array([each.unit for each in then.channels], object)[then.channels_of(sensors)]
        terms = then.lanes_of, then.zeros, then.per_kelvin
        return np.array([units, *(each(sensors) for each in terms)], object)

    found = np.zeros(site.sensors, np.int64)
    for new in site.lineage()[1:]:
        assert new.previous
        known = np.flatnonzero(new.previous.measures(np.arange(new.previous.sensors)))
        known = known[new.measures(known)]
        same = known[(gauges(new, known) == gauges(new.previous, known)).all(0)]
        found[np.setdiff1d(np.arange(new.sensors), same)] = new.revision
    return found
