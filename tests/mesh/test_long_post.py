"""Letters that have far to go."""

from harness.sites import edit_site
from oddspan.sim.local import play
from oddspan.site.load import load_site
from tests.mesh.test_new_gateways import grid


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
