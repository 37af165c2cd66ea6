"""A mesh and a feed in one cluster of real processes, and in one backtest."""

import shutil
import time
from datetime import UTC, datetime, timedelta

import numpy as np

import oddspan as api
from harness.deployment import HOST, Deployment
from harness.feeds import append
from harness.processes import assert_refused, kill, oddspan, until
from harness.side_trials import two_sided
from harness.sites import edit_site, random_site
from harness.two_sides import HANGERS, SOURCE, PierLogger, add_fed_channel, two_sided_site
from oddspan.net.config import FEED
from oddspan.site.load import load_site


def test_either_side_alarms_while_the_other_is_down_and_a_new_feed_judges_nothing_twice(tmp_path, processes):
    readings = np.full((2000, 12), 600)
    readings[:, 5] = 900
    site = two_sided_site(tmp_path / "site", 12, readings=readings, more="[feed]\nround_seconds = 600\n")
    logger = PierLogger(site, time.time() // 600 * 600 - 40 * 600, overloads=range(30, 99))
    append(logger.path, logger.header + logger.lines(range(30)))
    _, cluster = processes.up(site, tmp_path / "data", "--no-spare")
    url, feed, host = cluster["a"]["url"], cluster["gateway_feed"], cluster["host-0"]

    def status():
        return processes.status(url)

    def alarmed():
        answer = processes.http.get(f"{url}/api/alarms")
        return {
            (x["reading"]["sensor"], x["fed"], x["late"])
            for x in answer.json().get("alarms", ())
            if x["reading"]
        }

    until(lambda: status()["fed"] == 30)
    kill(feed)
    rounds = until(lambda: status()["feed_standstill"] and status())["last_saved"] or 0
    processes.rounds(url, rounds + 4)
    until(lambda: alarmed() == {("S5", False, False)})

    kill(host)
    shutil.rmtree(feed["data"])
    append(logger.path, logger.lines(range(30, 40)))
    processes.spawn(feed["argv"])
    until(lambda: alarmed() == {("S5", False, False), ("H4", True, False)})
    until(lambda: status()["fed"] == 40)
    assert logger.covered(processes.answer(f"{url}/api/fed").json()) == {n: [8] for n in range(40)}
    assert (status()["late"], status()["feed_standstill"]) == (0, None)
    assert not {*HANGERS} & {name for each in processes.rounds(url) for name in each["unreached"]}
    # The first block has ended, whatever the time of day.
    medians = until(lambda: processes.answer(f"{url}/api/archive?sensor=H1").json())
    assert 580 <= medians[0]["value"] < 620

    append(logger.path, f"time,S1\n{logger.stamp(40)},5\n")
    until(lambda: "whose channel strain is on the mesh" in (status()["warning"] or ""))
    assert "whose channel strain is on the mesh" in oddspan("held", tmp_path / "data").stdout

    rounds, again = status()["last_saved"], processes.spawn(host["argv"])
    until(lambda: again.poll() is not None or status()["last_saved"] > rounds + 1)
    assert again.poll() is None
    assert until(lambda: processes.answer(f"{url}/api/health").json().get("sensors")) == 12


def test_a_running_mesh_gains_a_feed_whose_rounds_outlast_the_site_and_then_takes_its_channel(
    tmp_path, processes
):
    site = random_site(tmp_path / "site", "disc", 12, readings=np.full((2000, 12), 600), round_seconds=2)
    cluster = Deployment(tmp_path, processes, site, "ab", speed=1)

    def get(name, path):
        return (answer := processes.http.get(f"{cluster.url(name)}/api/{path}")).is_success and answer.json()

    def revise(name):
        return oddspan("revise", site.folder, "--to", cluster.url(name), "--yes")

    def alarms(name):
        listed = (get(name, "alarms") or {"alarms": ()})["alarms"]
        return {(x["reading"]["sensor"], x["fed"], x["resettable"]) for x in listed if x["reading"]}

    def has_fed(name, count):
        until(lambda: cluster.status(name).get("fed") == count and get(name, "fed"))
        return logger.covered(until(lambda: get(name, "fed"))) == {n: [8] for n in range(count)}

    processes.rounds(cluster.url(), 1)
    add_fed_channel(site.folder, "[feed]\nround_seconds = 600\n")
    assert_refused(revise("a"), "feed = true")
    cluster.edit("ab", copies="x")
    cluster.admit_a_feed()
    cluster.stop(*"ab")
    cluster.start(*"abx")
    until(lambda: cluster.status().get("saving"))
    assert (done := revise("a")).returncode == 0, done.stderr
    logger = PierLogger(load_site(site.folder), time.time() // 600 * 600 - 12 * 600, overloads=range(6, 99))
    append(logger.path, logger.header + logger.lines(range(6)))
    cluster.start(FEED)
    assert has_fed("x", 6)
    at_the_copy = until(lambda: cluster.status("x"))  # No gateway reaches it, and that is no trouble.
    assert ("rounds" in at_the_copy["stalls"], at_the_copy["feed_standstill"]) == (False, None)

    cluster.stop("x")
    append(logger.path, logger.lines(range(6, 12)))
    assert has_fed("a", 12)
    logger.path.unlink()
    cluster.lose(*"ab")
    cluster.kill(HOST, FEED)
    cluster.edit("xy")
    cluster.do("keys")
    cluster.do("promote", "x", "--yes")
    cluster.start(*"xy", FEED)
    assert has_fed("y", 12)
    until(lambda: alarms("y") == {("H4", True, False)})

    cluster.stop(FEED)
    links = [{"a": name, "b": "G0", "loss": 0.01} for name in HANGERS]
    toml = {"fed = true\n": "", SOURCE: "", "[feed]\nround_seconds = 600\n": ""}
    edit_site(site.folder, site.folder, toml=toml, links=lambda rows: rows + links)
    rows = (f"{n}{',600' * 19},900\n" for n in range(2000))
    names = ",".join([*site.names[:12], *HANGERS[:3], *HANGERS[4:], "H4"])
    (site.folder / "readings.csv").write_text(f"round,{names}\n{''.join(rows)}")
    assert (done := revise("y")).returncode == 0, done.stderr
    cluster.start(HOST)
    until(lambda: alarms("y") == {("H4", True, True), ("H4", False, False)})
    assert cluster.status("y")["feed_standstill"] is None


def test_up_refuses_a_feed_for_a_mesh_without_fed_channels_and_fed_channels_without_a_source(tmp_path):
    site, data = random_site(tmp_path / "site", sensors=12).folder, tmp_path / "data"
    (site / "pier.csv").touch()
    assert_refused(
        oddspan("up", site, "--data", data, "--feed", site / "pier.csv"), "channels with fed = true"
    )
    add_fed_channel(site)
    assert_refused(oddspan("up", site, "--data", data, "--speed", 2), "takes no --speed")
    assert_refused(oddspan("up", two_sided(tmp_path / "bare").folder, "--data", data), "but no source")


def test_a_backtest_judges_both_sides_and_keeps_the_medians_of_both(tmp_path):
    folder, start = (
        two_sided(tmp_path / "site", "[readings]\ninterval_seconds = 30\n").folder,
        datetime(2027, 3, 2, 3, 50, tzinfo=UTC),
    )
    lines = [f"time,{','.join(f'S{n}' for n in range(18))}"]
    for number in range(40):
        cells = [900 if n < 2 else 600 for n in range(18)]
        cells = ["" if n % 2 and number % 4 else cell for n, cell in enumerate(cells)]
        lines.append(",".join(map(str, [(start + timedelta(seconds=30 * number)).isoformat(), *cells])))
    (folder / "readings.csv").write_text("\n".join(lines) + "\n")
    done = oddspan("run", folder, "--no-radio", "--out", tmp_path / "out")
    assert "Fed rounds   10 complete" in done.stdout, done.stderr
    results = api.Results(tmp_path / "out")
    assert {(each.status, each.covered) for each in (*results.rounds(), *results.fed())} == {("complete", 9)}
    rises = [(each.reading.sensor, each.time[11:19]) for each in results.events()]
    assert rises == [("S0", "03:51:00"), ("S1", "03:54:00")]
    assert results.archive(["S0", "S1"])["value"].to_list() == [900] * 4
    assert oddspan("report", tmp_path / "out", "--out", tmp_path / "report.html").returncode == 0
    assert "Coverage of the fed channels<b>100%" in (tmp_path / "report.html").read_text()
    done = oddspan("tune", folder, "--from", tmp_path / "out")
    assert done.stdout.count("taken for damaged") == 2, done.stderr
