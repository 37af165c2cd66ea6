"""The medians of a log, filed so that any sensors and any period are quick to read.

The log is the only original, and this file can be deleted. It holds *tiles*: Parquet tables of a band of
sensors over a span of blocks, each with a checksum. The latest notes' rows wait in memory, and are then
merged into their tiles in one transaction with the place in the log. So neither memory nor a start grows with
the years. journal/archive-store.md has the sizes that were tried.
"""

import io
import sqlite3
import zlib
from collections.abc import Iterable
from contextlib import closing, suppress
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
import polars as pl
from msgspec import Struct, msgpack, structs
from numpy.typing import NDArray

from oddspan.alarms.drifts import DAY_MS, DriftCheck
from oddspan.alarms.reading import ReadableLog, first_notes
from oddspan.archive.notes import FILE, check_in, columns_in
from oddspan.log.database import connect
from oddspan.log.reader import StoreReader
from oddspan.protocol.medians import BLOCK_MS

Sensors = NDArray[np.int64]

DAY_BLOCKS: Final = DAY_MS // BLOCK_MS
USUAL_DELAY_DAYS: Final = 2
"""Medians that are later than a mesh's are judged at once. With less, a mesh would be checked all day."""
BAND_SENSORS: Final = 128
SPAN_BLOCKS: Final = 384
"""64 days. Larger tiles make one sensor's past slower to read, and smaller ones a month of all."""
SPAN_DAYS: Final = SPAN_BLOCKS // DAY_BLOCKS
GROUP_BLOCKS: Final = 48
"""Of a tile's row group, which is all that a short period has to decode. Fewer compress less."""
UNFILED_ROWS: Final = 400_000
UNFILED_NOTES: Final = 4000
"""A start reads up to so much of the log again. Less rewrites each tile more often."""
MOST_UNFILED_ROWS: Final = 1_500_000
"""While the disk takes none. They are 50 MB, and six weeks of 6,000 sensors."""
EVER: Final = range(-(2**23), 2**24)
"""Every block that a median can have."""
ROW: Final = pl.Schema(
    {"sensor": pl.Int32, "block": pl.Int32, "value": pl.Float64, "temperature": pl.Float64}
    | {"revision": pl.Int32, "gap": pl.Int8, "rank": pl.Int32}
)
_NOTES_AT_ONCE: Final = 64
_UNCHECKED_NOTES: Final = 20_000
"""Where no channel has `drift`, no check ever takes them off the list."""
_VERSION: Final = 4
_SCHEMA: Final = f"""
BEGIN;
CREATE TABLE tiles (span INTEGER, band INTEGER, checksum INTEGER, body BLOB, UNIQUE (span, band));
CREATE TABLE bookmark (id INTEGER PRIMARY KEY, checksum INTEGER, body BLOB);
PRAGMA user_version = {_VERSION};
COMMIT;
"""


class MedianNote(NamedTuple):
    """A note of medians, with its first and last block, and its latest revision."""

    note: int
    first: int
    last: int
    revision: int


class NotesRead(Struct):
    """How many notes have been read, the digest of the last, and what they say besides the rows."""

    notes: int = 0
    digest: bytes = b""
    spans: set[int] = set()
    """Those that have rows."""
    check: DriftCheck | None = None
    unchecked: list[MedianNote] = []
    """What has come since that last check for drift, or lay beyond its days."""
    tiles: dict[int, set[int]] = {}
    """By span, the bands that have been filed. So a damaged index cannot hide one."""
    thermometers: dict[int, bytes] = {}
    """By span, a bit for each sensor that has a temperature in it."""

    def take_temperatures(self, rows: pl.DataFrame) -> None:
        for (span,), own in rows.drop_nulls("temperature").group_by(pl.col("block") // SPAN_BLOCKS):
            known = self._has_temperatures(span, own["sensor"].to_numpy().max() + 1)
            known[own["sensor"]] = 1
            self.thermometers[span] = np.packbits(known).tobytes()

    def spans_with_temperatures(self, sensors: Sensors) -> list[int]:
        """Of any of these sensors, in order."""
        width = sensors.max() + 1
        return sorted(
            each for each in self.thermometers if self._has_temperatures(each, width)[sensors].any()
        )

    def _has_temperatures(self, span: int, sensors: int) -> NDArray[np.uint8]:
        """By sensor, for at least so many."""
        bits = self.thermometers.get(span, b"").ljust(-(-sensors // 8), b"\0")
        return np.unpackbits(np.frombuffer(bits, np.uint8))

    def take_check(self, check: DriftCheck) -> None:
        self.check, stop = check, check.today * DAY_BLOCKS
        if not check.is_partial:
            ahead = (each for each in self.unchecked if each.last + 1 >= stop + DAY_BLOCKS)
            left = [each._replace(first=max(each.first, stop)) for each in ahead if each.note < check.notes]
            self.unchecked = left + [each for each in self.unchecked if each.note >= check.notes]


class ArchiveStore:
    """For one thread at a time. A damaged or unwritable file raises sqlite3.DatabaseError."""

    def __init__(self, path: Path | None = None, mode: str = "rwc") -> None:
        """Without a path, it uses a temporary file."""
        self._db = db = connect(path, mode) if path else sqlite3.connect("", check_same_thread=False)
        self._unfiled: list[pl.DataFrame] = []
        self._changed_block = EVER.start
        try:
            if not db.execute("SELECT 1 FROM sqlite_master").fetchall():
                db.executescript(_SCHEMA)
            if db.execute("PRAGMA user_version").fetchone() != (_VERSION,):
                raise sqlite3.DatabaseError("it is damaged, or of another release")
            row = db.execute("SELECT checksum, body FROM bookmark").fetchone()
            self.read = msgpack.decode(_sound((), *row), type=NotesRead) if row else NotesRead()
        except BaseException:
            db.close()
            raise
        self._filed_notes = self.read.notes

    def close(self) -> None:
        self._db.close()

    def follows(self, log: ReadableLog, notes: int) -> bool:
        """Whether it was made from a beginning of this log, which has so many notes."""
        last = range(self.read.notes)[-1:]
        return last.stop <= notes and all(each.digest == self.read.digest for each in first_notes(log, last))

    def advance(self, log: ReadableLog, notes: int) -> None:
        """Takes one batch of the first so many notes."""
        read = self.read
        for note in first_notes(log, range(read.notes, notes), _NOTES_AT_ONCE):
            if (columns := columns_in(note)) and len(rows := pl.DataFrame(columns, ROW)):
                blocks, news = rows["block"].to_numpy(), self._news(rows)
                self._unfiled.append(rows)
                read.spans.update(np.unique(blocks // SPAN_BLOCKS).tolist())
                read.take_temperatures(rows)
                self._changed_block = min(self._changed_block, int(blocks.min()))
                if len(blocks := news["block"].to_numpy()):
                    ends = blocks.min(), blocks.max(), news["revision"].to_numpy().max()
                    read.unchecked.append(MedianNote(note.number, *map(int, ends)))
                    del read.unchecked[:-_UNCHECKED_NOTES]
            elif check := check_in(note):
                read.take_check(check)
            read.notes, read.digest = note.number + 1, note.digest

    def _news(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Without those that only repeat a row of a day that was judged, as after a feed's upgrade."""
        stop = (self.read.check.today - USUAL_DELAY_DAYS) * DAY_BLOCKS if self.read.check else EVER.start
        if not len(late := rows.filter(pl.col("block") < stop)):
            return rows
        blocks, sensors = late["block"].to_numpy(), np.unique(late["sensor"]).astype(np.int64)
        # A `FolderArchive` must not begin again in the middle of a batch.
        known = ArchiveStore.rows(self, sensors, range(int(blocks.min()), int(blocks.max()) + 1))
        judged = ["sensor", "block", "value", "temperature", "revision"]
        return rows.join(known, judged, "anti", nulls_equal=True)

    def take_changed_day(self) -> int:
        """The earliest for which medians have come since the last call."""
        block, self._changed_block = self._changed_block, EVER.stop
        return block // DAY_BLOCKS

    @property
    def should_file(self) -> bool:
        rows = sum(map(len, self._unfiled))
        return rows >= UNFILED_ROWS or self.read.notes - self._filed_notes >= UNFILED_NOTES

    @property
    def is_full(self) -> bool:
        """It should take no further notes until it has filed its rows."""
        return sum(map(len, self._unfiled)) >= MOST_UNFILED_ROWS

    def file(self) -> None:
        """If this fails, the rows stay in memory."""
        tile = pl.col("block") // SPAN_BLOCKS, pl.col("sensor") // BAND_SENSORS
        tiles = {span: {*bands} for span, bands in self.read.tiles.items()}
        with self._db as db:
            db.execute("BEGIN IMMEDIATE")
            for (span, band), rows in _joined(self._unfiled).group_by(tile):
                body = io.BytesIO()
                filed = map(pl.read_parquet, self._tiles([span], [band]))
                standing = _standing(_joined([*filed, rows]))
                standing = standing.sort(pl.col("block") // GROUP_BLOCKS, maintain_order=True)
                standing.write_parquet(body, row_group_size=GROUP_BLOCKS * BAND_SENSORS)
                db.execute("REPLACE INTO tiles VALUES (?, ?, ?, ?)", _checked((span, band), body.getvalue()))
                tiles.setdefault(span, set()).add(band)
            bookmark = msgpack.encode(structs.replace(self.read, tiles=tiles))
            db.execute("REPLACE INTO bookmark VALUES (0, ?, ?)", _checked((), bookmark))
        self._unfiled, self._filed_notes, self.read.tiles = [], self.read.notes, tiles

    def read_through(self, log: ReadableLog, notes: int) -> None:
        while self.read.notes < notes:
            self.advance(log, notes)
            if self.should_file:
                self.file()

    def rows(self, sensors: Sensors, blocks: range) -> pl.DataFrame:
        """One for each median or gap, by sensor and then block."""
        spans = range(blocks.start // SPAN_BLOCKS, -(-blocks.stop // SPAN_BLOCKS))
        tiles = self._tiles(sorted(filter(spans.__contains__, self.read.spans)), sensors // BAND_SENSORS)
        self._unfiled = [_joined(self._unfiled).rechunk()]
        wanted = pl.col("sensor").is_in(pl.Series(sensors, dtype=pl.Int32).implode())
        wanted &= pl.col("block").is_between(blocks.start, blocks.stop, "left")
        parts = [*([pl.scan_parquet(tiles)] if tiles else []), self._unfiled[0].lazy()]
        return _standing(pl.concat(parts).filter(wanted).collect())

    def _tiles(self, spans: list[int], bands: Iterable[int]) -> list[bytes]:
        query = "SELECT checksum, body FROM tiles WHERE span = ? AND band = ?"
        keys = [(span, band) for band in np.unique(np.asarray(bands)).tolist() for span in spans]
        filed = (key for key in keys if key[1] in self.read.tiles.get(key[0], ()))
        with closing(self._db.cursor()) as cursor:
            return [_sound(key, *cursor.execute(query, key).fetchone() or (0, None)) for key in filed]


class FolderArchive(ArchiveStore):
    """That of a station's folder or a backup, which is only read. If its file is unfit, the log serves."""

    def __init__(self, log: StoreReader) -> None:
        self._log = log
        with suppress(sqlite3.DatabaseError):
            super().__init__(log.path.with_name(FILE), "ro")
            if self.follows(log, notes := log.head()[1].saved.notes):
                while self.read.notes < notes:
                    self.advance(log, notes)
                return
            self.close()
        self._from_log()

    def rows(self, sensors: Sensors, blocks: range) -> pl.DataFrame:
        with suppress(sqlite3.DatabaseError):
            return super().rows(sensors, blocks)
        self.close()
        self._from_log()
        return super().rows(sensors, blocks)

    def _from_log(self) -> None:
        super().__init__()
        self.read_through(self._log, self._log.head()[1].saved.notes)


def _joined(parts: list[pl.DataFrame]) -> pl.DataFrame:
    return pl.concat([ROW.to_frame(), *parts])


def _standing(rows: pl.DataFrame) -> pl.DataFrame:
    """Of two rows for one sensor and block the higher rank stands, and of equals the first."""
    key = pl.col("sensor").cast(pl.Int64) * len(EVER) + pl.col("block")
    ordered = rows.sort(key, -pl.col("rank"), maintain_order=True)
    return ordered.filter(key.ne_missing(key.shift()))


def _checked(key: tuple[int, ...], body: bytes) -> tuple[object, ...]:
    return *key, zlib.crc32(body, zlib.crc32(repr(key).encode())), body


def _sound(key: tuple[int, ...], checksum: int, body: bytes | None) -> bytes:
    if not isinstance(body, bytes) or _checked(key, body)[-2] != checksum:
        raise sqlite3.DatabaseError("it is damaged")
    return body
