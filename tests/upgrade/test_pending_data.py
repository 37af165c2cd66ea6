"""A data folder and a backup of 91df9bd, with decisions of version 5, open whole, and a cluster carries on.

The archive holds a site of 15 hangers and 30 deck gauges, the folder of an `oddspan up` that saved 65 of its
rounds, a backup, and a `run`. It also has what that release read from the backup (`served.json`), answered
(`answers.json`) and posted (`deliveries.json`). Its keys, its logs and its webhook's URL were taken out.

S1 was acknowledged, and its shelf ran out. S2 is shelved. S3 has slid into the deck's readings. S4 has
returned. S5 was acknowledged and raised again. S6 was reset and has closed, and S7 closed by itself. S8 was
reset, and has not cleared yet. S30 has no readings, S20 is pinned, works are active on S40 and were ended on
S41, and the threshold was revised. Station b was then left alone. It has 34 pending rounds or more, in which
S10 breaks, and has posted that alarm ahead.
"""

import json

import msgspec
import pytest

import oddspan
from harness.processes import Processes, assert_exact, until
from harness.upgrade.archives import holds, unpack
from harness.web.helpers import answered
from harness.web.receiver import changes, handled, receiving
from oddspan.report.page import report
from oddspan.site.load import load_site


@pytest.fixture
def served(tmp_path):
    return json.loads((unpack("91df9bd.tar.xz", tmp_path) / "served.json").read_text())


@pytest.mark.parametrize("copy", ["data/b", "backup"])
def test_all_that_91df9bd_saved_is_read_with_no_station_running(served, tmp_path, copy):
    results = oddspan.Results(tmp_path / copy)
    for name, old in served.items():
        assert holds(json.loads(msgspec.json.encode(list(getattr(results, name)()))), old), name
    assert "Slack hanger" in report(results)


def test_the_results_of_a_run_of_91df9bd_are_read_and_reported(served, tmp_path):
    results = oddspan.Results(tmp_path / "results")
    for name in served:
        written = (tmp_path / "results" / f"{name.removeprefix('round_')}.jsonl").read_bytes().splitlines()
        read = json.loads(msgspec.json.encode(list(getattr(results, name)())))
        assert written and holds(read, [json.loads(line) for line in written]), name
    assert "S3" in report(results)


def test_a_cluster_saves_the_pending_rounds_of_91df9bd_and_posts_only_what_is_new(served, tmp_path):
    site, old = load_site(tmp_path / "site"), json.loads((tmp_path / "answers.json").read_text())
    posted = [each for each in json.loads((tmp_path / "deliveries.json").read_text()) if each["saved"]]
    with receiving() as hook, Processes(tmp_path) as processes:
        url = processes.up(site, tmp_path / "data", "--speed", 60, "--webhook", hook.url)[1]["c"]["url"]
        rounds = processes.rounds(url, at_least=110)
        until(lambda: ("raised", "outlier-10-76", 76, False) in changes(hook.accepted))
        alarms = {alarm["id"]: alarm for alarm in answered(f"{url}/api/alarms")["alarms"]}
        events, watched, works = (answered(f"{url}/api/{name}") for name in ("events", "watched", "works"))
    assert holds(rounds[:65], served["rounds"])
    assert holds([each["channels"] for each in rounds[65:99]], [each["channels"] for each in old["pending"]])
    assert_exact(site, rounds, revision=1)
    assert holds(events[: len(served["events"])], served["events"])
    not_reset = [each for each in served["alarms"] if each["id"] != "outlier-8-26"]
    for each in not_reset:
        assert holds(alarms[each["id"]], {key: each[key] for key in ("state", "actions", "shelved")})
    assert [each["place"]["name"] for each in watched if each["pin"]] == ["S20"]
    assert holds(works, old["works"])
    saved = [delivery for delivery in hook.accepted if delivery["saved"]]
    assert list(handled(saved, posted[-1]["sequence"])) == list(handled(saved))
    assert all(round >= 65 for _, _, round, _ in changes(saved))
