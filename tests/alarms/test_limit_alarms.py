"""The alarm of readings beyond a channel's limits."""

import json

import msgspec
import numpy as np
import pytest

import oddspan
from harness.sites import random_site
from harness.web.fake import decide_exactly
from oddspan.alarms.events import Shelf
from oddspan.alarms.panel import Panel
from oddspan.log.decision import members

SENSORS = 40
CHANNELS = {"cables": {"low": -100, "high": 100, "high_high": 1000}}


class Bridge:
    def __init__(self, folder):
        self.site, self.panel = random_site(folder, sensors=SENSORS, channels=CHANNELS), Panel()
        self.events = []

    def play(self, values, rounds=1, unreached=()):
        """Returns each event's change, alarm and sensors."""
        steps, events = [values.get(sensor, 0) for sensor in range(SENSORS)], []
        for _ in range(rounds):
            decision = decide_exactly(self.site, self.panel.tracker.rounds, steps, unreached)
            events += [each for each in self.panel.take_round(decision, self.site) if each.rise.excursion]
            self.panel = msgspec.msgpack.decode(msgspec.msgpack.encode(self.panel), type=Panel)
        self.events += events
        return [(each.change, each.alarm.id, [*members(each.rise.sensors)]) for each in events]

    def why_no_reset(self, alarm):
        return self.panel.tracker.latches[alarm].why_no_reset(None)


@pytest.fixture
def bridge(tmp_path):
    return Bridge(tmp_path)


def test_a_reading_beyond_a_limit_alarms_after_the_delay_and_one_at_the_limit_never(bridge):
    assert bridge.play({1: 100, 2: -100, 3: 101, 4: -101}, 2) == []
    assert bridge.play({1: 100, 2: -100, 3: 101, 4: -101}, 50) == [("raised", "limit-2", [3, 4])]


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
    bridge.play({})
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
    late = [decide_exactly(bridge.site, tick, [2000] * 3 + [0] * (SENSORS - 3)) for tick in (1, 2)]
    (event,) = [event for decision in late for event in bridge.panel.take_late(decision, bridge.site)]
    assert (event.alarm.id, event.rise.sensors, event.rise.late) == ("limit-4", [(0, 3)], True)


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
