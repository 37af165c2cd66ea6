"""Each rule of harness/promises/upkeep.py passes a right record, and fails a doctored one."""

from types import SimpleNamespace

import numpy as np
import pytest

from harness.promises import upkeep
from harness.promises.damage import SENSORS, Damage
from oddspan.alarms.homes import WORDS

ROUNDS = {
    number: {"round": number, "time": f"{number:03}", "status": "complete", "unreached": [], "no_reading": []}
    for number in range(100)
}


def broken(breaches):
    return {promise for promise, _ in breaches}


@pytest.mark.parametrize(
    ("slack", "cleared", "wrong"),
    [(True, False, set()), (True, True, {"stands"}), (False, True, set()), (False, False, {"clears"})],
)
def test_an_alarm_must_last_as_long_as_its_damage(slack, cleared, wrong):
    damage = Damage(0, 1000)
    truth = SimpleNamespace(number={f"S{sensor}": sensor for sensor in range(SENSORS)})
    truth.under = {0: SimpleNamespace(zero=np.zeros(SENSORS))}
    reading = {"sensor": f"S{damage.slack[0]}" if slack else damage.sound[0]}
    rise = {"kind": "outlier", "alarm": "a", "reading": reading, "round": 30, "change": "raised"}
    end = rise | {"round": 50, "change": "cleared", "ended_by_revision": None}
    assert broken(damage.breaches([rise] + [end] * cleared, ROUNDS, truth)) == wrong


@pytest.mark.parametrize(
    ("reason", "valued_in", "wrong"),
    [("unknown", 11, set()), ("unknown", 10, {"clears"}), ("moved", 11, {"clears"})],
)
def test_a_mended_sensors_alarm_may_stand_only_for_want_of_a_home(reason, valued_in, wrong):
    damage = Damage(0, 1000)
    damage.offsets[11:20, int((name := damage.sound[0])[1:])] = 1000
    truth = SimpleNamespace(number={f"S{sensor}": sensor for sensor in range(SENSORS)})
    truth.under = {0: SimpleNamespace(zero=np.zeros(SENSORS))}
    rise = {"kind": "outlier", "alarm": "a", "reading": {"sensor": name}, "change": "raised"}
    events = [rise, rise | {"change": "hidden", "reason": WORDS[reason]}]
    assert broken(damage.breaches(events, ROUNDS, truth, {(valued_in, name)})) == wrong


@pytest.mark.parametrize(("first", "wrong"), [(13, set()), (14, {"pins"})])
def test_a_pin_must_bring_values_in_time(first, wrong):
    answer = [{"place": {"name": "S0"}, "pin": {"time": "010"}}]
    pin = {
        "path": "sensor/pin",
        "body": {"name": "S0", "pinned": True},
        "codes": [200, 200],
        "answer": answer,
    }
    audit = {"pinned": ["S0"], "own": {"S0": [{"round": number} for number in range(first, 100)]}}
    assert broken(upkeep.pins([pin], [audit], SimpleNamespace(rounds=ROUNDS), 99)) == wrong


@pytest.mark.parametrize(("value", "wrong"), [(7, set()), (8, {"values"})])
def test_a_saved_value_must_be_the_reading(value, wrong):
    truth = SimpleNamespace(number={"S0": 0}, of=lambda _: SimpleNamespace(steps=[[7]]))
    saved = {"round": 0, "channels": {"strain": {"sensors": ["S0"], "values": [value]}}}
    audit = {"values": [saved], "own": {}}
    assert broken(upkeep.values([audit], SimpleNamespace(rounds=ROUNDS), truth)) == wrong


@pytest.mark.parametrize(("code", "wrong"), [(409, set()), (200, {"works"})])
def test_a_second_ending_of_works_must_be_refused(code, wrong):
    sent = [
        {"path": "works/end", "body": {"id": 1, "comment": comment}, "codes": [its, its]}
        for comment, its in (("first", 200), ("second", code))
    ]
    assert broken(upkeep.works(sent, [{"change": "works_ended", "comment": "first"}])) == wrong


@pytest.mark.parametrize(("count", "wrong"), [(2, set()), (1, {"notice"}), (0, {"notice"})])
def test_a_silence_must_be_told_and_so_must_its_end(count, wrong):
    deliveries = [
        {"t": t, "accepted": True, "body": {"changes": [{"change": change, "alarm": "a"}]}}
        for t, change in ((15, "not_saving"), (30, "saving_again"))
    ]
    history = SimpleNamespace(events={"delivery": deliveries[:count]})
    assert broken(upkeep.notices([{"what": "silently", "start": 0, "end": 25}], history)) == wrong
