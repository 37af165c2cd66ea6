"""How well a site's links join its sensors to the gateways: the hops, the single paths, and the necks."""

from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import depth_first_order, dijkstra

from oddspan.errors import UserError
from oddspan.site.bridge.site import BridgeSite
from oddspan.site.links import hop_bytes
from oddspan.site.model import Site

SPANS: Final = 10
"""A generated bridge's spans are alike, so a few stand for all."""


@dataclass(frozen=True)
class Connectivity:
    """By sensor; of a long generated bridge, only for the first spans."""

    hops: NDArray[np.float64]
    """The fewest to a gateway; infinite without a path."""
    one_path: NDArray[np.bool_]
    """The loss of one link or one other sensor would cut it off from every gateway."""


def reach_of(site: Site) -> Connectivity:
    sensors, gateways = site.sensors, site.gateways
    if isinstance(site, BridgeSite) and gateways > SPANS:
        sensors, gateways = sensors // gateways * SPANS, SPANS
    nodes = np.append(np.arange(sensors), site.sensors + np.arange(gateways))
    links = site.links(nodes).among(nodes)
    links = links.where(links.loss < 1)
    # One more node stands for the wires that join the gateways.
    root = len(nodes)
    a = np.append(links.a, np.arange(sensors, root)).astype(np.int32)
    b = np.append(links.b, np.full(gateways, root)).astype(np.int32)
    a, b = np.append(a, b), np.append(b, a)
    graph = csr_array((np.ones(len(a)), (a, b)), (root + 1, root + 1))
    order, parent = depth_first_order(graph, root)
    return Connectivity(
        dijkstra(graph, indices=[root])[0, :sensors] - 1, _one_path(a, b, order, parent, sensors)
    )


def require_linked_gateways(site: Site) -> None:
    """A gateway that hears no sensor would pass for a standby, and could take over nothing."""
    if site.settings.bridge:
        return
    gateways = site.sensors + np.arange(site.gateways)
    links = site.links(gateways)
    linked = links.b[(links.loss < 1) & (links.a < site.sensors)]
    for gateway in np.setdiff1d(gateways[site.in_use(gateways)], linked).tolist():
        raise UserError(
            f"gateway {site.names[gateway]} has no link to a sensor: "
            "give it one in links.csv, or move it within range_m of one, or take it out of gateways.csv"
        )


def wired_gateways(site: Site) -> list[int]:
    """The rows of those whose sensors are wired: links.csv joins them only to gateways, with no loss."""
    if "links.csv" not in site.paths and not site.wired:
        return []
    links = site.links(np.arange(site.sensors))
    by_radio = links.where((links.loss > 0) | (links.b < site.sensors))
    ends = np.append(by_radio.a, by_radio.b)
    with_radios = site.home[ends[ends < site.sensors]]
    return [row for row in np.setdiff1d(site.home, with_radios).tolist() if row >= 0]


def most_loaded(site: Site) -> list[int]:
    """The rows of the gateways that have sensors, by what their busiest relay would send in raw collection.

    Each sensor shares its load equally among the neighbours that are about as good a way home as its best.
    So a neck shows wherever in the mesh it is.
    """
    nodes = site.typical_nodes()
    links = site.links(nodes).among(nodes)
    a, b, loss = links.where(links.loss < 1)
    child, parent = np.append(a, b), np.append(b, a)
    home, cost, hop = site.home_of(nodes), site.raw_bytes(nodes), hop_bytes(np.tile(loss, 2))
    good = (cost[parent] < cost[child]) & (cost[parent] + hop <= cost[child] + hop_bytes(np.array(0.0)) / 2)
    good &= home[child] == home[parent]
    child, parent, hop = child[good], parent[good], hop[good]
    part = 1 / np.bincount(child, minlength=len(nodes))[child]
    upward = csr_array((part, (parent, child)), (len(nodes), len(nodes)))
    carried, passing = np.zeros(len(nodes)), np.ones(len(nodes))
    while passing.any():
        carried, passing = carried + passing, np.asarray(upward @ passing)
    sent, busiest = carried * np.bincount(child, part * hop, len(nodes)), np.zeros(site.gateways)
    np.maximum.at(busiest, home[home >= 0], sent[home >= 0])
    return [row for row in np.argsort(-busiest, kind="stable").tolist() if busiest[row]]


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
