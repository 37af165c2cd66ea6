"""Which gauges have stuck. A sensor's converter, a wired gateway and a backtest all go by this rule.

A gauge is stuck once its raw value has stood still for long, straight after it was lively. A quiet or coarse
gauge may stand still for hours and be sound, so it never counts as stuck. See journal/baselines.md.
"""

from enum import IntEnum
from typing import Final

import numpy as np
from numpy.typing import NDArray

STILL_READINGS: Final = 30
LIVELY_STEPS: Final = 2
"""The mean change between readings. Noise of that size repeats a value in under a quarter of them."""
_MOST_STEPS: Final = 4
"""A larger change counts as this, so that a few lorries do not make a quiet gauge lively."""
_MEAN_READINGS: Final = 120
_LEAST_WEIGHT: Final = 1 - (1 - 1 / _MEAN_READINGS) ** STILL_READINGS
"""After a start the mean is of the readings so far, but is never taken over fewer than `STILL_READINGS`."""
_MOVES: Final = 10
"""So many changes without a long stillness between them show that it moves."""


class Motion(IntEnum):
    UNKNOWN = 0
    """Since a boot, it has neither moved nor stopped."""
    MOVING = 1
    STUCK = 2


class Motions:
    """By row. A round without a value changes nothing."""

    def __init__(self, packed: bytes = b"") -> None:
        self._table = np.frombuffer(packed, "<f8").reshape(6, -1).copy()

    def packed(self) -> bytes:
        return self._table.astype("<f8").tobytes()

    def forget(self, row: int) -> None:
        self._table[:, row : row + 1] = 0

    def of(self, row: int) -> int:
        return int(self._table[0, row]) if row < self._table.shape[1] else Motion.UNKNOWN

    def recall(self, row: int, was_lively: bool) -> bool:
        """Whether it is lively. What it was before a boot stands for the readings that it still lacks."""
        if row >= self._table.shape[1]:
            return was_lively
        mean = self._table[-2:, row : row + 1]
        lacking = max(_LEAST_WEIGHT - mean[1].item(), 0) * was_lively
        mean += [[LIVELY_STEPS * lacking], [lacking]]
        return bool(_is_lively(*mean).item())

    def take(self, values: NDArray[np.float64], resolutions: NDArray[np.float64]) -> NDArray[np.bool_]:
        """Takes a round's raw values. Returns whose motion has changed."""
        if more := len(values) - self._table.shape[1]:
            self._table = np.pad(self._table, ((0, 0), (0, max(more, 0))))[:, : len(values)]
        motion, last, still, moves, lively, weight = self._table
        with np.errstate(over="ignore", invalid="ignore", divide="ignore"):
            steps = np.rint(values / resolutions)
            read = np.isfinite(steps)
            change = np.where(read, np.minimum(np.abs(steps - last), _MOST_STEPS), 0)
        moved = change > 0
        # The readings that stood still count once the next change comes, unless the gauge was stuck.
        kept = (1 - 1 / _MEAN_READINGS) ** np.where(motion == Motion.STUCK, 1, still + 1)
        np.copyto(lively, kept * lively + change / _MEAN_READINGS, where=moved)
        np.copyto(weight, kept * weight + 1 - kept, where=moved)
        np.copyto(last, steps, where=read)
        still[:] = (still + read) * ~moved
        stopped = still >= STILL_READINGS
        moves[:] = (moves + moved) * ~stopped
        before = motion.copy()
        motion[moves >= _MOVES] = Motion.MOVING
        motion[stopped & _is_lively(lively, weight)] = Motion.STUCK
        return np.asarray(motion != before)

    def reports(self, rows: NDArray[np.bool_]) -> list[tuple[int, bool]]:
        """Those of them whose motion is known, each with whether it is stuck."""
        known = np.flatnonzero(rows & (self._table[0] != Motion.UNKNOWN))
        return list(zip(known.tolist(), (self._table[0, known] == Motion.STUCK).tolist(), strict=True))


def _is_lively(lively: NDArray[np.float64], weight: NDArray[np.float64]) -> NDArray[np.bool_]:
    return np.asarray(lively >= LIVELY_STEPS * np.maximum(weight, _LEAST_WEIGHT))
