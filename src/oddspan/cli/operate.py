"""Commands that change a running cluster's site, or plan works on it."""

import math
from datetime import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from oddspan.cli.client import Token
from oddspan.cli.text import printable
from oddspan.errors import UserError
from oddspan.words import first_few

if TYPE_CHECKING:
    from oddspan.api.models import Works

_NAMED = 3
Station = Annotated[str, typer.Argument(metavar="URL", help="Any station of the cluster.")]
Operator = Annotated[str | None, typer.Option(metavar="NAME", help="Who you are, unless your token says.")]
Between = Annotated[
    tuple[float, float] | None, typer.Option(metavar="LOW HIGH", help="The region's limits, in metres.")
]
To = Annotated[str, typer.Option(metavar="URL", help="Any station of the cluster.")]
Comment = Annotated[str, typer.Option(metavar="TEXT", help="Why. It is saved for everyone to see.")]


def revise(
    site: Annotated[Path, typer.Argument(help="The edited site's folder.")],
    to: To,
    comment: Comment = "",
    operator: Operator = None,
    yes: Annotated[bool, typer.Option("--yes", help="Save without asking.")] = False,
    token: Token = None,
) -> None:
    """Show how a site differs from the one that a cluster runs, and save it as the next revision."""
    from oddspan.remote import Remote
    from oddspan.site.alarming import warning_lines
    from oddspan.site.load import load_site

    # Asked first, as checking a large site leaves a colleague time to save a revision that this would undo.
    station = Remote(to, token)
    base = len(list(station.revisions())) - 1
    edited = load_site(site, live=True, lenient=True)
    files, notices = edited.files, edited.check()
    preview = station.preview(files)
    latest = f"revision {preview.base}" + (f" ({preview.comment})" if preview.comment else "")
    if not preview.changes:
        return _say(f"{site} does not differ from {latest}. Nothing was saved.")
    _say(f"{site} differs from {latest}:", *(f"  {change}" for change in preview.changes))
    _say(*(f"Note: {notice}" for notice in notices), *warning_lines([edited]))
    if not yes:
        typer.confirm(f"Save this as revision {preview.base + 1}?", abort=True)
    saved = station.revise(files, base if yes else preview.base, comment, operator)
    _say(f"Saved revision {saved.revision}. It takes effect within a few rounds.")


def plan_works(
    url: Station,
    sensors: Annotated[list[str] | None, typer.Argument(metavar="[SENSOR]...", help="By name.")] = None,
    x: Between = None,
    y: Between = None,
    z: Between = None,
    start: Annotated[
        str | None,
        typer.Option("--from", metavar="DATE", help="In ISO 8601 and UTC. Default: the next round."),
    ] = None,
    end: Annotated[
        str | None, typer.Option("--until", metavar="DATE", help="The last day, or a time.")
    ] = None,
    hours: Annotated[float | None, typer.Option(help="In place of --until.")] = None,
    operator: Operator = None,
    comment: Comment = "",
    token: Token = None,
) -> None:
    """Put sensors out of service for a set time, in which their absence raises no alarm."""
    from oddspan.remote import Remote
    from oddspan.results import moment

    if not all(map(math.isfinite, [hours or 0, *(x or ()), *(y or ()), *(z or ())])):
        raise UserError("hours and metres must be finite numbers")
    planned = Remote(url, token).plan_works(
        sensors=sensors,
        region={"x": x, "y": y, "z": z} if x or y or z else None,
        start=moment(start, time.min) if start else None,
        end=moment(end, time.max) if end else None,
        seconds=None if hours is None else hours * 3600,
        operator=operator,
        comment=comment,
    )
    _say(f"Saved {_line(planned)}")


def works(url: Station, token: Token = None) -> None:
    """List the works that are active or planned."""
    from oddspan.remote import Remote

    lines = [_line(each) for each in Remote(url, token).works() if each.state != "over"]
    _say(*lines or ["No works are active or planned."])


def end_works(
    url: Station,
    number: Annotated[int, typer.Argument(metavar="ID", help="As `oddspan works` lists it.")],
    operator: Operator = None,
    comment: Comment = "",
    token: Token = None,
) -> None:
    """End works early, or call them off."""
    from oddspan.remote import Remote

    _say(f"Saved {_line(Remote(url, token).end_works(id=number, operator=operator, comment=comment))}")


def _line(works: "Works") -> str:
    named = first_few(works.sensors.names, _NAMED, works.sensors.count)
    end = works.ended.time if works.ended else works.end
    period = f"from {works.start} until {end}" if works.start <= end else "called off"
    why = ": ".join(filter(None, [works.planned.operator, works.planned.comment]))
    return f"works {works.id}, {works.state}, {period}: {named}" + (f" ({why})" if why else "")


def _say(*lines: str) -> None:
    for line in lines:
        print(printable(line))
