"""A new store from what is sound in a broken one, which may be the log's last copy.

Records that cannot be found are then damaged ones like any others. A note without its id would pass for one
that was never saved, so no store is made unless the old index still has that.
"""

import sqlite3
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from oddspan.log import pages
from oddspan.log.database import StoreError, connect, reading, sync, translated
from oddspan.log.disks import Disks
from oddspan.log.membership import last_membership
from oddspan.log.reader import Span, StoreReader
from oddspan.log.record import (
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
from oddspan.log.schema import (
    TABLES,
    VERSION,
    create,
    keep_spare_rows,
    note_gaps,
    replace_record,
    set_head,
    set_meta,
)
from oddspan.log.wal import PAGE_BYTES


class _Head(NamedTuple):
    identity: Identity | None
    state: State
    disks: Disks
    unfinished: bool


def rebuild(broken: Path, target: Path, is_current: bool) -> list[Span] | None:
    """Returns where records are missing, or None if no store can be made. `broken` must be closed.

    The new one says that it has lost data, unless the old one `is_current` and SQLite can read its state.
    """
    head = (_stored_head(broken) if is_current else None) or _found_head(broken)
    if head is None or head.identity is None:
        return None
    saved = head.state.saved
    with closing(connect(target, "rwc")) as db:
        db.execute(f"PRAGMA page_size = {PAGE_BYTES}")
        db.execute("BEGIN")
        create(db)
        set_head(db, head.identity, head.state)
        set_meta(db, "disks", head.disks)
        set_meta(db, "unfinished", head.unfinished)
        keep_spare_rows(db)
        placeholders: dict[tuple[str, int], LogRecord] = {}
        for record in _sound_records(broken):
            if record.number < saved.length(chain := chain_of(record)):
                replace_record(db, record)
                placeholders.pop((chain, record.number), None)
                placeholders |= {(chain, record.number): record} if is_placeholder(record) else {}
        note_gaps(db, [*placeholders.values()])
        missing = _missing(db, LogHead.origin(head.identity), saved)
        if any(each.chain == "note" for each in missing or ()):
            stubs = (each for each in _indexed_notes(broken) if each[0] in range(saved.notes))
            db.executemany("INSERT OR IGNORE INTO notes (number, id) VALUES (?, ?)", stubs)
        (notes,) = db.execute("SELECT count(*) FROM notes").fetchone()
        db.execute("COMMIT")
    sync(target)
    return missing if notes == saved.notes else None


def _indexed_notes(path: Path) -> list[tuple[int, str]]:
    with suppress(StoreError), translated(), reading(path) as db:
        return db.execute("SELECT number, id FROM notes INDEXED BY notes_by_id").fetchall()
    return []


def _stored_head(path: Path) -> _Head | None:
    with suppress(StoreError):
        reader = StoreReader(path.parent)
        return _Head(*reader.head(), reader.disks(), reader.unfinished())
    return None


def _found_head(path: Path) -> _Head | None:
    """As a backup would have it."""
    found: dict[str, list[bytes]] = {}
    for name, value, digest in *_spare_rows(path), *pages.meta_rows(path):
        if digest == digest_of(key := name.decode(errors="replace"), value):
            found.setdefault(key, []).append(value)
    decode = msgspec.msgpack.decode
    if not found.keys() >= {"version", "identity", "disks"} or decode(found["version"][-1]) != VERSION:
        return None
    if (identity := decode(found["identity"][-1], type=Identity | None)) is None:
        return None
    tips = [decode(each, type=LogHead) for each in found.get("saved", ())]
    tips += _tip_of_records(path, LogHead.origin(identity))
    if (saved := max(tips, key=lambda each: each.size, default=None)) is None:
        return None
    notes = (each for each in _sound_records(path) if isinstance(each, Note) and each.number < saved.notes)
    members = last_membership(sorted(notes, key=lambda note: note.number))
    return _Head(
        identity,
        # Stations that know of no term take the log for a new one, in which nothing can have been lost.
        State(term=min(saved.size, 1), saved=saved, lost=True, members=members),
        decode(found["disks"][-1], type=Disks),
        "unfinished" in found and decode(found["unfinished"][-1], type=bool),
    )


def _spare_rows(path: Path) -> Iterator[list[bytes]]:
    for _, columns in pages.rows(path, lambda row: len(row[1]) == 4, superseded=True):
        match columns:
            case _, name, digest, value:
                yield [name, value, digest]


def _tip_of_records(path: Path, tip: LogHead) -> list[LogHead]:
    """After the last round and the last note, unless one of the two chains is known to go on."""
    rounds_before = 0
    for record in _sound_records(path):
        if record.number + 1 >= tip.length(chain_of(record)):
            tip = tip.after((record,))
            rounds_before = record.rounds_before if isinstance(record, Note) else rounds_before
    goes_on = rounds_before > tip.rounds or len(_indexed_notes(path)) > tip.notes
    return [] if goes_on else [tip]


def _sound_records(path: Path) -> Iterator[LogRecord]:
    """Of two versions of one, the later comes last."""
    for number, columns in pages.rows(path, lambda row: True, superseded=True):
        record: LogRecord | None = None
        match columns:
            case previous, digest, body:
                record = RoundRecord(number, previous, digest, body)
            case previous, digest, body, name, rounds:
                record = Note(
                    number, previous, digest, body, name.decode(errors="replace"), int.from_bytes(rounds)
                )
        with suppress(OverflowError):  # A damaged row may hold any number.
            if record and record.intact:
                yield record


def _missing(db: sqlite3.Connection, origin: LogHead, saved: LogHead) -> list[Span] | None:
    """The first of each run of missing records. None if the others are not all of this log."""
    spans = []
    for chain, (table, _) in TABLES.items():
        due, link = 0, origin.round_digest
        end = saved.length(chain), saved.round_digest if chain == "round" else saved.note_digest
        rows = db.execute(
            f"SELECT number, previous, digest FROM {table} UNION ALL SELECT ?, ?, '' ORDER BY 1", end
        )
        for number, previous, digest in rows:
            if number != due:
                spans.append(Span(chain, due, 1))
            elif previous != link:
                return None
            due, link = number + 1, digest
    return spans
