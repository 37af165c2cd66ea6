"""A table of rounds by sensors in a file, which keeps the record nearest to each round.

The file is sparse: a cell that was never written has nearness 0, and is no reading.
"""

from collections.abc import Callable, Iterable, Iterator
from itertools import chain
from typing import IO, Final

import numpy as np
from numpy.typing import NDArray

from oddspan.readings.cache import Scratch

BLOCK_CELLS: Final = 2**16
"""Cells within one such block are stored with one read and one write."""
REGION_CELLS: Final = 2**19
SPARSE: Final = 8
"""Records are scattered if they span this many cells each."""

Rounding = Callable[[NDArray[np.float64], NDArray[np.int64]], NDArray[np.float64]]
"""Of values, given the indices of the records that they are compared with."""


class Clash(ValueError):
    """Two records of one sensor have the same time and different values."""

    def __init__(self, index: int) -> None:
        self.index = index


def cell_type(timed: bool) -> np.dtype[np.void]:
    return np.dtype([("nearness", "<u4" if timed else "u1"), ("value", "<f8")])


def values_of(cells: NDArray[np.void]) -> NDArray[np.float64]:
    return np.where(cells["nearness"] > 0, cells["value"], np.nan)


class Cells:
    def __init__(self, file: IO[bytes], timed: bool) -> None:
        self._file, self.dtype = file, cell_type(timed)
        self.passed_over = 0

    def values(self, start: int, count: int) -> NDArray[np.float64]:
        return values_of(self._read(start, count))

    def put(
        self,
        places: NDArray[np.int64],
        nearness: NDArray[np.uint32] | int,
        values: NDArray[np.float64],
        rounded: Rounding = lambda values, at: values,
    ) -> None:
        """A record that, once `rounded`, is stored already counts once. Raises Clash."""
        cells = np.zeros(len(places), self.dtype)
        cells["nearness"], cells["value"] = nearness, values
        order = np.arange(len(places))
        if not (places[1:] > places[:-1]).all():
            order = self._nearest(places, cells, rounded)
            places, cells = places[order], cells.take(order)
        high = 0
        while (low := high) < len(places):
            high = int(places.searchsorted((places[low] // BLOCK_CELLS + 1) * BLOCK_CELLS))
            start, new = int(places[low]), cells[low:high]
            offsets = places[low:high] - start
            block = self._read(start, int(offsets[-1]) + 1)
            if (taken := block["nearness"][offsets] > 0).any():
                old = block[offsets]
                self._compare(old[taken], new[taken], order[low:high][taken], rounded)
                new = np.where(new["nearness"] > old["nearness"], new, old)
            block.put(offsets, new)
            self._file.seek(start * self.dtype.itemsize)
            self._file.write(block.view(np.uint8).data)
            self._file.flush()

    def _nearest(
        self, places: NDArray[np.int64], cells: NDArray[np.void], rounded: Rounding
    ) -> NDArray[np.int64]:
        """By rising place, the index of its nearest record."""
        order = np.argsort(places, kind="stable")
        if np.diff(places[order]).all():
            return order
        order = np.lexsort((~cells["nearness"], places))
        again = np.flatnonzero(np.diff(places[order]) == 0) + 1
        self._compare(cells[order[again - 1]], cells[order[again]], order[again], rounded)
        return np.delete(order, again)

    def _compare(
        self, old: NDArray[np.void], new: NDArray[np.void], indices: NDArray[np.int64], rounded: Rounding
    ) -> None:
        same_time = old["nearness"] == new["nearness"]
        with np.errstate(over="ignore"):
            clashing = same_time & (rounded(old["value"], indices) != rounded(new["value"], indices))
        if clashing.any():
            raise Clash(int(indices[clashing].min()))
        self.passed_over += int(np.count_nonzero(~same_time))

    def _read(self, start: int, count: int) -> NDArray[np.void]:
        size = count * self.dtype.itemsize
        data = _read_at(self._file, start * self.dtype.itemsize, size)
        return np.frombuffer(bytearray(data.ljust(size, b"\0")), self.dtype)


def by_region(batches: Iterable[NDArray[np.void]]) -> Iterator[NDArray[np.void]]:
    """The same records, which have a `place`, in batches that each touch a small part of the table.

    Each batch of a file that is sorted by sensor would rewrite the whole. So from the first that is
    scattered, they wait in a scratch file, in runs that are sorted by region.
    """
    remaining = filter(len, batches)
    for first in remaining:
        if np.ptp(first["place"]) > SPARSE * len(first) + BLOCK_CELLS:
            break
        yield first
    else:
        return
    with Scratch() as scratch:
        runs = []
        for run in _gathered(chain([first], remaining)):
            regions = run["place"] // REGION_CELLS
            runs.append(scratch.tell() + run.itemsize * np.append(0, np.bincount(regions).cumsum()))
            scratch.write(run.take(np.argsort(regions, kind="stable")).tobytes())
        scratch.flush()
        for region in range(max(map(len, runs)) - 1):
            spans = (run[region : region + 2] for run in runs if region + 1 < len(run))
            parts = (_read_at(scratch, low, high - low) for low, high in spans if low < high)
            yield from _gathered(np.frombuffer(part, first.dtype) for part in parts)


def _read_at(file: IO[bytes], start: int, size: int) -> bytes:
    file.seek(start)
    return file.read(size)


def _gathered(parts: Iterable[NDArray[np.void]]) -> Iterator[NDArray[np.void]]:
    held, count = [], 0
    for part in parts:
        held.append(part)
        if (count := count + len(part)) >= REGION_CELLS:
            yield np.concatenate(held)
            held, count = [], 0
    if held:
        yield np.concatenate(held)
