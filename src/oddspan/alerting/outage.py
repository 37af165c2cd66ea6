"""The webhook's `not_saving` and `saving_again`, which share an id.

The log holds the numbers of each station's outages that have ended, and the id has the next. An empty file,
which needs no room on a full disk, carries an open one over a restart. A station whose folder was replaced
has lost that file, so it ends the next number whether or not that was used. A folder can also go back
unawares, so the log gets an open one too, whenever it can be written.
"""

import asyncio
import re
from contextlib import suppress
from pathlib import Path
from typing import Final

import msgspec
from msgspec import Struct

from oddspan.alerting.pager import DISK_TIMEOUT_S, Pager
from oddspan.api.backend import Unavailable
from oddspan.api.models import Change
from oddspan.log.database import StoreError

_MARK: Final = re.compile(r"not-saving-([0-9]+)(?:-([0-9]+))?")
"""Its number and its first round. In 0.4.0 the round was the number."""


class _OutageNote(Struct, frozen=True, array_like=True, tag="saving"):
    """A note that only its id gives meaning to."""


class OutageNotices:
    def __init__(self, folder: Path, pager: Pager) -> None:
        self._folder = folder
        self._pager = pager
        self._station = pager.watch.status.name
        self._open = {int(mark[1]): int(mark[2] or mark[1]) for _, mark in self._marks()}
        """By number, how many rounds were saved when it began."""
        self._inherited = set(self._open)
        self._is_told = False
        self._next = 0
        self._ended = list[int]()
        """The numbers whose end the receiver has, and the log has not."""

    async def run(self) -> None:
        """Does what needs the log, as a station that cannot read it must still call for help."""
        pager, known, was_replaced, noted = self._pager, None, False, set[int]()
        while True:
            status = pager.watch.status
            with suppress(Unavailable, StoreError):
                if known != (now := (status.notes, is_paired := pager.is_paired)):
                    logged = await asyncio.to_thread(self._next_in_log)
                    self._next = max(self._next, logged)
                    if is_paired and not was_replaced and await asyncio.to_thread(pager.backend.was_replaced):
                        was_replaced, self._open[logged] = True, pager.watch.rounds
                        self._inherited.add(logged)
                        await self._mark(logged)
                    if is_paired:
                        await self._recall(self._next)
                    known = now
                if self._is_told and pager.is_paired and (number := max(self._open)) not in noted:
                    await pager.save(msgspec.msgpack.encode(_OutageNote()), self._call_id(number))
                    noted.add(number)
                if self._ended and pager.is_paired:
                    await pager.save(msgspec.msgpack.encode(_OutageNote()), self._note_id(self._ended[0]))
                    await asyncio.to_thread(self._unmark, self._ended.pop(0))
            await pager.pause(status)

    async def due(self) -> Change | None:
        pager, rounds = self._pager, self._pager.watch.rounds
        if cause := pager.outage:
            if self._is_told:
                return None
            if not self._open:
                self._open[self._next] = rounds
                await self._mark(self._next)
            return pager.views.notice(self._id(max(self._open)), rounds, f"station {self._station} {cause}")
        for number, began in self._open.items():
            if pager.has_ended(began, number in self._inherited):
                return pager.views.notice(self._id(number), rounds, None)
        return None

    def accepted(self, notice: Change) -> None:
        self._is_told = notice.change == "not_saving"
        if not self._is_told:
            del self._open[number := int(notice.alarm.rpartition("-")[2])]
            self._next = max(self._next, number + 1)
            self._ended.append(number)

    def _id(self, number: int) -> str:
        return f"saving-{self._station}-{number}"

    def _note_id(self, number: int | None = None) -> str:
        """They sort by number. No station's name has an underscore."""
        return f"saving_{self._station}_" + ("" if number is None else f"{number:012}")

    def _call_id(self, number: int) -> str:
        return f"calling_{self._station}_{number}"

    async def _recall(self, number: int) -> None:
        note = await asyncio.to_thread(self._pager.backend.note, self._call_id(number))
        if note and number == self._next and number not in self._open:
            self._open[number] = note.rounds_before
            self._inherited.add(number)

    def _next_in_log(self) -> int:
        backend = self._pager.backend
        for place in backend.notes_named(self._note_id())[-1:]:
            for note in backend.notes(place, 1):
                return int(note.id.rpartition("_")[2]) + 1
        return 0

    def _marks(self) -> list[tuple[Path, re.Match[str]]]:
        return [(path, mark) for path in self._folder.glob("*") if (mark := _MARK.fullmatch(path.name))]

    async def _mark(self, number: int) -> None:
        def touch() -> None:
            self._folder.mkdir(exist_ok=True)
            (self._folder / f"not-saving-{number}-{self._pager.watch.rounds}").touch()

        with suppress(OSError):  # A station whose disk has failed, or hangs, must still call for help.
            async with asyncio.timeout(DISK_TIMEOUT_S):
                await asyncio.to_thread(touch)

    def _unmark(self, number: int) -> None:
        with suppress(OSError):
            for path, mark in self._marks():
                if int(mark[1]) == number:
                    path.unlink()
