"""Further records for a round that has one already, as after a logger's clock was set back.

Each is remembered for as long as its round's records are, so that it is judged once however often it comes.
So are the times of a fast logger's *spare* records, which no round takes, or their repeats would seem new. A
logger is fast if it has many spares in a round, or any in two rounds running. So a *lone* spare waits for the
next round, and is a rival unless its logger proves fast. `peaks.py` holds them all against the limits.
"""

import sqlite3
from collections.abc import Iterator
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.feed.spool import Layer

MOST_LONE: Final = 4
"""Each costs a late verdict, and a logger that an event has woken may write thousands in one round."""

Ints = NDArray[np.int64]


def gaps_us(times: Ints, sensors: Ints, last_us: Ints) -> Ints:
    """How long after its sensor's one before each record was taken. It updates each sensor's `last_us`."""
    order, gaps = np.argsort(sensors, kind="stable"), np.zeros(len(times), np.int64)
    times, sensors = times[order], sensors[order]
    firsts = np.diff(sensors, prepend=-1) > 0
    gaps[order] = times - np.where(firsts, last_us[sensors], np.roll(times, 1))
    last_us[sensors[firsts]] = times[np.roll(firsts, -1)]
    return gaps


def latest_us(db: sqlite3.Connection, layer: int, width: int) -> Ints:
    """The time of each column's latest record, for at least so many."""
    (body,) = db.execute("SELECT times FROM latest WHERE layer = ?", (layer,)).fetchone() or (b"",)
    stored = np.frombuffer(body, "<i8")
    return np.pad(stored, (0, max(0, width - len(stored))))


def behind(
    db: sqlite3.Connection, layer: int, times: Ints, sensors: Ints, is_a_tail: bool
) -> NDArray[np.bool_]:
    """Which records came after a later one of their sensor. It stores each sensor's latest time.

    That of a tail is kept apart, as the records that it has passed came before it.
    """
    key = layer + len(Layer) * is_a_tail
    latest = latest_us(db, key, sensors.max() + 1)
    found, order = times < latest[sensors], np.argsort(sensors, kind="stable")
    if is_a_tail:
        found |= times < latest_us(db, layer, len(latest))[sensors]
    keys = (sensors * len(times) + np.unique(times, return_inverse=True)[1])[order]
    found[order] |= keys < np.maximum.accumulate(keys)
    np.maximum.at(latest, sensors, times)
    db.execute("REPLACE INTO latest VALUES (?, ?)", (key, latest.tobytes()))
    return np.asarray(found)


def begin_tail(db: sqlite3.Connection) -> None:
    """It may lie before the earlier ones."""
    db.execute("DELETE FROM latest WHERE layer >= ?", (len(Layer),))


class Spares:
    """Of one round: the sensors that have any, and all their times, as offsets from the round's."""

    def __init__(self, db: sqlite3.Connection, place: int, layer: int) -> None:
        self._db, self._key = db, (place, layer)
        sql = "SELECT sensors, offsets FROM spares WHERE place = ? AND layer = ?"
        sensors, offsets = db.execute(sql, self._key).fetchone() or (b"", b"")
        self.sensors, self._offsets = np.frombuffer(sensors, "<i4"), np.frombuffer(offsets, "<f4")

    def has(self, sensors: Ints, offsets: NDArray[np.float32]) -> NDArray[np.bool_]:
        return np.isin(sensors, self.sensors) & np.isin(offsets, self._offsets)

    def are_fast(self, sensors: Ints) -> NDArray[np.bool_]:
        place, layer = self._key
        return np.isin(sensors, np.intersect1d(self.sensors, Spares(self._db, place - 1, layer).sensors))

    def add(self, sensors: Ints, records: NDArray[np.void], now_s: float) -> None:
        place, layer = self._key
        if layer == Layer.READINGS:
            fast = Spares(self._db, place - 1, layer).sensors
            lone = ~np.isin(sensors, fast)
            keep(self._db, layer, place, sensors[lone], records[lone], now_s, lone=True)
        self.sensors = np.union1d(self.sensors, sensors).astype("<i4")
        self._offsets = np.union1d(self._offsets, records["offset_s"])
        row = *self._key, self.sensors.tobytes(), self._offsets.tobytes()
        self._db.execute("REPLACE INTO spares VALUES (?, ?, ?, ?)", row)


def keep(
    db: sqlite3.Connection,
    layer: int,
    place: int,
    sensors: Ints,
    records: NDArray[np.void],
    now_s: float,
    lone: bool = False,
) -> None:
    fields = (records[each].tolist() for each in ("value", "label", "celsius", "offset_s"))
    rows = ((place, layer, now_s, lone, *own) for own in zip(sensors.tolist(), *fields, strict=True))
    columns = "place, layer, came_s, lone, sensor, value, label, celsius, offset_s"
    sql = f"INSERT INTO rivals ({columns}) VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)"
    db.executemany(
        f"{sql} ON CONFLICT (place, sensor, layer, value) DO UPDATE SET lone = lone AND excluded.lone", rows
    )


def settle_lone(db: sqlite3.Connection, place: int, came_s: float, most: int) -> bool:
    """Those of earlier rounds than this, and those that had come by then. Returns whether there were any."""
    waiting = "came_s IS NOT NULL AND lone AND (place < ? OR came_s <= ?)"
    sql = f"SELECT DISTINCT place FROM rivals INDEXED BY unsettled WHERE {waiting} LIMIT ?"
    places = db.execute(sql, (place, came_s, most)).fetchall()
    for (own,) in places:
        beside = (Spares(db, each, Layer.READINGS).sensors for each in (own - 1, own + 1))
        fast = [(own, sensor) for sensors in beside for sensor in sensors.tolist()]
        sql = "SELECT place, sensor FROM rivals WHERE place = ? AND lone GROUP BY sensor HAVING count(*) > ?"
        fast += db.execute(sql, (own, MOST_LONE))
        db.executemany("DELETE FROM rivals WHERE place = ? AND sensor = ? AND lone", fast)
        db.execute("UPDATE rivals SET lone = 0 WHERE place = ?", (own,))
    return bool(places)


class Rivals(NamedTuple):
    """For one verdict."""

    place: int
    values: dict[tuple[int, int], tuple[float, int]]
    """By sensor and layer, each with its label."""
    offsets_s: dict[int, float]
    """By sensor, when its reading was taken. Those of 0.5.0 lack that."""
    keys: list[int]

    def judged(self, db: sqlite3.Connection, digest: bytes) -> None:
        sql = "UPDATE rivals SET came_s = NULL, verdict = ? WHERE rowid = ?"
        db.executemany(sql, [(digest, key) for key in self.keys])


def due(db: sqlite3.Connection, head: int, came_s: float, most: int) -> Iterator[Rivals]:
    """Some of those that had come by then, once their rounds' own records have been judged."""
    unjudged = "FROM rivals INDEXED BY waiting WHERE came_s IS NOT NULL AND NOT lone AND place"
    closed = "NOT EXISTS (SELECT 1 FROM rounds WHERE rounds.place = rivals.place AND opened_s IS NOT NULL)"
    ripe = f"HAVING min(came_s) <= ? AND {closed}"
    sql = f"SELECT place {unjudged} < ? GROUP BY place {ripe} ORDER BY place LIMIT ?"
    for (place,) in db.execute(sql, (head, came_s, most)).fetchall():
        fields = "min(rowid), sensor, layer, value, label, celsius, offset_s"
        sql = f"SELECT {fields} {unjudged} = ? GROUP BY sensor, layer"
        rows = db.execute(sql, (place,)).fetchall()
        values = {(sensor, layer): (value, label) for _, sensor, layer, value, label, *_ in rows}
        for _, sensor, layer, _, _, celsius, _ in rows:
            if layer == Layer.READINGS and celsius is not None:
                values[sensor, Layer.TEMPERATURES] = celsius, 0
        offsets_s = {row[1]: row[-1] for row in rows if row[2] == Layer.READINGS and row[-1] is not None}
        yield Rivals(place, values, offsets_s, [row[0] for row in rows])
