"""Threads that keep slow work off a station's event loop."""

import asyncio
import threading
from collections.abc import Callable
from functools import partial


class Worker:
    """Calls `step` on its own thread soon after each `wake`, and at least every `tick_s`.

    `step` returns what is left to do on the event loop, if anything. The thread does not wait for that,
    and an idle tick does not disturb the loop.
    """

    def __init__(self, name: str, step: Callable[[], Callable[[], None] | None], tick_s: float) -> None:
        self._name = name
        self._step = step
        self._tick_s = tick_s
        self._woken = threading.Event()
        self._stopping = False

    def wake(self) -> None:
        self._woken.set()

    async def run(self) -> None:
        """Until it is cancelled, or `step` raises. No step is running once this has ended."""
        loop = asyncio.get_running_loop()
        ended: asyncio.Future[None] = loop.create_future()

        def work() -> None:
            try:
                while not self._stopping:
                    if rest := self._step():
                        loop.call_soon_threadsafe(rest)
                    self._woken.wait(self._tick_s)
                    self._woken.clear()
            except BaseException as error:
                loop.call_soon_threadsafe(partial(ended.set_exception, error))
            else:
                loop.call_soon_threadsafe(ended.set_result, None)

        threading.Thread(target=work, name=self._name, daemon=True).start()
        try:
            await asyncio.shield(ended)
        finally:
            self._stopping = True
            self.wake()
            await ended
