"""From a sensor's raw value to the whole steps in which it is judged."""

from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from oddspan.settings.schema import Channel

Readings = Callable[[int], NDArray[np.float64]]


def no_readings(count: int) -> Readings:
    return lambda number: np.full(count, np.nan)


def baselines(zeros: ArrayLike, per_kelvin: ArrayLike, temperatures: ArrayLike) -> NDArray[np.float64]:
    """NaN where a temperature is needed, and there is none."""
    return np.asarray(zeros + np.where(np.equal(per_kelvin, 0), 0, np.multiply(per_kelvin, temperatures)))


def to_steps(
    values: NDArray[np.float64], baseline: NDArray[np.float64] | float, resolution: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Whole steps, halves to even. NaN where there is no value, or it is beyond 32 bits."""
    with np.errstate(over="ignore", invalid="ignore", divide="ignore"):
        steps = np.rint((values - baseline) / resolution)
    return np.where((steps >= -(2**31)) & (steps < 2**31), steps, np.nan)


def in_range(values: NDArray[np.float64], channels: Sequence[Channel], of: ArrayLike) -> NDArray[np.float64]:
    """NaN in place of each value outside its channel's `range`. `of` gives each value's channel."""
    if not any(channel.range for channel in channels):
        return values
    ranges = [*(channel.range for channel in channels), None]
    low, high = np.array([each or (-np.inf, np.inf) for each in ranges])[np.asarray(of)].T
    return np.where((values >= low) & (values <= high), values, np.nan)


def to_step(value: float, baseline: float, resolution: float) -> int | None:
    """As `to_steps` for one value, where arrays would be slow."""
    steps = (value - baseline) / resolution if resolution else np.nan
    return round(steps) if -(2**31) - 0.5 <= steps < 2**31 - 0.5 else None
