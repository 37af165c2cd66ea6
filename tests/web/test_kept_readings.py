"""A station that restarts serves each late verdict with the same round, without reading them all again."""

import random
from functools import partial
from types import SimpleNamespace

import pytest
from msgspec import structs

from harness.web.fake import FakeBackend, Log, decide
from harness.web.helpers import small_site
from oddspan.api import kept_readings
from oddspan.api.kept_readings import KeptReadings
from oddspan.api.readings import SavedReadings
from oddspan.api.times import Times
from oddspan.api.trends import saved_entries

FIRST_MS = 1_800_000_000_000


@pytest.fixture(autouse=True)
def often(monkeypatch):
    monkeypatch.setattr(kept_readings, "KEPT_EVERY", 5)


def dated(log, number, time_ms, fed=False):
    return structs.replace(decide(log.site, number), time_ms=time_ms, fed=fed, in_turn=fed)


def grow(log, steps, seed):
    """Rounds, and verdicts of either side that are dated before and after the last of them."""
    dice = random.Random(seed)
    for _ in range(steps):
        if dice.random() < 0.4:
            log.save(
                dated(log, len(log.entries), FIRST_MS + 30_000 * len(log.entries) + dice.randrange(9000))
            )
        else:
            time_ms = FIRST_MS + 10_000 * (3 * len(log.entries) + dice.randint(-12, 12))
            log.save_late(dated(log, 1000 + len(log.notes), time_ms, dice.random() < 0.6))
    return log


def started(path, log):
    """What is served with each round, and how many notes were read for that."""
    backend, read = FakeBackend(log), []
    entries, times = partial(saved_entries, backend), Times(backend, lambda: len(log.entries))

    def notes(first, limit):
        read.extend(found := backend.notes(first, limit))
        return found

    source = SimpleNamespace(notes=notes, notes_named=backend.notes_named)
    readings = SavedReadings(source, times, lambda rounds: times.ms_of(entries(rounds)))
    kept = KeptReadings(path, readings, entries)
    while kept.advance(len(log.entries), len(log.late) + len(log.fed)):
        pass
    return readings.late_in(range(len(log.entries) + 1)).tolist(), len(read)


@pytest.mark.parametrize("seed", range(8))
def test_a_restart_reads_only_the_later_verdicts_and_serves_all_as_a_fresh_station_does(tmp_path, seed):
    log = grow(Log(small_site(tmp_path)), 100, seed)
    started(tmp_path / "kept", log)
    assert started(tmp_path / "kept", log)[1] == 1
    grow(log, 20, -seed)
    (served, read), (expected, all_read) = (started(tmp_path / name, log) for name in ("kept", "fresh"))
    assert served == expected and read < all_read / 2


@pytest.mark.parametrize("change", ["rounds", "notes", "shorter"])
def test_a_file_of_a_log_that_has_gone_on_otherwise_is_passed_over(tmp_path, change):
    site = small_site(tmp_path)
    logs = [grow(Log(site), 40, 0) for _ in range(2)]
    for index, log in enumerate(logs):
        time_ms = FIRST_MS + 30_000 * (len(log.entries) + 1)
        log.save_late(dated(log, 5000, time_ms - 99_000 * index * (change == "notes")))
        for step in range(0 if index and change == "shorter" else 3):
            log.save(
                dated(log, len(log.entries), time_ms + 30_000 * (step - 1 + index * (change == "rounds")))
            )
    before, _ = started(tmp_path / "kept", logs[0])
    assert before != started(tmp_path / "kept", logs[1])[0] == started(tmp_path / "fresh", logs[1])[0]


def test_damage_anywhere_in_the_file_moves_no_verdict(tmp_path):
    log, path = grow(Log(small_site(tmp_path)), 20, 0), tmp_path / "kept"
    expected, _ = started(path, log)
    sound = path.read_bytes()
    for at in range(0, len(sound), 7):
        for damaged in sound[:at], sound[:at] + bytes([sound[at] ^ 0x91]) + sound[at + 1 :]:
            path.write_bytes(damaged)
            assert started(path, log)[0] == expected
