"""Which parts of a station are stuck. Operators are told, and so is the election, which prefers another."""

import asyncio
import time
from collections.abc import Sequence
from dataclasses import replace
from typing import Final

from oddspan.api.backend import Backend
from oddspan.api.models import Part, Status
from oddspan.api.watch import StatusWatch
from oddspan.paging.alertmanager import Alertmanager
from oddspan.paging.indexer import AlarmIndexer
from oddspan.paging.webhook import Webhook

FAILING_S: Final = 30.0
"""The webhook has stalled once it has failed for this long. Another station may have a route to it."""
FORGET_S: Final = 300.0
"""A station may have nothing more to try, so its failures count only for this long."""
_CHOSEN: Final = "the webhook keeps refusing one delivery, though it takes others"


class Stalls:
    def __init__(
        self,
        backend: Backend,
        watch: StatusWatch,
        indexer: AlarmIndexer,
        webhook: Webhook | None,
        alertmanagers: Sequence[Alertmanager],
    ) -> None:
        self._backend = backend
        self._watch = watch
        self._indexer = indexer
        self._webhook = webhook
        self._alertmanagers = alertmanagers
        self._counts = (0, 0)
        self._failing_s: tuple[float, float] | None = None
        """The first and the last of the webhook's failures since its last delivery. A pause counts as one."""

    def status(self) -> Status:
        status = self._watch.timed_status()
        stalls = status.stalls | self._of_the_web()
        # A standstill is already the status's `reason`.
        warnings = [status.warning, *(cause for cause in stalls.values() if cause != status.reason)]
        # It is no `Part`, as released clients refuse a status with one that they do not know.
        warnings += [each.stall for each in self._alertmanagers]
        return replace(status, stalls=stalls, warning="; ".join(filter(None, warnings)) or None)

    async def run(self) -> None:
        while True:
            if self._webhook:
                self._follow(self._webhook, time.monotonic())
            is_unfit = self._indexer.stalled or self._misses_the_webhook or self._hides_standstill
            self._backend.set_fit(not is_unfit)
            await asyncio.sleep(StatusWatch.TICK_S)

    def is_mute(self) -> bool:
        return self._reaches_no_alertmanager or self._misses_the_webhook

    @property
    def _misses_the_webhook(self) -> bool:
        """Another station would fare no better with a receiver that asks for a pause, or that chooses."""
        is_heard = self._webhook and (self._webhook.paused or self._webhook.bypassing)
        return "webhook" in self._of_the_web() and not is_heard

    @property
    def _reaches_no_alertmanager(self) -> bool:
        return bool(self._alertmanagers) and all(each.stall for each in self._alertmanagers)

    @property
    def _hides_standstill(self) -> bool:
        """A leader is first to tell that rounds have stopped, so it should reach an Alertmanager."""
        status = self._watch.status
        return self._reaches_no_alertmanager and ("rounds" in status.stalls or bool(status.feed_standstill))

    def _follow(self, webhook: Webhook, now_s: float) -> None:
        (deliveries, failures), self._counts = self._counts, (webhook.deliveries, webhook.failures)
        if webhook.deliveries > deliveries or (self._failing_s and now_s - self._failing_s[1] > FORGET_S):
            self._failing_s = None
        elif webhook.failures > failures or webhook.paused:
            self._failing_s = self._failing_s[0] if self._failing_s else now_s, now_s

    def _of_the_web(self) -> dict[Part, str]:
        stalls: dict[Part, str] = {}
        if cause := self._indexer.stalled:
            stalls["alarms"] = cause
        if self._failing_s and self._failing_s[1] - self._failing_s[0] >= FAILING_S:
            chosen = self._webhook and self._webhook.bypassing
            stalls["webhook"] = _CHOSEN if chosen else "its last tries of the webhook all failed"
        return stalls
