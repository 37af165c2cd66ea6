"""Every record is held against the limits as soon as it is read."""

import time

import numpy as np
import pytest

from harness.feeds import Fed, Logger, append, readings, wired_site
from harness.limit_trials import LimitTrial
from harness.processes import until
from oddspan.feed import cells
from oddspan.log.decision import PEAKS, Decision

HOURLY = "[feed]\nlate_seconds = 3700"


def table(logger, rows, sensors=4):
    """Each row is a time in seconds, and H1's value. The other sensors read 600."""
    lines = (
        f"{logger.stamp(at_s / logger.step_s)},{value}{',600' * (sensors - 1)}\n" for at_s, value in rows
    )
    return f"time,{','.join(logger.names[:sensors])}\n" + "".join(lines)


def peaks(verdicts):
    return [(each.tick, readings(each)) for each in verdicts if each.reason == PEAKS]


@pytest.mark.parametrize("seed", range(16))
def test_each_record_beyond_a_limit_is_listed_in_time_and_each_peak_is_saved(tmp_path, seed):
    LimitTrial(seed, tmp_path).play()


def test_a_reading_beyond_a_limit_waits_for_no_hourly_logger(begin, path):
    bench, logger = begin(path.parent, at=2, more=f"high = 700\n{HOURLY}")
    append(path, table(logger, [(0, 600), (30, 600)]))
    assert bench.run() == []
    append(path, table(logger, [(60, 800)]))
    verdicts = bench.run()
    assert [bool(each.channels[0].beyond) for each in verdicts] == [False, False, True]
    assert all(each.awaited == each.unreached == [(4, 8)] for each in verdicts)
    bench.run(3000)
    rows = "".join(f"{logger.stamp(n)},600,600,600,600\n" for n in range(3))
    append(path.with_name("hourly.csv"), f"time,H5,H6,H7,H8\n{rows}")
    assert [each.covered for each in bench.run()] == [8] * 3 and not bench.warning


@pytest.mark.parametrize(("lacking", "waits_s"), [("live", 15), ("hourly", 3700)])
def test_a_round_waits_for_each_source_as_long_as_that_may_be_late(begin, tmp_path, lacking, waits_s):
    def deliver(source, record):
        head = {"live": "time,H1,H2,H3,H4", "hourly": "time,H5,H6,H7,H8"}[source]
        append(
            tmp_path / f"{source}.csv", f"{head}\n" * (not record) + f"{logger.stamp(record)}{',600' * 4}\n"
        )

    live, hourly = (f'[sources.{x}]\npaths = "{tmp_path / x}.csv"\n' for x in ("live", "hourly"))
    bench, logger = begin(more=f"{live}{hourly}late_seconds = 3700")
    for source in "live", "hourly":
        deliver(source, 0)
    assert len(bench.run(30)) == 1
    bench.restart()
    deliver("live" if lacking == "hourly" else "hourly", 1)
    assert bench.run(waits_s - 1) == []
    assert [(each.covered, each.awaited) for each in bench.run(1)] == [(4, [])]


def test_a_logger_that_has_fallen_silent_is_not_excused_by_another_s_overload(begin, path):
    bench, logger = begin(more=f"high = 700\n{HOURLY}")
    bench.run(3750)
    append(path, table(logger, [(3750, 800)]))
    assert [(each.unreached, each.awaited) for each in bench.run()] == [([(4, 8)], [])]


@pytest.mark.parametrize("rate", [1, 100])
def test_a_fast_logger_that_stays_beyond_a_limit_adds_few_verdicts(begin, path, rate):
    bench, logger = begin(more="high = 700")
    values = np.random.default_rng(0).normal(900, 30, 1200 * rate).round().astype(int)
    for second in range(0, 1200, 5):
        own = range(second * rate, (second + 5) * rate)
        append(path, table(logger, [(n / rate, values[n]) for n in own], 8))
        bench.run(5)
    bench.run(100)
    verdicts = bench.verdicts()
    assert (
        len(verdicts) <= 41 + 10 and max(max(readings(each), default=0) for each in verdicts) == values.max()
    )


def test_a_logger_that_an_event_wakes_for_one_round_gives_one_verdict_of_peaks(begin, path):
    bench, logger = begin(at=1, more="high = 700")
    append(path, table(logger, [(0, 600), (30, 600), *((31 + n / 100, 601 + n) for n in range(1000))], 8))
    bench.now_s += 11
    verdicts = bench.run(80)
    assert len(verdicts) <= 4 and peaks(verdicts) == [(1, [1600])]


def test_a_peak_goes_by_its_round_s_temperature_though_that_comes_later(begin, path, tmp_path):
    warmth = tmp_path / "warmth.csv"
    bench, logger = begin(more="high = 600", columns={"per_kelvin": 5}, temperatures=(str(warmth),))
    append(path, table(logger, [(0, 600), (1, 690), (2, 750)], 8))
    assert peaks(bench.run(20)) == []
    append(warmth, f"{logger.header}{logger.stamp(0)}{',20' * 8}\n")
    assert peaks(bench.run()) == [(0, [650])]


@pytest.mark.parametrize("kept_bytes", [0, cells.KEPT_BYTES])
def test_a_fast_logger_s_file_that_comes_again_gives_no_further_peaks(begin, path, monkeypatch, kept_bytes):
    monkeypatch.setattr(cells, "KEPT_BYTES", kept_bytes)
    bench, logger = begin(at=10, more="high = 700")
    for first in 0, 200:
        append(path, table(logger, [(n, 600 + (n < 150) * (300 - n)) for n in range(first, first + 200)], 8))
        bench.run(100)
        bench.save()
    path.write_text("\n" + path.read_text())
    assert bench.run(100) == []


def test_awaited_sensors_are_stored_with_their_verdict():
    for rivals in [], [(0, 1)]:
        for awaited in [], [(0, 1)], [(3, 900), (1000, 1001)]:
            verdict = Decision(0, "partial", None, 0, 1, [(0, 2000)], [], [], rivals=rivals, awaited=awaited)
            assert Decision.decode(verdict.encode()) == verdict


def test_peaks_raise_a_limit_s_alarm_and_an_awaited_logger_raises_none(processes, tmp_path, path):
    site = wired_site(tmp_path / "site", more=f"high = 700\n{HOURLY}")
    logger = Logger(site, int(time.time()) - 1200)
    append(path, table(logger, [(n, 900 if n > 900 and n % 30 == 10 else 600) for n in range(1200)]))
    fed = Fed(processes, site, "--feed", path)
    alarms = until(lambda: fed.get("alarms")["alarms"])
    assert [(each["kind"], each["sensors"]["names"]) for each in alarms] == [("limit", ["H1"])]


@pytest.mark.parametrize(("slow", "fast"), [(" (µm/m)", ""), ("", " (µm/m)"), (" (µm/m)", " (microstrain)")])
def test_a_peak_counts_however_its_unit_is_spelt(begin, path, slow, fast):
    bench, logger = begin(path.parent, at=1, more="high = 700")
    append(path, table(logger, [(0, 600), (30, 600)], 1).replace("H1", f"H1{slow}"))
    bench.run(20)
    event = table(logger, [(n, 912 if n == 5 else 600) for n in range(1, 14)], 1)
    append(path.with_name("event.csv"), event.replace("H1", f"H1{fast}"))
    assert peaks(bench.run(200)) == [(0, [912])]


@pytest.mark.parametrize("at_s", [30, 36])
@pytest.mark.parametrize("beyond", ["9.9E+37", "3e9"])
def test_a_record_that_is_too_large_to_be_a_reading_hides_no_peak(begin, path, at_s, beyond):
    bench, logger = begin(at=2, more="high = 700")
    append(path, table(logger, [(0, 600)]))
    bench.run(20)
    append(path, table(logger, [(n, {35: 912, at_s: beyond}.get(n, 600)) for n in range(1, 61)]))
    assert peaks(bench.run(200)) == [(1, [912])]


@pytest.mark.parametrize("at_once", [False, True])
@pytest.mark.parametrize("times_s", [(-5, 10), (-10, 5)])
@pytest.mark.parametrize(("celsius", "second"), [(30, 610), (-10, 710)])
def test_a_further_record_of_a_round_goes_by_its_own_temperature(
    begin, path, at_once, times_s, celsius, second
):
    bench, logger = begin(at=1, more="high = 680", columns={"per_kelvin": 5})
    head = "time,sensor,value,temperature\n"
    append(path, head + "".join(f"{logger.stamp(-1)},H{n},650,10\n" for n in range(1, 9)))
    bench.run()
    for at_s in times_s:
        value, warmth = (600, 10) if abs(at_s) == 5 else (second, celsius)
        append(path, f"{logger.stamp(at_s / 30)},H1,{value + 5 * warmth},{warmth}\n")
        if not at_once:
            bench.run()
    for _ in range(2):
        bench.run(100)
    assert {x for each in bench.verdicts() for x in readings(each)} == {600, second}


def test_a_fast_logger_s_peak_is_the_highest_under_each_record_s_own_temperature(begin, path):
    bench, logger = begin(at=1, more="high = 680", columns={"per_kelvin": 5})
    append(path, f"time,H1,temperature\n{logger.stamp(0)},650,10\n")
    bench.run(20)
    rows = ({3: (800, 40), 7: (650, -10)}.get(n, (650, 10)) for n in range(1, 14))
    append(path, "".join(f"{logger.stamp(n / 30)},{x},{y}\n" for n, (x, y) in enumerate(rows, 1)))
    assert peaks(bench.run(200)) == [(0, [700])]


def test_an_overload_in_a_first_backlog_excuses_no_outage_that_has_ended(begin, path):
    bench, logger = begin(path.parent, at=100, more="high = 700")
    append(path, table(logger, [(30 * n, 900 if n == 8 else 600) for n in range(10)]))
    append(
        path.with_name("deck.csv"),
        "time,H5,H6\n" + "".join(f"{logger.stamp(n)},600,600\n" for n in (0, 7, 8)),
    )
    gap = bench.run()[3]
    assert (gap.unreached, gap.awaited) == ([(4, 8)], [(6, 8)])


def regauged(begin, path, tmp_path, revision_s, overload_s=None):
    """A logger at 1 Hz is read as it writes, until 2 s after its overload."""
    more = "low = 100\nhigh = 800"
    bench, logger = begin(more=more, columns={"zero": 0})
    append(path, "time,H1\n")
    for at_s in range(overload_s + 3 if overload_s else 100):
        if at_s == revision_s:
            bench.now_s -= 0.5
            bench.revise(wired_site(tmp_path / "revised", more=more, columns={"zero": 2000}), dated=True)
            bench.now_s += 0.5
        value = (950 if at_s == overload_s else 600 + at_s / 10) + 2000 * (at_s >= revision_s)
        append(path, f"{logger.stamp(at_s / 30)},{value}\n")
        bench.run()
        bench.save()
        bench.now_s += 1
    return bench


@pytest.mark.parametrize(("revision_s", "overload_s"), [(33, 42), (52, 55), (52, 63)])
def test_a_fast_logger_s_overload_beside_a_new_zero_is_judged_at_once(
    begin, path, tmp_path, revision_s, overload_s
):
    bench = regauged(begin, path, tmp_path, revision_s, overload_s)
    assert 950 in {x for each, _ in bench.saved for x in readings(each)} and len(bench.saved) < 6


@pytest.mark.parametrize("revision_s", [33, 52])
def test_a_fast_logger_s_sound_records_give_no_peak_under_a_new_zero(begin, path, tmp_path, revision_s):
    bench = regauged(begin, path, tmp_path, revision_s)
    bench.run(100)
    bench.save()
    found = [x for each, _ in bench.saved for x in readings(each)]
    assert 600 <= min(found) < max(found) <= 610 and len(found) < 7
