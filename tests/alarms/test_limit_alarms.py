"""The alarm of readings beyond a channel's limits."""

import json

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

import oddspan
from harness.hangers import acknowledge_all
from harness.sites import random_site, with_cells
from harness.web.fake import Log, as_watched, decide_exactly, served
from harness.web.helpers import answered
from oddspan.alarms.events import Shelf
from oddspan.alarms.latch import Seen
from oddspan.alarms.panel import Panel
from oddspan.alarms.watched import wanted
from oddspan.log.decision import members, refused

SENSORS = 40
CHANNELS = {"cables": {"low": -100, "high": 100, "high_high": 1000}}


def verdict(site, round, values, unreached=()):
    steps = [values.get(sensor, 0) for sensor in range(SENSORS)]
    return replace(decide_exactly(site, round, steps, unreached), revision=site.revision)


class Bridge:
    def __init__(self, folder):
        self.log, self.panel = Log(random_site(folder, sensors=SENSORS, channels=CHANNELS)), Panel()
        self.events = []

    @property
    def site(self):
        return self.log.site

    def play_late(self, rows):
        late = (replace(verdict(self.site, n, row), time_ms=30_000 * n) for n, row in enumerate(rows, 900))
        return [e for each in late for e in self.panel.take_late(each, self.site, self.panel.alarms.get)]

    def play(self, values, rounds=1, unreached=()):
        """Returns each event's change, alarm and sensors."""
        events = []
        for _ in range(rounds):
            decision = verdict(self.site, self.panel.tracker.rounds, values, unreached)
            events += [each for each in self.panel.take_round(decision, self.site) if each.rise.excursion]
            self.panel = msgspec.msgpack.decode(msgspec.msgpack.encode(self.panel), type=Panel)
        self.events += events
        return [(each.change, each.alarm.id, [*members(each.rise.sensors)]) for each in events]

    def why_no_reset(self, alarm):
        return self.panel.tracker.latches[alarm].why_no_reset(Seen(None))


@pytest.fixture
def bridge(tmp_path):
    return Bridge(tmp_path)


def test_a_reading_beyond_a_limit_alarms_after_the_delay_and_one_at_the_limit_never(bridge):
    assert bridge.play({1: 100, 2: -100, 3: 101, 4: -101}, 2) == []
    assert bridge.play({1: 100, 2: -100, 3: 101, 4: -101}, 50) == [("raised", "limit-2", [3, 4])]


@pytest.mark.parametrize(("cycle", "round"), [([200, -200, 0], 4), ([200, 0, -200, 0], 8)])
def test_a_reading_that_swings_beyond_both_limits_in_turn_alarms_once(bridge, cycle, round):
    events = [event for value in cycle * 20 for event in bridge.play({3: value})]
    assert events == [("raised", f"limit-{round}", [3])]


def test_passing_lorries_raise_nothing(bridge):
    for _ in range(20):
        assert bridge.play({3: 900}) + bridge.play({4: 900}) + bridge.play({}) == []


def test_a_reading_beyond_a_wider_limit_alarms_in_its_first_round_and_once(bridge):
    assert bridge.play({5: 1001}) == [("raised", "limit-0", [5])]
    assert bridge.play({5: 1001}, 30) == []


def test_an_alarmed_sensor_that_passes_the_wider_limit_raises_its_alarm_again_at_once(bridge):
    bridge.play({5: 200}, 3)
    assert bridge.play({5: 2000}) == [("raised", "limit-2", [5])]
    assert [event.alarm.severity for event in bridge.events] == [1, 2]


def test_a_channel_that_crosses_a_limit_sensor_by_sensor_is_one_alarm_that_names_all_and_pages_seldom(bridge):
    events = [each for n in range(60) for each in bridge.play(dict.fromkeys(range(n + 1), 200))]
    assert {each[:2] for each in events} == {("raised", "limit-2")}
    assert (len(events), events[-1][2]) == (5, [*range(SENSORS)])


def test_the_alarm_stays_when_its_sensors_are_back_and_can_then_be_reset(bridge):
    bridge.play({5: 2000})
    assert bridge.play({}, 9) == []
    assert bridge.why_no_reset("limit-0")
    assert bridge.play({}, 100) == [("hidden", "limit-0", [5])]
    assert not bridge.why_no_reset("limit-0")
    bridge.panel.tracker.reset(bridge.events[0].alarm.origin.alarm)
    assert bridge.play({5: 2000}) == [("raised", "limit-110", [5])]


def test_a_sensor_that_went_missing_beyond_a_limit_bars_the_reset_and_one_that_was_back_does_not(bridge):
    bridge.play({5: 2000, 6: 2000})
    assert bridge.play({}, 30, unreached=[(5, 6)]) == []
    bridge.play({6: 2000}, 10)
    assert [each[0] for each in bridge.play({}, 30, unreached=[(5, 6)])] == ["hidden"]


def test_shelving_a_stuck_gauge_hides_no_other_sensor(bridge):
    bridge.play({5: 9999})
    bridge.panel.shelves["limit-0"] = Shelf(0, 1000, None)
    assert bridge.play({5: 9999, 6: 200}, 3) == [("raised", "limit-3", [6])]
    assert bridge.panel.alarms["limit-3"].state == "new"


def test_a_station_that_has_only_the_events_carries_the_alarm_on(bridge):
    bridge.play({5: 2000})
    bridge.play({5: 2000, 6: 2000})
    bridge.panel = Panel()
    for event in bridge.events:
        bridge.panel.apply(event)
    bridge.panel.resume(2, bridge.site)
    assert bridge.play({5: 2000, 6: 2000}, 20) == []
    assert bridge.play({7: 2000}) == [("raised", "limit-0", [5, 6, 7])]


def test_a_strike_in_a_late_verdict_raises_one_alarm(bridge):
    bridge.play({}, 5)
    (event,) = bridge.play_late([dict.fromkeys(range(3), 2000)] * 2)
    assert (event.alarm.id, event.rise.sensors, event.rise.late) == ("limit-4", [(0, 3)], True)
    assert event.alarm.latest == (2000, 4, 0, 30_000 * 900)


def test_a_channel_that_crosses_a_limit_sensor_by_sensor_in_late_verdicts_is_one_alarm(bridge):
    bridge.play({}, 5)
    events = bridge.play_late(dict.fromkeys(range(n + 1), 200) for n in range(60))
    assert [each.alarm.id for each in events] == ["limit-4"]
    assert bridge.play({}, 10) == [("raised", "limit-4", [*range(SENSORS)])]


@pytest.mark.parametrize(("value", "delay"), [(200, 3), (2000, 1)])
def test_an_acknowledged_limit_alarm_that_was_not_reset_rises_when_a_sensor_is_due_again(
    bridge, value, delay
):
    bridge.play({5: 2000})
    acknowledge_all(bridge.panel)
    bridge.play({}, 10)
    assert bridge.play({5: value}, delay - 1) == []
    assert bridge.play({5: value}) == [("raised", "limit-0", [5])]
    acknowledge_all(bridge.panel)
    assert bridge.play({5: value}, 30) == []


def test_a_relapse_raises_no_limit_alarm_that_is_still_unacknowledged(bridge):
    bridge.play({5: 2000})
    bridge.play({}, 10)
    assert bridge.play({5: 2000}, 5) == []
    acknowledge_all(bridge.panel)
    assert bridge.play({5: 2000}, 30) == []


def test_a_sensor_that_flickers_at_a_limit_raises_its_acknowledged_alarm_no_more(bridge):
    bridge.play({5: 101}, 3)
    acknowledge_all(bridge.panel)
    for _ in range(5):
        assert bridge.play({5: 100}, 9) + bridge.play({5: 101}, 5) == []


def test_a_stuck_gauge_in_the_same_alarm_hides_no_second_strike(bridge):
    bridge.play({5: 9999, 6: 2000})
    acknowledge_all(bridge.panel)
    bridge.play({5: 9999}, 10)
    assert bridge.play({5: 9999, 6: 2000}) == [("raised", "limit-0", [5, 6])]
    assert bridge.events[-1].rise.excursion.shown == 6


def test_relapses_raise_an_alarm_at_most_once_in_off_rounds(bridge):
    bridge.play(dict.fromkeys(range(SENSORS), 2000))
    bridge.play({}, 10)
    for sensor in range(25):
        acknowledge_all(bridge.panel)
        bridge.play({sensor: 2000})
    assert [each.round for each in bridge.events if each.change == "raised"] == [0, 11, 21, 31]


def test_a_second_strike_in_late_verdicts_raises_the_acknowledged_alarm_again(bridge):
    bridge.play({5: 2000})
    acknowledge_all(bridge.panel)
    bridge.play({}, 10)
    (event,) = bridge.play_late([{5: 2000}] * 2)
    assert (event.alarm.id, event.alarm.state, event.alarm.resettable) == ("limit-0", "new", False)


def test_a_sensor_that_was_waiting_to_join_an_alarm_when_it_was_shelved_gets_a_new_one(bridge):
    bridge.play({5: 9999})
    bridge.play({5: 9999, 6: 200}, 3)
    bridge.panel.shelves["limit-0"] = Shelf(0, 1000, None)
    assert bridge.play({5: 9999, 6: 200}, 20) == [("raised", "limit-4", [6])]
    assert bridge.events[-1].rise.excursion.shown == 6


def test_a_sensor_that_was_waiting_in_a_shelved_alarm_does_not_wait_again_in_another(bridge):
    bridge.play({5: 9999})
    bridge.panel.shelves["limit-0"] = Shelf(0, 1000, None)
    assert bridge.play({5: 9999, 6: 9999}) == [("raised", "limit-1", [6])]
    del bridge.panel.shelves["limit-0"]
    assert bridge.play({5: 9999, 6: 9999, 7: 200}, 5) == []
    assert bridge.play({5: 99_999, 6: 9999, 7: 200}, 4) == [("raised", "limit-0", [5])]
    bridge.panel.shelves["limit-1"] = Shelf(1, 1000, None)
    assert [sensors for _, _, sensors in bridge.play({5: 99_999, 6: 9999, 7: 200})] == [[7]]


def test_an_alarm_whose_limits_are_taken_out_can_be_reset_at_once_and_says_why(bridge):
    bridge.play({5: 2000, 6: 2000})
    bridge.log.edit(toml={"high_high = 1000": "k = 3", "high = 100": "top = 1", "low = -100": ""})
    assert bridge.play({5: 2000}, unreached=[(6, 7)]) == [("hidden", "limit-0", [5, 6])]
    assert bridge.events[-1].alarm.reason.startswith("its channel has no limits now")


def test_a_renamed_channel_keeps_its_one_alarm(bridge):
    bridge.play({5: 200}, 3)
    bridge.play({}, 20)
    bridge.log.edit(
        toml={"cables": "ropes"}, sensors=lambda rows: [row | {"channel": "ropes"} for row in rows]
    )
    assert bridge.play({6: 200}, 3) == [("raised", "limit-2", [5, 6])]
    assert bridge.events[-1].rise.excursion.channel == "ropes"


def test_events_have_all_the_alarms_sensors_and_its_settings_though_the_channel_is_renamed(bridge, tmp_path):
    with served(bridge.site, tmp_path) as cluster:
        for round, values in enumerate([{5: 2000}, *[{6: 200}] * 3, *[{}] * 20]):
            if round == 5:
                cluster.edit(
                    toml={"cables": "ropes"},
                    sensors=lambda rows: [row | {"channel": "ropes"} for row in rows],
                )
            cluster.save(verdict(cluster.site, round, values))
        events = answered(f"{cluster.urls[0]}/api/events")
    assert [(each["change"], each["sensors"]["count"], each["settings"]["name"]) for each in events] == [
        ("raised", 1, "cables"),
        ("raised", 2, "cables"),
        ("hidden", 2, "cables"),
    ]


def test_a_run_alarms_a_strike_and_an_overload_that_make_no_outlier_alarm(tmp_path):
    readings = np.random.default_rng(0).normal(0, 5, (12, 60)).round()
    readings[3:5, [0, 2, 4]] = 3000
    readings[6:, 1::2] += 1500
    limited = {"k": 3, "threshold": 50, "high": 1000, "high_high": 2500}
    random_site(
        tmp_path / "site", sensors=60, readings=readings, channels={"deck": limited, "cables": limited}
    )
    results = oddspan.run(tmp_path / "site", tmp_path / "out")
    strike, overload = map(json.loads, (tmp_path / "out/events.jsonl").read_text().splitlines())
    assert (strike["kind"], strike["round"], strike["channel"]) == ("limit", 3, "deck")
    assert strike["sensors"]["names"] == ["S0", "S2", "S4"]
    assert strike["beyond"]["furthest"] == {"sensor": "S0", "value": 3000}
    assert (overload["round"], overload["channel"], overload["beyond"]["sensors"]) == (
        8,
        "cables",
        {"high": 30},
    )
    assert overload["settings"]["limits"] == {"high": 1000, "high_high": 2500}
    (breach,) = [*results.rounds()][-1].channels["cables"].beyond
    assert breach.sensors == [f"S{sensor}" for sensor in range(1, 60, 2)]
    columns = "limits", "furthest", "value", "threshold"
    assert results.frame("events")[columns].rows()[0] == ("high_high", "S0", 3000, None)


def test_a_breach_that_begins_in_rounds_and_ends_in_a_late_verdict_raises_its_alarm(bridge):
    bridge.play({}, 898)
    assert bridge.play({5: 200}) == bridge.play({5: 200, 6: 200}) == []
    (event,) = bridge.play_late([{5: 200, 6: 200}])
    assert event.rise.sensors == [(5, 6)]


def shelve(bridge, alarm):
    bridge.panel.shelves[alarm] = Shelf(0, 1000, None)


def test_shelving_a_railed_gauge_hides_no_sensor_that_an_earlier_overload_put_into_its_alarm(bridge):
    bridge.play({5: 9999, 6: 2000})
    acknowledge_all(bridge.panel)
    bridge.play({5: 9999}, 25)
    shelve(bridge, "limit-0")
    assert bridge.play({5: 9999, 6: 2000}, 20) == [("raised", "limit-26", [6])]


def test_a_late_verdict_puts_no_waiting_sensor_into_a_shelved_alarm(bridge):
    bridge.play({5: 9999})
    bridge.play({5: 9999, 6: 200}, 3)
    shelve(bridge, "limit-0")
    (event,) = bridge.play_late([{5: 9999, 6: 200}])
    assert (event.rise.sensors, event.alarm.state) == ([(6, 7)], "new")


def test_a_second_late_verdict_on_one_tick_raises_the_strike_that_it_adds(bridge):
    bridge.play({}, 3, unreached=[(10, 30)])
    for values, unreached, events in ({}, [(20, 30)], 0), ({25: 2000}, [], 1):
        late = verdict(bridge.site, 1, values, unreached)
        assert len(bridge.panel.take_late(late, bridge.site, bridge.panel.alarms.get)) == events


def test_waiting_sensors_raise_their_alarm_again_while_rounds_are_refused(bridge):
    bridge.play({5: 200}, 3)
    bridge.play({5: 200, 6: 200}, 3)
    rounds = (refused(number, "no gateway", SENSORS) for number in range(6, 14))
    (event,) = [each for decision in rounds for each in bridge.panel.take_round(decision, bridge.site)]
    assert (event.round, event.rise.sensors) == (12, [(5, 7)])


@pytest.mark.parametrize(("then", "rises"), [(-190, []), (-600, [22])])
def test_an_acknowledged_limit_alarm_rises_once_when_a_sensor_gets_much_worse(bridge, then, rises):
    bridge.play({4: -5000, 5: -105}, 20)
    acknowledge_all(bridge.panel)
    bridge.play({4: -5000, 5: then}, 40)
    assert [each.round for each in bridge.events[1:]] == rises


def test_a_limit_alarm_says_which_sensor_is_furthest_which_is_new_and_which_are_still_beyond(
    bridge, tmp_path
):
    with served(bridge.site, tmp_path) as cluster:
        for round, values in enumerate([{3: 2000, 4: 1500}, *[{3: 2000, 9: 110}] * 12, {9: 120}]):
            cluster.save(verdict(cluster.site, round, values))
        (alarm,) = answered(f"{cluster.urls[0]}/api/alarms")["alarms"]
    beyond, now = alarm["beyond"], alarm["beyond_now"]
    assert (beyond["furthest"], beyond["newest"]) == (
        {"sensor": "S3", "value": 2000},
        {"sensor": "S9", "value": 110},
    )
    assert (now["sensors"]["names"], now["limits"], now["furthest"]["value"]) == (["S9"], {"high": 1}, 120)


def test_a_spike_beyond_a_limit_hides_no_later_growth(bridge):
    for value, rounds in (110, 2), (50_000, 1), (110, 30):
        bridge.play({3: value}, rounds)
    assert [each.change for each in bridge.events] == ["raised"]
    assert bridge.play({3: 900}, 30)


def values_paged(bridge, course):
    for value in course:
        bridge.play({3: value})
    return [each.rise.excursion.sample.value for each in bridge.events if each.change == "raised"]


def test_a_blow_that_rings_down_beyond_a_limit_hides_no_growth_and_like_spikes_page_no_more(bridge):
    blow = [50_000, 20_000, 8000, 3000] + [110] * 12
    assert values_paged(bridge, [110] * 15 + blow + [900] * 20) == [110, 50_000, 900]
    assert values_paged(bridge, ([50_000] + [900] * 12) * 4)[3:] == []


@pytest.mark.parametrize("cycle", [[900, 110], [900] * 3 + [110] * 2, [900] * 3 + [110] * 12])
def test_a_gauge_that_swings_beyond_a_limit_soon_stops_paging(bridge, cycle):
    assert len(values_paged(bridge, cycle * 20)) in (1, 2)


@pytest.mark.parametrize(("then", "paged"), [(310, []), (900, [900])])
def test_a_new_zero_after_a_spike_is_no_growth_and_hides_none(bridge, then, paged):
    values_paged(bridge, [50_000] + [110] * 12)
    bridge.log.edit(sensors=with_cells("zero", S3="-200"))
    assert values_paged(bridge, [then] * 20)[1:] == paged


def test_an_alarm_whose_limit_was_raised_says_that_a_revision_ended_its_condition(bridge):
    bridge.play({5: 200}, 3)
    bridge.log.edit(toml={"high = 100\n": "high = 300\n"})
    bridge.play({5: 200}, 10)
    assert bridge.events[-1].alarm.reason.startswith("no longer beyond a limit since revision 1;")


def play_backlog(bridge, first, rows):
    late = (verdict(bridge.site, tick, row) for tick, row in enumerate(rows, first))
    return [e for each in late for e in bridge.panel.take_late(each, bridge.site, bridge.panel.alarms.get)]


def test_growth_that_a_backlog_showed_hides_no_further_growth(bridge):
    bridge.play({5: 110}, 13)
    bridge.play({}, 8, unreached=[(5, 6)])
    bridge.play({5: 300})
    assert play_backlog(bridge, 13, [{5: 300}] * 8)
    bridge.play({5: 300}, 30)
    acknowledge_all(bridge.panel)
    assert bridge.play({5: 900}, 30) == [("raised", "limit-2", [5])]


def test_an_alarm_cannot_be_reset_while_a_backlogs_second_strike_waits_to_raise_it(bridge):
    bridge.play({}, 31, unreached=[(5, 6)])
    play_backlog(bridge, 0, [{5: 1100}, *[{}] * 14, {5: 9000}, *[{}] * 15])
    assert bridge.why_no_reset("limit-30")
    assert bridge.play({}, 10) == [("raised", "limit-30", [5])]
    assert bridge.events[-1].rise.excursion.sample.value == 9000


def test_a_second_failure_that_is_far_worse_raises_an_unacknowledged_limit_alarm_again(bridge):
    bridge.play({5: 110}, 3)
    bridge.play({}, 12)
    assert bridge.play({5: 110}) + bridge.play({5: 900}, 20) == [("raised", "limit-2", [5])]


@pytest.mark.parametrize(("then", "rises"), [(110, 0), (700, 1)])
@pytest.mark.parametrize(
    ("edit", "shift"),
    [({"toml": {"low = -100": "low = -90"}}, 0), ({"sensors": with_cells("zero", S5="-200")}, 200)],
    ids=["another limit", "its zero"],
)
def test_a_revision_is_no_growth_beyond_a_limit_and_hides_none(bridge, edit, shift, then, rises):
    bridge.play({5: 110}, 13)
    bridge.log.edit(**edit)
    assert len(bridge.play({5: then + shift}, 20)) == rises


def test_a_sensor_whose_value_eight_further_ones_push_out_is_watched_so_that_its_growth_shows(bridge):
    rises = []
    for round in range(40):
        steps = [*[900] * 8, 110 if round < 20 else 800, *[0] * (SENSORS - 9)]
        watched = wanted(bridge.site, bridge.panel.tracker, ()).sensors
        decision = as_watched(bridge.site, decide_exactly(bridge.site, round, steps), steps, watched)
        rises += [each.round for each in bridge.panel.take_round(decision, bridge.site)]
    assert rises == [2, 22]


def test_rounds_that_lack_one_of_an_alarms_sensors_do_not_count_for_its_recovery(bridge):
    bridge.play({1: 5000, 12: 150}, 15)
    bridge.play({}, 2)
    assert bridge.play({}, 30, unreached=[(1, 2)]) + bridge.play({}, 7) == []
    assert bridge.why_no_reset("limit-0")
    assert bridge.play({}, unreached=[(12, 13)]) == [("hidden", "limit-0", [1])]
