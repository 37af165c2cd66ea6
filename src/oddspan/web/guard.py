"""Admits requests, and says how much they may send and what a browser may do with the answer.

Beyond loopback, every request for data carries a token. That is never a cookie, so another site's page has
nothing to borrow. On loopback the danger is a page in the operator's own
browser. Such a page can reach loopback in two ways. It can send a cross-site request, which names its
origin; or it can point its own domain at 127.0.0.1, which shows in the Host header. Both are refused.
"""

import logging
import re
from collections import deque
from collections.abc import Iterable, Mapping, Sequence
from functools import cache
from typing import Any

import httpx
from starlette.datastructures import MutableHeaders
from starlette.exceptions import HTTPException
from starlette.requests import Request
from starlette.responses import JSONResponse, Response
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from oddspan.api.backend import Unavailable
from oddspan.api.headers import STALE
from oddspan.errors import UserError
from oddspan.log.database import StoreError
from oddspan.net.outbound import is_loopback
from oddspan.web.access import CHALLENGE, READING, admit, admitted
from oddspan.web.rendered import NOT_CAUGHT_UP, RETRY
from oddspan.web.service import WebService, is_event_source, unavailable
from oddspan.web.tokens import LeaseEnded

log = logging.getLogger(__name__)

MAX_BODY_BYTES = 64 * 1024
LARGER_BODIES = {
    "/api/alarms/reset": 2**20,
    "/api/works": 2**20,
    "/api/revisions": 32 * 2**20,
    "/api/revisions/preview": 32 * 2**20,
}
HELD_BYTES = 2 * max(LARGER_BODIES.values())
"""Of all the larger bodies that are being answered. Small ones, such as an acknowledgement, never wait."""
MAX_BODY_VALUES = 20_000
"""Parsing and checking JSON holds up every thread, for a time that goes by its values and not its bytes."""


def origins(urls: Iterable[str]) -> list[str]:
    """The origins as browsers spell them. An operator may well type `localhost` for a loopback address."""
    found = set()
    for text in urls:
        try:
            url = httpx.URL(text)
        except httpx.InvalidURL as error:
            raise UserError(f"the station's url {text!r} is not valid: {error}") from None
        host, port = url.raw_host.decode(), "" if url.port is None else f":{url.port}"
        found.add(f"{url.scheme}://{f'[{host}]' if ':' in host else host}{port}")
        if is_loopback(host):
            found.add(f"{url.scheme}://localhost{port}")
    return sorted(found)


class StationOrigins(Sequence[str]):
    """Of the stations' URLs as they are now, as the cluster file may be edited."""

    def __init__(self, urls: Mapping[str, str]) -> None:
        self._urls, self._read, self._found = urls, dict(urls), origins(urls.values())

    def __len__(self) -> int:
        return len(self._now())

    def __getitem__(self, index: Any) -> Any:
        return self._now()[index]

    def _now(self) -> list[str]:
        if self._read != self._urls:
            self._read = dict(self._urls)
            try:
                self._found = origins(self._read.values())
            except UserError as error:
                log.error("%s; a dashboard cannot move to a station that was added", error)
        return self._found


@cache
def _as_source(origin: str) -> str:
    """A content security policy cannot name an IPv6 address, or a host with an underscore."""
    return re.sub(r"(?<=//)(\[.*\]|[^:]*[^a-z0-9.:-][^:]*)", "*", origin)


class Guard:
    def __init__(self, app: ASGIApp, stations: StationOrigins, station: WebService) -> None:
        self._app = app
        self._stations = stations
        self._station = station
        self._held_bytes = 0

    @property
    def _headers(self) -> dict[str, str]:
        return {
            "Content-Security-Policy": (
                "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' data:; "
                f"connect-src 'self' {' '.join(map(_as_source, self._stations))}; "
                "base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
            ),
            "X-Content-Type-Options": "nosniff",
            "Referrer-Policy": "no-referrer",
            "Cache-Control": "no-cache",
        }

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        async def send_with_headers(message: Message) -> None:
            if message["type"] == "http.response.start":
                MutableHeaders(scope=message).update(self._headers)
                if scope["state"].get(STALE):
                    MutableHeaders(scope=message)[STALE] = "true"
            await send(message)

        if scope["type"] != "http":
            return await self._app(scope, receive, send)
        request = Request(scope)
        if refusal := await self._turned_away(request) or self._refusal(request):
            return await refusal(scope, receive, send_with_headers)
        if request.method in READING:
            return await self._app(scope, receive, send_with_headers)
        length = int(request.headers["content-length"])
        held = length if length > MAX_BODY_BYTES else 0
        if self._held_bytes + held > HELD_BYTES:
            busy = _refuse(503, "this station is busy with other large requests", {"Retry-After": "1"})
            return await busy(scope, receive, send_with_headers)
        self._held_bytes += held
        try:
            await self._take_body(scope, receive, send_with_headers)
        finally:
            self._held_bytes -= held

    async def _take_body(self, scope: Scope, receive: Receive, send: Send) -> None:
        """Each value of an array or object follows a comma or a bracket, so counting needs no parser."""
        taken, values = deque[Message](), 0
        while not taken or taken[-1].get("more_body"):
            taken.append(await receive())
            values += sum(map(taken[-1].get("body", b"").count, b",[{"))
            if values > MAX_BODY_VALUES:
                refusal = _refuse(413, f"the body must hold at most {MAX_BODY_VALUES:,} values")
                return await refusal(scope, receive, send)

        # The body may have been held back while its token was revoked.
        if late_refusal := await self._turned_away(Request(scope)):
            return await late_refusal(scope, receive, send)

        async def again() -> Message:
            return taken.popleft() if taken else await receive()

        await self._app(scope, again, send)

    async def _turned_away(self, request: Request) -> Response | None:
        if self._station.options.is_local and not is_loopback(_hostname(request.headers.get("host", ""))):
            return _refuse(403, "without a token, this station answers only to a loopback address")
        try:
            if not _is_public(request.scope["path"]):
                admitted.set(await admit(self._station, request))
        except HTTPException as refusal:
            return _refuse(refusal.status_code, refusal.detail, dict(refusal.headers or {}))
        except (Unavailable, StoreError) as error:
            # A browser's EventSource gives up for good on a 503, but asks again after a stream that ends.
            if is_event_source(request):
                return Response(RETRY + NOT_CAUGHT_UP, media_type="text/event-stream")
            answer = unavailable(str(error))
            answer.headers.update(CHALLENGE if isinstance(error, LeaseEnded) else {})
            return answer
        return None

    def _refusal(self, request: Request) -> Response | None:
        headers = request.headers
        host = headers.get("host", "")
        if request.method in READING:
            return None
        if headers.get("origin") not in (None, f"{request.scope['scheme']}://{host}", *self._stations):
            return _refuse(403, "only a station's own pages may send this request")
        # A browser sends this type across sites only after a preflight, which only the stations pass.
        if headers.get("content-type", "").partition(";")[0].strip().lower() != "application/json":
            return _refuse(415, "the body must be application/json")
        length = headers.get("content-length", "")
        if not length.isdecimal() or "transfer-encoding" in headers:
            return _refuse(411, "the request needs a Content-Length")
        if int(length) > (most := LARGER_BODIES.get(request.scope["path"], MAX_BODY_BYTES)):
            return _refuse(413, f"the body must be at most {most:,} bytes")
        return None


def _is_public(path: str) -> bool:
    """The dashboard's own files hold no data, and a browser must load them before it can present a token."""
    return path == "/" or path.startswith("/static/")


def _hostname(host: str) -> str:
    return host[1:].partition("]")[0] if host.startswith("[") else host.partition(":")[0].lower()


def _refuse(status: int, detail: str, headers: dict[str, str] | None = None) -> Response:
    return JSONResponse({"detail": detail}, status, headers)
