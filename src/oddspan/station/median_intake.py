"""The port server's part in the archive: batches of medians in, and receipts out."""

from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from oddspan.protocol.medians import MedianBatch


class MedianStore(Protocol):
    """The archive, as the port's thread calls it. No call may wait for the pair."""

    def offer(self, batch: MedianBatch) -> bool:
        """Has it saved, if this station can. Returns whether the pair has saved it by now.

        It is offered again until then, and may be offered again at any later time.
        """

    def holds(self, sensors: NDArray[np.int64], blocks: range) -> NDArray[np.bool_] | None:
        """By sensor and block, whether the pair has saved a row. None while this station cannot tell."""
