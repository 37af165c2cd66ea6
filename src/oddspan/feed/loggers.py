"""What the spool knows of each logger: its habits, and the units of its sensors.

A logger is known by its source, its header and its sensors. So what one has proved never decides how another
is read, though both write like files into one folder.
"""

import hashlib
import zlib
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Final

from msgspec import msgpack, structs

from oddspan.feed.repeated_hour import Trail
from oddspan.feed.spool import FeedSpool, Habits, draw_id
from oddspan.site.formats.times import SECOND_US
from oddspan.site.formats.units import require_one_unit, unit_of
from oddspan.site.recording import Gauges

INHERITED_US: Final = 7 * 86_400 * SECOND_US


class Loggers:
    def __init__(self, spool: FeedSpool) -> None:
        self._db, self._state = spool.db, spool.state

    def identify(
        self, layer: int, source: str, separator: str, header: list[str], names: list[str], now_us: int
    ) -> int:
        """`names` has some of a long table's sensors. A wide one's are in its header."""
        form = hashlib.sha256(repr((layer, source, separator, header)).encode()).hexdigest()[:32]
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
        if not known and (old := self._earlier(zlib.crc32(",".join(header).encode(), layer), now_us)):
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


class Units:
    """A channel has one unit. Where loggers differ, that is the channel's own, or else the oldest."""

    def __init__(self, spool: FeedSpool, gauges: Gauges) -> None:
        self._db, self._gauges = spool.db, gauges
        self._rows = {name: row for row, name in enumerate(gauges.names) if gauges.roster.measures[row]}
        self._labels: dict[str, str] = dict(
            self._db.execute("SELECT sensor, label FROM units ORDER BY rowid")
        )
        self._choose()

    def _choose(self) -> None:
        (settings, roster, _), chosen = self._gauges, dict[int, tuple[str, str]]()
        for name, label in self._labels.items():
            if name in self._rows and label not in (settings.readings.ignore_units or ()):
                channel = int(roster.channel_of[self._rows[name]])
                if channel not in chosen or unit_of(label) == unit_of(settings.channels[channel].unit):
                    chosen[channel] = name, label
        self.chosen = chosen
        """By channel, a sensor and its label."""

    def require(self, path: Path, labels: Iterable[tuple[int, str]]) -> Sequence[str]:
        """Takes sensors' rows and their labels, and returns notices. Raises UserError."""
        settings, roster, _ = self._gauges
        own = [(int(roster.channel_of[n]), roster.names[n], u) for n, u in labels if u and roster.measures[n]]

        def check(labels: Iterable[tuple[int, str, str]]) -> list[str]:
            named = ((settings.channels[channel].name, *rest) for channel, *rest in labels)
            return require_one_unit(path, named, settings.readings)  # type: ignore[arg-type]

        notices = check(own)
        stated = {
            n
            for n, _, label in own
            if unit_of(label) and unit_of(label) == unit_of(settings.channels[n].unit)
        }
        check(
            [*((n, *self.chosen[n]) for n in ({each[0] for each in own} - stated) & self.chosen.keys()), *own]
        )
        changed = [
            (name, label)
            for _, name, label in own
            if label != self._labels.get(name)
            and unit_of(label) not in (None, unit_of(self._labels.get(name, "")))
            if label not in (settings.readings.ignore_units or ())
        ]
        if changed:
            self._labels |= changed
            self._db.executemany("REPLACE INTO units VALUES (?, ?)", changed)
            self._choose()
        return notices
