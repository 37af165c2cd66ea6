import errno
from datetime import UTC, datetime, timedelta
from pathlib import Path
from unittest.mock import patch
from zoneinfo import ZoneInfo

import numpy as np
import pytest
from numpy import nan
from numpy.testing import assert_array_equal

from oddspan.downloads.toa5 import import_toa5
from oddspan.errors import UserError
from oddspan.site.load import load_site


def logger(folder, name, fields, records, station="Pier", serial=1, unit="µm/m", first=0):
    """Each record is (a whole stamp, or the minute and second after eight o'clock; cells)."""
    lines = [f'"TOA5","{station}","CR1000X","{serial}","Std.05","CPU:bridge.CR1X","2","Fast"']
    lines.append('"TIMESTAMP","RECORD",' + ",".join(f'"{field}"' for field in fields))
    lines += ['"TS","RN"' + f',"{unit}"' * len(fields), '"",""' + ',""' * len(fields)]
    lines += [
        f'"{"2027-03-02 08:" * (len(time) < 6)}{time}",{n},{cells}'
        for n, (time, cells) in enumerate(records, first)
    ]
    (folder / name).write_bytes("\r\n".join(lines).encode())
    return folder / name


def values(folder):
    site = load_site(folder)
    readings = site.readings(range(site.sensors))
    resolution = np.array([channel.resolution for channel in site.channels])[site.channel_of]
    return list(site.names[: site.sensors]), [(readings(n) * resolution).round(6) for n in range(site.rounds)]


def test_a_new_folder_becomes_a_site_with_gaps_and_out_of_range_as_no_reading(tmp_path):
    records = [("00:00", '1.5,7999,"ok"'), ("01:00", '"NAN",9000,"ok"'), ("03:00", '-7999,"INF","low"')]
    report = import_toa5(tmp_path / "site", [logger(tmp_path, "a.dat", ["SG(1)", "SG(2)", "Flag"], records)])
    names, table = values(tmp_path / "site")
    assert names == ["SG(1)", "SG(2)"]
    assert_array_equal(table, [[1.5, 7999], [nan, 9000], [nan, nan], [nan, nan]])
    assert "One round is 60 s" in report[1] and report[2].endswith(": 2.") and "Flag (text)" in report[3]
    assert (load_site(tmp_path / "site").home == 0).all()


@pytest.mark.parametrize("processing", [b"", b"\r\n,,\r\n"])
def test_no_record_is_lost_when_the_blank_processing_row_is_dropped_or_doubled(tmp_path, processing):
    file = logger(tmp_path, "a.dat", ["SG"], [("00:00", "1"), ("00:30", "2")])
    file.write_bytes(file.read_bytes().replace(b'"","",""\r\n', processing))
    import_toa5(tmp_path / "site", [file])
    assert_array_equal(values(tmp_path / "site")[1], [[1], [2]])


def test_loggers_and_overlapping_downloads_merge(tmp_path):
    files = [
        logger(tmp_path, "a.dat", ["SG"], [("00:00", "1"), ("00:30", "2")]),
        logger(tmp_path, "b.dat", ["SG"], [("00:30", "2"), ("01:00", "3")]),
        logger(tmp_path, "c.dat", ["SG"], [("00:32", "5"), ("01:02", "6")], station="Tower"),
    ]
    import_toa5(tmp_path / "site", files)
    names, table = values(tmp_path / "site")
    assert names == ["Pier.SG", "Tower.SG"]
    assert_array_equal(table, [[1, nan], [2, 5], [3, 6]])


def test_a_marker_in_two_overlapping_downloads_is_counted_once(tmp_path):
    files = [
        logger(tmp_path, "a.dat", ["SG"], [("00:00", "1"), ("00:30", "-7999")]),
        logger(tmp_path, "b.dat", ["SG"], [("00:30", "-7999"), ("01:00", "3"), ("01:30", "7999")]),
    ]
    assert "No reading: 2; records of ±7999 or INF: 2." in import_toa5(tmp_path / "site", files)


def test_every_takes_the_record_nearest_to_each_round(tmp_path):
    records = [(f"00:{second:02}", str(second)) for second in range(0, 41, 4)]
    import_toa5(tmp_path / "site", [logger(tmp_path, "a.dat", ["SG"], records)], every_s=19)
    assert_array_equal(values(tmp_path / "site")[1], [[0], [20], [36]])


def test_fields_feed_the_sensors_of_a_site_and_replace_its_readings_only_if_told(tmp_path, site_with):
    folder, file = site_with().folder, logger(tmp_path, "a.dat", ["v4", "BattV"], [("00:00", "2.5,13.1")])
    with pytest.raises(UserError, match="--replace"):
        import_toa5(folder, [file])
    report = "\n".join(import_toa5(folder, [file], replace=True))
    assert_array_equal(values(folder)[1], [[nan, nan, nan, 2.5]])
    assert "BattV" in report and "sensors with no field: 3" in report


@pytest.mark.parametrize(
    ("field", "records", "message"),
    [
        ("V4", [("00:00", "1"), ("00:00", "2")], r"row 6: V4 has another value for this time in .*row 5"),
        ("V4", [("00:00", "1"), ("00:30", '"low"')], "row 6: V4 'low' is not a number"),
        ("V4", [("00:00", "1"), ("99:00", "2")], "row 6: TIMESTAMP"),
        ("V4", [("1990-01-01 00:00:00", "1"), ("00:00", "2"), ("10:00", "3")], "row 5: .*clock unset"),
        ("V4", [("00:00", "1"), ("10:00", "2"), ("07:00", "3")], "row 7: .*before the record above"),
        ("V4", [("25/03/2027 8:00", "1"), ("25/03/2027 8:00", "2")], "row 6: .*no seconds"),
        ("V4", [("02/03/2027 8:00:00", "1")], "row 5: .*could be 2027-02-03 or 2027-03-02"),
        ("V4", [], "has no records"),
        ("V9", [("00:00", "1")], "no field of numbers is named as a sensor"),
    ],
)
def test_a_faulty_file_is_named_and_leaves_the_site_alone(
    tmp_path, site_with, clean, field, records, message
):
    folder = site_with().folder
    with pytest.raises(UserError, match=message):
        import_toa5(folder, [logger(tmp_path, "a.dat", [field], records)], replace=True)
    assert (folder / "readings.csv").read_text(encoding="utf-8") == clean["readings.csv"]


def test_rounds_keep_the_loggers_times(tmp_path):
    import_toa5(tmp_path / "site", [logger(tmp_path, "a.dat", ["SG"], [("10:00", "1"), ("20:00", "2")])])
    site = load_site(tmp_path / "site")
    assert (site.rounds, site.time_of(1).isoformat()) == (2, "2027-03-02T08:20:00+00:00")


def imported(tmp_path, *files, **options):
    report = import_toa5(tmp_path / "site", list(files), **options)
    return "\n".join(report), *values(tmp_path / "site")


def every_ten_minutes(*cells, first=0, second=0):
    return [(f"{first + 10 * n:02}:{second:02}", str(cell)) for n, cell in enumerate(cells)]


def test_a_first_record_off_the_grid_moves_no_other(tmp_path):
    records = [("05:00", "0"), *every_ten_minutes(1, 2, 3, 4, 5, first=10)]
    _, _, table = imported(tmp_path, logger(tmp_path, "a.dat", ["SG"], records))
    assert np.ravel(table).tolist() == [0, 1, 2, 3, 4, 5]
    assert f"{load_site(tmp_path / 'site').time_of(1):%T}" == "08:10:00"


@pytest.mark.parametrize("lost", range(1, 37))
def test_a_record_cut_off_anywhere_gives_no_wrong_value(tmp_path, lost):
    file = logger(tmp_path, "a.dat", ["A", "B"], every_ten_minutes(*["606.75,607.5"] * 3))
    file.write_bytes(file.read_bytes()[:-lost])
    report, _, table = imported(tmp_path, file)
    assert_array_equal(table, [[606.75, 607.5]] * 2)
    assert "left out as unfinished: row 7" in report or lost == 36


@pytest.mark.parametrize("lost", range(5, 36))
def test_a_record_cut_off_between_others_is_left_out_with_its_row(tmp_path, lost):
    file = logger(tmp_path, "a.dat", ["A", "B"], every_ten_minutes(*["606.75,607.5"] * 4))
    lines = file.read_bytes().split(b"\r\n")
    lines[6] = lines[6][: -lost - 1]
    file.write_bytes(b"\r\n".join(lines))
    report, _, table = imported(tmp_path, file)
    assert_array_equal(table, [[606.75, 607.5]] * 2 + [[nan, nan], [606.75, 607.5]])
    assert "left out as unfinished: row 7" in report or lost == 35


def test_a_whole_last_record_is_kept_though_it_has_no_line_end_and_fewer_digits(tmp_path):
    file = logger(tmp_path, "a.dat", ["SG"], every_ten_minutes(-601.2, -601.25, -600.9))
    assert imported(tmp_path, file)[2] == [[-601.2], [-601.25], [-600.9]]


def test_an_altered_download_is_refused_with_both_values(tmp_path):
    file = logger(tmp_path, "a.dat", ["SG"], [("16/03/2027 8:00", "600.3"), ("16/03/2027 8:05", "600.4")])
    file.write_bytes(file.read_bytes() + b'\r\n"16/03/2027 8:05",1,650.4\r\n')
    with pytest.raises(UserError, match=r"row 7: .*row 6: 600.4 there, and 650.4 here; .* the altered row$"):
        imported(tmp_path, file)


def test_an_import_is_read_back_whatever_encoding_the_site_states(tmp_path, site_with, clean):
    site = site_with(
        site_toml=clean["site.toml"] + '[readings]\nencoding = "cp1252"\n',
        sensors_csv=clean["sensors.csv"].encode("cp1252"),
    )
    file = logger(tmp_path, "a.dat", ["Süd 2"], every_ten_minutes(1.5))
    file.write_bytes(file.read_text("utf-8").encode("cp1252"))
    import_toa5(site.folder, [file], replace=True)
    assert_array_equal(values(site.folder)[1], [[nan, 1.5, nan, nan]])


def test_a_gauge_with_one_cell_of_text_is_not_taken_for_a_field_of_text(tmp_path):
    file = logger(tmp_path, "a.dat", ["A", "B"], every_ten_minutes("1,2", '1,"#VALUE!"', "1,2"))
    with pytest.raises(UserError, match="row 6: B '#VALUE!' is not a number"):
        imported(tmp_path, file)


def test_loggers_of_one_name_are_told_apart_by_serial_number(tmp_path, site_with):
    files = [
        logger(tmp_path, f"{n}.dat", ["V4"], every_ten_minutes(n, n, second=n), serial=n) for n in (1, 2)
    ]
    _, names, table = imported(tmp_path, *files)
    assert (names, np.ravel(table).tolist()) == (["Pier-1.V4", "Pier-2.V4"], [1, 2, 1, 2])
    with pytest.raises(UserError, match="Pier-1 and Pier-2 both feed 'V4'"):
        import_toa5(site_with().folder, files, replace=True)


def test_a_replaced_logger_feeds_the_same_sensors_with_a_note(tmp_path, site_with):
    files = [
        logger(tmp_path, f"{n}.dat", ["V4"], every_ten_minutes(n, n, first=20 * n), serial=n) for n in (1, 2)
    ]
    folder = site_with().folder
    assert "one logger after another" in "".join(import_toa5(folder, files, replace=True))
    assert [row[3] for row in values(folder)[1]] == [1, 1, 2, 2]


def test_a_field_whose_unit_changes_is_refused(tmp_path):
    one = logger(tmp_path, "a.dat", ["SG"], every_ten_minutes(600, 601))
    other = logger(tmp_path, "b.dat", ["SG"], every_ten_minutes(0.6, first=20), unit="mm/m")
    with pytest.raises(UserError, match=r"SG is in 'µm/m' in .*a.dat and 'mm/m' in .*b.dat"):
        imported(tmp_path, one, other)


@pytest.mark.parametrize("encoding", ["cp1252", "utf-8", "utf-16"])
@pytest.mark.parametrize("unit", ["µe", "°C", "1"])
def test_units_keep_their_spelling(tmp_path, encoding, unit):
    file = logger(tmp_path, "a.dat", ["SG"], every_ten_minutes(1, 2), unit=unit)
    file.write_bytes(file.read_bytes().decode().encode(encoding))
    imported(tmp_path, file, encoding="cp1252" if encoding == "cp1252" else None)
    assert load_site(tmp_path / "site").channels[0].unit == unit


def test_the_long_formats_nan_is_no_reading(tmp_path):
    _, _, table = imported(tmp_path, logger(tmp_path, "a.dat", ["SG"], every_ten_minutes(101, 102, -(2**31))))
    assert_array_equal(table, [[101], [102], [nan]])


@pytest.mark.parametrize("cells", [(0.00012, 0.000123, 0.00045), (1.5, 2.25, 1e20), (4e8, 5e8, 9e8)])
def test_the_outlines_resolution_suits_the_usual_values(tmp_path, cells):
    _, _, table = imported(tmp_path, logger(tmp_path, "a.dat", ["SG"], every_ten_minutes(*cells)))
    assert np.ravel(table)[:2].tolist() == list(cells[:2])


def test_an_empty_download_is_noted_and_the_rest_imported(tmp_path):
    files = logger(tmp_path, "a.dat", ["SG"], []), logger(tmp_path, "b.dat", ["SG"], every_ten_minutes(1))
    report, _, table = imported(tmp_path, *files)
    assert "a.dat has no records" in report and table == [[1]]


def test_downloads_joined_into_one_file_are_read(tmp_path):
    file = logger(tmp_path, "a.dat", ["SG"], every_ten_minutes(1, 2))
    more = logger(tmp_path, "b.dat", ["SG"], every_ten_minutes(2, 3, first=10))
    file.write_bytes(file.read_bytes() + b"\r\n" + more.read_bytes())
    assert imported(tmp_path, file)[2] == [[1], [2], [3]]


def test_the_older_text_format_is_read_and_a_binary_one_is_named(tmp_path):
    file = tmp_path / "a.dat"
    file.write_bytes(b'"TOB1","Pier"\r\n\x81\x00\xff')
    with pytest.raises(UserError, match="binary TOB1"):
        imported(tmp_path, file)
    file.write_text('"TOACI1","Pier","Min10"\n"TMSTAMP","RECNBR","SG"\n"2027-03-02 08:00:00",0,1.5\n')
    assert imported(tmp_path, file)[1:] == (["SG"], [[1.5]])


def test_a_time_zone_carries_an_import_through_the_end_of_summer_time(tmp_path):
    clock = ["02:00", "02:30", "02:00", "02:30", "03:00"]
    file = logger(tmp_path, "a.dat", ["SG"], [(f"2027-10-31 {time}:00", n) for n, time in enumerate(clock)])
    assert imported(tmp_path, file, time_zone="Europe/Berlin")[2] == [[0], [1], [2], [3], [4]]
    assert f"{load_site(tmp_path / 'site').time_of(4):%T}" == "02:00:00"


def test_fields_may_be_named_like_a_clock_and_a_blank_line_may_come_first(tmp_path):
    file = logger(tmp_path, "a.dat", ["Time", "T", "Date"], every_ten_minutes("1,2,3", "4,5,6"))
    file.write_bytes(b"\r\n" + file.read_bytes())
    _, names, table = imported(tmp_path, file)
    assert (names, np.ravel(table).tolist()) == (["Time", "T", "Date"], [1, 2, 3, 4, 5, 6])
    assert load_site(tmp_path / "site").interval_s == 600


def test_an_import_that_filled_the_disk_can_be_repeated(tmp_path):
    file = logger(tmp_path, "a.dat", ["SG"], [("00:00", "1"), ("00:30", "2")])
    full = OSError(errno.ENOSPC, "No space left on device")
    with patch.object(Path, "write_text", side_effect=full), pytest.raises(OSError, match="No space"):
        import_toa5(tmp_path / "site", [file])
    import_toa5(tmp_path / "site", [file])
    assert_array_equal(values(tmp_path / "site")[1], [[1], [2]])


BERLIN, AUTUMN = "Europe/Berlin", datetime(2027, 10, 31, tzinfo=UTC)
"""The first pass of the repeated hour begins then."""


def downloads(folder, start, minutes, spans, counted=True):
    """Of a logger on Berlin's time, in which each record reads its number."""
    times = [(start + timedelta(minutes=minutes * n)).astimezone(ZoneInfo(BERLIN)) for n in range(200)]
    records = [(f"{time:%F %T}", str(n)) for n, time in enumerate(times)]
    return [logger(folder, f"{a}-{b}.dat", ["SG"], records[a:b], first=a * counted) for a, b in spans]


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(
    "before, minutes, spans",
    [
        (120, 10, [(n, n + 6) for n in range(0, 36, 6)]),
        (120, 60, [(n, n + 1) for n in range(6)]),
        (60, 10, [(0, 10), (7, 15), (8, 9), (13, 24)]),
        (-45, 1, [(0, 25), (25, 50)]),
    ],
)
def test_record_numbers_join_downloads_across_the_repeated_hour(tmp_path, before, minutes, spans, order):
    start = AUTUMN - timedelta(minutes=before)
    files = downloads(tmp_path, start, minutes, spans)[::order]
    assert_array_equal(imported(tmp_path, *files, time_zone=BERLIN)[2], np.c_[: spans[-1][1]])
    assert load_site(tmp_path / "site").start == start


def test_the_order_in_which_files_are_named_dates_no_record(tmp_path):
    files = downloads(tmp_path, AUTUMN + timedelta(minutes=45), 1, [(25, 50), (0, 25)], counted=False)
    with pytest.raises(UserError, match=r"25-50.dat, row 5: .* occurs twice .* join the files"):
        imported(tmp_path, *files, time_zone=BERLIN)
    files[0].write_bytes(files[1].read_bytes() + b"\r\n" + files[0].read_bytes())
    assert_array_equal(imported(tmp_path, files[0], time_zone=BERLIN)[2], np.c_[:50])


def test_an_import_of_local_times_without_their_zone_is_told_to_be_repeated(tmp_path):
    start, toml = datetime(2027, 3, 27, 20, tzinfo=UTC), tmp_path / "site/site.toml"
    files = downloads(tmp_path, start, 60, [(0, 12)])
    note = imported(tmp_path, *files)[0]
    assert "if they are local, import again with --time-zone and --replace" in note
    assert "has played some by then, `up` will ask" in note
    toml.write_text(f'{toml.read_text()}\n[readings]\ntime_zone = "{BERLIN}"\n')
    with pytest.raises(UserError, match="if import-toa5 wrote this file, import again"):
        load_site(tmp_path / "site").check()
    assert_array_equal(imported(tmp_path, *files, replace=True)[2], np.c_[:12])
    assert load_site(tmp_path / "site").start == start


def test_fields_named_sensor_and_value_do_not_make_the_import_a_long_file(tmp_path):
    file = logger(tmp_path, "a.dat", ["Sensor", "Value"], [("00:00", "1,2"), ("00:30", "3,4")])
    _, names, table = imported(tmp_path, file)
    assert names == ["Sensor", "Value"]
    assert_array_equal(table, [[1, 2], [3, 4]])
