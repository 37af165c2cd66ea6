"""The light duties spare the worst-off sensor, even where it has the best links."""

from unittest.mock import Mock, patch

import numpy as np
import pytest
from msgspec.structs import replace

from harness.known import known_issue, symptom
from harness.sites import random_site
from oddspan.mesh.collect.cargo import Topic
from oddspan.mesh.gateway.absences import AbsenceTracker
from oddspan.mesh.gateway.dispatch import DownlinkDispatch
from oddspan.mesh.gateway.shifts import AWAY_ROUNDS, GatewayFlash, Schedule, Shifts
from oddspan.mesh.gateway.upkeep import Upkeep
from oddspan.mesh.planner import escorts, fallback, foresight, repairs
from oddspan.mesh.planner.estimates import Estimates
from oddspan.mesh.planner.graph import Graph
from oddspan.mesh.planner.schedule import PlannerInputs, draft, finish
from oddspan.mesh.planner.trunk import Traffic
from oddspan.mesh.planner.wear import Wear
from oddspan.mesh.routes import TrunkRole
from oddspan.mesh.timetable import Timetable


@pytest.fixture(scope="module")
def graph(tmp_path_factory):
    site = random_site(tmp_path_factory.mktemp("site"), "strip", 900, degree=14)
    return Graph(site.survey(0), Timetable.of(site.round_slots, site.extent))


def worn_ring(graph, worst, is_calm, others_tries=2.0):
    """All of the gateway's neighbours are worn. The worst has the only clean link to it."""
    wear, tries, ring = Wear(graph), Estimates(graph).tries(), list(graph.neighbours(graph.root))
    wear.mean_uc[ring], wear.mean_uc[worst], wear.is_calm = 750, 900, is_calm
    wear.ahead[:] = wear.excess()
    for node in set(ring) - {worst}:
        tries[[graph.edge(node, graph.root), graph.edge(graph.root, node)]] = others_tries
    return wear, tries


def first_relays(graph, wear, tries, busy=()):
    dispatch = DownlinkDispatch(graph, (), tries, 0 * tries, wear, {}, busy, {}, 0, None)
    dispatch.pack({0, graph.root - 1}, [set()], 1, lambda node: b"update")
    assert dispatch.packed == {0, graph.root - 1}
    return set(dispatch.sizes)


def busiest_neighbour(graph):
    return max(graph.neighbours(graph.root), key=lambda node: len(graph.neighbours(node)))


@pytest.mark.parametrize("is_busy", [False, True])
def test_parcels_take_a_poorer_link_to_spare_the_worst_off_only_while_the_mesh_is_calm(graph, is_busy):
    worst = busiest_neighbour(graph)
    busy = graph.neighbours(worst) if is_busy else ()
    assert worst in first_relays(graph, *worn_ring(graph, worst, False, 2.6), busy)
    assert worst not in first_relays(graph, *worn_ring(graph, worst, True, 2.6), busy)


def test_parcels_do_not_spare_the_worst_off_by_a_link_that_hardly_works(graph):
    worst = busiest_neighbour(graph)
    assert first_relays(graph, *worn_ring(graph, worst, True, 6)) == {worst}


def drafted(graph, wear, tries, held=None):
    """With no rehearsal, which would give every later trunk the one clean link."""
    alive = np.ones(graph.size, bool)
    with patch.object(foresight, "rehearse", return_value=()):
        return finish(draft(graph, wear, PlannerInputs(tries, alive, ~alive, Traffic(), held or {}, 0)))


def test_the_worst_off_is_no_escort_and_every_hop_keeps_its_detours(graph):
    def guarded(is_calm):
        wear, tries = worn_ring(graph, worst, is_calm, 2.3)
        return bare | finish(escorts.guard(graph, tries, wear.outlook(), bare, (), Traffic()))

    routes = drafted(graph, Wear(graph), Estimates(graph).tries()).routes
    worst = next(node for node in graph.neighbours(graph.root) if routes[node].watches)
    bare = {node: replace(route, detours=(), watches=()) for node, route in routes.items()}
    strained, calm = guarded(False), guarded(True)
    assert strained[worst].watches and not calm[worst].watches
    assert [len(each.detours) for each in calm.values()] == [len(each.detours) for each in strained.values()]


@known_issue("a detour that still serves is kept until its shift ends, whatever its escorts pay")
def test_an_escort_that_has_become_the_worst_off_is_relieved_within_its_shift(graph):
    tries = Estimates(graph).tries()
    routes = drafted(graph, Wear(graph), tries).routes
    worst = next(node for node in graph.neighbours(graph.root) if routes[node].watches)
    wear, _ = worn_ring(graph, worst, True)
    routes |= finish(escorts.guard(graph, tries, wear.outlook(), routes, (), Traffic()))
    with symptom():
        assert not routes[worst].watches


def test_the_fallback_leaves_the_worst_off_by_new_ways_for_a_few_sensors(graph):
    def led(ways):
        firsts = [graph.positions[ways[node].ways[0].node] for node in range(graph.root)]
        return fallback._led(np.array([*firsts, -1]))[worst]

    worst = busiest_neighbour(graph)
    held = drafted(graph, *worn_ring(graph, worst, False, 2.6)).fallbacks
    new = drafted(graph, *worn_ring(graph, worst, True, 2.6), held).fallbacks
    assert led(new) < 0.8 * led(held)
    assert sum(new[node].ways != held[node].ways for node in held) < graph.size / 5


def test_a_mend_spares_the_worst_off(graph):
    def relay(is_calm):
        wear, tries = worn_ring(graph, worst, is_calm, 1.8)
        return repairs.reattach(graph, tries, wear.outlook(), roles, node, [graph.root], [top])[node].parent

    ring = set(graph.neighbours(graph.root))
    node = max(set(range(graph.root)) - ring, key=lambda each: len(ring.intersection(graph.neighbours(each))))
    top, worst, *_ = sorted(ring.intersection(graph.neighbours(node)))
    roles = {graph.root: TrunkRole(graph.root, 0, 0, 30, ()), node: TrunkRole(top, 30, 15, 30, ())}
    assert relay(False) == worst != relay(True)


def test_nobody_is_spared_where_all_spend_alike(graph):
    wear = Wear(graph)
    wear.mean_uc[:], wear.is_calm = 500, True
    assert wear.sparing().max() < 3


@pytest.mark.parametrize(
    ("made", "missing", "strained", "traffic", "is_calm"),
    [
        (20, {}, 0, Traffic(), True),
        (20, dict.fromkeys(range(0, 900, 20), 0), 0, Traffic(), True),
        (20, dict.fromkeys(range(0, 900, 20), 99), 0, Traffic(), False),
        (20, {}, 45, Traffic(), False),
        (20, {}, 0, Traffic(breaks=1), False),
        (-1, {}, 0, Traffic(), False),
    ],
    ids=["calm", "long dead", "just lost", "without seats", "fading", "unmeasured"],
)
def test_a_mesh_is_calm_on_measured_links_that_work(graph, made, missing, strained, traffic, is_calm):
    schedule = Schedule((0, made), 40, {}, {}, graph.fingerprint())
    shifts = Shifts(graph, GatewayFlash(schedule, {}, measured=True))
    shifts.work(100, missing, strained, traffic, Mock())
    assert shifts.wear.is_calm == is_calm


def turns_in_a_day(graph, missing, node, unreached=None):
    """In how many rounds of its second day away the gateway would send it its route."""
    absences, link = AbsenceTracker(graph), Mock(timetable=graph.timetable)
    absences.close_round(0, absences.own - missing, unreached)
    upkeep = Upkeep(link, Mock(shifts=Mock(graph=graph)), absences)
    turns = 0
    for link.round in range(2880, 5760):
        turns += node in upkeep._due(Topic.RECEIPT, {node})
    return turns


def test_a_sensor_that_is_long_missing_alone_is_seldom_sent_its_route(graph):
    assert 0 < turns_in_a_day(graph, {7}, 7) <= 3 * AWAY_ROUNDS


def test_a_missing_region_and_another_gateways_guest_keep_their_turns(graph):
    assert turns_in_a_day(graph, {7, *graph.neighbours(7)}, 7) == 45 * AWAY_ROUNDS
    assert turns_in_a_day(graph, {7}, 7, unreached=[]) == 45 * AWAY_ROUNDS
