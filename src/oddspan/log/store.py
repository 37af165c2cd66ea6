"""A station's folder: one SQLite file with the saved rounds, the notes, the pending rounds and its state.

`Store` is the only writer, and each `write` is one transaction with a full sync.
"""

import itertools
import logging
import os
import shutil
import sqlite3
import threading
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, closing, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Final

import msgspec
from msgspec import structs

from oddspan.errors import UserError
from oddspan.log import pages, wal
from oddspan.log.database import (
    FILE,
    BrokenStoreError,
    DisplacedStoreError,
    StoreError,
    connect,
    sync,
    translated,
)
from oddspan.log.disks import Disks
from oddspan.log.draft import Draft
from oddspan.log.file_identity import WAL, FileIdentity
from oddspan.log.reader import Complain, Span, StoreReader
from oddspan.log.rebuild import rebuild
from oddspan.log.record import (
    Identity,
    LogHead,
    LogRecord,
    RoundRecord,
    digest_of,
    is_placeholder,
)
from oddspan.log.replica import State
from oddspan.log.schema import (
    QUEUED,
    TABLES,
    check_format,
    create,
    drop_damaged_drafts,
    holds_draft,
    insert_records,
    keep_apart,
    keep_spare_rows,
    mend_record,
    note_gaps,
    read_head,
    read_meta,
    replace_record,
    set_head,
    set_meta,
    stored_draft,
)

log = logging.getLogger(__name__)

UNFINISHED: Final = "is from a `replace-station --accept-loss` that did not finish: repeat that command"
_MIXED_ROWS: Final = 2000
"""Only the write-ahead log outlasts an overwritten main file, and it holds the last rows, not the first."""
_REBUILDING: Final = ".rebuilding"
_OVERWRITTEN: Final = "something else has written to it"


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
    """As `StoreReader.unfinished`, if that changes."""


class _WritersReader(StoreReader):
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


class Store(StoreReader):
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
    _spared: tuple[Identity | None, Disks | None] | None = None
    """What its spare rows hold, if it has written them since it was opened."""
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
            if wal.is_cut_short(self.path):  # SQLite would write over what it has cut off.
                raise BrokenStoreError(wal.CUT_SHORT)
            self._db = db = connect(self.path, "rwc")
            db.execute(f"PRAGMA page_size = {wal.PAGE_BYTES}")
            db.execute("PRAGMA journal_mode = WAL")
            db.execute("PRAGMA synchronous = FULL")
            db.execute("PRAGMA fullfsync = ON")
            # A writer needs only each table's last pages, but would keep all that it has written.
            db.execute("PRAGMA cache_size = -512")
            # Or `remains` would find withdrawn drafts on free pages.
            db.execute("PRAGMA secure_delete = ON")
            db.execute(f"PRAGMA journal_size_limit = {64 << 20}")
            if db.execute("PRAGMA page_count").fetchone()[0] <= 1:
                with self._transaction():
                    create(db)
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
            self._peeked = self._spared = None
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
            stored = read_meta(db, "saved", LogHead)
            # A write whose sync failed may yet have got through.
            if stored != write.state.saved:
                insert_records(db, write.records)
            set_head(db, write.identity, write.state)
            if write.disks is not None:
                set_meta(db, "disks", write.disks)
            if write.unfinished is not None:
                set_meta(db, "unfinished", write.unfinished)
            if write.unfinished is not None or (write.identity, write.disks) != self._spared:
                keep_spare_rows(db)
            for draft in write.drafts:
                value = msgspec.msgpack.encode(draft)
                row = draft.position, value, digest_of(QUEUED, value)
                db.execute("INSERT OR REPLACE INTO pending VALUES (?, ?, ?)", row)
            db.executemany("DELETE FROM pending WHERE number = ?", ((each,) for each in write.settled))
            if write.records:
                drop_damaged_drafts(db)
            changed = [record for record in write.mended if mend_record(db, record, stored)]
            for record in write.originals:
                if is_placeholder(record):
                    keep_apart(db, record)
                replace_record(db, record)
            if changed := [*changed, *write.originals, *filter(is_placeholder, write.records)]:
                note_gaps(db, changed)
        self._spared = write.identity, write.disks

    def check_small_tables(self) -> None:
        """Raises BrokenStoreError for a flaw where no digest shows it: in the order of rows, or an index."""
        with self._connection() as db:
            for table in "meta", "notes", "pending", "damaged":
                if db.execute(f"PRAGMA integrity_check({table})").fetchall() != [("ok",)]:
                    raise BrokenStoreError(f"the table {table!r} is damaged")

    def reader(self, complain: Complain) -> StoreReader:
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
            return len(row[1]) == 2 and holds_draft(*row[1])

        def is_first_round(row: pages.Row) -> bool:
            return row[0] == 0 and len(row[1]) == 3 and RoundRecord(0, *row[1]).intact

        self.close()
        with translated():
            rows = list(pages.rows(self.path, lambda row: len(row[1]) == 2 or is_first_round(row)))
        origin = next((row[1][0] for row in rows if is_first_round(row)), None)
        drafts = (stored_draft(*row[1]) for row in rows if is_draft(row))
        return origin, sorted(drafts, key=lambda draft: draft.position)

    def rebuild(self) -> list[Span] | None:
        """Sets a broken file aside, and puts one with its sound records, but no queue, in its place.

        Returns where records are missing. If too little is left, it returns None and moves nothing.
        """
        self.close()
        folder = self.path.parent / _REBUILDING
        shutil.rmtree(folder, ignore_errors=True)
        try:
            with translated():
                if not self.path.exists():
                    return None
                folder.mkdir()
                is_current = not (self._suspect or wal.is_cut_short(self.path))
                if (missing := rebuild(self.path, folder / FILE, is_current)) is not None:
                    self.set_aside()
                    (folder / FILE).rename(self.path)
                    sync(self.path.parent)
                    log.warning("%s was made anew from its sound records", self.path)
                return missing
        finally:
            shutil.rmtree(folder, ignore_errors=True)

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
        check_format(db, self.path)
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


def _is_mixed(db: sqlite3.Connection, identity: Identity | None) -> bool:
    """Whether sound rows of another log show through its own, as when its main file was overwritten."""
    for table, make in TABLES.values() if identity else ():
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
