"""Requests that end before their answer: because the station stops, or because the client has left."""

import asyncio
from typing import Final

from starlette.types import ASGIApp, Message, Receive, Scope, Send

from oddspan.runtime.tasks import started
from oddspan.web.access import READING
from oddspan.web.service import unavailable

_SAVE_NOTHING: Final = ("/api/revisions/preview",)


class _Answer:
    def __init__(self, send: Send) -> None:
        self._send, self.has_begun = send, False

    async def send(self, message: Message) -> None:
        self.has_begun = True
        await self._send(message)


class Stopping:
    """At a stop uvicorn cancels a request and answers 500, which would not send the client elsewhere."""

    def __init__(self, app: ASGIApp) -> None:
        self._app = app

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["type"] != "http":
            return await self._app(scope, receive, send)
        answer = _Answer(send)
        try:
            await self._app(scope, receive, answer.send)
        except asyncio.CancelledError:
            if answer.has_begun:
                raise
            await unavailable("this station is stopping; an action may still be saved")(scope, receive, send)


class Leaving:
    """When a client leaves, uvicorn carries on. That is right only for a request that saves something."""

    def __init__(self, app: ASGIApp) -> None:
        self._app = app

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        """An answer that has begun, such as a stream, minds its client by itself."""
        if scope["type"] != "http" or not (scope["method"] in READING or scope["path"] in _SAVE_NOTHING):
            return await self._app(scope, receive, send)
        answer = _Answer(send)
        messages: asyncio.Queue[Message] = asyncio.Queue(1)

        async def listen() -> None:
            while (message := await receive())["type"] != "http.disconnect":
                await messages.put(message)
            if not answer.has_begun:
                patience.reschedule(0)
            await messages.put(message)

        try:
            async with asyncio.timeout(None) as patience:
                listening = started(listen())
                try:
                    await self._app(scope, messages.get, answer.send)
                finally:
                    listening.cancel()
        except TimeoutError:
            if not patience.expired():
                raise
