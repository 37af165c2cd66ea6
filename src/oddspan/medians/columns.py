"""How a book of medians is stored: its tables, its sensors' columns, and a round's readings."""

import sqlite3
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.medians.rule import Floats, Ints
from oddspan.site.model import Site

CELL: Final = np.dtype([("value", "<f8"), ("celsius", "<f8")])
_FIRST_TABLES: Final = """
CREATE TABLE IF NOT EXISTS median_columns (number INTEGER PRIMARY KEY, sensor TEXT UNIQUE);
CREATE TABLE IF NOT EXISTS median_rounds (time_ms INTEGER, under BLOB, cells BLOB, UNIQUE (time_ms, under));
CREATE TABLE IF NOT EXISTS median_blocks (
    block INTEGER PRIMARY KEY, bytes INTEGER, touched_s REAL, due_s REAL, wait_s REAL, ranks BLOB
);
CREATE INDEX IF NOT EXISTS median_news ON median_blocks (block) WHERE due_s IS NOT NULL;
CREATE TABLE IF NOT EXISTS median_batches (
    serial INTEGER PRIMARY KEY, digest BLOB UNIQUE, under BLOB, saved_in TEXT, saved_s REAL, body BLOB
);
CREATE TABLE IF NOT EXISTS median_log (log TEXT)
"""
"""`under` is a revision's digest."""
_SECOND_STEP: Final = f"""
DELETE FROM median_log;
ALTER TABLE median_blocks ADD gap INTEGER DEFAULT 0;
ALTER TABLE median_blocks ADD stranded INTEGER DEFAULT 0;
ALTER TABLE median_rounds ADD columns BLOB;
UPDATE median_rounds SET columns = first_columns(length(cells) / {CELL.itemsize})
"""
"""0.5.0 kept a cell for every column. Its first statement opens the transaction."""


def create_tables(db: sqlite3.Connection) -> None:
    for statement in _FIRST_TABLES.split(";"):
        db.execute(statement)
    if not db.execute("SELECT 1 FROM pragma_table_info('median_rounds') WHERE name = 'columns'").fetchone():
        db.create_function("first_columns", 1, lambda count: _bits(np.ones(count, bool)))
        for statement in _SECOND_STEP.split(";"):
            db.execute(statement)


def chosen(bits: bytes, width: int) -> NDArray[np.bool_]:
    """Columns may have been added since they were stored."""
    return np.unpackbits(np.frombuffer(bits or b"\0", np.uint8), count=width).view(bool)


def _bits(columns: NDArray[np.bool_]) -> bytes:
    return np.packbits(columns).tobytes().rstrip(b"\0")


class RoundReadings(NamedTuple):
    """A bit for each column that has a value or a temperature, and a `CELL` for each such bit."""

    columns: bytes = b""
    cells: bytes = b""

    @staticmethod
    def of(pairs: Floats) -> "RoundReadings":
        """From each column's value and temperature."""
        own = ~(np.isnan(pairs[:, 0]) & np.isnan(pairs[:, 1]))
        return RoundReadings(_bits(own), pairs.compress(own, axis=0).astype("<f8", copy=False).tobytes())

    def joined(self, other: "RoundReadings") -> "RoundReadings":
        """Where both have a figure, its own stands."""
        width = 8 * max(len(self.columns), len(other.columns))
        own, new = self._pairs(width), other._pairs(width)
        return RoundReadings.of(np.where(np.isnan(own), new, own))

    def _pairs(self, width: int) -> Floats:
        pairs = np.full((width, 2), np.nan)
        pairs[chosen(self.columns, width)] = np.frombuffer(self.cells, "<f8").reshape(-1, 2)
        return pairs


class MedianColumns:
    """Each sensor's, by its name."""

    def __init__(self, db: sqlite3.Connection) -> None:
        self._db = db
        self._column_of: dict[str, int] = dict(
            db.execute("SELECT sensor, number FROM median_columns ORDER BY number")
        )
        self._named: tuple[Site, Ints] | None = None
        self._seated: tuple[Site, Ints, Ints] | None = None

    def __len__(self) -> int:
        return len(self._column_of)

    def readings(self, site: Site, sensors: Ints, values: Floats, celsius: Floats) -> RoundReadings:
        """Of these sensors, which get their columns even if they have no reading."""
        columns = self._of(site, sensors)
        pairs = np.full((len(self), 2), np.nan)
        pairs[columns, 0], pairs[columns, 1] = values, celsius
        return RoundReadings.of(pairs)

    def _of(self, site: Site, sensors: Ints) -> Ints:
        if not (self._seated and self._seated[0] is site and np.array_equal(self._seated[1], sensors)):
            known, names = self._column_of, [site.names[each] for each in sensors.tolist()]
            new = [*enumerate((name for name in names if name not in known), len(known))]
            self._db.executemany("INSERT INTO median_columns VALUES (?, ?)", new)
            known |= {name: column for column, name in new}
            self._seated = site, sensors, np.array([known[name] for name in names], np.int64)
        return self._seated[2]

    def numbers(self, site: Site) -> Ints:
        """By column, its sensor's number under that revision. Without one there, it has `site.sensors`."""
        if not (self._named and self._named[0] is site and len(self._named[1]) == len(self)):
            self._named = site, np.minimum(site.named([*self._column_of]), site.sensors)
        return self._named[1]
