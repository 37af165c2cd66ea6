"""Threads that keep slow work off a station's event loop."""

import asyncio
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Callable

from oddspan.net.transport import Endpoint


class Worker(ABC):
    """Takes a step on its own thread soon after each `wake`, and at least every `tick_s`."""

    def __init__(self, name: str, tick_s: float) -> None:
        self._name = name
        self._tick_s = tick_s
        self._woken = threading.Event()
        self._stopping = False
        self._stepping_s: float | None = None
        self._soon: Callable[[Callable[[Endpoint], None]], object] = lambda work: None
        """Has the event loop do something, without waiting for the step's end."""

    @property
    def busy_s(self) -> float:
        """How long the present step has taken so far. Any thread may ask."""
        since_s = self._stepping_s
        return 0 if since_s is None else time.monotonic() - since_s

    @abstractmethod
    def _step(self) -> Callable[[Endpoint], None] | None:
        """Returns what is left to do on the event loop, if anything. The thread does not wait for that."""

    def wake(self) -> None:
        self._woken.set()

    async def run(self, endpoint: Endpoint) -> None:
        """Until it is cancelled, or a step raises. No step is running once this has ended."""
        loop = asyncio.get_running_loop()
        ended: asyncio.Future[None] = loop.create_future()
        self._soon = lambda work: loop.call_soon_threadsafe(work, endpoint)

        def work() -> None:
            try:
                while not self._stopping:
                    self._stepping_s = time.monotonic()
                    if rest := self._step():
                        self._soon(rest)
                    self._stepping_s = None
                    self._woken.wait(self._tick_s)
                    self._woken.clear()
            except BaseException as error:
                loop.call_soon_threadsafe(ended.set_exception, error)
            else:
                loop.call_soon_threadsafe(ended.set_result, None)

        threading.Thread(target=work, name=self._name, daemon=True).start()
        try:
            await asyncio.shield(ended)
        finally:
            self._stopping = True
            self.wake()
            await ended
