"""What a picture proves about a channel.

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
from oddspan.detect.picture import EVERYONE, Picture
from oddspan.detect.query import ChannelQuery
from oddspan.detect.spans import Mask


@dataclass(frozen=True)
class ChannelBounds:
    picture: Picture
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
        piece = np.searchsorted(self.picture.high, values).clip(max=len(self.upper) - 1)
        known = (self.lower[piece] == self.upper[piece]) & (not self.verdict.too_few)
        return [gap if sure else None for gap, sure in zip(self.upper[piece].tolist(), known, strict=True)]


def lower_bounds(picture: Picture, k: int) -> Ints:
    low, high = picture.low, picture.high
    places, lows, highs = _line_up(picture, np.where(picture.more, k + 1, picture.count.clip(max=k + 1)))
    return kth_gap(places, len(lows), k, lambda to: np.maximum(lows[to] - high, low - highs[to]).clip(0))


def upper_bounds(picture: Picture, k: int) -> Ints:
    held = picture.count > 0
    low, high = picture.low[held], picture.high[held]
    places, lows, highs = _line_up(picture, picture.count.clip(max=k + 1))
    upper = np.full(len(held), FAR)
    upper[held] = kth_gap(places[held], len(lows), k, lambda to: np.maximum(highs[to] - low, high - lows[to]))
    return upper


def _line_up(picture: Picture, counts: Ints) -> tuple[Ints, Ints, Ints]:
    """Each piece's first place in the sorted list of readings, and each reading's piece's edges."""
    return np.cumsum(counts) - counts, np.repeat(picture.low, counts), np.repeat(picture.high, counts)


def judge(query: ChannelQuery, picture: Picture, readings: int, unreached: int = 0) -> ChannelBounds:
    """Judge a picture of so many covered `readings`, with so many of the channel's sensors `unreached`."""
    k, top = query.k, query.top or 0
    nothing = np.zeros(len(picture.low), bool)
    if readings <= k:
        zeros = np.zeros_like(picture.low)
        return ChannelBounds(picture, StepVerdict(True, [], []), zeros, zeros, 0, nothing, nothing)
    lower, upper = lower_bounds(picture, k), upper_bounds(picture, k)
    known = picture.exact & (lower == upper)
    horizon = np.where(known, picture.horizon(), -1)
    unsettled = horizon < EVERYONE
    piece, ranking = _rank(query, picture, known, upper)

    beyond, threshold_doubt = [], nothing
    if query.threshold is not None:
        threshold_doubt = unsettled & (upper >= query.threshold)
        # It stays an outlier if too few could come within d even with every unreached sensor there.
        safe = lower_bounds(picture, k - unreached) >= query.threshold if 0 < unreached < k else nothing
        beyond = [
            entry._replace(certain=not unreached or bool(safe[row]))
            for entry, row in zip(ranking, piece, strict=True)
            if entry.distance >= query.threshold
        ]

    cut, proved, top_doubt = 0, [], nothing
    if top:
        order = np.argsort(-lower)
        enough = np.searchsorted(np.cumsum(picture.count[order]), top)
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
        picture, StepVerdict(False, beyond, proved), lower, upper, cut, threshold_doubt, top_doubt
    )


def _rank(
    query: ChannelQuery, picture: Picture, known: Mask, distance: Ints
) -> tuple[list[int], list[StepOutlier]]:
    """The settled readings that a verdict may list, in its order, and their pieces."""
    if not known.any():
        return [], []
    named = picture.named
    sensor, value = (np.fromiter(each, np.int64, len(named)) for each in (named, named.values()))
    piece = np.searchsorted(picture.high, value).clip(max=len(known) - 1)
    rows = np.flatnonzero(known[piece] & (picture.low[piece] == value))
    place = sensor if picture.order is None else picture.order[sensor]
    rows = rows[np.lexsort((place[rows], -distance[piece[rows]]))]
    beyond = 0 if query.threshold is None else np.count_nonzero(distance[piece[rows]] >= query.threshold)
    rows = rows[: max(beyond, query.top or 0)]
    columns = sensor[rows].tolist(), value[rows].tolist(), distance[piece[rows]].tolist()
    return piece[rows].tolist(), list(map(StepOutlier, *columns))
