"""Cells that could mean two things. Where a sound file has the same bytes, only a setting can tell."""

import re

import numpy as np
import polars as pl
import pytest

from oddspan.errors import UserError
from oddspan.site.history import History


def second_reading(site):
    return site.readings([site.number("007")])(1)[0] / 1000


@pytest.mark.parametrize("cell", ["10.", "1.5e", "1.5E-"])
def test_a_short_row_that_ends_within_a_number_is_left_out(load, cell):
    site = load(f"round,007,V4\n0,9.5,1\n1,{cell}\n2,9.5,1\n")
    assert np.isnan(second_reading(site)) and "left out as unfinished: row 3" in site.notes


@pytest.mark.parametrize(
    ("text", "key", "meanings"),
    [
        (
            "round;007\n0;1,250\n1;1,234\n",
            "decimal_mark",
            [({"decimal_mark": "."}, 1234), ({"decimal_mark": ","}, 1.234)],
        ),
        (
            "round,007\n0,998\n1,1.002\n",
            "decimal_mark",
            [({"decimal_mark": ","}, 1002), ({"decimal_mark": "."}, 1.002)],
        ),
        *[
            (
                f"round,007,V4\n0,{usual},{twin}\n1,{marker},{twin}\n",
                "missing",
                [({"missing": [marker]}, np.nan), ({"not_missing": [marker]}, marker)],
            )
            for marker, usual, twin in [(9999, 600, 601), (999, 600, 601), (-9999, -9950, -10020)]
            + [(marker, 600, 601) for marker in (32767, -32767, -32768, 65535, -999.25)]
        ],
        (
            "round,007,V4\n0,9.5,1\n1,10.2\n2,9.5,1\n",
            "uneven_rows",
            [({"uneven_rows": "cut"}, np.nan), ({"uneven_rows": "whole"}, 10.2)],
        ),
    ],
)
def test_an_unclear_value_is_refused_until_a_setting_gives_it_either_meaning(load, text, key, meanings):
    with pytest.raises(UserError, match=f"set {key}"):
        load(text)
    for settings, meant in meanings:
        np.testing.assert_equal(second_reading(load(text, **settings)), meant)


def crowd(level, stuck=None):
    """Readings that pass through `level`, and a gauge that is `stuck` from round 100 on."""
    values = np.random.default_rng(0).normal(level, 3, (200, 2)).round(1)
    values[100:, 0] = stuck or values[100:, 0]
    assert level in values[:100]
    return "round,007,V4\n" + "".join(f"{n},{one},{other}\n" for n, (one, other) in enumerate(values))


@pytest.mark.parametrize("marker", [999, -999.9, 9999, -7999])
def test_readings_may_pass_through_a_markers_number_but_not_stick_at_it(load, marker):
    assert load(crowd(marker)).rounds == 200
    with pytest.raises(UserError, match=f"{marker} may mark no value"):
        load(crowd(marker, stuck=marker))


@pytest.mark.parametrize("marker", [999, 9999, -999])
def test_a_markers_number_is_a_reading_between_those_of_its_own_sensor_only(load, marker):
    rows = f"0,{marker - 40},1\n1,{{}}\n2,{marker + 30},1\n"
    assert second_reading(load("round,007,V4\n" + rows.format(f"{marker},1"))) == marker
    with pytest.raises(UserError, match="may mark no value"):
        load("round,007,V4\n" + rows.format(f"{marker - 30},{marker}"))


@pytest.mark.parametrize(
    ("above", "last"), [("102", "99"), ("", ""), ("600.1234567890123", "600.123456789012")]
)
def test_a_last_line_needs_no_end_if_its_column_shows_that_nothing_is_lost(load, above, last):
    assert second_reading(load(f"round,007,V4\n0,1.5,{above}\n1,2.5,{last}")) == 2.5


def test_a_last_line_that_may_be_cut_is_read_once_the_site_calls_its_rows_whole(load):
    text = "round,007,V4\n0,1.5,3.5\n1,2.5,3"
    with pytest.raises(UserError, match='uneven_rows = "whole"'):
        load(text)
    assert second_reading(load(text, uneven_rows="whole")) == 2.5


def test_a_spreadsheet_that_often_drops_its_last_empty_cells_is_read(load):
    rows = (f"{n},{600 + n / 4:g}" + ",601.5" * (n % 3 != 1) + "\n" for n in range(18))
    assert second_reading(load("round,007,V4\n" + "".join(rows))) == 600.25


def test_a_file_with_a_cut_number_shows_no_habit_of_short_rows(load):
    with pytest.raises(UserError, match="row 4: this short row"):
        load("round,007,V4\n0,19.5,1\n1,1\n" + "".join(f"{n},19.5\n" for n in range(2, 9)))


def test_two_rows_that_were_cut_alike_are_no_habit_of_the_writer(load):
    with pytest.raises(UserError, match="row 3: this short row"):
        load("round,007,V4\n0,9.5,1\n1,9.5\n2,9.5\n3,9.5,1\n")


@pytest.mark.parametrize(
    "text",
    [
        "round,007 ({}),V4 ({})\n1,5,6\n",
        "round,007,V4\n,{},{}\n1,5,6\n",
        "round,sensor,value,unit\n1,007,5,{}\n1,V4,6,{}\n",
        "round,sensor,value,Units\n1,007,5,{}\n2,007,6,{}\n",
    ],
)
def test_a_channel_may_have_two_spellings_of_a_unit_but_not_two_units(load, text):
    for units in ("mm", "m"), ("µε", "mm/m"), ("Deg C", "°F"), ("kN", "mV/V"):
        with pytest.raises(UserError, match=re.escape(f'set ignore_units = ["{units[1]}"]')):
            load(text.format(*units))
        assert second_reading(load(text.format(*units), ignore_units=[units[1]])) == 5
    for labels in ("µm/m", "microstrain"), ("Deg C", "°C"), ("KN", "kN"):
        assert second_reading(load(text.format(*labels))) == 5
    for places in ["north", "south"], ["N", "S"]:
        assert second_reading(load(text.format(*places), ignore_units=places if "(" in text else [])) == 5


def test_two_units_in_one_channel_are_refused_in_parquet_too(site_with):
    frame = pl.DataFrame({"round": 0, "sensor": ["007", "V4"], "value": 1.0, "unit": ["mg", "g"]})
    with pytest.raises(UserError, match="007 in mg and V4 in g"):
        site_with(readings_csv=None, readings_parquet=frame).check()


def ranged(clean, bounds):
    return clean["site.toml"].replace("k = 1", f"k = 1\nrange = {bounds}", 1)


def test_a_value_outside_its_channels_range_is_no_reading_and_needs_no_other_setting(site_with, clean):
    cells = [100, 99.9, 900, 900.1, -9999, 60]
    text = "round,H1,007\n" + "".join(f"{n},{cell},5000\n" for n, cell in enumerate(cells))
    site = site_with(site_toml=ranged(clean, [100, 900]), readings_csv=text)
    assert "4 infinite or beyond 32 bits of steps or their channel's range" in "".join(site.check())
    read = np.array([site.values([0, 2])(n) for n in range(6)])
    np.testing.assert_equal(read.T, [[100, np.nan, 900, np.nan, np.nan, np.nan], [5000] * 6])


def test_a_marker_within_the_range_is_still_refused(site_with, clean):
    with pytest.raises(UserError, match="999 may mark no value"):
        site_with(site_toml=ranged(clean, [0, 3000]), readings_csv="round,H1\n0,600\n1,999\n").check()


def test_each_revision_reads_by_its_own_range_and_none_can_bare_a_marker(site_with, clean):
    history = History.begin(
        site_with(site_toml=ranged(clean, [0, 900]), readings_csv="round,H1\n0,60\n1,-9999\n")
    )
    revision = history.draft(site_with(site_toml=ranged(clean, [100, 900])).files)
    assert revision.changes == ("channel strain, range: from [0, 900] to [100, 900]",)
    np.testing.assert_equal([site.values([0])(0)[0] for site in history.then(revision).sites], [60, np.nan])
    with pytest.raises(UserError, match="-9999 may mark no value"):
        history.draft(site_with().files)


@pytest.mark.parametrize("bounds", ["5", "[2, 1]", "[1, 2, 3]", '["a", "b"]', "[nan, 1]"])
def test_a_range_needs_two_rising_numbers(site_with, clean, bounds):
    with pytest.raises(UserError, match="range must be the least and the greatest"):
        site_with(site_toml=ranged(clean, bounds))
