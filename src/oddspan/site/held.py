"""A revision's file, which is read from memory so that following a revision needs no room on any disk."""

import io
import os
import stat
from pathlib import PosixPath
from typing import IO, Any, Self


class HeldFile(PosixPath):
    """Read it through `open`, `read_bytes`, `read_text` and `stat`. No disk has a file of this name."""

    _content: bytes

    @classmethod
    def of(cls, name: str, content: bytes) -> Self:
        file = cls(name)
        file._content = content
        return file

    def open(  # type: ignore[override]
        self,
        mode: str = "r",
        buffering: int = -1,
        encoding: str | None = None,
        errors: str | None = None,
        newline: str | None = None,
    ) -> IO[Any]:
        raw = io.BytesIO(self._content)
        return raw if "b" in mode else io.TextIOWrapper(raw, encoding, errors, newline)

    def read_bytes(self) -> bytes:
        return self._content

    def stat(self, *, follow_symlinks: bool = True) -> os.stat_result:
        return os.stat_result((stat.S_IFREG, 0, 0, 1, 0, 0, len(self._content), 0, 0, 0))
