"""Meshes at the edge of what a round can carry, whose rounds must be complete again after the faults."""

import pytest

from tests.soak.simulation import simulate

SEEDS = {
    "no time for mail in the last call": 40167,
    "no idle neighbour to hear a knock": 50738,
    "two wake-ups that jam each other": 51175,
    "137 limbs on one gateway": 50351,
}


@pytest.mark.parametrize("case", SEEDS)
def test_the_mesh_recovers(case):
    assert simulate(SEEDS[case]).statuses["complete"]
