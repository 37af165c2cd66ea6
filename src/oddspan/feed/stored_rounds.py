"""A round as the table `rounds` has it. Only the cells that have a record are stored, or read for an arrival.

A *cell* is a column's place in one layer. Its key is the column times the number of layers, plus the layer.
"""

import sqlite3
import zlib
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.feed.spool import Layer
from oddspan.readings.sparse import pack_rising, unpack_rising

STORED: Final = np.dtype([("offset_s", "<f4"), ("value", "<f8")])
"""A sensor's record, and how long after the round's time it was taken. Both are NaN without one."""
CELL: Final = np.dtype([*STORED.descr, ("label", "<u2")])
NO_RECORD: Final = np.array((np.nan, np.nan, 0), CELL)
LAYERS: Final = len(Layer)
_RAW: Final = np.dtype((np.void, CELL.itemsize))
"""NumPy moves these ten times as fast as cells with fields."""

Cells = NDArray[np.void]
Chosen = NDArray[np.bool_]
Ints = NDArray[np.int64]


def packed(columns: Chosen) -> bytes:
    return zlib.compress(np.packbits(columns).tobytes().rstrip(b"\0"), 1, 9) if columns.any() else b""


def unpacked(bits: bytes, width: int) -> Chosen:
    if not bits:
        return np.zeros(width, bool)
    return np.unpackbits(np.frombuffer(zlib.decompress(bits), np.uint8), count=width).view(bool)


def no_records(count: int) -> Cells:
    """By column and layer."""
    return np.frombuffer(bytearray(NO_RECORD.tobytes()) * (count * LAYERS), CELL).reshape(count, LAYERS)


class SparseCells(NamedTuple):
    keys: Ints
    """They rise."""
    cells: Cells

    @staticmethod
    def decode(keys: bytes | None, labels: bytes | None, body: bytes | None) -> "SparseCells":
        """Until 0.5.0 every cell was stored, and so no keys were."""
        stored = np.frombuffer(body or b"", STORED)
        own = unpack_rising(keys) if keys and body else np.arange(len(stored))
        cells = np.zeros(len(stored), CELL)
        cells["offset_s"], cells["value"] = stored["offset_s"], stored["value"]
        if labels and body:
            cells["label"][own % LAYERS == Layer.READINGS] = np.frombuffer(zlib.decompress(labels), "<u2")
        return SparseCells(own, cells)

    def encode(self) -> tuple[bytes, bytes, bytes]:
        stored, labels = np.empty(len(self.cells), STORED), b""
        stored["offset_s"], stored["value"] = self.cells["offset_s"], self.cells["value"]
        if self.cells["label"].any():
            labels = zlib.compress(self.cells["label"][self.keys % LAYERS == Layer.READINGS].tobytes(), 1)
        return pack_rising(self.keys), labels, stored.tobytes()

    def table(self, width: int) -> Cells:
        """By column and layer. A revision may have added columns since they were stored."""
        table, count = no_records(width), np.searchsorted(self.keys, width * LAYERS)
        table.view(_RAW).reshape(-1)[self.keys[:count]] = self.cells.view(_RAW)[:count]
        return table

    def fill(self, table: Cells, columns: Ints) -> None:
        """Gives the table those of its `columns`."""
        if len(self.keys):
            wanted = (columns[:, None] * LAYERS + np.arange(LAYERS)).ravel()
            places = np.searchsorted(self.keys, wanted).clip(max=len(self.keys) - 1)
            found = self.keys[places] == wanted
            table.view(_RAW).reshape(-1)[found] = self.cells.view(_RAW)[places[found]]

    def joined(self, newer: "SparseCells") -> "SparseCells":
        if not len(self.keys):
            return newer
        keys, firsts = np.unique(np.concatenate([newer.keys, self.keys]), return_index=True)
        cells = np.concatenate([newer.cells.view(_RAW), self.cells.view(_RAW)])
        return SparseCells(keys, cells[firsts].view(CELL))


class _Row(NamedTuple):
    opened_s: float | None
    doubted: bytes
    stored: SparseCells


_NEW_ROW: Final = _Row(None, b"", SparseCells.decode(None, None, None))
_STORE: Final = """
INSERT INTO rounds (place, opened_s, touched_s, covered, doubted, unheard, keys, labels, cells)
VALUES (?1, ?2, ?3, x'', ?4, ?5, ?6, ?7, ?8) ON CONFLICT (place) DO UPDATE
SET opened_s = ?2, touched_s = ?3, doubted = ?4, keys = ?6, labels = ?7, cells = ?8, awaits = NULL
"""


class TouchedCells:
    """The columns of some rounds for which records have come. Each such pair has a *slot*, in their order."""

    def __init__(self, db: sqlite3.Connection, width: int, places: Ints, columns: Ints) -> None:
        self._db, self._width, self.places, self.columns = db, width, places, columns
        self.cells = no_records(len(places))
        """By slot and layer."""
        self.covered, self.doubted = np.zeros((2, len(places)), bool)
        self._rows: dict[int, _Row] = {}
        sql = "SELECT opened_s, covered, doubted, keys, labels, cells FROM rounds WHERE place = ?"
        for place, own in runs(places):
            for opened_s, covered, doubted, *blobs in db.execute(sql, (place,)):
                self._rows[place] = row = _Row(opened_s, doubted, SparseCells.decode(*blobs))
                row.stored.fill(self.cells[own], columns[own])
                self.covered[own] = unpacked(covered, width)[columns[own]]
                if doubted:
                    self.doubted[own] = unpacked(doubted, width)[columns[own]]

    def fixed(self, layer: int) -> Chosen:
        """A record that a verdict has covered never changes. A doubted one may not be that record."""
        return np.asarray(self.covered & ~self.doubted & ~np.isnan(self.cells["value"][:, layer]))

    def store(self, layer: int, slots: Ints, doubted: Chosen, now_s: float) -> None:
        """The cells of these rising `slots` have changed. `doubted` goes with them."""
        columns, nobody_heard = self.columns[slots], packed(np.ones(self._width, bool))
        keys, cells = columns * LAYERS + layer, self.cells.view(_RAW)[slots, layer].view(CELL)
        for place, own in runs(self.places[slots]):
            opened_s, bits, stored = self._rows.get(place, _NEW_ROW)
            stored = stored.joined(SparseCells(keys[own], cells[own]))
            if opened_s is None and (layer == Layer.READINGS or _has_readings(stored)):
                opened_s = now_s
            if doubted[own].any():
                by_column = unpacked(bits, self._width)
                by_column[columns[own][doubted[own]]] = True
                bits = packed(by_column)
            self._db.execute(_STORE, (place, opened_s, now_s, bits, nobody_heard, *stored.encode()))


def _has_readings(stored: SparseCells) -> bool:
    return not np.isnan(stored.cells["offset_s"][stored.keys % LAYERS == Layer.READINGS]).all()


def runs(places: Ints) -> list[tuple[int, slice]]:
    """Each of these places, which do not fall, with where it stands."""
    own, starts = np.unique(places, return_index=True)
    bounds = [*starts.tolist(), len(places)]
    return [*zip(own.tolist(), map(slice, bounds, bounds[1:]), strict=True)]
