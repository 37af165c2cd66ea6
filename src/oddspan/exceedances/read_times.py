"""When each sensor was read, so that a gap in its readings is looked up and never remembered.

A row holds an hour's verdicts, and the set of all sensors that they read, by which a search passes over it.
"""

import sqlite3
import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import closing
from functools import lru_cache
from typing import Final

from msgspec import msgpack

from oddspan.exceedances.packing import bytes_of, set_in, unzipped

HOUR_MS: Final = 3_600_000
SCHEMA: Final = "CREATE TABLE read_times (hour INTEGER PRIMARY KEY, anyone BLOB, body BLOB);"


@lru_cache(4)
def _decoded(body: object) -> list[tuple[int, int]]:
    """Times in their order, each with the sensors that were read then."""
    groups = msgpack.decode(unzipped(body), type=list[tuple[bytes, list[int]]])
    sets = ((set_in(sensors), times_ms) for sensors, times_ms in groups)
    return sorted((time_ms, sensors) for sensors, times_ms in sets for time_ms in times_ms)


class ReadTimes:
    def __init__(self, db: sqlite3.Connection) -> None:
        self._db = db

    def add(self, hour: int, reads: Iterable[tuple[int, int]]) -> None:
        """Each is a time of that hour, and a set of sensors."""
        row = self._db.execute("SELECT body FROM read_times WHERE hour = ?", (hour,)).fetchone()
        at = defaultdict(int, _decoded(row[0]) if row else ())
        for time_ms, sensors in reads:
            at[time_ms] |= sensors
        anyone, groups = 0, defaultdict[int, list[int]](list)
        for time_ms, sensors in at.items():
            anyone |= sensors
            groups[sensors].append(time_ms)
        body = msgpack.encode([(bytes_of(sensors), times_ms) for sensors, times_ms in groups.items()])
        row = hour, zlib.compress(bytes_of(anyone)), zlib.compress(body)
        self._db.execute("REPLACE INTO read_times VALUES (?, ?, ?)", row)

    def nearest(self, sensors: int, time_ms: int, sign: int) -> Iterator[tuple[int, int]]:
        """When these were next read after that time, or with a `sign` of -1 last before it; and which."""
        query = "SELECT anyone, body FROM read_times WHERE hour "
        query += ">= ? ORDER BY hour" if sign > 0 else "<= ? ORDER BY hour DESC"
        with closing(self._db.execute(query, (time_ms // HOUR_MS,))) as rows:
            for anyone, body in rows:
                if not sensors & set_in(unzipped(anyone)):
                    continue
                for read_ms, read in _decoded(body)[::sign]:
                    if sign * (read_ms - time_ms) > 0 and (found := read & sensors):
                        yield read_ms, found
                        if not (sensors := sensors & ~found):
                            return
