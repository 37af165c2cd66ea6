"""What a played site covered and cost."""

import numpy as np

from harness.scenes import unreached
from oddspan.settings.schema import Bridge
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site


def bridge(folder, sensors, rounds):
    write_generated(folder / "bridge", Bridge(1, sensors, rounds, 1))
    return load_site(folder / "bridge")


def share_of_raw(radio):
    return sum(row.air_bytes for row in radio) / sum(row.raw_bytes for row in radio)


def coverage(site, decisions):
    return 1 - np.mean([len(unreached(decision)) for decision in decisions]) / site.sensors


THREE_YEARS_UC = 2283
"""A round's charge at which a battery lasts that long."""
