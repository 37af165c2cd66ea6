"""Each sensor's baseline, fitted to readings that are known to be sound.

Hourly medians leave out the lorries. A resistant line through them is fitted again without the worst fifth,
which leaves out a jam or a few hours of a failed thermometer. See journal/baselines.md.
"""

import math
from dataclasses import dataclass
from pathlib import Path
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy.special import stdtrit

from oddspan.detect.exact import kth_gaps
from oddspan.site import limits
from oddspan.site.formats.roster import find_per_kelvin
from oddspan.site.formats.table import Table
from oddspan.site.model import Channel, Site, baselines
from oddspan.site.settings import usual_k
from oddspan.site.tune import edge_depth
from oddspan.site.write import write_csv

Floats = NDArray[np.float64]
Sensors = NDArray[np.int64]

HOUR_S: Final = 3600
LEAST_MEDIANS, MOST_MEDIANS = 24, 20_000_000
"""For one sensor, and for all. A short period is cut into less than hours, and a vast one into more."""
REFITS: Final = 3
ANCHORS: Final = 15
KEPT_SHARE: Final = 0.8
FAR_ERRORS: Final = 5
"""Times the median error. Points beyond it are left out, also if they are more than a fifth."""
LEAST_SPAN_K: Final = 2
"""Over less, a line says more about the traffic and the noise than about the heat."""
GOOD_SPAN_K: Final = 8
"""About a day's swing. An error in the slope grows with the distance from the temperatures of the fit."""
MISFIT: Final = 4
"""A gauge fits badly if it scatters so many times as much as its channel's median one."""
CHANCE: Final = 0.01
"""That any gauge of a sound, bell-shaped channel stands out."""
LONELY: Final = 20
"""In a channel of several populations, one stands out at so many times the distance of their edges."""


@dataclass(frozen=True)
class Fit:
    """One channel's baselines. The arrays go with `sensors`, which are those that have readings."""

    channel: Channel
    sensors: Sensors
    zero: Floats
    per_kelvin: Floats
    span_k: Floats
    """Of the temperatures; NaN without any."""
    celsius: tuple[float, float] | None
    """The lowest and highest of the median gauge."""
    scatter: Floats
    """Of the medians about the baseline: the root of their mean square."""
    raw_scatter: Floats
    level: Floats
    """What each reads at the channel's middle temperature, under the baseline that it had."""
    lacking: Floats
    """The share of its readings that have no temperature."""
    unread: Sensors

    @property
    def sloped(self) -> NDArray[np.bool_]:
        """Whether its own temperatures gave its slope."""
        return np.asarray(self.span_k >= LEAST_SPAN_K)

    @property
    def misfits(self) -> Sensors:
        """Places in `sensors`, the worst first, as are the two below."""
        usual = max(float(np.median(self.scatter)), self.channel.resolution)
        return _ranked(self.scatter, self.scatter >= MISFIT * usual)

    @property
    def odd_levels(self) -> Sensors:
        return standing_out(self.level, max(float(np.median(self.scatter)), self.channel.resolution))

    @property
    def odd_slopes(self) -> Sensors:
        places = np.flatnonzero(self.sloped)
        slopes = self.per_kelvin[places]
        least = max(abs(np.median(slopes)) / 50, self.channel.resolution / 10) if len(places) else 0
        return places[standing_out(slopes, least)]


def calibrate(site: Site, rounds: range, channels: list[int]) -> list[Fit]:
    sensors = np.flatnonzero(np.isin(site.channel_of, channels))
    medians = _medians(site, sensors, rounds)
    return [
        _fit(site, index, sensors[own], *(table[..., own] for table in medians))
        for index in channels
        if (own := site.channel_of[sensors] == index).any()
    ]


def _medians(site: Site, sensors: Sensors, rounds: range) -> tuple[Floats, Floats, Floats]:
    """Values and temperatures, with a row an hour; and the share of readings that lack a temperature."""
    size = min(round(HOUR_S / site.interval_s), len(rounds) // LEAST_MEDIANS)
    size = max(size, math.ceil(len(rounds) * len(sensors) / MOST_MEDIANS))
    readers, starts = (site.values(sensors), site.temperatures(sensors)), range(0, len(rounds), size)
    medians, counts = np.empty((2, len(starts), len(sensors))), np.zeros((2, len(sensors)))
    for row, start in enumerate(starts):
        values, celsius = (np.array([*map(read, rounds[start : start + size])]) for read in readers)
        # What is beyond 32 bits of steps is no reading, and could overflow a square.
        present = np.abs(values) < 2**32 * site.resolutions(sensors) + np.abs(site.zeros(sensors))
        paired = present & ~np.isnan(celsius)
        medians[:, row] = _median(values, np.where(paired.any(0), paired, present)), _median(celsius, paired)
        counts += paired.sum(0), present.sum(0)
    return medians[0], medians[1], 1 - counts[0] / np.maximum(counts[1], 1)


def fit_lines(values: Floats, celsius: Floats) -> tuple[Floats, Floats]:
    """By column: the slope, and the span of the temperatures that it rests on. NaN where there are none."""
    kept = paired = ~np.isnan(values + celsius)
    slope = _repeated_median(values, celsius, paired)
    for _ in range(REFITS):
        rest = values - slope * celsius
        errors = np.abs(rest - _median(rest, kept))
        kept = errors <= np.minimum(
            _quantile(errors, paired, KEPT_SHARE), FAR_ERRORS * _median(errors, paired)
        )
        rise, warmth = (np.where(kept, table - _mean(table, kept), 0) for table in (values, celsius))
        spread = np.square(warmth).sum(0)
        slope = np.where(spread > 1e-9, (rise * warmth).sum(0) / np.maximum(spread, 1e-9), slope)
    return slope, _quantile(celsius, kept, 1) - _quantile(celsius, kept, 0)


def _repeated_median(values: Floats, celsius: Floats, paired: NDArray[np.bool_]) -> Floats:
    """Siegel's slope, through a few of the points. Least squares would follow a thermometer that fails."""
    order, columns = np.argsort(~paired, axis=0, kind="stable"), np.arange(values.shape[1])
    slopes = np.empty((ANCHORS, len(columns)))
    for anchor in range(ANCHORS):
        rows = order[(2 * anchor + 1) * paired.sum(0) // (2 * ANCHORS), columns]
        rise, warmth = (table - table[rows, columns] for table in (values, celsius))
        slopes[anchor] = _median(rise / np.where(warmth == 0, 1, warmth), paired & (warmth != 0))
    return np.nan_to_num(_median(slopes, ~np.isnan(slopes)))


def _fit(site: Site, index: int, sensors: Sensors, values: Floats, celsius: Floats, lacking: Floats) -> Fit:
    channel, read = site.channels[index], ~np.isnan(values).all(0)
    unread, sensors, values, celsius = sensors[~read], sensors[read], values[:, read], celsius[:, read]
    slope, span_k = fit_lines(values, celsius)
    sloped, warm = span_k >= LEAST_SPAN_K, ~np.isnan(span_k)
    # Its twins' slope is nearer to the truth than none. Without a thermometer it can use none.
    otherwise = np.median(slope[sloped]) if sloped.any() else site.per_kelvin(sensors)
    digits = -math.floor(math.log10(channel.resolution))
    slope = np.where(sloped, slope, np.where(warm, otherwise, 0)).round(digits + 2)
    rest = values - baselines(0, slope, celsius)
    zero = _median(rest, known := ~np.isnan(rest)).round(digits + 1)
    ends = [np.median(_quantile(celsius, ~np.isnan(celsius), end)[warm]) for end in (0, 1) if warm.any()]
    middle = np.mean(ends or 0)
    return Fit(
        channel,
        sensors,
        zero,
        slope,
        span_k,
        (float(ends[0]), float(ends[1])) if ends else None,
        np.sqrt(_mean(np.square(rest - zero), known)),
        np.sqrt(_mean(np.square(values - _median(values, known)), known)),
        zero + slope * middle - baselines(site.zeros(sensors), site.per_kelvin(sensors) * warm, middle),
        lacking[read],
        unread,
    )


def _mean(table: Floats, among: NDArray[np.bool_]) -> Floats:
    return np.asarray(np.where(among, table, 0).sum(0) / np.maximum(among.sum(0), 1))


def _quantile(table: Floats, among: NDArray[np.bool_], share: float) -> Floats:
    """By column, and NaN for an empty one. `np.nanquantile` takes the columns one by one."""
    ordered, place = np.sort(np.where(among, table, np.nan).T), share * (among.sum(0) - 1).clip(0)
    below, above = (ordered[np.arange(len(place)), end(place).astype(int)] for end in (np.floor, np.ceil))
    return np.asarray(below + (above - below) * (place % 1))


def _median(table: Floats, among: NDArray[np.bool_]) -> Floats:
    return _quantile(table, among, 0.5)


def standing_out(values: Floats, least_spread: float) -> Sensors:
    """The places of those that are far from their twins, the furthest first."""
    if (count := len(values)) < 4:
        return np.empty(0, np.int64)
    off = np.abs(values - np.median(values))
    # The median deviation of n values is about as certain as the standard deviation of half as many.
    fence = stdtrit(count / 2, 1 - CHANCE / 2 / count) * max(1.4826 * np.median(off), least_spread)
    gaps = kth_gaps(values, usual_k(count), np.inf)
    edge = max(np.sort(gaps)[-1 - edge_depth(count)], least_spread)
    return _ranked(off, (off >= fence) | (gaps >= LONELY * edge))


def _ranked(sizes: Floats, chosen: NDArray[np.bool_]) -> Sensors:
    order = np.argsort(-sizes, kind="stable")
    return order[chosen[order]]


def write_roster(site: Site, fits: list[Fit], path: Path) -> None:
    """The site's sensors.csv with these baselines, and with any columns that oddspan does not read."""
    sensors, encoding = np.arange(site.sensors), site.settings.readings.encoding
    zero, per_kelvin = site.zeros(sensors), site.per_kelvin(sensors)
    for fit in fits:
        zero[fit.sensors], per_kelvin[fit.sensors] = fit.zero, fit.per_kelvin
    numbers = [*site.positions(sensors).T, zero, per_kelvin]
    columns: dict[str, list[str]] = {
        "sensor": list(site.names[: site.sensors]),
        "channel": [site.channels[index].name for index in site.channel_of],
    }
    for name, values in zip([*"xyz", "zero", "per_kelvin"], numbers, strict=True):
        columns[name] = [np.format_float_positional(each + 0.0, trim="-") for each in values]
    table = Table(site.files.held()["sensors.csv"], ["sensor", "channel", *"xyz"], encoding)
    find_per_kelvin(table)
    others = [at for at, heading in enumerate(table.headings) if heading and heading not in columns]
    extras = [
        row
        for rows in table.batches(limits.MAX_SENSORS)
        for row in zip(rows.numbers, *map(rows.at, others), strict=True)
    ]
    rows = ([*own, *extra[1:]] for *own, extra in zip(*columns.values(), extras, strict=True))
    write_csv(path, [*columns, *(table.header[at] for at in others)], rows, marked=bool(encoding))
