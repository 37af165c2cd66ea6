"""Queries that are dear for a mesh, with no fault. No verdict is wrong in any."""

import numpy as np
import pytest

from harness.known import known_issue, symptom
from harness.mesh.radio_cost import share_of_raw
from harness.scenes import played
from harness.sites import random_site
from harness.workloads import WORKLOADS
from oddspan.detect.cost import MEAN_BYTE_UC
from oddspan.protocol.life import projected_uc


def asked(folder, shape, sensors, channels, rounds, workload="4 modes", seed=0, degree=14):
    readings = WORKLOADS[workload](np.random.default_rng(seed), sensors, 34)[2][:rounds]
    channels = {f"c{row}": query for row, query in enumerate(channels)}
    return random_site(folder, shape, sensors, seed=seed, degree=degree, channels=channels, readings=readings)


@pytest.mark.parametrize("rounds", [8, 31])
def test_a_very_low_threshold_is_decided_in_a_deep_mesh(tmp_path, rounds):
    site = asked(tmp_path, "strip", 3000, [{"k": 10, "threshold": 5}], rounds, "low threshold", 201, 20)
    assert {each.status for each in played(site, seed=201).decisions[1:]} == {"complete"}


@pytest.mark.parametrize("rounds", [6, 34])
def test_forty_channels_stay_under_a_fifth_of_raw(tmp_path, rounds):
    site = asked(tmp_path, "strip", 3000, [{"k": 10, "threshold": 60, "top": 20}] * 40, rounds)
    assert share_of_raw(played(site).radio[2:]) < 0.2


@known_issue("a summary that lists thousands of sensors outgrows a relay's memory, and is lost whole")
def test_a_query_that_lists_most_of_a_large_mesh_costs_no_reading(tmp_path):
    readings = np.random.default_rng(0).integers(0, 10**9, (1, 6000))
    channels = {f"c{row}": {"k": 1, "threshold": 5} for row in range(40)}
    site = random_site(tmp_path, "disc", 6000, degree=20, readings=readings, channels=channels)
    (decision,) = played(site).decisions
    with symptom():
        assert decision.status == "complete"


def test_a_verdict_may_list_more_readings_than_one_relay_holds_names(tmp_path):
    site = asked(tmp_path, "disc", 6000, [{"k": 1000, "threshold": 60, "top": 20}], 1, degree=20)
    (decision,) = played(site).decisions
    assert (decision.status, len(decision.channels[0].threshold)) == ("complete", 6000)


def test_a_verdict_that_lists_every_reading_costs_no_more_than_its_names_must(tmp_path):
    """Six relays share 6,000 names of three bytes, and each takes and sends its part in full frames."""
    site = asked(tmp_path, "disc", 6000, [{"k": 1000, "threshold": 60, "top": 20}], 16, degree=20)
    meters = played(site, warmup=4).meters
    assert projected_uc(meters.loads, meters.basis).max() < 1.1 * 6000 * 3 / 6 * MEAN_BYTE_UC
