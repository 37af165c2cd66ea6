"""Posts the changes of alarms, in order and at least once, whichever station leads.

Each round or note that changes an alarm makes one delivery, numbered by its place in the log, so every
station would send the same. The leader posts each until it is accepted, and saves its progress as a note.
Whoever leads next goes on from that note, and may repeat what was accepted just before it took over.
"""

import asyncio
import logging
from typing import Final

import httpx
import msgspec

from oddspan.station.alarms_notes import Delivered, encode_note
from oddspan.station.trouble import Trouble
from oddspan.web.backend import Backend, Unavailable
from oddspan.web.keeper import Keeper
from oddspan.web.ledger import Ledger
from oddspan.web.models import Delivery
from oddspan.web.pulse import Pulse
from oddspan.web.views import Views

TIMEOUT_S: Final = 10.0
FIRST_RETRY_S: Final = 0.25
LAST_RETRY_S: Final = 30.0
UNSAVED: Final = 20
"""With a backlog, progress is saved after this many deliveries. That bounds the repeats after a crash."""
_HELD_UP: Final = "it cannot work out what to send to the webhook"


class Webhook:
    def __init__(self, url: str, backend: Backend, pulse: Pulse, keeper: Keeper, views: Views) -> None:
        self._url = url
        self._backend = backend
        self._pulse = pulse
        self._keeper = keeper
        self._views = views
        self._posted: int | None = None
        self._unsaved = 0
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
                except Unavailable as error:
                    self._keeper.feeding.blame(f"{_HELD_UP}: {error}")
                except Exception as error:
                    self.failures += 1
                    cause = (
                        error.response if isinstance(error, httpx.HTTPStatusError) else type(error).__name__
                    )
                    trouble.report(f"the webhook failed: {cause}", "it will be tried until it accepts")
                await asyncio.sleep(retry_s)
                retry_s = min(2 * retry_s, LAST_RETRY_S)

    async def _step(self, client: httpx.AsyncClient) -> None:
        status = self._pulse.status
        if not (status.serving and status.saving and status.leader == status.name):
            self._keeper.feeding.end()
            await self._pulse.changed.wait()
            return
        self._keeper.feeding.begin(_HELD_UP)
        due = await self._keeper.ask(self._due)
        if self._posted is not None and self._unsaved >= (UNSAVED if due else 1):
            await self._save(self._posted)
            return
        self._keeper.feeding.end()
        if due:
            await self._post(client, due)
        elif status == self._pulse.status:
            await self._pulse.changed.wait()

    def _due(self, ledger: Ledger) -> Delivery | None:
        known = [place for place in (ledger.progress.delivered, self._posted) if place is not None]
        found = ledger.next_changes(max(known, default=None))
        if found is None:
            return None
        sequence, happenings = found
        return Delivery(self._backend.site.name, sequence, [self._views.change(each) for each in happenings])

    async def _post(self, client: httpx.AsyncClient, delivery: Delivery) -> None:
        body = msgspec.json.encode(delivery)
        request = client.stream("POST", self._url, content=body, headers={"Content-Type": "application/json"})
        async with asyncio.timeout(TIMEOUT_S), request as answer:
            answer.raise_for_status()
        self._posted = delivery.sequence
        self._unsaved += 1
        self.deliveries += 1

    async def _save(self, sequence: int) -> None:
        try:
            async with asyncio.timeout(TIMEOUT_S):
                await self._backend.submit(encode_note(Delivered(sequence)))
        except TimeoutError:
            raise Unavailable("the webhook's progress was not saved") from None
        self._unsaved = 0
