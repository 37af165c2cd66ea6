"""Numbers such as -9999, which a logger writes where it has no value."""

import json
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Final

import numpy as np
from numpy.typing import ArrayLike, NDArray

from oddspan.errors import UserError
from oddspan.site.settings import how_to_set

_SIZES: Final = (999, 999.9, 999.99, 6999, 7999, 9999, 9999.9, 9999.99, 99_999, 999_999)
USUAL: Final = np.array([*_SIZES, *np.negative(_SIZES), -32_768])
NEAR: Final = 0.1
"""Only values within this share of a marker's number can show that it is a reading among others."""


def _in_both_widths(numbers: ArrayLike) -> NDArray[np.float64]:
    """A marker such as -999.9 is another number once it has been stored in 32 bits."""
    with np.errstate(over="ignore"):
        return np.append(np.asarray(numbers, np.float64), np.asarray(numbers, np.float32))


class Markers:
    """Those that the site lists as `missing`. Unless that is empty, the usual ones are looked out for too."""

    def __init__(self, missing: Sequence[str | float] | None, channels: int) -> None:
        self._missing, numbers = missing, []
        for each in missing or ():
            with suppress(ValueError, OverflowError):
                numbers.append(float(each))
        self._numbers = _in_both_widths(numbers)
        self._low, self._high = (np.full((len(USUAL), channels), end) for end in (np.inf, -np.inf))
        """Of the other values that are near each usual marker."""
        self._first_rows: dict[tuple[int, int], int] = {}

    def blanked(self, values: NDArray[np.float64]) -> NDArray[np.float64]:
        return np.where(np.isin(values, self._numbers), np.nan, values) if self._missing else values

    def see(
        self, values: NDArray[np.float64], channels: NDArray[np.int32], row_of: Callable[[int], int]
    ) -> None:
        """Takes values that are `blanked`."""
        if self._missing == []:
            return
        (large,) = np.nonzero(np.abs(values) >= (1 - NEAR) * min(_SIZES))
        values, channels = values[large], channels[large]
        usual = np.isin(values, _in_both_widths(USUAL))
        for marker, number in enumerate(USUAL):
            near = ~usual & (np.abs(values - number) <= NEAR * abs(number))
            np.minimum.at(self._low[marker], channels[near], values[near])
            np.maximum.at(self._high[marker], channels[near], values[near])
        for index in np.flatnonzero(usual).tolist():
            marker = int(np.abs(USUAL - values[index]).argmin())
            self._first_rows.setdefault((marker, int(channels[index])), row_of(large[index]))

    def suspected(self, error: Callable[[int, str], UserError]) -> list[str]:
        """Of those with no other value near them. A converter at its limit may read all nines."""
        apart = []
        for (marker, channel), row in self._first_rows.items():
            value, low, high = USUAL[marker], self._low[marker, channel], self._high[marker, channel]
            margin = max((high - low) / 10, abs(value) / 1000)
            if not low - margin <= value <= high + margin:
                apart.append((row, value))
        if refused := [(row, value) for row, value in apart if value < 0]:
            raise error(refused[0][0], self._doubt([value for _, value in refused]))
        return [f"row {row}: {self._doubt([value])}" for row, value in apart]

    def _doubt(self, values: list[float]) -> str:
        listed = [json.dumps(each, ensure_ascii=False) for each in self._missing or ()]
        listed += dict.fromkeys(f"{value:g}" for value in values)
        other = f"write {values[0]:.3f}1" if self._missing else "to []"
        cure = f"{how_to_set('missing')} to [{', '.join(listed)}], or {other} if it is a reading"
        return f"{values[0]:g} may mark no value; {cure}"
