"""What a bulk reset ends and what it leaves, on the built-in bridge, up to twelve hours after the rise.

python -m benchmarks.weathered_resets [FIRST_SEED] [SEEDS]
"""

import sys
from collections import Counter
from multiprocessing import Pool
from pathlib import Path
from tempfile import TemporaryDirectory

from harness.weathered_resets import outcomes


def count(seed):
    with TemporaryDirectory() as folder:
        found = outcomes(Path(folder), seed)
    for each in found:
        if each.kind in ("damaged", "under a far threshold") and each.back != "not back":
            print(seed, each, flush=True)
    return Counter((each.kind, each.baselines, each.back) for each in found)


if __name__ == "__main__":
    first, seeds = [*map(int, sys.argv[1:]), *(0, 320)[len(sys.argv) - 1 :]]
    with Pool(4) as pool:
        totals = sum(pool.imap_unordered(count, range(first, first + seeds)), Counter())
    for kind, baselines in sorted({key[:2] for key in totals}):
        figures = (f"{totals[kind, baselines, back]} {back}" for back in ("back", "unknown", "not back"))
        print(f"{kind}, {'with baselines' if baselines else 'raw'}: {', '.join(figures)}")
