"""A host's or a gateway's clock counts the rounds of one log."""

import asyncio
import shutil

import pytest

from harness.launches import cluster_file
from harness.processes import oddspan, until
from harness.sites import random_site
from oddspan.gateway import Port
from oddspan.net.config import load_cluster
from oddspan.net.transport import Endpoint, Handler
from oddspan.protocol.messages import GatewayToStation, StationToGateway


@pytest.mark.parametrize("host", ["keeps running", "restarts"])
def test_a_new_log_begins_with_round_0_and_a_station_on_the_old_one_moves_no_clock(tmp_path, processes, host):
    site = random_site(tmp_path / "site", sensors=20, rounds=900)
    file = cluster_file(tmp_path, processes, site, 'speed = 120\nhosts.addresses = ["{}"]')
    cluster, running = load_cluster(file), {}
    url = cluster.stations[0].local_url

    def start(*names):
        for name in names:
            role = ("host", "--index", 0) if name == "host-0" else ("station", "--name", name)
            running[name] = processes.start(*role, "--cluster", file)

    def stop(*names):
        for name in names:
            running[name].terminate()
            assert running[name].wait(60) == 0

    def begin():
        assert oddspan("init", "--cluster", file, "--name", "a").returncode == 0
        start(*"abc")

    assert oddspan("keys", "--cluster", file).returncode == 0
    begin()
    start("host-0")
    old = len(processes.rounds(url, at_least=40))
    stop(*"abc", *["host-0"] * (host == "restarts"))
    for name in "abc":
        cluster.folder(name).rename(tmp_path / f"old-{name}")
    begin()
    start(*["host-0"] * (host == "restarts"))
    assert processes.rounds(url, at_least=1)[0]["status"] != "refused"

    until(lambda: all(processes.status(each.local_url).get("serving") for each in cluster.stations))
    stop("c")
    shutil.rmtree(cluster.folder("c"))
    (tmp_path / "old-c").rename(cluster.folder("c"))
    start("c")
    rounds = processes.rounds(url, at_least=old)
    assert sum(each["status"] == "refused" for each in rounds) < 5


@pytest.mark.parametrize(
    ("reply", "followed"),
    [
        (StationToGateway(4, leads=True, clock=0, log="new"), True),
        (StationToGateway(4, leads=True, clock=0, log="old", clock_id=7), True),
        (StationToGateway(1, clock=0, log="old", clock_id=7), False),
        (StationToGateway(1, clock=10**8, log="new"), False),
        (StationToGateway(1, clock=10**8, log="old"), False),
        (StationToGateway(None, clock=10**8, log="old"), False),
    ],
)
def test_a_gateway_forgets_its_clock_only_on_a_leader_s_word(tmp_path, processes, reply, followed):
    site = random_site(tmp_path / "site", sensors=8, rounds=1, round_seconds=1)
    file = cluster_file(tmp_path, processes, site, "gateways = 1")
    cluster = load_cluster(file)
    assert oddspan("keys", "--cluster", file).returncode == 0

    async def main():
        reports, name = asyncio.Queue(), cluster.peer_names[0]
        handlers = {"gateway": Handler(GatewayToStation, lambda _, report: reports.put_nowait(report))}
        a, b = (Endpoint(cluster, each, site.round_slots, handlers) for each in "ab")
        await a.listen(), await b.listen()
        async with Port(file) as port, asyncio.timeout(60):
            while not (a.is_up(name) and b.is_up(name)):
                await reports.get()
            a.send(name, StationToGateway(3, leads=True, clock=500 * site.round_slots, log="old"))
            rounds = port.rounds()
            first = number = await anext(rounds)
            b.send(name, reply)
            for _ in range(3):
                assert await port.hear(number) is None
                number = await anext(rounds)
            assert number < 100 if followed else first < number < 600
        await a.close(), await b.close()

    asyncio.run(main())
