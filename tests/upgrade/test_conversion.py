"""A log without findings is converted once, by the rules of the releases that wrote it."""

import asyncio
import shutil
from contextlib import closing

import pytest
from msgspec.structs import replace

import oddspan
from harness.upgrade.archives import unpack
from harness.web.fake import START, Cluster, Log, decide, indexed, save_findings
from harness.web.helpers import answered, eventually, http, small_site
from harness.web.receiver import changes, receiving
from oddspan.alarms import findings
from oddspan.alarms.findings import Findings, FindingsPart
from oddspan.alarms.notes import Act, ActionStamp, EndWorks, PlanWorks, encode_note
from oddspan.legacy.index import LegacyIndex
from oddspan.report.page import report
from oddspan.site.history import History
from oddspan.site.load import load_site

ALARM = "outlier-4-2"
START_MS = int(1000 * START.timestamp())
HOUR_MS = 3_600_000


def save_former(log, times, outliers=(), version=5, time_ms=None, **made_up):
    for _ in range(times):
        decision = decide(log.site, log.tip.rounds, outliers, **made_up)
        log.save(replace(decision, version=version, time_ms=time_ms))


def told(url):
    return [(each["round"], each["change"], each["alarm"]) for each in answered(f"{url}/api/events")]


@pytest.fixture
def cluster(tmp_path):
    """No station runs yet. The alarm of S4 has cleared by itself, and has risen again."""
    with closing(Cluster(small_site(tmp_path), tmp_path, 2)) as cluster:
        for times, outliers in (3, [4]), (10, []), (3, [4]):
            save_former(cluster, times, outliers)
        yield cluster


FORMER = [(2, "raised", ALARM), (12, "cleared", ALARM), (15, "raised", "outlier-4-15")]


def test_an_open_alarm_latches_also_in_rounds_that_the_earlier_release_left_pending(cluster, monkeypatch):
    cluster.note_start()
    save_former(cluster, 12)
    cluster.start(0)
    assert told(cluster.urls[0]) == [*FORMER, (25, "hidden", "outlier-4-15")]
    monkeypatch.delattr(LegacyIndex, "take")
    cluster.start(1)
    assert told(cluster.urls[1]) == told(cluster.urls[0])


@pytest.mark.parametrize("successor", [0, 1], ids=["the same station", "another"])
def test_a_conversion_that_is_cut_short_counts_for_nothing_and_is_finished(cluster, monkeypatch, successor):
    def saving_each_once(most):
        async def submit(note):
            if len(cluster.notes_of(FindingsPart)) >= most:
                await asyncio.Event().wait()
            if note not in (each.body for each in cluster.notes):
                cluster.save_note(note)

        return submit

    monkeypatch.setattr(findings, "PART_BYTES", 50)
    cluster.note_start()
    cluster.backends[0].submit = saving_each_once(3)
    cluster.start(0)
    eventually(lambda: len(cluster.notes_of(FindingsPart)) == 3)
    cluster.stop(0)
    assert not (cluster.options[0].folder / "derived.sqlite").exists()
    cluster.backends[successor].submit = saving_each_once(1000)
    cluster.start(successor)
    assert told(cluster.urls[successor]) == FORMER
    assert len(parts := cluster.notes_of(FindingsPart)) == parts[0].count > 3


def test_a_station_that_cannot_save_serves_the_earlier_releases_alarms(cluster):
    cluster.saving = False
    cluster.start(0)
    assert (told(cluster.urls[0]), cluster.notes) == (FORMER, [])
    cluster.note_start()
    cluster.saving = True
    assert (told(cluster.urls[0]), len(cluster.notes_of(Findings))) == (FORMER, 1)


def test_a_station_on_an_old_disk_converts_again_once_it_has_the_rest_of_the_old_log(cluster):
    cluster.backends[0].frozen = cluster.tip
    save_former(cluster, 10)
    cluster.note_start()
    cluster.start(0)
    assert told(cluster.urls[0]) == FORMER
    cluster.backends[0].frozen = None
    assert told(cluster.urls[0]) == [*FORMER, (25, "cleared", "outlier-4-15")]


def test_a_webhook_that_comes_with_the_upgrade_gets_the_last_days_events_above_any_older_logs(tmp_path):
    with (
        receiving() as hook,
        closing(Cluster(small_site(tmp_path), tmp_path, 1, webhook=hook.url)) as cluster,
    ):
        save_former(cluster, 3, [4])
        cluster.start(0)
        cluster.save(outliers=[6], times=3)
        eventually(lambda: len(hook.accepted) == 2)
    assert [change[1] for change in changes(hook.accepted)] == [ALARM, "outlier-6-5"]
    assert 10**15 < hook.accepted[0]["sequence"] < hook.accepted[1]["sequence"]


@pytest.mark.parametrize("derived", ["sound", "damaged", "of another log"])
def test_no_round_is_judged_again_if_91df9bd_left_a_sound_derived_file(tmp_path, monkeypatch, derived):
    folder, taken, take = unpack("91df9bd.tar.xz", tmp_path) / "data/b", [], LegacyIndex.take
    truth = list(oddspan.Results(tmp_path / "backup").events())
    if derived == "damaged":
        (folder / "derived.sqlite").write_bytes(b"x" * 8192)
    elif derived == "of another log":
        for path in unpack("aa77a72.tar.xz", tmp_path / "other").glob("data/b/derived.*"):
            shutil.copy(path, folder)
    monkeypatch.setattr(LegacyIndex, "take", lambda *all: taken.append(all) or take(*all))
    assert list(oddspan.Results(folder).events()) == truth
    assert bool(taken) == (derived != "sound")


def test_an_action_on_an_alarm_that_other_delays_move_or_remove_is_still_shown(cluster):
    cluster.save_note(encode_note(Act(b"1", ("outlier-4-14",), "day shift", "moved")))
    cluster.save_note(encode_note(Act(b"2", ("outlier-7-1", "unreached-2"), "day shift", "removed")))
    cluster.note_start()
    cluster.start(0)
    events = answered(f"{cluster.urls[0]}/api/events", after=3)
    assert [(each["change"], each["alarm"], each["comment"], bool(each["reason"])) for each in events] == [
        ("acknowledged", "outlier-4-15", "moved", False),
        ("acknowledged", "outlier-7-1", "removed", True),
        ("acknowledged", "unreached-2", "removed", True),
    ]
    listed = answered(f"{cluster.urls[0]}/api/alarms")["alarms"]
    assert {each["id"]: each["state"] for each in listed} == {"outlier-4-15": "standing", ALARM: "returned"}
    assert "moved" in report(oddspan.Results(cluster.urls[0]))


def test_actions_of_aa77a72_keep_their_events(cluster):
    now_ms = START_MS + 27 * HOUR_MS
    for action in (
        Act(b"1", (ALARM,), "", "", lasts_ms=60_000, stamp=ActionStamp(START_MS, now_ms)),
        PlanWorks(b"2", [(5, 6)], None, None, None, 1000, START_MS, "", "", ActionStamp(START_MS, now_ms)),
        EndWorks(b"3", 1, "", "", ActionStamp(START_MS, now_ms + 5000)),
    ):
        cluster.save_note(encode_note(action))
    cluster.note_start()
    cluster.start(0)
    assert [each[1] for each in told(cluster.urls[0])[3:]] == ["shelved", "works_planned", "works_ended"]


def site_with_times(tmp_path, heading, times):
    folder = small_site(tmp_path).folder
    for old in folder.glob("readings.*"):
        old.unlink()
    names = ",".join(f"S{sensor}" for sensor in range(40))
    rows = (f"{time}" + ",0" * 40 for time in times)
    (folder / "readings.csv").write_text("\n".join([f"{heading},{names}", *rows, ""]))
    return load_site(folder)


def without_readings(log):
    (log.site.folder / "readings.csv").unlink()
    return History.begin(load_site(log.site.folder, need_readings=False))


@pytest.mark.parametrize("readings", ["none", "the next file has no dates"])
def test_works_and_shelves_of_aa77a72_on_dated_rounds_do_not_depend_on_the_readings(tmp_path, readings):
    log = Log(site_with_times(tmp_path, "time", [f"2027-03-01T{hour:02}:00:00Z" for hour in range(24)]))
    first_ms = int(1000 * log.site.start.timestamp())
    stamp = ActionStamp(first_ms, None)
    for hour in range(24):
        if hour == 3:
            works = PlanWorks(b"1", [(5, 6)], None, None, None, 9 * HOUR_MS // 2, first_ms, "", "", stamp)
            log.save_note(encode_note(works))
        save_former(log, 1, time_ms=first_ms + hour * HOUR_MS, unreached=[(5, 6)] * (hour >= 3))
    log.save_note(encode_note(Act(b"2", ("unreached-17",), "", "", lasts_ms=2 * HOUR_MS, stamp=stamp)))
    events = indexed(log).events(0, 9)
    assert events[-1].deed.shelf.until_round == 25 and events[-1].event.alarm.severity
    history = without_readings(log)
    if readings != "none":
        history = History.begin(site_with_times(tmp_path, "time (s)", range(0, 400_000, 7200)))
    assert indexed(log, history=history).events(0, 9) == events


@pytest.fixture
def on_elapsed_hours(tmp_path):
    """aa77a72 saved a shelf and works of ten hours in round 19, and no round has a time."""
    site, stamp = site_with_times(tmp_path, "time (s)", range(0, 216_000, 3600)), ActionStamp(START_MS, None)
    with closing(Cluster(site, tmp_path, 1)) as cluster:
        save_former(cluster, 20, [4], version=3)
        for action in (
            Act(b"1", (ALARM,), "", "", lasts_ms=10 * HOUR_MS, stamp=stamp),
            PlanWorks(b"2", [(5, 6)], None, None, None, 10 * HOUR_MS, START_MS, "", "", stamp),
        ):
            cluster.save_note(encode_note(action))
        save_former(cluster, 4, [4], version=3, unreached=[(5, 6)])
        yield cluster


@pytest.mark.parametrize("pin", [False, True])
def test_open_shelves_and_works_of_aa77a72_on_elapsed_times_keep_their_rounds(on_elapsed_hours, pin):
    cluster, url = on_elapsed_hours, on_elapsed_hours.urls[0]
    cluster.note_start()
    cluster.start(0)
    events = answered(f"{url}/api/events")
    if pin:
        http.post(f"{url}/api/sensor/pin", json={"name": "S9"}).raise_for_status()
    assert [each["state"] for each in answered(f"{url}/api/works")] == ["active"]
    assert answered(f"{url}/api/events") == events
    cluster.save(outliers=[4], unreached=[(5, 6)], times=30)
    assert [each["state"] for each in answered(f"{url}/api/works")] == ["over"]
    assert [each[:2] for each in told(url)[3:]] == [(29, "unshelved"), (39, "raised")]


def test_once_converted_actions_on_elapsed_times_are_the_same_without_the_readings(on_elapsed_hours, caplog):
    (log := on_elapsed_hours).note_start()
    log.save(outliers=[4], times=30)
    events = save_findings(log).events(0, 9)
    assert indexed(log, history=without_readings(log)).events(0, 9) == events
    assert (events[-1].event.round, caplog.messages) == (29, [])


def test_a_conversion_counts_a_shelf_of_0_2_0_by_the_file_beside_it(on_elapsed_hours, tmp_path):
    """That release saved the interval nowhere, so two files give one log."""
    save_former(log := on_elapsed_hours, 30, [4], version=3)

    def ends(history):
        events = (each.event for each in indexed(log, history=history).events(0, 9) if hasattr(each, "event"))
        return [each.round for each in events if each.change == "unshelved"]

    assert ends(History.begin(log.site)) == [29]
    other = History.begin(site_with_times(tmp_path, "time (s)", range(0, 432_000, 7200)))
    assert ends(other) == [24]


def test_a_conversion_without_the_readings_says_that_the_ends_of_such_actions_are_unknown(
    on_elapsed_hours, caplog
):
    indexed(on_elapsed_hours, history=without_readings(on_elapsed_hours))
    (message,) = caplog.messages
    assert "unknown" in message and "--site" in message
