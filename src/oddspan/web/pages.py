"""Pages and long rounds, which cost the station little memory however slowly they are read."""

from bisect import bisect_right
from collections.abc import AsyncIterator, Sequence
from itertools import accumulate
from typing import Final

from starlette.responses import Response, StreamingResponse
from starlette.types import Receive, Scope, Send

from oddspan.api.long import Body, Long, whole
from oddspan.web.clients import SMALL_BYTES, client_of
from oddspan.web.rendered import pieces_of, size_of

HELD_BYTES: Final = 64 * 2**20
"""While clients have more than this yet to take, pages are short, so that nobody has to be refused."""


class JsonPage(Response):
    """A JSON array of the first of these items, and of as many more as there is room for."""

    media_type = "application/json"

    def __init__(self, bodies: Sequence[Body]) -> None:
        super().__init__()
        self._bodies = list(bodies)

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        bodies = self._bodies
        room = max(HELD_BYTES - client_of(scope).clients.readers.total, SMALL_BYTES // 2)
        del bodies[max(1, bisect_right(list(accumulate(map(size_of, bodies))), room)) :]
        if any(isinstance(body, Long) for body in bodies):
            return await streamed(b"[", *[each for body in bodies for each in (b",", body)][1:], b"]")(
                scope, receive, send
            )
        self.body = b"[%b]" % b",".join(map(whole, bodies))
        self.headers["Content-Length"] = str(len(self.body))
        bodies.clear()
        await super().__call__(scope, receive, send)


def streamed(*bodies: Body) -> Response:
    async def pieces() -> AsyncIterator[bytes]:
        for body in bodies:
            async for piece in pieces_of(body):
                yield piece

    return StreamingResponse(pieces(), media_type=JsonPage.media_type)
