"""No odd value decides for all, and nothing that a site states is dropped in silence."""

import re
from datetime import UTC, date, datetime, time, timedelta
from zoneinfo import ZoneInfo

import numpy as np
import polars as pl
import pytest
from numpy import nan
from numpy.testing import assert_array_equal

from oddspan.downloads.toa5 import import_toa5
from oddspan.errors import UserError
from oddspan.readings import sources
from oddspan.site.files import SiteFiles
from oddspan.site.load import load_site, open_files

START = datetime(2027, 3, 16, 8, tzinfo=UTC)
AUTUMN = datetime(2027, 10, 31, 0, tzinfo=UTC)
"""The first of Berlin's two times 02:00."""
BERLIN = "Europe/Berlin"


def column(site, sensor="007"):
    readings = site.readings([site.number(sensor)])
    return [readings(number)[0] / 1000 for number in range(site.rounds)]


def long(rows):
    return "time,sensor,value\n" + "".join(f"{time},{sensor},{value}\n" for time, sensor, value in rows)


def local(minutes):
    return f"{(AUTUMN + timedelta(minutes=minutes)).astimezone(ZoneInfo(BERLIN)):%F %T}"


@pytest.mark.parametrize("odd_minutes", [(0, 60), (600, 660), (0, 1), (0, 10, 20), (0, 60, 240, 420, 660)])
def test_one_odd_sensor_does_not_set_the_interval(load, odd_minutes):
    rows = [(START + timedelta(hours=n), name, n) for n in range(12) for name in ("007", "H1", "Süd 2")]
    site = load(long(rows + [(START + timedelta(minutes=n), "V4", 1) for n in odd_minutes]))
    assert (site.interval_s, column(site)) == (3600, list(range(12)))


def test_sensors_that_all_miss_records_keep_their_interval(load):
    hours = {"007": (0, 1, 3, 6, 8), "V4": (0, 2, 5, 6, 9)}
    site = load(long((START + timedelta(hours=n), name, n) for name in hours for n in hours[name]))
    assert (site.interval_s, site.rounds) == (3600, 10)


@pytest.mark.parametrize("wild", [200_000, -200_000, 9.9e37, -9500])
def test_one_wild_value_does_not_let_a_marker_through(load, wild):
    with pytest.raises(UserError, match="row 3: -9999 may mark no value"):
        load(f"round,007,V4\n0,600,601\n1,-9999,602\n2,600,{wild}\n")


def test_a_marker_is_known_in_32_bits(site_with, clean):
    frame = pl.DataFrame({"round": [0, 1], "007": pl.Series([1, -999.9], dtype=pl.Float32)})
    files = {"readings_csv": None, "readings_parquet": frame}
    with pytest.raises(UserError, match=r"-999\.9 may mark no value"):
        site_with(**files).check()
    site = site_with(**files, site_toml=clean["site.toml"] + "[readings]\nmissing = [-999.9]")
    assert_array_equal(column(site), [1, nan])


def test_a_marker_that_the_settings_give_as_text_is_no_reading(load):
    assert_array_equal(column(load("round,007\n0,1\n1,-9.999E+03\n", missing=["-9.999E+03"])), [1, nan])


@pytest.mark.parametrize(("usual", "wild"), [(2600.125, 9.9e37), (2600.125, 1e9), (0.00012, 1e30)])
def test_one_wild_value_does_not_coarsen_an_imported_outline(tmp_path, usual, wild):
    rows = "".join(f'"2027-03-16 08:0{n}:00",{value}\n' for n, value in enumerate([usual, usual, wild]))
    (tmp_path / "a.dat").write_text(f'"TOA5","Pier"\n"TIMESTAMP","SG"\n{rows}')
    import_toa5(tmp_path / "site", [tmp_path / "a.dat"])
    site = load_site(tmp_path / "site")
    assert site.readings([0])(0)[0] * site.channels[0].resolution == pytest.approx(usual, rel=1e-9)


@pytest.mark.parametrize("way", [1, -1])
@pytest.mark.parametrize(
    "minutes",
    [
        range(-180, 300, 60),
        range(-60, 180, 20),
        range(80, 240, 20),
        range(-300, 400, 120),
        range(-60, 40, 20),
    ],
)
def test_the_repeated_hour_follows_the_rows_forwards_or_backwards(load, minutes, way):
    site = load(long([(local(n), "007", n) for n in minutes][::way]), time_zone=BERLIN)
    assert (site.start, column(site)) == (AUTUMN + timedelta(minutes=minutes[0]), list(minutes))


def test_other_sensors_rows_place_one_that_missed_the_first_pass(load):
    minutes = range(-120, 240, 60)
    rows = [(local(n), name, n) for n in minutes for name in ("V4", "007") if (n, name) != (0, "007")]
    assert_array_equal(column(load(long(rows), time_zone=BERLIN)), [-120, -60, nan, 60, 120, 180])


@pytest.mark.parametrize("minutes", [(-120, -60, 60, 120, 180), (120, 60, -60, 180, 0, -120)])
def test_a_pass_that_the_rows_do_not_show_is_refused(load, minutes):
    with pytest.raises(UserError, match="occurs twice as summer time ends"):
        load(long((local(n), "007", n) for n in minutes), time_zone=BERLIN)


def test_daily_records_within_the_repeated_hour_need_no_pass(load):
    text = long((f"2027-{day} 02:00:00", "007", 1) for day in ("10-29", "10-30", "10-31", "11-01"))
    assert column(load(text, time_zone=BERLIN)) == [1] * 4


@pytest.mark.parametrize(
    ("head", "form"),
    [
        ("Date,Time,AM/PM", "{},{},{}"),
        ("Timestamp,AM_PM", "{} {},{}"),
        ("Date,Time,Meridiem", "{},{},{}"),
        ("Date,Time,", "{},{},{}"),
    ],
)
def test_a_column_of_am_and_pm_is_part_of_the_time(load, head, form):
    times = [("12:59:30", "PM"), ("01:00:00", "PM"), ("01:00:30", "PM")]
    site = load(f"{head},007\n" + "".join(form.format("2027-03-16", *each) + ",1\n" for each in times))
    assert (site.start.hour, site.rounds) == (12, 3)


@pytest.mark.parametrize(
    ("head", "time"),
    [
        ("Date,Time", "2027-03-16,14:15:00"),
        ("Date,Time", "2027-03-16,02:15:00"),
        ("Time", "2027-03-16 02:15:00 pm"),
        ("Timestamp", "2027-03-16T14:15:00Z"),
        ("Timestamp", "1805206500"),
    ],
)
def test_a_column_of_am_and_pm_may_repeat_what_the_time_says(load, head, time):
    site = load(f"{head},AM/PM,007\n{time},PM,1\n")
    assert f"{site.start:%F %R}" == "2027-03-16 14:15"


@pytest.mark.parametrize(
    ("head", "form", "settings"),
    [
        *(("time", form, {}) for form in ("%F %T+00:00", "%F %TZ", "%F %T UTC", "%F %I:%M %p UTC")),
        *(("time", form, {}) for form in ("%F %T:000", "%Y%m%dT%H%M%S", "%F %H%M%S", "%F_%T")),
        ("time", "%F %T", {"time_format": "%Y-%m-%d %H:%M:%S"}),
        ("time (UTC+1)", "%F %T", {}),
        ("time (h)", "%H", {}),
    ],
)
def test_a_column_of_am_and_pm_that_agrees_with_the_times_changes_nothing(load, head, form, settings):
    rows = "".join(f"{datetime(2027, 3, 16, hour):{form},%p},1\n" for hour in range(24))
    site, plain = (load(f"{head},{other},007\n{rows}", **settings) for other in ("AM/PM", "note"))
    assert (site.start, site.interval_s, site.rounds) == (plain.start, 3600, 24)


def test_a_time_format_of_twelve_hours_gets_each_am_and_pm(load):
    text = "Date,Time,AM/PM,007\n2027-03-16,12:15,PM,1\n"
    assert load(text, time_format="%Y-%m-%d %I:%M %p").start.hour == 12


@pytest.mark.parametrize("time", ["14:15:00", "02:15:00 PM", "12:15:00 UTC"])
def test_a_column_of_am_and_pm_may_not_contradict_the_times(load, time):
    with pytest.raises(UserError, match="is not a date and time"):
        load(f"Date,Time,AM/PM,007\n2027-03-16,{time},AM,1\n")


def test_pm_is_never_dropped(load):
    assert load(long([("2027-03-16 08:00:00.000000 PM +01:00", "007", 1)])).start.hour == 19
    with pytest.raises(UserError, match="would lose its AM or PM"):
        load(long([("2027-03-16 08:00 PM", "007", 1)]), time_format="%Y-%m-%d %H:%M %p")


@pytest.mark.parametrize("stated", [True, False])
@pytest.mark.parametrize(("unit", "factor"), [("s", 1), ("us", 10**6), ("ns", 10**9)])
def test_unix_time_keeps_its_date_in_any_unit(load, unit, factor, stated):
    text = long([(int(START.timestamp()) * factor, "007", 1)])
    assert load(text, **{"time_format": unit} if stated else {}).start == START


@pytest.mark.parametrize(("stamp", "form"), [(46462.5, "excel"), (1805184000, "unix"), (1805184000, "s")])
def test_a_date_as_a_number_takes_no_start_time(load, stamp, form):
    with pytest.raises(UserError, match="has its own date"):
        load(long([(stamp, "007", 1)]), time_format=form, start_time=START)


@pytest.mark.parametrize("day", ["1970-01-01 ", "1899-12-30T", "16.03.2027 ", ""])
def test_a_time_of_day_with_a_stand_in_date_takes_that_of_the_date_column(load, day):
    assert load(f"Date,Time,007\n2027-03-16 00:00:00,{day}08:00:00,1\n").start == START


def test_two_dates_in_one_row_are_refused(load):
    with pytest.raises(UserError, match="if one column has the whole time, set time_column"):
        load("Date,Time,007\n2027-03-16,2027-06-01 08:00:00,1\n")


def test_rounds_that_are_numbered_anew_or_overrule_a_setting_are_noted(load):
    notes = load("round,time (s),007\n5,0,1\n6,60,2\n", interval_seconds=30).notes
    assert "its round 5 is round 0" in notes and "not used: interval_seconds" in notes


def test_a_comma_that_may_mark_thousands_is_never_taken_for_decimal_in_silence(load):
    with pytest.raises(UserError, match="may mark thousands; set decimal_mark"):
        load("round;007\n0;998\n1;1,002\n")
    assert column(load("round;007\n0;998\n1;1,002\n", decimal_mark=".")) == [998, 1002]
    with pytest.raises(UserError, match="may mark thousands; set decimal_mark"):
        load("round;007\n0;1,002\n")


def test_an_events_unread_columns_are_refused_or_noted(site_with):
    with pytest.raises(UserError, match="row 2: the column 'from' names 'H1', and would not be read"):
        site_with(events_csv="round,second,action,from,to,value\n1,0,link_loss,H1,G,1\n").check()
    notes = "".join(
        site_with(events_csv="round,second,action,a,value,why\n1,0,battery_change,H1,1,old\n").check()
    )
    assert "not read: the column 'why'" in notes and "not read: the value in row 2" in notes


@pytest.mark.parametrize(
    ("clock", "start"),
    [
        ({"time (ms)": [timedelta(0), timedelta(seconds=30)]}, None),
        ({"__index_level_0__": [START, START + timedelta(seconds=30)]}, START),
        (
            {"Date": [date(2027, 3, 16)] * 2, "Time": [time(8, 0, 0, 500_000), time(8, 0, 30, 500_000)]},
            START + timedelta(seconds=0.5),
        ),
    ],
)
def test_parquets_own_kinds_of_time_are_read(site_with, clock, start):
    site = site_with(readings_csv=None, readings_parquet=pl.DataFrame({"007": [1, 2]} | clock))
    assert (site.start, column(site)) == (start, [1, 2])


def test_a_parquet_column_of_lists_is_refused(site_with):
    with pytest.raises(UserError, match="the column 'time' holds List"):
        site_with(readings_csv=None, readings_parquet=pl.DataFrame({"time": [[0]], "007": [1]})).check()


def test_hours_and_minutes_without_a_day_are_refused_with_advice_that_works(load):
    text = "Elapsed,007\n00:00:00,1\n00:01:00,2\n"
    with pytest.raises(UserError, match=r"it has no day.*set time_column and interval_seconds"):
        load(text)
    assert column(load(text, time_column="none", interval_seconds=60)) == [1, 2]


def test_a_name_with_brackets_may_have_a_unit(site_with, clean):
    sensors = clean["sensors.csv"].replace("007", "S(1)").replace("V4", "S")
    site = site_with(sensors_csv=sensors, readings_csv="round,S(1) (µm/m),S (µm/m)\n0,1,2\n")
    assert (column(site, "S(1)"), column(site, "S")) == ([1], [2])


@pytest.mark.parametrize("cut", ["", "1,60"])
def test_a_block_that_a_loss_of_power_left_unwritten_is_noted(load, cut):
    site = load("time (s),007,V4\n0,600,1\n" + cut + "\0" * 40 + "60,602,1\n")
    assert_array_equal(column(site), [600, nan, 602])
    assert re.search("NUL bytes.*row 3", site.notes)


def test_times_that_were_packed_away_keep_their_rows(load, monkeypatch):
    monkeypatch.setattr(sources, "RECENT_TIMES", 2)
    text = "time (s),sensor,value\n" + "".join(
        f"{30 * n},{name},{n}\n" for name in ("V4", "007") for n in range(20)
    )
    assert_array_equal(column(load(text)), np.arange(20))
    with pytest.raises(UserError, match="row 42: time 'x'"):
        load(text + "x,007,1\n")


def test_numbered_rounds_are_dated_by_the_settings_and_the_others_are_noted(load):
    site = load("round,007\n0,1\n1,2\n", start_time=START, interval_seconds=3600, time_format="s")
    assert site.time_of(1) == START + timedelta(hours=1)
    assert "not used, as it has nothing to apply to: time_format" in site.notes


def test_what_is_not_read_of_the_links_is_noted(site_with, clean):
    notes = "\n".join(site_with(links_csv=clean["links.csv"].replace("loss", "loss,back")).check())
    assert "links.csv: not read: the column 'back'" in notes


def test_an_encoding_for_the_readings_never_renames_sensors_but_saved_revisions_open(site_with, clean):
    stated = clean["site.toml"] + '[readings]\nencoding = "windows-1252"'
    with pytest.raises(UserError, match=r"sensors\.csv is UTF-8, but encoding"):
        site_with(site_toml=stated)
    site = site_with(site_toml=stated, sensors_csv="\ufeff" + clean["sensors.csv"])
    assert site.names[1] == "Süd 2"
    site.paths["sensors.csv"].write_text(clean["sensors.csv"], "utf-8")
    assert open_files(SiteFiles.read("site", site.paths)).names[1] == "SÃ¼d 2"
