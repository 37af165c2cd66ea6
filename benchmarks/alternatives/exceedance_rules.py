"""How many exceedances simpler rules find in the seeded logs. See journal/exceedances.md.

python -m benchmarks.alternatives.exceedance_rules
"""

from collections import Counter
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from harness.overloads import ROUND_MS, Overloads
from harness.web.fake import Log

SEEDS = 100


def beyond(story):
    """The times of the readings beyond a limit, by channel, side, limit and sensor."""
    found = {}
    for told in story.told:
        for sensor, value in told.values.items():
            for limit, bound in told.limits.items():
                if (sign := 1 if limit.startswith("high") else -1) * value > sign * bound:
                    found.setdefault((sensor % 2, sign, limit, sensor), set()).add(told.time_ms)
    return found


def beginnings(times_ms, pause_ms):
    ordered = np.array(sorted(times_ms))
    return ordered[np.diff(ordered, prepend=-np.inf) > pause_ms].tolist()


def counts(story):
    pause_ms, readings = (story.off_rounds + 0.5) * ROUND_MS, beyond(story)

    def chains(key, own=lambda times_ms: times_ms):
        groups = {}
        for subject, times_ms in readings.items():
            groups.setdefault(subject[:key], set()).update(own(times_ms))
        return sum(len(beginnings(each, pause_ms)) for each in groups.values())

    return {
        "any reading of a channel continues it": chains(1),
        "any reading of a side continues it": chains(2),
        "one for each sensor and limit": chains(4),
        "beginnings join, by time alone": chains(2, lambda times_ms: beginnings(times_ms, pause_ms)),
        "the same, and missing readings part nothing": len(story.expected()),
    }


def main():
    totals = Counter()
    for seed in range(SEEDS):
        with TemporaryDirectory() as scratch:
            story = Overloads(seed, Path(scratch), off_rounds=10, slow=False)
            list(story.play(Log(story.site)))
            totals.update(counts(story))
    for rule, count in totals.items():
        print(f"{count:7,}  {rule}")


if __name__ == "__main__":
    main()
