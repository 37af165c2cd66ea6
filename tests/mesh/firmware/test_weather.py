"""Links that weaken, wander and recover, and the repairs that follow them."""

from itertools import pairwise
from unittest.mock import patch

from harness.mesh.trunks import no_new_schedule
from harness.scenes import played, unreached
from harness.sites import random_readings, write_site
from oddspan.mesh.collect.trunk import Offers
from oddspan.mesh.mac.hopping import beats_of
from oddspan.mesh.states import SensorState


def test_aggregators_that_have_missed_several_calls_still_hear_a_late_one(tmp_path, firmware):
    site, make = write_site(tmp_path, random_readings(20, 45), [(20, 0), *pairwise(range(20))]), Offers.make

    def held_up(offers, link, call, branches, *more):
        make(offers, link, call, branches, *more)
        times = link.timetable
        for each in offers.outgoing if link.node == 5 and link.round > 5 else ():
            late = beats_of(each.to, times.beat, times.trains - 400, times.trains)
            each.slots = late if link.round > 12 else ()

    with patch.object(Offers, "make", held_up), no_new_schedule():
        decisions = played(site).decisions
    assert firmware[10].held.route.cluster
    assert {firmware[node].standing.state for node in range(20)} == {SensorState.ATTACHED}
    assert not any(map(unreached, decisions))
