"""A schedule that is made while a region is missing must serve it on its return, and bear its death."""

import numpy as np
import pytest

from harness.mesh.trunks import SENSORS, cut, installed, long_strip, schedule_of
from harness.scenes import event, played, power, unreached
from harness.sites import random_readings, random_site, write_site
from oddspan.mesh.gateway.shifts import GatewayFlash, Schedule, Shifts
from oddspan.mesh.planner import schedule
from oddspan.mesh.planner.graph import Graph
from oddspan.mesh.planner.trunk import Traffic
from oddspan.mesh.states import SensorState
from oddspan.mesh.timetable import Timetable


def planned_without(site, missing):
    """They have been missing for 50 rounds."""
    graph = Graph(site.survey(0), Timetable.of(site.round_slots, site.extent))
    ledger = GatewayFlash(Schedule((0, 20), 40, {}, {}, graph.fingerprint()), {}, measured=True)
    return schedule.finish(Shifts(graph, ledger)._plan(100, dict.fromkeys(missing, 50), Traffic())).routes


def way_up(routes, node):
    way = [node]
    while (parent := routes[way[-1]].parent) not in (None, way[-1]):
        way.append(parent)
    return way


@pytest.mark.parametrize("seed", range(4))
def test_a_region_that_has_long_been_missing_gets_a_trunk_on_which_nobody_else_depends(tmp_path, seed):
    site, region = random_site(tmp_path, "strip", 900, degree=12, seed=seed), range(300)
    routes = planned_without(site, region)
    ways = {node: way_up(routes, node) for node in range(900)}
    assert all(way[-1] == 900 for way in ways.values())
    assert sum(bool(routes[node].cluster) for node in region) > 5
    assert max(len(route.cluster.members) for route in routes.values() if route.cluster) < 150
    assert sum(min(ways[node]) in region for node in range(300, 900)) < 5


def test_the_only_way_out_of_a_missing_region_is_not_taken_for_dead(tmp_path):
    """Each of the first two beside the others has as many neighbours that are heard as are not."""
    routes = planned_without(random_site(tmp_path, "chain", 30, degree=2), range(12, 30))
    assert all(way_up(routes, node)[-1] == 30 for node in range(30))


def test_a_region_that_is_really_dead_costs_the_others_no_time_and_no_further_schedules(tmp_path, firmware):
    site, region = long_strip(tmp_path, 112), range(120)
    decisions = played(site, *power(site, region, 30, 0, "off")).decisions
    assert any(schedule_of(firmware).routes[node].cluster for node in region)
    assert all(unreached(each) == set(region) for each in decisions[100:])
    before, after = (np.median([each.decided_slot for each in decisions[at : at + 8]]) for at in (22, 104))
    assert after < before + 50
    assert firmware[SENSORS].shifts.latest.name[1] < 70


@pytest.mark.parametrize("seed", range(3))
def test_a_branch_with_no_way_out_goes_to_rest_and_so_looks_for_invites(tmp_path, firmware, seed):
    """No aggregator misses a call for it, and its sensors take each other's values."""
    site = random_site(tmp_path, "chain", 15, degree=6, rounds=90)
    assert not any(route.cluster for route in installed(site).values())
    events = [cut(site, 30, a, b) for a in range(3, 6) for b in range(6, a + 4)]
    played(site, *events, seed=seed)
    assert {firmware[node].standing.state for node in range(6, 15)} == {SensorState.LOST}


@pytest.mark.parametrize("gauges", [4, 8])
def test_sensors_that_search_alike_do_not_collide_for_ever(tmp_path, gauges):
    """They all lose their parent, and of two other hubs the same one is left to them."""
    gateway = 3 + gauges
    links = [(hub, gateway, 0.01) for hub in range(3)]
    links += [(hub, gauge, 0.85 if hub else 0.01) for hub in range(3) for gauge in range(3, gateway)]
    site = write_site(tmp_path, random_readings(gateway, 120), links)
    changes = (event(site, 20, 0, "link_loss", a, b, float(a != 1)) for a, b, _ in links[3:])
    assert played(site, *changes).decisions[-1].status == "complete"
