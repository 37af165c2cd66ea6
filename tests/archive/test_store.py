"""The archive's file against a plain computation, through restarts, damage and other logs."""

import random
import sqlite3

import numpy as np
import pytest

import oddspan
from harness.archives import FIRST_BLOCK, long_table, save_medians, standing, unruly_batches, write_store
from harness.processes import oddspan as command
from harness.web.fake import FakeBackend, Log, served
from harness.web.helpers import small_site
from oddspan.archive import store
from oddspan.archive.notes import FILE
from oddspan.archive.store import EVER, ArchiveStore
from oddspan.log.reader import StoreReader
from oddspan.site.history import History

SENSORS, BLOCKS = 150, 900


@pytest.fixture(autouse=True)
def files_often(monkeypatch):
    monkeypatch.setattr(store, "UNFILED_ROWS", 2000)


@pytest.fixture
def site(tmp_path):
    return small_site(tmp_path, SENSORS)


def in_order(batches, sensors=range(SENSORS), blocks=EVER):
    rows = sorted(standing(batches).items())
    return [tuple(row) for (sensor, block), row in rows if sensor in sensors and block in blocks]


@pytest.mark.parametrize("seed", range(4))
def test_each_sensor_and_block_has_its_best_row_once_wherever_the_station_was_killed(tmp_path, site, seed):
    rng, batches, log = random.Random(seed), unruly_batches(seed, SENSORS, BLOCKS, 60), Log(site)
    archive = ArchiveStore(tmp_path / FILE)
    for count, batch in enumerate(batches, 1):
        save_medians(log, [batch])
        log.save_note(b"of another kind")
        if rng.random() < 0.3:
            archive.close()
            archive = ArchiveStore(tmp_path / FILE)
            assert archive.follows(FakeBackend(log), len(log.notes))
        archive.read_through(FakeBackend(log), len(log.notes))
        sensors = rng.sample(range(SENSORS), rng.choice([1, 20, SENSORS]))
        blocks = range(*sorted(FIRST_BLOCK + rng.randrange(BLOCKS) for _ in "ab"))
        assert archive.rows(np.array(sensors), blocks).rows() == in_order(batches[:count], sensors, blocks)
    assert archive.rows(np.arange(SENSORS), EVER).rows() == in_order(batches)


def test_a_start_reads_only_the_notes_since_the_last_filing(tmp_path, site):
    log, archive = Log(site), ArchiveStore(tmp_path / FILE)
    save_medians(log, unruly_batches(0, SENSORS, BLOCKS, 200))
    archive.read_through(FakeBackend(log), 200)
    assert ArchiveStore(tmp_path / FILE).read.notes > 190


def spoil(path, how):
    if how == "bytes":
        path.write_bytes(b"?" * 5000)
    elif how == "missing":
        path.unlink()
    elif how == "index":  # As if one of its bits had flipped.
        with sqlite3.connect(path) as db:
            db.execute("UPDATE tiles SET band = band + 64 WHERE band = 1")
    else:
        with sqlite3.connect(path) as db:
            for key, body in db.execute(f"SELECT rowid, body FROM {how}").fetchall():
                flipped = body[:40] + bytes([body[40] ^ 1]) + body[41:]
                db.execute(f"UPDATE {how} SET body = ? WHERE rowid = ?", (flipped, key))


@pytest.mark.parametrize("how", ["tiles", "index", "bookmark", "bytes", "missing"])
def test_a_station_files_the_archive_again_whatever_has_become_of_its_file(tmp_path, site, how):
    batches = unruly_batches(1, SENSORS, BLOCKS, 20)
    with served(site, tmp_path) as cluster:
        save_medians(cluster, batches)
        assert oddspan.Results(cluster.urls[0]).archive().rows() == long_table(batches)
        cluster.stop(0)
        spoil(cluster.options[0].folder / FILE, how)
        cluster.start(0)
        assert oddspan.Results(cluster.urls[0]).archive().rows() == long_table(batches)


def test_a_station_whose_log_was_restored_serves_no_median_of_the_lost_part(tmp_path, site):
    kept, lost, new = (unruly_batches(seed, SENSORS, BLOCKS, 10) for seed in range(3))
    for batches in kept + lost, kept + new, kept:
        with served(site, tmp_path) as cluster:
            save_medians(cluster, batches)
            assert oddspan.Results(cluster.urls[0]).archive().rows() == long_table(batches)


def test_a_backup_has_the_archive_and_its_file(tmp_path, site):
    batches = unruly_batches(5, SENSORS, BLOCKS, 30)
    folder = write_store(tmp_path / "a", History.begin(site), batches)
    ArchiveStore(folder / FILE).read_through(StoreReader(folder), 20)
    assert command("backup", folder, tmp_path / "copy").returncode == 0
    assert ArchiveStore(tmp_path / "copy" / FILE).read.notes == 20
    assert oddspan.Results(tmp_path / "copy").archive().rows() == long_table(batches)


def test_a_station_that_cannot_write_the_file_still_serves_every_median(tmp_path, site, monkeypatch):
    def full(_):
        raise sqlite3.OperationalError("database or disk is full")

    monkeypatch.setattr(ArchiveStore, "file", full)
    with served(site, tmp_path) as cluster:
        save_medians(cluster, batches := unruly_batches(2, SENSORS, BLOCKS, 20))
        assert oddspan.Results(cluster.urls[0]).archive().rows() == long_table(batches)


@pytest.mark.parametrize("how", [None, "tiles", "index", "bookmark", "bytes", "missing"])
def test_a_folder_gives_the_whole_archive_and_is_left_as_it_was(tmp_path, site, how):
    batches = unruly_batches(3, SENSORS, BLOCKS, 30)
    folder = write_store(tmp_path / "a", History.begin(site), batches)
    ArchiveStore(folder / FILE).read_through(StoreReader(folder), 20)
    if how:
        spoil(folder / FILE, how)
    before = [path.read_bytes() for path in folder.glob(f"{FILE}*")]
    assert oddspan.Results(folder).archive().rows() == long_table(batches)
    assert [path.read_bytes() for path in folder.glob(f"{FILE}*")] == before
