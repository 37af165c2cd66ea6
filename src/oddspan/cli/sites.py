"""Commands that prepare a site."""

import math
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from oddspan.errors import UserError
from oddspan.site import limits

if TYPE_CHECKING:
    from oddspan.site.tune import Tuning

SiteFolder = Annotated[Path, typer.Argument(metavar="SITE", help="The site's folder.", show_default=False)]


def new(
    folder: Annotated[Path, typer.Argument(metavar="DIR", help="A new or empty folder.", show_default=False)],
    spans: Annotated[int, typer.Option(min=1, max=limits.MAX_SPANS, help="Each has its own gateway.")] = 1,
    sensors: Annotated[
        int, typer.Option(min=limits.MIN_SPAN_SENSORS, max=limits.MAX_SPAN_SENSORS, help="On each span.")
    ] = 6000,
    rounds: Annotated[
        int | None,
        typer.Option(min=1, max=limits.MAX_ROUNDS, help="Default: 120, or no end with --generated."),
    ] = None,
    seed: Annotated[int, typer.Option(min=0, max=2**63 - 1, help="Picks the links and the readings.")] = 0,
    generated: Annotated[
        bool, typer.Option("--generated", help="Write only site.toml; each host generates its own part.")
    ] = False,
) -> None:
    """Write the Tessaly Strait Crossing as a site to start from."""
    from rich.console import Console

    from oddspan.site.settings import Bridge
    from oddspan.site.write import write_generated, write_tables

    if folder.exists() and (not folder.is_dir() or any(folder.iterdir())):
        raise UserError(f"{folder} exists already; name a new or empty folder")
    if generated:
        write_generated(folder, Bridge(spans, sensors, rounds, seed))
    else:
        with Console(stderr=True).status("Writing the tables"):
            write_tables(folder, Bridge(spans, sensors, rounds or 120, seed))
    files = ", ".join(sorted(path.name for path in folder.iterdir()))
    print(f"Wrote {spans * sensors:,} sensors to {folder}: {files}")


def check(folder: SiteFolder) -> None:
    """Read a whole site, and describe it or name its first fault."""
    import numpy as np
    from rich.console import Console

    from oddspan.site.load import load_site

    with Console(stderr=True).status("Reading the site"):
        site = load_site(folder)
        notices = site.check()
    rounds = "endless" if site.endless else f"{site.rounds:,}"
    print(site.name)
    print(f"  sensors: {site.sensors:,}; gateways: {site.gateways:,}; events: {len(site.events):,}")
    print(f"  rounds: {rounds}, of {site.round_seconds} s")
    if site.start is not None:
        last = site.time_of(site.rounds - 1)
        print(f"  times: {site.start:%F %T} to {last:%F %T} UTC, a round every {site.interval_s:,.10g} s")
    counts = np.bincount(site.channel_of, minlength=len(site.channels))
    for channel, count in zip(site.channels, counts, strict=True):
        query = [f"{count:,} sensor" + "s" * int(count != 1), f"k = {channel.k}"]
        if channel.threshold_steps is not None:
            threshold = f"{channel.in_units(channel.threshold_steps)} {channel.unit}".strip()
            query.append(f"threshold = {threshold} ({channel.threshold_steps:,} steps)")
        if channel.top is not None:
            query.append(f"top = {channel.top}")
        print(f"  {channel.name}: {', '.join(query)}")
    for notice in notices:
        print(f"Note: {notice}")


def tune(
    folder: SiteFolder,
    rounds: Annotated[int, typer.Option(min=1, help="How many rounds to sample, spread over the site.")] = 60,
) -> None:
    """Show how many outliers each k and threshold would give, and suggest values."""
    from rich.console import Console

    from oddspan.site import tune as tuning
    from oddspan.site.load import load_site

    with Console(stderr=True).status("Measuring distances"):
        site = load_site(folder)
        notices = site.check()
        sample = tuning.sample_rounds(site, rounds)
        results = tuning.tune(site, sample)
    for notice in notices:
        print(f"Note: {notice}")
    print(f"Mean outliers a round; rounds sampled: {len(sample):,}. A * marks the query in site.toml.")
    for result in results:
        print("", *_tuning_lines(result, site.names), sep="\n")


def _tuning_lines(result: "Tuning", names: Sequence[str]) -> Iterator[str]:
    channel, suggestion = result.channel, result.suggestion
    yield f"{channel.name} ({channel.unit})" if channel.unit else channel.name
    if suggestion is None:
        yield "  No sampled round has two readings."
        return
    heads = [f"{channel.in_units(steps)} " for steps in result.thresholds_steps]
    width = max(9, *map(len, heads)) + 1
    yield "  threshold" + "".join(head.rjust(width) for head in heads).rstrip()
    for k, counts in result.outliers.items():
        marks = [
            "*" if (k, steps) == (channel.k, channel.threshold_steps) else " "
            for steps in result.thresholds_steps
        ]
        cells = [f"{count:,.1f}{mark}".rjust(width) for count, mark in zip(counts, marks, strict=True)]
        yield f"  k = {k:<5}" + "".join(cells).rstrip()
    yield f"  Suggested: k = {suggestion.k}, threshold = {channel.in_units(suggestion.threshold_steps)}"
    others = channel.in_units(suggestion.others_steps)
    if flagged := suggestion.flagged:
        more = f" and {len(flagged) - 6} more" if len(flagged) > 6 else ""
        yield f"  It flags {', '.join(names[sensor] for sensor in flagged[:6])}{more}."
        yield f"  No other sensor's distance passed {others}."
    else:
        yield f"  It flags nothing: no sensor stands apart, and no distance passed {others}."


def import_toa5(
    folder: Annotated[
        Path, typer.Argument(metavar="SITE", help="A site, or a new folder.", show_default=False)
    ],
    files: Annotated[list[Path], typer.Argument(metavar="FILE...", help="Logger files.", show_default=False)],
    every: Annotated[
        float | None,
        typer.Option(
            min=0.001, max=1e9, help="Logger seconds to a round. Default: the logger's own interval."
        ),
    ] = None,
    replace: Annotated[bool, typer.Option("--replace", help="Overwrite the site's readings.")] = False,
    date_order: Annotated[
        str | None, typer.Option(help="dmy, mdy or ymd, where the dates cannot show it. Default: the site's.")
    ] = None,
    time_zone: Annotated[
        str | None, typer.Option(help="Of the loggers' clocks: Europe/Athens, +02:00. Default: the site's.")
    ] = None,
) -> None:
    """Turn Campbell TOA5 logger files into a site's readings."""
    from rich.console import Console

    from oddspan.site import toa5

    if every is not None and math.isnan(every):
        raise UserError("--every must be a number of seconds")
    with Console(stderr=True).status("Reading the logger files"):
        report = toa5.import_toa5(folder, files, every, replace, date_order, time_zone)
    print(*report, sep="\n")
