import csv
import json
import os
import signal

import polars as pl
import pytest

from harness.processes import assert_exact, assert_refused, children_of, gone, oddspan, until
from harness.scenes import played
from harness.sites import random_site
from oddspan.launch.summary import summarize
from oddspan.site.history import History

FILES = [
    "alarms.jsonl",
    "archive.parquet",
    "events.jsonl",
    "exceedances.jsonl",
    "histograms.jsonl",
    "histories.jsonl",
    "layouts.jsonl",
    "meters.csv",
    "radio.csv",
    "revisions.jsonl",
    "rounds.jsonl",
    "site.json",
    "snapshots.jsonl",
    "values.jsonl",
]


def test_runs_side_by_side_on_one_and_three_hosts_write_the_same_exact_files(tmp_path, processes):
    site = random_site(tmp_path / "site", sensors=60, gateways=2, rounds=9)
    one, three = tmp_path / "one", tmp_path / "three"
    common = ("run", site.folder, "--rounds", 6, "--warmup", 2, "--seed", 7)
    runs = [
        processes.start(*common, "--out", one, "--trace"),
        processes.start(*common, "--out", three, "--hosts", 3),
    ]
    assert [run.wait(300) for run in runs] == [0, 0], processes.log.read_text()

    assert sorted(os.listdir(one)) == sorted([*FILES, "trace.parquet"])
    assert sorted(os.listdir(three)) == FILES
    for name in FILES:
        assert (one / name).read_bytes() == (three / name).read_bytes()
    rounds = [json.loads(line) for line in (one / "rounds.jsonl").read_text().splitlines()]
    assert [each["status"] for each in rounds] == ["complete"] * 6
    assert_exact(site, rounds)
    assert oddspan("report", one, "--out", tmp_path / "report.html").returncode == 0
    assert "6 rounds, numbered 0 to 5" in (tmp_path / "report.html").read_text("utf-8")
    meters = list(csv.DictReader((one / "meters.csv").read_text().splitlines()))
    assert [(row["sensor"], row["rounds"]) for row in meters] == [(f"S{n}", "4") for n in range(60)]
    assert pl.read_parquet(one / "trace.parquet")["round"].unique().sort().to_list() == list(range(6))
    for words in ("6 of 6 rounds saved", "360 of 360 readings", "of raw collection", "worst-off sensor"):
        assert processes.log.read_text().count(words) == 2


@pytest.fixture
def long_run(tmp_path, processes):
    """A run that would not end by itself, and its processes."""
    assert oddspan("new", tmp_path / "site", "--generated", "--sensors", 200).returncode == 0
    run = processes.start("run", tmp_path / "site", "--out", tmp_path / "out", "--rounds", 10**6)
    until(lambda: sum("--cluster" in args for args in children_of(run).values()) == 4)
    return run, children_of(run)


@pytest.mark.parametrize("victim", ["--index 0", "--name c"])
def test_a_process_that_dies_ends_the_run_with_its_name(long_run, processes, victim):
    run, children = long_run
    (pid,) = (pid for pid, args in children.items() if args.endswith(victim))
    os.kill(pid, signal.SIGKILL)
    assert run.wait(60) == 2
    name = {"--index 0": "host-0", "--name c": "station c"}[victim]
    assert processes.log.read_text().splitlines()[-1].startswith(f"oddspan: {name} was killed by signal 9")
    assert all(map(gone, children))


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGTERM])
def test_an_interrupted_run_leaves_no_process_and_no_file(long_run, processes, tmp_path, stop):
    run, children = long_run
    os.killpg(run.pid, stop)
    assert run.wait(60) == 130
    assert all(map(gone, children))
    assert os.listdir(tmp_path / "out") == []
    assert "Traceback" not in processes.log.read_text()


def test_a_killed_launcher_takes_its_processes_with_it_even_a_paused_one(long_run):
    run, children = long_run
    os.kill(min(children), signal.SIGSTOP)
    run.kill()
    until(lambda: all(map(gone, children)))


def test_a_run_that_cannot_be_made_is_refused_with_the_cause(tmp_path):
    site = random_site(tmp_path / "site", sensors=5, rounds=3).folder
    out = ("--out", tmp_path / "out")
    assert_refused(oddspan("run", tmp_path / "absent", *out), "absent is not a site's folder")
    assert_refused(oddspan("run", site, *out, "--warmup", 3), "--warmup 3 leaves nothing")
    assert_refused(oddspan("run", site, "--out", site / "site.toml"), "is not a folder")


def test_the_summary_gives_no_survivor_s_life_once_a_battery_has_run_out(tmp_path):
    most_uc = played(random_site(tmp_path, "strip", 30, rounds=30), warmup=0).meters.total_uc.max()
    site = random_site(tmp_path, "strip", 30, rounds=30, capacity_mah=0.97 * most_uc / 3.6e6)
    result = played(site)
    said = summarize(History.begin(site), result.decisions, result.radio, result.meters)
    assert 0 < result.meters.empty < 30
    assert f"{result.meters.empty} ran out within these 30 rounds" in said and "worst-off" not in said
