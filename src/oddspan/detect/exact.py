"""The centralized verdict: what the mesh's verdicts must equal."""

from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from oddspan.detect.limits import StepBreach, breach_of, excess_of
from oddspan.detect.query import ChannelQuery

Ints = NDArray[np.int64]
Gaps = NDArray[Any]
"""Whole steps in the mesh, and real numbers for readings that were never rounded."""

FAR = 2**40
"""Further than any two readings can be apart."""


class StepOutlier(NamedTuple):
    """In sensor numbers and steps."""

    sensor: int
    value: int
    distance: int
    certain: bool = True


class StepVerdict(NamedTuple):
    too_few: bool
    threshold: list[StepOutlier]
    top: list[StepOutlier]
    beyond: tuple[StepBreach, ...] = ()
    """One for each limit that has a reading beyond it."""


def kth_gap(places: Ints, total: int, k: int, gap: Callable[[Ints], Gaps], far: float = FAR) -> Gaps:
    """For some places in a sorted list of `total` readings, the k-th smallest gap to another reading.

    `gap(others)` measures from each place to one other, and must grow outwards on both sides. The k nearest
    are then a window around the place, and bisection finds how many of them lie to its left.
    """

    def reach(others: Ints) -> Gaps:
        inside = (others >= 0) & (others < total)
        return np.where(others == places, 0, np.where(inside, gap(others.clip(0, total - 1)), far))

    fewest, most = np.zeros_like(places), np.full_like(places, k)
    best = np.full(places.shape, far)
    for _ in range((k + 1).bit_length()):
        taken = ((fewest + most) // 2).clip(0, k)
        left, right = reach(places - taken), reach(places + k - taken)
        best = np.minimum(best, np.maximum(left, right))
        fewest, most = np.where(left < right, taken + 1, fewest), np.where(left < right, most, taken - 1)
    return best


def distances(steps: ArrayLike, k: int) -> Ints:
    """Each reading's gap to its k-th nearest other reading. There must be more than k, and no NaN."""
    return kth_gaps(np.asarray(steps).astype(np.int64), k, FAR)


def kth_gaps(values: Gaps, k: int, far: float) -> Gaps:
    order = np.argsort(values, kind="stable")
    ordered = values[order]
    result = np.empty_like(values)
    result[order] = kth_gap(
        np.arange(len(values)), len(values), k, lambda to: abs(ordered[to] - ordered), far
    )
    return result


def verdict(steps: ArrayLike, query: ChannelQuery, sensors: ArrayLike | None = None) -> StepVerdict:
    """One channel's verdict. NaN is no reading. Sensors are numbered from 0 unless they are given."""
    readings = np.asarray(steps, np.float64)
    present = np.isfinite(readings)
    numbers = (np.arange(len(readings)) if sensors is None else np.asarray(sensors))[present]
    values = readings[present].astype(np.int64)
    beyond: tuple[StepBreach, ...] = ()
    for limit in query.limits:
        excess = excess_of(limit, zip(numbers.tolist(), values.tolist(), strict=True))
        if excess.sensors:
            beyond += (breach_of(limit, excess, excess.sensors),)
    if len(values) <= query.k:
        return StepVerdict(True, [], [], beyond)
    distance = distances(values, query.k)

    def listed(rows: NDArray[np.intp]) -> list[StepOutlier]:
        return [StepOutlier(int(numbers[row]), int(values[row]), int(distance[row])) for row in rows]

    threshold, top = map(listed, ranked(distance, numbers, query.threshold, query.top))
    return StepVerdict(False, threshold, top, beyond)


def ranked(distance: Gaps, numbers: Ints, threshold: float | None, top: int | None) -> tuple[Ints, Ints]:
    """The places of the threshold list and of the top list. Equal distances go by `numbers`."""
    order = np.lexsort((numbers, -distance))
    return order[:0] if threshold is None else order[distance[order] >= threshold], order[: top or 0]
