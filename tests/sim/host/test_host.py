"""Real hosts on real sockets, in one process, with a station that is only a port server."""

import asyncio
import random
import threading
import time
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import pytest
from msgspec import structs

from harness.downloads import Rig
from harness.sites import random_site
from oddspan.launch.ports import Ports
from oddspan.net.config import Cluster, Hosts, Station, host_index, host_name
from oddspan.net.keys import make_keys
from oddspan.net.transport import Endpoint, Handler
from oddspan.protocol.hostlink import HostToStation, StationToHost
from oddspan.protocol.wire import Finish
from oddspan.sim.border import Crossing
from oddspan.sim.host.announcing import announced
from oddspan.sim.host.host import LockstepHost
from oddspan.sim.host.paced import PacedHost
from oddspan.sim.local import play
from oddspan.sim.outputs import MeterTotals, merge
from oddspan.station.port_server import PortServer


@pytest.fixture
def cluster(tmp_path):
    with Ports() as ports:
        a, b, *hosts = (str(ports.prefer("127.0.0.1")) for _ in range(6))
        stations = Station("a", a), Station("b", b)
        cluster = Cluster("", stations, Hosts(tuple(hosts)), str(tmp_path / "keys"), str(tmp_path), seed=5)
        make_keys(Path(cluster.keys), cluster.addresses)
        yield cluster


def with_hosts(cluster, count, **changes):
    return structs.replace(cluster, hosts=Hosts(cluster.hosts.addresses[:count]), **changes)


class BareStation:
    def __init__(self, cluster, site, name="a", term=2):
        self.port_server, self.decisions, self.answers = PortServer(cluster, site), [], []
        self.health = {}
        """As the port server last had it, since it forgets a host that has left."""
        self.port_server.lead(term, 0)
        self.log = Rig()
        if not cluster.lockstep:
            self.log.place(site)
            self.log.stop_host()
            self.port_server.placer = self.log.placers[self.log.stations.leader()]
        handler = Handler(
            HostToStation, self.receive, down=lambda peer: self.port_server.peer_down(host_index(peer))
        )
        self.endpoint = Endpoint(cluster, name, site.round_slots, {"host": handler})

    def receive(self, peer, report):
        self.answers += report.told
        self.port_server.receive(host_index(peer), report, time.monotonic())
        self.log.exchange()
        self.health |= self.port_server.peers.health
        self.port_server.medians.tend(lambda batch: True)
        replies, decisions = self.port_server.drain(time.monotonic())
        self.decisions += decisions
        for host, reply in replies:
            self.endpoint.send(host_name(host), reply)


@asynccontextmanager
async def port_server_of(*args, **options):
    port_server = BareStation(*args, **options)
    try:
        await port_server.endpoint.listen()
        yield port_server
    finally:
        await port_server.endpoint.close()


def serve(cluster, site, index):
    folder = cluster.folder(host_name(index))
    folder.mkdir(exist_ok=True)
    return (LockstepHost if cluster.lockstep else PacedHost)(cluster, site, index, folder).serve()


@asynccontextmanager
async def serving(*args):
    async with asyncio.TaskGroup() as group:
        task = group.create_task(serve(*args))
        yield
        task.cancel()


async def until(condition):
    async with asyncio.timeout(120):
        while not condition():
            await asyncio.sleep(0.01)


def test_a_host_is_connected_while_it_gets_ready_and_then_makes_way_for_itself(tmp_path, cluster):
    site, seen = random_site(tmp_path / "site", "star", 8), threading.Event()
    cluster = with_hosts(cluster, 1, site=str(site.folder))

    async def main():
        async with port_server_of(cluster, site) as station:
            preparing = asyncio.create_task(announced(cluster, 0, lambda: seen.wait(120)))
            await until(lambda: station.endpoint.is_up(host_name(0)))
            seen.set()
            assert await preparing
            async with serving(cluster, site, 0):
                await until(lambda: station.port_server.peers.running)
            assert not station.endpoint.troubles()

    asyncio.run(main())


def test_four_hosts_in_lockstep_give_the_verdicts_meters_and_trace_of_one_process(tmp_path, cluster):
    events = [(1, 0.5, "sensor_off", 40), (2, 1, "gateway_off", "G1"), (4, 9, "gateway_on", "G1")]
    site = random_site(tmp_path / "site", sensors=120, gateways=2, rounds=7, events=events, loss=0.1)
    cluster = structs.replace(cluster, lockstep=True, trace=True)

    async def main():
        async with port_server_of(cluster, site) as port_server, asyncio.timeout(120):
            await asyncio.gather(*(serve(cluster, site, index) for index in range(4)))
            return port_server

    port_server, alone = asyncio.run(main()), play(site, seed=5, trace=True)
    whole = merge([MeterTotals.load(cluster.folder(host_name(index))) for index in range(4)])
    assert port_server.decisions == alone.decisions
    assert (whole.airtime, whole.total_uc.tolist()) == (alone.meters.airtime, alone.meters.total_uc.tolist())
    assert all(whole.trace(round).tolist() == alone.meters.trace(round).tolist() for round in range(7))
    assert sum(health.sensors for health in port_server.health.values()) == 120


def test_a_host_keeps_a_reboot_out_of_the_charge_that_it_reports(tmp_path, cluster):
    """A dead link makes its scan long enough to stand out."""
    events = [(31, 1, "sensor_off", 3), (32, 10, "sensor_on", 3)]
    events += [(32, 10, "link_loss", 3, None, 1), (36, 10, "link_loss", 3, None, 0)]
    site = random_site(tmp_path / "site", "star", 20, rounds=40, events=events, loss=0)
    cluster = structs.replace(with_hosts(cluster, 1), lockstep=True)

    async def main():
        async with port_server_of(cluster, site) as port_server, asyncio.timeout(120):
            await serve(cluster, site, 0)
            return port_server.health[0]

    health, meters = asyncio.run(main()), MeterTotals.load(cluster.folder(host_name(0)))
    *others_uc, rebooted_uc = sorted(meters.total_uc / meters.rounds)
    assert max(each.radio_uc + each.rest_uc for each in health.worst) < 1.1 * others_uc[-1] < rebooted_uc / 3


def test_hosts_that_cannot_keep_up_with_the_speed_lose_nothing_and_stop_with_the_readings(tmp_path, cluster):
    site = random_site(tmp_path / "site", sensors=120, gateways=2, rounds=8, loss=0)
    cluster = with_hosts(cluster, 3, speed=10_000)

    async def main():
        async with (
            port_server_of(cluster, site) as port_server,
            serving(cluster, site, 0),
            serving(cluster, site, 1),
        ):
            async with serving(cluster, site, 2):
                await until(lambda: len(port_server.decisions) >= 8)
                await asyncio.sleep(1.5)
            return port_server.decisions

    assert [(each.round, each.status) for each in asyncio.run(main())] == [(r, "complete") for r in range(8)]


@pytest.mark.parametrize("disk", ["kept", "corrupt"])
def test_a_host_that_dies_costs_its_own_sensors_until_it_is_back(tmp_path, cluster, disk):
    site = random_site(tmp_path / "site", "star", 20, gateways=2, rounds=3000, loss=0)
    cluster = with_hosts(cluster, 2, speed=300)

    async def main():
        async with port_server_of(cluster, site) as port_server, serving(cluster, site, 0):

            def covered(count):
                return lambda: [each.covered for each in port_server.decisions[-3:]] == [count] * 3

            async with serving(cluster, site, 1):
                await until(covered(20))
            await until(covered(10))
            if disk == "corrupt":
                (cluster.folder("host-1") / "checkpoint").write_bytes(b"rubbish")
            async with serving(cluster, site, 1):
                await until(covered(20))
            return port_server.decisions

    decisions = asyncio.run(main())
    assert [each.round for each in decisions] == list(range(len(decisions)))
    assert min(each.covered for each in decisions) == 10


def test_a_restarted_cluster_plays_no_round_again_and_a_host_far_behind_jumps(tmp_path, cluster):
    site = random_site(tmp_path / "site", "star", 10, rounds=3000, loss=0)
    cluster = with_hosts(cluster, 1, speed=300)

    async def main():
        async with port_server_of(cluster, site) as before, serving(cluster, site, 0):
            await until(lambda: len(before.decisions) >= 3)
        async with port_server_of(cluster, site) as after, serving(cluster, site, 0):
            await until(lambda: after.answers)
            assert after.answers[0].round > before.answers[-1].round
            after.port_server.log_view = after.port_server.log_view._replace(saved=2000)
            after.port_server.lead(3, 2000)
            await until(lambda: after.answers[-1].round >= 2000)
            assert len({answer.round for answer in after.answers}) < 900

    asyncio.run(main())


def test_a_host_that_is_stopped_amid_its_answers_stays_until_the_round_has_its_verdict(tmp_path, cluster):
    site = random_site(tmp_path / "site", sensors=120, gateways=2, rounds=100, loss=0)
    cluster = with_hosts(cluster, 1, speed=10)

    async def main():
        async with port_server_of(cluster, site) as station:
            host, receive = asyncio.create_task(serve(cluster, site, 0)), station.port_server.receive

            def stopping(peer, report, now_s):
                if report.told and not host.cancelling():
                    host.cancel()
                return receive(peer, report, now_s)

            station.port_server.receive = stopping
            await until(host.done)
            return station.decisions

    assert [each.status for each in asyncio.run(main())][:1] == ["complete"]


def test_the_lower_term_takes_the_round_over_when_the_higher_one_goes(tmp_path, cluster):
    site = random_site(tmp_path / "site", "star", 10, rounds=3000, loss=0)
    cluster = with_hosts(cluster, 1, speed=100)

    async def main():
        async with port_server_of(cluster, site, "b", term=1) as lower, serving(cluster, site, 0):
            async with port_server_of(cluster, site, "a", term=5) as higher:
                await until(lambda: len(higher.decisions) >= 3)
            count = len(lower.decisions)
            await until(lambda: len(lower.decisions) >= count + 3)
            return lower.decisions[count:]

    assert {each.status for each in asyncio.run(main())} == {"complete"}


def test_garbage_on_a_hosts_port_and_nonsense_from_its_peers_stop_nothing(tmp_path, cluster):
    site = random_site(tmp_path / "site", "chain", 12, gateways=2, rounds=3000, loss=0)
    cluster, rng = with_hosts(cluster, 2, speed=300), random.Random(1)
    nonsense = [
        Crossing(5, frames=[(7, 99, 3, 4, b"", True, 0.0)]),
        Crossing(5, frames=[(7, 0, 3, 4, bytes(111), True, 0.0)]),
        Crossing(5, frames=[(7, 0, 3, 4, b"", True, float("nan"))]),
        Crossing(-1),
        Crossing(2**61, 2**61, 2**61, [(2**61, 0, 10**9, -7, b"", True, 0.0)], [(2**61, -1, 0.0)]),
        StationToHost(9),
        "text",
    ]

    async def main():
        async with port_server_of(cluster, site) as port_server, serving(cluster, site, 1):
            peer = Endpoint(cluster, "host-0", site.round_slots, {"host": Handler(object, lambda *_: None)})
            peer.dial("host-1")
            for message in nonsense:
                await until(lambda: peer.is_up("host-1"))
                peer.send("host-1", message)
                port_server.endpoint.send("host-1", StationToHost(9, [(77, 0, Finish(0, 9, b""))]))
                _, writer = await asyncio.open_connection(*cluster.addresses["host-1"])
                writer.write(rng.randbytes(rng.randrange(1, 5000)))
                writer.close()
                with suppress(OSError):
                    await writer.wait_closed()
                await asyncio.sleep(0.1)
            await peer.close()
            async with serving(cluster, site, 0):
                await until(lambda: port_server.decisions and port_server.decisions[-1].covered == 12)

    asyncio.run(main())
