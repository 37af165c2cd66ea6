"""Stations on copies, snapshots and late disks; and backups that are restored after an accepted loss."""

import dataclasses
import shutil
import subprocess
import sys
from contextlib import closing

import pytest
from msgspec import structs

from harness.log import replacements
from harness.log.disk import FakeDisk
from harness.log.earlier import keep_apart
from harness.log.replacements import goes_on, lose, replace
from harness.log.stations import Machine, Stations
from harness.log.stores import IDENTITY, execute, fill, no_file_may_grow
from harness.log.workload import Rounds, exact
from oddspan.errors import UserError
from oddspan.log.database import FILE, DisplacedStoreError, connect
from oddspan.log.disks import Disks
from oddspan.log.draft import draft_of
from oddspan.log.reader import StoreReader
from oddspan.log.record import LogHead, is_placeholder, placeholder
from oddspan.log.replica import State
from oddspan.log.store import Store, Write, initialise
from oddspan.log.tools import backup, verify

cluster = replacements.cluster


def running():
    stations = Stations()
    stations.run(3, rounds := Rounds(stations, 0.1))
    return stations, rounds


def test_a_survivor_that_catches_up_before_the_replacement_starts_is_kept(cluster, tmp_path):
    stations, rounds = cluster("abc")
    stations.run(1)
    lose(stations, tmp_path, "b")
    stations.cuts = {("a", "b"), ("b", "a")}
    stations.start("b")
    stations.run(6)
    lose(stations, tmp_path, "c")
    assert replace(stations, tmp_path, "c", accept_loss=True)
    stations.cuts = set()
    stations.run(5, rounds)
    assert stations.status("b").serving
    assert goes_on(stations, rounds)
    stations.kill("b")
    assert goes_on(stations, rounds)


@pytest.mark.parametrize(("source", "name"), ["ba", "bc", "cb"])
def test_a_station_starts_on_a_copy_of_the_folder_of_another(cluster, tmp_path, source, name):
    stations, rounds = cluster("abc")
    stations.kill(source)
    lose(stations, tmp_path, name)
    shutil.copytree(tmp_path / source, tmp_path / name)
    assert goes_on(stations, rounds)


def move(stations, snapshot):
    """Starts a on another machine, and returns the first, which is only paused."""
    first, disk = stations.machines["a"], FakeDisk()
    if snapshot:
        disk.restore(first.disk.synced)
    disk.ever_synced = set(first.disk.ever_synced)
    stations.machines["a"] = Machine(disk)
    stations.twins = [first, stations.machines["a"]]
    stations.lost.add("a")
    stations.start("a")
    stations.run(3)
    return first


def test_a_paused_station_is_not_heard_beside_its_snapshot():
    stations, _ = running()
    first = move(stations, snapshot=True)
    assert stations.status("a").serving
    stations.machines["a"] = first
    stations.isolate("c")
    note = stations.submit("b", "id")
    stations.run(6)
    assert not note.done() and not stations.status("b").pair


@pytest.mark.parametrize("snapshot", [False, True])
def test_a_moved_station_votes_only_once_another_has_stored_its_claim(snapshot):
    stations, rounds = running()
    disks = [stations.machines[name].disk for name in "bc"]
    for disk in disks:
        disk.full = True
    stations.run(2, rounds)
    first = move(stations, snapshot)
    stored = any(disk.synced.disks.outbids("a", first.disk.synced.disks) for disk in disks)
    assert stored or not stations.status("a").serving
    disks[0].full = False
    stations.run(5)
    assert stations.status("a").serving


def test_a_disk_that_is_mounted_over_a_mere_copy_has_not_lost_data(tmp_path):
    initialise(tmp_path / "disk", IDENTITY)
    with closing(Store(tmp_path / "folder")) as store:
        store.open()
        store.write(Write(IDENTITY, State(5, LogHead.origin(IDENTITY), lost=True)))
        (tmp_path / "folder").rename(tmp_path / "hidden")
        (tmp_path / "disk").rename(tmp_path / "folder")
        with pytest.raises(DisplacedStoreError):
            store.check_in_place()
        assert not store.open()[1].lost


def test_a_backup_of_a_locked_store_refuses(tmp_path):
    initialise(tmp_path / "a", IDENTITY)
    with closing(connect(tmp_path / "a" / FILE, "rw")) as db:
        db.execute("PRAGMA locking_mode = EXCLUSIVE")
        db.execute("BEGIN EXCLUSIVE")
        command = sys.executable, "-m", "oddspan", "backup", tmp_path / "a", tmp_path / "copy"
        done = subprocess.run(command, capture_output=True, text=True, timeout=40)
    assert done.returncode == 2 and "locked" in done.stderr


def test_a_disk_from_before_a_rebuild_is_outdated():
    backed_up = Disks()
    old = backed_up.replacing("a").adopted_by("a").claimed_by("a", 1)
    rebuilt = backed_up.replacing("a").adopted_by("a").claimed_by("a", 2)
    assert rebuilt.outdates("a", old)


def rebuild(stations, tmp_path):
    """From the backup in `copy`. The disks become `old-a` and so on."""
    lose(stations, tmp_path, *stations.names)
    stations.run(1)  # Their last beats are gone.
    (tmp_path / "copy").rename(tmp_path / "a")
    del stations.rounds[StoreReader(tmp_path / "a").head()[1].saved.rounds :]
    stations.heal()
    stations.run(5)
    stations.kill("a")
    assert replace(stations, tmp_path, "a", accept_loss=True)
    stations.start("a")
    stations.run(3)
    if len(stations.names) == 3:
        stations.kill("b")
        assert replace(stations, tmp_path, "b", accept_loss=True)
    stations.heal()
    stations.run(3)
    stations.submit("a", "after the rebuild")
    rounds = Rounds(stations, 0.1)
    rounds.limit = len(stations.rounds) + 25  # The old disks stay the longer.
    assert goes_on(stations, rounds)


@pytest.mark.parametrize("replacements", [0, 1, 2])
@pytest.mark.parametrize("kind", ["disk", "backup"])
def test_nothing_from_before_a_rebuild_is_served_or_unseats_a_station(cluster, tmp_path, kind, replacements):
    stations, rounds = cluster("abc")
    backup(tmp_path / "a", tmp_path / "copy")
    for name in "abc" * replacements:
        stations.kill(name)
        shutil.rmtree(tmp_path / name)
        replace(stations, tmp_path, name)
        stations.start(name)
        stations.run(2)
    stations.run(10, rounds)
    backup(tmp_path / "c", tmp_path / "later")
    rebuild(stations, tmp_path)

    stations.kill("c")
    shutil.rmtree(tmp_path / "c")
    (tmp_path / ("old-c" if kind == "disk" else "later")).rename(tmp_path / "c")
    stations.start("c")
    if (kind, replacements) == ("disk", 0):
        with pytest.raises(UserError, match="replace-station"):
            stations.run(5)
    else:
        stations.run(5)
        assert not stations.status("c").serving and "emptied" in stations.status("c").reason
    stations.kill("c")
    note = stations.submit("a", "beside it")
    stations.run(3)
    assert note.done()
    if kind == "backup":
        with pytest.raises(UserError, match="Empty the folder" if replacements else "loss was accepted"):
            replace(stations, tmp_path, "c")


@pytest.mark.parametrize("since", [0, 10])
def test_a_backup_with_rounds_whose_loss_was_accepted_changes_nothing(cluster, tmp_path, since):
    stations, rounds = cluster("abc")
    stations.isolate("c")
    stations.run(6, rounds)
    backup(tmp_path / "a", tmp_path / "copy")
    lose(stations, tmp_path, "a", "b")
    del stations.rounds[stations.status("c").rounds :]
    stations.kill("c")
    execute(tmp_path / "c", "DELETE FROM pending")
    stations.run(1)
    stations.cuts = set()
    stations.start("b"), stations.start("c")
    stations.run(5)
    assert replace(stations, tmp_path, "a", accept_loss=True)
    stations.start("a")
    stations.run(3)
    goal = len(stations.rounds) + since
    for number in range(len(stations.rounds), goal):
        stations.decide(stations.leader(), exact(number))
    stations.run(2)

    stations.kill("b")
    shutil.rmtree(tmp_path / "b")
    (tmp_path / "copy").rename(tmp_path / "b")
    for _ in range(2):
        stations.start("b")
        stations.run(4)
        assert len(stations.rounds) == goal == stations.duty(stations.leader()).next_round
        assert not stations.status("b").serving and "loss was accepted" in stations.status("b").reason
        stations.kill("b")
    with pytest.raises(UserError, match="loss was accepted"):
        replace(stations, tmp_path, "b")


def test_a_replacement_that_stopped_at_damage_can_be_repeated_after_an_earlier_loss(cluster, tmp_path):
    stations, _ = cluster("ab")
    backup(tmp_path / "a", tmp_path / "copy")
    rebuild(stations, tmp_path)
    stations.kill("b")
    shutil.rmtree(tmp_path / "b")
    execute(tmp_path / "a", f"DELETE FROM rounds WHERE number = {len(stations.rounds) - 3}")
    with pytest.raises(UserError, match="no station has a sound copy"):
        replace(stations, tmp_path, "b")
    assert replace(stations, tmp_path, "b", accept_loss=True)


def test_a_longer_backup_is_not_believed_though_no_loss_is_on_record():
    """As after a loss that an earlier release has accepted."""
    other = Stations()
    other.run(9, Rounds(other, 0.07))
    image = other.machines["b"].disk.synced
    stations = Stations()
    stations.run(2)
    stations.decide(stations.leader(), exact(0, covered=3))
    stations.run(2)
    stations.restore("b", dataclasses.replace(image, state=structs.replace(image.state, lost=True)))
    stations.start("b")
    horizons = set()
    stations.run(
        6, lambda: horizons.update(duty.next_round for name in "ac" if (duty := stations.duty(name)))
    )
    assert horizons == {1} and not stations.status("b").serving


def give_up(stations, tmp_path, table, number):
    lose(stations, tmp_path, "b")
    stations.run(0.1)
    execute(tmp_path / "a", f"UPDATE {table} SET body = x'00', digest = x'01' WHERE number = {number}")
    replace(stations, tmp_path, "b", accept_loss=True)


def test_stations_agree_on_a_round_that_was_given_up_and_is_in_a_restored_backup(cluster, tmp_path):
    stations, rounds = cluster("ab")
    backup(tmp_path / "a", tmp_path / "copy")
    give_up(stations, tmp_path, "rounds", 5)
    stations.rounds = StoreReader(tmp_path / "b").rounds(0, 999)
    stations.heal()
    stations.run(4, rounds)
    stations.kill("b")
    shutil.rmtree(tmp_path / "b")
    (tmp_path / "copy").rename(tmp_path / "b")
    stations.rounds[5:6] = StoreReader(tmp_path / "b").rounds(5, 1)
    stations.heal()
    stations.run(6, rounds)
    assert len({is_placeholder(StoreReader(tmp_path / name).rounds(5, 1)[0]) for name in "ab"}) == 1


@pytest.mark.parametrize("names", ["ab", "abc"])
def test_a_backup_that_is_restored_later_brings_back_all_that_was_given_up(cluster, tmp_path, names):
    stations, rounds = cluster(names)
    stations.run(10, rounds)
    backup(tmp_path / "a", tmp_path / "copy")
    before = [list(StoreReader(tmp_path / "copy").records(chain, 0, 999)) for chain in ("round", "note")]
    lose(stations, tmp_path, *names[1:])
    stations.run(0.1)
    for rows in "rounds WHERE number = 3 OR number BETWEEN 18 AND 99", "notes WHERE number IN (1, 2)":
        execute(tmp_path / "a", f"DELETE FROM {rows}")
    for name in names[2:]:
        stations.start(name)
        stations.run(5)
    replace(stations, tmp_path, "b", accept_loss=True)
    given_up = StoreReader(tmp_path / "b")
    stations.rounds, stations.notes = given_up.rounds(0, 999), given_up.notes(0, 999)
    assert goes_on(stations, rounds)
    assert all(len(StoreReader(tmp_path / name).gaps()) == 3 for name in names)

    stations.kill("b")
    shutil.rmtree(tmp_path / "b")
    (tmp_path / "copy").rename(tmp_path / "b")
    stations.rounds[: len(before[0])], stations.notes[: len(before[1])] = before
    assert goes_on(stations, rounds)
    for name in names:
        reader = StoreReader(tmp_path / name)
        assert [reader.rounds(0, len(before[0])), reader.notes(0, len(before[1]))] == before
        assert (verify(tmp_path / name).faults, reader.gaps()) == ([], ())
        assert name == "b" or stations.machines[name].replica_node._store.rewritten


def test_a_backup_that_ends_among_placeholders_does_not_stop_the_pair(cluster, tmp_path):
    stations, rounds = cluster("abc")
    stations.run(5, rounds)
    backup(tmp_path / "a", tmp_path / "copy")
    end = StoreReader(tmp_path / "copy").head()[1].saved.rounds
    stations.run(5, rounds)
    lose(stations, tmp_path, "b", "c")
    stations.run(0.1)
    execute(tmp_path / "a", f"DELETE FROM rounds WHERE number BETWEEN {end - 2} AND {end + 1}")
    stations.start("c")
    stations.run(5)
    replace(stations, tmp_path, "b", accept_loss=True)
    given_up = StoreReader(tmp_path / "b")
    stations.rounds, stations.notes = given_up.rounds(0, 999), given_up.notes(0, 999)
    assert goes_on(stations, rounds)

    stations.kill("a", "b")
    shutil.rmtree(tmp_path / "b")
    (tmp_path / "copy").rename(tmp_path / "b")
    stations.start("a"), stations.start("b")
    stations.run(10)
    note = stations.submit("a", "beside it")
    stations.run(3)
    assert note.done()


@pytest.mark.parametrize("chains", [["round"], ["note"], ["round", "note"]], ids="+".join)
@pytest.mark.parametrize("snapshot", [False, True, "damaged"])
def test_a_backup_that_ends_among_placeholders_catches_up(cluster, tmp_path, monkeypatch, chains, snapshot):
    monkeypatch.setattr("oddspan.log.transfer.PATCH_RECORDS", 1)
    stations, rounds = cluster("abc")
    stations.run(10, rounds)
    (shutil.copytree if snapshot else backup)(tmp_path / "a", tmp_path / "copy")
    copy = StoreReader(tmp_path / "copy")
    ends = {chain: copy.head()[1].saved.length(chain) for chain in chains}
    originals = {each.body for chain, end in ends.items() for each in copy.records(chain, end - 2, 2)}
    if snapshot == "damaged":
        originals = set()
        for chain, end in ends.items():
            execute(tmp_path / "copy", f"UPDATE {chain}s SET body = x'00' WHERE number >= {end - 2}")
    for number in range(3):
        stations.submit("a", f"later{number}")
    stations.run(10, rounds)
    lose(stations, tmp_path, "b", "c")
    stations.run(0.1)
    for chain, end in ends.items():
        execute(tmp_path / "a", f"DELETE FROM {chain}s WHERE number BETWEEN {end - 2} AND {end + 1}")
    stations.start("c")
    stations.run(5)
    replace(stations, tmp_path, "b", accept_loss=True)
    given_up = StoreReader(tmp_path / "b")
    stations.rounds, stations.notes = given_up.rounds(0, 999), given_up.notes(0, 999)
    assert goes_on(stations, rounds)

    stations.kill(name := "a" if snapshot else "b")
    shutil.rmtree(tmp_path / name)
    (tmp_path / "copy").rename(tmp_path / name)
    stations.start(name)
    assert stations.run_until(lambda: stations.status(name).serving, 30) is not None
    stations.kill("c")
    note = stations.submit("a", "without c")
    stations.run(5)
    assert note.done()
    a, b = StoreReader(tmp_path / "a"), StoreReader(tmp_path / "b")
    assert (b.rounds(0, 999), b.notes(0, 999), b.gaps()) == (a.rounds(0, 999), a.notes(0, 999), a.gaps())
    assert verify(tmp_path / "b").faults == verify(tmp_path / "a").faults
    with closing(connect(StoreReader(tmp_path / name).path, "ro")) as db:
        assert {body for (body,) in db.execute("SELECT body FROM damaged")} >= originals


@pytest.mark.parametrize("peeked", [False, True], ids=["stopped", "started"])
@pytest.mark.parametrize("ending", ["closed", "killed"])
def test_a_store_on_a_full_disk_can_be_checked(tmp_path, ending, peeked):
    fill(tmp_path / "closed", 5)
    with closing(Store(tmp_path / "closed")) as store:
        tip = store.open()[1].saved
        entry = tip.next_round(b"only in the write-ahead log")
        store.write(Write(IDENTITY, State(9, tip.after([entry])), [entry]))
        shutil.copytree(tmp_path / "closed", tmp_path / "killed")
    with closing(Store(tmp_path / ending)) as store, no_file_may_grow():
        if peeked:
            store.peek()
        findings = verify(tmp_path / ending)
    assert (findings.faults, findings.saved.rounds) == ([], 6)


@pytest.mark.parametrize("row", ["disks", "gaps", "pending", "late"])
def test_verify_checks_every_digest(tmp_path, row):
    fill(tmp_path / "a", 5)
    with closing(Store(tmp_path / "a")) as store:
        tip, draft = store.open()[1].saved, draft_of(exact(9))
        entry = placeholder(tip.next_round(b""), b"digest")
        store.write(Write(IDENTITY, State(9, tip.after([entry])), [entry], [draft], disks=Disks()))
    keep_apart(tmp_path / "a", exact(9))
    assert verify(tmp_path / "a").faults == []
    table = {"pending": "pending", "late": "damaged"}.get(row, "meta")
    execute(
        tmp_path / "a", f"UPDATE {table} SET digest = x'00'" + f" WHERE key = '{row}'" * (table == "meta")
    )
    (fault,) = verify(tmp_path / "a").faults
    assert row in fault
    if table != "meta":
        assert backup(tmp_path / "a", tmp_path / "copy").rounds == 6


def test_a_store_that_was_opened_on_a_full_disk_can_be_read(tmp_path):
    initialise(tmp_path, IDENTITY)
    with closing(Store(tmp_path)) as store:
        store.peek()
        assert StoreReader(tmp_path).head()[0] == IDENTITY


def test_a_station_on_a_backup_stays_outdated_among_stations_that_have_lost_data_too():
    stations = Stations()
    stations.run(4, Rounds(stations, 1.0))
    image = stations.machines["c"].disk.synced
    for name in "abc":
        stations.restore(name, dataclasses.replace(image, state=structs.replace(image.state, lost=True)))
    stations.run(1)  # No beat is still on its way.
    for name in "abc":
        stations.start(name)
    assert stations.run_until(lambda: "have lost data" in stations.status("c").reason, 30) is not None
    assert all(stations.status(name).outdated for name in "abc")


def conducts_alone(stations, name):
    stations.kill(*stations.names)
    stations.run(1)  # Their last beats are lost.
    stations.start(name)
    stations.run(5)
    return stations.duty(name) is not None


def test_a_replaced_station_judges_rounds_though_the_others_go_down_before_its_start(cluster, tmp_path):
    stations, _ = cluster("abc")
    lose(stations, tmp_path, "a")
    replace(stations, tmp_path, "a")
    assert conducts_alone(stations, "a")
