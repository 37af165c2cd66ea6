"""The distances of many rounds at once, and the changes that would make an outlier."""

from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from oddspan.detect.exact import distances

Table = NDArray[np.floating[Any]]
"""A row a round and a column a sensor; NaN where there is no figure."""

_WINDOWED_K: Final = 30
"""Beyond it, bisection is quicker than trying every window."""
_BLOCK_READINGS: Final = 2**15


def distance_table(steps: Table, k: int) -> Table:
    """Each reading's distance within its row. The k nearest are k + 1 in a row, once that is sorted."""
    table, count = np.full(steps.shape, np.nan, steps.dtype), steps.shape[1]
    if k > _WINDOWED_K:
        for row, own in zip(table, steps, strict=True):
            if (present := ~np.isnan(own)).sum() > k:
                row[present] = distances(own[present], k)
        return table
    size = _BLOCK_READINGS // max(count, 1) + 1
    for first in range(0, len(steps) if count > k else 0, size):
        block = np.nan_to_num(steps[first : first + size], nan=np.inf)  # NumPy sorts NaN slowly.
        order = np.argsort(block) + count * np.arange(len(block))[:, None]
        ordered, nearest = block.take(order), np.full_like(block, np.nan)
        ordered[np.isinf(ordered)] = np.nan
        low, high = ordered[:, :-k], ordered[:, k:]
        for below in range(k + 1):
            own, best = (each[:, below : count - k + below] for each in (ordered, nearest))
            np.fmin(best, np.maximum(own - low, high - own), out=best)
        table[first : first + size].reshape(-1)[order] = nearest
    return table


def least_changes(value: float, ordered: NDArray[np.float64], k: int, threshold: int) -> tuple[int, int]:
    """The least rise and fall that make an outlier of one of these readings."""
    others = np.delete(ordered, ordered.searchsorted(value))
    return least_rise(value, others, k, threshold), least_rise(-value, -others[::-1], k, threshold)


def least_rise(value: float, others: NDArray[np.float64], k: int, threshold: int) -> int:
    """The fewest steps up that make a reading an outlier among the sorted `others`."""
    # Each k neighbours in a row hide the values from `low` to `high`.
    low, high = others[k - 1 :] - threshold + 1, others[: len(others) - k + 1] + threshold - 1
    ahead = (low <= high) & (high >= value)
    free = np.append(value, high[ahead] + 1)
    return int(free[(free < np.append(low[ahead], np.inf)).argmax()] - value)
