"""A round's assessment, as a pure function of the queries so far and their merged summaries.

Nothing is remembered between passes. When the coverage changes, every bucket is simply judged again.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

from oddspan.detect import classic, refine
from oddspan.detect.bounds import judge
from oddspan.detect.cost import ChannelState, Mesh
from oddspan.detect.exact import Ints
from oddspan.detect.histogram import ChannelHistogram
from oddspan.detect.plan import Planner
from oddspan.detect.query import ChannelQuery, Query
from oddspan.detect.spans import Spans
from oddspan.detect.summary import Summary


class Strategy(NamedTuple):
    planner: Callable[[Sequence[ChannelQuery]], Planner]
    next_query: Callable[[Sequence[ChannelState], int], Query]
    """From the channels' scenes and the number of passes that there is time for."""


DETECTOR = Strategy(Planner, refine.next_query)
CLASSIC = Strategy(classic.ClassicPlanner, classic.next_query)


def assess(
    channels: Sequence[ChannelQuery],
    answered: Sequence[tuple[Query, Summary]],
    readings: Sequence[int],
    unreached: Sequence[int],
    mesh: Mesh,
    unasked: Mapping[tuple[int, int], Spans] | None = None,
    order: Ints | None = None,
) -> list[ChannelState]:
    """Judge each channel, given how many of its sensors are covered and how many unreached.

    `unasked` gives, by query and channel, where covered readings may lie that the query's summary lacks.
    `order` is as in `ChannelHistogram`.
    """
    scenes = []
    for row, channel in enumerate(channels):
        histogram = ChannelHistogram.blank(order)
        for place, (query, summary) in enumerate(answered):
            before, histogram = histogram, histogram.overlay(query.lanes[row], summary[row])
            if unasked and (place, row) in unasked:
                histogram = histogram.except_within(unasked[place, row], before)
        finding = judge(channel, histogram, readings[row], unreached[row])
        scenes.append(ChannelState(channel, finding, readings[row], mesh))
    return scenes
