"""A site's revisions, as notes in the log.

A revision's files go first, in pieces that are named after their content, so a file that has not changed is
not saved again. Then comes the note `revision-N`. The log saves each id once. So of two operators who both
propose a revision N exactly one succeeds, and the other finds that the note is not theirs.
"""

import hashlib
from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Final

import msgspec
from msgspec import Struct

from oddspan.log.database import StoreError
from oddspan.log.decision import revision_of
from oddspan.log.notes import OPENING
from oddspan.log.reader import StoreReader
from oddspan.log.record import RoundRecord
from oddspan.site.files import FileName, SiteFiles
from oddspan.site.history import History, SiteRevision
from oddspan.site.model import Site

PIECE_BYTES: Final = 256 << 10
"""A note that waits is repeated in every beat."""
TABLE_RULES: Final = 1
"""Raise it when an accepted table comes to mean something else, and undo that in `read_revisions`."""


class _Piece(Struct, frozen=True, array_like=True, tag="piece"):
    data: bytes


class _Record(Struct, frozen=True, array_like=True, tag="revision"):
    folder_name: str
    pieces: dict[FileName, list[str]]
    changes: tuple[str, ...]
    comment: str
    scripted: int | None
    operator: str = ""
    effect: list[str] = []
    rules: int | None = None
    """Those by which its tables were read. Up to 0.4.0 it was not saved."""
    saved_ms: int | None = None


def revision_id(number: int) -> str:
    return f"revision-{number}"


def notes_of(revision: SiteRevision) -> list[tuple[str, bytes]]:
    """Ids and bodies, to be saved in this order."""
    notes: list[tuple[str, bytes]] = []

    def in_pieces(data: bytes) -> list[str]:
        starts = range(0, len(data), PIECE_BYTES)
        bodies = [msgspec.msgpack.encode(_Piece(data[start : start + PIECE_BYTES])) for start in starts]
        ids = [f"piece-{hashlib.sha256(body).hexdigest()}" for body in bodies]
        notes.extend(zip(ids, bodies, strict=True))
        return ids

    record = _Record(
        revision.files.folder_name,
        {name: in_pieces(data) for name, data in sorted(revision.files.packed.items())},
        revision.changes,
        revision.comment,
        revision.scripted,
        revision.operator,
        in_pieces(revision.effect),
        TABLE_RULES,
        revision.saved_ms,
    )
    return [*notes, (revision_id(revision.number), msgspec.msgpack.encode(record))]


def seal_of(bodies: Iterable[bytes]) -> bytes:
    """A digest of the files of some revisions, from the last note of each."""
    pieces = [msgspec.msgpack.decode(body, type=_Record).pieces for body in bodies]
    return hashlib.sha256(msgspec.msgpack.encode(pieces, order="sorted")).digest()


def read_revisions(reader: StoreReader, first: int = 0) -> Iterator[SiteRevision]:
    """Those that are saved, from `first` on, each meaning what it meant then. Raises StoreError."""
    known: dict[tuple[str, ...], bytes] = {}

    def piece(note_id: str) -> bytes:
        if (note := reader.note(note_id)) is None:
            raise StoreError("a piece of a revision is missing")
        return msgspec.msgpack.decode(note.body, type=_Piece).data

    def file(ids: tuple[str, ...]) -> bytes:
        return known.get(ids) or known.setdefault(ids, b"".join(map(piece, ids)))

    while note := reader.note(revision_id(first)):
        record = msgspec.msgpack.decode(note.body, type=_Record)
        files = SiteFiles(record.folder_name, {name: file(tuple(ids)) for name, ids in record.pieces.items()})
        if record.rules is None and not _follows_a_start(reader, note.number):
            files = files.without_slopes()
        said = record.changes, record.comment, record.scripted, record.operator
        yield SiteRevision(first, files, *said, file(tuple(record.effect)), record.saved_ms)
        first += 1


def _follows_a_start(reader: StoreReader, number: int) -> bool:
    """Whether 0.4.0 or later saved the note with this number. Only since then do starts name a station."""
    identity, _ = reader.head()
    stations = identity.stations if identity else ()
    return any(each < number for name in stations for each in reader.notes_named(f"{OPENING}{name}-"))


def read_history(reader: StoreReader, local: Site) -> History | None:
    """None for a log that an earlier release made, until a station has saved its revision 0."""
    history = None
    for revision in read_revisions(reader):
        history = history.then(revision) if history else History.begin(local, revision)
    return history


def first_round(revision: int, rounds: Callable[[int, int], Sequence[RoundRecord]], saved: int) -> int | None:
    """The first of `saved` rounds that was judged under it. None if none was, or none yet."""

    def revision_at(number: int) -> int:
        return revision_of(rounds(number, 1)[0].body)

    first = bisect_left(range(saved), revision, key=revision_at)
    return first if first < saved and revision_at(first) == revision else None
