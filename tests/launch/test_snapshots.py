"""Snapshots and fetched histories on real processes. Every value is held against the site's readings."""

import csv
import shutil
import time
from contextlib import suppress

import numpy as np

from harness.deployment import HOST, Deployment
from harness.feeds import Fed, Logger, append, wired_site
from harness.fetching import reasons, true_history, true_snapshot
from harness.processes import assert_exact, assert_refused, oddspan, until
from harness.sites import edit_site, random_site
from oddspan import Remote, Results, UserError, run
from oddspan.site.load import load_site

SENSORS, BROKEN, BREAK = 240, 12, 8
DEAD = SENSORS - 1


def bridge(folder, rounds=1500, **more):
    """One hanger breaks."""
    readings = np.random.default_rng(0).integers(1000, 1030, (rounds, SENSORS))
    readings[BREAK:, BROKEN] -= 900
    channels = {"strain": {"k": 3, "threshold": 500, "low_low": 300}}
    random_site(folder, sensors=SENSORS, degree=12, readings=readings, channels=channels, **more)
    edit_site(folder, folder, toml={"[channels": '[learning]\nsensors = ["S0"]\n[channels'})
    return load_site(folder)


def served(read):
    def attempt():
        with suppress(UserError):
            return read()

    return until(attempt)


def done(found):
    return [each for each in found if each.state == "done"]


def test_an_alarms_past_and_an_operators_snapshot_outlast_the_leader_and_a_restore(tmp_path, processes):
    site = bridge(tmp_path / "site", events=[(0, 0, "sensor_off", DEAD)])
    cluster, out = Deployment(tmp_path, processes, site), tmp_path / "snapshot.csv"
    before = processes.rounds(cluster.url(), at_least=BREAK + 3)
    assert not list(Results(cluster.url()).values("S200", range(6, 7)))
    leader = until(lambda: cluster.status().get("leader"))
    other = next(name for name in "abc" if name != leader)
    url, options = cluster.url(other), ("--round", 6, "--out", out, "--operator", "night shift")
    command = processes.start("snapshot", "--from", cluster.url(leader), *options)
    until(lambda: "Fetching round 6" in processes.log.read_text() or command.poll() is not None)
    served(lambda: Remote(url).snapshot(6).asked_round < cluster.status(other)["last_saved"])
    cluster.running[leader].kill()
    assert command.wait(120) == 0, processes.log.read_text()
    truth = [str(value) for value in site.readings(np.arange(SENSORS))(6)[:DEAD]]
    rows = [(row["sensor"], row["value"]) for row in csv.DictReader(out.read_text().splitlines())]
    assert rows == list(zip(site.names, [*truth, ""], strict=False))
    assert "239 of 240 readings of round 6" in (said := processes.log.read_text()) and "(S239)" in said

    (history,) = served(lambda: done(Results(url).histories(f"S{BROKEN}")))
    assert [each.round for each in true_history([site], history).readings] == list(range(BREAK + 1))
    Remote(url).await_snapshot(BREAK)
    taken = [true_snapshot([site], each) for each in Results(url).snapshots()]
    assert [(each.round, each.alarm, each.operator, each.values) for each in taken] == [
        (BREAK, f"limit-{BREAK}", "", DEAD),
        (6, None, "night shift", DEAD),
    ]

    processes.rounds(url, at_least=BREAK + 20)  # A rise that came sooner would fetch no second history.
    assert oddspan("backup", cluster.folder(other), tmp_path / "backup").returncode == 0
    assert [each.readings for each in Results(tmp_path / "backup").snapshots()] == [e.readings for e in taken]
    cluster.lose(*"abc")
    shutil.copytree(tmp_path / "backup", cluster.folder("a"))
    cluster.start(*"abc")
    for name in "ab":
        cluster.says(name, "have lost data")
        cluster.stop(name)
        cluster.do("replace-station", name, "--wait", 60, "--accept-loss")
        cluster.start(name)
    assert served(lambda: Remote(cluster.url("c")).snapshot(6)).readings[:DEAD] == taken[1].readings[:DEAD]
    restored = Results(cluster.url("c"))
    served(lambda: len([*restored.histories()]) > 1)  # The restore raises the live damage again.
    again, kept = restored.histories()
    assert (kept, again.alarm, again.sensor) == (history, history.alarm, history.sensor)
    assert_exact(site, rounds := processes.rounds(cluster.url("c")))
    assert rounds[: len(before)] == before and "Traceback" not in processes.log.read_text()


def test_a_snapshot_that_a_hosts_restart_interrupts_ends_and_says_what_is_gone(tmp_path, processes):
    site = bridge(tmp_path / "site")
    cluster = Deployment(tmp_path, processes, site, "ab")
    processes.rounds(cluster.url(), at_least=BREAK + 3)
    station = Remote(cluster.url())
    cluster.stop(HOST)
    assert station.take_snapshot(BREAK + 1).state == "fetching"
    cluster.start(HOST)
    lost = true_snapshot([site], station.await_snapshot(BREAK + 1))
    assert (lost.state, set(reasons(lost).values())) == ("done", {"restarted"})
    assert f"S{BROKEN}" not in reasons(lost)
    assert true_snapshot([site], station.await_snapshot(station.take_snapshot().round)).values == SENSORS

    asked = station.fetch_history("S3", operator="day shift")
    (history,) = served(lambda: done(Results(cluster.url()).histories("S3")))
    assert (true_history([site], history).operator, history.readings[-1].round) == ("day shift", asked.round)
    assert [each.reason for each in history.lacking] == ["restarted"]
    for options, cause in (
        (("--round", 9999), "round 9999 is not saved"),
        (("--near", "X"), "no sensor is named"),
    ):
        assert_refused(
            oddspan("snapshot", "--from", cluster.url(), "--out", tmp_path / "a.csv", *options), cause
        )
    assert not (tmp_path / "a.csv").exists()


def test_a_run_fetches_as_a_cluster_does_and_keeps_it_in_its_folder(tmp_path):
    site = bridge(tmp_path / "site", rounds=30)
    results = run(site.folder, tmp_path / "out")
    (history,), (snapshot,) = results.histories(), results.snapshots()
    assert len(true_history([site], history).readings) == BREAK + 1
    assert (true_snapshot([site], snapshot).round, snapshot.values) == (BREAK, SENSORS)


def test_a_feeds_snapshot_is_whole_at_once(tmp_path, processes):
    site, path = wired_site(tmp_path / "site"), tmp_path / "pier.csv"
    logger, fed = Logger(site, int(time.time()) - 300 * 30), Fed(processes, site, "--feed", path)
    append(path, logger.header + logger.lines(range(5)))
    fed.await_records(logger, 5)
    assert Remote(fed.url).take_snapshot(2).state == "done"
    assert [each.value for each in Remote(fed.url).snapshot(2).readings] == logger.values(2)
