"""The other stations' wall clocks, asked for every second, so that one wrong clock never dates an action.

The rounds show a wrong clock too, but only after two or three of them.
"""

import asyncio
import time
from collections.abc import Callable, Mapping, Sequence
from statistics import median_low
from typing import Final

from oddspan.log.calendar import AGREEMENT_MS
from oddspan.log.messages import ClockSample
from oddspan.net.transport import Endpoint

ASK_S: Final = 1.0
"""An answer that takes longer is passed over, as it may have waited through a pause."""
KEPT_S: Final = 60.0


class PeerClocks:
    def __init__(self, peers: Sequence[str]) -> None:
        self._peers = peers
        self._send: Callable[[str, ClockSample], None] = lambda peer, sample: None
        self._answers: dict[str, tuple[float, float]] = {}

    async def run(self, endpoint: Endpoint) -> None:
        self._send = endpoint.send
        while True:
            for peer in self._peers:
                self.ask(peer)
            await asyncio.sleep(ASK_S)

    def ask(self, peer: str) -> None:
        self._send(peer, ClockSample(time.monotonic()))

    def receive(self, peer: str, sample: ClockSample) -> None:
        if sample.wall_s is None:
            self._send(peer, ClockSample(sample.asked_s, time.time()))
        elif time.monotonic() - sample.asked_s < ASK_S:
            self._answers[peer] = sample.asked_s, sample.wall_s

    def error_s(self, own_error_s: float, errors_ms: Mapping[str, int]) -> float:
        """How far this clock is ahead of the middle one, or of the earlier of two. For any thread.

        Each is first corrected by the error that the rounds have shown.
        """
        wall_s, now_s = time.time(), time.monotonic()
        clocks_s = [wall_s - own_error_s]
        for peer, (asked_s, their_s) in self._answers.copy().items():
            if now_s - asked_s < KEPT_S:
                clocks_s.append(their_s + now_s - asked_s - errors_ms.get(peer, 0) / 1000)
        error_s = wall_s - median_low(clocks_s)
        return error_s if abs(error_s) > AGREEMENT_MS / 1000 else 0
