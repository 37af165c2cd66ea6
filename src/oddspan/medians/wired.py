"""A wired gateway's book of medians, on a thread of its own, so that no slow or bad disk stops a round."""

import sqlite3
import threading
import time
from collections import deque
from contextlib import suppress
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.medians.book import MedianBook
from oddspan.medians.rule import Floats
from oddspan.protocol.medians import MedianBatch
from oddspan.protocol.messages import Saved, StationToGateway
from oddspan.protocol.names import RoundName
from oddspan.runtime.threads import Threads
from oddspan.runtime.trouble import Trouble
from oddspan.site.history import History
from oddspan.site.model import Site

FILE: Final = "medians.sqlite"
UNDATED_ROUNDS: Final = 20
"""So many wait for the stations to date a round of their clock. Then this machine's clock dates them."""
TURN_S: Final = 0.25
"""Gateways send so long after each other, as all end a block at once. 10,000 then take 40 minutes."""
WAITING_READINGS: Final = 1 << 24
"""While the disk fails, so many wait in memory."""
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

    def time_by(self, saved: Saved | None) -> int | None:
        if not saved or saved[0].clock != self.name.clock:
            return None
        return saved[1] + (self.name.tick - saved[0].tick) * round(1000 * self.site.round_seconds)


class GatewayMedians:
    """Any thread may call it."""

    def __init__(self, folder: Path, row: int = 0) -> None:
        self._turn_s = row * TURN_S
        self._path, self._thread = folder / FILE, Threads("medians")
        self._opened: tuple[sqlite3.Connection, MedianBook] | None = None
        self._trouble = Trouble(f"{self._path} can be written again")
        self._lock = threading.Lock()
        """For what follows."""
        self._rounds = deque[TakenRound]()
        self._heard: tuple[History, StationToGateway, list[bytes]] | None = None
        self._saved: Saved | None = None
        self._due: list[MedianBatch] = []
        self._is_woken = False

    def take(self, taken: TakenRound) -> None:
        with self._lock:
            if len(self._rounds) * len(taken.sensors) < WAITING_READINGS:
                self._rounds.append(taken)
            self._wake()

    def hear(self, history: History, leader: StationToGateway) -> None:
        with self._lock:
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
            self._heard, self._is_woken = None, False
        while undated_rounds and rounds and rounds[-1].time_by(saved) is None:
            del rounds[-1]
            undated_rounds -= 1
        try:
            db, book = self._opened = self._opened or self._open()
            with db:
                for each in rounds:
                    book.take(each.time_by(saved) or each.began_ms, *each[2:], time.time())
                due = book.exchange(*heard, time.time()) if heard else []
        except (OSError, sqlite3.DatabaseError) as error:
            self._trouble.report(
                f"cannot use {self._path} ({error})", "the readings for medians wait in memory"
            )
            self._shut()
            if getattr(error, "sqlite_errorcode", 0) & 0xFF in _DAMAGED:
                with suppress(OSError):
                    self._path.replace(self._path.with_suffix(".damaged"))
            return
        self._trouble.end()
        with self._lock:
            self._due = due or self._due
            for _ in rounds:
                self._rounds.popleft()

    def _open(self) -> tuple[sqlite3.Connection, MedianBook]:
        self._path.parent.mkdir(parents=True, exist_ok=True)
        db = sqlite3.connect(self._path)
        try:
            db.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL")
            return db, MedianBook(db, turn_s=self._turn_s)
        except BaseException:
            db.close()
            raise

    def _shut(self) -> None:
        if self._opened:
            self._opened[0].close()
        self._opened = None
