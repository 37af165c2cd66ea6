"""Whatever happens to `derived.sqlite`, a station gives the true answer or 503, and then the true answer."""

import random
import shutil
import sqlite3
from contextlib import closing

import pytest

from oddspan.station.alarms_notes import Act, Delivered, encode_note
from oddspan.web import keeper
from oddspan.web.ledger import Ledger
from tests.web.fake import Log, served
from tests.web.helpers import eventually, http, small_site
from tests.web.test_alarms import busy_log

PAGE_BYTES = 4096
PATHS = ["alarms?limit=1000", *(f"sensor?name=S{sensor}&limit=1000" for sensor in range(40))]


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
    with closing(Ledger(path, log.site)) as ledger:
        ledger.take(log.entries[ledger.rounds :], log.notes[ledger.progress.notes :], log.tip.rounds)
    return path.read_bytes()


def answers(ledger):
    yield ledger.progress
    yield ledger.counts(), ledger.listed(None, 0, 1000)
    for sensor in range(40):
        yield ledger.alarms_of(sensor, 50), ledger.runs_of(sensor, 10**6, 1000)
    place = ledger.progress.delivered
    while delivery := ledger.next_changes(place):
        yield delivery
        place = delivery[0]
    yield None


@pytest.mark.parametrize("harm", [scribble, flip, blank, lose_writes, cut])
def test_a_damaged_ledger_never_gives_another_answer_or_delivery(tmp_path, harm):
    log, path, rng = Log(small_site(tmp_path)), tmp_path / "derived.sqlite", random.Random(0)
    busy_log(log, 1, 60)
    older = catch_up(path, log)
    log.save_note(encode_note(Delivered(30)))
    busy_log(log, 2, 60)
    sound = catch_up(path, log)
    with closing(Ledger(path, log.site)) as ledger:
        truth = list(answers(ledger))
    refusals = 0
    for _ in range(60):
        harm(data := bytearray(sound), older, rng)
        Ledger.delete(path)
        path.write_bytes(data)
        try:
            catch_up(path, log)
            with closing(Ledger(path, log.site)) as ledger:
                for answer, true in zip(answers(ledger), truth, strict=True):
                    assert answer == true
        except keeper._DAMAGE:
            refusals += 1
    assert refusals


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(keeper, "RETRY_S", 0.01)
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
    for seed in range(8):
        cluster.stop(0)
        scribble(data := bytearray(path.read_bytes()), None, random.Random(seed))
        path.write_bytes(data)
        cluster.start(0)
        assert told(cluster.urls[0]) == truth
    assert told(cluster.urls[0]) == truth


def test_rows_that_vanish_under_a_running_station_are_worked_out_again(cluster):
    busy_log(cluster, 4, 100)
    truth = told(cluster.urls[0])
    with closing(sqlite3.connect(cluster.options[0].folder / "derived.sqlite")) as db, db:
        assert db.execute("DELETE FROM rows WHERE key LIKE 'latest %'").rowcount
    assert http.get(f"{cluster.urls[0]}/api/alarms").status_code == 503
    assert told(cluster.urls[0]) == truth


@pytest.mark.parametrize("copy", ["older", "without the notes"])
def test_a_sound_copy_from_another_time_or_log_leads_to_the_true_answers(cluster, tmp_path, copy):
    other = Log(cluster.site)
    for log in (cluster, other):
        log.save(outliers=[4], times=3)
    cluster.save_note(encode_note(Act(b"n", ("outlier-4-2",), "day shift", "", 12)))
    catch_up(tmp_path / "older", cluster)
    for log in (cluster, other):
        log.save(outliers=[4], times=30)
    catch_up(tmp_path / "without the notes", other)
    truth = told(cluster.urls[0])
    cluster.stop(0)
    shutil.copy(tmp_path / copy, cluster.options[0].folder / "derived.sqlite")
    cluster.start(0)
    assert told(cluster.urls[0]) == truth
    assert truth[0]["counts"] == {"new": 1, "standing": 0, "shelved": 0, "returned": 0}
