"""A running process follows the stations and copies in its cluster file. Other edits need a restart.

The file only proposes, and the log decides. So a process takes up a new station at once, but goes on talking
to a *former* one, which the file has ceased to list, for as long as the log may need it.
"""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Callable, Collection, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Final

import msgspec
from msgspec import structs

from oddspan.errors import UserError
from oddspan.net.config import Cluster, Station, load_cluster
from oddspan.runtime.files import write_whole

log = logging.getLogger(__name__)

READ_S: Final = 1.0
LINGER_S: Final = 30.0
"""A former station is kept so much longer. It learns meanwhile that it was removed, or it may restart."""
ADDRESSES: Final = "stations.json"
"""In a process's folder: the stations that it last talked to, or a restart would make a bad file strike."""


class Contacts:
    """Whom a process talks to. This one is for a process without a log, which can only see who answers."""

    def __init__(self, cluster: Cluster, folder: Path | None = None) -> None:
        self.listed = cluster
        """By the file."""
        self.cluster = cluster
        """With the former stations too."""
        self._before: Collection[str] = ()
        """The stations before the last edit."""
        self._needed_s: dict[str, float] = {}
        self._folder = folder
        self._logs: dict[str, str] = {}
        if folder:
            with suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
                known = msgspec.json.decode((folder / ADDRESSES).read_bytes(), type=tuple[Station, ...])
                self.cluster = structs.replace(cluster, stations=known)
                self._before = self.cluster.station_names
            self.take(cluster, (), time.monotonic())

    async def follow(self, up: Collection[str]) -> AsyncIterator[None]:
        """Yields after each change. The peers in `up` are those that are connected at the time."""
        if former := sorted({*self.cluster.station_names} - {*self.listed.station_names}):
            log.warning(
                "%s no longer lists %s, which may still be needed", self.listed.file, ", ".join(former)
            )
        await self._remember()
        async for listed in _listings(self.listed):
            if self.take(listed, up, time.monotonic()):
                yield
                await self._remember()

    async def _remember(self) -> None:
        if self._folder and self._is_worth_keeping and self.listed.file and not self.listed.lockstep:
            with suppress(OSError):
                await asyncio.to_thread(_write, self._folder, self.cluster.stations)

    @property
    def _is_worth_keeping(self) -> bool:
        """With former stations it keeps those from before the edit, so that a restart repeats the edit."""
        return self.cluster == self.listed

    def take(self, listed: Cluster, up: Collection[str], now_s: float) -> bool:
        """Returns whether anything has changed."""
        before = self.listed, self.cluster
        if listed != self.listed:
            self.listed, self._before = listed, self.cluster.station_names
            self._tell()
        stations, place = list(listed.stations), 0
        taken_over = {each.address for each in listed.keepers if each.name in up}
        for each in self.cluster.stations:
            names = [station.name for station in stations]
            if each.name in names or self._needs(each.name, up):
                self._needed_s[each.name] = now_s
            if each.name in names:
                place = names.index(each.name) + 1
            elif now_s - self._needed_s.setdefault(each.name, now_s) < LINGER_S and (
                each.name in up or not (each.address in taken_over or self._is_a_copy_now(each.name))
            ):
                stations.insert(place, each)  # In its old order, which says who dials whom.
                place += 1
        copies = (copy for copy in listed.copies if all(copy.name != each.name for each in stations))
        self.cluster = structs.replace(listed, stations=(*stations,), copies=(*copies,))
        return before != (self.listed, self.cluster)

    def forsakes_former(self, station: str, log_id: str) -> bool:
        """Call this with the log that a station shows. Former ones are of no use to another log.

        Returns whether it has dropped them, which it does at once, as the process may now start afresh.
        """
        if self.cluster == self.listed or not log_id:
            return False
        self._logs[station], listed = log_id, self.listed.station_names
        own, former = (
            {each for name, each in self._logs.items() if (name in listed) == is_own}
            for is_own in (True, False)
        )
        if not (own and former and own.isdisjoint(former)):
            return False
        log.warning("the stations of %s keep another log than the former ones", self.listed.file)
        self.cluster, self._logs = self.listed, {}
        if self._folder:
            with suppress(OSError):
                _write(self._folder, self.listed.stations)
        return True

    def _needs(self, former: str, up: Collection[str]) -> bool:
        """Not if two stations that stay could remove it, or if a whole other set has taken over."""
        listed = self.listed.station_names
        can_remove = sum(name in up and name in self._before for name in listed) > 1
        return not can_remove and (former in up or not all(name in up for name in listed))

    def _is_a_copy_now(self, former: str) -> bool:
        """Then it is reached as a copy, which may not know its old place. Only a log can tell."""
        return False

    def _tell(self) -> None:
        listed = self.listed
        log.info(
            "the cluster file now lists %s", ", ".join(f"{s.name} at {s.address}" for s in listed.keepers)
        )
        if mistake := self._mistake():
            log.error("%s %s; this process goes on with the stations that it knows too", listed.file, mistake)

    def _mistake(self) -> str | None:
        kept = {*self._before} & {*self.listed.station_names}
        return None if len(kept) > 1 else f"keeps fewer than two of the stations {', '.join(self._before)}"


class MemberContacts(Contacts):
    """For a station or a copy, which asks its log."""

    def __init__(
        self,
        cluster: Cluster,
        folder: Path,
        is_member: Callable[[str], bool],
        objection: Callable[[Collection[str]], str | None],
    ) -> None:
        self._is_member, self._objection = is_member, objection
        self._heard: Sequence[tuple[str, str, str]] = ()
        super().__init__(cluster, folder)

    @property
    def told(self) -> tuple[tuple[str, str, str], ...]:
        """For the other stations. One on an empty folder has no other way to a member that its file lacks."""
        stations = () if self.cluster == self.listed else self.cluster.stations
        return tuple((each.name, each.address, each.public_url) for each in stations)

    def hear(self, told: Sequence[tuple[str, str, str]]) -> None:
        self._heard = told or self._heard

    def take(self, listed: Cluster, up: Collection[str], now_s: float) -> bool:
        before, heard, self._heard = self.cluster, self._heard, ()
        own = {each.name: each for each in before.stations}
        if any(name not in own and self._is_member(name) for name, _, _ in heard):
            theirs = [own.pop(name, Station(name, address, url=url)) for name, address, url in heard]
            self.cluster = structs.replace(before, stations=(*theirs, *own.values()))
        return super().take(listed, up, now_s) or self.cluster != before

    @property
    def _is_worth_keeping(self) -> bool:
        return True

    def _needs(self, former: str, up: Collection[str]) -> bool:
        return self._is_member(former)

    def _is_a_copy_now(self, former: str) -> bool:
        return former in self.listed.copy_names and not self._is_member(former)

    def _mistake(self) -> str | None:
        return self._objection(self.listed.station_names)


def _write(folder: Path, stations: tuple[Station, ...]) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    write_whole(folder / ADDRESSES, msgspec.json.encode(stations))


async def _listings(cluster: Cluster) -> AsyncIterator[Cluster]:
    """The last sound file, every `READ_S`. A file counts once it reads the same twice, as half may parse."""
    path, last, taken = Path(cluster.file), None, None
    while cluster.file and not cluster.lockstep:
        await asyncio.sleep(READ_S)
        before, last = last, None
        with suppress(OSError):
            last = await asyncio.to_thread(path.read_bytes)
        if last is not None and last == before and last != taken:
            taken = last
            try:
                found = await asyncio.to_thread(load_cluster, path, text=last)
                cluster = structs.replace(cluster, stations=found.stations, copies=found.copies)
            except UserError as error:
                log.error("%s; this process goes on with the stations that it knows", error)
        yield cluster
