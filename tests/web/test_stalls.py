"""A station that cannot keep its alarms up to date, or hand them to the webhook, says why."""

import asyncio
import threading
from contextlib import asynccontextmanager

import pytest

from oddspan.station.store import DamagedLinkError
from oddspan.web import keeper, webhook
from oddspan.web.backend import WebOptions
from oddspan.web.ledger import Ledger
from oddspan.web.service import Service
from oddspan.web.vault import Untrusted
from tests.web.fake import FakeBackend, Log
from tests.web.helpers import eventually, small_site


@pytest.fixture
def station(tmp_path, monkeypatch):
    monkeypatch.setattr(keeper, "RETRY_S", 0.01)
    monkeypatch.setattr(keeper, "STALL_S", 0.05)
    monkeypatch.setattr(webhook, "LAST_RETRY_S", 0.01)
    return Service(
        FakeBackend(Log(small_site(tmp_path))), WebOptions(tmp_path, webhook="http://127.0.0.1:1/")
    )


@asynccontextmanager
async def running(station):
    work = asyncio.create_task(station.run())
    yield lambda condition: asyncio.to_thread(eventually, condition)
    work.cancel()
    await asyncio.wait([work])


@pytest.mark.parametrize(
    ("fault", "cause"),
    [
        ("the log", "behind its log: round 0 is damaged"),
        ("a hang", "behind its log"),
        ("the feed", "a row is missing"),
    ],
)
def test_a_stall_is_named_while_it_lasts(station, monkeypatch, fault, cause):
    released = threading.Event()
    owner, name, error = {
        "the log": (station.backend, "rounds", DamagedLinkError("round", 0)),
        "a hang": (Ledger, "take", None),
        "the feed": (Ledger, "next_changes", Untrusted("a row is missing")),
    }[fault]
    sound = getattr(owner, name)

    def faulty(*arguments):
        if error and not released.is_set():
            raise error
        released.wait()
        return sound(*arguments)

    async def main():
        station.backend.log.save(outliers=[4], times=3)
        async with running(station) as until:
            try:
                await until(lambda: cause in (station.keeper.stalled or ""))
            finally:
                released.set()
            await until(lambda: station.webhook.failures > 2 and station.keeper.stalled is None)

    monkeypatch.setattr(owner, name, faulty)
    asyncio.run(main())
