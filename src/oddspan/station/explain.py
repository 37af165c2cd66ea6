"""What is kept of a round's histograms, beside its lists: a small histogram, and some exact readings."""

from collections.abc import Sequence
from typing import Final, get_args

import numpy as np

from oddspan.detect.bounds import ChannelBounds
from oddspan.detect.crowds import HiddenReadings
from oddspan.detect.histogram import ChannelHistogram
from oddspan.log.decision import Band, Fate
from oddspan.log.values import Value

BANDS: Final = 192
"""For all channels together, at about 4 bytes each."""
_FEWEST_BANDS: Final = 12
_MOST_BANDS: Final = 96
MOST_UNWATCHED: Final = 400
"""Readings that came by name, for all channels together, at about 4 bytes each."""


def bands(histogram: ChannelHistogram, channels: int) -> list[Band]:
    """Neighbouring pieces are pooled. A band takes the fate of the piece that got most attention."""
    if not len(histogram.low):
        return []
    most = min(max(BANDS // channels, _FEWEST_BANDS), _MOST_BANDS)
    fate = np.where(histogram.exact, 2, histogram.age > 0)
    turns = np.diff(fate) != 0
    if turns.sum() > most // 2:
        turns[:] = False
    # Bands are at least as wide as the usual bucket, so that exact values pool to the same scale.
    widths = (histogram.high - histogram.low + 1)[~histogram.exact]
    width = int(np.median(widths)) if len(widths) else 1
    while (
        np.count_nonzero(breaks := turns | (np.diff((histogram.low - histogram.low[0]) // width) != 0))
        >= most
    ):
        width += width // 2 + 1
    starts = np.append(0, np.flatnonzero(breaks) + 1)
    columns = (
        histogram.low[starts],
        np.maximum.reduceat(histogram.high, starts),
        np.add.reduceat(histogram.count, starts),
        np.logical_or.reduceat(histogram.more, starts),
        np.array(get_args(Fate))[np.maximum.reduceat(fate, starts)],
    )
    return [Band(*row) for row in zip(*(column.tolist() for column in columns), strict=True)]


def kept_values(
    findings: Sequence[ChannelBounds], wanted: Sequence[int], hidden: Sequence[HiddenReadings]
) -> list[Value]:
    """The watched readings, those around hidden ones, and the furthest out of those that came by name.

    The `wanted` count as watched, as the mesh may not have heard of them yet.
    """
    kept: dict[int, Value] = {}
    for finding, own in zip(findings, hidden, strict=True):
        histogram, verdict = finding.histogram, finding.verdict
        readings = histogram.named | histogram.watched
        for sensor in {each.sensor for each in (*verdict.threshold, *verdict.top)}.difference(own.sensors):
            readings.pop(sensor, None)
        values = list(map(Value, readings, readings.values(), finding.distances(list(readings.values()))))
        watched = readings.keys() & {*histogram.watched, *wanted, *own.around}
        values.sort(key=lambda each: (each.sensor not in watched, -(each.distance or 0), each.sensor))
        most = len(watched) + MOST_UNWATCHED // len(findings)
        kept.update((each.sensor, each) for each in values[:most])
    return list(kept.values())
