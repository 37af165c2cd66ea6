"""What an undeclared logger's records have shown of its decimal mark, its dates and its Unix times.

They decide only cells that have two meanings. A logger is known by its source, its header and its sensors,
so what one has shown never decides for another, though both write like files into one folder.
"""

import hashlib
import zlib
from collections.abc import Iterator, Sequence
from typing import Final

from msgspec import Struct, msgpack, structs

from oddspan.feed.spool import MESSAGE, FeedSpool, Piece, draw_id

AGREEING: Final = 3
"""So many records pin a meaning. Fewer may be damaged."""


class Habits(Struct):
    decimal_mark: str | None = None
    date_order: str | None = None
    time_format: str | None = None
    votes: dict[str, tuple[str, int]] = {}
    """By setting, a value that is not pinned, and how many records running have shown it."""

    @property
    def pinned(self) -> dict[str, str]:
        return {key: each for key, each in structs.asdict(self).items() if isinstance(each, str)}

    def see(self, key: str, value: str, records: int = 1) -> None:
        last, count = self.votes.pop(key, (value, 0))
        if (count := count * (last == value) + records) >= AGREEING:
            setattr(self, key, value)
        elif getattr(self, key) != value:
            self.votes[key] = value, count


def source_of(piece: Piece) -> str:
    return piece.origin if piece.stream == MESSAGE else piece.source or piece.origin


class Loggers:
    """Call `save` in each transaction."""

    def __init__(self, spool: FeedSpool) -> None:
        self._db, self._state = spool.db, spool.state
        self._writers: dict[tuple[object, str], int] = {}
        self._habits: dict[int, Habits] = {}
        self._lent: dict[int, tuple[Piece, bytes]] = {}
        """By logger, a piece of its own and its habits as they are stored."""

    def habits(self, piece: Piece, separator: str, header: list[str], names: Sequence[str]) -> Habits:
        """`names` has some of a long table's sensors. A wide one's are in its header."""
        form, names = repr((piece.layer, source_of(piece), separator, header)), names or [""]
        if (logger := self._writers.get((form, names[0]))) is None:
            logger = self._writers[form, names[0]] = self._identify(form, names)
        if logger not in self._habits:
            # 0.4.0 kept habits by the header alone.
            old = self._state.habits.get(zlib.crc32(",".join(header).encode(), piece.layer), {})
            found = self._db.execute("SELECT body FROM habits WHERE logger = ?", (logger,)).fetchone()
            self._habits[logger] = msgpack.decode(found[0] if found else msgpack.encode(old), type=Habits)
        if logger not in self._lent:
            self._lent[logger] = piece, msgpack.encode(self._habits[logger])
        return self._habits[logger]

    def _identify(self, form: str, names: Sequence[str]) -> int:
        key = hashlib.sha256(form.encode()).hexdigest()[:32]
        sql = "FROM writers WHERE form = ? AND sensor = ?"
        known = (row for name in names for row in self._db.execute(f"SELECT logger {sql}", (key, name)))
        logger: int = next(known, (draw_id(),))[0]
        self._db.executemany(
            "INSERT OR IGNORE INTO writers VALUES (?, ?, ?)", [(key, x, logger) for x in names]
        )
        return logger

    def save(self) -> Iterator[tuple[Piece, dict[str, str]]]:
        """Gives the settings of each logger for which a meaning has been pinned."""
        while self._lent:
            logger, (piece, before) = self._lent.popitem()
            if (body := msgpack.encode(habits := self._habits[logger])) != before:
                self._db.execute("REPLACE INTO habits VALUES (?, ?)", (logger, body))
                if habits.pinned != msgpack.decode(before, type=Habits).pinned:
                    yield piece, habits.pinned
