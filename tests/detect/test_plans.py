"""What rounds cost once a plan stands, and how plans recover."""

from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace

from harness.paper_mesh import PASS_SLOTS, ROUND_SLOTS, PaperMesh
from harness.workloads import USUAL, WORKLOADS
from oddspan.detect import plan
from oddspan.detect.cost import FRAME_BYTES, RELAY_BYTES
from oddspan.detect.query import NAMES, Query


def bills(workload, rounds, sensors=6000, **options):
    channels, channel_of, table = WORKLOADS[workload](np.random.default_rng(7), sensors, rounds)
    mesh, made = PaperMesh(channels, channel_of, **options), []
    for steps in table:
        decision = mesh.play(steps)
        assert decision.channels == mesh.truth(steps, decision)
        assert len(decision.encode()) - len(decision.values) < 1000 + 5 * len(decision.channels[0].threshold)
        assert len(decision.values) < 2000
        made.append(mesh.gateways[0].bill)
    return made


@pytest.mark.parametrize("workload", ["4 modes", "heavy tails", "wide threshold"])
def test_a_standing_plan_decides_most_rounds_alone_and_is_seldom_changed(workload):
    settled = bills(workload, 30)[10:]
    assert sum(len(bill.down) for bill in settled) <= 3
    assert np.mean([np.mean(bill.up[0]) for bill in settled]) <= 2 * FRAME_BYTES


@pytest.mark.parametrize("workload", ["all equal", "coarse steps"])
def test_thousands_of_ties_at_the_cut_form_no_funnel(workload):
    first, *rest = bills(workload, 4)
    assert np.sum(first.up, axis=0).max() <= 2 * FRAME_BYTES
    assert all(len(bill.up) == 1 and max(bill.up[0]) <= FRAME_BYTES for bill in rest)


@pytest.mark.parametrize(("workload", "gain"), [("heavy tails", 0.6), ("fresh tails", 1.02)])
def test_a_plan_lists_the_sensors_that_it_keeps_naming_and_no_others(monkeypatch, workload, gain):
    def radio_bytes():
        return sum(
            np.sum(bill.up) + sum(bill.down) for _, bill in late_mesh(workload, 40, 0, room_bytes=3000)[20:]
        )

    listing = radio_bytes()
    monkeypatch.setattr(plan, "MOST_REGULARS", 0)
    assert listing <= gain * radio_bytes()


@pytest.mark.parametrize("workload", ["heavy tails", "40 modes"])
def test_a_cramped_trunk_gets_a_short_plan(workload):
    cramped, roomy = (len(late_mesh(workload, 6, 0, room_bytes=room)[-1][0]) for room in (700, 3000))
    assert cramped < 2 * FRAME_BYTES < roomy


def test_a_dearer_pass_buys_wider_margins():
    cheap, dear = (late_mesh("4 modes", 20, 0, pass_uc=price)[-1][1].up[0] for price in (220, 5000))
    assert sum(cheap) < sum(dear)


def test_a_step_change_costs_one_dear_round():
    made = bills("step change", 38)
    assert [len(bill.up) for bill in made[29:]] == [1, 2, 1, 1, 1, 1, 1, 1, 1]


def test_readings_that_jump_every_round_do_not_get_a_new_plan_every_round():
    settled = bills("jumping", 24)[12:]
    assert sum(len(bill.down) - (len(bill.up) - 1) for bill in settled) <= 2


def test_with_hundreds_of_buckets_near_the_threshold_refining_costs_half_of_pulling_them():
    detector, classic = (bills("uniform", 8, protocol=protocol)[3:] for protocol in ("detector", "classic"))
    assert all(len(bill.up) <= 2 for bill in detector)
    assert (
        sum(bill.branch_uc().max() for bill in detector) < sum(bill.branch_uc().max() for bill in classic) / 2
    )


def test_no_plan_leaves_a_last_pass_to_name_most_of_the_readings():
    """Thin edges nearly fill the top n, so a coarse survey looks cheap while a pull may guess the cut."""
    rng, sensors, rounds = np.random.default_rng(7), 4500, 40
    level = rng.uniform(0, 24_000, sensors) + rng.uniform(0, 700, sensors)
    mesh, pulls = PaperMesh([USUAL], np.zeros(sensors, int)), []

    def leave_one_pass(gateway, ask):
        if ask is None and gateway.round >= rounds // 2:
            gateway.slot = ROUND_SLOTS - 3 * PASS_SLOTS // 2

    for steps in np.rint(level + rng.normal(0, 30, (rounds, sensors))):
        decision = mesh.play(steps, leave_one_pass)
        assert decision.channels == mesh.truth(steps, decision)
        pulls.append(np.max(mesh.gateways[0].bill.up[1:], initial=0))
    assert max(pulls[rounds // 2 :]) < 6 * FRAME_BYTES


def test_a_round_that_lacks_half_of_its_readings_is_decided_by_one_more_pass():
    channels, channel_of, table = WORKLOADS["4 modes"](np.random.default_rng(7), 6000, 11)
    mesh = PaperMesh(channels, channel_of)
    for steps in table[:-1]:
        mesh.play(steps)

    def lose_half(gateway, ask):
        gateway.heard -= set(range(0, 6000, 2))

    decision = mesh.play(table[-1], lose_half)
    (verdict,), (truth,) = decision.channels, mesh.truth(table[-1], decision)
    assert verdict.top == truth.top
    assert [entry[:3] for entry in verdict.threshold] == [entry[:3] for entry in truth.threshold]
    assert len(mesh.gateways[0].bill.up) == 2


def late_mesh(workload, rounds, slot, **limits):
    """Its first Answers come in that slot, and tell these limits. Returns each round's plan and bill."""
    channels, channel_of, table = WORKLOADS[workload](np.random.default_rng(7), 3000, rounds)
    mesh, made = PaperMesh(channels, channel_of, branches=2), []
    (gateway,) = mesh.gateways
    answer = gateway.answer
    gateway.answer = lambda ask: replace(answer(ask), **limits)

    def delay(gateway, ask):
        gateway.slot = max(gateway.slot, slot)

    for steps in table:
        mesh.play(steps, delay)
        made.append((gateway.plan, gateway.bill))
    return made


def test_a_slow_mesh_is_not_given_a_plan_for_which_it_has_no_room():
    def longest(**limits):
        return max(max(bill.up[0]) for _, bill in late_mesh("uniform", 8, ROUND_SLOTS * 2 // 3, **limits)[3:])

    assert longest(room_bytes=1500) < 1500 < longest()


def test_a_verdict_that_no_relay_could_hold_comes_in_several_passes():
    rng, sensors = np.random.default_rng(7), 3000
    mesh, level = PaperMesh([USUAL] * 10, np.arange(sensors) % 10, branches=1), rng.uniform(0, 9000, sensors)
    (gateway,) = mesh.gateways
    gateway.answer = lambda ask, answer=gateway.answer: replace(answer(ask), room_bytes=3000)
    for steps in np.rint(level + rng.normal(0, 30, (3, sensors))):
        decision = mesh.play(steps)
        assert decision.channels == mesh.truth(steps, decision)
        assert np.max(gateway.bill.up) < 1.1 * RELAY_BYTES < np.sum(gateway.bill.up)


def test_a_plan_that_could_not_reach_the_whole_mesh_waits_one_round_and_no_more():
    plans = [plan for plan, _ in late_mesh("jumping", 8, ROUND_SLOTS * 2 // 3, plan_slots=ROUND_SLOTS)]
    assert [before != after for before, after in pairwise(plans)] == [False, True] * 3 + [False]


def test_a_mesh_whose_passes_are_dear_is_given_a_plan_that_needs_none():
    def passes(**prices):
        return sum(len(bill.up) for _, bill in late_mesh("uniform", 8, 0, **prices)[3:])

    assert passes(pass_uc=100_000) < passes()


def test_a_plan_takes_only_the_values_where_the_names_would_swamp_the_station(monkeypatch):
    def names_in_the_plan():
        channels, channel_of, table = WORKLOADS["heavy tails"](np.random.default_rng(7), 6000, 3)
        mesh = PaperMesh(channels, channel_of)
        for steps in table:
            decision = mesh.play(steps)
            assert decision.channels == mesh.truth(steps, decision)
        (lane,) = Query.decode(mesh.gateways[0].plan).lanes
        return len(lane.zones) > 1 and NAMES in lane.kinds

    assert names_in_the_plan()
    monkeypatch.setattr(plan, "STATION_NAMES", 3)
    assert not names_in_the_plan()
