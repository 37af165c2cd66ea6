"""What a paced host keeps across a restart: its nodes' flash, its meters, and how far it had come."""

import hashlib
import logging
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Final

import msgspec
import numpy as np
from msgspec import Struct, structs

from oddspan.net.files import write_whole
from oddspan.sim import installer
from oddspan.sim.medium import Medium
from oddspan.sim.meter import Meters

log = logging.getLogger(__name__)

_FILE: Final = "checkpoint"
_SEAL_BYTES: Final = 32
_CHARGE_BYTES: Final = 8


class Checkpoint(Struct, frozen=True):
    slot: int
    flash: dict[int, bytes]
    rounds: int
    radio: bytes
    rest: bytes
    earlier: bytes = b""
    last_change_slot: int = -1
    """A checkpoint from before batteries could be changed lacks these two."""
    flash_version: int = 1
    survey: bytes = b""
    """The fingerprint of the installer that made the flash. Empty in a checkpoint of the first release."""

    @classmethod
    def of(cls, medium: Medium, survey: bytes = b"") -> "Checkpoint":
        meters = medium.world.meters
        charges = meters.radio, meters.rest, meters.earlier
        radio, rest, earlier = (charge.astype("<i8").tobytes() for charge in charges)
        counts = meters.rounds, radio, rest, earlier, meters.last_change_slot
        return cls(medium.now, medium.flash(), *counts, installer.FLASH_VERSION, survey)

    @property
    def sensors(self) -> list[int]:
        return sorted(self.flash)[: len(self.radio) // _CHARGE_BYTES]

    def flash_for(self, nodes: list[int], survey: bytes) -> dict[int, bytes] | None:
        """None if it was made for other nodes, links or firmware, with which its routes mean nothing."""
        same = self.flash_version == installer.FLASH_VERSION and self.survey in (b"", survey)
        return self.flash if same and sorted(self.flash) == nodes else None

    def with_sensors(self, sensors: list[int], others: Iterable["Checkpoint"]) -> "Checkpoint":
        """Meters for a share that new links have changed. A newcomer's come from one of the `others`."""
        known = {sensor: row for each in (*others, self) for sensor, row in each._charges().items()}
        typical = np.median([*known.values()] or [(0, 0, 0)], axis=0)
        if unknown := len(set(sensors) - known.keys()):
            log.warning("the meters of %d sensors are on other machines; they start at the median", unknown)
        rows = np.array([known.get(sensor, typical) for sensor in sensors], "<i8").reshape(-1, 3)
        radio, rest, earlier = (column.tobytes() for column in rows.T)
        return structs.replace(
            self, flash=dict.fromkeys(sensors, b""), radio=radio, rest=rest, earlier=earlier
        )

    def _charges(self) -> dict[int, tuple[int, ...]]:
        columns = self.radio, self.rest, self.earlier or bytes(len(self.rest))
        rows = zip(*(np.frombuffer(column, "<i8").tolist() for column in columns), strict=True)
        return dict(zip(self.sensors, rows, strict=True))

    def restore(self, meters: Meters) -> None:
        meters.rounds, meters.last_change_slot = self.rounds, self.last_change_slot
        meters.earlier[:] = np.frombuffer(self.earlier, "<i8") if self.earlier else 0
        meters.radio[:], meters.rest[:] = np.frombuffer(self.radio, "<i8"), np.frombuffer(self.rest, "<i8")


class Checkpoints:
    """A file sealed with `identity`, so that one from another site reads as damaged.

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
        with suppress(msgspec.DecodeError, UnicodeDecodeError, OverflowError):
            checkpoint = msgspec.msgpack.decode(body, type=Checkpoint)
            if seal == self._seal(checkpoint, body):
                return checkpoint
        log.warning("%s is damaged, or of another site; starting from the survey", self._path)
        return None

    def save(self, checkpoint: Checkpoint) -> None:
        body = msgspec.msgpack.encode(checkpoint)
        try:
            write_whole(self._path, self._seal(checkpoint, body) + body)
        except OSError as error:
            if not self._failing:
                log.warning("cannot write %s (%s); carrying on", self._path, error.strerror)
            self._failing = True
        else:
            self._failing = False

    def _seal(self, checkpoint: Checkpoint, body: bytes) -> bytes:
        nodes = np.array(sorted(checkpoint.flash), "<i8").tobytes()
        return hashlib.sha256(b"checkpoint 1" + self._identity + nodes + body).digest()
