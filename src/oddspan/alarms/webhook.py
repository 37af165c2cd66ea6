"""Posts the changes of alarms, in order and at least once, whichever station leads.

Each round or note that changes an alarm makes one delivery, numbered by its place in the log, so every
station would send the same. The leader posts each until it is accepted, and saves its progress as a note.
Whoever leads next goes on from that note, and may repeat what was accepted just before it took over.

A station that has long been unable to save says so, and sends the alarms of its pending rounds. A leader that
has long had no rounds to save says so too. These unsaved deliveries are numbered below the first saved one
that the station does not know to be accepted, so a receiver that ignores old numbers never drops a saved
delivery for their sake.
"""

import asyncio
import time
from contextlib import aclosing, suppress
from typing import Final

import msgspec

from oddspan.alarms.index import AlarmIndex
from oddspan.alarms.indexer import AlarmIndexer, Delay
from oddspan.alarms.notes import Content, Delivered, Numbering, encode_note
from oddspan.alarms.receiver import Receiver, Undelivered
from oddspan.alarms.unsaved import UnsavedAlarms
from oddspan.alarms.views import AlarmViews
from oddspan.api.backend import Backend, Unavailable, WebOptions
from oddspan.api.models import Change, Delivery, Status
from oddspan.api.watch import StatusWatch
from oddspan.log.store import StoreError
from oddspan.log.trouble import Trouble

SAVE_TIMEOUT_S: Final = 10.0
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
        self._receiver = Receiver(options.webhook)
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
        retry_s, trouble = FIRST_RETRY_S, Trouble("the webhook is no longer failing at this station")
        async with aclosing(self._receiver):
            while True:
                wait_s = retry_s
                try:
                    await self._step()
                    trouble.end()
                    retry_s = FIRST_RETRY_S
                    continue
                except (Unavailable, StoreError) as error:
                    if _leads(self._watch.status):
                        self._indexer.feeding.blame(f"{_HELD_UP}: {error}")
                except Undelivered as error:
                    self.failures, wait_s = self.failures + 1, max(retry_s, error.wait_s)
                    trouble.report(f"the webhook failed: {error}", "it will be tried until it accepts")
                except Exception as error:
                    self.failures += 1
                    trouble.report(f"the webhook failed: {type(error).__name__}", "trying again")
                await asyncio.sleep(wait_s)
                retry_s = min(2 * retry_s, LAST_RETRY_S)

    async def _step(self) -> None:
        status = self._watch.status
        if not _leads(status):
            self._indexer.feeding.end()
        if cause := _outage(status, told=self._notice is not None):
            self._outage.blame(cause)
        else:
            self._outage.end()
        if await self._tell_of_outage(status, cause) or (_leads(status) and await self._lead(status)):
            return
        if cause:
            await self._watch.next_round_or_tick()
        elif status == self._watch.status:
            await self._watch.changed.wait()

    async def _lead(self, status: Status) -> bool:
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
            await self._post_saved(due)
        return due is not None

    async def _tell_of_outage(self, status: Status, cause: str | None) -> bool:
        """Returns whether there was anything to tell."""
        if self._notice and not cause:
            await self._post_unsaved([self._views.notice(self._notice.alarm, self._watch.rounds, None)])
            self._notice, self._told = None, set()
            return True
        if not self._outage.stall:
            return False
        if self._notice is None:
            rounds = self._watch.rounds
            notice = self._views.notice(f"saving-{status.name}-{rounds}", rounds, cause)
            await self._post_unsaved([notice])
            self._notice = notice
            return True
        if status.saving or not status.pending:
            return False
        # The station that has the gateways stands in for the leader, whose last alarms may not have gone out.
        if due := await self._indexer.ask(self._due):
            await self._post_saved(due)
            return True
        news = [each for each in await self._unsaved.raised() if (each.alarm, each.round) not in self._told]
        if news:
            await self._post_unsaved(news)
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

    async def _post_saved(self, delivery: Delivery) -> None:
        await self._post(delivery)
        self._posted = delivery.sequence
        self._unnoted += 1

    async def _post_unsaved(self, changes: list[Change]) -> None:
        sequence = 0
        with suppress(Unavailable):  # A station that cannot read its alarms must still call for help.
            sequence = await self._indexer.ask(self._unsaved_sequence)
        await self._post(self._delivery(sequence, False, changes))
        self._last_unsaved = sequence

    async def _post(self, delivery: Delivery) -> None:
        await self._receiver.post(msgspec.json.encode(delivery))
        self.deliveries += 1

    async def _save(self, note: Content) -> None:
        try:
            async with asyncio.timeout(SAVE_TIMEOUT_S):
                await self._backend.submit(encode_note(note))
        except TimeoutError:
            raise Unavailable("the webhook's progress was not saved") from None


def _outage(status: Status, told: bool) -> str | None:
    """Why no rounds are saved. Only the leader tells of a standstill, and goes on until it is over."""
    if not status.saving:
        return f"station {status.name} cannot save rounds: {status.reason}"
    if (standstill := status.stalls.get("rounds")) and (told or _leads(status)):
        return f"station {status.name} has no rounds to save: {standstill}"
    return None


def _leads(status: Status) -> bool:
    return status.serving and status.saving and status.leader == status.name
