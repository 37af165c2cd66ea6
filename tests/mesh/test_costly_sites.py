"""Sites, queries and revisions that cost the mesh more than is promised. No verdict is wrong in any."""

from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from harness.chance import rated, usually
from harness.known import known_issue, symptom
from harness.mesh.radio_cost import THREE_YEARS_UC, bridge, coverage, share_of_raw
from harness.mesh.revisions import revised, touched
from harness.scenes import played, power, routes_of, unreached, wrong_survey
from harness.sites import edit_site, random_site, site_with_hubs
from harness.workloads import WORKLOADS
from oddspan.mesh.gateway.gateway import Gateway
from oddspan.mesh.planner.graph import _DENSE_LINKS
from oddspan.mesh.timetable import CENSUS_PERIOD, CENSUS_ROUNDS
from oddspan.protocol.radio import FREQUENCIES, RECEIVE_UC, SEND_UC
from oddspan.sim.local import play
from oddspan.sim.meter import Meters
from oddspan.site.load import load_site


def test_the_median_sensor_of_a_dense_mesh_lasts_three_years_with_a_census_each_day(tmp_path):
    """The median, as shifts cannot relieve half of the sensors."""

    def closing(meters, charges, close_round=Meters.close_round):
        close_round(meters, charges)
        rounds_uc.append(meters.last_round()[1].copy())

    rounds_uc = []
    with patch.object(Meters, "close_round", closing):
        played(random_site(tmp_path, "disc", 3000, rounds=CENSUS_ROUNDS + 2, degree=500))
    calm_uc = np.mean(rounds_uc[CENSUS_ROUNDS:], axis=0)
    census_uc = np.sum(rounds_uc[:CENSUS_ROUNDS] - calm_uc, axis=0)
    assert np.median(calm_uc + census_uc / CENSUS_PERIOD) < THREE_YEARS_UC
    assert np.median(census_uc) < FREQUENCIES * (SEND_UC + 2 * _DENSE_LINKS * RECEIVE_UC)


@known_issue("every sensor is heard in every round, which is much of raw in a shallow mesh")
def test_links_that_follow_distance_stay_under_a_fifth_of_raw_with_two_gateways(tmp_path):
    with symptom():
        assert share_of_raw(played(site_with_hubs(tmp_path, 800, 40, gateways=2)).radio[20:]) < 0.2


def forty_channels(folder, rounds=6):
    channels = {f"c{row}": {"k": 10, "threshold": 60, "top": 20} for row in range(40)}
    readings = WORKLOADS["4 modes"](np.random.default_rng(0), 3000, max(12, rounds))[2][:rounds]
    return random_site(folder, "strip", 3000, degree=14, channels=channels, readings=readings)


def test_forty_channels_lose_no_reading_in_a_deep_mesh(tmp_path):
    site = forty_channels(tmp_path)
    decisions, routes = played(site).decisions, routes_of(site)
    assert coverage(site, decisions[2:]) >= 0.99
    # Round 0 ends late, so round 1 begins with a briefing. It must serve the spine's far ends too.
    assert not any(routes[node].spine for node in unreached(decisions[1]))


def test_forty_channels_lose_no_reading_through_a_change_of_tree(tmp_path):
    site = forty_channels(tmp_path, 32)
    assert coverage(site, played(site).decisions[2:]) >= 0.99


WRONG_SURVEY = known_issue(
    "the installed schedule follows a wrong survey until the first measured one starts"
)


@WRONG_SURVEY
@rated("seed", range(2), misses=1, further=range(2, 5))
def test_no_round_after_the_first_lacks_one_sensor_in_a_hundred_on_a_wrong_survey(tmp_path, seed):
    site = bridge(tmp_path, 6000, 22)
    decisions = played(site, *wrong_survey(site, seed), rounds=4).decisions
    most = max(len(unreached(each)) for each in decisions[1:])
    with usually():
        assert most <= site.sensors // 4
    with symptom():
        assert most <= site.sensors // 100


@WRONG_SURVEY
@rated("seed", [0], further=range(1, 4))
def test_relays_that_die_on_a_wrong_survey_cost_only_their_own_readings(tmp_path, seed):
    site = bridge(tmp_path, 2000, 22)
    relays, events = sorted(routes_of(site)[site.sensors].children)[:6], wrong_survey(site)
    for place, relay in enumerate(relays):
        events += power(site, [relay], 8 + 2 * place, 1, "off")
    decisions = played(site, *events, rounds=16, seed=seed).decisions[8:]
    with symptom():
        assert sum(len(unreached(each) - {*relays}) for each in decisions) == 0


def test_fades_that_a_revision_brings_soon_cost_little_coverage(tmp_path):
    random_site(tmp_path, "strip", 700, rounds=16, degree=14, burst_slots=2)
    edit_site(tmp_path, tmp_path / "revisions/2", toml={"burst_slots = 2": "burst_slots = 500"})
    site = load_site(tmp_path)
    assert coverage(site, play(site).decisions[12:]) >= 0.99


@pytest.mark.parametrize("slots", [20, 200])
def test_a_revision_of_burst_slots_reboots_nobody(tmp_path, slots):
    random_site(tmp_path, "strip", 60, rounds=4, degree=14, loss=0, burst_slots=2)
    edit_site(tmp_path, tmp_path / "revisions/2", toml={"burst_slots = 2": f"burst_slots = {slots}"})
    assert {each.status for each in play(load_site(tmp_path)).decisions} == {"complete"}


@pytest.mark.parametrize("seed", [2, 5])
@pytest.mark.parametrize("kind", ["retire_sensors", "new_survey"])
def test_a_revision_that_takes_links_away_costs_no_sensor_that_it_does_not_touch(tmp_path, kind, seed):
    scenario, _, decisions = revised(tmp_path, kind, seed=seed)
    assert all(unreached(each) <= touched(scenario) for each in decisions)


@pytest.mark.longest
@pytest.mark.timeout(3600)
def test_24_000_sensors_on_one_gateway_lose_under_one_reading_in_a_hundred(tmp_path):
    readings = WORKLOADS["4 modes"](np.random.default_rng(201), 24_000, 40)[2]
    channels = {"c0": {"k": 10, "threshold": 60, "top": 20}}
    site = random_site(tmp_path, "disc", 24_000, seed=201, degree=20, readings=readings, channels=channels)
    assert len(unreached(play(site, seed=201, rounds=28).decisions[-1])) <= site.sensors // 100


def test_a_new_plan_in_every_round_leaves_a_deep_mesh_decided(tmp_path):
    plans, close = [], Gateway._close

    def restless(gateway, finish):
        (standing,) = gateway._plan.queries
        plans.extend({standing, finish.plan or standing}.difference(plans))
        return close(gateway, replace(finish, plan=next((each for each in plans if each != standing), None)))

    with patch.object(Gateway, "_close", restless):
        assert {each.status for each in played(forty_channels(tmp_path)).decisions[2:]} == {"complete"}
    assert len(plans) > 1
