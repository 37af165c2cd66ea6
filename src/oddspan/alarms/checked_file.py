"""An SQLite file in which every page that is read is the one last written, or the read raises `Untrusted`.

A checksum in each row would miss a row that has vanished, and a page that has gone back to an older state. So
the check lies below SQLite, and covers any query. Each page's CRC is kept in memory. Each commit seals the
file with a digest of all the CRCs, and opening it reads every page and compares.

A commit that is cut short breaks the seal, and the whole file may be an older one that is sound. So this
suits only a cache, whose owner can go on from any earlier state or from none.
"""

import hashlib
import zlib
from array import array
from functools import partial
from pathlib import Path
from typing import Final

import apsw

PAGE_BYTES: Final = 4096
_SEAL: Final = slice(72, 92)
"""SQLite reserves these bytes of its header, and never reads them."""
_NO_SEAL: Final = bytes(_SEAL.stop - _SEAL.start)
_SETTINGS: Final = f"""
    PRAGMA page_size = {PAGE_BYTES}; PRAGMA cache_size = -32000; PRAGMA temp_store = MEMORY;
    PRAGMA journal_mode = MEMORY; PRAGMA synchronous = NORMAL; PRAGMA cache_spill = OFF;
"""
"""Nothing is written before a commit, and nothing but the one file."""
_UNLOCKED: Final = "unix-none"
"""The station locks its whole folder, and someone who looks into the file must not hold up a commit."""


class Untrusted(Exception):
    """The file is damaged, or was made from something else."""


def connect(path: Path) -> apsw.Connection:
    db = apsw.Connection(str(path), vfs=_CHECKED.NAME)
    db.execute(_SETTINGS).fetchall()
    return db


class _CheckedFile(apsw.VFSFile):
    def __init__(self, name: apsw.URIFilename, flags: list[int]) -> None:
        super().__init__(_UNLOCKED, name, flags)
        try:
            with Path(name.filename()).open("rb") as file:
                header = file.read(PAGE_BYTES)
                self._crcs = array("I", [zlib.crc32(_with_seal(header, _NO_SEAL))] if header else [])
                self._crcs.extend(map(zlib.crc32, iter(partial(file.read, PAGE_BYTES), b"")))
        except OSError as error:
            raise Untrusted(f"it cannot be read: {error.strerror}") from error
        self._seal = self._digest()
        if header and header[_SEAL] != self._seal:
            raise Untrusted("it is damaged, or was made by an earlier version")

    def xRead(self, amount: int, offset: int) -> bytes:
        number, start = divmod(offset, PAGE_BYTES)
        if number >= len(self._crcs):
            return b""
        try:
            page = super().xRead(PAGE_BYTES, number * PAGE_BYTES)
        except apsw.Error as error:
            raise Untrusted(f"page {number} cannot be read") from error
        page = page if number else _with_seal(page, _NO_SEAL)
        if zlib.crc32(page) != self._crcs[number]:
            raise Untrusted(f"page {number} is not as it was written")
        return page[start : start + amount]

    def xWrite(self, data: bytes, offset: int) -> None:
        number = offset // PAGE_BYTES
        # With the old seal in place, a commit that is rolled back on a full disk leaves a sound file.
        super().xWrite(data if number else _with_seal(bytes(data), self._seal), offset)
        self._crcs.extend([_BLANK] * (number + 1 - len(self._crcs)))
        self._crcs[number] = zlib.crc32(data)

    def xTruncate(self, newsize: int) -> None:
        super().xTruncate(newsize)
        del self._crcs[newsize // PAGE_BYTES :]

    def xFileSize(self) -> int:
        if (size := super().xFileSize()) < len(self._crcs) * PAGE_BYTES:
            raise Untrusted("it has been cut short")
        return size

    def xSync(self, flags: int) -> None:
        if self._crcs:
            self._seal = self._digest()
            super().xWrite(self._seal, _SEAL.start)
        super().xSync(flags)

    def _digest(self) -> bytes:
        return hashlib.sha256(self._crcs).digest()[: len(_NO_SEAL)]


class _CheckedFiles(apsw.VFS):
    NAME: Final = "oddspan-checked"

    def __init__(self) -> None:
        super().__init__(self.NAME, _UNLOCKED)

    def xOpen(self, name: str | apsw.URIFilename | None, flags: list[int]) -> _CheckedFile:
        if not isinstance(name, apsw.URIFilename):
            raise Untrusted("an earlier version has left a journal beside it")
        return _CheckedFile(name, flags)


def _with_seal(header: bytes, seal: bytes) -> bytes:
    return header[: _SEAL.start] + seal + header[_SEAL.stop :]


_BLANK: Final = zlib.crc32(bytes(PAGE_BYTES))
_CHECKED: Final = _CheckedFiles()
