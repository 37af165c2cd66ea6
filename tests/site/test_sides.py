"""A site with fed channels beside its mesh: what each side has, and what is refused."""

import numpy as np
import pytest

from harness.feeds import append
from harness.side_trials import two_sided
from harness.sites import edit_site
from oddspan.errors import UserError
from oddspan.site.history import History
from oddspan.site.load import load_site


def test_each_side_has_only_its_own_sensors_and_its_own_length_of_round(tmp_path):
    site = two_sided(tmp_path)
    mesh, fed = site.sides
    assert (mesh.roster, fed.roster) == tuple([(n, n + 1) for n in range(first, 18, 2)] for first in (0, 1))
    assert (mesh.round_seconds, fed.round_seconds) == (30, 120)
    assert site.check() == []


def test_a_fed_sensor_gets_no_link_from_the_radios_range(tmp_path):
    two_sided(tmp_path, "[radio]\nrange_m = 5\nloss = 0.1\n")
    (tmp_path / "links.csv").unlink()
    site = load_site(tmp_path)
    links = site.links(np.arange(site.sensors))
    assert len(links.a) and not site.is_fed(np.append(links.a, links.b)).any()


def test_the_readings_file_needs_neither_readings_nor_temperatures_of_fed_sensors(tmp_path):
    two_sided(tmp_path)
    (tmp_path / "readings.csv").write_text(
        f"round,{','.join(f'S{n}' for n in range(0, 18, 2))}\n0{',5' * 9}\n"
    )
    edit_site(
        tmp_path,
        tmp_path,
        sensors=lambda rows: [x | {"per_kelvin": int(x["channel"] == "pier")} for x in rows],
    )
    assert load_site(tmp_path).check() == []


@pytest.mark.parametrize(
    ("file", "line", "cause"),
    [
        (
            "links.csv",
            "S1,S2,0.1",
            "has a link of S1, whose channel pier is fed. A channel is either fed or on",
        ),
        (
            "site.toml",
            '[sources.x]\npaths = ["x.csv"]\nsensors = {"Strain(1)" = "S2"}',
            r"\[sources.x\] reads S2, whose channel mesh is on the mesh. A channel is either fed or on",
        ),
    ],
)
def test_a_channel_that_mixes_both_sides_is_refused_with_the_cause(tmp_path, file, line, cause):
    two_sided(tmp_path)
    append(tmp_path / file, f"{line}\n")
    with pytest.raises(UserError, match=cause):
        load_site(tmp_path).check()


@pytest.mark.parametrize(
    ("edit", "cause"),
    [
        ({'"mesh"]': '"mesh"]\nfed = true'}, "if loggers read them all, take it out"),
        ({"fed = true": ""}, r"\[feed\] round_seconds is for channels with fed = true"),
        ({"fed = true": 'fed = "yes"'}, "fed must be true or false"),
        ({"round_seconds = 120": "round_seconds = 0"}, "round_seconds is 0; it must be from 1"),
        ({"round_seconds = 120": "round_seconds = 1.001"}, "a whole number of 10 ms slots"),
        (
            {"round_seconds = 120": "round_seconds = 60"},
            r"\[feed\] round_seconds cannot change from 120 to 60",
        ),
    ],
)
def test_a_revision_that_leaves_no_two_sound_sides_is_refused(tmp_path, edit, cause):
    history = History.begin(two_sided(tmp_path / "site"))
    with pytest.raises(UserError, match=cause):
        history.draft(load_site(edit_site(tmp_path / "site", tmp_path / "new", toml=edit), False).files)


def test_a_channel_that_moves_to_the_mesh_has_its_nodes_installed(tmp_path):
    history = History.begin(two_sided(tmp_path / "site"))
    links = [{"a": f"S{n}", "b": "G0", "loss": 0} for n in range(18)]
    edit = {"fed = true": "", "round_seconds = 120": ""}
    folder = edit_site(tmp_path / "site", tmp_path / "new", toml=edit, links=lambda _: links)
    revision = history.draft(load_site(folder, False).files)
    site = history.then(revision).site
    assert "channel pier, fed: from true to none" in revision.changes
    assert (site.installed, site.side().roster, site.side(True).roster) == ({*range(1, 18, 2)}, [(0, 18)], [])
    assert site.side().previous.roster == history.site.side().roster
