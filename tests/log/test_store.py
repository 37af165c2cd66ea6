"""The real SQLite store: alone, damaged, full, and under running stations."""

import random
import shutil
import subprocess
import sys
from contextlib import closing

import msgspec
import pytest

from harness.log.stores import IDENTITY, all_sound, execute, fill, no_file_may_grow, real_stations
from harness.log.workload import queued
from oddspan.errors import UserError
from oddspan.log import tools
from oddspan.log.database import FILE, DamagedRecordError, StoreError
from oddspan.log.reader import StoreReader
from oddspan.log.record import LogHead, digest_of
from oddspan.log.replica import State
from oddspan.log.store import Store, Write, initialise


@pytest.fixture
def running(tmp_path):
    stations, rounds = real_stations(tmp_path)
    yield stations, rounds
    stations.kill(*"abc")


def test_sqlite_s_own_statistics_are_no_damage(running, tmp_path):
    stations, rounds = running
    stations.kill(*"abc")
    for name in "abc":
        execute(tmp_path / name, "ANALYZE")
    stations.heal()
    assert all_sound(stations, rounds, tmp_path)
    assert not list(tmp_path.glob("*/damaged-*"))


@pytest.mark.parametrize(
    "statement",
    ["CREATE TABLE mine (x)", "CREATE INDEX mine ON rounds (digest)", "ALTER TABLE rounds ADD COLUMN mine"],
)
def test_a_station_stops_on_tables_that_it_does_not_know_and_moves_nothing(running, tmp_path, statement):
    stations, _ = running
    stations.kill("a")
    execute(tmp_path / "a", statement)
    stations.start("a")
    with pytest.raises(UserError, match="does not know"):
        stations.run(1)
    assert not list(tmp_path.glob("*/damaged-*"))
    assert execute(tmp_path / "a", "SELECT count(*) FROM rounds")[0][0] > 20


def test_what_is_written_is_read_back_in_pages(tmp_path):
    entries = [record for record in fill(tmp_path, 30) if record.body != b"note"]
    reader = StoreReader(tmp_path)
    assert reader.rounds(0, 1000) == entries
    assert reader.rounds(28, 5) == entries[28:]
    assert (
        reader.rounds(30, 5)
        == reader.rounds(3, 0)
        == reader.rounds(2**70, 1)
        == reader.rounds(-(2**70), 1)
        == []
    )
    assert [(note.id, note.rounds_before) for note in reader.notes(1, 9)] == [("id10", 11), ("id20", 21)]
    assert reader.has_note("id10") and not reader.has_note("id11")


def test_every_commit_is_fully_synced(tmp_path):
    with closing(Store(tmp_path)) as store:
        store.open()
        assert store._db.execute("PRAGMA synchronous").fetchone() == (2,)
        assert store._db.execute("PRAGMA journal_mode").fetchone() == ("wal",)


def test_a_saved_round_is_never_written_again(tmp_path):
    first = fill(tmp_path, 1)[0]
    other = LogHead.origin(IDENTITY).next_round(b"other")
    with closing(Store(tmp_path)) as store:
        _, state = store.open()
        store.write(Write(IDENTITY, state, mended=[other]))
        with pytest.raises(StoreError):
            store.write(Write(IDENTITY, State(3, LogHead.origin(IDENTITY).after([other])), [other]))
        assert store.rounds(0, 1) == [first]


def test_a_write_may_be_repeated(tmp_path):
    initialise(tmp_path, IDENTITY)
    entry = LogHead.origin(IDENTITY).next_round(b"x")
    with closing(Store(tmp_path)) as store:
        store.open()
        for _ in range(2):
            store.write(Write(IDENTITY, State(3, LogHead.origin(IDENTITY).after([entry])), [entry]))
        assert store.rounds(0, 9) == [entry]


def test_a_typical_round_takes_under_2_kb(tmp_path):
    fill(tmp_path, 2000)
    assert sum(path.stat().st_size for path in tmp_path.iterdir()) < 2000 * 2000


def test_pending_verdicts_go_once_settled_and_a_damaged_one_is_skipped(tmp_path):
    fill(tmp_path, 2)
    drafts = [queued(number, b"x") for number in range(6)]
    with closing(Store(tmp_path)) as store:
        store.write(Write(*store.open(), drafts=drafts, settled=[0, 1]))
        execute(tmp_path, "UPDATE pending SET value = x'00' WHERE number IN (3, 5)")
        assert store.drafts() == [drafts[2], drafts[4]]


def test_a_log_is_made_only_once(tmp_path):
    initialise(tmp_path, IDENTITY)
    with pytest.raises(UserError, match="already holds a log"):
        initialise(tmp_path, IDENTITY)


def test_a_store_of_another_format_is_refused_and_left_alone(tmp_path):
    fill(tmp_path, 1)
    value = msgspec.msgpack.encode(2)
    execute(
        tmp_path,
        "UPDATE meta SET value = ?, digest = ? WHERE key = 'version'",
        value,
        digest_of("version", value),
    )
    with closing(Store(tmp_path)) as store, pytest.raises(UserError, match="format 2"):
        store.open()


def test_the_stored_format_does_not_change_unnoticed():
    tip = LogHead.origin(IDENTITY)
    entry = tip.next_round(b"body")
    state = State(3, tip.after([entry, tip.after([entry]).next_note("id", b"note")]))
    assert digest_of(msgspec.msgpack.encode((IDENTITY, state))).hex()[:16] == "693f238b32b097ee"


@pytest.mark.parametrize(
    "damage",
    [
        "UPDATE rounds SET body = x'00'",
        "UPDATE rounds SET digest = NULL",
        "UPDATE rounds SET previous = 'text'",
        "DELETE FROM rounds",
    ],
)
def test_a_damaged_round_is_not_served_and_verify_names_it(tmp_path, damage):
    fill(tmp_path, 20)
    execute(tmp_path, f"{damage} WHERE number IN (7, 19)")
    complaints = []
    reader = StoreReader(tmp_path, complaints.append)
    with pytest.raises(DamagedRecordError):
        reader.rounds(0, 20)
    assert complaints == [("round", 0, 8)]
    assert len(reader.rounds(8, 11)) == 11
    assert tools.verify(tmp_path).faults == [f"round {n} is damaged or missing" for n in (7, 19)]


def test_whatever_bytes_of_the_file_change_only_true_links_are_read(tmp_path):
    records = fill(tmp_path / "sound", 40, 600)
    sound, rng, refused = (tmp_path / "sound" / FILE).read_bytes(), random.Random(0), 0
    for trial in range(400):
        data, folder = bytearray(sound), tmp_path / str(trial)
        for _ in range(8):
            # Pages keep their structure at the front and their rows at the back.
            page = rng.randrange(0, len(data), 16384)
            data[page + rng.choice((rng.randrange(120), 16383 - rng.randrange(900)))] ^= 1 << rng.randrange(8)
        folder.mkdir()
        (folder / FILE).write_bytes(data)
        try:
            with closing(Store(folder)) as store:
                assert store.open()[0] == IDENTITY
                assert set(store.rounds(0, 99) + store.notes(0, 99)) == set(records)
        except StoreError:
            refused += 1
            assert tools.verify(folder).faults
        shutil.rmtree(folder)
    assert refused > 100


def test_a_killed_writer_leaves_a_sound_store_with_all_that_it_confirmed(tmp_path):
    fill(tmp_path, 1)
    writer = """
import pathlib, sys
from oddspan.log.replica import State
from oddspan.log.store import Store, Write
store = Store(pathlib.Path(sys.argv[1]))
identity, state = store.open()
while True:
    entry = state.saved.next_round(bytes(5000))
    state = State(3, state.saved.after([entry]))
    store.write(Write(identity, state, [entry]))
    print(state.saved.rounds, flush=True)
"""
    with subprocess.Popen([sys.executable, "-c", writer, tmp_path], stdout=subprocess.PIPE) as process:
        confirmed = [int(process.stdout.readline()) for _ in range(50)]
        process.kill()
    findings = tools.verify(tmp_path)
    assert not findings.faults and findings.saved.rounds >= confirmed[-1]


def test_damaged_rows_are_repaired_in_place_and_kept(running, tmp_path):
    stations, rounds = running
    execute(tmp_path / "a", "UPDATE rounds SET body = x'00' WHERE number = 3")
    execute(tmp_path / "b", "DELETE FROM rounds WHERE number BETWEEN 2 AND 15")
    with pytest.raises(StoreError):
        stations.machines["a"].replica_node.reader.rounds(3, 1)
    stations.run(3, rounds)
    assert all_sound(stations, rounds, tmp_path)
    assert execute(tmp_path / "a", "SELECT number, body FROM damaged WHERE chain != 'meta'") == [(3, b"\0")]
    assert not list(tmp_path.glob("*/damaged-*"))


@pytest.mark.parametrize(
    "spoil",
    [
        lambda data: random.Random(0).randbytes(len(data)),
        lambda data: data[: len(data) // 2],
        lambda data: data[:16384] + bytes(len(data) - 16384),
        lambda data: data[:18] + b"\x7f" + data[19:],
    ],
    ids=["noise", "cut short", "zeroed", "header says read-only"],
)
def test_a_corrupt_store_is_set_aside_and_the_station_recovers(running, tmp_path, spoil):
    stations, rounds = running
    stations.kill("a")
    spoilt = spoil((tmp_path / "a" / FILE).read_bytes())
    (tmp_path / "a" / FILE).write_bytes(spoilt)
    stations.start("a")
    assert all_sound(stations, rounds, tmp_path)
    assert (tmp_path / "a" / "damaged-1" / FILE).read_bytes() == spoilt


def test_a_file_that_breaks_while_running_is_replaced_only_once_the_others_are_there(running, tmp_path):
    stations, rounds = running
    stations.kill("c")
    stations.run(2, rounds)
    execute(tmp_path / "b", "DROP TABLE notes")
    saved = len(stations.rounds)
    stations.run(4, rounds)
    assert len(stations.rounds) > saved + 30 and not (tmp_path / "b" / "damaged-1").exists()
    stations.start("c")
    stations.run(3, rounds)
    assert all_sound(stations, rounds, tmp_path)
    assert (tmp_path / "b" / "damaged-1" / FILE).exists()


def test_a_folder_emptied_under_a_running_station_is_filled_again(running, tmp_path):
    stations, rounds = running
    shutil.rmtree(tmp_path / "a")
    stations.run(3, rounds)
    assert all_sound(stations, rounds, tmp_path)


@pytest.mark.parametrize("ending", ["closed", "killed"])
def test_a_store_that_cannot_be_opened_for_lack_of_room_still_tells_its_state(tmp_path, ending):
    fill(tmp_path / "closed", 5)
    with closing(Store(tmp_path / "closed")) as store:
        state = State(9, store.open()[1].saved)
        store.write(Write(IDENTITY, state))
        shutil.copytree(tmp_path / "closed", tmp_path / "killed")
    with closing(Store(tmp_path / ending)) as store:
        with no_file_may_grow():
            with pytest.raises(StoreError):
                store.open()
            peeked = store.peek()
        assert peeked == store.open() == (IDENTITY, state)


@pytest.fixture
def said(caplog):
    caplog.set_level("INFO", "oddspan")
    return lambda: [record.getMessage() for record in caplog.records]


@pytest.mark.parametrize("restarted", [False, True])
def test_each_time_that_the_disk_is_full_is_logged_once_and_so_is_its_end(running, tmp_path, said, restarted):
    stations, rounds = running
    for _ in range(2):
        with no_file_may_grow():
            if restarted:
                stations.kill("a")
                stations.start("a")
            stations.run(5, rounds)
        stations.run(5, rounds)
    path = tmp_path / "a" / FILE
    began, ended, *again = (line for line in said() if str(path) in line)
    assert began.startswith(f"cannot write {path}: disk I/O error")
    assert (ended, again) == (f"{path} can be written again", [began, ended])


def test_damage_that_must_wait_for_its_repair_is_logged_once_and_so_is_its_end(running, tmp_path, said):
    stations, rounds = running
    stations.isolate("c")
    execute(tmp_path / "c", "UPDATE rounds SET body = x'00' WHERE number BETWEEN 2 AND 15")
    stations.run(10, rounds)
    path = tmp_path / "c" / FILE
    began = f"{path}: round 2 is damaged or missing; asking the other stations for a sound copy"
    assert said() == [began]
    stations.heal()
    stations.run(5, rounds)
    assert all_sound(stations, rounds, tmp_path)
    assert said() == [began, f"{path} has no known damage any more"]


def test_a_round_that_cannot_be_read_is_logged_once_and_so_is_its_end(running, tmp_path, said, monkeypatch):
    stations, rounds = running
    records, path, bad = Store.records, tmp_path / "c" / FILE, {5}

    def past_a_bad_sector(store, *arguments):
        for record in records(store, *arguments):
            if store.path == path and record.number in bad:
                raise StoreError("disk I/O error")
            yield record

    monkeypatch.setattr(Store, "records", past_a_bad_sector)
    stations.run(15, rounds)
    assert said() == [f"cannot read {path}: disk I/O error; trying again"]
    bad.clear()
    stations.run(2, rounds)
    assert said()[1:] == [f"{path} can be read again"]


def test_stations_whose_writes_fail_save_nothing_and_go_on_afterwards(running, tmp_path):
    stations, rounds = running
    with no_file_may_grow():
        saved = len(stations.rounds)
        stations.kill("c")
        stations.start("c")
        stations.run(3, rounds)
        statuses = [stations.status(name) for name in "abc"]
    assert len(stations.rounds) == saved
    assert not any(status.saving for status in statuses)
    assert "cannot write" in statuses[0].reason
    assert all_sound(stations, rounds, tmp_path)
    assert not list(tmp_path.glob("*/damaged-*"))
