"""A station's store or a backup as a `ResultSource`, with no station running. Its files are only read."""

import sqlite3
import sys
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from datetime import datetime
from functools import cached_property
from itertools import takewhile
from pathlib import Path
from typing import TYPE_CHECKING, Final

import msgspec

from oddspan.api.archive import ArchiveQuery
from oddspan.api.downloads import Downloads
from oddspan.api.fetches import FetchViews
from oddspan.api.long import whole
from oddspan.api.models import Intervals, Overview
from oddspan.api.periods import EVER_MS, NEVER_MS, Periods
from oddspan.api.readings import STAND_IN, SavedReadings, verdict_notes
from oddspan.api.revisions import RevisionViews
from oddspan.api.times import Times
from oddspan.api.trends import with_histograms
from oddspan.archive.notes import MEDIANS
from oddspan.errors import UserError
from oddspan.exceedances import register
from oddspan.exceedances.from_log import LogExceedances
from oddspan.exports.sources import RUN_FILES
from oddspan.history import segments, snapshot
from oddspan.history.index import AlarmIndex
from oddspan.history.review import Review
from oddspan.history.views import AlarmViews
from oddspan.legacy.convert import LogConversion
from oddspan.log.database import StoreError
from oddspan.log.decision import revision_of, time_of
from oddspan.log.fetches import HISTORY, SNAPSHOT, histories_of
from oddspan.log.late import fed_id
from oddspan.log.reader import StoreReader
from oddspan.log.record import ANOTHER_SITE, RoundRecord
from oddspan.log.revisions import read_history, read_revisions
from oddspan.site.history import History
from oddspan.site.load import open_files
from oddspan.site.model import Site

if TYPE_CHECKING:
    import polars as pl

    from oddspan.archive.named import LogMedians

_PAGE: Final = 1000


class StoreSource:
    """The log's own revisions name its sensors. One that an earlier release made needs `site` for that."""

    def __init__(self, folder: Path, site: Site | None, index: AlarmIndex | None = None) -> None:
        """An `index` that has read a beginning of this log spares it that work."""
        self._reader = StoreReader(folder)
        with self._reading():
            identity, state = self._reader.head()
            if site is None:
                if (first := next(read_revisions(self._reader), None)) is None:
                    raise UserError(
                        f"{folder} holds its sensors by number: name the site's folder too, with --site"
                    )
                site = open_files(first.files)
            self._history = read_history(self._reader, site) or History.begin(site)
        self.site = self._history.site
        if identity is None:
            raise UserError(f"{folder} holds no log: its station has not yet had a copy from another")
        if identity.site != self._history.sites[0].fingerprint:
            raise UserError(f"{folder} {ANOTHER_SITE}")
        self._identity, self._tip = identity, state.saved
        self._kept, self._copy = index, folder / snapshot.FILE
        self._tried_copy = index is not None
        self._times = Times(self, self.saved)
        self._views = AlarmViews(self.site, self._times, self.history)

    @cached_property
    def _periods(self) -> Periods:
        times = self._times
        periods = Periods(
            lambda rounds: times.ms_of(self._reader.rounds(rounds.start, len(rounds))),
            lambda rounds: [times.ms(*each) for each in self._reader.unchecked_times(rounds)],
        )
        self._load_copy()
        if self._kept:
            periods.learn(self._kept.histories.blocks(), times.ms)
            periods.turns = self._kept.histories.turns()
        return periods

    @cached_property
    def _readings(self) -> SavedReadings:
        def times_ms(rounds: range) -> list[int]:
            """They only place late verdicts, and a damaged round must not keep others from being read."""
            stored = dict(self._reader.unchecked_times(rounds))
            return [self._times.ms(number, stored.get(number)) for number in rounds]

        readings = SavedReadings(self._reader, self._times, times_ms)
        late = sum(number < self._tip.notes for number in verdict_notes(self._reader))
        while readings.advance(self.saved(), late):
            pass
        return readings

    def _load_copy(self) -> None:
        """The station's copy of its index spares it most of the log, if it is of a beginning of that."""
        tried, self._tried_copy = self._tried_copy, True
        if tried or self._kept:
            return
        with suppress(snapshot.Untrusted, sqlite3.DatabaseError, StoreError):
            index, tip = AlarmIndex(self._copy, self.history, LogConversion(self._copy)), self._tip
            is_within = 0 < index.taken[0] <= tip.rounds and index.progress.filed.notes <= tip.notes
            if is_within and index.follows(self._reader):
                index.read_through(self._reader, tip.rounds, tip.notes)
                self._kept = index

    def history(self) -> History:
        return self._history

    def saved(self) -> int:
        return self._tip.rounds

    def period(self, since_ms: int, until_ms: int) -> list[range]:
        with self._reading():
            return self._periods.find(self.saved(), since_ms, until_ms)

    def rounds(self, wanted: range) -> Iterator[bytes]:
        return map(whole, map(self._views.round, self._entries(wanted)))

    def outlines(self, wanted: range) -> Iterator[bytes]:
        with self._index() as index:
            found = index.histories.outlines.after(wanted.start - 1, self._copy.with_name(segments.FOLDER))
        with self._reading():
            for each in takewhile(lambda each: each.first in wanted, found):
                yield self._views.outline(each, *self._reader.rounds(each.last, 1))

    def values(self, wanted: range, span_ms: tuple[int, int] = EVER_MS) -> Iterator[bytes]:
        with self._reading():
            readings, parts = self._readings, [wanted]
            if span_ms != EVER_MS:
                spans = readings.rounds_of_time(self.period(*span_ms), *span_ms)
                parts = [range(max(first, wanted.start), min(stop, wanted.stop)) for first, stop in spans]
            for part in parts:
                entries = self._entries(part) if self.saved() else [STAND_IN] * len(part)
                for brought in readings.brought(readings.moments(entries, readings.late_in(part), span_ms)):
                    yield from self._views.values(brought)

    def late_rounds(self) -> Iterator[int]:
        with self._reading():
            return iter(self._readings.rounds_of_late())

    def histograms(self, wanted: range) -> Iterator[bytes]:
        return map(self._views.round_view, self._entries(with_histograms(wanted)))

    def late(self, values: bool = False) -> Iterator[bytes]:
        with self._reading():
            for first in range(0, self._reader.late_count(), _PAGE):
                for number, note in enumerate(self._reader.late(first, _PAGE), first):
                    if note.number < self._tip.notes:
                        yield whole((self._views.late_values if values else self._views.late)(number, note))

    def fed(self, since_ms: int, until_ms: int, values: bool = False) -> Iterator[bytes]:
        with self._reading():
            after, view = fed_id(since_ms), self._views.fed_values if values else self._views.fed
            while notes := [each for each in self._reader.fed(after, _PAGE) if each.id < fed_id(until_ms)]:
                yield from (whole(view(each)) for each in notes if each.number < self._tip.notes)
                after = notes[-1].id

    def events(self, first_round: int = 0, open_in: int = 0) -> Iterator[bytes]:
        with self._index() as index:
            after = index.first_event(first_round) - 1
            while page := index.events(after, _PAGE, open_in=open_in):
                yield from (msgspec.json.encode(self._views.event(each)) for each in page)
                after = page[-1].number

    def alarms(self) -> Iterator[bytes]:
        with self._index() as index:
            review, listed = Review(self._reader, self.history), index.listed(None, 0, sys.maxsize)
            yield from map(msgspec.json.encode, review.alarms(self._views, index, listed)())

    def exceedances(self, since_ms: int = -NEVER_MS, until_ms: int = NEVER_MS) -> list[bytes]:
        """The station's register spares it the part of the log that is filed there."""
        log = LogExceedances(self._reader, self.history, self._times, self._views)

        def found(path: Path | None) -> list[bytes]:
            with self._reading(), closing(register.Register.in_memory(path)) as filed:
                while not log.advance(filed, self._tip.rounds, self._tip.notes):
                    pass
                return [msgspec.json.encode(log.shown(each)) for each in filed.found(since_ms, until_ms)]

        with suppress(*register.FAULTS):
            return found(self._reader.path.with_name(register.FILE))
        return found(None)

    def revisions(self) -> Iterator[bytes]:
        show = RevisionViews(self._views, self._reader.rounds).revision
        with self._index() as index:
            for each in self._history.revisions:
                yield msgspec.json.encode(show(each, self.saved(), index.ended_by(each.number)))

    def histories(self, sensor: str | None = None) -> Iterator[bytes]:
        views = FetchViews(self._reader, self._views, self._history.sites, self.saved())
        try:
            prefix = HISTORY if sensor is None else histories_of(self.site.number(sensor))
        except KeyError:
            return
        with self._reading():
            yield from (msgspec.json.encode(views.history(each)) for each in views.requests(prefix)[::-1])

    def snapshots(self) -> Iterator[bytes]:
        views = FetchViews(self._reader, self._views, self._history.sites, self.saved())
        with self._reading():
            yield from (msgspec.json.encode(views.snapshot(each)) for each in views.requests(SNAPSHOT)[::-1])

    @cached_property
    def _medians(self) -> "LogMedians":
        from oddspan.archive.named import LogMedians
        from oddspan.archive.store import FolderArchive

        return LogMedians(FolderArchive(self._reader), self._history)

    def archive(self, query: ArchiveQuery) -> Iterator["pl.DataFrame"]:
        from oddspan.archive.query import answer

        with self._reading():
            yield from answer(self._medians, query)

    def awaits_drift_check(self) -> bool:
        """Whether its station has yet to save one."""
        with self._reading():
            if not (self.site.judges_drift and self._reader.notes_named(MEDIANS)):
                return False
            from oddspan.archive.drift import due_days
            from oddspan.archive.store import FolderArchive

            (last,) = self._reader.rounds(self.saved() - 1, 1)
            site, (now_ms,) = self._history.sites[revision_of(last.body)], self._times.ms_of([last])
            with closing(FolderArchive(self._reader)) as store:
                return bool(due_days(store, site, now_ms))

    def write_archive(self, folder: Path) -> None:
        """Among the files of a run."""
        with self._reading():
            if self._reader.notes_named(MEDIANS):
                self._medians.write(folder / RUN_FILES["archive"])

    def overview(self) -> bytes:
        with self._index() as index:
            views = self._views
            works = views.works(index, index.works(0, sys.maxsize), None)
            downloads = Downloads(self._reader.notes).saved(self.site)
            intervals = Intervals(index.memory.former_rounds, downloads)
            overview = Overview.of(views.site_info({}), views.batteries(index), works, intervals)
            return msgspec.json.encode(overview)

    def layout(self, revision: int) -> bytes:
        return self._views.under(revision).layout

    def start_time(self) -> datetime:
        return self._identity.start_time

    def time_ms(self, round: int) -> int | None:
        return time_of(self._reader.rounds(round, 1)[0].body)

    def _entries(self, wanted: range) -> Iterator[RoundRecord]:
        with self._reading():
            size = _PAGE if wanted.step == 1 else 1
            for first in wanted[::size]:
                yield from self._reader.rounds(first, min(size, wanted.stop - first))

    @contextmanager
    def _index(self) -> Iterator[AlarmIndex]:
        """It is read from the log once. A damaged record leaves none behind."""
        self._load_copy()
        index, self._kept = self._kept, None
        with self._reading():
            index = index or AlarmIndex(None, self.history, LogConversion(self._copy))
            index.read_through(self._reader, self._tip.rounds, self._tip.notes)
            self._kept = index
            yield index

    @contextmanager
    def _reading(self) -> Iterator[None]:
        try:
            yield
        except StoreError as error:
            raise UserError(f"cannot read {self._reader.path}: {error}") from None
