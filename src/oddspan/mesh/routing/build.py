"""The first tree: lay a trunk, hang every other sensor on its nearest trunk node, and polish.

Local moves cannot discover a long unbranched stretch of trunk, which is the cheapest kind for its relays, so
the trunk is laid a whole path at a time. Each path runs to the farthest sensors that crowd a trunk node. It
is cheap where it passes other crowded sensors, and dear where it forks from a trunk node with a limb.

A small mesh also gets a tree with no trunk. The two are compared on time first, and then on cost.
"""

import math

import numpy as np

from oddspan.mesh.routing.charge import Traffic
from oddspan.mesh.routing.graph import Floats, Ints, Mask, attempts, climb, scatter
from oddspan.mesh.routing.polish import Polisher
from oddspan.mesh.routing.schedule import Schedule
from oddspan.mesh.routing.tree import (
    DEEPEST_TWIG,
    GATEWAY_CHILDREN,
    LIMB_SLOTS,
    OUT,
    SHIPPING_DEPTH,
    SHIPPING_SENSORS,
    TWIG_DEPTH,
    Tree,
)

CROWD = 140
"""A trunk node with more sensors nearest to it than this draws another path of trunk."""
MOST_VALUES = 1200
"""Two rounds of this many named values nearly fill a sensor's 16 KiB."""
DEAR_HOPS = 6.0
"""How far a path goes round the dearest sensors."""
FORK_HOPS = 5.0
CALM_HOPS = 0.5
"""Extra for a hop of trunk that relieves no crowd."""
DEPTH_HOPS = 1.15
"""Each existing hop above a fork. Above 1, so that a new path runs beside an old one and shares its load."""
AIR_WEIGHT = 0.4
"""Between whole trees, 1% of air bytes is worth this many percent of the worst-off sensor's charge."""
SLOW_WEIGHT = 0.1
"""And each level of twigs too many, this share of it."""
WARY = Traffic(passes=1.05, bulk=1.5)
"""A trunk is judged by this. Unlike a twig's, its cost rises with restless readings and more channels."""


def build(tree: Tree, crowd: int = CROWD) -> None:
    layer, endless = _Layer(tree), tree.graph.count
    small = tree.graph.survey.own.sum() <= SHIPPING_SENSORS

    def grow(may_count: bool) -> None:
        tree.may_count = may_count
        if may_count and tree.may_ship:
            # Crowds draw a large mesh's trunk far enough. More levels would only lengthen its passes.
            layer.plant(crowd, DEEPEST_TWIG if tree.has_time or small else endless)
        else:
            layer.plant(endless, endless)
        Polisher(tree).polish()

    grow(tree.could_count)
    if tree.could_count and tree.may_ship and small:
        score, counting = _score(tree), (tree.parent, tree.trunk, tree.loss)
        grow(may_count=False)
        if score < _score(tree):
            tree.may_count = True
            tree.plant(*counting)
    tree.plant(tree.parent, tree.trunk, tree.loss)


def _score(tree: Tree) -> tuple[int, bool, bool, bool, float]:
    """Lower is better. In turn: fit the round, fit in memory, be repairable, answer every query, be cheap."""
    schedule, traffic, counts = Schedule(tree), tree.traffic, bool(tree.limbs(tree.root))
    tree.traffic = WARY
    tree.recount()
    sensors = tree.below(tree.root)[1:]
    worst_uc = max((tree.uc[node] for node in sensors), default=1.0)
    air = sum(tree.burden(node) - tree.strain(node) for node in sensors) + tree.burden(tree.root)
    tree.traffic = traffic
    slow = max(0, max(map(tree.depth, sensors), default=0) - (DEEPEST_TWIG if counts else SHIPPING_DEPTH))
    cost = math.log(worst_uc) + AIR_WEIGHT * math.log1p(air) + SLOW_WEIGHT * slow
    cramped = not schedule.has_room_for_orders()
    overfull = any(tree.kept[node] > MOST_VALUES for node in sensors)
    return schedule.overrun_slots(), overfull, cramped, cramped and counts, cost


class _Layer:
    def __init__(self, tree: Tree) -> None:
        self.tree, self.graph = tree, tree.graph
        graph = tree.graph
        idle = np.array(tree.idle_uc)
        least = idle[graph.survey.own].min(initial=idle.max())
        self.dear: Floats = np.minimum(1, 3 * (idle - least) / tree.floor_uc).clip(0)
        self.etx = np.where(graph.home[graph.heads], attempts(graph.losses), np.inf)
        self.hop = float(np.median(attempts(graph.losses))) if len(self.etx) else 1.0
        self.noise = scatter(np.arange(len(graph.heads)))

    def plant(self, crowd: int, deepest: int) -> None:
        graph, tree = self.graph, self.tree
        stem = np.full(graph.count, OUT)
        trunk = np.arange(graph.count) == graph.root
        hopeless = np.zeros(graph.count, np.bool_)
        while True:
            parent = np.where(trunk, stem, self._nearest(trunk))
            depth, size, keeper = climb(np.where(trunk, OUT, parent))
            crowded = (size[keeper] > crowd) & graph.home & ~trunk
            ends = np.flatnonzero(crowded & (size >= crowd // 5) & ~hopeless)
            if not len(ends):
                ends = np.flatnonzero(crowded & ~hopeless & (keeper != graph.root))
            if not len(ends) and depth.max() > deepest:
                ends = np.flatnonzero(depth > deepest)
                for _ in range(TWIG_DEPTH - 1):
                    ends = parent[ends]
            if not len(ends):
                break
            end = int(ends[np.argmax(graph.rank[ends] + self.hop * (0.1 - 2 * self.dear[ends]))])
            way = self._ways(trunk, stem, crowded)
            hopeless[end] = True
            while not trunk[end]:
                trunk[end], stem[end] = True, way[end]
                end = way[end]
        parents: list[int] = parent.tolist()
        roles = trunk if tree.may_ship else graph.home
        tree.plant(parents, roles.tolist(), graph.losses_to(parent).tolist())

    def _nearest(self, trunk: Mask) -> Ints:
        weights = self.etx + self.hop * (0.3 * self.noise + 2 * self.dear[self.graph.tails])
        sources = np.flatnonzero(trunk)
        return self.graph.cheapest_paths(weights, sources, np.zeros(len(sources)))

    def _ways(self, trunk: Mask, stem: Ints, crowded: Mask) -> Ints:
        graph = self.graph
        tolls = DEAR_HOPS * self.dear + CALM_HOPS * ~crowded
        weights = self.etx**2 / self.hop**2 + 0.05 * self.noise + tolls[graph.heads]
        weights[trunk[graph.heads]] = np.inf
        sources = np.flatnonzero(trunk)
        limbs = np.bincount(stem[stem != OUT], minlength=graph.count)
        depth, size, branch = climb(np.where(stem == graph.root, OUT, stem))
        load = size[branch] / len(sources) + size / size.max() / 2
        depth[graph.root] = -1
        forks = FORK_HOPS * limbs**2 * (1 + 2 * self.dear) + load * FORK_HOPS
        forks[graph.root] = max(0, LIMB_SLOTS * limbs[graph.root] - GATEWAY_CHILDREN) / 4
        return graph.cheapest_paths(weights, sources, (DEPTH_HOPS * (depth + 1) + forks)[sources])
