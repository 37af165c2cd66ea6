"""A user's first commands. `dev.py oldest` runs these on the lowest declared versions of the libraries."""

import json

import polars as pl

from harness.processes import oddspan
from harness.sites import random_site


def succeeds(*args):
    done = oddspan(*args)
    assert done.returncode == 0, done.stderr
    return done.stdout


def test_help_describes_the_commands_and_their_options():
    assert "replace-station" in succeeds("--help")
    assert "--protocol" in succeeds("run", "--help")


def test_a_new_bridge_is_checked_played_and_exported(tmp_path):
    site, out = tmp_path / "site", tmp_path / "out"
    succeeds("new", site, "--sensors", 200, "--rounds", 4)
    succeeds("check", site)
    succeeds("run", site, "--out", out, "--trace")
    rounds = [json.loads(line) for line in (out / "rounds.jsonl").read_text().splitlines()]
    assert [each["round"] for each in rounds] == [0, 1, 2, 3]
    assert rounds[-1]["covered"] == 200
    succeeds("export", out, "--out", tmp_path / "rounds.csv", "--table", "rounds")
    assert pl.read_csv(tmp_path / "rounds.csv")["covered"].to_list() == [each["covered"] for each in rounds]


def test_a_paced_cluster_serves_rounds_alarms_metrics_and_its_page(tmp_path, processes):
    site = random_site(tmp_path / "site", sensors=20, rounds=900)
    _, cluster = processes.up(site, tmp_path / "data", "--speed", 60)
    url = cluster["a"]["url"]
    processes.rounds(url, at_least=3)
    for path in "/", "/api/alarms", "/api/rounds/0/view", "/metrics":
        assert processes.answer(url + path).status_code == 200, path
