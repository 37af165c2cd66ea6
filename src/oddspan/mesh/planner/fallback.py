"""Each sensor's ways straight to the gateway. They change where they have turned out poor.

The ways of a whole arm of the mesh meet in a few hubs. So the few sensors that lead many others also change
theirs to spare the worn, and those hubs take turns.
"""

from typing import Final

import numpy as np

from oddspan.mesh.planner.graph import Floats, Graph, Ints
from oddspan.mesh.routes import WAKERS, Fallback, Neighbour

_WAYS: Final = 4
_SPARES: Final = 20
_SPARE_LOSS: Final = 0.12
"""A spare mostly gets only one try, so its link must be good."""
_LEAST_GAP_SLOTS: Final = 5
_SWEEP_HOPS: Final = 2.5
"""A way that listens before the sensor does loses a sweep, which counts as so many hops."""
_WEAR_HOPS: Final = 1.0
_SPARED_EXCESS: Final = 1.0
"""From this price on, each e-fold of a way's price counts as so many hops."""
_SPARING_PART: Final = 0.3
"""Of the hops by which an errand spares the worst off. A load has few sweeps, so it needs better links."""
_LEADER_SENSORS: Final = 120
"""A sender that leads fewer spares them that much less. It brings little, and a hub has hundreds of those."""
_WORST_HOPS: Final = 15
"""A way is left out if it costs so much more than the best."""
_MOST_STEPS: Final = 32
"""Sensors are counted along so many hops of their ways."""
_ESCAPE_STEPS: Final = 3
"""An escape leads through at most so many sensors that have the same best way."""
_SETTLED_HOPS: Final = 1.5
"""Ways are kept unless others would save so much each."""
_SETTLED_SENSORS: Final = 60
"""Or half of that, if so many sensors' best ways lead through their sender, and less for more."""


def choose(
    graph: Graph, tries: Floats, excess: Floats, held: dict[int, Fallback], sparing: Floats | None = None
) -> dict[int, Fallback]:
    """By address. `held` are those in use. `sparing` is in hops, by position."""
    timetable = graph.timetable
    cell = (timetable.fallback.span * (1 - graph.ranks / timetable.ranks)).astype(int)
    gap = min(_LEAST_GAP_SLOTS, timetable.fallback.span * 8 // timetable.ranks)
    early = (cell[graph.heads] - cell[graph.tails] < gap) & (graph.heads != graph.root)
    hop = tries**2 + _SWEEP_HOPS * early + _WEAR_HOPS * np.logaddexp(0, excess - _SPARED_EXCESS)[graph.heads]
    firsts = (held[node].ways[:1] if node in held else () for node in graph.addresses)
    former = np.array([graph.positions.get(own[0].node, -1) if own else -1 for own in firsts])
    if sparing is not None:
        leading = (_led(former) / _LEADER_SENSORS).clip(max=1)
        hop += _SPARING_PART * leading[graph.tails] * sparing[graph.heads]
    distances, parents = graph.search(hop[graph.reverse], graph.root)
    costs = hop + distances[graph.heads]
    escapes = _escapes(graph, parents.clip(-1), hop, costs)
    order = np.lexsort((costs, graph.tails))
    heads, sorted_costs, starts = graph.heads[order].tolist(), costs[order].tolist(), graph.starts.tolist()
    led = np.maximum(_led(former), _led(parents))
    ways, settled = {}, (_SETTLED_HOPS / (1 + led / _SETTLED_SENSORS)).tolist()
    for at, node in enumerate(graph.addresses[:-1]):
        own = dict(zip(*(each[starts[at] : starts[at + 1]] for each in (heads, sorted_costs)), strict=True))
        best = [each for each in list(own)[:_WAYS] if own[each] <= sorted_costs[starts[at]] + _WORST_HOPS]
        if best and (escape := escapes.get(at, best[0])) not in best[:2]:
            best = [best[0], escape, *(each for each in best[1:] if each != escape)]
        old = [graph.positions.get(way.node, -1) for way in held[node].ways] if node in held else []
        losses = [own.get(each, np.inf) - own[better] for each, better in zip(old, best, strict=False)]
        keep = (
            len(old) >= len(best)
            and {*best[1:2]} <= {*old}
            and all(loss < settled[at] * (1 + row) for row, loss in enumerate(losses))
        )
        ways[node] = old if keep and old and min(old) >= 0 else best
    wakers = {each for own in ways.values() for each in own[:WAKERS]}
    return {
        node: Fallback(
            int(graph.ranks[at]),
            at in wakers or (node in held and held[node].wakes),
            tuple(map(graph.neighbour, ways[node])),
        )
        for at, node in enumerate(graph.addresses[:-1])
    }


def _led(parents: Ints) -> Ints:
    """How many sensors' ways lead through each. Ways that were chosen at different times may form circles."""
    led, walkers = np.zeros(len(parents), np.int64), np.flatnonzero(parents >= 0)
    for _ in range(_MOST_STEPS):
        walkers = (above := parents[walkers])[above >= 0]
        led += np.bincount(walkers, minlength=len(parents))
    return led


def outdone(graph: Graph, tries: Floats, held: dict[int, Fallback], new: dict[int, Fallback]) -> set[int]:
    """The sensors whose every way takes over twice the tries of a new one. The survey was wrong there."""

    def least(node: int, own: Fallback) -> float:
        return float(tries[graph.edges_to(node, (way.node for way in own.ways))].min(initial=np.inf))

    changed = (node for node, own in new.items() if own != held.get(node, own))
    return {node for node in changed if np.inf > least(node, held[node]) > 2 * least(node, new[node])}


def spares(graph: Graph, at: int) -> tuple[Neighbour, ...]:
    edges = graph.edges(at)
    if graph.root not in (heads := graph.heads[edges]):
        return ()
    good = np.intersect1d(heads[graph.surveyed[edges] <= _SPARE_LOSS], graph.heads[graph.edges(graph.root)])
    best = good[np.argsort(graph.depths[good], kind="stable")][:_SPARES].tolist()
    return tuple(Neighbour(graph.addresses[each], int(graph.depths[each])) for each in best)


def best_neighbours(graph: Graph, at: int, most: int) -> list[Neighbour]:
    """By the survey, each with its depth."""
    edges = graph.edges(at)
    best = graph.heads[edges][np.argsort(graph.surveyed[edges], kind="stable")[:most]]
    return list(map(Neighbour, graph.nodes[best].tolist(), graph.depths[best].tolist()))


def _escapes(graph: Graph, parents: Ints, hop: Floats, costs: Floats) -> dict[int, int]:
    """Each sensor's best way if its very best is dead. The next cheapest often all lead to that same hub."""
    lost, above, through = parents[graph.tails], graph.heads, np.zeros(len(hop), bool)
    lost = np.where(lost == graph.root, graph.tails, lost)
    while (above >= 0).any():
        through |= above == lost
        above = np.where(above < 0, -1, parents[above])
    direct = np.where(through | (graph.heads == parents[graph.tails]), np.inf, costs)
    beside, ways = parents[graph.heads] == lost, direct
    for _ in range(_ESCAPE_STEPS):
        least = np.full(graph.size, np.inf)
        np.minimum.at(least, graph.tails, ways)
        ways = np.where(beside & (graph.heads != parents[graph.tails]), hop + least[graph.heads], direct)
    chosen = (graph.places(ways) == 0) & (ways < costs + _WORST_HOPS) & (hop < _WORST_HOPS)
    return dict(zip(graph.tails[chosen].tolist(), graph.heads[chosen].tolist(), strict=True))
