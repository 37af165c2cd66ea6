"""A branch that is late or lost costs its own readings, and never the verdict."""

from unittest.mock import Mock, patch

import pytest

from harness.known import known_issue, symptom
from harness.mesh.lost_branches import FAULTS, round_with_a_lost_branch
from harness.mesh.trunks import installed, no_new_schedule
from harness.scenes import event, played, unreached
from harness.sites import random_site
from oddspan.mesh.collect.members import Members
from oddspan.mesh.collect.reports import Label, Question, Report
from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.planner.trunk import Traffic
from oddspan.mesh.routes import Route, SensorCluster


@pytest.mark.parametrize("seed", range(6))
def test_a_round_that_loses_a_branch_between_two_passes_is_exact_over_the_rest(tmp_path, seed):
    decision, branch = round_with_a_lost_branch(tmp_path, seed)
    assert decision.status in ("complete", "partial")
    assert unreached(decision) <= branch


@known_issue("where calls are rare, the escorts sleep from the standing pass on")
def test_a_hop_that_breaks_between_two_passes_costs_no_reading(tmp_path):
    decision, _ = round_with_a_lost_branch(tmp_path, FAULTS.index("cut"))
    with symptom():
        assert not unreached(decision)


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


def test_an_aggregator_whose_summaries_fill_its_memory_still_answers_again_for_what_is_left():
    """Its child's and its own are too long to be kept together, as near the top of a busy trunk."""

    def from_child(clusters, question, summary, earlier=()):
        label = Label((0, 0), frozenset(clusters), frozenset(), frozenset())
        members.note(reports := [Report(label, question.name, (summary,), earlier=earlier)])
        return members.answer(question, reports)

    members, plan, call = Members(Kinds(1)), Question((0, 0, 0), [b"plan"]), Question((0, 0, 1), [b"pull"])
    members.digest = Mock(summaries=lambda kept, queries, parts: (b"own " + parts[0][0],))
    members.open(Route((0, 0), cluster=SensorCluster(0, frozenset())))
    from_child([1, 2], plan, b"whole" * 220)
    (report,) = from_child([1], call, b"few", earlier=((plan.name, (b"left" * 250,)),))
    assert report.earlier == ((plan.name, (b"own " + b"left" * 250,)),)
    assert members.known_bytes <= 2000
