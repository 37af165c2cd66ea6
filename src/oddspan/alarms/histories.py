"""Sensors' histories: their runs of rounds in each list, the rounds that hold their values, and their times.

They come from the rounds. Without a snapshot they are filed again from round 0, and no alarm waits.
"""

import sqlite3
from typing import Final, get_args

from oddspan.alarms.runs import ListRun, RunKind, Runs, blocks_holding, blocks_tiling
from oddspan.api.backend import Unavailable
from oddspan.api.periods import BLOCK_ROUNDS, BlockTimes
from oddspan.log.decision import Decision
from oddspan.log.values import sensors_with_values
from oddspan.site.model import Site

VALUE_BLOCK: Final = 256
"""Rounds. A longer block makes the file smaller, and a sensor's scattered values slower to find."""
SCHEMA: Final = """
CREATE TABLE runs (
    block INTEGER, first INTEGER, kind INTEGER, more INTEGER, PRIMARY KEY (block, first, kind)
) WITHOUT ROWID;
CREATE TABLE valued (sensor INTEGER, block INTEGER, PRIMARY KEY (sensor, block)) WITHOUT ROWID;
CREATE TABLE times (block INTEGER PRIMARY KEY, earliest_ms INTEGER, latest_ms INTEGER, undated INTEGER);
"""
_TIMED: Final = """
INSERT INTO times VALUES (?1, ?2, ?2, ?2 IS NULL) ON CONFLICT (block) DO UPDATE SET
    earliest_ms = coalesce(min(earliest_ms, ?2), earliest_ms, ?2),
    latest_ms = coalesce(max(latest_ms, ?2), latest_ms, ?2),
    undated = undated OR ?2 IS NULL
"""
_KINDS: Final[tuple[RunKind, ...]] = get_args(RunKind)


class Histories:
    def __init__(self, db: sqlite3.Connection, runs: Runs) -> None:
        self._db = db
        self._runs = runs
        self._valued: set[int] = set()
        """Sensors that are known to be filed under the present block of rounds."""

    @property
    def rounds(self) -> int:
        return self._runs.rounds

    def require(self, rounds: int) -> None:
        if self.rounds < rounds:
            raise Unavailable(f"sensors' histories are filed for {self.rounds:,} of {rounds:,} rounds so far")

    def take(self, decision: Decision, site: Site) -> None:
        # A saved round never changes, so one that lists a sensor twice must not stop the filing for ever.
        self._db.executemany(
            "INSERT OR IGNORE INTO runs VALUES (?, ?, ?, ?)",
            (
                (block, run.first, _KINDS.index(run.kind), run.last - run.first)
                for run in self._runs.take(decision, site)
                for block in blocks_tiling(run.start, run.stop)
            ),
        )
        block, place = divmod(decision.round, VALUE_BLOCK)
        if not place:
            self._valued.clear()
        new = sensors_with_values(decision) - self._valued
        self._db.executemany("INSERT OR IGNORE INTO valued VALUES (?, ?)", ((each, block) for each in new))
        self._valued |= new
        self._db.execute(_TIMED, (decision.round // BLOCK_ROUNDS, decision.time_ms))

    def blocks(self) -> list[BlockTimes]:
        """Those that are filed whole."""
        rows = self._db.execute("SELECT * FROM times WHERE block < ?", (self.rounds // BLOCK_ROUNDS,))
        return list(map(BlockTimes._make, rows))

    def runs_of(self, sensor: int, sensors: int, before: int, limit: int) -> tuple[list[ListRun], bool]:
        """About `limit` runs that began before that round, the newest first, and whether more remain."""
        runs = [run for run in self._runs.open_runs(sensor) if run.first < before]
        query = "SELECT kind, first, more FROM runs WHERE block = ? AND first < ? ORDER BY first DESC LIMIT ?"
        for block in blocks_holding(sensor, sensors):
            for kind, first, more in self._db.execute(query, (block, before, limit + len(_KINDS))):
                runs.append(ListRun(_KINDS[kind], sensor, sensor + 1, first, first + more))
        runs.sort(key=lambda run: (-run.first, run.kind))
        # The next page begins at a round, so this one must not end between two runs of the same round.
        page = [run for run in runs if run.first >= runs[:limit][-1].first]
        return page, len(page) < len(runs)

    def rounds_with_values(self, sensor: int, first: int) -> list[range]:
        """The stretches of rounds, from `first` on, outside which no value of the sensor is saved."""
        first, query = min(first, self.rounds), "SELECT block FROM valued WHERE sensor = ? AND block >= ?"
        starts = (block * VALUE_BLOCK for (block,) in self._db.execute(query, (sensor, first // VALUE_BLOCK)))
        return [range(max(start, first), min(start + VALUE_BLOCK, self.rounds)) for start in sorted(starts)]
