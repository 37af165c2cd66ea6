"""Putting the firmware on a site's nodes."""

import numpy as np

from harness.sites import random_site, site_with_hubs
from oddspan.protocol.life import projected_uc
from oddspan.sim.local import play


def test_the_projected_life_is_that_of_the_hubs(tmp_path):
    """Taken as sharing the work of their rings, they would seem to last far longer."""
    site = site_with_hubs(tmp_path, 1200, 12)
    meters = play(site, warmup=4).meters
    links = np.diff(site.survey(0).starts)
    hubs = links[meters.loads.sensor] > 3 * np.median(links)
    hubs_uc = (meters.loads.radio_uc + meters.loads.rest_uc)[hubs].mean()
    assert projected_uc(meters.loads, meters.basis)[hubs].mean() > hubs_uc


def test_planned_is_another_name_for_the_detector(tmp_path):
    site = random_site(tmp_path, "strip", 60)
    one, other = (play(site, protocol) for protocol in ("detector", "planned"))
    assert (one.decisions, one.radio) == (other.decisions, other.radio)
