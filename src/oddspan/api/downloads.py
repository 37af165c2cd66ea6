"""The log's record of how each readings file dated its rounds, as a round holds its time but no interval.

Each station saves its file's as a note. The same note is saved only once.
"""

from collections.abc import Callable, Sequence
from typing import Final

import msgspec
from msgspec import Struct

from oddspan.api.models import Download
from oddspan.api.times import unix_ms
from oddspan.log.record import Note
from oddspan.site.model import Site

_PAGE: Final = 256


class _Note(Struct, frozen=True, array_like=True, tag="download"):
    download: Download


_HEAD: Final = msgspec.msgpack.encode(["download", None])[:-1]


def download_of(site: Site) -> Download | None:
    """None if its readings have no dates. It may block."""
    return Download(site.first_round, unix_ms(site.start), float(site.interval_s)) if site.start else None


def note_of(download: Download) -> bytes:
    return msgspec.msgpack.encode(_Note(download))


class Downloads:
    """Reads each note once. For worker threads."""

    def __init__(self, notes: Callable[[int, int], Sequence[Note]]) -> None:
        self._notes = notes
        self._read: tuple[int, tuple[Download, ...]] = 0, ()

    def saved(self, site: Site) -> list[Download]:
        """In order. The site's own counts too, as its note may be on its way."""
        count, found = self._read
        while page := self._notes(count, _PAGE):
            bodies = (note.body for note in page if note.body.startswith(_HEAD))
            found += tuple(msgspec.msgpack.decode(body, type=_Note).download for body in bodies)
            count += len(page)
        self._read = count, found
        return list(dict.fromkeys(filter(None, (*found, download_of(site)))))
