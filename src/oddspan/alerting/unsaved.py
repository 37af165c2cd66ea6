"""Alarms that cannot wait for the index: those of pending rounds, and those that rise during a rebuild.

Once the rounds are saved and judged, they raise their alarms in the usual way.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from copy import deepcopy
from dataclasses import replace
from typing import Final, NamedTuple

from msgspec import structs

from oddspan.alarms.episodes import NumberedEvent
from oddspan.alarms.events import StoredEvent
from oddspan.alarms.index import AlarmIndex
from oddspan.alarms.notes import Delivered, decode_note
from oddspan.alarms.panel import Panel
from oddspan.alarms.rules import Tracker
from oddspan.alarms.views import AlarmViews
from oddspan.alerting.indexer import AlarmIndexer
from oddspan.alerting.paging import EarlyPage
from oddspan.api.backend import Backend, Unavailable
from oddspan.api.models import Change
from oddspan.api.watch import StatusWatch
from oddspan.errors import DecodeError
from oddspan.log.decision import LACKS_REVISION, Decision, refused
from oddspan.site.history import History

_BATCH: Final = 256
RECENT_ROUNDS: Final = 1000
"""The most that are told of in a rebuild, and how many before them show what was in alarm already."""


class Ahead(NamedTuple):
    change: Change
    page: EarlyPage | None = None
    """Unless the log is known to have its alarm."""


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

    @property
    def rounds(self) -> int:
        return self._panel.tracker.rounds

    @property
    def is_outdated(self) -> bool:
        return any(map(self._backend.borrowed, self._unlent))

    async def take_pending(self) -> None:
        while decisions := await self._backend.pending(_BATCH, self.rounds):
            await asyncio.to_thread(self.take, decisions)

    def take(self, decisions: Sequence[Decision]) -> None:
        """A withheld verdict counts, as it is true under the revision that the gateways go by."""
        logged, first = self._backend.history(), self._backend.first_unsaved()
        for decision in decisions:
            history, views = logged, self._views
            if (held := decision.withheld) and (borrowed := self._backend.borrowed(held.seal)):
                history, views = borrowed, views.by(borrowed)
                decision = decision.opened()
            elif held:
                self._unlent.add(held.seal)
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
            if missed or decision.reason == LACKS_REVISION:
                self._panel.tracker.rounds = decision.round + 1
            else:
                events = self._panel.take_round(decision, history.sites[decision.revision])
                self.raised += _ahead(events, history, views, decision)

    def _follow_loan(self, history: History, revision: int, borrowed: bool) -> None:
        """A tracker cannot go back, but borrowed revisions can be taken back."""
        if self._loan and not self._loan.holds_in(history, revision):
            self._panel, self._loan = self._loan.before, None
        if borrowed:
            self._loan = _Loan(history, revision, self._loan.before if self._loan else deepcopy(self._panel))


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
        """In order. Empty while rounds are being saved."""
        async with self._lock:
            status = self._watch.status
            if status.saving or not (status.pending or self._indexer.owes):
                self._forecast = None
                return []
            # Until the work is whole, an error or a cancellation must make the next call begin again.
            forecast, self._forecast = self._forecast, None
            before, self._built_on = (
                self._built_on,
                (self._watch.rounds, status.notes, self._backend.recounts()),
            )
            if forecast is None or forecast.is_outdated or before != self._built_on:
                forecast = _Forecast(self._backend, self._views, *await self._indexer.ask(self._state))
            await forecast.take_pending()
            self._forecast = forecast
            return list(forecast.raised)

    def _state(self, index: AlarmIndex) -> tuple[Panel, list[Ahead]]:
        """Saving may have stopped between a round and its findings."""
        events = [event for each in index.progress.unsaved for event in each.finding.events]
        return deepcopy(index.memory.panel), _ahead(events, self._backend.history(), self._views)


class RecentAlarms:
    """Goes by the last rounds alone. It knows no shelves or works, so it errs towards telling."""

    def __init__(self, backend: Backend, views: AlarmViews) -> None:
        self._backend = backend
        self._views = views
        self._forecast: _Forecast | None = None
        self._recounts = 0
        self._first = 0
        """The rounds before it are taken to be delivered."""

    async def raised(self, rounds: int, notes: int, pending: bool) -> list[Ahead]:
        """By a log of so many rounds and notes and, if `pending`, by the rounds that wait."""
        # Until the work is whole, an error or a cancellation must make the next call begin again.
        forecast, self._forecast = self._forecast, None
        before, self._recounts = self._recounts, self._backend.recounts()
        if forecast is None or forecast.is_outdated or before != self._recounts:
            self._first = max(await asyncio.to_thread(self._delivered, notes), rounds - RECENT_ROUNDS)
            panel = Panel(Tracker(rounds=max(self._first - RECENT_ROUNDS, 0)))
            forecast = _Forecast(self._backend, self._views, panel, [])
        while forecast.rounds < rounds:
            decisions = await asyncio.to_thread(self._saved, forecast.rounds, rounds)
            await asyncio.to_thread(forecast.take, decisions)
        if pending:
            await forecast.take_pending()
        self._forecast = forecast
        return [each for each in forecast.raised if each.change.round >= self._first]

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

    def _saved(self, first: int, stop: int) -> Sequence[Decision]:
        if not (entries := self._backend.rounds(first, min(_BATCH, stop - first))):
            raise Unavailable("this station is copying its log again")
        return [Decision.decode(entry.body) for entry in entries]


def _ahead(
    events: list[StoredEvent], history: History, views: AlarmViews, pending: Decision | None = None
) -> list[Ahead]:
    found = []
    for event in events:
        if event.change == "raised":
            change, rise = views.change(NumberedEvent(0, event, None)), event.alarm.origin
            time = views.pending_time(pending) if pending else change.time
            page = EarlyPage(rise, history.digests[rise.revision])
            found.append(Ahead(replace(change, change="unsaved_raised", time=time), page))
    return found
