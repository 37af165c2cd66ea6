"""Late verdicts raise the alarms that they would have raised in time, and end none."""

import random
from functools import partial

import pytest
from msgspec.structs import replace

from harness.hangers import acknowledge_all
from harness.known import cases, known_issue, symptom
from harness.late_alarms import LateAlarms
from harness.web.alarms import post
from harness.web.fake import START, decide, served
from harness.web.helpers import answered, http, small_site
from oddspan.alarms.panel import Panel
from oddspan.log.decision import LACKS_RECORDS
from oddspan.log.values import Value


@pytest.fixture
def cluster(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.save(outliers=[6], times=3)
        yield cluster


def save_late(cluster, ticks, clock=7, **made_up):
    """The rounds are on clock 0."""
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


def test_a_reading_counts_once_however_many_verdicts_have_it(cluster):
    for missing in 1, 2, 3:
        save_late(cluster, [0, 1], outliers=[4], unreached=[(10, 11 + missing)])
    assert [*alarms(cluster)] == ["outlier-6-2"]


@pytest.mark.parametrize("ticks", [[2, 0, 1], [100, 200, 300]], ids=["in any order", "far apart"])
def test_three_late_listings_with_no_sound_reading_between_them_raise_an_alarm(cluster, ticks):
    save_late(cluster, ticks, outliers=[4])
    assert {*alarms(cluster)} == {"outlier-4-2", "outlier-6-2"}


def test_two_late_loggers_whose_verdicts_alternate_hide_no_damage(cluster):
    cluster.save(unreached=[(10, 30)], times=9)
    for tick in range(3, 6):
        save_late(cluster, [tick + 6], 0, unreached=[(20, 30)])
        save_late(cluster, [tick], 0, outliers=[24])
    assert "outlier-24-11" in alarms(cluster)


def test_damage_that_grows_in_late_verdicts_is_raised_again(cluster):
    act(cluster, "acknowledge")
    cluster.save(unreached=[(6, 7)], times=5)
    save_late(cluster, range(3, 6), 0, outliers={6: (12026, 9632)})
    (alarm,) = alarms(cluster).values()
    assert (alarm["state"], alarm["severity"], alarm["value"]) == ("new", 8, 1202.6)


def act(cluster, action, **more):
    return post(cluster.urls[0], action, "outlier-6-2", **more).status_code


@pytest.mark.parametrize(("action", "more"), [("acknowledge", {}), ("shelve", {"seconds": 600})])
@pytest.mark.parametrize("given", [["round"], ["round", "notes"]], ids=str)
def test_no_action_covers_a_late_rise_that_its_operator_has_not_seen(cluster, action, more, given):
    def seen(keys):
        return {key: answered(f"{cluster.urls[0]}/api/alarms")[key] for key in keys}

    cluster.save(unreached=[(6, 7)], times=5)
    before = seen(given)
    save_late(cluster, range(3, 6), 0, outliers={6: (12026, 9632)})
    assert act(cluster, action, **before, **more) == 409
    assert act(cluster, action, **seen(["round", "notes"]), **more) == 200


def test_a_late_listing_stops_a_reset(cluster):
    cluster.save(unreached=[(6, 7)])
    cluster.save(times=10)
    save_late(cluster, [3], 0, outliers=[6])
    assert act(cluster, "reset", round=13) == 409


def test_a_backlog_that_repeats_the_listings_of_an_alarm_that_was_reset_raises_none(cluster):
    cluster.save(outliers=[6], unreached=[(20, 30)], times=4)
    cluster.save(times=10)
    assert act(cluster, "reset") == 200
    save_late(cluster, range(3, 7), 0, outliers=[6])
    assert alarms(cluster) == {}


def test_a_logger_that_is_always_late_lets_its_mended_sensors_alarm_be_reset(cluster):
    for tick in range(3, 13):
        cluster.save(unreached=[(6, 7)])
        save_late(cluster, [tick], 0)
    assert alarms(cluster)["outlier-6-2"]["resettable"]


def test_a_late_absence_within_works_that_are_over_raises_nothing(cluster):
    def dated(tick, **made_up):
        return replace(
            decide(cluster.site, tick, **made_up), time_ms=1000 * (int(START.timestamp()) + 30 * tick)
        )

    http.post(
        f"{cluster.urls[0]}/api/works", json={"sensors": ["S8", "S9"], "seconds": 450}
    ).raise_for_status()
    for tick in range(3, 22):
        cluster.save(dated(tick, unreached=[(7, 9)]))
    for tick in range(3, 17):
        cluster.save_late(dated(tick, no_reading=[(7, 9)]))
    assert [
        each["sensors"]["names"] for each in alarms(cluster).values() if each["kind"] == "no_reading"
    ] == [["S7"]]


def test_a_late_verdict_that_covers_less_than_its_round_did_raises_nothing(cluster):
    cluster.save(times=12)
    save_late(cluster, range(3, 15), 0, outliers=[4], unreached=[(10, 40)], certain=False)
    assert [*alarms(cluster)] == ["outlier-6-2"]


def test_an_alarm_whose_listings_a_fuller_verdict_overrules_says_so_and_can_be_reset(cluster):
    cluster.save(outliers=[4], unreached=[(10, 40)], certain=False, times=3)
    save_late(cluster, [3, 4], 0)
    alarm, event = alarms(cluster)["outlier-4-5"], answered(f"{cluster.urls[0]}/api/events")[-1]
    assert (alarm["disproved"], alarm["resettable"], event["change"]) == (True, True, "hidden")
    assert event["disproved"] and "disproved" in event["reason"]


def test_a_long_backlog_amid_a_flood_completes_what_the_rounds_after_it_began(tmp_path):
    site, panel, flood = small_site(tmp_path, 6000), Panel(), range(1, 4200, 2)
    for tick in range(310):
        made_up = {"outliers": flood} if tick == 305 else {"status": "refused"} if 5 <= tick < 305 else {}
        panel.take_round(decide(site, tick, top=[], **made_up), site)
    for tick in range(5, 305):
        panel.take_late(
            decide(site, tick, flood if tick >= 303 else range(4200, 6000, 180), top=[]), site, {}.get
        )
    assert {*flood} <= {*panel.tracker.outliers.cases}


@pytest.mark.parametrize("backlog_first", [True, False])
def test_an_overload_that_flickers_across_the_end_of_an_outage_raises_its_alarm(cluster, backlog_first):
    cluster.save(unreached=[(4, 5)], times=6)
    backlog = [(cluster.save_late, decide(cluster.site, tick, [4] * (tick % 2))) for tick in range(3, 9)]
    live = [(cluster.save, decide(cluster.site, tick, [4] * (tick in (9, 11)))) for tick in range(9, 20)]
    for save, decision in backlog + live if backlog_first else live + backlog:
        save(decision)
    assert sum(name.startswith("outlier-4-") for name in alarms(cluster)) == 1


@pytest.mark.parametrize(
    "seed",
    [*range(36), 56, 80, 86, 125, 217, 376, 382, 10293, 11933, 21537, 31756, 40093, 70102, 71747, 91241],
)
def test_records_that_are_late_repeated_and_reordered_hide_no_damage_from_racing_operators(tmp_path, seed):
    assert LateAlarms(tmp_path, seed).breaches() == []


def test_a_late_absence_gets_its_own_id_for_the_sensors_that_have_no_alarm(cluster):
    cluster.save(unreached=[(8, 10)], times=10)
    save_late(cluster, range(10), unreached=[(9, 12)])
    events = answered(f"{cluster.urls[0]}/api/events")
    shared = {each["alarm"]: each["sensors"]["names"] for each in events if not each["reading"]}
    assert shared == {"unreached-12": ["S8", "S9"], "unreached-12.1": ["S10", "S11"]}
    assert shared == {name: a["sensors"]["names"] for name, a in alarms(cluster).items() if not a["reading"]}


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


def test_a_late_listing_keeps_a_count_going_that_sound_rounds_seemed_to_have_ended(cluster):
    cluster.save(outliers=[4])
    cluster.save(unreached=[(4, 5)])
    cluster.save(times=2)
    cluster.save(outliers=[4], times=2)
    save_late(cluster, [4], 0, outliers=[4])
    assert "outlier-4-8" in alarms(cluster)


def test_a_late_verdict_on_a_saved_round_does_not_count_its_outlier_twice(cluster):
    cluster.save(outliers=[4], unreached=[(8, 9)], times=2)
    for tick in 3, 4:
        cluster.save_late(replace(decide(cluster.site, tick, outliers=[4]), time_ms=30_000 * tick))
    cluster.save()
    assert [*alarms(cluster)] == ["outlier-6-2"]


def test_a_logger_that_delivers_in_batches_pages_once_and_not_for_each_batch(tmp_path):
    """S4 reads like that logger's sensors, so each round without them lists it."""
    site, panel, events = small_site(tmp_path), Panel(), []
    whole = partial(decide, site, values=[Value(4, 4026, 1)])
    panel.take_round(whole(0), site)
    for tick in range(1, 200):
        lacking = decide(site, tick, [4], unreached=[(10, 40)], certain=False)
        events += panel.take_round(replace(lacking, reason=LACKS_RECORDS), site)
        for late in range(tick - 29, tick + 1) if tick % 30 == 0 else ():
            events += panel.take_late(whole(late), site, panel.alarms.get)
    assert [each.alarm.id for each in events if each.change == "raised"] == ["outlier-4-3", "unreached-10"]
    (event,) = [e for tick in (181, 182, 183) for e in panel.take_late(decide(site, tick, [4]), site, {}.get)]
    assert (event.change, event.alarm.id, event.alarm.disproved) == ("raised", "outlier-4-3", False)


def test_a_backlog_that_disproves_an_alarm_and_then_proves_later_damage_raises_it_again(cluster):
    cluster.save(outliers=[4], unreached=[(10, 40)], certain=False, times=20)
    save_late(cluster, range(3, 8), 0)
    assert alarms(cluster)["outlier-4-5"]["disproved"]
    save_late(cluster, range(8, 20), 0, outliers=[4])
    save_late(cluster, range(20, 23), 0)
    events = answered(f"{cluster.urls[0]}/api/events", alarm="outlier-4-5")
    assert [each["change"] for each in events] == ["raised", "hidden", "raised"]
    assert not alarms(cluster)["outlier-4-5"]["disproved"]


@pytest.mark.parametrize("doubted_first", [False, True])
def test_proved_damage_pages_though_a_later_uncertain_page_has_shown_its_value(tmp_path, doubted_first):
    site, panel, events = small_site(tmp_path), Panel(), []
    lacking = partial(decide, site, outliers=[4], unreached=[(10, 40)], certain=False)
    for tick in range(30):
        panel.take_round(lacking(tick) if tick >= 25 else decide(site, tick, unreached=[(4, 40)]), site)
    for tick in range(5, 8) if doubted_first else ():
        panel.take_late(lacking(tick), site, panel.alarms.get)
    acknowledge_all(panel)
    for tick in range(5, 8):
        events += panel.take_late(decide(site, tick, [4]), site, panel.alarms.get)
    assert [each.rise.reading.certain for each in events if each.change == "raised"] == [True]


def test_overruling_a_relapse_does_not_disprove_an_alarm_that_was_proved(cluster):
    cluster.save(times=20)
    cluster.save(outliers=[4], times=3)
    post(cluster.urls[0], "acknowledge", "outlier-4-25").raise_for_status()
    cluster.save(times=20)
    cluster.save(outliers=[4], unreached=[(10, 40)], certain=False, times=5)
    save_late(cluster, range(46, 51), 0)
    assert not alarms(cluster)["outlier-4-25"]["disproved"]


@pytest.mark.parametrize(
    "seed",
    [
        40694,
        41150,
        41597,
        41869,
        50905,
        90626,
        100207,
        420973,
        4600314,
        4600486,
        4601629,
        8100009,
        8201581,
        9720422,
    ],
)
def test_brief_growth_within_a_reordered_backlog_rises_as_it_would_have_in_time(tmp_path, seed):
    assert LateAlarms(tmp_path, seed).breaches() == []


@pytest.mark.parametrize("seed", [None, *range(5)])
def test_a_brief_overload_after_slight_damage_is_paged_in_whatever_order_its_backlog_comes(tmp_path, seed):
    site, panel, ticks, rises = small_site(tmp_path), Panel(), [*range(60)][::-1], []
    damage = dict.fromkeys(range(5, 45), (4126, 100)) | dict.fromkeys((47, 48, 50, 51), (12026, 8000))
    for tick in range(60):
        panel.take_round(decide(site, tick, unreached=[(4, 5)]), site)
    for tick in ticks if seed is None else random.Random(seed).sample(ticks, 60):
        late = decide(site, tick, {4: damage[tick]} if tick in damage else [])
        rises += [each.rise.reading for each in panel.take_late(late, site, panel.alarms.get)]
    assert 12026 in {each.value for each in rises}


@pytest.mark.parametrize("lag", [0, 4])
def test_members_of_a_late_logger_that_fail_to_an_alarmed_one_raise_it_again_once(tmp_path, lag):
    site, panel, events = small_site(tmp_path), Panel(), []
    for tick in range(60):
        lacking = decide(site, tick, [4], unreached=[(10, 40)], certain=False)
        events += panel.take_round(replace(lacking, reason=LACKS_RECORDS), site)
        if (late := tick - lag) >= 0:
            made_up = {"outliers": [4]} if late < 20 else {"values": [Value(4, 4026, 1)], "top": []}
            events += panel.take_late(decide(site, late, **made_up), site, panel.alarms.get)
        acknowledge_all(panel)
    rises = [each for each in events if each.change == "raised" and each.rise.reading]
    assert [each.round for each in rises] == [2, 29 + lag]


@pytest.mark.parametrize("back", [5, 10, 11, 50])
@pytest.mark.parametrize("blank", [[], [(8, 9)]], ids=["whole", "with a dead gauge"])
def test_damage_alarms_after_its_loggers_clock_was_set_back(tmp_path, back, blank):
    site, panel = small_site(tmp_path), Panel()
    for tick in range(60):
        panel.take_round(decide(site, tick), site)
    for tick in range(60, 63):
        panel.take_round(decide(site, tick, unreached=[(0, 10)]), site)
        panel.take_late(decide(site, tick - back, [4], no_reading=blank), site, panel.alarms.get)
    assert [*panel.alarms] == ["outlier-4-62"]


def test_growth_that_would_only_just_have_risen_in_time_rises_behind_a_late_logger(tmp_path):
    assert LateAlarms(tmp_path, 91763).breaches() == []


@pytest.mark.parametrize(
    "seed",
    [
        8100385,
        8201847,
        8201914,
        8203391,
        9610187,
        9630095,
        200051,
        200067,
        200122,
        200135,
        200146,
        200203,
        200285,
        200287,
        200308,
        48001583,
    ],
)
def test_damage_that_swings_between_two_values_rises_in_whatever_order_its_records_come(tmp_path, seed):
    assert LateAlarms(tmp_path, seed, swinging=True).breaches() == []


def test_a_value_that_waited_through_an_acknowledgement_pages_once(tmp_path):
    assert LateAlarms(tmp_path, 49002908, crowded=True, swinging=True).breaches() == []


@pytest.mark.parametrize("seed", [730698, 731451])
def test_growth_after_a_page_that_showed_a_small_distance_rises(tmp_path, seed):
    assert LateAlarms(tmp_path, seed).breaches() == []


@pytest.mark.parametrize(
    "seed",
    [
        9400003,
        9400005,
        9400031,
        9520066,
        9530092,
        10510110,
        556069,
        1112059,
        9500012,
        9500116,
        9500182,
        9520019,
        32002016,
        35000167,
    ],
)
def test_members_that_fail_alike_hide_no_other_in_whatever_order_their_records_come(tmp_path, seed):
    assert LateAlarms(tmp_path, seed, crowded=True).breaches() == []


def test_the_check_of_late_records_finds_a_member_that_a_failed_crowd_hides(tmp_path, monkeypatch):
    monkeypatch.setattr("oddspan.alarms.peers.MOST_FAILED", 0)
    assert any("lacked peers" in each for each in LateAlarms(tmp_path, 9400011, crowded=True).breaches())


def test_the_check_of_late_records_finds_growth_that_no_rise_showed(tmp_path):
    played = LateAlarms(tmp_path, 740380, swinging=True)
    assert played.breaches() == []
    for rise in (each for each in played.watch.rises("outlier", 6) if each[1].rise.reading.value == -1850):
        played.watch.events.remove(rise)
    assert any(each.startswith("S6 grew to -1850") for each in played.breaches())


UNSAVED = known_issue("a feed that saves no values has no peers to stand in for a late logger")
UNMOVED = (8, 4026, []), (99, 4026, [16])


@pytest.mark.parametrize(("lag", "value", "raised"), cases([*UNMOVED, (8, 3000, [6])], UNSAVED, *UNMOVED))
def test_an_uncertain_listing_of_a_sensor_that_has_not_moved_awaits_a_feeds_late_records(
    cluster, lag, value, raised
):
    cluster.save(values=[Value(4, value, 1)])
    for tick in range(4, 40):
        lacking = decide(cluster.site, tick, [4], unreached=[(10, 40)], certain=False)
        cluster.save(replace(lacking, reason=LACKS_RECORDS))
        save_late(cluster, [tick - lag] * (tick - lag >= 4), 0)
    events = answered(f"{cluster.urls[0]}/api/events", sensor="S4")
    with symptom():
        assert [each["round"] for each in events if each["change"] == "raised"] == raised


@pytest.mark.parametrize(
    ("spikes", "alarmed"), cases([([20], False), ([20, 21, 22], True)], UNSAVED, ([20], False))
)
def test_behind_a_late_logger_only_enough_certain_listings_raise_an_alarm(tmp_path, spikes, alarmed):
    site, panel = small_site(tmp_path), Panel()
    panel.take_round(decide(site, 0, values=[Value(4, 4026, 1)]), site)
    for tick in range(1, 40):
        lacking = decide(site, tick, [4], unreached=[(10, 40)], certain=False)
        panel.take_round(replace(lacking, reason=LACKS_RECORDS), site)
        if tick > 6:
            panel.take_late(decide(site, tick - 6, [4] * (tick - 6 in spikes)), site, panel.alarms.get)
    with symptom():
        assert bool(panel.alarms) == alarmed
