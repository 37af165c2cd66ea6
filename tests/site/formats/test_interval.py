"""An interval is taken unasked only if it makes whole rounds, and the one that is advised makes them too."""

from datetime import timedelta

import pytest

from harness.known import known_issue
from harness.web.helpers import small_site
from oddspan.errors import UserError
from tests.alarms.test_rules import play
from tests.site.formats.test_damaged_exports import EXPORTS, NAMES, START, Bench, long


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


@known_issue("a tenth of the sensors' time may go by at another pace")
def test_one_slow_sensor_among_many_raises_no_alarm_unasked(tmp_path, tmp_path_factory):
    bench = Bench(tmp_path, [f"S{n}" for n in range(40)])
    records = [(600 * n, f"S{k}", n) for k in range(40) for n in range(0, 61, 1 if k else 2)]
    read, site = bench.advised(long(records)), bench.site
    rounds = [{} if ("S0", site.time_of(n)) in read else {"no_reading": [(0, 1)]} for n in range(site.rounds)]
    assert play(small_site(tmp_path_factory.mktemp("alarms")), rounds, "no_reading") == ([], [])


@known_issue("they look like records of 100 s of which every third is missed")
def test_records_that_all_come_again_after_a_third_of_their_interval_leave_no_round_empty(tmp_path):
    bench = Bench(tmp_path)
    read = bench.advised(together(300 * n + delay_s for n in range(30) for delay_s in (0, 100)))
    assert len(read) == bench.site.rounds * len(NAMES)
