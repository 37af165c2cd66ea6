"""Verdicts are exact over compensated values, and a new baseline reaches its sensor by letter."""

import numpy as np

from harness.scenes import check, unreached
from harness.sites import edit_site, random_site, with_cells
from oddspan.log.decision import members
from oddspan.mesh.config.letters import Calibration, Letter
from oddspan.readings.writing import write_csv
from oddspan.sim.local import play
from oddspan.site.load import load_site

SENSORS, ROUNDS, REVISED = 80, 40, 6


def test_a_letter_carries_the_very_slope_and_costs_nothing_more_without_one():
    plain, sloped = (Letter(Calibration(1, 0, 512.3, 0.1, per_kelvin=each)) for each in (0, -3.071))
    assert Letter.decode(sloped.encode()) == sloped
    assert len(plain.encode()) <= 6 < len(sloped.encode()) <= 10


def test_a_break_that_the_heat_hid_is_listed_once_the_sensors_have_their_baselines(tmp_path):
    names, rng = random_site(tmp_path, "strip", SENSORS, degree=12).names[:SENSORS], np.random.default_rng(0)
    zero, per_kelvin = rng.uniform(400, 700, SENSORS).round(1), rng.normal(8, 2, SENSORS).round(3)
    zero[7], per_kelvin[7] = 580, 8
    celsius = rng.uniform(10, 20, (ROUNDS, SENSORS)).round(1)
    strain = (zero + per_kelvin * celsius + rng.normal(0, 2, celsius.shape)).round(1)
    strain[:, 7] -= 60
    celsius[-1, 20] = np.nan
    for file, table in ("readings", strain), ("temperatures", celsius):
        write_csv(tmp_path / f"{file}.csv", ["round", *names], [(n, *row) for n, row in enumerate(table)])

    def calibrate(folder, count):
        for column, cells in ("zero", zero), ("per_kelvin", per_kelvin):
            edit = with_cells(column, **dict(zip(names[:count], cells, strict=False)))
            edit_site(folder if column == "per_kelvin" else tmp_path, folder, sensors=edit)

    calibrate(tmp_path, 5)
    calibrate(tmp_path / f"revisions/{REVISED}", SENSORS)
    played = play(load_site(tmp_path))
    for decision in played.decisions:
        check(played.history.sites[decision.revision], decision)
    before, revised, last = (played.decisions[number] for number in (REVISED - 1, REVISED, -1))
    assert 7 not in [each.sensor for each in before.channels[0].threshold]
    assert unreached(revised) == set(range(5, SENSORS))
    assert (last.status, list(members(last.no_reading))) == ("complete", [20])
    broken = round(strain[-1, 7] - (zero[7] + per_kelvin[7] * celsius[-1, 7]))
    assert [each[:2] for each in last.channels[0].threshold] == [(7, broken)]


def test_lines_that_follow_the_answer_up_a_trunk_are_saved_with_the_next_round(tmp_path):
    random_site(
        tmp_path, "strip", 300, rounds=32, degree=12, channels={"strain": {"k": 3, "threshold": 9000}}
    )
    edit_site(tmp_path, tmp_path / "revisions/4")
    edit_site(tmp_path, tmp_path, toml={"[channels": "[learning]\nall = true\n[channels"})
    decisions = play(load_site(tmp_path)).decisions
    assert {each.status for each in decisions} == {"complete"}
    assert len({sensor for each in decisions for sensor, _ in each.lines}) == 300
