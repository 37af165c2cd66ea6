"""A letter can come from a gateway whose host knows a revision before the sensor's own host does."""

from types import SimpleNamespace

import numpy as np

from harness.sites import write_site
from oddspan.mesh.config.letters import Calibration
from oddspan.protocol.radio import SAMPLE
from oddspan.sim.medium import Medium
from oddspan.sim.world import build_world
from oddspan.station.setup import settings_for


def test_a_sensor_reads_by_its_letter_though_its_host_knows_no_revision(tmp_path):
    site, read = write_site(tmp_path, [[3000.4]], [(0, 1)]), []

    def run(slot):
        read.append((yield SAMPLE, 0, Calibration(1, 0, 2000.0, 0.1)))

    firmware = SimpleNamespace(run=run)
    Medium(
        build_world(site, settings_for(site, "detector"), np.array([0]), lambda *_: firmware, {})
    ).advance()
    assert read == [10_004]
