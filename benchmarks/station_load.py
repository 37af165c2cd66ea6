"""What a real station costs when idle, and how it bears 1,000 hosts and 1,000 streaming clients.

    python -m benchmarks.station_load [--hosts 1000] [--clients 1000] [--busy] [--switch-ms 0.05]

A few hosts play a tiny site, a round every 2 s. The rest hold no sensors, and report once a second as a real
host does. With --busy a thread of the leading station computes without a break, as its port server does in
a hard round. A round's delay runs from its saving to its arrival at the last client. Linux only.
"""

import argparse
import asyncio
import os
import re
import sys
import tempfile
import time
from collections import defaultdict
from datetime import UTC, datetime
from pathlib import Path
from statistics import median

import msgspec
from msgspec import structs

from harness.processes import Processes, until
from harness.sites import random_site
from oddspan.launch.children import argv
from oddspan.launch.cluster import place
from oddspan.launch.ports import Ports
from oddspan.log.record import Identity
from oddspan.log.store import initialise
from oddspan.net.config import Address, host_name, load_cluster
from oddspan.net.keys import make_keys
from oddspan.net.transport import Endpoint, Handler
from oddspan.protocol.hostlink import HostToStation, StationToHost
from oddspan.runtime.process import raise_open_file_limit

WATCH_S = 30
LEADER = """
import threading, time, oddspan.cli.main, oddspan.station.process, oddspan.station.replica_thread as pair
oddspan.station.process.SWITCH_S = {switch_ms} / 1000
def spin():
    while True: pass
step, spinner = pair.ReplicaThread._step, threading.Thread(target=spin, daemon=True)
def step_then_spin(self):
    if {busy} and self.replica_node.status.rounds and not spinner.is_alive(): spinner.start()
    before, rest = self.replica_node.status.rounds, step(self)
    for number in range(before, self.replica_node.status.rounds):
        print("saved %d %f" % (number, time.monotonic()), flush=True)
    return rest
pair.ReplicaThread._step = step_then_spin
oddspan.cli.main.main()
"""


def usage(pid):
    """CPU seconds and resident megabytes."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    cpu_s = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return cpu_s, int(fields[21]) * os.sysconf("SC_PAGE_SIZE") / 1e6


async def measure(cluster, site, empty_hosts, clients, pid, status, log):
    drops, arrivals, began = [], defaultdict(list), time.monotonic()
    handler = Handler(StationToHost, lambda *_: None, down=drops.append)
    endpoints = [Endpoint(cluster, name, site.round_slots, {"station": handler}) for name in empty_hosts]
    for endpoint in endpoints:
        endpoint.dial("a")

    async def report(endpoint, offset_s):
        await asyncio.sleep(offset_s)
        while True:
            endpoint.send("a", HostToStation(0, running=False))
            await asyncio.sleep(1)

    async def follow():
        http = Address.parse(cluster.stations[0].http)
        reader, writer = await asyncio.open_connection(*http)
        writer.write(f"GET /api/stream HTTP/1.1\r\nHost: {http}\r\n\r\n".encode())
        async for line in reader:
            if line.startswith(b"id: "):
                arrivals[int(line[4:])].append(time.monotonic())

    tasks = [asyncio.create_task(report(each, n / len(endpoints))) for n, each in enumerate(endpoints)]
    while not all(endpoint.is_up("a") for endpoint in endpoints):
        await asyncio.sleep(0.05)
    print(f"{len(endpoints):,} hosts connected in {time.monotonic() - began:.1f} s")
    tasks += [asyncio.create_task(follow()) for _ in range(clients)]
    while (await asyncio.to_thread(status))["last_saved"] is None or (clients and len(arrivals[0]) < clients):
        await asyncio.sleep(0.5)
    await asyncio.sleep(5)
    first, (cpu_s, _) = await asyncio.to_thread(status), usage(pid)
    await asyncio.sleep(WATCH_S)
    (end_cpu_s, megabytes), last = usage(pid), await asyncio.to_thread(status)
    print(f"CPU {(end_cpu_s - cpu_s) / WATCH_S:.1%} of a core, {megabytes:.0f} MB")
    print(f"{len(drops)} dropped hosts, {last['term'] - first['term']} terms passed")
    await asyncio.sleep(10)
    saved_s = {
        int(number): float(at) for number, at in re.findall(r"saved (\d+) (\d+\.\d+)", log.read_text())
    }
    rounds = range(first["last_saved"] + 1, last["last_saved"] + 1)
    if delays := [arrivals[n][-1] - saved_s[n] for n in rounds if clients and len(arrivals[n]) == clients]:
        print(f"{len(delays)} of {len(rounds)} rounds reached every client", end="; ")
        print(f"delay: median {median(delays):.3f} s, worst {max(delays):.3f} s")
    for task in tasks:
        task.cancel()
    await asyncio.gather(*(endpoint.close() for endpoint in endpoints))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=1000)
    parser.add_argument("--clients", type=int, default=1000)
    parser.add_argument("--busy", action="store_true")
    parser.add_argument("--switch-ms", type=float, default=0.05)
    options = parser.parse_args()
    raise_open_file_limit()
    with tempfile.TemporaryDirectory() as scratch, Ports() as ports, Processes(scratch) as processes:
        folder, file = Path(scratch), Path(scratch, "cluster.toml")
        site = random_site(folder / "site", "star", sensors=4, rounds=500)
        file.write_bytes(
            msgspec.toml.encode(structs.replace(place(ports, site, [None] * 3, options.hosts), speed=15.0))
        )
        cluster = load_cluster(file)
        make_keys(Path(cluster.keys), cluster.addresses)
        initialise(cluster.folder("a"), Identity.new(site.fingerprint, "abc", datetime.now(UTC)))
        command = argv(file, "a")
        leader = processes.spawn(
            [sys.executable, "-c", LEADER.format(**vars(options)), *command[command.index("station") :]]
        )
        shares = {host_name(index): site.share(options.hosts, index) for index in range(options.hosts)}
        for name in ("b", "c", *(name for name, share in shares.items() if len(share))):
            processes.spawn(argv(file, name))

        def status():
            return processes.status(cluster.stations[0].local_url)

        until(lambda: status().get("saving"))
        empty = [name for name, share in shares.items() if not len(share)]
        asyncio.run(measure(cluster, site, empty, options.clients, leader.pid, status, processes.log))


if __name__ == "__main__":
    main()
