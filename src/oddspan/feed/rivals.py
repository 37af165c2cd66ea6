"""Further records for a time that has one already, as after a logger's clock was set back.

Each is remembered for as long as its round's records are, so that it is judged once however often it comes.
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
