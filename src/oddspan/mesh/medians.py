"""A sensor's part in the archive: the open block's readings in RAM, and a week of medians in flash.

In its turn it sends the last day's medians as a note, which nobody confirms. Its gateway knows the turns, and
orders what has not come. So the sensor need not remember what it has sent.
"""

from array import array
from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np
from msgspec import Struct

from oddspan.medians.rule import CELSIUS_STEP, MOST_STEPS, half_steps
from oddspan.mesh.config.letters import Calibration
from oddspan.mesh.median_notes import (
    DAY_BLOCKS,
    KEPT_BLOCKS,
    DailyTurns,
    MedianRun,
    SensorMedian,
    ordered_after,
)
from oddspan.mesh.unordered import PACKED_BYTES, pack_unordered, unpack_unordered
from oddspan.protocol.medians import MedianGap, RoundBlocks

_NOTE_BYTES: Final = 64
"""A note of so many fits a cell beside the round's values."""
_FRESH_READINGS: Final = 128
_MEDIAN_BYTES: Final = 12
_KEPT_STRETCHES: Final = 16
"""The medians of older ones have been saved, and those stand."""


class StepCounts:
    """A block's steps without their order."""

    __slots__ = ("_fresh", "_packed")

    def __init__(self, fresh: bytes = b"", packed: bytes = b"") -> None:
        self._fresh, self._packed = array("i", fresh), packed

    def dump(self) -> tuple[bytes, bytes]:
        return self._fresh.tobytes(), self._packed

    @property
    def size(self) -> int:
        return _FRESH_READINGS * self._fresh.itemsize + len(self._packed)

    def add(self, steps: int) -> bool:
        """Returns whether it had room."""
        if len(self._fresh) < _FRESH_READINGS and -(2**31) <= steps < 2**31:
            self._fresh.append(steps)
            return True
        self._fresh, self._packed = array("i"), pack_unordered([*self._steps(), steps])
        return len(self._packed) <= PACKED_BYTES

    def _steps(self) -> list[int]:
        return [*unpack_unordered(self._packed), *self._fresh]

    def __len__(self) -> int:
        return len(self._steps())

    def median(self) -> int | None:
        """In half steps."""
        steps = self._steps()
        return int(half_steps(np.array(steps, np.float64)[:, None])[0]) if steps else None


class BlockStretch(NamedTuple):
    """Blocks in which a sensor has read, one after another."""

    first: int
    last: int
    first_round: int
    last_round: int
    """Those in which it began these two."""


class MedianFlash(Struct, array_like=True):
    resolution: float
    """As installed. A calibration has its own."""
    medians: list[SensorMedian] = []
    read_out: int | None = None
    """The last block that was taken by cable."""
    first: int | None = None
    """The block in which it first sampled."""
    stretches: list[BlockStretch] = []
    """In the order of their rounds. A new one begins whenever the date jumps, forward or back."""


class OpenBlock(Struct, array_like=True):
    """A `MedianKeeper`'s RAM. Only the simulator saves it, as its own restart cuts no sensor's power."""

    next: int
    block: int
    versions: tuple[int, int] | None
    values: tuple[bytes, bytes]
    celsius: tuple[bytes, bytes]
    last: tuple[float, float]


class MedianKeeper:
    __slots__ = (
        "_block",
        "_celsius",
        "_flash",
        "_last",
        "_next",
        "_order",
        "_turn",
        "_turns",
        "_values",
        "_versions",
    )

    def __init__(self, flash: MedianFlash, round_slots: int) -> None:
        self._flash, self._turns = flash, DailyTurns.of(round_slots)
        self._next, self._block = 0, 0
        """The round that it expects, and the block of the one before."""
        self._versions: tuple[int, int] | None = None
        """The first and the last under which it has read the open block. None if that has its row."""
        self._values, self._celsius = StepCounts(), StepCounts()
        self._last = 0.0, 0.0
        """Its value and temperature in that round."""
        self._turn = -1
        self._order: int | None = None

    @property
    def size(self) -> int:
        """In bytes."""
        return self._values.size + self._celsius.size + _MEDIAN_BYTES * len(self._flash.medians)

    def dump(self) -> OpenBlock | None:
        counts = self._values.dump(), self._celsius.dump()
        return OpenBlock(self._next, self._block, self._versions, *counts, self._last) if self._next else None

    def load(self, own: OpenBlock) -> None:
        self._next, self._block, self._versions, self._last = own.next, own.block, own.versions, own.last
        self._values, self._celsius = StepCounts(*own.values), StepCounts(*own.celsius)

    def take(
        self, value: float, celsius: float, blocks: RoundBlocks, calibration: Calibration | None
    ) -> None:
        """Call this in every round that it samples. Either figure may be NaN."""
        number, _, block, after = blocks
        version, step = (
            (calibration.version, calibration.resolution) if calibration else (0, self._flash.resolution)
        )
        is_next = number == self._next and block >= self._block
        if not (is_next and block == self._block and number):
            is_replayed = (number + 1, block) == (self._next, self._block)
            if is_replayed and np.array_equal((value, celsius), self._last, equal_nan=True):
                return
            if is_next and self._versions:  # The rounds have paused, so it could not foresee the block's end.
                self._keep(self._median(self._versions))
            self._begin(blocks, version, is_whole=is_next or not number)
        self._next, self._block, self._last = number + 1, block, (value, celsius)
        if not (step and self._versions):
            return
        if version != self._versions[1]:
            self._versions = self._versions[0], version
        if abs(steps := value / step) < MOST_STEPS and not (
            self._values.add(round(steps))
            and (celsius != celsius or self._celsius.add(round(celsius / CELSIUS_STEP)))
        ):
            self._keep(SensorMedian(block, version, gap=MedianGap.NO_ROOM))
        elif after != block:
            self._keep(self._median(self._versions))

    def _begin(self, blocks: RoundBlocks, version: int, is_whole: bool) -> None:
        """A round that it has missed costs that round's block. So do readings that it has dropped.

        Replayed rounds take the place of the first ones, but rounds that are dated earlier come on top.
        """
        flash, medians = self._flash, self._flash.medians
        while medians and medians[-1].block > blocks.block:
            medians.pop()
        if flash.read_out is not None and flash.read_out > blocks.block:
            flash.read_out = medians[-1].block if medians else None
        flash.first = blocks.block if flash.first is None else flash.first
        for missed in () if is_whole else (min(flash.first, blocks.before), blocks.before):
            if not medians or medians[-1].block < missed:
                gap = MedianGap.NO_CLOCK if self._next else MedianGap.RESTARTED
                self._keep(SensorMedian(missed, version, gap=gap))
        self._values, self._celsius = StepCounts(), StepCounts()
        self._versions = None if medians and medians[-1].block == blocks.block else (version, version)
        self._note_block(blocks.round, blocks.block)
        if self._versions and any(each.first <= blocks.block <= each.last for each in flash.stretches[:-1]):
            self._keep(SensorMedian(blocks.block, version, gap=MedianGap.REVISED))

    def _note_block(self, number: int, block: int) -> None:
        stretches = [each for each in self._flash.stretches if each.first_round < number]
        own = stretches[-1] if stretches else None
        if own and own.first <= block <= own.last + 1 and (block >= own.last or number <= own.last_round):
            stretches[-1] = own if block == own.last else own._replace(last=block, last_round=number)
        else:
            stretches.append(BlockStretch(block, block, number, number))
        self._flash.stretches = stretches[-_KEPT_STRETCHES:]

    def _median(self, versions: tuple[int, int]) -> SensorMedian:
        head = self._block, versions[0], versions[1] - versions[0]
        if (value := self._values.median()) is None:
            return SensorMedian(*head, MedianGap.NO_READING)
        return SensorMedian(*head, MedianGap.NONE, value, self._celsius.median())

    def _keep(self, median: SensorMedian) -> None:
        self._flash.medians[:] = *self._flash.medians[1 - KEPT_BLOCKS :], median
        self._versions, self._values, self._celsius = None, StepCounts(), StepCounts()

    def order(self, codes: Sequence[int]) -> list[int]:
        """Takes its own out of a parcel's orders, and returns the others."""
        self._order = next((code for code in codes if code < 0), self._order)
        return [code for code in codes if code >= 0]

    def note(self, sensor: int, number: int) -> bytes | None:
        """Call this in each round in which it can be heard."""
        if self._turn < number:
            self._turn = self._turns.next(sensor, number)
        medians, order, self._order = self._flash.medians, self._order, None
        if order is not None:
            first = self._place_after(ordered_after(order))
        elif number == self._turn and medians:
            first = max(0, len(medians) - DAY_BLOCKS)
        else:
            return None
        is_owed = first > self._place_after(self._flash.read_out)
        since, stop = medians[first - 1].block if is_owed else None, len(medians)
        while len(body := MedianRun(medians[first:stop], since, stop < len(medians)).encode()) > _NOTE_BYTES:
            stop -= 1
        return body

    def _place_after(self, block: int | None) -> int:
        return 0 if block is None else sum(each.block <= block for each in self._flash.medians)

    def read_out(self) -> MedianRun:
        """By cable: all that has not been read out before."""
        flash = self._flash
        note = MedianRun(flash.medians[self._place_after(flash.read_out) :], flash.read_out)
        flash.read_out = flash.medians[-1].block if flash.medians else None
        return note

    def so_far(self) -> tuple[SensorMedian, int] | None:
        """By cable: the median of the open block, and the number of its readings."""
        return (self._median(self._versions), len(self._values)) if self._versions else None
