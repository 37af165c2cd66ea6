"""Loggers' exports are read rightly, or refused with the setting that settles them."""

import re
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest
from numpy import nan
from numpy.testing import assert_array_equal

from oddspan.errors import UserError

START = datetime(2027, 3, 16, 8, tzinfo=UTC)
CATMAN = """\
CATMAN EXPORT

16.03.2027
Zeit  1 - Standardmessrate\t007 CH=2\tV4 CH=3
s\tmg\tmg
16.03.2027-08:10\t16.03.2027-08:10\t16.03.2027-08:10
T0 =16.03.2027 08:00:00\tT0 =16.03.2027 08:00:00\tT0 =16.03.2027 08:00:00

0\t1,0\t4,0
30\t2,0\t5,0
60\t3,0\t6,0
"""
LVM = """\
LabVIEW Measurement\t
Date\t2027/03/16\t2027/03/16
Delta_X\t60.0\t60.0
***End_of_Header***
X_Value\t007\tV4\tComment
\t1.00\t4.00\tstart
\t2.00\t5.0
\t3.00\t6.00
"""


def records(head, *stamps):
    return f"{head},007,V4\n" + "".join(f"{stamp},{n + 1},{n + 4}\n" for n, stamp in enumerate(stamps))


def minute(head, date="2027-03-16 ", after=""):
    return records(head, *(f"{date}{time}{after}" for time in ("08:00:00", "08:00:30", "08:01:00")))


def table(site):
    readings = site.readings([site.number("007"), site.number("V4")])
    return np.array([readings(number) / 1000 for number in range(site.rounds)])


SETTLED = {
    "a heading in another language, and a row of dates": (
        CATMAN,
        "set time_column",
        {"time_column": 1, "first_row": 9, "start_time": "2027-03-16 08:00:00"},
        (START, 30),
    ),
    "a row of dates": (CATMAN.replace("Zeit", "Time"), "first_row", {"first_row": 9}, (None, 30)),
    "no times": (
        LVM,
        'set time_column = "none"',
        {
            "time_column": "none",
            "interval_seconds": 60,
            "start_time": datetime(2027, 3, 16, 9),
            "time_zone": "+1",
        },
        (START, 60),
    ),
    "a title for a header, and MATLAB's days": (
        "'S1',2027-03-16-00:00:00',\n740422.0000,1,4\n740422.0208,2,5\n740422.0417,3,6\n",
        "set header_row and headings",
        {"header_row": 1, "headings": {"1": "time", "2": "007", "3": "V4"}, "time_format": "matlab"},
        (START.replace(hour=0), 1800),
    ),
    "a spreadsheet's days": (
        records("time (d)", "46462.375000", "46462.375347", "46462.375694"),
        "set time_format",
        {"time_format": "excel", "time_zone": "Europe/Berlin"},
        (START, 30),
    ),
    "LabVIEW's seconds": (
        records("time", 3888028800, 3888028830, 3888028860),
        "set time_format",
        {"time_format": "s", "start_time": "1904-01-01T00:00Z"},
        (START, 30),
    ),
    "a date in digits": (
        records("time", 2027031608, 2027031609, 2027031610),
        "set time_format",
        {"time_format": "%Y%m%d%H"},
        (START, 3600),
    ),
    "minutes without a unit": (
        records("time", 0, 0.5, 1),
        "set time_format",
        {"time_format": "min"},
        (None, 30),
    ),
    "m for minutes": (
        records("time (m)", 0, 30, 60),
        "set time_format",
        {"time_format": "min"},
        (None, 1800),
    ),
    "one heading twice": (
        minute("time").replace("V4", "007"),
        "set headings",
        {"headings": {"3": "V4"}},
        (START, 30),
    ),
    "a column of milliseconds": (
        records("Date,Time,ms", *(f"2027/03/16,08:00:00,{ms}" for ms in (0, 50, 100))),
        "set time_column",
        {"time_column": ["Date", "Time", "ms"], "interval_seconds": 0.05},
        (START, 0.05),
    ),
    "other words for PM": (
        minute("Date,Time", "16.03.2027,", " odp."),
        "am_pm",
        {"am_pm": ["dop.", "odp."]},
        (START.replace(hour=20), 30),
    ),
    "a column of times for each group": (
        "time,007,Time 2,V4\n0,1,0,4\n30,2,30,5\n60,3,60,6\n",
        "column 3: 'Time 2' may hold other times",
        {"headings": {"3": ""}},
        (None, 30),
    ),
}


@pytest.mark.parametrize("name", SETTLED)
def test_an_unclear_export_is_refused_with_the_setting_that_reads_it(load, name):
    text, advice, settings, times = SETTLED[name]
    with pytest.raises(UserError, match=re.escape(advice)):
        load(text)
    site = load(text, **settings)
    assert_array_equal(table(site), [[1, 4], [2, 5], [3, 6]])
    assert (site.start, site.interval_s) == times


@pytest.mark.parametrize(
    ("heading", "hour"),
    [
        ("Time (GMT + 2)", 6),
        ("Time (UTC−05:00)", 13),
        ("Time (+02:00)", 6),
        ("Time UTC+1 (yyyy-mm-dd hh:mm:ss)", 7),
        ("UTC time", 8),
    ],
)
def test_a_zone_in_a_heading_is_read_whole(load, heading, hour):
    assert load(minute(heading)).start == START.replace(hour=hour)


@pytest.mark.parametrize("settings", [{}, {"time_zone": "Europe/Athens"}], ids=["alone", "beside a setting"])
@pytest.mark.parametrize(
    ("heading", "hours"), [("Time (Asia/Tokyo)", 9), ("Date/Time (America/Lima)", -5), ("utcTime", 0)]
)
def test_a_heading_s_zone_counts_though_it_is_a_place_or_part_of_a_word(load, heading, hours, settings):
    assert load(minute(heading), **settings).start == START - timedelta(hours=hours)


@pytest.mark.parametrize(
    ("heading", "zone", "hours"),
    [
        *[("UTC+5.5", "Asia/Kolkata", 5.5), ("UTC+5.30", "+05:30", 5.5), ("UTC/GMT +2", "+02:00", 2)],
        *[
            ("Etc/GMT+2", "-02:00", -2),
            ("(UTC+01:00) Berlin", "Europe/Berlin", 1),
            ("UTC plus 2", "+02:00", 2),
        ],
        *[("local not UTC", "+03:00", 3), ("+2", "Europe/Athens", 2), ("ET", "America/New_York", -4)],
        *[("EST", "-05:00", -5), ("CST", "Asia/Shanghai", 8), ("BST/GMT", "Europe/London", 0)],
        *[("CET", "Europe/Berlin", 1), ("BRT", "America/Sao_Paulo", -3)],
    ],
)
def test_a_zone_that_could_mean_two_things_needs_the_setting(load, heading, zone, hours):
    with pytest.raises(UserError, match="may mean several zones; set time_zone"):
        load(minute(f"Time ({heading})"))
    assert load(minute(f"Time ({heading})"), time_zone=zone).start == START - timedelta(hours=hours)


@pytest.mark.parametrize("heading", ["EST", "UTC-3.5", "ET", "CST", "UTC/GMT +7", "BST/GMT"])
@pytest.mark.parametrize("zone", ["Europe/Athens", "+03:00", "UTC"])
def test_a_heading_does_not_give_way_to_a_time_zone_that_it_cannot_mean(load, heading, zone):
    with pytest.raises(UserError, match="cannot mean the time_zone"):
        load(minute(f"time ({heading})"), time_zone=zone)
    assert load(minute(f"time ({heading})"), time_zone=zone, headings={"1": "time"}).start


@pytest.mark.parametrize(
    ("text", "settings", "message"),
    [
        (records("time (s)", 0.5, 30.5, 0.7), {}, "row 4: time '0.7' steps back"),
        (records("time (s)", 0, 60, 30), {"start_time": "2027-03-16"}, "row 4: time '30' steps back"),
        *[
            (records(head, 0, 30, 60), {}, "set time_format")
            for head in ("time (10 ms)", "time (1/10 s)", "time (days since 2027-01-01)", "time (yr)")
        ],
        ("time,007,V4\n10 ms,mg,mg\n0,1,4\n30,2,5\n", {}, "set time_format"),
        (records("time", 800, 830, 900, 930, 1030), {}, "set time_format"),
        ("Time 1,007,Time 2,V4\n0,1,0,4\n", {}, "could each be the time; set time_column"),
        ("Zeit 1,007,Zeit 2,V4\n0,1,0,4\n", {"time_column": 1}, "column 3: 'Zeit 2' may hold other"),
        ("Zeit 1,007,Zeit 2,V4\n0,1,0,4\n", {"time_column": 3}, "column 1: 'Zeit 1' may hold other"),
        (
            LVM.replace("\t5.0\n", "\t5.0\nPaused\n"),
            {"time_column": "none"},
            "row 9: the row above is no whole",
        ),
        ("time,sensor,value\n,007,1\n", {"time_column": "none"}, "time_column cannot be 'none'"),
        (minute("time"), {"time_column": "Zeit"}, "time_column 'Zeit' must be one column"),
        (minute("time"), {"headings": {"9": "V4"}}, "has 3 columns, and headings names column 9"),
        (minute("time"), {"headings": {"V4": "007"}}, "headings must go by column"),
        (minute("time"), {"header_row": 9}, "row 9: this is the header_row, and it is empty"),
        (minute("time"), {"start_time": "2027-03-16"}, "has its own date"),
        (minute("time"), {"time_format": "%d.%m.%Y %H:%M:%S"}, "does not fit time_format"),
        (minute("time"), {"time_format": "%Y-%m-%d %I:%M:%S"}, "time_format is '%Y-%m-%d %I:%M:%S'"),
        (minute("time"), {"time_format": "%H:%M:%S"}, "time_format is '%H:%M:%S'"),
        (minute("time"), {"encoding": "hex"}, "encoding is 'hex'"),
        (minute("time"), {"missing": ["-9999"]}, "numbers without quotes"),
    ],
)
def test_what_would_put_a_value_at_the_wrong_time_is_refused(load, text, settings, message):
    with pytest.raises(UserError, match=re.escape(message)):
        load(text, **settings)


@pytest.mark.parametrize("place", range(4))
@pytest.mark.parametrize("kept", [1, 2, 4])
def test_a_record_that_was_cut_is_left_out_with_its_row(load, place, kept):
    rows = [f"{number},600.5,601.5" for number in range(4)]
    rows[place] = rows[place][: 2 + kept]
    site = load("round,007,V4\n" + "\n".join(rows) + "\n")
    wanted = np.array([[600.5, 601.5]] * 4)
    wanted[place] = nan
    assert_array_equal(table(site), wanted[: 4 - (place == 3)])
    assert f"left out as unfinished: row {place + 2}" in site.notes


def test_rows_that_merely_lack_their_empty_cells_are_read(load):
    site = load("round,007,V4,note\n0,1.5,2.5,start\n1,1.5,2\n2,1.5\n3,1.5,2.5\n", uneven_rows="whole")
    assert_array_equal(table(site), [[1.5, 2.5], [1.5, 2], [1.5, nan], [1.5, 2.5]])


@pytest.mark.parametrize("remark", ["(Settings were changed)", "Restarted at 08:00,,,"])
def test_a_remark_between_records_is_left_out_with_its_row(load, remark):
    site = load(minute("No,Time", "7,2027-03-16 ").replace(",5\n", f",5\n{remark}\n"))
    assert_array_equal(table(site), [[1, 4], [2, 5], [3, 6]])
    assert "left out as a remark: row 4" in site.notes


def test_a_marker_of_no_value_is_never_taken_for_a_reading_unasked(load):
    text = "round,007,V4\n0,1,4\n1,2,-9999.0\n2,ERR,6\n"
    with pytest.raises(UserError, match=r"row 4: 007 'ERR' is not a number; .* set missing"):
        load(text)
    assert_array_equal(table(load(text, missing=[-9999, "err"])), [[1, 4], [2, nan], [nan, 6]])
    text = text.replace("ERR", "3")
    with pytest.raises(UserError, match=r"row 3: -9999 may mark no value; set missing"):
        load(text)
    assert table(load(text, missing=[]))[1, 1] == -9999
    with pytest.raises(UserError, match="row 3: 9999 may mark no value"):
        load(text.replace("-", ""))


def test_a_markers_number_among_others_like_it_is_a_reading(load):
    site = load("round,007,V4\n0,-1010,-990\n1,-999,-995\n")
    assert table(site)[1, 0] == -999 and "mark" not in site.notes
