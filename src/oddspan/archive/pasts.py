"""What each sensor read on a day, and what its own past gives for that day."""

from typing import Final, NamedTuple

import numpy as np
import polars as pl
from numpy.typing import NDArray

from oddspan.archive.store import DAY_BLOCKS, ArchiveStore, Sensors
from oddspan.site.lines import Floats, fit_lines, medians
from oddspan.site.model import Site

PAST_DAYS: Final = 364
SKIPPED_DAYS: Final = 14
"""Fewer let a line follow the damage before it has lasted for `drift_days`."""
LEAST_DAYS: Final = 14
_LENDERS: Final = 64
"""So many sensors, spread over a channel, give its temperature."""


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
        self._lines: dict[tuple[int, int | None, bytes], Floats] = {}
        """By the week's first day, the revision whose channels lent their temperatures, and the gauges."""
        self._earlier = self._lines
        self._lent: dict[tuple[int, range], Floats] = {}

    def begin(self, changed_day: int) -> None:
        """A check. No medians of an earlier day have come since the last one began."""
        self._earlier = {key: own for key, own in self._lines.items() if key[0] - SKIPPED_DAYS <= changed_day}
        self._lines, self._lent = {}, {}

    def judged(self, gauges: PastStarts, days: range, weeks: Sensors, site: Site) -> JudgedDays:
        """`weeks` says by day and sensor which week's line applies."""
        values, celsius = self._days(gauges, days, site, only_over=True)
        levels, middles_c, slopes, low_c, high_c = self._lines_of(gauges, weeks, values, site, False)
        celsius = np.where(np.isnan(middles_c), np.nan, celsius)
        # With no thermometer left, any temperature of its past may explain a day.
        ends = levels + np.nan_to_num(slopes * (np.array([low_c, high_c]) - middles_c))
        expected = values.clip(ends.min(0), ends.max(0))
        if (lacking := np.isfinite(values + levels) & np.isnan(celsius)).any():
            own = lacking.any(0)
            lent = self._by_channel(gauges.where(own), days, weeks[:, own], site)
            expected[:, own] = np.where(np.isnan(lent), expected[:, own], lent)
        expected = np.where(np.isnan(celsius), expected, levels + slopes * (celsius - middles_c))
        return JudgedDays(values, expected, levels, celsius, np.where(np.isnan(celsius), 0, slopes))

    def _by_channel(self, gauges: PastStarts, days: range, weeks: Sensors, site: Site) -> Floats:
        """What lines in their channels' temperatures give."""
        celsius = self._channels_celsius(gauges.sensors, days, site)
        levels, middles_c, slopes, *_ = self._lines_of(gauges, weeks, celsius, site, True)
        return np.asarray(levels + slopes * (celsius - middles_c))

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
                    if is_lent:
                        past[1] = self._channels_celsius(gauges.sensors, span, site)
                line = _line(*past[:, stop - span.start - PAST_DAYS : stop - span.start, own])
            self._lines[key] = line
            lines[:, :, own] = np.where(applies[:, own], line[:, None], lines[:, :, own])
        return lines

    def _channels_celsius(self, sensors: Sensors, days: range, site: Site) -> Floats:
        """By day and sensor, the median of its channel's thermometers."""
        channels = site.channels_of(sensors).tolist()
        for channel in {each for each in channels if (each, days) not in self._lent}:
            members = np.flatnonzero(site.measures(everyone := np.arange(site.sensors)))
            members = members[site.channels_of(everyone)[members] == channel]
            lenders = members[:: -(-len(members) // _LENDERS)]
            from_start = PastStarts(lenders, np.full_like(lenders, days.start), np.zeros_like(lenders))
            self._lent[channel, days] = medians(*self._days(from_start, days, site).swapaxes(1, 2))[1]
        return np.stack([self._lent[channel, days] for channel in channels], 1)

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
