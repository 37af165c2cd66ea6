"""A sensor's medians on the air: its turns, its notes, and the orders that ask again."""

import math
from collections.abc import Sequence
from itertools import accumulate, pairwise
from typing import Final, NamedTuple

from oddspan.detect.bits import Reader, Writer, unzigzag, zigzag
from oddspan.errors import DecodeError
from oddspan.protocol.medians import BLOCK_MS, MedianGap
from oddspan.protocol.radio import SLOTS_PER_SECOND

DAY_BLOCKS: Final = 6
KEPT_BLOCKS: Final = 7 * DAY_BLOCKS + 1
"""A week, and one more, as a block may end while the week is sent."""
_BLOCK_SLOTS: Final = BLOCK_MS * SLOTS_PER_SECOND // 1000
_FIRST_BITS: Final = 11
_BLOCK_BITS: Final = 18
"""With so many, the number of any block until the year 2029 takes 19 bits, and then 21."""


class DailyTurns(NamedTuple):
    """Each sensor sends once a day, and the sensors follow each other round by round."""

    first: int
    """The round by which every sensor has a block to send."""
    day_rounds: int

    @staticmethod
    def of(round_slots: int) -> "DailyTurns":
        return DailyTurns(-(-_BLOCK_SLOTS // round_slots), max(1, DAY_BLOCKS * _BLOCK_SLOTS // round_slots))

    def next(self, sensor: int, number: int) -> int:
        """Its first turn from this round on."""
        number = max(number, self.first)
        return number + (sensor + self.first - number) % self.day_rounds


class SensorMedian(NamedTuple):
    block: int
    version: int
    """Of its calibration, in the block's first round."""
    letters: int = 0
    """By how much that rose within the block."""
    gap: MedianGap = MedianGap.NONE
    value: int = 0
    celsius: int | None = None
    """These two are in half steps."""


class MedianRun(NamedTuple):
    medians: Sequence[SensorMedian]
    """They follow each other in the sensor's flash."""
    since: int | None = None
    """The block of the one before them, unless the sensor owes none that is earlier."""
    more: bool = False
    """Later ones did not fit."""

    def encode(self) -> bytes:
        if not (medians := self.medians):
            return b""
        out, first = Writer(), medians[0]
        out.flag(self.more)
        out.number(len(medians) - 1, 3)
        out.signed(first.block, _BLOCK_BITS)
        out.number(0 if self.since is None else first.block - self.since, 1)
        out.number(first.version)
        out.flag(is_warm := first.celsius is not None)
        heads = [(*each[:4], each.celsius is not None) for each in medians]
        out.flag(is_plain := heads == _plain(first.block, first.version, is_warm, len(heads)))
        for before, each in () if is_plain else pairwise([first, *medians]):
            out.number(each.block - before.block)
            out.signed(each.version - before.version)
            out.number(each.letters)
            out.number(each.gap)
            out.flag(each.celsius is not None)
        _write_series(out, [each.value for each in medians if not each.gap])
        _write_series(out, [each.celsius for each in medians if each.celsius is not None])
        return out.to_bytes()

    @staticmethod
    def decode(body: bytes) -> "MedianRun":
        if not body:
            return MedianRun(())
        source = Reader(body)
        more, count, block = source.flag(), source.number(3) + 1, source.signed(_BLOCK_BITS)
        since = block - step if (step := source.number(1)) else None
        if count > KEPT_BLOCKS + 1:
            raise DecodeError("a note has more medians than a sensor keeps")
        version, is_warm = source.number(), source.flag()
        heads = _plain(block, version, is_warm, count) if source.flag() else []
        while len(heads) < count:
            block, version = block + source.number(), version + source.signed()
            letters, gap = source.number(), source.number()
            if version < 0 or gap >= len(MedianGap):
                raise DecodeError("a median has no such version or gap")
            heads.append((block, version, letters, MedianGap(gap), source.flag()))
        values = iter(_read_series(source, sum(not head[3] for head in heads)))
        warmth = iter(_read_series(source, sum(head[4] for head in heads)))
        medians = [
            SensorMedian(*head[:4], 0 if head[3] else next(values), next(warmth) if head[4] else None)
            for head in heads
        ]
        return MedianRun(medians, since, more)


def _plain(
    block: int, version: int, is_warm: bool, count: int
) -> list[tuple[int, int, int, MedianGap, bool]]:
    """Nearly every note has such blocks."""
    return [(block + place, version, 0, MedianGap.NONE, is_warm) for place in range(count)]


def _write_series(out: Writer, values: list[int]) -> None:
    """A thermometer that counts tenths of a degree gives a common factor, which saves three bits of each."""
    if values:
        out.number((factor := math.gcd(*values) or 1) - 1)
        out.signed(values[0] // factor, _FIRST_BITS)
        out.rice([zigzag((each - before) // factor) for before, each in pairwise(values)])


def _read_series(source: Reader, count: int) -> list[int]:
    if not count:
        return []
    factor, first = source.number() + 1, source.signed(_FIRST_BITS)
    return [factor * each for each in accumulate(map(unzigzag, source.rice(count - 1)), initial=first)]


def order_for(after: int | None) -> int:
    """For the medians after this block, or for all. It travels among spans' codes, which are not negative."""
    return -1 if after is None else -2 - zigzag(after)


def ordered_after(order: int) -> int | None:
    return None if order == -1 else unzigzag(-2 - order)
