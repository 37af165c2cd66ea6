"""What the alarm delays spare an operator, and what the timers cost on a very large site.

python -m benchmarks.web_alarms SITE [--rounds 2880]
"""

import argparse
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.alternatives.web_array_timers import ArrayTimers
from oddspan.site.load import load_site
from oddspan.site.settings import AlarmSettings
from oddspan.station.alarms import Tracker
from tests.web.fake import decide, decide_exactly
from tests.web.helpers import bridge


def delays(site, rounds):
    read = site.readings(np.arange(site.sensors))
    decisions = [decide_exactly(site, number, read(number)) for number in range(min(rounds, site.rounds))]
    flags = sum(len(channel.threshold) for decision in decisions for channel in decision.channels)
    print(f"{site.name}: {len(decisions):,} rounds, {flags:,} threshold flags")
    for on, off in (1, 1), (2, 2), (3, 3), (3, 10), (3, 60), (10, 10):
        site.alarms, tracker = AlarmSettings(on, off), Tracker()
        steps = [tracker.take(decision, site) for decision in decisions]
        raised = [alarm.sensor for step in steps for alarm in step.raised if alarm.kind == "outlier"]
        print(f"  on {on}, off {off}: {len(raised):,} alarms, on {len(set(raised)):,} sensors")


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
