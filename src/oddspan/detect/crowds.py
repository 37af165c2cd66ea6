"""Readings that are no outliers only because failed members read alike.

Alarms do not count failed members as company, so they must know every reading near them. A verdict that saves
only some values therefore saves these too, and says within which spans it has left none out.

It does so only in a *failed crowd*: readings that a gap of d parts from the others, and that lie around
failed members. Under a tight threshold, the sound tail of a channel would otherwise be named in every round.
"""

from collections.abc import Collection, Mapping
from dataclasses import replace
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.detect import spans
from oddspan.detect.cost import ChannelState
from oddspan.detect.exact import FAR, Ints
from oddspan.detect.histogram import ChannelHistogram
from oddspan.detect.query import HIGHEST, LOWEST, NAMES, Lane
from oddspan.detect.refine import limited
from oddspan.detect.spans import Mask, Spans

MOST_FAILED: Final = 1 / 4
"""Of a channel. So many more likely have a wrong threshold, and stay company."""
_REACH: Final = 2
"""In thresholds. So near a failed member lies all of its crowd."""
_MOST_PEERS: Final = 4
"""Times k + 1. With more near the failed members, a load has brought the sound ones, and none is hidden."""


class WholeSpan(NamedTuple):
    """Every reading of this sensor's channel from `low` to `high` steps is saved."""

    sensor: int
    low: int
    high: int


class HiddenReadings(NamedTuple):
    sensors: list[int]
    around: list[int]
    """All sensors whose readings lie in the spans."""
    whole: list[WholeSpan]


def company(values: NDArray[Any], peers: NDArray[Any], d: int) -> NDArray[np.intp]:
    """How many of the sorted peers lie within d of each value."""
    return np.asarray(np.searchsorted(peers, values + d) - np.searchsorted(peers, values - d, "right"))


def hidden_among(sensors: Ints, values: Ints, is_failed: Mask, k: int, d: int) -> HiddenReadings:
    """Of all a channel's readings."""
    ordered = np.sort(values)
    crowds = _failed_crowds(ordered, ordered, np.ones_like(ordered), values[is_failed], k, d)
    return _hidden(sensors, values, is_failed, crowds, spans.EVERYTHING, k, d)


def hidden_in(scene: ChannelState, failed: Collection[int]) -> HiddenReadings:
    """As far as the round's names show them."""
    histogram, (k, d, *_) = scene.finding.histogram, scene.query
    if not d or not len(
        crowds := _crowds_at(scene, [histogram.named[s] for s in failed if s in histogram.named])
    ):
        return HiddenReadings([], [], [])
    sensors, values = np.array([*histogram.named.items()], np.int64).T
    named = spans.outside(histogram.spans(_is_unnamed(histogram)))
    return _hidden(sensors, values, np.isin(sensors, [*failed]), crowds, named, k, d)


def _hidden(
    sensors: Ints, values: Ints, is_failed: Mask, crowds: Spans, named: Spans, k: int, d: int
) -> HiddenReadings:
    """All readings in the `named` spans are given.

    A whole span reaches to the k-th peer on each side if it can, so that distances can be measured.
    """
    if not len(crowds):
        return HiddenReadings([], [], [])
    rows, peers = np.flatnonzero(spans.touches(crowds, values, values)), np.sort(values[~is_failed])
    own = values[rows]
    is_hidden = (company(own, np.sort(own), d) > k) & (company(own, peers, d) - ~is_failed[rows] < k)
    is_hidden &= ~spans.touches(spans.outside(named), own - d + 1, own + d - 1)
    own, hidden = own[is_hidden], sensors[rows[is_hidden]].tolist()
    padded = np.concatenate([np.full(k, LOWEST), peers, np.full(k, HIGHEST)])
    lows = padded[np.searchsorted(peers, own - d, "right")]
    highs = padded[np.searchsorted(peers, own + d) + 2 * k - 1]
    room = named[np.searchsorted(named[:, 1], own)]
    whole = spans.between(np.maximum(lows, room[:, 0]), np.minimum(highs, room[:, 1]))
    around = sensors[spans.touches(whole, values, values)].tolist()
    return HiddenReadings(hidden, around, [WholeSpan(hidden[0], low, high) for low, high in whole.tolist()])


def naming_lane(scene: ChannelState, failed: Mapping[int, int]) -> Lane:
    """Asks for the names that it lacks in failed crowds. `failed` has where each member last lay apart."""
    histogram = scene.finding.histogram
    lacking = _is_unnamed(histogram) & spans.touches(_crowds_in(scene, failed), histogram.low, histogram.high)
    if not lacking.any():
        return Lane()
    lane = limited(scene, Lane(spans.zones((histogram.spans(lacking), NAMES, 1))))
    return replace(lane, names=len(failed) + _MOST_PEERS * lane.cap)


def thinned(scene: ChannelState, failed: Mapping[int, int]) -> ChannelState:
    """For the planner, with one outlier in the place of each named failed crowd. Its plans then name that."""
    histogram = scene.finding.histogram
    if not len(crowds := _crowds_in(scene, failed)):
        return scene
    count, is_unnamed = histogram.count.copy(), _is_unnamed(histogram)
    for first, stop in zip(
        *spans.overlap(np.column_stack([histogram.low, histogram.high]), *crowds.T), strict=True
    ):
        if not is_unnamed[first:stop].any():
            count[first], count[first + 1 : stop] = 1, 0
    finding = replace(scene.finding, histogram=replace(histogram, count=count))
    return replace(scene, finding=finding, readings=scene.readings - int((histogram.count - count).sum()))


def _crowds_in(scene: ChannelState, failed: Mapping[int, int]) -> Spans:
    """It follows members that move together, as under a load, but none that leaves alone, as if mended."""
    histogram, d = scene.finding.histogram, scene.query.threshold or 0
    now = np.array(
        [histogram.named.get(s, histogram.watched.get(s, at)) for s, at in failed.items()], np.int64
    )
    has_left = abs(now - np.array([*failed.values()], np.int64)) >= d
    is_followed = ~has_left | (company(now, np.sort(now[has_left]), d) > 1)
    return _crowds_at(scene, now[is_followed].tolist())


def _crowds_at(scene: ChannelState, places: list[int]) -> Spans:
    histogram, (k, d, *_) = scene.finding.histogram, scene.query
    if not (places and d):
        return spans.of(())
    is_held = (histogram.count > 0) | histogram.more
    pieces = histogram.low[is_held], histogram.high[is_held], histogram.count[is_held]
    return _failed_crowds(*pieces, np.array(places), k, d)


def _failed_crowds(lows: Ints, highs: Ints, counts: Ints, places: Ints, k: int, d: int) -> Spans:
    """Those of over k readings, among these rising pieces. The failed members lie at the `places`."""
    stops = np.append(np.flatnonzero(lows[1:] - highs[:-1] >= d) + 1, len(lows))[: len(lows)]
    firsts = np.append(0, stops)[:-1]
    sizes = np.add.reduceat(counts, firsts)
    is_small = (sizes > k) & (sizes <= len(places) + _MOST_PEERS * (k + 1))
    firsts, lasts = firsts[is_small], stops[is_small] - 1
    if not len(firsts):
        return np.zeros((0, 2), np.int64)
    near = np.vstack([spans.between(places - _REACH * d, places + _REACH * d), [FAR, FAR]])
    is_near = near[np.searchsorted(near[:, 1], lows[lasts]), 0] <= highs[firsts]
    has_one = spans.touches(spans.between(places - d // 2, places + d // 2), lows[firsts], highs[lasts])
    return np.column_stack([lows[firsts[is_near & has_one]], highs[lasts[is_near & has_one]]])


def _is_unnamed(histogram: ChannelHistogram) -> Mask:
    is_named = histogram.exact & spans.touches(histogram.naming, histogram.low, histogram.high)
    return ((histogram.count > 0) | histogram.more) & ~is_named
