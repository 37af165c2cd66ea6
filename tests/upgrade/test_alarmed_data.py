"""A data folder of aa77a72, with decisions of version 3, opens whole, and a cluster carries on from it.

The archive holds a site of 15 hangers and 30 deck gauges, the folder of an `oddspan up` that played some 66
of its rounds, and what that release read from it (`served.json`). Its keys and logs were taken out.

S1 is overloaded and acknowledged. S2 is shelved, and is mended in round 130. S3 has slid into the deck's
readings, so its alarm is hidden, and is acknowledged. S4 has returned. S5 was acknowledged and raised again.
S30 has no readings, S20 is pinned, works are active on S40, and the threshold was revised.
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
    return json.loads((unpack("aa77a72.tar.xz", tmp_path) / "served.json").read_text())


@pytest.mark.parametrize("copy", ["data/b", "backup"])
def test_all_that_aa77a72_saved_is_read_with_no_station_running(served, tmp_path, copy):
    backup(tmp_path / "data/b", tmp_path / "backup")
    results = oddspan.Results(tmp_path / copy)
    for name, old in served.items():
        assert holds(json.loads(msgspec.json.encode(list(getattr(results, name)()))), old), name
    assert "Slack hanger" in report(results)


def test_the_results_of_a_run_of_aa77a72_are_read_and_reported(served, tmp_path):
    results = oddspan.Results(tmp_path / "results")
    for name in served:
        written = (tmp_path / "results" / f"{name.removeprefix('round_')}.jsonl").read_bytes().splitlines()
        read = json.loads(msgspec.json.encode(list(getattr(results, name)())))
        assert written and holds(read, [json.loads(line) for line in written]), name
    assert "S3" in report(results)


def test_a_cluster_carries_on_with_its_alarms_actions_pins_and_works(served, tmp_path):
    site = load_site(tmp_path / "site")
    with Processes(tmp_path) as processes:
        url = processes.up(site, tmp_path / "data", "--speed", 60)[1]["c"]["url"]
        rounds = processes.rounds(url, at_least=100)
        alarms = {alarm["id"]: alarm for alarm in answered(f"{url}/api/alarms")["alarms"]}
        events, watched, works = (answered(f"{url}/api/{name}") for name in ("events", "watched", "works"))
    saved = len(served["rounds"])
    assert holds(rounds[:saved], served["rounds"])
    assert_exact(site, rounds, revision=1)
    assert holds(events[: len(served["events"])], served["events"])
    for old in served["alarms"]:
        assert holds(alarms[old["id"]]["actions"], old["actions"]), old["id"]
    assert [alarms[each]["state"] for each in ("outlier-1-5", "outlier-2-7", "outlier-3-12")] == [
        "standing",
        "shelved",
        "standing",
    ]
    assert [each["place"]["name"] for each in watched if each["pin"]] == ["S20"]
    assert "Painting" in json.dumps(works)
