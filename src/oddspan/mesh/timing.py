"""Appointments in the trunk. Each parent sets its limbs' from its own, so no schedule is sent out.

A missed appointment costs a few idle listens and no more: both ends fall back on the child's own cells.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Final

from oddspan.mesh.route import Route

_REPLY_STRIDE_SLOTS: Final = 18
"""A limb replies this long before its parent: room for a few frames and one poll."""
_REPLY_GAP_SLOTS: Final = 14
"""Between siblings. A reply that finds the parent busy with another is sent twice."""
_SPACED_LIMBS: Final = 8
_CROWDED_GAP_SLOTS: Final = 4
"""Between further siblings, which are small when there are so many."""
_REPLY_SLOTS: Final = 7
_CALL_STRIDE_SLOTS: Final = 12
"""A limb is called this long after its parent: room for one retry."""
_CALL_GAP_SLOTS: Final = 3


def limb_reply_slot(parent_slot: int, index: int) -> int:
    gaps = min(index, _SPACED_LIMBS) * _REPLY_GAP_SLOTS + max(0, index - _SPACED_LIMBS) * _CROWDED_GAP_SLOTS
    return max(0, parent_slot - _REPLY_STRIDE_SLOTS - gaps)


def limb_call_slot(parent_slot: int, index: int) -> int:
    return parent_slot + _CALL_STRIDE_SLOTS + index * _CALL_GAP_SLOTS


def call_after(reply_slot: int, lag_slots: int) -> int:
    """The gateway's next call, given when its replies are due and how long the stations take."""
    return limb_reply_slot(reply_slot, 0) + _REPLY_SLOTS + lag_slots


@dataclass(frozen=True)
class Shape:
    """How long a trunk needs."""

    offsets: dict[int, tuple[int, int]]
    """For each trunk node: how long after the gateway it is called, and how long before it it replies."""
    ready_slot: int
    """The earliest standing pass that leaves every trunk node time for its twigs."""
    down_slots: int
    pass_slots: int

    @staticmethod
    def of(route_of: Callable[[int], Route], gateway: int) -> "Shape":
        far = 1 << 30
        offsets, queue = {gateway: (0, 0)}, [gateway]
        for node in queue:
            later, earlier = offsets[node]
            for index, limb in enumerate(route_of(node).limbs):
                offsets[limb] = limb_call_slot(later, index), far - limb_reply_slot(far - earlier, index)
                queue.append(limb)
        return Shape(
            offsets,
            max((route_of(node).cell >> 4) + 2 + earlier for node, (_, earlier) in offsets.items()),
            max(later for later, _ in offsets.values()),
            max(map(sum, offsets.values())) + _CALL_STRIDE_SLOTS,
        )

    def standing_slot(self, present: int) -> int:
        """Moving it strands any node that misses the news, so it stays while it is nearly right."""
        slack = 2 * _REPLY_STRIDE_SLOTS
        return present if self.ready_slot <= present <= self.ready_slot + 2 * slack else self.ready_slot
