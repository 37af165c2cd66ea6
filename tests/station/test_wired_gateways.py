"""A slow or hanging wired gateway costs only its own sensors, however short the round."""

import numpy as np

from harness.paper_mesh import ROUND_SLOTS, PaperMesh
from harness.sites import random_site
from harness.station.rounds import check, paced
from oddspan.detect.query import ChannelQuery
from oddspan.log.decision import members
from oddspan.net.config import Cluster, Station
from oddspan.protocol.messages import GatewayToStation
from oddspan.protocol.wire import Answer, Ask
from oddspan.station.port_server import PortServer

STEPS = np.arange(12.0)


def test_the_others_are_asked_in_time_though_one_is_always_nearly_a_round_late():
    mesh = PaperMesh([ChannelQuery(1, 20, 2)], np.zeros(12, int), np.arange(12) // 6, lockstep=False)
    east, west = mesh.gateways

    def slow():
        east.branches = west.branches = 0
        east.plan, west.plan, west.slot = None, None, ROUND_SLOTS * 995 // 1000

    for _ in range(3):
        decision, said = paced(mesh, before=slow, steps=STEPS)
        assert set(members(decision.unreached)) <= set(range(6, 12)) and decision.covered
        assert min(slot for row, slot, _ in said if row == 0) % ROUND_SLOTS < 0.7 * ROUND_SLOTS


def test_a_gateway_without_a_plan_is_asked_in_time_though_no_report_moves_the_clock(tmp_path):
    site = random_site(tmp_path, "star", 8, gateways=2, round_seconds=2)
    port_server = PortServer(Cluster("", (Station("a", "a:1"), Station("b", "b:1")), gateways=2), site)
    port_server.lead(3, 0)
    port_server.receive(1, GatewayToStation(0), 0)
    port_server.receive(0, GatewayToStation(5, told=[Answer(0, 0, 5, [], [], [], [], [], 0, 0)]), 0.05)
    port_server.receive(0, GatewayToStation(105), 1.05)

    def words(now_s):
        return [word for _, reply in port_server.drain(now_s)[0] for _, _, word in reply.words]

    assert not words(1.05)
    assert [type(word) for word in words(1.3)] == [Ask]


def test_a_gateway_that_restarts_is_told_the_last_round_that_it_answered(tmp_path):
    site = random_site(tmp_path, "star", 8, gateways=2, round_seconds=2)
    port_server = PortServer(Cluster("", (Station("a", "a:1"), Station("b", "b:1")), gateways=2), site)
    port_server.lead(3, 0)
    port_server.receive(0, GatewayToStation(205, told=[Answer(0, 1, 5, [], [], [], [], [], 0, 0)]), 2.05)
    port_server.peer_down(0)
    for peer in 0, 1:
        port_server.receive(peer, GatewayToStation(0, running=False), 9)
    assert {peer: reply.answered for peer, reply in port_server.drain(9)[0]} == {0: (0, 1), 1: None}


def test_of_gateways_that_hear_each_other_s_sensors_one_counts_if_there_is_no_time_to_ask():
    mesh = PaperMesh([ChannelQuery(1, 20, 2)], np.zeros(12, int), np.arange(12) // 6, 0, lockstep=False)
    for _ in range(2):
        paced(mesh, steps=STEPS)
    mesh.begin(STEPS)
    for gateway, heard in zip(mesh.gateways, (range(8), range(1, 12)), strict=True):
        gateway.heard = set(heard)
        mesh.conductor.receive(gateway.answer())
    mesh.conductor.tick(mesh.round * ROUND_SLOTS)
    (decision,) = mesh.conductor.drain()[1]
    assert (decision.covered, decision.unreached) == (11, [(0, 1)])
    check(mesh, STEPS, decision)
