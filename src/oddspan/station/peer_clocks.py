"""The other stations' wall clocks, asked for every second, so that one wrong clock never dates an action.

The rounds show a wrong clock too, but only while rounds are made. The same messages carry revocations,
and the addresses of former stations.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Sequence
from statistics import median_low
from typing import Final

from oddspan.api.revocations import Revocations
from oddspan.log.messages import ClockSample
from oddspan.net.transport import Endpoint
from oddspan.station.dating import AGREEMENT_MS

ASK_S: Final = 1.0
"""An answer that takes longer is passed over, as it may have waited through a pause."""
KEPT_S: Final = 60.0


class PeerClocks:
    def __init__(self, peers: Sequence[str]) -> None:
        self._peers = peers
        self.shown_error_s: Callable[[], float] = lambda: 0
        """How far ahead the rounds show this clock to be. Each station corrects its own by that."""
        self.revocations = Revocations()
        self.contacts: tuple[tuple[str, str, str], ...] = ()
        self._send: Callable[[str, ClockSample], object] = lambda peer, sample: None
        self._answers: dict[str, tuple[float, float]] = {}
        self._asked: deque[tuple[float, float]] = deque(maxlen=256)
        """When it has lately asked, by both clocks. The monotonic one stands still in a suspension."""

    async def run(self, endpoint: Endpoint) -> None:
        self._send = endpoint.send
        while True:
            for peer in self._peers:
                self.ask(peer)
            await asyncio.sleep(ASK_S)

    def ask(self, peer: str) -> None:
        self._asked.append((asked_s := time.monotonic(), self.revocations.wall_s()))
        self._send(peer, ClockSample(asked_s, users=self.revocations.changes or 0, contacts=self.contacts))

    def receive(self, peer: str, sample: ClockSample) -> None:
        self.revocations.heard.update(sample.ended)
        if sample.wall_s is None:
            users = None if sample.users is None else self.revocations.changes
            ended = self.revocations.news_for(sample.users)
            self._send(peer, ClockSample(sample.asked_s, time.time() - self.shown_error_s(), users, ended))
            return
        if (asked_s := dict(self._asked).get(sample.asked_s)) is not None:
            self.revocations.answered_s[peer] = asked_s
            if sample.users is not None:
                self.revocations.told_s[peer] = asked_s
        if peer in self._peers and time.monotonic() - sample.asked_s < ASK_S:
            self._answers[peer] = sample.asked_s, sample.wall_s

    def error_s(self) -> float:
        """How far this clock is ahead of the middle one, or of the earlier of two. For any thread."""
        wall_s, now_s = time.time(), time.monotonic()
        clocks_s = [wall_s - self.shown_error_s()]
        for asked_s, their_s in self._answers.copy().values():
            if now_s - asked_s < KEPT_S:
                clocks_s.append(their_s + now_s - asked_s)
        error_s = wall_s - median_low(clocks_s)
        return error_s if abs(error_s) > AGREEMENT_MS / 1000 else 0
