import pytest

from harness.sites import random_site


@pytest.mark.parametrize(("round_seconds", "noticed"), [(30, True), (60, False)])
def test_a_mesh_too_deep_for_its_round_gets_a_notice(tmp_path, round_seconds, noticed):
    site = random_site(tmp_path, "chain", 40, degree=2, loss=0, round_seconds=round_seconds)
    assert any("the furthest sensor is 40 hops out" in notice for notice in site.check()) == noticed


def test_longer_rounds_are_not_advised_where_they_would_not_help(tmp_path):
    site = random_site(tmp_path, "chain", 60, degree=2, loss=0, round_seconds=120)
    (notice,) = (each for each in site.check() if "60 hops out" in each)
    assert notice.endswith("Add a gateway")
