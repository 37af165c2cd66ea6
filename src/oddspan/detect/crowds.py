"""Readings that are no outliers only because failed members read alike.

Alarms do not count failed members as company, so they must know every reading near them. A verdict that saves
only some values therefore saves these too, and says within which spans it has left none out.
"""

from collections.abc import Collection, Mapping
from dataclasses import replace
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.detect import spans
from oddspan.detect.cost import ChannelState
from oddspan.detect.exact import Ints
from oddspan.detect.histogram import ChannelHistogram
from oddspan.detect.query import HIGHEST, LOWEST, NAMES, Lane
from oddspan.detect.refine import limited
from oddspan.detect.spans import Mask, Spans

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


def hidden_among(
    sensors: Ints, values: Ints, failed: Collection[int], k: int, d: int, unnamed: Spans | None = None
) -> HiddenReadings:
    """The channel's other readings lie in the `unnamed` spans.

    A whole span reaches to the k-th peer on each side if it can, so that distances can be measured.
    """
    is_peer, unnamed = ~np.isin(sensors, [*failed]), spans.of(()) if unnamed is None else unnamed
    if is_peer.all():
        return HiddenReadings([], [], [])
    peers = np.sort(values[is_peer])
    is_hidden = (company(values, np.sort(values), d) > k) & (company(values, peers, d) - is_peer < k)
    is_hidden &= ~spans.touches(unnamed, values - d + 1, values + d - 1)
    own, named = values[is_hidden], spans.outside(unnamed)
    padded = np.concatenate([np.full(k, LOWEST), peers, np.full(k, HIGHEST)])
    lows = padded[np.searchsorted(padded[k:-k], own - d, "right")]
    highs = padded[np.searchsorted(padded[k:-k], own + d) + 2 * k - 1]
    room = named[np.searchsorted(named[:, 1], own)]
    whole = spans.between(np.maximum(lows, room[:, 0]), np.minimum(highs, room[:, 1]))
    hidden = sensors[is_hidden].tolist()
    return HiddenReadings(
        hidden,
        sensors[spans.touches(whole, values, values)].tolist(),
        [WholeSpan(hidden[0], low, high) for low, high in whole.tolist()],
    )


def hidden_in(scene: ChannelState, failed: Collection[int]) -> HiddenReadings:
    """As far as the round's names show them."""
    histogram, (k, d, *_) = scene.finding.histogram, scene.query
    if not d or histogram.named.keys().isdisjoint(failed):
        return HiddenReadings([], [], [])
    sensors, values = np.array([*histogram.named.items()], np.int64).T
    return hidden_among(sensors, values, failed, k, d, histogram.spans(_is_unnamed(histogram)))


def naming_lane(scene: ChannelState, failed: Mapping[int, int]) -> Lane:
    """Asks for the names that it lacks within d of where the channel's `failed` sensors last lay apart.

    The same goes for the unlisted readings there, whose other company may lie further in.
    It does not follow one that has left that place. A mended one would lead it among all the sound ones.
    """
    histogram, d = scene.finding.histogram, scene.query.threshold or 0
    known = histogram.named | histogram.watched
    places = np.array([at for s, at in failed.items() if abs(known.get(s, at) - at) < d], np.int64)
    listed = {each.sensor for each in scene.finding.verdict.threshold}
    joined = np.array([value for s, value in histogram.named.items() if s not in listed], np.int64)
    places = np.append(places, joined[company(joined, np.sort(places), d) > 0])
    near = spans.between(places - d + 1, places + d - 1)
    lacking = _is_unnamed(histogram) & spans.touches(near, histogram.low, histogram.high)
    if not lacking.any():
        return Lane()
    lane = limited(scene, Lane(spans.zones((histogram.spans(lacking), NAMES, 1))))
    return replace(lane, names=len(failed) + _MOST_PEERS * lane.cap)


def thinned(scene: ChannelState, hidden: list[int]) -> ChannelState:
    """For the planner, with one outlier in the place of each hidden crowd. Its plans then name the crowd."""
    if not hidden:
        return scene
    histogram = scene.finding.histogram
    values = np.unique([histogram.named[sensor] for sensor in hidden])
    count = histogram.count.copy()
    count[np.searchsorted(histogram.high, values)] = np.diff(values, prepend=-np.inf) >= scene.query.threshold
    finding = replace(scene.finding, histogram=replace(histogram, count=count))
    return replace(scene, finding=finding, readings=scene.readings - int((histogram.count - count).sum()))


def _is_unnamed(histogram: ChannelHistogram) -> Mask:
    is_named = histogram.exact & spans.touches(histogram.naming, histogram.low, histogram.high)
    return ((histogram.count > 0) | histogram.more) & ~is_named
