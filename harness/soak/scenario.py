"""What a seed decides beforehand: the site, its readings, the mesh's faults and the cluster's shape."""

import random
from contextlib import ExitStack, contextmanager
from pathlib import Path
from unittest.mock import patch

import numpy as np

from harness.sites import random_mesh, write_site
from harness.soak import bridges, shapes
from harness.soak.mesh_faults import MeshFaults
from harness.soak.revisions import KINDS, Revisions
from oddspan.detect import cost, plan, refine
from oddspan.mesh.gateway import shifts
from oddspan.mesh.planner import trunk
from oddspan.site.load import load_site

RECOVERY_ROUNDS = 150
"""After the last fault, rounds must be complete again within this many."""
LETTER_ROUNDS = 60
"""Every sensor is then given a new zero, and they must be complete once more within this many."""
_MOST_HOPS = 14


class Scenario:
    """Faults fall in the first `stormy_rounds`. Then every node has power and a sound way to a gateway."""

    def __init__(self, seed, **fixed):
        """`fixed` overrules what the seed draws."""
        rng = random.Random(f"scenario {seed}")
        self.seed = self.radio_seed = seed
        self.shape = rng.choice(["strip"] * 4 + ["disc"] * 3 + ["chain"] * 2 + ["star"])
        self.sensors = rng.randint(2, 20) if rng.random() < 0.1 else rng.randint(40, 150)
        self.gateways = min(self.sensors, rng.choice([1, 1, 2, 2, 3]))
        self.protocol = rng.choice(["detector"] * 8 + ["classic", "packed"])
        self.scale = rng.choice([1, 4, 10, 10, 20, 40])
        """Each sensor stands for so many."""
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
        self.short_shifts = rng.random() < 0.5
        self.wrong_survey = rng.choice([0, 0, 0, 0.05, 0.2, 0.5])
        """The share of the links that are worse than surveyed from the start."""
        self.lasting = rng.random() < 0.4
        """Links that turn bad may stay so."""
        self.capacity_mah = rng.choice([None] * 9 + [0.03])
        self.restless = rng.random() < 0.4
        """The stations change the plan whenever another is at all cheaper."""
        self.revisions, self.revision_kinds = 0, KINDS
        self.upsets = ()
        """Faults that are timed to the revisions, from `upsets.KINDS`."""
        self.scaled = False
        """Like a bridge, it has clusters that shrink by its `scale`, and its `short_shifts`."""
        self.bridge = fixed.get("bridge", False)
        """Its links follow distance, and it has some of a real bridge's `traits`."""
        self.traits = fixed.get("traits", bridges.draw_traits(seed)) if self.bridge else ()
        if self.bridge:
            bridges.reshape(self)
        self.dead_gateways, self.ranges = 0, False
        """So many die together. With `ranges`, channels have a `range`."""
        if fixed.get("odd"):
            shapes.reshape(self)
        vars(self).update(fixed)
        if self.revisions:
            # A revision may take away the very links that lasting faults have left sound.
            self.protocol, self.lasting = "detector", False
        self.rounds = self.stormy_rounds + RECOVERY_ROUNDS
        query = bridges.dear_query if "dear_queries" in self.traits else _query
        self.channels = {f"c{index}": query(rng) for index in range(rng.choice([1, 1, 2, 3]))}
        if self.ranges:
            shapes.draw_ranges(self)
        if self.bridge:
            self.positions, self.losses = bridges.mesh(self)
        elif self.shape in shapes.SHAPES:
            self.positions, links = shapes.mesh(self)
            self.losses = dict.fromkeys(links, self.loss)
        else:
            self.positions, links = random_mesh(self.shape, self.sensors, self.gateways, seed, self.degree)
            self.losses = dict.fromkeys(links, self.loss)
        self.links = list(self.losses)
        self.readings = np.pad(_readings(self), ((0, LETTER_ROUNDS), (0, 0)), "edge")
        self.script = Revisions(self)
        self.faults = MeshFaults(self)

    def __str__(self):
        return (
            f"seed {self.seed}: {self.protocol}, {self.shape} of {self.sensors} with degree {self.degree}, "
            f"gateways {self.gateways}, scale {self.scale}, byte cost {self.byte_cost}, loss {self.loss}, "
            f"bursts {self.burst_slots}, {self.round_seconds} s, short shifts {self.short_shifts}, "
            f"wrong survey {self.wrong_survey}, lasting {self.lasting}, battery {self.capacity_mah}; "
            f"restless {self.restless}, stations {self.stations}, "
            f"hosts {self.hosts}, speed {self.speed:.3g}; {self.stormy_rounds} rounds with "
            f"{self.mesh_faults} mesh and {self.process_faults} cluster faults each"
            + f"; {self.dead_gateways} gateways die together" * bool(self.dead_gateways)
            + "".join(f"; {kind}" for kind in (*self.traits, *self.upsets))
            + "".join(f"; in round {plan.round} {' '.join(plan.kinds)}" for plan in self.script.plans[1:])
        )

    def write(self, folder):
        round_slots = 100 * self.round_seconds
        write_site(
            folder,
            self.readings,
            [(*link, loss) for link, loss in self.losses.items()],
            gateways=self.gateways,
            channels=self.channels,
            events=[
                (slot // round_slots, slot % round_slots / 100, *rest) for slot, *rest in self.faults.events
            ],
            positions=self.positions,
            round_seconds=self.round_seconds,
            burst_slots=self.burst_slots,
            capacity_mah=self.capacity_mah,
        )
        settings = Path(folder, "site.toml")  # A random reading may look like a logger's marker.
        settings.write_text(
            settings.read_text().replace("[channels.", "[readings]\nmissing = []\n[channels.", 1)
        )
        if self.revisions:
            self.script.write(folder)
        return load_site(folder)

    @contextmanager
    def as_if_large(self):
        """Small meshes would ship every value to the gateway and decide in one pass.

        So the firmware's limits shrink by `scale`, which gives spines and aggregators. The planner prices a
        byte as `byte_cost` of them, and counts and refines. No verdict may depend on any of these numbers.
        """
        limits = [
            (plan, "_BLIND_NAMES", self.byte_cost, 1),
            (plan, "_BLIND_CELLS", self.byte_cost, 8),
        ]
        if self.bridge or self.scaled:
            limits += [(trunk, "CLUSTER_SENSORS", self.scale, 12)]
            limits += [(shifts, "SHIFT_ROUNDS", 6, 1)] * self.short_shifts
        with ExitStack() as patches:
            for module, name, factor, least in limits:
                patches.enter_context(patch.object(module, name, max(least, getattr(module, name) // factor)))
            patches.enter_context(patch.object(plan, "PASS_UC", cost.PASS_UC / self.byte_cost))
            patches.enter_context(patch.object(refine, "LATE_PASS", 1 / self.byte_cost))
            if self.restless:
                patches.enter_context(patch.multiple(plan, REVIEW_ROUNDS=1, PAYBACK_ROUNDS=10**6))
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
    values += bridges.lorries(scenario) if "lorries" in scenario.traits else 0
    coarseness = rng.choice([1, 1, 1, 5, 40])
    return (np.rint(values / coarseness) * coarseness).clip(-(2**31), 2**31 - 1)
