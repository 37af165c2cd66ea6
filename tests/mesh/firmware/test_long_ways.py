"""Sensors whose short way has failed, and whose only sound way leads away from their gateway."""

import math
from itertools import combinations

import numpy as np
import pytest

from harness.known import known_issue, symptom
from harness.scenes import event, played, unreached
from harness.sites import write_site


def laid_out(folder, rounds, sensors, gateways):
    """The site and its links. Radios reach 25 m."""
    positions, readings = [*sensors, *gateways], np.zeros((rounds, len(sensors)))
    pairs = combinations(range(len(positions)), 2)
    links = [(a, b) for a, b in pairs if math.dist(positions[a], positions[b]) <= 25]
    return write_site(folder, readings, links, gateways=len(gateways), loss=0.02, positions=positions), links


def ring(folder, rounds):
    angles = (2 * math.pi * place / 32 for place in range(32))
    sensors = [
        (radius * math.cos(each), radius * math.sin(each), 0) for each in angles for radius in (51, 59)
    ]
    return laid_out(folder, rounds, sensors, [(66, 0, 0)])


def strip(folder, rounds):
    sensors = [(x, y, 0) for x in range(0, 200, 10) for y in (0, 8)]
    return laid_out(folder, rounds, sensors, [(-10, 4, 0), (200, 4, 0)])


@known_issue("only the far side can report the dead links, so each schedule crosses others of them")
@pytest.mark.parametrize("seed", range(3))
def test_behind_a_cut_in_a_ring_sensors_go_the_other_way_round(tmp_path, seed):
    site, links = ring(tmp_path, 220)
    cut = [event(site, 49, 0, "link_loss", a, b, 1) for a, b in links if 14 <= a < 22 <= b < 30]
    decisions = played(site, *cut, seed=seed).decisions
    assert not unreached(decisions[48])
    with symptom():
        assert sum(len(unreached(each)) for each in decisions[120:]) < 0.01 * 100 * site.sensors


@known_issue("while its own mesh still hails or hears it now and then, no other gateway takes a sensor in")
@pytest.mark.parametrize(("action", "loss"), [("one_way_loss", 1), ("link_loss", 0.9)])
def test_sensors_that_are_all_but_cut_off_go_to_the_next_gateway(tmp_path, action, loss):
    site, links = strip(tmp_path, 220)
    assert site.members(0).tolist() == list(range(20))
    cut = [event(site, 49, 0, action, b, a, loss) for a, b in links if a < 12 <= b < 20]
    decisions = played(site, *cut).decisions
    assert not unreached(decisions[48])
    with symptom():
        assert sum(len(unreached(each)) for each in decisions[150:]) < 0.01 * 70 * site.sensors
