"""Whether stations keep up with 1,000 gateways, found on one machine. Linux only.

    python -m benchmarks.scale_rehearsal [--spans 1000] [--lose 10] [--workers 4] [--pin]

Three real stations face a stand-in host for each span over real TLS. A stand-in has
no radios: it summarizes its span's readings directly, and answers when a gateway would. In round 3 some hosts
vanish, and in round 5 the leader is killed. The timing and the check are those of benchmarks.scale.
"""

import argparse
import asyncio
import logging
import multiprocessing
import os
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import httpx
import numpy as np

from benchmarks import scale
from harness.paper_mesh import FIRST_SLOT, PASS_SLOTS
from oddspan.detect.query import Query
from oddspan.detect.summary import encode_summary, summarize
from oddspan.mesh.wire import Answer, Ask
from oddspan.net.config import host_name, load_cluster
from oddspan.net.hostlink import HostToStation, StationToHost
from oddspan.net.process import raise_open_file_limit
from oddspan.net.transport import Endpoint, Handler
from oddspan.sim.host.paced import next_turn_s
from oddspan.site.load import load_site
from oddspan.site.settings import SLOTS_PER_SECOND

BRANCHES = 8
LOSE_ROUND, KILL_ROUND = 3, 5
FAULT_S = 5
"""How far into its round each fault comes."""


class StandIn:
    def __init__(self, cluster, site, row, computing):
        self._site, self._row, self._stations = site, row, cluster.station_names
        self._cluster = cluster
        self._computing, self._sensors = computing, site.members(row)
        self._readings = site.readings(self._sensors)
        self._started = asyncio.get_running_loop().create_future()
        self._words, self._plan = asyncio.Queue(), []
        handler = Handler(StationToHost, self._hear)
        self._endpoint = Endpoint(cluster, host_name(row), site.fingerprint, {"station": handler})

    async def live(self, seconds):
        for station in self._stations:
            self._endpoint.dial(station)
        beating = asyncio.create_task(self._beat())
        await self._started
        playing = asyncio.create_task(self._play())
        await asyncio.sleep(seconds)
        beating.cancel()
        playing.cancel()
        await self._endpoint.close()

    def _hear(self, station, reply):
        if reply.clock is not None and not self._started.done():
            self._started.set_result(time.monotonic() - reply.clock / SLOTS_PER_SECOND)
        for _, _, word in reply.words:
            self._words.put_nowait(word)

    def _slot(self):
        return int((time.monotonic() - self._started.result()) * SLOTS_PER_SECOND)

    def _report(self, *told):
        slot = self._slot() if self._started.done() else 0
        self._endpoint.send_all(
            self._stations, HostToStation(slot, self._started.done(), list(told), pace=slot)
        )

    async def _beat(self):
        while True:
            await asyncio.sleep(next_turn_s(self._cluster, self._row, time.monotonic()))
            self._report()

    async def _play(self):
        slots = self._site.round_slots
        for number in range(self._site.rounds):
            known, end = {}, (number + 1) * slots
            await self._answer(number, self._plan, known, number * slots + FIRST_SLOT)
            while self._slot() < end:
                try:
                    word = await asyncio.wait_for(self._words.get(), (end - self._slot()) / SLOTS_PER_SECOND)
                except TimeoutError:
                    break
                if word.round != number:
                    continue
                if not isinstance(word, Ask):
                    self._plan = [word.plan]
                    break
                due = self._slot() + PASS_SLOTS * len(set(word.queries) - known.keys())
                if due < end:
                    await self._answer(number, word.queries, known, due)

    async def _answer(self, number, queries, known, due_slot):
        for data in set(queries) - known.keys():
            # One at a time, with a turn for the sockets after each.
            async with self._computing:
                query, steps = Query.decode(data), self._readings(number).astype(np.int64)
                columns = self._sensors, self._site.channels_of(self._sensors), steps
                summary = summarize(query, zip(*(column.tolist() for column in columns), strict=True))
                known[data] = encode_summary(query, summary, wired=True)
                await asyncio.sleep(0)
        await asyncio.sleep((due_slot - self._slot()) / SLOTS_PER_SECOND)
        slot = min(self._slot() - number * self._site.round_slots, self._site.round_slots)
        summaries = [known[data] for data in queries]
        self._report(Answer(self._row, number, slot, queries, summaries, [], [], [], BRANCHES, PASS_SLOTS))


def stand_ins(plan, rows, lost):
    async def main():
        computing, round_s = asyncio.Lock(), site.round_seconds
        lives_s = [LOSE_ROUND * round_s + FAULT_S if row in lost else site.rounds * round_s for row in rows]
        hosts = [StandIn(cluster, site, row, computing) for row in rows]
        await asyncio.gather(*map(StandIn.live, hosts, lives_s))

    logging.basicConfig(filename=plan.parent / "hosts.log", format="%(asctime)s %(message)s")
    raise_open_file_limit()
    cluster = load_cluster(plan / "cluster.toml")
    site = load_site(cluster.site)
    asyncio.run(main())


def rehearse(folder, options):
    plan, out, port, spans = folder / "plan", folder / "out", options.port, options.spans
    stations = [f"127.0.0.1:{port + row}" for row in range(3)]
    hosts = [f"127.0.0.1:{{{port + 6}..{port + 5 + spans}}}"]
    scale.prepare(plan, spans, 6000, options.rounds, options.seed, stations, port + 3, hosts, False)
    lost = set(np.random.default_rng(options.seed).permutation(spans)[: options.lose].tolist())
    cores = sorted(os.sched_getaffinity(0))
    with ExitStack() as stack:
        for row, name in enumerate(scale.NAMES):
            command = ["station", plan, "--name", name, "--data", folder / name, "--out", out]
            log = stack.enter_context((folder / f"{name}.log").open("w"))
            child = subprocess.Popen(
                [sys.executable, "-m", "benchmarks.scale", *command], stdout=log, stderr=log
            )
            if options.pin:
                os.sched_setaffinity(child.pid, [cores[-1 - row % len(cores)]])
            stack.enter_context(child)
            stack.callback(child.terminate)
        pool = stack.enter_context(multiprocessing.get_context("spawn").Pool(options.workers))
        shares = [(plan, range(first, spans, options.workers), lost) for first in range(options.workers)]
        playing = pool.starmap_async(stand_ins, shares)
        while not (out / "a.start").exists() and not playing.ready():
            time.sleep(0.1)
        playing.wait(KILL_ROUND * load_site(plan / "site").round_seconds + FAULT_S)
        if not playing.ready():
            leader = httpx.get(f"http://127.0.0.1:{port + 3}/api/status", trust_env=False, timeout=60).json()
            os.kill(int((out / f"{leader['leader']}.pid").read_text()), signal.SIGKILL)
        playing.get()
    scale.check(plan, [out], options.workers)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--spans", type=int, default=1000)
    parser.add_argument("--lose", type=int, default=10, help="how many hosts vanish")
    parser.add_argument("--rounds", type=int, default=8)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--workers", type=int, default=4, help="processes for the stand-ins")
    parser.add_argument("--pin", action="store_true", help="hold each station to one core")
    parser.add_argument("--port", type=int, default=14000, help="the first of six on loopback")
    parser.add_argument("--keep", type=Path, help="a new folder in which to keep the logs and records")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        rehearse(options.keep or Path(scratch), options)


if __name__ == "__main__":
    main()
