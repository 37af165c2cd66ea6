"""Mends arrive in any order, and some never. No part of one may cut a trunk that worked without it."""

from unittest.mock import patch

import pytest

from harness.mesh.trunks import SENSORS, cut, installed, long_strip, no_new_schedule, schedule_of
from harness.scenes import played, power
from harness.sites import random_site
from oddspan.mesh.collect.relay import Relay
from oddspan.mesh.sensor import Sensor


def hop(site, place):
    """A child on the trunk and its parent, so many hops out."""
    routes, parent = installed(site), SENSORS
    for _ in range(place):
        parent = max(routes[parent].role.children).node
    return max(routes[parent].role.children).node, parent


def awaited(firmware, node):
    """Whether each hop from it to the gateway is one that both ends hold."""
    while (parent := firmware[node].held.route.role.parent) != SENSORS:
        role = firmware[parent].held.route.role
        if not role or node not in dict(role.children):
            return False
        node = parent
    return True


@pytest.mark.parametrize("place", [1, 2, 3])
@pytest.mark.parametrize("deaf", ["the child", "the new relays"])
def test_a_hop_that_works_by_a_detour_stays_whole_while_some_get_no_mend(tmp_path, firmware, deaf, place):
    site, mend, whole = long_strip(tmp_path, 30), Sensor._mend, []
    child, parent = hop(site, place)

    def choosy(sensor, route, *more):
        is_new = route.role and not sensor.held.route.role
        if sensor.link.round > 20 or not (sensor.link.node == child if deaf == "the child" else is_new):
            mend(sensor, route, *more)

    with no_new_schedule(), patch.object(Sensor, "_mend", choosy):
        played(
            site, cut(site, 5, child, parent), on_decision=lambda _: whole.append(awaited(firmware, child))
        )
    assert all(whole)
    # Once they all take their mends, the dead hop is given up at both ends.
    assert firmware[child].held.route.role.parent != parent
    role = schedule_of(firmware).routes[parent].role
    assert not role or child not in dict(role.children)


@pytest.mark.parametrize("place", [1, 2])
def test_a_child_that_gets_past_its_dead_parent_is_moved_only_once_its_new_way_is_there(
    tmp_path, firmware, place
):
    """Its report would else end at a relay that has no detours yet, and the whole mesh may be behind it."""
    site, mend, parents, refused = long_strip(tmp_path, 18), Sensor._mend, [], set()
    child, parent = hop(site, place)

    def choosy(sensor, route, *more):
        if sensor.link.round <= 10 and route.role and not sensor.held.route.role:
            refused.add(sensor.link.node)
        else:
            mend(sensor, route, *more)

    # On the installer's schedule a report would take the fallback first.
    with no_new_schedule(), patch.object(Sensor, "_mend", choosy), patch.object(Relay, "_is_measured", True):
        played(
            site,
            *power(site, [parent], 5, 0, "off"),
            on_decision=lambda _: parents.append(firmware[child].held.route.role.parent),
        )
    assert refused
    assert set(parents[:11]) == {parent}
    assert parents[-1] != parent
    assert awaited(firmware, child)


def test_a_hop_keeps_its_detours_until_its_sender_has_been_moved(tmp_path, firmware):
    def choosy(sensor, *more):
        if sensor.link.node != child:
            mend(sensor, *more)

    site, mend = long_strip(tmp_path, 20), Sensor._mend
    child, parent = hop(site, 2)
    with no_new_schedule(), patch.object(Sensor, "_mend", choosy):
        played(site, cut(site, 5, child, parent))
    assert schedule_of(firmware).routes[child].role.parent != parent
    ways = [way for way in firmware[child].held.route.detours if way.neighbour == parent]
    assert len(ways) >= 2
    for way in ways:
        for escort, watch in zip(way.nodes, way.watches, strict=False):
            assert watch in firmware[escort].held.route.watches
    assert any(way.nodes[-1] == child for way in firmware[parent].held.route.detours)


@pytest.mark.parametrize("seed", [0, 1])
def test_a_lossy_chain_does_not_decay(tmp_path, seed):
    """Its downlink is far slower than its hops seem to break."""
    decisions = played(
        random_site(tmp_path, "chain", 100, degree=4, loss=0.4, rounds=300), rounds=170, seed=seed
    ).decisions
    covered = sum(each.covered for each in decisions[100:])
    assert covered > 0.9 * 100 * 70
