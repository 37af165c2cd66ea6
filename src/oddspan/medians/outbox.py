"""The batches that a peer has made and the stations have yet to save. No I/O."""

import math
from collections.abc import Iterable
from itertools import islice
from typing import Final

from oddspan.protocol.medians import MedianBatch

WINDOW: Final = 4
"""So many batches are under way at a time."""
REPEAT_S: Final = 5.0


class MedianOutbox:
    def __init__(self, batches: Iterable[MedianBatch] = ()) -> None:
        self.batches: dict[bytes, MedianBatch] = {}
        """By digest, the oldest first."""
        self._sent_s: dict[bytes, float] = {}
        self.add(batches)

    def add(self, batches: Iterable[MedianBatch]) -> None:
        self.batches |= {batch.digest: batch for batch in batches}

    def due(self, now_s: float) -> list[MedianBatch]:
        """To be sent now."""
        first = islice(self.batches, WINDOW)
        digests = [each for each in first if abs(now_s - self._sent_s.get(each, -math.inf)) >= REPEAT_S]
        self._sent_s |= dict.fromkeys(digests, now_s)
        return [self.batches[each] for each in digests]

    def forget(self, digests: Iterable[bytes]) -> None:
        """Those of a receipt."""
        for digest in digests:
            self.batches.pop(digest, None)
            self._sent_s.pop(digest, None)
