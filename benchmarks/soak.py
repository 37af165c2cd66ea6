"""Throws seeded mesh and cluster faults at a whole cluster in one process, and requires it to recover.

python -m benchmarks.soak --rounds 100000 [--first-seed 0] [--jobs 4]
python -m benchmarks.soak --seed 17      replays one seed, and tells what happens
python -m benchmarks.soak --planted 40   counts the seeds, of 40, on which each planted bug shows
"""

import argparse
import os
import sys
import time
import traceback
from collections import Counter, deque
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial
from itertools import count
from multiprocessing import get_context
from pathlib import Path

for threads in "POLARS_MAX_THREADS", "OPENBLAS_NUM_THREADS":
    os.environ.setdefault(threads, "1")

from harness.soak.planted import BUGS  # noqa: E402
from harness.soak.scenario import Scenario  # noqa: E402
from harness.soak.simulation import simulate  # noqa: E402
from harness.soak.upsets import EVERYTHING  # noqa: E402


def attempt(seed, **fixed):
    """A Result, or what went wrong and where."""
    try:
        return simulate(seed, **fixed)
    except Exception as error:
        place = traceback.extract_tb(error.__traceback__)[-1]
        return f"{type(error).__name__} in {Path(place.filename).name}:{place.lineno}: {error}"


def results(pool, jobs, first_seed, fixed):
    """In the order of the seeds, so that a run covers the same ones whatever the number of jobs."""
    running = deque()
    for seed in count(first_seed):
        running.append((seed, pool.submit(attempt, seed, **fixed)))
        if len(running) > 8 * jobs:
            oldest, future = running.popleft()
            yield oldest, future.result()


def soak(rounds, first_seed, jobs, fixed):
    started_s, passed, failed, played = time.monotonic(), [], [], 0
    with ProcessPoolExecutor(jobs, get_context("spawn")) as pool:
        for seed, result in results(pool, jobs, first_seed, fixed):
            if isinstance(result, str):
                failed.append(seed)
                played += Scenario(seed).stormy_rounds
                print(f"FAILED {Scenario(seed, **fixed)}\n    {result[:500]}", flush=True)
            else:
                passed.append(result)
                played += result.statuses.total()
            if played >= rounds:
                break
        pool.shutdown(cancel_futures=True)
    print(
        f"seeds {first_seed} to {seed}, {time.monotonic() - started_s:.0f} s; {len(failed)} failed: {failed}"
    )
    if passed:
        describe(passed)
    return bool(failed)


def attempt_with(bug, seed):
    with bug():
        return attempt(seed)


def planted(seeds, jobs):
    with ProcessPoolExecutor(jobs, get_context("spawn")) as pool:
        for bug in nullcontext, *BUGS:
            found = [each for each in pool.map(partial(attempt_with, bug), seeds) if isinstance(each, str)]
            name = "no bug" if bug is nullcontext else bug.__name__
            print(f"{name}: {len(found)} of {len(seeds)} seeds fail. {''.join(found[:1]):.160}", flush=True)


def describe(passed):
    def listed(counts):
        return ", ".join(f"{name} {number:,}" for name, number in counts.most_common())

    def spread(rounds):
        median, p90, p99 = (sorted(rounds)[int(share * len(rounds))] for share in (0.5, 0.9, 0.99))
        return f"median {median}, p90 {p90}, p99 {p99}, most {max(rounds)}"

    statuses = sum((result.statuses for result in passed), Counter())
    faults = sum((result.faults for result in passed), Counter())
    print(f"{len(passed):,} seeds passed, with {statuses.total():,} saved rounds: {listed(statuses)}")
    print(f"rounds with more than one query: {sum(result.refined_rounds for result in passed):,}")
    print(f"seeds with aggregators 3 hops out: {sum(result.aggregator_rings >= 3 for result in passed):,}")
    print(f"changes of shift: {sum(result.shifts - 1 for result in passed):,}")
    print(f"rounds to recover: {spread([result.recovery_rounds for result in passed])}")
    print(f"rounds for a letter to every sensor: {spread([result.letter_rounds for result in passed])}")
    print(f"faults and mendings: {listed(faults)}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rounds", type=int, default=100_000)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--seed", type=int)
    parser.add_argument("--planted", type=int, metavar="SEEDS")
    parser.add_argument("--revisions", type=int, default=0, help="of each site, during its faults")
    parser.add_argument("--protocol", help="in place of the one that each seed draws")
    parser.add_argument("--upsets", action="store_true", help="restores and cuts, timed to the revisions")
    parser.add_argument("--bridges", action="store_true", help="uneven links, and several of their troubles")
    parser.add_argument("--scaled", action="store_true", help="small clusters and short shifts on any site")
    parser.add_argument("--odd", action="store_true", help="hubs, files and rings, and many dead gateways")
    options = parser.parse_args()
    fixed = {"revisions": options.revisions, "bridge": options.bridges} | (
        {"protocol": options.protocol} if options.protocol else {}
    )
    fixed["scaled"] = options.scaled
    if options.odd:  # Its seeds draw their own revisions.
        fixed = {key: value for key, value in fixed.items() if value} | {"odd": True}
    fixed |= EVERYTHING if options.upsets else {}
    if options.seed is not None:
        describe([simulate(options.seed, tell=print, **fixed)])
    elif options.planted:
        planted(range(options.first_seed, options.first_seed + options.planted), options.jobs)
    else:
        sys.exit(soak(options.rounds, options.first_seed, options.jobs, fixed))
