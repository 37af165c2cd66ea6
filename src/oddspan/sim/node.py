"""The simulator's side of one sensor or gateway."""

from collections import deque
from collections.abc import Callable, Sequence
from heapq import heappush
from typing import Any, Final

from oddspan.protocol.messages import NEVER
from oddspan.protocol.radio import Firmware, Frame
from oddspan.sim.border import NeighbourHost

INBOX_MESSAGES: Final = 256
NO_STEP: Final = -1
"""The kind of step of a node that has no power, or whose firmware has ended."""


class FirmwareError(Exception):
    """Firmware asked for something that no radio could do."""


class Node:
    def __init__(self, number: int, row: int, flash: bytes, gateway: bool, drift: float) -> None:
        self.number = number
        self.row = row
        self.flash = flash
        """What it booted from, or held when it lost power."""
        self.firmware: Firmware | None = None
        """None while it has no power."""
        self.booted = 0
        self.has_clock = False
        self.drift = 0.0 if gateway else drift
        self.clock_offset = 0.0
        """In slot s its clock is `clock_offset + drift * s` slots fast."""
        self.scan_end = self.own_now = -1
        """The slot after its last scan, and the slot that its firmware takes this to be."""
        self.inbox: deque[tuple[int, object]] | None = deque(maxlen=INBOX_MESSAGES) if gateway else None
        self.sides: Sequence[NeighbourHost] = ()
        self.depth = NEVER
        """Hops to the nearest node that borders on another host."""
        self.resume: Callable[[Any], tuple[Any, ...]] | None = None
        self.step: tuple[Any, ...] = (NO_STEP,)
        self.kind = NO_STEP
        """Of its step."""
        self.following: tuple[Any, ...] | None = None
        """The step after a SEND, if its firmware has been asked for that ahead of time."""
        self.base = self.passed = 0
        """Of its LISTEN: the slot that the cells count from, and how many of them are known to be over."""
        self.last = self.rests = 0
        """Of its LISTEN: the slot of the last tuned cell, and the slot until which nothing follows."""
        self.heard: list[Frame] | None = None
        """So far, if its LISTEN is a LISTEN_ALL."""
        self.queue: dict[Node, None] = {}
        """The list in the agenda on which it stands."""
        self.charge = 0
        """By radio, in this round."""
        self.charged = 0
        """The cells of its LISTEN that are paid for, or the slot up to which its SCAN is."""
        self.tuned = 0
        """How many cells of its LISTEN senders can find it in, or the slot after its SCAN's last."""

    def refuse(self, fault: str) -> FirmwareError:
        return FirmwareError(f"node {self.number} {fault}: {self.step!r:.300}")


Visit = tuple[dict[Node, None], dict[Node, None], dict[Node, None]]
"""The nodes that wake at the start of a slot, that send in it, and whose listening ends with it."""
WAKES: Final = 0
SENDS: Final = 1
ENDS: Final = 2


class Agenda(dict[int, Visit]):
    """The slots in which something happens. Looking one up puts it on the agenda."""

    def __init__(self) -> None:
        self.slots: list[int] = []

    def __missing__(self, slot: int) -> Visit:
        heappush(self.slots, slot)
        visit = self[slot] = ({}, {}, {})
        return visit
