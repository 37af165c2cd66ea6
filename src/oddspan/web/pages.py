"""Large answers, sent so that slow readers cost the station little memory."""

import asyncio
from bisect import bisect_right
from collections.abc import AsyncIterator, Sequence
from itertools import accumulate
from typing import Final

from starlette.responses import Response, StreamingResponse
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from oddspan.api.long import Body, Long, whole
from oddspan.web.rendered import WRITE_BYTES, pieces_of, size_of

HELD_BYTES: Final = 128 * 2**20
"""Of all the pages that clients have yet to take. Beyond it pages are short, so nobody has to wait."""
_SHORT_BYTES: Final = 256 * 1024


class JsonPage(Response):
    """A JSON array of the first of these items, and of as many more as there is room for."""

    media_type = "application/json"

    def __init__(self, bodies: Sequence[Body]) -> None:
        super().__init__()
        self._bodies = list(bodies)

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        state, bodies = scope["app"].state, self._bodies
        room = max(HELD_BYTES - state.held_bytes, _SHORT_BYTES)
        del bodies[max(1, bisect_right(list(accumulate(map(size_of, bodies))), room)) :]
        if any(isinstance(body, Long) for body in bodies):
            return await streamed(b"[", *[each for body in bodies for each in (b",", body)][1:], b"]")(
                scope, receive, send
            )
        self.body = b"[%b]" % b",".join(map(whole, bodies))
        self.headers["Content-Length"] = str(len(self.body))
        bodies.clear()
        state.held_bytes += len(self.body)
        try:
            await super().__call__(scope, receive, send)
        finally:
            state.held_bytes -= len(self.body)


def streamed(*bodies: Body) -> Response:
    async def pieces() -> AsyncIterator[bytes]:
        for body in bodies:
            async for piece in pieces_of(body):
                yield piece

    return StreamingResponse(pieces(), media_type=JsonPage.media_type)


class InPieces:
    """The server takes a piece once the last has left. So it copies little, and sees a reader's progress."""

    def __init__(self, app: ASGIApp) -> None:
        self._app = app

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        async def send_pieces(message: Message) -> None:
            if len(body := message.get("body", b"")) > WRITE_BYTES:
                for start in range(0, len(body), WRITE_BYTES):
                    await send({**message, "body": body[start : start + WRITE_BYTES], "more_body": True})
                    await asyncio.sleep(0)  # So that it learns if the client has left.
                message = {**message, "body": b""}
            await send(message)

        await self._app(scope, receive, send_pieces)
