"""What the archive costs a mesh: the same seeds with medians `off`, `on`, and with a `backlog`.

    python -m benchmarks.median_cost --sensors 6000 --seeds 3 --rounds 2880

Each sensor begins with three days of medians in its flash, made of the bridge's own readings. The turns
begin when the warm-up ends. So both runs are the same until then, and the rest is like any later day.
With a backlog, the gateway then lacks three days of every sensor's medians, as after its own outage.
"""

import argparse
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.tables import print_table
from oddspan.api.times import unix_ms
from oddspan.medians.rule import CELSIUS_STEP, half_steps
from oddspan.mesh.gateway.median_collector import MedianCollector
from oddspan.mesh.median_notes import DAY_BLOCKS, DailyTurns, SensorMedian
from oddspan.mesh.medians import MedianKeeper
from oddspan.protocol.medians import BLOCK_MS
from oddspan.settings.schema import Bridge
from oddspan.sim.installer import Installer
from oddspan.sim.local import play
from oddspan.sim.medians import START_TIME, SiteMedians
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site

BLOCK_ROUNDS = 480


def last_day(site):
    """By sensor. Every tenth round is enough for medians of the right size."""
    sensors, first = np.arange(site.sensors), unix_ms(site.start or START_TIME) // BLOCK_MS - DAY_BLOCKS
    layers = (site.values(sensors), site.resolutions(sensors)), (site.temperatures(sensors), CELSIUS_STEP)
    found = [[] for _ in sensors]
    for place in range(DAY_BLOCKS):
        rounds = range(place * BLOCK_ROUNDS, (place + 1) * BLOCK_ROUNDS, 10)
        halves = [half_steps(np.rint([read(n) / step for n in rounds])) for read, step in layers]
        for own, value, celsius in zip(found, *np.nan_to_num(halves).astype(int).tolist(), strict=True):
            own.append(SensorMedian(first + place, 0, value=value, celsius=celsius))
    return found


def played(options, case):
    (seed, design), arrived = case, set()
    with tempfile.TemporaryDirectory() as scratch:
        write_generated(Path(scratch), Bridge(1, options.sensors, None, seed))
        site = load_site(Path(scratch))
        day, boot, take = last_day(site), Installer.boot, SiteMedians.take
        review = MedianCollector.review
        turns = DailyTurns(2**40 if design == "off" else options.warmup, DAY_BLOCKS * BLOCK_ROUNDS)

        def stocked(installer, node, flash):
            firmware = boot(installer, node, flash)
            if isinstance(keeper := getattr(firmware, "medians", None), MedianKeeper):
                keeper._flash.medians[:] = [
                    each._replace(block=each.block - back * DAY_BLOCKS)
                    for back in (2, 1, 0)
                    for each in day[node]
                ]
            elif node >= site.sensors:
                ledger = firmware.shifts.ledger.medians
                through = day[0][-1].block - 3 * DAY_BLOCKS * (design == "backlog")
                ledger.through |= dict.fromkeys(range(site.sensors), through)
            return firmware

        def noted(medians, message):
            arrived.update(getattr(message, "medians", ()))
            return take(medians, message)

        def reviewed(collector, number, own, config):
            review(collector, number, own, config)
            if design == "backlog" and number == options.warmup:
                collector._ledger.owing |= own

        with (
            patch.object(MedianCollector, "review", reviewed),
            patch.object(DailyTurns, "of", lambda _: turns),
            patch.object(Installer, "boot", stocked),
            patch.object(SiteMedians, "take", noted),
        ):
            run = play(site, seed=seed, rounds=options.warmup + options.rounds, warmup=options.warmup)
    charges_uc, decisions = np.sort(run.meters.total_uc) / options.rounds, run.decisions[options.warmup :]
    return {
        "seed": seed,
        "medians": design,
        "worst µC": f"{charges_uc[-1]:.1f}",
        "worst 20": f"{charges_uc[-20:].mean():.1f}",
        "mean": f"{charges_uc.mean():.2f}",
        "air bytes": f"{np.mean([each.air_bytes for each in run.meters.airtime[options.warmup :]]):.0f}",
        "verdict s": f"{np.mean([each.decided_slot for each in decisions]) / 100:.2f}",
        "latest s": f"{max(each.decided_slot for each in decisions) / 100:.2f}",
        "unreached": sum(site.sensors - each.covered for each in decisions),
        "sensors heard from": len(arrived),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default in {
        "sensors": 6000,
        "first": 1,
        "seeds": 3,
        "warmup": 240,
        "rounds": 2880,
        "jobs": 3,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--designs", nargs="+", choices=["off", "on", "backlog"], default=["off", "on"])
    options = parser.parse_args()
    cases = product(range(options.first, options.first + options.seeds), options.designs)
    with ProcessPoolExecutor(options.jobs) as pool:
        print_table(list(pool.map(partial(played, options), cases)))


if __name__ == "__main__":
    main()
