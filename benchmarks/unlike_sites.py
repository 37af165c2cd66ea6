"""Readings and meshes unlike the bridge, through the whole protocol. Every verdict is checked.

    python -m benchmarks.unlike_sites [--jobs 8]                the table, as Markdown
    python -m benchmarks.unlike_sites "loss 30%" --each-round   one case, round by round

No node fails in any of them. Unless its name says otherwise, a case is a strip of 3,000 sensors with about 24
neighbours each and 5% loss, whose readings have four modes; k is 10, d is 60 steps and n is 20.
The figures are of the second shift. Its busiest sensor rests in later ones, so they give no battery life.
"""

import argparse
import os
import sys
import tempfile
import traceback
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.outcome import measure
from benchmarks.tables import print_table
from harness.sites import random_mesh, write_site
from harness.workloads import WORKLOADS
from oddspan.site.load import load_site


class Case(NamedTuple):
    workload: str = "4 modes"
    shape: str = "strip"
    sensors: int = 3000
    gateways: int = 1
    degree: int = 20
    loss: float = 0.05
    burst_slots: int | None = None
    range_m: float | None = None
    """Takes the place of the links. The nodes stand 150 m² apart."""


CASES = {
    "24,000 sensors": Case(sensors=24_000),
    "24,000 sensors, disc": Case(sensors=24_000, shape="disc"),
    "6,000 sensors": Case(sensors=6000),
    **{f"{sensors:,} sensors": Case(sensors=sensors) for sensors in (1000, 300, 50)},
    "4 gateways": Case(gateways=4),
    "disc": Case(shape="disc"),
    "disc, 500 neighbours": Case(shape="disc", range_m=165),
    "disc, 8 neighbours": Case(shape="disc", degree=6),
    "strip, 8 neighbours": Case(degree=6),
    "star of 1,000": Case(shape="star", sensors=1000),
    "chain, 25 hops": Case(shape="chain", sensors=250),
    "chain, 100 hops": Case(shape="chain", sensors=400, degree=8),
    "single file, 30 hops": Case(shape="chain", sensors=30, degree=2),
    **{f"loss {loss:.0%}": Case(loss=loss) for loss in (0, 0.1, 0.2, 0.3)},
    **{f"bursts of {slots} slots": Case(burst_slots=slots) for slots in (20, 500)},
    "loss 20% in bursts of 50": Case(loss=0.2, burst_slots=50),
    **{name: Case(name) for name in WORKLOADS},
}


def build(folder, case, rounds, seed):
    queries, channel_of, readings = WORKLOADS[case.workload](
        np.random.default_rng(seed), case.sensors, rounds
    )
    positions, links = random_mesh(case.shape, case.sensors, case.gateways, seed, case.degree)
    channels = {
        f"c{row}": {"k": q.k, "threshold": q.threshold, "top": q.top} for row, q in enumerate(queries)
    }
    layout = {"gateways": case.gateways, "positions": positions, "channel_of": channel_of}
    write_site(
        folder, readings, links, loss=case.loss, burst_slots=case.burst_slots, channels=channels, **layout
    )
    if case.range_m:
        (folder / "links.csv").unlink()
        with (folder / "site.toml").open("a") as settings:
            settings.write(f"[radio]\nrange_m = {case.range_m}\nloss = {case.loss}\n")
    return load_site(folder)


def run(options, name):
    with tempfile.TemporaryDirectory() as scratch:
        site = build(Path(options.keep or scratch, name), CASES[name], options.rounds, options.seed)
        try:
            outcome = measure(site, options.protocol, options.seed, options.rounds, options.warmup)
        except Exception:
            print(f"{name} failed:\n{traceback.format_exc()}", file=sys.stderr)
            return None
    row = {
        "case": name,
        "rounds": outcome.status_text,
        "coverage": f"{outcome.coverage:.4f}",
        "share of raw": f"{outcome.share:.1%}",
        "worst round": f"{outcome.worst_share:.1%}",
        "busiest radio, µC": f"{outcome.radio_uc.max():,.0f}",
        "median life": f"{np.median(outcome.years):.1f}",
        "p99, s": f"{outcome.p99_s:.1f}",
        "wrong": len(outcome.wrong),
    }
    details = outcome.rounds * options.each_round + outcome.wrong
    print("\n".join([*details, " | ".join(map(str, row.values()))]), file=sys.stderr, flush=True)
    return row


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", help="default: all of " + ", ".join(CASES).replace("%", "%%"))
    parser.add_argument("--protocol", choices=["detector", "packed", "classic"], default="detector")
    parser.add_argument("--rounds", type=int, default=78)
    parser.add_argument("--warmup", type=int, default=30)
    parser.add_argument("--seed", type=int, default=201)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--each-round", action="store_true")
    parser.add_argument("--keep", type=Path, help="write the sites here, for `oddspan run`")
    options = parser.parse_args()
    if unknown := set(options.cases) - CASES.keys():
        parser.error(f"no such case: {', '.join(sorted(unknown))}")
    if options.warmup >= options.rounds:
        parser.error("--rounds must be more than --warmup")
    with ProcessPoolExecutor(options.jobs) as pool:
        rows = list(pool.map(partial(run, options), options.cases or CASES))
    if any(rows):
        print_table([row for row in rows if row])
    sys.exit(any(row is None or row["wrong"] for row in rows))


if __name__ == "__main__":
    main()
