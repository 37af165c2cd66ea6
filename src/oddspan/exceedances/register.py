"""The overruns and bursts found so far, in a database that stays on the disk however long the log grows.

It is only a cache of the log. Each batch is filed in one transaction with the place up to which the log has
been read. Every row has a checksum, and a file's structure is checked when it is opened.
"""

import sqlite3
import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import closing, suppress
from itertools import groupby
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
_VERSION: Final = 5
_SCHEMA: Final = f"""
BEGIN;
{read_times.SCHEMA}
CREATE TABLE overruns (
    side BLOB, root_ms INTEGER, first_ms INTEGER, last_ms INTEGER, until_ms INTEGER, body BLOB
);
CREATE INDEX overruns_by_root ON overruns (side, root_ms);
CREATE INDEX overruns_by_beginning ON overruns (first_ms);
CREATE INDEX overruns_by_last ON overruns (last_ms);
CREATE INDEX overruns_by_end ON overruns (until_ms, first_ms);
CREATE TABLE bursts (side BLOB, first_ms INTEGER, until_ms INTEGER, last_ms INTEGER, body BLOB);
CREATE INDEX bursts_by_side ON bursts (side, first_ms);
CREATE INDEX bursts_by_beginning ON bursts (first_ms, side, last_ms);
CREATE TABLE bookmark (id INTEGER PRIMARY KEY, body BLOB);
PRAGMA user_version = {_VERSION};
COMMIT;
"""
_BEGINS: Final = "SELECT 1 FROM bursts WHERE side = ? AND first_ms = ?"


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
                return self._file_bursts(filed + left)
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
                row = msgpack.encode(part.side), *times_ms, packed(part)
                self._db.execute("INSERT INTO overruns VALUES (?, ?, ?, ?, ?, ?)", row)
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

    def _file_bursts(self, changed: list[Overrun]) -> None:
        """These have come under their roots, or have left them. A lasting one's root can be years back."""
        roots = sorted({(each.side, each.root.time_ms) for each in changed})
        for (side, _), own in groupby(roots, lambda root: (root[0], root[1] // HOUR_MS)):
            times_ms = [time_ms for _, time_ms in own]
            self._make_bursts(msgpack.encode(side), times_ms[0], times_ms[-1])

    def _make_bursts(self, side: bytes, first_ms: int, last_ms: int) -> None:
        """From the one that a root in this time could join, up to the first that begins as it did before."""
        db, stop_ms, rows = self._db, NEVER_MS, []
        query = "SELECT first_ms, until_ms FROM bursts WHERE side = ? AND first_ms < ? ORDER BY first_ms DESC"
        before = db.execute(f"{query} LIMIT 1", (side, first_ms)).fetchone()
        start_ms = before[0] if before and first_ms <= before[1] else first_ms
        query = "SELECT body FROM overruns WHERE side = ? AND root_ms >= ? ORDER BY root_ms"
        with closing(db.execute(query, (side, start_ms))) as found:
            for burst in bursts(unpacked(body, Overrun) for (body,) in found):
                key = side, burst.beginning.time_ms
                if key[1] > last_ms and db.execute(_BEGINS, key).fetchone():
                    stop_ms = key[1]
                    break
                rows.append((*key, burst.until_ms, burst.last_ms, packed(burst)))
        query = "DELETE FROM bursts WHERE side = ? AND first_ms >= ? AND first_ms < ?"
        db.execute(query, (side, start_ms, stop_ms))
        db.executemany("INSERT INTO bursts VALUES (?, ?, ?, ?, ?)", rows)

    def _overruns(self, where: str, *times_ms: int) -> list[Overrun]:
        rows = self._db.execute(f"SELECT body FROM overruns {where}", times_ms)
        return [unpacked(body, Overrun) for (body,) in rows]

    def _take(self, where: str, *times_ms: int) -> list[Overrun]:
        found = self._overruns(where, *times_ms)
        self._db.execute(f"DELETE FROM overruns {where}", times_ms)
        return found


def _memory() -> sqlite3.Connection:
    return sqlite3.connect(":memory:", isolation_level=None, check_same_thread=False)
