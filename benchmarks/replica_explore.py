"""Explores every order of events for the real Replica, at larger bounds than the tests do.

python -m benchmarks.replica_explore [--jobs 3]
"""

import argparse
import time
from concurrent.futures import ProcessPoolExecutor

from harness.log.explorer import NEWCOMER, PAIR, Bounds, Explorer
from harness.log.restores import RestoreBounds, RestoreExplorer

CASES = [
    (Bounds(wipes=1, held=1), True),
    (Bounds(rollbacks=1, held=1), True),
    (Bounds(wipes=1, restarts=1), True),
    (Bounds(rollbacks=1, restarts=1), True),
    (Bounds(wipes=1, rollbacks=1), True),
    (Bounds(records=2, wipes=1), True),
    (Bounds(records=2, rollbacks=1), True),
    (Bounds(campaigns=3, records=2), True),
    (Bounds(campaigns=3, wipes=1), True),
    (Bounds(campaigns=1, restarts=3), True),
    (Bounds(stations=2, records=2, restarts=1, wipes=1, rollbacks=1), True),
    (Bounds(stations=2, wipes=1, rollbacks=1, held=1), True),
    (Bounds(campaigns=1, wipes=1), False),
    (Bounds(led=True, campaigns=1, changes=2, rollbacks=1), True),
    (Bounds(led=True, campaigns=1, changes=2, wipes=1), True),
    (Bounds(led=True, campaigns=1, changes=2, rollbacks=1, first=PAIR), True),
    (Bounds(led=True, campaigns=1, changes=2, wipes=1, first=PAIR), True),
    (Bounds(led=True, campaigns=0, changes=2, rollbacks=1, held=1), True),
    (Bounds(led=True, campaigns=2, changes=2), True),
    (Bounds(led=True, campaigns=1, changes=2, stations=4), True),
    (Bounds(led=True, campaigns=0, changes=1, rollbacks=1, stations=4), True),
    (Bounds(led=True, campaigns=1, changes=2, waivers=1, first=PAIR), True),
    (Bounds(led=True, campaigns=0, changes=1, waivers=1, wipes=1), True),
    (Bounds(led=True, campaigns=0, changes=1, waivers=1, rollbacks=1), True),
    (Bounds(led=True, campaigns=1, changes=1, waivers=1, rollbacks=1, first=PAIR), True),
    (Bounds(led=True, campaigns=2, changes=1, waivers=1, first=PAIR), True),
    (Bounds(led=True, campaigns=0, changes=1, waivers=1, wipes=1, first=PAIR), True),
    (Bounds(led=True, campaigns=0, changes=1, waivers=1, rollbacks=1, backups=True, first=PAIR), True),
    (Bounds(led=True, campaigns=0, records=0, changes=1, waivers=2, wipes=1, first=PAIR), True),
    (Bounds(led=True, campaigns=0, changes=1, waivers=1, wipes=1, first=NEWCOMER), True),
    (Bounds(led=True, campaigns=0, changes=1, wipes=2, lost_at_once=2, first=NEWCOMER), True),
    (Bounds(founders=2, led=True, campaigns=1, wipes=2, lost_at_once=2, choosing=True), True),
    (Bounds(led=True, campaigns=0, wipes=3, lost_at_once=3, choosing=True), True),
]
RESTORES = [
    RestoreBounds("ab", backups=1, promoted="ab", returns=1),
    RestoreBounds("ab", has_copy=True, backups=1, promoted="ab"),
    RestoreBounds("abc", has_copy=True, records=1, campaigns=0, promoted="xab"),
    RestoreBounds("ab", backups=1, losses=2, replacements=1),
    RestoreBounds("abc", records=1, campaigns=0, losses=2, replacements=1),
    RestoreBounds("abc", left_out="c", records=1, losses=1, replacements=1),
]


def explore_restore(bounds):
    start_s, explorer = time.process_time(), RestoreExplorer(bounds)
    states, named = (
        explorer.run(),
        ", ".join(f"{n} {value}" for n, value in bounds._asdict().items() if value),
    )
    print(
        f"| {named} | {states:,} | {explorer.transitions:,} | {time.process_time() - start_s:.0f} |",
        flush=True,
    )
    return states


def explore(case):
    bounds, reduce = case
    start_s = time.process_time()
    explorer = Explorer(bounds, reduce=reduce)
    states = explorer.run()
    assert explorer.longest_log == bounds.records
    named = ", ".join(
        f"{name} {value}" for name, value in vars(bounds).items() if value and name != "lost_at_once"
    )
    note = "" if reduce else " (unreduced)"
    print(
        f"| {named}{note} | {states:,} | {explorer.transitions:,} | {time.process_time() - start_s:.0f} |",
        flush=True,
    )
    return states


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=3)
    print("| bounds | states | transitions | CPU s |\n|---|---|---|---|", flush=True)
    with ProcessPoolExecutor(parser.parse_args().jobs, max_tasks_per_child=1) as pool:
        states = sum(pool.map(explore, CASES)) + sum(pool.map(explore_restore, RESTORES))
    print(f"{states:,} states, no violation")
