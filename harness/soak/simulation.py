"""A whole cluster in one process: faults from a seed, then none, and then it must recover.

To recover is to cover every sensor again, and then to reach every sensor with a letter.

The real firmware runs on the real medium, inside the real paced hosts. Each station is a real port server and
conductor in front of a real replica. Only time, the network and the disks are simulated. Every Decision is
checked as it is made, saved or not. The harness holds every station to one gapless log of those Decisions.
"""

import logging
import tempfile
from collections import Counter
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from itertools import permutations
from unittest.mock import patch

import msgspec

from harness.log.faults import RECOVERY_S, Faults
from harness.log.stations import BrokenPromise, Stations
from harness.soak.checks import check_round, require
from harness.soak.faults import HostFaults
from harness.soak.network import Network
from harness.soak.processes import Shelf, SimulatedHost, SimulatedPortServer, simulated_time
from harness.soak.scenario import LETTER_ROUNDS, RECOVERY_ROUNDS, Scenario
from harness.soak.upsets import Upsets
from oddspan.log.decision import Decision
from oddspan.log.ledger import placing_id
from oddspan.log.record import Note
from oddspan.log.revisions import revision_id
from oddspan.mesh.collect.digest import Digest
from oddspan.mesh.gateway.collector import Collector
from oddspan.mesh.gateway.shifts import Shifts
from oddspan.mesh.gateway.trees import Aggregators
from oddspan.net.config import Cluster, Hosts, Station, host_index, host_name
from oddspan.protocol.downloads import Placing
from oddspan.sim.host.paced import NewLogError
from oddspan.station.coverage import GatewayRosters
from oddspan.station.evidence import Evaluator, ParsedAnswer
from oddspan.station.setup import follows_revisions

TICK_S = 0.1
COMPLETE_ROUNDS = 5
"""This many complete rounds in a row are a recovery."""
STALL_ROUNDS = 3
"""Without faults, saving may pause for this many rounds' time, plus the stations' own time to recover."""
_MOST_TURNS = 100_000


@dataclass
class Result:
    statuses: Counter
    faults: Counter
    recovery_rounds: int
    aggregator_rings: int
    """How far from a gateway a trunk reached."""
    shifts: int
    """How many were begun."""
    refined_rounds: int
    """Those that took more than the standing query."""
    digest: bytes
    letter_rounds: int = 0
    """How long the last revision's letters took."""


class World:
    def __init__(self, scenario, site, tell):
        self.scenario, self.site = scenario, site
        self.stations = Stations(scenario.seed, scenario.stations, site=site.fingerprint, tick_s=TICK_S)
        self.network = Network(self.now_s, self.stations.random)
        self.round_s = scenario.round_seconds / scenario.speed
        self.shelves = {host_name(index): Shelf() for index in range(scenario.hosts)}
        self.saved = []
        self._cluster = Cluster(
            site="",
            stations=tuple(Station(name, f"{name}:1") for name in scenario.stations),
            hosts=Hosts(tuple(f"{name}:1" for name in self.shelves), cut_across=scenario.seed % 3 == 0),
            seed=scenario.radio_seed,
            protocol=scenario.protocol,
            speed=scenario.speed,
        )
        self._processes = {}
        self._tell = lambda line: tell(f"{self.now_s():8.1f} s  {line}")
        self._faults = []
        self._proposed, self._mourned = {revision_id(0)}, {}
        self.deaths_in_revisions = 0

    def now_s(self):
        return self.stations.now_s

    @property
    def round(self):
        """That of the host which is furthest on."""
        hosts = [self._processes[name] for name in self.shelves if name in self._processes]
        return max((host.slot for host in hosts), default=0) // self.site.round_slots

    def start_host(self, name):
        if name not in self._processes:
            parts = self._cluster, self.site, host_index(name), self.shelves[name], self.network
            self._processes[name] = SimulatedHost(*parts)

    def kill_host(self, name, quietly):
        if host := self._processes.pop(name, None):
            host.end()
            self.network.detach(name, quietly)

    def heal_hosts(self):
        self.network.cuts, self.network.delay_s = set(), 0.0
        for name in self.shelves:
            self.start_host(name)
            self.network.endpoints[name].paused = False

    def heal(self):
        self.heal_hosts()
        self.stations.heal()

    def close(self):
        for name in self.shelves:
            self.kill_host(name, quietly=True)

    def step(self):
        self.stations.step()
        self._kill_in_mid_revision()
        self._follow_replica_nodes()
        self.network.upkeep()
        for _ in range(_MOST_TURNS):
            if not self.network.deliver() + sum([self._turn(name) for name in list(self._processes)]):
                break
        else:
            raise BrokenPromise("the processes keep each other busy while no time passes")
        for one, other in permutations([name for name in self.shelves if name in self._processes], 2):
            stuck = self._processes[one].awaits(other) and self._processes[other].awaits(one)
            require(not stuck, f"{one} and {other} await each other")
            overcounts = self._processes[one].overcounts(self._processes[other])
            require(not overcounts, f"{one} counts frames that {other} never had")
        for entry in self.stations.rounds[len(self.saved) :]:
            self.saved.append(decision := Decision.decode(entry.body))
            check_round(self.scenario, decision, self._first_round())
            require(decision.revision >= self.saved[-2:][0].revision, "a round went back to an old revision")
            self._tell(f"saved {_gist(decision)}")

    def _first_round(self):
        """Of the readings. A log that is restored to before their first placing plays them from the start."""
        notes = (each for each in self.stations.notes if each.id == placing_id(1))
        return next((msgspec.msgpack.decode(each.body, type=Placing).first_round for each in notes), 0)

    def _turn(self, name):
        try:
            return self._processes[name].turn(self.now_s())
        except NewLogError:  # A restore has lost the placing of its readings.
            self.kill_host(name, quietly=False)
            self.start_host(name)
            return True

    def _kill_in_mid_revision(self):
        """Half of the leaders die once they have synced a revision's proposal. They are soon back."""
        stations = self.stations
        for name in [name for name, back_s in self._mourned.items() if back_s <= self.now_s()]:
            del self._mourned[name]
            stations.start(name)
        if not (self.scenario.revisions and self.scenario.process_faults and (leader := stations.leader())):
            return
        proposal = stations.machines[leader].disk.synced.state.proposal
        for note in (each for each in (proposal.records if proposal else ()) if isinstance(each, Note)):
            if note.id.startswith("revision") and note.id not in self._proposed:
                self._proposed.add(note.id)
                if stations.random.random() < 0.5:
                    self._tell(f"{leader} dies while it saves {note.id}")
                    stations.kill(leader)
                    self._mourned[leader] = self.now_s() + stations.random.choice([0, 2, 10])
                    self.deaths_in_revisions += 1

    def storm(self):
        """Returns how many faults of each kind there were."""
        scenario, faults = self.scenario, []
        if scenario.process_faults:
            gap_s = self.round_s / scenario.process_faults
            faults = [Faults(self.stations, gap_s), HostFaults(self, gap_s)]
        upsets = Upsets(self)
        self.heal_hosts()
        # Time stands still while all hosts are down, and then the mesh's faults outlast the cluster's.
        while (
            self.round < scenario.stormy_rounds and self.now_s() < 2 * scenario.stormy_rounds * self.round_s
        ):
            for each in *faults, upsets:
                before = dict(each.counts)
                each()
                if before != each.counts:
                    self._tell(f"fault {(kind := next(iter(each.counts - Counter(before))))}")
                    if kind == "restore" and faults:  # The stations' older images are of the lost log.
                        faults[0], counts = Faults(self.stations, gap_s), faults[0].counts
                        faults[0].counts = counts
            self.step()
        self.heal()
        self._tell("no more cluster faults")
        return sum(
            (each.counts for each in faults),
            Counter([*scenario.faults.kinds, *scenario.traits]) + upsets.counts,
        )

    def recover(self):
        """Returns how many rounds after the last fault the complete ones began."""
        return self._await_complete(self.scenario.stormy_rounds, RECOVERY_ROUNDS, "the last fault")

    def write_to_all(self):
        """An operator revises every zero. Returns how many rounds later the complete ones began."""
        number, script = len(self.saved), self.scenario.script
        self._proposed.add(revision_id(len(script.plans)))  # No leader dies over this one.
        roster = script.shift_zeros(number, self.site.folder)
        revisions = self._processes[self.stations.leader()].revisions
        last = revisions.history().revisions[-1]
        revisions.propose(last.files.replacing({roster.name: roster}), last.number, "")
        return self._await_complete(number, LETTER_ROUNDS, "new zeros")

    def _await_complete(self, calm, most_rounds, cause):
        saved, saved_s = 0, self.now_s()
        while not (self._complete_since(calm) and self.stations.settled()):
            self.step()
            if len(self.saved) > saved:
                saved, saved_s = len(self.saved), self.now_s()
            if saved >= calm + most_rounds and not self._complete_since(calm):
                gists = "; ".join(map(_gist, self.saved[-COMPLETE_ROUNDS:]))
                raise BrokenPromise(f"rounds are not complete {most_rounds} after {cause}: {gists}")
            if self.now_s() - saved_s > RECOVERY_S + STALL_ROUNDS * max(self.round_s, 5):
                statuses = [self.stations.status(name) for name in self.stations.names]
                raise BrokenPromise(f"saving does not resume: hosts in round {self.round}, {statuses}")
        return max(calm, *(d.round + 1 for d in self.saved if d.status != "complete"), 0) - calm

    def _complete_since(self, first):
        last = self.saved[max(first, len(self.saved) - COMPLETE_ROUNDS) :]
        wanted = [("complete", len(self.scenario.script.plans) - 1)] * COMPLETE_ROUNDS
        return [(decision.status, decision.revision) for decision in last] == wanted

    def _follow_replica_nodes(self):
        """A station's port server and connections live, pause and die with its replica node."""
        for name, machine in self.stations.machines.items():
            port_server = self._processes.get(name)
            if port_server and port_server.replica_node is not machine.replica_node:
                port_server = None
                del self._processes[name]
                self.network.detach(name, quietly=self.stations.random.random() < 0.5)
            if machine.replica_node and not port_server:
                parts = (
                    self._cluster,
                    self.site,
                    machine.replica_node,
                    partial(self._decide, name),
                    self.network,
                )
                self._processes[name] = SimulatedPortServer(*parts)
            if machine.replica_node:
                self.network.endpoints[name].paused = machine.paused

    def _decide(self, name, decision):
        self._tell(f"{name} decides {_gist(decision)}")
        # A verdict that it withholds is checked if it is ever saved.
        check_round(self.scenario, decision, self._first_round())
        self.stations.decide(name, decision)


def _gist(decision):
    unreached = " ".join(
        f"{start}-{stop - 1}" if stop > start + 1 else str(start) for start, stop in decision.unreached
    )
    outcome = f"{decision.status} under {decision.revision} at slot {decision.decided_slot}"
    return f"{decision.round} {outcome}, unreached [{unreached}] {decision.reason or ''}"


@contextmanager
def honest_gateways():
    """A station sets aside Answers that do not add up. No gateway here has cause to send one."""
    make, init, holds = Evaluator._make, ParsedAnswer.__init__, GatewayRosters.holds

    def checked_make(evaluator, *arguments):
        evaluation = make(evaluator, *arguments)
        answers = [msgspec.structs.replace(a, queries=[], summaries=[]) for a in evaluation.answers.values()]
        require(evaluation.consistent, f"the counts do not match the sensors listed: {answers}")
        return evaluation

    def checked_init(report, answer, channels, roster, before):
        init(report, answer, channels, roster, before)
        require(roster.plausible(answer), f"a gateway's lists of sensors make no sense: {answer}")

    def checked_holds(roster, sensors):
        require(holds(roster, sensors), f"a summary gives sensors outside the roster: {sensors}")
        return True

    with (
        patch.object(Evaluator, "_make", checked_make),
        patch.object(ParsedAnswer, "__init__", checked_init),
        patch.object(GatewayRosters, "holds", checked_holds),
    ):
        yield


@contextmanager
def _matching_summaries():
    """A summary seldom decodes under another query, so a mix-up would mostly pass for a damaged frame."""
    made, answer = set(), Digest.summaries

    def checked(digest, kept, queries, parts):
        for part in parts:
            require(
                made.issuperset(zip(queries, part, strict=False)),
                "a summary was merged under the wrong query",
            )
        summaries = answer(digest, kept, queries, parts)
        made.update(zip(queries, summaries, strict=False))
        return summaries

    with patch.object(Digest, "summaries", checked):
        yield


@contextmanager
def lasting_names():
    """Two plans or clusters of one name seldom meet, so they are caught as they are named."""
    meanings, learn, end = {}, Aggregators.learn, Collector.end

    def note(name, meaning):
        require(meanings.setdefault(name, meaning) == meaning, f"the name {name} was given twice")

    def learning(aggregators, node, roster):
        if roster.schedule[1] >= 0:
            note((roster.schedule, roster.cluster.number), roster.cluster.members)
        learn(aggregators, node, roster)

    def ending(collector, *arguments):
        for name, queries in collector.questions.items():
            if not name[2]:
                note(name, queries)
        return end(collector, *arguments)

    with patch.object(Aggregators, "learn", learning), patch.object(Collector, "end", ending):
        yield


def simulate(seed, tell=lambda line: None, **fixed):
    """Raises BrokenPromise, or whatever the product raised. `tell` gets a line for each event."""
    scenario = Scenario(seed, **fixed)
    tell(str(scenario))
    with (
        tempfile.TemporaryDirectory() as folder,
        scenario.as_if_large(),
        honest_gateways(),
        _matching_summaries(),
        lasting_names(),
        _schedules() as schedules,
        _quiet(),
    ):
        site = scenario.write(folder)
        world = World(scenario, site, tell)
        with simulated_time(world.now_s):
            try:
                faults = world.storm()
                recovery_rounds = world.recover()
                faults += Counter(kind for plan in scenario.script.plans for kind in plan.kinds)
                faults += Counter(death_in_a_revision=world.deaths_in_revisions)
                result = Result(
                    Counter(decision.status for decision in world.saved),
                    faults,
                    recovery_rounds,
                    max(map(_trunk_hops, schedules.values()), default=0),
                    1 + sum(made >= 0 for _, made in schedules),
                    sum(len(decision.explanation.passes) > 1 for decision in world.saved),
                    world.stations.rounds[-1].digest,
                )
                if follows_revisions(scenario.protocol):
                    result.letter_rounds = world.write_to_all()
            finally:
                world.close()
    return result


@contextmanager
def _schedules():
    """Yields the routes of each that has served, by its name."""
    turn, schedules = Shifts.turn, {}

    def noting(shifts, number):
        turned = turn(shifts, number)
        schedules[shifts.ledger.current.name] = shifts.ledger.current.routes
        return turned

    with patch.object(Shifts, "turn", noting):
        yield schedules


def _trunk_hops(routes):
    parents = {node: route.role.parent for node, route in routes.items() if route.role}
    hops, ring = 0, {node for node, parent in parents.items() if node == parent}
    while ring := {node for node, parent in parents.items() if parent in ring and node != parent}:
        hops += 1
    return hops


@contextmanager
def _quiet():
    logging.disable()
    try:
        yield
    finally:
        logging.disable(logging.NOTSET)
