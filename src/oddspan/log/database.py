"""Opening and syncing a store's SQLite file, and what each of its failures means."""

import os
import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Final

from oddspan.log.file_identity import WAL, stamp
from oddspan.log.record import (
    Chain,
)

FILE: Final = "log.sqlite"
_BROKEN: Final = (
    sqlite3.SQLITE_CORRUPT,
    sqlite3.SQLITE_NOTADB,
    sqlite3.SQLITE_ERROR,
    sqlite3.SQLITE_CONSTRAINT,
)
"""The statements here are fixed and valid, so a missing table or a clash of keys is damage too."""
_NO_ROOM: Final = sqlite3.SQLITE_IOERR_SHMOPEN, sqlite3.SQLITE_IOERR_SHMSIZE


def stores_within(folder: Path) -> str:
    """The end of a message about a folder that is no store. That of `up` has one for each station."""
    stores = sorted(path.parent for path in folder.glob(f"*/{FILE}"))
    return f"; name one station's folder, such as {stores[0]}" if stores else ""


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


def copied(path: Path, target: sqlite3.Connection) -> sqlite3.Connection:
    with closing(connect(path, "ro")) as source:
        source.execute("BEGIN")
        source.execute("PRAGMA schema_version")  # A lock is waited for here, and only for a few seconds.
        source.backup(target)
    return target


def copy_cache(path: Path, folder: Path) -> None:
    """Into a backup, if it can be."""
    try:
        with closing(connect(folder / path.name, "rwc")) as db:
            copied(path, db)
    except sqlite3.Error:
        (folder / path.name).unlink(missing_ok=True)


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
