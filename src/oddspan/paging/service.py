"""The parts that keep one station's alarms. The HTTP interface only asks them."""

import asyncio
from bisect import bisect_left
from contextlib import suppress
from typing import Final

import msgspec

from oddspan.alarms.findings import Started
from oddspan.alarms.notes import ActionStamp, EndWorks, encode_note
from oddspan.api.backend import Backend, Unavailable, WebOptions
from oddspan.api.times import Times
from oddspan.api.watch import StatusWatch
from oddspan.history.index import AlarmIndex
from oddspan.history.views import AlarmViews
from oddspan.log.database import StoreError
from oddspan.paging.alertmanager import Alertmanager
from oddspan.paging.fetching import Fetching
from oddspan.paging.indexer import AlarmIndexer
from oddspan.paging.pager import Pager, last_fed_ms
from oddspan.paging.stalls import Stalls
from oddspan.paging.timekeeper import Timekeeper
from oddspan.paging.unsaved import UnsavedAlarms
from oddspan.paging.webhook import Webhook
from oddspan.runtime.process import together

_RESTORED: Final = "A restore may have lost their end. Plan them again if they go on."


class Alerting:
    def __init__(self, backend: Backend, options: WebOptions) -> None:
        self._backend, self._is_real_time = backend, options.real_time
        self.watch = StatusWatch(backend)
        self.times = Times(backend, lambda: self.watch.rounds)
        self.views = AlarmViews(backend.site, self.times, backend.history)
        self.indexer = AlarmIndexer(backend, self.watch, options.folder)
        self.unsaved = UnsavedAlarms(backend, self.watch, self.indexer)
        self.fetching = Fetching(backend, self.watch, self.indexer)
        self._pager = Pager(options, backend, self.watch, self.indexer, self.unsaved, self.views)
        self.timekeeper = Timekeeper(self._pager, self.true_ms, fed=False)
        self._fed_timekeeper = Timekeeper(self._pager, self.true_ms, fed=True)
        self.webhook = Webhook(options, self._pager) if options.webhook else None
        dashboard = options.stations.get(self.watch.status.name, "")
        self.alertmanagers = [Alertmanager(url, dashboard, self._pager) for url in options.alertmanagers]
        self.stalls = Stalls(backend, self.watch, self.indexer, self.webhook, self.alertmanagers)

    def true_ms(self, wall_s: float, fed: bool = False) -> int | None:
        """The true time, if that side's rounds are dated by it. Otherwise its time passes only with them."""
        site = self._backend.site
        is_true = self._is_real_time and (site.has_sides if fed else site.start is None)
        return 1000 * int(wall_s - self._backend.clock_error_s()) if is_true else None

    def fed_ms(self, true_ms: int | None) -> int | None:
        """The present of a fed side, for an action."""
        return true_ms or last_fed_ms(self.watch.status)

    async def run(self) -> None:
        parts = [
            self.watch.run(),
            self.indexer.run(),
            self.stalls.run(),
            self.timekeeper.run(),
            self._fed_timekeeper.run(),
            self._tell_wanted(),
        ]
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
                    if not await asyncio.to_thread(self._backend.note, f"went-on-{mark}"):
                        await self._end_works(mark, notes)
                    note = Started(self.watch.status.name, None, True, (records - notes, notes))
                    await self._pager.save(msgspec.msgpack.encode(note), f"went-on-{mark}")
                    told = mark
            await self._pager.pause(self.watch.status)

    async def _end_works(self, mark: int, notes: int) -> None:
        """Those that were planned within so many notes, and are under way. An early end may be lost.

        They end now, so they still excuse the lost rounds that a feed judges again.
        """
        now_ms, fed_ms = self.timekeeper.now_ms(), self._fed_timekeeper.now_ms()

        def under_way(index: AlarmIndex) -> tuple[list[int], ActionStamp]:
            older = (
                each for each in index.memory.works.values() if (index.first_with(each.nonce) or 0) < notes
            )
            shown = self.views.works(index, older, now_ms, fed_ms)
            active = [each.id for each in shown if each.state == "active"]
            return active, ActionStamp(self.views.time_ms(0), now_ms, index.tracker.schedule.step_ms)

        active, stamp = await self._pager.ask(under_way)
        for works in active:
            name = f"works-after-{mark}-{works}"
            note = EndWorks(name.encode(), works, "", _RESTORED, stamp, self.fed_ms(fed_ms))
            await self._pager.save(encode_note(note), name)

    def _notes_among(self, records: int) -> int:
        """How many of the log's first so many records are notes."""

        def place(number: int) -> int:
            for note in self._backend.notes(number, 1):
                return number + note.rounds_before
            raise Unavailable("this station is copying its log again")

        return bisect_left(range(self.watch.status.notes), records, key=place)

    async def _tell_wanted(self) -> None:
        """Every station keeps its port server told, so that a new leader watches the same sensors."""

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
