"""Further records for a round that has one already, as after a logger's clock was set back.

Each is remembered for as long as its round's records are, so that it is judged once however often it comes.
So are the times of a fast logger's *spare* records, which no round takes, or their repeats would seem new.
"""

import sqlite3
from collections.abc import Iterable, Iterator

import numpy as np
from numpy.typing import NDArray

Ints = NDArray[np.int64]


def returning(times: Ints, sensors: Ints, last_us: Ints) -> NDArray[np.bool_]:
    """Which records have another time than their sensor's one before. It updates each sensor's `last_us`.

    The others are no rivals: their logger is merely faster than its times are fine.
    """
    order, found = np.argsort(sensors, kind="stable"), np.zeros(len(times), bool)
    times, sensors = times[order], sensors[order]
    firsts = np.diff(sensors, prepend=-1) > 0
    found[order] = times != np.where(firsts, last_us[sensors], np.roll(times, 1))
    last_us[sensors[firsts]] = times[np.roll(firsts, -1)]
    return found


def behind(db: sqlite3.Connection, layer: int, times: Ints, sensors: Ints) -> NDArray[np.bool_]:
    """Which records came after a later one of their sensor. It stores each sensor's latest time."""
    (body,) = db.execute("SELECT times FROM latest WHERE layer = ?", (layer,)).fetchone() or (b"",)
    stored = np.frombuffer(body, "<i8")
    latest = np.pad(stored, (0, max(0, sensors.max() + 1 - len(stored))))
    found, order = times < latest[sensors], np.argsort(sensors, kind="stable")
    keys = (sensors * len(times) + np.unique(times, return_inverse=True)[1])[order]
    found[order] |= keys < np.maximum.accumulate(keys)
    np.maximum.at(latest, sensors, times)
    db.execute("REPLACE INTO latest VALUES (?, ?)", (layer, latest.tobytes()))
    return np.asarray(found)


class Spares:
    """Of one round: the sensors that have any, and all their times, as offsets from the round's."""

    def __init__(self, db: sqlite3.Connection, place: int, layer: int) -> None:
        self._db, self._key = db, (place, layer)
        sql = "SELECT sensors, offsets FROM spares WHERE place = ? AND layer = ?"
        sensors, offsets = db.execute(sql, self._key).fetchone() or (b"", b"")
        self._sensors, self._offsets = np.frombuffer(sensors, "<i4"), np.frombuffer(offsets, "<f4")

    def has(self, sensors: Ints, offsets: NDArray[np.float32]) -> NDArray[np.bool_]:
        return np.isin(sensors, self._sensors) & np.isin(offsets, self._offsets)

    def add(self, sensors: Ints, offsets: NDArray[np.float32]) -> None:
        self._sensors = np.union1d(self._sensors, sensors).astype("<i4")
        self._offsets = np.union1d(self._offsets, offsets)
        row = *self._key, self._sensors.tobytes(), self._offsets.tobytes()
        self._db.execute("REPLACE INTO spares VALUES (?, ?, ?, ?)", row)


def keep(db: sqlite3.Connection, layer: int, records: Iterable[tuple[int, int, float]], now_s: float) -> None:
    """Each record is its place, its sensor and its value."""
    rows = ((*each, layer, now_s) for each in records)
    db.executemany("INSERT OR IGNORE INTO rivals VALUES (?, ?, ?, ?, ?)", rows)


def due(
    db: sqlite3.Connection, head: int, came_s: float, most: int
) -> Iterator[tuple[int, dict[tuple[int, int], float]]]:
    """Takes some of those that had come by then: by place, one value for each sensor and layer."""
    unjudged = "FROM rivals INDEXED BY waiting WHERE came_s IS NOT NULL AND place"
    sql = f"SELECT place {unjudged} < ? GROUP BY place HAVING min(came_s) <= ? ORDER BY place LIMIT ?"
    for (place,) in db.execute(sql, (head, came_s, most)).fetchall():
        sql = f"SELECT min(rowid), sensor, layer, value {unjudged} = ? GROUP BY sensor, layer"
        rows = db.execute(sql, (place,)).fetchall()
        db.executemany("UPDATE rivals SET came_s = NULL WHERE rowid = ?", [row[:1] for row in rows])
        yield place, {(sensor, layer): value for _, sensor, layer, value in rows}
