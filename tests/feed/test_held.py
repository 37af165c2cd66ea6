"""Every line gives its records or is held, and a held one's cause stays in the status."""

import json
import re

import pytest

from harness.feeds import Bench, append, readings, wired_site
from harness.processes import oddspan
from oddspan.feed import meanings, notices

TIME = "2027-03-25T08:00:00Z"
RECORDS = [json.dumps({"sensor": f"H{n}", "value": 600 + n, "time": TIME}) for n in range(1, 9)]
VALUES = list(range(601, 609))
PAIRS = ", ".join(f'"H{n}": {600 + n}' for n in range(1, 9))


@pytest.mark.parametrize(
    ("payload", "warning"),
    [
        (f"[{','.join(RECORDS)}, " + '{"sensor": "H1", "value": 1}]', "has no time"),
        ("\n".join(RECORDS), ""),
        ("\n".join([*RECORDS[:4], '{"sensor": "H1", "val', *RECORDS[4:]]), "is not JSON"),
        (f'{{"time": "{TIME}", {PAIRS}, "meta": {{"rssi": -70}}}}', "'meta.rssi' is not in sensors.csv"),
        ("\n".join(["H1,601,unset", *(f"H{n},{600 + n},{TIME}" for n in range(1, 9))]), "the time 'unset'"),
    ],
    ids=range(5),
)
def test_a_fault_in_a_message_holds_only_its_own_record(begin, path, payload, warning):
    bench, _ = begin(path.parent)
    bench.hear(("all", payload))
    assert [readings(each) for each in bench.run()] == [VALUES]
    bench.restart()
    bench.run()
    assert warning in bench.warning and bench.warning.endswith("revised: 1") == bool(warning)
    assert "missing =" not in bench.warning


@pytest.mark.parametrize("word", ["nan", "-nan", "NAN", "nan(ind)", "inf", "-Infinity", "1e999"])
def test_a_failed_gauge_s_word_in_json_costs_only_its_reading(begin, path, word):
    bench, _ = begin(path.parent)
    bench.hear(("all", f'{{"time": "{TIME}", {PAIRS.replace("608", word)}}}'))
    assert [readings(each) for each in bench.run(15)] == [VALUES[:7]]


def test_no_depth_of_json_ends_the_feed(begin, path):
    bench, _ = begin(path.parent)
    bench.hear(*(("H1", f'{{"time": "{TIME}", "value": {"[" * n}1{"]" * n}}}') for n in range(850, 1010)))
    bench.hear(("all", "\n".join(RECORDS).join("[]").replace("\n", ",")))
    assert [readings(each) for each in bench.run()] == [VALUES] and bench.warning.endswith("revised: 160")


def test_an_error_that_nobody_foresaw_holds_only_its_line(begin, path, monkeypatch):
    bench, logger = begin(at=3)
    read = meanings._zoned
    with monkeypatch.context() as patch:
        patch.setattr(meanings, "_zoned", lambda x: 1 / 0 if x == logger.stamp(1) else read(x))
        append(path, logger.header + logger.lines(range(3)))
        assert [each.covered for each in bench.run(15)] == [8, 0, 8] and "ZeroDivisionError" in bench.warning
    bench.restart()
    assert [readings(each) for each in bench.run()] == [logger.values(1)]


@pytest.mark.parametrize("time", ["1970-01-01T00:00:02Z", "1970-01-01T00:00:15Z", "2000-01-01T00:00:15Z"])
@pytest.mark.parametrize("first", [False, True])
def test_a_record_from_an_unset_clock_is_held_and_shifts_no_round(begin, path, time, first):
    bench, logger = begin(at=2, start_s=1805961620)
    unset, sound = logger.lines([9]).replace(logger.stamp(9), time), logger.lines([0])
    for text in logger.header, *([unset, sound] if first else [sound, unset]), logger.lines([1]):
        append(path, text)
        bench.run()
    assert [each.time_ms // 1000 for each in bench.verdicts()] == [1805961620, 1805961650]
    assert "has not been set" in bench.warning


@pytest.mark.parametrize("form", ["long", "wide", "message"])
def test_an_unknown_sensor_s_records_wait_for_the_revision_that_adds_it(begin, path, tmp_path, form):
    bench, _ = begin(path.parent)
    names = [f"H{n}" for n in range(2, 10)]
    if form == "message":
        bench.hear(("all", json.dumps({"time": TIME, **dict.fromkeys(names, 600)})))
    elif form == "long":
        append(path, "time,sensor,value\n" + "".join(f"{TIME},{name},600\n" for name in names))
    else:
        append(path, f"time,{','.join(names)}\n{TIME}{',600' * 8}\n")
    assert [each.covered for each in bench.run(15)] == [7] and "'H9' is not in sensors.csv" in bench.warning
    bench.save()
    bench.revise(wired_site(tmp_path / "revised", sensors=9))
    assert [(each.tick, each.covered) for each in bench.run(15)] == [(0, 8)] and "H9" not in bench.warning


def test_a_topic_s_unfit_messages_are_passed_over_once_it_is_ignored(begin, path, tmp_path):
    bench, _ = begin(path.parent)
    bench.hear(("pier/status", "online"))
    assert bench.run() == [] and "'online' has no time" in bench.warning
    bench.revise(wired_site(tmp_path / "revised", more='[readings]\nignore = ["status"]'))
    assert bench.run() == [] and not bench.warning


def test_a_toa5_field_that_is_nearly_a_sensor_s_name_is_named(begin, path):
    bench, logger = begin()
    fields = ",".join(logger.names).replace("H8", "H8_Avg")
    append(path, f"TOA5,Pier\nTIMESTAMP,{fields}\nTS{',ue' * 8}\n{',Smp' * 8}\n{logger.lines([0])}")
    assert [each.covered for each in bench.run(15)] == [
        7
    ] and "'H8_Avg' is not in sensors.csv" in bench.warning


def test_a_cause_outlasts_the_hour_until_from_passes_its_lines_over(begin, path, monkeypatch):
    bench, logger = begin()
    append(path, f"{logger.header}noon{',600' * 8}\n")
    bench.run()
    monkeypatch.setattr(notices, "SHOWN_S", -1)
    assert "'noon' is not a date" in bench.warning
    bench.close()
    bench, _ = begin(since=logger.stamp(1))
    assert bench.run() == [] and not bench.warning


def test_a_backlog_is_not_lost_to_a_start_under_a_slow_clock(begin, path):
    bench, logger = begin()
    append(path, logger.header + logger.lines([0]))
    bench.run()
    append(path, logger.lines([1, 2]))
    for step_s, count in (-600, 0), (660, 2):
        bench.now_s += step_s
        bench.restart()
        assert len(bench.run()) == count


def test_records_that_came_before_the_machine_s_clock_was_set_are_judged_then(begin, path):
    bench, logger = begin()
    append(path, logger.header + logger.lines([100]))
    assert bench.run() == [] and "lies ahead" in bench.warning
    bench.set_clock(3000)
    assert [readings(each) for each in bench.run()] == [logger.values(100)] and not bench.warning


def test_a_time_that_lay_ahead_does_not_come_true_while_no_station_is_up(begin, path):
    bench, logger = begin()
    append(path, logger.header + logger.lines([100]))
    bench.feed.gather(bench.now_s)
    bench.now_s += 3000
    assert bench.run() == [] and "lies ahead" in bench.warning


@pytest.fixture
def ahead(begin, path):
    """A feed that holds its logger's record 100, which is dated 3,000 s ahead."""
    bench, logger = begin()
    append(path, logger.header + logger.lines([100]))
    assert bench.run() == [] and "lies ahead" in bench.warning
    return bench, logger


@pytest.mark.parametrize("steps_s", [[3000], [1000, 2000]])
def test_records_that_a_slow_clock_held_are_judged_though_it_is_set_while_the_feed_is_stopped(ahead, steps_s):
    bench, logger = ahead
    for step_s in steps_s:
        assert bench.run() == []
        bench.set_clock(step_s)
        bench.restart()
    assert [readings(each) for each in bench.run()] == [logger.values(100)] and not bench.warning


@pytest.mark.parametrize("start", [Bench.restart, Bench.reboot])
def test_a_time_that_lay_ahead_does_not_come_true_while_the_feed_is_stopped(ahead, start):
    bench, _ = ahead
    for _ in range(2):
        bench.now_s += 3000
        start(bench)
        assert bench.run() == [] and "lies ahead" in bench.warning


def test_a_clock_that_is_set_forward_makes_a_time_true_only_if_the_stations_agree(ahead):
    bench, logger = ahead
    bench.set_clock(3000)
    bench.station_lead_s = -3000
    bench.restart()
    assert bench.run() == [] and "lies ahead" in bench.warning
    bench.station_lead_s = 0
    assert [readings(each) for each in bench.run()] == [logger.values(100)]


def test_a_clock_that_is_set_back_and_forth_makes_no_time_come_true(ahead):
    bench, _ = ahead
    for step_s in -3000, 3000:
        bench.set_clock(step_s)
        assert bench.run(3000) == [] and "lies ahead" in bench.warning


def test_a_station_s_right_clock_frees_what_a_slow_one_held_before_a_reboot(ahead):
    bench, logger = ahead
    bench.station_lead_s = 3000
    assert bench.run() == []
    bench.station_lead_s = 0
    bench.set_clock(3000)
    bench.reboot()
    assert [readings(each) for each in bench.run()] == [logger.values(100)]


def test_records_that_a_slow_clock_held_until_a_reboot_set_it_are_judged_once_released(ahead):
    bench, logger = ahead
    bench.set_clock(3000)
    bench.reboot()
    assert bench.run() == []
    bench.release("lies ahead")
    assert [readings(each) for each in bench.run()] == [logger.values(100)] and "kept" not in bench.warning


def test_a_record_that_is_released_too_early_is_held_again(ahead):
    bench, _ = ahead
    bench.release("lies ahead")
    assert bench.run(3000) == [] and "lies ahead" in bench.warning


def test_the_command_lists_held_lines_by_cause_and_drops_those_of_one(ahead, path, tmp_path):
    bench, logger = ahead
    append(path, logger.lines([101]) + "1999-01-01T00:00:00Z" + ",600" * 8 + "\n")
    bench.run()
    listed = oddspan("held", tmp_path / "feed").stdout
    (name,) = re.findall(r"(\w+)  lines: 2\n.*lies ahead.*\n +such as: 2027", listed)
    assert "lines: 1" in listed and "not 123" in oddspan("held", tmp_path / "feed", "--drop", "123").stderr
    assert oddspan("held", tmp_path / "feed", "--drop", name, "--yes").returncode == 0
    assert bench.run(4000) == [] and "lies ahead" not in bench.warning and "not been set" in bench.warning
    assert "has no feed.sqlite" in oddspan("held", path.parent).stderr


@pytest.mark.parametrize(
    "message",
    [
        *(json.dumps({key: TIME[:-1], "H1": 601}) for key in ("time_utc", "time (UTC)", "timestamp_utc")),
        json.dumps({"date": TIME[:10], "time, UTC": TIME[11:-1], "sensor": "H1", "value": 601}),
        f"H1,601,{TIME[:-1]},000Z",
    ],
)
def test_a_message_s_own_zone_goes_before_the_site_s(begin, message):
    bench, logger = begin(more='[readings]\ntime_zone = "+02:00"')
    bench.hear(("pier", message))
    assert [each.time_ms for each in bench.run(15)] == [1000 * logger.start_s]


@pytest.mark.parametrize("form", ["json", "heading", "row of units"])
def test_a_reading_whose_value_is_headed_with_another_unit_is_held(begin, form):
    bench, _ = begin()
    for name, value, unit in ("H1", 601, "mV"), ("H2", 6, "V"), ("H3", 603, "mV"):
        texts = {
            "json": json.dumps({"sensor": name, f"value ({unit})": value, "time": TIME}),
            "heading": f"sensor,value ({unit}),time\n{name},{value},{TIME}",
            "row of units": f"sensor,value,time\n,{unit},UTC\n{name},{value},{TIME}",
        }
        bench.hear((f"pier/{name}", texts[form]))
    assert [readings(each) for each in bench.run(15)] == [[601, 603]] and "H2 in V" in bench.warning


def test_a_long_run_of_garbage_gives_a_short_warning(begin, path):
    bench, logger = begin()
    append(path, f"sensor,value,time\nH1,600,{logger.stamp(0)}\n{'x' * 200_000}H2,600,{logger.stamp(0)}\n")
    bench.run()
    assert "is not in sensors.csv" in bench.warning and len(bench.warning) < 3000
