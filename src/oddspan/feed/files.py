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
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from itertools import filterfalse
from pathlib import Path
from stat import S_ISDIR, S_ISREG
from typing import Final

from msgspec import msgpack, structs

from oddspan.feed.copies import (
    DATE,
    LEADING_DATE,
    PACKING,
    SEALED,
    CopySearch,
    Cursor,
    Files,
    copies_of,
    listed,
    other_days,
    target_of,
)
from oddspan.feed.live import lines_of
from oddspan.feed.notices import Notices
from oddspan.feed.sources import FeedOptions
from oddspan.feed.spool import FILE_ROWS, FeedSpool, Layer, Piece
from oddspan.feed.text import Opener, Text, first_byte, version_of
from oddspan.site.brokers import Broker

POLL_S: Final = 0.1
STEP_BYTES: Final = 1 << 22
SETTLED_S: Final = 5.0
"""A dropped or rotated file that has not changed for so long is finished, even without a last line end."""
WATCHED_S: Final = 10.0
"""After so long without a look, the feed has been away."""
KEPT_CURSORS: Final = 64
"""Of rotated copies, and of files that are gone but may turn up under other names."""
_COARSEST_NS: Final = 2 * 10**9
"""Of the times that file systems keep."""
_TABLE: Final = re.compile(
    rf"(?P<base>[^.].*?\.(csv|dat|log|toa5|tsv|txt))([._-](\d[\d:_T-]*|bak|backup|old))*{PACKING}", re.I
)
_ALSO_A_TABLE: Final = re.compile(r"(?P<base>[^.].*?\.(csv|dat|log|toa5|tsv|txt))[._-]\d[\w.:-]*", re.I)
_DATED: Final = re.compile(rf"{DATE}(?=\.\w+$)|^{LEADING_DATE}(?=.+\.)")
_A_TIME: Final = re.compile(r"\d:\d\d|\d{8}")


def file_sources(options: FeedOptions, spool: FeedSpool, notices: Notices) -> list["FileSource"]:
    given = [
        (Path(source), layer, True)
        for layer, sources in zip(Layer, (options.readings, options.temperatures), strict=True)
        for source in dict.fromkeys(sources)
        if not Broker.of(source)
    ]
    beside = [path.with_name("temperatures.csv") for path, *_ in given if path.name.lower() == "readings.csv"]
    given += [(path, Layer.TEMPERATURES, False) for path in beside if not options.temperatures]
    fed = [path for path, layer, _ in given if layer == Layer.READINGS]
    return [
        FileSource(*each, {path: layer for path, layer, _ in given if path != each[0]}, fed, spool, notices)
        for each in given
    ]


def _base(name: str) -> str | None:
    """A table's name before any rotation. None if it is no table."""
    found = not name.endswith(SEALED) and (_TABLE.fullmatch(name) or _ALSO_A_TABLE.fullmatch(name))
    return found["base"] if found else None


def _undated(name: str) -> str:
    return _DATED.sub("", _base(name) or name)


def _is_named(name: str, word: str) -> bool:
    return bool(re.match(f"({LEADING_DATE})?{word}", os.path.basename(name), re.I))


class FileSource:
    """It leaves the `others` to their own sources. Unless it is `needed`, it may be absent.

    `fed` has all files and folders that give readings.
    """

    def __init__(
        self,
        path: Path,
        layer: Layer,
        needed: bool,
        others: dict[Path, Layer],
        fed: list[Path],
        spool: FeedSpool,
        notices: Notices,
    ) -> None:
        self._path, self._layer, self._spool, self._notices = path, layer, spool, notices
        self._needed, self._key = needed, bytes([layer]) + os.fsencode(path.absolute())
        self._others, self._opener, self._folder = others, Opener(spool.path.parent), path.parent
        self._fed = fed
        stored = spool.db.execute("SELECT name, body FROM cursors WHERE source = ?", (self._key,))
        self._cursors = {os.fsdecode(name): msgpack.decode(body, type=Cursor) for name, body in stored}
        self._by_undated = {_undated(name): each for name, each in self._cursors.items()}
        """For a file whose first content is only ever seen in a copy."""
        self._unended: dict[str, tuple[tuple[int, ...], float]] = {}
        """The files whose last lines lack their ends: each one's version, and since when it has had that."""
        self._kept = spool.recall(self._key.hex(), tuple[bytes, list[bytes]]) or (b"", [])
        self._home = os.fsdecode(self._kept[0])
        """Where a fed folder really was at the last look."""
        self._copies = {*map(os.fsdecode, self._kept[1])}
        """The rotated copies that have been found, and are yet to be read."""
        self._rotating: set[str] = set()
        """The names that have lost their content at the last look."""
        self._neighbours: set[Path] = set()
        """The folders in which a namesake of the followed file has been seen."""
        self._looked_s = -math.inf
        self._unfinished: Files = {}
        """Those that had more to give at the last look."""
        self.has_temperatures = False
        self.was_rotated = False
        """While the feed was away."""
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
                    since_ns, target = time.time_ns() - _COARSEST_NS, target_of(self._path)
                    self._keep(self._path.name, Cursor(modified_ns=since_ns, dated=False, target=target))
            looked_s = time.monotonic() - began_s
            for name, stat in files.items():
                try:
                    room -= self._follow(name, stat, room) if room > 0 else 0
                except FileNotFoundError:
                    pass
                except OSError as error:
                    self._troubles.append(f"cannot read {_shown(self._folder / name)}: {error.strerror}")
            self._copies -= self._cursors.keys()
            if (kept := (os.fsencode(self._home), sorted(map(os.fsencode, self._copies)))) != self._kept:
                self._spool.remember(self._key.hex(), kept)
                self._kept = kept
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
        if self._folder == self._path:
            found = self._dropped(self._path)
            self._mind_link()
        else:
            found = {self._path.name: own} if own else {}
        for name in (self._cursors.keys() | self._copies) - found.keys():
            if self._is_copy(name):
                with suppress(OSError):
                    found[name] = (self._folder / name).stat()
        lister = cache(listed)
        for name in self._restless(found):
            found |= self._copies_of(name, found, lister)
        self._copies &= found.keys()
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

    def _is_copy(self, name: str) -> bool:
        """Whether it is read only because a rotation has led to it."""
        if self._folder == self._path:
            return os.path.isabs(name) or not _base(name)
        return name != self._path.name

    def _layer_of(self, name: str) -> Layer:
        is_dropped = self._folder == self._path and _is_named(name, "temperatures")
        return Layer.TEMPERATURES if is_dropped else self._layer

    def _foreign(self, folder: Path) -> re.Pattern[str]:
        """The names there that other sources follow, and those of their copies, if not its own too."""
        names = [each for each in self._others if each.parent.resolve() == folder.resolve()]
        apart = (x for x in names if self._folder != self._path or self._others[x] != self._layer)
        patterns = [*(re.escape(x.name) for x in names), *(copies_of(x.name).pattern for x in apart)]
        return re.compile("|".join(patterns) or "(?!)")

    def _dropped(self, folder: Path) -> Files:
        found, foreign, home = {}, self._foreign(self._path), self._path.resolve()
        unlike = [each for each, layer in self._others.items() if layer != self._layer]
        numbered = (
            rf"{re.escape(x.stem)}[-_ ]\d+{re.escape(x.suffix)}" for x in unlike if x.parent.resolve() == home
        )
        doubted = re.compile("|".join(numbered) or "(?!)")
        targets = {
            _undated(x.resolve().name) for x in unlike if x.is_symlink() and x.resolve().parent == home
        }
        is_shared = self._layer == Layer.TEMPERATURES and any(
            home in (x.resolve(), x.resolve().parent, x.parent.resolve()) for x in self._fed
        )
        for name, stat in sorted(listed(folder).items()):
            if foreign.fullmatch(name) or (is_shared and _is_named(name, "readings")):
                continue
            if doubted.fullmatch(_base(name) or name) or _undated(name) in targets:
                cause = "may belong to a source of another kind; if not, give it to the feed by its name"
                self._troubles.append(f"{_shown(folder / name)} is not read, as it {cause}")
            elif S_ISREG(stat.st_mode) and (_base(name) or name in self._cursors):
                found[name] = stat
            elif not S_ISDIR(stat.st_mode):
                self._troubles.append(f"{_shown(folder / name)} is not read, as it is no .csv, .dat or .txt")
            elif self._is_unread(folder / name):
                self._troubles.append(f"{_shown(folder / name)} is not read, as it is a folder")
        return found

    def _is_unread(self, folder: Path) -> bool:
        """Whether it shows any content, and no other source follows any of that."""
        with suppress(OSError), os.scandir(folder) as entries:
            return any(entries) and not any(
                x.resolve().is_relative_to(folder.resolve()) for x in self._others
            )
        return False

    @property
    def _is_watched(self) -> bool:
        return time.monotonic() - self._looked_s < WATCHED_S

    def _mind_link(self) -> None:
        """If the fed folder is a link that has moved on, those that it has left are read to their end."""
        before, self._home = Path(self._home), str(present := self._path.resolve())
        if before in (Path(), present):
            return
        self.was_rotated |= not self._is_watched
        since_ns = max((each.modified_ns for each in self._cursors.values()), default=math.inf)
        done = {each.done for each in self._cursors.values()}
        for folder in {before, *other_days(before, present, self._path.parent.resolve())} - {present}:
            with suppress(OSError):
                for name, stat in self._dropped(folder).items():
                    if version_of(stat) not in done and (folder == before or stat.st_mtime_ns >= since_ns):
                        self._copies.add(str(folder / name))

    def _restless(self, found: Files) -> list[str]:
        """The names whose content may have been rotated. A dropped file that goes may just be done with."""
        own = [name for name in self._cursors if not self._is_copy(name)]
        gone = sorted((x for x in own if x not in found), key=lambda name: self._cursors[name].modified_ns)
        changed = [name for name in own if name in found and not self._is_done(name, found[name])]
        return changed if self._folder == self._path and self._is_watched else changed + gone[-KEPT_CURSORS:]

    def _copies_of(self, name: str, found: Files, lister: Callable[[Path], Files]) -> Files:
        """The files in which its earlier content is."""
        path, last, own = self._folder / name, self._cursors[name], found.get(name)
        is_there = bool(own and self._fits(name, last))
        is_same = is_there and last.offset > 0 and own is not None and own.st_ino == last.inode
        if is_same and last.dated:
            return {}
        earlier = [x for x in (*self._cursors, *self._copies) if self._is_copy(x) and self._origin(x) == name]
        search = CopySearch(path, last, earlier, self._fits, self._foreign, lister)
        proved = [self._folder, *((self._folder / each).parent for each in earlier)]
        if not (last.dated and last.offset):  # No content will show the way, but its earlier copies do.
            proved += search.days_like(proved[1:])
        if not last.inode:
            # Its first file may have gone unseen into a subfolder, unless that has shown a namesake.
            within = search.folders_in(self._folder)
            self._neighbours |= {each for each in within if os.path.lexists(each / name)}
            proved += (each for each in within if own and each not in self._neighbours)
        goes_far = not (is_same or (is_there and last.dated))
        sought = search.run([*dict.fromkeys(proved)], goes_far, is_there, self._is_watched)
        copies = {x: stat for x, stat in sought.copies.items() if self._layer_of(x) == self._layer_of(name)}
        if not own and self._folder == self._path:  # It has been taken out, and nothing has taken its place.
            copies = {x: stat for x, stat in copies.items() if os.path.basename(x) != name}
        for other in (each for each in sought.doubts if each not in found):
            self._notices.report(
                f"{_shown(self._folder / other)} may hold records of {name}, but is not read"
            )
        self.was_rotated |= not (is_there or self._is_watched) and bool(own or copies.keys() - found.keys())
        if own and last.offset and not (sought.has_content or is_there or self._is_watched):
            self._notices.report(
                f"{_shown(path)} was replaced while the feed was away, and no copy of it is found;"
                f" any lines that it had after row {last.row % FILE_ROWS - 1:,} are lost"
            )
        self._copies |= (names := {*filter(self._is_copy, copies)})
        return {each: copies[each] for each in names}

    # Which cursor each has

    def _fits(self, name: str, cursor: Cursor) -> bool:
        with suppress(OSError), self._opener.open(self._folder / name) as file:
            return cursor.mark_in(file) == cursor.mark
        return False

    def _origin(self, name: str) -> str:
        """The name of the file that it is a rotated copy of, or else its own."""
        if self._folder != self._path:
            return self._path.name
        name = os.path.basename(name)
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
        finished = {*gone, *filter(self._is_copy, self._cursors.keys() - changed.keys())}
        gone = sorted(filterfalse(self._is_followed, finished), key=lambda x: self._cursors[x].modified_ns)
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
            cursor.target = target_of(path)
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
            piece = Piece(self._layer_of(name), origin, cursor.stream, row, text.body(lines), source)
            if lines[-1:] not in "\r\n":
                piece = piece._replace(unended=cursor.row)
            self._spool.add(piece)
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


def _shown(path: Path) -> str:
    return os.fsencode(path).decode(errors="replace")
