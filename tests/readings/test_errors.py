"""A fault in a site is refused with its file, row and cause."""

import random
import re

import polars as pl
import pytest

from oddspan.errors import UserError
from oddspan.settings import limits
from oddspan.site.load import load_site

EDITS = [
    (
        "site.toml",
        "threshold",
        "treshold",
        "[channels.strain] has no setting 'treshold'; did you mean 'threshold'?",
    ),
    (
        "site.toml",
        "[channels.vibration]",
        "[chanels.vibration]",
        "no setting 'chanels'; did you mean 'channels'?",
    ),
    *[
        pytest.param(
            "site.toml", "name", f"{part}." * 60_000 + "name", "over 32 dotted parts", id=f"key {part}"
        )
        for part in ("a", ' "a\\".b" ', "'a'")
    ],
    ("site.toml", "k = 1", "k = 0", "[channels.strain] k is 0; it must be from 1 to 1,000"),
    ("site.toml", "k = 1", "k = 1.5", "k is 1.5; it must be a whole number"),
    ("site.toml", "k = 1", "k = true", "k must be a number"),
    ("site.toml", "k = 1\n", "", "[channels.strain] needs k"),
    ("site.toml", "= 0.1", "= 0", "resolution is 0"),
    ("site.toml", "= 0.1", "= 0,1", "line 3"),
    ("site.toml", "= 1.1", "= nan", "threshold is NaN"),
    ("site.toml", "= 1.1", "= -1", "threshold is -1"),
    ("site.toml", "= 1.1", "= 1e999999999", "threshold is 1E+999999999"),
    ("site.toml", "name", "round_seconds = 600\nname", "round_seconds is 600"),
    ("site.toml", "name", "round_seconds = 30.001\nname", "10 ms slots"),
    ("site.toml", "= 230", "= 230\n[bridge]", "and a [bridge] table"),
    (
        "sensors.csv",
        "V4",
        "H1",
        "sensors.csv, row 5: duplicate name 'H1': it is already in sensors.csv, row 2",
    ),
    (
        "sensors.csv",
        "H1,strain",
        "\n\nH1,strian",
        "row 4: channel 'strian' is not in site.toml; did you mean 'strain'?",
    ),
    ("sensors.csv", "zero", "zeros", "row 1: unknown column 'zeros'; did you mean 'zero'?"),
    ("sensors.csv", "channel", "chanel", "row 1: no column 'channel'"),
    ("sensors.csv", "zero", "x", "the column 'x' appears twice"),
    ("sensors.csv", "1300", "", "row 4: x is empty"),
    ("sensors.csv", "12.5", "12,5", "row 2: 7 cells, but 6 columns"),
    ("sensors.csv", "V4", "V\x1b4", "row 5: the name"),
    ("gateways.csv", "G,", "V4,", "gateways.csv, row 2: duplicate name 'V4'"),
    ("gateways.csv", "60\n", "60\nTotal,1200.5,0,60\n", "row 3: 'Total' looks like a row of totals"),
    ("gateways.csv", "z\nG,1200.5,0,60", 'z,note\nG,0,0,0,"north\nG2,0,0,0,', "row 2: a quote is left open"),
    ("links.csv", "H1,G,0.05", ",G,5%", "row 2: a is empty"),
    ("links.csv", "V4", "V9", "links.csv, row 5: node 'V9' is not in sensors.csv or gateways.csv"),
    ("links.csv", "0.125", "12.5", "row 3: loss is '12.5'; it must be from 0 to 1"),
    ("links.csv", "V4", "007", "row 5: b is '007'; it must be another node"),
    ("links.csv", "V4,007", "G,H1", "row 5: row 2 gives this link the loss 0.05"),
    ("readings.csv", "V4", "G", "readings.csv, row 5: sensor 'G' is not in sensors.csv"),
    ("readings.csv", "2,H1", "0,H1", "row 6: duplicate reading of 'H1' for round 0"),
    ("readings.csv", "2,H1", "-1,H1", "row 6: round is '-1'"),
    ("readings.csv", "2,H1", "1.5,H1", "row 6: round is '1.5'"),
    ("readings.csv", "2,H1", "1772440230,H1", "row 6: round is '1772440230'"),
    ("readings.csv", "4.125", "#DIV/0!", "row 4: value '#DIV/0!' is not a number"),
    ("site.toml", "= 230", '= 230\n[readings]\ntime_zone = "Mars"', "time_zone is 'Mars'"),
    ("site.toml", "= 230", '= 230\n[readings]\ndate_order = "dd"', "must be 'dmy' or 'mdy' or 'ymd'"),
    ("events.csv", "sensor_off", "sensor_of", "events.csv, row 2: action 'sensor_of'"),
    ("events.csv", "H1", "G", "row 2: a is 'G'; it must be a sensor"),
    ("events.csv", "sensor_off", "gateway_off", "row 2: a is 'H1'; it must be a gateway"),
    ("events.csv", "0.07", "31", "row 2: second is '31'; it must be from 0 to 30"),
    ("events.csv", "0.25", "", "row 3: value is empty"),
]


@pytest.mark.parametrize(("file", "old", "new", "message"), EDITS)
def test_a_faulty_cell_or_setting_is_named(site_with, clean, file, old, new, message):
    with pytest.raises(UserError, match=re.escape(message)):
        site_with(**{file: clean[file].replace(old, new, 1)}).check()


HALF_A_RADIO = "[radio]\nloss = 0.1\n" + "".join(
    f"[channels.{name}]\nresolution = 0.1\nk = 1\n" for name in ("strain", "vibration")
)


def parquet(**columns):
    return {"readings_csv": None, "readings_parquet": pl.DataFrame(columns)}


@pytest.mark.parametrize(
    ("files", "message"),
    [
        ({"site_toml": None}, "has no site.toml"),
        ({"gateways_csv": None}, "has no gateways.csv"),
        ({"readings_csv": None}, "has no readings.csv or readings.parquet"),
        ({"readings_parquet": b""}, "has both"),
        ({"links_csv": None, "site_toml": HALF_A_RADIO}, "without links.csv, [radio] needs range_m and loss"),
        ({"events_csv": None, "event_csv": ""}, "event.csv would not be read; name it events.csv"),
        ({"gateways_csv": "gateway,x,y,z\n"}, "lists no gateway"),
        ({"sensors_csv": ""}, "has no header row"),
        ({"sensors_csv": b"sensor,\x81\x8d"}, "is not UTF-8 text; save it as 'CSV UTF-8', or set encoding"),
        ({"readings_csv": "round,H1\n"}, "has no readings"),
        ({"readings_csv": "round,H1,H2\n0,1,2\n"}, "column 3: sensor 'H2' is not in sensors.csv"),
        ({"readings_csv": "round,H1,h1\n0,1,2\n"}, "column 3: duplicate sensor 'H1' of column 2"),
        ({"readings_csv": "round;H1\n0;1.234\n"}, "row 2: H1 '1.234' could be 1234 or 1.234"),
        ({"readings_csv": "time,H1\n20/3/2027 8:00,1\n20/3/2027 8:00,2\n"}, "seconds shown"),
        ({"readings_csv": "time,H1\n2027-03-02 08:00Z,1\n2027-03-02 08:01,2\n"}, "time zone"),
        (
            {"readings_csv": "time,H1\n1970-01-01 00:00,1\n2027-03-02 08:01,2\n"},
            "row 2: time '1970-01-01 00:00' stands far",
        ),
        ({"readings_csv": '"TOA5","Pier"\n"TIMESTAMP","H1"\n'}, "oddspan import-toa5"),
        ({"readings_csv": None, "readings_parquet": b"round,H1\n0,1\n"}, "cannot be read as Parquet"),
        (parquet(round=[0, 0], sensor=["H1", "H9"], value=[1, 2]), "row 2: sensor 'H9' is not"),
        (parquet(round=[0, 0], sensor=["H1", None], value=[1, 2]), "row 2: sensor '' is not"),
        (parquet(round=[0, None], H1=[1, 2]), "row 2: round is None"),
        (parquet(round=[0], H1=["1"]), "the column 'H1' holds String"),
    ],
)
def test_a_faulty_file_is_named(site_with, files, message):
    with pytest.raises(UserError, match=re.escape(message)):
        site_with(**files).check()


@pytest.mark.parametrize("limit", ["MAX_SENSORS", "MAX_LINKS", "MAX_EVENTS", "MAX_READINGS", "MAX_CHANNELS"])
def test_each_limit_is_stated_when_it_is_passed(site_with, monkeypatch, limit):
    monkeypatch.setattr(limits, limit, 1)
    with pytest.raises(UserError, match=r"limit (of|is) 1\b"):
        site_with().check()


def test_an_oversized_file_is_refused_unread(site_with):
    folder = site_with().folder
    with (folder / "sensors.csv").open("ab") as file:
        file.truncate(limits.MAX_TABLE_BYTES + 1)
    with pytest.raises(UserError, match="larger than the limit"):
        load_site(folder)


def test_a_range_that_links_everything_is_refused_before_the_links_are_made(site_with, clean):
    site = site_with(
        site_toml=clean["site.toml"] + "[radio]\nrange_m = 90\nloss = 0\n",
        sensors_csv="sensor,channel,x,y,z\n" + "".join(f"S{n},strain,0,0,0\n" for n in range(20_000)),
        links_csv=None,
    )
    with pytest.raises(UserError, match="range_m = 90 makes about"):
        site.links([0])


def test_damaged_files_are_read_or_refused_but_never_crash(site_with, clean):
    rng, refused = random.Random(0), 0
    timed = "time,H1,V4\n2027-03-02T08:00:00Z,1,2\n2 March 2027 8:00:30 am UTC,3,4\n"
    files = [*clean.items(), ("readings.csv", timed)]
    for _ in range(700):
        name, text = rng.choice(files)
        for _ in range(rng.randint(1, 3)):
            at = rng.randrange(len(text))
            junk = rng.choice([*',;"\n\r\0-.e%[]= 9²', "", "nan", "inf", "1e400", "9" * 30])
            text = text[:at] + junk + text[at + rng.randint(0, 3) :]
        try:
            site_with(**{name: text}).check()
        except UserError:
            refused += 1
    assert 100 < refused < 700
