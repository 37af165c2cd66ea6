"""Queries, summaries and bounds, taken one at a time on random input."""

import contextlib
from collections import Counter
from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest

from oddspan.detect import exact
from oddspan.detect.bits import Reader, Writer
from oddspan.detect.bounds import lower_bounds, upper_bounds
from oddspan.detect.cost import Mesh
from oddspan.detect.histogram import ChannelHistogram
from oddspan.detect.method import assess
from oddspan.detect.plan import blind
from oddspan.detect.query import COUNT, HIGHEST, KINDS, LOWEST, NAMES, ChannelQuery, Lane, Query, Zone
from oddspan.detect.summary import decode_summary, encode_summary, merge, summarize
from oddspan.errors import DecodeError


def random_lane(rng, whole):
    unit = int(rng.choice([1, 12]))
    edges = [LOWEST, *(np.unique(rng.integers(-40, 40, rng.integers(0, 25))) * unit).tolist(), HIGHEST + 1]
    zones = []
    for low, stop in pairwise(edges):
        kind = int(rng.choice(KINDS[1:] if stop - low > 2**20 else KINDS))
        if whole or rng.random() < 0.4:
            zones.append(Zone(low, stop - 1, kind, int(rng.integers(1, 30)) if kind == COUNT else 1))
    ties = {"first": int(rng.integers(1, 9)), "among": ((-90, -5), (30, 44))} if rng.random() < 0.3 else {}
    limits = [int(rng.choice(options)) for options in ([2, 6, 99], [3, 40, 999], [0, 20, 999])]
    return Lane(tuple(zones), *limits, **ties) if zones else Lane(**ties)


def random_readings(rng, channels=1):
    count = int(rng.choice([3, 30, 400]))
    values = np.rint(rng.standard_t(2, count) * rng.choice([2, 100])).astype(int)
    sensors = rng.choice(6_000_000, count, replace=False)
    return list(
        zip(sensors.tolist(), rng.integers(0, channels, count).tolist(), values.tolist(), strict=True)
    )


def watching(query, readings, rng):
    """Some of these sensors and some others, with good, wild and no guesses."""
    lanes = []
    for lane in query.lanes:
        watch = {int(sensor): 0 for sensor in rng.integers(0, 6_000_000, rng.integers(0, 4))}
        for sensor, _, value in readings[: rng.choice([0, 2, 100])]:
            watch[sensor] = int(rng.choice([0, value // 8 * 8, LOWEST, HIGHEST], p=[0.4, 0.5, 0.05, 0.05]))
        lanes.append(replace(lane, watch=tuple(sorted(watch.items()))))
    return Query(tuple(lanes))


def over_the_air(query, readings):
    """Up a chain of three relays."""
    below = []
    for start in range(3):
        summary = merge(query, [summarize(query, readings[start::3]), *below])
        below = [decode_summary(query, encode_summary(query, summary))]
    return below[0]


def test_a_query_survives_its_codec():
    rng = np.random.default_rng(0)
    for _ in range(300):
        query = Query(tuple(random_lane(rng, rng.random() < 0.5) for _ in range(rng.integers(0, 4))))
        assert Query.decode(query.encode()) == query


def test_watched_readings_arrive_exactly_whatever_a_link_does_to_the_rest():
    rng = np.random.default_rng(7)
    for _ in range(300):
        readings = random_readings(rng, 2)
        plain = Query((random_lane(rng, rng.random() < 0.5), random_lane(rng, True)))
        query = watching(plain, readings, rng)
        assert Query.decode(query.encode()) == query
        summaries = zip(over_the_air(query, readings), over_the_air(plain, readings), strict=True)
        for row, (summary, unwatched) in enumerate(summaries):
            wanted = query.lanes[row].watched
            assert summary.watched == {s: value for s, own, value in readings if own == row and s in wanted}
            assert summary._replace(watched={}) == unwatched


def test_a_watched_reading_costs_about_a_byte_and_saves_nearly_two_if_it_is_named():
    rng = np.random.default_rng(8)
    guesses = rng.integers(10, 200, 100) * 60
    watch = tuple(zip(range(0, 6000, 60), guesses.tolist(), strict=True))
    readings = [(sensor, 0, guess + int(rng.normal(0, 30))) for sensor, guess in watch]

    def added_bytes(lane):
        queries = Query((replace(lane, watch=watch),)), Query((lane,))
        return np.subtract(*(len(encode_summary(query, summarize(query, readings))) for query in queries))

    assert added_bytes(Lane()) < 100
    assert added_bytes(Lane((Zone(LOWEST, HIGHEST, NAMES),), 9, 999, 999)) < -170


def test_regulars_change_no_summary_whatever_their_guesses():
    rng = np.random.default_rng(9)
    for _ in range(300):
        readings = random_readings(rng, 2)
        lanes = watching(Query((random_lane(rng, False), random_lane(rng, True))), readings, rng).lanes
        plain = Query(tuple(replace(lane, watch=lane.watch[::3]) for lane in lanes))
        query = Query(tuple(replace(lane, watch=lane.watch[::3], regulars=lane.watch[::2]) for lane in lanes))
        assert Query.decode(query.encode()) == query
        assert over_the_air(query, readings) == over_the_air(plain, readings)


@pytest.mark.parametrize("mean", [0.1, 0.5, 1, 1.5, 2, 3, 4, 6])
def test_even_counts_come_back_and_take_little_more_than_their_entropy(mean):
    counts = np.random.default_rng(3).poisson(mean, 2000)
    query = Query((Lane((Zone(0, 19_999, COUNT, 10),), cap=99),))
    summary = summarize(query, [(0, 0, value) for value in np.arange(0, 20_000, 10).repeat(counts).tolist()])
    data = encode_summary(query, summary)
    assert decode_summary(query, data) == summary
    assert 8 * len(data) < 1.11 * -np.log2(np.bincount(counts)[counts] / len(counts)).sum()


def test_lists_of_numbers_survive_their_codes():
    rng = np.random.default_rng(0)
    for size in [0, 1, 2, 3, 9, 200] * 20:
        values = (rng.pareto(rng.uniform(0.3, 5), size) * rng.choice([1, 1000])).clip(0, 2**33).astype(int)
        out = Writer()
        out.rice(values.tolist())
        out.numbers(values.tolist())
        source = Reader(out.to_bytes())
        assert source.rice(size) == source.numbers(size) == values.tolist()


def test_any_queries_give_a_true_histogram_and_true_bounds():
    rng = np.random.default_rng(1)
    for _ in range(400):
        readings, histogram = random_readings(rng), ChannelHistogram.blank()
        values = np.array([value for _, _, value in readings])
        k = int(rng.integers(1, min(8, len(values))))
        distance = exact.distances(values, k)
        for _ in range(3):
            query = Query((random_lane(rng, rng.random() < 0.4),))
            histogram = histogram.overlay(query.lanes[0], over_the_air(query, readings)[0])
            piece = np.searchsorted(histogram.high, values)
            held = np.bincount(piece, minlength=len(histogram.low))
            assert (histogram.low[piece] <= values).all()
            assert np.where(histogram.more, held >= histogram.count, held == histogram.count).all()
            assert (lower_bounds(histogram, k)[piece] <= distance).all()
            assert (upper_bounds(histogram, k)[piece] >= distance).all()
            assert histogram.named.items() <= {sensor: value for sensor, _, value in readings}.items()
            for (sensor, _, _), horizon in zip(readings, histogram.horizon()[piece], strict=True):
                assert sensor > horizon or sensor in histogram.named


def test_a_summary_counts_each_reading_in_its_own_cell():
    rng = np.random.default_rng(6)
    for _ in range(200):
        lane, readings = random_lane(rng, rng.random() < 0.4), random_readings(rng)
        for kind, tally in summarize(Query((lane,)), readings)[0].tallies.items():
            scale = lane.scale(kind)
            names = [
                (base + (value - zone.low) // zone.width, sensor)
                for zone, base in zip(scale.zones, scale.bases, strict=True)
                for sensor, _, value in readings
                if zone.low <= value <= zone.high
            ]
            assert dict(tally.counts) == Counter(cell for cell, _ in names)
            assert sorted(tally.names or ()) == (sorted(names) if kind == NAMES else [])


def test_merging_leaves_its_parts_unchanged():
    rng = np.random.default_rng(2)
    query = Query((random_lane(rng, True), random_lane(rng, True)))
    parts = [summarize(query, random_readings(rng, 2)) for _ in range(6)]
    before = repr(parts)
    encode_summary(query, merge(query, parts))
    assert repr(parts) == before


def test_a_stale_plan_that_names_everything_cannot_flood_a_relay():
    rng = np.random.default_rng(4)
    query = Query((blind(ChannelQuery(10)),))
    values = rng.integers(LOWEST, HIGHEST, 6000).tolist()
    summary = summarize(query, [(sensor, 0, value) for sensor, value in enumerate(values)])
    data = encode_summary(query, summary)
    assert len(data) < 400
    assert decode_summary(query, data)[0].tallies[NAMES].names is None


def damaged(data, rng):
    if rng.random() < 0.2 or not data:
        return rng.bytes(rng.integers(0, 80))
    changed = bytearray(data)
    changed[rng.integers(len(data))] ^= 1 << rng.integers(8)
    return bytes(changed[: rng.choice([len(data), rng.integers(len(data) + 1)])])


def test_damaged_bytes_are_refused_or_harmless():
    rng, accepted = np.random.default_rng(5), 0
    for _ in range(150):
        query, readings = Query((random_lane(rng, True), random_lane(rng, False))), random_readings(rng, 2)
        query = watching(query, readings, rng)
        sound = encode_summary(query, summarize(query, readings))
        for _ in range(8):
            with contextlib.suppress(DecodeError):
                other = Query.decode(damaged(query.encode(), rng))
                decode_summary(other, encode_summary(other, summarize(other, readings)))
            with contextlib.suppress(DecodeError):
                summary = merge(
                    query, [decode_summary(query, damaged(sound, rng)), summarize(query, readings)]
                )
                encode_summary(query, summary)
                assess([ChannelQuery(3, 9, 4)] * 2, [(query, summary)], [200] * 2, [1] * 2, Mesh(0.2, 400))
                accepted += 1
    assert 0 < accepted < 1200


def test_a_query_for_too_many_buckets_is_refused():
    with pytest.raises(DecodeError):
        Query.decode(Query((Lane((Zone(LOWEST, HIGHEST, COUNT),)),)).encode())
