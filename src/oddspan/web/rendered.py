"""Saved rounds as JSON, rendered once and shared by every reader.

Readers pull: each remembers only the next round that it needs, so a slow one has no queue and delays nobody.
Those who keep up all ask for the same round at the same moment, and share one rendering. Rendering runs in
threads, with one kept for the newest rounds, so that a reader of history never stands in their way. A
rendering that has not begun is dropped when its last reader leaves.
"""

import asyncio
from collections import Counter, OrderedDict
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from typing import Final

from oddspan.api.backend import Backend, Unavailable
from oddspan.api.long import Body
from oddspan.api.watch import StatusWatch
from oddspan.log.database import StoreError
from oddspan.log.record import RoundRecord
from oddspan.runtime.tasks import started
from oddspan.web.turns import in_turn

PAGE_BYTES: Final = 8 * 2**20
"""A page ends with the round that takes it past this size."""
CACHE_BYTES: Final = 32 * 2**20
CACHE_ROUNDS: Final = 1024
"""A whole page. By its bytes alone, a cache of small rounds would go on growing for months."""
KEEP_ALIVE_S: Final = 2.0
RETRY: Final = b"retry: 1000\n\n"
NOT_CAUGHT_UP: Final = b": not caught up\n\n"
_STREAM_ROUNDS: Final = 32
_STREAM_BYTES: Final = 256 * 1024
"""A stream's page, which it holds for as long as its client stalls."""
_READ_ROUNDS: Final = 250
"""Each read opens the store and changes threads. Other readers of history wait until it is rendered."""
WRITE_BYTES: Final = 64 * 1024
"""The server copies what a slow client has not taken, so a huge round is written in pieces."""


class RenderedRounds:
    def __init__(self, backend: Backend, watch: StatusWatch, render: Callable[[RoundRecord], Body]) -> None:
        self._backend = backend
        self._watch = watch
        self._render = render
        self._cache: OrderedDict[int, Body] = OrderedDict()
        self._cache_bytes = 0
        self._rendering: dict[tuple[int, int, int], asyncio.Task[list[Body]]] = {}
        self._readers: Counter[asyncio.Task[list[Body]]] = Counter()
        self.clients = 0
        self._newest = asyncio.Lock()
        self._older = asyncio.Lock()

    async def page(self, first: int, limit: int, most_bytes: int = PAGE_BYTES) -> list[Body]:
        """Saved rounds from `first` on. Empty only if that round is not saved."""
        page: list[Body] = []
        size = 0
        stop = min(first + limit, self._watch.rounds)
        while (number := first + len(page)) < stop and size < most_bytes:
            if number in self._cache:
                self._cache.move_to_end(number)
                more = [self._cache[number]]
            else:
                more = await self._fetch(number, min(stop - number, _READ_ROUNDS), most_bytes)
            for body in more:
                if size < most_bytes:
                    page.append(body)
                    size += size_of(body)
        return page

    async def events(self, first: int) -> AsyncGenerator[bytes, None]:
        """Server-sent events from round `first`, until the station cannot go on."""
        clock = asyncio.get_running_loop().time
        self.clients += 1
        try:
            yield RETRY
            written = clock()
            while self._watch.serving:
                if first < self._watch.rounds:
                    page = started(self.page(first, _STREAM_ROUNDS, _STREAM_BYTES))
                    try:
                        # It may wait behind readers of history, and the client must not give up meanwhile.
                        while not (await asyncio.wait([page], timeout=KEEP_ALIVE_S))[0]:
                            status = self._watch.status
                            is_stuck = "log" in status.stalls and not status.saving
                            yield b": not saving\n\n" if is_stuck else b": working\n\n"
                    finally:
                        page.cancel()
                    for body in page.result():
                        async for piece in _event(first, body):
                            yield piece
                        first += 1
                    written = clock()
                else:
                    await self._watch.next_round_or_tick()
                    if (
                        first >= self._watch.rounds
                        and clock() - written >= KEEP_ALIVE_S - StatusWatch.TICK_S / 2
                    ):
                        yield b": saving\n\n" if self._watch.status.saving else b": not saving\n\n"
                        written = clock()
            yield NOT_CAUGHT_UP
        except (Unavailable, StoreError):
            return
        finally:
            self.clients -= 1

    async def _fetch(self, first: int, limit: int, most_bytes: int) -> list[Body]:
        key = (first, limit, most_bytes)
        if key not in self._rendering:
            self._rendering[key] = started(self._fill(*key))
        task = self._rendering[key]
        self._readers[task] += 1
        try:
            return await asyncio.shield(task)
        finally:
            self._readers[task] -= 1
            if not self._readers[task]:
                del self._readers[task], self._rendering[key]
                task.cancel()

    async def _fill(self, first: int, limit: int, most_bytes: int) -> list[Body]:
        newest = first + _STREAM_ROUNDS >= self._watch.rounds
        async with self._newest if newest else self._older:
            if first in self._cache:
                return [self._cache[first]]
            bodies = await (asyncio.to_thread if newest else in_turn)(self._read, first, limit, most_bytes)
            for number, body in enumerate(bodies, first):
                self._cache_bytes += size_of(body) - size_of(self._cache.pop(number, b""))
                self._cache[number] = body
            while len(self._cache) > (len(bodies) + 1 if self._cache_bytes > CACHE_BYTES else CACHE_ROUNDS):
                self._cache_bytes -= size_of(self._cache.popitem(last=False)[1])
            return bodies

    def _read(self, first: int, limit: int, most_bytes: int) -> list[Body]:
        bodies = []
        size = 0
        for entry in self._backend.rounds(first, limit):
            bodies.append(self._render(entry))
            size += size_of(bodies[-1])
            if size >= most_bytes:
                break
        if not bodies:
            raise Unavailable(f"this station cannot read round {first} now")
        return bodies


def size_of(body: Body) -> int:
    """A long one fills a page."""
    return len(body) if isinstance(body, bytes) else PAGE_BYTES + len(body.outline)


async def pieces_of(body: Body) -> AsyncIterator[bytes]:
    """A long one is spelt out as the client takes it, in turns with the other readers."""
    if isinstance(body, bytes):
        yield body
        return
    pieces = iter(body)
    while (piece := await in_turn(next, pieces, None)) is not None:
        yield piece


async def _event(number: int, body: Body) -> AsyncIterator[bytes]:
    head = b"id: %d\nevent: round\ndata: " % number
    if isinstance(body, bytes) and len(body) <= WRITE_BYTES:
        yield b"".join((head, body, b"\n\n"))
        return
    yield head
    async for piece in pieces_of(body):
        for start in range(0, len(piece), WRITE_BYTES):
            yield piece[start : start + WRITE_BYTES]
    yield b"\n\n"
