"""A store's files are deleted, swapped or cut short under its running station."""

import os
import shutil
from contextlib import closing

import pytest
from msgspec import structs

from harness.log.stores import IDENTITY, all_sound, fill, no_file_may_grow, real_stations
from oddspan.log.database import FILE, BrokenStoreError, DisplacedStoreError, StoreError
from oddspan.log.decision import Decision
from oddspan.log.reader import StoreReader
from oddspan.log.record import LogHead
from oddspan.log.replica import State
from oddspan.log.store import Store, Write, initialise
from oddspan.log.tools import backup, verify


def swap(folder, copy):
    shutil.rmtree(folder)
    copy.rename(folder)


SLIPS = {
    "folder swapped": swap,
    "folder deleted": lambda folder, copy: shutil.rmtree(folder),
    "file swapped": lambda folder, copy: (copy / FILE).rename(folder / FILE),
    "file deleted": lambda folder, copy: (folder / FILE).unlink(),
    "file overwritten": lambda folder, copy: shutil.copy(copy / FILE, folder / FILE),
    "write-ahead log deleted": lambda folder, copy: (folder / f"{FILE}-wal").unlink(),
    "write-ahead log emptied": lambda folder, copy: os.truncate(folder / f"{FILE}-wal", 0),
    "index deleted": lambda folder, copy: (folder / f"{FILE}-shm").unlink(),
}


def add_round(store, state):
    entry = state.saved.next_round(b"round")
    state = State(3, state.saved.after([entry]))
    store.write(Write(IDENTITY, state, [entry]))
    return state


@pytest.mark.parametrize("slip", SLIPS)
def test_the_station_confirms_nothing_that_its_folder_lacks_and_catches_up(tmp_path, slip):
    stations, rounds = real_stations(tmp_path)
    backup(tmp_path / "b", tmp_path / "copy")
    stations.kill("c")
    stations.run(3, rounds)
    SLIPS[slip](tmp_path / "b", tmp_path / "copy")
    saved = len(stations.rounds)
    stations.run(3, rounds)
    assert len(stations.rounds) <= saved + 1, "only what was synced before may still be saved"
    stations.start("c")
    stations.run(8, rounds)
    assert all_sound(stations, rounds, tmp_path)
    assert verify(tmp_path / "b").saved.rounds == len(stations.rounds) > saved + 30
    stations.kill(*"abc")


def test_nothing_is_lost_when_every_station_s_write_ahead_log_is_deleted_to_clear_a_full_disk(tmp_path):
    stations, rounds = real_stations(tmp_path)
    with no_file_may_grow():
        stations.run(2, rounds)
        for name in "abc":
            (tmp_path / name / f"{FILE}-wal").unlink()
        stations.run(2, rounds)
    stations.run(3, rounds)
    assert all_sound(stations, rounds, tmp_path)
    decided = {each.round for each in map(Decision.decode, stations._decided) if each.status == "complete"}
    assert {each.round for each in stations.decisions() if each.status == "complete"} == decided
    stations.kill(*"abc")


def test_a_store_that_holds_less_than_it_confirmed_says_that_it_lost_data(tmp_path):
    fill(tmp_path, 3)
    with closing(Store(tmp_path)) as store:
        state = add_round(store, store.open()[1])
        os.truncate(tmp_path / f"{FILE}-wal", 0)
        with pytest.raises(DisplacedStoreError, match="cut short"):
            add_round(store, state)
        store.open()
        assert store.exchanged and StoreReader(tmp_path).head()[1].lost


def test_a_stores_readers_serve_nothing_of_a_file_that_has_taken_its_place(tmp_path):
    fill(tmp_path / "a", 3)
    initialise(tmp_path / "other", structs.replace(IDENTITY, log="other"))
    with closing(Store(tmp_path / "a", single_log=True)) as store:
        store.open()
        swap(tmp_path / "a", tmp_path / "other")
        with pytest.raises(StoreError, match="replaced"):
            store.reader(lambda span: None).rounds(0, 3)
        store.open()
        with pytest.raises(StoreError, match="afresh"):
            store.reader(lambda span: None).rounds(0, 3)


def test_a_file_that_is_overwritten_by_another_log_s_of_the_same_size_is_broken_and_a_touched_one_is_not(
    tmp_path,
):
    other = structs.replace(IDENTITY, start_s=1)
    for name, identity in ("a", IDENTITY), ("other", other):
        initialise(tmp_path / name, identity)
        with closing(Store(tmp_path / name)) as store:
            store.open()
            entry = LogHead.origin(identity).next_round(b"round")
            store.write(Write(identity, State(3, LogHead.origin(identity).after([entry])), [entry]))
    with closing(Store(tmp_path / "a")) as store:
        store.write(Write(*store.open()))
        os.utime(store.path, (1, 1))
        store.check_in_place()
        shutil.copy(tmp_path / "other" / FILE, store.path)
        with pytest.raises(BrokenStoreError, match="something else"):
            store.check_in_place()
