"""Turn a k7 connectivity trace into a site with its measured, uneven links.

    python benchmarks/k7_site.py TRACE.k7.gz OUT [--gateway NODE] [--rounds R] [--changing]

A k7 file is one line of JSON, then CSV rows of `datetime,src,dst,channel,mean_rssi,pdr,tx_count`. Each row
is one burst of frames from `src` on one frequency; a node that has no row for a burst heard none of it.

A site gives a link one loss, both ways and on all frequencies. Here it is the loss that gives a frame and
its acknowledgement the trace's chance together: 1 - sqrt(forward * back). A link that works in one direction
only has loss 1: it carries nothing, but still interferes. The trace has no readings, so those are drawn.
"""

import argparse
import gzip
from pathlib import Path

import numpy as np
import polars as pl

from oddspan.site.load import load_site
from oddspan.site.write import write_csv

BURST_S = 60
"""The rows of one burst are stamped within this many seconds."""

SETTINGS = """\
name = "Links of a k7 trace"

[channels.strain]
unit = "microstrain"
resolution = 0.1
k = 3
threshold = 40
top = 5
"""


def delivery(trace: pl.DataFrame, nodes: int) -> np.ndarray:
    """The share of each sender's frames that each node heard; NaN for a sender that sent nothing."""
    fresh = pl.col("datetime").diff().over("src", "channel").dt.total_seconds().fill_null(BURST_S) >= BURST_S
    trace = trace.with_columns(burst=fresh.cum_sum().over("src", "channel"))
    sent = np.bincount(trace.select("burst", "src", "channel").unique()["src"], minlength=nodes)
    heard = np.zeros((nodes, nodes))
    rows = trace.group_by("burst", "src", "dst", "channel").agg(pl.col("pdr").mean())
    np.add.at(heard, (rows["src"].to_numpy(), rows["dst"].to_numpy()), rows["pdr"].to_numpy())
    return heard / np.where(sent, sent, np.nan)[:, None]


def two_way_loss(heard: np.ndarray) -> np.ndarray:
    return (1 - np.sqrt(heard * heard.T)).round(3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("trace", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--gateway", type=int, default=0, help="the node that is the gateway")
    parser.add_argument("--rounds", type=int, default=120)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--burst-slots", type=float, help="lose frames in spells of this mean length")
    parser.add_argument("--changing", action="store_true", help="replay the trace in 6 periods, as events")
    args = parser.parse_args()

    with (gzip.open if args.trace.suffix == ".gz" else open)(args.trace, "rb") as file:
        trace = pl.read_csv(file.read(), skip_lines=1, infer_schema_length=None).drop_nulls(["src", "dst"])
    trace = trace.with_columns(pl.col("datetime").str.to_datetime()).sort("datetime")
    nodes = max(trace["src"].max(), trace["dst"].max()) + 1
    if not 0 <= args.gateway < nodes:
        parser.error(f"the trace has nodes 0 to {nodes - 1}")
    heard = np.nan_to_num(delivery(trace, nodes))
    loss, pairs = two_way_loss(heard), np.argwhere(np.triu(heard + heard.T > 0, 1)).tolist()
    names = [f"N{node}" for node in range(nodes)]
    sensors = [node for node in range(nodes) if node != args.gateway]

    write_csv(
        args.out / "sensors.csv",
        ["sensor", "channel", *"xyz"],
        [(names[s], "strain", s, 0, 0) for s in sensors],
    )
    write_csv(args.out / "gateways.csv", ["gateway", *"xyz"], [(names[args.gateway], args.gateway, 0, 0)])
    write_csv(
        args.out / "links.csv", ["a", "b", "loss"], [(names[a], names[b], loss[a, b]) for a, b in pairs]
    )
    rng = np.random.default_rng(args.seed)
    level = rng.normal(600, 15, len(sensors))
    level[rng.choice(len(sensors), 2, replace=False)] -= (150, 260)
    values = (
        level + 0.1 * np.arange(args.rounds)[:, None] + rng.normal(0, 1, (args.rounds, len(sensors)))
    ).round(1)
    write_csv(
        args.out / "readings.csv",
        ["round", *(names[s] for s in sensors)],
        [(r, *v) for r, v in enumerate(values)],
    )
    events = []
    if args.changing:
        for period, part in enumerate(trace.iter_slices(-(-len(trace) // 6))):
            now, start = two_way_loss(delivery(part, nodes)), period * args.rounds // 6
            events += [
                (start, 0, "link_loss", names[a], names[b], now[a, b]) for a, b in pairs if now[a, b] >= 0
            ]
    write_csv(args.out / "events.csv", ["round", "second", "action", "a", "b", "value"], events)
    bursts = f"\n[radio]\nburst_slots = {args.burst_slots}\n" if args.burst_slots else ""
    (args.out / "site.toml").write_text(SETTINGS + bursts)

    losses = np.array([loss[a, b] for a, b in pairs])
    print(
        f"{args.out}: {len(sensors)} sensors, {len(pairs)} links",
        f"{np.mean(losses <= 0.1):.0%} lose at most 10%, "
        f"{np.mean(losses >= 0.5):.0%} lose half or more, {np.sum(losses == 1)} work one way only",
        *load_site(args.out).check(),
        sep="\n",
    )


if __name__ == "__main__":
    main()
