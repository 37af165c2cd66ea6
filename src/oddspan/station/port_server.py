"""The server of the gateway port: reports in, replies and named verdicts out. No I/O.

It checks each report, and hands it to its parts: `ConfigSync` for the revisions, `Clock` for the rounds and
their names, and for hosts `Pacer` and `Placer`. In lockstep, `Turns` takes the clock's place.
"""

from collections.abc import Callable
from functools import partial
from typing import Any, Final

from msgspec import structs

from oddspan.api.backend import Wanted
from oddspan.errors import DecodeError
from oddspan.log.decision import Decision
from oddspan.log.membership import SEATS
from oddspan.log.replica import FIRST_TERM
from oddspan.net.config import FEED_PEER, Cluster
from oddspan.protocol.hostlink import HostToStation, StationToHost
from oddspan.protocol.messages import (
    LAST_RESORT,
    LEAD_ROUNDS,
    REPORT_S,
    GatewayToStation,
    StationToGateway,
    Words,
)
from oddspan.protocol.wire import Wants
from oddspan.settings.limits import MAX_ROUNDS
from oddspan.site.history import History
from oddspan.site.model import Site
from oddspan.station.clock import Clock
from oddspan.station.config_sync import ConfigSync
from oddspan.station.downloads import Placer
from oddspan.station.intake import Intake
from oddspan.station.median_intake import MedianIntake
from oddspan.station.pacing import Pacer
from oddspan.station.peers import LogView, Peers
from oddspan.station.port_status import PortStatus
from oddspan.station.setup import settings_for
from oddspan.station.slack import Slack
from oddspan.station.succession import Succession
from oddspan.station.turns import Turns

ENDLESS_ROUNDS: Final = 2**39
"""Real gateways' readings never end. This is 17,000 years of the shortest rounds."""
STILL_S: Final = 30.0
"""Peers whose time has not moved for so long, and for two rounds, have stopped. Less pages for slow hosts."""

Replies = list[tuple[int, Any]]
"""Each peer's index, and its `StationToGateway` or `StationToHost`."""


class PortServer:
    """Times are seconds of a steady clock."""

    def __init__(self, cluster: Cluster, site: Site, station: str = "") -> None:
        self.log_view = LogView()
        self.first_new = ENDLESS_ROUNDS
        """Earlier rounds may have been saved before this port server was made."""
        self.report_type = GatewayToStation if cluster.gateways else HostToStation
        settings = settings_for(site, cluster.protocol)
        history = History.played(site) if cluster.lockstep else History.begin(site)
        self._cluster, self._round_slots = cluster, settings.round_slots
        most = ENDLESS_ROUNDS if cluster.gateways else site.rounds or MAX_ROUNDS
        self._rounds = min(cluster.rounds or most, most)
        self._conductor = conductor = Succession(history, settings, cluster.lockstep)
        self.fetch_dispatcher = conductor.fetch_dispatcher
        self.fetch_dispatcher.recorded = not cluster.gateways
        self.peers = Peers(cluster, history.site, station)
        self.config = ConfigSync(history, self.peers, conductor)
        self.clock = Clock(cluster, settings.round_slots, self.peers, conductor)
        self.intake = Intake(self.config, cluster.feed)
        self.medians = MedianIntake()
        self.placer = Placer(len(cluster.host_addresses))
        slots_per_s = cluster.speed * settings.round_slots / site.round_seconds
        self._pacer = Pacer(slots_per_s, cluster.speed > 1, self.peers, self.clock, conductor)
        self._turns = (
            Turns(conductor, history.site.gateways, settings.round_slots) if cluster.lockstep else None
        )
        self._slack = Slack()
        self._slack_slots_per_s = 0 if cluster.speed > 1 else slots_per_s
        """Above real time the hosts wait for the station, so no wall clock sets a deadline."""
        self._replied_s: dict[int, float] = {}
        self._due_on: int | None = None
        """The running clock in whose ticks revisions are due."""
        self._met: dict[int, int] = {}
        """The life in which it first heard each host."""
        self._missed = 0
        """How many rounds the hosts had begun when it first heard them."""
        self._in_the_dark = False
        """As of the last `judge`."""
        self._moved: tuple[int, float] | None = None
        """The furthest slot that a running peer has reported, and since when."""
        self._is_still = False

    @property
    def gateways_up(self) -> int:
        return len(self.peers.reached & self.peers.used)

    @property
    def has_feed(self) -> bool:
        """Beside a mesh. It needs the leader too, but is no gateway."""
        return self._cluster.feed and bool(self.intake.fed)

    def status(self) -> PortStatus:
        fed, fetches = self.intake.fed, self.fetch_dispatcher
        return PortStatus(
            standstill=self.standstill,
            feed_standstill=self._feed_standstill,
            feed_warning=fed.warning if fed else None,
            undeclared=tuple(fed.undeclared) if fed else (),
            first_new=self.first_new,
            borrowed=dict(self.config.borrowed),
            health=tuple(self.peers.health.values()),
            recorded=fetches.recorded,
            offers=None if fetches.lockstep else tuple(fetches.offers.values()),
            holding=self._conductor.deputies.holding,
        )

    @property
    def standstill(self) -> str | None:
        if self._turns:
            return None
        if (fed := self.intake.fed) and not self._cluster.feed:
            return fed.standstill
        if held := self.placer.standstill:
            return held
        if self.clock.latest >= self._rounds * self._round_slots:
            return "the readings have ended"
        if not self.peers.running:
            return (
                f"no running {self._cluster.peer_role} reaches this station; without any, time stands still"
            )
        if self._is_still:
            return f"the {self._cluster.peer_role}s are connected, but their time stands still"
        if self._in_the_dark:
            return "no gateway reaches this station; a station that is away may be judging the rounds"
        return None

    @property
    def _feed_standstill(self) -> str | None:
        if self._cluster.feed and (fed := self.intake.fed):
            return fed.standstill  # A restore may have lost the revision with the fed channels.
        if not self.config.logged.site.settings.has_fed_channels:
            return None
        if not self._cluster.feed:
            return "the site has fed channels, but this station's cluster file lacks feed = true"
        return "no feed reaches this station"

    def want(self, wanted: Wanted | None, wants: dict[int, Wants]) -> None:
        """What to watch and to fetch. In lockstep the wall clock would decide in which round that counts."""
        if not self._turns:
            self._conductor.wanted, self.fetch_dispatcher.wants = wanted, wants

    # From the log

    def follow(self, history: History, judged: int) -> None:
        """As `Succession.follow`. Its revision 0 must be the site that the port server was made for."""
        due = self.clock.latest // self._round_slots + LEAD_ROUNDS if self.peers.running else 0
        self.config.follow(history, judged, due)
        self._tell_all()

    def lead(self, term: int | None, next_round: int) -> None:
        """Conduct under `term`, or with None only listen. The log is expected to go on with `next_round`."""
        if not self._turns:
            self.clock.lead(term, next_round, self.log_view)
            self.config.conducts = term is not None
            self.config.stands_in = term is not None and term < SEATS
            self._tell_all()

    def follow_log(self, saved: int, next_round: int, unsure: bool) -> None:
        """If `unsure`, an absent station may hold further verdicts."""
        if not self._turns:
            self.clock.follow_log(saved, next_round, unsure, self.log_view)

    def _tell_all(self) -> None:
        self.peers.due.update(self.peers.running, self.peers.ready, self.peers.apart)

    # From the peers

    def receive(self, peer: int, report: GatewayToStation, now_s: float) -> bool:
        """Returns whether it runs on this station's clock. Raises DecodeError for an impossible report."""
        if report.log not in ("", self.log_view.log):
            self.peers.due.add(peer)
            return False
        if self._cluster.feed and bool(report.fed) != (peer == FEED_PEER):
            raise DecodeError("a feed beside a mesh needs feed = true in its cluster file, and its own key")
        self._check_gateways(peer, report)
        logged = self.config.logged.has(report.revision, report.digest)
        if self.config.conducts or self._turns:
            self.medians.hear(peer, report, self.config.logged)
        if report.fed:
            self.peers.note(peer, report, logged)
            self.peers.due.add(peer)
            self.config.hear(peer, report, self.log_view, now_s)
            self.intake.hear(peer, report.fed)
            if report.fed.verdicts and self.clock.term is not None and peer != FEED_PEER:
                self.first_new = min(self.first_new, self.clock.expected)
            return False
        if isinstance(report, HostToStation) and not self._turns and self._holds_back(peer, report, logged):
            if not report.running:
                # Placing awaits its revisions, and the saving of a last round that awaits a gateway.
                self.peers.note(peer, report, logged)
                self.config.hear(peer, report, self.log_view, now_s)
            return False
        if not (self._turns or self.clock.believes(peer, report, self.log_view)):
            report = structs.replace(report, slot=0, running=False, told=[])  # It will get another clock.
        if not all(
            0 <= each.round < self._rounds and 0 <= each.slot <= self._round_slots for each in report.told
        ):
            raise DecodeError("an answer outside the rounds")
        report.slot = min(report.slot, self._rounds * self._round_slots)
        if self._cluster.gateways:
            self.medians.note_answers(peer, report)
        self.peers.note(peer, report, logged)
        if self._turns and isinstance(report, HostToStation):
            self._turns.put(*report.told, *report.outages)
            self._turns.reach(self.peers.gateways_of[peer], report.slot)
        else:
            self._hear(peer, report, now_s)
        if isinstance(report, HostToStation):
            self._pacer.hear(peer, report, now_s)
        return self.peers.running.get(peer) is report

    def _check_gateways(self, peer: int, report: GatewayToStation) -> None:
        if strangers := report.gateways().difference(self.peers.gateways_of[peer]):
            if self.config.history.has(report.revision, report.digest):
                raise DecodeError("a report on another peer's gateway")
            # Its revision may have other gateways than any that this station knows.
            taken = strangers.intersection(range(len(self.peers.peer_of)))
            report.told = [answer for answer in report.told if answer.gateway not in taken]

    def _holds_back(self, host: int, report: HostToStation, logged: bool) -> bool:
        """It does if the host's readings file is not placed. The host needs the revisions to tell."""
        # Once it hears of a restore, a host that waits will go back to the log's end.
        undone = not report.running and self.log_view.has_untold_loss(report.last_loss)
        unbegun = 0 if undone else -(-report.slot // self._round_slots)
        plays = self.placer.hear(host, report.download, unbegun, logged)
        self._follow_placing()
        if plays or not (report.running or report.digest == self.config.history.digests[-1]):
            return False
        if host in self.peers.running:
            self._forget(host)
        elif host in self.peers.ready or host in self.peers.apart:
            self.clock.lose(host)
        self.peers.due.add(host)
        return True

    def _follow_placing(self) -> None:
        site = self.config.history.site
        placing = None if site.settings.bridge else self.placer.placing
        site.in_log.datings = placing.file.datings if placing else ()
        site.in_log.lacks_temperatures = bool(placing and self.placer.without_temperatures)
        end = placing.first_round + placing.file.records if placing else site.rounds or MAX_ROUNDS
        self._rounds = min(self._cluster.rounds or end, end)

    def _hear(self, peer: int, report: GatewayToStation, now_s: float) -> None:
        if isinstance(report, HostToStation):
            (self.peers.held.add if report.held else self.peers.held.discard)(peer)
            if peer not in self._met:
                self._meet(peer, report)
        informed = self.config.hear(peer, report, self.log_view, now_s)
        if informed:
            self.clock.hear(peer, report, self.log_view, now_s)
        answered = now_s - self._replied_s.get(peer, -REPORT_S) < REPORT_S / 2
        if not (informed and report.running and answered):
            self._replied_s[peer] = now_s
            self.peers.due.add(peer)

    def _meet(self, host: int, report: HostToStation) -> None:
        """Once it is judging, a further host that is not ahead shows no round that it has missed."""
        self._met[host] = report.drawn_life
        begun = -(-report.slot // self._round_slots)
        if self.first_new == ENDLESS_ROUNDS:
            self._missed = max(self._missed, begun)
        elif report.slot > self.clock.latest + self._round_slots:
            self.first_new = max(self.first_new, begun)

    def peer_down(self, peer: int) -> None:
        self._forget(peer)
        self.placer.drop(peer)
        self.intake.drop(peer)
        self.medians.drop(peer)

    def _forget(self, peer: int) -> None:
        if not self._turns:
            self.clock.lose(peer)
        self.peers.drop(peer)
        self.config.drop(peer)
        self._pacer.drop(peer)
        self._replied_s.pop(peer, None)

    # To both

    def drain(self, now_s: float) -> tuple[Replies, list[Decision]]:
        """Call this, or `judge`, after any input, and a few times a second."""
        decisions, replies = self.judge(now_s)
        return replies(), decisions

    def judge(self, now_s: float) -> tuple[list[Decision], Callable[[], Replies]]:
        """The verdicts need not wait for the replies, of which 10,000 take a third of a second to make."""
        if self._turns:
            words, decisions = self._turns.drain()
            self._pacer.offer(self._turns.grant)
            return decisions, partial(self._addressed, words, StationToHost(grant=self._turns.grant))
        self.config.heed(self.log_view)
        self._pacer.mind_deadline(now_s)
        words, decisions = self.clock.drain(self.log_view, now_s)
        self._in_the_dark = self.clock.term is not None and self.clock.in_the_dark
        self._mind_time(now_s)
        self._slack.follow(self.log_view.saved, bool(decisions), now_s)
        self._conductor.leave_slack(round(self._slack.needed_s * self._slack_slots_per_s))
        if decisions and self.first_new == ENDLESS_ROUNDS:
            first = self.clock.expected if self._cluster.gateways else decisions[0].round
            self.first_new = max(self._missed, first)
        reply = self._reply(now_s)
        self.peers.due.update(self.intake.owed(self._conductor.wanted))
        if self._cluster.gateways:
            self._mind_change_of_clock()
            reply.saved, reply.sent_ms = self.log_view.last, int(1000 * now_s)
        else:
            self._follow_placing()
            self.peers.due.update(self.placer.owed())
            reply = self._pacer.paced(reply, bool(decisions), now_s)
        verdicts = [self.config.vouched(self.placer.marked(each)) for each in decisions]
        return verdicts, partial(self._replies, words, reply)

    def _mind_time(self, now_s: float) -> None:
        """A program that hangs can keep its connection."""
        if not (self._moved and self._moved[0] == self.clock.latest and self.peers.running):
            self._moved = self.clock.latest, now_s
        self._is_still = now_s - self._moved[1] > max(STILL_S, 2 * self.config.logged.site.round_seconds)

    def _replies(self, words: Words, common: StationToGateway) -> Replies:
        replies = self._addressed(self._conductor.instruct(words), common)
        for peer, reply in replies:
            self._fill(peer, reply)
        return replies

    def _beside(self, common: StationToGateway) -> StationToGateway:
        """A feed beside a mesh has rounds of its own. It goes by any station, so it waits for no election."""
        term = LAST_RESORT if common.term is None else common.term
        return StationToGateway(term, leads=common.leads, log=common.log, saved=self.log_view.last_fed)

    def _mind_change_of_clock(self) -> None:
        before, self._due_on = self._due_on, self.clock.id if self.peers.running else None
        if before not in (None, self._due_on):
            self.config.leave_clock()

    def _reply(self, now_s: float) -> StationToGateway:
        """What every peer is told."""
        return StationToGateway(
            self.clock.term,
            leads=self.config.conducts and not self.config.stands_in,
            log=self.log_view.log,
            clock=self.clock.slot_to_tell(now_s),
            clock_id=self.clock.id,
            names=self.clock.names(self.log_view),
        )

    def _addressed(self, words: Words, common: StationToGateway) -> Replies:
        due, self.peers.due = self.peers.due, set()
        receipts, self.medians.receipts = self.medians.receipts, {}
        by_peer: dict[int, Words] = {peer: [] for peer in (*due, *receipts)}
        for word in words:
            by_peer.setdefault(self.peers.peer_of[word[0]], []).append(word)
        return [
            (peer, structs.replace(told, words=own, archived=receipts.get(peer, [])))
            for peer, own in by_peer.items()
            for told in [self._beside(common) if peer == FEED_PEER else common]
        ]

    def _fill(self, peer: int, reply: StationToGateway) -> None:
        self.config.fill(peer, reply, self.log_view)
        if report := self.peers.last.get(peer):
            reply.echo_ms = report.sent_ms
            reply.answered = None if report.running else self.medians.answered.get(peer)
        if report and report.fed:
            reply.receipt, reply.wall_s = (
                self.intake.receipt,
                self.log_view.wall_s - self.intake.clock_error_s,
            )
        if not (report and (report.running or self._may_start(peer, report))):
            reply.clock = None
        if isinstance(reply, StationToHost):
            last, start_ms = self.log_view.last, self.log_view.start_ms
            reply.dated = (last[0].tick, last[1]) if last else (0, start_ms) if start_ms else None
            reply.hold, reply.end = peer in self.peers.apart, self.placer.end_for(peer)
            if self.clock.term == FIRST_TERM and self.log_view.saving and not self.log_view.last_loss:
                reply.first_drawn_life = self._met.get(peer, 0)

    def _may_start(self, peer: int, report: GatewayToStation) -> bool:
        """Only a station that conducts can borrow the revisions that it lacks."""
        unknown = report.revision > self.config.history.site.revision
        return peer in self.peers.ready and not (unknown and self.clock.term is None)
