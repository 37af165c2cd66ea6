"""A log whose events were found by other rules, such as those of 0.4.0, hides no damage from today's."""

import numpy as np
import pytest
from msgspec.structs import replace

from harness.sites import random_site
from harness.web.fake import START, Log, decide, decide_exactly, save_findings
from harness.web.helpers import small_site
from oddspan.alarms import peers
from oddspan.alarms.findings import Findings, LogPosition, as_notes
from oddspan.alarms.latch import UNHEEDED, Latch
from oddspan.alarms.marks import Course
from oddspan.alarms.notes import Act, Pin, encode_note
from oddspan.alarms.panel import Panel
from oddspan.alarms.rules import Tracker
from oddspan.feed.judge import CentralJudge
from oddspan.history import index

SENSORS = 20
CHANNELS = {"outlier": {"k": 3, "threshold": 60}, "limit": {"high": 90}}


def log_for(kind, folder):
    return Log(random_site(folder, sensors=SENSORS, channels={"cables": CHANNELS[kind]}))


def play(log, value, rounds):
    """S4 reads that value. Returns the rises that page."""
    before = max((each.end.events for each in log.notes_of(Findings)), default=0)
    for _ in range(rounds):
        log.save(decide_exactly(log.site, log.tip.rounds, [value * (s == 4) for s in range(SENSORS)]))
    events = (each.event for each in save_findings(log).events(before, 99))
    return [each.rise for each in events if each.change == "raised" and not each.alarm.shelf]


def act(log, alarm, **how):
    log.save_note(encode_note(Act(b"%d" % log.tip.notes, (str(alarm),), "", "", **how)))
    save_findings(log)


def save_more_findings(log):
    log.save_note(encode_note(Pin(b"pin", 9, True, "", "")))
    save_findings(log)


def heed_no_operator(rules, is_taken=UNHEEDED.is_taken):
    rules.setattr(Panel, "_heed", lambda *_: UNHEEDED._replace(is_taken=is_taken))


def let_shelves_outlast_resets(rules):
    def take_act(panel, act, *rest):
        shelves, events = dict(panel.shelves), todays(panel, act, *rest)
        if act.reset:
            kept = (each for each in events if each.change != "unshelved")
            events = [replace(e, alarm=replace(e.alarm, shelf=shelves[e.alarm.tag])) for e in kept]
            panel.apply(events[-1])
        return events

    todays = Panel.take_act
    rules.setattr(Panel, "take_act", take_act)
    rules.setattr(Panel, "_over_with_round", lambda *_: set())


@pytest.mark.parametrize("lasts", [True, False], ids=["lasting", "over"])
@pytest.mark.parametrize("has_other_id", [False, True], ids=["same id", "other id"])
@pytest.mark.parametrize("kind", CHANNELS)
def test_a_second_failure_that_the_saved_events_lack_pages_once(tmp_path, kind, has_other_id, lasts):
    log = log_for(kind, tmp_path)
    with pytest.MonkeyPatch.context() as rules:
        heed_no_operator(rules, lambda name: has_other_id and "." not in name)
        (first,) = play(log, 100, 3)
        act(log, first.alarm)
        assert play(log, 0, 12) + play(log, 110, 5) + play(log, 110 * lasts, 12) == []
        save_more_findings(log)
    (again,) = play(log, 110 * lasts, 1)
    assert (again.alarm, again.escalated) == (first.alarm, True)
    assert has_other_id or (again.reading or again.excursion.sample).value == 110
    act(log, first.alarm, seen_round=log.tip.rounds - 3)
    assert [each.state for each in save_findings(log).open_alarms()] == ["new"]
    act(log, first.alarm)
    assert play(log, 110 * lasts, 15) == []


@pytest.mark.parametrize("kind", CHANNELS)
def test_a_second_failure_that_was_acknowledged_without_an_event_pages_nobody(tmp_path, kind):
    log = log_for(kind, tmp_path)
    with pytest.MonkeyPatch.context() as rules:
        heed_no_operator(rules)
        (first,) = play(log, 100, 3)
        act(log, first.alarm)
        assert play(log, 0, 12) + play(log, 110, 5) == []
        act(log, first.alarm)
    assert play(log, 110, 15) == []


@pytest.mark.parametrize("checkpoint_rounds", [2880, 1])
@pytest.mark.parametrize("has_failed", [False, True], ids=["fails later", "has failed"])
def test_a_shelf_that_has_outlasted_a_reset_hides_no_new_damage(tmp_path, has_failed, checkpoint_rounds):
    log = log_for("outlier", tmp_path)
    with pytest.MonkeyPatch.context() as rules:
        let_shelves_outlast_resets(rules)
        rules.setattr(index, "CHECKPOINT_ROUNDS", checkpoint_rounds)
        (first,) = play(log, 100, 3)
        act(log, first.alarm, rounds=1000)
        play(log, 0, 12)
        act(log, first.alarm, reset=True)
        assert play(log, 500 * has_failed, 4) == []
    (new,) = play(log, 500, 15)
    assert new.alarm != first.alarm


def test_a_shelf_holds_that_was_renewed_for_the_alarm_which_rose_under_it(tmp_path):
    log = log_for("outlier", tmp_path)
    with pytest.MonkeyPatch.context() as rules:
        let_shelves_outlast_resets(rules)
        (first,) = play(log, 100, 3)
        act(log, first.alarm, rounds=1000)
        play(log, 0, 12)
        act(log, first.alarm, reset=True)
        play(log, 500, 4)
        act(log, "outlier-4-17", rounds=1000)
    assert play(log, 500, 15) == []


def test_a_second_failure_pages_after_a_shelf_that_ran_out_under_other_rules(tmp_path):
    log = log_for("outlier", tmp_path)
    with pytest.MonkeyPatch.context() as rules:
        heed_no_operator(rules, lambda name: "." not in name)
        (first,) = play(log, 100, 3)
        act(log, first.alarm, rounds=5)
        play(log, 0, 12)
    assert [each.alarm for each in play(log, 110, 15)] == [first.alarm]


def save_a_checkpoint_without_counts(log):
    """As 0.4.0 did, whose checkpoints know no chronology."""
    found = save_findings(log)
    memory = replace(found.memory, panel=Panel(Tracker(log.tip.rounds)))
    log.save_note(*as_notes(Findings(found.progress.filed.mark, memory.mark, [], memory.checkpoint())))


@pytest.mark.parametrize("kind", ["unreached", "no_reading"])
def test_an_absence_that_the_saved_events_lack_rises_in_the_next_round(tmp_path, kind):
    log = Log(small_site(tmp_path))
    log.save(**{kind: [(4, 5)]}, times=10)
    log.save_note(*as_notes(Findings(LogPosition(), LogPosition(log.tip.rounds, log.tip.notes), [])))
    log.save(**{kind: [(4, 5)]}, times=3)
    assert [each.id for each in save_findings(log).open_alarms()] == [f"{kind}-10"]


@pytest.mark.parametrize("first_tick", [0, 500])
def test_a_backlog_from_before_the_last_release_s_checkpoint_raises_only_what_its_rounds_lacked(
    tmp_path, first_tick
):
    def verdict(number, **made_up):
        time_ms = 1000 * (int(START.timestamp()) + 30 * number)
        return replace(decide(log.site, first_tick + number, **made_up), clock=7, time_ms=time_ms)

    log = Log(small_site(tmp_path))
    for number in range(20):
        damage = {"outliers": [4], "unreached": [(6, 7)]} if 2 <= number < 6 else {}
        log.save(verdict(number, **damage).numbered(number))
    save_findings(log)
    act(log, "outlier-4-4", reset=True)
    log.save(verdict(20).numbered(20))
    save_a_checkpoint_without_counts(log)
    for number in range(2, 6):
        log.save_late(verdict(number, outliers=[4, 6]))
    assert [each.id for each in save_findings(log).open_alarms()] == ["outlier-6-20"]


@pytest.mark.parametrize(("good_rounds", "bad_rounds"), [(6, 0), (12, 0), (12, 12)])
def test_an_absence_whose_end_the_saved_events_lack_hides_no_second_one(tmp_path, good_rounds, bad_rounds):
    log, dead = Log(small_site(tmp_path)), {"no_reading": [(4, 5)]}
    log.save(**dead, times=10)
    start = save_findings(log).progress.filed.mark
    log.save(outliers=[6], times=good_rounds)
    log.save(**dead, times=bad_rounds)
    log.save_note(*as_notes(Findings(start, start._replace(rounds=log.tip.rounds, notes=log.tip.notes), [])))
    log.save(times=12 - good_rounds)
    log.save(**dead, times=12)
    assert [each.state for each in save_findings(log).open_alarms() if "no_reading" in each.id] == [
        "returned",
        "new",
    ]


def test_an_absence_rises_in_the_next_round_if_another_station_has_saved_its_own_without_it(tmp_path):
    log = Log(small_site(tmp_path))
    log.save(no_reading=[(4, 5)], times=10)
    log.save_note(*as_notes(Findings(LogPosition(), LogPosition(log.tip.rounds, log.tip.notes), [])))
    log.save(no_reading=[(4, 5)])
    (rise,) = save_findings(log).events(0, 99)
    assert rise.event.round == 10


@pytest.mark.parametrize("has_checkpoint", [True, False])
@pytest.mark.parametrize(("grown", "pages"), [(1000, 0), (1700, 0), (2000, 1), (0, 0)])
def test_an_upgrade_pages_no_damage_that_has_stayed_as_the_last_release_left_it(
    tmp_path, has_checkpoint, grown, pages
):
    """That release paged a doubled distance, and no repair. The first ones paged no growth at all."""
    log = log_for("outlier", tmp_path)
    (first,) = play(log, 1000, 3)
    act(log, first.alarm)
    found = save_findings(log)
    for _ in range(20):
        log.save(decide_exactly(log.site, log.tip.rounds, [grown * (s == 4) for s in range(SENSORS)]))
    memory, start = found.memory, found.progress.filed.mark
    memory.mark = start._replace(rounds=log.tip.rounds, notes=log.tip.notes)
    tracker, latch = memory.panel.tracker, Latch(log.tip.rounds - 1 if grown else 2, not grown, not grown)
    memory.panel.tracker = Tracker(log.tip.rounds, latches=dict.fromkeys(tracker.latches, latch))
    checkpoint = memory.checkpoint() if has_checkpoint else None
    log.save_note(*as_notes(Findings(start, memory.mark, [], checkpoint, keeps_counts=True)))
    assert len(play(log, grown, 15)) == pages
    assert [each.alarm for each in play(log, 9000, 3)] == [first.alarm]


@pytest.mark.parametrize("is_fed", [False, True], ids=["mesh", "feed"])
def test_an_upgrade_pages_no_acknowledged_member_of_a_failed_crowd_again(tmp_path, is_fed):
    """The last release showed other listings and knew no peers, so it missed the fourth to fail."""
    log = Log(random_site(tmp_path, sensors=12, channels={"cables": CHANNELS["outlier"]}))
    judge, rows = CentralJudge(log.site), np.zeros((70, 12))
    for sensor in range(4):
        rows[5 * sensor :, sensor] = np.resize([1000, 1002, 1001], 70 - 5 * sensor)

    def save(numbers):
        for number in numbers:
            row = rows[number]
            fed = judge.decision(number, row, judge.distances(row[None])[0], None, np.zeros(12, bool))
            log.save(fed if is_fed else decide_exactly(log.site, number, row))

    with pytest.MonkeyPatch.context() as rules:
        rules.setattr(peers, "has_every_value", lambda *_: False)
        rules.setattr(Course, "_level", lambda _, own: own.instant)
        save(range(40))
        for alarm in save_findings(log).open_alarms():
            act(log, alarm.id)
    save(range(40, 70))
    states = {each.origin.alarm.sensor: each.state for each in save_findings(log).open_alarms()}
    assert states == dict.fromkeys(range(3), "standing") | ({3: "new"} if is_fed else {})
