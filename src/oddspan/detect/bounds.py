"""What a histogram proves about a channel.

Two readings in pieces [a, b] and [p, q] are at least max(0, p - b, a - q) and at most max(q - a, b - p)
apart. Listing the near gap once for each reading that there may be, the k-th smallest is a lower bound on the
distance of every reading in [a, b]. The far gaps, once for each reading that there must be, give an upper
bound. A reading is settled when it is named and its bounds meet.

The ranking runs by falling distance, then by rising sensor number. An unsettled reading can rank no better
than its piece's upper bound with the first sensor number not yet named there. Settled readings that rank
before every such place are a proved beginning of the ranking, which also covers ties at the cut.
"""

from dataclasses import dataclass

import numpy as np

from oddspan.detect.exact import FAR, Ints, StepOutlier, StepVerdict, kth_gap
from oddspan.detect.histogram import EVERYONE, ChannelHistogram
from oddspan.detect.query import ChannelQuery
from oddspan.detect.spans import Mask


@dataclass(frozen=True)
class ChannelBounds:
    histogram: ChannelHistogram
    verdict: StepVerdict
    """What is proved so far. It is the whole verdict once nothing is in doubt."""
    lower: Ints
    upper: Ints
    cut: int
    """At least n readings have this distance or more, unless it is 0."""
    threshold_doubt: Mask
    top_doubt: Mask

    @property
    def doubt(self) -> Mask:
        return self.threshold_doubt | self.top_doubt

    @property
    def decided(self) -> bool:
        return not self.doubt.any()

    def distances(self, values: list[int]) -> list[int | None]:
        """Of some covered readings. None where the bounds do not meet."""
        piece = np.searchsorted(self.histogram.high, values).clip(max=len(self.upper) - 1)
        known = (self.lower[piece] == self.upper[piece]) & (not self.verdict.too_few)
        return [gap if sure else None for gap, sure in zip(self.upper[piece].tolist(), known, strict=True)]


def lower_bounds(histogram: ChannelHistogram, k: int) -> Ints:
    low, high = histogram.low, histogram.high
    places, lows, highs = _line_up(
        histogram, np.where(histogram.more, k + 1, histogram.count.clip(max=k + 1))
    )
    return kth_gap(places, len(lows), k, lambda to: np.maximum(lows[to] - high, low - highs[to]).clip(0))


def upper_bounds(histogram: ChannelHistogram, k: int) -> Ints:
    held = histogram.count > 0
    low, high = histogram.low[held], histogram.high[held]
    places, lows, highs = _line_up(histogram, histogram.count.clip(max=k + 1))
    upper = np.full(len(held), FAR)
    upper[held] = kth_gap(places[held], len(lows), k, lambda to: np.maximum(highs[to] - low, high - lows[to]))
    return upper


def _line_up(histogram: ChannelHistogram, counts: Ints) -> tuple[Ints, Ints, Ints]:
    """Each piece's first place in the sorted list of readings, and each reading's piece's edges."""
    return np.cumsum(counts) - counts, np.repeat(histogram.low, counts), np.repeat(histogram.high, counts)


def judge(
    query: ChannelQuery, histogram: ChannelHistogram, readings: int, unreached: int = 0
) -> ChannelBounds:
    """Judge a histogram of so many covered `readings`, with so many of the channel's sensors `unreached`."""
    k, top = query.k, query.top or 0
    nothing = np.zeros(len(histogram.low), bool)
    if readings <= k:
        zeros = np.zeros_like(histogram.low)
        return ChannelBounds(histogram, StepVerdict(True, [], []), zeros, zeros, 0, nothing, nothing)
    lower, upper = lower_bounds(histogram, k), upper_bounds(histogram, k)
    known = histogram.exact & (lower == upper)
    horizon = np.where(known, histogram.horizon(), -1)
    unsettled = horizon < EVERYONE
    piece, ranking = _rank(query, histogram, known, upper)

    beyond, threshold_doubt = [], nothing
    if query.threshold is not None:
        threshold_doubt = unsettled & (upper >= query.threshold)
        # It stays an outlier if too few could come within d even with every unreached sensor there.
        safe = lower_bounds(histogram, k - unreached) >= query.threshold if 0 < unreached < k else nothing
        beyond = [
            entry._replace(certain=not unreached or bool(safe[row]))
            for entry, row in zip(ranking, piece, strict=True)
            if entry.distance >= query.threshold
        ]

    cut, proved, top_doubt = 0, [], nothing
    if top:
        order = np.argsort(-lower)
        enough = np.searchsorted(np.cumsum(histogram.count[order]), top)
        cut = int(lower[order[enough]]) if enough < len(order) else 0
        top_doubt = unsettled & (upper >= cut)
        if len(ranking) >= top:
            last = ranking[top - 1]
            top_doubt &= (upper > last.distance) | ((upper == last.distance) & (horizon < last.sensor))
        proved = ranking[:top]
        if top_doubt.any():
            furthest = upper[top_doubt].max()
            best = -furthest, horizon[top_doubt & (upper == furthest)].min()
            proved = [entry for entry in proved if (-entry.distance, entry.sensor) <= best]
    return ChannelBounds(
        histogram, StepVerdict(False, beyond, proved), lower, upper, cut, threshold_doubt, top_doubt
    )


def _rank(
    query: ChannelQuery, histogram: ChannelHistogram, known: Mask, distance: Ints
) -> tuple[list[int], list[StepOutlier]]:
    """The settled readings that a verdict may list, in its order, and their pieces."""
    if not known.any():
        return [], []
    named = histogram.named
    sensor, value = (np.fromiter(each, np.int64, len(named)) for each in (named, named.values()))
    piece = np.searchsorted(histogram.high, value).clip(max=len(known) - 1)
    rows = np.flatnonzero(known[piece] & (histogram.low[piece] == value))
    place = sensor if histogram.order is None else histogram.order[sensor]
    rows = rows[np.lexsort((place[rows], -distance[piece[rows]]))]
    beyond = 0 if query.threshold is None else np.count_nonzero(distance[piece[rows]] >= query.threshold)
    rows = rows[: max(beyond, query.top or 0)]
    columns = sensor[rows].tolist(), value[rows].tolist(), distance[piece[rows]].tolist()
    return piece[rows].tolist(), list(map(StepOutlier, *columns))
