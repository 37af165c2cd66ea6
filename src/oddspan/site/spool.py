"""A readings file in any order and layout, copied to a file of steps with a row for each round.

The site's file is read once, in batches, and a host then fetches its part of one row each round. The copy
is sparse: a cell that was never written reads as absent. A `Contents` and its length follow the last row.
"""

import os
import weakref
from collections.abc import Sequence
from datetime import datetime
from itertools import pairwise
from typing import IO, Final

import numpy as np
from msgspec import Struct, msgpack
from numpy.typing import ArrayLike, NDArray

from oddspan.errors import UserError
from oddspan.site import limits
from oddspan.site.model import Readings, to_steps
from oddspan.site.roster import some
from oddspan.site.sources import Batch, Source

CELL: Final = np.dtype([("state", "u1"), ("steps", "<i4")])
ABSENT, OUT_OF_RANGE, READING = range(3)
BLOCK_CELLS: Final = 2**16
"""Cells within one such block are stored with one read and one write."""


class Contents(Struct):
    rounds: int
    start: datetime | None
    interval_s: float
    notices: list[str]


def _read(file: IO[bytes], start: int, count: int) -> NDArray[np.void]:
    size = count * CELL.itemsize
    return np.frombuffer(os.pread(file.fileno(), size, start * CELL.itemsize).ljust(size, b"\0"), CELL)


class Spool:
    def __init__(self, file: IO[bytes], sensors: int) -> None:
        weakref.finalize(self, file.close)
        self._file, self._sensors = file, sensors
        file.seek(-8, os.SEEK_END)
        size = int.from_bytes(file.read(8))
        file.seek(-8 - size, os.SEEK_END)
        self.contents = msgpack.decode(file.read(size), type=Contents)

    def readings(self, nodes: ArrayLike) -> Readings:
        numbers = np.asarray(nodes, np.int64)
        is_sensor = numbers < self._sensors
        sensors = numbers[is_sensor]
        first, last = (int(sensors.min()), int(sensors.max())) if len(sensors) else (0, 0)

        def in_round(number: int) -> NDArray[np.float64]:
            steps = np.full(len(numbers), np.nan)
            if number < self.contents.rounds:
                cells = _read(self._file, number * self._sensors + first, last + 1 - first)
                steps[is_sensor] = np.where(cells["state"] == READING, cells["steps"], np.nan)[
                    sensors - first
                ]
            return steps

        return in_round


class SpoolWriter:
    def __init__(
        self, source: Source, names: Sequence[str], zero: NDArray[np.float64], resolution: NDArray[np.float64]
    ) -> None:
        self._source, self._names, self._zero, self._resolution = source, names, zero, resolution
        self._rounds = 0
        self._out_of_range = 0
        self._first_out_of_range = ""
        self._sensor_heard = np.zeros(len(zero), bool)
        self._round_heard = np.zeros(limits.MAX_ROUNDS, bool)

    def write(self, file: IO[bytes]) -> None:
        for batch in self._source.batches():
            self._count_rounds(batch)
            self._add(file, batch)
        if not self._rounds:
            raise UserError(f"{self._source.path} has no readings")
        source = self._source
        contents = msgpack.encode(Contents(self._rounds, source.start, source.interval_s, self._notices()))
        file.seek(self._rounds * len(self._zero) * CELL.itemsize)
        file.write(contents + len(contents).to_bytes(8))

    def _notices(self) -> list[str]:
        notices = list(self._source.notices)
        if silent := self._rounds - np.count_nonzero(self._round_heard[: self._rounds]):
            notices.append(f"rounds in which no sensor has a reading: {silent:,} of {self._rounds:,}")
        if self._out_of_range:
            notices.append(
                f"{self._out_of_range:,} infinite or beyond 32 bits of steps, and so no reading; "
                f"the first is {self._first_out_of_range}"
            )
        if not self._sensor_heard.all():
            notices.append(f"sensors with no reading in any round: {some(self._names, ~self._sensor_heard)}")
        return notices

    def _count_rounds(self, batch: Batch) -> None:
        last = int(batch.rounds.argmax())
        self._rounds = max(self._rounds, int(batch.rounds[last]) + 1)
        if self._rounds * len(self._zero) > limits.MAX_READINGS:
            size = f"{self._rounds:,} rounds of {len(self._zero):,} sensors"
            raise self._source.error(
                batch.rows[last], f"{size} pass the limit of {limits.MAX_READINGS:,} readings"
            )

    def _add(self, file: IO[bytes], batch: Batch) -> None:
        # An empty cell clashes with nothing, so loggers that each fill their own columns can share a file.
        stated = ~np.isnan(batch.values)
        rows, sensors = np.nonzero(stated)[0], np.broadcast_to(batch.sensors, stated.shape)[stated]
        rounds = batch.rounds[rows]
        steps = to_steps(batch.values[stated], self._zero[sensors], self._resolution[sensors])
        good = ~np.isnan(steps)
        if not good.all() and not self._out_of_range:
            self._first_out_of_range = (
                f"{self._names[sensors[good.argmin()]]} in row {batch.rows[rows[good.argmin()]]}"
            )
        self._out_of_range += len(good) - int(np.count_nonzero(good))
        self._sensor_heard[sensors[good]] = True
        self._round_heard[rounds[good]] = True
        cells = np.zeros(len(rows), CELL)
        cells["state"], cells["steps"] = np.where(good, READING, OUT_OF_RANGE), np.where(good, steps, 0)
        if (twice := _store(file, rounds * len(self._zero) + sensors, cells)) is not None:
            cause = f"duplicate reading of {self._names[sensors[twice]]!r} for round {rounds[twice]}"
            if self._source.timed:
                cause += f"; its times must be a round ({self._source.round_seconds} s) apart, seconds shown"
            raise self._source.error(batch.rows[rows[twice]], cause)


def _store(file: IO[bytes], places: NDArray[np.int64], cells: NDArray[np.void]) -> int | None:
    """Store cells, or return the index of one whose place is taken already."""
    order = np.argsort(places, kind="stable")
    places, cells = places[order], cells.take(order)
    if len(repeats := np.flatnonzero(np.diff(places) == 0)):
        return int(order[repeats + 1].min())
    for low, high in pairwise(np.flatnonzero(np.diff(places // BLOCK_CELLS, prepend=-1, append=-1)).tolist()):
        start = int(places[low])
        offsets = places[low:high] - start
        block = _read(file, start, int(offsets[-1]) + 1).copy()
        if (taken := block["state"][offsets] != ABSENT).any():
            return int(order[low:high][taken].min())
        block.put(offsets, cells[low:high])
        file.seek(start * CELL.itemsize)
        file.write(block.tobytes())
        file.flush()
    return None
