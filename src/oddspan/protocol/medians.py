"""Sensors' medians on their way to the archive. docs/archive.md says what a median is.

A peer repeats a batch until a station says that the pair has saved it. A batch is named by its content, so
it may come any number of times, from any peer, and to any station.
"""

from collections.abc import Iterable
from enum import IntEnum
from functools import cached_property
from hashlib import blake2b
from typing import Annotated, Final, NamedTuple

from msgspec import Meta, Struct, msgpack

BLOCK_MS: Final = 4 * 3600 * 1000
"""Block n is the four hours from the Unix time `n * BLOCK_MS`, so blocks begin at 00:00, 04:00, ... UTC."""
MOST_ROWS: Final = 20_000
"""Of one batch."""


class MedianGap(IntEnum):
    """Why a sensor has no median for a block. The archive stores these numbers."""

    NONE = 0
    NO_READING = 1
    """Its gauge gave none."""
    RESTARTED = 2
    """It was off for some of the block, or lost the block's readings in a reboot."""
    NO_CLOCK = 3
    """It was looking for the time in some of the block's rounds, and took no reading in those."""
    REVISED = 4
    """A revision gave it another baseline, channel or resolution, so the block may mix two gauges."""
    NO_ROOM = 5
    """Some of its readings were no longer kept, or were too many and too scattered for its memory."""


class RoundBlocks(NamedTuple):
    """The blocks in which a round lies, and the rounds on either side."""

    round: int
    before: int
    block: int
    after: int


class MedianRow(NamedTuple):
    sensor: Annotated[int, Meta(ge=0, lt=2**31)]
    block: Annotated[int, Meta(ge=-(2**23), lt=2**25)]
    value: float | None
    """Raw, in the unit that its channel has under `revision`. None exactly if there is a `gap`."""
    temperature: float | None
    """In °C. None if it has no thermometer."""
    revision: Annotated[int, Meta(ge=0, lt=2**31)]
    """One under which the sensor had the channel and the baseline that it had throughout the block."""
    gap: MedianGap = MedianGap.NONE
    rank: Annotated[int, Meta(ge=0, lt=2**31)] = 0
    """Of two rows for one sensor and block the higher rank stands, and of equals the first saved.

    medians/rule.py gives the ranks, so that a feed's late records replace an earlier median.
    """


class MedianBatch(Struct, frozen=True, array_like=True, dict=True):
    rows: Annotated[list[MedianRow], Meta(max_length=MOST_ROWS)]

    @cached_property
    def digest(self) -> bytes:
        """Its name in a receipt."""
        return blake2b(msgpack.encode(self.rows), digest_size=16).digest()


def in_batches(rows: Iterable[MedianRow]) -> list[MedianBatch]:
    every = list(rows)
    return [MedianBatch(every[first : first + MOST_ROWS]) for first in range(0, len(every), MOST_ROWS)]
