"""The medians of a process that has raw values at hand: a wired gateway, a feed or a backtest.

It keeps each round's readings in SQLite, so a restart loses none, and a late record joins the others of its
block. A block's rows are made once a later block has begun. Late records then make new rows for their own
sensors, which outrank the first. Two things mark a row as delivered: its rank in its block's `ranks`, and
its batch's receipt. Both hold only until the log has lost anything, which `exchange` sees.
"""

import sqlite3
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.medians.batches import KeptBatches
from oddspan.medians.columns import CELL, MedianColumns, RoundReadings, chosen, create_tables
from oddspan.medians.rule import Ints, gap_rank, rows_of
from oddspan.protocol.medians import BLOCK_MS, MedianBatch, MedianGap, MedianRow, in_batches
from oddspan.protocol.messages import StationToGateway
from oddspan.site.history import History
from oddspan.site.model import Site

KEPT_BYTES: Final = 256 << 20
"""Of the readings of blocks that have their rows. Those that were last added to stay longest, and the one
that passes this stays too."""
QUIET_S: Final = 5.0
"""After so long without a reading, a block that is over has its rows made. Each next time takes four times
as long, up to an hour, as a logger that is always late would otherwise make a batch in every round."""
_MOST_WAIT_S: Final = 3600.0
_CHUNK_CELLS: Final = 1 << 22
_STEP_ROUNDS: Final = 20_000
_STEP_BYTES: Final = 32 << 20
"""A call begins no further block after so much, as a restore makes all of them due at once."""
_TOUCH: Final = """
UPDATE median_blocks SET bytes = bytes + :bytes, touched_s = :now_s, due_s = coalesce(due_s, :now_s + wait_s)
WHERE block = :block
"""
_BEGIN: Final = """
INSERT INTO median_blocks (block, bytes, touched_s, due_s, wait_s, ranks)
VALUES (:block, :bytes, :now_s, :now_s, 0, :ranks)
"""
_UNMARK: Final = "UPDATE median_blocks SET ranks = x'', due_s = 0, wait_s = 0"
_DUE: Final = f"""
SELECT block, bytes, wait_s, ranks, gap FROM median_blocks INDEXED BY median_news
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
        create_tables(db)
        self._db, self._kept_bytes = db, kept_bytes
        self.columns, self.batches = MedianColumns(db), KeptBatches(db, turn_s)
        self.judged: Callable[[int], Ints] = lambda _: np.zeros(len(self.columns), np.int64)
        """By column, how many readings of a block have been judged. Whoever may be given a block's readings
        after the book has forgotten others, or never had them, must say."""
        self._log_and_revision: tuple[str, bytes] | None = None

    def take(self, time_ms: int, digest: bytes, readings: RoundReadings, now_s: float) -> None:
        """A round's readings under that revision. They are added to any that it has of that round."""
        key, block = (time_ms, digest), time_ms // BLOCK_MS
        sql = "SELECT columns, cells FROM median_rounds WHERE (time_ms, under) = (?, ?)"
        found = self._db.execute(sql, key).fetchone()
        if found:
            readings = RoundReadings(*found).joined(readings)
        if readings == found:
            return
        self._db.execute(
            "REPLACE INTO median_rounds (time_ms, under, columns, cells) VALUES (?, ?, ?, ?)",
            (*key, *readings),
        )
        size = sum(map(len, readings)) - sum(map(len, found or ())) + (0 if found else len(digest))
        added = {"block": block, "bytes": size, "now_s": now_s}
        if not self._db.execute(_TOUCH, added).rowcount:
            # Whoever judged those has made their rows, and only a further reading outdates these.
            earlier = self.judged(block)
            ranks = np.where(earlier > 0, gap_rank(earlier), -1).astype("<i4")
            self._db.execute(_BEGIN, added | {"ranks": ranks.tobytes()})

    def lose(self, time_ms: int, gap: MedianGap) -> None:
        """Any readings of the block of that round, which it has taken, may be missing."""
        sql = "UPDATE median_blocks SET gap = ?, due_s = coalesce(due_s, 0) WHERE block = ?"
        self._db.execute(sql, (gap, time_ms // BLOCK_MS))

    def pass_on(
        self, lost: Iterable[bytes], successions: Mapping[int, tuple[Site, Site]], history: History
    ) -> None:
        """As `KeptBatches.pass_on`. That can turn rows into gaps, so their marks no longer hold."""
        self.batches.pass_on(lost, successions, history)
        self._db.execute(_UNMARK)

    def new_batches(self, history: History, now_s: float) -> list[MedianBatch]:
        """Of the rows that are due, but for those that it has made before."""
        rows, read_rounds, read_bytes = [], 0, 0
        site_of = dict(zip(history.digests, history.sites, strict=True))
        due = self._db.execute(_DUE, {"now_s": now_s}).fetchall()
        for block, size, wait_s, kept, gap in due:
            if read_rounds >= _STEP_ROUNDS or read_bytes >= _STEP_BYTES:
                break
            ranks = np.full(len(self.columns), -1, "<i4")
            ranks[: len(kept) // ranks.itemsize] = np.frombuffer(kept, ranks.dtype)
            rounds = self._db.execute(
                f"SELECT time_ms, under, columns {_ROUNDS}", {"block": block}
            ).fetchall()
            counts, is_stranded = self._counts(rounds, site_of)
            gaps = np.where(is_stranded, MedianGap.REVISED, gap)
            for column, row in self._rows(block, counts, site_of, gaps):
                if row.rank > ranks.item(column):
                    ranks[column] = row.rank
                    rows.append(row)
            sql = "UPDATE median_blocks SET due_s = NULL, wait_s = ?, ranks = ?, stranded = ? WHERE block = ?"
            wait_s = min(4 * wait_s or QUIET_S, _MOST_WAIT_S)
            self._db.execute(sql, (wait_s, ranks.tobytes(), bool(is_stranded.any()), block))
            read_rounds, read_bytes = read_rounds + len(rounds), read_bytes + size
        if due:
            self._prune()
        return in_batches(rows)

    def _counts(
        self, rounds: list[tuple[int, bytes, bytes]], site_of: dict[bytes, Site]
    ) -> tuple[dict[bytes, Ints], NDArray[np.bool_]]:
        """Each column's cells under each of the log's revisions, and whether it has *stranded* ones: those of
        a round that it knows only by a revision that the log has lost."""
        width, known = len(self.columns), {time_ms for time_ms, under, _ in rounds if under in site_of}
        counts = defaultdict[bytes, Ints](lambda: np.zeros(width, np.int64))
        is_stranded = np.zeros(width, bool)
        for time_ms, under, bits in rounds:
            if under in site_of:
                counts[under] += chosen(bits, width)
            elif time_ms not in known:
                is_stranded |= chosen(bits, width)
        return counts or {[*site_of][-1]: np.zeros(width, np.int64)}, is_stranded

    def _rows(
        self, block: int, counts: dict[bytes, Ints], site_of: dict[bytes, Site], gaps: Ints
    ) -> Iterator[tuple[int, MedianRow]]:
        """Each with its column. Columns of like lengths go together, so empty cells cost next to nothing."""
        site = max((site_of[under] for under in counts), key=lambda each: each.revision)
        numbers, judged = self.columns.numbers(site), self.judged(block)
        totals = np.sum([*counts.values()], axis=0)
        left = np.argsort(-totals, kind="stable")
        while len(left):
            size = _CHUNK_CELLS // (totals[left[0]] + 1) + 1
            columns, left = np.sort(left[:size]), left[size:]
            heights = {under: max(own[columns].max(), 1) for under, own in counts.items()}
            sites = [site_of[under] for under, height in heights.items() for _ in range(height)]
            cells, sensors = self._table(block, columns, heights), numbers[columns]
            column_of = dict(zip(sensors.tolist(), columns.tolist(), strict=True))
            for row in rows_of(
                block, sites, sensors, cells["value"], cells["celsius"], judged[columns], gaps[columns]
            ):
                yield column_of[row.sensor], row

    def _table(self, block: int, columns: Ints, heights: dict[bytes, int]) -> NDArray[np.void]:
        """These columns' cells, in so many rows for each revision."""
        table = np.full((sum(heights.values()), 2 * len(columns)), np.nan).view(CELL)
        firsts = np.cumsum([0, *heights.values()])
        free = {under: np.full(len(columns), first) for under, first in zip(heights, firsts, strict=False)}
        places = np.full(len(self.columns), -1)
        places[columns] = np.arange(len(columns))
        for under, bits, body in self._db.execute(
            f"SELECT under, columns, cells {_ROUNDS}", {"block": block}
        ):
            if under in free:
                own = places[chosen(bits, len(places))]
                cells, own = np.frombuffer(body, CELL)[own >= 0], own[own >= 0]
                table[free[under][own], own] = cells
                free[under][own] += 1
        return table

    def _prune(self) -> None:
        later = "sum(bytes) OVER (ORDER BY touched_s DESC, block DESC) - bytes"
        for block, later_bytes in self._db.execute(
            f"SELECT block, {later} FROM median_blocks WHERE due_s IS NULL"
        ).fetchall():
            if later_bytes > self._kept_bytes:
                self._db.execute(f"DELETE {_ROUNDS}", {"block": block})
                self._db.execute("DELETE FROM median_blocks WHERE block = ?", (block,))

    def exchange(
        self, history: History, leader: StationToGateway, receipts: Sequence[bytes], now_s: float
    ) -> list[MedianBatch]:
        """Takes a leader's last reply, and the receipts since the last call. Returns what to send now."""
        self._follow(log := f"{leader.log} {leader.last_loss}", history.digests[-1])
        self.batches.add(self.new_batches(history, now_s), history)
        return self.batches.exchange(history, leader, log, receipts, now_s)

    def _follow(self, log: str, revision: bytes) -> None:
        """After a loss it makes all rows again. A revision that is saved again ends readings' stranding."""
        if self._log_and_revision == (log, revision):
            return
        db, self._log_and_revision = self._db, (log, revision)
        if db.execute("SELECT log FROM median_log").fetchone() != (log,):
            db.execute("REPLACE INTO median_log (rowid, log) VALUES (1, ?)", (log,))
            db.execute(_UNMARK)
        db.execute("UPDATE median_blocks SET due_s = 0 WHERE stranded")
