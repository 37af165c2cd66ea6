"""What `oddspan check` predicts."""

import csv

import numpy as np
import pytest

from harness.known import known_issue, symptom
from harness.mesh.radio_cost import share_of_raw
from harness.scenes import played
from harness.sites import edit_site, random_readings, random_site, with_cells, write_site
from oddspan.advice import trial as trials
from oddspan.advice.lives import ERROR
from oddspan.advice.trial import trials_of
from oddspan.cli.sites import check
from oddspan.protocol.life import life_words, years_of
from oddspan.sim.local import play
from oddspan.site.load import load_site


def trial_of(site):
    (trial,) = trials_of(site)
    return trial


def without_readings(site):
    (site.folder / "readings.csv").unlink()
    return load_site(site.folder, need_readings=False)


def bell_curve(sensors, rounds):
    rng = np.random.default_rng(5)
    return np.rint(rng.normal(0, 80, sensors) + rng.normal(0, 3, (rounds, sensors)))


def metered_years(site, warmup):
    meters = play(site, warmup=warmup).meters
    return years_of(1, site) * meters.rounds / meters.total_uc


@pytest.mark.parametrize("readings", [bell_curve, random_readings])
def test_a_trial_without_readings_predicts_the_bytes_of_a_run_with_them(tmp_path, readings):
    site = random_site(tmp_path, "strip", 300, readings=readings(300, 100), degree=14)
    result, trial = played(site), trial_of(without_readings(site))
    assert trial.share == pytest.approx(share_of_raw(result.radio[20:]), rel=0.2)
    assert not list(trial.warnings())


def test_relays_that_take_turns_are_predicted_to_last_as_they_do_in_ten_hours(tmp_path, monkeypatch):
    monkeypatch.setattr(trials, "_READINGS", 1)  # As few rounds as a bridge gets.
    site = random_site(tmp_path, "chain", 24, readings=bell_curve(24, 1200), degree=6)
    assert trial_of(site).lives.calm_years == pytest.approx(metered_years(site, 100).min(), rel=ERROR)


def test_the_hubs_are_named_as_the_worst_off_with_the_life_that_their_meters_give(tmp_path):
    """S0 joins the gateway to five hubs, each of which hears forty others."""
    links = [(0, 46), *((0, hub) for hub in range(1, 6))]
    links += [(hub, leaf) for hub in range(1, 6) for leaf in range(6, 46)]
    site = write_site(tmp_path, bell_curve(46, 400), links, loss=0.15)
    lives, metered = trial_of(site).lives, metered_years(site, 100)
    assert lives.calm_years == pytest.approx(metered.min(), rel=ERROR)
    assert np.median(lives.each_years(1)) == pytest.approx(np.median(metered), rel=ERROR)
    assert {*lives.worst()[:5]} == {*np.argsort(metered)[:5]} == {*range(1, 6)}


def test_each_sensors_life_is_written_by_its_own_battery(tmp_path):
    folder = random_site(tmp_path / "site", "star", 6).folder
    edit_site(folder, folder, sensors=with_cells("battery_mah", S1="500", S2="mains"))
    check(folder, lives=tmp_path / "lives.csv")
    rows = list(csv.DictReader((tmp_path / "lives.csv").read_text().splitlines()))
    years = [float(row["years"]) for row in rows]
    assert (rows[0]["sensor"], rows[-1]["sensor"], len(rows), years[-1]) == ("S1", "S2", 6, 100)
    assert years[1] == pytest.approx(4 * years[0], rel=0.05)
    assert all(float(row["calm_years"]) > float(row["years"]) for row in rows[:-1])


def test_a_second_gateway_that_lengthens_life_draws_no_warning(tmp_path, capsys):
    links = [(0, 30), *((0, hub) for hub in (1, 2)), *((hub, n) for hub in (1, 2) for n in range(3, 30))]
    one = write_site(tmp_path / "one", bell_curve(30, 3), links, loss=0.05)
    links += [(sensor, 31) for sensor in range(1, 30)]
    two = write_site(tmp_path / "two", bell_curve(30, 3), links, loss=0.05, gateways=2)
    assert trials_of(two)[0].lives.years > trial_of(one).lives.years
    assert trials_of(two)[0].share > trials.MOST_SHARE
    check(two.folder)
    assert "Note" not in capsys.readouterr().out


def usual_and_listing_all(folder, sensors):
    options, channels = {"rounds": 3, "degree": 14, "capacity_mah": 250}, {"c": {"k": 3, "top": sensors}}
    usual = trial_of(random_site(folder / "usual", "strip", sensors, **options))
    return usual, trial_of(random_site(folder / "dear", "strip", sensors, channels=channels, **options))


def test_a_query_that_lists_every_reading_is_named_as_the_cause_of_a_short_life(tmp_path, monkeypatch):
    monkeypatch.setattr(trials, "_READINGS", 1)
    usual, dear = usual_and_listing_all(tmp_path, 1000)
    assert usual.lives.years > 1.15 * dear.lives.years
    assert "will not last 3 years; a verdict lists 1,000 readings" in next(dear.warnings())


def test_a_long_list_is_not_blamed_in_a_mesh_so_small_that_it_costs_little(tmp_path):
    usual, dear = usual_and_listing_all(tmp_path, 400)
    assert usual.lives.years < 1.15 * dear.lives.years
    assert "will not last 3 years; `oddspan advise`" in next(dear.warnings())


def test_check_warns_of_a_shallow_mesh_and_of_dear_sampling_before_there_are_readings(tmp_path, capsys):
    channels = {"tilt": {"k": 2, "threshold": 9, "sample_uc": 3000}}
    check(without_readings(random_site(tmp_path, "star", 20, channels=channels)).folder)
    said = capsys.readouterr().out
    assert "Without them, about 2." in said
    assert "sampling and sleep alone empty one in 2.2 years" in said
    assert "Over 20% is usual in a shallow" in said


@pytest.mark.parametrize("loss", [0.4, 0.6])
def test_check_warns_of_a_mesh_that_is_too_lossy_for_its_depth(tmp_path, loss):
    said = " ".join(trial_of(random_site(tmp_path, "chain", 100, degree=4, loss=loss)).warnings())
    assert "will not last 3 years" in said and "exact verdicts covered only" in said


def test_the_trial_takes_the_gateway_whose_neighbours_have_most_to_carry(tmp_path, monkeypatch):
    """G0 hears its five sensors itself. One sensor carries G1's three, and S8 has no path."""
    monkeypatch.setattr(trials, "_MOST_SENSORS", 1)
    links = [*((sensor, 9) for sensor in range(5)), (5, 10), (6, 5), (7, 5), (4, 7, 0.9)]
    mesh = trial_of(write_site(tmp_path, np.zeros((2, 9)), links, gateways=2)).mesh
    assert mesh.names == ["S5", "S6", "S7", "G1"]


@pytest.mark.parametrize("most_sensors", [1, trials._MOST_SENSORS])
def test_a_neck_behind_a_well_linked_gateway_is_tried(tmp_path, monkeypatch, capsys, most_sensors):
    """G0 has 20 sensors behind 2 neighbours. G1 has 12 neighbours, and 60 sensors behind one of them."""
    monkeypatch.setattr(trials, "_MOST_SENSORS", most_sensors)
    links = [(0, 94), (1, 94), *((sensor, relay) for sensor in range(2, 22) for relay in (0, 1))]
    links += [*((sensor, 95) for sensor in range(22, 34)), *((sensor, 22) for sensor in range(34, 94))]
    site = write_site(tmp_path, np.zeros((2, 94)), links, gateways=2)
    tried = trials_of(site)
    assert {each.mesh.names[-1] for each in tried} == ({"G1"} if most_sensors == 1 else {"G0", "G1"})
    check(site.folder)
    worst, said = min(tried, key=lambda each: each.lives.years), capsys.readouterr().out
    assert f"about {life_words(worst.lives.charges_uc().max(), site)}, among {worst.mesh.names[-1]}'s" in said
    assert f"first: {len(tried)} of 2" in said


def test_a_life_that_needs_calm_days_is_warned_of_as_such(tmp_path, capsys):
    lives = trial_of(random_site(tmp_path / "usual", "strip", 60)).lives
    mah = 2000 * 3 / np.sqrt(lives.years * lives.calm_years)
    check(random_site(tmp_path / "small", "strip", 60, capacity_mah=round(mah)).folder)
    assert "will not last 3 years, unless nothing ever fails" in capsys.readouterr().out


def test_a_site_in_which_no_sensor_has_a_path_has_no_trial(tmp_path):
    assert trials_of(write_site(tmp_path, np.zeros((2, 2)), [(0, 1)])) == []


def test_a_battery_that_runs_out_within_the_trial_is_warned_of(tmp_path):
    trial = trial_of(random_site(tmp_path, "star", 5, capacity_mah=0.001))
    assert "will not last 3 years" in next(trial.warnings())


def test_a_logger_that_begins_late_does_not_make_the_mesh_look_dear(tmp_path):
    readings = bell_curve(150, 300)
    whole = trial_of(random_site(tmp_path / "whole", "strip", 150, readings=readings))
    readings[:120, 50:] = np.nan
    late = trial_of(random_site(tmp_path / "late", "strip", 150, readings=readings))
    assert late.share == pytest.approx(whole.share, rel=0.15)


def test_check_predicts_the_share_of_raw_where_links_fade(tmp_path):
    site = random_site(tmp_path, "strip", 400, rounds=150, degree=14, loss=0.07, burst_slots=500)
    assert trial_of(site).share == pytest.approx(share_of_raw(played(site).radio[60:]), rel=0.05)


def test_clocks_that_lose_step_are_named_as_the_cause_and_shorter_rounds_cure_it(tmp_path):
    def warnings(name, round_seconds):
        site = random_site(tmp_path / name, "strip", 40, round_seconds=round_seconds)
        with (site.folder / "site.toml").open("a") as file:
            file.write("\n[radio]\ndrift_ppm = 40\n")
        return [each for each in trial_of(load_site(site.folder)).warnings() if "covered only" in each]

    (said,) = warnings("usual", 30)
    assert said.endswith("drift by 40 ppm lose step: use clocks within 5 ppm, or rounds of at most 6 s")
    assert not warnings("short", 6)


@known_issue("not traced; a day of long rounds may have too few shifts for the relays to take turns")
def test_a_strip_with_long_rounds_is_predicted_to_last_as_it_does_in_a_day(tmp_path):
    positions = np.array([(10 * (n // 2), 8 * (-1) ** n, 0) for n in range(80)] + [(0, 0, 0)], float)
    near = np.linalg.norm(positions[:, None] - positions, axis=2) <= 45
    links = np.argwhere(np.triu(near, 1)).tolist()
    readings = np.rint(np.random.default_rng(5).normal(0, 3, (720, 80)))
    site = write_site(tmp_path, readings, links, loss=0.1, positions=positions, round_seconds=120)
    predicted, metered = trial_of(site).lives.calm_years, metered_years(site, 20).min()
    with symptom():
        assert predicted == pytest.approx(metered, rel=ERROR)
