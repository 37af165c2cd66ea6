"""The seam between firmware and a radio, and what each use of the radio costs.

Firmware is a generator. It yields one step at a time, sleeps until that step is over, and is resumed with
the step's result. Slots count from the start of round 0. Nodes are numbered: sensors in roster order, then
gateways.

    (SAMPLE, slot[, calibration])                  -> the reading in steps, or None; `slot` starts a round
    (SEND, slot, frequency, to, payload, ask_ack)  -> whether an acknowledgement came
    (LISTEN, base, cells[, until])                 -> the first Frame heard, or None after the last cell
    (LISTEN_ALL, base, cells)                      -> every Frame heard, after the last cell
    (SCAN, delay, slots, frequency)                -> the first Scanned heard, or None after the last slot
    (TAKE_TIME,)                                   -> None; sensors only: copy the clock that was just heard
    (CHARGE,)                                      -> the whole µC spent from this battery; sensors only
    (MOTION,)                                      -> its converter's `site.motion.Motion`; sensors only
    (LIVELY, was_lively)                           -> whether its gauge is, given its flash; sensors only
    (RAW,)                                         -> raw value, °C and `medians.RoundBlocks`; sensors only
    (TELL, slot, message)                          -> None; gateways only: by wire, to every station
    (WAIT, slot, until)                            -> (slot, message), or (until, None); gateways only

A SAMPLE subtracts its calibration's `zero + per_kelvin * temperature`, by the sensor's own thermometer, and
counts steps of its `resolution`. Without one, the sensor reads as it was installed. RAW gives the same
reading as it was taken, or NaN, and its date by the slot clock, or None while the host does not know that.

A cell is `offset * 16 + frequency` and means slot `base + offset`; the offsets of one LISTEN rise strictly.
A listener acknowledges a frame that is addressed to it and asks for that; a scan never does. WAIT begins at
`slot` and returns the oldest station message that has arrived, at the later of `slot` and its arrival. After
SEND, LISTEN or SCAN the next step must fall in a later slot. The others use neither the radio nor a slot.
A LISTEN's `until` is the slot of the SAMPLE that follows if it hears nothing. It may be left asleep so long.
LISTEN_ALL is, and costs, a LISTEN in each of its cells, and gives no time.

Clocks drift, and a LISTEN hears only a sender whose clock is within `GUARD_SLOTS` of its own. TAKE_TIME may
follow a LISTEN that heard a frame, a SEND that was acknowledged, or a SCAN that heard a beacon: a frame whose
payload ends with the number of its own slot, big-endian, in `BEACON_BYTES`. A sensor that boots without the
clock may not SAMPLE, SEND or LISTEN until it has taken the time from a beacon.

SCAN hears whatever the clocks say. It counts from now: it sleeps `delay` slots, then scans. If the sensor's
clock is whole slots fast or slow, the scan is that many slots early or late, though never before the last
step ended. Firmware sees none of this: it counts on by `delay` and the slots scanned, until TAKE_TIME moves
it to the slot after the beacon's. A SEND or a cell that a late scan has overrun is lost, and costs nothing.
"""

from collections.abc import Generator, Sequence
from typing import Any, Final, Literal, Protocol, TypeVar

from oddspan.settings import schema as settings

LIFE_BITS: Final = 46
"""Of the number that a host draws for each of its lives, and gives its gateways. With a gateway's row and two
flags, that fills the longest number in a frame."""

SAMPLE: Final = 0
SEND: Final = 1
LISTEN: Final = 2
SCAN: Final = 3
TELL: Final = 4
WAIT: Final = 5
TAKE_TIME: Final = 6
CHARGE: Final = 7
LISTEN_ALL: Final = 8
MOTION: Final = 9
RAW: Final = 10
LIVELY: Final = 11

SLOTS_PER_SECOND: Final = settings.SLOTS_PER_SECOND
FREQUENCIES: Final = settings.FREQUENCIES
MAX_PAYLOAD: Final = 110
FRAME_BYTES: Final = 23
ACK_BYTES: Final = 25
BROADCAST: Final = -1
BEACON_BYTES: Final = 5
GUARD_SLOTS: Final = 0.11
"""1.1 ms: by how much the clocks of a sender and its listener may differ."""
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
BATTERY_UC: Final = settings.BatterySettings().capacity_uc
"""The default. A site may set its own."""


class Calibrated(Protocol):
    @property
    def zero(self) -> float: ...

    @property
    def per_kelvin(self) -> float: ...

    @property
    def resolution(self) -> float: ...


T = TypeVar("T")
Frame = tuple[int, int, int, bytes]
"""Slot, sender, destination and payload."""
Scanned = tuple[int, int, int, bytes]
"""How many slots were scanned before the frame's own; then sender, destination and payload."""
Sample = tuple[Literal[0], int] | tuple[Literal[0], int, Calibrated | None]
Send = tuple[Literal[1], int, int, int, bytes, bool]
Listen = tuple[Literal[2, 8], int, Sequence[int]] | tuple[Literal[2], int, Sequence[int], int]
Scan = tuple[Literal[3], int, int, int]
Tell = tuple[Literal[4], int, object]
Wait = tuple[Literal[5], int, int]
Step = Sample | Send | Listen | Scan | Tell | Wait | tuple[Literal[6, 7, 9, 10]] | tuple[Literal[11], bool]
"""Plain tuples, as making an object for each step would slow the simulator."""
Steps = Generator[Step, Any, T]


class Firmware(Protocol):
    """One boot of a sensor or gateway. Losing power discards it; only `flash()` survives."""

    def run(self, slot: int | None) -> Steps[None]:
        """Start in `slot`, which for a sensor begins a round. One that boots without the clock gets None."""

    def flash(self) -> bytes: ...
