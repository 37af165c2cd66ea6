"""A branch that is late or lost costs its own readings, and never the verdict."""

from unittest.mock import patch

import pytest

from harness.mesh.lost_branches import round_with_a_lost_branch
from harness.mesh.trunks import installed, no_new_schedule
from harness.scenes import event, played, unreached
from harness.sites import random_site
from oddspan.mesh.planner.trunk import Traffic


@pytest.mark.parametrize("seed", range(6))
def test_a_round_that_loses_a_branch_between_two_passes_is_exact_over_the_rest(tmp_path, seed):
    decision, branch = round_with_a_lost_branch(tmp_path, seed)
    assert decision.status in ("complete", "partial")
    assert unreached(decision) <= branch


@pytest.mark.parametrize("second", [17, 19, 21])
def test_reports_that_a_long_fade_holds_up_are_still_counted(tmp_path, second):
    """It takes every link of the furthest aggregator, once the readings have been gathered."""
    site = random_site(tmp_path, "strip", 500, rounds=9, degree=30)
    roles = {node: route.role for node, route in installed(site).items() if route.cluster}
    node = max(roles, key=lambda each: roles[each].lead)
    fade = (
        event(site, 8, 6, "link_loss", node, value=1.0),
        event(site, 8, second, "link_loss", node, value=0.05),
    )
    with no_new_schedule(), patch.object(Traffic, "fading", True):
        assert played(site, *fade).decisions[-1].status == "complete"
