"""Links that weaken, wander and recover, and the repairs that follow them."""

from itertools import pairwise
from unittest.mock import patch

import numpy as np
from scipy.special import expit, logit

from harness.known import known_issue, symptom
from harness.mesh.trunks import (
    SENSORS,
    long_strip,
    no_new_schedule,
)
from harness.scenes import event, played, unreached
from harness.sites import random_readings, site_with_hubs, write_site
from oddspan.mesh.collect.trunk import Offers
from oddspan.mesh.mac.hopping import beats_of
from oddspan.mesh.planner.foresight import duty_uc, finish
from oddspan.mesh.planner.graph import Graph
from oddspan.mesh.planner.trunk import Traffic, grow
from oddspan.mesh.planner.wear import USUAL_SHIFT_ROUNDS, Wear
from oddspan.mesh.states import SensorState
from oddspan.mesh.timetable import Timetable


@known_issue("after five missed calls an aggregator stops listening before a late one comes")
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
    with symptom():
        assert {firmware[node].standing.state for node in range(20)} == {SensorState.ATTACHED}
        assert not any(map(unreached, decisions))


@known_issue("under fades no census is ordered, however much the links have weakened")
def test_links_that_fade_are_measured_again_once_they_have_weakened(tmp_path, firmware):
    site = long_strip(tmp_path, 80, loss=0.03, burst_slots=300)
    played(site, event(site, 60, 0, "link_loss", value=0.2))
    with symptom():
        assert firmware[SENSORS].shifts.ledger.census > 80


@known_issue("to spare the worn, the trunk takes links with no margin, and new routes come too late")
def test_a_trunk_for_fading_links_has_no_hop_that_a_sag_of_3_db_makes_lose_a_third(tmp_path):
    def worst_sagged_loss(excess):
        parents = finish(grow(graph, tries, excess, np.ones(graph.size, bool), traffic))
        wear.serve(duty_uc(graph, parents, tries, traffic), USUAL_SHIFT_ROUNDS)
        return expit(logit(graph.surveyed[parents[graph.tails] == graph.heads]) + 1.8).max()

    site, traffic = site_with_hubs(tmp_path, 1500, 1), Traffic(breaks=1)
    graph = Graph(site.survey(0), Timetable.of(site.round_slots, site.extent))
    tries, wear = (1 - graph.surveyed) ** -2, Wear(graph)
    assert worst_sagged_loss(np.full(graph.size, -np.inf)) < 1 / 3
    shifts = [worst_sagged_loss(wear.excess()) for _ in range(12)]
    with symptom():
        assert max(shifts) < 1 / 3


def test_a_region_that_misses_a_census_keeps_what_was_known_of_its_links(tmp_path, firmware):
    played(long_strip(tmp_path, 14, loss=0))
    shifts = firmware[SENSORS].shifts
    probed, before = np.arange(shifts.graph.size) >= SENSORS // 2, shifts.estimates.counts[0].copy()
    shifts._close_census(probed)
    inner = ~probed[shifts.graph.tails] & ~probed[shifts.graph.heads]
    assert before[inner].all()
    assert (shifts.estimates.counts[0] == before)[inner].all()
