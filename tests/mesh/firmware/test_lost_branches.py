"""A branch that is late or lost costs its own readings, and never the verdict."""

from unittest.mock import Mock, patch

import pytest

from harness.chance import rated
from harness.known import known_issue, symptom
from harness.mesh.decks import LoadedDeck
from harness.mesh.lost_branches import FAULTS, SENSORS, round_with_a_lost_branch
from harness.mesh.trunks import installed, no_new_schedule
from harness.scenes import event, played, power, unreached
from harness.sites import random_site
from oddspan.mesh.collect.members import Members
from oddspan.mesh.collect.reports import Label, Question, Report
from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.gateway.collector import Collector
from oddspan.mesh.mac import detours
from oddspan.mesh.planner.escorts import late_call
from oddspan.mesh.planner.trunk import Traffic
from oddspan.mesh.routes import Route, SensorCluster
from oddspan.mesh.timetable import Timetable

LOADED = 44, 48
"""Rounds of a measured schedule."""


@pytest.mark.parametrize("seed", range(6))
def test_a_round_that_loses_a_branch_between_two_passes_is_exact_over_the_rest(tmp_path, seed):
    decision, branch = round_with_a_lost_branch(tmp_path, seed)
    assert decision.status in ("complete", "partial")
    assert unreached(decision) <= branch


def test_a_hop_that_breaks_between_two_passes_costs_no_reading(tmp_path):
    decision, _ = round_with_a_lost_branch(tmp_path, FAULTS.index("cut"))
    assert not unreached(decision)


@known_issue("where calls are rare, the escorts of the ways past an aggregator do not watch for them")
@rated("seed", [3], further=range(6, 30, len(FAULTS)))
def test_an_aggregator_that_dies_between_two_passes_does_not_cost_its_whole_branch(tmp_path, seed):
    assert FAULTS[seed % len(FAULTS)] == "death"
    decision, branch = round_with_a_lost_branch(tmp_path, seed)
    with symptom():
        assert unreached(decision) < branch or len(branch) < SENSORS // 6  # That may be one cluster.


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


def test_an_aggregator_with_long_summaries_gives_all_its_answers_to_a_receiver_beyond_its_parent():
    members, plan, call = Members(Kinds(1)), Question((0, 0, 0), [b"plan"]), Question((0, 0, 1), [b"pull"])
    members.digest = Mock(summaries=lambda kept, queries, parts: (b"own " + parts[0][0],))
    members.open(Route((0, 0), cluster=SensorCluster(0, frozenset())))
    label = Label((0, 0), frozenset([1]), frozenset(), frozenset())
    for question, summary in (plan, b"whole" * 220), (call, b"few"):
        members.note(reports := [Report(label, question.name, (summary,))])
        answer = members.answer(question, reports)
    assert members.in_full(answer)[0].earlier == ((plan.name, (b"own " + b"whole" * 220,)),)


def test_under_fades_a_verdict_that_needs_a_call_awaits_no_branch_beyond_the_escorts_watches(tmp_path):
    deck, calls, ask = LoadedDeck(tmp_path, 60, [36], loss=0.02, seed=0), {}, Collector.ask

    def noted(collector, *arguments):
        calls.setdefault(collector._link.round, collector._link.now)
        return ask(collector, *arguments)

    with patch.object(Traffic, "fading", True), patch.object(Collector, "ask", noted):
        assert played(deck.site, *deck.cut(50, 36, 0)).decisions[36].status == "partial"
    timetable = Timetable.of(deck.site.round_slots, deck.site.extent)
    assert calls[36] < late_call(timetable) + 3 * detours.period(timetable) < timetable.downlink


def test_under_fades_the_search_for_a_lost_branch_leaves_the_verdicts_call_its_time(tmp_path):
    deck = LoadedDeck(tmp_path, 120, LOADED, loss=0.06, seed=0, burst_slots=300)
    decisions = played(deck.site, *(each for n in LOADED for each in deck.cut(105, n, 0))).decisions
    assert [decisions[number].status for number in LOADED] == ["partial"] * 2
    assert max(len(unreached(decisions[number])) for number in LOADED) <= 2 * 75


def test_on_a_deep_mesh_a_branch_that_is_lost_between_two_passes_leaves_the_verdict_exact(tmp_path):
    """A few sensors are rebooting, so the gateway awaits the fallback before it calls."""
    deck, events = LoadedDeck(tmp_path, 180, LOADED, loss=0.01, seed=0), []
    for turn, number in enumerate(LOADED):
        events += deck.cut(70, number, 13)
        for second, state in (0, "off"), (20, "on"):
            events += power(deck.site, range(880 + turn, 900, 5), number, second, state)
    decisions = played(deck.site, *events).decisions
    assert decisions[LOADED[0] - 1].status == "complete"
    assert [decisions[number].status for number in LOADED] == ["partial"] * 2


@known_issue("no call leaves before the fallback is over, and then a second does not fit a trunk so long")
def test_on_a_mesh_of_40_hops_a_branch_that_is_lost_between_two_passes_leaves_the_verdict_exact(tmp_path):
    deck = LoadedDeck(tmp_path, 240, LOADED[:1], loss=0.01, seed=0)
    decisions = played(deck.site, *deck.cut(100, LOADED[0], 13)).decisions
    assert decisions[-2].status == "complete"
    with symptom():
        assert decisions[-1].status == "partial"
