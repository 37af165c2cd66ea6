"""Noticing that the links have grown weaker than the last census found them.

Each report tells whether its hop of the trunk has needed a detour. How often a given loss makes it need one
depends on how long the fades last, which no census shows. So the first rounds after a census give the scale.
"""

from collections import deque
from statistics import fmean, median
from typing import Final

_SCALE_ROUNDS: Final = 48
_RECENT_ROUNDS: Final = 24
"""Most of so many must be bad. A census would come too late for a shorter storm."""
_WORSE: Final = 1.6
"""With less, chance and a change of trunk would often bring a census."""
_FAILING_PART: Final = 20
_FEW_HOPS: Final = 2
"""Unless one hop in so many fails, and these few, the detours and the mends can cope."""


class WeatherWatch:
    """Since one census."""

    def __init__(self) -> None:
        self._first: list[float] = []
        self._recent = deque[float](maxlen=_RECENT_ROUNDS)
        """By round: the hops that have failed, over those whose first tries were expected to."""

    def close_round(self, failed: int, risks: list[float]) -> None:
        """`risks` are by hop: the chance that a try fails, as the census has it."""
        if not (expected := sum(risks)):
            return
        if len(self._first) < _SCALE_ROUNDS:
            self._first.append(failed / expected)
        is_many = failed >= max(_FEW_HOPS, len(risks) / _FAILING_PART)
        self._recent.append(failed / expected if is_many else 0)

    @property
    def has_worsened(self) -> bool:
        return len(self._first) == _SCALE_ROUNDS and median(self._recent) > _WORSE * fmean(self._first)
