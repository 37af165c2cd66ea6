"""A drift alarm at running stations: how it is served, paged, acted on and reported."""

import msgspec
import pytest
from msgspec.structs import replace

import oddspan
from harness.creeping import FIRST_DAY, creeping_site, live, sound_months
from harness.processes import oddspan as command
from harness.web.fake import FakeBackend, decide, served
from harness.web.helpers import answered, eventually, http
from harness.web.receiver import changes, receiving
from harness.web.reports import words
from oddspan.alarms.drifts import DAY_MS, DriftCheck, StoredDrift
from oddspan.alarms.findings import Started
from oddspan.api.models import Alarm
from oddspan.history import old_alarms, snapshot
from oddspan.history.index import AlarmIndex
from oddspan.paging.alerts import alert_of

SENSORS = 8
MONTHS = sound_months(0, SENSORS, 160)
MONTHS.values[6 * 50 :, [2, 4]] -= 20, 30
MONTHS.values[6 * 120 :, 2] -= 20


@pytest.fixture
def cluster(tmp_path):
    """S2 and S4 stepped on day 50, which is 20 February."""
    with served(creeping_site(tmp_path, SENSORS), tmp_path, stations=2) as cluster:
        live(cluster, MONTHS, range(55))
        live(cluster, MONTHS, range(55, 60))
        yield cluster


def listed(cluster, station=0):
    return answered(f"{cluster.urls[station]}/api/alarms")["alarms"]


def act(cluster, verb, **more):
    body = {"alarms": [listed(cluster)[0]["id"]], "operator": "day shift", **more}
    http.post(f"{cluster.urls[0]}/api/alarms/{verb}", json=body).raise_for_status()


def test_sensors_that_rise_on_one_day_share_an_alarm_that_every_station_serves(cluster):
    (alarm,) = listed(cluster)
    assert listed(cluster, 1) == [alarm]
    assert (alarm["kind"], alarm["state"], alarm["channel"]) == ("drift", "new", "strain")
    assert (alarm["raised"], alarm["sensors"]["names"]) == ("2027-02-27T00:00:00Z", ["S2", "S4"])
    assert [(each["sensor"], each["day"], each["allowed"]) for each in alarm["drifts"]] == [
        ("S4", "2027-02-26", 8),
        ("S2", "2027-02-26", 8),
    ]
    assert [each["value"] - each["expected"] for each in alarm["drifts"]] == pytest.approx([-30, -20], abs=2)
    alert = alert_of(msgspec.convert(alarm, Alarm), {}, "")
    assert alert.annotations["summary"] == "S2, S4 are drifting"
    assert alert.annotations["description"].startswith("S4 read ")


def test_a_drift_alarm_holds_through_actions_and_restarts_and_rises_no_second_time(cluster):
    act(cluster, "acknowledge")
    act(cluster, "shelve", seconds=3600)
    assert listed(cluster)[0]["state"] == "shelved"
    cluster.stop_all()
    (cluster.options[0].folder / snapshot.FILE).unlink(missing_ok=True)
    cluster.start(0)
    live(cluster, MONTHS, range(60, 140))
    assert [(each["state"], each["resettable"], each["back"]) for each in listed(cluster)] == [
        ("standing", True, "not back")
    ]
    events = oddspan.Results(cluster.urls[0]).events()
    assert [each.change for each in events] == ["raised", "acknowledged", "shelved", "unshelved"]


@pytest.mark.parametrize("step", [10, 50], ids=["as it comes", "in one backlog"])
def test_an_acknowledged_drift_pages_each_time_that_it_has_doubled(tmp_path, step):
    months = sound_months(0, SENSORS, 90)
    for day, fall in (32, 12), (45, 6), (55, 12), (70, 50):
        months.values[6 * day :, 2] -= fall
    with receiving() as hook, served(creeping_site(tmp_path, SENSORS), tmp_path, webhook=hook.url) as cluster:
        live(cluster, months, range(40))
        act(cluster, "acknowledge")
        for first in range(40, 90, step):
            live(cluster, months, range(first, first + step))

        def pages():
            own = (each for delivery in hook.accepted for each in delivery["changes"])
            return [(each["time"][:10], each["severity"]) for each in own if each["change"] == "raised"]

        eventually(lambda: len(pages()) >= 3)
        assert pages() == [("2027-02-09", 1), ("2027-03-04", 2), ("2027-03-19", 3)]
        ((drift,),) = (each["drifts"] for each in listed(cluster) if each["state"] == "new")
        assert drift["value"] - drift["expected"] == pytest.approx(-80, abs=3)


def test_an_acknowledged_drift_rises_once_more_after_a_restore(cluster):
    act(cluster, "acknowledge")
    cluster.save_note(
        msgspec.msgpack.encode(Started("a", None, True, (cluster.tip.rounds, cluster.tip.notes)))
    )
    live(cluster, MONTHS, range(60, 70))
    events = oddspan.Results(cluster.urls[0]).events()
    assert [each.change for each in events] == ["raised", "acknowledged", "raised"]
    assert [each["state"] for each in listed(cluster)] == ["new"]


def test_a_reset_starts_the_past_afresh_so_that_only_further_damage_rises(cluster):
    (first,) = listed(cluster)
    assert "Not back, and left active: 1" in command("reset", cluster.urls[0], "--all", "--yes").stdout
    assert "Reset 1 of 1" in command("reset", cluster.urls[0], first["id"], "--yes").stdout
    live(cluster, MONTHS, range(60, 120))
    assert listed(cluster) == []
    live(cluster, MONTHS, range(120, 160))
    (second,) = listed(cluster)
    assert (second["sensors"]["names"], second["raised"]) == (["S2"], "2027-05-08T00:00:00Z")


def test_the_checks_still_know_of_a_reset_once_old_alarms_have_left_memory(cluster, tmp_path, monkeypatch):
    act(cluster, "reset", round=cluster.tip.rounds - 1)
    live(cluster, MONTHS, range(60, 62))
    for name, value in ("FILE_EVENTS", 1), ("KEPT_ROUNDS", 0), ("_FILING_ROUNDS", 0):
        monkeypatch.setattr(old_alarms, name, value)
    index = AlarmIndex(None, lambda: cluster.history)
    index.histories.folder = tmp_path / "old"
    index.read_through(FakeBackend(cluster), cluster.tip.rounds, cluster.tip.notes)
    assert [each.state for each in index.drift_alarms()] == ["closed"]


def test_a_check_that_has_missed_an_active_alarm_raises_no_second_one(cluster):
    last = cluster.notes_of(DriftCheck)[-1]
    cluster.save_note(msgspec.msgpack.encode(last))
    assert last.drifts and len(listed(cluster)) == 1


def test_the_webhook_gets_a_drift_alarm(tmp_path):
    site = creeping_site(tmp_path, SENSORS)
    with receiving() as hook, served(site, tmp_path, webhook=hook.url) as cluster:
        live(cluster, MONTHS, range(60))
        assert eventually(lambda: changes(hook.accepted)) == [("raised", "drift-0", 0, False)]


def test_the_report_and_the_export_show_each_drift(cluster):
    text = words(cluster.urls[0])
    assert "The gravest is 2 sensors drifting" in text
    assert "Each day’s distance from its past, in µε" in text
    assert "strain by 8 µε for 7 days, tension by 2% for 4 days" in text
    assert "cannot alarm" not in text
    for each in listed(cluster)[0]["drifts"]:
        assert f"{each['sensor']} {each['value']:g} µε {each['expected']:g} ±8" in text
    (row,) = oddspan.Results(cluster.urls[0]).frame("alarms").to_dicts()
    assert (row["kind"], row["sensors"], row["furthest"], row["threshold"]) == ("drift", 2, "S4", 8)


def test_a_report_of_a_drift_alarms_day_tells_of_it_though_its_check_came_later(tmp_path):
    with served(creeping_site(tmp_path, SENSORS), tmp_path) as cluster:
        for days in range(55), range(55, 57), range(57, 60):
            cluster.save(
                replace(decide(cluster.site, cluster.tip.rounds), time_ms=(FIRST_DAY + days.stop) * DAY_MS)
            )
        live(cluster, MONTHS, range(61))
        assert listed(cluster)[0]["raised"] == "2027-02-27T00:00:00Z"
        text = words(cluster.urls[0], "2027-02-25", "2027-02-28")
    assert "There was no alarm in this period" not in text


def test_a_report_between_a_drift_alarms_date_and_its_check_has_it_as_active(tmp_path):
    with served(creeping_site(tmp_path, SENSORS), tmp_path) as cluster:
        for day in range(55, 70):
            cluster.save(
                replace(decide(cluster.site, cluster.tip.rounds), time_ms=(FIRST_DAY + day) * DAY_MS)
            )
        live(cluster, MONTHS, range(71))
        assert listed(cluster)[0]["raised"] == "2027-02-27T00:00:00Z"
        assert "There was no alarm in this period" in words(cluster.urls[0], "2027-02-25", "2027-02-26")
        text = words(cluster.urls[0], "2027-03-02", "2027-03-05")
    assert "2 sensors drifting" in text and "There was no alarm" not in text


def test_a_past_report_does_not_call_a_drift_shelved_that_was_shelved_only_afterwards(tmp_path):
    """The check that finds it doubled within the period comes after the shelving."""
    with served(creeping_site(tmp_path, SENSORS), tmp_path) as cluster:
        for day in 55, 60, 70, 80:
            cluster.save(
                replace(decide(cluster.site, cluster.tip.rounds), time_ms=(FIRST_DAY + day) * DAY_MS)
            )
        drift = StoredDrift(2, 0, FIRST_DAY + 56, 630, 600, 10, None, 0)
        cluster.save_note(msgspec.msgpack.encode(DriftCheck(0, FIRST_DAY + 57, 0, [drift])))
        act(cluster, "shelve", seconds=3600)
        doubled = drift._replace(day=FIRST_DAY + 58, value=700)
        cluster.save_note(msgspec.msgpack.encode(DriftCheck(0, FIRST_DAY + 59, 0, [doubled])))
        last = [*oddspan.Results(cluster.urls[0]).events()][-1]
        assert (last.change, last.shelved, last.time) == ("raised", True, "2027-03-01T00:00:00Z")
        then, now = (words(cluster.urls[0], "2027-02-25", end) for end in ("2027-03-03", None))
    assert "Still active , not acknowledged" in then and "1 shelved" not in then
    assert "1 shelved" in now


def test_a_shared_alarm_is_reset_by_naming_all_its_sensors_and_fewer_are_told_its_id(cluster):
    (alarm,) = listed(cluster)
    refused = command("reset", cluster.urls[0], "S4", "--yes")
    assert (refused.returncode, f"the alarm {alarm['id']} of S4 has 2 sensors" in refused.stderr) == (2, True)
    assert "Reset 1 of 1" in command("reset", cluster.urls[0], "S4", "S2", "--yes").stdout
    assert listed(cluster) == []


def test_resetting_all_unknown_alarms_leaves_a_drift_alarm_active(cluster):
    command("reset", cluster.urls[0], "--all", "--unknown", "--yes")
    assert len(listed(cluster)) == 1
