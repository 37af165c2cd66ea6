"""The end of a gateway's round: parcels down, and trains of beacons."""

from collections import ChainMap, defaultdict, deque
from collections.abc import Mapping, Set
from typing import Final

import numpy as np
from msgspec.structs import replace

from oddspan.mesh.census import Census
from oddspan.mesh.collect.cargo import Topic
from oddspan.mesh.collect.reports import Question
from oddspan.mesh.downlink import BUSY_ROUNDS, LATEST_ROUNDS, Forwarder, Heading, announce, is_cramped
from oddspan.mesh.gateway import inward, strays
from oddspan.mesh.gateway.absences import AbsenceTracker
from oddspan.mesh.gateway.bundles import RouteBundles
from oddspan.mesh.gateway.config_delivery import ConfigDelivery
from oddspan.mesh.gateway.dispatch import DownlinkDispatch
from oddspan.mesh.gateway.foreign_sensors import STAY_ROUNDS
from oddspan.mesh.gateway.penalties import BLOCKED_HOPS
from oddspan.mesh.gateway.served import ServedSensors
from oddspan.mesh.gateway.shifts import AWAY_ROUNDS, UPDATES_A_ROUND
from oddspan.mesh.mac import beacons
from oddspan.mesh.mac.link import Link
from oddspan.mesh.notes import SeatTrouble
from oddspan.mesh.planner.wear import GENTLE
from oddspan.mesh.routes import UNDECIDED, Neighbour, Route, SensorCluster
from oddspan.mesh.timetable import HELPERS_LANE, TRAIN_LANES
from oddspan.mesh.updates import BUNDLE_LEVELS, Invite, Update
from oddspan.protocol.radio import Steps

_MOST_PARCELS: Final = 6
"""Long ones in a round. The gateway has time for no more."""
_FEW_LETTERS: Final = 60
"""So many go beside a round's routes."""
_LETTERS_FIRST_ROUNDS: Final = 24
"""In a cramped downlink none do. A schedule that has no start yet waits for more, but only for so long."""
_MOST_PENALTY: Final = 100
"""In hops, for a sensor that may not be there."""
_STRAY_PENALTY: Final = 10
"""For a stray whose route is on its way."""
_RUSH_ROUNDS: Final = 8
"""Rushed parcels keep their ways for so long. On new ways they would collide with those still held."""
_RUSH_PERIOD: Final = 4
_FRESH_ROUNDS: Final = 64
_STALE_PERIOD: Final = 8
"""A neighbour that has been missing for longer is invited once in so many rounds."""
_ROUTE_PERIOD: Final = 64
"""A sensor that is away is sent what it is owed in a few rounds of so many."""
_MOST_DOUBLINGS: Final = 4
"""Of that period, for one that is missing alone. It stays under half of the time that it has been away."""
_RECEIPT_ROUNDS: Final = 6
"""An update is sent again if it has shown no effect in so many rounds. Nine in ten have by then."""
_URGENT_ROUNDS: Final = 2
"""The same for one on which a part of the trunk depends."""
_FEW_ORPHANS: Final = 6
"""Where more lose their parents in a round, parcels to stop those parents' invites would get lost too."""


def _has_turn(since: int, number: int, is_alone: bool = False) -> bool:
    """Those that are missing may only lack a way up. They get what they are owed now and then, together.

    One that is missing alone seeks a way itself, and is most likely dead. The dead pile up over the years.
    """
    doublings = min(_MOST_DOUBLINGS, ((number - since) // (4 * _ROUTE_PERIOD)).bit_length()) * is_alone
    return number - since < _ROUTE_PERIOD or number % (_ROUTE_PERIOD << doublings) < AWAY_ROUNDS


class Upkeep:
    def __init__(self, link: Link, charge: ServedSensors, absences: AbsenceTracker) -> None:
        self._link, self._charge, self._shifts, self._absences = link, charge, charge.shifts, absences
        self._forwarder = Forwarder(link, 0, lambda update, heading: [])
        self._bundles = RouteBundles(charge.shifts.graph)
        self._rush = 0, charge.shifts.tries
        """Until which round rushed parcels find their ways by these tries."""
        self._up_to_date = link.round
        """The last round in which all letters could go beside the routes."""
        self._inviting = 0
        """Until this round it is a sensor's helper itself."""
        self._knock: Neighbour | None = None
        self._orphans: set[int] = set()
        """The sensors whose parents have just fallen silent."""
        self._busy: dict[int, int] = {}
        """The sensors that it has lately sent long parcels through, and when."""
        under_way = LATEST_ROUNDS if is_cramped(link.timetable) else _URGENT_ROUNDS + 2
        self._senders = deque[dict[int, int]](maxlen=under_way)
        """As in a DownlinkDispatch, for each of the last rounds."""
        self._sent = defaultdict[Topic, dict[int, int]](dict)
        """By the topic of their receipts: the sensors whose updates are on their way, and when those left."""

    def note_turn(self) -> None:
        """Other routes serve from now on, so no new mend need wait for an old one's receipt."""
        self._sent.pop(Topic.MENDED, None)

    def note_receipts(self, receipts: Mapping[int, bytes]) -> None:
        shifts = self._shifts
        self.note_undelivered(receipts.keys())  # A leaf speaks only if it holds something else.
        shifts.note_receipts(receipts)
        shifts.note_receipts(self._bundles.vouched(receipts.keys() - shifts.ledger.owed))

    def note_undelivered(self, sensors: Set[int]) -> None:
        ledger = self._shifts.ledger
        self._shifts.doubt_routes(self._bundles.doubt(sensors) - ledger.owed)

    def note_trouble(self, sensor: int, trouble: SeatTrouble) -> None:
        if trouble.is_fresh and trouble.schedule == self._shifts.ledger.current.name:
            self._orphans.add(sensor)

    def note_answers(self, helper: int, sensors: list[int]) -> None:
        self._shifts.note_answers(helper, sensors, self._link.round)
        self._absences.note_answers(sensors, self._link.round)
        self._charge.foreign_sensors.note_answers(sensors, self._charge.borders.out)

    def open_downlink(self, plan: Question | None, post: ConfigDelivery) -> None:
        """Make up this round's parcels, unless that has been done."""
        self._absences.strays = strays.left(self._shifts)
        if not self._charge.waiting(self._link.round):  # A graft that is on its way explains their absence.
            self._shifts.doubt_routes(self._absences.long_lost(self._link.round))
        waits = self._link.in_census and not post.behind
        # Rounds that are played again can lie before the schedule in its flash, whose age parcels bear.
        waits |= self._link.round < self._shifts.latest.name[1]
        if self._charge.is_informed(self._link.round) and not (self._forwarder.is_open or waits):
            self._dispatch(plan, post)
            self._forwarder.open(0)

    def run(self, census: Census | None) -> Steps[None]:
        link, graph, absences = self._link, self._shifts.graph, self._absences
        writes = self._charge.is_informed(link.round)
        missing = [absences.since[node] for node in graph.neighbours(graph.root) if node in absences.since]
        if (region := writes and absences.lacks_a_region(link.round)) and missing:
            yield from beacons.start_flood(
                link,
                (link.timetable.census if census else link.timetable.downlink) - link.timetable.train_slots,
            )
        if census:
            yield from census.take_part(link)
        elif region:
            yield from beacons.wake_up(link, 0, link.timetable.round_slots)
        if self._forwarder.is_open:
            yield from self._forwarder.finish()
            self._charge.note_blocked(link.node, self._forwarder.blocked)
            self.note_answers(link.node, self._forwarder.answered)
        if self._knock:
            self._forwarder.knock(self._knock)
            self._knock = None
        if notice := self._shifts.notice:
            yield from announce(link, 0, notice)
        # Its own trains cost no battery, so its missing neighbours get them in every round.
        due = missing and (link.round - max(missing) < _FRESH_ROUNDS or not link.round % _STALE_PERIOD)
        helps = link.round < self._inviting
        if writes and (due or helps):
            for lane in range(0 if region or helps else HELPERS_LANE, TRAIN_LANES):
                yield from beacons.invite(link, lane, 0, region)

    def _due(self, topic: Topic, owed: Set[int]) -> set[int]:
        """Those of them to which nothing is on its way that a note of this topic would answer."""
        since, alone, number = self._absences.since, self._absences.alone, self._link.round
        waiting = owed - self._sent[topic].keys()
        return {node for node in waiting if _has_turn(since.get(node, number), number, node in alone)}

    def _forget_sent(self, urgent: Set[int]) -> None:
        """No receipt can come from one that is missing, so it waits until all others have had their turn."""
        number, missing = self._link.round, self._absences.since
        turn = 0 if self._charge.waiting(number) else len(self._shifts.ledger.owed) // UPDATES_A_ROUND
        for topic, sent in self._sent.items():
            self._sent[topic] = {
                node: left
                for node, left in sent.items()
                if number - left
                < (_URGENT_ROUNDS if node in urgent else _RECEIPT_ROUNDS) + turn * (node in missing)
            }
        self._busy = {node: left for node, left in self._busy.items() if left + BUSY_ROUNDS > number}
        self._senders.appendleft({})
        self._shifts.penalties.age()

    def _needless_inviters(self) -> Set[int]:
        """The parents of the latest orphans, unless they or one of their children have gone missing."""
        routes, since, orphans = self._shifts.ledger.current.routes, self._absences.since, self._orphans
        self._orphans = set()
        lately = (node for node, first in since.items() if self._link.round - first < AWAY_ROUNDS)
        parents, needed = ({routes[n].parent for n in each if n in routes} for each in (orphans, lately))
        return (
            (self._absences.own & parents) - needed - since.keys() if len(orphans) <= _FEW_ORPHANS else set()
        )

    def _urgent(self) -> set[int]:
        """The sensors that are owed something on which others depend, now or within a few rounds."""
        ledger, latest, since = self._shifts.ledger, self._shifts.latest, self._absences.since
        urgent = ledger.unplanned | {node for node in ledger.unmended if ledger.current.routes[node].role}
        urgent |= (ledger.unmended & ledger.recast.keys()) | (ledger.owed & self._shifts.wayless)
        if latest.start != UNDECIDED:
            urgent |= {node for node in ledger.owed if latest.routes[node].role}
        if self._charge.waiting(self._link.round):
            return urgent
        return {
            node for node in urgent if node not in since or self._link.round - since[node] < 2 * AWAY_ROUNDS
        }

    def _is_mending_a_cut(self) -> bool:
        """Long parcels would then hold up the mends."""
        ledger, number = self._shifts.ledger, self._link.round
        routes = (ledger.current.routes[node] for node in ledger.unmended)
        fresh = any(
            each.role and number < each.schedule[1] + each.mended + _RECEIPT_ROUNDS for each in routes
        )
        return fresh and self._absences.lacks_a_region(number)

    def _rushes_again(self, leaving: Set[int]) -> bool:
        """For an adopted mesh's mends that are left after a graft. A long trunk can be at work in a
        parcel's cell.
        """
        since, number = self._absences.since, self._link.round
        if number % _RUSH_PERIOD != _RUSH_PERIOD // 2:  # Knocks and strays have the other rounds.
            return False
        unturned = self._charge.unturned(since) & self._charge.warded - leaving
        return any(_has_turn(since[node], number) for node in unturned)

    def _route_update(self, node: int, plan: Question | None, abroad: Set[int]) -> Update:
        """Those `abroad` keep their hosts' fallbacks until it hears them, as a link may work one way."""
        shifts, ledger = self._shifts, self._shifts.ledger
        route = shifts.latest.routes[node]
        return Update(
            route,
            ledger.fallbacks[node] if node in ledger.owed_fallback and node not in abroad else None,
            plan=plan if route.cluster else None,
            links=shifts.graph.links(shifts.graph.positions[node]) if node in ledger.owed_links else None,
        )

    def _is_recast(self, node: int) -> bool:
        ledger = self._shifts.ledger
        return ledger.recast.get(node) == ledger.current.routes[node].issued

    def _mend(self, node: int) -> Route:
        route = self._shifts.ledger.current.routes[node]
        if self._is_recast(node):
            return Route(route.schedule, role=route.role, mended=route.mended)
        if route.cluster and node not in self._shifts.ledger.heirs:
            return replace(route, cluster=SensorCluster(route.cluster.number, frozenset()))
        return route

    def _mend_adopted(self) -> None:
        """A parcel's routes all bear its schedule's name, so one that bears another goes as a mend."""
        ledger, latest = self._shifts.ledger, self._shifts.latest
        for node in sorted(ledger.owed if latest is ledger.current else ()):
            if (route := latest.routes[node]).schedule != latest.name:
                latest.routes[node] = route.issued_in(max(self._link.round, route.issued))
                ledger.owed.remove(node)
                ledger.unmended.add(node)
                ledger.heirs.update([node] if route.cluster else ())

    def _dispatch(self, plan: Question | None, post: ConfigDelivery) -> None:
        link, shifts, absences, ledger = self._link, self._shifts, self._absences, self._shifts.ledger
        graph = shifts.graph
        self._mend_adopted()
        urgent, polite = self._urgent(), self._charge.polite(link.round)
        self._forget_sent(urgent)
        # All routes in a parcel have one start, so strays and the rest take turns.
        routes, start = self._due(Topic.RECEIPT, ledger.owed) - absences.strays, shifts.latest.start
        start = UNDECIDED if shifts.undeposited else start
        leaving = self._charge.leaving | (ledger.foreign_sensors & absences.elsewhere.keys())
        unanswering = absences.unanswering(link.round) & self._charge.own
        unanswering = unanswering if unanswering and self._charge.borders.exist else set()
        leaving |= unanswering
        routes, mends = routes - leaving, self._due(Topic.MENDED, ledger.unmended - leaving)
        if len(post.behind) <= (0 if is_cramped(link.timetable) else _FEW_LETTERS):
            self._up_to_date = link.round
        elif link.round <= self._up_to_date + _LETTERS_FIRST_ROUNDS:
            routes = set() if start == UNDECIDED else routes
            if len(post.due()) > _FEW_LETTERS > len(absences.since) and not self._charge.waiting(link.round):
                mends = set()  # Letters then bring more readings back.
        due = strays.due(shifts) - self._sent[Topic.RECEIPT].keys() - self._charge.leaving
        if due and (link.round % 2 or not routes):
            routes, start = due, link.round
        invites, waiting = dict[int, Invite](), self._charge.waiting(link.round)
        trunk = frozenset(node for node, route in ledger.current.routes.items() if route.role)
        if not waiting and self._rushes_again(leaving):
            mends = (ledger.unmended & trunk) - leaving
            waiting = trunk - {node for node in mends if not ledger.current.routes[node].cluster}
        # Parcels for invites cut those for routes off. Where the survey is wrong, only routes end the need.
        hurried = ledger.current.name[1] < 0 and len(routes - absences.since.keys()) > UPDATES_A_ROUND
        if rushing := bool(waiting and mends):  # They go alone, but for the routes that they mend.
            routes = {n for n in routes & mends if ledger.current.routes[n].schedule == shifts.latest.name}
        if absences.since and not (hurried or rushing):
            aggregators = {node for node, route in ledger.current.routes.items() if route.cluster}
            excess, rousing = GENTLE * shifts.wear.outlook(), bool(waiting and ledger.adopted_meshes)
            invites = dict(absences.invites(link.round, shifts.tries, excess, aggregators, rousing))
        invites = (
            absences.knocks(link.round) | self._charge.borders.invites(link.round, absences.since) | invites
        )
        if invite := invites.pop(link.node, None):
            self._inviting = link.round + invite.rounds if invite.rounds else self._inviting
            self._knock = invite.knock
        heirs = {
            node
            for node in mends & ledger.heirs
            if ledger.current.routes[node].schedule == ledger.current.name
        }
        plans = self._due(Topic.PLANNED, ledger.unplanned & absences.own if plan and not rushing else set())
        orders = (
            self._due(Topic.ORDERED, ledger.unordered if link.round < ledger.census else set()) - unanswering
        )
        letters = post.due() & absences.own
        post.fetcher.adrift = shifts.adrift() if post.fetcher.summons else ()
        fetches = post.fetcher.due(link.round, absences.own, absences.since)
        owed = routes | mends | plans | orders
        inviters = self._needless_inviters()
        if not (owed or invites or inviters or letters or fetches):
            return

        abroad = {node for node, since in absences.elsewhere.items() if link.round - since >= STAY_ROUNDS}

        def update(node: int) -> Update:
            own = (
                self._route_update(node, None if start == UNDECIDED else plan, abroad)
                if node in routes
                else Update()
            )
            return own._replace(
                invite=invites.get(node),
                all_heard=node in inviters,
                mend=self._mend(node) if node in mends else None,
                plan=plan if node in plans or node in heirs else own.plan,
                letter=post.letter(node, link.round) if node in letters else None,
                census=ledger.census if node in orders else None,
                fetch=post.fetcher.order(node) if node in fetches else (),
                polite=node in polite and node in mends,
                recast=node in mends and self._is_recast(node),
            )

        away = {node: link.round - since for node, since in absences.since.items()}
        penalties = {node: min(3.0 * (1 + rounds), _MOST_PENALTY) for node, rounds in away.items()}
        for node in absences.cut_off(link.round, ledger.current.routes):
            penalties[node] = 0
        penalties |= dict.fromkeys(absences.strays, _MOST_PENALTY) | dict.fromkeys(due, _STRAY_PENALTY)
        # Another gateway can change a rank unnoticed, but every sensor listens at the time of its depth.
        ranked = {node for node in ledger.ranked if away.get(node, 0) < AWAY_ROUNDS}
        ranked.difference_update(graph.nodes[shifts.penalties.is_hard].tolist())
        heading = Heading(shifts.latest.name, start, bool(ranked), bool(absences.strays))
        if rushing:
            ranks = np.where(np.isin(graph.nodes, list(ranked)), graph.ranks, graph.depths)
            if link.round >= self._rush[0]:
                shunned = np.isin(graph.nodes, list(self._charge.shunned))[graph.tails]
                tries = shifts.tries + shifts.penalties.blocked / BLOCKED_HOPS + _MOST_PENALTY * shunned
                self._rush = link.round + _RUSH_ROUNDS, tries
            tries, updates = self._rush[1], {node: update(node).encode(node) for node in mends}
            parcels, rushed = inward.rush(
                graph, ranks, tries, waiting, updates, urgent, ledger.current.routes
            )
            heading = heading._replace(deputed=link.round if ledger.adopted_meshes else None)
            self._forwarder.add(heading._replace(rousing=self._charge.is_rousing(link.round)), parcels)
            self._sent[Topic.MENDED] |= dict.fromkeys(rushed, link.round)
            return
        engaged = ledger.unmended.union(trunk) if ledger.adopted_meshes or shifts.displaced - ranked else None
        nests = self._bundles.nests(ledger.owed & self._sent[Topic.RECEIPT].keys())
        dispatch = DownlinkDispatch(
            shifts.graph,
            ranked,
            shifts.tries,
            shifts.penalties.by_edge(ledger.current.routes),
            shifts.wear,
            penalties,
            self._busy,
            ChainMap(*self._senders, nests),
            link.round,
            engaged,
        )
        if backlog := self._forwarder.receivers():
            dispatch.avoid(backlog)
        # Outdated readings cost a further pass in each round, so routes wait for their letters.
        first, rest = (letters, owed) if len(letters) <= _FEW_LETTERS else (set[int](), letters)
        if self._is_mending_a_cut():
            rest, fetches = mends, set()
        alone = {*letters, *fetches, *invites, *inviters, *urgent, *mends, *away, *due}
        (bundles := self._bundles).form(shifts.latest, ledger.fallbacks, routes - alone, self._busy)
        others = [mends - away.keys(), fetches, rest - bundles.nested]
        dispatch.pack(
            {*first, *invites, *inviters, *(urgent & owed)},
            others,
            _MOST_PARCELS,
            lambda node: bundles.update(node, update).encode(node),
        )
        packed = bundles.note_sent(dispatch.packed)
        post.fetcher.note_sent(link.round, fetches & packed)
        sent = {Topic.RECEIPT: routes, Topic.MENDED: mends, Topic.PLANNED: plans, Topic.ORDERED: orders}
        for topic, nodes in sent.items():
            self._sent[topic] |= dict.fromkeys(nodes & packed, link.round)
        self._sent[Topic.RECEIPT] |= dict.fromkeys(bundles.members & packed, link.round + BUNDLE_LEVELS + 1)
        strays.note_sent(shifts, routes & packed)
        self._busy |= dict.fromkeys(dispatch.relays(), link.round)
        self._senders[0] = dispatch.senders
        self._forwarder.add(heading, dispatch.parcels())
