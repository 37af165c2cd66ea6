"""Ways to project battery life from a short record: python -m benchmarks.alternatives.battery_rules [SEED].

A bridge of 1,500 sensors is played twice, the second time with 40 sensors rebooting once each. In each run
the truth is the dearest mean charge among the other sensors.
"""

import sys
import tempfile
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.tables import print_table
from harness.scenes import event, played
from oddspan.sim.meter import Meters
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site
from oddspan.site.settings import Bridge
from oddspan.telemetry.life import ONE_OFF_ROUNDS, ChargeRecord

SENSORS, REBOOTS, ROUNDS = 1500, 40, 160


def capped(charges):
    recurring = ChargeRecord(SENSORS)
    for charge in charges:
        recurring.add(charge, charge)
    return recurring.mean_uc()


RULES = {
    "mean": lambda charges: charges.mean(axis=0),
    "median": lambda charges: np.median(charges, axis=0),
    "dearest rounds left out": lambda charges: np.sort(charges, axis=0)[:-ONE_OFF_ROUNDS].mean(axis=0),
    "dearest rounds capped, as built": capped,
}


def charges_of(site, events, seed):
    """Rounds by sensors, in µC."""
    rows, close_round = [], Meters.close_round

    def record(meters, radio_charge):
        close_round(meters, radio_charge)
        rows.append(meters.last_round()[1])

    with patch.object(Meters, "close_round", record):
        played(site, *events, seed=seed, rounds=ROUNDS)
    return np.array(rows)


def main(seed):
    rng = np.random.default_rng(seed)
    with tempfile.TemporaryDirectory() as scratch:
        write_generated(folder := Path(scratch, "bridge"), Bridge(1, SENSORS, None, seed))
        site, events = load_site(folder), []
        rebooted = rng.choice(SENSORS, REBOOTS, replace=False).tolist()
        for node in rebooted:
            off = int(rng.integers(25, 100))
            for round, action in (off, "sensor_off"), (off + int(rng.integers(1, 15)), "sensor_on"):
                events.append(event(site, round, rng.uniform(0, 29), action, node))
        quiet, rebooting = charges_of(site, [], seed), charges_of(site, events, seed)

    def life(rule, charges):
        return f"{np.delete(charges.mean(axis=0), rebooted).max() / rule(charges).max():.2f}"

    print_table(
        [
            {
                "rule": name,
                "life over the truth, quiet": life(rule, quiet),
                "with reboots": life(rule, rebooting),
                "names one that rebooted": rule(rebooting).argmax() in rebooted,
            }
            for name, rule in RULES.items()
        ]
    )


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 0)
