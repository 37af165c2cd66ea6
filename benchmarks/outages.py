"""What the outage of a gateway, a region or scattered sensors costs, and how soon the mesh is whole again.

    python -m benchmarks.outages [--seed N] [--jobs 8]

The site is three spans of the built-in bridge, with 2,000 sensors each. Every verdict is checked.
"""

import argparse
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import pairwise
from pathlib import Path

from benchmarks.tables import print_table
from harness.scenes import played, power, unreached
from oddspan.settings.schema import Bridge
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site

START, AFTER = 4, 20
CASES = {
    "the middle gateway, 3 rounds": (lambda site: [site.sensors + 1], 3),
    "the middle gateway, 50 rounds": (lambda site: [site.sensors + 1], 50),
    "the middle span, 10 rounds": (lambda site: site.share(3, 1).tolist(), 10),
    "a fifth between two gateways, 3 rounds": (lambda site: site.share(5, 1, True).tolist(), 3),
    "a fifth between two gateways, 10 rounds": (lambda site: site.share(5, 1, True).tolist(), 10),
    "a fifth with a gateway, 10 rounds": (lambda site: site.share(5, 2, True).tolist(), 10),
    "one sensor in 30, for good": (lambda site: range(0, site.sensors, 30), None),
}


def play_case(folder, seed, case):
    site, (choose, away) = load_site(folder), CASES[case]
    nodes, end = set(choose(site)), START + (away or 0)
    events = power(site, nodes, START, 6, "off") + (power(site, nodes, end, 6, "on") if away else [])
    decisions = played(site, *events, seed=seed, rounds=end + AFTER + 1).decisions
    lost = [unreached(decision) - (set() if away else nodes) for decision in decisions]
    whole = (count for count, each in enumerate(lost[end + 1 :], 1) if len(each) <= site.sensors // 100)
    return {
        "without power": case,
        "unreached at its end": len(lost[end]) if away else "",
        "rounds until 99%": next(whole, f"over {AFTER}"),
        "worst relapse": max(len(now - before) for before, now in pairwise(lost[end + 1 :])),
        "verdicts after 20 s": sum(decision.decided_slot > 2000 for decision in decisions[START:]),
        "not exact": sum(decision.status in ("incomplete", "refused") for decision in decisions[START:]),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=601, help="of the bridge, and of the losses")
    parser.add_argument("--jobs", type=int)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, ProcessPoolExecutor(options.jobs) as pool:
        write_generated(folder := Path(scratch, "bridge"), Bridge(3, 2000, None, options.seed))
        print_table(list(pool.map(partial(play_case, folder, options.seed), CASES)))


if __name__ == "__main__":
    main()
