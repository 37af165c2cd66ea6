"""Numbers in a readings file that are no readings: markers such as -9999, and those outside a `range`."""

from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import suppress
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.site.settings import USUAL_MARKERS, ReadingsSettings, how_to_add

NEAR: Final = 10
"""Values within this much of a marker's number can show that the readings pass through it."""


class Markers:
    """Those that the site lists as `missing`, and the usual ones of which it says nothing.

    A large site reads 999.0 now and then, but no more often than 998.9 or 999.1. So a usual marker is in
    doubt if its channel has it over twice as often as any value near it, as when there is none near it.
    """

    def __init__(self, stated: ReadingsSettings) -> None:
        self._stated, numbers = stated, []
        for each in stated.missing or ():
            with suppress(ValueError, OverflowError), np.errstate(over="ignore"):
                numbers += [float(each), float(np.float32(each))]  # It may have been stored in 32 bits.
        self._numbers = numbers
        self._counts: dict[tuple[float, int], Counter[float]] = defaultdict(Counter)
        """By marker and channel, of each value near it."""
        self._first_rows: dict[tuple[float, int], int] = {}

    def blanked(self, values: NDArray[np.float64]) -> NDArray[np.float64]:
        return np.where(np.isin(values, self._numbers), np.nan, values) if self._numbers else values

    def see(self, values: NDArray[np.float64], channels: NDArray[np.int32], rows: NDArray[np.uint32]) -> None:
        """Takes values that are `blanked`, and within their range."""
        large = np.abs(values) >= min(map(abs, USUAL_MARKERS)) - NEAR
        values, channels, rows = values[large], channels[large], rows[large]
        for marker in self._stated.doubted:
            (near,) = np.nonzero(np.abs(values - marker) <= max(NEAR, abs(marker) / 1000))
            for channel in np.unique(channels[near]).tolist():
                own = near[channels[near] == channel]
                self._counts[marker, channel].update(values[own].round(3).tolist())
                for row in rows[own][values[own].round(3) == marker][:1].tolist():
                    self._first_rows.setdefault((marker, channel), row)

    def refuse_doubted(self, error: Callable[[int, str], UserError]) -> None:
        doubted: dict[float, int] = {}
        for (marker, channel), row in sorted(self._first_rows.items(), key=lambda each: each[1]):
            counts = self._counts[marker, channel]
            if counts[marker] > 2 * max((counts[each] for each in counts.keys() - USUAL_MARKERS), default=0):
                doubted.setdefault(marker, row)
        for marker, row in doubted.items():
            cures = (
                how_to_add(self._stated, missing=[*doubted]),
                how_to_add(self._stated, not_missing=[marker]),
            )
            raise error(row, f"{marker:g} may mark no value; {cures[0]}; if it is a reading, {cures[1]}")
