"""Side aggregators: leaves of the trunk, which take its clusters off it.

Where few sensors have long links that are good, those carry the trunk in many shifts. A cluster costs such a
sensor more than one further child on the trunk does, and a lesser sensor can take it.
Not so where links fade: a hop then costs its parent as much as a cluster, and needs many watches besides.
journal/rations-and-side-aggregators.md has the gain.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.mesh.planner import trunk
from oddspan.mesh.planner.clusters import VALUE_UC
from oddspan.mesh.planner.graph import Floats, Graph, Ints
from oddspan.mesh.planner.trunk import Traffic

_SIDE_SENSORS: Final = 250
"""A stretch of the trunk gets a side aggregator for so many. More of them gain no more."""
_SOUND_TRIES: Final = 1.3
_LONELY_PRICE: Final = 30
"""Over its sound links. With few of those, its members would come through the hubs after all."""


def sprout(
    graph: Graph, parents: Ints, tries: Floats, excess: Floats, able: NDArray[np.bool_], traffic: Traffic
) -> Ints:
    """The trunk with those that pay. `excess` allows for its duty."""
    tails, heads, parents = graph.tails, graph.heads, parents.copy()
    stem, prices = np.flatnonzero(parents >= 0).tolist(), np.exp(excess)
    sizes = trunk.nearest_sizes(graph, parents, tries)
    sending_uc, taking_uc = trunk.hop_uc(np.full(1, float(_SIDE_SENSORS)), traffic)
    costs = prices[tails] * trunk.rise(sending_uc + VALUE_UC * _SIDE_SENSORS)
    costs += prices[heads] * trunk.rise(taking_uc) + trunk.risk_price(tries, fading=False)
    costs += _LONELY_PRICE / (1 + np.bincount(tails, tries < _SOUND_TRIES, graph.size))[tails]
    costs[~(able[tails] & able[heads]) | (tails == graph.root)] = np.inf
    savings, depth = prices * trunk.rise(VALUE_UC * sizes.astype(float)), trunk.depths(parents)
    stretches: dict[int, list[int]] = {}
    for node in sorted(stem, key=depth.__getitem__, reverse=True):
        stretch = [*stretches.pop(node, ()), node]
        if sizes[stretch].sum() < _SIDE_SENSORS and parents[node] != graph.root:
            stretches.setdefault(int(parents[node]), []).extend(stretch)
            continue
        own = np.where(np.isin(heads, stretch) & (parents[tails] < 0), costs, np.inf)
        if own[edge := own.argmin()] < savings[stretch].sum():
            parents[tails[edge]] = heads[edge]
    return parents
