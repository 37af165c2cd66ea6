"""What a median is, for a sensor in a mesh and for a process that has raw values at hand.

1. A reading belongs to the block in which its round's time falls.
2. Its raw value is rounded to whole steps of its channel's resolution, and its temperature to 0.01 °C.
3. A block's value is the median of all its readings. Of an even number, that is the mean of the middle two.
   Its temperature is the median of the temperatures that were taken with those readings.
4. Whoever has lost any of a block's readings gives a gap, and never the median of the rest.
5. Each row has a *rank*, and of two for one sensor and block the higher stands. That is the row which
   accounts for more readings, whether it had them or had lost them. Of equals, a median stands before a gap,
   and then the one with more temperatures.
"""

from collections.abc import Iterable, Sequence
from typing import Final, TypeVar

import numpy as np
from numpy.typing import NDArray

from oddspan.protocol.medians import MedianGap, MedianRow
from oddspan.readings.units import unit_of
from oddspan.site.model import Site

CELSIUS_STEP: Final = 0.01
MOST_STEPS: Final = 2**46
"""A raw value beyond so many steps is no reading."""

ALL_READINGS: Final = 2**15 - 1
"""More than any block has. A mesh's sensor sends no count, but gives its row only once the block is over."""

Floats = NDArray[np.float64]
Ints = NDArray[np.int64]
_Counts = TypeVar("_Counts", int, Ints)


def gap_rank(readings: _Counts) -> _Counts:
    return readings << 16


def median_rank(readings: _Counts, temperatures: _Counts) -> _Counts:
    return gap_rank(readings) + 1 + temperatures


def half_steps(steps: Floats) -> Floats:
    """Twice the median of each column, which is a whole number. NaN is no reading, and no median."""
    ordered, columns = np.sort(steps, axis=0), np.arange(steps.shape[1])
    counts = (ordered == ordered).sum(axis=0)
    return np.asarray(ordered[(counts - 1) // 2, columns] + ordered[counts // 2, columns])


def in_unit(halves: float, step: float) -> float:
    """Without the noise of binary fractions: three steps of 0.1 give 0.3."""
    return halves * step / 2 if step >= 1 else halves / (2 / step)


def rows_of(
    block: int,
    sites: Sequence[Site],
    sensors: Ints,
    values: Floats,
    celsius: Floats,
    judged: Ints,
    gaps: Ints,
) -> list[MedianRow]:
    """From a block's raw values and temperatures, with a column for each sensor. `sites` goes by row.

    Each sensor has had at least so many readings `judged`, and is known to have these `gaps`.
    """
    revisions, gauging = np.full(len(sensors), -1), np.full((4, len(sensors)), np.nan)
    is_revised, by_round = np.zeros(len(sensors), bool), np.array([site.revision for site in sites])
    for revision, site in sorted({site.revision: site for site in sites}.items()):
        is_known, has_read = ~np.isnan(gauging[0]), ~np.isnan(values[by_round == revision]).all(axis=0)
        own = site.measures(sensors)
        revisions[own & (has_read | ~is_known)], own = revision, own & has_read
        terms = site.gauging(sensors[own])
        is_revised[own] |= is_known[own] & (terms != gauging[:, own]).any(axis=0)
        gauging[:, own] = terms
    with np.errstate(over="ignore"):
        steps = np.rint(values / (resolutions := gauging[-1]))
    steps[~(is_read := np.abs(steps) < MOST_STEPS)] = np.nan
    warmth, counts = np.where(is_read, np.rint(celsius / CELSIUS_STEP), np.nan), is_read.sum(axis=0)
    gaps = np.select(
        [is_revised, gaps > 0, counts < judged, counts == 0],
        [MedianGap.REVISED, gaps, MedianGap.NO_ROOM, MedianGap.NO_READING],
        MedianGap.NONE,
    )
    counts = np.maximum(counts, judged).clip(max=ALL_READINGS - 1)
    ranks = np.where(gaps, gap_rank(counts), median_rank(counts, (warmth == warmth).sum(axis=0)))
    columns = sensors, revisions, resolutions, gaps, ranks, half_steps(steps), half_steps(warmth)
    return [
        MedianRow(sensor, block, None, None, revision, MedianGap(gap), rank)
        if gap
        else MedianRow(
            sensor,
            block,
            in_unit(value, resolution),
            in_unit(temperature, CELSIUS_STEP) if temperature == temperature else None,
            revision,
            MedianGap.NONE,
            rank,
        )
        for sensor, revision, resolution, gap, rank, value, temperature in zip(
            *(each[revisions >= 0].tolist() for each in columns), strict=True
        )
    ]


def by_revision(rows: Iterable[MedianRow]) -> dict[int, list[MedianRow]]:
    found: dict[int, list[MedianRow]] = {}
    for row in rows:
        found.setdefault(row.revision, []).append(row)
    return found


def passed_on(rows: Sequence[MedianRow], lost: Site, site: Site) -> list[MedianRow]:
    """A lost revision's rows, under another. A sensor that this reads otherwise has a gap, which any row
    made of its readings replaces."""
    sensors = site.named([lost.names[row.sensor] for row in rows])
    rows = [row for row, measures in zip(rows, site.measures(sensors), strict=True) if measures]
    sensors = sensors[site.measures(sensors)]
    were, are = _terms(lost, np.array([row.sensor for row in rows], np.int64)), _terms(site, sensors)
    return [
        row._replace(sensor=sensor, revision=site.revision)
        if was == now or row.gap == MedianGap.NO_READING
        else MedianRow(sensor, row.block, None, None, site.revision, MedianGap.REVISED)
        for row, sensor, was, now in zip(rows, sensors.tolist(), were, are, strict=True)
    ]


def _terms(site: Site, sensors: Ints) -> list[tuple[object, ...]]:
    channels = (site.channels[each] for each in site.channels_of(sensors).tolist())
    return [
        (zero, per_kelvin, unit_of(channel.unit) or channel.unit, channel.resolution, channel.range)
        for zero, per_kelvin, channel in zip(
            site.zeros(sensors), site.per_kelvin(sensors), channels, strict=True
        )
    ]
