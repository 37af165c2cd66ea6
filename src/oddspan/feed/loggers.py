"""What the spool knows of each logger's habits.

A logger is known by its source, its header and its sensors. So what one has proved never decides how another
is read, though both write like files into one folder.
"""

import hashlib
import zlib
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Final

from msgspec import msgpack, structs

from oddspan.feed.live import LiveSource
from oddspan.feed.repeated_hour import Trail
from oddspan.feed.spool import FeedSpool, Habits, draw_id
from oddspan.site.formats.times import SECOND_US

INHERITED_US: Final = 7 * 86_400 * SECOND_US


class Loggers:
    def __init__(self, spool: FeedSpool) -> None:
        self._db, self._state = spool.db, spool.state

    def identify(self, layer: int, source: str, table: LiveSource, names: list[str], now_us: int) -> int:
        """`names` has some of a long table's sensors. A wide one's are in its header."""
        form = hashlib.sha256(repr((layer, source, table.separator, table.form)).encode()).hexdigest()[:32]
        sensors = names or [""]
        marks = ",".join("?" * len(sensors))
        sql = f"SELECT sensor, logger FROM writers WHERE form = ? AND sensor IN ({marks})"
        known = dict(self._db.execute(sql, (form, *sensors)))
        # A sensor that first came alone, as a held one does, has a logger of its own with outdated habits.
        shares = Counter(known[name] for name in dict.fromkeys(sensors) if name in known)
        logger: int = max(shares, key=lambda x: (shares[x], self._kept(x).trail.last_us or 0), default=0)
        logger = logger or draw_id()
        new = [(form, name, logger) for name in {*sensors} - known.keys()]
        self._db.executemany("INSERT INTO writers VALUES (?, ?, ?)", new)
        if not known and (old := self._earlier(zlib.crc32(",".join(table.header).encode(), layer), now_us)):
            self._keep(logger, structs.replace(old, trail=Trail()) if names else old)
        return logger

    def _earlier(self, key: int, now_us: int) -> Habits | None:
        """0.4.0 kept habits by the header alone. They go to the loggers that write soon after the upgrade."""
        state = self._state
        if state.habits and now_us > (until_us := state.habits_until_us or now_us + INHERITED_US):
            state.habits = {}
        elif state.habits:
            state.habits_until_us = until_us
        return state.habits.get(key)

    @contextmanager
    def habits(self, logger: int) -> Iterator[Habits]:
        before = self._kept(logger)
        yield (habits := structs.replace(before))
        if habits != before:
            self._keep(logger, habits)

    def _kept(self, logger: int) -> Habits:
        found = self._db.execute("SELECT body FROM habits WHERE logger = ?", (logger,)).fetchone()
        return msgpack.decode(found[0], type=Habits) if found else Habits()

    def _keep(self, logger: int, habits: Habits) -> None:
        self._db.execute("REPLACE INTO habits VALUES (?, ?)", (logger, msgpack.encode(habits)))
