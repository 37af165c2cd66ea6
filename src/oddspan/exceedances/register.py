"""The overruns and bursts found so far, in a database that stays on the disk however long the log grows.

It is only a cache of the log. Each batch is filed in one transaction with the place up to which the log has
been read. Every row has a checksum, and a file's structure is checked when it is opened.
"""

import sqlite3
import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import closing, suppress
from itertools import takewhile
from pathlib import Path
from typing import Final, TypeVar

import msgspec
from msgspec import Struct, msgpack, structs

from oddspan.api.periods import NEVER_MS
from oddspan.exceedances.rule import Burst, Overrun, Side, bursts, merged
from oddspan.log.database import connect, copied

S = TypeVar("S", bound=Overrun)

FILE: Final = "exceedances.sqlite"
FAULTS: Final = sqlite3.Error, zlib.error, msgspec.DecodeError, UnicodeDecodeError
"""What a file that is damaged, or cannot be written, raises."""
_VERSION: Final = 2
_SCHEMA: Final = f"""
BEGIN;
CREATE TABLE overruns (side BLOB, first_ms INTEGER, until_ms INTEGER, body BLOB);
CREATE INDEX overruns_by_end ON overruns (side, until_ms, first_ms);
CREATE INDEX overruns_by_beginning ON overruns (side, first_ms);
CREATE TABLE bursts (side BLOB, first_ms INTEGER, until_ms INTEGER, last_ms INTEGER, body BLOB);
CREATE INDEX bursts_by_end ON bursts (side, until_ms, first_ms);
CREATE INDEX bursts_by_beginning ON bursts (first_ms, side, last_ms);
CREATE TABLE bookmark (id INTEGER PRIMARY KEY, body BLOB);
PRAGMA user_version = {_VERSION};
COMMIT;
"""


class ReadSoFar(Struct, frozen=True):
    """How many rounds and notes are filed, the digests of the last, and what the finder remembers."""

    rounds: int = 0
    round_digest: bytes = b""
    notes: int = 0
    note_digest: bytes = b""
    times_ms: list[int] = []
    held: list[bytes] = []


class Register:
    """For one thread at a time."""

    def __init__(self, db: sqlite3.Connection) -> None:
        self._db = db
        try:
            if not db.execute("SELECT 1 FROM sqlite_master").fetchall():
                db.executescript(_SCHEMA)
            checks = (db.execute(f"PRAGMA {each}").fetchone() for each in ("user_version", "integrity_check"))
            if [*checks] != [(_VERSION,), ("ok",)]:
                raise sqlite3.DatabaseError("it is damaged, or of another release")
            row = db.execute("SELECT body FROM bookmark").fetchone()
            self.read = msgpack.decode(_unzipped(row[0]), type=ReadSoFar) if row else ReadSoFar()
        except BaseException:
            db.close()
            raise

    @classmethod
    def on_disk(cls, path: Path) -> "Register":
        with suppress(OSError):  # SQLite then fails too.
            path.parent.mkdir(exist_ok=True)
        return cls(connect(path, "rwc"))

    @classmethod
    def in_memory(cls, path: Path | None = None) -> "Register":
        """It begins as a copy of that file, if that is sound."""
        with suppress(*FAULTS):
            if path:
                return cls(copied(path, _memory()))
        return cls(_memory())

    def close(self) -> None:
        self._db.close()

    def clear(self) -> None:
        self._db.executescript(
            "BEGIN; DELETE FROM overruns; DELETE FROM bursts; DELETE FROM bookmark; COMMIT"
        )
        self.read = ReadSoFar()

    def file(self, overruns: Iterable[Overrun], read: ReadSoFar) -> None:
        by_side: dict[Side, list[Overrun]] = defaultdict(list)
        for each in overruns:
            by_side[each.side].append(each)
        with self._db as db:
            db.execute("BEGIN")
            for side, own in by_side.items():
                self._file_side(msgpack.encode(side), own)
            db.execute("REPLACE INTO bookmark VALUES (0, ?)", (zlib.compress(msgpack.encode(read)),))
        self.read = read

    def found(self, since_ms: int = -NEVER_MS, until_ms: int = NEVER_MS) -> Iterator[Burst]:
        """Those with a part in this time, whose end is not included. The last to begin comes first."""
        query = (
            "SELECT body FROM bursts WHERE first_ms < ? AND last_ms >= ? ORDER BY first_ms DESC, side DESC"
        )
        with closing(self._db.execute(query, (until_ms, since_ms))) as rows:
            yield from (unpacked(body, Burst) for (body,) in rows)

    def _file_side(self, side: bytes, news: list[Overrun]) -> None:
        db = self._db
        span = min(each.beginning.time_ms for each in news), max(each.until_ms for each in news)
        query = "SELECT rowid, body FROM overruns INDEXED BY overruns_by_end"
        query += " WHERE side = ? AND until_ms >= ? AND first_ms <= ?"
        rows = db.execute(query, (side, *span)).fetchall()
        db.executemany("DELETE FROM overruns WHERE rowid = ?", (row[:1] for row in rows))
        known, overruns, has_moved = [unpacked(body, Overrun) for _, body in rows], list[Overrun](), False
        for limit in {each.limit for each in (*known, *news)}:
            own, moved = merged(*([each for each in part if each.limit == limit] for part in (known, news)))
            overruns, has_moved = overruns + own, has_moved or moved
        db.executemany(
            "INSERT INTO overruns VALUES (?, ?, ?, ?)",
            ((side, each.beginning.time_ms, each.until_ms, packed(each)) for each in overruns),
        )
        # A burst only grows, unless a beginning moves out of it. Then it is made again from all its overruns.
        for burst in self._take_bursts(side, *span) if has_moved else ():
            query = "SELECT body FROM overruns WHERE side = ? AND first_ms BETWEEN ? AND ?"
            bodies = db.execute(query, (side, burst.beginning.time_ms, burst.until_ms))
            overruns += (unpacked(body, Overrun) for (body,) in bodies)
        for part in bursts(map(Burst.of, overruns)):
            (whole,) = bursts([part, *self._take_bursts(side, part.beginning.time_ms, part.until_ms)])
            row = side, whole.beginning.time_ms, whole.until_ms, whole.last_ms, packed(whole)
            db.execute("INSERT INTO bursts VALUES (?, ?, ?, ?, ?)", row)

    def _take_bursts(self, side: bytes, first_ms: int, until_ms: int) -> list[Burst]:
        """Removes those that an overrun could join by beginning in this time. A side's do not overlap."""
        query = "SELECT rowid, first_ms, body FROM bursts WHERE side = ? AND until_ms >= ? ORDER BY until_ms"
        with closing(self._db.execute(query, (side, first_ms))) as later:
            rows = list(takewhile(lambda row: row[1] <= until_ms, later))
        self._db.executemany("DELETE FROM bursts WHERE rowid = ?", (row[:1] for row in rows))
        return [unpacked(body, Burst) for *_, body in rows]


def packed(overrun: Overrun) -> bytes:
    bits = overrun.sensors.to_bytes(-(-overrun.sensors.bit_length() // 8), "little")
    return zlib.compress(msgpack.encode((structs.replace(overrun, sensors=0), bits)), 1)


def unpacked(body: bytes, kind: type[S]) -> S:
    rest, bits = msgpack.decode(_unzipped(body), type=tuple[msgspec.Raw, bytes])
    return structs.replace(msgpack.decode(rest, type=kind), sensors=int.from_bytes(bits, "little"))


def _unzipped(body: object) -> bytes:
    """Damage can also change the type of a column."""
    return zlib.decompress(body if isinstance(body, bytes) else b"")


def _memory() -> sqlite3.Connection:
    return sqlite3.connect(":memory:", isolation_level=None, check_same_thread=False)
