"""Keeps the ledger abreast of the log, on a thread of its own.

Trouble with the ledger never stops rounds from being served. A damaged or stale file is rebuilt; a full
disk is waited out. Meanwhile questions about alarms are refused, since an old list would look like calm.
"""

import asyncio
import sqlite3
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import accumulate
from pathlib import Path
from typing import Final, TypeVar

from oddspan.station.store import StoreError
from oddspan.station.trouble import Trouble, failed_write, lacks_room
from oddspan.web.backend import Backend, Unavailable
from oddspan.web.ledger import Ledger
from oddspan.web.pulse import Pulse, Signal
from oddspan.web.vault import Untrusted

T = TypeVar("T")

PATIENCE_S: Final = 2.0
RETRY_S: Final = 2.0
STALL_S: Final = 15.0
"""Half a usual round. Less would let a busy disk move the lead; more delays the alarms of a stuck leader."""
_BATCH: Final = 256
_BATCH_BYTES: Final = 256 * 1024
"""Stopping the station waits for a batch, and rounds with long lists are slow to take."""
_BEHIND: Final = "its alarms are behind its log"
_DAMAGE: Final = (Untrusted, sqlite3.DatabaseError, UnicodeDecodeError, MemoryError)
"""The last two are how `sqlite3` reports a damaged schema, and a row with an absurd length."""
_NO_ROOM: Final = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN)
"""SQLite gives the same codes for a damaged header or a bad sector, which waiting never cures."""


class Delay:
    """Work that is waiting: since when, and why. Any thread may read `stall`."""

    def __init__(self) -> None:
        self._waiting: tuple[float, str] | None = None

    def begin(self, cause: str) -> None:
        """Does nothing while the work is already waiting."""
        self._waiting = self._waiting or (time.monotonic(), cause)

    def blame(self, cause: str) -> None:
        self._waiting = self._waiting[0] if self._waiting else time.monotonic(), cause

    def end(self) -> None:
        self._waiting = None

    @property
    def stall(self) -> str | None:
        waiting = self._waiting
        return waiting[1] if waiting and time.monotonic() - waiting[0] > STALL_S else None


class Keeper:
    def __init__(self, backend: Backend, pulse: Pulse, folder: Path) -> None:
        self._backend = backend
        self._pulse = pulse
        self._path = folder / "derived.sqlite"
        self._thread = ThreadPoolExecutor(1, "ledger")
        self._ledger: Ledger | None = None
        self._damage: Exception | None = None
        self._trouble = Trouble(f"{self._path} is up to date again, and alarms are served")
        self._advanced = Signal()
        self.rounds = 0
        self.notes = 0
        self._opened = False
        self._indexing = Delay()
        self.feeding = Delay()
        """The webhook tells this when it is held up here. A refusing receiver does not count."""

    @property
    def stalled(self) -> str | None:
        """Why alarms have been behind the log, or kept from the webhook, for `STALL_S`. For any thread.

        A long rebuild counts, as no alarm is sent until it is over.
        """
        return (self._indexing.stall or self.feeding.stall) if self._pulse.serving else None

    async def ask(self, question: Callable[[Ledger], T]) -> T:
        """Asks a ledger that holds all that is saved so far."""
        rounds, notes = self._pulse.rounds, self._pulse.status.notes
        try:
            async with asyncio.timeout(PATIENCE_S):
                while not self._opened or self.rounds < rounds or self.notes < notes:
                    await self._advanced.wait()
        except TimeoutError:
            raise Unavailable(
                f"alarms are worked out for {self.rounds:,} of {rounds:,} rounds so far"
            ) from None
        try:
            return await self._on_thread(lambda: question(self._open()))
        except _DAMAGE as error:
            self._damage = error
            self._pulse.changed.fire()
            raise Unavailable(
                f"the alarms could not be read ({error}), and are being worked out again"
            ) from error

    async def run(self) -> None:
        try:
            while True:
                try:
                    await self._follow()
                except Exception as error:
                    await self._recover(error)
        finally:
            self._thread.submit(self._close)
            self._thread.shutdown()

    async def _follow(self) -> None:
        while not self._pulse.serving:
            self._indexing.end()
            await self._pulse.changed.wait()
        self._indexing.begin(_BEHIND)
        await self._start()
        while True:
            if self._damage:
                raise self._damage
            rounds, notes = self._pulse.rounds, self._pulse.status.notes
            if self._pulse.serving and (self.rounds < rounds or self.notes < notes):
                self._indexing.begin(_BEHIND)
                self.rounds, self.notes = await self._on_thread(partial(self._take, rounds, notes))
                if (self.rounds, self.notes) == (rounds, notes):
                    self._indexing.end()
                self._advanced.fire()
            else:
                self._indexing.end()
                if self._pulse.serving:
                    self._trouble.end()
                await self._pulse.changed.wait()

    async def _start(self) -> None:
        """Opens the ledger, and makes sure that it was made from a beginning of this log."""
        self._path.parent.mkdir(parents=True, exist_ok=True)
        self._ledger = await self._on_thread(lambda: Ledger(self._path, self._backend.site))
        progress = self._ledger.progress
        rounds, notes = progress.tracker.rounds, progress.notes
        try:
            async with asyncio.timeout(PATIENCE_S):
                while rounds > self._pulse.rounds or notes > self._pulse.status.notes:
                    await self._pulse.changed.wait()
        except TimeoutError:
            raise Untrusted("it was made from a longer log") from None

        def matches() -> bool:
            if rounds and _some(self._backend.rounds(rounds - 1, 1))[0].digest != progress.round_digest:
                return False
            return not notes or _some(self._backend.notes(notes - 1, 1))[0].digest == progress.note_digest

        if not await self._on_thread(matches):
            raise Untrusted("it was made from another log")
        self.rounds, self.notes, self._opened = rounds, notes, True
        self._advanced.fire()

    async def _recover(self, error: Exception) -> None:
        self._opened = False
        self.rounds = self.notes = 0
        self._indexing.blame(f"{_BEHIND}: {str(error) or type(error).__name__}")
        await self._on_thread(self._close)
        self._damage = None
        code = getattr(error, "sqlite_errorcode", 0) & 0xFF
        if isinstance(error, StoreError | Unavailable):
            pass  # The fault is in the log, whose own keeper reports and repairs it.
        elif isinstance(error, OSError) or (code in _NO_ROOM and lacks_room(self._path)):
            self._trouble.report(failed_write(self._path, error), "no alarms are served here meanwhile")
        elif isinstance(error, _DAMAGE):
            cause = f"{self._path}: {str(error) or 'it is damaged'}"
            self._trouble.report(cause, "working out the alarms again from the log")
            with suppress(OSError):
                Ledger.delete(self._path)
                if isinstance(error, Untrusted):
                    return
        else:
            self._trouble.report(f"cannot keep {self._path}", "trying again", bug=error)
        await asyncio.sleep(RETRY_S)

    def _take(self, rounds: int, notes: int) -> tuple[int, int]:
        ledger, saved_rounds = self._open(), rounds
        first_note = ledger.progress.notes
        more = self._backend.notes(first_note, min(_BATCH, notes - first_note)) if notes > first_note else ()
        if first_note + len(more) < notes:
            rounds = _some(more)[-1].rounds_before
        count = min(_BATCH, rounds - ledger.rounds)
        entries = _some(self._backend.rounds(ledger.rounds, count)) if count > 0 else ()
        sizes = accumulate(len(entry.body) for entry in entries)
        try:
            ledger.take(entries[: 1 + sum(size < _BATCH_BYTES for size in sizes)], more, saved_rounds)
        except Exception:
            # Its memory is now ahead of its file, and a question may be waiting on this thread.
            self._close()
            raise
        return ledger.rounds, ledger.progress.notes

    def _open(self) -> Ledger:
        if self._ledger is None:
            raise Unavailable("the alarms are not available at this station yet")
        return self._ledger

    def _close(self) -> None:
        if self._ledger:
            self._ledger.close()
        self._ledger = None

    async def _on_thread(self, work: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._thread, work)


def _some(links: Sequence[T]) -> Sequence[T]:
    """A store that has just been set aside holds less than the station's status still says."""
    if not links:
        raise Unavailable("this station is copying its log again")
    return links
