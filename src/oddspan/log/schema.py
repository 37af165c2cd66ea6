"""A store's tables, and how each kind of row is written and checked."""

import itertools
import sqlite3
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Final, TypeVar, cast

import msgspec
from msgspec import structs

from oddspan.errors import LastingError
from oddspan.log.database import (
    BrokenStoreError,
)
from oddspan.log.decision import Decision, ranges
from oddspan.log.draft import Draft, draft_of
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

T = TypeVar("T")
VERSION: Final = 1
SCHEMA: Final = (
    "CREATE TABLE meta (key TEXT PRIMARY KEY, value BLOB, digest BLOB) WITHOUT ROWID",
    "CREATE TABLE rounds (number INTEGER PRIMARY KEY, previous BLOB, digest BLOB, body BLOB)",
    "CREATE TABLE notes (number INTEGER PRIMARY KEY, previous BLOB, digest BLOB, body BLOB,"
    " id TEXT, rounds_before INTEGER)",
    "CREATE INDEX notes_by_id ON notes (id)",
    "CREATE TABLE pending (number INTEGER PRIMARY KEY, value BLOB, digest BLOB)",
    "CREATE TABLE damaged (chain TEXT, number INTEGER, previous BLOB, digest BLOB, body BLOB)",
)
TABLES: Final[dict[Chain, tuple[str, Callable[..., LogRecord]]]] = {
    "round": ("rounds", RoundRecord),
    "note": ("notes", Note),
}
_ROWS_AT_ONCE: Final = 128
_SPARE: Final = "meta"
"""In `damaged`, this chain has the spare rows. A further table would make the file one of another format."""
QUEUED: Final = "queued"
_NUMBERED: Final = "pending"
"""These two go into a draft's digest. An earlier release stored its round, its merit and its body."""


def create(db: sqlite3.Connection) -> None:
    for statement in SCHEMA:
        db.execute(statement)
    set_meta(db, "version", VERSION)


def read_meta(db: sqlite3.Connection, key: str, kind: type[T], absent: T | None = None) -> T:
    rows = db.execute("SELECT value, digest FROM meta WHERE key = ?", (key,)).fetchall()
    if not rows and absent is not None and _has_sound_keys(db):
        return absent
    for value, digest in rows:
        if digest == digest_of(key, value):
            return msgspec.msgpack.decode(value, type=kind)
    raise BrokenStoreError(f"the record of {key!r} is damaged")


def _has_sound_keys(db: sqlite3.Connection) -> bool:
    """Otherwise a row that seems absent may only have a damaged key. The state can be large."""
    rows = db.execute("SELECT key, value, digest FROM meta WHERE key IS NOT 'state'").fetchall()
    return all(digest == digest_of(key, value) for key, value, digest in rows)


def set_meta(db: sqlite3.Connection, key: str, value: object) -> None:
    encoded = msgspec.msgpack.encode(value)
    db.execute("INSERT OR REPLACE INTO meta VALUES (?, ?, ?)", (key, encoded, digest_of(key, encoded)))


def check_format(db: sqlite3.Connection, path: Path) -> None:
    """What another program has added is no damage, so the file must stay where it is.

    Damage may change a letter of a statement, but not its length. SQLite's own tables do not count.
    """
    rows = db.execute("SELECT lower(name), sql FROM sqlite_master").fetchall()
    found = [(name, sql) for name, sql in rows if not str(name).startswith("sqlite_")]
    own = {(statement.split()[2], len(statement)) for statement in SCHEMA}
    if unknown := [str(name) for name, sql in found if (name, len(sql or "")) not in own]:
        raise LastingError(
            f"{path} has tables or indexes that this oddspan does not know: {', '.join(unknown)}."
            " Undo what was added, or use the program that wrote them. The file is left as it is"
        )
    if (version := read_meta(db, "version", int)) != VERSION:
        raise LastingError(f"{path} has format {version}, and this oddspan reads format {VERSION}")
    if {statement for _, statement in found} != set(SCHEMA):
        raise BrokenStoreError("the schema is damaged")


def read_head(db: sqlite3.Connection) -> tuple[Identity | None, State]:
    state = read_meta(db, "state", State)
    if state.saved != read_meta(db, "saved", LogHead):
        raise BrokenStoreError("the state and the end of the log disagree")
    return read_meta(db, "identity", cast(type[Identity | None], Identity | None)), state


def set_head(db: sqlite3.Connection, identity: Identity | None, state: State) -> None:
    set_meta(db, "identity", identity)
    set_meta(db, "state", state)
    # Readers need only this of the state, whose proposal can be large.
    set_meta(db, "saved", state.saved)


def keep_spare_rows(db: sqlite3.Connection) -> None:
    """Copies, on another page, of the rows that the records cannot give back."""
    db.execute("DELETE FROM damaged WHERE chain = ?", (_SPARE,))
    db.execute(
        "INSERT INTO damaged SELECT ?, NULL, key, digest, value FROM meta"
        " WHERE key IN ('version', 'identity', 'disks', 'unfinished')",
        (_SPARE,),
    )


def holds_draft(value: bytes, digest: bytes) -> bool:
    return digest == digest_of(QUEUED, value) or digest == digest_of(_NUMBERED, value)


def stored_draft(value: bytes, digest: bytes) -> Draft:
    if digest == digest_of(QUEUED, value):
        return msgspec.msgpack.decode(value, type=Draft)
    number, _, body, *_ = msgspec.msgpack.decode(value)
    return structs.replace(draft_of(Decision.decode(body)), position=number)


def drop_damaged_drafts(db: sqlite3.Connection) -> None:
    """Those at the front of the queue, once the log has gone on without them."""
    query = "SELECT number, value, digest FROM pending ORDER BY number LIMIT 1"
    while (rows := db.execute(query).fetchall()) and not holds_draft(*rows[0][1:]):
        if not db.execute("DELETE FROM pending WHERE number = ?", rows[0][:1]).rowcount:
            raise BrokenStoreError("the table 'pending' is damaged")


def insert_records(db: sqlite3.Connection, records: Sequence[LogRecord]) -> None:
    """Many to a statement, as SQLite's work for each is more than a row's."""
    for table, kind in TABLES.values():
        rows = [structs.astuple(record) for record in records if type(record) is kind]
        for first in range(0, len(rows), _ROWS_AT_ONCE):
            batch = rows[first : first + _ROWS_AT_ONCE]
            places = ", ".join([f"({', '.join('?' * len(batch[0]))})"] * len(batch))
            db.execute(f"INSERT INTO {table} VALUES {places}", list(itertools.chain.from_iterable(batch)))


def mend_record(db: sqlite3.Connection, record: LogRecord, saved: LogHead) -> bool:
    chain = chain_of(record)
    table, make = TABLES[chain]
    if record.number >= saved.length(chain):
        return False
    row = db.execute(f"SELECT * FROM {table} WHERE number = ?", (record.number,)).fetchone()
    if row is not None and make(*row).intact:
        return False
    keep_apart(db, record)
    replace_record(db, record)
    return True


def keep_apart(db: sqlite3.Connection, record: LogRecord) -> None:
    """The row that this is about to replace, if there is one."""
    chain = chain_of(record)
    rows = f"SELECT ?, number, previous, digest, body FROM {TABLES[chain][0]} WHERE number = ?"
    db.execute(f"INSERT INTO damaged {rows}", (chain, record.number))


def replace_record(db: sqlite3.Connection, record: LogRecord) -> None:
    table, _ = TABLES[chain_of(record)]
    db.execute(f"DELETE FROM {table} WHERE number = ?", (record.number,))
    insert_records(db, (record,))


def read_gaps(db: sqlite3.Connection) -> tuple[Gap, ...]:
    return read_meta(db, "gaps", tuple[Gap, ...], absent=())


def note_gaps(db: sqlite3.Connection, written: Sequence[LogRecord]) -> None:
    before, gaps = read_gaps(db), list[Gap]()
    for chain in TABLES:
        empty = {n: True for gap in before if gap.chain == chain for n in range(gap.first, gap.stop)}
        empty |= {each.number: is_placeholder(each) for each in written if chain_of(each) == chain}
        gaps += (Gap(chain, *span) for span in ranges(filter(empty.get, empty)))
    if tuple(gaps) != before:
        set_meta(db, "gaps", gaps)
