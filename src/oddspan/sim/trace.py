"""A row for each slot in which a radio was on, handed over one round at a time."""

from array import array
from collections.abc import Callable, Sequence
from typing import Final

import numpy as np
from numpy.typing import NDArray

ACTIONS: Final = ("send", "listen", "scan")
SEND, LISTEN, SCAN = range(3)
ACKS: Final = ("sent", "got", "missed")
ACK_SENT, ACK_GOT, ACK_MISSED = range(3)
NONE: Final = -1
"""Stands for null in `peer`, `payload` and `ack`."""

COLUMNS: Final = ("slot", "node", "action", "frequency", "peer", "payload", "ack")
ROW: Final = np.dtype(list(zip(COLUMNS, ("i4", "i4", "i1", "i1", "i4", "i1", "i1"), strict=True)))
Rows = NDArray[np.void]


class Trace:
    """`sink` gets a round's number and its rows, by slot and node. Slots in rows count from its start."""

    def __init__(self, sink: Callable[[int, Rows], None]) -> None:
        self._sink = sink
        self._frames = array("q")
        self._idle_cells = array("q")
        self._idle_listens = array("q")
        self._idle_scans = array("q")

    def frame(
        self, slot: int, node: int, action: int, frequency: int, peer: int, size: int, ack: int
    ) -> None:
        self._frames.extend((slot, node, action, frequency, peer, size, ack))

    def idle_listen(self, node: int, base: int, cells: Sequence[int]) -> None:
        self._idle_cells.extend(cells)
        self._idle_listens.extend((node, base, len(cells)))

    def idle_scan(self, node: int, start: int, slots: int, frequency: int) -> None:
        self._idle_scans.extend((node, start, slots, frequency))

    def close_round(self, round: int, start_slot: int) -> None:
        frames = _drain(self._frames, 7)
        (cells,) = _drain(self._idle_cells, 1)
        node, base, count = _drain(self._idle_listens, 3)
        listens = _idle(np.repeat(base, count) + (cells >> 4), np.repeat(node, count), LISTEN, cells & 15)
        node, start, count, frequency = _drain(self._idle_scans, 4)
        slots = np.repeat(start - (np.cumsum(count) - count), count) + np.arange(count.sum())
        scans = _idle(slots, np.repeat(node, count), SCAN, np.repeat(frequency, count))
        columns = np.concatenate([frames, listens, scans], axis=1)
        columns[0] -= start_slot
        columns = columns[:, np.argsort(columns[0] << 32 | columns[1])]
        self._sink(round, np.asarray(np.rec.fromarrays(list(columns), dtype=ROW), ROW))


def _drain(values: "array[int]", width: int) -> NDArray[np.int64]:
    columns = np.array(values, np.int64).reshape(-1, width).T
    del values[:]
    return columns


def _idle(
    slots: NDArray[np.int64], nodes: NDArray[np.int64], action: int, frequencies: NDArray[np.int64]
) -> NDArray[np.int64]:
    columns = np.full((len(COLUMNS), len(slots)), NONE, np.int64)
    columns[0], columns[1], columns[2], columns[3] = slots, nodes, action, frequencies
    return columns
