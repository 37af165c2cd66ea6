"""A site that cannot alarm looks like a sound one, so everything that shows it must say so."""

import re

import numpy as np
import pytest

from harness.sites import random_site, write_site
from harness.web.fake import served
from harness.web.helpers import get, http, small_site, without
from oddspan.cli import cluster, sites
from oddspan.errors import UserError
from oddspan.launch.up import UpOptions, serving
from oddspan.site.alarming import Criteria, cannot_alarm, cannot_alarm_under

RANKS_ONLY = {"strain": {"k": 2, "top": 3}}
WARNING = "this site (channel strain) cannot alarm on any reading: site.toml sets no threshold and no limit"


@pytest.mark.parametrize(
    ("query", "sensors", "obstacle"),
    [
        ({"k": 2, "threshold": 5}, 8, None),
        ({"k": 2, "top": 3}, 8, "no threshold and no limit"),
        ({"k": 2, "threshold": 5}, 2, "too few sensors for k = 2"),
        ({"k": 2, "threshold": 5, "high": 900}, 2, None),
        ({"k": 2, "top": 3, "low_low": -900}, 8, None),
    ],
)
def test_a_channel_needs_a_limit_or_a_threshold_and_over_k_sensors(
    tmp_path, capsys, query, sensors, obstacle
):
    sites.check(random_site(tmp_path, "star", sensors, channels={"strain": query}).folder, quick=True)
    warnings = [line for line in capsys.readouterr().out.splitlines() if "cannot alarm" in line]
    assert [obstacle in line for line in warnings] == ([True] if obstacle else [])


def test_a_warning_names_only_the_channels_and_revisions_that_it_holds_for():
    able, unable, empty = (
        Criteria(name, n, 2, name == "a", False) for name, n in (("a", 9), ("b", 9), ("c", 0))
    )
    assert cannot_alarm([able, empty]) == []
    (warning,) = cannot_alarm_under({0: [able], 1: [able, unable]})
    assert warning.startswith("under revision 1, channel b cannot alarm")


def test_an_import_into_a_new_folder_warns_and_names_the_cure(tmp_path, capsys):
    rows = "".join(f'"2027-03-02 08:3{minute}:00",{minute},1,2,3,4\n' for minute in range(4))
    head = '"TOA5","Pier","CR6"\n"TIMESTAMP","RECORD","A","B","C","D"\n"TS","RN"' + ',"strain"' * 4
    (tmp_path / "pier.dat").write_text(head + '\n"",""' + ',"Smp"' * 4 + "\n" + rows)
    sites.import_toa5(tmp_path / "site", [tmp_path / "pier.dat"])
    said = capsys.readouterr().out
    assert WARNING in said and "oddspan tune" in said


def test_run_ends_with_the_warning_and_up_begins_with_it(tmp_path, capsys, monkeypatch):
    monkeypatch.setattr(cluster, "_stop_on_signals", lambda: None)
    site, told = random_site(tmp_path / "site", "star", 8, rounds=3, channels=RANKS_ONLY), []
    cluster.run(site.folder, tmp_path / "out")
    assert WARNING in capsys.readouterr().out

    def tell(line):
        told.append(line)
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt), serving(site, tmp_path / "data", UpOptions(), tell):
        pass
    assert told == [f"Warning: {WARNING}"]


def test_the_status_and_the_metrics_follow_the_latest_revision(tmp_path):
    with served(small_site(tmp_path), tmp_path) as stations:
        (url,) = stations.urls
        assert get(f"{url}/api/status")["cannot_alarm"] == []
        stations.edit(**without(*(f"S{number}" for number in range(7, 40, 2))))
        (warning,) = get(f"{url}/api/status")["cannot_alarm"]
        assert warning.startswith("channel vibration cannot alarm on any reading: there are too few sensors")
        assert 'oddspan_can_alarm{channel="vibration"} 0.0' in http.get(f"{url}/metrics").text


@pytest.mark.parametrize("dead_links", [[], [(0, 9, 1.0)]])
def test_check_fails_on_a_gateway_that_hears_no_sensor(tmp_path, dead_links):
    site = write_site(
        tmp_path, np.zeros((2, 8)), [*((sensor, 8) for sensor in range(8)), *dead_links], gateways=2
    )
    with pytest.raises(UserError, match="gateway G1 has no link"):
        sites.check(site.folder, quick=True)


def test_check_predicts_nothing_for_wired_sensors(pytestconfig, capsys):
    sites.check(pytestconfig.rootpath / "examples/wired/site")
    said = capsys.readouterr().out
    assert "No trial is played for Logger" in said and "batter" not in said and "covered" not in said


@pytest.mark.parametrize(
    ("query", "words"),
    [
        ({"high_high": 2000}, ["on any reading", "by high_high"]),
        ({"low": -2500, "high": 1999}, ["by low"]),
        ({"threshold": 5, "high_high": 2500}, ["by high_high"]),
        ({"low": -1999}, []),
    ],
)
def test_a_limit_that_lies_outside_the_range_cannot_alarm(tmp_path, capsys, query, words):
    channels = {"strain": {"k": 2, "range": [-2000, 2000], **query}}
    sites.check(random_site(tmp_path, "star", 8, channels=channels).folder, quick=True)
    assert re.findall(r"cannot alarm ([\w ]+):", capsys.readouterr().out) == words
