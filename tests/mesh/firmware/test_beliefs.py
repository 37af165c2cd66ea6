"""What a gateway believes that its sensors hold, where another gateway may have sent them something else."""

import copy

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from harness.scenes import played
from harness.sites import random_site
from oddspan.mesh.config.versions import MeshConfigs
from oddspan.mesh.gateway import handover
from oddspan.mesh.gateway.absences import AbsenceTracker
from oddspan.mesh.gateway.deposits import Depositor
from oddspan.mesh.gateway.shifts import GatewayFlash, Shifts
from oddspan.mesh.planner.graph import Graph
from oddspan.mesh.planner.trunk import Traffic
from oddspan.mesh.routes import SensorCluster
from oddspan.mesh.timetable import Timetable
from oddspan.sim.installer import Installer
from oddspan.station.setup import settings_for

SENSORS = 20


@pytest.fixture
def site(tmp_path):
    return random_site(tmp_path, "chain", SENSORS, degree=2, loss=0, rounds=90)


@pytest.fixture
def shifts(site):
    flash = Installer(site, settings_for(site, "detector"), np.arange(SENSORS + 1)).commission()[SENSORS]
    graph = Graph(site.survey(0), Timetable.of(site.round_slots, site.extent))
    return Shifts(graph, msgspec.msgpack.decode(flash, type=GatewayFlash))


def test_the_next_schedule_puts_right_a_fallback_that_has_changed_unnoticed(site, firmware):
    def alter(decision):
        if decision.round == 1:
            firmware[7].held.fallback = firmware[7].held.fallback._replace(rank=999)

    played(site, rounds=40, on_decision=alter)
    assert firmware[7].held.fallback == firmware[SENSORS].shifts.ledger.fallbacks[7]


def test_parcels_get_past_a_sensor_that_does_not_listen_at_the_rank_which_it_has_confirmed(site, firmware):
    """It is the only way to the far end."""

    def mislead(decision):
        shifts = firmware[SENSORS].shifts
        if decision.round == 40:
            shifts.graph.ranks = shifts.graph.ranks.copy()
            shifts.graph.ranks[7] += 20
            shifts.ledger.ranked.add(7)
            shifts.doubt_routes({15})

    played(site, on_decision=mislead)
    assert not firmware[SENSORS].shifts.ledger.owed


def hand_back(shifts, deputy):
    depositor = Depositor(1)
    depositor.prepare(deputy, {}, [], 50, 2)
    handover.adopt(shifts.ledger, depositor.custody([]).deposit, 0, set(range(SENSORS)), 51)


def test_a_returning_gateway_sends_again_the_fallbacks_that_its_deputy_has_changed(shifts):
    deputy = copy.deepcopy(shifts)
    deputy.ledger.fallbacks[7] = deputy.ledger.fallbacks[7]._replace(rank=999)
    hand_back(shifts, deputy)
    assert shifts.ledger.owed == shifts.ledger.owed_fallback == {7}


def test_a_deputys_coming_schedule_voids_the_receipts_for_the_gateways_own(shifts):
    deputy = copy.deepcopy(shifts)
    shifts.ledger.coming = replace(shifts.ledger.current, name=(0, 24), start=70)
    deputy.ledger.coming = replace(shifts.ledger.current, name=(1, 35), start=60)
    hand_back(shifts, deputy)
    assert shifts.ledger.owed == set(range(SENSORS))


def test_no_schedule_takes_the_name_of_the_clusters_that_a_graft_has_just_made(site, shifts):
    routes, config = shifts.ledger.current.routes, MeshConfigs(site).current
    routes[7] = replace(routes[7], schedule=(0, 20), cluster=SensorCluster(0, frozenset([7])))
    shifts.use_numbers(20, [routes[7]])
    shifts.ledger.current.graph = -1
    for number in 20, 21:
        shifts.work(number, {}, 0, Traffic(), config)
    assert shifts.ledger.coming.name == (0, 21)


def test_the_route_of_a_sensor_that_another_gateway_keeps_covering_is_doubted(shifts):
    absences, doubted = AbsenceTracker(shifts.graph), set()
    for number in range(30):
        absences.close_round(number, set(range(SENSORS)) - {7}, unreached=[])
        doubted |= absences.long_lost(number)
    assert doubted == {7}
