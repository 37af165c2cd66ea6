"""Commands that look into a running mesh: `links`, `routes`, `missing` and `batteries`."""

import sys
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from oddspan.cli.client import Token
from oddspan.cli.operate import Station
from oddspan.cli.text import printable
from oddspan.errors import UserError

if TYPE_CHECKING:
    from oddspan.api.mesh import MeshSource

Sensor = Annotated[str | None, typer.Option(metavar="NAME", help="Only about this sensor or relay.")]
Gateway = Annotated[str | None, typer.Option(metavar="NAME", help="Only about this gateway's mesh.")]
Limit = Annotated[int, typer.Option(min=0, max=100_000, help="How many to list.")]
Json = Annotated[bool, typer.Option("--json", help="Print the station's whole answer as JSON.")]
_BASES = {"reported": "estimated from reports", "reckoned": "reckoned"}


def links(
    url: Station,
    sensor: Sensor = None,
    gateway: Gateway = None,
    limit: Limit = 20,
    out: Annotated[Path | None, typer.Option(help="Write every link, as a site's links.csv.")] = None,
    json: Json = False,
    token: Token = None,
) -> None:
    """Name the poor radio links or one sensor's links, or export all as they were measured."""
    from oddspan.remote import Remote

    if out:
        return _export(url, token, "links", out, bool(sensor or gateway or json))
    found = Remote(url, token).links(sensor=sensor, gateway=gateway, poor=sensor is None, limit=limit)
    if json:
        return _print_json(found)
    _print_sources(found.sources)
    print(
        f"Links: {found.count:,}; measured: {found.measured:,}; poor: {found.poor:,}. Of the poor ones, "
        f"in use: {found.poor_in_use:,}; at over twice their surveyed loss: {found.newly_poor:,}."
    )
    rows = [
        [
            each.a,
            each.b,
            *map(_percent, (each.loss, each.surveyed, each.a_to_b, each.b_to_a)),
            each.basis,
            "yes" if each.in_use else "no",
        ]
        for each in found.links
    ]
    headings = ["a", "b", "loss", "surveyed", "a to b", "b to a", "basis", "in use"]
    _print_table(headings, rows, found.poor if sensor is None else found.count)


def routes(
    url: Station, sensor: Sensor = None, gateway: Gateway = None, json: Json = False, token: Token = None
) -> None:
    """List each sensor's parent, or one sensor's way to its gateway."""
    from oddspan.remote import Remote

    found = Remote(url, token).routes(sensor=sensor, gateway=gateway)
    if json:
        return _print_json(found)
    _print_sources(found.sources)
    rows = [(each.sensor, each.parent, each.part, each.hops, _percent(each.loss)) for each in found.routes]
    _print_table(["sensor", "parent", "part", "hops", "loss"], rows, len(rows))
    if not rows:
        print("No route is known.")


def missing(
    url: Station,
    sensor: Sensor = None,
    gateway: Gateway = None,
    limit: Annotated[int, typer.Option(min=0, max=100_000, help="How many of each group to list.")] = 10,
    json: Json = False,
    token: Token = None,
) -> None:
    """Say what is known of the sensors and relays that the last round did not hear."""
    from oddspan.remote import Remote

    found = Remote(url, token).missing(sensor=sensor, gateway=gateway, limit=limit)
    if json:
        return _print_json(found)
    if found.round is None:
        print("No round has been saved yet.")
    elif not found.count:
        print(
            printable(
                f"Round {found.round} heard {sensor or 'every sensor'}{f' of {gateway}' if gateway else ''}."
            )
        )
    elif sensor is None:
        print(f"Missing in round {found.round}: {found.count:,}.\n")
    for group in found.groups:
        print(printable(group.summary))
        rows = [
            [
                each.place.name,
                ", ".join(f"{axis:g}" for axis in each.place.position),
                each.last_heard,
                each.parent,
                _percent(each.battery.left_share if each.battery else None),
            ]
            for each in group.sensors
        ]
        _print_table(["sensor", "x, y, z", "last heard", "through", "battery"], rows, group.count)
        print()


def batteries(
    url: Station,
    sensor: Sensor = None,
    gateway: Gateway = None,
    limit: Limit = 20,
    out: Annotated[Path | None, typer.Option(help="Write every battery to this .csv file.")] = None,
    json: Json = False,
    token: Token = None,
) -> None:
    """List the batteries that are due for a change first, or export all with their due dates."""
    from oddspan.remote import Remote

    if out:
        return _export(url, token, "batteries", out, bool(sensor or gateway or json))
    found = Remote(url, token).batteries(sensor=sensor, gateway=gateway, limit=limit)
    if json:
        return _print_json(found)
    if not found.count:
        return print("There are no batteries.")
    print(
        "A battery is due when a tenth is left. Dates err on the early side, most of all in the first weeks."
    )
    rows = [
        (
            each.sensor,
            each.due and each.due[:10],
            each.left_basis and f"{each.left_share:.1%} ({_BASES[each.left_basis]})",
            each.drain_basis and f"{each.drain_uc:,.0f} ({_BASES[each.drain_basis]})",
            each.reported,
            each.remark or "",
        )
        for each in found.batteries
    ]
    _print_table(
        ["sensor", "due at the earliest", "left, at least", "µC a round", "last report", ""],
        rows,
        found.count,
    )


def _export(
    url: str, token: str | None, what: Literal["links", "batteries"], out: Path, narrowed: bool
) -> None:
    from oddspan.cli.target import target
    from oddspan.remote import Remote

    if narrowed:
        raise UserError(f"--out writes all {what} as CSV, so it takes no --sensor, --gateway or --json")
    if out.suffix.lower() != ".csv":
        raise UserError(f"{out} must end in .csv")
    Remote(url, token).export(what, target(out, url))
    print(printable(f"Wrote {out}"), file=sys.stderr)


def _percent(share: float | None) -> str | None:
    return None if share is None else f"{share:.0%}"


def _print_json(answer: object) -> None:
    import json

    import msgspec

    print(json.dumps(msgspec.to_builtins(answer), separators=(",", ":")))


def _print_sources(sources: Iterable["MeshSource"]) -> None:
    for each in sources:
        facts = [
            "it is not answering" if each.answering is False else "",
            f"{each.served_by} serves its mesh" if each.served_by not in (None, each.gateway) else "",
            f"routes as of {each.as_of}" if each.as_of else "the stations have no routes from it",
            f"links probed at {each.census}" if each.census else "no link is measured",
        ]
        print(printable(f"Gateway {each.gateway}: {'; '.join(filter(None, facts))}."))


def _print_table(headings: Sequence[str], rows: Sequence[Sequence[object]], total: int) -> None:
    cells = [[printable("-" if cell is None else str(cell)) for cell in row] for row in (headings, *rows)]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    for row in cells if rows else ():
        print("  " + "  ".join(map(str.ljust, row, widths)).rstrip())
    if total > len(rows) > 0:
        print(f"  and {total - len(rows):,} more, which a greater --limit lists")
