"""Real stations, under a cap on their memory, go on saving whatever reaches their HTTP ports."""

import random
import re
import resource
import socket
import ssl
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.parse import urlsplit

import httpx
import pytest

from harness.deployment import Deployment
from harness.processes import Processes, until
from harness.sites import random_site
from harness.web import damage
from harness.web.helpers import self_signed
from oddspan.runtime.process import raise_open_file_limit

ROOM_BYTES = 256 * 2**20


class Target(Deployment):
    """Station a serves HTTP, and b HTTPS. Both are needed to save a round, and both need a token."""

    def __init__(self, folder, processes):
        files = self_signed(folder)
        https = f'certificate = "{files["certificate"]}"', f'private_key = "{files["key"]}"'
        site = random_site(folder / "site", "disc", 12, rounds=2000)
        super().__init__(folder, processes, site, "ab", 30, {"a": ['url = "http://a.invalid"'], "b": https})
        self.token = (folder / "keys/token").read_text().strip()
        self.tls = {"a": None, "b": ssl.create_default_context(cafile=files["certificate"])}
        headers = {"Authorization": f"Bearer {self.token}"}
        client = httpx.Client(headers=headers, verify=self.tls["b"], trust_env=False, timeout=60)
        processes.http = processes.enter_context(client)
        self.saves_on()
        self.first_bytes = {name: self.memory_bytes(name, "VmHWM") for name in "ab"}
        for name in "ab":
            # Threads' stacks count as data, though they are hardly touched.
            cap = self.memory_bytes(name, "VmData") + 4 * ROOM_BYTES
            resource.prlimit(self.running[name].pid, resource.RLIMIT_DATA, (cap, cap))

    def port(self, name):
        return urlsplit(self.url(name)).port

    def memory_bytes(self, name, kind):
        status = Path(f"/proc/{self.running[name].pid}/status").read_text()
        return 1024 * int(re.search(rf"{kind}:\s*(\d+)", status)[1])

    def saves_on(self):
        def saved(name):
            assert self.running[name].poll() is None, self.processes.log.read_text()[-3000:]
            return self.status(name).get("last_saved") or 0

        goal = max(map(saved, "ab")) + 2
        until(lambda: min(map(saved, "ab")) >= goal)

    def assert_unharmed(self):
        self.saves_on()
        output = self.processes.log.read_text()
        assert "Traceback" not in output and len(re.findall(r" [ab] (WARNING|ERROR) ", output)) < 40, output[
            -6000:
        ]
        assert all(
            self.memory_bytes(n, "VmHWM") - first < ROOM_BYTES for n, first in self.first_bytes.items()
        )


@pytest.fixture
def target(tmp_path):
    with Processes(tmp_path) as processes:
        yield Target(tmp_path, processes)


def test_damaged_requests_end_nothing_and_are_not_logged(target):
    description = target.processes.http.get(f"{target.url()}/openapi.json").json()

    def status_of(seed):
        rng, name = random.Random(seed), "ab"[seed % 2]
        parts = damage.request(rng, description, target.token)
        return damage.send(rng, target.port(name), target.tls[name], *parts)[9:12]

    statuses = Counter()
    with ThreadPoolExecutor(16) as pool:
        for first in range(0, 6000, 2000):
            statuses.update(pool.map(status_of, range(first, first + 2000)))
            target.assert_unharmed()
    assert {b"200", b"400", b"401", b"404", b"422"} <= set(statuses) and b"500" not in statuses


@pytest.mark.parametrize("kind", ["silent", "half a head", "very many headers", "unread files"])
def test_thousands_of_idle_strangers_neither_swell_a_station_nor_lock_others_out(target, kind):
    ask = b"GET /static/main.js HTTP/1.1\r\nHost: localhost\r\n"
    count, sent = {
        "silent": (5000, b""),
        "half a head": (2500, ask + b"X: " + b"x" * 60_000),
        "very many headers": (400, ask + b"a:\r\n" * 15_000 + b"\r\n"),
        "unread files": (700, (ask + b"\r\n") * 6000),
    }[kind]
    raise_open_file_limit()
    for name, tls in target.tls.items():
        with ExitStack() as held:
            for _ in range(count):
                client = held.enter_context(socket.socket())
                client.settimeout(60)
                client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
                client.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 536)  # So the kernel holds little.
                client.connect(("127.0.0.1", target.port(name)))
                if tls and sent:
                    client = held.enter_context(tls.wrap_socket(client, server_hostname="127.0.0.1"))
                client.setblocking(False)
                with suppress(OSError):
                    client.sendall(sent)
            target.assert_unharmed()
