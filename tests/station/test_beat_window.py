"""Beats on a link that cannot carry five a second."""

import asyncio
import time
from collections import deque
from contextlib import ExitStack, closing
from types import SimpleNamespace

import msgspec
import pytest

from oddspan.cli.survivors import Survivors
from oddspan.launch.ports import Ports
from oddspan.log.messages import ClockSample, Heartbeat
from oddspan.log.replica import ReplicaReport, Role, State
from oddspan.net.config import Cluster, Station
from oddspan.net.keys import make_keys
from oddspan.net.transport import Endpoint, Handler
from oddspan.station import beat_window
from oddspan.station.beat_window import BeatWindow


def arrivals_s(monkeypatch, beat_bytes, bytes_per_s, lost_s=()):
    """Of each beat that arrives in a minute: when it was made, and when it came. The way back is free."""
    now_s, free_s, link, arrived, window = 0.0, 0.0, deque(), [], BeatWindow()
    monkeypatch.setattr(beat_window, "time", SimpleNamespace(monotonic=lambda: now_s))

    def send(peer, message):
        nonlocal free_s
        size = len(msgspec.msgpack.encode(message))
        if int(now_s) not in lost_s:
            link.append((free_s := max(free_s, now_s) + size / bytes_per_s, message))
        return size

    endpoint, report = SimpleNamespace(send=send), ReplicaReport(State(), Role.LEADER, 1, None)
    for step in range(6000):
        now_s = step / 100
        if step % 20 == 0:
            window.send(endpoint, "b", Heartbeat(None, report, poll=step, notes=(("", bytes(beat_bytes)),)))
        if step % 100 == 0:
            send("b", ClockSample(now_s))
        while link and link[0][0] <= now_s:
            if isinstance(message := link.popleft()[1], Heartbeat):
                arrived.append((message.poll / 100, now_s))
            else:
                window.hear(endpoint, "b", ClockSample(message.asked_s, 0.0))
    return arrived


def test_no_outdated_beats_queue_up_on_a_narrow_link(monkeypatch):
    arrived = arrivals_s(monkeypatch, 50_000, 125_000)
    assert len(arrived) > 140 and max(came_s - made_s for made_s, came_s in arrived) < 1.1


@pytest.mark.parametrize(("beat_bytes", "bytes_per_s"), [(500, 125_000), (1 << 20, 10**7)])
def test_a_link_that_can_carry_every_beat_gets_every_beat(monkeypatch, beat_bytes, bytes_per_s):
    assert len(arrivals_s(monkeypatch, beat_bytes, bytes_per_s)) == 300


def test_beats_go_on_after_some_were_lost_with_their_connection(monkeypatch):
    assert any(
        20 <= made_s <= came_s < 20.5
        for made_s, came_s in arrivals_s(monkeypatch, 50_000, 10**7, range(9, 20))
    )


def test_replace_station_hears_a_station_whose_beats_have_long_gone_unanswered(tmp_path):
    window, report = BeatWindow(), ReplicaReport(State(), Role.LEADER, 1, None)
    beat = Heartbeat(None, report, hears=False, notes=(("note", bytes(beat_window.WINDOW_BYTES)),))

    async def survivor(cluster):
        handler = Handler(
            ClockSample,
            lambda peer, sample: window.hear(endpoint, peer, sample),
            lambda peer: endpoint.send(peer, ClockSample(time.monotonic())),
        )
        endpoint = Endpoint(cluster, "a", 1, {"station": handler})
        await endpoint.listen()
        for _ in range(3):
            window.send(endpoint, "b", beat)
        return endpoint

    with Ports() as ports, asyncio.Runner() as runner, ExitStack() as stack:
        stations = tuple(Station(name, str(ports.prefer("127.0.0.1"))) for name in "ab")
        cluster = Cluster("site", stations, gateways=1, keys=str(tmp_path))
        make_keys(tmp_path, cluster.addresses)
        endpoint = runner.run(survivor(cluster))
        stack.callback(lambda: runner.run(endpoint.close()))
        assert stack.enter_context(closing(Survivors(cluster, "b", 1, 20, runner))).hear() == {"a": beat}


def test_beats_to_a_peer_that_was_down_hold_up_none_on_its_new_connection():
    sent, window = [], BeatWindow()
    endpoint = SimpleNamespace(send=lambda peer, message: sent.append(message) or 1000)
    *lost, new = (Heartbeat(None, ReplicaReport(State(), Role.LEADER, 1, None), poll=n) for n in range(50))
    for beat in lost:
        window.send(endpoint, "b", beat)
    window.renew("b")
    window.send(endpoint, "b", new)
    assert lost[-1] not in sent and sent[-1] == new
