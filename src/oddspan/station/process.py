"""The station process: sockets, clocks and threads around the pair's replica, the port server and the web.

    event loop     every socket: gateways, the other stations, HTTP. It never touches the disk or a histogram.
    replica thread the replicated log. It waits for each sync before it speaks to the other stations.
    port server thread    the gateways' reports, and the pruning and refining that turn them into decisions.

So a slow disk delays no query, a hard round delays no heartbeat, and neither delays an operator. The threads
share only queues and frozen snapshots.
"""

import asyncio
import gc
import logging
import sys
import threading
import time
from collections.abc import Callable, Collection, Coroutine
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from typing import Any, Final

from oddspan.api.holdings import Borrowing, Lending
from oddspan.log.messages import ClockSample
from oddspan.log.node import ReplicaNode
from oddspan.net.config import Address, Cluster, Role
from oddspan.net.edits import MemberContacts
from oddspan.net.transport import Endpoint, Handler, is_crowded
from oddspan.runtime.files import exclusive
from oddspan.runtime.process import give_back_large_blocks, run_process, together
from oddspan.runtime.tasks import started
from oddspan.settings.limits import MAX_ROUND_SECONDS
from oddspan.site.load import load_site
from oddspan.site.model import Site
from oddspan.station.deposit_exchange import DepositExchange
from oddspan.station.peer_clocks import PeerClocks
from oddspan.station.replica_thread import LogExchanged, ReplicaThread
from oddspan.station.space import SpaceWatch

log = logging.getLogger(__name__)

CACHES: Final = "derived.sqlite", "values.sqlite", "values.places", "exceedances.sqlite", "archive.sqlite"
"""The files that know their log only by its digests."""
SWITCH_S: Final = 0.00005
"""After each socket call, the event loop waits this long to get the interpreter back from a busy thread.

At Python's own 5 ms, a station with 1,000 hosts stops answering for as long as its port server computes.
"""
COLLECT_OBJECTS: Final = 50_000
"""At Python's own 700, the collector walks a round's Answers again and again while they come in."""
COLLECT_S: Final = 3600.0
"""How often a station with hundreds of peers collects all its garbage. With 10,000 that takes a second."""


def run_station(cluster: Cluster, name: str, folder: Path, listen: Address | None) -> None:
    sys.setswitchinterval(SWITCH_S)
    gc.set_threshold(COLLECT_OBJECTS)
    give_back_large_blocks()
    run_process(name, lambda: _live(cluster, name, folder, listen))


async def _live(cluster: Cluster, name: str, folder: Path, listen: Address | None) -> None:
    site, task = None, asyncio.current_task()
    assert task is not None
    # Each life has a task of its own, as a failure inside one counts there as a cancellation.
    while not task.cancelling():
        with exclusive(folder):
            site = site or load_site(
                cluster.site, need_readings=False, live=bool(cluster.gateways), lenient=True
            )
            try:
                return await started(_serve(cluster, name, folder, listen, site))
            except LogExchanged as exchange:
                log.warning("%s holds other rounds than this station has gone by; starting afresh", folder)
                for cache in CACHES if exchange.same_digests else ():
                    (folder / cache).unlink(missing_ok=True)
        gc.unfreeze()


async def _serve(cluster: Cluster, name: str, folder: Path, listen: Address | None, site: Site) -> None:
    pair, space = ReplicaThread(cluster, name, folder, site), SpaceWatch()
    others, urls = list[str](), dict[str, str]()
    clocks, deposit_exchange = PeerClocks(others), DepositExchange(others)
    contacts, exposed = _contacts(cluster, folder, pair.replica_node), threading.Event()

    def follow() -> None:
        listed, known = contacts.listed, contacts.cluster
        if listed.needs_token:
            exposed.set()
        pair.replica_node.set_stations(listed.station_names, listed.copy_names)
        clocks.contacts = contacts.told
        others[:] = [each for each in known.station_names if each != name]
        urls.clear()
        urls.update({each.name: each.public_url for each in known.keepers})
        urls.setdefault(name, cluster.station(name).public_url)

    follow()

    def from_station(peer: str, message: object) -> None:
        if isinstance(message, ClockSample):
            clocks.receive(peer, message)
            contacts.hear(message.contacts)
            pair.window.hear(endpoint, peer, message)
        elif isinstance(message, Borrowing | Lending):
            deposit_exchange.receive(peer, message)
        else:
            pair.handler.message(peer, message)

    def station_up(peer: str) -> None:
        pair.window.renew(peer)
        clocks.ask(peer)

    handlers: dict[Role, Handler] = {
        "station": Handler(
            pair.handler.message_type | ClockSample | Borrowing | Lending, from_station, station_up
        )
    }
    parts: list[Callable[[Endpoint], Coroutine[Any, Any, None]]] = [pair.run, clocks.run]
    # In lockstep the other stations only keep the log, and the rest would be most of their cost.
    if name == cluster.station_names[0] or not cluster.lockstep:
        from oddspan.station.backend import StationBackend, note_downloads, note_start, web_options
        from oddspan.station.port_thread import PortThread
        from oddspan.station.services import run_services

        port_server = PortThread(cluster, site, pair)
        options = replace(web_options(cluster, name, folder, urls), exposed=exposed)
        handlers |= port_server.handlers
        deposit_exchange.own = lambda mesh: port_server.status.holding(mesh)
        parts += [
            port_server.run,
            lambda endpoint: space.run(folder, lambda: pair.replica_node.status.rounds * site.round_seconds),
            lambda endpoint: run_services(
                StationBackend(pair, port_server, endpoint.troubles, clocks, deposit_exchange, space), options
            ),
        ]
        note_start(pair, name, bool(cluster.webhook))
        if cluster.lockstep and site.has_file:
            note_downloads(pair, site)

    if is_crowded(cluster):
        parts.append(lambda endpoint: _collect_between_rounds(pair))
    gc.freeze()
    endpoint = deposit_exchange.endpoint = Endpoint(cluster, name, site.round_slots, handlers)
    with closing(pair.replica_node):
        try:
            await endpoint.listen(listen)
            endpoint.dial_stations(contacts, follow)
            await together(*(part(endpoint) for part in parts))
        finally:
            await endpoint.close()


def _contacts(cluster: Cluster, folder: Path, node: ReplicaNode) -> MemberContacts:
    """While its store is not open, any station may be a member."""

    def is_member(name: str) -> bool:
        members = node.status.members
        return members is None or name in members.stations

    def objection(listed: Collection[str]) -> str | None:
        members = node.status.members
        if members is None or len(members.voters.intersection(listed)) > 1:
            return None
        return f"must keep two of the voters {', '.join(sorted(members.voters))} until a new one serves"

    return MemberContacts(cluster, folder, is_member, objection)


async def _collect_between_rounds(pair: ReplicaThread) -> None:
    """Left to itself, Python would do so amid a round's Answers. With 10,000 that pause breaks the pair."""
    gc.set_threshold(COLLECT_OBJECTS, 10, 2**30)
    while True:
        await asyncio.sleep(COLLECT_S)
        rounds, until_s = pair.replica_node.status.rounds, time.monotonic() + MAX_ROUND_SECONDS
        while rounds == pair.replica_node.status.rounds and time.monotonic() < until_s:
            await asyncio.sleep(1)
        await asyncio.sleep(2)  # The port server forgets the round meanwhile, and the clients get it.
        gc.collect()
