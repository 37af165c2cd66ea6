import os
import random
import signal
import socket
import ssl
from contextlib import suppress
from pathlib import Path

import httpx
import pytest

from harness.processes import assert_exact, assert_refused, gone, kill, oddspan, until
from harness.sites import random_site
from oddspan.net.config import Address
from oddspan.net.keys import make_keys, tls_context

FAST = ("--speed", 60)


@pytest.fixture
def site(tmp_path):
    return random_site(tmp_path / "site", sensors=20, rounds=900)


def test_saving_goes_on_without_the_leader_and_its_argv_brings_it_back(site, tmp_path, processes):
    launcher, cluster = processes.up(site, tmp_path / "data", *FAST)
    assert [process["role"] for process in cluster.values()] == ["station"] * 3 + ["host"]
    leader = cluster[until(lambda: processes.status(cluster["a"]["url"])["leader"])]
    survivors = [process for process in cluster.values() if process["url"] and process is not leader]
    before = processes.rounds(leader["url"], at_least=3)

    kill(leader)
    lost_at = len(processes.rounds(survivors[0]["url"]))
    after = processes.rounds(survivors[0]["url"], at_least=lost_at + 6)
    assert after[: len(before)] == before
    assert after[-1]["status"] == "complete"
    assert sorted(processes.status(survivors[0]["url"])["pair"]) == [process["name"] for process in survivors]
    assert f"station {leader['name']} was killed" in processes.log.read_text()

    processes.spawn(leader["argv"])
    again = processes.rounds(leader["url"], at_least=len(after) + 1)
    assert again[: len(after)] == after
    assert_exact(site, again)

    os.killpg(launcher.pid, signal.SIGINT)
    assert launcher.wait(60) == 0
    assert all(gone(process["pid"]) for process in cluster.values())
    assert not (tmp_path / "data" / "cluster.json").exists()
    assert "Traceback" not in "".join(log.read_text() for log in tmp_path.glob("data/logs/*"))


def test_without_a_spare_rounds_wait_as_pending_and_are_saved_when_the_partner_returns(
    site, tmp_path, processes
):
    _, cluster = processes.up(site, tmp_path / "data", "--no-spare", *FAST)
    assert list(cluster) == ["a", "b", "host-0"]
    url = cluster["b"]["url"]
    processes.rounds(url, at_least=2)

    kill(cluster["a"])
    until(lambda: not (status := processes.status(url))["saving"] and status["pending"] >= 4)
    saved, pending = processes.rounds(url), processes.http.get(f"{url}/api/pending").json()
    assert pending[-1]["status"] == "complete"
    assert pending[0]["round"] >= len(saved)
    assert processes.status(url)["awaiting"] == ["a"]

    processes.spawn(cluster["a"]["argv"])
    rounds = processes.rounds(cluster["a"]["url"], at_least=pending[-1]["round"] + 1)
    assert rounds[: len(saved)] == saved
    assert rounds[pending[-1]["round"]]["channels"] == pending[-1]["channels"]
    assert_exact(site, rounds)


def test_a_paused_leader_is_replaced_and_catches_up_when_it_wakes(site, tmp_path, processes):
    _, cluster = processes.up(site, tmp_path / "data", *FAST)
    leader = cluster[until(lambda: processes.status(cluster["a"]["url"])["leader"])]
    other = next(process["url"] for process in cluster.values() if process is not leader)
    paused_at = len(processes.rounds(other, at_least=2))
    os.kill(leader["pid"], signal.SIGSTOP)
    until(lambda: f"{leader['name']} is silent" in Path(cluster["host-0"]["log"]).read_text())
    meanwhile = processes.rounds(other, at_least=paused_at + 6)
    os.kill(leader["pid"], signal.SIGCONT)
    rounds = processes.rounds(leader["url"], at_least=len(meanwhile) + 2)
    assert rounds[: len(meanwhile)] == meanwhile
    assert_exact(site, rounds)


def test_up_carries_on_from_its_folder_and_keeps_it_to_one_launcher_and_one_site(site, tmp_path, processes):
    data = tmp_path / "data"
    launcher, cluster = processes.up(site, data, "--no-spare", *FAST)
    assert_refused(oddspan("up", site.folder, "--data", data), "in use by another oddspan process")
    before = processes.rounds(cluster["a"]["url"], at_least=3)
    launcher.kill()
    until(lambda: all(gone(process["pid"]) for process in cluster.values()))

    other = random_site(tmp_path / "other", sensors=21)
    for table in other.folder.glob("*.csv"):
        table.write_text(table.read_text().replace("S", "T"))
    assert_refused(oddspan("up", other.folder, "--data", data), "another site")
    assert_refused(oddspan("up", site.folder, "--data", data, "--hosts", 2), "made with --hosts 1")

    launcher, cluster = processes.up(site, data, *FAST)
    assert list(cluster) == ["a", "b", "host-0"]
    url = cluster["b"]["url"]
    restarted_at = len(processes.rounds(url))
    until(lambda: any(each["status"] == "complete" for each in processes.rounds(url)[restarted_at + 1 :]))
    rounds = processes.rounds(url)
    assert rounds[: len(before)] == before
    assert_exact(site, rounds)
    launcher.terminate()
    assert launcher.wait(60) == 0


def test_strangers_and_random_bytes_disturb_nothing_and_serving_outlasts_the_readings(tmp_path, processes):
    site = random_site(tmp_path / "site", sensors=20, rounds=8)
    _, cluster = processes.up(site, tmp_path / "data", "--no-spare", "--hosts", 2, *FAST)
    keyless = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    keyless.check_hostname, keyless.verify_mode = False, ssl.CERT_NONE
    rng = random.Random(2)
    for process in cluster.values():
        address = Address.parse(process["address"])
        assert address.loopback
        for start in (b"", b"\x16\x03\x01\x02\x00\x01", b"GET / HTTP/1.1\r\n\r\n") * 5:
            with until(lambda address=address: connected(address)) as plain, suppress(ConnectionError):
                plain.sendall(start + rng.randbytes(rng.randrange(5000)))
        heard = b""
        with suppress(ssl.SSLError, ConnectionError), keyless.wrap_socket(connected(address)) as stranger:
            heard = stranger.recv(1)
        assert heard == b""

    rounds = processes.rounds(cluster["b"]["url"], at_least=8)
    assert [each["status"] for each in rounds] == ["complete"] * 8
    assert_exact(site, rounds)
    assert "Traceback" not in "".join(log.read_text() for log in tmp_path.glob("data/logs/*"))
    assert processes.rounds(cluster["a"]["url"], at_least=8) == rounds
    assert not any(gone(process["pid"]) for process in cluster.values())


def connected(address):
    with suppress(ConnectionRefusedError):
        return socket.create_connection(address, timeout=60)


def test_a_port_that_is_taken_is_refused_before_anything_is_made(site, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        done = oddspan("up", site.folder, "--data", tmp_path / "data", "--port", port)
    assert_refused(done, f"cannot listen on 127.0.0.1:{port}")
    assert os.listdir(tmp_path / "data") == []


def test_https_is_served_with_the_certificate_that_is_given(site, tmp_path, processes):
    make_keys(tmp_path / "https", ["localhost"])
    pem = tmp_path / "https" / "localhost" / "identity.pem"
    options = ("--no-spare", "--certificate", pem, "--private-key", pem, *FAST)
    _, cluster = processes.up(site, tmp_path / "data", *options)
    trust = tls_context(tmp_path / "https", "localhost", server=False)
    assert cluster["a"]["url"].startswith("https://127.0.0.1:")
    assert httpx.get(f"{cluster['a']['url']}/api/status", verify=trust, trust_env=False).json()["saving"]


def test_only_its_owner_can_read_the_logins_that_up_writes_down(site, tmp_path, processes):
    processes.up(site, tmp_path / "data", "--no-spare", "--webhook", "http://pager:secret@127.0.0.1:1/hook")
    file = tmp_path / "data" / "cluster.toml"
    assert "secret" in file.read_text() and file.stat().st_mode & 0o077 == 0
