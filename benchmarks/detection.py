"""What detection costs the busiest branch, without radios. Every verdict is checked.

python -m benchmarks.detection workloads           readings unlike the reference sites
python -m benchmarks.detection sites FOLDER...     the same table for sites
python -m benchmarks.detection rivals FOLDER...    other designs, as means over the sites
python -m benchmarks.detection model FOLDER...     predicted bytes against those sent
python -m benchmarks.detection scale               the station's CPU with 1,000 gateways
"""

import argparse
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.alternatives.detection_rivals import RIVALS
from harness.paper_mesh import PaperMesh
from harness.workloads import WORKLOADS
from oddspan.detect.query import ChannelQuery, Query
from oddspan.site.load import load_site
from oddspan.station.evidence import Evaluator

WARMUP = 20
HEADINGS = "µC a round", "dearest round", "passes", "bytes up", "bytes down", "new plans", "cold µC"


def load(source, options):
    if source in WORKLOADS:
        return WORKLOADS[source](np.random.default_rng(options.seed), options.sensors or 6000, options.rounds)
    site = load_site(Path(source))
    read = site.readings(np.arange(site.sensors))
    channels = [ChannelQuery(each.k, each.threshold_steps, each.top) for each in site.channels]
    return channels, site.channel_of, [read(number) for number in range(options.rounds)]


def checked(mesh, steps):
    decision = mesh.play(steps)
    assert decision.status == "complete", decision.reason
    assert decision.channels == mesh.truth(steps, decision)
    return mesh.gateways[0].bill


def measure(options, source, rival="as built"):
    channels, channel_of, table = load(source, options)
    with RIVALS[rival]():
        mesh = PaperMesh(channels, channel_of, protocol="classic" if rival == "classic" else "detector")
        bills = [checked(mesh, steps) for steps in table]
    settled = bills[WARMUP:]
    charge = np.array([bill.branch_uc() for bill in settled])
    return (
        charge.mean(axis=0).max(),
        charge.max(),
        np.mean([len(bill.up) for bill in settled]),
        np.mean([np.sum(bill.up, axis=0) for bill in settled]),
        np.mean([sum(bill.down) for bill in settled]),
        sum(len(bill.down) - len(bill.up) + 1 for bill in settled),
        bills[0].branch_uc().max(),
    )


def show(names, rows):
    print("|", " | ".join(["", *HEADINGS]), "|\n|" + "---|" * (1 + len(HEADINGS)))
    for name, row in zip(names, rows, strict=True):
        cells = (
            f"{value:,.{2 if what == 'passes' else 0}f}" for what, value in zip(HEADINGS, row, strict=True)
        )
        print("|", " | ".join([name, *cells]), "|", flush=True)


def model(options, source):
    """Each query's summary as predicted from what the station knew when it chose the query."""
    channels, channel_of, table = load(source, options)
    mesh, known, make = PaperMesh(channels, channel_of), [], Evaluator._make
    pairs = {"standing plan": [], "follow-up": []}

    def remember(*arguments):
        evaluation = make(*arguments)
        known.append(evaluation.scenes)
        return evaluation

    with patch.object(Evaluator, "_make", remember):
        for number, steps in enumerate(table):
            del known[:-1]
            bill = checked(mesh, steps)
            for row, query in enumerate(mesh.gateways[0].known if number >= WARMUP else ()):
                lanes = zip(known[row], Query.decode(query).lanes, strict=True)
                predicted = sum(len(scene.sent(lane)) for scene, lane in lanes)
                pairs["follow-up" if row else "standing plan"].append((predicted, np.mean(bill.up[row])))
    for kind, rows in pairs.items():
        if rows:
            predicted, sent = np.array(rows).T
            print(
                f"{source}, {kind}, {len(rows)} passes: predicted {predicted.mean():.0f} bytes a branch, "
                f"sent {sent.mean():.0f}, mean error {abs(predicted - sent).mean():.0f}"
            )


def scale(options, source):
    sensors = options.sensors or 6_000_000
    channels, channel_of, table = WORKLOADS[source](np.random.default_rng(options.seed), sensors, 4)
    mesh = PaperMesh(channels, channel_of, np.arange(sensors) // 6000)
    drain, spent = mesh.conductor.drain, []

    def timed():
        start = time.process_time()
        said = drain()
        spent.append(f"{time.process_time() - start:.2f}")
        return said

    mesh.conductor.drain = timed
    for number, steps in enumerate(table):
        passes = len(checked(mesh, steps).up)
        print(f"{source}, round {number}, {passes} passes: CPU-seconds in each step:", *spent, flush=True)
        spent.clear()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["workloads", "sites", "rivals", "model", "scale"])
    parser.add_argument("sources", nargs="*", help="site folders, or names of workloads")
    parser.add_argument("--rounds", type=int, default=120)
    parser.add_argument("--sensors", type=int, help="in a workload")
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--workers", type=int, default=4)
    options = parser.parse_args()
    sources = options.sources or (list(WORKLOADS) if options.what == "workloads" else ["4 modes"])
    if options.what in ("model", "scale"):
        for source in sources:
            (model if options.what == "model" else scale)(options, source)
        return
    with ProcessPoolExecutor(options.workers) as pool:
        run = partial(measure, options)
        if options.what == "rivals":
            runs = [pool.map(run, sources, [rival] * len(sources)) for rival in RIVALS]
            show(RIVALS, (np.mean(list(rows), axis=0) for rows in runs))
        else:
            show(sources, pool.map(run, sources))


if __name__ == "__main__":
    main()
