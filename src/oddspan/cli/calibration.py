"""The command that fits a site's baselines."""

from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Final

import typer

from oddspan.cli.client import Token
from oddspan.cli.fitting import Saved, SoundFrom, SoundTo, heading, limit_words, require_fit_for, sound_rounds
from oddspan.cli.progress import spinner
from oddspan.cli.sites import SiteFolder
from oddspan.cli.text import listed
from oddspan.errors import UserError

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray

    from oddspan.site.model import Site
    from oddspan.tuning.calibrate import Fit

NAMED: Final = 20
MOVED: Final = 3
LACKING_SHARE: Final = 0.05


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

    from oddspan.cli.archived import SavedPeriod, drifting, require_saved_units
    from oddspan.cli.learned import learned_lines
    from oddspan.readings.roster import Index
    from oddspan.results import Results
    from oddspan.site.load import load_site
    from oddspan.tuning import calibrate as calibration
    from oddspan.tuning.saved import calibrate_saved

    with spinner("Fitting baselines"):
        site = load_site(folder, live=bool(source), lenient=bool(source))
        if site.settings.bridge:
            raise UserError(
                f"{folder} is generated, and has no sensors.csv; set baselines = true in [bridge]"
            )
        require_fit_for(out, folder, "sensors.csv")
        names = Index((each.name for each in site.channels), "channel", "site.toml")
        try:
            channels = sorted(set(map(names.find, channel or names.numbers)))
        except LookupError as error:
            raise UserError(str(error)) from None
        notices = site.check()
        results = Results(source, token=token) if source else None
        revisions = results.revisions() if results and not (sound_from or sound_to) else []
        unsound = drifting(results, site) if results and revisions else np.zeros(0, np.int64)
        if results and revisions and (learned := learned_lines(results, site, channels)):
            require_saved_units(results, revisions[-1], site, channels)
            sensors, lines, basis = learned
            is_sound = ~np.isin(sensors, unsound)
            fits = calibration.fits_of(site, sensors[is_sound], lines.where(is_sound))
        elif results:
            period = SavedPeriod(results, site, sound_from, sound_to)
            fits, basis = (
                calibrate_saved(site, period.medians(channels, unsound)),
                f"Fitted to {period.words}.",
            )
        else:
            rounds = sound_rounds(site, sound_from, sound_to, site.rounds - 1) or range(site.rounds)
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
            raise UserError(f"there is nothing to go by in these channels. {' '.join(basis.splitlines())}")
        calibration.write_roster(site, fits, out)
    print(*(f"Note: {notice}" for notice in notices), basis, sep="\n")
    print("Whatever a gauge read then now counts as sound, so first look at any that is named below.")
    for fit in fits:
        print(heading(fit.channel), *(f"  {line}" for line in _fit_lines(fit, site)), sep="\n")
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
            f"{limit_words(fit.channel, passed)}. Given a day of readings, `oddspan tune --out` replaces "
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
