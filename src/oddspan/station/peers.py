"""The peers at a station's gateway port, and what the station's log says that bears on them. No I/O.

A *peer* is the process at the port's other end: a gateway, or a host that simulates any number of them.
"""

import math
from collections import defaultdict, deque
from typing import Final, NamedTuple

import numpy as np

from oddspan.net.config import Cluster
from oddspan.protocol.health import HostHealth
from oddspan.protocol.messages import GatewayToStation, Saved
from oddspan.protocol.names import Names, RoundName
from oddspan.settings.schema import SLOTS_PER_SECOND
from oddspan.site.model import Site
from oddspan.station.setup import peer_of

KEPT_REPORTS: Final = 32


class LogView(NamedTuple):
    """The station's log, as far as the port goes by it."""

    log: str = ""
    saved: int = 0
    age_s: float = 0.0
    names: Names = ()
    """Of the last saved round, and of the verdicts that wait here or at a station within reach."""
    last_name: RoundName | None = None
    last: Saved | None = None
    saving: bool = False
    """The log has a pair, by all that this station knows."""
    outdated: bool = False
    """This station's copy is known to lack an unknown part."""
    lost: bool = False
    """This station's copy is from a backup, with which the log may be about to begin again."""
    last_loss: int = 0
    earlier_losses: tuple[int, ...] = ()
    wall_s: float = math.inf
    """By this station's clock."""
    start_ms: int = 0
    """When the log was made."""
    last_fed: Saved | None = None

    def has_untold_loss(self, heard: int | None) -> bool:
        """Whether a host that has `heard` this mark has yet to hear that of the last loss.

        Its mark need not be among the `earlier_losses`, since a backup knows none that came after it.
        """
        return bool(self.last_loss) and heard not in (None, self.last_loss)


class Arrival(NamedTuple):
    report: GatewayToStation
    at_s: float


class Peers:
    """Peers go by index. Each is in at most one of `ready`, `running` and `apart`."""

    def __init__(self, cluster: Cluster, site: Site, station: str = "") -> None:
        self.connected = 0
        """How many connections are open. A host that is getting ready has one, and says nothing."""
        self.last: dict[int, GatewayToStation] = {}
        """The last report on each open connection, whether it counted or not."""
        self.ready: dict[int, int] = {}
        """Those that wait to be started, and the slot that each had reached before."""
        self.running: dict[int, GatewayToStation] = {}
        """Those that run on this station's clock."""
        self.zeros_s: dict[int, float] = {}
        """When the clock of each of those was at slot 0, by this station's steady clock."""
        self.apart: dict[int, deque[Arrival]] = {}
        """Those that run on another clock, or ahead of this one, with the reports that may count later."""
        self.held: set[int] = set()
        """The hosts that say that they wait for the others."""
        self.due: set[int] = set()
        """Those that are owed a reply."""
        self.reached: set[int] = set()
        """The gateways whose Answers this station could judge by its own log."""
        self.health: dict[int, HostHealth] = {}
        self._cluster, self._station = cluster, station
        self.assign(site)

    def assign(self, site: Site) -> None:
        """Share out the gateways of this revision."""
        self.peer_of = peer_of(self._cluster, site)
        self.count = max(len(self._cluster.peer_names), max(self.peer_of) + 1)
        self.gateways_of: dict[int, list[int]] = defaultdict(list)
        for gateway, peer in enumerate(self.peer_of):
            self.gateways_of[peer].append(gateway)
        self.used = set(np.flatnonzero(site.in_use(site.sensors + np.arange(site.gateways))).tolist())
        """The gateways that are not retired."""

    def note(self, peer: int, report: GatewayToStation, logged: bool) -> None:
        """`logged` says that the log has all the peer's revisions."""
        self.last[peer] = report
        (self.reached.update if logged else self.reached.difference_update)(self.gateways_of[peer])
        if report.health:
            self.health[peer] = report.health

    def set_ready(self, peer: int, slot: int) -> None:
        self.discount(peer)
        self.ready[peer] = slot

    def set_running(self, peer: int, arrival: Arrival) -> None:
        """Its zero stays as it was, unless the report would then have left too soon, or after it came."""
        report, at_s = arrival
        self.ready.pop(peer, None)
        self.apart.pop(peer, None)
        self.running[peer] = report
        zero_s = self.zeros_s.get(peer, math.inf)
        if (left_s := self.left_s(report)) is not None:
            zero_s = max(zero_s, left_s - (report.slot + 1) / SLOTS_PER_SECOND)
        self.zeros_s[peer] = min(zero_s, at_s - report.slot / SLOTS_PER_SECOND)

    def left_s(self, report: GatewayToStation) -> float | None:
        """The earliest that it can have been sent, if it says."""
        left_ms = report.not_before_ms.get(self._station)
        return None if left_ms is None else left_ms / 1000

    def delay_s(self, peer: int, at_s: float) -> float:
        """Of a running peer's last report, which came then. It is 0 unless a drift can be ruled out."""
        if self.left_s(report := self.running[peer]) is None:
            return 0
        return at_s - self.zeros_s[peer] - report.slot / SLOTS_PER_SECOND

    def set_apart(self, peer: int, arrival: Arrival) -> None:
        before = self.apart.get(peer, ())
        kept = (
            each for each in before if each.report.told and each.report.clock_id == arrival.report.clock_id
        )
        self.discount(peer)
        self.apart[peer] = deque([*kept, arrival], KEPT_REPORTS)

    def discount(self, peer: int) -> None:
        for table in self.ready, self.running, self.zeros_s, self.apart:
            table.pop(peer, None)

    def drop(self, peer: int) -> None:
        self.discount(peer)
        self.last.pop(peer, None)
        self.held.discard(peer)
        self.health.pop(peer, None)
        self.reached.difference_update(self.gateways_of[peer])
