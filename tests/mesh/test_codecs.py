"""A list of named values decodes to what was encoded, and anything else to a value or a DecodeError."""

import random
from contextlib import suppress

import pytest

from oddspan.errors import DecodeError
from oddspan.mesh.collect import values
from oddspan.protocol.radio import MAX_PAYLOAD

EXTREMES = [0, 1, -1, 2**31 - 1, -(2**31)]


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


def test_a_damaged_list_raises_nothing_but_a_decode_error():
    rng, word = random.Random(0), int.from_bytes(payload := values.encode({5: 70, 9: -3}, 0))
    damaged = [payload[:size] for size in range(len(payload))]
    damaged += [(word ^ 1 << bit).to_bytes(len(payload)) for bit in range(8 * len(payload))]
    damaged += [payload[:1] + rng.randbytes(rng.randrange(MAX_PAYLOAD)) for _ in range(500)]
    decoded = 0
    for data in damaged:
        with suppress(DecodeError):
            values.decode(data, 0)
            decoded += 1
    assert decoded < len(damaged)
