"""An interval is taken unasked only if it makes whole rounds, and the one that is advised makes them too."""

import random
from contextlib import suppress
from datetime import timedelta

import pytest

from harness.alarm_rules import play
from harness.logger_exports import EXPORTS, NAMES, START, Bench, long
from oddspan.errors import UserError


def together(seconds):
    return long((second, name, 1) for second in seconds for name in NAMES)


def toa5(seconds):
    export = EXPORTS["TOA5"]
    times = (START + timedelta(seconds=second) for second in seconds)
    return export.text([export.record.format(time, n, 1, 1, 1) for n, time in enumerate(times)])


def bursts(count, length_s, step_s):
    return [3600 * hour + second for hour in range(count) for second in range(0, length_s, step_s)]


@pytest.mark.parametrize("interval_s", [60, 120, 600])
@pytest.mark.parametrize("records", [4, 40])
@pytest.mark.parametrize("sensors", [3, 6, 40])
def test_a_sensor_that_records_twice_as_often_does_not_set_the_rounds(tmp_path, sensors, records, interval_s):
    bench = Bench(tmp_path, [f"S{n}" for n in range(sensors)])
    usual = [(n * interval_s, name, n) for n in range(records) for name in bench.names]
    between = [((n + 0.5) * interval_s, "S0", -1) for n in range(records - 1)]
    assert bench.advised(long(usual + between)) == {
        (name, START + timedelta(seconds=second)): n for second, name, n in usual
    }
    assert bench.site.rounds == records


@pytest.mark.parametrize("written", [together, toa5])
@pytest.mark.parametrize("count", [3, 24])
@pytest.mark.parametrize(("length_s", "step_s"), [(10, 1), (60, 1), (61, 10), (180, 30)])
def test_short_hourly_bursts_get_a_round_each(tmp_path, written, count, length_s, step_s):
    bench = Bench(tmp_path)
    read = bench.read(written(bursts(count, length_s, step_s)))
    assert (bench.site.interval_s, bench.site.rounds, len(read)) == (3600, count, count * len(NAMES))


@pytest.mark.parametrize("written", [together, toa5])
@pytest.mark.parametrize("length_s", [600, 1200])
def test_long_bursts_need_their_interval(tmp_path, written, length_s):
    with pytest.raises(UserError, match=r"set interval_seconds = 3600 .* set it to 30$"):
        Bench(tmp_path).read(written(bursts(24, length_s, 30)))


def test_bursts_at_no_fixed_times_need_their_interval(tmp_path):
    seconds = [600 * n * n + second for n in range(12) for second in range(0, 60, 5)]
    with pytest.raises(UserError, match="set interval_seconds = "):
        Bench(tmp_path).read(together(seconds))


@pytest.mark.parametrize("round_s", [5, 30])
@pytest.mark.parametrize("interval_s", [40, 45, 60, 90, 120])
def test_a_logger_that_is_slower_than_the_rounds_leaves_none_empty(site_with, clean, round_s, interval_s):
    site = site_with(
        site_toml=f"round_seconds = {round_s}\n{clean['site.toml']}",
        readings_csv=long((n * interval_s, "H1", n) for n in range(20)),
        events_csv=None,
    )
    values = site.values([0])
    assert (site.interval_s, [values(n)[0] for n in range(site.rounds)]) == (interval_s, list(range(20)))


def test_the_rounds_of_events_beside_a_one_minute_logger_need_their_interval(load):
    text = long((60 * n, "H1", n) for n in range(20))
    with pytest.raises(UserError, match=r"count records, set interval_seconds = 60 .* set it to 30"):
        load(text)
    assert [load(text, interval_seconds=each).rounds for each in (60, 30)] == [20, 39]


@pytest.mark.parametrize("slow", [1, 3])
def test_some_sensors_that_record_half_as_often_need_the_interval(tmp_path, slow):
    bench = Bench(tmp_path, [f"S{n}" for n in range(6)])
    records = [(600 * n, f"S{k}", n) for k in range(6) for n in range(0, 200, 2 if k < slow else 1)]
    with pytest.raises(UserError, match="set interval_seconds = 1200"):
        bench.read(long(records))


@pytest.mark.parametrize(
    "seconds",
    [
        pytest.param([start + 30 * n for start in (0, 7200, 90_000) for n in range(6)], id="a few long ones"),
        pytest.param(bursts(8, 3000, 30), id="one in each hour"),
        pytest.param([3600 * n for n in range(24 * 28) if n % 24 < 8 and n // 24 % 7 < 5], id="office hours"),
    ],
)
def test_outages_leave_the_interval_as_it_is(tmp_path, seconds):
    bench = Bench(tmp_path)
    assert (len(bench.read(together(seconds))), bench.site.interval_s) == (
        len(seconds) * len(NAMES),
        seconds[1],
    )


def with_slow_s0(tmp_path, own_rounds, rounds):
    records = [(600 * n, f"S{k}", n) for k in range(40) for n in (range(rounds) if k else own_rounds)]
    return Bench(tmp_path, [f"S{n}" for n in range(40)]), long(records)


def alarms_of_s0(site, read):
    rounds = [{} if ("S0", site.time_of(n)) in read else {"no_reading": [(0, 1)]} for n in range(site.rounds)]
    return play(site, rounds, "no_reading")


@pytest.mark.parametrize("pace", [2, 3, 12])
def test_one_slow_sensor_among_many_raises_no_alarm_and_costs_no_record(tmp_path, pace):
    bench, text = with_slow_s0(tmp_path, range(0, 121, pace), 121)
    read = bench.advised(text)
    assert (bench.site.rounds, alarms_of_s0(bench.site, read)) == (121, ([], []))


def test_a_slow_sensor_alarms_once_it_has_missed_ten_of_its_own_records(tmp_path):
    bench, text = with_slow_s0(tmp_path, range(0, 31, 3), 90)
    read = bench.advised(text)
    assert alarms_of_s0(bench.site, read) == ([60], [])


def test_a_site_that_states_its_interval_is_told_of_a_slow_sensor(tmp_path):
    bench, text = with_slow_s0(tmp_path, range(0, 61, 2), 61)
    bench.read(text, interval_seconds=600)
    assert any('due_seconds = {"S0" = 1200}' in notice for notice in bench.site.check())


def test_a_sensor_that_loses_most_records_at_random_is_not_taken_for_a_slow_one(tmp_path):
    for seed in range(20):
        bench, text = with_slow_s0(tmp_path, sorted(random.Random(seed).sample(range(100), 15)), 100)
        read = bench.read(text)
        assert alarms_of_s0(bench.site, read)[0]


def test_due_seconds_must_name_sensors_or_channels_and_give_times(tmp_path):
    bench, text = Bench(tmp_path), together(range(0, 300, 30))
    bench.read(text, due_seconds={"s": 60, "nobody": 60})
    assert [each[-8:] for each in bench.site.check() if "due_seconds" in each] == ["'nobody'"]
    for wrong in (60, {"s": "60"}, {"s": 0}):
        with pytest.raises(UserError, match="due_seconds must give seconds"):
            bench.read(text, due_seconds=wrong)


@pytest.mark.parametrize("delays_s", [(0, 100), (0, 110), (0, 75, 150), (0, 60, 120, 180)])
def test_records_that_all_come_again_within_their_interval_leave_no_round_empty(tmp_path, delays_s):
    bench = Bench(tmp_path)
    read = bench.advised(together(300 * n + delay_s for n in range(30) for delay_s in delays_s))
    assert len(read) == bench.site.rounds * len(NAMES)


@pytest.mark.parametrize(
    "seconds",
    [
        [0, 556, 1128],
        [0, 658, 1319],
        [0, 597, 1194, 1801],
        [0, 600, 1200, 1800, 2250],
        [0, 510, 1185, 1703, 2347, 2902],
    ],
)
def test_a_few_records_with_jitter_get_their_loggers_interval_or_a_question(tmp_path, seconds):
    bench = Bench(tmp_path)
    with suppress(UserError):
        bench.read(together(seconds))
        assert bench.site.interval_s == 600


def test_the_question_about_uneven_records_names_both_intervals(tmp_path):
    with pytest.raises(UserError, match=r"tell 540 s from 600 s; .* set interval_seconds"):
        Bench(tmp_path).read(together([0, 556, 1128]))


@pytest.mark.parametrize("written", [together, toa5])
@pytest.mark.parametrize(
    ("seconds", "interval_s"),
    [
        ([0, 600], 600),
        ([0, 540, 1080], 540),
        ([0, 601, 1202], 601),
        ([0, 45, 90, 135, 180], 45),
        ([0, 602, 1199], 600),
        ([0, 600, 1200, 2400], 600),
    ],
)
def test_a_few_records_that_keep_their_pace_need_no_interval(tmp_path, written, seconds, interval_s):
    bench = Bench(tmp_path)
    assert (len(bench.read(written(seconds))), bench.site.interval_s) == (3 * len(seconds), interval_s)


@pytest.mark.parametrize("seconds", [[0, 255, 511], [0, 560, 1130, 1690], [0, 3400, 6850]])
def test_a_few_records_are_asked_about_if_no_gap_has_the_interval_that_they_suit(tmp_path, seconds):
    with pytest.raises(UserError, match=r"too few and uneven.*set interval_seconds"):
        Bench(tmp_path).read(together(seconds))


@pytest.mark.parametrize("count", [3, 4, 5])
@pytest.mark.parametrize("interval_s", [40, 45, 100])
def test_a_few_steady_records_between_the_rounds_keep_their_own_times(tmp_path, count, interval_s):
    seconds = range(0, count * interval_s, interval_s)
    assert Bench(tmp_path).advised(together(seconds)) == {
        (name, START + timedelta(seconds=second)): 1 for second in seconds for name in NAMES
    }
