"""Telling autumn's two hours apart in live records whose times name no offset.

A time has its second meaning if its sensor has had another record at the first, or if the first would be a
step back. But a new file may begin with records that an earlier one had, and those keep their meaning.

A held line is read again without its neighbours, so it keeps what they have shown, as its *bearing*.
"""

import zlib
from collections.abc import Mapping, Sequence
from itertools import groupby
from typing import Final, NamedTuple

import numpy as np
from msgspec import Struct

from oddspan.site.formats.sources import Batch
from oddspan.site.formats.times import SECOND_US, Times

KEPT_ROWS: Final = 8
"""Of each time in a long file."""
LEAST_VALUES: Final = 3
"""Fewer may well be the same in both hours."""
_LINE: Final = -2
"""For the checksum of a wide row's text, by which it is known though another roster reads other columns."""
_KEPT_US: Final = 30 * 86_400 * SECOND_US


class Bearing(NamedTuple):
    time_us: int
    is_own: bool
    """If the line's own time could not be read, this is the last that was read before it."""


Bearings = Mapping[int, Bearing]
"""By row."""
NO_BEARINGS: Final[Bearings] = {}


def bearings_of(rows: Sequence[int], times: Mapping[int, int], before_us: int, earlier: Bearings) -> Bearings:
    """Of held rows, among those that have been given `times` and follow a record of `before_us`."""
    found = {}
    for row in sorted({*rows, *times}):
        before_us = times.get(row, before_us)
        own = Bearing(before_us, row in times)
        found[row] = own if own.is_own else earlier.get(row, own)
    return {row: found[row] for row in rows if found[row].time_us}


class Trail(Struct, frozen=True):
    """What a logger has written so far."""

    last_us: int | None = None
    firsts: dict[int, dict[int, int]] = {}
    """Checksums of the first hour's rows, by their time and their last sensor, or _LINE."""

    def continued(
        self,
        batches: list[Batch],
        meanings: tuple[Times, Times],
        now_us: int,
        slack_us: int,
        wide: Sequence[str] | None,
        anew: bool,
        bearings: Bearings,
    ) -> tuple[Times, "Trail"]:
        """With each row's time. Clocks may differ by `slack_us`. If `anew`, these rows begin a file.

        `wide` has the rows' lines, unless they are a long table's.
        """
        (first, second), times = meanings, meanings[0].copy()
        if not len(doubtful := np.flatnonzero(first != second)):
            is_past = times[-1] - max(self.firsts, default=0) > _KEPT_US
            return times, Trail(int(times[-1]), {} if is_past else self.firsts)
        rows = [
            (int(sensors.max()), zlib.crc32(values.tobytes()))
            for each in batches
            for sensors, values in zip(*np.broadcast_arrays(each.sensors, each.values), strict=True)
        ]
        numbers = [int(row) for each in batches for row in each.rows]
        firsts, width = dict(self.firsts), batches[0].values.shape[1]
        for time_us, group in groupby(doubtful.tolist(), lambda index: int(first[index])):
            run, earlier = list(group), self.firsts.get(time_us, {})
            texts = {index: zlib.crc32(wide[index].strip().encode()) for index in run} if wide else {}
            for index in (index for index, crc in texts.items() if crc == earlier.get(_LINE)):
                rows[index] = max(earlier.items())
            same = [earlier[sensor] == crc for sensor, crc in map(rows.__getitem__, run) if sensor in earlier]
            is_repeat = anew and all(same) and len(same) * width >= LEAST_VALUES
            own = firsts[time_us] = dict(firsts.get(time_us, {}))
            for index in run:
                (sensor, crc), before_us = rows[index], times[index - 1] if index else self.last_us
                kept_us, is_own = bearings.get(numbers[index], (0, False))
                if 0 < kept_us <= second[index]:  # A later one is from before `time_zone` was revised.
                    before_us = max(before_us or 0, kept_us)
                if is_own and kept_us in (time_us, second[index]):
                    is_later = kept_us > time_us
                elif before_us is None:
                    is_later = now_us - second[index] <= slack_us
                else:
                    is_later = time_us <= before_us - slack_us * (wide is None)
                is_later |= own.get(sensor, crc) != crc
                if is_later and not is_repeat and second[index] <= now_us + slack_us:
                    times[index] = second[index]
                elif sensor >= 0 and len(own) < KEPT_ROWS:
                    own.setdefault(sensor, crc)
                    if wide:
                        own.setdefault(_LINE, texts[index])
        return times, Trail(int(times[-1]), firsts)
