"""`Stations` with their real port servers, and real gateways' `Port`s, in simulated time.

Each gateway reads the moment into its first sensor, so a saved verdict shows which readings it is of.
"""

import asyncio
from collections import defaultdict, deque
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

import msgspec

from harness.log.stations import Stations
from harness.sites import random_site
from oddspan import gateway
from oddspan.log.node import ReplicaNode
from oddspan.net.config import Cluster, Station
from oddspan.protocol import kept
from oddspan.protocol.messages import REPORT_S, GatewayToStation, StationToGateway
from oddspan.protocol.names import RoundName
from oddspan.site.load import load_site
from oddspan.station import clock, port_thread
from oddspan.station.dating import ClockCalendar
from oddspan.station.median_saver import MedianSaver
from oddspan.station.revisions import Revisions

SILENCE_S = 3.5
"""An end gives up a connection on which it has heard nothing for so long of its own running time."""
_REPORTS, _REPLIES = map(msgspec.msgpack.Decoder, (GatewayToStation, StationToGateway))


class _NoMedians:
    """The real ones have a thread and a file, which know nothing of simulated time."""

    def __init__(self, *_):
        pass

    take = hear = recall = __init__

    def due(self):
        return []


class _Port(gateway.Port):
    async def _wait(self, round):
        await asyncio.sleep(0)


@dataclass
class _End:
    """Of a connection. One whose process is paused reads its messages afterwards."""

    process: object
    coming: deque = field(default_factory=deque)
    silent_s: float = 0.0
    open: bool = True


class Wired:
    """Call it at every step of its `stations`. Gateways go by row, and stations by name."""

    def __init__(self, site, seed=0):
        calendar = partial(ClockCalendar, round(site.round_seconds * 1000))
        self.stations = Stations(
            seed,
            site=site.fingerprint,
            replica_node=lambda *given, **named: ReplicaNode(*given, calendar=calendar(), **named),
        )
        self.site, names = site, self.stations.names
        listed = tuple(Station(name, f"{name}:1") for name in names)
        self.cluster = Cluster(str(site.folder), listed, gateways=site.gateways)
        self.reach = {row: set(names) for row in range(site.gateways)}
        """The stations to which each gateway has a link."""
        self.suspended = set()
        """The gateways whose machines sleep."""
        self.hung = set()
        """The stations whose port servers take no step, though their connections and their logs go on."""
        self.taken = []
        """The row, the round's name and the time of each reading."""
        self.judged = []
        """The station, and the Decision, of each verdict."""
        self.errors_s = {}
        """How far ahead the wall clock of a station, or of a gateway, is."""
        self.gains_s = {}
        """How much its steady clock has gained."""
        self.delay_s = 0.0
        """Of the gateways' reports."""
        self.files = defaultdict(list)
        """By path, all that each file of a gateway has held."""
        self.ports, self.port_servers, self._machine = {}, {}, None
        self._programs, self._beat_s = {}, {}
        self._stepped_s = defaultdict(float)
        """When each station's log last took a step."""
        self._company_s = 0.0
        """When two stations last ran."""
        self._links = {}
        """By row and station, the gateway's end and the station's."""

    def start(self, row):
        """As after a reboot."""
        self.stop(row)
        with patch.multiple(
            gateway,
            load_cluster=lambda _: self.cluster,
            load_site=lambda *_, **__: self.site,
            GatewayMedians=_NoMedians,
        ):
            self.ports[row] = port = _Port("", row)
        port._uplink = SimpleNamespace(send=partial(self._send, row))
        self._programs[row], self._beat_s[row] = self._program(port), self.stations.now_s
        self._programs[row].send(None)

    def stop(self, row):
        self.suspended.discard(row)
        if self.ports.pop(row, None):
            self._programs.pop(row).close()

    def files_of(self, row):
        return {path.name: held for path, held in self.files.items() if path.parent.name == f"gateway_{row}"}

    def lose_folder(self, row):
        for held in self.files_of(row).values():
            held.clear()

    def run(self, seconds):
        self.stations.run(seconds, self)

    def wall_s(self):
        """At the machine whose turn it is."""
        return self.stations.identity.start_s + self.stations.now_s + self.errors_s.get(self._machine, 0)

    def moments(self, decision):
        """Of the readings in it, by row."""
        home = {int(self.site.members(row)[0]): row for row in self.reach}
        verdict = decision.opened() if decision.withheld else decision
        listed = (each for channel in verdict.channels for each in channel.threshold)
        return {home[each.sensor]: each.value % 10**6 for each in listed if each.sensor in home}

    def misdated_s(self):
        """For each saved round that has readings, by how much its time is later than they are."""
        taken_s = {name: self.stations.identity.start_s + at_s for _, name, at_s in reversed(self.taken)}
        rounds = (each for each in self.stations.decisions() if each.status != "refused")
        return [each.time_ms / 1000 - taken_s[each.name] for each in rounds]

    def __call__(self):
        stations = self.stations
        self._follow_replica_nodes()
        awake = [row for row in self.ports if row not in self.suspended]
        for self._machine in awake:
            self._turn_of_gateway(self._machine)
        for self._machine in stations.running():
            self._turn_of_station(self._machine)

    def _follow_replica_nodes(self):
        for name, machine in self.stations.machines.items():
            node = machine.replica_node
            if name in self.port_servers and self.port_servers[name]._pair.replica_node is not node:
                del self.port_servers[name]
                self.hung.discard(name)
            if node and name not in self.port_servers:
                node.decide = partial(self._decide, name)
                pair = SimpleNamespace(replica_node=node, subscribers=[], busy_s=0, wake=lambda: None)
                pair.judges_without_log = False
                pair.medians = MedianSaver(node, pair.wake)
                pair.revisions = Revisions(node, self.site, self.cluster)
                self.port_servers[name] = port_thread.PortThread(self.cluster, self.site, pair)

    def _turn_of_gateway(self, row):
        port, stations = self.ports[row], self.stations
        for name in stations.random.sample(stations.names, len(stations.names)):
            own, other = self._ends(row, name)
            if own.open:
                while own.coming:
                    port._receive(name, _REPLIES.decode(own.coming.popleft()[1]))
                if self._ends_now(row, name, own, other):
                    port._forget(name)
            elif not other.open and name in self.reach[row] and name in stations.running():
                self._links[row, name] = _End(port), _End(self.port_servers[name])
                port._repeat()
        if stations.now_s - self._beat_s[row] >= REPORT_S:
            self._beat_s[row] = stations.now_s
            port._report([])
        for _ in range(2):
            self._programs[row].send(None)

    def _turn_of_station(self, name):
        port_server, peers = self.port_servers[name], self.cluster.peer_names
        for row, peer in enumerate(peers):
            other, own = self._ends(row, name)
            if own.open:
                while own.coming and own.coming[0][0] <= self.stations.now_s:
                    port_server.handler.message(peer, _REPORTS.decode(own.coming.popleft()[1]))
                if self._ends_now(row, name, own, other):
                    port_server.handler.down(peer)

        def send(peer, reply):
            self._put(self._ends(peers.index(peer), name)[0], reply)

        def refuse(peer, fault):
            raise AssertionError(f"{peer} {fault}")

        if self.stations.machines[name].busy_until_s <= self.stations.now_s:
            self._stepped_s[name] = self.stations.now_s
        port_server._pair.busy_s = self.stations.now_s - self._stepped_s[name]
        if len(self.stations.running()) > 1:
            self._company_s = self.stations.now_s
        port_server._pair.alone_s = self.stations.now_s - self._company_s
        if name not in self.hung and (rest := port_server._step()):
            rest(SimpleNamespace(send=send, refuse=refuse))

    def _ends(self, row, name):
        ends = self._links.get((row, name)) or (_End(None, open=False),) * 2
        for end, process in zip(ends, (self.ports.get(row), self.port_servers.get(name)), strict=True):
            end.open &= end.process is process
        return ends

    def _ends_now(self, row, name, own, other):
        """A cut and a death show at once. Only silence shows that the other end is paused, or has left."""
        own.silent_s += self.stations.tick_s
        alive = other.process in (self.ports.get(row), self.port_servers.get(name))
        if other.open and row not in self.suspended and name in self.stations.running():
            own.silent_s = 0.0
        own.open = alive and name in self.reach[row] and own.silent_s < SILENCE_S
        return not own.open

    def _put(self, end, message, delay_s=0.0):
        if end.open:
            end.coming.append((self.stations.now_s + delay_s, msgspec.msgpack.encode(message)))

    def _send(self, row, report):
        for name in sorted(self.reach[row]):
            self._put(self._ends(row, name)[1], report, self.delay_s)

    def _decide(self, name, decision):
        self.stations.expect(decision)
        if decision.status != "refused" or (decision.withheld and decision.opened().status != "refused"):
            self.judged.append((name, decision))
        ReplicaNode.decide(self.stations.machines[name].replica_node, decision)

    async def _program(self, port):
        first, *others = (self.site.names[each] for each in self.site.members(port.row))
        async for tick in port.rounds():
            self.taken.append((port.row, RoundName(port.clock, tick), self.stations.now_s))
            readings = dict.fromkeys(others, 0) | {first: (port.row + 1) * 10**6 + round(self.stations.now_s)}
            port.tell(port.answer(tick, readings))
            while isinstance(word := await port.hear(tick), gateway.Ask):
                port.tell(port.answer(tick, readings, word))


@contextmanager
def wired(folder, gateways=2, round_seconds=5, seed=0):
    random_site(folder, "star", 6 * gateways, gateways=gateways, round_seconds=round_seconds)
    cluster = Wired(load_site(folder, need_readings=False, live=True), seed)

    def steady_s():
        return cluster.stations.now_s + cluster.gains_s.get(cluster._machine, 0)

    def load(file):
        return (cluster.files[file._path] or [file._type()])[-1]

    def store(file, content):
        cluster.files[file._path].append(content)

    with (
        patch.multiple(gateway, steady_s=steady_s, time=SimpleNamespace(time=cluster.wall_s)),
        patch.multiple(port_thread, steady_s=steady_s, wall_s=cluster.wall_s),
        patch.multiple(kept._Kept, _load=load, _store=store),
        patch.object(clock, "secrets", SimpleNamespace(randbelow=cluster.stations.random.randrange)),
    ):
        for row in cluster.reach:
            cluster.start(row)
        try:
            yield cluster
        finally:
            for row in cluster.reach:
                cluster.stop(row)
