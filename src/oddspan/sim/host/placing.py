"""Where a readings file joins a log that has begun, as when it is a logger's next download.

Its readings decide that if they are found in the file that was played last. Otherwise its dates do, and
without those the rounds' numbers.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from functools import cached_property
from typing import Final

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from oddspan.errors import DecodeError, UserError
from oddspan.log.decision import Decision, revision_of, time_of
from oddspan.log.store import Reader, StoreError
from oddspan.site.formats.cache import NoScratchError
from oddspan.site.history import History
from oddspan.site.model import Site
from oddspan.site.settings import ReadingsSettings, time_zone
from oddspan.site.specimen import (
    ENDS,
    MAJORITY,
    SENSORS,
    Cells,
    Likeness,
    Specimen,
    Values,
    records_until,
    without_gap,
)
from oddspan.station.placement import Played

_SCANNED: Final = 2000
"""So many of the last rounds are searched for outliers."""
_LISTING: Final = 32
"""The last so many that have any are compared with the file."""
_SURE: Final = 6
"""Fewer records might agree by chance at some place, as where slow readings carry on in a next download."""
_BLOCK: Final = 4096
_HOUR_S: Final = 3600
_SUMMER_S: Final = 7200
"""No zone puts its clocks forward by more."""
_OTHER: Final = "the readings file may not be the one that the log has played"
_REDATED: Final = "the log holds this file's readings under other times, so it goes on where it stopped"


def last_rounds(reader: Reader) -> Iterator[tuple[int, bytes]]:
    """The last pending one and the last saved one. Raises StoreError."""
    for draft in reader.drafts(reader.pending_end() - 1, 1):
        yield draft.round, draft.body
    for entry in reader.rounds(max(reader.head()[1].saved.rounds - 1, 0), 1):
        yield entry.round, entry.body


def outliers(history: History, reader: Reader, kept: int, since: int) -> list[Cells]:
    """Those of the last rounds from `since` on, and of the last that the file reaches from `kept`.

    A log of 0.2.0 knows no more of its file.
    """
    saved, length = reader.head()[1].saved.rounds, history.site.rounds - history.site.first_round
    ends = dict.fromkeys([saved, min(saved, kept + length)])
    return [_outliers(history, reader, range(max(kept, since, 0), end)) for end in ends]


def _outliers(history: History, reader: Reader, rounds: range) -> Cells:
    rows: dict[int, dict[int, tuple[float, float]]] = {}
    for number in reversed(rounds[-_SCANNED:]):
        with suppress(StoreError, DecodeError):
            for entry in reader.rounds(number, 1):
                decision = Decision.decode(entry.body, explained=False)
                listed = [each for own in decision.channels for each in (own.top or own.threshold)[:SENSORS]]
                if listed and decision.revision <= history.site.revision:
                    site, sensors = history.sites[decision.revision], [each.sensor for each in listed]
                    steps = site.resolutions(sensors)
                    values = site.zeros(sensors) + steps * [each.value for each in listed]
                    rows[number] = dict(zip(sensors, zip(values, 0.501 * steps, strict=True), strict=True))
        if len(rows) == _LISTING:
            break
    sensors = sorted(set[int]().union(*rows.values()))
    cells = np.array([[row.get(sensor, (np.nan, 0)) for sensor in sensors] for row in rows.values()])
    cells = cells.reshape(len(rows), len(sensors), 2)
    return Cells(np.array([*rows], np.int64), np.array(sensors, np.int64), cells[..., 0], cells[..., 1])


class Comparison:
    """A site's file, held against readings that the log knows."""

    def __init__(self, site: Site, known: Cells) -> None:
        self._site, self._known, self._length = site, known, site.rounds - site.first_round

    @cached_property
    def _read(self) -> Callable[[int], Values]:
        with suppress(NoScratchError):
            values = self._site.values(self._known.sensors)
            return lambda record: values(self._site.first_round + record)
        return lambda record: np.full(len(self._known.sensors), np.nan)

    def at(self, first: int, rule: Callable[[Values, NDArray[np.bool_]], Likeness] | None = None) -> Likeness:
        """If its first record were that round's."""
        if not self._known.values.size:
            return Likeness()
        records = self._known.rounds - first
        found = np.array([*map(self._read, records.tolist())])
        return (rule or self._known.likeness)(found, (records >= 0) & (records < self._length))

    def search(self, least: float) -> int | None:
        """The one place at which it fits best, if it surely fits there.

        Rounded readings recur more easily, so they count for no place before `least`.
        """
        if (found := self._search(self._known)) is not None or not self._known.values.size:
            return found
        rounded = self._known.rounded(self._block(0)) if least < np.inf else None
        found = self._search(rounded) if rounded else None
        return found if found is not None and found >= least else None

    def _block(self, low: int) -> Values:
        return np.array([self._read(record) for record in range(low, min(low + _BLOCK, self._length))])

    def _search(self, known: Cells) -> int | None:
        length = self._length
        if np.count_nonzero(known.telling.any(axis=1)) < _SURE:
            return None
        # Each place is counted back from the one at which the file begins with the last known round.
        last, slack = int(known.rounds.max()), np.broadcast_to(known.slack, known.values.shape)
        records, agreeing, differing = np.zeros((3, last - int(known.rounds.min()) + length), np.int32)
        for low in range(0, length, _BLOCK):
            block = self._block(low)
            for row, number in enumerate(known.rounds.tolist()):
                errors = np.abs(block - known.values[row])
                agree = ((errors <= slack[row]) & known.telling[row]).sum(axis=1)
                places = slice(last - number + low, last - number + low + len(block))
                records[places] += agree > 0
                agreeing[places] += agree
                differing[places] += (errors > slack[row]).sum(axis=1)
        fitting = np.flatnonzero((records >= _SURE) & (agreeing >= MAJORITY * differing))
        doubts = differing[fitting] / agreeing[fitting]
        best = fitting[doubts == doubts.min(initial=1)]
        if known is not self._known:  # Rounded, slow readings nearly fit the places beside their own too.
            best = fitting[np.argsort(doubts)[:ENDS]]
            best = best[[self.at(last - int(each), known.only_rounded).same for each in best]]
        return last - int(best[0]) if len(best) == 1 and self.at(last - int(best[0])).same else None


class Join:
    """Of the file that was played last, `kept` is the place, and `listed` are the `outliers`.

    A host has the last round's number but not its body, and goes by the specimen's dates.
    """

    def __init__(
        self,
        history: History,
        last_round: tuple[int, bytes],
        kept: int,
        played: Played,
        listed: list[Cells],
    ) -> None:
        self._history, self._site, self._kept = history, history.site, kept
        self._specimen, self._beheaded = played.specimen, played.beheaded
        number, body = last_round
        self._next, self._now = number + 1, self._site.reads_by
        if self._specimen and not body:
            self._last, self._then = self._specimen.time_of(number), self._specimen.read_by(self._now)
        else:
            last_ms = time_of(body)
            self._last = None if last_ms is None else datetime.fromtimestamp(last_ms / 1000, UTC)
            self._then = history.sites[min(revision_of(body), self._site.revision)].settings.readings
        known = self._specimen and self._specimen.cells(), *listed
        self._comparisons = [Comparison(self._site, each) for each in known if each]
        self._had = self._specimen and Comparison(self._site, self._specimen.cells(before=self._next))
        ends = self._specimen and self._specimen.cells(before=self._next), *listed[:1]
        self._ends = [Comparison(self._site, each.last(2)) for each in ends if each]

    def _likeness(self, first: int) -> Likeness:
        """Records that were never played deny nothing. Outliers count where the specimen cannot decide."""
        if self._had and (had := self._had.at(first)).same:
            return had
        found = [comparison.at(first) for comparison in self._comparisons]
        unsure = Likeness(differing=sum(each.differing for each in found))
        return next((each for each in found if each.same or each.other), unsure)

    def bears_out(self, first: int) -> bool:
        """Whether the readings show that place to be right. Those before a clock change may lie elsewhere."""
        moved = first == self._rezoned() != self._kept or any(end.at(first).same for end in self._ends)
        return moved or self._likeness(first).same

    def _doubtful(self, likeness: Likeness) -> bool:
        return not likeness.same and (likeness.differing > 0 or not self._specimen)

    def _search(self, least: float) -> int | None:
        """Another place than `kept`, at which the file holds the known readings."""
        least = np.inf if self._likeness(self._kept).same else least
        found = self._comparisons[0].search(least) if self._comparisons else None
        return None if found == self._kept else found

    def _start(self, stated: ReadingsSettings) -> datetime | None:
        """A zone that cannot read the file, as for autumn's repeated hour, still dates its first record."""
        if not (recording := self._site.recording):
            return None
        rezoned = structs.replace(stated, time_zone=self._now.time_zone)
        if stated.start_time or recording.has_read(stated) or not recording.has_read(rezoned):
            return recording.contents(stated).start
        old_zone, new_zone = (time_zone(each.time_zone or "UTC") for each in (stated, rezoned))
        start = recording.contents(rezoned).start
        return start and start.astimezone(new_zone).replace(tzinfo=old_zone).astimezone(UTC)

    def _dated(self, stated: ReadingsSettings) -> int | None:
        """Its place by its dates, as these settings read them."""
        if not (self._last and (start := self._start(stated))):
            return None
        return self._next - records_until(self._last, start, self._site.interval_s)

    def _has_its_old_dates(self) -> bool:
        """Whether the file's own times still give the last round its time, if under earlier settings.

        0.2.0 went on dating rounds by the zone that it began with, whatever a revision said.
        """
        other = self._likeness(self._kept).other  # A few outliers may all have been mended.
        if self._now.start_time or not self._last or (other and self._specimen):
            return False
        earlier = [self._then]
        if not (self._specimen or other):
            zones = dict.fromkeys(each.settings.readings.time_zone for each in self._history.sites)
            earlier += [structs.replace(self._now, time_zone=zone) for zone in zones]
        passed_s = (self._next - 1 - self._kept) * self._site.interval_s
        starts = (self._start(each) for each in (self._now, *earlier) if not each.start_time)
        return any(abs((self._last - start).total_seconds() - passed_s) < 0.001 for start in starts if start)

    def _rezoned(self) -> int:
        """The last file's place. It moves if the log has passed a clock change that only one zone has."""
        site, kept, now, then, known = self._site, self._kept, self._now, self._then, self._specimen
        if now.time_zone == then.time_zone or now.start_time or then.start_time:
            return kept
        if not (known and site.recording and (start := site.start) and (last := self._last)):
            return kept
        old, new = map(site.recording.contents, (structs.replace(now, time_zone=then.time_zone), now))
        if (old.start, old.interval_s) != (known.start, new.interval_s):
            return kept
        if old.layout == new.layout:  # No record has moved against the first.
            return kept
        if not Comparison(site, known.cells(before=min(self._next, kept + ENDS))).at(kept).same:
            return kept
        old_zone, new_zone = (time_zone(each.time_zone or "UTC") for each in (then, now))

        def had(record: int) -> bool:
            clock = (start + timedelta(seconds=record * site.interval_s)).astimezone(new_zone)
            return records_until(last, clock.replace(tzinfo=old_zone).astimezone(UTC), site.interval_s) > 0

        if start.astimezone(new_zone).replace(tzinfo=old_zone).astimezone(UTC) != known.start:
            return kept
        records = reversed(range(self._next - kept + int(_SUMMER_S / site.interval_s)))
        return self._next - 1 - next(filter(had, records), self._next - 1 - kept)

    def _past_a_clock_change(self, first: int) -> int:
        """If a file has earlier readings at that place, but the last an hour from it, the last ones count."""
        hour = round(_HOUR_S / self._site.interval_s)
        if not (hour and self._had and self._had.at(first).agreeing):
            return first
        for end in self._ends:
            if not end.at(first).same:
                for place in first + hour, first - hour:
                    if (likeness := end.at(place)).same and likeness.doubt <= self._had.at(first).doubt:
                        return place
        return first

    def outlived(self) -> list[str]:
        """The keys of `[readings]` that the folder states otherwise, and that were revised for another file.

        A marker of no value is taken to hold for every file.
        """
        keys = sorted(self._history.restated() - {"missing"})
        if not (keys and self._site.recording):
            return []
        if not self._site.recording.has_read(self._now):
            return keys
        likeness, own = self._likeness(self._kept), None if self._now.start_time else self._dated(self._now)
        if likeness.other or (own is not None and not likeness.same and not self._has_its_old_dates()):
            return [key for key in keys if getattr(self._then, key) == getattr(self._now, key)]
        return []

    def first_round(self, unbegun: Iterable[int], tell: Callable[[str], None]) -> int:
        """The round of the file's first record, such that the log goes on with the first that it has not had.

        `unbegun` is each host's first round. It cannot begin again the one in which it was stopped.
        """
        site, kept, dated = self._site, self._kept, self._dated(self._now)
        # 0.2.0 dated numbered rounds by the clock, in spite of a start_time.
        if dated is None or (site.numbered and not kept and self._now.start_time == self._then.start_time):
            first, note = self._by_numbers()
        elif (first := self._rezoned()) != kept:
            note = _REDATED
        else:
            first, note = self._by_dates(dated)
            if (moved := self._past_a_clock_change(first)) != first:
                first, note = moved, _REDATED
        if note:
            tell(f"Note: {note}")
        return first if first == kept else without_gap(first, max([self._next, *unbegun]))

    def _passed(self, first: int) -> str:
        return f"first {max(self._next - first, 0):,} records are passed over"

    def _overlapping(self, first: int) -> tuple[int, str]:
        """Raises UserError if the last file's `start_time` would date this one's records."""
        overlap, now = "the file's readings overlap the last one's", self._now
        if self._last and now.start_time and self._dated(now) == self._dated(self._then) == self._kept:
            stale = datetime.fromisoformat(now.start_time)
            stale = stale.replace(tzinfo=stale.tzinfo or time_zone(now.time_zone or "UTC")).astimezone(UTC)
            start = stale + timedelta(seconds=(first - self._kept) * self._site.interval_s)
            raise UserError(
                f"{overlap}, but it still has that one's `start_time`, so its records would be saved under"
                f' wrong times. By the log, set start_time = "{start.isoformat()}" in [readings]'
            )
        check = ". Check `start_time`" * bool(now.start_time and first != self._dated(now))
        return first, f"{overlap}, so its {self._passed(first)}{check}"

    def _by_numbers(self) -> tuple[int, str]:
        kept, likeness = self._kept, self._likeness(self._kept)
        if likeness.differing and (found := self._search(min(kept, 0))) is not None:
            return self._overlapping(found)
        if likeness.same or not (kept or self._doubtful(likeness)):
            return kept, ""
        own_dates = not self._site.numbered or self._now.start_time != self._then.start_time
        if likeness.other and self._site.start and own_dates and not self._last:
            note = "the log has no times and other readings, so these are played from the first"
            return self._next + 1, note
        first = 0 if likeness.other else max(kept, 0)
        return first, f"{_OTHER}. By the rounds' numbers, its {self._passed(first)}"

    def _by_dates(self, dated: int) -> tuple[int, str]:
        kept, now, then = self._kept, self._now, self._then
        redated = now != then and self._start(then) != self._site.start
        # A logger's own word counts for more than readings that repeat themselves. And a download that was
        # begun under the last one's `start_time` is played whole once it has its own.
        later = dated >= self._next and (self._beheaded if now.start_time else not redated)
        former = None if now.start_time or then.start_time else self._dated(then)
        at_kept, at_dates, first = self._likeness(kept), self._likeness(dated), dated
        if dated >= self._next or at_kept.differing:
            later |= former is not None and former >= self._next
        fits_better = at_kept.doubt < at_dates.doubt or (redated and at_kept.doubt == at_dates.doubt)
        if dated != kept and not (at_dates.same and not (at_kept.same and fits_better)):
            if self._has_its_old_dates():
                return kept, _REDATED
            if former is not None and former != kept and self._likeness(former).same:
                return self._overlapping(former)
            moved = not later and (at_kept.differing or not at_kept.same) and (redated or at_dates.other)
            if moved and (found := self._search(dated if now.start_time else np.inf)) is not None:
                return self._overlapping(found)
            if at_kept.same and not later:
                return kept, _REDATED
            if redated and now.interval_seconds == then.interval_seconds:
                # Either dating may be the log's. What is played twice is at least not lost.
                first = max(dated, former if former is not None else dated if at_kept.other else kept)
        elif at_dates.other and now.start_time and (found := self._search(dated)) is not None:
            return self._overlapping(found)

        length, until = self._site.rounds - self._site.first_round, f"{self._last:%F %T} UTC"
        if first + length < self._next:
            note = f"the readings end before the log, at {until}. To play them, name a new data folder"
            return min(kept, self._next - length), note
        if first >= self._next:
            return first, f"the log ends at {until}, so the readings are played from their first record"
        if first != dated:
            return first, f"the log may hold this file under other times, so only its {self._passed(first)}"
        if at_dates.other or (now.start_time and self._doubtful(at_dates)):
            return first, f"{_OTHER}. By their times, the {self._passed(first)}. Check `start_time`"
        if first != kept or redated:
            return first, f"the log has the rounds up to {until}, so the {self._passed(first)}"
        return first, ""


def place_after(history: History, played: Specimen, next_round: int) -> int | None:
    """Where `up` would put a host's file, if its readings bear that out. A station has only its specimen."""
    join = Join(history, (next_round - 1, b""), played.first_round, Played(1, played), [])
    with suppress(UserError):  # The stations see a stale `start_time` for themselves.
        if join.bears_out(first := join.first_round([], lambda note: None)):
            return first
    return None
