"""What the alarm rules take for a round, with standing outliers and a few unreached sensors.

python -m benchmarks.alarm_speed
"""

import time
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from harness.hangers import acknowledge_all
from harness.sites import write_site
from oddspan.alarms.panel import Panel
from oddspan.feed.judge import CentralJudge

ROUNDS, OUTLIERS, WATCHED = 400, 60, 100


def milliseconds(folder, sensors, is_fed):
    channels = {"strain": {"k": 5, "threshold": 200}}
    site = write_site(folder, np.zeros((1, sensors)), [(0, sensors)], channels=channels)
    rng, judge, panel, verdicts = np.random.default_rng(0), CentralJudge(site), Panel(), []
    for number in range(ROUNDS):
        row, unreached = np.rint(rng.normal(6000, 40, sensors)), rng.random(sensors) < 0.0005
        row[:OUTLIERS] += 1000 * np.arange(1, OUTLIERS + 1) * (number > 5)
        row[unreached], watched = np.nan, None if is_fed else range(WATCHED)
        verdicts.append(judge.decision(number, row, judge.distances(row[None])[0], watched, unreached, False))
    began = time.process_time()
    for verdict in verdicts:
        if panel.take_round(verdict, site):
            acknowledge_all(panel)
    assert len(panel.alarms) == OUTLIERS
    return 1000 * (time.process_time() - began) / ROUNDS


if __name__ == "__main__":
    for sensors, is_fed in (6000, True), (240, True), (6000, False):
        with TemporaryDirectory() as folder:
            took = milliseconds(Path(folder), sensors, is_fed)
        print(f"{'a feed' if is_fed else 'a mesh'} of {sensors:,} sensors: {took:.2f} ms a round")
