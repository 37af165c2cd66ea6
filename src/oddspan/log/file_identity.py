"""Whether the files at a store's path are still those that its writer has open, and as it left them.

A writer does not notice by itself: it goes on syncing a file that was deleted, replaced or cut short.
"""

import os
from contextlib import suppress
from pathlib import Path
from typing import Final, NamedTuple

WAL: Final = "-wal"
_ENDINGS: Final = ("", WAL, "-shm")


class FileChange(NamedTuple):
    name: str
    in_place: bool
    """It is the same file, with other content."""

    def __str__(self) -> str:
        return f"{self.name} was {'overwritten or cut short' if self.in_place else 'deleted or replaced'}"


class FileIdentity:
    """Of the files as they are now. It opens only the write-ahead log: closing another drops its locks."""

    def __init__(self, path: Path) -> None:
        self._files = {f"{path}{ending}": _stat(f"{path}{ending}") for ending in _ENDINGS}
        self._main = str(path)

    def changes(self, since: "FileIdentity", written: bool = False) -> list[FileChange]:
        """The main file comes first. Sizes count unless the writer has `written` meanwhile."""
        found = []
        for (name, now), then in zip(self._files.items(), since._files.values(), strict=True):
            if now is None or then is None or not os.path.samestat(now, then):
                found.append(FileChange(os.path.basename(name), in_place=False))
            elif self._headless(name) if written else self._resized(name, now.st_size - then.st_size):
                found.append(FileChange(os.path.basename(name), in_place=True))
        return found

    def _resized(self, name: str, more_bytes: int) -> bool:
        """Any other connection may add to the write-ahead log and its index."""
        return more_bytes < 0 or (more_bytes > 0 and name == self._main)

    def _headless(self, name: str) -> bool:
        """A write to a write-ahead log that has just been emptied leaves a hole before it."""
        if name != f"{self._main}{WAL}":
            return False
        with open(name, "rb", buffering=0) as file:
            return file.read(4) == bytes(4)

    def touched(self, since: "FileIdentity") -> bool:
        """Whether the main file may have been written to."""
        now, then = self._files[self._main], since._files[self._main]
        return bool(now and then and now.st_mtime_ns != then.st_mtime_ns)

    def holds(self, path: Path) -> bool:
        then = self._files[str(path)]
        return then is not None and os.path.samestat(then, path.stat())


def stamp(path: Path) -> list[tuple[int, int] | None]:
    """It changes with every write to the store."""
    found = _stat(str(path)), _stat(f"{path}{WAL}")
    return [(each.st_size, each.st_mtime_ns) if each and each.st_size else None for each in found]


def _stat(name: str) -> os.stat_result | None:
    with suppress(FileNotFoundError, NotADirectoryError):
        return os.stat(name)
    return None
