"""Stations with the real Alertmanager and Prometheus."""

import json
import shutil
import subprocess
import time
from contextlib import suppress
from datetime import datetime, timedelta
from pathlib import Path
from unittest.mock import Mock

import httpx
import pytest
from msgspec.structs import replace

from harness.feeds import FEED, Fed, Logger, wired_site
from harness.processes import assert_refused, oddspan, until
from harness.sites import random_site
from harness.web import dashboard, pagers
from harness.web.alarms import post
from harness.web.fake import START, decide, decide_exactly, served
from harness.web.helpers import http, small_site
from harness.web.pagers import ALERTMANAGER, Manager
from oddspan import Remote
from oddspan.api.models import DiskSpace
from oddspan.launch.ports import Ports
from oddspan.paging import alertmanager, indexer

impatient = pagers.impatient
DEPLOY = Path(__file__).parents[2] / "deploy"
pytestmark = pytest.mark.skipif(
    not (ALERTMANAGER and shutil.which("prometheus")), reason="these need Prometheus and Alertmanager on PATH"
)


@pytest.fixture
def manager(processes, tmp_path, monkeypatch):
    monkeypatch.setattr(alertmanager, "RETRY_S", 0.1)
    return Manager(processes, tmp_path).start()


def test_a_running_cluster_pages_until_a_named_user_acknowledges(manager, processes, tmp_path):
    site = random_site(tmp_path / "site", "strip", 30, rounds=40)
    (site.folder / "events.csv").write_text("round,second,action,a\n1,0,sensor_off,S7\n")
    _, started = processes.up(site, tmp_path / "data", "--speed", 60, "--alertmanager", manager.url)
    paged = until(
        lambda: [each for each in manager.notified("firing") if each["labels"].get("kind") == "unreached"]
    )[0]
    assert "S7" in paged["annotations"]["summary"]
    url = started["b"]["url"]
    headers = {"Authorization": f"Bearer {Remote(url).add_user('Night shift', 'operator').token}"}
    body = {"alarms": [paged["labels"]["alarm"]], "comment": "On my way"}
    http.post(f"{url}/api/alarms/acknowledge", json=body, headers=headers).raise_for_status()
    over = until(lambda: [each for each in manager.notified("resolved") if each["labels"] == paged["labels"]])
    assert over[0]["annotations"]["outcome"] == "Acknowledged by Night shift: On my way"


def test_an_alert_says_what_and_where_and_a_worse_reading_is_a_new_one(manager, tmp_path):
    with served(small_site(tmp_path), tmp_path, alertmanagers=[manager.url]) as cluster:
        cluster.save(outliers={4: (4026, 50)}, times=3)
        (first,) = until(manager.firing)
        known = {"sensor": "S4", "channel": "strain", "kind": "outlier", "severity": "1", "site": "Test site"}
        assert first["labels"].items() >= known.items()
        told = {"value": "402.6", "place": "x 4, y 0, z 0 m", "dashboard": f"{cluster.urls[0]}/#sensor=S4"}
        assert first["annotations"].items() >= told.items()
        cluster.save(outliers={4: (9000, 5000)}, times=3)
        until(lambda: [each["annotations"]["value"] for each in manager.firing()] == ["900"])


def test_a_limits_alert_names_the_sensor_that_has_just_passed_it_and_not_the_furthest(manager, tmp_path):
    site = random_site(tmp_path / "site", sensors=8, channels={"cables": {"high_high": 1000}})
    with served(site, tmp_path, alertmanagers=[manager.url]) as cluster:
        for number, second in enumerate((0, 2000)):
            cluster.save(decide_exactly(site, number, [0, 9000, second, 0, 0, 0, 0, 0]))
        (alert,) = until(lambda: [each for each in manager.firing() if each["labels"]["round"] == "1"])
        assert alert["labels"]["sensor"] == site.names[2]


def test_an_alert_says_when_its_alarm_is_disproved(manager, tmp_path):
    with served(site := small_site(tmp_path), tmp_path, alertmanagers=[manager.url]) as cluster:
        cluster.save(outliers=[4], unreached=[(10, 40)], certain=False, times=3)
        until(manager.firing)
        median_ms = int(1000 * (START.timestamp() + 30))  # The mark stands on that listing alone.
        cluster.save_late(replace(decide(site, 1), time_ms=median_ms))
        until(lambda: "disproved" in manager.firing()[0]["annotations"])


def test_another_station_resolves_what_a_dead_leader_sent_and_refills_a_restarted_manager(
    manager, tmp_path, monkeypatch
):
    with served(small_site(tmp_path), tmp_path, 2, alertmanagers=[manager.url]) as cluster:
        cluster.save(outliers=[4, 6], times=3)
        one, other = until(lambda: len(found := manager.firing()) == 2 and found)
        cluster.stop(0)
        monkeypatch.setattr(alertmanager, "REFRESH_S", 0.2)
        cluster.leader = "b"
        body = {"alarms": [one["labels"]["alarm"]], "seconds": 3600}
        http.post(f"{cluster.urls[1]}/api/alarms/shelve", json=body).raise_for_status()
        until(lambda: [each["labels"] for each in manager.firing()] == [other["labels"]])
        manager.process.kill()
        down = f'oddspan_alertmanager_up{{alertmanager="{manager.url[7:]}"}} 0'
        until(lambda: down in http.get(f"{cluster.urls[1]}/metrics").text)
        until(manager.start().firing)
        assert [each["labels"] for each in manager.firing()] == [other["labels"]]


def test_a_station_that_cannot_save_says_so_and_pages_for_its_pending_rounds(manager, tmp_path, monkeypatch):
    monkeypatch.setattr(indexer, "STALL_S", 0.1)
    with served(small_site(tmp_path), tmp_path, alertmanagers=[manager.url]) as cluster:
        cluster.saving, cluster.pending = False, [decide(cluster.site, number, [4]) for number in range(3)]
        cluster.wake()
        (unsaved,) = until(manager.firing)
        assert "unsaved" in unsaved["annotations"] and manager.firing("OddspanNotSaving")
        cluster.save(outliers=[4], times=3)
        cluster.saving, cluster.pending = True, []
        cluster.wake()
        until(lambda: not manager.firing("OddspanNotSaving"))
        (saved,) = manager.firing()
        assert saved["labels"] == unsaved["labels"] and "unsaved" not in saved["annotations"]


def test_a_station_whose_disk_is_filling_pages(manager, tmp_path, monkeypatch):
    monkeypatch.setattr(alertmanager, "REFRESH_S", 0.2)
    with served(small_site(tmp_path), tmp_path, 2, alertmanagers=[manager.url]) as cluster:
        cluster.backends[1].disk = DiskSpace(200 * 10**6, 20, True)
        (alert,) = until(lambda: manager.firing("OddspanDiskFilling"))
        assert "oddspan_disk_low 1" in http.get(f"{cluster.urls[1]}/metrics").text
    assert alert["labels"]["station"] == "b" and "full in about 20 days" in alert["annotations"]["summary"]


def test_a_dead_feed_pages_until_it_is_back(manager, processes, tmp_path):
    site, path = wired_site(tmp_path / "site"), tmp_path / "pier.csv"
    path.write_text((logger := Logger(site, int(time.time()))).header + logger.lines([0]))
    fed = Fed(processes, site, "--feed", path, "--alertmanager", manager.url)
    processes.rounds(fed.url, 1)
    fed.kill(FEED)
    (alert,) = until(lambda: manager.firing("OddspanNotSaving"))
    assert "has no rounds to save: no running gateway" in alert["annotations"]["summary"]
    fed.start(FEED)
    until(lambda: not manager.firing("OddspanNotSaving"))


def test_a_flood_of_alarms_arrives_whole(manager, tmp_path):
    with served(small_site(tmp_path, 1200), tmp_path, alertmanagers=[manager.url]) as cluster:
        cluster.save(outliers=range(1100), times=3)
        until(lambda: len({each["labels"]["sensor"] for each in manager.firing()}) == 1100)


@pytest.mark.parametrize("ahead_s", [5, -30 * 86_400], ids=["a little ahead", "a month behind"])
def test_an_alert_fires_and_resolves_whatever_a_stations_clock_says(manager, tmp_path, monkeypatch, ahead_s):
    def now(zone):
        return datetime.now(zone) + timedelta(seconds=ahead_s)

    monkeypatch.setattr(alertmanager, "REFRESH_S", 3600)
    monkeypatch.setattr(alertmanager, "datetime", Mock(wraps=datetime, now=now))
    monkeypatch.setattr(alertmanager, "time", Mock(wraps=time, time=lambda: time.time() + ahead_s))
    with served(small_site(tmp_path), tmp_path, alertmanagers=[manager.url]) as cluster:
        cluster.save(outliers=[4], times=3)
        until(manager.firing)
        post(cluster.urls[0], "acknowledge").raise_for_status()
        until(lambda: not manager.firing())


def test_a_lone_station_refills_a_restarted_manager(manager, tmp_path, impatient, monkeypatch):
    monkeypatch.setattr(alertmanager, "REFRESH_S", 0.1)
    with served(site := small_site(tmp_path), tmp_path, alertmanagers=[manager.url]) as cluster:
        cluster.save(outliers=[4], times=3)
        until(manager.firing)
        cluster.pending, cluster.saving = [decide(site, number, [4, 6]) for number in (3, 4, 5)], False
        until(lambda: len(manager.firing()) == 2)
        manager.process.kill()
        manager.process.wait()
        manager.start()
        until(lambda: len(manager.firing()) == 2 and manager.firing("OddspanNotSaving"))


def test_a_rise_that_only_a_lone_station_knows_of_is_not_resolved_by_the_others(
    manager, tmp_path, impatient, monkeypatch
):
    """The lone station sends each of its alerts once, so it may revive one until the others look again."""
    monkeypatch.setattr(alertmanager, "REFRESH_S", 1)
    with served(site := small_site(tmp_path), tmp_path, 2, alertmanagers=[manager.url]) as cluster:
        cluster.save(outliers={4: (4026, 50), 6: (4026, 50)}, times=3)
        until(lambda: post(cluster.urls[1], "acknowledge").is_success)
        until(lambda: len(manager.firing()) == 1)
        cluster.backends[1].frozen = cluster.tip
        cluster.pending += [decide(site, number, {4: (9000, 5000)}) for number in (3, 4, 5)]
        until(lambda: len(manager.firing()) == 2)
        post(cluster.urls[0], "acknowledge", "outlier-6-2").raise_for_status()
        (left,) = until(lambda: len(firing := manager.firing()) < 2 and [firing])
        assert [each["annotations"]["value"] for each in left] == ["900"]


def test_the_alert_of_an_alarm_that_a_restore_has_lost_ends_and_says_so(manager, tmp_path):
    with served(small_site(tmp_path), tmp_path, alertmanagers=[manager.url]) as cluster:
        backup = cluster.tip
        cluster.save(outliers=[4], times=3)
        until(lambda: manager.notified("firing"))
        cluster.stop(0)
        del cluster.entries[backup.rounds :], cluster.notes[backup.notes :]
        cluster.tip = backup
        cluster.start(0)
        assert until(lambda: manager.notified("resolved"))[0]["annotations"]["outcome"].startswith("Lost")


def test_a_url_that_is_no_alertmanagers_is_refused(tmp_path):
    site = random_site(tmp_path / "site", "strip", 30, rounds=4)
    done = oddspan("up", site.folder, "--data", tmp_path / "data", "--alertmanager", "localhost:9093")
    assert_refused(done, "is not an Alertmanager's URL")


def test_the_example_routes_send_damage_to_the_pager():
    def receiver_of(*labels):
        command = ["amtool", "config", "routes", "test", f"--config.file={DEPLOY}/alertmanager.yml", *labels]
        return subprocess.check_output(command, text=True).strip()

    assert receiver_of("alertname=OddspanAlarm", "kind=outlier") == "pager"
    assert receiver_of("alertname=OddspanAlarm", "kind=low_battery") == "mail"
    assert receiver_of("alertname=OddspanNotSaving", "station=a") == "pager"
    assert receiver_of("alertname=OddspanDiskFilling", "station=a") == "pager"


def test_every_query_of_the_grafana_dashboard_finds_data_in_prometheus(processes, tmp_path):
    with served(dashboard.small_site(tmp_path), tmp_path, 2) as cluster:
        dashboard.report_health(cluster)
        cluster.save(outliers=[3], times=3)
        job = {"job_name": "bridge", "static_configs": [{"targets": [url[7:] for url in cluster.urls]}]}
        (tmp_path / "p.yml").write_text(
            json.dumps({"global": {"scrape_interval": "1s"}, "scrape_configs": [job]})
        )
        address = processes.enter_context(Ports()).prefer("127.0.0.1")
        files = f"--config.file={tmp_path}/p.yml", f"--storage.tsdb.path={tmp_path}/series"
        processes.spawn(["prometheus", *files, f"--web.listen-address={address}"])

        def series(panel):
            query = panel["targets"][0]["expr"].replace("$job", "bridge").replace("$channel", "strain")
            with suppress(httpx.TransportError):
                answer = http.get(f"http://{address}/api/v1/query", params={"query": query})
                assert answer.status_code in (200, 503), answer.text
                return answer.is_success and [
                    (each["metric"], each["value"][1]) for each in answer.json()["data"]["result"]
                ]

        panels = json.loads((DEPLOY / "grafana.json").read_text())["panels"]
        found = {panel["title"]: until(lambda panel=panel: series(panel)) for panel in panels}
    assert found["Open alarms"] == [
        ({"state": "new", "kind": "outlier", "channel": "strain", "severity": "6"}, "1")
    ]
    assert found["Watched values in $channel"] == [({"sensor": "S3", "unit": "microstrain"}, "402.6")]
