"""Readings beyond a channel's limits, over the radios. `played` holds each round against the truth."""

import numpy as np
import pytest

from harness.scenes import event, played
from harness.sites import random_site
from oddspan.log.decision import members

SENSORS = 400
CHANNELS = {
    "strain": {"k": 3, "threshold": 60, "low": -1000, "high": 1000, "high_high": 3000},
    "wind": {"high": 500},
}


@pytest.mark.parametrize("protocol", ["detector", "packed"])
def test_a_few_a_large_group_and_a_whole_channel_beyond_a_limit_are_named_as_sensors_die(tmp_path, protocol):
    readings = np.random.default_rng(0).normal(0, 30, (12, SENSORS)).round()
    readings[5, [0, 7, 90]] += 5000
    readings[7:9, 40:] -= 2000
    readings[10] += 2000
    channel_of = np.arange(SENSORS) == 0
    site = random_site(
        tmp_path, "disc", SENSORS, readings=readings, channels=CHANNELS, channel_of=channel_of.astype(int)
    )
    deaths = [event(site, 7, 9, "sensor_off", 50), event(site, 10, 9, "sensor_off", 60)]
    decisions = played(site, *deaths, protocol=protocol).decisions
    counts = [
        [
            (breach.limit, len([*members(breach.sensors)]))
            for each in decision.channels
            for breach in each.beyond
        ]
        for decision in decisions
    ]
    assert counts[4] == counts[6] == counts[11] == []
    assert counts[5] == [("high", 2), ("high_high", 2), ("high", 1)]
    assert counts[8][0][1] > 340
    assert counts[10] == [("high", decisions[10].covered - 1), ("high", 1)]
