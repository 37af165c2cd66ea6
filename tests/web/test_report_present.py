"""The report describes each alarm and each gap as it stood, and counts only readings that were due."""

import re
from dataclasses import replace

import numpy as np
import pytest

from harness.sites import write_site
from harness.web.reports import words
from oddspan import Results
from oddspan.launch.backtest import backtest
from oddspan.report.sensitivity import sensitivities
from oddspan.site.load import load_site

QUERY = {"k": 2, "threshold": 10}


def backtested(folder, readings, channels=None, toml="", **more):
    sensors = readings.shape[1]
    links = [(sensor, sensors) for sensor in range(sensors)]
    write_site(folder / "site", readings, links, channels=channels or {"strain": QUERY}, **more)
    with (folder / "site/site.toml").open("a") as settings:
        settings.write(toml)
    backtest(load_site(folder / "site"), folder / "out", len(readings), lambda _: None)
    return folder / "out"


def time_of(out, number):
    return re.search(r'"time":"(.*?)"', (out / "rounds.jsonl").read_text().splitlines()[number])[1]


@pytest.mark.parametrize("after", [0, 30], ids=["up to now", "a past period"])
def test_an_outlier_that_came_back_after_it_was_resettable_is_not_said_to_await_a_reset(tmp_path, after):
    readings = np.zeros((100 + after, 20))
    readings[5:10, 3] = readings[40:99, 3] = 200
    readings[20:, 9] = -14
    out = backtested(tmp_path, readings)
    text = words(out, end=time_of(out, 99))
    assert "The gravest is S3" in text and "until an engineer resets it" not in text


def test_an_outlier_that_has_become_resettable_a_second_time_awaits_its_reset(tmp_path):
    readings = np.zeros((100, 20))
    readings[5:10, 3] = readings[40:60, 3] = 200
    assert "until an engineer resets it" in words(backtested(tmp_path, readings))


@pytest.mark.parametrize(("over", "gravest"), [(2, "S30,"), (40, "S30,"), (100, "S0,")])
def test_a_limit_alarm_counts_and_ranks_by_those_that_are_still_beyond(tmp_path, over, gravest):
    readings = np.full((60, 40), 95.0)
    readings[5:15, :14] = 120
    readings[15:, 0] = 100 + over
    readings[20:, 30] = 0
    text = words(backtested(tmp_path, readings, {"strain": QUERY | {"high": 100}}))
    assert f"The gravest is {gravest}" in text and "1 sensor of strain beyond a limit S0 at x 0," in text


def test_a_limit_alarms_first_rise_names_its_own_sensors_if_another_is_beyond_now(tmp_path):
    readings = np.zeros((60, 20))
    readings[5:9, :2] = readings[50:, 15] = 120
    text = words(backtested(tmp_path, readings, {"strain": {"high": 100}}))
    assert re.search(r"1 sensor of strain beyond a limit S15 .*? for S0 ?, S1 Still active", text)


@pytest.mark.parametrize("query", [QUERY, {}], ids=["with a threshold", "with limits alone"])
def test_a_gauge_that_has_just_passed_its_limit_is_not_graver_than_members_far_beyond_theirs(tmp_path, query):
    readings = np.zeros((60, 40))
    readings[5:, :5], readings[40:, 30] = -250, 75
    channels = dict.fromkeys(["hanger", "deck"], query | {"low": -40, "high": 60})
    text = words(backtested(tmp_path, readings, channels, channel_of=np.arange(40) // 20))
    assert "The gravest is 5 sensors of hanger beyond a limit" in text


@pytest.mark.parametrize(
    ("off", "where"),
    [
        ([*range(5, 45)], "40 sensors at x 5 to 44, y 0, z 0 m Coverage"),
        ([*range(5, 45), *range(200, 240)], "80 sensors at x 5 to 44, y 0, z 0 m and at x 200 to 239, y 0"),
    ],
)
def test_a_blind_part_does_not_reach_to_a_lone_dead_sensor(tmp_path, off, where):
    readings = np.zeros((12, 300))
    readings[4:, [*off, 290]] = np.nan
    channels, channel_of = {"strain": QUERY, "tilt": QUERY}, np.arange(300) % 10 // 9
    assert f"A part was blind: {where}" in words(
        backtested(tmp_path, readings, channels, channel_of=channel_of)
    )


@pytest.mark.parametrize("seed", range(12))
def test_coverage_is_the_share_of_the_due_readings_that_came(tmp_path, seed):
    rng, rounds = np.random.default_rng(seed), 240
    pace, slow = int(rng.choice([2, 5, 20])), int(rng.choice([10, 20, 40]))
    due = np.ones((rounds, 40), bool)
    due[np.arange(rounds) % pace > 0, 40 - slow :] = False
    came = due & (rng.random(due.shape) >= 0.2 * (seed % 3 > 0))
    came[0] = True
    channels = {"strain": QUERY, "tilt": QUERY}
    toml = f"[readings]\ndue_seconds = {{tilt = {30 * pace}}}\n"
    readings, channel_of = np.where(came, 0, np.nan), (np.arange(40) >= 40 - slow).astype(int)
    text = words(backtested(tmp_path, readings, channels, toml, channel_of=channel_of))
    coverage = float(re.search(r"Coverage ([\d.]+)%", text)[1])
    assert coverage == pytest.approx(100 * came.sum() / due.sum(), abs=0.011)
    assert ("Availability 100%" in text and "missed one or more" not in text) == (came == due).all()


def test_a_limit_outside_the_range_is_said_not_to_alarm(tmp_path):
    out = backtested(tmp_path, np.zeros((5, 8)), {"strain": {"range": [-20, 20], "high": 25}})
    assert "cannot alarm by high" in words(out)


@pytest.mark.parametrize(("last_read", "available"), [(0, "0.00%"), (100, "100%")])
def test_a_short_period_knows_when_a_slow_sensor_was_last_read(tmp_path, last_read, available):
    readings = np.zeros((130, 20))
    readings[(np.arange(130) % 50 > 0) | (np.arange(130) > last_read), 10:] = np.nan
    channels, toml = {"strain": QUERY, "tilt": QUERY}, "[readings]\ndue_seconds = {tilt = 1500}\n"
    out = backtested(tmp_path, readings, channels, toml, channel_of=np.arange(20) // 10)
    assert f"Availability {available}" in words(out, start=time_of(out, 110))


def slow_ones(sensors, pace):
    return "[readings]\ndue_seconds = {" + ", ".join(f"S{each} = {30 * pace}" for each in sensors) + "}\n"


@pytest.mark.parametrize("together", [True, False])
def test_a_channel_rests_while_too_few_are_due_if_the_others_were_compared(tmp_path, together):
    readings = np.zeros((100, 21))
    turns = np.arange(100)[:, None] + np.arange(20) * (not together)
    readings[:, 1:] = np.where(turns % 20, np.nan, 0)
    text = words(backtested(tmp_path, readings, toml=slow_ones(range(1, 21), 20)))
    assert f"Availability {'100%' if together else '0.00%'}" in text


def test_a_slow_record_that_falls_into_the_next_round_is_not_missed(tmp_path):
    readings = np.zeros((60, 20))
    readings[~np.isin(np.arange(60), [0, 11, 20, 31, 41, 50]), 10:] = np.nan
    text = words(backtested(tmp_path, readings, toml=slow_ones(range(10, 20), 10)))
    assert "Availability 100%" in text and "missed one or more" not in text


def test_no_catch_is_promised_of_an_outlier_outside_the_range(tmp_path):
    channels = {"strain": {"k": 2, "threshold": 200, "range": [-1000, 1000]}}
    results = Results(backtested(tmp_path, np.full((5, 20), 900.0), channels))
    (found,) = sensitivities(results.revisions()[0], results.histograms(range(5)))
    assert found.rise is None and 200 <= found.fall <= 400


@pytest.mark.parametrize(
    ("high", "last", "said"), [(500, 90, "within the revised limits"), (50, 0, "all back")]
)
def test_a_wider_limit_brings_no_sensor_back(tmp_path, high, last, said):
    readings = np.zeros((30, 8))
    readings[5:25, 3], readings[25:, 3] = 90, last
    site = write_site(
        tmp_path / "site", readings, [(n, 8) for n in range(8)], channels={"strain": {"high": 50}}
    )
    (revision := site.folder / "revisions/25").mkdir(parents=True)
    settings = (site.folder / "site.toml").read_text()
    (revision / "site.toml").write_text(settings.replace("high = 50", f"range = [-900, 900]\nhigh = {high}"))
    backtest(load_site(site.folder), tmp_path / "out", 30, lambda _: None)
    assert said in words(tmp_path / "out")


def test_no_catch_outside_the_range_is_promised_of_an_earlier_release_s_results(tmp_path):
    channels = {"strain": {"k": 2, "threshold": 200, "range": [-1000, 1000]}}
    results = Results(backtested(tmp_path, np.full((5, 20), 900.0), channels))
    (found,) = sensitivities(replace(results.revisions()[0], value_ranges={}), results.histograms(range(5)))
    assert found.rise is None and not found.known
