"""Which earlier file a new one follows, and so whose head it has if it lacks one.

Only the files of one writer follow each other. They have one name before any rotation, and one folder apart
from dates. See journal/whose-record-it-is.md.
"""

import os
from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property

from oddspan.feed.cursor import Cursor
from oddspan.feed.globs import (
    Listed,
    Rank,
    a_year_earlier,
    home_of,
    series_of,
    undated_home,
    unnumbered,
    unrotated,
)
from oddspan.feed.listing import FileListing, Key


@dataclass
class Lineage:
    """For one look at the files. `_cursors` and `_kin` change as those are read."""

    _cursors: dict[Key, Cursor]
    _kin: dict[Key, set[Key]]
    _listing: FileListing
    _found: dict[Key, Listed]
    _rotating: set[Key]
    """The names that have just lost their content."""

    def predecessor(self, key: Key, listed: Listed, is_headless: bool) -> Cursor | None:
        """A logger may write no header after a rotation, so a new file goes on in the stream of the last.

        That is the one which had its name, or else the latest of the series through which a link moves.
        A file that may as well be another logger's follows none, so its lines are held if it has no header.
        """
        (layer, path), (stat, watch), own = key, listed, self._cursors.get(key)
        home, name = os.path.split(path)
        names = (x for x in (unrotated(path), unnumbered(path)) if x != name and self._plain[layer, x])
        original, source = next(names, unrotated(path)), os.fsencode(watch.source)
        written, series, kin = self._home(key, original), series_of(os.path.realpath(path)), list[Cursor]()
        origins = [x for x in self._kin[layer, original] if os.path.basename(x[1]) == original != name]
        origins = [x for x in origins if undated_home(x[1]) == written]
        origins = [x for x in origins if os.path.dirname(x[1]) == home] or origins
        if len(origins) == 1:
            theirs = self._cursors[origins[0]]
            has_left = origins[0] in self._rotating or theirs.is_gone
            is_due = has_left or (is_headless and unrotated(path) == original)
            if is_due and self._is_a_copy(key, origins[0], series):
                return theirs
            # Its head must not become that of the file which is still being written.
            if not is_headless or own:
                return own if own and own.stream != theirs.stream else None
            written = undated_home(path)
        if own:
            return own
        if series in self._listing.linked():
            kin += (self._cursors[x] for x in self._kin[layer, series])
        if is_headless or unrotated(path) == name:
            named = self._kin[layer, unrotated(watch.path if watch.rank == Rank.FILE else path)]
            own_named = [x for x in named if x[1] in watch.found or self._cursors[x].source == source]
            if watch.rank != Rank.FILE:
                homes = written, a_year_earlier(written, stat.st_mtime) if is_headless else written
                found = (self._written_in(x, own_named, is_headless) for x in homes)
                own_named = next(filter(None, found), [])
            kin += map(self._cursors.__getitem__, own_named)
        last = max(kin, key=lambda each: each.modified_ns, default=None)
        return last if last and (is_headless or last.modified_ns <= stat.st_mtime_ns) else None

    @cached_property
    def _plain(self) -> dict[Key, set[str]]:
        """By layer and name, the paths of all files that are there, or have been."""
        named = defaultdict[Key, set[str]](set)
        for layer, path in *self._found, *self._cursors:
            named[layer, os.path.basename(path)].add(path)
        return named

    def _home(self, key: Key, original: str) -> str:
        """The undated folder in which a file was written under that name."""
        if os.path.basename(key[1]) == original:
            return undated_home(key[1])
        return home_of(key[1], self._plain[key[0], original])

    def _written_in(self, home: str, keys: list[Key], is_headless: bool) -> list[Key]:
        """A copy in another folder may have an original that is yet to come.

        So it counts only for a file that needs its head, and only if it lies within that file's folder.
        """
        if not is_headless:
            return [x for x in keys if undated_home(x[1]) == home]
        own = [x for x in keys if home in (undated_home(x[1]), self._home(x, unrotated(x[1])))]
        return [x for x in own if f"{undated_home(x[1])}/".startswith(f"{home}/")]

    def _is_a_copy(self, key: Key, origin: Key, series: str) -> bool:
        """Whether a file whose content is new has been rotated from that one.

        A number or another folder may be another logger's, unless a like file has had that one's content.
        """
        (layer, path), stream = key, self._cursors[origin].stream
        if unrotated(path) != os.path.basename(origin[1]):
            numbered = (x for x in self._kin[layer, series] if unrotated(x[1]) != unnumbered(x[1]))
            own = self._cursors.get(key)
            return any(self._cursors[x].stream == stream for x in numbered) and (
                not own or own.stream == stream
            )
        beside = (x for x in self._kin[layer, unrotated(path)] if undated_home(x[1]) == undated_home(path))
        streams = {self._cursors[x].stream for x in beside}
        return stream in streams if streams else undated_home(path).startswith(f"{undated_home(origin[1])}/")
