"""What watching costs the gateway's neighbours, under each design that was tried.

python -m benchmarks.alternatives.watch_lists SITE [--rounds R] [--designs NAME ...]
"""

import argparse
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

import numpy as np

from oddspan.detect import summary
from oddspan.log.values import values_of
from oddspan.sim.local import WARMUP_ROUNDS, play
from oddspan.site.load import load_site
from oddspan.station import watcher
from oddspan.telemetry.life import YEAR_S


def write_named(out, watch, readings, named):
    out.rising(readings)
    out.numbers([2 * abs(value) + (value < 0) for _, value in sorted(readings.items())])


def read_named(source, watch, named):
    sensors = source.rising()
    codes = source.numbers(len(sensors))
    return {sensor: code // 2 * (1 - code % 2 * 2) for sensor, code in zip(sensors, codes, strict=True)}


NO_GUESSES = watcher, "_with_guesses", lambda sensors, *_: tuple((sensor, 0) for sensor in sensors)
NAMED = (summary, "write_watched", write_named), (summary, "read_watched", read_named)
DESIGNS = {
    "none": [(watcher.Watcher, "review", lambda *_: None)],
    "named": [NO_GUESSES, *NAMED],
    "unguessed": [NO_GUESSES],
    "eager": [(watcher, "PATIENCE_ROUNDS", 1)],
    "chosen": [],
}


def measure(site, design, rounds):
    with ExitStack() as patches:
        for each in DESIGNS[design]:
            patches.enter_context(patch.object(*each))
        played = play(site, rounds=rounds)
    meters, decisions = played.meters, played.decisions[WARMUP_ROUNDS:]
    first_hop = site.links(site.sensors + np.arange(site.gateways)).a
    air, raw = np.sum([(row.air_bytes, row.raw_bytes) for row in played.radio[WARMUP_ROUNDS:]], axis=0)
    years = site.battery.capacity_uc / (meters.total_uc / meters.rounds).max() * site.round_seconds / YEAR_S
    stored = [len(decision.encode()) for decision in decisions]
    print(
        f"{design}: neighbours' radios {(meters.radio_uc / meters.rounds)[first_hop].sum():.0f} µC a round,",
        f"{years:.2f} years, {air / raw:.2%} of raw,",
        f"plan {np.mean([d.explanation.passes[0].query_bytes for d in decisions]):.0f} B,",
        f"summary {np.mean([d.explanation.passes[0].summary_bytes for d in decisions]):.0f} B,",
        f"{np.mean([len(d.explanation.passes) for d in decisions]):.2f} passes,",
        f"{np.mean([len(values_of(d)) for d in decisions]):.0f} values,",
        f"stored {np.mean(stored):.0f} B, at most {max(stored)}",
        flush=True,
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("site", type=Path)
    parser.add_argument("--rounds", type=int)
    parser.add_argument("--designs", nargs="+", choices=DESIGNS, default=DESIGNS)
    args = parser.parse_args()
    for design in args.designs:
        measure(load_site(args.site), design, args.rounds)
