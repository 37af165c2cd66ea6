"""A real gateway's connections, on a thread of their own.

Its program may block while it reads its loggers, and the stations must not take that for its death.
"""

import asyncio
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path
from typing import Final

from oddspan.errors import DecodeError, UserError
from oddspan.net.config import Cluster, peer_index
from oddspan.net.edits import Contacts
from oddspan.net.transport import Endpoint, Handler, beats_of, stretch
from oddspan.protocol.messages import REPORT_S, GatewayToStation, StationToGateway
from oddspan.runtime.tasks import background

_TAKEN: Final = "is served by another program already; stop that one first, or give this one its own row"


def _raise(error: UserError) -> None:
    raise error


class Uplink:
    """The handler's `message` and `down` run on the loop that made this. Its `up`, and `beat`, do not.

    If the stations have another program under this name, it leaves them, and calls `fail` on that loop.
    """

    def __init__(
        self,
        cluster: Cluster,
        name: str,
        folder: Path | None,
        site: object,
        handler: Handler,
        beat: Callable[[], None],
        fail: Callable[[UserError], None] = _raise,
    ) -> None:
        self._cluster, self._name, self._site, self._contacts = cluster, name, site, Contacts(cluster, folder)
        self._handler, self._beat, self._fail = handler, beat, fail
        self.running = False
        """By its last report. A start rests on a recent one, so until then it beats more often."""
        self._caller = asyncio.get_running_loop()
        self._closing = asyncio.Event()
        self._opened: Future[None] = Future()
        self._thread = threading.Thread(target=lambda: asyncio.run(self._live()), name="uplink", daemon=True)

    async def open(self) -> None:
        self._thread.start()
        await asyncio.shield(asyncio.wrap_future(self._opened))

    async def close(self) -> None:
        _soon(self._loop, self._closing.set)
        await asyncio.to_thread(self._thread.join)

    def send(self, report: GatewayToStation, stations: Sequence[str] = ()) -> None:
        """To these stations, or else to all, from either thread."""
        self.running = report.running
        _soon(self._loop, self._endpoint.send_all, stations or self._endpoint.stations, report)

    async def _live(self) -> None:
        """Failures go to the caller's loop. A program must not live on without a connection or its beat."""
        self._loop = asyncio.get_running_loop()
        self._loop.set_exception_handler(
            lambda _, context: _soon(self._caller, self._caller.call_exception_handler, context)
        )
        await asyncio.wait([background(self._run())])

    async def _run(self) -> None:
        handler = Handler(
            self._handler.message_type,
            self._pass_on,
            self._handler.up,
            lambda station: _soon(self._caller, self._handler.down, station),
        )
        try:
            self._endpoint = Endpoint(self._cluster, self._name, self._site, {"station": handler})
        except Exception as error:
            return self._opened.set_exception(error)
        self._opened.set_result(None)
        self._endpoint.dial_stations(self._contacts)
        while not (self._closing.is_set() or self._caller.is_closed()):
            beats = beats_of(self._cluster, peer_index(self._name))
            try:
                wait_s = REPORT_S * (beats if self.running else min(beats, stretch(self._cluster)))
                async with asyncio.timeout(wait_s):
                    await self._closing.wait()
            except TimeoutError:
                self._beat()
                if self._endpoint.is_second():
                    _soon(self._caller, self._fail, UserError(f"{self._name} {_TAKEN}"))
                    break
        await self._endpoint.close()

    def _pass_on(self, station: str, reply: StationToGateway) -> None:
        if self._endpoint.heeds(station, reply.log):
            _soon(self._caller, self._deliver, station, reply)

    def _deliver(self, station: str, reply: StationToGateway) -> None:
        try:
            self._handler.message(station, reply)
        except DecodeError as error:
            _soon(self._loop, self._endpoint.refuse, station, f"sent a bad message: {error}")


def _soon(loop: asyncio.AbstractEventLoop, work: Callable[..., object], *arguments: object) -> None:
    with suppress(RuntimeError):  # That loop has ended.
        loop.call_soon_threadsafe(work, *arguments)
