"""The baseline: equal buckets over the last round's range, then a pull of every bucket in doubt."""

from collections.abc import Sequence
from dataclasses import replace
from typing import Final

import numpy as np

from oddspan.detect import spans
from oddspan.detect.cost import ChannelState
from oddspan.detect.plan import Planner
from oddspan.detect.query import COUNT, MAX_CELLS, NAMES, Lane, Query
from oddspan.detect.refine import limited

_MOST_BUCKETS: Final = 4096
_SPARE_BUCKETS: Final = 8
"""On each side, so that a drift seldom calls for a new plan."""


def next_query(scenes: Sequence[ChannelState], passes_left: int) -> Query:
    """Pull the buckets in doubt, with those that may hold their neighbours."""
    lanes = []
    for scene in scenes:
        finding, histogram = scene.finding, scene.finding.histogram
        doubt = finding.doubt
        reach = spans.between((histogram.low - finding.upper)[doubt], (histogram.high + finding.upper)[doubt])
        wanted = doubt | (
            spans.touches(reach, histogram.low, histogram.high) & (~histogram.exact | histogram.more)
        )
        region = histogram.spans(wanted)
        region = spans.join(region, ~spans.touches(histogram.spans(~wanted), *spans.gaps(region).T))
        lanes.append(limited(scene, Lane(spans.zones((region, NAMES, 1)))) if doubt.any() else Lane())
    return Query(tuple(lanes))


class ClassicPlanner(Planner):
    """Buckets are as wide as the deciding distance, the widest that can prove itself crowded."""

    def observe(self, scenes: Sequence[ChannelState], hurried: bool = False, overdue: bool = False) -> None:
        self.plan = Query(tuple(map(_lane, self.plan.lanes, scenes)))


def _lane(current: Lane, scene: ChannelState) -> Lane:
    if not len(scene.sample):
        return current
    low, high = int(scene.sample[0]), int(scene.sample[-1])
    width = max(scene.bar, (high - low) // _MOST_BUCKETS + 1)
    for zone in current.scale(COUNT).zones:
        if zone.low <= low and high <= zone.high and 0.7 * width <= zone.width <= width * 1.05:
            return current
    counted = spans.grown(np.array([[low, high]]), _SPARE_BUCKETS * width)
    zones = spans.zones((counted, COUNT, width), (spans.EVERYTHING, NAMES, 1))
    return replace(current, zones=zones, cap=MAX_CELLS)
