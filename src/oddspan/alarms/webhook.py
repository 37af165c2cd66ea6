"""Posts the changes of alarms, in order and at least once, whichever station leads.

Each round or note that changes an alarm makes one delivery, numbered by its place in the log, so every
station would send the same. The leader posts each until it is accepted, and saves its progress as a note.
Whoever leads next goes on from that note, and may repeat what was accepted just before it took over.

A station that has long been unable to save says so, and sends the alarms of its pending rounds. These unsaved
deliveries are numbered below the first saved one that the station does not know to be accepted, so a receiver
that ignores old numbers never drops a saved delivery for their sake.
"""

import asyncio
import logging
import time
from contextlib import suppress
from typing import Final

import httpx
import msgspec

from oddspan.alarms.index import AlarmIndex
from oddspan.alarms.indexer import AlarmIndexer, Delay
from oddspan.alarms.notes import Content, Delivered, Numbering, encode_note
from oddspan.alarms.unsaved import UnsavedAlarms
from oddspan.alarms.views import AlarmViews
from oddspan.api.backend import Backend, Unavailable, WebOptions
from oddspan.api.models import Change, Delivery, Status
from oddspan.api.watch import StatusWatch
from oddspan.log.store import StoreError
from oddspan.log.trouble import Trouble

TIMEOUT_S: Final = 10.0
FIRST_RETRY_S: Final = 0.25
LAST_RETRY_S: Final = 30.0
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
        self._url = options.webhook
        self._stations = sorted({*options.stations, watch.status.name})
        self._backend = backend
        self._watch = watch
        self._indexer = indexer
        self._unsaved = unsaved
        self._views = views
        self._numbered_term: int | None = None
        self._posted: int | None = None
        self._unnoted = 0
        self._outage = Delay()
        self._told: set[tuple[str, int]] = set()
        """The unsaved changes that were accepted in this outage, by alarm and round."""
        self._notice: Change | None = None
        """The `not_saving` among them."""
        self._last_unsaved = 0
        self.deliveries = 0
        self.failures = 0

    async def run(self) -> None:
        # The URL often holds a secret, and httpx quotes it in its log and in its errors.
        logging.getLogger("httpx").setLevel(logging.WARNING)
        retry_s, trouble = FIRST_RETRY_S, Trouble("the webhook is no longer failing at this station")
        async with httpx.AsyncClient(timeout=TIMEOUT_S) as client:
            while True:
                try:
                    await self._step(client)
                    trouble.end()
                    retry_s = FIRST_RETRY_S
                    continue
                except (Unavailable, StoreError) as error:
                    if _leads(self._watch.status):
                        self._indexer.feeding.blame(f"{_HELD_UP}: {error}")
                except Exception as error:
                    self.failures += 1
                    cause = (
                        error.response if isinstance(error, httpx.HTTPStatusError) else type(error).__name__
                    )
                    trouble.report(f"the webhook failed: {cause}", "it will be tried until it accepts")
                await asyncio.sleep(retry_s)
                retry_s = min(2 * retry_s, LAST_RETRY_S)

    async def _step(self, client: httpx.AsyncClient) -> None:
        status = self._watch.status
        if not _leads(status):
            self._indexer.feeding.end()
        if not status.saving:
            self._outage.begin("rounds are not being saved")
            if not (self._outage.stall and await self._tell_of_outage(client, status)):
                await self._watch.next_round_or_tick()
            return
        self._outage.end()
        if self._notice:
            await self._post_unsaved(client, [self._views.notice("saving_again", status, self._notice.alarm)])
            self._notice, self._told = None, set()
        elif not (_leads(status) and await self._lead(client, status)) and status == self._watch.status:
            await self._watch.changed.wait()

    async def _lead(self, client: httpx.AsyncClient, status: Status) -> bool:
        """Returns whether there was anything to do."""
        self._indexer.feeding.begin(_HELD_UP)
        if self._numbered_term != status.term:
            await self._save(Numbering(time.time_ns() // 1000))
            self._numbered_term = status.term
            return True
        due = await self._indexer.ask(self._due)
        if self._posted is not None and self._unnoted >= (UNNOTED if due else 1):
            await self._save(Delivered(self._posted))
            self._unnoted = 0
            return True
        self._indexer.feeding.end()
        if due:
            await self._post_saved(client, due)
        return due is not None

    async def _tell_of_outage(self, client: httpx.AsyncClient, status: Status) -> bool:
        """Returns whether there was anything to tell."""
        if self._notice is None:
            notice = self._views.notice("not_saving", status, f"saving-{status.name}-{self._watch.rounds}")
            await self._post_unsaved(client, [notice])
            self._notice = notice
            return True
        if not status.pending:
            return False
        # The station that has the gateways stands in for the leader, whose last alarms may not have gone out.
        if due := await self._indexer.ask(self._due):
            await self._post_saved(client, due)
            return True
        news = [each for each in await self._unsaved.raised() if (each.alarm, each.round) not in self._told]
        if news:
            await self._post_unsaved(client, news)
            self._told.update((each.alarm, each.round) for each in news)
        return bool(news)

    def _accepted(self, index: AlarmIndex) -> int | None:
        return max((n for n in (index.progress.delivered, self._posted) if n is not None), default=None)

    def _due(self, index: AlarmIndex) -> Delivery | None:
        accepted = self._accepted(index)
        # Until a log has either, a `Numbering` will change the numbers.
        found = index.next_changes(accepted) if index.progress.numbered or accepted is not None else None
        if found is None:
            return None
        sequence, happenings = found
        return self._delivery(sequence, True, [self._views.change(each) for each in happenings])

    def _unsaved_sequence(self, index: AlarmIndex) -> int:
        accepted, stations = self._accepted(index), len(self._stations)
        due, _ = index.next_changes(accepted) or (index.next_sequence, None)
        # Stations take turns, so that two of them do not use one number.
        turn = max(accepted or 0, self._last_unsaved) // stations + 1
        return max(0, min(turn * stations + self._stations.index(self._watch.status.name), due - 1))

    def _delivery(self, sequence: int, saved: bool, changes: list[Change]) -> Delivery:
        return Delivery(self._backend.site.name, self._watch.status.log, sequence, saved, changes)

    async def _post_saved(self, client: httpx.AsyncClient, delivery: Delivery) -> None:
        await self._post(client, delivery)
        self._posted = delivery.sequence
        self._unnoted += 1

    async def _post_unsaved(self, client: httpx.AsyncClient, changes: list[Change]) -> None:
        sequence = 0
        with suppress(Unavailable):  # A station that cannot read its alarms must still call for help.
            sequence = await self._indexer.ask(self._unsaved_sequence)
        await self._post(client, self._delivery(sequence, False, changes))
        self._last_unsaved = sequence

    async def _post(self, client: httpx.AsyncClient, delivery: Delivery) -> None:
        body = msgspec.json.encode(delivery)
        request = client.stream("POST", self._url, content=body, headers={"Content-Type": "application/json"})
        async with asyncio.timeout(TIMEOUT_S), request as answer:
            answer.raise_for_status()
        self.deliveries += 1

    async def _save(self, note: Content) -> None:
        try:
            async with asyncio.timeout(TIMEOUT_S):
                await self._backend.submit(encode_note(note))
        except TimeoutError:
            raise Unavailable("the webhook's progress was not saved") from None


def _leads(status: Status) -> bool:
    return status.serving and status.saving and status.leader == status.name
