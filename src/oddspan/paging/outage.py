"""The webhook's `not_saving` and `saving_again`. Each station has one id for each kind of outage.

A folder can be lost or rolled back, and no station knows for sure that it has left none open. So it ends
its id after every restart. The log may not know of an earlier run, and then an empty file shows an open one.
The leader ends the ids of a station that was removed.
"""

import asyncio
import re
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Final

from oddspan.api.backend import Unavailable
from oddspan.api.models import Change
from oddspan.log.database import StoreError
from oddspan.paging.pager import Outage, Pager

_MARK: Final = re.compile(r"not-saving-([0-9]+)(?:-([0-9]+))?")
"""The number in its id, and its first round. Earlier releases used a new number for each outage."""
_OWN, _FED = 0, 2**62
_OUTAGES: Final[dict[int, Outage]] = {_OWN: "rounds", _FED: "fed", _FED + 1: "alarms"}
"""By number. No earlier release has used the large ones, which an id spells out."""


class OutageNotices:
    def __init__(self, folder: Path, pager: Pager) -> None:
        self._folder = folder
        self._pager = pager
        self._station = pager.watch.status.name
        self._open = {int(mark[1]): int(mark[2] or mark[1]) for _, mark in self._marks()}
        """By number, how many rounds were saved when it began."""
        self._told, self._called = set[int](), set[int]()
        self._others: dict[str, str] = {}
        """By id that it may have to end, the other station whose own that is."""
        self._met = {self._station}

    async def run(self) -> None:
        """Reads the log apart from `due`, as a station that cannot read it must still call for help."""
        pager = self._pager
        while not self._called:
            status = pager.watch.status
            with suppress(Unavailable, StoreError):
                if pager.is_paired:
                    if await asyncio.to_thread(pager.backend.has_run_before):
                        for number in (_OWN, _FED)[: 1 + pager.backend.site.has_sides]:
                            self._open.setdefault(number, pager.saved(_OUTAGES[number]))
                    return
            await pager.pause(status)

    async def due(self) -> Change | None:
        pager, rounds = self._pager, self._pager.watch.rounds
        for number, what in _OUTAGES.items():
            if (cause := pager.outage_of(what)) and number not in self._told:
                if number not in self._called or number not in self._open:
                    self._open[number] = pager.saved(what)
                    self._called.add(number)
                    await pager.write(partial(self._mark, number, self._open[number]))
                return pager.views.notice(self._id(number), rounds, f"station {self._station} {cause}")
        for number, began in self._open.items():
            if pager.has_ended(_OUTAGES[_present(number)], began, _present(number) not in self._called):
                return pager.views.notice(self._id(number), rounds, None)
        for station in {*pager.stations} - self._met:
            numbers = (each for each in _OUTAGES if each != _FED or pager.backend.site.has_sides)
            self._others |= {self._id(number, station): station for number in numbers}
        self._met = {*pager.stations}
        orphan = next((each for each, station in self._others.items() if pager.has_removed(station)), None)
        return pager.views.notice(orphan, rounds, None) if orphan else None

    async def accepted(self, notice: Change) -> None:
        if self._others.pop(notice.alarm, None):
            return
        number = next(each for each in self._open if self._id(each) == notice.alarm)
        if notice.change == "not_saving":
            self._told.add(number)
        else:
            self._told.discard(_present(number))
            del self._open[number]
            await self._pager.write(partial(self._unmark, number))

    def _id(self, number: int, station: str = "") -> str:
        kind = _OUTAGES[number] if _present(number) != _OWN else number
        return f"saving-{station or self._station}-{kind}"

    def _marks(self) -> list[tuple[Path, re.Match[str]]]:
        return [(path, mark) for path in self._folder.glob("*") if (mark := _MARK.fullmatch(path.name))]

    def _mark(self, number: int, rounds: int) -> None:
        with suppress(OSError):
            self._folder.mkdir(exist_ok=True)
            (self._folder / f"not-saving-{number}-{rounds}").touch()

    def _unmark(self, number: int) -> None:
        with suppress(OSError):
            for path, mark in self._marks():
                if int(mark[1]) == number:
                    path.unlink()


def _present(number: int) -> int:
    """The one that this release has for such an outage."""
    return number if number in _OUTAGES else _OWN
