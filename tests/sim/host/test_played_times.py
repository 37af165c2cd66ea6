"""A next download is held against what was played, and against nothing else."""

from itertools import product
from unittest.mock import patch

import pytest
from msgspec import structs

from harness.downloads import DAY, STEP, Rig, answer, write_download
from harness.known import cases, known_issue, symptom
from oddspan.sim.host.tally import FileTallies
from oddspan.site.bookmarks import RecordBookmarks
from oddspan.site.history import History
from oddspan.site.load import load_site

AHEAD = range(50_000, 50_010)
PLACED = known_issue("a host that joins the placed file is not sent the rounds of 0.4.0")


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
def test_a_misdated_file_without_a_tally_stops_no_later_download(tmp_path, files, is_earlier):
    rig = without_a_tally(tmp_path, *files, is_earlier=is_earlier)
    play_whole(rig, tmp_path, range(10, 20))
    for ids in range(18, 30), range(18, 40), range(50, 60):
        assert rig.place(download(tmp_path, ids)) is None
        rig.play(ids, len(ids))
    assert rig.played()[-40:] == [*range(10, 40), *range(50, 60)]


@pytest.mark.parametrize(
    "ids", cases([range(40), range(10, 40), range(25, 40)], PLACED, range(10, 40)), ids=str
)
def test_times_that_an_earlier_release_played_before_a_late_download_are_not_played_again(tmp_path, ids):
    rig = without_a_tally(tmp_path, range(10), range(20, 30), range(10, 20))
    question = rig.place(site := download(tmp_path, ids))
    with symptom():
        assert question
    assert answer(rig, site, ids.index(30))
    rig.play(ids, len(ids))
    assert sorted(rig.played()) == [*range(40)]
    assert rig.place(download(tmp_path, range(35, 50))) is None


def test_those_times_are_still_known_after_a_second_late_download(tmp_path):
    rig = without_a_tally(tmp_path, range(10), range(20, 30), range(10, 15))
    play_whole(rig, tmp_path, range(15, 20))
    assert "played the times of 10 of" in rig.place(download(tmp_path, range(18, 40)))


@PLACED
def test_those_times_are_still_known_after_an_upgrade_beside_the_late_download(tmp_path):
    rig = without_a_tally(tmp_path, range(10), range(20, 30), range(10, 20))
    assert rig.place(download(tmp_path, range(10, 20))) is None
    question = rig.place(download(tmp_path, range(18, 40)))
    with symptom():
        assert question


@known_issue("without a tally, the log's last bookmark shows only its own file")
def test_times_before_the_last_file_of_a_lost_tally_are_asked_about_after_a_late_download(tmp_path):
    rig = without_a_tally(tmp_path, range(20, 30), range(30, 40), is_earlier=False)
    play_whole(rig, tmp_path, range(10, 15))
    question = rig.place(download(tmp_path, range(15, 25)))
    with symptom():
        assert question


@pytest.mark.parametrize(("first", "is_mended"), cases(product([0, 2], [True, False]), PLACED, (0, True)))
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
    with symptom():
        assert bool(question) == is_mended


@pytest.mark.parametrize("texts", [("Mar 1", "Mar 2", "Mar 3"), ("Anna", "Ben", "Carl")])
@pytest.mark.parametrize("unit", ["", "microstrain"])
def test_a_head_row_whose_text_changes_with_each_download_is_no_unit(tmp_path, texts, unit):
    rig, toml, readings = Rig(), tmp_path / "site.toml", tmp_path / "readings.csv"
    for count, text in enumerate(texts):
        download(tmp_path, ids := range(5 * count, 5 * count + 8))
        toml.write_text(toml.read_text().replace("top = 3", f'top = 3\nunit = "{unit}"'))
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


@pytest.mark.parametrize(
    "sensors",
    ["ABC", pytest.param("AB", marks=known_issue("for other sensors the changed file would be read anew"))],
)
def test_a_range_that_is_narrowed_after_the_file_was_touched_is_tallied(tmp_path, sensors):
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
    with symptom():
        assert "The first is record 3," in (question or "")
