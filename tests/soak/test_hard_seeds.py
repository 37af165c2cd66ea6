"""Meshes at the edge of what a round can carry, whose rounds must be complete again after the faults."""

import pytest

from tests.soak.simulation import simulate

SEEDS = {
    "no time for mail in the last call": 40167,
    "no idle neighbour to hear a knock": 50738,
    "two wake-ups that jam each other": 51175,
    "137 limbs on one gateway": 50351,
    "repairs stretch the twig phase past the bells": 70194,
    "a stretched phase and 146 sensors": 102981,
    "a stretched phase in 20 s rounds": 103286,
}


@pytest.mark.parametrize("case", SEEDS)
def test_the_mesh_recovers(case):
    assert simulate(SEEDS[case]).statuses["complete"]


def test_a_long_round_whose_repairs_always_run_out_of_bells():
    assert simulate(35, protocol="packed", degree=3, shape="disc", mesh_faults=1).statuses["complete"]
