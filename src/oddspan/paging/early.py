"""The alarms that a station has paged ahead of the log, kept until the log has heard of them.

A station knows only its own rounds, so the saved ones may raise such an alarm under another id, or never.
"""

import asyncio
import hashlib
from collections.abc import Hashable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Final, NamedTuple, Self

import msgspec

from oddspan.alarms.events import AlarmId, Rise, StoredExcursion
from oddspan.alarms.findings import PART_BYTES, Paged
from oddspan.alarms.stretches import common, is_among
from oddspan.runtime.files import write_whole
from oddspan.site.history import History
from oddspan.site.model import Site

_PREFIX: Final = "paged-"


class EarlyPage(NamedTuple):
    rise: Rise
    revision_digest: bytes
    """Its numbers mean nothing without that revision, which a restore can lose."""
    fallback: tuple[Rise, bytes] | None = None
    """The same two under the last revision of its station's log, if its own was only borrowed."""
    time_ms: int | None = None
    """Of the pending round that raised it."""
    is_numbered: bool = True
    """Its station had a log, so the number of its round means something."""

    @classmethod
    def of(cls, rise: Rise, history: History, logged: History) -> Self:
        rise = rise._replace(escalated=False)
        own = rise, history.digests[rise.revision]
        kept = next((n for n in range(rise.revision, 0, -1) if logged.has(n, history.digests[n])), 0)
        if kept == rise.revision:
            return cls(*own)
        restated = _restated(rise, history.sites[rise.revision], history.sites[kept])
        return cls(*own, (restated, history.digests[kept]))

    @property
    def key(self) -> Hashable:
        """The log need not hear of a further rise, unless that has further sensors."""
        return self.rise.alarm, *self.rise.sensors

    def named(self, alarm: AlarmId) -> Self:
        fallback = self.fallback and (self.fallback[0]._replace(alarm=alarm), self.fallback[1])
        return self._replace(rise=self.rise._replace(alarm=alarm), fallback=fallback)

    def under(self, history: History) -> Rise:
        """If nothing else of it can be read there, the log still hears of its id."""
        for rise, digest in filter(None, [(self.rise, self.revision_digest), self.fallback]):
            if rise.sensors and history.has(rise.revision, digest):
                return rise
        return self.rise._replace(sensors=[], reading=None, revision=0, excursion=None)

    def dated(self, rise: Rise, last_ms: int | None) -> Rise:
        """The rise with this page's time, if the log's last round is earlier or its own had no number."""
        if self.time_ms is None or (self.is_numbered and (last_ms is None or self.time_ms <= last_ms)):
            return rise
        if (excursion := rise.excursion) and (sample := excursion.sample) and sample.time_ms is None:
            excursion = excursion._replace(sample=sample._replace(time_ms=self.time_ms))
        return rise._replace(time_ms=self.time_ms, excursion=excursion)


class EarlyPages:
    """Each batch has a file. That is named after its content, so a damaged one is passed over."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self.kept: dict[Path, list[EarlyPage]] = {}
        for path in sorted(folder.glob(f"{_PREFIX}*")):
            with suppress(OSError):
                if path == self._path(body := path.read_bytes()):
                    self.kept[path] = msgspec.msgpack.decode(body, type=list[EarlyPage])

    def keep(self, pages: Iterable[EarlyPage]) -> list[EarlyPage]:
        """Returns those that are new. `write` them before they are posted."""
        known = {page.key for kept in self.kept.values() for page in kept}
        if new := [page for page in pages if page.key not in known]:
            self.kept[self._path(msgspec.msgpack.encode(new))] = new
        return new

    def write(self, pages: list[EarlyPage]) -> None:
        if pages:
            with suppress(OSError):  # A station whose disk has failed must still call for help.
                self._folder.mkdir(exist_ok=True)
                write_whole(self._path(body := msgspec.msgpack.encode(pages)), body)

    def notes(self, paths: list[Path], history: History, last_ms: int | None = None) -> list[bytes]:
        pages = (page for path in paths for page in self.kept[path])
        rises = {page.key: page.dated(page.under(history), last_ms) for page in pages}
        ordered = sorted(rises.values(), key=lambda rise: (rise.alarm.raised, rise.alarm))
        return _in_notes(ordered) if ordered else []

    async def forget(self, paths: list[Path]) -> None:
        for path in paths:
            del self.kept[path]
            with suppress(OSError):  # To tell the log again does no harm.
                await asyncio.to_thread(path.unlink)

    def _path(self, body: bytes) -> Path:
        return self._folder / f"{_PREFIX}{hashlib.sha256(body).hexdigest()}"


def _restated(rise: Rise, own: Site, earlier: Site) -> Rise:
    """For those of its sensors that an earlier revision has. They have the same numbers there."""

    def steps(sensor: int, value: int) -> int:
        raw = value * own.resolutions([sensor]) + own.zeros([sensor])
        return round(float(((raw - earlier.zeros([sensor])) / earlier.resolutions([sensor])).item()))

    sensors, reading, excursion = common(rise.sensors, [(0, earlier.sensors)]), rise.reading, rise.excursion
    if sensors and reading:
        sensor, value, distance, _ = reading
        distance = distance and steps(sensor, distance) - steps(sensor, 0)
        reading = reading._replace(value=steps(sensor, value), distance=distance)
    if sensors and excursion:
        _, beyond, shown, sample = excursion
        known = {limit: kept for limit, each in beyond.items() if (kept := common(each, sensors))}
        excursion = StoredExcursion(
            earlier.channels[earlier.channel_of[sensors[0][0]]].name, known, None, None
        )
        if sample and shown is not None and is_among(shown, sensors):
            sample = sample._replace(value=steps(shown, sample.value), revision=earlier.revision)
            excursion = excursion._replace(shown=shown, sample=sample)
    return rise._replace(sensors=sensors, reading=reading, revision=earlier.revision, excursion=excursion)


def _in_notes(rises: list[Rise]) -> list[bytes]:
    """An alarm of more scattered sensors than a note can hold goes with the first of them."""
    if len(note := msgspec.msgpack.encode(Paged(rises))) <= PART_BYTES:
        return [note]
    if half := len(rises) // 2:
        return _in_notes(rises[:half]) + _in_notes(rises[half:])
    sensors = rises[0].sensors
    return _in_notes([rises[0]._replace(sensors=sensors[: len(sensors) // 2])])
