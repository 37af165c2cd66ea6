"""The archive in a running station. It follows the log on a thread of its own, and no round waits for it."""

import asyncio
import logging
import sqlite3
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from datetime import datetime
from functools import partial
from itertools import islice
from pathlib import Path
from typing import TYPE_CHECKING, Final, TypeVar

from msgspec import msgpack

from oddspan.alarms.drifts import DriftCheck
from oddspan.alarms.events import StoredAlarm
from oddspan.alarms.reading import first_rounds
from oddspan.api.backend import Backend, Unavailable
from oddspan.api.following import follow_log
from oddspan.api.times import Times, unix_ms
from oddspan.api.watch import StatusWatch
from oddspan.archive.notes import FILE, MEDIANS, check_id
from oddspan.history.index import AlarmIndex
from oddspan.log.decision import revision_of
from oddspan.log.late import fed_id, verdict_of
from oddspan.runtime.threads import Threads
from oddspan.runtime.trouble import Trouble, failed_write, lacks_room
from oddspan.site.model import Site

if TYPE_CHECKING:
    from oddspan.archive.drift import DriftRule
    from oddspan.archive.store import ArchiveStore

T = TypeVar("T")
AskAlarms = Callable[[Callable[[AlarmIndex], list[StoredAlarm]]], Awaitable[list[StoredAlarm]]]
log = logging.getLogger(__name__)

PATIENCE_S: Final = 5.0
SAVE_TIMEOUT_S: Final = 10.0
RETRY_S: Final = 60.0
"""After a write has failed."""


class StationArchive:
    def __init__(self, backend: Backend, watch: StatusWatch, folder: Path) -> None:
        self._backend, self._watch, self._path = backend, watch, folder / FILE
        self._thread = Threads("archive")
        self._archive: ArchiveStore | None = None
        self._rule: DriftRule | None = None
        self._notes = 0
        """How many it has read, or has found to hold no medians."""
        self._is_unfit = False
        """The file is damaged, or of another log."""
        self._write_s = 0.0
        """It writes nothing before this time."""
        self._unwritten = Trouble(f"{self._path} can be written again")

    async def ask(self, question: Callable[["ArchiveStore"], T]) -> T:
        """Asks an archive that has all that this station has saved."""
        given_up_s, notes = time.monotonic() + PATIENCE_S, self._watch.status.notes
        while not (found := await self._on_thread(partial(self._work, notes, question))):
            if time.monotonic() > given_up_s:
                raise Unavailable(f"the archive has read {self._notes:,} of {notes:,} notes so far")
        return found[0]

    async def in_steps(self, begin: Callable[["ArchiveStore"], Iterator[T]]) -> AsyncIterator[T]:
        """Long work, between whose steps others get their turn."""

        def first(store: "ArchiveStore") -> tuple["ArchiveStore", Iterator[T], list[T]]:
            return store, (steps := begin(store)), [*islice(steps, 1)]

        asked, steps, made = await self.ask(first)

        def further(store: "ArchiveStore") -> list[T]:
            if store is not asked:
                raise Unavailable("the archive is being filed again")
            return [*islice(steps, 1)]

        while made:
            yield made[0]
            made = await self.ask(further)

    async def run(self, may_begin: Callable[[], bool], ask_alarms: AskAlarms, times: Times) -> None:
        """After a restore this is long work, which waits for `may_begin` so that the alarms come first."""
        watch, done = self._watch, None

        async def step() -> None:
            nonlocal done
            if done != (now := (watch.rounds, watch.status.notes, watch.status.saving)):
                if not await self._on_thread(self._is_empty):
                    await self._check_drift(ask_alarms, times)
                done = now
                await asyncio.sleep(watch.TICK_S)  # A fast simulation saves hundreds of rounds a second.

        try:
            await follow_log(watch, "keep the archive", step, may_begin)
        finally:
            await self._on_thread(self._close)

    async def _check_drift(self, ask_alarms: AskAlarms, times: Times) -> None:
        """Every station does, so that none depends on another. The alarms must have met the last check."""
        from oddspan.archive.drift import DriftEnd, DriftRule, due_days

        backend, rounds, last_fed = self._backend, self._watch.rounds, self._watch.status.last_fed

        def due(store: "ArchiveStore") -> tuple[str, Site, range] | None:
            if not ((rounds or last_fed) and backend.site.judges_drift):
                return None
            # Either side may be down, so the one that is further counts.
            entries = first_rounds(backend, range(rounds)[-1:])
            lasts = [(times.ms_of([each])[0], revision_of(each.body)) for each in entries]
            notes = backend.fed(fed_id(unix_ms(datetime.fromisoformat(last_fed))), 1) if last_fed else ()
            lasts += [(each.time_ms or 0, each.revision) for each in map(verdict_of, notes)]
            now_ms, revision = map(max, zip(*lasts, strict=True))
            days = due_days(store, site := backend.history().sites[revision], now_ms)
            return None if days is None else (check_id(store.read.check), site, days)

        if not ((found := await self.ask(due)) and self._watch.status.saving):
            return
        alarms = await ask_alarms(AlarmIndex.drift_alarms)

        def begin(store: "ArchiveStore") -> Iterator[DriftCheck | None]:
            if not ((now := due(store)) and now[0] == found[0]):
                raise Unavailable("another station has made the check")
            if not (self._rule and self._rule.store is store):
                self._rule = DriftRule(store)
            ends = [DriftEnd.of(each, times.ms_of_round) for each in alarms]
            return self._rule.checking(now[2], now[1], ends)

        async for check in self.in_steps(begin):
            if check:
                async with asyncio.timeout(SAVE_TIMEOUT_S):
                    await backend.submit_as(found[0], msgpack.encode(check))

    async def _on_thread(self, work: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._thread, work)

    def _is_empty(self) -> bool:
        """Until there is a median, a station need not load Polars."""
        notes = self._watch.status.notes
        if self._archive or self._path.exists():
            return False
        if notes != self._notes and self._backend.notes_named(MEDIANS):
            return False
        self._notes = notes
        return True

    def _work(self, notes: int, question: Callable[["ArchiveStore"], T]) -> list[T]:
        """Takes one batch of the log, and then answers if it has caught up."""
        try:
            archive = self._archive = self._archive or self._opened(self._watch.status.notes)
            if not archive.is_full:
                archive.advance(self._backend, notes)
            self._notes = archive.read.notes
            if archive.should_file:
                self._file(archive)
            if archive.is_full and archive.read.notes < notes:
                raise Unavailable(f"{self._path} cannot be written, and lacks the latest medians")
            return [question(archive)] if archive.read.notes >= notes else []
        except sqlite3.DatabaseError as error:
            log.error("cannot read %s: %s; filing the archive again", self._path, error)
            self._close()
            self._is_unfit = True
            return []

    def _opened(self, notes: int) -> "ArchiveStore":
        from oddspan.archive.store import ArchiveStore

        try:
            self._path.parent.mkdir(exist_ok=True)
            if self._is_unfit:
                self._path.unlink(missing_ok=True)
            archive, self._is_unfit = ArchiveStore(self._path), False
        except (OSError, sqlite3.OperationalError) as error:
            log.warning("the archive is kept in a temporary file: %s", failed_write(self._path, error))
            return ArchiveStore()
        if not archive.follows(self._backend, notes):
            archive.close()
            raise sqlite3.DatabaseError("it was made from another log")
        return archive

    def _file(self, archive: "ArchiveStore") -> None:
        """The log has first call on the room that is left."""
        if time.monotonic() < self._write_s or lacks_room(self._path):
            return
        try:
            archive.file()
            self._unwritten.end()
        except sqlite3.OperationalError as error:
            self._write_s = time.monotonic() + RETRY_S
            self._unwritten.report(failed_write(self._path, error), "new medians stay in the log")

    def _close(self) -> None:
        if self._archive:
            self._archive.close()
        self._archive = None
