"""The command that suggests a site's thresholds, delay and limits."""

from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from oddspan.cli.client import Token
from oddspan.cli.fitting import Saved, SoundFrom, SoundTo, heading, limit_words, require_fit_for, sound_rounds
from oddspan.cli.progress import spinner
from oddspan.cli.sites import SiteFolder
from oddspan.cli.text import listed
from oddspan.errors import UserError

if TYPE_CHECKING:
    from oddspan.launch.backtest import SensorsInAlarm
    from oddspan.settings.schema import Channel
    from oddspan.site.history import History
    from oddspan.site.model import Site
    from oddspan.tuning.tune import Advice, Tuning


def tune(
    folder: SiteFolder,
    out: Annotated[Path | None, typer.Option(help="Write site.toml here, with the suggestions.")] = None,
    rounds: Annotated[
        int | None,
        typer.Option(min=1, help="The most rounds from which to choose the settings. Default: all that fit."),
    ] = None,
    sound_from: SoundFrom = None,
    sound_to: SoundTo = None,
    delay_minutes: Annotated[
        float, typer.Option(min=0, help="The longest delay to try, beside the site's own.")
    ] = 5,
    source: Saved = None,
    token: Token = None,
) -> None:
    """Suggest thresholds, a delay and limits, and show the false alarms and the changes that are caught."""

    from oddspan.launch.backtest import alarmed_sensors
    from oddspan.runtime.files import written_whole
    from oddspan.site.alarming import warning_lines
    from oddspan.site.history import History
    from oddspan.site.load import load_site
    from oddspan.tuning import tune as tuning
    from oddspan.tuning.advised import advised_files

    if source:
        if rounds:
            raise UserError("--rounds is for a readings file; with --from, name a period by its dates")
        return _tune_saved(folder, out, source, token, sound_from, sound_to)
    with spinner("Measuring distances") as status:
        site = load_site(folder)
        if out:
            require_fit_for(out, folder, "site.toml")
        notices, record = site.check(), tuning.record_of(site)
        sample = tuning.sample_rounds(site, rounds)
        if sound := sound_rounds(site, sound_from, sound_to, sample[-1]):
            sample = sorted({*sample, *tuning.sample_rounds(site, rounds, sound)})
        advice = tuning.tune(site, sample, sound, longest_s=60 * delay_minutes)
        status.update("Backtesting the suggestions")
        advised = History.played(site, advised_files(site, advice))
        alarmed = alarmed_sensors(advised, len(record))
    for notice in notices:
        print(f"Note: {notice}")
    read = f"{24 * advice.played_days:,.1f} hours of readings"
    print(f"Rounds played: {len(sample):,}, or {read}. A * marks the query in site.toml.")
    if len(sample) < len(record):
        print(f"The tables go by that sample, and the alarms below them by all {len(record):,} rounds.")
    for number in (number for number, paths in site.script.items() if "site.toml" in paths):
        print(f"From round {number:,} on, revisions/{number}/site.toml holds in place of the suggestions.")
    if sound:
        hours = 24 * max(advice.days)
        print(f"Suggestions go by the sound rounds {sound[0]:,} to {sound[-1]:,}: {hours:,.1f} hours.")
    else:
        print("Slight damage that was there from the start passes for healthy, and lifts the suggestion.")
        print("A sound sensor that always stands apart passes for damaged, and its alarm for a true one.")
        print("If you know when the structure was sound, say so with --sound-from and --sound-to.")
    if site.thermometers and "compensated" not in site.values_are:
        print(
            "The site has temperatures and no per_kelvin. After `oddspan calibrate` it finds smaller damage."
        )
    if len(advice.thresholds_steps) > 1:
        print("", *_delay_lines(advice, site), sep="\n")
    for index, channel in enumerate(site.channels):
        print(heading(channel, site.values_are[index]))
        print(*_advice_lines(advice, site, advised.sites[0], index), sep="\n")
        print(*_backtest_lines(alarmed, advised, index, advice.tunings[index]), sep="\n")
    for warning in warning_lines(advised.sites):
        print(warning)
    if out:
        with written_whole(out) as scratch:
            scratch.write_bytes(advised.revisions[0].files.content("site.toml"))
        print(f"\nWrote {out}")


def _tune_saved(
    folder: Path, out: Path | None, source: str, token: str | None, start: str | None, end: str | None
) -> None:
    from oddspan.cli.archived import SavedPeriod, advice_lines
    from oddspan.results import Results
    from oddspan.runtime.files import write_whole
    from oddspan.site.load import load_site
    from oddspan.tuning.advised import files_with

    site = load_site(folder, live=True, lenient=True)
    if out:
        require_fit_for(out, folder, "site.toml")
    period = SavedPeriod(Results(source, token=token), site, start, end)
    advice = period.advice()
    print(f"Suggestions go by {period.words}, and by the rounds of that time.")
    print("Limits and the delay need every reading, so they stay as they are.")
    for index, own in enumerate(advice):
        print(
            heading(site.channels[index], site.values_are[index]), *advice_lines(site, index, own), sep="\n"
        )
    if out:
        write_whole(
            out, files_with(site, advice, [()] * len(advice), site.alarms.on_rounds).content("site.toml")
        )
        print(f"\nWrote {out}")


def _advice_lines(advice: "Advice", site: "Site", advised: "Site", index: int) -> Iterator[str]:
    from oddspan.settings.schema import LEAST_PEERS
    from oddspan.tuning.tune import LIMIT_DAYS

    channel, are, days = site.channels[index], site.values_are[index], advice.days[index]
    for number in advice.unlike[index]:
        yield f"  The rounds of revisions/{number} are left out, as their baselines or unit differ."
    if result := advice.tunings[index]:
        yield from (*_outlier_lines(result), "", *_alarm_lines(result, days))
    elif advice.paired[index]:
        yield f"  No threshold is suggested, as that takes {LEAST_PEERS} sensors under each revision."
    else:
        yield "  No threshold is suggested, as too few rounds that the suggestions go by have two readings."
    if days < LIMIT_DAYS:
        yield f"  Its readings cover {24 * days:,.1f} hours. That is less than a day, so"
        yield "  no limits are suggested, and any threshold may be too low for the warmest or busiest hours."
    if limits := advice.limits[index]:
        yield f"  Suggested limits, for {are} values: {limit_words(channel, limits)}"
        if are != "compensated":
            yield "  If the seasons move these values, widen the limits by as much."
    written = advised.channels[index].limits
    if kept := tuple(each for each in channel.limits if each in written and each not in limits):
        yield f"  site.toml has {limit_words(channel, kept)}, which --out keeps."
    if dropped := tuple(each for each in channel.limits if each not in written):
        cause = "their comments say that they were for other baselines"
        yield f"  --out drops {limit_words(channel, dropped)}: {cause}."


def _backtest_lines(
    alarmed: "dict[str, SensorsInAlarm]", advised: "History", index: int, result: "Tuning | None"
) -> Iterator[str]:
    """What the settings raise as they are written, over the whole record."""
    from oddspan.tuning.tune import members_of

    names, odd = advised.site.names, result.odd if result else []
    members = set(members_of(advised.sites, advised.sites[0].lanes[index]).tolist())
    rank = {sensor: place for place, sensor in enumerate(odd)}
    found = {
        kind: sorted(own, key=lambda sensor: (rank.get(sensor, len(odd)), sensor))
        for kind, each in alarmed.items()
        if (own := each.numbers & members)
    }
    if not found:
        yield "  It raises no alarm."
    elif flagged := found.get("outlier"):
        yield f"  It flags {listed(flagged, names)}, and no other sensor."
    else:
        yield "  It flags no outlier."
    for kind, sensors in found.items():
        if kind != "outlier":
            count = (
                f"{'at least ' * (not alarmed[kind].exact)}{len(sensors):,} of its {len(members):,} sensors"
            )
            yield f"  Warning: {kind} alarms rise on {count}: {listed(sensors, names)}."
    if missed := [sensor for sensor in odd if sensor not in found.get("outlier", ())]:
        yield f"  Odd, but without an outlier's alarm: {listed(missed, names)}."


def _delay_lines(advice: "Advice", site: "Site") -> Iterator[str]:
    from oddspan.tuning.tune import slowest_pace

    rows = [["the threshold needed with on_rounds", *map(str, advice.thresholds_steps)]]
    for channel, *own in zip(site.channels, *advice.thresholds_steps.values(), strict=True):
        rows.append([channel.name, *(channel.in_units(steps) if steps else "-" for steps in own)])
    yield from _aligned(rows)
    minutes, pace = advice.on_rounds * site.interval_s / 60, slowest_pace(site)
    usual, longest = (f"{round(minutes * each, 2):,g} minutes" for each in (1, pace))
    slow = f", and {longest} for the slowest logger" * (pace > 1)
    yield f"  Suggested: on_rounds = {advice.on_rounds}, or {usual}{slow}. The rest goes by that."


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


def _alarm_lines(result: "Tuning", days: float) -> Iterator[str]:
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
