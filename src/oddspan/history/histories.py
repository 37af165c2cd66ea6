"""Sensors' histories: their runs of rounds in each list, the rounds that hold their values, and their times.

They come from the rounds. Without a snapshot they are filed again from round 0, and no alarm waits.
Every missed reading makes a row, so a station keeps only the latest rows in memory, and the rest in segments.
"""

import logging
import sqlite3
from itertools import chain
from pathlib import Path
from typing import Final, get_args

import numpy as np

from oddspan.alarms.runs import ListRun, RunKind, Runs, blocks_holding, blocks_tiling
from oddspan.api.backend import Unavailable
from oddspan.api.periods import BLOCK_ROUNDS, BlockTimes
from oddspan.history.outlines import Outlines
from oddspan.history.segments import Segment, SegmentLost
from oddspan.log.decision import Decision
from oddspan.log.values import sensors_with_values
from oddspan.runtime.trouble import Trouble, failed_write, lacks_room
from oddspan.site.model import Site

log = logging.getLogger(__name__)

VALUE_BLOCK: Final = 256
"""Rounds. A longer block makes the file smaller, and a sensor's scattered values slower to find."""
SEGMENT_ROWS: Final = 100_000
"""They take about 2 MB of memory."""
SCHEMA: Final = """
CREATE TABLE runs (
    block INTEGER, first INTEGER, kind INTEGER, more INTEGER, PRIMARY KEY (block, first, kind)
) WITHOUT ROWID;
CREATE TABLE valued (sensor INTEGER, block INTEGER, PRIMARY KEY (sensor, block)) WITHOUT ROWID;
CREATE TABLE times (block INTEGER PRIMARY KEY, earliest_ms INTEGER, latest_ms INTEGER, undated INTEGER);
CREATE TABLE turns (round INTEGER PRIMARY KEY, time_ms INTEGER);
CREATE TABLE last_dated (id INTEGER PRIMARY KEY, round INTEGER, time_ms INTEGER);
CREATE TABLE segments (
    number INTEGER PRIMARY KEY, earliest INTEGER, latest INTEGER, width INTEGER, checksum INTEGER
);
"""
_TIMED: Final = """
INSERT INTO times VALUES (?1, ?2, ?2, ?2 IS NULL) ON CONFLICT (block) DO UPDATE SET
    earliest_ms = coalesce(min(earliest_ms, ?2), earliest_ms, ?2),
    latest_ms = coalesce(max(latest_ms, ?2), latest_ms, ?2),
    undated = undated OR ?2 IS NULL
"""
_KINDS: Final[tuple[RunKind, ...]] = get_args(RunKind)
_VALUED: Final = len(_KINDS)
"""In a segment, the kind of a row that stands for a block of rounds with values."""
_ROWS: Final = f"""SELECT * FROM runs
UNION ALL SELECT 2 * sensor + 1, block * {VALUE_BLOCK}, {_VALUED}, 0 FROM valued"""


class Histories:
    def __init__(self, db: sqlite3.Connection, runs: Runs) -> None:
        self._db = db
        self._runs = runs
        self._valued: set[int] = set()
        """Sensors that are known to be filed under the present block of rounds."""
        self.folder: Path | None = None
        """For the segments. Only a station names one."""
        self.outlines = Outlines(db)
        self._due_rows = SEGMENT_ROWS - db.execute(f"SELECT count(*) FROM ({_ROWS})").fetchone()[0]
        self._unwritten = Trouble("sensors' older histories can be written again")

    @property
    def rounds(self) -> int:
        return self._runs.rounds

    def require(self, rounds: int) -> None:
        if self.rounds < rounds:
            raise Unavailable(f"sensors' histories are filed for {self.rounds:,} of {rounds:,} rounds so far")

    def take(self, decision: Decision, site: Site) -> None:
        self.outlines.take(decision, site)
        changes = self._db.total_changes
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
        self._due_rows -= self._db.total_changes - changes
        if self._due_rows <= 0 and self.folder:
            self._bind(self.folder)
        self._db.execute(_TIMED, (decision.round // BLOCK_ROUNDS, decision.time_ms))
        if decision.time_ms is not None:
            self._take_time(decision.round, decision.time_ms)

    def _take_time(self, round: int, time_ms: int) -> None:
        query = "SELECT round, time_ms FROM last_dated WHERE time_ms > ?"
        if later := self._db.execute(query, (time_ms,)).fetchone():
            self._db.executemany("REPLACE INTO turns VALUES (?, ?)", (later, (round, time_ms)))
        self._db.execute("REPLACE INTO last_dated VALUES (0, ?, ?)", (round, time_ms))

    def turns(self) -> dict[int, int]:
        """The times of the rounds on either side of each step back."""
        return dict(self._db.execute("SELECT * FROM turns"))

    def blocks(self, first: int = 0) -> list[BlockTimes]:
        """Those that are filed whole."""
        query = "SELECT * FROM times WHERE block >= ? AND block < ?"
        rows = self._db.execute(query, (first, self.rounds // BLOCK_ROUNDS))
        return list(map(BlockTimes._make, rows))

    def runs_of(self, sensor: int, sensors: int, before: int, limit: int) -> tuple[list[ListRun], bool]:
        """About `limit` runs that began before that round, the newest first, and whether more remain."""
        runs = [run for run in self._runs.open_runs(sensor) if run.first < before]
        query = "SELECT kind, first, more FROM runs WHERE block = ? AND first < ? ORDER BY first DESC LIMIT ?"
        for block in blocks_holding(sensor, sensors):
            for kind, first, more in self._db.execute(query, (block, before, limit + len(_KINDS))):
                runs.append(ListRun(_KINDS[kind], sensor, sensor + 1, first, first + more))
        for segment in self._segments("earliest < ? ORDER BY latest DESC", before):
            # The runs of one round go together, and one beyond them shows that more remain.
            if sum(run.first > segment.latest for run in runs) >= limit + len(_KINDS):
                break
            for _, first, kind, more in self._read(segment, sensor, blocks_holding(sensor, sensors)):
                if kind != _VALUED and first < before:
                    runs.append(ListRun(_KINDS[kind], sensor, sensor + 1, first, first + more))
        runs.sort(key=lambda run: (-run.first, run.kind))
        # The next page begins at a round, so this one must not end between two runs of the same round.
        page = [run for run in runs if run.first >= runs[:limit][-1].first]
        return page, len(page) < len(runs)

    def rounds_with_values(self, sensor: int, first: int) -> list[range]:
        """The stretches of rounds, from `first` on, outside which no value of the sensor is saved."""
        first, query = min(first, self.rounds), "SELECT block FROM valued WHERE sensor = ? AND block >= ?"
        starts = {block * VALUE_BLOCK for (block,) in self._db.execute(query, (sensor, first // VALUE_BLOCK))}
        for segment in self._segments("latest > ?", first - VALUE_BLOCK):
            rows = self._read(segment, sensor, [2 * sensor + 1])
            starts |= {start for _, start, kind, _ in rows if kind == _VALUED and start > first - VALUE_BLOCK}
        return [range(max(start, first), min(start + VALUE_BLOCK, self.rounds)) for start in sorted(starts)]

    def _bind(self, folder: Path) -> None:
        """Moves the rows to a new segment. If the disk refuses them, they stay until the next is due."""
        self._due_rows = SEGMENT_ROWS
        try:
            if lacks_room(folder):  # The log has first call on it.
                return
            rows = np.fromiter(chain.from_iterable(self._db.execute(_ROWS)), np.int64).reshape(-1, 4)
            (number,) = self._db.execute("SELECT count(*) FROM segments").fetchone()
            segment = Segment.write(folder, number, rows)
            self.outlines.put_away(folder)
        except OSError as error:
            return self._unwritten.report(failed_write(folder, error), "histories stay in memory meanwhile")
        self._unwritten.end()
        self._db.execute("INSERT INTO segments VALUES (?, ?, ?, ?, ?)", segment)
        self._clear("runs", "valued")

    def _segments(self, condition: str, round: int) -> list[Segment]:
        return [*map(Segment._make, self._db.execute(f"SELECT * FROM segments WHERE {condition}", (round,)))]

    def _read(self, segment: Segment, sensor: int, tiles: list[int]) -> list[list[int]]:
        try:
            if self.folder is None:
                raise SegmentLost("it is not at hand")
            rows: list[list[int]] = segment.read(self.folder, sensor, tiles).tolist()
            return rows
        except SegmentLost as error:
            log.error("cannot read %s/%s: %s; filing the histories again", self.folder, segment.number, error)
            self._clear("runs", "valued", "times", "segments", "outlines", "outline_files")
            self._runs.rounds, self._runs.open, self._valued, self._due_rows = 0, {}, set(), SEGMENT_ROWS
            raise Unavailable("sensors' histories are being filed again") from error

    def _clear(self, *tables: str) -> None:
        for table in tables:
            self._db.execute(f"DELETE FROM {table}")
