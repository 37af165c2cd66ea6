"""A store with three years of rounds: its size, reads, start-up, and an empty station catching up.

python -m benchmarks.store_three_years FOLDER [--rounds 3200000] [--pad-bytes 0] [--size-only]

The rounds are real decisions of the built-in bridge, repeated. It needs room for three such stores.
"""

import argparse
import os
import random
import shutil
import statistics
import time
from contextlib import closing
from itertools import cycle, islice
from pathlib import Path
from tempfile import TemporaryDirectory

from benchmarks.replica_processes import IDENTITY, Processes
from benchmarks.scale import usage
from oddspan.log import pages
from oddspan.log.database import FILE
from oddspan.log.reader import StoreReader
from oddspan.log.replica import State
from oddspan.log.store import Store, Write, initialise
from oddspan.log.tools import backup, verify
from oddspan.settings.schema import Bridge
from oddspan.sim.local import play
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site


def build(folder, rounds, bodies):
    initialise(folder, IDENTITY)
    with closing(Store(folder)) as store:
        tip, bodies = store.open()[1].saved, cycle(bodies)
        while tip.rounds < rounds:
            records = []
            for body in islice(bodies, min(20_000, rounds - tip.rounds)):
                records.append(tip.next_round(body))
                tip = tip.after(records[-1:])
            store.write(Write(IDENTITY, State(3, tip), records))


def forget_cache(folder):
    with open(folder / FILE, "rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def timed_s(act, *arguments):
    start_s = time.monotonic()
    act(*arguments)
    return time.monotonic() - start_s


def reads(folder, rounds):
    for limit in 1, 100, 1000:
        forget_cache(folder)
        starts = [random.randrange(rounds - limit) for _ in range(200)]
        times_ms = [1000 * timed_s(StoreReader(folder).rounds, first, limit) for first in starts]
        print(
            f"{limit} rounds, not cached: median {statistics.median(times_ms):.1f} ms,"
            f" worst {max(times_ms):.1f} ms"
        )
    forget_cache(folder)
    with closing(Store(folder)) as store:
        print(f"opening the store, not cached: {1000 * timed_s(store.open):.1f} ms", flush=True)


def catch_up(folder):
    shutil.copytree(folder / "a", folder / "b")
    forget_cache(folder / "a")
    forget_cache(folder / "b")
    with Processes(folder) as stations:
        for name in "abc":
            stations.start(name)
        up_s = stations.wait(
            lambda: any(status.serving and status.saving for status in stations.statuses.values())
        )
        print(f"from launching the processes to saving: {up_s:.1f} s", flush=True)
        stations.wait(lambda: "c" in stations.statuses)
        start_s, rounds, term = time.monotonic(), stations.rounds, stations.statuses["a"].term
        left_mb = (1 - stations.statuses["c"].rounds / rounds) * (folder / "a" / FILE).stat().st_size / 1e6
        cpu_s = usage(pid := stations.processes["c"].pid)[0]
        took_s = stations.wait(lambda: stations.statuses["c"].serving)
        print(
            f"an empty station caught up in {took_s:.0f} s, at {left_mb / took_s:.0f} MB/s"
            f" and {left_mb / (usage(pid)[0] - cpu_s):.0f} MB for each of its CPU-seconds;"
            f" meanwhile {stations.rounds - rounds:,} rounds"
            f" saved, at most {stations.longest_gap_s(start_s):.2f} s apart,"
            f" in terms {term} to {stations.statuses['a'].term}",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="on the disk to measure")
    parser.add_argument("--rounds", type=int, default=3_200_000)
    parser.add_argument("--page-bytes", type=int, default=pages.PAGE_BYTES)
    parser.add_argument("--pad-bytes", type=int, default=0, help="pad each decision to this size")
    parser.add_argument("--size-only", action="store_true")
    options = parser.parse_args()
    pages.PAGE_BYTES = options.page_bytes
    with TemporaryDirectory(dir=options.folder) as name:
        folder = Path(name)
        write_generated(folder / "site", Bridge(rounds=25))
        bodies = [decision.encode() for decision in play(load_site(folder / "site")).decisions[5:]]
        bodies = [body.ljust(options.pad_bytes) for body in bodies]
        build(folder / "a", options.rounds, bodies)
        size_bytes = (folder / "a" / FILE).stat().st_size
        print(f"decisions of {statistics.mean(map(len, bodies)):.0f} B on average;", end=" ")
        print(
            f"{size_bytes / options.rounds:.0f} B a round on disk, {size_bytes / 1e9:.2f} GB in all",
            flush=True,
        )
        if options.size_only:
            return
        reads(folder / "a", options.rounds)
        catch_up(folder)
        start_s = time.monotonic()
        assert not verify(folder / "c").faults
        print(f"verify: {time.monotonic() - start_s:.0f} s", flush=True)
        shutil.rmtree(folder / "c")
        print(f"backup, with its check: {timed_s(backup, folder / 'a', folder / 'copy'):.0f} s")


if __name__ == "__main__":
    main()
