"""Times changes of membership on real processes, and a copy behind a slow link.

python -m benchmarks.membership FOLDER [--trials 5] [--delay-ms 80] [--kbit 256]
"""

import argparse
import asyncio
import statistics
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory

from harness.deployment import HOST, Deployment
from harness.processes import Processes, oddspan, until
from harness.sites import random_site
from oddspan.log.reader import StoreReader
from oddspan.net.config import load_cluster


def slow_link(address, target, delay_s, bytes_per_s):
    """A proxy that runs until the process ends. All its connections share the rate, each way."""
    free_s, carried = {True: 0.0, False: 0.0}, Counter()

    async def carry(is_out, reader, writer):
        loop = asyncio.get_running_loop()
        with suppress(OSError):
            while data := await reader.read(4096):
                carried[is_out] += len(data)
                free_s[is_out] = max(free_s[is_out], loop.time()) + len(data) / bytes_per_s
                loop.call_at(free_s[is_out] + delay_s / 2, writer.write, data)
                await asyncio.sleep(free_s[is_out] - loop.time())
        loop.call_later(delay_s, writer.close)

    async def join(reader, writer):
        try:
            far = await asyncio.open_connection(*target)
        except OSError:
            return writer.close()
        await asyncio.gather(carry(True, reader, far[1]), carry(False, far[0], writer))

    async def serve():
        await (await asyncio.start_server(join, *address)).serve_forever()

    threading.Thread(target=lambda: asyncio.run(serve()), daemon=True).start()
    return carried


def timed(condition, within_s=600):
    began_s = time.monotonic()
    until(condition, within_s)
    return time.monotonic() - began_s


def show(what, times_s):
    print(f"| {what} | {statistics.median(times_s):.3f} | {max(times_s):.3f} | {len(times_s)} |", flush=True)


def saved(cluster, name):
    return cluster.status(name).get("last_saved") or 0


def pins(cluster, name):
    """Whether the pair has saved an action."""
    if not cluster.status(name).get("serving"):
        return False
    answer = cluster.processes.http.post(f"{cluster.url(name)}/api/sensor/pin", json={"name": "S1"})
    return answer.is_success


def second_faults(cluster, trials):
    cluster.kill("c")
    show("c is killed, until it is left out", [timed(lambda: cluster.status().get("left_out"))])
    for names in "a", "b", "ab":
        times_s = []
        for _ in range(trials):
            last = saved(cluster, "a")
            until(lambda last=last: saved(cluster, "a") > last + 2)
            cluster.kill(*names)
            last = max(saved(cluster, name) for name in "ab") or last + 3
            cluster.start(*names)
            times_s.append(timed(lambda last=last: saved(cluster, "a") > last and pins(cluster, "a")))
        show(f"then {' and '.join(names)} started again, until a round and an action are saved", times_s)
    cluster.start("c")
    show("c started again, until it votes", [timed(lambda: cluster.status("c").get("serving"))])
    cluster.kill(*"abc")
    cluster.start(*"ab")
    until(lambda: cluster.status().get("stale"))
    order = "go-on-without", cluster.url(), "c", "--yes"
    show("`go-on-without` after a power cut", [timed(lambda: oddspan(*order).returncode == 0)])
    cluster.edit("abd")
    cluster.do("keys")
    cluster.start("d")
    show("d is added and started, until it votes", [timed(lambda: cluster.status("d").get("serving"))])


def far_copy(cluster, options):
    def actions(what):
        show(what, [timed(lambda: pins(cluster, "a")) for _ in range(100)])

    actions("an action, without a copy")
    until(lambda: saved(cluster, "a") >= 150, 600)
    cluster.edit(cluster.stations, copies="xy")  # y only lends x a port.
    addresses = load_cluster(cluster.file).addresses
    cluster.edit(cluster.stations, copies="x")
    cluster.do("keys")
    carried = slow_link(addresses["x"], addresses["y"], options.delay_ms / 1000, options.kbit * 125)
    listen = addresses["y"]
    cluster.processes.start("station", "--name", "x", "--cluster", cluster.file, "--listen", listen)
    rounds = saved(cluster, "a")
    show(
        f"an empty copy catches up with {rounds:,} rounds",
        [timed(lambda: cluster.status("x").get("serving"))],
    )
    log_bytes = sum(
        len(each.body)
        for chain in ("round", "note")
        for each in StoreReader(cluster.folder("x")).records(chain, 0, 10**6)
    )
    print(f"The link carried {carried[True]:,} bytes for a log of {log_bytes:,}.")
    actions("an action, with the copy")
    lags_s = []
    for _ in range(40):
        last = saved(cluster, "a")
        until(lambda last=last: saved(cluster, "a") > last)
        lags_s.append(timed(lambda last=last: saved(cluster, "x") > last))
    show("a round, from the leader to the copy", lags_s)
    cluster.stop(HOST)
    time.sleep(5)
    carried.clear()
    time.sleep(10)
    print(f"With no rounds it carries {carried.total() * 8 / 10_000:.0f} kbit/s, both ways together.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--trials", type=int, default=5, help="with 0, only the copy is timed")
    parser.add_argument("--delay-ms", type=float, default=80, help="for a round trip")
    parser.add_argument("--kbit", type=float, default=256)
    options = parser.parse_args()
    with TemporaryDirectory(dir=options.folder) as scratch, Processes(scratch) as processes:
        site = random_site(Path(scratch, "site"), "disc", 100, rounds=5000)
        cluster = Deployment(Path(scratch), processes, site, speed=30, leave_out_s=None)
        processes.rounds(cluster.url(), at_least=5)
        print("| | median s | worst s | trials |\n|---|---|---|---|")
        if options.trials:
            second_faults(cluster, options.trials)
        far_copy(cluster, options)
