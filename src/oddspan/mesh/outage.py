"""Telling a region that is out from scattered failures, by where the unheard sensors lie in the survey.

Scattered failures are worth repairing: the sensors behind them are alive, and have heard neighbours. In a
region that has lost power or is cut off, each repair finds only more silence, and leaves a worse tree for
its return. A gap's *tops* are its sensors whose parents were heard, so they are silent themselves.
"""

from collections.abc import Mapping, Set
from typing import Final

from oddspan.site.survey import Survey

LARGE_GAP: Final = 24
"""More missing sensors than this are too many to leave for a round."""
_LEAST_TOPS: Final = 13
"""With fewer, a few dead relays explain the gap, and are quickly bypassed."""
_MOST_BORDER: Final = 0.5
"""The share of a region's sensors that have a heard neighbour."""
_LEAST_CLUSTER: Final = 0.25
"""Of the tops' neighbours that could have been heard, the share that were not."""


def tops_of(parent: Mapping[int, int], gap: Set[int]) -> set[int]:
    return {node for node in gap if parent[node] not in gap}


def is_wide(parent: Mapping[int, int], gap: Set[int]) -> bool:
    return len(tops_of(parent, gap)) >= _LEAST_TOPS


def is_region(survey: Survey, parent: Mapping[int, int], gap: Set[int], heard: Set[int], known: bool) -> bool:
    """One that is already `known` may have a ragged edge, as sensors there are fetched."""
    tops = tops_of(parent, gap)
    if len(tops) < _LEAST_TOPS:
        return False
    around = [peer for top in tops for peer in survey.neighbours(top) if peer in tops or peer in heard]
    if not known and sum(peer in tops for peer in around) < _LEAST_CLUSTER * len(around):
        return False
    return sum(not heard.isdisjoint(survey.neighbours(node)) for node in gap) < _MOST_BORDER * len(gap)
