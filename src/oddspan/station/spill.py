"""Large values that are seldom read, kept in a scratch file instead of memory.

The file is SQLite's private temporary database, so it has no name, and goes with the process. A thread of its
own writes it, so that a slow disk holds up nobody. A value stays in memory unless its write has succeeded.
"""

import sqlite3
import threading
import weakref
import zlib
from collections import deque
from contextlib import suppress

from oddspan.runtime.threads import Threads
from oddspan.runtime.trouble import Trouble


class Spilled:
    """Stands for one value. Its room in the file is used again once nothing refers to it."""

    def __init__(self, data: bytes) -> None:
        self.data: bytes | None = data
        self.row: int | None = None
        self.checksum = 0
        self.is_lost = False
        """A read has failed."""


class SpillFile:
    """For any thread."""

    def __init__(self) -> None:
        self._db = sqlite3.connect("", isolation_level=None, check_same_thread=False)
        weakref.finalize(self, self._db.close).atexit = False
        # A temporary database commits to its cache, which a full disk can then make unreadable.
        self._db.execute("PRAGMA cache_size = 1")
        self._lock, self._writer = threading.Lock(), Threads("spill")
        self._vacant = deque[int | None]()
        self._trouble = Trouble("the scratch file for deposits can be written again")

    def move(self, value: Spilled) -> None:
        """Out of memory, soon."""
        self._writer.later(self._write, weakref.ref(value))

    def read(self, value: Spilled) -> bytes | None:
        """None if the file has lost it."""
        if (data := value.data) is not None:
            return data
        with self._lock, suppress(sqlite3.Error):
            rows = self._db.execute("SELECT data FROM kept WHERE rowid = ?", (value.row,))
            for (found,) in rows.fetchall():
                if isinstance(found, bytes) and zlib.crc32(found) == value.checksum:
                    return found
        value.is_lost = True
        return None

    def _write(self, waiting: weakref.ref[Spilled]) -> None:
        if (value := waiting()) is None or value.data is None:
            return
        row = self._vacant.popleft() if self._vacant else None, value.data
        try:
            with self._lock:
                # No commit reaches the disk until the cache has overflowed once. This first row sees to that.
                self._db.execute("CREATE TABLE IF NOT EXISTS kept AS SELECT zeroblob(65536) AS data")
                value.row = self._db.execute("REPLACE INTO kept (rowid, data) VALUES (?, ?)", row).lastrowid
        except sqlite3.Error as error:
            self._vacant.append(row[0])
            return self._trouble.report(f"cannot write a scratch file: {error}", "deposits stay in memory")
        self._trouble.end()
        weakref.finalize(value, self._vacant.append, value.row)
        value.checksum, value.data = zlib.crc32(value.data), None
