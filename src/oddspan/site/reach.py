"""How well a site's links join its sensors to the gateways: the hops, and who hangs by one thread."""

from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import depth_first_order, dijkstra

from oddspan.site.bridge.site import BridgeSite
from oddspan.site.model import Site

SPANS: Final = 10
"""A generated bridge's spans are alike, so a few stand for all."""


@dataclass(frozen=True)
class Reach:
    """By sensor; of a long generated bridge, only for the first spans."""

    hops: NDArray[np.float64]
    """The fewest to a gateway; infinite without a path."""
    one_path: NDArray[np.bool_]
    """The loss of one link or one other sensor would cut it off from every gateway."""


def reach_of(site: Site) -> Reach:
    sensors, gateways = site.sensors, site.gateways
    if isinstance(site, BridgeSite) and gateways > SPANS:
        sensors, gateways = sensors // gateways * SPANS, SPANS
    nodes = np.append(np.arange(sensors), site.sensors + np.arange(gateways))
    links = site.links(nodes)
    links = links.where((links.loss < 1) & np.isin(links.a, nodes) & np.isin(links.b, nodes))
    # One more node stands for the wires that join the gateways.
    root = len(nodes)
    a = np.append(np.searchsorted(nodes, links.a), np.arange(sensors, root)).astype(np.int32)
    b = np.append(np.searchsorted(nodes, links.b), np.full(gateways, root)).astype(np.int32)
    a, b = np.append(a, b), np.append(b, a)
    graph = csr_array((np.ones(len(a)), (a, b)), (root + 1, root + 1))
    order, parent = depth_first_order(graph, root)
    return Reach(dijkstra(graph, indices=[root])[0, :sensors] - 1, _one_path(a, b, order, parent, sensors))


def _one_path(
    a: NDArray[np.int32],
    b: NDArray[np.int32],
    order: NDArray[np.int32],
    parent: NDArray[np.int32],
    sensors: int,
) -> NDArray[np.bool_]:
    """Hopcroft and Tarjan's low points: how far up the depth-first tree each subtree has another link."""
    place = np.zeros(len(parent), np.int64)
    place[order] = np.arange(len(order))
    low, other = place.copy(), parent[a] != b
    np.minimum.at(low, a[other], place[b[other]])
    low[sensors:] = 0
    for node in order[:0:-1].tolist():
        low[parent[node]] = min(low[parent[node]], low[node])
    single = np.zeros(len(parent), bool)
    for node in order[order < sensors].tolist():
        above = parent[node]
        single[node] = single[above] or low[node] >= place[above] + (above >= sensors)
    return single[:sensors]
