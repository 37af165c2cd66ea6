"""Requests that could take gigabytes, at a real station whose memory is capped."""

import base64
import os
import resource
import signal
import socket
import subprocess
import zlib
from types import SimpleNamespace
from urllib.parse import urlsplit

import httpx
import msgspec
import pytest

from harness.processes import ODDSPAN, Processes, children_of, until
from oddspan.settings.schema import Bridge
from oddspan.site.bridge.write import write_generated

CAP_BYTES = 2**30
JSON = {"Content-Type": "application/json"}


@pytest.fixture(scope="module")
def station(tmp_path_factory):
    def cap():
        resource.setrlimit(resource.RLIMIT_DATA, (CAP_BYTES, CAP_BYTES))

    folder = tmp_path_factory.mktemp("capped")
    write_generated(folder / "site", Bridge(sensors_per_span=200))
    with Processes(folder) as processes:
        command = [*ODDSPAN, "up", folder / "site", "--data", folder / "data", "--speed", 30]
        own = processes.described(processes.spawn(command, preexec_fn=cap), folder / "data")["a"]
        processes.rounds(own["url"], at_least=1)
        yield SimpleNamespace(**own, processes=processes, toml=(folder / "site/site.toml").read_text())


def revision(files, **more):
    packed = {name: base64.b64encode(zlib.compress(text.encode())).decode() for name, text in files.items()}
    return msgspec.json.encode({"folder": "site", "files": packed, **more})


def dense(toml):
    """Within every limit of a site: 6,000 sensors that all hear each other, by 18 million links."""
    rows = "".join(f"S{number},strain,0,0,0\n" for number in range(6000))
    return {
        "site.toml": "[radio]\nrange_m = 9\nloss = 0\n[channels.strain]\nresolution = 1\nk = 3\n",
        "sensors.csv": f"sensor,channel,x,y,z\n{rows}",
        "gateways.csv": "gateway,x,y,z\nG,0,0,0\n",
    }


REVISIONS = {
    "a key of 60,000 parts": (lambda toml: {"site.toml": "a." * 60_000 + "a = 1"}, "dotted parts"),
    "1,000 spans": (
        lambda toml: {"site.toml": toml.replace("spans = 1\n", "spans = 1000\n")},
        "the limit is 100,000",
    ),
    "a row of 100 million cells": (lambda toml: dense(toml) | {"sensors.csv": "," * 10**8}, "512 MiB"),
    "18 million links": (dense, "512 MiB"),
}


def assert_refused_briefly(station, path, body, status):
    answer = httpx.post(f"{station.url}/api/{path}", content=body, headers=JSON, timeout=90, trust_env=False)
    assert (answer.status_code, len(answer.content) < 1000) == (status, True), answer.text[:1000]
    station.processes.rounds(station.url, at_least=station.processes.status(station.url)["last_saved"] + 2)
    resident_kib = int(subprocess.check_output(["ps", "-o", "rss=", "-p", str(station.pid)]))
    assert resident_kib < 300 * 1024
    return answer.json()["detail"]


@pytest.mark.parametrize(("files", "cause"), REVISIONS.values(), ids=REVISIONS)
def test_a_revision_that_needs_gigabytes_is_refused(station, files, cause):
    body = revision(files(station.toml))
    assert cause in assert_refused_briefly(station, "revisions/preview", body, 422)


def test_a_revision_that_needs_gigabytes_is_refused_without_a_preview_too(station):
    body = revision(dense(station.toml), base=0)
    assert "limit of 512 MiB" in assert_refused_briefly(station, "revisions", body, 422)


@pytest.mark.parametrize(
    ("path", "values", "status"),
    [("revisions", 50_000_000, 413), ("revisions", 10_000_000, 413), ("works", 500_000, 413)],
)
def test_a_mass_of_wrong_values_gets_a_short_refusal(station, path, values, status):
    assert_refused_briefly(station, path, b'{"sensors": [%b1]}' % (b"1," * values), status)


def test_a_preview_ends_with_its_client(station):
    body, url = revision(dense(station.toml)), urlsplit(station.url)
    head = f"POST /api/revisions/preview HTTP/1.1\r\nHost: {url.netloc}\r\nContent-Type: application/json\r\n"
    with socket.create_connection((url.hostname, url.port)) as client:
        client.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)
        (child,) = until(lambda: [p for p, args in children_of(station).items() if "previews" in args])
        # Paused, it cannot end by itself before the station's limit of 40 s.
        os.kill(child, signal.SIGSTOP)
    until(lambda: child not in children_of(station), within_s=30)
