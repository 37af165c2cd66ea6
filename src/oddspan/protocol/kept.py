"""What a host or a gateway keeps across a restart: revisions, rounds' names, and what it knows of gauges."""

import hashlib
import logging
import math
import time
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Final, Generic, TypeVar

import msgspec
from msgspec import Struct

from oddspan.protocol.messages import Notice, StationToGateway
from oddspan.protocol.names import FIRST_CLOCK, Names, RoundName, Tick
from oddspan.protocol.revisions import slim
from oddspan.runtime.files import write_whole
from oddspan.runtime.threads import Threads
from oddspan.site.history import History, SiteRevision
from oddspan.site.wired import WiredMemory

log = logging.getLogger(__name__)

RETRY_S: Final = 5.0
_FILE: Final = "revisions"
_SEAL_BYTES: Final = 32


class Content(Struct, frozen=True):
    log: str = ""
    digests: tuple[bytes, ...] = ()
    revisions: tuple[SiteRevision, ...] = ()
    """From revision 1 on. A file that is as in the one before is left empty."""
    last_loss: int = 0
    """That of the last station whose log had them all."""


class Known(Struct, frozen=True):
    names: Names = ()


class GaugeMemory(Struct, frozen=True):
    names: dict[int, str] = {}
    """Of the sensors' numbers in it, as a restore or a new log may number them anew."""
    memory: bytes = b""
    """A `WiredMemory`, which is encoded at once, as its learners go on changing."""


_Numbered = tuple[str, int, Tick, int]
"""The file `round` of 0.3.0. Its third item is the number after the last decided round."""

_Held = TypeVar("_Held", bound=Struct)


class _Kept(Generic[_Held]):
    """A file that is written in the background, so that no slow or failing disk stops the peer."""

    def __init__(self, path: Path, kind: type[_Held]) -> None:
        self._path, self._type = path, kind
        self._held, self._writer = self._load(), Threads(path.name)
        self._retry_s = math.inf
        self._failing = False

    def _load(self) -> _Held:
        try:
            content = self._path.read_bytes()
        except FileNotFoundError:
            return self._type()
        except OSError as error:
            log.warning("cannot read %s (%s); carrying on", self._path, error.strerror)
            return self._type()
        seal, body = content[:_SEAL_BYTES], content[_SEAL_BYTES:]
        if seal == hashlib.sha256(body).digest():
            with suppress(msgspec.DecodeError):
                return self._decode(body)
        log.warning("%s is damaged; carrying on", self._path)
        return self._type()

    def _decode(self, body: bytes) -> _Held:
        return msgspec.msgpack.decode(body, type=self._type)

    def _store(self, content: _Held) -> None:
        self._retry_s = math.inf
        self._writer.later(self._write, content)

    def _write(self, content: _Held) -> None:
        if content is not self._held:  # A later one is waiting.
            return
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


class KeptNames(_Kept[Known]):
    """The rounds that a real gateway knew of, which prove that those after its restart are later."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder / "round", Known)

    @property
    def names(self) -> Names:
        return self._held.names

    def _decode(self, body: bytes) -> Known:
        content: Known | _Numbered = msgspec.msgpack.decode(body, type=Known | _Numbered)
        if isinstance(content, Known):
            return content
        return Known((RoundName(FIRST_CLOCK, content[2] - 1),) if content[2] else ())

    def keep(self, names: Names) -> None:
        self._held = Known(names)
        self._store(self._held)


class KeptGauges(_Kept[GaugeMemory]):
    """Which of a real gateway's gauges were lively, and what they are learning."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder / "gauges", GaugeMemory)

    def memory(self, sensors: Mapping[str, int]) -> WiredMemory:
        """By these numbers. A sensor that is gone keeps its row, under a number that no sensor has."""
        held = self._held
        kept = msgspec.msgpack.decode(held.memory, type=WiredMemory) if held.memory else WiredMemory()
        new = {old: sensors[name] for old, name in held.names.items() if name in sensors}
        learners = {new[old]: learner for old, learner in kept.learners.items() if old in new}
        return WiredMemory(
            [new.get(old, ~row) for row, old in enumerate(kept.sensors)], kept.motions, learners
        )

    def keep(self, memory: WiredMemory, names: Mapping[int, str]) -> None:
        own = {each: names[each] for each in (*memory.sensors, *memory.learners) if each in names}
        self._held = GaugeMemory(own, msgspec.msgpack.encode(memory))
        self._store(self._held)


class KeptRevisions(_Kept[Content]):
    """A restore may have lost them, so they count only where no leader can be asked.

    Without its file, a peer starts with the revisions of the station that starts it.
    """

    def __init__(self, folder: Path) -> None:
        super().__init__(folder / _FILE, Content)
        self.written_s = 0.0
        """When the file that it began with was written, in Unix seconds."""
        with suppress(OSError):
            self.written_s = self._path.stat().st_mtime

    @property
    def content(self) -> Content:
        return self._held

    @property
    def last_loss(self) -> int:
        return self._held.last_loss

    def _leader(self, replies: Iterable[StationToGateway]) -> StationToGateway | None:
        return next((reply for reply in replies if reply.leads), None)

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
