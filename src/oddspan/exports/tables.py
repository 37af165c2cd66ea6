"""Rounds, values, events and alarms as tables and files."""

import csv
import re
from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import lru_cache
from itertools import chain, filterfalse, islice
from pathlib import Path
from typing import TYPE_CHECKING, Final, Literal

from oddspan.api.exceedances import Exceedance
from oddspan.api.models import Alarm, Change, Event, Revision, Round, RoundValues, Verdict
from oddspan.detect.limits import LIMIT_NAMES
from oddspan.errors import UserError
from oddspan.runtime.files import written_whole

if TYPE_CHECKING:
    import polars as pl

Table = Literal[
    "flags", "rounds", "missing", "values", "events", "alarms", "revisions", "exceedances", "members"
]
Row = tuple[str | int | float | None, ...]

_ROUND: Final[dict[str, type]] = {"round": int, "time": str, "status": str}
_SUBJECT: Final[dict[str, type]] = {"kind": str, "severity": int, "sensors": int, "sensor": str}
_SUBJECT.update(channel=str, value=float, distance=float, unit=str, threshold=float, reason=str)
_LATEST: Final[dict[str, type]] = {"latest_value": float, "uncertain": bool, "latest_unit": str}
_BEYOND: Final[dict[str, type]] = {"limits": str, "furthest": str}
_MEANING: Final[dict[str, type]] = {"values_are": str}
_EXCEEDANCE: Final[dict[str, type]] = {"round": int, "time": str, "channel": str, "limit": str}
COLUMNS: Final[dict[Table, dict[str, type]]] = {
    "flags": _ROUND
    | {"channel": str, "query": str, "rank": int, "sensor": str}
    | {"value": float, "distance": float, "certain": bool}
    | _MEANING,
    "rounds": _ROUND
    | {"reason": str, "decided_after_s": float, "covered": int, "unreached": int, "no_reading": int}
    | {"outliers": int, "digest": str, "clock": int, "tick": int},
    "missing": _ROUND | {"sensor": str, "why": str},
    "values": {"round": int, "time": str, "channel": str, "sensor": str, "value": float, "distance": float}
    | _MEANING,
    "events": {"number": int, "round": int, "time": str, "change": str, "alarm": str}
    | _SUBJECT
    | {"escalated": bool, "shelved": bool, "operator": str, "comment": str}
    | _LATEST
    | _BEYOND
    | _MEANING,
    "alarms": {"alarm": str, "round": int, "time": str, "state": str, "cleared_round": int}
    | _SUBJECT
    | _LATEST
    | _BEYOND
    | {"latest_time": str, "resettable": bool}
    | _MEANING,
    "revisions": {"revision": int, "round": int, "time": str, "changes": str, "comment": str, "channel": str}
    | {"unit": str, "resolution": float, "k": int, "threshold": float, "top": int}
    | {"operator": str, "ended_alarms": str}
    | dict.fromkeys(LIMIT_NAMES, float)
    | _MEANING,
    "exceedances": _EXCEEDANCE
    | {"last_time": str, "limit_value": float, "peak": float, "unit": str, "peak_sensor": str}
    | {"peak_time": str, "sensors": int, "members": str}
    | _MEANING
    | {"limit_time": str, "limit_last_time": str},
    "members": _EXCEEDANCE | {"sensor": str},
}
OF_EXCEEDANCES: Final = "exceedances", "members"
_NAMED_MEMBERS: Final = 100
"""In one cell, as a spreadsheet's holds only so much. The table `members` has them all."""
_MONTH: Final = (
    "jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?"
    "|(nov|dec)(ember)?"
)
_CONVERTED: Final = re.compile(
    rf"(?!(0|[1-9][0-9]{{0,10}})$)(?=.*\d)([\d\s.,:/%$€£()-]|(?<=\d)e[+-]?(?=\d)|{_MONTH}|[ap]m$)+|true|false",
    re.IGNORECASE,
)
"""Such as 0012, 1.10, 3E5, 1-2 or MAR1. A plain whole number is shown as it is written, up to 11 digits."""
_PART_ROWS: Final = 200_000
_KNOWN_TEXTS: Final = 65_536
"""Most cells repeat a name or a time, and to check each anew took a third of an export."""


class Meanings:
    """Each channel's `values_are`. None where these revisions do not say."""

    def __init__(self, revisions: Sequence[Revision] = ()) -> None:
        self._known = {
            (each.revision, own.name): own.values_are for each in revisions for own in each.channels
        }
        self._starts = [(each.round, each.revision) for each in revisions if each.round is not None]

    def under(self, revision: int | None, channel: str) -> str | None:
        return None if revision is None else self._known.get((revision, channel))

    def revision_of(self, round: int) -> int | None:
        begun = bisect_right(self._starts, round, key=lambda start: start[0])
        return self._starts[begun - 1][1] if begun else None


def rows(rounds: Iterable[Round], table: Table, meanings: Meanings) -> Iterator[Row]:
    for each in rounds:
        head = (each.round, each.time, each.status)
        if table == "rounds":
            outliers = sum(len(channel.threshold) for channel in each.channels.values())
            coverage = (each.covered, len(each.unreached), len(each.no_reading))
            identity = (each.digest, each.clock, each.tick)
            yield (*head, each.reason, each.decided_after_s, *coverage, outliers, *identity)
        elif table == "missing":
            yield from ((*head, sensor, "unreached") for sensor in each.unreached)
            yield from ((*head, sensor, "no_reading") for sensor in each.no_reading)
            yield from ((*head, sensor, "lost_relay") for sensor in each.lost_relays)
        else:
            for name, channel in each.channels.items():
                are = meanings.under(each.revision, name)
                yield from ((*head, name, *flag, are) for flag in _flags(channel))


def _flags(verdict: Verdict) -> Iterator[Row]:
    for rank, odd in enumerate(verdict.threshold, 1):
        yield "threshold", rank, odd.sensor, odd.value, odd.distance, odd.certain
    for rank, top in enumerate(verdict.top, 1):
        yield "top", rank, top.sensor, top.value, top.distance, None
    for breach in verdict.beyond:
        for rank, far in enumerate(breach.furthest, 1):
            yield breach.limit, rank, far.sensor, far.value, None, None
        valued = {far.sensor for far in breach.furthest}
        for sensor in filterfalse(valued.__contains__, breach.sensors):
            yield breach.limit, None, sensor, None, None, None


def value_rows(rounds: Iterable[RoundValues], meanings: Meanings) -> Iterator[Row]:
    for each in rounds:
        revision = meanings.revision_of(each.round) if each.revision is None else each.revision
        for name, channel in each.channels.items():
            are = meanings.under(revision, name)
            for columns in zip(channel.sensors, channel.values, channel.distances, strict=True):
                yield each.round, each.time, name, *columns, are


def first_value_rows(late: Iterable[RoundValues], meanings: Meanings, lasts: dict[str, int]) -> Iterator[Row]:
    """Without repeated readings. `lasts` has the number of each time's last verdict."""
    seen: dict[str, set[Row]] = {}
    for each in late:
        known = seen.pop(each.time, set())
        rows = [row for row in value_rows([each], meanings) if row[3:5] not in known]
        if each.round < lasts[each.time]:
            seen[each.time] = known.union(row[3:5] for row in rows)
        yield from rows


def event_row(event: Event) -> Row:
    head = event.number, event.round, event.time, event.change, event.alarm
    action = event.escalated, event.shelved, event.operator, event.comment
    return *head, *_subject(event), *action, *_latest(event), *_beyond(event), _meaning(event)


def alarm_row(alarm: Alarm) -> Row:
    head = alarm.id, alarm.raised_round, alarm.raised, alarm.state, alarm.cleared_round
    latest_time = alarm.values.latest.time if alarm.values else None
    return (
        *head,
        *_subject(alarm),
        *_latest(alarm),
        *_beyond(alarm),
        latest_time,
        alarm.resettable,
        _meaning(alarm),
    )


def revision_rows(revisions: Iterable[Revision]) -> Iterator[Row]:
    for each in revisions:
        head = each.revision, each.round, each.time, "; ".join(each.changes), each.comment
        ended = None if each.ended_alarms is None else " ".join(each.ended_alarms)
        for channel in each.channels:
            query = channel.name, channel.unit, channel.resolution, channel.k, channel.threshold, channel.top
            yield (
                *head,
                *query,
                each.operator,
                ended,
                *map(channel.limits.get, LIMIT_NAMES),
                channel.values_are,
            )


def exceedance_rows(exceedances: Iterable[Exceedance], table: Table) -> Iterator[Row]:
    for each in exceedances:
        head, settings, peak = (each.round, each.time, each.channel, each.limit), each.settings, each.peak
        if table == "members":
            yield from ((*head, sensor) for sensor in each.members)
            continue
        value, sensor, time = (peak.value, peak.sensor, peak.time) if peak else (None, None, None)
        extent = each.last_time, settings.limits.get(each.limit), value, settings.unit, sensor, time
        members = each.sensors, "; ".join(each.members[:_NAMED_MEMBERS])
        yield *head, *extent, *members, settings.values_are, each.limit_time, each.limit_last_time


def _meaning(of: Alarm | Change) -> str | None:
    return of.settings.values_are if of.settings else None


def _latest(of: Alarm | Change) -> Row:
    return of.value, of.uncertain, of.value_settings.unit if of.value_settings else None


def _beyond(of: Alarm | Change) -> Row:
    if of.beyond is None:
        return None, of.drifts[0].sensor if of.drifts else None
    return " ".join(of.beyond.sensors), of.beyond.furthest.sensor if of.beyond.furthest else None


def _subject(of: Alarm | Change) -> Row:
    sensor = of.sensors.names[0] if of.sensors.count == 1 else None
    shown = of.beyond.furthest if of.beyond else of.reading
    reading = shown.value if shown else None, of.reading.distance if of.reading else None
    threshold = of.settings.threshold if of.settings and of.reading else None
    settings = of.settings.unit if of.settings else None, threshold
    for drift in of.drifts[:1]:
        reading, settings = (
            (drift.value, round(abs(drift.value - drift.expected), 11)),
            (drift.unit, drift.allowed),
        )
    return of.kind, of.severity, of.sensors.count, sensor, of.channel, *reading, *settings, of.reason


def frame(columns: dict[str, type], table: list[Row]) -> "pl.DataFrame":
    import polars as pl

    text = pl.DataFrame(table, schema=columns, orient="row")
    return text.with_columns(pl.col("^(.+_)?time$").str.to_datetime("%+", time_zone="UTC"))


def write_whole(path: Path, write: Callable[[Path], object]) -> None:
    """An export that fails leaves no part of a file, and spares an older one."""
    try:
        path.parent.stat()  # A mistyped folder is not made.
        with written_whole(path) as draft:
            write(draft)
    except OSError as error:
        raise UserError(f"cannot write {path}: {error.strerror or error}") from None


def write_lines(path: Path, lines: Iterable[bytes]) -> None:
    with path.open("wb") as out:
        out.writelines(line + b"\n" for line in lines)


def write_csv(path: Path, columns: dict[str, type], table: Iterable[Row]) -> None:
    # Without the byte-order mark, Excel misreads names that are not ASCII. Text is quoted so that it stays
    # one cell in a spreadsheet that also splits at semicolons.
    with path.open("w", encoding="utf-8-sig", newline="") as out:
        writer = csv.writer(out, quoting=csv.QUOTE_NONNUMERIC)
        writer.writerow(columns)
        writer.writerows([inert(cell) if isinstance(cell, str) else cell for cell in row] for row in table)


def write_parquet(path: Path, columns: dict[str, type], table: Iterable[Row]) -> None:
    from oddspan.readings.parts import write_parts

    remaining = iter(table)
    batches = iter(lambda: list(islice(remaining, _PART_ROWS)), [])
    write_parts(path, (frame(columns, batch) for batch in chain([next(batches, [])], batches)))


def write_frames(path: Path, parts: Iterable["pl.DataFrame"], format: str) -> None:
    """As the other writers do, for the archive's millions of rows. There must be at least one part."""
    from oddspan.archive.query import with_text_times
    from oddspan.readings.parts import write_parts

    if format == "parquet":
        return write_parts(path, parts)
    with path.open("w", encoding="utf-8-sig" if format == "csv" else "utf-8", newline="") as out:
        for number, part in enumerate(parts):
            part = with_text_times(part)
            if format == "jsonl":
                out.write(part.write_ndjson())
                continue
            if number == 0:
                csv.writer(out, quoting=csv.QUOTE_NONNUMERIC).writerow(map(inert, part.columns))
            if "sensor" in part.columns and not part["sensor"].dtype.is_float():
                names = part["sensor"].unique().to_list()
                part = part.with_columns(
                    part["sensor"].replace({x: y for x in names if (y := inert(x)) != x})
                )
            out.write(part.write_csv(include_header=False, quote_style="non_numeric", line_terminator="\r\n"))


@lru_cache(_KNOWN_TEXTS)
def inert(text: str) -> str:
    """Even in quotes, a spreadsheet runs what begins like a formula, and converts numbers and dates."""
    runs = text.lstrip().startswith(tuple("=+-@＝＋－＠")) or text.startswith(("\t", "\r"))
    return f"'{text}" if runs or _CONVERTED.fullmatch(text) else text
