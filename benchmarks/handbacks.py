"""How many sensors drop out while a gateway gets its sensors back from its neighbours, over many seeds.

    python -m benchmarks.handbacks [--seeds 60] [--first-seed 0] [--away 12 25 50] [--deaf 0]

The site is three spans of the built-in bridge, with 2,000 sensors each, and the middle gateway is off for
`--away` rounds. `--deaf` large relays miss their notice to go home. Every verdict is checked.
"""

import argparse
import tempfile
from concurrent.futures import ProcessPoolExecutor
from itertools import pairwise, product
from pathlib import Path

from benchmarks.tables import print_table
from oddspan.site.load import load_site
from oddspan.site.settings import Bridge
from oddspan.site.write import write_generated
from tests.mesh.scenes import deaf_to_notice, played, power, unreached

SENSORS, START, AFTER = 6000, 4, 20


def hand_back(seed, away, deaf):
    """The most sensors that dropped out in one round after the return, and the rounds that were not exact."""
    with tempfile.TemporaryDirectory() as scratch:
        write_generated(folder := Path(scratch, "bridge"), Bridge(3, SENSORS // 3, None, seed))
        site, gateway, end = load_site(folder), [SENSORS + 1], START + away
        events = *power(site, gateway, START, 6, "off"), *power(site, gateway, end, 6, "on")
        with deaf_to_notice(site, seed, deaf):
            decisions = played(site, *events, seed=seed, rounds=end + AFTER + 1).decisions
    lost = [unreached(decision) for decision in decisions[end + 1 :]]
    inexact = sum(decision.status in ("incomplete", "refused") for decision in decisions)
    return max(len(now - before) for before, now in pairwise(lost)), inexact


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=60)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--away", type=int, nargs="+", default=[12, 25, 50])
    parser.add_argument("--deaf", type=int, nargs="+", default=[0])
    options = parser.parse_args()
    seeds, rows = range(options.first_seed, options.first_seed + options.seeds), []
    with ProcessPoolExecutor() as pool:
        for deaf in options.deaf:
            cases = list(product(seeds, options.away, [deaf]))
            relapses, inexact = zip(*pool.map(hand_back, *zip(*cases, strict=True)), strict=True)
            worst, (seed, away, _) = max(zip(relapses, cases, strict=True))
            row = {"deaf relays": deaf, "hand-backs": len(cases), "rounds not exact": sum(inexact)}
            row["over 1%"] = sum(relapse > SENSORS // 100 for relapse in relapses)
            rows.append(row | {"worst relapse": worst, "its seed": seed, "its rounds away": away})
    print_table(rows)


if __name__ == "__main__":
    main()
