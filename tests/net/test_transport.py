import asyncio
import datetime
import random
import shutil
import socket
import stat
import time
from contextlib import AsyncExitStack, ExitStack, suppress
from pathlib import Path
from types import SimpleNamespace

import pytest
from cryptography import x509
from msgspec import Struct, structs

from oddspan.errors import UserError
from oddspan.launch.ports import Ports
from oddspan.net import tls, transport
from oddspan.net.config import Cluster, Hosts, Station
from oddspan.net.keys import make_keys, tls_context
from oddspan.net.transport import Endpoint, Handler


class Note(Struct, tag=True):
    body: bytes


@pytest.fixture
def cluster(tmp_path):
    with Ports() as ports:
        a, b, host = (str(ports.prefer("127.0.0.1")) for _ in range(3))
        cluster = Cluster(
            "site", (Station("a", a), Station("b", b)), Hosts((host,)), keys=str(tmp_path / "keys")
        )
        make_keys(Path(cluster.keys), cluster.addresses)
        yield cluster


class Process:
    """An endpoint that records what happens to it."""

    def __init__(self, cluster, name, site="site"):
        self.events = []
        handler = Handler(
            Note,
            lambda peer, note: self.events.append((peer, note.body)),
            lambda peer: self.events.append((peer, "up")),
            lambda peer: self.events.append((peer, "down")),
        )
        self.endpoint = Endpoint(cluster, name, site, dict.fromkeys(("station", "host", "gateway"), handler))


def play(scenario):
    """Run `scenario(start)`. It fails if any callback raises, or if a task outlives the endpoints."""

    async def main():
        raised = []
        asyncio.get_running_loop().set_exception_handler(lambda loop, context: raised.append(context))
        async with AsyncExitStack() as stack, asyncio.timeout(60):

            async def start(cluster, name, dial=None, **options):
                process = Process(cluster, name, **options)
                stack.push_async_callback(process.endpoint.close)
                if dial:
                    process.endpoint.dial(dial)
                else:
                    await process.endpoint.listen()
                return process

            await scenario(start)
        assert not raised
        await until(lambda: len(asyncio.all_tasks()) == 1)

    asyncio.run(main())


async def until(condition):
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.01)


async def hung_up_after(data, address, **options):
    """Send `data`, and return what came back before the other side hung up."""
    received = b""
    with suppress(OSError):
        reader, writer = await asyncio.open_connection(*address, **options)
        writer.write(data)
        try:
            while chunk := await reader.read(4096):
                received += chunk
        finally:
            writer.transport.abort()
    return received


def test_a_peer_that_is_always_refused_dials_ever_slower_and_is_logged_once(cluster, caplog):
    async def scenario(start):
        station, times_s = await start(cluster, "a"), []
        host = await start(cluster, "host-0", dial="a")
        for count in range(1, 11):
            await until(lambda count=count: station.events.count(("host-0", "up")) == count)
            times_s.append(asyncio.get_running_loop().time())
            station.endpoint.refuse("host-0", "is wrong")
        assert times_s[-1] - times_s[-2] >= transport.REDIAL_S[1] / 2 - 0.02
        assert caplog.text.count("host-0 is wrong") == 1
        assert station.endpoint.troubles() == ["host-0 is wrong"]
        await until(lambda: not station.endpoint.troubles())
        assert host.endpoint.is_up("a")

    play(scenario)


def test_processes_whose_files_list_other_stations_work_together(cluster):
    async def scenario(start):
        station = await start(cluster, "a")
        await start(
            structs.replace(cluster, stations=(*cluster.stations, Station("c", "h:1"))), "host-0", "a"
        )
        await until(lambda: station.endpoint.is_up("host-0"))

    play(scenario)


def test_a_peer_of_protocol_3_is_greeted_with_the_digest_that_it_expects(cluster):
    cluster = structs.replace(cluster, hosts=Hosts(()), gateways=1)
    digest = bytes.fromhex("9d749e725dcf113e73eca4433e1e78f1edc2ad67b8172d0cb416cef6f8c354be")
    greeting = b"oddspan:\0\3" + digest + bytes(8)
    context = tls_context(Path(cluster.keys), "b", server=False)

    async def scenario(start):
        station = await start(cluster, "a", site=3000)
        reader, writer = await asyncio.open_connection(*cluster.addresses["a"], ssl=context)
        assert writer.get_extra_info("ssl_object").selected_alpn_protocol()
        writer.write(len(greeting).to_bytes(4) + greeting)
        assert digest in await reader.readexactly(4 + len(greeting))
        await until(lambda: ("b", "up") in station.events)
        writer.transport.abort()

    play(scenario)


def test_two_programs_under_one_name_are_a_trouble_until_one_ends(cluster):
    async def scenario(start):
        station = await start(cluster, "a")
        one, _ = [await start(cluster, "host-0", dial="a") for _ in range(2)]
        assert "host-0 connects twice" in await first(station.endpoint.troubles)
        await one.endpoint.close()
        await until(lambda: not station.endpoint.troubles())
        assert station.endpoint.is_up("host-0")

    async def first(troubles):
        await until(troubles)
        return troubles()[0]

    play(scenario)


def test_the_first_of_two_programs_under_one_name_keeps_its_connection(cluster):
    async def scenario(start):
        station = await start(cluster, "a")
        first = await start(cluster, "host-0", dial="a")
        await until(lambda: station.events and first.events)
        second = await start(cluster, "host-0", dial="a")
        await until(station.endpoint.troubles)
        second.endpoint.send("a", Note(b"second"))
        first.endpoint.send("a", Note(b"first"))
        await until(lambda: len(station.events) > 1)
        assert [event for _, event in station.events] == ["up", b"first"]

    play(scenario)


def test_messages_arrive_whole_and_in_order_even_if_the_dialler_starts_first(cluster):
    bodies = [random.Random(size).randbytes(size) for size in (0, 1, 70_000, 3_000_000, *range(200))]

    async def scenario(start):
        host = await start(cluster, "host-0", dial="a")
        await asyncio.sleep(0.1)
        station = await start(cluster, "a")
        await until(lambda: host.endpoint.is_up("a"))
        for body in bodies:
            host.endpoint.send("a", Note(body))
        await host.endpoint.close()
        await until(lambda: ("host-0", "down") in station.events)
        assert [event for _, event in station.events] == ["up", *bodies, "down"]

    play(scenario)


def deaf(connection):
    return SimpleNamespace(data_received=lambda data: None, connection_lost=connection.connection_lost)


def test_a_silent_connection_is_dropped_on_both_sides_and_dialled_again(cluster, monkeypatch):
    monkeypatch.setattr(transport, "BEAT_S", 0.05)

    async def scenario(start):
        b = await start(cluster, "b")
        a = await start(cluster, "a", dial="b")
        await until(lambda: a.events and b.events)
        await asyncio.sleep(10 * transport.BEAT_S)
        assert (a.events, b.events) == ([("b", "up")], [("a", "up")])
        for process in (a, b):
            (connection,) = process.endpoint._connections
            monkeypatch.setattr(connection.transport, "_receiver", deaf(connection))
        await until(lambda: len(a.events) == len(b.events) == 3)
        for process in (a, b):
            assert [event for _, event in process.events] == ["up", "down", "up"]

    play(scenario)


@pytest.mark.parametrize(("name", "stretch"), [("a", 1), ("host-0", 4)])
def test_heartbeats_go_only_where_nothing_else_is_said(cluster, monkeypatch, name, stretch):
    monkeypatch.setattr(transport, "BEAT_S", 3600)
    monkeypatch.setattr(transport, "HOSTS_PER_S", 1 / 4)
    monkeypatch.setattr(
        transport, "is_crowded", lambda cluster: False
    )  # Or its one host would be a sentinel.

    async def scenario(start):
        b = await start(cluster, "b")
        a = await start(cluster, name, dial="b")
        await until(lambda: a.events and b.events)
        (connection,), written = a.endpoint._connections, []
        monkeypatch.setattr(connection.transport, "write", written.append)
        for _ in range(2):
            a.endpoint.send("b", Note(b"report"))
            for _ in range(stretch * transport.TICKS_A_BEAT):
                connection.tick()
        assert len(written) == 2
        connection.tick()
        assert written[2:] == [bytes(4)]
        connection.transport.abort()

    play(scenario)


def test_a_restarted_peer_replaces_its_half_open_connection(cluster):
    async def scenario(start):
        station = await start(cluster, "a")
        old = await start(cluster, "host-0", dial="a")
        await until(lambda: old.events)
        for task in old.endpoint._tasks:
            task.cancel()
        new = await start(cluster, "host-0", dial="a")
        await until(lambda: new.events)
        new.endpoint.send("a", Note(b"new"))
        await until(lambda: len(station.events) == 4)
        assert [event for _, event in station.events] == ["up", "down", "up", b"new"]
        assert not station.endpoint.troubles()

    play(scenario)


def test_a_peer_that_never_reads_is_dropped_before_it_fills_memory(cluster, monkeypatch):
    monkeypatch.setattr(transport, "MAX_QUEUED_BYTES", 1 << 20)

    async def scenario(start):
        station = await start(cluster, "a")
        await start(cluster, "host-0", dial="a")
        await until(lambda: station.events)
        for _ in range(200):
            station.endpoint.send("host-0", Note(bytes(1 << 18)))
        await asyncio.sleep(0.01)
        assert station.events[:2] == [("host-0", "up"), ("host-0", "down")]

    play(scenario)


@pytest.mark.parametrize("trusts_us", [False, True])
def test_a_peer_with_another_clusters_key_is_refused(cluster, tmp_path, trusts_us):
    make_keys(tmp_path / "other", ["host-0"])
    if trusts_us:
        shutil.copy(Path(cluster.keys, "authority.crt"), tmp_path / "other" / "host-0")

    async def scenario(start):
        station = await start(cluster, "a")
        greeting = transport._framed(station.endpoint._admission.greeting("b") + station.endpoint._start)
        stranger = tls_context(tmp_path / "other", "host-0", server=False)
        assert await hung_up_after(greeting, cluster.addresses["a"], ssl=stranger) == b""
        assert station.events == []

    play(scenario)


def test_a_peer_with_another_site_is_refused_and_told_why(cluster, caplog):
    async def scenario(start):
        station = await start(cluster, "a")
        host = await start(cluster, "host-0", dial="a", site="another")
        await until(lambda: "a has another length of round" in caplog.text)
        assert station.events == host.events == []

    play(scenario)


def test_a_process_cannot_answer_under_anothers_name(cluster, caplog):
    a, b = cluster.stations
    swapped = structs.replace(cluster, stations=(Station("a", b.address), Station("b", a.address)))

    async def scenario(start):
        await start(cluster, "b")
        host = await start(swapped, "host-0", dial="a")
        await until(lambda: "b answers at the address of a" in caplog.text)
        assert host.events == []

    play(scenario)


def test_damaged_messages_from_a_peer_with_the_key_end_only_that_connection(cluster):
    rng = random.Random(1)
    damaged = [
        b"\xff" * 8,
        transport._framed(b"\x81\xa1x" + b"\x91" * 100_000),
        transport._framed(b"\xa2\xff\xfe"),
    ]
    damaged += [transport._framed(rng.randbytes(rng.randrange(1, 60))) for _ in range(40)]

    async def scenario(start):
        station = await start(cluster, "a")
        other = await start(cluster, "b", dial="a")
        await until(lambda: other.events)
        greeting = transport._framed(station.endpoint._admission.greeting("b") + station.endpoint._start)
        own = tls_context(Path(cluster.keys), "host-0", server=False)
        for data in damaged:
            await hung_up_after(greeting + data, cluster.addresses["a"], ssl=own)
        other.endpoint.send("a", Note(b"still here"))
        await until(lambda: ("b", b"still here") in station.events)
        assert [event for peer, event in station.events if peer == "host-0"] == ["up", "down"] * len(damaged)
        assert other.events == [("a", "up")]

    play(scenario)


def test_keys_are_private_kept_and_valid_whatever_the_clock_says(cluster):
    keys = Path(cluster.keys)
    identity = (keys / "a" / "identity.pem").read_bytes()
    assert make_keys(keys, ["a", "host-1"]) == ["host-1"]
    assert (keys / "a" / "identity.pem").read_bytes() == identity
    assert not (keys / "host-1" / "token").exists()
    for path in (keys, *keys.rglob("*")):
        assert path.suffix == ".crt" or not stat.S_IMODE(path.stat().st_mode) & 0o077, path
    for pem in (identity, (keys / "authority.crt").read_bytes()):
        certificate = x509.load_pem_x509_certificate(pem)
        assert certificate.not_valid_before_utc == datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)
        assert certificate.not_valid_after_utc.year == 9999


def test_no_second_authority_is_made_among_keys_that_were_handed_out(cluster):
    Path(cluster.keys, "authority.key").unlink()
    with pytest.raises(UserError, match=r"authority\.key"):
        make_keys(Path(cluster.keys), ["host-1"])


def test_two_launchers_never_hold_the_same_port():
    with Ports() as first, Ports() as second:
        address = first.prefer("127.0.0.1")
        assert second.prefer(*address) != address
        with pytest.raises(UserError, match="already in use"):
            second.take(address)


def test_a_station_keeps_the_beat_of_a_gateway_that_knows_of_more_gateways(cluster, monkeypatch):
    monkeypatch.setattr(transport, "GREETINGS_PER_S", 10**6)
    few, many = (structs.replace(cluster, hosts=Hosts(()), gateways=count) for count in (250, 251))
    make_keys(Path(cluster.keys), ["gateway_1"])

    async def scenario(start):
        station = await start(few, "a")
        gateway = await start(many, "gateway_1", dial="a")
        await until(lambda: station.events and gateway.events)
        beats = [each._beat_ticks for end in (station, gateway) for each in end.endpoint._connections]
        assert beats == [transport.QUIET_BEATS * transport.TICKS_A_BEAT] * 2

    play(scenario)


def test_a_crowd_of_handshakes_holds_up_the_event_loop_for_only_a_turn(cluster, monkeypatch):
    """Each is made to take a turn's time, so the loop must go round between any two."""
    shake, laps, shaken_in = tls.Stream._shake, [0], []
    crowd = structs.replace(cluster, hosts=Hosts(()), gateways=1000)

    def slow(stream, deadline):
        shaken_in.append(laps[0])
        time.sleep(tls.TURN_S)
        shake(stream, deadline)

    monkeypatch.setattr(tls.Stream, "_shake", slow)

    async def scenario(start):
        await start(crowd, "a")
        with ExitStack() as stack:
            for _ in range(20):
                stack.enter_context(socket.create_connection(cluster.addresses["a"])).sendall(b"\x16")
            while len(shaken_in) < 20:
                laps[0] += 1
                await asyncio.sleep(0)
        assert len(set(shaken_in)) == len(shaken_in)

    play(scenario)


def test_a_message_that_is_too_long_costs_its_connection_and_not_its_sender(cluster, monkeypatch):
    """As a vast site's tables are, for a peer whose folder has others."""
    monkeypatch.setattr(transport, "MAX_MESSAGE_BYTES", 1000)

    async def scenario(start):
        station = await start(cluster, "a")
        await start(cluster, "host-0", dial="a")
        await until(lambda: station.events)
        station.endpoint.send("host-0", Note(bytes(1000)))
        await until(lambda: ("host-0", "down") in station.events)
        assert "host-0 cannot be sent" in station.endpoint.troubles()[0]

    play(scenario)


@pytest.mark.skipif(not hasattr(socket, "TCP_KEEPIDLE"), reason="this system's probes cannot be timed")
def test_the_kernel_probes_a_quiet_host_s_connection_long_before_its_next_beat(cluster):
    """One machine cannot lose a connection as a loss of power does, without a word."""
    spare = tuple(f"127.0.0.2:{port}" for port in range(1, 300))
    crowd = structs.replace(cluster, hosts=Hosts(cluster.hosts.addresses + spare))

    async def scenario(start):
        await start(crowd, "a")
        host = (await start(crowd, "host-0", dial="a")).endpoint
        await until(lambda: host.is_up("a"))
        connection = host._up["a"].transport.socket
        assert connection.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
        assert connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) <= 5
        assert connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL) <= 5

    play(scenario)


def test_a_long_message_of_a_crowd_waits_for_one_batch_at_most(cluster):
    """A deposit took seven, as each moved only what the kernel's buffers held."""
    spare = tuple(f"127.0.0.2:{port}" for port in range(1, 300))
    crowd, long = structs.replace(cluster, hosts=Hosts(cluster.hosts.addresses + spare)), bytes(20 << 20)

    async def scenario(start):
        station, host = await start(crowd, "a"), await start(crowd, "host-0", dial="a")
        await until(lambda: host.events and station.events)
        batches = station.endpoint._crowd
        batches.batch_s = 3600  # From the next on.
        host.endpoint.send("a", Note(long))
        await until(lambda: ("host-0", long) in station.events)
        assert station.endpoint._up["host-0"].transport.socket in batches.selector.get_map()
        station.endpoint.send("host-0", Note(long))
        await until(lambda: ("a", long) in host.events)

    play(scenario)
