"""How many of a station's beats may be on their way to another.

A beat repeats a whole offer and proposal, and replaces the one before. On a narrow link, outdated ones would
queue up for ever. Messages arrive in order, so the answer to a `ClockSample` shows that all before it have.
"""

import time
from collections import defaultdict
from typing import Final

from oddspan.log.messages import ClockSample, Heartbeat, Message
from oddspan.net.transport import Endpoint

WINDOW_BYTES: Final = 32 << 10
"""A quarter of a second at 1 Mbit/s. Two beats may always be on their way, so that the link never idles."""


class BeatWindow:
    """Use it from the event loop's thread only."""

    def __init__(self) -> None:
        self._unconfirmed: dict[str, list[tuple[float, int]]] = defaultdict(list)
        """By peer, when each beat was sent, and its size."""
        self._held: dict[str, Heartbeat] = {}

    def send(self, endpoint: Endpoint, peer: str, message: Message) -> None:
        sent = self._unconfirmed[peer]
        if not isinstance(message, Heartbeat):
            endpoint.send(peer, message)
        elif len(sent) > 1 and self._bytes(peer) > WINDOW_BYTES:
            self._held[peer] = message
        else:
            sent.append((time.monotonic(), endpoint.send(peer, message)))
            if self._bytes(peer) > WINDOW_BYTES / 2:
                endpoint.send(peer, ClockSample(time.monotonic()))

    def hear(self, endpoint: Endpoint, peer: str, sample: ClockSample) -> None:
        """A sample that is lost with its connection is made up for by those that `PeerClocks` asks for."""
        if sample.wall_s is not None:
            self._unconfirmed[peer] = [each for each in self._unconfirmed[peer] if each[0] > sample.asked_s]
            if beat := self._held.pop(peer, None):
                self.send(endpoint, peer, beat)

    def renew(self, peer: str) -> None:
        """Nothing is on its way on a new connection."""
        self._unconfirmed.pop(peer, None)
        self._held.pop(peer, None)

    def _bytes(self, peer: str) -> int:
        return sum(size for _, size in self._unconfirmed[peer])
