"""Calibrating a site whose table already has fitted baselines."""

import numpy as np

from harness.downloads import write_download
from harness.known import known_issue, symptom
from oddspan.site.calibrate import stops_of
from oddspan.site.load import load_site


@known_issue("a revision's table is compared with the one that the first calibration has rewritten")
def test_a_revision_that_only_retires_a_sensor_shortens_no_second_calibration(tmp_path):
    write_download(tmp_path, "round", [(n, 5, 5, 5) for n in range(20)])
    head, *rows = (tmp_path / "sensors.csv").read_text().splitlines()
    (tmp_path / "revisions/6").mkdir(parents=True)
    (tmp_path / "revisions/6/sensors.csv").write_text("\n".join([head, *rows[:2], ""]))
    (tmp_path / "sensors.csv").write_text(f"{head},zero\n" + "".join(f"{row},5\n" for row in rows))
    stops = stops_of(load_site(tmp_path, lenient=True), np.arange(2), range(20)).tolist()
    with symptom():
        assert stops == [20, 20]
