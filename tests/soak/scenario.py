"""What a seed decides beforehand: the site, its readings, the mesh's faults and the cluster's shape."""

import random
from contextlib import ExitStack, contextmanager
from functools import partial
from unittest.mock import patch

import numpy as np

from oddspan.detect import cost, plan, refine
from oddspan.mesh.routing import build, charge, router
from tests.sites import random_mesh, write_site

RECOVERY_ROUNDS = 150
"""After the last fault, rounds must be complete again within this many."""
_MOST_HOPS = 14


class Scenario:
    """Faults fall in the first `stormy_rounds`. At their end every node has power and every link is whole."""

    def __init__(self, seed, **fixed):
        """`fixed` overrules what the seed draws."""
        rng = random.Random(f"scenario {seed}")
        self.seed = seed
        self.shape = rng.choice(["strip"] * 4 + ["disc"] * 3 + ["chain"] * 2 + ["star"])
        self.sensors = rng.randint(2, 20) if rng.random() < 0.1 else rng.randint(40, 150)
        self.gateways = min(self.sensors, rng.choice([1, 1, 2, 2, 3]))
        self.protocol = rng.choice(["detector"] * 8 + ["classic", "packed"])
        self.value_cost = rng.choice([1, 10, 10, 20, 20, 40])
        self.byte_cost = rng.choice([1, 8, 30, 30, 100])
        self.loss = rng.choice([0, 0.02, 0.05, 0.05, 0.1, 0.15])
        self.burst_slots = rng.choice([None, None, None, 4, 20])
        self.round_seconds = rng.choice([30] * 8 + [20, 60, 120])
        self.degree = rng.choice([3, 5, 8, 8, 12])
        if self.shape == "chain":
            self.degree = max(self.degree, 2 * -(-self.sensors // _MOST_HOPS))
        self.stations = rng.choice(["abc", "abc", "abc", "ab"])
        self.hosts = rng.choice([1, 1, 1, self.gateways, self.gateways, 2])
        self.speed = rng.choice([1, 4, 10, 10, 10, 30]) * self.round_seconds / 30
        self.mesh_faults = rng.choice([0, 0.1, 0.3, 0.3, 1, 2])
        """How many begin in a round, on average. So for the cluster's."""
        self.process_faults = rng.choice([0, 0.1, 0.3, 1, 2])
        self.stormy_rounds = 25 if self.speed <= 1 else rng.randint(20, 80)
        vars(self).update(fixed)
        self.rounds = self.stormy_rounds + RECOVERY_ROUNDS
        self.channels = {f"c{index}": _query(rng) for index in range(rng.choice([1, 1, 2, 3]))}
        self.positions, self.links = random_mesh(self.shape, self.sensors, self.gateways, seed, self.degree)
        self.readings = _readings(self)
        self.faults = _MeshFaults(self)

    def __str__(self):
        return (
            f"seed {self.seed}: {self.protocol}, {self.shape} of {self.sensors} with degree {self.degree}, "
            f"gateways {self.gateways}, costs {self.value_cost} and {self.byte_cost}, loss {self.loss}, "
            f"bursts {self.burst_slots}, {self.round_seconds} s; stations {self.stations}, "
            f"hosts {self.hosts}, speed {self.speed:.3g}; {self.stormy_rounds} rounds with "
            f"{self.mesh_faults} mesh and {self.process_faults} cluster faults each"
        )

    def write(self, folder):
        round_slots = 100 * self.round_seconds
        return write_site(
            folder,
            self.readings,
            self.links,
            gateways=self.gateways,
            loss=self.loss,
            channels=self.channels,
            events=[
                (slot // round_slots, slot % round_slots / 100, *rest) for slot, *rest in self.faults.events
            ],
            positions=self.positions,
            round_seconds=self.round_seconds,
            burst_slots=self.burst_slots,
        )

    @contextmanager
    def as_if_large(self):
        """Small meshes would ship every value to the gateway and decide in one pass.

        So the router prices a value as `value_cost` of them, and lays a trunk. The planner prices a byte as
        `byte_cost` of them, and counts and refines. Only prices change, and no verdict may depend on those.
        """
        with ExitStack() as patches:
            patches.enter_context(patch.object(charge, "VALUE_BYTES", charge.VALUE_BYTES * self.value_cost))
            crowd = max(5, build.CROWD // self.value_cost)
            patches.enter_context(patch.object(router, "build", partial(build.build, crowd=crowd)))
            for module in plan, refine:
                patches.enter_context(patch.object(module, "PASS_UC", cost.PASS_UC / self.byte_cost))
            patches.enter_context(
                patch.object(plan, "_BLIND_NAMES", max(1, plan._BLIND_NAMES // self.byte_cost))
            )
            patches.enter_context(
                patch.object(plan, "_BLIND_CELLS", max(8, plan._BLIND_CELLS // self.byte_cost))
            )
            yield


def _query(rng):
    threshold, top = rng.choice([1, 5, 40, 40, 300]), rng.choice([1, 5, 5, 20, 200])
    threshold, top = rng.choice([(threshold, top)] * 3 + [(threshold, None), (None, top)])
    return {"k": rng.choice([1, 2, 3, 3, 5, 12]), "threshold": threshold, "top": top}


def _readings(scenario):
    """Drifting populations with strays, steps, ties, stuck gauges, gaps, and values at the 32-bit limits."""
    rng, rounds, sensors = np.random.default_rng([scenario.seed, 2]), scenario.rounds, scenario.sensors
    base = rng.choice(rng.uniform(-5000, 5000, rng.integers(1, 5)), sensors)
    base += rng.normal(0, rng.choice([2, 15, 60, 400]), sensors)
    strays = rng.random(sensors) < 0.04
    base[strays] = rng.uniform(-9000, 9000, strays.sum())
    values = base + rng.normal(0, 3) * np.arange(rounds)[:, None]
    values += rng.normal(0, rng.choice([0, 3, 3, 40]), values.shape)
    for _ in range(rng.integers(0, 1 + scenario.stormy_rounds // 3)):
        start = rng.integers(scenario.stormy_rounds)
        when = slice(start, min(scenario.stormy_rounds, start + rng.choice([1, 1, 3, 20])))
        who = rng.random(sensors) < rng.choice([0.02, 0.1, 0.5, 1])
        match rng.choice(["step", "step", "gap", "gap", "stuck", "wild", "limit"]):
            case "step":
                values[start:, who] += rng.normal(0, 1500)
            case "gap":
                values[when, who] = np.nan
            case "stuck":
                values[when, who] = rng.integers(-5000, 5000)
            case "wild":
                values[when, who] += rng.normal(0, 10 ** rng.uniform(2, 8), values[when, who].shape)
            case "limit":
                values[when, who] = rng.choice([-(2**31), 2**31 - 1], values[when, who].shape)
    coarseness = rng.choice([1, 1, 1, 5, 40])
    return (np.rint(values / coarseness) * coarseness).clip(-(2**31), 2**31 - 1)


class _MeshFaults:
    """Each seed leaves out some kinds of fault, so that the others go deeper."""

    def __init__(self, scenario):
        self.events = []
        """(slot, action, a, b, value), in the order in which they apply."""
        self.kinds = []
        self._scenario = scenario
        self._random = rng = random.Random(f"mesh faults {scenario.seed}")
        self._round_slots = 100 * scenario.round_seconds
        self._calm = scenario.stormy_rounds * self._round_slots
        kinds = [
            self.sensor_off, self.relay_off, self.region_off, self.mass_reboot, self.gateway_off,
            self.blackout, self.bad_link, self.bad_node, self.bad_mesh, self.cut_in_two,
        ]  # fmt: skip
        kinds = rng.sample(kinds, rng.randint(2, len(kinds))) + [self.sensor_off] * rng.randint(0, 3)
        for _ in range(round(scenario.mesh_faults * scenario.stormy_rounds)):
            kind = rng.choice(kinds)
            kind(*self._spell())
            self.kinds.append(kind.__name__)
        self.events.sort(key=lambda event: event[0])

    def powered(self, number):
        """Which sensors have power at second 0 of a round."""
        power = np.ones(self._scenario.sensors, bool)
        for slot, action, node, *_ in self.events:
            if slot <= number * self._round_slots and action.startswith("sensor"):
                power[node] = action == "sensor_on"
        return power

    def _spell(self):
        """Most start while the radios are busiest, and last from one slot to tens of rounds."""
        rng, slots = self._random, self._round_slots
        start = rng.randrange(self._scenario.stormy_rounds) * slots
        start += rng.choice([0, *(rng.randrange(span) for span in (150, 500, 500, 1200, slots, slots))])
        length = 1 + rng.randrange(rng.choice([20, 300, slots, slots, 3 * slots, 8 * slots, 30 * slots]))
        return start, min(start + length, self._calm)

    def _off(self, start, stop, nodes, spread=0):
        for node in nodes:
            kind = "sensor" if node < self._scenario.sensors else "gateway"
            self.events.append((start, f"{kind}_off", node))
            self.events.append((min(stop + self._random.randint(0, spread), self._calm), f"{kind}_on", node))

    def _lossy(self, start, stop, pairs, losses=(0.3, 0.5, 0.8, 1, 1)):
        loss = self._random.choice(losses)
        for a, b in pairs:
            self.events.append((start, "link_loss", a, b, loss))
            self.events.append((stop, "link_loss", a, b, self._scenario.loss))

    def _nearest(self, node, count):
        positions = self._scenario.positions
        gaps = np.linalg.norm(positions[: self._scenario.sensors] - positions[node], axis=1)
        return np.argsort(gaps, kind="stable")[:count].tolist()

    def _sensor(self):
        return self._random.randrange(self._scenario.sensors)

    def _gateway(self):
        return self._scenario.sensors + self._random.randrange(self._scenario.gateways)

    def sensor_off(self, start, stop):
        self._off(start, stop, [self._sensor()])

    def relay_off(self, start, stop):
        self._off(start, stop, [self._random.choice(self._nearest(self._gateway(), 8))])

    def region_off(self, start, stop):
        self._off(start, stop, self._nearest(self._sensor(), self._random.randint(2, 25)), spread=500)

    def mass_reboot(self, start, stop):
        share = self._random.choice([0.2, 0.6, 1])
        sensors = [sensor for sensor in range(self._scenario.sensors) if self._random.random() < share]
        self._off(start, stop, sensors, spread=self._random.choice([0, self._round_slots]))

    def gateway_off(self, start, stop):
        self._off(start, stop, [self._gateway()])

    def blackout(self, start, stop):
        self._off(start, stop, range(self._scenario.sensors + self._scenario.gateways))

    def bad_link(self, start, stop):
        links = self._scenario.links
        self._lossy(start, stop, self._random.sample(links, min(len(links), self._random.choice([1, 3, 20]))))

    def bad_node(self, start, stop):
        node = self._gateway() if self._random.random() < 0.2 else self._sensor()
        self._lossy(start, stop, [(node, None)])

    def bad_mesh(self, start, stop):
        self._lossy(start, stop, [(None, None)], losses=(0.2, 0.3, 0.4, 0.6, 1))

    def cut_in_two(self, start, stop):
        x = self._scenario.positions[:, 0]
        cut = x[self._sensor()]
        self._lossy(start, stop, [(a, b) for a, b in self._scenario.links if (x[a] < cut) != (x[b] < cut)])
