"""`oddspan add-source` shows what the feed will read, and adds only a declaration that reads something."""

import json
import tomllib

import pytest
from typer.testing import CliRunner

from harness.feeds import wired_site
from harness.made_servers import chirpstack, csijson, things_stack
from oddspan.cli.main import app
from oddspan.errors import UserError
from oddspan.feed.sources import fits

TIME = "2026-03-25T08:00:00Z"
TOPIC = "--topic", "mqtt://broker/pier/#"
TOA5 = (
    'TOA5,Pier\nTIMESTAMP,RECORD,BattV,H1\nTS,RN,Volts,ue\n,,Min,Smp\n"2026-03-25 09:00:00",0,12.5,601.25\n'
)


@pytest.fixture
def add(tmp_path):
    site = wired_site(tmp_path / "site", more="# A remark.").folder

    def add(content, *options, answers=None):
        (sample := tmp_path / "pier.txt").write_text(
            content if isinstance(content, str) else json.dumps(content)
        )
        done = CliRunner().invoke(app, ["add-source", str(sample), "--site", str(site), *options], answers)
        text = (site / "site.toml").read_text()
        assert "# A remark." in text
        return done, tomllib.loads(text).get("sources", {}).get("pier")

    return add


@pytest.mark.parametrize(
    ("content", "options", "wanted"),
    [
        (f"time,H1\n{TIME},601.25\n", [], {"time_column": ["time"]}),
        (
            "Pier 3\ndate;time;sensor;value\n25.03.2026;09:00;H1;601,25\n",
            ["--set", "time_zone=Europe/Berlin"],
            {"separator": ";", "decimal_mark": ",", "date_order": "dmy", "value_column": "value"},
        ),
        (TOA5, ["--set", "time_zone=+01:00", "--set", "ignore=Wind"], {"format": "toa5"}),
        (f"time,H1,Wind\n{TIME},601.25,3\n", [], {"spare": ["Wind"]}),
        (f"H1,601.25,{TIME}", TOPIC, {"sensor_column": "sensor"}),
        (chirpstack("H1", TIME, {"strain": 601.25, "battery": 3}), TOPIC, {"format": "chirpstack"}),
        (things_stack("H1", TIME, {"strain": 601.25}), TOPIC, {"format": "things-stack"}),
        (csijson("Pier", TIME, {"H1": 601.25}), TOPIC, {"format": "csijson"}),
        ([{"bn": "H", "bt": 1774425600, "n": "1", "v": 601.25}], TOPIC, {"format": "senml"}),
        (
            {"values": [{"id": "H1", "v": 601.25, "q": True, "t": 1774425600000}]},
            TOPIC,
            {"records": "values || @", "value_column": "v", "time_column": ["t"]},
        ),
        (
            {"a": {"wann": TIME, "wer": "H1", "was": 601.25}},
            [*TOPIC, "--set", "time_column=a.wann", "--set", "value_column=a.was"],
            {"sensor_column": "a.wer"},
        ),
    ],
    ids=range(11),
)
def test_a_sample_s_first_record_is_shown_and_its_declaration_added(add, content, options, wanted):
    done, table = add(content, *options, "--yes")
    assert "2026-03-25 08:00:00 UTC  H1  601.25" in done.output and wanted.items() <= table.items()


def test_what_a_sample_cannot_show_is_asked_for(add):
    done, table = add(
        "Zeit,H1\n03/04/2026 08:00,601\n", answers="time_column=Zeit\ndate_order=mdy\ntime_zone=UTC\ny\n"
    )
    assert "could be 2026-03-04 or 2026-04-03" in done.output and "2026-03-04 08:00:00 UTC" in done.output
    assert table["date_order"] == "mdy"


def test_an_unknown_column_may_be_named_as_a_thermometer(add):
    content = f"time,H1,T1\n{TIME},601,4.5\n"
    assert "set sensors or thermometers" in add(content, answers="n\n")[0].output
    assert "H1  4.5 °C" in add(content, "--set", 'thermometers={T1 = ["H1"]}', "--yes")[0].output


def test_nothing_is_added_without_a_yes(add):
    done, table = add(f"time,H1\n{TIME},601\n", answers="n\n")
    assert done.exit_code and table is None


@pytest.mark.parametrize(
    "content", ["", "\0\0\0", "{", "[]", "a,b\n1,2\n", "time,H1\n", f"time,X\n{TIME},1\n"]
)
def test_a_sample_that_gives_no_record_adds_nothing(add, content):
    done, table = add(content, "--yes")
    assert isinstance(done.exception, UserError) and table is None


def test_line_protocol_is_not_taken_for_a_table(add):
    done, table = add("strain,host=a,sensor=H1 value=601.1 1774425600000000000", *TOPIC, "--yes")
    assert table is None and 'give Telegraf data_format = "json"' in done.output


@pytest.mark.parametrize(
    ("name", "is_linked", "later", "other"),
    [
        ("Pier1_2027-03-01.dat", False, "Pier1_2027-04-02.dat.gz", "Pier2_2027-03-01.dat"),
        ("pier.csv.1", False, "pier.csv", "deck.csv"),
        ("pier-1.csv", False, "pier-1.csv.1", "pier-2.csv"),
        ("days/day-3.csv", True, "days/day-14.csv", "days/notes.csv"),
        ("days/Table1_20270301.csv", True, "days/Table1_20270302.csv", "days/Table2_20270302.csv"),
        ("2027-03-01/pier.csv", True, "2027-03-02/pier.csv", "2027-03-02/deck.csv"),
    ],
)
def test_the_proposed_paths_have_the_logger_s_later_files_and_no_other_s(
    tmp_path, name, is_linked, later, other
):
    site, home = wired_site(tmp_path / "site").folder, tmp_path / "logger"
    (sample := home / name).parent.mkdir(parents=True)
    sample.write_text(f"time,H1\n{TIME},601\n")
    if is_linked:
        (sample := home / "current.csv").symlink_to(name)
    CliRunner().invoke(app, ["add-source", str(sample), "--site", str(site), "--yes", "--name", "pier"])
    paths = tomllib.loads((site / "site.toml").read_text())["sources"]["pier"]["paths"]
    found = [any(fits(str(home / each), pattern) for pattern in paths) for each in (name, later, other)]
    assert found == [True, True, False]


def test_a_name_is_not_added_twice(add):
    add(content := f"time,H1\n{TIME},601\n", "--yes")
    assert "has a source 'pier' already" in str(add(content, "--yes")[0].exception)


@pytest.mark.parametrize(("key", "cell"), [("status", "ok"), ("ok", True), ("type", "strain")])
def test_records_that_may_report_trouble_are_filtered_only_if_the_user_says_so(add, key, cell):
    sample = {"sensor": "H1", "value": 601, "time": TIME, key: cell}
    done, table = add(sample, *TOPIC, "--yes")
    assert table is None and f"{key!r} is neither mapped nor ignored" in done.output
    done, table = add(sample, *TOPIC, answers=f"ignore={key}\ny\n")
    assert table["ignore"] == [key] and "only" not in table


def test_the_advice_for_an_unknown_key_says_that_it_may_be_the_reading(add):
    done, _ = add(chirpstack("H1", TIME, {"ue": 601, "mv": 2}), *TOPIC, "--yes")
    assert "if it is the reading, set value_column" in done.output
