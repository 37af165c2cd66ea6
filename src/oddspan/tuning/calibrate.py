"""Each sensor's baseline, from its line through sound readings, and the gauges to look at first."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Final

import numpy as np
from numpy.typing import ArrayLike, NDArray
from scipy.special import stdtrit

from oddspan.detect.exact import kth_gaps
from oddspan.readings.roster import SAME_GAUGE
from oddspan.readings.units import unit_of
from oddspan.settings import limits
from oddspan.settings.schema import usual_k
from oddspan.settings.values import baselines
from oddspan.site.history import History
from oddspan.site.lines import Floats, Lines, fit_lines, medians
from oddspan.site.model import Channel, Site
from oddspan.site.revised import RevisedSite
from oddspan.site.rewriting import sensors_table, spelt, write_sensors
from oddspan.tuning.tune import days_read, edge_depth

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
    moves: Floats
    """The most that the new baseline changes its values, over the temperatures that it had."""
    swing: Floats
    """How much it moved: 0 only if it never did, and NaN if that is not known."""
    borrowed: NDArray[np.bool_]
    """Whether it got its twins' slope."""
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
        twins_moved = 2 * np.count_nonzero(self.swing >= self.channel.resolution) >= len(self.swing)
        return np.compress((self.swing == 0) & twins_moved, self.sensors)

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
    stops, (low, high) = stops_of(site, sensors, rounds), np.full((2, len(sensors)), np.nan)
    for start in range(0, len(rounds), size):
        numbers = rounds[start : start + size]
        values, celsius = (np.array([*map(read, numbers)]) for read in readers)
        column = np.array(numbers)[:, None]
        values = np.where((np.abs(values) < most) & (column < stops), values, np.nan)
        low, high = np.fmin(low, np.fmin.reduce(values)), np.fmax(high, np.fmax.reduce(values))
        hours.append(medians(values, celsius))
    readings = np.array(hours)[:, -1].sum(0)
    return fits_of(site, sensors, fit_lines(np.array(hours)), np.where(readings > 1, high - low, np.nan))


def hours_read(site: Site, rounds: range, sensors: Sensors) -> float:
    """For how long any of them has readings."""
    values = site.values(sensors)
    return 24 * days_read(site, sensors, np.array([np.isfinite(values(each)).any() for each in rounds]))


def stops_of(site: Site, sensors: Sensors, rounds: range) -> NDArray[np.int64]:
    """The round from which each may be another gauge than the one in the site's own table, or else the end.

    That is when `revisions/` first gives it another baseline or unit.
    """
    stops = np.full(len(sensors), rounds.stop)

    def units(site: Site) -> NDArray[np.str_]:
        return np.array([unit_of(each.unit) or "" for each in site.channels])[site.channels_of(sensors)]

    for number, marks in _same_gauges(site):
        ended = np.array(marks)[sensors] == ""
        stops[ended] = np.minimum(stops[ended], number)
    for revised, numbers in History.played(site).spells(range(rounds.stop))[1:]:
        was, now = units(site), units(revised)
        ended = (was != now) & (was != "") & (now != "") & revised.measures(sensors)
        stops[ended] = np.minimum(stops[ended], numbers.start)
    return stops


def _same_gauges(site: Site) -> Iterator[tuple[int, list[str]]]:
    """For each table of baselines in `revisions/`, its round and a mark for each gauge that it leaves alone.

    A fit overwrites the baseline that showed this, so the table that it writes keeps the marks.
    """
    sensors, table = np.arange(site.sensors), sensors_table(site)
    kept = [""] * site.sensors
    if table.has(SAME_GAUGE):
        kept = [cell for rows in table.batches(limits.MAX_SENSORS) for cell in rows.text(SAME_GAUGE)]
    files, revised = site.files, site
    for number, paths in site.script.items():
        revised = RevisedSite(files := files.replacing(paths), revised, site)
        if "sensors.csv" in paths and any(map(sensors_table(revised).has, ("zero", "per_kelvin"))):
            terms = zip(revised.zeros(sensors) + 0.0, revised.per_kelvin(sensors) + 0.0, strict=True)
            marks = (f"(revisions/{number}: zero {zero} per_kelvin {slope})" for zero, slope in terms)
            rows = zip(marks, kept, revised.subtracts_otherwise(site, sensors), strict=True)
            yield number, [mark if mark in cell or not differs else "" for mark, cell, differs in rows]


def fits_of(site: Site, sensors: Sensors, lines: Lines, swing: Floats | None = None) -> list[Fit]:
    """One for each channel of these sensors. Without a `swing`, it goes by that of their medians."""
    channel_of, swing = site.channel_of[sensors], lines.raw_scatter if swing is None else swing
    return [
        _fit(site, site.channels[index], sensors[own], lines.where(own), swing[own])
        for index in np.unique(channel_of).tolist()
        for own in [channel_of == index]
    ]


def _fit(site: Site, channel: Channel, sensors: Sensors, lines: Lines, swing: Floats) -> Fit:
    # Without temperatures, the readings of a sensor that has a slope say nothing of its baseline.
    read = ~np.isnan(lines.level) & ~(np.isnan(lines.span_k) & (site.per_kelvin(sensors) != 0))
    unread, sensors, lines = sensors[~read], sensors[read], lines.where(read)
    sloped, warm, had = lines.span_k >= LEAST_SPAN_K, ~np.isnan(lines.span_k), site.per_kelvin(sensors)
    # Its twins' slope is nearer to the truth than none, if most of them have one. A few may have only failed.
    borrowed = warm & ~sloped & (had == 0) & (2 * sloped.sum() > warm.sum())
    slope = np.where(sloped, lines.per_kelvin, np.median(lines.per_kelvin[sloped]) if sloped.any() else 0)
    digits = -math.floor(math.log10(channel.resolution))
    slope = np.where(sloped | borrowed, slope.round(digits + 2), had)
    zero = (lines.level - baselines(0, slope, lines.middle_c)).round(digits + 1)

    def excess(celsius: ArrayLike) -> Floats:
        """Of the new baseline over the old."""
        return baselines(zero - site.zeros(sensors), slope - had, celsius)

    level = excess(np.median(lines.middle_c[warm]) if warm.any() else 0)
    coldest, warmest = -excess(lines.low_c), -excess(lines.high_c)
    moves = np.where(np.abs(coldest) > np.abs(warmest), coldest, warmest)
    return Fit(channel, sensors, lines, zero, slope, level, moves, swing[read], borrowed, unread)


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
    """The site's sensors.csv with these baselines, and with all the text that oddspan does not read."""
    sensors = np.arange(site.sensors)
    zero, per_kelvin = site.zeros(sensors), site.per_kelvin(sensors)
    for fit in fits:
        zero[fit.sensors], per_kelvin[fit.sensors] = fit.zero, fit.per_kelvin
    columns = {"zero": spelt(zero), "per_kelvin": spelt(per_kelvin)}
    if marks := [own for _, own in _same_gauges(site)]:
        columns[SAME_GAUGE] = [" ".join(filter(None, own)) for own in zip(*marks, strict=True)]
    write_sensors(site, path, columns)
