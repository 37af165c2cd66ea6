"""Every station can show every mesh, as it borrows the deposits that it lacks from the others.

Gateways deposit again only for the leader, so a follower that has restarted would lack theirs for hours. It
borrows them when a client asks. They serve only for showing, and never go to a deputy.
"""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import count
from typing import Final

from msgspec import structs

from oddspan.api.holdings import Borrowing, Holding, Lending
from oddspan.net.transport import Endpoint

PATIENCE_S: Final = 1.0


class Lender:
    """For the event loop."""

    def __init__(self, peers: Sequence[str]) -> None:
        self.own: Callable[[int], Holding] = lambda mesh: Holding()
        self.endpoint: Endpoint | None = None
        self._peers, self._ids = peers, count()
        self._borrowed: dict[int, Holding] = {}
        self._replies: dict[int, asyncio.Queue[None]] = {}

    async def holdings(self, meshes: Sequence[int]) -> dict[int, Holding]:
        """Whatever the stations that answer in time have, and in any case its own."""
        wanted, endpoint = [mesh for mesh in meshes if not self.own(mesh).current], self.endpoint
        if wanted and endpoint:
            peers, number = list(filter(endpoint.is_up, self._peers)), next(self._ids)
            replies = self._replies[number] = asyncio.Queue()
            endpoint.send_all(peers, Borrowing(number, {mesh: self._best(mesh).age for mesh in wanted}))
            try:
                with suppress(TimeoutError):
                    async with asyncio.timeout(PATIENCE_S):
                        for _ in peers:
                            await replies.get()
            finally:
                del self._replies[number]
        return {mesh: self._best(mesh) for mesh in meshes}

    def receive(self, peer: str, message: Borrowing | Lending) -> None:
        if isinstance(message, Lending):
            for mesh, lent in message.holdings.items():
                self._borrowed[mesh] = _later(self._borrowed.get(mesh, Holding()), lent)
            if replies := self._replies.get(message.id):
                replies.put_nowait(None)
        elif self.endpoint:
            held = {mesh: self._best(mesh) for mesh in message.ages}
            for mesh, each in held.items():
                if each.age <= message.ages[mesh]:
                    held[mesh] = structs.replace(each, deposit=None)
            self.endpoint.send(peer, Lending(message.id, held))

    def _best(self, mesh: int) -> Holding:
        if (own := self.own(mesh)).current:
            self._borrowed.pop(mesh, None)
        return _later(own, self._borrowed.get(mesh, own))


def _later(one: Holding, other: Holding) -> Holding:
    return Holding((other if other.age > one.age else one).deposit, max(one.answered, other.answered))
