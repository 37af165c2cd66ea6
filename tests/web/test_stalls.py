"""A station that cannot keep its alarms up to date, or hand them to the webhook, says why."""

import asyncio
import threading
from contextlib import asynccontextmanager

import pytest

from harness.web.fake import FakeBackend, Log, decide
from harness.web.helpers import eventually, small_site
from oddspan.api.backend import WebOptions
from oddspan.history.index import AlarmIndex
from oddspan.history.snapshot import Untrusted
from oddspan.log.database import DamagedRecordError
from oddspan.paging import indexer, webhook
from oddspan.paging.service import Alerting


@pytest.fixture
def station(tmp_path, monkeypatch):
    monkeypatch.setattr(indexer, "RETRY_S", 0.01)
    monkeypatch.setattr(indexer, "STALL_S", 0.05)
    monkeypatch.setattr(webhook, "LAST_RETRY_S", 0.01)
    (log := Log(small_site(tmp_path))).note_start()
    return Alerting(FakeBackend(log), WebOptions(tmp_path, webhook="http://127.0.0.1:1/"))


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
        "the log": (station._backend, "rounds", DamagedRecordError("round", 0)),
        "a hang": (AlarmIndex, "advance", None),
        "the feed": (AlarmIndex, "next_changes", Untrusted("a row is missing")),
    }[fault]
    sound = getattr(owner, name)

    def faulty(*arguments):
        if error and not released.is_set():
            raise error
        released.wait()
        return sound(*arguments)

    async def main():
        station._backend.log.save(outliers=[4], times=3)
        async with running(station) as until:
            try:
                await until(lambda: cause in (station.indexer.stalled or ""))
            finally:
                released.set()
            await until(lambda: station.webhook.failures > 2 and station.indexer.stalled is None)

    monkeypatch.setattr(owner, name, faulty)
    asyncio.run(main())


def test_the_webhook_stops_though_it_is_told_to_just_as_a_write_ends(station, monkeypatch):
    run, tasks = station.webhook._deliver, []

    async def noted():
        tasks.append(asyncio.current_task())
        await run()

    def write_and_stop(pages):
        tasks[0].get_loop().call_soon_threadsafe(tasks[0].cancel)

    async def main():
        log = station._backend.log
        log.pending, log.saving = [decide(log.site, number, [4]) for number in range(3)], False
        async with running(station) as until:
            await until(lambda: tasks and tasks[0].cancelled())

    monkeypatch.setattr(station.webhook, "_deliver", noted)
    monkeypatch.setattr(station._pager._early, "write", write_and_stop)
    asyncio.run(main())
