"""Turn a k7 connectivity trace into a site with its measured, uneven links.

    python -m harness.k7_site TRACE.k7.gz OUT [--gateway NODE] [--rounds R] [--changing]

A k7 file is one line of JSON, then CSV rows of `datetime,src,dst,channel,mean_rssi,pdr,tx_count`. There are
two kinds. In a testbed's trace each row is one burst of frames from `src` on one frequency, and a node that
has no row for a burst heard none of it. A running mesh, such as SmartMesh IP, lists only the links in use,
upward, and counts a frame as delivered if it was acknowledged. There an absent row says nothing, and each
direction gets the square root of the delivery. A trace is of this kind if most links are listed one way only.

links.csv, the survey, gives each link one loss: that which gives a frame and its acknowledgement the trace's
mean chance together, 1 - sqrt(forward * back). Events at round 0 then set the losses by direction and
frequency. The trace has no readings, so those are drawn.
"""

import argparse
import gzip
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import polars as pl

from oddspan.readings.writing import write_csv
from oddspan.settings.schema import FREQUENCIES
from oddspan.site.load import load_site

BURST_S = 60
"""The rows of one burst are stamped within this many seconds."""
FIRST_CHANNEL = 11
"""The 802.15.4 channel that is frequency 0."""
PERIODS = 6

SETTINGS = """\
name = "Links of a k7 trace"

[channels.strain]
unit = "microstrain"
resolution = 0.1
k = 3
threshold = 40
top = 5
"""


def read_trace(path: Path) -> tuple[pl.DataFrame, list[str]]:
    """The rows, with nodes and frequencies as numbers, and the nodes' own labels."""
    with (gzip.open if path.suffix == ".gz" else open)(path, "rb") as file:
        trace = pl.read_csv(file.read(), skip_lines=1, infer_schema=False).drop_nulls(["src", "dst", "pdr"])
    labels = sorted({*trace["src"], *trace["dst"]}, key=lambda label: (len(label), label))
    trace = trace.select(
        pl.col("datetime").str.to_datetime(),
        pl.col("src", "dst").replace_strict(labels, range(len(labels))),
        pl.col("pdr").cast(pl.Float64).clip(0, 1),
        frequency=pl.col("channel").cast(pl.Int64, strict=False) - FIRST_CHANNEL,
    )
    named = pl.col("frequency").is_not_null()
    on_each = (
        trace.filter(~named)
        .drop("frequency")
        .join(pl.DataFrame({"frequency": range(FREQUENCIES)}), how="cross")
    )
    return pl.concat([trace.filter(named), on_each]).sort("datetime"), labels


def lists_upward_only(trace: pl.DataFrame) -> bool:
    listed = set(trace.select("src", "dst").unique().rows())
    one_way = sum((b, a) not in listed for a, b in listed)
    return one_way > (len(listed) - one_way) / 2


def delivery(trace: pl.DataFrame, nodes: int, upward_only: bool) -> np.ndarray:
    """The share of frames that got through, by sender, listener and frequency. NaN where none was sent."""
    cell = "src", "frequency"
    fresh = pl.col("datetime").diff().over(cell).dt.total_seconds().fill_null(BURST_S) >= BURST_S
    bursts = trace.with_columns(burst=fresh.cum_sum().over(cell))
    rows = bursts.group_by("burst", "dst", *cell).agg(pl.col("pdr").mean())
    heard, sent = np.zeros((2, nodes, nodes, FREQUENCIES))
    cells = tuple(rows.select("src", "dst", "frequency").to_numpy().T)
    np.add.at(heard, cells, rows["pdr"].to_numpy())
    if upward_only:
        np.add.at(sent, cells, 1)
        heard, sent = heard + heard.swapaxes(0, 1), sent + sent.swapaxes(0, 1)
    else:
        sender, frequency = rows.unique(["burst", *cell]).select(cell).to_numpy().T
        np.add.at(sent, (sender, slice(None), frequency), 1)
    share = heard / np.where(sent, sent, np.nan)
    return np.sqrt(share) if upward_only else share


def or_else(known: np.ndarray, guess: np.ndarray) -> np.ndarray:
    return np.where(np.isnan(known), guess, known)


def completed(heard: np.ndarray) -> np.ndarray:
    """A frequency that was never tried is like its direction's others, and a direction like its reverse."""
    heard = or_else(heard, np.ma.masked_invalid(heard).mean(2, keepdims=True).filled(np.nan))
    return np.nan_to_num(or_else(heard, heard.swapaxes(0, 1)))


def loss_events(a: str, b: str, forward: np.ndarray, back: np.ndarray) -> Iterator[tuple]:
    """From a link's losses by frequency. A site's frequency has one loss both ways, so it gets the lesser.

    Each direction then gets the loss that keeps its mean over all frequencies.
    """
    floors = np.minimum(forward, back).round(2)
    for floor in np.unique(floors):
        yield "frequency_loss", a, b, floor, " ".join(map(str, np.flatnonzero(floors == floor)))
    corners = np.unique([*floors, 1])
    means = np.maximum(corners[:, None], floors).mean(1)
    for sender, listener, losses in (a, b, forward), (b, a, back):
        yield "one_way_loss", sender, listener, np.interp(losses.mean(), means, corners).round(3), ""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("trace", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--gateway", help="default: the first node that never sends, or else the first node")
    parser.add_argument("--rounds", type=int, default=120)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--burst-slots", type=float, help="lose frames in spells of this mean length")
    parser.add_argument("--changing", action="store_true", help=f"replay the trace in {PERIODS} periods")
    args = parser.parse_args()

    trace, labels = read_trace(args.trace)
    nodes, upward_only = len(labels), lists_upward_only(trace)
    if args.gateway not in (None, *labels):
        parser.error(f"the trace has the nodes {', '.join(labels)}")
    sinks = set(range(nodes)).difference(trace["src"])
    gateway = labels.index(args.gateway) if args.gateway else min(sinks, default=0)
    heard = completed(delivery(trace, nodes, upward_only))
    mean = heard.mean(2)
    loss, pairs = (1 - np.sqrt(mean * mean.T)).round(3), np.argwhere(np.triu(mean + mean.T > 0, 1)).tolist()
    names = [f"N{label}" for label in labels]
    sensors = [node for node in range(nodes) if node != gateway]

    write_csv(
        args.out / "sensors.csv",
        ["sensor", "channel", *"xyz"],
        [(names[s], "strain", s, 0, 0) for s in sensors],
    )
    write_csv(args.out / "gateways.csv", ["gateway", *"xyz"], [(names[gateway], gateway, 0, 0)])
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
    events, periods = [], PERIODS if args.changing else 1
    for period, part in enumerate(trace.iter_slices(-(-len(trace) // periods))):
        lost, start = 1 - or_else(delivery(part, nodes, upward_only), heard), period * args.rounds // periods
        for a, b in pairs:
            events += [
                (start, 0, *event) for event in loss_events(names[a], names[b], lost[a, b], lost[b, a])
            ]
    write_csv(
        args.out / "events.csv", ["round", "second", "action", "a", "b", "value", "frequencies"], events
    )
    bursts = f"\n[radio]\nburst_slots = {args.burst_slots}\n" if args.burst_slots else ""
    (args.out / "site.toml").write_text(SETTINGS + bursts)

    losses = np.array([loss[a, b] for a, b in pairs])
    print(
        f"{args.out}: {len(sensors)} sensors, {len(pairs)} links" + ", listed upward only" * upward_only,
        f"{np.mean(losses <= 0.1):.0%} lose at most 10%, "
        f"{np.mean(losses >= 0.5):.0%} lose half or more, {np.sum(losses == 1)} work one way only",
        *load_site(args.out).check(),
        sep="\n",
    )


if __name__ == "__main__":
    main()
