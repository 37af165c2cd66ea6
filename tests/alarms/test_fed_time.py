"""The fed side has its own rounds and its own time, whether the mesh beside it is live, dated or dead."""

from contextlib import closing
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import msgpack, structs

from harness.side_trials import START_MS, STEP_S, two_sided, verdict
from harness.web import pagers
from harness.web.alarms import post, set_clock, states
from harness.web.fake import Log, indexed, save_findings, served
from harness.web.helpers import answered, eventually, http
from oddspan.alarms.findings import Paged, Started
from oddspan.alarms.notes import Act, ActionStamp, EndWorks, FedClockNote, PlanWorks
from oddspan.alarms.panel import Panel
from oddspan.api.models import Region
from oddspan.api.times import iso
from oddspan.paging.service import Alerting

impatient = pagers.impatient
SOUND, STEP_MS, YEAR_MS = np.full(9, 600.0), 1000 * STEP_S[True], 365 * 86_400_000
MESHES = {"dead": None, "live": 0, "dated in the past": -YEAR_MS, "dated in the future": YEAR_MS}


def damaged(by):
    return [600 + by, *SOUND[1:]]


def fed_ms(tick):
    return START_MS + STEP_MS * tick


class Story:
    """Fed rounds and actions in real time. The mesh makes four rounds to each, so much off in its dates."""

    def __init__(self, log, off_ms):
        self.log, self.off_ms, self.tick = log, off_ms, -1
        log.save(verdict(log.site, False, 0, SOUND))

    def play(self, rounds, values=SOUND, unreached=()):
        for _ in range(rounds):
            self.tick += 1
            self.log.save_late(verdict(self.log.site, True, self.tick, values, unreached))
            for _ in range(0 if self.off_ms is None else 4):
                made = verdict(self.log.site, False, self.log.tip.rounds, SOUND)
                self.log.save(structs.replace(made, time_ms=made.time_ms + self.off_ms))

    def act(self, action):
        now_ms = fed_ms(self.tick) + 1000
        stamp = ActionStamp(START_MS, None if self.off_ms else now_ms, 30_000)
        self.log.save_note(msgpack.encode(structs.replace(action, stamp=stamp, fed_ms=now_ms)))

    def events(self, *changes):
        """Each with the tick of its time."""
        with closing(indexed(self.log)) as index:
            found = [each.event for each in index.events(0, 1000) if hasattr(each, "event")]
        return [
            (each.change, each.alarm.origin.alarm.kind, (each.time_ms - START_MS) // STEP_MS)
            for each in found
            if each.change in changes
        ]

    @property
    def alarm(self):
        with closing(indexed(self.log)) as index:
            (name,) = index.memory.panel.alarms
        return name


@pytest.fixture(params=MESHES)
def story(request, tmp_path):
    return Story(Log(two_sided(tmp_path)), MESHES[request.param])


def test_a_fed_shelf_ends_by_the_fed_rounds_and_what_rose_under_it_pages(story):
    story.play(3, damaged(-100))
    story.act(Act(b"1", (story.alarm,), "", "", lasts_ms=10 * STEP_MS))
    story.play(15, damaged(-500))
    assert story.events("raised", "unshelved") == [
        ("raised", "outlier", 2),
        ("raised", "outlier", 5),
        ("unshelved", "outlier", 13),
        ("raised", "outlier", 13),
    ]


def test_no_round_of_the_mesh_ends_a_fed_shelf_by_the_rule_of_0_5_0(story):
    """Amid the upgrade, such a station goes on from today's checkpoint, and may save what it finds."""
    story.play(3, damaged(-100))
    story.act(Act(b"1", (story.alarm,), "", "", lasts_ms=10 * STEP_MS))
    with closing(indexed(story.log)) as index:
        (shelf,) = index.memory.panel.shelves.values()
    assert shelf.until_round > story.log.tip.rounds + YEAR_MS // 1000


def works(sensors, rounds):
    return PlanWorks(b"1", sensors, None, None, None, rounds * STEP_MS, START_MS, "", "")


@pytest.mark.parametrize("sensors", [[(1, 2)], [(0, 2)]], ids=["on the fed side", "on both"])
@pytest.mark.parametrize("is_ended", [False, True])
def test_works_excuse_a_fed_gauge_from_its_next_round_until_their_end(story, sensors, is_ended):
    story.play(3)
    story.act(works(sensors, 1000 if is_ended else 15))
    story.play(15, unreached=[0])
    if is_ended:
        story.act(EndWorks(b"2", 1, "", ""))
    save_findings(story.log).close()
    story.play(15, unreached=[0])
    assert story.events("raised") == [("raised", "unreached", 27)]


def test_works_allow_for_a_slow_logger_beside_a_mesh(story):
    story.play(3)
    story.log.save_note(msgpack.encode(FedClockNote(fed_ms(102), 100 * STEP_MS)))
    story.tick += 100
    story.act(works([(1, 2)], 15))
    story.tick -= 100
    story.play(30, unreached=[0])
    assert story.events("raised") == [("raised", "unreached", 27)]


def test_works_that_an_earlier_release_booked_with_the_mesh_still_excuse_a_fed_gauge(tmp_path):
    panel, site = Panel(), two_sided(tmp_path)
    panel.tracker.schedule.book(1, works([(1, 2)], 15), 0, site)
    rounds = (verdict(site, True, tick, SOUND, [0]) for tick in range(25))
    assert [each.tick for each in rounds if panel.take_late(each, site, {}.get)] == [24]


def test_an_absent_fed_gauge_rises_once_after_a_restore(story):
    story.play(12, unreached=[0])
    kept = story.log.tip.rounds, story.log.tip.notes
    story.log.save_note(msgpack.encode(Started("a", None, True, kept)))
    story.play(5, unreached=[0])
    assert story.events("raised") == [("raised", "unreached", 9), ("raised", "unreached", 12)]


@pytest.mark.parametrize(("gap", "change"), [(0, "merged"), (30, "raised")])
def test_the_page_of_a_fed_gap_is_merged_if_an_alarm_has_ended_since_its_time(tmp_path, gap, change):
    """The pair has saved the fed rounds before the mesh's, so that alarm ended after an earlier round."""
    story, lone = Story(Log(site := two_sided(tmp_path)), None), Panel()
    lone.tracker.rounds = 8
    ahead = (verdict(site, True, gap + tick, SOUND, [0]) for tick in range(10))
    (event,) = (event for each in ahead for event in lone.take_late(each, site, {}.get))
    story.play(12, unreached=[0])
    story.play(12)
    story.log.save_note(msgpack.encode(Paged([event.rise])))
    with closing(indexed(story.log)) as index:
        assert [each.event.change for each in index.events(0, 9)] == ["raised", "cleared", change]


def test_a_fed_shelf_and_fed_works_go_by_the_clock_beside_a_dated_mesh_without_any_rounds(
    tmp_path, monkeypatch
):
    def true_ms(alerting, wall_s, fed=False):
        return sound(alerting, wall_s, fed) if fed else None

    sound = Alerting.true_ms
    monkeypatch.setattr(Alerting, "true_ms", true_ms)
    set_clock(monkeypatch, fed_ms(100) / 1000)
    with served(two_sided(tmp_path / "site"), tmp_path, real_time=True) as cluster:
        (story := Story(cluster, None)).play(3, damaged(-100))
        url, name = cluster.urls[0], story.alarm
        eventually(lambda: post(url, "shelve", name, seconds=60).is_success)
        planned = http.post(f"{url}/api/works", json={"sensors": ["S3"], "seconds": 60}).json()
        assert (planned["state"], planned["start"]) == ("active", iso(fed_ms(100)))
        assert states(url) == {name: "shelved"}
        set_clock(monkeypatch, fed_ms(101) / 1000)
        eventually(lambda: states(url) == {name: "new"})
        assert [each["state"] for each in answered(f"{url}/api/works")] == ["over"]


def test_a_steady_lag_of_the_fed_rounds_is_noted_for_their_side(tmp_path, monkeypatch, impatient):
    def play():
        set_clock(monkeypatch, fed_ms(story.tick + 101) / 1000)
        story.play(1)
        return answered(f"{cluster.urls[0]}/api/alarms") and cluster.notes_of(FedClockNote)

    with served(two_sided(tmp_path / "site"), tmp_path, real_time=True) as cluster:
        story = Story(cluster, None)
        assert eventually(play)[0].lag_ms in (100 * STEP_MS, 101 * STEP_MS)


def test_a_second_failure_of_a_fed_gauge_is_another_alert_while_the_mesh_is_down(
    tmp_path, processes, impatient
):
    def firing():
        return [each["labels"] for each in pager.manager.firing()]

    pager = pagers.ByAlertmanager(processes, tmp_path)
    with served(two_sided(tmp_path / "site"), tmp_path, **pager.options()) as cluster:
        (story := Story(cluster, None)).play(3, damaged(-80))
        first = eventually(firing)
        post(cluster.urls[0], "acknowledge", story.alarm).raise_for_status()
        eventually(lambda: not firing())
        story.play(14)
        story.play(3, damaged(-80))
        assert eventually(firing) != first


@pytest.mark.parametrize("is_alone", [False, True])
def test_a_further_rise_that_0_5_0_has_sent_stays_the_same_alert(tmp_path, processes, impatient, is_alone):
    def firing(name="outlier-1-0"):
        return [each["labels"] for each in pager.manager.firing() if each["labels"]["alarm"] == name]

    pager = pagers.ByAlertmanager(processes, tmp_path)
    with served(two_sided(tmp_path / "site"), tmp_path, **pager.options()) as cluster:
        (story := Story(cluster, None)).play(3, damaged(-80))
        story.play(3, damaged(-300))
        eventually(lambda: ["again" in each for each in firing()] == [True])
        (alert,) = pager.manager.firing()
        cluster.stop(0)
        pager.manager.process.kill()
        pager.manager.process.wait()
        del alert["labels"]["again"]
        http.post(f"{pager.manager.start().url}/api/v2/alerts", json=[alert]).raise_for_status()
        story.play(3, [300, 900, *SOUND[2:]])
        save_findings(cluster)
        cluster.saving = cluster.backends[0].serving = not is_alone
        cluster.start(0)
        eventually(lambda: len(pager.open()) > 1)
        assert firing() == [alert["labels"]]
        cluster.saving = cluster.backends[0].serving = True
        story.play(3, [10, 900, *SOUND[2:]])
        eventually(lambda: ["again" in each for each in firing()] == [True])


def test_lasting_fed_damage_rises_once_after_a_restore_though_the_mesh_has_never_saved_a_round(tmp_path):
    log = Log(two_sided(tmp_path))
    for tick in range(16):
        log.save_late(verdict(log.site, True, tick, damaged(-100)))
        if tick == 3:
            log.save_note(msgpack.encode(Act(b"1", ("outlier-1-0",), "", "")))
            log.save_note(msgpack.encode(Started("a", None, True, (0, log.tip.notes))))
    with closing(indexed(log)) as index:
        assert [each.event.change for each in index.events(0, 9)] == ["raised", "acknowledged", "raised"]


@pytest.mark.parametrize("fed", [False, True])
def test_an_absence_that_was_paged_amid_works_rises_only_after_them(tmp_path, fed):
    """A station without its index knows of no works."""

    def absent(ticks):
        return [verdict(site, fed, tick, SOUND, [0]) for tick in ticks]

    log, lone = Log(site := two_sided(tmp_path)), Panel()
    save = log.save_late if fed else log.save
    take = partial(lone.take_late, find={}.get) if fed else lone.take_round
    (page,) = (event for each in absent(range(1, 12)) for event in take(each, site))
    save(verdict(site, fed, 0, SOUND))
    plan = structs.replace(works(page.rise.sensors, 1), lasts_ms=15_000 * STEP_S[fed])
    Story.act(SimpleNamespace(log=log, tick=0, off_ms=None), plan)
    for each in absent(range(1, 12)):
        save(each)
    log.save_note(msgpack.encode(Paged([page.rise])))
    for each in absent(range(12, 30)):
        save(each)
    with closing(indexed(log)) as index:
        events = [each.event for each in index.events(0, 9) if hasattr(each, "event")]
    assert [(each.change, each.alarm.reason) for each in events] == [
        ("cleared", "its sensors are retired, or under works"),
        ("raised", None),
    ]


def test_works_on_a_fed_region_excuse_a_mesh_sensor_that_a_revision_puts_there(tmp_path):
    log = Log(two_sided(tmp_path))
    log.edit(sensors=lambda rows: [row | {"z": 50 * (row["sensor"] == "S1")} for row in rows])
    (story := Story(log, 0)).play(3)
    story.act(structs.replace(works([], 15), region=Region(z=(40, 60))))
    story.play(1)
    log.edit(sensors=lambda rows: [row | {"z": 50} if row["sensor"] == "S0" else row for row in rows])
    for _ in range(80):
        log.save(verdict(log.site, False, log.tip.rounds, SOUND, [0]))
    with closing(indexed(log)) as index:
        (rise,) = (each.event for each in index.events(0, 9) if hasattr(each, "event"))
    assert rise.round > 70


def test_one_shelving_of_both_sides_tells_each_alarm_its_own_end(tmp_path):
    with served(two_sided(tmp_path / "site"), tmp_path) as cluster:
        story, url = Story(cluster, -YEAR_MS), cluster.urls[0]
        story.play(3, damaged(-100))
        for tick in range(13, 16):
            made = verdict(cluster.site, False, tick, damaged(-100))
            cluster.save(structs.replace(made, time_ms=made.time_ms - YEAR_MS))
        names = tuple(each["id"] for each in answered(f"{url}/api/alarms")["alarms"])
        story.act(Act(b"1", names, "", "", lasts_ms=10 * STEP_MS))
        eventually(lambda: set(states(url).values()) == {"shelved"})
        alarms = answered(f"{url}/api/alarms")["alarms"]
        events = answered(f"{url}/api/events")
    ends = {each["id"]: each["shelved"]["until"] for each in alarms}
    assert len({*ends.values()}) == 2
    assert {each["id"]: each["actions"][-1]["until"] for each in alarms} == ends
    assert {each["alarm"]: each["action"]["until"] for each in events if each["action"]} == ends
    years = {each["id"]: each["raised"][:4] for each in alarms}
    assert len({*years.values()}) == 2
    assert {each["id"]: each["shelved"]["time"][:4] for each in alarms} == years
    assert {each["alarm"]: each["time"][:4] for each in events if each["action"]} == years
