"""A panel that judges verdicts ahead of the index, so that their alarms can go ahead of the log.

No verdict stops it. One on which the rules fail leaves the panel as it was, and goes to a spare panel that
remembers only such verdicts. So a fault in what is remembered costs a repeated page, and no missed one.
Nor does it read the store, whose disk may have failed.
"""

import asyncio
import sys
import time
import zlib
from collections.abc import Callable, Container, Hashable, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import cached_property
from operator import methodcaller
from typing import Final, NamedTuple

import msgspec
from msgspec import structs

from oddspan.alarms.events import StoredEvent
from oddspan.alarms.panel import Panel
from oddspan.alarms.rules import Tracker
from oddspan.api.backend import Backend, Unavailable
from oddspan.api.models import Change
from oddspan.api.times import Times
from oddspan.history.episodes import NumberedEvent
from oddspan.history.views import AlarmViews
from oddspan.log.database import StoreError
from oddspan.log.decision import LACKS_REVISION, UNSEEN, Decision, refused
from oddspan.paging.early import EarlyPage
from oddspan.runtime.trouble import Trouble
from oddspan.site.history import History
from oddspan.site.model import Site

_PENDING_BATCH: Final = 16
_OWN_SERIALS: Final = range(10**8, 10**9)
SLICE_S: Final = 0.5
"""A long queue is taken for so long at a time, so that its first alarms do not wait for its end."""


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

    def with_own_id(self) -> "Ahead":
        """One that no other sensors' alarm will have, for the log to merge. An outlier's has that."""
        if not (page := self.page) or page.rise.reading:
            return self
        serial = _OWN_SERIALS[zlib.crc32(msgspec.msgpack.encode(page.key)) % len(_OWN_SERIALS)]
        name = page.rise.alarm._replace(serial=serial)
        return Ahead(replace(self.change, alarm=str(name)), page.named(name))

    def is_of_outlier_in(self, tags: Container[str]) -> bool:
        """A shared alarm's tag is its id, which another panel may have given to other damage."""
        return bool(self.page and self.page.rise.reading and self.page.rise.alarm.tag in tags)


class _Loan(NamedTuple):
    """The borrowed revision that a tracker is under, and the tracker from before any."""

    history: History
    revision: int
    before: Panel

    def holds_in(self, history: History, revision: int) -> bool:
        return revision >= self.revision and history.has(self.revision, self.history.digests[self.revision])


class Forecast:
    def __init__(self, backend: Backend, panel: Panel, raised: list[Ahead]) -> None:
        self._backend = backend
        self._panel = panel
        self.raised = raised
        self._loan: _Loan | None = None
        self._unlent: set[bytes] = set()
        """The seals of the verdicts that were passed over, as a start forgets what was borrowed."""
        self._unknown: set[int] = set()
        """The revisions of those that were passed over as its log had not caught up."""
        self._late = 0
        """How many pending late verdicts it has taken."""
        self.is_whole = True
        """It has not stopped amid the queue."""
        self.has_gaps = False
        """It has not seen every verdict, so the index may give its ids to other damage."""
        self._saved_alarms = {*panel.latches}
        self._judged_rounds = self.rounds
        """Up to the last that it has not passed over."""
        self._spare: Forecast | None = None
        self._trouble = Trouble("")

    @classmethod
    def fresh(cls, backend: Backend, rounds: int, raised: list[Ahead]) -> "Forecast":
        """One that knows of nothing before that round."""
        return cls(backend, Panel(Tracker(rounds=rounds)), raised)

    @property
    def rounds(self) -> int:
        return self._panel.tracker.rounds

    @property
    def is_outdated(self) -> bool:
        known = range(len(self._backend.known_history().sites))
        return any(map(self._backend.borrowed, self._unlent)) or not self._unknown.isdisjoint(known)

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

    def take(self, decisions: Sequence[Decision], are_pending: bool = False) -> None:
        for each in decisions:
            self._survive(methodcaller("_take_round", each, are_pending))
            self._panel.tracker.rounds = each.round + 1

    def take_late(self, decision: Decision) -> None:
        """Or a fed round."""
        self._survive(methodcaller("_take_late", decision))

    def skip_to(self, round: int) -> None:
        """The index will judge those before it, so they do not count as missed."""
        self._judged_rounds = round

    def break_counts(self, fed: bool, are_rounds: bool) -> None:
        """Verdicts of that side were passed over. If those were late ones, its last rounds still add up."""
        self.has_gaps = True
        if tracker := self._panel.fed if fed else self._panel.tracker:
            delays = self._backend.site.alarms
            tracker.break_counts(0 if are_rounds else max(2 * delays.on_rounds, delays.unreached_rounds))

    def take_as_known(self) -> None:
        """What it has raised so far is old, and an operator may have acknowledged or reset it."""
        self.raised.clear()
        self._saved_alarms |= self._panel.latches.keys()
        self._panel.once_seen |= self._panel.latches.keys()

    def _survive(self, judge: Callable[["Forecast"], None]) -> None:
        self._panel.quiet, rounds = [], self.rounds
        before = msgspec.msgpack.encode(self._panel)
        try:
            judge(self)
        except Exception as error:
            self._trouble.report("the alarms' rules fail on a verdict", "judging it apart", bug=error)
            self._panel = msgspec.msgpack.decode(before, type=Panel)
            fresh = self.fresh(self._backend, rounds, self.raised)
            for spare in filter(None, (self._spare, fresh)):
                self._spare = None
                with suppress(Exception):
                    judge(spare)
                    self._spare = spare
                    return

    def _take_late(self, decision: Decision) -> None:
        verdict, history = self._opened(decision, logged := self._backend.known_history())
        is_told = verdict.status != "refused" or (verdict.in_turn and not verdict.withheld)
        if is_told and self._knows(verdict, history):
            self._doubt_latches(0, site := history.sites[verdict.revision])
            latest = (self._loan.history if self._loan else history).site
            events = self._panel.take_late(verdict, site, self._panel.alarms.get, latest=latest)
            self.raised += as_ahead(events, history, logged, self._backend, verdict)

    def _knows(self, verdict: Decision, history: History) -> bool:
        """Its revision. If not, it is outdated once it does."""
        if not (is_known := verdict.revision < len(history.sites)):
            self._unknown.add(verdict.revision)
        return is_known

    def _opened(self, decision: Decision, logged: History) -> tuple[Decision, History]:
        """A withheld verdict counts, as it is true under the revision that the gateways go by."""
        if (held := decision.withheld) and (borrowed := self._backend.borrowed(held.seal)):
            return decision.opened(), borrowed
        if held:
            self._unlent.add(held.seal)
        return decision, logged

    def _take_round(self, round: Decision, is_pending: bool) -> None:
        logged, first = self._backend.known_history(), self._backend.first_unsaved()
        decision, history = self._opened(round, logged)
        loan = self._loan
        if loan and decision.status == "refused" and not loan.holds_in(history, decision.revision):
            # A start refuses rounds before it has borrowed again, so only a verdict ends a loan.
            history = loan.history
            bare = refused(decision.round, decision.reason or "")
            decision = structs.replace(bare, revision=loan.revision, time_ms=decision.time_ms)
        elif decision.reason != LACKS_REVISION:
            self._follow_loan(history, decision.revision, history is not logged)
        # Other stations have most likely judged these. A verdict is true even on an old disk.
        missed = decision.status == "refused" and decision.round < first
        is_blind = decision.reason == LACKS_REVISION or (is_pending and decision.reason == UNSEEN)
        if missed or is_blind or not self._knows(decision, history):
            self._panel.tracker.rounds = decision.round + 1
        else:
            site = history.sites[decision.revision]
            self._doubt_latches(missed_rounds := self._missed_before(decision, site), site)
            self._panel.tracker.doubt_absences(missed_rounds, site)
            self._judged_rounds = decision.round + 1
            events = self._panel.take_round(decision, site)
            self.raised += as_ahead(events, history, logged, self._backend, decision)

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
            self._loan = _Loan(history, revision, self._loan.before if self._loan else copy_of(self._panel))


def copy_of(panel: Panel) -> Panel:
    return msgspec.msgpack.decode(msgspec.msgpack.encode(panel), type=Panel)


class _PageTimes:
    """Dates the pages of a verdict by that alone. Those of saved rounds do without a store that fails."""

    def __init__(self, backend: Backend, verdict: Decision | None) -> None:
        self._backend, self._verdict = backend, verdict
        self.site, self.start_time = backend.site, backend.start_time

    def time_ms(self, round: int) -> int | None:
        with suppress(Unavailable, StoreError):
            return self._verdict.time_ms if self._verdict else self._backend.time_ms(round)
        return None


def as_ahead(
    events: list[StoredEvent],
    history: History,
    logged: History,
    backend: Backend,
    verdict: Decision | None = None,
) -> list[Ahead]:
    if not (events := [each for each in events if each.change == "raised"]):
        return []
    views = AlarmViews(
        history.site, Times(_PageTimes(backend, verdict), lambda: sys.maxsize), lambda: history
    )
    found = []
    for event in events:
        change, rise = views.change(NumberedEvent(0, event, None)), event.rise
        when = views.pending_time(verdict) if verdict else change.time
        when = views.moment(rise.time_ms) if rise.time_ms else when
        time_ms = verdict.time_ms if verdict and not rise.late else None
        page = EarlyPage.of(rise, history, logged)._replace(time_ms=time_ms)
        found.append(Ahead(replace(change, change="unsaved_raised", time=when), page))
    return found
