"""Where a deputy's graft has come to a halt.

An adopted mesh has no fallback to its deputy. So behind one dead sensor or link, a whole branch stays
unheard, and nothing from there can tell why. The deputy then gives up all of that branch's *approach*: the
hops from the last aggregator that it hears to the first that it does not.
"""

from collections import Counter
from collections.abc import Container, Mapping
from itertools import pairwise
from typing import Final

from oddspan.mesh.routes import Route

_STALLED_ROUNDS: Final = 7
"""Parcels take nearly so long to cross a large mesh, or to wake a sensor that is at rest."""
BRANCH_PART: Final = 20
"""A new graft costs readings too, so a branch must have one sensor in so many. Mends see to smaller ones."""


def _approaches(routes: Mapping[int, Route], heard: Container[int]) -> list[tuple[int, ...]]:
    """Each from its branch's first aggregator upward."""
    sizes = Counter[tuple[int, ...]]()
    for node, route in routes.items():
        if not route.cluster or node in heard:
            continue
        way, passed = [node], {node}
        while (role := routes[way[-1]].role) and role.parent in routes and role.parent not in passed:
            passed.add(above := role.parent)
            way = [above] if routes[above].cluster and above not in heard else [*way, above]
            if routes[above].cluster and above in heard:
                break
        sizes[tuple(way)] += len(route.cluster.members)
    return [way for way, size in sizes.items() if size * BRANCH_PART > len(routes) and len(way) > 1]


class GraftWatch:
    def __init__(self) -> None:
        self._rounds: dict[tuple[int, ...], int] = {}
        """For how many running each approach has brought nothing."""
        self.blocked: set[int] = set()
        """The sensors that have just been reported to take no parcel."""

    def find(self, routes: Mapping[int, Route], heard: Container[int], awake: bool) -> list[tuple[int, int]]:
        """Call this once in each round. Returns the hops to give up, each as a child and its parent.

        A report names the hop at once, unless the adopted mesh may be at rest: an invite can fail on a
        sound link.
        """
        self._rounds = {way: self._rounds.get(way, 0) + 1 for way in _approaches(routes, heard)}
        blocked, self.blocked = self.blocked, set()
        return [
            (child, parent)
            for way, rounds in self._rounds.items()
            for child, parent in pairwise(way)
            if rounds >= _STALLED_ROUNDS or (awake and child in blocked)
        ]
