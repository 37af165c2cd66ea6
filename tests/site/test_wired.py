"""What a wired gateway does in its sensors' place."""

import tracemalloc

import numpy as np

from oddspan.settings.schema import Bridge
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site
from oddspan.site.wired import WiredSensors


def test_one_gateway_of_a_large_site_follows_its_gauges_and_a_guest_s_in_little_memory(tmp_path):
    write_generated(tmp_path, Bridge(1000))
    site, wired, rng, told = load_site(tmp_path), WiredSensors(), np.random.default_rng(0), {}
    own, guest = site.members(500)[:3], 7
    tracemalloc.start()
    wired.revise(site, own)
    for number in range(300):
        sensors = own[1:] if number % 7 == 0 else np.append(guest, own)
        values = rng.normal(0, 50, len(sensors))
        if number > 200:
            values[np.isin(sensors, [guest, own[1]])] = 1
        told.update(wired.take(number, sensors, values, values).motions)
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert told == {guest: True, own[0]: False, own[1]: True, own[2]: False}
    assert peak_bytes < site.sensors
