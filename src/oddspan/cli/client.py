"""Commands that read a cluster's rounds: `watch`, `export` and `report`."""

import sys
from collections.abc import Callable, Iterable
from enum import StrEnum
from operator import attrgetter, itemgetter
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, TypeVar, cast

import typer

from oddspan.cli.progress import bar, spinner
from oddspan.cli.text import printable
from oddspan.errors import UserError
from oddspan.words import first_few

if TYPE_CHECKING:
    from oddspan.api.models import Round

T = TypeVar("T")
Token = Annotated[str | None, typer.Option(envvar="ODDSPAN_TOKEN", help="Your token, or the cluster's.")]
Source = Annotated[
    str, typer.Argument(help="A station's URL or folder, a backup, or the folder that `run` wrote.")
]
Start = Annotated[
    str | None, typer.Option("--from", metavar="DATE", help="The first day or time, in ISO 8601 and UTC.")
]
End = Annotated[str | None, typer.Option("--to", metavar="DATE", help="The last day or time.")]
SiteFolder = Annotated[
    Path | None, typer.Option(help="The site's folder, for a store or backup that version 0.1.0 left.")
]
_NAMED = 5
_CHANNELS = 2
"""A line names every channel that has an outlier, and quiet ones only up to so many in all."""
_LAST_ROUND = 2**62
_EXACT = ("complete", "partial")
_OF_ROUNDS = ("flags", "rounds", "missing", "values")
_SHOWN_ROWS = 1000
_ROUND_OF_ROW = itemgetter(0)
_LOOK_BACK = 10
"""Rounds, for an exact one to compare the first with. Without one, every outlier is new."""


class TableName(StrEnum):
    flags = "flags"
    rounds = "rounds"
    missing = "missing"
    values = "values"
    events = "events"
    alarms = "alarms"
    revisions = "revisions"
    exceedances = "exceedances"
    members = "members"
    archive = "archive"


class ArchiveForm(StrEnum):
    long = "long"
    wide = "wide"
    gaps = "gaps"


class Format(StrEnum):
    csv = "csv"
    jsonl = "jsonl"
    parquet = "parquet"


def _of_archive(help: str, *names: str) -> Any:
    return typer.Option(*names, help=help, rich_help_panel="With --table archive")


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

    from oddspan.api.criteria import criteria_in
    from oddspan.client import follow, revision_at
    from oddspan.site.alarming import cannot_alarm

    def flagged_before(number: int) -> set[str]:
        earlier = (next(follow(urls, after=n - 1, token=token)) for n in range(number)[::-1][:_LOOK_BACK])
        return next((_flagged(each) for each in earlier if each.status in _EXACT), set())

    before: set[str] | None = None
    known, warned, without_d = None, list[str](), set[str]()
    for round in islice(follow(urls, after=after, token=token), count):
        if round.revision != known and (revision := revision_at(urls, round.revision, token)):
            warnings = cannot_alarm(criteria_in(revision, revision.channel_sensors).values())
            for warning in warnings:
                if warning not in warned:
                    print(printable(f"Warning: {warning}"), file=sys.stderr)
            known, warned = round.revision, warnings
            without_d = {each.name for each in revision.channels if each.threshold is None}
        if json:
            print(jsons.dumps(msgspec.to_builtins(round), separators=(",", ":")), flush=True)
            continue
        before = flagged_before(round.round) if before is None else before
        print(printable(_line(round, before, without_d)), flush=True)
        if round.status in _EXACT:
            before = _flagged(round)


def export(
    source: Source,
    out: Annotated[Path, typer.Option(help="The file to write: .csv, .jsonl or .parquet.")],
    table: Annotated[
        TableName | None,
        typer.Option(help="What each row is. Default: flags; whole rounds in .jsonl."),
    ] = None,
    format: Annotated[Format | None, typer.Option(help="Overrules the file's ending.")] = None,
    first: Annotated[int, typer.Option(min=0, max=_LAST_ROUND, help="The first round.")] = 0,
    last: Annotated[int | None, typer.Option(min=0, max=_LAST_ROUND, help="The last round.")] = None,
    late: Annotated[bool, typer.Option("--late", help="Write the late verdicts in place of rounds.")] = False,
    fed: Annotated[
        bool, typer.Option("--fed", help="Write the rounds of the fed channels beside a mesh.")
    ] = False,
    start: Start = None,
    end: End = None,
    sensor: Annotated[list[str] | None, _of_archive("Only this sensor. Repeat it for several.")] = None,
    channel: Annotated[str | None, _of_archive("Only this channel's sensors.")] = None,
    interval: Annotated[str, _of_archive("Medians over such as 1d, 1w, 1mo or 1y.")] = "4h",
    form: Annotated[ArchiveForm, _of_archive("Wide has a column for each sensor.")] = ArchiveForm.long,
    compensated: Annotated[bool, _of_archive("Subtract the sensors' baselines.", "--compensated")] = False,
    site: SiteFolder = None,
    token: Token = None,
) -> None:
    """Write saved rounds, values, alarm events, exceedances or the archive as CSV, JSON Lines or Parquet."""
    import msgspec

    from oddspan.api.archive import ArchiveQuery
    from oddspan.cli.target import target
    from oddspan.exports import tables
    from oddspan.results import Results, span_ms

    kind = format or out.suffix.lower().removeprefix(".")
    if kind not in list(Format):
        raise UserError(f"{out} must end in .csv, .jsonl or .parquet, or have a --format")
    if last is not None and last < first:
        raise UserError(f"--last {last} comes before --first {first}")
    if late and fed:
        raise UserError("--late has the late verdicts of both sides, so leave --fed out")
    if (late or fed) and table not in (None, *_OF_ROUNDS):
        raise UserError(
            f"--{'late' if late else 'fed'} goes with the tables flags, rounds, missing and values"
        )
    if (late or fed) and (first or last is not None):
        which = "late verdicts" if late else "fed rounds"
        raise UserError(f"{which} have no round's number: choose among them with --from and --to")
    period = span_ms(start, end)
    query = ArchiveQuery(tuple(sensor or ()), channel, *period, interval, form.value, compensated)
    if table is not TableName.archive and query != ArchiveQuery((), None, *period):
        raise UserError("--sensor, --channel, --interval, --form and --compensated go with --table archive")
    if table is TableName.archive and (first or last is not None):
        raise UserError("medians have no round's number: choose among them with --from and --to")
    file = target(out, source)
    results = Results(source, token=token, site=site)
    if table is TableName.archive:
        parts = results.archive_parts(query)
        with bar("Exporting"):
            tables.write_whole(file, lambda path: tables.write_frames(path, parts, kind))
        return print(printable(f"Wrote {out}"), file=sys.stderr)
    wanted = results.select(first, last, start, end)
    numbers = range(first, sys.maxsize if last is None else last + 1)
    name = cast(tables.Table, table.value if table else "flags")
    columns = tables.COLUMNS[name]

    def shown(items: Iterable[T], round_of: Callable[[Any], int] = _ROUND_OF_ROW) -> Iterable[T]:
        """The tables that grow with every round begin with its number."""
        for count, item in enumerate(items):
            if not count % _SHOWN_ROWS and name in _OF_ROUNDS and wanted and not (late or fed):
                show(round_of(item) - wanted.start, wanted.stop - wanted.start)
            yield item

    def rows() -> Iterable[tables.Row]:
        if late or fed:
            return (results.late_rows if late else results.fed_rows)(name, start, end)
        return results.rows(name, wanted if start or end else numbers)

    def write(path: Path) -> None:
        if kind != Format.jsonl:
            writer = tables.write_csv if kind == Format.csv else tables.write_parquet
            writer(path, columns, shown(rows()))
        elif table:
            records = (dict(zip(columns, row, strict=True)) for row in shown(rows()))
            tables.write_lines(path, map(msgspec.json.encode, records))
        else:
            whole = (
                (results.late if late else results.fed)(start, end) if late or fed else results.rounds(wanted)
            )
            tables.write_lines(path, map(msgspec.json.encode, shown(whole, attrgetter("round"))))

    with bar("Exporting") as show:
        tables.write_whole(file, write)
    print(printable(f"Wrote {out}"), file=sys.stderr)
    if not late and name not in ("values", *tables.OF_EXCEEDANCES) and next(results.late(start, end), None):
        print("The log also holds late verdicts, which --late writes.", file=sys.stderr)
    if not (late or fed) and name in ("flags", "rounds", "missing") and next(results.fed(start, end), None):
        print("These are the mesh's rounds. --fed writes those of the fed channels.", file=sys.stderr)


def report(
    source: Source,
    out: Annotated[Path, typer.Option(help="The .html file to write.")],
    start: Start = None,
    end: End = None,
    site: SiteFolder = None,
    token: Token = None,
) -> None:
    """Write one page for the owner: alarms and trends, exceedances, availability, coverage, revisions."""
    from oddspan.cli.target import target
    from oddspan.exports.tables import write_whole
    from oddspan.report import page
    from oddspan.results import Results

    if out.suffix.lower() not in (".html", ".htm"):
        raise UserError(f"{out} must end in .html")
    file = target(out, source)
    results = Results(source, token=token, site=site)
    with spinner("Writing the report"):
        write_whole(file, lambda path: path.write_text(page.report(results, start, end), "utf-8"))
    print(printable(f"Wrote {out}"), file=sys.stderr)


def _flagged(round: "Round") -> set[str]:
    return {outlier.sensor for channel in round.channels.values() for outlier in channel.threshold}


def _line(round: "Round", before: set[str], without_d: set[str]) -> str:
    parts = [f"round {round.round}", round.time, f"{round.status:<10}", f"{round.covered:,} covered"]
    lacking = {"unreached": round.unreached, "without a reading": round.no_reading}
    for label, names in (lacking | {"of the relays lost": round.lost_relays}).items():
        if names:
            parts.append(f"{len(names):,} {label}")
    quiet = [name for name, channel in round.channels.items() if not (channel.threshold or channel.too_few)]
    unsaid = quiet[max(0, _CHANNELS - len(round.channels) + len(quiet)) :]
    for name, channel in round.channels.items():
        if name in unsaid:
            continue
        if channel.too_few:
            parts.append(f"{name}: too few readings")
        elif round.status != "refused":
            new = [outlier.sensor for outlier in channel.threshold if outlier.sensor not in before]
            found = "no threshold" if name in without_d else f"{len(channel.threshold):,} beyond d"
            part = f"{name}: {found}"
            part += f" (new: {first_few(new, _NAMED)})" if new else ""
            part += "".join(f", first {top.sensor} at {top.distance:g}" for top in channel.top[:1])
            parts.append(part)
    for name, channel in round.channels.items():
        parts += [f"{name}: {len(breach.sensors):,} beyond {breach.limit}" for breach in channel.beyond]
    if unsaid and round.status != "refused":
        parts.append(f"{len(unsaid)} more with none beyond d")
    return "  ".join(parts + ([round.reason] if round.reason else []))
