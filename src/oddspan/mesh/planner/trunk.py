"""Choosing the aggregators: a tree from the gateway that passes within a few hops of every sensor."""

from collections.abc import Generator
from itertools import pairwise
from math import exp
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.mesh.mac.link import FRAGMENT_BYTES
from oddspan.mesh.planner import bulk
from oddspan.mesh.planner.graph import Floats, Graph, Ints
from oddspan.mesh.planner.wear import PRICE_UC, lasting
from oddspan.mesh.routes import Branch, TrunkRole

CLUSTER_SENSORS: Final = 450
"""The trunk grows until no aggregator is the nearest to more."""
_REACH_HOPS: Final = 5
"""And until no sensor is further from it. Clusters may then be twice as deep, to spare the worn."""
_FAIR_TRIES: Final = 1.35
"""A link counts as one hop if it takes at most so many times the usual tries."""
_NEAR_HOPS: Final = 2.5
"""A new branch ends this near to the sensor that it is grown for."""
_ARMS: Final = 2
"""An aggregator is expected to carry one in so many of the sensors that lie further out."""
_MOST_RISE: Final = 30
_HOP_PRICE: Final = 0.8
"""Beside the rise in its ends' prices. With more, a sensor is given a second shift to save a hop."""
_RISK_POWER: Final = 12
"""A hop that loses 10% each way then costs twelve times as much as a clean one. Each break costs the hubs."""
_FADING_RISK_POWERS: Final = 4, 24
"""On even links, which differ only by the fades that a census met, and on rough ones. No retry helps."""
_ROUGH_TRIES: Final = 2
"""Where one link in twenty takes more, links differ much, and also fail."""
_GATEWAY_POWER: Final = 0.5
"""Where most of its neighbours are among the worst off, their tries to a gateway wear only to this power, as
it hears each at once. Those on poorer links then take turns too."""
_SHARED_PRICE: Final = 0.3 * _HOP_PRICE
"""A new branch pays this for each hop of the trunk above it, which keeps the trunk low."""
_TIMELY_PART: Final = 0.58
"""Of the standing pass's time. The rest is for retries and fades."""
_LATE_HOP: Final = exp(25 / PRICE_UC)
"""A further hop is taken if it divides a branch's cost by this, which spares the worst off 25 µC."""
_PASS_UC: Final = 130
"""At each end of a hop: the waiting, the first frame and the call."""
_FADING_UC: Final = 300
"""And where links fade: the longer waits, the retries, and the wakes and copies."""
_SENT_BYTE_UC: Final = 1.15
_TAKEN_BYTE_UC: Final = 0.8
_LEAST_BYTES: Final = 12
_FADING_BREAKS: Final = 0.25
"""Links are taken to fade if the trunk breaks in a new place in so many of the rounds."""
_CALM_BREAKS: Final = 0.1
"""And to have stopped once it does in fewer than so many."""
_CALLING_PASSES: Final = 1.3
_EAGER_WAITS: Final = 0.25
_GROWTH_POWER: Final = 0.6
"""A summary grows as this power of the sensors that it counts."""
_USUAL_BYTES: Final = 3.0
"""Of a summary of one sensor, by that rule. Gaps are planned for this, and a pass stretches them."""


class Traffic(NamedTuple):
    """What the trunk has lately carried in a round."""

    passes: float = 1
    weight: float = 1
    """Its bytes, over those of one usual pass."""
    breaks: float = 0
    """Reports that have left it at another place than in the round before."""
    waits: float = 0
    """The part of the rounds in which the gateway has awaited the fallback."""

    @property
    def fading(self) -> bool:
        return self.breaks > _FADING_BREAKS

    @property
    def calm(self) -> bool:
        return self.breaks < _CALM_BREAKS

    @property
    def calling(self) -> bool:
        """Whether verdicts often need a call."""
        return self.passes > _CALLING_PASSES

    @property
    def eager(self) -> bool:
        """Whether the trunk listens for a call before the fallback is over. Each round that must await the
        fallback then takes a further call, to put the first off."""
        return self.calling and not self.fading and self.waits < _EAGER_WAITS

    def afresh(self) -> "Traffic":
        """As it is expected on a new trunk, which avoids the links that have failed. None avoids fades."""
        return self if self.fading else self._replace(breaks=0)


class Stem(NamedTuple):
    """A trunk that is to be grown further."""

    parents: Ints
    wanted: NDArray[np.bool_]
    """The sensors for which branches may be grown."""
    barred: NDArray[np.bool_]
    """By edge, from child to parent."""


def is_rough(tries: Floats) -> bool:
    return bool(20 * np.count_nonzero(tries > _ROUGH_TRIES) > len(tries))


def usual_bytes(sensors: float) -> float:
    return _LEAST_BYTES + _USUAL_BYTES * float(sensors**_GROWTH_POWER)


def hop_uc(sensors: Floats, traffic: Traffic) -> tuple[Floats, Floats]:
    """What a clean hop that carries so many sensors' summaries costs its child and its parent in a round."""
    size = (_LEAST_BYTES + _USUAL_BYTES * sensors**_GROWTH_POWER) * traffic.weight
    fixed_uc = _PASS_UC * traffic.passes + _FADING_UC * traffic.fading
    return fixed_uc + _SENT_BYTE_UC * size, fixed_uc + _TAKEN_BYTE_UC * size


def grow(
    graph: Graph,
    tries: Floats,
    excess: Floats,
    alive: NDArray[np.bool_],
    traffic: Traffic,
    measured: bool = True,
    stem: Stem | None = None,
) -> Generator[None, None, Ints]:
    """Each aggregator's parent, and -1 for any other node. Each branch is grown for the sensor that needs
    it most."""
    usable = alive[graph.tails] & alive[graph.heads]
    usual = float(np.median(tries)) if len(tries) else 1
    steep = np.maximum(1, tries / (_FAIR_TRIES * usual)) ** 4
    if measured:
        steep[graph.needed(np.where(usable, tries, np.inf))] = 1  # A branch would have to cross these too.
    reach = np.where(usable, steep + np.random.default_rng(0).random(len(tries)) / 50, np.inf)
    further = graph.size - np.searchsorted(np.sort(graph.ranks), graph.ranks)
    prices, duty_uc = np.exp(excess), np.add(*hop_uc(further / _ARMS, traffic))
    costs = np.where(usable, _hop_costs(graph, tries, prices, duty_uc, traffic.fading), np.inf)
    timetable = graph.timetable
    gap = _gap(graph, graph.size / 4, 1.2 * max(1, traffic.weight / traffic.passes))
    timely = _TIMELY_PART * (timetable.trunk_end - timetable.backups.stop) / gap
    parents, given_up = np.full(graph.size, -1), np.zeros(graph.size, bool)
    on_trunk = [graph.root]

    def join(child: int, parent: int) -> None:
        parents[child], edges = parent, graph.edges(child)
        costs[edges] = np.where(graph.heads[edges] == parent, _SHARED_PRICE, np.inf)
        on_trunk.append(child)

    if stem:
        costs[stem.barred], given_up = np.inf, ~stem.wanted
        for child in np.flatnonzero(stem.parents >= 0).tolist():
            join(child, int(stem.parents[child]))
    while True:
        distance, nearer = graph.search(reach, on_trunk)
        distance[np.isinf(distance) | given_up] = 0
        nearest = roots(nearer)
        crowded = np.bincount(nearest, minlength=graph.size)[nearest] > CLUSTER_SENSORS
        need = np.where((distance > _REACH_HOPS + 0.5) | (crowded & (distance > 1.5)), distance, 0)
        if not need.any():
            return parents
        target = int(need.argmax())
        within = min(_NEAR_HOPS, distance[target] - 1.5)
        around = graph.search(reach, target, within)[0] <= within
        around[on_trunk] = False
        taken_uc = hop_uc(np.sum((nearest == nearest[target]) & (distance > 1.5), dtype=float), traffic)[1]
        forking = np.where(parents >= 0, prices * (rise(duty_uc + taken_uc) - rise(duty_uc)), 0)
        forks = forking[graph.heads] * (parents[graph.tails] < 0)
        way = _way(graph, costs + forks, np.flatnonzero(around), timely)
        given_up[target] = not way
        for child, parent in pairwise(way):
            if parents[child] < 0:
                join(child, parent)
        yield


def rise(load_uc: Floats) -> Floats:
    """By what part a shift with this load raises a sensor's price."""
    part: Floats = np.expm1(np.minimum(load_uc * lasting(), _MOST_RISE))
    return part


def _risk(tries: Floats, of: Floats, fading: bool) -> Floats:
    """Of hops that take the tries `of`, in a mesh whose edges take `tries`. A usual one has 1."""
    usual = np.percentile(tries, 20) if len(tries) else 1
    power = _FADING_RISK_POWERS[is_rough(tries)] if fading else _RISK_POWER
    risk: Floats = np.maximum(1, of / usual) ** power
    return risk


def risk_price(tries: Floats, fading: bool) -> Floats:
    """By edge: what a hop costs beside the wear of its ends."""
    return _HOP_PRICE * _risk(tries, tries, fading)


def _hop_costs(graph: Graph, tries: Floats, prices: Floats, duty_uc: Floats, fading: bool) -> Floats:
    """By edge, from child to parent."""
    tops = graph.heads == graph.root
    is_narrow = not fading and 2 * np.sum(prices[graph.tails[tops]] > 1) > tops.sum()
    wearing = np.where(tops & is_narrow, tries**_GATEWAY_POWER, tries)
    wear = (
        (prices[graph.tails] + prices[graph.heads]) / 2 * rise(duty_uc[graph.tails] * np.minimum(wearing, 4))
    )
    costs: Floats = wear * _risk(tries, wearing, fading) + risk_price(tries, fading)
    return costs


def _way(graph: Graph, costs: Floats, ends: Ints, timely: float) -> list[int]:
    """The cheapest from one of the `ends` to the gateway. Each hop beyond the `timely` must save a part."""
    least, before = graph.search(costs[graph.reverse], graph.root)
    if np.isinf(bound := least[ends].min(initial=np.inf)):
        return []
    way = graph.path(before, int(ends[least[ends].argmin()]))
    if len(way) - 1 <= timely:
        return way
    linked = np.flatnonzero(np.diff(graph.starts))
    levels, best, depth = [np.where(np.arange(graph.size) == graph.root, 0, np.inf)], np.inf, 0
    while bound * (lateness := _LATE_HOP ** max(0, len(levels) - timely)) < best and len(levels) < len(way):
        levels.append(np.full(graph.size, np.inf))
        levels[-1][linked] = np.minimum.reduceat(costs + levels[-2][graph.heads], graph.starts[linked])
        if (cost := levels[-1][ends].min() * lateness) < best:
            best, depth = cost, len(levels) - 1
    if depth == len(way) - 1:
        return way
    way = [int(ends[levels[depth][ends].argmin()])]
    for level in levels[depth - 1 :: -1]:
        heads = graph.heads[edges := graph.edges(way[-1])]
        way.append(int(heads[(costs[edges] + level[heads]).argmin()]))
    return way


def roots(parents: Ints) -> Ints:
    above = np.where(parents < 0, np.arange(len(parents)), parents)
    while (above != (higher := above[above])).any():
        above = higher
    return above


def nearest_sizes(graph: Graph, parents: Ints, tries: Floats) -> Ints:
    """Of the clusters, if all join their nearest aggregators on this trunk."""
    aggregators = [graph.root, *np.flatnonzero(parents >= 0).tolist()]
    return np.bincount(roots(graph.search(tries[graph.reverse] ** 2, aggregators)[1]), minlength=graph.size)


def depths(parents: Ints) -> list[int]:
    depth, above = np.zeros(len(parents), np.int64), parents.copy()
    while (live := above >= 0).any():
        depth += live
        above[live] = parents[above[live]]
    found: list[int] = depth.tolist()
    return found


def _gap(graph: Graph, sensors: float, tries: float = 1.1) -> int:
    frames = 1 + int(usual_bytes(sensors)) // FRAGMENT_BYTES
    return graph.timetable.beat + 2 + round(frames * tries)


class Timed(NamedTuple):
    roles: dict[int, TrunkRole]
    """By position."""
    load_uc: Floats


def time(
    graph: Graph, parents: dict[int, int], top: int, sizes: Ints, tries: Floats, traffic: Traffic
) -> Timed:
    """Roles for a tree of aggregators, given the sizes of their clusters. The longest branch goes last."""
    children: dict[int, list[int]] = {top: [], **{node: [] for node in parents}}
    for node, parent in parents.items():
        children[parent].append(node)
    order = [top]
    for node in order:
        order += children[node]
    below, height, gap, load = sizes.astype(float), dict.fromkeys(order, 0), {top: 0}, np.zeros(graph.size)
    for node in reversed(order):
        slots = 0
        for child in sorted(children[node], key=height.__getitem__, reverse=True):
            edge = graph.edge(child, node)
            etx = 1.1 if edge is None else min(3, float(tries[edge]))
            size = graph.value_bytes * below[child]
            slots += round(bulk.hop_slots(graph, size, etx)) if size else _gap(graph, below[child], etx)
            gap[child] = slots
            height[node], below[node] = max(height[node], slots + height[child]), below[node] + below[child]
            ends_uc = bulk.hop_uc(size, etx) if size else etx * np.array(hop_uc(below[child], traffic))
            load[[child, node]] += ends_uc
    lead, roles, address = {top: 0}, {}, graph.addresses
    for node in order:
        lead |= {child: lead[node] + gap[child] for child in children[node]}
        branches = tuple(Branch(address[child], gap[child]) for child in children[node])
        siblings = sorted(address[each] for each in (children[parents[node]] if node != top else [top]))
        turns = siblings.index(address[node]), len(siblings)
        parent = address[parents.get(node, node)]
        roles[node] = TrunkRole(parent, lead[node], gap[node], height[top], branches, *turns)
    return Timed(roles, load)
