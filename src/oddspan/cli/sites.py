"""Commands that prepare a site."""

import math
from pathlib import Path
from typing import Annotated

import typer

from oddspan.cli.layouts import predict
from oddspan.cli.progress import spinner
from oddspan.errors import UserError
from oddspan.settings import limits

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
    baselines: Annotated[
        bool, typer.Option(help="Give the strain gauges thermometers, baselines and limits.")
    ] = True,
) -> None:
    """Write the Tessaly Strait Crossing as a site to start from."""

    from oddspan.settings.schema import Bridge
    from oddspan.site.bridge.write import write_generated, write_tables

    if folder.exists() and (not folder.is_dir() or any(folder.iterdir())):
        raise UserError(f"{folder} exists already; name a new or empty folder")
    if generated:
        write_generated(folder, Bridge(spans, sensors, rounds, seed, baselines), by_member=True)
    else:
        with spinner("Writing the tables"):
            write_tables(folder, Bridge(spans, sensors, rounds or 120, seed, baselines), by_member=True)
    files = ", ".join(sorted(path.name for path in folder.iterdir()))
    print(f"Wrote {spans * sensors:,} sensors to {folder}: {files}")


def check(
    folder: SiteFolder,
    quick: Annotated[
        bool, typer.Option("--quick", help="Leave out the trial that predicts the costs.")
    ] = False,
    lives: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Write each sensor's predicted life, as CSV.")
    ] = None,
) -> None:
    """Read a whole site, describe it or name its first fault, and predict its batteries' life."""
    import numpy as np

    from oddspan.readings.roster import some
    from oddspan.settings.brokers import Broker
    from oddspan.site.alarming import warning_lines
    from oddspan.site.history import History
    from oddspan.site.load import load_site
    from oddspan.site.reach import reach_of, require_linked_gateways

    if quick and lives:
        raise UserError("--quick leaves out the prediction that --lives writes; give only one")
    with spinner("Reading the site"):
        site = load_site(folder, need_readings=False)
        notices, reach = site.check(), reach_of(site)
        history = History.played(site)
        notices += [each for each in history.check_readings() if each not in notices]
    history.require_sound_k()
    rounds = "endless" if site.endless else f"{site.rounds:,}" if site.rounds else "no readings yet"
    print(site.name)
    sensors = sum(site.channel_sizes.values())
    relays = f"; relays: {site.sensors - sensors:,}" * bool(site.relays)
    print(f"  sensors: {sensors:,}{relays}; gateways: {site.gateways:,}; events: {len(site.events):,}")
    print(f"  rounds: {rounds}, of {site.round_seconds} s")
    if site.start is not None:
        last = site.time_of(site.rounds - 1)
        print(f"  times: {site.start:%F %T} to {last:%F %T} UTC, a round every {site.interval_s:,.10g} s")
    for revision in history.revisions[1:]:
        print(f"  from round {revision.scripted:,}: {'; '.join(revision.changes) or 'no change'}")
    among = f" (of the first {len(reach.hops):,} sensors)" * (len(reach.hops) < site.sensors)
    if not site.wired and len(hops := reach.hops[np.isfinite(reach.hops)]):
        print(f"  hops to a gateway{among}: at most {hops.max():.0f}, on average {hops.mean():.1f}")
        print(f"  sensors with only one path{among}: {some(site.names, reach.one_path)}")
    for channel, count in zip(site.channels, site.channel_sizes.values(), strict=True):
        query = [f"{count:,} sensor" + "s" * int(count != 1)]
        if channel.has_query:
            query.append(f"k = {channel.k}")
        if channel.threshold_steps is not None:
            threshold = f"{channel.in_units(channel.threshold_steps)} {channel.unit}".strip()
            query.append(f"threshold = {threshold} ({channel.threshold_steps:,} steps)")
        if channel.top is not None:
            query.append(f"top = {channel.top}")
        query += [f"{name} = {channel.in_units(steps)}" for name, steps in channel.limits]
        query += [f"drift = {channel.drift.as_written}"] if channel.drift else []
        query += [f"fed, in rounds of {site.side(True).round_seconds} s"] if channel.fed else []
        print(f"  {channel.name}: {', '.join(query)}")
    for source in site.settings.sources:
        where = Broker.at(source.topic) if source.topic else ", ".join(source.paths)
        print(f"  source {source.name}: {source.format} from {where}")
    for notice in notices:
        print(f"Note: {notice}", flush=True)
    for warning in warning_lines(history.sites):
        print(warning, flush=True)
    require_linked_gateways(history.site)
    if not quick:
        predict(site, lives)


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
    encoding: Annotated[
        str | None, typer.Option(help="Of files that are not UTF-8: windows-1252. Default: the site's.")
    ] = None,
    decimal_mark: Annotated[
        str | None, typer.Option(help="'.' or ',', where the numbers cannot show it. Default: the site's.")
    ] = None,
) -> None:
    """Turn Campbell TOA5 logger files into a site's readings."""

    from oddspan.downloads import toa5
    from oddspan.site.alarming import warning_lines
    from oddspan.site.load import load_site

    if every is not None and math.isnan(every):
        raise UserError("--every must be a number of seconds")
    with spinner("Reading the logger files"):
        report = toa5.import_toa5(
            folder,
            files,
            every,
            replace,
            date_order=date_order,
            time_zone=time_zone,
            encoding=encoding,
            decimal_mark=decimal_mark,
        )
    print(*report, sep="\n")
    if warnings := warning_lines([load_site(folder, live=True, lenient=True)]):
        print(*warnings, f"`oddspan tune {folder}` suggests k and a threshold for each channel.", sep="\n")
