"""Each sensor's baseline, from its line through sound readings, and the gauges to look at first."""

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
from oddspan.site.formats.writing import write_csv
from oddspan.site.lines import Floats, Lines, fit_lines, medians
from oddspan.site.model import Channel, Site
from oddspan.site.settings import usual_k
from oddspan.site.tune import edge_depth
from oddspan.site.values import baselines

Sensors = NDArray[np.int64]

HOUR_S: Final = 3600
LEAST_MEDIANS, MOST_MEDIANS = 24, 10_000_000
"""For one sensor, and for all. A short period is cut into less than hours, and a vast one into more."""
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
    lines: Lines
    zero: Floats
    per_kelvin: Floats
    level: Floats
    """What each reads at the channel's middle temperature, under the baseline that it had."""
    unread: Sensors

    @property
    def sloped(self) -> NDArray[np.bool_]:
        """Whether its own temperatures gave its slope."""
        return np.asarray(self.lines.span_k >= LEAST_SPAN_K)

    @property
    def misfits(self) -> Sensors:
        """Places in `sensors`, the worst first, as are the two below."""
        usual = max(float(np.median(self.lines.scatter)), self.channel.resolution)
        return _ranked(self.lines.scatter, self.lines.scatter >= MISFIT * usual)

    @property
    def still(self) -> Sensors:
        """Those that did not move while their twins did. No `stuck` alarm rises for one that never has."""
        scatter = self.lines.raw_scatter
        return np.compress((scatter == 0) & (np.median(scatter) >= self.channel.resolution), self.sensors)

    @property
    def odd_levels(self) -> Sensors:
        return standing_out(self.level, max(float(np.median(self.lines.scatter)), self.channel.resolution))

    @property
    def odd_slopes(self) -> Sensors:
        places = np.flatnonzero(self.sloped)
        slopes = self.per_kelvin[places]
        least = max(abs(np.median(slopes)) / 50, self.channel.resolution / 10) if len(places) else 0
        return places[standing_out(slopes, least)]


def calibrate(site: Site, rounds: range, channels: list[int]) -> list[Fit]:
    """From the site's readings in those rounds."""
    sensors = np.flatnonzero(np.isin(site.channel_of, channels))
    size = min(round(HOUR_S / site.interval_s), len(rounds) // LEAST_MEDIANS)
    size = max(size, math.ceil(len(rounds) * len(sensors) / MOST_MEDIANS), 1)
    readers, hours = (site.values(sensors), site.temperatures(sensors)), []
    # What is beyond 32 bits of steps is no reading, and could overflow a square.
    most = 2**32 * site.resolutions(sensors) + np.abs(site.zeros(sensors))
    for start in range(0, len(rounds), size):
        values, celsius = (np.array([*map(read, rounds[start : start + size])]) for read in readers)
        hours.append(medians(np.where(np.abs(values) < most, values, np.nan), celsius))
    return fits_of(site, sensors, fit_lines(np.array(hours)))


def fits_of(site: Site, sensors: Sensors, lines: Lines) -> list[Fit]:
    """One for each channel of these sensors."""
    channel_of = site.channel_of[sensors]
    return [
        _fit(site, site.channels[index], sensors[channel_of == index], lines.where(channel_of == index))
        for index in np.unique(channel_of).tolist()
    ]


def _fit(site: Site, channel: Channel, sensors: Sensors, lines: Lines) -> Fit:
    # Without temperatures, the readings of a sensor that has a slope say nothing of its baseline.
    read = ~np.isnan(lines.level) & ~(np.isnan(lines.span_k) & (site.per_kelvin(sensors) != 0))
    unread, sensors, lines = sensors[~read], sensors[read], lines.where(read)
    sloped, warm = lines.span_k >= LEAST_SPAN_K, ~np.isnan(lines.span_k)
    # Its twins' slope is nearer to the truth than none. Without a thermometer it can use none.
    otherwise = np.median(lines.per_kelvin[sloped]) if sloped.any() else site.per_kelvin(sensors)
    digits = -math.floor(math.log10(channel.resolution))
    slope = np.where(sloped, lines.per_kelvin, np.where(warm, otherwise, 0)).round(digits + 2)
    zero = (lines.level - baselines(0, slope, lines.middle_c)).round(digits + 1)
    middle = np.median(lines.middle_c[warm]) if warm.any() else 0
    level = zero + slope * middle - baselines(site.zeros(sensors), site.per_kelvin(sensors), middle)
    return Fit(channel, sensors, lines, zero, slope, level, unread)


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
        "channel": site.channel_names(sensors).tolist(),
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
