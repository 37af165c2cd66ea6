"""A line in its temperature through each gauge's readings. `calibrate` and the sensors both fit by this.

Hourly medians leave out the lorries. A resistant line through them is fitted again without the worst fifth,
which leaves out a jam or a few hours of a failed thermometer. See journal/baselines.md.

A table has a column a gauge.
"""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]

REFITS: Final = 3
ANCHORS: Final = 15
KEPT_SHARE: Final = 0.8
FAR_ERRORS: Final = 5
"""Times the median error. Points beyond it are left out, also if they are more than a fifth."""


class Lines(NamedTuple):
    """By gauge. Without readings its `level` is NaN, and without temperatures so are the figures of those."""

    level: Floats
    """What it reads at `middle_c`."""
    middle_c: Floats
    per_kelvin: Floats
    span_k: Floats
    """Of the temperatures that the slope rests on."""
    low_c: Floats
    high_c: Floats
    scatter: Floats
    """Of the medians about the line: the root of their mean square."""
    raw_scatter: Floats
    lacking: Floats
    """The share of its readings that have no temperature."""

    def where(self, chosen: NDArray[np.bool_]) -> "Lines":
        return Lines(*(each[chosen] for each in self))


def medians(values: Floats, celsius: Floats) -> Floats:
    """Rows of an hour's value and temperature, and of how many readings had one, and how many there were."""
    present = ~np.isnan(values)
    paired = present & ~np.isnan(celsius)
    value = _median(values, np.where(paired.any(0), paired, present))
    return np.array([value, _median(celsius, paired), paired.sum(0), present.sum(0)])


def fit_lines(hours: Floats) -> Lines:
    """Takes the `medians` of each hour."""
    values, celsius, paired, present = hours.swapaxes(0, 1)
    slope, kept = _slopes(values, celsius)
    middle = _median(celsius, kept).round(1)
    rest = np.where(np.isnan(middle), values, values - slope * (celsius - middle))
    level, warm = _median(rest, known := ~np.isnan(rest)), ~np.isnan(celsius)
    return Lines(
        level,
        middle,
        slope,
        _quantile(celsius, kept, 1) - _quantile(celsius, kept, 0),
        _quantile(celsius, warm, 0),
        _quantile(celsius, warm, 1),
        np.sqrt(_mean(np.square(rest - level), known)),
        np.sqrt(_mean(np.square(values - _median(values, known)), known)),
        1 - paired.sum(0) / np.maximum(present.sum(0), 1),
    )


def _slopes(values: Floats, celsius: Floats) -> tuple[Floats, NDArray[np.bool_]]:
    """By column: the slope, and the points that it rests on."""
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
    return slope, kept


def _repeated_median(values: Floats, celsius: Floats, paired: NDArray[np.bool_]) -> Floats:
    """Siegel's slope, through a few of the points. Least squares would follow a thermometer that fails."""
    order, columns = np.argsort(~paired, axis=0, kind="stable"), np.arange(values.shape[1])
    slopes = np.empty((ANCHORS, len(columns)))
    for anchor in range(ANCHORS):
        rows = order[(2 * anchor + 1) * paired.sum(0) // (2 * ANCHORS), columns]
        rise, warmth = (table - table[rows, columns] for table in (values, celsius))
        slopes[anchor] = _median(rise / np.where(warmth == 0, 1, warmth), paired & (warmth != 0))
    return np.nan_to_num(_median(slopes, ~np.isnan(slopes)))


def _mean(table: Floats, among: NDArray[np.bool_]) -> Floats:
    return np.asarray(np.where(among, table, 0).sum(0) / np.maximum(among.sum(0), 1))


def _quantile(table: Floats, among: NDArray[np.bool_], share: float) -> Floats:
    """By column, and NaN for an empty one. `np.nanquantile` takes the columns one by one."""
    ordered, place = np.sort(np.where(among, table, np.nan).T), share * (among.sum(0) - 1).clip(0)
    below, above = (ordered[np.arange(len(place)), end(place).astype(int)] for end in (np.floor, np.ceil))
    return np.asarray(below + (above - below) * (place % 1))


def _median(table: Floats, among: NDArray[np.bool_]) -> Floats:
    return _quantile(table, among, 0.5)
