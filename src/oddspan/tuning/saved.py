"""Baselines and thresholds from what a cluster has saved, for a site that has no readings file.

The archive gives every sensor's level, and so shows who stands apart. But a median has no lorries and no
noise. How far those take a sound sensor shows only in the rounds' lists. A sensor that a round does not list
lay no further out than the last of its `top`, or else under its threshold.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.detect.distances import Table, distance_table
from oddspan.settings.schema import LEAST_PEERS, usual_k
from oddspan.settings.values import baselines, to_steps
from oddspan.site.lines import Floats, fit_lines
from oddspan.site.model import Site
from oddspan.tuning.calibrate import Fit, Sensors, fits_of
from oddspan.tuning.timers import heights
from oddspan.tuning.tune import odd_and_healthy, threshold_above


class SavedMedians(NamedTuple):
    """Of some sensors: raw values and temperatures, each with a row for a time and a column for a sensor."""

    sensors: Sensors
    values: Floats
    celsius: Floats


class SavedAdvice(NamedTuple):
    k: int
    threshold_steps: int | None
    """None if the channel has none, and no rounds show that any is safe."""
    odd: list[int]
    by_medians_steps: int
    by_rounds_steps: int | None
    """The furthest that a sound sensor has lain for long enough to raise an alarm, where the rounds tell."""


def calibrate_saved(site: Site, saved: SavedMedians) -> list[Fit]:
    present, paired = np.isfinite(saved.values), np.isfinite(saved.values + saved.celsius)
    values = np.where(paired | ~paired.any(0), saved.values, np.nan)
    return fits_of(site, saved.sensors, fit_lines(np.stack([values, saved.celsius, paired, present], 1)))


def tune_saved(
    site: Site, index: int, saved: SavedMedians, listed: Sequence[dict[int, float]], top: int, is_sound: bool
) -> SavedAdvice | None:
    """`listed` has each round's distances by sensor, under this channel's k and baselines, and that `top`."""
    channel, sensors = site.channels[index], saved.sensors
    subtracted = baselines(site.zeros(sensors), site.per_kelvin(sensors), saved.celsius)
    steps = to_steps(saved.values, subtracted, site.resolutions(sensors))
    counts = np.count_nonzero(~np.isnan(steps), axis=1)
    k = channel.k if channel.has_query else usual_k(len(sensors))
    if len(sensors) < LEAST_PEERS or not (counts > k).any():
        return None
    columns, by_medians = odd_and_healthy(site, index, distance_table(steps[counts > k], k), is_sound)
    odd = sensors[np.array(columns, np.int64)].tolist()
    known, bounded = (each / channel.resolution for each in _lasting(listed, odd, top, site.alarms.on_rounds))
    least = threshold_above(max(by_medians, known, bounded), channel.resolution)
    threshold = least if bounded else channel.threshold_steps and max(least, channel.threshold_steps)
    return SavedAdvice(k, threshold, odd, round(by_medians), round(bounded) or None)


def _lasting(listed: Sequence[dict[int, float]], odd: list[int], top: int, on_rounds: int) -> Floats:
    """The least and the most that any other sensor's height has been. The most is 0 if not known."""
    sound = [{sensor: own[sensor] for sensor in own.keys() - odd} for own in listed]
    columns = {sensor: at for at, sensor in enumerate({sensor for own in sound for sensor in own})}
    if not columns:
        return np.zeros(2)
    table: Table = np.zeros((len(sound), len(columns) + 1), np.float32)
    for row, own in zip(table, sound, strict=True):
        row[[columns[sensor] for sensor in own]] = [*own.values()]
    floors: NDArray[np.float32] = np.array([min(own.values(), default=0) for own in listed], np.float32)
    reaches_sound = top > 0 and 2 * sum(map(bool, sound)) > len(sound)
    most = heights(np.maximum(table, floors[:, None]), on_rounds).max() if reaches_sound else 0
    return np.array([heights(table, on_rounds).max(), most])
