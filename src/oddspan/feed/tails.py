"""The end of a long queue is read first, as a logger's live records come right behind its own backlog.

A line's meaning depends on the header above it. So a file's *tail* goes first only once `skim.py` has noted
the headers before it. Messages have none to wait for. All that a stream gets afterwards follows its tail.

A tail stays in its queue, and is read again in its turn. So the reading in turn meets no hole.
"""

import sqlite3
from collections.abc import Callable
from dataclasses import dataclass
from typing import Final

from oddspan.feed import queues
from oddspan.feed.held import Stage
from oddspan.feed.queues import UNREAD, Queued
from oddspan.feed.spool import MESSAGE, Piece

LONG_BYTES: Final = 2 << 20
LONG_PIECES: Final = 20_000
"""A queue with so much of either takes about a second to read."""
MOST_STREAMS: Final = 8
"""Of those that a queue gets at once, the newest. A folder's older files have no live records."""
_IN_STREAM: Final = f"FROM pieces {UNREAD} AND queue = ? AND stream = ?"
_STREAMS: Final = f"""
SELECT stream, max(id), count(*), sum(size) FROM (
    SELECT id, stream, length(body) AS size FROM pieces {UNREAD} AND queue = ? ORDER BY id DESC LIMIT ?
) GROUP BY stream ORDER BY 2 DESC
"""

_Key = tuple[int, int]
"""A queue, and a stream in it."""


@dataclass
class _Tail:
    after: int = 0
    """The id of the last piece before it, once that has been chosen."""
    searched: int = 0
    """The headers of the unread pieces up to this id are noted."""
    taken: int = 0
    """The last piece that it has given in this slice."""
    has_begun: bool = False


class Tails:
    """Call `forget_read` at the end of each slice, as a piece's id may then be given out again."""

    def __init__(self, db: sqlite3.Connection, on_begin: Callable[[], None]) -> None:
        self._db = db
        self._on_begin = on_begin
        self._tails: dict[_Key, _Tail] = {}
        self._lasts: dict[_Key, int] = {}
        """The id of each stream's last piece, in the queues that were long at the last look."""

    def pieces(self, skims: Callable[[Piece], bool]) -> list[Queued]:
        """Those that go first in this slice. No file must have more to give."""
        lasts, self._lasts = self._lasts, {}
        for queue in queues.in_use(self._db):
            streams = self._db.execute(_STREAMS, (queue, LONG_PIECES)).fetchall()
            if sum(x[2] for x in streams) == LONG_PIECES or sum(x[3] for x in streams) > LONG_BYTES:
                self._lasts |= (own := {(queue, stream): last for stream, last, *_ in streams})
                for key in [key for key in own if own[key] != lasts.get(key)][:MOST_STREAMS]:
                    self._tails.setdefault(key, _Tail())
        return sorted(each for key, tail in self._tails.items() for each in self._of(key, tail, skims))

    def forget_read(self) -> None:
        for key, tail in [*self._tails.items()]:
            (first,) = self._db.execute(f"SELECT id {_IN_STREAM} ORDER BY id", key).fetchone() or (None,)
            if first is None or first > tail.after > 0:
                del self._tails[key]
            elif tail.taken:
                sql = f"SELECT id {_IN_STREAM} AND id <= ? ORDER BY id DESC"
                (last,) = self._db.execute(sql, (*key, tail.taken)).fetchone() or (0,)
                self._tails[key] = _Tail(last, last, has_begun=True)

    def _of(self, key: _Key, tail: _Tail, skims: Callable[[Piece], bool]) -> list[Queued]:
        db, is_a_file = self._db, key[1] != MESSAGE
        if is_a_file:
            sql = f"SELECT total(length(body)) {_IN_STREAM} AND id > ?"
            (size,) = db.execute(sql, (*key, tail.after)).fetchone()
            if size > LONG_BYTES:  # A further backlog has come behind it.
                tail.after, tail.has_begun = 0, False
        if not tail.after:
            room = queues.STEP_BYTES[Stage.NEW] // 2  # The very last piece may have a single line.
            *_, earliest = queues.portion(db, f"{_IN_STREAM} ORDER BY id DESC", key, room).pieces
            sql = f"SELECT id {_IN_STREAM} AND id < ? ORDER BY id DESC"
            (tail.after,) = db.execute(sql, (*key, earliest.key)).fetchone() or (0,)
        if is_a_file and not self._is_skimmed(key, tail, skims):
            return []
        pieces = queues.portion(db, f"{_IN_STREAM} AND id > ? ORDER BY id", (*key, tail.after)).pieces
        tail.taken = pieces[-1].key if pieces else 0
        if not tail.has_begun:
            self._on_begin()
        return pieces

    def _is_skimmed(self, key: _Key, tail: _Tail, skims: Callable[[Piece], bool]) -> bool:
        query = f"{_IN_STREAM} AND id > ? AND id <= ? ORDER BY id"
        while pieces := queues.portion(self._db, query, (*key, tail.searched, tail.after)).pieces:
            for each in pieces:
                if not skims(each.piece):
                    return False
                tail.searched = each.key
        return True
