"""How long a running station takes over single requests: the typical one, and the slowest 1%.

    python -m benchmarks.timing.requests URL SITE [--seconds 60] [--clients 1]

Each client asks again 10 ms after an answer, for a route that it draws at random. A few sensors and the
latest rounds are asked for far more often than the rest. One route is an action, so use a test cluster.
"""

import argparse
import asyncio
import time
from collections import Counter, defaultdict
from itertools import islice
from pathlib import Path

import httpx
import numpy as np

from benchmarks.tables import print_table
from oddspan.client import follow
from oddspan.site.load import load_site

ACTION = "/api/sensor/pin"
ROUTES = (
    "/api/status",
    "/api/rounds/{round}?ranges=true",
    "/api/rounds/{round}/view",
    "/api/timeline",
    "/api/alarms",
    "/api/events",
    "/api/health",
    "/api/sensor?name={sensor}",
    "/api/sensor/trend?name={sensor}",
    "/metrics",
    ACTION,
)
PAUSE_S = 0.01


async def ask(url, site, seed, until_s, times_s, failures):
    rng, last = np.random.default_rng(seed), 0
    async with httpx.AsyncClient(base_url=url, trust_env=False, timeout=60) as client:
        route = ROUTES[0]
        while (began_s := time.monotonic()) < until_s:
            sensor = site.names[int(rng.zipf(1.2)) * 7919 % site.sensors]
            try:
                if route == ACTION:
                    answer = await client.post(route, json={"name": sensor, "pinned": False})
                else:
                    number = last - (int(rng.zipf(1.5)) - 1) % (last + 1)
                    answer = await client.get(route.format(round=number, sensor=sensor))
                answer.raise_for_status()
            except httpx.HTTPError:
                failures[route] += 1
            else:
                last = (answer.json()["last_saved"] or 0) if route == ROUTES[0] else last
            times_s[route].append(time.monotonic() - began_s)
            route = rng.choice(ROUTES)
            await asyncio.sleep(PAUSE_S)


async def main(options):
    await asyncio.to_thread(next, islice(follow(options.url, ranges=True), options.from_round, None))
    times_s, failures, until_s = defaultdict(list), Counter(), time.monotonic() + options.seconds
    await asyncio.gather(
        *(ask(options.url, options.site, seed, until_s, times_s, failures) for seed in range(options.clients))
    )
    parts = {"typical, ms": 0.5, "slowest 1%": 0.99, "worst": 1}
    print_table(
        [
            {"request": route, "count": len(times_s[route]), "failed": failures[route]}
            | {name: f"{1000 * np.quantile(times_s[route], part):.1f}" for name, part in parts.items()}
            for route in ROUTES
            if route in times_s
        ]
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("url")
    parser.add_argument("site", type=lambda folder: load_site(Path(folder), need_readings=False))
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--from-round", type=int, default=0, help="it begins once that is saved")
    parser.add_argument("--clients", type=int, default=1)
    asyncio.run(main(parser.parse_args()))
