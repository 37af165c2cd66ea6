"""Keeps one Alertmanager's alerts equal to the alarms that await acknowledgement.

A station in a pair asks the Alertmanager what is firing, resolves what the log shows to be over, and sends
what is missing. So any station can do it, after any restart on either side. Each does it when its turn comes
after an event, and once a minute. A station that is alone cannot know what is over. It resolves nothing, and
sends each alert once, as it would otherwise revive those that the others have resolved.

All times are by the Alertmanager's clock, as that decides whether an alert has ended.
"""

import asyncio
import sys
import time
from collections.abc import AsyncIterator, Callable
from contextlib import aclosing, suppress
from datetime import UTC, datetime, timedelta
from functools import partial
from typing import Final
from urllib.parse import urlencode

import httpx
import msgspec
from msgspec import Struct
from msgspec.structs import replace

from oddspan.api.backend import Unavailable
from oddspan.history.index import AlarmIndex
from oddspan.log.database import StoreError
from oddspan.paging.alerts import NAME, Alert, Identity, alert_of, as_held, outcome_of
from oddspan.paging.indexer import Delay
from oddspan.paging.pager import OUTAGES, Outage, Pager, PagingTurn
from oddspan.paging.receiver import Receiver, Undelivered, in_batches
from oddspan.runtime.tasks import background
from oddspan.runtime.trouble import Trouble

REFRESH_S: Final = 60.0
RETRY_S: Final = 5.0
CATCH_UP_S: Final = 15.0
"""A pair with a slow disk takes seconds to say how much is saved."""
PAUSE_S: Final = 2.0
"""While a station has not run for so long, others may have resolved what it has read."""
LASTING: Final = timedelta(days=7)
"""An alert that expired while the stations were down would be announced as resolved."""
RENEWAL: Final = timedelta(hours=1)
NOT_SAVING: Final = "OddspanNotSaving"
_LABELS: Final[dict[Outage, dict[str, str]]] = {"fed": {"side": "fed"}, "alarms": {"part": "alarms"}}
DISK_FILLING: Final = "OddspanDiskFilling"
LOST: Final = "Lost: the log has no such alarm, as after a restore. Nobody has acknowledged it"
_ALERTS: Final = "/api/v2/alerts"
_AT_ONCE: Final = 500
"""Of the questions to the index, and of any step on the event loop, which carries the pair's beats."""


class _ManagerStatus(Struct):
    uptime: str
    """When it started. It forgets its alerts when it stops."""


class Alertmanager:
    def __init__(self, url: str, dashboard: str, pager: Pager) -> None:
        self._receiver = Receiver(url.rstrip("/"))
        self.name = httpx.URL(url).netloc.decode()
        self._dashboard = dashboard
        self._pager = pager
        self._turn = PagingTurn(pager)
        self._started = ""
        self._clock_s = 0.0
        """How far its clock is ahead of this machine's monotonic one, or up to a second less."""
        self._told: dict[Identity, datetime] = {}
        """What it is known to have had since it started, and when."""
        self._calls: list[Alert] = []
        """This station's own `OddspanNotSaving`, as far as it knows them to be firing."""
        self._called = set[Outage]()
        """Those that it has told of."""
        self._ran_s = self._woke_s = self._asked_s = 0.0
        """When it last ran, last came out of a pause, and last began to catch up."""
        self._failing = Delay()
        self._trouble = Trouble(f"the Alertmanager at {self.name} takes alerts again")
        self.is_up: bool | None = None
        """At the last try."""

    @property
    def stall(self) -> str | None:
        return self._failing.stall

    async def run(self) -> None:
        told, due_s = None, 0.0
        async with aclosing(self._receiver):
            while True:
                status = self._pager.watch.status
                with suppress(Unavailable, StoreError):
                    news, settled = await self._news()
                    if (self._turn.has_come(news != told) and self.is_up) or time.monotonic() >= due_s:
                        await self._try()
                        told, due_s = news, time.monotonic() + (REFRESH_S if self.is_up else RETRY_S)
                    if settled and news == told and self.is_up and not self._pager.lacks_alarms:
                        self._pager.note_told(self, settled)
                await self._pager.pause(status)

    async def _news(self) -> tuple[object, tuple[int, int] | None]:
        """What changes whenever this station may have something to send, and how far the index is settled."""
        pager, events, settled = self._pager, None, None
        if not (pager.is_paired or pager.is_alone):
            raise Unavailable("this station has yet to join a pair")
        with suppress(Unavailable, StoreError):
            events, settled = await pager.ask(lambda x: (x.progress.filed.mark.events, x.settled[:2]))
        ahead = []
        with suppress(Unavailable, StoreError):
            ahead = [each.key for each in await pager.ahead()]
        return (
            pager.leads,
            pager.is_alone,
            [bool(pager.outage_of(what)) for what in OUTAGES],
            [*map(self._has_ended, self._calls)],
            events,
            ahead,
        ), settled

    def _note_running(self) -> None:
        if (now_s := time.monotonic()) - self._ran_s > PAUSE_S:
            self._woke_s = now_s
        self._ran_s = now_s

    async def _watch_for_pauses(self) -> None:
        while True:
            await asyncio.sleep(PAUSE_S / 8)
            self._note_running()

    async def _try(self) -> None:
        self._ran_s, watching = time.monotonic(), background(self._watch_for_pauses())
        try:
            await self._greet()
            await self._warn_of_disk()
            await (
                self._reconcile if self._pager.is_paired and not self._pager.indexer.behind else self._add
            )()
        except (Unavailable, StoreError):
            raise
        except (Undelivered, msgspec.DecodeError) as error:
            self._fail(f"the Alertmanager at {self.name} failed: {error}")
        except Exception as error:  # It must not stop the station.
            self._fail(f"cannot tell the Alertmanager at {self.name}", bug=error)
            self._pager.note_fault(self, error)
        else:
            self._pager.note_fault(self, None)
            self._trouble.end()
            self._failing.end()
            self.is_up = True
        finally:
            watching.cancel()

    def _fail(self, cause: str, bug: Exception | None = None) -> None:
        self._trouble.report(cause, "trying again", bug=bug)
        self._failing.blame(cause)
        self.is_up = False

    async def _greet(self) -> None:
        reply = await self._receiver.get("/api/v2/status")
        self._clock_s = (reply.date_s or time.time() - self._pager.backend.clock_error_s()) - time.monotonic()
        if self._started != (started := msgspec.json.decode(reply.body, type=_ManagerStatus).uptime):
            self._started, self._told = started, {}

    @property
    def _now(self) -> datetime:
        return datetime.fromtimestamp(time.monotonic() + self._clock_s, UTC)

    @property
    def _cluster(self) -> dict[str, str]:
        return {"site": self._pager.backend.site.name, "log": self._pager.watch.status.log or "none"}

    async def _warn_of_disk(self) -> None:
        """Each station speaks for its own, so the alert can end by not being renewed."""
        status = self._pager.watch.status
        if status.disk and status.disk.is_low:
            labels = {"alertname": DISK_FILLING, **self._cluster, "station": status.name}
            told = {"summary": f"Station {status.name}: {status.disk.warning}", "dashboard": self._dashboard}
            alert = Alert(labels, told, self._now, self._now + RENEWAL)
            await self._receiver.post(msgspec.json.encode([alert]), _ALERTS)

    async def _add(self) -> None:
        """Sends what it knows of and has not sent. A part that it cannot work out holds up no other."""
        self._told = {key: when for key, when in self._told.items() if self._now - when < LASTING}
        await self._fire(calls := self._not_saving())
        self._calls = calls or self._calls
        for find in self._ahead, self._unacknowledged:
            await self._fire_new(find)

    async def _fire_new(self, find: Callable[[], AsyncIterator[list[Alert]]]) -> dict[Identity, Alert]:
        """Returns all that it has found."""
        found, firing = dict[Identity, Alert](), None
        with suppress(Unavailable, StoreError):
            async for part in find():
                if firing is None and any("again" in each.labels for each in part):
                    firing = {}
                    with suppress(Undelivered):  # Two pages are better than none.
                        firing = await self._firing()
                part = [as_held(each, firing or {}) for each in part]
                await self._fire([each for each in part if each.identity not in self._told])
                found |= {each.identity: each for each in part}
        return found

    async def _firing(self) -> dict[Identity, Alert]:
        query = urlencode({"filter": f'log=~"{self._pager.watch.status.log}|none"'})
        reply = await self._receiver.get(f"{_ALERTS}?{query}")
        return await asyncio.to_thread(_by_identity, reply.body)

    async def _reconcile(self) -> None:
        """What is firing is read first, so that the log that it is held against is at least as new."""
        goes_ahead = self._pager.indexer.is_slow or self._pager.lacks_alarms
        ahead = await self._fire_new(self._ahead) if goes_ahead else {}
        firing = await self._firing()
        if not await self._catches_up():
            return await self._add()
        self._told = {key: when for key, when in self._told.items() if key in firing}
        wanted = ahead | await self._renew(self._not_saving(), firing)
        async for part in self._unacknowledged():
            wanted |= await self._renew([as_held(each, firing) for each in part], firing)
        self._told = {key: when for key, when in self._told.items() if key in wanted}
        others = [each for key, each in firing.items() if key not in wanted]
        calls = [each for each in (wanted | firing).values() if each.labels.get("alertname") == NOT_SAVING]
        own = list(filter(self._is_own, calls))
        answered = list(filter(self._has_ended, own))
        await self._resolve([(each, "It saves again") for each in answered])
        self._calls = [each for each in own if each not in answered]
        answered += (orphans := list(filter(self._is_orphan, calls)))
        await self._resolve([(each, "The station was removed") for each in orphans])
        may_come = goes_ahead or any(each not in answered and "side" not in each.labels for each in calls)
        for start in range(0, len(others), _AT_ONCE):
            over = partial(self._over, others[start : start + _AT_ONCE], may_come)
            await self._resolve(await self._pager.ask(over))

    async def _renew(self, alerts: list[Alert], firing: dict[Identity, Alert]) -> dict[Identity, Alert]:
        """Sends those that are not firing as they should. Returns them all."""
        wanted = {each.identity: each for each in alerts}
        self._told |= dict.fromkeys(wanted.keys() & firing.keys(), self._now - RENEWAL)
        due = [each for key, each in wanted.items() if not self._is_fresh(firing.get(key), each)]
        await self._fire(due, is_paired=True)
        return wanted

    def _is_fresh(self, held: Alert | None, alert: Alert) -> bool:
        """Every post of an alert could revive it, should another station have just resolved it."""
        return bool(
            held and held.ends_at and held.ends_at > self._now + LASTING and _says(held) == _says(alert)
        )

    async def _catches_up(self) -> bool:
        """A station that was paused takes itself for up to date."""
        watch, self._asked_s = self._pager.watch, time.monotonic()
        try:
            async with asyncio.timeout(CATCH_UP_S):
                rounds = await self._pager.backend.most_saved()
                watch.refresh()
                while watch.rounds < rounds:
                    await watch.changed.wait()
        except TimeoutError:
            return False
        return True

    async def _settled_in_a_pause(self, alerts: list[Alert]) -> set[Identity]:
        """Those that await no acknowledgement any more. There are none if it cannot find out."""

        def settled(index: AlarmIndex) -> set[Identity]:
            episodes = {each.identity: index.episode(each.labels.get("alarm", "")) for each in alerts}
            return {key for key, each in episodes.items() if each and views.alarm(each).state != "new"}

        self._note_running()
        with suppress(Unavailable, StoreError):
            if self._woke_s > self._asked_s and await self._catches_up():
                views = self._pager.views.of(self._pager.backend.site)
                return await self._pager.ask(settled, is_patient=True)
        return set()

    async def _unacknowledged(self) -> AsyncIterator[list[Alert]]:
        """A flood can take longer to read than a round lasts, so once begun it waits for each new one."""

        def page(after: str, index: AlarmIndex) -> list[Alert]:
            alarms = map(views.alarm, index.listed("new", 0, _AT_ONCE, after))
            return [alert_of(each, cluster, self._dashboard) for each in alarms]

        views, cluster, last = self._pager.views.of(self._pager.backend.site), self._cluster, ""
        while part := await self._pager.ask(partial(page, last), is_patient=bool(last)):
            yield part
            last = part[-1].labels["alarm"]

    async def _ahead(self) -> AsyncIterator[list[Alert]]:
        cluster, rises = self._cluster, [each.change for each in await self._pager.ahead()]
        for start in range(0, len(rises), _AT_ONCE):
            part = rises[start : start + _AT_ONCE]
            yield [alert_of(each, cluster, self._dashboard) for each in part if not each.shelved]
            await asyncio.sleep(0)

    def _not_saving(self) -> list[Alert]:
        pager, station = self._pager, self._pager.watch.status.name
        calls = []
        for what in filter(pager.outage_of, OUTAGES):
            self._called.add(what)
            told = {"summary": f"Station {station} {pager.outage_of(what)}", "rounds": str(pager.saved(what))}
            labels = {"alertname": NOT_SAVING, **self._cluster, "station": station, **_LABELS.get(what, {})}
            calls.append(Alert(labels, told | {"dashboard": self._dashboard}))
        return calls

    def _is_ours(self, alert: Alert) -> bool:
        """The site may have been renamed since. Only a station without a log goes by that name."""
        cluster, labels = self._cluster, alert.labels
        return labels.get("log") == cluster["log"] or labels.get("site") == cluster["site"]

    def _is_own(self, call: Alert) -> bool:
        return self._is_ours(call) and call.labels.get("station") == self._pager.watch.status.name

    def _is_orphan(self, call: Alert) -> bool:
        return self._is_ours(call) and self._pager.has_removed(call.labels.get("station", ""))

    def _has_ended(self, call: Alert) -> bool:
        rounds = call.annotations.get("rounds", "")
        what = next((each for each, own in _LABELS.items() if own.items() <= call.labels.items()), OUTAGES[0])
        return self._pager.has_ended(
            what, int(rounds) if rounds.isdecimal() else -1, what not in self._called
        )

    def _over(self, alerts: list[Alert], may_come: bool, index: AlarmIndex) -> list[tuple[Alert, str]]:
        """With their outcomes. A rise that the log lacks stays if it `may_come`, as from a lone station."""
        views, cluster, over = self._pager.views.of(self._pager.backend.site), self._cluster, []
        for alert in alerts:
            if alert.labels.get("alertname") != NAME or not self._is_ours(alert):
                continue
            is_known, outcome = False, LOST
            if episode := index.episode(alert.labels.get("alarm", "")):
                latest = alert_of(alarm := views.alarm(episode), cluster, "")
                if alert.identity == latest.identity and alarm.state == "new":
                    continue
                events = index.events(0, _AT_ONCE, sys.maxsize, alarm=alarm.id) if may_come else []
                rises = (each for each in map(views.change, events) if each.change == "raised")
                is_known = any(alert.identity == alert_of(each, cluster, "").identity for each in rises)
                is_known, outcome = is_known or alert.identity == latest.identity, outcome_of(alarm)
            if is_known or not (may_come and "unsaved" in alert.annotations):
                over.append((alert, outcome))
        return over

    async def _fire(self, alerts: list[Alert], is_paired: bool = False) -> None:
        """An Alertmanager keeps the start that it has."""
        now, settled = self._now, set[Identity]()
        for batch in in_batches(
            replace(each, starts_at=now, ends_at=now + LASTING + RENEWAL) for each in alerts
        ):
            if is_paired:
                settled |= await self._settled_in_a_pause(alerts)
            if due := [each for each in batch if each.identity not in settled]:
                await self._receiver.post(msgspec.json.encode(due), _ALERTS)
                self._told |= {each.identity: now for each in due}

    async def _resolve(self, over: list[tuple[Alert, str]]) -> None:
        """An end that is not past yet is ignored. That shows if a proxy's clock has dated the answers."""

        def ended(alert: Alert, outcome: str) -> Alert:
            end = (alert.updated_at if "outcome" in alert.annotations else None) or self._now
            annotations = alert.annotations | {"outcome": outcome}
            return Alert(alert.labels, annotations, min(alert.starts_at or end, end), end)

        for batch in in_batches(ended(*each) for each in over):
            await self._receiver.post(msgspec.json.encode(batch), _ALERTS)


def _by_identity(body: bytes) -> dict[Identity, Alert]:
    """One by one, as no other thread runs while a body is decoded."""
    alerts = (
        msgspec.json.decode(each, type=Alert) for each in msgspec.json.decode(body, type=list[msgspec.Raw])
    )
    return {each.identity: each for each in alerts}


def _says(alert: Alert) -> dict[str, str]:
    """Each station links to its own dashboard."""
    return alert.annotations | {"dashboard": ""}
