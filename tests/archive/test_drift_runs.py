"""Drift from a file of readings: in a backtest, over the radio, and through a feed."""

from contextlib import suppress

import numpy as np
import polars as pl
import pytest

import oddspan
from harness.archives import FIRST_BLOCK, time_of
from harness.creeping import CHANNELS, FIRST_DAY, damaged_months, rising_days, sound_months
from harness.processes import kill, until
from harness.sites import write_site
from oddspan.cli import calibration
from oddspan.site.load import load_site


def recorded_site(folder, months, first_block=FIRST_BLOCK):
    """With one reading in the middle of each block, which is then its median."""
    sensors = months.values.shape[1]
    site = write_site(
        folder, np.zeros((1, sensors)), [(s, sensors) for s in range(sensors)], channels=CHANNELS
    )
    times = [f"{time_of(first_block + block + 0.5):%FT%TZ}" for block in range(len(months.values))]
    for name, table in ("readings", months.values), ("temperatures", months.celsius):
        columns = {f"S{sensor}": own for sensor, own in enumerate(table.T)}
        pl.DataFrame({"time": times, **columns}, nan_to_null=True).write_csv(folder / f"{name}.csv")
    return site.folder


def risen(results):
    """By sensor, the days on which it has raised its alarm."""
    days = {}
    for drift in (drift for each in results.events() if each.change == "raised" for drift in each.drifts):
        days.setdefault(int(drift.sensor[1:]), set()).add(np.datetime64(drift.day).astype(int) - FIRST_DAY)
    return days


@pytest.mark.parametrize("seed", range(2))
def test_a_backtest_raises_each_drift_on_its_day(tmp_path, seed):
    months = damaged_months(seed, 20, 130)
    months.values[:], months.celsius[:] = months.values.round(1), months.celsius.round(1)
    results = oddspan.run(recorded_site(tmp_path / "site", months), tmp_path / "out", no_radio=True)
    assert risen(results) == {sensor: {*rising_days(months, sensor)} for sensor in months.damaged}


def test_calibrate_makes_no_baseline_of_a_level_that_has_an_active_drift_alarm(tmp_path, capsys):
    months = sound_months(0, 6, 45)
    months.values[6 * 33 :, 2] += 20
    oddspan.run(folder := recorded_site(tmp_path / "site", months), tmp_path / "out", no_radio=True)

    def fitted(**period):
        calibration.calibrate(folder, out := tmp_path / "fitted.csv", source=str(tmp_path / "out"), **period)
        return [bool(each) for each in pl.read_csv(out)["zero"]], capsys.readouterr().out

    has_zero, said = fitted()
    assert (
        has_zero == [sensor != 2 for sensor in range(6)] and "active drift alarm" in said and ": S2." in said
    )
    assert fitted(sound_to=f"{time_of(FIRST_BLOCK + 6 * 30):%F}")[0] == [True] * 6


def test_calibrate_refuses_in_one_line_if_every_sensor_has_an_active_drift_alarm(tmp_path):
    months = sound_months(0, 6, 45)
    months.values[6 * 33 :] += 20
    oddspan.run(folder := recorded_site(tmp_path / "site", months), tmp_path / "out", no_radio=True)
    with pytest.raises(oddspan.UserError, match=r"^there is nothing to go by.* active drift alarm"):
        calibration.calibrate(folder, tmp_path / "fitted.csv", source=str(tmp_path / "out"))


def test_a_run_over_the_radio_ends_only_once_its_last_day_is_checked(tmp_path):
    months = sound_months(0, 6, 40)
    months.values[6 * 33 :, 2] += 20
    assert risen(oddspan.run(recorded_site(tmp_path / "site", months), tmp_path / "out")) == {2: {39}}


def test_a_feeds_backlog_raises_each_drift_once_though_stations_are_killed(tmp_path, processes):
    months = damaged_months(2, 12, 110)
    months.values[:], months.celsius[:] = months.values.round(1), months.celsius.round(1)
    folder, logger = recorded_site(tmp_path / "site", months, FIRST_BLOCK - 6 * 2100), tmp_path / "logger"
    logger.mkdir()
    for name in "readings.csv", "temperatures.csv":
        (folder / name).rename(logger / name)
    (folder / "links.csv").unlink()
    (toml := folder / "site.toml").write_text(
        toml.read_text().replace("round_seconds = 30", "round_seconds = 3600")
    )
    _, members = processes.up(load_site(folder, live=True), tmp_path / "data", "--feed", logger)
    for name, rounds in ("a", 300), ("b", 1200):
        until(lambda rounds=rounds: (processes.status(members["c"]["url"]).get("last_saved") or 0) > rounds)
        kill(members[name])
        processes.spawn(members[name]["argv"])
    wanted = {sensor: {day - 2100 for day in rising_days(months, sensor)} for sensor in months.damaged}

    def found(name):
        with suppress(oddspan.UserError):
            return risen(oddspan.Results(members[name]["url"])) == wanted

    until(lambda: all(map(found, "abc")), 300)
    results = oddspan.Results(members["a"]["url"])
    assert risen(results) == wanted
    rises = [each for each in results.events() if each.change == "raised" and each.drifts]
    assert sum(len(each.drifts) for each in rises if not each.escalated) == len(wanted) > 2
    assert len({(each.alarm, each.time) for each in rises}) == len(rises)
