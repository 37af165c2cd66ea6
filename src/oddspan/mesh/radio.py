"""The seam between firmware and a radio, and what each use of the radio costs.

Firmware is a generator. It yields one step at a time, sleeps until that step is over, and is resumed with
the step's result. Slots count from the start of round 0. Nodes are numbered: sensors in roster order, then
gateways.

    (SAMPLE, slot)                                 -> the reading in steps, or None; `slot` starts a round
    (SEND, slot, frequency, to, payload, ask_ack)  -> whether an acknowledgement came
    (LISTEN, base, cells)                          -> the first Frame heard, or None after the last cell
    (SCAN, delay, slots, frequency)                -> the first Frame heard, or None after the last slot
    (TELL, slot, message)                          -> None; gateways only: by wire, to every station
    (WAIT, slot, until)                            -> (slot, message), or (until, None); gateways only

A cell is `offset * 16 + frequency` and means slot `base + offset`; the offsets of one LISTEN rise strictly.
A listener acknowledges a frame that is addressed to it and asks for that; a scan never does. SCAN is the
one step open to a sensor without the clock, so it counts from now: it sleeps `delay` slots, then scans.
WAIT begins at `slot` and returns the oldest station message that has arrived, at the later of `slot` and
its arrival. SAMPLE, TELL and WAIT do not use the radio, so the next step may fall in the slot in which
they end. After any other step it must fall in a later one.
"""

from collections.abc import Container, Generator
from typing import Any, Final, Protocol, TypeVar

from oddspan.site import settings

SAMPLE: Final = 0
SEND: Final = 1
LISTEN: Final = 2
SCAN: Final = 3
TELL: Final = 4
WAIT: Final = 5

SLOTS_PER_SECOND: Final = settings.SLOTS_PER_SECOND
FREQUENCIES: Final = settings.FREQUENCIES
MAX_PAYLOAD: Final = 110
FRAME_BYTES: Final = 23
ACK_BYTES: Final = 25
BROADCAST: Final = -1
CLOCK_SLOTS: Final = 120 * SLOTS_PER_SECOND
"""A sensor may send or listen up to this many slots after it last heard a time source."""
EXCHANGE_SLOTS: Final = 5
"""What an exchange with a station costs when hosts run in lockstep."""

SEND_UC: Final = 14 + 0.40 * 17
SEND_BYTE_UC: Final = 0.40
RECEIVE_UC: Final = 22 + 0.26 * 17
RECEIVE_BYTE_UC: Final = 0.26
AWAIT_ACK_UC: Final = 20
SEND_ACK_UC: Final = 16
IDLE_LISTEN_UC: Final = 22
SCAN_UC: Final = 70
SLEEP_UC_PER_SECOND: Final = settings.Battery().sleep_ua
BATTERY_UC: Final = settings.Battery().capacity_uc
"""These two are the defaults. A site may set its own."""

T = TypeVar("T")
Frame = tuple[int, int, int, bytes]
"""Slot, sender, destination and payload."""
Steps = Generator[tuple[Any, ...], Any, T]


class Firmware(Protocol):
    """One boot of a sensor or gateway. Losing power discards it; only `flash()` survives."""

    time_sources: Container[int]
    """The neighbours nearer to a gateway, whose frames and acknowledgements keep this node's clock."""

    def run(self, slot: int | None) -> Steps[None]:
        """Start in `slot`. A sensor that boots without the clock gets None."""

    def flash(self) -> bytes: ...
