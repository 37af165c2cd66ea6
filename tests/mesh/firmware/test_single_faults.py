"""One fault at a time, on links that are otherwise perfect."""

from itertools import product
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from harness.chance import rated
from harness.known import known_issue, symptom
from harness.mesh.trunks import no_new_schedule
from harness.patches import booted, watched
from harness.scenes import event, played, power, routes_of, subtree, unreached
from harness.sites import random_readings, random_site, write_site
from oddspan.mesh.collect.fallback import Sweeper
from oddspan.mesh.downlink import Forwarder
from oddspan.mesh.gateway.shifts import Shifts
from oddspan.mesh.mac import beacons
from oddspan.mesh.routes import TrunkRole
from oddspan.mesh.timetable import CALM_SWEEPS, MOST_SWEEPS
from oddspan.protocol.radio import TAKE_TIME

SENSORS = 400


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    return random_site(tmp_path_factory.mktemp("site"), "strip", SENSORS, rounds=8, degree=14, loss=0)


@pytest.fixture(scope="module")
def fading(tmp_path_factory):
    """The same mesh, on a site that says that its links fade."""
    folder = tmp_path_factory.mktemp("fading")
    site = random_site(folder, "strip", SENSORS, rounds=3, degree=14, loss=0, burst_slots=500)
    return site, (tree := routes_of(site)), relays_of(tree)


@pytest.fixture(params=["steady", "fading"])
def either(request, site, tree, relays):
    return request.getfixturevalue("fading") if request.param == "fading" else (site, tree, relays)


@pytest.fixture(scope="module")
def tree(site):
    return routes_of(site)


def largest(tree, nodes):
    return max(nodes, key=lambda node: (len(subtree(tree, node)), node))


@pytest.fixture(scope="module")
def relays(tree):
    return relays_of(tree)


def relays_of(tree):
    trunk = {node for node in range(SENSORS) if tree[node].spine}
    return {
        "forwarder": largest(tree, set(range(SENSORS)) - trunk),
        "top": largest(tree, tree[SENSORS].children),
        "middle": largest(tree, (node for node in trunk if tree[node].ring == 4)),
        "end": largest(tree, (node for node in trunk if trunk.isdisjoint(tree[node].children))),
    }


def lost(site, *events, **options):
    decisions = played(site, *events, **options).decisions
    return [
        set(range(site.sensors)) if each.status == "incomplete" else unreached(each) for each in decisions
    ]


def cut(site, tree, node):
    """Its link to its parent dies as round 2 begins."""
    return event(site, 2, 0, "link_loss", node, tree[node].parent, 1.0)


def neighbours(site, node):
    links = site.links(np.array([node]))
    return {*links.a.tolist(), *links.b.tolist()} - {node}


def test_a_jammed_band_costs_nothing(tmp_path):
    jam = [(1, 0, "frequency_loss", None, None, 1, range(4))]
    assert not any(lost(random_site(tmp_path, "star", 16, rounds=8, loss=0, events=jam)))


def test_a_small_mesh_on_lossy_links_loses_nothing(tmp_path):
    assert not any(lost(random_site(tmp_path, "strip", 100, rounds=3, loss=0.15)))


def test_a_dead_leaf_holds_up_no_other_reading(tmp_path):
    links = [(8, 0), (0, 1), (1, 2), (2, 3), *((node, node + 4) for node in range(4))]
    site = write_site(tmp_path, random_readings(8, 4), links)
    assert lost(site, *power(site, [7], 1, 0, "off"))[1] == {7}


@pytest.mark.parametrize("which", ["forwarder", "top", "middle", "end"])
def test_a_cut_link_costs_nothing(site, tree, relays, which):
    assert not any(lost(site, cut(site, tree, relays[which]), rounds=4))


@pytest.mark.parametrize("hops", [1, 2, 3])
def test_a_link_of_the_trunk_that_dies_in_mid_round_costs_nothing(either, hops):
    site, tree, _ = either
    node = next(node for node in range(SENSORS) if tree[node].spine and tree[node].ring == hops)
    assert not any(lost(site, event(site, 0, 5, "link_loss", node, tree[node].parent, 1.0), rounds=3))


@known_issue("no way of the fallback leads back down its branch")
def test_an_aggregator_that_hears_only_its_own_branch_costs_nothing(site, tree, relays):
    middle = relays["middle"]
    outside = neighbours(site, middle) - set(subtree(tree, middle))
    with symptom():
        assert not any(
            lost(site, *(event(site, 2, 0, "link_loss", middle, each, 1.0) for each in outside), rounds=3)
        )


def test_a_forwarder_that_only_one_neighbour_of_its_own_choice_cannot_hear_costs_nothing(site, tree, relays):
    forwarder = relays["forwarder"]
    for other in sorted(neighbours(site, forwarder) - {*subtree(tree, forwarder), tree[forwarder].parent}):
        deaf = event(site, 2, 0, "one_way_loss", forwarder, other, 1.0)
        assert not any(lost(site, cut(site, tree, forwarder), deaf, rounds=3))


def test_an_aggregator_that_dies_with_its_members_values_costs_only_those_of_that_round(site, tree, relays):
    """It has confirmed them, and its own report has yet to get through. So it has the only copies."""
    end = relays["end"]
    events = cut(site, tree, end), event(site, 2, 6.3, "sensor_off", end)
    during, after = lost(site, *events, rounds=4)[2:]
    assert during <= {*subtree(tree, end)} and after == {end}


LONG_CALL = known_issue("a call that retraces many stray reports outlasts the round")


DEGREES = {"disc": 16, "strip": 14}


@LONG_CALL
@rated(("shape", "seed"), product(DEGREES, range(8)), symptoms=11)
def test_round_0_lacks_under_one_sensor_in_a_hundred_though_half_of_its_links_are_dead(tmp_path, shape, seed):
    site = random_site(tmp_path, shape, SENSORS, degree=DEGREES[shape], loss=0, seed=seed)
    tree = routes_of(site)
    deaths = [event(site, 0, 0, "link_loss", node, tree[node].parent, 1.0) for node in range(0, SENSORS, 2)]
    with symptom():
        assert len(lost(site, *deaths, rounds=1)[0]) <= SENSORS // 100


class Stubborn:
    """Firmware that keeps to its own clock."""

    def __init__(self, firmware):
        self.firmware, self.flash = firmware, firmware.flash

    def run(self, slot):
        steps, result = self.firmware.run(slot), None
        while True:
            step = steps.send(result)
            result = None if step[0] == TAKE_TIME else (yield step)


def test_time_comes_from_the_parent(tmp_path):
    site = random_site(tmp_path, "chain", 20, rounds=9, degree=2, loss=0)
    assert not any(lost(site))
    with booted(Stubborn):
        assert lost(site)[-1]


def test_a_long_round_that_is_deaf_for_its_first_seconds_keeps_the_clock(tmp_path):
    site = random_site(tmp_path, "star", 40, rounds=6, loss=0, round_seconds=120)
    deaf = event(site, 2, 0, "link_loss", -1, -1, 1.0), event(site, 2, 25, "link_loss", -1, -1, 0)
    with patch.object(beacons, "invite", lambda *_: iter(())):
        assert list(map(len, lost(site, *deaf)[2:])) == [site.sensors, 0, 0, 0]


def test_a_relay_that_its_trunk_has_forgotten_keeps_the_clock_of_long_rounds_by_its_seat(tmp_path):
    """A deputy's graft can stay in a sensor, if its own gateway is back before the deposit is made."""

    def grafted(sensor):
        if (route := sensor.held.route).seat and sensor.link.node % 4 == 0:
            sensor.held.route = replace(route, role=TrunkRole(route.seat.parent, 40, 20, 40, ()))
        return sensor

    site = random_site(tmp_path, "strip", 40, rounds=10, loss=0, round_seconds=120)
    with booted(grafted), no_new_schedule():
        assert not any(lost(site))


def test_a_reading_that_a_sensor_takes_after_its_fallback_goes_on(tmp_path, hops):
    """A late sweep can meet a cell that it keeps for the downlink or for a detour. Here each one does."""
    site = write_site(tmp_path, random_readings(2, 8), [(0, 1), (0, 2)], loss=0)
    with booted() as sensors:
        played(site, rounds=1)
    cells = sensors[0].link.timetable.fallback_cells(sensors[0].held.fallback.rank, MOST_SWEEPS)
    outage = (
        event(site, 6, 0, "link_loss", 0, 1, 1),
        event(site, 6, cells[CALM_SWEEPS] / 100, "link_loss", 0, 1, 0),
    )
    with (
        patch.object(Sweeper, "cells", lambda *_: cells[:CALM_SWEEPS]),
        patch.object(Forwarder, "own_slots", lambda *_: list(cells[CALM_SWEEPS:])),
    ):
        lacked = lost(site, *outage)[6]
    assert (6, 1, {1}) in hops
    assert not lacked


@pytest.fixture(scope="module")
def fork(tmp_path_factory):
    """Sensor 2 hears 0 and 1, and a chain hangs from it."""
    links = [(6, 0), (6, 1), (0, 2), (1, 2), (2, 3), (3, 4), (4, 5)]
    return write_site(tmp_path_factory.mktemp("fork"), random_readings(6, 300), links)


def reboot(site, nodes):
    return power(site, nodes, 1, 0, "off") + power(site, nodes, 2, 15, "on")


def test_a_rebooted_sensor_is_back_in_its_first_whole_round(fork):
    assert lost(fork, *reboot(fork, [5]), rounds=4)[1:] == [{5}, {5}, set()]


def test_a_rebooted_sensor_whose_parent_is_gone_gets_the_clock_from_another(fork):
    parent = routes_of(fork)[2].parent
    assert lost(fork, *reboot(fork, [2]), *power(fork, [parent], 1, 0, "off"), rounds=14)[-1] == {parent}


def test_a_sensor_that_finds_the_clock_passes_it_on(fork):
    chain = {2, 3, 4, 5}
    rounds = lost(fork, *reboot(fork, chain), rounds=5)
    assert (rounds[2], rounds[4]) == (chain, set())


def test_a_leaf_that_is_off_in_every_other_round_does_not_drain_its_only_neighbour(fork):
    events = [
        each
        for number in range(1, fork.rounds - 1, 2)
        for each in power(fork, [5], number, 0, "off") + power(fork, [5], number, 20, "on")
    ]
    meters, three_years_uc = played(fork, *events).meters, 2283
    assert meters.total_uc[4] / meters.rounds < three_years_uc


def fade(site, sender, listener, start, stop):
    """Between these seconds of round 2."""
    return [
        event(site, 2, second, "one_way_loss", sender, listener, loss)
        for second, loss in ((start, 1.0), (stop, 0.0))
    ]


def test_a_value_that_waits_for_a_link_holds_up_no_other(either):
    site, tree, relays = either
    head, *_, leaf = subtree(tree, relays["forwarder"])
    events = fade(site, leaf, tree[leaf].parent, 0, 25) + fade(site, head, tree[head].parent, 5, 25)
    assert lost(site, *events, rounds=3)[2] <= {leaf}


def test_values_outlast_two_spells_in_a_row(either):
    site, tree, relays = either
    head, parent = relays["forwarder"], tree[relays["forwarder"]].parent
    assert not lost(site, *fade(site, head, parent, 0, 10), *fade(site, parent, head, 0, 10), rounds=3)[2]


def test_a_value_arrives_though_the_parent_is_not_heard(either):
    site, tree, relays = either
    parent = tree[leaf := subtree(tree, relays["forwarder"])[-1]].parent
    assert not lost(site, *fade(site, leaf, parent, 0, 4), *fade(site, parent, leaf, 0, 25), rounds=3)[2]


@pytest.mark.parametrize("which", range(5))
def test_a_new_trunks_briefing_goes_round_a_dead_link(tmp_path, which):
    site = random_site(tmp_path, "strip", SENSORS, rounds=50, loss=0, degree=14, burst_slots=500)
    with watched(Shifts, "turn", lambda shifts, *_: shifts) as shifts:
        played(site, rounds=45)
    schedule = shifts[-1].ledger.current
    node, route = [each for each in schedule.routes.items() if each[1].role and each[0] < SENSORS][which]
    death = event(site, schedule.start, 0, "link_loss", node, route.role.parent, 1.0)
    assert not any(lost(site, death, rounds=schedule.start + 3)[schedule.start :])


def test_the_next_schedule_goes_over_the_links_that_work(tmp_path):
    site = random_site(tmp_path, "disc", 100, rounds=30, degree=12, loss=0)
    tree = routes_of(site)
    poor = {node: tree[node].parent for node in range(0, 100, 2)}
    with booted() as sensors:
        played(site, *(event(site, 1, 0, "link_loss", node, parent, 0.4) for node, parent in poor.items()))
    assert np.mean([sensors[node].held.route.parent == parent for node, parent in poor.items()]) < 0.25
