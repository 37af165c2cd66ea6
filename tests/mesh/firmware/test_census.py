"""What a census measures."""

import pytest

from harness.scenes import played
from harness.sites import random_site
from oddspan.mesh.timetable import CENSUS_ROUNDS


@pytest.mark.parametrize("seed", range(2))
def test_probes_do_not_collide_so_a_link_without_loss_shows_none(tmp_path, firmware, seed):
    site = random_site(tmp_path, "disc", 150, rounds=CENSUS_ROUNDS, degree=60, loss=0, seed=seed)
    played(site)
    censuses = [firmware[node]._census for node in range(site.sensors)]
    assert all(tried.bit_count() > 8 for each in censuses for tried in each._tried)
    assert all(each._heard == each._tried for each in censuses)
