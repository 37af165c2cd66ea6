"""The log's record of how each readings file dated its rounds, as a round holds its time but no interval.

A placing says that. A `run` places nothing and saves a note of its own, as every station of 0.3.0 did.
"""

from collections.abc import Callable, Sequence
from typing import Final

import msgspec
from msgspec import Struct

from oddspan.api.models import Download
from oddspan.api.times import unix_ms
from oddspan.log.record import Note
from oddspan.protocol.downloads import Placing
from oddspan.readings.dating import Dating
from oddspan.site.model import Site

_PAGE: Final = 256


class _Note(Struct, frozen=True, array_like=True, tag="download"):
    download: Download


_HEADS: Final = tuple(msgspec.msgpack.encode(tag) for tag in ("download", "placing"))
"""Each follows a note's first byte."""


def download_of(dating: Dating) -> Download | None:
    """None if the readings have no dates."""
    if dating.start is None:
        return None
    return Download(dating.first_round, unix_ms(dating.start), float(dating.interval_s))


def _downloads_in(note: Note) -> list[Download | None]:
    if not note.body.startswith(_HEADS, 1):
        return []
    said = msgspec.msgpack.decode(note.body, type=_Note | Placing)
    if isinstance(said, _Note):
        return [said.download]
    return [download_of(dating) for _, dating in said.file.datings]


def note_of(download: Download) -> bytes:
    return msgspec.msgpack.encode(_Note(download))


class Downloads:
    """Reads each note once. For worker threads."""

    def __init__(self, notes: Callable[[int, int], Sequence[Note]]) -> None:
        self._notes = notes
        self._read: tuple[int, tuple[Download | None, ...]] = 0, ()

    def saved(self, site: Site) -> list[Download]:
        """In order. The site's own counts too, as its note may be on its way."""
        count, found = self._read
        while page := self._notes(count, _PAGE):
            found += tuple(download for note in page for download in _downloads_in(note))
            count += len(page)
        self._read = count, found
        return list(dict.fromkeys(filter(None, (*found, download_of(site.dating)))))
