"""Telling autumn's two hours apart in live records whose times name no offset.

A time has its second meaning if its sensor has had another record at the first, or if the first would be a
step back. But a new file may begin with records that an earlier one had, and those keep their meaning.
"""

import zlib
from itertools import groupby
from typing import Final

import numpy as np
from msgspec import Struct

from oddspan.site.formats.sources import Batch
from oddspan.site.formats.times import SECOND_US, Times

KEPT_ROWS: Final = 8
"""Of each time in a long file."""
LEAST_VALUES: Final = 3
"""Fewer may well be the same in both hours."""
_KEPT_US: Final = 30 * 86_400 * SECOND_US


class Trail(Struct, frozen=True):
    """What a logger has written so far."""

    last_us: int | None = None
    firsts: dict[int, dict[int, int]] = {}
    """Checksums of the first hour's rows, by their time and their last sensor."""

    def continued(
        self,
        batches: list[Batch],
        meanings: tuple[Times, Times],
        now_us: int,
        slack_us: int,
        long: bool,
        anew: bool,
    ) -> tuple[Times, "Trail"]:
        """With each row's time. Clocks may differ by `slack_us`. If `anew`, these rows begin a file."""
        (first, second), times = meanings, meanings[0].copy()
        if not len(doubtful := np.flatnonzero(first != second)):
            is_past = times[-1] - max(self.firsts, default=0) > _KEPT_US
            return times, Trail(int(times[-1]), {} if is_past else self.firsts)
        rows = [
            (int(sensors.max()), zlib.crc32(values.tobytes()))
            for each in batches
            for sensors, values in zip(*np.broadcast_arrays(each.sensors, each.values), strict=True)
        ]
        firsts, width = dict(self.firsts), batches[0].values.shape[1]
        for time_us, group in groupby(doubtful.tolist(), lambda index: int(first[index])):
            run, earlier = list(group), self.firsts.get(time_us, {})
            same = [earlier[sensor] == crc for sensor, crc in map(rows.__getitem__, run) if sensor in earlier]
            is_repeat = anew and all(same) and len(same) * width >= LEAST_VALUES
            own = firsts[time_us] = dict(firsts.get(time_us, {}))
            for index in run:
                (sensor, crc), before_us = rows[index], times[index - 1] if index else self.last_us
                if before_us is None:
                    is_later = now_us - second[index] <= slack_us
                else:
                    is_later = time_us <= before_us - slack_us * long or own.get(sensor, crc) != crc
                if is_later and not is_repeat and second[index] <= now_us + slack_us:
                    times[index] = second[index]
                elif sensor >= 0 and len(own) < KEPT_ROWS:
                    own.setdefault(sensor, crc)
        return times, Trail(int(times[-1]), firsts)
