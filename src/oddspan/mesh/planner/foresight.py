"""Prices that look ahead. Where few ways are good, a sensor that is fresh now will carry many later trunks.

So the next shifts' trunks are rehearsed, and a sensor is given other work at the highest price that it is
going to reach. journal/planned-prices.md has the gain.
"""

from collections.abc import Generator
from typing import Final, TypeVar

import numpy as np
from numpy.typing import NDArray

from oddspan.mesh.planner import trunk
from oddspan.mesh.planner.graph import Floats, Graph, Ints
from oddspan.mesh.planner.trunk import Traffic
from oddspan.mesh.planner.wear import USUAL_SHIFT_ROUNDS, Wear

T = TypeVar("T")
_SHIFTS: Final = 8
"""Two thirds of a day. Fewer gain less, and more no more."""
_MEMBER_UC: Final = 120
"""For a seat and a cell of the backups."""


def finish(planning: Generator[None, None, T]) -> T:
    while True:
        try:
            next(planning)
        except StopIteration as done:
            result: T = done.value
            return result


def duty_uc(graph: Graph, parents: Ints, tries: Floats, traffic: Traffic) -> Floats:
    """What this trunk costs each sensor, if all join their nearest aggregators."""
    tree = {node: parent for node, parent in enumerate(parents.tolist()) if parent >= 0}
    sizes = trunk.nearest_sizes(graph, parents, tries)
    return trunk.time(graph, tree, graph.root, sizes, tries, traffic).load_uc


def rehearse(
    graph: Graph, wear: Wear, first_uc: Floats, tries: Floats, able: NDArray[np.bool_], traffic: Traffic
) -> Generator[None, None, None]:
    """Sets `wear.ahead`, for the shifts after one whose trunk costs `first_uc`."""
    wear, highest = wear.after(first_uc, USUAL_SHIFT_ROUNDS), np.full(graph.size, -np.inf)
    for _ in range(_SHIFTS):
        parents = finish(trunk.grow(graph, tries, wear.excess(), able, traffic))
        wear.serve(duty_uc(graph, parents, tries, traffic) + _MEMBER_UC, USUAL_SHIFT_ROUNDS)
        highest = np.maximum(highest, wear.excess())
        yield
    wear.ahead[:] = highest
