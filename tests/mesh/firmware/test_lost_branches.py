"""A branch that is late or lost costs its own readings, and never the verdict."""

import pytest

from harness.mesh.lost_branches import round_with_a_lost_branch
from harness.mesh.trunks import busiest_aggregator, installed, long_strip, no_new_schedule
from harness.scenes import event, played, unreached


@pytest.mark.parametrize("seed", range(6))
def test_a_round_that_loses_a_branch_between_two_passes_is_exact_over_the_rest(tmp_path, seed):
    decision, branch = round_with_a_lost_branch(tmp_path, seed)
    assert decision.status in ("complete", "partial")
    assert unreached(decision) <= branch


@pytest.mark.parametrize("second", [16, 17.5, 19])
def test_reports_that_a_long_fade_holds_up_are_still_counted(tmp_path, second):
    """It takes every link of an aggregator, once the readings have been gathered."""
    site = long_strip(tmp_path, 9)
    node = busiest_aggregator(installed(site))
    fade = (
        event(site, 8, 6, "link_loss", node, value=1.0),
        event(site, 8, second, "link_loss", node, value=0.05),
    )
    with no_new_schedule():
        assert played(site, *fade).decisions[-1].status == "complete"
