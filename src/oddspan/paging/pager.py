"""Decides what this station must tell, and when. The webhook and the Alertmanagers only deliver it.

One rule: whatever a station knows of is told, by the leader at once and by any other once it has waited for
`STALL_S`. A rise that has waited so long to be saved, judged or delivered goes ahead. So a page may come
twice, but no state of the cluster or of a route keeps it from coming at all. Nor does the index: whenever
that cannot say what to tell, `fallback.py` does.
"""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from datetime import datetime
from functools import partial
from pathlib import Path
from typing import Final, Literal, TypeVar

import msgspec
from msgspec import Struct

from oddspan.alarms.findings import decoded
from oddspan.alarms.panel import is_fed
from oddspan.api.backend import Backend, Unavailable, WebOptions
from oddspan.api.models import Status
from oddspan.api.times import unix_ms
from oddspan.api.watch import StatusWatch
from oddspan.history.index import AlarmIndex
from oddspan.history.views import AlarmViews
from oddspan.log.database import StoreError
from oddspan.paging import indexer
from oddspan.paging.early import EarlyPages
from oddspan.paging.fallback import FallbackAlarms, LogLength
from oddspan.paging.forecast import Ahead
from oddspan.paging.indexer import SAVE_TIMEOUT_S, AlarmIndexer, Delay
from oddspan.paging.unsaved import UnsavedAlarms
from oddspan.runtime.process import together
from oddspan.runtime.threads import Threads
from oddspan.runtime.trouble import Trouble

T = TypeVar("T")
Outage = Literal["rounds", "fed", "alarms"]
"""What is not being saved. Each has a page of its own, so that none hides another."""
OUTAGES: Final[tuple[Outage, ...]] = "rounds", "fed", "alarms"

DISK_TIMEOUT_S: Final = 1.0
ASK_TIMEOUT_S: Final = 30.0
REPLAY_S: Final = 60.0
"""After a restore, a feed gets so long to begin judging the lost rounds again, and to go on with that."""
STAGGER: Final = 0.2
"""Each station after the leader waits longer by this share, so that two seldom stand in at once."""
_BEHIND: Final = "its alarms are behind its log"


class _UntoldStandstill(Struct, frozen=True, array_like=True, tag="standstill"):
    """The leader gets no rounds, and cannot tell anybody. Its id has the term and the last round."""

    cause: str


_STANDSTILL: Final = msgspec.msgpack.Decoder(_UntoldStandstill)


class Pager:
    def __init__(
        self,
        options: WebOptions,
        backend: Backend,
        watch: StatusWatch,
        alarms: AlarmIndexer,
        unsaved: UnsavedAlarms,
        views: AlarmViews,
    ) -> None:
        self.backend, self.watch, self.indexer, self.views = backend, watch, alarms, views
        self._urls = options.stations
        self._unsaved = unsaved
        self._fallback: FallbackAlarms | None = None
        self._senders = bool(options.webhook) + len(options.alertmanagers)
        self._told: dict[object, LogLength] = {}
        """By sender, how long the log was when that last had nothing left to tell."""
        self._faults: dict[object, str] = {}
        """The senders that a bug keeps from working out what to tell."""
        self._asking: set[asyncio.Timeout] = set()
        self._early = EarlyPages(options.folder)
        self._lock, self._writer = asyncio.Lock(), Threads("pages")
        self._unable, self._standstill, self._feed_standstill = Delay(), Delay(), Delay()
        self._saved: tuple[int | None, int] | None = None
        self._has_webhook = options.webhook is not None
        self._fed, self._fed_s = watch.status.fed, -math.inf
        """How many fed rounds are saved, and when it saw the last of them come."""
        self._untold: dict[bool, tuple[str, str]] = {}
        """The id and the cause of each side's last `_UntoldStandstill`, by whether it is the fed one."""

    @property
    def stations(self) -> list[str]:
        return sorted({*self._urls, self.watch.status.name})

    def has_removed(self, station: str) -> bool:
        """Nobody else can end such a station's pages, so the leader does."""
        return self.leads and station not in (*self.stations, *self.watch.status.stations)

    @property
    def is_paired(self) -> bool:
        """It knows all that is saved, and can save."""
        return self.watch.status.serving and self.watch.status.saving

    @property
    def leads(self) -> bool:
        return self.is_paired and self.watch.status.leader == self.watch.status.name

    @property
    def is_alone(self) -> bool:
        """It has long been unable to save, so it cannot know what any other station has told."""
        return not self.watch.status.saving and self._unable.stall is not None

    @property
    def is_troubled(self) -> bool:
        """No rounds are being saved, as far as it knows, though perhaps not for long yet."""
        status = self.watch.status
        has_stopped = "rounds" in status.stalls or bool(self._untold_cause(False))
        return not status.saving or self._unable.is_waiting or has_stopped

    @property
    def lacks_alarms(self) -> bool:
        """The index cannot say what to tell."""
        return self.indexer.behind or bool(self._faults)

    @property
    def _stands_for_index(self) -> bool:
        """What has stopped its own index may have stopped the leader's, whose route may be cut."""
        is_stuck = self.is_paired and (self.indexer.is_stuck or bool(self._faults))
        return self.lacks_alarms and (self.is_alone or self.leads or is_stuck)

    def outage_of(self, what: Outage) -> str | None:
        """Why none of that has been saved for long, if this station is the one to say so."""
        if what == "alarms":
            cause = self.indexer.long_behind or next(iter(self._faults.values()), None)
            is_due = cause and self._stands_for_index and not self.is_alone
            return f"has no alarms to save, and pages by its last verdicts alone: {cause}" if is_due else None
        if what == "fed":
            standstill = self._feed_standstill.stall
            return standstill and f"has no rounds of the fed channels to save: {standstill}"
        if self.is_alone:
            return f"cannot save rounds: {self.watch.status.reason}"
        standstill = self._standstill.stall if self.is_troubled else None
        return standstill and f"has no rounds to save: {standstill}"

    def saved(self, what: Outage) -> int:
        """How many rounds that side has."""
        return self.watch.status.fed if what == "fed" else self.watch.rounds

    def has_ended(self, what: Outage, rounds: int, is_inherited: bool) -> bool:
        """Whether the outage is over that this station told of when so many rounds were saved.

        A station that has started since knows of no standstill yet, so only the rounds can show it.
        """
        if what == "alarms":
            is_over = self.indexer.has_started and not self.lacks_alarms
        else:
            is_troubled = (
                bool(self.watch.status.feed_standstill or self._untold_cause(True))
                if what == "fed"
                else self.is_troubled
            )
            is_over = not (is_troubled or is_inherited) or (what == "fed" and not self.backend.site.fed)
            is_over |= self.saved(what) != rounds
        # Without an index, what went ahead cannot be handed over, and the page for the alarms stands for it.
        owes_pages = self._early.kept and not self.outage_of("alarms")
        return self.is_paired and is_over and not (self.outage_of(what) or owes_pages)

    def note_told(self, sender: object, settled: tuple[int, int]) -> None:
        """It has told all that was found in so many rounds and notes."""
        self._told[sender] = LogLength(*settled)

    def note_fault(self, sender: object, bug: Exception | None) -> None:
        """After each of its tries at working out what to tell."""
        if bug:
            self._faults[sender] = f"it cannot work out what to send: {type(bug).__name__}"
        else:
            self._faults.pop(sender, None)

    async def run(self, is_mute: Callable[[], bool]) -> None:
        """It `is_mute` while it cannot reach its webhook, or any of its Alertmanagers."""
        await together(
            self._follow_status(),
            self._fall_back(),
            self._hand_over(),
            self._share_standstill(is_mute, fed=False),
            self._share_standstill(is_mute, fed=True),
        )

    async def pause(self, status: Status, most_s: float = float("inf")) -> None:
        """Until the status is no longer that one, and at most for a tick."""
        with suppress(TimeoutError):
            async with asyncio.timeout(min(most_s, StatusWatch.TICK_S)):
                if status == self.watch.status:
                    await self.watch.changed.wait()

    async def ask(
        self, question: Callable[[AlarmIndex], T], is_patient: bool = False, settled: bool = True
    ) -> T:
        """It gives up as soon as the index is `behind`, so that nothing else that must be told is held up.

        If `settled`, findings that a pair is saving are awaited, as a slow disk may always have some.
        """
        async with self._while_abreast():
            await self.indexer.ready(settled=False, is_patient=is_patient)
            settled |= self.indexer.owes_conversion
            return await self.indexer.ask(question, settled=settled, is_patient=True)

    @asynccontextmanager
    async def _while_abreast(self) -> AsyncIterator[None]:
        if self.indexer.behind:
            raise Unavailable(_BEHIND)
        try:
            async with asyncio.timeout(ASK_TIMEOUT_S) as limit:
                self._asking.add(limit)
                try:
                    yield
                finally:
                    self._asking.discard(limit)
        except TimeoutError:
            raise Unavailable(_BEHIND) from None

    async def ask_of_saved(self, question: Callable[[AlarmIndex], T]) -> T:
        """Later findings change no saved event, so none is awaited."""
        return await self.ask(question, settled=False)

    async def ahead(self) -> list[Ahead]:
        """The rises that cannot wait to be saved and judged. The log will hear of each, so page them all."""
        async with self._lock:
            has_log = self.watch.status.log is not None
            rises = self._fallback.raised if self._fallback else []
            rises = [each for each in rises if not each.is_of_outlier_in(self.indexer.shelved)]
            if not self.lacks_alarms and (self.is_alone or self.leads):
                async with self._while_abreast():
                    rises = await self._unsaved.raised_so_far()
            pages = (each.page for each in rises if each.page)
            if kept := self._early.keep(each._replace(is_numbered=has_log) for each in pages):
                await self.write(partial(self._early.write, kept))
            return rises

    async def write(self, work: Callable[[], None]) -> None:
        """To the station's folder. If that hangs, it holds up no page for long, and no other thread."""
        writing = asyncio.get_running_loop().run_in_executor(self._writer, work)
        await asyncio.wait([writing], timeout=DISK_TIMEOUT_S)

    async def save(self, note: bytes, note_id: str | None = None) -> None:
        try:
            async with asyncio.timeout(SAVE_TIMEOUT_S):
                await (self.backend.submit_as(note_id, note) if note_id else self.backend.submit(note))
        except TimeoutError:
            raise Unavailable("what was paged could not be saved") from None

    async def _follow_status(self) -> None:
        """It waits for no disk and no receiver."""
        while True:
            self._follow(status := self.watch.status)
            for limit in self._asking if self.indexer.behind else ():
                if not limit.expired():
                    limit.reschedule(asyncio.get_running_loop().time())
            await self.pause(status)

    async def _fall_back(self) -> None:
        """A task of its own, so that no sender waits for it."""
        trouble = Trouble("damage is paged again")
        while True:
            status, has_more = self.watch.status, False
            if not self.lacks_alarms:
                self._fallback = None
            elif self._stands_for_index:
                own = self._fallback = self._fallback or self._new_fallback()
                before = len(own.raised)
                try:
                    has_more = await own.advance(status, self.is_alone, self.indexer.is_stuck)
                    trouble.end()
                except (Unavailable, StoreError):
                    pass
                except Exception as error:  # The station must still call for help.
                    trouble.report("cannot page by the last verdicts", "trying again", bug=error)
                if len(own.raised) != before:
                    self.watch.changed.fire()
            if not has_more:
                await self.pause(status)

    def _new_fallback(self) -> FallbackAlarms:
        told = min(self._told.values()) if len(self._told) == self._senders else None
        return FallbackAlarms(self.backend, told, self._has_webhook)

    def _follow(self, status: Status) -> None:
        before, self._saved = self._saved, (status.last_saved, status.late + status.fed)
        if not status.saving:
            self._unable.begin("it has no pair")
        elif not status.pending or self._saved != before:  # A pair that saves nothing ends no outage.
            self._unable.end()
        if cause := status.stalls.get("rounds") if self.leads else self._untold_cause(False):
            self._standstill.blame(cause)
        else:
            self._standstill.end()
        if status.fed != self._fed:
            self._fed, self._fed_s = status.fed, time.monotonic()
        # The feed may reach only the others, who pass its rounds on. So one must be overdue too.
        is_overdue = time.monotonic() - self._fed_s > self.backend.site.side(True).round_seconds
        if (
            cause := (status.feed_standstill if is_overdue else None)
            if self.leads
            else self._untold_cause(True)
        ):
            self._feed_standstill.blame(cause)
        else:
            self._feed_standstill.end()
        if (needed := self.is_alone and status.log is not None) != self.indexer.needed:
            self.indexer.needed = needed
            self.watch.changed.fire()

    def _untold_cause(self, fed: bool) -> str | None:
        name, cause = self._untold.get(fed, ("", None))
        return cause if name == _standstill_id(self.watch.status, fed) else None

    async def _share_standstill(self, is_mute: Callable[[], bool], fed: bool) -> None:
        """Only the leader knows that rounds have stopped. If it alone has gateways, it cannot give way."""
        known, standstill = None, self._feed_standstill if fed else self._standstill
        while True:
            name = _standstill_id(status := self.watch.status, fed)
            with suppress(Unavailable, StoreError):
                if (
                    self.is_paired
                    and known != (name, status.notes)
                    and (self.backend.site.has_sides or not fed)
                ):
                    note = await asyncio.to_thread(self.backend.note, name)
                    if untold := decoded(_STANDSTILL, note.body) if note else None:
                        self._untold[fed] = name, untold.cause
                    known = name, status.notes
                elif self.leads and (cause := standstill.stall) and is_mute() and not self._untold_cause(fed):
                    await self.save(msgspec.msgpack.encode(_UntoldStandstill(cause)), name)
            await self.pause(status)

    async def _hand_over(self) -> None:
        """Tells the log what went ahead, once it has the verdicts. In a rebuild there is more to come."""
        while True:
            status, paths = self.watch.status, list(self._early.kept)
            if paths and self.is_paired and not (status.pending or self.lacks_alarms):
                with suppress(Unavailable, StoreError):
                    await self._await_replay(paths, fed=True)
                    last_ms = await self._await_replay(paths, fed=False)
                    history = await asyncio.to_thread(self.backend.history)
                    for note in await asyncio.to_thread(self._early.notes, paths, history, last_ms):
                        await self.save(note)
                    await self._early.forget(paths)
            await self.pause(status)

    async def _await_replay(self, paths: list[Path], fed: bool) -> int | None:
        """While a side that is behind its pages gains on them. Returns the time of its last round."""
        pages, site = (page for path in paths for page in self._early.kept[path]), self.backend.site
        paged_ms = max((each.time_ms or 0 for each in pages if is_fed(each.rise, site) == fed), default=0)
        what: Outage = "fed" if fed else "rounds"
        rounds, until_s, last_ms = self.saved(what), time.monotonic() + REPLAY_S, None
        while saved := self.saved(what):
            status = self.watch.status
            last_ms = last_fed_ms(status) if fed else await asyncio.to_thread(self.backend.time_ms, saved - 1)
            if (last_ms or paged_ms) >= paged_ms or time.monotonic() >= until_s:
                break
            if not self.is_paired:
                raise Unavailable("this station has lost its pair")
            if saved - 1 - rounds > 2 * REPLAY_S / site.side(fed).round_seconds:
                rounds, until_s = saved - 1, time.monotonic() + REPLAY_S
            await self.pause(status)
        return last_ms


class PagingTurn:
    """Whether this station is the one to tell a sender what is waiting for it."""

    def __init__(self, pager: Pager) -> None:
        self._pager = pager
        self._led: int | None = None
        """The term in which it led at the last look."""
        self._is_own = False
        self._since_s: float | None = None

    def has_come(self, is_waiting: bool) -> bool:
        """Call this at each look. The turn then lasts until nothing waits, or until `give_way`."""
        pager, now_s = self._pager, time.monotonic()
        led = pager.watch.status.term if pager.leads else None
        if led != self._led or not is_waiting:
            self._led, self._is_own, self._since_s = led, pager.leads, None
        if is_waiting and pager.is_paired:
            self._since_s = self._since_s or now_s
            self._is_own |= now_s - self._since_s > indexer.STALL_S * (1 + STAGGER * self._place)
        return is_waiting and (pager.is_alone or (self._is_own and pager.is_paired))

    def give_way(self) -> None:
        """Another station is getting on with it."""
        self._is_own, self._since_s = False, None

    @property
    def _place(self) -> int:
        status = self._pager.watch.status
        return sorted(self._pager.stations, key=lambda name: name != status.leader).index(status.name)


def _standstill_id(status: Status, fed: bool) -> str:
    """A further round ends the standstill, and another leader judges for itself."""
    return f"standstill_{status.term}_{f'fed_{status.fed}' if fed else status.last_saved}"


def last_fed_ms(status: Status) -> int | None:
    return unix_ms(datetime.fromisoformat(status.last_fed)) if status.last_fed else None
