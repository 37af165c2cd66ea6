"""Keeps the index abreast of the log, on a thread of its own, and saves in the log what it finds.

Trouble with the index never stops rounds from being served. A damaged or stale one is rebuilt, and meanwhile
questions about alarms are refused, since an old list would look like calm. A snapshot that cannot be written
costs only time at the next start.
"""

import asyncio
import sqlite3
import time
from collections.abc import Callable
from contextlib import nullcontext, suppress
from operator import methodcaller
from pathlib import Path
from typing import Final, NamedTuple, TypeVar

from oddspan.alarms.findings import LogPosition, as_notes
from oddspan.api.backend import Backend, Unavailable
from oddspan.api.watch import Signal, StatusWatch
from oddspan.history.index import AlarmIndex
from oddspan.history.segments import FOLDER
from oddspan.history.snapshot import FILE, Untrusted
from oddspan.legacy.convert import LogConversion
from oddspan.log.database import StoreError
from oddspan.runtime.process import together
from oddspan.runtime.threads import Threads
from oddspan.runtime.trouble import Trouble, failed_write

T = TypeVar("T")

PATIENCE_S: Final = 2.0
RETRY_S: Final = 2.0
STALL_S: Final = 15.0
"""Half a usual round. Less would let a busy disk move the lead; more delays the alarms of a stuck leader."""
LAG_S: Final = 4.0
"""An index that is behind for longer is not waited for. Less pages more twice, and more pages later."""
SLOW_SAVE_S: Final = 15.0
"""A pair that takes longer from a verdict to its saved events is not waited for. Less pages more twice."""
GRACE_S: Final = 0.5
"""Other stations leave the leader so long to save findings. Less makes the log hold more of them twice."""
SAVE_TIMEOUT_S: Final = 10.0
SNAPSHOT_S: Final = 3600.0
"""A kill costs this much of the log taken again. Each snapshot writes the whole index."""
_BEHIND: Final = "its alarms are behind its log"
_DAMAGE: Final = (Untrusted, sqlite3.DatabaseError)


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
    def is_waiting(self) -> bool:
        return self._waiting is not None

    @property
    def stall(self) -> str | None:
        return self.beyond(STALL_S)

    def beyond(self, seconds: float) -> str | None:
        """The cause, once it has waited for so long."""
        waiting = self._waiting
        return waiting[1] if waiting and time.monotonic() - waiting[0] > seconds else None


class _Place(NamedTuple):
    """How far the index has got, for the event loop. Each pair counts rounds and notes."""

    taken: tuple[int, int] = 0, 0
    settled: tuple[int, int] = 0, 0
    saved: LogPosition = LogPosition()
    """The end of the findings in the log."""
    owes: bool = False
    history_rounds: int = 0
    is_converted: bool = False
    shelved: frozenset[str] = frozenset()
    """The tags."""

    @classmethod
    def of(cls, index: AlarmIndex) -> "_Place":
        saved = LogPosition() if index.converted else index.progress.filed.mark
        settled = saved if index.converted and index.owes else index.settled
        rounds, shelved = index.histories.rounds, frozenset(index.memory.panel.shelves)
        return cls(index.taken, settled[:2], saved, index.owes, rounds, bool(index.converted), shelved)


class AlarmIndexer:
    def __init__(self, backend: Backend, watch: StatusWatch, folder: Path) -> None:
        self._backend = backend
        self._watch = watch
        self._path = folder / FILE
        self._thread = Threads("index")
        self._yielding = asyncio.Lock()
        self._index: AlarmIndex | None = None
        self._damage: Exception | None = None
        self._trouble = Trouble(f"{self._path} is up to date again, and alarms are served")
        self._unwritten = Trouble(f"{self._path} can be written again")
        self._snapshot_s = 0.0
        """When the next is due."""
        self._suspect = False
        """The snapshot is not to be read until it has been written anew."""
        self._kept = _Place()
        """That of the snapshot."""
        self._advanced = Signal()
        self._place = _Place()
        self._opened = self._stopped = False
        self._indexing = Delay()
        self._failing, self._working = Delay(), Delay()
        """Since the first failure that it has not got past, and since its thread's present work began."""
        self._moved_s = 0.0
        """When it last took a record."""
        self.feeding = Delay()
        """The webhook tells this when it is held up here. A refusing receiver does not count."""
        self.has_started = False
        """It has been abreast of a log that had caught up, and has not been rebuilt since."""
        self.is_slow = False
        """It has a pair, but its last verdicts have taken over `SLOW_SAVE_S` to become saved events."""
        self.needed = False
        """The station is alone and must page by its own log, even if that has not caught up."""

    @property
    def stalled(self) -> str | None:
        """Why alarms have been behind the log, or kept from the webhook, for `STALL_S`. For any thread.

        A long rebuild counts, as no saved delivery is sent until it is over.
        """
        return (self._indexing.stall or self.feeding.stall) if self._watch.serving else None

    @property
    def behind(self) -> bool:
        """It has been behind the log for `LAG_S`, whatever the cause, or no question could get through."""
        return bool(self._indexing.beyond(LAG_S) or self._working.beyond(LAG_S))

    @property
    def long_behind(self) -> str | None:
        """Why, once that has lasted for `STALL_S`. A backlog is no fault."""
        return self._indexing.stall if self.behind and not self._is_working_off else None

    @property
    def shelved(self) -> frozenset[str]:
        """The tags of its shelves, unless it might not come to their ends."""
        return self._place.shelved if self._is_working_off else frozenset()

    @property
    def _is_working_off(self) -> bool:
        """It has been abreast, and goes on taking records."""
        return self.has_started and time.monotonic() - self._moved_s <= STALL_S

    @property
    def is_stuck(self) -> bool:
        """It keeps failing, or hangs. A rebuild or a backlog would end by itself."""
        return self.behind and bool(self._failing.stall or self._working.stall)

    @property
    def owes(self) -> bool:
        """It has found something that is not saved yet."""
        return self._place.owes

    @property
    def owes_conversion(self) -> bool:
        """It holds an earlier release's events, which are not saved yet."""
        return self._place.is_converted

    @property
    def has_caught_up(self) -> bool:
        return self._opened and not self._indexing.is_waiting

    async def ask(
        self,
        question: Callable[[AlarmIndex], T],
        yielding: bool = False,
        settled: bool = True,
        is_patient: bool = False,
    ) -> T:
        """Asks an index that has judged all that is saved so far. One who `is_patient` sets their own limit.

        If `settled`, the findings are saved too, unless the station cannot save or `is_slow`. Those that are
        `yielding` reach its thread one at a time, so no other work waits for more than one.
        """
        await self.ready(settled, is_patient)
        try:
            async with self._yielding if yielding else nullcontext():
                return await self._use(question)
        except _DAMAGE as error:
            self._damage = error
            self._watch.changed.fire()
            raise Unavailable(f"the alarms are being worked out again, as {error}") from error
        except Unavailable:
            self._place = await self._use(_Place.of)  # The histories may have to be filed again.
            self._watch.changed.fire()
            raise

    async def ready(self, settled: bool, is_patient: bool) -> None:
        """Waits as `ask` does."""
        rounds, notes = self._watch.rounds, self._watch.status.notes

        def is_ready() -> bool:
            is_awaited = settled and self._can_save and not self.is_slow
            place = self._place.settled if is_awaited else self._place.taken
            return self._opened and sum(place) >= rounds + notes

        try:
            async with asyncio.timeout(None if is_patient else PATIENCE_S):
                while not is_ready():
                    await self._advanced.wait()
        except TimeoutError:
            raise Unavailable(
                f"alarms are known for {self._place.settled[0]:,} of {rounds:,} rounds so far"
            ) from None

    async def run(self) -> None:
        try:
            await together(self._keep_up(), self._save_findings(), self._time_saving(), self._time_lag())
        finally:
            self._stopped = True
            with self._thread:
                with suppress(*_DAMAGE):  # The next start goes on from the earlier snapshot.
                    self._thread.submit(self._save).result()
                self._thread.submit(self._close).result()

    async def _keep_up(self) -> None:
        while True:
            try:
                await self._follow()
            except Exception as error:
                await self._recover(error)

    async def _time_lag(self) -> None:
        """Whatever holds up the index's thread, the next record starts the clock."""
        while True:
            if self._wanted and sum(self._place.taken) < self._watch.rounds + self._watch.status.notes:
                self._indexing.begin(_BEHIND)
            await self._watch.changed.wait()

    async def _save_findings(self) -> None:
        trouble = Trouble("the alarms' events are saved again")
        while True:
            while not (self._place.owes and self._can_save):
                await self._advanced.wait()
            saved = self._place.saved
            if self._watch.status.leader != self._watch.status.name:
                await asyncio.sleep(GRACE_S)
            try:
                await self._submit(saved)
            except (TimeoutError, Unavailable, StoreError):
                await asyncio.sleep(GRACE_S)
            except Exception as error:  # They go ahead after `SLOW_SAVE_S`, so the station must run on.
                trouble.report("cannot save the alarms' events", "trying again", bug=error)
                await asyncio.sleep(RETRY_S)
            else:
                trouble.end()

    async def _time_saving(self) -> None:
        """Times the verdicts that it knows of until their events are saved, and then the next ones."""
        while True:
            try:
                async with asyncio.timeout(SLOW_SAVE_S):
                    await self._await_saved(goal := self._verdicts + self._watch.status.pending)
                self.is_slow = False
            except TimeoutError:
                self.is_slow = not (self.behind or self.owes_conversion)
                self._watch.changed.fire()
                await self._await_saved(goal)
            await self._watch.next_round_or_tick()

    @property
    def _verdicts(self) -> int:
        return self._watch.rounds + self._watch.status.late + self._watch.status.fed

    async def _await_saved(self, verdicts: int) -> None:
        while self._can_save and self._watch.status.pending and self._verdicts < verdicts:
            await self._watch.changed.wait()
        records = self._watch.rounds + self._watch.status.notes
        while self._can_save and sum(self._place.settled) < records:
            await self._advanced.wait()

    async def _submit(self, saved: LogPosition) -> None:
        """Returns once the log has findings beyond these, from whichever station."""

        def notes(index: AlarmIndex) -> list[bytes]:
            findings = index.owed() if _Place.of(index).saved == saved else None
            return as_notes(findings) if findings else []

        if not (owed := await self._use(notes)):
            return
        for note in owed:
            if self._place.saved == saved:
                async with asyncio.timeout(SAVE_TIMEOUT_S):
                    await self._backend.submit(note)
        async with asyncio.timeout(SAVE_TIMEOUT_S):
            while self._place.saved == saved:
                await self._advanced.wait()

    @property
    def _can_save(self) -> bool:
        return self._watch.serving and self._watch.status.saving

    @property
    def _wanted(self) -> bool:
        """A station that has not caught up needs its saved alarms only if it is slow to, or to page."""
        status = self._watch.status
        return self._watch.serving or status.stale or status.pending > 0 or self.needed

    async def _follow(self) -> None:
        while not self._wanted:
            self._indexing.end()
            await self._watch.changed.wait()
        self._indexing.begin(_BEHIND)
        await self._start()
        while True:
            if self._damage:
                raise self._damage
            rounds, notes, is_whole = self._watch.rounds, self._watch.status.notes, self._watch.serving
            if self._wanted and sum(self._place.taken) < rounds + notes:
                self._indexing.begin(_BEHIND)
                await self._advance(methodcaller("advance", self._backend, rounds, notes))
                if self._place.taken == (rounds, notes):
                    self._caught_up(is_whole)
            elif self._wanted and self._place.history_rounds < self._place.taken[0]:
                self._caught_up(is_whole)
                await self._advance(lambda index: index.file_histories(self._backend))
            elif time.monotonic() >= self._snapshot_s and self._kept != self._place and not self._place.owes:
                self._snapshot_s = time.monotonic() + SNAPSHOT_S
                await self._on_thread(self._save)
            else:
                self._caught_up(is_whole)
                if self._watch.serving:
                    self._trouble.end()
                self._advanced.fire()  # It may have become able to save, or unable.
                await self._watch.changed.wait()

    def _caught_up(self, is_whole: bool) -> None:
        self._indexing.end()
        self._failing.end()
        self.has_started |= is_whole

    async def _start(self) -> None:
        """Opens the index, and makes sure that it was made from a beginning of this log."""
        await self._on_thread(self._open)
        rounds, notes = await self._use(lambda index: (index.taken[0], index.progress.filed.notes))
        try:
            async with asyncio.timeout(PATIENCE_S):
                while rounds > self._watch.rounds or notes > self._watch.status.notes:
                    await self._watch.changed.wait()
        except TimeoutError:
            if not self._watch.serving:
                raise Unavailable("this station has not caught up") from None
            raise Untrusted("it was made from a longer log") from None
        if not await self._use(lambda index: index.follows(self._backend)):
            raise Untrusted("it was made from another log")
        self._place, self._opened = await self._use(_Place.of), True
        self._advanced.fire()

    async def _advance(self, step: Callable[[AlarmIndex], None]) -> None:
        def advance(index: AlarmIndex) -> _Place:
            try:
                step(index)
            except Exception:
                # It may hold part of a round, and a question may be waiting on this thread.
                self._close()
                raise
            return _Place.of(index)

        taken, self._place = self._place.taken, await self._use(advance)
        if self._place.taken != taken:
            self._moved_s = time.monotonic()
        self._advanced.fire()

    async def _recover(self, error: Exception) -> None:
        error = self._damage or error
        self._opened = self.has_started = False
        self._place = _Place()
        self._indexing.blame(f"{_BEHIND}: {str(error) or type(error).__name__}")
        if not isinstance(error, _DAMAGE):  # A rebuild mends that.
            self._failing.begin("it has failed")
        await self._on_thread(self._close)
        self._damage = None
        if isinstance(error, StoreError | Unavailable):
            pass  # The fault is in the log, whose replica node reports and repairs it.
        elif isinstance(error, sqlite3.OperationalError):
            self._trouble.report(
                f"the alarms' database failed: {error}", "no alarms are served here meanwhile"
            )
        elif isinstance(error, _DAMAGE):
            self._trouble.report(f"{self._path}: {error}", "working out the alarms again from the log")
            self._suspect, self._snapshot_s = True, 0.0
            if isinstance(error, Untrusted):
                return
        else:
            self._trouble.report(f"cannot keep {self._path}", "trying again", bug=error)
        await asyncio.sleep(RETRY_S)

    async def _use(self, work: Callable[[AlarmIndex], T]) -> T:
        def use() -> T:
            if self._index is None:
                raise Unavailable("the alarms are not available at this station yet")
            try:
                return work(self._index)
            except _DAMAGE:
                self._close()
                raise

        return await self._on_thread(use)

    def _open(self) -> None:
        self._index = AlarmIndex(
            None if self._suspect else self._path, self._backend.history, LogConversion(self._path)
        )
        self._index.histories.folder = self._path.with_name(FOLDER)
        self._kept = _Place.of(self._index)

    def _save(self) -> None:
        """An earlier release's snapshot stays until the log has what it holds."""
        if self._index is None or self._index.converted or self._kept == _Place.of(self._index):
            return
        try:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            self._index.save(self._path)
        except (OSError, sqlite3.OperationalError) as error:
            self._unwritten.report(failed_write(self._path, error), "the next start will take longer")
        else:
            self._kept, self._suspect = _Place.of(self._index), False
            self._unwritten.end()

    def _close(self) -> None:
        if self._index:
            self._index.close()
        self._index = None

    async def _on_thread(self, work: Callable[[], T]) -> T:
        if self._stopped:
            raise Unavailable("this station is stopping")

        def timed() -> T:
            self._working.begin("its thread is busy")
            try:
                return work()
            finally:
                self._working.end()

        return await asyncio.get_running_loop().run_in_executor(self._thread, timed)
