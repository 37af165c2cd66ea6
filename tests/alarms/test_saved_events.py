"""Events are saved in the log before they are served, and are read from there ever after."""

import asyncio
import shutil
import threading
from contextlib import closing

import msgspec
import pytest

from harness.web.alarms import ALARM, busy_log, post, states
from harness.web.fake import Cluster, FakeBackend, Log, decide, save_findings, served
from harness.web.helpers import answered, bridge, eventually, get, http, small_site
from oddspan.alarms.events import GROUP, AlarmId, Rise
from oddspan.alarms.findings import Findings, FindingsPart, Paged, as_notes
from oddspan.alarms.panel import Panel
from oddspan.history import index
from oddspan.history.index import AlarmIndex
from oddspan.log.record import MAX_NOTE_BYTES
from oddspan.paging import indexer
from oddspan.paging.early import EarlyPage, EarlyPages
from oddspan.results import Results


def all_events(url):
    events = []
    while page := answered(f"{url}/api/events", after=len(events), limit=1000):
        events += page
    return events


def test_an_event_is_served_only_once_it_is_saved(tmp_path, monkeypatch):
    async def never(note):
        await asyncio.Event().wait()

    monkeypatch.setattr(indexer, "PATIENCE_S", 0.1)
    monkeypatch.setattr(indexer, "SAVE_TIMEOUT_S", 0.1)
    with served(small_site(tmp_path), tmp_path) as cluster:
        url, cluster.backends[0].submit = cluster.urls[0], never
        cluster.save(outliers=[4], times=3)
        assert {http.get(f"{url}/api/{path}").status_code for path in ("alarms", "events")} == {503}
        cluster.saving = False
        listed = answered(f"{url}/api/alarms")
        assert (listed["round"], listed["alarms"], answered(f"{url}/api/events")) == (1, [], [])
        assert [each["alarm"] for each in answered(f"{url}/api/pending/alarms")] == [ALARM]
        del cluster.backends[0].submit
        cluster.saving = True
        assert states(url) == {ALARM: "new"}
        assert [each.end.events for each in cluster.notes_of(Findings)] == [1]


def test_another_station_saves_the_events_that_the_leader_does_not(tmp_path):
    with served(small_site(tmp_path), tmp_path, stations=2) as cluster:
        cluster.stop(0)
        cluster.save(outliers=[4], times=3)
        assert states(cluster.urls[1]) == {ALARM: "new"}


@pytest.mark.parametrize("order", [(0, 1), (1, 0), (0, 0, 1, 1)])
def test_two_leaders_that_save_overlapping_findings_neither_lose_nor_double_an_event(tmp_path, order):
    log, offers = Log(small_site(tmp_path)), []
    for outliers in [4], [4, 6]:
        log.save(outliers=outliers, times=3)
        with closing(AlarmIndex(None, lambda: log.history)) as leader:
            leader.advance(FakeBackend(log), log.tip.rounds, 0)
            offers += as_notes(leader.owed())
    for offer in order:
        log.save_note(offers[offer])
    events = save_findings(log).events(0, 9)
    assert [(each.number, each.event.alarm.id) for each in events] == [(1, ALARM), (2, "outlier-6-5")]


def test_a_flood_of_six_thousand_alarms_is_saved_and_so_is_its_reset(tmp_path):
    with served(site := bridge(tmp_path, 1), tmp_path) as cluster:
        url = cluster.urls[0]
        cluster.save(outliers=range(site.sensors), top=[], times=3)
        cluster.save(times=10)
        assert answered(f"{url}/api/alarms")["counts"]["new"] == 6000
        request = {"alarms": [f"outlier-{sensor}-2" for sensor in range(6000)]}
        headers = {"Idempotency-Key": "flood"}
        eventually(lambda: http.post(f"{url}/api/alarms/reset", json=request, headers=headers).is_success)
        (last,) = answered(f"{url}/api/events", before=10**9, limit=1)
        assert (last["number"], last["change"], states(url)) == (24_000, "cleared", {})
    sizes = [len(note.body) for note in cluster.notes]
    assert cluster.notes_of(FindingsPart) and max(sizes) < MAX_NOTE_BYTES < sum(sizes)


def test_a_start_without_a_snapshot_judges_only_the_rounds_since_the_last_checkpoint(tmp_path, monkeypatch):
    monkeypatch.setattr(index, "CHECKPOINT_ROUNDS", 50)
    paths = "alarms?limit=1000", "events?limit=1000", "works", "watched", "absences", "health"
    judged, take, filing, file = [], Panel.take_round, threading.Event(), AlarmIndex.file_histories
    with served(small_site(tmp_path), tmp_path) as cluster:
        url = cluster.urls[0]
        cluster.save(outliers=[4], charges=[(7, 10)], times=3)
        post(url, "shelve", seconds=86_400).raise_for_status()
        http.post(f"{url}/api/sensor/pin", json={"name": "S9"}).raise_for_status()
        http.post(f"{url}/api/works", json={"sensors": ["S5"], "seconds": 86_400}).raise_for_status()
        busy_log(cluster, 1, 200)
        truth, history = [answered(f"{url}/api/{path}") for path in paths], get(f"{url}/api/sensor?name=S4")
        eventually(lambda: any(f.state and f.end.rounds > 153 for f in cluster.notes_of(Findings)))
        cluster.stop(0)
        shutil.rmtree(cluster.options[0].folder)
        monkeypatch.setattr(Panel, "take_round", lambda *all: judged.append(all[1].round) or take(*all))
        monkeypatch.setattr(AlarmIndex, "file_histories", lambda *all: filing.wait(0.01) and file(*all))
        cluster.start(0)
        assert [answered(f"{url}/api/{path}") for path in paths] == truth
        assert len(judged) < 50
        assert "histories are filed for 0 of 203" in http.get(f"{url}/api/sensor?name=S4").text
        filing.set()
        assert answered(f"{url}/api/sensor?name=S4") == history


def test_a_standing_flood_leaves_a_start_without_a_snapshot_little_to_judge(tmp_path):
    log, flood = Log(small_site(tmp_path, 500)), range(500)
    log.save(outliers=flood, top=[], times=210)
    save_findings(log).close()
    log.save(outliers=flood, top=[], times=10)
    save_findings(log).close()
    assert len([each for each in log.notes_of(Findings) if each.state]) == 1
    checkpoint = max(each.end.rounds if each.state else 0 for each in log.notes_of(Findings))
    listings = len(flood) * (log.tip.rounds - checkpoint)
    assert listings <= 100_000  # So many take a few seconds.


def test_judges_that_begin_at_checkpoints_find_what_an_unbroken_one_does(tmp_path, monkeypatch):
    monkeypatch.setattr(index, "CHECKPOINT_ROUNDS", 10)
    log = Log(small_site(tmp_path))
    with closing(AlarmIndex(None, lambda: log.history)) as unbroken:
        for seed in range(40):
            busy_log(log, seed, 7)
            while unbroken.taken != (log.tip.rounds, log.tip.notes):
                unbroken.advance(FakeBackend(log), log.tip.rounds, log.tip.notes)
            fresh = save_findings(log)
            assert fresh.memory.mark[2:] == unbroken.memory.mark[2:]
        assert unbroken.progress.began.records == 0 < fresh.progress.began.records
        assert fresh.memory.mark.events > 50


def test_a_run_of_late_verdicts_raises_an_alarm_that_is_marked_late(tmp_path):
    with served(site := small_site(tmp_path), tmp_path, stations=2) as cluster:
        cluster.save(times=20)
        for tick in range(5, 8):
            cluster.save_late(msgspec.structs.replace(decide(site, tick, [4]), clock=7))
        events = all_events(cluster.urls[1])
        assert [(each["change"], each["alarm"], each["late"]) for each in events] == [
            ("raised", "outlier-4-19", True)
        ]


def test_the_events_of_a_period_are_fetched_without_those_before_it(tmp_path, monkeypatch):
    served_events, events = [], AlarmIndex.events
    with closing(Cluster(small_site(tmp_path), tmp_path, 1)) as cluster:
        busy_log(cluster, 1, 600)
        cluster.start(0)
        answered(f"{cluster.urls[0]}/api/alarms")
        results = Results(cluster.urls[0])
        whole = list(results.events())
        monkeypatch.setattr(
            AlarmIndex, "events", lambda *all: served_events.extend(page := events(*all)) or page
        )
        assert list(results.events(range(560, 600))) == [each for each in whole if each.round >= 560] != []
    assert len(served_events) < len(whole) / 2


def test_every_paged_id_fits_a_note_however_many_sensors_its_alarm_has(tmp_path):
    history, paging = Log(small_site(tmp_path)).history, EarlyPages(tmp_path)
    scattered = [(sensor, sensor + 1) for sensor in range(0, 400_000, 2)]
    rises = [Rise(AlarmId("unreached", GROUP, round), scattered, None, 6) for round in range(3)]
    paging.keep(EarlyPage(rise, history.digests[0]) for rise in rises)
    notes = paging.notes(list(paging.kept), history)
    told = [rise.alarm for note in notes for rise in msgspec.msgpack.decode(note, type=Paged).rises]
    assert told == [rise.alarm for rise in rises] and max(map(len, notes)) < MAX_NOTE_BYTES


def test_a_list_that_lacks_a_served_round_s_alarm_is_marked_as_stale(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.save(outliers=[4], times=2)
        url = f"{cluster.urls[0]}/api/alarms"
        assert not answered(url)["stale"]
        cluster.saving = False  # It still names its pair, as in the first moments of a failover.
        cluster.save(outliers=[4])
        answer = eventually(lambda: (each := http.get(url)).is_success and each)
        assert (answer.json()["round"], answer.json()["alarms"]) == (1, [])
        assert answer.json()["stale"] and answer.headers["Oddspan-Stale"] == "true"


def test_a_station_is_not_said_to_serve_until_it_serves_alarms(tmp_path, monkeypatch):
    judging, advance = threading.Event(), AlarmIndex.advance
    monkeypatch.setattr(AlarmIndex, "advance", lambda *all: judging.wait(0.01) and advance(*all))
    with closing(Cluster(small_site(tmp_path), tmp_path, 1)) as cluster:
        cluster.save(outliers=[4], times=3)
        cluster.start(0)
        status = get(f"{(url := cluster.urls[0])}/api/status")
        assert (status["serving"], status["reason"]) == (False, "working out its alarms")
        assert len([*Results(url).rounds()]) == 3
        judging.set()
        eventually(lambda: get(f"{url}/api/status")["serving"])
        assert len(get(f"{url}/api/alarms")["alarms"]) == 1


def test_findings_that_a_long_stretch_of_notes_follows_are_not_saved_again(tmp_path, monkeypatch):
    monkeypatch.setattr("oddspan.history.index._NOTES_AT_ONCE", 4)
    log = Log(small_site(tmp_path))
    log.save(outliers=[4], times=3)
    own = AlarmIndex(None, lambda: log.history)
    own.advance(FakeBackend(log), 3, 0)
    log.save_note(*as_notes(own.owed()))
    for _ in range(9):
        log.save_note(b"of another kind")
    own.advance(FakeBackend(log), 3, log.tip.notes)
    assert not own.owes


@pytest.mark.parametrize("own_rounds", [3, 6, 9], ids=["behind the log", "level with it", "ahead of it"])
def test_a_log_in_which_0_5_0_saved_findings_twice_goes_on(tmp_path, own_rounds):
    """The log has the findings of six rounds. The station then saved all that it had found, after those."""

    def found(rounds):
        own = AlarmIndex(None, lambda: log.history)
        own.advance(FakeBackend(log), rounds, 0)
        return own.owed()

    log = Log(small_site(tmp_path))
    for count in range(1, 5):
        log.save(outliers=range(count), times=3)
    saved, own = found(6), found(own_rounds)
    for findings in saved, Findings(saved.end, own.end, own.found):
        log.save_note(*as_notes(findings))
    events = save_findings(log).events(0, 99)
    assert [(each.number, each.event.alarm.id) for each in events] == [
        (n + 1, f"outlier-{n}-{3 * n + 2}") for n in range(4)
    ]
