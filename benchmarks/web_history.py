"""How a station's HTTP interface fares on a long log: rebuilding alarms, starting, and each kind of question.

    python -m benchmarks.web_history FOLDER [--rounds 3200000]

The log repeats a stretch of the built-in bridge's real decisions, in a real store. FOLDER keeps it.
"""

import argparse
import asyncio
import random
import socket
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from statistics import median

import httpx
from msgspec.structs import replace

from oddspan.sim.local import play
from oddspan.site.load import load_site
from oddspan.station.record import Identity, Tip
from oddspan.station.replica import State
from oddspan.station.store import Reader, Store, Write
from oddspan.web.backend import WebOptions
from oddspan.web.ledger import Ledger
from oddspan.web.server import serve
from tests.web.fake import START, FakeBackend, Log
from tests.web.helpers import bridge

PLAYED = 60
BATCH = 20_000


def bodies(decisions, rounds, first):
    numbers = range(first, min(first + BATCH, rounds))
    return [replace(decisions[number % PLAYED], round=number).encode() for number in numbers]


def fill(site, folder, rounds):
    decisions = play(site, rounds=PLAYED).decisions
    identity = Identity.new(site.fingerprint, ["a", "b"], START)
    store, tip = Store(folder), Tip.origin(identity)
    store.open()
    with ProcessPoolExecutor(3) as pool:
        for batch in pool.map(partial(bodies, decisions, rounds), range(0, rounds, BATCH)):
            links = []
            for body in batch:
                links.append(tip.next_round(body))
                tip = tip.after(links[-1:])
            store.write(Write(identity, State(saved=tip), links))
    store.close()


async def measure(site, folder, label):
    began = time.perf_counter()
    reader, log = Reader(folder), Log(site)
    log.tip = reader.head()[1].saved
    backend = FakeBackend(log)
    backend.rounds, backend.notes = reader.rounds, reader.notes
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    server = asyncio.create_task(serve(backend, WebOptions(folder, port=port)))
    async with httpx.AsyncClient(base_url=f"http://127.0.0.1:{port}/api/", trust_env=False) as http:
        await asyncio.sleep(0)
        while not (await http.get("alarms")).is_success:
            pass
        print(f"{label}: alarms served after {time.perf_counter() - began:.2f} s", flush=True)
        if label == "restart":
            await ask(http, log.tip.rounds)
    server.cancel()
    await asyncio.wait([server])


async def ask(http, rounds):
    rng = random.Random(0)
    flagged = [
        top["sensor"] for c in (await http.get("rounds/0")).json()["channels"].values() for top in c["top"]
    ]
    questions = {
        "one round": lambda: f"rounds/{rng.randrange(rounds)}",
        "one view": lambda: f"rounds/{rng.randrange(rounds)}/view",
        "page of 100": lambda: f"rounds?after={rng.randrange(rounds - 100)}",
        "page of 1,000": lambda: f"rounds?after={rng.randrange(rounds - 1000)}&limit=1000",
        "history": lambda: f"sensor?name={rng.choice(flagged)}&before={rng.randrange(rounds)}",
        "alarms": lambda: "alarms",
    }
    for name, path in questions.items():
        times = []
        for _ in range(50):
            began = time.perf_counter()
            (await http.get(path())).raise_for_status()
            times.append(1000 * (time.perf_counter() - began))
        print(f"{name}: median {median(times):.1f} ms, worst {max(times):.1f} ms")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--rounds", type=int, default=3_200_000)
    parser.add_argument("--keep", action="store_true", help="keep the alarms that an earlier run worked out")
    options = parser.parse_args()
    folder, derived = options.folder, options.folder / "derived.sqlite"
    site = load_site(folder / "bridge") if (folder / "bridge").exists() else bridge(folder, 1)
    if not Reader(folder).path.exists():
        fill(site, folder, options.rounds)
    if not options.keep:
        Ledger.delete(derived)
        asyncio.run(measure(site, folder, "rebuild"))
    asyncio.run(measure(site, folder, "restart"))
    rounds = Reader(folder).head()[1].saved.rounds
    print(f"{rounds:,} rounds; derived.sqlite has {derived.stat().st_size / rounds:.0f} bytes a round")


if __name__ == "__main__":
    main()
