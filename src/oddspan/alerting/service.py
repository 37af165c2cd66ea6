"""The parts that keep one station's alarms. The HTTP interface only asks them."""

import asyncio
from bisect import bisect_left
from contextlib import suppress

import msgspec

from oddspan.alarms.findings import Started
from oddspan.alarms.index import AlarmIndex
from oddspan.alarms.views import AlarmViews
from oddspan.alerting.alertmanager import Alertmanager
from oddspan.alerting.fetching import Fetching
from oddspan.alerting.indexer import AlarmIndexer
from oddspan.alerting.pager import Pager
from oddspan.alerting.stalls import Stalls
from oddspan.alerting.unsaved import UnsavedAlarms
from oddspan.alerting.webhook import Webhook
from oddspan.api.backend import Backend, Unavailable, WebOptions
from oddspan.api.times import Times
from oddspan.api.watch import StatusWatch
from oddspan.log.database import StoreError
from oddspan.runtime.process import together


class Alerting:
    def __init__(self, backend: Backend, options: WebOptions) -> None:
        self._backend = backend
        self.watch = StatusWatch(backend)
        self.times = Times(backend, lambda: self.watch.rounds)
        self.views = AlarmViews(backend.site, self.times, backend.history)
        self.indexer = AlarmIndexer(backend, self.watch, options.folder)
        self.unsaved = UnsavedAlarms(backend, self.watch, self.indexer, self.views)
        self.fetching = Fetching(backend, self.watch, self.indexer)
        self._pager = Pager(options, backend, self.watch, self.indexer, self.unsaved, self.views)
        self.webhook = Webhook(options, self._pager) if options.webhook else None
        dashboard = options.stations.get(self.watch.status.name, "")
        self.alertmanagers = [Alertmanager(url, dashboard, self._pager) for url in options.alertmanagers]
        self.stalls = Stalls(backend, self.watch, self.indexer, self.webhook, self.alertmanagers)

    async def run(self) -> None:
        parts = [self.watch.run(), self.indexer.run(), self.stalls.run(), self._tell_wanted()]
        if senders := [each.run() for each in (self.webhook, *self.alertmanagers) if each]:
            parts += [self._pager.run(self.stalls.is_mute), *senders]
        await together(*parts, self.fetching.run(), self._tell_of_losses())

    async def _tell_of_losses(self) -> None:
        """Only the disks know of an accepted loss, and the alarms go by the log alone."""
        told = 0
        while True:
            if self._pager.is_paired and self._backend.last_loss() not in (None, told):
                with suppress(Unavailable, StoreError):
                    mark, records = await asyncio.to_thread(self._backend.kept_at_loss)
                    notes = await asyncio.to_thread(self._notes_among, records)
                    note = Started(self.watch.status.name, None, True, (records - notes, notes))
                    await self._pager.save(msgspec.msgpack.encode(note), f"went-on-{mark}")
                    told = mark
            await self._pager.pause(self.watch.status)

    def _notes_among(self, records: int) -> int:
        """How many of the log's first so many records are notes."""

        def place(number: int) -> int:
            for note in self._backend.notes(number, 1):
                return number + note.rounds_before
            raise Unavailable("this station is copying its log again")

        return bisect_left(range(self.watch.status.notes), records, key=place)

    async def _tell_wanted(self) -> None:
        """Every station keeps its desk told, so that a new leader watches the same sensors."""

        def progress() -> tuple[int, int, bool]:
            return self.watch.rounds, self.watch.status.notes, self.watch.serving

        known, wanted = None, None
        while True:
            if known != (saved := progress()):
                # A station that has not caught up may conduct rounds too.
                with suppress(Unavailable, StoreError):
                    outdated = not self.watch.serving
                    wanted = (await self.indexer.ask(AlarmIndex.wanted, settled=False))._replace(
                        outdated=outdated
                    )
                    known = saved
            if wanted:
                self._backend.set_wanted(wanted)
            if known == progress():
                await self.watch.changed.wait()
            elif known != saved:
                await self.watch.next_round_or_tick()
