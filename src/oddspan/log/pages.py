"""The rows of a store that SQLite can no longer reach, read straight from the pages of its files.

This follows SQLite's published file format. Nothing here is trusted: a row counts only if its digest fits.
"""

import os
import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Final

from oddspan.log.wal import PAGE_BYTES, frames

_TABLE_LEAF: Final = b"\x0d"
_META_PAGE: Final = 2
"""It is the first table that a store makes."""
_META_ROW: Final = re.compile(rb"(?=\x04..\x4c|\x05...\x4c)", re.DOTALL)
"""The header of three columns, of which the last is a digest."""
_MOST_LOCAL_BYTES: Final = PAGE_BYTES - 35
_LEAST_LOCAL_BYTES: Final = (PAGE_BYTES - 12) * 32 // 255 - 23

Row = tuple[int, list[bytes]]
"""Its key, and the columns after the key."""
_Page = Callable[[int], bytes]


def rows(path: Path, wanted: Callable[[Row], bool], superseded: bool = False) -> Iterator[Row]:
    """Those of each page whose first row is `wanted`. Call it only while the store is closed.

    With `superseded`, earlier versions of the pages count too, and come first.
    """
    logged = _logged_pages(path)
    with path.open("rb", buffering=0) as file:

        def versions(number: int) -> Iterator[bytes]:
            with suppress(OSError):
                yield os.pread(file.fileno(), PAGE_BYTES, (number - 1) * PAGE_BYTES)
            yield from logged.get(number, ())

        def page(number: int) -> bytes:
            return b"".join([*versions(number)][-1:])

        for number in sorted({*range(1, path.stat().st_size // PAGE_BYTES + 1), *logged}):
            for leaf in versions(number) if superseded else [page(number)]:
                found = _leaf_rows(leaf, page)
                if (first := next(found, None)) and wanted(first):
                    yield first
                    yield from found


def meta_rows(path: Path) -> Iterator[list[bytes]]:
    """Whatever looks like a row of `meta`, in each version of its page. It needs no header of that page."""
    versions = _logged_pages(path).get(_META_PAGE, [])
    with suppress(OSError), path.open("rb") as file:
        versions.insert(0, os.pread(file.fileno(), PAGE_BYTES, (_META_PAGE - 1) * PAGE_BYTES))
    for page in versions:
        for header in _META_ROW.finditer(page):
            with suppress(IndexError):
                if len(columns := _columns(page[header.start() :])) == 3:
                    yield columns


def _logged_pages(path: Path) -> dict[int, list[bytes]]:
    """Each page's versions in the write-ahead log."""
    pages: dict[int, list[bytes]] = {}
    with suppress(OSError):
        for frame in frames(path):
            if frame.number:
                pages.setdefault(frame.number, []).append(frame.page)
    return pages


def _leaf_rows(leaf: bytes, page: _Page) -> Iterator[Row]:
    cells = int.from_bytes(leaf[3:5]) if leaf.startswith(_TABLE_LEAF) else 0
    for pointer in range(8, min(8 + 2 * cells, PAGE_BYTES), 2):
        with suppress(IndexError):
            size, at = _varint(leaf, int.from_bytes(leaf[pointer : pointer + 2]))
            key, at = _varint(leaf, at)
            yield key, _columns(_payload(leaf[at:], size, page))[1:]


def _payload(cell: bytes, size: int, page: _Page) -> bytes:
    """What does not fit its page goes on in a list of others."""
    if size <= _MOST_LOCAL_BYTES:
        return cell[:size]
    local = _LEAST_LOCAL_BYTES + (size - _LEAST_LOCAL_BYTES) % (PAGE_BYTES - 4)
    local = local if local <= _MOST_LOCAL_BYTES else _LEAST_LOCAL_BYTES
    parts, link = {0: cell[:local]}, cell[local : local + 4]
    while (number := int.from_bytes(link)) not in parts:
        overflow = page(number)
        link, parts[number] = overflow[:4], overflow[4:]
    return b"".join(parts.values())[:size]


def _columns(payload: bytes) -> list[bytes]:
    start, at = _varint(payload, 0)
    columns, header_bytes = [], start
    while at < header_bytes:
        kind, at = _varint(payload, at)
        size = (kind - 12) // 2 if kind >= 12 else (0, 1, 2, 3, 4, 6, 8, 8, 0, 0)[kind]
        columns.append(b"\1" if kind == 9 else payload[start : start + size])
        start += size
    return columns


def _varint(data: bytes, at: int) -> tuple[int, int]:
    """The number, and where the next thing begins."""
    value = 0
    for place in range(at, at + 8):
        value = value << 7 | data[place] & 0x7F
        if data[place] < 0x80:
            return value, place + 1
    return value << 8 | data[at + 8], at + 9
