"""However a file is rotated, its unread lines are found, and the next file keeps its head."""

import bz2
import gzip
import lzma
import os
import shutil
from unittest.mock import Mock

import pytest

from harness.feeds import append, readings
from harness.processes import until
from oddspan.feed import checksums, files
from oddspan.feed.text import UNPACKERS


def assert_all_judged(bench, logger, records):
    bench.run(20)
    assert [readings(each) for each in bench.verdicts() if each.covered] == [*map(logger.values, records)]


def test_a_logger_that_writes_on_at_its_old_place_after_a_truncation_is_followed(begin, path):
    bench, logger = begin(at=6)
    with path.open("w", buffering=1) as file:
        file.write(logger.header)
        for number in range(3):
            file.write(logger.lines([2 * number, 2 * number + 1]))
            bench.run()
            os.truncate(path, 0)
            bench.restart()
    assert_all_judged(bench, logger, range(6))


@pytest.mark.parametrize(
    "first",
    ["ERR", "03,604\n", "noon,1,2,3,4,5,6,7,8\n", "2099-01-01T00:00:00Z,1,2,3,4,5,6,7,8\n", "# restarted\n"],
)
def test_whatever_a_headless_file_begins_with_its_records_keep_the_head_before(begin, path, first):
    bench, logger = begin(at=4)
    append(path, logger.header + logger.lines([0]))
    bench.run()
    path.rename(path.with_name("pier.csv.1"))
    append(path, f"{logger.stamp(1)}{',ERR' * 8}\n" if first == "ERR" else first)
    for record in 2, 3:
        append(path, logger.lines([record]))
        bench.run()
        bench.restart()
    assert_all_judged(bench, logger, [0, 2, 3])


def test_a_remark_that_looks_like_a_header_costs_no_later_line(begin, path):
    bench, logger = begin(at=2)
    for text in logger.header, logger.lines([0]), "time,H1\n", logger.lines([1]):
        append(path, text)
        bench.run()
    assert_all_judged(bench, logger, range(2))


def test_a_header_that_names_other_things_is_not_read_as_the_one_before(begin, path):
    bench, logger = begin(at=2)
    append(path, logger.header + logger.lines([0]))
    bench.run()
    path.write_text("Zeit,a,b,c,d,e,f,g,h\n" + logger.lines([1]))
    assert_all_judged(bench, logger, [0])
    assert "no header row" in bench.warning


def test_a_sound_header_below_an_unreadable_table_is_read(begin, path):
    bench, logger = begin(at=2)
    for text in logger.lines([0]), logger.header, logger.lines([1]):
        append(path, text)
        bench.run()
    assert_all_judged(bench, logger, [1])


def test_a_file_in_a_fed_folder_keeps_its_head_through_a_rotation(begin, path):
    bench, logger = begin(path.parent, at=2)
    append(path, logger.header + logger.lines([0]))
    bench.run()
    path.rename(path.with_name("pier.csv.1"))
    bench.run()
    append(path, logger.lines([1]))
    assert_all_judged(bench, logger, range(2))


def packing(suffix, module):
    def rotate(path, number):
        path.with_name(f"pier.csv.{number}{suffix}").write_bytes(module.compress(path.read_bytes()))
        path.unlink()

    return rotate


def moving(name):
    def rotate(path, number):
        (copy := path.parent / name.format(number)).parent.mkdir(parents=True, exist_ok=True)
        shutil.move(path, copy)

    return rotate


ROTATIONS = {
    "gz": packing(".gz", gzip),
    "bz2": packing(".bz2", bz2),
    "xz": packing(".xz", lzma),
    "numbered": moving("pier-{}.csv"),
    "with its date in front": moving("2027030{}_pier.csv"),
    "with its month's name": moving("pier_Mar0{}.csv"),
    "into a day's folder": moving("0{}.03.2027/pier.csv"),
    "into an hour's folder": moving("2027-03-25T0{}/pier.csv"),
    "into a year's month's day": moving("2027/03/0{}/pier.csv"),
    "into a folder": moving("old/pier.csv.{}"),
    "beside its folder": moving("../old/pier.csv.{}"),
}


@pytest.mark.parametrize("kind", ROTATIONS)
def test_lines_that_were_rotated_away_twice_while_the_feed_was_down_are_found(begin, path, kind):
    bench, logger = begin(at=6)
    append(path, logger.header + logger.lines([0]))
    bench.run()
    for number in 1, 2:
        append(path, logger.lines([2 * number - 1]))
        ROTATIONS[kind](path, number)
        append(path, logger.lines([2 * number]))
    bench.restart()
    assert_all_judged(bench, logger, range(5))
    assert not bench.warning


def test_files_that_are_compressed_at_once_are_not_unpacked_again_for_their_sums(begin, path, monkeypatch):
    monkeypatch.setattr(checksums, "BYTES_PER_S", 1 << 10)
    monkeypatch.setitem(UNPACKERS, ".gz", unpack := Mock(wraps=gzip.open))
    bench, logger = begin(path.parent, at=150)
    paths = [path.with_name(f"{each}.csv") for each in ("east", "north", "west")]
    for number, each in enumerate(paths):
        append(each, logger.header + logger.lines(range(50 * number, 50 * number + 50)))
    bench.run()
    for each in paths:
        each.with_suffix(".csv.1.gz").write_bytes(gzip.compress(each.read_bytes()))
        each.unlink()
    bench.run()
    until(lambda: bench.run() or not bench.feed._files._sums)
    assert unpack.call_count == 2 * len(paths)  # To find its cursor, and to read on.
    assert_all_judged(bench, logger, range(150))


@pytest.mark.parametrize("name", ["pier.csv.gz", "pier.csv.1.gz"])
def test_a_change_amid_a_compressed_file_is_read(begin, path, name):
    def export(name, filler):
        cells = "".join(f"{logger.stamp(n)},{filler if n == 100 else 600.1}\n" for n in range(200))
        path.with_name(".draft").write_bytes(gzip.compress(f"time,H1\n{cells}".encode()))
        path.with_name(".draft").rename(path.with_name(name))

    bench, logger = begin(path.parent, at=200, more="[readings]\nmissing = [-9999]")
    export("pier.csv.gz", -9999)
    bench.run(20)
    export(name, 901.0)
    assert [readings(each) for each in bench.run(20) if each.tick == 100] == [[901]]


def test_lines_are_found_in_a_copy_though_the_new_file_begins_as_the_old_one_did(begin, path):
    bench, logger = begin(at=2)
    append(path, logger.header)
    bench.run()
    append(path, logger.lines([0]))
    shutil.copy(path, path.with_name("pier.csv.1"))
    path.write_text(logger.header + logger.lines([1]))
    assert_all_judged(bench, logger, range(2))


def test_the_file_that_a_link_has_left_is_read_to_its_end(begin, path):
    bench, logger = begin(at=3)
    (days := path.parent / "days").mkdir()
    append(days / "monday.csv", logger.header + logger.lines([0]))
    path.symlink_to("days/monday.csv")
    bench.run()
    append(days / "monday.csv", logger.lines([1]))
    append(days / "tuesday.csv", logger.header + logger.lines([2]))
    path.unlink()
    path.symlink_to("days/tuesday.csv")
    bench.restart()
    assert_all_judged(bench, logger, range(3))


def test_another_logger_s_file_is_never_taken_for_a_copy(begin, path):
    bench, logger = begin(at=3)
    append(path, logger.header + logger.lines([0]))
    bench.run()
    (other := path.parent.with_name("other bridge")).mkdir()
    for file in other / "pier.csv", other / "pier.csv.1", path.with_name("pier-2.csv"):
        append(file, logger.header + logger.lines([2]))
    path.write_text(logger.header + logger.lines([1]))
    bench.restart()
    assert_all_judged(bench, logger, range(2))
    assert "no copy of it is found; any lines that it had after row 2 are lost" in bench.warning


def test_a_folder_in_a_fed_folder_is_named(begin, path):
    bench, _ = begin(path.parent)
    (folder := path.with_name("january")).mkdir()
    assert bench.run() == [] and not bench.warning
    append(folder / "pier.csv", "time,H1\n")
    assert bench.run() == [] and "january is not read" in bench.warning


def test_a_dropped_file_that_goes_before_it_has_been_read_to_its_end_is_named(begin, path):
    bench, logger = begin(path.parent, at=2)
    append(path, logger.header + logger.lines(range(2))[:-1])
    assert len(bench.run()) == 1 and not bench.warning
    path.unlink()
    assert bench.run() == [] and "pier.csv went away before all of it had been read" in bench.warning


def test_a_folder_s_dated_file_is_read_though_its_namesake_is_a_source_too(begin, path):
    bench, logger = begin(path.parent, path, at=2)
    append(path, logger.header + logger.lines([0]))
    bench.run()
    append(path.with_name("pier-2027-03-25.csv"), logger.header + logger.lines([1]))
    assert_all_judged(bench, logger, range(2))


@pytest.mark.parametrize("other", ["pier2.csv", "pier-2.csv", "pier_20417.csv"])
def test_a_neighbour_that_is_rotated_too_is_no_copy(begin, path, other):
    bench, logger = begin(at=3)
    append(path, logger.header + logger.lines([0]))
    bench.run()
    for name in other, f"{other}.1":
        append(path.with_name(name), logger.header + logger.lines([2]))
    path.rename(path.with_name("pier.csv.1"))
    append(path, logger.lines([1]))
    assert_all_judged(bench, logger, range(2))


def test_a_link_s_missed_day_is_read_but_not_another_table_s(begin, path):
    bench, logger = begin(at=9)
    (days := path.parent / "days").mkdir()
    for day in range(3):
        for table, record in (1, day), (2, day + 5):
            append(days / f"Table{table}_2027030{day}.csv", logger.header + logger.lines([record]))
        path.unlink(missing_ok=True)
        path.symlink_to(f"days/Table1_2027030{day}.csv")
        if day == 0:
            bench.run()
    assert_all_judged(bench, logger, range(3))


@pytest.mark.parametrize("other", ["pier_20417.csv", "pier_20260101.csv", "pier.csv.7"])
def test_another_file_s_head_in_a_fed_folder_never_becomes_a_truncated_file_s(begin, path, other):
    bench, logger = begin(path.parent, at=1)
    append(path, logger.header + logger.lines([0]))
    bench.run()
    append(path.with_name(other), f"time,{','.join(logger.names[::-1])}\n")
    bench.run()
    path.write_text(logger.lines([1]))
    assert_all_judged(bench, logger, range(2))


def test_a_copy_is_found_in_the_folder_of_earlier_ones_though_only_its_head_was_seen(begin, path):
    bench, logger = begin(at=3)
    (old := path.parent / "old").mkdir()
    append(path, logger.header + logger.lines([0]))
    for number in 1, 2:
        bench.run()
        append(path, logger.lines([number]))
        shutil.copy(path, old / f"pier.csv-2027030{number}")
        path.write_text(logger.header)
    assert_all_judged(bench, logger, range(3))


def test_a_warning_of_lost_lines_outlasts_the_first_station_s_site(begin, path):
    bench, logger = begin(at=1)
    append(path, logger.header + logger.lines([0]))
    bench.run()
    path.write_text(logger.header + logger.lines([1]))
    bench.restart()
    bench.feed.gather(bench.now_s)
    bench.run()
    assert "no copy of it is found" in bench.warning


def test_a_numbered_copy_of_the_temperatures_in_a_fed_folder_gives_no_readings(begin, path):
    warmth = path.with_name("air.csv")
    bench, logger = begin(path.parent, temperatures=(str(warmth),))
    append(warmth, f"{logger.header}{logger.stamp(0)}{',20' * 8}\n")
    bench.run()
    warmth.rename(path.with_name("air-1.csv"))
    append(warmth, logger.header)
    append(path.with_name("air-2.csv"), f"{logger.header}{logger.stamp(0)}{',21' * 8}\n")
    assert bench.run(15) == []


@pytest.mark.parametrize("rotate", [shutil.move, shutil.copy])
def test_a_copy_is_found_though_its_writer_s_clock_was_set_back(begin, path, rotate):
    bench, logger = begin(at=3)
    append(path, logger.header + logger.lines([0]))
    os.utime(path, (path.stat().st_mtime + 3600,) * 2)
    bench.run()
    append(path, logger.lines([1]))
    rotate(path, path.with_name("pier.csv.1"))
    path.write_text(logger.lines([2]))
    assert_all_judged(bench, logger, range(3))


@pytest.mark.parametrize("is_replaced", [True, False])
def test_a_subfolder_s_own_logger_gives_no_copy_to_a_file_that_was_never_seen(begin, path, is_replaced):
    bench, logger = begin(at=3)
    (other := path.with_name("span2")).mkdir()
    append(other / "pier.csv", logger.header)
    bench.run()
    append(other / "pier.csv", logger.lines([2]))
    (other / "pier.csv").rename(other / "pier.csv.1")
    if is_replaced:
        append(other / "pier.csv", logger.header)
    bench.run()
    append(path, logger.header + logger.lines(range(2)))
    assert_all_judged(bench, logger, range(2))


def beside_an_unseen_logger(begin, path, has_next_file):
    """The readings that are judged, if another logger's fresh copy of record 2 lies in a subfolder."""
    bench, logger = begin(at=3)
    bench.run()
    (other := path.with_name("span2")).mkdir()
    append(other / "pier.csv.1", logger.header + logger.lines([2]))
    bench.run()
    if has_next_file:
        append(other / "pier.csv", logger.header)
    append(path, logger.header + logger.lines(range(2)))
    bench.run(20)
    judged = [readings(each) for each in bench.verdicts() if each.covered]
    assert logger.values(0) in judged and logger.values(1) in judged
    return judged


def test_a_subfolder_s_logger_that_was_never_seen_either_gives_no_copy(begin, path):
    assert len(beside_an_unseen_logger(begin, path, has_next_file=True)) == 2


def test_a_subfolder_s_logger_that_shows_only_a_rotated_file_gives_no_copy(begin, path):
    judged = beside_an_unseen_logger(begin, path, has_next_file=False)
    assert len(judged) == 2


@pytest.mark.parametrize("other", ["deck.csv", "pier2.csv", "span2/pier.csv"])
def test_a_file_with_only_the_fed_one_s_inode_and_head_is_named_but_not_read(begin, path, other):
    bench, logger = begin(at=3)
    append(path, logger.header)
    bench.run()
    moving(other)(path, 0)  # As if it had been deleted, and a new file had got its inode.
    append(path.parent / other, logger.lines([2]))
    append(path, logger.header + logger.lines(range(2)))
    assert_all_judged(bench, logger, range(2))
    assert f"{other} may hold records of pier.csv, but is not read" in bench.warning


@pytest.mark.parametrize("copy", ["pier.csv.1", "old/pier.csv.1", "old/pier-2027-03-01.csv"])
def test_a_moved_file_is_known_by_its_inode_and_name_though_only_its_head_was_seen(begin, path, copy):
    bench, logger = begin(at=2)
    append(path, logger.header)
    bench.run()
    append(path, logger.lines([0]))
    moving(copy)(path, 0)
    append(path, logger.header + logger.lines([1]))
    assert_all_judged(bench, logger, range(2))


@pytest.mark.parametrize("form", ["2027-03-0{}", "2027/03/0{}", "0{}.03.2027", "27030{}"])
@pytest.mark.parametrize("name", ["pier.csv", "Table1.csv"])
def test_a_link_s_missed_day_is_read_in_its_dated_folder(begin, path, name, form):
    bench, logger = begin(at=9)
    for day in range(3):
        (folder := path.parent / form.format(day + 1)).mkdir(parents=True)
        append(folder / name, logger.header + logger.lines([day]))
        append(folder / "Table2.csv", logger.header + logger.lines([day + 5]))
        path.unlink(missing_ok=True)
        path.symlink_to(folder / name)
        if day == 0:
            bench.run()
    assert_all_judged(bench, logger, range(3))


@pytest.mark.parametrize(("folder", "records"), [("2027-03-0{}", [0, 1, 2]), ("span{}", [0, 2])])
def test_a_folder_that_differs_from_a_copy_s_only_by_its_date_holds_copies_too(begin, path, folder, records):
    bench, logger = begin(at=3)
    append(path, logger.header + logger.lines([0]))
    bench.run()
    for number in 1, 2:
        moving(f"{folder}/pier.csv.1")(path, number)
        append(path, logger.header + logger.lines([number]))
    bench.restart()
    assert_all_judged(bench, logger, records)


@pytest.mark.parametrize("before", ["2027-03-25T08:00:30Z,601,60", "2027-03-2", "\0" * 68, "\x1a"])
def test_a_new_header_counts_though_the_rest_of_a_cut_line_comes_before_it(begin, path, before):
    bench, logger = begin(at=2)
    append(path, logger.header + logger.lines([0]))
    bench.run()
    for text in f"{before}time,{','.join(logger.names[::-1])}\n", logger.lines([1]), logger.lines([2]):
        append(path, text)
        bench.run()
        bench.restart()
    wanted = [logger.values(0), logger.values(1)[::-1], logger.values(2)[::-1]]
    assert [readings(each) for each in bench.verdicts()] == wanted


@pytest.mark.parametrize("header", ["UTC,H8,H7,H6,H5,H4,H3,H2,H1", "Timestamp,a,b,c,d,e,f,g,h"])
def test_no_record_below_another_header_in_the_same_file_is_read_under_the_old_one(begin, path, header):
    bench, logger = begin(at=1)
    append(path, f"{logger.header}{logger.lines([0])}")
    bench.run()
    append(path, f"{header}\n{logger.lines([1])}")
    assert_all_judged(bench, logger, [0])
    assert "Lines that are kept" in bench.warning


def test_a_new_header_whose_time_has_moved_is_not_taken_for_a_cut_line(begin, path):
    bench, logger = begin(at=1)
    append(path, logger.header + logger.lines([0]))
    bench.run()
    append(path, f"H1,time,H2\n601,{logger.stamp(1)},602\n")
    assert [readings(each) for each in bench.run(20)] == [[601, 602]]


def test_a_wide_file_is_not_taken_for_the_one_before_though_both_its_ends_are_alike(begin, path):
    bench, logger = begin(at=2)
    for record in range(3):
        path.write_text(f"{logger.header[:-1]}{',' * 1100}\n{logger.lines([record])[:-1]}{',' * 1100}\n")
        bench.run()
        bench.restart()
    assert_all_judged(bench, logger, range(3))


@pytest.mark.parametrize("target", ["{}", "{}/pier.csv"])
def test_a_link_that_moves_to_a_replaced_logger_s_folder_reads_no_third_logger(begin, path, target):
    bench, logger = begin(path, at=2)
    for record, serial in (0, 20417), (2, 20418), (1, 20555):
        path.with_name(f"{serial}").mkdir()
        append(path.parent / f"{serial}/pier.csv", logger.header + logger.lines([record]))
        if record != 2:
            path.unlink(missing_ok=True)
            path.symlink_to(target.format(serial))
            bench.run()
    assert_all_judged(bench, logger, range(2))


def test_the_files_that_a_link_has_left_are_found_though_they_are_compressed(begin, path):
    bench, logger = begin(link := path.with_name("current.csv"), at=3)
    days = [path.with_name(f"pier-2027-03-0{n}.csv") for n in (1, 2, 3)]
    append(days[0], logger.header + logger.lines([0]))
    link.symlink_to(days[0])
    bench.run()
    for record, day in enumerate(days, 1):
        append(day, logger.header * (record > 1) + logger.lines([record]))
    for day in days[:2]:
        day.with_suffix(".csv.gz").write_bytes(gzip.compress(day.read_bytes()))
        day.unlink()
    link.unlink()
    link.symlink_to(days[2])
    assert_all_judged(bench, logger, range(4))


@pytest.mark.parametrize("is_replaced", [True, False])
@pytest.mark.parametrize("copy", ["old/pier.csv.{}", "../old/pier.csv.{}"])
def test_lines_that_were_rotated_out_of_a_fed_folder_are_found(begin, path, copy, is_replaced):
    bench, logger = begin(path.parent, at=3)
    append(path, logger.header + logger.lines([0]))
    bench.run()
    for record in 1, 2:
        append(path, logger.lines([record]))
        moving(copy)(path, record)
    if is_replaced:
        append(path, logger.lines([3]))
    bench.restart()
    assert_all_judged(bench, logger, range(3 + is_replaced))


def test_a_file_of_a_fed_folder_that_was_replaced_without_a_copy_is_named(begin, path):
    bench, logger = begin(path.parent, at=1)
    for record in range(2):
        path.write_text(logger.header + logger.lines([record]))
        bench.restart()
        bench.run()
    assert "pier.csv was replaced while the feed was away" in bench.warning


def test_the_folders_that_a_fed_link_has_left_are_read_to_their_end(begin, path, monkeypatch):
    monkeypatch.setattr(files, "STEP_BYTES", 1)
    today = path.with_name("today")
    bench, logger = begin(today, at=6, temperatures=(str(today / "air.csv"),))
    for day in range(3):
        path.with_name(f"27030{day}").mkdir()
        today.unlink(missing_ok=True)
        today.symlink_to(f"27030{day}")
        append(today / "pier.csv", logger.header + logger.lines([2 * day]))
        if day == 0:
            bench.run()
        append(today / "more.csv", logger.header + logger.lines([2 * day + 1]))
        append(today / "air.csv", f"{logger.header}{logger.stamp(6)}{',20' * 8}\n")
    bench.feed.gather(bench.now_s, at_once=True)
    bench.restart()
    assert_all_judged(bench, logger, range(6))


def test_records_that_a_rotation_has_hidden_from_an_absent_feed_are_missed_aloud(begin, path):
    bench, logger = begin()
    append(path, logger.header + logger.lines([0]))
    bench.run(90)
    for record, copy in (1, "monday.csv"), (2, "tuesday.csv"):
        moving(copy)(path, 0)
        append(path, logger.header + logger.lines([record]))
    bench.restart()
    assert_all_judged(bench, logger, [0, 2])
    assert "records are missing" in bench.warning and "give it to the feed by its name" in bench.warning


@pytest.mark.parametrize("form", ["time,sensor,value\n{},H1,601\n", "time,H1,H2\n{},601,602\n"])
def test_a_remark_about_the_time_costs_no_later_line(begin, path, form):
    bench, logger = begin(at=1)
    header, line = form.splitlines(True)
    remark = "Time synchronised, source NTP, offset 0.3 s\n"
    append(path, header + line.format(logger.stamp(0)))
    bench.run()
    append(path, remark + line.format(logger.stamp(1)))
    bench.run(20)
    assert [readings(each)[:1] for each in bench.verdicts()] == [[601], [601]]


def test_a_file_that_is_moved_out_of_a_fed_folder_under_its_own_name_is_left_alone(begin, path):
    bench, logger = begin(path.parent, at=1)
    append(path, logger.header + logger.lines([0]))
    bench.run()
    moving("../elsewhere/pier.csv")(path, 0)
    append(path.parent / "../elsewhere/pier.csv", logger.lines([1]))
    bench.restart()
    assert_all_judged(bench, logger, [0])


def test_a_fed_folder_s_file_is_found_under_a_name_that_is_no_table_s(begin, path):
    bench, logger = begin(path.parent, at=2)
    append(path, logger.header + logger.lines([0]))
    bench.run()
    append(path, logger.lines([1]))
    path.rename(path.with_suffix(".bak"))
    append(path, logger.header + logger.lines([2]))
    assert_all_judged(bench, logger, range(3))
    assert not bench.warning


@pytest.mark.parametrize("has_head", [False, True])
@pytest.mark.parametrize("is_folder", [False, True])
def test_dated_folders_are_searched_though_the_feed_left_a_file_without_records(
    begin, path, is_folder, has_head
):
    bench, logger = begin(path.parent if is_folder else path, at=4)
    append(path, logger.header)
    for day in range(3):
        append(path, logger.lines([day]))
        if day == 0:
            bench.run()
        moving("2027-03-0{}/pier.csv")(path, day + 1)
        append(path, logger.header * has_head)
        if day == 0:
            bench.run()
    append(path, logger.lines([3]))
    bench.restart()
    assert_all_judged(bench, logger, range(4))


@pytest.mark.parametrize("form", ["2027030{}_pier.csv", "2027-03-0{} pier.csv", "2027030{}T0000-pier.csv"])
def test_a_folder_s_copies_keep_their_head_though_their_date_comes_first(begin, path, form):
    bench, logger = begin(path.parent, at=4)
    append(path, logger.header + logger.lines([0]))
    bench.run()
    for day in 1, 2:
        append(path, logger.lines([day]))
        path.rename(path.with_name(form.format(day)))
    append(path, logger.lines([3]))
    bench.restart()
    assert_all_judged(bench, logger, range(4))


@pytest.mark.parametrize("name", ["temperatures.csv", "warmth.csv"])
def test_temperatures_whose_copy_has_its_date_first_are_no_readings(begin, path, name):
    warmth = path.with_name(name)
    bench, logger = begin(path.parent, at=2, temperatures=(str(warmth),) * (name == "warmth.csv"))
    append(path, logger.header + logger.lines([0]))
    append(warmth, f"{logger.header}{logger.stamp(0)}{',20' * 8}\n")
    bench.run()
    append(warmth, f"{logger.stamp(1)}{',20' * 8}\n")
    warmth.rename(path.with_name(f"20270325_{name}"))
    append(warmth, logger.header)
    assert_all_judged(bench, logger, [0])


@pytest.mark.parametrize("cut", ["H", "H1", "H8", "H8,", '"H8",'])
def test_a_header_counts_though_it_follows_a_line_that_was_cut_within_a_name(begin, path, cut):
    def lines(record, count):
        values = logger.values(record)[:count]
        return "".join(f"H{n},{logger.stamp(record)},{value}\n" for n, value in enumerate(values, 1))

    bench, logger = begin(at=1)
    for text in f"sensor,time,value\n{lines(0, 4)}{cut}", f"sensor,time,value\n{lines(1, 8)}":
        append(path, text)
        bench.run(20)
    assert [readings(each) for each in bench.verdicts()] == [logger.values(0)[:4], logger.values(1)]


def test_a_first_file_that_was_rotated_elsewhere_unseen_is_read_once_its_glob_is_given(begin, path):
    bench, logger = begin(at=2)
    bench.run()
    append(path, logger.header + logger.lines([0]))
    moving("old/pier.csv.{}")(path, 1)
    append(path, logger.header + logger.lines([1]))
    assert [*map(readings, bench.run(20))] == [logger.values(1)]
    glob = f"{path.parent}/old/pier.csv.[0-9]*"
    assert f"give the feed '{glob}' too" in bench.warning
    bench.restart(readings=(str(path), glob))
    assert [*map(readings, bench.run(20))] == [logger.values(0)]


def test_the_copies_that_lie_beside_a_file_at_first_are_not_read(begin, path):
    bench, logger = begin(at=2)
    append(path.with_name("pier.csv.1"), logger.header + logger.lines([0]))
    append(path, logger.header + logger.lines([1]))
    bench.run()
    path.with_name("pier.csv.1").rename(path.with_name("pier.csv.2"))
    bench.restart()
    assert_all_judged(bench, logger, [1])


@pytest.mark.parametrize("first", ["30,1.5,2.5\n", "noon,1.5,2.5\n", "# restarted\n"])
def test_an_unseen_headless_copy_keeps_the_head_before_whatever_it_begins_with(begin, path, first):
    bench, logger = begin(at=2)
    append(path, logger.header + logger.lines([0]))
    bench.run()
    moving("pier.csv.{}")(path, 1)
    bench.run()
    append(path.with_name("pier.csv.2"), first + logger.lines([1]))
    assert_all_judged(bench, logger, range(2))


def test_a_namesake_s_copy_in_a_neighbouring_folder_gives_no_warning(begin, path):
    bench, logger = begin()
    (other := path.parent.with_name("other bridge")).mkdir()
    append(other / "pier.csv.1", logger.header + logger.lines([1]))
    append(path, logger.header + logger.lines([0]))
    assert_all_judged(bench, logger, [0])
    assert not bench.warning


def link_through(path, days, texts, bench=None):
    """With `bench`, the feed looks once, after the first day."""
    (path.parent / "days").mkdir()
    for day, text in enumerate(texts):
        append(path.parent / "days" / days.format(day + 1), text)
        path.unlink(missing_ok=True)
        path.symlink_to(f"days/{days.format(day + 1)}")
        if bench and day == 0:
            bench.run()


DAYS = "day-{}.csv", "day{}.csv", "Table1_2027030{}.csv", "20270325_0{}0000.csv"


@pytest.mark.parametrize("days", DAYS)
@pytest.mark.parametrize("order", [1, -1])
def test_a_declared_link_s_headless_days_keep_the_head_of_a_first_that_was_never_seen_behind_it(
    begin, path, days, order
):
    paths = [str(path), f"{path.parent}/days/*"][::order]
    bench, logger = begin(path.with_name("none.csv"), at=3, more=f"[sources.pier]\npaths = {paths}")
    link_through(path, days, [logger.header + logger.lines([0]), logger.lines([1]), logger.lines([2])])
    assert_all_judged(bench, logger, range(3))


@pytest.mark.parametrize("days", DAYS)
def test_a_link_s_headless_day_has_the_head_of_the_missed_day_before(begin, path, days):
    bench, logger = begin(at=3)
    turned = f"time,{','.join(logger.names[::-1])}\n"
    texts = logger.header + logger.lines([0]), turned + logger.lines([1]), logger.lines([2])
    link_through(path, days, texts, bench)
    wanted = [logger.values(1)[::-1], logger.values(2)[::-1]]
    assert [readings(each) for each in bench.run(20)] == wanted


def test_a_headless_file_takes_no_head_from_another_table_behind_a_link(begin, path):
    bench, logger = begin(path, f"{path.parent}/days/*", at=3)
    link_through(path, "Table1_2027030{}.csv", [logger.header + logger.lines([0])], bench)
    append(path.parent / "days" / "Table2_20270301.csv", logger.lines([1]))
    assert_all_judged(bench, logger, [0])
    assert "Lines that are kept" in bench.warning


@pytest.mark.parametrize("copy", ["pier.csv.{}", "pier-{}.csv"])
@pytest.mark.parametrize("sees_the_gap", [False, True])
def test_a_headless_file_has_the_head_of_a_copy_that_was_never_seen_under_its_name(
    begin, path, copy, sees_the_gap
):
    bench, logger = begin(at=2)
    append(path, logger.header + logger.lines([0]))
    bench.run()
    moving(copy)(path, 1)
    if sees_the_gap:
        bench.run()
    append(path, f"time,{','.join(logger.names[::-1])}\n{logger.lines([1])}")
    moving(copy)(path, 2)
    append(path, logger.lines([2]))
    assert [*map(readings, bench.run(20))] == [logger.values(1)[::-1], logger.values(2)[::-1]]


def test_a_further_logger_that_appears_during_a_rotation_lends_no_head(begin, path):
    bench, logger = begin(path.parent, at=1)
    append(path, logger.header + logger.lines([0]))
    bench.run()
    moving("pier.csv.{}")(path, 1)
    append(path.with_name("pier-2.csv"), f"time,{','.join(logger.names[::-1])}\n")
    append(path, logger.lines([1]))
    os.utime(path, (path.stat().st_mtime + 1,) * 2)
    assert_all_judged(bench, logger, range(2))
