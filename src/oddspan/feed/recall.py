"""Asking the log for readings that the spool no longer has, so that late records are judged among them."""

from typing import Final

import numpy as np

from oddspan.feed.cells import OpenRound, RoundRecords
from oddspan.log.decision import Decision
from oddspan.log.values import values_of
from oddspan.port.fed import Recalled
from oddspan.site.model import Site

PATIENCE_S: Final = 60.0
"""A station of 0.4.0 gives no answer."""
PAUSE_S: Final = 10.0
"""A feed that has not tried for so long has had no station to ask."""


class Recall:
    def __init__(self, cells: RoundRecords) -> None:
        self._cells = cells
        self.wanted_ms: int | None = None
        self._asked_s = self._tried_s = 0.0
        self._span_ms = range(0)
        self._rounds: dict[int | None, Decision] = {}
        """Those that the log has within that span, by their times."""

    def take(self, answer: Recalled) -> None:
        if answer.asked_ms == self.wanted_ms:
            self._rounds = {each.time_ms: each for each in map(Decision.decode, answer.rounds)}
            last_ms = max(filter(None, [answer.asked_ms, *self._rounds]))
            self._span_ms, self.wanted_ms = range(answer.asked_ms, last_ms + 1), None

    def fill(self, this: OpenRound, site: Site, now_s: float) -> bool:
        """Gives the round its forgotten readings under `site`. Returns False while that is awaited."""
        forgotten, time_ms = (
            this.covered & np.isnan(this.cells["value"][:, 0]),
            self._cells.time_us(this.place) // 1000,
        )
        if not (forgotten | this.doubted).any():
            return True
        if time_ms not in self._span_ms:
            if self.wanted_ms is None or now_s - self._tried_s > PAUSE_S:
                self._asked_s = now_s
            self.wanted_ms, self._tried_s = time_ms, now_s
            return not 0 <= now_s - self._asked_s < PATIENCE_S
        if (decision := self._rounds.get(time_ms)) and decision.revision == site.revision:
            steps = values_of(decision)
            sensors, this.recalled = np.array([*steps], np.int64), np.full(self._cells.width, np.nan)
            values = np.array([each.value for each in steps.values()]) * site.resolutions(sensors)
            this.recalled[self._cells.columns[sensors]] = values
        return True
