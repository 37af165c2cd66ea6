"""No record is taken for a title, a header, units or part of a note."""

import re
from datetime import UTC, datetime, timedelta

import pytest
from numpy import nan
from numpy.testing import assert_array_equal

from oddspan.downloads.toa5 import import_toa5
from oddspan.errors import UserError

START = datetime(2027, 3, 16, 8, tzinfo=UTC)
TIMELESS = {"time_column": "none", "interval_seconds": 3600, "start_time": START}


def at(hour):
    return START + timedelta(hours=hour)


def column(site, sensor="007"):
    readings = site.readings([site.number(sensor)])
    return [readings(number)[0] / 1000 for number in range(site.rounds)]


@pytest.mark.parametrize("title", ["", "Export,,\nDate,2027-03-16,\n"])
@pytest.mark.parametrize(
    ("head", "settings"),
    [
        ("timestamp,sensor_id,value", {"headings": {"1": "time", "2": "sensor", "3": "value"}}),
        ("timestamp,sensor_id,value", {"headings": {"2": "sensor"}}),
        ("Zeit,Messstelle,Wert", {"time_column": 1, "headings": {"2": "sensor", "3": "value"}}),
        ("created_at,sensor,value", {"time_column": "created_at"}),
    ],
)
def test_a_long_file_with_its_own_headings_is_read_whole(load, title, head, settings):
    site = load(f"{title}{head}\n" + "".join(f"{at(n)},007,{n}\n" for n in range(70)), **settings)
    assert (site.start, column(site)) == (START, list(range(70)))


@pytest.mark.parametrize("clock", ["Zeit", 1])
def test_joined_downloads_keep_their_first_days(load, clock):
    text = "".join("Zeit;007;V4\n" * (n % 4 == 0) + f"{at(n)};{n};1\n" for n in range(12))
    assert column(load(text, time_column=clock)) == list(range(12))


@pytest.mark.parametrize("stated", [{}, {"header_row": 1}, {"header_row": 1, "first_row": 1}])
def test_a_file_without_a_header_keeps_its_first_record(load, stated):
    text = "".join(f"{at(n)};{n},5;1,5\n" for n in range(3))
    site = load(text, headings={"1": "time", "2": "007", "3": "V4"}, **stated)
    assert column(site) == [0.5, 1.5, 2.5]


def test_records_above_the_header_are_refused_or_noted(load):
    text = f"{at(0)},0,1\ntime,007,V4\n{at(1)},1,1\n{at(2)},2,1\n"
    with pytest.raises(UserError, match="row 1: a record above the header in row 2"):
        load(text)
    assert "above the header or first_row: row 1 and 1 more" in load(text, header_row=2, first_row=4).notes


def test_sensors_that_were_sorted_above_the_header_are_refused(site_with, clean):
    with pytest.raises(UserError, match=r"sensors\.csv, row 1: this could be a record"):
        site_with(sensors_csv="A1,strain,0,0,0,\n" + clean["sensors.csv"]).check()


@pytest.mark.parametrize("empty", ["NaN,NaN", "NA,", "ERR,ERR"])
def test_first_records_without_a_value_still_count_as_time(load, empty):
    site = load(f"007,V4\n{empty}\n{empty}\n2,1\n", missing=["ERR"], **TIMELESS)
    assert site.start == START
    assert_array_equal(column(site), [nan, nan, 2])


@pytest.mark.parametrize("row", [",", "-,-"])
def test_a_row_that_could_be_units_or_an_empty_record_needs_first_row(load, row):
    with pytest.raises(UserError, match="row 2: this could be a record, or units; set first_row"):
        load(f"007,V4\n{row}\n2,1\n", **TIMELESS)
    assert column(load(f"007,V4\n{row}\n2,1\n", first_row=3, **TIMELESS)) == [2]


@pytest.mark.parametrize("value", ["1'231.5", "NaN"])
def test_records_of_rarer_spellings_are_no_units(load, value):
    site = load(
        f"date,007\n1 March 2027,{value}\n2 March 2027,{value}\n3 March 2027,998\n", interval_seconds=86400
    )
    assert (site.start.day, site.rounds) == (1, 3)


def test_a_stray_quote_in_a_note_swallows_no_records(load):
    with pytest.raises(UserError, match="row 2: a quote that opens here takes in the records below it"):
        load('round,007,note\n0,1,"new\n1,2,\n2,3,gauge of 5"\n3,4,\n')
    assert column(load('round,007,note\n0,1,"new,\n1, or 2"\n1,2,\n')) == [1, 2]


def test_headings_may_run_over_two_lines(load):
    head = '"Time\n(UTC+1)","007\n(mg)","V4\n(mg)"\n'
    site = load(f"{head}2027-03-16 09:00:00,1,2\n{head}2027-03-16 09:00:30,3,4\n")
    assert (site.start, column(site)) == (START, [1, 3])
    with pytest.raises(UserError, match=re.escape("row 3: 007\n(mg) 'x'")):
        load(f"{head}2027-03-16 09:00:00,1,2\n2027-03-16 09:00:30,x,4\n")


@pytest.mark.parametrize("name", ["readings.csv", "Readings.CSV", "readings.parquet"])
def test_an_import_never_replaces_a_file_that_it_reads(site_with, name):
    text = '"TOA5","Pier"\n"TIMESTAMP","H1"\n"2027-03-16 08:00:00",1\n'
    folder = site_with().folder
    (folder / "readings.csv").unlink()
    (folder / name).write_text(text)
    with pytest.raises(UserError, match="which it reads"):
        import_toa5(folder, [folder / name], replace=True)
    assert (folder / name).read_text() == text


def test_a_quote_that_the_header_leaves_open_ends_with_its_line(site_with, clean):
    assert site_with(sensors_csv=clean["sensors.csv"].replace("zero", '"zero')).zero[0] == 12.5
