"""The steps for several machines in docs/operating.md, with a folder standing for each machine."""

import shutil
from configparser import ConfigParser

import pytest

from harness.deployment import Deployment
from harness.processes import assert_exact, assert_refused, oddspan, until
from harness.sites import random_site
from oddspan.launch.ports import Ports
from oddspan.log.record import Identity
from oddspan.log.store import initialise


def test_processes_with_only_their_own_keys_wait_for_init_and_then_serve_behind_the_token(
    tmp_path, processes
):
    site = random_site(tmp_path / "site", sensors=20, rounds=3)
    ports = processes.enter_context(Ports())
    a, b, host, a_http, b_http = (ports.prefer("127.0.0.1") for _ in range(5))
    # A `url` says that the station can be reached from elsewhere, which calls for the token.
    (tmp_path / "cluster.toml").write_text(f"""
        site = "{site.folder}"
        speed = 60
        stations = [
            {{name = "a", address = "{a}", http = "{a_http}", url = "http://{a_http}"}},
            {{name = "b", address = "{b}", http = "{b_http}"}},
        ]
        hosts = {{addresses = ["{host}"]}}
    """)
    assert oddspan("keys", "--cluster", tmp_path / "cluster.toml").returncode == 0
    files = {}
    for name in ("a", "b", "host-0"):
        shutil.copytree(tmp_path / "keys" / name, tmp_path / name / "keys" / name)
        files[name] = ("--cluster", shutil.copy(tmp_path / "cluster.toml", tmp_path / name))
    token = {"headers": {"Authorization": f"Bearer {(tmp_path / 'keys' / 'token').read_text()}"}}
    url = f"http://{b_http}"

    processes.start("station", *files["b"], "--name", "b")
    processes.start("host", *files["host-0"], "--index", 0)
    until(lambda: "oddspan init" in (processes.status(url, **token).get("reason") or ""))
    assert processes.http.get(f"{url}/api/rounds", **token).status_code == 503
    assert processes.http.get(f"{url}/api/rounds").status_code == 401
    assert_refused(oddspan("init", *files["b"], "--name", "b"), "in use")

    assert oddspan("init", *files["a"], "--name", "a").returncode == 0
    assert_refused(oddspan("init", *files["a"], "--name", "a"), "already holds a log")
    station = processes.start("station", *files["a"], "--name", "a")
    rounds = processes.rounds(url, at_least=3, **token)
    assert [each["status"] for each in rounds] == ["complete"] * 3
    assert_exact(site, rounds)
    station.terminate()
    assert station.wait(60) == 0


def unit(pytestconfig, role):
    parser = ConfigParser(interpolation=None)
    parser.read(pytestconfig.rootpath / "deploy" / f"oddspan-{role}@.service")
    return parser


@pytest.mark.parametrize("role", ["station", "host"])
def test_the_units_wait_for_the_clock(pytestconfig, role):
    assert "time-sync.target" in unit(pytestconfig, role)["Unit"]["After"].split()


def test_systemd_restarts_a_station_after_a_passing_refusal_and_not_after_a_lasting_one(
    tmp_path, processes, pytestconfig
):
    cluster = Deployment(tmp_path, processes, site := random_site(tmp_path / "site", "star", 8), "ab")
    until(cluster.status)
    final = int(unit(pytestconfig, "station")["Service"]["RestartPreventExitStatus"])
    assert_refused(cluster.command("station", "--name", "a"), "in use")
    cluster.stop("a")
    shutil.rmtree(cluster.folder("a"))
    initialise(cluster.folder("a"), Identity("log", 0, site.fingerprint, ("x", "y")))
    done = cluster.command("station", "--name", "a")
    assert done.returncode == final != 2 and "Traceback" not in done.stderr
    assert "the log of another cluster" in done.stderr
