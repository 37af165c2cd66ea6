"""The port server's part in the archive: batches of medians into the log, and receipts back. No I/O."""

import math
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import Future

from oddspan.archive.notes import medians_body, medians_id
from oddspan.errors import DecodeError
from oddspan.protocol.medians import MedianBatch
from oddspan.protocol.messages import GatewayToStation
from oddspan.site.history import History


class MedianIntake:
    def __init__(self) -> None:
        self._taken = defaultdict[int, dict[bytes, MedianBatch]](dict)
        self._offered = defaultdict[int, dict[bytes, Future[None]]](dict)
        """These two are by peer and digest."""
        self.receipts: dict[int, list[bytes]] = {}
        """By peer, for its next reply."""

    def hear(self, peer: int, report: GatewayToStation, logged: History) -> None:
        """Raises DecodeError. A batch under a revision that the log lacks will come again."""
        for batch in report.medians if logged.has(report.revision, report.digest) else ():
            _check(batch, [site.sensors for site in logged.sites[: report.revision + 1]])
            if (digest := batch.digest) not in self._offered[peer]:
                self._taken[peer][digest] = batch

    def drop(self, peer: int) -> None:
        self._taken.pop(peer, None)
        self.receipts.pop(peer, None)
        for saving in self._offered.pop(peer, {}).values():
            saving.cancel()

    def tend(self, submit: Callable[[str, bytes], Future[None]]) -> bool:
        """`submit` is the replica node's. Returns whether it was called."""
        had_any = bool(self._taken)
        for peer, batches in self._taken.items():
            for digest, batch in batches.items():
                self._offered[peer][digest] = submit(medians_id(batch), medians_body(batch))
        self._taken.clear()
        for peer, offered in self._offered.items():
            for digest in [digest for digest, saving in offered.items() if saving.done()]:
                if not ((saving := offered.pop(digest)).cancelled() or saving.exception()):
                    self.receipts.setdefault(peer, []).append(digest)
        for peer in [peer for peer, offered in self._offered.items() if not offered]:
            del self._offered[peer]
        return had_any


def _check(batch: MedianBatch, sensors: list[int]) -> None:
    """`sensors` is how many each revision has."""
    for sensor, _, value, celsius, revision, gap, _ in batch.rows:
        if revision >= len(sensors) or sensor >= sensors[revision]:
            raise DecodeError("a median of a sensor that its revision does not have")
        if (value is None) != bool(gap) or not math.isfinite((value or 0) + (celsius or 0)):
            raise DecodeError("a median must have either a finite value or a gap")
