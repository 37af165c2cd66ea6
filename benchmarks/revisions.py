"""What each kind of revision costs on the built-in bridge: in coverage, in time, and in charge afterwards.

    python -m benchmarks.revisions [--sensors 6000] [--rounds 338] [KIND ...]

Each kind is one run, with its revision in round 30. `none` is the run to compare with, and `first_zeros`
has the zeros of `every_zero` from the start. Every round is held against the centralized verdict.
"""

import argparse
import csv
import tempfile
from pathlib import Path

import numpy as np

from harness.patches import watched
from harness.scenes import check, unreached
from harness.sites import edit_site
from oddspan.mesh.gateway.config_delivery import ConfigDelivery
from oddspan.settings.schema import Bridge
from oddspan.sim.local import play
from oddspan.site.bridge.write import write_tables
from oddspan.site.load import load_site

ROUND, SETTLING = 30, 20


def edits(kind, folder):
    rng = np.random.default_rng(1)
    sensors = list(csv.DictReader((folder / "sensors.csv").read_text().splitlines()))
    links = list(csv.DictReader((folder / "links.csv").read_text().splitlines()))
    chosen = [sensors[row] for row in rng.choice(len(sensors), 20, replace=False)]

    def zeros(names, digits=3):
        return lambda rows: [
            row | {"zero": round(rng.normal(1, 0.03), digits) * (row["sensor"] in names)} for row in rows
        ]

    def beside(old, new):
        """The links of a node that stands next to another."""
        own = [row for row in links if old in (row["a"], row["b"])]
        return [{key: new if cell == old else cell for key, cell in row.items()} for row in own]

    def added(twins, retire=False):
        names = {row["sensor"] for row in twins if retire}
        new = [row | {"sensor": f"new-{row['sensor']}"} for row in twins]
        more = [link for row in twins for link in beside(row["sensor"], f"new-{row['sensor']}")]
        return {
            "sensors": lambda rows: [row for row in rows if row["sensor"] not in names] + new,
            "links": lambda rows: [row for row in rows + more if not names & {row["a"], row["b"]}],
        }

    everyone, far = {row["sensor"] for row in sensors}, sensors[len(sensors) * 7 // 8]
    hangers = "[channels.hangers]\nresolution = 0.1\nk = 10\ntop = 5\n[channels.vibration]"
    return {
        "threshold": {"toml": {"k = 10": "k = 12"}},
        "sorted": {"sensors": lambda rows: rows[::-1]},
        "one_zero": {"sensors": zeros({chosen[0]["sensor"]})},
        "every_zero": {"sensors": zeros(everyone)},
        "long_zeros": {"sensors": zeros(everyone, 17)},
        "channel": {
            "toml": {"[channels.vibration]": hangers},
            "sensors": lambda rows: [
                row | {"channel": "hangers"}
                if "hanger" in row["sensor"] and row["channel"] == "strain"
                else row
                for row in rows
            ],
        },
        "add_one": added(chosen[:1]),
        "add_twenty": added(chosen),
        "replace_one": added(chosen[:1], retire=True),
        "gateway": {
            "gateways": lambda rows: [*rows, {"gateway": "G2", **{axis: far[axis] for axis in "xyz"}}],
            "links": lambda rows: rows + beside(far["sensor"], "G2"),
        },
    }[kind]


def measure(kind, sensors, rounds):
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch, "site")
        write_tables(folder, Bridge(sensors_per_span=sensors, rounds=rounds))
        if kind == "first_zeros":
            edit_site(folder, folder, **edits("every_zero", folder))
        elif kind != "none":
            edit_site(folder, folder / "revisions" / str(ROUND), **edits(kind, folder))
        with watched(ConfigDelivery, "letter", lambda post, sensor, number: number) as letters:
            result = play(load_site(folder), warmup=ROUND + SETTLING)
        for decision in result.decisions:
            check(result.history.sites[decision.revision], decision)
    after, meters = result.decisions[ROUND:], result.meters
    lacking = " ".join(str(len(unreached(each))) for each in after[:12])
    shares = [row.air_bytes / result.radio[ROUND - 1].raw_bytes for row in result.radio[ROUND:]]
    relays = result.site.links([result.site.sensors]).a
    radio_uc = meters.radio_uc / meters.rounds
    figures = [
        f"unreached {lacking}",
        f"later {sum(len(unreached(each)) for each in after[12:])}",
        f"not exact {sum(each.status not in ('complete', 'partial') for each in after)}",
        f"{len(letters):,} letters in {len(set(letters))} rounds",
        f"peak {max(shares[:SETTLING]):.1%} of raw",
        f"afterwards {np.mean(shares[SETTLING:]):.2%} of raw",
        f"radio mean {radio_uc.mean():.1f} µC",
        f"by the first gateway {radio_uc[relays].mean():.1f} µC",
        f"dearest {radio_uc.max():.1f} µC",
    ]
    print(f"{kind}: {'; '.join(figures)}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    kinds = (
        "none first_zeros threshold sorted one_zero every_zero long_zeros channel"
        " add_one add_twenty replace_one gateway"
    )
    parser.add_argument("kinds", nargs="*", default=kinds.split())
    parser.add_argument("--sensors", type=int, default=6000)
    parser.add_argument("--rounds", type=int, default=338)
    options = parser.parse_args()
    for each in options.kinds:
        measure(each, options.sensors, options.rounds)
