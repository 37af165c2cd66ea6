"""Bounds the memory of every route's answers, while they are worked out and while they are sent."""

import asyncio
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Final

from starlette.datastructures import Headers
from starlette.requests import Request
from starlette.routing import BaseRoute, Match
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from oddspan.runtime.threads import Threads, own_threads
from oddspan.web.clients import SMALL_BYTES, client_of
from oddspan.web.rendered import WRITE_BYTES
from oddspan.web.service import unavailable
from oddspan.web.turns import RouteTurn

AT_ONCE: Final = 8
"""Requests of one route that are being worked on. The others wait, and cost next to nothing meanwhile."""
UNSIZED_BYTES: Final = 4 * 2**20
"""What is reckoned for an export or a long round, which is made as it is sent."""
_HELD: Final = "held_bytes"
_THREADS: Final = 16


class Allowance:
    def __init__(self, app: ASGIApp, routes: Sequence[BaseRoute]) -> None:
        self._app, self._routes = app, routes
        self._places = defaultdict[int | None, asyncio.Semaphore](lambda: asyncio.Semaphore(AT_ONCE))
        self._threads = Threads("request", _THREADS)
        """Clients can fill these with reads of a hung disk, but not those that paging needs."""

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["type"] != "http":
            return await self._app(scope, receive, send)
        route = next((n for n, each in enumerate(self._routes) if each.matches(scope)[0] is Match.FULL), None)
        client, turn = client_of(scope), RouteTurn(self._places[route], yields=scope["method"] == "GET")
        own_threads.set(self._threads)

        async def send_within_allowance(message: Message) -> None:
            if message["type"] == "http.response.start":
                turn.end()
                size_bytes = _cost_bytes(Headers(scope=message), scope["state"].get(_HELD, 0))
                # The answer to an action may be long too, but it must say what was saved.
                may_wait = scope["method"] == "GET" and size_bytes > SMALL_BYTES
                if may_wait and not client.clients.readers.make_room(size_bytes):
                    raise _Crowded
                client.hold(size_bytes)
            for piece in _pieces(message):
                client.look_for_end()
                await send(piece)
                if piece is not message:
                    await asyncio.sleep(0)  # Others go on meanwhile.

        try:
            async with turn:
                return await self._app(scope, receive, send_within_allowance)
        except* _Crowded:
            pass
        finally:
            client.hold(0)
        await unavailable("this station is busy with other large answers")(scope, receive, send)


class _Crowded(Exception):
    pass


def reckon(request: Request, held_bytes: int) -> None:
    """For an answer that is made as it is sent, and may hold more than `UNSIZED_BYTES` meanwhile."""
    request.scope["state"][_HELD] = held_bytes


def _cost_bytes(headers: Headers, held_bytes: int) -> int:
    is_stream = headers.get("content-type", "").startswith("text/event-stream")
    return int(headers.get("content-length", 0 if is_stream else max(held_bytes, UNSIZED_BYTES)))


def _pieces(message: Message) -> Iterator[Message]:
    """The server takes a piece once the last has left. So it copies little, and sees a reader's progress."""
    if len(body := message.get("body", b"")) > WRITE_BYTES:
        for start in range(0, len(body), WRITE_BYTES):
            yield {**message, "body": body[start : start + WRITE_BYTES], "more_body": True}
        message = {**message, "body": b""}
    yield message
