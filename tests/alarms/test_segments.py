"""Sensors' histories leave memory for checked files, and no disk changes an answer."""

import random
import shutil
from contextlib import closing

import pytest

from harness.known import known_issue, symptom
from harness.web.fake import FakeBackend, Log, indexed, served
from harness.web.helpers import answered, small_site
from oddspan.alarms import chronology
from oddspan.history import histories, snapshot
from oddspan.history.index import AlarmIndex
from oddspan.legacy.convert import LogConversion
from oddspan.log.decision import ranges
from oddspan.log.values import Value

SENSORS = 300


@pytest.fixture(autouse=True)
def small_segments(monkeypatch):
    monkeypatch.setattr(histories, "SEGMENT_ROWS", 500, raising=False)
    monkeypatch.setattr(chronology, "_MOST_RANGES", 2000)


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


@known_issue("the index keeps every event and every closed alarm in memory")
def test_alarms_that_have_ended_do_not_make_a_stations_index_grow(tmp_path):
    def size_after(alarms):
        for number in range(alarms):
            log.save(unreached=[(number % 40, number % 40 + 1)], times=11)
            log.save(times=11)
        with closing(filed(log, tmp_path / "derived.histories")) as index:
            assert len(index.events(0, 10**6)) >= 2 * alarms
            index.save(tmp_path / snapshot.FILE)
        return (tmp_path / snapshot.FILE).stat().st_size

    log = Log(small_site(tmp_path))
    few, many = size_after(100), size_after(300)
    assert many - few < 600 * 1000
    with symptom():
        assert many - few < 600 * 50
