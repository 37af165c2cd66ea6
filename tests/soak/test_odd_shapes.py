"""Hubs, files and rings, gateways that die together, and revisions while a host is cut off."""

import pytest

from harness.chance import rated
from harness.known import known_issue, symptom
from harness.log.stations import BrokenPromise
from harness.soak import simulation
from harness.soak.simulation import simulate

SEEDS = {
    "a row whose last gateway serves six meshes": 12,
    "a ring with two of three gateways dead": 13,
    "a file with three of four gateways dead": 39,
}


@pytest.mark.parametrize("seed", SEEDS.values(), ids=SEEDS)
def test_rounds_are_right_among_dead_gateways_and_end_whole(seed):
    assert simulate(seed, odd=True).faults["dead_gateways"]


def test_the_last_of_five_gateways_serves_a_whole_ring_after_other_faults():
    assert simulate(22, odd=True).faults["dead_gateways"]


@pytest.mark.parametrize("seed", [5, 7])
def test_a_hub_that_hears_only_its_gateway_gets_its_letter(seed):
    """The census has found their link dead, and all the hub's other links have died since."""
    assert simulate(5, odd=True, radio_seed=seed).letter_rounds


@known_issue("a deputy that sets a mesh aside forgets who is owed a route of the schedule that it announced")
@rated("seed", [1], further=[0, 2, *range(4, 12)])
def test_a_mesh_without_a_deposit_is_whole_within_an_hour_though_it_is_set_aside(monkeypatch, seed):
    """It lies in single file, and a round takes two minutes."""
    monkeypatch.setattr(simulation, "RECOVERY_ROUNDS", 30)
    with symptom(BrokenPromise, "rounds are not complete 30 after the last fault"):
        simulate(8100022, odd=True, radio_seed=seed)
