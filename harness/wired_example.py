"""The stations and gateways of examples/wired, as real processes."""

import re
import shutil
import subprocess
import sys
import threading
from contextlib import suppress
from datetime import datetime
from pathlib import Path

import pytest

from harness.processes import oddspan, until
from oddspan.launch.ports import Ports
from oddspan.net.config import load_cluster

EXAMPLE = Path(__file__).parents[1] / "examples" / "wired"
LINES = (EXAMPLE / "lines.csv").read_bytes()


@pytest.fixture
def cluster(tmp_path, processes):
    """The example's cluster file, on free ports."""
    shutil.copytree(EXAMPLE / "site", tmp_path / "site")
    ports, text = processes.enter_context(Ports()), (EXAMPLE / "cluster.toml").read_text()
    usual = (f'"127.0.0.1:{port}"' for port in (7400, 7401, 8400, 8401))
    for address in usual:
        text = text.replace(address, f"'{ports.prefer('127.0.0.1')}'")
    (tmp_path / "cluster.toml").write_text(text)
    return tmp_path / "cluster.toml"


def edit(path, old, new):
    path.write_text(path.read_text().replace(old, new))


def start_stations(processes, cluster, started=None, keys=True):
    """Returns the first one's URL. Each logs what it imports."""
    assert not keys or oddspan("keys", "--cluster", cluster).returncode == 0
    assert oddspan("init", "--cluster", cluster, "--name", "a").returncode == 0
    for name in "ab":
        python = sys.executable, "-X", "importtime", "-m", "oddspan"
        station = processes.spawn([*python, "station", "--cluster", cluster, "--name", name])
        if started is not None:
            started.append(station)
    return load_cluster(cluster).stations[0].local_url


def stamped(lines):
    now = datetime.now().astimezone().isoformat().encode()
    return re.sub(rb"(?m)^(\w+,[^,\n]*)(,(?=,)|$)", rb"\1," + now, lines)


def start_gateway(processes, cluster, lines, row=0):
    """Its logger repeats `lines` for as long as it lives, and gives the time to those that have none."""
    argv = [sys.executable, EXAMPLE / "gateway.py", cluster, row]
    gateway = processes.spawn(argv, stdin=subprocess.PIPE, bufsize=0)

    def log():
        with suppress(BrokenPipeError), gateway.stdin:
            while gateway.stdin.write(stamped(lines)):
                with suppress(subprocess.TimeoutExpired):
                    gateway.wait(0.1)

    threading.Thread(target=log, daemon=True).start()
    return gateway


def await_round(processes, url, covered, after=-1):
    def found():
        rounds = processes.rounds(url)[after + 1 :]
        return next((r for r in rounds if r["status"] == "partial" and r["covered"] == covered), None)

    return until(found)


def assert_names_the_slack_hanger(round):
    assert (round["unreached"], round["no_reading"]) == (["H7"], ["H6"])
    slack = {"sensor": "H4", "value": 402.6, "distance": 197.3}
    assert round["channels"]["strain"]["top"] == [slack]
    assert round["channels"]["strain"]["threshold"] == [slack | {"certain": True}]
