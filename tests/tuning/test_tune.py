import re

import numpy as np
import pytest

from harness.sites import random_site
from oddspan.alarms.rules import Tracker
from oddspan.cli import calibration, sites, tuning
from oddspan.detect.distances import distance_table, least_rise
from oddspan.detect.exact import StepOutlier, distances
from oddspan.errors import UserError
from oddspan.log.decision import ChannelVerdict, Decision, ranges
from oddspan.settings.schema import Bridge
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site
from oddspan.tuning.timers import alarms, heights
from oddspan.tuning.tune import sample_rounds, tune


def tuned(folder, readings, **query):
    channels = {"strain": {"k": 4, "threshold": 33, **query}}
    site = random_site(folder, "star", readings.shape[1], readings=readings, channels=channels)
    return tune(site, list(range(len(readings)))).tunings[0]


def healthy(seed, rounds=6):
    rng = np.random.default_rng(seed)
    return np.rint(rng.triangular(-300, 0, 300, 400) + rng.normal(0, 3, (rounds, 400)))


def test_the_table_counts_what_brute_force_counts(tmp_path):
    readings = healthy(0)
    readings[2, :9] = np.nan
    result = tuned(tmp_path, readings)
    gaps = np.sort(np.abs(readings[:, :, None] - readings[:, None, :]), axis=2)
    assert 4 in result.outliers and 33 in result.thresholds_steps
    for k, counts in result.outliers.items():
        assert counts == pytest.approx([(gaps[:, :, k] >= d).sum() / 6 for d in result.thresholds_steps])


@pytest.mark.parametrize("seed", range(3))
def test_the_suggestion_flags_the_odd_sensors_even_beside_a_wild_one(tmp_path, seed):
    readings = healthy(seed)
    readings[:, 7], readings[3:, 50], readings[:, 90] = 10**6, 1500, -1100
    suggestion = tuned(tmp_path, readings).suggestion
    assert (suggestion.caught, suggestion.false_alarms) == ([7, 50, 90], 0)
    assert suggestion.threshold_steps < 700


def test_on_healthy_readings_the_suggestion_flags_nothing(tmp_path):
    result = tuned(tmp_path, healthy(5))
    suggestion = result.suggestion
    assert (result.odd, suggestion.false_alarms) == ([], 0)
    assert result.outliers[suggestion.k][result.thresholds_steps.index(suggestion.threshold_steps)] == 0
    assert result.trials[0].false_alarms > 0


def test_a_healthy_gauge_that_strays_in_a_busy_spell_gets_no_false_alarm(tmp_path):
    readings = healthy(0, rounds=600)
    readings[:, 7] = 280
    readings[203:208, 7] = 500
    readings[404:409, 7] = 500
    site = random_site(
        tmp_path, "star", 400, readings=readings, channels={"strain": {"k": 10, "threshold": 200}}
    )
    (result,) = tune(site, sample_rounds(site, 20_160)).tunings
    assert result.odd == [] and result.suggestion.threshold_steps > 250
    assert [trial.false_alarms for trial in result.trials if trial.threshold_steps == 200] == [2]


def test_alarms_follow_the_stations_rules(tmp_path):
    readings = healthy(0, rounds=60)
    readings[10, 3] = 10**4  # once is no alarm
    readings[np.arange(60) % 3 > 0, 5] = -(10**4)
    readings[20:25, 9], readings[25:45, 9], readings[45:, 9] = 10**5, np.nan, 10**5
    result = tuned(tmp_path, readings)
    assert (result.suggestion.caught, result.suggestion.false_alarms) == ([9, 5], 0)
    assert result.suggestion.threshold_steps < 300


def alarmed(site, distance, threshold):
    """By the stations' rules, how many alarms each sensor has if each is reset as soon as it can be."""
    tracker, counts = Tracker(), np.zeros(site.sensors, int)
    for number, row in enumerate(distance):
        outliers = [
            StepOutlier(each, 0, int(row[each])) for each in np.flatnonzero(row >= threshold).tolist()
        ]
        silent, verdict = ranges(np.flatnonzero(np.isnan(row)).tolist()), ChannelVerdict(False, outliers, [])
        step = tracker.take(Decision(number, "complete", None, 0, 0, [], silent, [verdict]), site)
        counts[[rise.alarm.sensor for rise in step.raised if rise.reading and not rise.escalated]] += 1
        for change, alarm in step.remarked:
            if change == "hidden":
                tracker.reset(alarm)
    return counts


@pytest.mark.parametrize(("on_rounds", "off_rounds"), [(3, 10), (1, 1), (4, 2)])
def test_heights_and_counts_of_alarms_are_those_of_the_stations_rules(tmp_path, on_rounds, off_rounds):
    with (random_site(tmp_path, "star", 60).folder / "site.toml").open("a") as settings:
        settings.write(f"[alarms]\non_rounds = {on_rounds}\noff_rounds = {off_rounds}\n")
    rng, site, thresholds = np.random.default_rng(0), load_site(tmp_path), [*range(15, 31)]
    distance = np.where(rng.random((90, 60)) < 0.1, np.nan, rng.integers(1, 30, (90, 60))).astype(np.float32)
    distance[::2] = np.nan_to_num(distance[::2])
    height, counts = heights(distance, on_rounds), alarms(distance, thresholds, on_rounds, off_rounds)
    assert counts.max() > 1
    for threshold, own in zip(thresholds, counts, strict=True):
        np.testing.assert_equal(own, alarmed(site, distance, threshold))
        np.testing.assert_equal(own > 0, height >= threshold)


@pytest.mark.parametrize("k", [1, 4, 35])
def test_a_table_of_distances_has_each_rounds_own(k):
    rng = np.random.default_rng(k)
    steps = np.where(rng.random((900, 40)) < rng.random((900, 1)), np.nan, rng.integers(-50, 50, (900, 40)))
    for row, found in zip(steps, distance_table(steps, k), strict=True):
        present = ~np.isnan(row)
        np.testing.assert_equal(found[present], distances(row[present], k) if present.sum() > k else np.nan)
        assert np.isnan(found[~present]).all()


def busy_day(folder, toml=""):
    """Lorries stand on a gauge for up to three rounds, and one gauge fails at noon."""
    rng, readings = np.random.default_rng(1), np.tile(2.0 * np.arange(-20, 20), (2880, 1))
    for lorry, start in enumerate(range(0, 2880, 12)):
        readings[start : start + rng.integers(1, 4), lorry % 40] += 300
    readings[1440:, 7] -= 5000
    site = random_site(folder, "star", 40, readings=readings, channels={"strain": {"k": 4, "top": 1}})
    (folder / "site.toml").write_text((folder / "site.toml").read_text() + toml)
    return site


def test_the_shortest_delay_that_lets_the_lorries_pass_is_written_with_its_threshold_and_limits(tmp_path):
    busy_day(tmp_path, "High = 7  # from the design\n\n[ALARMS]\n# patience\noff_rounds = 20\n")
    tuning.tune(tmp_path, out=tmp_path / "site.toml")
    site, text = load_site(tmp_path), (tmp_path / "site.toml").read_text()
    (channel,) = site.channels
    assert (site.alarms.on_rounds, site.alarms.off_rounds, channel.k, channel.top) == (5, 20, 2, 1)
    assert channel.threshold_steps <= 20 and "# patience" in text
    low_low, low, high, high_high = (steps for _, steps in channel.limits)
    assert -300 < low_low < low <= -4 * channel.threshold_steps < high < 300 < 600 <= high_high


@pytest.mark.parametrize(("high", "added"), [(7, {"high_high"}), (900, set())])
def test_a_limit_from_the_design_stays_and_the_others_are_written_where_they_fit(tmp_path, high, added):
    busy_day(tmp_path, f"high = {high}  # from the design\n")
    before = dict(load_site(tmp_path).channels[0].limits)
    tuning.tune(tmp_path, out=tmp_path / "site.toml")
    after = dict(load_site(tmp_path).channels[0].limits)
    assert after["high"] == before["high"] and after.keys() == {"low_low", "low", "high", *added}


def test_no_delay_is_tried_that_is_longer_than_allowed(tmp_path):
    busy_day(tmp_path)
    tuning.tune(tmp_path, out=tmp_path / "site.toml", delay_minutes=2)
    site = load_site(tmp_path)
    assert site.alarms.on_rounds == 3 and site.channels[0].threshold_steps > 300


def test_less_than_a_day_leaves_the_limits_as_they_are(tmp_path, capsys):
    site = random_site(tmp_path, "star", 40, channels={"strain": {"k": 4, "top": 1, "high": 900}})
    tuning.tune(tmp_path, out=tmp_path / "site.toml")
    assert load_site(tmp_path).channels[0].limits == site.channels[0].limits
    assert "no limits are suggested" in capsys.readouterr().out


def test_advice_overwrites_no_other_file_of_the_site(tmp_path):
    random_site(tmp_path, "star", 20)
    with pytest.raises(UserError, match="is the site's readings"):
        tuning.tune(tmp_path, out=tmp_path / "readings.csv")
    with pytest.raises(UserError, match="is a folder"):
        calibration.calibrate(tmp_path, out=tmp_path)


def test_lone_spikes_do_not_raise_the_suggestion(tmp_path):
    readings = healthy(0, rounds=200)
    calm = tuned(tmp_path / "calm", readings).suggestion
    for sensor in range(30):
        readings[[10 + sensor, 80 + sensor, 150 + sensor], sensor] += 2000
    result = tuned(tmp_path / "spiky", readings)
    assert (result.suggestion.threshold_steps, result.odd) == (calm.threshold_steps, [])


@pytest.mark.parametrize("broken", [[20], list(range(20, 31))], ids=["one", "over a fifth"])
def test_a_lasting_loss_is_named_though_every_gauge_has_spells_of_noise(tmp_path, broken):
    readings = np.tile(6000.0 + 10 * (np.arange(40) % 11), (300, 1))
    for sensor in range(40):
        readings[40 + 4 * sensor : 44 + 4 * sensor, sensor] += 400
    readings[220:, broken] -= 1000 * np.arange(1, len(broken) + 1)
    result = tuned(tmp_path, readings, k=2, threshold=600)
    assert sorted(result.odd) == sorted(result.suggestion.caught) == broken
    assert [trial.false_alarms for trial in result.trials if trial.threshold_steps == 600] == [0]


@pytest.mark.parametrize("broken", [12, 30])
def test_damage_that_many_have_from_the_start_is_not_taken_for_the_healthy_edge(tmp_path, broken):
    readings = healthy(0, rounds=20)
    readings[:, :broken] -= 1000 * np.arange(1, broken + 1)
    result = tuned(tmp_path, readings)
    assert sorted(result.odd) == sorted(result.suggestion.caught) == list(range(broken))


def test_slight_damage_from_the_start_is_named_once_the_rounds_after_its_repair_are_called_sound(
    tmp_path, capsys
):
    readings = healthy(0, rounds=40)
    readings[:20, 7] = -380
    site = random_site(tmp_path, "star", 400, readings=readings, channels={"strain": {"k": 4, "top": 1}})
    tuning.tune(site.folder)
    said = capsys.readouterr().out
    assert "It raises no alarm" in said and "from the start passes for healthy" in said
    tuning.tune(site.folder, sound_from="20")
    said = capsys.readouterr().out
    assert "It flags S7, and no other" in said and "sound rounds 20 to 39" in said


def test_a_gauge_that_reads_apart_in_sound_rounds_is_healthy_and_its_alarms_are_false(tmp_path):
    readings = healthy(0, rounds=40)
    readings[:, 7], readings[25:, 9] = -1500, 5000
    site = random_site(tmp_path, "star", 400, readings=readings, channels={"strain": {"k": 4, "top": 1}})
    (result,) = tune(site, list(range(40)), range(20)).tunings
    assert (result.suggestion.caught, result.suggestion.false_alarms) == ([9], 0)
    assert result.trials[0].false_alarms == 1


def test_a_sound_period_may_go_by_the_readings_dates(tmp_path, capsys):
    site = random_site(tmp_path, "star", 20, rounds=60)
    with pytest.raises(UserError, match="have no dates"):
        tuning.tune(site.folder, sound_to="2027-03-02")
    with (site.folder / "site.toml").open("a") as settings:
        settings.write("[readings]\nstart_time = 2027-03-01T12:00:00Z\ninterval_seconds = 3600\n")
    tuning.tune(site.folder, sound_from="2027-03-02", sound_to="2027-03-02")
    assert "sound rounds 12 to 35: 24.0 hours" in capsys.readouterr().out
    with pytest.raises(UserError, match="must hold the 3 rounds"):
        tuning.tune(site.folder, sound_from="2028-01-01")


def test_the_twins_that_a_broken_hanger_leaves_behind_are_not_odd(tmp_path):
    readings = np.tile(6000.0 + 10 * (np.arange(40) % 11), (300, 1))
    readings[np.arange(0, 300, 2), np.arange(150) % 40] += 400
    readings[150:, 20] -= 1000
    result = tuned(tmp_path, readings, k=2, threshold=200)
    assert result.odd == result.suggestion.caught == [20] and result.suggestion.threshold_steps < 200


def test_check_refuses_a_k_at_which_one_fault_flags_every_sensor(tmp_path):
    channels = {"hangers": {"k": 10, "threshold": 20}}
    site = random_site(tmp_path / "11", "star", 11, channels=channels)
    with pytest.raises(UserError, match=r"k = 10 for 11 sensors, so one fault would .* set k = 1"):
        sites.check(site.folder, quick=True)
    assert "one fault would" in site.check()[0]
    assert "3 faults would" in random_site(tmp_path / "13", "star", 13, channels=channels).check()[0]


def test_a_pair_of_sensors_is_refused_a_threshold_and_is_suggested_none(tmp_path, capsys):
    site = random_site(tmp_path / "own", "star", 2, channels={"strain": {"k": 1, "threshold": 20}})
    with pytest.raises(UserError, match=r"one fault would .* use limits"):
        sites.check(site.folder, quick=True)
    site = random_site(tmp_path / "none", "star", 2, channels={"strain": {"k": 1, "high": 10**6}})
    tuning.tune(site.folder, out=site.folder / "site.toml")
    assert load_site(site.folder).channels[0].threshold_steps is None
    assert "that takes 3 sensors" in capsys.readouterr().out


def test_heights_follow_a_delay_of_any_length():
    loaded = np.where(np.arange(400)[:, None] < [59, 60], 50.0, 0.0)
    assert heights(loaded, 60).tolist() == [0, 50]


@pytest.mark.parametrize("k", [1, 3])
def test_the_change_that_is_caught_is_what_brute_force_finds(k):
    others = np.sort(np.random.default_rng(k).integers(0, 150, 30)).astype(float)
    for value in range(-10, 160):
        rise = next(n for n in range(200) if np.sort(np.abs(others - value - n))[k - 1] >= 6)
        assert least_rise(value, others, k, 6) == rise


def test_a_sample_is_stretches_of_rounds_that_reach_the_end(tmp_path):
    sites.new(tmp_path, sensors=100, rounds=1000, generated=True)
    site = load_site(tmp_path)
    assert sample_rounds(site, 5000) == list(range(1000))
    first, *_ = sample = sample_rounds(site, 120)
    assert first <= 440 and sample == [*range(first, first + 60), *range(940, 1000)]


@pytest.mark.parametrize("share", [2, 3, 4, 12])
def test_a_sample_keeps_step_with_no_timetable(tmp_path, share):
    sites.new(tmp_path, sensors=100, rounds=(rounds := 14 * 2880), generated=True)
    minutes = {number // 2 % 60 for number in sample_rounds(load_site(tmp_path), rounds // share)}
    assert len(minutes) == 60


def test_hourly_records_are_tuned_in_their_own_time(site_with, clean, capsys):
    rows = (f"{3600 * n},600.5,601.5,602.5,{603.5 + 300 * (n >= 40)}\n" for n in range(200))
    site = site_with(
        sensors_csv=clean["sensors.csv"].replace("vibration", "strain").replace("12.5", ""),
        readings_csv="time (s),H1,Süd 2,007,V4\n" + "".join(rows),
    )
    tuning.tune(site.folder)
    said = capsys.readouterr().out
    assert "200, or 200.0 hours" in said and "It flags V4, and no other" in said


@pytest.mark.parametrize("rounds", [1, 3])
@pytest.mark.parametrize(
    "readings", [[[5.0] * 30], [[1.0, 9.0, np.nan]], [[1.0, np.nan, np.nan]], [[-(2.0**31), 0, 2.0**31 - 1]]]
)
def test_degenerate_channels_get_a_suggestion_if_they_have_two_readings(tmp_path, readings, rounds):
    result = tuned(tmp_path, np.array(readings * rounds))
    if np.isfinite(readings).sum() < 2:
        assert result is None
    else:
        assert result.suggestion.false_alarms == 0


def test_the_command_names_the_cracked_hangers_and_a_threshold_to_paste(tmp_path, capsys):
    write_generated(tmp_path, Bridge())
    tuning.tune(tmp_path, rounds=8)
    site, said = load_site(tmp_path), capsys.readouterr().out
    assert all(site.names[crack.sensor] in said for crack in site.cracks)
    assert 15 <= float(re.search(r"Suggested: k = 10, threshold = (\S+)", said)[1]) <= 40


def test_on_a_new_bridge_the_suggestions_flag_the_cracked_hangers_and_nothing_else(tmp_path, capsys):
    sites.new(tmp_path, generated=True)
    tuning.tune(tmp_path)
    site, said = load_site(tmp_path), capsys.readouterr().out
    assert said.count("Suggested: k") == len(site.channels)
    (flagged,) = re.findall(r"It flags (.*), and no other sensor", said)
    assert set(flagged.split(", ")) == {site.names[crack.sensor] for crack in site.cracks}
