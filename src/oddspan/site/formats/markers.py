"""Numbers such as -9999, which a logger writes where it has no value."""

from collections.abc import Callable, Sequence
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.site.settings import how_to_set

_SIZES: Final = (999, 999.9, 999.99, 6999, 7999, 9999, 9999.9, 9999.99, 99_999, 999_999)
USUAL: Final = np.array([*_SIZES, *np.negative(_SIZES), -32_768])


class Markers:
    """Those that the site lists as `missing`. If it has no such list, the usual ones are looked out for."""

    def __init__(self, missing: Sequence[str | float] | None, channels: int) -> None:
        self._stated = missing is not None
        self._numbers = [each for each in missing or () if not isinstance(each, str)]
        self._low, self._high = np.full(channels, np.inf), np.full(channels, -np.inf)
        self._first_rows: dict[tuple[int, float], int] = {}

    def blanked(self, values: NDArray[np.float64]) -> NDArray[np.float64]:
        return np.where(np.isin(values, self._numbers), np.nan, values) if self._numbers else values

    def see(
        self, values: NDArray[np.float64], channels: NDArray[np.int32], row_of: Callable[[int], int]
    ) -> None:
        if not self._stated:
            usual = np.isin(values, USUAL)
            others = ~usual & np.isfinite(values)
            np.minimum.at(self._low, channels[others], values[others])
            np.maximum.at(self._high, channels[others], values[others])
            for index in np.flatnonzero(usual).tolist():
                self._first_rows.setdefault((int(channels[index]), float(values[index])), row_of(index))

    def suspected(self, error: Callable[[int, str], UserError]) -> list[str]:
        """Of those that lie beyond all else in their channel. A converter at its limit may read all nines."""
        notices = []
        for (channel, value), row in self._first_rows.items():
            low, high = self._low[channel], self._high[channel]
            if low > high or not low - (high - low) / 10 <= value <= high + (high - low) / 10:
                cure = f"{how_to_set('missing')} to [{value:g}], or to [] if it is a reading"
                doubt = f"{value:g} may mark no value; {cure}"
                if value < 0:
                    raise error(row, doubt)
                notices.append(f"row {row}: {doubt}")
        return notices
