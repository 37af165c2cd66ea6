"""What `oddspan check` predicts."""

import numpy as np
import pytest

from harness.mesh.radio_cost import share_of_raw
from harness.scenes import played
from harness.sites import random_readings, random_site, write_site
from oddspan.cli.sites import check
from oddspan.protocol.life import life_words, projected_uc
from oddspan.sim import trial as trials
from oddspan.sim.local import play
from oddspan.sim.trial import trials_of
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


@pytest.mark.parametrize("readings", [bell_curve, random_readings])
def test_a_trial_without_readings_predicts_what_a_run_with_them_projects(tmp_path, readings):
    site = random_site(tmp_path, "strip", 300, readings=readings(300, 200), degree=14)
    result, trial = played(site), trial_of(without_readings(site))
    air_bytes, raw_bytes = np.sum([(row.air_bytes, row.raw_bytes) for row in result.radio[20:]], axis=0)
    assert trial.worst_uc == pytest.approx(
        projected_uc(result.meters.loads, result.meters.basis).max(), rel=0.3
    )
    assert trial.share == pytest.approx(air_bytes / raw_bytes, rel=0.2)
    assert not list(trial.warnings())


def test_a_mesh_is_not_judged_by_its_census_and_its_installers_schedule(tmp_path, monkeypatch):
    monkeypatch.setattr(trials, "_READINGS", 1)  # As few rounds as a bridge gets.
    site = random_site(tmp_path, "strip", 300, readings=bell_curve(300, 140), degree=14)
    trial, settled = trial_of(site), play(site, warmup=90).meters
    assert 1 < trial.unrelieved_uc / (settled.total_uc.max() / settled.rounds) < 1.5


def usual_and_listing_all(folder, sensors):
    options, channels = {"rounds": 3, "degree": 14, "capacity_mah": 250}, {"c": {"k": 3, "top": sensors}}
    usual = trial_of(random_site(folder / "usual", "strip", sensors, **options))
    return usual, trial_of(random_site(folder / "dear", "strip", sensors, channels=channels, **options))


def test_a_query_that_lists_every_reading_is_named_as_the_cause_of_a_short_life(tmp_path):
    usual, dear = usual_and_listing_all(tmp_path, 1000)
    assert dear.worst_uc > 1.15 * usual.worst_uc
    assert "will not last 3 years; a verdict lists 1,000 readings" in next(dear.warnings())


def test_a_long_list_is_not_blamed_in_a_mesh_so_small_that_it_costs_little(tmp_path):
    usual, dear = usual_and_listing_all(tmp_path, 400)
    assert dear.worst_uc < 1.15 * usual.worst_uc
    assert "will not last 3 years; add a gateway" in next(dear.warnings())


def test_check_warns_of_a_shallow_mesh_and_of_dear_sampling_before_there_are_readings(tmp_path, capsys):
    channels = {"tilt": {"k": 2, "threshold": 9, "sample_uc": 3000}}
    check(without_readings(random_site(tmp_path, "star", 20, channels=channels)).folder)
    said = capsys.readouterr().out
    assert "worst battery: about 2." in said
    assert "sampling and sleep alone empty one in 2.2 years" in said
    assert "over 20% of raw" in said


@pytest.mark.parametrize("loss", [0.4, 0.6])
def test_check_warns_of_a_mesh_that_is_too_lossy_for_its_depth(tmp_path, loss):
    said = " ".join(trial_of(random_site(tmp_path, "chain", 100, degree=4, loss=loss)).warnings())
    assert "will not last 3 years" in said and "exact verdicts covered only" in said


def test_the_trial_takes_the_gateway_whose_neighbours_have_most_to_carry(tmp_path, monkeypatch):
    """G0 hears its five sensors itself. One sensor carries G1's three, and S8 has no path."""
    monkeypatch.setattr(trials, "_MOST_READINGS", 1)
    links = [*((sensor, 9) for sensor in range(5)), (5, 10), (6, 5), (7, 5), (4, 7, 0.9)]
    mesh = trial_of(write_site(tmp_path, np.zeros((2, 9)), links, gateways=2)).mesh
    assert mesh.names == ["S5", "S6", "S7", "G1"]


@pytest.mark.parametrize("most_readings", [1, trials._MOST_READINGS])
def test_a_neck_behind_a_well_linked_gateway_is_tried(tmp_path, monkeypatch, capsys, most_readings):
    """G0 has 20 sensors behind 2 neighbours. G1 has 12 neighbours, and 60 sensors behind one of them."""
    monkeypatch.setattr(trials, "_MOST_READINGS", most_readings)
    links = [(0, 94), (1, 94), *((sensor, relay) for sensor in range(2, 22) for relay in (0, 1))]
    links += [*((sensor, 95) for sensor in range(22, 34)), *((sensor, 22) for sensor in range(34, 94))]
    site = write_site(tmp_path, np.zeros((2, 94)), links, gateways=2)
    tried = trials_of(site)
    assert {each.mesh.names[-1] for each in tried} == ({"G1"} if most_readings == 1 else {"G0", "G1"})
    check(site.folder)
    worst, said = max(tried, key=lambda each: each.unrelieved_uc), capsys.readouterr().out
    assert f"about {life_words(worst.unrelieved_uc, site)}, among {worst.mesh.names[-1]}'s" in said
    assert f"first: {len(tried)} of 2" in said


def test_check_neither_passes_nor_condemns_a_life_that_depends_on_fair_turns(tmp_path, capsys):
    check(random_site(tmp_path, "strip", 300, rounds=3, degree=14, capacity_mah=550).folder)
    said = capsys.readouterr().out
    assert "whether it lasts 3 years: too early to tell" in said and "will not last" not in said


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
