"""TLS keeps damage off the wire, so these are what a faulty process with a valid key might send."""

import asyncio
import random
from collections import defaultdict

from harness.processes import gone, kill
from harness.sites import random_site
from oddspan.net.config import load_cluster
from oddspan.net.transport import Endpoint, Handler

MESSAGES = 300


def damaged(value, rng):
    """Nearly the same, and mostly still of the right type, so that it gets past the decoder."""
    if isinstance(value, dict) and value:
        key = rng.choice(list(value))
        return value | {key: damaged(value[key], rng)}
    if isinstance(value, list) and value:
        at = rng.randrange(len(value))
        return [*value[:at], damaged(value[at], rng), *value[at + 1 :]]
    if isinstance(value, bytes) and value:
        at = rng.randrange(len(value))
        return value[:at] + rng.randbytes(1) + value[at + 1 :] * rng.randrange(2)
    if isinstance(value, bool):
        return not value
    if isinstance(value, int):
        return rng.choice([-1, 0, value + 1, value - 1, rng.randrange(3000), 2**31, 2**62, 2**64 - 1])
    return (
        rng.choice([value, None, [-1], [2**40], [0, 0]]) if value != [] else [rng.choice([-1, 0, 19, 2**40])]
    )


def test_no_station_dies_of_damaged_messages_from_a_peer_with_the_key(tmp_path, processes):
    site = random_site(tmp_path / "site", sensors=20, rounds=900)
    _, described = processes.up(site, tmp_path / "data", "--speed", 60)
    cluster = load_cluster(tmp_path / "data" / "cluster.toml")
    heard, rng = defaultdict(list), random.Random(3)
    recorder = Handler(object, lambda peer, message: heard[peer].append(message))

    def as_host():
        host = Endpoint(cluster, "host-0", site.round_slots, {"station": Handler(object, lambda *_: None)})
        host.dial("a")
        host.dial("b")
        return host

    async def pester(endpoint, messages):
        for message in messages:
            while not (up := [name for name in "ab" if endpoint.is_up(name)]):
                assert not any(gone(described[name]["pid"]) for name in "ab")
                await asyncio.sleep(0.05)
            endpoint.send_all(up, message)
            await asyncio.sleep(0.01)
        await endpoint.close()

    async def main():
        kill(described["c"])
        station = Endpoint(cluster, "c", site.round_slots, {"station": recorder, "host": recorder})
        await station.listen()
        while len(answers := [report for report in heard["host-0"] if report.get("told")]) < 4:
            await asyncio.sleep(0.05)
        kill(described["host-0"])
        any_field = random.Random(4)
        await pester(as_host(), [damaged(any_field.choice(answers), any_field) for _ in range(50)])
        # Each in a fresh round, as a station pays no heed to answers for a round that is over.
        reports = []
        for number in range(100, 100 + MESSAGES):
            answer = damaged(rng.choice(answers)["told"][0] | {"round": number}, rng)
            reports.append({"type": "report", "slot": number * site.round_slots + 1000, "told": [answer]})
        await pester(as_host(), reports + [damaged(rng.choice(answers), rng) for _ in range(50)])
        # A clock that had leapt would have made the stations deaf to those answers.
        rounds = await asyncio.to_thread(processes.rounds, described["a"]["url"], at_least=MESSAGES)
        assert any("damaged" in (each["reason"] or "") for each in rounds[100:]) and len(rounds) < 500
        await pester(station, [damaged(rng.choice(heard["a"] + heard["b"]), rng) for _ in range(MESSAGES)])

    try:
        asyncio.run(main())
    finally:
        assert "Traceback" not in (
            logs := "".join(log.read_text() for log in tmp_path.glob("data/logs/*"))
        ), logs
    for name in "ab":
        assert processes.status(described[name]["url"])["name"] == name
