import datetime
import ipaddress
import json
import time
from contextlib import contextmanager

import httpx
import numpy as np
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from harness.sites import write_site
from oddspan.site.load import load_site

CHANNELS = {
    "strain": {"resolution": 0.1, "k": 3, "threshold": 4.0, "top": 5},
    "vibration": {"resolution": 0.01, "k": 3, "threshold": 0.5, "top": 2},
}
http = httpx.Client(timeout=30, trust_env=False, limits=httpx.Limits(max_keepalive_connections=0))


def small_site(folder, sensors=40, alarms=None, names=(), **more):
    """Even sensors read strain, and odd ones vibration. `names` renames the first few."""
    site = write_site(folder / "site", np.zeros((1, sensors)), [(0, sensors)], channels=CHANNELS, **more)
    with (site.folder / "site.toml").open("a") as settings:
        settings.write("[alarms]\n" + "".join(f"{key} = {value}\n" for key, value in (alarms or {}).items()))
    site = load_site(site.folder)
    # Set past the loader, so that the web is safe by itself whatever names a site may have.
    if names:
        site.names = [*names, *site.names[len(names) :]]
    return site


def without(*names):
    """The arguments of `edit_site` that retire these sensors."""

    def rest(rows):
        return [row for row in rows if not set(row.values()) & set(names)]

    return {"sensors": rest, "links": rest}


def with_sensor(name, channel="strain"):
    """Those that add one, beside the gateway."""
    return {
        "sensors": lambda rows: [*rows, rows[0] | {"sensor": name, "channel": channel}],
        "links": lambda rows: [*rows, {"a": name, "b": "G0", "loss": 0}],
    }


def bridge(folder, spans):
    """A generated site of 6,000 sensors a span."""
    from oddspan.settings.schema import Bridge
    from oddspan.site.bridge.write import write_generated

    write_generated(folder / "bridge", Bridge(spans=spans))
    return load_site(folder / "bridge")


def self_signed(folder):
    """The `certificate` and `key` options of a station at 127.0.0.1."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.datetime.now(datetime.UTC)
    name, day = x509.Name.from_rfc4514_string("CN=station"), datetime.timedelta(1)
    address = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1"))])
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, now + day)
    certificate = builder.add_extension(address, False).sign(key, hashes.SHA256())
    pem, files = serialization.Encoding.PEM, {"certificate": folder / "cert.pem", "key": folder / "key.pem"}
    files["certificate"].write_bytes(certificate.public_bytes(pem))
    files["key"].write_bytes(
        key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    )
    return files


def get(url, **params):
    """Waits only for a station that is still reading its log, which it says if that takes over 2 s."""

    def finished():
        response = http.get(url, params=params or None)
        return not (response.status_code == 503 and "so far" in response.text) and response

    response = eventually(finished)
    assert response.status_code == 200, response.text
    return response.json()


def answered(url, **params):
    """Waits out the 503 of a station that is still working out its alarms."""
    return eventually(
        lambda: (response := http.get(url, params=params or None)).is_success and response
    ).json()


def eventually(condition):
    deadline = time.monotonic() + 60
    while not (result := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.02)
    return result


@contextmanager
def stream(url, headers=None, **params):
    """Yields an iterator of (id, data)."""

    def events(lines):
        fields = {}
        for line in lines:
            name, _, value = line.partition(": ")
            fields[name] = value
            if not line:
                if "data" in fields:
                    assert fields["event"] == "round"
                    yield int(fields["id"]), json.loads(fields["data"])
                fields = {}

    with http.stream("GET", f"{url}/api/stream", params=params, headers=headers) as response:
        assert response.headers["content-type"].startswith("text/event-stream")
        yield events(response.iter_lines())
