"""Where a readings file joins a log: by the last placing, by the last bookmark, or by the operator's word."""

from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from functools import cached_property
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.migration.unmarked import contradicts, former_place, last_time_ms, next_at_another_interval
from oddspan.port.downloads import File, LogEnd, Placing, Stated
from oddspan.sim.host.tally import FileTallies, FileTally
from oddspan.site.bookmarks import Bookmark, RecordBookmarks
from oddspan.site.formats.units import differ, unit_of
from oddspan.site.history import History
from oddspan.site.limits import MAX_ROUNDS
from oddspan.site.model import Site
from oddspan.site.settings import how_to_add


class ResumePoint(NamedTuple):
    first_round: int
    note: str = ""
    """For the operator."""


class Checksums:
    """Reads a process's file once for each way of reading it. Raises NoScratchError."""

    def __init__(self) -> None:
        self._known: dict[tuple[str, bytes], RecordBookmarks] = {}

    def of(self, history: History, roster: int) -> RecordBookmarks:
        key = ascii(history.site.reads_by), history.digests[roster]
        if key not in self._known:
            self._known[key] = RecordBookmarks(history.site, history.sites[roster])
        return self._known[key]


def file_of(site: Site, records: RecordBookmarks, first_round: int, before: File | None = None) -> File:
    """As that revision reads it. `before` is the same file when it was shorter, or under an earlier one."""
    dating = structs.replace(site.file_dating, first_round=first_round)
    datings = before.datings if before else ()
    if not datings or datings[-1][1] != dating:
        datings = (*datings, (site.revision, dating))
    file = File(site.revision, len(records), records.bookmark(len(records) - 1).running, datings)
    unchanged = before is not None and structs.replace(before, revision=site.revision) == file
    return before if before and unchanged else file


class Joining:
    """A site's file and a log's end. `history` has every revision of the log."""

    def __init__(self, history: History, end: LogEnd, checksums: Checksums, tallies: FileTallies) -> None:
        self._history, self._end, self._checksums, self._tallies = history, end, checksums, tallies
        self._mark = msgspec.msgpack.decode(end.bookmark, type=Bookmark) if end.bookmark else None
        self.dated = history.site.file_dating.start is not None

    @property
    def records(self) -> RecordBookmarks:
        """For the sensors that the bookmark covers."""
        return self._checksums.of(self._history, self._mark.roster if self._mark else self._roster)

    @property
    def _roster(self) -> int:
        """The revision that last changed which sensors are in use."""
        site = self._history.site
        while site.previous and site.previous.gauges and site.previous.roster == site.roster:
            site = site.previous
        return site.revision

    def is_placed(self) -> bool:
        """Whether the file is that of the log's last placing, with or without further records."""
        if (placing := self._end.placing) is None:
            return False
        records, file = self._checksums.of(self._history, placing.roster), placing.file
        dating = structs.replace(self._history.site.file_dating, first_round=placing.first_round)
        # A lone station may have played further records than the pair has heard of.
        if self._end.marked_by == placing.number and not self.has_played_part():
            return False
        if len(records) > file.records and not records.is_known_by(file.records):
            return False
        return records.begins_with(file.records, file.checksum) and dating == file.datings[-1][1]

    def has_played_part(self) -> bool:
        """Whether the file begins with the values that were played of the last one, whatever their times."""
        return self._mark is not None and self.records.begins_with(self._mark.count, self._mark.running)

    def unasked(self) -> ResumePoint | None:
        """None if only the operator can say."""
        if self._mark:
            record = self.records.next_after(self._mark)
            return None if record is None or self._backfilled else self.going_on_with(record)
        if unmarked := self._end.unmarked:
            if record := next_at_another_interval(unmarked, self._history.site, self._end.rounds):
                return self.going_on_with(record)
            if contradicts(unmarked, self._history, first_round := former_place(unmarked)):
                return None
            note = "the log has no bookmark yet, and nothing in it contradicts the readings file, whose first"
            return ResumePoint(
                first_round, f"{note} {max(self._end.rounds - first_round, 0):,} records are passed over"
            )
        return ResumePoint(self.going_on_with(0).first_round if self._end.rounds else 0)

    def going_on_with(self, record: int) -> ResumePoint:
        rounds = self._end.rounds
        if record:
            return ResumePoint(
                rounds - record, f"the readings file's first {record:,} records are passed over"
            )
        first_round, note = max(rounds, self._end.unbegun), "the readings are played from their first record"
        if self._mark and self.dated and (step_ms := self.records.time_ms(0) - self._mark.time_ms) > 0:
            missing = max(int(step_ms // self.records.interval_ms) - 1, 0)
            first_round = min(first_round, rounds + missing)
            if missing and self._mark.zone is not None:
                note += f"; there is a gap from {_shown(self._mark.time_ms)} to {self._time_of(0)}"
        return ResumePoint(first_round, note)

    def require_temperatures(self, first_round: int) -> None:
        """Raises UserError if a new or grown file has come without its own. Records are played only once."""
        site, mark = self._history.site, self._mark
        records = range(max(self._end.rounds - first_round, 0), len(self.records))
        if not ((file := site.thermometers) and site.recording and site.gauges and records and mark):
            return
        sensors = np.arange(site.sensors)
        if not len(sensors := sensors[site.in_use(sensors) & (site.per_kelvin(sensors) != 0)]):
            return
        celsius = site.temperatures(sensors)
        if all(np.isnan(celsius(site.first_round + record)).all() for record in records):
            fault = "has no temperature for any record that is yet to be played"
        elif (
            mark.temperatures
            and records.start != mark.count
            and file.fingerprint(mark.temperatures[0]) == mark.temperatures
            and not file.go_by_date(
                site.gauges.read_by(site.reads_by), site.recording.contents(site.reads_by)
            )
        ):
            fault = "was played with the last readings file, and no dates tie its temperatures to this one"
        else:
            return
        raise UserError(f"{file.path} {fault}; put the next download's temperatures in its place")

    @cached_property
    def _tally(self) -> FileTally | None:
        """Of the file that the bookmark is from."""
        return self._tallies.load(self._end.marked_by) if self._mark else None

    @cached_property
    def _played_counts(self) -> NDArray[np.uint32]:
        """Of the readings in each interval up to the bookmark. Empty if this file's times are in doubt."""
        mark, tally, records = self._mark, self._tally, self.records
        if not (mark and tally) or tally.interval_ms != records.interval_ms:
            return records.counts[:0]
        in_doubt = records.next_after(mark) is None and (records.like(mark) or not records.shares_zone(mark))
        return records.counts[:0] if in_doubt else tally.until(mark)

    @cached_property
    def _backfilled(self) -> list[int]:
        """The records that would be passed over, though they have more readings than were played for them."""
        played, records, mark = self._played_counts, self.records, self._mark
        if not (mark and len(played)):
            return []
        stop, steps = records.next_after(mark), records.steps_after(mark)
        passed = np.arange(
            max(1 - len(played) - steps[0], 0), records.until(mark.time_ms) if stop is None else stop
        )
        had = np.max([played.take(len(played) - 1 + step + passed, mode="clip") for step in steps], axis=0)
        found: list[int] = passed[records.counts[passed] > had].tolist()
        return found

    def _units(self) -> dict[int, str]:
        """By channel."""
        site = self._history.site
        assert site.recording and site.gauges
        return site.recording.units(site.gauges.read_by(site.reads_by))

    def require_units(self) -> None:
        """Raises UserError unless a next file has each channel in its own unit, or in that of the last."""
        site, played = self._history.site, self._tally.units if self._tally else {}
        for index, label in self._units().items() if self._mark else ():
            channel = site.channels[index]
            known = [*filter(unit_of, (played.get(site.lanes[index], ""), channel.unit))]
            if known and all(differ(label, each) for each in known):
                raise UserError(
                    f"the readings file gives channel {channel.name} in {label}, but it has been in"
                    f" {known[0]}, and no unit is converted; convert the file, or give the channel this unit,"
                    " with settings and baselines to match; if only the label is wrong,"
                    f" {how_to_add(site.reads_by, ignore_units=[label])}"
                )

    def keep_tally(self, placing: Placing) -> None:
        """Of the file that is placed. The last one's stays until a round has this one's bookmark."""
        records, earlier = self._checksums.of(self._history, placing.roster), b""
        counts = records.counts.copy()
        if self._mark and self._mark.roster == placing.roster and len(played := self._played_counts):
            steps = records.steps_after(self._mark)
            if len(steps) == 1 and 0 <= (count := len(played) - 1 + steps[0]) <= MAX_ROUNDS:
                earlier = np.pad(played, (0, max(count - len(played), 0)))[:count].tobytes()
                shared = played[count:][: len(counts)]
                counts[: len(shared)] = np.maximum(counts[: len(shared)], shared)
        kept = {self._end.marked_by: self._tally} if self._tally else {}
        units = {self._history.site.lanes[index]: label for index, label in self._units().items()}
        units = self._tally.units | units if self._tally else units
        tally = FileTally(units, records.interval_ms, counts.tobytes(), earlier)
        self._tallies.save(kept | {placing.number: tally})

    def has_grown(self, placing: Placing) -> bool:
        return len(self._checksums.of(self._history, placing.roster)) > placing.file.records

    @property
    def used(self) -> Stated:
        """The answer that has been given for an earlier file."""
        if self._end.stated:
            return self._end.stated
        return Stated((self._end.unmarked and former_place(self._end.unmarked)) or None)

    def placing(self, first_round: int, stated: Stated) -> Placing:
        records = self._checksums.of(self._history, self._roster)
        file = file_of(self._history.site, records, first_round)
        return Placing(self._end.placings + 1, self._end.rounds, first_round, self._roster, stated, file)

    def question(self, command: Callable[[int], str]) -> str:
        """`command` words the answer that goes on with a record."""
        choices = (f"{case}, {command(record)}" for record, case in self.choices().items())
        doubt = f"it is not known which record of the readings file comes next, as {self._doubt()}"
        return ". ".join((doubt, *choices))

    def choices(self) -> dict[int, str]:
        """The records that the operator may well mean, each with the case in which it is right."""
        records, mark = self.records, self._mark
        cases: list[tuple[int, str]] = []
        if self._backfilled:
            cases.append((self._backfilled[0], "To judge them, by playing every record from there again"))
        if mark and (record := records.next_after(mark)) is not None:
            return dict([*cases, (record, "To leave them unjudged")])
        if mark:
            played, alike = mark.count, records.like(mark)
            last_ms = None if mark.zone is None and records.zone(0) is not None else mark.time_ms
            if self.has_played_part():
                alike = [played - 1]
            if len(alike) == 1:
                cases.append((alike[0] + 1, f"If its record {alike[0]} is the last that was played"))
        else:
            assert self._end.unmarked
            played = self._end.rounds - former_place(self._end.unmarked)
            last_ms = last_time_ms(self._end.unmarked)
        if self.dated and last_ms is not None and (earlier := records.until(last_ms)):
            cases.append((earlier, f"If its records up to {_shown(last_ms)} have been played"))
        cases.append((0, "If all its records are new"))
        if 0 < played <= len(records):
            cases.append((played, "If it is the last file again, with other times or values"))
        choices: dict[int, str] = {}
        for record, case in cases:
            choices.setdefault(record, case)
        return choices

    def _doubt(self) -> str:
        if not self._mark:
            return "the log has no bookmark yet, and its last times or values are not the file's"
        if backfilled := self._backfilled:
            first = f"record {backfilled[0]}" + f", of {self._time_of(backfilled[0])}" * self.dated
            return (
                f"{len(backfilled):,} of its records have readings that were lacking when their time"
                f" was played. The first is {first}"
            )
        alike = len(self.records.like(self._mark))
        if alike == 1:
            return "the file has the last played values under another time or zone"
        if alike:
            return f"{alike:,} of its records have the last played values"
        return "the file lacks the last played values, and its own dates do not show that it is later"

    def _time_of(self, record: int) -> str:
        return _shown(self.records.time_ms(record))


def _shown(time_ms: int) -> str:
    return f"{datetime(1970, 1, 1, tzinfo=UTC) + timedelta(milliseconds=time_ms):%F %T} UTC"
