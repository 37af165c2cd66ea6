"""Since which revision each sensor has had its present gauge.

A site's files give a new baseline both to a new gauge and to a recalibrated one. Only a new gauge's raw
values step with it.
"""

from functools import lru_cache
from typing import Final, NamedTuple

import numpy as np
import polars as pl
from numpy.typing import NDArray

from oddspan.archive.store import DAY_BLOCKS, ArchiveStore, Sensors
from oddspan.readings.units import unit_of
from oddspan.site.lines import Floats, fit_lines, medians
from oddspan.site.model import Site

_DAYS_BEFORE: Final = 28
_DAYS_AFTER: Final = 3
"""A step is measured from so many days with medians to so many. A revision may come days after its gauge."""
_UNSETTLED: Final = 2**31


class _Steps(NamedTuple):
    """By sensor, of one revision."""

    has_stepped: NDArray[np.bool_]
    last_days: Sensors
    """The last on which that rests, or `_UNSETTLED` while further days may change it."""


class GaugeChanges:
    def __init__(self, store: ArchiveStore) -> None:
        self._store = store
        self._steps: dict[int, _Steps] = {}

    def begin(self, changed_day: int) -> None:
        """A check. No medians of an earlier day have come since the last one began."""
        for steps in self._steps.values():
            steps.last_days[steps.last_days >= changed_day] = _UNSETTLED

    def first_revisions(self, sensors: Sensors, days: range, site: Site) -> Sensors:
        """It looks for steps within these days."""
        firsts, rebased = _changes(site)
        firsts, read, rows = firsts[sensors], sensors[:0], pl.DataFrame()
        for new, changed in rebased:
            unknown = _Steps(np.zeros(new.sensors, bool), np.full(new.sensors, _UNSETTLED))
            steps = self._steps.setdefault(new.revision, unknown)
            own = np.isin(sensors, changed) & (firsts < new.revision)
            if len(unsettled := sensors[own][steps.last_days[sensors[own]] == _UNSETTLED]):
                if not np.isin(unsettled, read).all():
                    read, rows = unsettled, self._days(unsettled, days, site)
                steps.has_stepped[unsettled], steps.last_days[unsettled] = _steps(rows, unsettled, new, site)
            firsts[own] = np.where(steps.has_stepped[sensors[own]], new.revision, firsts[own])
        return firsts

    def _days(self, sensors: Sensors, days: range, site: Site) -> pl.DataFrame:
        """In order. A revision cuts its day in two."""
        rows = self._store.rows(sensors, range(days.start * DAY_BLOCKS, days.stop * DAY_BLOCKS))
        return (
            rows.filter(pl.col("value").is_not_null(), pl.col("revision") <= site.revision)
            .group_by("sensor", "revision", day=pl.col("block") // DAY_BLOCKS)
            .agg(pl.col("value", "temperature").median())
            .sort("day", "revision")
        )


def allowed_drifts(sensors: Sensors, levels: Floats, site: Site) -> Floats:
    """The `drift` of sensors that have one, in their units."""
    settings = [site.channels[channel].drift for channel in site.channels_of(sensors)]
    sizes, shares = np.array([(each.size, each.is_share) for each in settings if each]).T
    return np.asarray(sizes * np.where(shares, np.abs(levels), 1))


def _steps(days: pl.DataFrame, sensors: Sensors, new: Site, site: Site) -> _Steps:
    """A sensor has stepped if its baseline moved by over half of `drift`, and its values by half as much."""
    assert new.previous
    is_after = pl.col("revision") >= new.revision
    before = _table(days.filter(~is_after).reverse(), sensors, _DAYS_BEFORE)
    values, celsius, *places = _table(days.filter(is_after), sensors, _DAYS_AFTER)
    line = fit_lines(np.stack([*before[:2], np.isfinite(before[0] + before[1]), np.isfinite(before[0])], 1))
    step, warmth, *_ = medians(
        values - line.level - np.nan_to_num(line.per_kelvin * (celsius - line.middle_c)), celsius
    )
    warmth = np.nan_to_num(np.where(np.isnan(warmth), line.middle_c, warmth))
    last_days, revisions = np.nan_to_num(np.fmax.reduce(places, 1), nan=new.revision).astype(np.int64)
    shift = -_baselines(new.previous, sensors, warmth)
    for then in (each for each in site.lineage() if each.revision in revisions):  # A slip is soon corrected.
        own = revisions == then.revision
        shift[own] += _baselines(then, sensors[own], warmth[own])
    is_large = 2 * np.abs(shift) > allowed_drifts(sensors, line.level, site)
    has_stepped = is_large & (2 * step * np.sign(shift) > np.abs(shift))  # The old one may have been faulty.
    return _Steps(has_stepped, np.where(np.isnan(values[-1]), _UNSETTLED, last_days))


def _table(days: pl.DataFrame, sensors: Sensors, count: int) -> Floats:
    """The value, temperature, day and revision of each sensor's first so many rows, by row and sensor."""
    rows = days.with_columns(row=pl.int_range(pl.len()).over("sensor"))
    rows = rows.filter(pl.col("row") < count, pl.col("sensor").is_in(sensors.tolist()))
    table = np.full((4, count, len(sensors)), np.nan)
    figures = rows.select("value", "temperature", "day", "revision").to_numpy().T
    table[:, rows["row"], np.searchsorted(sensors, rows["sensor"])] = figures
    return table


def _baselines(site: Site, sensors: Sensors, celsius: Floats) -> Floats:
    return site.zeros(sensors) + site.per_kelvin(sensors) * celsius


@lru_cache(1)
def _changes(site: Site) -> tuple[Sensors, list[tuple[Site, Sensors]]]:
    """By sensor, the last revision that added it or changed its channel or unit.

    And each revision that gave sensors new baselines, with those, the latest first.
    """

    def units(then: Site, sensors: Sensors) -> NDArray[np.object_]:
        spelt = [unit_of(each.unit) or each.unit for each in then.channels]
        return np.array(spelt, object)[then.channels_of(sensors)]

    firsts, rebased = np.zeros(site.sensors, np.int64), []
    for new in site.lineage()[1:]:
        old = new.previous
        assert old
        known = np.flatnonzero(old.measures(np.arange(old.sensors)))
        known = known[new.measures(known)]
        same = known[(new.lanes_of(known) == old.lanes_of(known)) & (units(new, known) == units(old, known))]
        firsts[np.setdiff1d(np.arange(new.sensors), same)] = new.revision
        differs = (new.zeros(same) != old.zeros(same)) | (new.per_kelvin(same) != old.per_kelvin(same))
        if differs.any():
            rebased.append((new, same[differs]))
    return firsts, rebased[::-1]
