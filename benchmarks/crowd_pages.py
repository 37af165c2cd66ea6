"""Members that fail alike, on the built-in bridge: what each way of telling misses, and what a mesh pays.

python -m benchmarks.crowd_pages [FIRST_SEED] [SEEDS]
"""

import sys
from collections import Counter
from multiprocessing import Pool
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from harness.crowds import WAYS, Told
from harness.weathered import STEP, K, Weathered

ROUNDS = 200
STORIES = "one by one", "others leap to a slight one", "mended"


def count(seed):
    """Each page is acknowledged at once."""
    story, turn = STORIES[seed % len(STORIES)], seed // len(STORIES)
    site = Weathered(seed, ROUNDS, bool(turn % 2), True, (900, 6000)[turn // 2 % 2])
    levels, damaged = np.median(site.sound, axis=0), site.rng.permutation(site.count)[: K + 6].tolist()
    level = np.sort(levels)[K - 1] - site.d * site.rng.uniform(*(1.1, 2) if "slight" in story else (3, 15))
    firsts = np.sort(site.rng.integers(20, 150, len(damaged)))
    if story != "one by one":
        firsts[:] = 20, *[120 if "slight" in story else ROUNDS] * (len(damaged) - 1)
    for sensor, first in zip(damaged, firsts, strict=True):
        site.damage[first : 120 if story == "mended" else None, sensor] = level - levels[sensor]
    rows, counts = np.rint((site.sound + site.damage) / STEP), Counter()
    with TemporaryDirectory() as folder:
        log = site.log_in(Path(folder))
        for way in WAYS:
            told, own = Told(log.site, way), Counter()
            for row in rows:
                told.play([row])
                own["µC a round"] += (
                    told.mesh.gateways[0].bill.branch_uc().max() / ROUNDS if way == "mesh" else 0
                )
            paged = {sensor for _, sensor in told.rises}
            if story == "one by one":
                own["missed"] = len({*damaged} - paged) / len(damaged)
            elif "slight" in story:
                own["missed"] = not any(round >= 120 for round, _ in told.rises)
            own["further pages"], own["sound ones paged"] = (
                len(told.rises) - len(paged),
                len(paged - {*damaged}),
            )
            counts.update({(story, way, key): figure for key, figure in (*own.items(), ("cases", 1))})
    return counts


if __name__ == "__main__":
    first, seeds = [*map(int, sys.argv[1:]), *(0, 120)[len(sys.argv) - 1 :]]
    totals = Counter()
    with Pool(3) as pool:
        for each in pool.imap_unordered(count, range(first, first + seeds)):
            totals.update(each)
    print("Means of the cases")
    for story, way in sorted({key[:2] for key in totals}):
        own = {key[2]: figure for key, figure in totals.items() if key[:2] == (story, way)}
        cases = own.pop("cases")
        print(f"{story}, {way}, {cases} cases: {', '.join(f'{own[key] / cases:.3f} {key}' for key in own)}")
