"""Which source each file belongs to, and what the status says of the files that belong to none."""

import glob
import os
import time
from collections.abc import Callable, Iterator
from functools import cache
from itertools import filterfalse
from pathlib import Path
from typing import Final

from oddspan.feed.globs import (
    Files,
    Listed,
    Rank,
    Watch,
    glob_of,
    is_named,
    is_sealed,
    kind_of,
    series_of,
    unnumbered,
    unrotated,
)
from oddspan.feed.sources import Wiring, is_a_glob, layer_of
from oddspan.feed.spool import FeedSpool, Layer
from oddspan.settings.brokers import Broker

Key = tuple[int, str]
"""A layer and an absolute path. One file may give both readings and temperatures."""
OUTSIDE_S: Final = 5.0
"""So often it looks for files that a declaration may have missed."""


class FileListing:
    def __init__(self, wiring: Wiring, spool: FeedSpool) -> None:
        self.watches = [
            Watch(spool, wiring.source_of(each), layer_of(each), wiring.globs(each), each)
            for each in wiring.followed
            if each.paths
        ]
        options = wiring.options
        for layer, sources in zip(Layer, (options.readings, options.temperatures), strict=True):
            for path in (str(Path(x).absolute()) for x in dict.fromkeys(sources) if not Broker.of(x)):
                self.watches.append(Watch(spool, path, layer, [path] * is_a_glob(path)))
                if os.path.basename(path).lower() == "readings.csv" and not options.temperatures:
                    beside = str(Path(path).with_name("temperatures.csv"))
                    self.watches.append(Watch(spool, beside, Layer.TEMPERATURES, []))
                    self.watches[-1].is_needed = False
        self.troubles: list[str] = []
        self._outside: Files = {}
        self._outside_s = 0.0

    def files(self, read_ns: Callable[[Key], int | None]) -> dict[Key, Listed]:
        """`read_ns` tells when a file had last changed, if it has been read before."""
        found, unread_files = dict[Key, Listed](), Files()
        owners = dict[tuple[int, int], list[tuple[int, int]]]()
        self.troubles, self.linked = [], cache(self._linked)
        for rank, _, watch in sorted((each.find_rank(), n, each) for n, each in enumerate(self.watches)):
            own, route = watch.files(read_ns((watch.layer, watch.path))), self._router(watch)
            self.troubles += watch.troubles
            for path, stat in own.items():
                rivals = owners.setdefault((stat.st_dev, stat.st_ino), [])
                if (layer := route(path)) is None or not watch.takes(path):
                    if not watch.ignores(path):
                        unread_files[path] = stat
                elif all(theirs == rank != Rank.DECLARED and other != layer for theirs, other in rivals):
                    rivals.append((rank, layer))
                    found[layer, path] = Listed(stat, watch)
        if time.monotonic() >= self._outside_s:
            self._outside = {path: stat for watch in self.watches for path, stat in watch.outside().items()}
            self._outside_s = time.monotonic() + OUTSIDE_S

        def unowned(files: Files) -> list[str]:
            return sorted(path for path, stat in files.items() if not owners.get((stat.st_dev, stat.st_ino)))

        self.troubles += self._unread(unowned(unread_files), unowned(self._outside), found)
        return found

    def _linked(self) -> set[str]:
        """The series into which any source's links lead, though their next files may be yet to come."""
        paths = (path for watch in self.watches for path in (watch.path, *watch.found))
        named = (path for x in self.watches for each in x.globs for path in glob.iglob(each, recursive=True))
        links = filter(os.path.islink, {*paths, *named})
        return {series_of(os.path.realpath(link)) for link in links}

    def _router(self, watch: Watch) -> Callable[[str], int | None]:
        """In a fed folder, a file's name says which layer it gives. None if that is in doubt."""
        if watch.rank != Rank.FOLDER:
            return lambda path: watch.layer
        home = os.path.realpath(watch.path)
        unlike = [x for x in self.watches if x.layer != watch.layer and x.path]
        near = [each for x in unlike for each in (x.path, os.path.realpath(x.path))]
        doubted = {unrotated(x) for x in near if os.path.realpath(os.path.dirname(x)) == home}
        links = map(os.path.realpath, filter(os.path.islink, near))
        targets = {kind_of(x) for x in links if os.path.dirname(x) == home}
        is_shared = watch.layer == Layer.TEMPERATURES and (home in near or bool(doubted))

        def route(path: str) -> int | None:
            if doubted and ({unrotated(path), unnumbered(path)} & doubted or kind_of(path) in targets):
                return None
            if is_named(path, "temperatures"):
                return Layer.TEMPERATURES
            return None if is_shared and is_named(path, "readings") else watch.layer

        return route

    def _unread(self, unread: list[str], outside: list[str], found: dict[Key, Listed]) -> Iterator[str]:
        for path in filter(is_sealed, unread):
            yield f"{path} is not read; if it has records, unpack it, or pack it as .gz, .bz2 or .xz"
        for path in filterfalse(is_sealed, unread):
            cause = "it is no .csv, .dat or .txt, or may belong to a source of another kind"
            yield f"{path} is not read, as {cause}; if it has records, give it to the feed by its name"
        for path in outside:
            pattern = glob_of(path, os.path.join(os.path.dirname(path), unnumbered(path)))
            yield f"{path} is not read; {how_to_read(pattern, True)}"
        for folder in (each for watch in self.watches for each in watch.subfolders()):
            if not any(path.startswith(folder + os.sep) for _, path in found):
                yield f"{folder} is not read, as it is a folder; {how_to_read(f'{folder}/*', False)}"


def how_to_read(pattern: str, is_declared: bool) -> str:
    if is_declared:
        return f'if it has records, add "{pattern}" to its source\'s paths, and otherwise to its ignore'
    return f"if it has records, give the feed '{pattern}' too"
