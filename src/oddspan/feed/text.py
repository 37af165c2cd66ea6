"""A followed file's bytes, and its lines."""

import bz2
import codecs
import gzip
import hashlib
import io
import json
import lzma
import os
import re
import shutil
import tempfile
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO, Any, Final

PIECE_BYTES: Final = 1 << 18
LONGEST_LINE_BYTES: Final = 1 << 26
MARK_BYTES: Final = 1024
UNPACKERS: Final[dict[str, Callable[[Path], Any]]] = {".gz": gzip.open, ".bz2": bz2.open, ".xz": lzma.open}
A_STAMP: Final = re.compile(r"\d:\d\d|\d{8}")
_MAY_HEAD: Final = re.compile(r"(?!.*[,;\t|] *-?\d+[.,]\d+$)\W*[^\W\d].*[,;\t|].*")


def first_of_a_table(lines: list[str]) -> str:
    """The first that has a time, or may be a header. A remark has one cell. A logger's title is cut short."""
    first = next((x for x in lines if A_STAMP.search(x) or _MAY_HEAD.fullmatch(x.strip())), "")
    return "TOA5" if "TOA5" in first else first


def lines_of(text: str) -> list[str]:
    return io.StringIO(text, newline="").readlines()


def printable(path: str) -> str:
    return os.fsencode(path).decode(errors="replace")


def is_packed(path: str | Path) -> bool:
    return Path(path).suffix in UNPACKERS


def version_of(stat: os.stat_result) -> tuple[int, ...]:
    return stat.st_ino, stat.st_size, stat.st_mtime_ns, stat.st_ctime_ns


def _read_at(file: IO[bytes], start: int, stop: int) -> bytes:
    return os.pread(file.fileno(), stop - max(start, 0), max(start, 0))


def mark_of(file: IO[bytes], offset: int, line_bytes: int) -> bytes:
    """Of the bytes at its beginning, and of over a line before the offset, so that they hold a time."""
    ends = _read_at(file, 0, min(offset, MARK_BYTES)) + _read_at(
        file, offset - MARK_BYTES - line_bytes, offset
    )
    return hashlib.sha256(ends).digest()[:16] if offset else b""


def crc_of(file: IO[bytes], start: int, stop: int, crc: int = 0) -> int:
    """It goes on from `crc`, that of the bytes before."""
    for first in range(start, stop, PIECE_BYTES):
        crc = zlib.crc32(_read_at(file, first, min(first + PIECE_BYTES, stop)), crc)
    return crc


class Opener:
    """A compressed file is unpacked into a nameless one in the `scratch` folder. It keeps the last."""

    def __init__(self, scratch: Path) -> None:
        self._scratch = scratch
        self._last: tuple[object, IO[bytes]] | None = None

    @contextmanager
    def open(self, path: Path) -> Iterator[IO[bytes]]:
        if not is_packed(path):
            with path.open("rb") as file:
                yield file
            return
        key = version_of(path.stat())
        if not (self._last and self._last[0] == key):
            self.close()
            self._last = None, (plain := tempfile.TemporaryFile(dir=self._scratch))  # noqa: SIM115
            try:
                with UNPACKERS[path.suffix](path) as packed:
                    shutil.copyfileobj(packed, plain)
            except (EOFError, zlib.error, lzma.LZMAError, gzip.BadGzipFile):
                raise OSError(0, "it is damaged, or only partly written") from None
            plain.flush()
            self._last = key, plain
        yield self._last[1]

    def close(self) -> None:
        if self._last:
            self._last[1].close()
        self._last = None


def first_byte(file: IO[bytes]) -> int | None:
    """A logger that writes on after a truncation leaves zeros before it. None if there is nothing else."""
    start = 0
    while block := _read_at(file, start, start + PIECE_BYTES):
        if rest := block.lstrip(b"\0"):
            return start + len(block) - len(rest)
        start += len(block)
    return None


class Text:
    """From the byte `first` on. Unless it is UTF-16 or -32, each byte passes as it is, for `encoding`."""

    def __init__(self, file: IO[bytes], first: int) -> None:
        self._file, start = file, _read_at(file, first, first + 16)
        self._marked = json.detect_encoding(start)
        if "\0" in start.decode(self._marked, "ignore"):  # These zeros are damage, and no part of a letter.
            self._marked = "utf-8-sig" if start.startswith(codecs.BOM_UTF8) else "utf-8"
        self._codec: str = "latin-1" if self._marked.startswith("utf-8") else self._marked
        if self._codec in ("utf-16", "utf-32"):
            self._codec += "-le" if start.startswith(codecs.BOM_LE) else "-be"

    def between(self, start: int, stop: int) -> str:
        decoder = codecs.getincrementaldecoder(self._codec)("replace")
        return decoder.decode(_read_at(self._file, start, stop))

    def whole_lines(self, start: int, size: int) -> str:
        """About a piece's worth. It is empty if no line from there on has its end."""
        wanted = PIECE_BYTES
        while True:
            text = self.between(start, start + wanted)
            if (end := max(text.rfind("\n"), text.rfind("\r")) + 1) or start + wanted >= size:
                return text[:end]
            if (wanted := 4 * wanted) > LONGEST_LINE_BYTES:
                # It is taken as a line, unless a logger has yet to write where these zeros are.
                return text if text[-1:] != "\0" else ""

    def size(self, text: str) -> int:
        return len(text.encode(self._codec))

    def body(self, text: str) -> bytes:
        plain = text.encode("latin-1" if self._codec == "latin-1" else "utf-8")
        return plain if self._marked == "utf-8" else codecs.BOM_UTF8 + plain.removeprefix(codecs.BOM_UTF8)
