"""Sensors' histories and old alarms leave memory for checked files, and no disk changes an answer."""

import os
import random
import shutil
from contextlib import closing
from itertools import product

import numpy as np
import pytest
from msgspec import msgpack

from harness.web.fake import FakeBackend, Log, decide_exactly, indexed, save_findings, served
from harness.web.helpers import answered, small_site
from oddspan.alarms import chronology, panel
from oddspan.alarms.findings import Started, as_notes
from oddspan.alarms.notes import Act, ActionStamp, Delivered, Pin, encode_note
from oddspan.history import episodes, histories, old_alarms, snapshot
from oddspan.history.episodes import TimeWindow
from oddspan.history.index import AlarmIndex
from oddspan.legacy.convert import LogConversion
from oddspan.log.decision import ranges
from oddspan.log.values import Value

SENSORS = 300


@pytest.fixture(autouse=True)
def small_segments(monkeypatch):
    monkeypatch.setattr(histories, "SEGMENT_ROWS", 500, raising=False)
    monkeypatch.setattr(chronology, "_MOST_RANGES", 2000)
    for name, value in ("FILE_EVENTS", 60), ("KEPT_ROUNDS", 30), ("_FILING_ROUNDS", 10):
        monkeypatch.setattr(old_alarms, name, value)
    monkeypatch.setattr(panel, "_ENDED_ROUNDS", 30)


def patchy(log, rounds, seed=0):
    """Sensors miss single readings, and long stretches of them a few rounds. No alarm rises."""
    rng = random.Random(seed)
    for _ in range(rounds):
        start = rng.randrange(SENSORS)
        gone = [(start, rng.randrange(start, SENSORS) + 1)] * (rng.random() < 0.1)
        heard = [each for each in range(SENSORS) if not any(a <= each < b for a, b in gone)]
        some = rng.sample(heard, min(len(heard), 12))
        values = [Value(each, 1, None) for each in sorted(some[9:11])]
        log.save(unreached=gone, no_reading=ranges(some[:9]), top=some[11:], values=values)


def filed(log, folder, path=None):
    index = AlarmIndex(path, lambda: log.history, LogConversion())
    index.histories.folder = folder
    index.read_through(FakeBackend(log), log.tip.rounds, log.tip.notes)
    return index


def answers(index):
    for sensor in range(0, SENSORS, 7):
        for before, limit in (10**9, 1000), (10**9, 1), (400, 3), (77, 20), (0, 5):
            yield index.runs_of(sensor, before, limit)
            yield index.rounds_with_values(sensor, before)


def test_histories_read_the_same_from_segments_as_from_memory_and_after_a_backup(tmp_path):
    log, station, backup = Log(small_site(tmp_path, SENSORS)), tmp_path / "a", tmp_path / "backup"
    for folder in station, backup:
        folder.mkdir()
    patchy(log, 700)
    with closing(filed(log, station / "derived.histories")) as index:
        index.save(station / snapshot.FILE)
    snapshot.copy(station, backup)
    patchy(log, 100, seed=1)
    with closing(filed(log, backup / "derived.histories", backup / snapshot.FILE)) as index:
        assert list(answers(index)) == list(answers(indexed(log)))
    assert len(list((backup / "derived.histories").iterdir())) > 15


def test_missed_readings_do_not_make_a_stations_index_grow(tmp_path):
    def size_after(rounds):
        patchy(cluster, rounds, seed=rounds)
        answered(f"{cluster.urls[0]}/api/sensor", name="S1")
        cluster.stop(0)
        cluster.start(0)
        return (cluster.options[0].folder / snapshot.FILE).stat().st_size

    with served(small_site(tmp_path, SENSORS), tmp_path) as cluster:
        cluster.options[0].folder.mkdir(exist_ok=True)
        assert size_after(300) + 4 * 4096 >= size_after(2000)


@pytest.mark.parametrize("harm", ["a bit", "swapped", "deleted", "unwritable"])
def test_no_harm_to_the_segments_changes_a_stations_answer(tmp_path, harm):
    def told(url):
        for name in range(0, SENSORS, 4):
            yield answered(f"{url}/api/sensor", name=f"S{name}", limit=1000)

    with served(small_site(tmp_path, SENSORS), tmp_path) as cluster:
        folder = cluster.options[0].folder / "derived.histories"
        folder.parent.mkdir(exist_ok=True)
        patchy(cluster, 200)
        truth = list(told(cluster.urls[0]))
        if harm == "a bit":
            data = bytearray((folder / "1").read_bytes())
            data[-1] ^= 1
            (folder / "1").write_bytes(data)
        elif harm == "swapped":
            shutil.copy(folder / "0", folder / "1")
        else:
            shutil.rmtree(folder)
        if harm == "unwritable":
            folder.touch()
        assert list(told(cluster.urls[0])) == truth


def test_alarms_that_are_closed_do_not_make_a_stations_index_grow(tmp_path):
    def size_after(alarms):
        for number in range(alarms):
            log.save(unreached=[(number % 40, number % 40 + 1)], times=11)
            log.save(times=11)
            if number % 20 == 19:
                rounds = range(log.tip.rounds - 20 * 22 + 9, log.tip.rounds, 22)
                names = tuple(f"unreached-{each}" for each in rounds)
                log.save_note(encode_note(Act(b"%d" % log.tip.rounds, names, "", "")))
        with closing(filed(log, tmp_path / "derived.histories")) as index:
            assert len(index.events(0, 10**6)) >= 3 * alarms
            index.save(tmp_path / snapshot.FILE)
        return (tmp_path / snapshot.FILE).stat().st_size

    log = Log(small_site(tmp_path))
    few, many = size_after(100), size_after(300)
    assert many - few < 600 * 50


def eventful(log, rng, count, is_busy=False):
    """Alarms come and go, one stands, and operators also act on those that closed long ago.

    If they are busy, they leave most that have returned, and keep shelving one that stands for a while.
    """

    def caught_up():
        while index.taken != (log.tip.rounds, log.tip.notes) or index.owes:
            index.advance(FakeBackend(log), log.tip.rounds, log.tip.notes)
            if index.owes and index.taken == (log.tip.rounds, log.tip.notes):
                log.save_note(*as_notes(index.owed()))
        return index

    index = save_findings(log)
    for _ in range(count):
        first, sensor = rng.randrange(1, 30), rng.randrange(30, 40)
        log.save(outliers=[0, sensor], unreached=[(first, min(first + rng.choice([1, 9]), 30))], times=10)
        log.save(outliers=[0], times=11)
        ended = tuple({each.event.alarm.id: None for each in caught_up().events(0, 10**6)})
        stamp = ActionStamp(0, 10**9 + 1000 * rng.randrange(50))
        for alarms, how in (
            (tuple(index.tracker.resettable()), {"reset": True}),
            (tuple(each.id for each in index.open_alarms() if each.state == "returned" and not is_busy), {}),
            ((rng.choice(ended),), rng.choice([{}, {"rounds": 5}, {"stamp": stamp}])),
        ):
            log.save_note(encode_note(Act(rng.randbytes(8), alarms, "", "", **how)))
        if is_busy:
            busy = rng.choice([(*ended[:1],), ended[3:4], ended[-1:]])
            for _ in range(8):
                log.save_note(encode_note(Act(rng.randbytes(8), busy, "", f"{rng.random()}", rounds=1)))
                log.save_note(encode_note(Pin(rng.randbytes(8), 3, rng.random() < 0.5, "", "")))
                log.save(outliers=[0], times=2)
        yield caught_up()


def past(index, seed):
    rng, (rounds, _, count, _) = random.Random(seed), index.progress.filed.mark
    names = [each.event.alarm.id for each in index.events(0, 10**6)] + ["outlier-3-4", "x"]
    for _ in range(150):
        first, since_ms = rng.randrange(rounds), 10**9 + 1000 * rng.randrange(50)
        window = TimeWindow([range(first, first + rng.choice([0, 5, 200]))], since_ms, since_ms + 9000)
        filters = {"before": rng.randrange(2 * count), "window": window, "sensor": rng.randrange(40)}
        filters |= {"alarm": (name := rng.choice(names)), "open_in": rng.randrange(rounds)}
        chosen = dict(rng.sample(sorted(filters.items()), rng.randrange(3)))
        yield index.events(rng.choice([0, rng.randrange(count)]), rng.choice([1, 7, 1000]), **chosen)
        yield index.first_event(first), index.alarm(name), index.has_alarm(name), index.episode(name)
        yield index.alarms_of(rng.randrange(40), rng.choice([1, 3, 50]))


@pytest.mark.parametrize("seed", range(int(os.environ.get("OLD_ALARM_SEEDS", 3))))
def test_old_alarms_read_the_same_from_their_files_as_from_memory(tmp_path, seed):
    log, folder, path = Log(small_site(tmp_path)), tmp_path / "derived.histories", tmp_path / snapshot.FILE
    for _ in eventful(log, rng := random.Random(seed), 50):
        if rng.random() < 0.3:
            with closing(filed(log, folder, path)) as index:
                index.save(path)
    assert len([*folder.glob("alarms-*")]) > 4
    assert [*past(indexed(log, path), seed)] == [*past(indexed(log), seed)]


def listings(index, log):
    for state, offset, limit in product([None, "returned", "new"], [0, 3, 25], [0, 1, 10, 1000]):
        yield index.listed(state, offset, limit), index.listed(state, 0, limit, f"unreached-{offset}")
    yield index.counts(), index.tally(lambda each: (each.state, each.origin.alarm.kind))
    yield index.listed(None, 0, 1000, resettable=False), index.pinnings(5, 1000)
    for act in (*log.notes_of(Act), *log.notes_of(Pin)):
        yield index.act(act.nonce), index.act_in(index.first_with(act.nonce) or 0)


@pytest.mark.parametrize("seed", range(int(os.environ.get("OLD_ALARM_SEEDS", 3))))
def test_returned_alarms_old_actions_and_spilled_events_read_the_same_from_files(tmp_path, monkeypatch, seed):
    log, folder, path = Log(small_site(tmp_path)), tmp_path / "derived.histories", tmp_path / snapshot.FILE
    monkeypatch.setattr(old_alarms, "_LEAST_SPILLED", 2)
    monkeypatch.setattr(old_alarms, "FILE_EVENTS", 20)
    for _ in eventful(log, rng := random.Random(seed), 40, is_busy=True):
        if rng.random() < 0.5:
            with closing(filed(log, folder, path)) as index:
                index.save(path)
    index, whole = indexed(log, path), indexed(log)
    assert all(map(index._old.files, ["returned", "first IS NULL", "first AND first_raised IS NULL"]))
    assert [*past(index, seed), *listings(index, log)] == [*past(whole, seed), *listings(whole, log)]


def test_an_alarm_that_returned_long_ago_is_acknowledged_once_for_a_key_of_any_age(tmp_path):
    log, folder, path = Log(small_site(tmp_path)), tmp_path / "derived.histories", tmp_path / snapshot.FILE

    def states():
        save_findings(log)
        with closing(filed(log, folder, path)) as index:
            index.save(path)
            return [index.alarm(f"unreached-{each}").state for each in (9, 31)], index.counts()["returned"]

    for _ in range(40):
        log.save(unreached=[(1, 2)], times=11)
        log.save(times=11)
    assert states() == (["returned", "returned"], 40)
    assert "unreached-9" not in save_findings(log).memory.panel.alarms
    log.save_note(encode_note(Act(b"key", ("unreached-9",), "", "")))
    for number in range(200):
        log.save_note(encode_note(Pin(b"%d" % number, 3, True, "", "")))
        log.save(times=2)
    assert states() == (["closed", "returned"], 39)
    log.save_note(encode_note(Act(b"key", ("unreached-31",), "", "")))
    log.save()
    with closing(filed(log, folder, path)) as index:
        assert index.alarm("unreached-31").state == "returned"


@pytest.mark.parametrize("harm", ["a bit", "swapped", "deleted", "unwritable"])
def test_no_harm_to_the_files_of_old_alarms_changes_a_stations_events(tmp_path, harm):
    with served(small_site(tmp_path), tmp_path) as cluster:
        folder = cluster.options[0].folder / "derived.histories"
        folder.parent.mkdir(exist_ok=True)
        cluster.stop(0)
        for _ in eventful(cluster, random.Random(0), 30):
            pass
        cluster.start(0)
        truth = answered(f"{cluster.urls[0]}/api/events", limit=1000)
        assert [each["number"] for each in truth] == [*range(1, len(truth) + 1)]
        cluster.stop(0)
        cluster.start(0)
        answered(f"{cluster.urls[0]}/api/alarms")
        data = (folder / "alarms-1").read_bytes()
        if harm == "a bit":
            (folder / "alarms-1").write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
        elif harm == "swapped":
            (folder / "alarms-0").write_bytes(data)
        else:
            shutil.rmtree(folder)
        if harm == "unwritable":
            folder.touch()
        assert answered(f"{cluster.urls[0]}/api/events", limit=1000) == truth


def deliveries(index, after):
    while found := index.next_changes(after):
        after = found[0]
        yield found, index.site_at(after).revision


def flood(log, rounds):
    """Ten outliers leap on in every third round, and each time rise again."""
    for _ in range(rounds):
        leaps = log.tip.rounds // 3
        readings = np.append(np.zeros(30), 10_000 * np.arange(1, 11) + 10**6 * leaps)
        log.save(decide_exactly(log.site, log.tip.rounds, readings))


def test_outliers_that_keep_moving_do_not_make_a_stations_index_grow(tmp_path, monkeypatch):
    def events_after(rounds):
        flood(log, rounds)
        with closing(filed(log, tmp_path / "derived.histories")) as index:
            return index.progress.filed.mark.events, index._value("SELECT count(*) FROM events")

    for name in "KEPT_ROUNDS", "_FILING_ROUNDS":
        monkeypatch.setattr(old_alarms, name, 10**6)
    monkeypatch.setattr(old_alarms, "_FILING_FILES", 2)
    log = Log(small_site(tmp_path))
    saved, held = events_after(600)
    assert saved > 1900 and held < 600


def test_a_webhook_that_is_added_after_a_flood_gets_the_events_that_have_left_memory(tmp_path, monkeypatch):
    monkeypatch.setattr(episodes, "FIRST_DELIVERY_ROUNDS", 200)
    log, folder, path = Log(small_site(tmp_path)), tmp_path / "derived.histories", tmp_path / snapshot.FILE
    flood(log, 300)
    save_findings(log)
    with closing(filed(log, folder, path)) as index:
        index.save(path)
    log.note_start()
    index, whole = filed(log, folder, path), indexed(log)
    assert index._old.files("lifted")
    assert [*deliveries(index, None)] == [*deliveries(whole, None)] != []


@pytest.mark.parametrize("delivered", [0, 100])
def test_what_the_webhook_has_yet_to_get_is_delivered_however_old_it_is(tmp_path, delivered):
    log = Log(small_site(tmp_path))
    for name in "ab":
        log.save_note(msgpack.encode(Started(name, 1_800_000_000_000_000, True)))
    *_, whole = eventful(log, random.Random(0), 40)
    after = [None, *(sequence for (sequence, _), _ in deliveries(whole, None))][delivered]
    if after:
        log.save_note(encode_note(Delivered(after)))
    index = filed(log, folder := tmp_path / "derived.histories")
    assert [*deliveries(index, after)] == [*deliveries(whole, after)] != []
    assert any(folder.glob("alarms-*")) == bool(delivered)


def index_bytes(log, folder):
    with closing(filed(log, folder / "derived.histories")) as index:
        index.save(folder / snapshot.FILE)
    return (folder / snapshot.FILE).stat().st_size


def test_cleared_alarms_that_nobody_acknowledges_do_not_make_a_stations_index_grow(tmp_path):
    def size_after(alarms):
        for number in range(alarms):
            log.save(unreached=[(number % 40, number % 40 + 1)], times=11)
            log.save(times=11)
        return index_bytes(log, tmp_path)

    log = Log(small_site(tmp_path))
    few, many = size_after(50), size_after(150)
    assert many - few < 300 * 50


def test_old_actions_do_not_make_a_stations_index_grow(tmp_path):
    def size_after(actions):
        for _ in range(actions):
            log.save_note(encode_note(Act(rng.randbytes(8), ("outlier-4-2",), "", "", rounds=1)))
            log.save(outliers=[4], times=2)
        return index_bytes(log, tmp_path)

    log, rng = Log(small_site(tmp_path)), random.Random(0)
    log.save(outliers=[4], times=3)
    few, many = size_after(100), size_after(1000)
    assert many - few < 1000 * 20
