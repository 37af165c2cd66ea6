"""Calibrating a site whose table already has fitted baselines."""

import numpy as np

from harness.downloads import write_download
from harness.sites import edit_site, with_cells
from oddspan.cli import calibration
from oddspan.site.load import load_site
from oddspan.tuning.calibrate import stops_of


def test_a_revision_that_only_retires_a_sensor_shortens_no_second_calibration(tmp_path):
    write_download(tmp_path, "round", [(n, 5, 5, 5) for n in range(20)])
    head, *rows = (tmp_path / "sensors.csv").read_text().splitlines()
    (tmp_path / "revisions/6").mkdir(parents=True)
    (tmp_path / "revisions/6/sensors.csv").write_text("\n".join([head, *rows[:2], ""]))
    (tmp_path / "sensors.csv").write_text(f"{head},zero\n" + "".join(f"{row},5\n" for row in rows))
    stops = stops_of(load_site(tmp_path, lenient=True), np.arange(2), range(20)).tolist()
    assert stops == [20, 20]


def test_every_calibration_in_place_knows_which_gauge_a_revision_has_replaced(tmp_path):
    def stops():
        return stops_of(load_site(tmp_path), np.arange(3), range(20)).tolist()

    write_download(tmp_path, "round", [(n, 5, 5, 5 if n < 6 else 500) for n in range(20)])
    edit_site(tmp_path, tmp_path, sensors=with_cells("zero", A=-1.5))
    edit_site(tmp_path, tmp_path / "revisions/6", sensors=with_cells("zero", A=-1.5, C=500))
    for _ in range(3):
        calibration.calibrate(tmp_path, tmp_path / "sensors.csv")
        assert stops() == [20, 20, 6] and load_site(tmp_path).zero.tolist() == [5, 5, 5]
    assert not any("not read" in notice for notice in load_site(tmp_path).check())
    edit_site(tmp_path, tmp_path / "revisions/9", sensors=with_cells("zero", A=5, B=0, C=500))
    assert stops() == [20, 9, 6]
