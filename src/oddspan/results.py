"""The Python interface to what has been saved: by a run, at a station, in its store or in a backup."""

import os
import subprocess
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, replace
from datetime import UTC, date, datetime, time, timedelta
from itertools import groupby, islice, takewhile
from pathlib import Path
from typing import TYPE_CHECKING, Final, Literal

from oddspan.api.archive import ArchiveQuery, Form
from oddspan.api.exceedances import Exceedance
from oddspan.api.fetched import FetchedHistory, Snapshot
from oddspan.api.intervals import seconds
from oddspan.api.iso import parsed
from oddspan.api.models import (
    Alarm,
    Event,
    Histograms,
    Layout,
    Overview,
    Revision,
    Round,
    RoundsOutline,
    RoundValues,
    SensorValue,
    Status,
)
from oddspan.api.periods import EVER_MS, NEVER_MS, PeriodRounds, Rounds, Stretches, joined, parts_of
from oddspan.api.served import decode
from oddspan.api.times import unix_ms
from oddspan.client import StationSource
from oddspan.errors import UserError
from oddspan.exceedances.from_rounds import exceedances_of
from oddspan.exports import tables
from oddspan.exports.sources import RUN_FILES, ResultSource, RoundsOnlySource, run_source
from oddspan.exports.stored import StoreSource
from oddspan.log import database
from oddspan.log.reader import StoreReader
from oddspan.log.revisions import revision_id
from oddspan.net.config import load_cluster
from oddspan.site.load import load_site

if TYPE_CHECKING:
    import polars as pl

Where = str | os.PathLike[str]
When = str | date
_UNIX: Final = datetime(1970, 1, 1, tzinfo=UTC)
_MS: Final = timedelta(milliseconds=1)
_ALL: Final = range(sys.maxsize)


@dataclass(init=False, unsafe_hash=True)
class Results:
    """`source` is the folder of a run, a station's URL, a station's folder or a backup. It may be
    named `folder`.

    If version 0.1.0 wrote the last two, they need the `site`'s folder, or a cluster file beside them.
    Where a method takes `rounds`, that is a range of round numbers, such as `select` gives.
    """

    folder: Path

    def __init__(
        self,
        source: Where | None = None,
        *,
        folder: Where | None = None,
        token: str | None = None,
        site: Where | None = None,
    ) -> None:
        source = folder if source is None else source
        if source is None:
            raise TypeError("Results needs a source")
        self.folder = Path(source)
        self._source = _open(source, token, site)

    def select(
        self, first: int = 0, last: int | None = None, start: When | None = None, end: When | None = None
    ) -> Rounds:
        """The saved rounds within all the limits, which are included. A date stands for its whole day.

        They equal a `range`, unless the log's times go back and so leave gaps in it. Whatever has a time of
        its own, as a value or an event has, is then chosen by that time.
        """
        since_ms, until_ms = span_ms(start, end)
        if isinstance(self._source, StationSource):
            self._source.catch_up()
        within = self._existing(numbers := range(max(first, 0), sys.maxsize if last is None else last + 1))
        if not (start or end):
            return within
        found = self._source.period(since_ms, until_ms)
        kept = joined(range(max(each.start, within.start), min(each.stop, within.stop)) for each in found)
        if not kept:  # An empty range still says where the period lies.
            before = max((each.stop for each in found or self._source.period(-NEVER_MS, since_ms)), default=0)
            kept = within[max(before - within.start, 0) :][:0]
        return PeriodRounds(kept, since_ms, until_ms, numbers)

    def rounds(self, rounds: Rounds | None = None) -> Iterator[Round]:
        def read(part: range) -> Iterator[bytes]:
            return islice(self._source.rounds(range(part.start, part.stop)), 0, None, part.step)

        return (decode(body, Round) for part in parts_of(self._within(rounds)) for body in read(part))

    def late(self, start: When | None = None, end: When | None = None) -> Iterator[Round]:
        """The saved verdicts that came too late for a round's number, within limits as in `select`.

        They come in the order in which they were saved, and their `round` counts them from 0.
        """
        earliest, latest = moment(start or date.min, time.min), moment(end or date.max, time.max)
        verdicts = (decode(body, Round) for body in self._source.late())
        return (each for each in verdicts if earliest <= moment(each.time, time.min) <= latest)

    def fed(self, start: When | None = None, end: When | None = None) -> Iterator[Round]:
        """The rounds of the fed channels beside a mesh, within limits as in `select`, in the order of time.

        The `round` of each is its `tick`.
        """
        return (decode(body, Round) for body in self._source.fed(*span_ms(start, end)))

    def fullest_fed(self, start: When | None = None, end: When | None = None) -> Iterator[Round]:
        """As `fullest`, with one for each time."""
        late = dict[str, list[Round]]()
        for each in (each for each in self.late(start, end) if each.fed):
            late.setdefault(each.time, []).append(each)
        for when, (own, *others) in groupby(self.fed(start, end), lambda each: each.time):
            yield fullest_of(own, [*others, *late.pop(when, ())])

    def fed_rows(
        self, table: tables.Table, start: When | None = None, end: When | None = None
    ) -> Iterator[tables.Row]:
        """As `rows`, of the fed rounds."""
        if table != "values":
            return tables.rows(self.fed(start, end), table, self.meanings())
        return tables.value_rows(self.fed_values(start, end), self.meanings())

    def fed_values(self, start: When | None = None, end: When | None = None) -> Iterator[RoundValues]:
        return (decode(body, RoundValues) for body in self._source.fed(*span_ms(start, end), values=True))

    def fullest(self, rounds: Rounds | None = None) -> Iterator[Round]:
        """For each round, the verdict on it that covers most, be that its own or a late one.

        It has the round's number and time, and its `unreached` are those that none of them has reached.
        """
        rounds = self._within(rounds)
        yield from self._fullest(rounds, self._late_by_round(rounds))

    def outlined(self, rounds: Rounds) -> Iterator[Round | RoundsOutline]:
        """As `fullest`, but an outline without late verdicts stands for all but the last of its rounds."""
        late = self._late_by_round(rounds)
        for part in parts_of(rounds):
            for outline in (decode(body, RoundsOutline) for body in self._source.outlines(part)):
                own = range(outline.first, outline.last.round + 1)
                if own[0] in part and own[-1] in part and late.keys().isdisjoint(own):
                    yield from self._fullest(range(part.start, own.start), late)
                    yield from (outline, outline.last)
                    part = range(own.stop, part.stop)
            yield from self._fullest(part, late)

    def _late_by_round(self, rounds: Rounds) -> dict[int, list[bytes]]:
        late = dict[int, list[bytes]]()
        for body, number in zip(self._source.late(), self._source.late_rounds(), strict=False):
            if number in rounds:
                late.setdefault(number, []).append(body)
        return late

    def _fullest(self, rounds: Rounds, late: dict[int, list[bytes]]) -> Iterator[Round]:
        for own in self.rounds(rounds) if rounds else ():
            yield fullest_of(own, [decode(body, Round) for body in late.pop(own.round, ())])

    def late_rows(
        self, table: tables.Table, start: When | None = None, end: When | None = None
    ) -> Iterator[tables.Row]:
        """As `rows`, of the late verdicts. A reading that several of them hold comes with the first."""
        verdicts, meanings = self.late(start, end), self.meanings()
        if table != "values":
            return tables.rows(verdicts, table, meanings)
        revisions, lasts = {}, {}
        for verdict in verdicts:
            revisions[verdict.round], lasts[verdict.time] = verdict.revision, verdict.round
        values = (decode(body, RoundValues) for body in self._source.late(values=True))
        chosen = (replace(each, revision=revisions[each.round]) for each in values if each.round in revisions)
        return tables.first_value_rows(chosen, meanings, lasts)

    def round_values(self, rounds: Rounds | None = None) -> Iterator[RoundValues]:
        """Every saved reading once, round by round. A late one is with the round that is nearest in time."""
        parts, span = parts_of(self._serving(_numbers(rounds))), _period_ms(rounds)
        found = (decode(body, RoundValues) for part in parts for body in self._source.values(part, span))
        return (each for each in found if _is_timely(each.time, rounds))

    def values_between(self, start: When | None, end: When | None, rounds: range) -> Iterator[RoundValues]:
        """As `round_values`, of a period within these rounds."""
        period = self.select(rounds.start, rounds.stop - 1, start, end)
        return self.round_values(period if start or end else rounds)

    def histograms(self, rounds: Rounds | None = None) -> Iterator[Histograms]:
        """Of up to 48 rounds in each stretch of these. A run's folder keeps only so many in all."""
        parts = parts_of(self._within(_ALL if rounds is None else rounds))
        return (decode(body, Histograms) for part in parts for body in self._source.histograms(part))

    def values(self, sensor: str, rounds: Rounds | None = None) -> Iterator[SensorValue]:
        """One sensor's saved values. A name that no round holds has none."""
        if isinstance(self._source, StationSource):
            wanted = self._serving(_numbers(rounds))
            own = self._source.values_of(sensor, wanted.start, _period_ms(rounds))
            found = takewhile(lambda each: each.round < wanted.stop, own)
            return (each for each in found if each.round in wanted and _is_timely(each.time, rounds))
        return (value for each in self.round_values(rounds) for value in each.all_of(sensor))

    def histories(self, sensor: str | None = None) -> Iterator[FetchedHistory]:
        """What has been fetched from one sensor's history, or from all. Each one's latest comes first."""
        found = (decode(body, FetchedHistory) for body in self._source.histories(sensor))
        return (each for each in found if sensor in (None, each.sensor))

    def snapshots(self) -> Iterator[Snapshot]:
        """Each with its readings, the latest round first."""
        return (decode(body, Snapshot) for body in self._source.snapshots())

    def events(self, rounds: Rounds | None = None, open_in: int = 0) -> Iterator[Event]:
        """Every change of every alarm, in order. It may omit alarms that were over by the round `open_in`."""
        wanted = self._serving(_numbers(rounds))
        events = (decode(body, Event) for body in self._source.events(wanted.start, open_in))
        found = takewhile(lambda each: each.round < wanted.stop, events)
        return (each for each in found if each.round in wanted and _is_timely(each.time, rounds))

    def alarms(self, rounds: Rounds | None = None) -> Iterator[Alarm]:
        """The alarms that are active, shelved or unacknowledged, and that rose in those rounds."""
        alarms, wanted = (decode(body, Alarm) for body in self._source.alarms()), _numbers(rounds)
        found = (each for each in alarms if wanted is None or each.raised_round in wanted)
        return (each for each in found if _is_timely(each.raised, rounds))

    def exceedances(self, start: When | None = None, end: When | None = None) -> list[Exceedance]:
        """Each time that readings passed a limit, in order. One with a part in the period is given whole."""
        return self._exceedances(*span_ms(start, end))

    def _exceedances(self, since_ms: int, until_ms: int) -> list[Exceedance]:
        if (bodies := self._source.exceedances(since_ms, until_ms)) is not None:
            found: Iterable[Exceedance] = (decode(body, Exceedance) for body in bodies)
        else:
            found = exceedances_of(self.rounds(), self.late(), self.revisions(), self.overview(), self.layout)

        def is_within(each: Exceedance) -> bool:
            first_ms, last_ms = (unix_ms(moment(when, time.min)) for when in (each.time, each.last_time))
            return first_ms < until_ms and since_ms <= last_ms

        return list(filter(is_within, found))[::-1]

    def archive(
        self,
        sensors: str | Iterable[str] | None = None,
        *,
        channel: str | None = None,
        start: When | None = None,
        end: When | None = None,
        interval: str = "4h",
        form: Form = "long",
        compensated: bool = False,
    ) -> "pl.DataFrame":
        """The medians of these sensors, of a channel, or of all, with times within limits as in `select`."""
        import polars as pl

        names = (sensors,) if isinstance(sensors, str) else tuple(() if sensors is None else sensors)
        query = ArchiveQuery(names, channel, *span_ms(start, end), interval, form, compensated)
        if sensors is not None and not names and channel is None:
            none = pl.concat(self.archive_parts(replace(query, since_ms=0, until_ms=1))).clear()
            return none.select("time") if form == "wide" else none
        return pl.concat(self.archive_parts(query))

    def archive_parts(self, query: ArchiveQuery) -> Iterator["pl.DataFrame"]:
        """As `archive`, for more than memory holds."""
        return self._source.archive(query)

    def revisions(self, rounds: Rounds | None = None) -> list[Revision]:
        """The site's revisions, by number. With `rounds`, only those under which that stretch was judged.

        One that the next overtook then has that one's round and time, as its changes came into force with it.
        """
        revisions = [decode(body, Revision) for body in self._source.revisions()]
        if rounds is None:
            return revisions
        within = self._within(rounds)
        ends = [each.revision for n in (*within[:1], *within[-1:]) for each in self.rounds(range(n, n + 1))]
        found: list[Revision] = []
        for each in reversed(revisions[: ends[-1] + 1] if ends else []):
            if each.round is None and found and (found[-1].round or 0) >= within.start:
                found.append(replace(each, round=found[-1].round, time=found[-1].time))
            elif each.revision < ends[0]:
                break
            elif each.round is not None:
                found.append(each)
        return found[::-1]

    def overview(self) -> Overview:
        """The site's name and channels, and its batteries."""
        return decode(self._source.overview(), Overview)

    def layout(self, revision: int) -> Layout | None:
        """The roster and its places under that revision. None for an earlier version's run."""
        body = self._source.layout(revision)
        return None if body is None else decode(body, Layout)

    def status(self) -> Status | None:
        """What a station says of itself now. None for any other source."""
        return self._source.status() if isinstance(self._source, StationSource) else None

    def frame(
        self, table: tables.Table | Literal["archive"] = "flags", rounds: Rounds | None = None
    ) -> "pl.DataFrame":
        """One of the tables of `oddspan export`."""
        if table == "archive":
            import polars as pl

            span = self._span_of(rounds)
            found = pl.concat(self.archive_parts(ArchiveQuery((), None, *(span or (0, 1)))))
            return found if span else found.clear()
        rows = list(self.rows(table, rounds))
        return tables.frame(tables.COLUMNS[table], rows)

    def rows(self, table: tables.Table, rounds: Rounds | None = None) -> Iterator[tables.Row]:
        if table not in tables.COLUMNS:
            raise UserError(f"the tables are {', '.join(tables.COLUMNS)}; there is no {table!r}")
        if table == "values":
            return tables.value_rows(self.round_values(rounds), self.meanings())
        if table == "revisions":
            return tables.revision_rows(self.revisions(rounds))
        if table in tables.OF_EXCEEDANCES:
            span = self._span_of(rounds)
            return tables.exceedance_rows(self._exceedances(*span) if span else [], table)
        if table == "events":
            return map(tables.event_row, self.events(rounds))
        if table == "alarms":
            return map(tables.alarm_row, self.alarms(rounds))
        return tables.rows(self.rounds(rounds), table, self.meanings())

    def meanings(self) -> tables.Meanings:
        """Whether each channel's values are raw, zeroed or compensated, under each revision."""
        return tables.Meanings([] if isinstance(self._source, RoundsOnlySource) else self.revisions())

    def _span_of(self, rounds: Rounds | None) -> tuple[int, int] | None:
        """The period that was asked for, or else that between the first and the last of them."""
        if rounds is None or rounds == _ALL:
            return span_ms(None, None)
        if isinstance(rounds, PeriodRounds) and rounds.numbers == _ALL:
            return rounds.since_ms, rounds.until_ms
        within = self._within(rounds)
        ends = [each.time for n in (*within[:1], *within[-1:]) for each in self.rounds(range(n, n + 1))]
        return span_ms(min(ends, key=seconds), max(ends, key=seconds)) if ends else None

    def _within(self, rounds: Rounds | None) -> Rounds:
        if rounds is None:
            return self.select()
        if isinstance(rounds, PeriodRounds):
            return rounds.rounds
        if isinstance(rounds, Stretches):
            return joined(map(self._existing, rounds.parts))
        return self._existing(rounds)

    def _serving(self, rounds: Rounds | None) -> Rounds:
        """As `_within`. Before the mesh's first round, what a feed beside it has brought bears round 0."""
        if (within := self._within(rounds)) or self._source.saved() or not (rounds is None or 0 in rounds):
            return within
        return range(1) if next(self.fed(), None) else within

    def _existing(self, rounds: range) -> range:
        if rounds.start < 0 or rounds.step < 0:
            raise UserError(f"rounds count upwards from 0, and {rounds} does not")
        if (saved := self._source.saved()) < rounds.stop and isinstance(self._source, StationSource):
            self._source.catch_up()
            saved = self._source.saved()
        return range(saved)[rounds.start : max(rounds.stop, 0) : rounds.step]


def run(
    site: Where,
    out: Where,
    *,
    rounds: int | None = None,
    seed: int | None = None,
    hosts: int | None = None,
    protocol: Literal["detector", "planned", "classic", "packed", "raw"] | None = None,
    warmup: int | None = None,
    trace: bool = False,
    no_radio: bool = False,
) -> Results:
    """Does what `oddspan run` does, quietly."""
    options = {"rounds": rounds, "seed": seed, "hosts": hosts, "protocol": protocol, "warmup": warmup}
    command = [sys.executable, "-m", "oddspan", "run", str(Path(site).absolute()), f"--out={os.fspath(out)}"]
    command += [f"--{name}={value}" for name, value in options.items() if value is not None]
    command += ["--trace"] * trace + ["--no-radio"] * no_radio
    done = subprocess.run(command, capture_output=True, text=True, errors="replace")
    if done.returncode:
        raise (UserError if done.returncode == 2 else RuntimeError)(done.stderr.strip())
    return Results(Path(out))


def _period_ms(rounds: Rounds | None) -> tuple[int, int]:
    return (rounds.since_ms, rounds.until_ms) if isinstance(rounds, PeriodRounds) else EVER_MS


def _numbers(rounds: Rounds | None) -> Rounds | None:
    """Those that can bear a period's values and events. A late one, or one in a standstill, can have any."""
    return rounds.numbers if isinstance(rounds, PeriodRounds) else rounds


def _is_timely(when: str, rounds: Rounds | None) -> bool:
    return not isinstance(rounds, PeriodRounds) or rounds.holds(when)


def fullest_of(own: Round, late: list[Round]) -> Round:
    alike = [
        each
        for each in late
        if each.fed == own.fed and (each.time == own.time or (each.clock, each.tick) == (own.clock, own.tick))
    ]
    if not (verdicts := [each for each in (own, *alike) if each.status != "refused"]) or not alike:
        return own
    best = max(verdicts, key=lambda each: (each.status == "complete", each.status == "partial", each.covered))
    missed = set(best.unreached).intersection(
        *(each.unreached for each in verdicts if each.revision == best.revision)
    )
    unreached = [name for name in best.unreached if name in missed]
    covered = best.covered + len(best.unreached) - len(unreached)
    return replace(best, round=own.round, time=own.time, unreached=unreached, covered=covered)


def span_ms(start: When | None, end: When | None) -> tuple[int, int]:
    """Its end is not included."""
    earliest = moment(start, time.min) if start else None
    latest = moment(end, time.max) if end else None
    if earliest and latest and latest < earliest:
        raise UserError(f"the end, {end}, comes before the start, {start}")
    since_ms = -((_UNIX - earliest) // _MS) if earliest else -NEVER_MS
    return since_ms, (latest - _UNIX) // _MS + 1 if latest else NEVER_MS


def _open(source: Where, token: str | None, site: Where | None) -> ResultSource:
    if isinstance(source, str) and "://" in source:
        return StationSource(source, token)
    folder = Path(source)
    if (folder / RUN_FILES["rounds"]).exists():
        return run_source(folder)
    if not (folder / database.FILE).exists():
        hint = database.stores_within(folder) if folder.is_dir() else "; a station's URL begins with http://"
        raise UserError(
            f"{folder} has neither a run's {RUN_FILES['rounds']} nor a station's or backup's {database.FILE}"
            + hint
        )
    cluster_file = folder.absolute().parent / "cluster.toml"
    if site is None and cluster_file.exists() and not _names_its_sensors(folder):
        site = load_cluster(cluster_file).site
    return StoreSource(folder, None if site is None else load_site(site, need_readings=False, lenient=True))


def _names_its_sensors(folder: Path) -> bool:
    """Then it opens whatever has become of the site's folder."""
    with suppress(database.StoreError):
        return StoreReader(folder).has_note(revision_id(0))
    return False


def moment(when: When, time_of_day: time) -> datetime:
    if isinstance(when, str):
        try:
            when = parsed(when)
        except ValueError:
            raise UserError(
                f"{when!r} is not a date or time, such as 2027-03-02 or 2027-03-02T08:30Z"
            ) from None
    moment = when if isinstance(when, datetime) else datetime.combine(when, time_of_day)
    return moment if moment.tzinfo else moment.replace(tzinfo=UTC)
