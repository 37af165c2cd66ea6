"""Plays seeded trials of a feed with unlike loggers, and feeds it damaged files and messages.

python -m benchmarks.feed_trials [--first 0] [--seeds 2000] [--jobs 4] [--damage-every 1] [--limits]

See harness/feed_trials.py for what each trial checks, and harness/feed_damage.py for the damage.
`--limits` plays those of harness/limit_trials.py instead, with fast and hourly loggers amid overloads.
`--tails` plays those of harness/feed_tails.py, with rotations and further headers amid a backlog.
Half of the seeds are played with small slices, so that their backlogs are read as long ones are.
"""

import argparse
import logging
import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from harness.feed_damage import damage
from harness.feed_tails import play_tails
from harness.feed_trials import trial_of
from harness.limit_trials import LimitTrial
from harness.slices import small_slices


def slices_of(seed):
    return small_slices(seed) if seed % 13 < 7 else nullcontext()


def failure(seed, damage_every=1):
    logging.disable()
    with TemporaryDirectory() as first, TemporaryDirectory() as second, slices_of(seed):
        trial = trial_of(seed, Path(first))
        try:
            trial.play()
            if seed % damage_every == 0:
                damage(seed, Path(second))
        except Exception as error:
            return f"seed {seed}: {error!r}\n  " + "\n  ".join(map(repr, trial.loggers))
    return None


def failure_of_limits(seed):
    logging.disable()
    with TemporaryDirectory() as folder, slices_of(seed):
        try:
            LimitTrial(seed, Path(folder)).play()
        except Exception as error:
            return f"seed {seed}: {error!r}"
    return None


def failure_of_tails(seed):
    logging.disable()
    with TemporaryDirectory() as folder:
        try:
            play_tails(seed, Path(folder))
        except Exception as error:
            return f"seed {seed}: {error!r}"
    return None


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=2000)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--damage-every", type=int, default=1, help="damage takes over a third of the time")
    parser.add_argument("--limits", action="store_true")
    parser.add_argument("--tails", action="store_true")
    options, failed = parser.parse_args(), 0
    with ProcessPoolExecutor(options.jobs) as pool:
        seeds = range(options.first, options.first + options.seeds)
        play = failure_of_limits if options.limits else partial(failure, damage_every=options.damage_every)
        play = failure_of_tails if options.tails else play
        for count, text in enumerate(pool.map(play, seeds), 1):
            failed += bool(text)
            if text or count % 250 == 0:
                print(text or f"{count:,} seeds played", flush=True)
    print(f"{failed} of {options.seeds:,} seeds failed")
    sys.exit(bool(failed))
