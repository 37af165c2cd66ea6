"""What a paced host keeps across a restart: its nodes' flash, its meters, and how far it had come."""

import hashlib
import logging
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Final

import msgspec
import numpy as np
from msgspec import Struct

from oddspan.protocol.hostlink import Mark
from oddspan.runtime.files import write_whole
from oddspan.sim import installer
from oddspan.sim.medians import KeptMedians
from oddspan.sim.medium import Medium, World
from oddspan.site.history import History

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
    revision: int = 0
    digests: tuple[bytes, bytes] | None = None
    """The history's, of revision 0 and of this one. An older checkpoint's seal says whose it is."""
    record: bytes = b""
    """The gauge's, from which lives are projected. Empty in an older checkpoint."""
    marks: tuple[Mark, ...] = ()
    """The revisions that may have written to the flash, as by letters from another host."""
    log: str = ""
    """The log whose rounds `slot` counts. Empty in an older checkpoint."""
    last_loss: int | None = None
    """That log's, as the host knew it. None in an older checkpoint."""
    medians: KeptMedians = KeptMedians()

    @classmethod
    def of(
        cls,
        medium: Medium,
        survey: bytes = b"",
        digests: Sequence[bytes] = (),
        record: bytes = b"",
        marks: Sequence[Mark] = (),
    ) -> "Checkpoint":
        """`digests` are the history's, up to the revision that the medium plays."""
        meters = medium.world.meters
        charges = meters.radio, meters.rest, meters.earlier
        radio, rest, earlier = (charge.astype("<i8").tobytes() for charge in charges)
        counts = meters.rounds, radio, rest, earlier, meters.last_change_slot
        revision, ends = (len(digests) - 1, (digests[0], digests[-1])) if digests else (0, None)
        flashed = installer.FLASH_VERSION, survey
        return cls(medium.now, medium.flash(), *counts, *flashed, revision, ends, record, tuple(marks))

    def fits(self, history: History) -> bool:
        """Whether its revisions are among these. A log that was restored from a backup may lack them."""
        own = [Mark(self.revision, self.digests[1])] if self.digests else []
        return all(mark.among(history.digests) for mark in (*own, *self.marks))

    def is_undone_by(self, last_loss: int) -> bool:
        """Whether the log has been restored since. The rounds that it has lost are then played again."""
        return self.last_loss not in (None, last_loss)

    @property
    def sensors(self) -> list[int]:
        return list(self.flash)[: len(self.radio) // _CHARGE_BYTES]

    def flash_for(self, nodes: Sequence[int], survey: bytes) -> dict[int, bytes] | None:
        """None if it was made for other nodes, links or firmware, with which its routes mean nothing."""
        same = self.flash_version == installer.FLASH_VERSION and self.survey in (b"", survey)
        return self.flash if same and self.flash.keys() == set(nodes) else None

    @property
    def lasting_flash(self) -> dict[int, bytes]:
        """For new firmware to take the nodes' records from."""
        return (
            self.flash if installer.LASTING_VERSION <= self.flash_version <= installer.FLASH_VERSION else {}
        )

    def restore(self, world: World) -> None:
        """Its meters. A sensor that the checkpoint lacks has a full battery."""
        meters, sensors = world.meters, world.nodes[: len(world.meters.radio)]
        meters.rounds, meters.last_change_slot = self.rounds, self.last_change_slot
        _, rows, own = np.intersect1d(sensors, self.sensors, return_indices=True)
        for charges, saved in (
            (meters.radio, self.radio),
            (meters.rest, self.rest),
            (meters.earlier, self.earlier),
        ):
            charges[rows] = np.frombuffer(saved, "<i8")[own] if saved else 0


class Checkpoints:
    """A sealed file. One from another site, or of another protocol, is not loaded.

    No failure here stops the host. Without a checkpoint it starts from the survey, with full batteries.
    """

    def __init__(self, folder: Path, history: History, protocol: str) -> None:
        self._path = folder / _FILE
        self._history, self._protocol = history, protocol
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
                # Until a station has told the host its revision 0, another may be due to an edited folder.
                own = not checkpoint.digests or checkpoint.digests[0] == self._history.digests[0]
                return checkpoint if own else None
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
        site = None if checkpoint.digests else self._history.sites[0].fingerprint
        return hashlib.sha256(b"checkpoint 1" + repr((site, self._protocol)).encode() + nodes + body).digest()
