"""Tables and plots of radio cost, for all four protocols. Every verdict is checked.

    python -m benchmarks.radio_cost [SITE...] [--jobs 8] [--plots FOLDER]

Without a site it plays the built-in bridge. It prints Markdown, and draws bytes by purpose, charge by hop,
and life against the size of one span of the built-in bridge. By default it plays a day, as a shorter run
would show only the relays on shift. `raw` has no deadline, and is slow. So on a large site it
plays fewer rounds, unless --every-round is given.
"""

import argparse
import math
import multiprocessing
import os
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
from matplotlib.figure import Figure
from matplotlib.ticker import NullLocator, StrMethodFormatter
from scipy.sparse import coo_array
from scipy.sparse.csgraph import dijkstra

from benchmarks.outcome import measure
from benchmarks.tables import print_table
from oddspan.settings.schema import Bridge
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site

PROTOCOLS = {"detector": "#0072b2", "packed": "#009e73", "classic": "#e69f00", "raw": "#777777"}
PURPOSES = {
    "own cell": "#0072b2",
    "children's cells": "#56b4e9",
    "backups": "#f0e442",
    "standing pass": "#d55e00",
    "calls": "#e69f00",
    "fallback": "#000000",
    "downlink": "#009e73",
    "census": "#cc79a7",
    "beacons": "#bbbbbb",
}
MOST_READINGS = {"detector": math.inf, "packed": math.inf, "classic": math.inf, "raw": 150_000}
"""Sensors times rounds."""
SLOWNESS = {"detector": 1, "packed": 2, "classic": 2, "raw": 1}
"""To simulate. The slowest jobs start first."""
LEAST_ROUNDS = 4
WARMUP = 240
"""The census and the first schedules are left out of the figures. A short run leaves out its first half."""
ROUNDS = WARMUP + 2880
PROMISED_YEARS = 3
FULL_COVERAGE = 0.999


class Job(NamedTuple):
    folder: Path
    protocol: str
    rounds: int
    warmup: int

    @classmethod
    def of(cls, folder, protocol, rounds, every_round):
        site = load_site(folder)
        affordable = math.inf if every_round else max(LEAST_ROUNDS, MOST_READINGS[protocol] / site.sensors)
        rounds = int(min(rounds, site.rounds, affordable))
        return cls(folder, protocol, rounds, min(WARMUP, rounds // 2))

    def effort(self):
        return load_site(self.folder).sensors * self.rounds * SLOWNESS[self.protocol]

    def run(self, seed):
        started_s = time.process_time()
        outcome = measure(
            load_site(self.folder), self.protocol, seed, self.rounds, self.warmup, by_purpose=True
        )
        print(
            f"{self.folder.name}, {self.protocol}: {time.process_time() - started_s:.0f} CPU-s",
            file=sys.stderr,
        )
        return outcome


def cost_row(outcome):
    charge_uc = outcome.radio_uc
    return {
        "share of raw": f"{outcome.share:.1%}",
        "worst round": f"{outcome.worst_share:.1%}",
        "radio µC a round, busiest / median": f"{charge_uc.max():,.0f} / {np.median(charge_uc):,.0f}",
        "life in years, worst-off / median": f"{outcome.years.min():#.3g} / {np.median(outcome.years):#.3g}",
        "p99, s": f"{outcome.p99_s:,.1f}",
        "coverage": f"{outcome.coverage:.5f}",
        "rounds": outcome.status_text,
        "wrong": len(outcome.wrong),
    }


def purpose_row(outcome):
    return {name: f"{outcome.purposes.get(name, 0) / 1000:,.1f}" for name in PURPOSES}


def hops(site):
    """Each sensor's fewest hops to a gateway."""
    size = site.sensors + site.gateways
    a, b, _ = site.links(np.arange(size))
    graph = coo_array((np.ones(len(a)), (a, b)), (size, size))
    return dijkstra(graph, directed=False, indices=range(site.sensors, size), min_only=True)[: site.sensors]


def panels(titles, height=3.6, **shared):
    """A figure with a panel for each title, at most two abreast."""
    columns = min(2, len(titles))
    rows = -(-len(titles) // columns)
    figure = Figure((4 + 4 * columns, 0.6 + height * rows), dpi=130, layout="constrained")
    grid = figure.subplots(rows, columns, squeeze=False, **shared).ravel()
    for axes, title in zip(grid, titles, strict=False):
        axes.set_title(title, loc="left", fontweight="bold")
        axes.spines[["top", "right"]].set_visible(False)
        axes.set_axisbelow(True)
    for axes in grid[len(titles) :]:
        axes.remove()
    return figure, grid


def save(figure, path):
    handles, labels = figure.axes[0].get_legend_handles_labels()
    figure.legend(handles, labels, loc="outside lower center", ncols=len(labels), frameon=False)
    figure.savefig(path, metadata={"Software": None})


def logarithmic(axes, label):
    axes.set(yscale="log", ylabel=label)
    axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,.10g}"))
    axes.grid(axis="y", color="#dddddd")


def plot_bytes(results, path):
    """`raw` is the unit, and as a bar it would flatten the rest."""
    figure, grid = panels(results, height=2.2)
    for axes, outcomes in zip(grid, results.values(), strict=False):
        shown = {protocol: outcome for protocol, outcome in outcomes.items() if protocol != "raw"}
        scale = np.array([100 * each.share / sum(each.purposes.values()) for each in shown.values()])
        left = np.zeros(len(shown))
        for name, colour in PURPOSES.items():
            widths = scale * [each.purposes.get(name, 0) for each in shown.values()]
            axes.barh(list(shown), widths, 0.6, left=left, color=colour, label=name)
            left += widths
        for row, total in enumerate(left):
            axes.annotate(f"{total:.1f}%", (total, row), (4, 0), textcoords="offset points", va="center")
        axes.set(xlabel="air bytes, as % of raw collection's", xlim=(0, 1.12 * np.nanmax(left)))
        axes.invert_yaxis()
    save(figure, path)


def plot_hops(results, depths, path):
    figure, grid = panels(results, sharey=True)
    for axes, outcomes, depth in zip(grid, results.values(), depths, strict=False):
        levels = np.unique(depth[np.isfinite(depth)])
        for protocol, outcome in outcomes.items():
            charges, colour = [outcome.radio_uc[depth == level] for level in levels], PROTOCOLS[protocol]
            axes.plot(levels, list(map(np.max, charges)), "o-", color=colour, markersize=4, label=protocol)
            axes.plot(levels, list(map(np.median, charges)), ":", color=colour)
        axes.plot([], [], "k-", label="busiest sensor")
        axes.plot([], [], "k:", label="median sensor")
        axes.set_xlabel("fewest hops to a gateway")
        axes.locator_params("x", integer=True)
        logarithmic(axes, "radio charge a round, µC")
    save(figure, path)


def plot_life(by_size, path):
    figure, (axes,) = panels(["Life of the worst-off sensor on the built-in bridge"])
    for protocol, colour in PROTOCOLS.items():
        years = [outcomes[protocol].years.min() for outcomes in by_size.values()]
        axes.plot(list(by_size), years, "o-", color=colour, label=protocol)
        for (size, outcomes), life in zip(by_size.items(), years, strict=True):
            if outcomes[protocol].coverage < FULL_COVERAGE:
                axes.plot(size, life, "o", color=colour, markerfacecolor="white")
        axes.annotate(f"{years[-1]:.2g}", (max(by_size), years[-1]), (7, -3), textcoords="offset points")
    axes.plot([], [], "ko", markerfacecolor="white", label=f"coverage under {FULL_COVERAGE}")
    axes.axhline(PROMISED_YEARS, color="black", linestyle="--", linewidth=1, label="three years")
    axes.set(xscale="log", xlabel="sensors on one gateway")
    axes.set_xticks(list(by_size), [f"{size:,}" for size in by_size])
    axes.xaxis.set_minor_locator(NullLocator())
    logarithmic(axes, "years")
    save(figure, path)


def play_all(groups, options):
    """`groups` gives a folder for each label. Returns outcomes by label and protocol."""
    jobs = {
        (label, protocol): Job.of(folder, protocol, options.rounds, options.every_round)
        for label, folder in groups.items()
        for protocol in PROTOCOLS
    }
    # Reading a site starts threads in polars, after which a forked process can hang.
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("spawn")) as pool:
        runs = {
            job: pool.submit(job.run, options.seed)
            for job in sorted(set(jobs.values()), key=Job.effort)[::-1]
        }
        return {label: {p: runs[jobs[label, p]].result() for p in PROTOCOLS} for label in groups}


def report(results, by_size):
    flat = [
        ({"site": s, "protocol": p}, each) for s, outcomes in results.items() for p, each in outcomes.items()
    ]
    print_table([names | cost_row(outcome) for names, outcome in flat])
    print("Kilobytes on the air in a round, by purpose:\n")
    print_table([names | purpose_row(outcome) for names, outcome in flat if names["protocol"] != "raw"])
    if by_size:
        print("The worst-off sensor's life in years, and the share of raw, by sensors on one gateway:\n")
        print_table(
            [
                {"sensors": f"{size:,}"} | {protocol: size_cell(each) for protocol, each in outcomes.items()}
                for size, outcomes in by_size.items()
            ]
        )


def size_cell(outcome):
    short = f", coverage {outcome.coverage:.3f}" if outcome.coverage < FULL_COVERAGE else ""
    return f"{outcome.years.min():#.3g} ({outcome.share:.1%}{short})"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("sites", nargs="*", type=Path)
    parser.add_argument("--rounds", type=int, default=ROUNDS)
    parser.add_argument("--sizes", type=int, nargs="*", default=[200, 600, 2000, 6000])
    parser.add_argument("--every-round", action="store_true")
    parser.add_argument("--seed", type=int, default=301, help="of the losses, and of the built-in bridge")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--plots", type=Path, default=Path())
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:

        def bridge(sensors):
            write_generated(
                folder := Path(scratch, f"bridge-{sensors}"), Bridge(1, sensors, None, options.seed)
            )
            return folder

        sites = {folder.resolve().name: folder for folder in options.sites}
        if len(sites) < len(options.sites):
            parser.error("the sites' folders must have different names")
        sites = sites or {"built-in bridge": bridge(Bridge.sensors_per_span)}
        groups = sites | {size: bridge(size) for size in sorted(options.sizes)}
        played = play_all(groups, options)
        depths = [hops(load_site(folder)) for folder in sites.values()]
    results = {name: played[name] for name in sites}
    by_size = {size: played[size] for size in sorted(options.sizes)}
    report(results, by_size)
    options.plots.mkdir(parents=True, exist_ok=True)
    plot_bytes(results, options.plots / "measurements-bytes.png")
    plot_hops(results, depths, options.plots / "measurements-hops.png")
    if by_size:
        plot_life(by_size, options.plots / "measurements-life.png")
    wrong = [
        f"{label}, {protocol}, {fault}"
        for label, outcomes in played.items()
        for protocol, outcome in outcomes.items()
        for fault in outcome.wrong
    ]
    sys.exit("\n".join(wrong) or 0)


if __name__ == "__main__":
    main()
