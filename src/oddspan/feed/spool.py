"""All that a feed keeps on disk: one SQLite file, in which a record passes through three tables.

    pieces    lines and messages as they came, until they are read
    rounds    each round's records, and which of them a verdict has covered; `rivals` has further ones
    outbox    verdicts, until the stations have saved them

Each step to the next table is one transaction. So is the first, with its file's cursor. A kill at any moment
therefore loses no record, and repeats none.
"""

import secrets
import sqlite3
from collections.abc import Iterator
from contextlib import contextmanager
from enum import IntEnum
from pathlib import Path
from typing import Final, NamedTuple

from msgspec import Struct, field, msgpack

from oddspan.errors import UserError
from oddspan.feed.live import Habits
from oddspan.port.names import CLOCK_BITS, Names

FILE: Final = "feed.sqlite"
FILE_ROWS: Final = 1 << 32
"""Each file that takes another's place goes on in its stream, at the next multiple of this row."""
_VERSION: Final = 1
_SCHEMA: Final = f"""
BEGIN;
CREATE TABLE state (body BLOB);
CREATE TABLE cursors (
    source BLOB, name BLOB, stream INTEGER, row INTEGER, body BLOB, PRIMARY KEY (source, name)
);
CREATE TABLE openings (stream INTEGER, row INTEGER, text TEXT, PRIMARY KEY (stream, row));
CREATE TABLE pieces (
    id INTEGER PRIMARY KEY, layer INTEGER, origin TEXT, stream INTEGER, row INTEGER, body BLOB,
    held INTEGER DEFAULT 0, read_us INTEGER
);
CREATE INDEX unread ON pieces (held, id);
CREATE TABLE rounds (place INTEGER PRIMARY KEY, opened_s REAL, touched_s REAL, covered BLOB, cells BLOB);
CREATE INDEX unjudged ON rounds (place) WHERE opened_s IS NOT NULL;
CREATE INDEX kept ON rounds (place) WHERE cells IS NOT NULL;
CREATE TABLE rivals (
    place INTEGER, sensor INTEGER, value REAL, layer INTEGER, came_s REAL,
    UNIQUE (place, sensor, layer, value)
);
CREATE INDEX waiting ON rivals (place) WHERE came_s IS NOT NULL;
CREATE TABLE spares (place INTEGER, layer INTEGER, sensors BLOB, offsets BLOB, PRIMARY KEY (place, layer));
CREATE TABLE latest (layer INTEGER PRIMARY KEY, times BLOB);
CREATE TABLE outbox (serial INTEGER PRIMARY KEY, place INTEGER, digest BLOB, body BLOB);
PRAGMA user_version = {_VERSION};
COMMIT;
"""


class Layer(IntEnum):
    READINGS = 0
    TEMPERATURES = 1


class Piece(NamedTuple):
    """Whole lines of a file, or one message."""

    layer: int
    origin: str
    """The file or the topic."""
    stream: int
    """The same for a file and for those that take its place. It is 0 for a message."""
    row: int
    """Of its first line."""
    body: bytes


def draw_id() -> int:
    return 1 + secrets.randbelow(2**CLOCK_BITS - 1)


class FeedState(Struct):
    """A round's *place* counts rounds since 1970, on a grid that goes through the first records."""

    name: int = field(default_factory=draw_id)
    """Of its sessions at brokers, and the clock of late verdicts that lie before the present clock."""
    log: str = ""
    last_loss: int = 0
    """The log's, as a leader last told it."""
    kept_ms: int | None = None
    """The last round's time at the first station since then with a backup, or with another loss."""
    since_us: int | None = None
    """Earlier records are passed over."""
    phase_us: int | None = None
    clock: int = field(default_factory=draw_id)
    origin: int = 0
    """The place of that clock's tick 0."""
    head: int | None = None
    """The place of the next round."""
    newest: int = 0
    """The last place that has a reading."""
    known: Names = ()
    serial: int = 0
    """Of the next verdict."""
    habits: dict[int, Habits] = field(default_factory=dict)
    """By a checksum of the header."""


class FeedSpool:
    def __init__(self, folder: Path) -> None:
        self.path = folder / FILE
        self.db = sqlite3.connect(self.path)
        try:
            self._open()
        except BaseException:
            self.db.close()
            raise

    def _open(self) -> None:
        self.db.execute("PRAGMA journal_mode = WAL")
        self.db.execute("PRAGMA synchronous = FULL")
        (version,) = self.db.execute("PRAGMA user_version").fetchone()
        if version > _VERSION:
            raise UserError(f"{self.path} is from a later version of oddspan; upgrade this one")
        if not version:
            self.db.executescript(_SCHEMA)
        self._stored: bytes = (self.db.execute("SELECT body FROM state").fetchone() or (b"",))[0]
        with self.transaction():
            self.state = msgpack.decode(self._stored, type=FeedState) if self._stored else FeedState()

    @contextmanager
    def transaction(self) -> Iterator[None]:
        """It takes `state` along. After an exception, what is in memory no longer counts: open it again."""
        with self.db:
            yield
            if (body := msgpack.encode(self.state)) != self._stored:
                self.db.execute("REPLACE INTO state (rowid, body) VALUES (1, ?)", (body,))
                self._stored = body

    def add(self, piece: Piece) -> None:
        self.db.execute("INSERT INTO pieces (layer, origin, stream, row, body) VALUES (?, ?, ?, ?, ?)", piece)

    def close(self) -> None:
        self.db.close()
