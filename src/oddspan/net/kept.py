"""The revisions that a host or a gateway keeps across a restart, for a station that has missed them."""

import hashlib
import logging
import math
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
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

RETRY_S: Final = 5.0
_FILE: Final = "revisions"
_SEAL_BYTES: Final = 32


class Content(Struct, frozen=True):
    log: str = ""
    digests: tuple[bytes, ...] = ()
    revisions: tuple[Revision, ...] = ()
    """From revision 1 on. A file that is as in the one before is left empty."""
    last_loss: int = 0
    """That of the last station whose log had them all."""


class KeptRevisions:
    """A restore may have lost them, so they count only where no leader can be asked.

    No slow or failing disk stops the peer. It then starts with the revisions of the station that starts it.
    """

    def __init__(self, folder: Path, stations: int) -> None:
        self._path, self._stations = folder / _FILE, stations
        self._held, self._writer = self._load(), ThreadPoolExecutor(1, "revisions")
        self._retry_s = math.inf
        self._failing = False

    @property
    def last_loss(self) -> int:
        return self._held.last_loss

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

    def _leader(self, replies: Iterable[StationToGateway]) -> StationToGateway | None:
        return next((reply for reply in replies if reply.leads(self._stations)), None)

    def _covers(self, log_id: str, history: History) -> bool:
        return log_id == self._held.log and self._held.digests[: len(history.digests)] == history.digests

    def missed(self, log_id: str, history: History, replies: list[StationToGateway]) -> list[Notice]:
        """What a peer that is about to start takes on top of the `history` that these stations have told."""
        wanted = any(each.alone and each.last_loss == self._held.last_loss for each in replies)
        if self._leader(replies) or not (wanted and self._covers(log_id, history)):
            return []
        return [Notice(each, each.scripted or 0) for each in self._held.revisions[history.site.revision :]]

    def keep(self, log_id: str, history: History, replies: list[StationToGateway]) -> None:
        """These stations have told this history. Only a leader takes any back."""
        if time.monotonic() >= self._retry_s:
            self._store(self._held)
        if not replies or any(each.more for each in replies):
            return
        held, leader = self._held, self._leader(replies)
        witnesses = [leader] if leader else [each for each in replies if each.last_loss]
        losses = (each.last_loss for each in witnesses if each.digest == history.digests[-1])
        last_loss = next(losses, held.last_loss)
        if self._covers(log_id, history):
            if (last_loss == held.last_loss) if history.digests == held.digests else not leader:
                return
        elif not history.site.revision and last_loss == held.last_loss:
            return
        later = (slim(history.revisions, number) for number in range(1, len(history.revisions)))
        self._held = Content(log_id, history.digests, tuple(later), last_loss)
        self._store(self._held)

    def _store(self, content: Content) -> None:
        self._retry_s = math.inf
        self._writer.submit(self._write, content)

    def _write(self, content: Content) -> None:
        body = msgspec.msgpack.encode(content)
        try:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            write_whole(self._path, hashlib.sha256(body).digest() + body)
        except OSError as error:
            if not self._failing:
                log.warning("cannot write %s (%s); carrying on", self._path, error.strerror)
            self._failing, self._retry_s = True, time.monotonic() + RETRY_S
        else:
            self._failing = False
