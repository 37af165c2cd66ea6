"""The quick part of the fault simulation, and proof that it can find a bug. benchmarks/soak.py runs more."""

from collections import Counter

import pytest

from harness.log.stations import BrokenPromise
from harness.soak import planted
from harness.soak.bridges import TRAITS
from harness.soak.revisions import KINDS
from harness.soak.scenario import Scenario
from harness.soak.simulation import simulate

QUICK = {"stormy_rounds": 16, "speed": 10, "round_seconds": 30}
MESH_ONLY = {"protocol": "detector", "shape": "strip", "sensors": 50, "scale": 20, "loss": 0.05}
MESH_ONLY |= {"degree": 8, "hosts": 1, "mesh_faults": 1, "process_faults": 0}
HARD_PRESSED = MESH_ONLY | {"sensors": 80, "scale": 40, "byte_cost": 100, "restless": True, "loss": 0.15}
HARD_PRESSED |= {"round_seconds": 20, "mesh_faults": 3, "stormy_rounds": 24}
HANDED_OVER = HARD_PRESSED | {"gateways": 3, "revisions": 2, "revision_kinds": ["add_gateway"]}
MISCOUNT = "counts do not match|miscounted|wrong|outside"
CLUSTER_ONLY = {"sensors": 6, "hosts": 1, "stations": "abc", "mesh_faults": 0, "process_faults": 3}


def test_random_faults_break_no_promise_and_rounds_become_complete_again():
    results = [simulate(seed, **QUICK) for seed in range(14)]
    statuses = sum((result.statuses for result in results), Counter())
    assert min(statuses[status] for status in ("complete", "partial", "refused")) >= 10
    assert len({kind for result in results for kind in result.faults}) >= 20
    assert sum(result.aggregator_rings >= 3 for result in results) >= 5
    assert sum(result.refined_rounds for result in results) >= 20


@pytest.mark.parametrize("seed", range(14))
def test_small_clusters_and_short_shifts_break_no_promise_and_the_mesh_is_whole_again(seed):
    assert simulate(seed, **QUICK | {"scaled": True}).statuses["complete"]


def test_revisions_among_faults_break_no_promise_and_the_last_comes_into_force():
    results = [simulate(seed, **QUICK | {"revisions": 5}) for seed in range(12)]
    faults = sum((result.faults for result in results), Counter())
    assert set(KINDS) <= faults.keys()
    assert faults["death_in_a_revision"] >= 10


@pytest.mark.parametrize(
    ("seed", "fixed"),
    [*((seed, QUICK | {"revisions": 5}) for seed in (28, 67, 73, 95)), (1029, {"revisions": 4})],
)
def test_revisions_that_once_stranded_sensors(seed, fixed):
    """By ports that clashed or were out of range, by turns before the parents', and by a deeper mesh."""
    assert simulate(seed, **fixed).statuses["complete"]


@pytest.mark.parametrize("seed", [0, 2, 5, 11])
def test_a_bridge_with_several_troubles_breaks_no_promise_and_is_whole_again(seed):
    result = simulate(seed, **QUICK | {"bridge": True})
    assert len(result.faults.keys() & set(TRAITS)) >= 2


def test_the_faults_of_a_bridge_end_also_on_the_links_that_a_revision_adds():
    scenario = Scenario(772007, revisions=1, bridge=True)
    added = dict.fromkeys(scenario.script.plans[-1].links.keys() - scenario.losses.keys(), scenario.loss)
    struck = False
    for _, action, *rest in scenario.faults.events:
        for link in added if action == "link_loss" else ():
            if {*rest[:2]} <= {*link, None}:
                added[link], struck = rest[2], struck or rest[2] == 1
    assert struck and set(added.values()) == {scenario.loss}


def test_the_end_of_a_thin_strip_with_a_wrong_survey_is_whole_again():
    assert simulate(930349).statuses["complete"]


def test_a_letter_reaches_a_sensor_whose_short_ways_are_all_cut():
    assert simulate(960027).letter_rounds


def test_hosts_that_meet_again_never_wait_for_each_other():
    fixed = QUICK | CLUSTER_ONLY | {"sensors": 40, "hosts": 3}
    assert sum(simulate(seed, **fixed).faults["kill_host"] for seed in range(8)) >= 8


def test_a_seed_repeats_its_run():
    fixed = QUICK | {"sensors": 30, "gateways": 2, "hosts": 2, "mesh_faults": 1, "process_faults": 1}
    assert simulate(0, **fixed) == simulate(0, **fixed)


@pytest.mark.parametrize(
    ("bug", "fixed", "complaint"),
    [
        (planted.double_count, MESH_ONLY, MISCOUNT),
        (planted.stale_contributors, MESH_ONLY, MISCOUNT + "|no power"),
        (planted.stale_plan_merged, HARD_PRESSED, MISCOUNT),
        (planted.mixed_files, HARD_PRESSED, MISCOUNT),
        (planted.dropped_subtree, HARD_PRESSED, MISCOUNT),
        (planted.dropped_subtree, MESH_ONLY, MISCOUNT + "|no power"),
        (planted.counted_by_both_gateways, HANDED_OVER, MISCOUNT + "|do not add up|does not fit"),
        (planted.silence_means_unchanged, MESH_ONLY, "miscounted|wrong|no power|outside|without a reading"),
        (planted.double_count, HARD_PRESSED, MISCOUNT),
        (planted.stale_contributors, HARD_PRESSED, MISCOUNT + "|no power"),
        (planted.always_certain, MESH_ONLY, "not as certain"),
        (planted.gives_up_on_the_absent, MESH_ONLY | {"sensors": 20}, "not complete"),
        (planted.replayed_slots, CLUSTER_ONLY | {"hosts": 3}, "but was heard in slot"),
        (
            planted.lost_frames_counted,
            CLUSTER_ONLY | {"sensors": 40, "hosts": 3},
            "await each other|never had",
        ),
        (planted.hosts_draw_clocks, CLUSTER_ONLY, "tick is not its round's number"),
        (planted.hosts_lag_behind_the_log, CLUSTER_ONLY, "left behind the log's end"),
        (planted.skipped_sync, CLUSTER_ONLY, "have not synced"),
        (
            planted.vote_before_catching_up,
            CLUSTER_ONLY | {"stormy_rounds": 40},
            "too few sound|serves another",
        ),
    ],
)
def test_the_simulation_finds_a_planted_bug(bug, fixed, complaint):
    with bug(), pytest.raises(BrokenPromise, match=complaint):
        for seed in range(100):
            simulate(seed, **QUICK | fixed)
