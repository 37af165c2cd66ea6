"""The mesh on small sites. `played` holds every verdict against a centralized computation."""

import random
from collections import deque
from unittest.mock import patch

import numpy as np
import pytest

from harness.mesh.revisions import renamed
from harness.mesh.trunks import SENSORS, busiest_aggregator, cut, installed, long_strip, schedule_of
from harness.scenes import event, played, power, unreached
from harness.sites import edit_site, random_site, write_site
from oddspan.detect.plan import Planner
from oddspan.mesh import sensor
from oddspan.mesh.collect.reports import NO_PLAN
from oddspan.mesh.gateway import shifts
from oddspan.mesh.gateway.absences import AbsenceTracker
from oddspan.mesh.gateway.collector import Collector
from oddspan.mesh.mac import frames
from oddspan.mesh.mac.link import Link
from oddspan.mesh.planner.estimates import Estimates
from oddspan.mesh.planner.graph import Graph
from oddspan.mesh.routes import UNDECIDED
from oddspan.mesh.timetable import Timetable
from oddspan.sim.local import play
from oddspan.site.load import load_site


def busiest_parent(routes):
    """That is no aggregator."""
    parents = [node for node, route in routes.items() if route.families and not route.role]
    return max(parents, key=lambda node: routes[node].families[0].cells)


@pytest.mark.parametrize(
    ("shape", "sensors", "gateways"),
    [
        ("chain", 3, 1),
        ("chain", 60, 1),
        ("star", 50, 1),
        ("disc", 300, 1),
        ("strip", 400, 1),
        ("strip", 400, 2),
    ],
)
def test_a_healthy_mesh_is_whole_from_the_first_round(tmp_path, shape, sensors, gateways):
    site = random_site(tmp_path, shape, sensors, gateways=gateways, rounds=30, degree=12)
    assert {decision.status for decision in played(site).decisions} == {"complete"}


@pytest.mark.parametrize("round_seconds", [10, 15, 45])
def test_the_mesh_serves_rounds_of_other_lengths(tmp_path, round_seconds):
    site = random_site(tmp_path, "disc", 200, rounds=30, degree=12, round_seconds=round_seconds)
    assert {decision.status for decision in played(site).decisions} == {"complete"}


@pytest.mark.parametrize("round_seconds", [46, 60, 90, 120])
def test_the_worst_clocks_are_kept_in_long_rounds(tmp_path, round_seconds):
    site = long_strip(tmp_path, 40, round_seconds=round_seconds)
    with patch.object(random.Random, "uniform", lambda rng, *ends: rng.choice(ends)):
        decisions = played(site).decisions
    assert {decision.status for decision in decisions} <= {"complete", "partial"}
    assert sum(decision.covered for decision in decisions) > 0.995 * SENSORS * len(decisions)


@pytest.mark.parametrize(
    ("round_seconds", "shape", "sensors"),
    [
        (1, "chain", 3),
        (1, "disc", 12),
        (2, "disc", 30),
        (3, "disc", 60),
        (5, "disc", 150),
        (10, "strip", 300),
    ],
)
def test_a_short_round_serves_a_mesh_that_fits_it(tmp_path, round_seconds, shape, sensors):
    site = random_site(tmp_path, shape, sensors, rounds=100, degree=10, round_seconds=round_seconds)
    assert {decision.status for decision in played(site).decisions} == {"complete"}


@pytest.mark.parametrize(("round_seconds", "sensors"), [(1, 12), (3, 60)])
def test_a_short_round_loses_under_one_reading_in_a_thousand(tmp_path, round_seconds, sensors):
    site = random_site(tmp_path, "disc", sensors, rounds=100, degree=10, round_seconds=round_seconds)
    decisions = played(site).decisions
    assert {decision.status for decision in decisions} <= {"complete", "partial"}
    assert sum(decision.covered for decision in decisions) > 0.999 * sensors * len(decisions)


def test_one_schedule_after_another_reaches_every_sensor_and_costs_no_reading(tmp_path, firmware):
    def note(_):
        seen.add(name := schedule_of(firmware).name)
        held.append({firmware[node].held.route.schedule for node in range(SENSORS)} == {name})

    seen, held = set(), []
    with patch.object(shifts, "SHIFT_ROUNDS", 25):
        result = played(long_strip(tmp_path, 100), on_decision=note)
    assert len(seen) >= 4
    assert {decision.status for decision in result.decisions} == {"complete"}
    assert held[-1]


def test_links_that_the_survey_got_wrong_are_left_out_after_the_census(tmp_path, firmware):
    site = long_strip(tmp_path, 50)
    routes = installed(site)
    dead = {
        frozenset((node, routes[node].seat.parent)) for node in range(0, SENSORS, 12) if routes[node].seat
    }
    result = played(site, *(cut(site, 0, *link) for link in dead))
    seats = {node: route.seat for node, route in schedule_of(firmware).routes.items() if route.seat}
    assert dead.isdisjoint(frozenset((node, seat.parent)) for node, seat in seats.items())
    assert {decision.status for decision in result.decisions[40:]} == {"complete"}


def test_a_dead_parent_costs_only_its_own_reading(tmp_path):
    site = long_strip(tmp_path, 12)
    parent = busiest_parent(installed(site))
    decisions = played(site, *power(site, [parent], 6, 0, "off")).decisions
    assert [unreached(decision) for decision in decisions[6:]] == [{parent}] * 6


def test_values_whose_acknowledgements_are_lost_are_counted_once(tmp_path):
    site = long_strip(tmp_path, 12)
    routes = installed(site)
    deaf = [node for node in range(0, SENSORS, 9) if routes[node].seat and not routes[node].families]
    events = [event(site, 5, 0, "one_way_loss", routes[node].seat.parent, node, 1.0) for node in deaf]
    assert {decision.covered for decision in played(site, *events).decisions} == {SENSORS}


def test_a_cut_trunk_costs_no_reading_and_is_mended(tmp_path, firmware):
    site = long_strip(tmp_path, 14)
    routes = installed(site)
    node = busiest_aggregator(routes)
    result = played(site, cut(site, 5, node, routes[node].role.parent))
    assert {decision.status for decision in result.decisions} == {"complete"}
    assert schedule_of(firmware).name == routes[node].schedule
    assert firmware[node].held.route.role.parent != routes[node].role.parent


def test_a_dead_aggregator_s_members_come_by_name(tmp_path):
    site = long_strip(tmp_path, 16)
    node = busiest_aggregator(installed(site))
    decisions = played(site, *power(site, [node], 6, 0, "off")).decisions
    assert [unreached(decision) for decision in decisions[8:]] == [{node}] * 8


def test_a_rebooted_sensor_is_back_within_four_rounds(tmp_path):
    site = long_strip(tmp_path, 16)
    events = [*power(site, [17], 8, 1, "off"), *power(site, [17], 8, 3, "on")]
    assert {decision.status for decision in played(site, *events).decisions[12:]} == {"complete"}


def test_the_mesh_rests_without_its_gateway_and_wakes_with_it(tmp_path):
    site = long_strip(tmp_path, 75)
    result = played(site, *power(site, [SENSORS], 30, 0, "off"), *power(site, [SENSORS], 60, 0, "on"))
    assert result.radio[55].air_bytes < 0.6 * result.radio[28].air_bytes
    assert {decision.status for decision in result.decisions[66:]} == {"complete"}


def unpowered_for_80_rounds(folder, sensors, degree, seed, rounds):
    """The statuses from the gateway's return on. The sensors had power again at once, and are blind."""
    site = random_site(folder, "strip", sensors, rounds=90 + rounds, degree=degree, seed=seed)
    events = power(site, range(sensors + 1), 10, 0, "off") + power(site, range(sensors), 11, 0, "on")
    return [
        each.status for each in played(site, *events, *power(site, [sensors], 90, 0, "on")).decisions[90:]
    ]


def test_a_wake_up_spreads_among_sensors_that_have_long_been_blind(tmp_path):
    assert "complete" in unpowered_for_80_rounds(tmp_path, 300, 12, 1, 60)


def test_a_sparse_mesh_that_has_long_been_blind_is_whole_within_an_hour(tmp_path):
    assert "complete" in unpowered_for_80_rounds(tmp_path, 100, 6, 1, 120)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_sparse_mesh_that_has_long_been_blind_is_whole_within_150_rounds(tmp_path, seed):
    assert "complete" in unpowered_for_80_rounds(tmp_path, 100, 6, seed, 150)


def test_a_sensor_that_nobody_could_invite_so_far_is_invited_in_every_round(tmp_path):
    site = write_site(tmp_path, np.zeros((1, 3)), [(3, 0), (0, 1), (1, 2)])
    graph = Graph(site.survey(0), Timetable.of(3000, site.extent))
    absences, tries = AbsenceTracker(graph), Estimates(graph).tries()
    for number in range(101):
        absences.close_round(number, {0} if number < 100 else {0, 1}, None)
        invites = absences.invites(number, tries, np.zeros(graph.size), ())
    assert [(helper, invite.period) for helper, invite in invites] == [(1, 1)]


def test_fades_of_which_the_planner_is_told_nothing_cost_few_readings(tmp_path):
    decisions = played(long_strip(tmp_path, 40, loss=0.1, burst_slots=200)).decisions[5:]
    exact = [decision for decision in decisions if decision.status in ("complete", "partial")]
    assert sum(decision.covered for decision in exact) > 0.99 * SENSORS * len(decisions)


def test_a_cut_between_the_trunk_and_the_gateway_costs_no_reading(tmp_path):
    """Its neighbours' ways lead to the top of the trunk, which must not take the cargo back."""
    site = long_strip(tmp_path, 12)
    tops = installed(site)[SENSORS].role.children
    result = played(site, *(cut(site, 5, top.node, SENSORS) for top in tops))
    assert {decision.status for decision in result.decisions} == {"complete"}


def test_a_gateway_that_comes_back_after_its_schedule_was_due_starts_it(tmp_path, firmware):
    site = long_strip(tmp_path, 50)
    starts = []

    def note(decision):
        if (coming := firmware[SENSORS].shifts.ledger.coming) and coming.start != UNDECIDED:
            starts.append(coming.start)

    played(site, rounds=30, on_decision=note)
    off, on = power(site, [SENSORS], starts[0] - 2, 1, "off"), power(site, [SENSORS], starts[0] + 2, 1, "on")
    assert {decision.status for decision in played(site, *off, *on).decisions[45:]} == {"complete"}
    assert schedule_of(firmware).start == starts[0]


def test_a_reply_is_heard_though_the_call_s_acknowledgement_never_was(tmp_path):
    """Without a standing plan, round 0 needs a call. Its sender must not go on offering it, deaf."""
    site = long_strip(tmp_path, 1)
    top, start = installed(site)[SENSORS].role.children[0].node, Link.start

    def unacknowledged(link, message, slot, for_time=False):
        payloads = list(message.unacknowledged)
        yield from start(link, message, slot, for_time)
        if message.to == top and payloads[0][0] & frames.KIND == frames.CALL:
            calls.append(slot)
            message.unacknowledged = deque(payloads)

    calls = []
    with patch.object(Link, "start", unacknowledged), patch.object(sensor, "FIRST_PLAN", NO_PLAN):
        (decision,) = played(site).decisions
    assert len(calls) > 1
    assert decision.status == "complete"
    assert decision.decided_slot < 2400


def test_a_schedule_arrives_though_every_pass_runs_far_into_the_downlink(tmp_path, firmware):
    def slow(collector, *arguments):
        """The stations think until most sensors' cells in the downlink are over."""
        yield from collector.hold(collector.deadline - 600)
        yield from ask(collector, *arguments)

    readings = np.random.default_rng(0).integers(0, 10**6, (45, SENSORS)) + 10**6 * np.arange(45)[:, None]
    site, ask = long_strip(tmp_path, 45, readings=readings), Collector.ask
    with patch.object(Collector, "ask", slow), patch.object(Planner, "_review"):
        decisions = played(site).decisions[4:]
    assert min(each.decided_slot for each in decisions) > firmware[SENSORS].link.timetable.downlink + 200
    assert {each.status for each in decisions} == {"complete"}
    assert {firmware[node].held.route.schedule for node in range(SENSORS)} == {schedule_of(firmware).name}
    assert schedule_of(firmware).name != installed(site)[0].schedule


def test_a_gateway_that_knows_nothing_of_the_clusters_is_told_whom_they_count(tmp_path):
    """As after it has been replaced. It must not call those whose labels it cannot read."""
    site = random_site(tmp_path, "disc", 300, rounds=36, degree=12)
    edit_site(tmp_path, tmp_path / "revisions/8", gateways=renamed, links=renamed)
    statuses = [decision.status for decision in play(load_site(site.folder)).decisions]
    assert "complete" in statuses[9:14] and set(statuses[30:]) == {"complete"}


def test_a_trunk_is_not_mended_for_want_of_those_that_missed_its_start(tmp_path):
    """The gateway dies just as it has chosen the start, so it comes back to a schedule that nobody uses."""
    site = random_site(tmp_path, "strip", 150, rounds=75, degree=12)
    events = power(site, [150], 10, 0, "off") + power(site, [150], 45, 0, "on")
    decisions = played(site, *events).decisions
    assert sum(len(unreached(each)) for each in decisions[50:]) <= 150 * 25 // 100
