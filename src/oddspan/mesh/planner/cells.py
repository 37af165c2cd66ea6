"""Slots for a forest. A parent's come before its own turn, and spare time is dealt out at random."""

from bisect import bisect_right
from math import ceil
from typing import Final, NamedTuple

import numpy as np

from oddspan.mesh.collect.cell_frames import CELL_VALUES, MOST_CELLS
from oddspan.mesh.planner.clusters import FAMILY_CELLS, Forest
from oddspan.mesh.planner.trunk import depths
from oddspan.mesh.routes import Family, Seat

_TRIES: Final = 6


class _Window(NamedTuple):
    start: int
    repeats: int


def windows(
    forest: Forest, width: list[int], end: int, most: int, rng: np.random.Generator
) -> dict[int, _Window]:
    """For each parent, `width` slots repeated up to `most` times, between 0 and `end`. Some may find no
    room."""
    depth = depths(forest.parents())
    order = [node for node in sorted(range(len(depth)), key=depth.__getitem__) if width[node]]
    below, found, draws = [0] * len(depth), dict[int, _Window](), rng.random(len(depth)).tolist()
    for node in reversed(order):
        if (parent := forest.parent[node]) >= 0:
            below[parent] = max(below[parent], width[node] + below[node])
    for node in order:
        parent, chain = forest.parent[node], width[node] + below[node]
        latest = end if parent < 0 else found[parent].start if parent in found else 0
        repeats = max(1, min(most, latest // chain))
        spare = max(0, latest - repeats * chain) * draws[node] / (3 if below[node] else 1)
        if (start := latest - repeats * width[node] - int(spare)) >= 0:
            found[node] = _Window(start, repeats)
    return found


def _children(forest: Forest) -> dict[int, list[int]]:
    """The heaviest last."""
    children: dict[int, list[int]] = {}
    for node in sorted(range(len(forest.parent)), key=forest.size.__getitem__):
        if (parent := forest.parent[node]) >= 0:
            children.setdefault(parent, []).append(node)
    return children


def seat(forest: Forest, rng: np.random.Generator) -> tuple[dict[int, tuple[Family, ...]], dict[int, Seat]]:
    """Both by position. A parent seats as many children as it has time for. The others get no seat."""
    graph, children, end = forest.graph, _children(forest), forest.graph.timetable.pause.start
    cells = [min(MOST_CELLS, ceil(size / CELL_VALUES)) for size in forest.size]

    def groups(own: list[int]) -> list[list[int]]:
        return [own[at : at + 2 * FAMILY_CELLS] for at in range(0, len(own), 2 * FAMILY_CELLS)]

    def width(own: list[int]) -> int:
        return len(groups(own)) + sum(cells[each] for each in own)

    found = windows(forest, [width(children.get(at, [])) for at in range(graph.size)], end, _TRIES, rng)
    for parent in sorted(children.keys() - found.keys()):
        above, own = forest.parent[parent], children[parent]
        room = end if above < 0 else found[above].start if above in found else 0
        del own[bisect_right(range(1, len(own) + 1), room, key=lambda count: width(own[:count])) :]
        found[parent] = _Window(0, 1)
    families, seats = dict[int, tuple[Family, ...]](), {}
    for parent, (start, tries) in found.items():
        for group in groups(children[parent]):
            family, first = Family(start, sum(cells[each] for each in group), tries), 0
            for child in group:
                seats[child], first = (
                    Seat(graph.addresses[parent], family, first, cells[child]),
                    first + cells[child],
                )
            families[parent], start = (*families.get(parent, ()), family), family.end
    return families, seats
