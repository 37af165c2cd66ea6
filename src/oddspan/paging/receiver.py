"""One request to the webhook's receiver or an Alertmanager: bounded in time, by the conventions of HTTP."""

import asyncio
import hashlib
import logging
import os
import ssl
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from email.utils import mktime_tz, parsedate_tz
from typing import Final, NamedTuple, TypeVar

import httpx
import msgspec

from oddspan.net.outbound import UNUSABLE, route_to

T = TypeVar("T")

TIMEOUT_S: Final = 10.0
MOST_BYTES: Final = 64 * 1024
"""What one request carries within `TIMEOUT_S`, even at 64 kbit/s. Many servers refuse over 100 kB."""
MOST_REDIRECTS: Final = 5
LONGEST_WAIT_S: Final = 3600.0
"""A receiver that asks for more is tried again after this long."""
_LONGEST_BYTES: Final = 256 << 20
_DRAIN_S: Final = 0.5
_DRAIN_BYTES: Final = 64 * 1024
_KEEPING_THE_BODY: Final = (307, 308)
"""After any other redirect the request would be a GET, whose success delivers nothing."""


class Undelivered(Exception):
    """Its words never hold the URL, which is often a secret. The receiver asks for a pause of `wait_s`."""

    def __init__(self, cause: str, wait_s: float = 0) -> None:
        super().__init__(cause)
        self.wait_s = wait_s


class Reply(NamedTuple):
    body: bytes
    date_s: float | None
    """By the server's clock."""


def in_batches(items: Iterable[T]) -> Iterator[list[T]]:
    """As many at a time as one request can carry, and at least one."""
    batch, room = list[T](), MOST_BYTES
    for item in items:
        size = len(msgspec.json.encode(item)) + 1
        if batch and size > room:
            yield batch
            batch, room = [], MOST_BYTES
        batch.append(item)
        room -= size
    if batch:
        yield batch


class Receiver:
    """Each request gets a 2xx or raises Undelivered."""

    def __init__(self, url: str) -> None:
        logging.getLogger("httpx").setLevel(logging.WARNING)  # It would log the URL.
        self._url = url
        self._clients: dict[tuple[str, bytes], httpx.AsyncClient] = {}

    async def post(self, body: bytes, path: str = "") -> None:
        key = hashlib.sha256(body).hexdigest()
        await self._request(path, body, {"Content-Type": "application/json", "Idempotency-Key": key})

    async def get(self, path: str) -> Reply:
        """A long answer has `TIMEOUT_S` for each `MOST_BYTES` of it."""
        return await self._request(path, None, {})

    async def aclose(self) -> None:
        for client in self._clients.values():
            await client.aclose()

    async def _request(self, path: str, body: bytes | None, headers: dict[str, str]) -> Reply:
        # httpx's own limits leave out a SOCKS handshake, and an answer that trickles.
        try:
            async with asyncio.timeout(TIMEOUT_S) as limit:
                url = httpx.URL(self._url + path)
                answer, content = await self._last_answer(url, body, httpx.Headers(headers), limit)
        except (httpx.HTTPError, httpx.InvalidURL, TimeoutError) as error:
            raise Undelivered(_cause(error)) from None
        date_s = _date_s(answer.headers.get("Date", ""))
        if not answer.is_success:
            raise Undelivered(repr(answer), _seconds(answer.headers.get("Retry-After", ""), date_s))
        return Reply(content, date_s)

    async def _last_answer(
        self, url: httpx.URL, body: bytes | None, headers: httpx.Headers, limit: asyncio.Timeout
    ) -> tuple[httpx.Response, bytes]:
        method = "GET" if body is None else "POST"
        for _ in range(1 + MOST_REDIRECTS):
            async with self._client(url).stream(method, url, content=body, headers=headers) as answer:
                if body is None and answer.is_success:
                    return answer, await _read(answer, limit)
                await _drain(answer)
                if answer.status_code not in _KEEPING_THE_BODY or answer.next_request is None:
                    return answer, b""
            if url.scheme == "https" and answer.next_request.url.scheme != "https":
                raise Undelivered("it redirects from HTTPS to plain HTTP")
            # These headers hold the login only within its origin.
            url, headers = answer.next_request.url, answer.next_request.headers
        raise Undelivered(f"it redirects more than {MOST_REDIRECTS} times")

    def _client(self, url: httpx.URL) -> httpx.AsyncClient:
        if (key := (url.scheme, url.netloc)) not in self._clients:
            try:
                self._clients[key] = httpx.AsyncClient(timeout=TIMEOUT_S, **route_to(url))
            except (OSError, ValueError) as error:
                raise Undelivered(f"{UNUSABLE}: {error}") from None
        return self._clients[key]


async def _read(answer: httpx.Response, limit: asyncio.Timeout) -> bytes:
    content, began_s = bytearray(), asyncio.get_running_loop().time()
    async for more in answer.aiter_bytes():
        content += more
        if len(content) > _LONGEST_BYTES:
            raise Undelivered("its answer has no end")
        limit.reschedule(began_s + TIMEOUT_S * (1 + answer.num_bytes_downloaded / MOST_BYTES))
    return bytes(content)


async def _drain(answer: httpx.Response) -> None:
    """A connection is used again only once its answer has been read. A long or slow one is not worth that."""
    with suppress(httpx.HTTPError, TimeoutError):
        async with asyncio.timeout(_DRAIN_S):
            async for _ in answer.aiter_raw():
                if answer.num_bytes_downloaded > _DRAIN_BYTES:
                    return


def _cause(error: BaseException) -> str:
    """httpx wraps the error that names it."""
    inner: BaseException | None = error
    while inner := inner and (inner.__cause__ or inner.__context__):
        if isinstance(inner, ssl.SSLCertVerificationError):
            return f"its certificate is not trusted ({inner.verify_message}); see SSL_CERT_FILE"
        if isinstance(inner, ConnectionError) and inner.errno:
            return f"{type(error).__name__} ({os.strerror(inner.errno)})"
        if isinstance(inner, OSError) and inner.strerror:
            return f"{type(error).__name__} ({inner.strerror})"
    return type(error).__name__


def _date_s(text: str) -> float | None:
    with suppress(ValueError, OverflowError):
        return mktime_tz(date) if (date := parsedate_tz(text)) else None
    return None


def _seconds(retry_after: str, now_s: float | None) -> float:
    """It is a number of seconds, or a date by the server's clock. Anything else asks for nothing."""
    with suppress(ValueError):
        until_s = _date_s(retry_after)
        asked_s = int(retry_after) if until_s is None else until_s - (now_s or time.time())
        return max(0, min(asked_s, LONGEST_WAIT_S))
    return 0
