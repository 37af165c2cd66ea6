"""Some sensors' readings, copied from a file in any order to a scratch file in the order of rounds.

A process reads the site's file once, keeps its own sensors' steps on disk, and fetches a row each round.
The scratch file has no name and is sparse: a cell that was never written reads as absent.
"""

import os
import tempfile
import weakref
from collections.abc import Sequence
from itertools import pairwise
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.site import limits
from oddspan.site.model import to_steps
from oddspan.site.sources import Batch, Source

CELL: Final = np.dtype([("state", "u1"), ("steps", "<i4")])
ABSENT, EMPTY, READING = range(3)
BLOCK_CELLS: Final = 2**16
"""Cells within one such block are stored with one read and one write."""


class Spool:
    def __init__(
        self,
        source: Source,
        nodes: NDArray[np.int64],
        names: Sequence[str],
        zero: NDArray[np.float64],
        resolution: NDArray[np.float64],
    ) -> None:
        self._source, self._names, self._zero, self._resolution = source, names, zero, resolution
        self._sensors = np.unique(nodes[nodes < len(zero)])
        self._width = len(self._sensors) + 1
        """The last cell of a row stays absent, and answers for gateways."""
        self._column = np.full(len(names), self._width - 1)
        self._column[self._sensors] = np.arange(len(self._sensors))
        self._order = self._column[nodes]
        self.rounds = 0
        self.out_of_range = 0
        self.first_out_of_range = ""
        self.has_reading = np.zeros(len(zero), bool)
        self.round_has_reading: set[int] = set()
        wanted = self._column[: len(zero)] < self._width - 1
        try:
            self._file = tempfile.TemporaryFile()  # noqa: SIM115
            weakref.finalize(self, self._file.close)
            for batch in source.batches(wanted):
                self._add(batch, wanted)
        except OSError as error:
            folder = tempfile.gettempdir()
            raise UserError(f"readings cannot be copied to {folder}: {error.strerror}; set TMPDIR") from None

    def __call__(self, number: int) -> NDArray[np.float64]:
        cells = self._read(number * self._width, self._width)[self._order]
        return np.where(cells["state"] == READING, cells["steps"], np.nan)

    def _read(self, start: int, count: int) -> NDArray[np.void]:
        cells = np.zeros(count, CELL)
        os.preadv(self._file.fileno(), [cells.view(np.uint8).data], start * CELL.itemsize)
        return cells

    def _add(self, batch: Batch, wanted: NDArray[np.bool_]) -> None:
        self._count_rounds(batch)
        sensors = np.broadcast_to(batch.sensors, batch.values.shape)
        keep = wanted[sensors]
        rows, sensors, values = np.nonzero(keep)[0], sensors[keep], batch.values[keep]
        if not len(rows):
            return
        steps = to_steps(values, self._zero[sensors], self._resolution[sensors])
        good, stated = ~np.isnan(steps), ~np.isnan(values)
        if (beyond := stated & ~good).any():
            first = beyond.argmax()
            self.out_of_range += int(beyond.sum())
            self.first_out_of_range = self.first_out_of_range or (
                f"{self._names[sensors[first]]} in row {batch.rows[rows[first]]}"
            )
        self.has_reading[sensors[good]] = True
        self.round_has_reading.update(
            np.flatnonzero(np.bincount(batch.rounds[rows[good]] - batch.rounds.min())) + batch.rounds.min()
        )
        cells = np.zeros(len(rows), CELL)
        cells["state"], cells["steps"] = np.where(good, READING, EMPTY), np.where(good, steps, 0)
        # An empty cell clashes with nothing, so loggers that each fill their own columns can share a file.
        places = (batch.rounds[rows] * self._width + self._column[sensors])[stated]
        if (twice := self._write(places, cells[stated])) is not None:
            row, sensor = rows[stated][twice], sensors[stated][twice]
            cause = f"duplicate reading of {self._names[sensor]!r} for round {batch.rounds[row]}"
            if self._source.timed:
                cause += f"; its times must be a round ({self._source.round_seconds} s) apart, seconds shown"
            raise self._source.error(batch.rows[row], cause)

    def _count_rounds(self, batch: Batch) -> None:
        last = int(batch.rounds.argmax())
        self.rounds = max(self.rounds, int(batch.rounds[last]) + 1)
        if self.rounds * len(self._zero) > limits.MAX_READINGS:
            size = f"{self.rounds:,} rounds of {len(self._zero):,} sensors"
            raise self._source.error(
                batch.rows[last], f"{size} pass the limit of {limits.MAX_READINGS:,} readings"
            )

    def _write(self, places: NDArray[np.int64], cells: NDArray[np.void]) -> int | None:
        """Store cells, and return the index of one whose place was taken already."""
        order = np.argsort(places, kind="stable")
        places, cells = places[order], cells[order]
        if len(repeats := np.flatnonzero(np.diff(places) == 0)):
            return int(order[repeats + 1].min())
        blocks = places // BLOCK_CELLS
        edges = np.flatnonzero(np.diff(blocks, prepend=-1, append=-1)).tolist() if len(places) else []
        for low, high in pairwise(edges):
            start = int(places[low])
            offsets = places[low:high] - start
            block = self._read(start, int(offsets[-1]) + 1)
            if (taken := block["state"][offsets] != ABSENT).any():
                return int(order[low:high][taken].min())
            block[offsets] = cells[low:high]
            self._file.seek(start * CELL.itemsize)
            self._file.write(block.tobytes())
            self._file.flush()
        return None
