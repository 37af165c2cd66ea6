"""Commands that choose a site's baselines and settings from its readings."""

import math
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Final

import typer

from oddspan.cli.client import Token
from oddspan.cli.sites import SiteFolder
from oddspan.cli.text import listed
from oddspan.errors import UserError

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray

    from oddspan.detect.limits import Limits
    from oddspan.launch.backtest import SensorsInAlarm
    from oddspan.settings.schema import Channel
    from oddspan.site.history import History
    from oddspan.site.model import Site
    from oddspan.tuning.calibrate import Fit
    from oddspan.tuning.tune import Advice, Tuning

NAMED: Final = 20
MOVED: Final = 3
LACKING_SHARE: Final = 0.05

SoundFrom = Annotated[
    str | None,
    typer.Option(
        metavar="WHEN", help="The round, date or time from which the structure is known to be sound."
    ),
]
SoundTo = Annotated[
    str | None, typer.Option(metavar="WHEN", help="The last round, date or time at which it is.")
]
Saved = Annotated[
    str | None,
    typer.Option(
        "--from", metavar="SOURCE", help="A station's URL, a store or a run: go by what it has saved."
    ),
]


def calibrate(
    folder: SiteFolder,
    out: Annotated[Path, typer.Option(help="The sensors.csv to write.", show_default=False)],
    sound_from: SoundFrom = None,
    sound_to: SoundTo = None,
    channel: Annotated[
        list[str] | None, typer.Option(help="Only this channel; it may be repeated. Default: all.")
    ] = None,
    source: Saved = None,
    token: Token = None,
) -> None:
    """Fit each sensor's zero and per_kelvin to sound readings, and name the gauges to look at first."""
    import numpy as np
    from rich.console import Console

    from oddspan.cli.archived import SavedPeriod, drifting
    from oddspan.cli.learned import learned_lines
    from oddspan.readings.roster import Index
    from oddspan.results import Results
    from oddspan.site.load import load_site
    from oddspan.tuning import calibrate as calibration
    from oddspan.tuning.saved import calibrate_saved

    with Console(stderr=True).status("Fitting baselines"):
        site = load_site(folder, live=bool(source), lenient=bool(source))
        if site.settings.bridge:
            raise UserError(
                f"{folder} is generated, and has no sensors.csv; set baselines = true in [bridge]"
            )
        _require_fit_for(out, folder, "sensors.csv")
        names = Index((each.name for each in site.channels), "channel", "site.toml")
        try:
            channels = sorted(set(map(names.find, channel or names.numbers)))
        except LookupError as error:
            raise UserError(str(error)) from None
        notices = site.check()
        results = Results(source, token=token) if source else None
        revisions = results.revisions() if results and not (sound_from or sound_to) else []
        unsound = drifting(results, site) if results and revisions else np.zeros(0, np.int64)
        if results and any(each.learning or each.learned for each in revisions):
            sensors, lines, basis = learned_lines(results, site, channels)
            is_sound = ~np.isin(sensors, unsound)
            fits = calibration.fits_of(site, sensors[is_sound], lines.where(is_sound))
        elif results:
            period = SavedPeriod(results, site, sound_from, sound_to)
            fits, basis = (
                calibrate_saved(site, period.medians(channels, unsound)),
                f"Fitted to {period.words}.",
            )
        else:
            rounds = _sound_rounds(site, sound_from, sound_to, site.rounds - 1) or range(site.rounds)
            fits = calibration.calibrate(site, rounds, channels)
            basis = f"Fitted to rounds {rounds[0]:,} to {rounds[-1]:,}: {_hours_words(site, rounds, fits)}."
            basis += _shorter_periods(site, np.flatnonzero(np.isin(site.channel_of, channels)), rounds)
        if names_left := listed(
            unsound[np.isin(site.channel_of[unsound], channels)].tolist(), site.names, NAMED
        ):
            basis += (
                "\nThese have an active drift alarm, and keep their baselines until you reset it or name a"
                f" sound period: {names_left}."
            )
        if not any(len(fit.sensors) for fit in fits):
            raise UserError(f"there is nothing to go by in these channels. {basis}")
        calibration.write_roster(site, fits, out)
    print(*(f"Note: {notice}" for notice in notices), basis, sep="\n")
    print("Whatever a gauge read then now counts as sound, so first look at any that is named below.")
    for fit in fits:
        print(_heading(fit.channel), *(f"  {line}" for line in _fit_lines(fit, site)), sep="\n")
    print(f"\nWrote {out}. It takes effect as the site's sensors.csv, in a cluster by `oddspan revise`.")
    for number in (number for number, paths in site.script.items() if "sensors.csv" in paths):
        print(f"From round {number:,} on, revisions/{number}/sensors.csv holds in place of it.")


def _hours_words(site: "Site", rounds: range, fits: "list[Fit]") -> str:
    """Gaps do not count, so channels may differ."""
    from oddspan.tuning.calibrate import hours_read

    channels: dict[str, list[str]] = {}
    for fit in fits:
        channels.setdefault(f"{hours_read(site, rounds, fit.sensors):,.1f} hours", []).append(
            fit.channel.name
        )
    named = (hours + f" of {', '.join(names)}" * (len(channels) > 1) for hours, names in channels.items())
    return "; ".join(named) or "no readings"


def _shorter_periods(site: "Site", sensors: "NDArray[np.int64]", rounds: range) -> str:
    from oddspan.tuning.calibrate import stops_of

    stops = zip(sensors.tolist(), stops_of(site, sensors, rounds).tolist(), strict=True)
    labels = {
        sensor: f"{site.names[sensor]} (round {stop:,})" for sensor, stop in stops if stop < rounds.stop
    }
    words = (
        "These count only until a revision changes their baseline or unit, as they may then be other gauges"
    )
    return f"\n{words}: {listed(list(labels), labels, NAMED)}." if labels else ""


def _require_fit_for(out: Path, folder: Path, name: str) -> None:
    from oddspan.site.load import find_files

    if out.is_dir():
        raise UserError(f"{out} is a folder; name a file, such as {out / name}")
    for own, path in find_files(folder).items():
        if own != name and out.exists() and out.samefile(path):
            raise UserError(f"{out} is the site's {own}, and this writes a {name}")


def _heading(channel: "Channel", values_are: str = "") -> str:
    aside = ", ".join(filter(None, (channel.unit, values_are)))
    return f"\n{channel.name} ({aside})" if aside else f"\n{channel.name}"


def _fit_lines(fit: "Fit", site: "Site") -> Iterator[str]:
    import numpy as np

    def named(words: str, places: np.ndarray, figures: np.ndarray, form: str) -> list[str]:
        labels = {at: f"{site.names[fit.sensors[at]]} ({figures[at]:{form}})" for at in places.tolist()}
        return [f"{words}: {listed(list(labels), labels, NAMED)}."] if labels else []

    if unread := listed(fit.unread.tolist(), site.names, NAMED):
        yield f"Warning: nothing is known of these, which keep the baselines that they had: {unread}."
    if not len(fit.sensors):
        return
    if (cold := np.isnan(fit.lines.span_k)).all():
        yield f"{len(fit.sensors):,} with a zero only, as they have no temperatures."
    else:
        yield from _heat_lines(fit)
        if 2 * fit.sloped.sum() > (~cold).sum():
            groups = {
                "Given the median per_kelvin, as they spanned too few K": fit.borrowed,
                "Kept their per_kelvin, as they spanned too few K": ~cold & ~fit.sloped & ~fit.borrowed,
            }
        else:
            groups = {
                "Only these got a new per_kelvin, so check their thermometers, which spanned": fit.sloped
            }
        for words, chosen in groups.items():
            yield from named(words, np.flatnonzero(chosen), fit.lines.span_k, ".1f")
        if names := listed(fit.sensors[cold].tolist(), site.names, NAMED):
            yield f"Warning: these have no temperatures, and will stand out as the heat changes: {names}."
        lacking = np.flatnonzero((fit.per_kelvin != 0) & (fit.lines.lacking > LACKING_SHARE))
        yield from named(
            "Warning: readings without a temperature will be lost", lacking, fit.lines.lacking, ".0%"
        )
    yield from named("Fit badly, with their scatter", fit.misfits, fit.lines.scatter, ".3g")
    if names := listed(fit.still.tolist(), site.names, NAMED):
        yield f"Stood still while their twins moved, so they may be stuck: {names}."
    level = fit.level - np.median(fit.level)
    yield from named("Already stand out among their twins, by so much", fit.odd_levels, level, "+.4g")
    yield from named("Unlike their twins in per_kelvin", fit.odd_slopes, fit.per_kelvin, ".3g")
    if site.zeros(fit.sensors).any() or site.per_kelvin(fit.sensors).any():
        moved = np.argsort(-np.abs(fit.moves), kind="stable")[:MOVED]
        yield from named("The new baselines move values most at", moved, fit.moves, "+.3g")
    if passed := tuple(limit for limit in fit.channel.limits if limit.overshoot(0) > 0):
        yield (
            f"Warning: every sound gauge will now read about 0, which is beyond "
            f"{_limit_words(fit.channel, passed)}. Given a day of readings, `oddspan tune --out` replaces "
            "the limits that it wrote."
        )
    elif fit.channel.limits:
        yield "Its limits will apply to values with these baselines subtracted, so check them."


def _heat_lines(fit: "Fit") -> Iterator[str]:
    import numpy as np

    from oddspan.tuning.calibrate import GOOD_SPAN_K, LEAST_SPAN_K

    lines = fit.lines.where(warm := ~np.isnan(fit.lines.span_k))
    low, high = np.median([lines.low_c, lines.high_c], 1)
    slope = f"The median per_kelvin is {np.median(fit.per_kelvin[warm]):.3g}."
    yield f"{warm.sum():,} with temperatures, from {low:.1f} to {high:.1f} °C. {slope}"
    too_little = f"Warning: the temperatures spanned too little, {high - low:.1f} K,"
    again = f"Calibrate again once they span {GOOD_SPAN_K} K."
    if 2 * fit.sloped.sum() <= warm.sum():
        whose = f" for {warm.sum() - fit.sloped.sum():,} of them" * bool(fit.sloped.any())
        yield f"{too_little} so only the zeros were fitted{whose}: a slope needs {LEAST_SPAN_K} K. {again}"
        return
    # The scatter is about a gauge's own line, so it says nothing of another slope.
    scatter, raw_scatter = np.median([fit.lines.scatter[fit.sloped], fit.lines.raw_scatter[fit.sloped]], 1)
    whose = (
        "Their medians"
        if fit.sloped[warm].all()
        else f"The medians of the {fit.sloped.sum():,} that gave a slope"
    )
    yield f"{whose} scatter by {scatter:.2g} about the baselines, and by {raw_scatter:.3g} without."
    if high - low < GOOD_SPAN_K:
        yield f"{too_little} to trust the slopes in another season. {again}"
    elif scatter > max(raw_scatter / 2, fit.channel.resolution):
        yield "Warning: the temperatures explain little. Are they these gauges' own, and on the same clock?"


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
    from rich.console import Console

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
    with Console(stderr=True).status("Measuring distances") as status:
        site = load_site(folder)
        if out:
            _require_fit_for(out, folder, "site.toml")
        notices, record = site.check(), tuning.record_of(site)
        sample = tuning.sample_rounds(site, rounds)
        if sound := _sound_rounds(site, sound_from, sound_to, sample[-1]):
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
        print(_heading(channel, site.values_are[index]))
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
        _require_fit_for(out, folder, "site.toml")
    period = SavedPeriod(Results(source, token=token), site, start, end)
    advice = period.advice()
    print(f"Suggestions go by {period.words}, and by the rounds of that time.")
    print("Limits and the delay need every reading, so they stay as they are.")
    for index, own in enumerate(advice):
        print(
            _heading(site.channels[index], site.values_are[index]), *advice_lines(site, index, own), sep="\n"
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
        yield f"  Suggested limits, for {are} values: {_limit_words(channel, limits)}"
        if are != "compensated":
            yield "  If the seasons move these values, widen the limits by as much."
    written = advised.channels[index].limits
    if kept := tuple(each for each in channel.limits if each in written and each not in limits):
        yield f"  site.toml has {_limit_words(channel, kept)}, which --out keeps."
    if dropped := tuple(each for each in channel.limits if each not in written):
        cause = "their comments say that they were for other baselines"
        yield f"  --out drops {_limit_words(channel, dropped)}: {cause}."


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


def _limit_words(channel: "Channel", limits: "Limits") -> str:
    return ", ".join(f"{name} = {channel.in_units(steps)}" for name, steps in limits)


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
