"""What every schedule must be, whatever the links."""

from collections import Counter

import numpy as np
import pytest

from harness.sites import random_site
from oddspan.mesh.downlink import Heading
from oddspan.mesh.gateway.bundles import RouteBundles
from oddspan.mesh.gateway.shifts import GatewayFlash, Schedule, Shifts
from oddspan.mesh.planner import schedule
from oddspan.mesh.planner.estimates import Estimates
from oddspan.mesh.planner.graph import Graph
from oddspan.mesh.planner.trunk import Traffic
from oddspan.mesh.planner.wear import SHIFT_ROUNDS, Wear
from oddspan.mesh.routes import NO_SCHEDULE
from oddspan.mesh.timetable import Timetable
from oddspan.mesh.updates import Update

SENSORS = 900


@pytest.fixture(scope="module", params=["strip", "disc"])
def graph(request, tmp_path_factory):
    site = random_site(tmp_path_factory.mktemp("site"), request.param, SENSORS, degree=12)
    return Graph(site.survey(0), Timetable.of(site.round_slots, site.extent))


def draft(graph, wear=None, dead=(), seed=0):
    alive = ~np.isin(graph.nodes, dead)
    givens = schedule.PlannerInputs(
        Estimates(graph).tries(), alive, np.zeros_like(alive), Traffic(), {}, seed
    )
    return schedule.finish(schedule.draft(graph, wear or Wear(graph), givens))


def test_no_sensor_is_in_two_clusters_and_its_seats_lead_to_its_own(graph):
    routes = draft(graph).routes
    homes = [
        (member, node) for node, route in routes.items() if route.cluster for member in route.cluster.members
    ]
    assert homes
    assert len(dict(homes)) == len(homes)
    for node in range(SENSORS):
        top = node
        while routes[top].seat:
            top = routes[top].seat.parent
        assert top == dict(homes).get(node, SENSORS)


def test_no_two_children_share_a_cell_and_a_parent_sends_after_its_last_confirmation(graph):
    routes = draft(graph).routes
    seats = [route.seat for route in routes.values() if route.seat]
    cells = Counter(
        (seat.parent, seat.family.start + seat.first + each) for seat in seats for each in range(seat.cells)
    )
    assert set(cells.values()) == {1}
    for route in routes.values():
        end = route.seat.family.start if route.seat else graph.timetable.backups.start
        assert all(family.confirmation(family.tries - 1) < end for family in route.families)


def test_nearly_each_sensor_has_a_helper_and_all_its_ways_listen(graph):
    routes = draft(graph).routes
    seated = [route for route in routes.values() if route.seat]
    assert sum(len(route.backup.ways) < 2 for route in seated) < 0.05 * len(seated)
    for route in seated:
        assert route.backup.ways[0].node == route.seat.parent
        assert max(route.backup.cells, default=-1) < route.backup.ways[0].slot
        assert all(way.slot in routes[way.node].backup.cells for way in route.backup.ways)


def test_nobody_depends_on_a_dead_sensor(graph):
    dead = list(range(0, SENSORS, 10))
    for node, route in draft(graph, dead=dead).routes.items():
        above = [each.parent for each in (route.seat, route.role) if each]
        above += [way.node for way in route.backup.ways]
        assert node in dead or set(above).isdisjoint(dead)


def test_pricing_wear_spares_the_worst_off_sensor(graph):
    def worst_uc(remembers):
        wear, total = Wear(graph), 0
        for seed in range(6):
            load_uc = draft(graph, wear, seed=seed).load_uc
            wear.serve(load_uc, SHIFT_ROUNDS * remembers)
            total += load_uc
        return total[:-1].max()

    assert worst_uc(True) < 0.8 * worst_uc(False)


def test_a_sensor_that_lacks_its_route_harms_all_below_it(graph):
    planned = Schedule((0, 20), 40, draft(graph).routes, {}, 0)
    leaf = next(node for node, route in planned.routes.items() if route.seat and not route.families)
    assert planned.harm([leaf]) == 1
    assert planned.harm([SENSORS]) == SENSORS + 1


def test_a_branch_that_is_lost_for_a_round_keeps_its_part_of_the_next_trunk(tmp_path):
    site = random_site(tmp_path, "strip", SENSORS, degree=12)
    graph = Graph(site.survey(0), Timetable.of(site.round_slots, site.extent))
    shifts = Shifts(
        graph, GatewayFlash(Schedule((0, 20), 40, {}, {}, graph.fingerprint()), {}, measured=True)
    )
    missing = dict.fromkeys(range(SENSORS // 3), 100) | {7: 50}
    routes = schedule.finish(shifts._plan(100, missing, Traffic())).routes
    assert sum(bool(routes[node].cluster) for node in missing) > 5
    assert routes[7].seat and not (routes[7].role or routes[7].families)


def test_a_shift_ends_early_for_a_dead_aggregator_but_not_for_one_that_is_cut_off(tmp_path):
    site = random_site(tmp_path, "strip", SENSORS, degree=12)
    graph = Graph(site.survey(0), Timetable.of(site.round_slots, site.extent))
    routes = draft(graph).routes
    shifts = Shifts(
        graph, GatewayFlash(Schedule((0, 20), 40, routes, {}, graph.fingerprint()), {}, measured=True)
    )
    node = next(node for node, route in routes.items() if route.cluster and len(route.cluster.members) > 9)
    assert shifts._is_bereft(100, {node: 88})
    assert not shifts._is_bereft(100, {node: 95})
    assert not shifts._is_bereft(100, dict.fromkeys(routes[node].cluster.members, 88))


def test_a_leaf_that_is_reported_undelivered_is_owed_again_though_it_has_had_another_update(graph):
    made, bundles = draft(graph), RouteBundles(graph)
    bundles.form(Schedule((0, 20), 40, made.routes, {}, 0), made.fallbacks, set(range(SENSORS)), ())
    bundles.note_sent(set(range(SENSORS)) - bundles.nested)
    early, late = [node for node in sorted(bundles.nested) if not made.routes[node].families][:2]
    assert bundles.doubt({early}) == {early}
    vouched = bundles.vouched(range(SENSORS))
    assert late in vouched and early not in vouched
    bundles.note_sent({late})
    assert bundles.doubt({late}) == {late}


def test_most_routes_travel_in_bundles_and_a_third_sending_goes_alone(graph):
    planned, bundles = Schedule((0, 20), 40, draft(graph).routes, {}, 0), RouteBundles(graph)
    everyone, heading = set(range(SENSORS)), Heading(NO_SCHEDULE, 0)
    for _ in range(2):
        bundles.form(planned, {}, everyone, ())
        heads = everyone - bundles.nested
        assert len(heads) < SENSORS / 8
        assert bundles.note_sent(heads) == everyone
    pending = [
        (node, bundles.update(node, lambda at: Update(planned.routes[at])).encode(node)) for node in heads
    ]
    for node, body in pending:
        update = Update.decode(body, heading, node)
        assert update.route == planned.routes[node]
        pending += [(each.to.node, each.update) for each in update.parcels(0)]
    assert len(pending) == SENSORS
    bundles.form(planned, {}, everyone, ())
    assert not bundles.nested
