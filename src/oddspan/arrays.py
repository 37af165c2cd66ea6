"""The centralized verdict of an array, for use from Python."""

import math
import operator
from fractions import Fraction
from typing import TYPE_CHECKING, Any, NamedTuple

from oddspan.errors import UserError

if TYPE_CHECKING:
    from numpy.typing import ArrayLike


class Entry(NamedTuple):
    """A place in the array, its value as it was judged, and its distance."""

    row: int
    value: float
    distance: float


class ArrayVerdict(NamedTuple):
    too_few: bool
    threshold: list[Entry]
    top: list[Entry]


def verdict(
    values: "ArrayLike",
    k: int,
    *,
    threshold: float | None = None,
    top: int | None = None,
    resolution: float | None = None,
) -> ArrayVerdict:
    """The outliers among one channel's readings. NaN, infinite and masked values are no readings.

    With a `resolution` they are first rounded to whole steps, which gives what the mesh would report.
    """
    import numpy as np

    from oddspan.detect import exact
    from oddspan.settings.values import to_steps

    try:
        given: Any = np.ma.asarray(values)
        if resolution and given.dtype == np.float32:  # As in a Parquet file, it stands for its decimal.
            given = given.astype(str)
        readings = given.astype(np.float64).filled(np.nan)
        k, top = operator.index(k), None if top is None else operator.index(top)
    except (TypeError, ValueError) as error:
        raise UserError(f"the values must be numbers, and k and top whole ones: {error}") from None
    if readings.ndim != 1:
        raise UserError(f"the values must have one dimension, not {readings.ndim}")
    if k < 1 or (top is not None and top < 1):
        raise UserError("k and top must be at least 1")
    if not (resolution is None or 0 < resolution < math.inf) or not 0 <= (threshold or 0) < math.inf:
        raise UserError("the resolution must be above 0, and the threshold at least 0")
    step = Fraction(str(resolution or 1))
    if resolution:
        readings = to_steps(readings, 0, np.asarray(float(step)))
        threshold = None if threshold is None else math.ceil(Fraction(str(threshold)) / step)
    rows = np.flatnonzero(np.isfinite(readings))
    if len(rows) <= k:
        return ArrayVerdict(True, [], [])
    readings = readings[rows]
    gaps = exact.kth_gaps(readings, k, math.inf)

    def in_units(steps: float) -> float:
        return float(Fraction(steps) * step if resolution else steps)

    def entries(places: exact.Ints) -> list[Entry]:
        return [Entry(int(rows[at]), in_units(readings[at]), in_units(gaps[at])) for at in places]

    return ArrayVerdict(False, *map(entries, exact.ranked(gaps, rows, threshold, top)))
