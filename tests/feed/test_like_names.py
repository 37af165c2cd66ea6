"""Files, devices and sensors whose names are alike are never taken for each other."""

import json
import os
import shutil

import pytest

from harness.feeds import append, readings, wired_site
from harness.known import known_issue, symptom
from harness.made_servers import chirpstack, things_stack
from harness.slices import small_slices
from oddspan.feed.held import by_cause
from oddspan.log.values import values_of

NORTH, SOUTH = "time,H1,H2\n", "time,H5,H6\n"
UPLINKS = '[sources.nodes]\ntopic = "mqtt://broker/#"\nvalue_column = "strain"\nformat = "{}"\n'


def by_sensor(bench):
    bench.run(60)
    pairs = {(f"H{n + 1}", x.value) for each in bench.verdicts() for n, x in values_of(each).items()}
    return {name: sorted(value for own, value in pairs if own == name) for name, _ in pairs}


def write(bench, file, text):
    file.parent.mkdir(parents=True, exist_ok=True)
    append(file, text)
    bench.now_s += 1
    os.utime(file, (bench.now_s, bench.now_s))
    bench.run()


PAIRS = [
    ("north/strain.csv", "south/strain.csv"),
    ("01/strain.csv", "02/strain.csv"),
    ("2041/strain.csv", "2042/strain.csv"),
    ("strain.csv", "south/strain.csv"),
    ("north/2027-03-25/strain.csv", "south/2027-03-25/strain.csv"),
    ("strain.csv", "strain-2.csv"),
]


@pytest.mark.parametrize("is_declared", [True, False])
@pytest.mark.parametrize("rotated", [0, 1])
@pytest.mark.parametrize("names", PAIRS, ids="+".join)
def test_a_rotated_file_keeps_its_own_header_beside_a_namesake(begin, path, names, rotated, is_declared):
    glob, files = f"{path.parent}/**/*.csv*", [path.parent / each for each in names]
    bench, logger = begin(glob, at=2, more=f'[sources.piers]\npaths = "{glob}"' * is_declared)
    for file, header, value in zip(files, (NORTH, SOUTH), (601, 605), strict=True):
        write(bench, file, f"{header}{logger.stamp(0)},{value},600\n")
    shutil.copy2(files[rotated], f"{files[rotated]}.1")
    os.truncate(files[rotated], 0)
    for file, value in zip(files, (611, 615), strict=True):
        write(bench, file, f"{logger.stamp(1)},{value},600\n")
    assert by_sensor(bench) == {"H1": [601, 611], "H2": [600], "H5": [605, 615], "H6": [600]}


@pytest.mark.parametrize("names", PAIRS, ids="+".join)
def test_a_first_file_without_a_header_is_held_and_gets_no_namesake_s(begin, path, names):
    bench, logger = begin(f"{path.parent}/**/*.csv*", at=2)
    write(bench, path.parent / names[0], f"{NORTH}{logger.stamp(0)},601,600\n")
    write(bench, path.parent / names[1], f"{logger.stamp(1)},615,600\n")
    assert by_sensor(bench) == {"H1": [601], "H2": [600]} and "Lines that are kept" in bench.warning


@pytest.mark.parametrize(
    "form", ["{}/2027-03-2{}/strain.csv", "{}/2027/03/2{}/strain.csv", "{}/old/strain.csv.{}"]
)
def test_each_logger_s_headless_file_in_another_folder_has_that_logger_s_header(begin, path, form):
    bench, logger = begin(at=2, more=f'[sources.piers]\npaths = "{path.parent}/**/*.csv*"')
    for side, header in ("north", NORTH), ("south", SOUTH):
        write(bench, path.parent / form.format(side, 4), f"{header}{logger.stamp(0)},600,600\n")
    for side, value in ("north", 611), ("south", 615):
        name = f"{side}/strain.csv" if "old" in form else form.format(side, 5)
        write(bench, path.parent / name, f"{logger.stamp(1)},{value},600\n")
    assert by_sensor(bench) == {"H1": [600, 611], "H2": [600], "H5": [600, 615], "H6": [600]}


def test_a_later_file_with_the_inode_and_the_head_of_an_empty_one_hands_on_its_own_head(begin, path):
    bench, logger = begin(at=3)
    write(bench, path, NORTH)
    for copy, text in (1, f"{SOUTH}{logger.stamp(0)},605,600\n"), (0, f"{logger.stamp(1)},611,600\n"):
        file = path.with_name("pier.csv.1") if copy else path
        append(file, text)
        os.utime(file, (bench.now_s + 2 - copy,) * 2)
    os.rename(path, kept := path.with_name(".kept"))  # It keeps the inode, as a reuse of that would.
    bench.run()
    kept.rename(path)
    bench.run()
    path.write_text(f"{logger.stamp(2)},621,600\n")
    assert by_sensor(bench)["H1"] == [611, 621]


def uplink(form, eui, stamp, value):
    if form == "chirpstack":
        return chirpstack("H1", stamp, {"strain": value}, deviceInfo={"deviceName": "H1", "devEui": eui})
    names = {"device_id": "h1", "application_ids": {"application_id": eui}}
    return things_stack("H1", stamp, {"strain": value}, end_device_ids=names)


@pytest.mark.parametrize("form", ["chirpstack", "things-stack"])
def test_two_devices_of_one_name_are_held_until_one_is_ignored(begin, tmp_path, form):
    bench, logger = begin(at=4, more=UPLINKS.format(form), connects=False)
    for record in range(4):
        for eui, offset, value in ("00ff", 0, 600), ("00aa", 0.2, 300):
            bench.hear((eui, json.dumps(uplink(form, eui, logger.stamp(record + offset), value + record))))
        bench.run()
        bench.restart()
    bench.run(60)
    assert "the devices 00aa and 00ff both send as H1" in bench.warning
    assert not {601, 602, 603} & {*by_sensor(bench)["H1"]}
    bench.revise(wired_site(tmp_path / "revised", more=UPLINKS.format(form) + 'ignore = ["00ff"]'))
    assert {301, 302, 303} <= (found := {*by_sensor(bench)["H1"]}) and not {601, 602, 603} & found
    assert "kept" not in bench.warning


def test_a_device_that_takes_another_s_place_is_read_at_once(begin):
    bench, logger = begin(at=4, more=UPLINKS.format("chirpstack"), connects=False)
    for record, eui in enumerate(["00aa", "00aa", "00ff", "00ff", "00ff"]):
        bench.hear((eui, json.dumps(uplink("chirpstack", eui, logger.stamp(record), 600 + record))))
    assert by_sensor(bench) == {"H1": [600, 601, 602, 603, 604]} and "kept" not in bench.warning


def test_the_held_lines_of_like_sensors_and_files_are_listed_and_dropped_apart(begin, path, tmp_path):
    more = f'[sources.pier]\npaths = "{path.parent}/*"\nsensor_column = "sensor"\nvalue_column = "value"'
    bench, logger = begin(at=2, more=more)
    for file, name, record in (
        ("pier1", "H9", 0),
        ("pier1", "H999", 0),
        ("pier2", "H9", 1),
        ("pier1", "H9", 2),
    ):
        own = path.with_name(f"{file}.csv")
        write(
            bench,
            own,
            "time,sensor,value\n" * (not own.exists()) + f"{logger.stamp(record)},{name},60{record}\n",
        )
    assert sorted(each.lines for each in by_cause(bench.spool).values()) == [1, 1, 2]
    bench.release("H999", drop=True)
    bench.release("pier2", drop=True)
    bench.revise(wired_site(tmp_path / "revised", 9, more=more))
    assert [x for each in bench.run(60) for x in readings(each)] == [600, 602]


def test_held_lines_that_came_together_name_all_their_sensors(begin, path):
    bench, logger = begin()
    write(bench, path, "time,sensor,value\n" + "".join(f"{logger.stamp(0)},H{n},600\n" for n in (1, 9, 999)))
    assert [each.subjects for each in by_cause(bench.spool).values()] == ["H9, H999"]


@pytest.mark.parametrize("copy", ["south/strain.csv.1", "south/old/strain.csv.1"])
def test_a_logger_that_shows_only_a_copy_at_first_shares_no_head_with_a_namesake(begin, path, copy):
    bench, logger = begin(f"{path.parent}/**/*.csv*", at=2)
    write(bench, path.parent / copy, f"{SOUTH}{logger.stamp(0)},605,600\n")
    write(bench, path.parent / "north/strain.csv", f"{NORTH}{logger.stamp(0)},601,600\n")
    write(bench, path.parent / "south/strain.csv", f"{logger.stamp(1)},615,600\n")
    assert by_sensor(bench) == {"H1": [601], "H2": [600], "H5": [605, 615], "H6": [600]}


@pytest.mark.parametrize(
    "folders", ["2027/3/9 2027/3/10", "2027-3-9 2027-3-10", "9.3.2027 10.3.2027", "2026 2027"]
)
def test_a_headless_file_keeps_the_header_of_the_last_day_or_year(begin, path, folders):
    bench, logger = begin(f"{path.parent}/**/*.csv", at=2)
    first, second = (path.parent / each / "strain.csv" for each in folders.split())
    write(bench, first, f"{NORTH}{logger.stamp(0)},601,600\n")
    write(bench, second, f"{logger.stamp(1)},611,600\n")
    assert by_sensor(bench) == {"H1": [601, 611], "H2": [600]}


def beside_a_copy(begin, path, is_numbered, more=""):
    """By sensor, after another logger has begun a file without a header."""
    bench, logger = begin(at=3, more=f'[sources.piers]\npaths = "{path.parent}/**/*.csv*"\n{more}')
    own, copy = (path.parent / "north" / x for x in ("strain.csv", "strain-1.csv"))
    write(bench, own if is_numbered else own.with_suffix(".csv.1"), f"{NORTH}{logger.stamp(0)},601,600\n")
    if is_numbered:
        own.rename(copy)
        write(bench, own, f"{logger.stamp(1)},601,600\n")
    other = "north/strain-2.csv" if is_numbered else "south/strain.csv"
    write(bench, path.parent / other, f"{logger.stamp(2)},615,600\n")
    return by_sensor(bench)


@pytest.mark.parametrize("is_numbered", [False, True])
def test_a_declared_header_goes_before_that_of_another_logger_s_copy(begin, path, is_numbered):
    found = beside_a_copy(begin, path, is_numbered, 'header = ["time", "H5", "H6"]')
    assert found == {"H1": [601], "H2": [600], "H5": [615], "H6": [600]}


@pytest.mark.parametrize("is_numbered", [False, True])
def test_a_new_logger_s_headless_file_gets_no_header_from_another_s_copy(begin, path, is_numbered):
    found = beside_a_copy(begin, path, is_numbered)
    assert found["H1"] == [601]


def test_a_headless_file_beside_a_lone_copy_is_held_until_its_header_is_declared(begin, path, tmp_path):
    source = f'[sources.piers]\npaths = "{path.parent}/**/*.csv*"\n'
    bench, logger = begin(at=2, more=source)
    write(bench, path.parent / "old/strain.csv.1", f"{NORTH}{logger.stamp(0)},601,600\n")
    write(bench, path.parent / "new/strain.csv", f"{logger.stamp(1)},611,600\n")
    assert by_sensor(bench)["H1"] == [601]
    assert "under no header of their own; set header in site.toml's [sources.piers]" in bench.warning
    bench.revise(wired_site(tmp_path / "revised", more=source + 'header = ["time", "H1", "H2"]'))
    assert by_sensor(bench)["H1"] == [601, 611] and "kept" not in bench.warning


def test_a_device_that_comes_back_after_its_stand_in_is_read_at_once(begin):
    bench, logger = begin(at=5, more=UPLINKS.format("chirpstack"), connects=False)
    for record, eui in enumerate(["00aa", "00aa", "00ff", "00ff", "00aa", "00aa"]):
        bench.hear((eui, json.dumps(uplink("chirpstack", eui, logger.stamp(record), 600 + record))))
    assert by_sensor(bench) == {"H1": [*range(600, 606)]} and "kept" not in bench.warning


@known_issue("a device's second return is taken for sending in turn")
def test_a_stand_in_that_serves_a_second_time_is_read_at_once(begin):
    bench, logger = begin(at=7, more=UPLINKS.format("chirpstack"), connects=False)
    for record, eui in enumerate(["00aa", "00aa", "00ff", "00ff"] * 2):
        bench.hear((eui, json.dumps(uplink("chirpstack", eui, logger.stamp(record), 600 + record))))
    found = by_sensor(bench)["H1"]
    assert found[:6] == [*range(600, 606)]
    with symptom():
        assert found == [*range(600, 608)]


@pytest.mark.parametrize("stands_in", [range(20, 40), range(20, 60)], ids=["for a while", "for good"])
def test_a_device_that_stands_in_amid_a_long_backlog_is_no_namesake(begin, stands_in):
    bench, logger = begin(at=60, more=UPLINKS.format("chirpstack"), connects=False)
    with small_slices(0):
        for records in range(2), range(2, 60):
            for record in records:
                eui = "00ff" if record in stands_in else "00aa"
                bench.hear((eui, json.dumps(uplink("chirpstack", eui, logger.stamp(record), 600 + record))))
            bench.run(70)
    assert sorted(by_sensor(bench)["H1"]) == [*range(600, 660)] and "kept" not in bench.warning


@pytest.mark.parametrize("lost", [None, 4])
def test_a_namesake_that_keeps_its_pace_is_not_taken_for_a_device_that_is_back(begin, lost):
    bench, logger = begin(at=14, more=UPLINKS.format("chirpstack"), connects=False)
    for record in range(14):
        own = [("00ff", record, 700)] + [("00aa", record + 0.2, 600 + record)] * (record % 2 == 0)
        for eui, at, value in own[: 1 if record == lost else 2]:
            bench.hear((eui, json.dumps(uplink("chirpstack", eui, logger.stamp(at), value))))
    assert {*by_sensor(bench)["H1"]} <= {600, 602, 700} and "both send as H1" in bench.warning


@known_issue("a namesake's first pair of uplinks passes for a stand-in's")
def test_two_namesakes_that_each_send_in_pairs_are_held(begin):
    bench, logger = begin(at=6, more=UPLINKS.format("chirpstack"), connects=False)
    for record in range(6):
        for eui, offset in ("00aa", 0), ("00aa", 0.1), ("00ff", 0.3), ("00ff", 0.4):
            bench.hear((eui, json.dumps(uplink("chirpstack", eui, logger.stamp(record + offset), 600))))
    bench.run(60)
    held = sum(each.lines for each in by_cause(bench.spool).values())
    assert held >= 9
    with symptom():
        assert held >= 10


@known_issue("a record is held only if the other device has sent since this one's last")
def test_a_namesake_that_sends_twice_as_often_has_no_record_judged(begin):
    bench, logger = begin(at=14, more=UPLINKS.format("chirpstack"), connects=False)
    for record in range(14):
        for eui, at in [("00ff", record)] + [("00aa", record + 0.2)] * (record % 2 == 0):
            value = 700 + record if eui == "00ff" else 600
            bench.hear((eui, json.dumps(uplink("chirpstack", eui, logger.stamp(at), value))))
    found = by_sensor(bench)["H1"]
    assert "both send as H1" in bench.warning
    with symptom():
        assert max(found) < 704


@pytest.mark.parametrize(
    ("own", "others", "is_taken"),
    [([3, 9], range(12), False), ([0, 1, 8, 14], range(9, 14), True)],
    ids=["a slow namesake", "a device that lost uplinks before its repair"],
)
def test_a_device_s_last_interval_alone_does_not_say_whether_it_is_back(begin, own, others, is_taken):
    bench, logger = begin(at=14, more=UPLINKS.format("chirpstack"), connects=False)
    for at, eui in sorted([*((n, "00aa") for n in own), *((n + 0.2, "00ff") for n in others)]):
        bench.hear(
            (eui, json.dumps(uplink("chirpstack", eui, logger.stamp(at), 700 if at == own[-1] else 600)))
        )
    assert (700 in by_sensor(bench)["H1"]) == is_taken
