"""What a sensor records, and what of it outlasts a reboot."""

from statistics import median_low

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from oddspan.detect.query import HIGHEST
from oddspan.mesh.collect.trunk import Call, TrunkPass
from oddspan.mesh.downlink import Heading
from oddspan.mesh.memory import HISTORY_BYTES
from oddspan.mesh.recorder import FIRST_TOPIC, Recorder, summons_for
from oddspan.mesh.updates import Update
from oddspan.protocol.recorded import (
    Archive,
    NoValue,
    RecordedSample,
    RecordedSpan,
    decode_samples,
    encode_samples,
)

SLOTS, HOUR, WEEK = 3000, 120, 168 * 120


def recorded(readings, first=0, archive=None, version=0, slots=SLOTS):
    recorder = Recorder(slots, archive or Archive())
    for number, reading in enumerate(readings, first):
        recorder.take(number, reading, version)
    return recorder


def samples(recorder, first, stop, hourly=False):
    found = []
    for start in range(first, stop, 40):
        recorder.order([(span := RecordedSpan(start, min(40, stop - start), hourly)).code])
        found += decode_samples(recorder.reply(7)[FIRST_TOPIC + span.code, 7], span.length)
    return found


def values(*span, **options):
    return [each.value for each in samples(*span, **options)]


def flash(recorder):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(recorder.archive()), type=Archive)


@given(
    st.lists(
        st.builds(
            RecordedSample, st.integers(-HIGHEST - 1, HIGHEST) | st.sampled_from(NoValue), st.integers(0, 3)
        ),
        min_size=1,
        max_size=40,
    )
)
def test_any_samples_come_through_exactly(own):
    assert decode_samples(encode_samples(own), len(own)) == own


@pytest.mark.parametrize("reach", [1000, 10**6, HIGHEST])
def test_a_recorder_keeps_two_hours_of_readings_and_a_week_of_medians_in_its_room(reach):
    readings = np.random.default_rng(0).integers(-reach, reach, WEEK + 5 * HOUR + 17).tolist()
    readings[-3:], readings[WEEK : WEEK + 50] = [reach, None, -reach], [None] * 50
    recorder, end = recorded(readings), len(readings)
    assert values(recorder, end - 301, end) == [
        NoValue.OVERWRITTEN,
        *readings[-300:-2],
        NoValue.NO_READING,
        -reach,
    ]
    hours = ([v for v in readings[h * HOUR :][:HOUR] if v is not None] for h in range(5, 173))
    assert values(recorder, 5, 173, hourly=True) == [median_low(hour) for hour in hours]
    assert values(recorder, 0, 4, hourly=True) == [NoValue.OVERWRITTEN] * 4
    assert recorder.size <= HISTORY_BYTES


@pytest.mark.parametrize("seconds", [1, 4, 10, 45, 120])
def test_a_median_is_of_its_whole_hour_whatever_the_round(seconds):
    hour = 3600 // seconds
    recorder = recorded(range(10**6, 10**6 + 3 * hour), slots=100 * seconds)
    middles = np.array(values(recorder, 0, 3, hourly=True)) - 10**6
    assert middles / hour == pytest.approx([0.5, 1.5, 2.5], abs=0.04)
    assert recorder.size <= HISTORY_BYTES


@pytest.mark.parametrize("seconds", [1, 2, 4])
def test_an_hour_that_overfills_the_ring_has_the_median_of_all_its_readings(seconds):
    hour = 3600 // seconds
    readings = [number % 7 + 400 * (number % (hour // 40) < 4) for number in range(hour)]
    assert values(recorded(readings, slots=100 * seconds), 0, 1, hourly=True) == [median_low(readings)]


def test_an_hour_whose_readings_do_not_fit_has_no_median():
    readings = [*np.random.default_rng(0).integers(-HIGHEST, HIGHEST, 3600).tolist(), *[7] * 3600]
    assert values(recorded(readings, slots=100), 0, 2, hourly=True) == [NoValue.OVERWRITTEN, 7]


def test_a_reboot_loses_the_readings_and_keeps_the_medians():
    after = recorded([5] * 90, first=4 * HOUR + 40, archive=flash(recorded([3] * (2 * HOUR + 9))))
    assert values(after, 0, 5, hourly=True) == [3, 3, NoValue.RESTARTED, NoValue.RESTARTED, 5]
    assert values(after, 4 * HOUR + 38, 4 * HOUR + 42) == [NoValue.RESTARTED, NoValue.RESTARTED, 5, 5]


def test_rounds_without_the_clock_are_not_mistaken_for_older_readings():
    recorder = recorded([3] * 400)
    recorder.take(410, 4, 0)
    assert values(recorder, 399, 411) == [3, *[NoValue.NO_CLOCK] * 10, 4]


def test_hours_that_are_played_again_after_a_restore_replace_the_first():
    again = recorded([9] * 2 * HOUR, first=HOUR, archive=flash(recorded([3] * 5 * HOUR)))
    assert values(again, 0, 4, hourly=True) == [3, 9, 9, NoValue.OVERWRITTEN]


def test_a_median_never_mixes_two_calibrations():
    recorder = recorded([500] * (2 * HOUR - 3))
    for number in range(2 * HOUR - 3, 2 * HOUR):
        recorder.take(number, 1, 1)
    assert samples(recorder, 0, 2, hourly=True) == [RecordedSample(500, 0)] * 2
    assert samples(recorder, 2 * HOUR - 4, 2 * HOUR - 2) == [RecordedSample(500, 0), RecordedSample(1, 1)]


def test_a_summons_that_is_heard_again_and_again_is_answered_once_and_in_turns():
    turns = []
    for node in range(0, 3200, 16):
        recorder = recorded(range(20))
        for number in range(20, 40):
            recorder.summon(summons_for(12, 29), node)
            recorder.take(number, 0, 0)
            for body in recorder.reply(node).values():
                assert decode_samples(body, 1) == [RecordedSample(12)]
                turns.append(number)
        assert not recorder.summons
    assert (len(turns), set(turns)) == (200, set(range(20, 30)))


def test_a_second_summons_leaves_the_first_its_turn():
    for node in range(0, 320, 16):
        recorder, replies = recorded(range(20)), []
        for number in range(20, 40):
            recorder.summon(summons_for(12, 29) if number < 24 else summons_for(15, 33), node)
            recorder.take(number, 0, 0)
            replies += [decode_samples(body, 1)[0].value for body in recorder.reply(node).values()]
        assert sorted(replies) == [12, 15]


def test_orders_and_summonses_come_through_their_messages():
    update = Update(census=9, fetch=(RecordedSpan(10**7, 40).code, RecordedSpan(3, 7, True).code))
    assert Update.decode(update.encode(4), Heading((0, 0), 0), 4) == update
    call = Call(0, None, True, TrunkPass(0, 0, 4), summons=summons_for(10**7, 10**7 + 20))
    assert Call.decode(call.encode(4, 9), 4, 9) == call


@pytest.mark.parametrize("seconds", [1, 30])
@pytest.mark.parametrize(
    ("changes", "median"),
    [
        ([0.9], RecordedSample(1, 0)),
        ([0.1], RecordedSample(2, 1)),
        ([0.4, 0.6], RecordedSample(NoValue.OVERWRITTEN, 1)),
    ],
)
def test_a_median_is_of_most_of_its_hour_or_is_lacking(seconds, changes, median):
    hour, recorder = 3600 // seconds, Recorder(100 * seconds, Archive())
    for number in range(hour):
        version = sum(number >= share * hour for share in changes)
        recorder.take(number, 1 + version, version)
    assert samples(recorder, 0, 1, hourly=True) == [median]


def test_the_minutes_after_a_reboot_are_not_their_hours_median():
    assert values(recorded([400] * 14, first=HOUR - 14), 0, 1, hourly=True) == [NoValue.RESTARTED]
