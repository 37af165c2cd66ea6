"""Commands that start processes: a whole cluster on this machine, or one station of a larger one."""

import ipaddress
import os
import signal
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from oddspan.cli.client import watch
from oddspan.cli.progress import playing
from oddspan.cli.sites import SiteFolder
from oddspan.cli.text import printable
from oddspan.errors import LastingError, UserError

if TYPE_CHECKING:
    from oddspan.launch.up import UpOptions
    from oddspan.net.config import Cluster
    from oddspan.site.model import Site


class ProtocolName(StrEnum):
    detector = "detector"
    planned = "planned"
    classic = "classic"
    packed = "packed"
    raw = "raw"


def _speed(value: float) -> float:
    if not 0 < value <= 10_000:
        raise typer.BadParameter("it must be above 0, and at most 10,000")
    return value


def _ip_address(value: str) -> str:
    try:
        return str(ipaddress.ip_address(value))
    except ValueError:
        raise typer.BadParameter("it must be an IP address, such as 127.0.0.1, or 0.0.0.0 for all") from None


_hosts = typer.Option(min=1, max=256, help="How many processes simulate the mesh.")
_seed = typer.Option(min=0, max=2**63 - 1, help="Picks which frames are lost.")
Speed = Annotated[float, typer.Option(callback=_speed, help="Times real time.")]
Port = Annotated[
    int | None,
    typer.Option(
        min=1,
        max=65533,
        help="The first station's HTTP port; the others take the next ones. Default: 8400, or any free.",
    ),
]
ClusterFile = Annotated[Path, typer.Option("--cluster", help="The cluster file.", show_default=False)]
StationName = Annotated[str, typer.Option(help="The station's name in the cluster file.", show_default=False)]
DataOverride = Annotated[Path | None, typer.Option(help="Its own folder, in place of the cluster file's.")]
SiteOverride = Annotated[Path | None, typer.Option(help="The site, in place of the cluster file's.")]
KeysOverride = Annotated[Path | None, typer.Option(help="The keys' folder, in place of the cluster file's.")]
ListenOverride = Annotated[
    str | None, typer.Option(help="MACHINE:PORT to listen on, if the others reach it at another address.")
]
Temperatures = Annotated[
    list[str] | None,
    typer.Option(metavar="SOURCE", help="A source of the sensors' own temperatures, for their baselines."),
]
PasswordFile = Annotated[
    Path | None,
    typer.Option(
        help="The MQTT password, or a line 'mqtts://USER@HOST:PORT PASSWORD' for each login."
        " Default: $ODDSPAN_MQTT_PASSWORD."
    ),
]
CaFile = Annotated[
    Path | None, typer.Option(help="The authority of an MQTT broker's certificate. Default: the system's.")
]
ClientCertificate = Annotated[
    Path | None, typer.Option(help="A PEM file with a certificate and its key, if the broker asks for one.")
]


def demo(
    speed: Speed = 6.0,
    port: Port = None,
    hosts: Annotated[int | None, _hosts] = None,
    data: Annotated[Path | None, typer.Option(help="Keep the rounds here. Default: nothing is kept.")] = None,
) -> None:
    """Run the built-in 6,000-sensor bridge on a local cluster, with its dashboard."""
    from tempfile import TemporaryDirectory

    from oddspan.launch.up import UpOptions
    from oddspan.settings.schema import Bridge
    from oddspan.site.bridge.write import write_generated

    with _until_stopped(), TemporaryDirectory(prefix="oddspan-demo-") as scratch:
        folder = data or Path(scratch)
        if not (folder / "site").exists():
            write_generated(folder / "site", Bridge(baselines=True), by_member=True)
        with _serving(folder / "site", folder, UpOptions(speed, hosts, port=port)) as cluster:
            watch([station.local_url for station in cluster.stations], after=None if data else -1)


def run(
    site: SiteFolder,
    out: Annotated[Path, typer.Option(help="The folder for the results.", show_default=False)],
    rounds: Annotated[int | None, typer.Option(min=1, help="At most this many. Default: all.")] = None,
    seed: Annotated[int, _seed] = 0,
    hosts: Annotated[int, _hosts] = 1,
    protocol: Annotated[
        ProtocolName, typer.Option(help="The detector, which `planned` also names, or a rival.")
    ] = ProtocolName.detector,
    warmup: Annotated[
        int | None,
        typer.Option(min=0, help="The first round in meters.csv. Default: 20, or 0 in a shorter run."),
    ] = None,
    trace: Annotated[bool, typer.Option("--trace", help="Also write every use of a radio.")] = False,
    no_radio: Annotated[
        bool, typer.Option("--no-radio", help="A quick backtest: as if every sensor were heard.")
    ] = False,
) -> None:
    """Play a site on a local cluster as fast as it goes, and write the rounds and the meters."""
    from oddspan.launch.backtest import backtest
    from oddspan.launch.run import run_site

    if no_radio and (trace or seed or hosts > 1 or warmup is not None or protocol != ProtocolName.detector):
        raise UserError(
            "--no-radio plays no mesh, so it takes no --seed, --hosts, --protocol, --warmup or --trace"
        )
    _stop_on_signals()
    loaded = _checked_site(site)
    if not no_radio:
        _require_mesh(loaded)
    elif loaded.events:
        _tell("Note: events.csv is left out, as no mesh is played")
    if rounds is None and loaded.endless:
        raise UserError(f"the readings of {site} never end; say how many --rounds to play")
    if rounds is not None and rounds > loaded.rounds:
        _tell(f"Note: the readings end after {loaded.rounds:,} rounds")
    rounds = min(rounds or loaded.rounds, loaded.rounds)
    with playing(rounds) as progress:
        if no_radio:
            summary = backtest(loaded, out, rounds, progress)
        else:
            summary = run_site(
                loaded,
                out,
                rounds=rounds,
                seed=seed,
                hosts=hosts,
                protocol=protocol.value,
                warmup=warmup,
                trace=trace,
                progress=progress,
            )
    for line in (*summary.split("\n"), f"The results are in {out}"):
        print(printable(line))


def up(
    site: SiteFolder,
    data: Annotated[Path, typer.Option(help="The cluster's folder. It carries on from what this holds.")],
    hosts: Annotated[int | None, _hosts] = None,
    speed: Speed = 1.0,
    port: Port = None,
    no_spare: Annotated[bool, typer.Option("--no-spare", help="Two stations, as a fixed pair.")] = False,
    seed: Annotated[int | None, _seed] = None,
    listen: Annotated[
        str,
        typer.Option(callback=_ip_address, help="The IP address for HTTP. Beyond loopback it needs a token."),
    ] = "127.0.0.1",
    certificate: Annotated[Path | None, typer.Option(help="A PEM file that turns HTTP into HTTPS.")] = None,
    private_key: Annotated[Path | None, typer.Option(help="The certificate's key, as a PEM file.")] = None,
    webhook: Annotated[str | None, typer.Option(help="A URL that is sent each change of an alarm.")] = None,
    alertmanager: Annotated[
        list[str] | None, typer.Option(metavar="URL", help="It gets each new alarm. Repeat this for several.")
    ] = None,
    from_record: Annotated[
        str | None,
        typer.Option(
            "--from",
            metavar="RECORD",
            help="If `up` has asked: the record of the readings file to go on with, by its number or time."
            " With a feed and no mesh: the time before which records are passed over.",
        ),
    ] = None,
    rewind: Annotated[
        bool,
        typer.Option("--rewind", help="With --from: forget the later times that a misdated file has played."),
    ] = False,
    feed: Annotated[
        list[str] | None,
        typer.Option(
            metavar="SOURCE",
            help="Live readings: a growing file, a folder, or mqtt://HOST/TOPIC. Repeat this for several."
            " Those that site.toml declares need no option.",
        ),
    ] = None,
    temperatures: Temperatures = None,
    password_file: PasswordFile = None,
    ca_file: CaFile = None,
    client_certificate: ClientCertificate = None,
) -> None:
    """Play a site on a local cluster by the wall clock, and serve its rounds until stopped."""
    from oddspan.feed.sources import FeedOptions
    from oddspan.launch.up import UpOptions
    from oddspan.site.load import load_settings

    settings = load_settings(site)
    declared, is_beside = settings.sources, settings.has_fed_channels
    if rewind and (((feed or declared) and not is_beside) or from_record is None):
        raise UserError("--rewind goes with --from, for a readings file")
    fed = None
    if is_beside and not (feed or declared):
        raise UserError(f"{site} has fed channels, but no source; see `oddspan add-source`, or give --feed")
    if feed or declared:
        if is_beside and speed != 1:
            raise UserError("a feed keeps real time, so a site with fed channels takes no --speed")
        if (hosts or seed or speed != 1) and not is_beside:
            raise UserError("--feed plays no mesh, so it takes no --hosts, --seed or --speed")
        fed = FeedOptions(
            tuple(feed or ()),
            tuple(temperatures or ()),
            None if is_beside else from_record,
            password_file,
            ca_file,
            client_certificate,
        )
        fed.check(declared)
    elif temperatures or password_file or ca_file or client_certificate:
        raise UserError("--temperatures, --password-file, --ca-file and --client-certificate need --feed")
    options = UpOptions(
        speed,
        hosts,
        seed,
        port,
        no_spare,
        listen,
        certificate,
        private_key,
        webhook,
        from_record,
        tuple(alertmanager or ()),
        fed,
        rewind,
    )
    with _until_stopped(), _serving(site, data, options):
        while True:
            signal.pause()


def keys(
    cluster_file: ClusterFile,
    keys: KeysOverride = None,
    replace: Annotated[
        str | None, typer.Option(metavar="NAME", help="Revoke this process's key, and make it a new one.")
    ] = None,
) -> None:
    """Make a cluster's keys, in a folder for each process. Keys that exist are kept."""
    from oddspan.net.config import load_cluster
    from oddspan.net.keys import REVOKED, make_keys, revoke_key

    cluster = load_cluster(cluster_file, keys=keys)
    if replace is not None:
        make_keys(Path(cluster.keys), ())  # Without the authority's key, nothing is revoked.
        told = revoke_key(Path(cluster.keys), replace, cluster.names)
        whom = "station" if set(told) == set(cluster.station_names) else "process"
        print(f"Revoked the key of {replace}. Copy {Path(cluster.keys, REVOKED)} to every {whom}'s folder.")
        print(f"They need no restart. Only {replace} does, with its new key, if it is to go on.")
    made = make_keys(Path(cluster.keys), cluster.names)
    print(f"Made keys for {len(made):,} of {len(cluster.names):,} processes in {cluster.keys}")
    print("Give each process only the folder that has its name, and keep authority.key to yourself.")


def init(
    cluster_file: ClusterFile, name: StationName, data: DataOverride = None, site: SiteOverride = None
) -> None:
    """Make a new log. Do this once, at one station; the others copy it when they start."""
    from datetime import UTC, datetime

    from oddspan.log.record import Identity
    from oddspan.log.store import initialise
    from oddspan.net.config import load_cluster
    from oddspan.runtime.files import exclusive
    from oddspan.site.alarming import warning_lines
    from oddspan.site.history import History

    cluster = load_cluster(cluster_file, site=site)
    station = cluster.station(name)
    folder = data or cluster.folder(station.name)
    loaded = _checked_site(Path(cluster.site), need_readings=False, live=bool(cluster.gateways))
    History.played(loaded).require_sound_k()
    if loaded.settings.has_fed_channels and not cluster.feed:
        raise UserError(
            f"{loaded.folder} has fed channels beside a mesh, so {cluster_file} needs feed = true"
        )
    for warning in warning_lines([loaded]):
        _tell(warning)
    with exclusive(folder):
        initialise(folder, Identity.new(loaded.fingerprint, cluster.station_names, datetime.now(UTC)))
    print(f"Made a new log in {folder}. Start the other stations with empty folders.")


def station(
    cluster_file: ClusterFile,
    name: StationName,
    data: DataOverride = None,
    site: SiteOverride = None,
    keys: KeysOverride = None,
    listen: ListenOverride = None,
    http: Annotated[str | None, typer.Option(help="MACHINE:PORT for HTTP, in place of the file's.")] = None,
) -> None:
    """Run one station of a cluster."""
    from oddspan.net.config import Address, load_cluster
    from oddspan.station.process import run_station

    cluster = load_cluster(cluster_file, site=site, keys=keys).with_http(name, http)
    try:
        run_station(cluster, name, data or cluster.folder(name), Address.parse(listen) if listen else None)
    except LastingError as error:
        _tell(f"oddspan: {error}")
        raise typer.Exit(os.EX_CONFIG) from None


def _tell(line: str) -> None:
    print(printable(line), file=sys.stderr, flush=True)


def _checked_site(
    folder: Path, need_readings: bool = True, lenient: bool = False, live: bool = False
) -> "Site":
    from oddspan.site.history import History
    from oddspan.site.load import load_site

    site = load_site(folder, need_readings, live, lenient)
    History.played(site)
    for notice in site.check():
        _tell(f"Note: {notice}")
    return site


def _require_mesh(site: "Site") -> None:
    if site.wired:
        raise UserError(
            f"{site.paths['site.toml']}: without links.csv, [radio] needs range_m and loss; or if the sensors"
            " are wired, use `run --no-radio` or `up --feed`"
        )


def _stop_on_signals() -> None:
    """SIGINT too, as a shell starts its background jobs with that ignored."""
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.default_int_handler)


@contextmanager
def _until_stopped() -> Iterator[None]:
    _stop_on_signals()
    with suppress(KeyboardInterrupt):
        yield


@contextmanager
def _serving(site_folder: Path, folder: Path, options: "UpOptions") -> Iterator["Cluster"]:
    from oddspan.feed.sources import require_feedable
    from oddspan.launch.cluster import earlier_cluster
    from oddspan.launch.up import serving
    from oddspan.site.load import load_settings

    is_old = (folder / "site.txt").exists()
    is_only_fed = bool(options.feed) and not load_settings(site_folder).has_fed_channels
    site = _checked_site(site_folder, lenient=is_old, live=is_only_fed)
    (require_feedable if is_only_fed else _require_mesh)(site)
    earlier = earlier_cluster(folder) if is_only_fed else None
    if is_only_fed and not (site.wired or (earlier and earlier.gateways)):
        raise UserError(
            f"{site_folder} has a mesh, and no channel says that it is fed. Put the loggers' sensors in"
            " channels with fed = true; or if loggers read them all, take links.csv and [radio] out"
        )
    pace_s = site.round_seconds / options.speed
    _tell(f"Starting {site.name}: {site.sensors:,} sensors, a round every {pace_s:g} s")
    with serving(site, folder, options, _tell) as cluster:
        first, *others = (station.public_url for station in cluster.stations)
        print(f"Dashboard: {first}  (also at {' and '.join(others)})")
        if cluster.needs_token:
            print(f"Add /#token=TOKEN to that, with the token in {Path(cluster.keys, 'token')}")
        print("Press Ctrl-C to stop.", flush=True)
        yield cluster
