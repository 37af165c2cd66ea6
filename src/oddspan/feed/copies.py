"""Where a rotation has put a file's content, and the files that came and went after it.

1. The content that the feed has seen is known by its bytes, under any name near the file's own.
2. That copy shows what the rotation does to a path. Newer files whose paths differ from it only in the name's
   numbers, or in a folder's date, are copies too.
3. In the file's own folder, so is a newer file with a name that only a rotation gives.

Nothing else is read, as it may be another logger's. Records that are missing then are told by `rounds.py`.
"""

import glob
import os
import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from itertools import chain, islice
from pathlib import Path
from stat import S_ISDIR, S_ISREG
from typing import IO, Final, NamedTuple

from msgspec import Struct, field

from oddspan.feed.spool import draw_id
from oddspan.feed.text import mark_of

MOST_FOLDERS: Final = 256
PACKING: Final = r"(\.(gz|bz2|xz))?"
SEALED: Final = (".zip", ".zst", ".7z", ".lz4")
DATE: Final = r"(\.\d+|[._ -]*(20\d\d[-_.]?[01]\d|\d{10})[\dT._ -]*)"
"""What a rotation may put before a name's suffix. A serial number is none of these."""
LEADING_DATE: Final = r"20\d\d[-_.]?[01]\d[-_.]?[0-3]\d([-_ T]\d\d([-_.]?\d\d){1,2})?[._ -]+"
"""Or before the whole name."""
_A_DAY: Final = re.compile(
    r"(?<!\d)(20\d\d([-_./]?[01]\d[-_./]?[0-3]\d(T[\d:-]+)?|[-_./][01]\d)|([0-3]\d[-_.]){2}20\d\d)(?!\d)"
)
"""Or a month or an hour, in a folder's path."""
_SHORT_DAY: Final = re.compile(r"\d\d(0[1-9]|1[012])[0-3]\d")
_NOT_READY: Final = re.compile(r"\..*|.*(~|\.(tmp|temp|part|partial|filepart|crdownload))", re.I)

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


class Sought(NamedTuple):
    copies: Files
    doubts: list[str]
    """Files that may be copies too."""
    has_content: bool
    """One of the copies has what the cursor had read."""


@dataclass
class CopySearch:
    """For what has been at `path` since `last` was its cursor."""

    path: Path
    last: Cursor
    earlier: list[str]
    """Its copies that are known already."""
    fits: Callable[[str, Cursor], bool]
    foreign: Callable[[Path], re.Pattern[str]]
    """A folder's names that belong to other sources."""
    listed: Callable[[Path], Files]

    def run(self, proved: list[Path], goes_far: bool, is_there: bool, is_watched: bool) -> Sought:
        """Only content shows that a folder which is not `proved` holds its copies, and not another logger's.

        It `is_there` if the cursor still fits the path.
        """
        found, doubts, has_content = Files(), list[str](), False
        home, last = self.path.parent.resolve(), self.last
        for folder in chain(proved, self._further() if goes_far else ()):
            near = self._near(folder)
            own = [name for name, stat in near.items() if self._is_content(name, stat)]
            for day in other_days(folder.resolve(), self.path.resolve().parent, home) if own else ():
                near |= self._near(day)
            if own or folder in proved:
                is_unsure = not (own or is_there) or not last.offset or bool(last.target and not is_watched)
                for name, is_copy in self._newer(near, [*own, *found]):
                    if is_copy and not name.endswith(SEALED):
                        found[name] = near[name]
                    elif is_copy or (is_unsure and (last.target or self._begins_alike(name))):
                        doubts.append(name)
            moved = (name for name, stat in near.items() if stat.st_ino == last.inode and last.offset)
            doubts += (name for name in moved if self.fits(name, last))
            has_content |= bool(own)
            if has_content and (folder not in proved or folder == proved[-1]):
                break
        return Sought(found, [name for name in doubts if name not in found], has_content)

    def days_like(self, folders: list[Path]) -> list[Path]:
        """Those that differ from any of these only by a date."""
        days, present = set[Path](), self.path.resolve().parent
        for folder in (each for each in map(Path.resolve, folders) if each not in days):
            days.update(other_days(folder, present, self.path.parent.resolve()))
        return sorted(days - {present})

    def _further(self) -> Iterator[Path]:
        """Where a rotation may have put the file, as with logrotate's `olddir`."""
        if self.last.target:
            yield Path(os.fsdecode(self.last.target)).parent
        yield from (within := self.folders_in(self.path.parent))
        yield from self.folders_in(self.path.parent.resolve().parent)
        yield from islice(chain.from_iterable(map(self._numbered_below, within)), MOST_FOLDERS)

    def _numbered_below(self, parent: Path) -> Iterator[Path]:
        for folder in self.folders_in(parent):
            if folder.name[0].isdigit():
                yield folder
                yield from self._numbered_below(folder)

    def folders_in(self, parent: Path) -> list[Path]:
        """Those that have changed last."""
        with suppress(OSError):
            entries = sorted(self.listed(parent).items(), key=lambda entry: -entry[1].st_mtime_ns)
            return [parent / name for name, stat in entries if S_ISDIR(stat.st_mode)][:MOST_FOLDERS]
        return []

    def _near(self, folder: Path) -> Files:
        """Those that have changed since, and that a rotation may have made of the file."""
        last, home, present = self.last, self.path.parent.resolve(), self.path.resolve()
        target, found = Path(os.fsdecode(last.target)), {}
        own = re.compile(rf"(?<![^\W\d_]){re.escape(self.path.stem)}(?![^\W\d_])")
        with suppress(OSError):
            folder, foreign = folder.resolve(), self.foreign(folder)
            has_targets = _numberless(str(folder)) == _numberless(str(target.parent))
            for name, stat in self.listed(folder).items():
                is_named = own.search(name) or (has_targets and _unpacked(name).endswith(target.suffix))
                is_kin = stat.st_ino == last.inode or (is_named and not foreign.fullmatch(name))
                if S_ISREG(stat.st_mode) and is_kin and (folder / name).resolve() != present:
                    found[name if folder == home else str(folder / name)] = stat
        # A few that seem older may be known by their content, as the writer's clock may have been set back.
        older = [
            name
            for name, stat in found.items()
            if stat.st_mtime_ns < last.modified_ns and stat.st_ino != last.inode
        ]
        for name in sorted(older, key=lambda name: -found[name].st_mtime_ns)[3:]:
            del found[name]
        return found

    def _begins_alike(self, name: str) -> bool:
        """A further word makes a name another logger's."""
        return bool(re.match(rf"{re.escape(self.path.stem)}(?![-_ ]?[^\W\d_])", Path(name).name))

    def _is_content(self, name: str, stat: os.stat_result) -> bool:
        """A head alone proves nothing, as another logger's file may have the same, and a freed inode too."""
        last = self.last
        is_moved = stat.st_ino == last.inode and bool(copies_of(self.path.name).fullmatch(Path(name).name))
        is_same = is_moved or os.fsencode(self.path.parent.resolve() / _unpacked(name)) == last.target
        return (is_same or (last.dated and last.offset > 0)) and self.fits(name, last)

    def _newer(self, near: Files, known: list[str]) -> Iterator[tuple[str, bool]]:
        """Each with whether it is named as copies are, or like the `known` ones."""
        alike, stem, known = copies_of(self.path.name), self.path.stem, [*known, *self.earlier]
        families = {_family(name, stem) for name in known}
        targets = [Path(os.fsdecode(each)).name for each in (self.last.target, target_of(self.path))]
        for name, stat in near.items():
            if stat.st_mtime_ns >= self.last.modified_ns or name in known:
                own = Path(name).name
                is_named = (
                    _is_between(_unpacked(own), *targets) if all(targets) else _family(name, stem) in families
                )
                yield name, name in known or is_named or bool(alike.fullmatch(own))


def copies_of(name: str) -> re.Pattern[str]:
    """The names that a rotation may give to a file, and that no other logger's is likely to have."""
    stem, suffix = map(re.escape, os.path.splitext(name))
    behind = rf"{stem}({suffix}[._-].+|{DATE}{suffix}|\.bak|\.old)"
    return re.compile(rf"({behind}|{LEADING_DATE}{stem}{suffix})(\.\w{{2,3}})?")


def other_days(folder: Path, present: Path, home: Path) -> list[Path]:
    """The folders whose paths differ from this one's only in a date that the source's `home` does not share.

    Six digits may be a serial number. They are a date only if they differ in the source's `present` folder.
    """
    own, theirs = (re.split(r"(\d+)", str(each)) for each in (folder, present))
    theirs = theirs if own[::2] == theirs[::2] else own
    shared, start, pattern = len(os.path.commonpath([folder, home])), 0, ""
    dated = {n for day in _A_DAY.finditer(str(folder)) for n in range(*day.span()) if n >= shared}
    for part, other in zip(own, theirs, strict=True):
        is_short = part != other and all(map(_SHORT_DAY.fullmatch, (part, other)))
        pattern += "[0-9]*" if is_short or (part.isdigit() and start in dated) else glob.escape(part)
        start += len(part)
    alike = (Path(each) for each in glob.glob(pattern) if _numberless(each) == _numberless(str(folder)))
    return [each for each in alike if each != folder]


def _numberless(text: str) -> str:
    return re.sub(r"\d+", "#", text)


def _unpacked(name: str) -> str:
    return re.sub(rf"{PACKING}$", "", name)


def _family(name: str, stem: str) -> str:
    """Equal for names that differ only in the numbers around this stem."""
    return _numberless(_unpacked(Path(name).name).replace(stem, "/", 1))


def _is_between(name: str, first: str, last: str) -> bool:
    """Whether it differs from a link's earlier and present targets only in numbers in which those differ."""
    own, *ends = (re.split(r"(\d+)", each) for each in (name, first, last))
    parts = enumerate(zip(own, *ends, strict=False))
    alike = all(part == one == other or (n % 2 and one != other) for n, (part, one, other) in parts)
    return alike and len(own) == len(ends[0]) == len(ends[1])


def listed(folder: Path) -> Files:
    found = {}
    with os.scandir(folder) as entries:
        for entry in entries:
            with suppress(OSError):  # It has gone, or is a link to nothing.
                if not _NOT_READY.fullmatch(entry.name):
                    found[entry.name] = entry.stat()
    return found


def target_of(path: Path) -> bytes:
    return os.fsencode(os.path.realpath(path)) if path.is_symlink() else b""
