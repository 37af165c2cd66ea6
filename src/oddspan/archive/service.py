"""The archive in a running station. It follows the log on a thread of its own, and no round waits for it."""

import asyncio
import logging
import sqlite3
import time
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Final, TypeVar

import numpy as np
from numpy.typing import NDArray

from oddspan.api.backend import Backend, Unavailable
from oddspan.api.watch import StatusWatch
from oddspan.archive.notes import FILE, MEDIANS
from oddspan.log.database import StoreError
from oddspan.runtime.threads import Threads
from oddspan.runtime.trouble import Trouble, failed_write, lacks_room

if TYPE_CHECKING:
    from oddspan.archive.store import ArchiveStore

T = TypeVar("T")
log = logging.getLogger(__name__)

PATIENCE_S: Final = 5.0
RETRY_S: Final = 60.0
"""After a write has failed."""


class StationArchive:
    def __init__(self, backend: Backend, watch: StatusWatch, folder: Path) -> None:
        self._backend, self._watch, self._path = backend, watch, folder / FILE
        self._thread = Threads("archive")
        self._archive: ArchiveStore | None = None
        self._notes = 0
        """How many it has read, or has found to hold no medians."""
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

    def holds(self, sensors: NDArray[np.int64], blocks: range) -> Future[NDArray[np.bool_] | None]:
        """By sensor and block, whether it has a row. None while it is behind the log. For any thread."""

        def held(archive: "ArchiveStore") -> NDArray[np.bool_]:
            rows, order = archive.rows(sensors, blocks), np.argsort(sensors)
            found = np.zeros((len(sensors), len(blocks)), bool)
            places = order[np.searchsorted(sensors, rows["sensor"], sorter=order)]
            found[places, rows["block"].to_numpy() - blocks.start] = True
            return found

        def look() -> NDArray[np.bool_] | None:
            if not self._watch.serving:
                return None
            if self._is_empty():
                return np.zeros((len(sensors), len(blocks)), bool)
            return next(iter(self._work(self._watch.status.notes, held)), None)

        return self._thread.submit(look)

    async def run(self, may_begin: Callable[[], bool]) -> None:
        """After a restore this is long work, which waits for `may_begin` so that the alarms come first."""
        watch, trouble = self._watch, Trouble("the archive follows the log again")
        self._backend.set_holds(self.holds)
        try:
            while True:
                try:
                    if watch.serving and may_begin() and not await self._on_thread(self._is_empty):
                        await self.ask(lambda _: None)
                    trouble.end()
                except (StoreError, Unavailable, TimeoutError):
                    pass  # The log's own troubles are reported, and repaired, by its replica node.
                except Exception as error:
                    trouble.report("cannot keep the archive", "trying again", bug=error)
                await asyncio.sleep(watch.TICK_S)
        finally:
            await self._on_thread(self._close)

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
            archive.advance(self._backend, notes)
            self._notes = archive.read.notes
            if archive.should_file:
                self._file(archive)
            return [question(archive)] if archive.read.notes >= notes else []
        except sqlite3.DatabaseError as error:
            log.error("cannot read %s: %s; filing the archive again", self._path, error)
            self._close()
            self._path.unlink(missing_ok=True)
            return []

    def _opened(self, notes: int) -> "ArchiveStore":
        from oddspan.archive.store import ArchiveStore

        try:
            archive = ArchiveStore(self._path)
        except sqlite3.OperationalError as error:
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
            self._unwritten.report(failed_write(self._path, error), "new medians stay in memory and the log")

    def _close(self) -> None:
        if self._archive:
            self._archive.close()
        self._archive = None
