"""Whether stations keep up with 1,000 gateways, found on one machine. Linux only.

    python -m benchmarks.scale_rehearsal [--spans 1000] [--real 8] [--workers 4] [--pin]

Three real stations face a host for each span over real TLS. The first few hosts are real. The others are
stand-ins with a model gateway. The faults, the timing and the check are those of benchmarks.scale.
"""

import argparse
import asyncio
import logging
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from benchmarks import scale
from benchmarks.model_gateway import ModelGateway
from oddspan.net.config import host_name, load_cluster
from oddspan.net.hostlink import HostToStation, StationToHost
from oddspan.net.process import raise_open_file_limit
from oddspan.net.transport import Endpoint, Handler
from oddspan.sim.host.paced import next_turn_s
from oddspan.site.load import load_site
from oddspan.site.settings import SLOTS_PER_SECOND
from oddspan.station.setup import settings_for


class StandIn:
    def __init__(self, cluster, site, row, computing):
        self._site, self._row, self._stations = site, row, cluster.station_names
        self._cluster = cluster
        self._gateway = ModelGateway(site, row, settings_for(site, "detector").first_plan, cluster.seed)
        self._computing = computing
        self._started = asyncio.get_running_loop().create_future()
        self._words = asyncio.Queue()
        handler = Handler(StationToHost, self._hear)
        self._endpoint = Endpoint(cluster, host_name(row), site.round_slots, {"station": handler})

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
            start, end = number * slots, (number + 1) * slots
            await self._tell(start, self._gateway.begin, number)
            while self._slot() < end:
                try:
                    word = await asyncio.wait_for(self._words.get(), (end - self._slot()) / SLOTS_PER_SECOND)
                except TimeoutError:
                    break
                await self._tell(start, self._gateway.hear, word, self._slot() - start)

    async def _tell(self, start, make, *arguments):
        # One at a time, with a turn for the sockets after each.
        async with self._computing:
            answers = make(*arguments)
            await asyncio.sleep(0)
        for answer in answers:
            await asyncio.sleep((start + answer.slot - self._slot()) / SLOTS_PER_SECOND)
            self._report(answer)


def stand_ins(plan, rows):
    async def main():
        computing, kills, run_s = asyncio.Lock(), scale.Kills.of(plan), site.rounds * site.round_seconds
        killed_s = min(run_s, kills.hosts_round * site.round_seconds + scale.KILL_S)
        lives_s = [killed_s if row in kills.hosts else run_s for row in rows]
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
    scale.prepare(
        plan, spans, stations, hosts, options.rounds, options.seed, options.kill_rounds, http_port=port + 3
    )
    cores, real = sorted(os.sched_getaffinity(0)), min(options.real, spans)
    with ExitStack() as stack:

        def start(name, role, *more):
            command = [sys.executable, "-m", "benchmarks.scale", role, plan, "--data", folder / name, *more]
            log = stack.enter_context((folder / f"{name}.log").open("w"))
            child = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
            stack.callback(child.terminate)
            return child

        for row, name in enumerate(scale.NAMES):
            child = start(name, "station", "--name", name, "--out", out)
            if options.pin:
                os.sched_setaffinity(child.pid, [cores[-1 - row % len(cores)]])
        playing = [start(host_name(row), "host", "--index", str(row)) for row in range(real)]
        with multiprocessing.get_context("spawn").Pool(options.workers) as pool:
            shares = [(plan, range(real + first, spans, options.workers)) for first in range(options.workers)]
            pool.starmap(stand_ins, shares)
        for child in playing:
            child.wait()
    scale.check(plan, [out], options.workers)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--spans", type=int, default=1000)
    parser.add_argument("--real", type=int, default=8, help="how many of the spans have real hosts")
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--kill-rounds", type=int, nargs=2, default=scale.KILL_ROUNDS)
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
