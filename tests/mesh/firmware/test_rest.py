"""A mesh whose only gateway is off stays at rest, and is whole as soon as that is back."""

from itertools import product

import numpy as np

from harness.chance import rated, usually
from harness.known import known_issue, symptom
from harness.scenes import played, power, unreached
from harness.sites import random_site, site_with_hubs
from oddspan.mesh.states import CONFIRMING

SENSORS = 600


AWAKE = known_issue("a few sensors whose parent rests go on until one's old complaint is still about")


@AWAKE
@rated("seed", [*range(5), 10], symptoms=3, further=range(11, 29))
def test_reboots_and_their_invites_do_not_wake_a_mesh_that_has_no_gateway(tmp_path, firmware, seed):
    site, rng = site_with_hubs(tmp_path, SENSORS, 75), np.random.default_rng(seed)
    events = power(site, [SENSORS], 30, 9, "off")
    for number, node in enumerate(rng.choice(SENSORS, 40, replace=False).tolist(), 30):
        events += power(site, [node], number, 5, "off") + power(site, [node], number + 1, 5, "on")
    air_bytes = [row.air_bytes for row in played(site, *events, seed=seed).radio]
    with symptom():
        assert not [node for node in range(SENSORS) if firmware[node].standing.state in CONFIRMING]
        assert max(air_bytes[70:]) < air_bytes[29] / 10


@rated(("ahead", "seed"), product([12, 11, 10], [0]), misses=1, retrials=[1, 2])
def test_a_start_that_a_dead_gateway_never_announced_costs_no_reading_after_its_return(
    tmp_path, firmware, ahead, seed
):
    site = random_site(tmp_path, "strip", SENSORS, rounds=100, degree=12)
    played(site, rounds=24, seed=seed)
    death = firmware[site.sensors].shifts.latest.start - ahead
    events = power(site, [site.sensors], death, 9, "off") + power(site, [site.sensors], death + 20, 9, "on")
    result = played(site, *events, rounds=death + 55, seed=seed)
    assert {firmware[node].held.route.schedule[1] >= 0 for node in range(site.sensors)} == {True}
    assert not unreached(result.decisions[-1])
    with usually():
        assert sum(len(unreached(each)) for each in result.decisions[death + 25 :]) == 0


@known_issue("not traced: sensors that are cut off together may lose step together")
@rated("seed", [10], further=range(11, 31))
def test_a_mesh_is_whole_in_the_sixth_round_after_its_gateways_return(tmp_path, seed):
    site = random_site(tmp_path, "strip", SENSORS, rounds=100, degree=12)
    events = power(site, [site.sensors], 17, 9, "off") + power(site, [site.sensors], 37, 9, "on")
    last = played(site, *events, rounds=43, seed=seed).decisions[-1]
    assert last.covered > 0.85 * SENSORS
    with symptom():
        assert not unreached(last)
