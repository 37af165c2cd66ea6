"""The first tree."""

import numpy as np

from oddspan.mesh.routing.graph import attempts, scatter
from oddspan.mesh.routing.tree import Tree


def build(tree: Tree) -> None:
    graph = tree.graph
    dear = np.array(tree.idle_uc) / tree.floor_uc
    weights = attempts(graph.losses) + 0.3 * scatter(np.arange(len(graph.heads))) + 2 * dear[graph.tails]
    _, parents = graph.cheapest_paths(weights, np.array([tree.root]), np.zeros(1))
    parent = np.maximum(parents, -1).tolist()
    loss = [graph.loss(node, above) or 0.0 if above >= 0 else 0.0 for node, above in enumerate(parent)]
    tree.plant(parent, tree.trunk, loss)
    least = 60 if tree.may_count and tree.may_ship else 0 if tree.may_count else graph.count
    tree.plant(
        parent, [n == tree.root or (tree.holds(n) and s > least) for n, s in enumerate(tree.size)], loss
    )
