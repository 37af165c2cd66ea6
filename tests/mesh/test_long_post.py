"""Letters that have far to go."""

import pytest

from harness.chance import rated
from harness.known import known_issue, symptom
from harness.mesh.revisions import grid
from harness.scenes import event, unreached
from harness.sites import edit_site
from oddspan.sim.local import play
from oddspan.site.load import load_site


def test_two_revisions_lose_no_sensor_at_the_far_end_of_a_deep_mesh(tmp_path):
    grid(tmp_path, [(n // 2 * 10, n % 2 * 10, 0) for n in range(300)], 60, (-8, 5, 0))
    gone = {"S69", "S111", "S200", "S269", "S291"}
    first = edit_site(
        tmp_path,
        tmp_path / "revisions/32",
        sensors=lambda rows: [row for row in rows if row["sensor"] not in gone],
    )
    edit_site(first, tmp_path / "revisions/38", toml={"resolution = 1": "resolution = 0.5"})
    assert play(load_site(tmp_path)).decisions[-1].unreached == []


@known_issue("its children are left to the fallback until the next schedule")
@rated("seed", [0], further=range(1, 10))
def test_a_retired_parent_costs_its_children_no_reading_in_a_deep_mesh(tmp_path, seed):
    grid(tmp_path, [(n // 2 * 10, n % 2 * 10, 0) for n in range(300)], 80, (-8, 5, 0))
    gone = {"S69", "S111", "S200", "S269", "S291"}
    edit_site(
        tmp_path,
        tmp_path / "revisions/52",
        sensors=lambda rows: [row for row in rows if row["sensor"] not in gone],
    )
    decisions = play(load_site(tmp_path), rounds=58, seed=seed).decisions
    assert not decisions[51].unreached
    with symptom():
        assert sum(len(unreached(each)) for each in decisions[52:]) == 0


def test_long_letters_reach_the_far_end_of_a_deep_mesh(tmp_path):
    grid(tmp_path, [(n // 2 * 10, n % 2 * 10, 0) for n in range(300)], 24, (-8, 5, 0))
    gone = {f"S{n}" for n in range(201, 300, 9)}
    edit_site(
        tmp_path,
        tmp_path / "revisions/4",
        sensors=lambda rows: [row for row in rows if row["sensor"] not in gone],
        toml={"resolution = 1": "resolution = 0.5"},
    )
    assert play(load_site(tmp_path)).decisions[-1].unreached == []


@pytest.mark.parametrize("seed", range(16))
def test_the_post_regains_its_pace_after_a_storm(tmp_path, seed):
    grid(tmp_path, [(n // 20 * 10, n % 20 * 10, 0) for n in range(1000)], 26, (250, 95, 0))
    edit_site(tmp_path, tmp_path, toml={"loss = 0.02": "loss = 0.05\nburst_slots = 200"})
    edit_site(
        tmp_path,
        tmp_path / "revisions/4",
        sensors=lambda rows: [row | {"zero": 1 + n / 137} for n, row in enumerate(rows)],
    )
    site = load_site(tmp_path)
    storm = [event(site, 4, 0, "link_loss", value=0.6), event(site, 10, 0, "link_loss", value=0.05)]
    last = play(site, events=storm, seed=seed).decisions[-1]
    assert sum(stop - start for start, stop in last.unreached) < 10
