"""What a paced host keeps across a restart: its nodes' flash, its meters, and how far it had come."""

import hashlib
import logging
from pathlib import Path
from typing import Final

import msgspec
import numpy as np
from msgspec import Struct

from oddspan.cluster.files import write_whole
from oddspan.sim.medium import Medium
from oddspan.sim.meter import Meters

log = logging.getLogger(__name__)

_FILE: Final = "checkpoint"
_SEAL_BYTES: Final = 32


class Checkpoint(Struct, frozen=True):
    slot: int
    flash: dict[int, bytes]
    rounds: int
    radio: bytes
    rest: bytes
    earlier: bytes = b""
    last_change_slot: int = -1
    """A checkpoint from before batteries could be changed lacks these two."""

    @classmethod
    def of(cls, medium: Medium) -> "Checkpoint":
        meters = medium.world.meters
        charges = meters.radio, meters.rest, meters.earlier
        radio, rest, earlier = (charge.astype("<i8").tobytes() for charge in charges)
        return cls(medium.now, medium.flash(), meters.rounds, radio, rest, earlier, meters.last_change_slot)

    def restore(self, meters: Meters) -> None:
        meters.rounds, meters.last_change_slot = self.rounds, self.last_change_slot
        meters.earlier[:] = np.frombuffer(self.earlier, "<i8") if self.earlier else 0
        meters.radio[:], meters.rest[:] = np.frombuffer(self.radio, "<i8"), np.frombuffer(self.rest, "<i8")


class Checkpoints:
    """A file sealed with `identity`, so that one from another site or share reads as damaged.

    No failure here stops the host. Without a checkpoint it starts from the survey, with full batteries.
    """

    def __init__(self, folder: Path, identity: bytes) -> None:
        self._path = folder / _FILE
        self._identity = identity
        self._failing = False

    def load(self) -> Checkpoint | None:
        try:
            content = self._path.read_bytes()
        except FileNotFoundError:
            return None
        except OSError as error:
            log.warning("cannot read %s (%s); starting from the survey", self._path, error.strerror)
            return None
        seal, body = content[:_SEAL_BYTES], content[_SEAL_BYTES:]
        if seal != self._seal(body):
            log.warning("%s is damaged, or of another site or share; starting from the survey", self._path)
            return None
        return msgspec.msgpack.decode(body, type=Checkpoint)

    def save(self, checkpoint: Checkpoint) -> None:
        body = msgspec.msgpack.encode(checkpoint)
        try:
            write_whole(self._path, self._seal(body) + body)
        except OSError as error:
            if not self._failing:
                log.warning("cannot write %s (%s); carrying on", self._path, error.strerror)
            self._failing = True
        else:
            self._failing = False

    def _seal(self, body: bytes) -> bytes:
        return hashlib.sha256(b"checkpoint 1" + self._identity + body).digest()
