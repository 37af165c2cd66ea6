import numpy as np
import pytest
from numpy import nan
from numpy.testing import assert_array_equal

from oddspan.errors import UserError
from oddspan.site.load import load_site
from oddspan.site.toa5 import import_toa5


def logger(folder, name, fields, records, station="Pier"):
    """Each record is (minute and second after eight o'clock, cells)."""
    lines = [f'"TOA5","{station}","CR1000X","1","Std.05","CPU:bridge.CR1X","2","Fast"']
    lines.append('"TIMESTAMP","RECORD",' + ",".join(f'"{field}"' for field in fields))
    lines += ['"TS","RN"' + ',"µm/m"' * len(fields), '"",""' + ',""' * len(fields)]
    lines += [f'"2027-03-02 08:{time}",{n},{cells}' for n, (time, cells) in enumerate(records)]
    (folder / name).write_bytes("\r\n".join(lines).encode("cp1252"))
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
    assert "One round is 60 s" in report[1] and report[2].endswith(": 2.") and "Flag" in report[3]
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
    assert "BattV" in report and "Sensors with no field: 3" in report


@pytest.mark.parametrize(
    ("field", "records", "message"),
    [
        ("V4", [("00:00", "1"), ("00:00", "2")], r"row 6: V4 has another value for this time in .*row 5"),
        ("V4", [("00:00", "1"), ("00:30", '"low"')], "row 6: V4 'low' is not a number"),
        ("V4", [("00:00", "1"), ("99:00", "2")], "row 6: TIMESTAMP"),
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
