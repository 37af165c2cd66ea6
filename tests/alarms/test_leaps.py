"""Shelves and works where the rounds' times leap. Times are in seconds from round 0, and a round takes 30."""

from datetime import datetime

import pytest
from msgspec.structs import replace

from harness.known import known_issue
from harness.web.fake import START, decide, served
from harness.web.helpers import answered, http, small_site
from oddspan.web import service
from tests.alarms.test_index import post

DAY = 86_400


@pytest.fixture
def cluster(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        play(cluster, 0, 3)
        yield cluster


def rounds(cluster, first_s, count, outliers=(4,), **stored):
    return [
        replace(
            decide(cluster.site, cluster.tip.rounds + turn, list(outliers), unreached=[(5, 6)]),
            time_ms=int(1000 * (START.timestamp() + first_s + 30 * turn)),
            **stored,
        )
        for turn in range(count)
    ]


def play(cluster, *times, **more):
    for decision in rounds(cluster, *times, **more):
        cluster.save(decision)


def silence(cluster):
    """For the next 19 rounds, if they follow evenly."""
    post(cluster.urls[0], "shelve", seconds=600).raise_for_status()
    plan(cluster, seconds=570)


def plan(cluster, **period):
    http.post(f"{cluster.urls[0]}/api/works", json={"sensors": ["S5"], **period}).raise_for_status()


def seconds(time):
    return (datetime.fromisoformat(time) - START).total_seconds()


def works(cluster):
    (only,) = answered(f"{cluster.urls[0]}/api/works")
    return only["state"], seconds(only["end"])


def changes(cluster):
    events = answered(f"{cluster.urls[0]}/api/events")
    return [(each["round"], each["change"]) for each in events[1:] if not each["action"]]


ON_TIME = [(22, "unshelved"), (28, "raised")]
"""The missing sensor had three rounds of its delay behind it."""


@pytest.mark.parametrize(
    "stretches",
    [
        [(90, 40)],
        [(-300 * DAY, 40)],
        [(90, 10), (150, 30)],
        [(-DAY, 5), (-2 * DAY, 35)],
        [(-DAY, 5), (241, 35)],
        [(90, 2), (400, 2), (210, 36)],
    ],
    ids=["even", "far back", "a little back", "back twice", "back and set right", "ahead and set right"],
)
def test_shelves_and_works_last_as_long_as_was_asked(cluster, stretches):
    silence(cluster)
    for stretch in stretches:
        play(cluster, *stretch)
    assert changes(cluster) == ON_TIME
    assert works(cluster)[0] == "over"


def test_their_ends_are_shown_as_moved_and_their_events_stay(cluster):
    silence(cluster)
    events = answered(f"{cluster.urls[0]}/api/events")
    play(cluster, 90 - DAY, 2)
    (alarm,) = answered(f"{cluster.urls[0]}/api/alarms")["alarms"]
    assert (seconds(alarm["shelved"]["until"]), works(cluster)) == (660 - DAY, ("active", 660 - DAY))
    assert answered(f"{cluster.urls[0]}/api/events") == events


@pytest.mark.parametrize(
    "stretches", [[(-DAY, 2), (360 - DAY, 30)], [(90, 2), (450, 1), (-DAY, 30)]], ids=["after", "before"]
)
def test_a_standstill_counts_on_either_side_of_a_step_back(cluster, stretches):
    silence(cluster)
    for stretch in stretches:
        play(cluster, *stretch)
    assert changes(cluster) == [(number - 10, change) for number, change in ON_TIME]


@known_issue("a standstill that is as long as the step back passes for a clock that is set right")
def test_a_long_standstill_after_a_step_back_counts_too(cluster):
    silence(cluster)
    play(cluster, -30, 2)
    play(cluster, 330, 30)
    assert changes(cluster) == [(number - 10, change) for number, change in ON_TIME]


def test_a_leap_past_their_ends_ends_them_for_good(cluster):
    silence(cluster)
    play(cluster, DAY, 1)
    play(cluster, 120, 20)
    assert changes(cluster) == [(3, "unshelved"), (9, "raised")]


@pytest.mark.parametrize("stretches", [[(-DAY, 20)], [(DAY + 60, 1), (120, 20)]], ids=["back", "in and out"])
def test_works_that_are_still_to_come_keep_their_dates(cluster, stretches):
    plan(cluster, start="2027-03-03T08:30Z", seconds=600)
    for stretch in stretches:
        play(cluster, *stretch)
    assert works(cluster) == ("planned", DAY + 600)


def test_a_standstill_before_an_action_adds_nothing_to_its_length(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "wall_s", lambda: START.timestamp() + DAY)
    with served(small_site(tmp_path), tmp_path, real_time=True) as cluster:
        play(cluster, 0, 3)
        silence(cluster)
        play(cluster, -DAY, 40)
        assert changes(cluster) == [(23, "unshelved"), (28, "raised")]


def test_a_shelf_that_ran_out_in_pending_rounds_silences_none_of_their_alarms(cluster):
    silence(cluster)
    play(cluster, 90, 10, outliers=())
    cluster.pending = rounds(cluster, -DAY, 12, outliers=()) + rounds(cluster, -DAY, 15)[12:]
    cluster.saving = False
    cluster.wake()
    pending = answered(f"{cluster.urls[0]}/api/pending/alarms")
    assert [(each["kind"], each["shelved"]) for each in pending] == [("outlier", False)]


def test_rounds_of_the_last_release_keep_their_events(cluster):
    silence(cluster)
    play(cluster, -DAY, 40, version=3)
    assert changes(cluster) == [(9, "raised")]
