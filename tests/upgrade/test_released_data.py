"""A data folder that the released version made opens whole, and a cluster carries on from it.

The archive holds a site of 12 sensors, the folder of an `oddspan up` that played 40 of its rounds with a
webhook, and what was served and posted then (`served.json`). Only its keys and logs were taken out.

S1 was acknowledged twice, and got much worse in round 30. S2 was shelved. S3 returned unacknowledged and rose
again. S4 was far out in two rounds of three, then in all, and was acknowledged. S5 was acknowledged and
shelved, and cleared. S6 had no reading for a while, which was acknowledged.
"""

import json

import msgspec
import pytest

import oddspan
from harness.processes import Processes, assert_exact, until
from harness.upgrade.archives import holds, unpack
from harness.web.helpers import answered, small_site
from harness.web.receiver import changes, handled, receiving
from oddspan.errors import UserError
from oddspan.log.tools import backup
from oddspan.report.page import report
from oddspan.site.load import load_site


@pytest.fixture
def served(tmp_path):
    return json.loads((unpack("06183f1.tar.xz", tmp_path) / "served.json").read_text())


@pytest.mark.parametrize("copy", ["the store", "a backup"])
def test_a_released_logs_rounds_alarms_and_actions_are_read_with_no_station_running(served, tmp_path, copy):
    results = oddspan.Results(f"{tmp_path}/data/b")
    if copy == "a backup":
        backup(tmp_path / "data/b", tmp_path / "backup")
        with pytest.raises(UserError, match="--site"):
            oddspan.Results(tmp_path / "backup")
        with pytest.raises(UserError, match="another site"):
            oddspan.Results(tmp_path / "backup", site=small_site(tmp_path / "other").folder)
        results = oddspan.Results(tmp_path / "backup", site=f"{tmp_path}/site")
    assert [each.digest for each in results.rounds()] == served["digests"]
    posted = [change for delivery in served["deliveries"] for change in delivery["changes"]]
    assert holds(json.loads(msgspec.json.encode(list(results.events()))), posted)
    assert len(list(results.values("S1"))) == 40
    assert "<q>Tightened it</q>" in report(results)
    alarms = {alarm.id: alarm for alarm in results.alarms()}
    # That version lost the shelf from its list.
    states = {alarm["id"]: alarm["state"] for alarm in served["alarms"]} | {"outlier-5-2": "shelved"}
    assert {name: alarm.state for name, alarm in alarms.items()} == states
    assert [action.comment for action in alarms["outlier-1-2"].actions] == ["Loose gauge", "Tightened it"]


def test_a_cluster_carries_on_and_its_receiver_gets_only_what_is_new(served, tmp_path):
    site, old = load_site(tmp_path / "site"), {alarm["id"]: alarm for alarm in served["alarms"]}
    with receiving() as hook, Processes(tmp_path) as processes:
        _, cluster = processes.up(site, tmp_path / "data", "--speed", 60, "--webhook", hook.url)
        url = cluster["c"]["url"]
        until(lambda: "outlier-1-2" in (change[1] for change in changes(hook.accepted)))
        rounds = processes.rounds(url, at_least=hook.accepted[-1]["changes"][0]["round"] + 1)
        listed = {alarm["id"]: alarm for alarm in answered(f"{url}/api/alarms")["alarms"]}
        (closed,) = (
            a for a in answered(f"{url}/api/sensor", name="S6")["alarms"] if a["kind"] == "no_reading"
        )
    assert [each["digest"] for each in rounds[:40]] == served["digests"]
    assert_exact(site, rounds)
    for name in ("outlier-2-2", "outlier-3-22", "outlier-4-14"):
        assert holds(listed[name], old[name])
    assert closed["acknowledged"]["comment"] == "Cable off"
    # What got worse under the old rules is told now.
    assert (listed["outlier-1-2"]["state"], len(listed["outlier-1-2"]["actions"])) == ("new", 2)
    saved = [delivery for delivery in hook.accepted if delivery["saved"]]
    assert list(handled(saved, served["deliveries"][-1]["sequence"])) == list(handled(saved))
    assert all(round >= 40 for _, _, round, _ in changes(saved))
