"""Keeps one Alertmanager's alerts equal to the alarms that await acknowledgement.

A station remembers nothing of what it sent. It asks the Alertmanager what is firing, resolves what the log
shows to be over, and sends the rest again. So any station can do it, after any restart on either side. The
leader does it at each event, and every station once a minute, in case only the leader's way is blocked.
"""

import asyncio
import logging
import time
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from functools import partial
from typing import Final

import httpx
import msgspec

from oddspan.alarms.index import AlarmIndex
from oddspan.alarms.views import AlarmViews
from oddspan.alerting.alerts import Alert, alert_of, outcome_of
from oddspan.alerting.indexer import PATIENCE_S, AlarmIndexer, Delay
from oddspan.alerting.unsaved import UnsavedAlarms
from oddspan.api.backend import Backend, Unavailable
from oddspan.api.watch import StatusWatch
from oddspan.log.database import StoreError
from oddspan.net.outbound import route_to
from oddspan.runtime.trouble import Trouble

REFRESH_S: Final = 60.0
RETRY_S: Final = 5.0
TIMEOUT_S: Final = 10.0
LASTING: Final = timedelta(days=7)
"""An alert that expired while the stations were down would be announced as resolved."""
NOT_SAVING: Final = "OddspanNotSaving"
_BATCH: Final = 500


class Alertmanager:
    def __init__(
        self,
        url: str,
        dashboard: str,
        backend: Backend,
        watch: StatusWatch,
        indexer: AlarmIndexer,
        unsaved: UnsavedAlarms,
        views: AlarmViews,
    ) -> None:
        logging.getLogger("httpx").setLevel(logging.WARNING)  # It would log the URL's password.
        self._url = httpx.URL(f"{url.rstrip('/')}/api/v2/alerts")
        self.name = self._url.netloc.decode()
        self._dashboard = dashboard
        self._backend = backend
        self._watch = watch
        self._indexer = indexer
        self._unsaved = unsaved
        self._views = views
        self._outage, self._standstill = Delay(), Delay()
        self._trouble = Trouble(f"the Alertmanager at {self.name} takes alerts again")
        self.is_up: bool | None = None
        """At the last try."""

    async def run(self) -> None:
        told, due_s = None, 0.0
        while True:
            with suppress(Unavailable, StoreError):
                news = await self._news()
                if time.monotonic() >= due_s or (news != told and self.is_up):
                    await self._try()
                    told, due_s = news, time.monotonic() + (REFRESH_S if self.is_up else RETRY_S)
            with suppress(TimeoutError):
                async with asyncio.timeout(StatusWatch.TICK_S):
                    await self._watch.changed.wait()

    async def _news(self) -> object:
        """It differs from the last whenever this station has something to send at once."""
        status = self._watch.status
        if status.saving:
            self._outage.end()
        else:
            self._outage.begin(status.reason or "it has no pair")
        if status.leader == status.name and (cause := status.stalls.get("rounds")):
            self._standstill.blame(cause)
        else:
            self._standstill.end()
        if self._outage.stall:
            return status.pending, None
        if status.saving and status.serving and status.leader == status.name:
            events = await self._indexer.ask(lambda index: index.memory.mark.events)
            return status.term, events, bool(self._standstill.stall)
        return None

    async def _try(self) -> None:
        if not (self._watch.status.saving or self._outage.stall):
            raise Unavailable("this station has yet to join a pair")
        try:
            async with httpx.AsyncClient(timeout=TIMEOUT_S, **route_to(self._url)) as client:
                await (self._call_for_help if self._outage.stall else self._reconcile)(client)
        except (httpx.HTTPError, msgspec.DecodeError, OSError, ValueError) as error:
            cause = repr(error.response) if isinstance(error, httpx.HTTPStatusError) else type(error).__name__
            self._trouble.report(f"the Alertmanager at {self.name} failed: {cause}", "trying again")
            self.is_up = False
        except (Unavailable, StoreError):
            raise
        except Exception as error:  # It must not stop the station.
            self._trouble.report(f"cannot tell the Alertmanager at {self.name}", "trying again", bug=error)
            self.is_up = False
        else:
            self._trouble.end()
            self.is_up = True

    @property
    def _cluster(self) -> dict[str, str]:
        return {"site": self._backend.site.name, "log": self._watch.status.log or "none"}

    async def _reconcile(self, client: httpx.AsyncClient) -> None:
        """What is firing is read first, so that the log that it is held against is at least as new."""
        status = self._watch.status
        answer = await client.get(self._url, params={"filter": f'log=~"{status.log}|none"'})
        firing = msgspec.json.decode(answer.raise_for_status().content, type=list[Alert])
        await self._catch_up()
        wanted = await self._unacknowledged()
        if cause := self._standstill.stall:
            wanted.append(self._not_saving(f"has no rounds to save: {cause}"))
        await self._fire(client, wanted)
        identities = {each.identity for each in wanted}
        others = [each for each in firing if each.identity not in identities]
        for start in range(0, len(others), _BATCH):
            over = await self._indexer.ask(partial(self._over, others[start : start + _BATCH]))
            await self._post(client, over)

    async def _catch_up(self) -> None:
        """A station that was paused takes itself for up to date."""
        try:
            async with asyncio.timeout(PATIENCE_S):
                rounds = await self._backend.most_saved()
                self._watch.refresh()
                while self._watch.rounds < rounds:
                    await self._watch.changed.wait()
        except TimeoutError:
            raise Unavailable("this station may be behind the others") from None

    async def _unacknowledged(self) -> list[Alert]:
        def page(after: str, index: AlarmIndex) -> list[Alert]:
            alarms = map(views.alarm, index.listed("new", 0, _BATCH, after))
            return [alert_of(each, cluster, self._dashboard) for each in alarms]

        views, cluster, found = self._views.of(self._backend.site), self._cluster, list[Alert]()
        while more := await self._indexer.ask(partial(page, found[-1].labels["alarm"] if found else "")):
            found += more
        return found

    def _over(self, alerts: list[Alert], index: AlarmIndex) -> list[Alert]:
        """With their outcomes. An alarm that the log lacks may be a lone station's, and stays."""
        views, over, now = self._views.of(self._backend.site), [], _text(datetime.now(UTC))
        for alert in alerts:
            labels, outcome = alert.labels, None
            if labels.get("alertname") == NOT_SAVING:
                is_own = (
                    labels.get("station") == self._watch.status.name
                    and labels.get("site") == self._backend.site.name
                )
                outcome = "It saves again" if is_own else None
            elif episode := index.episode(labels.get("alarm", "")):
                alarm = views.alarm(episode)
                is_current = alert_of(alarm, self._cluster, "").identity == alert.identity
                outcome = None if alarm.state == "new" and is_current else outcome_of(alarm)
            if outcome:
                over.append(
                    Alert(
                        labels,
                        alert.annotations | {"outcome": outcome},
                        alert.starts_at,
                        max(now, alert.starts_at),
                    )
                )
        return over

    async def _call_for_help(self, client: httpx.AsyncClient) -> None:
        """Its saved alarms may be outdated, so it sends only what it alone may know."""
        cluster = self._cluster
        await self._fire(client, [self._not_saving(f"cannot save rounds: {self._watch.status.reason}")])
        rises = (each.change for each in await self._unsaved.raised() if not each.change.shelved)
        await self._fire(client, [alert_of(each, cluster, self._dashboard) for each in rises])

    def _not_saving(self, trouble: str) -> Alert:
        station = self._watch.status.name
        labels = {"alertname": NOT_SAVING, **self._cluster, "station": station}
        return Alert(labels, {"summary": f"Station {station} {trouble}", "dashboard": self._dashboard})

    async def _fire(self, client: httpx.AsyncClient, alerts: list[Alert]) -> None:
        """An Alertmanager keeps the start that it has."""
        now = datetime.now(UTC)
        for alert in alerts:
            alert.starts_at, alert.ends_at = _text(now), _text(now + LASTING)
        for start in range(0, len(alerts), _BATCH):
            await self._post(client, alerts[start : start + _BATCH])

    async def _post(self, client: httpx.AsyncClient, alerts: list[Alert]) -> None:
        if alerts:
            body, headers = msgspec.json.encode(alerts), {"Content-Type": "application/json"}
            (await client.post(self._url, content=body, headers=headers)).raise_for_status()


def _text(moment: datetime) -> str:
    return moment.isoformat(timespec="milliseconds").replace("+00:00", "Z")
