"""How long a station's disk will last. The stations' logs grow alike, so their disks would fill together."""

import asyncio
import os
import shutil
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import Final

from oddspan.api.models import DiskSpace

DAY_S: Final = 86_400
WARN_DAYS: Final = 28
CALM_DAYS: Final = 35
"""A warning lasts until so much is free, so that it does not come and go with a temporary file."""
RESERVE_BYTES: Final = 128 << 20
"""For the write-ahead log and the next snapshot of the alarms."""
YOUNG_DAYS: Final = 7
"""A younger folder counts as this old, as most of it is then of a fixed size."""
LOOK_S: Final = 30.0


class SpaceWatch:
    def __init__(self) -> None:
        self.space: DiskSpace | None = None
        self._daily: deque[tuple[float, int]] = deque(maxlen=4)
        """A time and the free bytes, once a day."""

    async def run(self, folder: Path, age_s: Callable[[], float]) -> None:
        """`age_s` is the time that the log's rounds stand for."""
        while True:
            with suppress(OSError):
                free_bytes, own_bytes = await asyncio.to_thread(_measure, folder)
                self.note(time.monotonic(), free_bytes, own_bytes, age_s())
            await asyncio.sleep(LOOK_S)

    def note(self, now_s: float, free_bytes: int, own_bytes: int, age_s: float) -> None:
        """It goes by its folder's mean growth, or by what the disk has lost on each of the last days."""
        if not self._daily or now_s - self._daily[-1][0] >= DAY_S:
            self._daily.append((now_s, free_bytes))
        losses = [(old[1] - new[1]) * DAY_S / (new[0] - old[0]) for old, new in pairwise(self._daily)]
        growth = max(own_bytes / max(age_s / DAY_S, YOUNG_DAYS), min(losses) if len(losses) > 1 else 1, 1)
        days = int(max(free_bytes - RESERVE_BYTES, 0) / growth)
        is_low = days < (CALM_DAYS if self.space and self.space.is_low else WARN_DAYS)
        self.space = DiskSpace(free_bytes, days, is_low)


def _measure(folder: Path) -> tuple[int, int]:
    own_bytes = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with suppress(FileNotFoundError):
                own_bytes += Path(parent, name).stat().st_size
    return shutil.disk_usage(folder).free, own_bytes
