"""Missed damage beside repeated pages, on the built-in bridge. Each page is acknowledged at once.

python -m benchmarks.weathered_pages [FIRST_SEED] [SEEDS]
"""

import sys
from collections import Counter
from multiprocessing import Pool
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from harness.hangers import acknowledge_all
from harness.weathered import K, Weathered

ROUNDS, SECOND = 400, 200
STORIES = "takes no load", "others leap to it", "others creep to it", "unchanged", "mended", "tight threshold"


def count(seed):
    """One hanger fails slightly in round 20, and its story goes on in round `SECOND`."""
    story, turn = STORIES[seed % len(STORIES)], seed // len(STORIES)
    site = Weathered(seed, ROUNDS, baselines=bool(turn % 2), is_fed=bool(turn // 2 % 2))
    levels = np.median(site.sound[:SECOND], axis=0)
    first, *others = site.rng.permutation(site.count)
    level = np.sort(levels)[K - 1] - site.rng.uniform(1.1, 2) * site.d
    site.damage[20:, first], joining = level - levels[first], others[: K + 2]
    if story == "takes no load":
        site.damage[SECOND:, others] = site.rng.uniform(5, 15) * site.d
    elif story.startswith("others"):
        way = np.minimum(np.arange(1, ROUNDS - SECOND + 1) / (60 if "creep" in story else 1), 1)
        site.damage[SECOND:, joining] = way[:, None] * (level - levels[joining])
    elif story == "mended":
        site.damage[SECOND:] = 0
    elif story == "tight threshold":
        site.damage[:], site.thresholds[0] = 0, site.d * site.rng.choice([0.2, 0.3, 0.5])
    pages = []
    with TemporaryDirectory() as folder:
        for events in site.play(Path(folder)):
            if own := [each for each in events if each.change == "raised"]:
                pages += own
                acknowledge_all(site.panel)
    side = "feed" if site.is_fed else "mesh"
    if story in STORIES[:3]:
        is_paged = any(each.round >= SECOND for each in pages)
        return Counter({(story, side, "cases"): 1, (story, side, "missed"): not is_paged})
    again = sum(each.rise.escalated for each in pages)
    return Counter({(story, side, "alarms"): len(pages) - again, (story, side, "further pages"): again})


if __name__ == "__main__":
    first, seeds = [*map(int, sys.argv[1:]), *(0, 480)[len(sys.argv) - 1 :]]
    with Pool(4) as pool:
        totals = Counter()
        for each in pool.imap_unordered(count, range(first, first + seeds)):
            totals.update(each)
    for story, side in sorted({key[:2] for key in totals}):
        figures = (f"{int(count)} {key[2]}" for key, count in totals.items() if key[:2] == (story, side))
        print(f"{story}, {side}: {', '.join(figures)}")
