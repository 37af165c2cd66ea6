"""Whatever fails, somebody is paged: with the webhook alone, and with a real Alertmanager alone."""

import asyncio
import dataclasses
import json
import random
import re
import shutil
import threading
import time

import pytest
from msgspec import structs
from msgspec.structs import replace

from harness.web import pagers
from harness.web.alarms import ALARM, post
from harness.web.fake import START, Cluster, FakeBackend, decide, served
from harness.web.helpers import answered, eventually, get, small_site
from oddspan.alarms.panel import Panel
from oddspan.api.backend import LateVerdict
from oddspan.history.index import AlarmIndex
from oddspan.paging import alertmanager, indexer, receiver, stalls
from oddspan.paging import pager as paging
from oddspan.protocol.battery import LOW_PARTS

pager, impatient = pagers.pager, pagers.impatient
pytestmark = pytest.mark.usefixtures("impatient")


def late(cluster, tick, outliers):
    time_ms = 1000 * (int(START.timestamp()) - 3600 + 30 * tick)
    return replace(decide(cluster.site, tick, outliers), clock=7, time_ms=time_ms)


def save_pending(cluster):
    pending, cluster.pending, cluster.pending_late = cluster.pending, [], []
    for decision in pending:
        cluster.save(decision)
    cluster.saving = True
    for backend in cluster.backends:
        backend.serving, backend.frozen = True, None


def restart_alone(cluster, index=0):
    cluster.stop(index)
    cluster.saving = cluster.backends[index].serving = False
    cluster.start(index)


@pytest.mark.parametrize("restarted", [False, True])
def test_a_survivor_calls_for_help_and_pages_its_pending_rounds(tmp_path, pager, restarted):
    with served(site := small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.save(times=2)
        cluster.pending += [decide(site, number, [4]) for number in (2, 3, 4)]
        cluster.saving = False
        if restarted:
            restart_alone(cluster)
        eventually(lambda: (pager.calling(), pager.paged()) == ({"a"}, {"outlier-4-4"}))
        assert not pager.saved()
        save_pending(cluster)
        eventually(lambda: (pager.calling(), pager.saved()) == (set(), {"outlier-4-4"}))


@pytest.mark.parametrize("restarted", [False, True])
def test_a_survivor_without_readings_pages_a_saved_alarm_that_had_not_got_through(tmp_path, pager, restarted):
    pager.line.cut = True
    with served(small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.save(outliers=[4], times=3)
        answered(f"{cluster.urls[0]}/api/alarms")
        cluster.saving = False
        if restarted:
            restart_alone(cluster)
        calls = pager.line.calls
        eventually(lambda: pager.line.calls > calls + 1)
        pager.line.cut = False
        eventually(lambda: pager.saved() == {ALARM})


def test_the_leader_ends_the_call_of_a_station_once_that_is_removed(tmp_path, pager):
    with served(small_site(tmp_path), tmp_path, 3, **pager.options()) as cluster:
        cluster.save(times=2)
        cluster.saving = False
        eventually(lambda: "c" in pager.calling())
        cluster.stop(2)
        save_pending(cluster)
        cluster.save(outliers=[4], times=3)
        eventually(lambda: (pager.calling(), pager.saved()) == ({"c"}, {"outlier-4-4"}))
        del cluster.options[0].stations["c"]
        cluster.save(outliers=[4, 6], times=3)  # In place of the Alertmanager's periodic turn.
        eventually(lambda: not pager.calling())


@pytest.mark.parametrize("route", [True, False], ids=["its route is cut", "it has none set"])
def test_another_station_pages_for_a_leader_that_cannot_and_keeps_the_lead(tmp_path, pager, route, processes):
    cluster = Cluster(small_site(tmp_path), tmp_path, 2, **pager.options())
    processes.callback(cluster.close)
    (cut := processes.enter_context(pagers.Line(pager.line.url))).cut = True
    own = pager.options(cut.url) if route else {"webhook": None, "alertmanagers": ()}
    cluster.options[0] = dataclasses.replace(cluster.options[0], **own)
    cluster.start(0)
    cluster.start(1)
    cluster.save(outliers=[4], times=3)
    eventually(lambda: pager.saved() == {ALARM})
    cluster.save(outliers=[4, 6], times=3)
    eventually(lambda: pager.saved() == {ALARM, "outlier-6-5"})


def test_another_station_tells_of_a_standstill_for_a_leader_that_cannot_and_keeps_the_lead(
    tmp_path, pager, processes, monkeypatch
):
    """It does keep the lead if it alone has the gateways."""
    monkeypatch.setattr(stalls, "FAILING_S", 0)
    cluster = Cluster(small_site(tmp_path), tmp_path, 2, **pager.options())
    processes.callback(cluster.close)
    (cut := processes.enter_context(pagers.Line(pager.line.url))).cut = True
    cluster.options[0] = dataclasses.replace(cluster.options[0], **pager.options(cut.url))
    leader, other = cluster.backends
    other.stalls = {"rounds": "no running gateway reaches this station"}
    cluster.start(0)
    cluster.start(1)
    cluster.save(outliers=[4], times=3)
    eventually(lambda: pager.saved() == {ALARM})
    assert not pager.calling()
    for _ in range(2):
        leader.stalls = {"rounds": "the logger has stopped"}
        eventually(lambda: pager.calling() == {"b"})
        assert b"the logger has stopped" in pager.line.sent
        leader.stalls = {}
        cluster.save()
        eventually(lambda: not pager.calling())


@pytest.mark.parametrize("restarted", [False, True])
def test_a_page_under_another_id_than_the_logs_ends_with_its_alarm(tmp_path, pager, restarted):
    with served(site := small_site(tmp_path), tmp_path, stations=2, **pager.options()) as cluster:
        cluster.backends[1].frozen = cluster.tip
        cluster.save(outliers=[4], times=5)
        cluster.pending += [decide(site, number, [4]) for number in range(5, 9)]
        eventually(lambda: pager.open() == {ALARM, "outlier-4-7"})
        if restarted:
            cluster.stop(1)
        save_pending(cluster)
        if restarted:
            cluster.start(1)
        eventually(lambda: post(cluster.urls[0], "acknowledge", "outlier-4-7").is_success)
        eventually(lambda: not (pager.open() or pager.calling()))


def test_the_pairs_own_rise_of_an_alarm_resolves_no_other_that_a_lone_station_has_sent(tmp_path, processes):
    def severities():
        return {each["labels"]["severity"] for each in pager.manager.firing()}

    pager = pagers.ByAlertmanager(processes, tmp_path)
    with served(site := small_site(tmp_path), tmp_path, stations=2, **pager.options()) as cluster:
        cluster.save(outliers={4: (4026, 50)}, times=3)
        cluster.backends[1].frozen = cluster.tip
        cluster.pending += [decide(site, number, {4: (9000, 5000)}) for number in range(3, 6)]
        eventually(lambda: severities() == {"1", "7"} and pager.calling())
        cluster.save(outliers={4: (4026, 50)}, times=3)
        cluster.save(outliers={4: (4500, 500)}, times=3)
        eventually(lambda: "4" in severities() and "1" not in severities())
        assert severities() == {"4", "7"}


def test_an_alarm_that_rose_under_a_shelf_pages_when_that_ends(tmp_path, pager):
    with served(small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.save(outliers={4: (4026, 50)}, times=3)
        eventually(lambda: pager.open() and post(cluster.urls[0], "shelve", seconds=300).is_success)
        cluster.save(outliers={4: (9000, 5000)}, times=12)
        eventually(lambda: len(pager.rises()) == 2)


def test_a_paged_alarm_that_no_saved_round_raises_can_be_acknowledged(tmp_path, pager):
    with served(site := small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.pending += [decide(site, number, [4]) for number in range(3)]
        cluster.saving = False
        eventually(lambda: pager.paged() == {ALARM})
        cluster.save(status="refused", times=3)
        cluster.pending, cluster.saving = [], True
        eventually(lambda: pager.saved() == {ALARM})
        post(cluster.urls[0], "acknowledge").raise_for_status()
        eventually(lambda: not pager.open())


def test_a_station_that_is_cut_off_does_not_page_an_acknowledged_alarm_again(tmp_path, pager):
    with served(site := small_site(tmp_path), tmp_path, stations=2, **pager.options()) as cluster:
        cluster.backends[1].frozen = cluster.tip
        cluster.pending += [decide(site, number, [4]) for number in range(3)]
        eventually(lambda: pager.open() == {ALARM})
        cluster.save(outliers=[4], times=3)
        eventually(lambda: post(cluster.urls[0], "acknowledge").is_success)
        eventually(lambda: not pager.open())
        before = pager.line.sent.count(f'"{ALARM}"'.encode())
        cluster.pending += [decide(site, number, [4, 6]) for number in range(3, 6)]
        eventually(lambda: "outlier-6-5" in pager.open())
        assert (pager.open(), pager.line.sent.count(f'"{ALARM}"'.encode())) == ({"outlier-6-5"}, before)


@pytest.mark.parametrize("replaced", [False, True], ids=["restarted", "its folder is replaced"])
def test_a_call_for_help_is_taken_back_after_a_restart(tmp_path, pager, replaced):
    with served(small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        for _ in range(2):
            cluster.save(times=2)
            cluster.saving = False
            eventually(lambda: pager.calling() == {"a"})
            cluster.stop(0)
            if replaced:
                shutil.rmtree(cluster.options[0].folder)
            cluster.saving, cluster.backends[0].replaced = True, replaced
            cluster.start(0)
            eventually(lambda: cluster.save() or not pager.calling())
            eventually(lambda: not list(cluster.options[0].folder.glob("not-saving-*")))


def test_a_leader_without_rounds_calls_for_help_until_they_come(tmp_path, pager):
    with served(small_site(tmp_path), tmp_path, stations=2, **pager.options()) as cluster:
        for backend in cluster.backends:
            backend.stalls = {"rounds": "no running host"}
        eventually(lambda: pager.calling() == {"a"})
        cluster.leader, cluster.backends[1].stalls = "b", {}
        eventually(lambda: cluster.save() or not pager.calling())


def test_a_restart_takes_back_no_call_for_help_before_a_round_is_saved(tmp_path, pager):
    with served(small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.save(outliers=[4], times=3)
        cluster.backends[0].stalls = {"rounds": "no running host"}
        eventually(lambda: pager.calling() and pager.open())
        cluster.stop(0)
        cluster.backends[0].stalls = {}
        cluster.start(0)
        eventually(lambda: post(cluster.urls[0], "acknowledge").is_success)
        eventually(lambda: not pager.open())
        assert pager.calling() == {"a"}
        cluster.save()
        eventually(lambda: not pager.calling())


def test_a_call_for_help_ends_though_the_site_was_renamed_meanwhile(tmp_path, pager):
    with served(small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.backends[0].stalls = {"rounds": "no running host"}
        eventually(pager.calling)
        cluster.edit(toml={f'name = "{cluster.site.name}"': 'name = "Renamed"'})
        cluster.backends[0].stalls = {}
        cluster.save()
        eventually(lambda: not pager.calling())


@pytest.mark.parametrize("kind", ["rounds", "late verdicts", "pending rounds"])
def test_a_crack_is_paged_while_the_index_is_rebuilt_and_no_old_alarm_is(tmp_path, pager, monkeypatch, kind):
    monkeypatch.setattr(indexer, "PATIENCE_S", 0.05)
    rebuilt, take = threading.Event(), AlarmIndex.advance
    with served(site := small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.save(outliers=[4], times=3)
        eventually(pager.open)
        # An action that is saved still gets a 503 if the list in its answer waits for longer than that.
        eventually(lambda: not pager.open() or post(cluster.urls[0], "acknowledge").is_success)
        eventually(lambda: not pager.open())
        cluster.stop(0)
        cluster.save(outliers=[4], times=50)
        (cluster.options[0].folder / "derived.sqlite").unlink()
        monkeypatch.setattr(AlarmIndex, "advance", lambda *arguments: rebuilt.wait() and take(*arguments))
        cluster.start(0)
        try:
            eventually(lambda: "alarms" in get(f"{cluster.urls[0]}/api/status")["stalls"])
            if kind == "rounds":
                cluster.save(outliers=[4, 6], times=3)
            elif kind == "late verdicts":
                for tick in range(3):
                    cluster.save_late(late(cluster, tick, [6]))
            else:
                cluster.pending, cluster.saving = [decide(site, n, [4, 6]) for n in range(53, 56)], False
            (name,) = eventually(pager.open)
        finally:
            rebuilt.set()
        save_pending(cluster)
        eventually(lambda: name in pager.saved())
    assert name.startswith("outlier-6-")


def test_late_verdicts_that_wait_at_a_survivor_page_each_rise(tmp_path, pager):
    with served(site := small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.save(times=2)
        cluster.pending, cluster.saving = [decide(site, 2)], False
        cluster.pending_late += [LateVerdict(3, late(cluster, tick, {4: (4026, 50)})) for tick in range(3)]
        eventually(lambda: (pager.paged(), pager.rises()) == ({ALARM}, {1}))
        assert [each["late"] for each in get(f"{cluster.urls[0]}/api/pending/alarms")] == [True]
        cluster.pending_late += [LateVerdict(3, late(cluster, n, {4: (9000, 5000)})) for n in range(3, 6)]
        eventually(lambda: len(pager.rises()) == 2)


def test_the_first_alarm_of_a_long_queue_does_not_wait_for_its_end(tmp_path, pager, monkeypatch):
    def slowly(panel, decision, *more):
        paged.wait(0.05)
        return take(panel, decision, *more)

    paged, take = threading.Event(), Panel.take_round
    monkeypatch.setattr(Panel, "take_round", slowly)
    with served(site := small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.pending = [decide(site, number, [4, 6] if number > 1996 else [4]) for number in range(2000)]
        cluster.saving = False
        try:
            eventually(lambda: pager.calling() and pager.paged() == {ALARM})
        finally:
            paged.set()
        assert [each["alarm"] for each in get(f"{cluster.urls[0]}/api/pending/alarms")] == [
            ALARM,
            "outlier-6-1999",
        ]
        eventually(lambda: len(pager.paged()) == 2)


def test_a_pair_that_keeps_breaking_before_it_saves_holds_up_no_page(tmp_path, pager, monkeypatch):
    def flap():
        cluster.saving = not cluster.saving
        cluster.wake()
        time.sleep(0.2)

    monkeypatch.setattr(indexer, "STALL_S", 2)
    with served(site := small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.pending = [decide(site, number, [4]) for number in range(3)]
        eventually(lambda: flap() or pager.paged() == {ALARM})


@pytest.mark.parametrize(("mended", "missed", "is_shelved"), [(10, 0, False), (6, 4, False), (10, 20, True)])
def test_a_lone_station_pages_a_second_failure_though_it_has_missed_the_reset(
    tmp_path, pager, mended, missed, is_shelved
):
    with served(site := small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.save(outliers=[4], times=3)
        cluster.save(times=mended)
        eventually(lambda: not is_shelved or post(cluster.urls[0], "shelve", seconds=28800).is_success)
        cluster.backends[0].doubted = first = 3 + mended + missed
        restart_alone(cluster)
        cluster.pending = [decide(site, number, [4, 6]) for number in range(first, first + 3)]
        eventually(lambda: f"outlier-6-{first + 2}" in pager.open())
        assert f"outlier-4-{first + 2}" in pager.open()


@pytest.mark.parametrize(("missed", "is_paged"), [(10, True), (9, False)])
def test_a_lone_station_counts_the_rounds_that_it_missed_across_a_change_of_clock(
    tmp_path, pager, missed, is_paged
):
    def dated(number, outliers, clock=0):
        time_ms = 1000 * (int(START.timestamp()) + 30 * (number + missed * bool(clock)))
        return replace(decide(site, number, outliers), clock=clock, time_ms=time_ms)

    with served(site := small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        for number in range(3):
            cluster.save(dated(number, [4]))
        eventually(pager.open)
        restart_alone(cluster)
        cluster.pending = [dated(number, [4, 6], 7) for number in range(3, 6)]
        eventually(lambda: "outlier-6-5" in pager.open())
        assert ("outlier-4-5" in pager.open()) == is_paged


@pytest.mark.parametrize(
    ("kind", "missed", "is_paged"),
    [
        ("stuck", 1, True),
        ("stuck", 0, False),
        ("low_battery", 1, True),
        ("unreached", 10, True),
        ("unreached", 9, False),
        ("no_reading", 10, True),
    ],
)
def test_a_lone_station_pages_a_second_episode_though_it_has_missed_the_end_of_the_first(
    tmp_path, pager, kind, missed, is_paged
):
    def faulty(number, outliers=()):
        reports = {"stuck": {"motions": [(4, True)]}, "low_battery": {"charges": [(4, LOW_PARTS)]}}
        absence = {} if kind in reports else {kind: [(4, 5)]}
        return replace(decide(site, number, outliers, **absence), **reports.get(kind, {}))

    with served(site := small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        for number in range(10):
            cluster.save(faulty(number))
        eventually(pager.open)
        (alarm,) = pager.open()
        post(cluster.urls[0], "acknowledge", alarm).raise_for_status()
        eventually(lambda: not pager.open())
        cluster.backends[0].doubted = first = 10 + missed
        restart_alone(cluster)
        cluster.pending = [faulty(first + n, [6] * (n >= 20)) for n in range(23)]
        eventually(lambda: f"outlier-6-{first + 22}" in pager.open())
        assert sum(each.startswith(kind) for each in pager.open()) == is_paged


@pytest.mark.parametrize("is_pair_first", [True, False])
def test_both_sides_of_a_partition_page_their_own_sensors_under_one_id(tmp_path, pager, is_pair_first):
    def save():
        cluster.save(no_reading=[(4, 5)], times=10)
        eventually(lambda: "S4" in pager.sensors())

    def keep_pending():
        cluster.pending += [decide(site, number, no_reading=[(6, 7)]) for number in range(10)]
        eventually(lambda: "S6" in pager.sensors())

    with served(site := small_site(tmp_path), tmp_path, stations=2, **pager.options()) as cluster:
        cluster.backends[1].frozen = cluster.tip
        for side in (save, keep_pending) if is_pair_first else (keep_pending, save):
            side()
        assert (pager.paged(), pager.sensors()) == ({"no_reading-9"}, {"S4", "S6"})


def test_a_lone_station_that_has_missed_no_round_keeps_to_a_shelf(tmp_path, pager):
    with served(site := small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.save(outliers=[4], times=3)
        eventually(lambda: post(cluster.urls[0], "shelve", seconds=28800).is_success)
        restart_alone(cluster)
        pending = (decide(site, number, [4, 6] * (number >= 15)) for number in range(3, 18))
        cluster.pending = [structs.replace(each, time_ms=600_000 * each.round) for each in pending]
        eventually(lambda: "outlier-6-17" in pager.open())
        assert "outlier-4-17" not in pager.open()


@pytest.mark.parametrize(("missed", "is_paged"), [(10, True), (9, False)])
def test_a_station_that_has_missed_enough_rounds_for_a_reset_pages_an_alarmed_sensor(
    tmp_path, pager, missed, is_paged
):
    with served(site := small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.save(outliers=[4], times=3)
        eventually(lambda: pager.open() and post(cluster.urls[0], "acknowledge").is_success)
        eventually(lambda: not pager.open())
        cluster.backends[0].doubted = first = 3 + missed
        restart_alone(cluster)
        cluster.pending = [decide(site, number, [4, 6]) for number in range(first, first + 3)]
        eventually(lambda: f"outlier-6-{first + 2}" in pager.open())
        assert (f"outlier-4-{first + 2}" in pager.open()) == is_paged


@pytest.mark.parametrize("saving", [True, False])
def test_a_flood_arrives_whole_in_requests_that_a_slow_line_can_carry(tmp_path, pager, saving):
    with served(site := small_site(tmp_path, 700), tmp_path, **pager.options()) as cluster:
        cluster.pending, cluster.saving = [decide(site, n, range(600)) for n in range(3)], saving
        if saving:
            save_pending(cluster)
        eventually(lambda: len(pager.open()) == 600)
    sizes = [int(each) for each in re.findall(rb"Content-Length: (\d+)", pager.line.sent)]
    assert max(sizes) < 66_000 < sum(sizes)


def test_a_request_through_a_silent_proxy_is_given_up_and_tried_again(
    tmp_path, pager, monkeypatch, processes
):
    monkeypatch.setattr(receiver, "TIMEOUT_S", 1)
    (proxy := processes.enter_context(pagers.Line(pager.line.url))).mute = True
    monkeypatch.setenv("all_proxy", proxy.url.replace("http", "socks5"))
    monkeypatch.setenv("http_proxy", "")
    monkeypatch.setenv("no_proxy", "")
    with served(small_site(tmp_path), tmp_path, **pager.options("http://pager.invalid")) as cluster:
        cluster.save(outliers=[4], times=3)
        eventually(lambda: proxy.calls > 1)


def test_a_pager_that_cannot_be_reached_shows_in_the_status_until_it_can(tmp_path, pager, monkeypatch):
    monkeypatch.setattr(stalls, "FAILING_S", 0.1)
    pager.line.cut = True
    with served(small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        url = f"{cluster.urls[0]}/api/status"
        cluster.save(outliers=[4], times=3)
        eventually(lambda: pager.part in (get(url)["warning"] or "").lower())
        assert get(url)["stalls"].keys() <= {"webhook"}
        pager.line.cut = False
        eventually(lambda: pager.saved() == {ALARM} and not get(url)["warning"])


def test_a_flood_reaches_alertmanager_though_no_pause_between_rounds_is_long_enough_to_read_it(
    tmp_path, processes, monkeypatch
):
    def read_for_a_round(index, *arguments):
        firing.append(len(pager.open()))
        cluster.save(outliers=flood)
        return listed(index, *arguments)

    def judge_slowly(*arguments):
        time.sleep(2 * indexer.PATIENCE_S)
        advance(*arguments)

    pager, flood, firing = pagers.ByAlertmanager(processes, tmp_path), range(7), []
    listed, advance = AlarmIndex.listed, AlarmIndex.advance
    monkeypatch.setattr(alertmanager, "_AT_ONCE", 2)
    monkeypatch.setattr(indexer, "PATIENCE_S", 0.05)
    pager.line.cut = True
    with served(small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.save(outliers=flood, times=3)
        eventually(lambda: answered(f"{cluster.urls[0]}/api/alarms")["counts"]["new"] == len(flood))
        monkeypatch.setattr(AlarmIndex, "listed", read_for_a_round)
        monkeypatch.setattr(AlarmIndex, "advance", judge_slowly)
        pager.line.cut = False
        eventually(lambda: len(pager.open()) == len(flood))
    assert firing[:4] == [0, 2, 4, 6]


def test_an_alarm_is_paged_however_slowly_the_pair_says_how_much_is_saved(tmp_path, pager, monkeypatch):
    monkeypatch.setattr(alertmanager, "CATCH_UP_S", 0.1)
    with served(small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.backends[0].most_saved = lambda: asyncio.sleep(3600)
        cluster.save(outliers=[4], times=3)
        eventually(lambda: pager.saved() == {ALARM})


def test_alarms_are_paged_though_each_round_s_events_are_saved_only_after_the_next(
    tmp_path, pager, monkeypatch
):
    async def submit_slowly(backend, *note):
        cluster.save(charges=[(5, cluster.tip.rounds % 2 * LOW_PARTS)])
        await asyncio.sleep(0.3)
        await submit(backend, *note)

    submit = FakeBackend.submit
    monkeypatch.setattr(indexer, "PATIENCE_S", 0.1)
    monkeypatch.setattr(FakeBackend, "submit", submit_slowly)
    with served(small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.save(outliers=[4], times=3)
        eventually(lambda: ALARM in pager.paged())


@pytest.mark.parametrize("slow", ["its event", "its round"])
def test_an_alarm_goes_ahead_while_the_pair_is_too_slow_to_save_its_event(tmp_path, pager, monkeypatch, slow):
    async def submit_slowly(backend, *note):
        while not recovered:
            await asyncio.sleep(0.01)
        await submit(backend, *note)

    submit, recovered = FakeBackend.submit, []
    monkeypatch.setattr(indexer, "SLOW_SAVE_S", 0.5)
    monkeypatch.setattr(paging, "SAVE_TIMEOUT_S", 0.1)
    with served(small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.save(outliers=[4], times=3)
        eventually(lambda: pager.saved() == {ALARM})
        monkeypatch.setattr(FakeBackend, "submit", submit_slowly)
        rounds = [decide(cluster.site, number, [4, 6]) for number in (3, 4, 5)]
        cluster.pending = rounds * (slow == "its round")
        for decision in rounds * (slow == "its event"):
            cluster.save(decision)
        eventually(lambda: "outlier-6-5" in pager.paged())
        assert pager.saved() == {ALARM} and not pager.calling()
        for decision in cluster.pending:
            cluster.save(decision)
        cluster.pending, recovered = [], [True]
        eventually(lambda: pager.saved() == pager.open() == {ALARM, "outlier-6-5"})
        assert [each["alarm"] for each in answered(f"{cluster.urls[0]}/api/events")] == [ALARM, "outlier-6-5"]


@pytest.mark.parametrize("seed", range(4))
def test_each_failure_pages_while_its_fault_lasts_and_is_saved_once(tmp_path, pager, monkeypatch, seed):
    """Sensor n fails in round 3 n, and so rises in round 3 n + 2."""

    async def await_pair(backend):
        while fault == "slow events" or not backend.status().saving:
            await asyncio.sleep(0.01)

    rng, fault, alarms = random.Random(seed), None, []
    monkeypatch.setattr(FakeBackend, "await_pair", await_pair)
    monkeypatch.setattr(indexer, "SLOW_SAVE_S", 0.3)
    monkeypatch.setattr(paging, "SAVE_TIMEOUT_S", 0.3)
    with served(small_site(tmp_path), tmp_path, stations=2, **pager.options()) as cluster:
        for sensor in range(8):
            fault = rng.choice([None, "slow events", "slow rounds", "no pair"])
            cluster.leader, cluster.saving = rng.choice("ab"), fault != "no pair"
            rounds = [decide(cluster.site, 3 * sensor + n, range(sensor + 1)) for n in range(3)]
            cluster.pending = cluster.pending + rounds
            if fault in (None, "slow events"):
                save_pending(cluster)
            alarms.append(f"outlier-{sensor}-{3 * sensor + 2}")
            eventually(lambda: pager.paged() == {*alarms})
        fault = None
        save_pending(cluster)
        eventually(
            lambda: cluster.save(outliers=range(8)) or (pager.saved() == {*alarms} and not pager.calling())
        )
        events = answered(f"{cluster.urls[0]}/api/events")
    assert [(each["change"], each["alarm"]) for each in events] == [("raised", each) for each in alarms]


def test_a_station_that_is_paused_between_two_posts_fires_only_what_is_still_unacknowledged(
    tmp_path, processes, monkeypatch
):
    async def post_and_pause(own, body, path):
        await send(own, body, path)
        posts.extend(
            each["labels"]["alarm"] for each in json.loads(body) if "outcome" not in each["annotations"]
        )
        if not answers:
            answers.append(await asyncio.to_thread(post, cluster.urls[0], "acknowledge", alarm="outlier-5-2"))
            time.sleep(0.5)

    pager, send, posts, answers = pagers.ByAlertmanager(processes, tmp_path), receiver.Receiver.post, [], []
    monkeypatch.setattr(alertmanager, "PAUSE_S", 0.3)
    monkeypatch.setattr(alertmanager, "in_batches", lambda alerts: ([each] for each in alerts))
    monkeypatch.setattr(receiver.Receiver, "post", post_and_pause)
    with served(small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.save(outliers=[4, 5, 6], times=3)
        eventually(lambda: {ALARM, "outlier-6-2"} <= {*posts})
    assert answers[0].is_success
    assert "outlier-5-2" not in posts


def test_a_station_that_is_paused_before_a_post_resolves_the_alarms_that_were_acknowledged_since(
    tmp_path, processes, monkeypatch
):
    async def post_after_a_pause(*arguments):
        paused.set()
        await asyncio.to_thread(resumed.wait, 60)
        await send(*arguments)
        firing.append(pager.open())

    pager, send, firing = pagers.ByAlertmanager(processes, tmp_path), receiver.Receiver.post, []
    paused, resumed = threading.Event(), threading.Event()
    monkeypatch.setattr(receiver.Receiver, "post", post_after_a_pause)
    with served(small_site(tmp_path), tmp_path, **pager.options()) as cluster:
        cluster.save(outliers=[4], times=3)
        eventually(lambda: paused.is_set() and post(cluster.urls[0], "acknowledge").is_success)
        resumed.set()
        eventually(lambda: firing and not firing[-1])
        assert not pager.open()
