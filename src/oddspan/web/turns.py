"""How requests take turns: at their route, and in the one thread that decodes the past for clients.

However many of them ask, the rounds then compete with a single thread for the interpreter. Work comes in
short slices, so clients take turns, and a slice whose client has left is dropped before it begins.
"""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from contextvars import ContextVar
from typing import Final, TypeVar, TypeVarTuple

from oddspan.runtime.threads import Threads

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

LULL_S: Final = 0.1
"""A client that has not asked again for so long is done. Less lets filing in between its requests."""
MOST_WAIT_S: Final = 3.0
"""Filing waits no longer for a lull. More speeds up long reports, and less the filing amid them."""
_THREAD: Final = Threads("past")
_served_s = -math.inf


async def in_turn(work: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
    global _served_s
    done = await asyncio.get_running_loop().run_in_executor(_THREAD, work, *arguments)
    if _turn.get():
        _served_s = time.monotonic()
    return done


async def lull() -> None:
    """For work that nobody has asked for. One of its slices would otherwise precede each of a client's."""
    latest_s = time.monotonic() + MOST_WAIT_S
    await in_turn(time.monotonic)  # Whoever has waited for its last slice goes first.
    while (wait_s := min(_served_s + LULL_S, latest_s) - time.monotonic()) > 0:
        await asyncio.sleep(wait_s)


class RouteTurn:
    """A request's hold on one of the few places of its route, until its answer begins."""

    def __init__(self, places: asyncio.Semaphore, yields: bool) -> None:
        """Only one that `yields` goes out of turn. It must hold no lock for which those behind it wait."""
        self._places, self.yields, self.is_held = places, yields, False

    async def __aenter__(self) -> None:
        _turn.set(self)
        await self.take()

    async def __aexit__(self, *_: object) -> None:
        self.end()

    async def take(self) -> None:
        self.is_held = await self._places.acquire()

    def end(self) -> None:
        if self.is_held:
            self.is_held = False
            self._places.release()


_turn: Final = ContextVar[RouteTurn | None]("turn", default=None)


@asynccontextmanager
async def out_of_turn() -> AsyncIterator[None]:
    """For a wait on other stations, which the requests behind this one must not have to sit out as well."""
    if (turn := _turn.get()) is None or not (turn.is_held and turn.yields):
        yield
        return
    turn.end()
    try:
        yield
    except Exception:
        await turn.take()
        raise
    await turn.take()
