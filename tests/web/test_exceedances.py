"""Exceedances at a station, whatever becomes of the file in which it keeps them."""

import csv
import re
import sqlite3
from unittest.mock import patch

import numpy as np
import pytest

import oddspan
from harness.known import known_issue, symptom
from harness.overloads import LIMITS, Overloads, limited_site, save_readings, summary
from harness.processes import oddspan as command
from harness.scenes import played
from harness.sites import write_site
from harness.web.fake import served
from harness.web.helpers import answered, eventually, http
from harness.web.reports import words
from oddspan.client import StationSource
from oddspan.exceedances.register import FILE, Register
from oddspan.launch.backtest import backtest

OVERLOADS = 20, 50, 80


@pytest.fixture
def cluster(tmp_path):
    """S0 is below `low_low` from round 5 on. Each overload takes the other strain gauges and S1 too high."""
    readings = np.zeros((100, 8))
    readings[5:, 0] = -120
    for round in OVERLOADS:
        readings[round, [1, 2, 4, 6]] = 45, 50, 50 + round, 50
    with served(limited_site(tmp_path, 8), tmp_path) as cluster:
        save_readings(cluster, readings)
        yield cluster


def listed(cluster, **query):
    return answered(f"{cluster.urls[0]}/api/exceedances", **query)


def test_each_overload_is_served_with_its_time_peak_and_members_under_an_unacknowledged_alarm(cluster):
    found = listed(cluster, channel="strain")
    assert [each["round"] for each in found] == [80, 50, 20, 5]
    assert found[0] | {"settings": None} == {
        "time": "2027-03-02T09:10:00Z",
        "round": 80,
        "last_time": "2027-03-02T09:10:00Z",
        "channel": "strain",
        "limit": "high_high",
        "sensors": 3,
        "members": ["S2", "S4", "S6"],
        "peak": {"sensor": "S4", "value": 130, "time": "2027-03-02T09:10:00Z"},
        "settings": None,
        "limit_time": "2027-03-02T09:10:00Z",
        "limit_last_time": "2027-03-02T09:10:00Z",
    }


def test_exceedances_are_chosen_by_time_and_sensor(cluster):
    during = listed(cluster, since="2027-03-02T08:50Z", until="2027-03-02T09:10Z", channel="strain")
    assert [each["round"] for each in during] == [50, 5]
    assert [(each["sensors"], each["members"]) for each in listed(cluster, sensor="S6", members=1)] == [
        (3, ["S2"])
    ] * 3
    assert http.get(f"{cluster.urls[0]}/api/exceedances?sensor=S99").status_code == 404


def test_pages_miss_no_exceedance_that_shares_its_time_with_another(cluster):
    found = listed(cluster, limit=1)
    while page := listed(cluster, limit=1, until=found[-1]["time"]):
        found += page
    assert found == listed(cluster) and len(found) == 7


def test_a_restarted_station_reads_only_the_rounds_that_it_has_not_filed(cluster):
    before = listed(cluster)
    cluster.stop(0)
    save_readings(cluster, np.zeros((1, 8)))
    with patch.object(Register, "clear", side_effect=AssertionError):
        assert Register.in_memory(cluster.options[0].folder / FILE).read.rounds == 100
        cluster.start(0)
        assert listed(cluster) == before


def test_a_station_files_exceedances_though_nobody_asks(cluster):
    save_readings(cluster, np.zeros((200, 8)))
    eventually(lambda: len([*Register.in_memory(cluster.options[0].folder / FILE).found()]) == 7)


def test_a_fault_in_filing_exceedances_stops_no_alarm(cluster, caplog):
    with patch.object(Register, "file", side_effect=ZeroDivisionError):
        save_readings(cluster, np.zeros((200, 8)))
        eventually(lambda: "cannot file the exceedances" in caplog.text)
        assert answered(f"{cluster.urls[0]}/api/alarms")["alarms"]
    assert len(listed(cluster)) == 7


@pytest.mark.parametrize("seed", range(8))
def test_a_damaged_file_changes_no_answer(cluster, seed):
    before, path = listed(cluster), cluster.options[0].folder / FILE
    cluster.stop(0)
    content = np.frombuffer(path.read_bytes(), np.uint8).copy()
    content[np.random.default_rng(seed).choice(np.flatnonzero(content), 3)] ^= 1 << seed
    path.write_bytes(content.tobytes())
    cluster.start(0)
    assert listed(cluster) == before


def test_the_file_of_another_log_is_filed_again(cluster, tmp_path):
    listed(cluster)
    cluster.stop(0)
    with served(cluster.site, tmp_path) as other:
        save_readings(other, np.zeros((150, 8)))
        assert listed(other) == []


def test_exceedances_are_served_though_the_disk_takes_none(cluster):
    with patch.object(Register, "on_disk", side_effect=sqlite3.OperationalError("database or disk is full")):
        assert len(listed(cluster)) == 7


@pytest.mark.parametrize("seed", range(6))
def test_a_station_and_an_earlier_release_s_verdicts_give_the_same_exceedances(tmp_path, seed):
    story = Overloads(seed, tmp_path, off_rounds=10)
    with served(story.site, tmp_path) as cluster:
        list(story.play(cluster))
        answered(f"{cluster.urls[0]}/api/alarms")
        results = oddspan.Results(cluster.urls[0])
        found = results.exceedances()
        with patch.object(StationSource, "exceedances", return_value=None):
            assert results.exceedances() == found
    assert summary(found) == story.expected()


@pytest.fixture
def run(tmp_path):
    readings = np.zeros((100, 300))
    readings[5:, 1], readings[20, ::2], readings[50:52, 4] = -50, 60, (90, 95)
    backtest(limited_site(tmp_path, readings=readings), tmp_path / "out", 100, lambda _: None)
    return tmp_path / "out"


def exported(run, *options):
    done = command("export", run, "--out", out := run.parent / "table.csv", *options)
    assert done.returncode == 0, done.stderr
    return list(csv.DictReader(out.read_text("utf-8-sig").splitlines()))


def test_the_export_has_a_row_for_each_exceedance_or_for_each_of_its_members(run):
    lasting, many, brief = exported(run, "--table", "exceedances")
    assert brief == {
        "round": "50",
        "time": "2027-01-01T00:25:00Z",
        "channel": "strain",
        "limit": "high_high",
        "last_time": "2027-01-01T00:25:30Z",
        "limit_value": "80.0",
        "peak": "95.0",
        "unit": "",
        "peak_sensor": "S4",
        "peak_time": "2027-01-01T00:25:30Z",
        "sensors": "1",
        "members": "S4",
        "values_are": "raw",
        "limit_time": "2027-01-01T00:25:00Z",
        "limit_last_time": "2027-01-01T00:25:30Z",
    }
    assert (many["sensors"], many["members"][:8]) == ("150", "S0; S2; ")
    for period in ["--from", "2027-01-01T00:20"], ["--first", "21"]:
        assert exported(run, "--table", "exceedances", *period) == [lasting, brief]
    members = exported(run, "--table", "members", "--to", "2027-01-01T00:20")
    assert [row["sensor"] for row in members] == ["S1", *(f"S{n}" for n in range(0, 300, 2))]


def test_the_run_of_an_earlier_release_gives_its_exceedances_from_its_rounds(run):
    frame = oddspan.Results(run).frame("exceedances")
    (run / "exceedances.jsonl").unlink()
    assert oddspan.Results(run).frame("exceedances").equals(frame) and len(frame) == 3


def test_the_report_dates_every_overload(cluster):
    listed(cluster)
    text = words(cluster)
    assert "There were 7 exceedances of a limit ." in text
    for time, peak in ("08:40", 70), ("08:55", 100), ("09:10", 130):
        assert re.search(rf"{time}:00 strain beyond high\w* = \d+ {peak} S4 S2, S4, S6 at x", text)
    assert "3 exceedances of a limit , of which 1 began before this period" in words(
        cluster, "2027-03-02T09:00"
    )


def test_a_mesh_s_overload_has_its_peak_behind_eight_worse_sensors(tmp_path):
    """Twelve pass the limit together, so none is an outlier. A smaller mesh would give every value."""
    readings = np.zeros((18, 600))
    readings[2:, :8], readings[16, -12:] = 200, 90
    tree = [(sensor, 600 if sensor < 6 else sensor // 6 - 1) for sensor in range(600)]
    site = write_site(
        tmp_path / "site", readings, tree, channels={"strain": {"k": 2, "threshold": 30, **LIMITS}}
    )
    with served(site, tmp_path) as cluster:
        for decision in played(site).decisions:
            cluster.save(decision)
        (overload,) = (each for each in listed(cluster) if each["round"] == 16)
    assert overload["sensors"] == 12
    assert overload["peak"] and overload["peak"]["value"] == 90


@known_issue("a sensor's value is fetched only in its first `off_rounds` beyond the limit")
def test_a_mesh_s_long_overload_has_its_late_peak_behind_eight_worse_sensors(tmp_path):
    """So many pass the limit that not all of them are watched."""
    readings = np.zeros((31, 600))
    readings[2:, :8], readings[16:, -200:], readings[29, -12:] = 200, 90, 110
    tree = [(sensor, 600 if sensor < 6 else sensor // 6 - 1) for sensor in range(600)]
    site = write_site(
        tmp_path / "site", readings, tree, channels={"strain": {"k": 2, "threshold": 30, **LIMITS}}
    )
    with served(site, tmp_path) as cluster:
        for decision in played(site).decisions:
            cluster.save(decision)
        (overload,) = (each for each in listed(cluster) if each["round"] == 16)
    assert overload["sensors"] == 200 and overload["peak"]["value"] >= 90
    with symptom():
        assert overload["peak"]["value"] == 110


def test_each_overload_is_listed_though_sound_sensors_keep_passing_a_tight_limit(tmp_path):
    readings = np.zeros((200, 24))
    for round in range(0, 200, 3):
        readings[round, 2 * round // 3 % 24] = 41
    readings[50, :8:2], readings[150, :8:2] = 100, 120
    with served(limited_site(tmp_path), tmp_path) as cluster:
        save_readings(cluster, readings)
        peaks = {each["peak"]["value"] for each in listed(cluster)}
    assert 120 in peaks
    assert 100 in peaks
