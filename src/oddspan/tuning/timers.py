"""The timer that raises an alarm, for whole tables at once. Tests hold it to the stations' own rules.

A timer gains two for a round at or over the threshold, loses one for a round under it, and holds for NaN.
"""

import numpy as np
from numpy.typing import NDArray

from oddspan.detect.distances import Table


def heights(table: Table, on_rounds: int) -> NDArray[np.float64]:
    """By column, the highest threshold that raises an alarm; 0 where none above 0 does.

    Row c of `reached` is the highest threshold at which the timer now stands at c - 1 or more.
    """
    full = 2 * min(on_rounds, len(table))
    reached, stepped = np.zeros((2, full + 3, table.shape[1]), table.dtype)
    reached[:2] = stepped[:2] = np.inf
    height = np.zeros(table.shape[1], table.dtype)
    for row, has_gaps in zip(table, np.any(np.isnan(table), axis=1).tolist(), strict=True):
        timers = np.minimum(reached[:full], row, out=stepped[2:-1])
        np.maximum(timers, reached[3:], out=timers)
        if has_gaps:
            np.copyto(timers, reached[2:-1], where=np.isnan(row))
        np.maximum(height, timers[-1], out=height)
        reached, stepped = stepped, reached
    return height.astype(np.float64)


def alarms(table: Table, thresholds: list[int], on_rounds: int, off_rounds: int) -> NDArray[np.int64]:
    """By threshold and column, how many alarms rise if each is reset as soon as it can be."""
    levels = np.array(thresholds)[:, None]
    timer, calm, raised = np.zeros((3, len(thresholds), table.shape[1]), np.int64)
    calm += off_rounds  # The rounds since the last listing in alarm.
    for row in table:
        over, under, active = row >= levels, row < levels, calm < off_rounds
        timer = np.maximum(timer + 2 * over - under, 0) * ~active
        rises = timer >= 2 * on_rounds
        calm = (calm + under) * ~(over & (active | rises))
        raised += rises
    return raised
