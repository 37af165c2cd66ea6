"""The exhaustive explorer and the seeded simulation, and proof that each can find a bug."""

import pytest

from harness.log import planted
from harness.log.explorer import Bounds, Explorer, Violation
from harness.log.faults import simulate
from harness.log.stations import BrokenPromise
from oddspan.log import node


@pytest.mark.parametrize(
    "bounds",
    [
        Bounds(records=2),
        Bounds(held=1),
        Bounds(wipes=1),
        Bounds(rollbacks=1),
        Bounds(stations=2, restarts=1, wipes=1),
        Bounds(stations=2, rollbacks=1, held=1),
    ],
    ids=str,
)
def test_no_order_of_events_loses_or_changes_a_saved_round(bounds):
    explorer = Explorer(bounds)
    assert explorer.run() > 1000
    assert explorer.longest_log == bounds.records


@pytest.mark.parametrize(
    ("bug", "bounds"),
    [
        (planted.VotesBeforeCatchingUp, Bounds(rollbacks=1)),
        (planted.CatchesUpFromOneStation, Bounds(wipes=1)),
        (planted.TakesOldAnswers, Bounds(campaigns=1, wipes=1, held=1)),
        (planted.ForgetsProposalsWhenCatchingUp, Bounds(wipes=1)),
        (planted.IgnoresItsVotersProposal, Bounds()),
        (planted.FollowerSavesAtOnce, Bounds(campaigns=1, wipes=1, held=1)),
        (planted.DropsAHalfSavedProposal, Bounds(records=2)),
    ],
)
def test_the_explorer_finds_a_planted_bug(bug, bounds):
    with pytest.raises(Violation):
        Explorer(bounds, bug).run()


def test_the_fault_bound_is_tight():
    with pytest.raises(Violation):
        Explorer(Bounds(campaigns=1, wipes=1, rollbacks=1, lost_at_once=2)).run()


@pytest.mark.parametrize("seed", range(60))
def test_random_faults_break_no_promise_and_the_stations_recover(seed):
    stations, faults, _ = simulate(seed)
    assert len(stations.rounds) > 60
    assert faults.total() > 10


def test_a_seed_repeats_its_run():
    assert simulate(7)[0].rounds == simulate(7)[0].rounds


def test_the_simulation_finds_a_skipped_sync():
    with pytest.raises(BrokenPromise, match="have not synced"):
        simulate(1, replica_node=planted.SkipsASync)


def test_the_simulation_finds_a_vote_before_catching_up(monkeypatch):
    monkeypatch.setattr(node, "Replica", planted.VotesBeforeCatchingUp)
    with pytest.raises(BrokenPromise, match=r"too few sound disks|serves another"):
        for seed in range(60):
            simulate(seed)
