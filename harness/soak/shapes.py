"""Meshes at the edge of what a round has room for, and gateways that die together. They have a stream of
their own, so no other seed's scenario changes."""

import random

import numpy as np

from harness.sites import random_mesh

SHAPES = "girder", "file", "ring", "row"
"""Many gauges behind a few hubs; a single file; a ring; and many small meshes side by side."""
_SERVED_HOPS = 48
"""Gateways stay dead only where the last one is then no further from any sensor."""


def reshape(scenario):
    rng = random.Random(f"shapes {scenario.seed}")
    scenario.shape, scenario.protocol = rng.choice(SHAPES), "detector"
    sizes = {"girder": (60, 220), "file": (30, 160), "ring": (30, 120), "row": (30, 90)}
    counts = {"girder": [1], "file": [1, 2, 4], "ring": [1, 3, 5], "row": [5, 6, 8]}
    scenario.gateways = rng.choice(counts[scenario.shape])
    scenario.sensors = rng.randint(*sizes[scenario.shape])
    scenario.degree = {"file": 2, "ring": rng.choice([2, 4])}.get(scenario.shape, 4)
    if scenario.degree == 2:
        scenario.sensors, scenario.loss = (
            min(scenario.sensors, 60 * scenario.gateways),
            min(scenario.loss, 0.05),
        )
    scenario.dead_gateways = rng.choice([0, scenario.gateways // 2, *[scenario.gateways - 1] * 2])
    scenario.lasting &= not scenario.dead_gateways  # The links that it spares may lead to a dead one.
    scenario.hosts, scenario.ranges = rng.choice([1, 2, 2]), True
    if scenario.hosts > 1:
        scenario.revisions, scenario.upsets = rng.choice([1, 2]), ("cut_off_host",)
        scenario.revision_kinds = "other_channels", "other_channels", "add_channel", "new_zeros", "new_query"


def stay_dead(scenario):
    """Whether its dead gateways do. If not, they come back with the last fault."""
    return scenario.sensors / (scenario.degree // 2) / (1 + (scenario.shape == "ring")) <= _SERVED_HOPS


def draw_ranges(scenario):
    """They differ between the channels, and each leaves some values out."""
    rng = random.Random(f"ranges {scenario.seed}")
    for query in scenario.channels.values():
        query["range"] = rng.choice([None, [-8000, 8000], [-4000, 10**9], [-(10**9), 3000]])


def mesh(scenario):
    """Positions and links."""
    sensors, gateways = scenario.sensors, scenario.gateways
    if scenario.shape == "girder":
        return girder(sensors, 2 + scenario.seed % 2)
    positions, links = random_mesh("chain", sensors, gateways, scenario.seed, scenario.degree)
    order, reach = np.argsort(positions[:, 0]).tolist(), scenario.degree // 2
    order = [node for node in order if node < sensors]  # No sensor's way leads through a gateway.
    onward = order + order[:reach] * (scenario.shape == "ring")
    pairs = (pair for gap in range(1, reach + 1) for pair in zip(onward, onward[gap:], strict=False))
    return positions, sorted({*links, *((min(pair), max(pair)) for pair in pairs)})


def girder(sensors, hubs):
    """The first sensors are the hubs. Each hears the gateway and all the others, which hear nothing else."""
    positions = np.zeros((sensors + 1, 3))
    positions[:, 0] = np.r_[np.arange(sensors), -50]
    return positions, [(hub, other) for hub in range(hubs) for other in range(hubs, sensors + 1)]
