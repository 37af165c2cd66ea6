"""Sensors whose short way has failed, and whose only sound way leads away from their gateway."""

import math
from itertools import combinations

import numpy as np
import pytest

from harness.chance import rated, usually
from harness.known import known_issue, symptom
from harness.scenes import event, played, power, unreached
from harness.sites import write_site
from oddspan.mesh.gateway.cuts import Cuts
from oddspan.mesh.planner.graph import Graph
from oddspan.mesh.timetable import Timetable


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


@pytest.mark.parametrize("seed", range(3))
def test_behind_a_cut_in_a_ring_sensors_go_the_other_way_round(tmp_path, seed):
    site, links = ring(tmp_path, 220)
    cut = [event(site, 49, 0, "link_loss", a, b, 1) for a, b in links if 14 <= a < 22 <= b < 30]
    decisions = played(site, *cut, seed=seed).decisions
    assert not unreached(decisions[48])
    assert sum(len(unreached(each)) for each in decisions[120:]) < 0.01 * 100 * site.sensors


@pytest.mark.parametrize("seed", range(2), ids=["a branch of a cluster", "over half of the ring"])
def test_a_cut_near_the_gateway_of_a_ring_is_got_round_too(tmp_path, seed):
    site, links = ring(tmp_path, 170)
    cut = [event(site, 49, 0, "link_loss", a, b, 1) for a, b in links if 4 <= a < 12 <= b < 20]
    assert not any(map(unreached, played(site, *cut, seed=seed).decisions[120:]))


def test_a_dead_region_is_not_taken_for_one_that_is_cut_off(tmp_path, firmware):
    site, _ = ring(tmp_path, 130)
    last = played(site, *power(site, range(28, 38), 49, 0, "off")).decisions[-1]
    assert unreached(last) == {*range(28, 38)} and not firmware[site.sensors].shifts.ledger.census


def test_a_region_that_no_schedule_brings_back_is_planned_for_ever_more_rarely(tmp_path):
    site, _ = ring(tmp_path, 1)
    graph = Graph(site.survey(0), Timetable.of(site.round_slots, site.timed.extent))
    cuts, missing = Cuts(graph), dict.fromkeys(range(28, 38), 0)
    cuts.note_answers(graph.edges_to(38, [37]), 10)
    found = [number for number in range(300) if cuts.find(number, missing, cuts.found + 5)]
    assert found == [16, 32, 64, 128, 256]


def lost_behind(folder, action, loss, seed):
    """The share of the readings from round 150 on, if the links across a mesh have turned so poor."""
    site, links = strip(folder, 220)
    assert site.members(0).tolist() == list(range(20))
    cut = [event(site, 49, 0, action, b, a, loss) for a, b in links if a < 12 <= b < 20]
    decisions = played(site, *cut, seed=seed).decisions
    assert not unreached(decisions[48])
    return sum(len(unreached(each)) for each in decisions[150:]) / (70 * site.sensors)


def test_sensors_that_their_own_mesh_no_longer_hears_go_to_the_next_gateway(tmp_path):
    assert lost_behind(tmp_path, "one_way_loss", 1, 0) < 0.01


LEFT_AT_HOME = known_issue("a sensor that is covered in eight rounds running is left to its own gateway")


@LEFT_AT_HOME
@rated("seed", range(8), misses=2, symptoms=7)
def test_sensors_that_are_all_but_cut_off_go_to_the_next_gateway(tmp_path, seed):
    lost = lost_behind(tmp_path, "link_loss", 0.9, seed)
    with usually():
        assert lost < 0.06
    with symptom():
        assert lost < 0.01


@pytest.mark.parametrize("seed", range(2))
def test_a_region_at_a_border_that_gets_its_power_back_goes_home(tmp_path, firmware, seed):
    (site, _), lodged = strip(tmp_path, 125), set()
    events = power(site, range(8, 20), 49, 0, "off") + power(site, range(8, 20), 90, 0, "on")
    watch = lambda _: lodged.update(firmware[site.sensors + 1].shifts.ledger.foreign_sensors)  # noqa: E731
    assert not unreached(played(site, *events, seed=seed, on_decision=watch).decisions[-1])
    assert not lodged


@LEFT_AT_HOME
@rated("seed", [1], further=range(2, 8))
def test_sensors_that_lose_a_part_of_their_readings_go_to_the_next_gateway(tmp_path, seed):
    site, links = strip(tmp_path, 300)
    cut = [event(site, 49, 0, "link_loss", b, a, 0.85) for a, b in links if a < 12 <= b < 20]
    decisions = played(site, *cut, seed=seed).decisions
    with symptom():
        assert sum(len(unreached(each)) for each in decisions[150:]) < 0.01 * 150 * site.sensors
