"""Numbers in a readings file that are no readings: markers such as -9999, and those outside a `range`."""

from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import suppress
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.settings.schema import USUAL_MARKERS, ReadingsSettings, how_to_add

NEAR: Final = 10
"""Values within this much of a marker's number can show that the readings pass through it."""
AROUND: Final = 0.1
"""So can one sensor's values on both sides of it, within this share of it."""


class Markers:
    """Those that the site lists as `missing`, and the usual ones of which it says nothing.

    A large site reads 999.0 now and then, but no more often than 998.9 or 999.1. So a usual marker is in
    doubt if its channel has it over twice as often as any value near it, as when there is none near it.
    """

    def __init__(self, stated: ReadingsSettings, channel_of: NDArray[np.int32]) -> None:
        self._stated, numbers = stated, []
        for each in stated.missing or ():
            with suppress(ValueError, OverflowError), np.errstate(over="ignore"):
                numbers += [float(each), float(np.float32(each))]  # It may have been stored in 32 bits.
        self._numbers, self._channel_of = numbers, channel_of
        self._counts: dict[tuple[float, int], Counter[float]] = defaultdict(Counter)
        """By marker and channel, of each value near it."""
        self._first_rows: dict[tuple[float, int], int] = {}
        """By marker and sensor."""
        self._sides = {marker: np.zeros((len(channel_of), 2), bool) for marker in stated.doubted}
        """Whether each sensor has a value just below it, and one just above."""

    def blanked(self, values: NDArray[np.float64]) -> NDArray[np.float64]:
        return np.where(np.isin(values, self._numbers), np.nan, values) if self._numbers else values

    def see(self, values: NDArray[np.float64], sensors: NDArray[np.int64], rows: NDArray[np.uint32]) -> None:
        """Takes values that are `blanked`, and within their range."""
        large = np.flatnonzero(np.abs(values) >= (1 - AROUND) * min(map(abs, USUAL_MARKERS)))
        values, sensors, rows = values[large].round(3), sensors[large], rows[large]
        channels, least, most = (
            self._channel_of[sensors],
            values.min(initial=np.inf),
            values.max(initial=-np.inf),
        )
        for marker in self._stated.doubted:
            if max(least - marker, marker - most) > max(NEAR, AROUND * abs(marker)):
                continue
            gaps = np.abs(values - marker)
            (near,) = np.nonzero(gaps <= max(NEAR, abs(marker) / 1000))
            for channel in np.unique(channels[near]).tolist():
                found, counts = np.unique(values[near[channels[near] == channel]], return_counts=True)
                self._counts[marker, channel].update(dict(zip(found.tolist(), counts.tolist(), strict=True)))
            for index in near[gaps[near] == 0].tolist():
                self._first_rows.setdefault((marker, int(sensors[index])), int(rows[index]))
            (around,) = np.nonzero(gaps <= AROUND * abs(marker))
            around = around[~np.isin(values[around], USUAL_MARKERS)]
            self._sides[marker][sensors[around], (values[around] > marker).astype(int)] = True

    def in_doubt(self) -> dict[tuple[float, int], int]:
        """By marker and channel, the first row of each that is in doubt so far."""
        doubted: dict[tuple[float, int], int] = {}
        for (marker, sensor), row in sorted(self._first_rows.items(), key=lambda each: each[1]):
            counts = self._counts[key := (marker, int(self._channel_of[sensor]))]
            passes_through = int(self._sides[marker][sensor].all())
            usual = max((counts[each] for each in counts.keys() - USUAL_MARKERS), default=passes_through)
            if counts[marker] > 2 * usual:
                doubted.setdefault(key, row)
        return doubted

    def doubt(self, marker: float, doubted: list[float]) -> str:
        cures = how_to_add(self._stated, missing=doubted), how_to_add(self._stated, not_missing=[marker])
        return f"{marker:g} may mark no value; {cures[0]}; if it is a reading, {cures[1]}"

    def refuse_doubted(self, error: Callable[[int, str], UserError]) -> None:
        for (marker, _), row in (doubted := self.in_doubt()).items():
            raise error(row, self.doubt(marker, [*dict(doubted.keys())]))
