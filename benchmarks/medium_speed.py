"""CPU a round for the medium alone, against its rival and the whole mesh.

    python -m benchmarks.medium_speed SITE

The real firmware's steps are recorded once and then replayed, so that only the medium is timed.
"""

import argparse
import gc
import resource
import time
from collections import defaultdict
from contextlib import nullcontext
from pathlib import Path

import numpy as np

from harness import every_slot_medium
from oddspan.protocol.messages import NEVER
from oddspan.protocol.radio import SAMPLE, TELL, WAIT
from oddspan.sim.installer import Installer
from oddspan.sim.local import play, rare_collections
from oddspan.sim.medium import Medium
from oddspan.sim.world import build_world
from oddspan.site.load import load_site
from oddspan.station.setup import settings_for


class Recorder:
    def __init__(self, firmware, steps):
        self.firmware, self.steps = firmware, steps

    def run(self, slot):
        running, result = self.firmware.run(slot), None
        while True:
            step = running.send(result)
            if step[0] not in (TELL, WAIT):
                self.steps.append(step)
            result = yield step


class Replay:
    def __init__(self, steps):
        self.steps = steps

    def run(self, slot):
        for step in self.steps:  # noqa: UP028 (a list's iterator cannot be sent results)
            yield step
        yield SAMPLE, NEVER


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("site", type=Path, help="one without events")
    parser.add_argument("--rounds", type=int, default=12)
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    site = load_site(args.site)
    settings, nodes = settings_for(site, "detector"), np.arange(site.sensors + site.gateways)
    installer, steps = Installer(site, settings, nodes), defaultdict(list)
    flash = installer.commission()

    stamps = []
    play(
        site,
        seed=args.seed,
        rounds=args.rounds,
        flash=flash,
        on_decision=lambda _: stamps.append(time.process_time()),
    )
    print(f"{2 * len(site.links(nodes).a) / len(nodes):.0f} links a node")
    print(f"peak memory: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024:.0f} MiB")
    print(f"medium, firmware and conductor: {np.median(np.diff(stamps)):.3f} CPU-s a round")

    def record(node, flash):
        return Recorder(installer.boot(node, flash), steps[node])

    play(site, seed=args.seed, rounds=args.rounds, flash=flash, boot=record)

    def world(rounds):
        return build_world(
            site, settings, nodes, lambda node, _: Replay(steps[node]), {}, seed=args.seed, rounds=rounds
        )

    def replay(label, collections=rare_collections):
        with collections(site.sensors):
            medium, stamps = Medium(world(args.rounds)), []
            for round in range(args.rounds):
                medium.advance((round + 1) * settings.round_slots)
                stamps.append(time.process_time())
        print(f"{label}: {np.median(np.diff(stamps)):.3f} CPU-s a round")

    gc.freeze()
    replay("medium alone")
    replay("with Python's usual garbage collection", nullcontext)
    first_round, started = world(1), time.process_time()
    every_slot_medium.simulate(first_round)
    print(f"every node in every slot: {time.process_time() - started:.3f} CPU-s for round 0")


if __name__ == "__main__":
    main()
