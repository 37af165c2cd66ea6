"""The archive's notes in the log. Earlier releases pass over them.

These classes are stored: add fields at the end, with defaults.
"""

import zlib
from typing import Final

from msgspec import Struct, msgpack

from oddspan.alarms.drifts import DriftCheck
from oddspan.log.record import Note, is_placeholder
from oddspan.protocol.medians import MedianBatch, MedianRow

FILE: Final = "archive.sqlite"
"""In which a station files them."""
MEDIANS: Final = "medians-"
_CHECK: Final = "drift-"


class _Medians(Struct, frozen=True, array_like=True, tag="medians"):
    columns: bytes
    """A list of values for each field of `MedianRow`, by its name, in MessagePack and then zlib."""


def medians_id(batch: MedianBatch) -> str:
    """The log saves an id only once, so any station may offer a batch any number of times."""
    return MEDIANS + batch.digest.hex()


def medians_body(batch: MedianBatch) -> bytes:
    return columns_body({name: [row[at] for row in batch.rows] for at, name in enumerate(MedianRow._fields)})


def columns_body(columns: dict[str, list[float | None]]) -> bytes:
    return msgpack.encode(_Medians(zlib.compress(msgpack.encode(columns))))


def columns_in(note: Note) -> dict[str, list[float | None]] | None:
    if not note.id.startswith(MEDIANS) or is_placeholder(note):
        return None
    packed = msgpack.decode(note.body, type=_Medians).columns
    columns: dict[str, list[float | None]] = msgpack.decode(zlib.decompress(packed))
    return columns


def check_id(last: DriftCheck | None) -> str:
    """Of the check that follows this one. Every station may offer one, and the log takes the first."""
    return f"{_CHECK}{last.notes if last else 0}"


def check_in(note: Note) -> DriftCheck | None:
    is_one = note.id.startswith(_CHECK) and not is_placeholder(note)
    return msgpack.decode(note.body, type=DriftCheck) if is_one else None
