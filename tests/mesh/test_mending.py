"""Where the repair after the death of a relay or gateway falls short, though the survey is right."""

from unittest.mock import patch

import pytest

from harness.known import known_issue
from harness.meshes import ON_BOTH_MESHES, grown_only
from harness.patches import booted, watched
from harness.scenes import event, played, power, routes_of, subtree, unreached
from harness.sites import random_site
from oddspan.mesh.collect.messages import Errand, Means
from oddspan.mesh.gateway.absence import Absence
from oddspan.mesh.routing import search
from oddspan.net.life import projected_uc
from tests.mesh.test_limits import THREE_YEARS_UC

pytestmark = ON_BOTH_MESHES


@known_issue("some cuts of the spine are not wholly mended within the round")
def test_whichever_sensor_of_the_spine_dies_costs_only_its_own_reading(tmp_path):
    site = random_site(tmp_path, "strip", 700, rounds=4, degree=14, seed=1)
    routes = routes_of(site)
    for relay in (node for node in range(site.sensors) if routes[node].spine):
        assert unreached(played(site, event(site, 3, 0, "sensor_off", relay)).decisions[3]) == {relay}


@known_issue("a wave goes down in the order of the slots, so such a sensor has had its turn")
@grown_only
def test_an_errand_passes_a_sensor_that_reports_after_its_parent(tmp_path):
    """A search leaves such sensors on its path. Behind them a later cut takes many rounds to mend."""
    site = random_site(tmp_path, "strip", 400, rounds=8, degree=14, loss=0)
    routes = routes_of(site)
    ring = (node for node in range(site.sensors) if routes[node].ring == 4)
    death = event(site, 2, 0, "sensor_off", max(ring, key=lambda node: len(subtree(routes, node))))
    with booted() as sensors:
        played(site, death, rounds=4)
    links = [each.link for each in sensors.values() if not (each.relay.kept or each.relay.reports)]
    late = {link.node for link in links if link.route.slot > link.route.parent_slot}
    if not (behind := [link.node for link in links if link.route.parent in late]):
        pytest.fail("the search left no sensor behind such a one")
    offers = Absence.offers

    def with_errand(self, targets, heard, again, number, *more):
        return offers(self, targets, heard, again, number, *more) + [Errand(behind[0], Means.OFFER)] * (
            number > 4
        )

    with (
        patch.object(Absence, "offers", with_errand),
        watched(search, "begin", lambda link, *_: (link.node, link.round)) as begun,
    ):
        played(site, death)
    assert [number for node, number in begun if node == behind[0]] == [5, 6, 7]


@known_issue("the dead gateway's sensors are forwarded along chains")
def test_the_sensors_that_cover_for_a_dead_gateway_last_three_years(tmp_path):
    """With both gateways, the worst-off sensor spends a fifth of what three years allow."""
    site = random_site(tmp_path, "strip", 800, gateways=2, rounds=200, degree=14)
    meters = played(site, *power(site, [800], 5, 7, "off"), warmup=8).meters
    assert projected_uc(meters.loads, meters.basis).max() < THREE_YEARS_UC
