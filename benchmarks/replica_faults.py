"""Throws seeded faults at the stations, and counts the seeds on which each planted bug shows.

python -m benchmarks.replica_faults [--first 0] [--seeds 1000] [--planted] [--changes | --runbook]
"""

import argparse
import logging
from collections import Counter
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

from harness.log import planted
from harness.log.changes import simulate_changes
from harness.log.faults import simulate
from harness.log.runbook import simulate_runbook
from harness.log.stations import BrokenPromise
from oddspan.log import node
from oddspan.log.replica import Replica
from oddspan.log.trust import Trust


def sound(seeds, simulate):
    faults, rounds, notes, worst_s = Counter(), 0, 0, 0.0
    for seed in seeds:
        try:
            stations, counts, recovery_s = simulate(seed)
        except Exception as error:
            error.add_note(f"seed {seed}")
            raise
        faults += counts
        rounds, notes, worst_s = (
            rounds + len(stations.rounds),
            notes + len(stations.notes),
            max(worst_s, recovery_s),
        )
    print(f"{len(seeds):,} seeds, {rounds:,} rounds, {notes:,} notes; slowest recovery {worst_s:.2f} s")
    print(", ".join(f"{kind} {count:,}" for kind, count in faults.most_common()))


def operated(seeds):
    steps = Counter()
    for seed in seeds:
        with TemporaryDirectory() as folder:
            try:
                steps.update(line.split()[1] for line in simulate_runbook(seed, Path(folder)).told)
            except Exception as error:
                error.add_note(f"seed {seed}")
                raise
    print(f"{len(seeds):,} seeds:", ", ".join(f"{kind} {count:,}" for kind, count in steps.most_common()))


def buggy(seeds, simulate):
    for name, bug in vars(planted).items():
        if getattr(bug, "__module__", None) == planted.__name__ and not issubclass(bug, Trust):
            replica, replica_node = (bug, node.ReplicaNode) if issubclass(bug, Replica) else (Replica, bug)
            caught = []
            for seed in seeds:
                try:
                    with patch.object(node, "Replica", replica):
                        simulate(seed, replica_node=replica_node)
                except BrokenPromise:
                    caught.append(seed)
            print(f"{name}: {len(caught)} of {len(seeds)} seeds, first {caught[:1]}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=1000)
    parser.add_argument("--planted", action="store_true")
    parser.add_argument("--changes", action="store_true", help="of membership, with a copy")
    parser.add_argument("--runbook", action="store_true", help="its procedures, on real stores")
    options = parser.parse_args()
    logging.disable()
    seeds = range(options.first, options.first + options.seeds)
    if options.runbook:
        operated(seeds)
    else:
        (buggy if options.planted else sound)(seeds, simulate_changes if options.changes else simulate)
