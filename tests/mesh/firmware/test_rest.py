"""A mesh whose only gateway is off stays at rest, and is whole as soon as that is back."""

import numpy as np
import pytest

from harness.known import cases, known_issue, symptom
from harness.scenes import played, power, unreached
from harness.sites import random_site, site_with_hubs
from oddspan.mesh.states import CONFIRMING

SENSORS = 600


AWAKE = known_issue("a few sensors whose parent rests go on until one's old complaint is still about")


@pytest.mark.parametrize("seed", cases([0, 1, 2, 10], AWAKE, 10))
def test_reboots_and_their_invites_do_not_wake_a_mesh_that_has_no_gateway(tmp_path, firmware, seed):
    site, rng = site_with_hubs(tmp_path, SENSORS, 75), np.random.default_rng(seed)
    events = power(site, [SENSORS], 30, 9, "off")
    for number, node in enumerate(rng.choice(SENSORS, 40, replace=False).tolist(), 30):
        events += power(site, [node], number, 5, "off") + power(site, [node], number + 1, 5, "on")
    air_bytes = [row.air_bytes for row in played(site, *events, seed=seed).radio]
    with symptom():
        assert not [node for node in range(SENSORS) if firmware[node].standing.state in CONFIRMING]
        assert max(air_bytes[70:]) < air_bytes[29] / 10


@pytest.mark.parametrize("ahead", [12, 11, 10])
def test_a_start_that_a_dead_gateway_never_announced_costs_no_reading_after_its_return(
    tmp_path, firmware, ahead
):
    site = random_site(tmp_path, "strip", SENSORS, rounds=100, degree=12)
    played(site, rounds=24)
    death = firmware[site.sensors].shifts.latest.start - ahead
    events = power(site, [site.sensors], death, 9, "off") + power(site, [site.sensors], death + 20, 9, "on")
    result = played(site, *events, rounds=death + 55)
    assert not any(map(unreached, result.decisions[death + 25 :]))
    assert {firmware[node].held.route.schedule[1] >= 0 for node in range(site.sensors)} == {True}


@known_issue("not traced: sensors that are cut off together may lose step together")
def test_a_mesh_is_whole_in_the_sixth_round_after_its_gateways_return(tmp_path):
    site = random_site(tmp_path, "strip", SENSORS, rounds=100, degree=12)
    events = power(site, [site.sensors], 17, 9, "off") + power(site, [site.sensors], 37, 9, "on")
    last = played(site, *events, rounds=43, seed=10).decisions[-1]
    assert last.covered > 0.85 * SENSORS
    with symptom():
        assert not unreached(last)
