"""What fetching costs: the same rounds without it, with a snapshot, with a flood, or with a day of both.

    python -m benchmarks.fetching SITE --warmup 240 --rounds 45 --designs none snapshot flood
    python -m benchmarks.fetching SITE --warmup 240 --rounds 2880 --designs none day

The runs are the same up to the first request. Every verdict and fetched value is checked.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np

from harness.fetching import Scene
from oddspan.history.fetches import BUDGETS
from oddspan.log.fetches import HISTORY
from oddspan.site.load import load_site

FLOOD = BUDGETS[HISTORY, "outlier"][0]


def played(folder, warmup, rounds, design):
    site, progress = load_site(folder), []

    def after_round(scene):
        if len(scene.decisions) == warmup and design == "flood":
            for sensor in np.linspace(0, site.sensors - 1, FLOOD, dtype=int).tolist():
                scene.ask_for_history(sensor)
        elif len(scene.decisions) == warmup and design != "none":
            scene.ask_for_snapshot(warmup - 1)
        found = [*scene.snapshots(), *scene.histories()] if design != "day" else []
        progress.append(
            sum(lack.count for each in found for lack in each.lacking if lack.reason == "pending")
        )

    with patch.dict(BUDGETS, {} if design == "day" else dict.fromkeys(BUDGETS, (0, 0))):
        wishes = dict.fromkeys(range(warmup - 1, warmup + 60), after_round)
        scene = Scene(site).play(wishes, rounds=warmup + rounds, warmup=warmup)
    decisions = scene.decisions[warmup:]
    values = sum(each.values for each in scene.snapshots())
    values += sum(len(each.readings) + len(each.medians) for each in scene.histories())
    slots, covered = np.array([(each.decided_slot, each.covered) for each in decisions]).T
    inexact = sum(each.status in ("incomplete", "refused") for each in decisions)
    return np.asarray(scene.played.meters.total_uc, float), slots, covered, inexact, values, progress


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("site", type=Path)
    parser.add_argument("--warmup", type=int, default=240)
    parser.add_argument("--rounds", type=int, default=45)
    parser.add_argument("--designs", nargs="+", choices=["none", "snapshot", "flood", "day"])
    parser.add_argument("--jobs", type=int, default=2)
    options = parser.parse_args()
    designs, site = options.designs or ["none", "snapshot", "flood"], load_site(options.site)
    with ProcessPoolExecutor(options.jobs) as pool:
        runs = list(pool.map(partial(played, options.site, options.warmup, options.rounds), designs))
    first_uc, first_slots, first_covered, *_ = runs[0]
    for design, (charge_uc, slots, covered, inexact, values, progress) in zip(designs, runs, strict=True):
        years = site.battery.capacity_uc / charge_uc.max() * options.rounds * site.round_seconds / 31_557_600
        more_mc, later_s = (charge_uc - first_uc) / 1000, (slots - first_slots) / 100
        print(
            f"{design}: {values:,} values fetched; the worst-off sensor lasts {years:.2f} years\n"
            f"  more charge, in mC: most {more_mc.max():.1f}, median {np.median(more_mc):.2f},"
            f" mean of the 20 worst-off {more_mc[first_uc.argsort()[-20:]].mean():.1f}\n"
            f"  verdicts later, in s: mean {later_s.mean():.2f}, most {later_s.max():.2f};"
            f" {inexact} not exact; {(covered - first_covered).sum():+} readings covered\n"
            f"  pending after each round: {np.trim_zeros(progress, 'b')}"
        )


if __name__ == "__main__":
    main()
