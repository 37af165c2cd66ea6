"""What fades, deaths and a wrong survey cost the mesh. No verdict is wrong in any."""

import numpy as np

from harness.chance import rated
from harness.known import known_issue, symptom
from harness.scenes import event, played, unreached, wrong_survey
from harness.sites import random_site, site_with_hubs
from harness.soak.simulation import simulate
from oddspan.protocol.life import cautious_uc, hopeful_uc, is_too_short


def test_fades_of_three_seconds_cost_no_round_one_sensor_in_a_hundred(tmp_path):
    site = random_site(tmp_path, "strip", 1000, rounds=40, degree=14, burst_slots=300)
    decisions = played(site).decisions
    assert max(len(unreached(each)) for each in decisions[4:]) <= site.sensors // 100


def test_sensors_behind_many_scattered_dead_ones_find_another_way(tmp_path):
    site = random_site(tmp_path, "strip", 1000, rounds=40, degree=20)
    dead = np.random.default_rng(0).choice(site.sensors, 150, replace=False).tolist()
    deaths = (event(site, 10 + place // 8, 0, "sensor_off", node) for place, node in enumerate(dead))
    decisions = played(site, *deaths).decisions
    assert max(len(unreached(each) - {*dead}) for each in decisions[32:]) <= site.sensors // 100


@known_issue("the first schedule goes by the survey")
@rated("seed", range(3), further=range(3, 6))
def test_a_wrong_survey_costs_no_round_after_the_census_one_sensor_in_a_hundred(tmp_path, seed):
    site = site_with_hubs(tmp_path, 1500, 30)
    decisions = played(site, *wrong_survey(site), rounds=14, seed=seed).decisions
    with symptom():
        assert max(len(unreached(each)) for each in decisions[4:]) <= site.sensors // 100


def test_a_deep_strip_is_whole_again_within_150_rounds_of_heavy_faults():
    simulate(3, protocol="detector", shape="strip", sensors=140, degree=5, process_faults=0, mesh_faults=2)


def test_a_mesh_that_proves_to_last_three_years_gets_no_battery_warning_at_first(tmp_path):
    site = site_with_hubs(tmp_path, 150, 200)

    def falls_short(rule, rounds):
        meters = played(site, *wrong_survey(site), rounds=rounds).meters
        return is_too_short(rule(meters.loads, meters.basis).max(), site)

    assert not falls_short(cautious_uc, 200)
    assert not any(falls_short(hopeful_uc, rounds) for rounds in (1, 4, 8, 20))
