"""A logger whose clock is wrong, or repeats an hour, puts no record in the place of another."""

import json
from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import pytest

from harness.feeds import Logger, append, readings, wired_site
from harness.known import known_issue, symptom
from oddspan.feed import queues
from oddspan.feed.held import Stage
from oddspan.log.decision import ranges
from oddspan.site.load import load_site

BERLIN = '[readings]\ntime_zone = "Europe/Berlin"'
AUTUMN_S = datetime(2027, 10, 30, 23, tzinfo=UTC).timestamp()
LONG = "time,sensor,value\n"


def misdated(logger, record, rounds):
    return logger.lines([record]).replace(logger.stamp(record), logger.stamp(record + rounds))


def local(logger, record, long):
    time = f"{datetime.fromisoformat(logger.stamp(record)).astimezone(ZoneInfo('Europe/Berlin')):%F %T}"
    if long:
        return "".join(f"{time},H{n},{value}\n" for n, value in enumerate(logger.values(record), 1))
    return logger.lines([record]).replace(logger.stamp(record), time)


def judged(bench):
    return [readings(each) for each in bench.verdicts()]


def test_a_record_that_was_dated_ahead_does_not_come_true_by_waiting(begin, path, tmp_path):
    bench, logger = begin(round_seconds=600)
    append(path, logger.header)
    for record in range(12):
        append(path, misdated(logger, record, 6).replace("+00:00", ""))
        bench.run(600)
    bench.restart()
    assert bench.run(60) == [] and "lies ahead" in bench.warning
    bench.revise(wired_site(tmp_path / "revised", 8, 600, '[readings]\ntime_zone = "+01:00"'))
    assert [(each.time_ms / 1000, readings(each)) for each in bench.run()] == [
        (logger.start_s + 600 * n, logger.values(n)) for n in range(12)
    ]


def test_a_logger_whose_clock_was_reset_hides_no_outage(begin, path):
    bench, logger = begin()
    append(path, logger.header)
    for record in range(12):
        append(path, misdated(logger, record, -900_000 * bool(record)))
        bench.run(30)
    assert [each.tick for each in bench.verdicts() if each.status == "refused"] == list(range(1, 12))
    assert "logger's clock" in bench.warning


@pytest.mark.parametrize("live", [False, True])
@pytest.mark.parametrize("long", [False, True])
@pytest.mark.parametrize("overlap", [0, 3, 7])
def test_overlapping_files_keep_the_two_hours_of_autumn_apart(begin, path, overlap, long, live):
    bench, logger = begin(path.parent, at=0 if live else 24, more=BERLIN, round_seconds=600, start_s=AUTUMN_S)
    for record in range(24):
        lines = (local(logger, n, long) for n in range(max(0, record - overlap), record + 1))
        path.with_name(f"{record:02}.csv").write_text((LONG if long else logger.header) + "".join(lines))
        bench.run(600 * live)
        bench.restart()
    assert judged(bench) == [logger.values(n) for n in range(24)]


@pytest.mark.parametrize("live", [False, True])
def test_an_hourly_long_file_has_two_records_of_the_repeated_hour(begin, path, live):
    bench, logger = begin(at=0 if live else 4, more=BERLIN, round_seconds=3600, start_s=AUTUMN_S)
    append(path, LONG)
    for record in range(4):
        append(path, local(logger, record, long=True))
        if live or record == 3:
            bench.run(3600)
    assert judged(bench) == [logger.values(n) for n in range(4)]


@pytest.mark.parametrize("live", [False, True])
def test_records_after_a_clock_was_set_back_are_judged_too_and_only_once(begin, path, live):
    bench, logger = begin(at=0 if live else 12)
    append(path, logger.header)
    for record in range(12):
        append(path, misdated(logger, record, 4 * (record < 6)))
        if live:
            bench.run(30)
    bench.run(15)
    assert sorted(judged(bench)) == sorted(logger.values(n) for n in range(12))
    assert "two values" in bench.warning
    firsts = {}
    for each in bench.verdicts():
        pairs = zip(firsts.setdefault(each.name, readings(each)), readings(each), strict=True)
        assert each.rivals == ranges(sensor for sensor, (first, own) in enumerate(pairs) if first != own)
    bench.restart()
    path.write_text("\n" + path.read_text())
    assert bench.run(15) == []


def test_a_fast_logger_with_coarse_times_gives_no_late_verdicts(begin, path):
    bench, logger = begin()
    append(path, logger.header)
    for record in range(9):
        append(path, misdated(logger, record, record // 3 - record))
        bench.run(10)
    assert judged(bench) == [logger.values(n) for n in (0, 3, 6)]


@pytest.mark.parametrize("live", [False, True])
def test_records_after_a_clock_was_set_back_are_judged_though_their_times_are_new(begin, path, live):
    bench, logger = begin(at=0 if live else 12)
    append(path, logger.header)
    for record in range(12):
        append(path, misdated(logger, record, 4.2 * (record < 6)))
        if live:
            bench.run(30)
        if record == 6:
            bench.restart()
    bench.run(15)
    assert sorted(judged(bench)) == sorted(logger.values(n) for n in range(12))
    bench.restart()
    path.write_text("\n" + path.read_text())
    assert bench.run(15) == []


def test_a_fast_logger_s_file_that_comes_again_gives_no_late_verdicts(begin, path):
    bench, logger = begin()
    logger.step_s = 4
    append(path, logger.header)
    for record in range(17):
        append(path, logger.lines([record]))
        bench.run(4)
    bench.restart()
    path.write_text("\n" + path.read_text())
    bench.run(30)
    assert judged(bench) == [logger.values(n) for n in (0, 7, 15)]


@pytest.mark.parametrize("live", [False, True])
@pytest.mark.parametrize("back", [2 / 3, 1])
def test_a_clock_that_is_set_back_by_at_most_a_round_loses_no_record(begin, path, back, live):
    bench, logger = begin(at=0 if live else 10)
    append(path, logger.header)
    for record in range(10):
        append(path, misdated(logger, record, -back * (record >= 5)))
        if live:
            bench.run(30)
    bench.run(15)
    assert sorted(judged(bench)) == sorted(logger.values(n) for n in range(10))


def test_jitter_at_half_a_round_loses_no_record(begin, path):
    bench, logger = begin(at=10)
    append(path, logger.header + logger.lines([0]))
    bench.run()
    append(path, "".join(misdated(logger, n, 0.5 + (-1) ** (n + 1) / 30) for n in range(1, 9)))
    bench.run(100)
    assert sorted(filter(None, judged(bench))) == sorted(logger.values(n) for n in range(9))


def deliver(bench, path, way, text):
    if way == "file":
        append(path, LONG * (not path.exists()) + text)
    elif way == "table":
        bench.hear(("pier", LONG + text))
    else:
        bench.hear(*(("pier", "{1},{2},{0}".format(*line.split(","))) for line in text.splitlines()))


def records_of(bench, logger, value):
    """Those in whose rounds a verdict has that value."""
    found = {each.time_ms for each in bench.verdicts() if value in readings(each)}
    return sorted((time_ms / 1000 - logger.start_s) / logger.step_s for time_ms in found)


@pytest.mark.parametrize("live", [False, True])
@pytest.mark.parametrize("way", ["file", "table"])
def test_held_lines_keep_the_hour_of_autumn_that_their_neighbours_showed(begin, path, tmp_path, way, live):
    bench, logger = begin(at=0 if live else 24, more=BERLIN, round_seconds=600, start_s=AUTUMN_S)
    for record in range(20):
        text = local(logger, record, long=True)
        deliver(bench, path, way, text + f"{text[:19]},H9,777\n" * (record in (7, 15)))
        bench.run(600 * live)
    bench.restart()
    bench.run()
    bench.save()
    bench.revise(wired_site(tmp_path / "revised", 9, 600, BERLIN))
    bench.run(100)
    assert records_of(bench, logger, 777) == [7, 15]


@pytest.mark.parametrize("live", [False, True])
def test_a_line_whose_time_was_not_read_stays_in_autumn_s_second_hour(begin, path, tmp_path, live):
    bench, logger = begin(at=0 if live else 24, more=BERLIN, round_seconds=600, start_s=AUTUMN_S)
    append(path, logger.header)
    for record in range(20):
        line = local(logger, record, long=False)
        append(path, f"{line[:19]},777,600,600\n" if record == 15 else line)
        if live:
            bench.run(600)
    bench.run(100)
    assert "short row" in bench.warning
    bench.revise(wired_site(tmp_path / "revised", 8, 600, f'{BERLIN}\nuneven_rows = "whole"'))
    bench.run(100)
    assert records_of(bench, logger, 777) == [15]


@pytest.mark.parametrize("way", ["file", "table"])
def test_lines_that_were_held_for_two_causes_are_read_again_in_their_order(begin, path, tmp_path, way):
    bench, logger = begin(at=24, more=BERLIN, round_seconds=600, start_s=AUTUMN_S)
    rows = [(0, 600, "ue"), (7, 777, "mm"), (8, 888, "kN"), (9, 777, "mm")]
    lines = [f"{local(logger, n, long=False)[:19]},H1,{value},{unit}\n" for n, value, unit in rows]
    text = "time,sensor,value,unit\n" + "".join(lines)
    append(path, text) if way == "file" else bench.hear(("pier", text))
    assert len(bench.run(100)) == 1
    bench.revise(wired_site(tmp_path / "revised", 8, 600, f'{BERLIN}\nignore_units = ["mm", "kN"]'))
    bench.run(100)
    assert (records_of(bench, logger, 777), records_of(bench, logger, 888)) == ([7, 9], [8])


def test_a_toa5_logger_keeps_its_hour_of_autumn_through_a_change_of_the_roster(begin, path, tmp_path):
    bench, logger = begin(at=24, more=BERLIN, round_seconds=600, start_s=AUTUMN_S)
    append(path, f"TOA5,Pier\nTIMESTAMP,{','.join(logger.names)}\nTS{',ue' * 8}\n{',Smp' * 8}\n")
    append(path, "".join(local(logger, n, long=False) for n in range(15)))
    bench.run()
    bench.revise(wired_site(tmp_path / "revised", 7, 600, BERLIN))
    append(path, f"{local(logger, 15, long=False)[:19]}{',777' * 8}\n")
    bench.run(100)
    assert records_of(bench, logger, 777) == [15]


def test_a_repeat_keeps_its_hour_of_autumn_though_the_roster_s_rows_have_moved(begin, path, tmp_path):
    bench, logger = begin(path.parent, at=24, more=BERLIN, round_seconds=600, start_s=AUTUMN_S)
    append(path, LONG + "".join(local(logger, n, long=True) for n in range(9)))
    bench.run()
    table = wired_site(tmp_path / "revised", 8, 600, BERLIN).folder / "sensors.csv"
    table.write_text(table.read_text().replace("H1,strain,1,0,0\n", ""))
    bench.revise(load_site(table.parent, live=True))
    append(path.with_name("again.csv"), LONG + local(logger, 8, long=True))
    assert bench.run(100) == []


def test_two_unknown_sensors_of_one_topic_do_not_decide_each_other_s_hour(begin, path, tmp_path):
    bench, logger = begin(at=24, more=BERLIN, round_seconds=600, start_s=AUTUMN_S)
    for cells in "H9,777", "H10,888":
        lines = (f"{local(logger, n, long=False)[:19]},{cells}\n" for n in range(6, 10))
        deliver(bench, path, "messages", "".join(lines))
    bench.run()
    bench.revise(wired_site(tmp_path / "revised", 10, 600, BERLIN))
    bench.run(100)
    assert records_of(bench, logger, 777) == records_of(bench, logger, 888) == [6, 7, 8, 9]


@pytest.mark.parametrize("long", [False, True])
def test_a_record_that_was_dated_ahead_does_not_come_true_in_a_later_upload(begin, path, long):
    bench, logger = begin(more=BERLIN)
    texts = [local(logger, n, long) for n in (*range(16), 99)]
    texts[1] += texts[-1].replace(texts[-1][:19], texts[12][:19])
    for stop in range(1, 17):
        path.write_text((LONG if long else logger.header) + "".join(texts[:stop][-5:]))
        bench.run(30)
    assert judged(bench) == [logger.values(n) for n in range(16)] and "lies ahead" in bench.warning


def test_the_very_line_that_had_lain_ahead_is_held_until_it_is_released(begin, path):
    bench, logger = begin()
    append(path, logger.header + logger.lines([20]))
    assert bench.run(600) == []
    append(path, logger.lines([20]))
    assert bench.run() == [] and "release them" in bench.warning
    bench.release("the very values")
    assert [readings(each) for each in bench.run()] == [logger.values(20)]
    assert "release them" not in bench.warning and "lies ahead" in bench.warning


@pytest.mark.parametrize("is_dropped", [False, True])
def test_a_repeat_stays_held_through_restarts_though_the_first_is_dropped(begin, path, is_dropped):
    bench, logger = begin()
    append(path, logger.header + logger.lines([20]))
    assert bench.run(600) == []
    if is_dropped:
        bench.release("lies ahead", drop=True)
    for _ in range(3):
        assert bench.run() == [] and ("lies ahead" in bench.warning) != is_dropped
        bench.restart()
        bench.hear(("pier", f"H2,{logger.values(20)[1]},{logger.stamp(20)}"))
    assert bench.run(15) == [] and "release them" in bench.warning


def test_a_time_zone_that_ends_the_lead_holds_none_of_a_steady_gauge_s_later_records(begin, path, tmp_path):
    bench, _ = begin(round_seconds=3600)
    append(path, f"{LONG}2027-03-25 09:00:00,H1,600\n")
    assert bench.run() == []
    bench.revise(wired_site(tmp_path / "revised", 8, 3600, BERLIN))
    assert len(bench.run(3600)) == 1
    append(path, "2027-03-25 10:00:00,H1,600\n")
    assert len(bench.run(100)) == 1 and "kept" not in bench.warning


def test_another_logger_s_like_line_is_no_repeat_of_one_that_lay_ahead(begin, path):
    bench, logger = begin(path.parent)
    line = f"{logger.stamp(20)},600,600,600,600\n"
    append(path, f"time,H1,H2,H3,H4\n{line}")
    assert bench.run(600) == []
    append(path.with_name("south.csv"), f"time,H5,H6,H7,H8\n{line}")
    assert [each.covered for each in bench.run(15)] == [4]


def test_a_single_reading_that_was_dated_ahead_does_not_come_true_in_a_later_upload(begin, path):
    bench, logger = begin(path.parent)
    append(path, text := f"{LONG}{logger.stamp(12)},H4,400\n")
    assert bench.run(360) == [] and "lies ahead" in bench.warning
    append(path.with_name("again.csv"), text)
    assert bench.run(15) == []


@pytest.mark.parametrize("dated", [False, True])
@pytest.mark.parametrize("sensors", [7, 9])
def test_a_wide_record_keeps_its_hour_of_autumn_through_a_change_of_the_roster(
    begin, path, tmp_path, sensors, dated
):
    bench, _ = begin(path.parent, more=BERLIN, round_seconds=600, start_s=AUTUMN_S)
    logger = Logger(wired_site(tmp_path / "all", max(sensors, 8), 600), AUTUMN_S)
    for record in range(20):
        lines = (local(logger, n, long=False) for n in range(max(0, record - 7), record + 1))
        path.with_name(f"{record:02}.csv").write_text(logger.header + "".join(lines))
        bench.run(600)
        bench.save()
        if record == 10:
            bench.revise(wired_site(tmp_path / "revised", sensors, 600, BERLIN), dated)
    assert len(bench.rounds) == 20
    for each, _ in bench.saved:
        assert readings(each)[:7] == logger.values(round(each.time_ms / 1000 - AUTUMN_S) // 600)[:7]


def message(logger, record, form):
    stamp, values = logger.stamp(record), dict(zip(logger.names, logger.values(record), strict=True))
    return "pier", {
        "table": logger.header + logger.lines([record]),
        "wide": json.dumps({"time": stamp} | values),
        "array": json.dumps([{"time": stamp, "sensor": x, "value": values[x]} for x in values]),
        "lines": "".join(f"{name},{value},{stamp}\n" for name, value in values.items()),
    }[form]


@pytest.mark.parametrize("form", ["table", "wide", "array", "lines"])
def test_a_message_that_was_dated_ahead_does_not_come_true_when_it_is_sent_again(begin, form):
    bench, logger = begin()
    topic, text = message(logger, 99, form)
    false = topic, text.replace(logger.stamp(99), logger.stamp(12))
    bench.hear(false, ("deck", f"H1,5,{logger.stamp(12)}"))
    assert bench.run(360) == []
    bench.restart()
    bench.hear(false, message(logger, 12, form))
    assert [*map(readings, bench.run(100))] == [logger.values(12)] and "lies ahead" in bench.warning


@pytest.mark.parametrize("form", ["table", "wide"])
def test_a_message_that_a_slow_clock_held_is_judged_once_though_it_is_sent_again(begin, form):
    bench, logger = begin()
    bench.hear(message(logger, 20, form))
    assert bench.run() == []
    bench.set_clock(600)
    bench.hear(message(logger, 20, form))
    assert [*map(readings, bench.run(15))] == [logger.values(20)]


@pytest.mark.parametrize("back_s", [600, 3600])
def test_a_feed_whose_clock_alone_is_set_back_tells_of_the_standstill(begin, path, back_s):
    bench, logger = begin()
    append(path, logger.header + logger.lines([0]))
    bench.run()
    bench.set_clock(-back_s)
    bench.station_lead_s = back_s
    for record in range(1, 14):
        assert bench.run(30) == []
        append(path, logger.lines([record]))
    assert "clock is behind" in (bench.feed.standstill or "")
    bench.set_clock(back_s)
    bench.station_lead_s = 0
    assert len(bench.run(1)) == 13 and not bench.feed.standstill


def test_a_corrected_logger_s_message_whose_like_had_lain_ahead_is_judged_once_released(begin):
    bench, logger = begin()
    bench.hear(steady := ("pier", f"time,H1,H2,H3\n{logger.stamp(12)},600,600,600\n"))
    assert bench.run(360) == []
    bench.hear(steady)
    assert bench.run(15) == []
    bench.release("the very values")
    assert [*map(readings, bench.run(15))] == [[600] * 3]


def steady_message(logger, record, form):
    topic, text = message(logger, 99, form)
    return topic, text.replace(logger.stamp(99), logger.stamp(record))


@pytest.mark.parametrize("size", [1, 6], ids=["one by one", "together"])
@pytest.mark.parametrize("form", ["table", "wide", "lines"])
def test_a_corrected_logger_s_steady_messages_are_all_judged_once_released(begin, form, size):
    bench, logger = begin()
    bench.hear(*(steady_message(logger, n, form) for n in (12, 13, 14)))
    assert bench.run(270) == []
    for first in range(10, 16, size):
        bench.now_s += 30 * size
        bench.hear(*(steady_message(logger, n, form) for n in range(first, first + size)))
        bench.run(0)
    bench.run(15)
    bench.release("the very values")
    bench.run(15)
    assert [*filter(None, judged(bench))] == [logger.values(99)] * 6


def test_steady_messages_that_were_dated_ahead_do_not_make_each_other_true(begin):
    bench, logger = begin()
    bench.hear(*(messages := [steady_message(logger, n, "wide") for n in (0, 12, 13, 14)]))
    bench.run(420)
    bench.hear(*messages)
    bench.run(15)
    assert [*filter(None, judged(bench))] == [logger.values(99)] and "release them" in bench.warning


@pytest.mark.parametrize("count", [2, 3, 4])
def test_each_further_record_of_one_time_is_judged_once(begin, path, count):
    bench, logger = begin()
    wanted = [[600 + 100 * n, *[600] * 7] for n in range(count)]
    append(path, logger.header)
    for values in wanted:
        append(path, f"{logger.stamp(0)},{','.join(map(str, values))}\n")
        bench.run()
    for _ in range(2):
        bench.run(100)
        assert [*filter(None, judged(bench))] == wanted
        path.write_text("\n" + path.read_text())


def in_unix_time(logger, record, digits):
    count = f"{logger.start_s + record * logger.step_s:.0f}".ljust(digits, "0")
    return logger.lines([record]).replace(logger.stamp(record), count)


@pytest.mark.parametrize("at_once", [False, True])
@pytest.mark.parametrize(("digits", "cut"), [(10, 3), (10, 6), (10, 9), (13, 3), (13, 6), (16, 3)])
def test_a_line_that_is_joined_to_a_cut_unix_time_is_held_and_not_misdated(begin, path, digits, cut, at_once):
    bench, logger = begin(at=3 * at_once)
    append(path, logger.header)
    for record in range(4):
        append(path, in_unix_time(logger, record, digits)[: cut if record == 1 else None])
        if not at_once:
            bench.run(30)
    bench.run(400)
    assert [readings(each) for each in bench.verdicts() if each.covered] == [*map(logger.values, (0, 3))]
    assert "may be a cut time" in bench.warning


def test_milliseconds_that_look_like_a_cut_time_are_held_until_their_unit_is_stated(begin, path, tmp_path):
    bench, logger = begin(path.parent, at=1, start_s=1_801_801_000)
    append(path, logger.header + in_unix_time(logger, 0, 10))
    bench.run(15)
    append(path.with_name("next.csv"), logger.header + in_unix_time(logger, 1, 13))
    assert bench.run(30) == [] and 'set time_format = "ms"' in bench.warning
    bench.revise(wired_site(tmp_path / "revised", more='[readings]\ntime_format = "ms"'))
    assert [readings(each) for each in bench.run(30)] == [logger.values(1)]


@pytest.mark.parametrize("digits", [13, 16, 19])
def test_a_file_may_go_on_in_a_finer_unit_of_unix_time(begin, path, digits):
    bench, logger = begin(at=1)
    append(path, logger.header + in_unix_time(logger, 0, 10) + in_unix_time(logger, 1, digits))
    assert [readings(each) for each in bench.run(30)] == [logger.values(0), logger.values(1)]


def test_a_file_s_first_record_is_not_misdated_by_a_cut_unix_time(begin, path):
    bench, logger = begin(at=1)
    append(path, logger.header + in_unix_time(logger, 0, 10)[:9] + in_unix_time(logger, 1, 10))
    times_s = {each.time_ms / 1000 for each in bench.run(30) if each.covered}
    assert times_s <= {logger.start_s + 30}


@pytest.mark.parametrize("way", ["file", "messages"])
@pytest.mark.parametrize("held", [7, 10, 13, 15])
def test_new_lines_of_autumn_s_hours_wait_for_those_that_are_being_mended(
    begin, path, tmp_path, monkeypatch, way, held
):
    """Each step reads one held piece again, and the logger is late."""
    monkeypatch.setitem(queues.STEP_BYTES, Stage.AGAIN, 1)
    bench, logger = begin(at=30, round_seconds=600, start_s=AUTUMN_S)

    def send(record):
        line = local(logger, record, long=False)
        if way == "file":
            return append(path, logger.header.replace("time", "Zeit") * (not record) + line)
        cells = dict(zip(["Zeit", *logger.names], line.strip().split(","), strict=True))
        return bench.hear(("pier", json.dumps(cells)))

    for record in range(held):
        send(record)
        assert bench.run(1) == []
    bench.revise(wired_site(tmp_path / "revised", 8, 600, f'{BERLIN}\ntime_column = "Zeit"'))
    for record in range(held, 20):
        send(record)
    bench.run(100)
    found = {(each.time_ms / 1000 - AUTUMN_S) / 600: readings(each) for each in bench.verdicts()}
    assert found == {record: logger.values(record) for record in range(20)} and "kept" not in bench.warning


@pytest.mark.parametrize("form", ["csv", "json"])
def test_a_declared_source_s_milliseconds_are_read_while_they_look_like_a_cut_time(begin, path, form):
    more = f'[sources.pier]\npaths = "{path}"\nformat = "{form}"'
    bench, logger = begin(at=8, start_s=1_801_799_900, more=more)
    line = {"csv": "{},600\n", "json": '{{"time": {}, "H1": 600}}\n'}[form]
    times_ms = [1000 * (logger.start_s + 30 * n) for n in range(8)]
    append(path, "time,H1\n" * (form == "csv") + "".join(map(line.format, times_ms)))
    assert [each.time_ms for each in bench.run(30) if each.covered] == times_ms and not bench.warning


@pytest.mark.parametrize("again", ["the same line", "another value"])
def test_a_time_that_stands_twice_in_autumn_s_first_hour_moves_no_later_line(begin, path, again):
    start_s = datetime(2027, 10, 30, 23, 50, tzinfo=UTC).timestamp()
    bench, _ = begin(
        at=140, round_seconds=60, start_s=start_s, more='[readings]\ntime_zone = "Europe/Berlin"'
    )
    local = (datetime.fromtimestamp(start_s + 60 * n, ZoneInfo("Europe/Berlin")) for n in range(140))
    lines = [f"{at:%F %T},{600 + n}\n" for n, at in enumerate(local)]
    lines.insert(21, lines[20] if again == "the same line" else lines[20].replace("620", "619"))
    append(path, "time,H1\n" + "".join(lines))
    bench.run(200)
    bench.save()
    assert [*map(readings, bench.rounds[:140])] == [[600 + n] for n in range(140)]


@known_issue("each has the very bytes of an earlier message that is sent again")
def test_a_corrected_logger_s_steady_messages_are_judged_as_they_come(begin):
    """Its clock is twelve rounds fast for the first four."""
    bench, logger = begin()
    for record in range(20):
        bench.hear(("pier", f"time,H1,H2,H3\n{logger.stamp(record + 12 * (record < 4))},600,600,600\n"))
        bench.run(30)
    times_s = {each.time_ms / 1000 for each in bench.verdicts() if each.covered}
    unjudged = {record for record in range(4, 20) if logger.start_s + 30 * record not in times_s}
    assert unjudged <= {12, 13, 14, 15}
    with symptom():
        assert not unjudged


@known_issue("a first line in the repeated hour is taken for the earlier one unless it comes at once")
def test_a_late_first_line_of_autumn_s_second_hour_is_not_dated_an_hour_early(begin, path):
    """Record 15 is taken at the second 02:30, and comes ten minutes later."""
    bench, logger = begin(at=16, more=BERLIN, round_seconds=600, start_s=AUTUMN_S)
    append(path, logger.header + local(logger, 15, long=False))
    times_s = {each.time_ms / 1000 for each in bench.run(300) if each.covered}
    assert times_s or bench.warning
    with symptom():
        assert times_s <= {logger.start_s + 15 * 600}
