"""Healthy meshes of every shape and size, in rounds of every length. Each run goes on into a new schedule."""

from collections import Counter

import pytest

from harness.patches import booted
from harness.scenes import played, power, routes_of, subtree, unreached
from harness.sites import random_site


def statuses(site):
    return [decision.status for decision in played(site, rounds=34).decisions]


@pytest.mark.parametrize("round_seconds", [15, 35, 45, 60, 90, 120])
def test_sensors_keep_the_clock_in_rounds_of_any_length(tmp_path, round_seconds):
    site = random_site(tmp_path, "strip", 300, rounds=100, degree=14, round_seconds=round_seconds)
    assert set(statuses(site)) == {"complete"}


@pytest.mark.parametrize(
    ("round_seconds", "sensors", "rounds_to_mend"),
    [(1, 12, 5), (2, 30, 4), (5, 150, 3), (15, 300, 1), (120, 300, 0)],
)
def test_a_dead_relay_is_routed_round_in_rounds_of_any_length(
    tmp_path, round_seconds, sensors, rounds_to_mend
):
    """A short round has no seat for some sensors, which then go by the fallback."""
    site = random_site(
        tmp_path, "disc", sensors, rounds=12, degree=5 if sensors < 20 else 8, round_seconds=round_seconds
    )
    routes = routes_of(site)
    with booted() as firmware:
        played(site, rounds=1)
    unseated = Counter(firmware[node].held.fallback.ways[0].node for node in firmware.keys() - routes.keys())
    relay = max(routes.keys() - {sensors}, key=lambda node: (len(subtree(routes, node)), unseated[node]))
    assert routes[relay].children or unseated[relay]
    decisions = played(site, *power(site, [relay], 3, 0, "off")).decisions
    assert all(unreached(decision) == {relay} for decision in decisions[3 + rounds_to_mend :])


@pytest.mark.parametrize("round_seconds", [1, 2, 5, 15, 60, 120])
def test_a_mesh_that_reboots_finds_the_clock_in_rounds_of_any_length(tmp_path, round_seconds):
    site = random_site(tmp_path, "disc", 12, rounds=30, degree=6, round_seconds=round_seconds)
    events = power(site, range(12), 3, 0.1, "off") + power(site, range(12), 4, 0.7, "on")
    decisions = played(site, *events).decisions
    assert decisions[4].status == "refused"
    assert [decision.status for decision in decisions[-10:]] == ["complete"] * 10


@pytest.mark.parametrize("seed", [3, 5])
def test_a_gateway_carries_on_when_an_exchange_takes_the_last_slot_of_a_round(tmp_path, seed):
    site = random_site(tmp_path, "disc", 25, rounds=30, degree=24, round_seconds=1, loss=0.3, seed=seed)
    decisions = played(site, *power(site, [3, 12], 1, 0, "off")).decisions
    assert {3, 12} in map(unreached, decisions[20:])


@pytest.mark.parametrize(
    ("shape", "sensors", "degree", "seconds"), [("chain", 10, 2, 1), ("disc", 100, 8, 10)]
)
def test_a_mesh_of_several_hops_is_covered_in_short_rounds(tmp_path, shape, sensors, degree, seconds):
    site = random_site(tmp_path, shape, sensors, rounds=40, degree=degree, round_seconds=seconds)
    assert set(statuses(site)) == {"complete"}


def test_a_round_with_too_few_slots_for_its_mesh_is_exact_over_those_that_it_reaches(tmp_path):
    site = random_site(tmp_path, "disc", 100, rounds=40, degree=8, round_seconds=1)
    assert set(statuses(site)) <= {"complete", "partial"}


@pytest.mark.parametrize(
    ("shape", "sensors", "degree"),
    [
        ("disc", 1, 1),
        ("star", 3, 0),
        ("chain", 3, 2),
        ("chain", 3, 6),
        ("star", 300, 0),
        ("chain", 60, 2),
        ("chain", 400, 8),
        ("disc", 900, 8),
        ("disc", 500, 150),
    ],
)
def test_any_shape_of_mesh_is_covered(tmp_path, shape, sensors, degree):
    site = random_site(tmp_path, shape, sensors, rounds=100, degree=degree)
    assert set(statuses(site)) == {"complete"}


def test_a_chain_of_100_hops_decides_every_round(tmp_path):
    site = random_site(tmp_path, "chain", 400, rounds=6, degree=8)
    assert [decision.status for decision in played(site).decisions] == ["complete"] * 6
