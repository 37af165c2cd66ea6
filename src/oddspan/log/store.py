"""A station's folder: one SQLite file with the saved rounds, the notes, the pending rounds and its state.

`Store` is the only writer, and each `write` is one transaction with a full sync. `Reader` opens the file
read-only for each call, so any number of threads and processes may read. Every row carries a digest that is
checked each time it is read: that keeps start-up independent of the store's size, and damage is never served.
"""

import itertools
import logging
import os
import sqlite3
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, closing, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Final, NamedTuple, TypeVar, cast

import msgspec
from msgspec import structs

from oddspan.errors import LastingError, UserError
from oddspan.log import pages
from oddspan.log.decision import Decision, ranges, time_of
from oddspan.log.disks import Disks
from oddspan.log.draft import Draft, draft_of
from oddspan.log.footprint import WAL, FileIdentity, stamp
from oddspan.log.late import LATE
from oddspan.log.record import (
    Chain,
    Gap,
    Identity,
    LogHead,
    LogRecord,
    Note,
    RoundRecord,
    chain_of,
    digest_of,
    is_placeholder,
)
from oddspan.log.replica import State

log = logging.getLogger(__name__)
T = TypeVar("T")

UNFINISHED: Final = "is from a `replace-station --accept-loss` that did not finish: repeat that command"
FILE: Final = "log.sqlite"
VERSION: Final = 1
_SCHEMA: Final = (
    "CREATE TABLE meta (key TEXT PRIMARY KEY, value BLOB, digest BLOB) WITHOUT ROWID",
    "CREATE TABLE rounds (number INTEGER PRIMARY KEY, previous BLOB, digest BLOB, body BLOB)",
    "CREATE TABLE notes (number INTEGER PRIMARY KEY, previous BLOB, digest BLOB, body BLOB,"
    " id TEXT, rounds_before INTEGER)",
    "CREATE INDEX notes_by_id ON notes (id)",
    "CREATE TABLE pending (number INTEGER PRIMARY KEY, value BLOB, digest BLOB)",
    "CREATE TABLE damaged (chain TEXT, number INTEGER, previous BLOB, digest BLOB, body BLOB)",
)
_TABLES: Final[dict[Chain, tuple[str, Callable[..., LogRecord]]]] = {
    "round": ("rounds", RoundRecord),
    "note": ("notes", Note),
}
_ROWS_AT_ONCE: Final = 128
_MIXED_ROWS: Final = 2000
"""Only the write-ahead log outlasts an overwritten main file, and it holds the last rows, not the first."""
_OVERWRITTEN: Final = "something else has written to it"
_LATE_NOTES: Final = f"FROM notes INDEXED BY notes_by_id WHERE id > '{LATE}' AND id < '{LATE}~'"
_LATE: Final = "late"
_KEPT_APART: Final = f"FROM damaged WHERE chain = '{_LATE}'"
_QUEUED: Final = "queued"
_NUMBERED: Final = "pending"
"""These two go into a draft's digest. An earlier release stored its round, its merit and its body."""
_BROKEN: Final = (
    sqlite3.SQLITE_CORRUPT,
    sqlite3.SQLITE_NOTADB,
    sqlite3.SQLITE_ERROR,
    sqlite3.SQLITE_CONSTRAINT,
)
"""The statements here are fixed and valid, so a missing table or a clash of keys is damage too."""
_NO_ROOM: Final = sqlite3.SQLITE_IOERR_SHMOPEN, sqlite3.SQLITE_IOERR_SHMSIZE


class StoreError(Exception):
    """The store cannot be used just now, as when the disk is full. Nothing is known to be lost."""


class BrokenStoreError(StoreError):
    """The file's own structure, or the station's state in it, is damaged."""


class DisplacedStoreError(StoreError):
    """The files in the folder are not as the writer left them, so it must open them again."""


class DamagedRecordError(StoreError):
    def __init__(self, chain: Chain, number: int) -> None:
        super().__init__(f"{chain} {number} is damaged or missing")
        self.chain: Chain = chain
        self.number = number


@dataclass(frozen=True)
class Write:
    """One transaction."""

    identity: Identity | None
    state: State
    records: Sequence[LogRecord] = ()
    drafts: Sequence[Draft] = ()
    mended: Sequence[LogRecord] = ()
    """Sound copies of saved records. They replace only rows that are damaged."""
    settled: Sequence[int] = ()
    """The positions of the drafts that are pending no longer."""
    disks: Disks | None = None
    """If they have changed."""
    originals: Sequence[LogRecord] = ()
    """The records that one whole `Gap` stands for. Or placeholders, and then the records are kept apart."""
    unfinished: bool | None = None
    """As `Reader.unfinished`, if that changes."""


class Span(NamedTuple):
    """The records that one read passed. A damaged page may fail a scan, and yet yield each row by key."""

    chain: Chain
    first: int
    limit: int


Complain = Callable[[Span], None]


class Reader:
    """Any read may raise StoreError. `complain` is told which records, to get them repaired."""

    def __init__(self, folder: Path, complain: Complain = lambda span: None) -> None:
        self.path = folder / FILE
        self._complain = complain

    def head(self) -> tuple[Identity | None, State]:
        with self._connection() as db:
            return read_head(db)

    def disks(self) -> Disks:
        with self._connection() as db:
            return _meta(db, "disks", Disks, absent=Disks())

    def gaps(self) -> tuple[Gap, ...]:
        with self._connection() as db:
            return _gaps(db)

    def unfinished(self) -> bool:
        """Whether it has placeholders from a replacement that has yet to check and report them."""
        with self._connection() as db:
            return _meta(db, "unfinished", bool, absent=False)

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
        table, make = _TABLES[chain]
        query = f"SELECT * FROM {table} WHERE number BETWEEN ? AND ? ORDER BY number"
        number = start = max(first, 0)
        try:
            # Never the writer's connection, whose cache would hide what other readers find.
            with self._snapshot() as db:
                end = max(min(first + limit, _meta(db, "saved", LogHead).length(chain)), 0)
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
            yield from (_draft(*row) for row in rows if _is_draft(*row))

    def late(self, first: int, limit: int) -> list[Note]:
        """Up to `limit` of the saved late verdicts, counted from 0."""
        query = f"SELECT number {_LATE_NOTES} ORDER BY number LIMIT ? OFFSET ?"
        with self._connection() as db:
            numbers = [number for (number,) in db.execute(query, (limit, first))]
        return [note for start, stop in ranges(numbers) for note in self.notes(start, stop - start)]

    def late_count(self) -> int:
        with self._connection() as db:
            return int(db.execute(f"SELECT count(*) {_LATE_NOTES}").fetchone()[0])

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
        faults = [f"pending verdict {n}" for n, value, digest in pending if not _is_draft(value, digest)]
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

    def has_note(self, note_id: str) -> bool:
        with self._connection() as db:
            return bool(db.execute("SELECT 1 FROM notes WHERE id = ?", (note_id,)).fetchall())

    def _snapshot(self) -> AbstractContextManager[sqlite3.Connection]:
        return _snapshot(self.path)

    def _connection(self) -> AbstractContextManager[sqlite3.Connection]:
        return self._snapshot()


class _WritersReader(Reader):
    """It reads no other file than the one that the writer has open."""

    def __init__(self, writer: "Store", complain: Complain) -> None:
        super().__init__(writer.path.parent, complain)
        self._writer = writer

    @contextmanager
    def _snapshot(self) -> Iterator[sqlite3.Connection]:
        writer = self._writer
        if writer.exchanged and writer.single_log:
            raise DisplacedStoreError("this station is starting afresh")
        if writer._peeked:
            with writer._turn, writer._snapshot() as db:
                yield db
        else:
            with super()._snapshot() as db:
                if writer._left and not writer._left.holds(self.path):
                    raise DisplacedStoreError("the file was replaced")
                yield db


class Store(Reader):
    """The writer. Only one may have a folder open, and one thread at a time may use it."""

    exchanged = False
    """It was opened again, and held another log than before, or less of it."""
    rewritten = False
    """It has stored placeholders, or taken some out again."""
    _db: sqlite3.Connection | None = None
    _left: FileIdentity | None = None
    """Its files after it last used them."""
    _confirmed: Write = Write(None, State())
    _voted: Write = Write(None, State())
    """The last that it confirmed while it had not lost data. Anything since was a mere copy."""
    _suspect = False
    """Something else has written to its files."""
    _peeked: tuple[Identity | None, State] | None = None
    """What it holds, while it is open only for reading. Its readers then share its connection."""

    def __init__(self, folder: Path, single_log: bool = False) -> None:
        """With `single_log`, its readers read nothing more once it is `exchanged`."""
        super().__init__(folder)
        self.single_log = single_log
        self._turn = threading.RLock()

    def open(self) -> tuple[Identity | None, State]:
        """An empty folder gets a store without an identity.

        That is marked as having lost data, and so is one that holds less than this writer has confirmed.
        """
        with self._turn, translated():
            self.close()
            self.path.parent.mkdir(parents=True, exist_ok=True)
            self._db = db = connect(self.path, "rwc")
            db.execute(f"PRAGMA page_size = {pages.PAGE_BYTES}")
            db.execute("PRAGMA journal_mode = WAL")
            db.execute("PRAGMA synchronous = FULL")
            db.execute("PRAGMA fullfsync = ON")
            # Or `remains` would find withdrawn drafts on free pages.
            db.execute("PRAGMA secure_delete = ON")
            db.execute(f"PRAGMA journal_size_limit = {64 << 20}")
            if db.execute("PRAGMA page_count").fetchone()[0] <= 1:
                with self._transaction():
                    for statement in _SCHEMA:
                        db.execute(statement)
                    _set_meta(db, "version", VERSION)
                    set_head(db, None, State(lost=True))
                sync(self.path.parent)
                sync(self.path.parent.parent)
            found = self._durable_head(db)
            if self._suspect and (
                db.execute("PRAGMA quick_check(1)").fetchall() != [("ok",)] or _is_mixed(db, found[0])
            ):
                raise BrokenStoreError(_OVERWRITTEN)
            self._check_writable()
            identity, state = self._compared(*found)
            if (identity, state) != found:
                with self._transaction():
                    set_head(db, identity, state)
            self._peeked = None
            self._left, self._confirmed, self._suspect = (
                FileIdentity(self.path),
                Write(identity, state),
                False,
            )
            return identity, state

    def peek(self) -> tuple[Identity | None, State]:
        """What `open` would return, on a disk too full for that. It can then be read; a write opens it."""
        with self._turn, translated():
            self.close()
            self._peeked = None, State()
            self._db = db = connect(self.path, "ro", alone=True)
            self._peeked = self._compared(*self._durable_head(db))
            return self._peeked

    def write(self, write: Write) -> None:
        """Returns once it is synced, in the folder. After an error the same write may be tried again."""
        self.check_in_place()
        try:
            self._commit(write)
        finally:
            self.check_in_place(written=True)
        self._confirm(write.identity, write.state)
        self.rewritten |= bool(write.originals) or any(map(is_placeholder, (*write.records, *write.mended)))

    def check_in_place(self, written: bool = False) -> None:
        """Raises DisplacedStoreError if its files were deleted, replaced, overwritten or cut short."""
        if self._peeked:
            self._open_after_peeking(self._peeked)
        assert self._db is not None and self._left is not None
        with translated():
            now = FileIdentity(self.path)
            if not (changes := now.changes(self._left, written)):
                touched, self._left = not written and now.touched(self._left), now
                if touched and self._reads_mixed():
                    raise BrokenStoreError(_OVERWRITTEN)
                return
            self._suspect = any(change.in_place for change in changes)
            # A deleted write-ahead log lasts while it is open, so it stays open until the main file has all.
            rescuing = not self._suspect and changes[0].name != FILE
            if rescuing and self._db.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()[0]:
                raise StoreError(f"{changes[0]}, and a reader is in the way")
        raise DisplacedStoreError(f"{changes[0]} while it was in use")

    def _reads_mixed(self) -> bool:
        """The writer's own connection remembers the pages as they were. Mere damage is found elsewhere."""
        with suppress(StoreError), self._snapshot() as db:
            return _is_mixed(db, self._confirmed.identity)
        return False

    def _open_after_peeking(self, peeked: tuple[Identity | None, State]) -> None:
        with self._turn:
            try:
                same = self.open() == peeked
            except BrokenStoreError:
                raise
            except StoreError:
                same = False
                with suppress(StoreError):
                    same = self.peek() == peeked
                if same:
                    raise
        if not same:
            raise DisplacedStoreError(f"{FILE} was changed while it could not be written")

    def _compared(self, identity: Identity | None, state: State) -> tuple[Identity | None, State]:
        """Holds what was found against what it held before."""
        was = self._confirmed
        self.exchanged |= bool(was.identity) and (identity, state.saved) != (was.identity, was.state.saved)
        if identity == self._voted.identity and _progress(state) < _progress(self._voted.state):
            return identity, structs.replace(state, lost=True)
        self._confirm(identity, state)
        return identity, state

    def _confirm(self, identity: Identity | None, state: State) -> None:
        self._confirmed = Write(identity, state)
        if not state.lost:
            self._voted = self._confirmed

    def _commit(self, write: Write) -> None:
        with translated(), self._transaction() as db:
            stored = _meta(db, "saved", LogHead)
            # A write whose sync failed may yet have got through.
            if stored != write.state.saved:
                _insert(db, write.records)
            set_head(db, write.identity, write.state)
            if write.disks is not None:
                _set_meta(db, "disks", write.disks)
            if write.unfinished is not None:
                _set_meta(db, "unfinished", write.unfinished)
            for draft in write.drafts:
                value = msgspec.msgpack.encode(draft)
                row = draft.position, value, digest_of(_QUEUED, value)
                db.execute("INSERT OR REPLACE INTO pending VALUES (?, ?, ?)", row)
            db.executemany("DELETE FROM pending WHERE number = ?", ((each,) for each in write.settled))
            if write.records:
                _drop_damaged_drafts(db)
            changed = [record for record in write.mended if _mend(db, record, stored)]
            for record in write.originals:
                if is_placeholder(record):
                    _keep_apart(db, record)
                _replace(db, record)
            if changed := [*changed, *write.originals, *filter(is_placeholder, write.records)]:
                _note_gaps(db, changed)

    def check_small_tables(self) -> None:
        """Raises BrokenStoreError for a flaw where no digest shows it: in the order of rows, or an index."""
        with self._connection() as db:
            for table in "meta", "notes", "pending", "damaged":
                if db.execute(f"PRAGMA integrity_check({table})").fetchall() != [("ok",)]:
                    raise BrokenStoreError(f"the table {table!r} is damaged")

    def reader(self, complain: Complain) -> Reader:
        return _WritersReader(self, complain)

    def rescue(self) -> tuple[Identity | bytes | None, list[Draft]]:
        """What is left of a broken file's queue, and its log's identity or else origin, if known."""
        identity = None
        with suppress(StoreError):
            identity = self.head()[0]
            return identity, self.drafts()
        origin, drafts = self.remains()
        is_own = identity and origin in (None, LogHead.origin(identity).round_digest)
        return identity if is_own else origin, drafts

    def remains(self) -> tuple[bytes | None, list[Draft]]:
        """Closes a broken file, and searches all its pages for its log's origin and for pending rounds."""

        def is_draft(row: pages.Row) -> bool:
            return len(row[1]) == 2 and _is_draft(*row[1])

        def is_first_round(row: pages.Row) -> bool:
            return row[0] == 0 and len(row[1]) == 3 and RoundRecord(0, *row[1]).intact

        self.close()
        with translated():
            rows = list(pages.rows(self.path, lambda row: len(row[1]) == 2 or is_first_round(row)))
        origin = next((row[1][0] for row in rows if is_first_round(row)), None)
        drafts = (_draft(*row[1]) for row in rows if is_draft(row))
        return origin, sorted(drafts, key=lambda draft: draft.position)

    def set_aside(self) -> None:
        """Moves the files into a new subfolder, where they stay until an operator deletes them."""
        self.close()
        with translated():
            names = (self.path.parent / f"damaged-{number}" for number in itertools.count(1))
            aside = next(name for name in names if not name.exists())
            aside.mkdir()
            for path in self._files():
                path.rename(aside / path.name)
            sync(aside)
            sync(self.path.parent)
        log.error("the damaged store was moved to %s", aside)

    def close(self) -> None:
        with self._turn:
            if self._db is not None:
                self._db.close()
                self._db = None

    def _durable_head(self, db: sqlite3.Connection) -> tuple[Identity | None, State]:
        _check_format(db, self.path)
        head = read_head(db)
        # A process that was killed while syncing leaves a commit that can be read but is not durable.
        for path in self._files():
            if path.name.endswith(WAL):
                sync(path)
        return head

    def _check_writable(self) -> None:
        try:
            with self._transaction() as db:
                db.execute("DELETE FROM pending WHERE number < 0")
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode == sqlite3.SQLITE_READONLY and all(
                os.access(path, os.W_OK) for path in self._files()
            ):
                raise BrokenStoreError("its header forbids writing") from error
            raise

    def _files(self) -> list[Path]:
        """The main file first: without it, SQLite discards the others."""
        paths = (Path(f"{self.path}{suffix}") for suffix in ("", "-wal", "-shm", "-journal"))
        return [path for path in paths if path.exists()]

    @contextmanager
    def _transaction(self) -> Iterator[sqlite3.Connection]:
        assert self._db is not None
        self._db.execute("BEGIN IMMEDIATE")
        with self._db:
            yield self._db

    @contextmanager
    def _connection(self) -> Iterator[sqlite3.Connection]:
        if self._db is None:
            raise StoreError("it is not open")
        with translated():
            yield self._db

    def _snapshot(self) -> AbstractContextManager[sqlite3.Connection]:
        return self._connection() if self._peeked else super()._snapshot()


def initialise(folder: Path, identity: Identity) -> None:
    """Makes a new log. Do this at one station, or with one identity at all; empty stations then copy it."""
    try:
        with closing(Store(folder)) as store:
            if store.open()[0] is not None:
                raise UserError(f"{folder} already holds a log")
            store.write(Write(identity, State(saved=LogHead.origin(identity))))
    except StoreError as error:
        raise UserError(f"{folder / FILE}: {error}") from None


@contextmanager
def _snapshot(path: Path) -> Iterator[sqlite3.Connection]:
    with translated():
        if not path.exists():
            raise BrokenStoreError("the file is gone")
        with reading(path) as db:
            db.execute("BEGIN")
            _check_format(db, path)
            yield db


@contextmanager
def reading(path: Path) -> Iterator[sqlite3.Connection]:
    # SQLite shares its write-ahead log through an index file, which it cannot make in a read-only folder or
    # on a full disk. A station that wrote there would have made one, so this reader is alone, and needs none.
    shared = _shared(path) if os.access(path.parent, os.W_OK) or Path(f"{path}-shm").exists() else None
    alone = shared is None
    before = stamp(path) if alone else None
    try:
        with closing(shared or connect(path, "ro", alone)) as db:
            yield db
    finally:
        # It held no lock, so what it read may be part old and part new, and look like damage.
        if alone and stamp(path) != before:
            raise StoreError("a station began to write to it meanwhile; try again")


def _shared(path: Path) -> sqlite3.Connection | None:
    """None if there is no room for the index file."""
    db = connect(path, "ro")
    try:
        db.execute("PRAGMA schema_version").fetchall()
    except sqlite3.DatabaseError as error:
        db.close()
        if error.sqlite_errorcode in _NO_ROOM:
            return None
        raise
    return db


def connect(path: Path, mode: str, alone: bool = False) -> sqlite3.Connection:
    """One that is `alone` takes no lock, and keeps the index of the write-ahead log in memory."""
    uri = f"{path.absolute().as_uri()}?mode={mode}"
    if alone:
        uri += "&vfs=unix-none" if Path(f"{path}{WAL}").exists() else "&immutable=1"
    db = sqlite3.connect(uri, uri=True, isolation_level=None, check_same_thread=False)
    if alone:
        db.execute("PRAGMA locking_mode = EXCLUSIVE")
    # Damaged text must reach the check of its digest.
    db.text_factory = lambda raw: raw.decode(errors="replace")
    return db


def sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@contextmanager
def translated() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise StoreError(error.strerror) from error
    except UnicodeDecodeError as error:
        raise BrokenStoreError("the schema is damaged") from error
    except sqlite3.DatabaseError as error:
        broken = getattr(error, "sqlite_errorcode", 0) & 0xFF in _BROKEN
        raise (BrokenStoreError if broken else StoreError)(str(error)) from error


def _is_mixed(db: sqlite3.Connection, identity: Identity | None) -> bool:
    """Whether sound rows of another log show through its own, as when its main file was overwritten."""
    for table, make in _TABLES.values() if identity else ():
        assert identity is not None
        links = {0: LogHead.origin(identity).round_digest}
        for row in db.execute(f"SELECT * FROM {table} ORDER BY number LIMIT {_MIXED_ROWS}").fetchall():
            if (record := make(*row)).intact:
                if links.get(record.number, record.previous) != record.previous:
                    return True
                links[record.number + 1] = record.digest
    return False


def _progress(state: State) -> tuple[int, int, int]:
    """It only rises, as a store is written."""
    return state.term, state.saved.size, state.proposal.term if state.proposal else -1


def _meta(db: sqlite3.Connection, key: str, kind: type[T], absent: T | None = None) -> T:
    rows = db.execute("SELECT value, digest FROM meta WHERE key = ?", (key,)).fetchall()
    if not rows and absent is not None:
        return absent
    for value, digest in rows:
        if digest == digest_of(key, value):
            return msgspec.msgpack.decode(value, type=kind)
    raise BrokenStoreError(f"the record of {key!r} is damaged")


def _set_meta(db: sqlite3.Connection, key: str, value: object) -> None:
    encoded = msgspec.msgpack.encode(value)
    db.execute("INSERT OR REPLACE INTO meta VALUES (?, ?, ?)", (key, encoded, digest_of(key, encoded)))


def _check_format(db: sqlite3.Connection, path: Path) -> None:
    """What another program has added is no damage, so the file must stay where it is.

    Damage may change a letter of a statement, but not its length. SQLite's own tables do not count.
    """
    rows = db.execute("SELECT lower(name), sql FROM sqlite_master").fetchall()
    found = [(name, sql) for name, sql in rows if not str(name).startswith("sqlite_")]
    own = {(statement.split()[2], len(statement)) for statement in _SCHEMA}
    if unknown := [str(name) for name, sql in found if (name, len(sql or "")) not in own]:
        raise LastingError(
            f"{path} has tables or indexes that this oddspan does not know: {', '.join(unknown)}."
            " Undo what was added, or use the program that wrote them. The file is left as it is"
        )
    if (version := _meta(db, "version", int)) != VERSION:
        raise LastingError(f"{path} has format {version}, and this oddspan reads format {VERSION}")
    if {statement for _, statement in found} != set(_SCHEMA):
        raise BrokenStoreError("the schema is damaged")


def read_head(db: sqlite3.Connection) -> tuple[Identity | None, State]:
    state = _meta(db, "state", State)
    if state.saved != _meta(db, "saved", LogHead):
        raise BrokenStoreError("the state and the end of the log disagree")
    return _meta(db, "identity", cast(type[Identity | None], Identity | None)), state


def set_head(db: sqlite3.Connection, identity: Identity | None, state: State) -> None:
    _set_meta(db, "identity", identity)
    _set_meta(db, "state", state)
    # Readers need only this of the state, whose proposal can be large.
    _set_meta(db, "saved", state.saved)


def _is_draft(value: bytes, digest: bytes) -> bool:
    return digest == digest_of(_QUEUED, value) or digest == digest_of(_NUMBERED, value)


def _draft(value: bytes, digest: bytes) -> Draft:
    if digest == digest_of(_QUEUED, value):
        return msgspec.msgpack.decode(value, type=Draft)
    number, _, body, *_ = msgspec.msgpack.decode(value)
    return structs.replace(draft_of(Decision.decode(body)), position=number)


def _drop_damaged_drafts(db: sqlite3.Connection) -> None:
    """Those at the front of the queue, once the log has gone on without them."""
    query = "SELECT number, value, digest FROM pending ORDER BY number LIMIT 1"
    while (rows := db.execute(query).fetchall()) and not _is_draft(*rows[0][1:]):
        if not db.execute("DELETE FROM pending WHERE number = ?", rows[0][:1]).rowcount:
            raise BrokenStoreError("the table 'pending' is damaged")


def _insert(db: sqlite3.Connection, records: Sequence[LogRecord]) -> None:
    """Many to a statement, as SQLite's work for each is more than a row's."""
    for table, kind in _TABLES.values():
        rows = [structs.astuple(record) for record in records if type(record) is kind]
        for first in range(0, len(rows), _ROWS_AT_ONCE):
            batch = rows[first : first + _ROWS_AT_ONCE]
            places = ", ".join([f"({', '.join('?' * len(batch[0]))})"] * len(batch))
            db.execute(f"INSERT INTO {table} VALUES {places}", list(itertools.chain.from_iterable(batch)))


def _mend(db: sqlite3.Connection, record: LogRecord, saved: LogHead) -> bool:
    chain = chain_of(record)
    table, make = _TABLES[chain]
    if record.number >= saved.length(chain):
        return False
    row = db.execute(f"SELECT * FROM {table} WHERE number = ?", (record.number,)).fetchone()
    if row is not None and make(*row).intact:
        return False
    _keep_apart(db, record)
    _replace(db, record)
    return True


def _keep_apart(db: sqlite3.Connection, record: LogRecord) -> None:
    """The row that this is about to replace, if there is one."""
    chain = chain_of(record)
    rows = f"SELECT ?, number, previous, digest, body FROM {_TABLES[chain][0]} WHERE number = ?"
    db.execute(f"INSERT INTO damaged {rows}", (chain, record.number))


def _replace(db: sqlite3.Connection, record: LogRecord) -> None:
    table, _ = _TABLES[chain_of(record)]
    db.execute(f"DELETE FROM {table} WHERE number = ?", (record.number,))
    _insert(db, (record,))


def _gaps(db: sqlite3.Connection) -> tuple[Gap, ...]:
    return _meta(db, "gaps", tuple[Gap, ...], absent=())


def _note_gaps(db: sqlite3.Connection, written: Sequence[LogRecord]) -> None:
    before, gaps = _gaps(db), list[Gap]()
    for chain in _TABLES:
        empty = {n: True for gap in before if gap.chain == chain for n in range(gap.first, gap.stop)}
        empty |= {each.number: is_placeholder(each) for each in written if chain_of(each) == chain}
        gaps += (Gap(chain, *span) for span in ranges(filter(empty.get, empty)))
    if tuple(gaps) != before:
        _set_meta(db, "gaps", gaps)
