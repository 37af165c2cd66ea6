"""All that a feed keeps on disk: one SQLite file, in which a record passes through three tables.

    pieces    lines and messages as they came, until they are read; `held.py` keeps what cannot be
    rounds    each round's records, and which of them a verdict has covered; `rivals` has further ones
    outbox    verdicts, until the stations have saved them

Each step to the next table is one transaction. So is the first, with its file's cursor. A kill at any moment
therefore loses no record, and repeats none.
"""

import secrets
import sqlite3
import zlib
from collections.abc import Iterator
from contextlib import closing, contextmanager
from enum import IntEnum
from pathlib import Path
from typing import Any, Final, NamedTuple, TypeVar

from msgspec import Struct, field, msgpack

from oddspan.errors import UserError
from oddspan.feed.schema import STEPS, VERSION
from oddspan.medians.book import MedianBook
from oddspan.net.config import FEED
from oddspan.protocol.names import CLOCK_BITS, Names, RoundName

FILE: Final = "feed.sqlite"
FILE_ROWS: Final = 1 << 32
"""Each file that takes another's place goes on in its stream, at the next multiple of this row."""
MESSAGE: Final = 0
"""In place of a stream."""


RevisionInterval = tuple[int, bytes]
"""The first place of a revision, and its digest."""
_Kept = TypeVar("_Kept")


class Layer(IntEnum):
    READINGS = 0
    TEMPERATURES = 1


class Piece(NamedTuple):
    """Whole lines of a file, or one message."""

    layer: int
    origin: str
    """The file or the topic."""
    stream: int
    """The same for a file and for those that take its place."""
    row: int
    """Of its first line."""
    body: bytes
    source: str = ""
    """The file or folder that the feed was given."""
    columns: bytes = b""
    """If only some columns are still to be read, their indices."""
    rows: bytes = b""
    """If only some of a message's records are still to be read, their numbers."""
    boot: str = ""
    uptime_us: int = 0
    """When it came, by the clock that nobody can set."""
    unended: int = 0
    """The row of its last line, if that lacked its end in a file that had come to rest."""
    released: bool = False
    """An operator has said that it is true, though it may look like the repeat of a held record."""
    claim: str = ""
    """The declared sources that it is of, as `claims.py` writes them."""
    subjects: str = ""
    """If it is held, the names in it that its cause is about."""


_ADD: Final = f"""
INSERT INTO pieces ({", ".join(Piece._fields)}, read_us, queue) VALUES ({"?, " * len(Piece._fields)}?, ?)
"""
_QUEUE: Final = f"SELECT queue FROM pieces WHERE held = 0 AND stream != {MESSAGE} AND stream = ? LIMIT 1"
_LOG_BYTES: Final = 16 << 20
"""SQLite's write-ahead log is cut back to this, as it would otherwise keep its greatest size."""


class Session(Struct):
    """One that a broker keeps for the feed."""

    name: str
    layer: int
    source: str
    begun: bool = False
    """The broker has confirmed its subscription."""
    former_topics: list[str] = []
    """Those that its source had under the same client id. It gives them up once it has its own."""
    declared: list[str] = []
    """The names of the sources that last had it. What it has queued is theirs."""


def draw_id() -> int:
    return 1 + secrets.randbelow(2**CLOCK_BITS - 1)


class FeedState(Struct):
    """A round's *place* counts rounds since 1970, on a grid that goes through the first records."""

    name: int = field(default_factory=draw_id)
    """Of its sessions at brokers, and the clock of late verdicts that lie before the present clock."""
    log: str = ""
    last_loss: int = 0
    """The log's, as a leader last told it."""
    asks: tuple[int, int] | None = None
    """While it reads the log, how many rounds and late verdicts it has read."""
    since_us: int | None = None
    """As 0.4.0 left it, which knew no other way to tell that the log has the earlier records."""
    phase_us: int | None = None
    clock: int = field(default_factory=draw_id)
    origin: int = 0
    """The place of that clock's tick 0."""
    head: int | None = None
    """The place of the next round."""
    reached: int = 0
    """The furthest that the head has been. A restore takes the head back."""
    intervals: list[RevisionInterval] = field(default_factory=list, name="eras")
    uncharted: tuple[int, int] | None = None
    """0.4.1 left this if it had yet to learn the revision intervals of 0.4.0's rounds."""
    newest: int = 0
    """The last place that has a reading."""
    newest_us: int = 0
    """The time of the place before that, which no clock that is right can be behind."""
    known: Names = ()
    serial: int = 0
    """Of the next verdict."""
    habits: dict[int, dict[str, Any]] = field(default_factory=dict)
    """As 0.4.0 left them, by a checksum of the header."""
    sessions: list[Session] = []


class FeedSpool:
    def __init__(self, folder: Path) -> None:
        self.path = folder / FILE
        self.since_us = 0
        """Earlier records are passed over."""
        self.now_us: int | None = None
        """At which a piece that is added has come, if that is known."""
        self.boot, self.uptime_us = "", 0
        self.db = sqlite3.connect(self.path)
        self._version: int | None = None
        try:
            self._open()
            self.was_visited()
        except BaseException:
            self.db.close()
            raise

    def _open(self) -> None:
        self.db.execute("PRAGMA journal_mode = WAL")
        self.db.execute("PRAGMA synchronous = FULL")
        self.db.execute(f"PRAGMA journal_size_limit = {_LOG_BYTES}")
        self.db.create_function("shown", 1, lambda path: path.decode(errors="replace"))
        (version,) = self.db.execute("PRAGMA user_version").fetchone()
        if version != VERSION:
            self._upgrade(version)
        self._stored: bytes = (self.db.execute("SELECT body FROM state").fetchone() or (b"",))[0]
        with self.transaction():
            self.state = msgpack.decode(self._stored, type=FeedState) if self._stored else FeedState()
            self.medians = MedianBook(self.db)

    def _upgrade(self, version: int) -> None:
        if version > VERSION:
            raise UserError(f"{self.path} is from a later version of oddspan; upgrade this one")
        if version:
            self._copy_to(self.path.with_name(f"feed-before-upgrade-{version}.sqlite"))
        self.db.executescript(f"BEGIN; {''.join(STEPS[version:])} PRAGMA user_version = {VERSION}; COMMIT;")

    def _copy_to(self, path: Path) -> None:
        """It has the only copy of unsaved records, so none must rest on a migration alone."""
        if not path.exists():
            with closing(sqlite3.connect(draft := path.with_suffix(".part"))) as copy:
                self.db.backup(copy)
            draft.rename(path)

    @contextmanager
    def transaction(self) -> Iterator[None]:
        """It takes `state` along. After an exception, what is in memory no longer counts: open it again."""
        with self.db:
            yield
            if (body := msgpack.encode(self.state)) != self._stored:
                self.db.execute("REPLACE INTO state (rowid, body) VALUES (1, ?)", (body,))
                self._stored = body

    def add(self, piece: Piece, is_bulk: bool = False) -> None:
        """To one of its source's queues, which `queues.py` explains."""
        own = None if piece.stream == MESSAGE else self.db.execute(_QUEUE, (piece.stream,)).fetchone()
        (queue,) = own or (2 * zlib.crc32(piece.source.encode(errors="replace")) + is_bulk,)
        self.db.execute(_ADD, (*piece._replace(boot=self.boot, uptime_us=self.uptime_us), self.now_us, queue))

    def note_round(self, name: RoundName, place: int) -> None:
        """For good, as `state.known` has only the last few clocks."""
        sql = "INSERT INTO clocks VALUES (?1, ?2, ?3) ON CONFLICT (clock) DO UPDATE SET tick = max(tick, ?2)"
        self.db.execute(sql, (*name, place - name.tick))

    def name_at(self, place: int) -> RoundName | None:
        """That of the round which it has made there, or read of."""
        sql = (
            "SELECT clock, ?1 - origin FROM clocks WHERE ?1 - origin BETWEEN 0 AND tick ORDER BY origin DESC"
        )
        return next(map(RoundName._make, self.db.execute(sql, (place,))), None)

    def knows_round(self, name: RoundName) -> bool:
        """Whether it has made that round, or read the log up to it."""
        known = (
            *self.state.known,
            *self.db.execute("SELECT clock, tick FROM clocks WHERE clock = ?", (name.clock,)),
        )
        return any(clock == name.clock and tick >= name.tick for clock, tick in known)

    def knows_late(self, digest: bytes) -> bool:
        """Whether it has made that late verdict, or read of it."""
        sql = "SELECT 1 FROM late WHERE verdict = ? ORDER BY rowid DESC LIMIT 1"
        return bool(self.db.execute(sql, (digest,)).fetchone())

    def recall(self, name: str, kind: type[_Kept]) -> _Kept | None:
        """Of what is too large for `state`, which each transaction encodes."""
        found = self.db.execute("SELECT body FROM memory WHERE name = ?", (name,)).fetchone()
        return msgpack.decode(found[0], type=kind) if found else None

    def remember(self, name: str, content: object) -> None:
        self.db.execute("REPLACE INTO memory VALUES (?, ?)", (name, msgpack.encode(content)))

    def was_visited(self) -> bool:
        """Whether a command has changed it since this was last asked."""
        before, (self._version,) = self._version, self.db.execute("PRAGMA data_version").fetchone()
        return bool(before != self._version)

    def close(self) -> None:
        self.db.close()


def visit(folder: Path) -> FeedSpool:
    """For a command, beside a feed that may be running. It must leave `state` alone."""
    path = next((own for each in ("", "gateway_0", FEED) if (own := folder / each / FILE).is_file()), None)
    if path is None:
        raise UserError(f"{folder} has no {FILE}; name the feed's data folder, on the feed's machine")
    try:
        with closing(sqlite3.connect(path)) as db:
            if db.execute("PRAGMA user_version").fetchone()[0] < VERSION:
                raise UserError(
                    f"{path} is from an earlier version of oddspan; start this version's feed first"
                )
        return FeedSpool(path.parent)
    except sqlite3.Error as error:
        raise UserError(f"cannot use {path} ({error})") from None
