"""The alarms that a station has paged ahead of the log, kept until the log has heard of them.

A station knows only its own rounds, so the saved ones may raise such an alarm under another id, or never.
"""

import asyncio
import hashlib
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Final, NamedTuple

import msgspec

from oddspan.alarms.events import Rise
from oddspan.alarms.findings import PART_BYTES, Paged
from oddspan.runtime.files import write_whole
from oddspan.site.history import History

_PREFIX: Final = "paged-"


class EarlyPage(NamedTuple):
    rise: Rise
    revision_digest: bytes
    """Its numbers mean nothing without that revision, which a restore can lose."""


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
        known = {page.rise.alarm for kept in self.kept.values() for page in kept}
        if new := [page for page in pages if page.rise.alarm not in known]:
            self.kept[self._path(msgspec.msgpack.encode(new))] = new
        return new

    def write(self, pages: list[EarlyPage]) -> None:
        if pages:
            with suppress(OSError):  # A station whose disk has failed must still call for help.
                self._folder.mkdir(exist_ok=True)
                write_whole(self._path(body := msgspec.msgpack.encode(pages)), body)

    def notes(self, paths: list[Path], history: History) -> list[bytes]:
        pages = (page for path in paths for page in self.kept[path])
        rises = {rise.alarm: rise for rise, digest in pages if history.has(rise.revision, digest)}
        ordered = sorted(rises.values(), key=lambda rise: (rise.alarm.raised, rise.alarm))
        return _in_notes(ordered) if ordered else []

    async def forget(self, paths: list[Path]) -> None:
        for path in paths:
            del self.kept[path]
            with suppress(OSError):  # To tell the log again does no harm.
                await asyncio.to_thread(path.unlink)

    def _path(self, body: bytes) -> Path:
        return self._folder / f"{_PREFIX}{hashlib.sha256(body).hexdigest()}"


def _in_notes(rises: list[Rise]) -> list[bytes]:
    """An alarm of more scattered sensors than a note can hold goes with the first of them."""
    if len(note := msgspec.msgpack.encode(Paged(rises))) <= PART_BYTES:
        return [note]
    if half := len(rises) // 2:
        return _in_notes(rises[:half]) + _in_notes(rises[half:])
    sensors = rises[0].sensors
    return _in_notes([rises[0]._replace(sensors=sensors[: len(sensors) // 2])])
