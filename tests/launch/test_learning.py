"""Sensors learn their own baselines between two revisions, and `calibrate --from` writes them."""

import json
import shutil

import numpy as np
import pytest

from harness.processes import oddspan
from harness.sites import edit_site, with_cells
from harness.warm_hangers import Hangers
from oddspan import Results
from oddspan.cli import calibration
from oddspan.errors import UserError
from oddspan.launch.backtest import backtest
from oddspan.site.learning import MOST_MEDIANS, Learner, read_line
from oddspan.site.load import load_site

SENSORS, ALL = 24, np.arange(24)
CLOSED = 330


def learning(folder, who, opened=0):
    """The heat swings through a whole day within the period."""
    hangers = Hangers(SENSORS, rounds=CLOSED + 40, day_rounds=CLOSED)
    hangers.strain[:, 3] -= 300
    hangers.write(folder)
    edit_site(folder, folder / f"revisions/{CLOSED}")
    edit = {"[channels": f"[learning]\n{who}\n[channels"}
    edit_site(folder, folder / f"revisions/{opened}" if opened else folder, toml=edit)
    return hangers


def fitted(folder, out):
    calibration.calibrate(folder, folder / "sensors.csv", source=str(out))
    return load_site(folder)


@pytest.mark.parametrize("opened", [0, 10])
def test_a_mesh_learns_through_a_reboot_and_loses_no_reading_by_it(tmp_path, capsys, opened):
    folder, out = tmp_path / "site", tmp_path / "out"
    hangers = learning(folder, "all = true", opened)
    events = "round,second,action,a\n200,1,sensor_off,S5\n201,1,sensor_on,S5\n300,1,sensor_off,S23\n"
    (folder / "events.csv").write_text(events)
    done = oddspan("run", folder, "--out", out)
    assert done.returncode == 0, done.stderr
    site, said = fitted(folder, out), capsys.readouterr().out
    assert "closed 24 sensors' periods, and 23 have reported" in said and "that they had: S23." in said
    assert "among their twins, by so much: S3 (" in said
    assert site.per_kelvin(ALL[:-1]) == pytest.approx(hangers.per_kelvin[:-1], abs=0.15)
    error = site.zero + 8 * site.per_kelvin(ALL) - hangers.zero - 8 * hangers.per_kelvin
    assert np.abs(np.delete(error, [3, 23])).max() < 0.5 and site.zero[23] == 0
    missed = Results(out).frame("missing")
    assert set(missed.filter(missed["round"] < 200)["sensor"]) == set()
    assert set(missed.filter(missed["round"] >= CLOSED)["sensor"]) == {"S23"}


def test_a_replaced_gauge_learns_alone_and_the_others_keep_their_baselines(tmp_path, capsys):
    folder, out = tmp_path / "site", tmp_path / "out"
    hangers = learning(folder, 'sensors = ["S7"]', opened=10)
    for each in folder, *(folder / "revisions").iterdir():
        edit_site(each, each, sensors=with_cells("zero", S7=400, S8=555))
    backtest(load_site(folder), out, CLOSED, lambda _: None)
    with pytest.raises(UserError, match="no period of learning has been closed"):
        fitted(folder, out)
    backtest(load_site(folder), out, CLOSED + 1, lambda _: None)
    site = fitted(folder, out)
    assert site.zero[7:10] == pytest.approx([hangers.zero[7], 555, 0], abs=1)
    assert np.flatnonzero(site.per_kelvin(ALL)).tolist() == [7]
    assert "move values most at: S7 (-" in capsys.readouterr().out


@pytest.mark.parametrize(
    ("who", "words"),
    [("", "needs all = true"), ('sensors = "S99"', "no sensor of"), ('channels = "hanger"', "did you mean")],
)
def test_a_period_that_would_teach_nobody_is_refused(tmp_path, who, words):
    learning(tmp_path, who)
    with pytest.raises(UserError, match=words):
        load_site(tmp_path).check()


def test_a_period_of_any_length_fits_in_3_kib_and_its_line_is_reported_five_times():
    learner, rng, sizes = Learner(1), np.random.default_rng(0), []
    for number in range(60_000):
        celsius = number / 2000
        learner.take(500 + 3 * celsius + rng.normal(), celsius if number % 4 else np.nan)
        sizes.append(len(learner.readings) + len(learner.hours))
    assert MOST_MEDIANS * 10 < max(sizes) < 3 * 1024
    assert Learner.after(learner, 4) is None and not Learner.after(learner, 3).hours
    closed = Learner.after(learner, 2)
    lines = [line for _ in range(20_000) if (line := closed.report(has_turn=True))]
    level, middle_c, per_kelvin, _, low_c, high_c, *_, lacking = read_line(lines[0])
    assert lines == lines[:1] * 5 and (low_c, high_c, lacking) == pytest.approx((0, 30, 0.25), abs=0.3)
    assert (level - per_kelvin * middle_c, per_kelvin) == pytest.approx((500, 3), abs=0.1)


def test_a_week_of_two_hourly_records_keeps_the_days_swing():
    learner = Learner(1)
    for number in range(84):
        celsius = 10 + 5 * np.sin(2 * np.pi * number / 12)
        learner.take(400 + 6 * celsius, celsius)
    _, _, per_kelvin, _, low_c, high_c, *_ = read_line(Learner.after(learner, 2).report(has_turn=True))
    assert (per_kelvin, low_c, high_c) == pytest.approx((6, 5, 15), abs=0.05)


def test_each_sensor_goes_by_its_own_last_period(tmp_path, capsys):
    folder, out = tmp_path / "site", tmp_path / "out"
    hangers = learning(folder, 'sensors = ["S7", "S8"]')
    edit_site(folder, folder / f"revisions/{CLOSED - 10}", toml={'"S7", ': ""})
    backtest(load_site(folder), out, CLOSED + 1, lambda _: None)
    assert fitted(folder, out).zero[7:9] == pytest.approx(hangers.zero[7:9], abs=1)
    assert "Revisions 1, 2 closed 2 sensors' periods, and 2 have reported" in capsys.readouterr().out
    edit_site(folder, folder, sensors=with_cells("zero", S7=400))  # a new gauge
    assert fitted(folder, out).zero[7] == 400
    assert "Earlier periods are passed over for the 1 with a baseline" in capsys.readouterr().out


def as_of_0_4_0(out):
    path, later = out / "revisions.jsonl", ("learning", "rebased", "value_ranges")
    revisions = map(json.loads, path.read_text().splitlines())
    path.write_text(
        "".join(json.dumps({k: each[k] for k in each if k not in later}) + "\n" for each in revisions)
    )


def test_a_replaced_gauge_that_an_earlier_release_only_counted_does_not_get_the_old_one_s_line(tmp_path):
    folder, out = tmp_path / "site", tmp_path / "out"
    hangers = learning(folder, "all = true")
    latest = shutil.copytree(folder, tmp_path / "latest")
    edit_site(latest, latest, sensors=with_cells("zero", **{f"S{n}": 4000 for n in range(8)}))
    shutil.copy(latest / "sensors.csv", folder / f"revisions/{CLOSED}")
    backtest(load_site(folder), out, CLOSED + 10, lambda _: None)
    as_of_0_4_0(out)
    assert fitted(latest, out).zero[:9] == pytest.approx([*[4000] * 8, hangers.zero[8]], abs=1)


@pytest.mark.parametrize("is_earlier", [False, True])
@pytest.mark.parametrize(
    ("at", "kept"), [(5, False), (10, False), (250, True), (CLOSED, True), (CLOSED + 5, True)]
)
def test_a_gauge_that_was_replaced_since_its_period_opened_does_not_get_the_old_one_s_line(
    tmp_path, capsys, at, kept, is_earlier
):
    folder, out = tmp_path / "site", tmp_path / "out"
    hangers = learning(folder, "all = true", opened=10)
    latest = shutil.copytree(folder, tmp_path / "latest")
    edit_site(latest, latest, sensors=with_cells("zero", S7=4000))
    (folder / f"revisions/{at}").mkdir(exist_ok=True)
    for revision in (each for each in (folder / "revisions").iterdir() if int(each.name) >= at):
        shutil.copy(latest / "sensors.csv", revision)
    backtest(load_site(folder), out, CLOSED + 10, lambda _: None)
    if is_earlier:
        as_of_0_4_0(out)
    assert fitted(latest, out).zero[7:9] == pytest.approx(
        [4000 if kept else hangers.zero[7], hangers.zero[8]], abs=1
    )
    assert ("may be other gauges: S7." in capsys.readouterr().out) == kept
