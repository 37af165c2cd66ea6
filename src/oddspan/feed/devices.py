"""Which device has sent a sensor's records. A LoRaWAN server lets two devices have one name.

A device that takes another's place is welcome. If two send in turn, nothing says which is the sensor, and a
round would take the nearer record of either. So their records are held, and the sensor is `unreached`.
"""

from collections import defaultdict
from collections.abc import Container
from typing import NamedTuple

from oddspan.feed.spool import FeedSpool


class _Span(NamedTuple):
    """Of one device's records for one sensor."""

    first_us: int
    before_us: int
    """Of the last but one."""
    last_us: int


class Devices:
    """Call `save` in each transaction."""

    def __init__(self, spool: FeedSpool) -> None:
        self._db = spool.db
        self._spans = defaultdict[str, dict[str, _Span]](dict)
        self._unsaved: set[tuple[str, str]] = set()
        for sensor, device, *times in self._db.execute("SELECT * FROM devices"):
            self._spans[sensor][device] = _Span(*times)

    def namesake(self, sensor: str, device: str, time_us: int, ignored: Container[str]) -> str | None:
        """Notes a record. Returns another device that has fed its sensor since this one's last record.

        One that began after that record, and has sent several, may have stood in during a repair.
        """
        spans = self._spans[sensor]
        first_us, before_us, last_us = spans.get(device) or (time_us,) * 3
        if time_us > last_us:
            before_us, last_us = last_us, time_us
        spans[device] = _Span(min(first_us, time_us), before_us, last_us)
        self._unsaved.add((sensor, device))
        for other, span in spans.items():
            is_in_turn = (
                other != device and span.first_us < time_us and span.last_us >= min(before_us, time_us)
            )
            stood_in = before_us < span.first_us < span.last_us < time_us
            if is_in_turn and not stood_in and other not in ignored:
                return other
        return None

    def is_alone(self, sensor: str, device: str) -> bool:
        """Whether the sensor's last two records so far were both that device's. It notes nothing."""
        spans = self._spans[sensor]
        others = (span.last_us for other, span in spans.items() if other != device)
        return device in spans and max(others, default=0) < spans[device].before_us

    def save(self) -> None:
        rows = ((sensor, device, *self._spans[sensor][device]) for sensor, device in self._unsaved)
        self._db.executemany("REPLACE INTO devices VALUES (?, ?, ?, ?, ?)", rows)
        self._unsaved.clear()
