"""Codes for a survey that lost to the one built. journal/shorter-summaries.md has the numbers.

python -m benchmarks.alternatives.summary_codes SITE...

Each gives the bytes of the first channel of half of the sensors, in buckets of a quarter of its threshold.
All but the first are entropies, so they flatter the rival: its coder is ideal, and it never loses its state.
"""

import sys
from pathlib import Path

import numpy as np

from benchmarks.tables import print_table
from oddspan.detect.query import COUNT, Lane, Query, Zone
from oddspan.detect.summary import encode_summary, summarize
from oddspan.site.load import load_site

ROUNDS, LEARNING_ROUNDS, CLUSTER_SENSORS = 64, 32, 150


def entropy_bytes(symbols, contexts=0):
    """For each row, if every context has its own ideal code."""
    pairs = np.column_stack([each.ravel() for each in np.broadcast_arrays(contexts, symbols)])
    joint, alone = (np.unique(each, axis=0, return_counts=True)[1] for each in (pairs, pairs[:, 0]))
    return (alone @ np.log2(alone) - joint @ np.log2(joint)) / 8 / len(symbols)


def cluster_errors(table):
    """Each sensor has a level and a drift, and a gain for each of two loads that its cluster shares."""
    errors = []
    for stop in range(LEARNING_ROUNDS, len(table)):
        window, ages = table[stop - LEARNING_ROUNDS : stop + 1], np.arange(LEARNING_ROUNDS + 1)
        drift, level = np.polyfit(ages[:-1], window[:-1], 1)
        rest = window - level - ages[:, None] * drift
        gains = np.linalg.svd(rest[:-1], full_matrices=False)[2][:2]
        errors.append(rest[-1] - gains @ rest[-1] @ gains)
    return np.array(errors)


def sizes(table, width, cap):
    table = table - table.min()
    query = Query((Lane((Zone(0, int(table.max()), COUNT, width),), cap),))
    counts = np.array([np.bincount(row // width, minlength=table.max() // width + 1) for row in table])
    counts, judged = counts.clip(max=cap), range(LEARNING_ROUNDS, len(table))
    means = np.array([counts[stop - 8 : stop].mean(axis=0) for stop in judged])
    summaries = (summarize(query, [(0, 0, value) for value in row]) for row in table[judged].tolist())
    clusters = np.array_split(table, table.shape[1] // CLUSTER_SENSORS, axis=1)
    return {
        "as built": np.mean([len(encode_summary(query, each)) for each in summaries]),
        "a range coder": entropy_bytes(counts[judged]),
        "against the last round": entropy_bytes(counts[judged], counts[LEARNING_ROUNDS - 1 : -1]),
        "against the mean of eight": entropy_bytes(counts[judged], np.rint(4 * means)),
        "each sensor's change": entropy_bytes(np.diff(table // width, axis=0)),
        "a model of each sensor": 2 * len(clusters)
        + entropy_bytes(np.rint(np.hstack(list(map(cluster_errors, clusters))) / width)),
    }


def measure(folder):
    site = load_site(Path(folder))
    channel, read = site.channels[0], site.readings(np.flatnonzero(site.channel_of[: site.sensors // 2] == 0))
    rows = [
        sizes(
            np.array([read(start + each) for each in range(ROUNDS)], int),
            channel.threshold_steps // 4,
            channel.k + 1,
        )
        for start in range(0, site.rounds - ROUNDS, 600)
    ]
    return {"readings": folder} | {name: f"{np.mean([row[name] for row in rows]):.0f}" for name in rows[0]}


if __name__ == "__main__":
    print_table(list(map(measure, sys.argv[1:])))
