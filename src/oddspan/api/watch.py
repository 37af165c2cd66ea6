"""The station's status as the web last saw it, and waiting for it to change."""

import asyncio
import time
from collections import deque
from dataclasses import replace
from statistics import median
from typing import Final

from oddspan.api.backend import Backend
from oddspan.api.models import Status


class Signal:
    """Wakes those who are waiting at the moment."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def fire(self) -> None:
        self._event.set()
        self._event = asyncio.Event()

    async def wait(self) -> None:
        await self._event.wait()


class StatusWatch:
    TICK_S: Final = 1.0

    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._closed = False
        self._saved_at: float | None = None
        self._paces: deque[float] = deque(maxlen=9)
        self._round_or_tick = Signal()
        self.changed = Signal()
        self.status = backend.status()

    @property
    def serving(self) -> bool:
        return self.status.serving and not self._closed

    @property
    def rounds(self) -> int:
        """How many rounds are saved."""
        return 0 if self.status.last_saved is None else self.status.last_saved + 1

    def timed_status(self) -> Status:
        self.refresh()
        return replace(
            self.status,
            since_saved_s=None if self._saved_at is None else round(time.monotonic() - self._saved_at, 3),
            pace_s=round(median(self._paces), 3) if self._paces else None,
        )

    async def next_round_or_tick(self) -> None:
        await self._round_or_tick.wait()

    async def run(self) -> None:
        """One timer serves the keep-alives of all streams."""
        self._backend.subscribe(self.refresh)
        while True:
            self.refresh()
            self._round_or_tick.fire()
            await asyncio.sleep(self.TICK_S)

    def close(self) -> None:
        """Ends the streams, which would otherwise keep the server from stopping."""
        self._closed = True
        self._round_or_tick.fire()

    def refresh(self) -> None:
        before, rounds = self.status, self.rounds
        self.status = self._backend.status()
        if self.status == before:
            return
        self.changed.fire()
        if self.rounds > rounds:
            now = time.monotonic()
            if self._saved_at is not None and before.serving:
                self._paces.append((now - self._saved_at) / (self.rounds - rounds))
            # Rounds that a station finds on its disk, or catches up on, may be of any age.
            self._saved_at = now if before.serving else None
        if self.rounds > rounds or not self.status.serving:
            self._round_or_tick.fire()
