"""Fetching sensors' histories in a running station.

Every station reads from the log what is still lacking, and tells its port server, so a new leader goes on
at once. The leader saves what the gateways offer, and the requests that alarms call for.
"""

import asyncio
from bisect import bisect_left
from contextlib import suppress
from itertools import groupby
from operator import itemgetter
from typing import Final

import msgspec

from oddspan.alarms.events import StoredEvent
from oddspan.alarms.panel import is_fed
from oddspan.alarms.reading import first_notes, first_rounds
from oddspan.api.backend import Backend, Unavailable
from oddspan.api.following import follow_log
from oddspan.api.watch import StatusWatch
from oddspan.errors import UserError
from oddspan.history.episodes import NumberedEvent
from oddspan.history.fetches import Fetches
from oddspan.history.index import AlarmIndex
from oddspan.log.decision import Decision
from oddspan.log.fetches import Pieces, Request, fetch_in
from oddspan.paging.indexer import SAVE_TIMEOUT_S, AlarmIndexer
from oddspan.protocol.recorded import hour_rounds, recent_rounds

_EVENTS_AT_ONCE: Final = 2000
_REMEMBERED_HOURS: Final = 27
"""A day's budget, before the oldest round that can still be fetched."""


class Fetching:
    def __init__(self, backend: Backend, watch: StatusWatch, indexer: AlarmIndexer) -> None:
        self._backend, self._watch, self._indexer = backend, watch, indexer
        self.fetches = Fetches()
        self.turn = asyncio.Lock()
        """Hold it to use `fetches`."""
        self._notes: int | None = None
        self._events = 0
        """How many of each it has read."""
        self._followed = -1
        """The number of notes whose alarms it has all seen."""
        self._done: object = None

    async def run(self) -> None:
        await follow_log(self._watch, "fetch histories and snapshots", self._step)

    async def _step(self) -> None:
        backend, status, newest = self._backend, self._watch.status, self._watch.rounds - 1
        if (offers := backend.offers()) is None:
            return
        if not (status.saving and status.leader == status.name):
            offers = []
        elif self._followed != status.notes:
            with suppress(Unavailable):  # Replies are saved even while the alarms are behind.
                await self._follow_alarms(newest)
        if self._done == (state := (newest, status.notes, offers)):
            return
        async with self.turn:
            await self.catch_up()
            pieces = await asyncio.to_thread(self.fetches.pieces, offers, newest, backend.site)
            await self.save(*pieces)
            backend.set_wants(await asyncio.to_thread(self.fetches.wants, backend.site))
        self._done = state

    async def catch_up(self) -> None:
        if self._notes != (notes := self._watch.status.notes):
            await asyncio.to_thread(self._read, notes)
        self.fetches.expire(self._watch.rounds - 1, self._backend.site)

    def _read(self, notes: int) -> None:
        def rounds_before(number: int) -> int:
            return first_notes(self._backend, range(number, number + 1))[0].rounds_before

        if self._notes is None:
            oldest = self._watch.rounds - _REMEMBERED_HOURS * hour_rounds(self._backend.site.round_slots)
            self._notes = bisect_left(range(notes), oldest, key=rounds_before)
        while batch := first_notes(self._backend, range(self._notes, notes)):
            for fetch in filter(None, map(fetch_in, batch)):
                self.fetches.take(fetch)
            self._notes += len(batch)

    def decision(self, round: int) -> Decision:
        (entry,) = first_rounds(self._backend, range(round, round + 1))
        return Decision.decode(entry.body, explained=False)

    async def save(self, *notes: Request | Pieces, bar: str | None = None) -> None:
        backend = self._backend
        async with asyncio.timeout(SAVE_TIMEOUT_S):
            await asyncio.gather(
                *(backend.submit_as(each.id, msgspec.msgpack.encode(each), bar) for each in notes)
            )
        for each in notes:
            if (saved := await asyncio.to_thread(backend.note, each.id)) and (fetch := fetch_in(saved)):
                self.fetches.take(fetch)

    async def _follow_alarms(self, newest: int) -> None:
        notes = self._watch.status.notes
        oldest = newest - recent_rounds(self._backend.site.round_slots)

        def risen(index: AlarmIndex) -> tuple[int, list[StoredEvent]]:
            after = max(self._events, index.first_event(oldest) - 1)
            page = index.events(after, _EVENTS_AT_ONCE)
            events = (each.event for each in page if isinstance(each, NumberedEvent))
            rises = [each for each in events if each.change == "raised" and not each.alarm.shelf]
            return page[-1].number if page else after, rises

        last, events = await self._indexer.ask(risen, yielding=True)
        # Beside a mesh, a fed sensor's rounds hold all that is known of it.
        events = [each for each in events if not is_fed(each.rise, self._backend.site)]
        rounds = await asyncio.to_thread(lambda: [self._round_of(each, oldest) for each in events])
        for round, own in groupby(zip(rounds, events, strict=True), itemgetter(0)):
            if round is None:
                continue
            decision, rises = await asyncio.to_thread(self.decision, round), [event.rise for _, event in own]
            site = (await asyncio.to_thread(self._backend.history)).sites[decision.revision]
            async with self.turn:
                await self.catch_up()
                with suppress(UserError):  # On a vast site, for an alarm whose sensor has no mesh.
                    for request in self.fetches.requests_for(
                        rises, decision, site, newest, self._backend.recorded
                    ):
                        await self.save(request)
        self._followed, self._events = notes if last == self._events else -1, last

    def _round_of(self, event: StoredEvent, oldest: int) -> int | None:
        """That of the readings which raised it. Late ones may have none, or none that sensors still hold."""
        rise, backend = event.rise, self._backend
        sample = rise.excursion and rise.excursion.sample
        if (time_ms := sample.time_ms if sample else rise.time_ms) is None:
            return None if rise.late and not sample else event.round
        rounds, slack_ms = (
            range(max(oldest, 0) * backend.recorded, event.round + 1),
            500 * backend.site.round_seconds,
        )
        at = bisect_left(rounds, time_ms - slack_ms, key=lambda round: backend.time_ms(round) or 0)
        return (
            rounds[at]
            if at < len(rounds) and (backend.time_ms(rounds[at]) or 0) < time_ms + slack_ms
            else None
        )
