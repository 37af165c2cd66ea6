"""What stations tell each other through the log while the webhook's receiver refuses a saved delivery."""

import asyncio
from collections.abc import Container, Hashable
from contextlib import suppress
from typing import Final

import msgspec
from msgspec import Struct

from oddspan.alarms.findings import decoded
from oddspan.api.backend import Unavailable
from oddspan.log.database import StoreError
from oddspan.paging.forecast import Ahead
from oddspan.paging.pager import DISK_TIMEOUT_S, Pager, PagingTurn


class _Pause(Struct, frozen=True, array_like=True, tag="pause"):
    station: str
    wait_s: float


class _WentAhead(Struct, frozen=True, array_like=True, tag="ahead"):
    """Its id has the number of the delivery whose rises did."""


_PAUSE: Final = msgspec.msgpack.Decoder(_Pause)


class Pauses:
    """Those that it asks for, so that no station cuts one short. A start ends them, as the URL may be new."""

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


class HeldUpRises:
    """Those of the deliveries that wait. They go ahead from one station, unless that one fails."""

    def __init__(self, pager: Pager) -> None:
        self._pager = pager
        self._turn = PagingTurn(pager)
        self._done: set[int] = set()
        """The deliveries whose rises have gone ahead, and need no note."""

    async def due(self, held_up: dict[int, list[Ahead]], told: Container[Hashable]) -> list[Ahead]:
        """Of these, by their deliveries' numbers. This station has had those in `told` accepted."""
        pager, self._done = self._pager, self._done & held_up.keys()
        waiting = {number: rises for number, rises in held_up.items() if rises and number not in self._done}
        for number in [
            number for number, rises in waiting.items() if all(each.key in told for each in rises)
        ]:
            del waiting[number]
            if pager.is_paired:
                self._done.add(number)
                with suppress(Unavailable, StoreError):  # Then another station repeats them.
                    await pager.save(msgspec.msgpack.encode(_WentAhead()), f"ahead_{number}")
        with suppress(TimeoutError, StoreError):
            async with asyncio.timeout(DISK_TIMEOUT_S):
                self._done |= await asyncio.to_thread(self._noted, list(waiting)) if waiting else set()
        rises = [each for number in waiting if number not in self._done for each in waiting[number]]
        return rises if self._turn.has_come(bool(rises)) else []

    def _noted(self, numbers: list[int]) -> set[int]:
        return {number for number in numbers if self._pager.backend.note(f"ahead_{number}")}
