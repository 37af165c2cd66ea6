"""A run of late verdicts raises the alarms that it would have raised in time, and ends none."""

import pytest
from msgspec.structs import replace

from harness.web.fake import START, decide, served
from harness.web.helpers import answered, http, small_site


@pytest.fixture
def cluster(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.save(outliers=[6], times=3)
        yield cluster


def save_late(cluster, ticks, clock=7, **made_up):
    for tick in ticks:
        time_ms = 1000 * (int(START.timestamp()) - 3600 + 30 * tick)
        cluster.save_late(replace(decide(cluster.site, tick, **made_up), clock=clock, time_ms=time_ms))


def alarms(cluster):
    return {each["id"]: each for each in answered(f"{cluster.urls[0]}/api/alarms")["alarms"]}


def test_a_late_run_raises_a_latched_alarm_with_its_own_time_though_rounds_come_between(cluster):
    save_late(cluster, [0, 1], outliers=[4])
    cluster.save(times=5)
    save_late(cluster, [0], clock=8)
    save_late(cluster, range(2, 9), outliers=[4])
    assert {name: each["late"] for name, each in alarms(cluster).items()} == {
        "outlier-4-7": True,
        "outlier-6-2": False,
    }
    assert alarms(cluster)["outlier-4-7"]["values"]["raised"]["time"] == "2027-03-02T07:31:00Z"
    cluster.save(times=10)
    http.post(f"{cluster.urls[0]}/api/alarms/reset", json={"alarms": ["outlier-4-7"]}).raise_for_status()
    assert [*alarms(cluster)] == ["outlier-6-2"]


def test_late_verdicts_neither_clear_an_alarm_nor_make_one_resettable(cluster):
    cluster.save(outliers=[6], unreached=[(8, 9)], times=10)
    before = alarms(cluster)
    save_late(cluster, range(30))
    assert alarms(cluster) == before


def test_late_verdicts_of_other_clocks_of_one_tick_or_far_apart_are_no_run(cluster):
    for clock in 1, 2, 3:
        save_late(cluster, [clock], clock, outliers=[4])
        save_late(cluster, [0], outliers=[4], unreached=[(10, 11 + clock)])
    save_late(cluster, [100, 200, 300], outliers=[4])
    assert [*alarms(cluster)] == ["outlier-6-2"]


def test_a_late_absence_gets_its_own_id_for_the_sensors_that_have_no_alarm(cluster):
    cluster.save(unreached=[(8, 10)], times=10)
    save_late(cluster, range(10), unreached=[(9, 12)])
    shared = {name: each["sensors"]["names"] for name, each in alarms(cluster).items() if not each["reading"]}
    assert shared == {"unreached-12": ["S8", "S9"], "unreached-12.1": ["S10", "S11"]}


def test_a_relapse_in_late_verdicts_raises_an_acknowledged_alarm_again(cluster):
    cluster.save(times=10)
    http.post(f"{cluster.urls[0]}/api/alarms/acknowledge", json={"alarms": ["outlier-6-2"]})
    save_late(cluster, range(9), outliers={6: (12026, 9632)})
    (alarm,) = alarms(cluster).values()
    assert (alarm["state"], alarm["resettable"], alarm["late"]) == ("new", False, True)
    assert alarm["escalated"]["time"] == "2027-03-02T07:31:00Z"


@pytest.mark.parametrize("backlog_first", [True, False])
@pytest.mark.parametrize("length", [2, 3])
@pytest.mark.parametrize("first", [4, 5, 10, 11])
def test_an_overload_across_an_end_of_an_outage_counts_as_one(cluster, first, length, backlog_first):
    def verdict(tick):
        return decide(cluster.site, tick, outliers=[4] * (first <= tick < first + length))

    for tick in range(3, 6):
        cluster.save(verdict(tick))
    cluster.save(unreached=[(4, 5)], times=6)
    backlog = [(cluster.save_late, replace(verdict(tick), time_ms=30_000 * tick)) for tick in range(6, 12)]
    live = [(cluster.save, verdict(tick)) for tick in range(12, 20)]
    for save, decision in backlog + live if backlog_first else live + backlog:
        save(decision)
    assert sum(name.startswith("outlier-4-") for name in alarms(cluster)) == (length == 3)


def test_a_late_verdict_on_a_saved_round_does_not_count_its_outlier_twice(cluster):
    cluster.save(outliers=[4], unreached=[(8, 9)], times=2)
    for tick in 3, 4:
        cluster.save_late(replace(decide(cluster.site, tick, outliers=[4]), time_ms=30_000 * tick))
    cluster.save()
    assert [*alarms(cluster)] == ["outlier-6-2"]
