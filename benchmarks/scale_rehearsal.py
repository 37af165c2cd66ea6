"""Whether stations keep up with up to 10,000 gateways, found on one machine. Linux only.

    python -m benchmarks.scale_rehearsal [--spans 1000] [--real 8] [--workers 4] [--pin]

Three real stations face a host for each span over real TLS. The first few hosts are real. The others are
stand-ins with a model gateway. The faults, the timing and the check are those of benchmarks.scale.
"""

import argparse
import asyncio
import gc
import logging
import multiprocessing
import os
import random
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
from msgspec import structs

from benchmarks import scale
from benchmarks.model_gateway import ModelGateway
from benchmarks.timing import cluster as cluster_times
from oddspan.net.config import host_name, load_cluster
from oddspan.net.transport import Endpoint, Handler, stretch
from oddspan.protocol.health import Gauge
from oddspan.protocol.hostlink import HostToStation, StationToHost
from oddspan.protocol.messages import REPORT_S
from oddspan.protocol.wire import Finish
from oddspan.runtime.process import raise_open_file_limit
from oddspan.settings.schema import SLOTS_PER_SECOND
from oddspan.sim.host.paced import next_turn_s
from oddspan.site.load import load_site
from oddspan.station.setup import settings_for


class StandIn:
    """It says all that a real host says, as a station spends time on each part."""

    def __init__(self, cluster, site, row, health, computing):
        self._cluster, self._site, self._row, self._computing = cluster, site, row, computing
        self._gateway = ModelGateway(site, row, settings_for(site, "detector").first_plan, cluster.seed)
        self._health, self._reply = structs.replace(health, host=row), StationToHost()
        self._first = self._gateway.begin(0)
        self._started = asyncio.get_running_loop().create_future()
        self._zero_s = float("inf")
        self._words, self._latest = asyncio.Queue(), ()

    async def live(self, seconds):
        handler = Handler(
            StationToHost, self._hear, lambda station: self._report(*self._latest, to=[station])
        )
        name = host_name(self._row)
        self._endpoint = Endpoint(self._cluster, name, self._site.round_slots, {"station": handler})
        for station in self._cluster.station_names:
            self._endpoint.dial(station)
        beating = asyncio.create_task(self._beat())
        await self._started
        playing = asyncio.create_task(self._play())
        await asyncio.sleep(seconds - self._slot() / SLOTS_PER_SECOND)
        beating.cancel()
        playing.cancel()
        await self._endpoint.close()

    def _hear(self, station, reply):
        self._reply = self._reply if self._reply.digest else reply
        if reply.clock is not None:
            self._zero_s = min(
                self._zero_s, time.monotonic() - max(reply.clock, reply.pace) / SLOTS_PER_SECOND
            )
            if not self._started.done():
                self._started.set_result(None)
                self._report()
        for _, _, word in reply.words:
            self._words.put_nowait(word)

    def _slot(self):
        return int((time.monotonic() - self._zero_s) * SLOTS_PER_SECOND)

    def _report(self, *told, health=None, to=None):
        self._latest = told or self._latest
        running, reply = self._started.done(), self._reply
        slot, told = self._slot() if running else 0, [structs.replace(a, digest=reply.digest) for a in told]
        report = HostToStation(slot, running, told, health=health, pace=slot, last_loss=reply.last_loss)
        report.log, report.digest = reply.log, reply.digest
        if running:
            age_ms = slot % self._site.round_slots * 1000 // SLOTS_PER_SECOND
            report.began = age_ms, round(1000 * time.time()) - age_ms
        self._endpoint.send_all(to or self._cluster.station_names, report)

    async def _beat(self):
        while True:
            turn_s = next_turn_s(self._cluster, self._row, time.monotonic())
            await asyncio.sleep(turn_s if self._started.done() else REPORT_S * stretch(self._cluster))
            self._report()

    async def _play(self):
        """A round's first Answers are worked out ahead, as a thousand meshes would work side by side."""
        slots, answers = self._site.round_slots, self._first
        for number in range(self._site.rounds):
            start, end, word = number * slots, (number + 1) * slots, None
            while self._slot() < end and not (isinstance(word, Finish) and word.round == number):
                try:
                    due = min(start + answers[0].slot, end) if answers else end
                    async with asyncio.timeout((due - self._slot()) / SLOTS_PER_SECOND):
                        word = await self._words.get()
                except TimeoutError:
                    self._report(*answers[:1])
                    del answers[:1]
                else:
                    answers = await self._work(self._gateway.hear, word, self._slot() - start) or answers
            for answer in answers:
                await asyncio.sleep((start + answer.slot - self._slot()) / SLOTS_PER_SECOND)
                self._report(answer)
            with suppress(TimeoutError):
                async with asyncio.timeout(
                    random.uniform(0.2, 0.8) * (end - self._slot()) / SLOTS_PER_SECOND
                ):
                    while True:
                        self._gateway.hear(await self._words.get(), self._slot() - start)
            answers = await self._work(self._gateway.begin, number + 1) if end < self._end else []
            await asyncio.sleep((end - self._slot()) / SLOTS_PER_SECOND)
            self._report(health=structs.replace(self._health, round=number))

    @property
    def _end(self):
        return self._site.rounds * self._site.round_slots

    async def _work(self, make, *arguments):
        """One at a time, with a turn for the sockets after each."""
        async with self._computing:
            await asyncio.sleep(0)
            return make(*arguments)


def usual_health(sensors):
    radio_uc = np.random.default_rng(0).lognormal(5, 0.7, len(sensors))
    return Gauge(0, sensors, sensors[:100], sensors % 12, 100).report(0, 1, 6.0, radio_uc, radio_uc + 100)


def stand_ins(plan, rows):
    async def main():
        computing, kills, run_s = asyncio.Lock(), scale.Kills.of(plan), site.rounds * site.round_seconds
        killed_s = min(run_s, kills.hosts_round * site.round_seconds + scale.KILL_S)
        lives_s = [killed_s if row in kills.hosts else run_s for row in rows]
        health = usual_health(site.members(0))
        hosts = [StandIn(cluster, site, row, health, computing) for row in rows]
        gc.disable()  # A collection would hold up thousands of hosts at once.
        await asyncio.gather(*map(StandIn.live, hosts, lives_s))

    logging.basicConfig(filename=plan.parent / "hosts.log", format="%(asctime)s %(message)s")
    raise_open_file_limit()
    cluster = load_cluster(plan / "cluster.toml")
    site = load_site(cluster.site)
    asyncio.run(main())


def rehearse(folder, options):
    plan, out, port, spans = folder / "plan", folder / "out", options.port, options.spans
    stations = [f"127.0.0.1:{port + row}" for row in range(3)]
    # Only the real hosts, which are the first, listen at their addresses.
    hosts = [f"127.0.0.{1 + row // 100}:{port + 6 + row % 100}" for row in range(spans)]
    scale.prepare(
        plan,
        spans,
        stations,
        hosts,
        options.rounds,
        options.seed,
        options.kill_rounds,
        http_port=port + 3,
        back_round=options.back_round,
        revise_round=options.revise_round,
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
        playing = [start(host_name(row), "host", "--index", str(row), "--out", out) for row in range(real)]
        if options.clients:
            asking = [sys.executable, "-m", "benchmarks.timing.requests", f"http://127.0.0.1:{port + 3}"]
            asking += [plan / "site", "--clients", str(options.clients), "--from-round", "1"]
            playing.append(subprocess.Popen([*asking, "--seconds", str(30 * (options.rounds - 2))]))
            stack.callback(playing[-1].terminate)
        with multiprocessing.get_context("spawn").Pool(options.workers) as pool:
            shares = [(plan, range(real + first, spans, options.workers)) for first in range(options.workers)]
            pool.starmap(stand_ins, shares)
        for child in playing:
            child.wait()
        if options.clients and playing[-1].returncode:
            sys.exit("the clients have failed")
    cluster_times.show(plan, [out])
    scale.check(plan, [out], options.workers)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--spans", type=int, default=1000)
    parser.add_argument("--real", type=int, default=8, help="how many of the spans have real hosts")
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--kill-rounds", type=int, nargs=2, default=scale.KILL_ROUNDS)
    parser.add_argument("--back-round", type=int, help="the killed hosts that are real start again in it")
    parser.add_argument("--revise-round", type=int, help="only if all spans are real")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--workers", type=int, default=4, help="processes for the stand-ins, of 4 files each")
    parser.add_argument("--clients", type=int, default=0, help="so many ask the first station meanwhile")
    parser.add_argument("--pin", action="store_true", help="hold each station to one core")
    parser.add_argument("--port", type=int, default=14000, help="the first of six on loopback")
    parser.add_argument("--keep", type=Path, help="a new folder in which to keep the logs and records")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        rehearse(options.keep or Path(scratch), options)


if __name__ == "__main__":
    main()
