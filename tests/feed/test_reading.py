"""A feed reads by the file reader's rules, and one faulty line costs only itself."""

import os
import random
from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import pytest

from harness.feeds import append, readings, wired_site

NAMES = [f"H{n}" for n in range(1, 9)]
VALUES = list(range(601, 609))
CELLS = ",".join(map(str, VALUES))


def toa5(station="Pier", names=NAMES):
    rows = (
        ["TOA5", station, "CR1000X", "4711", "CR1000X.Std.07", "CPU:pier.CR1X", "1234", "Strain"],
        ["TIMESTAMP", "RECORD", "Batt", *names],
        ["TS", "RN", "Volts", *["µe"] * len(names)],
        ["", "", "Min", *["Smp"] * len(names)],
    )
    return "".join(",".join(f'"{cell}"' for cell in row) + "\r\n" for row in rows).encode("cp1252")


def test_a_toa5_file_is_read_as_it_is_with_its_markers(begin, path):
    bench, _ = begin(at=1, more='[readings]\ntime_zone = "+02:00"')
    for line in toa5().splitlines(True):
        append(path, line)
        bench.run()
    append(path, f'"2027-03-25 10:00:00",0,12.5,{CELLS}\r\n')
    append(path, '"2027-03-25 10:00:30",1,12.5,"NAN",-7999,"INF",-2147483648,605,606,607,608\r\n')
    first, second = bench.run(15)
    assert (readings(first), readings(second), second.no_reading) == (VALUES, VALUES[4:], [(0, 4)])
    assert datetime.fromtimestamp(first.time_ms / 1000, UTC).hour == 8 and not bench.warning


def test_two_loggers_with_like_fields_share_a_round(begin, path, tmp_path):
    bench, _ = begin(path.parent)
    rows = (f"{station}.G{n},strain,0,0,0\n" for station in ("Pier", "Tower") for n in range(4))
    revised = wired_site(tmp_path / "revised")
    (revised.folder / "sensors.csv").write_text("sensor,channel,x,y,z\n" + "".join(rows))
    bench.revise(revised)
    for station, cells in ("Tower", "605,606,607,608"), ("Pier", "601,602,603,604"):
        record = f'"2027-03-25 08:00:00",0,12,{cells}\r\n'.encode()
        append(path.with_name(f"{station}.dat"), toa5(station, [f"G{n}" for n in range(4)]) + record)
        bench.run(2)
    assert [(each.status, readings(each)) for each in bench.verdicts()] == [("complete", VALUES)]


@pytest.mark.parametrize("together", [False, True])
def test_a_new_header_within_a_file_moves_the_columns(begin, path, together):
    bench, logger = begin(at=2)
    header = f"time,{','.join(NAMES[::-1])}\n"
    for text in logger.header, logger.lines([0]), header, logger.lines([1]), logger.lines([2]):
        append(path, text)
        if not together:
            bench.run()
            bench.restart()
    bench.run()
    wanted = [logger.values(0), logger.values(1)[::-1], logger.values(2)[::-1]]
    assert [readings(each) for each in bench.verdicts()] == wanted and not bench.warning


@pytest.mark.parametrize(
    ("cell", "more", "warning"),
    [
        ("ERR", "", 'set missing = ["ERR"]'),
        ("-9999", "", "set missing = [-9999]"),
        ("-9999", "[readings]\nmissing = [-9999]", ""),
        ("5000", "range = [0, 3000]", ""),
    ],
)
def test_a_marker_is_no_reading_and_costs_no_other(begin, path, cell, more, warning):
    bench, logger = begin(more=more)
    append(path, f"{logger.header}{logger.stamp(0)},{CELLS.replace('601', cell)}\n")
    (verdict,) = bench.run(15)
    assert (verdict.no_reading, readings(verdict)) == ([(0, 1)], VALUES[1:])
    assert warning in bench.warning and bool(warning) == bool(bench.warning)


def test_readings_may_pass_through_a_marker_s_number(begin, path):
    bench, logger = begin()
    append(path, f"{logger.header}{logger.stamp(0)},{','.join(map(str, range(995, 1003)))}\n")
    assert [readings(each) for each in bench.run()] == [list(range(995, 1003))]


@pytest.mark.parametrize(
    ("line", "warning"),
    [
        (f"yesterday,{CELLS}", "row 22: the time 'yesterday' is not a date"),
        (f"2099-01-01T00:00:00Z,{CELLS}", "row 22: the time 2099-01-01 00:00:00 UTC lies ahead"),
        ("2027-03-25T08:10:00Z,601,602", "row 22: this short row may have been cut"),
        (f"2027-03-25T08:10:00Z,601,602027-03-25T08:10:30Z,{CELLS}", "row 22"),
    ],
)
def test_a_faulty_line_is_named_and_costs_only_itself(begin, path, line, warning):
    bench, logger = begin(at=40)
    append(path, logger.header + logger.lines(range(20)) + f"{line}\n" + logger.lines(range(21, 40)))
    assert [readings(each) for each in bench.run(15)] == [logger.values(n) * (n != 20) for n in range(40)]
    assert f"pier.csv, {warning}" in bench.warning


@pytest.mark.parametrize("cells", [f"{CELLS},{CELLS}", '"601,60"' + ",600" * 7])
def test_a_damaged_first_line_spoils_no_later_one(begin, path, cells):
    bench, logger = begin(at=1)
    append(path, f"{logger.header}{logger.stamp(0)},{cells}\n")
    bench.run()
    append(path, f"{logger.stamp(1)},{CELLS}.25\n")
    assert [readings(each) for each in bench.run()] == [VALUES]


@pytest.mark.parametrize("seed", range(int(os.environ.get("SEEDS", 8))))
def test_no_damage_to_a_file_or_a_message_stops_the_feed(begin, path, seed):
    (bench, logger), draw = begin(path.parent, at=20), random.Random(seed)
    wide = (logger.header + logger.lines(range(4))).encode()
    long = b"time;sensor;value;temp\n" + b"25.03.2027 08:00:30;H1;601,5;20\n" * 3
    json = f'[{{"time": "{TIME}", {PAIRS}}}, {{"ts": 1805961600, "value": 6, "sensor": "H1"}}]'.encode()
    junk = [
        *(bytes([byte]) for byte in b'\0\n\r",;\xff-9e{['),
        b"",
        b"\xff\xfe",
        b"9" * 30,
        b"\\ud800",
        wide,
        toa5(),
    ]
    for number in range(30):
        content = bytearray(
            draw.choice([wide, long, json, toa5() + f'"{TIME}",0,12,{CELLS}\r\n'.encode() * 2])
        )
        for at in (draw.choice([0, *draw.choices(range(len(content)), k=5)]) for _ in range(3)):
            content[at : at + draw.choice([0, 1, 20])] = draw.choice(junk)
        hear(bench, ("bridge", bytes(content)))
        path.with_name(f"{number % 5}.csv").write_bytes(content[: (cut := draw.randrange(300))])
        bench.run()
        append(path.with_name(f"{number % 5}.csv"), bytes(content[cut:]))
    path.with_name("0.csv").write_text(logger.header + logger.lines([15]))
    assert logger.values(15) in map(readings, bench.run(20)), bench.warning


def test_lines_with_two_meanings_are_held_until_a_revision_decides(begin, path, tmp_path):
    bench, logger = begin(start_s=datetime(2027, 3, 2, 8, tzinfo=UTC).timestamp())
    append(path, f"{logger.header}02/03/2027 08:00:00,{CELLS}\n")
    assert bench.run(15) == [] and "set date_order" in bench.warning and "import" not in bench.warning
    path.write_text("")
    bench.revise(wired_site(tmp_path / "revised", more='[readings]\ndate_order = "dmy"'))
    assert [(each.time_ms / 1000, readings(each)) for each in bench.run()] == [(logger.start_s, VALUES)]
    assert not bench.warning


@pytest.mark.parametrize("hour", ["03", "10"])
def test_a_logger_on_local_time_is_told_to_name_its_zone(begin, path, hour):
    bench, logger = begin()
    append(path, f"{logger.header}2027-03-25 {hour}:00:00,{CELLS}\n")
    bench.run()
    assert "set time_zone" in bench.warning


def test_what_earlier_lines_have_proved_holds_for_later_ones(begin, path):
    bench, logger = begin(start_s=datetime(2027, 4, 1, tzinfo=UTC).timestamp())
    append(path, f"{logger.header.replace(',', ';')}31.03.2027 23:59:30{';600,2' * 8}\n")
    bench.run()
    bench.restart()
    append(path, f"01.04.2027 00:00:00{';601,125' * 8}\n")
    assert [(each.tick, readings(each)) for each in bench.run()] == [(1, [601] * 8)]


@pytest.mark.parametrize("round_seconds", [600, 3600])
@pytest.mark.parametrize("live", [False, True])
def test_the_repeated_hour_of_autumn_gets_its_own_rounds(begin, path, round_seconds, live):
    start_s, count = datetime(2027, 10, 30, 23, tzinfo=UTC).timestamp(), 4 * 3600 // round_seconds
    more = '[readings]\ntime_zone = "Europe/Berlin"'
    bench, logger = begin(at=0 if live else count, more=more, round_seconds=round_seconds, start_s=start_s)
    append(path, logger.header)
    for record in range(count):
        local = datetime.fromtimestamp(start_s + record * round_seconds, ZoneInfo("Europe/Berlin"))
        append(path, logger.lines([record]).replace(logger.stamp(record), f"{local:%F %T}"))
        if live or record == count - 1:
            bench.run(round_seconds)
    assert [readings(each) for each in bench.verdicts()] == [logger.values(n) for n in range(count)]


BASELINES = {"zero": 500, "per_kelvin": 5}
COMPENSATED = list(range(1, 9))


def test_a_round_awaits_its_temperatures_and_late_ones_give_a_late_verdict(begin, path):
    warmth = path.with_name("air.csv")
    bench, logger = begin(columns=BASELINES, temperatures=(str(warmth),))
    append(path, f"{logger.header}{logger.stamp(0)},{CELLS}\n")
    assert bench.run(10) == []
    append(warmth, f"{logger.header}{logger.stamp(0)}{',20' * 7},-127\n")
    assert [readings(each) for each in bench.run(20)] == [COMPENSATED[:7]]
    append(path, f"{logger.stamp(1)},{CELLS}\n")
    assert [each.no_reading for each in bench.run(15)] == [[(0, 8)]] and "no temperature" in bench.warning
    append(warmth, f"{logger.stamp(1)}{',20' * 8}\n")
    assert [(each.tick, readings(each)) for each in bench.run()] == [(1, COMPENSATED)]


def test_temperatures_that_come_before_a_batch_make_no_empty_rounds(begin, path):
    warmth = path.with_name("air.csv")
    bench, logger = begin(columns=BASELINES, temperatures=(str(warmth),))
    append(path, logger.header)
    append(warmth, logger.header)
    for record in range(6):
        append(warmth, f"{logger.stamp(record)}{',20' * 8}\n")
        bench.run(30)
    append(path, "".join(f"{logger.stamp(record)},{CELLS}\n" for record in range(6)))
    bench.run()
    assert [readings(each) for each in bench.verdicts()] == [COMPENSATED] * 6


def test_one_toa5_file_may_hold_the_temperatures_too(begin, path):
    headings = ", ".join(
        [*(f'{n + 3} = ""' for n in range(1, 9)), *(f'{n + 11} = "H{n}"' for n in range(1, 9))]
    )
    more = f"[readings.temperatures]\nheadings = {{{headings}}}"
    bench, _ = begin(columns=BASELINES, more=more, temperatures=(str(path),))
    head = toa5(names=[*NAMES, *(f"T{n}" for n in range(8))]).replace(
        b',"\xb5e"' * 8 + b"\r", b',"C"' * 8 + b"\r"
    )
    append(path, head + f'"2027-03-25 08:00:00",0,12.5,{CELLS}{",20" * 8}\r\n'.encode())
    assert [readings(each) for each in bench.run()] == [COMPENSATED]


def hear(bench, *messages):
    bench.hear(*messages)
    return bench.run()


TIME = "2027-03-25T08:00:00Z"
PAIRS = ", ".join(f'"{name}": {value}' for name, value in zip(NAMES, VALUES, strict=True))


@pytest.mark.parametrize(
    "form",
    [
        f'{{"sensor": "NAME", "value": VALUE, "time": "{TIME}"}}',
        '{"value": VALUE.125, "ts": 1805961600000, "rssi": -70}',
        f'[{{"Timestamp": 1805961600.0, {PAIRS}}}]',
        f'{{"ts": 1805961600000, "values": {{{PAIRS}}}}}',
        f"NAME,VALUE,{TIME}",
        f"NAME,VALUE,{TIME}\0",
        f"time;{';'.join(NAMES)}\n{TIME};{CELLS.replace(',', ';')}",
    ],
)
def test_each_form_of_message_gives_the_same_round(begin, path, form):
    bench, logger = begin(path.parent)
    pairs = zip(NAMES, map(str, VALUES), strict=True)
    found = hear(bench, *((f"bridge/{n}", form.replace("NAME", n).replace("VALUE", v)) for n, v in pairs))
    assert [(each.time_ms / 1000, readings(each)) for each in found] == [(logger.start_s, VALUES)]
    assert not bench.warning


@pytest.mark.parametrize(
    "form", [f"NAME,VALUE,{TIME},20", f'{{"value": VALUE, "time": "{TIME}", "temp": 20}}']
)
def test_a_message_may_bring_its_temperature(begin, path, form):
    bench, _ = begin(path.parent, columns=BASELINES)
    pairs = zip(NAMES, map(str, VALUES), strict=True)
    found = hear(bench, *((n, form.replace("NAME", n).replace("VALUE", v)) for n, v in pairs))
    assert [readings(each) for each in found] == [COMPENSATED] and not bench.warning


@pytest.mark.parametrize(
    ("payload", "warning"),
    [
        ("900", "has no time"),
        ('{"value": 900}', "has no time"),
        ("[[1]]", "has no time"),
        ('{"value": 9', "is not JSON"),
        ("[" * 100_000, "is not JSON"),
        (b"\xff\x00\n\x80\n\x01", "bridge/H1"),
        (f"H9,900,{TIME}", "sensor 'H9' is not in sensors.csv"),
        ('{"value": 900, "time": 12}', "a live record needs its date and time"),
        (f"H9,900,{TIME}\nEND", "this record has no time"),
        (f"{TIME},H1,900", "is not in the form H1,601.2,"),
    ],
    ids=range(10),
)
def test_an_unfit_message_is_named_and_costs_no_other(begin, path, payload, warning):
    bench, _ = begin(path.parent)
    found = hear(bench, ("bridge/H1", payload), ("bridge/all", f'{{"time": "{TIME}", {PAIRS}}}'))
    assert [readings(each) for each in found] == [VALUES] and warning in bench.warning
