"""Rounds of the mesh that need several passes, though nothing has failed."""

import numpy as np

from harness.scenes import played
from harness.sites import write_site


def test_steady_readings_in_two_crowds_are_decided_in_a_deep_mesh(tmp_path):
    rng, sensors = np.random.default_rng(0), 1200
    places = np.vstack([rng.uniform(0, [1000, 30, 0], (sensors, 3)), [500, 15, 0]])
    apart = np.linalg.norm(places[:, None] - places, axis=2) / 25
    links = [(a, b, 0.02 + 0.35 * apart[a, b] ** 2) for a, b in np.argwhere(np.triu(apart < 1, 1))]
    levels = np.where(np.arange(sensors) % 2, 1500, 6000) + rng.uniform(-400, 400, sensors)
    readings, channels = levels + rng.normal(0, 5, (20, sensors)), {"c": {"k": 5, "threshold": 200, "top": 4}}
    site = write_site(tmp_path, readings.round(), links, positions=places, channels=channels)
    assert "incomplete" not in [each.status for each in played(site).decisions[10:]]
