"""Where a readings file joins a log that has begun, as when it is a logger's next download.

Stations that worked that out alone could disagree, by a round that only one of them holds. So the leader
saves it as the note `placement-N`, of which the log keeps one. Hosts learn it from the stations.
"""

import logging
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from typing import Final

import msgspec
from msgspec import Struct

from oddspan.log.decision import revision_of, time_of
from oddspan.log.node import ReplicaNode
from oddspan.log.store import Reader, StoreError
from oddspan.net.config import Cluster
from oddspan.net.port import GatewayToStation
from oddspan.site.formats.cache import NoScratchError
from oddspan.site.history import History
from oddspan.site.model import Site
from oddspan.station.desk import GATHER_S

log = logging.getLogger(__name__)

_ROUNDING: Final = timedelta(milliseconds=0.5)
"""A log's times are whole milliseconds."""


class Placement(Struct, frozen=True, array_like=True):
    """As the cluster file's keys of these names."""

    first_round: int
    first_record: str | None


class _Note(Struct, frozen=True, array_like=True, tag="placement"):
    placement: Placement
    stated: Placement
    """By the cluster file at the time. One that states another is newer than this note."""


def _note_id(number: int) -> str:
    return f"placement-{number}"


def _stated(cluster: Cluster) -> Placement:
    return Placement(cluster.first_round, cluster.first_record)


def last_placement(reader: Reader, cluster: Cluster) -> tuple[int, Placement]:
    """How many the log has, and the latest, unless the cluster file's is newer. Raises StoreError."""
    count, placement = 0, _stated(cluster)
    while saved := reader.note(_note_id(count)):
        note, count = msgspec.msgpack.decode(saved.body, type=_Note), count + 1
        placement = note.placement if note.stated == _stated(cluster) else _stated(cluster)
    return count, placement


def last_rounds(reader: Reader) -> Iterator[tuple[int, bytes]]:
    """The last pending one and the last saved one. Raises StoreError."""
    for draft in reader.drafts(reader.pending_end() - 1, 1):
        yield draft.round, draft.body
    for entry in reader.rounds(reader.head()[1].saved.rounds - 1, 1):
        yield entry.round, entry.body


def first_record(site: Site) -> str | None:
    """What tells a new download from the same file with a mended `start_time`. None if it cannot be read."""
    with suppress(NoScratchError):
        return site.recording.first_record(site.reads_by) if site.recording else None
    return None


def place(
    history: History,
    last_round: tuple[int, bytes],
    earlier: Placement,
    unbegun: Iterable[int],
    tell: Callable[[str], None],
) -> int:
    """The round of the file's first record, such that the log goes on with the first that it has not had.

    `unbegun` is each host's first round. It cannot begin again the one in which it was stopped.
    """
    site, kept, (number, body) = history.site, earlier.first_round, last_round
    if not (body and site.recording) or (last_ms := time_of(body)) is None:
        return kept
    if not site.start:
        return 0
    same_file = earlier.first_record in (None, first_record(site))
    if same_file and site.numbered:
        return kept
    last, interval = datetime.fromtimestamp(last_ms / 1000, UTC), timedelta(seconds=site.interval_s)
    had = (last + _ROUNDING - site.start) // interval + 1
    # Other [readings] may date the same records anew. But a new start_time with a new file is a download.
    manners = [site.reads_by, *(each.settings.readings for each in history.sites[revision_of(body) :])]
    for stated in manners:
        if same_file or stated.start_time == site.reads_by.start_time:
            read = site.recording.contents(stated)
            step_s = read.interval_s or site.round_seconds
            if read.timeline and step_s != site.interval_s:
                continue
            played = timedelta(seconds=(number - kept) * step_s)
            if number >= kept and (read.start is None or abs(last - read.start - played) <= _ROUNDING):
                return kept

    until = f"{last:%F %T} UTC"
    if had > site.rounds:
        tell(f"Note: the readings end before the log, at {until}. To play them, name a new data folder")
    elif had > 0:
        tell(f"Note: the log has the rounds up to {until}, so the readings are played from there on")
    else:
        tell(f"Note: the log ends at {until}, so the readings are played from their first record")
    # A restart reboots every sensor. If there is time between the downloads, they get a round to rejoin in.
    rejoined = max([number + 1, *unbegun]) + 1
    return min(number + 1 - min(had, site.rounds), rejoined)


class Placing:
    """A station's part, for simulated hosts. Once it has caught up and found the place, that stands."""

    def __init__(self, node: ReplicaNode, cluster: Cluster) -> None:
        self._node, self._cluster = node, cluster
        self._final = cluster.lockstep or bool(cluster.gateways)
        self._found: int | None = cluster.first_round
        self._seen: object = None
        self._ready: dict[int, int] = {}
        """How far each host that waits to start had come."""
        self._ready_s = 0.0
        self._proposed = -1
        self._told = False

    def hear(self, peer: int, report: GatewayToStation) -> None:
        identity = self._node.status.identity
        if not report.running and identity and report.log in ("", identity.log):
            self._ready_s = self._ready_s if peer in self._ready else time.monotonic()
            self._ready[peer] = report.slot

    def first_round(self, history: History) -> int | None:
        """None while the file is a new one, and the log has yet to say where it joins."""
        if not (history.site.recording and (self._final or history.site.start)):
            self._final, self._found = True, history.site.first_round
        gathered = len(self._ready) == len(self._cluster.peer_names) or (
            bool(self._ready) and time.monotonic() - self._ready_s > GATHER_S
        )
        if not self._final and (seen := (self._node.status, gathered)) != self._seen:
            with suppress(StoreError):  # A store that cannot be read must not stop the judging.
                self._found, self._seen = self._find(history, gathered), seen
        return self._found

    def _find(self, history: History, gathered: bool) -> int | None:
        status, site = self._node.status, history.site
        count, earlier = last_placement(self._node.reader, self._cluster)
        if self._seen is None:
            self._found = earlier.first_round  # Its last round may be damaged.
        last = max(last_rounds(self._node.reader), default=(-1, b""))
        record = first_record(site) or earlier.first_record
        first, remarks = earlier.first_round, list[str]()
        same_file = earlier.first_record in (None, record)
        if not (same_file and first > last[0]):
            unbegun = [-(-slot // site.round_slots) for slot in self._ready.values()]
            first = place(history, last, earlier, unbegun, remarks.append)
        # Stations without the readings date rounds by their clocks, which says nothing of the file.
        if same_file and first + site.rounds - site.first_round <= last[0] + 1:
            first = earlier.first_round
        if (placement := Placement(first, record)) == earlier:
            self._final = status.serving
            return first
        moved = first != earlier.first_round
        whole = status.saving and status.duty and status.duty.next_round <= status.rounds
        if whole and (gathered or not moved) and self._proposed < count:
            note = msgspec.msgpack.encode(_Note(placement, _stated(self._cluster)))
            self._node.submit(_note_id(count), note)
            self._proposed = count
            for remark in remarks if moved else ():
                log.info("%s", remark)
        if moved and not self._told:
            log.info("the readings file is new, so it judges once a leader and the hosts have started on it")
            self._told = True
        return None if moved else first
