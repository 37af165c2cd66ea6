"""Which files a feed reads: those that fit a source's globs, and no others.

A declared source has its `paths`. An undeclared folder has its tables, and an undeclared file the names that
only a rotation gives it. If such a file's content turns up elsewhere, the glob for that place is pinned.
"""

import glob
import heapq
import math
import os
import re
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from enum import IntEnum
from fnmatch import fnmatchcase
from functools import lru_cache
from pathlib import Path
from stat import S_ISREG
from typing import Final, NamedTuple

from oddspan.feed.spool import FeedSpool, Layer
from oddspan.settings.schema import Declaration

KEPT_NAMES: Final = 1 << 16
_PACKING: Final = r"(\.(gz|bz2|xz))?"
_LEADING_DATE: Final = r"20\d\d[-_.]?[01]\d[-_.]?[0-3]\d([-_ T]\d\d([-_.]?\d\d){1,2})?[._ -]+"
_ROTATED: Final = re.compile(
    rf"({_LEADING_DATE}(?=.+\.))?(?P<stem>.+?)(\.\d+|[._ -]*(20\d\d[-_.]?[01]\d|\d{{10}})[\dT._ -]*)?"
    rf"(?P<suffix>\.[^\W\d]\w*)(?<!\.gz)(?<!\.xz)(?<!\.bz2)([._-](bak|backup|old))?([._-]\d[\w.:-]*)?{_PACKING}",
    re.I,
)
"""A serial number is no rotation's."""
_TABLES: Final = ".csv", ".dat", ".log", ".toa5", ".tsv", ".txt", ".json", ".jsonl", ".ndjson"
_SEALED: Final = ".zip", ".zst", ".7z", ".lz4"
_NOT_READY: Final = re.compile(r"\..*|.*(~|\.(tmp|temp|part|partial|filepart|crdownload))", re.I)
_A_DAY: Final = re.compile(r"20\d\d([-_.T]?\d\d){0,4}|([0-3]\d[-_.]){2}20\d\d|\d\d((0[1-9]|1[012])[0-3]\d)?")
"""Or a part of one, as a folder's name."""
_A_DATE: Final = re.compile(
    r"/(20\d\d[-_./]?(0[1-9]|1[012])([-_./]?[0-3]\d([-_./T]?\d\d){0,3})?|([0-3]?\d[-_.]){2}20\d\d"
    r"|20\d\d[-_./](0?[1-9]|1[012])[-_./][0-3]?\d([-_./T][0-5]?\d){0,3}|2\d(0[1-9]|1[012])[0-3]\d)(?=/|$)"
)
"""A month or a day, as one folder or several. A number alone may be a logger's."""

Files = dict[str, os.stat_result]
"""By their absolute paths."""


@lru_cache(KEPT_NAMES)
def unrotated(path: str) -> str:
    """A file's name before any rotation."""
    found = _ROTATED.fullmatch(name := os.path.basename(path))
    return found["stem"] + found["suffix"] if found else re.sub(rf"([._-]\d[\d._-]*)?{_PACKING}$", "", name)


def unnumbered(path: str) -> str:
    """The same, if a number behind its stem is a rotation's. It may as well be another logger's."""
    return re.sub(r"[-_ ]\d+(?=\.\w+$)", "", unrotated(path))


@lru_cache(KEPT_NAMES)
def kind_of(path: str) -> str:
    """Equal for names that differ only in their numbers, or by a rotation."""
    return re.sub(r"\d+", "0", unnumbered(path))


def series_of(path: str) -> str:
    """Equal for the files of one folder whose names differ only by a rotation, or else only in numbers."""
    (home, name), plain = os.path.split(path), unnumbered(path)
    return os.path.join(home, kind_of(path) if plain == name or plain[:1].isdigit() else plain)


@lru_cache(KEPT_NAMES)
def undated_home(path: str) -> str:
    """A file's folder, without the parts that are dates."""
    return _A_DATE.sub("", os.path.dirname(path))


def a_year_earlier(home: str, modified_s: float) -> str:
    """A folder's number is a year if its file was written in that, in any time zone."""
    years = "|".join(str(time.gmtime(modified_s + each).tm_year) for each in (-86_400, 86_400))
    return re.sub(rf"(?<=/)({years})(?=/|$)", lambda found: str(int(found[0]) - 1), home)


def home_of(copy: str, originals: Iterable[str]) -> str:
    """The undated folder in which a rotated file was written: the nearest original's, or else its own."""
    own = undated_home(copy)

    def nearness(home: str) -> tuple[int, bool]:
        shared = os.path.commonpath([f"/{own}", f"/{home}"])
        return len(shared), shared == os.path.normpath(home)

    homes = heapq.nlargest(2, {*map(undated_home, originals)}, nearness)
    is_certain = len(homes) == 1 or (homes and nearness(homes[0]) > nearness(homes[1]))
    return homes[0] if is_certain else own


def matching(*patterns: str) -> Files:
    found = {}
    for path in (each for pattern in patterns for each in glob.iglob(pattern, recursive=True)):
        with suppress(OSError):  # It has gone, or is a link to nothing.
            if not _NOT_READY.fullmatch(os.path.basename(path)) and S_ISREG((stat := os.stat(path)).st_mode):
                found[os.path.abspath(path)] = stat
    return found


def glob_of(copy: str, original: str) -> str:
    """For the files that differ from `copy` only in the numbers and the dates that the original lacks."""
    own, name = {*re.findall(r"\D*\d+", Path(os.path.realpath(original)).name)}, Path(copy).name
    shared = Path(os.path.commonpath([Path(copy).parent, Path(original).parent]))
    days = Path(copy).parent.relative_to(shared).parts
    folders = (re.sub(r"\d", "[0-9]", each) if _A_DAY.fullmatch(each) else glob.escape(each) for each in days)
    plain = re.sub(f"{_PACKING}$", "", name)
    parts = re.findall(r"(\D*)(\d*)", plain)
    wild = "".join(glob.escape(x) + ("[0-9]*" if n and x + n not in own else n) for x, n in parts)
    return os.path.join(glob.escape(str(shared)), *folders, wild + "*" * (plain != name and wild[-1] != "*"))


def similar(path: str, target: str = "", inode: int = 0) -> Files:
    """The files near this one that a rotation may have made of it, or of its link's `target`."""
    stem, home = glob.escape(Path(path).stem), glob.escape(os.path.dirname(path))
    folders = home, f"{home}/*", f"{home}/[0-9]*/[0-9]*/[0-9]*", f"{os.path.dirname(home)}/*"
    whole = re.compile(rf"(?<![^\W\d_]){re.escape(Path(path).stem)}(?![^\W\d_])")
    found = matching(*(f"{folder}/*{stem}*" for folder in folders))
    found = {each: stat for each, stat in found.items() if whole.search(os.path.basename(each))}
    patterns = [f"{glob.escape(target)}*"] * bool(target)
    with suppress(OSError), os.scandir(os.path.dirname(path)) as entries:
        patterns += (glob.escape(each.path) for each in entries if each.inode() == inode)
    return matching(*patterns) | found


class Rank(IntEnum):
    """A file belongs to the sources that name it most closely."""

    DECLARED = 0
    FILE = 1
    GLOB = 2
    FOLDER = 3


class Listed(NamedTuple):
    stat: os.stat_result
    watch: "Watch"


class Watch:
    """The files of one source. `source` is as the command line gives it, unless it is `declared`."""

    def __init__(
        self,
        spool: FeedSpool,
        source: str,
        layer: Layer,
        globs: list[str],
        declared: Declaration | None = None,
    ) -> None:
        self.source, self.layer, self.globs, self.declared = source, layer, globs, declared
        self._spool, self._key = spool, f"globs of {layer} {os.fsencode(source)!r}"
        pinned = spool.recall(self._key, list[tuple[bytes, int]]) or ()
        self._pinned = {os.fsdecode(pattern): after_ns for pattern, after_ns in pinned}
        """Each glob counts for the files that have changed after that time."""
        self.path = "" if globs else os.path.abspath(source)
        self.is_needed = True
        self.troubles: list[str] = []
        self.found: Files = {}
        self.copies: Files = {}
        """These two are of the last look. A copy fits a pinned glob."""

    def find_rank(self) -> Rank:
        """At each look, as a path may be yet to come."""
        if self.globs:
            self.rank = Rank.DECLARED if self.declared else Rank.GLOB
        else:
            self.rank = Rank.FOLDER if os.path.isdir(self.path) else Rank.FILE
        return self.rank

    def pin(self, pattern: str, after_ns: int) -> None:
        if after_ns < self._pinned.get(pattern, math.inf):
            self._pinned[pattern] = after_ns
            self._spool.remember(self._key, [(os.fsencode(x), ns) for x, ns in self._pinned.items()])

    def files(self, read_ns: int | None) -> Files:
        """`read_ns` is when its file had last changed, if that has been read before."""
        self.troubles = []
        if self.globs:
            found = matching(*self.globs)
            self.troubles += [f"no file fits {', '.join(self.globs)}"] * (not found)
        else:
            found = self._tables() if self.rank == Rank.FOLDER else self._file(read_ns)
        self.copies = {}
        for pattern, after_ns in self._pinned.items():
            self.copies |= {x: stat for x, stat in matching(pattern).items() if stat.st_mtime_ns > after_ns}
        self.found = found | self.copies
        return self.found

    def _file(self, read_ns: int | None) -> Files:
        """The copies that lie beside it at first are history, which nobody has asked for."""
        folder, name = os.path.split(self.path)
        near = matching(os.path.join(glob.escape(folder), f"*{glob.escape(Path(name).stem)}*"))
        copies = {x: near[x] for x in near if unrotated(x) == name or x.startswith(f"{self.path}.")}
        copies.pop(self.path, None)
        oldest_ns = max((stat.st_mtime_ns for stat in copies.values()), default=0)
        if "" not in self._pinned:
            self.pin("", oldest_ns if read_ns is None else min(oldest_ns, read_ns - 1))
        found = {path: stat for path, stat in copies.items() if stat.st_mtime_ns > self._pinned[""]}
        try:
            if not S_ISREG((stat := os.stat(self.path)).st_mode):
                raise OSError(0, "it is neither a file nor a folder")
            found[self.path] = stat
        except OSError as error:
            self.troubles += [f"cannot read {self.source}: {error.strerror}"] * self.is_needed
        return found

    def _tables(self) -> Files:
        if not os.access(self.path, os.R_OK | os.X_OK):
            self.troubles.append(f"cannot read {self.source}: Permission denied")
        return matching(os.path.join(glob.escape(self.path), "*"))

    def takes(self, path: str) -> bool:
        is_a_table = (
            self.rank != Rank.FOLDER or path in self.copies or unrotated(path).lower().endswith(_TABLES)
        )
        return is_a_table and not is_sealed(path)

    def ignores(self, path: str) -> bool:
        own = self.declared.stated.ignore or () if self.declared else ()
        return any(fnmatchcase(os.path.basename(path), each) for each in own)

    def subfolders(self) -> Iterator[str]:
        """Those of a fed folder that show any content."""
        pattern = os.path.join(glob.escape(self.path), "*", "")
        for path in glob.iglob(pattern) if self.rank == Rank.FOLDER else ():
            with suppress(OSError), os.scandir(path) as entries:
                if any(entries):
                    yield os.path.abspath(path)

    def outside(self) -> Files:
        """The files beside a declared source's that differ from one only in numbers, or by rotation."""
        if not self.declared:
            return {}
        kinds = {*map(kind_of, self.found)}
        near = matching(*{os.path.join(glob.escape(os.path.dirname(path)), "*") for path in self.found})
        alike = (path for path in near.keys() - self.found.keys() if kind_of(path) in kinds)
        return {x: near[x] for x in alike if not self.ignores(x)}


def is_sealed(path: str) -> bool:
    """It is packed in a way that the feed does not read."""
    return path.lower().endswith(_SEALED)


def is_named(path: str, word: str) -> bool:
    return bool(re.match(f"({_LEADING_DATE})?{word}", os.path.basename(path), re.I))
