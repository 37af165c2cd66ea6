"""How a station's HTTP interface fares on a long log: each kind of start, and each kind of question.

    python -m benchmarks.web_history FOLDER [--rounds 3200000] [--uneven]

The log repeats a stretch of the built-in bridge's real decisions, in a real store. FOLDER keeps it.
Its first start judges every round and saves the events, or converts it if an earlier release made FOLDER.
No round is asked for twice. The digest of the answers shows whether two versions give the same bytes.
"""

import argparse
import asyncio
import gc
import hashlib
import random
import socket
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from statistics import median

import httpx
from msgspec.structs import replace

from harness.web.fake import START, FakeBackend, Log
from harness.web.helpers import bridge
from oddspan.api.backend import WebOptions
from oddspan.detect.exact import StepOutlier
from oddspan.log.decision import ChannelVerdict, ranges, refused, time_of
from oddspan.log.reader import StoreReader
from oddspan.log.record import Identity, LogHead
from oddspan.log.replica import State
from oddspan.log.store import Store, Write
from oddspan.sim.local import play
from oddspan.site.load import load_site
from oddspan.station.services import run_services

PLAYED = 60
BATCH = 20_000
ASKED = 50
STRETCH = 1200
"""Each time that a kind of question is asked, it is about a stretch of its own."""


def roughened(decision, sensors):
    """No two rounds are alike, and none helps with the next.

    Half the lists gain outliers, a few of them hundreds. A fifth of the rounds lack scattered sensors, one in
    a hundred lacks a limb of up to 1,000, and one in a thousand is refused.
    """
    rng = random.Random(decision.round)
    if rng.random() < 0.001:
        return refused(decision.round, "no station was up", sensors, len(decision.channels))

    def few():
        return rng.sample(range(sensors), min(int(rng.paretovariate(1)) - 1, 500))

    channels = []
    for verdict in decision.channels:
        moved = [
            StepOutlier(s, v + rng.randrange(-50, 50), d + rng.randrange(9)) for s, v, d, _ in verdict.top
        ]
        more = [StepOutlier(s, rng.randrange(-9000, 20_000), rng.randrange(400, 3000)) for s in few()]
        ranked = sorted(moved + more, key=lambda outlier: -outlier.distance)
        beyond = [
            o._replace(certain=rng.random() < 0.9) for o in ranked[: len(verdict.threshold) + len(more)]
        ]
        channels.append(ChannelVerdict(False, beyond, ranked[: len(verdict.top)]))
    start = rng.randrange(sensors - 1000)
    limb = [(start, start + rng.randrange(1, 1000))] * (rng.random() < 0.01)
    unreached = ranges(few() if rng.random() < 0.4 else [], limb)
    return replace(
        decision,
        status="partial" if unreached else "complete",
        decided_slot=rng.randrange(400, 2900),
        covered=sensors - sum(stop - start for start, stop in unreached),
        unreached=unreached,
        channels=channels,
    )


def bodies(decisions, rounds, sensors, uneven, first):
    numbers = range(first, min(first + BATCH, rounds))
    repeated = (replace(decisions[number % PLAYED], round=number) for number in numbers)
    return [(roughened(each, sensors) if uneven else each).encode() for each in repeated]


def fill(site, folder, rounds, uneven):
    decisions = play(site, rounds=PLAYED).decisions
    identity = Identity.new(site.fingerprint, ["a", "b"], START)
    store, tip = Store(folder), LogHead.origin(identity)
    store.open()
    with ProcessPoolExecutor(3) as pool:
        for batch in pool.map(
            partial(bodies, decisions, rounds, site.sensors, uneven), range(0, rounds, BATCH)
        ):
            links = []
            for body in batch:
                links.append(tip.next_round(body))
                tip = tip.after(links[-1:])
            store.write(Write(identity, State(saved=tip), links))
    store.close()


class StoredLog(Log):
    def __init__(self, site, store):
        super().__init__(site)
        self._store, (self._identity, state) = store, store.open()
        self.tip = state.saved

    def _append(self, chain, link):
        self._store.write(Write(self._identity, State(saved=self.tip.after([link])), [link]))
        super()._append([], link)


async def measure(site, folder, label):
    began = time.perf_counter()
    reader, log = StoreReader(folder), StoredLog(site, store := Store(folder))
    log.note_start()
    backend = FakeBackend(log)
    backend.rounds, backend.notes = reader.rounds, reader.notes
    backend.time_ms = lambda round: time_of(reader.rounds(round, 1)[0].body)
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    server = asyncio.create_task(run_services(backend, WebOptions(folder, port=port)))
    async with httpx.AsyncClient(
        base_url=f"http://127.0.0.1:{port}/api/", trust_env=False, timeout=None
    ) as http:
        await asyncio.sleep(0)
        while not (await http.get("alarms")).is_success:
            pass
        print(f"{label}: alarms served after {time.perf_counter() - began:.2f} s", flush=True)
        while not (await http.get("sensor", params={"name": site.names[0]})).is_success:
            await asyncio.sleep(0.1)
        print(f"{label}: histories served after {time.perf_counter() - began:.2f} s", flush=True)
        if label == "restart":
            await ask(http, log.tip.rounds)
    server.cancel()
    await asyncio.wait([server])
    store.close()


async def ask(http, rounds):
    rng = random.Random(0)
    flagged = [
        top["sensor"] for c in (await http.get("rounds/0")).json()["channels"].values() for top in c["top"]
    ]
    questions = {
        "one round": lambda at: f"rounds/{at + 1}",
        "one view": lambda at: f"rounds/{at + 2}/view",
        "page of 100": lambda at: f"rounds?after={at + 2}",
        "page of 1,000": lambda at: f"rounds?after={at + 102}&limit=1000",
        "history": lambda at: f"sensor?name={rng.choice(flagged)}&before={at}",
        "alarms": lambda at: "alarms",
    }
    for name, path in questions.items():
        times, sizes, digest = [], [], hashlib.sha256()
        for stretch in rng.sample(range(rounds // STRETCH), ASKED):
            began = time.perf_counter()
            answer = (await http.get(path(stretch * STRETCH))).raise_for_status()
            times.append(1000 * (time.perf_counter() - began))
            sizes.append(len(answer.content))
            digest.update(answer.content)
        print(
            f"{name}: median {median(times):.1f} ms, worst {max(times):.1f} ms;"
            f" {median(sizes):,.0f} bytes, digest {digest.hexdigest()[:8]}"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--rounds", type=int, default=3_200_000, help=f"at least {ASKED * STRETCH}")
    parser.add_argument("--uneven", action="store_true", help="fill a new FOLDER with rounds of all sizes")
    parser.add_argument("--keep", action="store_true", help="measure only the restart")
    options = parser.parse_args()
    folder, derived = options.folder, options.folder / "derived.sqlite"
    site = load_site(folder / "bridge") if (folder / "bridge").exists() else bridge(folder, 1)
    if not StoreReader(folder).path.exists():
        fill(site, folder, options.rounds, options.uneven)
    gc.freeze()  # as a station does
    if not options.keep:
        asyncio.run(measure(site, folder, "first start"))
        derived.unlink()
        asyncio.run(measure(site, folder, "without derived.sqlite"))
    asyncio.run(measure(site, folder, "restart"))
    rounds = StoreReader(folder).head()[1].saved.rounds
    print(f"{rounds:,} rounds; derived.sqlite has {derived.stat().st_size / rounds:.0f} bytes a round")


if __name__ == "__main__":
    main()
