"""What the alarm delays spare an operator, and what the timers cost on a very large site.

python -m benchmarks.web_alarms SITE [--rounds 2880]
"""

import argparse
import tempfile
import time
from pathlib import Path
from unittest.mock import patch

import msgspec
import numpy as np

from benchmarks.alternatives.web_array_timers import ArrayTimers
from harness.web.fake import as_watched, decide, decide_exactly
from harness.web.helpers import bridge
from oddspan.alarms import marks, outliers
from oddspan.alarms.rules import Tracker
from oddspan.alarms.watched import wanted
from oddspan.settings.schema import AlarmSettings
from oddspan.site.load import load_site


def delays(site, rounds):
    read = site.readings(np.arange(site.sensors))
    rows = [np.array(read(number)) for number in range(min(rounds, site.rounds))]
    decisions = [decide_exactly(site, number, row) for number, row in enumerate(rows)]
    flags = sum(len(channel.threshold) for decision in decisions for channel in decision.channels)
    print(f"{site.name}: {len(decisions):,} rounds, {flags:,} threshold flags")
    for on, off in (1, 1), (2, 2), (3, 3), (3, 10), (3, 60), (10, 10):
        site.alarms = AlarmSettings(on, off)
        print(f"  on {on}, off {off}: {outcome(site, decisions, rows)}")
    site.alarms = AlarmSettings()
    rivals = [(marks, "ABSENCES_TO_FORGET", absences) for absences in (1, 3, 10)]
    rivals += [(outliers, "DEADBAND", thresholds) for thresholds in (2, 8)]
    for owner, name, value in rivals:
        with patch.object(owner, name, value):
            print(f"  {name} = {value}: {outcome(site, decisions, rows)}")


def outcome(site, decisions, rows):
    """The watch list changes at once, as if for nothing. Nobody resets an alarm."""
    tracker, rises, hidden = Tracker(), [], 0
    for decision, row in zip(decisions, rows, strict=True):
        step = tracker.take(as_watched(site, decision, row, wanted(site, tracker, ()).sensors), site)
        rises += [rise for rise in step.raised if rise.reading]
        hidden += sum(change == "hidden" for change, _ in step.remarked)
    first = [rise.alarm.sensor for rise in rises if not rise.escalated]
    return (
        f"{len(first):,} alarms, on {len(set(first)):,} sensors; {len(rises) - len(first):,} raised again;"
        f" {hidden:,} hidden; {len(tracker.latches):,} active in the end"
    )


def cost(site):
    cases = {
        "none unreached": [],
        "ten dead spans": [(start, start + 6000) for start in range(0, site.sensors, 600_000)],
        "600 scattered": [(start, start + 1) for start in range(0, site.sensors, 10_000)],
        "60,000 scattered": [(start, start + 1) for start in range(0, site.sensors, 100)],
    }
    for name, unreached in cases.items():
        decisions = [decide(site, number, range(6001, 6061, 2), unreached=unreached) for number in range(15)]
        tracker, arrays = Tracker(), ArrayTimers(site.sensors)
        began = time.process_time()
        for decision in decisions:
            tracker.take(decision, site)
            size = len(msgspec.msgpack.encode(tracker))
        middle = time.process_time()
        for decision in decisions:
            arrays.take(decision, site)
        ours, theirs = (middle - began) / 15e-3, (time.process_time() - middle) / 15e-3
        print(f"{name}: ranges {ours:.2f} ms, {size:,} bytes; arrays {theirs:.1f} ms, {arrays.size:,} bytes")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("site", type=Path)
    parser.add_argument("--rounds", type=int, default=2880)
    options = parser.parse_args()
    delays(load_site(options.site), options.rounds)
    with tempfile.TemporaryDirectory() as folder:
        cost(bridge(Path(folder), 1000))
