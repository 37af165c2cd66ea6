"""Hosts hear each other only if they sift each sensor's values alike."""

import pytest

from harness.sites import with_cells
from harness.web.fake import Log
from harness.web.helpers import small_site, with_sensor, without
from oddspan.sim.world import _manner


@pytest.fixture
def log(tmp_path):
    """Of S0 to S39, the first twenty read strain, which has a range."""
    log = Log(small_site(tmp_path, 40))
    channels = {f"S{n}": "strain" if n < 20 else "vibration" for n in range(40)}
    ranged = {'[channels."strain"]': '[channels."strain"]\nrange = [-900, 900]'}
    log.edit(sensors=with_cells("channel", **channels), toml=ranged)
    return log


def test_a_retirement_hides_no_move_into_a_channel_with_a_range(log):
    before = _manner(log.site)
    log.edit(**without("S1"))
    log.edit(sensors=with_cells("channel", S20="strain"))
    assert _manner(log.site) != before


@pytest.mark.parametrize("name", ["S1", "S26"])
def test_a_host_that_has_missed_only_a_retirement_is_still_heard(log, name):
    before = _manner(log.site)
    log.edit(**without(name))
    assert _manner(log.site) == before


def test_a_host_follows_an_added_sensor_whose_number_comes_after_a_gateways(log):
    before = _manner(log.site)
    log.edit(**with_sensor("new"))
    assert not log.site.in_use([40])[0]
    assert _manner(log.site) != before
