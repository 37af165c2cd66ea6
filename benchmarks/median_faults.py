"""Plays seeded days of small meshes under faults, and holds their medians against the readings.

python -m benchmarks.median_faults --seeds 20
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

from harness.mesh.median_trials import MedianTrial


def played(seed):
    with TemporaryDirectory() as folder:
        trial = MedianTrial(Path(folder), seed)
        return trial.play(), len(trial.outage)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--jobs", type=int, default=3)
    args, taken, late = parser.parse_args(), 0, 0
    seeds = range(args.first, args.first + args.seeds)
    with ProcessPoolExecutor(args.jobs) as pool:
        for seed, (outcome, outage) in zip(seeds, pool.map(played, seeds), strict=True):
            taken, late = taken + outcome.taken, late + len(outcome.late)
            print(f"seed {seed}, outage of {outage} rounds: {outcome}", flush=True)
    print(f"{taken:,} medians, none wrong, {late} late")


if __name__ == "__main__":
    main()
