"""How a sensor without the clock finds it again, without draining itself in a long outage.

Scanning costs 70 µC a slot, a hundred rounds' budget for one round of it. So a sensor scans in earnest only
at first, and then in rounds 2, 4, 8 ... 256, 512, 768 of its wait. In between it scans one slot in
WAKE_SLOTS, which is enough to catch a neighbour's wake-up. A long outage costs about 2,000 µC a round.
"""

from collections.abc import Container
from itertools import count
from typing import Final

from oddspan.mesh import frames
from oddspan.mesh.radio import SCAN, Frame, Steps
from oddspan.mesh.relay import WAKE_FREQUENCY, WAKE_SLOTS
from oddspan.mesh.route import PLANNED_FREQUENCIES

_LONGEST_WAIT_ROUNDS: Final = 256
_LONGEST_SCAN_SLOTS: Final = 3100
"""Relays speak at least this often, however long a round is."""
_MOST_STRANGERS: Final = 40
"""Frames from neighbours that are no use, after which a scan is abandoned."""


class Anyone:
    """Any neighbour that speaks for a gateway is nearer to one than a sensor without a route."""

    def __contains__(self, node: object) -> bool:
        return True


def find_clock(sources: Container[int], frequency: int, round_slots: int) -> Steps[Frame]:
    """Returns the frame that gave the clock. `frequency` is the one on which the parent used to speak."""
    length = min(round_slots + 100, _LONGEST_SCAN_SLOTS)
    turns = count()
    for waited in count():
        if waited & (waited - 1) == 0 or waited % _LONGEST_WAIT_ROUNDS == 0:
            turn = next(turns)
            listen_on = frequency if turn < 2 or turn % 2 else (frequency + turn // 2) % PLANNED_FREQUENCIES
            frame = yield from _scan(sources, listen_on, length)
        else:
            frame = yield from _sniff(sources, length)
        if frame is not None:
            break
    return frame


def _useful(frame: Frame | None, sources: Container[int]) -> bool:
    return frame is not None and (frame[1] in sources or frame[3] == frames.WAKE)


def _scan(sources: Container[int], frequency: int, length: int) -> Steps[Frame | None]:
    first = None
    for _ in range(_MOST_STRANGERS):
        frame: Frame | None = yield SCAN, 0, length, frequency
        if frame is None or _useful(frame, sources):
            return frame
        # The time until the first stranger is unknown, so the scan may last up to twice as long.
        length -= 0 if first is None else frame[0] - first
        first = frame[0]
        if length <= 0:
            break
    return None


def _sniff(sources: Container[int], length: int) -> Steps[Frame | None]:
    for _ in range(-(-length // WAKE_SLOTS)):
        frame: Frame | None = yield SCAN, WAKE_SLOTS - 1, 1, WAKE_FREQUENCY
        if _useful(frame, sources):
            return frame
    return None
