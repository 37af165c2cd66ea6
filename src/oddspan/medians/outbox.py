"""The batches that a peer has made and the stations have yet to save. No I/O."""

from collections.abc import Iterable
from itertools import islice
from typing import Final

from oddspan.protocol.medians import MedianBatch
from oddspan.protocol.messages import StationToGateway

WINDOW: Final = 4
"""So many batches are under way at a time."""
REPEAT_S: Final = 5.0, 60.0
"""The first wait for a receipt, and the longest. Each is twice the last, so as not to swamp a busy leader."""


class MedianOutbox:
    """Times are seconds of a steady clock. It sends a batch no sooner than `turn_s` after it first could."""

    def __init__(self, batches: Iterable[MedianBatch] = (), turn_s: float = 0) -> None:
        self.batches: dict[bytes, MedianBatch] = {}
        """By digest, the oldest first."""
        self._turn_s, self._term = turn_s, -1
        self._waits: dict[bytes, tuple[float, float]] = {}
        """By digest, when it is next sent, and how long it then waits."""
        self.add(batches)

    def add(self, batches: Iterable[MedianBatch]) -> None:
        self.batches |= {batch.digest: batch for batch in batches}

    def due(self, now_s: float) -> list[MedianBatch]:
        """To be sent now."""
        due = []
        for digest in islice(self.batches, WINDOW):
            due_s, wait_s = self._waits.setdefault(digest, (now_s + self._turn_s, REPEAT_S[0]))
            if due_s <= now_s:
                self._waits[digest] = now_s + wait_s, min(2 * wait_s, REPEAT_S[1])
                due.append(self.batches[digest])
        return due

    def hear(self, reply: StationToGateway) -> list[MedianBatch]:
        """Returns those that are now saved. A new leader has none of the others."""
        saved = [self.batches[digest] for digest in reply.archived if digest in self.batches]
        self.forget(reply.archived)
        if reply.leads and reply.term not in (None, self._term):
            self._term, self._waits = reply.term or 0, {}
        return saved

    def forget(self, digests: Iterable[bytes]) -> None:
        for digest in digests:
            self.batches.pop(digest, None)
            self._waits.pop(digest, None)
