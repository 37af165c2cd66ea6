import random

import msgspec
import pytest

from harness.alarm_rules import play
from harness.known import known_issue, symptom
from harness.web.fake import Log, decide
from harness.web.helpers import bridge, small_site
from oddspan.alarms.notes import decode_note
from oddspan.alarms.rules import AlarmId, Tracker
from oddspan.errors import DecodeError
from oddspan.log.decision import members, ranges

FLAGGED = {"outliers": [4]}
MISSING = [
    {"unreached": [(4, 5)]},
    {"no_reading": [(4, 5)]},
    {"status": "incomplete"},
    {"status": "refused"},
    {"too_few": [0]},
]


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    return small_site(tmp_path_factory.mktemp("alarms"))


def test_an_alarm_waits_three_rounds_to_rise_and_ten_to_become_resettable(site):
    assert play(site, [FLAGGED] * 5 + [{}] * 12) == ([2], [14])


def test_a_gauge_that_is_far_out_in_two_rounds_of_three_or_every_other_round_alarms(site):
    assert play(site, [FLAGGED, FLAGGED, {}] * 9) == ([4], [])
    assert play(site, [FLAGGED, {}] * 9) == ([8], [])


@pytest.mark.parametrize("kind", ["unreached", "no_reading"])
def test_a_sensor_that_is_missing_in_two_rounds_of_three_alarms(site, kind):
    assert play(site, [{kind: [(4, 5)]}, {kind: [(4, 5)]}, {}] * 9, kind) == ([18], [])


@pytest.mark.parametrize("empty", [1, 3])
def test_the_empty_rounds_between_a_slow_loggers_records_count_against_no_sensor(site, empty):
    between = [{"no_reading": site.roster}] * empty
    sound, lacking = [{}, *between], [{"no_reading": [(4, 5)]}, *between]
    assert play(site, sound * 40, "no_reading") == ([], [])
    assert play(site, lacking * 10 + sound * 10, "no_reading") == ([9 * len(sound)], [19 * len(sound)])


def test_all_empty_rounds_count_once_a_record_is_overdue(site):
    empty = {"no_reading": site.roster}
    assert play(site, [{}] + [empty] * 12, "no_reading") == ([10], [])
    assert play(site, ([{}] + [empty] * 4) * 9, "no_reading") == ([14], [])


def test_a_rare_flicker_raises_nothing_and_does_not_clear_an_alarm(site):
    assert play(site, ([FLAGGED] * 2 + [{}] * 4) * 9) == ([], [])
    assert play(site, [FLAGGED, {}, {}] * 30) == ([], [])
    assert play(site, [FLAGGED] * 3 + ([{}] * 9 + [FLAGGED]) * 4) == ([2], [])


def hanger(value, distance):
    """In steps. The threshold is 40."""
    return {"outliers": {4: (value, distance)}}


def severities(site, rounds):
    tracker = Tracker()
    steps = [tracker.take(decide(site, number, **made_up), site) for number, made_up in enumerate(rounds)]
    return {number: rise.severity for number, step in enumerate(steps) for rise in step.raised}


def test_an_outlier_that_gets_much_worse_is_raised_again_each_time_with_a_higher_severity(site):
    rounds = [hanger(-1000, 200)] * 5 + [hanger(-1500, 700)] * 5 + [hanger(-5000, 4200)] * 9
    assert severities(site, rounds) == {2: 3, 7: 5, 12: 7}


def test_a_slow_crack_is_raised_again_each_time_that_it_leaves_its_deadband(site):
    rounds = [hanger(-number, 200 + number) for number in range(1000)]
    assert severities(site, rounds) == {2: 3, 163: 4, 345: 4, 618: 5}


def test_a_hanger_that_drops_to_near_the_decks_readings_is_raised_again_though_its_distance_is_the_same(site):
    assert severities(site, [hanger(5000, 160)] * 5 + [hanger(2000, 160)] * 5) == {2: 3, 7: 3}


def test_a_spike_and_a_drift_within_the_deadband_raise_nothing_again(site):
    warming = [hanger(5000 + number, 160) for number in range(160)]
    spike = [hanger(5000, 160)] * 5 + [hanger(4000, 1160)] * 2 + [hanger(5000, 160)] * 5
    assert [list(severities(site, rounds)) for rounds in (warming, spike)] == [[2]] * 2


def test_a_slow_loss_that_began_at_the_threshold_is_raised_again_once_it_has_grown_by_four(site):
    rounds = [hanger(-number, 40 + number) for number in range(400)]
    assert severities(site, rounds) == {2: 1, 163: 3, 324: 4}


def test_a_channel_with_too_few_readings_does_not_hold_its_neighbours_timer(site):
    rounds = [{"outliers": [4, 5]}] * 2 + [{"too_few": [0]}] * 9 + [{"outliers": [4, 5]}]
    assert play(site, rounds) == ([11], [])


def test_a_rank_is_no_alarm(site):
    assert play(site, [{"top": [4]}] * 20) == ([], [])


@pytest.mark.parametrize("missing", MISSING, ids=str)
def test_missing_data_never_clears_an_alarm(site, missing):
    assert play(site, [FLAGGED] * 3 + [missing] * 50 + [{}] * 10) == ([2], [62])


@pytest.mark.parametrize("missing", MISSING, ids=str)
def test_missing_data_does_not_keep_an_alarm_from_rising(site, missing):
    assert play(site, [FLAGGED, missing] * 3) == ([4], [])


def test_what_an_incomplete_round_proves_can_raise_an_alarm(site):
    assert play(site, [{**FLAGGED, "status": "incomplete"}] * 3) == ([2], [])


@pytest.mark.parametrize("kind", ["unreached", "no_reading"])
def test_sensors_that_go_missing_together_share_an_alarm_until_the_last_is_back(site, kind):
    rounds = [{kind: [(2, 9), (20, 30)]}] * 10 + [{kind: [(25, 26)]}] * 20 + [{}] * 10
    assert play(site, rounds, kind) == ([9], [39])


def test_a_later_loss_is_not_hidden_in_a_standing_alarm(site):
    rounds = [{"unreached": [(2, 9)]}] * 12 + [{"unreached": [(2, 10)]}] * 12
    assert play(site, rounds, "unreached") == ([9, 21], [])


def test_millions_of_unreached_sensors_are_one_alarm_and_a_few_bytes(tmp_path):
    site, tracker = bridge(tmp_path, 1000), Tracker()
    for number in range(12):
        tracker.take(decide(site, number, unreached=[(6000, 5_000_000)]), site)
    assert tracker.active() == {AlarmId("unreached", -1, 9): [(6000, 5_000_000)]}
    assert len(msgspec.msgpack.encode(tracker)) < 420


@pytest.mark.parametrize("seed", range(12))
def test_ranges_give_what_a_timer_for_each_sensor_would(tmp_path, seed):
    rng = random.Random(seed)
    on, off, gone = (rng.randint(1, 4) for _ in range(3))
    site = small_site(tmp_path, alarms={"on_rounds": on, "off_rounds": off, "unreached_rounds": gone})
    tracker, timers, fates = Tracker(), {}, ["fine"] * site.sensors
    for number in range(150):
        for _ in range(3):
            start, fate = (
                rng.randrange(site.sensors),
                rng.choice(["fine", "outlier", "unreached", "no_reading"]),
            )
            fates[start : start + 8] = [fate] * len(fates[start : start + 8])
        having = {
            kind: [s for s, fate in enumerate(fates) if fate == kind]
            for kind in ("outlier", "unreached", "no_reading")
        }
        exact = rng.random() > 0.1
        decision = decide(
            site,
            number,
            having["outlier"],
            unreached=ranges(having["unreached"]),
            no_reading=ranges(having["no_reading"]),
            status=None if exact else "incomplete",
        )
        blind = {"outlier": ("unreached", "no_reading"), "unreached": (), "no_reading": ("unreached",)}
        for kind, delay in (("outlier", on), ("unreached", gone), ("no_reading", gone)):
            for sensor, fate in enumerate(fates):
                raised, bad, good = timers.get((kind, sensor), (None, 0, 0))
                if fate == kind:
                    bad, good = bad + 1, 0
                    raised = number if raised is None and bad >= delay else raised
                elif exact and fate not in blind[kind]:
                    bad, good = max(0, bad - 0.5) if raised is None else 0, good + 1
                    raised = None if good >= off and kind != "outlier" else raised
                timers[kind, sensor] = raised, bad, good

        tracker.take(decision, site)
        tracker = msgspec.msgpack.decode(msgspec.msgpack.encode(tracker), type=Tracker)
        found = {(a.kind, s): a.raised for a, where in tracker.active().items() for s in members(where)}
        assert all(
            where == [(a.sensor, a.sensor + 1)] for a, where in tracker.active().items() if a.sensor >= 0
        )
        assert found == {key: timer[0] for key, timer in timers.items() if timer[0] is not None}
        ready = (f"outlier-{s}-{found[k, s]}" for k, s in found if k == "outlier" and timers[k, s][2] >= off)
        assert {*tracker.resettable()} == {*ready}


def test_random_bytes_are_not_a_note():
    rng = random.Random(0)
    for _ in range(2000):
        with pytest.raises(DecodeError):
            decode_note(b"\x96\x01" + rng.randbytes(rng.randrange(30)))


def test_a_slow_loggers_dead_gauges_alarm_though_no_other_sensor_is_read_when_they_are_due(tmp_path):
    log = Log(small_site(tmp_path))
    log.edit(toml={"[alarms]": "[readings]\ndue_seconds = {strain = 90, vibration = 90}\n[alarms]"})
    turns = [{"no_reading": [(20, 40)]}, {"no_reading": [(0, 40)]}, {"no_reading": [(0, 40)]}]
    assert play(log.site, turns * 12, "no_reading") == ([29], [])


def test_a_gauge_that_flickers_for_days_keeps_a_short_track_and_its_count(site):
    tracker, rounds = Tracker(), [FLAGGED, *[FLAGGED, {}, {}] * 2000, FLAGGED, FLAGGED]
    steps = [tracker.take(decide(site, number, **made_up), site) for number, made_up in enumerate(rounds)]
    assert [number for number, step in enumerate(steps) if step.raised] == [len(rounds) - 1]
    assert len(msgspec.msgpack.encode(tracker)) < 2000


@known_issue("any move of the value beyond its deadband is news, also one by heat or towards the others")
def test_temperature_a_spike_and_a_recovery_raise_nothing_again(site):
    warming = [hanger(5000 + 8 * number, 160) for number in range(500)]
    spike = [hanger(5000, 160)] * 5 + [hanger(4000, 1160)] * 2 + [hanger(5000, 160)] * 5
    healing = [hanger(4000 + 5 * number, 1160 - 5 * number) for number in range(200)]
    with symptom():
        assert [list(severities(site, rounds)) for rounds in (warming, spike, healing)] == [[2]] * 3
