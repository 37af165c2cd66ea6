"""The other stations, as `replace-station` meets them.

It connects as the lost station, but sends no beat, so it counts for nothing. Stations tell their peers
their state unasked, but only while those answer their clock samples.
"""

import asyncio
import time
from collections.abc import Callable

from oddspan.api.holdings import Borrowing
from oddspan.errors import UserError
from oddspan.log.messages import Chunk, ClockSample, Fetch, Heartbeat, Message, RepairReply, RepairRequest
from oddspan.log.tools import is_enough
from oddspan.net.config import Cluster
from oddspan.net.transport import Endpoint, Handler


class Survivors:
    """The `runner`'s loop runs only while this waits for them."""

    def __init__(
        self, cluster: Cluster, name: str, round_slots: int, wait_s: float, runner: asyncio.Runner
    ) -> None:
        self._name, self._wait_s, self._runner = name, wait_s, runner
        self._others = [other for other in cluster.station_names if other != name]
        self._beats: dict[str, Heartbeat] = {}
        self._answers: dict[str, Chunk | RepairReply] = {}
        self._news = asyncio.Event()

        async def dial() -> Endpoint:
            handler = Handler(Message | ClockSample | Borrowing, self._take)
            endpoint = Endpoint(cluster, name, round_slots, {"station": handler})
            for other in self._others:
                endpoint.dial(other)
            return endpoint

        self._endpoint = runner.run(dial())

    def hear(self) -> dict[str, Heartbeat]:
        def still_hear() -> list[str]:
            return [peer for peer, beat in self._beats.items() if beat.hears and not beat.stalled]

        has_all = self._waited(lambda: len(self._beats) == len(self._others) and not still_hear())
        if has_all or (is_enough(self._name, self._beats) and not still_hear()):
            return dict(self._beats)
        if still_hear():
            raise UserError(f"{self._name} is still running, as {still_hear()[0]} hears it: stop it first")
        silent = " and ".join(other for other in self._others if other not in self._beats)
        raise UserError(
            f"every other station must answer, and {silent} did not. If another is gone for good too,"
            " start it with an empty folder first"
        )

    def ask(self, peer: str, request: Fetch | RepairRequest) -> Chunk | RepairReply:
        """Each request is sent once, so an answer cannot be that of an earlier one."""
        self._runner.get_loop().call_soon(self._endpoint.send, peer, request)
        if not self._waited(lambda: peer in self._answers):
            raise UserError(f"{peer} stopped answering: repeat this, and it goes on with its copy")
        return self._answers.pop(peer)

    def close(self) -> None:
        self._runner.run(self._endpoint.close())

    def _take(self, peer: str, message: object) -> None:
        if isinstance(message, Heartbeat):
            self._beats[peer] = message
        elif isinstance(message, Chunk | RepairReply):
            self._answers[peer] = message
        elif isinstance(message, ClockSample) and message.wall_s is None:
            self._endpoint.send(peer, ClockSample(message.asked_s, time.time()))
        self._news.set()

    def _waited(self, done: Callable[[], bool]) -> bool:
        async def wait() -> None:
            async with asyncio.timeout(self._wait_s):
                while not done():
                    await self._news.wait()
                    self._news.clear()

        try:
            self._runner.run(wait())
        except TimeoutError:
            return False
        return True
