"""Every station can show every mesh, as it borrows the deposits that it lacks from the others.

Gateways deposit again only for the leader, so a follower that has restarted would lack theirs for hours. It
borrows them when a client asks. They serve only for showing, and never go to a deputy.
"""

import asyncio
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from itertools import count
from typing import Final

from msgspec import structs

from oddspan.api.holdings import Borrowing, Holding, Lending
from oddspan.net.transport import Endpoint
from oddspan.runtime.tasks import background

PATIENCE_S: Final = 1.0


class DepositExchange:
    """For the event loop."""

    def __init__(self, peers: Sequence[str]) -> None:
        self.own: Callable[[int], Holding] = lambda mesh: Holding()
        self.endpoint: Endpoint | None = None
        self._peers, self._ids = peers, count()
        self._borrowed: dict[int, Holding] = {}
        self._replies: dict[int, asyncio.Queue[None]] = {}
        self._lending: set[asyncio.Task[None]] = set()

    async def holdings(self, meshes: Sequence[int]) -> dict[int, Holding]:
        """Whatever the stations that answer in time have, and in any case its own."""
        own = await self._read(meshes)
        wanted, endpoint = [mesh for mesh in meshes if not own[mesh].current], self.endpoint
        if wanted and endpoint:
            peers, number = list(filter(endpoint.is_up, self._peers)), next(self._ids)
            replies = self._replies[number] = asyncio.Queue()
            ages = {mesh: self._best(mesh, own[mesh]).age for mesh in wanted}
            endpoint.send_all(peers, Borrowing(number, ages))
            try:
                with suppress(TimeoutError):
                    async with asyncio.timeout(PATIENCE_S):
                        for _ in peers:
                            await replies.get()
            finally:
                del self._replies[number]
            own = await self._read(meshes)
        return {mesh: self._best(mesh, own[mesh]) for mesh in meshes}

    async def _read(self, meshes: Iterable[int]) -> dict[int, Holding]:
        return await asyncio.to_thread(lambda: {mesh: self.own(mesh) for mesh in meshes})

    def receive(self, peer: str, message: Borrowing | Lending) -> None:
        if isinstance(message, Lending):
            for mesh, lent in message.holdings.items():
                self._borrowed[mesh] = _later(self._borrowed.get(mesh, Holding()), lent)
            if replies := self._replies.get(message.id):
                replies.put_nowait(None)
        elif self.endpoint:
            self._lending.add(task := background(self._lend(self.endpoint, peer, message)))
            task.add_done_callback(self._lending.discard)

    async def _lend(self, endpoint: Endpoint, peer: str, request: Borrowing) -> None:
        held = {mesh: self._best(mesh, own) for mesh, own in (await self._read(request.ages)).items()}
        for mesh, each in held.items():
            if each.age <= request.ages[mesh]:
                held[mesh] = structs.replace(each, deposit=None)
        endpoint.send(peer, Lending(request.id, held))

    def _best(self, mesh: int, own: Holding) -> Holding:
        if own.current:
            self._borrowed.pop(mesh, None)
        return _later(own, self._borrowed.get(mesh, own))


def _later(one: Holding, other: Holding) -> Holding:
    return Holding((other if other.age > one.age else one).deposit, max(one.answered, other.answered))
