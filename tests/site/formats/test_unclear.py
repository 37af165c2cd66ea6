"""Cells that could mean two things. Where a sound file has the same bytes, only a setting can tell."""

from contextlib import suppress

import numpy as np
import pytest

from harness.known import known_issue
from oddspan.errors import UserError


def second_reading(site):
    return site.readings([site.number("007")])(1)[0] / 1000


@pytest.mark.parametrize("cell", ["10.", "1.5e", "1.5E-"])
def test_a_short_row_that_ends_within_a_number_is_left_out(load, cell):
    site = load(f"round,007,V4\n0,9.5,1\n1,{cell}\n2,9.5,1\n")
    assert np.isnan(second_reading(site)) and "left out as unfinished: row 3" in site.notes


@known_issue("nothing in the file tells it from a sound one")
@pytest.mark.parametrize(
    ("text", "meant"),
    [
        pytest.param("round;007\n0;1,250\n1;1,234\n", 1234, id="commas between thousands"),
        pytest.param("round,007\n0,998\n1,1.002\n", 1002, id="points between thousands, between commas"),
        pytest.param("round,007\n0,600\n1,9999\n", np.nan, id="a positive marker"),
        pytest.param("round,007,V4\n0,-9950,-10020\n1,-9999,-10020\n", np.nan, id="a marker among its like"),
    ],
)
def test_an_unclear_value_is_read_as_meant_or_refused(load, text, meant):
    with suppress(UserError):
        np.testing.assert_equal(second_reading(load(text)), meant)


@pytest.mark.parametrize(
    ("form", "sound", "note", "cure", "meant"),
    [
        ("round;007\n0;{:.3f}\n1;{:.3f}\n", (1.25, 1.234), "taken as decimal", {"decimal_mark": "."}, 1234),
        ("round,007\n0,{:g}\n1,{:g}\n", (998, 1.002), "taken as decimal", {"decimal_mark": ","}, 1002),
        ("round,007\n0,{}\n1,{}\n", (600, 999), "999 may mark no value", {"missing": [999]}, np.nan),
        ("round,007,V4\n0,{},-10020\n1,{},-10020\n", (-9950, -9999), "", {"missing": [-9999]}, np.nan),
    ],
    ids=["commas between thousands", "points between thousands", "the marker 999", "a marker among its like"],
)
def test_what_a_sound_logger_also_writes_is_read_as_sound_until_a_setting_says_otherwise(
    load, form, sound, note, cure, meant
):
    text = form.format(*sound).replace(".", "," if ";" in form else ".")
    site = load(text)
    assert second_reading(site) == sound[1] and note in site.notes
    np.testing.assert_equal(second_reading(load(text, **cure)), meant)


def test_a_cut_that_leaves_a_whole_number_is_a_short_row_and_is_noted(load):
    site = load("round,007,V4\n0,9.5,1\n1,10.2\n2,9.5,1\n")
    assert second_reading(site) == 10.2 and "though short; delete what was cut off: row 3" in site.notes
