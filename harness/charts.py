"""A played site, with what a station holds of its gateways at the end."""

from itertools import combinations
from unittest.mock import patch

from harness.scenes import played
from harness.sites import random_mesh, random_readings, write_site
from oddspan.station import succession
from oddspan.station.deputies import Deputies


def charted(site, *events, **options):
    deputies = Deputies()
    with patch.object(succession, "Deputies", lambda: deputies):
        return played(site, *events, **options), deputies


DOOR, BOXED, UNPOWERED = 10, range(60, 66), 45
"""The boxed sensors hear each other, and the first of them hears the door."""


def troubled_site(folder, rounds=60, **more):
    """With its links that lose 60%. In round 40 a sensor loses power, and the door's link fails."""
    positions, links = random_mesh("strip", BOXED.start)
    links = [(a, BOXED.stop if b == BOXED.start else b) for a, b in links]
    poor = [link for link in links if link[1] != BOXED.stop][::20]
    links += [(DOOR, BOXED.start), *combinations(BOXED, 2)]
    positions = [*positions[:-1], *(positions[DOOR] + (each % 10, 9, 0) for each in BOXED), positions[-1]]
    events = [(0, 0, "link_loss", a, b, 0.6) for a, b in poor]
    events += [(40, 0, "sensor_off", UNPOWERED), (40, 0, "link_loss", DOOR, BOXED.start, 1)]
    readings = random_readings(BOXED.stop, rounds)
    return write_site(folder, readings, links, loss=0.05, positions=positions, events=events, **more), poor


def show(cluster, result, deputies):
    """Gives fake stations what real ones would have after that run."""
    cluster.holding = deputies.holding
    for decision in result.decisions:
        cluster.save(decision)
