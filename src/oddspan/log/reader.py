"""Reading a store. Each call opens the file read-only, so any number of threads and processes may read.

Every row carries a digest that is checked each time it is read: that keeps start-up independent of the
store's size, and damage is never served.
"""

import sqlite3
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, closing, contextmanager
from pathlib import Path
from typing import Final, NamedTuple, cast

from msgspec import structs

from oddspan.log.database import (
    FILE,
    BrokenStoreError,
    DamagedRecordError,
    StoreError,
    reading,
    translated,
)
from oddspan.log.decision import Decision, ranges, time_of
from oddspan.log.disks import Disks
from oddspan.log.draft import Draft, draft_of
from oddspan.log.late import FED, LATE
from oddspan.log.record import (
    Chain,
    Gap,
    Identity,
    LogHead,
    LogRecord,
    Note,
    RoundRecord,
    digest_of,
)
from oddspan.log.replica import State
from oddspan.log.schema import (
    TABLES,
    check_format,
    holds_draft,
    read_gaps,
    read_head,
    read_meta,
    stored_draft,
)

_LATE_NOTES: Final = f"FROM notes INDEXED BY notes_by_id WHERE id > '{LATE}' AND id < '{LATE}~'"
_LATE: Final = "late"
_KEPT_APART: Final = f"FROM damaged WHERE chain = '{_LATE}'"


class Span(NamedTuple):
    """The records that one read passed. A damaged page may fail a scan, and yet yield each row by key."""

    chain: Chain
    first: int
    limit: int


Complain = Callable[[Span], None]


class StoreReader:
    """Any read may raise StoreError. `complain` is told which records, to get them repaired."""

    def __init__(self, folder: Path, complain: Complain = lambda span: None) -> None:
        self.path = folder / FILE
        self._complain = complain

    def head(self) -> tuple[Identity | None, State]:
        with self._connection() as db:
            return read_head(db)

    def disks(self) -> Disks:
        with self._connection() as db:
            return read_meta(db, "disks", Disks, absent=Disks())

    def gaps(self) -> tuple[Gap, ...]:
        with self._connection() as db:
            return read_gaps(db)

    def unfinished(self) -> bool:
        """Whether it has placeholders from a replacement that has yet to check and report them."""
        with self._connection() as db:
            return read_meta(db, "unfinished", bool, absent=False)

    def rounds(self, first: int, limit: int) -> list[RoundRecord]:
        """Up to `limit` consecutive saved rounds."""
        return cast(list[RoundRecord], list(self.records("round", first, limit)))

    def unchecked_times(self, rounds: range) -> list[tuple[int, int | None]]:
        """Each round's number and stored time, without the cost of its digest. Never serve these."""
        query = "SELECT number, substr(CAST(body AS BLOB), 1, 16) FROM rounds WHERE number BETWEEN ? AND ?"
        with self._snapshot() as db:
            return [
                (n, time_of(head or b"")) for n, head in db.execute(query, (rounds.start, rounds.stop - 1))
            ]

    def notes(self, first: int, limit: int) -> list[Note]:
        return cast(list[Note], list(self.records("note", first, limit)))

    def records(self, chain: Chain, first: int, limit: int) -> Iterator[LogRecord]:
        """Yields the sound records before a damaged one, then raises."""
        table, make = TABLES[chain]
        query = f"SELECT * FROM {table} WHERE number BETWEEN ? AND ? ORDER BY number"
        number = start = max(first, 0)
        try:
            # Never the writer's connection, whose cache would hide what other readers find.
            with self._snapshot() as db:
                end = max(min(first + limit, read_meta(db, "saved", LogHead).length(chain)), 0)
                with closing(db.execute(query, (min(number, end), end - 1))) as rows:
                    while number < end:
                        row = rows.fetchone()
                        if row is None or row[0] != number or not (record := make(*row)).intact:
                            raise DamagedRecordError(chain, number)
                        yield record
                        number += 1
        except StoreError:
            self._complain(Span(chain, start, number + 1 - start))
            raise

    def drafts(self) -> list[Draft]:
        return list(self.queued())

    def queued(self, positions: range = range(2**62)) -> Iterator[Draft]:
        """The queue, or a part of it. A damaged draft counts as never decided."""
        query = "SELECT value, digest FROM pending WHERE number >= ? AND number < ? ORDER BY number"
        with self._connection() as db:
            rows = db.execute(query, (positions.start, positions.stop))
            yield from (stored_draft(*row) for row in rows if holds_draft(*row))

    def late(self, first: int, limit: int) -> list[Note]:
        """Up to `limit` of the saved late verdicts, counted from 0."""
        query = f"SELECT number {_LATE_NOTES} ORDER BY number LIMIT ? OFFSET ?"
        with self._connection() as db:
            numbers = [number for (number,) in db.execute(query, (limit, first))]
        return self.numbered(numbers)

    def fed(self, after: str, limit: int) -> list[Note]:
        """Up to `limit` of the fed rounds whose ids come after that one, in the order of their times."""
        query = "SELECT number FROM notes INDEXED BY notes_by_id WHERE id > ? AND id < ? ORDER BY id LIMIT ?"
        with self._connection() as db:
            numbers = [number for (number,) in db.execute(query, (max(after, FED), f"{FED}~", limit))]
        return self.numbered(numbers)

    def numbered(self, numbers: Sequence[int]) -> list[Note]:
        found = {each.number: each for a, b in ranges(numbers) for each in self.notes(a, b - a)}
        return [found[number] for number in numbers]

    def late_count(self) -> int:
        with self._connection() as db:
            return int(db.execute(f"SELECT count(*) {_LATE_NOTES}").fetchone()[0])

    def is_late(self, number: int) -> bool:
        """By the index of the notes, which outlasts damage to the note itself."""
        with self._connection() as db:
            return bool(db.execute(f"SELECT 1 {_LATE_NOTES} AND number = ?", (number,)).fetchall())

    def kept_apart(self) -> list[Draft]:
        """The late verdicts that an earlier release kept outside the log."""
        with self._connection() as db:
            rows = db.execute(
                f"SELECT DISTINCT number, body, digest {_KEPT_APART} ORDER BY number"
            ).fetchall()
        bodies = (body for _, body, digest in rows if digest == digest_of(_LATE, body))
        return [structs.replace(draft_of(Decision.decode(body)), late=True) for body in bodies]

    def damaged_unsaved(self) -> list[str]:
        """The pending verdicts, and those that were kept apart, that fail their digests."""
        with self._connection() as db:
            pending = db.execute("SELECT number, value, digest FROM pending").fetchall()
            apart = db.execute(f"SELECT number, body, digest {_KEPT_APART}").fetchall()
        faults = [f"pending verdict {n}" for n, value, digest in pending if not holds_draft(value, digest)]
        return faults + [f"late round {n}" for n, body, digest in apart if digest != digest_of(_LATE, body)]

    def note(self, note_id: str) -> Note | None:
        with self._connection() as db:
            found = db.execute("SELECT number FROM notes WHERE id = ?", (note_id,)).fetchone()
        return self.notes(found[0], 1)[0] if found else None

    def notes_named(self, prefix: str) -> list[int]:
        """The numbers of the notes whose ids begin so, in the order of those ids."""
        query = "SELECT number FROM notes INDEXED BY notes_by_id WHERE id >= ? AND id < ? ORDER BY id"
        with self._connection() as db:
            return [number for (number,) in db.execute(query, (prefix, f"{prefix}~"))]

    def count_named(self, prefix: str) -> tuple[int, int | None]:
        """How many notes' ids begin so, and the number of the last to be saved. A year has a million."""
        query = "SELECT count(*), max(number) FROM notes INDEXED BY notes_by_id WHERE id >= ? AND id < ?"
        with self._connection() as db:
            count, last = db.execute(query, (prefix, f"{prefix}~")).fetchone()
        return count, last

    def has_note(self, note_id: str) -> bool:
        with self._connection() as db:
            return bool(db.execute("SELECT 1 FROM notes WHERE id = ?", (note_id,)).fetchall())

    def _snapshot(self) -> AbstractContextManager[sqlite3.Connection]:
        return _snapshot(self.path)

    def _connection(self) -> AbstractContextManager[sqlite3.Connection]:
        return self._snapshot()


@contextmanager
def _snapshot(path: Path) -> Iterator[sqlite3.Connection]:
    with translated():
        if not path.exists():
            raise BrokenStoreError("the file is gone")
        with reading(path) as db:
            db.execute("BEGIN")
            check_format(db, path)
            yield db
