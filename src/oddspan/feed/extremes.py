"""Each sensor's lowest and highest value among the records that their round has not taken.

They are raw, as the round's own records are, so they mean the same whenever its temperatures come.
"""

import sqlite3
from typing import Final

import numpy as np
from numpy.typing import NDArray

Sides = NDArray[np.float64]
"""By side, the low one first, and by column. NaN stands for none."""
_ROW: Final = np.dtype([("column", "<i4"), ("sides", "<f8", 2)])


def pack_sides(sides: Sides) -> bytes:
    rows = np.zeros(len(columns := np.flatnonzero(~np.isnan(sides).all(axis=0))), _ROW)
    rows["column"], rows["sides"] = columns, sides.T[columns]
    return rows.tobytes()


def unpack_sides(body: bytes, width: int) -> Sides:
    sides, rows = np.full((2, width), np.nan), np.frombuffer(body, _ROW)
    sides[:, rows["column"]] = rows["sides"].T
    return sides


def extremes_at(db: sqlite3.Connection, place: int, width: int) -> Sides:
    (body,) = db.execute("SELECT extremes FROM peaks WHERE place = ?", (place,)).fetchone() or (b"",)
    return unpack_sides(body, width)


def widen(
    db: sqlite3.Connection,
    place: int,
    width: int,
    columns: NDArray[np.int64],
    values: NDArray[np.float64],
    now_s: float,
) -> None:
    sides = extremes_at(db, place, width)
    before = sides.copy()
    np.fmin.at(sides[0], columns, values)
    np.fmax.at(sides[1], columns, values)
    if not np.array_equal(sides, before, equal_nan=True):
        sql = "INSERT INTO peaks (place, came_s, extremes) VALUES (?1, ?2, ?3) ON CONFLICT (place)"
        sql += " DO UPDATE SET came_s = coalesce(came_s, ?2), extremes = ?3"
        db.execute(sql, (place, now_s, pack_sides(sides)))
