"""Following a growing file, or a folder of files, into the spool.

A cursor knows its content by the bytes at its beginning and just before the cursor. It follows that content
to whatever name it gets, also if it is copied or compressed. A file that no cursor fits is read from its top.
That is always safe, as a repeated record counts once. Only lines that have their ends move a cursor.
"""

import math
import os
import re
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from stat import S_ISDIR, S_ISREG
from typing import IO, Final

from msgspec import Struct, field, msgpack, structs

from oddspan.feed.live import lines_of
from oddspan.feed.notices import Notices
from oddspan.feed.sources import Broker, FeedOptions
from oddspan.feed.spool import FILE_ROWS, FeedSpool, Layer, Piece, draw_id
from oddspan.feed.text import Opener, Text, first_byte, mark_of, version_of

POLL_S: Final = 0.1
STEP_BYTES: Final = 1 << 22
SETTLED_S: Final = 5.0
"""A dropped or rotated file that has not changed for so long is finished, even without a last line end."""
WATCHED_S: Final = 10.0
"""After so long without a look, the feed has been away."""
KEPT_CURSORS: Final = 64
"""Of rotated copies, and of files that are gone but may turn up under other names."""
MOST_FOLDERS: Final = 256
_COARSEST_NS: Final = 2 * 10**9
"""Of the times that file systems keep."""
_PACKING: Final = r"(\.(gz|bz2|xz))?"
_TABLE: Final = re.compile(
    rf"(?P<base>[^.].*?\.(csv|dat|log|toa5|tsv|txt))([._-](\d[\d:_T-]*|bak|backup|old))*{_PACKING}", re.I
)
_ALSO_A_TABLE: Final = re.compile(r"(?P<base>[^.].*?\.(csv|dat|log|toa5|tsv|txt))[._-]\d[\w.:-]*", re.I)
_DATE: Final = r"(\.\d+|[._ -]*(20\d\d[-_.]?[01]\d|\d{10})[\dT._ -]*)"
"""What a rotation may put before a name's suffix. A serial number is none of these."""
_DATED: Final = re.compile(rf"{_DATE}(?=\.\w+$)")
_A_DAY: Final = re.compile(r"(?<!\d)20\d\d([-_.]?[01]\d[-_.]?[0-3]\d|[-_.][01]\d)(?!\d)")
"""Or a month, in a folder's name."""
_A_TIME: Final = re.compile(r"\d:\d\d|\d{8}")
_NOT_READY: Final = re.compile(r"\..*|.*(~|\.(tmp|temp|part|partial|filepart|crdownload))", re.I)
_SEALED: Final = (".zip", ".zst", ".7z", ".lz4")

Files = dict[str, os.stat_result]
"""By their paths from the source's folder."""


class Cursor(Struct):
    stream: int = field(default_factory=draw_id)
    offset: int = 0
    row: int = 1
    mark: bytes = b""
    inode: int = 0
    modified_ns: int = 0
    done: tuple[int, ...] = ()
    """The file's version when it had nothing more to give."""
    first: int = 0
    """Where its text begins."""
    dated: bool = True
    """Its last line has a time, so it has come further than a head."""
    target: bytes = b""
    """Where the file really is, if its name is a link."""
    line_bytes: int = 0
    """Of its longest line."""

    def mark_in(self, file: IO[bytes]) -> bytes:
        return mark_of(file, self.offset, self.line_bytes)


def file_sources(options: FeedOptions, spool: FeedSpool, notices: Notices) -> list["FileSource"]:
    given = [
        (Path(source), layer, True)
        for layer, sources in zip(Layer, (options.readings, options.temperatures), strict=True)
        for source in dict.fromkeys(sources)
        if not Broker.of(source)
    ]
    beside = [path.with_name("temperatures.csv") for path, *_ in given if path.name.lower() == "readings.csv"]
    given += [(path, Layer.TEMPERATURES, False) for path in beside if not options.temperatures]
    return [
        FileSource(*each, {path: layer for path, layer, _ in given if path != each[0]}, spool, notices)
        for each in given
    ]


def _copies_of(name: str) -> re.Pattern[str]:
    """The names that a rotation may give to a file, and that no other logger's is likely to have."""
    stem, suffix = map(re.escape, os.path.splitext(name))
    return re.compile(rf"{stem}({suffix}[._-].+|{_DATE}{suffix}|\.bak|\.old)(\.\w{{2,3}})?")


def _base(name: str) -> str | None:
    """A table's name before any rotation. None if it is no table."""
    found = not name.endswith(_SEALED) and (_TABLE.fullmatch(name) or _ALSO_A_TABLE.fullmatch(name))
    return found["base"] if found else None


def _undated(name: str) -> str:
    return _DATED.sub("", _base(name) or name)


def _dayless(folder: Path) -> str:
    return _A_DAY.sub("#", str(folder))


def _other_days(folder: Path) -> list[Path]:
    """The folders beside it whose names differ from its own only by their dates."""
    beside = _folders_in(folder.parent) if _A_DAY.search(folder.name) else []
    return [each for each in beside if each != folder and _dayless(each) == _dayless(folder)]


def _family(name: str, stem: str) -> str:
    """Equal for names that differ only in the numbers after this stem."""
    return re.sub(r"\d+", "#", re.sub(rf"{_PACKING}$", "", Path(name).name.removeprefix(stem)))


def _is_between(name: str, first: str, last: str) -> bool:
    """Whether it differs from a link's earlier and present targets only in numbers in which those differ."""
    own, *ends = (re.split(r"(\d+)", each) for each in (name, first, last))
    parts = enumerate(zip(own, *ends, strict=False))
    alike = all(part == one == other or (n % 2 and one != other) for n, (part, one, other) in parts)
    return alike and len(own) == len(ends[0]) == len(ends[1])


class FileSource:
    """It leaves the `others` to their own sources. Unless it is `needed`, it may be absent."""

    def __init__(
        self,
        path: Path,
        layer: Layer,
        needed: bool,
        others: dict[Path, Layer],
        spool: FeedSpool,
        notices: Notices,
    ) -> None:
        self._path, self._layer, self._spool, self._notices = path, layer, spool, notices
        self._needed, self._key = needed, bytes([layer]) + os.fsencode(path.absolute())
        self._others, self._opener, self._folder = others, Opener(spool.path.parent), path.parent
        stored = spool.db.execute("SELECT name, body FROM cursors WHERE source = ?", (self._key,))
        self._cursors = {os.fsdecode(name): msgpack.decode(body, type=Cursor) for name, body in stored}
        self._by_undated = {_undated(name): each for name, each in self._cursors.items()}
        """For a file whose first content is only ever seen in a copy."""
        self._unended: dict[str, tuple[tuple[int, ...], float]] = {}
        """The files whose last lines lack their ends: each one's version, and since when it has had that."""
        self._copies: set[str] = set()
        """The rotated copies that have been found, and are yet to be read."""
        self._rotating: set[str] = set()
        """The names that have lost their content at the last look."""
        self._neighbours: set[Path] = set()
        """The folders in which a namesake of the followed file has been seen."""
        self._looked_s = -math.inf
        self._unfinished: Files = {}
        """Those that had more to give at the last look."""
        self.has_temperatures = False
        self.due_s = 0.0
        """Of the next poll. A folder of many files is looked at less often."""

    def poll(self) -> bool:
        """Returns whether it has more to give at once."""
        began_s, room, self._troubles = time.monotonic(), STEP_BYTES, list[str]()
        with self._spool.transaction():
            try:
                files = self._files()
            except OSError as error:
                files, self._troubles = {}, [f"cannot read {self._path}: {error.strerror}"] * self._needed
                if not self._cursors:  # Its first file may be rotated away before it is ever seen.
                    since_ns, target = time.time_ns() - _COARSEST_NS, _target(self._path)
                    self._keep(self._path.name, Cursor(modified_ns=since_ns, dated=False, target=target))
            looked_s = time.monotonic() - began_s
            for name, stat in files.items():
                try:
                    room -= self._follow(name, stat, room) if room > 0 else 0
                except FileNotFoundError:
                    pass
                except OSError as error:
                    self._troubles.append(f"cannot read {_shown(self._folder / name)}: {error.strerror}")
        self._unfinished = {name: stat for name, stat in files.items() if not self._is_done(name, stat)}
        more = f" (and {len(self._troubles) - 1:,} more)" * (len(self._troubles) > 1)
        self._notices.state(self, self._troubles[-1] + more if self._troubles else None)
        self.due_s = 0 if room <= 0 else began_s + min(max(POLL_S, 20 * looked_s), SETTLED_S)
        return room <= 0

    def close(self) -> None:
        self._opener.close()

    # Which files to read

    def _files(self) -> Files:
        """Those that have changed, the oldest first."""
        try:
            own = self._path.stat()
        except FileNotFoundError:
            if self._folder == self._path or self._path.name not in self._cursors:
                raise
            own = None
            self._troubles += [f"cannot read {self._path}: No such file or directory"] * self._needed
        if own and not (S_ISDIR(own.st_mode) or S_ISREG(own.st_mode)):
            raise OSError(0, "it is neither a file nor a folder")
        self._folder = self._path if own and S_ISDIR(own.st_mode) else self._path.parent
        found = self._dropped() if self._folder == self._path else self._rotated(own)
        self.has_temperatures = any(self._layer_of(name) == Layer.TEMPERATURES for name in found)
        changed = {name: stat for name, stat in found.items() if not self._is_done(name, stat)}
        self._move_cursors(changed, found)
        inodes = {stat.st_ino for stat in found.values()} if self._unfinished else ()
        for name in (name for name, stat in self._unfinished.items() if stat.st_ino not in inodes):
            self._notices.report(f"{_shown(self._folder / name)} went away before all of it had been read")
        self._looked_s = time.monotonic()

        def age(name: str) -> tuple[bool, int, bool, str]:
            return self._is_followed(name), found[name].st_mtime_ns, _base(name) == name, name

        return {name: found[name] for name in sorted(changed, key=age)}

    def _is_done(self, name: str, stat: os.stat_result) -> bool:
        return name in self._cursors and self._cursors[name].done == version_of(stat)

    def _is_followed(self, name: str) -> bool:
        return self._folder != self._path and name == self._path.name

    def _layer_of(self, name: str) -> Layer:
        is_dropped = self._folder == self._path and name.lower().startswith("temperatures")
        return Layer.TEMPERATURES if is_dropped else self._layer

    def _foreign(self, folder: Path) -> re.Pattern[str]:
        """The names there that other sources follow, and those of their copies, if not its own too."""
        names = [each for each in self._others if each.parent.resolve() == folder.resolve()]
        apart = (x for x in names if self._folder != self._path or self._others[x] != self._layer)
        patterns = [*(re.escape(x.name) for x in names), *(_copies_of(x.name).pattern for x in apart)]
        return re.compile("|".join(patterns) or "(?!)")

    def _dropped(self) -> Files:
        found, foreign, home = {}, self._foreign(self._path), self._path.resolve()
        unlike = [each for each, layer in self._others.items() if layer != self._layer]
        numbered = (
            rf"{re.escape(x.stem)}[-_ ]\d+{re.escape(x.suffix)}" for x in unlike if x.parent.resolve() == home
        )
        doubted = re.compile("|".join(numbered) or "(?!)")
        targets = {
            _undated(x.resolve().name) for x in unlike if x.is_symlink() and x.resolve().parent == home
        }
        for name, stat in sorted(_listed(self._path).items()):
            if foreign.fullmatch(name) or (self._layer and name.lower().startswith("readings")):
                continue
            if doubted.fullmatch(_base(name) or name) or _undated(name) in targets:
                cause = "may belong to a source of another kind; if not, give it to the feed by its name"
                self._troubles.append(f"{_shown(self._path / name)} is not read, as it {cause}")
            elif S_ISREG(stat.st_mode) and _base(name):
                found[name] = stat
            elif not S_ISDIR(stat.st_mode):
                self._troubles.append(
                    f"{_shown(self._path / name)} is not read, as it is no .csv, .dat or .txt"
                )
            elif self._is_unread(self._path / name):
                self._troubles.append(f"{_shown(self._path / name)} is not read, as it is a folder")
        return found

    def _is_unread(self, folder: Path) -> bool:
        """Whether it shows any content, and no other source follows any of that."""
        with suppress(OSError), os.scandir(folder) as entries:
            return any(entries) and not any(
                x.resolve().is_relative_to(folder.resolve()) for x in self._others
            )
        return False

    def _rotated(self, own: os.stat_result | None) -> Files:
        """The followed file, and those in which its earlier content is."""
        name, last = self._path.name, self._cursors.get(self._path.name)
        found = {name: own} if own else {}
        self._copies -= self._cursors.keys()
        for other in (self._cursors.keys() | self._copies) - {name}:
            with suppress(FileNotFoundError):
                found[other] = (self._folder / other).stat()
        if last is None or (own and last.done == version_of(own)):
            return found
        is_there = bool(own and self._fits(name, last))
        is_same = is_there and last.offset > 0 and own is not None and own.st_ino == last.inode
        if is_same and last.dated:
            return found
        fitting, is_watched = list[str](), time.monotonic() - self._looked_s < WATCHED_S
        # Only content shows that another folder holds its copies, and not another logger's.
        proved = [*{self._folder: 0} | {(self._folder / other).parent: 0 for other in self._cursors}]
        for folder in proved if is_same or (is_there and last.dated) else self._folders(last, proved):
            near = self._near(folder, last)
            own_fits = [other for other, stat in near.items() if self._is_content(other, stat, last)]
            if own_fits and folder.resolve() != self._folder.resolve():
                for day in _other_days(folder.resolve()):
                    near |= self._near(day, last)
            if own_fits or folder in proved or (not last.inode and self._is_own_subfolder(folder)):
                is_unsure = (
                    not (own_fits or is_there) or not last.offset or bool(last.target and not is_watched)
                )
                found |= self._copies_among(near, [*own_fits, *found.keys() - {name}], last, is_unsure)
            for other in near.keys() - found.keys():
                if near[other].st_ino == last.inode and last.offset and self._fits(other, last):
                    self._doubt(other)
            fitting += own_fits
            if fitting and (folder not in proved or folder == proved[-1]):
                break
        if own and last.offset and not (fitting or is_there or is_watched):
            self._notices.report(
                f"{_shown(self._path)} was replaced while the feed was away, and no copy of it is found;"
                f" any lines that it had after row {last.row % FILE_ROWS - 1:,} are lost"
            )
        return found

    def _is_own_subfolder(self, folder: Path) -> bool:
        """One that has had a file of the followed name is another logger's, and so are the copies in it."""
        if os.path.lexists(folder / self._path.name):
            self._neighbours.add(folder)
        return self._folder in folder.parents and folder not in self._neighbours

    def _folders(self, last: Cursor, proved: list[Path]) -> Iterator[Path]:
        """Where a rotation may have put the followed file, as with logrotate's `olddir`."""
        yield from proved
        if last.target:
            yield Path(os.fsdecode(last.target)).parent
        for parent in self._folder, self._folder.resolve().parent:
            yield from _folders_in(parent)

    def _near(self, folder: Path, last: Cursor) -> Files:
        """Those that have changed since, and that a rotation may have made of the followed file."""
        target, found = Path(os.fsdecode(last.target)), {}
        own = re.compile(rf"{re.escape(self._path.stem)}(?![-_ ]?[^\W\d_]).*")
        with suppress(OSError):
            folder, foreign = folder.resolve(), self._foreign(folder)
            has_targets = _dayless(folder) == _dayless(target.parent)
            for name, stat in _listed(folder).items():
                is_named = own.fullmatch(name) or (has_targets and name.endswith(target.suffix))
                is_kin = stat.st_ino == last.inode or (is_named and not foreign.fullmatch(name))
                if S_ISREG(stat.st_mode) and is_kin and (folder / name).resolve() != self._path.resolve():
                    found[name if folder == self._folder.resolve() else str(folder / name)] = stat
        # A few that seem older may be known by their content, as the writer's clock may have been set back.
        older = [
            name
            for name, stat in found.items()
            if stat.st_mtime_ns < last.modified_ns and stat.st_ino != last.inode
        ]
        for name in sorted(older, key=lambda name: -found[name].st_mtime_ns)[3:]:
            del found[name]
        return found

    def _is_content(self, name: str, stat: os.stat_result, last: Cursor) -> bool:
        """A head alone proves nothing, as another logger's file may have the same, and a freed inode too."""
        is_moved = stat.st_ino == last.inode and bool(_copies_of(self._path.name).fullmatch(Path(name).name))
        is_same = is_moved or os.fsencode(self._folder.resolve() / name) == last.target
        return (is_same or (last.dated and last.offset > 0)) and self._fits(name, last)

    def _copies_among(self, near: Files, known: list[str], last: Cursor, is_unsure: bool) -> Files:
        """Those that are named as copies are, or like the `known` ones. If `is_unsure`, it names the rest."""
        alike, stem, found = _copies_of(self._path.name), self._path.stem, {}
        families = {_family(name, stem) for name in known}
        targets = [Path(os.fsdecode(each)).name for each in (last.target, _target(self._path))]
        for name, stat in near.items():
            if stat.st_mtime_ns < last.modified_ns and name not in known:
                continue
            own = Path(name).name
            is_named = _is_between(own, *targets) if all(targets) else _family(name, stem) in families
            is_copy = name in known or is_named or alike.fullmatch(own)
            if is_copy and not name.endswith(_SEALED):
                found[name] = stat
            elif is_copy or is_unsure:
                self._doubt(name)
        self._copies |= found.keys()
        return found

    def _doubt(self, name: str) -> None:
        cause = f"may hold records of {self._path.name}, but is not read"
        self._notices.report(f"{_shown(self._folder / name)} {cause}")

    # Which cursor each has

    def _fits(self, name: str, cursor: Cursor) -> bool:
        with suppress(OSError), self._opener.open(self._folder / name) as file:
            return cursor.mark_in(file) == cursor.mark
        return False

    def _origin(self, name: str) -> str:
        """The name of the file that it is a rotated copy of, or else its own."""
        if self._folder != self._path:
            return self._path.name
        return undated if (undated := _undated(name)) in self._cursors else _base(name) or name

    def _move_cursors(self, changed: Files, found: Files) -> None:
        """Two files that both grow must not share one. So it goes only to a copy, or after a move."""
        before = {name: each for name, each in self._cursors.items() if each.offset} if changed else {}
        strays = [name for name in changed if not (name in before and self._fits(name, before[name]))]
        gone = sorted(self._cursors.keys() - found.keys(), key=lambda name: self._cursors[name].modified_ns)
        self._rotating = {*strays, *gone}
        by_inode, by_origin = {}, defaultdict[str, list[Cursor]](list)
        for name, cursor in before.items() if strays else ():
            by_inode[cursor.inode] = cursor
            by_origin[self._origin(name)].append(cursor)
        left = [before[name] for name in (*gone, *strays) if name in before][-KEPT_CURSORS:]
        for name in strays:
            others = by_origin[origin][-KEPT_CURSORS:] if (origin := self._origin(name)) != name else left
            own = [*filter(None, [by_inode.get(changed[name].st_ino)]), *(x for x in others if x.dated)]
            if fitting := next(
                (x for x in sorted(own, key=lambda x: -x.offset) if self._fits(name, x)), None
            ):
                self._keep(name, structs.replace(fitting, done=()))
        if self._folder != self._path:
            finished = self._cursors.keys() - changed.keys() - {self._path.name}
            gone = sorted(finished, key=lambda name: self._cursors[name].modified_ns)
        origins = {*map(self._origin, found)} if len(gone) > KEPT_CURSORS else ()
        for name in {*gone[:-KEPT_CURSORS]}.difference(origins):
            self._keep(name, None)

    def _predecessor(self, name: str, is_headless: bool) -> Cursor | None:
        """A logger may write no header after a rotation, so a new file goes on in the stream of its name."""
        own, theirs = self._cursors.get(name), self._cursors.get(origin := self._origin(name))
        if (
            theirs
            and origin != name
            and self._folder == self._path
            and not (is_headless or origin in self._rotating)
        ):
            # Its head must not become that of the file which is still being written.
            return own if own and own.stream != theirs.stream else None
        return theirs or own or self._by_undated.get(_base(name) or name)

    def _successor(self, earlier: Cursor | None) -> Cursor:
        if earlier is None:
            return Cursor()
        sql = "SELECT max(row) FROM {} WHERE stream = ?"
        tables = "cursors", "pieces", "openings"
        last = max(
            self._spool.db.execute(sql.format(x), (earlier.stream,)).fetchone()[0] or 0 for x in tables
        )
        return Cursor(earlier.stream, row=last - last % FILE_ROWS + FILE_ROWS + 1)

    # Reading

    def _follow(self, name: str, stat: os.stat_result, room: int) -> int:
        """Returns how many bytes it has taken."""
        path = self._folder / name
        with self._opener.open(path) as file:
            before, size = self._cursors.get(name), os.fstat(file.fileno()).st_size
            if before is None or not before.offset or before.mark_in(file) != before.mark:
                if before and version_of(path.stat()) != version_of(stat):
                    return 0  # It was rotated just now, and the next look finds where to.
                top = Text(file, first := first_byte(file) or 0).between(first, first + 400)
                is_headless = any(map(_A_TIME.search, lines_of(top)[:1])) and "TOA5" not in top
                before = self._successor(self._predecessor(name, is_headless))
                before.first = before.offset = first
                before.mark, before.dated = before.mark_in(file), False
            cursor = structs.replace(before, inode=stat.st_ino, modified_ns=stat.st_mtime_ns)
            cursor.target = _target(path)
            text, pieces, start = Text(file, cursor.first), list[tuple[int, str]](), cursor.offset
            lines = ""
            while cursor.offset - before.offset < room:
                if not (more := text.whole_lines(cursor.offset, size)):
                    pieces += self._end(name, stat, size, text, cursor)
                    break
                lines, start = more, cursor.offset
                parted = text.between(start - text.size("\r"), start) == "\r"
                own = lines.removeprefix("\n") if parted else lines
                pieces.append((cursor.row, own + "\n" * (lines[-1] not in "\r\n")))
                cursor.dated = (
                    bool(_A_TIME.search(lines_of(lines.rstrip() + " ")[-1])) if own.strip() else cursor.dated
                )
                cursor.offset += text.size(lines)
                cursor.row += len(taken := lines_of(pieces[-1][1]))
                longest = text.size(max(taken, key=len, default=""))
                cursor.line_bytes = min(max(cursor.line_bytes, longest), STEP_BYTES)
            if cursor.offset == cursor.first:
                cursor.offset = 0  # Until it has a line, nothing tells its content from another's.
            cursor.mark = cursor.mark_in(file)
            if before.mark_in(file) != before.mark or text.between(start, start + text.size(lines)) != lines:
                return 0  # It was truncated while it was read.
        for row, lines in pieces:
            origin, source = _shown(path), _shown(self._path.absolute())
            self._spool.add(Piece(self._layer_of(name), origin, cursor.stream, row, text.body(lines), source))
        self._keep(name, cursor)
        return max(cursor.offset - before.offset, 0)

    def _end(
        self, name: str, stat: os.stat_result, size: int, text: Text, cursor: Cursor
    ) -> list[tuple[int, str]]:
        """The unended line of a finished file, after some lines by which the reader tells if it is whole."""
        version, since_s = self._unended.pop(name, ((), 0.0))
        if self._is_followed(name) or cursor.offset >= size:
            cursor.done = version_of(stat)
            return []
        since_s = since_s if version == version_of(stat) else time.monotonic()
        if time.monotonic() - since_s < SETTLED_S:
            self._unended[name] = version_of(stat), since_s
            return []
        cursor.done, last = version_of(stat), text.between(cursor.offset, size)
        start = max(cursor.offset - 16 * max(text.size(last), 256), cursor.first)
        above = lines_of(text.between(start, cursor.offset))[1:]
        return [(cursor.row - len(above), "".join(above) + last)] if last.strip("\0\r\n") else []

    def _keep(self, name: str, cursor: Cursor | None) -> None:
        key = self._key, os.fsencode(name)
        if cursor is None:
            self._cursors.pop(name, None)
            self._spool.db.execute("DELETE FROM cursors WHERE source = ? AND name = ?", key)
        elif cursor != self._cursors.get(name):
            self._cursors[name] = self._by_undated[_undated(name)] = cursor
            row = *key, cursor.stream, cursor.row, msgpack.encode(cursor)
            self._spool.db.execute("REPLACE INTO cursors VALUES (?, ?, ?, ?, ?)", row)


def _listed(folder: Path) -> Files:
    found = {}
    with os.scandir(folder) as entries:
        for entry in entries:
            with suppress(OSError):  # It has gone, or is a link to nothing.
                if not _NOT_READY.fullmatch(entry.name):
                    found[entry.name] = entry.stat()
    return found


def _folders_in(parent: Path) -> list[Path]:
    """Those that have changed last."""
    with suppress(OSError):
        entries = sorted(_listed(parent).items(), key=lambda entry: -entry[1].st_mtime_ns)
        return [parent / name for name, stat in entries if S_ISDIR(stat.st_mode)][:MOST_FOLDERS]
    return []


def _target(path: Path) -> bytes:
    return os.fsencode(os.path.realpath(path)) if path.is_symlink() else b""


def _shown(path: Path) -> str:
    return os.fsencode(path).decode(errors="replace")
