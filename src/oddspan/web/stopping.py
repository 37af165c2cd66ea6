"""Requests that end before their answer: because the station stops, or because the client has left."""

import asyncio
from collections.abc import Callable
from typing import Final

from starlette.types import ASGIApp, Message, Receive, Scope, Send

from oddspan.runtime.tasks import started
from oddspan.web.access import READING
from oddspan.web.service import unavailable

_SAVE_NOTHING: Final = ("/api/revisions/preview",)


class Stopping:
    """At a stop uvicorn cancels a request and answers 500, which would not send the client elsewhere.

    When a client leaves, uvicorn carries on. That is right only for a request that saves something.
    """

    def __init__(self, app: ASGIApp) -> None:
        self._app = app

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["type"] != "http":
            return await self._app(scope, receive, send)
        begun = False

        async def note_and_send(message: Message) -> None:
            nonlocal begun
            begun = True
            await send(message)

        try:
            if scope["method"] in READING or scope["path"] in _SAVE_NOTHING:
                await self._while_awaited(scope, receive, note_and_send, lambda: begun)
            else:
                await self._app(scope, receive, note_and_send)
        except asyncio.CancelledError:
            if begun:
                raise
            await unavailable("this station is stopping; an action may still be saved")(scope, receive, send)

    async def _while_awaited(
        self, scope: Scope, receive: Receive, send: Send, begun: Callable[[], bool]
    ) -> None:
        """An answer that has begun, such as a stream, minds its client by itself."""
        messages: asyncio.Queue[Message] = asyncio.Queue(1)

        async def listen() -> None:
            while (message := await receive())["type"] != "http.disconnect":
                await messages.put(message)
            if not begun():
                patience.reschedule(0)
            await messages.put(message)

        try:
            async with asyncio.timeout(None) as patience:
                listening = started(listen())
                try:
                    await self._app(scope, messages.get, send)
                finally:
                    listening.cancel()
        except TimeoutError:
            if not patience.expired():
                raise
