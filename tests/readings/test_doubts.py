"""What may have been misread is refused, and what is only unusual is read whole."""

import re
from contextlib import nullcontext
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest

from oddspan.downloads.toa5 import import_toa5
from oddspan.errors import UserError
from oddspan.site.history import History
from oddspan.site.load import load_site

START = datetime(2027, 7, 16, 8, tzinfo=UTC)
NAMES = ("H1", "Süd 2", "007", "V4")


def values(site, sensor="007"):
    read = site.values([site.number(sensor)])
    return [read(number)[0] for number in range(site.rounds)]


def at_minutes(minutes):
    return "time,007\n" + "".join(f"{START + timedelta(minutes=n)},{n}\n" for n in minutes)


def roster(zeros, mark=";", xs=(1, 2, 3, 4)):
    rows = [(name, "strain", x, 0, 0, zero) for name, x, zero in zip(NAMES, xs, zeros, strict=True)]
    return "\n".join(mark.join(map(str, row)) for row in [("sensor", "channel", *"xyz", "zero"), *rows])


@pytest.mark.parametrize("unit", ["zeroed March 2026", "Deck 12", "zeroed at 08:50", "20260301 survey"])
def test_a_rosters_row_of_units_may_name_a_date(site_with, clean, unit):
    site = site_with(sensors_csv=clean["sensors.csv"].replace("\n", f"\n,,m,m,m,{unit}\n", 1))
    site.check()
    assert tuple(site.names[: site.sensors]) == NAMES


def test_a_row_of_units_that_changes_no_figure_is_no_cause_for_doubt(site_with):
    site = site_with(
        links_csv="a,b,loss\n,,%\nH1,G,5%\nV4,G,0\n",
        gateways_csv="gateway,x,y,z\n,in metres,(m),height in m\nG,1,2,3\n",
        sensors_csv=roster([5, "-", "n/a", ""]),
    )
    site.check()
    assert sorted(site.links([site.number("G")]).loss) == [0, 0.05] and site.zero.tolist() == [5, 0, 0, 0]


@pytest.mark.parametrize(
    "head",
    [
        "round,007 ({}),V4 ({})\n,Avg,Avg",
        "round,007,V4\n,Avg,Avg\n,{},{}",
        "round,007,V4\n,{},{}\n,Avg,Avg",
        "round,007,V4 ({})\n,,{}",
    ],
)
def test_no_other_row_of_the_head_hides_a_unit(load, site_with, head):
    text = head + "\n0,1,2\n1,1,2\n2,1,2\n"
    assert "unit" not in load(text.format("µm/m", "microstrain")).notes
    with pytest.raises(UserError, match="compares different units"):
        load(text.format("µm/m", "mm/m"))
    with pytest.raises(UserError, match="is in F, and no unit is converted"):
        site_with(temperatures_csv=text.format("F", "F")).check()


DOUBTFUL = [
    ({"sensors_csv": roster([998, "1,002", 0, 0])}, "'1,002' the comma may mark thousands"),
    ({"sensors_csv": roster([998, "1.002", 0, 0], "\t")}, "'1.002' the point may mark"),
    ({"sensors_csv": roster([0] * 4, xs=[998, "1,002", 3, 4])}, "the comma may mark thousands"),
    ({"sensors_csv": roster([612] * 4, xs=["12,500"] * 4)}, "'12,500' the comma may mark thousands"),
    ({"sensors_csv": roster(["1,250"] * 4)}, "'1,250' the comma may mark thousands"),
    ({"links_csv": "V4,G,0\na,b,loss\nH1,G,0\n"}, "row 1: this could be a record"),
    ({"gateways_csv": "gateway,x,y,z,\nG,1200,5,0,60,\n"}, "row 2: '60' lies after the last heading"),
    ({"links_csv": "a,b,loss,\nH1,G,0,05\n"}, "row 2: '05' lies after the last heading"),
    ({"gateways_csv": "note,gateway,x,y,z\n,F,−1,−2,−3\n,G,1,2,3\n"}, "row 2: this could be a record"),
    ({"events_csv": "round,second,action,a,b,value,\n0,2,link_loss,,,0,25\n"}, "'25' lies after the last"),
    ({"sensors_csv": roster([5, "#N/A", 0, 0])}, "row 3: zero is '#N/A'"),
    ({"sensors_csv": roster([0, 0, "NaN", 0]).replace("zero", "per_kelvin")}, "row 4: per_kelvin is 'NaN'"),
    ({"sensors_csv": roster([0] * 4).replace("\n", "\n;;ft;ft;ft;\n", 1)}, "row 2: x is in 'ft'"),
    ({"gateways_csv": "gateway,x,y,z\n,east,north,up\n,m,m,[mm]\nG,1,2,3\n"}, "row 3: z is in "),
    ({"links_csv": "a,b,loss\n,,%\nH1,G,0.5\n"}, "row 2: loss is in '%'"),
    ({"events_csv": "round,second,action,a\n,ms,,\n0,20,sensor_off,H1\n"}, "row 2: second is in 'ms'"),
    (
        {
            "site_toml": '[channels.strain]\nunit = "microstrain"\nresolution = 1\nk = 1\ntop = 1',
            "sensors_csv": roster([0.6] * 4).replace("\n", "\n;;m;m;m;mm/m\n", 1),
        },
        "row 2: zero is in 'mm/m'",
    ),
]


@pytest.mark.parametrize(("files", "cause"), DOUBTFUL)
def test_a_doubtful_table_is_refused_unless_a_log_has_it_already(site_with, files, cause):
    site = site_with(**files)
    with pytest.raises(UserError, match=cause):
        site.check()
    assert cause in "\n".join(load_site(site.folder, lenient=True).check())


def test_a_doubtful_table_makes_no_revision(site_with):
    with pytest.raises(UserError, match="may mark thousands"):
        History.begin(site_with()).draft(site_with(sensors_csv=roster([998, "1,002", 0, 0])).files)


@pytest.mark.parametrize(("separator", "mark"), ["\t.", "|.", ";,"])
def test_thousands_are_doubted_however_far_apart_the_two_cells_are(load, separator, mark):
    text = ("round;007\n" + "".join(f"{n};998\n" for n in range(9)) + f"9;1{mark}002\n").replace(
        ";", separator
    )
    with pytest.raises(UserError, match="may mark thousands; set decimal_mark"):
        load(text)
    assert values(load(text, decimal_mark=",.".replace(mark, "")))[-2:] == [998, 1002]


def test_between_commas_a_point_is_doubted_only_beside_hundreds_of_its_own_channel(load):
    with pytest.raises(UserError, match="the point may mark thousands"):
        load("round,007,V4\n0,998,1.002\n")
    assert values(load("round,H1,007\n0,998,1.002\n")) == [1.002]


def test_between_commas_three_decimals_on_both_sides_of_a_hundred_are_no_thousands(load):
    assert values(load("round,007,V4\n0,99.125,100.250\n1,98.500,101.000\n")) == [99.125, 98.5]


def test_an_import_refuses_a_comma_that_may_mark_thousands(tmp_path):
    rows = [f"2027-03-02 08:0{n}:00;{n};{cell}" for n, cell in enumerate(["998", "1,002", "999"])]
    (tmp_path / "a.dat").write_text(
        "\n".join(["TOA5;Pier;CR6;1", "TIMESTAMP;RECORD;S1", "TS;RN;µε", *rows, ""])
    )
    with pytest.raises(UserError, match="may mark thousands"):
        import_toa5(tmp_path / "site", [tmp_path / "a.dat"])
    import_toa5(tmp_path / "site", [tmp_path / "a.dat"], decimal_mark=".")
    assert values(load_site(tmp_path / "site"), "S1") == [998, 1002, 999]


@pytest.mark.parametrize("rows", ["0,1,2,\n1,1,5,2,\n", "0,1,2\n1,1,5,2\n"])
def test_a_separator_at_the_end_of_the_header_lets_no_row_shift(load, rows):
    with pytest.raises(UserError, match="row 3: "):
        load("round,007,V4,\n" + rows)
    with pytest.raises(UserError, match="row 3: '2' lies after the last heading"):
        load("round,007,V4,\n" + rows, uneven_rows="whole")


def test_what_lies_after_the_last_heading_can_be_passed_over(load):
    assert "text without a heading: row 3" in load("round,007,\n0,1,\n1,2,swapped\n").notes
    assert values(load("round,007,\n0,1,\n1,2,7\n", headings={"3": ""})) == [1, 2]


@pytest.mark.parametrize("listed", ["ERR", -999])
def test_one_listed_marker_lets_no_other_through(load, listed):
    text = f"round,007,V4\n0,600,{listed}\n1,-9999,602\n"
    with pytest.raises(UserError, match=re.escape(f"{listed!r}, -9999]".replace("'", '"'))):
        load(text, missing=[listed])
    assert np.isnan(values(load(text, missing=[listed, -9999]))[1])


def test_a_marker_and_a_reading_with_a_markers_number_can_share_a_file(load):
    with pytest.raises(UserError, match=r"missing = \[-999, -9999\].*not_missing = \[-999\]"):
        load("round,007,V4\n0,600,-999\n1,-9999,602\n")
    assert values(load("round,007\n0,600\n1,-9999\n", missing=["ERR"], not_missing=[-9999])) == [600, -9999]


@pytest.mark.parametrize("first", [0, 10, 11, 12, 28])
def test_a_run_of_short_rows_is_no_cut(load, first):
    text = "round,007,V4\n" + "".join(f"{n},604.2,601.5\n" if n < first else f"{n},40.2\n" for n in range(30))
    with (
        pytest.raises(UserError, match=f'row {first + 2}: .*uneven_rows = "whole"')
        if first
        else nullcontext()
    ):
        load(text.replace("40.2", "60"))
    assert values(load(text)) == [604.2] * first + [40.2] * (30 - first)


@pytest.mark.parametrize("fast", [5, 40, 200])
def test_the_interval_goes_by_all_of_many_unlike_sensors(site_with, fast):
    rows = [(hour * 3600 + n / 4, n) for hour in range(12) for n in range(1000)]
    rows += [(step * 600 + n / 8, 1000 + n) for step in range(67) for n in range(fast)]
    site = site_with(
        sensors_csv="sensor,channel,x,y,z\n" + "".join(f"S{n},strain,0,0,0\n" for n in range(1000 + fast)),
        readings_csv="time,sensor,value\n"
        + "".join(f"{START + timedelta(seconds=s)},S{n},1\n" for s, n in rows),
    )
    with pytest.raises(UserError, match="interval_seconds = 3600") if fast > 100 else nullcontext():
        assert site.interval_s == 3600


def test_a_short_fast_spell_leaves_the_rounds_as_they_were(load):
    site = load(at_minutes(sorted({*range(0, 168 * 60, 60), *range(3600, 3720, 3)})))
    assert (site.interval_s, site.rounds) == (3600, 168)


def test_a_stated_marker_says_nothing_of_thousands(load):
    assert values(load("round,007\n0,20.013\n1,-999\n", missing=[-999]))[0] == 20.013


@pytest.mark.parametrize("fast", [50, 200])
def test_a_logger_that_is_switched_to_a_faster_rate_loses_no_record(load, fast):
    minutes = [*range(0, 3600, 60), *range(3600, 3600 + 10 * fast, 10)]
    with pytest.raises(UserError, match="set interval_seconds"):
        load(at_minutes(minutes))
    site = load(at_minutes(minutes), interval_seconds=600)
    assert (site.start, site.interval_s) == (START, 600)
    assert [each for each in values(site) if not np.isnan(each)] == minutes


@pytest.mark.parametrize("late", [0, 1])
def test_a_burst_neither_sets_the_interval_nor_moves_the_rounds(load, late):
    hours = [60 * n + late * (n % 3) / 10 for n in range(60)]
    site = load(at_minutes(sorted([*hours, *range(3541, 3566)])))
    assert (site.start, values(site)) == (START, hours)


@pytest.mark.parametrize("heading", ["Time (BST/GMT)", "Time (bst or gmt)", "Time BST (GMT+0)"])
def test_a_heading_that_names_two_zones_settles_neither(load, heading):
    text = f"{heading},007\n2027-07-16 09:00:00,1\n"
    assert load(text, time_zone="Europe/London").start == START
    with pytest.raises(UserError, match="may mean several zones"):
        load(text)


def test_a_time_zone_that_the_heading_overrules_is_noted(load):
    text = "Time (GMT),007\n2027-07-16 08:00:00,1\n"
    assert "not used, as the heading names UTC" in load(text, time_zone="Europe/London").notes
    assert "not used" not in load(text, time_zone="UTC").notes


def test_a_quote_that_runs_from_a_title_into_the_header_is_refused_with_its_row(site_with):
    with pytest.raises(UserError, match="row 1: no column 'x'"):
        site_with(gateways_csv='gateway,"survey\n2026\n"note,x,y,z\nG,1,2,3\n')


@pytest.mark.parametrize(("separator", "cell"), [("\t", "101.125"), (";", "101,125")])
def test_millimetres_beside_whole_metres_are_read_once_one_has_the_advised_zero(site_with, separator, cell):
    with pytest.raises(UserError, match="add a 0 to this cell"):
        site_with(sensors_csv=roster([0] * 4, separator, xs=[100, cell, cell, 103])).check()
    site = site_with(sensors_csv=roster([0] * 4, separator, xs=[100, cell + "0", cell, 103]))
    site.check()
    assert site.positions([0, 1])[:, 0].tolist() == [100, 101.125]


def test_a_filled_column_without_a_heading_is_noted_wherever_it_stands(load, site_with):
    text, note = "Date,Time,,007\n2027-03-03,08:00:00,PM,1\n", "not read: text without a heading: row 2"
    assert note in load(text).notes and note not in load(text, headings={"3": ""}).notes
    assert note in "\n".join(site_with(gateways_csv="gateway,,x,y,z\nG,5,1,2,3\n").check())


@pytest.mark.parametrize(("date", "other"), [("2027-03-27", "2027-03-29"), ("2027-03-03", "2027-03-02")])
def test_two_dates_are_refused_though_they_share_their_numbers(load, date, other):
    with pytest.raises(UserError, match="row 2"):
        load(f"Date,Time,007\n{date},{other} 08:00:00,1\n")


def test_a_place_s_letter_beside_a_unit_is_no_second_unit(load):
    assert "unit" not in load("round,007,V4\n,µm/m,µm/m\n,N,M\n0,1,2\n1,1,2\n2,1,2\n").notes
