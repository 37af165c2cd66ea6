"""A data folder of 5b05740, the first release with revisions, opens whole, and a cluster carries on from it.

The archive holds a site of 12 sensors whose tables are in Windows-1252, the folder of an `oddspan up` that
played 39 of its rounds, and what that release read from it (`served.json`). Its keys and logs were taken out.
S1 was acknowledged, S2 shelved, Süd 7 pinned, works were planned on S9, and the threshold was revised.
"""

import json

import msgspec
import pytest

import oddspan
from harness.processes import Processes, assert_exact
from harness.upgrade.archives import holds, unpack
from harness.web.helpers import answered
from oddspan.log.tools import backup
from oddspan.report.page import report
from oddspan.site.load import load_site


@pytest.fixture
def served(tmp_path):
    return json.loads((unpack("5b05740.tar.xz", tmp_path) / "served.json").read_text())


@pytest.mark.parametrize("copy", ["data/b", "backup"])
def test_all_that_5b05740_saved_is_read_with_no_station_running(served, tmp_path, copy):
    backup(tmp_path / "data/b", tmp_path / "backup")
    results = oddspan.Results(tmp_path / copy)
    read = {name: json.loads(msgspec.json.encode(list(getattr(results, name)()))) for name in served}
    # That release had no events for works, so the others' numbers are compared as it gave them.
    read["events"] = [each for each in read["events"] if each["kind"] != "works"]
    for name, old in served.items():
        assert holds(read[name], old), name
    assert results.frame("alarms").filter(sensor="S2")["latest_value", "uncertain"].rows() == [(500, False)]
    assert results.frame("events")["latest_value"][0] == served["events"][0]["reading"]["value"]
    assert results.frame("revisions")["operator", "ended_alarms"].rows() == [("", "")] * 2
    assert len(list(results.values("Süd 7"))) > 20
    assert "Loose gauge" in report(results)


def test_a_cluster_carries_on_once_the_site_names_its_encoding(served, tmp_path):
    with (tmp_path / "site/site.toml").open("a") as settings:
        settings.write('\n[readings]\nencoding = "windows-1252"\n')
    site = load_site(tmp_path / "site")
    with Processes(tmp_path) as processes:
        url = processes.up(site, tmp_path / "data", "--speed", 60)[1]["c"]["url"]
        rounds = processes.rounds(url, at_least=50)
        alarms = {alarm["id"]: alarm for alarm in answered(f"{url}/api/alarms")["alarms"]}
        revisions, watched = answered(f"{url}/api/revisions"), answered(f"{url}/api/watched")
    assert holds(rounds[:39], served["rounds"]) and holds(revisions[:2], served["revisions"])
    assert revisions[2]["changes"] == ["[readings] encoding: from none to windows-1252"]
    assert_exact(site, rounds, revision=2)
    assert (alarms["outlier-2-2"]["state"], alarms["outlier-1-2"]["actions"][0]["comment"]) == (
        "shelved",
        "Loose gauge",
    )
    assert [each["place"]["name"] for each in watched if each["pin"]] == ["Süd 7"]
