"""Shelves and works where the rounds' times leap. Times are in seconds from round 0, and a round takes 30."""

import math
from datetime import datetime, timedelta

import pytest
from msgspec.structs import replace

from harness.web.alarms import hourly_site, post
from harness.web.fake import START, decide, served
from harness.web.helpers import answered, http, small_site
from oddspan.site.load import load_site
from oddspan.web import service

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
    ],
    ids=["even", "far back", "a little back", "back twice"],
)
def test_shelves_and_works_last_as_long_as_was_asked(cluster, stretches):
    silence(cluster)
    for stretch in stretches:
        play(cluster, *stretch)
    assert changes(cluster) == ON_TIME
    assert works(cluster)[0] == "over"


def test_a_step_back_moves_the_shown_ends_of_shelves_and_works_and_changes_no_event(cluster):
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


def test_a_long_standstill_after_a_step_back_counts_towards_shelves_and_works(cluster):
    silence(cluster)
    play(cluster, -30, 2)
    play(cluster, 330, 30)
    assert changes(cluster) == [(number - 10, change) for number, change in ON_TIME]


@pytest.mark.parametrize(
    "stretches",
    [[(-210, 2), (150, 30)], [(90, 2), (450, 2), (210, 30)], [(90, 2), (450, 2), (390, 30)]],
    ids=["back, then as far ahead", "ahead, then as far back", "ahead, then less far back"],
)
def test_a_leap_that_may_be_a_standstill_counts_though_another_undoes_it(cluster, stretches):
    """A clock that was wrong for a while gives the same times. Ending early silences nothing."""
    silence(cluster)
    for stretch in stretches:
        play(cluster, *stretch)
    assert changes(cluster) == [(number - 10, change) for number, change in ON_TIME]


def test_clocks_that_go_a_day_back_end_shelves_and_works_when_they_leap_forward_again(cluster):
    silence(cluster)
    play(cluster, -DAY, 5)
    play(cluster, 241, 35)
    assert changes(cluster) == [(8, "unshelved"), (14, "raised")]
    assert works(cluster) == ("over", 570 - DAY)


def test_clocks_that_go_ahead_and_back_again_end_shelves_and_works_early_by_their_error(cluster):
    """They were 250 s ahead, which is eight rounds and a third."""
    silence(cluster)
    for stretch in (90, 2), (400, 2), (210, 36):
        play(cluster, *stretch)
    assert changes(cluster) == [(number - 8, change) for number, change in ON_TIME]
    assert works(cluster) == ("over", 410)


def test_works_that_began_in_a_standstill_move_with_a_step_back_beyond_it(cluster):
    plan(cluster, start="2027-03-03T08:30Z", seconds=600)
    play(cluster, DAY + 60, 2)
    play(cluster, -DAY, 1)
    assert works(cluster) == ("active", 480 - DAY)


def test_a_step_back_gives_no_time_back_where_the_records_have_become_slower(cluster):
    plan(cluster, seconds=3000)
    for time_s in 90, 690, 1290, -DAY:
        play(cluster, time_s, 1)
    assert works(cluster) == ("active", 1200 - DAY)


def test_an_action_before_the_first_round_with_a_date_moves_no_shelf(tmp_path):
    folder = hourly_site(tmp_path).folder
    names = ",".join(f"S{sensor}" for sensor in range(40))
    rows = (f"{3600 * hour}" + ",0" * 40 for hour in range(60))
    (folder / "readings.csv").write_text("\n".join([f"time (s),{names}", *rows, ""]))
    with served(load_site(folder), tmp_path) as cluster:
        cluster.save(outliers=[4], times=3)
        silence(cluster)
        cluster.edit(toml={"[alarms]": "[readings]\nstart_time = 2027-03-01T08:30:00Z\n[alarms]"})
        http.post(f"{cluster.urls[0]}/api/sensor/pin", json={"name": "S9"}).raise_for_status()
        play(cluster, 3 * 3600 - DAY, 1, revision=1)
        assert works(cluster) == ("active", 3 * 3600 + 570 - DAY)
        assert changes(cluster) == []


def test_a_leap_past_the_ends_of_shelves_and_works_ends_them_for_good(cluster):
    silence(cluster)
    play(cluster, DAY, 1)
    play(cluster, 120, 20)
    assert changes(cluster) == [(3, "unshelved"), (9, "raised")]


def test_works_that_are_still_to_come_keep_their_dates(cluster):
    plan(cluster, start="2027-03-03T08:30Z", seconds=600)
    play(cluster, -DAY, 20)
    assert works(cluster) == ("planned", DAY + 600)


@pytest.mark.parametrize(
    "stretches",
    [[(DAY + 60, 1), (120, 20)], [(DAY + 60, 10), (390, 20)]],
    ids=["in and out", "in for longer"],
)
@pytest.mark.parametrize("length", [600, 2 * DAY])
def test_works_whose_start_a_wrong_clock_had_passed_keep_it_and_end_early_by_the_error(
    cluster, stretches, length
):
    plan(cluster, start="2027-03-03T08:30Z", seconds=length)
    for stretch in stretches:
        play(cluster, *stretch)
    assert works(cluster) == (("planned", 2 * DAY + 30) if length > DAY else ("over", DAY + length))


@pytest.mark.parametrize("ahead", [1, 10])
def test_works_whose_start_a_wrong_clock_had_passed_are_in_force_from_that_very_start(cluster, ahead):
    """Their state is that of the next round."""
    plan(cluster, start="2027-03-03T08:30Z", seconds=2 * DAY)
    play(cluster, DAY + 60, ahead)
    play(cluster, 90 + 30 * ahead, 2)
    for time_s, state in (DAY - 60, "planned"), (DAY - 30, "active"):
        play(cluster, time_s, 1)
        (only,) = answered(f"{cluster.urls[0]}/api/works")
        assert (seconds(only["start"]), only["state"]) == (DAY, state)


def test_works_that_began_in_a_standstill_do_not_begin_again_after_a_step_back_into_it(cluster):
    plan(cluster, start="2027-03-03T08:30Z", seconds=600)
    play(cluster, DAY + 60, 14)
    play(cluster, DAY - 120, 1)
    assert works(cluster) == ("active", DAY)


@pytest.mark.parametrize("left", [0, 3])
def test_a_step_back_as_long_as_the_gap_that_works_began_in_gives_no_time_back(cluster, left):
    plan(cluster, start=(START + timedelta(seconds=390)).isoformat(), seconds=600)
    play(cluster, 790, 7 - left)
    play(cluster, 300 - 30 * left, 1)
    assert works(cluster) == ("over", 990)


@pytest.mark.parametrize("again", [0, 60, 600], ids=["once", "and a little more", "and much more"])
@pytest.mark.parametrize("length", [600, 900, 3000])
def test_works_that_began_in_a_gap_which_a_step_back_undoes_silence_no_further_round(cluster, length, again):
    plan(cluster, start=(START + timedelta(seconds=390)).isoformat(), seconds=length)
    play(cluster, 790, 2)
    play(cluster, 150, 2)
    play(cluster, 210 - again, 110)
    (only,) = answered(f"{cluster.urls[0]}/api/works")
    assert only["over_round"] <= 3 + math.ceil((390 + length - 790) / 30)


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
    post(cluster.urls[0], "reset").raise_for_status()
    cluster.pending = rounds(cluster, -DAY, 12, outliers=()) + rounds(cluster, -DAY, 15)[12:]
    cluster.saving = False
    cluster.wake()
    pending = answered(f"{cluster.urls[0]}/api/pending/alarms")
    assert [(each["kind"], each["shelved"]) for each in pending] == [("outlier", False)]
