"""Whatever happens to `derived.sqlite`, a station gives the true answer or 503, and then the true answer."""

import random
import resource
import shutil
import sqlite3
from contextlib import closing
from itertools import count
from pathlib import Path
from unittest.mock import ANY

import pytest

from harness.web.alarms import busy_log
from harness.web.fake import FakeBackend, Log, indexed, save_findings, served
from harness.web.helpers import answered, eventually, http, small_site
from harness.web.receiver import changes, handled, receiving
from oddspan.alarms.notes import Act, Delivered, encode_note
from oddspan.history import snapshot
from oddspan.history.index import AlarmIndex
from oddspan.history.snapshot import Untrusted
from oddspan.paging import indexer

PAGE_BYTES = 4096
PATHS = [
    "alarms?limit=1000",
    "events?limit=1000",
    *(f"sensor?name=S{sensor}&limit=1000" for sensor in range(40)),
]


def scribble(data, older, rng):
    for _ in range(10):
        at = rng.randrange(len(data) - 64)
        data[at : at + 64] = rng.randbytes(64)


def flip(data, older, rng):
    data[rng.randrange(rng.choice([100, PAGE_BYTES, len(data), len(data)]))] ^= 1 << rng.randrange(8)


def blank(data, older, rng):
    at = rng.randrange(len(data) // PAGE_BYTES) * PAGE_BYTES
    data[at : at + PAGE_BYTES] = bytes(PAGE_BYTES)


def lose_writes(data, older, rng):
    """Each page is sound by itself, as after a damaged write-ahead log."""
    for page in rng.sample(range(len(older) // PAGE_BYTES), rng.choice([1, 3, len(older) // PAGE_BYTES])):
        span = slice(page * PAGE_BYTES, (page + 1) * PAGE_BYTES)
        data[span] = older[span]


def cut(data, older, rng):
    del data[rng.randrange(len(data)) :]


def catch_up(path, log):
    save_findings(log).close()
    with closing(indexed(log, path)) as index:
        index.save(path)
    return path.read_bytes()


def answers(index):
    yield index.progress
    yield index.counts(), index.listed(None, 0, 1000), index.events(0, 10**6)
    for sensor in range(40):
        yield index.alarms_of(sensor, 50), index.runs_of(sensor, 10**6, 1000)
    place = index.progress.filed.delivered
    while delivery := index.next_changes(place):
        yield delivery
        place = delivery[0]
    yield None


@pytest.fixture(scope="module")
def made(tmp_path_factory):
    """A log, its file at two times, and the true answers."""
    folder = tmp_path_factory.mktemp("made")
    log, path = Log(small_site(folder)), folder / "derived.sqlite"
    busy_log(log, 1, 60)
    older = catch_up(path, log)
    log.save_note(encode_note(Delivered(30_000)))
    busy_log(log, 2, 60)
    sound = catch_up(path, log)
    with closing(AlarmIndex(path, lambda: log.history)) as index:
        return log, older, sound, list(answers(index)), path.with_suffix(".sha256")


def refuses(made, path, damaged, running):
    """Otherwise every answer was true. If `running`, the damage comes after the file has been opened."""
    log, _, sound, truth, digest = made
    shutil.copy(digest, path.parent)
    path.write_bytes(sound if running else damaged)
    try:
        with closing(AlarmIndex(path, lambda: log.history)) as index:
            path.write_bytes(damaged)
            index.read_through(FakeBackend(log), log.tip.rounds, log.tip.notes)
            for answer, true in zip(answers(index), truth, strict=True):
                assert answer == true
    except Untrusted:
        return True
    return False


@pytest.mark.parametrize("running", [False, True], ids=["stopped", "running"])
@pytest.mark.parametrize("harm", [scribble, flip, blank, lose_writes, cut])
def test_a_damaged_index_never_gives_another_answer_or_delivery(made, tmp_path, harm, running):
    (_, older, sound, *_), rng, refusals = made, random.Random(0), 0
    for _ in range(60):
        harm(data := bytearray(sound), older, rng)
        refusals += refuses(made, tmp_path / "derived.sqlite", data, running)
    assert refusals == 0 if running else refusals > 0


@pytest.mark.parametrize("sector_bytes", [512, PAGE_BYTES])
def test_every_zeroed_sector_is_noticed_at_the_start(made, tmp_path, sector_bytes):
    sound = made[2]
    assert not refuses(made, tmp_path / "derived.sqlite", sound, running=False)
    for at in range(0, len(sound), sector_bytes):
        damaged = sound[:at] + bytes(sector_bytes) + sound[at + sector_bytes :]
        assert damaged == sound or refuses(made, tmp_path / "derived.sqlite", damaged, running=False)


def test_a_snapshot_that_finds_no_room_leaves_the_files_as_they_were(tmp_path):
    log, path = Log(small_site(tmp_path)), tmp_path / "station/derived.sqlite"
    path.parent.mkdir()
    busy_log(log, 1, 60)
    older, files = catch_up(path, log), {each: each.read_bytes() for each in path.parent.iterdir()}
    busy_log(log, 2, 60)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (len(older), limits[1]))
    try:
        with pytest.raises(sqlite3.OperationalError):
            catch_up(path, log)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert {each: each.read_bytes() for each in path.parent.iterdir()} == files


def test_no_disk_holds_any_part_of_a_large_index():
    """A disk could return other bytes than it was given, which SQLite would not notice."""

    def nameless():
        links = (each.readlink() for each in Path("/proc/self/fd").iterdir() if each.exists())
        return {each for each in links if each.name.endswith("(deleted)")}

    before = nameless()
    with closing(snapshot.load(None)) as db:
        db.execute("CREATE TABLE events (body BLOB)")
        db.executemany("INSERT INTO events VALUES (?)", ((bytes(2000),) for _ in range(30_000)))
        db.execute("CREATE INDEX by_body ON events (body)")
        db.commit()
        assert nameless() <= before


@pytest.mark.parametrize("renames", [0, 1])
def test_a_snapshot_that_is_cut_short_costs_no_rebuild(tmp_path, monkeypatch, renames):
    log, path = Log(small_site(tmp_path)), tmp_path / "derived.sqlite"
    busy_log(log, 1, 60)
    catch_up(path, log)
    busy_log(log, 2, 60)
    replace, done = Path.replace, count()

    def failing(new, old):
        if next(done) == renames:
            raise OSError("the power is gone")
        return replace(new, old)

    monkeypatch.setattr(Path, "replace", failing)
    with pytest.raises(OSError, match="power"):
        catch_up(path, log)
    with closing(AlarmIndex(path, lambda: log.history)) as index:
        assert index.rounds >= 60


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(indexer, "RETRY_S", 0.01)
    with served(small_site(tmp_path), tmp_path, stations=2) as cluster:
        yield cluster


def told(url):
    def answer(path):
        response = http.get(f"{url}/api/{path}")
        assert response.status_code in (200, 503)
        return response.is_success and response.json()

    return [eventually(lambda: answer(path)) for path in PATHS]  # noqa: B023


def test_a_station_whose_file_was_scribbled_on_answers_as_the_other_does(cluster):
    busy_log(cluster, 3, 200)
    truth, path = told(cluster.urls[1]), cluster.options[0].folder / "derived.sqlite"
    truth[0]["notes"] = ANY  # The stations may still be saving notes of their own.
    for seed in range(8):
        cluster.stop(0)
        scribble(data := bytearray(path.read_bytes()), None, random.Random(seed))
        path.write_bytes(data)
        cluster.start(0)
        assert told(cluster.urls[0]) == truth
        eventually(lambda: len({answered(f"{url}/api/alarms")["notes"] for url in cluster.urls}) == 1)
    assert told(cluster.urls[0]) == truth


def test_a_leader_sends_every_delivery_whichever_sector_of_its_file_is_zeroed(tmp_path):
    with receiving() as hook, served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        path, url = cluster.options[0].folder / "derived.sqlite", f"{cluster.urls[0]}/api/events"
        busy_log(cluster, 5, 20)
        cluster.save(times=30)
        latched = [each["alarm"] for each in answered(url, limit=1000) if each["change"] == "hidden"]
        http.post(f"{cluster.urls[0]}/api/alarms/reset", json={"alarms": latched}).raise_for_status()
        for sector in count():
            events = answered(url, limit=1000)
            eventually(lambda: len(changes(handled(hook.accepted))) == len(events))  # noqa: B023
            cluster.stop(0)
            if sector * PAGE_BYTES >= path.stat().st_size:
                break
            with path.open("r+b") as file:
                file.seek(sector * PAGE_BYTES)
                file.write(bytes(PAGE_BYTES))
            cluster.save(outliers=[sector], times=3)
            cluster.start(0)
    assert [each["alarm"] for each in events if each["change"] == "raised"][-sector:] == [
        f"outlier-{sensor}-{52 + 3 * sensor}" for sensor in range(sector)
    ]


def test_rows_that_vanish_under_a_running_station_change_no_answer_then_or_after_a_start(cluster):
    busy_log(cluster, 4, 100)
    truth = told(cluster.urls[0])
    cluster.stop(0)
    cluster.start(0)
    answered(f"{cluster.urls[0]}/api/alarms")
    with closing(sqlite3.connect(cluster.options[0].folder / "derived.sqlite")) as db, db:
        assert db.execute("DELETE FROM alarms WHERE raised > 50").rowcount
    assert told(cluster.urls[0]) == truth
    cluster.stop(0)
    cluster.start(0)
    assert told(cluster.urls[0]) == truth


def spoil_at_the_next_snapshot(monkeypatch):
    """The private database loses an index's rows, as if a page of its file had gone back to an old state."""
    save, spoilt = snapshot.save, []

    def spoiling(db, path):
        if not spoilt:
            spoilt.append(path)
            db.executescript(
                "CREATE INDEX empty ON events (alarm) WHERE 0; PRAGMA writable_schema = ON;"
                "CREATE TEMP TABLE roots AS SELECT name, rootpage FROM sqlite_schema"
                " WHERE name IN ('empty', 'by_alarm');"
                "UPDATE sqlite_schema SET rootpage = (SELECT sum(rootpage) FROM roots) - rootpage"
                " WHERE name IN ('empty', 'by_alarm'); PRAGMA writable_schema = RESET"
            )
        save(db, path)

    monkeypatch.setattr(snapshot, "save", spoiling)
    return spoilt


@pytest.mark.parametrize("stopping", [False, True], ids=["hourly", "at a stop"])
def test_a_damaged_private_database_never_becomes_a_snapshot(cluster, monkeypatch, caplog, stopping):
    cluster.stop(1)
    monkeypatch.setattr(indexer, "SNAPSHOT_S", 3600 * stopping)
    cluster.stop(0)
    busy_log(cluster, 4, 100)
    cluster.start(0)
    told(cluster.urls[0])
    spoilt = spoil_at_the_next_snapshot(monkeypatch)
    cluster.save()
    if stopping:
        told(cluster.urls[0])
        cluster.stop(0)
        cluster.start(0)
    else:
        eventually(lambda: "working out the alarms again" in caplog.text)
    cluster.start(1)
    assert told(cluster.urls[0]) == told(cluster.urls[1])
    cluster.stop(0)
    (path,) = spoilt
    with closing(sqlite3.connect(path)) as db:
        assert db.execute("PRAGMA integrity_check").fetchall() == [("ok",)]


@pytest.mark.parametrize("copy", ["older", "without the notes"])
def test_a_sound_copy_from_another_time_or_log_leads_to_the_true_answers(cluster, tmp_path, copy):
    other = Log(cluster.site)
    for log in (cluster, other):
        log.save(outliers=[4], times=3)
    cluster.save_note(encode_note(Act(b"n", ("outlier-4-2",), "day shift", "", 12)))
    catch_up(tmp_path / "older.sqlite", cluster)
    for log in (cluster, other):
        log.save(outliers=[4], times=30)
    catch_up(tmp_path / "without the notes.sqlite", other)
    truth = told(cluster.urls[0])
    cluster.stop(0)
    for suffix in ".sqlite", ".sha256":
        shutil.copy(tmp_path / f"{copy}{suffix}", cluster.options[0].folder / f"derived{suffix}")
    cluster.start(0)
    assert told(cluster.urls[0]) == truth
    assert truth[0]["counts"] == {"new": 1, "standing": 0, "shelved": 0, "returned": 0}
