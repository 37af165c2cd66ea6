"""Every payload decodes to what was encoded, and anything else to a value or a DecodeError."""

import random
from contextlib import suppress

import pytest

from oddspan.errors import DecodeError
from oddspan.mesh.collect import values
from oddspan.mesh.collect.messages import Call, Contributors, Errand, Means, Purpose, Report, Wave, Way
from oddspan.mesh.mac import frames
from oddspan.mesh.radio import MAX_PAYLOAD
from oddspan.mesh.routing.growth import Appointment
from oddspan.mesh.routing.offers import Offer, Request

EXTREMES = [0, 1, -1, 2**31 - 1, -(2**31)]
ERRANDS = [
    Errand(3, Means.OFFER, 5, 1),
    Errand(4, Means.SEARCH, 0, 1 << 23 | 1),
    Errand(70_000, Means.PARENTS_BEACONS),
]


@pytest.mark.parametrize("value", EXTREMES)
@pytest.mark.parametrize(("kind", "kinds"), [(0, 3), (5, 6), (65, 66)])
def test_a_leafs_value_survives_and_is_never_taken_for_another_frame(value, kind, kinds):
    payload = values.encode_own(kind, value, kinds)
    assert payload[0] < frames.POLL
    assert values.decode_own(9, payload, kinds) == (9 * kinds + kind, value)


def test_a_leafs_value_beyond_32_bits_is_refused():
    with pytest.raises(DecodeError, match="32 bits"):
        values.decode_own(9, values.encode_own(0, 2**31, 3), 3)


@pytest.mark.parametrize("origin", [0, 1000, 6_000_000])
def test_named_values_survive(origin):
    rng = random.Random(origin)
    lists = [
        {},
        *({7: value} for value in EXTREMES),
        dict.fromkeys(range(40), 0),
        {0: -1, 6_000_000: 2**31 - 1},
    ]
    for size in range(1, 200, 7):
        most = 1 << rng.randrange(32)
        lists.append({key: rng.randrange(-most, most) for key in rng.sample(range(20_000), size)})
    for named in lists:
        assert values.decode(values.encode(named, origin), origin) == named


def report_of(sensors, blank=()):
    return Report(
        {12: -5},
        Contributors(frozenset(sensors), frozenset(blank)),
        [b"ab", b""],
        (2, 40),
        True,
        False,
        17,
        300,
    )


@pytest.mark.parametrize(
    "sensors", [[], [0], range(6000), range(0, 6000, 7), [*range(50), *range(90, 400), 999]]
)
def test_a_report_survives_whole_and_as_changes(sensors):
    report, last = report_of(sensors, list(sensors)[:3]), report_of(range(30, 100), [31]).contributors
    for known in None, last:
        assert Report.decode(report.encode(60, 180, 45, known), 60, 180, 45, last) == report


def test_contributors_that_have_not_changed_cost_next_to_nothing():
    report = report_of(range(0, 6000, 7))
    assert (
        len(report.encode(60, 180, 45, report.contributors))
        < 20
        < 300
        < len(report.encode(60, 180, 45, None))
    )


def test_changes_against_a_list_that_the_parent_lacks_are_refused():
    report = report_of(range(10))
    with pytest.raises(DecodeError, match="has lost"):
        Report.decode(report.encode(60, 180, 45, report.contributors), 60, 180, 45, None)


@pytest.mark.parametrize(
    "call",
    [
        Call(Purpose.QUERY, -30, [b"one", bytes(300)], forget=[2, 5000], hurried=True, confirms=True),
        Call(Purpose.RESCUE, 2, errands=ERRANDS, gateway=160),
        Call(Purpose.HOLD),
        Call(Purpose.FINAL, 0, [b"plan"], (3, 3_000_000), errands=ERRANDS),
    ],
)
def test_a_call_survives(call):
    assert Call.decode(call.encode(3_000_001), 3_000_001) == call


@pytest.mark.parametrize("way", Way)
@pytest.mark.parametrize(("errands", "gateway"), [([], 0), ([], 7), (ERRANDS, 0)])
def test_a_wave_survives(way, errands, gateway):
    assert Wave.decode(Wave(way, errands, gateway).encode()) == Wave(way, errands, gateway)


def test_a_wave_keeps_the_first_of_its_errands_that_fit_one_frame():
    errands = [Errand(10 * helper, Means.OFFER, 1, helper) for helper in range(100)]
    payload = Wave(Way.OPEN, errands).encode()
    kept = Wave.decode(payload).errands
    assert MAX_PAYLOAD - 8 < len(payload) <= MAX_PAYLOAD
    assert kept == errands[: len(kept)]


def test_offers_requests_and_appointments_survive():
    for offer in Offer(0, 0, 0), Offer(160, 4000, 90, True, True, 30_000, 6, 7, 1 << 23 | 2, 19, 20):
        assert Offer.decode(offer.encode()) == offer
    for request in Request(0, 0), Request(999, 4000, 30_000, (0, 800, 3)):
        assert Request.decode(request.encode()) == request
    appointment = Appointment(frozenset({0, 11}), 4000)
    assert Appointment.decode(appointment.encode()) == appointment


@pytest.mark.parametrize("size", [MAX_PAYLOAD, 2 * MAX_PAYLOAD - 6, 2 * MAX_PAYLOAD - 5, frames.MOST_BYTES])
def test_a_long_report_is_put_together_from_parts_in_any_order(size):
    rng, assembly = random.Random(size), frames.Assembly()
    body = rng.randbytes(size)
    parts = frames.report_frames(0, body)
    assert max(map(len, parts)) <= MAX_PAYLOAD
    last, *others = rng.sample(parts, len(parts))
    assert not any(map(assembly.add, others + others[:1]))
    assert assembly.lacking() == [parts.index(last)]
    assert assembly.add(last) == body


@pytest.mark.parametrize(
    ("payload", "decode"),
    [
        (values.encode({5: 70, 9: -3}, 0), lambda data: values.decode(data, 0)),
        (report_of(range(50)).encode(6, 18, 45, None), lambda data: Report.decode(data, 6, 18, 45, None)),
        (
            Call(Purpose.FINAL, 0, [b"plan"], (3, 4), errands=ERRANDS).encode(5),
            lambda data: Call.decode(data, 5),
        ),
        (Wave(Way.OPEN, ERRANDS).encode(), Wave.decode),
        (Offer(1, 400, 9, named=3, depth=1).encode(), Offer.decode),
        (Request(9, 400, 30_000, (0, 800)).encode(), Request.decode),
    ],
    ids=["values", "report", "call", "wave", "offer", "request"],
)
def test_a_damaged_payload_raises_nothing_but_a_decode_error(payload, decode):
    rng, word = random.Random(0), int.from_bytes(payload)
    damaged = [payload[:size] for size in range(len(payload))]
    damaged += [(word ^ 1 << bit).to_bytes(len(payload)) for bit in range(8 * len(payload))]
    damaged += [payload[:1] + rng.randbytes(rng.randrange(MAX_PAYLOAD)) for _ in range(500)]
    decoded = 0
    for data in damaged:
        with suppress(DecodeError):
            decode(data)
            decoded += 1
    assert decoded < len(damaged)
