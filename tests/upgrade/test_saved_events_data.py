"""A data folder and a backup of 36f3acb1, with saved events, late verdicts and users, open whole.

The archive holds a fed site, the folder of an `oddspan up` that saved 2,906 rounds and so one checkpoint, and
a backup. It also has what that release read from the backup (`served.json`, with the last 100 rounds),
answered (`answers.json`, with two users' tokens) and posted (`deliveries.json`). Its keys, its logs, its
feed's folder and its webhook's URL were taken out.

Before the checkpoint, H1 was acknowledged, H2 shelved, H3 mended and H4 reset. T1 is beyond `high`, in an
acknowledged alarm with T2, which is back. L1 is at its rail, in a shelved alarm with L2, which passed
`high_high` once. H15 and H16 have no readings, H7 is pinned, and works are planned on H15. After the
checkpoint, H5 was acknowledged, and late verdicts raised the alarm of H9. The last two rounds list H6.
"""

import json

import msgspec
import pytest

import oddspan
from harness.processes import Processes, until
from harness.upgrade.archives import holds, unpack
from harness.upgrade.played_on import played_on
from harness.web.helpers import http
from oddspan.api.models import Change
from oddspan.log.reader import StoreReader
from oddspan.report.page import report
from oddspan.site.load import load_site


@pytest.fixture
def served(tmp_path):
    return json.loads((unpack("36f3acb1.tar.xz", tmp_path) / "served.json").read_text())


@pytest.mark.parametrize("indexed", [True, False])
@pytest.mark.parametrize("copy", ["data/b", "backup"])
def test_all_that_36f3acb1_saved_is_read_with_no_station_running(served, tmp_path, copy, indexed):
    if not indexed:
        (tmp_path / copy / "derived.sqlite").unlink()
    results = oddspan.Results(tmp_path / copy)
    for name, old in served.items():
        read = json.loads(msgspec.json.encode(list(getattr(results, name)())))
        assert old and holds(read[-100:] if name == "rounds" else read, old), name
    assert "Slack hanger" in report(results)


def test_a_cluster_carries_on_with_the_alarms_shelves_and_users_of_36f3acb1(served, tmp_path):
    site, old = load_site(tmp_path / "site", need_readings=False), (tmp_path / "answers.json").read_text()
    old = json.loads(old)
    (tmp_path / "logger").mkdir()
    with Processes(tmp_path) as processes:
        url = processes.up(site, tmp_path / "data", "--feed", tmp_path / "logger")[1]["c"]["url"]

        def asked(path):
            return until(lambda: (answer := http.get(f"{url}/api/{path}")).is_success and answer).json()

        def acknowledged(user):
            headers = {"Authorization": f"Bearer {old['tokens'][user]}"}
            body = {"alarms": ["outlier-8-2900"]}
            return http.post(f"{url}/api/alarms/acknowledge", json=body, headers=headers).status_code

        until(lambda: processes.status(url).get("saving"))
        assert holds(asked("alarms")["alarms"], old["alarms"]["alarms"])
        assert holds(asked("events?limit=1000"), served["events"])
        assert holds(asked("late"), served["late"])
        assert [each["place"]["name"] for each in asked("watched") if each["pin"]] == ["H7"]
        assert "Painting" in json.dumps(asked("works"))
        assert (acknowledged("Contractor"), acknowledged("Night shift")) == (401, 200)


def test_the_alarms_shelves_and_counts_of_36f3acb1_go_on_under_todays_rules(served, tmp_path):
    """All stays as it was, but L2 is struck again."""
    assert StoreReader(tmp_path / "backup").head()[1].saved.rounds == 2906
    rises, states = played_on(tmp_path, "L2", len(served["events"]))
    assert rises == [(2906, "H6", "new"), (2906, "L2", "new")]
    assert all(states[each["id"]] == each["state"] for each in served["alarms"])


def test_a_delivery_that_is_repeated_across_the_upgrade_says_all_that_it_said(served, tmp_path):
    deliveries = json.loads((tmp_path / "deliveries.json").read_text())
    posted = next(each for each in deliveries if each["saved"])["changes"][0]
    events = json.loads(msgspec.json.encode(list(oddspan.Results(tmp_path / "backup").events())))
    event = next(each for each in events if holds(each, posted))
    repeated = json.loads(msgspec.json.encode(msgspec.convert(event, Change)))
    assert holds(repeated, posted)
