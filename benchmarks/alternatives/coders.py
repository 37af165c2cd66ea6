"""Coders for the `packed` baseline, in bits a value: python -m benchmarks.alternatives.coders SITE...

Six aggregators each keep a quarter of 1,000 neighbouring sensors, for one shift. Every coder is charged the
product's first block, except the list by name, which needs none. The sites may have no missing readings.
"""

import sys
from itertools import pairwise
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.tables import print_table
from oddspan.detect.bits import Writer, zigzag
from oddspan.mesh.baselines.packed import blocks, model
from oddspan.mesh.collect import values
from oddspan.mesh.planner.wear import SHIFT_ROUNDS
from oddspan.site.load import load_site

KINDS, AGGREGATORS, KEPT, AMONG = 4, 6, 250, 1000
NEVER = 1 << 60


def by_name(sender, rounds):
    return [len(values.encode(each, sender * KINDS)) for each in rounds]


def modelled(sender, rounds, **constants):
    chain = blocks.Chain()
    with patch.dict(vars(model), constants):
        made = [chain.pack(sender, number, each, KINDS, False) for number, each in enumerate(rounds)]
    return [len(blocks.encode([block], KINDS)) for block in made]


def rice(sender, rounds, neighbours):
    """Each change since the last round; with `neighbours`, less that of the sensor before it."""
    sizes = modelled(sender, rounds[:1])
    for before, now in pairwise(rounds):
        out = Writer()
        for kind in range(KINDS):
            changes = np.array([now[key] - before[key] for key in now if key % KINDS == kind], int)
            out.rice([*map(zigzag, (np.diff(changes, prepend=0) if neighbours else changes).tolist())])
        sizes.append(len(out.to_bytes()) + 4)
    return sizes


CODERS = {
    "by name, with no reference": by_name,
    "changes, Rice-coded": lambda *shift: rice(*shift, neighbours=False),
    "the same, less the neighbour's change": lambda *shift: rice(*shift, neighbours=True),
    "range-coded, from the last value and the swing": lambda *shift: modelled(
        *shift, _MEAN_ROUNDS=1, _GAIN_DOUBT=NEVER
    ),
    "with a gain for each sensor": lambda *shift: modelled(*shift, _MEAN_ROUNDS=1),
    "with a running mean (the product)": modelled,
    "the product, without the unrest": lambda *shift: modelled(*shift, _UNREST_SENSORS=NEVER),
}


def shifts(site):
    rng = np.random.default_rng(0)
    for first in rng.integers(site.sensors - AMONG, size=AGGREGATORS).tolist():
        sensors = np.sort(rng.choice(AMONG, KEPT, replace=False)) + first
        keys, readings = (sensors * KINDS + site.channel_of[sensors]).tolist(), site.readings(sensors)
        numbers = range(min(SHIFT_ROUNDS, site.rounds))
        rounds = [dict(zip(keys, map(int, readings(number)), strict=True)) for number in numbers]
        yield first + AMONG // 2, rounds


def main():
    rows = []
    for folder in map(Path, sys.argv[1:]):
        site = load_site(folder)
        for name, coder in CODERS.items():
            bits = np.mean([coder(*shift) for shift in shifts(site)], axis=0) * 8 / KEPT
            parts = {"first round": bits[0], "later": bits[1:].mean(), "whole shift": bits.mean()}
            rows.append({"site": folder.name, "coder": name} | {k: f"{v:.2f}" for k, v in parts.items()})
    print_table(rows)


if __name__ == "__main__":
    main()
