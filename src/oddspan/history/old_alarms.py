"""Alarms that closed long ago, with their events, in files that are written once and checked when read.

A file is a small database with the index's own tables, so the same query serves both. Only its checksum and
its bounds stay in memory. A disk can lose a file, and the index is then made again from the log, but it
cannot change or hide an event.
"""

import re
import sqlite3
import zlib
from collections.abc import Iterable
from contextlib import closing
from functools import lru_cache
from itertools import chain
from pathlib import Path
from typing import Final, NamedTuple

import msgspec

from oddspan.history.snapshot import Untrusted
from oddspan.runtime.files import write_whole
from oddspan.runtime.trouble import Trouble, failed_write, lacks_room

FILE_EVENTS: Final = 4096
"""Such a file is read in about 3 ms. Fewer make more files to search."""
KEPT_ROUNDS: Final = 20_160
"""A week of usual rounds, so the judge and a new webhook need no file."""
_FILING_ROUNDS: Final = 2880
SCHEMA: Final = """
CREATE TABLE old_files (
    number INTEGER PRIMARY KEY, checksum INTEGER, first INTEGER, last INTEGER, last_round INTEGER,
    earliest_ms INTEGER, latest_ms INTEGER, first_raised INTEGER, last_raised INTEGER
);
CREATE TABLE old_members (
    block INTEGER, is_shared INTEGER, file INTEGER, PRIMARY KEY (block, is_shared, file)
) WITHOUT ROWID;
"""
_KEYS: Final = {"alarms": "id", "events": "alarm", "members": "alarm"}
"""The tables that a file has rows of, each with its column of alarms' ids."""
_DUE: Final = """SELECT id, count(*) FROM alarms JOIN events ON alarm = id
    WHERE state = 4 AND ended_by IS NULL
    GROUP BY id HAVING max(round) < ? AND max(sequence) <= ? ORDER BY max(number)"""
_BOUNDS: Final = """SELECT min(number), max(number), max(round),
    min(time_ms), max(time_ms), min(raised), max(raised) FROM events JOIN alarms ON alarm = id"""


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
    first_raised: int
    last_raised: int


class OldAlarms:
    """Whatever reads a file raises Untrusted if that is lost."""

    def __init__(self, db: sqlite3.Connection, schema: str, folder: Path | None) -> None:
        self._db, self._schema, self._folder = db, schema, folder
        self._due_rounds = 0
        self._unwritten = Trouble("old alarms can be written again")
        self.tables = lru_cache(4)(self._tables)
        for file in self.files("1"):
            self._read(file)

    def files(self, clauses: str, **bindings: object) -> list[OldFile]:
        return [*map(OldFile._make, self._db.execute(f"SELECT * FROM old_files WHERE {clauses}", bindings))]

    def tables_with(self, alarm: str) -> sqlite3.Connection | None:
        """Those that have its latest state and all its events, be they the index's own."""
        raised = re.search(r"-(\d{1,18})(\.\d+)?$", alarm)
        clauses = ":round BETWEEN first_raised AND last_raised ORDER BY number DESC"
        files = self.files(clauses, round=int(raised[1])) if raised else []
        query, places = "SELECT 1 FROM alarms WHERE id = ?", chain([self._db], map(self.tables, files))
        return next((tables for tables in places if tables.execute(query, (alarm,)).fetchone()), None)

    def bring_back(self, alarms: Iterable[str]) -> None:
        """Before they change again. The index's rows then go before the file's."""
        for alarm in alarms if self.files("1 LIMIT 1") else ():
            if (tables := self.tables_with(alarm)) and tables is not self._db:
                _copy(tables, self._db, [alarm])

    def file(self, folder: Path, rounds: int, stop_round: int, last_sequence: int) -> None:
        """Of a log of so many rounds, what lies before both bounds. If the disk refuses that, it stays."""
        if rounds < self._due_rounds:
            return
        self._folder, self._due_rounds, batch, events = folder, rounds + _FILING_ROUNDS, [], 0
        due = self._db.execute(_DUE, (min(rounds - KEPT_ROUNDS, stop_round), last_sequence)).fetchall()
        try:
            for alarm, count in due:
                batch.append(alarm)
                if (events := events + count) >= FILE_EVENTS and not lacks_room(folder):
                    self._write(folder, batch)
                    batch, events = [], 0
        except OSError as error:
            self._unwritten.report(failed_write(folder, error), "old alarms stay in memory meanwhile")

    def _write(self, folder: Path, alarms: list[str]) -> None:
        db, number = self._db, len(self.files("1"))
        with closing(sqlite3.connect(":memory:")) as own:
            own.executescript(self._schema)
            _copy(db, own, alarms)
            own.commit()
            data, bounds = zlib.compress(own.serialize(), 1), own.execute(_BOUNDS).fetchone()
            members = own.execute(
                "SELECT block, id = tag, ? FROM members JOIN alarms ON alarm = id", (number,)
            )
            folder.mkdir(exist_ok=True)
            write_whole(folder / f"alarms-{number}", data)
            db.executemany("INSERT OR IGNORE INTO old_members VALUES (?, ?, ?)", members)
        db.execute(
            "INSERT INTO old_files VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)", (number, zlib.crc32(data), *bounds)
        )
        for table, key in _KEYS.items():
            db.execute(
                f"DELETE FROM {table} WHERE {key} IN (SELECT value FROM json_each(?))", (_json(alarms),)
            )
        db.commit()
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


def _copy(source: sqlite3.Connection, target: sqlite3.Connection, alarms: list[str]) -> None:
    for table, key in _KEYS.items():
        query = f"SELECT * FROM {table} WHERE {key} IN (SELECT value FROM json_each(?))"
        rows = source.execute(query, (_json(alarms),))
        target.executemany(
            f"INSERT OR IGNORE INTO {table} VALUES ({', '.join('?' * len(rows.description))})", rows
        )


def _json(alarms: list[str]) -> str:
    return msgspec.json.encode(alarms).decode()
