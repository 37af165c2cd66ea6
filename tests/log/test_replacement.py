"""`replace-station` beside damaged survivors, and the disks that it has replaced."""

import shutil
from contextlib import closing

import pytest
from msgspec import structs

from harness.log import replacements
from harness.log.disk import FakeDisk, RealDisk
from harness.log.replacements import goes_on, lose, replace
from harness.log.stations import Machine, Stations
from harness.log.stores import IDENTITY, all_sound, execute
from harness.log.workload import Rounds, exact
from harness.sites import edit_site, random_site
from oddspan.errors import UserError
from oddspan.log.decision import Decision
from oddspan.log.node import ReplicaNode
from oddspan.log.reader import StoreReader
from oddspan.log.record import LogHead, is_placeholder, placeholder
from oddspan.log.revisions import notes_of
from oddspan.log.salvage import LOST, Salvage
from oddspan.log.store import Store
from oddspan.log.tools import backup, prepare_replacement, verify
from oddspan.site.history import History

cluster = replacements.cluster


@pytest.mark.parametrize("names", ["ab", "abc"])
@pytest.mark.parametrize(
    "damage",
    [
        {"rounds": "number = 5"},
        {"rounds": "number = 0"},
        {"rounds": "number >= 30"},
        {"rounds": "number BETWEEN 18 AND 29 OR number = 33"},
        {"notes": "number = 0"},
        {"notes": "number >= 4"},
        {"notes": "number IN (1, 2)", "rounds": "number BETWEEN 18 AND 29"},
    ],
    ids=str,
)
def test_only_what_no_survivor_can_read_is_lost_and_only_once_that_is_accepted(
    cluster, tmp_path, names, damage
):
    stations, rounds = cluster(names)
    lose(stations, tmp_path, *names[1:])
    stations.run(0.1)
    reader, lost = StoreReader(tmp_path / "a"), {}
    before = {"rounds": reader.rounds(0, 999), "notes": reader.notes(0, 999)}
    for table, rows in damage.items():
        lost[table] = {row[0] for row in execute(tmp_path / "a", f"SELECT number FROM {table} WHERE {rows}")}
        execute(tmp_path / "a", f"UPDATE {table} SET body = x'00', digest = x'01' WHERE {rows}")
    for name in names[2:]:
        stations.start(name)
        stations.run(5)
    with pytest.raises(UserError, match="--accept-loss"):
        replace(stations, tmp_path, "b")
    assert any("is damaged" in doubt for doubt in replace(stations, tmp_path, "b", accept_loss=True))

    # The check of every step knows no loss, so it begins again with the log as it is now.
    stations.rounds, stations.notes = (
        StoreReader(tmp_path / "b").rounds(0, 999),
        StoreReader(tmp_path / "b").notes(0, 999),
    )
    assert goes_on(stations, rounds)
    for name in names:
        assert verify(tmp_path / name).faults == []
        for table, records in before.items():
            now = getattr(StoreReader(tmp_path / name), table)(0, len(records))
            changed = [new for new, old in zip(now, records, strict=True) if new != old]
            assert {each.number for each in changed} == lost.get(table, set())
            assert all(map(is_placeholder, changed))
            assert table == "notes" or {Decision.decode(each.body).reason for each in changed} <= {LOST}


def interrupted(stations, tmp_path, monkeypatch):
    """As by Ctrl-C, once it has written a placeholder."""
    bridge = Salvage.bridge

    def stop(salvage, chain):
        bridge(salvage, chain)
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(Salvage, "bridge", stop)
        replace(stations, tmp_path, "b", accept_loss=True)


def test_a_repeat_names_what_an_interrupted_try_has_given_up(cluster, tmp_path, monkeypatch):
    stations, _ = cluster("ab")
    lose(stations, tmp_path, "b")
    execute(tmp_path / "a", "DELETE FROM rounds WHERE number IN (5, 6, 9)")
    interrupted(stations, tmp_path, monkeypatch)
    with pytest.raises(UserError, match=r"no station has a sound copy of round 5.*--accept-loss"):
        replace(stations, tmp_path, "b")
    assert replace(stations, tmp_path, "b", accept_loss=True) == [
        "every copy of rounds 5 to 6 is damaged",
        "every copy of round 9 is damaged",
    ]


@pytest.mark.parametrize("table", ["rounds", "notes"])
def test_no_station_starts_on_what_an_interrupted_try_has_given_up(cluster, tmp_path, monkeypatch, table):
    stations, _ = cluster("ab")
    lose(stations, tmp_path, "b")
    execute(tmp_path / "a", f"DELETE FROM {table} WHERE number = 3")

    def start():
        with closing(ReplicaNode(Store(tmp_path / "b"), "b", "ab", site="")) as node:
            node.step(0)

    interrupted(stations, tmp_path, monkeypatch)
    with pytest.raises(UserError, match="--accept-loss"):
        replace(stations, tmp_path, "b")
    with pytest.raises(UserError, match=r"replace-station.* did not finish"):
        start()
    assert replace(stations, tmp_path, "b", accept_loss=True)
    start()


def test_an_interrupted_try_is_neither_sound_nor_backed_up(cluster, tmp_path, monkeypatch):
    stations, _ = cluster("ab")
    lose(stations, tmp_path, "b")
    execute(tmp_path / "a", "DELETE FROM rounds WHERE number = 3")
    interrupted(stations, tmp_path, monkeypatch)
    [fault] = verify(tmp_path / "b").faults
    assert "did not finish: repeat that command" in fault
    with pytest.raises(UserError, match="did not finish"):
        backup(tmp_path / "b", tmp_path / "copy")
    assert replace(stations, tmp_path, "b", accept_loss=True)
    assert not verify(tmp_path / "b").faults
    assert backup(tmp_path / "b", tmp_path / "copy") == verify(tmp_path / "b").saved


def test_a_repeat_gives_up_no_revision(cluster, tmp_path, monkeypatch):
    history = History.begin(site := random_site(tmp_path / "site", "star", 8))
    edited = edit_site(site.folder, tmp_path / "edited", toml={"k = 3": "k = 2"})
    history = history.then(history.draft(site.files.replacing({"site.toml": edited / "site.toml"})))
    stations, _ = cluster("ab")
    for note in (note for revision in history.revisions for note in notes_of(revision)):
        saved = stations.submit("a", *note)
        assert stations.run_until(saved.done, 5) is not None
    stations.decide("a", structs.replace(exact(stations.duty("a").next_round), revision=1))
    stations.run(1)
    lose(stations, tmp_path, "b")
    execute(tmp_path / "a", "DELETE FROM notes WHERE id = 'revision-1'")
    interrupted(stations, tmp_path, monkeypatch)
    with pytest.raises(UserError, match="one of the site's revisions"):
        replace(stations, tmp_path, "b", accept_loss=True)


def test_no_revision_is_given_up_under_which_only_a_feeds_round_is_saved(cluster, tmp_path):
    history = History.begin(site := random_site(tmp_path / "site", "star", 8))
    edited = edit_site(site.folder, tmp_path / "edited", toml={"k = 3": "k = 2"})
    history = history.then(history.draft(site.files.replacing({"site.toml": edited / "site.toml"})))
    stations, _ = cluster("ab")
    for note in (note for revision in history.revisions for note in notes_of(revision)):
        assert stations.run_until(stations.submit("a", *note).done, 5) is not None
    stations.expect(fed := structs.replace(exact(0), revision=1, fed=True, in_turn=True, time_ms=1000))
    assert stations.run_until(stations.machines["a"].replica_node.receipts.offer(fed).done, 5) is not None
    lose(stations, tmp_path, "b")
    execute(tmp_path / "a", "DELETE FROM notes WHERE id = 'revision-1'")
    with pytest.raises(UserError, match="one of the site's revisions"):
        replace(stations, tmp_path, "b", accept_loss=True)


def test_a_backup_in_the_new_folder_supplies_what_the_survivor_cannot_read(cluster, tmp_path):
    stations, rounds = cluster("ab")
    backup(tmp_path / "a", tmp_path / "copy")
    stations.run(1, rounds)
    lose(stations, tmp_path, "b")
    execute(tmp_path / "a", "DELETE FROM rounds WHERE number = 5")
    (tmp_path / "copy").rename(tmp_path / "b")
    assert replace(stations, tmp_path, "b") == []
    assert goes_on(stations, rounds)
    assert StoreReader(tmp_path / "a").rounds(5, 1) == stations.rounds[5:6]


def test_a_station_that_cannot_copy_past_damage_says_so(cluster, tmp_path):
    stations, _ = cluster("ab")
    lose(stations, tmp_path, "b")
    execute(tmp_path / "a", "DELETE FROM rounds WHERE number = 5")
    stations.start("b")
    stations.run(3)
    assert "the log of a is damaged" in stations.status("b").reason


def test_a_placeholder_is_checked_like_any_record():
    tip = LogHead.origin(IDENTITY)
    record = placeholder(tip.next_round(b"body"), b"digest")
    assert tip.precedes(record) and tip.after([record]).round_digest == b"digest"
    flipped = (bytes((*record.body[:at], record.body[at] ^ 1, *record.body[at + 1 :])) for at in range(47))
    assert not any(type(record)(0, record.previous, b"digest", body).intact for body in flipped)
    assert not type(record)(0, record.previous, b"other", record.body).intact


@pytest.mark.parametrize("old", "bc")
def test_an_old_disk_with_rounds_whose_loss_was_accepted_is_refused_and_kept(cluster, tmp_path, old):
    stations, rounds = cluster("abc")
    stations.isolate("a")
    stations.run(4, rounds)
    held = stations.status("a").rounds
    assert len(stations.rounds) > held + 5
    lose(stations, tmp_path, "b", "c")
    del stations.rounds[held:]
    stations.cuts = set()
    stations.start("b")
    stations.run(5)
    assert replace(stations, tmp_path, "c", accept_loss=True)
    stations.start("c")
    assert stations.run_until(lambda: all(stations.status(name).serving for name in "abc"), 5) is not None

    stations.kill(old)
    shutil.rmtree(tmp_path / old)
    saved = verify((tmp_path / f"old-{old}").rename(tmp_path / old)).saved
    stations.start(old)
    with pytest.raises(UserError, match="replace-station"):
        stations.run(1)
    stations.kill(old)
    stations.isolate(old)
    stations.start(old)
    with pytest.raises(UserError, match="replace-station"):
        stations.step()
    stations.kill(old)
    assert verify(tmp_path / old).saved == saved

    shutil.rmtree(tmp_path / old)
    assert goes_on(stations, rounds) and all_sound(stations, rounds, tmp_path)


def test_a_station_that_was_only_paused_is_not_heard_beside_its_replacement(cluster, tmp_path):
    stations, rounds = cluster("abc")
    machine = stations.machines["a"]
    twin, machine.replica_node = machine.replica_node, None
    stations.run(3, rounds)
    machine.disk = RealDisk(tmp_path / "new" / "a")
    assert replace(stations, tmp_path / "new", "a") == []
    assert goes_on(stations, rounds)

    stations.kill("a", "c")
    stations.run(2)
    stations.machines["b"].replica_node.receive("a", twin._beat("b"))
    stations.step()
    assert "a runs on a disk that was replaced" in stations.status("b").reason
    twin.receive("b", stations.machines["b"].replica_node._beat("a"))
    with pytest.raises(UserError, match="replace-station"):
        twin.step(1e7)
    twin.close()


def test_a_station_that_was_only_paused_is_not_heard_beside_one_that_began_with_an_empty_folder():
    stations = Stations()
    rounds = Rounds(stations, 0.1)
    stations.run(3, rounds)
    twin, stations.machines["a"] = stations.machines["a"], Machine(FakeDisk())
    stations.lost.add("a")
    stations.start("a")
    stations.run(3)
    stations.isolate("b")
    stations.run(4, rounds)
    stations.twins = [twin, stations.machines["a"]]
    stations.machines["a"] = twin
    stations.cuts = set()
    stations.isolate("c")
    note = stations.submit("b", "id")
    stations.run(6)
    assert not note.done() and not stations.status("b").pair
    assert goes_on(stations, rounds)


def test_a_replacement_starts_whatever_its_site_folder_has_become(cluster, tmp_path):
    stations, _ = cluster("abc")
    lose(stations, tmp_path, "b", "c")
    stations.start("b")
    stations.run(5)
    beats = {name: stations.machines[name].replica_node._beat("c") for name in "ab"}
    assert prepare_replacement(tmp_path / "c", "c", beats, True)
    node = ReplicaNode(Store(tmp_path / "c"), "c", "abc", site="revised")
    node.step(0)
    assert node.status.identity == stations.identity
    node.close()
