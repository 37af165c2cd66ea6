"""Every baseline gives the exact verdict over every sensor. `played` checks the verdicts."""

import pytest

from harness.scenes import played
from harness.sites import random_site
from oddspan.settings.schema import Bridge
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site

BASELINES = ["packed", "classic", "raw"]


@pytest.mark.parametrize("protocol", BASELINES)
@pytest.mark.parametrize(
    ("shape", "sensors", "gateways"),
    [("chain", 3, 1), ("chain", 60, 1), ("star", 107, 1), ("disc", 300, 1), ("strip", 500, 2)],
)
def test_on_meshes_of_every_shape(tmp_path, protocol, shape, sensors, gateways):
    site = random_site(tmp_path, shape, sensors, gateways=gateways, rounds=4)
    assert [decision.status for decision in played(site, protocol=protocol).decisions] == ["complete"] * 4


@pytest.mark.parametrize("protocol", BASELINES)
def test_on_the_built_in_bridge(tmp_path, protocol):
    write_generated(tmp_path / "site", Bridge(spans=1, sensors_per_span=1500, rounds=3, seed=3))
    result = played(load_site(tmp_path / "site"), protocol=protocol)
    assert [decision.status for decision in result.decisions] == ["complete"] * 3
