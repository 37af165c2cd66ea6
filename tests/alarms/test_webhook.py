import asyncio
import random
import shutil
import threading
import time
from contextlib import closing

import pytest

from harness.sites import random_site, with_cells
from harness.station.port import port_server_for, tell
from harness.web import pagers, receiver
from harness.web.alarms import ALARM, busy_log, history_to_lend, post, withheld
from harness.web.fake import Cluster, Log, decide, indexed, served, slight
from harness.web.helpers import answered, eventually, get, http, small_site, with_sensor
from harness.web.receiver import changes, handled
from oddspan.alarms.findings import Started
from oddspan.alarms.notes import Delivered, encode_note
from oddspan.api.models import DiskSpace
from oddspan.api.watch import StatusWatch
from oddspan.history.index import AlarmIndex
from oddspan.log.decision import LACKS_REVISION, refused
from oddspan.paging import deliveries, indexer, stalls, webhook
from oddspan.paging.early import EarlyPages
from oddspan.paging.receiver import Receiver

hook, impatient = receiver.hook, pagers.impatient


def noted(cluster):
    """How often a leader has saved the webhook's progress."""
    return len(cluster.notes_of(Delivered))


def test_the_webhook_tells_each_change_once_in_order_when_nothing_fails(tmp_path, hook):
    with served(small_site(tmp_path), tmp_path, stations=2, webhook=hook.url) as cluster:
        cluster.save(outliers=slight(4), times=3)
        post(cluster.urls[1], "acknowledge", comment="seen")
        post(cluster.urls[0], "shelve", seconds=360)
        cluster.save(unreached=[(10, 30)], times=12)
        eventually(lambda: len(changes(hook.accepted)) >= 6)
    assert changes(hook.accepted) == [
        ("raised", ALARM, 2, False),
        ("acknowledged", ALARM, 2, False),
        ("shelved", ALARM, 2, True),
        ("raised", "unreached-12", 12, False),
        ("hidden", ALARM, 12, True),
        ("unshelved", ALARM, 14, False),
    ]
    assert hook.accepted[1]["changes"][0]["action"]["comment"] == "seen"


def test_a_station_whose_disk_is_filling_tells_the_webhook_once_a_day(tmp_path, hook):
    with served(small_site(tmp_path), tmp_path, stations=2, webhook=hook.url) as cluster:
        cluster.backends[1].disk = DiskSpace(200 * 10**6, 20, True)
        eventually(lambda: hook.accepted)
        cluster.save(outliers=slight(4), times=3)
        eventually(lambda: told(hook, "raised"))
    assert [each[:2] for each in changes(hook.accepted)] == [("disk_filling", "disk-b"), ("raised", ALARM)]
    warning, alarm = hook.accepted
    assert "station b: its disk has 200 MB free" in warning["changes"][0]["reason"]
    assert not warning["saved"] and warning["sequence"] < alarm["sequence"]


def test_a_refused_warning_of_a_filling_disk_comes_again_and_counts_as_no_failure(
    tmp_path, hook, monkeypatch
):
    monkeypatch.setattr(webhook, "DISK_RETRY_S", 0.05)
    monkeypatch.setattr(stalls, "FAILING_S", 0)
    hook.status = 422
    with served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        cluster.backends[0].disk = DiskSpace(200 * 10**6, 20, True)
        eventually(lambda: len(hook.refused) > 5)
        assert "webhook" not in get(f"{cluster.urls[0]}/api/status")["stalls"]
        hook.status = 204
        assert eventually(lambda: told(hook, "disk_filling")) == ["disk-a"]


def test_the_webhook_loses_nothing_through_refusals_restarts_and_failover(tmp_path, hook):
    def saved():
        return [each for each in list(hook.accepted) if each["saved"]]

    rng = random.Random(3)
    with served(small_site(tmp_path), tmp_path, stations=2, webhook=hook.url) as cluster:
        for turn in range(6):
            hook.status = 500
            refusals = len(hook.refused)
            busy_log(cluster, turn, 60)
            eventually(lambda: len(hook.refused) > refusals)  # noqa: B023
            hook.status, accepted = 204, len(saved())
            eventually(lambda: len(saved()) > accepted)  # noqa: B023
            index = "ab".index(cluster.leader)
            cluster.stop(index)
            cluster.leader = rng.choice("ab")
            cluster.wake()
            cluster.start(index)
        cluster.save(unreached=[(0, 1)], times=14)
        cluster.save(times=10)
        last = cluster.tip.rounds - 1
        eventually(lambda: changes(saved())[-1][2] == last)
        url, events = f"{cluster.urls[0]}/api/events", []
        while page := get(url, after=len(events), limit=1000):
            events += page
    first = {}
    for delivery in saved():
        assert first.setdefault(delivery["sequence"], delivery) == delivery
    sent = [
        change for each in handled(hook.accepted) for change in each["changes"] if change["kind"] != "saving"
    ]
    assert sent == [{key: event[key] for key in sent[0]} for event in events]


def test_a_failing_webhook_is_logged_once_and_never_with_its_url(tmp_path, hook, caplog):
    caplog.set_level("INFO")
    hook.status = 500
    with served(small_site(tmp_path), tmp_path, webhook=f"{hook.url}secret") as cluster:
        cluster.save(outliers=[4], times=3)
        eventually(lambda: len(hook.refused) > 3)
        hook.status = 204
        eventually(lambda: "no longer failing" in caplog.text)
    assert caplog.text.count("the webhook failed: <Response [500") == 1
    assert "secret" not in caplog.text


def test_a_webhook_added_to_an_old_log_starts_a_day_back(tmp_path, hook):
    with closing(Cluster(small_site(tmp_path), tmp_path, 1, webhook=hook.url)) as cluster:
        cluster.save(outliers=[4], times=3)
        cluster.save(outliers=[4, 6], times=2880)
        cluster.start(0)
        eventually(lambda: hook.accepted)
    assert changes(hook.accepted) == [("raised", "outlier-6-5", 5, False)]


def test_a_new_leader_does_not_repeat_what_is_known_to_be_delivered(tmp_path, hook):
    with served(small_site(tmp_path), tmp_path, stations=2, webhook=hook.url) as cluster:
        cluster.save(outliers=[4], times=3)
        eventually(lambda: noted(cluster) == 1)
        cluster.stop(0)
        cluster.leader = "b"
        cluster.save(outliers=[4, 6], times=3)
        eventually(lambda: noted(cluster) == 2)
    assert [change[1] for change in changes(hook.accepted)] == [ALARM, "outlier-6-5"]


def test_a_receiver_that_ignores_old_numbers_loses_nothing_after_a_new_log(tmp_path, hook):
    for folder, rounds in ("old", 120), ("new", 0):
        with served(small_site(tmp_path), tmp_path / folder, webhook=hook.url) as cluster:
            cluster.stop(0)
            cluster.save(times=rounds)
            cluster.save(outliers=[4], times=3)
            cluster.start(0)
            eventually(lambda: hook.accepted and hook.accepted[-1]["log"] == cluster.id)
    assert [change[1] for change in changes(handled(hook.accepted))] == ["outlier-4-122", ALARM]
    assert hook.accepted[0]["log"] != hook.accepted[1]["log"] == cluster.id


def test_a_receiver_that_ignores_old_numbers_loses_nothing_after_a_backup_is_restored(tmp_path, hook):
    with served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        cluster.save(outliers=[4], times=3)
        eventually(lambda: noted(cluster) == 1)
        backup = cluster.tip
        cluster.save(outliers=[4], times=20)
        cluster.save(outliers=[4, 6], times=3)
        eventually(lambda: noted(cluster) == 2)
        cluster.stop(0)
        del cluster.entries[backup.rounds :], cluster.notes[backup.notes :]
        cluster.tip = backup
        cluster.start(0)
        cluster.save(outliers=[4, 8], times=3)
        eventually(lambda: noted(cluster) == 2)
    assert [change[1] for change in changes(handled(hook.accepted))] == [ALARM, "outlier-6-25", "outlier-8-5"]


@pytest.mark.parametrize(
    ("reason", "kinds"), [(LACKS_REVISION, ["outlier"]), ("no gateway", ["unreached", "outlier"])]
)
def test_a_station_that_lacks_a_revision_does_not_tell_that_the_site_is_unreached(tmp_path, reason, kinds):
    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.pending += [refused(number, reason, 40, 2) for number in range(12)]
        cluster.pending += [decide(cluster.site, number, [4]) for number in range(12, 15)]
        cluster.saving = False
        told = eventually(lambda: get(f"{cluster.urls[0]}/api/pending/alarms"))
        assert [each["kind"] for each in told] == kinds


def test_every_unsaved_alarm_of_a_flood_is_listed(tmp_path):
    with served(site := small_site(tmp_path, 3100), tmp_path) as cluster:
        cluster.pending += [decide(site, number, range(3001)) for number in range(3)]
        cluster.saving = False
        told = eventually(lambda: answered(f"{cluster.urls[0]}/api/pending/alarms"))
        assert sorted(each["alarm"] for each in told) == sorted(f"outlier-{n}-2" for n in range(3001))


def test_withheld_verdicts_raise_alarms_and_so_do_those_after_their_revision_is_taken_back(tmp_path):
    with served(site := small_site(tmp_path), tmp_path) as cluster:
        cluster.backends[0].lent[b"seal"] = history_to_lend(cluster, tmp_path)
        cluster.pending += [withheld(site, number, [4]) for number in range(4)]
        cluster.pending += [decide(site, number, [6]) for number in range(4, 8)]
        cluster.saving = False
        told = eventually(lambda: get(f"{cluster.urls[0]}/api/pending/alarms"))
        assert [each["alarm"] for each in told] == ["outlier-4-2", "outlier-6-6"]


def test_a_lone_station_shows_the_verdict_under_a_borrowed_revision_while_it_is_pending(tmp_path):
    with served(site := small_site(tmp_path), tmp_path) as cluster:
        cluster.backends[0].lent[b"seal"] = history_to_lend(cluster, tmp_path)
        cluster.pending.append(withheld(site, 0, [4]))
        cluster.saving = False
        (shown,) = eventually(lambda: get(f"{cluster.urls[0]}/api/pending"))
        listed = [each["sensor"] for channel in shown["channels"].values() for each in channel["threshold"]]
        assert (shown["revision"], shown["status"], listed) == (1, "complete", [site.names[4]])


def test_pending_rounds_raise_alarms_under_numbers_that_were_withdrawn(tmp_path):
    with served(site := small_site(tmp_path), tmp_path) as cluster:
        url = f"{cluster.urls[0]}/api/pending/alarms"
        cluster.pending += [decide(site, number, [4]) for number in range(9)]
        cluster.saving = False
        assert [each["alarm"] for each in eventually(lambda: get(url))] == ["outlier-4-2"]
        cluster.pending[:] = [decide(site, number, [6]) for number in range(4)]
        cluster.backends[0].recounted += 1
        assert [each["alarm"] for each in get(url)] == ["outlier-6-2"]


def test_alarms_keep_their_ids_though_they_are_asked_for_before_a_revision_is_lent_again(tmp_path):
    with served(site := small_site(tmp_path), tmp_path) as cluster:
        url = f"{cluster.urls[0]}/api/pending/alarms"
        cluster.pending += [decide(site, number, [2]) for number in range(3)]
        cluster.pending += [withheld(site, number, [4, 6]) for number in range(3, 7)]
        cluster.saving = False
        assert [each["alarm"] for each in eventually(lambda: get(url))] == ["outlier-2-2"]
        cluster.backends[0].lent[b"seal"] = history_to_lend(cluster, tmp_path)
        cluster.pending += [withheld(site, number, [4]) for number in range(7, 11)]
        assert [each["alarm"] for each in get(url)] == ["outlier-2-2", "outlier-4-5", "outlier-6-5"]


@pytest.mark.parametrize(("doubted", "absences"), [(16, []), (0, ["unreached-13"])])
def test_refusals_after_a_restart_take_back_no_borrowed_revision(tmp_path, doubted, absences):
    with served(site := small_site(tmp_path), tmp_path) as cluster:
        cluster.backends[0].lent[b"seal"] = history_to_lend(cluster, tmp_path)
        cluster.backends[0].doubted = doubted
        cluster.pending += [withheld(site, number, [4]) for number in range(4)]
        cluster.pending += [refused(number, "no gateway", 40, 2) for number in range(4, 16)]
        cluster.pending += [withheld(site, number, [4]) for number in range(16, 20)]
        cluster.saving = False
        told = eventually(lambda: get(f"{cluster.urls[0]}/api/pending/alarms"))
        assert [each["alarm"] for each in told] == ["outlier-4-2", *absences]


@pytest.mark.parametrize(("has_seen_them", "absences"), [(False, []), (True, ["unreached-9"])])
def test_a_station_that_was_cut_off_pages_no_absence_for_the_rounds_that_passed_unseen(
    tmp_path, has_seen_them, absences
):
    """The gateways may reach it again before the stations that have judged those rounds."""
    site = small_site(tmp_path)
    mesh = random_site(tmp_path / "mesh", "star", site.sensors, rounds=20)
    port_server, slots, decisions = port_server_for(mesh, 1), mesh.round_slots, []
    for number in range(13) if has_seen_them else (0, 12):
        for slot in number * slots + 5, (number + 1) * slots - 5:
            decisions += tell(port_server, 0, 30 * slot / slots, slot)[1]
    assert [(each.round, each.status) for each in decisions[:12]] == [(n, "refused") for n in range(12)]
    with served(site, tmp_path) as cluster:
        cluster.pending += [*decisions[:12], *(decide(site, number, [4]) for number in range(12, 15))]
        cluster.saving = False
        told = eventually(lambda: get(f"{cluster.urls[0]}/api/pending/alarms"))
        assert [each["alarm"] for each in told] == [*absences, "outlier-4-14"]


@pytest.mark.parametrize("restarted", [False, True])
def test_an_id_that_was_paged_by_a_station_that_missed_the_rise_becomes_another_name_of_the_alarm(
    tmp_path, hook, impatient, restarted
):
    with served(site := small_site(tmp_path), tmp_path, stations=2, webhook=hook.url) as cluster:
        url, backend = cluster.urls[0], cluster.backends[1]
        backend.frozen = cluster.tip
        cluster.save(outliers=[4], times=5)
        cluster.pending += [decide(site, number, [4]) for number in range(5, 9)]
        eventually(lambda: told(hook, "unsaved_raised") == ["outlier-4-7"])
        if restarted:
            cluster.stop(1)
        pending, cluster.pending = cluster.pending, []
        for decision in pending:
            cluster.save(decision)
        backend.frozen = None
        if restarted:
            cluster.start(1)
        eventually(lambda: told(hook, "merged") == ["outlier-4-7"])
        (listed,) = post(url, "acknowledge", "outlier-4-7").json()["alarms"]
        assert (listed["id"], listed["state"]) == (ALARM, "standing")
        # The other station may stand in for a slow leader, and its repeat is the very same delivery.
        first, *repeats = (each for each in list(hook.accepted) if each["changes"][0]["change"] == "raised")
        assert changes([first]) == [("raised", ALARM, 2, False)] and repeats == [first] * len(repeats)
        assert get(f"{url}/api/events", alarm="outlier-4-7")[0]["same_as"] == ALARM
        eventually(lambda: not list(cluster.options[1].folder.glob("paged-*")))


def test_a_paged_alarm_that_no_saved_round_raises_is_raised_under_its_id(tmp_path, hook, impatient):
    with served(site := small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        cluster.pending += [decide(site, number, [4]) for number in range(3)]
        cluster.saving = False
        eventually(lambda: told(hook, "unsaved_raised") == [ALARM])
        cluster.save(status="refused", times=3)
        cluster.pending, cluster.saving = [], True
        eventually(lambda: told(hook, "raised") == [ALARM])
        cluster.save(outliers=[4], times=5)
        assert [each["id"] for each in answered(f"{cluster.urls[0]}/api/alarms")["alarms"]] == [ALARM]


def test_one_fast_clock_before_a_restore_costs_a_receiver_that_goes_by_numbers_nothing(tmp_path, hook):
    with served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        backup = cluster.tip
        for sensor in 4, 6:
            if sensor == 4:
                cluster.save_note(encode_note(Started("a", 2**52)))
            cluster.save(outliers=[sensor], times=3)
            eventually(lambda: noted(cluster))
            cluster.stop(0)
            del cluster.entries[backup.rounds :], cluster.notes[backup.notes :]
            cluster.tip = backup
            cluster.start(0)
    assert [change[1] for change in changes(handled(hook.accepted))] == [ALARM, "outlier-6-2"]


@pytest.mark.parametrize("ever_right", [True, False], ids=["since the restore", "all along"])
def test_one_unset_clock_of_two_costs_such_a_receiver_nothing_after_a_restore(
    tmp_path, hook, monkeypatch, ever_right
):
    def note_start(log):
        is_right = ever_right and not hook.accepted
        log.save_note(encode_note(Started("a", now_us := time.time_ns() // 1000)))
        log.save_note(encode_note(Started("b", now_us if is_right else 40_000_000)))

    monkeypatch.setattr(Log, "note_start", note_start)
    with served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        backup = cluster.tip
        for sensor in 4, 6:
            cluster.save(outliers=[sensor], times=3)
            eventually(lambda: noted(cluster))
            cluster.stop(0)
            del cluster.entries[backup.rounds :], cluster.notes[backup.notes :]
            cluster.tip = backup
            cluster.start(0)
    assert [change[1] for change in changes(handled(hook.accepted))] == [ALARM, "outlier-6-2"]


def test_of_rounds_that_may_be_saved_none_is_listed_and_only_verdicts_raise_alarms(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.backends[0].doubted = 15
        cluster.pending += [refused(number, "no gateway", 40, 2) for number in range(12)]
        cluster.pending += [decide(cluster.site, number, [4]) for number in range(12, 16)]
        cluster.saving = False
        told = eventually(lambda: get(f"{cluster.urls[0]}/api/pending/alarms"))
        assert [(each["kind"], each["round"]) for each in told] == [("outlier", 14)]
        assert [each["round"] for each in get(f"{cluster.urls[0]}/api/pending")] == [15]


@pytest.mark.parametrize("restarted", [False, True])
def test_a_survivor_tells_that_it_cannot_save_and_sends_pending_alarms_without_displacing_saved_ones(
    tmp_path, hook, impatient, restarted
):
    with served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        url, backend = cluster.urls[0], cluster.backends[0]
        cluster.save(outliers=[4], times=3)
        eventually(lambda: noted(cluster) == 1)
        # The restart has left round 3 undecided.
        cluster.pending += [decide(cluster.site, number, [4, 6]) for number in (4, 5)]
        if restarted:
            cluster.stop(0)
        cluster.saving, backend.serving = False, not restarted
        if restarted:
            cluster.start(0)
        eventually(lambda: len(hook.accepted) == 2)
        assert get(f"{url}/api/pending/alarms") == []
        cluster.pending += [decide(cluster.site, number, [4, 6]) for number in (6, 7)]
        eventually(lambda: len(hook.accepted) == 3)
        assert get(f"{url}/api/pending/alarms") == hook.accepted[2]["changes"]

        pending, cluster.pending = cluster.pending, []
        cluster.save(status="refused")
        for decision in pending:
            cluster.save(decision)
        cluster.saving = backend.serving = True
        eventually(lambda: len(hook.accepted) == 5)
        assert get(f"{url}/api/pending/alarms") == []
    sent = [(each["saved"], *change[:2]) for each in handled(hook.accepted) for change in changes([each])]
    assert len(hook.accepted) == 5 and sent[:3] == [
        (True, "raised", ALARM),
        (False, "not_saving", "saving-a-0"),
        (False, "unsaved_raised", "outlier-6-6"),
    ]
    assert sorted(sent[3:]) == [(False, "saving_again", "saving-a-0"), (True, "raised", "outlier-6-6")]
    assert "waiting to hear from b" in hook.accepted[1]["changes"][0]["reason"]


def test_a_saved_alarm_does_not_wait_until_the_log_is_told_what_went_ahead(
    tmp_path, hook, impatient, monkeypatch
):
    """The end of the outage does wait for that, so either of the two may come first."""
    released, notes = threading.Event(), EarlyPages.notes
    monkeypatch.setattr(EarlyPages, "notes", lambda *given: released.wait(60) and notes(*given))
    with served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        pending = [decide(cluster.site, number, [4]) for number in range(3)]
        cluster.saving, cluster.pending = False, pending
        eventually(lambda: told(hook, "unsaved_raised"))
        cluster.pending = []
        for decision in pending:
            cluster.save(decision)
        cluster.saving = True
        assert eventually(lambda: told(hook, "raised")) == [ALARM]
        assert not told(hook, "saving_again")
        released.set()
        eventually(lambda: told(hook, "saving_again"))
    assert [*handled(hook.accepted)] == hook.accepted


@pytest.mark.parametrize("change", ["raised", "unsaved_raised"], ids=["its event is saved", "only its round"])
def test_a_survivor_sends_the_saved_alarms_that_a_dead_leader_had_not(
    tmp_path, hook, impatient, monkeypatch, change
):
    monkeypatch.setattr(indexer, "GRACE_S", 0 if change == "raised" else 3600)
    with served(small_site(tmp_path), tmp_path, stations=2, webhook=hook.url) as cluster:
        cluster.stop(0)
        cluster.save(outliers=[4], times=3)
        if change == "raised":
            answered(f"{cluster.urls[1]}/api/alarms")
        cluster.pending += [decide(cluster.site, number, [4, 6]) for number in (3, 4, 5)]
        cluster.saving = False
        eventually(lambda: len(changes(hook.accepted)) == 3)
    assert [each[0] for each in changes(handled(hook.accepted))] == ["not_saving", change, "unsaved_raised"]


def test_a_station_that_is_merely_cut_off_hides_no_delivery_of_the_leaders(tmp_path, hook, impatient):
    with served(small_site(tmp_path), tmp_path, stations=2, webhook=hook.url) as cluster:
        hook.status = 500
        cluster.save(outliers=[4], times=3)
        cluster.save(outliers=[4, 6], times=3)
        cluster.stop(0)
        cluster.backends[1].frozen, hook.status = cluster.tip, 204
        eventually(lambda: any(not each["saved"] for each in hook.accepted))
        cluster.start(0)
        eventually(lambda: "outlier-6-5" in told(hook, "raised"))
    saved = [each for each in handled(hook.accepted) if each["saved"]]
    assert [change[1] for change in changes(saved)] == [ALARM, "outlier-6-5"]


def told(hook, change):
    return [each[1] for each in changes(list(hook.accepted)) if each[0] == change]


def stalled(cluster):
    return get(f"{cluster.urls[0]}/api/status")["stalls"].get("webhook")


def test_a_delivery_that_is_always_refused_keeps_no_other_alarm_from_the_receiver(
    tmp_path, hook, impatient, monkeypatch
):
    monkeypatch.setattr(stalls, "FAILING_S", 0.1)
    hook.dislikes = lambda body: any(each["alarm"] == ALARM for each in body["changes"])
    with served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        cluster.save(outliers=[4, 6], times=3)
        cluster.save(outliers=[4, 6, 8], times=3)
        eventually(lambda: len(told(hook, "unsaved_raised")) == 2)
        eventually(lambda: "keeps refusing one" in (stalled(cluster) or "") and cluster.backends[0].fit)
        assert "oddspan_webhook_deliveries_total 0.0" in http.get(f"{cluster.urls[0]}/metrics").text
        assert sorted(told(hook, "unsaved_raised")) == ["outlier-6-2", "outlier-8-5"]
        hook.dislikes = lambda body: False
        eventually(lambda: len(told(hook, "raised")) == 3 and not stalled(cluster))
    saved = [each for each in handled(hook.accepted) if each["saved"]]
    assert [change[1] for change in changes(saved)] == [ALARM, "outlier-6-2", "outlier-8-5"]


def test_a_receiver_that_refuses_notices_still_gets_the_alarms(tmp_path, hook, impatient):
    hook.dislikes = lambda body: body["changes"][0]["kind"] == "saving"
    with served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        cluster.pending += [decide(cluster.site, number, [4]) for number in range(3)]
        cluster.saving = False
        eventually(lambda: told(hook, "unsaved_raised") == [ALARM])
        cluster.pending, cluster.saving = [], True
        cluster.save(outliers=[4], times=3)
        eventually(lambda: told(hook, "raised") == [ALARM])


def test_a_long_pause_is_a_stall_that_no_other_leader_cuts_short(tmp_path, hook, impatient, monkeypatch):
    monkeypatch.setattr(stalls, "FAILING_S", 0.1)
    hook.status, hook.headers = 503, {"Retry-After": "600"}
    with served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        cluster.save(outliers=[4], times=3)
        eventually(lambda: stalled(cluster))
        eventually(lambda: cluster.backends[0].fit)  # An impatient station is unfit while its index lags.
        assert len(hook.refused) == 1 and stalled(cluster)


def test_a_restart_loses_no_saving_again(tmp_path, hook, impatient):
    with served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        cluster.save(times=2)
        cluster.saving = False
        eventually(lambda: told(hook, "not_saving"))
        cluster.stop(0)
        cluster.saving = True
        cluster.save()
        cluster.start(0)
        eventually(lambda: told(hook, "saving_again") == ["saving-a-0"])
        eventually(lambda: not list(cluster.options[0].folder.glob("not-saving-*")))


@pytest.mark.parametrize("saving", [True, False])
def test_a_crack_is_told_while_the_index_is_rebuilt(tmp_path, hook, impatient, monkeypatch, saving):
    monkeypatch.setattr(indexer, "PATIENCE_S", 0.05)
    rebuilt, take = threading.Event(), AlarmIndex.advance
    with served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        cluster.save(outliers=[4], times=3)
        eventually(lambda: noted(cluster) == 1)
        cluster.stop(0)
        cluster.save(outliers=[4], times=2500)
        (cluster.options[0].folder / "derived.sqlite").unlink()
        monkeypatch.setattr(AlarmIndex, "advance", lambda *arguments: rebuilt.wait() and take(*arguments))
        cluster.start(0)
        try:
            cracked = [decide(cluster.site, number, [4, 6]) for number in range(2503, 2506)]
            cluster.pending, cluster.saving = [] if saving else cracked, saving
            for decision in cracked if saving else ():
                cluster.save(decision)
            eventually(lambda: told(hook, "unsaved_raised"))
        finally:
            rebuilt.set()
        cluster.pending, cluster.saving = [], True
        for decision in () if saving else cracked:
            cluster.save(decision)
        eventually(lambda: told(hook, "raised") == [ALARM, "outlier-6-2505"])
    assert told(hook, "unsaved_raised") == ["outlier-6-2505"]


def test_keys_tell_deliveries_apart_where_a_clock_ran_ahead_before_a_restore(tmp_path, hook):
    with served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        for name in "ab":
            cluster.save_note(encode_note(Started(name, 2**52)))
        backup = cluster.tip
        for sensor in 4, 6:
            hook.status, refusals = 500, len(hook.refused)
            cluster.save(outliers=[sensor], times=3)
            eventually(lambda: len(hook.refused) > refusals)  # noqa: B023
            hook.status = 204
            eventually(lambda: f"outlier-{sensor}-2" in told(hook, "raised"))  # noqa: B023
            cluster.stop(0)
            del cluster.entries[backup.rounds :], cluster.notes[backup.notes :]
            cluster.tip = backup
            cluster.start(0)
    assert len(hook.keys) >= 4
    assert len(set(hook.keys)) == 2


def test_a_first_alarm_waits_for_a_receiver_that_is_down_for_over_a_day(tmp_path, hook):
    hook.status = 500
    with served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        cluster.save(outliers=[4], times=3)
        eventually(lambda: hook.refused)
        cluster.stop(0)
        cluster.save(outliers=[4], times=2880)
        cluster.save(outliers=[4, 6], times=3)
        hook.status = 204
        cluster.start(0)
        eventually(lambda: "outlier-6-2885" in told(hook, "raised"))
    assert told(hook, "raised") == [ALARM, "outlier-6-2885"]


def test_a_failing_leader_gives_way_between_the_end_of_a_pause_and_its_next_try(
    tmp_path, hook, impatient, monkeypatch
):
    monkeypatch.setattr(stalls, "FAILING_S", 0.1)
    monkeypatch.setattr(webhook, "HANDOVER_S", 3600)
    hook.status, hook.headers = 503, {"Retry-After": "1"}
    with served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        cluster.save(outliers=[4], times=3)
        eventually(lambda: len(hook.refused) == 2)
        eventually(lambda: not cluster.backends[0].fit)
        assert len(hook.refused) == 2


@pytest.mark.parametrize("renamed", [False, True])
def test_a_revision_does_not_change_a_delivery_that_is_repeated(tmp_path, hook, renamed):
    hook.status = 500
    with served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        name = cluster.site.name
        cluster.save(times=2)
        cluster.edit(**with_sensor("NEW"))
        works = {"sensors": ["S4", "NEW"], "seconds": 3600}
        http.post(f"{cluster.urls[0]}/api/works", json=works).raise_for_status()
        eventually(lambda: hook.refused)
        cluster.stop(0)
        if renamed:
            cluster.edit(toml={f'name = "{name}"': 'name = "Renamed"'})
        else:
            cluster.edit(sensors=with_cells("x", S4="77", NEW="78"))
        cluster.save(outliers=[6], times=3)
        hook.status = 204
        cluster.start(0)
        eventually(lambda: told(hook, "raised"))
    repeated, later = hook.accepted
    assert repeated == hook.refused[0]
    assert len(set(hook.keys)) == 2
    assert [place["name"] for place in repeated["changes"][0]["places"]] == ["S4", "NEW"]
    assert later["site"] == ("Renamed" if renamed else name)


def test_a_refusal_that_asks_for_a_pause_holds_up_no_later_alarm(tmp_path, hook, impatient):
    hook.dislikes = lambda body: body["changes"][0]["change"] == "acknowledged"
    hook.headers = {"Retry-After": "3600"}
    with served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        cluster.save(outliers=[4], times=3)
        eventually(lambda: post(cluster.urls[0], "acknowledge").is_success)
        eventually(lambda: hook.refused)
        cluster.save(outliers=[4, 6], times=3)
        eventually(lambda: told(hook, "unsaved_raised") == ["outlier-6-5"])
    assert len(hook.refused) == 1


def test_a_station_that_stands_in_keeps_the_pause_that_the_leader_was_asked_for(tmp_path, hook, monkeypatch):
    monkeypatch.setattr(indexer, "STALL_S", 3600)
    monkeypatch.setattr(StatusWatch, "TICK_S", 0.02)
    hook.status, hook.headers = 503, {"Retry-After": "3600"}
    with served(small_site(tmp_path), tmp_path, stations=2, webhook=hook.url) as cluster:
        answered(f"{cluster.urls[1]}/api/alarms")
        cluster.save(outliers=[4], times=3)
        eventually(lambda: any(note.id.startswith("pause_") for note in cluster.notes))
        cluster.stop(0)
        hook.status = 204
        monkeypatch.setattr(indexer, "STALL_S", 0.1)
        cluster.save(outliers=[4, 6], times=3)
        eventually(lambda: hook.accepted)
    assert (len(hook.refused), changes(hook.accepted)) == (1, [("unsaved_raised", "outlier-6-5", 5, False)])


def test_of_stations_that_all_tried_only_one_posts_the_backlog(tmp_path, hook, monkeypatch):
    monkeypatch.setattr(indexer, "STALL_S", 0.1)
    monkeypatch.setattr(StatusWatch, "TICK_S", 0.02)
    hook.status = 500
    with served(small_site(tmp_path), tmp_path, stations=3, webhook=hook.url) as cluster:
        cluster.save(outliers=[4], times=3)
        for _ in range(150):
            eventually(lambda: post(cluster.urls[0], "acknowledge").is_success)
        for url in cluster.urls:
            eventually(lambda: "failures_total 0.0" not in http.get(f"{url}/metrics").text)  # noqa: B023
        monkeypatch.setattr(indexer, "STALL_S", 5)
        hook.status = 204
        eventually(lambda: len({each["sequence"] for each in hook.accepted if each["saved"]}) == 151)
    saved = [each for each in hook.accepted if each["saved"]]
    assert len(list(handled(saved))) == 151 and len(saved) < 151 + 3 * webhook.UNNOTED


def test_the_parts_of_a_flood_keep_their_numbers_and_order_across_a_change_of_leader(tmp_path, hook):
    hook.dislikes = lambda body: len(hook.accepted) == 2
    with served(small_site(tmp_path, 700), tmp_path, stations=2, webhook=hook.url) as cluster:
        cluster.save(outliers=range(600), times=3)
        eventually(lambda: hook.refused)
        cluster.stop(0)
        cluster.leader, hook.dislikes = "b", lambda body: False
        cluster.save(outliers=[*range(600), 650], times=3)
        eventually(lambda: "outlier-650-5" in told(hook, "raised"))
        events = answered(f"{cluster.urls[1]}/api/events", limit=1000)
    assert hook.refused[0] in hook.accepted
    saved = [each for each in handled(hook.accepted) if each["saved"]]
    assert [each[1] for each in changes(saved)] == [each["alarm"] for each in events]


@pytest.mark.parametrize(
    ("by_majority", "lifted_s"), [((1, 1, 1), 5), ((1, 1, 0), 86_400), ((0, 0, 0), 86_400)]
)
def test_a_start_that_is_saved_late_lifts_no_number_to_one_fast_clock_once_all_have_upgraded(
    tmp_path, by_majority, lifted_s
):
    log, now_s = Log(small_site(tmp_path)), 1_800_000_000
    for name, ahead_s, rule in zip("abc", (86_400, 5, 0), by_majority, strict=True):
        log.save_note(encode_note(Started(name, 10**6 * (now_s + ahead_s), bool(rule))))
    assert indexed(log).progress.filed.sequence == 10**6 * (now_s + lifted_s)


def test_an_alarm_behind_a_refused_delivery_goes_ahead_from_one_station(
    tmp_path, hook, impatient, monkeypatch
):
    hook.dislikes = lambda body: body["changes"][0]["change"] == "acknowledged"
    with served(small_site(tmp_path), tmp_path, stations=3, webhook=hook.url) as cluster:
        cluster.save(outliers=[4], times=3)
        eventually(lambda: noted(cluster) and post(cluster.urls[0], "acknowledge").is_success)
        for url in cluster.urls:
            eventually(lambda: "failures_total 0.0" not in http.get(f"{url}/metrics").text)  # noqa: B023
        monkeypatch.setattr(indexer, "STALL_S", 5)
        cluster.save(outliers=[4, 6], times=3)
        eventually(lambda: any(note.id.startswith("ahead_") for note in cluster.notes))
        cluster.stop(0)
        cluster.save(outliers=[4, 6, 8], times=3)
        eventually(lambda: "outlier-8-8" in told(hook, "unsaved_raised"))
    assert told(hook, "unsaved_raised").count("outlier-6-5") == 1


@pytest.mark.parametrize("paused", ["raised", "unsaved_raised"])
def test_a_pause_holds_up_nothing_once_its_delivery_is_through(tmp_path, hook, impatient, paused):
    with served(site := small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        hook.headers = {"Retry-After": "3600"}
        hook.dislikes = lambda body: body["changes"][0]["change"] == paused
        if paused == "raised":
            cluster.save(outliers=[4], times=3)
            sequence = eventually(lambda: hook.refused)[0]["sequence"]
            cluster.save_note(encode_note(Delivered(sequence)))
        else:
            cluster.pending, cluster.saving = [decide(site, number, [4]) for number in range(3)], False
            eventually(lambda: hook.refused)
            cluster.save(outliers=[4], times=3)
            cluster.pending, cluster.saving = [], True
        eventually(lambda: post(cluster.urls[0], "acknowledge").is_success)
        eventually(lambda: told(hook, "acknowledged") and noted(cluster))
        hook.headers = {}
        hook.dislikes = lambda body: body["changes"][0]["alarm"] == "outlier-6-5" and len(hook.refused) < 2
        cluster.pending, cluster.saving = [decide(site, number, [4, 6]) for number in (3, 4, 5)], False
        eventually(lambda: told(hook, "unsaved_raised") == ["outlier-6-5"])


def test_a_pause_ends_with_its_alarm_though_one_outage_runs_into_the_next(
    tmp_path, hook, impatient, monkeypatch
):
    monkeypatch.setattr("oddspan.paging.pager.Pager.is_troubled", True)
    test_a_pause_holds_up_nothing_once_its_delivery_is_through(tmp_path, hook, impatient, "unsaved_raised")


def test_a_moment_without_a_pair_cuts_no_pause_short(tmp_path, hook, monkeypatch):
    monkeypatch.setattr(StatusWatch, "TICK_S", 0.02)
    hook.status, hook.headers = 503, {"Retry-After": "3600"}
    with served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        cluster.save(outliers=[4], times=3)
        eventually(lambda: any(note.id.startswith("pause_") for note in cluster.notes))
        cluster.saving, hook.status = False, 204
        eventually(lambda: not get(f"{cluster.urls[0]}/api/status")["saving"])
        answered(f"{cluster.urls[0]}/api/alarms")
        cluster.saving = True
        cluster.save(outliers=[4, 6], times=3)
        monkeypatch.setattr(indexer, "STALL_S", 2)
        eventually(lambda: "outlier-6-5" in [each[1] for each in changes(list(hook.accepted))])
    assert not told(hook, "raised")


def test_a_call_for_help_is_taken_back_though_a_restore_has_lost_the_one_before(tmp_path, hook, impatient):
    site = small_site(tmp_path)
    with served(site, tmp_path, webhook=hook.url) as lost:
        lost.saving = False
        eventually(lambda: told(hook, "not_saving"))
        lost.saving = True
        eventually(lambda: lost.save() or told(hook, "saving_again"))
        lost.saving = False
        eventually(lambda: len(told(hook, "not_saving")) == 2)
    shutil.rmtree(lost.options[0].folder)
    with closing(Cluster(site, tmp_path, 1, webhook=hook.url)) as restored:
        restored.backends[0].replaced = True
        restored.start(0)
        eventually(lambda: restored.save() or len(told(hook, "saving_again")) == 2)
    assert told(hook, "saving_again") == told(hook, "not_saving")


def test_a_folder_that_is_rolled_back_amid_a_standstill_takes_its_call_for_help_back(
    tmp_path, hook, impatient
):
    with served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        cluster.backends[0].stalls = {"rounds": "the logger has stopped"}
        eventually(lambda: told(hook, "not_saving"))
        cluster.stop(0)
        shutil.rmtree(cluster.options[0].folder)
        cluster.backends[0].stalls = {}
        cluster.start(0)
        eventually(lambda: cluster.save() or told(hook, "saving_again") == told(hook, "not_saving"))


def test_a_folder_that_is_rolled_back_to_before_a_call_for_help_takes_that_back(tmp_path, hook, impatient):
    with served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        cluster.saving = False
        eventually(lambda: told(hook, "not_saving"))
        cluster.stop(0)
        shutil.rmtree(cluster.options[0].folder)
        cluster.saving = True
        cluster.start(0)
        eventually(lambda: cluster.save() or told(hook, "saving_again"))
    assert told(hook, "saving_again") == told(hook, "not_saving")


def test_a_saved_alarm_is_delivered_while_a_later_one_is_still_being_saved(tmp_path, hook, monkeypatch):
    async def submit_slowly(backend, note):
        tries.append(note)
        await asyncio.sleep(3600)

    hook.status, tries = 500, []
    monkeypatch.setattr(webhook, "LAST_RETRY_S", 0.05)
    with served(small_site(tmp_path), tmp_path, webhook=hook.url) as cluster:
        cluster.save(outliers=[4], times=3)
        eventually(lambda: hook.refused)
        monkeypatch.setattr(type(cluster.backends[0]), "submit", submit_slowly)
        cluster.save(outliers=[4, 6], times=3)
        eventually(lambda: tries)
        refused = len(hook.refused)
        eventually(lambda: len(hook.refused) > refused + 1)
        hook.status = 204
        eventually(lambda: told(hook, "raised") == ["outlier-4-2"])


def test_a_later_alarm_does_not_wait_behind_a_flood(tmp_path, hook, impatient, monkeypatch):
    async def post_slowly(own, body, *path):
        await asyncio.sleep(0 if told(hook, "unsaved_raised") else 0.1)
        await send(own, body, *path)

    send = Receiver.post
    monkeypatch.setattr(Receiver, "post", post_slowly)
    monkeypatch.setattr(deliveries, "in_batches", lambda changes: ([each] for each in changes))
    with served(small_site(tmp_path, 400), tmp_path, webhook=hook.url) as cluster:
        cluster.save(outliers=range(300), top=[], times=3)
        cluster.save(outliers=range(301), top=[], times=3)
        eventually(lambda: "outlier-300-5" in told(hook, "raised"))
    assert told(hook, "unsaved_raised") == ["outlier-300-5"]
    assert len(told(hook, "raised")) == 301
