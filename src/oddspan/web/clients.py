"""What a station's HTTP clients make it hold, and who is dropped when that is too much.

A client costs memory while the station waits for it: for its request, or for it to take an answer. Each kind
of wait has one allowance for all clients. Room is made by dropping those who have kept the station waiting
longest, so neither silent nor stalled clients can lock the others out.
"""

import time
from typing import Final, Protocol

from starlette.types import Scope

MOST_ASKERS: Final = 1024
"""Connections without a whole request. Under TLS each costs about 100 KiB."""
UNREAD_BYTES: Final = 128 * 2**20
SMALL_BYTES: Final = 512 * 1024
"""What any stalled reader may cost, in buffers and a stream's page. No answer this small is refused."""
GRACE_S: Final = 1.0
"""Nobody is dropped for a shorter wait."""


class HttpClient(Protocol):
    clients: "Clients"

    def hold(self, size_bytes: int) -> None:
        """The size of the answer that the station keeps for it now."""

    def look_for_end(self) -> None:
        """Before each write, as asyncio tells of a lost connection late, and logs the writes till then."""

    def drop(self) -> None:
        """Ends the connection, and its claims, at once."""


def client_of(scope: Scope) -> HttpClient:
    client: HttpClient = scope["state"]["client"]
    return client


class Claims:
    def __init__(self, most: int) -> None:
        self.total = 0
        self._most = most
        self._claims: dict[HttpClient, int] = {}
        self._waiting_s: dict[HttpClient, float] = {}
        """Since when, the longest first."""

    def set(self, client: HttpClient, claim: int, waiting: bool) -> None:
        self.total += claim - self._claims.pop(client, 0)
        if claim:
            self._claims[client] = claim
        if waiting:
            self._waiting_s.setdefault(client, time.monotonic())
        else:
            self._waiting_s.pop(client, None)

    def make_room(self, claim: int) -> bool:
        """Returns whether there is room. There always is for a claim that is alone."""
        while self.total and self.total + claim > self._most:
            if not self.drop_one():
                return False
        return True

    def drop_one(self) -> bool:
        client, since_s = next(iter(self._waiting_s.items()), (None, 0.0))
        if client is None or time.monotonic() - since_s < GRACE_S:
            return False
        client.drop()
        return True


class Clients:
    def __init__(self) -> None:
        self.open: set[HttpClient] = set()
        self.askers = Claims(MOST_ASKERS)
        self.readers = Claims(UNREAD_BYTES)

    def drop_one(self) -> bool:
        return self.askers.drop_one() or self.readers.drop_one()
