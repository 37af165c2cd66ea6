"""Alarms that cannot wait for the index: those of pending verdicts, and those that rise during a rebuild.

Once the verdicts are saved and judged, they raise their alarms in the usual way.
"""

import asyncio
import sys
import time
from bisect import bisect_left
from collections.abc import Hashable, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Final, NamedTuple

import msgspec
from msgspec import structs

from oddspan.alarms.events import StoredEvent
from oddspan.alarms.notes import Delivered, decode_note
from oddspan.alarms.panel import Panel
from oddspan.alarms.rules import Tracker
from oddspan.api.backend import Backend, LateVerdict, Unavailable
from oddspan.api.models import Change, Status
from oddspan.api.readings import verdict_notes
from oddspan.api.watch import StatusWatch
from oddspan.errors import DecodeError
from oddspan.history.episodes import NumberedEvent
from oddspan.history.index import AlarmIndex
from oddspan.history.views import AlarmViews
from oddspan.log.decision import LACKS_REVISION, UNSEEN, Decision, refused
from oddspan.log.late import verdict_of
from oddspan.paging.early import EarlyPage
from oddspan.paging.indexer import AlarmIndexer
from oddspan.site.history import History
from oddspan.site.model import Site

_BATCH: Final = 256
_PENDING_BATCH: Final = 16
SLICE_S: Final = 1.0
"""A long queue is taken for so long at a time, so that its first alarms do not wait for its end."""
RECENT_ROUNDS: Final = 1000
"""The most that are told of in a rebuild, and how many before them show what was in alarm already."""


@dataclass(frozen=True)
class Ahead:
    change: Change
    page: EarlyPage | None = None
    """Unless the log is known to have its alarm."""

    @cached_property
    def key(self) -> Hashable:
        """Tells it from every other rise. Late verdicts can raise an alarm twice after one round."""
        change = self.change
        what = change.shelved, change.severity, change.sensors, change.reading, change.beyond
        return change.alarm, change.round, msgspec.msgpack.encode(what)


class _Loan(NamedTuple):
    """The borrowed revision that a tracker is under, and the tracker from before any."""

    history: History
    revision: int
    before: Panel

    def holds_in(self, history: History, revision: int) -> bool:
        return revision >= self.revision and history.has(self.revision, self.history.digests[self.revision])


class _Forecast:
    """A panel that is taken through rounds ahead of the index, and what they raise."""

    def __init__(self, backend: Backend, views: AlarmViews, panel: Panel, raised: list[Ahead]) -> None:
        self._backend = backend
        self._views = views
        self._panel = panel
        self.raised = raised
        self._loan: _Loan | None = None
        self._unlent: set[bytes] = set()
        """The seals of the verdicts that were passed over, as a start forgets what was borrowed."""
        self._late = 0
        """How many pending late verdicts it has taken."""
        self.is_whole = True
        """It has not stopped amid the queue."""
        self._saved_alarms = {*panel.latches}
        self._judged_rounds = self.rounds
        """Up to the last that it has not passed over."""

    @property
    def rounds(self) -> int:
        return self._panel.tracker.rounds

    @property
    def is_outdated(self) -> bool:
        return any(map(self._backend.borrowed, self._unlent))

    async def take_pending(self) -> None:
        """For up to `SLICE_S`, in the order in which they were decided, so that ids stay the same."""
        until_s, self.is_whole = time.monotonic() + SLICE_S, False
        while not self.is_whole and time.monotonic() < until_s:
            self.is_whole = not await self._take_next()

    async def _take_next(self) -> bool:
        """Returns whether there was anything."""
        lates = await self._backend.pending_late(1, self._late)
        late = lates[0] if lates else None
        stop = late.rounds_before if late else sys.maxsize
        page = await self._backend.pending(min(_PENDING_BATCH, max(stop - self.rounds, 0)), self.rounds)
        if decisions := [each for each in page if each.round < stop]:
            await asyncio.to_thread(self.take, decisions, are_pending=True)
        elif lates:
            self._late += 1
            if late:
                await asyncio.to_thread(self.take_late, late.verdict)
        return bool(decisions or lates)

    def take_late(self, decision: Decision) -> None:
        verdict, history, views = self._opened(decision, self._backend.history())
        if verdict.status != "refused" or (verdict.in_turn and not verdict.withheld):
            self._doubt_latches(0, site := history.sites[verdict.revision])
            latest = (self._loan.history if self._loan else history).site
            events = self._panel.take_late(verdict, site, self._panel.alarms.get, latest=latest)
            self.raised += _ahead(events, history, self._backend.history(), views, verdict)

    def _opened(self, decision: Decision, logged: History) -> tuple[Decision, History, AlarmViews]:
        """A withheld verdict counts, as it is true under the revision that the gateways go by."""
        if (held := decision.withheld) and (borrowed := self._backend.borrowed(held.seal)):
            return decision.opened(), borrowed, self._views.by(borrowed)
        if held:
            self._unlent.add(held.seal)
        return decision, logged, self._views

    def take(self, decisions: Sequence[Decision], are_pending: bool = False) -> None:
        logged, first = self._backend.history(), self._backend.first_unsaved()
        for each in decisions:
            decision, history, views = self._opened(each, logged)
            loan = self._loan
            if loan and decision.status == "refused" and not loan.holds_in(history, decision.revision):
                # A start refuses rounds before it has borrowed again, so only a verdict ends a loan.
                history, views = loan.history, self._views.by(loan.history)
                bare = refused(decision.round, decision.reason or "")
                decision = structs.replace(bare, revision=loan.revision, time_ms=decision.time_ms)
            elif decision.reason != LACKS_REVISION:
                self._follow_loan(history, decision.revision, history is not logged)
            # Other stations have most likely judged these. A verdict is true even on an old disk.
            missed = decision.status == "refused" and decision.round < first
            if missed or decision.reason == LACKS_REVISION or (are_pending and decision.reason == UNSEEN):
                self._panel.tracker.rounds = decision.round + 1
            else:
                site = history.sites[decision.revision]
                self._doubt_latches(missed_rounds := self._missed_before(decision, site), site)
                self._panel.tracker.doubt_absences(missed_rounds, site)
                self._judged_rounds = decision.round + 1
                events = self._panel.take_round(decision, site)
                self.raised += _ahead(events, history, logged, views, decision)

    def _missed_before(self, decision: Decision, site: Site) -> int:
        """The rounds that others may have judged. A change of clock skips no number, so there time counts."""
        chronology, skipped = self._panel.tracker.chronology, decision.round - self._judged_rounds
        spans, last_ms = chronology.spans, chronology.newest_ms
        if not spans or spans[-1][2].clock == decision.clock or last_ms is None or decision.time_ms is None:
            return skipped
        return max(skipped, int((decision.time_ms - last_ms) / 1000 / site.interval_s) - 1)

    def _doubt_latches(self, missed_rounds: int, site: Site) -> None:
        """It hears of no action, so a saved alarm that could be reset counts as reset.

        Two pages are better than none. But a shelf holds, unless the station has been away.
        """
        panel = self._panel
        for name in sorted(self._saved_alarms & panel.latches.keys()):
            alarm, latch = panel.alarms[name].origin.alarm, panel.latches[name]
            is_ready = latch.resettable or latch.absent_rounds + missed_rounds >= site.alarms.off_rounds
            if is_ready and (missed_rounds or alarm.tag not in panel.shelves):
                panel.tracker_of(name).reset(alarm)
                panel.shelves.pop(alarm.tag, None)

    def _follow_loan(self, history: History, revision: int, borrowed: bool) -> None:
        """A tracker cannot go back, but borrowed revisions can be taken back."""
        if self._loan and not self._loan.holds_in(history, revision):
            self._panel, self._loan = self._loan.before, None
        if borrowed:
            self._loan = _Loan(history, revision, self._loan.before if self._loan else _copy(self._panel))


class UnsavedAlarms:
    """The saved alarms' state is copied, and taken on through the pending rounds."""

    def __init__(
        self, backend: Backend, watch: StatusWatch, indexer: AlarmIndexer, views: AlarmViews
    ) -> None:
        self._backend = backend
        self._watch = watch
        self._indexer = indexer
        self._views = views
        self._lock = asyncio.Lock()
        self._built_on: tuple[int, int, int] | None = None
        """The rounds, notes and recounts on which the forecast is built."""
        self._forecast: _Forecast | None = None

    async def raised(self) -> list[Ahead]:
        """In order. Empty while rounds are being saved in good time."""
        rises = await self.raised_so_far()
        while self._forecast and not self._forecast.is_whole:
            rises = await self.raised_so_far()
        return rises

    async def raised_so_far(self) -> list[Ahead]:
        """Each call goes further through a long queue. It begins again only once it has been through."""
        async with self._lock:
            status = self._watch.status
            if (status.saving and not self._indexer.is_slow) or not (status.pending or self._indexer.owes):
                self._forecast = None
                return []
            # Until the work is whole, an error or a cancellation must make the next call begin again.
            forecast, self._forecast = self._forecast, None
            basis = self._watch.rounds, status.notes, self._backend.recounts()
            if forecast is None or (forecast.is_whole and (forecast.is_outdated or basis != self._built_on)):
                state = await self._indexer.ask(self._state, settled=False)
                forecast = _Forecast(self._backend, self._views, *state)
                self._built_on = basis
            await forecast.take_pending()
            self._forecast = forecast
            return list(forecast.raised)

    def _state(self, index: AlarmIndex) -> tuple[Panel, list[Ahead]]:
        """Saving may have stopped between a round and its findings."""
        events = [event for each in index.progress.unsaved for event in each.finding.events]
        history = self._backend.history()
        return _copy(index.memory.panel), _ahead(events, history, history, self._views)


class RecentAlarms:
    """Goes by the last rounds alone. It knows no shelves or works, so it errs towards telling."""

    def __init__(self, backend: Backend, views: AlarmViews) -> None:
        self._backend = backend
        self._views = views
        self._forecast: _Forecast | None = None
        self._recounts = 0
        self._notes, self._late = list[int](), 0
        """The numbers of the saved late verdicts and fed rounds, and how many are behind the forecast."""
        self._first = 0
        """The rounds before it are taken to be told."""

    async def raised(self, status: Status, told_rounds: int | None, pending: bool) -> list[Ahead]:
        """By the log after so many rounds, or else after the webhook's last note of progress.

        If `pending`, also by the verdicts that wait.
        """
        rounds = 0 if status.last_saved is None else status.last_saved + 1
        # Until the work is whole, an error or a cancellation must make the next call begin again.
        forecast, self._forecast = self._forecast, None
        recounts, verdicts = self._backend.recounts(), status.late + status.fed
        if forecast is None or len(self._notes) < verdicts:
            self._notes = await asyncio.to_thread(verdict_notes, self._backend)
        if forecast is None or (forecast.is_whole and (forecast.is_outdated or recounts != self._recounts)):
            self._recounts = recounts
            if told_rounds is None:
                told_rounds = await asyncio.to_thread(self._delivered, status.notes)
            self._first = max(told_rounds, rounds - RECENT_ROUNDS)
            panel = Panel(Tracker(rounds=max(self._first - RECENT_ROUNDS, 0)))
            forecast = _Forecast(self._backend, self._views, panel, [])
            self._late = await asyncio.to_thread(self._late_before, forecast.rounds, verdicts)
        while self._late < verdicts:
            late = await asyncio.to_thread(self._saved_late, self._late)
            await self._take_saved(forecast, late.rounds_before)
            await asyncio.to_thread(forecast.take_late, late.verdict)
            self._late += 1
        await self._take_saved(forecast, rounds)
        if pending:
            await forecast.take_pending()
        self._forecast = forecast
        # A note's alarm bears the number of the round before it.
        return [x for x in forecast.raised if x.change.round + (x.change.late or x.change.fed) >= self._first]

    def forget(self) -> None:
        self._forecast = None

    def _delivered(self, notes: int) -> int:
        """How many rounds were saved when the webhook last noted its progress."""
        for number in reversed(range(max(notes - _BATCH, 0), notes)):
            with suppress(DecodeError):
                for note in self._backend.notes(number, 1):
                    if isinstance(decode_note(note.body), Delivered):
                        return note.rounds_before
        return 0

    async def _take_saved(self, forecast: _Forecast, stop: int) -> None:
        while forecast.rounds < stop:
            decisions = await asyncio.to_thread(self._saved, forecast.rounds, stop)
            await asyncio.to_thread(forecast.take, decisions)

    def _late_before(self, round: int, count: int) -> int:
        return bisect_left(range(count), round, key=lambda each: self._saved_late(each).rounds_before)

    def _saved_late(self, number: int) -> LateVerdict:
        for note in (each for n in self._notes[number : number + 1] for each in self._backend.notes(n, 1)):
            return LateVerdict(note.rounds_before, verdict_of(note))
        raise Unavailable("this station is copying its log again")

    def _saved(self, first: int, stop: int) -> Sequence[Decision]:
        if not (entries := self._backend.rounds(first, min(_BATCH, stop - first))):
            raise Unavailable("this station is copying its log again")
        return [Decision.decode(entry.body) for entry in entries]


def _copy(panel: Panel) -> Panel:
    return msgspec.msgpack.decode(msgspec.msgpack.encode(panel), type=Panel)


def _ahead(
    events: list[StoredEvent],
    history: History,
    logged: History,
    views: AlarmViews,
    pending: Decision | None = None,
) -> list[Ahead]:
    found = []
    for event in events:
        if event.change == "raised":
            change, rise = views.change(NumberedEvent(0, event, None)), event.rise
            when = views.pending_time(pending) if pending else change.time
            time_ms = pending.time_ms if pending and not rise.late else None
            page = EarlyPage.of(rise, history, logged)._replace(time_ms=time_ms)
            found.append(Ahead(replace(change, change="unsaved_raised", time=when), page))
    return found
