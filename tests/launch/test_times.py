"""The times of rounds and alarms, from real processes."""

import json
import os
import signal
import time
from datetime import datetime

import pytest

from harness.processes import oddspan, until
from harness.sites import random_site
from oddspan.site.load import load_site

SLACK_S = 3
"""Rounds stay evenly spaced while the clocks agree within 2 s, and times are whole seconds."""


def dated_site(folder):
    site = random_site(folder, "star", 10, rounds=4)
    header, *rows = (site.folder / "readings.csv").read_text().splitlines()
    times = ["2026-07-02T08:00:00Z", "2026-07-02T08:00:30Z", "2026-07-02T08:01:00Z", "2026-07-02T08:01:30Z"]
    rows = [time + row[1:] for time, row in zip(times, rows, strict=True)]
    (site.folder / "readings.csv").write_text("\n".join([header.replace("round", "time"), *rows]) + "\n")
    return load_site(folder), times


def test_run_gives_rounds_their_readings_own_times(tmp_path):
    site, times = dated_site(tmp_path / "site")
    assert oddspan("run", site.folder, "--out", tmp_path / "out").returncode == 0
    lines = (tmp_path / "out" / "rounds.jsonl").read_text().splitlines()
    assert [json.loads(line)["time"] for line in lines] == times


def test_a_revised_time_zone_dates_no_round_before_its_own(tmp_path):
    site, _ = dated_site(tmp_path / "site")
    (site.folder / "readings.csv").write_text((site.folder / "readings.csv").read_text().replace("Z,", ","))
    toml = (site.folder / "site.toml").read_text()
    (site.folder / "revisions/2").mkdir(parents=True)
    for folder, zone in (site.folder, "+02:00"), (site.folder / "revisions/2", "+01:00"):
        (folder / "site.toml").write_text(f'{toml}\n[readings]\ntime_zone = "{zone}"\n')
    assert oddspan("run", site.folder, "--out", tmp_path / "out").returncode == 0
    lines = (tmp_path / "out" / "rounds.jsonl").read_text().splitlines()
    assert [json.loads(line)["time"][11:] for line in lines] == [
        "06:00:00Z",
        "06:00:30Z",
        "07:01:00Z",
        "07:01:30Z",
    ]


def test_up_gives_rounds_and_alarms_their_readings_own_times(tmp_path, processes):
    site, times = dated_site(tmp_path / "site")
    _, cluster = processes.up(site, tmp_path / "data", "--speed", 60)
    url = cluster["c"]["url"]
    assert [each["time"] for each in processes.rounds(url, at_least=4)] == times
    alarm, *_ = processes.answer(f"{url}/api/alarms").json()["alarms"]
    assert alarm["raised"] == times[alarm["raised_round"]]


@pytest.mark.parametrize("standstill", ["stopped", "paused"])
def test_in_real_time_a_standstill_is_a_gap_between_true_times(tmp_path, processes, standstill):
    site = random_site(tmp_path / "site", "star", 10, rounds=900, round_seconds=2)
    launcher, cluster = processes.up(site, tmp_path / "data")
    before = processes.rounds(cluster["a"]["url"], at_least=2)
    if standstill == "stopped":
        launcher.terminate()
        launcher.wait(60)
    else:
        os.kill(cluster["host-0"]["pid"], signal.SIGSTOP)
    stood_s = time.time()
    time.sleep(3 * SLACK_S)
    resumed_s = time.time()
    if standstill == "stopped":
        _, cluster = processes.up(site, tmp_path / "data")
    else:
        os.kill(cluster["host-0"]["pid"], signal.SIGCONT)

    url = cluster["b"]["url"]
    rounds = processes.rounds(url, at_least=len(until(lambda: processes.rounds(url))) + 4)
    times_s = [datetime.fromisoformat(each["time"]).timestamp() for each in rounds]
    assert rounds[: len(before)] == before
    assert resumed_s - SLACK_S <= times_s[-1] <= time.time() + SLACK_S
    assert not [each for each in times_s if stood_s + SLACK_S < each < resumed_s - SLACK_S]
    assert times_s[0] <= stood_s + SLACK_S
    assert times_s == sorted(set(times_s))
