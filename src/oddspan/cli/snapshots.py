"""The command that takes a snapshot."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from oddspan.cli.client import Token
from oddspan.cli.operate import Comment, Operator
from oddspan.cli.progress import bar
from oddspan.cli.text import printable
from oddspan.errors import UserError

if TYPE_CHECKING:
    from oddspan.api.fetched import Snapshot

_NAMED = 3


def snapshot(
    url: Annotated[str, typer.Option("--from", metavar="URL", help="Any station of the cluster.")],
    out: Annotated[Path, typer.Option(metavar="FILE.csv", help="Where to write the readings.")],
    round: Annotated[
        int | None, typer.Option(min=0, metavar="N", help="One of the last two hours. Default: the newest.")
    ] = None,
    near: Annotated[
        str | None, typer.Option(metavar="SENSOR", help="On a site of over 60,000 sensors, the part to show.")
    ] = None,
    operator: Operator = None,
    comment: Comment = "",
    token: Token = None,
) -> None:
    """Fetch every sensor's reading of a recent round, or write out a snapshot that is saved."""
    from oddspan.cli.target import target
    from oddspan.exports.snapshot_table import as_csv
    from oddspan.remote import Remote
    from oddspan.runtime.files import written_whole

    if out.suffix.lower() != ".csv":
        raise UserError(f"a snapshot is written as CSV, so {out} must end in .csv")
    station = Remote(url, token)
    with written_whole(target(out, url)) as scratch:
        asked = station.take_snapshot(round, near=near, operator=operator, comment=comment)
        if asked.state == "fetching":
            print(f"Fetching round {asked.round}. The cluster goes on if you stop this.", file=sys.stderr)
        with bar("Sensors") as show:
            taken = station.await_snapshot(
                asked.round, lambda now: show(now.sensors - now.pending, now.sensors)
            )
        scratch.write_bytes(as_csv(taken))
    for line in _summary(taken, out):
        print(printable(line))
    if taken.state == "fetching":
        raise UserError("the cluster is saving no rounds, so the snapshot is unfinished")


def _summary(taken: "Snapshot", out: Path) -> list[str]:
    lines = [
        f"Wrote {out}: {taken.values:,} of {taken.sensors:,} readings of round {taken.round}, {taken.time}."
    ]
    if taken.recovered:
        lines.append(f"  {taken.recovered:,} recovered from sensors that were unreached in that round")
    for lack in taken.lacking:
        names = [each.sensor for each in taken.readings if each.reason == lack.reason][:_NAMED]
        lines.append(f"  {lack.count:,} {lack.why} ({', '.join(names)}{', …' * (lack.count > _NAMED)})")
    if taken.state != "done":
        lines.append(f"Run this again with --round {taken.round} for those that come later.")
    return lines
