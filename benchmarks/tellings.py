"""Tells true histories in many ways, which must all give the same values, medians, alarms and reports.

python -m benchmarks.tellings --seeds 2000

A failure names its telling and its figure, and gives the options that replay it with the fewest ways.
Its times are the truth's round numbers.
"""

import argparse
import logging
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context

from harness.tellings.trial import Case, differences, shrunk
from harness.tellings.truth import TRAITS
from harness.tellings.ways import WAYS


def failure(case, shrinks):
    logging.disable(logging.WARNING)
    if not (found := differences(case)):
        return None
    case, found = shrunk(case, found) if shrinks else (case, found)
    return "\n  ".join(map(str, [case, *found]))


def features(text):
    names = frozenset(filter(None, text.split(",")))
    if unknown := names - TRAITS.keys() - WAYS.keys():
        raise argparse.ArgumentTypeError(f"no trait or way is called {', '.join(sorted(unknown))}")
    return names


def main():
    tables = (("traits of a truth", TRAITS), ("ways of telling it", WAYS))
    epilog = "\n\n".join("\n".join([f"{x}:", *(f"  {a:15}{b}" for a, b in own.items())]) for x, own in tables)
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=epilog, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument(
        "--only", type=features, metavar="A,B", help="just these traits and ways, in every seed"
    )
    parser.add_argument("--without", type=features, default=frozenset(), metavar="A,B", help="never these")
    parser.add_argument("--no-shrink", action="store_true")
    options, failed = parser.parse_args(), 0
    seeds = range(options.first, options.first + options.seeds)
    drawn = (Case.drawn(seed) if options.only is None else Case(seed, options.only) for seed in seeds)
    cases = [each._replace(features=each.features - options.without) for each in drawn]
    os.environ.update(OPENBLAS_NUM_THREADS="1", POLARS_MAX_THREADS="2")
    with ProcessPoolExecutor(options.jobs, get_context("spawn")) as pool:
        for count, text in enumerate(pool.map(partial(failure, shrinks=not options.no_shrink), cases), 1):
            failed += bool(text)
            if text or count % 50 == 0:
                print(text or f"{count:,} seeds played", flush=True)
    print(f"{failed} of {len(seeds):,} seeds fail")
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
