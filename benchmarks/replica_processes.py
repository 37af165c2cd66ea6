"""Three station processes with real stores, clocks and TLS links, but no mesh and no web.

The leader is handed a decision every 0.1 s. Run alone, this measures failover:

python -m benchmarks.replica_processes FOLDER [--trials 20] [--busy 0] [--silence 1.5] [--backlog N]
"""

import argparse
import asyncio
import gc
import logging
import multiprocessing
import multiprocessing.connection
import os
import random
import signal
import statistics
import sys
import time
from contextlib import suppress
from functools import partial
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory

from oddspan.launch.ports import Ports
from oddspan.log import election, numbering, queue
from oddspan.log.decision import refused
from oddspan.log.messages import Message
from oddspan.log.node import TICK_S, ReplicaNode
from oddspan.log.record import Identity
from oddspan.log.store import Store, initialise
from oddspan.net.config import Cluster, Hosts, Station
from oddspan.net.keys import make_keys
from oddspan.net.transport import Endpoint, Handler
from oddspan.station.process import COLLECT_OBJECTS, SWITCH_S

NAMES = ("a", "b", "c")
IDENTITY = Identity("benchmark", 1_800_000_000, "site", NAMES)
ROUND_S = 0.1


async def _station(cluster, name, pipe, silence_s, batch, backlog):
    logging.disable()
    election.SILENCE_S = silence_s
    numbering.BATCH_ROUNDS = queue.BATCH_ROUNDS = batch
    replica_node = ReplicaNode(Store(cluster.folder(name)), name, NAMES, site="site")
    for number in range(backlog):
        replica_node.decide(refused(number, "x" * 1500))
    decided_s = 0.0

    def step():
        nonlocal decided_s
        before, now_s = replica_node.status, time.monotonic()
        if before.duty and before.leader == name and now_s - decided_s >= ROUND_S:
            decided_s = now_s
            replica_node.decide(refused(before.duty.next_round, "x" * 1500))
        sends, _ = replica_node.step(now_s, partial(loop.call_soon_threadsafe, endpoint.send))
        if replica_node.status != before:
            pipe.send((time.monotonic(), replica_node.status))
        return sends

    def receive(peer, message):
        replica_node.receive(peer, message)
        woken.set()

    woken, loop = asyncio.Event(), asyncio.get_running_loop()
    endpoint = Endpoint(cluster, name, "site", {"station": Handler(Message, receive)})
    await endpoint.listen()
    for peer in NAMES[NAMES.index(name) + 1 :]:
        endpoint.dial(peer)
    while True:
        woken.clear()
        for peer, message in await asyncio.to_thread(step):
            endpoint.send(peer, message)
        with suppress(TimeoutError):
            await asyncio.wait_for(woken.wait(), TICK_S)


def _main(*arguments):
    sys.setswitchinterval(SWITCH_S)
    gc.set_threshold(COLLECT_OBJECTS)
    asyncio.run(_station(*arguments))


class Processes:
    def __init__(self, folder, silence_s=election.SILENCE_S, batch=numbering.BATCH_ROUNDS):
        self._ports = Ports()
        self._options = silence_s, batch
        self.processes, self._pipes, self.statuses = {}, {}, {}
        self.saves = []
        """(time, rounds) whenever the most rounds saved anywhere rose."""
        self._folder = folder

    def __enter__(self):
        ports = self._ports.__enter__()
        stations = tuple(Station(name, str(ports.prefer("127.0.0.1"))) for name in NAMES)
        hosts = Hosts((str(ports.prefer("127.0.0.1")),))
        self.cluster = Cluster(
            "site", stations, hosts, keys=str(self._folder / "keys"), data=str(self._folder)
        )
        make_keys(self._folder / "keys", self.cluster.addresses)
        return self

    def __exit__(self, *error):
        for name in list(self.processes):
            self.kill(name)
        self._ports.__exit__(*error)

    def start(self, name, backlog=0):
        context = multiprocessing.get_context("spawn")
        self._pipes[name], theirs = context.Pipe(duplex=False)
        arguments = (self.cluster, name, theirs, *self._options, backlog)
        self.processes[name] = context.Process(target=_main, args=arguments)
        self.processes[name].start()

    def kill(self, name):
        process = self.processes.pop(name)
        process.kill()
        process.join()
        self._pipes.pop(name).close()
        self.statuses.pop(name, None)

    def wait(self, done, limit_s=1800):
        """The time that it took."""
        start_s = time.monotonic()
        while not done():
            assert time.monotonic() - start_s < limit_s, self.statuses
            for pipe in multiprocessing.connection.wait(self._pipes.values(), 0.05):
                at_s, status = pipe.recv()
                self.statuses[status.name] = status
                if status.rounds > self.rounds:
                    self.saves.append((at_s, status.rounds))
        return time.monotonic() - start_s

    def rest(self, seconds):
        end_s = time.monotonic() + seconds
        self.wait(lambda: time.monotonic() >= end_s)

    @property
    def rounds(self):
        return self.saves[-1][1] if self.saves else 0

    def healthy(self):
        statuses = self.statuses.values()
        agreed = len({(status.term, status.leader) for status in statuses}) == 1
        return len(statuses) == 3 and agreed and all(status.serving and status.saving for status in statuses)

    def longest_gap_s(self, since_s):
        times_s = [since_s, *(at_s for at_s, _ in self.saves if at_s > since_s)]
        return max(
            (after - before for before, after in pairwise(times_s)), default=time.monotonic() - since_s
        )


def _spin():
    while True:
        pass


def failover(stations, trials):
    for name in NAMES:
        stations.start(name)
    for fault, victim_is_leader in ("kill", True), ("pause", True), ("kill", False):
        gaps_s, needless = [], 0
        for _ in range(trials):
            stations.wait(stations.healthy)
            term = stations.statuses["a"].term
            stations.rest(1 + random.random())
            needless += stations.statuses["a"].term != term
            stations.wait(stations.healthy)
            leader = stations.statuses["a"].leader
            victim = stations.statuses[leader].pair[not victim_is_leader]
            pid, start_s, goal = stations.processes[victim].pid, time.monotonic(), stations.rounds + 5
            stations.kill(victim) if fault == "kill" else os.kill(pid, signal.SIGSTOP)
            stations.wait(lambda goal=goal: stations.rounds >= goal, 60)
            gaps_s.append(stations.longest_gap_s(start_s))
            stations.start(victim) if fault == "kill" else os.kill(pid, signal.SIGCONT)
        print(
            f"{fault} the {'leader' if victim_is_leader else 'partner'}: nothing saved for"
            f" {statistics.median(gaps_s):.2f} s (median), {max(gaps_s):.2f} s (worst) of {trials};"
            f" {needless} needless elections",
            flush=True,
        )


def clear_backlog(stations, backlog):
    stations.start("a", backlog)
    stations.wait(lambda: "a" in stations.statuses and stations.statuses["a"].pending == backlog)
    stations.start("b")
    stations.start("c")
    stations.wait(lambda: stations.rounds)
    print(f"{backlog:,} pending rounds saved in {stations.wait(lambda: stations.rounds >= backlog):.1f} s")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="on the disk to measure")
    parser.add_argument("--trials", type=int, default=20)
    parser.add_argument("--busy", type=int, default=0, help="processes that only burn CPU; use with taskset")
    parser.add_argument("--silence", type=float, default=election.SILENCE_S)
    parser.add_argument("--batch", type=int, default=numbering.BATCH_ROUNDS)
    parser.add_argument("--backlog", type=int, default=0, help="time the saving of this many pending rounds")
    options = parser.parse_args()
    for _ in range(options.busy):
        multiprocessing.Process(target=_spin, daemon=True).start()
    with (
        TemporaryDirectory(dir=options.folder) as folder,
        Processes(Path(folder), options.silence, options.batch) as stations,
    ):
        initialise(Path(folder, "a"), IDENTITY)
        clear_backlog(stations, options.backlog) if options.backlog else failover(stations, options.trials)


if __name__ == "__main__":
    main()
