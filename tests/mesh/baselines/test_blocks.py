from contextlib import suppress

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from oddspan.errors import DecodeError
from oddspan.mesh.baselines.packed import blocks
from oddspan.mesh.baselines.packed.blocks import Chain
from oddspan.settings.schema import Bridge
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site

KINDS, SENDER = 4, 7
READINGS = st.integers(-50, 50) | st.integers(-(2**31), 2**31 - 1) | st.sampled_from([-(2**31), 2**31 - 1])
VALUES = st.dictionaries(st.integers(0, 11), READINGS, min_size=6)


def carried(block):
    (same,) = blocks.decode(blocks.encode([block], KINDS), KINDS)
    return same


@given(st.lists(VALUES, max_size=30))
def test_every_value_comes_back_exactly_as_sensors_come_and_go(rounds):
    sender, gateway = Chain(), Chain()
    for number, values in enumerate(rounds):
        block = sender.pack(SENDER, number, values, KINDS, afresh=False)
        assert gateway.unpack(carried(block), number, KINDS) == values


@given(st.lists(st.tuples(st.integers(0, 2), VALUES, st.booleans(), st.booleans()), max_size=30))
def test_a_lost_or_stale_reference_never_gives_a_wrong_value(steps):
    """The sender may skip a round, or pack twice in one, and any block may be lost."""
    sender, gateway, number = Chain(), Chain(), 0
    for later, values, afresh, arrives in steps:
        number += later
        block = carried(sender.pack(SENDER, number, values, KINDS, afresh))
        if arrives:
            opened = gateway.unpack(block, number, KINDS)
            assert opened == values or (opened is None and block.base is not None)


def test_a_block_is_not_opened_against_another_config_of_the_last_round():
    sender, gateway = Chain(), Chain()
    gateway.unpack(sender.pack(SENDER, 0, {0: 1, 4: 2}, KINDS, afresh=True), 0, KINDS)
    sender.pack(SENDER, 0, {0: 50, 4: 60}, KINDS, afresh=True)
    assert gateway.unpack(sender.pack(SENDER, 1, {0: 51, 4: 61}, KINDS, afresh=False), 1, KINDS) is None


@given(st.binary(max_size=60), st.binary(max_size=20))
def test_noise_gives_values_in_range_or_a_decode_error(data, code):
    gateway, opened = Chain(), {}
    gateway.unpack(Chain().pack(SENDER, 0, {0: 1, 4: 2, 9: -3}, KINDS, afresh=True), 0, KINDS)
    with suppress(DecodeError):
        for block in [blocks.Block(SENDER, 0, 0, [], code), *blocks.decode(data, KINDS)]:
            opened |= gateway.unpack(block, 1, KINDS) or {}
    assert all(key >= 0 and -(2**31) <= value < 2**31 for key, value in opened.items())


@pytest.mark.parametrize("first", [0, 2500])
def test_a_shift_on_the_bridge_takes_under_six_bits_a_value(tmp_path, first):
    write_generated(tmp_path / "site", Bridge(spans=1, rounds=48, seed=3))
    site = load_site(tmp_path / "site")
    sensors = np.sort(np.random.default_rng(first).choice(1000, 250, replace=False)) + first
    keys, readings, chain = (
        (sensors * KINDS + site.channel_of[sensors]).tolist(),
        site.readings(sensors),
        Chain(),
    )
    sizes = []
    for number in range(48):
        values = {
            key: int(value) for key, value in zip(keys, readings(number), strict=True) if value == value
        }
        sizes.append(len(blocks.encode([chain.pack(first + 500, number, values, KINDS, False)], KINDS)))
    assert 8 * np.mean(sizes) / len(sensors) < 6


def test_blocks_stay_near_the_noise_to_the_end_of_a_shift():
    rng, chain, sizes = np.random.default_rng(0), Chain(), []
    gains, noise = rng.uniform(0.3, 1.7, 100), 5
    for number in range(360):
        readings = (30 * gains * rng.normal() + rng.normal(0, noise, 100)).round().astype(int).tolist()
        values = {sensor * KINDS: reading for sensor, reading in enumerate(readings)}
        sizes.append(len(chain.pack(SENDER, number, values, KINDS, False).code))
    assert 8 * np.mean(sizes[-100:]) / 100 < np.log2(noise * np.sqrt(2 * np.pi * np.e)) + 0.5
