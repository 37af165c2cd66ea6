"""Dealing a trunk out among several ways to the gateway, for reports that do not shrink as they merge.

One way for a whole mesh would then take too long, too much memory, and a day's charge in one shift. So each
aggregator in turn takes all below it to the way where their bytes cost least, at each sensor's price.
"""

from collections.abc import Generator
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.mesh.mac.link import FRAGMENT_BYTES
from oddspan.mesh.planner import trunk
from oddspan.mesh.planner.graph import Floats, Graph, Ints
from oddspan.mesh.planner.wear import PRICE_UC

SPINE_BYTES: Final = 1700
"""Of a usual report. `packed`'s first in a shift is three times as long, and must fit a sensor too."""
_BYTE_UC: Final = 0.66 + 52 / FRAGMENT_BYTES
"""To take a byte and pass it on, in full frames."""
_DUTY_UC: Final = 900
"""What a place on the trunk costs beside its bytes, with a cluster and its backups."""
_LASTING: Final = 0.15
"""How much of a shift's load counts against a sensor's mean."""
_GENTLE: Final = 4
"""Prices rise so many times more slowly than the detector's, as loads are that much greater."""
_AIR_PRICE: Final = 0.5
"""Added to every price, which keeps ways short where nobody is worn."""
_RISK_POWER: Final = 4
_OVERFULL: Final = 1e9
_PASSES: Final = 3


def spread(
    graph: Graph, tries: Floats, excess: Floats, alive: NDArray[np.bool_], parents: Ints
) -> Generator[None, None, Ints]:
    """Each aggregator's parent, as from `trunk.grow`. Those that were aggregators stay so."""
    parents, rooted = parents.copy(), parents >= 0
    risk = np.maximum(1, tries / np.median(tries)) ** _RISK_POWER if rooted.any() else tries
    tries = np.where(alive[graph.tails] & alive[graph.heads], tries, np.inf)
    for _ in range(_PASSES):
        depths = trunk.depths(parents)
        heads = np.flatnonzero(parents >= 0).tolist()
        nearest = trunk.roots(graph.search(tries**2, [graph.root, *heads])[1])
        own = np.bincount(nearest, minlength=graph.size).astype(np.float64) * graph.value_bytes
        for node in sorted(heads, key=depths.__getitem__, reverse=True):
            if parents[node] >= 0:
                _move(graph, tries, risk, excess, parents, own, node)
            yield
        while (idle := (parents >= 0) & ~rooted & ~np.isin(np.arange(graph.size), parents)).any():
            parents[idle] = -1
    return parents


def _move(
    graph: Graph, tries: Floats, risk: Floats, excess: Floats, parents: Ints, own: Floats, node: int
) -> None:
    load, inside, parent = np.zeros(graph.size), np.zeros(graph.size, bool), parents[node]
    parents[node] = -1
    for each in [node, *np.flatnonzero(parents >= 0).tolist()]:
        way = graph.path(parents, each)
        load[way] += own[each]
        inside[each] = way[-1] == node
    moved, on_trunk = load[node], parents >= 0
    before = np.where(on_trunk, _DUTY_UC + _BYTE_UC * load, 0)
    added = _BYTE_UC * moved + _DUTY_UC * ~on_trunk
    scale = _GENTLE * PRICE_UC
    price = np.exp((excess * PRICE_UC + _LASTING * before) / scale)
    costs = _AIR_PRICE * added + price * np.expm1(np.minimum(30, _LASTING * added / scale)) * scale / _LASTING
    costs += _OVERFULL * np.maximum(0, load + moved - SPINE_BYTES) / SPINE_BYTES * on_trunk
    costs[graph.root] = _AIR_PRICE
    # Edges lead from a child to its parent, and an aggregator has only one.
    usable = ~inside[graph.heads] & (~on_trunk[graph.tails] | (parents[graph.tails] == graph.heads))
    sending = np.maximum(costs, _AIR_PRICE * added)[graph.tails] * (tries * risk - 1) / 2
    distance, via = graph.search(np.where(usable, costs[graph.heads] * tries + sending, np.inf), node)
    parents[node] = parent
    if np.isfinite(distance[graph.root]):
        path = graph.path(via, graph.root)
        parents[path[1:]] = path[:-1]
