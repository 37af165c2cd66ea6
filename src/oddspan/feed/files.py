"""Following the files that `listing.py` gives into the spool.

A cursor knows its content by the bytes at its beginning and just before the cursor. It follows that content
to whatever name it gets, also if it is copied or compressed. A file that no cursor fits is read from its top.
So is one in which `checksums.py` finds a change. That is always safe, as a repeated record counts once. Only
lines that have their ends move a cursor.
"""

import heapq
import math
import os
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from typing import IO, Final, NamedTuple

from msgspec import msgpack, structs

from oddspan.feed.checksums import Sum, Summer
from oddspan.feed.claims import SourceClaims
from oddspan.feed.cursor import Cursor
from oddspan.feed.globs import (
    Listed,
    Rank,
    Watch,
    glob_of,
    series_of,
    similar,
    unnumbered,
    unrotated,
)
from oddspan.feed.lineage import Lineage
from oddspan.feed.listing import FileListing, Key, how_to_read
from oddspan.feed.notices import Notices
from oddspan.feed.sources import Wiring
from oddspan.feed.spool import FILE_ROWS, FeedSpool, Layer, Piece
from oddspan.feed.text import (
    A_STAMP,
    Opener,
    Text,
    crc_of,
    first_byte,
    first_of_a_table,
    is_packed,
    lines_of,
    mark_of,
    printable,
    version_of,
)

POLL_S: Final = 0.1
STEP_BYTES: Final = 1 << 24
"""Of each source, for its new files and its bulk. Its files that have grown a little get as much."""
BULK_BYTES: Final = 1 << 19
MARKED_LINE_BYTES: Final = 1 << 22
SETTLED_S: Final = 5.0
"""A last line without its end is taken once its file has not changed for so long. It may then be held."""
WATCHED_S: Final = 10.0
"""After so long without a look, the feed has been away."""
KEPT_CURSORS: Final = 64
"""Of files that are gone, but may turn up under other names."""


class _Unended(NamedTuple):
    """A last line without its end, which waits until its file rests."""

    version: tuple[int, ...]
    since_s: float
    """Since when its file has had that version."""
    piece: Piece
    """As it is spooled if its file goes away first. It lacks `unended`, as it will not come again."""
    size: int
    mark: bytes
    """These two are of its file, with that line."""


class FileSources:
    def __init__(self, wiring: Wiring, spool: FeedSpool, notices: Notices) -> None:
        self._spool, self._notices, self._opener = spool, notices, Opener(spool.path.parent)
        with spool.transaction():
            _upgrade_cursors(spool)
        self._sums: dict[Key, Sum | None] = {}
        """The files that have changed since they were summed, in turn. Each has its sum so far."""
        self._summer = Summer()
        stored = spool.db.execute("SELECT source, name, body FROM cursors")
        self._cursors: dict[Key, Cursor] = {}
        self._kin = defaultdict[Key, set[Key]](set)
        """By layer, and by name or series: the files that have it, or had it before a rotation."""
        for source, name, body in stored:
            self._note((source[0], os.fsdecode(name)), msgpack.decode(body, type=Cursor))
        self._unended: dict[Key, _Unended] = {}
        self._found: dict[Key, Listed] = {}
        """At the last look."""
        self._looked_s = -math.inf
        self._unfinished: dict[Key, Listed] = {}
        """Those that had more to give at the last look."""
        self._strays: set[Key] = set()
        """Those that no cursor of their name fitted at the last look."""
        self._bulk: set[Key] = set()
        self.has_temperatures = False
        self.was_rotated = False
        """While the feed was away."""
        self.rewire(wiring)

    def rewire(self, wiring: Wiring) -> None:
        self._listing, self._unfinished = FileListing(wiring, self._spool), {}
        self._claims = SourceClaims(wiring)
        self.due_s = 0.0
        """Of the next poll. A folder of many files is looked at less often."""

    def poll(self) -> bool:
        """Returns whether it has more to give at once."""
        began_s = time.monotonic()
        with self._spool.transaction():
            files, troubles = self._changed(), self._listing.troubles
            looked_s, self._bulk = time.monotonic() - began_s, self._bulk_among(files)
            has_more = self._follow_all(files, troubles) | self._sum_files()
        self._unfinished = {key: each for key, each in files.items() if not self._is_done(key, each.stat)}
        self._bulk &= self._unfinished.keys()
        more = f" (and {len(troubles) - 1:,} more)" * (len(troubles) > 1)
        self._notices.state(self, printable(troubles[-1]) + more if troubles else None)
        self.due_s = 0 if has_more else began_s + min(max(POLL_S, 20 * looked_s), SETTLED_S)
        return has_more

    def _follow_all(self, files: dict[Key, Listed], troubles: list[str]) -> bool:
        """As far as their rooms allow. Returns whether any has more to give.

        A new file waits for all older ones of its source, as it may lie under the header of one.
        """
        rooms, is_rewound = defaultdict[tuple[str, bool], int](lambda: STEP_BYTES), False
        is_unpacking = False
        for key, listed in files.items():
            source = listed.watch.source if listed.watch.declared else ""
            own = source, key in self._strays or key in self._bulk
            if rooms[source, False] <= 0 or (is_unpacking and is_packed(key[1])):  # Only one lies unpacked.
                rooms[own] = 0
            if rooms[own] <= 0:
                continue
            try:
                rooms[own] -= self._follow(key, listed, rooms[own])
                if is_packed(key[1]) and rooms[own] <= 0:
                    is_unpacking = True
                elif is_packed(key[1]) and key in self._sums:  # While it lies unpacked.
                    is_rewound |= self._sum(key, self._sums.pop(key))
            except FileNotFoundError:
                pass
            except OSError as error:
                troubles.append(f"cannot read {key[1]}: {error.strerror}")
        return is_rewound or any(room <= 0 for room in rooms.values())

    def _bulk_among(self, files: dict[Key, Listed]) -> set[Key]:
        """Those that have grown by much, and a source's new ones if they are large together."""
        new_bytes = Counter[str]()
        for key in self._strays & files.keys() - self._bulk:
            new_bytes[files[key].watch.source] += files[key].stat.st_size

        def is_large(key: Key, listed: Listed) -> bool:
            if key in self._strays or key not in self._cursors:
                return new_bytes[listed.watch.source] > BULK_BYTES
            return listed.stat.st_size - self._cursors[key].offset > BULK_BYTES

        return {key for key, x in files.items() if key in self._bulk or is_packed(key[1]) or is_large(key, x)}

    def close(self) -> None:
        self._opener.close()

    # Which cursor each file has

    def _changed(self) -> dict[Key, Listed]:
        """The oldest first."""
        found, changed = self._list()
        strays = [key for key in changed if not self._fits(key[1], self._cursors.get(key))]
        gone = [key for key, each in self._cursors.items() if key not in found and not each.is_gone]
        lost = {key: self._cursors[key] for key in (*strays, *gone) if key in self._cursors}
        for key, (stat, _) in changed.items():  # A head alone fits the next file too.
            if (own := self._cursors.get(key)) and not own.dated and own.inode != stat.st_ino:
                lost[key] = own
        self._move_cursors(strays, found, lost)
        self._strays = {*strays}
        kept = (x for key, x in self._cursors.items() if key in found and key not in lost)
        had = {(x.stream, x.row) for x in kept} if lost else set()
        left = [key for key, x in lost.items() if (x.stream, x.row) not in had]
        left.sort(key=lambda key: lost[key].modified_ns)
        self.was_rotated |= not (self._is_watched or found.keys().isdisjoint(lost))
        if [key for key in left[-KEPT_CURSORS:] if self._seek(key, lost[key], found)]:
            found, changed = self._list()
        for key in (x for x in lost if x in self._unended and (lost[x].offset or x not in found)):
            waiting = self._unended.pop(key)
            if key in left:  # No file has that line any more.
                self._spool.add(waiting.piece)
        for key in (x for x in strays if x not in self._cursors and x[1] == found[x].watch.path):
            self._mind_unseen(key[1], found)
        self._mind_gone(gone, found)
        self.has_temperatures = any(layer == Layer.TEMPERATURES for layer, _ in found)
        self._looked_s, self._found = time.monotonic(), found
        self._lineage = Lineage(self._cursors, self._kin, self._listing, found, {*lost})

        def age(key: Key) -> tuple[bool, int, bool, str]:
            (stat, watch), path = found[key], key[1]
            return path == watch.path, stat.st_mtime_ns, unrotated(path) == os.path.basename(path), path

        return {key: found[key] for key in sorted(changed, key=age)}

    def _list(self) -> tuple[dict[Key, Listed], dict[Key, Listed]]:
        """All files, and those that may have more to give."""
        cursors = self._cursors
        found = self._listing.files(lambda key: cursors[key].modified_ns if key in cursors else None)
        return found, {key: each for key, each in found.items() if not self._is_done(key, each.stat)}

    def _is_done(self, key: Key, stat: os.stat_result) -> bool:
        return key in self._cursors and self._cursors[key].done == version_of(stat)

    def _fits(self, path: str, cursor: Cursor | None) -> bool:
        if cursor and cursor.offset:
            with suppress(OSError), self._opener.open(Path(path)) as file:
                return cursor.mark_in(file) == cursor.mark
        return False

    def _move_cursors(self, strays: list[Key], found: dict[Key, Listed], lost: dict[Key, Cursor]) -> None:
        """Two files that both grow must not share one. So it goes only to a copy, or after a move."""
        by_inode = {(layer, x.inode): x for (layer, _), x in self._cursors.items() if strays}
        left = [*lost.items()][-KEPT_CURSORS:]
        for key in (x for x in strays if not (x in self._cursors and self._cursors[x].is_rewound)):
            (layer, path), stat = key, found[key].stat
            copies = self._kin[layer, unrotated(path)] if unrotated(path) != os.path.basename(path) else ()
            others = [*map(self._cursors.__getitem__, copies), *(x for own, x in left if own[0] == layer)]
            others = heapq.nlargest(KEPT_CURSORS, others, lambda each: each.modified_ns)
            own = [*filter(None, [by_inode.get((layer, stat.st_ino))]), *(x for x in others if x.dated)]
            own.sort(key=lambda each: -each.offset)
            if fitting := next((each for each in own if self._fits(path, each)), None):
                self._keep(key, structs.replace(fitting, done=(), is_gone=False))

    @property
    def _is_watched(self) -> bool:
        return time.monotonic() - self._looked_s < WATCHED_S

    def _seek(self, key: Key, lost: Cursor, found: dict[Key, Listed]) -> bool:
        """For content that has left its name, and is in no listed file. Returns whether it has been found."""
        (layer, path), target = key, os.fsdecode(lost.target)
        own = (x for x in self._listing.watches if os.fsencode(x.source) == lost.source)
        if not (watch := found[key].watch if key in found else next(own, None)) or not lost.offset:
            return False
        name, listed = os.path.basename(path), {each.stat.st_ino for each in found.values()}
        near = {x: stat for x, stat in similar(path, target, lost.inode).items() if stat.st_ino not in listed}
        if key not in found and watch.path != path:  # A dropped file that is taken out is done with.
            near = {x: stat for x, stat in near.items() if x == target or os.path.basename(x) != name}
        moved = [x for x, stat in near.items() if stat.st_ino == lost.inode]
        # A head alone proves nothing, as another logger's file may have the same, and a freed inode too.
        renamed = (x for x in moved if os.path.basename(x) != unrotated(x) == unrotated(path))
        proved = [x for x in (near if lost.dated else {target, *renamed} & {*near}) if self._fits(x, lost)]
        if proved and not watch.declared:
            pattern = glob_of(proved[0], path)
            if proved[0] == target and watch.rank == Rank.FOLDER:
                pattern = os.path.join(os.path.dirname(pattern), "*")
            watch.pin(pattern, min(lost.modified_ns, near[proved[0]].st_mtime_ns) - 1)
            self._keep((layer, proved[0]), structs.replace(lost, done=()))
            return True
        newer = [x for x in near if near[x].st_mtime_ns >= lost.modified_ns and os.path.basename(x) != name]
        newer = [x for x in newer if x.startswith(os.path.dirname(path) + os.sep)]
        for other in proved or moved + newer * (not self._is_watched):
            self._tell_unread(other, path, bool(watch.declared))
        if key in found and not (proved or self._is_watched):
            self._notices.report(
                f"{printable(path)} was replaced while the feed was away, and no copy of it is found;"
                f" any lines that it had after row {lost.row % FILE_ROWS - 1:,} are lost"
            )
        return False

    def _mind_unseen(self, path: str, found: dict[Key, Listed]) -> None:
        """A file that is seen for the first time may have had a forerunner. No content can prove that one."""
        home, name = os.path.split(path)
        for other in similar(path).keys() - {each for _, each in found}:
            is_below = os.path.dirname(other).startswith(home + os.sep)
            if is_below and unnumbered(other) == name != os.path.basename(other):
                self._tell_unread(other, path, False)

    def _tell_unread(self, other: str, path: str, is_declared: bool) -> None:
        cause = f"{other} may hold records of {os.path.basename(path)}, but is not read"
        self._notices.report(printable(f"{cause}; {how_to_read(glob_of(other, path), is_declared)}"))

    def _mind_gone(self, gone: list[Key], found: dict[Key, Listed]) -> None:
        inodes = {each.stat.st_ino for each in found.values()} if self._unfinished else ()
        for _, path in (key for key, each in self._unfinished.items() if each.stat.st_ino not in inodes):
            self._notices.report(f"{printable(path)} went away before all of it had been read")
        for key in (each for each in gone if each not in found):
            self._keep(key, structs.replace(self._cursors[key], is_gone=True))
        old = [key for key in self._cursors if key not in found] if gone else []
        old.sort(key=lambda key: self._cursors[key].modified_ns)
        needed = {unrotated(path) for _, path in found if old}
        needed |= {os.path.basename(watch.path) for watch in self._listing.watches}
        for key in (each for each in old[:-KEPT_CURSORS] if os.path.basename(each[1]) not in needed):
            self._keep(key, None)

    def _last_row(self, stream: int) -> int:
        sql = "SELECT max(row) FROM {} WHERE stream = ?"
        db, tables = self._spool.db, ("cursors", "pieces", "openings")
        return max(db.execute(sql.format(x), (stream,)).fetchone()[0] or 0 for x in tables)

    def _successor(self, earlier: Cursor | None, watch: Watch) -> Cursor:
        if earlier is None:
            return Cursor(source=os.fsencode(watch.source))
        last = self._last_row(earlier.stream)
        return Cursor(earlier.stream, row=last - last % FILE_ROWS + FILE_ROWS + 1, source=earlier.source)

    def _is_overtaken(self, cursor: Cursor) -> bool:
        """A head alone fits any later file, even with the same inode. If one has come since, this is none."""
        return not cursor.dated and self._last_row(cursor.stream) // FILE_ROWS > cursor.row // FILE_ROWS

    # Reading

    def _follow(self, key: Key, listed: Listed, room: int) -> int:
        """Returns how many bytes it has taken."""
        path, (stat, watch) = Path(key[1]), listed
        with self._opener.open(path) as file:
            before, size = self._cursors.get(key), os.fstat(file.fileno()).st_size
            fits = before and before.offset and before.mark_in(file) == before.mark
            if not (before and fits) or (size > before.offset and self._is_overtaken(before)):
                if before and version_of(path.stat()) != version_of(stat):
                    return 0  # It was rotated just now, and the next look finds where to.
                top = Text(file, first := first_byte(file) or 0).between(first, first + 2000)
                is_headless = bool(A_STAMP.search(first_of_a_table(lines_of(top))))
                self._mind_replaced(key, file)
                if before and before.is_rewound and is_headless:
                    before = Cursor(
                        before.stream, row=before.row - before.row % FILE_ROWS + 1, source=before.source
                    )
                else:
                    before = self._successor(self._lineage.predecessor(key, listed, is_headless), watch)
                before.first = before.offset = first
                before.mark, before.dated = before.mark_in(file), False
                before.crc, before.summed = 0, version_of(stat)
            cursor = structs.replace(
                before, inode=stat.st_ino, modified_ns=stat.st_mtime_ns, version=version_of(stat)
            )
            cursor.target, cursor.is_gone = os.fsencode(os.path.realpath(path)), False
            text, pieces, start = Text(file, cursor.first), list[tuple[int, str]](), cursor.offset
            lines, unended = "", None
            while cursor.offset - before.offset < room:
                if not (more := text.whole_lines(cursor.offset, size)):
                    unended = text.between(cursor.offset, size) if cursor.offset < size else ""
                    break
                lines, start = more, cursor.offset
                parted = text.between(start - text.size("\r"), start) == "\r"
                own = lines.removeprefix("\n") if parted else lines
                pieces.append((cursor.row, own + "\n" * (lines[-1] not in "\r\n")))
                if own.strip():
                    cursor.dated = bool(A_STAMP.search(lines_of(lines.rstrip() + " ")[-1]))
                cursor.offset += text.size(lines)
                cursor.row += len(taken := lines_of(pieces[-1][1]))
                longest = text.size(max(taken, key=len, default=""))
                cursor.line_bytes = min(max(cursor.line_bytes, longest), MARKED_LINE_BYTES)
            if before.crc is not None:
                cursor.crc = crc_of(file, before.offset, cursor.offset, before.crc)
            if cursor.offset == cursor.first:
                cursor.offset = 0  # Until it has a line, nothing tells its content from another's.
            cursor.mark, whole_mark = cursor.mark_in(file), mark_of(file, size, 0) if unended else b""
            if before.mark_in(file) != before.mark or text.between(start, start + text.size(lines)) != lines:
                return 0  # It was truncated while it was read.
        source = printable(watch.source if watch.declared else os.fsdecode(cursor.source))
        origin, owners = printable(str(path)), [watch.declared.name] if watch.declared else []
        own_piece = self._claims.stamped(
            Piece(key[0], origin, cursor.stream, cursor.row, b"", source), owners
        )
        for row, lines in (each for each in pieces if each[1]):
            self._spool.add(own_piece._replace(row=row, body=text.body(lines)), key in self._bulk)
        waiting = self._unended.pop(key, None)
        if unended and unended.strip("\0\x1a\r\n "):
            last = own_piece._replace(body=text.body(unended))
            is_resting = waiting and waiting.version == version_of(stat)
            since_s = waiting.since_s if waiting and is_resting else time.monotonic()
            if time.monotonic() - since_s < SETTLED_S:
                self._unended[key] = _Unended(version_of(stat), since_s, last, size, whole_mark)
            else:
                self._spool.add(last._replace(unended=last.row))
        if unended is not None and key not in self._unended:
            cursor.done = version_of(stat)
        self._keep(key, cursor)
        return max(cursor.offset - before.offset, 0)

    def _mind_replaced(self, key: Key, file: IO[bytes]) -> None:
        """A cursor knows nothing of a file that has only one unended line, such as a JSON document."""
        waiting = self._unended.get(key)
        if waiting and not self._cursors[key].offset and mark_of(file, waiting.size, 0) != waiting.mark:
            self._spool.add(self._unended.pop(key).piece)

    def _sum_files(self) -> bool:
        """Returns whether any is to be read again."""
        is_rewound = False
        for key in [*self._sums]:
            if not self._summer.has_room():
                break
            own = self._sums.pop(key)
            if key in self._found:
                with suppress(OSError):
                    is_rewound |= self._sum(key, own)
        return is_rewound

    def _sum(self, key: Key, own: Sum | None) -> bool:
        """Returns whether lines that it has read have changed."""
        cursor = self._cursors[key]
        with self._opener.open(Path(key[1])) as file:
            own = own or Sum(cursor.version, cursor.first)
            own = self._summer.further(file, own, cursor.offset, at_once=is_packed(key[1]))
            if cursor.mark_in(file) != cursor.mark:  # It was rotated just now.
                return False
            if own.offset < cursor.offset:
                self._sums[key] = own
                return False
            if cursor.crc in (None, own.crc):
                self._keep(key, structs.replace(cursor, crc=own.crc, summed=own.version))
                return False
        self._keep(key, structs.replace(cursor, offset=0, done=(), is_rewound=True))
        return True

    def _note(self, key: Key, cursor: Cursor) -> None:
        for each in _names_of(key, self._cursors[key]) if key in self._cursors else ():
            self._kin[each].discard(key)
        before, self._cursors[key] = self._cursors.get(key), cursor
        if before and (before.stream, before.row // FILE_ROWS) != (cursor.stream, cursor.row // FILE_ROWS):
            self._sums.pop(key, None)
        if cursor.offset and cursor.summed != cursor.version:
            self._sums.setdefault(key, None)
        for each in _names_of(key, cursor):
            self._kin[each].add(key)

    def _keep(self, key: Key, cursor: Cursor | None) -> None:
        stored = bytes([key[0]]), os.fsencode(key[1])
        if cursor is None:
            for each in _names_of(key, self._cursors.pop(key)):
                self._kin[each].discard(key)
            self._sums.pop(key, None)
            self._unended.pop(key, None)
            self._spool.db.execute("DELETE FROM cursors WHERE source = ? AND name = ?", stored)
        elif cursor != self._cursors.get(key):
            self._note(key, cursor)
            row = *stored, cursor.stream, cursor.row, msgpack.encode(cursor)
            self._spool.db.execute("REPLACE INTO cursors VALUES (?, ?, ?, ?, ?)", row)


def _names_of(key: Key, cursor: Cursor) -> set[Key]:
    (layer, path), series = key, series_of(os.fsdecode(cursor.target))
    return {(layer, each) for each in (os.path.basename(path), unrotated(path), series)}


def _upgrade_cursors(spool: FeedSpool) -> None:
    """Until 0.4.1, each source had its own, by their names within its folder."""
    sql = "FROM cursors WHERE length(source) > 1"
    old = spool.db.execute(f"SELECT source, name, stream, row, body {sql}").fetchall()
    spool.db.execute(f"DELETE {sql}")
    files = {source for source, name, *_ in old if os.path.basename(source) == name}
    for source, name, stream, row, body in old:
        home = os.path.dirname(source[1:]) if source in files else source[1:]
        path, cursor = os.path.abspath(os.path.join(home, name)), msgpack.decode(body, type=Cursor)
        cursor.source = source[1:]
        stored = source[:1], path, stream, row, msgpack.encode(cursor)
        spool.db.execute("REPLACE INTO cursors VALUES (?, ?, ?, ?, ?)", stored)
