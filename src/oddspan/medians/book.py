"""The medians of a process that has raw values at hand: a wired gateway, a feed or a backtest.

It keeps each round's readings in SQLite, so a restart loses none, and a late record joins the others of its
block. A block's rows are made once a later block has begun. Late records then make new rows for their own
sensors, which outrank the first. Two things mark a row as delivered: its rank in its block's `ranks`, and
its batch's receipt. Both hold only until the log has lost anything, which `exchange` sees.
"""

import math
import sqlite3
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.medians.batches import KeptBatches
from oddspan.medians.columns import MedianColumns, RoundReadings, create_tables, deflated
from oddspan.medians.rule import Floats, Ints, gap_rank, rows_of
from oddspan.protocol.medians import BLOCK_MS, MedianBatch, MedianGap, MedianRow, in_batches
from oddspan.protocol.messages import StationToGateway
from oddspan.readings.sparse import unpack_rising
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
STEP_CELLS: Final = 1 << 21
"""An exchange begins no further chunk after so many, as live rounds wait meanwhile."""
_CELLS_OF_A_ROW: Final = 100
"""Reading a round, or making a row, takes about as long as so many cells."""
_TOUCH: Final = """
UPDATE median_blocks SET bytes = bytes + :bytes, touched_s = :now_s, due_s = coalesce(due_s, :now_s + wait_s)
WHERE block = :block
"""
_BEGIN: Final = """
INSERT INTO median_blocks (block, bytes, touched_s, due_s, wait_s, ranks, earlier)
VALUES (:block, :bytes, :now_s, :now_s, 0, :ranks, :ranks)
"""
_UNMARK: Final = "UPDATE median_blocks SET ranks = x'', due_s = 0, wait_s = 0"
_DUE: Final = f"""
SELECT block FROM median_blocks INDEXED BY median_news
WHERE due_s IS NOT NULL AND (due_s <= :now_s OR touched_s > :now_s) AND (
    block < (SELECT max(block) FROM median_blocks)
    OR max((block + 1) * {BLOCK_MS // 1000}, touched_s) + {QUIET_S} <= :now_s
)
"""
_ROUNDS: Final = (
    f"FROM median_rounds WHERE time_ms >= :block * {BLOCK_MS} AND time_ms < (:block + 1) * {BLOCK_MS}"
)


class _Census(NamedTuple):
    """Of a block's cells, by column."""

    counts: dict[bytes, Ints]
    """Under each of the log's revisions."""
    is_doubted: NDArray[np.bool_]
    is_stranded: NDArray[np.bool_]
    """It has cells in a round that the book knows only by a revision that the log has lost."""
    judged: Ints
    rounds: int


@dataclass
class _Filing:
    """A block whose rows are being made, a chunk of columns at a time. It stays due until the last."""

    block: int
    is_left: NDArray[np.bool_]
    census: _Census | None = None
    is_touched: bool = False
    """It has had further readings since the first chunk."""


def _inflated(ranks: bytes, width: int) -> NDArray[np.int32]:
    known = np.frombuffer(ranks and zlib.decompress(ranks), "<i4")
    return np.append(known, np.full(width - len(known), -1, "<i4"))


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
        self.doubted: Callable[[int], NDArray[np.bool_]] = lambda _: np.zeros(len(self.columns), bool)
        """Likewise, whether a column may have had further readings that nobody has counted."""
        self._log_and_revision: tuple[str, bytes] | None = None
        self._filing: _Filing | None = None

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
        if self._filing and self._filing.block == block:
            self._filing.census, self._filing.is_touched = None, True
        size = sum(map(len, readings)) - sum(map(len, found or ())) + (0 if found else len(digest))
        added = {"block": block, "bytes": size, "now_s": now_s}
        if self._db.execute(_TOUCH, added).rowcount:
            self._earlier(block)
        else:
            self._db.execute(_BEGIN, added | {"ranks": self._ranks_so_far(block)})

    def _ranks_so_far(self, block: int) -> bytes:
        """Whoever judged its readings has made their rows, and only a further reading outdates these."""
        judged = self.judged(block)
        return deflated(np.where(judged > 0, gap_rank(judged), -1).astype("<i4").tobytes())

    def _earlier(self, block: int) -> bytes:
        """The `ranks` with which it began the block. A block of 0.5.0 begins when it is first met."""
        (kept,) = self._db.execute("SELECT earlier FROM median_blocks WHERE block = ?", (block,)).fetchone()
        if kept is None:
            kept = self._ranks_so_far(block)
            self._db.execute("UPDATE median_blocks SET earlier = ? WHERE block = ?", (kept, block))
        return bytes(kept)

    def lose(self, time_ms: int, gap: MedianGap) -> None:
        """Any readings of the block of that round, which it has taken, may be missing."""
        sql = "UPDATE median_blocks SET gap = ?, due_s = coalesce(due_s, 0) WHERE block = ?"
        self._db.execute(sql, (gap, time_ms // BLOCK_MS))
        self._filing = None

    def pass_on(
        self, lost: Iterable[bytes], successions: Mapping[int, tuple[Site, Site]], history: History
    ) -> None:
        """As `KeptBatches.pass_on`. That can turn rows into gaps, so their marks no longer hold."""
        self.batches.pass_on(lost, successions, history)
        self._db.execute(_UNMARK)
        self._filing = None

    def new_batches(self, history: History, now_s: float, most_cells: float = math.inf) -> list[MedianBatch]:
        """Of the rows that are due, but for those that it has made before."""
        rows, site_of = list[MedianRow](), dict(zip(history.digests, history.sites, strict=True))
        due = [block for (block,) in self._db.execute(_DUE, {"now_s": now_s})]
        has_work = bool(self._filing or due)
        while most_cells > 0 and (self._filing or due):
            self._filing = filing = self._filing or _Filing(due[0], np.ones(len(self.columns), bool))
            most_cells -= self._file_chunk(filing, site_of, rows)
            if not filing.is_left.any():
                self._close(filing, now_s)
                due = [block for block in due if block != filing.block]
        if has_work:
            self._prune()
        return in_batches(rows)

    def _file_chunk(self, filing: _Filing, site_of: dict[bytes, Site], rows: list[MedianRow]) -> int:
        """Adds the new `rows` of some columns. Returns how many cells that has taken.

        Columns of like lengths go together, so empty cells cost next to nothing.
        """
        block, width = filing.block, len(self.columns)
        if not (filing.census and len(filing.census.judged) == width):
            filing.census = self._census(block, site_of)
        counts, is_doubted, is_stranded, judged, rounds = filing.census
        kept, gap = self._db.execute(
            "SELECT ranks, gap FROM median_blocks WHERE block = ?", (block,)
        ).fetchone()
        ranks, earlier = _inflated(kept, width), _inflated(self._earlier(block), width)
        left, totals = np.flatnonzero(filing.is_left), np.sum([*counts.values()], axis=0)
        size = _CHUNK_CELLS // (totals[left].max(initial=0) + 1) + 1
        columns = np.sort(left[np.argsort(-totals[left], kind="stable")[:size]])
        heights = {under: own[columns].max(initial=1) for under, own in counts.items()}
        sites = [site_of[under] for under, height in heights.items() for _ in range(height)]
        sensors = self.columns.numbers(max(sites, key=lambda each: each.revision))[columns]
        gaps = np.select(
            [is_stranded, is_doubted & (totals > 0)], [MedianGap.REVISED, MedianGap.NO_ROOM], gap
        )
        cells = self._table(block, columns, heights)
        column_of = dict(zip(sensors.tolist(), columns.tolist(), strict=True))
        for row in rows_of(block, sites, sensors, cells[0], cells[1], judged[columns], gaps[columns]):
            if row.rank > ranks.item(column := column_of[row.sensor]):
                ranks[column] = row.rank
                # It knows no more than whoever made the earlier row, so it must displace none.
                rows.append(row._replace(rank=0) if row.rank <= earlier.item(column) else row)
        filing.is_left[columns] = False
        self._db.execute(
            "UPDATE median_blocks SET ranks = ? WHERE block = ?", (deflated(ranks.tobytes()), block)
        )
        return len(sites) * len(columns) + _CELLS_OF_A_ROW * (rounds + len(columns))

    def _close(self, filing: _Filing, now_s: float) -> None:
        assert filing.census
        sql = f"UPDATE median_blocks SET wait_s = min(max(4 * wait_s, {QUIET_S}), {_MOST_WAIT_S}),"
        row = bool(filing.census.is_stranded.any()), now_s if filing.is_touched else None, filing.block
        self._db.execute(f"{sql} stranded = ?, due_s = ? + wait_s WHERE block = ?", row)
        self._filing = None

    def _census(self, block: int, site_of: dict[bytes, Site]) -> _Census:
        rounds = self._db.execute(f"SELECT time_ms, under, columns {_ROUNDS}", {"block": block}).fetchall()
        width, known = len(self.columns), {time_ms for time_ms, under, _ in rounds if under in site_of}
        counts = defaultdict[bytes, Ints](lambda: np.zeros(width, np.int64))
        is_stranded = np.zeros(width, bool)
        for time_ms, under, keys in rounds:
            if under in site_of:
                counts[under][unpack_rising(keys)] += 1
            elif time_ms not in known:
                is_stranded[unpack_rising(keys)] = True
        own = counts or {[*site_of][-1]: np.zeros(width, np.int64)}
        return _Census(own, self.doubted(block), is_stranded, self.judged(block), len(rounds))

    def _table(self, block: int, columns: Ints, heights: dict[bytes, int]) -> Floats:
        """These columns' values and their temperatures, each in so many rows for each revision."""
        table = np.full((2, sum(heights.values()), len(columns)), np.nan)
        firsts = np.cumsum([0, *heights.values()])
        free = {under: np.full(len(columns), first) for under, first in zip(heights, firsts, strict=False)}
        places = np.full(len(self.columns), -1)
        places[columns] = np.arange(len(columns))
        for under, *stored in self._db.execute(f"SELECT under, columns, cells {_ROUNDS}", {"block": block}):
            if under in free:
                whose, figures = RoundReadings(*stored).unpacked()
                chosen = np.flatnonzero(places[whose] >= 0)
                own = places[whose[chosen]]
                for layer, row in zip(table, figures, strict=False):
                    layer[free[under][own], own] = row[chosen]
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
        self.batches.add(self.new_batches(history, now_s, STEP_CELLS), history)
        return self.batches.exchange(history, leader, log, receipts, now_s)

    def _follow(self, log: str, revision: bytes) -> None:
        """After a loss it makes all rows again. A revision that is saved again ends readings' stranding."""
        if self._log_and_revision == (log, revision):
            return
        db, self._log_and_revision, self._filing = self._db, (log, revision), None
        if db.execute("SELECT log FROM median_log").fetchone() != (log,):
            db.execute("REPLACE INTO median_log (rowid, log) VALUES (1, ?)", (log,))
            db.execute(_UNMARK)
        db.execute("UPDATE median_blocks SET due_s = 0 WHERE stranded")
