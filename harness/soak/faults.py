"""Random faults of hosts, and of the network around them. The stations' own are those of the harness."""

from collections import Counter
from itertools import permutations

from oddspan.net.config import host_name


class HostFaults:
    """Call it at every step. Each seed leaves out some kinds of fault, so that the others go deeper."""

    def __init__(self, world, mean_gap_s):
        self.counts = Counter()
        self._world, self._random, self._mean_gap_s = world, world.stations.random, mean_gap_s
        self._hosts = [host_name(index) for index in range(world.scenario.hosts)]
        self._stations = world.stations.names
        kinds = [
            self.kill_host, self.pause_host, self.roll_back_host, self.empty_host, self.isolate_host,
            self.cut_off_station, self.cut_wire_one_way, self.split_brain, self.slow_network,
            self.total_blackout,
        ]  # fmt: skip
        chosen = self._random.sample(kinds, self._random.randint(2, len(kinds)))
        self._kinds = chosen + [self.heal_hosts] * (1 + len(chosen) // 2)

    def __call__(self):
        if self._random.random() < self._world.stations.tick_s / self._mean_gap_s:
            kind = self._random.choice(self._kinds)
            kind(self._random.choice(self._hosts), self._random.choice(self._stations))
            self.counts[kind.__name__] += 1

    def kill_host(self, host, station):
        self._world.kill_host(host, quietly=self._random.random() < 0.5)
        if self._random.random() < 0.5:
            self._world.start_host(host)

    def pause_host(self, host, station):
        if endpoint := self._world.network.endpoints.get(host):
            endpoint.paused = True

    def roll_back_host(self, host, station):
        self._restart_from(host, self._random.choice(self._world.shelves[host].history))

    def empty_host(self, host, station):
        self._restart_from(host, None)

    def isolate_host(self, host, station):
        self._cut([host], [*self._hosts, *self._stations])

    def cut_off_station(self, host, station):
        self._cut([self._world.stations.leader() or station], self._hosts)

    def cut_wire_one_way(self, host, station):
        peer = self._random.choice([*self._hosts, station, station])
        self._world.network.cuts.add(self._random.choice(list(permutations((host, peer)))))

    def split_brain(self, host, station):
        """The leader keeps one host to itself, and the other stations elect another."""
        stations = self._world.stations
        leader = stations.leader() or station
        stations.isolate(leader)
        self._cut([host], [name for name in self._stations if name != leader])

    def slow_network(self, host, station):
        self._world.network.delay_s = self._random.choice([0.1, 0.5, 2])

    def total_blackout(self, host, station):
        for name in self._hosts:
            self._world.kill_host(name, quietly=True)
        self._world.stations.kill(*self._stations)
        self._world.heal()

    def heal_hosts(self, host, station):
        self._world.heal_hosts()

    def _restart_from(self, host, checkpoint):
        self._world.kill_host(host, quietly=True)
        self._world.shelves[host].save(checkpoint)
        self._world.start_host(host)

    def _cut(self, some, others):
        self._world.network.cuts |= {pair for a in some for b in others for pair in ((a, b), (b, a))}
