"""What the routes of one station share."""

import asyncio
import math
from collections import deque
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import suppress
from contextvars import ContextVar
from functools import partial
from time import time as wall_s
from typing import Annotated, Final, TypeVar

import msgspec
from fastapi import Depends, HTTPException, Request, Response

from oddspan.api import models
from oddspan.api.backend import Backend, Unavailable, WebOptions
from oddspan.api.downloads import Downloads
from oddspan.api.following import follow_log
from oddspan.api.headers import STALE
from oddspan.api.models import Problem
from oddspan.api.periods import BLOCK_ROUNDS, BlockTimes, Periods
from oddspan.api.readings import SavedReadings
from oddspan.api.revisions import RevisionViews
from oddspan.api.trends import Trends, saved_entries
from oddspan.api.users import Users
from oddspan.archive.service import StationArchive
from oddspan.diagnostics.atlas import ChartCache
from oddspan.history.index import AlarmIndex
from oddspan.history.review import Review
from oddspan.history.views import AlarmViews
from oddspan.log.decision import Ranges
from oddspan.paging.service import Alerting
from oddspan.protocol.health import HostHealth
from oddspan.runtime.process import together
from oddspan.site.history import History, SiteRevision
from oddspan.web.exceedances import StationExceedances
from oddspan.web.previews import Previews
from oddspan.web.rendered import RenderedRounds
from oddspan.web.sensor_values import SensorValues
from oddspan.web.tokens import TokenLease
from oddspan.web.turns import out_of_turn
from oddspan.web.uncompared import UncomparedSensors

T = TypeVar("T")

RECENT_ROUNDS: Final = 120
LAGGING_ROUNDS: Final = 10
"""A host whose last report is this much older than the newest is taken to be down."""
CATCH_UP_S: Final = 2.0
"""How long a request waits for the station to catch up. More delays its move to another station."""
_BEHIND: Final = (
    "this station may be behind the others, and could not catch up: ask another, or read its folder"
)
NEVER_STALE: Final = {
    # These are about this station alone.
    *("/api/status", "/api/me", "/metrics", "/api/pending", "/api/pending/alarms"),
    # These give what never changes, and catch up before they deny anything.
    *("/api/rounds", "/api/rounds/{number}", "/api/rounds/{number}/view", "/api/stream", "/api/late"),
    *("/api/late/values", "/api/revisions/{number}/{file}"),
    # These always catch up.
    *("/api/period", "/api/users"),
}
_only_reading = ContextVar("only_reading", default=False)
"""However many clients read, actions and new rounds go first."""
_state = ContextVar[dict[str, object]]("state")
"""Of the request that is being answered."""


class WebService:
    def __init__(self, backend: Backend, options: WebOptions, alerting: Alerting) -> None:
        self.backend = backend
        self.options = options
        self.alerting = alerting
        self.watch, times = alerting.watch, alerting.times

        def times_ms(rounds: range) -> list[int]:
            return times.ms_of(saved_entries(backend, rounds))

        self.periods, self.readings = Periods(times_ms), SavedReadings(backend, times, times_ms)
        self.rounds = RenderedRounds(backend, self.watch, self.views.round)
        self.ranged_rounds = RenderedRounds(backend, self.watch, partial(self.views.round, ranges=True))
        self.round_views = RenderedRounds(backend, self.watch, self.views.round_view)
        self.tallies = RenderedRounds(backend, self.watch, self.views.tally)
        self.downloads = Downloads(backend.notes)
        self.trends = Trends(backend, self.views, self.downloads, self.readings)
        self.sensor_values = SensorValues(backend, self.watch, self.views, self.readings, options.folder)
        self.exceedances = StationExceedances(backend, self.watch, times, self.views, options.folder)
        self.archive = StationArchive(backend, self.watch, options.folder)
        self.uncompared = UncomparedSensors(backend, self.watch)
        self.users = Users(backend, self.watch)
        self.lease = TokenLease(backend, self.users, options.folder, lambda: wall_s())
        self.charts = ChartCache()
        self.previews = Previews()
        self.revisions = RevisionViews(self.views, backend.rounds)
        self.review = Review(backend, backend.history)
        self.recent_shares: deque[tuple[int, float]] = deque(maxlen=RECENT_ROUNDS)
        self._merging = asyncio.Lock()
        self._merged: tuple[AlarmViews, list[HostHealth], models.MeshHealth] | None = None

    @property
    def views(self) -> AlarmViews:
        """Under the latest revision that the station has read."""
        return self.alerting.views.of(self.backend.site)

    async def run(self) -> None:
        indexer = self.alerting.indexer

        def may_begin() -> bool:
            return indexer.has_caught_up

        await together(
            self._sample_shares(),
            self.sensor_values.run(may_begin),
            self.exceedances.run(may_begin),
            self.archive.run(may_begin, indexer.ask, self.alerting.times),
            self._learn_periods(may_begin),
            self.users.tell_others(),
            self.lease.run(),
            self.uncompared.run(),
        )

    def now_ms(self, fed: bool = False) -> int | None:
        return self.alerting.true_ms(wall_s(), fed)

    def require_serving(self) -> None:
        self.watch.refresh()
        if not self.watch.serving:
            reason = self.watch.status.reason
            raise Unavailable("this station has not caught up" + (f": {reason}" if reason else ""))

    def require_readable(self) -> None:
        """A request that only reads may have what a station has saved before it has caught up, as stale."""
        self.watch.refresh()
        if self.watch.status.stale and _only_reading.get():
            _state.get()[STALE] = True
        else:
            self.require_serving()

    async def catch_up(self, rounds: float = math.inf) -> None:
        """Waits until it has the first `rounds` rounds, or else every round and note that is saved anywhere.

        Call this before denying anything: a paused or cut-off station serves without knowing that it lags.
        """
        self.require_readable()
        if rounds <= self.watch.rounds:
            return
        self.require_serving()
        try:
            async with out_of_turn(), asyncio.timeout(CATCH_UP_S):
                rounds = min(rounds, await self.backend.most_saved())
                while self.watch.rounds < rounds:
                    await self.watch.changed.wait()
        except TimeoutError:
            raise Unavailable(_BEHIND) from None
        self.require_serving()

    async def up_to_date(self, read: Callable[[], Awaitable[list[T]]]) -> list[T]:
        """A page that is empty only if no station has more."""
        self.require_readable()
        if page := await read():
            return page
        await self.catch_up()
        return await read()

    async def know(self, *sensors: str) -> None:
        """Call this before denying a sensor's name, which a revision may have added."""

        def known() -> bool:
            site = self.backend.history().site
            with suppress(KeyError):
                return all(site.number(name) < site.sensors for name in sensors)
            return False

        if sensors and not await asyncio.to_thread(known):
            await self.catch_up()

    async def history_with(self, revision: int) -> History:
        """Raises 404 if there is no such revision."""
        history = await asyncio.to_thread(self.backend.history)
        if revision >= len(history.revisions):
            await self.catch_up()
            history = await asyncio.to_thread(self.backend.history)
        if not 0 <= revision < len(history.revisions):
            raise HTTPException(404, f"revision {revision} is not saved")
        return history

    async def revision_views(self, saved: Sequence[SiteRevision]) -> list[models.Revision]:
        ended: Sequence[dict[str, Ranges] | None] = [None] * len(saved)
        with suppress(Unavailable):  # Revisions are served even while alarms are not.
            ended = await self.ask(lambda index: [index.ended_by(each.number) for each in saved])
        show, rounds = self.revisions.revision, self.watch.rounds
        return await asyncio.to_thread(
            lambda: [show(each, rounds, its) for each, its in zip(saved, ended, strict=True)]
        )

    async def ask(self, question: Callable[[AlarmIndex], T]) -> T:
        """A station that cannot save gives the alarms as far as they are saved, and marks that as stale."""
        self.require_readable()
        records, state = self.watch.rounds + self.watch.status.notes, _state.get({})
        settled, found = await self.alerting.indexer.ask(
            lambda index: (index.settled, question(index)), yielding=_only_reading.get()
        )
        if STALE in state and settled.records < records:
            state[STALE] = True
        return found

    async def health(self) -> models.MeshHealth:
        """Merging 1,000 hosts' reports takes a tenth of a second, so all requests share that for a round."""
        async with self._merging:
            views, reports = self.views, self._reports()
            if not self._merged or self._merged[:2] != (views, reports):
                self._merged = views, reports, await asyncio.to_thread(views.health, reports)
            return self._merged[2]

    def _reports(self) -> list[HostHealth]:
        reports = self.backend.health()
        newest = max((report.round for report in reports), default=0)
        return [report for report in reports if report.round > newest - LAGGING_ROUNDS]

    async def _learn_periods(self, may_begin: Callable[[], bool]) -> None:
        """The index saw each round while it was sound, so a search by time need not read what is damaged."""
        known = 0

        def times(index: AlarmIndex) -> tuple[int, list[BlockTimes], dict[int, int]]:
            return (
                index.histories.rounds,
                index.histories.blocks(known // BLOCK_ROUNDS),
                index.histories.turns(),
            )

        async def step() -> None:
            nonlocal known
            if known < self.watch.rounds:
                filed, blocks, self.periods.turns = await self.ask(times)
                await asyncio.to_thread(self.periods.learn, blocks, self.alerting.times.ms)
                known = filed

        await follow_log(self.watch, "learn the rounds' times", step, may_begin)

    async def _sample_shares(self) -> None:
        """When a round is saved, the hosts' latest reports are all of one round, as a rule the one before."""
        sampled = 0
        while True:
            if sampled != self.watch.rounds:
                sampled, reports = self.watch.rounds, self._reports()
                round = max((report.round for report in reports), default=0)
                current = [report for report in reports if report.round == round]
                if raw := sum(report.raw_bytes for report in current):
                    if self.recent_shares and self.recent_shares[-1][0] == round:
                        self.recent_shares.pop()
                    self.recent_shares.append((round, sum(report.air_bytes for report in current) / raw))
            await self.watch.changed.wait()


async def _service(request: Request) -> WebService:
    _only_reading.set(request.method == "GET")
    _state.set(request.scope["state"])
    service: WebService = request.app.state.service
    return service


Station = Annotated[WebService, Depends(_service)]


async def catch_up_or_mark(station: WebService) -> None:
    """Any answer that a later record could change has all that was saved anywhere, or says that it may not.

    A station without a pair does not wait for the others, so that its operators are served at once.
    """
    stale = True
    if station.watch.timed_status().pair:
        with suppress(Unavailable):
            await station.catch_up()
            stale = False
    _state.get()[STALE] = stale


async def mark_if_stale(request: Request, station: Station) -> None:
    """An action catches up as it is saved, or calls `catch_up_or_mark` if it was saved before."""
    if request.method == "GET" and request.scope["route"].path not in NEVER_STALE:
        await catch_up_or_mark(station)


def is_stale() -> bool:
    """Whether the answer is marked. Ask after the last wait, in which the station may lose its pair."""
    return bool(_state.get().get(STALE))


def is_event_source(request: Request) -> bool:
    return request.scope["path"] == "/api/stream" and "text/event-stream" in request.headers.get("accept", "")


def answer(content: object, status: int = 200, headers: Mapping[str, str] | None = None) -> Response:
    """`content` is a model, or JSON that is already encoded."""
    body = content if isinstance(content, bytes) else msgspec.json.encode(content)
    return Response(body, status, headers, "application/json")


def unavailable(cause: str) -> Response:
    return answer(Problem(cause), 503, {"Retry-After": "1"})
