"""Posts the changes of alarms, in order and at least once, whichever station's turn it is.

A station posts each saved delivery until it is accepted, and saves its progress as a note. Whoever comes next
goes on from that note, and may repeat what was accepted just before.

What the pager says cannot wait goes ahead in *unsaved* deliveries, and so do the alarms behind a delivery
that the receiver keeps refusing, or behind a flood. Those are numbered below the first saved one that the
station does not know to be accepted, so a receiver that ignores old numbers never drops a saved one for them.
"""

import logging
import math
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Hashable
from contextlib import aclosing, suppress
from dataclasses import dataclass, replace
from functools import partial
from typing import Final

import msgspec

from oddspan.alarms.notes import Delivered, encode_note
from oddspan.api.backend import Unavailable, WebOptions
from oddspan.api.models import Change, Delivery
from oddspan.history.index import AlarmIndex
from oddspan.log.database import StoreError
from oddspan.paging.deliveries import SavedDeliveries
from oddspan.paging.indexer import Delay
from oddspan.paging.outage import OutageNotices
from oddspan.paging.pager import Pager, PagingTurn
from oddspan.paging.receiver import Receiver, Undelivered, in_batches
from oddspan.paging.refusals import HeldUpRises, Pauses
from oddspan.runtime.process import together
from oddspan.runtime.trouble import Trouble

log = logging.getLogger(__name__)

FIRST_RETRY_S: Final = 0.25
LAST_RETRY_S: Final = 30.0
HANDOVER_S: Final = 5.0
"""Long enough for another station to try first after a pause, and for an unfit leader to give way."""
UNNOTED: Final = 20
"""With a backlog, progress is saved after this many deliveries. That bounds the repeats after a crash."""
UNNOTED_S: Final = 2.0
"""Or after this long, so that no station takes a slow receiver for one that nobody tells."""
DISK_REMINDER_S: Final = 86_400.0
DISK_RETRY_S: Final = 600.0
_TURN_S: Final = 0.5
_HELD_UP: Final = "it cannot work out what to send to the webhook"


@dataclass
class _DeliveryLane:
    """A kind of delivery, whose refusals and pauses hold up no other kind. `send` says if it had any."""

    send: Callable[[], Awaitable[bool]]
    due_s: float = 0
    retry_s: float = 0
    """0 unless its last try failed."""

    def wait(self, seconds: float) -> None:
        self.due_s = max(self.due_s, time.monotonic() + seconds)


class Webhook:
    def __init__(self, options: WebOptions, pager: Pager) -> None:
        assert options.webhook
        self._receiver = Receiver(options.webhook)
        self._pager = pager
        self._notices = OutageNotices(options.folder, pager)
        self._log = SavedDeliveries(pager)
        self._turn, self._pauses, self._held_up = PagingTurn(pager), Pauses(pager), HeldUpRises(pager)
        self._saved, self._again = _DeliveryLane(self._send_saved), _DeliveryLane(self._send_again)
        self._disk = _DeliveryLane(self._warn_of_disk)
        self._lanes = (
            _DeliveryLane(self._look),
            _DeliveryLane(self._send_notice),
            self._saved,
            _DeliveryLane(self._send_new),
            self._again,
            self._disk,
        )
        self._due: Delivery | None = None
        """The next saved delivery, if it is this station's turn."""
        self._noted = 0
        """The furthest progress that it has seen in the log, or put there."""
        self._unnoted, self._noted_s = 0, 0.0
        self._refused: int | None = None
        """The number of the next saved delivery, if the receiver has refused it."""
        self._refusals = Delay()
        self._paused_until_s, self._paused_lane = 0.0, self._saved
        self._untold: dict[Hashable, Change] = {}
        """The rises that should go ahead, and have not been accepted."""
        self._told: set[Hashable] = set()
        self._tries = Counter[Hashable]()
        self._at_once = 1
        """So many that were refused are tried together. It doubles while the receiver takes them."""
        self._last_unsaved = 0
        self._trouble = Trouble("the webhook is no longer failing at this station")
        self.deliveries = 0
        """Those that got past a refused one do not count, as the receiver is still failing."""
        self.failures = 0
        self.bypassing = False
        """The receiver keeps refusing one delivery, and has taken another since the last new alarm."""

    @property
    def paused(self) -> bool:
        """It waits as the receiver has asked it to."""
        return time.monotonic() < self._paused_until_s

    async def run(self) -> None:
        async with aclosing(self._receiver):
            await together(self._notices.run(), self._deliver())

    async def _deliver(self) -> None:
        while True:
            status = self._pager.watch.status
            if any([await self._try(lane) for lane in self._lanes]):
                continue
            if not any(lane.retry_s for lane in self._lanes):
                self._trouble.end()
            waits_s = (lane.due_s - time.monotonic() for lane in self._lanes)
            await self._pager.pause(status, min((each for each in waits_s if each > 0), default=math.inf))

    async def _try(self, lane: _DeliveryLane) -> bool:
        if time.monotonic() < lane.due_s:
            return False
        try:
            sent = await lane.send()
        except (Unavailable, StoreError):
            return False
        except Undelivered as error:
            self._trouble.report(f"the webhook failed: {error}", "it will be tried until it accepts")
            lane.wait(error.wait_s)
        except Exception as error:  # It must not stop the station.
            self._trouble.report(f"the webhook failed: {type(error).__name__}", "trying again")
        else:
            lane.retry_s = 0
            return sent
        self.failures += 1
        lane.retry_s = min(max(2 * lane.retry_s, FIRST_RETRY_S), LAST_RETRY_S)
        lane.wait(lane.retry_s)
        return False

    async def _look(self) -> bool:
        """Follows the log, even while the saved deliveries wait. Another station may get them through."""
        pager, feeding = self._pager, self._pager.indexer.feeding
        self._due = None
        try:
            if not (pager.is_paired or pager.is_alone):
                raise Unavailable("this station has yet to join a pair")
            first = await self._first()
        except (Unavailable, StoreError) as error:
            feeding.blame(f"{_HELD_UP}: {error}")
            raise
        except Exception as error:
            pager.note_fault(self, error)
            raise
        else:
            pager.note_fault(self, None)
            feeding.end()
        finally:
            if not pager.leads:
                feeding.end()
        sequence = first.sequence if first else None
        if self._refused not in (None, sequence):
            self._refused, self.bypassing = None, False
            self._saved.due_s = self._saved.retry_s = self._again.due_s = self._paused_until_s = 0
            self._refusals.end()
        if (wait_s := await self._pauses.heard(sequence)) and first:
            self._wait(wait_s)
            await self._take_refusal(first, wait_s)
        self._due = first if self._turn.has_come(first is not None) else None
        return False

    async def _first(self) -> Delivery | None:
        """Saves its progress too. No two stations count alike, so of two that post, one sees the other."""
        pager, posted = self._pager, self._log.posted or 0
        first, noted, settled = await pager.ask_of_saved(
            lambda index: (self._log.first(index), index.progress.filed.delivered, index.settled[:2])
        )
        if first is None:
            pager.note_told(self, settled)
        if noted and noted > self._noted:
            self._noted, self._unnoted = noted, 0
            self._turn.give_way()
        most = UNNOTED - pager.stations.index(pager.watch.status.name)
        is_time = first is None or self._unnoted >= most or time.monotonic() - self._noted_s > UNNOTED_S
        if self._unnoted and is_time and pager.is_paired:
            self._noted = max(posted, self._noted)
            await pager.save(encode_note(Delivered(posted)))
            self._unnoted, self._noted_s = 0, time.monotonic()
        return first

    async def _send_notice(self) -> bool:
        if notice := await self._notices.due():
            await self._post_unsaved([notice])
            await self._notices.accepted(notice)
        return notice is not None

    async def _warn_of_disk(self) -> bool:
        """Each station speaks for its own. It keeps no record, so the warning ends by not coming again."""
        pager, status = self._pager, self._pager.watch.status
        if not (status.disk and status.disk.is_low):
            return False
        cause = f"station {status.name}: {status.disk.warning}"
        notice = pager.views.notice(f"disk-{status.name}", pager.watch.rounds, cause)
        self._disk.wait(DISK_RETRY_S)
        try:
            await self._post_unsaved([replace(notice, change="disk_filling")])
        except Undelivered as error:  # A receiver that does not know this change is not failing.
            log.warning("the webhook did not take the warning of a filling disk: %s", error)
            return False
        self._disk.wait(DISK_REMINDER_S)
        return True

    async def _send_saved(self) -> bool:
        if (due := self._due) is None:
            return False
        try:
            await self._receiver.post(msgspec.json.encode(due))
        except Undelivered as error:
            await self._take_refusal(due, error.wait_s)
            await self._take_pause(self._saved, error.wait_s)
            raise
        self._log.posted = due.sequence
        self._unnoted += 1
        self.deliveries += 1
        self._refusals.end()
        return True

    async def _take_refusal(self, delivery: Delivery, wait_s: float) -> None:
        """The alarms in a delivery that must wait do not go ahead before that. Later ones do."""
        self._refusals.begin("refused")
        is_first, self._refused = self._refused is None, delivery.sequence
        if is_first and wait_s:
            with suppress(Unavailable, StoreError):
                for rises in [*(await self._pager.ask_of_saved(self._log.rises)).values()][:1]:
                    self._tries.update(each.key for each in rises)

    async def _take_pause(self, lane: _DeliveryLane, wait_s: float) -> None:
        lane.wait(wait_s)
        if wait_s and self._refused is not None:
            self._paused_until_s, self._paused_lane = time.monotonic() + wait_s, lane
            self._wait(wait_s + (HANDOVER_S if self._refusals.stall else 0))
            await self._pauses.share(self._refused, wait_s)

    def _wait(self, wait_s: float) -> None:
        """A pause holds for all that was refused before. The lanes then take turns."""
        for lane in self._saved, self._again:
            lane.wait(wait_s + _TURN_S * (lane is self._paused_lane))

    async def _send_new(self) -> bool:
        """A new alarm is tried at once, whatever was refused before."""
        self._untold, ahead = {}, await self._pager.ahead()
        with suppress(Exception):  # `_look` meets the same, and reports it.
            rises = partial(self._log.rises, is_refused=(is_refused := bool(self._refusals.stall)))
            held_up = await self._pager.ask_of_saved(rises) if is_refused or self._log.flood.stall else {}
            ahead = await self._held_up.due(held_up, self._told) + ahead
        if not (ahead or self._pager.is_troubled or self._refusals.is_waiting):
            self._told.clear()
            self._tries.clear()
        self._untold = {each.key: each.change for each in ahead if each.key not in self._told}
        if not (self._refusals.is_waiting or any(map(self._tries.get, self._untold))):
            self._again.due_s = 0  # Nothing is left that a pause was for.
        if new := [key for key in self._untold if not self._tries[key]]:
            self.bypassing = False
            try:
                await self._post_ahead(new)
            except Undelivered as error:
                raise Undelivered(str(error)) from None  # Its pause is not for the next new alarm.
        return bool(new)

    async def _send_again(self) -> bool:
        """Alarms that were refused together are tried in turn, so that none can hold up another."""
        if tried := sorted(filter(self._tries.get, self._untold), key=self._tries.__getitem__):
            count, self._at_once = self._at_once, 1
            self._at_once = 2 * await self._post_ahead(tried[:count])
        return bool(tried)

    async def _post_ahead(self, keys: list[Hashable]) -> int:
        """As many of them as one delivery holds. Returns how many."""
        changes = next(in_batches(self._untold[key] for key in keys))
        self._tries.update(keys := keys[: len(changes)])
        try:
            await self._post_unsaved(changes)
        except Undelivered as error:
            await self._take_pause(self._again, error.wait_s)
            raise
        self._told.update(keys)
        for key in keys:
            del self._untold[key]
        return len(keys)

    def _unsaved_sequence(self, index: AlarmIndex) -> int:
        first, stations = self._log.first(index), self._pager.stations
        # Stations take turns, so that two of them do not use one number.
        turn = max(self._log.accepted(index) or 0, self._last_unsaved) // len(stations) + 1
        own = turn * len(stations) + stations.index(self._pager.watch.status.name)
        return max(0, min(own, (first.sequence if first else index.next_sequence) - 1))

    async def _post_unsaved(self, changes: list[Change]) -> None:
        pager, sequence = self._pager, 0
        with suppress(Exception):  # One that cannot read its alarms must still call for help.
            sequence = await pager.ask_of_saved(self._unsaved_sequence)
        delivery = Delivery(pager.backend.site.name, pager.watch.status.log, sequence, False, changes)
        await self._receiver.post(msgspec.json.encode(delivery))
        self._last_unsaved = sequence
        if self._refusals.stall:
            self.bypassing = True
        else:
            self.deliveries += 1
