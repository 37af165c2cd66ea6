"""`calibrate --from` and `tune --from`, for a site whose readings only its cluster has seen."""

import numpy as np
import pytest

from harness.archives import save_medians
from harness.side_trials import START_MS, two_sided, verdict
from harness.sites import edit_site, with_cells
from harness.warm_hangers import Hangers
from harness.web.fake import served
from oddspan import Results, UserError
from oddspan.cli import calibration, tuning
from oddspan.cli.archived import SavedPeriod
from oddspan.launch.backtest import backtest
from oddspan.protocol.medians import BLOCK_MS, MedianBatch, MedianRow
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


def test_medians_alone_give_no_threshold_to_a_channel_that_has_none(tmp_path, hangers, capsys):
    source, mesh = played(
        hangers, tmp_path, sensors=true_baselines(hangers), toml={"threshold = 20": "top = 1"}
    )
    edit_site(mesh, mesh, toml={"top = 1": "high = 500", "k = ": "# k = "})
    tuning.tune(mesh, mesh / "site.toml", source=source)
    assert "No threshold is suggested" in capsys.readouterr().out
    assert load_site(mesh, live=True).channels[0].threshold_steps is None


@pytest.mark.parametrize("command", [calibration.calibrate, tuning.tune])
def test_medians_in_another_unit_than_the_folders_are_refused(tmp_path, hangers, command):
    source, mesh = played(hangers, tmp_path, toml={"threshold = 20": 'threshold = 20\nunit = "mm"'})
    edit_site(mesh, mesh, toml={'"mm"': '"µm"'})
    with pytest.raises(UserError, match=r"S0 are in mm, but .* µm"):
        command(mesh, tmp_path / "written", source=source)


@pytest.mark.parametrize("in_force", [True, False])
def test_the_archive_is_fitted_again_once_the_learned_lines_are_in_force(tmp_path, hangers, capsys, in_force):
    hangers.write(site := tmp_path / "site")
    slower = {"round_seconds = 30": "round_seconds = 120"}
    learning = {"threshold = 20": 'threshold = 20\n[learning]\nsensors = ["S7"]'}
    edit_site(site, site / "revisions/10", toml=slower | learning)
    edit_site(site, site / "revisions/800", toml=slower)
    edit_site(
        site,
        site / "revisions/900",
        toml=slower,
        sensors=with_cells("zero", **{"S7" if in_force else "S8": 1}),
    )
    source, mesh = played(hangers, tmp_path)
    calibration.calibrate(mesh, mesh / "sensors.csv", source=source)
    assert ("Fitted to the archive's medians" in capsys.readouterr().out) == in_force


def test_a_fed_gauges_medians_count_from_its_own_sides_first_round_under_a_new_zero(tmp_path):
    """The mesh has saved no round under that revision."""
    sound, first = np.full(9, 600.0), START_MS // BLOCK_MS
    with served(two_sided(tmp_path / "site"), tmp_path) as cluster:
        cluster.save(verdict(cluster.site, False, 0, sound))
        for tick in 0, 120, 240, 360:
            if tick == 240:
                cluster.edit(sensors=with_cells("zero", S1=100))
            cluster.save_late(verdict(cluster.site, True, tick, sound))
        rows = [MedianRow(1, first + n, value, None, 1, 0) for n, value in enumerate([600, 600, 600, 700])]
        save_medians(cluster, [MedianBatch(rows)])
        period = SavedPeriod(Results(cluster.urls[0]), cluster.site, None, None)
        values = period.medians([1]).values[:, 0]
    assert values.tolist() == [700]
