"""What a median is, for a sensor in a mesh and for a process that has raw values at hand.

1. A reading belongs to the block in which its round's time falls.
2. Its raw value is rounded to whole steps of its channel's resolution, and its temperature to 0.01 °C.
3. A block's value is the median of all its readings. Of an even number, that is the mean of the middle two.
   Its temperature is the median of the temperatures that were taken with those readings.
4. Whoever has lost any of a block's readings gives a gap, and never the median of the rest.
"""

from collections.abc import Sequence
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.protocol.medians import MedianGap, MedianRow
from oddspan.site.model import Site

CELSIUS_STEP: Final = 0.01
MOST_STEPS: Final = 2**46
"""A raw value beyond so many steps is no reading."""

Floats = NDArray[np.float64]


def half_steps(steps: Floats) -> Floats:
    """Twice the median of each column, which is a whole number. NaN is no reading, and no median."""
    ordered, columns = np.sort(steps, axis=0), np.arange(steps.shape[1])
    counts = (ordered == ordered).sum(axis=0)
    return np.asarray(ordered[(counts - 1) // 2, columns] + ordered[counts // 2, columns])


def in_unit(halves: float, step: float) -> float:
    """Without the noise of binary fractions: three steps of 0.1 give 0.3."""
    return halves * step / 2 if step >= 1 else halves / (2 / step)


def regauged(sites: Sequence[Site], sensors: NDArray[np.int64]) -> NDArray[np.bool_]:
    """Which of them have two baselines, channels or resolutions under these revisions."""
    changed, before = np.zeros(len(sensors), bool), np.full((4, len(sensors)), np.nan)
    for site in sites if len(sites) > 1 else ():
        own = site.measures(sensors)
        gauging = site.gauging(sensors[own])
        changed[own] |= (np.abs(gauging - before[:, own]) > 0).any(axis=0)
        before[:, own] = gauging
    return changed


def rows_of(
    block: int, sites: Sequence[Site], sensors: NDArray[np.int64], values: Floats, celsius: Floats
) -> list[MedianRow]:
    """From all of a block's raw values and temperatures, by round and sensor. `sites` are its revisions."""
    revisions, resolutions = np.full(len(sensors), -1), np.ones(len(sensors))
    for site in sites:
        own = site.measures(sensors)
        revisions[own], resolutions[own] = site.revision, site.resolutions(sensors[own])
    with np.errstate(over="ignore"):
        steps = np.rint(values / resolutions)
    steps[~(is_read := np.abs(steps) < MOST_STEPS)] = np.nan
    warmth = np.where(is_read, np.rint(celsius / CELSIUS_STEP), np.nan)
    counts = is_read.sum(axis=0)
    gaps = np.where(counts, MedianGap.NONE, MedianGap.NO_READING)
    gaps[regauged(sites, sensors)] = MedianGap.REVISED
    ranks = counts + (warmth == warmth).sum(axis=0) + (gaps == MedianGap.REVISED)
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
