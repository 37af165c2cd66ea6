"""Planned works, by HTTP and by command. Round n is at 08:30 and n half minutes."""

from contextlib import closing

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from harness.known import known_issue, symptom
from harness.sites import with_cells
from harness.web.fake import START, decide, indexed, served
from harness.web.helpers import answered, get, http, small_site, with_sensor
from oddspan.cli.main import app
from oddspan.errors import UserError

GONE = 10
HOUR = {"seconds": 3600}


@pytest.fixture
def cluster(tmp_path):
    with served(small_site(tmp_path), tmp_path, stations=2) as cluster:
        cluster.save(times=2)
        yield cluster


def post(cluster, path="", station=0, key=None, **body):
    headers = {"Idempotency-Key": key} if key else {}
    return http.post(f"{cluster.urls[station]}/api/works{path}", json=body, headers=headers)


def plan(cluster, **body):
    return post(cluster, **body).raise_for_status().json()


def raised(cluster):
    """Both stations must agree."""
    first, second = (answered(f"{url}/api/events") for url in cluster.urls)
    assert first == second
    return [(e["round"], e["kind"], e["sensors"]["names"]) for e in first if e["change"] == "raised"]


def states(cluster):
    return [(each["id"], each["state"]) for each in answered(f"{cluster.urls[1]}/api/works")]


def command(*arguments):
    return CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False).stdout


def test_sensors_out_of_service_stay_listed_and_alarm_only_if_they_are_not_back_afterwards(cluster):
    plan(cluster, sensors=["S5", "S6", "S9"], start="2027-03-02T08:35Z", end="2027-03-02T10:50+02:00")
    assert states(cluster) == [(1, "planned")]
    cluster.save(times=8)
    assert states(cluster) == [(1, "active")]
    cluster.save(unreached=[(5, 8)], no_reading=[(9, 10)], times=30)
    assert get(f"{cluster.urls[0]}/api/rounds/39")["unreached"] == ["S5", "S6", "S7"]
    assert "oddspan_excused_sensors 2.0" in http.get(f"{cluster.urls[0]}/metrics").text
    cluster.save(unreached=[(6, 8)], times=GONE)
    assert raised(cluster) == [(10 + GONE - 1, "unreached", ["S7"]), (40 + GONE - 1, "unreached", ["S6"])]
    assert states(cluster) == [(1, "over")]


def test_works_neither_hide_an_outlier_nor_clear_an_older_alarm(cluster):
    cluster.save(unreached=[(5, 6)], times=GONE)
    plan(cluster, sensors=["S4", "S5"], **HOUR)
    cluster.save(outliers=[4], unreached=[(5, 6)], times=30)
    listed = answered(f"{cluster.urls[0]}/api/alarms")["alarms"]
    assert [(alarm["kind"], alarm["state"]) for alarm in listed] == [("outlier", "new"), ("unreached", "new")]


def test_a_region_holds_the_sensors_that_each_revision_has_in_it(cluster):
    works = plan(cluster, sensors=["S30"], region={"x": [-1, 2], "z": [0, 0]}, **HOUR)
    assert works["sensors"]["names"] == ["S0", "S1", "S2", "S30"]
    cluster.edit(**with_sensor("N1"))
    cluster.edit(sensors=with_cells("x", S2="77"))
    cluster.save(unreached=[(0, 4), (30, 31), (41, 42)], times=GONE)
    assert raised(cluster) == [(1 + GONE, "unreached", ["S2", "S3"])]


def test_works_go_by_the_rounds_times_across_a_standstill(cluster):
    plan(cluster, sensors=["S5"], start="2027-03-03T00:00", **HOUR)
    plan(cluster, sensors=["S6"], **HOUR)
    for number in range(2, 2 + GONE):
        time_ms = int(START.timestamp() + 16 * 3600 + 30 * number) * 1000
        cluster.save(replace(decide(cluster.site, number, unreached=[(5, 7)]), time_ms=time_ms))
    assert raised(cluster) == [(1 + GONE, "unreached", ["S6"])]


def test_pending_rounds_raise_no_alarm_for_sensors_out_of_service(cluster):
    plan(cluster, sensors=["S5"], **HOUR)
    cluster.pending = [decide(cluster.site, number, unreached=[(5, 7)]) for number in range(2, 2 + GONE)]
    cluster.saving = False
    cluster.wake()
    assert [each["sensors"]["names"] for each in answered(f"{cluster.urls[0]}/api/pending/alarms")] == [
        ["S6"]
    ]


def test_a_request_that_is_sent_again_later_and_elsewhere_is_saved_once(cluster):
    first = plan(cluster, key="once", sensors=["S5"], seconds=60)
    cluster.save(times=5)
    over = first | {"state": "over", "over_round": 4}
    assert plan(cluster, station=1, key="once", sensors=["S5"], seconds=60) == over
    assert post(cluster, key="once", sensors=["S6"], seconds=60).status_code == 422
    assert states(cluster) == [(1, "over")]


@pytest.mark.parametrize(
    ("body", "status", "cause"),
    [
        ({"sensors": ["S1", "G0"], **HOUR}, 404, "no sensor is named 'G0'"),
        (HOUR, 422, "name some sensors"),
        ({"region": {}, **HOUR}, 422, "needs limits"),
        ({"region": {"y": [5, 9]}, **HOUR}, 422, "no sensor is in that region"),
        ({"sensors": ["S1"]}, 422, "an end or a length"),
        ({"sensors": ["S1"], "end": "2027-03-01T00:00"}, 422, "the site's time is 2027-03-02T08:31:00Z"),
        ({"sensors": ["S1"], "start": "2027-05-01T00:00", "end": "2027-04-01T00:00"}, 422, "after the start"),
        ({"sensors": ["S1"], "end": "2029-03-01T00:00"}, 422, "at most 366 days"),
        ({"sensors": ["S1"], "start": "9999-12-31T23:30", **HOUR}, 422, "too far ahead"),
    ],
)
def test_works_that_make_no_sense_are_refused_with_the_cause(cluster, body, status, cause):
    answer = post(cluster, **body)
    assert (answer.status_code, states(cluster)) == (status, [])
    assert cause in answer.json()["detail"]


@pytest.mark.parametrize(
    ("body", "words"),
    [
        (
            {"sensors": ["S1"], "start": "soon", **HOUR},
            "start must be a date and time, such as 2027-03-08T22:00Z",
        ),
        ({"sensors": ["S1"], "seconds": 0}, "seconds must be more than 0"),
        ({"sensors": ["S1"], "operator": " ", **HOUR}, "operator is wrong: a name must not be blank"),
        ({"region": {"x": [1, None]}, **HOUR}, "region.x must be a number"),
        ({"sensors": [1] * 5000, **HOUR}, "sensors must be text; " * 3 + "and 4,997 more"),
        ({"k" * 5000: 1}, "k" * 60 + " is not a known field"),
        (HOUR, "nothing was saved, because you must name some sensors, or a region"),
    ],
    ids=range(7),
)
def test_a_refused_plan_gets_a_few_plain_words(cluster, body, words):
    assert post(cluster, **body).json() == {"detail": words}


def test_works_and_their_early_end_are_events_and_a_second_end_is_refused(cluster):
    plan(cluster, sensors=["S5"], operator="crew", comment="Painting", **HOUR)
    cluster.save(times=10)
    post(cluster, "/end", id=1, operator="day shift", comment="Done").raise_for_status()
    again = post(cluster, "/end", station=1, id=1, operator="night shift", comment="Rained off")
    assert again.status_code == 409
    assert "already been ended by day shift" in again.json()["detail"]
    events = get(f"{cluster.urls[0]}/api/events", sensor="S5")
    assert [(e["change"], e["alarm"], e["operator"], e["comment"], e["works"]["end"]) for e in events] == [
        ("works_planned", "works-1", "crew", "Painting", "2027-03-02T09:31:00Z"),
        ("works_ended", "works-1", "day shift", "Done", "2027-03-02T08:35:30Z"),
    ]


def test_works_are_planned_listed_and_ended_by_command(cluster):
    url = cluster.urls[0]
    now = "works 1, active, from 2027-03-02T08:31:00Z until 2027-03-02T10:31:00Z: S5 (crew: Painting)\n"
    later = "works 2, planned, from 2027-04-01T00:00:00Z until 2027-04-03T00:00:00Z: S0, S1, S2 and 2 more\n"
    signed = "--operator", "crew", "--comment", "Painting"
    assert command("plan-works", url, "S5", "--hours", 2, *signed) == f"Saved {now}"
    command("plan-works", url, "--x", -10, 4, "--from", "2027-04-01", "--until", "2027-04-02")
    assert command("works", url) == later + now
    assert "called off" in command("end-works", url, 2)
    cluster.save(unreached=[(5, 6)], times=20)
    assert "until 2027-03-02T08:40:30Z" in command("end-works", url, 1)
    assert command("works", url) == "No works are active or planned.\n"
    cluster.save(unreached=[(5, 6)], times=GONE)
    assert raised(cluster) == [(21 + GONE, "unreached", ["S5"])]
    with pytest.raises(UserError, match="no works have the id 3"):
        command("end-works", url, 3)


def test_a_region_whose_ends_are_reversed_is_refused(cluster):
    """It may be a slip for 300 to 350, which would silence most of the site."""
    answer = post(cluster, region={"x": [300, 35]}, **HOUR)
    assert answer.status_code == 422 and "goes from 300 to 35" in answer.text


@known_issue("the index keeps each entry of the list of works, and each schedule its end")
def test_a_station_s_memory_does_not_grow_with_works_that_are_over(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.save(times=2)
        held = []
        for _ in range(2):
            for _ in range(70):
                plan(cluster, sensors=["S5"], seconds=60)
            cluster.save(times=5)
            with closing(indexed(cluster)) as index:
                held.append(len(index.memory.works))
        listed = answered(f"{cluster.urls[0]}/api/works", limit=200)
    assert [each["state"] for each in listed] == ["over"] * 140
    with symptom():
        assert held[1] <= held[0]
