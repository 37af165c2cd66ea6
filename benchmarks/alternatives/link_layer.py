"""Rival link layers, each a small patch to the real firmware, played on the same site.

python -m benchmarks.alternatives.link_layer SITE [--rounds 60] [--seed 1]
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.outcome import measure
from oddspan.mesh import cells, parent, sensor, timing, values
from oddspan.mesh.radio import LISTEN, SEND
from oddspan.site.load import load_site


def as_built():
    pass


def acknowledge_each_report():
    """TSCH's way. An acknowledged twig need not listen for polls or overhear its parent."""
    twig_round = sensor.Sensor._twig_round

    def acknowledged(self):
        steps, result, done = twig_round(self), None, False
        try:
            while True:
                step = steps.send(result)
                if step[0] == LISTEN and step[2] is self.watch and done:
                    self.attentive_until = 0
                    return True
                if step[0] == SEND and step[1] == self.base + (self.route.cell >> 4) and step[4][0] < 0x80:
                    result = done = yield *step[:5], True
                    if done:
                        self._hear_parent(step[1])
                else:
                    result = yield step
        except StopIteration as stop:
            return stop.value

    sensor.Sensor._twig_round = acknowledged


def whole_values():
    """No reference to the last round's readings. Keys are still sent only once."""
    encode, decode = values.encode_changes, values.decode_changes
    sensor.encode_changes = values.encode_changes = lambda now, before: encode(now, [0] * len(before))
    parent.decode_changes = values.decode_changes = lambda body, before: decode(body, [0] * len(before))


def half_the_bells():
    cells._TREE_BELLS, cells._BELL_GAP = 3, 384


def bells_by_number():
    """A twig's bells take no account of its place in the tree."""
    bells = cells.bells
    cells.bells = lambda node, slot, active, stray=False: bells(
        node, None if slot is None else cells.toss(node, 0), active, stray
    )


def close_siblings():
    timing._REPLY_GAP_SLOTS = 7


RIVALS = [as_built, acknowledge_each_report, whole_values, half_the_bells, bells_by_number, close_siblings]


def row(rival, folder, seed, rounds):
    rival()
    outcome = measure(load_site(folder), "detector", seed, rounds, min(20, rounds // 2))
    assert not outcome.wrong, outcome.wrong
    return (
        f"| {rival.__name__.replace('_', ' ')} | {outcome.share:.2%} | {outcome.years.min():.2f} "
        f"| {np.median(outcome.years):.1f} | {outcome.coverage:.4f} | {outcome.p99_s:.1f} |"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("site", type=Path)
    parser.add_argument("--rounds", type=int, default=60)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    print("| design | of raw | worst, years | median, years | of the roster | p99, s |\n" + "|---" * 6 + "|")
    with ProcessPoolExecutor(3, max_tasks_per_child=1) as pool:
        for done in [pool.submit(row, rival, args.site, args.seed, args.rounds) for rival in RIVALS]:
            print(done.result())
