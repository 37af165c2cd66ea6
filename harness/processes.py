"""Real `oddspan` processes for tests, which are all gone when the test ends."""

import json
import os
import signal
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import httpx
import numpy as np

from oddspan.arrays import verdict
from oddspan.launch.cluster import LOOPBACK

ODDSPAN = [sys.executable, "-m", "oddspan"]


def until(condition, within_s=120):
    deadline = time.monotonic() + within_s
    while not (found := condition()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.05)
    return found


def keeping_launchers_off(port):
    """A launcher takes no port whose UDP twin is bound. Any number of test runs can bind it so at once."""
    twin = socket.socket(type=socket.SOCK_DGRAM)
    twin.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    with suppress(OSError):  # A launcher has it, and keeps the others off.
        twin.bind((LOOPBACK, port))
    return twin


def gone(pid):
    """A zombie counts: an orphan stays one where nobody collects it, as in many containers.

    One that still has other threads does not, as its sockets are still open.
    """
    state = subprocess.run(["ps", "-o", "stat=", "-p", str(pid)], capture_output=True, text=True).stdout
    return state.strip()[:1] in ("", "Z") and "l" not in state


def children_of(process):
    table = subprocess.check_output(["ps", "-A", "-ww", "-o", "pid=,ppid=,args="], text=True)
    rows = (line.split(None, 2) for line in table.splitlines())
    return {int(pid): args for pid, parent, args in rows if int(parent) == process.pid}


def oddspan(*args):
    return subprocess.run([*ODDSPAN, *map(str, args)], capture_output=True, text=True, timeout=300)


def assert_refused(done, cause, status=2):
    assert (done.returncode, "Traceback" in done.stderr) == (status, False), done.stderr
    assert cause in done.stderr.splitlines()[-1]


def assert_exact(site, rounds, revision=None):
    """Numbered and chained without a gap, and each exact round equal to the centralized verdict.

    With `revision`, `site` is that revision's, and only its rounds are compared.
    """
    readings, (channel,) = site.readings(np.arange(site.sensors)), site.channels
    assert [each["round"] for each in rounds] == list(range(len(rounds)))
    assert [each["previous"] for each in rounds[1:]] == [each["digest"] for each in rounds[:-1]]
    for each in rounds:
        if each["status"] in ("complete", "partial") and revision in (None, each["revision"]):
            values = readings(each["round"]).copy()
            values[[site.number(name) for name in each["unreached"]]] = np.nan
            true = verdict(values, channel.k, threshold=channel.threshold_steps, top=channel.top)
            for query in ("threshold", "top"):
                found = [
                    (e["sensor"], e["value"], e["distance"]) for e in each["channels"][channel.name][query]
                ]
                assert found == [(site.names[e.row], e.value, e.distance) for e in getattr(true, query)]


class Processes(ExitStack):
    def __init__(self, folder):
        super().__init__()
        self.log = Path(folder, "output.txt")
        # A station closes an idle connection after 5 s, just when httpx would use it for the last time.
        limits = httpx.Limits(keepalive_expiry=1)
        self.http = self.enter_context(httpx.Client(trust_env=False, timeout=30, limits=limits))

    def spawn(self, argv, **options):
        with self.log.open("ab") as log:
            process = subprocess.Popen(
                list(map(str, argv)), stdout=log, stderr=log, start_new_session=True, **options
            )
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def start(self, *args):
        return self.spawn([*ODDSPAN, *args])

    def up(self, site, data, *options):
        """The launcher, and what cluster.json says of each process, by name."""
        launcher = self.start("up", site.folder, "--data", data, *options)
        return launcher, self.described(launcher, data)

    def described(self, launcher, data):
        def fresh():
            assert launcher.poll() is None, self.log.read_text()
            with suppress(FileNotFoundError):
                processes = json.loads(Path(data, "cluster.json").read_text())["processes"]
                if processes[0]["pid"] in children_of(launcher):
                    return {process["name"]: process for process in processes}

        return until(fresh)

    def status(self, url, **options):
        """Empty while the station does not answer."""
        with suppress(httpx.TransportError):
            return self.http.get(f"{url}/api/status", **options).raise_for_status().json()
        return {}

    def answer(self, url, method="GET", **options):
        """Waits out the 503 of a station that elects or indexes. Any other failure is raised at once."""

        def given():
            answer = self.http.request(method, url, **options)
            return answer.status_code != 503 and answer

        return until(given).raise_for_status()

    def rounds(self, url, at_least=0, **options):
        """Every saved round, once there are enough."""

        def enough():
            status = self.status(url, **options)
            return (
                status.get("serving")
                and status["last_saved"] is not None
                and status["last_saved"] + 1 >= at_least
            )

        until(enough)
        return self.answer(f"{url}/api/rounds?limit=1000", **options).json()


def kill(process):
    os.kill(process["pid"], signal.SIGKILL)
    until(lambda: gone(process["pid"]))
