"""A restore may have lost a reset or the end of a shelf, so no older action hides live damage."""

import pytest

from harness.sites import random_site
from harness.web import pagers
from harness.web.alarms import post, states
from harness.web.fake import decide_exactly, served
from harness.web.helpers import answered, eventually

pager, impatient = pagers.pager, pagers.impatient
pytestmark = pytest.mark.usefixtures("impatient")

SENSORS = 20
CHANNELS = {"outlier-4-2": {"k": 3, "threshold": 50}, "limit-2": {"high": 90}}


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
