"""Ranges of sensors, filed so that an index finds those which hold one sensor.

A run of absence, or its alarm, can hold millions of sensors. It is filed under the aligned power-of-two
blocks that tile its range, at most two of each size. A sensor lies in one block of each size, so its history
is a few look-ups.
"""

from collections.abc import Iterator


def blocks_tiling(start: int, stop: int) -> Iterator[int]:
    while start < stop:
        fits = 1 << (stop - start).bit_length() - 1
        size = min(start & -start or fits, fits)
        yield _block(start, size)
        start += size


def blocks_holding(sensor: int, sensors: int) -> list[int]:
    return [_block(sensor >> level << level, 1 << level) for level in range(sensors.bit_length())]


def _block(start: int, size: int) -> int:
    """Twice its middle, which no other aligned block shares."""
    return 2 * start + size
