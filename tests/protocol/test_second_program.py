"""Of two programs for one gateway, one ends. Otherwise it could win the place at a station that restarts."""

import asyncio
import threading
from contextlib import AsyncExitStack
from pathlib import Path

import pytest

from harness.sites import random_site
from oddspan.errors import UserError
from oddspan.gateway import Port
from oddspan.launch.ports import Ports
from oddspan.net import transport
from oddspan.net.config import load_cluster
from oddspan.net.keys import make_keys
from oddspan.net.transport import Endpoint, Handler
from oddspan.protocol.messages import GatewayToStation
from oddspan.runtime.tasks import started


async def until(condition):
    while not condition():
        await asyncio.sleep(0.01)


@pytest.mark.parametrize(
    ("stations", "of_first", "of_second"),
    [("abc", "abc", ""), ("abc", "a", ""), ("abc", "bc", "a"), ("ab", "a", "b")],
)
def test_a_program_ends_if_most_stations_that_it_reaches_have_another(
    tmp_path, monkeypatch, stations, of_first, of_second
):
    """`of_second` are the stations that the second program has reached before the first."""
    slots = random_site(tmp_path / "site", "star", 8).round_slots

    barred, reach = set(), transport._reach

    async def reach_unless_barred(address, quiet):
        if (threading.current_thread(), address) in barred:
            raise ConnectionRefusedError
        return await reach(address, quiet)

    monkeypatch.setattr(transport, "_reach", reach_unless_barred)

    async def program(stack, file):
        port = await stack.enter_async_context(Port(file))
        task = started(anext(port.rounds()))
        stack.callback(task.cancel)
        return port, task

    async def main(file):
        cluster, ends = load_cluster(file), {}
        make_keys(Path(cluster.keys), cluster.members)
        async with asyncio.timeout(30), AsyncExitStack() as stack:

            async def listen(names):
                for name in names:
                    handler = Handler(GatewayToStation, lambda peer, report: None)
                    ends[name] = Endpoint(cluster, name, slots, {"gateway": handler})
                    stack.push_async_callback(ends[name].close)
                    await ends[name].listen()
                await until(lambda: all(each.is_up(cluster.peer_name(0)) for each in ends.values()))

            port, first = await program(stack, file)
            await listen(of_first)
            endpoint = port._uplink._endpoint
            await until(lambda: all(map(endpoint.is_up, of_first)))
            barred.update((port._uplink._thread, cluster.addresses[name]) for name in of_second)
            _, second = await program(stack, file)
            await listen(of_second)
            barred.clear()
            with pytest.raises(UserError, match="is served by another program already"):
                await second
            await until(lambda: all(map(endpoint.is_up, ends)))
            assert not first.done()

    with Ports() as ports:
        listed = ", ".join(
            f'{{name = "{name}", address = "{ports.prefer("127.0.0.1")}"}}' for name in stations
        )
        (file := tmp_path / "cluster.toml").write_text(f'site = "site"\ngateways = 1\nstations = [{listed}]')
        asyncio.run(main(file))
