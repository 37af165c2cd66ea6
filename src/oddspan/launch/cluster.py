"""A whole cluster on this machine, in one folder.

    cluster.toml    the cluster file, rewritten at each start
    site.txt        the fingerprint of the site with which the folder began
    keys/  logs/    and a folder for each process

The launcher only starts, watches and stops the processes. They are the same as on separate machines.
"""

import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Final

import httpx
import msgspec
from msgspec import structs

from oddspan.api.models import Status
from oddspan.errors import UserError
from oddspan.launch.children import ChildProcess, command_of, started
from oddspan.launch.ports import Ports
from oddspan.log.record import Identity
from oddspan.log.store import initialise
from oddspan.net.config import Address, Cluster, Hosts, Station, load_cluster
from oddspan.net.keys import make_keys, token_for
from oddspan.runtime.files import write_whole, written_whole
from oddspan.site.model import Site

LOOPBACK: Final = "127.0.0.1"
STATIONS: Final = ("a", "b", "c")
POLL_S: Final = 0.25


@dataclass(frozen=True)
class Running:
    cluster: Cluster
    children: list[ChildProcess]
    status: Callable[[Station], Status | None]
    """None while the station does not answer."""

    def describe(self) -> bytes:
        """The content of cluster.json."""
        urls = {station.name: station.public_url for station in self.cluster.stations}
        addresses = {name: str(address) for name, address in self.cluster.addresses.items()}
        processes = [
            {
                "name": child.name,
                "role": command_of(child.name),
                "pid": child.process.pid,
                "argv": child.argv,
                "data": str(self.cluster.folder(child.name)),
                "url": urls.get(child.name),
                "address": addresses.get(child.name),
                "log": str(child.log),
            }
            for child in self.children
        ]
        return msgspec.json.format(msgspec.json.encode({"processes": processes})) + b"\n"


def earlier_cluster(folder: Path) -> Cluster | None:
    """What last ran in `folder`."""
    marker = folder / "site.txt"
    if not (folder / "cluster.toml").exists():
        return None
    if not marker.exists():
        raise UserError(f"{folder} has a cluster.toml that `oddspan up` did not write; name a new folder")
    return load_cluster(folder / "cluster.toml")


def place(ports: Ports, site: Site, http: Sequence[Address | None], hosts: int) -> Cluster:
    """A cluster on free loopback ports, with a station for each of `http`. Without hosts it has a feed."""
    stations = tuple(
        Station(name, str(ports.prefer(LOOPBACK)), str(address or ports.prefer(LOOPBACK)))
        for name, address in zip(STATIONS, http, strict=False)
    )
    addresses = tuple(str(ports.prefer(LOOPBACK)) for _ in range(hosts))
    cluster = Cluster(str(site.folder.absolute()), stations, data=".")
    return structs.replace(cluster, hosts=Hosts(addresses)) if hosts else structs.replace(cluster, gateways=1)


@contextmanager
def launched(
    folder: Path, site: Site, cluster: Cluster, start_time: datetime, feed: Sequence[str] = ()
) -> Iterator[Running]:
    """Run `cluster` in `folder`, which the caller has locked. `start_time` is used only for a new log."""
    cluster_file = folder.absolute() / "cluster.toml"
    stores = [folder / name for name in cluster.station_names]
    # In a folder that has been used, an empty store has lost its data, and must recover from the others.
    if not cluster_file.exists() and not any(store.exists() and any(store.iterdir()) for store in stores):
        identity = Identity.new(site.fingerprint, cluster.station_names, start_time)
        for store in stores:
            with written_whole(store) as draft:
                initialise(draft, identity)
    if not (folder / "site.txt").exists():
        write_whole(folder / "site.txt", f"{site.fingerprint}\n".encode())
    make_keys(folder / cluster.keys, cluster.names)
    write_whole(cluster_file, msgspec.toml.encode(cluster), 0o600)  # Its URLs may hold logins.
    cluster = load_cluster(cluster_file)
    token = token_for(cluster, cluster.stations[0].name)

    # These are our own children on this machine, whose certificates need not name its loopback address.
    client = httpx.Client(headers={"Authorization": f"Bearer {token}"}, verify=False, trust_env=False)

    def status(station: Station) -> Status | None:
        try:
            response = client.get(f"{station.local_url}/api/status").raise_for_status()
        except httpx.HTTPError:
            return None
        return msgspec.json.decode(response.content, type=Status)

    with client, started(cluster, cluster_file, cluster_file.parent / "logs", feed) as children:
        yield Running(cluster, children, status)


def polling() -> Iterator[float]:
    """Yields the seconds that have passed, a few times a second."""
    began = time.monotonic()
    while True:
        yield time.monotonic() - began
        time.sleep(POLL_S)
