"""Late, repeated and reordered records through the alarm rules, on many seeds.

python -m benchmarks.late_alarms --seeds 2000
"""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from itertools import repeat
from pathlib import Path
from tempfile import TemporaryDirectory

from harness.late_alarms import LateAlarms


def play(seed, swinging, crowded):
    with TemporaryDirectory() as folder:
        played = LateAlarms(Path(folder), seed, swinging, crowded)
        late = sum(verdict.late for verdict in played.watch.verdicts)
        rises = (sum(e.change == "raised" for _, e in each.events) for each in (played.timely, played.watch))
        return played.breaches(), late, *rises


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=2000)
    parser.add_argument("--jobs", type=int)
    parser.add_argument("--swinging", action="store_true", help="damage may alternate between two values")
    parser.add_argument("--crowded", action="store_true", help="several hangers fail alike")
    options = parser.parse_args()
    seeds = range(options.first, options.first + options.seeds)
    with ProcessPoolExecutor(options.jobs) as pool:
        kinds = repeat(options.swinging), repeat(options.crowded)
        breaches, *counts = zip(*pool.map(play, seeds, *kinds, chunksize=8), strict=True)
    for seed, found in zip(seeds, breaches, strict=True):
        for text in found:
            print(f"seed {seed}: {text}")
    late, timely, risen = map(sum, counts)
    failed = sum(map(bool, breaches))
    print(
        f"{failed} of {len(seeds):,} seeds fail; {late:,} late verdicts, {risen:,} rises ({timely:,} in time)"
    )
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
