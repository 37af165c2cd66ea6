"""How much of a round a station needs for its verdict, by how long its last ones took to save. No I/O."""

from collections import deque
from typing import Final

TIMED_SAVES: Final = 10
MARGIN: Final = 3
"""A station that is slow to save is slow to judge and to serve too, and not evenly so."""


class Slack:
    """It times one verdict at once, so an outage counts as one slow save. It passes over the slowest."""

    def __init__(self) -> None:
        self._took_s = deque([0.0, 0.0], TIMED_SAVES)
        self._timed: tuple[int, float] | None = None
        """How many rounds were saved when that verdict was reached, and when."""

    @property
    def needed_s(self) -> float:
        return MARGIN * sorted(self._took_s)[-2]

    def follow(self, saved: int, has_decided: bool, now_s: float) -> None:
        if self._timed and saved != self._timed[0]:
            self._took_s.append(now_s - self._timed[1])
            self._timed = None
        if has_decided:
            self._timed = self._timed or (saved, now_s)
