"""The command that ends latched alarms."""

from typing import TYPE_CHECKING, Annotated

import typer

from oddspan.cli.client import Token
from oddspan.cli.operate import Comment, Operator, Station
from oddspan.cli.text import printable
from oddspan.errors import UserError

if TYPE_CHECKING:
    from oddspan.api.models import Alarm, Sample


def reset(
    url: Station,
    names: Annotated[
        list[str] | None, typer.Argument(metavar="[NAME]...", help="Sensors, or alarms' ids.")
    ] = None,
    every: Annotated[bool, typer.Option("--all", help="Every alarm whose value is back.")] = False,
    unknown: Annotated[
        bool, typer.Option("--unknown", help="With --all, also those of which that is not known.")
    ] = False,
    operator: Operator = None,
    comment: Comment = "",
    yes: Annotated[bool, typer.Option("--yes", help="Reset without asking.")] = False,
    token: Token = None,
) -> None:
    """Show the alarms that can be reset, with their values, and end those that you name."""
    from oddspan.remote import Remote

    if names and every:
        raise UserError("give either names or --all")
    if unknown and not every:
        raise UserError("--unknown goes with --all")
    station = Remote(url, token)
    seen = station.resettable()
    alarms = _named(seen.alarms, names) if names else sorted(seen.alarms, key=_gravity)
    if not alarms:
        return print("No alarm can be reset.")
    for alarm in alarms:
        print(printable(_line(alarm) + (f" [{alarm.back}: {alarm.back_reason}]" if alarm.back else "")))
    if not (names or every):
        return print("Nothing was reset. Name the sensors or the alarms that are sound, or give --all.")
    if every:
        alarms = _those_back(alarms, unknown)
    if not alarms:
        raise UserError("nothing was reset, as no value is known to be back")
    if not yes:
        typer.confirm(f"End {len(alarms):,} of the alarms, as shown above?", abort=True)
    left = set(station.reset(alarms, seen.round, notes=seen.notes, operator=operator, comment=comment))
    print(f"Reset {len(alarms) - len(left):,} of {len(alarms):,}.")
    if left:
        titles = ", ".join(_title(alarm) for alarm in alarms if alarm.id in left)
        raise UserError(f"these were listed again meanwhile, and stay active: {titles}")


def _those_back(alarms: list["Alarm"], or_unknown: bool) -> list["Alarm"]:
    """Says what it leaves out. A station of an earlier release does not say which are back."""
    unknown = [each for each in alarms if each.back in (None, "unknown")]
    if not_back := sum(each.back == "not back" for each in alarms):
        print(f"Not back, and left active: {not_back:,}. Name each that you have found sound.")
    if unknown and not or_unknown:
        print(f"Unknown, and left active: {len(unknown):,}. Name them, or add --unknown.")
    return [each for each in alarms if each.back == "back"] + unknown * or_unknown


def _gravity(alarm: "Alarm") -> tuple[int, float]:
    """Those that are back come last, and otherwise the furthest moved first."""
    values = alarm.values
    thresholds = abs(alarm.move or 0) / (values.latest.settings.threshold or 1) if values else 0
    return ("not back", "unknown", "back").index(alarm.back or "unknown"), -thresholds


def _named(alarms: list["Alarm"], names: list[str]) -> list["Alarm"]:
    """A sensor stands for its outlier's alarm, or else for each shared one whose sensors are all named."""
    known = {name: alarm for alarm in alarms for name in (_title(alarm), alarm.id)}
    found, rest = [known[name] for name in names if name in known], {*names} - known.keys()
    shared = [each for each in alarms if rest.intersection(each.sensors.names)]
    for alarm in shared:
        if len({*names}.intersection(alarm.sensors.names)) < alarm.sensors.count and alarm.id not in names:
            own = ", ".join(name for name in alarm.sensors.names if name in rest)
            raise UserError(
                f"the alarm {alarm.id} of {own} has {alarm.sensors.count:,} sensors, and ends only for all; "
                "name that id"
            )
    if unknown := [
        name for name in names if name in rest.difference(*(each.sensors.names for each in shared))
    ]:
        is_cut = any(each.sensors.count > len(each.sensors.names) for each in alarms)
        raise UserError(
            f"no alarm of {', '.join(unknown)} can be reset now{' by that name' if is_cut else ''}; "
            "without names, this lists all that can, with the ids of shared ones"
        )
    return list({each.id: each for each in (*found, *shared)}.values())


def _title(alarm: "Alarm") -> str:
    return alarm.place.name if alarm.place else alarm.id


def _line(alarm: "Alarm") -> str:
    title, values = _title(alarm), alarm.values
    if alarm.beyond and alarm.beyond.furthest:
        title += f" ({alarm.beyond.furthest.sensor}, of {alarm.sensors.count:,} in {alarm.channel})"
    for drift in alarm.drifts[:1]:
        title += f" ({drift.sensor}, of {alarm.sensors.count:,}): {drift.value:.12g} {drift.unit}".rstrip()
        title += f" on {drift.day}, where its past gives {drift.expected:.12g}"
    if values is None:
        return title

    def words(sample: "Sample | None") -> str:
        if sample is None:
            return "not saved"
        terms = (
            (name, getattr(sample, name), getattr(values.raised, name)) for name in ("zero", "per_kelvin")
        )
        others = ",".join(f" with {name} {now:g}, not {then:g}" for name, now, then in terms if now != then)
        return f"{sample.value:.12g} {sample.settings.unit}".strip() + f"{others} ({sample.time})"

    shown = {"before": values.before, "raised at": values.raised, "latest": values.latest}
    parts = [f"{label} {words(sample)}" for label, sample in shown.items()]
    if alarm.move is not None:
        parts.append(f"off by {alarm.move:+.12g}")
    return f"{title}: " + "; ".join(parts)
