"""A mesh and a feed in one cluster of real processes, and in one backtest."""

import shutil
import time
from datetime import UTC, datetime, timedelta

import numpy as np

import oddspan as api
from harness.feeds import append
from harness.processes import assert_refused, kill, oddspan, until
from harness.side_trials import two_sided
from harness.sites import random_site
from harness.two_sides import HANGERS, PierLogger, add_fed_channel, two_sided_site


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
    assert logger.covered(processes.http.get(f"{url}/api/fed").json()) == {n: [8] for n in range(40)}
    assert (status()["late"], status()["feed_standstill"]) == (0, None)
    assert not {*HANGERS} & {name for each in processes.rounds(url) for name in each["unreached"]}
    # The first block has ended, whatever the time of day.
    medians = until(lambda: processes.http.get(f"{url}/api/archive?sensor=H1").json())
    assert 580 <= medians[0]["value"] < 620

    append(logger.path, f"time,S1\n{logger.stamp(40)},5\n")
    until(lambda: "whose channel strain is on the mesh" in (status()["warning"] or ""))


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
