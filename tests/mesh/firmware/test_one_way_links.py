"""Sensors whose links come to work only one way, though each has a sound one left."""

import math
import random
from itertools import combinations, product

import numpy as np
import pytest

from harness.chance import rated, usually
from harness.known import known_issue, symptom
from harness.scenes import event, played, unreached
from harness.sites import random_readings, write_site


def grid(folder, columns, rows, gateway, rounds):
    """A site and its links. Its sensors are 10 m apart, and reach 32 m."""
    places = [(10 * x, 10 * y, 0) for x in range(columns) for y in range(rows)] + [(*gateway, 0)]
    links = [(a, b) for a, b in combinations(range(len(places)), 2) if math.dist(places[a], places[b]) <= 32]
    readings = random_readings(columns * rows, rounds)
    return write_site(folder, readings, links, loss=0.05, positions=np.array(places, float)), links


@pytest.mark.parametrize("seed", [1, 2])
def test_neighbours_that_no_longer_hear_their_gateway_stop_dropping_out(tmp_path, firmware, seed):
    site, links = grid(tmp_path, 20, 5, (45, 25), 160)
    deaf = random.Random(seed).sample([a for a, b in links if b == 100], 14)
    events = [event(site, 40, 3, "one_way_loss", 100, node, 1) for node in deaf]
    assert not any(map(unreached, played(site, *events, seed=seed).decisions[120:]))
    assert all(firmware[node].held.route.parent != 100 for node in deaf)


def last_planned(folder, firmware, action, lasts, seed=0):
    """The round of the latest schedule, if one link of the gateway has died in round 40."""
    site, _ = grid(folder, 12, 5, (45, 25), 170)
    played(site, rounds=40, seed=seed)
    child = min(node for node in range(60) if firmware[node].held.route.parent == 60)
    events = [event(site, 40, 3, action, 60, child, 1), event(site, 52, 3, action, 60, child, int(lasts))]
    played(site, *events, seed=seed)
    assert (firmware[child].held.route.parent != 60) == lasts
    return firmware[60].shifts.latest.name[1]


@pytest.mark.parametrize(
    ("action", "lasts"), [("link_loss", True), ("link_loss", False), ("one_way_loss", False)]
)
def test_one_dead_link_of_the_gateway_ends_one_shift_if_it_lasts(tmp_path, firmware, action, lasts):
    assert last_planned(tmp_path, firmware, action, lasts) in (range(70, 90) if lasts else range(40))


@rated("seed", range(8), misses=1)
def test_a_child_that_no_longer_hears_the_gateway_ends_one_shift(tmp_path, firmware, seed):
    number = last_planned(tmp_path, firmware, "one_way_loss", True, seed)
    assert number >= 70
    with usually():
        assert number < 90


@pytest.mark.parametrize("seed", [1, 3, 5])
def test_sensors_that_only_one_neighbour_still_hears_are_back_within_an_hour(tmp_path, seed):
    site, links = grid(tmp_path, 34, 3, (-10, 10), 170)
    kept = {13: 21, 25: 33, 37: 42, 49: 59, 61: 66, 73: 81, 85: 93}
    cut = [(a, b) for link in links for a, b in (link, link[::-1]) if kept.get(a, b) != b]
    decisions = played(
        site, *(event(site, 40, 3, "one_way_loss", a, b, 1) for a, b in cut), seed=seed
    ).decisions
    out = set.intersection(*map(unreached, decisions[160:]))
    assert not out


MUTE = known_issue("it is an aggregator, and the gateway's mends try its dead links one by one")
KEPT = 21, 24, 31, 36, 38, 39


@MUTE
@rated(("kept", "seed"), product(KEPT, range(2)), misses=4, symptoms=9)
def test_a_sensor_that_only_one_neighbour_still_hears_finds_it_within_ten_rounds(tmp_path, kept, seed):
    site, links = grid(tmp_path, 20, 3, (-10, 10), 60)
    cut = [(30, a + b - 30) for a, b in links if 30 in (a, b) and kept not in (a, b)]
    decisions = played(
        site, *(event(site, 40, 0, "one_way_loss", *ends, 1) for ends in cut), seed=seed
    ).decisions
    with usually():
        assert not all(30 in unreached(each) for each in decisions[40:50])
    with symptom():
        assert sum(30 in unreached(each) for each in decisions[50:]) <= 1
