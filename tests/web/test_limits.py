"""Requests that ask too much are refused, or dropped with their client, and memory levels off."""

import gc
import socket
import threading
import tracemalloc
from contextlib import ExitStack
from multiprocessing.connection import wait

import pytest

from harness.web.fake import served
from harness.web.helpers import answered, eventually, get, http, small_site
from oddspan.api import times
from oddspan.log.values import Value
from oddspan.web import guard

JSON = {"Content-Type": "application/json"}


@pytest.fixture
def cluster(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        yield cluster


def begin(cluster, head):
    """A client that sends this, and stays until it is closed."""
    client = socket.create_connection((cluster.options[0].host, cluster.options[0].port))
    client.sendall(f"{head}\r\nHost: 127.0.0.1\r\n\r\n".encode())
    return client


@pytest.mark.parametrize("path", guard.LARGER_BODIES)
@pytest.mark.parametrize("value", ["1,", "[", '{"a":'])
def test_a_body_of_very_many_values_is_refused_unparsed(cluster, path, value):
    body = '{"sensors": [' + value * 200_000
    answer = http.post(cluster.urls[0] + path, content=body, headers=JSON)
    assert (answer.status_code, answer.json()) == (
        413,
        {"detail": "the body must hold at most 20,000 values"},
    )


def test_large_bodies_share_a_budget_that_an_acknowledgement_does_not_need(cluster):
    cluster.save(outliers=[4], times=3)
    url, most = cluster.urls[0], guard.LARGER_BODIES["/api/revisions"]
    head = f"POST /api/revisions HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: {most}"

    def large():
        return http.post(f"{url}/api/works", content=" " * 100_000 + "{}", headers=JSON).status_code

    with ExitStack() as clients:
        begun = [clients.enter_context(begin(cluster, head)) for _ in range(4)]
        eventually(lambda: len(wait(begun, 0)) == 2)  # The other two fill the budget.
        assert large() == 503
        assert http.post(f"{url}/api/alarms/acknowledge", json={"alarms": ["outlier-4-2"]}).is_success
    eventually(lambda: large() == 422)


@pytest.mark.parametrize("path", ["rounds?after={}", "values?after={}", "sensor/trend?name=S4&last={}"])
def test_the_past_is_not_read_for_clients_that_have_left(cluster, path):
    cluster.save(values=[Value(4, 7, None)], times=3000)
    answered(f"{cluster.urls[0]}/api/alarms")
    (backend,), asked, gate = cluster.backends, [], threading.Event()
    read = backend.rounds

    def held(first, limit):
        if limit != 256:  # Values are filed in such blocks, whether or not anybody asks.
            asked.append(first)
            gate.wait(60)
        return read(first, limit)

    backend.rounds = held
    with ExitStack() as clients:
        for number in range(1, 10):
            clients.enter_context(begin(cluster, f"GET /api/{path.format(300 * number)} HTTP/1.1"))
            get(f"{cluster.urls[0]}/api/status")
        eventually(lambda: asked)
    for _ in range(3):
        get(f"{cluster.urls[0]}/api/status")
    gate.set()
    get(f"{cluster.urls[0]}/api/{path.format(0)}")
    # One had begun, and any others were ahead of the last request in the queue.
    assert len({first // 300 for first in asked if first % 256 != 255} - {0}) <= 2


def test_the_memory_of_a_station_that_is_polled_levels_off(tmp_path, monkeypatch):
    monkeypatch.setattr(times, "_CACHED_ROUNDS", 1000)  # At its true size it takes three weeks to fill.

    def held_after(rounds):
        for _ in range(rounds // 120):
            after = cluster.tip.rounds - 1
            cluster.save(top=[2, 4], values=[Value(each, 7, 1) for each in range(10, 14)], times=120)
            answered(f"{cluster.urls[0]}/api/alarms")
            for path in "rounds", "values":
                get(f"{cluster.urls[0]}/api/{path}", after=after, limit=120)
            get(f"{cluster.urls[0]}/api/sensor/trend", name="S12", rounds=120)
            get(f"{cluster.urls[0]}/api/sensor/values", name="S12", after=after, limit=120)
            get(f"{cluster.urls[0]}/api/timeline", limit=120)
            get(f"{cluster.urls[0]}/api/health")
        gc.collect()
        parts = [
            tracemalloc.Filter(True, f"*/oddspan/{part}/*")
            for part in ("web", "api", "alarms", "history", "paging")
        ]
        return sum(each.size for each in tracemalloc.take_snapshot().filter_traces(parts).traces)

    with served(small_site(tmp_path), tmp_path) as cluster, ExitStack() as tracing:
        tracemalloc.start()
        tracing.callback(tracemalloc.stop)
        full, later = held_after(2400), held_after(1200)
    assert later < 1.05 * full
