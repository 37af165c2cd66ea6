"""`oddspan up`: a cluster paced by the wall clock, which serves until it is stopped."""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Final

from msgspec import structs

from oddspan.errors import UserError
from oddspan.feed.sources import FeedOptions
from oddspan.launch.children import ChildProcess, require_alive
from oddspan.launch.cluster import LOOPBACK, STATIONS, Running, earlier_cluster, launched, place, polling
from oddspan.launch.download import answer_for
from oddspan.launch.ports import Ports
from oddspan.log.database import StoreError
from oddspan.log.reader import StoreReader
from oddspan.log.record import ANOTHER_SITE
from oddspan.log.revisions import read_history
from oddspan.net.config import Address, Cluster, check_cluster
from oddspan.runtime.files import exclusive, write_whole
from oddspan.site.alarming import warning_lines
from oddspan.site.history import AT_A_START, History, SiteRevision
from oddspan.site.model import Site

USUAL_PORT: Final = 8400
PATIENCE_S: Final = 10.0
"""How long stations that answer may take to form a pair before the operator is told what they wait for."""


@dataclass(frozen=True)
class UpOptions:
    """Where `hosts`, `seed` or `port` is None, the folder's earlier choice stands."""

    speed: float = 1.0
    hosts: int | None = None
    seed: int | None = None
    port: int | None = None
    no_spare: bool = False
    listen: str = LOOPBACK
    certificate: Path | None = None
    private_key: Path | None = None
    webhook: str | None = None
    from_record: str | None = None
    alertmanagers: tuple[str, ...] = ()
    feed: FeedOptions | None = None
    """It takes the place of the hosts, unless the site has fed channels beside a mesh."""
    rewind: bool = False


@contextmanager
def serving(site: Site, folder: Path, options: UpOptions, tell: Callable[[str], None]) -> Iterator[Cluster]:
    """Enters once the stations serve. `tell` hears of trouble, also from another thread."""
    with exclusive(folder), Ports() as ports:
        earlier = earlier_cluster(folder)
        cluster, history = _plan(site, folder, earlier, options, ports), _longest_history(site, folder)
        if history and (revision := _edits(history, folder, tell)):
            history = history.then(revision)
            cluster = structs.replace(cluster, site_revision=revision.number)
            tell(f"The site has been edited. Revision {revision.number} changes:")
            for change in revision.changes:
                tell(f"  {change}")
        history = history or History.begin(site)
        for warning in warning_lines([history.site]):
            tell(warning)
        for note in history.unknown_names():
            tell(f"Note: {note}")
        own = [f"--site={site.folder.absolute()}"]  # It may declare all of the feed's sources.
        secret = folder / "mqtt-password"
        feed = own + options.feed.arguments(secret, site.settings.sources) if options.feed else []
        if not cluster.gateways:
            stated = answer_for(history, folder, cluster, options.from_record, tell, options.rewind)
            cluster = structs.replace(
                cluster, first_round=stated.first_round, answer=stated.answer, rewind=stated.rewind
            )
        description = folder / "cluster.json"
        description.unlink(missing_ok=True)
        try:
            with launched(folder, site, cluster, datetime.now(UTC), feed) as running:
                _await_stations(running, tell)
                write_whole(description, running.describe())
                with _watch_exits(running.children, tell):
                    yield running.cluster
        finally:
            description.unlink(missing_ok=True)


def _longest_history(site: Site, folder: Path) -> History | None:
    """None if no station has saved any. The site must then be one to begin with."""
    longest: History | None = None
    for station in STATIONS:
        with suppress(StoreError):  # The others have copies.
            history = read_history(StoreReader(folder / station), site)
            if history and not (longest and longest.site.revision >= history.site.revision):
                longest = history
    if longest is None:
        marker = folder / "site.txt"
        if not marker.exists():
            History.played(site).require_sound_k()
        elif marker.read_bytes().strip() != site.fingerprint.encode():
            raise UserError(f"{folder} {ANOTHER_SITE}")
    return longest


def _edits(longest: History, folder: Path, tell: Callable[[str], None]) -> SiteRevision | None:
    """How the site differs from the log's latest revision, as far as that counts."""
    for name in longest.overruled():
        tell(f"Note: the edit of {name} is not in force, as a played revisions/ROUND/ replaces it; edit that")
    if longest.has_folder(latest := longest.site.revision):
        return None
    if longest.has_folder():
        own = longest.draft(longest.folder_files(), AT_A_START) if longest.restated() else None
        own = own if own and own.changes else None
        if not (own and longest.then(own).has_folder(own.number)):
            kept, cure = f"the rest of {latest}" if own else latest, "to go back, use `oddspan revise`"
            tell(f"Note: the site's folder is as an earlier revision, and {kept} stays in force; {cure}")
        return own
    revision = longest.draft(longest.folder_files(), AT_A_START)
    if longest.then(revision).site.roster[0][0] >= longest.site.sensors:
        raise UserError(
            f"{folder} holds the rounds of another site, with none of these sensors: name a new folder."
            " To replace every sensor, use `oddspan revise`"
        )
    return revision


def _plan(site: Site, folder: Path, earlier: Cluster | None, options: UpOptions, ports: Ports) -> Cluster:
    hosts, seed = options.hosts or 1, options.seed or 0
    http_ports = [USUAL_PORT + index for index in range(2 if options.no_spare else 3)]
    is_beside = site.settings.has_fed_channels
    is_only_fed = bool(options.feed) and not is_beside
    if earlier:
        if earlier.gateways and is_beside:
            raise UserError(f"the rounds in {folder} are a feed's, so a mesh beside it needs a new folder")
        if bool(earlier.gateways) != is_only_fed:
            made = "with" if earlier.gateways else "without"
            raise UserError(f"{folder} was made {made} --feed; go on {made} it, or name a new folder")
        hosts, seed = len(earlier.host_addresses), earlier.seed if options.seed is None else options.seed
        http_ports = [Address.parse(station.http).port for station in earlier.stations]
        if options.hosts not in (None, hosts):
            raise UserError(f"{folder} was made with --hosts {hosts}, and each host keeps its own sensors")
        if options.no_spare and len(http_ports) > 2:
            raise UserError(f"{folder} was made with a spare, and `up` keeps its stations")
    if options.port is None:
        http = [ports.prefer(options.listen, port) for port in http_ports]
    else:
        http = [ports.take(Address(options.listen, options.port + index)) for index in range(len(http_ports))]

    cluster = place(ports, site, http, 0 if is_only_fed else hosts)
    certificate, private_key = (
        path and str(path.absolute()) for path in (options.certificate, options.private_key)
    )
    stations = (
        structs.replace(s, certificate=certificate, private_key=private_key) for s in cluster.stations
    )
    cluster = structs.replace(
        cluster,
        stations=tuple(stations),
        feed=is_beside,
        speed=options.speed,
        seed=seed,
        webhook=options.webhook,
        alertmanagers=options.alertmanagers,
    )
    check_cluster(cluster)
    return cluster


def _await_stations(running: Running, tell: Callable[[str], None]) -> None:
    answered_s = None
    for now_s in polling():
        require_alive(running.children)
        statuses = [status for station in running.cluster.stations if (status := running.status(station))]
        if len(statuses) < len(running.cluster.stations):
            continue
        waiting = [status for status in statuses if not (status.serving and status.saving)]
        answered_s = now_s if answered_s is None else answered_s
        if not waiting or now_s - answered_s > PATIENCE_S:
            for status in waiting:
                tell(f"station {status.name} is waiting: {status.reason}")
            return


@contextmanager
def _watch_exits(children: list[ChildProcess], tell: Callable[[str], None]) -> Iterator[None]:
    """Reports each process that ends, and collects it so that its id is seen to be gone."""
    over = threading.Event()

    def watch(living: list[ChildProcess]) -> None:
        while not over.wait(0.1):
            for child in [child for child in living if child.process.poll() is not None]:
                living.remove(child)
                tell(f"{child.exit_reason()}; its `argv` in cluster.json starts it again")

    thread = threading.Thread(target=watch, args=(list(children),), daemon=True)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join(1)
