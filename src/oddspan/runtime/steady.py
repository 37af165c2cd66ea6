"""The time by which radio clocks run."""

import time
from typing import Final

_CLOCK: Final = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)


def steady_s() -> float:
    """Nobody can set it, and unlike Linux's `time.monotonic` it goes on while the machine is suspended."""
    return time.clock_gettime(_CLOCK)
