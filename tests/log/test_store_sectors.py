"""Every 4 KiB sector of a station's real files is spoilt in turn, while it is stopped."""

import random
import shutil
import sqlite3
from contextlib import closing, suppress

import pytest

from harness.log.disk import RealDisk
from harness.log.stations import Stations
from harness.log.stores import IDENTITY, fill
from harness.log.workload import exact, queued
from oddspan.log import tools, transfer
from oddspan.log.database import FILE, StoreError
from oddspan.log.decision import refused
from oddspan.log.draft import draft_of
from oddspan.log.numbering import NOBODY_DECIDED
from oddspan.log.reader import StoreReader
from oddspan.log.record import LogHead
from oddspan.log.store import Store, Write

SECTOR = 4096
SAVED, NOTES, PENDING = 100, 250, 45
"""Enough for each table, and the notes' index, to have an interior page."""


def stations_in(folder):
    return Stations(disks={name: RealDisk(folder / name) for name in "abc"}, tick_s=0.1)


class Stopped:
    """Three stations' folders, after a clean stop and after a kill. Only `a` has the pending rounds."""

    def __init__(self, folder):
        self.closed, self.killed = folder / "closed", folder / "killed"
        self.before = stations = stations_in(self.closed)
        stations.machines["a"].disk.initialise(stations.identity)
        rng = random.Random(0)

        def decide(numbers):
            for number in numbers:
                # One round is longer than a page.
                stations.decide("a", refused(number, rng.randbytes(10_000 if number == 50 else 220).hex()))

        stations.run(1)
        decide(range(SAVED))
        for _ in range(NOTES):
            stations.submit("a", rng.randbytes(32).hex(), rng.randbytes(20))
        stations.run(10)
        assert stations.settled() and len(stations.notes) == NOTES
        stations.isolate("a")
        stations.run(2)
        decide(range(SAVED, SAVED + PENDING))
        stations.step()
        shutil.copytree(self.closed, self.killed)
        stations.kill(*"abc")

    def start(self, folder):
        stations = stations_in(folder)
        stations.rounds, stations.notes = list(self.before.rounds), list(self.before.notes)
        stations._decided = self.before._decided
        return stations


@pytest.fixture(scope="module")
def stopped(tmp_path_factory):
    return Stopped(tmp_path_factory.mktemp("stopped"))


def spoil(path, sector, fill=bytes):
    with path.open("r+b") as file:
        file.seek(sector * SECTOR)
        file.write(fill(SECTOR))


def sector_of(path, record):
    return path.read_bytes().index(record.body) // SECTOR


def serves_all(stations, name="a"):
    reader = stations.machines[name].replica_node.reader
    with suppress(StoreError):
        whole = (reader.rounds(0, 999), reader.notes(0, 999)) == (stations.rounds, stations.notes)
        return whole and stations.settled() and stations.status(name).damage is None
    return False


def assert_recovers(stations, sector):
    """The harness also checks that nothing served ever changes, and that no note is saved twice."""
    repeats = [stations.submit("a", note.id) for note in stations.notes]
    assert stations.run_until(lambda: serves_all(stations), 20) is not None, sector
    saved = len(stations.rounds)
    stations.decide(stations.leader(), exact(saved))
    repeats.append(stations.submit("a", "new"))

    def done():
        return len(stations.rounds) > saved and all(each.done() for each in repeats) and serves_all(stations)

    assert stations.run_until(done, 10) is not None, sector
    stations.kill(*"abc")


@pytest.mark.parametrize("fill", [bytes, random.Random(1).randbytes], ids=["zeros", "noise"])
def test_whichever_sector_of_the_log_is_spoilt_the_station_serves_all_of_it_again(stopped, tmp_path, fill):
    folder = tmp_path / "trial"
    for sector in range((stopped.closed / "a" / FILE).stat().st_size // SECTOR):
        shutil.copytree(stopped.closed, folder)
        spoil(folder / "a" / FILE, sector, fill)
        assert_recovers(stopped.start(folder), sector)
        # Noise in a page's free space may stay, as nothing reads it.
        assert fill is not bytes or tools.verify(folder / "a").faults == [], sector
        shutil.rmtree(folder)


def pending_kept(stopped, folder, sector):
    shutil.copytree(stopped.closed, folder)
    spoil(folder / "a" / FILE, sector)
    stations = stopped.start(folder)
    assert stations.run_until(lambda: serves_all(stations), 20) is not None
    stations.kill(*"abc")
    assert (folder / "a/damaged-1").exists()
    return sum(each.reason != NOBODY_DECIDED for each in stations.decisions()[SAVED:])


def root_of(stopped, name):
    with closing(sqlite3.connect(f"{(stopped.closed / 'a' / FILE).as_uri()}?immutable=1", uri=True)) as db:
        ((page, size),) = db.execute(
            "SELECT rootpage, page_size FROM sqlite_master, pragma_page_size WHERE name = ?", (name,)
        )
    return (page - 1) * size // SECTOR


def test_a_file_that_is_set_aside_hands_over_the_pending_rounds_that_can_be_read(stopped, tmp_path):
    assert pending_kept(stopped, tmp_path / "index", root_of(stopped, "notes_by_id")) == PENDING
    first, *_ = StoreReader(shutil.copytree(stopped.closed / "a", tmp_path / "copy")).drafts()
    page = sector_of(stopped.closed / "a" / FILE, first) // 4
    assert 0 < pending_kept(stopped, tmp_path / "pending", 4 * page) < PENDING


@pytest.mark.parametrize("table", ["meta", "pending"])
def test_pending_rounds_outlast_damage_to_the_pages_that_lead_to_them(stopped, tmp_path, table):
    assert pending_kept(stopped, tmp_path / "trial", root_of(stopped, table)) == PENDING


def test_pending_rounds_outlast_a_spoilt_header(stopped, tmp_path):
    assert pending_kept(stopped, tmp_path / "trial", 0) == PENDING


@pytest.mark.parametrize("ending", ["closed", "killed"])
def test_the_pages_yield_pending_rounds_of_any_size_and_no_withdrawn_one(tmp_path, ending):
    rng = random.Random(0)
    sizes = [200] * 400 + [*range(16_290, 16_320), 40_000, 65_000]
    drafts = [queued(number, rng.randbytes(size)) for number, size in enumerate(sizes, 5)]
    fill(tmp_path / "closed", 5)
    with closing(Store(tmp_path / "closed")) as store:
        state = store.open()[1]
        store.write(Write(IDENTITY, state, drafts=drafts))
        store.write(Write(IDENTITY, state, settled=range(5, 305)))
        shutil.copytree(tmp_path / "closed", tmp_path / "killed")
    spoil(tmp_path / ending / FILE, 0)
    origin, found = Store(tmp_path / ending).remains()
    assert origin == LogHead.origin(IDENTITY).round_digest
    assert found == drafts[300:]


def test_the_pending_rounds_of_another_log_are_not_taken_from_its_pages(stopped, tmp_path):
    folder = shutil.copytree(stopped.closed, tmp_path / "trial")
    shutil.rmtree(folder / "a")
    fill(folder / "a", 5)
    with closing(Store(folder / "a")) as store:
        store.write(Write(IDENTITY, store.open()[1], drafts=[draft_of(exact(SAVED))]))
    spoil(folder / "a" / FILE, 0)
    stations = stopped.start(folder)
    assert stations.run_until(lambda: serves_all(stations), 20) is not None
    stations.kill(*"abc")
    assert len(stations.rounds) == SAVED


def test_a_spoilt_write_ahead_log_is_no_worse_than_an_old_disk(stopped, tmp_path):
    folder, wal = tmp_path / "trial", f"a/{FILE}-wal"
    for sector in range(0, (stopped.killed / wal).stat().st_size // SECTOR, 23):
        shutil.copytree(stopped.killed, folder)
        spoil(folder / wal, sector)
        assert_recovers(stopped.start(folder), sector)
        shutil.rmtree(folder)


def with_broken_page(stopped, folder, **rounds):
    shutil.copytree(stopped.closed, folder)
    for name, number in rounds.items():
        path = folder / name / FILE
        spoil(path, sector_of(path, stopped.before.rounds[number]))
    return stopped.start(folder)


def test_damage_that_a_repair_does_not_cure_is_shown_and_the_file_kept_while_a_station_is_away(
    stopped, tmp_path
):
    stations = with_broken_page(stopped, tmp_path / "trial", a=10)
    assert stations.run_until(lambda: all(stations.status(name).serving for name in "abc"), 5)
    stations.kill("c")
    stations.run(10)
    status = stations.status("a")
    assert (status.leader, status.saving, status.rounds) == ("b", True, SAVED + PENDING)
    assert status.damage.startswith("its log has a fault")
    assert not (tmp_path / "trial/a/damaged-1").exists()
    stations.start("c")
    assert_recovers(stations, "c is back")
    assert (tmp_path / "trial/a/damaged-1" / FILE).exists()


def test_no_file_is_given_up_while_every_other_is_damaged_too(stopped, tmp_path):
    stations = with_broken_page(stopped, tmp_path / "trial", a=10, b=15, c=20)
    stations.run(15)
    assert all(stations.status(name).damage and stations.status(name).saving for name in "abc")
    assert not list(tmp_path.glob("trial/*/damaged-*"))
    stations.kill(*"abc")


@pytest.mark.parametrize(("whole_file", "set_aside"), [(False, True), (True, False)])
def test_a_sector_that_stays_unreadable_costs_the_file_but_a_lack_of_descriptors_does_not(
    stopped, tmp_path, monkeypatch, whole_file, set_aside
):
    stations, records = with_broken_page(stopped, tmp_path / "trial"), Store.records
    aside = tmp_path / "trial/c/damaged-1"

    def failing(store, chain, first, limit):
        hit = whole_file or (chain == "round" and first <= 5 < first + limit)
        if hit and store.path.parent.name == "c" and not aside.exists():
            raise StoreError("disk I/O error")
        yield from records(store, chain, first, limit)

    monkeypatch.setattr(Store, "records", failing)
    monkeypatch.setattr(transfer, "HOPELESS_READS", 5)
    stations.run(15)
    assert aside.exists() == set_aside
    assert (stations.status("c").damage is None) == set_aside
    stations.kill(*"abc")
