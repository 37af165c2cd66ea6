"""How long a round waits for each sensor: as long as the source allows that last gave it a record."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.feed.spool import FeedSpool, Layer
from oddspan.site.model import Site

USUAL_LATE_S: Final = 5.0, 60.0
"""Unless the site says otherwise, a round waits for half its length, within these."""
_UNSTATED: Final = -1.0


class Lateness:
    def __init__(self, spool: FeedSpool, now_s: float) -> None:
        self._spool, self.started_s = spool, now_s
        """Since when any record could come."""
        self._heard_s = np.zeros(0)

    def revise(self, site: Site, width: int) -> None:
        """Call this before anything else too."""
        self._round_s, stated_s = site.round_seconds, site.settings.feed.late_seconds
        usual_s = float(np.clip(site.round_seconds / 2, *USUAL_LATE_S))
        self._site_s = usual_s if stated_s is None else stated_s
        self.usual_s = min(self._site_s, usual_s)
        self.longest_s = max([self._site_s, *(each.late_seconds or 0 for each in site.settings.sources)])
        kept = np.frombuffer(self._spool.recall("lateness", bytes) or b"", "<f8").reshape(-1, len(Layer))
        self._stated_s = np.pad(kept, ((0, width - len(kept)), (0, 0)), constant_values=np.nan)
        """By column and layer, that of its source. It is NaN for a sensor that has had no record."""
        self._heard_s = np.pad(self._heard_s, (0, width - len(self._heard_s)))
        self._settle()

    def _settle(self) -> None:
        own_s = np.where(self._stated_s == _UNSTATED, self._site_s, self._stated_s)
        self.seconds = np.fmin(own_s, self.longest_s)
        """By column and layer. A sensor that has had no record may be any source's."""

    def hear(self, layer: int, columns: NDArray[np.int64], late_s: float | None, now_s: float) -> None:
        if layer == Layer.READINGS:
            self._heard_s[columns] = now_s
        if (self._stated_s[columns, layer] != (stated_s := _UNSTATED if late_s is None else late_s)).any():
            self._stated_s[columns, layer] = stated_s
            self._spool.remember("lateness", self._stated_s.astype("<f8").tobytes())
            self._settle()

    def waits(self, time_s: float, opened_s: float, now_s: float) -> NDArray[np.bool_]:
        """By column and layer, whether the round of that time may still wait for it."""
        # A backlog is overdue as it comes, but its other loggers may be about to deliver theirs.
        open_s = now_s - max(opened_s, self.started_s)
        is_fresh = (open_s >= 0) & (open_s < np.minimum(self.seconds, USUAL_LATE_S[1]))
        return np.asarray((now_s < time_s + self.seconds) | is_fresh)

    def awaited(self, time_s: float, now_s: float, latest_s: NDArray[np.float64]) -> NDArray[np.bool_]:
        """The sensors that it may still wait for, but for those that have fallen silent.

        `latest_s` has the time of each one's latest record. A backlog that has gone past has left a true gap.
        """
        silent_s = now_s - np.maximum(self._heard_s, self.started_s)
        may_come = (latest_s <= time_s) | (now_s < time_s + self.seconds[:, 0])
        return np.asarray(
            self.waits(time_s, 0, now_s)[:, 0] & may_come & (silent_s <= self.seconds[:, 0] + self._round_s)
        )
