"""Each cause that has kept sensors out for good after a storm of faults, on its own."""

from itertools import pairwise
from unittest.mock import Mock, patch

import numpy as np
import pytest
from msgspec.structs import replace

from harness.known import known_issue, symptom
from harness.scenes import check, event, played, power, schedule_of, unreached
from harness.sites import random_readings, random_site, write_site
from oddspan.mesh.downlink import LATEST_ROUNDS
from oddspan.mesh.gateway.dispatch import DownlinkDispatch
from oddspan.mesh.gateway.dropouts import Dropouts
from oddspan.mesh.gateway.penalties import Penalties
from oddspan.mesh.gateway.shifts import GatewayFlash, Schedule, Shifts
from oddspan.mesh.install import Kit
from oddspan.mesh.mac.beacons import Beacon
from oddspan.mesh.planner.graph import Graph
from oddspan.mesh.planner.repairs import reattach
from oddspan.mesh.planner.trunk import Traffic
from oddspan.mesh.planner.wear import Wear
from oddspan.mesh.routes import Family, Neighbour, Route, Seat, TrunkRole
from oddspan.mesh.sensor import Sensor
from oddspan.mesh.timetable import CENSUS_PERIOD, Timetable
from oddspan.protocol.wire import Finish
from oddspan.sim.local import play
from oddspan.sim.medium import Medium


def graph_of(site):
    return Graph(site.survey(0), Timetable.of(site.round_slots, site.extent))


def lost(site, *events):
    return [unreached(each) for each in played(site, *events).decisions]


def cuts(site, number, links):
    return [event(site, number, 0, "link_loss", a, b, 1.0) for a, b in links]


def test_a_parcel_tries_a_link_that_was_measured_dead_before_a_sensor_that_has_long_been_missing(tmp_path):
    graph = graph_of(write_site(tmp_path, np.zeros((1, 3)), [(3, 0), (3, 1), (0, 2), (1, 2)]))
    tries = np.ones(len(graph.heads))
    tries[[graph.edge(0, 2), graph.edge(2, 0)]] = 2500
    dispatch = DownlinkDispatch(graph, (), tries, 0 * tries, Wear(graph), {1: 100}, (), {}, 0, None)
    dispatch.pack({2}, [set()], 1, lambda node: b"update")
    assert dispatch.senders == {0: 3, 2: 0}


def test_a_lone_sensor_on_an_older_schedule_gets_its_route_though_it_believes_itself_confirmed(tmp_path):
    def stale(kit, node, channel, flash):
        """Its old family ends in the same slot as the new one, and so has the same confirmation."""
        sensor = boot(kit, node, channel, flash)
        if (route := sensor.held.route).schedule[1] >= 0:
            start, cells, tries = route.seat.family
            seat = Seat(route.parent, Family(start - 1, cells + 1, tries), 0, 1)
            sensor.held.route = replace(route, schedule=(0, -1), seat=seat)
        return sensor

    boot, site = Kit.boot_sensor, random_site(tmp_path, "star", 8, rounds=50, loss=0)
    with patch.object(Kit, "boot_sensor", stale):
        missing = lost(site, *power(site, [3], 30, 0, "off"), *power(site, [3], 30, 1, "on"))
    assert missing[35] == {3} and not any(missing[42:])


def test_a_sensor_whose_only_working_link_is_to_another_gateway_is_invited_by_that(tmp_path):
    site = write_site(tmp_path, random_readings(3, 60), [(3, 0), (3, 1), (4, 1), (4, 2)], gateways=2)
    missing = lost(site, *cuts(site, 6, [(1, 3 if 1 in site.members(0) else 4)]))
    assert missing[20] == {1} and not any(missing[50:])


def test_a_mesh_that_is_cut_but_for_one_link_measures_again_and_finds_it(tmp_path):
    links = [(a, b) for a in range(41) for b in range(a + 1, min(41, a + 9))]
    site = write_site(tmp_path, random_readings(40, 170), links)
    missing = lost(site, *cuts(site, 30, {(a, b) for a, b in links if a < 15 <= b} - {(11, 17)}))
    assert not any(missing[140:])


def test_a_sensor_that_takes_no_parcels_is_sought_by_the_links_that_carry_readings(tmp_path):
    graph = graph_of(write_site(tmp_path, np.zeros((1, 5)), [(a, b) for a in range(4) for b in (4, 5)]))
    penalties, routes = Penalties(graph), {3: Route(seat=Seat(4, Family(0, 1, 1), 0, 1))}

    def free():
        return [node for node in range(4) if not penalties.by_edge(routes)[graph.edge(node, 4)]]

    penalties.note_lifelines(4, [2])
    penalties.note_blocked(0, [4])
    assert free() == [1, 2, 3]
    penalties.note_blocked(0, [4])
    assert free() == [2, 3]
    penalties.note_blocked(3, [4, 4])
    assert [penalties.by_edge(routes)[graph.edge(node, 4)] for node in range(4)] == [32, 20, 0, 32]


def test_an_overdue_letter_goes_a_long_way_round_before_it_has_tried_every_short_one(tmp_path):
    """S0 has ten neighbours beside the gateway, and its parent lies at the end of a chain."""
    short, chain = range(1, 11), [0, *range(11, 20)]
    links = [*((node, end) for node in short for end in (0, 19)), *pairwise(chain)]
    graph = graph_of(write_site(tmp_path, np.zeros((1, 19)), links))
    penalties, routes = Penalties(graph), {0: Route(seat=Seat(11, Family(0, 1, 1), 0, 1))}
    tries, senders = np.ones(len(graph.heads)), []
    for _ in range(LATEST_ROUNDS + 1):
        penalties.note_behind([0], ())
        penalties.note_behind([], [0])
    while 11 not in senders and len(senders) < len(short):
        dispatch = DownlinkDispatch(
            graph, (), tries, penalties.by_edge(routes), Wear(graph), {}, (), {}, 0, None
        )
        dispatch.pack({0}, [set()], 1, lambda node: b"update")
        senders.append(dispatch.senders[0])
        penalties.note_blocked(senders[-1], [0, 0])
    assert senders[0] in short and senders[-1] == 11


@pytest.mark.parametrize("seed", [0, 1, 2])
def test_gateways_whose_every_finish_comes_late_seek_their_missing_and_change_shift(tmp_path, firmware, seed):
    def late(medium, row, slot, word):
        delayed = isinstance(word, Finish) and word.round > 5
        deliver(medium, row, (word.round + 1) * site.round_slots if delayed else slot, word)

    site = write_site(tmp_path, random_readings(10, 70), list(pairwise([10, *range(10), 11])), gateways=2)
    deliver, events = Medium.deliver, power(site, [3], 8, 0, "off") + power(site, [3], 25, 0, "on")
    with patch.object(Medium, "deliver", late):
        missing = [unreached(each) for each in played(site, *events, seed=seed).decisions]
    assert 3 in missing[20] and not missing[-1]
    assert all(firmware[node].shifts.latest.name[1] > 0 for node in (10, 11))


@pytest.mark.parametrize("gateways", [1, 2])
def test_a_mesh_plays_rounds_again_from_before_its_latest_schedule(tmp_path, firmware, gateways):
    site = random_site(tmp_path, "strip", 40, rounds=50, degree=10, loss=0, gateways=gateways)
    played(site, rounds=6)
    flash = {node: each.flash() for node, each in firmware.items()}
    decisions = play(site, flash=flash, first_round=3).decisions
    assert decisions[-1].status == "complete"
    assert all(firmware[node].held.route.schedule[1] > 0 for node in range(40))


def test_a_mesh_plays_rounds_again_from_before_a_takeover(tmp_path, firmware):
    site = random_site(tmp_path, "strip", 60, rounds=70, degree=10, loss=0, gateways=2)
    events = power(site, [61], 35, 0, "off")
    played(site, *events, rounds=41)
    flash = {node: each.flash() for node, each in firmware.items()}
    decisions = play(site, events=events, flash=flash, first_round=31).decisions
    for decision in decisions:
        check(site, decision)
    assert decisions[-1].status == "complete"


def test_a_sensor_that_nobody_tells_of_a_schedules_start_soon_gets_it(tmp_path, firmware):
    site = random_site(tmp_path, "strip", 40, rounds=32, degree=10, loss=0)
    node, heed = (
        next(node for node, route in schedule_of(site).items() if route.backup.ways[1:]),
        Sensor._heed,
    )
    with patch.object(Sensor, "_heed", lambda own, notice: own.link.node == node or heed(own, notice)):
        lost(site, *cuts(site, 0, [(node, schedule_of(site)[node].parent)]))
    assert firmware[node].held.route.schedule == firmware[40].shifts.ledger.current.name != (0, -1)


def test_a_break_in_the_trunk_is_not_mended_with_a_link_that_was_measured_dead(tmp_path):
    graph = graph_of(write_site(tmp_path, np.zeros((1, 2)), [(2, 0), (2, 1), (0, 1)]))
    tries, roles = np.ones(6), {2: TrunkRole(2, 0, 0, 30, ()), 0: TrunkRole(2, 30, 30, 30, ())}
    assert reattach(graph, tries, np.zeros(3), roles, 0, [2], [])[0].parent == 1
    tries[graph.edge(0, 1)] = 16
    assert not reattach(graph, tries, np.zeros(3), roles, 0, [2], [])


def test_a_gateway_plans_with_no_link_on_which_it_has_ceased_to_hear_a_live_child(tmp_path, firmware):
    site = write_site(tmp_path, random_readings(3, 12), [(3, 0), (3, 1), (3, 2), (0, 1), (1, 2)])
    lost(site, *cuts(site, 4, [(0, 3), (2, 3)]), event(site, 10, 0, "link_loss", 2, 3, 0.0))
    shifts = firmware[3].shifts
    assert [shifts.tries[shifts.graph.edge(3, node)] > 10 for node in range(3)] == [True, False, False]


def test_a_sensor_keeps_its_helper_if_it_is_invited_by_one_whose_value_it_carries(tmp_path, firmware):
    site = write_site(tmp_path, random_readings(3, 8), [(3, 0), (3, 1), (0, 1), (1, 2)])
    lost(site, *cuts(site, 4, [(1, 3)]))
    for inviter in 0, 2:
        list(firmware[1]._wake(Beacon(Neighbour(inviter, 64), False, True, 0)))
    assert firmware[1]._helper.node == 0


@known_issue(
    "the gateway cannot tell dead sensors from those behind them, so its mends try one after another"
)
def test_deaths_that_nearly_cut_a_mesh_in_two_cost_the_far_side_under_twelve_rounds(tmp_path):
    site = random_site(tmp_path, "strip", 300, rounds=53, degree=14, seed=2)
    dead = {*range(114, 124)} - {122}
    with symptom():
        assert lost(site, *power(site, dead, 40, 0, "off"))[-1] == dead


def planning(folder, rounds, missing, sensors=20, **ledger):
    """The gateway of a star whose shift is over, and that gets no receipts."""
    graph = graph_of(random_site(folder, "star", sensors))
    shifts = Shifts(graph, GatewayFlash(Schedule.none(sensors), {}, measured=True))
    shifts.ledger.current.graph = graph.fingerprint()
    for number in range(400, 400 + rounds):
        shifts.work(number, missing if number == 400 else {}, 0, Traffic(), Mock())
        shifts.ledger = replace(shifts.ledger, **ledger)
    return shifts.ledger.coming


def test_a_schedule_is_made_again_if_many_that_it_left_out_are_back(tmp_path):
    coming = planning(tmp_path, 3, dict.fromkeys(range(32 + 5), 0), sensors=80)
    assert coming.name[1] == 401 and all(coming.routes[node].seat for node in range(80))


def test_of_the_sensors_that_have_long_been_missing_those_last_heard_keep_their_seats(tmp_path):
    routes = planning(tmp_path, 1, {node: 300 + node for node in range(37)}, sensors=80).routes
    assert [node for node in range(80) if not routes[node].seat] == [0, 1, 2, 3, 4]


def test_a_schedule_that_is_still_being_sent_is_made_again_after_a_census(tmp_path):
    assert planning(tmp_path, 20, {}, census=405).name[1] == 410


def censuses(folder, is_missing):
    dropouts, asked = Dropouts(graph_of(random_site(folder, "star", 8))), []
    for number in range(2 * CENSUS_PERIOD):
        dropouts.close_round([3] * is_missing(number))
        asked += [number] * dropouts.ask_for_a_census(number)
    return asked


def test_neither_a_death_nor_a_reboot_now_and_then_costs_a_census(tmp_path):
    assert not censuses(tmp_path, lambda number: number % 60 < 20 or number > 1000)


def test_censuses_that_do_not_help_become_rare(tmp_path):
    asked = censuses(tmp_path, lambda number: number % 3 > 0)
    assert asked[0] < 25 and len(asked) <= 8


@pytest.mark.parametrize("is_late", [False, True])
def test_a_gateway_takes_the_stations_plan_though_its_finishes_come_after_their_rounds(
    tmp_path, firmware, is_late
):
    def delivered(medium, row, slot, word):
        if isinstance(word, Finish):
            plans.append(word.plan)
            slot = (word.round + 1) * site.round_slots if is_late else slot
        deliver(medium, row, slot, word)

    site, deliver, plans = random_site(tmp_path, "strip", 40, rounds=8, degree=10, loss=0), Medium.deliver, []
    with patch.object(Medium, "deliver", delivered):
        played(site)
    assert plans[0] != plans[4] == plans[-1]
    assert firmware[40]._plan.queries == [plans[-1]]
