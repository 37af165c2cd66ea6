"""Readings that are hard in one way each, and scikit-learn's verdict on them."""

import numpy as np
from sklearn.neighbors import NearestNeighbors

from oddspan.detect.exact import StepOutlier, StepVerdict
from oddspan.detect.query import HIGHEST, LOWEST, ChannelQuery


def reference(steps, query, unreached=0):
    """`certain` is true exactly where no readings of `unreached` further sensors could clear the outlier."""
    sensors = np.flatnonzero(~np.isnan(steps))
    values = steps[sensors]
    if len(values) <= query.k:
        return StepVerdict(True, [], [])
    model = NearestNeighbors(n_neighbors=query.k, metric="manhattan", algorithm="kd_tree")
    gaps = model.fit(values[:, None]).kneighbors()[0]
    ranked = sorted(range(len(values)), key=lambda row: (-gaps[row, -1], sensors[row]))
    entries = [StepOutlier(int(sensors[row]), int(values[row]), int(gaps[row, -1])) for row in ranked]
    beyond = [
        entry._replace(certain=bool((gaps[row] < query.threshold).sum() + unreached < query.k))
        for row, entry in zip(ranked, entries, strict=True)
        if query.threshold is not None and entry.distance >= query.threshold
    ]
    return StepVerdict(False, beyond, entries[: query.top or 0])


def distance_of_exactly_d(rng):
    crowd = rng.integers(0, 20, 300)
    edge = np.sort(crowd)
    return ChannelQuery(3, 50, None), [*crowd, edge[-3] + 50, edge[2] - 49]


def ties_at_the_cut(rng):
    return ChannelQuery(int(rng.integers(1, 6)), None, int(rng.integers(1, 40))), np.arange(400) * 7


def ties_among_coarse_steps(rng):
    return ChannelQuery(5, 2, 25), [*rng.integers(0, 12, 700), 15, 15, 40]


def all_equal(rng):
    return ChannelQuery(4, 1, 10), np.full(500, rng.integers(-1000, 1000))


def more_than_k_stuck(rng):
    return ChannelQuery(5, 30, 8), [*rng.normal(0, 100, 400), *[5000] * 6, *[-7000] * 5, *[9000] * 200]


def k_or_fewer(rng):
    return ChannelQuery(6, 5, 3), [*rng.integers(0, 100, rng.integers(0, 7)), np.nan, np.nan]


def one_more_than_k(rng):
    return ChannelQuery(6, 5, 3), rng.integers(0, 100, 7)


def n_above_the_count(rng):
    return ChannelQuery(2, None, 200), [*rng.integers(0, 60, 90), *[7] * 60]


def large_offset_small_gaps(rng):
    return ChannelQuery(3, 3, 10), 2_000_000_000 + rng.integers(0, 600, 500)


def limits_of_32_bits(rng):
    edges = [LOWEST, LOWEST, LOWEST + 1, HIGHEST, HIGHEST - 2]
    return ChannelQuery(3, 2**31, 8), [*edges, *rng.normal(0, 50, 300)]


def whole_range(rng):
    return ChannelQuery(2, 2**24, 12), rng.integers(LOWEST, HIGHEST, 700, endpoint=True)


def threshold_beyond_any_distance(rng):
    return ChannelQuery(2, 2**70, None), [LOWEST, HIGHEST, *rng.normal(0, 50, 100)]


def every_reading_an_outlier(rng):
    return ChannelQuery(3, 0, 5), rng.integers(0, 30, 600)


def nothing_asked(rng):
    return ChannelQuery(3), rng.normal(0, 50, 200)


def not_a_number(rng):
    return ChannelQuery(4, 25, 6), np.where(rng.random(600) < 0.4, np.nan, rng.normal(0, 120, 600))


def heavy_tails(rng):
    return ChannelQuery(10, 60, 20), rng.standard_cauchy(1500) * 100


def anything(rng):
    """Crowds of any size and spread, some of them stuck on one value."""
    scale = 10 ** rng.uniform(0, 7)
    crowds = [
        rng.normal(
            rng.normal(0, 20 * scale), scale * rng.choice([0, 0.01, 1, 5]), rng.choice([1, 5, 40, 400])
        )
        for _ in range(rng.integers(1, 8))
    ]
    threshold = rng.choice([None, 1, int(scale / 10) + 1, int(scale) + 1, int(30 * scale)])
    return ChannelQuery(
        int(rng.choice([1, 2, 10, 50])), threshold, rng.choice([None, 1, 20, 200])
    ), np.concatenate(crowds)


CASES = [
    distance_of_exactly_d,
    ties_at_the_cut,
    ties_among_coarse_steps,
    all_equal,
    more_than_k_stuck,
    k_or_fewer,
    one_more_than_k,
    n_above_the_count,
    large_offset_small_gaps,
    limits_of_32_bits,
    whole_range,
    threshold_beyond_any_distance,
    every_reading_an_outlier,
    nothing_asked,
    not_a_number,
    heavy_tails,
    anything,
]


def draw(case, rng):
    """A case's query, and its readings in whole steps and random order."""
    query, readings = case(rng)
    return query, rng.permutation(np.rint(np.asarray(readings, float)).clip(LOWEST, HIGHEST))
