"""Readings unlike the reference sites, in steps. Each workload is (queries, channel_of, a row a round)."""

import numpy as np

from oddspan.detect.query import ChannelQuery

USUAL = ChannelQuery(10, 60, 20)


def _one(query, level, rng, rounds, noise=20, shift=0):
    table = level + shift + rng.normal(0, noise, (rounds, len(level)))
    return [query], np.zeros(len(level), int), np.rint(table).clip(-(2**31), 2**31 - 1)


def _modes(rng, sensors, count=4, spread=200):
    return rng.integers(0, count, sensors) * spread * 15 + rng.normal(0, spread, sensors)


def modes(query=USUAL, count=4, spread=200):
    return lambda rng, sensors, rounds: _one(query, _modes(rng, sensors, count, spread), rng, rounds)


def moving(shift):
    """Four modes, all moved each round by `shift(rng, round numbers)`."""

    def make(rng, sensors, rounds):
        return _one(USUAL, _modes(rng, sensors), rng, rounds, shift=shift(rng, np.arange(rounds))[:, None])

    return make


def convoys(rng, sensors, rounds):
    """Every 15 rounds a load crosses the span in three, and strains a fifth of the sensors at a time."""
    phase = np.arange(rounds)[:, None] % 15
    load = np.exp(-(((np.linspace(0, 1, sensors) - (phase + 0.5) / 3) / 0.1) ** 2)) * (phase < 3)
    return _one(USUAL, _modes(rng, sensors), rng, rounds, shift=900 * load)


def heavy_tails(rng, sensors, rounds):
    return _one(USUAL, rng.standard_cauchy(sensors) * 100, rng, rounds)


def fresh_tails(rng, sensors, rounds):
    """Top-n only, and no sensor's reading says anything about its next."""
    table = np.rint(rng.lognormal(8, 1.5, (rounds, sensors)))
    return [ChannelQuery(10, None, 20)], np.zeros(sensors, int), table


def coarse_steps(rng, sensors, rounds):
    return _one(ChannelQuery(10, 3, 20), rng.integers(0, 40, sensors), rng, rounds, noise=0.25)


def all_equal(rng, sensors, rounds):
    return _one(USUAL, np.full(sensors, 417), rng, rounds, noise=0)


def even_grid(rng, sensors, rounds):
    """Nearly every reading ties at the cut, at a distance above 0."""
    return _one(USUAL, rng.permutation(sensors) * 3, rng, rounds, noise=0)


def uniform(rng, sensors, rounds):
    return _one(USUAL, rng.uniform(0, 5.3 * sensors, sensors), rng, rounds)


def wide_threshold(rng, sensors, rounds):
    """A few readings far from one wide, dense crowd, and some at the 32-bit limits."""
    level = rng.uniform(0, 10**6, sensors)
    level[:6] = 2**32, -(2**32), 10**8, 3 * 10**7, -(10**7), 5 * 10**6
    return _one(ChannelQuery(10, 10**6, None), rng.permutation(level), rng, rounds, noise=2000)


def low_threshold(rng, sensors, rounds):
    """A third of all readings are outliers."""
    return _one(ChannelQuery(10, 5), _modes(rng, sensors), rng, rounds)


def many_channels(rng, sensors, rounds):
    _, _, table = _one(USUAL, rng.normal(0, 100, sensors), rng, rounds, noise=10)
    return [ChannelQuery(5, 60, 3)] * 40, rng.integers(0, 40, sensors), table


WORKLOADS = {
    "4 modes": modes(),
    "40 modes": modes(count=40, spread=60),
    "k 1": modes(ChannelQuery(1, 30, 20)),
    "k 50": modes(ChannelQuery(50, 200, 20)),
    "n 200": modes(ChannelQuery(10, 60, 200)),
    "threshold only": modes(ChannelQuery(10, 60)),
    "uniform": uniform,
    "heavy tails": heavy_tails,
    "fresh tails": fresh_tails,
    "coarse steps": coarse_steps,
    "all equal": all_equal,
    "even grid": even_grid,
    "wide threshold": wide_threshold,
    "low threshold": low_threshold,
    "40 channels": many_channels,
    "step change": moving(lambda rng, rounds: 1100 * (rounds >= 30)),
    "fast ramp": moving(lambda rng, rounds: 25 * rounds),
    "random walk": moving(lambda rng, rounds: rng.normal(0, 60, len(rounds)).cumsum()),
    "jumping": moving(lambda rng, rounds: rng.normal(0, 5000, len(rounds))),
    "convoys": convoys,
}
