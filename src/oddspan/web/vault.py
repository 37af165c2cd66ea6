"""Values by key in one SQLite file, where a read gives what was last written or raises `Untrusted`.

A checksum in each row would miss a row that has vanished, and a page that has gone back to an older state. So
the rows form a hash tree. The root lists the digests of up to 256 directories, each of those lists up to
256 more, and each of those lists the values whose keys hash to it. Opening reads the root alone.
A read checks the rows on its way down, and a key is absent only if a checked directory does not list it.

The whole file may still be an older one that is sound. Its owner must be able to go on from any such state.
"""

import hashlib
import sqlite3
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, Final, TypeVar

import msgspec

T = TypeVar("T")
_Directory = dict[str, bytes]

_ROOT: Final = "/"
_DIGEST_BYTES: Final = 8
_CACHED_DIRECTORIES: Final = 4096
_SETTINGS: Final = "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA cache_size = -32000;"
_DIRECTORY: Final = msgspec.msgpack.Decoder(_Directory)


class Untrusted(Exception):
    """The file is damaged, or was made from something else."""


class Vault:
    """`basis` names what the values were made from. Keys must not start with a slash.

    Use it from one thread. After an exception, close it and open it again.
    """

    def __init__(self, path: Path, basis: str) -> None:
        self._basis = basis.encode()
        self._edited: dict[str, Any] = {}
        self._directories: dict[str, _Directory] = {}
        self._root: _Directory = {}
        self._db = sqlite3.connect(path, isolation_level=None)
        try:
            self._db.executescript(_SETTINGS)
            if self._db.execute("SELECT 1 FROM sqlite_master").fetchall():
                row = self._row(_ROOT)
                if row[:_DIGEST_BYTES] != _digest(self._basis + row[_DIGEST_BYTES:]):
                    raise Untrusted("it is damaged, or was made for another site or other delays")
                self._root = _DIRECTORY.decode(row[_DIGEST_BYTES:])
            else:
                self._db.execute("CREATE TABLE rows (key TEXT PRIMARY KEY, body BLOB)")
                self.commit()
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        with suppress(sqlite3.Error):
            self._db.close()

    @property
    def uncommitted(self) -> int:
        return len(self._edited)

    def get(self, key: str, kind: type[T]) -> T | None:
        """The caller must not change the value."""
        if key in self._edited:
            edited: T = self._edited[key]
            return edited
        digest = self._directory(_home(key)).get(key)
        return None if digest is None else msgspec.msgpack.decode(self._checked(key, digest), type=kind)

    def put(self, key: str, value: object) -> None:
        """The value is stored as it is at the next commit."""
        self._edited[key] = value

    def edit(self, key: str, kind: type[T], new: Callable[[], T]) -> T:
        """The value, or a new one, to change in place until the next commit."""
        found = self.get(key, kind)
        value = self._edited[key] = new() if found is None else found
        return value

    def commit(self) -> None:
        rows = {key: msgspec.msgpack.encode(value) for key, value in self._edited.items()}
        level = rows
        for parent_of in (_home, _parent):
            parents: dict[str, _Directory] = {}
            for key, body in level.items():
                if (name := parent_of(key)) not in parents:
                    parents[name] = self._directory(name)
                parents[name][key] = _digest(body)
            level = {name: _encoded(directory) for name, directory in parents.items()}
            rows |= level
        self._root.update((name, _digest(body)) for name, body in level.items())
        root = _encoded(self._root)
        rows[_ROOT] = _digest(self._basis + root) + root
        self._db.execute("BEGIN IMMEDIATE")
        with self._db:
            self._db.executemany(
                "INSERT INTO rows VALUES (?, ?) ON CONFLICT (key) DO UPDATE SET body = excluded.body",
                sorted(rows.items()),
            )
        self._edited.clear()

    def _directory(self, name: str) -> _Directory:
        if name == _ROOT:
            return self._root
        if name not in self._directories:
            digest = self._directory(_parent(name)).get(name)
            if len(self._directories) >= _CACHED_DIRECTORIES and _parent(name) != _ROOT:
                self._directories = {n: d for n, d in self._directories.items() if _parent(n) == _ROOT}
            self._directories[name] = {} if digest is None else _DIRECTORY.decode(self._checked(name, digest))
        return self._directories[name]

    def _checked(self, key: str, digest: bytes) -> bytes:
        if _digest(body := self._row(key)) != digest:
            raise Untrusted(f"the row {key!r} is not as it was written")
        return body

    def _row(self, key: str) -> bytes:
        for (body,) in self._db.execute("SELECT body FROM rows WHERE key = ?", (key,)).fetchall():
            if isinstance(body, bytes):
                return body
        raise Untrusted(f"the row {key!r} is missing")


def _digest(body: bytes) -> bytes:
    return hashlib.sha256(body).digest()[:_DIGEST_BYTES]


def _home(key: str) -> str:
    return _ROOT + _digest(key.encode())[:2].hex()


def _parent(directory: str) -> str:
    return directory[:-2]


def _encoded(directory: _Directory) -> bytes:
    return msgspec.msgpack.encode(directory, order="sorted")
