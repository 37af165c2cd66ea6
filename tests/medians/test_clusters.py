"""Medians through real hosts, gateways and stations, into the archive."""

import random
import shutil
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest
from msgspec import msgpack

from harness.deployment import HOST, Deployment
from harness.medians import FOUR_HOURS_S, Truth, weathered_site, write_dated
from harness.processes import kill, oddspan, until
from harness.sites import edit_site, random_site, with_cells
from oddspan import Results
from oddspan.site.load import load_site

START = datetime(2026, 3, 1, 1, 7, tzinfo=UTC)


def archived(source):
    """By sensor and block, the value and the temperature, or the reason for the gap."""
    found = {}
    for form in "gaps", "long":
        for name, began, *cells in Results(source).archive(form=form).rows():
            found[int(name[1:]), int(began.timestamp() // FOUR_HOURS_S)] = tuple(cells)
    return found


def wanted(truth, sensors):
    medians = {(s, block): truth.medians(s, block, 1) for s in range(sensors) for block in truth.rounds}
    return {key: pytest.approx(own if own[0] else ("no_reading",)) for key, own in medians.items()}


@pytest.mark.parametrize("options", [["--no-radio"], ["--hosts", 2]])
@pytest.mark.parametrize("interval_s", [30, 3600])
def test_a_backtest_archives_every_block_with_its_last(tmp_path, options, interval_s):
    site, truth = weathered_site(tmp_path / "site", 12, 70, start=START, interval_s=interval_s, gateways=2)
    assert oddspan("run", site.folder, "--out", tmp_path / "out", *options).returncode == 0
    assert archived(tmp_path / "out") == wanted(truth, 12)


@pytest.mark.parametrize("options", [["--no-radio"], []])
def test_a_backtest_has_a_gap_where_a_revision_puts_in_a_new_gauge(tmp_path, options):
    site, truth = weathered_site(tmp_path / "site", 8, 160, start=START, interval_s=300)
    edit_site(site.folder, site.folder / "revisions" / "40", sensors=with_cells("zero", S3=50))
    assert oddspan("run", site.folder, "--out", tmp_path / "out", *options).returncode == 0
    assert archived(tmp_path / "out") == wanted(truth, 8) | {(3, min(truth.rounds) + 1): ("revised",)}


def test_readings_without_times_go_by_the_times_of_their_rounds(tmp_path, processes):
    site = random_site(tmp_path / "site", "star", 6, rounds=260, round_seconds=120)
    _, members = processes.up(site, tmp_path / "data", "--hosts", 1, "--speed", 3000)
    rounds = processes.rounds(url := members["a"]["url"], at_least=260)
    values = [site.values(range(6))(number).tolist() for number in range(260)]
    times_s = [datetime.fromisoformat(each["time"]).timestamp() for each in rounds]
    truth = Truth(values, [[float("nan")] * 6] * 260, times_s)
    until(lambda: archived(url) == wanted(truth, 6))


def test_a_host_that_is_stopped_and_started_costs_no_block_whose_rounds_are_all_complete(tmp_path, processes):
    site, truth = weathered_site(
        tmp_path / "site", 6, 150, start=START, interval_s=120, shape="star", round_seconds=120, loss=0
    )
    cluster = Deployment(tmp_path, processes, site, "ab", speed=3000)
    until(lambda: cluster.status().get("last_saved"))
    cluster.stop(HOST)
    cluster.start(HOST)
    rounds, true = processes.rounds(cluster.url(), at_least=150), wanted(truth, 6)
    found = until(lambda: (own := archived(cluster.url())).keys() == true.keys() and own)
    for key in true:
        is_whole = all(rounds[number]["status"] == "complete" for number in truth.rounds[key[1]])
        assert found[key] == true[key] or (found[key] in [("restarted",), ("no_clock",)] and not is_whole)


@pytest.mark.parametrize("stop", ["stop", "kill"])
def test_downloads_give_the_medians_of_one_file_wherever_they_end(tmp_path, processes, stop):
    """The first two end in one block, and the third begins amid a later one."""
    downloads = [range(4), range(4, 14), range(50, 60)]
    times = [START + timedelta(minutes=10 * record) for each in downloads for record in each]
    values = np.arange(len(times))[:, None] * 10.0 + np.arange(1, 7)
    site = random_site(tmp_path / "site", "star", 6, rounds=1, round_seconds=120, loss=0)
    cluster, played = None, 0

    def await_medians(so_far):
        until(lambda: archived(cluster.url()) == wanted(so_far, 6))
        until(lambda: checkpoint_of(cluster.folder(HOST)).get("slot", 0) >= played * site.round_slots)

    for records in downloads:
        own, played = slice(played, played + len(records)), played + len(records)
        write_dated(site.folder / "readings.csv", values[own], times[own])
        if cluster:
            cluster.start(HOST)
        else:
            cluster = Deployment(tmp_path, processes, load_site(site.folder), "ab", speed=3000)
        processes.rounds(cluster.url(), at_least=played)
        await_medians(Truth(values, values * np.nan, [each.timestamp() for each in times[:played]]))
        getattr(cluster, stop)(HOST)


def checkpoint_of(folder):
    path = folder / "checkpoint"
    return msgpack.decode(path.read_bytes()[32:]) if path.exists() else {}


@pytest.mark.parametrize("restarts", [False, True])
def test_a_restore_that_loses_a_revision_leaves_the_medians_that_were_yet_to_be_sent(
    tmp_path, processes, restarts
):
    """The host never plays those rounds again, as the backup has them."""
    site, truth = weathered_site(
        tmp_path / "site", 6, 5000, start=START, interval_s=120, shape="star", round_seconds=120, loss=0
    )
    cluster = Deployment(tmp_path, processes, site, "ab", speed=3000)
    until(lambda: (cluster.status().get("last_saved") or 0) > 250)
    assert oddspan("backup", cluster.folder("a"), tmp_path / "backup").returncode == 0
    edit_site(site.folder, tmp_path / "revised", sensors=with_cells("zero", S3=50))
    assert oddspan("revise", tmp_path / "revised", "--to", cluster.url(), "--yes").returncode == 0
    until(lambda: checkpoint_of(cluster.folder(HOST)).get("revision"))
    cluster.lose(*"ab")
    cluster.stop(*[HOST] * restarts)
    shutil.copytree(tmp_path / "backup", cluster.folder("a"))
    cluster.do("promote", "a", "--yes")
    cluster.start(*"ab", *[HOST] * restarts)
    until(lambda: cluster.status().get("serving"))
    true = {key: own for key, own in wanted(truth, 6).items() if key[1] <= min(truth.rounds) + 1}
    until(lambda: {key: own for key, own in archived(cluster.url()).items() if key in true} == true)


def test_a_meshs_medians_come_back_after_a_restore(tmp_path, processes):
    site, truth = weathered_site(tmp_path / "site", 6, 60, start=START, interval_s=3600, shape="star", loss=0)
    cluster = Deployment(tmp_path, processes, site, "ab", speed=600)
    cluster.kill(HOST)
    until(lambda: cluster.status().get("saving"))
    assert oddspan("backup", cluster.folder("a"), tmp_path / "backup").returncode == 0
    cluster.start(HOST)
    until(lambda: cluster.status().get("last_saved") == 59)
    before = until(lambda: (own := archived(cluster.url())).keys() == wanted(truth, 6).keys() and own)
    cluster.lose(*"ab")
    shutil.copytree(tmp_path / "backup", cluster.folder("a"))
    cluster.do("promote", "a", "--yes")
    cluster.start(*"ab")
    until(lambda: cluster.status().get("serving"))
    until(lambda: archived(cluster.url()) == before)


@pytest.mark.parametrize(("seed", "interval_s", "rounds"), [(1, 3600, 500), (2, 120, 1100)])
def test_no_median_is_lost_or_wrong_through_kills_of_hosts_and_stations(
    tmp_path, processes, seed, interval_s, rounds
):
    rng = random.Random(seed)
    site, truth = weathered_site(
        tmp_path / "site", 6, rounds, start=START, interval_s=interval_s, shape="star", round_seconds=120
    )
    _, members = processes.up(site, tmp_path / "data", "--hosts", 1, "--speed", 3000)

    def saved():
        return max(processes.status(members[name]["url"]).get("last_saved") or 0 for name in "abc")

    victims = [["host-0"], [*"abc"], [*"ab"], ["c", "host-0"], [rng.choice("abc")]]
    for at, names in zip(sorted(rng.sample(range(rounds - 100), 5)), rng.sample(victims, 5), strict=True):
        until(lambda at=at: saved() >= at, 600)
        for name in names:
            kill(members[name])
        for name in names:
            members[name]["pid"] = processes.spawn(members[name]["argv"]).pid
    until(lambda: saved() == rounds - 1, 600)
    true, url = wanted(truth, 6), members["a"]["url"]
    until(lambda: processes.status(url).get("serving"))
    found = until(lambda: (own := archived(url)).keys() == true.keys() and own)
    restarted = {key for key, cells in found.items() if cells == ("restarted",)}
    assert all(found[key] == true[key] for key in true.keys() - restarted)
    assert len(restarted) < len(true) / 2
