"""Which round a record belongs to, and when that is judged."""

import itertools

import numpy as np
import pytest

from harness.feeds import THRESHOLD, K, append, readings, wired_site
from oddspan.alarms.panel import Panel
from oddspan.feed import cells
from oddspan.feed.judge import CentralJudge
from oddspan.protocol.messages import StationToGateway
from oddspan.protocol.names import follows

LONG = "time,sensor,value\n"


def long(logger, record, sensors=range(8)):
    return "".join(f"{logger.stamp(record)},H{n + 1},{logger.values(record)[n]}\n" for n in sensors)


def outline(verdicts):
    return [(each.tick, each.covered) for each in verdicts]


def test_batches_of_ten_make_whole_rounds(begin, path):
    bench, logger = begin()
    append(path, logger.header)
    for record in range(30):
        if record % 10 == 9:
            append(path, logger.lines(range(record - 9, record + 1)))
        bench.run(30)
    assert outline(bench.verdicts()) == [(tick, 8) for tick in range(30)]


def test_an_outage_is_refused_when_its_alarm_is_due_and_its_backlog_is_late(begin, path):
    bench, logger = begin()
    append(path, logger.header + logger.lines([0]))
    assert outline(bench.run(314)) == [(0, 8)]
    assert outline(bench.run(1)) == [(tick, 0) for tick in range(1, 11)]
    assert outline(bench.run(45)) == [(11, 0)]
    append(path, logger.lines(range(1, 13)))
    backlog = bench.run()
    assert [(each.tick, readings(each)) for each in backlog] == [(n, logger.values(n)) for n in range(1, 13)]


def test_a_logger_whose_clock_is_behind_gets_rounds_again_after_an_outage(begin, path):
    bench, logger = begin(at=5)
    append(path, logger.header + logger.lines([0]))
    head = bench.run(600)[-1].tick + 1
    for record in range(20, 30):
        append(path, logger.lines([record]))
        assert outline(bench.run(30)) == [(record, 8)]
    assert 20 < head < 30


def test_a_round_waits_its_allowance_and_no_old_record_stands_in(begin, path):
    bench, logger = begin(more="[feed]\nlate_seconds = 20")
    append(path, LONG + long(logger, 0, range(7)))
    assert bench.run(19) == []
    append(path, long(logger, 0, [7]))
    assert outline(bench.run(11)) == [(0, 8)]
    append(path, long(logger, 1, range(6)))
    assert bench.run(19) == []
    (partial,) = bench.run(1)
    assert (partial.status, partial.unreached, readings(partial)) == (
        "partial",
        [(6, 8)],
        logger.values(1)[:6],
    )
    append(path, long(logger, 1, [6, 7]))
    (late,) = bench.run()
    assert (late.name, late.time_ms, readings(late)) == (partial.name, partial.time_ms, logger.values(1))
    assert "came 20 s after their time" in bench.warning
    append(path, long(logger, 0) + long(logger, 1))
    assert bench.run(60) == []


def test_records_that_overtake_each_other_within_the_allowance_are_in_time(begin, path):
    bench, logger = begin(at=2)
    for text in logger.header + logger.lines([0]), logger.lines([2]), logger.lines([1]):
        append(path, text)
        bench.run(5)
    assert outline(bench.verdicts()) == [(0, 8), (1, 8), (2, 8)]


def test_a_fast_logger_gives_each_round_its_nearest_record(begin, path):
    bench, logger = begin()
    logger.step_s = 4
    append(path, logger.header)
    for record in range(17):
        append(path, logger.lines([record]))
        bench.run(4)
    assert [readings(each) for each in bench.verdicts()] == [logger.values(n) for n in (0, 7, 15)]


def test_a_slow_logger_is_told_its_round_seconds(begin, path):
    bench, logger = begin(at=10)
    append(path, logger.header + logger.lines(range(0, 10, 2)))
    assert [each.covered for each in bench.run(15)] == [8, 0] * 4 + [8]
    assert "set round_seconds = 60" in bench.warning


def test_neither_a_failed_gauge_nor_one_that_is_not_due_holds_a_round_up(begin, path):
    bench, logger = begin(more="[readings]\ndue_seconds = {H8 = 120}")
    append(path, LONG + long(logger, 0))
    waited = []
    for record in range(1, 5):
        bench.run(30)
        append(path, long(logger, record, range(6)) + f"{logger.stamp(record)},H7,NAN\n")
        waited.append(not bench.run())
    assert waited == [True, False, False, True]
    assert [(each.unreached, each.no_reading) for each in bench.verdicts(1)] == [([], [(6, 8)])] * 3


def test_a_damaged_gauge_alarms_though_a_feed_s_slow_gauges_report_in_turn(begin, path):
    bench, logger = begin(more="[readings]\ndue_seconds = {strain = 120}")
    append(path, LONG)
    for record in range(16):
        for n in range(record % 4, 8, 4):
            append(path, f"{logger.stamp(record)},H{n + 1},{100 if n == 3 else 600}\n")
        bench.run(30)
    verdicts = bench.verdicts()
    assert sum(each.covered for each in verdicts) == 32
    panel, rounds = Panel(), (each.numbered(number) for number, each in enumerate(verdicts))
    events = [event for each in rounds for event in panel.take_round(each, bench.history.site)]
    assert [each.alarm.id for each in events] == ["outlier-3-11"]


def test_a_long_standstill_costs_no_records_and_what_lies_before_it_is_late(begin, path):
    bench, logger = begin(at=10**5)
    append(path, logger.header + logger.lines([0, 10**5]))
    first, second = bench.run(15)
    assert first.clock != second.clock and follows(second.name, second.after, first.name)
    append(path, logger.lines([5]))
    (late,) = bench.run()
    assert readings(late) == logger.values(5) and not follows(late.name, late.after, second.name)


def test_rounds_go_on_after_the_machine_s_clock_was_a_year_ahead(begin, path):
    bench, logger = begin()
    append(path, logger.header + logger.lines([0]))
    last = bench.run(3e7)[-1]
    bench.run(30 - 3e7)
    append(path, logger.lines([1]))
    (verdict,) = bench.run()
    assert readings(verdict) == logger.values(1) and follows(verdict.name, verdict.after, last.name)


def test_a_record_is_not_judged_again_once_its_values_are_forgotten(begin, path, monkeypatch):
    monkeypatch.setattr(cells, "KEPT_BYTES", 0)
    bench, logger = begin(at=3)
    append(path, LONG + long(logger, 0) + long(logger, 1, range(4)))
    bench.run(15)
    bench.save()
    append(path, long(logger, 2))
    bench.run()
    append(path, long(logger, 0) + long(logger, 1, range(4)))
    assert bench.run(15) == []
    append(path, long(logger, 1))
    (late,) = bench.run(15)
    assert (late.tick, late.unreached, readings(late)) == (1, [], logger.values(1))


def test_records_that_come_after_their_round_s_values_are_forgotten_are_judged_among_the_log_s(
    begin, path, monkeypatch
):
    monkeypatch.setattr(cells, "KEPT_BYTES", 0)
    bench, logger = begin(at=12)
    append(path, LONG)
    for records in range(10), [10]:
        append(path, "".join(long(logger, n, range(7)) for n in records))
        bench.run(15)
        bench.save()
    append(path, "".join(long(logger, n, [7]) for n in range(10)))
    wanted = [("complete", logger.values(n)) for n in range(10)]
    assert [(each.status, readings(each)) for each in bench.run(15)] == wanted


def test_a_feed_that_has_lost_its_folder_goes_on_after_the_last_saved_round(begin, path):
    bench, logger = begin(at=5)
    append(path, logger.header + logger.lines(range(3)))
    bench.run()
    bench.save()
    bench.lose_folder()
    append(path, logger.lines([3, 4]))
    assert not bench.feed.follow(bench.history, StationToGateway(0, log="log"), bench.now_s)
    assert [readings(each) for each in bench.run()] == [logger.values(3), logger.values(4)]


def test_records_before_the_stated_time_are_passed_over(begin, path):
    bench, logger = begin(at=5, since="2027-03-25T08:02Z")
    append(path, logger.header + logger.lines(range(5)))
    assert [readings(each) for each in bench.run()] == [logger.values(4)]


@pytest.mark.parametrize("saved", [0, 1])
def test_an_unsaved_verdict_is_judged_again_if_the_log_loses_its_revision(begin, path, tmp_path, saved):
    bench, logger = begin()
    append(path, logger.header + logger.lines(range(saved)))
    bench.run()
    bench.save()
    bench.revise(wired_site(tmp_path / "revised", more="high = 100"))
    append(path, logger.lines([saved]))
    (before,) = bench.run(30 * saved)
    assert before.revision == 1 and before.channels[0].beyond
    bench.history = bench.history.first(1)
    bench.recover(discard=True)
    bench.run()
    (after,) = bench.verdicts()
    assert (after.time_ms, after.revision, readings(after)) == (before.time_ms, 0, logger.values(saved))
    assert not after.channels[0].beyond
    assert after.name == before.name if saved else after.tick == before.tick  # An empty log gets a new clock.
    bench.save()
    assert (bench.rounds[saved:], bench.late) == ([after], [])


def test_a_site_may_save_only_the_listed_values(begin, path):
    bench, logger = begin(more="[feed]\nsave_values = false")
    append(path, logger.header + logger.lines([0]))
    assert [len(readings(each)) for each in bench.run()] == [2]


def test_a_gauge_that_sticks_is_reported(begin, path):
    bench, logger = begin(at=200)
    lines = logger.lines(range(200)).splitlines()
    append(path, logger.header + "\n".join([*lines[:160], *(line[:-3] + "600" for line in lines[160:]), ""]))
    assert {sensor for each in bench.run() for sensor, stuck in each.motions if stuck} == {7}


@pytest.mark.parametrize("absent", [1, 2])
def test_an_outlier_is_certain_just_if_no_unreached_reading_could_hide_it(tmp_path, absent):
    judge, seen = CentralJudge(wired_site(tmp_path)), set()
    unreached = np.arange(8) >= 8 - absent
    for pair in itertools.product([600, 800, 849, 850], repeat=2):
        steps = np.where(unreached, np.nan, [*pair, *range(600, 606)])
        (verdict,) = judge.decision(0, steps, judge.distances(steps[None])[0], (), unreached).channels
        for entry in verdict.threshold:
            near = np.count_nonzero(np.abs(steps - entry.value) < THRESHOLD) - 1
            assert entry.certain == (near + absent < K)
            seen.add(entry.certain)
    assert seen == {False, absent < K}
