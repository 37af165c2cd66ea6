"""A gateway that only some stations reach, and a check that no verdict which they hold is thrown away."""

from harness.log.faults import RECOVERY_S, Faults
from harness.log.stations import BrokenPromise, Stations
from harness.log.workload import SENSORS, exact
from oddspan.log.decision import Decision, refused
from oddspan.log.draft import EXACT
from oddspan.log.node import ReplicaNode
from oddspan.log.record import RoundRecord

REACHED_S = 2.0
"""A station counts as reached once a path to it has worked for this long."""


class Gateway:
    """Call it at every step. It obeys the highest term among the stations in `reach`.

    That one decides each round halfway through. The others refuse it once they learn that it has passed.
    """

    def __init__(self, stations, round_s=1.0):
        self.stations, self.round_s = stations, round_s
        self.reach = set(stations.names)
        self.verdicts = {}
        """For each round, the station that judged it."""
        self._next = {}

    @property
    def due(self):
        return int(self.stations.now_s / self.round_s + 0.5)

    def __call__(self):
        stations, duties = self.stations, {}
        for name in stations.running():
            replica_node = stations.machines[name].replica_node
            replica_node.set_gateways(int(name in self.reach))
            if name in self.reach and (duty := stations.duty(name)):
                duties[name] = duty
        for name, duty in duties.items():
            life = stations.machines[name].replica_node, duty.term
            known, number = self._next.get(name, (None, 0))
            number = max(number, stations.status(name).rounds) if known == life else duty.next_round
            while stations.now_s >= (number + 1) * self.round_s:
                stations.decide(name, refused(number, f"{name} heard nothing"))
                number += 1
            if number < self.due and duty == max(duties.values()):
                stations.decide(name, exact(number, SENSORS, stations.names.index(name)))
                self.verdicts[number] = name
                number += 1
            self._next[name] = life, number


class Holdings:
    """Call it after every step. It judges each record as it is first proposed."""

    def __init__(self, stations):
        self.stations = stations
        self._apart_s = {}
        self._held_s = {}
        self._proposed = set()

    def __call__(self):
        stations = self.stations
        for name, machine in stations.machines.items():
            held = self._exact_rounds(machine)
            before = self._held_s.get(name, {})
            self._held_s[name] = {number: before.get(number, stations.now_s) for number in held}
            for other in stations.names:
                if not self._path(name, other):
                    self._apart_s[name, other] = stations.now_s
        for name, machine in stations.machines.items():
            proposal = machine.disk.cached.state.proposal
            for record in proposal.records if proposal else ():
                if isinstance(record, RoundRecord) and record.digest not in self._proposed:
                    self._proposed.add(record.digest)
                    self._judge(name, Decision.decode(record.body))

    def _exact_rounds(self, machine):
        drafts = machine.replica_node._queue.drafts.values() if machine.replica_node else ()
        return [draft.name.tick for draft in drafts if draft.grade == EXACT]

    def _link(self, one, other):
        return {(one, other), (other, one)}.isdisjoint(self.stations.cuts)

    def _path(self, one, other):
        stations = self.stations
        if (
            stations.weather.loss
            or stations.weather.straggle
            or any(m.sync_s for m in stations.machines.values())
        ):
            return False
        if not {one, other} <= set(stations.running()):
            return False
        if any(stations.status(name).identity is None for name in (one, other)):
            return False
        relays = (name for name in stations.running() if stations.status(name).serving)
        return self._link(one, other) or any(
            self._link(one, name) and self._link(name, other) for name in relays
        )

    def _judge(self, leader, decision):
        if decision.status in ("complete", "partial"):
            return
        for holder, held_s in self._held_s.items():
            since_s = max(held_s.get(decision.round, float("inf")), self._apart_s.get((leader, holder), 0))
            if self.stations.now_s - since_s >= REACHED_S:
                raise BrokenPromise(
                    f"{leader} saves {decision.round} as {decision.status}; {holder} holds it exact"
                )


class UplinkFaults(Faults):
    """Also cuts the gateway off from some stations, and mends those links apart from the others."""

    def __init__(self, stations, gateway):
        super().__init__(stations, mean_gap_s=2.5)
        self.gateway = gateway
        self._kinds += [
            self.split,
            self.split,
            self.mend_one_link,
            self.cut_uplink,
            self.mend_uplinks,
            self.mend_uplinks,
        ]

    def split(self, name, machine):
        self.stations.isolate(name)
        self.gateway.reach = {name}

    def mend_one_link(self, name, machine):
        other = self.random.choice(self.stations.names)
        self.stations.cuts -= {(name, other), (other, name)}

    def cut_uplink(self, name, machine):
        self.gateway.reach.discard(name)

    def mend_uplinks(self, name, machine):
        self.gateway.reach = set(self.stations.names)


def simulate(seed, seconds=60, replica_node=ReplicaNode):
    """Every verdict that reached a disk must end up in the log, unless that disk lost its data."""
    stations = Stations(seed, "abc" if seed % 4 else "ab", replica_node=replica_node)
    gateway, synced = Gateway(stations), {name: set() for name in stations.names}
    holdings = Holdings(stations)

    def note_verdicts():
        for name, machine in stations.machines.items():
            pending = machine.disk.synced.pending.values()
            synced[name] |= {draft.name.tick for draft in pending if draft.grade == EXACT}
            if name in stations.lost:
                synced[name].clear()

    stations.run(seconds, holdings, gateway, UplinkFaults(stations, gateway), note_verdicts)
    stations.heal()
    gateway.reach, goal = set(stations.names), gateway.due + 2
    if (
        stations.run_until(
            lambda: len(stations.rounds) >= goal and stations.settled(), RECOVERY_S, holdings, gateway
        )
        is None
    ):
        raise BrokenPromise(f"no recovery: {[stations.status(name) for name in stations.names]}")
    saved = {each.round for each in (*stations.decisions(), *stations.late()) if each.status == "complete"}
    for name in stations.names:
        if gone := synced[name] - saved:
            raise BrokenPromise(f"{name} has thrown away its verdicts on the rounds {sorted(gone)}")
    return stations, gateway
