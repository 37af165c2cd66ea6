"""A drift alarm beside a mesh goes by the time of its own sensors' side."""

from contextlib import closing

import numpy as np
import pytest
from msgspec import msgpack, structs

from harness.side_trials import two_sided, verdict
from harness.web.fake import Log, indexed, served
from harness.web.reports import words
from oddspan.alarms.drifts import DAY_MS, DriftCheck, StoredDrift
from oddspan.alarms.notes import Act
from oddspan.archive.drift import DriftEnd

SOUND = np.full(9, 600.0)


@pytest.mark.parametrize("off_days", [-300, 300])
def test_a_reset_starts_each_sensors_past_afresh_at_the_time_of_its_own_side(tmp_path, off_days):
    log = Log(two_sided(tmp_path))
    log.save_late(fed := verdict(log.site, True, 0, SOUND))
    mesh_ms, day = fed.time_ms + off_days * DAY_MS, fed.time_ms // DAY_MS - 400
    log.save(structs.replace(verdict(log.site, False, 0, SOUND), time_ms=mesh_ms))
    drifts = [StoredDrift(sensor, 0, day, 630, 600, 10, None, 0) for sensor in (0, 1)]
    log.save_note(msgpack.encode(DriftCheck(0, day + 1, 0, drifts)))
    log.save_note(msgpack.encode(Act(b"1", ("drift-0", "drift-0.1"), "", "", reset=True)))
    with closing(indexed(log)) as index:
        ends = [DriftEnd.of(each, lambda _: mesh_ms)[:2] for each in index.drift_alarms()]
    assert sorted(ends) == [([(0, 1)], mesh_ms), ([(1, 2)], fed.time_ms)]


def test_the_report_has_a_fed_sensors_drift_though_the_mesh_has_made_no_round(tmp_path):
    with served(two_sided(tmp_path / "site"), tmp_path) as cluster:
        for tick in range(3):
            cluster.save_late(fed := verdict(cluster.site, True, tick, SOUND))
        drift = StoredDrift(1, 0, day := fed.time_ms // DAY_MS - 1, 630, 600, 10, None, 0)
        cluster.save_note(msgpack.encode(DriftCheck(0, day + 1, 0, [drift])))
        assert "The gravest is S1 drifting" in words(cluster.urls[0])
