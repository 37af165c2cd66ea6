"""Following a growing file, or a folder of files, into the spool.

A cursor knows its file by the bytes at its beginning and just before the cursor. If those have changed, the
file was replaced or truncated, and is read from its top. That is always safe, as a repeated record counts
once. Only lines that have their ends move a cursor.
"""

import codecs
import hashlib
import json
import os
import re
import time
from contextlib import suppress
from pathlib import Path
from stat import S_ISDIR, S_ISREG
from typing import BinaryIO, Final

from msgspec import Struct, field, msgpack, structs

from oddspan.feed.live import lines_of
from oddspan.feed.notices import Notices
from oddspan.feed.spool import FILE_ROWS, FeedSpool, Layer, Piece, draw_id

POLL_S: Final = 0.1
PIECE_BYTES: Final = 1 << 18
STEP_BYTES: Final = 1 << 22
LONGEST_LINE_BYTES: Final = 1 << 26
MARK_BYTES: Final = 1024
SETTLED_S: Final = 5.0
"""A dropped or rotated file that has not changed for so long is finished, even without a last line end."""
_COARSEST_NS: Final = 2 * 10**9
"""Of the times that file systems keep."""
_TABLE: Final = re.compile(r"[^.].*\.(csv|dat|log|toa5|tsv|txt)([._-](\d[\w.:-]*|bak|backup|old))*", re.I)
_NOT_READY: Final = re.compile(r"\..*|.*(~|\.(tmp|temp|part|partial|filepart|crdownload))", re.I)
_PACKED: Final = (".gz", ".bz2", ".xz", ".zip", ".zst")


class Cursor(Struct):
    stream: int = field(default_factory=draw_id)
    offset: int = 0
    row: int = 1
    mark: bytes = b""
    inode: int = 0
    modified_ns: int = 0
    done: tuple[int, ...] = ()
    """The file's `_version` when it had nothing more to give."""


def _version(stat: os.stat_result) -> tuple[int, ...]:
    return stat.st_ino, stat.st_size, stat.st_mtime_ns, stat.st_ctime_ns


def _read_at(file: BinaryIO, start: int, stop: int) -> bytes:
    return os.pread(file.fileno(), stop - max(start, 0), max(start, 0))


def _mark(file: BinaryIO, offset: int) -> bytes:
    ends = _read_at(file, 0, min(offset, MARK_BYTES)) + _read_at(file, offset - MARK_BYTES, offset)
    return hashlib.sha256(ends).digest()[:16] if offset else b""


class _Text:
    """A file's lines. Without a byte-order mark each byte passes as it is, for the site's `encoding`."""

    def __init__(self, file: BinaryIO) -> None:
        self._file, start = file, _read_at(file, 0, 4)
        self._marked = json.detect_encoding(start)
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
                raise OSError(0, f"a line is longer than {LONGEST_LINE_BYTES:,} bytes")

    def size(self, text: str) -> int:
        return len(text.encode(self._codec))

    def body(self, text: str) -> bytes:
        plain = text.encode("latin-1" if self._codec == "latin-1" else "utf-8")
        return plain if self._marked == "utf-8" else codecs.BOM_UTF8 + plain.removeprefix(codecs.BOM_UTF8)


class FileSource:
    def __init__(
        self, path: Path, layer: Layer, spool: FeedSpool, notices: Notices, needed: bool = True
    ) -> None:
        self._path, self._layer, self._spool, self._notices = path, layer, spool, notices
        self._needed, self._key = needed, bytes([layer]) + os.fsencode(path.absolute())
        stored = spool.db.execute("SELECT name, body FROM cursors WHERE source = ?", (self._key,))
        self._cursors = {os.fsdecode(name): msgpack.decode(body, type=Cursor) for name, body in stored}
        self._unended: dict[str, tuple[tuple[int, ...], float]] = {}
        """The files whose last lines lack their ends: each one's version, and since when it has had that."""
        self.due_s = 0.0
        """Of the next poll. A folder of many files is looked at less often."""

    def poll(self) -> bool:
        """Returns whether it has more to give at once."""
        began_s, room, trouble = time.monotonic(), STEP_BYTES, None
        with self._spool.transaction():
            try:
                files = self._files()
            except OSError as error:
                files, trouble = {}, f"cannot read {self._path}: {error.strerror}"
                if not self._cursors:  # Its first file may be rotated away before it is ever seen.
                    self._keep(self._path.name, Cursor(modified_ns=time.time_ns() - _COARSEST_NS))
            looked_s = time.monotonic() - began_s
            for path, stat in files.items():
                try:
                    room -= self._follow(path, stat, room) if room > 0 else 0
                except FileNotFoundError:
                    pass
                except OSError as error:
                    trouble = f"cannot read {path}: {error.strerror}"
        self._notices.state(self, trouble if self._needed else None)
        self.due_s = 0 if room <= 0 else began_s + min(max(POLL_S, 20 * looked_s), SETTLED_S)
        return room <= 0

    def close(self) -> None:
        pass

    def _files(self) -> dict[Path, os.stat_result]:
        """Those that have changed, the oldest first."""
        if S_ISDIR((own := self._path.stat()).st_mode):
            folder, found = self._path, self._dropped()
        elif not S_ISREG(own.st_mode):
            raise OSError(0, "it is neither a file nor a folder")
        else:
            folder, found = self._path.parent, self._rotated(own) | {self._path.name: own}
        changed = [
            name
            for name, stat in found.items()
            if name not in self._cursors or self._cursors[name].done != _version(stat)
        ]
        by_inode = {cursor.inode: cursor for cursor in self._cursors.values()} if changed else {}
        for name in changed:
            if (renamed := by_inode.get(found[name].st_ino)) and renamed is not self._cursors.get(name):
                self._keep(name, renamed if self._fits(folder / name, renamed) else self._cursors.get(name))
        for name in self._cursors.keys() - found.keys():
            self._keep(name, None)
        changed.sort(key=lambda name: (folder / name == self._path, found[name].st_mtime_ns, name))
        return {folder / name: found[name] for name in changed}

    def _dropped(self) -> dict[str, os.stat_result]:
        found = {}
        for name, stat in _listed(self._path).items():
            if _TABLE.fullmatch(name) and not name.endswith(_PACKED):
                found[name] = stat
            else:
                self._notices.warn(f"{_shown(self._path / name)} is not read, as it is no .csv, .dat or .txt")
        return found

    def _rotated(self, own: os.stat_result) -> dict[str, os.stat_result]:
        """The files beside it in which the end of its earlier content may be."""
        name, found = self._path.name, dict[str, os.stat_result]()
        for other in self._cursors.keys() - {name}:
            with suppress(FileNotFoundError):
                found[other] = self._path.with_name(other).stat()
        last = self._cursors.get(name)
        if last is None or last.done == _version(own):
            return found
        if last.inode == own.st_ino and self._fits(self._path, last):
            return found
        stem, suffix = map(re.escape, (self._path.stem, self._path.suffix))
        alike = re.compile(rf"{stem}({suffix}[._-].+|(\.\d+|[._ -]*\d{{4}}[\dT._ -]+){suffix}|\.bak|\.old)")
        found = {
            other: stat
            for other, stat in _listed(self._path.parent).items()
            if other != name and stat.st_mtime_ns >= last.modified_ns
            if stat.st_ino == last.inode or alike.fullmatch(other)
        }
        for other in list(found):
            path = self._path.with_name(other)
            if other.endswith(_PACKED):
                self._notices.warn(f"{_shown(path)} may hold unread records, but is compressed")
            elif last.offset and self._fits(path, last):
                self._keep(other, structs.replace(last, inode=found[other].st_ino))
                continue
            elif alike.fullmatch(other) or not last.offset:
                continue
            del found[other]
        return found

    def _fits(self, path: Path, cursor: Cursor) -> bool:
        with suppress(FileNotFoundError), path.open("rb") as file:
            return _mark(file, cursor.offset) == cursor.mark
        return False

    def _follow(self, path: Path, stat: os.stat_result, room: int) -> int:
        """Returns how many bytes it has taken."""
        with path.open("rb") as file:
            before = self._cursors.get(path.name)
            if before is None or _mark(file, before.offset) != before.mark:
                if before and _version(os.fstat(file.fileno())) != _version(stat):
                    return 0  # It was rotated just now, and the next look finds where to.
                before = self._successor(before or self._cursors.get(self._path.name))
            cursor = structs.replace(before, inode=stat.st_ino, modified_ns=stat.st_mtime_ns)
            text, pieces, start = _Text(file), list[tuple[int, str]](), cursor.offset
            lines = ""
            while cursor.offset - before.offset < room:
                if not (more := text.whole_lines(cursor.offset, stat.st_size)):
                    pieces += self._end(path, stat, text, cursor)
                    break
                lines, start = more, cursor.offset
                parted = text.between(start - text.size("\r"), start) == "\r"
                pieces.append((cursor.row, lines.removeprefix("\n") if parted else lines))
                cursor.offset += text.size(lines)
                cursor.row += len(lines_of(pieces[-1][1]))
            cursor.mark = _mark(file, cursor.offset)
            if _mark(file, before.offset) != before.mark or text.between(start, cursor.offset) != lines:
                return 0  # It was truncated while it was read.
        for row, lines in pieces:
            self._spool.add(Piece(self._layer, _shown(path), cursor.stream, row, text.body(lines)))
        self._keep(path.name, cursor)
        return cursor.offset - before.offset

    def _successor(self, earlier: Cursor | None) -> Cursor:
        """A logger may write no header after a rotation, so the new file goes on in the same stream."""
        if earlier is None:
            return Cursor()
        last = max(each.row for each in self._cursors.values() if each.stream == earlier.stream)
        return Cursor(earlier.stream, row=last - last % FILE_ROWS + FILE_ROWS + 1)

    def _end(self, path: Path, stat: os.stat_result, text: _Text, cursor: Cursor) -> list[tuple[int, str]]:
        """The unended line of a finished file, after some lines by which the reader tells if it is whole."""
        version, since_s = self._unended.pop(path.name, ((), 0.0))
        if path == self._path or cursor.offset >= stat.st_size:
            cursor.done = _version(stat)
            return []
        since_s = since_s if version == _version(stat) else time.monotonic()
        if time.monotonic() - since_s < SETTLED_S:
            self._unended[path.name] = _version(stat), since_s
            return []
        cursor.done, last = _version(stat), text.between(cursor.offset, stat.st_size)
        above = lines_of(text.between(cursor.offset - 16 * max(text.size(last), 256), cursor.offset))[1:]
        return [(cursor.row - len(above), "".join(above) + last)]

    def _keep(self, name: str, cursor: Cursor | None) -> None:
        key = self._key, os.fsencode(name)
        if cursor is None:
            self._cursors.pop(name, None)
            self._spool.db.execute("DELETE FROM cursors WHERE source = ? AND name = ?", key)
        elif cursor != self._cursors.get(name):
            self._cursors[name] = cursor
            row = *key, cursor.stream, cursor.row, msgpack.encode(cursor)
            self._spool.db.execute("REPLACE INTO cursors VALUES (?, ?, ?, ?, ?)", row)


def _listed(folder: Path) -> dict[str, os.stat_result]:
    found = {}
    with os.scandir(folder) as entries:
        for entry in entries:
            with suppress(FileNotFoundError):
                if entry.is_file() and not _NOT_READY.fullmatch(entry.name):
                    found[entry.name] = entry.stat()
    return found


def _shown(path: Path) -> str:
    return os.fsencode(path).decode(errors="replace")
