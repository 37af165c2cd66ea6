"""Coverage over many seeds, while relays near the gateway reboot and every link turns bad twice.

    python -m benchmarks.reboots [--seeds 32] [--first-seed 0] [--spans 1] [--jobs 8]

The site is the built-in bridge, with 6,000 sensors. Every verdict is checked. Coverage is of the sensors that
had power all round, and a round that is not exact counts as nothing.
"""

import argparse
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.tables import print_table
from harness.scenes import event, played, routes_of, subtree, unreached
from oddspan.settings.schema import Bridge
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site

SENSORS, ROUNDS, WARMUP = 6000, 120, 20


def faults(site, rng):
    """The events, and for each round the sensors that lack power in some of it."""
    routes = routes_of(site)
    sizes = {node: len(subtree(routes, node)) for node in routes if node < site.sensors}
    odds = np.array(list(sizes.values())) / sum(sizes.values())
    events, off = [], [set() for _ in range(ROUNDS + 9)]
    for node in rng.choice(list(sizes), ROUNDS, replace=False, p=odds).tolist():
        start = int(rng.integers(ROUNDS))
        stop = start + int(rng.integers(1, 9))
        events.append(event(site, start, rng.uniform(0, 29.99), "sensor_off", node))
        events.append(event(site, stop, rng.uniform(0, 29.99), "sensor_on", node))
        for dark in off[start : stop + 1]:
            dark.add(node)
    for start in ROUNDS // 3, 2 * ROUNDS // 3:
        events.append(event(site, start, 4, "link_loss", value=0.3))
        events.append(event(site, start + 3, 4, "link_loss", value=0.05))
    return events, off


def play_seed(spans, seed):
    with tempfile.TemporaryDirectory() as scratch:
        write_generated(folder := Path(scratch, "bridge"), Bridge(spans, SENSORS // spans, None, seed))
        site = load_site(folder)
        events, off = faults(site, np.random.default_rng(seed))
        result = played(site, *events, seed=seed, rounds=ROUNDS)
    exact = [each for each in result.decisions if each.status in ("complete", "partial")]
    covered = sum(site.sensors - len(unreached(each) | off[each.round]) for each in exact)
    air, raw = np.sum([(row.air_bytes, row.raw_bytes) for row in result.radio[WARMUP:]], axis=0)
    return (
        covered / sum(site.sensors - len(dark) for dark in off[:ROUNDS]),
        ROUNDS - len(exact),
        air / raw,
        np.percentile([each.decided_slot for each in result.decisions], 99) / 100,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", type=int, default=32)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--spans", type=int, default=1, help="each has a gateway")
    parser.add_argument("--jobs", type=int)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    with ProcessPoolExecutor(options.jobs) as pool:
        coverage, inexact, share, p99_s = np.array(list(pool.map(partial(play_seed, options.spans), seeds))).T
    row = {
        "mean coverage": f"{coverage.mean():.5f}",
        "least": f"{coverage.min():.5f}",
        "seeds below 0.999": int((coverage < 0.999).sum()),
        "rounds not exact": int(inexact.sum()),
        "share of raw": f"{share.mean():.2%}",
        "p99, s": f"{p99_s.mean():.1f}",
    }
    print_table([row])


if __name__ == "__main__":
    main()
