"""Whole rounds over a mesh without radios, against scikit-learn."""

import numpy as np
import pytest

from harness import hard_readings
from harness.hard_readings import CASES, draw, reference
from harness.paper_mesh import FIRST_SLOT, PaperMesh
from oddspan.detect import exact
from oddspan.detect.query import HIGHEST, LOWEST, ChannelQuery
from oddspan.log.decision import Decision, members


def mesh_for(query, steps, rng, **options):
    home = rng.permutation(np.arange(len(steps)) % rng.integers(1, 3, endpoint=True))
    return PaperMesh([query], np.zeros(len(steps), int), home, **options)


@pytest.mark.parametrize("case", CASES)
def test_the_centralized_verdict_agrees_with_scikit_learn(case):
    for seed in range(5):
        query, steps = draw(case, np.random.default_rng(seed))
        assert exact.verdict(steps, query)[1:] == reference(steps, query)[1:]


@pytest.mark.parametrize("case", CASES)
@pytest.mark.parametrize(("protocol", "branches"), [("detector", 6), ("detector", 0), ("classic", 6)])
def test_verdicts_are_exact_from_cold_then_planned_then_mirrored_then_shuffled(case, protocol, branches):
    rng = np.random.default_rng([CASES.index(case), branches])
    query, steps = draw(case, rng)
    mesh = mesh_for(query, steps, rng, protocol=protocol, branches=branches)
    mirrored = (-steps).clip(LOWEST, HIGHEST)
    for readings in steps, steps, mirrored, rng.permutation(mirrored):
        decision = mesh.play(readings)
        assert decision.status == "complete"
        assert decision.channels == [reference(readings, query)]
        assert list(members(decision.no_reading)) == np.flatnonzero(np.isnan(readings)).tolist()
        assert decision.covered == np.isfinite(readings).sum()
        assert Decision.decode(decision.encode()) == decision


@pytest.mark.parametrize("seed", range(40))
def test_several_channels_are_exact_under_a_plan_made_for_other_readings(seed):
    rng = np.random.default_rng(seed)
    queries, parts = zip(*(draw(hard_readings.anything, rng) for _ in range(2)), strict=True)
    channel_of = rng.permutation(np.repeat([0, 1], [len(part) for part in parts]))
    mesh = PaperMesh(queries, channel_of, np.arange(len(channel_of)) % 2)
    for _ in range(2):
        steps = np.empty(len(channel_of))
        for row, part in enumerate(parts):
            steps[channel_of == row] = part
        truth = [reference(np.where(channel_of == row, steps, np.nan), q) for row, q in enumerate(queries)]
        assert mesh.play(steps).channels == truth
        parts = [np.resize(draw(hard_readings.anything, rng)[1], len(part)) for part in parts]


def test_a_distance_of_exactly_d_is_an_outlier_and_one_step_less_is_not():
    query, steps = draw(hard_readings.distance_of_exactly_d, np.random.default_rng(0))
    (verdict,) = PaperMesh([query], np.zeros(len(steps), int)).play(steps).channels
    assert [(entry.sensor, entry.distance) for entry in verdict.threshold] == [(np.argmax(steps), 50)]


def test_an_incomplete_verdict_lists_only_what_is_true():
    proved = cut_short = 0
    for seed in range(40):
        rng = np.random.default_rng(seed)
        query, steps = draw(
            [hard_readings.heavy_tails, hard_readings.anything, hard_readings.ties_at_the_cut][seed % 3], rng
        )
        mesh = mesh_for(query, steps, rng)
        if seed % 2:
            mesh.play(steps)
            steps = (steps + np.rint(steps.std() * rng.uniform(0, 0.1))).clip(LOWEST, HIGHEST)
        # There is time for one pass: the standing plan, or from cold the first query.
        last_slot = 0 if seed % 2 else FIRST_SLOT
        decision = mesh.play(steps, lambda gateway, ask, at=last_slot: setattr(gateway, "last_slot", at))
        (said,), truth = decision.channels, reference(steps, query)
        assert said.threshold == [entry for entry in truth.threshold if entry in said.threshold]
        assert said.top == truth.top[: len(said.top)]
        assert decision.status == "incomplete" or said == truth
        if decision.status == "incomplete":
            assert decision.reason
            cut_short += 1
            proved += len(said.threshold) + len(said.top)
    assert cut_short >= 5
    assert proved > 0


def test_certain_means_that_no_unreached_sensors_could_clear_the_outlier():
    said_certain = truly_certain = uncertain = 0
    for seed in range(24):
        rng = np.random.default_rng(seed)
        query, steps = draw(hard_readings.heavy_tails, rng)
        lost = rng.choice(len(steps), seed % 12, replace=False).tolist()
        mesh = mesh_for(query, steps, rng)
        decision = mesh.play(steps, lambda gateway, ask, lost=lost: gateway.heard.difference_update(lost))
        steps[lost] = np.nan
        truth = reference(steps, query, len(lost)).threshold
        assert list(members(decision.unreached)) == sorted(lost)
        for said, true in zip(decision.channels[0].threshold, truth, strict=True):
            assert said[:3] == true[:3]
            assert said.certain <= true.certain
            assert said.certain or lost
            said_certain += said.certain
            truly_certain += true.certain
            uncertain += not true.certain
    assert uncertain > 0
    assert said_certain >= 0.95 * truly_certain


def test_unreached_sensors_of_another_channel_leave_an_outlier_certain():
    steps = np.array([0, 1, 2, 900, 5, 5, 5, 5, 5], float)
    mesh = PaperMesh([ChannelQuery(2, 50)] * 2, [0] * 4 + [1] * 5)
    decision = mesh.play(steps, lambda gateway, ask: gateway.heard.difference_update([6, 7, 8]))
    assert decision.channels[0].threshold == [exact.StepOutlier(3, 900, 899, certain=True)]
    assert decision.channels[1].too_few


@pytest.mark.parametrize(
    "case", [hard_readings.heavy_tails, hard_readings.anything, hard_readings.ties_among_coarse_steps]
)
def test_sensors_lost_and_regained_between_passes_never_make_a_verdict_wrong(case):
    changes = 0
    for seed in range(12):
        rng = np.random.default_rng(seed)
        query, steps = draw(case, rng)
        mesh = mesh_for(query, steps, rng)

        def meddle(gateway, ask, rng=rng):
            nonlocal changes
            gateway.last_slot, gateway.slot = 3000, 0
            if ask and len(ask.queries) <= 3:
                changes += len(ask.queries) > 1
                share = rng.choice([0.02, 0.5, 1])
                gateway.heard = {sensor for sensor in gateway.own if rng.random() > share / 2}

        decision = mesh.play(steps, meddle)
        heard = set().union(*(gateway.heard for gateway in mesh.gateways))
        assert set(members(decision.unreached)) == set(range(len(steps))) - heard
        assert decision.status in ("partial", "complete")
        steps[list(members(decision.unreached))] = np.nan
        (said,), truth = decision.channels, reference(steps, query)
        assert [entry[:3] for entry in said.threshold] == [entry[:3] for entry in truth.threshold]
        assert said.top == truth.top
    assert changes > 0
