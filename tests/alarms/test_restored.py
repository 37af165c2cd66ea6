"""A restore may have lost a reset or the end of a shelf, so no older action hides live damage."""

import pytest
from msgspec.structs import replace

from harness.sites import random_site
from harness.web import pagers
from harness.web.alarms import post, set_clock, states
from harness.web.fake import START, decide, decide_exactly, served
from harness.web.helpers import answered, eventually, http, small_site
from oddspan.paging import pager as paging
from oddspan.protocol.battery import LOW_PARTS

pager, impatient = pagers.pager, pagers.impatient
pytestmark = pytest.mark.usefixtures("impatient")

SENSORS = 20
CHANNELS = {"outlier-4-2": {"k": 3, "threshold": 50}, "limit-2": {"high": 90}}
ABSENCES = {
    "unreached-9": {"unreached": [(4, 6)]},
    "no_reading-9": {"no_reading": [(4, 6)]},
    "low_battery-0": {"charges": [(4, LOW_PARTS)]},
}


def play(cluster, damaged, rounds):
    for _ in range(rounds):
        steps = [100 * (each in damaged) for each in range(SENSORS)]
        cluster.save(decide_exactly(cluster.site, cluster.tip.rounds, steps))


def act(cluster, action, alarm):
    more = {"seconds": 30 * 86_400} if action == "shelve" else {}
    eventually(lambda: post(cluster.urls[0], action, alarm, **more).is_success)


def accept_loss(cluster, kept):
    cluster.stop(0)
    cluster.last_loss, cluster.kept = 7, kept.rounds + kept.notes
    cluster.start(0)


def rises(cluster):
    return [each["alarm"] for each in answered(f"{cluster.urls[0]}/api/events") if each["change"] == "raised"]


@pytest.mark.parametrize("action", ["shelve", "acknowledge", None])
@pytest.mark.parametrize("alarm", CHANNELS)
def test_damage_behind_an_alarm_from_before_a_restore_pages_once(tmp_path, pager, alarm, action):
    site = random_site(tmp_path / "site", sensors=SENSORS, channels={"cables": CHANNELS[alarm]})
    with served(site, tmp_path, **pager.options()) as cluster:
        play(cluster, [4], 3)
        eventually(pager.paged)
        if action:
            act(cluster, action, alarm)
        accept_loss(cluster, kept := cluster.tip)
        eventually(lambda: play(cluster, [4], 1) or rises(cluster) == [alarm] * 2)
        eventually(lambda: states(cluster.urls[0]) == {alarm: "new"} and alarm in pager.saved())
        act(cluster, "acknowledge", alarm)
        accept_loss(cluster, kept)
        play(cluster, [4], 15)
        assert rises(cluster) == [alarm] * 2


def test_a_restore_leaves_mended_damage_and_later_actions_in_peace(tmp_path):
    site = random_site(tmp_path / "site", sensors=SENSORS, channels={"cables": {"k": 5, "threshold": 50}})
    with served(site, tmp_path) as cluster:
        play(cluster, [4, 5, 6, 7], 3)
        act(cluster, "acknowledge", "outlier-4-2")
        act(cluster, "acknowledge", "outlier-5-2")
        kept = cluster.tip
        act(cluster, "acknowledge", "outlier-6-2")
        act(cluster, "shelve", "outlier-7-2")
        accept_loss(cluster, kept)
        eventually(lambda: play(cluster, [4, 6, 7], 1) or rises(cluster)[4:])
        listed = [state for _, state in sorted(states(cluster.urls[0]).items())]
        assert listed == ["new", "standing", "standing", "shelved"]


@pytest.mark.parametrize("alarm", ABSENCES)
def test_an_absence_that_was_acknowledged_before_a_restore_pages_once_more(tmp_path, pager, alarm):
    with served(small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.save(**ABSENCES[alarm], times=10)
        act(cluster, "acknowledge", alarm)
        eventually(lambda: not pager.open())
        accept_loss(cluster, kept := cluster.tip)
        eventually(lambda: cluster.save(**ABSENCES[alarm]) or rises(cluster) == [alarm] * 2)
        eventually(lambda: states(cluster.urls[0]) == {alarm: "new"} and alarm in pager.saved())
        act(cluster, "acknowledge", alarm)
        accept_loss(cluster, kept)
        cluster.save(**ABSENCES[alarm], times=15)
        assert rises(cluster) == [alarm] * 2


def test_a_restore_leaves_sensors_that_are_back_and_absences_that_were_seen_since_in_peace(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        for missing in range(1, 5):
            cluster.save(unreached=[(0, missing)], times=10)
        act(cluster, "shelve", "unreached-9")
        act(cluster, "acknowledge", "unreached-39")
        kept = cluster.tip
        act(cluster, "acknowledge", "unreached-19")
        act(cluster, "shelve", "unreached-29")
        accept_loss(cluster, kept)
        eventually(lambda: states(cluster.urls[0])["unreached-9"] == "new")
        cluster.save(unreached=[(0, 3)], times=12)
        assert rises(cluster)[4:] == ["unreached-9"]


def test_a_restore_ends_the_older_works_that_are_under_way_and_no_others(tmp_path):
    def plan(sensor, **period):
        url = f"{cluster.urls[0]}/api/works"
        eventually(lambda: http.post(url, json={"sensors": [sensor], "seconds": 86_400, **period}).is_success)

    def works():
        return {each["id"]: each["state"] for each in answered(f"{cluster.urls[0]}/api/works")}

    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.save()
        plan("S4")
        plan("S5", start="2027-03-02T08:50Z")
        cluster.save(unreached=[(4, 5)], times=12)
        kept = cluster.tip
        plan("S6")
        accept_loss(cluster, kept)
        eventually(lambda: works() == {1: "over", 2: "planned", 3: "active"})
        cluster.save(unreached=[(4, 5), (6, 7)], times=40)
        assert [each["sensors"]["names"] for each in answered(f"{cluster.urls[0]}/api/alarms")["alarms"]] == [
            ["S4"]
        ]
        eventually(lambda: cluster.backends[0].note("went-on-7"))
        accept_loss(cluster, kept)
        act(cluster, "acknowledge", "unreached-22")
        assert works() == {1: "over", 2: "active", 3: "active"}


@pytest.mark.parametrize("judged_again", [True, False], ids=["judged again", "lost for good"])
def test_damage_that_was_paged_during_a_restore_rises_in_its_own_round(
    tmp_path, pager, monkeypatch, judged_again
):
    def verdict(number, tick):
        made_up = decide(cluster.site, number, [4] * (tick >= 40))
        return replace(made_up, time_ms=1000 * (int(START.timestamp()) + 30 * tick))

    monkeypatch.setattr(paging, "REPLAY_S", 3600 if judged_again else 0.1)
    with served(small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.save(verdict(0, 0))
        cluster.pending, cluster.saving = [verdict(number, 50 + number) for number in (1, 2, 3)], False
        eventually(lambda: pager.paged() == {"outlier-4-3"})
        cluster.pending, cluster.saving = [], True
        for number in range(1, 54 if judged_again else 1):
            cluster.save(verdict(number, number))
            answered(f"{cluster.urls[0]}/api/alarms")
        eventually(lambda: not pager.calling())
        events = [(each["change"], each["alarm"]) for each in answered(f"{cluster.urls[0]}/api/events")]
    in_its_round = [("raised", "outlier-4-42"), ("merged", "outlier-4-3")]
    assert events == (in_its_round if judged_again else [("raised", "outlier-4-3")])


@pytest.mark.parametrize("alarm", ["unreached-9", "no_reading-9"])
def test_a_restored_absence_rises_only_by_a_verdict_and_no_older_view_covers_that(tmp_path, alarm):
    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.save(**ABSENCES[alarm], times=10)
        accept_loss(cluster, cluster.tip)
        eventually(lambda: cluster.backends[0].note("went-on-7"))
        cluster.save(status="refused", times=3)
        cluster.save(times=3)
        assert rises(cluster) == [alarm]
        cluster.save(**ABSENCES[alarm])
        assert rises(cluster) == [alarm] * 2
        answers = (post(cluster.urls[0], "acknowledge", alarm, round=seen) for seen in (15, 16))
        assert [each.status_code for each in answers] == [409, 200]


@pytest.mark.parametrize("is_back", [True, False])
def test_a_lost_absence_that_works_excused_does_not_rise_when_it_is_judged_again(
    tmp_path, monkeypatch, is_back
):
    """The restore comes 20 rounds after the backup. A sensor that is missing from then on is not excused."""
    set_clock(monkeypatch, START.timestamp())
    with served(small_site(tmp_path), tmp_path, real_time=True) as cluster:
        cluster.save()
        works = {"sensors": ["S4"], "seconds": 86_400}
        eventually(lambda: http.post(f"{cluster.urls[0]}/api/works", json=works).is_success)
        set_clock(monkeypatch, START.timestamp() + 20 * 30)
        accept_loss(cluster, cluster.tip)
        eventually(lambda: cluster.backends[0].note("went-on-7"))
        cluster.save(no_reading=[(4, 5)], times=15)
        cluster.save(no_reading=[] if is_back else [(4, 5)], times=20)
        assert rises(cluster) == ([] if is_back else ["no_reading-29"])
        (works,) = answered(f"{cluster.urls[0]}/api/works")
        assert (works["state"], works["over_round"]) == ("over", 20)


@pytest.mark.parametrize("is_stuck", [True, False])
def test_a_restored_stuck_gauge_rises_only_if_its_next_report_shows_it_stuck(tmp_path, is_stuck):
    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.save(replace(decide(cluster.site, 0), motions=[(4, True)]))
        act(cluster, "acknowledge", "stuck-0")
        accept_loss(cluster, cluster.tip)
        eventually(lambda: cluster.backends[0].note("went-on-7"))
        cluster.save(times=3)
        assert (rises(cluster), states(cluster.urls[0])) == (["stuck-0"], {"stuck-0": "standing"})
        cluster.save(replace(decide(cluster.site, 4), motions=[(4, is_stuck)]))
        assert rises(cluster) == ["stuck-0"] * (1 + is_stuck)


def test_damage_that_was_paged_during_a_restore_is_not_backdated_by_a_late_feed(tmp_path, pager, monkeypatch):
    def verdict(number, tick):
        made_up = decide(cluster.site, number, [4] * (tick >= 40))
        return replace(made_up, time_ms=1000 * (int(START.timestamp()) + 30 * tick))

    monkeypatch.setattr(paging, "REPLAY_S", 0.1)
    with served(small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.save(verdict(0, 0))
        cluster.pending, cluster.saving = [verdict(number, 50 + number) for number in (1, 2, 3)], False
        eventually(lambda: pager.paged() == {"outlier-4-3"} and pager.calling())
        cluster.pending, cluster.saving = [], True
        eventually(lambda: not pager.calling())
        for number in range(1, 54):
            cluster.save(verdict(number, number))
        first = answered(f"{cluster.urls[0]}/api/events")[0]
        damaged = answered(f"{cluster.urls[0]}/api/rounds/40")["time"]
        (alarm,) = answered(f"{cluster.urls[0]}/api/alarms")["alarms"]
        assert first in answered(f"{cluster.urls[0]}/api/events", since=damaged)
        assert first not in answered(f"{cluster.urls[0]}/api/events", until=damaged)
    assert first["change"] == "raised"
    assert first["time"] == alarm["raised"] >= damaged
