"""Whether a mesh gets a trunk: the round's length decides first, and then the charge."""

import numpy as np
import pytest

from oddspan.mesh.routing.router import Router
from oddspan.site.load import load_site
from oddspan.site.settings import Bridge
from oddspan.site.write import write_generated
from tests.mesh.routing import meshes
from tests.mesh.routing.meshes import check, settings_for
from tests.mesh.scenes import event, played, router_of, unreached
from tests.sites import random_site


def chain_of(folder, hops, rounds):
    return random_site(folder, "chain", 4 * hops, rounds=rounds, degree=8)


def test_a_chain_of_100_hops_decides_every_round(tmp_path):
    site = chain_of(tmp_path, 100, rounds=6)
    assert router_of(site).twig_slots <= 2900
    assert [decision.status for decision in played(site).decisions] == ["complete"] * 6


def test_a_chain_of_40_hops_gets_a_tree_that_can_be_repaired(tmp_path):
    site = chain_of(tmp_path, 40, rounds=12)
    router = router_of(site)
    dead = min(router.own, key=lambda node: (abs(len(router.subtree(node)) - 30), node))
    assert unreached(played(site, event(site, 4, 29.9, "sensor_off", dead)).decisions[-1]) == {dead}


def test_a_deep_mesh_keeps_its_trunk_if_one_relay_would_hold_too_many_values():
    pairs = [(a, a + step) for a in range(1400) for step in (1, 7, 13, 20) if a + step < 1400]
    survey = meshes.survey_of([*pairs, (1399, 1400)], 1400)
    assert Router(survey, settings_for(survey, "packed")).twig_slots < 2900
    assert Router(survey, settings_for(survey)).route(int(survey.nodes[1399])).trunk


@pytest.mark.parametrize("sensors", [200, 600])
def test_a_small_bridge_lasts_as_long_as_under_packed(tmp_path, sensors):
    write_generated(tmp_path / "site", Bridge(1, sensors, 20, 5))
    site = load_site(tmp_path / "site")
    detector_uc, packed_uc = (
        played(site, protocol=protocol, warmup=4).meters.total_uc.max() for protocol in ("detector", "packed")
    )
    assert detector_uc < 1.02 * packed_uc


def test_a_mesh_without_a_trunk_grows_one_only_when_guests_make_it_too_deep():
    pairs = [(a, b) for a in range(300) for b in range(a + 1, min(a + 11, 301))]
    survey = meshes.survey_of(pairs, 300, foreign=np.arange(300) < 180)
    router = Router(survey, settings_for(survey), Router(survey, settings_for(survey)).save())
    router.bypass(router.route(survey.gateway).twigs[0][:1], set())
    router.improve(set(), 40)
    assert router.trunk_height == 0
    router.adopt(survey.nodes.tolist(), set())
    check(router, survey)
    assert len(router.parent) == 300
    assert router.trunk_height > 15
