"""The labels that a file gives its values. None is converted, so a channel must have only one unit."""

import re
import unicodedata
from collections.abc import Callable, Iterable, Sequence
from functools import lru_cache
from pathlib import Path
from typing import Final, TypeVar

from oddspan.errors import UserError
from oddspan.settings.schema import Channel, ReadingsSettings, how_to_add

Sensor = TypeVar("Sensor", int, str)

_SPELLINGS: Final = (
    r"(μ|u|micro)(ε|e|str|strains?|m/m|in/in)",
    r"(m|milli)(ε|strains?|m/m)",
    r"ε|m/m|mm/mm|in/in",
    r"[μu]m|microns?",
    r"in|inch(es)?",
    r"mpa|n/mm2",
    r"kpa|kn/m2",
    r"hpa|mbar",
    r"kips?",
    *(f"[μu]{each}" for each in ("v", "v/v", "rad", "m/s")),
    r"(°|deg)c",
    r"(°|deg)f",
    r"°|deg(rees?)?",
)
"""Each is one unit."""
_SYMBOL: Final = re.compile(r"[mck]?(m|m/s2?|g|n|pa|bar|v|v/v|hz|rad)|μg|ft|gpa|psi|ksi|lbf|mdeg")
_MAY_BE_A_PLACE: Final = re.compile("[a-z]|in|ft", re.I)
_FIGURE: Final = re.compile(r"^\W*\d|\d\d")
"""As in a head's row of dates or counts."""
_OTHER_SCALE: Final = re.compile(r"[\W_]*((°|º|deg(rees?)?)?[\W_]*(f|k|℉)|fahrenheit|kelvin)[\W_]*", re.I)


def _bare(label: str) -> str:
    text = re.sub(r"m ?s\^?[-\u2212]2", "m/s2", unicodedata.normalize("NFKC", label))
    return re.sub(r"[\s_^()\[\]-]", "", text.casefold())


@lru_cache(1 << 10)
def unit_of(label: str) -> str | None:
    """None for a label that may be another spelling, or no unit at all, as in `H1 (north)`."""
    text = _bare(label)
    symbol = text if _SYMBOL.fullmatch(text) else None
    return next((each for each in _SPELLINGS if re.fullmatch(each, text)), symbol)


def differ(label: str, other: str) -> bool:
    """Whether they are known to. A bare degree may be of either scale."""
    units = {unit_of(label), unit_of(other)} - {None}
    return len(units) > 1 and all(units != {unit_of("°"), unit_of(scale)} for scale in ("°C", "°F"))


def is_other_than_celsius(label: str) -> bool:
    """Whether it is known to be. A bare degree is not."""
    return unit_of(label) not in (None, unit_of("°C"), unit_of("°")) or bool(_OTHER_SCALE.fullmatch(label))


def units_among(labels: Iterable[str], stated: ReadingsSettings) -> list[str]:
    """Of all that a head says of one column: whatever is known to be a unit, or else what may be one.

    A single letter, `in` or `ft` counts only if nothing else is a unit, as it more often names a place.
    """
    own = [label for label in labels if label and label not in (stated.ignore_units or ())]
    known = [*filter(unit_of, own)]
    sure = [each for each in known if each[1:] and not _MAY_BE_A_PLACE.fullmatch(each)]
    return sure or known or [*filter(_OTHER_SCALE.fullmatch, own)] or own[:1]


def known_units(
    labels: Sequence[tuple[Sensor, str]], channel_of: Callable[[Sensor], int], stated: ReadingsSettings
) -> dict[str, list[Sensor]]:
    """The sensors of each label that is a unit. Beside one that is none, `N` and `in` are places."""
    labels = [each for each in labels if each[1] not in (stated.ignore_units or ())]
    with_places = {channel_of(n) for n, label in labels if label and not unit_of(label)}
    units: dict[str, list[Sensor]] = {}
    for sensor, label in labels:
        if unit_of(label) and not (_MAY_BE_A_PLACE.fullmatch(label) and channel_of(sensor) in with_places):
            units.setdefault(label, []).append(sensor)
    return units


def beside_units(
    labels: Sequence[tuple[int, str]], channel_of: Callable[[int], int], stated: ReadingsSettings
) -> dict[str, list[int]]:
    with_units = {channel_of(n) for own in known_units(labels, channel_of, stated).values() for n in own}
    found: dict[str, list[int]] = {}
    for sensor, label in labels:
        is_unknown = _bare(label) and not unit_of(label) and label not in (stated.ignore_units or ())
        if is_unknown and channel_of(sensor) in with_units:
            found.setdefault(label, []).append(sensor)
    return found


def common_labels(
    labels: Sequence[tuple[int, str]], heard: Iterable[int], channel_of: Callable[[int], int]
) -> dict[str, list[int]]:
    """The sensors of each label that a whole channel has. It tells none apart, so it may be a rare unit."""
    channels: dict[int, set[str]] = {}
    labelled = {sensor for sensor, _ in labels}
    for sensor, label in [*labels, *((each, "") for each in heard if each not in labelled)]:
        channels.setdefault(channel_of(sensor), set()).add(label)
    common: dict[str, list[int]] = {}
    for sensor, label in labels:
        if label and len(channels[channel_of(sensor)]) == 1 and not _FIGURE.search(label):
            common.setdefault(label, []).append(sensor)
    return common


def _may_differ(label: str, other: str) -> bool:
    """Unless they are known to be one unit. Letter case says nothing, except in mN and MN."""
    if {label, other} == {"mN", "MN"}:
        return True
    return differ(label, other) if unit_of(label) and unit_of(other) else _bare(label) != _bare(other)


def heading_fault(labelled: Iterable[tuple[str, str, Channel]], stated: ReadingsSettings) -> str | None:
    """Takes each sensor with the label in its heading. One that is no unit may be part of another's name."""
    unknown = {
        label: name
        for name, label, channel in labelled
        if not unit_of(label) and _bare(label) not in ("", _bare(channel.unit))
    }
    for label, name in unknown.items():
        return (
            f"the readings file's heading for {name} also says {label!r}, which is no known unit, so the"
            " column may be another sensor's; if it is, list its heading in ignore; if that is the unit, give"
            f" it to the channel; if it is only a label, {how_to_add(stated, ignore_units=[*unknown])}"
        )
    return None


def baseline_fault(name: str, kind: str) -> str:
    return (
        f"the readings file says that its values of {name} are {kind} already, so its baseline would be"
        " subtracted twice; play the raw readings, or empty zero and per_kelvin in sensors.csv"
    )


def unit_fault(channel: Channel, label: str, stated: ReadingsSettings, last: str = "") -> str | None:
    """Why a file cannot have that label. The `last` file's counts if the channel has no unit."""
    unit, verb = (channel.unit, "is") if channel.unit else (last, "has been")
    if not (unit and _may_differ(label, unit)):
        return None
    return (
        f"the readings file gives channel {channel.name} in {label}, but it {verb} in {unit}, and no unit is"
        " converted; convert the file, or give the channel this unit, with settings and baselines to match;"
        f" if only the label is wrong, {how_to_add(stated, ignore_units=[label])}"
    )


def require_one_unit(
    path: Path, labels: Iterable[tuple[str, str, str]], stated: ReadingsSettings
) -> list[str]:
    """Takes a channel, a sensor and its label. Returns notices of labels that are not known to differ."""
    channels: dict[str, dict[str, str]] = {}
    for channel, sensor, label in labels:
        if label and label not in (stated.ignore_units or ()):
            channels.setdefault(channel, {}).setdefault(label, f"{sensor} in {label}")
    notices = []
    for channel, examples in channels.items():
        cause = f"channel {channel} compares different units, and none is converted"
        if len(units := [*{unit_of(label): label for label in examples if unit_of(label)}.values()]) > 1:
            both = " and ".join(examples[label] for label in units[:2])
            cure = f"if only the label is wrong, {how_to_add(stated, ignore_units=units[1:])}"
            raise UserError(f"{path}: {cause}: {both}; convert one, or give it its own channel; {cure}")
        if len({unit_of(label) or label for label in examples}) > 1:
            notices.append(f"{cause}: {', '.join([*examples.values()][:3])}")
    return notices
