"""Links that fade for seconds."""

import pytest

from harness.scenes import played, power, routes_of, unreached
from harness.sites import random_site

SENSORS = 400
FADES = {"degree": 14, "burst_slots": 500}


@pytest.mark.parametrize("protocol", ["detector", "packed"])
def test_spells_of_five_seconds_cost_little_coverage_through_a_change_of_shift(tmp_path, protocol):
    site = random_site(tmp_path, "strip", SENSORS, rounds=40, **FADES)
    decisions = played(site, protocol=protocol).decisions
    assert {decision.status for decision in decisions} <= {"complete", "partial"}
    assert sum(len(unreached(decision)) for decision in decisions) <= 0.002 * SENSORS * site.rounds


def test_the_mesh_heals_after_an_aggregator_dies_where_links_fade(tmp_path):
    site = random_site(tmp_path, "strip", SENSORS, rounds=10, **FADES)
    node = next(node for node, route in routes_of(site).items() if route.spine and route.ring == 2)
    decisions = played(site, *power(site, [node], 3, 0, "off")).decisions
    assert all(len(unreached(decision)) < 0.05 * SENSORS for decision in decisions[6:])
