"""What the index no longer needs at hand, in files that are written once and checked when read.

A file is a small database with the index's own tables, so the same query serves both. It holds one of these:

- alarms that cleared long ago, with their events;
- *spilled* events, which are the earlier ones of an alarm that has had many, less those that the judge reads;
- actions that no event in memory names.

Only its checksum and its bounds stay in memory. A disk can lose a file, and the index is then made again from
the log, but it cannot change or hide an event.
"""

import re
import sqlite3
import zlib
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing, contextmanager
from functools import lru_cache
from pathlib import Path
from typing import Any, Final, NamedTuple

import msgspec

from oddspan.alarms.findings import LogPosition
from oddspan.history.snapshot import Untrusted
from oddspan.runtime.files import write_whole
from oddspan.runtime.trouble import Trouble, failed_write, lacks_room

FILE_EVENTS: Final = 4096
"""Such a file is read in about 3 ms. Fewer make more files to search."""
KEPT_ROUNDS: Final = 20_160
"""A week of usual rounds, so the judge and a new webhook need no file."""
SHOWN_ACTIONS: Final = 20
"""Of one alarm."""
_FILING_ROUNDS: Final = 2880
_FILING_FILES: Final = 8
"""It looks for what is due after so many rounds, or so many files' worth of events."""
_LEAST_SPILLED: Final = 32
"""An alarm with fewer events to spare keeps them, as one that has spilled any leaves a row in memory."""
SCHEMA: Final = """
CREATE TABLE old_files (
    number INTEGER PRIMARY KEY, checksum INTEGER, first INTEGER, last INTEGER, last_round INTEGER,
    earliest_ms INTEGER, latest_ms INTEGER, first_raised INTEGER, last_raised INTEGER, returned INTEGER,
    first_sequence INTEGER, last_sequence INTEGER, lifted INTEGER
);
CREATE TABLE old_members (
    block INTEGER, is_shared INTEGER, file INTEGER, PRIMARY KEY (block, is_shared, file)
) WITHOUT ROWID;
CREATE TABLE old_acts (
    file INTEGER PRIMARY KEY, first_note INTEGER, last_note INTEGER,
    nonces BLOB            -- a checksum of each
);
CREATE TABLE spilled (
    alarm TEXT PRIMARY KEY,
    first INTEGER, last INTEGER  -- of its events that have left memory. Its members stay there
) WITHOUT ROWID;
"""
_KEYS: Final = {"alarms": "id", "events": "alarm", "members": "alarm"}
"""The tables that have an alarm's rows, each with its column of ids."""
_AMONG: Final = "IN (SELECT value FROM json_each(?))"
_DUE: Final = """SELECT id, count(*) FROM alarms JOIN events ON alarm = id
    WHERE state >= 3 AND ended_by IS NULL AND id NOT LIKE 'drift-%'
    GROUP BY id HAVING max(round) < ? AND max(sequence) <= ? ORDER BY max(number)"""
"""Every check for drift reads its old alarms."""
_SPARE: Final = f"""WITH old AS (
        SELECT number, alarm, change, act NOT NULL AND change != 'cleared' AS is_action FROM events
        WHERE change NOT NULL AND number <= ?
    ), ranked AS (
        SELECT *, row_number() OVER (PARTITION BY alarm ORDER BY number) AS nth,
            row_number() OVER (PARTITION BY alarm, change, number <= ? ORDER BY number DESC) AS nth_alike,
            row_number() OVER (PARTITION BY alarm, is_action ORDER BY number DESC) AS nth_last
        FROM old
    ), spare AS (
        SELECT number, count(*) OVER (PARTITION BY alarm) AS siblings FROM ranked
        WHERE nth > 1 AND nth_alike > 1 AND NOT (is_action AND nth_last <= {SHOWN_ACTIONS})
    ) SELECT number, 1 FROM spare WHERE siblings >= ? ORDER BY number"""
"""The judge reads an alarm's first event, and its last of each kind, both now and at the checkpoint."""
_IDLE_ACTS: Final = """SELECT note, 1 FROM acts
    WHERE note NOT IN (SELECT act FROM events WHERE act NOT NULL)
    AND note NOT IN (SELECT note FROM acts ORDER BY note DESC LIMIT ?) ORDER BY note"""
_BOUNDS: Final = """SELECT min(number), max(number), max(round), min(time_ms), max(time_ms),
    min(raised), max(raised), (SELECT count(*) FROM alarms WHERE state = 3), min(sequence), max(sequence), 0
    FROM events LEFT JOIN alarms ON alarm = id"""


class OldFile(NamedTuple):
    number: int
    checksum: int
    first: int
    last: int
    """These two are numbers of events. Those between them may be of other alarms, and so lie elsewhere."""
    last_round: int
    earliest_ms: int | None
    latest_ms: int | None
    """Of the events that have a time of their own."""
    first_raised: int | None
    last_raised: int
    """These two are null in a file of spilled events, and all bounds are in one of actions."""
    returned: int
    """How many of its alarms await an operator, unless those are back in memory."""
    first_sequence: int
    last_sequence: int
    lifted: int
    """What has been added to the numbers of its deliveries since it was written. Those two lack it too."""


class OldAlarms:
    """Whatever reads a file raises Untrusted if that is lost."""

    def __init__(self, db: sqlite3.Connection, schema: str, folder: Path | None) -> None:
        self._db, self._schema, self._folder = db, schema, folder
        self._due_rounds = self._due_events = 0
        self._unwritten = Trouble("old alarms can be written again")
        self.tables = lru_cache(8)(self._tables)
        for file in self.files("1"):
            self._read(file)

    def files(self, clauses: str, **bindings: object) -> list[OldFile]:
        return [*map(OldFile._make, self._db.execute(f"SELECT * FROM old_files WHERE {clauses}", bindings))]

    def tables_with(self, alarm: str) -> sqlite3.Connection | None:
        """Those that have its latest state and all its events but the spilled, be they the index's own."""
        if _has(self._db, alarm):
            return self._db
        return self.tables(file) if (file := self._file_with(alarm)) else None

    def acts(self, note: int) -> Iterator[sqlite3.Connection]:
        """The tables that may have that note's action. The latest come first."""
        return self._with_acts(":note BETWEEN first_note AND last_note", note=note)

    def acts_with(self, nonce: bytes) -> Iterator[sqlite3.Connection]:
        return self._with_acts("instr(nonces, :checksum)", checksum=_checksum(nonce))

    def _with_acts(self, clauses: str, **bindings: object) -> Iterator[sqlite3.Connection]:
        yield self._db
        wanted = f"number IN (SELECT file FROM old_acts WHERE {clauses}) ORDER BY number DESC"
        yield from map(self.tables, self.files(wanted, **bindings))

    def _file_with(self, alarm: str) -> OldFile | None:
        raised = re.search(r"-(\d{1,18})(\.\d+)?$", alarm)
        clauses = ":round BETWEEN first_raised AND last_raised ORDER BY number DESC"
        files = self.files(clauses, round=int(raised[1])) if raised else []
        return next((file for file in files if _has(self.tables(file), alarm)), None)

    def bring_back(self, alarms: Iterable[str]) -> None:
        """Before they change again. The index's rows then go before the file's.

        A file's returned alarms come back together, so that all of them are listed from it, or none.
        """
        for alarm in alarms if self.files("1 LIMIT 1") else ():
            if _has(self._db, alarm) or not (file := self._file_with(alarm)):
                continue
            tables = self.tables(file)
            returned = [name for (name,) in tables.execute("SELECT id FROM alarms WHERE state = 3")]
            if file.returned and alarm in returned:
                _copy_alarms(tables, self._db, returned)
                self._db.execute("UPDATE old_files SET returned = 0 WHERE number = ?", (file.number,))
            else:
                _copy_alarms(tables, self._db, [alarm])

    def spills(self, first_sequence: int, last_sequence: int) -> list[OldFile]:
        """Those that may have events of these deliveries, the earliest first."""
        clauses = """first_raised IS NULL AND last_sequence + lifted >= :first
            AND first_sequence + lifted <= :last ORDER BY first_sequence + lifted"""
        return self.files(clauses, first=first_sequence, last=last_sequence)

    def file(
        self, folder: Path, mark: LogPosition, checkpoint: LogPosition, stop_round: int, last_sequence: int
    ) -> None:
        """Whole alarms must lie before both bounds. What the disk refuses stays in memory."""
        if mark.rounds < self._due_rounds and mark.events < self._due_events:
            return
        self._due_rounds, self._due_events = (
            mark.rounds + _FILING_ROUNDS,
            mark.events + _FILING_FILES * FILE_EVENTS,
        )
        self._folder, bounds = folder, (min(mark.rounds - KEPT_ROUNDS, stop_round), last_sequence)
        try:
            for alarms in self._batches(folder, _DUE, *bounds):
                self._write_alarms(folder, alarms)
            for numbers in self._batches(
                folder, _SPARE, mark.events - FILE_EVENTS, checkpoint.events, _LEAST_SPILLED
            ):
                self._write_spilled(folder, numbers)
            for notes in self._batches(folder, _IDLE_ACTS, FILE_EVENTS):
                self._write_acts(folder, notes)
        except OSError as error:
            self._unwritten.report(failed_write(folder, error), "old alarms stay in memory meanwhile")

    def _batches(self, folder: Path, query: str, *bindings: int) -> Iterator[list[Any]]:
        """The query gives keys, each with its number of rows. Too few for a file are left."""
        batch, rows = [], 0
        for key, count in self._db.execute(query, bindings).fetchall():
            batch.append(key)
            if (rows := rows + count) >= FILE_EVENTS:
                if lacks_room(folder):
                    return
                yield batch
                batch, rows = [], 0

    def _write_alarms(self, folder: Path, alarms: list[str]) -> None:
        db, ids = self._db, (_json(alarms),)
        with self._new_file(folder) as (own, number):
            _copy_alarms(db, own, alarms)
            query = "SELECT block, id = tag, ? FROM members JOIN alarms ON alarm = id"
            members = own.execute(query, (number,)).fetchall()
        db.executemany("INSERT OR IGNORE INTO old_members VALUES (?, ?, ?)", members)
        last = "SELECT max(number) FROM events WHERE events.alarm = spilled.alarm"
        db.execute(f"UPDATE spilled SET last = ({last}) WHERE alarm {_AMONG}", ids)
        db.execute(f"DELETE FROM alarms WHERE id {_AMONG}", ids)
        db.execute(f"DELETE FROM events WHERE alarm {_AMONG}", ids)
        db.execute(
            f"DELETE FROM members WHERE alarm {_AMONG} AND alarm NOT IN (SELECT alarm FROM spilled)", ids
        )
        db.commit()

    def _write_spilled(self, folder: Path, numbers: list[int]) -> None:
        db, keys = self._db, (_json(numbers),)
        with self._new_file(folder) as (own, _):
            _copy(db, own, "events", "number", numbers)
        db.execute(
            f"""INSERT INTO spilled
                SELECT alarm, min(number), max(number) FROM events WHERE number {_AMONG} GROUP BY alarm
                ON CONFLICT DO UPDATE
                SET first = min(first, excluded.first), last = max(last, excluded.last)""",
            keys,
        )
        db.execute(f"DELETE FROM events WHERE number {_AMONG}", keys)
        db.commit()

    def _write_acts(self, folder: Path, notes: list[int]) -> None:
        db = self._db
        with self._new_file(folder) as (own, number):
            _copy(db, own, "acts", "note", notes)
            nonces = own.execute("SELECT nonce FROM acts WHERE nonce NOT NULL")
            checksums = b"".join(_checksum(nonce) for (nonce,) in nonces)
        db.execute("INSERT INTO old_acts VALUES (?, ?, ?, ?)", (number, notes[0], notes[-1], checksums))
        db.execute(f"DELETE FROM acts WHERE note {_AMONG}", (_json(notes),))
        db.commit()

    @contextmanager
    def _new_file(self, folder: Path) -> Iterator[tuple[sqlite3.Connection, int]]:
        """Its tables, to be filled, and its number."""
        (number,) = self._db.execute("SELECT count(*) FROM old_files").fetchone()
        with closing(sqlite3.connect(":memory:")) as own:
            own.executescript(self._schema)
            yield own, number
            own.commit()
            data, bounds = zlib.compress(own.serialize(), 1), own.execute(_BOUNDS).fetchone()
        folder.mkdir(exist_ok=True)
        write_whole(folder / f"alarms-{number}", data)
        row = number, zlib.crc32(data), *bounds
        self._db.execute(f"INSERT INTO old_files VALUES ({', '.join('?' * len(row))})", row)
        self._unwritten.end()

    def _tables(self, file: OldFile) -> sqlite3.Connection:
        tables = sqlite3.connect(":memory:", check_same_thread=False)
        tables.deserialize(zlib.decompress(self._read(file)))
        return tables

    def _read(self, file: OldFile) -> bytes:
        assert self._folder
        path = self._folder / f"alarms-{file.number}"
        try:
            data = path.read_bytes()
        except OSError as error:
            raise Untrusted(f"{path} cannot be read: {error.strerror}") from error
        if zlib.crc32(data) != file.checksum:
            raise Untrusted(f"{path} is damaged")
        return data


def _has(tables: sqlite3.Connection, alarm: str) -> bool:
    return bool(tables.execute("SELECT 1 FROM alarms WHERE id = ?", (alarm,)).fetchone())


def _checksum(nonce: bytes) -> bytes:
    return zlib.crc32(nonce).to_bytes(4)


def _copy_alarms(source: sqlite3.Connection, target: sqlite3.Connection, alarms: list[str]) -> None:
    for table, key in _KEYS.items():
        _copy(source, target, table, key, alarms)


def _copy(
    source: sqlite3.Connection, target: sqlite3.Connection, table: str, key: str, keys: Sequence[object]
) -> None:
    rows = source.execute(f"SELECT * FROM {table} WHERE {key} {_AMONG}", (_json(keys),))
    target.executemany(
        f"INSERT OR IGNORE INTO {table} VALUES ({', '.join('?' * len(rows.description))})", rows
    )


def _json(keys: Sequence[object]) -> str:
    return msgspec.json.encode(keys).decode()
