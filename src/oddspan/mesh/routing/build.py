"""The first tree: lay a trunk, hang every other sensor on its nearest trunk node, and polish.

Local moves cannot discover a long unbranched stretch of trunk, which is the cheapest kind for its relays, so
the trunk is laid a whole path at a time. Each path runs to the farthest sensors that crowd a trunk node. It
is cheap where it passes other crowded sensors, and dear where it forks from a trunk node with a limb.
"""

import math

import numpy as np

from oddspan.mesh.routing.graph import Floats, Ints, Mask, attempts, climb, scatter
from oddspan.mesh.routing.polish import Polisher
from oddspan.mesh.routing.tree import DEEPEST_TWIG, GATEWAY_CHILDREN, LIMB_SLOTS, OUT, TWIG_DEPTH, Tree

CROWD = 140
"""A trunk node with more sensors nearest to it than this draws another path of trunk."""
SHIPPING_SENSORS = 1500
"""Up to this many sensors, a tree without a trunk is tried as well."""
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
"""And each level too many, of twigs or of a trunk that the round has no time for, this share of it."""


def build(tree: Tree, crowd: int = CROWD) -> None:
    layer = _Layer(tree)
    sensors = int(tree.graph.survey.own.sum())
    limits = [(tree.graph.count, tree.graph.count)]
    if tree.may_count and tree.may_ship:
        counting = crowd, DEEPEST_TWIG if tree.has_time else tree.graph.count
        limits = [counting, *limits] if sensors <= SHIPPING_SENSORS else [counting]
    trees = []
    for limit in limits:
        layer.plant(*limit)
        Polisher(tree).polish()
        trees.append((_score(tree), tree.parent, tree.trunk, tree.loss))
    tree.plant(*min(trees)[1:])


def _score(tree: Tree) -> float:
    sensors = tree.below(tree.root)[1:]
    worst_uc = max((tree.uc[node] for node in sensors), default=1.0)
    air = sum(tree.burden(node) - tree.strain(node) for node in sensors) + tree.burden(tree.root)
    if tree.has_time:
        slow = max(0, max(map(tree.depth, sensors), default=0) - DEEPEST_TWIG)
    else:
        slow = max(0, len(tree.trunk_levels(tree.root)) - tree.round_levels)
    return math.log(worst_uc) + AIR_WEIGHT * math.log1p(air) + SLOW_WEIGHT * slow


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
