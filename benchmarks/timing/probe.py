"""What one host or station spends its time on, and when it passes each milestone of a round. Linux only.

The process appends to a file, so a record outlives a kill. Times are Unix times, and the machines' clocks
must agree to a few hundredths of a second.
"""

import os
import threading
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

import numpy as np

from oddspan.net import tls, transport
from oddspan.protocol.wire import Finish

SAMPLE_S = 0.5
USES = "computing", "sending", "disk", "queued for a core"


class Probe:
    def __init__(self, path):
        self._file = path.open("a", buffering=1)
        self._spent_s, self._queued_ns, self._inside = Counter(), {}, threading.local()
        for owner, name in (
            (transport.Endpoint, "send_all"),
            (transport, "_decoded"),
            *((tls.Stream, each) for each in ("_read", "_flush", "_shake")),
        ):
            self.count("sending", owner, name, time.thread_time)
        threading.Thread(target=self._sample, daemon=True).start()

    def count(self, use, owner, name, clock):
        """Books the calls of that function to this use, unless they come from another that is booked."""
        function, inside = getattr(owner, name), self._inside

        def counted(*arguments):
            if getattr(inside, "busy", False):
                return function(*arguments)
            inside.busy, began_s = True, clock()
            try:
                return function(*arguments)
            finally:
                inside.busy = False
                self._spent_s[use] += clock() - began_s

        setattr(owner, name, counted)

    def mark(self, milestone, number, at_s=None):
        self._file.write(f"{milestone},{at_s or time.time():.3f},{number}\n")

    def _sample(self):
        """Computing is all CPU time but that for sending, so it overlaps a little with the disk's time."""
        while True:
            for thread in os.listdir("/proc/self/task"):
                with suppress(OSError):
                    self._queued_ns[thread] = int(
                        Path(f"/proc/self/task/{thread}/schedstat").read_text().split()[1]
                    )
            sending_s, disk_s = self._spent_s["sending"], self._spent_s["disk"]
            spent_s = time.process_time() - sending_s, sending_s, disk_s, sum(self._queued_ns.values()) / 1e9
            self._file.write(f"spent,{time.time():.2f},{','.join(f'{each:.3f}' for each in spent_s)}\n")
            time.sleep(SAMPLE_S)


def probe_host(path):
    from oddspan.sim.host.checkpoint import Checkpoints
    from oddspan.sim.host.paced import PacedHost

    probe, report, heed = Probe(path), PacedHost._report, PacedHost._heed

    def reporting(host, news):
        for answer in news.told:
            probe.mark("answered", answer.round)
        report(host, news)

    def heeding(host, words):
        for _, _, word in words:
            if isinstance(word, Finish):
                probe.mark("finished", word.round)
        heed(host, words)

    probe.count("disk", Checkpoints, "save", time.monotonic)
    PacedHost._report, PacedHost._heed = reporting, heeding


def probe_station(path):
    from oddspan.log.store import Store
    from oddspan.station.conductor import Conductor
    from oddspan.station.replica_thread import ReplicaThread

    probe, judge, replicate = Probe(path), Conductor._step, ReplicaThread._step

    def judging(conductor, term):
        began_s = time.time()
        if decision := judge(conductor, term):
            probe.mark("judging", decision.round, began_s)
            probe.mark("decided", decision.round)
        return decision

    def replicating(thread):
        before, rest = thread.replica_node.status.rounds, replicate(thread)
        for number in range(before, thread.replica_node.status.rounds):
            probe.mark("saved", number)
        return rest

    probe.count("disk", Store, "write", time.monotonic)
    Conductor._step, ReplicaThread._step = judging, replicating


class ProbeRecord:
    def __init__(self, path):
        self.name, self.marks, samples = path.stem, defaultdict(dict), []
        """By milestone and round, the first time."""
        for line in path.read_text().split("\n")[:-1]:
            kind, at_s, *rest = line.split(",")
            if kind == "spent":
                samples.append([float(each) for each in (at_s, *rest)])
            else:
                self.marks[kind].setdefault(int(rest[0]), float(at_s))
        self._samples = np.array(samples).reshape(-1, 1 + len(USES))

    def spent_s(self, since_s, until_s):
        """By use. None unless one life of the process spans that time."""
        times, *counters = self._samples.T
        first, last = np.searchsorted(times, [since_s, until_s])
        if not first or last == len(times) or (np.diff(counters[0][first - 1 : last + 1]) < -0.1).any():
            return None
        return np.array([np.diff(np.interp([since_s, until_s], times, each))[0] for each in counters])
