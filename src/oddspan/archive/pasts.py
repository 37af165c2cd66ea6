"""What each sensor read on a day, and what its own past gives for that day."""

from typing import Final, NamedTuple

import numpy as np
import polars as pl
from numpy.typing import NDArray

from oddspan.archive.store import DAY_BLOCKS, SPAN_DAYS, ArchiveStore, Sensors
from oddspan.site.lines import Floats, fit_lines, medians
from oddspan.site.model import Site

PAST_DAYS: Final = 364
SKIPPED_DAYS: Final = 14
"""Fewer let a line follow the damage before it has lasted for `drift_days`."""
LEAST_DAYS: Final = 14
NO_DAY: Final = -(2**31)
"""Before all others."""
_SEASONS_K: Final = 30
"""How far a year's daily temperatures may lie apart. A past that spans less may lack a season."""
_LENDERS: Final = 64
"""So many sensors, spread over a channel, give its temperature."""
_STEADY: Final = 0.95
"""A thermometer with this share of the fullest one's days has lived throughout."""


class PastStarts(NamedTuple):
    """Some sensors, and for each the first day and the first revision of its past."""

    sensors: Sensors
    first_days: Sensors
    first_revisions: Sensors

    def where(self, chosen: NDArray[np.bool_] | slice) -> "PastStarts":
        return PastStarts(*(each[chosen] for each in self))


class JudgedDays(NamedTuple):
    """Each is by day and sensor. A day that cannot be judged lacks its value, or what was expected."""

    values: Floats
    expected: Floats
    levels: Floats
    celsius: Floats
    """NaN unless the line goes by the sensor's own thermometer."""
    slopes: Floats


class Pasts:
    """It remembers the lines that the last check has used."""

    def __init__(self, store: ArchiveStore) -> None:
        self._store = store
        self._lines: dict[tuple[int, int | None, bytes | int], Floats] = {}
        """By the week's first day, the revision whose channels lent their temperatures, and the gauges.

        With a channel's number for the gauges, it is the offsets of that channel's thermometers.
        """
        self._earlier = self._lines
        self._lent: dict[tuple[int, range, int | bytes], Floats] = {}
        """Temperatures by channel, days and the week that they are lent to, or the weeks that feel them."""
        self._spans: dict[int, list[int]] = {}
        self._thermometers: dict[tuple[int, range], Floats] = {}

    def begin(self, changed_day: int) -> None:
        """A check. No medians of an earlier day have come since the last one began."""
        self._earlier = {key: own for key, own in self._lines.items() if key[0] - SKIPPED_DAYS <= changed_day}
        self._lines, self._lent, self._thermometers, self._spans = {}, {}, {}, {}

    def judged(
        self, gauges: PastStarts, days: range, weeks: Sensors, last: Sensors, site: Site
    ) -> JudgedDays:
        """Each day has the line of its week in `weeks`, but no sensor a later one than its `last`.

        A gauge that is too new to have had that line goes by those of its own past.
        """
        values, celsius = self._days(gauges, days, site, only_over=True)
        own_weeks = np.minimum.outer(weeks, last)
        if (own := (gauges.first_revisions > 0) & (last < weeks.max())).any():
            kept = self._lines_of(gauges.where(own), last[None, own], np.zeros((1, own.sum())), site, False)
            own_weeks[:, own] = np.where(np.isnan(kept[0]), weeks[:, None], own_weeks[:, own])
        levels, middles_c, slopes, *_ = lines = self._lines_of(gauges, own_weeks, values, site, False)
        expected = self._expected(gauges, days, weeks, own_weeks, np.array([values, celsius]), lines, site)
        celsius = np.where(np.isnan(middles_c), np.nan, celsius)
        return JudgedDays(
            values, _or(expected, levels), levels, celsius, np.where(np.isnan(celsius), 0, slopes)
        )

    def _expected(
        self,
        gauges: PastStarts,
        days: range,
        weeks: Sensors,
        own_weeks: Sensors,
        read: Floats,
        lines: Floats,
        site: Site,
    ) -> Floats:
        """By the best line and temperature that there are. NaN is left where all lines are flat."""
        values, celsius = read
        expected, is_due = _at(lines, celsius), np.isfinite(values + lines[0])
        if (own := (is_due & np.isnan(expected)).any(0)).any():
            own[own] = [bool(self._spans_of(each, site)) for each in site.channels_of(gauges.sensors[own])]
        if own.any():
            lent_c = np.full((len(days), own.sum()), np.nan)
            for week in np.unique(own_weeks[:, own]).tolist():
                of_week = self._lent_to(week, gauges.sensors[own], days, site)
                lent_c = np.where(own_weeks[:, own] == week, of_week, lent_c)
            lent = self._lines_of(gauges.where(own), own_weeks[:, own], values[:, own], site, True)
            expected[:, own], lines = _or(expected[:, own], _at(lent, lent_c)), lines.copy()
            lines[:, :, own] = np.where(np.isnan(lent[1]), lines[:, :, own], lent)
        _, middles_c, _, low_c, high_c = lines
        if (own := (np.isfinite(values + middles_c) & np.isnan(expected)).any(0)).any():
            felt_c = np.full(values.shape, np.nan)
            felt_c[:, own] = self._felt(gauges.sensors[own], days, site, weeks)
            # If most of a channel fails alike, it feels a temperature that no year has.
            unseen_k = (_SEASONS_K - (high_c - low_c)).clip(0)
            expected = _or(
                expected, _at(lines, _or(felt_c, middles_c).clip(low_c - unseen_k, high_c + unseen_k))
            )
        is_flat, channels = is_due & np.isnan(expected), site.channels_of(gauges.sensors)
        for channel in np.unique(channels[is_flat.any(0)]).tolist():
            own, spans = is_flat.any(0) & (channels == channel), self._spans_of(channel, site)
            earlier = _earlier_weeks(own_weeks[:, own], spans)
            of_values = np.where(is_flat[:, own] & (earlier < own_weeks[:, own]), read[:, :, own], np.nan)
            if np.isfinite(of_values[0]).any():
                then = gauges.where(own), days, _earlier_weeks(weeks, spans), earlier, of_values
                old = self._lines_of(gauges.where(own), earlier, of_values[0], site, False)
                expected[:, own] = _or(expected[:, own], self._expected(*then, old, site))
        return expected

    def _spans_of(self, channel: int, site: Site) -> list[int]:
        """Those in which it has a temperature."""
        if channel not in self._spans:
            self._spans[channel] = self._store.read.spans_with_temperatures(_lenders(channel, site).sensors)
        return self._spans[channel]

    def _lines_of(
        self, gauges: PastStarts, weeks: Sensors, known: Floats, site: Site, is_lent: bool
    ) -> Floats:
        """The figures of `_line`, each by day and sensor. It fits no week in which nothing is `known`."""
        lines, past, span = np.full((5, *weeks.shape), np.nan), np.empty(0), range(0)
        for week in np.unique(weeks[np.isfinite(known)]).tolist():
            own = (applies := weeks == week).any(0)
            key = week, site.revision if is_lent else None, np.array(gauges.where(own)).tobytes()
            if (line := self._lines.get(key, self._earlier.get(key))) is None:
                stop = week - SKIPPED_DAYS
                if stop - 1 not in span:
                    span = range(stop - PAST_DAYS, min(weeks.max() - SKIPPED_DAYS, stop + PAST_DAYS))
                    past = self._days(gauges, span, site)
                values, celsius = past[:, stop - span.start - PAST_DAYS : stop - span.start, own]
                if is_lent:
                    celsius = self._lent_to(week, gauges.sensors[own], _past_of(week), site)
                line = _line(values, celsius)
            self._lines[key] = line
            lines[:, :, own] = np.where(applies[:, own], line[:, None], lines[:, :, own])
        return lines

    def lent(self, sensors: Sensors, days: range, site: Site) -> Floats:
        """By day and sensor, its channel's temperature, for a past that ends with these days."""
        return self._lent_to(days.stop + SKIPPED_DAYS, sensors, days, site)

    def _lent_to(self, week: int, sensors: Sensors, days: range, site: Site) -> Floats:
        """By day and sensor, its channel's temperature, for this week's line.

        Each thermometer counts less its offset in the week's past, so the median does not step as some die.
        """
        channels = site.channels_of(sensors).tolist()
        for channel in {each for each in channels if (each, days, week) not in self._lent}:
            if np.isfinite(celsius := self._celsius(channel, days, site)).any():
                celsius = celsius - self._offsets_of(channel, week, site)
            self._lent[channel, days, week] = _middles(celsius.T)
        return np.stack([self._lent[channel, days, week] for channel in channels], 1)

    def _offsets_of(self, channel: int, week: int, site: Site) -> Floats:
        key = week, site.revision, channel
        if (offsets := self._lines.get(key, self._earlier.get(key))) is None:
            offsets = _offsets(self._celsius(channel, _past_of(week), site))
        self._lines[key] = offsets
        return offsets

    def _celsius(self, channel: int, days: range, site: Site) -> Floats:
        """By day and lender. It reads a year ahead, which serves the weeks that follow."""
        for (own, span), celsius in self._thermometers.items():
            if own == channel and days[0] in span and days[-1] in span:
                return celsius[days.start - span.start : days.stop - span.start]
        span = range(days.start, days.stop + PAST_DAYS)
        celsius = self._thermometers[channel, span] = self._days(_lenders(channel, site), span, site)[1]
        return np.asarray(celsius[: len(days)])

    def _felt(self, sensors: Sensors, days: range, site: Site, weeks: Sensors) -> Floats:
        """By day and sensor, the temperature that its channel's values imply, on the scale of `_lent_to`."""
        channels, key = site.channels_of(sensors).tolist(), weeks.tobytes()
        for channel in {each for each in channels if (each, days, key) not in self._lent}:
            values, _ = self._days(lenders := _lenders(channel, site), days, site)
            own_weeks = np.broadcast_to(weeks[:, None], values.shape)
            levels, middles_c, slopes, *_ = self._lines_of(lenders, own_weeks, values, site, False)
            celsius = middles_c + (values - levels) / np.where(slopes == 0, np.nan, slopes)
            for week in np.unique(weeks[np.isfinite(celsius).any(1)]).tolist():
                celsius[weeks == week] -= self._offsets_of(channel, week, site)
            self._lent[channel, days, key] = medians(values.T, celsius.T)[1]
        return np.stack([self._lent[channel, days, key] for channel in channels], 1)

    def _days(self, gauges: PastStarts, days: range, site: Site, only_over: bool = False) -> Floats:
        """The values and the temperatures, each by day and sensor. A day is over with its last block."""
        blocks = range(days.start * DAY_BLOCKS, (days.stop + 7 * only_over) * DAY_BLOCKS)
        rows = self._store.rows(gauges.sensors, blocks)
        columns, day = np.searchsorted(gauges.sensors, rows["sensor"]), pl.col("block") // DAY_BLOCKS
        counts = pl.col("revision").is_between(pl.Series(gauges.first_revisions[columns]), site.revision)
        counts &= day.is_between(pl.Series(gauges.first_days[columns]), days.stop, "left")
        if only_over:
            counts &= day < (pl.col("block").max().over("sensor") + 1) // DAY_BLOCKS
        value, celsius = pl.col("value"), pl.col("temperature")
        found = (
            rows.with_columns(column=columns, day=day)
            .filter(counts)
            .group_by("column", "day")
            .agg(value.median(), pl.when(2 * celsius.count() >= value.count()).then(celsius.median()))
        )
        table = np.full((2, len(days), len(gauges.sensors)), np.nan)
        table[:, found["day"] - days.start, found["column"]] = found.select(value, celsius).to_numpy().T
        return table


def _past_of(week: int) -> range:
    return range(week - SKIPPED_DAYS - PAST_DAYS, week - SKIPPED_DAYS)


def _earlier_weeks(weeks: Sensors, spans: list[int]) -> Sensors:
    """For each, the week whose past ends with the last of these spans that began before its past, if any."""
    firsts = SPAN_DAYS * np.array([0, *spans], np.int64)
    counts = np.searchsorted(firsts[1:], weeks - SKIPPED_DAYS - PAST_DAYS)
    return np.where(counts > 0, firsts[counts] + SPAN_DAYS + SKIPPED_DAYS, weeks)


def _at(lines: Floats, celsius: Floats) -> Floats:
    """What the figures of `_line` give for these temperatures."""
    return np.asarray(lines[0] + lines[2] * (celsius - lines[1]))


def _lenders(channel: int, site: Site) -> PastStarts:
    members = np.flatnonzero(site.measures(np.arange(site.sensors)))
    members = members[site.channels_of(members) == channel]
    chosen = members[:: -(-len(members) // _LENDERS)]
    return PastStarts(chosen, np.full_like(chosen, NO_DAY), np.zeros_like(chosen))


def _offsets(celsius: Floats) -> Floats:
    """How much warmer each thermometer is than those that have lived on most of these days."""
    days = np.isfinite(celsius).sum(0)
    usual = _middles(celsius[:, days >= _STEADY * days.max()].T)
    return _middles(celsius - usual[:, None])


def _middles(table: Floats) -> Floats:
    """The median of each column's numbers."""
    return np.asarray(medians(table, table)[0])


def _or(table: Floats, other: Floats) -> Floats:
    return np.where(np.isnan(table), other, table)


def _line(values: Floats, celsius: Floats) -> Floats:
    """Each sensor's level, the temperature at which it has that, its slope, and its coldest and warmest day.

    With too few temperatures, it is flat.
    """
    paired = np.isfinite(values + celsius)
    paired &= paired.sum(0) >= LEAST_DAYS
    known = np.where(paired.any(0), paired, np.isfinite(values))
    if not (enough := known.sum(0) >= LEAST_DAYS).any():
        return np.full((5, len(enough)), np.nan)
    days = np.stack([np.where(known, values, np.nan), np.where(paired, celsius, np.nan), paired, known], 1)
    line = fit_lines(days[known.any(1)])
    level = np.where(enough, line.level, np.nan)
    return np.array([level, line.middle_c, line.per_kelvin, line.low_c, line.high_c])
