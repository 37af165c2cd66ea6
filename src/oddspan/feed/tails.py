"""The end of a long queue is read first, as a logger's live records come right behind its own backlog.

A line's meaning depends on the header above it. So a file's *tail* goes first only once that file's first
piece has been read, and no unread piece between them may have a further header. Messages have none to wait
for. All that a stream gets afterwards follows its tail.
"""

import re
import sqlite3
from collections.abc import Callable
from dataclasses import dataclass
from itertools import filterfalse
from typing import Final

from oddspan.feed import queues
from oddspan.feed.heads import Head
from oddspan.feed.queues import UNREAD, Queued
from oddspan.feed.spool import FILE_ROWS, MESSAGE, Piece
from oddspan.feed.text import A_STAMP
from oddspan.readings.columns import role

LONG_BYTES: Final = 2 << 20
LONG_PIECES: Final = 20_000
"""A queue with so much of either takes about a second to read."""
MOST_STREAMS: Final = 8
"""Of those that a queue gets at once, the newest. A folder's older files have no live records."""
SEARCHED_BYTES: Final = 128 << 20
"""For a header, in one step."""
_REMARK_BYTES: Final = 4096
"""To ask the reader about a line takes as long as to search so many."""
_A_WORD: Final = re.compile(r"[A-Za-z]{2,}")
_A_STAMP: Final = re.compile(A_STAMP.pattern.encode())
_LETTERS: Final = bytes(each if bytes([each]).isalpha() else ord(" ") for each in range(256))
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
    """No unread piece up to this id has a header."""
    taken: int = 0
    """The last piece that it has given in this slice. That may have to stay."""
    has_begun: bool = False


class Tails:
    """Call `forget_read` at the end of each slice, as a piece's id may then be given out again."""

    def __init__(
        self,
        db: sqlite3.Connection,
        on_begin: Callable[[], None],
        heads_of: Callable[[Piece], list[Head | str]],
        has_header: Callable[[Piece, list[bytes]], bool],
    ) -> None:
        self._db = db
        self._on_begin = on_begin
        self._heads_of = heads_of
        self._has_header = has_header
        self._tails: dict[_Key, _Tail] = {}
        self._lasts: dict[_Key, int] = {}
        """The id of each stream's last piece, in the queues that were long at the last look."""

    def pieces(self) -> list[Queued]:
        """Those that go first in this slice. No file must have more to give."""
        lasts, self._lasts = self._lasts, {}
        for queue in queues.in_use(self._db):
            streams = self._db.execute(_STREAMS, (queue, LONG_PIECES)).fetchall()
            if sum(x[2] for x in streams) == LONG_PIECES or sum(x[3] for x in streams) > LONG_BYTES:
                self._lasts |= (own := {(queue, stream): last for stream, last, *_ in streams})
                for key in [key for key in own if own[key] != lasts.get(key)][:MOST_STREAMS]:
                    self._tails.setdefault(key, _Tail())
        return sorted(each for key, tail in self._tails.items() for each in self._of(key, tail))

    def forget_read(self) -> bool:
        """Returns whether any tail is still ahead of its turn."""
        for key, tail in [*self._tails.items()]:
            (first,) = self._db.execute(f"SELECT id {_IN_STREAM} ORDER BY id", key).fetchone() or (None,)
            if first is None or first > tail.after > 0:
                del self._tails[key]
            elif tail.taken:
                sql = f"SELECT id {_IN_STREAM} AND id <= ? ORDER BY id DESC"
                (last,) = self._db.execute(sql, (*key, tail.taken)).fetchone() or (0,)
                self._tails[key] = _Tail(last, last, has_begun=True)
        return bool(self._tails)

    def _of(self, key: _Key, tail: _Tail) -> list[Queued]:
        db, is_a_file = self._db, key[1] != MESSAGE
        if is_a_file:
            sql = f"SELECT min(row), max(row), sum(length(body) * (id > ?)) {_IN_STREAM}"
            first, last, size = db.execute(sql, (tail.after, *key)).fetchone()
            if first // FILE_ROWS != last // FILE_ROWS:  # The later file may lie under the earlier's header.
                return []
            if first % FILE_ROWS == 1 or (first == last and not tail.after):
                return queues.portion(db, f"{_IN_STREAM} ORDER BY id LIMIT 1", key).pieces
            if size > LONG_BYTES:  # A further backlog has come behind it.
                tail.after, tail.has_begun = 0, False
        if not tail.after:
            sql = f"SELECT id {_IN_STREAM} ORDER BY id DESC LIMIT 1 OFFSET 1"
            (tail.after,) = db.execute(sql, key).fetchone() or (0,)
        if is_a_file and not self._is_clear(key, tail):
            return []
        pieces = queues.portion(db, f"{_IN_STREAM} AND id > ? ORDER BY id", (*key, tail.after)).pieces
        tail.taken = pieces[-1].key if pieces else 0
        if not tail.has_begun:
            self._on_begin()
        return pieces

    def _is_clear(self, key: _Key, tail: _Tail) -> bool:
        """A header has a clock's heading, or a first word of the head before, or else no time in it.

        A remark has no time either, so the reader is asked about such lines.
        """
        (first,) = queues.portion(self._db, f"{_IN_STREAM} ORDER BY id LIMIT 1", key).pieces
        if (words := self._head_words(first.piece)) is None:
            return False
        room = SEARCHED_BYTES
        sql = f"SELECT id, unended, body {_IN_STREAM} AND id > ? AND id <= ? ORDER BY id"
        for own, unended, body in self._db.execute(sql, (*key, tail.searched, tail.after)):
            if room <= 0 or unended or any(word in body for word in words):
                return False
            undated = [*filterfalse(_A_STAMP.search, filter(None, lines := body.splitlines()))]
            if undated and (not words or self._has_header(first.piece, undated)):
                return False
            if words and any(map(_is_a_clock, {*body.translate(_LETTERS).split()})):
                return False
            tail.searched = own
            room -= len(body) + queues.LINE_BYTES * len(lines) + _REMARK_BYTES * len(undated)
        return True

    def _head_words(self, first: Piece) -> set[bytes] | None:
        """None if they could not show a further header. A file of JSON has no opening, and no such words."""
        sql = "SELECT text FROM openings WHERE stream = ? ORDER BY row DESC LIMIT 1"
        if not (opening := self._db.execute(sql, (first.stream,)).fetchone()):
            return set()
        if not A_STAMP.search(opening[0]):  # Its form may depend on its records.
            return None
        words = {b"TOA5"}
        for head in self._heads_of(first):
            if isinstance(head, str) or (A_STAMP.search(head.header) and not _A_WORD.search(head.header)):
                return None
            texts = *head.lines, *(head.layout.headings[n] for n in head.layout.clock if head.header)
            words |= {found[0].encode() for found in map(_A_WORD.search, texts) if found}
        return words


def _is_a_clock(word: bytes) -> bool:
    """A lone T stands in each ISO time."""
    return len(word) > 1 and role(word.decode()) in ("time", "date")
