"""Commands that read a cluster's rounds: `watch` and `export`."""

import sys
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from oddspan.cli.text import printable
from oddspan.errors import UserError

if TYPE_CHECKING:
    from oddspan.web.models import Round

Token = Annotated[str | None, typer.Option(envvar="ODDSPAN_TOKEN", help="The stations' token.")]
_NAMED = 5


class TableName(StrEnum):
    flags = "flags"
    rounds = "rounds"
    missing = "missing"


class Format(StrEnum):
    csv = "csv"
    jsonl = "jsonl"
    parquet = "parquet"


def watch(
    urls: Annotated[list[str], typer.Argument(metavar="URL...", help="The stations to follow.")],
    after: Annotated[
        int | None, typer.Option(min=-1, help="Begin after this round; -1 for all. Default: at the newest.")
    ] = None,
    count: Annotated[int | None, typer.Option(min=1, help="Stop after this many rounds.")] = None,
    json: Annotated[bool, typer.Option("--json", help="Print each round whole, as a line of JSON.")] = False,
    token: Token = None,
) -> None:
    """Print rounds as they are saved, moving to another station when one fails."""
    import json as jsons
    from itertools import islice

    import msgspec

    from oddspan.client import follow

    before: set[str] | None = None
    for round in islice(follow(urls, after=after, token=token), count):
        flagged = {outlier.sensor for channel in round.channels.values() for outlier in channel.threshold}
        if json:
            print(jsons.dumps(msgspec.to_builtins(round), separators=(",", ":")), flush=True)
        else:
            print(printable(_line(round, flagged if before is None else before)), flush=True)
        if round.status in ("complete", "partial"):
            before = flagged


def export(
    source: Annotated[str, typer.Argument(help="A station's URL, or the folder that `run` wrote.")],
    out: Annotated[Path, typer.Option(help="The file to write: .csv, .jsonl or .parquet.")],
    table: Annotated[
        TableName | None,
        typer.Option(
            help="A row for each flag, round or missing sensor. Default: flags; whole rounds in .jsonl."
        ),
    ] = None,
    format: Annotated[Format | None, typer.Option(help="Overrules the file's ending.")] = None,
    first: Annotated[int, typer.Option(min=0, help="The first round.")] = 0,
    last: Annotated[int | None, typer.Option(min=0, help="The last round.")] = None,
    token: Token = None,
) -> None:
    """Write saved rounds as CSV, JSON Lines or Parquet."""
    from itertools import islice

    import msgspec
    from rich.console import Console
    from rich.progress import track

    from oddspan import client
    from oddspan.web import export as files

    kind = format or out.suffix.lower().removeprefix(".")
    if kind not in list(Format):
        raise UserError(f"{out} must end in .csv, .jsonl or .parquet, or have a --format")
    if last is not None and last < first:
        raise UserError(f"--last {last} comes before --first {first}")
    if "://" in source:
        bodies = client.saved_rounds(source, first - 1, token)
    elif out.resolve() == Path(source, "rounds.jsonl").resolve():
        raise UserError(f"{out} is the file that would be read; choose another name")
    else:
        bodies = islice(client.stored_rounds(Path(source)), first, None)
    total = None if last is None else last - first + 1
    console = Console(stderr=True)
    shown = track(islice(bodies, total), "Exporting", total, console=console, disable=not console.is_terminal)
    rounds = map(client.decode_round, shown)
    name: files.Table = table.value if table else "flags"
    columns, rows = files.COLUMNS[name], files.rows(rounds, name)

    def write(path: Path) -> None:
        if kind == Format.jsonl:
            records = (dict(zip(columns, row, strict=True)) for row in rows) if table else rounds
            files.write_lines(path, map(msgspec.json.encode, records))
        else:
            (files.write_csv if kind == Format.csv else files.write_parquet)(path, columns, rows)

    files.write_whole(out, write)
    print(printable(f"Wrote {out}"), file=sys.stderr)


def _line(round: "Round", before: set[str]) -> str:
    parts = [f"round {round.round}", round.time, f"{round.status:<10}", f"{round.covered:,} covered"]
    for names, label in ((round.unreached, "unreached"), (round.no_reading, "without a reading")):
        if names:
            parts.append(f"{len(names):,} {label}")
    for name, channel in round.channels.items():
        if channel.too_few:
            parts.append(f"{name}: too few readings")
        elif round.status != "refused":
            new = [outlier.sensor for outlier in channel.threshold if outlier.sensor not in before]
            more = f" and {len(new) - _NAMED:,} more" if len(new) > _NAMED else ""
            part = f"{name}: {len(channel.threshold):,} beyond d"
            part += f" (new: {', '.join(new[:_NAMED])}{more})" if new else ""
            part += "".join(f", first {top.sensor} at {top.distance:g}" for top in channel.top[:1])
            parts.append(part)
    return "  ".join(parts + ([round.reason] if round.reason else []))
