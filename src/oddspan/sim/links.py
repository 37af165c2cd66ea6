"""Who hears whom, and which frames a link loses.

Whether a frame is lost is a pure function of the seed, the link, its direction and the slot. No generator
is advanced, so the answer does not depend on what else was simulated, or on which host asks.

With bursts, time is cut into blocks, at a phase of the link's own, and one draw decides a whole block. Bad
blocks follow each other with probability `loss`, so a block of `burst_slots * (1 - loss)` slots gives bad
spells of `burst_slots` on average, and the same mean loss. A spell takes all frequencies. What a bad
frequency loses beyond its direction's loss is drawn for each frame.
"""

from array import array
from bisect import bisect_left
from collections.abc import Sequence
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.protocol.radio import FREQUENCIES
from oddspan.site.model import FaultEvent

_MASK: Final = (1 << 64) - 1
_SPAN: Final = float(1 << 64)
_GOLDEN: Final = 0x9E3779B97F4A7C15
_SPREAD: Final = 0xD1342543DE82EF95


def _mix(word: int) -> int:
    """SplitMix64's finalizer."""
    word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9 & _MASK
    word = (word ^ word >> 27) * 0x94D049BB133111EB & _MASK
    return word ^ word >> 31


class LossyLinks:
    """The links `a[i]` to `b[i]`, each given once. A node's `peers` are sorted.

    A *way* is one direction of a link. Ways are numbered by sender, then by listener.
    """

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
        self.peers: dict[int, Sequence[int]] = {}
        self.first_way: dict[int, int] = {}
        senders, listeners = np.concatenate([a, b]), np.concatenate([b, a])
        order = np.lexsort((listeners, senders))
        nodes, starts = np.unique(senders[order], return_index=True)
        self.listeners = peers = array("i", listeners[order].astype(np.int32).tobytes())
        """By way."""
        self._loss = array("f", np.tile(np.asarray(loss, np.float32), 2)[order].tobytes())
        self._floors = array("f")
        """The least loss by way and frequency. Empty until a frequency turns bad."""
        bounds = [*starts.tolist(), len(order)]
        for node, start, stop in zip(nodes.tolist(), bounds, bounds[1:], strict=False):
            self.peers[node] = peers[start:stop]
            self.first_way[node] = start

    def spares(self, sender: int, listener: int, slot: int, frequency: int) -> bool:
        way = self.first_way[sender] + bisect_left(self.peers[sender], listener)
        return self.spares_way(way, sender, slot, frequency)

    def spares_way(self, way: int, sender: int, slot: int, frequency: int) -> bool:
        link = (sender << 32 | self.listeners[way]) * _SPREAD + self._seed
        loss = self._loss[way]
        floor = self._floors[way * FREQUENCIES + frequency] if len(self._floors) else 0.0
        if not self._burst_slots:
            return _mix(link + slot * _GOLDEN & _MASK) >= (loss if loss > floor else floor) * _SPAN
        block = int(slot / max(1.0, self._burst_slots * (1 - loss)) + _mix(link & _MASK) / _SPAN)
        if _mix(link + block * _GOLDEN & _MASK) < loss * _SPAN:
            return False
        return floor <= loss or _mix(~link + slot * _GOLDEN & _MASK) >= (floor - loss) / (1 - loss) * _SPAN

    def apply(self, event: FaultEvent) -> None:
        """Take an event whose action ends in `_loss`."""
        a, b = max(event.a, event.b), min(event.a, event.b)
        ways: slice | list[int]
        if event.action == "one_way_loss":
            ways = self._ways(event.a, event.b)
        elif a < 0:
            ways = slice(None)
        else:
            peers = self.peers.get(a, ()) if b < 0 else (b,)
            ways = [way for peer in peers for way in self._ways(a, peer) + self._ways(peer, a)]
        if event.action == "frequency_loss":
            if not len(self._floors):
                self._floors = array("f", [0]) * (len(self._loss) * FREQUENCIES)
            floors = np.frombuffer(self._floors, np.float32)
            for frequency in event.frequencies:
                floors[frequency::FREQUENCIES][ways] = event.value
        else:
            np.frombuffer(self._loss, np.float32)[ways] = event.value

    def _ways(self, sender: int, listener: int) -> list[int]:
        """The one way between them, or none if they have no link."""
        peers = self.peers.get(sender, ())
        index = bisect_left(peers, listener)
        return [self.first_way[sender] + index] if listener in peers[index : index + 1] else []
