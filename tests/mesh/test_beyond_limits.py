"""Readings beyond a channel's limits, over the radios. `played` holds each round against the truth."""

import numpy as np
import pytest

from harness.scenes import check, event, played, unreached
from harness.sites import edit_site, random_site
from oddspan.log.decision import members
from oddspan.sim.local import play
from oddspan.site.load import load_site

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


TIES = {
    "a few at the end of their scale": [1000] * 10 + [0] * 22,
    "a whole channel": [1000] * 300,
    "many ties behind many that do not tie": [1000] * 100 + [600 + row for row in range(180)] + [0] * 20,
    "at both limits": [1001] * 3 + [1000] * 12 + [-1000] * 12 + [*range(200)],
    "none": [*range(800, 600, -1)],
}


@pytest.mark.parametrize("query", [{"k": 12, "top": 8}, {}], ids=["with a top list", "with only limits"])
@pytest.mark.parametrize("ties", TIES)
def test_ties_among_the_furthest_go_by_the_rows_of_the_revision(tmp_path, ties, query):
    channels = {"strain": query | {"low": -500, "high": 500, "high_high": 550}}
    random_site(tmp_path, "disc", len(TIES[ties]), readings=[TIES[ties]] * 10, channels=channels)
    edit_site(tmp_path, tmp_path / "revisions/5", sensors=lambda rows: rows[::-1])
    result = play(load_site(tmp_path))
    for decision in (decisions := result.decisions):
        check(result.history.sites[decision.revision], decision)
    assert {each.status for each in decisions[5:]} <= {"complete", "partial"} and decisions[-1].revision == 1
    readings = [
        (sensor, value) for sensor, value in enumerate(TIES[ties]) if sensor not in unreached(decisions[-1])
    ]
    assert (
        decisions[-1].channels[0].beyond[-1].furthest == sorted(readings, key=lambda each: each[::-1])[:-9:-1]
    )
