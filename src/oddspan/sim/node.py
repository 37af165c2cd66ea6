"""The simulator's side of one sensor or gateway."""

from collections import deque
from collections.abc import Callable, Sequence
from heapq import heappop, heappush
from typing import Any, Final

from oddspan.mesh.radio import Firmware
from oddspan.net.port import NEVER
from oddspan.sim.border import Neighbour

INBOX_MESSAGES: Final = 256


class FirmwareError(Exception):
    """Firmware asked for something that no radio could do."""


class Node:
    __slots__ = (
        "booted",
        "charge",
        "charged",
        "clock_offset",
        "depth",
        "drift",
        "firmware",
        "flash",
        "has_clock",
        "inbox",
        "number",
        "own_now",
        "queue",
        "resume",
        "row",
        "scan_end",
        "sides",
        "step",
        "tuned",
    )

    resume: Callable[[Any], tuple[Any, ...]]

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
        self.sides: Sequence[Neighbour] = ()
        self.depth = NEVER
        """Hops to the nearest node that borders on another host."""
        self.step: tuple[Any, ...] = (None,)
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


class Listeners(dict[int, dict[int, int]]):
    """By slot, the number and frequency of each node that has meant to listen in it."""

    def __init__(self) -> None:
        self._slots: list[int] = []

    def __missing__(self, slot: int) -> dict[int, int]:
        heappush(self._slots, slot)
        return self.setdefault(slot, {})

    def take(self, slot: int) -> dict[int, int]:
        """Returns this slot's, and forgets them and all earlier ones."""
        found = self.get(slot, {})
        while self._slots and self._slots[0] <= slot:
            del self[heappop(self._slots)]
        return found
