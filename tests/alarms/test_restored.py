"""A restore may have lost a reset or the end of a shelf, so no older action hides live damage."""

import pytest

from harness.sites import random_site
from harness.web import pagers
from harness.web.alarms import post, states
from harness.web.fake import decide_exactly, served
from harness.web.helpers import answered, eventually, small_site
from oddspan.mesh.battery import LOW_PARTS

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
