"""Where a readings file joins a log: by the last placing, by the last bookmark, or by the operator's word.

Downloads only go forward. A record is played unasked only if it is later than every date that the log has
played, and passed over unasked only if it is known to hold no reading that was lacking when it was played.
"""

from collections.abc import Callable, Sequence
from datetime import UTC, datetime, timedelta
from functools import cached_property
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec import structs

from oddspan.downloads.bookmarks import Bookmark, RecordBookmarks, terms_of_use
from oddspan.errors import UserError
from oddspan.legacy.unmarked import contradicts, former_place, last_time_ms, next_at_another_interval
from oddspan.protocol.downloads import File, LogEnd, Placing, Stated
from oddspan.readings.dating import Dating
from oddspan.readings.units import unit_fault
from oddspan.settings.schema import how_to_set
from oddspan.sim.host.tally import FileRows, FileTallies, FileTally
from oddspan.site.history import History
from oddspan.site.model import Site


class ResumePoint(NamedTuple):
    first_round: int
    note: str = ""
    """For the operator."""


class Checksums:
    """Reads a process's file once for each way of reading it. Raises NoScratchError."""

    def __init__(self) -> None:
        self._known: dict[tuple[str, bytes], RecordBookmarks] = {}
        self._by_terms: dict[tuple[RecordBookmarks, bytes], RecordBookmarks] = {}
        self._rosters: dict[Site, int] = {}

    def roster_of(self, latest: Site) -> int:
        """The revision that last changed which sensors are in use. Each step back opens a site's tables."""
        site, known = latest, self._rosters
        while site not in known and (last := site.previous) and last.gauges and last.roster == site.roster:
            site = last
        return known.setdefault(latest, known.get(site, site.revision))

    def of(self, history: History, roster: int) -> RecordBookmarks:
        key = ascii(history.site.reads_by), history.digests[roster]
        if key not in self._known:
            self._known[key] = RecordBookmarks(history.site, history.sites[roster])
        return self._known[key]

    def as_judged(self, history: History, roster: int, in_force: Site) -> RecordBookmarks:
        """With the values `unusable` that are so under that revision."""
        records, terms = key = self.of(history, roster), terms_of_use(in_force)
        if records.terms == terms:
            return records
        if key not in self._by_terms:
            self._by_terms[key] = RecordBookmarks(history.site, history.sites[roster], in_force)
        return self._by_terms[key]


def _dating(site: Site, first_round: int, last: File | None) -> Dating:
    """A single record shows no interval, so it keeps that of the `last` file."""
    assert site.recording
    dating, contents = site.file_dating, site.recording.contents(site.reads_by)
    paced = last.datings[-1][1] if last and contents.is_lone else dating
    return Dating(first_round, dating.start, paced.interval_s)


def file_of(
    site: Site, records: RecordBookmarks, first_round: int, last: File | None, before: File | None = None
) -> File:
    """As that revision reads it. `before` is the same file when it was shorter, or under an earlier one."""
    dating = _dating(site, first_round, last)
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
        self._latest = msgspec.msgpack.decode(end.latest, type=Bookmark) if end.latest else None
        self.dated = history.site.file_dating.start is not None
        self._last_file = end.placing.file if end.placing else None
        self._in_force = history.site
        if self._last_file and (thermometers := history.site.thermometers):
            thermometers.last_interval_s = self._last_file.datings[-1][1].interval_s

    @property
    def records(self) -> RecordBookmarks:
        """For the sensors that the bookmark covers."""
        return self._checksums.of(self._history, self._mark.roster if self._mark else self._roster)

    @property
    def _roster(self) -> int:
        return self._checksums.roster_of(self._history.site)

    @property
    def _current(self) -> RecordBookmarks:
        """For the sensors that are in use."""
        return self._checksums.as_judged(self._history, self._roster, self._in_force)

    def later(self, rounds: int, sites: Sequence[Site], history: History | None = None) -> "Joining":
        """When so many rounds have begun, and the next is played under the first of those revisions."""
        end = structs.replace(self._end, rounds=max(rounds, self._end.rounds))
        later = Joining(history := history or self._history, end, self._checksums, self._tallies)
        later._in_force = next((site for site in sites if site.gauges), history.site)
        return later

    def is_placed(self) -> bool:
        """Whether the file is that of the log's last placing, with or without further records."""
        if (placing := self._end.placing) is None:
            return False
        records, file = self._checksums.of(self._history, placing.roster), placing.file
        dating = _dating(self._history.site, placing.first_round, file)
        # A lone station may have played further records than the pair has heard of.
        if self._end.marked_by == placing.number and not self.has_played_part():
            return False
        if len(records) > file.records and not records.is_known_by(file.records):
            return False
        has_grown, is_marked = len(records) > file.records, self._end.marked_by == placing.number
        if has_grown and file.records < self._until_latest:
            return False
        # The checksums lack temperatures, and the sensors that have been added since.
        if has_grown and is_marked and (self._backfilled or self._is_unchecked(self._overlap or 0)):
            return False
        return records.begins_with(file.records, file.checksum) and dating == file.datings[-1][1]

    def has_played_part(self) -> bool:
        """Whether the file begins with the values that were played of the last one, whatever their times."""
        return self._mark is not None and self.records.begins_with(self._mark.count, self._mark.running)

    def unasked(self) -> ResumePoint | None:
        """None if only the operator can say."""
        if self._mark:
            record = self.records.next_after(self._mark)
            if record is None or record < self._until_latest or self._is_unchecked(record):
                return None
            if self._backfilled and self._begun is None:
                return None
            return self.going_on_with(record - 1 if self._backfilled else record)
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
            interval_ms = 1000 * _dating(self._history.site, 0, self._last_file).interval_s
            missing = max(int(step_ms // interval_ms) - 1, 0)
            first_round = min(first_round, rounds + missing)
            first_ms = self.records.time_ms(0)
            latest_ms = min(self._latest.time_ms, first_ms) if self._latest else self._mark.time_ms
            last_ms = max(self._mark.time_ms, latest_ms)
            if first_ms - last_ms >= 2 * interval_ms and self._mark.zone is not None:
                note += f"; there is a gap from {_shown(last_ms)} to {self._time_of(0)}"
        return ResumePoint(first_round, note)

    def require_temperatures(self, first_round: int) -> None:
        """Raises UserError if a new or grown file has come without its own. Records are played only once."""
        site, mark = self._history.site, self._mark
        records = range(max(self._end.rounds - first_round, 0), len(self.records))
        if not ((file := site.thermometers) and site.recording and site.gauges and records and mark):
            return
        sensors = np.arange(site.sensors)
        if not len(sensors := sensors[site.side().in_use(sensors) & (site.per_kelvin(sensors) != 0)]):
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
        mark = self._mark
        if mark and (tally := self._tallies.load(self._end.marked_by)) and mark.count <= tally.own.stop:
            return tally.timed(mark.count - 1, mark.time_ms)
        return None

    @cached_property
    def _overlap(self) -> int | None:
        """How many records lie in the time that has been played. None if the file's times are in doubt."""
        if not (mark := self._mark):
            return None
        if (record := (records := self.records).next_after(mark)) is not None:
            return record
        return None if records.like(mark) or not records.shares_zone(mark) else records.until(mark.time_ms)

    @cached_property
    def _backfilled(self) -> list[int]:
        """The records that would be passed over, though they have readings that no round has had."""
        if not (self._mark and self._tally and self._overlap):
            return []
        return self._tally.filled_in(self._mark, self._current, self._overlap)

    @cached_property
    def _begun(self) -> list[str] | None:
        """If the last file ended amid its last record, and this one has the rest: whom that has played."""
        mark, last = self._mark, (self._overlap or 0) - 1
        if not (mark and self._tally and last > 0 and self._backfilled == [last]):
            return None
        return self._tally.played_of(mark, self._current, last)

    @property
    def _until_latest(self) -> int:
        """How many records are no later than a date that an earlier file has played."""
        if self._latest is None or self.records.zone(0) is None:
            return 0
        return self.records.until(self._latest.time_ms)

    def _is_unchecked(self, stop: int) -> bool:
        """Whether nothing can show that no reading has been filled in before `stop`."""
        assert self._mark
        if not stop or self.records.adds_nothing(stop, self._mark):
            return False
        if not (tally := self._tally):
            return True
        return tally.sound_us is not None and self._current.first_us() < tally.sound_us

    def _units(self) -> dict[int, str]:
        """By channel."""
        site = self._history.site
        assert site.recording and site.gauges
        return site.recording.units(site.gauges.read_by(site.reads_by))

    def require_units(self) -> None:
        """Raises UserError if a new or grown file gives a channel in another unit, or with unfit labels."""
        site, played = self._history.site, self._tally.units if self._tally else {}
        for index, label in self._units().items():
            last = played.get(site.lanes[index], "")
            if fault := unit_fault(site.channels[index], label, site.reads_by, last):
                raise UserError(fault)
        assert site.recording and site.gauges
        for fault in site.recording.label_faults(site.gauges.read_by(site.reads_by)):
            raise UserError(fault)

    def require_interval(self) -> None:
        """Raises UserError if a new file's only scan would be split, for want of the last one's interval."""
        site, last = self._history.site, self._last_file
        assert site.recording
        if not (last and site.recording.contents(site.reads_by).inferred) or self.records.shows_interval:
            return
        interval_s = last.datings[-1][1].interval_s
        if len(self.records) > 1 and interval_s > site.file_dating.interval_s:
            raise UserError(
                "the readings file has only one reading of each sensor, so it shows no interval, and they"
                f" would be judged apart; download more records, or {how_to_set(interval_seconds=interval_s)}"
            )

    def keep_tally(self, placing: Placing) -> FileTally:
        """Of the file that is placed."""
        records, rows = self._current, FileRows.of(self._current)
        tally = self._tallies.load(placing.number)
        if not (tally and tally.seal == placing.seal):
            tally = structs.replace(self._first_tally(placing, rows), spent=self._spent(placing))
        tally = tally.timed(0, records.time_ms(0))
        record = self._end.rounds - placing.first_round if tally.since_us else 0
        now_us = max(records.timeline.time_us(record) - records.timeline.interval_us // 2, records.first_us())
        units = {self._history.site.lanes[index]: label for index, label in self._units().items()}
        since_us = {name: tally.since_us.get(name, now_us) for name in records.names}
        rows = rows.as_played(tally.own, self._end.rounds - placing.first_round)
        tally = structs.replace(tally, units=tally.units | units, since_us=since_us, own=rows)
        self._save(placing, tally)
        return tally

    def doubt_tally(self, placing: Placing) -> None:
        """It will miss how the rest of the placed file is played."""
        if tally := self._tallies.load(placing.number):
            doubted = structs.replace(tally, sound_us=tally.own.timeline.time_us(tally.own.stop))
            self._save(placing, doubted)

    def _save(self, placing: Placing, tally: FileTally) -> None:
        """The last file's stays until a round has this one's bookmark."""
        last = {self._end.marked_by: self._tally} if self._tally else {}
        self._tallies.save(last | {placing.number: tally})

    def _spent(self, placing: Placing) -> tuple[str, ...]:
        """An operator who names another record has it played whole."""
        mark, record = self._mark, placing.rounds - placing.first_round
        if not mark or self._end.marked_by == placing.number:
            return ()
        following = self.records.next_after(mark)
        if record + 1 == following:
            return tuple(self._begun or ())
        return tuple(self.records.repeats(record, mark)) if record == following else ()

    def _first_tally(self, placing: Placing, rows: FileRows) -> FileTally:
        mark, last, first_us = self._mark, self._tally, self._current.first_us()
        if not (mark and last and self._keeps_times(placing.rounds - placing.first_round)):
            sound_us = first_us if mark and not last and placing.rounds else None
            if mark and self._end.marked_by == placing.number and not self.records.has_temperatures_of(mark):
                sound_us = self.records.timeline.time_us(mark.count)
            return FileTally(placing.seal, last.units if last else {}, {}, rows, sound_us=sound_us)
        repeated = min([(self._overlap or 1) - 1, *self._backfilled])
        if last.sound_us is not None and first_us < last.sound_us and self.records.next_after(mark):
            # Its first records have now been accounted for, so the tally is sound from there on.
            begun_us = min(last.since_us.values())
            earlier = {
                name: min(first_us, begun_us) for name, own in last.since_us.items() if own == begun_us
            }
            last, repeated = structs.replace(last, since_us=last.since_us | earlier, sound_us=first_us), 0
        return structs.replace(last, seal=placing.seal, own=rows, earlier=last.until(mark), repeated=repeated)

    def _keeps_times(self, record: int) -> bool:
        """Whether the played times still hold, if the file goes on with that record. It may correct them."""
        if self._overlap is not None:
            return True
        if not ((mark := self._mark) and (records := self.records).shares_clock(mark)):
            return False
        return record <= 0 or (records.until(mark.time_ms) == len(records) and not records.like(mark))

    def reads_as(self, other: "Joining") -> bool:
        return self._current is other._current

    def hears_as(self, other: "Joining") -> bool:
        return self._current.heard == other._current.heard

    def has_sensors_of(self, site: Site) -> bool:
        return self._roster == self._checksums.roster_of(site)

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
        file = file_of(self._history.site, records, first_round, self._last_file)
        return Placing(self._end.placings + 1, self._end.rounds, first_round, self._roster, stated, file)

    def question(self, command: Callable[[int], str], rewind: str = "") -> str:
        """`command` words the answer that goes on with a record, and `rewind` what forgets later dates."""
        choices = [f"{case}, {command(record)}" for record, case in self.choices().items()]
        doubt = f"it is not known which record of the readings file comes next, as {self._doubt()}"
        dated = (each for each in (self._mark, self._latest) if each and each.zone is not None)
        latest_ms = max((each.time_ms for each in dated), default=None)
        if self.dated and latest_ms is not None and self.records.until(latest_ms) == len(self.records):
            choices.append(f"If the played time {_shown(latest_ms)} was wrong, add {rewind} to your answer")
        return ". ".join((doubt, *choices))

    def choices(self) -> dict[int, str]:
        """The records that the operator may well mean, each with the case in which it is right."""
        records, mark = self.records, self._mark
        cases: list[tuple[int, str]] = []
        if self._backfilled:
            cases.append((self._backfilled[0], "To judge them, by playing every record from there again"))
        if mark and (record := records.next_after(mark)) is not None:
            if record < (stop := self._until_latest):
                again = record, "To go on after the last file, and play them all"
                return dict([*cases, (stop, "To pass over all up to the latest played time"), again])
            if not cases:
                return {record: "If none has been filled in", 0: "To play every record, some of them again"}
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
        if mark and records.until(mark.time_ms) < (stop := self._until_latest):
            cases.append((stop, "To pass over all up to the latest played time"))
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
        record = self.records.next_after(self._mark)
        if record is not None and self._latest and record < (stop := self._until_latest):
            return (
                f"an earlier file has played times up to {_shown(self._latest.time_ms)}, and"
                f" {stop - record:,} of this one's next records are no later. The first is record {record},"
                f" of {self._time_of(record)}. If those begin with records that no file has had, first play a"
                " copy that ends with them"
            )
        if record:
            return (
                "the hosts have no tally of the readings that were played then, so gaps may have been filled"
                f" in among its first {record:,} records"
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
