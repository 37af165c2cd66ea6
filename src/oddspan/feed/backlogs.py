"""How far each sensor's unread backlog has been read, as a round's nearest record may still lie in it.

Until that has reached a round's time, the round takes only a record of that very time. Any other is
*withheld*: the sensor is awaited, and `peaks.py` holds the record against the limits.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.feed.spool import FeedSpool
from oddspan.feed.stored_rounds import LAYERS, Cells, Chosen, Ints
from oddspan.readings.times import Times

_NONE: Final = np.iinfo(np.int64).max


class Backlogs:
    """Call `save` at the end of each slice."""

    def __init__(self, spool: FeedSpool, width: int) -> None:
        self._spool, self._kept = spool, spool.recall("backlogs", bytes) or b""
        kept = np.frombuffer(self._kept, "<i8").reshape(-1, LAYERS)[:width]
        self._reached_us: NDArray[np.int64] = np.full((width, LAYERS), _NONE)
        """By column and layer, the time of the last value that was read in its turn."""
        self._reached_us[: len(kept)] = kept

    def reach(self, layer: int, columns: Ints, times: Times) -> None:
        """More is unread behind these values."""
        self._reached_us[columns, layer] = times

    def pass_over(self, layer: int, columns: Ints) -> None:
        """These have had values in a tail, or among held lines, which keep no order of time."""
        self._reached_us[columns[self._reached_us[columns, layer] == _NONE], layer] = 0

    def end(self, layer: int, columns: Ints) -> None:
        self._reached_us[columns, layer] = _NONE

    def save(self, has_any: bool) -> None:
        if not has_any:
            self._reached_us[:] = _NONE
        if (body := self._reached_us.astype("<i8").tobytes() if has_any else b"") != self._kept:
            self._spool.remember("backlogs", body)
            self._kept = body

    def before(self, time_us: int) -> Chosen:
        """The columns whose backlogs have not reached that time."""
        return np.asarray((self._reached_us < time_us).any(axis=1)) if self._kept else self._nobody()

    def withheld(self, time_us: int, cells: Cells) -> Chosen:
        """By column, of the cells of that time's round."""
        if not self._kept:
            return self._nobody()
        is_off = (cells["offset_s"] != 0) & ~np.isnan(cells["value"])
        return np.asarray((is_off & (self._reached_us < time_us)).any(axis=1))

    def lack(self, layer: int, columns: Ints, times: Times) -> Chosen:
        """Which of these columns' backlogs have not reached those times."""
        return np.asarray(self._reached_us[columns, layer] < times)

    def _nobody(self) -> Chosen:
        return np.zeros(len(self._reached_us), bool)
