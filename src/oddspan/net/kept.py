"""The revisions that a host or a gateway keeps across a restart, for a station that has missed them."""

import hashlib
import logging
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Final

import msgspec
from msgspec import Struct

from oddspan.net.files import write_whole
from oddspan.net.port import Notice, StationToGateway
from oddspan.net.revisions import slim
from oddspan.site.history import History, Revision

log = logging.getLogger(__name__)

_FILE: Final = "revisions"
_SEAL_BYTES: Final = 32


class Content(Struct, frozen=True):
    log: str = ""
    digests: tuple[bytes, ...] = ()
    revisions: tuple[Revision, ...] = ()
    """From revision 1 on. A file that is as in the one before is left empty."""


class KeptRevisions:
    """A restore may have lost them, so they count only where no leader can be asked.

    No failure here stops the peer. It then starts with the revisions of the station that starts it.
    """

    def __init__(self, folder: Path, stations: int) -> None:
        self._path, self._stations = folder / _FILE, stations
        self._held = self._load()

    def _load(self) -> Content:
        try:
            content = self._path.read_bytes()
        except FileNotFoundError:
            return Content()
        except OSError as error:
            log.warning("cannot read %s (%s); carrying on", self._path, error.strerror)
            return Content()
        seal, body = content[:_SEAL_BYTES], content[_SEAL_BYTES:]
        if seal == hashlib.sha256(body).digest():
            with suppress(msgspec.DecodeError):
                return msgspec.msgpack.decode(body, type=Content)
        log.warning("%s is damaged; carrying on", self._path)
        return Content()

    def _led(self, replies: Iterable[StationToGateway]) -> bool:
        return any(reply.leads(self._stations) for reply in replies)

    def _covers(self, log_id: str, history: History) -> bool:
        return log_id == self._held.log and self._held.digests[: len(history.digests)] == history.digests

    def missed(self, log_id: str, history: History, replies: list[StationToGateway]) -> list[Notice]:
        """What a peer that is about to start takes on top of the `history` that these stations have told."""
        if self._led(replies) or not (any(each.alone for each in replies) and self._covers(log_id, history)):
            return []
        return [Notice(each, each.scripted or 0) for each in self._held.revisions[history.site.revision :]]

    def outdated(self, log_id: str, history: History, replies: list[StationToGateway]) -> bool:
        """Whether to `save` the history that these stations have told. Only a leader takes any back."""
        if not replies or any(each.more for each in replies):
            return False
        if self._covers(log_id, history):
            return len(history.digests) < len(self._held.digests) and self._led(replies)
        return history.site.revision > 0

    def save(self, log_id: str, history: History) -> None:
        later = (slim(history.revisions, number) for number in range(1, len(history.revisions)))
        self._held = Content(log_id, history.digests, tuple(later))
        self._write(self._held)

    def _write(self, content: Content) -> None:
        body = msgspec.msgpack.encode(content)
        try:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            write_whole(self._path, hashlib.sha256(body).digest() + body)
        except OSError as error:
            log.warning("cannot write %s (%s); carrying on", self._path, error.strerror)
