"""What `calibrate` and `tune` share: the sound period, the file that they write, and words for a channel."""

import math
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from oddspan.errors import UserError

if TYPE_CHECKING:
    from oddspan.detect.limits import Limits
    from oddspan.settings.schema import Channel
    from oddspan.site.model import Site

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


def require_fit_for(out: Path, folder: Path, name: str) -> None:
    from oddspan.site.load import find_files

    if out.is_dir():
        raise UserError(f"{out} is a folder; name a file, such as {out / name}")
    for own, path in find_files(folder).items():
        if own != name and out.exists() and out.samefile(path):
            raise UserError(f"{out} is the site's {own}, and this writes a {name}")


def sound_rounds(site: "Site", start: str | None, end: str | None, last: int) -> range | None:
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


def heading(channel: "Channel", values_are: str = "") -> str:
    aside = ", ".join(filter(None, (channel.unit, values_are)))
    return f"\n{channel.name} ({aside})" if aside else f"\n{channel.name}"


def limit_words(channel: "Channel", limits: "Limits") -> str:
    return ", ".join(f"{name} = {channel.in_units(steps)}" for name, steps in limits)
