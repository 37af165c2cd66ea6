import random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from oddspan.errors import DecodeError
from oddspan.mesh import frames, messages
from oddspan.mesh.census import Census
from oddspan.mesh.messages import Call, Mail, News, Reply, Roll
from oddspan.mesh.radio import MAX_PAYLOAD
from oddspan.mesh.settings import Route
from oddspan.mesh.values import NO_READING, apply, decode_changes, edit, encode_changes

readings = st.integers(-NO_READING, NO_READING)
reports = st.dictionaries(st.integers(0, 40), readings, max_size=30).map(
    lambda d: (list(d), list(d.values()))
)

CALL = Call(
    gateway=3,
    reply_slot=900,
    next_call_slot=912,
    confirmed=True,
    queries=[b"first", b""],
    forget=[(70, [71, 90])],
    plan=(4, b"plan"),
    mail=Mail(
        route=Route(7, True, 3000, 3100, ((11, 500), (12, 520)), (13,)),
        below={13: Mail(route=Route(50, False, 40, 3000), wake=True, absent=True, planned_slot=31)},
    ),
    held=1,
    last_try_slot=1500,
)
TRUNK_REPLY = Reply(
    notes=[(9, messages.SILENT)],
    news=[News(60, False, Roll(frozenset([1, 61]), frozenset([2]), frozenset([5_000_000])))],
    stamp=(2, 70_000),
    summaries=[b"\x00counts"],
)


@given(st.lists(st.tuples(readings, readings), min_size=1, max_size=40))
def test_changes_restore_any_readings(pairs):
    values, before = map(list, zip(*pairs, strict=True))
    body = encode_changes(values, before)
    assert body[0] < 0x80
    assert decode_changes(body, before) == values


def test_a_small_change_takes_one_byte():
    assert [len(encode_changes([1000 + change], [1000])) for change in (-64, 0, 63, 64)] == [1, 1, 1, 2]


@given(reports, reports)
def test_edits_turn_any_report_into_any_other(report, before):
    edits, added = edit(report, before)
    sent = messages.decode_reply(messages.encode_reply(Reply([], added, edits), 5, 2), 5, 2)
    assert apply(sent.edits, sent.values, before) == report


def test_calls_and_replies_survive_the_air():
    assert messages.decode_call(messages.encode_call(CALL, 50), 50, 7) == CALL
    assert messages.decode_reply(messages.encode_reply(TRUNK_REPLY, 50, 2), 50, 2) == TRUNK_REPLY


@pytest.mark.parametrize("length", [1, 109, 110, 111, 212, 213, 30_000])
def test_parts_assemble_in_any_order_and_repeats_are_harmless(length):
    rng = random.Random(length)
    body = rng.randbytes(length)
    parts = frames.split(frames.REPLY, 2, body)
    assert max(map(len, parts)) <= MAX_PAYLOAD
    assembly = frames.Assembly()
    for part in rng.sample(parts[1:] * 2, 2 * len(parts) - 2):
        assembly.add(part)
    assert assembly.body() is None
    assembly.add(parts[0])
    assert assembly.body() == body


def test_random_and_damaged_bytes_decode_or_are_refused():
    rng, refused = random.Random(1), 0
    good = [messages.encode_call(CALL, 50), messages.encode_reply(TRUNK_REPLY, 50, 2)]
    decoders = [
        lambda data: messages.decode_call(data, 50, 7),
        lambda data: messages.decode_reply(data, 50, 2),
        lambda data: decode_changes(data, [1, 2, 3]),
        lambda data: frames.Assembly().add(data),
        lambda data: frames.polled(data, 9),
    ]
    for trial in range(10_000):
        data = bytearray(rng.choice(good)[: rng.randint(1, 80)] if trial % 2 else rng.randbytes(trial % 111))
        if data:
            data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
        for decode in decoders:
            try:
                decode(bytes(data))
            except DecodeError:
                refused += 1
    assert 5_000 < refused < 45_000


def roll(*held, limbs=()):
    return Roll(frozenset(held), frozenset(), frozenset(limbs))


def test_coverage_holds_only_the_limbs_that_were_merged():
    census = Census(100)
    news = [News(1, True, roll(1, 2, limbs=[3])), News(3, True, roll(3, 4))]
    assert census.count(roll(limbs=[1]), news).heard == {1, 2, 3, 4}
    assert census.count(roll(limbs=[1]), []).heard == {1, 2, 3, 4}
    assert census.count(roll(limbs=[1]), [News(1, False, roll(limbs=[3]))]).heard == {1, 2}


def test_a_sensor_in_two_rolls_is_noticed():
    coverage = Census(100).count(roll(5, limbs=[1]), [News(1, True, roll(1, 5))])
    assert coverage.repeats == {1: {5}}


@pytest.mark.parametrize("news", [[], [News(1, False, roll(2))], [News(1, True, roll(1))] * 2])
def test_silence_about_an_unknown_roll_is_not_trusted(news):
    assert Census(100).count(roll(limbs=[1]), news) is None
