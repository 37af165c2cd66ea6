"""Sensors join a gateway that their flash does not list."""

import pytest

from harness.mesh.revisions import grid, moved, renamed, twinned
from harness.scenes import power
from harness.sites import edit_site, random_site
from oddspan.sim.local import play
from oddspan.site.load import load_site

CHANGE, ROUNDS = 5, 45


def statuses(folder, shape, sensors, where, dies=False, **edits):
    random_site(folder, shape, sensors, rounds=ROUNDS, degree=12, loss=0.05)
    edit_site(folder, folder / where, **edits)
    site = load_site(folder)
    decisions = play(site, events=power(site, [sensors] * dies, CHANGE, 0, "off")).decisions
    return [decision.status for decision in decisions]


def assert_back_for_good(statuses):
    """That takes in the change of tree in round 30."""
    assert "refused" in statuses and "complete" in statuses[CHANGE : CHANGE + 20]
    assert set(statuses[statuses.index("complete", CHANGE) :]) == {"complete"}


@pytest.mark.parametrize("mesh", [("strip", 60), ("disc", 300), ("strip", 600)])
def test_a_gateway_that_replaces_the_only_one_is_joined(tmp_path, mesh):
    assert_back_for_good(statuses(tmp_path, *mesh, f"revisions/{CHANGE}", gateways=renamed, links=renamed))


def test_the_only_gateway_is_joined_again_at_the_other_end_of_the_deck(tmp_path):
    assert_back_for_good(statuses(tmp_path, "strip", 60, f"revisions/{CHANGE}", links=moved))


@pytest.mark.parametrize("where", [".", "revisions/2", "revisions/8"])
def test_a_gateway_that_stands_by_takes_over_from_a_dead_one(tmp_path, where):
    assert_back_for_good(statuses(tmp_path, "strip", 60, where, True, gateways=twinned, links=twinned))


@pytest.mark.parametrize("second", [75, 77, 85])
def test_a_gateway_that_is_moved_again_before_a_new_schedule_is_joined(tmp_path, second):
    """Those who joined it kept their slots, so most have their turn in a wave before their parents'."""
    grid(tmp_path, [(n // 6 * 12, n % 6 * 10, 0) for n in range(90)], second + 40, (140, 25, 0))
    for number, place in {47: {"x": 32, "y": 40}, second: {"x": 78, "y": 1}}.items():
        edit_site(tmp_path, tmp_path / f"revisions/{number}", gateways=lambda rows, to=place: [rows[0] | to])
    assert play(load_site(tmp_path)).decisions[-1].status == "complete"


def test_a_sensor_that_is_added_beside_a_gateway_is_covered_in_the_next_round(tmp_path):
    """The gateway is its first parent, and has no child that is silent."""
    grid(tmp_path, [(n // 3 * 10, n % 3 * 10, 0) for n in range(7)], 8, (10, 10, 0))
    edit_site(tmp_path, tmp_path / "revisions/5")
    edit_site(tmp_path, tmp_path, sensors=lambda rows: rows[:6])
    assert [each.covered for each in play(load_site(tmp_path)).decisions[5:]] == [6, 7, 7]


def test_many_close_sensors_that_one_revision_adds_join_within_40_rounds(tmp_path):
    old = [(n // 4 * 10, n % 4 * 10, 0) for n in range(40)]
    grid(tmp_path, [*old, *((n // 20 * 8, n % 20 * 2, 0) for n in range(160))], 45, (20, 15, 0), (70, 15, 0))
    edit_site(tmp_path, tmp_path / "revisions/5")
    edit_site(tmp_path, tmp_path, sensors=lambda rows: rows[:40])
    assert play(load_site(tmp_path)).decisions[-1].status == "complete"
