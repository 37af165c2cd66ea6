"""What `oddspan run` costs on one machine, over all its processes. Every verdict is checked. Linux only.

    python -m benchmarks.one_machine [--small SITE] [--large SITE] [--rounds 120]

The small site is played on 1 and 8 hosts, and the large one on 1 and 10; by default they are 1 and 10 spans
of the built-in bridge. Times include start-up. Memory is the peak of the processes' proportional set sizes,
so shared libraries count once. A site's files must be the same on any number of hosts.
"""

import argparse
import hashlib
import os
import subprocess
import sys
import tempfile
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from benchmarks.oracle import Oracle
from benchmarks.tables import print_table
from oddspan.results import Results
from oddspan.settings.schema import Bridge
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site

SAMPLE_S = 0.5
FILES = "rounds.jsonl", "radio.csv", "meters.csv"


class Run(NamedTuple):
    sensors: int
    hosts: int
    rounds: int
    sensor_seconds: float
    wall_s: float
    cpu_s: float
    peak_bytes: int
    digest: str
    wrong: int

    def row(self):
        return {
            "sensors": f"{self.sensors:,}",
            "hosts": self.hosts,
            "rounds": self.rounds,
            "wall s a round": f"{self.wall_s / self.rounds:.3f}",
            "CPU-s a round": f"{self.cpu_s / self.rounds:.3f}",
            "sensor-seconds a CPU-second": f"{round(self.sensor_seconds / self.cpu_s, -3):,.0f}",
            "MB": f"{self.peak_bytes / 1e6:,.0f}",
            "KB a sensor": f"{self.peak_bytes / 1e3 / self.sensors:.1f}",
            "files' digest": self.digest,
            "wrong": self.wrong,
        }


def family_bytes(pid):
    """The memory of a process and its descendants, any of which may end meanwhile."""
    total = 0
    with suppress(FileNotFoundError, ProcessLookupError):
        lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
        total += sum(1024 * int(line.split()[1]) for line in lines if line.startswith("Pss:"))
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            total += sum(map(family_bytes, children.read_text().split()))
    return total


def measure(folder, hosts, rounds, seed):
    with tempfile.TemporaryDirectory() as scratch:
        out, peak_bytes, before = Path(scratch), 0, os.times()
        options = [f"--out={out}", f"--hosts={hosts}", f"--rounds={rounds}", f"--seed={seed}"]
        with subprocess.Popen(
            [sys.executable, "-m", "oddspan", "run", folder, *options], stdout=sys.stderr
        ) as run:
            while run.poll() is None:
                peak_bytes = max(peak_bytes, family_bytes(run.pid))
                with suppress(subprocess.TimeoutExpired):
                    run.wait(SAMPLE_S)
        after = os.times()
        if run.returncode:
            sys.exit(f"`oddspan run {folder}` failed on {hosts} hosts")
        oracle = Oracle(site := load_site(folder))
        faults = [oracle.round_fault(round) for round in Results(out).rounds()]
        return Run(
            site.sensors,
            hosts,
            len(faults),
            site.sensors * len(faults) * site.round_seconds,
            after.elapsed - before.elapsed,
            after.children_user + after.children_system - before.children_user - before.children_system,
            peak_bytes,
            hashlib.sha256(b"".join((out / name).read_bytes() for name in FILES)).hexdigest()[:10],
            sum(map(bool, faults)),
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--small", type=Path)
    parser.add_argument("--large", type=Path)
    parser.add_argument("--rounds", type=int, default=120)
    parser.add_argument("--seed", type=int, default=401)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:

        def bridge(spans):
            write_generated(folder := Path(scratch, f"{spans}-spans"), Bridge(spans, seed=options.seed))
            return folder

        plays = (options.small or bridge(1), (1, 8)), (options.large or bridge(10), (1, 10))
        runs = [
            measure(site, hosts, options.rounds, options.seed) for site, counts in plays for hosts in counts
        ]
    small, small_split, large, large_split = runs
    print_table([run.row() for run in runs])
    same = small.digest == small_split.digest and large.digest == large_split.digest
    print(
        f"On one host, {large.sensors / small.sensors:.3g} times the sensors take",
        f"{large.cpu_s / large.rounds / (small.cpu_s / small.rounds):.1f} times the CPU",
        f"and {large.peak_bytes / small.peak_bytes:.1f} times the memory.",
        f"Ten hosts play them {large.wall_s / large_split.wall_s:.1f} times as fast as one.",
        f"The files {'are the same' if same else 'DIFFER'} on one host and on several.",
    )
    sys.exit(not same or any(run.wrong for run in runs))


if __name__ == "__main__":
    main()
