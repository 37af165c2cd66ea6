"""The answer to a request that is still waiting when the station stops."""

import asyncio

from starlette.types import ASGIApp, Message, Receive, Scope, Send

from oddspan.web.service import unavailable


class Stopping:
    """Uvicorn cancels such a request and answers 500, which would not send the client to another station."""

    def __init__(self, app: ASGIApp) -> None:
        self._app = app

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        begun = False

        async def note_and_send(message: Message) -> None:
            nonlocal begun
            begun = True
            await send(message)

        try:
            await self._app(scope, receive, note_and_send)
        except asyncio.CancelledError:
            if begun or scope["type"] != "http":
                raise
            await unavailable("this station is stopping; an action may still be saved")(scope, receive, send)
