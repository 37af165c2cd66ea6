"""Whenever the index is stuck, behind or missing, new damage pages all the same, and so does the trouble."""

import asyncio
import random
import threading
from contextlib import closing
from functools import partial
from itertools import count
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import msgpack

from harness.known import known_issue, symptom
from harness.side_trials import two_sided, verdict
from harness.web import pagers
from harness.web.alarms import history_to_lend, withheld
from harness.web.fake import FakeBackend, Log, decide, indexed, served
from harness.web.helpers import answered, eventually, small_site
from oddspan.alarms.findings import Paged
from oddspan.alarms.notes import Act
from oddspan.alarms.rules import Tracker
from oddspan.history.index import AlarmIndex
from oddspan.log.database import StoreError
from oddspan.paging import fallback as falling_back
from oddspan.paging import forecast, indexer
from oddspan.paging.fallback import FallbackAlarms, LogLength

pager, impatient = pagers.pager, pagers.impatient
SOUND = np.full(9, 600.0)
OVERLOAD = [1600, *SOUND[1:]]


def fallback_of(backend, told):
    return FallbackAlarms(backend, told, has_webhook=True)


def told(fallback, backend, with_pending=False, is_stuck=False):
    while asyncio.run(fallback.advance(backend.status(), with_pending, is_stuck)):
        pass
    return [each.change for each in fallback.raised]


def plant(monkeypatch, is_poison, after=False):
    """The rules fail on such verdicts, before they have changed anything or `after` they have."""

    def take(tracker, decision, *more):
        step = sound(tracker, decision, *more) if after or not is_poison(decision) else None
        if is_poison(decision):
            raise IndexError("planted")
        return step

    sound = Tracker.take
    monkeypatch.setattr(Tracker, "take", take)


@pytest.fixture
def slow_rules(monkeypatch):
    """Each verdict takes a whole slice. Gives the ticks of those that are judged."""

    def take(tracker, decision, *more):
        clock.append(decision.tick)
        return sound(tracker, decision, *more)

    clock, sound = [], Tracker.take
    monkeypatch.setattr(Tracker, "take", take)
    monkeypatch.setattr("oddspan.paging.fallback.time", type("", (), {"monotonic": partial(len, clock)}))
    monkeypatch.setattr(forecast, "SLICE_S", 1)
    return clock


def test_a_station_whose_alarms_are_behind_pages_verdicts_under_a_borrowed_revision(tmp_path):
    log = Log(site := small_site(tmp_path))
    backend = FakeBackend(log)
    backend.lent[b"seal"] = history_to_lend(log, tmp_path)
    log.pending += [decide(site, number, [2]) for number in range(3)]
    log.pending += [withheld(site, number, [4]) for number in range(3, 7)]
    changes = told(fallback_of(backend, LogLength(0, 0)), backend, with_pending=True)
    assert [each.alarm for each in changes] == ["outlier-2-2", "outlier-4-5"]


def test_a_station_whose_alarms_are_behind_pages_a_saved_fed_round_while_the_mesh_is_down(tmp_path):
    log = Log(site := two_sided(tmp_path))
    fallback = fallback_of(backend := FakeBackend(log), LogLength(1, 0))
    log.save(verdict(site, False, 0, [600] * 9))
    for tick in range(3):
        assert not told(fallback, backend)
        log.save_late(verdict(site, True, tick, [400, *[600] * 8]))
    assert [(each.reading.sensor, each.fed) for each in told(fallback, backend)] == [("S1", True)]


def test_of_an_outlier_that_keeps_moving_it_keeps_the_first_rise_and_the_last(tmp_path):
    log = Log(site := two_sided(tmp_path))
    fallback, pages = fallback_of(backend := FakeBackend(log), LogLength(0, 0)), set()
    for tick in range(30):
        log.save(verdict(site, False, tick, [-(3 ** (tick // 3)) * 1000, *SOUND[1:]]))
        pages |= {each.reading.value for each in told(fallback, backend)}
    assert len(pages) == 10
    assert [each.reading.value for each in told(fallback, backend)] == [max(pages), min(pages)]


@pytest.mark.parametrize("saved", [0, 5], ids=["it cannot be opened", "it fails later"])
def test_pending_verdicts_page_though_the_store_cannot_be_read(tmp_path, saved):
    def unreadable(*_):
        raise StoreError("unable to open database file")

    log = Log(site := small_site(tmp_path))
    log.save(times=saved)
    backend = FakeBackend(log)
    backend.rounds = backend.notes = backend.notes_named = unreadable
    log.pending += [decide(site, saved + number, [4]) for number in range(3)]
    changes = told(fallback_of(backend, None), backend, with_pending=True, is_stuck=True)
    assert [each.alarm for each in changes] == [f"outlier-4-{saved + 2}"]


@pytest.mark.parametrize("fed", [False, True])
@pytest.mark.parametrize("backlog", ["rounds", "late verdicts"])
def test_live_damage_does_not_wait_for_a_backlog(tmp_path, slow_rules, backlog, fed):
    log = Log(site := two_sided(tmp_path))
    for tick in range(300):
        log.save_late(verdict(site, True, tick, SOUND, in_turn=backlog == "rounds"))
        if tick == (299 if backlog == "rounds" and fed else 150):
            (log.save_late if fed else log.save)(verdict(site, fed, 1000 * fed, OVERLOAD))
    changes = told(fallback_of(backend := FakeBackend(log), LogLength(0, 0)), backend)
    assert [(each.kind, each.fed) for each in changes] == [("limit", fed)]
    assert len(slow_rules) < 10


def test_brief_damage_amid_a_backlog_pages_if_no_index_will_come_to_it(tmp_path, slow_rules):
    log = Log(site := two_sided(tmp_path))
    for tick in range(60):
        log.save(verdict(site, False, tick, OVERLOAD if tick == 20 else SOUND))
    fallback = fallback_of(backend := FakeBackend(log), LogLength(0, 0))
    assert not told(fallback, backend)
    assert [each.kind for each in told(fallback, backend, is_stuck=True)] == ["limit"]


def test_old_damage_does_not_page_again_but_its_second_failure_does(tmp_path):
    log = Log(small_site(tmp_path))
    log.save(outliers=[4], times=20)
    fallback = fallback_of(backend := FakeBackend(log), LogLength(10, 0))
    assert not told(fallback, backend)
    log.save(times=12)
    before = len(told(fallback, backend))
    log.save(outliers=[4], times=3)
    assert [each.reading.sensor for each in told(fallback, backend)[before:]] == ["S4"]


def test_damage_pages_though_what_the_rules_remember_makes_every_verdict_fail(tmp_path, monkeypatch):
    def take(tracker, *more):
        assert 2 not in tracker.outliers.cases
        return sound(tracker, *more)

    log, sound = Log(small_site(tmp_path)), Tracker.take
    monkeypatch.setattr(Tracker, "take", take)
    log.save(outliers=[2], times=3)
    log.save(outliers=[4], times=3)
    changes = told(fallback_of(backend := FakeBackend(log), LogLength(0, 0)), backend)
    assert [each.alarm for each in changes] == ["outlier-2-2", "outlier-4-5"]


@pytest.fixture
def quick(impatient, monkeypatch):
    monkeypatch.setattr(indexer, "LAG_S", 0.5)
    monkeypatch.setattr(indexer, "RETRY_S", 0.2)


@pytest.mark.parametrize("seed", range(3))
def test_damage_pages_whichever_record_the_rules_fail_on(tmp_path, pager, quick, monkeypatch, seed):
    """Each side has a crack before that record, and an overload and a crack after it."""

    def play(ticks, values):
        for tick in ticks:
            cluster.save(verdict(site, False, tick, values))
            cluster.save_late(verdict(site, True, tick, values))

    rng, site = random.Random(seed), two_sided(tmp_path / "site")
    poison = [(rng.random() < 0.5, rng.randrange(2, 10))]
    plant(monkeypatch, lambda each: (each.fed, each.tick) in poison, after=rng.random() < 0.5)
    with served(site, tmp_path, stations=2, **pager.options()) as cluster:
        play(range(10), [600, 400, *SOUND[2:]])
        eventually(lambda: pager.sensors() == {"S2", "S3"} and "a" in pager.calling())
        play(range(10, 13), [1600, 400, 600, 800, *SOUND[4:]])
        eventually(lambda: pager.sensors() == {"S0", "S1", "S2", "S3", "S6", "S7"})
        poison.clear()
        eventually(lambda: not pager.calling())
        alarms = answered(f"{cluster.urls[0]}/api/alarms")["alarms"]
    assert len(alarms) == 8


@pytest.mark.parametrize("part", ["a snapshot hangs", "an event cannot be shown", "events cannot be saved"])
def test_damage_pages_whatever_else_keeps_the_index_from_telling(tmp_path, pager, quick, monkeypatch, part):
    def faulty(*arguments):
        met.set()
        if part == "a snapshot hangs":
            mended.wait()
        elif not mended.is_set():
            raise KeyError("planted")
        return sound[arguments[-1]](*arguments[:-1])

    names = {"a snapshot hangs": ["save"], "events cannot be saved": ["owed"]}
    names = names.get(part, ["next_changes", "listed"])
    met, mended = threading.Event(), threading.Event()
    sound = {name: getattr(AlarmIndex, name) for name in names}
    for name in names:
        monkeypatch.setattr(AlarmIndex, name, lambda *given, name=name: faulty(*given, name))
    monkeypatch.setattr(indexer, "SLOW_SAVE_S", 0.5)
    with served(small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        try:
            cluster.save(outliers=[2], times=0 if part == "a snapshot hangs" else 3)
            eventually(lambda: cluster.save() or met.is_set())
            cluster.save(outliers=[4], times=3)
            eventually(lambda: "S4" in pager.sensors())
        finally:
            mended.set()
        eventually(lambda: cluster.save() or (pager.saved() and not pager.calling()))


def test_another_station_pages_if_every_index_is_stuck_and_the_leader_has_no_route(
    tmp_path, pager, quick, monkeypatch
):
    plant(monkeypatch, lambda each: each.tick == 0)
    with served(small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.leader = "b"
        cluster.save(outliers=[4], times=4)
        eventually(lambda: pager.paged() == {"outlier-4-3"} and pager.calling() == {"a"})


def test_a_pending_verdict_on_which_the_rules_fail_holds_up_no_page(tmp_path, pager, impatient, monkeypatch):
    plant(monkeypatch, lambda each: each.tick == 2, after=True)
    with served(site := small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.pending, cluster.saving = [decide(site, number, [4]) for number in range(4)], False
        eventually(lambda: pager.paged() == {"outlier-4-3"})


@pytest.mark.parametrize("reads", ["fail", "hang"])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_lone_station_pages_though_it_can_read_nothing_of_its_disk(
    tmp_path, pager, quick, monkeypatch, reads, is_restarted
):
    def unreadable(*_):
        if reads == "hang":
            mended.wait()
        raise StoreError("disk I/O error")

    mended = threading.Event()
    monkeypatch.setattr(falling_back, "READ_S", 0.2)
    with served(site := small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.save(times=3)
        answered(f"{cluster.urls[0]}/api/alarms")
        if is_restarted:
            cluster.stop(0)
        (backend,) = cluster.backends
        cluster.saving = backend.serving = False
        backend.rounds = backend.notes = backend.time_ms = unreadable
        if is_restarted:
            cluster.start(0)
        cluster.pending = [decide(site, number, [4]) for number in range(3, 6)]
        try:
            eventually(lambda: pager.paged() == {"outlier-4-5"})
        finally:
            mended.set()


def test_one_side_waits_for_no_more_than_a_few_of_the_others_slow_verdicts(tmp_path, slow_rules):
    log = Log(site := two_sided(tmp_path))
    for tick in range(1, 100):
        log.save_late(verdict(site, True, tick, SOUND))
    log.save(verdict(site, False, 0, OVERLOAD))
    assert told(fallback_of(backend := FakeBackend(log), LogLength(0, 0)), backend)
    assert slow_rules.index(0) <= 2


@pytest.mark.parametrize("lane", ["rounds", "fed rounds", "late verdicts"])
@pytest.mark.parametrize("blip", [400, np.nan], ids=["outlier", "no reading"])
@pytest.mark.parametrize("is_unread", [False, True])
def test_blips_on_either_side_of_what_it_passes_over_do_not_add_up(
    tmp_path, slow_rules, monkeypatch, lane, blip, is_unread
):
    """No batch has enough of them for an alarm. Then some damage lasts."""

    def play(values):
        for value in values:
            made = verdict(site, lane != "rounds", next(ticks), [value, *SOUND[1:]], (), lane == "fed rounds")
            (log.save if lane == "rounds" else log.save_late)(made)
        return told(fallback, backend)

    log, ticks = Log(site := two_sided(tmp_path)), count()
    if lane == "late verdicts":
        log.save_late(verdict(site, True, 1000, SOUND))
    fallback = fallback_of(backend := FakeBackend(log), LogLength(0, 0))
    if is_unread:
        monkeypatch.setattr(falling_back, "_READ_BYTES", 1)
    assert not play([600])
    for _ in range(12):
        assert not play([*[600] * 20, blip, *[600 if blip > 0 else blip] * 3, blip, blip])
    monkeypatch.setattr(falling_back, "_READ_BYTES", 1 << 20)
    assert [each.kind for each in play([*[600] * 20, *[300] * 6])] == ["outlier"]


def test_lasting_damage_pages_though_rounds_keep_coming_faster_than_they_are_judged(tmp_path, slow_rules):
    log, ticks = Log(site := two_sided(tmp_path)), count()
    fallback = fallback_of(backend := FakeBackend(log), LogLength(0, 0))
    for _ in range(6):
        for _ in range(10):
            log.save_late(verdict(site, True, next(ticks), [400, *SOUND[1:]]))
        asyncio.run(fallback.advance(backend.status(), False, False))
    assert [each.change.kind for each in fallback.raised] == ["outlier"]


def test_an_index_that_works_off_a_backlog_is_no_outage_and_its_shelves_hold(tmp_path, monkeypatch):
    async def play():
        await alarms._start()
        await alarms._advance(lambda index: index.advance(backend, 3, log.tip.notes))
        alarms._caught_up(True)
        alarms._indexing.begin("it is behind")
        clock[0] += 2 * indexer.STALL_S
        await alarms._advance(lambda index: index.advance(backend, 4, log.tip.notes))
        assert alarms.behind and not alarms.long_behind
        assert [each.is_of_outlier_in(alarms.shelved) for each in fallback.raised] == [True, False]
        clock[0] += 2 * indexer.STALL_S
        assert alarms.long_behind and not alarms.shelved
        await alarms._on_thread(alarms._close)

    log, clock = Log(small_site(tmp_path)), [0]
    monkeypatch.setattr(indexer, "time", SimpleNamespace(monotonic=lambda: clock[0]))
    log.save(outliers=[2], times=3)
    log.save_note(msgpack.encode(Act(b"1", ("outlier-2-2",), "", "", rounds=100)))
    log.save(outliers=[2, 6], times=3)
    fallback = fallback_of(backend := FakeBackend(log), LogLength(0, 0))
    told(fallback, backend)
    alarms = indexer.AlarmIndexer(backend, SimpleNamespace(rounds=6, status=backend.status()), tmp_path)
    with alarms._thread:
        asyncio.run(play())


@pytest.mark.parametrize("is_told", [False, True], ids=["passed over", "before all that it reads"])
def test_the_fallback_pages_no_id_that_the_log_gives_to_other_sensors(tmp_path, slow_rules, is_told):
    def play(rounds, unreached=()):
        for _ in range(rounds):
            log.save_late(verdict(site, True, next(ticks), SOUND, unreached))

    log, ticks = Log(site := two_sided(tmp_path)), count()
    log.save(verdict(site, False, 0, SOUND))
    play(12, [0])
    play(300 if is_told else 30)
    start = LogLength(1, log.tip.notes * is_told)
    fallback = fallback_of(backend := FakeBackend(log), start)
    for _ in range(12):
        told(fallback, backend)
        play(1, [1])
    (page,) = (each.page for each in fallback.raised)
    log.save_note(msgpack.encode(Paged([page.rise])))
    with closing(indexed(log)) as index:
        events = [each.event for each in index.events(0, 9)]
    assert [each.alarm.same_as for each in events if each.alarm.id == str(page.rise.alarm)] == [
        "unreached-0.1"
    ]


def test_a_blip_that_it_had_passed_over_does_not_add_to_one_in_its_last_sample(tmp_path, slow_rules):
    log = Log(site := two_sided(tmp_path))
    for tick in range(60):
        log.save(verdict(site, False, tick, [400 if tick in (0, 1, 54, 55) else 600, *SOUND[1:]]))
    changes = told(fallback_of(backend := FakeBackend(log), LogLength(0, 0)), backend, is_stuck=True)
    assert not changes


@pytest.mark.parametrize("seed", range(6))
def test_what_it_had_passed_over_pages_five_rounds_of_damage_and_no_blips(tmp_path, slow_rules, seed):
    dice, log = random.Random(seed), Log(site := two_sided(tmp_path))
    blips = {tick + own for tick in range(dice.randrange(8), 120, 8) for own in (0, 1)}
    damaged = range(first := dice.randrange(10, 110), first + 5)
    fallback = fallback_of(backend := FakeBackend(log), LogLength(0, 0))
    for tick in range(120):
        log.save(
            verdict(
                site, False, tick, [600 - 200 * (tick in blips), 600 + 200 * (tick in damaged), *SOUND[2:]]
            )
        )
        for _ in range(dice.randrange(20) * (dice.random() < 0.05)):
            asyncio.run(fallback.advance(backend.status(), False, True))
    assert [each.reading.value for each in told(fallback, backend, is_stuck=True)] == [800]


@known_issue("the listings just before what it passes over are forgotten, and not judged again")
def test_brief_damage_pages_though_it_passes_over_the_last_of_it(tmp_path, slow_rules):
    log = Log(site := two_sided(tmp_path))
    for tick in range(60):
        log.save(verdict(site, False, tick, [400 if tick < 3 else 600, *SOUND[1:]]))
    changes = told(fallback_of(backend := FakeBackend(log), LogLength(0, 0)), backend, is_stuck=True)
    with symptom():
        assert changes


def test_a_sound_gauge_does_not_page_though_it_passes_over_its_late_twins_last_readings(tmp_path, slow_rules):
    log, twins = Log(site := two_sided(tmp_path)), [400, 400, 400, *SOUND[3:]]
    for tick in range(60):
        log.save_late(verdict(site, True, tick, twins, [1, 2] * (tick >= 50)))
    with closing(indexed(log)) as index:
        assert not any(each.event.rise.reading for each in index.events(0, 9))
    changes = told(fallback_of(backend := FakeBackend(log), LogLength(0, 0)), backend)
    assert not any(each.reading for each in changes)


@pytest.mark.parametrize("fed", [False, True])
def test_verdicts_under_a_revision_that_it_has_yet_to_copy_page_once_it_has(tmp_path, caplog, fed):
    log = Log(two_sided(tmp_path))
    earlier, _ = log.history, log.edit(toml={"threshold = 50": "threshold = 51"})
    (log.save_late if fed else log.save)(verdict(log.site, fed, 0, OVERLOAD))
    fallback = fallback_of(backend := FakeBackend(log), LogLength(0, 0))
    backend.known_history = lambda: earlier
    assert not told(fallback, backend) and not caplog.records
    del backend.known_history
    assert [each.kind for each in told(fallback, backend)] == ["limit"]
