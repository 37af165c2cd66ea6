"""Meshes at the edge of what a round can carry, whose rounds must be complete again after the faults."""

import pytest

from harness.soak.simulation import simulate

STORM = {"protocol": "detector", "gateways": 1, "degree": 8, "scale": 20, "loss": 0.05, "burst_slots": None}
STORM |= {"round_seconds": 30, "speed": 10, "stormy_rounds": 30, "mesh_faults": 1, "process_faults": 0.3}
MESHES = {
    "137 aggregators on one gateway": {"protocol": "classic", "shape": "star", "sensors": 137},
    "a deep strip in 20 s rounds": {"shape": "strip", "sensors": 146, "degree": 5, "round_seconds": 20},
    "a thin disc in 120 s rounds": {"shape": "disc", "sensors": 100, "degree": 3, "round_seconds": 120},
    "three gateways that all hear each sensor": {"shape": "disc", "sensors": 17, "degree": 16, "gateways": 3},
    "a dense chain with two gateways": {"shape": "chain", "sensors": 144, "degree": 22, "gateways": 2},
    "every reading shipped": {"protocol": "packed", "shape": "disc", "sensors": 100, "degree": 3},
    "links that fade for seconds": {"shape": "strip", "sensors": 140, "gateways": 2, "burst_slots": 500},
}


@pytest.mark.parametrize("case", MESHES)
def test_a_hard_mesh_recovers_from_a_storm_of_faults(case):
    result = simulate(list(MESHES).index(case), **STORM | MESHES[case])
    assert result.statuses["complete"] and result.statuses["partial"]


@pytest.mark.parametrize("seed", [40167, 50738, 51175, 50351, 70194, 102981, 103286])
def test_the_mesh_recovers_from_faults_that_once_kept_sensors_out(seed):
    assert simulate(seed).statuses["complete"]


def test_the_mesh_is_whole_again_after_lasting_faults():
    assert simulate(72123, protocol="detector").statuses["complete"]


@pytest.mark.parametrize(("seed", "scaled"), [(800079, False), (810270, True), (810620, True)])
def test_a_thin_mesh_and_one_in_long_rounds_are_whole_again_after_a_storm_of_faults(seed, scaled):
    assert simulate(seed, scaled=scaled).statuses["complete"]


@pytest.mark.parametrize(
    ("seed", "fixed"), [(3022, {"revisions": 3}), (3101, {"scaled": True, "lasting": True, "mesh_faults": 2})]
)
def test_every_sensor_is_steadily_back_after_revisions_or_lasting_faults(seed, fixed):
    assert simulate(seed, protocol="detector", process_faults=0, hosts=1, speed=30, **fixed)


def test_a_rebooted_sensor_with_one_working_link_rejoins():
    """Without the cluster's faults, whose draws shift with every message between stations."""
    assert simulate(50740, process_faults=0).statuses["complete"]


@pytest.mark.parametrize("protocol", ["detector", "packed"])
def test_a_long_round_whose_repairs_always_run_out_of_time(protocol):
    assert simulate(35, protocol=protocol, degree=3, shape="disc", mesh_faults=1).statuses["complete"]


@pytest.mark.parametrize("seed", [770074, 770094])
def test_no_round_is_played_again_under_the_revision_of_a_later_one(seed):
    assert simulate(seed, revisions=3).statuses["complete"]


def test_a_gateway_plays_a_round_again_that_lies_before_the_schedule_in_its_flash():
    assert simulate(970065, scaled=True).statuses["complete"]
