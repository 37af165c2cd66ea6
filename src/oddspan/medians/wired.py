"""A gateway's book of medians, on a thread of its own, so that no slow or bad disk stops a round."""

import sqlite3
import threading
import time
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.medians.book import MedianBook
from oddspan.medians.columns import RoundReadings
from oddspan.medians.rule import Floats
from oddspan.protocol.medians import BLOCK_MS, MedianBatch, MedianGap
from oddspan.protocol.messages import Saved, StationToGateway
from oddspan.protocol.names import RoundName
from oddspan.runtime.threads import Threads
from oddspan.runtime.trouble import Trouble
from oddspan.site.history import History
from oddspan.site.model import Site

FILE: Final = "medians.sqlite"
UNDATED_ROUNDS: Final = 20
"""So many wait on disk for the stations to date a round of their clock. Then this machine's clock does."""
TURN_S: Final = 0.25
"""Gateways send so long after each other, as all end a block at once. 10,000 then take 40 minutes."""
WAITING_READINGS: Final = 1 << 24
"""While the disk fails, so many wait in memory. Further ones cost their blocks."""
_TABLES: Final = """
CREATE TABLE IF NOT EXISTS undated (
    clock INTEGER, tick INTEGER, began_ms INTEGER, round_ms INTEGER,
    under BLOB, gap INTEGER, columns BLOB, cells BLOB
);
CREATE TABLE IF NOT EXISTS last_round (clock INTEGER, tick INTEGER, began_ms INTEGER)
"""
_DAMAGED: Final = sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB


class TakenRound(NamedTuple):
    name: RoundName
    began_ms: int
    """By this machine's clock."""
    site: Site
    digest: bytes
    sensors: NDArray[np.int64]
    values: Floats
    celsius: Floats
    gap: MedianGap = MedianGap.NONE
    """If its readings had to be dropped."""
    follows_others: bool = False
    """The stations had already saved a round of its block."""
    answered: frozenset[RoundName] = frozenset()
    """With the first of a life: the last round that each station had heard answered."""

    def dropped(self) -> "TakenRound":
        none = np.empty(0)
        return self._replace(sensors=none.astype(np.int64), values=none, celsius=none, gap=MedianGap.NO_ROOM)


class GatewayMedians:
    """Any thread may call it."""

    def __init__(self, folder: Path, row: int = 0, is_for_any_log: bool = True) -> None:
        """A new log gets the medians that an earlier one has saved only if they are `for_any_log`."""
        self._turn_s, self._is_for_any_log = row * TURN_S, is_for_any_log
        self._path, self._thread = folder / FILE, Threads("medians")
        self._damaged = self._path.with_suffix(".damaged")
        self._behind = self._path.with_suffix(".behind")
        """It is there while readings wait in memory. It is empty, so that a full disk can take it."""
        self._has_lost = self._behind.exists()
        self._opened: tuple[sqlite3.Connection, MedianBook] | None = None
        self._trouble = Trouble(f"{self._path} can be written again")
        self._lock = threading.Lock()
        """For what follows."""
        self._rounds = deque[TakenRound]()
        self._heard: tuple[History, StationToGateway, list[bytes]] | None = None
        self._made: list[MedianBatch] = []
        self._saved: Saved | None = None
        self._recalled: Saved | None = None
        """The latest that any station has saved."""
        self._answered: frozenset[RoundName] | None = frozenset()
        """None once it has taken a round."""
        self._due: list[MedianBatch] = []
        self._is_woken = False

    def recall(self, reply: StationToGateway) -> None:
        """Any station's, as none may lead."""
        with self._lock:
            known = filter(None, (self._recalled, reply.saved))
            self._recalled = max(known, key=lambda each: each[1], default=None)
            if reply.answered and self._answered is not None:
                self._answered |= {reply.answered}

    def take(self, taken: TakenRound) -> None:
        with self._lock:
            taken, self._answered = taken._replace(answered=self._answered or frozenset()), None
            if saved := self._saved or self._recalled:
                time_ms = _time_ms(saved, taken.name, taken.began_ms, round(1000 * taken.site.round_seconds))
                taken = taken._replace(follows_others=saved[1] // BLOCK_MS == time_ms // BLOCK_MS)
            has_room = len(self._rounds) * len(taken.sensors) < WAITING_READINGS
            self._rounds.append(taken if has_room else taken.dropped())
            self._wake()

    def hear(self, history: History, leader: StationToGateway, made: Sequence[MedianBatch] = ()) -> None:
        """Batches that were `made` elsewhere are kept with the book's own."""
        with self._lock:
            self._made += made
            receipts = [*(self._heard[2] if self._heard else ()), *leader.archived]
            self._heard, self._saved = (history, leader, receipts), leader.saved
            self._wake()

    def due(self) -> list[MedianBatch]:
        """To be sent now."""
        with self._lock:
            due, self._due = self._due, []
        return due

    def close(self) -> None:
        self._thread.later(self._work, 0)
        self._thread.submit(self._shut).result()

    def _wake(self) -> None:
        if not self._is_woken:
            self._is_woken = True
            with suppress(RuntimeError):  # The interpreter is ending.
                self._thread.later(self._work, UNDATED_ROUNDS)

    def _work(self, undated_rounds: int) -> None:
        with self._lock:
            rounds, saved, heard = [*self._rounds], self._saved, self._heard
            made, self._made, self._heard, self._is_woken = self._made, [], None, False
        try:
            db, book = self._opened = self._opened or self._open()
            with db:
                if self._has_lost and rounds:
                    _lose_open_block(db, book)
                    rounds[0] = rounds[0]._replace(gap=MedianGap.RESTARTED)
                for each in rounds:
                    self._store(db, book, each)
                _date(db, book, saved, undated_rounds)
                if heard:
                    book.batches.add(made, heard[0])
                if heard and not self._is_for_any_log:
                    book.batches.keep_only(heard[1].log)
                due = book.exchange(*heard, time.time()) if heard else []
        except (OSError, sqlite3.DatabaseError) as error:
            self._trouble.report(
                f"cannot use {self._path} ({error})", "the readings for medians wait in memory"
            )
            self._shut()
            if rounds:
                with suppress(OSError):
                    self._behind.touch()
            if getattr(error, "sqlite_errorcode", 0) & 0xFF in _DAMAGED:
                with suppress(OSError):
                    self._path.replace(self._damaged)
            return
        self._trouble.end()
        if rounds:
            self._has_lost = False
            with suppress(OSError):
                self._behind.unlink()
        with self._lock:
            self._due = due or self._due
            for _ in rounds:
                self._rounds.popleft()

    def _store(self, db: sqlite3.Connection, book: MedianBook, taken: TakenRound) -> None:
        """A new file cannot know who has the earlier readings of a block that has begun without it."""
        has_begun = not book.columns and (taken.follows_others or self._damaged.exists())
        gap = MedianGap.RESTARTED if has_begun else taken.gap
        if lost := _last_lost(db, book, taken):
            _lose_open_block(db, book)
            self._store(db, book, lost)
        readings = book.columns.readings(taken.site, taken.sensors, taken.values, taken.celsius)
        when = *taken.name, taken.began_ms, round(1000 * taken.site.round_seconds)
        db.execute(
            "INSERT INTO undated VALUES (?, ?, ?, ?, ?, ?, ?, ?)", (*when, taken.digest, gap, *readings)
        )
        db.execute("REPLACE INTO last_round (rowid, clock, tick, began_ms) VALUES (1, ?, ?, ?)", when[:3])

    def _open(self) -> tuple[sqlite3.Connection, MedianBook]:
        self._path.parent.mkdir(parents=True, exist_ok=True)
        db = sqlite3.connect(self._path)
        try:
            db.executescript(f"PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; {_TABLES}")
            with db:
                return db, MedianBook(db, turn_s=self._turn_s)
        except BaseException:
            db.close()
            raise

    def _shut(self) -> None:
        if self._opened:
            self._opened[0].close()
        self._opened = None


def _last_lost(db: sqlite3.Connection, book: MedianBook, taken: TakenRound) -> TakenRound | None:
    """The last round that an earlier life answered, if the file lacks it. Clocks have no order."""
    if not taken.answered:
        return None
    last = db.execute("SELECT clock, tick, began_ms FROM last_round").fetchone()
    if book.columns and not last:  # A file of 0.5.0 does not say.
        return None
    known = {
        clock: (tick, began_ms)
        for clock, tick, began_ms in filter(None, (last, (*taken.name, taken.began_ms)))
    }
    lacking = [each for each in taken.answered if each.clock in known]
    lacking = [each for each in lacking if not (last and each.clock == last[0] and each.tick <= last[1])]
    if not lacking:
        return None
    name = max(lacking, key=lambda each: (each.clock == taken.name.clock, each.tick))
    tick, began_ms = known[name.clock]
    began_ms += (name.tick - tick) * round(1000 * taken.site.round_seconds)
    none = np.full(len(taken.sensors), np.nan)
    return TakenRound(
        name, began_ms, taken.site, taken.digest, taken.sensors, none, none, MedianGap.RESTARTED
    )


def _lose_open_block(db: sqlite3.Connection, book: MedianBook) -> None:
    """The readings that came after the file's last are gone."""
    sql = "UPDATE undated SET gap = ? WHERE rowid = (SELECT max(rowid) FROM undated)"
    if not db.execute(sql, (MedianGap.RESTARTED,)).rowcount:
        (block,) = db.execute("SELECT coalesce(max(block), 0) FROM median_blocks").fetchone()
        book.lose(block * BLOCK_MS, MedianGap.RESTARTED)


def _time_ms(saved: Saved | None, name: RoundName, began_ms: int, round_ms: int) -> int:
    """By the stations, if they have dated a round of its clock."""
    if saved and saved[0].clock == name.clock:
        return saved[1] + (name.tick - saved[0].tick) * round_ms
    return began_ms


def _date(db: sqlite3.Connection, book: MedianBook, saved: Saved | None, may_wait: int) -> None:
    """Moves the rounds into the book, but for so many of the last whose clock the stations have not dated."""
    rounds = db.execute(
        "SELECT rowid, clock, tick, began_ms, round_ms FROM undated ORDER BY rowid"
    ).fetchall()
    dated_clock = saved[0].clock if saved else None
    while may_wait and rounds and rounds[-1][1] != dated_clock:
        del rounds[-1]
        may_wait -= 1
    for row, clock, tick, began_ms, round_ms in rounds:
        time_ms = _time_ms(saved, RoundName(clock, tick), began_ms, round_ms)
        sql = "SELECT under, gap, columns, cells FROM undated WHERE rowid = ?"
        under, gap, *readings = db.execute(sql, (row,)).fetchone()
        book.take(time_ms, under, RoundReadings(*readings), time.time())
        if gap:
            book.lose(time_ms, MedianGap(gap))
        db.execute("DELETE FROM undated WHERE rowid = ?", (row,))
