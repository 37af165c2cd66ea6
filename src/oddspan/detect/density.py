"""How thinly some sorted readings lie. This guides plans and prices, never a verdict."""

import numpy as np

from oddspan.detect import spans
from oddspan.detect.exact import FAR, Ints
from oddspan.detect.spans import Spans


def sparse(values: Ints, fewer: int, reach: int) -> Spans:
    """Where fewer than so many of the sorted `values` lie less than `reach` away."""
    if len(values) < fewer:
        return spans.EVERYTHING
    lows, highs = values[fewer - 1 :] - reach + 1, values[: len(values) - fewer + 1] + reach - 1
    lows, highs = lows[lows <= highs], highs[lows <= highs]
    # Both rise already, so the thousands of spans can be joined without sorting them.
    ends = np.flatnonzero(lows[1:] > highs[:-1])
    return spans.outside(
        spans.between(np.append(lows[:1], lows[ends + 1]), np.append(highs[ends], highs[-1:]))
    )


def radii_of(values: Ints, k: int, places: Ints) -> Ints:
    """To each place's (k + 1)-th nearest value. The nearest are a window whose middle is next to it."""
    if len(values) <= k:
        return np.full(len(places), FAR)
    firsts, lasts = values[: len(values) - k], values[k:]
    window = np.searchsorted(firsts + lasts, 2 * places)
    radii: Ints = np.minimum(places - np.append(-FAR, firsts)[window], np.append(lasts, FAR)[window] - places)
    return radii
