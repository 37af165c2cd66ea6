"""The pauses that the receiver asks for, shared through the log so that no station cuts one short."""

import asyncio
from contextlib import suppress
from typing import Final

import msgspec
from msgspec import Struct

from oddspan.alarms.findings import decoded
from oddspan.alerting.pager import DISK_TIMEOUT_S, Pager
from oddspan.api.backend import Unavailable
from oddspan.log.database import StoreError


class _Pause(Struct, frozen=True, array_like=True, tag="pause"):
    station: str
    wait_s: float


_PAUSE: Final = msgspec.msgpack.Decoder(_Pause)


class Pauses:
    """Each is for the delivery with one number. A start ends them all, as the receiver may be a new one."""

    def __init__(self, pager: Pager) -> None:
        self._pager = pager
        self._notes: int | None = None
        """How many have been looked through, or were there when it first joined a pair."""

    async def share(self, sequence: int, wait_s: float) -> None:
        status = self._pager.watch.status
        if self._pager.is_paired:
            with suppress(Unavailable, StoreError):
                note = msgspec.msgpack.encode(_Pause(status.name, wait_s))
                await self._pager.save(note, f"pause_{sequence}_{status.notes:012}")

    async def heard(self, sequence: int | None) -> float:
        """The pause that another station was asked for since the last call, or 0."""
        backend, status = self._pager.backend, self._pager.watch.status
        if not self._pager.is_paired:
            return 0
        first, self._notes = self._notes, status.notes

        def read(numbers: range) -> float:
            notes = (backend.notes(n, 1) for n in backend.notes_named(f"pause_{sequence}_") if n in numbers)
            pauses = filter(None, (decoded(_PAUSE, note.body) for each in notes for note in each))
            return max((each.wait_s for each in pauses if each.station != status.name), default=0)

        if sequence is not None and first is not None and first < status.notes:
            with suppress(TimeoutError, StoreError):
                async with asyncio.timeout(DISK_TIMEOUT_S):
                    return await asyncio.to_thread(read, range(first, status.notes))
        return 0
