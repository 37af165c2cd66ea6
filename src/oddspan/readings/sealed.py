"""A file that can be built again, and whose damage is never taken for its content.

After the content come a checksum for each block of it, its length, and a checksum of those two.
"""

import io
import logging
import threading
import zlib
from collections.abc import Callable
from contextlib import suppress
from typing import IO, Any, Final

from oddspan.errors import UserError

log = logging.getLogger(__name__)

BLOCK_BYTES: Final = 2**16
_FAILING: Final = "the copy of the site's tables is damaged, and so is a new one; is the disk failing?"


def _checksum(data: bytes) -> bytes:
    return zlib.crc32(data).to_bytes(4)


def seal(file: IO[bytes]) -> None:
    size = file.seek(0, io.SEEK_END)
    file.seek(0)
    sums = b"".join(map(_checksum, iter(lambda: file.read(BLOCK_BYTES), b""))) + size.to_bytes(8)
    file.write(sums + _checksum(sums))
    file.flush()


class SealedFile(io.RawIOBase):
    """`opened` gives the file, and builds it anew if it is passed True."""

    def __init__(self, opened: Callable[[bool], IO[bytes]]) -> None:
        self._opened, self._lock, self._place = opened, threading.Lock(), 0
        self._file: IO[bytes] = io.BytesIO()
        self._sums = self._open(False) or self._open(True)
        if not self._sums:
            raise UserError(_FAILING)
        self.size = int.from_bytes(self._sums[-8:])

    def read_at(self, start: int, size: int) -> bytes:
        first = start // BLOCK_BYTES
        with self._lock:
            blocks = range(first, -(-min(start + size, self.size) // BLOCK_BYTES))
            return b"".join(map(self._block, blocks))[start - first * BLOCK_BYTES :][:size]

    def _open(self, anew: bool) -> bytes:
        """Returns the checksums, or nothing if they are damaged."""
        file = self._opened(anew)
        self._file.close()
        self._file = file
        with suppress(OSError, ValueError):
            end = file.seek(-12, io.SEEK_END)
            size = int.from_bytes(file.read(8))
            if end == size + 4 * -(-size // BLOCK_BYTES):
                file.seek(size)
                sums = file.read(end + 8 - size)
                return sums if file.read(4) == _checksum(sums) else b""
        return b""

    def _block(self, number: int) -> bytes:
        for again in (False, True):
            if again:
                log.warning("the copy of the site's tables is damaged, so they are read again")
                if self._open(True) != self._sums:
                    raise UserError("the copy of the site's tables is damaged, and they have changed since")
            with suppress(OSError):
                self._file.seek(number * BLOCK_BYTES)
                block = self._file.read(min(BLOCK_BYTES, self.size - number * BLOCK_BYTES))
                if _checksum(block) == self._sums[4 * number : 4 * number + 4]:
                    return block
        raise UserError(_FAILING)

    def readinto(self, buffer: Any) -> int:
        data = self.read_at(self._place, len(buffer))
        buffer[: len(data)] = data
        self._place += len(data)
        return len(data)

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._place = max(offset + (0, self._place, self.size)[whence], 0)
        return self._place

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def close(self) -> None:
        self._file.close()
        super().close()
