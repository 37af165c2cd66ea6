"""Records that are dated ahead. They are held, and so is each repeat, though its time has come by then.

A record is a sensor, a time and a value, whichever file or message brings it. A corrected logger may send the
very same one truly. Nothing tells that from a repeat, so an operator can release it.
"""

import hashlib
import sqlite3
from collections.abc import Sequence
from enum import IntEnum
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.readings.times import SECOND_US, Times, as_datetime
from oddspan.settings.schema import how_to_set

AHEAD_US: Final = 300 * SECOND_US
"""A logger's clock may be so far ahead. One record from further on would make all that follow late."""
_AHEAD: Final = f"lies ahead of this machine's clock; set the logger's clock, or {how_to_set('time_zone')}"
_REPEAT: Final = "has the very values that came when it lay ahead; if they are true, release them"
WAITS: Final = "waits for earlier lines that are read again"

Ints = NDArray[np.int64]


class Remembered(IntEnum):
    """Why the table `ahead` has a row."""

    HELD = 0
    STALE = 1
    """Its lines are being read again, which gives a new row if they still lie ahead."""
    DROPPED = 2


class AheadRecords(NamedTuple):
    """For lines that came at one time."""

    db: sqlite3.Connection
    came_us: int
    is_again: bool
    is_released: bool
    overtakes: bool
    """Earlier lines are yet to be read, or read again with the sensors that a revision has added."""

    def unfit(
        self,
        layer: int,
        names: Sequence[str],
        sensors: Ints,
        times: Times,
        values: NDArray[np.float64],
        lines: Ints,
    ) -> dict[int, str]:
        """The lines to hold, each with its cause. A line is a repeat if all its readings are."""
        ahead = times > self.came_us + AHEAD_US
        span = (int(times.min(initial=2**62)), int(times.max(initial=0)))
        sql = "SELECT time_us, keys FROM ahead WHERE time_us BETWEEN ? AND ? AND layer = ? AND state != ?"
        ignored = Remembered.STALE if self.is_again else -1
        kept = [] if self.is_released else self.db.execute(sql, (*span, layer, ignored)).fetchall()
        if not (kept or ahead.any()):
            return {}
        valued, keys = (sensors >= 0) & ~np.isnan(values), _keys(names, sensors, times, values)
        is_known = np.isin(keys, np.frombuffer(b"".join(each for _, each in kept), "<u8"))
        repeats = valued & ~ahead & ~np.isin(lines, lines[valued & ~is_known])
        if len(new := np.flatnonzero(ahead & valued)):
            new = new[np.argsort(times[new], kind="stable")]
            own, starts = np.unique(times[new], return_index=True)
            parts = zip(own.tolist(), np.split(keys[new], starts[1:]), strict=True)
            rows = ((time_us, layer, self.came_us, part.tobytes()) for time_us, part in parts)
            self.db.executemany(f"INSERT INTO ahead VALUES (?, ?, ?, ?, {Remembered.HELD})", rows)
        found: dict[int, str] = {}
        for line in lines[valued & is_known & ~ahead].tolist() if self.overtakes else ():
            found[line] = WAITS
        for chosen, cause in (repeats, _REPEAT), (ahead, _AHEAD):
            for line, time_us in dict(
                zip(lines[chosen].tolist(), times[chosen].tolist(), strict=True)
            ).items():
                found[line] = f"the time {as_datetime(time_us):%F %T} UTC {cause}"
        return found


def _keys(
    names: Sequence[str], sensors: Ints, times: Times, values: NDArray[np.float64]
) -> NDArray[np.uint64]:
    """Eight bytes for each record. A sensor goes by its name, as a restore can give its number to another."""
    own, rows = np.unique(sensors, return_inverse=True)
    digests = b"".join(hashlib.sha256(names[each].encode()).digest()[:24] for each in own.tolist())
    salt, first, second = np.frombuffer(digests, "<u8").reshape(-1, 3)[rows].T
    bits = np.ascontiguousarray(values + 0.0, "<f8").view("<u8").byteswap()
    return np.asarray(salt + bits * (first | 1) + times.astype("<u8") * (second | 1), "<u8")
