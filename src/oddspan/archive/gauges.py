"""Which gauges each sensor has had, and since when.

A site's files give a new baseline both to a new gauge and to a recalibrated one. Only a new gauge's raw
values step with it.
"""

from collections import defaultdict
from functools import lru_cache, partial
from typing import Final, NamedTuple

import numpy as np
import polars as pl
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from oddspan.archive.pasts import NO_DAY, PAST_DAYS, SKIPPED_DAYS, Pasts, PastStarts
from oddspan.archive.store import DAY_BLOCKS, ArchiveStore, Sensors
from oddspan.readings.units import unit_of
from oddspan.site.lines import Floats, fit_lines, medians
from oddspan.site.model import Site

_DAYS_BEFORE: Final = 28
_DAYS_AFTER: Final = 3
"""A step is measured from so many days with medians to so many. A revision may come days after its gauge."""
_DAYS_AWAITED: Final = 28
"""A gauge may come so many days with medians after its revision."""
_UNSETTLED: Final = 2**31


class Tenure(NamedTuple):
    """Gauges that were still in place under this `site`, on the days before `stop_day`."""

    site: Site
    stop_day: int
    gauges: PastStarts


class _Steps(NamedTuple):
    """By sensor, of one revision."""

    has_stepped: Sensors
    fitted_days: Sensors
    """`NO_DAY` unless the gauge came after the revision."""
    last_days: Sensors
    """The last on which these rest, or `_UNSETTLED` while further days may change them."""


class _Change(NamedTuple):
    site: Site
    renewed: Sensors
    """It has added or retired these, or changed their channel or unit."""
    rebased: Sensors


class GaugeChanges:
    def __init__(self, store: ArchiveStore) -> None:
        self._store = store
        self._steps: dict[int, _Steps] = {}
        self._lenders = defaultdict[int, Pasts](partial(Pasts, store))
        """By revision, for one check."""

    def begin(self, changed_day: int) -> None:
        """A check. No medians of an earlier day have come since the last one began."""
        self._lenders.clear()
        for steps in self._steps.values():
            steps.last_days[steps.last_days >= changed_day] = _UNSETTLED

    def tenures(self, sensors: Sensors, days: range, site: Site) -> list[Tenure]:
        """The present gauges, after the earlier ones that these days have left to judge."""
        sites, found = site.lineage(), list[Tenure]()
        left = [(sensors, site.revision + 1, site.revision, days.stop)]
        while left:
            sensors, before, last, stop = left.pop()
            starts = self._starts(sensors, before, days, sites[last], _changes(site))
            found.append(Tenure(sites[last], stop, starts))
            own = starts.where(np.isin(sensors, self._preceded(starts, days)))
            for day, revision in sorted(
                {*zip(own.first_days.tolist(), own.first_revisions.tolist(), strict=True)}
            ):
                alike = own.sensors[(own.first_days == day) & (own.first_revisions == revision)]
                end = (revision - 1, stop) if day == NO_DAY else (last, min(day, stop))
                left.append((alike, revision, *end))
        return found[::-1]

    def _starts(
        self, sensors: Sensors, before: int, days: range, site: Site, changes: list[_Change]
    ) -> PastStarts:
        """Of the last gauge that each sensor got `before` that revision."""
        starts = PastStarts(sensors, np.full_like(sensors, NO_DAY), np.zeros_like(sensors))
        read, rows = sensors[:0], pl.DataFrame()
        for new, renewed, rebased in (each for each in changes if each.site.revision < before):
            is_open = starts.first_revisions == 0
            starts.first_revisions[is_open & np.isin(sensors, renewed)] = new.revision
            if not len(own := np.flatnonzero(is_open & np.isin(sensors, rebased))):
                continue
            unknown = _Steps(*np.full((3, new.sensors), _UNSETTLED))
            steps = self._steps.setdefault(new.revision, unknown)
            if len(unsettled := sensors[own][steps.last_days[sensors[own]] == _UNSETTLED]):
                if not np.isin(unsettled, read).all():
                    read, rows = unsettled, self._days(unsettled, days, site)
                for known, found in zip(steps, _steps(rows, unsettled, new, site), strict=True):
                    known[unsettled] = found
            own = own[steps.has_stepped[sensors[own]] > 0]
            starts.first_revisions[own], starts.first_days[own] = (
                new.revision,
                steps.fitted_days[sensors[own]],
            )
        return starts

    def _preceded(self, starts: PastStarts, days: range) -> Sensors:
        """The sensors that had another gauge on one of these days, or on their last before them."""
        if not len((starts := starts.where(starts.first_revisions > 0)).sensors):
            return starts.sensors
        blocks = range((days.start - SKIPPED_DAYS) * DAY_BLOCKS, days.stop * DAY_BLOCKS)
        rows, day = self._store.rows(starts.sensors, blocks), pl.col("block") // DAY_BLOCKS
        rows = rows.filter(pl.col("value").is_not_null())
        rows = rows.filter(day >= day.filter(day < days.start).max().over("sensor").fill_null(days.start))
        sensors, blocks_of, revisions = rows.select("sensor", "block", "revision").to_numpy().T
        own = np.searchsorted(starts.sensors, sensors)
        is_earlier = (revisions < starts.first_revisions[own]) | (
            blocks_of // DAY_BLOCKS < starts.first_days[own]
        )
        return np.asarray(sensors[is_earlier], np.int64)

    def _days(self, sensors: Sensors, days: range, site: Site) -> pl.DataFrame:
        """These and their pasts, in order. A revision cuts its day in two."""
        span = range(days.start - PAST_DAYS - 3 * SKIPPED_DAYS, days.stop + 1)
        rows = (
            self._store.rows(sensors, range(span.start * DAY_BLOCKS, span.stop * DAY_BLOCKS))
            .filter(pl.col("value").is_not_null(), pl.col("revision") <= site.revision)
            .group_by("sensor", "revision", day=pl.col("block") // DAY_BLOCKS)
            .agg(pl.col("value", "temperature").median())
            .sort("day", "revision")
        )
        lent_c = np.full(len(rows), np.nan)
        if rows["temperature"].has_nulls():
            table = self._lenders[site.revision].lent(sensors, span, site)
            lent_c = table[rows["day"] - span.start, np.searchsorted(sensors, rows["sensor"])]
        return rows.with_columns(lent=lent_c)


def allowed_drifts(sensors: Sensors, levels: Floats, site: Site) -> Floats:
    """Each sensor's `drift` in its unit, or NaN without one."""
    settings = [each.drift for each in site.channels]
    by_channel = np.array([(each.size, each.is_share) if each else (np.nan, 0) for each in settings])
    sizes, shares = by_channel[site.channels_of(sensors)].T
    return np.asarray(sizes * np.where(shares, np.abs(levels), 1))


def _steps(days: pl.DataFrame, sensors: Sensors, new: Site, site: Site) -> _Steps:
    """A sensor has stepped if its baseline moved by over half of `drift`, and its values by half as much.

    If the baseline is gone, its values must have moved by `drift`. A recalibration brings a baseline nearer
    to the values, so one that has moved away from them awaits its gauge.
    """
    assert new.previous
    is_after = pl.col("revision") >= new.revision
    before = _table(days.filter(~is_after).reverse(), sensors, _DAYS_BEFORE)
    after = _table(days.filter(is_after), sensors, _DAYS_AWAITED + _DAYS_AFTER)
    before, after = _with_best_temperatures(before, after)
    line = fit_lines(np.stack([*before[:2], np.isfinite(before[0] + before[1]), np.isfinite(before[0])], 1))
    # Each is by day in a window, by window and by sensor.
    values, celsius, dates, revisions = np.moveaxis(sliding_window_view(after, _DAYS_AFTER, 1), 3, 1)
    away = values - line.level - np.nan_to_num(line.per_kelvin * (celsius - line.middle_c))
    found = medians(away.reshape(_DAYS_AFTER, -1), celsius.reshape(_DAYS_AFTER, -1))
    step, warmth = found[:2].reshape(2, -1, len(sensors))
    warmth = np.nan_to_num(np.where(np.isnan(warmth), line.middle_c, warmth))
    old, revisions = _baselines(new.previous, sensors, warmth), np.fmax.reduce(revisions)
    baselines = old.copy()
    for then in (each for each in site.lineage() if each.revision in revisions):  # A slip is soon corrected.
        baselines = np.where(revisions == then.revision, _baselines(then, sensors, warmth), baselines)
    shift, allowed = baselines - old, allowed_drifts(sensors, line.level, site)
    # The old gauge may have been faulty, so no step is too large.
    has_stepped = (2 * np.abs(shift) > allowed) & (2 * step * np.sign(shift) > np.abs(shift))
    has_stepped[0] |= (baselines[0] == 0) & (old[0] != 0) & (np.abs(step[0]) > allowed)
    expected = line.level + np.nan_to_num(line.per_kelvin * (warmth - line.middle_c))
    is_awaited = np.abs(expected - baselines) > np.abs(expected - old) + allowed
    is_awaited[-1] = False
    at = (has_stepped | ~is_awaited).argmax(0), np.arange(len(sensors))
    fitted = np.where(has_stepped[at] & (at[0] > 0), dates[0][at], NO_DAY)
    figures = has_stepped[at], fitted, np.nan_to_num(dates[-1][at], nan=_UNSETTLED)
    return _Steps(*np.array(figures, np.int64))


def _with_best_temperatures(*tables: Floats) -> list[Floats]:
    """Each `_table` with only one temperature: a sensor's own, or its channel's if that has more days."""
    own, lent = np.isfinite(np.concatenate(tables, 1)[[1, 4]]).sum(1)
    return [np.array([each[0], np.where(lent > own, each[4], each[1]), *each[2:4]]) for each in tables]


def _table(days: pl.DataFrame, sensors: Sensors, count: int) -> Floats:
    """The value, temperature, day, revision and lent temperature of each sensor's first so many rows."""
    rows = days.with_columns(row=pl.int_range(pl.len()).over("sensor"))
    rows = rows.filter(pl.col("row") < count, pl.col("sensor").is_in(sensors.tolist()))
    table = np.full((5, count, len(sensors)), np.nan)
    figures = rows.select("value", "temperature", "day", "revision", "lent").to_numpy().T
    table[:, rows["row"], np.searchsorted(sensors, rows["sensor"])] = figures
    return table


def _baselines(site: Site, sensors: Sensors, celsius: Floats) -> Floats:
    return site.zeros(sensors) + site.per_kelvin(sensors) * celsius


@lru_cache(1)
def _changes(site: Site) -> list[_Change]:
    """Of each revision that has any, the latest first."""

    def units(then: Site, sensors: Sensors) -> NDArray[np.object_]:
        spelt = [unit_of(each.unit) or each.unit for each in then.channels]
        return np.array(spelt, object)[then.channels_of(sensors)]

    changes = []
    for new in site.lineage()[1:]:
        old = new.previous
        assert old
        were, are = (np.flatnonzero(each.measures(np.arange(each.sensors))) for each in (old, new))
        known = np.intersect1d(were, are)
        same = known[(new.lanes_of(known) == old.lanes_of(known)) & (units(new, known) == units(old, known))]
        differs = (new.zeros(same) != old.zeros(same)) | (new.per_kelvin(same) != old.per_kelvin(same))
        changes.append(_Change(new, np.setdiff1d(np.union1d(were, are), same), same[differs]))
    return [each for each in changes[::-1] if len(each.renewed) or len(each.rebased)]
