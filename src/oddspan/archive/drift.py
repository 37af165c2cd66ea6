"""The rule for drift: each sensor is held against its own past. docs/archive.md states it for users.

1. A sensor's day is the median of its blocks' raw values and temperatures.
2. Each week has a line in the temperature, through the days of the 52 weeks that ended two weeks before.
3. A sensor drifts once `drift_days` judged days in a row lie further than `drift` from it, on one side.
4. While its alarm is active, it keeps the line that raised it, and drifts again at twice its last distance.
5. Its past begins after its last reset, and with its gauge. A gauge that has gone is judged up to its end.

A check is made once a day, of every day for which medians have come since the last. It is saved as a note,
from which the alarms rise. So a check needs no memory but the log, and the alarms need no archive.
"""

from collections.abc import Callable, Iterator, Sequence
from typing import Final, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from oddspan.alarms.drifts import DAY_MS, DriftCheck, StoredDrift, doubled
from oddspan.alarms.events import StoredAlarm
from oddspan.archive.gauges import GaugeChanges, Tenure, allowed_drifts
from oddspan.archive.pasts import NO_DAY, PAST_DAYS, Pasts
from oddspan.archive.store import DAY_BLOCKS, SPAN_DAYS, USUAL_DELAY_DAYS, ArchiveStore, Sensors
from oddspan.log.decision import Ranges
from oddspan.site.lines import Floats
from oddspan.site.model import Site

MOST_DRIFTS: Final = 10_000
"""Of one check, which must fit in a note. A further check follows at once."""
_SENSORS_AT_ONCE: Final = 256


class DriftEnd(NamedTuple):
    """The sensors of a drift alarm, and when it was reset. While it is active, that is None."""

    sensors: Ranges
    time_ms: int | None
    rose_ms: int = 0
    drifts: Sequence[StoredDrift] = ()

    @classmethod
    def of(cls, alarm: StoredAlarm, ms_of_round: Callable[[int], int]) -> Self:
        """A reset goes by its own side's time. Those of 0.5.0 have only the mesh's, which may be behind."""
        rose_ms, time_ms = alarm.origin.time_ms or 0, None
        if alarm.cleared is not None:
            time_ms = max(alarm.cleared_ms or ms_of_round(alarm.cleared), rose_ms - 1)
        return cls(alarm.last_rise.sensors, time_ms, rose_ms, alarm.drifts)


class _Alarmed(NamedTuple):
    """What its alarms mean for each sensor."""

    first_days: Sensors
    """The day after its last reset."""
    last_days: Sensors
    """It takes no later day's line."""
    bars: Floats
    distances: Floats
    """It must pass both: that multiple of `drift`, and this in its unit."""


def due_days(store: ArchiveStore, site: Site, now_ms: int) -> range | None:
    """The days that the next check judges, once medians have completed a further one, or have come late.

    `site` and `now_ms` are those of the last round, as no median with a wrong date may put the checks off.
    """
    last, tomorrow = store.read.check, now_ms // DAY_MS + 1
    without = (each.revision for each in site.lineage() if not each.judges_drift)
    off = max(without, default=-1)
    notes = [each for each in store.read.unchecked if each.revision > off]
    if last and not last.is_partial:
        # Those that lay beyond it wait until the rounds have reached them.
        notes = [each for each in notes if each.note >= last.notes or each.last < tomorrow * DAY_BLOCKS]
    if not (site.judges_drift and notes):
        return None
    today = min(max(each.last + 1 for each in notes) // DAY_BLOCKS, tomorrow)
    first = min(each.first for each in notes) // DAY_BLOCKS
    if last and today <= last.today <= tomorrow:
        today = last.today if first < last.today - USUAL_DELAY_DAYS else first
    elif last:
        first = min(first, last.today)
    return range(first, today) if first < today else None


class DriftRule:
    """It only remembers what it can work out again."""

    def __init__(self, store: ArchiveStore) -> None:
        self.store, self._pasts, self._changes = store, Pasts(store), GaugeChanges(store)

    def check(self, days: range, site: Site, ends: Sequence[DriftEnd]) -> DriftCheck:
        """Of the `due_days`."""
        return next(filter(None, self.checking(days, site, ends)))

    def checking(self, days: range, site: Site, ends: Sequence[DriftEnd]) -> Iterator[DriftCheck | None]:
        """It gives None after each part of the work, so that a station can answer queries meanwhile."""
        last, notes = self.store.read.check, self.store.read.notes
        first_day, changed_day = last.first_day if last else days.start, self.store.take_changed_day()
        self._pasts.begin(changed_day)
        self._changes.begin(changed_day)
        sensors, sites = np.arange(site.sensors), site.lineage()
        is_judged = np.logical_not(site.measures(sensors))  # A retired sensor's medians may come late.
        is_judged[~is_judged] = _drift_days(sensors[~is_judged], site) > 0
        sensors, alarmed, found = sensors[is_judged], _alarmed(site, ends), dict[int, StoredDrift]()
        for year in self._years(days):
            for at in range(0, len(sensors), _SENSORS_AT_ONCE):
                for tenure in self._changes.tenures(sensors[at : at + _SENSORS_AT_ONCE], year, site):
                    gauges = tenure.gauges.where(~np.isin(tenure.gauges.sensors, [*found]))
                    pasts = self._pasts if tenure.site is site else Pasts(self.store)
                    for each in _drifts(pasts, tenure._replace(gauges=gauges), alarmed, year, first_day):
                        found[each.sensor] = each
                    yield None
        drifts = sorted(found.values(), key=lambda each: -each.excess)[:MOST_DRIFTS]
        needed = [_drift_days(np.array([each.sensor]), sites[each.revision]).item() for each in drifts]
        may_double = any(each.day + own < days.stop for each, own in zip(drifts, needed, strict=True))
        # The rules of 0.5.0 raise no alarm again, and the same check must not be made for ever.
        is_partial = (len(found) > len(drifts) or may_double) and not (last and last.drifts == drifts)
        yield DriftCheck(notes, days.start if is_partial else days.stop, first_day, drifts, is_partial)

    def _years(self, days: range) -> list[range]:
        """These days, in parts of bounded size. A wrongly dated median may lie decades before the rest."""
        filled = np.array([*self.store.read.spans]) * SPAN_DAYS
        years = (days[at : at + PAST_DAYS] for at in range(0, len(days), PAST_DAYS))
        return [each for each in years if ((each.start <= filled + SPAN_DAYS) & (filled < each.stop)).any()]


def _drifts(
    pasts: Pasts, tenure: Tenure, alarmed: _Alarmed, days: range, first_day: int
) -> Iterator[StoredDrift]:
    """For each sensor, the first of these days that completes a run. Only gaps call for a longer look.

    Its last day before them counts too, as one that lacks its last block is over only with a later one.
    """
    site, stop_day, gauges = tenure
    gauges = gauges.where(site.measures(gauges.sensors))
    gauges = gauges.where(_drift_days(gauges.sensors, site) > 0)
    gauges = gauges._replace(first_days=np.maximum(gauges.first_days, alarmed.first_days[gauges.sensors]))
    usual = max((each.drift.days for each in site.channels if each.drift), default=0) + 8
    for lookback in usual, usual + PAST_DAYS:
        if not len(sensors := gauges.sensors):
            return
        span = range(days.start - lookback, days.stop)
        weeks, last = (x - (x - first_day) % 7 for x in (np.array(span), alarmed.last_days[sensors]))
        own = pasts.judged(gauges, span, weeks, last, site)
        allowed, away = allowed_drifts(sensors, own.levels, site), own.values - own.expected
        with np.errstate(invalid="ignore"):
            bars = np.maximum(allowed * alarmed.bars[sensors], alarmed.distances[sensors])
            runs, judged = _runs(np.sign(away) * (np.abs(away) > bars))
        runs[judged < judged[lookback - 1]] = runs[max(stop_day - span.start, 0) :] = 0
        complete = runs >= _drift_days(sensors, site)
        for column in np.flatnonzero(complete.any(0)).tolist():
            at = int(complete[:, column].argmax()), column
            yield StoredDrift(
                sensor=sensors.item(column),
                revision=site.revision,
                day=span[at[0]],
                value=own.values.item(at),
                expected=own.expected.item(at),
                allowed=allowed.item(at),
                celsius=None if np.isnan(own.celsius[at]) else own.celsius.item(at),
                per_kelvin=own.slopes.item(at),
            )
        gauges = gauges.where(~complete.any(0) & ((runs > 0) & (runs == judged)).any(0))


def _drift_days(sensors: Sensors, site: Site) -> NDArray[np.int64]:
    """0 for a sensor whose channel has no `drift`."""
    days = np.array([each.drift.days if each.drift else 0 for each in site.channels], np.int64)
    return days[site.channels_of(sensors)]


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


def _alarmed(site: Site, ends: Sequence[DriftEnd]) -> _Alarmed:
    found = _Alarmed(*(np.full(site.sensors, each) for each in (NO_DAY, 2**31, 1.0, 0.0)))
    for sensors, time_ms, rose_ms, drifts in ends:
        bars, other_bar = doubled(drifts)
        for own in (slice(*span) for span in sensors):
            if time_ms is None:
                found.last_days[own], found.bars[own] = rose_ms // DAY_MS - 1, other_bar
            else:
                found.first_days[own] = found.first_days[own].clip(time_ms // DAY_MS + 1)
        if time_ms is None:
            found.bars[[*bars]], found.distances[[*bars]] = 1, [*bars.values()]
    return found
