"""What a record means depends only on its own logger and the site."""

import json
import zlib
from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import pytest

from harness.feeds import append, readings, wired_site

NORTH, SOUTH = ["H1", "H2", "H3", "H4"], ["H5", "H6", "H7", "H8"]
TIME = "2027-03-25T08:00:00Z"
BASELINES = {"zero": 500, "per_kelvin": 5}


def wide(time, names, value=600, **more):
    return json.dumps({"time": time, **dict.fromkeys(names, value), **more})


def long(time, names, value, separator=","):
    rows = [("time", "sensor", "value"), *((time, name, value) for name in names)]
    return "".join(separator.join(row) + "\n" for row in rows)


def test_a_logger_whose_clock_is_ahead_costs_another_none_of_its_backlog(begin, path):
    bench, logger = begin(path.parent, at=32)
    for n in range(32):
        bench.hear(
            ("pier/north", wide(logger.stamp(n + 120), NORTH)), ("pier/south", wide(logger.stamp(n), SOUTH))
        )
    assert [each.covered for each in bench.run(15)] == [4] * 32 and "lies ahead" in bench.warning


@pytest.mark.parametrize(("separator", "south"), [(",", [605] * 4), (";", [])])
def test_one_logger_s_decimal_comma_makes_no_thousands_of_another_s_point(begin, path, separator, south):
    bench, _ = begin(path.parent)
    append(path.with_name("north.csv"), long(TIME, NORTH, "601,2", ";"))
    bench.run()
    append(path.with_name("south.csv"), long(TIME, SOUTH, "605.325", separator))
    assert readings(bench.run(15)[-1]) == [601] * 4 + south
    assert ("set decimal_mark" in bench.warning) == (not south)


def test_one_logger_s_order_of_dates_decides_nothing_for_another(begin, path):
    bench, _ = begin(path.parent, start_s=datetime(2027, 4, 3, 8, tzinfo=UTC).timestamp())
    append(path.with_name("north.csv"), long("31/03/2027 08:00:00", NORTH, "601"))
    append(path.with_name("south.csv"), long("04/03/2027 08:00:00", SOUTH, "605"))
    assert [readings(each) for each in bench.run(15)] == [[601] * 4] and "set date_order" in bench.warning


def test_a_held_line_is_read_once_a_later_one_shows_its_logger_s_decimal_mark(begin, path):
    bench, logger = begin(at=1)
    append(path, f"{logger.header.replace(',', ';')}{logger.stamp(0)}{';601,125' * 8}\n")
    assert bench.run() == []
    append(path, f"{logger.stamp(1)}{';602,25' * 8}\n")
    assert [readings(each) for each in bench.run(15)] == [[601] * 8, [602] * 8] and not bench.warning


def test_two_loggers_with_one_header_each_keep_the_hours_of_autumn_apart(begin, path):
    start_s = datetime(2027, 10, 30, 23, tzinfo=UTC).timestamp()
    more = '[readings]\ntime_zone = "Europe/Berlin"'
    bench, _ = begin(path.parent, at=24, more=more, round_seconds=600, start_s=start_s)
    for first in range(0, 24, 3):
        for name, sensors in ("north", NORTH), ("south", SOUTH):
            times = (datetime.fromtimestamp(start_s + 600 * n, ZoneInfo("Europe/Berlin")) for n in range(24))
            tables = [long(f"{time:%F %T}", sensors, str(600 + n)) for n, time in enumerate(times)]
            rest = (each.partition("\n")[2] for each in tables[first + 1 : first + 3])
            path.with_name(f"{first:02}-{name}.csv").write_text(tables[first] + "".join(rest))
    assert [readings(each) for each in bench.run(60)] == [[600 + n] * 8 for n in range(24)]


def test_seconds_and_milliseconds_may_come_together(begin, path):
    bench, logger = begin(path.parent)
    start = int(logger.start_s)
    bench.hear(("pier/north", wide(1000 * start, NORTH)), ("pier/east", wide(1000 * start + 40, ["H5"])))
    bench.hear(("pier/south", wide(start, SOUTH[1:])))
    assert [(each.time_ms, each.covered) for each in bench.run(15)] == [(1000 * start, 8)]


def test_a_unix_time_that_also_spells_an_old_date_is_read(begin, path):
    bench, _ = begin(path.parent, start_s=1805201530)
    bench.hear(("all", wide(1805201530, NORTH + SOUTH)))
    assert [each.time_ms for each in bench.run()] == [1805201530_000]


@pytest.mark.parametrize(
    ("value", "more", "wanted"),
    [
        ('"604,300"', '[readings]\ndecimal_mark = ","', [604]),
        ("604.300", '[readings]\ndecimal_mark = ","', [604]),
        ('"604,3"', "", [604]),
        ('"604,300"', "", []),
    ],
)
def test_a_decimal_comma_in_a_message_goes_by_the_site_s_setting(begin, path, value, more, wanted):
    bench, _ = begin(path.parent, more=more)
    bench.hear(("H1", f'{{"value": {value}, "time": "{TIME}"}}'), ("H2", f'H2,"601",{TIME}'))
    assert readings(bench.run(15)[0]) == [*wanted, 601]
    assert ("set decimal_mark" in bench.warning) == (not wanted)


@pytest.mark.parametrize(
    ("warmth", "wanted", "warning"),
    [
        ({"temperature_F": 68}, [], "is in F"),
        ({"temperature_F": 68, "temperature_C": 20}, [1], ""),
        ({"temp_cpu": 48, "temperature": 20}, [1], ""),
        ({"temp_cpu": 48}, [], "no temperature"),
    ],
)
def test_only_a_message_s_own_temperature_in_celsius_counts(begin, path, warmth, wanted, warning):
    bench, _ = begin(path.parent, columns=BASELINES)
    bench.hear(("H1", json.dumps({"time": TIME, **warmth, "value": 601})))
    assert readings(bench.run(15)[0]) == wanted
    assert warning in bench.warning and bool(warning) == bool(bench.warning)


@pytest.mark.parametrize("site_unit", ["", 'unit = "um/m"'])
def test_a_logger_with_another_unit_is_held_until_the_site_passes_its_label(begin, path, tmp_path, site_unit):
    bench, _ = begin(path.parent, more=site_unit)
    for name, sensors, unit in ("north", NORTH, "um/m"), ("south", SOUTH, "mm/m"):
        header = ",".join(f"{each} ({unit})" for each in sensors)
        append(path.with_name(f"{name}.csv"), f"time,{header}\n{TIME}{',600' * 4}\n")
        bench.run()
        bench.restart()
    assert [each.unreached for each in bench.run(15)] == [[(4, 8)]]
    assert "H1 in um/m and H5 in mm/m" in bench.warning.replace("H4 in", "H1 in")
    bench.revise(wired_site(tmp_path / "revised", more='[readings]\nignore_units = ["mm/m"]'))
    assert [each.covered for each in bench.run()] == [8]


@pytest.mark.parametrize("named", [False, True])
def test_a_folder_s_temperatures_are_not_its_readings(begin, path, named):
    warmth = path.with_name("air.csv" if named else "temperatures.csv")
    bench, logger = begin(path.parent, columns=BASELINES, temperatures=(str(warmth),) * named)
    for file, value in (warmth, ",20"), (path.with_name("readings.csv"), ",601"):
        append(file, f"{logger.header}{TIME}{value * 8}\n")
        bench.run()
    assert [readings(each) for each in bench.verdicts()] == [[1] * 8] and not bench.warning


@pytest.mark.parametrize(
    "text",
    [
        "time,sensor,value,unit,temperature\n" + "".join(f"{TIME},H{n},601,um/m,20\n" for n in range(1, 9)),
        "time,sensor,value,temp_cpu,temperature\n" + "".join(f"{TIME},H{n},601,48,20\n" for n in range(1, 9)),
        f"time,{','.join(NORTH + SOUTH)},temperature\n{TIME}{',601' * 8},20\n",
        f"time,Temp (°C),{','.join(NORTH + SOUTH)}\n{TIME},20{',601' * 8}\n",
        wide(TIME, NORTH + SOUTH, 601, temperature=20),
    ],
    ids=range(5),
)
def test_a_temperature_beside_the_readings_needs_no_option(begin, path, text):
    bench, _ = begin(path.parent, columns=BASELINES)
    bench.hear(("all", text)) if text.startswith("{") else append(path, text)
    assert [readings(each) for each in bench.run()] == [[1] * 8] and "kept" not in bench.warning


def test_a_logger_that_changes_a_whole_channel_s_unit_is_held_until_the_site_does_too(begin, path, tmp_path):
    bench, logger = begin(at=1)
    for record, unit in enumerate(["um/m", "mm/m"]):
        path.write_text(f"time,{','.join(f'{x} ({unit})' for x in logger.names)}\n{logger.lines([record])}")
        bench.run()
    assert len(bench.verdicts()) == 1 and "mm/m" in bench.warning
    bench.revise(wired_site(tmp_path / "revised", more='unit = "mm/m"'))
    assert [readings(each) for each in bench.run()] == [logger.values(1)]


def test_a_long_file_keeps_the_order_of_dates_that_0_4_0_had_learnt(begin, path):
    bench, _ = begin(start_s=datetime(2027, 4, 3, 8, tzinfo=UTC).timestamp())
    bench.spool.state.habits = {zlib.crc32(b"time,sensor,value"): {"date_order": "dmy"}}
    append(path, long("03/04/2027 08:00:00", NORTH + SOUTH, "601"))
    assert [each.time_ms / 1000 for each in bench.run()] == [bench.now_s]


def test_a_wide_file_s_temperature_yields_to_a_source_of_temperatures(begin, path):
    warmth = path.with_name("air.csv")
    bench, logger = begin(columns=BASELINES, temperatures=(str(warmth),))
    append(path, f"{logger.header.strip()},temperature\n{TIME}{',601' * 8},48\n")
    bench.run()
    append(warmth, f"{logger.header}{TIME}{',20' * 8}\n")
    assert [readings(each) for each in bench.run()] == [[1] * 8]


@pytest.mark.parametrize("site_unit", ["", 'unit = "microstrain"'])
@pytest.mark.parametrize(("places", "order"), [(["in", "out"], 1), (["N", "S"], -1)])
def test_a_logger_whose_headings_name_places_is_judged_beside_one_with_units(
    begin, path, site_unit, places, order
):
    bench, _ = begin(path.parent, more=site_unit)
    verdicts = []
    for name, sensors, labels in [("north", NORTH, places * 2), ("south", SOUTH, ["uStr"] * 4)][::order]:
        header = ",".join(map("{} ({})".format, sensors, labels))
        append(path.with_name(f"{name}.csv"), f"time,{header}\n{TIME}{',600' * 4}\n")
        verdicts += bench.run()
    assert [each.covered for each in verdicts + bench.run(15)] == [8]


COMMA = '[readings]\ndecimal_mark = ","'
TOA5 = "TOA5,South\nTIMESTAMP,H5\nTS,\n,Smp\n"


@pytest.mark.parametrize("form", ["csv", "toa5", "message"])
def test_a_stated_decimal_comma_makes_no_thousands_where_commas_part_the_cells(begin, path, form):
    bench, logger = begin(path.parent, more=COMMA)
    append(path, f"time;H1;H2\n{TIME};601,234;1.234\n")
    append(path.with_name("quoted.csv"), f'time,H3,H4\n{TIME},"603,234",1.235\n')
    if form == "message":
        bench.hear(("south", f"time,H5\n{TIME},605.325\n"))
    else:
        append(path.with_name("south.csv"), (TOA5 if form == "toa5" else "time,H5\n") + f"{TIME},605.325\n")
    assert readings(bench.run(15)[0]) == [601, 603] + [605] * (form == "toa5")
    append(path, "".join(f"{logger.stamp(n)};601,5;\n" for n in (-3, -2, -1)))
    append(path.with_name("quoted.csv"), "".join(f'{logger.stamp(n)},"603,5",\n' for n in (-3, -2, -1)))
    assert {1234, 1235} <= {x for each in bench.run(15) for x in readings(each)}
    if form != "toa5":
        assert "in '605.325' the point may mark thousands" in bench.warning
        line = "".join(f"{logger.stamp(n)},606.25\n" for n in (1, 2, 3))
        if form == "message":
            bench.hear(("south", f"time,H5\n{line}"))
        else:
            append(path.with_name("south.csv"), line)
        assert {605, 606} <= {x for each in bench.run(60) for x in readings(each)}
    assert "thousands" not in bench.warning


def test_a_stated_decimal_comma_counts_for_a_logger_that_has_every_sensor(begin, path):
    bench, logger = begin(more=COMMA)
    append(path, f"{logger.header}{TIME}{',1.002' * 8}\n")
    assert [*map(readings, bench.run(15))] == [[1002] * 8]


def test_a_logger_that_shows_the_stated_decimal_comma_has_it_in_earlier_and_later_lines(begin, path):
    bench, logger = begin(path.parent, at=6, more=COMMA)
    for n, cell in enumerate(["1.001", *['"999,25"'] * 3, "998", "1.002"]):
        append(path.with_name(f"de_{n}.csv"), f"time,H1\n{logger.stamp(n)},{cell}\n")
        bench.run(15)
        bench.restart()
    assert {x for each in bench.verdicts() for x in readings(each)} == {1001, 999, 998, 1002}


@pytest.mark.parametrize(
    ("more", "decimals", "first"), [(COMMA, 325, []), ('[readings]\nheadings = {3 = ""}', 3, [605])]
)
def test_a_setting_that_one_logger_needs_misreads_no_other(begin, path, tmp_path, more, decimals, first):
    bench, _ = begin(path.parent, more=more)
    append(path, f"time\tH5\tH6\n{TIME}\t605.{decimals}\t606.{decimals}\n")
    assert [x for each in bench.run(15) for x in readings(each)] == first and "kept" in bench.warning
    declared = f'[sources.pier]\npaths = "{path}"\nseparator = "\\t"\ndecimal_mark = "."'
    bench.revise(wired_site(tmp_path / "revised", more=f"{more}\n{declared}"))
    assert readings(bench.run(15)[-1]) == [605, 606] and "kept" not in bench.warning


def south(logger, records):
    return "".join(f"{logger.stamp(n)},{600 + n},{'ERR' if n == 1 else 600 + n}\n" for n in records)


@pytest.mark.parametrize("between", ["", "\n", "# battery low\n"])
@pytest.mark.parametrize("size", [1, 3, 6])
def test_records_above_another_logger_s_first_row_are_held_until_that_is_taken_out(
    begin, path, tmp_path, size, between
):
    bench, logger = begin(path.parent, at=5, more="[readings]\nfirst_row = 5")
    for first in range(0, 6, size):
        lines = south(logger, [first]) + between + south(logger, range(first + 1, first + size))
        append(path.with_name(f"tower_{first}.csv"), f"time,H5,H6\n{lines}")
    assert 600 not in {x for each in bench.run(15) for x in readings(each)}
    bench.restart()
    bench.run()
    assert "take first_row out" in bench.warning
    bench.revise(wired_site(tmp_path / "revised"))
    bench.run(30)
    assert {x for each in bench.verdicts() for x in readings(each)} == {*range(600, 606)}
    assert "first_row out" not in bench.warning


def test_one_logger_s_first_row_hides_no_records_of_another(begin, path):
    own = f'[sources.pier]\npaths = "{path}"\nfirst_row = 5'
    bench, logger = begin(path.parent, at=5, more=own)
    append(path, f"time,H1\n,ue\nfactor,2.1\nohms,120\n{logger.stamp(5)},605\n")
    append(path.with_name("tower.csv"), f"time,H5,H6\n{south(logger, range(6))}")
    assert {x for each in bench.run(15) for x in readings(each)} == {*range(600, 606)}
    assert "kept" not in bench.warning


@pytest.mark.parametrize("sensors", [4, 8])
@pytest.mark.parametrize("checks", [[0], [0, 5000]], ids=str)
def test_dated_checks_above_first_row_are_not_judged(begin, path, checks, sensors):
    bench, logger = begin(path.parent, at=2, more=f"[readings]\nfirst_row = {len(checks) + 2}")
    append(path, f"time,{','.join((NORTH + SOUTH)[:sensors])}\n")
    for n, value in *enumerate(checks), (2, 600):
        append(path, f"{logger.stamp(n)}{f',{value}' * sensors}\n")
    assert [*map(readings, bench.run(15))] == [[600] * sensors]
    assert ("first_row" in bench.warning) == (sensors < 8)
