"""How a sensor without the clock finds it again, without draining itself in a long outage.

Scanning costs 70 µC a slot, three hundred rounds' charge for one round of it. So a sensor scans in earnest
only in rounds 0, 1, 2, 4, 8 ... 256, 512, 768 of its wait. One that has not rebooted still has its own timer,
and scans only while its parent might speak. In between it scans one slot in WAKE_SLOTS, which is enough to
catch a neighbour's wake-up.
"""

from collections.abc import Container
from typing import Final

from oddspan.mesh import frames
from oddspan.mesh.cells import WAKE_FREQUENCY, WAKE_SLOTS
from oddspan.mesh.radio import SAMPLE, SCAN, Frame, Steps
from oddspan.mesh.route import PLANNED_FREQUENCIES

_LONGEST_WAIT_ROUNDS: Final = 256
_DRIFT_SLOTS: Final = 100
_TRUSTING_ROUNDS: Final = 3
"""Just after a reboot a sensor has no place in the tree, so any neighbour with the clock is nearer to a
gateway. Later it heeds only its time sources, or a cut-off group could keep up a clock of its own."""
_MOST_STRANGERS: Final = 40
"""Frames from neighbours that are no use, after which a scan is abandoned."""


class Anyone:
    def __contains__(self, node: object) -> bool:
        return True


def find_clock(sources: Container[int], parent_cell: int, round_slots: int, base: int | None) -> Steps[Frame]:
    """Returns the frame that gave the clock. `base` starts a round by its own timer; None if rebooted."""
    waited = scans = 0
    while True:
        span = round_slots
        if base is not None:
            yield SAMPLE, base + waited * round_slots
        if waited & (waited - 1) == 0 or waited % _LONGEST_WAIT_ROUNDS == 0:
            frequency = ((parent_cell & 15) + scans % 2 * (scans // 2 % 7 + 1)) % PLANNED_FREQUENCIES
            trusted = Anyone() if base is None and waited < _TRUSTING_ROUNDS else sources
            length = span + 1 if base is None else min((parent_cell >> 4) + _DRIFT_SLOTS, span // 2)
            frame = yield from _scan(trusted, frequency, length)
            scans += 1
            span = 0 if base is None else span - 2 * length
        else:
            frame = None
        frame = frame or (yield from _sniff(sources, span // WAKE_SLOTS))
        if frame is not None:
            return frame
        waited += 1


def _useful(frame: Frame | None, sources: Container[int]) -> bool:
    """A wake-up is passed on only by nodes that it has just woken, so it always comes from a gateway."""
    return frame is not None and (frame[1] in sources or frame[3] == frames.WAKE)


def _scan(sources: Container[int], frequency: int, length: int) -> Steps[Frame | None]:
    last = None
    for _ in range(_MOST_STRANGERS):
        frame: Frame | None = yield SCAN, 0, length, frequency
        if frame is None or _useful(frame, sources):
            return frame
        # The time until the first stranger is unknown, so the scan may last up to twice as long.
        length -= 0 if last is None else frame[0] - last
        last = frame[0]
        if length <= 0:
            break
    return None


def _sniff(sources: Container[int], times: int) -> Steps[Frame | None]:
    for _ in range(times):
        frame: Frame | None = yield SCAN, WAKE_SLOTS - 1, 1, WAKE_FREQUENCY
        if _useful(frame, sources):
            return frame
    return None
