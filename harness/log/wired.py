"""`Stations` with their real desks, and real gateways' `Port`s, in simulated time.

Each gateway reads the moment into its first sensor, so a saved verdict shows which readings it is of.
"""

import asyncio
from collections import deque
from contextlib import contextmanager
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

from harness.log.stations import Stations
from harness.sites import random_site
from oddspan import gateway
from oddspan.log.calendar import Calendar
from oddspan.log.node import ReplicaNode
from oddspan.net.config import Cluster, Station
from oddspan.net.port import REPORT_S
from oddspan.site.load import load_site
from oddspan.station import desk_thread
from oddspan.station.revisions import Revisions


class _Port(gateway.Port):
    async def _wait(self, round):
        await asyncio.sleep(0)


class Wired:
    """Call it at every step of its `stations`. Gateways go by row, and stations by name."""

    def __init__(self, site, seed=0):
        calendar = partial(Calendar.of, site)
        self.stations = Stations(
            seed,
            site=site.fingerprint,
            replica_node=lambda *given, **named: ReplicaNode(*given, calendar=calendar(), **named),
        )
        self.site, names = site, self.stations.names
        listed = tuple(Station(name, f"{name}:1") for name in names)
        self.cluster = Cluster(
            str(site.folder), listed, gateways=site.gateways, data=str(site.folder / "data")
        )
        self.reach = {row: set(names) for row in range(site.gateways)}
        """The stations to which each gateway has a link."""
        self.taken = []
        """The row, the round and the moment of each reading."""
        self.judged = []
        """The station, and the Decision, of each verdict."""
        self.errors_s = {}
        """How far ahead the wall clock of a station, or of a gateway, is."""
        self._unread = {name: deque() for name in names}
        self.ports, self.desks, self._machine = {}, {}, None
        self._programs, self._beat_s, self._links, self._replies = {}, {}, set(), deque()
        for row in self.reach:
            self.start(row)

    def start(self, row):
        """As after a reboot."""
        self.stop(row)
        with patch.multiple(
            gateway, load_cluster=lambda _: self.cluster, load_site=lambda *_, **__: self.site
        ):
            self.ports[row] = port = _Port("", row)
        port._uplink = SimpleNamespace(send=partial(self._send, row))
        self._programs[row], self._beat_s[row] = self._program(port), self.stations.now_s
        self._programs[row].send(None)

    def stop(self, row):
        if port := self.ports.pop(row, None):
            port._reached._writer.shutdown()
            self._programs.pop(row).close()
        self._connect()

    def run(self, seconds):
        self.stations.run(seconds, self)

    def wall_s(self):
        """At the machine whose turn it is."""
        return self.stations.identity.start_s + self.stations.now_s + self.errors_s.get(self._machine, 0)

    @contextmanager
    def _at(self, machine):
        before, self._machine = self._machine, machine
        yield
        self._machine = before

    def moments(self, decision):
        """Of the readings in it, by row."""
        home = {int(self.site.members(row)[0]): row for row in self.reach}
        listed = (each for channel in decision.channels for each in channel.threshold)
        return {home[each.sensor]: each.value % 10**6 for each in listed if each.sensor in home}

    def __call__(self):
        stations = self.stations
        for name, machine in stations.machines.items():
            node = machine.replica_node
            if name in self.desks and self.desks[name]._pair.replica_node is not node:
                del self.desks[name]
                self._unread[name].clear()
                self._connect()
            if node and name not in self.desks:
                pair = SimpleNamespace(replica_node=node, subscribers=[], busy_s=0, wake=lambda: None)
                pair.revisions, pair.calendar = Revisions(node, self.site, self.cluster), node._calendar
                self.desks[name] = desk_thread.DeskThread(self.cluster, self.site, pair)
        self._connect()
        stations.random.shuffle(self._replies)
        while self._replies:
            name, row, port, replies = self._replies.popleft()
            for reply in replies if (row, name) in self._links and self.ports[row] is port else ():
                with self._at(row):
                    port._receive(name, reply)
        for row, port in self.ports.items():
            with self._at(row):
                if stations.now_s - self._beat_s[row] >= REPORT_S:
                    self._beat_s[row] = stations.now_s
                    port._report([])
                for _ in range(2):
                    self._programs[row].send(None)
        for name in stations.running():
            self._read(name)
            with self._at(name):
                self._step(name)

    def _step(self, name):
        def send(peer, reply):
            row = self.cluster.peer_names.index(peer)
            self._replies.append((name, row, self.ports.get(row), [reply]))

        def refuse(peer, fault):
            self._drop(self.cluster.peer_names.index(peer), name)

        self.desks[name]._pair.replica_node.decide = partial(self._decide, name)
        if rest := self.desks[name]._step():
            rest(SimpleNamespace(send=send, refuse=refuse))

    def _decide(self, name, decision):
        self.stations._decided.add(decision.encode())
        self.judged += [(name, decision)] * (decision.status != "refused")
        ReplicaNode.decide(self.stations.machines[name].replica_node, decision)

    def _connect(self):
        links = {(row, name) for row in self.ports for name in self.reach[row] if name in self.desks}
        for link in sorted(self._links - links):
            self._drop(*link)
        for row, name in sorted(links - self._links):
            self._links.add((row, name))
            with self._at(row):
                self.ports[row]._report(self.ports[row]._told)

    def _drop(self, row, name):
        self._links.discard((row, name))
        if row in self.ports:
            self.ports[row]._forget(name)
        if name in self.desks:
            self.desks[name].handler.down(self.cluster.peer_names[row])

    def _send(self, row, report):
        for name in self.stations.names:
            if (row, name) in self._links:
                self._unread[name].append((self.cluster.peer_names[row], report))
                self._read(name)

    def _read(self, name):
        """A station that is paused gets its reports afterwards."""
        while self._unread[name] and not self.stations.machines[name].paused:
            with self._at(name):
                self.desks[name].handler.message(*self._unread[name].popleft())

    async def _program(self, port):
        first, *others = (self.site.names[each] for each in self.site.members(port.row))
        async for number in port.rounds():
            moment = round(self.stations.now_s)
            self.taken.append((port.row, number, moment))
            readings = dict.fromkeys(others, 0) | {first: (port.row + 1) * 10**6 + moment}
            port.tell(port.answer(number, readings))
            while isinstance(word := await port.hear(number), gateway.Ask):
                port.tell(port.answer(number, readings, word))


@contextmanager
def wired(folder, gateways=2, round_seconds=5, seed=0):
    random_site(folder, "star", 6 * gateways, gateways=gateways, round_seconds=round_seconds)
    site, cluster = load_site(folder, need_readings=False, live=True), None

    def now_s():
        return cluster.stations.now_s

    clock = SimpleNamespace(monotonic=now_s, time=lambda: cluster.wall_s())
    with patch.object(gateway, "time", clock), patch.multiple(desk_thread, time=clock, wall_s=clock.time):
        yield (cluster := Wired(site, seed))
        for port in cluster.ports.values():
            port._reached._writer.shutdown()
