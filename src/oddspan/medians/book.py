"""The medians of a process that has raw values at hand: a wired gateway, a feed or a backtest.

It keeps each round's readings in SQLite, so a restart loses none, and a late record joins the others of its
block. A block's rows are made once a later block has begun. Late records then make new rows for their own
sensors, which outrank the first. Batches stay for a week after they are saved, in case the log is restored.
"""

import sqlite3
import time
from collections.abc import Iterator
from itertools import islice
from typing import Final

import numpy as np
from msgspec import msgpack
from numpy.typing import NDArray

from oddspan.medians.outbox import WINDOW, MedianOutbox
from oddspan.medians.rule import Floats, rows_of
from oddspan.protocol.medians import BLOCK_MS, MedianBatch, MedianRow, in_batches
from oddspan.protocol.messages import StationToGateway
from oddspan.site.history import History
from oddspan.site.model import Site

KEPT_BYTES: Final = 256 << 20
"""Of the readings of blocks that have their rows. Those that were last added to stay longest."""
QUIET_S: Final = 5.0
"""After so long without a reading, a block that is over has its rows made. Each next time takes four times
as long, up to an hour, as a logger that is always late would otherwise make a batch in every round."""
SAVED_S: Final = 7 * 86400.0
_MOST_WAIT_S: Final = 3600.0
_CHUNK_CELLS: Final = 1 << 22
_CELL: Final = np.dtype([("value", "<f8"), ("celsius", "<f8")])
_SCHEMA: Final = """
CREATE TABLE IF NOT EXISTS median_columns (number INTEGER PRIMARY KEY, sensor TEXT UNIQUE);
CREATE TABLE IF NOT EXISTS median_rounds (time_ms INTEGER, under BLOB, cells BLOB, UNIQUE (time_ms, under));
CREATE TABLE IF NOT EXISTS median_blocks (
    block INTEGER PRIMARY KEY, bytes INTEGER, touched_s REAL, due_s REAL, wait_s REAL, ranks BLOB
);
CREATE INDEX IF NOT EXISTS median_news ON median_blocks (block) WHERE due_s IS NOT NULL;
CREATE TABLE IF NOT EXISTS median_batches (
    serial INTEGER PRIMARY KEY, digest BLOB UNIQUE, under BLOB, saved_in TEXT, saved_s REAL, body BLOB
)
"""
"""`under` is a revision's digest."""
_TOUCH: Final = """
INSERT INTO median_blocks VALUES (:block, :bytes, :now_s, :now_s, 0, x'') ON CONFLICT (block)
DO UPDATE SET bytes = bytes + :bytes, touched_s = :now_s, due_s = coalesce(due_s, :now_s + wait_s)
"""
_DUE: Final = f"""
SELECT block, wait_s, ranks FROM median_blocks INDEXED BY median_news
WHERE due_s IS NOT NULL AND (due_s <= :now_s OR touched_s > :now_s) AND (
    block < (SELECT max(block) FROM median_blocks)
    OR max((block + 1) * {BLOCK_MS // 1000}, touched_s) + {QUIET_S} <= :now_s
)
"""
_ROUNDS: Final = (
    f"FROM median_rounds WHERE time_ms >= :block * {BLOCK_MS} AND time_ms < (:block + 1) * {BLOCK_MS}"
)


class MedianBook:
    """Its caller owns the transactions. Times in seconds are Unix times.

    A sensor has a column by its name, and a revision is known by its digest, as a restored log can give
    their numbers out again.
    """

    def __init__(self, db: sqlite3.Connection, kept_bytes: int = KEPT_BYTES, turn_s: float = 0) -> None:
        self._db, self._kept_bytes, self._outbox = db, kept_bytes, MedianOutbox(turn_s=turn_s)
        for statement in _SCHEMA.split(";"):
            db.execute(statement)
        self._named: tuple[Site, NDArray[np.int64]] | None = None
        self._column_of: dict[str, int] = dict(
            db.execute("SELECT sensor, number FROM median_columns ORDER BY number")
        )
        self._seated: tuple[Site, NDArray[np.int64], NDArray[np.int64]] | None = None

    @property
    def is_empty(self) -> bool:
        return not self._column_of

    def take(
        self,
        time_ms: int,
        site: Site,
        digest: bytes,
        sensors: NDArray[np.int64],
        values: Floats,
        celsius: Floats,
        now_s: float,
    ) -> None:
        """A round's readings of these sensors. They are added to any that it has of that round."""
        columns, key = self._columns(site, sensors), (time_ms, digest)
        sql = "SELECT cells FROM median_rounds WHERE (time_ms, under) = (?, ?)"
        (before,) = self._db.execute(sql, key).fetchone() or (b"",)
        cells = _cells(before, len(self._column_of))
        for layer, new in ("value", values), ("celsius", celsius):
            held = cells[layer][columns]
            cells[layer][columns] = np.where(np.isnan(held), new, held)
        if (body := cells.tobytes()) != before:
            self._db.execute("REPLACE INTO median_rounds VALUES (?, ?, ?)", (*key, body))
            added = {"block": time_ms // BLOCK_MS, "bytes": len(body) - len(before), "now_s": now_s}
            self._db.execute(_TOUCH, added)

    def _columns(self, site: Site, sensors: NDArray[np.int64]) -> NDArray[np.int64]:
        if not (self._seated and self._seated[0] is site and np.array_equal(self._seated[1], sensors)):
            known, names = self._column_of, [site.names[each] for each in sensors.tolist()]
            new = [*enumerate((name for name in names if name not in known), len(known))]
            self._db.executemany("INSERT INTO median_columns VALUES (?, ?)", new)
            known |= {name: column for column, name in new}
            self._seated = site, sensors, np.array([known[name] for name in names], np.int64)
        return self._seated[2]

    def new_batches(self, history: History, now_s: float) -> list[MedianBatch]:
        """Of the rows that are due, but for those that it has made before."""
        rows, due = [], self._db.execute(_DUE, {"now_s": now_s}).fetchall()
        for block, wait_s, kept in due:
            ranks = np.full(len(self._column_of), -1, "<i4")
            ranks[: len(kept) // ranks.itemsize] = np.frombuffer(kept, ranks.dtype)
            for column, row in self._rows(history, block):
                if row.rank > ranks.item(column):
                    ranks[column] = row.rank
                    rows.append(row)
            sql = "UPDATE median_blocks SET due_s = NULL, wait_s = ?, ranks = ? WHERE block = ?"
            self._db.execute(sql, (min(4 * wait_s or QUIET_S, _MOST_WAIT_S), ranks.tobytes(), block))
        if due:
            self._prune()
        return in_batches(rows)

    def _rows(self, history: History, block: int) -> Iterator[tuple[int, MedianRow]]:
        """Each with its column. It has none if it knows a round only by a revision that the log has lost."""
        site_of, own = dict(zip(history.digests, history.sites, strict=True)), {"block": block}
        rounds = self._db.execute(f"SELECT time_ms, under {_ROUNDS} ORDER BY rowid", own).fetchall()
        if {time_ms for time_ms, _ in rounds} != {time_ms for time_ms, under in rounds if under in site_of}:
            return
        sites, size = (
            [site_of[under] for _, under in rounds if under in site_of],
            _CHUNK_CELLS // len(rounds) + 1,
        )
        numbers = self._numbers(max(sites, key=lambda site: site.revision))
        for first in range(0, len(numbers), size):
            sensors, part = (
                numbers[first : first + size],
                f"{first * _CELL.itemsize + 1}, {size * _CELL.itemsize}",
            )
            found = self._db.execute(f"SELECT under, substr(cells, {part}) {_ROUNDS} ORDER BY rowid", own)
            cells = np.array([_cells(body, len(sensors)) for under, body in found if under in site_of])
            column_of = {sensor: first + place for place, sensor in enumerate(sensors.tolist())}
            for row in rows_of(block, sites, sensors, cells["value"], cells["celsius"]):
                yield column_of[row.sensor], row

    def _numbers(self, site: Site) -> NDArray[np.int64]:
        """By column."""
        if not (self._named and self._named[0] is site and len(self._named[1]) == len(self._column_of)):
            self._named = site, site.named([*self._column_of])
        return self._named[1]

    def _prune(self) -> None:
        sql = "SELECT block, sum(bytes) OVER (ORDER BY touched_s DESC, block DESC) FROM median_blocks"
        for block, kept_bytes in self._db.execute(f"{sql} WHERE due_s IS NULL").fetchall():
            if kept_bytes > self._kept_bytes:
                self._db.execute(f"DELETE {_ROUNDS}", {"block": block})
                self._db.execute("DELETE FROM median_blocks WHERE block = ?", (block,))

    def exchange(
        self, history: History, leader: StationToGateway, receipts: list[bytes], now_s: float
    ) -> list[MedianBatch]:
        """Takes a leader's last reply, and the receipts since the last call. Returns what to send now."""
        db, outbox, log = self._db, self._outbox, f"{leader.log} {leader.last_loss}"
        for batch in self.new_batches(history, now_s):
            under = history.digests[max(row.revision for row in batch.rows)]
            sql = "INSERT OR IGNORE INTO median_batches VALUES (NULL, ?, ?, '', NULL, ?)"
            db.execute(sql, (batch.digest, under, msgpack.encode(batch)))
        for digest in receipts:
            db.execute(
                "UPDATE median_batches SET saved_in = ?, saved_s = ? WHERE digest = ?", (log, now_s, digest)
            )
            db.execute(
                "DELETE FROM median_batches WHERE saved_in = ? AND saved_s < ?", (log, now_s - SAVED_S)
            )
        unsaved = db.execute(
            "SELECT digest, under FROM median_batches WHERE saved_in != ? ORDER BY serial", (log,)
        )
        first = [*islice((digest for digest, under in unsaved if under in history.digests), WINDOW)]
        unsaved.close()
        outbox.forget(outbox.batches.keys() - set(first))
        for digest in first:
            if digest not in outbox.batches:
                (body,) = db.execute("SELECT body FROM median_batches WHERE digest = ?", (digest,)).fetchone()
                outbox.add([msgpack.decode(body, type=MedianBatch)])
        outbox.hear(leader)
        return outbox.due(time.monotonic())


def _cells(body: bytes | None, width: int) -> NDArray[np.void]:
    """Columns may have been added since it was stored."""
    cells, stored = np.full(2 * width, np.nan).view(_CELL), np.frombuffer(body or b"", _CELL)
    cells[: len(stored)] = stored
    return cells
