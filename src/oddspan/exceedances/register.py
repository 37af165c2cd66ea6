"""The overruns and bursts found so far, in a database that stays on the disk however long the log grows.

It is only a cache of the log. Each batch is filed in one transaction with the place up to which the log has
been read. Every row has a checksum, and a file's structure is checked when it is opened.
"""

import sqlite3
import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import closing, suppress
from itertools import groupby, takewhile
from pathlib import Path
from typing import Final

import msgspec
from msgspec import Struct, msgpack, structs

from oddspan.api.periods import NEVER_MS
from oddspan.exceedances import read_times
from oddspan.exceedances.packing import packed, unpacked, unzipped
from oddspan.exceedances.read_times import HOUR_MS, ReadTimes
from oddspan.exceedances.rule import Beginning, Burst, LimitVerdict, Overrun, RoundSteps, bursts, merged
from oddspan.log.database import connect, copied

FILE: Final = "exceedances.sqlite"
FAULTS: Final = sqlite3.Error, zlib.error, msgspec.DecodeError, UnicodeDecodeError
"""What a file that is damaged, or cannot be written, raises."""
_VERSION: Final = 4
_SCHEMA: Final = f"""
BEGIN;
{read_times.SCHEMA}
CREATE TABLE overruns (root_ms INTEGER, first_ms INTEGER, last_ms INTEGER, until_ms INTEGER, body BLOB);
CREATE INDEX overruns_by_root ON overruns (root_ms);
CREATE INDEX overruns_by_beginning ON overruns (first_ms);
CREATE INDEX overruns_by_last ON overruns (last_ms);
CREATE INDEX overruns_by_end ON overruns (until_ms, first_ms);
CREATE TABLE bursts (side BLOB, first_ms INTEGER, until_ms INTEGER, last_ms INTEGER, body BLOB);
CREATE INDEX bursts_by_end ON bursts (side, until_ms, first_ms);
CREATE INDEX bursts_by_beginning ON bursts (first_ms, side, last_ms);
CREATE TABLE bookmark (id INTEGER PRIMARY KEY, body BLOB);
PRAGMA user_version = {_VERSION};
COMMIT;
"""


class ReadSoFar(Struct, frozen=True):
    """How many rounds and notes are filed, and the digests of the last."""

    rounds: int = 0
    round_digest: bytes = b""
    notes: int = 0
    note_digest: bytes = b""
    steps: RoundSteps = RoundSteps()


class Register:
    """For one thread at a time."""

    def __init__(self, db: sqlite3.Connection) -> None:
        self._db, self._read_times = db, ReadTimes(db)
        try:
            if not db.execute("SELECT 1 FROM sqlite_master").fetchall():
                db.executescript(_SCHEMA)
            checks = (db.execute(f"PRAGMA {each}").fetchone() for each in ("user_version", "integrity_check"))
            if [*checks] != [(_VERSION,), ("ok",)]:
                raise sqlite3.DatabaseError("it is damaged, or of another release")
            row = db.execute("SELECT body FROM bookmark").fetchone()
            self.read = msgpack.decode(unzipped(row[0]), type=ReadSoFar) if row else ReadSoFar()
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
        tables = "read_times", "overruns", "bursts", "bookmark"
        self._db.executescript(f"BEGIN; {''.join(f'DELETE FROM {each}; ' for each in tables)}COMMIT")
        self.read = ReadSoFar()

    def file(self, verdicts: Iterable[LimitVerdict], read: ReadSoFar) -> None:
        in_order = sorted(verdicts, key=lambda each: each.time_ms)
        with self._db as db:
            db.execute("BEGIN")
            for hour, own in groupby(in_order, lambda each: each.time_ms // HOUR_MS):
                self._file_hour(hour, list(own))
            db.execute("REPLACE INTO bookmark VALUES (0, ?)", (zlib.compress(msgpack.encode(read)),))
        self.read = read

    def found(self, since_ms: int = -NEVER_MS, until_ms: int = NEVER_MS) -> Iterator[Burst]:
        """Those with a part in this time, whose end is not included. The last to begin comes first."""
        query = (
            "SELECT body FROM bursts WHERE first_ms < ? AND last_ms >= ? ORDER BY first_ms DESC, side DESC"
        )
        with closing(self._db.execute(query, (until_ms, since_ms))) as rows:
            yield from (unpacked(body, Burst) for (body,) in rows)

    def _file_hour(self, hour: int, verdicts: list[LimitVerdict]) -> None:
        news, read = [each for verdict in verdicts for each in verdict.overruns()], 0
        for verdict in verdicts:
            read |= verdict.read
        self._read_times.add(hour, ((each.time_ms, each.read) for each in verdicts))
        first_ms, last_ms = verdicts[0].time_ms, verdicts[-1].time_ms
        until_ms = max([last_ms, *(each.until_ms for each in news)])
        known = self._take(
            "INDEXED BY overruns_by_end WHERE until_ms >= ? AND first_ms <= ?", first_ms, until_ms
        )
        due, left = list[Overrun](), list[Overrun]()
        for kind in {each.kind for each in (*known, *news)}:
            old, new = ([each for each in part if each.kind == kind] for part in (known, news))
            own, has_moved = merged(old, new)
            due += own
            left += old if has_moved else ()
        # These verdicts may also have parted a later overrun from its root, or given it an earlier one.
        later = {time_ms for time_ms, _ in self._read_times.nearest(read, last_ms, 1) if time_ms > until_ms}
        filed, changed = self._root(due, left), due
        while True:
            for each in changed:
                ends = self._read_times.nearest(each.sensors, each.last_ms, 1)
                later.update(time_ms for time_ms, _ in ends if time_ms > until_ms)
            if not later:
                return self._file_bursts(filed, left)
            later.remove(until_ms := min(later))
            changed = []
            filed += self._root(self._take("WHERE first_ms = ?", until_ms), changed)
            left += changed

    def _root(self, overruns: list[Overrun], left: list[Overrun]) -> list[Overrun]:
        """Files these under their roots. `left` gains those that had another."""
        filed = []
        for each in sorted(overruns, key=lambda each: each.beginning):
            for part in self._rooted(each):
                times_ms = part.root.time_ms, part.beginning.time_ms, part.last_ms, part.until_ms
                self._db.execute("INSERT INTO overruns VALUES (?, ?, ?, ?, ?)", (*times_ms, packed(part)))
                filed.append(part)
                if part.root != each.root:
                    left.append(each)
        return filed

    def _rooted(self, overrun: Overrun) -> list[Overrun]:
        """Its parts, each with the root of the overrun that its sensors continue, or else with its own."""
        roots, rest = defaultdict[Beginning, int](int), overrun.sensors
        for time_ms, sensors in self._read_times.nearest(rest, overrun.beginning.time_ms, -1):
            for before in self._overruns("WHERE last_ms = ?", time_ms):
                if before.kind == overrun.kind:
                    roots[before.root] |= before.sensors & sensors
                    rest &= ~(before.sensors & sensors)
        roots[overrun.beginning] |= rest
        return [structs.replace(overrun.only(own), root=root) for root, own in roots.items() if own]

    def _file_bursts(self, filed: list[Overrun], left: list[Overrun]) -> None:
        """A burst only grows, unless an overrun has left it. Then it is made again from all that it has."""
        for side, root_ms in {(each.side, each.root.time_ms) for each in left}:
            for burst in self._take_bursts(msgpack.encode(side), root_ms, root_ms):
                filed += self._overruns(
                    "WHERE root_ms BETWEEN ? AND ?", burst.beginning.time_ms, burst.until_ms
                )
        for side in {each.side for each in filed}:
            key = msgpack.encode(side)
            for part in bursts(Burst.of(each) for each in filed if each.side == side):
                (whole,) = bursts([part, *self._take_bursts(key, part.beginning.time_ms, part.until_ms)])
                row = key, whole.beginning.time_ms, whole.until_ms, whole.last_ms, packed(whole)
                self._db.execute("INSERT INTO bursts VALUES (?, ?, ?, ?, ?)", row)

    def _overruns(self, where: str, *times_ms: int) -> list[Overrun]:
        rows = self._db.execute(f"SELECT body FROM overruns {where}", times_ms)
        return [unpacked(body, Overrun) for (body,) in rows]

    def _take(self, where: str, *times_ms: int) -> list[Overrun]:
        found = self._overruns(where, *times_ms)
        self._db.execute(f"DELETE FROM overruns {where}", times_ms)
        return found

    def _take_bursts(self, side: bytes, first_ms: int, until_ms: int) -> list[Burst]:
        """Removes those that an overrun could join by beginning in this time. A side's do not overlap."""
        query = "SELECT rowid, first_ms, body FROM bursts WHERE side = ? AND until_ms >= ? ORDER BY until_ms"
        with closing(self._db.execute(query, (side, first_ms))) as later:
            rows = list(takewhile(lambda row: row[1] <= until_ms, later))
        self._db.executemany("DELETE FROM bursts WHERE rowid = ?", (row[:1] for row in rows))
        return [unpacked(body, Burst) for *_, body in rows]


def _memory() -> sqlite3.Connection:
    return sqlite3.connect(":memory:", isolation_level=None, check_same_thread=False)
