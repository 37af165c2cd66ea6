"""Two or three real `ReplicaNode`s in one process, on fake disks and a fake network, in simulated time.

To drive it: call `step()`, give a Decision to `decide(name, ...)` for each station that has a `duty(name)`,
and read what was saved from `rounds` and `notes`. Everything random comes from the seed. After every step of
a station, whatever it newly serves is checked against all that any station has ever served.
"""

import heapq
import random
from dataclasses import dataclass
from datetime import UTC, datetime
from itertools import count, permutations

import msgspec

from harness.log.disk import FakeDisk, Image, PowerCut
from oddspan.log.database import StoreError
from oddspan.log.decision import Decision
from oddspan.log.late import is_late, verdict_digest, verdict_of
from oddspan.log.membership import Membership, last_membership
from oddspan.log.messages import Message
from oddspan.log.node import TICK_S, ReplicaNode
from oddspan.log.numbering import NOBODY_DECIDED
from oddspan.log.record import Identity
from oddspan.log.seating import LEAVE_OUT_S
from oddspan.station.dating import ClockCalendar

START_TIME = datetime(2027, 3, 2, 8, 30, tzinfo=UTC)
_DECODER = msgspec.msgpack.Decoder(Message)


class BrokenPromise(AssertionError):
    pass


@dataclass
class Weather:
    """How the network treats each message."""

    loss: float = 0.0
    repeat: float = 0.0
    delay_s: float = 0.005
    straggle: float = 0.0
    """The share of messages that take up to 20 s."""


@dataclass
class Machine:
    disk: object
    replica_node: ReplicaNode | None = None
    paused: bool = False
    sync_s: float = 0.0
    busy_until_s: float = 0.0
    clock_offset_s: float = 0.0
    clock_rate: float = 1.0
    checked: dict | None = None
    file: tuple | None = None
    """The stations and the copies in its cluster file, if that was edited."""


def dating_node(*given, **named):
    return ReplicaNode(*given, calendar=ClockCalendar(), **named)


class Stations:
    def __init__(
        self,
        seed=0,
        names="abc",
        *,
        site="site",
        replica_node=dating_node,
        disks=None,
        tick_s=TICK_S,
        leave_out_s=LEAVE_OUT_S,
    ):
        self.random = random.Random(seed)
        self.names = tuple(names)
        self.identity = Identity("log", int(START_TIME.timestamp()), site, self.names)
        self.machines = {name: Machine(disks[name] if disks else FakeDisk()) for name in self.names}
        self.now_s = 0.0
        self.tick_s = tick_s
        self.weather = Weather()
        self.cuts = set()
        """(sender, receiver) pairs between which nothing passes."""
        self.lost = set()
        """The stations that have lost data and not yet caught up."""
        self.twins = []
        """The machines of a station that has two at once. The disk of the one that is paused still counts."""
        self.rounds = []
        self.notes = []
        self.members = Membership(self.names)
        """The last that any station has served."""
        self.sent_bytes = 0
        self._leave_out_s = leave_out_s
        self._site = site
        self._replica_node = replica_node
        self._retired = {}
        self._decided = set()
        self._holders = {}
        self._in_flight = []
        self._order = count()
        if disks is None:
            for machine in self.machines.values():
                machine.disk.initialise(self.identity)
        for name in self.names:
            self.start(name)

    # Inputs and outputs

    def status(self, name):
        replica_node = self.machines[name].replica_node
        return replica_node and replica_node.status

    def running(self):
        return [
            name for name, machine in self.machines.items() if machine.replica_node and not machine.paused
        ]

    def duty(self, name):
        return self.status(name).duty if name in self.running() else None

    def leader(self):
        """The running station that saves under the highest term, if any."""
        statuses = [self.status(name) for name in self.running()]
        leading = [status for status in statuses if status.saving and status.leader == status.name]
        return max(leading, key=lambda status: status.term).name if leading else None

    def decide(self, name, decision):
        self.expect(decision)
        self.machines[name].replica_node.decide(decision)

    def expect(self, decision):
        """It may be saved from now on. Of a refusal that withholds a verdict, only that verdict may."""
        self._decided.add(_unlabelled(decision.opened() if decision.withheld else decision))

    def submit(self, name, note_id, body=b"note", bar=None):
        return self.machines[name].replica_node.submit(note_id, body, bar)

    def decisions(self):
        return [Decision.decode(entry.body) for entry in self.rounds]

    @property
    def verdicts(self):
        """The digests of all that are saved, as rounds or late."""
        return {digest for digest, record in self._holders.items() if self._is_saved(record)}

    def late(self):
        return [verdict_of(note) for note in self.notes if is_late(note)]

    # Time

    def step(self):
        self.now_s += self.tick_s
        while self._in_flight and self._in_flight[0][0] <= self.now_s:
            _, _, sender, receiver, data = heapq.heappop(self._in_flight)
            machine = self.machines.get(receiver)
            if (replica_node := machine and machine.replica_node) and (sender, receiver) not in self.cuts:
                replica_node.receive(sender, _DECODER.decode(data))
        for name in self.running():
            if self.machines[name].busy_until_s <= self.now_s:
                self._step(name, self.machines[name])

    def run(self, seconds, *each_step):
        self.run_until(lambda: False, seconds, *each_step)

    def run_until(self, done, limit_s, *each_step):
        """The time that it took, or None if the limit came first."""
        start_s = self.now_s
        while not done():
            if self.now_s - start_s >= limit_s:
                return None
            for act in each_step:
                act()
            self.step()
        return self.now_s - start_s

    def settled(self):
        """Every station runs, serves all that was ever saved, has nothing pending and knows of a pair."""
        statuses = [self.status(name) for name in self.running()]
        return len(statuses) == len(self.names) and all(
            (status.serving, status.saving, status.rounds, status.notes, status.pending)
            == (True, True, len(self.rounds), len(self.notes), 0)
            for status in statuses
        )

    # Faults

    def start(self, name):
        machine = self.machines[name]
        if machine.replica_node is None:
            machine.paused, machine.busy_until_s, machine.checked = False, 0.0, {"round": 0, "note": 0}
            machine.clock_offset_s = self.random.uniform(0, 1e6)
            stations, copies = machine.file or (self.identity.stations, ())
            machine.replica_node = self._replica_node(
                machine.disk.store(),
                name,
                stations,
                site=self._site,
                copies=copies,
                leave_out_s=self._leave_out_s,
                new_start=self._new_start,
            )

    def edit_files(self, stations, copies="", at=None):
        """Those of some machines, or of all. A new name gets a machine with an empty disk, which is off."""
        for name in *stations, *copies:
            self.machines.setdefault(name, Machine(FakeDisk(), file=(tuple(stations), tuple(copies))))
        self.names = tuple(self.machines)
        for machine in map(self.machines.get, at or self.names):
            machine.file = tuple(stations), tuple(copies)
            if machine.replica_node:
                machine.replica_node.set_stations(*machine.file)

    def retire(self, name):
        """Its machine and its disk are gone for good."""
        self.kill(name)
        self._retired[name] = self.machines.pop(name)
        self.names = tuple(self.machines)

    def kill(self, *names):
        """A loss of power: unsynced writes go too."""
        for name in names:
            machine = self.machines[name]
            if machine.replica_node is not None:
                machine.replica_node.close()
            machine.replica_node = None
            machine.disk.lose_power()

    def restore(self, name, image=None):
        """Kills a station, and gives it an earlier `disk.synced`, or an empty disk."""
        self.kill(name)
        self.lost.add(name)
        self.machines[name].disk.restore(image or Image())

    def corrupt(self, name):
        self.kill(name)
        self.lost.add(name)
        self.machines[name].disk.corrupt = True

    def isolate(self, name):
        self.cuts |= {pair for pair in permutations(self.names, 2) if name in pair}

    def heal(self):
        """Ends every fault, and starts every station. What a disk has lost stays lost."""
        self.cuts, self.weather = set(), Weather()
        for name, machine in self.machines.items():
            machine.paused, machine.sync_s = False, 0.0
            machine.disk.full, machine.disk.cut_power = False, None
            self.start(name)

    def _new_start(self):
        return self.random.getrandbits(62)

    def _step(self, name, machine):
        syncs, early = machine.disk.syncs, []
        try:
            now_s = machine.clock_offset_s + self.now_s * machine.clock_rate
            sends, _ = machine.replica_node.step(now_s, lambda *send: early.append(send))
        except PowerCut:
            self.kill(name)
            return
        machine.busy_until_s = self.now_s + (machine.disk.syncs - syncs) * machine.sync_s
        weather, chance = self.weather, self.random.random
        for receiver, message in *early, *sends:
            data = msgspec.msgpack.encode(message)
            self.sent_bytes += len(data)
            if (name, receiver) in self.cuts or chance() < weather.loss:
                continue
            for _ in range(1 + (chance() < weather.repeat)):
                due_s = machine.busy_until_s + chance() * (
                    20 if chance() < weather.straggle else weather.delay_s
                )
                heapq.heappush(self._in_flight, (due_s, next(self._order), name, receiver, data))
        if machine.replica_node.status.serving:
            self.lost.discard(name)
            self._check(name, machine)
            self._check_copies()

    def _check_copies(self):
        """This finds a bug that only a further fault would turn into a lost round."""
        voters = self.members.voters - self.lost
        sound = [machine.disk for name, machine in (self._retired | self.machines).items() if name in voters]
        in_use = [id(machine) for machine in self.machines.values()]
        sound += [machine.disk for machine in self.twins if id(machine) not in in_use]
        for record in self.rounds[-1:] + self.notes[-1:]:
            if sum(disk.holds(record) for disk in sound) < 2 - len(self.lost):
                raise BrokenPromise(f"too few sound disks hold the saved record {record.number}")

    def _check(self, name, machine):
        status = machine.replica_node.status
        for chain, served, known in ("round", status.rounds, self.rounds), ("note", status.notes, self.notes):
            first = machine.checked[chain]
            if served <= first:
                continue
            try:
                for record in machine.replica_node.reader.records(chain, first, served - first):
                    if record.number == len(known):
                        self._check_new(name, chain, record)
                        known.append(record)
                    elif record != known[record.number]:
                        raise BrokenPromise(f"{name} serves another {chain} {record.number} than was saved")
                    machine.checked[chain] += 1
            except StoreError:
                pass  # Refusing to serve damage breaks no promise. It is tried again at the next step.

    def _check_new(self, name, chain, record):
        if sum(machine.disk.has_synced(record) for machine in (self._retired | self.machines).values()) < 2:
            raise BrokenPromise(f"{name} serves {chain} {record.number}, which two stations have not synced")
        if chain == "note":
            if any(note.id == record.id for note in self.notes):
                raise BrokenPromise(f"note {record.id} was saved twice")
            self.members = last_membership([record]) or self.members
            if is_late(record):
                self._check_once(verdict_of(record), record)
            return
        decision = Decision.decode(record.body)
        if decision.round != record.round or (
            _unlabelled(decision) not in self._decided and decision.reason != NOBODY_DECIDED
        ):
            raise BrokenPromise(f"round {record.round} is not what any station decided for it")
        self._check_once(decision, record)
        for last in self.rounds[-1:]:
            if record.previous != last.digest:
                raise BrokenPromise(f"round {record.round} does not continue the chain")
            before = Decision.decode(last.body, explained=False)
            if decision.revision < before.revision:
                raise BrokenPromise(f"round {record.round} goes back to an earlier revision")
            if decision.clock == before.clock and decision.tick != before.tick + 1:
                raise BrokenPromise(f"round {record.round} does not have the next tick of its clock")

    def _check_once(self, decision, record):
        digest = verdict_digest(decision)
        if digest in self._holders and self._is_saved(self._holders[digest]):
            raise BrokenPromise(f"the verdict on {decision.name} was saved twice")
        self._holders[digest] = record

    def _is_saved(self, record):
        """A test that accepts a loss cuts these lists short."""
        return any(record in chain[record.number : record.number + 1] for chain in (self.rounds, self.notes))


def _unlabelled(decision):
    """Without the number and the time that the stations give it."""
    return msgspec.structs.replace(decision.numbered(decision.tick), time_ms=None).encode()


def idle(names="abc"):
    stations = Stations(names=names)
    assert stations.run_until(stations.settled, 1)
    return stations


def settles(stations, *each_step):
    stations.run(1, *each_step)
    return stations.run_until(stations.settled, 5, *each_step) is not None


def statuses(stations):
    return [decision.status for decision in stations.decisions()]
