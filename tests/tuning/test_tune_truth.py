"""What `tune` says of a site whose truth is known, against a backtest of the file that it wrote."""

import re
from collections import defaultdict
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest

from harness.side_trials import two_sided
from harness.sites import edit_site
from oddspan import Results
from oddspan.cli import calibration, tuning
from oddspan.launch.backtest import backtest
from oddspan.log.decision import members
from oddspan.site.load import load_site
from oddspan.tuning.tune import delays_within

STEP_S, DAY, SIZE = 600, 144, 20
CHANNELS = "hangers", "deck"
NAMES = [f"{channel[0].upper()}{number}" for channel in CHANNELS for number in range(SIZE)]


def write(folder, readings, query="", toml=""):
    """A row for each round. One without any reading is left out of the file."""
    channels = "".join(
        f"[channels.{name}]\nresolution = 0.1\nk = 1\nthreshold = 0.3\n{query}" for name in CHANNELS
    )
    (folder / "site.toml").write_text(f"{channels}[readings]\ninterval_seconds = {STEP_S}\n{toml}")
    (folder / "gateways.csv").write_text("gateway,x,y,z\nG,0,5,0\n")
    write_roster(folder)
    with (folder / "readings.csv").open("w") as file:
        print("time", *NAMES, sep=",", file=file)
        for number in np.flatnonzero(np.isfinite(readings).any(axis=1)).tolist():
            time = datetime(2027, 3, 1, tzinfo=UTC) + timedelta(seconds=STEP_S * number)
            cells = (f"{each:.2f}".replace("nan", "") for each in readings[number])
            print(time.isoformat(), *cells, sep=",", file=file)


def write_roster(folder, **zeros):
    folder.mkdir(parents=True, exist_ok=True)
    rows = (
        f"{name},{CHANNELS[n // SIZE]},{5 * n},0,0,{zeros.get(name, 0)}\n" for n, name in enumerate(NAMES)
    )
    (folder / "sensors.csv").write_text("sensor,channel,x,y,z,zero\n" + "".join(rows))


def noise(rounds, seed=0):
    return np.random.default_rng(seed).normal(0, 1, (rounds, len(NAMES)))


@pytest.fixture
def tuned(tmp_path, capsys):
    def run(**options):
        """What it says of each channel."""
        tuning.tune(tmp_path, out=tmp_path / "site.toml", **options)
        return re.split(r"\n(?:hangers|deck) \(.*\n", capsys.readouterr().out)[1:]

    return run


def backtested(folder):
    """By channel and kind, the names of the sensors whose alarms rose."""
    site, found = load_site(folder), [defaultdict(set), defaultdict(set)]
    backtest(site, folder / ".out", site.rounds, lambda _: None)
    for event in Results(folder / ".out").events():
        for sensor in members(event.sensors.ranges) if event.change == "raised" else ():
            found[sensor // SIZE][event.kind].add(NAMES[sensor])
    return found


def claims(said):
    """By kind, the names that it gives and how many there are in all."""
    lists = {"outlier": re.findall(r"It flags (.*), and no other", said)}
    lists |= {kind: [names] for kind, names in re.findall(r"(\w+) alarms rise on .*: (.*)\.", said)}
    for kind, found in lists.items():
        for names, more in (re.fullmatch(r"(.*?)(?: and (\d+) more)?", each).groups("0") for each in found):
            yield kind, set(names.split(", ")), names.count(",") + 1 + int(more)


@pytest.mark.parametrize("seed", range(24))
def test_every_alarm_that_it_names_or_denies_is_that_of_a_backtest(tmp_path, tuned, seed):
    rng, readings = np.random.default_rng(seed), noise(rounds := 4 * DAY, seed)
    broken, timetabled, dead, stuck, replaced = rng.choice(len(NAMES), 5, replace=False).tolist()
    when, has = rng.integers(DAY, 3 * DAY, 5).tolist(), rng.random(8) < 0.5
    readings[when[0] :, broken] -= 40 * has[0]
    readings[np.arange(rounds) % DAY < 5, timetabled] += 30 * has[1]
    if has[2]:
        readings[when[1] :, dead] = np.nan
    if has[3]:
        readings[when[2] :, stuck] = 0.1
    if has[4]:
        readings[when[3] :, replaced] += 500
        write_roster(tmp_path / f"revisions/{when[3]}", **{NAMES[replaced]: 500})
    if has[5]:
        readings[when[4] : when[4] + 40] = np.nan
    if has[6]:
        readings[np.arange(rounds) % 3 > 0, SIZE:] = np.nan
    write(
        tmp_path,
        readings,
        "low = -1.5\n" * int(has[7]),
        f"due_seconds = {{deck = {3 * STEP_S}}}" * int(has[6]),
    )
    for said, true in zip(tuned(rounds=[None, DAY][seed % 2]), backtested(tmp_path), strict=True):
        assert {kind: count for kind, _, count in claims(said)} == {
            kind: len(own) for kind, own in true.items()
        }
        assert all(names <= true[kind] for kind, names, _ in claims(said))
        assert ("It raises no alarm" in said) == (not true)
        assert NAMES[replaced] not in true.get("outlier", ()) or seed % 2 or not has[4]


def false_alarms_a_day(said):
    return float(re.search(r"0\.3\* +([\d,.]+)", said)[1].replace(",", ""))


def test_a_gap_is_not_time_that_was_judged(tmp_path, tuned):
    write(tmp_path, readings := noise(DAY // 2))
    whole = tuned()[0]
    write(tmp_path, np.insert(readings, [DAY // 4] * 3 * DAY, np.nan, axis=0))
    parted = tuned()[0]
    assert false_alarms_a_day(parted) == false_alarms_a_day(whole) > 0
    assert "cover 12.0 hours" in parted and "Suggested limits" not in parted


def test_a_slow_loggers_readings_cover_the_time_between_them(tmp_path, tuned):
    readings = noise(DAY // 2)
    readings[np.arange(len(readings)) % 12 > 0, SIZE:] = np.nan
    write(tmp_path, readings, toml=f"due_seconds = {{deck = {12 * STEP_S}}}")
    assert ["cover 12.0 hours" in said for said in tuned()] == [True, True]


def test_a_replaced_gauge_is_judged_by_its_revised_zero(tmp_path, tuned):
    readings = noise(2 * DAY)
    readings[DAY:, 3] += 500
    write(tmp_path, readings)
    write_roster(tmp_path / f"revisions/{DAY}", H3=500)
    said = tuned()[0]
    assert "It raises no alarm" in said and "H3" not in said and "0 of 0" in said


def test_a_channel_that_begins_after_the_sound_period_is_not_said_to_have_no_readings(tmp_path, tuned):
    readings = noise(2 * DAY) / 100
    readings[:DAY, SIZE:] = np.nan
    readings[DAY + 50 :, SIZE + 3] += 50
    write(tmp_path, readings)
    said = tuned(sound_to="100")[1]
    assert "too few rounds that the suggestions go by" in said and "It flags D3, and no other" in said


def test_no_limit_is_suggested_that_lies_outside_the_range(tmp_path, tuned):
    write(tmp_path, noise(2 * DAY).clip(-3, 3), "range = [-1000, 3]\n")
    tuned()
    assert [limit.name for limit in load_site(tmp_path).channels[0].limits] == ["low_low", "low"]


@pytest.mark.parametrize(("allowed", "rounds"), [(150, 5), (300, 10)])
def test_a_delay_is_timed_by_the_slowest_logger(tmp_path, capsys, allowed, rounds):
    readings = noise(5 * DAY)
    for start in range(0, len(readings), 50):  # lorries
        readings[start : start + rounds - 1, start // 50] += 30
    readings[np.arange(len(readings)) % 3 > 0, SIZE:] = np.nan
    write(tmp_path, readings, toml=f"due_seconds = {{deck = {3 * STEP_S}}}")
    tuning.tune(tmp_path, delay_minutes=allowed)
    said = capsys.readouterr().out
    assert re.search(f"needed with on_rounds.* {rounds}\n", said)
    assert f"on_rounds = {rounds}, or {10 * rounds} minutes, and {allowed} minutes for the slowest" in said


def swinging(days):
    return noise(days * DAY) + 20 * np.sin(2 * np.pi * np.arange(days * DAY) / DAY)[:, None]


@pytest.mark.parametrize("change", [-150, 150])
def test_members_that_fail_together_do_not_widen_the_limits(tmp_path, tuned, change):
    readings, limits = swinging(3), []
    for each in 0, change:
        readings[2 * DAY :, :6] += each
        write(tmp_path, readings)
        said = tuned()[0]
        limits.append(dict(load_site(tmp_path).channels[0].limits))
    assert max(limits[1][name] / sound for name, sound in limits[0].items()) < 1.2
    assert "limit alarms rise on 6 of its 20 sensors" in said


def test_a_few_gauges_that_swing_widely_every_day_stay_within_the_limits(tmp_path, tuned):
    readings = swinging(3)[: 9 * DAY // 4]
    readings[:, :6] += 5 * readings.mean(axis=1, keepdims=True)
    write(tmp_path, readings)
    assert "It raises no alarm" in tuned()[0]


@pytest.mark.parametrize(("own", "revised"), [(600, 0), (600, 5), (0, 600)])
def test_rounds_under_other_baselines_do_not_widen_the_limits(tmp_path, tuned, own, revised):
    write(tmp_path, noise(3 * DAY) + 600)
    write_roster(tmp_path, **dict.fromkeys(NAMES, own))
    write_roster(tmp_path / f"revisions/{DAY}", **dict.fromkeys(NAMES, revised))
    said, limits = tuned()[0], load_site(tmp_path).channels[0].limits
    assert len(limits) == 4 and all(abs(steps / 10 - 600 + own) < 50 for _, steps in limits)
    assert f"The rounds of revisions/{DAY} are left out" in said and "limit alarms rise on 20" in said


@pytest.mark.parametrize("pair_first", [True, False])
def test_no_threshold_is_suggested_for_a_channel_that_is_ever_a_pair(tmp_path, tuned, pair_first):
    write(tmp_path, noise(DAY), "high = 50\n")
    toml = tmp_path / "site.toml"
    toml.write_text(toml.read_text().replace("k = 1\nthreshold = 0.3\n", ""))
    write_roster(tmp_path / "revisions/50")
    table = tmp_path / ("" if pair_first else "revisions/50") / "sensors.csv"
    table.write_text("".join(table.read_text().splitlines(True)[: SIZE + 3]))
    assert "as that takes 3 sensors" in tuned()[1] and not backtested(tmp_path)[1]


def test_a_gap_is_no_part_of_the_sound_period(tmp_path, capsys):
    readings = noise(3 * DAY)
    readings[DAY : 2 * DAY] = np.nan
    write(tmp_path, readings)
    for before, suggests in (2, False), (12, True):
        tuning.tune(tmp_path, sound_from=str(DAY - before), sound_to=str(2 * DAY - 1), delay_minutes=60)
        said = capsys.readouterr().out
        assert f"to {2 * DAY - 1}: {before / 6:.1f} hours" in said and "48.0 hours" in said
        assert ("Suggested: k" in said) == suggests and "needed with on_rounds" not in said


def test_tuned_limits_do_not_outlast_baselines_of_the_same_kind(tmp_path, tuned):
    write(tmp_path, noise(DAY) + 600)
    write_roster(tmp_path, H3=1)
    tuned()
    toml = tmp_path / "site.toml"
    toml.write_text(re.sub(r"high_high = \S+", "high_high = 9000", toml.read_text(), count=1))
    assert "high_high = 9000, which --out keeps" in tuned()[0]
    calibration.calibrate(tmp_path, tmp_path / "sensors.csv")
    assert "high_high = 9000, which --out keeps" in tuned(rounds=10)[0]
    assert "It raises no alarm" in tuned()[0] and "high = 604" not in toml.read_text()


def test_limits_that_a_second_calibration_outdates_are_dropped_for_their_baselines(tmp_path, tuned):
    write(tmp_path, noise(DAY) + 600)
    write_roster(tmp_path, H3=1)
    tuned()
    calibration.calibrate(tmp_path, tmp_path / "sensors.csv")
    assert re.search("--out drops .*: their comments say that they were for other baselines", tuned()[0])


def test_a_limit_that_was_edited_by_hand_is_kept_though_it_has_tune_s_comment(tmp_path, tuned):
    write(tmp_path, noise(DAY))
    write_roster(tmp_path, H3=1)
    tuned()
    toml = tmp_path / "site.toml"
    toml.write_text(re.sub(r"\nlow = \S+", edited := "\nlow = -4.1", toml.read_text(), count=1))
    tuned()
    assert edited in toml.read_text()
    calibration.calibrate(tmp_path, tmp_path / "sensors.csv")
    tuned()
    assert edited in toml.read_text()


def test_a_limit_that_the_last_release_tuned_is_replaced_though_its_comment_has_no_value(tmp_path, tuned):
    write(tmp_path, noise(DAY) + 600)
    write_roster(tmp_path, H3=1)
    tuned()
    toml = tmp_path / "site.toml"
    toml.write_text(re.sub(r"(# by oddspan tune.*): \S+", r"\1", toml.read_text()))
    calibration.calibrate(tmp_path, tmp_path / "sensors.csv")
    assert "--out drops" in tuned()[0]


def test_a_gauge_that_has_always_stood_apart_is_flagged_unless_its_period_is_called_sound(tmp_path, tuned):
    write(tmp_path, noise(2 * DAY, 3) / 10 + np.random.default_rng(103).normal(0, 5, len(NAMES)))
    assert "It flags D6" in tuned()[1]
    assert "It flags D6" not in tuned(sound_from="0")[1]


def test_a_delay_is_timed_by_the_fed_sides_rounds_too(tmp_path):
    site = two_sided(tmp_path)
    slower = load_site(
        edit_site(tmp_path, tmp_path, toml={"round_seconds = 120": "round_seconds = 600"}), live=True
    )
    assert delays_within(site, 10_000, 600)[-1] == 5
    assert delays_within(slower, 10_000, 600) == [slower.alarms.on_rounds]
