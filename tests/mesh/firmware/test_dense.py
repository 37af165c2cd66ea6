"""The mesh where each sensor hears hundreds of others."""

import numpy as np

from harness.scenes import played, unreached
from harness.sites import edit_site, random_site
from oddspan.site.load import load_site


def test_a_dense_mesh_with_uneven_links_loses_no_round_one_sensor_in_a_hundred(tmp_path):
    def uneven(rows):
        rng = np.random.default_rng(0)
        return [row | {"loss": rng.choice([0.01, 0.1, 0.4])} for row in rows]

    random_site(tmp_path, "disc", 1000, rounds=44, degree=400)
    site = load_site(edit_site(tmp_path, tmp_path, links=uneven))
    lost = [len(unreached(each)) for each in played(site).decisions]
    assert max(lost) <= site.sensors // 100
