"""Stand-in firmware, and media to run it on."""

import random
from functools import partial

import numpy as np

from oddspan.protocol.messages import NEVER
from oddspan.protocol.radio import BEACON_BYTES, BROADCAST, LISTEN, LISTEN_ALL, SAMPLE, SCAN, SEND, TAKE_TIME
from oddspan.settings.schema import BatterySettings
from oddspan.sim import trace
from oddspan.sim.border import Border
from oddspan.sim.links import LossyLinks
from oddspan.sim.medium import Medium, World
from oddspan.sim.meter import Meters
from oddspan.sim.outputs import MeterTotals, merge
from oddspan.sim.world import hosts_around
from oddspan.site.model import FaultEvent

ROUND_SLOTS = 200
STAR = [(0, 1, 0), (0, 2, 0)]


def send(slot, to=0, frequency=3, payload=b"hello", ask_ack=True):
    return SEND, slot, frequency, to, payload, ask_ack


def listen(*slots, frequency=3):
    return LISTEN, 0, tuple(16 * slot + frequency for slot in slots)


def stamped(slot):
    """A beacon's payload."""
    return b"time" + slot.to_bytes(BEACON_BYTES)


class Script:
    """Takes the given steps, and keeps their results."""

    def __init__(self, *steps):
        self.steps, self.results, self.boots = steps, [], []

    def run(self, slot):
        self.boots.append(slot)
        for step in self.steps:
            self.results.append((yield step))

    def flash(self):
        return b"%d results" % len(self.results)


class Chatter:
    """Random steps on few frequencies. Each result feeds the next choice, so any difference spreads."""

    def __init__(self, peers, node, flash=b"", pause_slots=4, sensors=0):
        self.node, self.peers, self.pause_slots = node, peers.get(node, ()), pause_slots
        self.is_sensor = node < sensors
        self.habits = [tuple(16 * slot + node % 2 for slot in range(first, 20, 3)) for first in range(3)]

    def run(self, now):
        state = self.node
        while now is None:
            now = yield from self.follow_beacon((yield SCAN, 3, 40, self.node % 2))
        while True:
            rng = random.Random(repr((state, now)))
            slot, kind = now + rng.randrange(self.pause_slots), rng.random()
            if kind < 0.01:
                now += -now % ROUND_SLOTS
                result = yield SAMPLE, now
            elif kind < 0.4:
                to, payload = rng.choice([*self.peers, BROADCAST]), rng.randbytes(rng.choice([0, 5, 110]))
                payload = stamped(slot) if rng.random() < 0.4 else payload
                result = yield SEND, slot, rng.randrange(2), to, payload, rng.random() < 0.8
                now = slot + 1
            elif kind < 0.42:
                now += -now % ROUND_SLOTS
                cells = rng.choice(self.habits)
                result = yield LISTEN, now, cells
                now = 1 + (result[0] if result else now + (cells[-1] >> 4))
            elif kind < 0.7 and 50 <= -slot % ROUND_SLOTS < 60:
                cells = tuple(16 * offset + rng.randrange(2) for offset in sorted(rng.sample(range(50), 20)))
                until = slot + 50 + -(slot + 50) % ROUND_SLOTS
                result = yield LISTEN, slot, cells, until
                now = 1 + result[0] if result else until
                state = state if result else (yield SAMPLE, until)
            elif kind < 0.45:
                cells = tuple(16 * offset + rng.randrange(2) for offset in sorted(rng.sample(range(25), 20)))
                state, now = (rng.random(), (yield LISTEN_ALL, slot, cells)), slot + (cells[-1] >> 4) + 1
                continue
            elif kind < 0.9:
                offsets = sorted(rng.sample(range(50), rng.choice([1, 1, 3, 8, 40])))
                result = yield LISTEN, slot, tuple(16 * offset + rng.randrange(2) for offset in offsets)
                now = 1 + (result[0] if result else slot + offsets[-1])
            else:
                result = yield SCAN, slot - now, 30, rng.randrange(3)
                now = (yield from self.follow_beacon(result)) or slot + (result[0] + 1 if result else 30)
            if 0.01 <= kind < 0.9 and result and self.is_sensor and rng.random() < 0.2:
                yield (TAKE_TIME,)
            state = rng.random(), result

    def follow_beacon(self, heard):
        if heard and heard[3].startswith(b"time") and self.is_sensor:
            yield (TAKE_TIME,)
            return int.from_bytes(heard[3][-BEACON_BYTES:]) + 1
        return None

    def flash(self):
        return b""


class Gossip:
    """Listens for long stretches, seldom speaks unprompted, and passes on what it hears for some hops."""

    def __init__(self, node, flash=b""):
        self.node = node

    def run(self, now):
        while True:
            rng = random.Random(repr((self.node, now)))
            cells = range(0, 16 * rng.randrange(1, 2000), rng.choice([16, 32]))
            frame = yield LISTEN, now, cells
            now = 1 + (frame[0] if frame else now + (cells[-1] >> 4))
            if hops_left := frame[3][0] if frame else 9:
                yield SEND, now, 0, frame[1] if frame else BROADCAST, bytes([hops_left - 1]), True
                now += 1


def world_of(
    firmware,
    links,
    *,
    gateways=0,
    rounds=1,
    events=(),
    seed=0,
    burst_slots=0,
    warmup=0,
    drift_ppm=(),
    **battery,
):
    """`firmware` is a list by node number, and `links` are (a, b, loss). `drift_ppm` is by node, else 0."""
    a, b, loss = np.array(links, float).reshape(-1, 3).T
    sensors = len(firmware) - gateways
    return World(
        nodes=range(len(firmware)),
        gateways={row: sensors + row for row in range(gateways)},
        links=LossyLinks(a.astype(int), b.astype(int), loss, seed, burst_slots),
        round_slots=ROUND_SLOTS,
        rounds=rounds,
        meters=Meters(np.full(sensors, 40.0), 30, BatterySettings(**battery), warmup),
        readings=lambda round: np.where(np.arange(len(firmware)) == 1, np.nan, 100.0 + round),
        boot=lambda node, flash: firmware[node],
        flash={},
        events=[FaultEvent(*event, *(-1, -1, 0.0)[len(event) - 2 :]) for event in events],
        drift_ppm=lambda node: dict(drift_ppm).get(node, 0),
    )


def run(world):
    return run_hosts([world], [{}])


def run_hosts(worlds, around, shuffle=None):
    """Returns the merged part. With a random generator, hosts and messages take turns in its order."""
    traces, mail = [{} for _ in worlds], {}

    def post(source, target, crossing):
        mail.setdefault((source, target), []).append(crossing)

    media = [
        Medium(world, Border(around[host], partial(post, host)), trace=trace.Trace(traces[host].__setitem__))
        for host, world in enumerate(worlds)
    ]
    while not all(medium.finished for medium in media):
        for medium in [shuffle.choice(media)] if shuffle else media:
            medium.grant = NEVER
            medium.advance(medium.now + shuffle.randrange(40) if shuffle else NEVER)
        for (source, target), crossings in mail.items():
            while crossings and not (shuffle and shuffle.random() < 0.3):
                media[target].border.receive(source, crossings.pop(0), media[target].now)
    return merge(
        [MeterTotals.of(m.world, m.closed, rows.__getitem__) for m, rows in zip(media, traces, strict=True)]
    )


def split(site, build, hosts):
    worlds = [build(site.share(hosts, index)) for index in range(hosts)]
    return worlds, [hosts_around(site, world, hosts) for world in worlds]


def rows_of(part, round_slots=ROUND_SLOTS):
    """The trace with absolute slots, words and None."""
    return [
        (
            air.round * round_slots + slot,
            node,
            trace.ACTIONS[action],
            frequency,
            None if peer < 0 else peer,
            None if size < 0 else size,
            None if ack < 0 else trace.ACKS[ack],
        )
        for air in part.airtime
        for slot, node, action, frequency, peer, size, ack in part.trace(air.round).tolist()
    ]
