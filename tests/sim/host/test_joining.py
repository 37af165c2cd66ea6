"""Where a readings file joins a log: what is played unasked, what is asked, and that the answers work."""

import threading
import zlib
from collections import Counter
from contextlib import nullcontext
from datetime import UTC, datetime, timedelta, timezone
from functools import reduce
from itertools import product
from unittest.mock import patch
from zoneinfo import ZoneInfo

import numpy as np
import pytest
from msgspec import msgpack, structs

from harness.downloads import DAY, STEP, Rig, answer, live, write_download
from harness.log.stations import BrokenPromise
from harness.processes import until
from oddspan.api.times import unix_ms
from oddspan.downloads.bookmarks import RecordBookmarks
from oddspan.errors import UserError
from oddspan.exports import tables
from oddspan.log.decision import Decision
from oddspan.log.values import Value, encode_values
from oddspan.protocol.downloads import Stated
from oddspan.sim.host.download import FilePlacement
from oddspan.sim.host.joining import Checksums, Joining
from oddspan.sim.host.tally import FileRows, FileTallies
from oddspan.site.history import History
from oddspan.site.load import load_site, open_files
from oddspan.station.downloads import Placer, PlacingNotes

BERLIN, WEST = ZoneInfo("Europe/Berlin"), timezone(timedelta(hours=-5))
SPRING, AUTUMN = datetime(2027, 3, 28, 1, tzinfo=UTC), datetime(2026, 10, 25, 1, tzinfo=UTC)
IN_BERLIN = 'time_zone = "Europe/Berlin"'


def local(zone, change):
    """Stamps without an offset, from a clock in that zone. Record 20 is taken at `change`."""
    return lambda id: f"{(change + (id - 20) * STEP).astimezone(zone):%F %T}"


def with_offsets(zone, change):
    return lambda id: (change + (id - 20) * STEP).astimezone(zone).isoformat()


def plain(id):
    return f"{DAY + id * STEP:%F %T}"


def file(ids, stamp=plain, settings="", value=int, unit=""):
    """Without a `stamp`, its records are numbered."""

    def write(folder):
        rows = [(stamp(id) if stamp else id - ids[0], value(id), 0, 0) for id in ids]
        return write_download(folder, "time" if stamp else "round", rows, settings, unit=unit), ids

    return write


def after(folder, write):
    """A log that has played that file."""
    rig, (site, ids) = Rig(), write(folder / "first")
    assert rig.place(site) is None
    rig.play(ids, len(ids))
    return rig


@pytest.mark.parametrize(
    ("first", "second"),
    [
        pytest.param(file(range(9)), file(range(20)), id="appended"),
        pytest.param(file(range(9), None), file(range(20), None), id="appended without dates"),
        pytest.param(
            file(range(9), value=lambda _: 1), file(range(20), value=lambda _: 1), id="stuck gauges"
        ),
        pytest.param(file(range(9)), file(range(8, 20)), id="overlapping by one record"),
        pytest.param(file(range(9)), file(range(-5, 20)), id="beginning earlier"),
        pytest.param(file(range(9)), file(range(9, 20)), id="following"),
        pytest.param(
            file(range(9)), file(range(20), value=lambda id: id or 77), id="an earlier value mended"
        ),
        pytest.param(file(range(9)), file(range(20), value="{:.2f}".format), id="other spelling"),
        pytest.param(
            file(range(25), with_offsets(BERLIN, SPRING)),
            file(range(9, 30), with_offsets(BERLIN, SPRING)),
            id="across summer time",
        ),
    ],
)
def test_a_download_that_is_not_in_doubt_goes_on_unasked_whatever_first_round_says(tmp_path, first, second):
    rig, (site, ids) = after(tmp_path, first), second(tmp_path / "second")
    rig.stated = Stated(first_round=3)
    assert rig.place(site) is None
    rig.play(ids, len(ids))
    assert rig.played() == list(range(ids[-1] + 1))


@pytest.mark.parametrize(
    ("first", "second"),
    [
        pytest.param(
            file(range(9), local(BERLIN, SPRING)),
            file(range(9, 18), with_offsets(BERLIN, SPRING)),
            id="the next download is the first with an eastern offset",
        ),
        pytest.param(
            file(range(9), local(WEST, SPRING)),
            file(range(18), with_offsets(WEST, SPRING)),
            id="the same file comes again with a western offset",
        ),
        pytest.param(
            file(range(14), local(BERLIN, AUTUMN)),
            file(range(14, 30), local(BERLIN, AUTUMN), IN_BERLIN),
            id="the zone is set for a download that begins in the repeated hour",
        ),
        pytest.param(
            file(range(5), local(UTC, AUTUMN)),
            file(range(4, 30), local(BERLIN, AUTUMN), IN_BERLIN),
            id="the logger goes from UTC to local time",
        ),
        pytest.param(
            file(range(9), None),
            file(range(20), None, f'start_time = "{DAY}"', lambda id: 1.5 * id + 0.25),
            id="a gauge factor comes with the first start_time",
        ),
        pytest.param(
            file(range(9), None, f'start_time = "{DAY}"', lambda _: 1),
            file(range(9, 18), None, f'start_time = "{DAY + STEP}"', lambda _: 1),
            id="stuck gauges have a new start_time",
        ),
        pytest.param(
            file(range(9), None, f'start_time = "{DAY}"'),
            file(range(5, 18), None, f'start_time = "{DAY}"'),
            id="an overlap has the last start_time",
        ),
        pytest.param(
            file(range(9), value=lambda id: id % 3),
            file(range(5, 18), value=lambda id: id % 3),
            id="the readings repeat",
        ),
        pytest.param(file(range(9), None), file(range(9, 20), None), id="a file without dates is replaced"),
        pytest.param(
            file(range(9), None, value=lambda _: 1),
            file(range(9, 20), None, value=lambda _: 1),
            id="stuck gauges without dates have a longer next download",
        ),
        pytest.param(
            file(range(9), None, value=lambda id: id % 3),
            file(range(9, 22), None, value=lambda id: id % 3),
            id="readings without dates repeat",
        ),
        pytest.param(
            file(range(9), None, value=lambda id: id % 3),
            file(range(22), None, value=lambda id: id % 3),
            id="readings without dates repeat, and the file has grown",
        ),
    ],
)
def test_a_download_in_doubt_is_asked_about_and_an_offered_answer_plays_each_record_once(
    tmp_path, first, second
):
    rig, (site, ids) = after(tmp_path, first), second(tmp_path / "second")
    assert rig.place(site)
    assert answer(rig, site, ids.index(rig.played()[-1] + 1))
    rig.play(ids, len(ids))
    assert rig.played() == list(range(ids[-1] + 1))


def test_a_file_that_gets_its_zone_after_the_log_has_passed_the_gap_of_summer_time_skips_no_record(tmp_path):
    rig, (site, _) = Rig(), file(range(30), local(BERLIN, SPRING))(tmp_path)
    rig.place(site)
    rig.play([*range(20), *[-1] * 6, *range(20, 30)], 28)
    site, ids = file(range(30), with_offsets(BERLIN, SPRING))(tmp_path)
    assert rig.place(site) and answer(rig, site, 22)
    rig.play(ids, 30)
    assert rig.played() == list(ids)


def test_an_undated_overlap_of_a_logger_that_is_faster_than_the_rounds_is_asked_about(tmp_path):
    def download(ids):
        rows = [(10 * row, id, 0, 0) for row, id in enumerate(ids)]
        return write_download(tmp_path, "time (s)", rows, "interval_seconds = 30")

    rig = Rig()
    rig.place(download(range(88)))
    rig.play(range(30), 30)
    assert "lacks the last played values" in rig.place(download(range(61, 179)))


def every_ten_seconds(ids):
    return file(ids, lambda id: f"{DAY + timedelta(seconds=10 * id)}")


def records_of(site):
    read = site.values([0])
    return [int(read(number)[0]) for number in range(site.rounds)]


@pytest.mark.parametrize(("first", "last"), [*product([0, 9, 10, 11, 30, 33, 34], [30, 31, 32])])
def test_a_fast_logger_s_next_download_goes_on_unasked_wherever_the_files_are_cut(tmp_path, last, first):
    rig, (site, _) = Rig(), every_ten_seconds(range(last + 1))(tmp_path / "first")
    assert rig.place(site) is None
    rig.play(before := records_of(site), site.rounds)
    site, _ = every_ten_seconds(range(first, 62))(tmp_path / "second")
    assert rig.place(site) is None
    rig.play(ids := records_of(site), site.rounds)
    assert rig.played() == before + [id for id in ids if id > before[-1]]


@pytest.mark.parametrize("first", [0, 5, 10])
def test_a_record_that_ended_a_download_between_rounds_does_not_stand_in_for_the_next(tmp_path, first):
    def hourly(hours):
        return file(
            hours, lambda n: f"{DAY + timedelta(hours=n)}", "interval_seconds = 3600", lambda n: round(60 * n)
        )

    hours = [*range(10), 9 + 2 / 3, *range(10, 20)]
    rig = Rig()
    for name, own in ("first", hours[:11]), ("second", hours[hours.index(first) :]):
        site, _ = hourly(own)(tmp_path / name)
        assert rig.place(site) is None
        rig.play(records_of(site), site.rounds)
    assert rig.played() == [round(60 * hour) for hour in hours]


def lacking(*ids):
    return lambda id: "" if id in ids else id


@pytest.mark.parametrize("judged", [True, False])
@pytest.mark.parametrize(
    "files",
    [
        pytest.param([file(range(9), value=lacking(5, 6)), file(range(3, 20))], id="in an overlap"),
        pytest.param([file(range(9), value=lacking(5)), file(range(-4, 20))], id="beginning earlier"),
        pytest.param([file(range(9), None, value=lacking(5)), file(range(20), None)], id="without dates"),
        pytest.param([file(range(9), value=lacking(5, 6, 7, 8)), file(range(20))], id="up to the last"),
        pytest.param([file(range(5)), file(range(7, 9)), file(range(2, 20))], id="between two downloads"),
        pytest.param(
            [file(range(7), value=lacking(5)), file(range(6, 9)), file(range(20))], id="in an earlier one"
        ),
    ],
)
def test_readings_that_a_download_fills_in_are_passed_over_only_on_the_operator_s_word(
    tmp_path, files, judged
):
    rig = Rig()
    for write in files[:-1]:
        site, ids = write(tmp_path)
        assert rig.place(site) is None
        rig.play(ids, len(ids))
        assert rig.place(site) is None
    before, (site, ids) = rig.played(), files[-1](tmp_path)
    assert f"lacking when their time was played. The first is record {ids.index(5)}" in rig.place(site)
    assert answer(rig, site, ids.index(first := 5 if judged else 9))
    rig.play(ids, len(ids))
    assert rig.played() == [*before, *range(first, 20)]
    assert rig.place(site) is None


@pytest.mark.parametrize("between", [" (microstrain)", ""])
def test_a_next_download_in_another_unit_is_refused(tmp_path, between):
    rig = after(tmp_path, file(range(9), unit=" (um/m)"))
    site, ids = file(range(9, 20), unit=between)(tmp_path)
    assert rig.place(site) is None
    rig.play(ids, len(ids))
    with pytest.raises(UserError, match="gives channel strain in mm/m, but it has been in"):
        rig.place(file(range(20, 30), unit=" (mm/m)")(tmp_path)[0])
    assert (
        rig.place(file(range(20, 30), plain, 'ignore_units = ["mm/m"]', unit=" (mm/m)")(tmp_path)[0]) is None
    )


@pytest.mark.parametrize(("was", "stated", "taken"), [(" (um/m)", "mm/m", True), ("", "um/m", False)])
def test_a_next_download_is_held_against_its_channel_s_own_unit(tmp_path, was, stated, taken):
    rig = after(tmp_path, file(range(9), unit=was))
    file(range(9, 20), unit=" (mm/m)")(tmp_path)
    toml = tmp_path / "site.toml"
    toml.write_text(toml.read_text().replace("top = 3", f'top = 3\nunit = "{stated}"'))
    with nullcontext() if taken else pytest.raises(UserError, match="no unit is converted"):
        assert rig.place(load_site(tmp_path, lenient=True)) is None


def test_a_host_whose_tally_is_damaged_goes_on_without_it(tmp_path):
    (tmp_path / "played").write_bytes(b"damaged")
    assert FileTallies(tmp_path).load(1) is None


def test_an_answer_does_not_count_for_the_next_file(tmp_path):
    rig, (site, ids) = after(tmp_path, file(range(9), None)), file(range(9, 20), None)(tmp_path)
    assert rig.place(site) and answer(rig, site, 0)
    rig.play(ids, 3)
    assert rig.place(file(range(20, 40), None)(tmp_path)[0])


def joining(rig, history):
    notes = PlacingNotes(rig.stations.machines["a"].replica_node.reader)
    notes.read()
    return Joining(history, notes.end(len(rig.stations.rounds)), Checksums(), rig.tallies)


@pytest.mark.parametrize("sensors", ["ABCD", "BCD"], ids=["added", "added and retired"])
def test_a_revision_of_the_sensors_leaves_a_download_in_no_doubt(tmp_path, sensors):
    rig = after(tmp_path, file(range(9)))
    site = write_download(
        tmp_path, "time", [(plain(id), id, 0, 0, 5) for id in range(4, 20)], sensors=sensors
    )
    history = History.begin(site, rig.history.revisions[0])
    assert joining(rig, history.then(history.draft(site.files))).unasked().first_round == 4


def test_a_gap_between_two_downloads_is_told(tmp_path):
    rig, (site, _) = after(tmp_path, file(range(9))), file(range(12, 20))(tmp_path)
    gap = "a gap from 2027-03-01 01:20:00 UTC to 2027-03-01 02:00:00 UTC"
    assert gap in joining(rig, History.begin(site)).unasked().note


def unmarked(times, values):
    """A log of an earlier release, which has played the records 0 to 8."""
    rig = Rig()
    for id in range(9):
        decision = Decision(id, "complete", None, 0, id + 1, [], [], [], version=5)
        time_ms = {"own": unix_ms(DAY + id * STEP), "a clock's": unix_ms(SPRING) + 30_000 * id}.get(times)
        kept = encode_values([Value(0, id, None)] if values else [])
        rig.stations.decide(rig.stations.leader(), structs.replace(decision, time_ms=time_ms, values=kept))
    rig.stations.run(0.5)
    return rig


@pytest.mark.parametrize(
    ("times", "values"), [("own", False), ("own", True), ("none", True), ("none", False)]
)
def test_at_an_upgrade_the_same_file_goes_on_unasked(tmp_path, times, values):
    rig, (site, ids) = unmarked(times, values), file(range(20))(tmp_path)
    assert rig.place(site) is None
    rig.play(ids, len(ids))
    assert rig.played() == list(ids)


@pytest.mark.parametrize("ids", [range(9, 30), range(5, 30), range(-4, 30), range(9, 12)], ids=str)
@pytest.mark.parametrize(("times", "values"), [("own", False), ("a clock's", False), ("none", True)])
def test_at_an_upgrade_a_next_download_is_asked_about(tmp_path, times, values, ids):
    rig, (site, _) = unmarked(times, values), file(ids)(tmp_path)
    assert "no bookmark yet" in rig.place(site)
    offered = answer(rig, site, ids.index(9))
    assert offered or (times != "own" and ids[0] < 9)
    rig.play(ids, len(ids))
    assert rig.played() == list(range(ids[-1] + 1))


@pytest.mark.parametrize(("share", "record"), [(1 / 2, 5), (1 / 3, 3), (2 / 3, 6)])
@pytest.mark.parametrize("is_same", [True, False])
def test_at_an_upgrade_a_file_that_was_played_in_shorter_rounds_goes_on(tmp_path, share, record, is_same):
    rig, (site, _) = unmarked("a clock's", False), file(range(20))(tmp_path)
    values = np.full(9, np.nan)
    for id in range(record):
        values[int(np.ceil(id / share - 0.5))] = id + (not is_same)
    sample = "specimen", 0, 30, DAY, share * STEP.total_seconds(), "", [*range(9)], [0], values.tobytes()
    notes = PlacingNotes(rig.stations.machines["a"].replica_node.reader)
    notes.read()
    end = notes.end(9)
    end = structs.replace(end, unmarked=structs.replace(end.unmarked, sample=msgpack.encode(sample)))
    place = Joining(History.begin(site), end, Checksums(), FileTallies()).unasked()
    assert (place and place.first_round) == (9 - record if is_same else None)


def test_no_record_is_skipped_or_repeated_in_loggers_lives(tmp_path):
    seen = sum((live(seed, tmp_path) for seed in range(60)), Counter())
    assert seen["cut off"] > 10 and 30 < seen["asked"] < seen["downloads"] / 2


def after_with(rule):
    """`RecordBookmarks.next_after`, but that `rule` answers where it would ask."""
    right = RecordBookmarks.next_after
    return patch.object(
        RecordBookmarks,
        "next_after",
        lambda file, mark: rule(file, mark) if right(file, mark) is None else right(file, mark),
    )


def one_alike(file, mark, holds):
    alike = file.like(mark)
    return alike[0] + 1 if len(alike) == 1 and holds(alike[0]) else None


def place_alone(download, history, ends, seek=FilePlacement.seek):
    seek(download, history, [structs.replace(end, vacant=True) for end in ends])
    if not download.placing and (offer := download._waiting.offer):
        seek(download, history, [structs.replace(ends[0], placing=offer.sealed(), bookmark=b"")])


def mark_as_latest(placer, decision, marked=Placer.marked):
    return structs.replace(marked(placer, decision), placing=99)


def mark_the_round_before(download, history, rounds, report=FilePlacement.report):
    said = report(download, history, {number - 1: revision for number, revision in rounds.items()})
    return (
        structs.replace(said, bookmarks={n + 1: each for n, each in said.bookmarks.items()})
        if rounds
        else said
    )


PLANTED = {
    "a lone station places a file": patch.object(FilePlacement, "seek", place_alone),
    "a verdict fits any placing": patch.object(Placer, "marked", mark_as_latest),
    "a round has the bookmark of the one before": patch.object(
        FilePlacement, "report", mark_the_round_before
    ),
    "a bookmark has no zone": patch.object(RecordBookmarks, "zone", lambda file, record: ""),
    "length is proof": patch.object(
        RecordBookmarks, "begins_with", lambda file, count, _: count <= len(file)
    ),
    "the checksum may recur": after_with(
        lambda file, mark: file.like(mark)[1] + 1 if file.like(mark)[1:] else None
    ),
    "the time may differ": after_with(
        lambda file, mark: one_alike(file, mark, lambda record: file.zone(record) == mark.zone)
    ),
    "the zone may differ": after_with(
        lambda file, mark: 0 if not file.like(mark) and file.time_ms(0) > mark.time_ms else None
    ),
    "a later file may hold the record": after_with(
        lambda file, mark: 0 if file._is_later_than(mark) else None
    ),
    "a new file may be early": after_with(
        lambda file, mark: 0 if not file.like(mark) and file.zone(0) == mark.zone is not None else None
    ),
}


@pytest.mark.parametrize("bug", PLANTED)
def test_loggers_lives_show_a_planted_bug(tmp_path, bug):
    with PLANTED[bug], pytest.raises(BrokenPromise):
        for seed in range(400):
            live(seed, tmp_path)


@pytest.mark.parametrize("judged", [True, False])
def test_filled_in_readings_are_asked_about_though_the_host_has_lost_its_folder(tmp_path, judged):
    rig = after(tmp_path, file(range(9), value=lacking(5)))
    rig.tallies, (site, ids) = FileTallies(tmp_path), file(range(3, 20))(tmp_path / "second")
    assert "have no tally" in (rig.place(site) or "")
    assert answer(rig, site, 0 if judged else 6)
    rig.play(ids, len(ids))
    assert rig.played() == [*range(9), *range(3 if judged else 9, 20)]


def test_a_host_that_came_back_without_its_folder_asks_about_the_files_that_it_has_forgotten(tmp_path):
    rig, (site, ids) = (
        after(tmp_path, file(range(9), value=lacking(5))),
        file(range(9, 12))(tmp_path / "next"),
    )
    rig.place(site)
    rig.play(ids, 2)
    rig.tallies = FileTallies(tmp_path)
    assert rig.place(site) is None
    assert "have no tally" in rig.place(file(range(3, 20))(tmp_path / "last")[0])


@pytest.mark.parametrize(("gaps", "first"), [([], 3), ([2], 3), ([5], 0), ([7], 8), (range(7), 9)])
def test_a_lost_folder_costs_no_question_where_the_bookmark_shows_that_nothing_is_filled_in(
    tmp_path, gaps, first
):
    rig = after(tmp_path, file(range(9), value=lacking(*gaps)))
    rig.tallies = FileTallies(tmp_path)
    assert rig.place(file(range(first, 20), value=lacking(*gaps))(tmp_path / "second")[0]) is None


def after_an_earlier_release(folder, write=None):
    def as_it_was(records, record, bookmark=RecordBookmarks.bookmark):
        return structs.replace(bookmark(records, record), late_us=None, steady_ms=None)

    with patch.object(RecordBookmarks, "bookmark", as_it_was):
        rig = after(folder, write or file(range(9), value=lacking(5)))
    rig.tallies = FileTallies(folder)
    return rig


def test_filled_in_readings_are_asked_about_though_only_an_earlier_release_played_their_gap(tmp_path):
    rig = after_an_earlier_release(tmp_path)
    question = rig.place(file(range(3, 20))(tmp_path / "second")[0])
    assert question


def test_a_gap_that_an_earlier_release_played_can_be_played_from(tmp_path):
    rig, (site, ids) = after_an_earlier_release(tmp_path), file(range(3, 20))(tmp_path / "second")
    assert rig.place(site)
    answer(rig, site, 2)
    rig.play(ids, len(ids))
    assert rig.played() == [*range(9), *range(5, 20)]


@pytest.mark.parametrize(("first", "last"), [*product([0, 9, 10, 11], [29, 30, 31, 32])])
def test_a_fast_logger_s_overlaps_get_at_most_one_question_after_an_earlier_release(tmp_path, first, last):
    def played(folder):
        return (site := every_ten_seconds(range(last + 1))(folder)[0]), records_of(site)

    rig = after_an_earlier_release(tmp_path, played)
    before, ids = rig.played(), records_of(site := every_ten_seconds(range(first, 62))(tmp_path / "next")[0])
    assert not rig.place(site) or answer(rig, site, sum(id <= before[-1] for id in ids))
    rig.play(ids, len(ids))
    assert rig.played() == before + [id for id in ids if id > before[-1]]
    assert rig.place(every_ten_seconds(range(first + 1, 99))(tmp_path / "last")[0]) is None


def test_a_gap_that_an_earlier_release_played_is_asked_about_when_a_later_download_fills_it(tmp_path):
    rig, ids = after_an_earlier_release(tmp_path), range(9, 12)
    assert rig.place(file(ids)(tmp_path / "second")[0]) is None
    rig.play(ids, len(ids))
    question = rig.place(file(range(3, 20))(tmp_path / "second")[0])
    assert question
    assert answer(rig, file(range(3, 20))(tmp_path / "second")[0], 9)
    rig.play(range(3, 20), 17)
    assert rig.place(file(range(4, 25))(tmp_path / "second")[0]) is None


def test_a_download_of_one_record_keeps_the_interval_of_the_last(tmp_path):
    rig = after(tmp_path, file(range(9)))
    for ids, placings in ([9], 2), ([9], 2), ([10], 3), (range(10, 15), 3):
        site, _ = file(ids)(tmp_path / "next")
        assert "gap" not in joining(rig, History.begin(site)).unasked().note
        assert rig.place(site) is None
        rig.play(ids, len(ids))
        ((_, dating),) = rig.download.placing.file.datings
        assert (rig.download.number, dating.interval_s) == (placings, STEP.total_seconds())
    assert rig.played() == [*range(15)]


def with_gaps(folder, ids, gaps, every_s=600, sensors="ABC"):
    """`gaps` has each column's records without a reading."""
    rows = [
        (DAY + timedelta(seconds=every_s * id), *("" if id in gaps.get(name, ()) else id for name in "ABCD"))
        for id in ids
    ]
    return write_download(folder, "time", rows, 'ignore = ["C", "D"]', sensors)


FILLED_IN = "lacking when their time was played. The first is record"


def test_a_filled_in_reading_is_asked_about_though_its_record_has_lost_another(tmp_path):
    rig = after(tmp_path, lambda folder: (with_gaps(folder, range(9), {"A": [5]}), range(9)))
    assert f"{FILLED_IN} 2," in (rig.place(with_gaps(tmp_path, range(3, 20), {"B": [5]})) or "")


@pytest.mark.parametrize("is_filled", [True, False])
@pytest.mark.parametrize("second", [range(40, 60), range(42, 78, 6)], ids=["shifted", "slower"])
def test_a_reading_that_is_filled_in_before_a_change_of_grid_is_asked_about(tmp_path, second, is_filled):
    rig, gaps = Rig(), {"B": range(14, 17)}
    for ids in range(40), second:
        site = with_gaps(tmp_path, ids, gaps, 10)
        assert rig.place(site) is None
        rig.play(range(site.rounds), site.rounds)
    question = rig.place(with_gaps(tmp_path, range(90), {} if is_filled else gaps, 10))
    assert f"{FILLED_IN} 5," in (question or "") if is_filled else question is None


@pytest.mark.parametrize("first", [0, 3, 6])
def test_a_fast_logger_s_gap_in_the_last_played_row_costs_no_question(tmp_path, first):
    rig = after(tmp_path, lambda folder: (with_gaps(folder, range(30), {"B": [29]}, 10), range(11)))
    assert rig.place(with_gaps(tmp_path, range(first, 60), {"B": [29]}, 10)) is None


def test_a_download_that_completes_the_last_played_round_goes_on_unasked(tmp_path):
    rig = after(tmp_path, lambda folder: (with_gaps(folder, range(31), {"B": [29, 30]}, 10), range(11)))
    for _ in range(2):
        site = with_gaps(tmp_path, range(37), {"B": [29, 30]}, 10)
        assert rig.place(site) is None
    np.testing.assert_array_equal(rest_of_b(rig, site), [31, 33, 36])
    np.testing.assert_array_equal(site.values([0])(11), [np.nan])


def test_an_earlier_reading_that_is_filled_into_the_last_played_round_is_asked_about(tmp_path):
    rig = after(tmp_path, lambda folder: (with_gaps(folder, range(31), {"B": [29, 30]}, 10), range(11)))
    assert f"{FILLED_IN} 10," in rig.place(with_gaps(tmp_path, range(37), {"B": [30, 31]}, 10))


def rest_of_b(rig, site):
    """What a host plays for the sensor B in the rounds that are yet to come."""
    site.in_log.first_round, site.in_log.spent = rig.download.placing.first_round, rig.download.spent
    read = site.values([1])
    return [read(number)[0] for number in range(len(rig.stations.rounds), site.rounds)]


@pytest.mark.parametrize("starts", [1, 2])
@pytest.mark.parametrize(("gap", "first"), [(31, np.nan), (30, 31), (32, 31)])
def test_a_download_on_a_shifted_grid_plays_no_single_reading_again(tmp_path, gap, first, starts):
    rig = after(tmp_path, lambda folder: (with_gaps(folder, range(31), {"B": [gap]}, 10), range(11)))
    for _ in range(starts):
        site = with_gaps(tmp_path, range(1, 38), {"B": [gap]}, 10)
        assert rig.place(site) is None
    np.testing.assert_array_equal(rest_of_b(rig, site), [first, 34, 37])


def revised(rig, site):
    """The log's history and then the site's sensors, beside the site's file."""
    first, *later = rig.history.revisions
    history = reduce(History.then, later, History.begin(site, first))
    return history if history.has_folder(len(later)) else history.then(history.draft(site.files))


@pytest.mark.parametrize("is_filled", [True, False])
@pytest.mark.parametrize("sensors", ["ABCD", "AB"])
def test_a_reading_that_is_filled_in_before_a_change_of_roster_is_asked_about(tmp_path, sensors, is_filled):
    rig = after(tmp_path, lambda folder: (with_gaps(folder, range(9), {"A": [5]}), range(9)))
    site = with_gaps(tmp_path / "second", ids := range(7, 14), {}, sensors=sensors + "E")
    assert rig.place(site, revised(rig, site)) is None
    rig.play(ids, len(ids))
    site = with_gaps(tmp_path / "third", range(20), {"A": [] if is_filled else [5]}, sensors=sensors + "E")
    question = rig.place(site, revised(rig, site))
    assert f"{FILLED_IN} 5," in (question or "") if is_filled else question is None


@pytest.mark.parametrize("first", [0, 1], ids=["grown", "overlapping"])
@pytest.mark.parametrize("gap", [2, 6], ids=["before it came", "after"])
def test_a_sensor_that_was_added_amid_a_file_is_asked_about_from_then_on(tmp_path, gap, first):
    rig = Rig()
    rig.place(with_gaps(tmp_path / "first", range(9), {"D": [gap]}))
    rig.play(range(9), 4)
    site = with_gaps(tmp_path / "second", range(first, 20), {}, sensors="ABCD")
    rig.history = rig.history.then(rig.history.draft(site.files))
    assert rig.download.follow(rig.history)
    rig.play(range(9), 9)
    question = rig.place(site, revised(rig, site))
    assert f"{FILLED_IN} {gap - first}," in (question or "") if gap >= 4 else question is None


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("every_s", [1, 7, 10, 30, 600, 86_400])
def test_sound_downloads_with_gaps_and_jitter_are_played_once_and_unasked(tmp_path, every_s, seed):
    rng, rig, stop, taken = np.random.default_rng(seed), Rig(), 0, []
    step = max(30 // every_s, 1)
    jitter_s = rng.integers(-1, 2, 100 * step) * (every_s >= 600) * (seed % 2)
    is_gap = rng.random((100 * step, 2)) < 0.3
    stops = np.cumsum(rng.integers(6 * step, 12 * step, 5))
    for each in stops if step > 1 else ():
        is_gap[each - step : each + step] = False
    for next_stop in stops:
        first, stop = int(rng.choice([0, stop, rng.integers(max(stop - step, 1))])), next_stop
        rows = [
            (
                DAY + timedelta(seconds=every_s * id + int(jitter_s[id])),
                id,
                *np.where(is_gap[id], "", str(id)),
            )
            for id in range(first, stop)
        ]
        site = write_download(tmp_path, "time", rows, f"interval_seconds = {max(every_s, 30)}")
        assert rig.place(site) is None
        rig.play(ids := records_of(site), site.rounds)
        taken += [id for id in ids if not taken or id > taken[-1]]
    assert rig.played() == taken and (step > 1 or taken == [*range(stop)])


def long_file(folder, rows, early_s):
    """Of some of the rows of ten records. The sixth is stamped early."""
    file(range(2))(folder)
    stamps = (DAY + id * STEP - timedelta(seconds=early_s * (id == 5)) for id in range(10))
    every = [f"{stamp:%F %T},{name},{id}\n" for id, stamp in enumerate(stamps) for name in "ABC"]
    (folder / "readings.csv").write_text("time,sensor,value\n" + "".join(every[rows]))
    return load_site(folder, lenient=True)


@pytest.mark.parametrize(("early_s", "stop"), [(1, None), (-1, None), (1, 18), (-1, 18)])
def test_a_download_that_begins_inside_the_last_played_record_does_not_play_it_again(tmp_path, early_s, stop):
    rig = after(tmp_path, lambda folder: (long_file(folder, slice(18), early_s), range(6)))
    assert rig.place(long_file(tmp_path / "second", slice(16, stop), early_s))


def test_a_record_of_which_a_download_had_only_a_part_is_not_taken_for_filled_in(tmp_path):
    rig = Rig()
    for write in file(range(8)), file(range(4, 12), value=lacking(4)), file(range(16)):
        site, ids = write(tmp_path)
        assert rig.place(site) is None
        rig.play(ids, len(ids))
    assert rig.played() == [*range(16)]


def test_a_fast_logger_s_unchanged_gaps_are_not_taken_for_filled_in(tmp_path):
    def download(first, stop):
        gaps = lacking(17, 18, 19), lacking(20, 21, 22), int
        rows = [(DAY + timedelta(seconds=10 * id), *(each(id) for each in gaps)) for id in range(first, stop)]
        return write_download(tmp_path / str(first), "time", rows)

    rig = after(tmp_path, lambda _: (download(0, 31), range(11)))
    assert rig.place(download(4, 160)) is None


@pytest.mark.parametrize("first", [9, 0], ids=["next", "grown"])
def test_a_next_download_in_the_unit_that_its_channel_has_given_up_is_refused(tmp_path, first):
    rig = after(tmp_path, lambda _: (in_units(tmp_path, range(9), "mm/m"), range(9)))
    with pytest.raises(UserError, match="in mm/m, but it is in um/m"):
        rig.place(in_units(tmp_path, range(first, 20), "um/m"))


def in_units(folder, ids, stated, labels=("mm/m",) * 3):
    file(ids, unit=" ({})")(folder)
    toml, readings = folder / "site.toml", folder / "readings.csv"
    toml.write_text(toml.read_text().replace("top = 3", f'top = 3\nunit = "{stated}"'))
    readings.write_text(readings.read_text().format(*labels))
    return load_site(folder, lenient=True)


def test_a_first_file_in_another_unit_than_its_channel_is_refused(tmp_path):
    with pytest.raises(UserError, match="in mm/m, but it is in um/m"):
        Rig().place(in_units(tmp_path, range(9), "um/m"))
    with pytest.raises(UserError, match="in mm/m, but it is in um/m"):
        load_site(tmp_path).check()


@pytest.mark.parametrize(
    ("stated", "labels"),
    [("um/m", ["microstrain"] * 3), ("degC", ["deg"] * 3), ("counts", ["Counts"] * 3), ("", ["mm/m"] * 3)],
)
def test_a_first_file_whose_labels_may_fit_its_channel_is_played(tmp_path, stated, labels):
    assert Rig().place(in_units(tmp_path, range(9), stated, labels)) is None
    load_site(tmp_path).check()


@pytest.mark.parametrize(
    ("stated", "label"),
    [
        *[("mV", "µV"), ("mrad", "urad"), ("microstrain", "mm/mm"), ("mm", "inch"), ("mg", "µg")],
        *[("MPa", "GPa"), ("MPa", "ksi"), ("kPa", "N/mm²"), ("kN", "kips"), ("mm", "ft"), ("deg", "mdeg")],
        *[("g", "m s-2"), ("microstrains", "mV/V"), ("micron", "mm")],
    ],
)
def test_a_file_in_another_common_unit_is_refused(tmp_path, stated, label):
    in_units(tmp_path, range(9), stated, [label] * 3)
    with pytest.raises(UserError, match="no unit is converted"):
        load_site(tmp_path).check()


def ignoring(folder, *labels):
    with (folder / "site.toml").open("a") as settings:
        settings.write(f"ignore_units = {[*labels]}\n")
    return load_site(folder, lenient=True)


@pytest.mark.parametrize(("stated", "label"), [("mN", "MN"), ("kN", "t"), ("degC", "K"), ("counts", "mm/m")])
def test_a_first_file_in_a_unit_that_is_not_known_to_differ_is_not_played(tmp_path, stated, label):
    with pytest.raises(UserError, match=f"in {label}, but it is in {stated}"):
        Rig().place(in_units(tmp_path, range(9), stated, [label] * 3))
    assert Rig().place(ignoring(tmp_path, label)) is None


@pytest.mark.parametrize(
    "labels", ["NSN", ["in", "out", "in"], ["north", "south", "north"], ["MS1", "MS2", "MS3"]]
)
def test_places_in_headings_are_played_once_they_are_listed_as_no_units(tmp_path, labels):
    with pytest.raises(UserError, match="may be another sensor's"):
        Rig().place(in_units(tmp_path, range(9), "um/m", labels))
    assert Rig().place(ignoring(tmp_path, *labels)) is None


def test_one_column_in_a_rare_unit_among_others_in_the_channel_s_own_is_refused(tmp_path):
    in_units(tmp_path, range(9), "kN")
    rows = "".join(f"{plain(id)},{id},0,0\n" for id in range(9))
    (tmp_path / "readings.csv").write_text(f"time,A,B,C\nunit,kN,t,kN\n{rows}")
    with pytest.raises(UserError, match="in t, but it is in kN"):
        load_site(tmp_path).check()
    assert Rig().place(ignoring(tmp_path, "t")) is None


def test_a_next_download_cannot_change_between_two_rare_units(tmp_path):
    def download(ids, unit):
        file(ids)(tmp_path)
        readings = tmp_path / "readings.csv"
        readings.write_text(readings.read_text().replace("\n", f"\nunit{f',{unit}' * 3}\n", 1))
        return load_site(tmp_path, lenient=True), ids

    rig = after(tmp_path, lambda _: download(range(9), "digits"))
    with pytest.raises(UserError, match="in counts, but it has been in digits"):
        rig.place(download(range(9, 20), "counts")[0])


@pytest.mark.parametrize("name", ["readings.csv", "readings.parquet"])
@pytest.mark.parametrize("kind", ["raw", "zeroed", "compensated"])
@pytest.mark.parametrize(("zero", "heading"), [(0, "values_are"), (5, "values_are"), (5, "Values Are")])
def test_an_export_s_baselines_are_not_subtracted_twice(tmp_path, name, kind, zero, heading):
    file(range(2))(tmp_path)
    (tmp_path / "readings.csv").unlink()
    listed = "".join(f"{each},strain,{5 + place},0,0,{zero * place}\n" for place, each in enumerate("ABC"))
    (tmp_path / "sensors.csv").write_text(f"sensor,channel,x,y,z,zero\n{listed}")
    rows = [
        (id, f"{DAY + id * STEP:%FT%TZ}", "strain", each, 1.0, None, kind)
        for id in range(9)
        for each in "ABC"
    ]
    write = tables.write_csv if name.endswith("csv") else tables.write_parquet
    retyped = {key.replace("values_are", heading): kind for key, kind in tables.COLUMNS["values"].items()}
    write(tmp_path / name, retyped, rows)
    for play in load_site(tmp_path).check, lambda: Rig().place(load_site(tmp_path, lenient=True)):
        with (
            pytest.raises(UserError, match=f"of B are {kind} already")
            if zero and kind != "raw"
            else nullcontext()
        ):
            play()


@pytest.mark.parametrize(
    ("stated", "labels"),
    [
        ("microstrain", ["uStr", "µin/in", "microstrains"]),
        ("MPa", ["N/mm²", "N/mm^2", "MPA"]),
        ("mbar", ["hPa"] * 3),
        ("µV", ["uV"] * 3),
        ("in", ["inch", "inches", "in"]),
        ("m/s²", ["m s-2", "m s⁻²", "m/s^2"]),
    ],
)
def test_other_spellings_are_not_taken_for_other_units(tmp_path, stated, labels):
    in_units(tmp_path, range(9), stated, labels)
    assert not any("no unit is converted" in each for each in load_site(tmp_path).check())


@pytest.mark.parametrize("first", [9, 0], ids=["next", "grown"])
@pytest.mark.parametrize("is_stated", [True, False])
@pytest.mark.parametrize(("was", "label"), [("mN", "MN"), ("kN", "t"), ("degC", "K"), ("mV", "Hz")])
def test_a_next_download_whose_label_may_be_another_unit_is_refused(tmp_path, was, label, is_stated, first):
    rig = after(tmp_path, lambda folder: (in_units(folder, range(9), was * is_stated, [was] * 3), range(9)))
    with pytest.raises(UserError, match=f"in {label}, but it (is|has been) in {was}"):
        rig.place(in_units(tmp_path, range(first, 20), was * is_stated, [label] * 3))
    assert rig.place(in_units(tmp_path, range(first, 20), label, [label] * 3)) is None


@pytest.mark.parametrize(
    ("stated", "was", "label"),
    [
        ("mm", "mm", "MM"),
        ("kgf", "kgf", "KGF"),
        ("degC", "degC", "deg"),
        ("", "mm", "MM"),
        ("", "degC", "deg"),
    ],
)
def test_a_next_download_with_another_spelling_is_played(tmp_path, stated, was, label):
    rig = after(tmp_path, lambda folder: (in_units(folder, range(9), stated, [was] * 3), range(9)))
    assert rig.place(in_units(tmp_path, range(9, 20), stated, [label] * 3)) is None


def test_a_row_of_counts_that_differs_in_each_download_is_not_taken_for_a_unit(tmp_path):
    rig = Rig()
    for ids in range(9), range(20):
        file(ids)(tmp_path)
        rows = "".join(f"{plain(id)},{id},0,0\n" for id in ids)
        (tmp_path / "readings.csv").write_text(f"time,A,B,C\ncount{f',n={len(ids) + 10}' * 3}\n{rows}")
        assert rig.place(load_site(tmp_path, lenient=True)) is None
        rig.play(ids, len(ids))


def test_a_row_of_sides_above_a_row_of_units_is_not_taken_for_newtons(tmp_path):
    in_units(tmp_path, range(9), "microstrain")
    rows = "".join(f"{plain(id)},{id},0,0\n" for id in range(9))
    (tmp_path / "readings.csv").write_text(f"time,A,B,C\nside,N,N,N\nunit,uStr,uStr,uStr\n{rows}")
    assert not any("converted" in each for each in load_site(tmp_path).check())


def caught_up(folder):
    """A log that has played the records 4 to 7 after 8 to 11."""
    rig = Rig()
    for first in 0, 8, 4:
        site, ids = file(range(first, first + 4))(folder)
        assert bool(rig.place(site)) == (first == 4)
        assert first != 4 or answer(rig, site, 0)
        rig.play(ids, len(ids))
    return rig


@pytest.mark.parametrize("first", [0, 4, 6, 8, 10, 11])
def test_records_from_before_a_late_download_are_not_played_again_unasked(tmp_path, first):
    rig, (site, ids) = caught_up(tmp_path), file(range(first, 15))(tmp_path)
    assert "an earlier file has played" in (rig.place(site) or "")
    assert answer(rig, site, ids.index(12))
    rig.play(ids, len(ids))
    for ids in range(13, 18), range(18, 22), range(25):
        assert rig.place(file(ids)(tmp_path)[0]) is None
        rig.play(ids, len(ids))
    assert sorted(rig.played()) == [*range(25)]


def test_new_records_after_a_late_download_go_on_unasked_and_with_no_gap(tmp_path):
    rig, (site, ids) = caught_up(tmp_path), file(range(12, 16))(tmp_path)
    assert "gap" not in joining(rig, History.begin(site)).unasked().note
    assert rig.place(site) is None
    rig.play(ids, len(ids))
    assert sorted(rig.played()) == [*range(16)]


def compensated(folder, ids, cold=(), railed=(), every_s=600):
    """A lacks its temperature in the records `cold`, and is out of range in those that are `railed`."""
    stamps = {id: DAY + timedelta(seconds=every_s * id) for id in ids}
    file(ids, stamps.get, value=lambda id: 12345 if id in railed else id)(folder)
    toml = folder / "site.toml"
    toml.write_text(toml.read_text().replace("top = 3", "top = 3\nrange = [-3000, 3000]"))
    listed = "".join(
        f"{name},strain,{5 + place},0,0,{int(name == 'A')}\n" for place, name in enumerate("ABC")
    )
    (folder / "sensors.csv").write_text(f"sensor,channel,x,y,z,per_kelvin\n{listed}")
    rows = "".join(f"{stamps[id]},{'' if id in cold else 10},10\n" for id in ids)
    (folder / "temperatures.csv").write_text(f"time,A,B\n{rows}")
    return load_site(folder, lenient=True), ids


@pytest.mark.parametrize("first", [0, 2], ids=["grown", "overlapping"])
@pytest.mark.parametrize("gap", ["cold", "railed"])
def test_a_filled_in_temperature_or_railed_cell_is_asked_about(tmp_path, gap, first):
    rig = after(tmp_path, lambda folder: compensated(folder, range(9), **{gap: [3, 4]}))
    assert f"{FILLED_IN} {3 - first}," in (rig.place(compensated(tmp_path, range(first, 14))[0]) or "")


def test_a_restart_beside_mended_temperatures_does_not_make_their_readings_count_as_played(tmp_path):
    rig = after(tmp_path, lambda folder: compensated(folder, range(9), cold=[3]))
    assert rig.place(compensated(tmp_path, range(9))[0]) is None
    assert f"{FILLED_IN} 3," in (rig.place(compensated(tmp_path, range(14))[0]) or "")


@pytest.mark.parametrize("every_s", [10, 30, 600])
@pytest.mark.parametrize("first", [0, 1, 2])
def test_downloads_that_lack_the_same_temperatures_and_values_go_on_unasked(tmp_path, every_s, first):
    rig, taken = Rig(), []
    for ids in range(20), range(first, 40), range(40, 60), range(5, 80), range(5, 99):
        site, _ = compensated(tmp_path, ids, [6, 13, 14, 33, 50], [9, 16, 27, 28, 46], every_s)
        assert rig.place(site) is None
        taken += [(own := [*range(1000 * ids.stop, 1000 * ids.stop + site.rounds)])[-1]]
        rig.play(ids if every_s > 10 else own, site.rounds)
    assert rig.played() == [*range(99)] if every_s > 10 else {*taken} <= {*rig.played()}


def staggered(folder, ids, every_s, settings):
    """C is stamped 20 s after the others."""
    scans, later = ((DAY + timedelta(seconds=every_s * id), id) for id in ids), timedelta(seconds=20)
    rows = [row for time, id in scans for row in ((time, id, id, ""), (time + later, "", "", id))]
    return write_download(folder, "time", rows, settings)


def test_one_record_of_staggered_loggers_is_not_split_into_rounds(tmp_path):
    def download(ids, settings=""):
        return staggered(tmp_path, ids, 600, settings), ids

    rig = after(tmp_path, lambda _: download(range(6)))
    with pytest.raises(UserError, match="interval_seconds = 600"):
        rig.place(download([6])[0])
    for ids in [6], range(5, 11):
        assert rig.place(download(ids, "interval_seconds = 600")[0]) is None
        rig.play(ids, len(ids))
    assert rig.played() == [*range(11)]


def test_a_fast_logger_s_filled_in_temperatures_are_asked_about_on_a_shifted_grid(tmp_path):
    rig = after(tmp_path, lambda folder: (compensated(folder, range(31), range(8, 20), (), 10)[0], range(11)))
    question = rig.place(compensated(tmp_path, range(1, 60), every_s=10)[0])
    assert question


@pytest.mark.parametrize(("first", "gaps"), [(0, []), (0, [5]), (3, [5]), (8, [5]), (9, [5])])
def test_a_grown_file_that_only_an_earlier_release_played_is_asked_about_if_filled_in(tmp_path, first, gaps):
    rig = after_an_earlier_release(tmp_path)
    question = rig.place(site := file(ids := range(first, 20), value=lacking(*gaps))(tmp_path / "second")[0])
    assert bool(question) == (first == 3 or not gaps)
    assert not question or answer(rig, site, ids.index(9))
    rig.play(ids, len(ids))
    ids = range(first, 25)
    assert rig.place(file(ids, value=lacking(*gaps))(tmp_path / "second")[0]) is None
    rig.play(ids, len(ids))
    assert rig.played() == [*range(25)]


def test_a_file_of_staggered_loggers_that_has_only_grown_goes_on_unasked(tmp_path):
    rig = after(tmp_path, lambda folder: (staggered(folder, range(6), 30, "interval_seconds = 30"), range(7)))
    site = staggered(tmp_path, range(12), 30, "interval_seconds = 30")
    assert rig.place(site) is None
    np.testing.assert_array_equal(rest_of_b(rig, site), [*range(6, 12), np.nan])
    np.testing.assert_array_equal([site.values([2])(number)[0] for number in (7, 8)], [np.nan, 6])


@pytest.mark.parametrize(
    "head",
    [
        "A,B,C\nsection,MS1,MS2,MS3",
        "A,B,C\nsection,MS-1,MS-2,MS-3\nunit,µε,µε,µε",
        "A,B,C\nplace,FT,FB,W\nunit,µε,µε,µε",
    ],
)
def test_the_names_of_sections_and_places_are_not_taken_for_units(tmp_path, head):
    in_units(tmp_path, range(9), "microstrain")
    rows = "".join(f"{plain(id)},{id},0,0\n" for id in range(9))
    (tmp_path / "readings.csv").write_text(f"time,{head}\n{rows}")
    assert not any("no unit is converted" in each for each in load_site(tmp_path).check())


def play_late(rig, site, ids):
    assert rig.place(site) and answer(rig, site, 0)
    rig.play(ids, len(ids))


def test_a_record_that_recurs_in_a_late_download_does_not_let_the_next_play_twice(tmp_path):
    rig = after(tmp_path, file(range(8, 12)))
    play_late(rig, *file(range(4, 8), value=lambda id: 11 if id == 5 else id)(tmp_path))
    assert "an earlier file has played" in (rig.place(file(range(9, 15))(tmp_path)[0]) or "")


def test_unplayed_records_before_played_times_are_told_of_with_a_way_to_play_each_once(tmp_path):
    rig = after(tmp_path, file(range(12, 16)))
    play_late(rig, *file(range(8))(tmp_path))
    question = rig.place(file(range(20))(tmp_path)[0])
    assert "8 of this one's next records" in question and "first play a copy" in question
    assert rig.place(site := file(range(12))(tmp_path)[0]) and answer(rig, site, 8)
    rig.play(range(12), 12)
    assert rig.place(site := file(range(20))(tmp_path)[0])
    assert answer(rig, site, 16)
    rig.play(range(20), 20)
    assert sorted(rig.played()) == [*range(20)]


def with_range(folder, limit, ids, railed=()):
    compensated(folder, ids, railed=railed)
    toml = folder / "site.toml"
    toml.write_text(toml.read_text().replace("3000", str(limit)))
    return load_site(folder, lenient=True)


def question_after_a_new_range(folder, old, new, still_railed, in_force=2):
    """A reads 12345 in record 6. The range is revised after two records, and `in_force` from that one."""
    rig = Rig()
    assert rig.place(with_range(folder / "first", old, range(9), [6])) is None
    rig.play(range(9), 2)
    revision = rig.history.draft(with_range(folder / "draft", new, range(9), [6]).files)
    rig.history, report = rig.history.then(revision), rig.download.report
    assert rig.download.follow(rig.history)
    rig.download.report = lambda history, rounds: report(history, {n: int(n >= in_force) for n in rounds})
    rig.play(range(9), 9)
    site = with_range(folder / "second", new, range(14), [6] * still_railed)
    found = joining(rig, History.begin(site, rig.history.revisions[0]).then(revision))
    return "" if found.unasked() else found.question(str)


def test_values_that_a_range_widened_amid_a_file_has_let_in_are_not_asked_about(tmp_path):
    assert not question_after_a_new_range(tmp_path, 3000, 20000, still_railed=True)


def test_mended_values_that_a_range_narrowed_amid_a_file_kept_out_are_asked_about(tmp_path):
    assert f"{FILLED_IN} 6," in question_after_a_new_range(tmp_path, 20000, 3000, still_railed=False)


def test_a_mended_value_from_just_before_a_wider_range_took_effect_is_asked_about(tmp_path):
    question = question_after_a_new_range(tmp_path, 3000, 20000, still_railed=False, in_force=7)
    assert question


def test_times_that_an_earlier_release_played_are_asked_about_after_a_late_download(tmp_path):
    rig = after_an_earlier_release(tmp_path, file(range(8, 12)))
    play_late(rig, *file(range(4, 8))(tmp_path))
    question = rig.place(file(range(9, 15))(tmp_path)[0])
    assert question


def test_a_download_of_one_record_has_a_temperature_that_is_stamped_a_little_later(tmp_path):
    rig = after(tmp_path, lambda folder: compensated(folder, range(6)))
    compensated(tmp_path, [6])
    time = DAY + 6 * STEP
    (tmp_path / "temperatures.csv").write_text(f"time,A,B\n{time},,10\n{time + timedelta(seconds=20)},10,\n")
    found = joining(rig, History.begin(load_site(tmp_path, lenient=True)))
    assert found.unasked().first_round == 6
    _, unusable = FileRows.of(found.records).bits()
    assert not unusable.any()


@pytest.mark.parametrize(("late_s", "celsius"), [(20, 10), (-280, 10), (-600, None), (400, None)])
def test_a_lone_record_takes_temperatures_from_within_the_last_file_s_interval(tmp_path, late_s, celsius):
    rig = after(tmp_path, lambda folder: compensated(folder, range(6)))
    compensated(tmp_path, [6])
    (tmp_path / "temperatures.csv").write_text(f"time,A\n{DAY + 6 * STEP + timedelta(seconds=late_s)},10\n")
    for _ in range(2):
        (site := load_site(tmp_path, lenient=True)).check()
        with nullcontext() if celsius else pytest.raises(UserError, match="has no temperature for any"):
            assert rig.place(site) is None
            assert site.temperatures([0])(0) == [celsius]


def test_a_host_that_starts_before_a_wider_range_takes_effect_tallies_by_the_old_one(tmp_path):
    rig = after(tmp_path, lambda folder: (with_range(folder, 3000, range(3)), range(3)))
    site = with_range(tmp_path / "second", 20000, range(12), [4, 8])
    assert rig.place(site, revised(rig, site)) is None
    report = rig.download.report
    rig.download.report = lambda history, rounds: report(history, {n: int(n >= 6) for n in rounds})
    rig.play(range(12), 12)
    site = with_range(tmp_path / "third", 20000, range(15), [8])
    assert f"1 of its records have readings that were {FILLED_IN} 4," in rig.place(site, revised(rig, site))


@pytest.mark.parametrize("first", [1, 2, 5])
@pytest.mark.parametrize(("gap", "rows"), [("railed", [12]), ("railed", [11, 13]), ("cold", [11, 12, 13])])
def test_on_a_shifted_grid_only_a_mended_row_that_was_played_is_asked_about(tmp_path, gap, rows, first):
    def download(folder, ids, bad):
        return compensated(folder, ids, every_s=10, **{gap: [3, 6, 18, *bad]})[0]

    rig = after(tmp_path, lambda folder: (download(folder, range(31), rows), range(11)))
    assert bool(rig.place(download(tmp_path, range(first, 60), []))) == (12 in rows)


@pytest.mark.parametrize("late", [range(4, 8), range(2, 8)], ids=["following", "overlapping"])
@pytest.mark.parametrize("last", [range(15), range(9, 15)], ids=["whole", "overlapping"])
def test_a_forgotten_download_from_before_summer_time_does_not_let_the_next_play_twice(tmp_path, late, last):
    rig, summer = Rig(), with_offsets(BERLIN, SPRING + 12 * STEP)
    for ids, first in (range(4), 0), (range(8, 12), 8), (late, 4), (last, 12):
        site, _ = file(ids, summer)(tmp_path)
        assert bool(rig.place(site)) == bool(first)
        is_offered = not first or answer(rig, site, ids.index(first))
        rig.play(ids, len(ids))
    assert is_offered and sorted(rig.played()) == [*range(15)]
    assert rig.place(file(range(20), summer)(tmp_path)[0]) is None


def test_after_an_earlier_release_and_a_late_download_an_offered_answer_plays_each_record_once(tmp_path):
    rig = after_an_earlier_release(tmp_path, file(range(8, 12)))
    site, _ = file(range(2, 8))(tmp_path)
    assert rig.place(site)
    answer(rig, site, 2)
    rig.play(range(2, 8), 6)
    site, ids = file(range(9, 15))(tmp_path)
    assert "3 of this one's next records" in rig.place(site) and answer(rig, site, 3)
    rig.play(ids, len(ids))
    assert sorted(rig.played()) == [*range(4, 15)]
    assert rig.place(file(range(9, 20))(tmp_path)[0]) is None


def test_a_further_revision_opens_the_tables_of_no_earlier_one(tmp_path):
    history, checksums = History.begin(file(range(9))(tmp_path)[0]), Checksums()
    for number in range(40):
        checksums.roster_of(history.site)
        file(range(9), settings=f'ignore = ["spare {number}"]')(tmp_path)
        history = history.then(history.draft(load_site(tmp_path).files))
    with patch("oddspan.site.revised.open_files", wraps=open_files) as opened:
        assert checksums.roster_of(history.site) == 0
    assert opened.call_count <= 1


def test_a_hung_disk_holds_no_host_up_and_gets_the_last_tally_in_the_end(tmp_path):
    tallies, is_back, written = FileTallies(tmp_path), threading.Event(), []

    def hung(path, content):
        is_back.wait(60)
        written.append(msgpack.decode(zlib.decompress(content)))

    with patch.multiple("oddspan.sim.host.tally", write_whole=hung, _WRITE_S=0.01):
        for tally in "first", "last":
            tallies.save({1: tally})
        assert (written, tallies.load(1)) == ([], "last")
        is_back.set()
        until(lambda: written[-1:] == [{1: "last"}])
