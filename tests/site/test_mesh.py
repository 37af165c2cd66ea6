"""Paths, surveys, and the cut between hosts."""

import numpy as np
import pytest

from harness.sites import SHAPES, random_mesh, random_site, write_site
from oddspan.site import model


def crossing(site, hosts, cut_across):
    links = site.links(range(len(site.names)))
    return np.mean(site.owner(hosts, links.a, cut_across) != site.owner(hosts, links.b, cut_across))


def test_home_and_raw_bytes_follow_the_cheapest_path_not_the_shortest(tmp_path):
    links = [(0, 4, 0.5), (0, 1, 0), (1, 5, 0), (2, 4, 0.2), (3, 4, 1)]
    site = write_site(tmp_path, [[0] * 4], links, gateways=2)
    assert site.home.tolist() == [1, 1, 0, -1]
    assert site.raw_bytes(range(6)) == pytest.approx([106, 53, 28 / 0.64 + 25 / 0.8, 0, 0, 0], abs=1e-9)
    assert (site.neighbour_gateways(0), site.neighbour_gateways(1)) == ([1], [0])


def test_equal_paths_lead_to_the_first_gateway(tmp_path):
    site = write_site(tmp_path, [[0] * 3], [(0, 4), (0, 1), (1, 2), (2, 3)], gateways=2, loss=0.05)
    assert site.home.tolist() == [1, 0, 0]


def test_without_links_csv_nodes_in_range_hear_each_other(site_with, clean):
    site = site_with(site_toml=clean["site.toml"] + "[radio]\nrange_m = 30\nloss = 0.1\n", links_csv=None)
    assert [part.tolist() for part in site.links(range(5))] == [[1, 2], [2, 3], [0.1, 0.1]]


def test_a_survey_holds_own_sensors_then_the_nearest_foreign_ones(tmp_path, monkeypatch):
    monkeypatch.setattr(model, "SURVEY_FOREIGN", 2)
    links = [(0, 9), (0, 1), (1, 2), (2, 10), *((n, 10) for n in range(3, 9)), (2, 7), (7, 8)]
    links[2] = (1, 2, 0.5)
    channels = {"a": {"k": 1}, "b": {"k": 1, "sample_uc": 230}}
    survey = write_site(tmp_path, [[0] * 9], links, gateways=2, channels=channels).survey(0)
    assert (survey.gateway, survey.nodes.tolist()) == (9, [0, 1, 2, 7, 9])
    assert survey.own.tolist() == [True, True, False, False, False]
    assert survey.sample_uc.tolist() == [40, 230, 40, 230, 0]
    assert [row.tolist() for row in np.split(survey.peers, survey.starts[1:-1])] == [
        [1, 4],
        [0, 2],
        [1, 3],
        [2],
        [0],
    ]
    assert survey.loss.tolist() == [0, 0, 0, 0.5, 0.5, 0, 0, 0]


@pytest.mark.parametrize("shape", SHAPES)
def test_shares_divide_the_nodes_and_agree_with_owner(tmp_path, shape):
    site = random_site(tmp_path, shape, 200, gateways=3)
    assert (site.home >= 0).all()
    for hosts, cut_across in [(1, False), (2, False), (3, True), (7, False), (300, False)]:
        shares = [site.share(hosts, index, cut_across) for index in range(hosts)]
        assert sorted(np.concatenate(shares)) == list(range(203))
        assert all(
            (site.owner(hosts, share, cut_across) == index).all() for index, share in enumerate(shares)
        )


def test_hosts_get_whole_meshes_unless_asked_to_cut_across(tmp_path):
    site = random_site(tmp_path, "chain", 400, gateways=4)
    sensors = np.arange(site.sensors)
    assert (site.owner(4, sensors) == site.owner(4, site.sensors + site.home)).all()
    assert (site.owner(4, sensors, True) != site.owner(4, site.sensors + site.home, True)).any()


def test_slices_are_even_and_few_links_cross_them_even_without_positions(tmp_path):
    links, order = random_mesh("strip", 800)[1], np.append(np.random.default_rng(0).permutation(800), 800)
    site = write_site(tmp_path, [[0] * 800], order[np.array(links)], positions=np.zeros((801, 3)))
    assert {len(site.share(4, index)) for index in range(4)} == {200, 201}
    assert crossing(site, 4, False) < 0.05
