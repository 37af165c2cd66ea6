"""A next download is held against what was played, and against nothing else."""

from collections import Counter
from itertools import product
from unittest.mock import patch

import pytest
from msgspec import structs

from harness.downloads import DAY, STEP, Rig, answer, go_back_and_forth, write_download
from harness.log.stations import BrokenPromise
from oddspan.downloads.bookmarks import RecordBookmarks
from oddspan.sim.host.tally import FileTallies
from oddspan.site.history import History
from oddspan.site.load import load_site
from oddspan.station.downloads import PlacingNotes

AHEAD = range(50_000, 50_010)


def download(folder, ids, railed=(), limit=20_000, sensors="ABC"):
    rows = [(f"{DAY + id * STEP:%F %T}", 12_345 if id in railed else id % 997, 0, 0) for id in ids]
    write_download(folder, "time", rows, sensors=sensors)
    toml = folder / "site.toml"
    toml.write_text(toml.read_text().replace("top = 3", f"top = 3\nrange = [-{limit}, {limit}]"))
    return load_site(folder, lenient=True)


def heated(folder, ids, warm):
    """A needs a temperature, and has one at the times `warm`."""
    download(folder, ids)
    listed = "A,strain,5,0,0,1\nB,strain,6,0,0,0\nC,strain,7,0,0,0\n"
    (folder / "sensors.csv").write_text(f"sensor,channel,x,y,z,per_kelvin\n{listed}")
    rows = "".join(f"{DAY + id * STEP:%F %T},10\n" for id in warm)
    (folder / "temperatures.csv").write_text(f"time,A\n{rows}")
    return load_site(folder, lenient=True)


def earlier_release(is_earlier=True):
    def as_it_was(records, record, bookmark=RecordBookmarks.bookmark):
        mark = bookmark(records, record)
        return structs.replace(mark, late_us=None, steady_ms=None) if is_earlier else mark

    return patch.object(RecordBookmarks, "bookmark", as_it_was)


def play_whole(rig, folder, *files):
    for ids in files:
        if rig.place(site := download(folder, ids)):
            answer(rig, site, 0)
        rig.play(ids, len(ids))


def without_a_tally(folder, *files, is_earlier=True):
    with earlier_release(is_earlier):
        play_whole(rig := Rig(), folder, *files)
    rig.tallies = FileTallies(folder)
    return rig


@pytest.mark.parametrize("is_earlier", [True, False], ids=["upgrade", "lost folder"])
@pytest.mark.parametrize("files", [[AHEAD], [range(10), AHEAD]], ids=["only", "last"])
def test_a_misdated_file_stops_no_later_download_once_the_operator_has_rewound(tmp_path, files, is_earlier):
    rig = without_a_tally(tmp_path, *files, is_earlier=is_earlier)
    play_whole(rig, tmp_path, range(10, 15))
    site = download(tmp_path, ids := range(15, 20))
    assert "was wrong, add rewind = true" in rig.place(site)
    answer(rig, site, 0, rewind=True)
    rig.play(ids, len(ids))
    for ids in range(18, 30), range(18, 40), range(50, 60):
        assert rig.place(download(tmp_path, ids)) is None
        rig.play(ids, len(ids))
    assert rig.played()[-40:] == [*range(10, 40), *range(50, 60)]


@pytest.mark.parametrize("ids", [range(40), range(10, 40), range(25, 40)], ids=str)
def test_times_that_an_earlier_release_played_before_a_late_download_are_not_played_again(tmp_path, ids):
    rig = without_a_tally(tmp_path, range(10), range(20, 30), range(10, 20))
    question = rig.place(site := download(tmp_path, ids))
    assert question
    assert answer(rig, site, ids.index(30))
    rig.play(ids, len(ids))
    assert sorted(rig.played()) == [*range(40)]
    assert rig.place(download(tmp_path, range(35, 50))) is None


def test_those_times_are_still_known_after_a_second_late_download(tmp_path):
    rig = without_a_tally(tmp_path, range(10), range(20, 30), range(10, 15))
    play_whole(rig, tmp_path, range(15, 20))
    assert "10 of this one's next records" in rig.place(download(tmp_path, range(18, 40)))


def test_those_times_are_still_known_after_an_upgrade_beside_the_late_download(tmp_path):
    rig = without_a_tally(tmp_path, range(10), range(20, 30), range(10, 20))
    assert rig.place(download(tmp_path, range(10, 20))) is None
    question = rig.place(download(tmp_path, range(18, 40)))
    assert question


def test_times_before_the_last_file_of_a_lost_tally_are_asked_about_after_a_late_download(tmp_path):
    rig = without_a_tally(tmp_path, range(20, 30), range(30, 40), is_earlier=False)
    play_whole(rig, tmp_path, range(10, 15))
    question = rig.place(download(tmp_path, range(15, 25)))
    assert question


@pytest.mark.parametrize(("first", "is_mended"), [*product([0, 2], [True, False])])
def test_temperatures_that_an_earlier_release_lacked_are_asked_about_once_mended(tmp_path, first, is_mended):
    rig, ids, warm = Rig(), range(first, 20), [id for id in range(20) if id != 4]
    decide = rig.stations.decide
    rig.stations.decide = lambda name, made: decide(
        name, structs.replace(made, covered=2, no_reading=[(0, 1)]) if made.round == 4 else made
    )
    with earlier_release():
        assert rig.place(heated(tmp_path, range(10), warm)) is None
        rig.play(range(10), 10)
    rig.tallies = FileTallies(tmp_path)
    question = rig.place(heated(tmp_path, ids, ids if is_mended else warm))
    assert bool(question) == (is_mended or first > 0)


@pytest.mark.parametrize("texts", [("Mar 1", "Mar 2", "Mar 3"), ("Anna", "Ben", "Carl")])
@pytest.mark.parametrize("unit", ["", "microstrain"])
def test_a_head_row_whose_text_changes_with_each_download_is_ignored_by_its_title(tmp_path, texts, unit):
    rig, toml, readings = Rig(), tmp_path / "site.toml", tmp_path / "readings.csv"
    for count, text in enumerate(texts):
        download(tmp_path, ids := range(5 * count, 5 * count + 8))
        toml.write_text(toml.read_text().replace("top = 3", f'top = 3\nunit = "{unit}"'))
        toml.write_text(toml.read_text() + 'ignore_units = ["Downloaded"]')
        readings.write_text(readings.read_text().replace("\n", f"\nDownloaded{f',{text}' * 3}\n", 1))
        assert rig.place(load_site(tmp_path, lenient=True)) is None
        rig.play(ids, len(ids))
    assert rig.played() == [*range(18)]


def test_a_lone_record_s_temperatures_are_logged_as_lacking_only_by_the_log_s_interval(tmp_path, caplog):
    site = heated(tmp_path, [6], [6.3])
    site.temperatures([0])
    assert "lack temperatures" not in caplog.text
    site.thermometers.last_interval_s = 60
    site.temperatures([0])
    assert "lack temperatures" in caplog.text


@pytest.mark.parametrize(("sensors", "doubt"), [("ABC", "The first is record 3,"), ("AB", "have no tally")])
def test_a_range_that_is_narrowed_after_the_file_was_touched_is_tallied(tmp_path, sensors, doubt):
    rig = Rig()
    assert rig.place(download(tmp_path / "first", range(9), [6])) is None
    rig.play(range(9), 2)
    download(tmp_path / "first", range(10), [6])
    revision = rig.history.draft(download(tmp_path / "draft", range(9), [6], 3000, sensors).files)
    rig.history, report = rig.history.then(revision), rig.download.report
    assert rig.download.follow(rig.history)
    rig.download.report = lambda history, rounds: report(history, dict.fromkeys(rounds, 1))
    rig.play(range(9), 9)
    site = download(tmp_path / "second", range(3, 14), (), 3000, sensors)
    question = rig.place(site, History.begin(site, rig.history.revisions[0]).then(revision))
    assert doubt in question


def test_an_answer_that_rewinds_counts_only_once(tmp_path):
    rig = without_a_tally(tmp_path, AHEAD)
    site = download(tmp_path, range(10))
    assert rig.place(site)
    answer(rig, site, 0, rewind=True)
    rig.play(range(10), 10)
    play_whole(rig, tmp_path, range(20, 30))
    site = download(tmp_path, range(10, 20))
    assert rig.place(site)
    answer(rig, site, 0)
    rig.play(range(10, 20), 10)
    assert "an earlier file has played" in rig.place(download(tmp_path, range(18, 40)))


@pytest.mark.parametrize("legacy", [{"is_whole": False}, {"untallied": []}])
def test_a_tally_that_the_last_release_began_late_vouches_for_nothing_before_it(tmp_path, legacy):
    rig = without_a_tally(tmp_path, range(10))
    play_whole(rig, tmp_path, range(10, 20))
    rig.tallies.save({2: structs.replace(rig.tallies.load(2), sound_us=None, **legacy)})
    assert "have no tally" in rig.place(download(tmp_path, range(5, 30)))
    assert rig.place(download(tmp_path, range(15, 30))) is None


def test_downloads_in_any_order_only_go_forward(tmp_path):
    seen = sum((go_back_and_forth(seed, tmp_path) for seed in range(25)), Counter())
    assert min(seen["unasked"], seen["behind"], seen["filled in"], seen["lost tally"]) > 3


def test_downloads_in_any_order_show_a_log_that_forgets_its_latest_time(tmp_path):
    with patch.object(PlacingNotes, "_latest", lambda notes: b""), pytest.raises(BrokenPromise):
        for seed in range(100):
            go_back_and_forth(seed, tmp_path)
