"""The port server's part in the archive: batches of medians in, and receipts out. No I/O."""

import math
from collections.abc import Callable
from itertools import islice
from typing import Final

from oddspan.errors import DecodeError
from oddspan.protocol.medians import MedianBatch
from oddspan.protocol.messages import GatewayToStation
from oddspan.protocol.names import RoundName
from oddspan.site.history import History

_PEERS_AT_ONCE: Final = 8
"""Those that came first. Asking for thousands in each step would hold up the verdicts."""


class MedianIntake:
    def __init__(self) -> None:
        self._unsaved: dict[int, dict[bytes, MedianBatch]] = {}
        """By peer and digest."""
        self.receipts: dict[int, list[bytes]] = {}
        """By peer, for its next reply."""
        self.answered: dict[int, RoundName] = {}
        """By peer. A gateway that restarts can tell from it whether its file lacks readings."""

    def note_answers(self, peer: int, report: GatewayToStation) -> None:
        if report.told:
            self.answered[peer] = RoundName(report.clock_id, max(each.round for each in report.told))

    def hear(self, peer: int, report: GatewayToStation, logged: History) -> None:
        """Raises DecodeError. A batch under a revision that the log lacks will come again."""
        for batch in report.medians if logged.has(report.revision, report.digest) else ():
            _check(batch, [site.sensors for site in logged.sites])
            self._unsaved.setdefault(peer, {})[batch.digest] = batch

    def drop(self, peer: int) -> None:
        self._unsaved.pop(peer, None)
        self.receipts.pop(peer, None)

    def tend(self, offer: Callable[[MedianBatch], bool]) -> None:
        """`offer` is that of `MedianSaver`."""
        for peer, batches in [*islice(self._unsaved.items(), _PEERS_AT_ONCE)]:
            for digest in [digest for digest, batch in batches.items() if offer(batch)]:
                self.receipts.setdefault(peer, []).append(digest)
                del batches[digest]
            if not batches:
                del self._unsaved[peer]


def _check(batch: MedianBatch, sensors: list[int]) -> None:
    """`sensors` is how many each revision has."""
    for sensor, _, value, celsius, revision, gap, _ in batch.rows:
        if revision >= len(sensors) or sensor >= sensors[revision]:
            raise DecodeError("a median of a sensor that its revision does not have")
        if (value is None) != bool(gap) or not math.isfinite((value or 0) + (celsius or 0)):
            raise DecodeError("a median must have either a finite value or a gap")
