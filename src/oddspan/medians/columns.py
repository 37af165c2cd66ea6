"""How a book of medians is stored: its tables, its sensors' columns, and a round's readings."""

import sqlite3
import zlib
from typing import Final, NamedTuple

import numpy as np

from oddspan.medians.rule import Floats, Ints
from oddspan.readings.sparse import pack_rising, unpack_rising
from oddspan.site.model import Site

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
_SECOND_STEP: Final = """
DELETE FROM median_log;
ALTER TABLE median_blocks ADD gap INTEGER DEFAULT 0;
ALTER TABLE median_blocks ADD stranded INTEGER DEFAULT 0;
ALTER TABLE median_blocks ADD earlier BLOB;
ALTER TABLE median_rounds ADD columns BLOB;
UPDATE median_blocks SET ranks = x'';
UPDATE median_batches SET body = deflated(body);
UPDATE median_rounds SET columns = first_columns(length(cells) / 16)
"""
"""0.5.0 kept both figures for every column. Its first statement opens the transaction."""


def deflated(body: bytes) -> bytes:
    """A block has a row and a rank for every sensor, and in a small logger's backlog most are alike."""
    return zlib.compress(body, 1)


def create_tables(db: sqlite3.Connection) -> None:
    for statement in _FIRST_TABLES.split(";"):
        db.execute(statement)
    if not db.execute("SELECT 1 FROM pragma_table_info('median_rounds') WHERE name = 'columns'").fetchone():
        db.create_function("first_columns", 1, lambda count: pack_rising(np.arange(count)))
        db.create_function("deflated", 1, deflated)
        for statement in _SECOND_STEP.split(";"):
            db.execute(statement)


class RoundReadings(NamedTuple):
    """The columns that have a value or a temperature. Each has both, unless none has the latter."""

    columns: bytes
    cells: bytes

    @staticmethod
    def of(columns: Ints, values: Floats, celsius: Floats) -> "RoundReadings":
        """The columns must rise."""
        figures = values if np.isnan(celsius).all() else np.column_stack([values, celsius])
        return RoundReadings(pack_rising(columns), figures.astype("<f8", copy=False).tobytes())

    def unpacked(self) -> tuple[Ints, Floats]:
        """The columns, and a row of their values. A row of their temperatures may follow."""
        columns, figures = unpack_rising(self.columns), np.frombuffer(self.cells, "<f8")
        return columns, figures.reshape(len(columns), 1 + (len(figures) > len(columns))).T

    def joined(self, other: "RoundReadings") -> "RoundReadings":
        """Where both have a figure, its own stands."""
        both = other.unpacked(), self.unpacked()
        table = np.full((2, max(columns.max(initial=0) for columns, _ in both) + 1), np.nan)
        for columns, figures in both:
            for row, own in zip(table, figures, strict=False):
                row[columns] = np.where(np.isnan(own), row[columns], own)
        columns = np.flatnonzero(~np.isnan(table).all(axis=0))
        return RoundReadings.of(columns, *table[:, columns])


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
        own = np.flatnonzero(~(np.isnan(values) & np.isnan(celsius)))
        columns = self._of(site, sensors)[own]
        own = own[order := np.argsort(columns, kind="stable")]
        return RoundReadings.of(columns[order], values[own], celsius[own])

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
