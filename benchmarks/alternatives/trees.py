"""The router's tree against its rivals, on the simulator's meters.

python benchmarks/alternatives/trees.py SITE [--rounds 120] [--rotate] [TREE ...]
"""

import argparse
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np

from oddspan.mesh.routing import build, router
from oddspan.mesh.routing.graph import attempts, climb, scatter
from oddspan.mesh.routing.polish import Polisher
from oddspan.sim.local import WARMUP_ROUNDS, play
from oddspan.site.load import load_site


def shortest_paths(tree, counts_from):
    """Least ETX, ties at random. A relay counts once its subtree is greater than `counts_from`."""
    graph = tree.graph
    weights = attempts(graph.losses) + 0.01 * scatter(np.arange(len(graph.heads)))
    weights[~graph.home[graph.heads]] = np.inf
    parent = graph.cheapest_paths(weights, np.array([tree.root]), np.zeros(1))
    trunk = climb(parent)[1] > counts_from
    trunk[tree.root] = True
    tree.plant(parent.tolist(), trunk.tolist(), graph.losses_to(parent).tolist())


def polished_shortest_paths(tree):
    shortest_paths(tree, 60)
    Polisher(tree).polish()


def unpolished(tree):
    with patch.object(Polisher, "polish"):
        build.build(tree)


TREES = {
    "shortest-20": partial(shortest_paths, counts_from=20),
    "shortest-60": partial(shortest_paths, counts_from=60),
    "shortest-120": partial(shortest_paths, counts_from=120),
    "shortest-polished": polished_shortest_paths,
    "laid": unpolished,
    "crowd-70": partial(build.build, crowd=70),
    "default": build.build,
    "crowd-280": partial(build.build, crowd=280),
}


def measure(site, name, rounds, rotate):
    facts = []

    def planted(tree):
        TREES[name](tree)
        facts.append((max(tree.uc[: tree.root]), sum(tree.trunk) - 1, len(tree.trunk_levels(tree.root))))

    improve = router.Router.improve if rotate else lambda *_: None
    with patch.object(router, "build", planted), patch.object(router.Router, "improve", improve):
        played = play(site, rounds=rounds)
    predicted_uc, trunk, height = np.max(facts, axis=0)
    rows = played.radio[WARMUP_ROUNDS:]
    share = sum(row.air_bytes for row in rows) / sum(row.raw_bytes for row in rows)
    metered_uc = played.meters.total_uc.max() / played.meters.rounds
    print(f"| {name} | {trunk:.0f} | {height:.0f} | {predicted_uc:.0f} | {metered_uc:.0f} | {share:.2%} |")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("site", type=Path)
    parser.add_argument("trees", nargs="*", metavar="TREE", help=", ".join(TREES))
    parser.add_argument("--rounds", type=int, default=120)
    parser.add_argument("--rotate", action="store_true", help="let the gateway improve the tree as it runs")
    args = parser.parse_intermixed_args()
    site = load_site(args.site)
    print("| tree | trunk nodes | height | worst µC, predicted for a steady site | metered | of raw |")
    for name in args.trees or TREES:
        measure(site, name, args.rounds, args.rotate)


if __name__ == "__main__":
    main()
