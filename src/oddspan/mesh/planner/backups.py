"""Each sensor's helpers, and the cells in which they and its parent listen for what its seat has left."""

from collections.abc import Mapping
from math import ceil, expm1
from typing import Final

import numpy as np

from oddspan.mesh.collect.backups import THRIFTY_SWEEPS
from oddspan.mesh.planner import trunk
from oddspan.mesh.planner.cells import windows
from oddspan.mesh.planner.clusters import Forest
from oddspan.mesh.planner.graph import Floats
from oddspan.mesh.planner.wear import GENTLE
from oddspan.mesh.routes import Backup, Seat, Way
from oddspan.protocol.radio import IDLE_LISTEN_UC

_HELPERS: Final = 3
_ASIDE: Final = 0.7, 0.15, 0.03, 0.03
"""The part of a seat's failures that goes to each of its helpers."""
_WORST_TRIES: Final = 6
_DEPTH_HOPS: Final = 0.4
_SIBLING_HOPS: Final = 1.0
"""For a helper that needs the same parent."""
_FOREIGN_HOPS: Final = 6.0
"""For one in another cluster, from which values go by name up the whole trunk."""
_PASSING_HOPS: Final = 3.5
"""The same where the trunk leads them past their own aggregator."""
_SPARED_EXCESS: Final = -3.0
"""From this price on, a helper's wear counts."""
_RESTING_PART: Final = 40
"""The dearest sensor in so many, if it has no children, helps only those that have no other helper."""
_THRIFTY_PART: Final = 20
"""The dearest sensor in so many is thrifty, and so is the trunk."""
_THRIFTY_EXCESS: Final = -4.0
"""So is any from this price on. Where duties are light, all with dear readings are among the worst off."""
_LEAST_FAILING: Final = 0.002
"""Links and parents die, and an orphan is adopted only after two rounds."""
_LASTING_PART: Final = 0.2
"""Of a seat's failures outlast both sweeps of the cells."""
_DOUBTED_FAILING: Final = 0.15
_CELL_LOADS: Final = 0.55
"""Senders share a cell until so many loads are expected in it. Fewer would collide less, and listen more."""
_FULL_SENSORS: Final = 6000
_SPARE_CELLS: Final = 4
"""A smaller mesh has shorter summaries. It spends what they save on more cells, up to so many."""
_MOST_CELLS: Final = 16, 8, 4, 2, 1
"""Of a listener: the first that fits a sweep. The very first is only for fading links."""
_CELL_SLOTS: Final = 3
"""A frame, and its receiver's stay."""

Loads = dict[int, dict[int, float]]
"""By listener and sender: how often one comes in a round."""


def choose(
    forest: Forest,
    seats: dict[int, Seat],
    tries: Floats,
    roots: list[int],
    tree: Mapping[int, int],
    fading: bool,
    doubted: bool,
    rng: np.random.Generator,
) -> tuple[list[Backup], Floats]:
    """By position: the backups, and what their cells cost in a round. `tries` are from child to parent.

    A seat's retries do not help where links are `fading`. Those that are `doubted` fail whatever their tries.
    `tree` gives the parents on the trunk.
    """
    graph, parents = forest.graph, forest.parents()
    passing, upward = np.ones(graph.size), parents[graph.tails] == graph.heads
    passing[graph.tails[upward]] = 1 / tries[upward]
    failing = _LEAST_FAILING + _LASTING_PART * (1 - passing if fading else (1 - passing**0.5) ** 2)
    helpers = _helpers(forest, tries, roots, {} if doubted else tree, rng)
    excess = forest.excess()
    spared = excess > np.sort(excess)[-1 - graph.size // _RESTING_PART]
    spared[parents[parents >= 0]] = False
    for node, own in () if doubted else helpers.items():
        helpers[node] = [each for each in own if not spared[each]] or own[:1]
    failing += _DOUBTED_FAILING * doubted
    loads: Loads = {}
    for node, own in helpers.items():
        for row, helper in enumerate(own):
            loads.setdefault(helper, {})[node] = failing[node] * _ASIDE[row]
    children, depth = np.flatnonzero(parents >= 0).tolist(), trunk.depths(parents)
    for node in sorted(children, key=depth.__getitem__, reverse=True):
        expected = failing[node] / 2 + sum(loads.get(node, {}).values())
        loads.setdefault(forest.parent[node], {})[node] = -expm1(-expected) if node in seats else 1
    backups, slots = _cells(forest, loads, fading, rng)
    home = trunk.roots(parents).tolist()
    for node in children:
        above = (each for each in (forest.parent[node], *helpers.get(node, ())) if (node, each) in slots)
        ways = (
            Way(
                graph.addresses[each],
                slots[node, each],
                home[each] != home[node],
            )
            for each in above
        )
        backups[node] = backups[node]._replace(ways=tuple(ways))
    dearest = np.argsort(-excess, kind="stable")
    thrifty = max(graph.size // _THRIFTY_PART, np.count_nonzero(excess > _THRIFTY_EXCESS))
    for node in {*dearest[:thrifty].tolist(), *tree}:
        backups[node] = backups[node]._replace(thrifty=node in tree or not doubted)
    return backups, IDLE_LISTEN_UC * len(THRIFTY_SWEEPS) * np.array([each.width for each in backups], float)


def _cells(
    forest: Forest, loads: Loads, fading: bool, rng: np.random.Generator
) -> tuple[list[Backup], dict[tuple[int, int], int]]:
    """Each listener's cells, and the slots by sender and listener."""
    graph, phase = forest.graph, forest.graph.timetable.backups
    spare, widths = _FULL_SENSORS / graph.size, [0] * graph.size
    # Without repeated tries, cells can follow each other, and a listener's stay after one is the next.
    stay, most_step = (_CELL_SLOTS - 1, 1) if fading else (0, _CELL_SLOTS)
    for most in _MOST_CELLS[not fading :]:
        for node, senders in loads.items():
            needed = sum(senders.values()) / _CELL_LOADS
            widths[node] = min(most, len(senders), ceil(max(needed, min(_SPARE_CELLS, needed * spare))))
        widths[graph.root] = min(len(loads.get(graph.root, ())), phase.step // 2)
        spans = windows(forest, [each and each + stay for each in widths], phase.step, most_step, rng)
        if len(spans) == len(loads):
            break
    backups, slots = [Backup(fading=fading)] * graph.size, dict[tuple[int, int], int]()
    for node, (start, step) in spans.items():
        backups[node] = Backup(start, step if widths[node] > 1 else 1, widths[node], (), fading)
        filled = [0.0] * widths[node]
        for sender in sorted(loads[node], key=loads[node].__getitem__, reverse=True):
            cell = filled.index(min(filled))
            filled[cell] += loads[node][sender]
            slots[sender, node] = backups[node].cells[-1 - cell]
    # A gateway listens in every slot. Where it has more senders than cells, they spread over the whole phase.
    if (count := len(senders := loads.get(graph.root, {}))) > widths[graph.root]:
        for at, sender in enumerate(sorted(senders, key=forest.size.__getitem__)):
            slots[sender, graph.root] = at * (phase.stop - phase.start) // count
    return backups, slots


def _helpers(
    forest: Forest, tries: Floats, roots: list[int], tree: Mapping[int, int], rng: np.random.Generator
) -> dict[int, list[int]]:
    graph, parents, excess = forest.graph, forest.parents(), forest.excess()
    tails, heads, home = graph.tails, graph.heads, trunk.roots(parents)
    below, sibling, above = np.zeros(len(heads), bool), np.zeros(len(heads), bool), heads
    while (above >= 0).any():
        below |= above == tails
        sibling |= above == parents[tails]
        above = np.where(above < 0, -1, parents[above])
    foreign = home[tails] != home[heads]
    costs = tries**2 + _DEPTH_HOPS * np.array(trunk.depths(parents))[heads] + _SIBLING_HOPS * sibling
    upper, passing, above = np.full(graph.size + 1, -1), np.zeros(len(heads), bool), home[heads]
    upper[list(tree)] = list(tree.values())
    while ((above := upper[above]) >= 0).any():
        passing |= above == home[tails]
    costs += (
        np.where(passing, _PASSING_HOPS, _FOREIGN_HOPS * foreign)
        + np.logaddexp(0, GENTLE * excess - _SPARED_EXCESS)[heads] / 2
    )
    usable = (parents[tails] >= 0) & np.isin(home[heads], roots) & (heads != parents[tails]) & ~below
    costs = np.where(usable & (tries < _WORST_TRIES), costs + rng.random(len(heads)) / 2, np.inf)
    places, helpers = graph.places(costs), dict[int, list[int]]()
    # Where the aggregator is dead, only another cluster can help.
    outward = np.where(foreign & (parents[tails] == home[tails]), costs, np.inf)
    escapes = (graph.places(outward) == 0) & np.isfinite(outward) & (places >= _HELPERS)
    for wanted in *(places == place for place in range(_HELPERS)), escapes:
        chosen = np.flatnonzero(wanted & np.isfinite(costs))
        for node, helper in zip(tails[chosen].tolist(), heads[chosen].tolist(), strict=True):
            helpers.setdefault(node, []).append(helper)
    return helpers
