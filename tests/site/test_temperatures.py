"""A sensor measures its value less `zero + per_kelvin * temperature`, by its site's temperatures file."""

import numpy as np
import polars as pl
import pytest

from harness.sites import edit_site, with_cells
from oddspan.errors import UserError
from oddspan.site.history import History
from oddspan.site.load import load_site

SENSORS = """\
sensor,channel,x,y,z,zero,per_kelvin
H1,strain,0,0,0,500,3
Süd 2,strain,1,0,0,600,-0.5
007,vibration,2,0,0,,
V4,vibration,3,0,0,,
"""
READINGS = "round,H1,Süd 2,007,V4\n0,560,590,1,2\n1,563.4,590,1,2\n2,560,590,1,2\n"
TEMPERATURES = "round,H1,Süd 2\n0,20,20\n1,21,-4\n2,,20.2\n"
STEPS = [[0, 0, 1000, 2000], [4, -120, 1000, 2000], [np.nan, 1, 1000, 2000]]
TIMES = "2027-03-02T08:50:00Z", "2027-03-02T08:50:30Z", "2027-03-02T08:51:00Z"
LONG = "0,H1,20\n0,Süd 2,20\n1,H1,21\n1,Süd 2,-4\n2,Süd 2,20.2\n"


def timed(table, times=TIMES):
    head, *rows = table.splitlines()
    return "\n".join([head.replace("round", "time"), *(times[int(row[0])] + row[1:] for row in rows), ""])


@pytest.fixture
def warm(site_with, clean):
    def load(temperatures=TEMPERATURES, readings=READINGS, toml="", **files):
        files = {"sensors_csv": SENSORS, "temperatures_csv": temperatures, "events_csv": None} | files
        site = site_with(readings_csv=readings, site_toml=clean["site.toml"] + toml, **files)
        site.notes = "\n".join(site.check())
        return site

    return load


def steps(site):
    return list(map(site.readings(np.arange(site.sensors)), range(site.rounds)))


def test_a_sensor_subtracts_its_baseline_and_without_a_temperature_has_no_reading(warm):
    site = warm()
    np.testing.assert_equal(steps(site), STEPS)
    assert (
        "1 readings have no temperature in their round, and so are no reading; sensors: 1 (H1)" in site.notes
    )
    assert site.values_are == ["compensated", "raw"]


@pytest.mark.parametrize(
    "text",
    [
        "round,sensor,value\n" + LONG,
        "round,sensor,Temperature (°C)\n" + LONG,
        "round,sensor,value,temp\n" + LONG.replace("H1,", "H1,77,").replace(" 2,", " 2,77,"),
        "Logger 4\n\nround;H1 [°C];Süd 2 [°C];Air\n0;20;20;9\n1;21;-4;9\n2;;20,2;9\n".replace(
            ";Air", ";Note"
        ),
        TEMPERATURES.replace("2,,", "2,-127,"),
        TEMPERATURES.replace("2,,", "2,-9999,") + "3,20,20\n",
        timed(TEMPERATURES),
    ],
)
def test_temperatures_come_in_any_shape_that_readings_may_have(warm, text):
    np.testing.assert_equal(steps(warm(text)), STEPS)


def test_temperatures_may_be_parquet(warm):
    table = pl.read_csv(TEMPERATURES.encode())
    np.testing.assert_equal(steps(warm(None, temperatures_parquet=table)), STEPS)


def test_temperatures_are_matched_by_time_whenever_their_logger_began(warm):
    later = [time.replace("T08", "T10").replace("0Z", "2+02:00") for time in TIMES]
    earlier = timed(TEMPERATURES, later).replace("2\n", "2\n2027-03-02T08:49:30Z,5,5\n", 1)
    np.testing.assert_equal(steps(warm(earlier, timed(READINGS))), STEPS)


TOA5 = """\
"TOA5","Pier","CR6","1234","CR6.Std.12","CPU:pier.CR6","1","Half"
"TIMESTAMP","RECORD","H1","Therm(1)","Therm(2)"
"TS","RN","microstrain","Deg C","Deg C"
"","","Smp","Smp","Smp"
"2027-03-02 08:50:00",0,60,20,20
"2027-03-02 08:50:30",1,63.4,21,-4
"2027-03-02 08:51:00",2,60,"NAN",20.2
"""


def test_a_loggers_own_file_gives_temperatures_and_its_strains_are_not_taken_for_them(warm):
    readings, toml = timed(READINGS).replace("Z", ""), "[readings.temperatures]\nheadings = "
    site = warm(TOA5, readings, toml + '{3 = "", 4 = "H1", 5 = "Süd 2"}')
    np.testing.assert_equal(steps(site), STEPS)
    with pytest.raises(UserError, match="is in microstrain"):
        warm(TOA5, readings)


def test_a_file_from_another_logger_has_its_own_settings_and_inherits_the_rest(warm):
    local = [time.replace("T08", " 09").removesuffix("Z") for time in TIMES]
    readings, temperatures = timed(READINGS, local), timed(TEMPERATURES, local)
    toml = """[readings]\ntime_zone = "Europe/Berlin"\nheadings = {2 = "H1"}
    [readings.temperatures]\nheadings = {3 = "Süd 2"}\n"""
    site = warm(temperatures.replace("Süd 2", "Probe B"), readings.replace("H1", "CH 1"), toml)
    np.testing.assert_equal(steps(site), STEPS)


@pytest.mark.parametrize(
    ("temperatures", "readings", "words"),
    [
        (None, READINGS, "gives per_kelvin, so the site needs temperatures.csv"),
        (TEMPERATURES.replace("H1", "H1 (°F)"), READINGS, "is in °F"),
        ("round,sensor,temperature_K\n" + LONG, READINGS, "is in K"),
        ("round,sensor,value,unit\n" + LONG.replace("\n", ",degF\n"), READINGS, "is in degF"),
        (TEMPERATURES.replace("H1", "H11"), READINGS, r"'H11' is not in .*\[readings.temperatures\]"),
        (TEMPERATURES.replace("21", "warm"), READINGS, "temperatures.csv, row 3"),
        (timed(TEMPERATURES).replace("Z", ""), timed(READINGS), "name no zone"),
        (timed(TEMPERATURES).replace("-03-", "-04-"), timed(READINGS), "outside the rounds of the readings"),
        (TEMPERATURES + "3,20,20\n", timed(READINGS), "only one of them has times"),
    ],
)
def test_temperatures_that_would_give_wrong_values_are_refused(warm, temperatures, readings, words):
    with pytest.raises(UserError, match=words):
        warm(temperatures, readings)


@pytest.mark.parametrize("heading", ["Per Kelvin", "per_kelvin (µε/K)"])
def test_a_slope_is_read_however_its_heading_is_typed(warm, heading):
    site = warm(sensors_csv=SENSORS.replace("per_kelvin", heading))
    assert site.per_kelvin([0]) == 3 and "not read" not in site.notes


@pytest.mark.parametrize("heading", ["per kelvn", "Per_K", "slope (µε/°C)"])
def test_a_slope_under_another_heading_is_not_passed_over(warm, heading):
    with pytest.raises(UserError, match="did you mean 'per_kelvin'"):
        warm(sensors_csv=SENSORS.replace("per_kelvin", heading))


def test_a_revision_names_the_new_slopes_and_the_limits_that_change_their_meaning(warm, tmp_path):
    site = warm(sensors_csv=SENSORS.replace(",3\n", ",\n").replace("-0.5", ""))
    edit_site(site.folder, site.folder, toml={"threshold = 1.1": "threshold = 1.1\nhigh = 90"})
    edit_site(site.folder, site.folder / "revisions/1", sensors=with_cells("per_kelvin", H1=3))
    history = History.played(load_site(site.folder))
    assert history.revisions[1].changes == (
        "1 sensor with a new per_kelvin: H1 from 0 to 3",
        "channel strain keeps its limits, which now apply to compensated values, not zeroed ones",
    )
    assert history.site.regauged(np.arange(4)).tolist() == [True, False, False, False]
    assert [each.readings([0])(1).item() for each in history.sites] == [634, 4]


def test_a_revision_cannot_give_a_slope_to_a_site_without_temperatures(site_with):
    site = site_with()
    edit_site(site.folder, site.folder / "revisions/1", sensors=with_cells("per_kelvin", H1=3))
    with pytest.raises(UserError, match="needs temperatures"):
        History.played(load_site(site.folder))
