"""`oddspan calibrate`, and the settings that it and `tune` give for another season."""

import re
import shutil

import numpy as np
import pytest

from harness.sites import edit_site, with_cells
from harness.warm_hangers import Hangers
from oddspan import Results
from oddspan.cli import calibration, tuning
from oddspan.errors import UserError
from oddspan.launch.backtest import backtest
from oddspan.site.load import load_site
from oddspan.tuning.calibrate import standing_out

ALL = np.arange(60)


@pytest.fixture
def calibrated(tmp_path, capsys):
    """The site with its fitted baselines, and what the command said."""

    def run(hangers, **options):
        if hangers:
            hangers.write(tmp_path)
        calibration.calibrate(tmp_path, tmp_path / "sensors.csv", **options)
        return load_site(tmp_path), capsys.readouterr().out

    return run


def line(said, words):
    return next((each for each in said.splitlines() if words in each), "")


def error_at(celsius, site, hangers):
    return np.abs(site.zeros(ALL) - hangers.zero + celsius * (site.per_kelvin(ALL) - hangers.per_kelvin))


def test_baselines_hold_in_another_season_despite_lorries_a_jam_and_a_failed_thermometer(calibrated):
    hangers = Hangers()
    hangers.strain[600:960] += 80
    hangers.celsius[2000:2300, 5] = 85
    site, _ = calibrated(hangers)
    assert error_at(30, site, hangers).max() < 1.5


def test_sound_gauges_get_no_remark(calibrated):
    _, said = calibrated(Hangers())
    assert len(said.partition("hangers\n")[2].partition("\n\n")[0].splitlines()) == 2


def test_gauges_that_would_have_their_damage_learned_away_are_named(calibrated):
    hangers = Hangers()
    hangers.strain[:, 3] -= 200
    hangers.strain[1500:, 9] -= 16
    hangers.strain[:, 20] = 600
    _, said = calibrated(hangers)
    for words, name in ("stand out", "S3"), ("Fit badly", "S9"), ("Unlike their twins", "S20"):
        assert line(said, words).partition(": ")[2].startswith(f"{name} (")
    assert "," not in line(said, "stand out").partition(": ")[2]


def test_a_gauge_that_was_always_stuck_is_named_though_it_has_no_slope_to_compare(calibrated, tmp_path):
    hangers = Hangers()
    hangers.strain[:, 20] = np.median(hangers.strain)
    hangers.write(tmp_path)
    next(tmp_path.glob("temperatures.*")).unlink()
    assert line(calibrated(None)[1], "Stood still").endswith(": S20.")


def test_only_the_sound_period_counts_and_a_second_calibration_names_what_has_moved(calibrated):
    hangers = Hangers(rounds=5760)
    hangers.strain[2880:, 9] -= 16
    site, said = calibrated(hangers, sound_to="2879")
    assert error_at(8, site, hangers).max() < 0.5 and "S9" not in said
    assert "S9 (-16" in line(calibrated(None, sound_from="2880")[1], "stand out").replace("-15.9", "-16")


@pytest.mark.parametrize(
    ("swing_k", "words"), [(0.5, "only the zeros were fitted"), (2, "to trust the slopes")]
)
def test_calibrate_says_when_the_temperatures_spanned_too_little(calibrated, swing_k, words):
    site, said = calibrated(Hangers(swing_k=swing_k))
    assert words in line(said, "spanned too little")
    assert site.per_kelvin(ALL).any() == (swing_k == 2)


def test_gauges_that_lack_readings_or_temperatures_are_named_and_get_what_can_be_known(calibrated, tmp_path):
    hangers = Hangers()
    hangers.strain[:, 1] = hangers.celsius[:, 2] = hangers.strain[60:, 3] = np.nan
    hangers.celsius[::2, 4] = np.nan
    hangers.write(tmp_path)
    edit_site(tmp_path, tmp_path, sensors=with_cells("zero", S1=555.5))
    site, said = calibrated(None)
    assert site.zeros([1]) == 555.5 and site.per_kelvin([1, 2, 3]) == pytest.approx([0, 0, 3], abs=0.1)
    for words, name in (
        ("nothing is known", "S1"),
        ("no temperatures", "S2"),
        ("too few K", "S3"),
        ("lost", "S4 (50%)"),
    ):
        assert name in line(said, words)


@pytest.mark.parametrize("failed", [[2], ALL], ids=["one", "all"])
def test_a_period_without_temperatures_takes_no_slope_away(calibrated, failed):
    hangers = Hangers()
    site, _ = calibrated(hangers)
    before = site.zeros(ALL), site.per_kelvin(ALL)
    roster = (site.folder / "sensors.csv").read_bytes()
    hangers.celsius[1440:, failed] = np.nan
    hangers.write(site.folder)
    (site.folder / "sensors.csv").write_bytes(roster)
    if len(failed) == len(ALL):
        with pytest.raises(UserError, match="nothing to go by"):
            calibrated(None, sound_from="1440")
    else:
        assert "S2" in line(calibrated(None, sound_from="1440")[1], "keep the baselines")
    site = load_site(site.folder)
    for old, new in zip(before, (site.zeros(ALL), site.per_kelvin(ALL)), strict=True):
        assert (old[failed] == new[failed]).all() and new[failed].all()


@pytest.mark.parametrize("had_slopes", [True, False])
def test_one_drifting_thermometer_on_a_calm_day_changes_no_other_slope(calibrated, tmp_path, had_slopes):
    hangers = Hangers(swing_k=0.5)
    hangers.celsius[:, 7] += np.linspace(0, 7, len(hangers.celsius))
    hangers.write(tmp_path)
    had = hangers.per_kelvin.round(3) * had_slopes
    edit_site(tmp_path, tmp_path, sensors=with_cells("per_kelvin", **{f"S{n}": had[n] for n in ALL}))
    site, said = calibrated(None)
    assert (site.per_kelvin(ALL) == had)[ALL != 7].all()
    assert line(said, "check their thermometers").partition(": ")[2].startswith("S7 (")


def test_no_scatter_is_given_about_lines_that_were_not_written(calibrated):
    assert "scatter by" not in calibrated(Hangers(swing_k=0.5))[1]


def test_a_gauge_that_never_moved_is_named_though_only_lorries_move_its_twins(calibrated):
    hangers = Hangers()
    hangers.strain[:] = 600
    hangers.strain[::40, ALL != 5] += 20
    assert line(calibrated(hangers)[1], "Stood still").endswith(": S5.")


def test_a_changed_slope_counts_among_the_moves_of_a_new_baseline(calibrated, tmp_path):
    site, _ = calibrated(hangers := Hangers())
    zeros, middle = site.zeros(ALL), np.median(hangers.celsius[:, 9])
    edit_site(tmp_path, tmp_path, sensors=with_cells("zero", S1=zeros[1] + 1, S9=zeros[9] + 2 * middle))
    edit_site(tmp_path, tmp_path, sensors=with_cells("per_kelvin", S9=site.per_kelvin(ALL)[9] - 2))
    name, move = re.search(r"most at: (\w+) \((\S+)\)", calibrated(None)[1]).groups()
    swing = np.abs(hangers.celsius[:, 9] - middle).max()
    assert name == "S9" and abs(float(move)) == pytest.approx(2 * swing, rel=0.15)


@pytest.mark.parametrize("at", [7000, 3000, 3])
def test_a_gauge_that_a_revision_replaces_is_fitted_to_its_own_readings(calibrated, tmp_path, at):
    hangers = Hangers(rounds=4 * 2880)
    hangers.strain[at:, 3] += 500
    hangers.write(tmp_path)
    edit_site(tmp_path, tmp_path / f"revisions/{at}", sensors=with_cells("zero", S3=500))
    site, said = calibrated(None)
    assert error_at(8, site, hangers)[3] < 1 and line(said, "other gauges").endswith(f": S3 (round {at:,}).")
    assert f"revisions/{at}/sensors.csv holds in place of it" in said


@pytest.mark.parametrize(
    "form",
    [
        "[channels.hangers]\nresolution = 0.1\nk = 3",
        "[channels]\nhangers = {resolution = 0.1, k = 3}",
        "channels = {hangers = {resolution = 0.1, k = 3}}\nname = 'A'",
        "channels.hangers.resolution = 0.1\nchannels.hangers.k = 3",
    ],
)
def test_limits_that_tune_wrote_for_raw_values_do_not_outlast_the_baselines(
    calibrated, tmp_path, capsys, form
):
    Hangers().write(tmp_path)
    (tmp_path / "site.toml").write_text(form)
    tuning.tune(tmp_path, out=tmp_path / "site.toml")
    assert "every sound gauge will now read about 0, which is beyond low" in calibrated(None)[1]
    tuning.tune(tmp_path, out=tmp_path / "site.toml")
    said, (channel,) = capsys.readouterr().out, load_site(tmp_path).channels
    assert "--out drops low_low" in said and "It raises no alarm" in said
    assert len(channel.limits) == 4 and all(limit.overshoot(0) < 0 for limit in channel.limits)


def test_temperatures_on_another_clock_are_suspected(calibrated):
    hangers = Hangers()
    hangers.celsius = np.roll(hangers.celsius, 600, axis=0)
    assert "explain little" in calibrated(hangers)[1]


def test_the_roster_keeps_its_other_columns_and_channels_however_it_was_saved(site_with, clean, tmp_path):
    sensors = (
        "Gauges\nSensor;Channel;x (m);y;z;Zero;Serial;\n;;m;m;m;;as stamped\n"
        'H1;strain;1250,5;-16;60;12,5;"A; 007"\nSüd 2;strain;1;2;3;;\n'
        "007;vibration;1;2;3;0,25;x;clamp slipped\nV4;vibration;1;2;3;;\n"
    )
    toml = clean["site.toml"] + '[readings]\nencoding = "windows-1252"\n'
    files = {name: clean[name.replace("_", ".")].encode("cp1252") for name in ("links_csv", "readings_csv")}
    site = site_with(sensors_csv=sensors.encode("cp1252"), site_toml=toml, **files)
    calibration.calibrate(site.folder, site.folder / "sensors.csv", channel=["Strain"])
    assert (site.folder / "sensors.csv").read_text(encoding="utf-8-sig").splitlines() == [
        "Gauges",
        "sensor,channel,x,y,z,zero,per_kelvin,Serial,",
        ",,m,m,m,,,as stamped,",
        "H1,strain,1250.5,-16,60,923.5,0,A; 007,",
        "Süd 2,strain,1,2,3,-1020.3,0,,",
        "007,vibration,1,2,3,0.25,0,x,clamp slipped",
        "V4,vibration,1,2,3,0,0,,",
    ]
    assert load_site(site.folder).names == site.names
    with pytest.raises(UserError, match="did you mean 'strain'"):
        calibration.calibrate(site.folder, tmp_path / "out.csv", channel=["stran"])


def test_a_crack_stands_out_between_two_populations_and_sound_channels_seldom_have_one_that_does():
    rng = np.random.default_rng(0)
    levels = np.concatenate([[450], rng.triangular(570, 610, 650, 900), rng.triangular(80, 150, 220, 900)])
    assert standing_out(levels, 0.1).tolist() == [0]
    for count in 8, 40, 240, 1500:
        assert sum(len(standing_out(rng.normal(size=count), 0.001)) > 0 for _ in range(200)) <= 10


def test_settings_from_spring_find_small_damage_in_summer_and_nothing_else(tmp_path):
    spring, summer, hangers = tmp_path / "spring", tmp_path / "summer", Hangers(mean_celsius=24, weather=1)
    Hangers().write(spring)
    calibration.calibrate(spring, spring / "sensors.csv")
    tuning.tune(spring, out=spring / "site.toml")
    hangers.strain[700:, 11] -= 16
    hangers.strain[700:, 30] = hangers.strain[700, 30]
    hangers.write(summer)
    for name in "sensors.csv", "site.toml":
        shutil.copy(spring / name, summer)
    backtest(load_site(summer), tmp_path / "out", 2880, lambda _: None)
    rises = [each for each in Results(tmp_path / "out").events() if each.change == "raised"]
    first = {name: each.round for each in reversed(rises) for name in each.sensors.names}
    assert first.keys() == {"S11", "S30"} and 700 < first["S11"] <= 720


def test_a_gap_in_the_readings_does_not_count_among_the_hours_of_the_fit(calibrated):
    hangers = Hangers()
    hangers.strain[60:-60] = np.nan
    assert line(calibrated(hangers)[1], "Fitted to").endswith(" 1.0 hours.")
