"""Which failures end a process, and what stuck threads cannot hold up."""

import asyncio
import gc
import socket
import threading
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

from harness.web.fake import FakeBackend, Log
from harness.web.helpers import eventually, small_site
from oddspan.api import users
from oddspan.api.watch import StatusWatch
from oddspan.log.database import StoreError
from oddspan.net import uplink
from oddspan.net.transport import Handler
from oddspan.runtime.process import run_process
from oddspan.runtime.tasks import background
from oddspan.station.spill import Spilled, SpillFile


def test_a_failure_in_a_background_task_ends_the_process():
    async def fail():
        raise ZeroDivisionError

    async def main():
        background(fail())
        await asyncio.sleep(60)

    with pytest.raises(ZeroDivisionError):
        run_process("a", main)


def test_a_failure_on_a_connection_ends_only_that_connection(caplog):
    class Failing(asyncio.Protocol):
        def data_received(self, data):
            raise ZeroDivisionError

    async def main():
        loop, (near, far) = asyncio.get_running_loop(), socket.socketpair()
        await loop.connect_accepted_socket(Failing, near)
        reader, writer = await asyncio.open_connection(sock=far)
        writer.write(b"?")
        assert await reader.read() == b""
        writer.close()

    run_process("a", main)
    assert "ZeroDivisionError" in caplog.text


def test_a_read_of_the_users_that_fails_after_its_request_has_given_up_is_no_bug(
    tmp_path, monkeypatch, caplog
):
    monkeypatch.setattr(users, "READ_TIMEOUT_S", 0.01)
    backend, given_up = FakeBackend(Log(small_site(tmp_path))), threading.Event()
    backend.log.save_note(b"")

    def slowly_failing(_):
        given_up.wait(60)
        raise StoreError("disk I/O error")

    async def main():
        known = users.Users(backend, StatusWatch(backend))
        await known.last_known()
        given_up.set()
        await asyncio.wait([known._reading])
        del known
        gc.collect()
        await asyncio.sleep(0)

    backend.note = backend.notes_named = slowly_failing
    run_process("a", main)
    assert caplog.messages == []


def test_names_are_looked_up_while_every_thread_is_stuck():
    mended = threading.Event()

    async def main():
        loop = asyncio.get_running_loop()
        stuck = [loop.run_in_executor(None, mended.wait) for _ in range(100)]
        try:
            async with asyncio.timeout(30):
                assert await loop.getaddrinfo("127.0.0.1", 80)
        finally:
            mended.set()
            await asyncio.gather(*stuck)

    run_process("a", main)


@pytest.mark.parametrize("part", ["dialling", "beat"])
def test_a_failure_on_the_thread_of_a_gateways_connections_ends_its_process(monkeypatch, part):
    async def dial():
        assert part != "dialling", part

    def beat():
        assert part != "beat", part

    endpoint = SimpleNamespace(dial_stations=lambda _: background(dial()), close=lambda: asyncio.sleep(0))
    endpoint.is_second = lambda: False
    monkeypatch.setattr(uplink, "Endpoint", lambda *_: endpoint)
    for name in "beats_of", "stretch", "peer_index":
        monkeypatch.setattr(uplink, name, lambda *_: 0.01)

    async def main():
        link = uplink.Uplink(
            SimpleNamespace(station_names="a"), "gateway-0", None, None, Handler(bytes, print), beat
        )
        await link.open()
        await asyncio.sleep(30)

    with pytest.raises(AssertionError, match=part):
        run_process("gateway-0", main)


def test_an_unforeseen_failure_of_a_scratch_file_is_logged(monkeypatch, caplog):
    monkeypatch.setattr(SpillFile, "_write", lambda *_: time.sleep(1 / 0))
    SpillFile().move(Spilled(b"deposit"))
    eventually(lambda: "ZeroDivisionError" in caplog.text)


def test_the_stations_unit_outlives_a_child_that_runs_out_of_memory():
    unit = Path(__file__).parents[2] / "deploy/oddspan-station@.service"
    assert "OOMPolicy=continue" in unit.read_text().splitlines()
