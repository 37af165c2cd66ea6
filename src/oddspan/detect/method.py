"""A round's assessment, as a pure function of the queries so far and their merged summaries.

Nothing is remembered between passes. When the coverage changes, every bucket is simply judged again.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from oddspan.detect import classic, refine
from oddspan.detect.bounds import judge
from oddspan.detect.cost import Mesh, Scene
from oddspan.detect.picture import Picture
from oddspan.detect.plan import Planner
from oddspan.detect.query import ChannelQuery, Query
from oddspan.detect.summary import Summary


class Strategy(NamedTuple):
    planner: Callable[[Sequence[ChannelQuery]], Planner]
    next_query: Callable[[Sequence[Scene], int], Query]
    """From the channels' scenes and the number of passes that there is time for."""


DETECTOR = Strategy(Planner, refine.next_query)
CLASSIC = Strategy(classic.ClassicPlanner, classic.next_query)


def assess(
    channels: Sequence[ChannelQuery],
    answered: Sequence[tuple[Query, Summary]],
    readings: Sequence[int],
    unreached: Sequence[int],
    mesh: Mesh,
) -> list[Scene]:
    """Judge each channel, given how many of its sensors are covered and how many unreached."""
    scenes = []
    for row, channel in enumerate(channels):
        picture = Picture.blank()
        for query, summary in answered:
            picture = picture.overlay(query.lanes[row], summary[row])
        finding = judge(channel, picture, readings[row], unreached[row])
        scenes.append(Scene(channel, finding, readings[row], mesh))
    return scenes
