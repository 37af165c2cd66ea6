"""Throws seeded faults at stations with real gateways, or counts the seeds on which each planted bug shows.

python -m benchmarks.wired_faults [--first 0] [--seeds 1000] [--jobs 3] [--planted]
"""

import argparse
from collections import Counter
from contextlib import nullcontext
from functools import partial
from multiprocessing import Pool

from harness.log.stations import BrokenPromise
from harness.log.wired_faults import simulate
from harness.log.wired_planted import BUGS


def outcome(bug, seed):
    """The history's counts, and the promise that it broke, if any."""
    try:
        with bug():
            return simulate(seed), None
    except BrokenPromise as error:
        return Counter(), str(error)[:200]
    except Exception as error:
        error.add_note(f"seed {seed}")
        raise


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=1000)
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--planted", action="store_true")
    options = parser.parse_args()
    seeds = range(options.first, options.first + options.seeds)
    with Pool(options.jobs) as pool:
        for bug in BUGS if options.planted else [nullcontext]:
            counts, faults = zip(*pool.map(partial(outcome, bug), seeds, 4), strict=True)
            failed = [f"seed {seed}: {fault}" for seed, fault in zip(seeds, faults, strict=True) if fault]
            print(
                f"{bug.__name__ if options.planted else 'sound'}: {len(failed)} of {len(seeds):,} seeds fail"
            )
            print(*failed[: 1 if options.planted else None], sep="\n", flush=True)
    if not options.planted:
        print(", ".join(f"{kind} {count:,}" for kind, count in sum(counts, Counter()).most_common()))
