"""Which unread pieces are read next. A slice is shared among the queues, so no backlog holds up another.

Each source has two queues. One is for its *bulk*: files that came, or grew, by much at once. A stream's
pieces stay in one queue while any of them is unread, as a line's meaning depends on the header above it.
"""

import sqlite3
from collections.abc import Iterator
from contextlib import closing
from typing import Final, NamedTuple

from oddspan.feed.held import Stage
from oddspan.feed.spool import Piece

STEP_BYTES: Final = {Stage.NEW: 1 << 20, Stage.AGAIN: 1 << 16}
SHORT_SLICES: Final = 8
"""So many are read in about three seconds."""
LINE_BYTES: Final = 64
"""A line counts for so many more, as each may be a round of its own."""
_FIELDS: Final = f"id, read_us, cause, lines, {', '.join(Piece._fields)}"
UNREAD: Final = f"INDEXED BY by_queue WHERE held = {Stage.NEW}"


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
    has_more: bool = False
    """Others wait behind them."""
    size: int = 0


def new_portions(db: sqlite3.Connection, share: float = 1) -> list[Portion]:
    """One for each queue that has more, and then one of all the other queues, in the order of arrival."""
    queues, room, portions, rest = [*in_use(db)], share * STEP_BYTES[Stage.NEW], [], list[Queued]()
    stopped = -1, 0
    for left, queue in zip(range(len(queues), 0, -1), queues, strict=True):
        own = portion(db, f"FROM pieces {UNREAD} AND queue = ? ORDER BY id", (queue,), room / left)
        if queue % 2 and stopped[0] == queue - 1 and stopped[1] < own.pieces[0].key:
            continue  # A source's bulk waits for the rest of the file that came before it.
        room -= own.size
        if own.has_more:
            portions.append(own)
            stopped = queue, own.pieces[-1].key
        else:
            rest += own.pieces
    return [*portions, Portion(sorted(rest))]


def parted(rest: Portion, unfinished: list[Portion]) -> tuple[Portion, Portion]:
    """The pieces that came before their source's backlog, or before every one, and then the others."""
    backlogs = sorted(each for own in unfinished for each in own.pieces)
    firsts = {each.piece.source: each.key for each in reversed(backlogs)}
    first, older, others = min(firsts.values(), default=0), list[Queued](), list[Queued]()
    for each in rest.pieces:
        (older if each.key < firsts.get(each.piece.source, first) else others).append(each)
    return Portion(older), Portion(others)


def are_long(db: sqlite3.Connection) -> bool:
    """All the queues together."""
    return portion(db, f"FROM pieces {UNREAD}", (), SHORT_SLICES * STEP_BYTES[Stage.NEW]).has_more


def held_portion(db: sqlite3.Connection) -> Portion:
    """Of those that are read again. A piece gets a new id whenever it is held."""
    return portion(
        db, f"FROM pieces WHERE held = {Stage.AGAIN} ORDER BY read_us, id", (), STEP_BYTES[Stage.AGAIN]
    )


def in_use(db: sqlite3.Connection) -> Iterator[int]:
    queue, sql = -1, f"SELECT queue FROM pieces {UNREAD} AND queue > ? LIMIT 1"
    while found := db.execute(sql, (queue,)).fetchone():
        yield (queue := found[0])


def portion(
    db: sqlite3.Connection, query: str, values: tuple[int, ...], room: float | None = None
) -> Portion:
    """The first of those pieces, and at least one."""
    pieces, size, room = list[Queued](), 0, STEP_BYTES[Stage.NEW] if room is None else room
    with closing(db.execute(f"SELECT {_FIELDS} {query}", values)) as rows:
        for key, came_us, cause, lines, *fields in rows:
            if pieces and size >= room:
                return Portion(pieces, True, size)
            pieces.append(Queued(key, came_us, cause, lines, piece := Piece(*fields)))
            size += len(piece.body) + 1 + LINE_BYTES * piece.body.count(b"\n")
    return Portion(pieces, False, size)
