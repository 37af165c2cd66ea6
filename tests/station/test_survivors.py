"""`replace-station` on the wire, beside a station that limits its beats."""

import asyncio
import time
from contextlib import closing
from itertools import count
from pathlib import Path

import pytest

from oddspan.api.holdings import Borrowing
from oddspan.cli.survivors import Survivors
from oddspan.launch.ports import Ports
from oddspan.log.messages import Chunk, ClockSample, Fetch, Heartbeat, Message
from oddspan.log.record import LogHead
from oddspan.log.replica import ReplicaReport, Role, State
from oddspan.net.config import Cluster, Station
from oddspan.net.keys import make_keys
from oddspan.net.transport import Endpoint, Handler
from oddspan.runtime.tasks import background
from oddspan.station.beat_window import WINDOW_BYTES, BeatWindow


def beat(hears):
    return Heartbeat(
        None, ReplicaReport(State(), Role.LEADER, 1, None), hears, notes=(("", bytes(WINDOW_BYTES)),)
    )


@pytest.fixture
def survivors(tmp_path):
    """Station a has sent b many beats that never arrived. It borrows a mesh before each answer."""
    window = BeatWindow()

    def take(peer, message):
        if isinstance(message, ClockSample):
            window.hear(endpoint, peer, message)
        else:
            endpoint.send(peer, Borrowing(0, {}))
            endpoint.send(peer, Chunk("log", message.after, ()))

    async def beats(endpoint):
        for number in count():
            window.send(endpoint, "b", beat(hears=number < 5))
            await asyncio.sleep(0.05 * (number > 2))

    async def start():
        def up(peer):
            endpoint.send(peer, ClockSample(time.monotonic()))

        endpoint = Endpoint(cluster, "a", 3000, {"station": Handler(Message | ClockSample, take, up)})
        await endpoint.listen()
        return endpoint, background(beats(endpoint))

    with Ports() as ports, asyncio.Runner() as runner:
        stations = tuple(Station(name, str(ports.prefer("127.0.0.1"))) for name in "ab")
        cluster = Cluster("site", stations, gateways=1, keys=str(tmp_path / "keys"))
        make_keys(Path(cluster.keys), cluster.addresses)
        endpoint, beating = runner.run(start())
        with closing(Survivors(cluster, "b", 3000, 20, runner)) as survivors:
            yield survivors
        beating.cancel()
        runner.run(endpoint.close())


def test_a_survivor_that_borrows_a_mesh_does_not_end_the_replacement_s_copy(survivors):
    assert survivors.hear() == {"a": beat(hears=False)}
    assert survivors.ask("a", Fetch(LogHead())) == Chunk("log", LogHead(), ())
