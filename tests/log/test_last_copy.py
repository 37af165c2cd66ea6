"""Damage to the files of the only station that is left, and damage that a check could miss."""

import itertools
import shutil
import sqlite3
from contextlib import closing

import pytest

from harness.log import replacements
from harness.log.replacements import goes_on, lose, replace
from harness.log.stores import IDENTITY, execute, fill
from harness.log.workload import exact
from oddspan.errors import UserError
from oddspan.log import wal
from oddspan.log.database import FILE, BrokenStoreError
from oddspan.log.disks import Disks
from oddspan.log.late import late_body, late_id, verdict_digest, verdict_of
from oddspan.log.reader import StoreReader
from oddspan.log.record import LogHead, chain_of, is_placeholder
from oddspan.log.replica import State
from oddspan.log.store import Store, Write, initialise
from oddspan.log.tools import backup, verify
from oddspan.log.wal import PAGE_BYTES

cluster = replacements.cluster
FRAME_BYTES = 24 + PAGE_BYTES


def zero(path, place):
    with path.open("r+b") as file:
        file.seek(place)
        file.write(bytes(512))


def flip(path, place):
    data = bytearray(path.read_bytes())
    data[place] ^= 1
    path.write_bytes(data)


def root_of(folder, table):
    roots = dict(execute(folder, "SELECT name, rootpage FROM sqlite_master"))
    return (roots.get(table, 1) - 1) * PAGE_BYTES


def contents(folder):
    return StoreReader(folder).rounds(0, 9999), StoreReader(folder).notes(0, 9999)


@pytest.mark.parametrize("table", ["pending", "rounds", "notes_by_id", "meta", "sqlite_master"])
def test_a_bad_sector_that_holds_no_record_costs_the_last_station_none(cluster, tmp_path, table):
    stations, rounds = cluster("abc")
    stations.run(20, rounds)  # The table of the rounds then has an interior page.
    lose(stations, tmp_path, "b", "c")
    stations.kill("a")
    before = contents(tmp_path / "a")
    zero(tmp_path / "a" / FILE, root_of(tmp_path / "a", table))
    stations.start("a")
    stations.start("b")
    stations.run(3)
    assert not any("damaged" in each for each in replace(stations, tmp_path, "c", accept_loss=True))
    assert contents(tmp_path / "c") == contents(tmp_path / "a") == before
    assert (tmp_path / "a/damaged-1" / FILE).exists()


@pytest.mark.parametrize("chain", ["round", "note"])
def test_the_last_station_gives_up_only_its_damaged_record_when_its_file_breaks_too(cluster, tmp_path, chain):
    stations, _ = cluster("ab")
    lose(stations, tmp_path, "b")
    stations.kill("a")
    before = [*itertools.chain(*contents(tmp_path / "a"))]
    execute(tmp_path / "a", f"UPDATE {chain}s SET body = x'00' WHERE number = 3")
    zero(tmp_path / "a" / FILE, root_of(tmp_path / "a", "pending"))
    stations.start("a")
    stations.run(2)
    assert StoreReader(tmp_path / "a").has_note("id3")
    assert replace(stations, tmp_path, "b", accept_loss=True) == [f"every copy of {chain} 3 is damaged"]
    after = [each for each in itertools.chain(*contents(tmp_path / "b")) if not is_placeholder(each)]
    assert after == [each for each in before if (chain_of(each), each.number) != (chain, 3)]


def test_a_note_that_is_given_up_counts_as_a_loss_as_it_may_have_ended_a_shelf(cluster, tmp_path):
    stations, _ = cluster("ab")
    lose(stations, tmp_path, "b")
    execute(tmp_path / "a", "UPDATE notes SET body = x'00' WHERE number = 3")
    assert replace(stations, tmp_path, "b", accept_loss=True) == ["every copy of note 3 is damaged"]
    assert StoreReader(tmp_path / "b").disks().last_loss


@pytest.mark.parametrize(
    "statement",
    ["DELETE FROM notes WHERE number = 1", "REPLACE INTO rounds SELECT * FROM other.rounds WHERE number = 7"],
    ids=["without a note's id", "with another log's round"],
)
def test_no_store_is_rebuilt_that_could_mislead(tmp_path, statement):
    fill(tmp_path / "a", 30)
    fill(tmp_path / "other", 30, body_bytes=10)
    with closing(sqlite3.connect(tmp_path / "a" / FILE)) as db, db:
        db.execute("ATTACH ? AS other", (str(tmp_path / "other" / FILE),))
        db.execute(statement)
    assert Store(tmp_path / "a").rebuild() is None
    assert [path.name for path in (tmp_path / "a").iterdir() if path.is_dir()] == []


@pytest.fixture
def killed(tmp_path):
    """The folder of a station that was killed with twelve rounds in its write-ahead log, one to a write."""
    initialise(tmp_path / "running", IDENTITY)
    tip = LogHead.origin(IDENTITY)
    with closing(Store(tmp_path / "running")) as store:
        store.open()
        for number in range(12):
            tip = tip.after(records := [tip.next_round(bytes([number]) * 300)])
            store.write(Write(IDENTITY, State(3, tip), records, disks=Disks()))
        return shutil.copytree(tmp_path / "running", tmp_path / "killed")


@pytest.mark.parametrize("frame", [-1, 0, 9, 10])
@pytest.mark.parametrize("damage", [flip, zero])
@pytest.mark.parametrize("offset", [0, 17, 9000])
def test_damage_in_the_write_ahead_log_is_found_and_what_follows_it_is_kept(
    killed, tmp_path, frame, damage, offset
):
    path, before = killed / f"{FILE}-wal", contents(tmp_path / "running")
    place, sound = 32 + frame * FRAME_BYTES + offset if frame >= 0 else offset % 32, path.read_bytes()
    damage(path, place)
    if path.read_bytes() == sound:  # Zeros on zeros.
        flip(path, place)
    assert wal.CUT_SHORT in verify(killed).faults
    with pytest.raises(UserError, match="back up another station"):
        backup(killed, tmp_path / "backup")
    with closing(Store(killed)) as store:
        with pytest.raises(BrokenStoreError):
            store.open()
        assert store.rebuild() == []
        assert store.open()[1].lost
    assert contents(killed) == before and verify(killed).faults == []


@pytest.mark.parametrize("tear", ["none", "cut", "hole"])
def test_a_last_write_that_was_cut_off_is_no_damage(killed, tear):
    path = killed / f"{FILE}-wal"
    if tear == "cut":
        path.write_bytes(path.read_bytes()[:-5000])
    if tear == "hole":  # A disk may write the last frame before the one ahead of it.
        zero(path, path.stat().st_size - 2 * FRAME_BYTES)
    found = verify(killed)
    assert (found.faults, found.saved.rounds) == ([], 12 if tear == "none" else 11)


def test_what_is_left_of_an_earlier_write_ahead_log_is_no_damage(tmp_path):
    fill(tmp_path, 5)
    with closing(Store(tmp_path)) as store:
        tip = store.open()[1].saved
        for term in range(4, 30):
            store.write(Write(IDENTITY, State(term, tip)))
            if term == 25:
                execute(tmp_path, "PRAGMA wal_checkpoint(RESTART)")
            assert not wal.is_cut_short(store.path)


@pytest.mark.parametrize("key", ["disks", "unfinished"])
def test_a_row_whose_key_is_damaged_does_not_pass_for_an_absent_one(tmp_path, key):
    fill(tmp_path, 5)
    with closing(Store(tmp_path)) as store:
        store.write(Write(*store.open(), disks=Disks(own=1), unfinished=True))
    flip(tmp_path / FILE, (tmp_path / FILE).read_bytes().index(key.encode()) + 4)
    with pytest.raises(BrokenStoreError):
        getattr(StoreReader(tmp_path), key)()
    assert verify(tmp_path).faults


@pytest.mark.parametrize("lost", ["sector", "page"])
def test_the_last_station_keeps_its_rounds_without_the_sector_that_names_its_log(cluster, tmp_path, lost):
    stations, workload = cluster("ab")
    lose(stations, tmp_path, "b")
    stations.kill("a")
    before, disks = contents(tmp_path / "a"), StoreReader(tmp_path / "a").disks()
    place, page = (tmp_path / "a" / FILE).read_bytes().index(b"identity"), root_of(tmp_path / "a", "meta")
    for sector in [place - place % 512] if lost == "sector" else range(page, page + PAGE_BYTES, 512):
        zero(tmp_path / "a" / FILE, sector)
    stations.start("a")
    stations.run(2)
    assert stations.status("a").rounds == len(before[0])
    assert stations.status("a").identity == stations.identity and StoreReader(tmp_path / "a").disks() == disks
    replace(stations, tmp_path, "b", accept_loss=True)
    assert contents(tmp_path / "b") == before and goes_on(stations, workload)


def test_a_rebuilt_store_without_its_state_goes_on_with_an_empty_one_only_when_told_to(cluster, tmp_path):
    """The other station may have saved a round of which this one held only the proposal."""
    stations, _ = cluster("ab")
    lose(stations, tmp_path, "b")
    stations.kill("a")
    zero(tmp_path / "a" / FILE, root_of(tmp_path / "a", "meta"))
    stations.start("a")
    stations.start("b")
    stations.run(8)
    assert not (stations.status("a").serving or stations.status("b").serving)


@pytest.mark.parametrize("damaged", [[0], [0, 1], [1, 2], [1]])
def test_late_verdicts_keep_their_numbers_when_an_earlier_one_is_given_up(cluster, tmp_path, damaged):
    stations, _ = cluster("ab", notes=())
    notes = [
        (late_id(verdict_digest(each)), late_body(each.encode())) for each in map(exact, [997, 998, 999])
    ]
    for note in notes[0], ("other", b"kind"), *notes[1:]:
        stations.submit("a", *note)
    stations.run(2)
    lose(stations, tmp_path, "b")
    before = StoreReader(tmp_path / "a").late(0, 9)
    for number in damaged:
        execute(tmp_path / "a", "UPDATE notes SET body = x'00' WHERE number = ?", number)
    replace(stations, tmp_path, "b", accept_loss=True)
    for old, new in zip(before, StoreReader(tmp_path / "b").late(0, 9), strict=True):
        assert verdict_of(new).status == "refused" if old.number in damaged else new == old
    assert verify(tmp_path / "b").faults == []
