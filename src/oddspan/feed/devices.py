"""Which device has sent a sensor's records. A LoRaWAN server lets two devices have one name.

A device that takes another's place is welcome. If two send in turn, nothing says which is the sensor, and a
round would take the nearer record of either. So their records are held, and the sensor is `unreached`.
"""

from collections.abc import Container, Iterable

from oddspan.feed.spool import FeedSpool


class Devices:
    def __init__(self, spool: FeedSpool) -> None:
        self._db = spool.db

    def namesake(
        self, sensors: Iterable[str], device: str, time_us: int, ignored: Container[str]
    ) -> str | None:
        """Notes a record. Returns another device that has fed these sensors since this one's last record."""
        found = None
        for sensor in sensors:
            sql = "SELECT device, first_us, before_us, last_us FROM devices WHERE sensor = ?"
            spans = {row[0]: row[1:] for row in self._db.execute(sql, (sensor,))}
            first_us, before_us, last_us = spans.pop(device, (time_us,) * 3)
            if time_us > last_us:
                before_us, last_us = last_us, time_us
            row = sensor, device, min(first_us, time_us), before_us, last_us
            self._db.execute("REPLACE INTO devices VALUES (?, ?, ?, ?, ?)", row)
            since_us = min(before_us, time_us)
            for other, (begun_us, _, ended_us) in spans.items():
                if begun_us < time_us and ended_us >= since_us and other not in ignored:
                    found = other
        return found
