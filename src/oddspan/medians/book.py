"""The medians of a process that has raw values at hand: a wired gateway, a feed or a backtest.

It keeps each round's readings in SQLite, so a restart loses none, and a late record joins the others of its
block. A block's rows are made once a later block has begun. Late records then make new rows for their own
sensors, which outrank the first. Batches stay for a week after they are saved, in case the log is restored.
"""

import sqlite3
from collections.abc import Iterable, Iterator
from typing import Final

import numpy as np
from msgspec import msgpack
from numpy.typing import NDArray

from oddspan.medians.rule import Floats, rows_of
from oddspan.protocol.medians import BLOCK_MS, MedianBatch, MedianRow, in_batches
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
_TABLES: Final = (
    "median_columns (number INTEGER PRIMARY KEY, sensor TEXT UNIQUE)",
    "median_rounds (time_ms INTEGER, digest BLOB, cells BLOB, PRIMARY KEY (time_ms, digest))",
    "median_blocks (block INTEGER PRIMARY KEY, bytes INTEGER, touched_s REAL, due_s REAL, made INTEGER, ranks BLOB)",
    "median_batches (serial INTEGER PRIMARY KEY, digest BLOB UNIQUE, under BLOB, body BLOB, saved_s REAL)",
)


class MedianBook:
    """Its caller owns the transactions. Times in seconds are Unix times.

    A sensor has a column by its name, and a revision is known by its digest, as a restored log can give
    their numbers out again.
    """

    def __init__(self, db: sqlite3.Connection) -> None:
        self._db = db
        for table in _TABLES:
            db.execute(f"CREATE TABLE IF NOT EXISTS {table}")
        self._column_of: dict[str, int] = dict(db.execute("SELECT sensor, number FROM median_columns"))
        self._seated: tuple[Site, NDArray[np.int64], NDArray[np.int64]] | None = None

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
        sql = "SELECT cells FROM median_rounds WHERE (time_ms, digest) = (?, ?)"
        (before,) = self._db.execute(sql, key).fetchone() or (b"",)
        cells = _cells(before, len(self._column_of))
        for layer, new in ("value", values), ("celsius", celsius):
            held = cells[layer][columns]
            cells[layer][columns] = np.where(np.isnan(held), new, held)
        if (body := cells.tobytes()) != before:
            self._db.execute("REPLACE INTO median_rounds VALUES (?, ?, ?)", (*key, body))
            self._db.execute(
                "INSERT INTO median_blocks VALUES (?1, ?2, ?3, ?3, 0, x'') ON CONFLICT DO UPDATE SET"
                " bytes = bytes + ?2, touched_s = ?3, due_s = coalesce(due_s, ?3 + min(?4 * (1 << 2 * min(made - 1, 8)), ?5))",
                (time_ms // BLOCK_MS, len(body) - len(before), now_s, QUIET_S, _MOST_WAIT_S),
            )

    def _columns(self, site: Site, sensors: NDArray[np.int64]) -> NDArray[np.int64]:
        if not (self._seated and self._seated[0] is site and np.array_equal(self._seated[1], sensors)):
            known, names = self._column_of, [site.names[each] for each in sensors.tolist()]
            new = [*enumerate((name for name in names if name not in known), len(known))]
            self._db.executemany("INSERT INTO median_columns VALUES (?, ?)", new)
            known |= {name: column for column, name in new}
            self._seated = site, sensors, np.array([known[name] for name in names], np.int64)
        return self._seated[2]

    def close_blocks(self, history: History, now_s: float) -> bool:
        """Makes batches of the rows that are due. Returns whether it has made any."""
        sql = (
            "SELECT block, ranks FROM median_blocks WHERE (due_s <= ?1 OR touched_s > ?1) AND due_s IS NOT NULL AND"
            " (block < (SELECT max(block) FROM median_blocks) OR ((block + 1) * ?2 <= ?1 AND touched_s + ?3 <= ?1))"
        )
        if not (due := self._db.execute(sql, (now_s, BLOCK_MS // 1000, QUIET_S)).fetchall()):
            return False
        batches = in_batches(row for block, ranks in due for row in self._news(history, block, ranks))
        self._db.executemany(
            "INSERT OR IGNORE INTO median_batches VALUES (NULL, ?, ?, ?, NULL)",
            ((each.digest, history.digests[_latest(each)], msgpack.encode(each)) for each in batches),
        )
        self._prune(now_s)
        return bool(batches)

    def _news(self, history: History, block: int, kept: bytes) -> list[MedianRow]:
        """The block's rows, but for those that it has made before."""
        ranks = np.full(len(self._column_of), -1, "<i4")
        ranks[: len(kept) // ranks.itemsize] = np.frombuffer(kept, ranks.dtype)
        rows = []
        for column, row in self._rows(history, block):
            if row.rank > ranks[column]:
                ranks[column] = row.rank
                rows.append(row)
        sql = "UPDATE median_blocks SET due_s = NULL, made = made + 1, ranks = ? WHERE block = ?"
        self._db.execute(sql, (ranks.tobytes(), block))
        return rows

    def _rows(self, history: History, block: int) -> Iterator[tuple[int, MedianRow]]:
        """Each with its column. A block that was read under a revision which the log has lost has none."""
        span, numbers = (block * BLOCK_MS, (block + 1) * BLOCK_MS), {d: n for n, d in enumerate(history.digests)}
        rounds = "FROM median_rounds WHERE time_ms >= ? AND time_ms < ?"
        digests = [digest for (digest,) in self._db.execute(f"SELECT digest {rounds}", span)]
        if not digests or not numbers.keys() >= set(digests):
            return
        sites = [history.sites[number] for number in sorted({numbers[each] for each in digests})]
        sensors, size = sites[-1].named([*self._column_of]), _CHUNK_CELLS // len(digests) + 1
        for first in range(0, len(sensors), size):
            own, part = sensors[first : first + size], (1 + first * _CELL.itemsize, size * _CELL.itemsize)
            found = self._db.execute(f"SELECT substr(cells, ?, ?) {rounds}", (*part, *span))
            cells = np.array([_cells(body, len(own)) for (body,) in found])
            column_of = {sensor: first + place for place, sensor in enumerate(own.tolist())}
            for row in rows_of(block, sites, own, cells["value"], cells["celsius"]):
                yield column_of[row.sensor], row

    def _prune(self, now_s: float) -> None:
        self._db.execute("DELETE FROM median_batches WHERE saved_s < ?", (now_s - SAVED_S,))
        sql = "SELECT block, sum(bytes) OVER (ORDER BY touched_s DESC, block DESC) - bytes FROM median_blocks"
        for block, newer_bytes in self._db.execute(f"{sql} WHERE due_s IS NULL").fetchall():
            if newer_bytes > KEPT_BYTES:
                span = block * BLOCK_MS, (block + 1) * BLOCK_MS
                self._db.execute("DELETE FROM median_rounds WHERE time_ms >= ? AND time_ms < ?", span)
                self._db.execute("DELETE FROM median_blocks WHERE block = ?", (block,))

    def unsaved(self, history: History, most: int) -> list[MedianBatch]:
        """The oldest, of those whose revisions are among these."""
        found: list[MedianBatch] = []
        sql = "SELECT under, body FROM median_batches WHERE saved_s IS NULL ORDER BY serial"
        for under, body in self._db.execute(sql):
            if len(found) == most:
                break
            if under in history.digests:
                found.append(msgpack.decode(body, type=MedianBatch))
        return found

    def note_saved(self, digests: Iterable[bytes], now_s: float) -> None:
        self._db.executemany("UPDATE median_batches SET saved_s = ? WHERE digest = ?", ((now_s, d) for d in digests))

    def note_loss(self) -> None:
        """The log may have lost what it had saved."""
        self._db.execute("UPDATE median_batches SET saved_s = NULL")


def _cells(body: bytes | None, width: int) -> NDArray[np.void]:
    """Columns may have been added since it was stored."""
    cells, stored = np.full(2 * width, np.nan).view(_CELL), np.frombuffer(body or b"", _CELL)
    cells[: len(stored)] = stored
    return cells


def _latest(batch: MedianBatch) -> int:
    return max(row.revision for row in batch.rows)
