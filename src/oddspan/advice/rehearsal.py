"""A mesh's day on paper: who does which work in each shift, and what that work costs.

The planner chooses each shift's trunk, at the prices that the earlier shifts have left. Its search for
clusters takes seconds, so here each sensor simply takes the cheapest way to the trunk at those prices. The
routes for each shift go out by the cheapest ways too.

What a unit of each kind of work costs is the *tariff*. A trial's meters give it, so it follows the firmware,
the queries and the readings.
"""

from collections.abc import Mapping
from typing import Final, NamedTuple

import numpy as np
from scipy.optimize import nnls

from oddspan.mesh.planner import bulk, foresight, trunk
from oddspan.mesh.planner.estimates import Estimates
from oddspan.mesh.planner.graph import Floats, Graph, Ints
from oddspan.mesh.planner.wear import GENTLE, IDLE_UC, SHIFT_ROUNDS, USUAL_SHIFT_ROUNDS, Wear, lasting
from oddspan.mesh.routes import Route
from oddspan.mesh.timetable import Timetable
from oddspan.mesh.updates import Update
from oddspan.protocol import radio
from oddspan.protocol.life import WHOLE_ROUNDS
from oddspan.site.model import Site

_EXCHANGE_UC: Final = radio.RECEIVE_UC + radio.SEND_ACK_UC
_VALUE_UC: Final = 2 * bulk.SENT_BYTE_UC, 2 * bulk.TAKEN_BYTE_UC
_LISTED_UC: Final = np.array([IDLE_UC, radio.SEND_UC + _EXCHANGE_UC, _EXCHANGE_UC, *_VALUE_UC])
"""In the order of `_work`. These hold as far as a trial cannot tell its kinds of work apart."""
_LISTED_WEIGHT: Final = 0.2
"""To stray from a listed price by some part counts as this times that part of error at every sensor."""
_LEAST_SCALE: Final = 0.1
_FORESTS: Final = 4
"""In each shift. The cheapest ways crowd through a few fresh sensors, which the planner's search avoids."""
_AIR_PRICE: Final = 0.05
"""Added to every price, which keeps ways short where nobody is worn. With this much, hubs get about as
many children as the planner gives them."""
_MOST_TRIES: Final = 4


class Tariff(NamedTuple):
    units_uc: Floats
    """In the order of `_work`."""
    traffic: trunk.Traffic
    """That at which the planner's reckoning of the trunk agrees with the meters."""
    route_bytes: float


def graph_of(site: Site, gateway_row: int) -> Graph:
    return Graph(site.survey(gateway_row), Timetable.of(site.round_slots, site.extent))


def tariff_of(graph: Graph, routes: Mapping[int, Route], radio_uc: Floats) -> Tariff:
    """That which best explains what each sensor's radio has spent in a round, on these routes."""
    tries, own = Estimates(graph).tries(), [routes[node] for node in graph.addresses]
    named = np.array([-1 if route.parent is None else graph.positions[route.parent] for route in own])
    # Amid mends, some routes lead nowhere.
    parents = graph.search(np.where(named[graph.heads] == graph.tails, 1.0, np.inf), graph.root)[1].clip(-1)
    stem = np.where([route.seat is None for route in own], parents, -1)
    stem[trunk.roots(stem) != graph.root] = -1
    forest = np.where(stem < 0, parents, -1)
    work, on_trunk = _work(graph, tries, forest)[:-1], stem[:-1] >= 0
    units_uc = _fitted(work[~on_trunk], radio_uc[~on_trunk], _LISTED_UC)
    fading = any(route.backup.fading for route in routes.values())
    # The reckoning is a sum of three parts: for fades, for each pass, and for the bytes.
    fades_uc, *parts_uc = (
        foresight.duty_uc(graph, stem, tries, each)[:-1][on_trunk]
        for each in (trunk.Traffic(0, 0, fading), trunk.Traffic(1, 0), trunk.Traffic(0, 1))
    )
    left_uc = (radio_uc - work @ units_uc)[on_trunk] - fades_uc
    passes, weight = _fitted(np.column_stack(parts_uc), left_uc, np.ones(2)).clip(_LEAST_SCALE).tolist()
    route_bytes = np.mean([len(Update(route).encode(node)) for node, route in routes.items()])
    return Tariff(units_uc, trunk.Traffic(passes, weight, fading), float(route_bytes))


def _fitted(work: Floats, spent_uc: Floats, listed: Floats) -> Floats:
    """The listed prices are first scaled to the whole sum, so that they only shape the fit."""
    if not (reckoned_uc := (work @ listed).sum()):
        return listed
    listed = listed * max(spent_uc.sum() / reckoned_uc, _LEAST_SCALE)
    pull = np.diag(_LISTED_WEIGHT * np.linalg.norm(work @ listed) / listed)
    return np.asarray(nnls(np.vstack([work, pull]), np.append(spent_uc, pull @ listed))[0])


def rehearse(graph: Graph, tariff: Tariff) -> Floats:
    """By position: what each sensor's radio spends in a round, in the long run."""
    tries, wear, able = Estimates(graph).tries(), Wear(graph), np.ones(graph.size, bool)
    traffic, rng, loads = tariff.traffic, np.random.default_rng(0), []
    for _ in range(WHOLE_ROUNDS // USUAL_SHIFT_ROUNDS):
        stem = foresight.finish(trunk.grow(graph, tries, wear.excess(), able, traffic))
        duty_uc = foresight.duty_uc(graph, stem, tries, traffic)
        roots = [graph.root, *np.flatnonzero(stem >= 0).tolist()]
        for part in range(_FORESTS):
            excess = wear.excess() + duty_uc * lasting() * (1 - part / _FORESTS)
            load_uc = _work(graph, tries, _cheapest(graph, tries, excess, roots, rng)) @ tariff.units_uc
            ways = _cheapest(graph, tries, GENTLE * excess, [graph.root], rng)
            loads.append(duty_uc + load_uc + _byte_uc(graph, tries, ways) * tariff.route_bytes / SHIFT_ROUNDS)
            wear.serve(loads[-1] - IDLE_UC, USUAL_SHIFT_ROUNDS // _FORESTS)
    return np.asarray(np.mean(loads, axis=0)[:-1])


def _cheapest(
    graph: Graph, tries: Floats, excess: Floats, roots: list[int], rng: np.random.Generator
) -> Ints:
    """Each one's parent, and -1 for the roots."""
    prices = _AIR_PRICE + np.exp(excess.clip(max=20))
    prices[graph.root] = 0
    costs = (prices[graph.tails] + prices[graph.heads]) * tries**2 * rng.uniform(1, 1.5, len(tries))
    return graph.search(costs, roots)[1].clip(-1)


def _hops(graph: Graph, tries: Floats, parents: Ints) -> tuple[Ints, Floats, Floats]:
    """The sensors that have parents, their tries to those, and the sizes of their subtrees."""
    edges = np.flatnonzero(parents[graph.tails] == graph.heads)
    children, sizes = graph.tails[edges], np.ones(graph.size)
    above = parents[children]
    while len(above):
        sizes += np.bincount(above, minlength=graph.size)
        above = parents[above][parents[above] >= 0]
    return children, tries[edges].clip(max=_MOST_TRIES), sizes[children]


def _work(graph: Graph, tries: Floats, forest: Ints) -> Floats:
    """A row for each node: being there, its own tries, its children's, and the values sent and taken."""
    children, own, sizes = _hops(graph, tries, forest)
    ends = (children, own), (forest[children], own), (children, sizes * own), (forest[children], sizes)
    return np.column_stack([np.ones(graph.size), *(np.bincount(*each, graph.size) for each in ends)])


def _byte_uc(graph: Graph, tries: Floats, parents: Ints) -> Floats:
    """What it costs each node to hand down one byte for every sensor."""
    children, own, sizes = _hops(graph, tries, parents)
    sending_uc = np.bincount(parents[children], bulk.SENT_BYTE_UC * sizes * own, graph.size)
    return np.asarray(sending_uc + np.bincount(children, bulk.TAKEN_BYTE_UC * sizes, graph.size), float)
