"""Commands that prepare a site."""

import math
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from oddspan.errors import UserError
from oddspan.site import limits

if TYPE_CHECKING:
    from oddspan.site.model import Site
    from oddspan.site.settings import Channel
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
        write_generated(folder, Bridge(spans, sensors, rounds, seed), by_member=True)
    else:
        with Console(stderr=True).status("Writing the tables"):
            write_tables(folder, Bridge(spans, sensors, rounds or 120, seed), by_member=True)
    files = ", ".join(sorted(path.name for path in folder.iterdir()))
    print(f"Wrote {spans * sensors:,} sensors to {folder}: {files}")


def check(
    folder: SiteFolder,
    quick: Annotated[
        bool, typer.Option("--quick", help="Leave out the trial that predicts the costs.")
    ] = False,
) -> None:
    """Read a whole site, describe it or name its first fault, and predict its batteries' life."""
    import numpy as np
    from rich.console import Console

    from oddspan.sim.firmware import firmware_note
    from oddspan.site.alarming import warning_lines
    from oddspan.site.formats.roster import some
    from oddspan.site.history import History
    from oddspan.site.load import load_site
    from oddspan.site.reach import reach_of, require_linked_gateways

    with Console(stderr=True).status("Reading the site"):
        site = load_site(folder, need_readings=False)
        notices, reach = site.check(), reach_of(site)
        history = History.played(site)
        notices += [each for each in history.check_readings() if each not in notices]
        notices += firmware_note(site)
    history.require_sound_k()
    rounds = "endless" if site.endless else f"{site.rounds:,}" if site.rounds else "no readings yet"
    print(site.name)
    print(f"  sensors: {site.sensors:,}; gateways: {site.gateways:,}; events: {len(site.events):,}")
    print(f"  rounds: {rounds}, of {site.round_seconds} s")
    if site.start is not None:
        last = site.time_of(site.rounds - 1)
        print(f"  times: {site.start:%F %T} to {last:%F %T} UTC, a round every {site.interval_s:,.10g} s")
    for revision in history.revisions[1:]:
        print(f"  from round {revision.scripted:,}: {'; '.join(revision.changes) or 'no change'}")
    among = f" (of the first {len(reach.hops):,} sensors)" * (len(reach.hops) < site.sensors)
    if len(hops := reach.hops[np.isfinite(reach.hops)]):
        print(f"  hops to a gateway{among}: at most {hops.max():.0f}, on average {hops.mean():.1f}")
        print(f"  sensors with only one path{among}: {some(site.names, reach.one_path)}")
    counts = np.bincount(site.channel_of, minlength=len(site.channels))
    for channel, count in zip(site.channels, counts, strict=True):
        query = [f"{count:,} sensor" + "s" * int(count != 1)]
        if channel.has_query:
            query.append(f"k = {channel.k}")
        if channel.threshold_steps is not None:
            threshold = f"{channel.in_units(channel.threshold_steps)} {channel.unit}".strip()
            query.append(f"threshold = {threshold} ({channel.threshold_steps:,} steps)")
        if channel.top is not None:
            query.append(f"top = {channel.top}")
        query += [f"{name} = {channel.in_units(steps)}" for name, steps in channel.limits]
        print(f"  {channel.name}: {', '.join(query)}")
    for notice in notices:
        print(f"Note: {notice}", flush=True)
    for warning in warning_lines(history.sites):
        print(warning, flush=True)
    require_linked_gateways(history.site)
    if not quick:
        _predict(site)


def _predict(site: "Site") -> None:
    from rich.console import Console

    from oddspan.net.life import LEAST_YEARS, TOO_EARLY, is_too_short, life_words
    from oddspan.sim.trial import trials_of
    from oddspan.site.reach import wired_gateways

    if wired := wired_gateways(site):
        named = _listed([site.sensors + row for row in wired], site.names)
        print(f"No trial is played for {named}: direct links that lose nothing are wires.")
    with Console(stderr=True).status("Playing a trial"):
        trials = trials_of(site)
    if not trials:
        return
    worst, several = trials[0], site.gateways > 1
    readings = "the first readings" if site.rounds else "made-up readings that seldom pass a threshold"
    print(f"Predicted from {worst.mesh.rounds} rounds, with the surveyed links, no events and {readings}:")
    if several:
        print(f"  meshes tried, each alone, the most loaded first: {len(trials):,} of {site.gateways:,}")
    where = f", among {worst.mesh.names[-1]}'s {worst.mesh.sensors:,} sensors" * several
    unrelieved = life_words(worst.unrelieved_uc, site)
    print(f"  worst battery: about {unrelieved}{where}, if the busiest relay is never relieved")
    if is_too_short(worst.unrelieved_uc, site) and not any(is_too_short(t.worst_uc, site) for t in trials):
        print(f"  whether it lasts {LEAST_YEARS} years: {TOO_EARLY}")
    share = sum(each.share * each.raw_bytes for each in trials) / sum(each.raw_bytes for each in trials)
    print(f"  radio bytes: {share:.1%} of raw collection")
    gateways: dict[str, list[int]] = {}
    for place, trial in enumerate(trials):
        for warning in trial.warnings():
            gateways.setdefault(warning, []).append(place)
    for warning, places in gateways.items():
        at = f"at {_listed(places, [each.mesh.names[-1] for each in trials])}, " * several
        print(f"Note: {at}{warning}")


def tune(
    folder: SiteFolder,
    rounds: Annotated[
        int, typer.Option(min=1, help="The most rounds to play, spread over the site.")
    ] = 20_160,
    sound_from: Annotated[
        str | None,
        typer.Option(
            metavar="WHEN", help="The round, date or time from which the structure is known to be sound."
        ),
    ] = None,
    sound_to: Annotated[
        str | None, typer.Option(metavar="WHEN", help="The last round, date or time at which it is.")
    ] = None,
) -> None:
    """Show the false alarms that each threshold would raise, and the changes that it would catch."""
    from rich.console import Console

    from oddspan.alarms.rehearsal import alarmed_sensors
    from oddspan.site import tune as tuning
    from oddspan.site.load import load_site

    with Console(stderr=True).status("Measuring distances"):
        site = load_site(folder)
        notices = site.check()
        sample = tuning.sample_rounds(site, rounds)
        if sound := _sound_rounds(site, sound_from, sound_to, sample[-1]):
            sample = sorted({*sample, *tuning.sample_rounds(site, rounds, sound)})
        results = tuning.tune(site, sample, alarmed_sensors, sound)
    for notice in notices:
        print(f"Note: {notice}")
    days = len(sample) * site.interval_s / tuning.DAY_S
    print(f"Rounds played: {len(sample):,}, or {days * 24:,.1f} hours. A * marks the query in site.toml.")
    if sound:
        days = sum(number in sound for number in sample) * site.interval_s / tuning.DAY_S
        print(f"Suggestions go by the sound rounds {sound[0]:,} to {sound[-1]:,}: {days * 24:,.1f} hours.")
    if days < 1:
        print("That is less than a day, so the suggestions may be too low for its warmest or busiest hours.")
    if not sound:
        print("Slight damage that was there from the start passes for healthy, and lifts the suggestion.")
        print("If you know when the structure was sound, say so with --sound-from and --sound-to.")
    for channel, result in zip(site.channels, results, strict=True):
        print(f"\n{channel.name} ({channel.unit})" if channel.unit else f"\n{channel.name}")
        if result is None:
            print("  No round that was played has two readings, so only limits can raise an alarm here.")
        else:
            print(*_outlier_lines(result), "", *_alarm_lines(result, site.names, days), sep="\n")


def _sound_rounds(site: "Site", start: str | None, end: str | None, last: int) -> range | None:
    """Both ends are included, and a date stands for its whole day. `last` is the default end."""
    from datetime import time

    from oddspan.results import moment

    def place(when: str, time_of_day: time) -> float:
        if when.isdecimal():
            if int(when) >= site.rounds:
                raise UserError(f"there is no round {when}; write a date as 2027-03-02")
            return int(when)
        wanted = moment(when, time_of_day)
        if site.start is None:
            raise UserError("the readings have no dates: name the sound period by its rounds")
        return (wanted - site.start).total_seconds() / site.interval_s

    if start is None and end is None:
        return None
    first = 0 if start is None else max(0, math.ceil(place(start, time.min)))
    last = last if end is None else min(site.rounds - 1, math.floor(place(end, time.max)))
    if last - first + 1 < site.alarms.on_rounds:
        raise UserError(
            f"the sound period must hold the {site.alarms.on_rounds} rounds that an alarm takes to rise"
        )
    return range(first, last + 1)


def _mark(channel: "Channel", k: int, threshold_steps: int) -> str:
    return "*" if (k, threshold_steps) == (channel.k, channel.threshold_steps) else " "


def _aligned(rows: list[list[str]]) -> Iterator[str]:
    widths = [max(map(len, column)) + 2 for column in zip(*rows, strict=True)]
    for row in rows:
        yield "".join(map(str.rjust, row, widths)).rstrip()


def _outlier_lines(result: "Tuning") -> Iterator[str]:
    channel, thresholds = result.channel, result.thresholds_steps
    rows = [["outliers a round at", *(f"{channel.in_units(steps)} " for steps in thresholds)]]
    for k, counts in result.outliers.items():
        cells = (
            f"{count:,.1f}{_mark(channel, k, steps)}" for count, steps in zip(counts, thresholds, strict=True)
        )
        rows.append([f"k = {k}", *cells])
    return _aligned(rows)


def _alarm_lines(result: "Tuning", names: Sequence[str], days: float) -> Iterator[str]:
    channel, suggestion = result.channel, result.suggestion
    rows = [["k", "threshold ", "false alarms a day", "catches a rise of", "a fall of", "odd sensors caught"]]
    rows += [
        [
            str(trial.k),
            channel.in_units(trial.threshold_steps) + _mark(channel, trial.k, trial.threshold_steps),
            "a flood" if trial.false_alarms is None else f"{trial.false_alarms / days:,.{1 + (days > 10)}f}",
            channel.in_units(trial.rise_steps),
            channel.in_units(trial.fall_steps),
            f"{len(trial.caught)} of {len(result.odd)}",
        ]
        for trial in result.trials
    ]
    yield from _aligned(rows)
    yield f"  Suggested: k = {suggestion.k}, threshold = {channel.in_units(suggestion.threshold_steps)}"
    if suggestion.caught:
        yield f"  It flags {_listed(suggestion.caught, names)}, and no other sensor."
    else:
        yield "  It raises no alarm."
    if missed := [sensor for sensor in result.odd if sensor not in suggestion.caught]:
        yield f"  Odd, but without an alarm in these rounds: {_listed(missed, names)}."


def _listed(sensors: list[int], names: Sequence[str]) -> str:
    more = f" and {len(sensors) - 6} more" if len(sensors) > 6 else ""
    return ", ".join(names[sensor] for sensor in sensors[:6]) + more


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
    from rich.console import Console

    from oddspan.site.alarming import warning_lines
    from oddspan.site.formats import toa5
    from oddspan.site.load import load_site

    if every is not None and math.isnan(every):
        raise UserError("--every must be a number of seconds")
    with Console(stderr=True).status("Reading the logger files"):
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
