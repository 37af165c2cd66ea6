"""The alarms of a site with fed channels beside its mesh."""

from contextlib import closing

import numpy as np
import pytest
from msgspec import msgpack

from harness.side_trials import START_MS, trial, two_sided, verdict
from harness.web.fake import FakeBackend, Log, indexed, save_findings, served
from harness.web.helpers import eventually
from harness.web.receiver import hook  # noqa: F401
from oddspan.alarms.drifts import DriftCheck, StoredDrift
from oddspan.alarms.notes import ActionStamp, PlanWorks
from oddspan.alarms.panel import Panel
from oddspan.api.backend import WebOptions
from oddspan.history import index
from oddspan.paging import indexer, stalls
from oddspan.paging.service import Alerting

SOUND = np.full(9, 600.0)


def with_damage(**damage):
    return SOUND + [damage.get(f"at{n}", 0) for n in range(9)]


def events(log):
    return [
        (each.event.change, each.event.alarm.id)
        for each in indexed(log).events(0, 100)
        if hasattr(each, "event")
    ]


@pytest.mark.parametrize("seed", range(4))
def test_each_side_alarms_as_it_would_alone_whatever_the_other_does(tmp_path, seed):
    for beside, alone in trial(seed, tmp_path):
        assert beside == alone != []


def test_a_further_sensor_beyond_a_limit_pages_though_the_mesh_makes_no_round(tmp_path):
    log = Log(two_sided(tmp_path))
    for tick in range(20):
        log.save_late(verdict(log.site, True, tick, SOUND + 500 * (np.arange(9) < (3 if tick < 4 else 6))))
    assert events(log) == [("raised", "limit-0.1")] * 2


def test_a_damaged_gauge_raises_no_alarm_for_the_two_that_report_in_its_round(tmp_path):
    """Alone, those three are each apart from their second nearest. The six at rest are their peers."""
    log = Log(two_sided(tmp_path, "[readings]\ndue_seconds = {pier = 360}\n"))
    for tick in range(30):
        values = with_damage(at0=-200 * (tick > 5))
        log.save_late(verdict(log.site, True, tick, np.where(np.arange(9) // 3 == tick % 3, values, np.nan)))
    assert events(log) == [("raised", "outlier-1-0")]


def test_two_fed_rounds_of_one_tick_count_as_one(tmp_path):
    log = Log(two_sided(tmp_path))
    for tick, unreached in (0, [8]), (0, []), (1, [8]), (1, []):
        log.save_late(verdict(log.site, True, tick, with_damage(at0=-200), unreached))
    assert events(log) == []


def test_works_excuse_a_fed_sensor_by_its_own_rounds_times(tmp_path):
    log = Log(two_sided(tmp_path))
    log.save(verdict(log.site, False, 0, SOUND))
    works = PlanWorks(
        b"1", [(1, 2)], None, None, None, 12 * 120_000, START_MS, "", "", ActionStamp(START_MS, None)
    )
    log.save_note(msgpack.encode(works))
    for tick in range(1, 24):
        log.save_late(verdict(log.site, True, tick, SOUND, [0]))
        assert events(log) == [("raised", "unreached-0")] * (tick >= 22)


@pytest.mark.parametrize("rounds", [0, 2])
def test_a_fed_sensors_drift_alarm_rises_once_and_outlasts_both_sides_rounds_and_a_revision(tmp_path, rounds):
    def drift(day):
        log.save_note(
            msgpack.encode(DriftCheck(0, day + 1, 0, [StoredDrift(1, 0, day, 630, 600, 10, None, 0)]))
        )

    log = Log(two_sided(tmp_path))
    for number in range(rounds):
        log.save(verdict(log.site, False, number, SOUND))
    log.save_late(verdict(log.site, True, 0, SOUND))
    drift(20_000)
    log.edit(toml={"threshold = 50": "threshold = 70"})
    for tick in range(1, 13):
        log.save_late(verdict(log.site, True, tick, SOUND))
        log.save(verdict(log.site, False, rounds + tick - 1, SOUND))
    drift(20_001)
    assert events(log) == [("raised", f"drift-{max(rounds - 1, 0)}")]
    assert len(indexed(log).memory.panel.resettable()) == 1


def move_to_the_mesh(log):
    links = [{"a": f"S{n}", "b": "G0", "loss": 0} for n in range(18)]
    log.edit(toml={"fed = true": "", "round_seconds = 120": ""}, links=lambda _: links)


def test_the_alarms_of_the_last_fed_channel_can_end_without_a_feed_once_it_has_moved_to_the_mesh(tmp_path):
    log = Log(two_sided(tmp_path))
    for tick in range(12):
        log.save_late(verdict(log.site, True, tick, with_damage(at0=-200), [8]))
    move_to_the_mesh(log)
    for number in range(3):
        log.save(verdict(log.site, False, number, [600, 400, *[600] * 16]))
        save_findings(log)
    assert sorted(events(log)) == [
        ("cleared", "unreached-0"),
        ("hidden", "outlier-1-0"),
        ("raised", "outlier-1-0"),
        ("raised", "outlier-1-2"),
        ("raised", "unreached-0"),
    ]


def test_a_fed_sensor_that_a_revision_adds_alarms_while_the_mesh_is_still_under_the_one_before(tmp_path):
    log = Log(two_sided(tmp_path))
    log.save(verdict(log.site, False, 0, SOUND))
    log.edit(sensors=lambda rows: [*rows, rows[1] | {"sensor": "new"}])
    for tick in range(3):
        log.save_late(verdict(log.site, True, tick, [*SOUND, 900]))
    log.save(verdict(log.history.sites[0], False, 1, SOUND))
    assert events(log) == [("raised", "outlier-19-0")]


def test_each_side_pages_its_own_standstill_and_its_end(tmp_path, hook, monkeypatch):  # noqa: F811
    monkeypatch.setattr(indexer, "STALL_S", 0.05)

    def notices():
        return [(c["change"], c["alarm"]) for each in hook.accepted for c in each["changes"]]

    def expect(*last):
        cluster.wake()
        eventually(lambda: notices()[-1:] == [last])

    with served(two_sided(tmp_path / "site"), tmp_path, webhook=hook.url) as cluster:
        cluster.feed_standstill = "no feed reaches this station"
        expect("not_saving", "saving-a-fed")
        cluster.backends[0].stalls = {"rounds": "no gateway reaches this station"}
        expect("not_saving", "saving-a-0")
        cluster.feed_standstill = None
        cluster.save_late(verdict(cluster.site, True, 0, SOUND))
        expect("saving_again", "saving-a-fed")
        cluster.backends[0].stalls = {}
        cluster.save(verdict(cluster.site, False, 0, SOUND))
        expect("saving_again", "saving-a-0")
    assert len(notices()) == 4


def test_a_start_without_a_snapshot_judges_few_fed_rounds_though_the_mesh_has_made_none(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(index, "CHECKPOINT_ROUNDS", 20)
    log = Log(two_sided(tmp_path))
    for tick in range(50):
        log.save_late(verdict(log.site, True, tick, with_damage(at0=-200)))
        if tick % 10 == 9:
            save_findings(log).close()
    judged, take = [], Panel.take_late
    monkeypatch.setattr(Panel, "take_late", lambda *all: judged.append(all[1].tick) or take(*all))
    assert (events(log), judged) == ([("raised", "outlier-1-0")], [*range(40, 50)])


def test_a_slow_loggers_long_history_leaves_the_other_sensors_short_tracks(tmp_path):
    """Each of its late verdicts lacks them, and each verdict takes as long as their tracks are."""
    log = Log(two_sided(tmp_path))
    for tick in 0, *range(100_000, 100_030):
        log.save_late(verdict(log.site, True, tick, SOUND))
    for tick in range(0, 60_000, 100):
        log.save_late(verdict(log.site, True, tick, SOUND, unreached=range(4, 9), in_turn=False))
    for tick in range(100_030, 100_040):
        log.save_late(verdict(log.site, True, tick, SOUND))
    with closing(indexed(log)) as found:
        assert [each.event.change for each in found.events(0, 9)] == ["raised", "cleared"]
        tracks = found.memory.panel.fed.tracks["unreached"]
    assert max(len(track.runs) for _, _, track in tracks.awake + tracks.resting) < 300


@pytest.mark.parametrize("then", [0, 1], ids=["the earlier revision", "its own"])
def test_late_verdicts_under_a_revision_that_no_round_has_had_stop_no_alarm(tmp_path, then):
    """The revision adds a gauge whose held readings stand out. Any late verdict may come next."""
    log = Log(two_sided(tmp_path))
    log.save_late(verdict(log.site, True, 10, SOUND))
    log.edit(sensors=lambda rows: [*rows, rows[1] | {"sensor": "new"}])
    for tick in range(5):
        log.save_late(verdict(log.site, True, tick, [*SOUND, 900], in_turn=False))
    log.save_late(verdict(log.history.sites[then], True, 5, [600] * (9 + then), in_turn=False))
    log.save_late(verdict(log.site, True, 11, [1600, *SOUND]))
    assert events(log) == [("raised", "outlier-19-0"), ("raised", "limit-0.1")]


def test_a_leader_without_the_feed_pages_no_standstill_while_it_saves_the_fed_rounds(tmp_path, monkeypatch):
    monkeypatch.setattr(indexer, "STALL_S", -1)
    log = Log(two_sided(tmp_path))
    station = Alerting(FakeBackend(log), WebOptions(tmp_path))
    log.feed_standstill = "no feed reaches this station"
    log.save_late(verdict(log.site, True, 0, SOUND))
    station.watch.refresh()
    station._pager._follow(station.watch.status)
    assert not station._pager.outage_of("fed")
    station._pager._fed_s -= log.site.side(True).round_seconds
    station._pager._follow(station.watch.status)
    assert station._pager.outage_of("fed")


def test_records_that_are_dated_before_the_first_round_make_no_other_sensor_unreached(tmp_path):
    log = Log(two_sided(tmp_path))
    for tick in range(12):
        log.save_late(verdict(log.site, True, 100_000 + tick, SOUND, unreached=[0]))
        log.save_late(verdict(log.site, True, tick, SOUND, unreached=range(1, 9), in_turn=False))
    with closing(indexed(log)) as found:
        assert [each.event.rise.sensors for each in found.events(0, 9)] == [[(1, 2)]]


def test_another_station_tells_of_the_feeds_standstill_for_a_leader_that_cannot(tmp_path, hook, monkeypatch):  # noqa: F811
    monkeypatch.setattr(indexer, "STALL_S", 0.05)
    monkeypatch.setattr(stalls, "FAILING_S", 0)
    hook.dislikes = lambda body: body["changes"][0]["alarm"].startswith("saving-a")
    with served(two_sided(tmp_path / "site"), tmp_path, stations=2, webhook=hook.url) as cluster:
        cluster.feed_standstill = "no feed reaches this station"
        eventually(lambda: [each["changes"][0]["alarm"] for each in hook.accepted] == ["saving-b-fed"])
