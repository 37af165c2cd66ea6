"""What a station's threads show to its HTTP interface."""

import asyncio
import hashlib
import logging
import time
from collections.abc import Callable, Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Final

import msgspec

from oddspan.alarms.findings import Started
from oddspan.api.backend import LateVerdict, Unavailable, Wanted, WebOptions
from oddspan.api.downloads import download_of, note_of
from oddspan.api.holdings import Holding
from oddspan.api.models import Part, Status
from oddspan.api.revocations import Revocations
from oddspan.api.times import iso
from oddspan.log.decision import Decision, time_of
from oddspan.log.membership import Membership
from oddspan.log.notes import KEEPS_PLACES, OPENING
from oddspan.log.queue import Queue
from oddspan.log.record import Note, RoundRecord
from oddspan.log.status import ReplicaStatus
from oddspan.net.config import Address, Cluster
from oddspan.net.keys import token_for
from oddspan.protocol.health import HostHealth
from oddspan.protocol.wire import Fetched, Wants
from oddspan.site.files import SiteFiles
from oddspan.site.history import History, SiteRevision
from oddspan.site.model import Site
from oddspan.station.deposit_exchange import DepositExchange
from oddspan.station.peer_clocks import PeerClocks
from oddspan.station.port_thread import PortThread
from oddspan.station.replica_thread import HUNG_S, ReplicaThread
from oddspan.station.space import SpaceWatch

log = logging.getLogger(__name__)

MOST_TROUBLES: Final = 3


def web_options(cluster: Cluster, name: str, folder: Path, urls: dict[str, str]) -> WebOptions:
    station = cluster.station(name)
    http = Address.parse(station.http)
    return WebOptions(
        folder,
        http.machine,
        http.port,
        urls,
        token_for(cluster, name),
        not cluster.needs_token,
        Path(station.certificate) if station.certificate else None,
        Path(station.private_key) if station.private_key else None,
        cluster.webhook,
        cluster.speed == 1 and not cluster.lockstep,
        cluster.alertmanagers,
    )


def note_start(pair: ReplicaThread, name: str, has_webhook: bool) -> None:
    """Call this before the replica's first step, so that whoever hears from it also hears this.

    The note ends an earlier release's part of the log. It also lifts the numbers of later deliveries above
    all that the webhook has had, as the log may have gone back to a backup.
    """
    clock_us = time.time_ns() // 1000 if has_webhook else None
    note = msgspec.msgpack.encode(Started(name, clock_us, by_majority=True))
    pair.opening = f"{OPENING}{name}-{clock_us}{KEEPS_PLACES}"
    pair.replica_node.submit(pair.opening, note)


def note_downloads(pair: ReplicaThread, site: Site) -> None:
    """For a `run`, whose hosts place no file."""
    for download in filter(None, (download_of(each.dating) for each in History.played(site).sites)):
        pair.replica_node.submit(hashlib.sha256(note_of(download)).hexdigest(), note_of(download))


def _pending_count(status: ReplicaStatus, unqueued: Queue | None) -> int:
    return len(unqueued.drafts) if unqueued else status.pending


class StationBackend:
    def __init__(
        self,
        pair: ReplicaThread,
        port_thread: PortThread,
        troubles: Callable[[], list[str]] = list,
        clocks: PeerClocks | None = None,
        deposit_exchange: DepositExchange | None = None,
        space: SpaceWatch | None = None,
    ) -> None:
        """`troubles` is the endpoint's."""
        self._troubles, self._space = troubles, space or SpaceWatch()
        self._deposit_exchange = deposit_exchange or DepositExchange(())
        self._clocks = clocks or PeerClocks(())
        self._clocks.shown_error_s = lambda: port_thread.clock_error_s()
        pair.revisions.clock_error_s = self._clocks.error_s
        self._pair = pair
        self._replica_node = pair.replica_node
        self._port_thread = port_thread

    @property
    def site(self) -> Site:
        return self._pair.revisions.known.site

    def history(self) -> History:
        return self._pair.revisions.history()

    def known_history(self) -> History:
        return self._pair.revisions.known

    async def revise(
        self,
        files: SiteFiles,
        base: int,
        comment: str,
        operator: str = "",
        bar: str | None = None,
        saved_ms: int | None = None,
    ) -> SiteRevision:
        saved = await asyncio.to_thread(
            self._pair.revisions.propose, files, base, comment, operator, bar, saved_ms
        )
        self._pair.wake()
        return await asyncio.wrap_future(saved)

    def status(self) -> Status:
        status, port = self._replica_node.status, self._port_thread.status
        hung = "its disk does not answer" if self._pair.busy_s > HUNG_S else None
        if status.is_copy:  # No gateway connects to a copy.
            port = port._replace(standstill=None, feed_standstill=None)
        standstill = self._port_thread_hung or port.standstill
        stalls: dict[Part, str | None] = {
            "log": hung or (status.reason if status.stalled else status.damage),
            "rounds": standstill,
        }
        if len(troubles := self._troubles()) > MOST_TROUBLES:
            troubles[MOST_TROUBLES:] = [f"{len(troubles) - MOST_TROUBLES:,} more peers are refused"]
        members, disk = status.members or Membership(()), self._space.space
        if status.left_out_for:
            troubles.append(
                f"{members.left_out} is left out, and there is no spare: it {status.left_out_for}"
            )
        if status.stale and len(status.awaiting) == 1 and len(members.stations) > 2:
            troubles.append(f"if {status.awaiting[0]} is gone, see `oddspan go-on-without`")
        if disk and disk.is_low:
            troubles.append(disk.warning)
        warnings = self._pair.revisions.warning, port.feed_warning, *troubles
        return Status(
            name=status.name,
            leader=status.leader,
            pair=list(status.pair),
            last_saved=status.last_saved,
            saving=status.saving and not hung,
            serving=status.serving,
            log=status.identity.log if status.identity else None,
            term=status.term,
            pending=_pending_count(status, self._port_thread.unqueued.queue),
            notes=status.notes,
            late=status.late,
            fed=status.fed,
            last_fed=iso(status.last_fed.time_ms) if status.last_fed else None,
            feed_standstill=port.feed_standstill,
            awaiting=status.awaiting,
            reason=hung or status.reason or standstill,
            warning="; ".join(filter(None, warnings)) or None,
            stalls={part: cause for part, cause in stalls.items() if cause},
            undeclared=port.undeclared,
            stale=status.stale,
            stations=members.stations,
            left_out=members.left_out or None,
            disk=disk,
        )

    def set_wanted(self, wanted: Wanted) -> None:
        self._port_thread.wanted = wanted

    @property
    def recorded(self) -> bool:
        return self._port_thread.status.recorded

    def offers(self) -> Sequence[Fetched] | None:
        return self._port_thread.status.offers

    def set_wants(self, wants: dict[int, Wants]) -> None:
        self._port_thread.wants = wants

    def set_fit(self, fit: bool) -> None:
        self._replica_node.set_fit(fit and not self._port_thread_hung)

    @property
    def _port_thread_hung(self) -> str | None:
        late = self._port_thread.busy_s > max(HUNG_S, self.site.round_seconds)
        return "judging one round is taking longer than a round" if late else None

    def start_time(self) -> datetime:
        if identity := self._replica_node.status.identity:
            return identity.start_time
        if not (queue := self._port_thread.unqueued.queue):
            raise Unavailable("this station holds no log")
        return datetime.now(UTC) - timedelta(seconds=queue.frontier.rounds * self.site.round_seconds)

    def rounds(self, first: int, limit: int) -> Sequence[RoundRecord]:
        return self._replica_node.reader.rounds(first, limit)

    def time_ms(self, round: int) -> int | None:
        for entry in self.rounds(round, 1):
            return time_of(entry.body)
        raise Unavailable("this station is copying its log again")

    def notes(self, first: int, limit: int) -> Sequence[Note]:
        return self._replica_node.reader.notes(first, limit)

    def note(self, note_id: str) -> Note | None:
        return self._replica_node.reader.note(note_id)

    def notes_named(self, prefix: str) -> Sequence[int]:
        return self._replica_node.reader.notes_named(prefix)

    def late(self, first: int, limit: int) -> Sequence[Note]:
        return self._replica_node.reader.late(first, limit)

    def fed(self, after: str, limit: int) -> Sequence[Note]:
        return self._replica_node.reader.fed(after, limit)

    def borrowed(self, seal: bytes) -> History | None:
        return self._port_thread.status.borrowed.get(seal)

    def recounts(self) -> int:
        queue = self._port_thread.unqueued.queue
        return queue.recounts if queue else self._replica_node.status.recounts

    def first_unsaved(self) -> int:
        return 0 if self._pair.caught_up else self._port_thread.status.first_new

    async def pending(self, limit: int, first: int = 0) -> Sequence[Decision]:
        status, queue = self._replica_node.status, self._port_thread.unqueued.queue
        if not _pending_count(status, queue):
            return []
        return await asyncio.to_thread(self._replica_node.pending, max(first, status.rounds), limit, queue)

    async def pending_late(self, limit: int, first: int) -> Sequence[LateVerdict | None]:
        late = await asyncio.to_thread(
            self._replica_node.pending_late, first, limit, self._port_thread.unqueued.queue
        )
        return [LateVerdict(rounds, verdict) if verdict else None for rounds, verdict in late]

    def has_run_before(self) -> bool:
        starts = self.notes_named(f"{OPENING}{self._replica_node.status.name}-")
        own = self.note(self._pair.opening)  # Read second, as it may be saved between the two reads.
        return any(not own or each != own.number for each in starts)

    async def submit(self, note: bytes, bar: str | None = None) -> None:
        await self.submit_as(hashlib.sha256(note).hexdigest(), note, bar)

    async def submit_as(self, note_id: str, note: bytes, bar: str | None = None) -> None:
        saved = self._replica_node.submit(note_id, note, bar)
        self._pair.wake()
        await asyncio.wrap_future(saved)

    async def most_saved(self) -> int:
        bound = self._replica_node.most_saved()
        self._pair.wake()
        return await asyncio.wrap_future(bound)

    async def go_on_without(self, gone: str) -> None:
        given = self._replica_node.go_on_without(gone)
        self._pair.wake()
        await asyncio.wrap_future(given)
        log.warning("an operator vouches for the disks of the stations that are left without %s", gone)

    def last_loss(self) -> int | None:
        status = self._replica_node.status
        return status.last_loss if status.notes and not status.lost else None

    def kept_at_loss(self) -> tuple[int, int]:
        lineage = reversed(self._replica_node.reader.disks().lineage)
        return next(((mark, kept) for mark, kept in lineage if kept is not None), (0, 0))

    @property
    def revocations(self) -> Revocations:
        return self._clocks.revocations

    def is_proposed(self, note_id: str) -> bool:
        return self._replica_node.is_proposed(note_id)

    def clock_error_s(self) -> float:
        return self._clocks.error_s()

    def health(self) -> Sequence[HostHealth]:
        return self._port_thread.status.health

    async def holdings(self, meshes: Sequence[int]) -> dict[int, Holding]:
        return await self._deposit_exchange.holdings(meshes)

    def subscribe(self, wake: Callable[[], None]) -> None:
        self._pair.subscribers.append(wake)
