"""Who hears whom, and which frames a link loses.

Whether a frame is lost is a pure function of the seed, the link, its direction and the slot. No generator
is advanced, so the answer does not depend on what else was simulated, or on which host asks.

With bursts, time is cut into blocks, at a phase of the link's own, and one draw decides a whole block. Bad
blocks follow each other with probability `loss`, so a block of `burst_slots * (1 - loss)` slots gives bad
spells of `burst_slots` on average, and the same mean loss.
"""

from array import array
from bisect import bisect_left
from typing import Final

import numpy as np
from numpy.typing import NDArray

_MASK: Final = (1 << 64) - 1
_SPAN: Final = float(1 << 64)
_GOLDEN: Final = 0x9E3779B97F4A7C15


def _mix(word: int) -> int:
    """SplitMix64's finalizer."""
    word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9 & _MASK
    word = (word ^ word >> 27) * 0x94D049BB133111EB & _MASK
    return word ^ word >> 31


class Links:
    """The links `a[i]` to `b[i]`, each given once. A node's `peers` are sorted."""

    def __init__(
        self,
        a: NDArray[np.int64],
        b: NDArray[np.int64],
        loss: NDArray[np.float64],
        seed: int = 0,
        burst_slots: float = 0,
    ) -> None:
        self._seed = _mix(seed + _GOLDEN & _MASK)
        self._burst_slots = burst_slots
        self.peers: dict[int, tuple[int, ...]] = {}
        self._loss: dict[int, array[float]] = {}
        senders, listeners = np.concatenate([a, b]), np.concatenate([b, a])
        order = np.lexsort((listeners, senders))
        nodes, starts = np.unique(senders[order], return_index=True)
        # One int object for each node, shared by every tuple that names it: 8 bytes a link in place of 40.
        numbers = np.array(nodes.tolist(), object)
        peers = numbers[np.searchsorted(nodes, listeners[order])]
        losses = np.tile(np.asarray(loss, np.float32), 2)[order]
        self._common_loss = float(losses[0]) if len(losses) and (losses == losses[0]).all() else None
        """Saves looking a link up while all are alike."""
        bounds = [*starts.tolist(), len(order)]
        for node, start, stop in zip(numbers, bounds, bounds[1:], strict=False):
            self.peers[node] = tuple(peers[start:stop])
            self._loss[node] = array("f", losses[start:stop].tobytes())

    def among(self, sender: int, radios: set[int]) -> set[int]:
        """Those of `radios` that have a link to `sender`."""
        peers = self.peers.get(sender, ())
        if 10 * len(radios) >= len(peers):
            return radios.intersection(peers)
        return {radio for radio in radios if peers[bisect_left(peers, radio, 0, len(peers) - 1)] == radio}

    def spares(self, sender: int, listener: int, slot: int) -> bool:
        if (loss := self._common_loss) is None:
            loss = self._loss[sender][bisect_left(self.peers[sender], listener)]
        link = (sender << 32 | listener) * 0xD1342543DE82EF95 + self._seed
        if self._burst_slots:
            block_slots = max(1.0, self._burst_slots * (1 - loss))
            slot = int(slot / block_slots + _mix(link & _MASK) / _SPAN)
        return _mix(link + slot * _GOLDEN & _MASK) >= loss * _SPAN

    def set_loss(self, a: int, b: int, loss: float) -> None:
        """Change one link, or with -1 for an end, every link that has the other."""
        a, b = max(a, b), min(a, b)
        self._common_loss = float(np.float32(loss)) if a < 0 else None
        if a < 0:
            for node, peers in self.peers.items():
                self._loss[node] = array("f", [loss]) * len(peers)
            return
        for peer in self.peers.get(a, ()):
            if b in (peer, -1):
                self._loss[a][bisect_left(self.peers[a], peer)] = loss
                self._loss[peer][bisect_left(self.peers[peer], a)] = loss
