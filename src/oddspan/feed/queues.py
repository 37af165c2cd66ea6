"""Which unread pieces are read next. A slice is shared among the queues, so no backlog holds up another.

Each source has two queues. One is for its *bulk*: files that came, or grew, by much at once. A stream's
pieces stay in one queue while any of them is unread, as a line's meaning depends on the header above it.
"""

import sqlite3
from collections.abc import Iterator
from typing import Final, NamedTuple

from oddspan.feed.held import Stage
from oddspan.feed.spool import Piece

STEP_BYTES: Final = {Stage.NEW: 1 << 20, Stage.AGAIN: 1 << 16}
LINE_BYTES: Final = 64
"""A line counts for so many more, as each may be a round of its own."""
_FIELDS: Final = f"SELECT id, read_us, cause, lines, {', '.join(Piece._fields)} FROM pieces"
_UNREAD: Final = f"INDEXED BY by_queue WHERE held = {Stage.NEW}"


class Queued(NamedTuple):
    key: int
    came_us: int | None
    cause: str
    lines: int
    """These two tell why it was held."""
    piece: Piece


class Portion(NamedTuple):
    """Pieces that are read together."""

    pieces: list[Queued]
    has_more: bool
    """Others wait behind them."""


def new_portions(db: sqlite3.Connection) -> list[Portion]:
    """One for each queue that has more, and then one of all the other queues, in the order of arrival."""
    queues, room, portions, rest = [*_queues(db)], STEP_BYTES[Stage.NEW], [], list[Queued]()
    for left, queue in zip(range(len(queues), 0, -1), queues, strict=True):
        portion, size = _first(
            db.execute(f"{_FIELDS} {_UNREAD} AND queue = ? ORDER BY id", (queue,)), room // left
        )
        room -= size
        if portion.has_more:
            portions.append(portion)
        else:
            rest += portion.pieces
    return [*portions, Portion(sorted(rest), False)]


def held_portion(db: sqlite3.Connection) -> Portion:
    """Of those that are read again. A piece gets a new id whenever it is held."""
    rows = db.execute(f"{_FIELDS} WHERE held = {Stage.AGAIN} ORDER BY read_us, id")
    return _first(rows, STEP_BYTES[Stage.AGAIN])[0]


def _queues(db: sqlite3.Connection) -> Iterator[int]:
    queue = -1
    while found := db.execute(
        f"SELECT queue FROM pieces {_UNREAD} AND queue > ? LIMIT 1", (queue,)
    ).fetchone():
        yield (queue := found[0])


def _first(rows: sqlite3.Cursor, room: int) -> tuple[Portion, int]:
    """At least one, with their size."""
    pieces, size = list[Queued](), 0
    for key, came_us, cause, lines, *fields in rows:
        if pieces and size >= room:
            rows.close()
            return Portion(pieces, True), size
        pieces.append(Queued(key, came_us, cause, lines, piece := Piece(*fields)))
        size += len(piece.body) + 1 + LINE_BYTES * piece.body.count(b"\n")
    return Portion(pieces, False), size
