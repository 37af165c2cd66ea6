"""Each rule of harness/promises/upkeep.py passes a right record, and fails a doctored one."""

from types import SimpleNamespace

import numpy as np
import pytest

from harness.promises import upkeep
from harness.promises.damage import SENSORS, Damage

ROUNDS = {
    number: {"round": number, "time": f"{number:03}", "status": "complete", "unreached": [], "no_reading": []}
    for number in range(100)
}


def broken(breaches):
    return {promise for promise, _ in breaches}


@pytest.mark.parametrize(
    ("slack", "changes", "wrong"),
    [
        (True, [], set()),
        (True, ["hidden", "cleared"], {"stands"}),
        (False, ["hidden"], set()),
        (False, ["hidden", "reset", "cleared"], set()),
        (False, ["hidden", "cleared"], {"stands"}),
        (False, [], {"resettable"}),
    ],
)
def test_an_alarm_must_last_until_its_reset_and_a_mended_one_must_allow_that(slack, changes, wrong):
    damage = Damage(0, 1000)
    truth = SimpleNamespace(number={f"S{sensor}": sensor for sensor in range(SENSORS)})
    truth.under, truth.alarms = {0: SimpleNamespace(zero=np.zeros(SENSORS))}, {"off_rounds": 10}
    reading = {"sensor": f"S{damage.slack[0]}" if slack else damage.sound[0]}
    rise = {"kind": "outlier", "alarm": "a", "reading": reading, "round": 30, "change": "raised"}
    later = [rise | {"round": 50, "change": change} for change in changes]
    assert broken(damage.breaches([rise, *later], ROUNDS, truth)) == wrong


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
