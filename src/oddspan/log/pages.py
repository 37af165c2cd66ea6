"""The rows of a store that SQLite can no longer reach, read straight from the pages of its files.

This follows SQLite's published file format. Nothing here is trusted: a row counts only if its digest fits.
"""

import os
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Final

from oddspan.log.file_identity import WAL

PAGE_BYTES: Final = 16384
"""A page of 4 KiB holds two typical rounds and wastes a quarter of itself."""
_TABLE_LEAF: Final = b"\x0d"
_WAL_HEADER_BYTES: Final = 32
_FRAME_HEADER_BYTES: Final = 24
_MOST_LOCAL_BYTES: Final = PAGE_BYTES - 35
_LEAST_LOCAL_BYTES: Final = (PAGE_BYTES - 12) * 32 // 255 - 23

Row = tuple[int, list[bytes]]
"""Its key, and the columns after the key."""
_Page = Callable[[int], bytes]


def rows(path: Path, wanted: Callable[[Row], bool]) -> Iterator[Row]:
    """Those of each page whose first row is `wanted`. Call it only while the store is closed."""
    logged = _logged_pages(Path(f"{path}{WAL}"))
    with path.open("rb", buffering=0) as file:

        def page(number: int) -> bytes:
            return logged.get(number) or os.pread(file.fileno(), PAGE_BYTES, (number - 1) * PAGE_BYTES)

        for number in sorted({*range(1, path.stat().st_size // PAGE_BYTES + 1), *logged}):
            with suppress(OSError):
                found = _leaf_rows(page(number), page)
                if (first := next(found, None)) and wanted(first):
                    yield first
                    yield from found


def _logged_pages(path: Path) -> dict[int, bytes]:
    """The latest version of each page in the write-ahead log."""
    pages = {}
    with suppress(OSError), path.open("rb") as file:
        salt = file.read(_WAL_HEADER_BYTES)[16:24]
        while frame := file.read(_FRAME_HEADER_BYTES + PAGE_BYTES):
            if frame[8:16] == salt and (number := int.from_bytes(frame[:4])):
                pages[number] = frame[_FRAME_HEADER_BYTES:]
    return pages


def _leaf_rows(leaf: bytes, page: _Page) -> Iterator[Row]:
    cells = int.from_bytes(leaf[3:5]) if leaf.startswith(_TABLE_LEAF) else 0
    for pointer in range(8, min(8 + 2 * cells, PAGE_BYTES), 2):
        with suppress(IndexError, OSError):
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
        columns.append(payload[start : start + size])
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
