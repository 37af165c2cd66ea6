"""Whatever a logger does to its files, each whole record is judged once."""

import os
import random
import shutil
from contextlib import closing
from unittest.mock import Mock

import pytest

from harness.feeds import append, readings, wired_site
from harness.processes import until
from oddspan.feed import checksums, files
from oddspan.feed.sources import FeedOptions, Wiring
from oddspan.feed.spool import FeedSpool, Layer
from oddspan.log.values import values_of

WHOLE = '[readings]\nuneven_rows = "whole"'


def assert_all_judged(bench, logger, count):
    bench.run(20)
    assert [readings(each) for each in bench.verdicts()] == [logger.values(n) for n in range(count)]
    assert [each.time_ms / 1000 for each in bench.verdicts()] == [
        logger.start_s + 30 * n for n in range(count)
    ]


@pytest.mark.parametrize(
    ("end", "encoding"), [("\n", "utf-8"), ("\r\n", "utf-8-sig"), ("\r", "utf-8"), ("\r\n", "utf-16")]
)
def test_a_file_that_grows_a_byte_at_a_time_gives_only_whole_records(begin, path, end, encoding):
    bench, logger = begin(at=3)
    text = f"Pier 3\n{logger.header}UTC{',ue' * 8}\n{logger.lines(range(3))}"
    for index, byte in enumerate(text.replace("\n", end).encode(encoding)):
        append(path, bytes([byte]))
        bench.run()
        assert not bench.warning
        if index % 7 == 0:
            bench.restart()
    assert_all_judged(bench, logger, 3)


def test_a_half_written_line_waits_however_long_it_takes(begin, path, monkeypatch):
    monkeypatch.setattr(files, "SETTLED_S", 0)
    bench, logger = begin(at=2)
    append(path, logger.header + logger.lines(range(2))[:-2])
    assert len(bench.run(100)) == 1
    append(path, logger.lines([1])[-2:])
    assert_all_judged(bench, logger, 2)


def rename(path, number):
    path.rename(path.with_name(f"pier.csv.{number}"))


def copy_and_truncate(path, number):
    shutil.copy(path, path.with_name(f"pier-2027-03-0{number}.csv"))
    path.write_text("")


@pytest.mark.parametrize("rotate", [rename, copy_and_truncate])
@pytest.mark.parametrize("rotations", [1, 2])
def test_records_that_were_rotated_away_unread_are_found(begin, path, rotate, rotations):
    bench, logger = begin(at=20)
    append(path, logger.header + logger.lines(range(2)))
    bench.run()
    append(path, logger.lines(range(2, 4)))
    append(path.with_name("pier-temperatures.csv"), f"{logger.header}{logger.stamp(19)}{',20' * 8}\n")
    for number in range(1, rotations + 1):
        rotate(path, number)
        append(path, logger.header + logger.lines(range(4 * number, 4 * number + 4)))
    bench.restart()
    assert_all_judged(bench, logger, 4 * rotations + 4)


def test_a_first_file_that_came_and_was_rotated_while_the_feed_was_down_is_found(begin, path):
    bench, logger = begin(at=2)
    bench.run()
    bench.restart()
    append(path, logger.header + logger.lines([0]))
    rename(path, 1)
    append(path, logger.header + logger.lines([1]))
    assert_all_judged(bench, logger, 2)


def test_a_logger_that_writes_on_in_its_renamed_file_is_followed_there(begin, path):
    bench, logger = begin(at=4)
    append(path, logger.header + logger.lines([0]))
    bench.run()
    old = path.rename(path.with_name("yesterday"))
    for file, text in (old, logger.lines([1])), (path, logger.header), (old, logger.lines([2])):
        append(file, text)
        bench.run()
    append(path, logger.lines([3]))
    assert_all_judged(bench, logger, 4)


@pytest.mark.parametrize("rotate", [rename, copy_and_truncate])
def test_a_logger_that_writes_no_header_after_a_rotation_keeps_its_columns(begin, path, rotate):
    bench, logger = begin(at=6)
    append(path, logger.header)
    for number in range(3):
        append(path, logger.lines([2 * number, 2 * number + 1]))
        bench.run()
        rotate(path, number)
        bench.run()
        bench.restart()
    assert_all_judged(bench, logger, 6)


def test_a_file_that_is_written_anew_with_its_last_records_repeats_none(begin, path):
    bench, logger = begin(at=9)
    for stop in range(3, 10):
        path.write_text(logger.header + logger.lines(range(stop - 3, stop)))
        bench.run()
    assert_all_judged(bench, logger, 9)


def test_dropped_files_may_overlap_and_come_in_any_order(begin, path, monkeypatch):
    monkeypatch.setattr(files, "STEP_BYTES", 100)
    bench, logger = begin(path.parent, at=30)
    for first in random.Random(1).sample(range(0, 25, 5), 5):
        path.with_name(f"{first}.csv").write_text(logger.header + logger.lines(range(first, first + 7)))
    path.with_name("next.csv.part").write_text(logger.header + logger.lines([28]))
    path.with_name("photo.jpg").write_bytes(b"\xff\xd8")
    assert_all_judged(bench, logger, 27)
    assert "photo.jpg is not read" in bench.warning and "part" not in bench.warning


@pytest.mark.parametrize("more", ["", WHOLE])
def test_an_unended_line_is_held_until_its_source_declares_whole_files(
    begin, path, tmp_path, monkeypatch, more
):
    bench, logger = begin(path.parent, at=3, more=more)
    path.write_text(logger.header + logger.lines(range(3))[:-1])
    assert len(bench.run()) == 2
    monkeypatch.setattr(files, "SETTLED_S", 0)
    assert_all_judged(bench, logger, 2)
    assert "row 4: the last line has no line end" in bench.warning and "whole_files = true" in bench.warning
    declared = f'[sources.drop]\npaths = "{path.parent}/*"\nwhole_files = true'
    bench.revise(wired_site(tmp_path / "revised", more=declared))
    assert_all_judged(bench, logger, 3)
    assert not bench.warning


def test_lines_are_kept_though_their_file_goes_before_any_station_is_up(begin, path):
    bench, logger = begin(at=3)
    append(path, logger.header + logger.lines(range(3)))
    bench.feed.gather(bench.now_s)
    path.unlink()
    bench.restart()
    assert_all_judged(bench, logger, 3)
    assert "pier.csv: No such file" in bench.warning


@pytest.mark.parametrize("more", ["", WHOLE], ids=["by default", "whole"])
@pytest.mark.parametrize("cuts", [[2], [6], [30, 11, 3]], ids=str)
def test_a_line_that_a_folder_s_logger_ends_much_later_counts_only_then(begin, path, monkeypatch, cuts, more):
    monkeypatch.setattr(files, "SETTLED_S", 0)
    bench, logger = begin(path.parent, at=3, more=more)
    text = logger.header + logger.lines(range(3))
    append(path, logger.header + logger.lines([0]))
    os.utime(path, (earlier_s := path.stat().st_mtime - 60, earlier_s))
    for cut in *cuts, 0:
        bench.run()
        bench.restart()
        append(path, text[path.stat().st_size : len(text) - cut])
    bench.run()
    assert readings(bench.verdicts()[2]) == logger.values(2)
    assert_all_judged(bench, logger, 3)
    assert not bench.warning


def layers_read(tmp_path, fed, temperatures):
    """By name, as what each file is taken in."""
    spool = FeedSpool(tmp_path)
    wiring = Wiring(FeedOptions((str(fed),), (str(temperatures),)), (), tmp_path)
    with closing(files.FileSources(wiring, spool, Mock())) as sources:
        sources.poll()
    found = {
        (os.path.basename(x), layer) for x, layer in spool.db.execute("SELECT origin, layer FROM pieces")
    }
    spool.close()
    return found


TABLE = "time,H1\n2027-03-25T08:00:00Z,20\n"


@pytest.mark.parametrize("name", ["20270325_080000_readings.csv", "readings_20270325.csv"])
@pytest.mark.parametrize("is_fed", [False, True])
def test_a_file_named_readings_gives_temperatures_in_a_folder_of_only_those(tmp_path, path, name, is_fed):
    append(path.with_name(name), TABLE)
    found = layers_read(tmp_path, path.parent if is_fed else tmp_path / "pier.csv", path.parent)
    assert found == {(name, Layer.READINGS if is_fed else Layer.TEMPERATURES)}


def test_a_link_s_earlier_temperatures_are_no_readings_though_named_only_by_their_time(tmp_path, path):
    for name in "20270325_080000.csv", "20270325_090000.csv":
        append(path.with_name(name), TABLE)
    (link := tmp_path / "warm.csv").symlink_to(path.with_name(name))
    assert layers_read(tmp_path, path.parent, link) == {("warm.csv", Layer.TEMPERATURES)}


@pytest.mark.parametrize("way", ["in place", "replaced", "while away"])
@pytest.mark.parametrize("further", [0, 1])
def test_a_change_between_a_file_s_ends_is_read(begin, path, way, further):
    def export(filler, rows):
        cells = (f"{logger.stamp(n)},{filler if n == 100 else 600.1}\n" for n in range(rows))
        (draft := path.with_name(".draft") if way == "replaced" else path).write_text(
            "time,H1\n" + "".join(cells)
        )
        os.utime(draft, (bench.now_s, bench.now_s))
        draft.rename(path)

    bench, logger = begin(at=200, more="[readings]\nmissing = [-9999]")
    export(-9999, 200)
    bench.run(20)
    export(901.0, 200 + further)
    if way == "while away":
        bench.restart()
    assert [readings(each) for each in bench.run(20) if each.tick == 100] == [[901]]


def test_a_changed_file_without_a_header_is_read_again_under_the_head_that_it_had(begin, path, monkeypatch):
    monkeypatch.setattr(checksums, "BYTES_PER_S", 1 << 12)
    bench, logger = begin(at=201)
    append(path, f"time,H1\n{logger.stamp(-1)},600\n")
    bench.run()
    text = "".join(f"{logger.stamp(n)},{'ERR' if n == 100 else 600}\n" for n in range(200))
    path.write_text(f"{text}time,H2\n{logger.stamp(200)},600\n")
    bench.run(20)
    path.write_text(path.read_text().replace("ERR", "901"))
    (verdict,) = until(lambda: bench.run(1))
    assert (verdict.tick, {n: x.value for n, x in values_of(verdict).items()}) == (101, {0: 901})


@pytest.mark.parametrize("settled_s", [0, 1000])
@pytest.mark.parametrize("more", ["", "[sources.pier]\npaths = '{}'"])
def test_a_named_file_s_unended_line_is_held_though_the_next_upload_wipes_it_out(
    begin, path, monkeypatch, more, settled_s
):
    monkeypatch.setattr(files, "SETTLED_S", settled_s)
    bench, logger = begin(at=2, more=more.format(path))
    for text in logger.lines(range(2))[:-1], logger.lines([2]):
        path.write_text(logger.header + text)
        bench.run()
    assert "row 3: the last line has no line end" in bench.warning


def test_each_document_of_a_whole_file_is_read_though_it_never_rests(begin, path, monkeypatch):
    monkeypatch.setattr(files, "SETTLED_S", 1000)
    bench, logger = begin(at=2, more=f"[sources.pier]\npaths = '{path}'\nformat = 'json'\nwhole_files = true")
    for record in range(3):
        path.write_text(f'{{"time": "{logger.stamp(record)}", "H1": {600 + record}}}')
        bench.run()
    monkeypatch.setattr(files, "SETTLED_S", 0)
    bench.run(20)
    assert [*map(readings, bench.verdicts())] == [[600], [601], [602]]


@pytest.mark.parametrize("more", ["", "[sources.pier]\npaths = '{}/*'"])
@pytest.mark.parametrize("name", ["day.zip", "pier.csv.zst", "DAY.7Z"])
def test_a_file_that_is_packed_in_another_way_is_named(begin, path, name, more):
    bench, _ = begin(path.parent, more=more.format(path.parent))
    path.with_name(name).write_bytes(b"PK\3\4")
    assert bench.run() == [] and f"{name} is not read" in bench.warning


def test_a_copy_that_was_changed_between_its_ends_is_read_beside_its_original(begin, path):
    bench, logger = begin(path.parent, at=200)
    text = "time,H1\n" + "".join(f"{logger.stamp(n)},{'ERR' if n == 100 else 600}\n" for n in range(200))
    path.write_text(text)
    bench.run(20)
    path.with_name("pier.csv.1").write_text(text.replace("ERR", "901"))
    for _ in range(3):
        bench.feed.gather(bench.now_s, at_once=True)
    assert not bench.feed.gather(bench.now_s, at_once=True)
    assert [*map(readings, bench.run(20))] == [[901]]


@pytest.mark.parametrize("is_deleted", [False, True])
def test_the_cut_line_of_a_whole_file_s_broken_upload_is_held(begin, path, monkeypatch, is_deleted):
    monkeypatch.setattr(files, "SETTLED_S", 1000)
    bench, logger = begin(at=2, more=f"[sources.pier]\npaths = '{path}'\nwhole_files = true")
    path.write_text(f"time,H1\n{logger.stamp(0)},600\n{logger.stamp(1)},60")
    bench.run()
    path.unlink() if is_deleted else path.write_text("")
    bench.run(20)
    bench.restart()
    bench.run(20)
    assert [*map(readings, bench.verdicts())] == [[600]] and "broken upload" in bench.warning
    bench.release("broken upload")
    assert [*map(readings, bench.run(20))] == [[60]]
