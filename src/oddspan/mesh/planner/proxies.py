"""Giving each seat a proxy: a sibling that repeats its frames when their parent lacks them."""

from typing import Final

import numpy as np

from oddspan.mesh.collect.cells import PROXY_TRIES
from oddspan.mesh.planner.clusters import Forest
from oddspan.mesh.planner.graph import Floats
from oddspan.mesh.routes import Seat

_MOST_COST: Final = 8
"""Two clean links cost 2. A proxy takes two of its seat's tries, so a poor one is worse than none."""
_SPARED_EXCESS: Final = -2.0
"""From this price on, a sibling's wear counts."""


def appoint(
    forest: Forest, seats: dict[int, Seat], tries: Floats, rng: np.random.Generator
) -> dict[int, int]:
    """Enters them in the `seats`, and returns them. All are by position."""
    graph, numbers = forest.graph, dict[tuple[int, int], int]()
    tails, heads, family, upward = graph.tails, graph.heads, np.full(graph.size, -1), np.ones(graph.size)
    for at, seat in seats.items():
        if seat.family.tries > PROXY_TRIES[0]:
            family[at] = numbers.setdefault((seat.parent, seat.family.start), len(numbers))
    seated = forest.parents()[tails] == heads
    upward[tails[seated]] = tries[seated]
    costs = tries**2 + upward[heads] ** 2
    usable = (family[tails] == family[heads]) & (family[tails] >= 0) & (costs < _MOST_COST)
    costs += np.logaddexp(0, forest.excess() - _SPARED_EXCESS)[heads] / 2
    chosen = usable & (graph.places(np.where(usable, costs + rng.random(len(heads)) / 4, np.inf)) == 0)
    proxies = dict(zip(tails[chosen].tolist(), heads[chosen].tolist(), strict=True))
    for at, proxy in proxies.items():
        seat = seats[at] = seats[at]._replace(proxied=True)
        covers = sorted((*seats[proxy].covers, *range(seat.first, seat.first + seat.cells)))
        seats[proxy] = seats[proxy]._replace(covers=tuple(covers))
    return proxies
