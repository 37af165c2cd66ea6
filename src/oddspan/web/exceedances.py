"""A station's exceedances, which are filed as its log grows. No alarm and no round waits for them."""

import logging
import sqlite3
import time
from collections.abc import Callable
from pathlib import Path
from typing import Final, TypeVar

from oddspan.api.backend import Backend, Unavailable
from oddspan.api.exceedances import Exceedance
from oddspan.api.following import follow_log
from oddspan.api.times import Times
from oddspan.api.views import Views
from oddspan.api.watch import StatusWatch
from oddspan.exceedances.from_log import LogExceedances
from oddspan.exceedances.register import FAULTS, FILE, Register
from oddspan.runtime.trouble import failed_write, lacks_room
from oddspan.web.turns import in_turn, lull

T = TypeVar("T")
log = logging.getLogger(__name__)

PATIENCE_S: Final = 2.0
UNASKED_RECORDS: Final = 256
"""While nobody asks, it files once so many rounds and notes have come. Fewer write to the disk more often."""
PAGE_MEMBERS: Final = 200_000


class StationExceedances:
    def __init__(
        self, backend: Backend, watch: StatusWatch, times: Times, views: Views, folder: Path
    ) -> None:
        self._backend, self._watch, self._path = backend, watch, folder / FILE
        self._log = LogExceedances(backend, backend.history, times, views)
        self._register: Register | None = None
        self._is_on_disk = True
        self._filed = 0, 0

    async def page(
        self,
        since_ms: int,
        until_ms: int,
        wanted: Callable[[str, int], bool],
        limit: int,
        members: int | None,
    ) -> list[Exceedance]:
        """It never ends between two of one time. `wanted` takes a channel's name and a set of sensors."""

        def read(register: Register) -> list[Exceedance]:
            found, named, last_ms = list[Exceedance](), 0, None
            for burst in register.found(since_ms, until_ms):
                if (len(found) >= limit or named >= PAGE_MEMBERS) and burst.beginning.time_ms != last_ms:
                    break
                if any(wanted(channel, burst.sensors) for channel in burst.channels):
                    found.append(self._log.shown(burst, members))
                    named, last_ms = named + len(found[-1].members), burst.beginning.time_ms
            return found

        given_up_s = time.monotonic() + PATIENCE_S
        while (page := await self._advance(read)) is None:
            if time.monotonic() > given_up_s:
                of = f"{self._filed[0]:,} of {self._watch.rounds:,} rounds"
                raise Unavailable(f"exceedances are filed for {of} so far")
        return page

    async def run(self, may_begin: Callable[[], bool]) -> None:
        """After a restore this is long work, which waits for `may_begin` so that the alarms come first."""
        watch = self._watch

        async def step() -> None:
            is_due = abs(watch.rounds + watch.status.notes - sum(self._filed)) >= UNASKED_RECORDS
            is_due &= any(channel.limits for channel in self._backend.site.channels)
            while is_due and watch.serving and may_begin():
                await lull()
                is_due = not await self._advance(lambda _: True)

        try:
            await follow_log(watch, "file the exceedances", step, may_begin)
        finally:
            await in_turn(self._close)

    async def _advance(self, read: Callable[[Register], T]) -> T | None:
        """Takes one batch, and then reads the register if that has caught up."""
        # Work is done in the order in which it is handed in, so these counts never seem to go back.
        return await in_turn(self._work, self._watch.rounds, self._watch.status.notes, read)

    def _work(self, rounds: int, notes: int, read: Callable[[Register], T]) -> T | None:
        if self._is_on_disk and lacks_room(self._path):
            self._leave_disk("the log has first call on the room that is left")
        try:
            if self._register is None:
                opened = Register.on_disk if self._is_on_disk else Register.in_memory
                self._register = opened(self._path)
            is_whole = self._log.advance(self._register, rounds, notes)
            self._filed = self._register.read.rounds, self._register.read.notes
            return read(self._register) if is_whole else None
        except FAULTS as error:
            self._recover(error)
            raise Unavailable("the exceedances are being filed again") from error

    def _recover(self, error: Exception) -> None:
        self._close()
        try:
            if isinstance(error, sqlite3.OperationalError) and self._is_on_disk:
                return self._leave_disk(failed_write(self._path, error))
            log.error("cannot read %s: %s; filing the exceedances again", self._path, error)
            self._path.unlink(missing_ok=True)
        except OSError as refusal:
            self._leave_disk(failed_write(self._path, refusal))
            self._register = Register.in_memory()

    def _leave_disk(self, cause: str) -> None:
        log.warning("new exceedances are filed in memory until the next start: %s", cause)
        self._close()
        self._is_on_disk = False

    def _close(self) -> None:
        if self._register:
            self._register.close()
        self._register = None
