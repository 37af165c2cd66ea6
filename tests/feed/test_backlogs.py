"""Live records go before backlogs, and the log ends up with the same readings. Slices are made small here."""

import os
from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import numpy as np
import pytest

from harness.feeds import Logger, append, readings, wired_site
from harness.known import known_issue, symptom
from oddspan.feed import files, queues, rounds, tails, text
from oddspan.feed.held import Stage
from oddspan.log.decision import PEAKS
from oddspan.log.values import values_of
from oddspan.site.history import History
from oddspan.site.load import load_site

LIMITS, PAST = "high = 700\nhigh_high = 800", 600
LIVE, PIER = range(4), range(4, 8)


@pytest.fixture(autouse=True)
def small_slices(monkeypatch):
    monkeypatch.setattr(text, "PIECE_BYTES", 500)
    monkeypatch.setattr(files, "STEP_BYTES", 8000)
    monkeypatch.setattr(files, "BULK_BYTES", 1000)
    monkeypatch.setitem(queues.STEP_BYTES, Stage.NEW, 3000)
    monkeypatch.setattr(tails, "LONG_BYTES", 6000)
    monkeypatch.setattr(rounds, "STEP_CELLS", 200)
    monkeypatch.setattr(rounds, "LEAP_ROUNDS", 100)


def write(path, logger, sensors, records, value=None):
    """The first of these sensors reads `value`."""
    if not path.exists():
        append(path, f"time,{','.join(logger.names[each] for each in sensors)}\n")
    for record in records:
        own = [logger.values(record)[each] for each in sensors]
        append(path, f"{logger.stamp(record)},{','.join(map(str, [value or own[0], *own[1:]]))}\n")


def verdicts_before_the_overload(bench):
    """And the steps."""
    first = len(bench.saved)
    for step in range(1, 100):
        bench.step()
        bench.save()
        if found := [n for n, (each, _) in enumerate(bench.saved[first:]) if 900 in readings(each)]:
            return found[0], step
    raise AssertionError("it is not judged")


def unread_bytes(bench):
    return bench.spool.db.execute("SELECT sum(length(body)) FROM pieces").fetchone()[0] or 0


def assert_all_saved(bench, logger, sensors, records):
    for _ in range(2):
        bench.run(70)
        bench.save()
    saved = {
        (round((each.time_ms / 1000 - logger.start_s) / 30), sensor): own.value
        for each, _ in bench.saved
        if each.reason != PEAKS
        for sensor, own in values_of(each).items()
    }
    assert all(saved.get((n, sensor)) == logger.values(n)[sensor] for n in records for sensor in sensors)


@pytest.fixture
def running(begin, path):
    """A feed of a folder that has judged the live logger up to the present."""
    bench, logger = begin(path.parent, at=PAST, more=LIMITS)
    write(path.with_name("live.csv"), logger, LIVE, range(PAST - 3, PAST))
    bench.run(16)
    bench.save()
    return bench, logger


@pytest.mark.parametrize("steps_before", [0, 1, 5, 25])
@pytest.mark.parametrize("downloads", [1, 20])
def test_a_live_overload_is_judged_at_once_while_a_backlog_is_read(running, path, steps_before, downloads):
    bench, logger = running
    for part, records in enumerate(np.split(np.arange(PAST), downloads)):
        write(path.with_name(f"pier_{part:02}.csv"), logger, PIER, records.tolist())
    for _ in range(steps_before):
        bench.step()
    bench.save()
    write(path.with_name("live.csv"), logger, LIVE, [PAST], 900)
    before, steps = verdicts_before_the_overload(bench)
    assert steps == 1 and before <= 26
    assert_all_saved(bench, logger, PIER, range(PAST))
    assert len(bench.rounds) <= 5 and len(bench.late) == PAST


def test_a_round_that_is_judged_beside_an_unread_backlog_awaits_its_sensors(running, path):
    bench, logger = running
    bench.now_s += 100
    write(path, logger, PIER, range(PAST + 1))
    write(path.with_name("live.csv"), logger, LIVE, [PAST], 900)
    verdicts_before_the_overload(bench)
    assert bench.rounds[-1].awaited == bench.rounds[-1].unreached == [(4, 8)]


@pytest.mark.parametrize("at", [PAST - 2, PAST - 2.2], ids=["a round's own", "a peak"])
def test_an_overload_that_is_a_little_late_goes_before_a_late_backlog(running, path, at):
    bench, logger = running
    write(path.with_name("event.csv"), logger, [4], [PAST - 2] * (at != PAST - 2))
    write(path, logger, range(5, 8), range(PAST - 30))
    bench.feed.gather(bench.now_s, at_once=True)
    for _ in range(12):
        bench.now_s += 2
        bench.step()
    bench.save()
    append(path.with_name("event.csv"), f"{logger.stamp(at)},900\n")
    assert verdicts_before_the_overload(bench)[1] == 1 and len(bench.late) < PAST / 2


def after_a_stop(begin, path, first_value=None):
    bench, logger = begin(path.parent, more=LIMITS)
    write(path.with_name("live.csv"), logger, LIVE, [0])
    write(path, logger, PIER, [0])
    bench.run()
    bench.save()
    bench.now_s += 30 * PAST
    write(path.with_name("live.csv"), logger, LIVE, range(1, PAST), first_value)
    write(path, logger, PIER, range(1, PAST))
    bench.restart()
    return bench, logger


def test_the_backlogs_of_a_stopped_feed_make_whole_rounds_however_long_they_take(begin, path):
    bench, _ = after_a_stop(begin, path)
    while bench.step():
        bench.now_s += 1
    bench.save()
    assert [each.covered for each in bench.rounds] == [8] * PAST and not bench.late


def test_an_overload_that_lasts_through_a_backlog_is_judged_at_once_and_costs_no_round(begin, path):
    bench, _ = after_a_stop(begin, path, 900)
    verdicts_before_the_overload(bench)
    assert unread_bytes(bench) > path.stat().st_size
    while bench.step():
        bench.now_s += 1
    bench.save()
    assert [each.covered for each in bench.rounds[4:]] == [8] * (PAST - 4) and len(bench.late) <= 3


@pytest.mark.parametrize("first_value", [None, 750], ids=["sound", "beyond a lesser limit"])
def test_a_live_overload_waits_for_none_of_the_rounds_of_a_stopped_feed(begin, path, first_value):
    bench, logger = after_a_stop(begin, path, first_value)
    write(path.with_name("live.csv"), logger, LIVE, [PAST], 900)
    assert verdicts_before_the_overload(bench)[0] == 0 and unread_bytes(bench) > path.stat().st_size
    assert_all_saved(bench, logger, range(1, 8), range(PAST))
    write(path.with_name("live.csv"), logger, LIVE, [PAST + 6])
    bench.run(70)
    bench.save()
    assert readings(bench.rounds[-1]) == logger.values(PAST + 6)[:4]


@pytest.mark.parametrize("since", [0, 1], ids=["since before the stop", "since the stop"])
def test_a_live_overload_waits_for_no_backlog_though_another_gauge_stands_beyond_its_limit(
    begin, path, since
):
    bench, logger = begin(path.parent, more=LIMITS)
    write(path.with_name("live.csv"), logger, LIVE, [0])
    write(path, logger, PIER, [0], None if since else 950)
    bench.run()
    bench.save()
    bench.now_s += 30 * PAST
    write(path.with_name("live.csv"), logger, LIVE, range(1, PAST))
    write(path.with_name("live.csv"), logger, LIVE, [PAST], 900)
    write(path, logger, PIER, range(1, PAST + 1), 950)
    bench.restart()
    assert verdicts_before_the_overload(bench)[0] < 10


def test_a_live_overload_waits_for_no_backlog_in_which_its_gauge_s_last_one_has_ended(begin, path):
    bench, logger = begin(more=LIMITS)
    write(path, logger, range(8), [0], 950)
    bench.run()
    bench.save()
    bench.now_s += 30 * PAST
    write(path, logger, range(8), range(1, PAST))
    write(path, logger, range(8), [PAST], 900)
    bench.restart()
    assert verdicts_before_the_overload(bench)[0] == 0


def test_a_short_backlog_that_ends_in_a_live_overload_makes_rounds(begin, path, monkeypatch):
    monkeypatch.setattr(files, "STEP_BYTES", 80_000)
    monkeypatch.setattr(rounds, "LEAP_ROUNDS", 200)
    bench, logger = begin(more=LIMITS)
    write(path, logger, range(8), [0])
    bench.run()
    bench.save()
    bench.now_s += 30 * 190
    write(path, logger, range(8), range(1, 190))
    write(path, logger, range(8), [190], 900)
    assert verdicts_before_the_overload(bench)[1] <= 2 * queues.SHORT_SLICES
    assert [each.covered for each in bench.rounds] == [8] * 191 and not bench.late


@pytest.mark.parametrize("zeros", [[100], [100, 200]])
def test_a_new_spool_gives_the_rounds_of_a_gap_the_zeros_of_their_own_times(begin, path, tmp_path, zeros):
    bench, logger = begin(path.parent, more=LIMITS)
    write(path.with_name("live.csv"), logger, LIVE, [0])
    bench.run(16)
    bench.save()
    for zero in zeros:
        bench.now_s += 30 * 400
        bench.revise(wired_site(tmp_path / "revised", more=LIMITS, columns={"zero": zero}), dated=True)
    bench.now_s = logger.start_s + 30 * 1200
    write(path.with_name("live.csv"), logger, LIVE, [1200])
    bench.run(16)
    bench.save()
    bench.lose_folder()
    write(path, logger, PIER, records := [400, 401, 800, 801])
    found = [logger.values(n)[4] - readings(x)[0] for n, x in zip(records, bench.run(70), strict=True)]
    assert found == [0, 100, 100, zeros[-1]]


def test_a_new_spool_keeps_the_zeros_from_before_a_restored_log_s_first_round(begin, path, tmp_path):
    bench, logger = begin(path.parent, more=LIMITS)
    backup, live = bench.backup()[0], path.with_name("live.csv")
    write(live, logger, LIVE, [0])
    bench.run(16)
    bench.now_s += 30 * 400
    bench.revise(wired_site(tmp_path / "revised", more=LIMITS, columns={"zero": 50}), dated=True)
    bench.now_s = logger.start_s + 30 * PAST
    write(live, logger, LIVE, range(1, PAST))
    write(live, logger, LIVE, [PAST], 950)
    bench.restore((backup, bench.history))
    bench.run(70)
    bench.save()
    assert 900 in readings(bench.rounds[0])
    bench.lose_folder()
    write(path, logger, PIER, records := [400, 401])
    verdicts = [each for each in bench.run(70) if 4 in values_of(each)]
    assert [logger.values(n)[4] - values_of(x)[4].value for n, x in zip(records, verdicts, strict=True)] == [
        0,
        50,
    ]


def test_messages_that_a_tail_has_had_held_keep_their_hours_of_autumn(begin, tmp_path):
    start_s, berlin = datetime(2027, 10, 30, 22, tzinfo=UTC).timestamp(), ZoneInfo("Europe/Berlin")
    source = '[sources.pier]\ntopic = "mqtt://broker/#"\ntime_zone = "Europe/Berlin"\ntime_column = "{}"'
    bench, _ = begin(at=500, start_s=start_s, more=source.format("Zeit"), connects=False)
    times = (datetime.fromtimestamp(start_s + 30 * n, berlin) for n in range(450))
    bench.hear(*(("pier", f"time,H1\n{at:%F %T},{n}\n") for n, at in enumerate(times)))
    assert bench.run() == []
    bench.revise(wired_site(tmp_path / "revised", more=source.format("time")))
    found = {(each.time_ms / 1000 - start_s) / 30: readings(each) for each in bench.run(70)}
    assert found == {n: [n] for n in range(450)}


def test_a_repeat_of_a_line_that_lay_ahead_stays_held_though_a_revision_adds_its_sensor(
    begin, tmp_path, monkeypatch
):
    monkeypatch.setitem(queues.STEP_BYTES, Stage.AGAIN, 1)
    bench, logger = begin()
    bench.hear(("pier", "no record"), false := ("pier", f"time,H1,H9\n{logger.stamp(20)},333,333\n"))
    assert bench.run(600) == []
    bench.revise(wired_site(tmp_path / "revised", 9))
    bench.hear(false)
    assert bench.run(70) == [] and "release them" in bench.warning


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("still", [range(100, 200), range(PAST - 35, PAST)], ids=["long ago", "lately"])
def test_a_gauge_that_stuck_in_a_backlog_is_reported_though_an_overload_has_passed_over_that(
    begin, path, still, restarts
):
    bench, logger = begin(more=LIMITS)
    write(path, logger, range(8), [0])
    bench.run()
    bench.save()
    bench.now_s += 30 * PAST
    for record in range(1, PAST + 1):
        write(path, logger, range(8), [record], 900 if record == PAST else 600 * (record in still))
    verdicts_before_the_overload(bench)
    if restarts:
        bench.restart()
    bench.run(30)
    write(path, logger, range(8), [PAST + 1])
    bench.run()
    assert {sensor for each in bench.verdicts() for sensor, stuck in each.motions if stuck} == {0}


@pytest.mark.parametrize("is_long", [False, True])
def test_a_live_overload_has_no_long_row_of_rounds_judged_without_another_logger_s_backlog(
    begin, path, monkeypatch, is_long
):
    monkeypatch.setattr(files, "STEP_BYTES", 800_000)
    bench, logger = begin(path.parent, more=LIMITS)
    write(path.with_name("live.csv"), logger, LIVE, [0])
    write(path, logger, PIER, [0])
    bench.run()
    bench.save()
    bench.now_s += 30 * 60
    write(path.with_name("live.csv"), logger, LIVE, range(1, 60))
    write(path.with_name("live.csv"), logger, LIVE, [60], 900)
    logger.step_s = 3 if is_long else 15
    write(path, logger, PIER, range(1, 1800 // logger.step_s + 1))
    bench.run(70)
    assert sum(each.covered < 8 for each in bench.verdicts()) <= 1


def test_a_late_verdict_that_is_made_beside_an_unread_backlog_awaits_its_sensors(begin, path):
    bench, logger = after_a_stop(begin, path)
    write(path.with_name("live.csv"), logger, LIVE, [PAST], 900)
    logger.step_s = 15
    path.unlink()
    write(path, logger, PIER, range(2 * PAST - 60))
    verdicts_before_the_overload(bench)
    bench.now_s += 20
    bench.step()
    bench.save()
    assert bench.late and all(each.awaited == each.unreached == [(4, 8)] for each in bench.late)


def test_a_logger_whose_clock_is_days_slow_holds_up_no_report_of_a_stuck_gauge(begin, path):
    bench, logger = begin(path.parent)
    for record in range(80):
        write(path.with_name("live.csv"), logger, LIVE, [record], 600 * (record > 40))
        bench.run(10)
        write(path, logger, PIER, [record - 9000])
        bench.run(10)
        bench.run(10)
    assert {sensor for each in bench.verdicts() for sensor, stuck in each.motions if stuck} == {0}


def test_a_first_backlog_that_ends_in_a_live_overload_begins_the_log_with_that(begin, path):
    bench, logger = begin(at=PAST, more=LIMITS)
    write(path, logger, range(8), range(PAST))
    write(path, logger, range(8), [PAST], 900)
    assert verdicts_before_the_overload(bench)[0] == 0
    assert_all_saved(bench, logger, range(8), range(PAST))
    assert 900 in readings(bench.rounds[0])


def test_a_flood_of_messages_holds_up_no_overload_in_a_file(running, path):
    bench, logger = running
    bench.hear(*(("a/H5", f'{{"time": "{logger.stamp(n)}", "value": 600}}') for n in range(PAST)))
    write(path.with_name("live.csv"), logger, LIVE, [PAST], 900)
    assert verdicts_before_the_overload(bench) == (0, 1)


def test_a_live_overload_goes_before_its_own_logger_s_backlog(running, path):
    bench, logger = running
    write(path, logger, PIER, range(PAST))
    write(path, logger, PIER, [PAST], 900)
    verdicts_before_the_overload(bench)
    assert unread_bytes(bench) > path.stat().st_size / 2
    assert_all_saved(bench, logger, PIER, range(PAST))


def test_a_live_overload_goes_before_the_messages_that_have_waited_in_the_spool(running):
    bench, logger = running
    bench.hear(*(("a/H5", f'{{"time": "{logger.stamp(n)}", "value": 600}}') for n in range(PAST)))
    bench.step()
    bench.hear(("a/H5", f'{{"time": "{logger.stamp(PAST)}", "value": 900}}'))
    assert verdicts_before_the_overload(bench) == (0, 1)


@pytest.mark.parametrize(
    "cut", ["", "2027-03-25T09:00:00+00:00,6"], ids=["on its own line", "after a cut one"]
)
def test_a_line_stays_behind_a_further_header_in_its_own_file_s_backlog(running, path, cut):
    bench, logger = running
    write(path, logger, PIER, range(PAST - 100))
    append(path, f"{cut}time,H8,H7,H6,H5\n")
    write(path, logger, PIER[::-1], range(PAST - 100, PAST))
    write(path, logger, PIER[::-1], [PAST], 900)
    verdicts_before_the_overload(bench)
    assert values_of(bench.rounds[-1])[7].value == 900
    assert_all_saved(bench, logger, PIER, range(PAST))


def test_a_live_overload_goes_before_its_own_backlog_though_that_has_a_remark(running, path):
    bench, logger = running
    write(path, logger, PIER, range(PAST - 100))
    append(path, "logger restarted\n")
    write(path, logger, PIER, range(PAST - 100, PAST))
    write(path, logger, PIER, [PAST], 900)
    verdicts_before_the_overload(bench)
    assert unread_bytes(bench) > path.stat().st_size / 2


def test_a_live_overload_goes_before_its_own_backlog_though_that_has_a_further_header(running, path):
    bench, logger = running
    write(path, logger, PIER, range(PAST - 100))
    append(path, "time,H5,H6,H7,H8\n")
    write(path, logger, PIER, range(PAST - 100, PAST))
    write(path, logger, PIER, [PAST], 900)
    verdicts_before_the_overload(bench)
    assert unread_bytes(bench) > path.stat().st_size / 2


@pytest.mark.parametrize("has_headers", [True, False])
@pytest.mark.parametrize("rotations", [1, 40])
def test_a_live_overload_goes_before_the_files_that_were_rotated_while_the_feed_was_down(
    begin, path, rotations, has_headers
):
    bench, logger = begin(f"{path}*", more=LIMITS)
    write(path, logger, range(8), [0])
    bench.run()
    bench.save()
    bench.now_s += 30 * PAST
    order = range(8)
    for number, records in enumerate(np.array_split(np.arange(1, PAST), rotations)):
        write(path, logger, order, records.tolist())
        os.utime(path, (logger.start_s + 30 * records[-1],) * 2)
        path.rename(f"{path}.{rotations - number}")
        order = order[::-1] if has_headers else order
        if not has_headers:
            path.touch()
    write(path, logger, order, [PAST], 900)
    os.utime(path, (bench.now_s,) * 2)
    bench.restart()
    verdicts_before_the_overload(bench)
    assert unread_bytes(bench) > 30 * PAST and values_of(bench.rounds[-1])[order[0]].value == 900
    assert_all_saved(bench, logger, range(8), range(PAST))


def test_a_live_overload_goes_before_its_backlog_though_a_few_lines_have_followed_it(running, path):
    bench, logger = running
    write(path, logger, PIER, range(PAST - 1))
    write(path, logger, PIER, [PAST - 1], 900)
    while bench.feed.gather(bench.now_s, at_once=True):
        pass
    write(path, logger, PIER, [PAST])
    verdicts_before_the_overload(bench)
    assert unread_bytes(bench) > path.stat().st_size / 2


@known_issue("only reading a line that has a time tells whether it is a header")
def test_a_live_overload_goes_before_its_own_backlog_though_a_header_follows_a_cut_line(running, path):
    bench, logger = running
    write(path, logger, PIER, range(PAST - 100))
    append(path, f"{logger.stamp(PAST - 100)},6time,H5,H6,H7,H8\n")
    write(path, logger, PIER, range(PAST - 100, PAST))
    write(path, logger, PIER, [PAST], 900)
    verdicts_before_the_overload(bench)
    with symptom():
        assert unread_bytes(bench) > path.stat().st_size / 2


def test_a_line_stays_behind_a_further_header_that_has_no_word_of_the_one_before(running, path):
    bench, logger = running
    write(path, logger, PIER, range(PAST - 100))
    append(path, "logger restarted\nwhen,H8,H7,H6,H5\n")
    write(path, logger, PIER[::-1], range(PAST - 100, PAST))
    write(path, logger, PIER[::-1], [PAST], 900)
    bench.run(70)
    assert not any(own.value == 900 for x in bench.verdicts() if (own := values_of(x).get(4)))


def test_a_tail_keeps_the_order_of_autumn_s_two_hours(begin, path):
    start_s = datetime(2027, 10, 30, 21, tzinfo=UTC).timestamp()
    bench, logger = begin(at=PAST, start_s=start_s, more='[readings]\ntime_zone = "Europe/Berlin"')
    logger.stamp = lambda n: f"{datetime.fromtimestamp(start_s + 30 * n, ZoneInfo('Europe/Berlin')):%F %T}"
    write(path, logger, range(8), range(PAST - 30))
    assert_all_saved(bench, logger, range(8), range(PAST - 30))


@pytest.mark.parametrize("first", [1, 4, 7])
def test_a_round_in_which_a_tail_begins_still_takes_its_nearest_record(running, path, first):
    bench, logger = running
    fast = Logger(bench.history.site, logger.start_s + 30 * PAST - 3 * 400)
    fast.step_s = 3
    write(path, fast, range(4, 8), range(first, 400))
    while bench.step():
        bench.now_s += 10
    bench.run(70)
    bench.save()
    saved = {x.time_ms: values_of(x)[4].value for x, _ in bench.saved if 4 in values_of(x) and not x.rivals}
    assert all(saved[1000 * (fast.start_s + 3 * n)] == fast.values(n)[4] for n in range(10, 400, 10))


def test_a_fast_logger_s_backlog_gives_the_same_verdicts_with_its_tail_first(begin, path, monkeypatch):
    bench, logger = begin(at=PAST / 10, more=LIMITS)
    logger.step_s = 3
    write(path, logger, range(8), range(PAST))
    sliced = [(each.tick, readings(each)) for each in bench.run(200)]
    monkeypatch.setitem(queues.STEP_BYTES, Stage.NEW, 10**6)
    monkeypatch.setattr(tails, "LONG_BYTES", 10**6)
    bench.now_s -= 200
    bench.lose_folder()
    assert sliced == [(each.tick, readings(each)) for each in bench.run(200)]


def test_a_fast_logger_s_backlog_in_several_files_gives_no_round_a_second_record(begin, path):
    bench, logger = begin(path.parent)
    write(path, logger, range(8), [0])
    bench.run()
    logger.step_s = 10
    bench.now_s += 10 * 1000
    for number, records in enumerate(np.array_split(np.arange(1, 1000), 7)):
        write(path.with_name(f"pier{number}.csv"), logger, range(8), records.tolist())
    assert not any(each.rivals for _ in range(2) for each in bench.run(200))


def test_the_rest_of_a_file_keeps_its_hour_of_autumn_though_a_long_one_follows(begin, path):
    start_s = datetime(2027, 10, 31, 0, 50, tzinfo=UTC).timestamp()
    bench, logger = begin(path.parent, start_s=start_s, more='[readings]\ntime_zone = "Europe/Berlin"')
    logger.stamp = lambda n: f"{datetime.fromtimestamp(start_s + 30 * n, ZoneInfo('Europe/Berlin')):%F %T}"
    write(path, logger, range(8), range(10))
    bench.now_s += 30 * 10
    bench.run()
    write(path, logger, range(8), range(10, 20))
    os.utime(path, (start_s,) * 2)
    write(path.with_name("next.csv"), logger, range(8), range(20, 240))
    os.utime(path.with_name("next.csv"), (start_s + 30 * 240,) * 2)
    bench.now_s += 30 * 230
    assert_all_saved(bench, logger, range(8), range(240))


def test_the_rest_of_a_file_keeps_its_hour_of_autumn_though_another_source_has_a_backlog(begin, tmp_path):
    start_s = datetime(2027, 10, 31, 0, 50, tzinfo=UTC).timestamp()
    loggers = {tmp_path / "deck": LIVE, tmp_path / "pier": PIER}
    more = "".join(
        f'[sources.{each.name}]\npaths = "{each}/*.csv"\ntime_zone = "Europe/Berlin"\n' for each in loggers
    )
    for folder in loggers:
        folder.mkdir()
    bench, logger = begin(start_s=start_s, more=more)
    logger.stamp = lambda n: f"{datetime.fromtimestamp(start_s + 30 * n, ZoneInfo('Europe/Berlin')):%F %T}"
    for folder, sensors in loggers.items():
        write(folder / "first.csv", logger, sensors, range(15))
    bench.now_s += 30 * 15
    bench.run()
    for age, (folder, sensors) in enumerate(loggers.items()):
        write(folder / "first.csv", logger, sensors, range(15, 20))
        write(folder / "next.csv", logger, sensors, range(20, 240))
        os.utime(folder / "first.csv", (start_s + 2 * age,) * 2)
        os.utime(folder / "next.csv", (start_s + 2 * age + 1,) * 2)
    bench.now_s += 30 * 225
    assert_all_saved(bench, logger, range(8), range(240))


@pytest.mark.parametrize(
    "has_company",
    [
        False,
        pytest.param(True, marks=known_issue("a backlog's gauges are those of its first and last round")),
    ],
)
def test_a_slower_gauge_that_stuck_in_an_upload_is_reported(begin, path, monkeypatch, has_company):
    monkeypatch.setattr(files, "STEP_BYTES", 800_000)
    monkeypatch.setitem(queues.STEP_BYTES, Stage.NEW, 800_000)
    bench, logger = begin(path.parent, at=PAST)
    write(path.with_name("live.csv"), logger, LIVE, range(PAST))
    bench.run(70)
    bench.save()
    if has_company:
        write(path.with_name("fast.csv"), logger, [4, 5], range(PAST))
    for record in range(2, PAST, 10):
        write(path, logger, [6, 7], [record], 600 if 240 < record < 570 else 610 + record * 7 % 11)
    stuck = {sensor for each in bench.run(70) for sensor, is_stuck in each.motions if is_stuck}
    with symptom():
        assert stuck == {6}


def test_another_logger_s_backlog_holds_up_no_report_of_a_stuck_gauge(running, path):
    bench, logger = running
    write(path, logger, PIER, range(PAST - 30))
    bench.step()
    for record in range(PAST, PAST + 120):
        write(path.with_name("live.csv"), logger, LIVE, [record], 600 * (40 < record - PAST < 90))
    bench.now_s += 30 * 120
    verdicts = bench.run(70)
    reported = [(x.time_ms / 1000 - logger.start_s) / 30 for x in verdicts if (0, True) in x.motions]
    assert min(reported) == PAST + 71


def fast_backlog(bench, logger, path, records, overloaded):
    """Ten records a round, of which number 400 is the present's. H5 is beyond its limits in some."""
    fast = Logger(bench.history.site, logger.start_s + 30 * PAST - 3 * 400)
    fast.step_s = 3
    for record in records:
        write(path, fast, PIER, [record], 900 + record if record in overloaded else None)
    return fast


def own_readings(bench, sensor):
    """By time, all that the verdicts have given as the round's own."""
    found = {}
    for each, _ in bench.saved:
        if sensor in values_of(each) and not each.rivals:
            found.setdefault(each.time_ms // 1000, set()).add(values_of(each)[sensor].value)
    return found


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("stop", range(402, 416, 2))
def test_an_overload_in_a_tail_is_saved_at_once_and_costs_no_round_its_nearest_record(
    running, path, stop, restarts
):
    bench, logger = running
    bench.now_s += 45
    fast = fast_backlog(bench, logger, path, range(stop), [stop - 1])
    while not any(899 + stop in readings(each) for each, _ in bench.saved):
        assert bench.step()
        bench.save()
    assert unread_bytes(bench) > path.stat().st_size / 2
    while bench.step():
        bench.now_s += 20
        if restarts:
            bench.restart()
    bench.run(70)
    bench.save()
    saved = own_readings(bench, 5)
    assert all(saved[fast.start_s + 3 * n] == {fast.values(n)[5]} for n in range(0, stop, 10))
    assert not any(each.rivals and each.reason != PEAKS for each, _ in bench.saved)


def test_a_round_in_which_a_slice_ends_takes_its_nearest_record_though_an_overload_ends_its_wait(begin, path):
    bench, logger = begin(path.parent, at=PAST, more=LIMITS)
    bench.now_s -= 30 * 25
    fast = fast_backlog(bench, logger, path, range(151), ())
    write(path.with_name("live.csv"), logger, LIVE, [PAST - 25])
    bench.run(70)
    bench.now_s += 30 * 25 - 70
    fast_backlog(bench, logger, path, range(151, 401), ())
    write(path.with_name("live.csv"), logger, LIVE, range(PAST - 24, PAST))
    write(path.with_name("live.csv"), logger, LIVE, [PAST], 900)
    while bench.step():
        bench.now_s += 70
    bench.run(70)
    bench.save()
    saved = own_readings(bench, 5)
    assert all(saved[fast.start_s + 3 * n] == {fast.values(n)[5]} for n in range(0, 401, 10))


@pytest.mark.parametrize("replayed", [0, 300], ids=["new", "behind lines that the log has"])
def test_a_live_overload_has_no_round_of_an_unread_backlog_refused(begin, path, monkeypatch, replayed):
    monkeypatch.setattr(rounds, "LEAP_ROUNDS", 2000)
    monkeypatch.setattr(rounds, "STEP_CELLS", 2000)
    bench, logger = begin(at=replayed, more=LIMITS)
    write(path, logger, range(8), range(replayed + 1))
    bench.run(16)
    bench.save()
    bench.now_s += 30 * (PAST - replayed)
    write(path, logger, range(8), range(replayed + 1, PAST))
    write(path, logger, range(8), [PAST], 900)
    bench.lose_folder() if replayed else bench.restart()
    verdicts_before_the_overload(bench)
    assert unread_bytes(bench) > path.stat().st_size / 2
    assert_all_saved(bench, logger, range(8), range(PAST))
    assert all(
        each.covered == 8 for each in bench.rounds if each.time_ms <= 1000 * logger.start_s + 30_000 * PAST
    )


@pytest.mark.parametrize(
    ("clock", "then", "more"),
    [("time", "time", ""), ("time", "Timestamp", ""), ("Zeit", "Zeit", '[readings]\ntime_column = "Zeit"')],
)
def test_a_line_stays_behind_a_further_header_whose_names_look_like_times(
    begin, path, tmp_path, clock, then, more
):
    bench, logger = begin(at=PAST, more=f"{LIMITS}\n{more}")
    table = tmp_path / "site" / "sensors.csv"
    table.write_text(table.read_text().replace("\nH", "\nH2024011500"))
    bench.history = History.begin(load_site(table.parent, live=True))
    names = bench.history.site.names[:8]
    append(path, f"{clock},{','.join(names)}\n")
    write(path, logger, range(8), range(PAST - 100))
    append(path, f"{then},{','.join(names[::-1])}\n")
    write(path, logger, range(8)[::-1], range(PAST - 100, PAST))
    assert_all_saved(bench, logger, range(8), range(PAST))


def test_the_peaks_of_withheld_records_wait_until_their_round_is_saved(running, path):
    """Of two verdicts that it gets for one round, the log takes the one that covers more."""
    bench, logger = running
    bench.now_s += 45
    write(path, logger, PIER, range(PAST))
    append(path, f"{logger.stamp(PAST + 1.1)},900,600,600,600\n")
    while not bench.verdicts():
        bench.step()
    assert [(each.covered, each.awaited[-1][1]) for each in bench.verdicts()] == [(0, 8)]
    bench.save()
    bench.step()
    assert [readings(each) for each in bench.verdicts() if each.reason == PEAKS] == [[900]]


@known_issue("rounds that a live overload has passed over are judged in their order, and as late verdicts")
def test_an_earlier_overload_goes_before_the_sound_rounds_that_a_live_one_has_passed_over(begin, path):
    bench, logger = after_a_stop(begin, path)
    write(path.with_name("live.csv"), logger, LIVE, [PAST], 900)
    path.write_text(path.read_text().replace(f"{logger.stamp(400)},", f"{logger.stamp(400)},1"))
    bench.run(70)
    bench.save()
    first = next(n for n, (each, _) in enumerate(bench.saved) if max(readings(each), default=0) > 1000)
    with symptom():
        assert first < 100


@known_issue("only rounds are refused, and those that a live overload has passed over are none")
def test_hours_without_a_record_are_refused_though_a_live_overload_has_passed_over_them(begin, path):
    bench, logger = begin(more=LIMITS)
    write(path, logger, range(8), [0])
    bench.run()
    bench.now_s += 30 * PAST
    write(path, logger, range(8), [*range(1, 200), *range(440, PAST)])
    write(path, logger, range(8), [PAST], 900)
    empty = [each for each in bench.run(70) if each.time_ms / 1000 == logger.start_s + 30 * 300]
    with symptom():
        assert empty


@known_issue(
    "a record of a round's very time is never withheld, though an earlier one may have that time too"
)
def test_a_round_takes_the_first_record_of_its_time_though_a_tail_begins_amid_those(begin, path):
    bench, logger = begin()
    write(path, logger, range(8), [0])
    bench.run()
    bench.now_s += 30 * 10
    for record in range(1, 11):
        for value in range(601, 661):
            write(path, logger, range(8), [record], value)
    firsts = [readings(each)[0] for each in bench.run(70) if each.covered and not each.rivals]
    assert firsts[:9] == [601] * 9
    with symptom():
        assert firsts[9] == 601
