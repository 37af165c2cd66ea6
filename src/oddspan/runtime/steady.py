"""The time by which radio clocks run."""

import time
import uuid
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Final

_CLOCK: Final = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)


def steady_s() -> float:
    """Nobody can set it, and unlike Linux's `time.monotonic` it goes on while the machine is suspended."""
    return time.clock_gettime(_CLOCK)


@cache
def boot_id() -> str:
    """Steady times compare only under the same one. Where the system has none, each process has its own."""
    with suppress(OSError):
        return Path("/proc/sys/kernel/random/boot_id").read_text("ascii").strip()
    return str(uuid.uuid4())
