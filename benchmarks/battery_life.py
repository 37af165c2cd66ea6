"""Projected battery life against what really happens.

python -m benchmarks.battery_life errors SITE...    each rule's projection over a long run's life, by length
python -m benchmarks.battery_life deaths            a small bridge with small batteries, until they run out
python -m benchmarks.battery_life days SITE...      day by day: what that day projects, and what has happened
python -m benchmarks.battery_life aged SITE...      the first deaths of small batteries, far apart in time
"""

import argparse
import shutil
import tempfile
from itertools import pairwise
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.tables import print_table
from harness.scenes import played, power, unreached
from oddspan.protocol.life import Basis, ChargeRecord, cautious_uc, projected_uc, years_of
from oddspan.settings.schema import Bridge
from oddspan.sim.local import WARMUP_ROUNDS
from oddspan.sim.meter import Meters
from oddspan.site.bridge.write import write_generated
from oddspan.site.links import search
from oddspan.site.load import load_site

LENGTHS = 25, 50, 100, 200, 400, 800, 1600
DAY_WARMUP = 240
DEATH_ROUNDS = 60


def recorded(site, rounds, seed, note):
    """The run, and `note(meters)` after each round."""
    notes, close_round = [], Meters.close_round

    def closing(meters, radio_charge):
        close_round(meters, radio_charge)
        notes.append(note(meters))

    with patch.object(Meters, "close_round", closing):
        return played(site, rounds=rounds, seed=seed), notes


def errors(folder, rounds, seed):
    """Above 1 is false comfort."""
    site = load_site(folder)
    result, charges = recorded(site, rounds, seed, Meters.last_round)
    rings = np.zeros(site.sensors, int)
    rings[result.meters.loads.sensor] = result.meters.loads.ring
    truth_uc = np.mean([total for _, total in charges[WARMUP_ROUNDS:]], axis=0).max()
    rules = {"rate so far": cautious_uc, "with turns": projected_uc}
    rows = [{"site": folder.name, "years": f"{years_of(truth_uc, site):.1f}", "rule": name} for name in rules]
    record = ChargeRecord(site.sensors)
    for length, charge in enumerate(charges, 1):
        record.add(*charge)
        for row, rule in zip(rows, rules.values(), strict=True) if length in LENGTHS else ():
            basis = Basis(length, result.meters.basis.shift_rounds)
            lasting_uc = rule(record.loads(np.arange(site.sensors), rings), basis)
            row[f"{length:,}"] = f"{truth_uc / lasting_uc.max():.2f}"
    return rows


def deaths(sensors, capacity_mah, seed):
    with tempfile.TemporaryDirectory() as scratch:
        write_generated(folder := Path(scratch), Bridge(1, sensors, None, seed))
        with (folder / "site.toml").open("a") as settings:
            settings.write(f"[battery]\ncapacity_mah = {capacity_mah}\n")
        site = load_site(folder)
        short = played(site, rounds=LENGTHS[1], seed=seed).meters
        projected = round(site.battery.capacity_uc / projected_uc(short.loads, short.basis).max())
        result, dead = recorded(site, 2 * projected, seed, lambda meters: set(np.flatnonzero(meters.empty())))
    print(f"After {LENGTHS[1]} rounds, the first death was projected for round {projected:,}.\n")
    lost = [len(unreached(decision) - gone) for decision, gone in zip(result.decisions, dead, strict=True)]
    counts = (1, sensors // 100, sensors // 20, sensors // 5, sensors // 2)
    reached = np.searchsorted([len(each) for each in dead], counts)
    return [
        {"dead": len(dead[at]), "round": f"{at:,}", "most live sensors unreached so far": max(lost[: at + 1])}
        for at in reached[reached < len(dead)]
    ]


def reachable(site, powered):
    """How many of those sensors have a surveyed path through others of them."""
    nodes = np.arange(site.sensors + site.gateways)
    links, alive = site.links(nodes), np.r_[powered, np.ones(site.gateways, bool)]
    links = links.where(alive[links.a] & alive[links.b])
    hops = search(links, np.ones(len(links.a)), len(nodes), nodes[site.sensors :])[0]
    return np.isfinite(hops[: site.sensors]).sum()


def days(folder, seed):
    """Plays all of a site's readings. With a small `capacity_mah`, its sensors die within them."""
    site = load_site(folder)
    result, notes = recorded(site, None, seed, lambda meters: (meters.last_round()[1], meters.empty().sum()))
    charges, empty = map(np.array, zip(*notes, strict=True))
    exact = np.array([each.covered * (each.status in ("complete", "partial")) for each in result.decisions])
    within_reach = np.array([reachable(site, each > 0) for each in charges])

    def coverage(rounds):
        return f"{exact[rounds].sum() / within_reach[rounds].sum():.4f}"

    day, rows = round(86_400 / site.round_seconds), []
    for start in range(DAY_WARMUP, np.searchsorted(empty, 1) - day + 1, day):
        worst_uc = charges[start : start + day].mean(0).max()
        rows.append(
            {
                "day": len(rows) + 1,
                "years by that day": f"{years_of(worst_uc, site):.3g}",
                "by all so far": f"{years_of(charges[DAY_WARMUP : start + day].mean(0).max(), site):.3g}",
                "projected first death": f"{site.battery.capacity_uc / worst_uc:,.0f}",
                "coverage": coverage(slice(start, start + day)),
            }
        )
    print_table(rows)
    marks = np.searchsorted(empty, [1, *(site.sensors // part for part in (100, 20, 10, 5, 2))])
    if spans := list(pairwise([DAY_WARMUP, *np.unique(marks[marks < len(empty)])])):
        print_table(
            [
                {
                    "empty": empty[at],
                    "round": f"{at:,}",
                    "with power and a path": within_reach[at],
                    "coverage since the last row": coverage(slice(since, at)),
                }
                for since, at in spans
            ]
        )


def aged(folder, capacity_mah, seed):
    """Small batteries put the deaths of months into minutes, and let each repair empty the next sensor.

    So only their order is taken. The same sensors then die one at a time, among full batteries.
    """
    with tempfile.TemporaryDirectory() as scratch:
        small = shutil.copytree(folder, Path(scratch, "site"))
        with (small / "site.toml").open("a") as settings:
            settings.write(f"[battery]\ncapacity_mah = {capacity_mah}\n")
        site = load_site(small)
        rounds = round(site.battery.capacity_uc / 800)
        empty = np.array(recorded(site, rounds, seed, Meters.empty)[1])
    order = np.argsort(-empty.sum(0), kind="stable")[: min(empty[-1].sum(), site.sensors // 20)].tolist()
    site = load_site(folder)
    times = range(DAY_WARMUP, DAY_WARMUP + DEATH_ROUNDS * len(order), DEATH_ROUNDS)
    events = [
        each for node, at in zip(order, times, strict=True) for each in power(site, [node], at, 0, "off")
    ]
    result = played(site, *events, rounds=times.stop, seed=seed)
    rows = []
    for count in range(5, len(order) + 1, 5):
        span = result.decisions[times[count - 5] : times[count - 1] + DEATH_ROUNDS]
        exact = [each.covered * (each.status in ("complete", "partial")) for each in span]
        alive = ~np.isin(np.arange(site.sensors), order[:count])
        rows.append(
            {
                "empty": count,
                "the rest with a path": reachable(site, alive),
                "covered, mean": f"{np.mean(exact):.1f}",
                "median": f"{np.median(exact):.0f}",
                "least": min(exact),
            }
        )
    return rows


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["errors", "deaths", "days", "aged"])
    parser.add_argument("sites", nargs="*", type=Path)
    parser.add_argument("--rounds", type=int, default=2880)
    parser.add_argument("--sensors", type=int, default=600)
    parser.add_argument("--capacity-mah", type=float, default=0.25)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    if options.what == "deaths":
        print_table(deaths(options.sensors, options.capacity_mah, options.seed))
    for folder in options.sites:
        if options.what == "days":
            days(folder, options.seed)
        elif options.what == "aged":
            print_table(aged(folder, options.capacity_mah, options.seed))
        else:
            print_table(errors(folder, options.rounds, options.seed))


if __name__ == "__main__":
    main()
