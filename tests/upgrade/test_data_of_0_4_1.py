"""The data folders, the backup and the feed's spool of 1ce651b1 open whole.

`1ce651b1.tar.xz` holds a fed site, the stations' folders after 2,912 rounds and so one checkpoint, and a
backup. It also has what that release read from the backup (`served.json`, with the last 100 rounds), answered
(`answers.json`, with two users' tokens) and posted (`deliveries.json`). Before the checkpoint, H1 was
acknowledged, H2 shelved, H3 mended and H4 reset. H8 rose again when it grew, and H10 after a spike in the
round of its rise; both are acknowledged. T1 is beyond `high`, in an acknowledged alarm with T2, which is
back. L1 is beyond `high`, in a shelved alarm with L2, which passed `high_high` once. H15 and H16 have no
readings, H7 is pinned, works are under way on H15, and others are planned on H14. After the checkpoint, H5
was acknowledged, and late verdicts raised the alarm of H9. The last two rounds list H6.

`1ce651b1.feed.tar.xz` holds eight hangers that a file and a topic fed. A restore has lost the revision in
`revised/`, which gave H2 a zero of 7, so H2's readings wait. `served.json` numbers the records: those from
`before` the backup; those whose rounds were `lost`, and judged again; those since it was `restored`; a line
and a message that are `held` for dates with two meanings; the one with a held message of the `stranger` H9;
those with `unsaved` verdicts; and those that came when the feed was `alone`. The file is gone.

`1ce651b1.mesh.tar.xz` holds a mesh of 40 sensors that was stopped after 150 of its 400 rounds.

Keys, logs and the webhook's URL were taken out of all three.
"""

import json
import re

import msgspec
import pytest

import oddspan
from harness import processes as commands
from harness.feeds import Fed, Logger
from harness.known import known_issue, symptom
from harness.processes import assert_exact, until
from harness.upgrade.archives import holds, unpack
from harness.upgrade.played_on import played_on
from harness.web.helpers import http
from oddspan.api.models import Change
from oddspan.report.page import report
from oddspan.site.load import load_site


def served_by(archive, folder):
    return json.loads((unpack(archive, folder) / "served.json").read_text())


@pytest.mark.parametrize("indexed", [True, False])
@pytest.mark.parametrize("copy", ["data/b", "backup"])
def test_all_that_1ce651b1_saved_is_read_with_no_station_running(tmp_path, copy, indexed):
    served = served_by("1ce651b1.tar.xz", tmp_path)
    if not indexed:
        (tmp_path / copy / "derived.sqlite").unlink()
    results = oddspan.Results(tmp_path / copy)
    for name, old in served.items():
        read = json.loads(msgspec.json.encode(list(getattr(results, name)())))
        assert old and holds(read[-100:] if name == "rounds" else read, old), name
    assert "Slack hanger" in report(results)


def test_a_cluster_carries_on_with_the_alarms_and_users_of_1ce651b1(processes, tmp_path):
    """Whether the shelves still last depends on today's date, so the test below has those."""
    served, site = served_by("1ce651b1.tar.xz", tmp_path), load_site(tmp_path / "site", need_readings=False)
    old = json.loads((tmp_path / "answers.json").read_text())
    (tmp_path / "logger").mkdir()
    url = processes.up(site, tmp_path / "data", "--feed", tmp_path / "logger")[1]["c"]["url"]

    def asked(path):
        return until(lambda: (answer := http.get(f"{url}/api/{path}")).is_success and answer).json()

    def acknowledged(user):
        headers = {"Authorization": f"Bearer {old['tokens'][user]}"}
        body = {"alarms": ["outlier-8-2905"]}
        return http.post(f"{url}/api/alarms/acknowledge", json=body, headers=headers).status_code

    until(lambda: processes.status(url).get("saving"))
    alarms = {each["id"]: each for each in asked("alarms")["alarms"]}
    assert alarms.keys() == {each["id"] for each in old["alarms"]["alarms"]}
    assert all(holds(alarms[each["id"]], each) for each in old["alarms"]["alarms"] if not each["shelved"])
    assert holds(asked(f"events?limit={len(served['events'])}"), served["events"])
    assert holds(asked("late"), served["late"])
    assert [each["place"]["name"] for each in asked("watched") if each["pin"]] == ["H7"]
    assert sorted(each["planned"]["comment"] for each in asked("works")) == ["Inspection", "Painting"]
    assert (acknowledged("Contractor"), acknowledged("Night shift")) == (401, 200)


def test_the_upgrade_from_1ce651b1_pages_no_unchanged_damage_and_keeps_its_shelves_and_counts(tmp_path):
    """All stays as it was, but L2 is struck again."""
    served = served_by("1ce651b1.tar.xz", tmp_path)
    rises, states = played_on(tmp_path, "L2", len(served["events"]))
    assert rises == [(2912, "H6", "new"), (2912, "L2", "new")]
    assert all(states[each["id"]] == each["state"] for each in served["alarms"])


def test_a_feed_of_1ce651b1_goes_on_with_its_unsaved_held_and_waiting_records(processes, tmp_path):
    served = served_by("1ce651b1.feed.tar.xz", tmp_path)
    site, records = load_site(tmp_path / "site", live=True), served["records"]
    logger = Logger(site, served["start_s"])
    (tmp_path / "logger").mkdir()
    fed = Fed(processes, site, "--feed", tmp_path / "logger")
    until(lambda: "H2" in (fed.status.get("warning") or ""))
    revised = tmp_path / "revised"
    assert commands.oddspan("revise", revised, "--to", fed.url, "--yes").returncode == 0
    (held,) = re.findall(r"(\w+)  sensors: H2\n", commands.oddspan("held", fed.data).stdout)
    assert commands.oddspan("held", fed.data, "--release", held).returncode == 0
    with (revised / "site.toml").open("a") as settings:
        settings.write('[readings]\ndate_order = "dmy"\n')
    with (revised / "sensors.csv").open("a") as roster:
        roster.write("H9,strain,9,0,0,0\n")
    assert commands.oddspan("revise", revised, "--to", fed.url, "--yes").returncode == 0

    wanted = {(records["stranger"][0], "H9", 605)} | {
        (record, name, value - 7 * (name == "H2" and record not in records["before"]))
        for own in records.values()
        for record in own
        for name, value in zip(logger.names, logger.values(record), strict=True)
    }

    def judged():
        verdicts = fed.get("values", limit=1000) + fed.get("late/values", limit=1000)
        numbers = {logger.stamp(record).replace("+00:00", "Z"): record for record, _, _ in wanted}
        return {
            (numbers[each["time"]], name, value)
            for each in verdicts
            for channel in each["channels"].values()
            for name, value in zip(channel["sensors"], channel["values"], strict=True)
        }

    assert until(lambda: (found := judged()) >= wanted and found) == wanted
    assert holds(fed.get("rounds", limit=len(served["rounds"])), served["rounds"])


def test_a_mesh_of_1ce651b1_plays_on_from_where_it_stopped(processes, tmp_path):
    served, site = served_by("1ce651b1.mesh.tar.xz", tmp_path), load_site(tmp_path / "site")
    old = served["rounds"]
    url = processes.up(site, tmp_path / "data", "--speed", 30)[1]["c"]["url"]
    until(lambda: [each["status"] for each in processes.rounds(url)[len(old) :]].count("complete") >= 10)
    rounds = processes.rounds(url)
    assert holds(rounds[: len(old)], old)
    assert_exact(site, rounds)
    events = until(lambda: (answer := http.get(f"{url}/api/events")).is_success and answer).json()
    assert holds(events[: len(served["events"])], served["events"])


@known_issue("a delivery's key is the hash of its body, which has gained fields")
def test_a_delivery_that_is_repeated_across_the_upgrade_from_1ce651b1_has_the_same_body(tmp_path):
    served_by("1ce651b1.tar.xz", tmp_path)
    deliveries = json.loads((tmp_path / "deliveries.json").read_text())
    posted = next(each for each in deliveries if each["saved"])["changes"][0]
    events = json.loads(msgspec.json.encode(list(oddspan.Results(tmp_path / "backup").events())))
    event = next(each for each in events if holds(each, posted))
    repeated = json.loads(msgspec.json.encode(msgspec.convert(event, Change)))
    with symptom():
        assert repeated == posted
