"""The one thread that decodes the past serves clients before it files anything unasked."""

import asyncio

import pytest

from oddspan.web import turns
from oddspan.web.turns import RouteTurn, in_turn, lull


def slices(client_asks):
    """What the thread does, in order, while a client asks again and again amid 20 slices of filing."""
    done = []

    async def filing():
        for _ in range(20):
            await lull()
            await in_turn(done.append, "filing")

    async def client():
        async with RouteTurn(asyncio.Semaphore(), yields=True):
            while client_asks(done):
                await in_turn(done.append, "client")

    async def main():
        await asyncio.gather(client(), filing())

    asyncio.run(main())
    return done


@pytest.fixture(autouse=True)
def long_lulls(monkeypatch):
    monkeypatch.setattr(turns, "LULL_S", 60)
    monkeypatch.setattr(turns, "_served_s", turns._served_s)


def test_filing_waits_until_a_clients_run_of_requests_is_over(monkeypatch):
    def asks(done):
        if len(done) < 30:
            return True
        monkeypatch.setattr(turns, "LULL_S", 0)
        return False

    monkeypatch.setattr(turns, "MOST_WAIT_S", 1)
    assert slices(asks)[:30].count("filing") < 5


def test_a_client_that_never_rests_does_not_stop_the_filing(monkeypatch):
    monkeypatch.setattr(turns, "MOST_WAIT_S", 0.01)
    assert slices(lambda done: done.count("filing") < 20).count("client") >= 20
