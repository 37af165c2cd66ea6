"""Links that weaken, wander and recover, and the repairs that follow them."""

from itertools import pairwise
from unittest.mock import patch

import numpy as np
import pytest
from scipy.special import expit, logit

from harness.known import known_issue, symptom
from harness.mesh.trunks import (
    SENSORS,
    busiest_aggregator,
    cut,
    installed,
    long_strip,
    no_new_schedule,
    schedule_of,
)
from harness.scenes import event, played, unreached
from harness.sites import random_readings, site_with_hubs, write_site
from oddspan.mesh.census import GRADES
from oddspan.mesh.collect.trunk import Offers
from oddspan.mesh.downlink import Forwarder, Heading, Parcel
from oddspan.mesh.gateway.weather import WeatherWatch
from oddspan.mesh.mac.hopping import beats_of
from oddspan.mesh.mac.link import Link
from oddspan.mesh.planner.estimates import Estimates
from oddspan.mesh.planner.foresight import duty_uc, finish
from oddspan.mesh.planner.graph import Graph
from oddspan.mesh.planner.trunk import Traffic, grow
from oddspan.mesh.planner.wear import USUAL_SHIFT_ROUNDS, Wear
from oddspan.mesh.routes import UNDECIDED, Neighbour
from oddspan.mesh.states import SensorState
from oddspan.mesh.timetable import CALM_SWEEPS, MOST_SWEEPS, Timetable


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


def believed(graph, *censuses):
    """The losses after these, each of which is given as the true losses at its time."""
    estimates = Estimates(graph)
    for seed, true_loss in censuses:
        lost = np.random.default_rng(seed).binomial(16, true_loss)
        grades = abs(lost[:, None] - GRADES).argmin(axis=1)
        for at in range(graph.size):
            estimates.note_census(at, 16, grades[graph.reverse[graph.edges(at)]].tolist())
        estimates.discount_the_past()
    return estimates.loss()


@pytest.mark.parametrize(("sag", "wander", "most"), [(0, 0, 0.7), (0, 1, 1.4), (1.8, 0, 1.4)])
def test_earlier_censuses_help_while_links_stay_and_do_not_hide_their_change(tmp_path, sag, wander, most):
    site, rng = site_with_hubs(tmp_path, 300, 1), np.random.default_rng(0)
    graph = Graph(site.survey(0), Timetable.of(site.round_slots, site.extent))
    steps = rng.normal(0, 1, (2, len(graph.heads)))
    steps = np.where(graph.tails < graph.heads, steps, steps[:, graph.reverse])
    before = expit(logit(graph.surveyed) + steps[0])
    now = expit(logit(before) + sag + wander * steps[1])
    with_the_past, alone = believed(graph, (1, before), (2, before), (3, now)), believed(graph, (3, now))
    assert np.mean((with_the_past - now) ** 2) < most * np.mean((alone - now) ** 2)


@pytest.mark.parametrize(
    ("usual", "spell", "rounds", "worsened"),
    [(3, 7, 20, True), (0, 5, 20, True), (3, 30, 8, False), (7, 8, 99, False), (0, 1, 99, False)],
)
def test_only_a_lasting_rise_in_failing_hops_counts_as_worse_weather(usual, spell, rounds, worsened):
    weather = WeatherWatch()
    for failed in [usual] * 100 + [spell] * rounds:
        weather.close_round(failed, [0.1] * 50)
    assert weather.has_worsened == worsened


def test_links_that_fade_are_measured_again_once_they_have_weakened(tmp_path, firmware):
    site = long_strip(tmp_path, 80, loss=0.03, burst_slots=300)
    with patch("oddspan.mesh.gateway.weather._SCALE_ROUNDS", 24):
        played(site, event(site, 60, 0, "link_loss", value=0.2))
    assert firmware[SENSORS].shifts.ledger.census > 80


@pytest.mark.parametrize(("sweeps", "tries"), [(CALM_SWEEPS, 1), (MOST_SWEEPS, 4)])
def test_a_stuck_parcel_is_tried_in_every_second_sweep_that_is_open(tmp_path, sweeps, tries):
    site = long_strip(tmp_path, 1)
    link = Link(1, timetable := Timetable.of(site.round_slots, site.extent))
    forwarder = Forwarder(link, 32, lambda *_: [])
    forwarder.add(Heading((0, 0), UNDECIDED), [Parcel(Neighbour(2, 64), b"update", [])])
    link.enter(2 * site.round_slots)
    forwarder.open(32)
    forwarder.retry_in_fallback(sweeps)
    assert len({*forwarder.outgoing[0].slots} & {*timetable.fallback_cells(64, MOST_SWEEPS)}) == tries


@pytest.mark.parametrize(("rounds", "moved"), [(12, False), (40, True)])
def test_where_links_fade_only_a_long_break_moves_a_hop_onto_poor_links(tmp_path, firmware, rounds, moved):
    site = long_strip(tmp_path, rounds)
    child = busiest_aggregator(routes := installed(site))
    parent = routes[child].role.parent
    with (
        no_new_schedule(),
        patch.object(Traffic, "fading", True),
        patch.object(Estimates, "loss", lambda own: np.full(own.counts.shape[1], 0.2)),
    ):
        played(site, cut(site, 5, child, parent))
    now = schedule_of(firmware).routes
    assert any(now[node].role and not routes[node].role for node in routes) == moved


def test_no_escort_is_sent_more_watches_while_a_schedule_is_on_its_way_over_fading_links(tmp_path, firmware):
    def note(decision):
        if coming := firmware[SENSORS].shifts.ledger.coming:
            watches.append(sum(len(each.watches) for each in coming.routes.values()))
        collector = firmware[SENSORS].collector
        collector.traffic = collector.traffic._replace(passes=3 if len(watches) > 2 else 1)

    watches = []
    with patch.object(Traffic, "fading", True):
        played(long_strip(tmp_path, 20, loss=0), on_decision=note)
    assert len(watches) > 6
    assert watches[-1] == watches[1]


def test_a_region_that_misses_a_census_keeps_what_was_known_of_its_links(tmp_path, firmware):
    played(long_strip(tmp_path, 14, loss=0))
    shifts = firmware[SENSORS].shifts
    probed, before = np.arange(shifts.graph.size) >= SENSORS // 2, shifts.estimates.counts[0].copy()
    shifts._close_census(probed)
    inner = ~probed[shifts.graph.tails] & ~probed[shifts.graph.heads]
    assert before[inner].all()
    assert (shifts.estimates.counts[0] == before)[inner].all()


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
