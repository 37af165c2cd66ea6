"""A cluster, set up as the manual says for several machines, with a proxy on each link to a station."""

import os
import shutil
import signal
import subprocess
import time
from contextlib import suppress

import httpx
import tomli_w

from harness.promises.wires import Wires

KEEPERS = "a", "b", "c", "d", "e", "f", "office"
COPY = "office"
LEAVE_OUT_S = 15
PORTS = 200


def wait(what, condition, within_s=120):
    deadline = time.monotonic() + within_s
    while time.monotonic() < deadline:
        with suppress(httpx.HTTPError):
            if found := condition():
                return found
        time.sleep(0.2)
    raise TimeoutError(f"{what} took over {within_s} s")


class Cluster:
    """It uses `PORTS` ports from `port` on. `command` is the program with which a process is next started."""

    def __init__(self, structure, folder, command, port, released):
        self.structure, self.folder, self.command, self.port = structure, folder, command, port
        self.stations, self.copies, self.released = ["a", "b", "c"], [] if released else [COPY], released
        self.hosts = ["host-0", "host-1"] * structure.has_mesh
        self.feeds = ["gateway_feed" if structure.has_mesh else "gateway_0"] * structure.has_feed
        self.running, self.alertmanagers, self.webhook_port = {}, [], port + 30
        self.urls = {name: f"http://127.0.0.1:{port + 10 + at}" for at, name in enumerate(KEEPERS)}
        self._homes = {name: {"address": f"127.0.0.1:{port + at}"} for at, name in enumerate(KEEPERS)}
        self.wires, self._http = Wires(self._homes), httpx.Client(trust_env=False, timeout=20)
        self._free_ports, self._proxies = iter(range(port + 40, port + PORTS)), {}
        (folder / "logs").mkdir()

    @property
    def keepers(self):
        return self.stations + self.copies

    @property
    def peers(self):
        return self.hosts + self.feeds

    def _address(self, source, target):
        if source in (target, "operator"):
            return self._homes[target]["address"]
        if (source, target) not in self._proxies:
            address = self.wires.proxy(source, target, next(self._free_ports))
            self._proxies[source, target] = address, self.wires.servers[-1]
        return self._proxies[source, target][0]

    def move(self, station):
        self._homes[station]["address"] = f"127.0.0.1:{next(self._free_ports)}"
        for way in [way for way in self._proxies if way[1] == station]:
            self.wires.loop.call_soon_threadsafe(self._proxies.pop(way)[1].close)

    def file(self, name):
        return self.folder / f"cluster-{name}.toml"

    def hand_out(self, gap_s=0):
        """Writes each machine's cluster file, after making any keys that it needs."""
        for source in "operator", *self.keepers, *self.peers:
            toml = {"site": "site", "seed": self.structure.seed, "speed": self.structure.speed}
            toml |= {"webhook": f"http://127.0.0.1:{self.webhook_port}/", "alertmanagers": self.alertmanagers}
            for key, names in ("stations", self.stations), ("copies", self.copies):
                for name in names:
                    entry = {"address": self._address(source, name), "http": self.urls[name][7:]}
                    toml.setdefault(key, []).append({"name": name, **entry})
            if self.hosts:
                toml["hosts"] = {"addresses": [f"127.0.0.1:{self.port + 20 + at}" for at in (0, 1)]}
            if self.feeds:
                toml |= {"feed": True} if self.hosts else {"gateways": 1}
            if not self.released:
                toml["leave_out_seconds"] = LEAVE_OUT_S
            (draft := self.folder / "draft.toml").write_text(tomli_w.dumps(toml))
            draft.rename(self.file(source))
            if source == "operator":
                self.oddspan("keys", "--cluster", self.file(source))
            time.sleep(gap_s)

    def oddspan(self, *words, check=True):
        done = subprocess.run([self.command, *map(str, words)], capture_output=True, text=True, timeout=180)
        if check and done.returncode:
            raise RuntimeError(f"oddspan {words[0]} gave {done.returncode}: {done.stderr}")
        return done

    def start(self, *names):
        for name in names:
            if name in self.hosts:
                words = ["host", "--index", name[5:]]
            elif name in self.feeds:
                words = ["feed"] if self.hosts else ["feed", self.folder / "site/loggers"]
            else:
                words = ["station", "--name", name]
            assert name not in self.running
            with (self.folder / "logs" / f"{name}.log").open("a") as log:
                argv = [self.command, *words, "--cluster", self.file(name)]
                self.running[name] = subprocess.Popen(argv, stdout=log, stderr=log, stdin=subprocess.DEVNULL)

    def send(self, number, *names):
        for name in names:
            os.kill(self.running[name].pid, number)

    def kill(self, *names, number=signal.SIGKILL):
        self.send(number, *names)
        for name in names:
            self.running[name].wait(60)
            del self.running[name]

    def crashed(self):
        return [name for name, process in list(self.running.items()) if process.poll() is not None]

    def disk(self, name):
        return self.folder / "data" / name

    def put_disk(self, name, other=None):
        shutil.rmtree(self.disk(name), ignore_errors=True)
        if other:
            shutil.copytree(other, self.disk(name))

    def get(self, name, path, /, **query):
        answer = self._http.get(f"{self.urls[name]}/api/{path}", params=query).raise_for_status()
        if "Oddspan-Stale" in answer.headers and path != "status":
            raise httpx.HTTPError("stale")
        return answer.json()

    def is_whole(self):
        statuses = [self.get(name, "status") for name in self.keepers]
        return all(
            each["serving"]
            and each["saving"]
            and not each.get("left_out")
            and {*each.get("stations", self.stations)} == {*self.stations}
            for each in statuses
        )

    def roles(self):
        """The leader, its partner, and any spare."""
        status = wait("naming a leader", lambda: (x := self.get(self.stations[0], "status"))["leader"] and x)
        return sorted(self.stations, key=lambda name: (name != status["leader"], name not in status["pair"]))

    def close(self):
        for process in self.running.values():
            process.kill()
            process.wait()
        self.wires.close()
