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


class _Undated(Struct, frozen=True, array_like=True, tag="undated"):
    """Of a file with elapsed times and no start. Version 0.2.0 counted shelves and works by it."""

    interval_s: float


_HEADS: Final = tuple(msgspec.msgpack.encode([tag, None])[:-1] for tag in ("download", "undated"))
_DECODER: Final[msgspec.msgpack.Decoder[_Note | _Undated]] = msgspec.msgpack.Decoder(_Note | _Undated)


def download_of(site: Site) -> Download | None:
    """None if its readings have no dates. It may block."""
    return Download(site.first_round, unix_ms(site.start), float(site.interval_s)) if site.start else None


def note_of(download: Download) -> bytes:
    return msgspec.msgpack.encode(_Note(download))


def note_for(site: Site) -> bytes | None:
    """None if the log needs nothing from its readings. It may block."""
    if download := download_of(site):
        return note_of(download)
    slow = site.interval_s != site.round_seconds and not site.numbered
    return msgspec.msgpack.encode(_Undated(site.interval_s)) if slow else None


class Downloads:
    """Reads each note once. For worker threads."""

    def __init__(self, notes: Callable[[int, int], Sequence[Note]]) -> None:
        self._notes = notes
        self._read: tuple[int, tuple[_Note | _Undated, ...]] = 0, ()

    def saved(self, site: Site) -> list[Download]:
        """In order. The site's own counts too, as its note may be on its way."""
        found = [each.download for each in self._found() if isinstance(each, _Note)]
        return list(dict.fromkeys(filter(None, (*found, download_of(site)))))

    def undated_interval_s(self) -> float | None:
        """Of the first file that the log knows, if that has no dates."""
        first = next(iter(self._found()), None)
        return first.interval_s if isinstance(first, _Undated) else None

    def _found(self) -> tuple[_Note | _Undated, ...]:
        count, found = self._read
        while page := self._notes(count, _PAGE):
            found += tuple(_DECODER.decode(note.body) for note in page if note.body.startswith(_HEADS))
            count += len(page)
        self._read = count, found
        return found
