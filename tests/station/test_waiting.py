"""What waiting for one gateway may cost the others."""

from functools import partial
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from harness.paper_mesh import PASS_SLOTS, ROUND_SLOTS
from harness.station.rounds import STEPS, cold, mend, paced, warm
from oddspan.detect.plan import Planner
from oddspan.station.latecomers import LATE_ROUNDS


def test_a_silent_gateway_leaves_over_15_percent_of_the_round_for_saving():
    decision = paced(warm(), lambda gateway, ask: gateway.row != 1)[0]
    assert decision.decided_slot < 0.85 * ROUND_SLOTS


def test_a_gateway_that_has_been_slow_is_waited_for_longer():
    mesh = warm()
    rounds = [
        paced(mesh, before=partial(setattr, mesh.gateways[2], "slot", slot))[0] for slot in (1600, 2650)
    ]
    assert [decision.status for decision in rounds] == ["complete"] * 2


def test_a_repair_does_not_cost_the_other_gateways_the_pass_that_they_need():
    mesh, asked = warm(), {}
    for gateway in mesh.gateways:
        gateway.plan = next(iter(gateway.known))

    def answers(gateway, ask):
        if ask:
            asked.setdefault(gateway.row, gateway.slot)
        return gateway.row != 2

    decision = mend(mesh, [1500], 2 * ROUND_SLOTS, answers=answers)
    assert max(asked[0], asked[1]) + PASS_SLOTS <= decision.decided_slot < ROUND_SLOTS
    assert decision.unreached == [(1500, 1501)]


def test_a_verdict_near_the_deadline_does_not_wait_for_the_next_plan(monkeypatch):
    mesh, order = warm(), []
    planner, drain = mesh.conductor._planner, mesh.conductor.drain
    monkeypatch.setattr(planner, "_review", lambda failed=False: failed and order.append("review"))

    def noting_verdicts():
        words, decisions = drain()
        order.extend("verdict" for _ in decisions)
        return words, decisions

    monkeypatch.setattr(mesh.conductor, "drain", noting_verdicts)
    for gateway in mesh.gateways:
        gateway.plan = next(iter(gateway.known))
    mend(mesh, [1500], round(0.95 * ROUND_SLOTS))
    assert order == ["verdict", "review"]


def test_a_gateway_that_breaks_off_a_long_repair_for_a_query_leaves_the_round_exact():
    mesh = warm()
    for gateway in mesh.gateways:
        gateway.plan = next(iter(gateway.known))
    decision = mend(mesh, [1500], 2 * ROUND_SLOTS, breaks_off=True)
    assert (decision.status, decision.unreached) == ("partial", [(1500, 1501)])
    assert decision.decided_slot < 0.8 * ROUND_SLOTS


def large(gateways=100):
    mesh = cold(np.arange(len(STEPS)) % gateways, STEPS)
    for _ in range(2):
        paced(mesh)
    return mesh


@pytest.mark.parametrize(("silent", "waits"), [(1, False), (2, True)])
def test_one_gateway_in_a_hundred_that_falls_silent_holds_the_verdict_for_under_half_a_round(silent, waits):
    decision = paced(large(), lambda gateway, ask: gateway.row >= silent)[0]
    assert (decision.status, decision.decided_slot > ROUND_SLOTS / 2) == ("partial", waits)


def test_a_larger_fleet_stops_waiting_sooner_as_its_verdict_takes_longer_to_save():
    few, many = (paced(large(count), lambda gateway, ask: gateway.row > 0)[0] for count in (100, 1000))
    assert many.decided_slot < few.decided_slot


def test_a_straggler_that_is_slow_again_is_waited_for():
    mesh = large()
    slow = partial(setattr, mesh.gateways[2], "slot", 2000)
    assert [paced(mesh, before=slow)[0].status for _ in range(3)] == ["partial", "complete", "complete"]


def test_the_plan_of_a_round_that_overran_goes_out_with_the_next_rounds_first_ask():
    mesh = cold(np.arange(len(STEPS)) % 3, STEPS)
    mesh.begin(STEPS)
    for gateway in mesh.gateways:
        mesh.conductor.receive(gateway.answer())
    mesh.conductor.tick(ROUND_SLOTS)
    words, (overrun,) = mesh.conductor.drain()
    assert (words, overrun.status) == ([], "incomplete")
    plan = mesh.conductor._plan()
    decision, said = paced(mesh)
    assert (decision.status, said[0][2].queries[1:]) == ("complete", [plan])


def test_a_verdict_at_the_last_call_does_not_wait_for_the_plan_s_review():
    """After a round in doubt, that takes about as long as there is left."""
    mesh = warm()
    for gateway in mesh.gateways:
        gateway.plan = next(iter(gateway.known))
    review, rounds, number = Planner._review, [], mesh.conductor.round

    def noted(planner, failed=False):
        if failed:
            rounds.append(mesh.conductor.round)
        review(planner, failed)

    with patch.object(Planner, "_review", noted):
        assert mend(mesh, [1500], 2 * ROUND_SLOTS).decided_slot >= 0.98 * ROUND_SLOTS
        mesh.conductor.drain()
    assert rounds == [number + 1]


def test_with_many_gateways_even_a_repair_that_has_just_begun_is_sent_the_query():
    steps = np.random.default_rng(0).normal(0, 3000, 60_000).round()
    mesh = cold(np.arange(len(steps)) % 60, steps)
    mesh.begin(steps)
    for gateway in mesh.gateways:
        mesh.conductor.receive(replace(gateway.answer(), mending=gateway.row == 2))
    asked = {row for row, _, _ in mesh.conductor.drain()[0]}
    assert asked - mesh.conductor.awaited() == {2}


def test_among_many_gateways_a_sensor_that_always_needs_a_repair_is_soon_waited_for():
    steps = np.random.default_rng(0).normal(0, 3000, 6000).round()
    mesh, covered = cold(np.arange(len(steps)) % 100, steps), []
    paced(mesh, steps=steps)
    for _ in range(LATE_ROUNDS + 3):
        covered.append(mend(mesh, [102], 1600, steps=steps).status == "complete")
    assert covered == [False] * LATE_ROUNDS + [True] * 3
    paced(mesh, steps=steps)
    assert mend(mesh, [202], 1600, steps=steps).decided_slot < 1600


@pytest.mark.parametrize(("lost", "waits"), [(2, False), (4, True)])
def test_in_any_fleet_a_gateway_that_seeks_most_of_its_mesh_is_waited_for(lost, waits):
    """As a deputy does in its first round. Even its whole mesh is under a thousandth of this site."""
    steps = np.random.default_rng(0).normal(0, 3000, 5500).round()
    mesh = cold(np.arange(len(steps)) % 1100, steps)
    paced(mesh, steps=steps)
    decision = mend(mesh, [2 + 1100 * each for each in range(lost)], 1690, steps=steps)
    assert (decision.status == "complete") == waits
