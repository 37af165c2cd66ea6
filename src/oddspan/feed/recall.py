"""Asking the log for readings that the spool no longer has, so that late records are judged among them."""

import sqlite3

import numpy as np
from numpy.typing import NDArray

from oddspan.feed.cells import OpenRound, RoundRecords
from oddspan.feed.stored_rounds import Chosen
from oddspan.log.decision import PEAKS, Decision, members
from oddspan.log.values import values_of
from oddspan.protocol.fed import RECALLED_LATE, Recalled
from oddspan.site.model import Site, within

Recalls = tuple[int, list[bytes]]
"""The time from which the log's rounds are wanted, and the digests of the late verdicts that are."""


class Recall:
    def __init__(self, db: sqlite3.Connection, cells: RoundRecords) -> None:
        self._db, self._cells = db, cells
        self.wanted: Recalls | None = None
        self._span_ms = range(0)
        self._rounds: dict[int | None, Decision] = {}
        """Those that the log has within that span, by their times."""
        self._late: dict[bytes, bytes] = {}
        self._own: list[Decision] = []
        """The late verdicts of the round that was last filled."""

    def take(self, answer: Recalled) -> None:
        if self.wanted and answer.asked_ms == self.wanted[0]:
            self._late |= answer.late
            self._rounds = {each.time_ms: each for each in map(Decision.decode, answer.rounds)}
            last_ms = max(filter(None, [answer.asked_ms, *self._rounds]))
            self._span_ms, self.wanted = range(answer.asked_ms, last_ms + 1), None

    def fill(self, this: OpenRound, site: Site, has_rivals: bool = False) -> bool:
        """Gives the round its forgotten readings under `site`. Returns False while that is awaited.

        If it `has_rivals`, its late verdicts are wanted in any case, for `compared`.
        """
        forgotten, self._own = this.covered & np.isnan(this.cells["value"][:, 0]), []
        time_ms = self._cells.time_us(this.place) // 1000
        sql = "SELECT verdict FROM late WHERE place BETWEEN ? AND ? ORDER BY place, rowid"
        own = [digest for (digest,) in self._db.execute(sql, (this.place, this.place))]
        if not ((forgotten | this.doubted).any() or (has_rivals and own)):
            return True
        if time_ms not in self._span_ms or own - self._late.keys():
            near = [digest for (digest,) in self._db.execute(sql, (this.place, this.place + RECALLED_LATE))]
            self._late = {digest: self._late[digest] for digest in near if digest in self._late}
            lacking = [digest for digest in near if digest not in self._late]
            self.wanted = time_ms, lacking[:RECALLED_LATE]
            return False
        self._own = [Decision.decode(self._late[digest]) for digest in own if self._late[digest]]
        this.recalled = np.full(self._cells.width, np.nan)
        for decision in reversed([self._rounds.get(time_ms), *self._own]):
            if decision and decision.revision == site.revision:
                sensors = np.array([*(steps := values_of(decision))], np.int64)
                values = np.array([each.value for each in steps.values()]) * site.resolutions(sensors)
                firsts = ~within(np.array(decision.rivals, np.int64).ravel(), sensors)
                this.recalled[self._cells.columns[sensors[firsts]]] = values[firsts]
        return True

    def compared(self, steps: NDArray[np.float64], revision: int) -> Chosen:
        """Which of these rivals the log has judged. A new or old folder may not know that it has."""
        found = np.zeros(len(steps), bool)
        for decision in (each for each in self._own if each.revision == revision and each.reason != PEAKS):
            values = values_of(decision)
            for sensor in values.keys() & members(decision.rivals):
                column = self._cells.columns[sensor]
                found[column] |= steps[column] == values[sensor].value
        return found
