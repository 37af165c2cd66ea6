"""The exhaustive explorer and the seeded simulation, and proof that each can find a bug."""

import pytest

from harness.log import planted
from harness.log.changes import simulate_changes
from harness.log.explorer import NEWCOMER, PAIR, Bounds, Explorer, Violation
from harness.log.faults import simulate
from harness.log.restores import RestoreBounds, RestoreExplorer
from harness.log.runbook import simulate_runbook
from harness.log.stations import BrokenPromise
from oddspan.log import node, prospect
from oddspan.log.disks import Disks

RECALL_AND_LOSS = Bounds(led=True, campaigns=0, records=0, changes=1, waivers=1, wipes=1, first=PAIR)
LOSS_BESIDE_A_NEWCOMER = Bounds(led=True, campaigns=0, changes=1, waivers=1, wipes=1, first=NEWCOMER)
PROMOTED_COPY = RestoreBounds("ab", has_copy=True, promoted="xb", returns=1)
PROMOTED_BESIDE_A_COPY = RestoreBounds("ab", has_copy=True, campaigns=0, backups=1, promoted="ab")
BOTH_LOST = RestoreBounds("ab", records=1, campaigns=0, losses=2, backups=1, replacements=1)
ALL_EMPTY_BESIDE_A_COPY = Bounds(founders=2, led=True, campaigns=0, wipes=2, lost_at_once=2, choosing=True)


@pytest.mark.parametrize(
    "bounds",
    [
        Bounds(records=2),
        Bounds(held=1),
        Bounds(wipes=1),
        Bounds(rollbacks=1),
        Bounds(stations=2, restarts=1, wipes=1),
        Bounds(stations=2, rollbacks=1, held=1),
        ALL_EMPTY_BESIDE_A_COPY,
    ],
    ids=str,
)
def test_no_order_of_events_loses_or_changes_a_saved_round(bounds):
    explorer = Explorer(bounds)
    assert explorer.run() > 1000
    assert explorer.longest_log == bounds.records


@pytest.mark.parametrize(
    "bounds",
    [
        Bounds(led=True, campaigns=0, changes=2, rollbacks=1),
        Bounds(led=True, campaigns=1, changes=1, rollbacks=1, first=PAIR),
        Bounds(led=True, campaigns=1, changes=1, waivers=1, first=PAIR),
        Bounds(led=True, campaigns=0, changes=2, stations=4),
        RECALL_AND_LOSS,
    ],
    ids=[
        "left out and taken in",
        "an old disk of the pair",
        "a waiver",
        "a fourth station",
        "a waiver and a loss",
    ],
)
def test_no_order_of_events_loses_a_round_as_the_membership_changes(bounds):
    explorer = Explorer(bounds)
    assert explorer.run() > 1000
    assert explorer.longest_log == bounds.records and explorer.memberships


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
        (planted.CountsAStationThatIsLeftOut, Bounds(led=True, campaigns=0, first=PAIR)),
        (planted.AnyVoterSavesAMembership, Bounds(led=True, campaigns=0, changes=1)),
        (planted.LeadsOnThroughAMembership, Bounds(led=True, campaigns=1, changes=1, rollbacks=1)),
        (planted.AsksOnlyTheSavedVoters, Bounds(led=True, campaigns=1, changes=1, rollbacks=1, first=PAIR)),
        (planted.AsksOnlyTheProposedVoters, Bounds(led=True, campaigns=1, changes=1, rollbacks=1)),
        (
            planted.AWaiverOutlastsItsMembership,
            Bounds(led=True, campaigns=0, changes=2, waivers=1, first=PAIR),
        ),
        (planted.AWaiverCoversAnEmptyDisk, Bounds(led=True, campaigns=0, waivers=1, wipes=1)),
        (planted.TheGoneStationStillVotes, Bounds(led=True, campaigns=1, waivers=1, first=PAIR)),
        (planted.NeverAsksTheStationThatIsLeftOut, RECALL_AND_LOSS),
        (planted.RecallsANewStation, LOSS_BESIDE_A_NEWCOMER),
    ],
)
def test_the_explorer_finds_a_planted_bug(bug, bounds):
    with pytest.raises(Violation):
        Explorer(bounds, bug).run()


def test_the_explorer_finds_empty_stations_that_take_a_copys_log_for_a_new_one():
    bug, trust = planted.TakesItsOwnTermForANewLog, planted.ForgetsTheTermOfItsLog
    with pytest.raises(Violation):
        Explorer(ALL_EMPTY_BESIDE_A_COPY, bug, trust=trust).run()


def test_the_explorer_finds_a_tool_that_wrongly_says_that_nothing_is_lost(monkeypatch):
    monkeypatch.setattr(prospect, "Replica", planted.NeverAsksTheStationThatIsLeftOut)
    with pytest.raises(Violation, match="is said to lose nothing"):
        Explorer(RECALL_AND_LOSS).run()


@pytest.mark.parametrize("bounds", [PROMOTED_COPY, PROMOTED_BESIDE_A_COPY, BOTH_LOST], ids=str)
def test_no_order_of_events_around_an_accepted_loss_changes_a_round_that_it_has_kept(bounds):
    explorer = RestoreExplorer(bounds)
    assert explorer.run() > 1000
    assert explorer.most_given_up and (explorer.most_saved_anew or not bounds.campaigns)


@pytest.mark.parametrize(
    ("bug", "bounds"),
    [
        (planted.HearsAReplacedDisk, PROMOTED_COPY),
        (planted.BelievesRoundsThatWereGivenUp, PROMOTED_BESIDE_A_COPY),
    ],
)
def test_the_explorer_finds_a_station_that_believes_a_disk_from_before_a_loss(bug, bounds):
    with pytest.raises(Violation, match="serves another log"):
        RestoreExplorer(bounds, bug).run()


def test_the_explorer_finds_a_promotion_that_shuts_out_no_disk(monkeypatch):
    replacing = Disks.replacing
    monkeypatch.setattr(Disks, "replacing", lambda disks, *_, kept: replacing(disks, kept=kept))
    with pytest.raises(Violation):
        RestoreExplorer(PROMOTED_COPY).run()


def test_the_explorer_finds_a_replacement_that_gives_up_rounds_in_silence(monkeypatch):
    monkeypatch.setattr(prospect.Prospect, "doubts", [])
    with pytest.raises(Violation, match="said to lose nothing"):
        RestoreExplorer(BOTH_LOST).run()


@pytest.mark.parametrize(
    "bounds",
    [
        Bounds(led=True, campaigns=0, waivers=1, rollbacks=1, first=first, unbidden=True)
        for first in (PAIR, None)
    ],
    ids=["after a cut and a death", "after a restart"],
)
def test_two_stations_that_went_on_without_an_operators_word_could_lose_a_round_to_one_old_disk(bounds):
    with pytest.raises(Violation):
        Explorer(bounds).run()


def test_the_fault_bound_is_tight():
    with pytest.raises(Violation):
        Explorer(Bounds(campaigns=1, wipes=1, rollbacks=1, lost_at_once=2)).run()


@pytest.mark.parametrize("seed", range(60))
def test_random_faults_break_no_promise_and_the_stations_recover(seed):
    stations, faults, _ = simulate(seed)
    assert len(stations.rounds) > 60
    assert faults.total() > 10


@pytest.mark.parametrize("seed", range(20))
def test_changes_of_membership_amid_random_faults_break_no_promise(seed):
    stations, faults, _ = simulate_changes(seed)
    assert len(stations.rounds) > 90
    assert faults.total() > 10


@pytest.mark.parametrize("seed", range(12))
def test_the_runbooks_procedures_amid_faults_change_no_round_unless_a_command_said_so(seed, tmp_path):
    assert simulate_runbook(seed, tmp_path).site.rounds


def test_the_simulated_operator_finds_a_loss_after_an_order_to_go_on(monkeypatch, tmp_path):
    monkeypatch.setattr(node, "Replica", planted.NeverAsksTheStationThatIsLeftOut)
    with pytest.raises(BrokenPromise, match="serves another"):
        for seed in range(1, 400, 8):  # Three stations, and no copy.
            simulate_runbook(seed, tmp_path / str(seed), steps=1, only="recall")


def test_the_simulated_operator_finds_a_log_that_begins_again_beside_a_copy(monkeypatch, tmp_path):
    monkeypatch.setattr(node, "Replica", planted.TakesItsOwnTermForANewLog)
    monkeypatch.setattr(node, "Trust", planted.ForgetsTheTermOfItsLog)
    with pytest.raises(BrokenPromise, match="serves another round 0"):
        for seed in range(5, 800, 8):  # Three stations and a copy.
            simulate_runbook(seed, tmp_path / str(seed), steps=1, only="lose")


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
