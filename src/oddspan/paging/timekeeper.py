"""Tells the log the stations' time, as the rules read no clock. It does so only in real time.

The leader saves a `ClockNote` when a shelf has run out, as etcd's leader revokes a lease. It also saves one
when it finds that the records' clock is slower or less slow than the log says. A backlog has old times too,
so only rounds that keep coming at their own pace show a slow clock. But one prompt round disproves it.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from time import time as wall_s
from typing import Final, NamedTuple

import msgspec

from oddspan.alarms.notes import ClockNote, FedClockNote
from oddspan.alarms.reading import first_rounds
from oddspan.api.backend import Unavailable
from oddspan.api.models import Status
from oddspan.history.index import AlarmIndex
from oddspan.log.database import StoreError
from oddspan.log.decision import LACKS_RECORDS, Decision
from oddspan.log.late import fed_id, verdict_of
from oddspan.paging.pager import Pager, last_fed_ms

STEADY_ROUNDS: Final = 4
"""So many in a row must be equally late. With fewer, a backlog that drains slowly passes for a slow clock."""
USUAL_LAG_MS: Final = 30_000
"""A round with a true time may be saved so much later, or two rounds later if that is more."""


class _SavedRound(NamedTuple):
    round: int
    lag_ms: int
    """From the round's own time to when this station had saved it."""


class RecordsLag:
    """How far the rounds' times are behind the stations' clock."""

    def __init__(self, round_ms: float) -> None:
        self._round_ms, self._usual_ms = round_ms, max(2 * round_ms, USUAL_LAG_MS)
        self._arrivals = deque[_SavedRound](maxlen=STEADY_ROUNDS)

    def take(self, decision: Decision, now_ms: int) -> None:
        """The last saved round, as soon as it is saved. One that lacks records has waited for them."""
        follows = self._arrivals and self._arrivals[-1].round == decision.round - 1
        if not follows or decision.reason == LACKS_RECORDS:
            self._arrivals.clear()
        if decision.time_ms is not None:
            self._arrivals.append(_SavedRound(decision.round, now_ms - decision.time_ms))

    def in_place_of(self, logged_ms: int) -> int:
        """That very figure, unless the rounds show it to be wrong."""
        lags_ms = [each.lag_ms for each in self._arrivals]
        least_ms = min(lags_ms, default=logged_ms)
        is_steady = len(lags_ms) == STEADY_ROUNDS and max(lags_ms) - least_ms <= self._round_ms
        if least_ms < logged_ms - self._usual_ms or (is_steady and least_ms > logged_ms + self._usual_ms):
            return least_ms if least_ms > self._usual_ms else 0
        return logged_ms


class Timekeeper:
    """Of one side."""

    def __init__(self, pager: Pager, true_ms: Callable[[float, bool], int | None], fed: bool) -> None:
        self._pager, self._true_ms, self._fed = pager, true_ms, fed
        self._lag: RecordsLag | None = None
        self._rounds = 0
        self.lag_ms = 0
        """As the log has it."""

    def now_ms(self) -> int | None:
        return self._true_ms(wall_s(), self._fed)

    async def run(self) -> None:
        while True:
            status = self._pager.watch.status
            if status.serving and (now_ms := self.now_ms()) is not None:
                with suppress(Unavailable, StoreError):
                    await self._look(status, now_ms)
            await self._pager.pause(status)

    async def _look(self, status: Status, now_ms: int) -> None:
        def logged(index: AlarmIndex) -> tuple[int, bool]:
            panel = index.memory.panel
            tracker = panel.fed if fed else panel.tracker
            return tracker.schedule.lag_ms if tracker else 0, bool(panel.run_out(now_ms, fed))

        pager, fed = self._pager, self._fed
        self._lag = self._lag or RecordsLag(1000 * pager.backend.site.side(fed).round_seconds)
        if (rounds := pager.saved("fed" if fed else "rounds")) != self._rounds:
            self._lag.take(await asyncio.to_thread(self._last, status, rounds), now_ms)
            self._rounds = rounds
        self.lag_ms, has_run_out = await pager.ask_of_saved(logged)
        lag_ms = self._lag.in_place_of(self.lag_ms)
        if pager.leads and (has_run_out or lag_ms != self.lag_ms):
            await pager.save(msgspec.msgpack.encode((FedClockNote if fed else ClockNote)(now_ms, lag_ms)))

    def _last(self, status: Status, rounds: int) -> Decision:
        """Numbered among the rounds of its side."""
        backend = self._pager.backend
        if not self._fed:
            return Decision.decode(first_rounds(backend, range(rounds - 1, rounds))[0].body, explained=False)
        for note in backend.fed(fed_id(last_fed_ms(status) or 0), 1):
            return verdict_of(note).numbered(rounds - 1)
        raise Unavailable("this station is copying its log again")
