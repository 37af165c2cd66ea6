"""Slow and many clients get whole answers, and cost a station neither its memory nor its files."""

import asyncio
import json
import socket
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from http.client import HTTPResponse

import httpx
import pytest

from harness.web.fake import FakeBackend, Log, decide, served
from harness.web.helpers import bridge, eventually, http, self_signed, small_site, stream
from oddspan.api.backend import WebOptions
from oddspan.client import StationSource
from oddspan.history.index import AlarmIndex
from oddspan.runtime.process import run_process
from oddspan.station.services import run_services
from oddspan.web import acceptor, allowance, connection, pages
from oddspan.web.service import WebService

ASK = b"GET /api/rounds?limit=1000 HTTP/1.1\r\nHost: localhost\r\n"


def narrow(cluster):
    client = socket.socket()
    client.settimeout(60)
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65_536)
    client.connect(("127.0.0.1", cluster.options[0].port))
    return client


@pytest.mark.parametrize("ending", [b"\r\n", b"Connection: close\r\n\r\n"])
def test_over_https_an_answer_may_take_longer_than_a_request_may(tmp_path, monkeypatch, ending):
    files = self_signed(tmp_path)
    monkeypatch.setattr("asyncio.constants.SSL_SHUTDOWN_TIMEOUT", 0.1)
    with served(bridge(tmp_path, 1), tmp_path, **files) as cluster:
        cluster.save(status="refused", times=100)
        trust = ssl.create_default_context(cafile=files["certificate"])
        with trust.wrap_socket(narrow(cluster), server_hostname="127.0.0.1") as client:
            client.sendall(ASK + ending)
            (answer := HTTPResponse(client)).begin()
            monkeypatch.setattr(connection, "REQUEST_S", 0.01)
            body = b""
            while piece := answer.read(65_536):
                body += piece
                time.sleep(0.02)
    assert len(body) == int(answer.headers["Content-Length"]) > 8 * 2**20


def test_pages_grow_short_while_unread_ones_fill_the_allowance(tmp_path, monkeypatch):
    def rounds():
        return len(http.get(f"{cluster.urls[0]}/api/rounds?limit=1000").json())

    monkeypatch.setattr(pages, "HELD_BYTES", 12 * 2**20)
    with served(bridge(tmp_path, 1), tmp_path) as cluster:
        cluster.save(status="refused", times=100)
        whole, answers = rounds(), []
        with ExitStack() as stack:
            for _ in range(4):
                (client := stack.enter_context(narrow(cluster))).sendall(ASK + b"\r\n")
                answers.append(stack.enter_context(HTTPResponse(client)))
                answers[-1].begin()
            assert 0 < rounds() < whole
            assert sum(answer.length for answer in answers) < 20 * 2**20
            assert json.loads(answers[-1].read())[0]["round"] == 0
        eventually(lambda: rounds() == whole)


def test_clients_beyond_the_limit_on_files_are_turned_away_with_one_line(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(acceptor, "most_clients", lambda: 4)
    with served(small_site(tmp_path), tmp_path) as cluster:
        with ExitStack() as stack:
            streams = [stack.enter_context(stream(cluster.urls[0])) for _ in range(4)]
            assert [stack.enter_context(narrow(cluster)).recv(1) for _ in range(16)] == [b""] * 16
            cluster.save()
            assert [next(events)[0] for events in streams] == [0] * 4
        assert len(caplog.messages) == 1 and "open files" in caplog.messages[0]
        eventually(lambda: is_served(cluster))


def is_served(cluster):
    try:
        return http.get(f"{cluster.urls[0]}/api/status").is_success
    except httpx.TransportError:
        return False


def test_a_page_is_asked_for_again_if_its_connection_was_closed_meanwhile(tmp_path, monkeypatch):
    send, failures = httpx.Client.send, [httpx.RemoteProtocolError("Server disconnected")]

    def fail_once(*args, **options):
        if failures:
            raise failures.pop()
        return send(*args, **options)

    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.save(times=3)
        eventually(lambda: StationSource(cluster.urls[0]).saved() == 3)
        monkeypatch.setattr(httpx.Client, "send", fail_once)
        assert len(list(StationSource(cluster.urls[0]).rounds(range(3)))) == 3


def test_an_action_does_not_queue_behind_the_readers_of_lists(tmp_path, monkeypatch):
    asked, order, release, ask, act = [], [], threading.Event(), WebService.ask, AlarmIndex.act

    monkeypatch.setattr(allowance, "AT_ONCE", 20)

    def read(*_):
        release.wait(60)
        order.append("read")
        time.sleep(0.05)
        return []

    with served(small_site(tmp_path), tmp_path) as cluster, ThreadPoolExecutor(21) as pool:
        cluster.save(outliers=[2], times=3)
        url = f"{cluster.urls[0]}/api"
        (alarm,) = eventually(lambda: http.get(f"{url}/alarms").json().get("alarms"))
        monkeypatch.setattr(AlarmIndex, "events", read)
        monkeypatch.setattr(AlarmIndex, "act", lambda *args: order.append("act") or act(*args))
        monkeypatch.setattr(WebService, "ask", lambda *args: asked.append(args) or ask(*args))
        for _ in range(20):
            pool.submit(http.get, f"{url}/events")
        eventually(lambda: len(asked) == 20)
        action = pool.submit(http.post, f"{url}/alarms/acknowledge", json={"alarms": [alarm["id"]]})
        eventually(lambda: len(asked) == 21)
        release.set()
        assert action.result().is_success
    assert order.index("act") < 20


def test_clients_that_leave_before_their_page_are_not_logged(tmp_path, caplog):
    with served(bridge(tmp_path, 1), tmp_path) as cluster:
        cluster.save(status="refused", times=100)
        for _ in range(10):
            with socket.create_connection(("127.0.0.1", cluster.options[0].port)) as client:
                client.sendall(ASK + b"\r\n")
                client.recv(1)
        assert http.get(f"{cluster.urls[0]}/api/status").is_success
    assert caplog.messages == []


def test_clients_that_read_a_hung_disk_leave_the_stations_own_threads_free(tmp_path):
    backend, stuck, mended = FakeBackend(Log(small_site(tmp_path))), [], threading.Event()
    backend.log.save()
    backend.late = lambda *_: stuck.append(None) or (mended.wait() and [])
    backend.log.save_late(decide(backend.site, 9))

    async def main():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(4))
        listener = socket.create_server(("127.0.0.1", 0))
        serving = asyncio.create_task(run_services(backend, WebOptions(tmp_path), listener))
        try:
            async with asyncio.timeout(60):
                clients = [await asyncio.open_connection(*listener.getsockname()) for _ in range(4)]
                for _, writer in clients:
                    writer.write(b"GET /api/late HTTP/1.1\r\nHost: localhost\r\n\r\n")
                while len(stuck) < 4:
                    await asyncio.sleep(0.01)
                await asyncio.to_thread(int)
        finally:
            mended.set()
            serving.cancel()
            await asyncio.wait([serving])

    run_process("a", main)


def test_a_route_works_on_few_requests_at_once_and_holds_up_no_other(tmp_path):
    reading, go = [], threading.Event()
    with served(small_site(tmp_path), tmp_path) as cluster, ExitStack() as clients:
        cluster.save_late(decide(cluster.site, 9))
        cluster.backends[0].late = lambda *_: reading.append(None) or (go.wait(60) and [])
        for _ in range(12):
            clients.enter_context(narrow(cluster)).sendall(
                b"GET /api/late HTTP/1.1\r\nHost: localhost\r\n\r\n"
            )
        clients.callback(go.set)
        eventually(lambda: len(reading) >= 8)
        assert http.get(f"{cluster.urls[0]}/api/site").is_success and len(reading) == 8
        go.set()
        eventually(lambda: len(reading) == 12)


def test_requests_that_wait_for_another_station_do_not_queue_behind_each_other(tmp_path, monkeypatch):
    monkeypatch.setattr("oddspan.web.service.CATCH_UP_S", 600)
    waiting = []

    async def never():
        waiting.append(None)
        await asyncio.Event().wait()

    with served(small_site(tmp_path), tmp_path) as cluster, ExitStack() as clients:
        cluster.backends[0].most_saved = never
        for _ in range(20):
            clients.enter_context(narrow(cluster)).sendall(ASK + b"\r\n")
        eventually(lambda: len(waiting) == 20)
