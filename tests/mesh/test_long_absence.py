"""Nodes that return after their parents have stopped calling, or at an awkward time."""

from itertools import product

import numpy as np

from harness.chance import rated
from harness.known import known_issue, symptom
from harness.scenes import event, played, power, routes_of, unreached
from harness.sites import random_site, write_site


def test_sensors_that_three_gateways_hear_are_woken_although_all_three_call_them(tmp_path):
    site = random_site(tmp_path, "disc", 17, gateways=3, degree=19, rounds=40, loss=0)
    sensors = {3, 4, 5}
    decisions = played(site, *power(site, sensors, 2, 1, "off"), *power(site, sensors, 20, 1, "on")).decisions
    assert (unreached(decisions[20]), unreached(decisions[-1])) == (sensors, set())


def test_sensors_that_have_searched_blindly_for_forty_rounds_are_back_within_thirty(tmp_path):
    site, sensors = random_site(tmp_path, "strip", 60, rounds=72, loss=0), {5, 15, 45, 55}
    events = power(site, sensors, 1, 1, "off") + power(site, sensors, 1, 2, "on")
    for number, loss in (1, 1), (41, 0):
        events += [event(site, number, 1, "link_loss", sensor, value=loss) for sensor in sensors]
    decisions = played(site, *events).decisions
    assert (unreached(decisions[41]), unreached(decisions[-1])) == (sensors, set())


BY_LOT = known_issue("its one neighbour is only one of those asked for beacons, and it scans only at times")


@BY_LOT
@rated(("place", "seed"), product(range(4), range(4)), symptoms=7, further=product(range(4), range(4, 7)))
def test_a_rebooted_sensor_with_one_working_link_is_back_within_a_hundred_rounds(tmp_path, place, seed):
    site = random_site(tmp_path, "disc", 40, rounds=110, seed=place, degree=10)
    tree = routes_of(site)
    leaf = next(node for node in range(40) if not tree[node].children and tree[node].parent < 40)
    links = site.links([leaf])
    peers = {*links.a.tolist(), *links.b.tolist()} - {leaf}
    dead = peers - {sorted(peers - {tree[leaf].parent, 40})[place]}
    events = [event(site, 4, 0, "link_loss", leaf, peer, 1.0) for peer in sorted(dead)]
    events += power(site, [leaf], 4, 1, "off") + power(site, [leaf], 9, 1, "on")
    last = played(site, *events, seed=seed).decisions[-1]
    assert unreached(last) <= {leaf}
    with symptom():
        assert last.status == "complete"


def test_a_gateway_that_reboots_in_a_census_is_whole_again(tmp_path):
    site = random_site(tmp_path, "disc", 100, rounds=40, loss=0)
    reboot = power(site, [site.sensors], 1, 0, "off") + power(site, [site.sensors], 1, 1, "on")
    assert played(site, *reboot).decisions[-1].status == "complete"


def test_a_sensor_that_hears_its_parent_and_has_long_been_unheard_looks_for_beacons(tmp_path):
    """Each possible parent has another child, so its frames are confirmations."""
    site = write_site(tmp_path, np.zeros((36, 5)), [(0, 5), (1, 5), (0, 2), (1, 2), (0, 3), (1, 4)])
    parent = routes_of(site)[2].parent
    other = 1 - parent
    events = [event(site, 1, 0, "one_way_loss", 2, parent, 1)]
    events += [event(site, number, 0, "link_loss", 2, other, loss) for number, loss in ((1, 1), (16, 0))]
    decisions = played(site, *events).decisions
    assert (unreached(decisions[15]), unreached(decisions[-1])) == ({2}, set())
