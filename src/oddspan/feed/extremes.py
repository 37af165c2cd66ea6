"""Each sensor's lowest and highest value among the records that their round has not taken.

They are raw, and go by the baseline of the round's own record. Each keeps the temperature that came with it.
One that had none goes by its round's, whenever that comes.
"""

import sqlite3
from typing import Final

import numpy as np
from numpy.typing import NDArray

Sides = NDArray[np.float64]
"""By side, the low one first, and by column. NaN stands for none."""
_ROW: Final = np.dtype([("column", "<i4"), ("sides", "<f8", 2)])


def pack_sides(sides: Sides, columns: NDArray[np.int64] | None = None) -> bytes:
    """They may be only those of some `columns`."""
    rows = np.zeros(len(own := np.flatnonzero(~(np.isnan(sides[0]) & np.isnan(sides[1])))), _ROW)
    rows["column"], rows["sides"] = own if columns is None else columns[own], sides.T[own]
    return rows.tobytes()


def unpack_sides(body: bytes, width: int) -> Sides:
    sides, rows = np.full((2, width), np.nan), np.frombuffer(body, _ROW)
    sides[:, rows["column"]] = rows["sides"].T
    return sides


def extremes_at(db: sqlite3.Connection, place: int, width: int) -> tuple[Sides, Sides]:
    """The values, and their own temperatures."""
    values, celsius = _stored(db, place)
    return unpack_sides(values, width), unpack_sides(celsius, width)


def _stored(db: sqlite3.Connection, place: int) -> tuple[bytes, bytes]:
    return db.execute("SELECT extremes, celsius FROM peaks WHERE place = ?", (place,)).fetchone() or (
        b"",
        b"",
    )


def take_out(
    db: sqlite3.Connection, place: int, width: int, columns: NDArray[np.int64]
) -> tuple[Sides, Sides]:
    """Those of these columns, which then have none."""
    values, celsius = extremes_at(db, place, width)
    found = values[:, columns], celsius[:, columns]
    values[:, columns] = celsius[:, columns] = np.nan
    row = pack_sides(values), pack_sides(celsius), place
    db.execute("UPDATE peaks SET extremes = ?, celsius = ? WHERE place = ?", row)
    return found


def keep_far(
    db: sqlite3.Connection,
    place: int,
    slopes: NDArray[np.float64],
    columns: NDArray[np.int64],
    records: NDArray[np.void],
    revisions: NDArray[np.int64],
    now_s: float,
) -> None:
    """Each sensor's lowest and highest under each of their `revisions`, for `far_peaks.py`."""
    own = np.flatnonzero((revisions >= 0) & ~np.isnan(records["value"]))
    ranks = records["value"] - slopes * np.nan_to_num(records["celsius"])
    groups = (revisions * (columns.max() + 1) + columns) * 2 + np.isnan(records["celsius"])
    own = own[np.lexsort((ranks[own], groups[own]))]
    own = own[(np.diff(groups[own], prepend=-1) != 0) | (np.diff(groups[own], append=-1) != 0)]
    fields = (records[each][own].tolist() for each in ("offset_s", "value", "label", "celsius"))
    rows = ((place, *each, now_s) for each in zip(columns[own].tolist(), *fields, strict=True))
    db.executemany("INSERT OR IGNORE INTO far_peaks VALUES (?, ?, ?, ?, ?, ?, ?, NULL)", rows)


def widen(
    db: sqlite3.Connection,
    place: int,
    slopes: NDArray[np.float64],
    columns: NDArray[np.int64],
    records: NDArray[np.void],
    now_s: float,
) -> None:
    """`slopes` has each record's `per_kelvin`, which says which of a sensor's records lies furthest out."""
    stored = [np.frombuffer(each, _ROW) for each in _stored(db, place)]
    used = np.union1d(stored[0]["column"], columns)
    values, celsius = both = np.full((2, 2, len(used)), np.nan)
    for sides, rows in zip(both, stored, strict=True):
        sides[:, np.searchsorted(used, rows["column"])] = rows["sides"].T
    slots, per_kelvin = np.searchsorted(used, columns), np.zeros(len(used))
    per_kelvin[slots] = slopes
    # A record without a temperature is ranked as if it had that of the sensor's others.
    usual = np.fmax(celsius[0], celsius[1])
    np.fmax.at(usual, slots, records["celsius"])
    usual[np.isnan(usual)] = 0
    ranks = records["value"] - slopes * np.where(
        np.isnan(records["celsius"]), usual[slots], records["celsius"]
    )
    former, is_wider = values - per_kelvin * np.where(np.isnan(celsius), usual, celsius), False
    for side, sign in enumerate((-1, 1)):
        before = sign * former[side]
        furthest = before.copy()
        np.fmax.at(furthest, slots, sign * ranks)
        if (new := (sign * ranks == furthest[slots]) & (furthest != before)[slots]).any():
            values[side, slots[new]] = records["value"][new]
            celsius[side, slots[new]], is_wider = records["celsius"][new], True
    if is_wider:
        sql = (
            "INSERT INTO peaks (place, came_s, extremes, celsius) VALUES (?1, ?2, ?3, ?4) ON CONFLICT (place)"
        )
        sql += " DO UPDATE SET came_s = coalesce(came_s, ?2), extremes = ?3, celsius = ?4"
        db.execute(sql, (place, now_s, pack_sides(values, used), pack_sides(celsius, used)))
