"""The survey chooses the mesh on which the detector runs."""

from unittest.mock import patch

import numpy as np
import pytest

from harness.sites import edit_site, random_site, site_with_hubs
from oddspan.cli.sites import check
from oddspan.mesh.choice import is_planned
from oddspan.net.life import projected_uc
from oddspan.sim import installer
from oddspan.sim.host.checkpoint import Checkpoint
from oddspan.sim.local import play
from oddspan.sim.medium import Medium
from oddspan.sim.share import Share, Staging
from oddspan.site.excerpt import Excerpt
from oddspan.site.history import History
from oddspan.site.load import load_site
from oddspan.site.settings import Bridge
from oddspan.site.write import write_generated


def with_losses(*losses):
    rng = np.random.default_rng(0)
    return lambda rows: [row | {"loss": rng.choice(losses)} for row in rows]


def test_hubs_or_links_of_very_different_losses_choose_the_planned_mesh(tmp_path):
    site = site_with_hubs(tmp_path / "hubs", 1200, 1)
    assert is_planned(site, "detector") and not is_planned(site, "raw")
    assert is_planned(load_site(edit_site(site.folder, site.folder, links=with_losses(0.05))), "detector")
    site = random_site(tmp_path / "even", "disc", 1200, degree=14)
    assert not is_planned(site, "detector") and is_planned(site, "planned")
    edit_site(site.folder, site.folder, links=with_losses(0.01, 0.1, 0.4))
    assert is_planned(load_site(site.folder), "detector")


def test_the_built_in_bridge_and_a_small_site_keep_grown_trees(tmp_path):
    write_generated(tmp_path / "bridge", Bridge())
    assert not is_planned(load_site(tmp_path / "bridge"), "detector")
    assert not is_planned(site_with_hubs(tmp_path / "small", 300, 1), "detector")


@pytest.mark.parametrize(("shape", "degree", "planned"), [("disc", 100, False), ("strip", 14, True)])
def test_gateways_that_could_take_over_from_each_other_keep_grown_trees_unless_deep(
    tmp_path, shape, degree, planned
):
    random_site(tmp_path, shape, 2200, gateways=2, degree=degree)
    site = load_site(edit_site(tmp_path, tmp_path, links=with_losses(0.01, 0.1, 0.4)))
    assert is_planned(site, "detector") == is_planned(Excerpt(site, 0, 1), "detector") == planned


@pytest.mark.parametrize(
    "mesh", [{"sensors": 840, "gateways": 2, "degree": 14}, {"sensors": 1000, "degree": 400}], ids=str
)
def test_small_meshes_that_take_over_from_each_other_and_very_dense_ones_keep_grown_trees(tmp_path, mesh):
    random_site(tmp_path, "strip" if "gateways" in mesh else "disc", **mesh)
    site = load_site(edit_site(tmp_path, tmp_path, links=with_losses(0.01, 0.1, 0.4)))
    assert not is_planned(site, "detector")


def test_a_revision_never_changes_the_choice(tmp_path):
    random_site(tmp_path, "disc", 1200, degree=14)
    edit_site(tmp_path, tmp_path / "revisions/2", links=with_losses(0.01, 0.1, 0.4))
    assert not is_planned(History.played(load_site(tmp_path)).site, "detector")


def test_check_says_which_mesh_it_is(tmp_path, capsys):
    check(site_with_hubs(tmp_path, 1200, 1).folder, quick=True)
    assert "the sensors run the planned mesh" in capsys.readouterr().out


def test_the_projected_life_is_that_of_the_hubs(tmp_path):
    """Taken as sharing the work of their rings, they would seem to last far longer."""
    site = site_with_hubs(tmp_path, 1200, 12)
    meters = play(site, warmup=4).meters
    links = np.diff(site.survey(0).starts)
    hubs = links[meters.loads.sensor] > 3 * np.median(links)
    hubs_uc = (meters.loads.radio_uc + meters.loads.rest_uc)[hubs].mean()
    assert projected_uc(meters.loads, meters.basis)[hubs].mean() > hubs_uc


def test_a_host_takes_no_flash_of_grown_trees_into_the_planned_mesh(tmp_path):
    """As in a log that an earlier version began. Its nodes are installed afresh."""
    site = site_with_hubs(tmp_path, 1200, 1)
    with patch.object(installer, "is_planned", return_value=False):
        old = Share(site, Staging("detector"))
    saved = Checkpoint.of(Medium(old.with_flash(old.installer.commission())), old.installer.fingerprint)
    new = Share(site, Staging("detector"))
    assert saved.flash_for(old.world.nodes, old.installer.fingerprint)
    assert saved.flash_for(new.world.nodes, new.installer.fingerprint) is None
