"""The cluster file: which processes there are, where they listen, and what they play.

Every process of a cluster reads the same file. Relative paths in it start at the file's own folder.
A running process follows edits of the stations and the copies.
"""

import hashlib
import ipaddress
import re
import socket
from collections.abc import Callable
from functools import cached_property
from pathlib import Path
from typing import Annotated, Final, Literal, NamedTuple

import msgspec
from msgspec import Meta, Struct, structs

from oddspan.errors import UserError
from oddspan.protocol.settings import Protocol
from oddspan.settings.limits import MAX_ROUNDS

Role = Literal["station", "host", "gateway"]

MAX_HOSTS: Final = 10_000
MAX_COPIES: Final = 3
MAX_SPEED: Final = 10_000
_HOST_PREFIX: Final = "host-"
_GATEWAY_PREFIX: Final = "gateway_"
"""No station's name has an underscore."""
FEED: Final = f"{_GATEWAY_PREFIX}feed"
FEED_PEER: Final = -1
"""The name and the index of a feed beside a mesh. One that is a site's only source is gateway 0."""
_RANGE: Final = re.compile(r"\{([0-9]{1,9})\.\.([0-9]{1,9})\}")
_ADDRESS: Final = re.compile(r"(?:\[([0-9a-fA-F:.]+)\]|([A-Za-z0-9._-]+)):([0-9]{1,5})")


class Address(NamedTuple):
    machine: str
    port: int

    @classmethod
    def parse(cls, text: str) -> "Address":
        match = _ADDRESS.fullmatch(text)
        if match is None or not 0 < int(match[3]) < 65536:
            raise UserError(f"{text!r} is not an address: write MACHINE:PORT, with a port from 1 to 65535")
        machine = match[1] or match[2]
        try:
            machine.encode("idna")  # As every look-up of a name does.
        except UnicodeError:
            raise UserError(
                f"{text!r} is not an address: each part between its dots needs 1 to 63 characters"
            ) from None
        return cls(machine, int(match[3]))

    @property
    def loopback(self) -> bool:
        try:
            return ipaddress.ip_address(self.machine).is_loopback
        except ValueError:
            return self.machine == "localhost"

    @property
    def interface(self) -> str | None:
        """Where to listen so as to be reached here; None is everywhere.

        A machine often resolves its own name to loopback, where nobody else would find it.
        """
        named = ":" not in self.machine and not self.machine.replace(".", "").isdigit()
        return None if named and not self.loopback else self.machine

    def __str__(self) -> str:
        return f"[{self.machine}]:{self.port}" if ":" in self.machine else f"{self.machine}:{self.port}"


def host_name(index: int) -> str:
    return f"{_HOST_PREFIX}{index}"


def host_index(name: str) -> int:
    return int(name.removeprefix(_HOST_PREFIX))


def peer_index(name: str) -> int:
    """Of a host, or of a real gateway."""
    return FEED_PEER if name == FEED else host_index(name.removeprefix(_GATEWAY_PREFIX))


def role_of(name: str) -> Role:
    if name.startswith(_GATEWAY_PREFIX):
        return "gateway"
    return "host" if name.startswith(_HOST_PREFIX) else "station"


def expand(pattern: str) -> list[str]:
    """Write out each `{FIRST..LAST}` as a shell does. A leading zero in FIRST keeps its width."""
    match = _RANGE.search(pattern)
    if match is None:
        return [pattern]
    numbers = range(int(match[1]), int(match[2]) + 1)
    tails = expand(pattern[match.end() :])
    if not 0 < len(numbers) * len(tails) <= MAX_HOSTS:
        raise UserError(f"{pattern!r} must stand for 1 to {MAX_HOSTS:,} addresses")
    width = len(match[1]) if match[1].startswith("0") else 0
    return [f"{pattern[: match.start()]}{number:0{width}}{tail}" for number in numbers for tail in tails]


class Station(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    name: Annotated[str, Meta(pattern=r"^(?!host-)[a-z][a-z0-9-]{0,31}\Z")]
    address: str
    """Where hosts and the other stations reach it."""
    http: str = "127.0.0.1:8400"
    """Where it listens for operators."""
    url: str | None = None
    """Where operators reach it, if a name or a proxy stands in front of `http`."""
    certificate: str | None = None
    """With `private_key`: PEM files that turn HTTP into HTTPS."""
    private_key: str | None = None

    @property
    def public_url(self) -> str:
        if self.url is not None:
            return self.url.rstrip("/")
        own = Address.parse(self.address)
        return self._url(socket.gethostname() if own.loopback else own.machine)

    @property
    def local_url(self) -> str:
        """Where a program on its own machine reaches it."""
        return self._url("::1" if self.http.startswith("[") else "127.0.0.1")

    def _url(self, in_place_of_any: str) -> str:
        http = Address.parse(self.http)
        if http.machine in ("0.0.0.0", "::"):
            http = Address(in_place_of_any, http.port)
        return f"{'https' if self.certificate else 'http'}://{http}"


class Hosts(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    addresses: Annotated[tuple[str, ...], Meta(min_length=1)]
    """One for each host, in order of index. `sim{3..1002}:7410` stands for a thousand."""
    cut_across: bool = False
    """Give each host parts of two gateways' meshes, so that radio frames cross machines.

    The shares are then about equal. It is off as hosts that share links wait for each other, and a lost one
    harms two meshes. Turn it on if one mesh is far larger than the rest, or to test the exchange of frames.
    See journal/host-synchronisation.md.
    """


class Cluster(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, dict=True):
    site: str
    stations: Annotated[tuple[Station, ...], Meta(min_length=2, max_length=3)]
    """Two are a fixed pair. A third is the spare."""
    hosts: Hosts = Hosts(())
    keys: str = "keys"
    data: str = "data"
    """Each process keeps its files in the subfolder that has its name."""
    seed: Annotated[int, Meta(ge=0, le=2**63 - 1)] = 0
    protocol: Protocol = "detector"
    lockstep: bool = False
    """Hosts wait for each other and for the station, and no wall clock touches the result."""
    speed: Annotated[float, Meta(gt=0, le=MAX_SPEED)] = 1.0
    """Simulated seconds a second, when not in lockstep."""
    rounds: Annotated[int, Meta(ge=1)] | None = None
    """Stop making rounds after this many, if the readings have not ended before."""
    warmup: Annotated[int, Meta(ge=0)] = 0
    """The first round that meters.csv counts."""
    trace: bool = False
    """Write every use of a radio, from which the meters can be worked out again.

    It is off as that is a row for each slot in which any radio is on. Turn it on to audit the meters, or to
    follow a frame. journal/mesh-scores.md has such an audit.
    """
    webhook: str | None = None
    """A URL that is sent each change of an alarm."""
    alertmanagers: tuple[str, ...] = ()
    """The URLs of Alertmanagers, each of which gets every alarm that awaits acknowledgement."""
    gateways: Annotated[int, Meta(ge=0, le=MAX_HOSTS)] = 0
    """In place of `hosts`: how many real gateways there are, which dial the stations."""
    site_revision: Annotated[int, Meta(ge=1)] | None = None
    """Set by `up`: the stations save their site folder as this revision, unless the log has it already."""
    first_round: Annotated[int, Meta(ge=-MAX_ROUNDS, lt=MAX_ROUNDS)] | None = None
    """The round of the readings file's first record, if the hosts have asked. It counts for one file."""
    answer: Annotated[int, Meta(ge=0, le=2**32)] = 0
    """A new value makes the same `first_round` count for another file."""
    rewind: bool = False
    """With that answer, the later times that a misdated file has played are forgotten."""
    placed: str = ""
    """Not used. It is in the data folders that 0.3.0's `up` wrote."""
    copies: Annotated[tuple[Station, ...], Meta(max_length=MAX_COPIES)] = ()
    """Each follows the log and serves it, but never votes, and has no gateways."""
    leave_out_seconds: Annotated[float, Meta(ge=5, le=10**9)] = 60.0
    """How long one of three stations is away before the two others go on as a pair."""
    feed: bool = False
    """A feed reads the site's fed channels, beside the hosts or the real gateways."""
    file: str = ""
    """Set by `load_cluster`."""

    @cached_property
    def host_addresses(self) -> list[Address]:
        return [Address.parse(text) for pattern in self.hosts.addresses for text in expand(pattern)]

    @cached_property
    def addresses(self) -> dict[str, Address]:
        """Every process that listens, by name: the stations, the copies, then the hosts."""
        stations = {station.name: Address.parse(station.address) for station in self.keepers}
        return stations | {host_name(index): address for index, address in enumerate(self.host_addresses)}

    @property
    def peer_role(self) -> Role:
        """Who is at the other end of the gateway port."""
        return "gateway" if self.gateways else "host"

    @cached_property
    def peer_names(self) -> list[str]:
        return [self.peer_name(index) for index in range(self.gateways or len(self.host_addresses))]

    def peer_name(self, index: int) -> str:
        if index == FEED_PEER:
            return FEED
        return f"{_GATEWAY_PREFIX}{index}" if self.gateways else host_name(index)

    @property
    def feed_name(self) -> str:
        return self.peer_name(FEED_PEER if self.feed else 0)

    @cached_property
    def names(self) -> list[str]:
        """Of every process."""
        return [*self.station_names, *self.copy_names, *self.peer_names, *[FEED] * self.feed]

    @cached_property
    def members(self) -> frozenset[str]:
        return frozenset(self.names)

    @property
    def station_names(self) -> list[str]:
        return [station.name for station in self.stations]

    @property
    def copy_names(self) -> list[str]:
        return [copy.name for copy in self.copies]

    @property
    def keepers(self) -> tuple[Station, ...]:
        """All that keep the log: the stations, then the copies."""
        return *self.stations, *self.copies

    def station(self, name: str) -> Station:
        """Or a copy."""
        for station in self.keepers:
            if station.name == name:
                return station
        raise UserError(
            f"the cluster has no station {name!r}, only {', '.join(each.name for each in self.keepers)}"
        )

    def with_http(self, name: str, http: str | None) -> "Cluster":
        """The same, but for where one station listens for operators."""
        old = self.station(name)
        new = structs.replace(old, http=http or old.http)
        return self.with_each(lambda each: new if each is old else each)

    def with_each(self, change: Callable[[Station], Station]) -> "Cluster":
        return structs.replace(
            self, stations=(*map(change, self.stations),), copies=(*map(change, self.copies),)
        )

    @property
    def needs_token(self) -> bool:
        """Whether any station can be reached from another machine, directly or through a proxy."""
        return any(each.url or not Address.parse(each.http).loopback for each in self.keepers)

    def folder(self, name: str) -> Path:
        return Path(self.data, name)

    def agreement(self, site: object) -> bytes:
        """A digest of all that two processes must have in common to work together.

        `site` is what no revision changes: the slots of a round.
        """
        shared = (site, (), len(self.host_addresses), self.hosts.cut_across)
        played = (self.seed, self.protocol, self.lockstep, float(self.speed))
        return hashlib.sha256(msgspec.msgpack.encode((shared, played))).digest()


def load_cluster(
    path: Path, *, site: Path | None = None, keys: Path | None = None, text: bytes | None = None
) -> Cluster:
    """Read and check a cluster file, and make its paths absolute. `site` and `keys` overrule the file's."""
    try:
        cluster = msgspec.toml.decode(path.read_bytes() if text is None else text, type=Cluster)
        check_cluster(cluster)
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}") from None
    except (msgspec.DecodeError, UnicodeDecodeError, UserError) as error:
        raise UserError(f"{path}: {error}") from None

    def located(text: str | None) -> str | None:
        return None if text is None else str(path.absolute().parent / text)

    return structs.replace(
        cluster.with_each(
            lambda s: structs.replace(
                s, certificate=located(s.certificate), private_key=located(s.private_key)
            )
        ),
        file=str(path.absolute()),
        site=str(site.absolute()) if site else located(cluster.site),
        keys=str(keys.absolute()) if keys else located(cluster.keys),
        data=located(cluster.data),
    )


def check_cluster(cluster: Cluster) -> None:
    if len({each.name for each in cluster.keepers}) < len(cluster.keepers):
        raise UserError("two stations have the same name")
    if bool(cluster.gateways) == bool(cluster.hosts.addresses):
        raise UserError("a cluster needs either [hosts], which simulate the mesh, or a number of `gateways`")
    if cluster.gateways and (cluster.lockstep or cluster.speed != 1):
        raise UserError("real gateways keep real time, so `lockstep` and `speed` need [hosts]")
    if cluster.feed and (cluster.lockstep or cluster.speed != 1):
        raise UserError("a feed keeps real time, so `feed` goes with neither `lockstep` nor `speed`")
    if len(cluster.host_addresses) > MAX_HOSTS:
        raise UserError(f"a cluster has at most {MAX_HOSTS:,} hosts")
    owners: dict[Address, str] = {}
    for name, address in cluster.addresses.items():
        if owners.setdefault(address, name) != name:
            raise UserError(f"{owners[address]} and {name} both have the address {address}")
    for station in cluster.keepers:
        Address.parse(station.http)
        if (station.certificate is None) != (station.private_key is None):
            raise UserError(f"station {station.name} needs both `certificate` and `private_key`, or neither")
    if cluster.webhook is not None and not re.match(r"https?://[^/\s]", cluster.webhook):
        raise UserError(f"the webhook {cluster.webhook!r} is not an http:// or https:// URL")
    for url in cluster.alertmanagers:
        if not re.fullmatch(r"https?://([^/\s@]+@)?(\[[0-9a-fA-F:.]+\]|[\w.-]+)(:\d{1,5})?(/[^\s?#]*)?", url):
            raise UserError(f"{url!r} is not an Alertmanager's URL, such as http://127.0.0.1:9093")
