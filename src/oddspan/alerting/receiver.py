"""One request to the webhook's receiver, by the conventions of HTTP."""

import asyncio
import hashlib
import logging
import time
from contextlib import suppress
from email.utils import mktime_tz, parsedate_tz
from typing import Final

import httpx

from oddspan.net.outbound import UNUSABLE, route_to

TIMEOUT_S: Final = 10.0
MOST_REDIRECTS: Final = 5
LONGEST_WAIT_S: Final = 3600.0
"""A receiver that asks for more is tried again after this long."""
_DRAIN_S: Final = 0.5
_DRAIN_BYTES: Final = 64 * 1024
_KEEPING_THE_BODY: Final = (307, 308)
"""After any other redirect the request would be a GET, whose success delivers nothing."""


class Undelivered(Exception):
    """Its words never hold the URL, which is often a secret. The receiver asks for a pause of `wait_s`."""

    def __init__(self, cause: str, wait_s: float = 0) -> None:
        super().__init__(cause)
        self.wait_s = wait_s


class Receiver:
    def __init__(self, url: str) -> None:
        logging.getLogger("httpx").setLevel(logging.WARNING)  # It would log the URL.
        self._url = url
        self._clients: dict[tuple[str, bytes], httpx.AsyncClient] = {}

    async def post(self, body: bytes) -> None:
        """Returns once the receiver has accepted this JSON."""
        try:
            async with asyncio.timeout(TIMEOUT_S):
                answer = await self._last_answer(body)
        except (httpx.HTTPError, httpx.InvalidURL, TimeoutError) as error:
            raise Undelivered(type(error).__name__) from None
        if not answer.is_success:
            raise Undelivered(repr(answer), _seconds(answer.headers.get("Retry-After", "")))

    async def aclose(self) -> None:
        for client in self._clients.values():
            await client.aclose()

    async def _last_answer(self, body: bytes) -> httpx.Response:
        url, key = httpx.URL(self._url), hashlib.sha256(body).hexdigest()
        headers = httpx.Headers({"Content-Type": "application/json", "Idempotency-Key": key})
        for _ in range(1 + MOST_REDIRECTS):
            async with self._client(url).stream("POST", url, content=body, headers=headers) as answer:
                await _drain(answer)
                if answer.status_code not in _KEEPING_THE_BODY or answer.next_request is None:
                    return answer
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


async def _drain(answer: httpx.Response) -> None:
    """A connection is used again only once its answer has been read. A long or slow one is not worth that."""
    with suppress(httpx.HTTPError, TimeoutError):
        async with asyncio.timeout(_DRAIN_S):
            async for _ in answer.aiter_raw():
                if answer.num_bytes_downloaded > _DRAIN_BYTES:
                    return


def _seconds(retry_after: str) -> float:
    """It is a number of seconds or a date. Anything else asks for nothing."""
    with suppress(ValueError, OverflowError):
        date = parsedate_tz(retry_after)
        asked_s = mktime_tz(date) - time.time() if date else int(retry_after)
        return max(0, min(asked_s, LONGEST_WAIT_S))
    return 0
