"""Lists and filters of the HTTP interface leave nothing out, and misread nothing."""

import sys

import pytest

import oddspan
from harness.sites import with_cells
from harness.web import dashboard
from harness.web.helpers import without
from harness.web.requests import get, post
from oddspan import client
from oddspan.api import revisions
from oddspan.cli import main
from oddspan.client import StationSource
from oddspan.errors import UserError
from oddspan.protocol.battery import LOW_PARTS

cluster = pytest.fixture(dashboard.one_station)


def test_every_alarm_is_read_once_though_some_are_acknowledged_between_pages(cluster, monkeypatch):
    cluster.save(outliers=range(12), times=3)
    ids = [each["id"] for each in get(cluster, "alarms").json()["alarms"]]
    page, waiting = StationSource._page, ids[:3]

    def then_acknowledge(*args, **query):
        found = page(*args, **query)
        if waiting:
            post(cluster, "alarms/acknowledge", alarms=[waiting.pop()]).raise_for_status()
        return found

    monkeypatch.setattr(client, "_PAGE", 5)
    monkeypatch.setattr(StationSource, "_page", then_acknowledge)
    assert sorted(each.id for each in oddspan.Results(cluster.urls[0]).alarms()) == sorted(ids)
    in_order = [each["id"] for each in get(cluster, "alarms").json()["alarms"]]
    assert [each.id for each in oddspan.Results(cluster.urls[0]).alarms()] == in_order


def test_a_date_without_hyphens_is_a_date_and_other_numbers_are_refused(cluster):
    cluster.save(outliers=[3], times=3)
    assert len(get(cluster, "events", since="20270302", until="20270303").json()) == 1
    assert get(cluster, "events", since="20270303").json() == []
    for number in "2028", "1803976200", "20270302083000":
        assert "since must be a date and time" in get(cluster, "events", since=number).json()["detail"]
    assert post(cluster, "works", sensors=["S1"], end="20270304").json()["end"] == "2027-03-04T00:00:00Z"
    assert post(cluster, "works", sensors=["S1"], start=20270303, end="2027-03-04").status_code == 422


def test_a_revision_counts_all_the_alarms_that_it_ended_and_names_the_first(cluster, monkeypatch):
    monkeypatch.setattr(revisions, "SHOWN_ENDINGS", 2)
    for sensor in 1, 2, 3:
        cluster.save(charges=[(sensor, LOW_PARTS)])
    cluster.edit(**without("S1", "S2", "S3"))
    cluster.save()
    revision = get(cluster, "revisions").json()[1]
    assert revision["ended_count"] == 3
    assert revision["ended_alarms"] == ["low_battery-0", "low_battery-1"]


def test_a_sensor_that_is_added_again_can_be_pinned_at_once(cluster):
    first = cluster.history.revisions[0].files
    cluster.edit(**without("S1"))
    cluster.save()
    cluster.revise(first, "")
    post(cluster, "sensor/pin", name="S1").raise_for_status()
    cluster.save()
    assert [each["why"] for each in get(cluster, "watched").json()][:1] == ["pinned"]


def test_a_sensor_cannot_be_pinned_once_its_retirement_is_saved(cluster):
    cluster.save()
    cluster.edit(**without("S1"))
    refusal = post(cluster, "sensor/pin", name="S1")
    assert (refusal.status_code, "retired" in refusal.text) == (422, True)


def test_works_on_a_retired_sensor_are_refused(cluster):
    cluster.edit(**without("S1"))
    cluster.save()
    refusal = post(cluster, "works", sensors=["S2", "S1"], seconds=600)
    assert (refusal.status_code, refusal.json()["detail"]) == (
        422,
        "nothing was saved, because S1 is retired",
    )


def test_works_that_are_over_keep_a_sensor_that_a_revision_brought_into_their_region(cluster):
    cluster.save()
    post(cluster, "works", region={"x": [0, 15]}, seconds=3600).raise_for_status()
    cluster.edit(sensors=with_cells("x", S9="5"))
    cluster.save(times=2)
    assert post(cluster, "works/end", id=1).json()["sensors"]["names"] == ["S0", "S1", "S9"]
    counts = [
        (each["change"], each["sensors"]["count"]) for each in get(cluster, "events", sensor="S9").json()
    ]
    assert counts == [("works_planned", 2), ("works_ended", 3)]


def test_a_shelf_that_is_newer_than_the_list_is_not_ended(cluster):
    cluster.save(outliers=[3], times=3)
    shelf = {"alarms": ["outlier-3-2"], "seconds": 3600}
    seen = post(cluster, "alarms/shelve", **shelf).json()["notes"]
    latest = post(cluster, "alarms/shelve", **shelf).json()["notes"]
    assert post(cluster, "alarms/shelve", **shelf | {"seconds": 0, "notes": seen}).status_code == 409
    assert get(cluster, "alarms").json()["counts"]["shelved"] == 1
    ended = post(cluster, "alarms/shelve", **shelf | {"seconds": 0, "notes": latest})
    assert ended.json()["counts"]["shelved"] == 0


def test_a_refusal_sends_the_terminal_no_commands(monkeypatch, capsys):
    def refuse(**_):
        raise UserError("ended by night shift\x1b[2K\nSaved works 1")

    monkeypatch.setattr(main, "app", refuse)
    monkeypatch.setattr(main.os, "environ", {})
    monkeypatch.setattr(sys, "stdout", None)
    with pytest.raises(SystemExit):
        main.main()
    assert capsys.readouterr().err == "oddspan: ended by night shift\\x1b[2K\\nSaved works 1\n"


@pytest.mark.parametrize("text", ["2027-03-02+01:00", "2027-03-02-05", "2027-03-02T08:30:00.000000 PM+01:00"])
def test_what_only_resembles_a_time_is_refused(cluster, text):
    cluster.save()
    assert get(cluster, "events", since=text).status_code == 422
    with pytest.raises(UserError, match="is not a date or time"):
        oddspan.Results(cluster.urls[0]).select(start=text)
