"""How long after its saving each of many streaming clients has a round.

    python -m benchmarks.web_stream [--clients 1000] [--stalled 0] [--readers 0] [--unreached 0] [--unshared]

The station is one process with its log in memory. `--stalled` clients ask for the whole log and never read.
`--readers` page through old rounds without a pause. `--unshared` renders each round for each client.
"""

import argparse
import asyncio
import multiprocessing
import random
import resource
import socket
import tempfile
import time
from pathlib import Path

import httpx
import numpy as np

from harness.web.fake import served
from harness.web.helpers import bridge
from oddspan.web.rendered import RenderedRounds

HISTORY = 30_000
ROUNDS = 20
REQUEST = b"GET /api/stream?after=%d HTTP/1.1\r\nHost: localhost\r\n\r\n"


async def unshared_page(feed, first, limit):
    return await asyncio.to_thread(feed._read, first, min(limit, feed._watch.rounds - first))


def station(pipe, options):
    if options.unshared:
        RenderedRounds.page = unshared_page
    flags = {sensor: (4000 + sensor, 90 + sensor) for sensor in range(5000, 5600, 20)}
    with tempfile.TemporaryDirectory() as folder, served(bridge(Path(folder), 1), folder) as cluster:
        cluster.save(outliers=flags, times=HISTORY)
        while not httpx.get(f"{cluster.urls[0]}/api/alarms", trust_env=False).is_success:
            pass
        pipe.send(cluster.options[0].port)
        pipe.recv()
        saved, cpu_s = [], time.process_time()
        for _ in range(ROUNDS):
            saved.append(time.monotonic())
            cluster.save(outliers=flags, unreached=[(0, options.unreached)] * bool(options.unreached))
            time.sleep(1)
        pipe.recv()
        pipe.send((saved, time.process_time() - cpu_s, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss))


async def client(reader):
    arrived = []
    for number in range(HISTORY, HISTORY + ROUNDS):
        await reader.readuntil(b"id: %d\n" % number)
        await reader.readuntil(b"}\n\n")
        arrived.append(time.monotonic())
    return arrived


def read_history(port):
    with httpx.Client(trust_env=False, timeout=None) as http:
        while True:
            http.get(f"http://127.0.0.1:{port}/api/rounds?limit=1000&after={random.randrange(HISTORY)}")


async def measure(pipe, options):
    port = pipe.recv()
    stalled = [socket.create_connection(("127.0.0.1", port)) for _ in range(options.stalled)]
    for connection in stalled:
        connection.sendall(REQUEST % -1)
    connections = [
        await asyncio.open_connection("127.0.0.1", port, limit=2**22) for _ in range(options.clients)
    ]
    for reader, writer in connections:
        writer.write(REQUEST % (HISTORY - 1))
        await reader.readuntil(b"retry:")
    readers = [multiprocessing.Process(target=read_history, args=(port,)) for _ in range(options.readers)]
    for process in readers:
        process.start()
    pipe.send("go")
    arrived = await asyncio.gather(*(client(reader) for reader, _ in connections))
    for process in readers:
        process.kill()
    pipe.send("done")
    saved, cpu_s, peak_kib = pipe.recv()
    delays_ms = 1000 * (np.array(arrived) - saved)
    print(
        f"median {np.median(delays_ms):.0f} ms, p99 {np.percentile(delays_ms, 99):.0f} ms, "
        f"worst {delays_ms.max():.0f} ms; station {cpu_s / ROUNDS:.2f} CPU-s a round, {peak_kib // 1024} MiB"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"clients": 1000, "stalled": 0, "readers": 0, "unreached": 0}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--unshared", action="store_true")
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    ours, theirs = multiprocessing.Pipe()
    process = multiprocessing.Process(target=station, args=(theirs, options), daemon=True)
    process.start()
    asyncio.run(measure(ours, options))
    process.join()


if __name__ == "__main__":
    main()
