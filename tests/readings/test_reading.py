"""What a site's files mean, however they were saved."""

import re
from datetime import UTC, datetime, timedelta

import numpy as np
import polars as pl
import pytest
from numpy import nan
from numpy.testing import assert_array_equal

from oddspan.errors import UserError
from oddspan.readings import cells, parquet, sheet
from oddspan.readings.numerals import BadNumber, Numerals
from oddspan.readings.text import open_text

STEPS = [[6000, -10203, 4125, 1500], [nan] * 4, [12220, nan, nan, nan]]


def steps(site):
    readings = site.readings(range(site.sensors))
    return [readings(number) for number in range(site.rounds)]


def assert_is_clean(site):
    assert list(site.names) == ["H1", "Süd 2", "007", "V4", "G"]
    assert site.channel_of.tolist() == [0, 0, 1, 1]
    assert site.positions([0, 1, 4]).tolist() == [[1250.5, -16, 60], [1275.125, 16, 61], [1200.5, 0, 60]]
    assert [part.tolist() for part in site.links(range(5))] == [
        [0, 0, 1, 2],
        [1, 4, 2, 3],
        [0.125, 0.05, 0, 0.5],
    ]
    assert site.events == [(250, "link_loss", -1, -1, 0.25, ()), (3007, "sensor_off", 0, -1, 0, ())]
    assert_array_equal(steps(site), STEPS)


def lines(change):
    return lambda text: "".join(change(line) + "\n" for line in text.splitlines())


def header(change):
    return lambda text: change(text.split("\n", 1)[0]) + "\n" + text.split("\n", 1)[1]


SAVED_AS = {
    "clean": lambda text: text,
    "semicolons": lambda text: text.replace(",", ";"),
    "decimal commas": lambda text: text.replace(",", ";").replace(".", ","),
    "quoted decimal commas": lambda text: re.sub(r"(-?\d+)\.(\d+)", r'"\1,\2"', text),
    "thousands": lambda text: re.sub(r"(-?\d)(\d{3}\.\d+)", r'"\1,\2"', text),
    "tabs": lambda text: text.replace(",", "\t"),
    "byte-order mark": lambda text: "\ufeff" + text,
    "Windows line ends": lambda text: text.replace("\n", "\r\n"),
    "no last line end": str.rstrip,
    "spaces": lambda text: text.replace(",", " , "),
    "no-break spaces": lambda text: text.replace(" ", "\xa0"),
    "all quoted": lines(lambda line: '"' + line.replace(",", '","') + '"'),
    "blank rows": lambda text: text.replace("\n", "\n\n,,\n"),
    "title rows": lambda text: "sep=,\nExport of 2 March, sensor data\n\n" + text,
    "trailing separators": lines(lambda line: line + ",,"),
    "short rows": lines(lambda line: line.rstrip(",")),
    "row numbers": lambda text: "".join(f"{n or ''},{line}\n" for n, line in enumerate(text.splitlines())),
    "remarks": lambda text: header(lambda line: line + ",Remarks")(text).rstrip() + ',"two\nlines"\n',
    "capital header": header(str.upper),
    "units in the header": header(lambda line: line.replace("x,y", "X (m),Y [m]")),
    "units row": header(lambda line: line + "\n-,,m"),
    "capital words": lambda text: text.replace("strain", "Strain").replace("sensor_off", "Sensor Off"),
    "percentages": lambda text: text.replace("0.05", "5%").replace("0.25", "25 %"),
    "typeset minus": lambda text: text.replace("-", "−"),
}


@pytest.mark.parametrize("form", SAVED_AS)
@pytest.mark.parametrize("batch_cells", [sheet.BATCH_CELLS, 13])
def test_tables_saved_another_way_mean_the_same(site_with, clean, form, batch_cells, monkeypatch):
    monkeypatch.setattr(sheet, "BATCH_CELLS", batch_cells)
    assert_is_clean(
        site_with(**{name: SAVED_AS[form](text) for name, text in clean.items() if "csv" in name})
    )


def test_files_and_names_are_found_in_other_letter_case(site_with, clean):
    assert_is_clean(site_with(links_csv=None, Links_CSV=clean["links.csv"].lower()))


def test_a_link_may_be_listed_both_ways(site_with, clean):
    assert_is_clean(site_with(links_csv=clean["links.csv"] + "G,H1,0.05\n"))


LONG = {"round": [2, 0, 0, 0, 0], "sensor": ["H1", "H1", "Süd 2", "007", "V4"]}
VALUES = [1234.5, 612.5, -1020.3, 4.125, 1.5]
WIDE = {"V4": [1.5, None], "H1": [612.5, 1234.5], "007": [4.125, nan], "Süd 2": [-1020.3, None]}
START = datetime(2027, 3, 2, 23, 59, 30, tzinfo=UTC)


@pytest.mark.parametrize("file", ["csv", "parquet"])
@pytest.mark.parametrize("clock", ["round", "time"])
@pytest.mark.parametrize(
    "columns", [LONG | {"value": VALUES}, {"round": [0, 2]} | WIDE], ids=["long", "wide"]
)
def test_every_layout_of_readings_means_the_same(site_with, columns, clock, file):
    frame = pl.DataFrame(columns)
    if clock == "time":
        times = [START + timedelta(seconds=26 * number) for number in columns["round"]]
        frame = frame.drop("round").with_columns(time=pl.Series(times))
    if file == "csv":
        assert_is_clean(site_with(readings_csv=frame.write_csv()))
    else:
        frame = frame.with_columns(pl.col(pl.String).cast(pl.Categorical), __index_level_0__=1)
        assert_is_clean(site_with(readings_csv=None, readings_parquet=frame))


@pytest.mark.parametrize("file", ["csv", "parquet"])
def test_any_nodes_get_their_readings_from_rows_in_any_order(site_with, file, monkeypatch):
    for module, name in [
        (sheet, "BATCH_CELLS"),
        (parquet, "BATCH_CELLS"),
        (parquet, "SLICE_CELLS"),
        (cells, "BLOCK_CELLS"),
    ]:
        monkeypatch.setattr(module, name, 50)
    values = np.random.default_rng(0).integers(-9999, 9999, (200, 4))
    rows = [(r, name, values[r, s] / 1000) for r in range(200) for s, name in [(2, "007"), (3, "V4")]]
    frame = pl.DataFrame(rows, ["round", "sensor", "value"], orient="row").sample(
        fraction=1, shuffle=True, seed=0
    )
    files = (
        {"readings_csv": frame.write_csv()}
        if file == "csv"
        else {"readings_csv": None, "readings_parquet": frame}
    )
    readings = site_with(**files).readings([3, 4, 0, 2])
    for number in (199, 0, 77):
        assert_array_equal(readings(number), [values[number, 3], nan, nan, values[number, 2]])
    assert np.isnan(readings(200)).all()


def test_steps_round_halves_to_even_and_stop_at_32_bits(site_with, clean):
    values = [0.5, 1.5, 2.5, -0.5, 2**31 - 1, 2**31 - 0.5, -(2**31), -(2**31) - 1, "inf", "-1e999", "NaN"]
    site = site_with(
        site_toml=clean["site.toml"].replace("0.001", "1"),
        readings_csv="round,V4\n" + "".join(f"{number},{value}\n" for number, value in enumerate(values)),
    )
    assert_array_equal(
        np.array(steps(site))[:, 3], [0, 2, 2, 0, 2**31 - 1, nan, -(2**31), nan, nan, nan, nan]
    )
    assert any(
        "4 infinite or beyond 32 bits" in notice and "V4 in row 7" in notice for notice in site.check()
    )


@pytest.mark.parametrize(
    ("threshold", "resolution", "wanted"), [(1.1, 0.1, 11), (0.07, 0.01, 7), (1.11, 0.1, 12), (0, 1, 0)]
)
def test_the_threshold_is_divided_in_decimal_and_rounded_up(site_with, clean, threshold, resolution, wanted):
    text = clean["site.toml"].replace("= 0.1", f"= {resolution}").replace("= 1.1", f"= {threshold}")
    assert site_with(site_toml=text).channels[0].threshold_steps == wanted


def test_settings_have_their_defaults(site_with, clean):
    site = site_with()
    assert (site.round_seconds, site.round_slots, site.burst_slots) == (30, 3000, None)
    assert [(c.sample_uc, c.threshold_steps, c.top) for c in site.channels] == [
        (40, 11, None),
        (230, None, 2),
    ]
    site = site_with(site_toml=clean["site.toml"] + "[radio]\nburst_slots = 20\n[alarms]\non_rounds = 1\n")
    assert (site.burst_slots, site.alarms.on_rounds, site.alarms.off_rounds) == (20, 1, 10)


def test_events_apply_from_the_first_slot_at_or_after_them_in_order_of_time_then_row(site_with):
    rows = ["1,0.002,sensor_on,H1", "1,0.001,sensor_off,H1", "1,0,gateway_off,G", "1,0,gateway_on,G"]
    rows += ["0,29.995,link_loss,,V4,1"]
    site = site_with(events_csv="round,second,action,a,b,value\n" + "\n".join(rows))
    assert site.events == [
        (3000, "link_loss", 3, -1, 1, ()),
        (3000, "gateway_off", 4, -1, 0, ()),
        (3000, "gateway_on", 4, -1, 0, ()),
        (3001, "sensor_off", 0, -1, 0, ()),
        (3001, "sensor_on", 0, -1, 0, ()),
    ]


def test_the_fingerprint_follows_the_roster_and_queries_but_not_readings_or_faults(site_with, clean):
    same = site_with(readings_csv="round,H1\n9,1\n", events_csv=None, links_csv="a,b,loss\nH1,G,0\n")
    other_k = site_with(site_toml=clean["site.toml"].replace("k = 1", "k = 2"))
    renamed = site_with(sensors_csv=clean["sensors.csv"].replace("V4", "V5"))
    assert same.fingerprint == site_with().fingerprint
    assert len({same.fingerprint, other_k.fingerprint, renamed.fingerprint}) == 3


def test_check_tells_of_what_is_allowed_but_probably_unmeant(site_with, clean):
    notices = site_with(
        sensors_csv=clean["sensors.csv"].replace("zero", "offset") + "V5,vibration,0,0,0\n",
        events_csv="round,second,action,a,b,value\n3,0,link_loss,H1,V4,1\n",
    ).check()
    wanted = [
        "column 'offset'",
        "no path to a gateway: 1 (V5)",
        "use limits",
        "no sensor has a reading: 1 of 3",
    ]
    wanted += ["no reading in any round: 1 (V5)", "never apply: 1", "such as H1 and V4"]
    assert len(notices) == len(wanted)
    assert all(words in notice for words, notice in zip(wanted, notices, strict=True))


@pytest.mark.parametrize(
    ("separator", "cells", "wanted"),
    [
        (",", ["1.234", "", "1e3", "NA"], [1.234, nan, 1000, nan]),
        (",", ["1,234", "2.5", "1,000.5"], [1234, 2.5, 1000.5]),
        (",", ["1,234", "2,5"], [1.234, 2.5]),
        (";", ["1,234"], [1.234]),
        (";", ["1.234", "2.000,5"], [1234, 2000.5]),
        (";", ["1.234", "0.125"], [1.234, 0.125]),
        (
            ";",
            ["1.234,5", "1 234,5", "1'234,5", "1.234.567", "1,5E-2"],
            [1234.5, 1234.5, 1234.5, 1234567, 0.015],
        ),
    ],
)
def test_a_number_follows_the_decimal_mark_of_its_file(separator, cells, wanted):
    assert_array_equal(Numerals(separator).parse(cells), wanted)


@pytest.mark.parametrize(
    ("separator", "cells"),
    [
        (",", ["1,234"]),
        (";", ["1.234"]),
        (";", ["1,234", "1.5", "1,5"]),
        (",", ["1,234", "2.5"]),
        (";", ["1.234", "2,5"]),
        (",", ["1.234", "1,234"]),
        (",", ["1_0"]),
        (",", ["1.2.3"]),
        (",", ["1 2"]),
    ],
)
def test_a_number_that_is_unclear_is_refused(separator, cells):
    with pytest.raises(BadNumber):
        Numerals(separator).parse(cells)


def test_a_stated_decimal_mark_settles_what_the_file_cannot_show():
    assert_array_equal(Numerals(";", ",").parse(["1.234", "2,5"]), [1234, 2.5])
    assert_array_equal(Numerals(";", ",").parse(["1.234"]), [1234])
    assert_array_equal(Numerals(";", ".").parse(["1.234", "1,234"]), [1.234, 1234])
    with pytest.raises(BadNumber, match="does not fit decimal_mark"):
        Numerals(";", ",").parse(["1.234", "2.5"])


@pytest.mark.parametrize("batch_cells", [sheet.BATCH_CELLS, 2])
@pytest.mark.parametrize(("usual", "slip"), [("1.234", "12,5"), ("1,234", "12.5"), ("1.234", "1.200,5")])
def test_one_slip_of_the_decimal_mark_rescales_nothing(site_with, usual, slip, batch_cells, monkeypatch):
    monkeypatch.setattr(sheet, "BATCH_CELLS", batch_cells)
    first = usual.replace("1", "0")
    site = site_with(readings_csv=f"round\tH1\n0\t{first}\n1\t{usual}\n2\t{slip}\n3\t{usual}\n")
    with pytest.raises(UserError, match=f"row 4: H1 '{slip}'"):
        site.check()


def test_a_row_that_is_repeated_counts_once(site_with, clean):
    assert_is_clean(site_with(readings_csv=clean["readings.csv"] + "0,H1,612.5\n"))


@pytest.mark.parametrize(
    ("encoding", "stated"), [("cp1252", "windows-1252"), ("utf-16", ""), ("utf-8-sig", "windows-1252")]
)
def test_tables_in_other_encodings_mean_the_same(site_with, clean, encoding, stated):
    tables = {name: text.encode(encoding) for name, text in clean.items() if "csv" in name}
    assert_is_clean(site_with(**tables, site_toml=f'{clean["site.toml"]}[readings]\nencoding = "{stated}"'))


def test_an_encoding_that_has_no_mark_is_never_guessed(site_with, clean):
    tables = {
        name: text.replace("Süd", "Věž").encode("cp1250") for name, text in clean.items() if "csv" in name
    }
    with pytest.raises(UserError, match=r"sensors.csv is not UTF-8 text.*set encoding = "):
        site_with(**tables)
    site = site_with(**tables, site_toml=clean["site.toml"] + '[readings]\nencoding = "windows-1250"')
    assert site.names[1] == "Věž 2"
    assert_array_equal(steps(site), STEPS)


@pytest.mark.parametrize("text", ["sensor,x\n−1.50,0.5\n", "µε0,0.5\n°C,1\n", "a" * 63 + "é"])
def test_utf_8_is_never_taken_for_another_encoding(tmp_path, text):
    (tmp_path / "file").write_bytes(text.encode())
    with open_text(tmp_path / "file", None) as file:
        assert file.read() == text


def test_parquet_of_32_bits_gives_the_steps_of_its_own_csv(site_with):
    frame = pl.DataFrame({"round": range(2000), "H1": (600 + np.arange(2000) / 100).astype(np.float32)})
    printed = site_with(readings_csv=frame.write_csv())
    assert_array_equal(steps(site_with(readings_csv=None, readings_parquet=frame)), steps(printed))
