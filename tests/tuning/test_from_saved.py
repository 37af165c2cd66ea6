"""`calibrate --from` and `tune --from`, for a site whose readings only its cluster has seen."""

import numpy as np
import pytest

from harness.sites import edit_site, with_cells
from harness.warm_hangers import Hangers
from oddspan import Results, UserError
from oddspan.cli import calibration, tuning
from oddspan.launch.backtest import backtest
from oddspan.site.load import load_site

SENSORS, DAY_ROUNDS, ROUNDS = 60, 720, 2016
ALL = np.arange(SENSORS)


@pytest.fixture
def hangers():
    return Hangers(SENSORS, ROUNDS, day_rounds=DAY_ROUNDS)


def played(hangers, folder, **edits):
    """The source, and the site's folder without its readings."""
    hangers.write(site := folder / "site")
    edit_site(site, site, toml={"round_seconds = 30": "round_seconds = 120"} | edits.pop("toml", {}), **edits)
    backtest(load_site(site), folder / "out", ROUNDS, lambda _: None)
    return str(folder / "out"), edit_site(site, folder / "mesh")


def true_baselines(hangers):
    def rows(each):
        terms = zip(each, hangers.zero.round(1), hangers.per_kelvin.round(2), strict=True)
        return [row | {"zero": zero, "per_kelvin": slope} for row, zero, slope in terms]

    return rows


def errors(site, hangers):
    return np.abs(site.zero + 8 * site.per_kelvin(ALL) - hangers.zero - 8 * hangers.per_kelvin)


def test_calibrate_fits_the_archive(tmp_path, hangers, capsys):
    source, mesh = played(hangers, tmp_path)
    calibration.calibrate(mesh, mesh / "sensors.csv", source=source)
    site = load_site(mesh, live=True)
    assert (
        "Fitted to the archive's medians from 2027-01-01 00:00 to 2027-01-03 16:00 UTC"
        in capsys.readouterr().out
    )
    assert site.per_kelvin(ALL) == pytest.approx(hangers.per_kelvin, abs=0.15)
    assert errors(site, hangers).max() < 1


def test_calibrate_keeps_to_the_sound_dates(tmp_path, hangers):
    hangers.strain[720:, 3] -= 200
    source, mesh = played(hangers, tmp_path)
    calibration.calibrate(mesh, mesh / "sensors.csv", source=source, sound_to="2027-01-01")
    assert errors(load_site(mesh, live=True), hangers).max() < 2
    for start, cause in ("12", "by dates"), ("2027-02-01", "comes before"):
        with pytest.raises(UserError, match=cause):
            calibration.calibrate(mesh, mesh / "sensors.csv", source=source, sound_from=start)


def test_a_replaced_gauge_is_fitted_to_its_own_medians_alone(tmp_path, hangers):
    hangers.strain[1200:, 7] += 300
    hangers.zero[7] += 300
    hangers.write(tmp_path / "site")
    slower = {"round_seconds = 30": "round_seconds = 120"}
    edit_site(
        tmp_path / "site", tmp_path / "site/revisions/1200", sensors=with_cells("zero", S7=1), toml=slower
    )
    source, mesh = played(hangers, tmp_path)
    calibration.calibrate(mesh, mesh / "sensors.csv", source=source)
    assert errors(load_site(mesh, live=True), hangers).max() < 2


def threshold_of(folder):
    return load_site(folder, live=True).channels[0].threshold_steps / 10


def test_a_threshold_from_saved_rounds_flags_the_damage_and_nothing_else(tmp_path, hangers, capsys):
    hangers.strain[1000:, 3] -= 150
    edits = {"threshold = 20": "threshold = 500\ntop = 8"}
    source, mesh = played(hangers, tmp_path, sensors=true_baselines(hangers), toml=edits)
    tuning.tune(mesh, mesh / "site.toml", source=source)
    assert "taken for damaged: S3." in capsys.readouterr().out
    edits = {"threshold = 20": f"threshold = {threshold_of(mesh)}"}
    source, _ = played(hangers, tmp_path / "tuned", sensors=true_baselines(hangers), toml=edits)
    assert [alarm.sensors.names for alarm in Results(source).alarms()] == [["S3"]]


@pytest.mark.parametrize("lacking", ["top", "baselines"])
def test_medians_alone_lower_no_threshold(tmp_path, hangers, capsys, lacking):
    edits = {"threshold = 20": "threshold = 500" + "\ntop = 8" * (lacking != "top")}
    in_force = true_baselines(hangers) if lacking == "top" else None
    source, mesh = played(hangers, tmp_path, sensors=in_force, toml=edits)
    tuning.tune(edit_site(mesh, mesh, sensors=true_baselines(hangers)), mesh / "site.toml", source=source)
    assert "Revise with top = 10" in capsys.readouterr().out
    assert threshold_of(mesh) == 500
