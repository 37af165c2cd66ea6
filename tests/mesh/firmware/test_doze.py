"""A doze only spares the simulator. A failure means that `Sensor._is_quiet` or `_plan_doze` misses a duty."""

from unittest.mock import patch

import numpy as np
import pytest

from harness.scenes import event, power
from harness.sites import random_site
from oddspan.mesh.sensor import Sensor
from oddspan.sim.local import play


@pytest.mark.parametrize(("rounds", "round_seconds", "hosts"), [(130, 30, 1), (25, 60, 2)])
def test_sensors_that_doze_use_their_radios_exactly_as_those_that_play_each_phase(
    tmp_path, rounds, round_seconds, hosts
):
    site = random_site(tmp_path, "strip", 150, rounds=rounds, degree=12, round_seconds=round_seconds)
    events = [*power(site, range(40, 50), 12, 3, "off"), *power(site, range(45, 50), 14, 20, "on")]
    events += [*power(site, [site.sensors], 95, 1, "off"), *power(site, [site.sensors], 105, 1, "on")]
    events += [event(site, 20, 0, "link_loss", -1, -1, 0.4), event(site, 24, 0, "link_loss", -1, -1, 0.1)]
    with patch.object(Sensor, "_collect", autospec=True, side_effect=Sensor._collect) as long_way:
        dozing = play(site, events=events, trace=True, hosts=hosts)
    with patch.object(Sensor, "_is_quiet", lambda *_: False):
        waking = play(site, events=events, trace=True)
    for number in range(rounds):
        assert np.array_equal(dozing.meters.trace(number), waking.meters.trace(number)), number
    assert dozing.decisions == waking.decisions
    assert round_seconds > 30 or long_way.call_count < 0.8 * rounds * site.sensors
