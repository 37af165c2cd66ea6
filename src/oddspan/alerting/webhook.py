"""Posts the changes of alarms, in order and at least once, whichever station leads.

Each round or note that changes an alarm makes one delivery, numbered by its saved events, so every
station would send the same. The leader posts each until it is accepted, and saves its progress as a note.
Whoever leads next goes on from that note, and may repeat what was accepted just before it took over.

Where that has long been impossible, alarms go ahead in *unsaved* deliveries: those of pending rounds, those
behind a delivery that the receiver keeps refusing, and those that rise while the index is rebuilt. So does
the news that no rounds are saved. Unsaved deliveries are numbered below the first saved one that the station
does not know to be accepted, so a receiver that ignores old numbers never drops a saved one for their sake.
"""

import asyncio
import time
from collections import Counter
from contextlib import aclosing, suppress
from dataclasses import replace
from typing import Final

import msgspec

from oddspan.alarms.episodes import NumberedEvent
from oddspan.alarms.index import AlarmIndex
from oddspan.alarms.notes import Delivered, encode_note
from oddspan.alarms.views import AlarmViews
from oddspan.alerting.indexer import SAVE_TIMEOUT_S, AlarmIndexer, Delay
from oddspan.alerting.outage import SavingOutage
from oddspan.alerting.paging import Paging
from oddspan.alerting.receiver import Receiver, Undelivered
from oddspan.alerting.unsaved import Ahead, RecentAlarms, UnsavedAlarms
from oddspan.api.backend import Backend, Unavailable, WebOptions
from oddspan.api.models import Change, Delivery, Status
from oddspan.api.watch import StatusWatch
from oddspan.log.database import StoreError
from oddspan.runtime.trouble import Trouble

WRITE_TIMEOUT_S: Final = 1.0
FIRST_RETRY_S: Final = 0.25
LAST_RETRY_S: Final = 30.0
HANDOVER_S: Final = 5.0
"""Long enough for an unfit leader to give way."""
UNNOTED: Final = 20
"""With a backlog, progress is saved after this many deliveries. That bounds the repeats after a crash."""
_HELD_UP: Final = "it cannot work out what to send to the webhook"


class Webhook:
    def __init__(
        self,
        options: WebOptions,
        backend: Backend,
        watch: StatusWatch,
        indexer: AlarmIndexer,
        unsaved: UnsavedAlarms,
        views: AlarmViews,
    ) -> None:
        assert options.webhook
        self._receiver = Receiver(options.webhook)
        self._stations = sorted({*options.stations, watch.status.name})
        self._backend = backend
        self._watch = watch
        self._indexer = indexer
        self._unsaved = unsaved
        self._views = views
        self._recent = RecentAlarms(backend, views)
        self._paging = Paging(options.folder)
        self._posted: int | None = None
        self._unnoted = 0
        self._outage = SavingOutage(options.folder, views)
        self._refusals = Delay()
        self._trouble = Trouble("the webhook is no longer failing at this station")
        self._told: set[tuple[str, int]] = set()
        """The alarms that went ahead and were accepted, by id and round."""
        self._tries = Counter[tuple[str, int]]()
        self._last_unsaved = 0
        self._paused_until_s = 0.0
        self.deliveries = 0
        """Those that got past a refused one do not count, as the receiver is still failing."""
        self.failures = 0
        self.bypassing = False
        """The receiver keeps refusing one delivery, and has taken another since the last new alarm."""

    @property
    def paused(self) -> bool:
        """It leads, and waits as the receiver has asked."""
        return time.monotonic() < self._paused_until_s and _leads(self._watch.status)

    async def run(self) -> None:
        retry_s = FIRST_RETRY_S
        async with aclosing(self._receiver):
            while True:
                wait_s = retry_s
                try:
                    await self._step()
                    retry_s = FIRST_RETRY_S
                    continue
                except (Unavailable, StoreError):
                    wait_s = min(retry_s, StatusWatch.TICK_S)
                except Undelivered as error:
                    self._paused_until_s = time.monotonic() + error.wait_s
                    # The next leader knows of no pause, so the lead may move only once that is over.
                    handover_s = HANDOVER_S if error.wait_s and self._refusals.stall else 0
                    wait_s = max(retry_s, error.wait_s + handover_s)
                except Exception as error:
                    self.failures += 1
                    self._trouble.report(f"the webhook failed: {type(error).__name__}", "trying again")
                await asyncio.sleep(wait_s)
                retry_s = min(2 * retry_s, LAST_RETRY_S)

    async def _step(self) -> None:
        """Does the first job that has something to do. One that has long failed holds up no other."""
        status = self._watch.status
        failure: Exception | None = None
        if not _leads(status):
            self._indexer.feeding.end()
        self._outage.follow(status, _leads(status))
        for job in self._tell_of_outage, self._save_pages, self._send_saved, self._send_ahead:
            deliveries = self.deliveries
            try:
                done = await job(status)
            except Undelivered as error:
                self.failures += 1
                self._trouble.report(f"the webhook failed: {error}", "it will be tried until it accepts")
                self._refusals.begin(str(error))
                if error.wait_s or not self._refusals.stall:
                    raise
                failure = error
            except (Unavailable, StoreError) as error:
                if _leads(status):
                    self._indexer.feeding.blame(f"{_HELD_UP}: {error}")
                failure = failure or error
            else:
                if done and isinstance(failure, Undelivered):
                    self.deliveries, self.bypassing = deliveries, True
                    return
                if done:
                    break
        else:
            if failure:
                raise failure
        self._refusals.end()
        self._trouble.end()
        self.bypassing = False
        if done:
            return
        if self._outage.begun:
            await self._watch.next_round_or_tick()
        elif status == self._watch.status:
            await self._watch.changed.wait()

    async def _tell_of_outage(self, status: Status) -> bool:
        if notice := self._outage.notice(status.name, self._watch.rounds):
            await self._post_unsaved([notice])
            self._outage.accepted(notice)
        return notice is not None

    async def _save_pages(self, status: Status) -> bool:
        """Tells the log what went ahead, once it has the rounds. Sending does not wait for the next step."""
        if self._paging.kept and status.serving and status.saving and not status.pending:
            for note in await asyncio.to_thread(lambda: self._paging.notes(self._backend.history())):
                await self._save(note)
            await asyncio.to_thread(self._paging.forget)
        return False

    async def _send_saved(self, status: Status) -> bool:
        if _leads(status):
            return await self._lead(status)
        if due := await self._indexer.ask(self._due) if self._stands_in(status) else None:
            await self._post_saved(due)
        return due is not None

    def _stands_in(self, status: Status) -> bool:
        """The station that has the gateways does so for a leader whose last alarms may not have gone out."""
        return self._outage.lasting and not status.saving and status.pending > 0

    async def _lead(self, status: Status) -> bool:
        """Returns whether there was anything to do."""
        self._indexer.feeding.begin(_HELD_UP)
        due = await self._indexer.ask(self._due)
        if self._posted is not None and self._unnoted >= (UNNOTED if due else 1):
            await self._save(encode_note(Delivered(self._posted)))
            self._unnoted = 0
            return True
        self._indexer.feeding.end()
        if due:
            await self._post_saved(due)
        return due is not None

    async def _send_ahead(self, status: Status) -> bool:
        """Alarms that were refused together are tried in turn, so that none can hold up another."""
        ahead = {(each.change.alarm, each.change.round): each for each in await self._ahead(status)}
        if not (ahead or self._outage.begun):
            self._told.clear()
            self._tries.clear()
        if not (untold := [key for key in ahead if key not in self._told]):
            return False
        if keys := [key for key in untold if not self._tries[key]]:
            self.bypassing = False
        else:
            keys = [min(untold, key=self._tries.__getitem__)]
        self._tries.update(keys)
        kept = self._paging.keep(filter(None, (ahead[key].page for key in keys)))
        with suppress(TimeoutError):  # A station whose disk hangs must still call for help.
            async with asyncio.timeout(WRITE_TIMEOUT_S):
                await asyncio.to_thread(self._paging.write, kept)
        await self._post_unsaved([ahead[key].change for key in keys])
        self._told.update(keys)
        return True

    async def _ahead(self, status: Status) -> list[Ahead]:
        standing_in = self._stands_in(status)
        if not (standing_in or _leads(status)):
            return []
        if self._indexer.behind:
            return await self._recent.raised(self._watch.rounds, status.notes, standing_in)
        self._recent.forget()
        held_up = await self._indexer.ask(self._held_up) if self._refusals.stall else []
        return held_up + (await self._unsaved.raised() if standing_in else [])

    def _held_up(self, index: AlarmIndex) -> list[Ahead]:
        rises, sequence = list[Ahead](), self._accepted(index)
        while found := index.next_changes(sequence):
            sequence, happenings = found
            raised = (
                each
                for each in happenings
                if isinstance(each, NumberedEvent) and each.event.change == "raised"
            )
            rises += (Ahead(replace(self._views.change(each), change="unsaved_raised")) for each in raised)
        return rises

    def _accepted(self, index: AlarmIndex) -> int | None:
        return max((n for n in (index.progress.filed.delivered, self._posted) if n is not None), default=None)

    def _due(self, index: AlarmIndex) -> Delivery | None:
        accepted = self._accepted(index)
        # Until a log has either, the stations' starts will change the numbers.
        found = (
            index.next_changes(accepted) if index.progress.filed.numbered or accepted is not None else None
        )
        if found is None:
            return None
        sequence, happenings = found
        changes = [self._views.change(each) for each in happenings]
        return Delivery(index.site_at(sequence).name, self._watch.status.log, sequence, True, changes)

    def _unsaved_sequence(self, index: AlarmIndex) -> int:
        accepted, stations = self._accepted(index), len(self._stations)
        due, _ = index.next_changes(accepted) or (index.next_sequence, None)
        # Stations take turns, so that two of them do not use one number.
        turn = max(accepted or 0, self._last_unsaved) // stations + 1
        return max(0, min(turn * stations + self._stations.index(self._watch.status.name), due - 1))

    async def _post_saved(self, delivery: Delivery) -> None:
        await self._post(delivery)
        self._posted = delivery.sequence
        self._unnoted += 1

    async def _post_unsaved(self, changes: list[Change]) -> None:
        sequence = 0
        with suppress(Unavailable):  # A station that cannot read its alarms must still call for help.
            sequence = await self._indexer.ask(self._unsaved_sequence)
        await self._post(Delivery(self._backend.site.name, self._watch.status.log, sequence, False, changes))
        self._last_unsaved = sequence

    async def _post(self, delivery: Delivery) -> None:
        await self._receiver.post(msgspec.json.encode(delivery))
        self.deliveries += 1

    async def _save(self, note: bytes) -> None:
        try:
            async with asyncio.timeout(SAVE_TIMEOUT_S):
                await self._backend.submit(note)
        except TimeoutError:
            raise Unavailable("the webhook's progress was not saved") from None


def _leads(status: Status) -> bool:
    return status.serving and status.saving and status.leader == status.name
