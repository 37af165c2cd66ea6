"""What summaries and calls cost along a trunk, on a site's readings and without radios.

python -m benchmarks.summaries SITE...            folders, or names of workloads
    --stretches N, --rounds N                     so many stretches of a day, each so long after its warm-up
    --rival NAME                                  from alternatives/detection_rivals.py

Every verdict is checked.
"""

import argparse
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.alternatives.detection_rivals import RIVALS
from benchmarks.tables import print_table
from harness.paper_mesh import PaperGateway, PaperMesh
from harness.workloads import WORKLOADS
from oddspan.detect.cost import MEAN_BYTE_UC
from oddspan.detect.query import ChannelQuery
from oddspan.detect.summary import decode_summary, encode_summary, merge, summarize
from oddspan.site.load import load_site
from oddspan.station.lockstep_alarms import LockstepAlarms
from oddspan.station.watcher import Watcher

WARMUP = 40
PASS_UC = 350
ROOM_BYTES = 1700
PARTS = 24, 8, 4, 2, 1
"""Links are measured that carry one in so many of the sensors."""


class Trunk(PaperGateway):
    """One chain of aggregators. Its bill has each link's bytes."""

    pass_uc = PASS_UC

    def answer(self, ask=None):
        return replace(super().answer(ask), pass_uc=self.pass_uc, room_bytes=ROOM_BYTES)

    def _gather(self, query, heard):
        heard, sent, start = heard[~np.isnan(self.steps[heard])], [], 0
        for stop in (len(heard) // part for part in PARTS):
            own, start = heard[start:stop], stop
            columns = own.tolist(), self.channel_of[own].tolist(), self.steps[own].astype(int).tolist()
            parts = [summarize(query, zip(*columns, strict=True))]
            parts += [decode_summary(query, data) for data in sent[-1:]]
            sent.append(encode_summary(query, merge(query, parts)))
        self.bill.up.append([len(data) for data in sent])
        return encode_summary(query, decode_summary(query, sent[-1]), wired=True)


def stretches(options, source):
    length = WARMUP + options.rounds
    if source in WORKLOADS:
        yield None, *WORKLOADS[source](np.random.default_rng(101), 6000, length)
        return
    site = load_site(Path(source))
    read = site.readings(np.arange(site.sensors))
    channels = [ChannelQuery(each.k, each.threshold_steps, each.top) for each in site.channels]
    for start in np.linspace(0, site.rounds - length, options.stretches, endpoint=False, dtype=int).tolist():
        yield site, channels, site.channel_of, map(read, range(start, start + length))


def measure(options, source):
    bills, inexact, began = [], 0, time.process_time()
    with RIVALS[options.rival]():
        for site, channels, channel_of, table in stretches(options, source):
            mesh = PaperMesh(channels, channel_of)
            (trunk,) = mesh.gateways = [Trunk(0, mesh.channel_of, mesh.home, 1)]
            trunk.pass_uc, mesh.conductor.watcher = options.pass_uc, site and Watcher(site)
            if site:
                mesh.conductor.watcher.alarms = LockstepAlarms()
            for number, steps in enumerate(table):
                decision = mesh.play(steps)
                inexact += decision.status != "complete"
                assert decision.status != "complete" or decision.channels == mesh.truth(steps, decision)
                bills += [trunk.bill] * (number >= WARMUP)
    standing = np.mean([bill.up[0] for bill in bills], axis=0)
    called = np.mean([np.sum(bill.up, axis=0) for bill in bills], axis=0) - standing
    calls, down = np.mean([(len(bill.up) - 1, sum(bill.down)) for bill in bills], axis=0)
    charge_uc = (standing + called + down) * MEAN_BYTE_UC + calls * PASS_UC
    return {
        "readings": source,
        "standing bytes, by link": " ".join(f"{size:.0f}" for size in standing),
        "called bytes": " ".join(f"{size:.0f}" for size in called),
        "bytes down": f"{down:.0f}",
        "calls": f"{calls:.3f}",
        "new plans": f"{np.mean([len(bill.down) - len(bill.up) + 1 for bill in bills]):.2f}",
        "µC, by link": " ".join(f"{each:.0f}" for each in charge_uc),
        "not exact": inexact,
        "CPU-s": f"{time.process_time() - began:.0f}",
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("sources", nargs="+")
    parser.add_argument("--stretches", type=int, default=5)
    parser.add_argument("--rounds", type=int, default=100)
    parser.add_argument("--rival", choices=RIVALS, default="as built")
    parser.add_argument("--pass-uc", type=int, default=PASS_UC, help="the price that the gateway tells")
    parser.add_argument("--workers", type=int, default=4)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.workers) as pool:
        print_table(list(pool.map(partial(measure, options), options.sources)))


if __name__ == "__main__":
    main()
