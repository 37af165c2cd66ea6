"""How a readings file's times become rounds."""

import re
from datetime import UTC, datetime, timedelta
from itertools import product
from pathlib import Path
from zoneinfo import ZoneInfo

import numpy as np
import polars as pl
import pytest
from numpy import nan
from numpy.testing import assert_array_equal

from oddspan.errors import UserError

START = datetime(2027, 3, 2, 8, tzinfo=UTC)


def column(site, sensor="007"):
    readings = site.readings([site.number(sensor)])
    return [readings(number)[0] / 1000 for number in range(site.rounds)]


def counting(stamps, head="time"):
    return f"{head};007\n" + "".join(f"{stamp};{n}\n" for n, stamp in enumerate(stamps))


def after(seconds):
    return [START + timedelta(seconds=float(each)) for each in seconds]


@pytest.mark.parametrize(
    "spelling",
    [
        "%Y-%m-%dT%H:%M:%SZ",
        "%Y-%m-%d %H:%M:%S UTC",
        "%Y%m%dT%H%M%S",
        "%Y/%m/%d %H:%M:%S",
        "%d.%m.%Y %H:%M:%S",
        "%d/%m/%Y %H:%M:%S",
        "%m/%d/%y %I:%M:%S %p",
        "%d-%b-%Y %H:%M:%S",
        "%d-%b-%y %H:%M:%S",
        "%A, %B %d, %Y %I:%M:%S %p",
        "%a, %d %b %Y %H:%M:%S +0000",
    ],
)
def test_dates_in_other_spellings_give_the_same_rounds(load, spelling):
    rounds, first = [1, 0, 2, 1442, 1443], datetime(2027, 3, 12, 23, 59, tzinfo=UTC)
    site = load(counting((first + timedelta(seconds=30 * n)).strftime(spelling) for n in rounds))
    assert site.start == first
    assert [column(site)[n] for n in rounds] == [0, 1, 2, 3, 4]


def test_a_time_belongs_to_the_nearest_round_across_time_zones(load):
    site = load(counting(["2027-03-28T01:59:50+01:00", "2027-03-28T03:00:06+02:00", "2027-03-28T01:01:34Z"]))
    assert_array_equal(column(site), [0, 1, nan, 2])


@pytest.mark.parametrize(
    ("date", "meanings"),
    [
        ("02/03/2027", {"dmy": "2027-03-02", "mdy": "2027-02-03"}),
        ("21.04.08", {"dmy": "2008-04-21", "ymd": "2021-04-08"}),
        ("04.08.2027", {"dmy": "2027-08-04", "mdy": "2027-04-08"}),
        ("04.08.27", {"dmy": "2027-08-04", "mdy": "2027-04-08", "ymd": "2004-08-27"}),
    ],
)
def test_a_date_with_two_meanings_is_refused_unless_the_site_states_its_order(load, date, meanings):
    text = counting([f"{date} 08:00:00"])
    with pytest.raises(UserError, match=r"row 2: .* could be " + " or ".join(sorted(meanings.values()))):
        load(text)
    assert {order: f"{load(text, date_order=order).start:%F}" for order in meanings} == meanings


@pytest.mark.parametrize(
    ("head", "stamps", "start"),
    [
        *[
            (head, after([0, 30]), START)
            for head in ("Timestamp", "Date Time", "Time (UTC)", "Time (-)", "ts")
        ],
        ("Date", ["2027-03-02 08:00:00", "2027-03-02 08:00:30"], START),
        ("Date Time, GMT-05:00", ["2027-03-02 03:00:00", "2027-03-02 03:00:30"], START),
        ("Date;Time", ["13.03.2027;08:00:00", "13.03.2027;8:00:30"], START + timedelta(11)),
        ("#;time_utc", ["1;2027-03-02 08:00:00", "2;2027-03-02 08:00:30"], START),
        ("time", [1803974400, 1803974430], START),
        ("time", [1803974400000, 1803974430000], START),
        ("X_Value", ["0,5", "30,5"], None),
        ("Time [ms]", [0, 30000], None),
        ("Elapsed (min)", [46000, "46000,5"], None),
        ("Time  1 - default sample rate CH=1", [0, 30], None),
    ],
)
def test_time_columns_of_other_names_and_kinds_are_read(load, head, stamps, start):
    site = load(counting(stamps, head))
    assert (site.start, column(site)) == (start, [0, 1])


def test_titles_units_and_a_repeated_head_are_no_records(load):
    head = "Date;2027-03-02\nTime;08:00:00\n\nTime;007 (mg);V4 CH=2\nUTC+01:00;mg;1/s\n;Avg;Avg\n"
    site = load(f"{head}2027-03-02 09:00:00;1;2\n{head}2027-03-02 09:00:30;3;4\n")
    assert (site.start, column(site), column(site, "V4")) == (START, [1, 3], [2, 4])
    assert "007 in mg, V4 in 1/s" in site.notes


@pytest.mark.parametrize("order", [1, -1])
def test_rows_of_settings_under_the_header_are_no_records_even_with_a_time_in_them(load, order):
    rows = [
        ["Time  1 - default sample rate", "007 CH=2", "V4 CH=3"],
        ["s", "mg", "mg"],
        ["T0 =02.03.2027 08:00:00"] * 3,
        ["dt =30000 ms"] * 3,
        ["-", "fg = 0,1 Hz", "Zero: set at 07:55"],
        [],
        ["0", "1,5", "2,5"],
        ["30", "3,5", "4,5"],
    ]
    title = "HBM_CATMAN_DATAFILE_40\n\n02.03.2027\n08:00\nCHANNELS: 3\n\n"
    site = load(title + "".join("".join(f"{cell}\t" for cell in row[::order]) + "\n" for row in rows))
    assert (column(site), column(site, "V4")) == ([1.5, 3.5], [2.5, 4.5])


def test_a_first_record_with_a_setting_in_its_note_is_still_a_record(load):
    assert column(load("time;007;note\n2 March 2027 08:00:00;1;gain = 2\n2 March 2027 08:00:30;2;\n")) == [
        1,
        2,
    ]


def test_other_columns_are_left_unread_once_every_sensor_has_its_own(load):
    site = load("time,H1,Süd 2,007,V4,Battery,End Of File\n0,1,2,3,4,3.6,Logged\n")
    assert column(site) == [3] and "not read: the column 'Battery'" in site.notes


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (counting([46448, 46449]), "row 2: time '46448' could be a date or time elapsed"),
        (counting([0, ""]), "row 3: time is empty"),
        (counting([0, "1e30"]), "row 3: time '1e30' is not a time"),
        (counting(["08:00:00"]), "row 2: time '08:00:00' is not a date"),
        (counting(["March 2027 08:00"]), "row 2: time 'March 2027 08:00' is not a date"),
        (counting(["2027-03-02 08:00:00"], "Time (EST)"), "is in EST, which may mean several zones"),
        (counting(["0;0"], "Timestamp;Elapsed"), "could each be the time"),
        (counting(after([0, 30, 400 * 86400])), "row 4: time '2028-04-05 08:00:00+00:00' stands far apart"),
        (counting(after([0, 30, 0])), "row 4: duplicate reading of '007'"),
    ],
)
def test_a_time_that_is_unclear_is_refused_with_its_row(load, text, message):
    with pytest.raises(UserError, match=re.escape(message)):
        load(text)


def test_of_faster_records_each_round_takes_the_nearest_in_any_order(load):
    seconds = np.random.default_rng(0).permutation(np.arange(0, 70, 7))
    site = load("time,007\n" + "".join(f"{after([second])[0]},{second}\n" for second in seconds))
    assert column(site) == [0, 28, 63]
    assert "passed over for one nearer to the round: 7" in site.notes


@pytest.mark.parametrize("jitter_s", [0, 20])
def test_hourly_records_take_a_round_each_and_keep_their_times(load, jitter_s):
    hours = np.delete(np.arange(400), 5)
    seconds = 3600 * hours + np.random.default_rng(0).uniform(0, jitter_s, len(hours))
    site = load(counting(after(seconds)))
    assert_array_equal(column(site), np.insert(np.arange(399.0), 5, nan))
    assert abs(site.time_of(399) - START - timedelta(hours=399)).total_seconds() <= jitter_s
    assert site.round_seconds == 30


def test_a_site_may_state_what_a_round_stands_for(load):
    assert load(counting(after([0, 3600, 7200])), interval_seconds=30).rounds == 241
    assert column(load(counting(after([0, 60, 120, 180])), interval_seconds=180)) == [0, 3]


def test_a_few_records_that_a_longer_round_could_match_keep_to_round_seconds(load):
    site = load(counting(after([0, 60, 120])))
    assert_array_equal(column(site), [0, nan, 1, nan, 2])
    assert "no sensor has a reading: 2 of 5" in site.notes


def test_rounds_beside_times_say_what_a_round_stands_for_if_they_keep_step(load):
    site = load(counting(["0;0", "1;60", "3;180"], "round;time (s)"))
    assert (site.rounds, site.interval_s) == (4, 60)
    text = counting(["0;0", "1;30", "2;300"], "round;time (s)")
    with pytest.raises(UserError, match=re.escape('to go by the times, set headings = {1 = ""}')):
        load(text)
    assert [load(text, headings={column: ""}).rounds for column in "12"] == [11, 3]


@pytest.mark.parametrize("interval_s", [30, 600])
@pytest.mark.parametrize("late", [0.01, 0.3, 0.5, 0.8])
@pytest.mark.parametrize("jitter", [0, 0.03])
@pytest.mark.parametrize("layout", ["long", "wide", "parquet"])
def test_staggered_loggers_load_whole(site_with, interval_s, late, jitter, layout):
    rng, numbers = np.random.default_rng(0), np.arange(40)
    frame = pl.concat(
        pl.DataFrame(
            {
                "time": after(interval_s * (numbers + offset + rng.uniform(-jitter, jitter, 40))),
                "sensor": sensor,
                "value": numbers,
            }
        )
        for sensor, offset in (("007", 0), ("V4", late))
    )
    if layout == "parquet":
        site = site_with(readings_csv=None, readings_parquet=frame)
    else:
        frame = frame.pivot("sensor", index="time") if layout == "wide" else frame
        site = site_with(readings_csv=frame.write_csv())
    assert site.rounds <= 41
    for sensor in ("007", "V4"):
        assert [value for value in column(site, sensor) if not np.isnan(value)] == numbers.tolist()


@pytest.mark.parametrize(
    "clock", [["01:30", "02:00", "02:30", "02:00", "02:30", "03:00"], ["01:00", "02:00", "02:00", "03:00"]]
)
def test_the_hour_that_repeats_in_autumn_needs_the_time_zone(load, clock):
    text = counting(f"2027-10-31 {time}:00" for time in clock)
    with pytest.raises(UserError, match="set back as summer time ended, set time_zone"):
        load(text)
    site = load(text, time_zone="Europe/Berlin")
    assert column(site) == list(range(len(clock)))
    assert site.time_of(site.rounds - 1) == datetime(2027, 10, 31, 2, tzinfo=UTC)


def test_a_repeated_row_does_not_end_summer_time(load):
    rows = [("02:00", 0), ("02:20", 1), ("02:20", 1), ("02:40", 2), ("02:00", 3)]
    text = "time,007\n" + "".join(f"2027-10-31 {time}:00,{value}\n" for time, value in rows)
    assert column(load(text, time_zone="Europe/Berlin")) == [0, 1, 2, 3]


def test_the_hour_that_spring_skips_is_no_gap_and_holds_no_record(load):
    site = load(counting(["2027-03-28 01:59:30", "2027-03-28 03:00:00"]), time_zone="Europe/Berlin")
    assert column(site) == [0, 1]
    with pytest.raises(UserError, match=r"row 2: .* is skipped in Europe/Berlin"):
        load(counting(["2027-03-28 02:30:00"]), time_zone="Europe/Berlin")


@pytest.mark.parametrize("settings", [{}, {"time_zone": "Europe/Berlin"}])
@pytest.mark.parametrize(
    "head, hour",
    [("Date (UTC);Time (UTC)", 8), ("Date [GMT+02:00];Time [GMT+02:00]", 10), ("Date;Time (UTC)\n;UTC", 8)],
)
def test_a_zone_may_be_named_twice(load, head, hour, settings):
    first, *units = head.split("\n")
    site = load("\n".join([f"{first};007", *units, f"2027-03-02;{hour:02}:00:00;1\n"]), **settings)
    assert site.start == START
    assert ("not used, as the heading names" in site.notes) == bool(settings)


@pytest.mark.parametrize("zones", [("UTC+1", "UTC"), ("UTC", "UTC+1"), ("BST/GMT", "GMT"), ("UTC+5.5",) * 2])
def test_two_headings_do_not_make_an_unclear_zone_clear(load, zones):
    with pytest.raises(UserError, match="may mean several zones"):
        load(counting(["2027-03-02;08:00:00"], "Date ({});Time ({})".format(*zones)))


@pytest.mark.parametrize("form", ["%y%m%d%H%M", "%Y%j%H%M%S", "%Y%m%d%H%M%S00"])
def test_a_date_in_digits_is_not_taken_for_unix_time(load, form):
    first = START.replace(year=2024)
    text = counting((first + timedelta(minutes=10 * n)).strftime(form) for n in range(9))
    with pytest.raises(UserError, match=r"could be a date .* or to a pattern"):
        load(text)
    site = load(text, time_format=form)
    assert (site.start, column(site)) == (first, list(range(9)))


@pytest.mark.parametrize("minutes", [90, 180, 300, 360, 1440])
@pytest.mark.parametrize("rounds", [False, True])
def test_a_record_of_the_repeated_hour_does_not_date_a_short_slow_file_by_a_guess(load, minutes, rounds):
    step, read = timedelta(minutes=minutes), 0
    for hour, (count, before) in product((0, 1), [(1, 0), (2, 0), (2, 1), (3, 0), (3, 1), (3, 2)]):
        times = [datetime(2027, 10, 31, hour, 30, tzinfo=UTC) + (n - before) * step for n in range(count)]
        local = (time.astimezone(ZoneInfo("Europe/Berlin")) for time in times)
        stamps = [f"{n};" * rounds + f"{time:%F %T}" for n, time in enumerate(local)]
        text = counting(stamps, "round;" * rounds + "time")
        try:
            site = load(text, time_zone="Europe/Berlin", interval_seconds=60 * minutes)
        except UserError as error:
            assert "occurs twice" in str(error)
        else:
            read += 1
            assert [*map(site.time_of, range(site.rounds))] == times
    assert read


def test_a_record_of_the_repeated_hour_may_begin_a_file_whose_others_bear_out_its_time(load):
    stamps = ["2027-10-31 02:30:00", *(f"2027-11-0{day} 01:30:00" for day in (1, 2, 3))]
    site = load(counting(stamps), time_zone="Europe/Berlin")
    assert (site.start, column(site)) == (datetime(2027, 10, 31, 0, 30, tzinfo=UTC), [0, 1, 2, 3])


@pytest.mark.parametrize("step", [timedelta(minutes=10), timedelta(hours=1), timedelta(days=1)])
@pytest.mark.parametrize("clock", ["%H%M", "%H%M%S"])
def test_a_time_of_day_as_a_number_gets_its_leading_zeros_back(load, clock, step):
    times = [START.replace(hour=2) + n * step for n in range(150)]
    text = counting((f"{time:%Y;%-j};{int(time.strftime(clock))}" for time in times), "Year;Day;Clock")
    site = load(text, time_column=[1, 2, 3], time_format=f"%Y %j {clock}")
    assert [*map(site.time_of, range(site.rounds))] == times and column(site) == list(range(150))


@pytest.mark.parametrize(("stamp", "form"), [("2027112", "%Y%m%d"), ("20270317200", "%Y%m%d%H%M")])
def test_a_date_in_digits_that_lacks_one_is_refused(load, stamp, form):
    with pytest.raises(UserError, match="lacks a digit"):
        load(counting([stamp]), time_format=form)


@pytest.mark.parametrize("zone", ["Europe/Berlin", "Europe/London", "America/Chicago", "Asia/Shanghai"])
@pytest.mark.parametrize("day", ["03-13", "03-27", "10-30", "11-06"])
@pytest.mark.parametrize(
    ("form", "stated"),
    [("%Y-%m-%d %H:%M:%S %Z", False), ("%d %b %Y %I:%M %p (%Z)", False), ("%a %b %d %H:%M:%S %Z %Y", True)],
)
def test_a_zones_letters_mean_what_they_do_in_the_sites_zone_in_any_order_of_rows(
    load, zone, day, form, stated
):
    first, hours = datetime.fromisoformat(f"2027-{day}T18:00Z"), np.random.default_rng(0).permutation(20)
    text = counting(
        (first + timedelta(hours=int(n))).astimezone(ZoneInfo(zone)).strftime(form) for n in hours
    )
    settings = {"time_format": form} if stated else {}
    site = load(text, time_zone=zone, **settings)
    assert (site.start, column(site)) == (first, np.argsort(hours).tolist())


@pytest.mark.parametrize("settings", [{}, {"time_zone": "Europe/Athens"}])
def test_letters_that_the_sites_zone_lacks_are_refused(load, settings):
    with pytest.raises(UserError, match=r"row 2: .* is in CET, which .*; set time_zone"):
        load(counting(["2027-03-02 08:00:00 CET"]), **settings)


@pytest.mark.parametrize(
    ("stamps", "settings", "zones"),
    [
        (["2027-03-28T01:59:30+01:00", "2027-03-28T03:00+02:00"], {}, [(0, "+01:00"), (1, "+02:00")]),
        (["2027-03-02 08:00 CET"], {"time_zone": "Europe/Berlin"}, [(0, "+01:00")]),
        (["2027-03-02 08:00"], {"time_zone": "Europe/Berlin"}, [(0, "Europe/Berlin")]),
        (["2027-03-02 08:00"], {}, [(0, "")]),
        ([1803974400], {}, [(0, "+00:00")]),
        ([0, 30], {"start_time": START}, []),
    ],
)
def test_a_recording_says_what_gave_each_record_its_zone(load, stamps, settings, zones):
    site = load(counting(stamps), **settings)
    assert site.recording.contents(site.reads_by).zones == zones


def test_parquet_times_may_have_an_offset_of_half_an_hour(site_with):
    file = Path(__file__).with_name(
        "half-hour-offset.parquet"
    )  # from 13:30 at +05:30, which Polars cannot write
    site = site_with(readings_csv=None, readings_parquet=file.read_bytes())
    assert (site.start, column(site)) == (START.replace(day=17), [1, 2, 3])
