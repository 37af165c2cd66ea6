"""Readings that are kept only for their median. Sorted and counted, they take a few bits each."""

from collections import Counter
from collections.abc import Iterable
from typing import Final

from oddspan.detect.bits import Reader, Writer

PACKED_BYTES: Final = 1800
"""Any 480 numbers of 32 bits fit in so many, as do any 500 different ones with however many copies."""


def pack_unordered(numbers: Iterable[int]) -> bytes:
    if not (counts := Counter(numbers)):
        return b""
    out = Writer()
    out.rising(counts)
    out.rice([counts[each] - 1 for each in sorted(counts)])
    return out.to_bytes()


def unpack_unordered(packed: bytes) -> list[int]:
    if not packed:
        return []
    distinct = (source := Reader(packed)).rising()
    copies = source.rice(len(distinct))
    return [each for each, more in zip(distinct, copies, strict=True) for _ in range(more + 1)]
